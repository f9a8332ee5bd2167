//! The relational layer over the store: schema, transactions, locks, indexes, constraints, conflicts and sequences.

#![allow(unused_variables, dead_code, reason = "the bodies are being written")]

mod api;
pub mod catalog;
mod interrupt;
#[path = "locks/mode.rs"]
mod mode;

pub use api::*;
pub use catalog::{Catalog, Oid, Table};
pub use interrupt::Interrupt;
pub use mode::{AdvisoryKey, RowLock, TableLock, Wait};

// These three stand in for the store's, until it has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowId(pub u128);
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct ColumnId(pub u32);
pub struct Store;
