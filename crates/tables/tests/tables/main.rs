//! Tests of one node's tables, below SQL. What happens between nodes is tested in SQL, in the `sql` crate.

mod fixture;
mod limits;
mod scans;
