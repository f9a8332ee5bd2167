//! Documents on disk: the merge rule, snapshots, range fingerprints, and atomic changes of any size.
//!
//! The store knows nothing of SQL or of peers. A row is a [`Document`] of opaque values, and whatever is derived from it
//! comes from a [`Schema`]. There are two ways to write, a [`Draft`] for this node's transactions and a [`Batch`] for other
//! nodes', and one way to read, a [`Snapshot`].
//!
//! Every write is atomic, is on disk before anybody can see it, and leaves rows, index entries, items and summaries in
//! agreement. To read the crate, start with `document.rs`, `head.rs` and `keys.rs`, then `store.rs` and `publish.rs`.

// What is stored.
mod bytes;
mod document;
mod error;
mod head;
mod ids;
mod keys;
mod location;
mod places;
mod provenance;
mod record;
mod rootless;
mod schema;
mod seal;
mod stamp;
mod summary;

// Opening and reading.
mod engine;
mod evolution;
mod folder;
mod health;
mod log_files;
mod lookup;
mod options;
mod pages;
mod ranges;
mod recent;
mod salvage;
mod snapshot;
mod start;
mod store;
mod tuning;
mod watermark;
mod wreck;

// Writing.
mod batch;
mod census;
mod changes;
mod check;
mod draft;
mod forget;
mod gate;
mod group;
mod outbox;
mod parallel;
mod placer;
mod publish;
mod rewrite;
mod round;
mod row_ids;
mod run;
mod runway;
mod rush;
mod sorter;
mod staged;
mod tally;
mod tombstone;
mod undecided;

pub use batch::{Batch, Publication};
pub use census::Census;
pub use check::Disagreement;
pub use document::{Cell, CellValue, Document, Item};
pub use draft::{Draft, ROW_BYTES_MAX};
pub use error::{Error, Result};
pub use folder::FORMAT;
pub use gate::{Admission, Gate, Proposal, Receipt};
pub use head::{Head, Heads, Horizon, Need};
pub use health::{Writing, check_scratch_room};
pub use ids::{ColumnId, FleetId, Holdings, NodeId, RowId, RowKey, ScopeId, TableId, WriterId};
pub use keys::prefix_end;
pub use location::Location;
pub use lookup::Documents;
pub use options::Options;
pub use outbox::{PeerView, Separable};
pub use pages::{Portion, Reader};
pub use places::Places;
pub use provenance::{Link, SignedMove};
pub use ranges::Items;
pub use record::Record;
pub use salvage::Salvaged;
pub use schema::{Derived, STACK_BYTES, Schema, Unindexed};
pub use seal::{NodeKey, Origin, Seal, Signature};
pub use snapshot::{Cursor, Direction, NotePage, Rows, Snapshot, count_stored_keys};
pub use stamp::{Ceiling, Place, Position, Time, Version, system_clock};
pub use store::Store;
pub use summary::{BUCKET_POSITIONS, Summary};
pub use tally::{Reached, Unsynced};
pub use tombstone::Cutoff;
