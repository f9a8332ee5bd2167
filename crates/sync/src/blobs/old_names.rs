//! The attachments that a depot has put back without having their bytes, as an undo may.
//!
//! It writes only the reference, as a rule in a row with a new id. The file is then somewhere under its *old name*. A keeper
//! looks for that name in its history and among its rowless files. If it lacks the file, it asks the other depots for it, or
//! waits for its holder's offer. Either way it gives the bytes their new name.

use std::collections::BTreeMap;

use siding_store::{BlobId, NodeId, Snapshot};

use super::Exchange;
use super::fetch::Priority;
use super::records::{self, ROWLESS, Record, Stage};
use super::reference::Reference;
use super::wants::Want;
use crate::error::Result;

/// What a file has under every name.
type Content = ([u8; 32], u32);

fn content(id: BlobId) -> Content {
    (id.hash, id.length)
}

impl Exchange {
    /// Only a depot can put a value back. Anybody else who knows a hash must not get another row's bytes for it.
    fn may_have_put_back(&self, author: Option<NodeId>) -> bool {
        author.is_none_or(|it| self.is_depot(&it))
    }

    /// The missing attachments that may be new names of `old`.
    fn new_names(&self, old: BlobId) -> Vec<BlobId> {
        let state = self.state.lock();
        let is_alike = |(id, want): &(&BlobId, &Want)| {
            want.write.is_some() && **id != old && content(**id) == content(old)
        };
        let alike = state.wants.iter().filter(is_alike);
        let mut names = Vec::from_iter(alike.map(|(id, want)| (*id, want.author)));
        drop(state);
        names.retain(|(_, author)| self.may_have_put_back(*author));
        Vec::from_iter(names.into_iter().map(|(id, _)| id))
    }

    /// Whether the bytes of `old` are wanted under a new name.
    pub(super) fn is_awaited_anew(&self, old: BlobId) -> bool {
        !self.new_names(old).is_empty()
    }

    /// Whether a peer may yet supply the bytes of `id` under an old name.
    pub(super) fn may_come_by_old_name(&self, id: BlobId) -> bool {
        let state = self.state.lock();
        state.wants.iter().any(|(old, want)| {
            content(*old) == content(id) && !want.had_row() && want.has_live_supplier(&state.links)
        })
    }

    /// Gives the file of `old`, which has no row, the new names that are wanted. Returns those.
    pub(super) fn give_new_names(&self, old: BlobId) -> Vec<BlobId> {
        let mut names = self.new_names(old);
        // On a full disk that is left to a later search.
        names.retain(|new| self.store.blobs().copy(old, new.row).is_ok());
        names
    }

    /// Makes the missing attachment `id` from an orphan with the same bytes, so that it can be read before any keeper has them.
    /// Returns its record, which is a reader's: the orphan is what this node owes.
    pub(super) fn copy_orphan(&self, id: BlobId, reference: &Reference) -> Option<Record> {
        let old = *self.state.lock().custody.orphans.get(&id.hash)?;
        let blobs = self.store.blobs();
        let is_made = content(old) == content(id)
            && !blobs.has(&id)
            && self.may_have_put_back(reference.author)
            && blobs.copy(old, id.row).is_ok();
        is_made.then(|| Record {
            version: reference.version,
            stage: Stage::Released,
            commit: None,
            dropped_at: None,
            used_at: self.wall_clock(),
        })
    }

    /// Looks for the old names of the `missing` attachments. It makes those whose files are here, and asks for the other files.
    pub(super) fn seek_old_names(&self, snapshot: &Snapshot, missing: &[BlobId]) -> Result<()> {
        let mut sought = BTreeMap::<Content, Vec<BlobId>>::new();
        for id in missing {
            let state = self.state.lock();
            // The search reads all of the history's large values, so it is repeated less and less often.
            let due = state.wants.get(id).filter(|it| {
                it.had_row() && (it.hopeless_reviews == 0 || it.hopeless_reviews.is_power_of_two())
            });
            let author = due.map(|it| it.author);
            drop(state);
            if author.is_some_and(|it| self.may_have_put_back(it)) {
                sought.entry(content(*id)).or_default().push(*id);
            }
        }
        if sought.is_empty() {
            return Ok(());
        }
        let (blobs, mut absent) = (self.store.blobs(), Vec::new());
        let rowless = records::list(snapshot, ROWLESS)?.into_iter().map(Ok);
        for old in snapshot.history_blobs(None).chain(rowless) {
            let old = old?;
            if !sought.contains_key(&content(old)) {
                continue;
            }
            if blobs.has(&old) {
                for id in sought.remove(&content(old)).unwrap_or_default() {
                    // On a full disk it is left to a later search.
                    _ = blobs.copy(old, id.row);
                }
            } else if !snapshot.refers_to(&old)? {
                absent.push(old);
            }
        }
        let mut state = self.state.lock();
        for old in absent {
            if state.role.is_keeper && sought.contains_key(&content(old)) {
                let want = state.want(old, None);
                want.is_old_name = true;
                want.own_priority = Some(Priority::Background);
                state.advance(old);
            }
        }
        Ok(())
    }
}
