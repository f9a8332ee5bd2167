//! The replicated data types: ids, clocks, documents, version vectors, fingerprints and signatures.
//!
//! Nothing here touches a disk or a socket. To read the crate, start with `document.rs` and `version_vector.rs`.
//! The types are at the root. What only the store needs is in the modules.

pub mod blob_reference;
pub mod bytes;
pub mod departure;
pub mod document;
pub mod dot_set;
mod error;
pub mod fingerprint;
pub mod ids;
pub mod level;
pub mod marks;
mod period;
pub mod provenance;
pub mod rootless;
mod scope_list;
pub mod stamp;
pub mod successor;
pub mod tombstone;
pub mod version_vector;

pub use blob_reference::{BlobId, BlobRef};
pub use departure::Departure;
pub use document::edit::{Edit, Role, ScopeTag};
pub use document::location::Location;
pub use document::record::Record;
pub use document::seen::SeenWrites;
pub use document::signature::{CellSignature, NodeKey, Origin, Signature};
pub use document::{Cell, CellValue, Document, Item, ROW_BYTES_MAX};
pub use dot_set::DotSet;
pub use error::Unreadable;
pub use fingerprint::{BUCKET_POSITIONS, Fingerprint};
pub use ids::{ColumnId, FleetId, NodeId, RowId, RowKey, ScopeId, ScopeSet, TableId, WriterId};
pub use level::{Feature, Level, Levels};
pub use period::{RegionId, Week};
pub use provenance::{Link, SignedMove};
pub use scope_list::ScopeList;
pub use stamp::{Ceiling, Dot, HybridTimestamp, Seq, Version, system_clock};
pub use successor::Successor;
pub use version_vector::moves::{Crossing, Moves};
pub use version_vector::{Dependency, Head, Horizon, VersionVector};
