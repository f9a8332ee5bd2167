//! An offer is signed with the file that it offers.
//!
//! An offer names a scope, and the nodes on its way let that scope's depots read the file although no row says that they may.
//! A node's key could not justify that: a stolen node would sign for a hash that it had only heard of, and a stolen depot would
//! then read another scope's file from whoever had it. So the key is the file's first slice with its proof, which depends on
//! every byte and does not follow from the hash. Whoever is about to serve the file can check the seal, and nobody else need.

use serde::{Deserialize, Serialize};
use siding_store::{BLOB_BLOCK_BYTES, BlobId, Blobs, ScopeId};

use super::message::{Offer, encode};
use crate::error::Result;

/// Says that a node which has the file offers it to the depots of one scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seal([u8; 16]);

/// What only a node that has a file knows of it.
#[derive(Clone, Copy)]
pub(super) struct FileKey([u8; 32]);

impl FileKey {
    /// `None` if the file is not here, or is damaged.
    pub(super) fn read(blobs: &Blobs, id: BlobId) -> Result<Option<Self>> {
        let slice = blobs.read_slice(&id, 0, BLOB_BLOCK_BYTES)?;
        Ok(slice.map(|it| Self(blake3::derive_key("siding attachment offer", &it.bytes))))
    }

    pub(super) fn seal(&self, id: BlobId, scope: ScopeId) -> Seal {
        let hash = blake3::keyed_hash(&self.0, &encode(&(id, scope)));
        Seal(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// The scope that `offer` names, if whoever made it had the file.
    pub(super) fn proven_scope(&self, offer: &Offer) -> Option<ScopeId> {
        let scope = offer.written_at?.scope;
        (offer.seal == Some(self.seal(offer.blob, scope))).then_some(scope)
    }
}
