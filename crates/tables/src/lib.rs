//! The relational layer over the store: schema, transactions, locks, indexes, constraints, conflicts and sequences.
//!
//! There are two ways in. A client's writes go through a [`Transaction`], which locks and checks as PostgreSQL does. A
//! peer's writes go straight into the store, which takes no lock and refuses nothing. Both end in `derive.rs`, and
//! whatever a merge has broken is listed by `conflicts.rs`.
//!
//! To read the crate, start with `catalog.rs`, `layout.rs` and `derive.rs`, then `transaction.rs`.

// What follows from the documents.
pub mod catalog;
mod choices;
mod conflicts;
mod derive;
mod keys;
mod large;
mod layout;
mod lost_updates;
mod portions;
mod read_marks;
mod refreshes;
mod renumbering;
mod scopes;
mod type_history;
mod unreadable;
mod witness;

// Reading and writing.
mod closing;
mod connection;
mod database;
mod errors;
mod heirs;
mod interpreter;
mod interrupt;
mod locks;
mod ownership;
mod sample;
mod scan;
mod sequences;
mod serializable;
mod snapshot;
mod touches;
mod transaction;
mod writes;

pub use catalog::{Catalog, Oid, Table};
pub use closing::ClosedTable;
pub use conflicts::{Conflict, HistoryRow, HistoryRows};
pub use connection::Connection;
pub use database::Database;
pub use errors::{from_coded, from_members, from_store};
pub use interpreter::{Interpreter, Judge};
pub use interrupt::Interrupt;
pub use keys::KeyRange;
pub use large::{ATTACHMENT_BYTES, LARGE_VALUE_BYTES, is_stand_in};
pub use locks::{AdvisoryKey, ListedLock, LockedThing, RowLock, TableLock, Wait};
pub use lost_updates::listing::{LostUpdateQuery, count_lost_updates};
pub use ownership::casualties::Casualty;
pub use sample::{ColumnSample, Sample};
pub use scan::Scan;
pub use scopes::deciding_columns;
pub use siding_store::{Portion, Reader, RowId, Store, count_stored_keys};
pub use snapshot::{Disagreement, Snapshot};
pub use transaction::{
    Attachment, Copying, Flow, Isolation, Locked, LockedRow, PendingChecks, Savepoint, SetColumns,
    Showing, Transaction, Using,
};
