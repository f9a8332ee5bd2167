//! Measures and tests Siding from the outside, through real clients on real processes. None of this ships in a node.
//!
//! [`harrowgate`] is the data set and its workload, and [`mod@bench`] has the scenarios that use them.
//! [`mod@compare`] checks random SQL against PostgreSQL, [`migrations`] does so for late writes,
//! and [`faults`] checks the promises while nodes fail.

pub mod bench;
pub mod compare;
pub mod faults;
pub mod harrowgate;
pub mod migrations;
mod parallel;
pub mod plots;
mod progress;
pub mod regress;
