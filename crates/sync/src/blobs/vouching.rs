//! The large values that a node keeps for good, as the test of what is safe sees them. Those in custody go by receipts.

use siding_store::{BlobId, Dependency, ScopeId, Snapshot, Version};

use super::Exchange;
use super::records::{self, BACKUP, Stage};
use super::reference::Reference;
use crate::error::Result;

/// How a depot has a large value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileState {
    /// It lacks the bytes, or may evict them.
    Lacking,
    /// It is an attachment that the depot never evicts.
    Kept,
    /// The same, and the latest backup has it too.
    BackedUp,
    /// Having the write is enough: it is an ordinary value that is here, or no cell refers to it any more.
    AsItsWrite,
}

impl Exchange {
    /// The files here that no receipt speaks for, each with its write: the ordinary values, the attachments that this node is a
    /// keeper of, and those that it has fetched for a reader. The node that supplied one of those may have been lost since.
    pub fn kept_files(&self, snapshot: &Snapshot) -> Result<Vec<(BlobId, Dependency)>> {
        self.catch_up()?;
        let is_keeper = self.state.lock().role.is_keeper;
        let is_fetched = |id| {
            let record = self.state.lock().custody.get(id);
            record.is_some_and(|it| it.stage == Stage::Released)
        };
        let mut files = Vec::new();
        for found in snapshot.blobs(None) {
            let (id, is_attachment) = found?;
            if (is_keeper || !is_attachment || is_fetched(id))
                && self.store.blobs().has(&id)
                && let Some(reference) = Reference::find(snapshot, id)?
                && reference.dot.scope != ScopeId::LOCAL
                && (!reference.is_attachment
                    || is_fetched(id)
                    || self.state.lock().keeps(&reference))
            {
                files.push((id, reference.dot));
            }
        }
        Ok(files)
    }

    /// How this depot has `id`.
    pub fn file_state(&self, snapshot: &Snapshot, id: BlobId) -> Result<FileState> {
        let Some(reference) = Reference::find(snapshot, id)? else {
            return Ok(FileState::AsItsWrite);
        };
        if !self.store.blobs().has(&id) {
            return Ok(FileState::Lacking);
        } else if !reference.is_attachment {
            return Ok(FileState::AsItsWrite);
        } else if !self.state.lock().keeps(&reference) {
            return Ok(FileState::Lacking);
        }
        let saved = records::read::<Version>(snapshot, &records::key(BACKUP, id))?;
        Ok(match saved {
            Some(saved) if saved >= reference.version => FileState::BackedUp,
            _ => FileState::Kept,
        })
    }

    /// The write of `id`, if that is an ordinary value which a row shows.
    pub fn write_of_ordinary(&self, snapshot: &Snapshot, id: BlobId) -> Result<Option<Dependency>> {
        let Some(reference) = Reference::find(snapshot, id)?.filter(|it| !it.is_attachment) else {
            return Ok(None);
        };
        let document = snapshot.document(id.row)?;
        let mut shown = document.columns().filter_map(|cell| cell.blob(id.row));
        let is_shown = document.is_here() && shown.any(|(blob, _)| blob == id);
        Ok(is_shown.then_some(reference.dot))
    }
}
