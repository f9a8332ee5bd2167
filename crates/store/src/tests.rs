//! Tests that need both an open store and what it keeps to itself.

mod bursts;
mod plain_rows;
