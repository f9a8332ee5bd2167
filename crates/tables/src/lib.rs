//! The relational layer over the store: schema, transactions, locks, indexes, constraints, conflicts and sequences.
//!
//! There are two ways in. A client's writes go through a [`Transaction`], which locks and checks as PostgreSQL does. A
//! peer's writes go straight into the store, which takes no lock and refuses nothing. Both end in `derive.rs`, and
//! whatever a merge has broken is listed by `conflicts.rs`.
//!
//! Each layer uses only those above it in this table:
//!
//! | | |
//! | --- | --- |
//! | `errors`, `interrupt`, `interpreter`, `portions`, `time` | What any layer may need |
//! | `schema` | The catalog, and how a row lies in cells and keys |
//! | `derive` | What follows from a document: index entries, flaws, notes and lost updates |
//! | `read` | Snapshots and scans |
//! | `sequences`, `ownership` | What a node settles with its peers: its values, and the right to change the schema |
//! | `conflicts` | The listings of what merges have broken or overwritten |
//! | `database` | Connections, transactions, locks and the background thread |
//!
//! To read the crate, start with `schema/catalog.rs`, `schema/layout.rs` and `derive.rs`, then `database/transaction.rs`.

mod conflicts;
mod database;
mod derive;
mod errors;
mod interpreter;
mod interrupt;
mod ownership;
mod portions;
mod read;
mod schema;
mod sequences;
mod time;

pub use conflicts::lost_updates::{LostUpdateQuery, count_lost_updates};
pub use conflicts::{
    Conflict, ConflictQuery, Feed, FeedRow, FeedSight, HistoryRow, HistoryRows, MassDelete,
    RemovedQuery, RemovedRow, mass_deletes, parse_transaction_id,
};
pub use database::Database;
pub use database::carrying::{AgeingStep, Holders, Judgement};
pub use database::connection::Connection;
pub use database::earlier_rows::AgeingRegion;
pub use database::locks::{AdvisoryKey, ListedLock, LockedThing, RowLock, TableLock, Wait};
pub use database::moving::ClosedTable;
pub use database::retiring::Retired;
pub use database::transaction::{
    Attachment, Copying, DueChecks, Flow, Isolation, Locked, LockedRow, PendingChecks, Savepoint,
    SetColumns, Showing, Transaction, Undo, Using, unknown_transaction,
};
pub use errors::{from_coded, from_members, from_store};
pub use interpreter::{Interpreter, Judge, Origin};
pub use interrupt::Interrupt;
pub use ownership::casualties::Casualty;
pub use read::last_write::LastWrite;
pub use read::sample::{ColumnSample, Sample, SampleSize, Variety};
pub use read::scan::Scan;
pub use read::snapshot::{Disagreement, Snapshot};
pub use schema::catalog::{self, Catalog, Oid, Table};
pub use schema::keys::KeyRange;
pub use schema::large::{ATTACHMENT_BYTES, LARGE_VALUE_BYTES, is_stand_in};
pub use schema::retention::Retention;
pub use schema::rights;
pub use schema::scopes::deciding_columns;
pub use siding_store::{Portion, Reader, RowId, Store, count_stored_keys};
