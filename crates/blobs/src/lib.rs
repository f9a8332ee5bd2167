//! Large values, each in a file of its own. Start with `blobs.rs`.
//!
//! The crate knows no database. It asks each [`BlobReferrer`] whether a blob is still needed, and a [`BlobFetcher`] for those that it lacks.

mod blobs;
mod file;
mod references;

pub use blobs::stage::{NewBlobs, StagedBlob};
pub use blobs::{BlobFetcher, BlobPin, Blobs};
pub use file::{BLOB_BLOCK_BYTES, BlobSlice};
pub use references::{BlobReferrer, References, ReferredFrom};
