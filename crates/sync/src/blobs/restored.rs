//! The attachments that an undo has put back on a depot which lacked their bytes.
//!
//! The undo writes only the reference, as a rule in a row with a new id. Whoever has the old file gives it its new name.
//! A keeper finds that in its history. Any other node remembers an attachment whose row has let go of it before a keeper
//! had it, as a *leftover*, and owes it again once a row refers to the same bytes.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use siding_store::{BlobId, NodeId, Snapshot, TableId};

use super::Exchange;
use super::records::{self, LEFTOVER, Record, Stage, Writes};
use super::reference::Reference;
use super::tend::Chores;
use crate::error::Result;

/// What an old blob shares with the one that an undo makes of it.
type Content = (TableId, [u8; 32], u32);

fn content(id: BlobId) -> Content {
    (id.row.table, id.hash, id.length)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Leftover {
    is_own: bool,
    /// Since when it is kept, in microseconds since 1970. One that this node's own client removed is left to the history.
    kept_since: Option<u64>,
}

/// The blobs that have a record of a [`Leftover`].
#[derive(Default)]
pub(super) struct Leftovers(BTreeMap<Content, Vec<(BlobId, Leftover)>>);

impl Leftovers {
    pub(super) fn has_bytes_of(&self, id: BlobId) -> bool {
        self.0.contains_key(&content(id))
    }

    fn insert(&mut self, id: BlobId, leftover: Leftover) {
        let alike = self.0.entry(content(id)).or_default();
        alike.retain(|(other, _)| *other != id);
        alike.push((id, leftover));
    }

    fn remove(&mut self, id: BlobId, writes: &mut Writes) {
        writes.delete(records::key(LEFTOVER, id));
        let alike = self.0.entry(content(id)).or_default();
        alike.retain(|(other, _)| *other != id);
        if alike.is_empty() {
            self.0.remove(&content(id));
        }
    }
}

impl Exchange {
    /// Reads the records of the leftovers, and forgets those whose files have been freed.
    pub(super) fn review_leftovers(&self, chores: &mut Chores, snapshot: &Snapshot) -> Result<()> {
        for id in records::list(snapshot, LEFTOVER)? {
            let leftover = records::read(snapshot, &records::key(LEFTOVER, id))?;
            match leftover.filter(|_| self.store.blobs().has(&id)) {
                Some(leftover) => chores.leftovers.insert(id, leftover),
                None => chores.leftovers.remove(id, &mut chores.writes),
            }
        }
        Ok(())
    }

    /// Takes in that no keeper will fetch the attachment with this `record`, since it has been deleted or overwritten.
    pub(super) fn note_leftover(
        &self,
        chores: &mut Chores,
        snapshot: &Snapshot,
        id: BlobId,
        record: Record,
    ) -> Result<()> {
        let is_kept = self.is_removed_by_peer(snapshot, id, record)?;
        let leftover = Leftover {
            is_own: record.commit.is_some(),
            kept_since: is_kept.then(|| self.wall_clock()),
        };
        chores.leftovers.insert(id, leftover);
        chores.writes.put(records::key(LEFTOVER, id), &leftover);
        Ok(())
    }

    /// Whether an undo may yet need this file, to which no row refers. `custody` is its record on disk.
    pub(super) fn keeps_leftover(
        &self,
        snapshot: &Snapshot,
        id: BlobId,
        custody: Option<Record>,
    ) -> Result<bool> {
        let life = Duration::from_secs(u64::from(self.store.options().history_days) * 24 * 3600);
        // The collector can come to it before the tender has.
        if let Some(record) = custody.filter(|it| it.stage == Stage::Owed) {
            return Ok(!life.is_zero() && self.is_removed_by_peer(snapshot, id, record)?);
        }
        let leftover = records::read::<Leftover>(snapshot, &records::key(LEFTOVER, id))?;
        let age = |since| Duration::from_micros(self.wall_clock().saturating_sub(since));
        Ok(leftover.is_some_and(|it| it.kept_since.is_some_and(|since| age(since) < life)))
    }

    /// False only if the row shows that nobody but this node has written it since the attachment.
    fn is_removed_by_peer(&self, snapshot: &Snapshot, id: BlobId, record: Record) -> Result<bool> {
        let (document, mut has_own_write) = (snapshot.document(id.row)?, false);
        for cell in document.all_cells() {
            if cell.version > record.version {
                if snapshot.written_by(&document, cell)? != Some(self.store.node()) {
                    return Ok(true);
                }
                has_own_write = true;
            }
        }
        Ok(!has_own_write || snapshot.refers_to(&id)?)
    }

    /// Only a depot can undo. Anybody else who knows a hash must not get another row's bytes for it.
    fn may_have_undone(&self, author: Option<NodeId>) -> bool {
        author.is_none_or(|it| self.is_depot(&it))
    }

    /// Makes the attachment `id` from a leftover with the same bytes, if there is one. Returns the record that it is owed by.
    pub(super) fn take_leftover(
        &self,
        chores: &mut Chores,
        snapshot: &Snapshot,
        id: BlobId,
        reference: &Reference,
    ) -> Result<Option<Record>> {
        let blobs = self.store.blobs();
        let alike = chores.leftovers.0.get(&content(id)).cloned();
        for (old, leftover) in alike.unwrap_or_default() {
            // A keeper's receipt can tell of the delete before the rows do.
            let is_in_custody = self.state.lock().custody.get(id).is_some();
            if is_in_custody
                || !self.may_have_undone(reference.author)
                || (old != id && snapshot.refers_to(&old)?)
                || !(blobs.has(&id) || blobs.copy(old, id.row).is_ok())
            {
                continue;
            }
            chores.leftovers.remove(old, &mut chores.writes);
            return Ok(Some(Record {
                version: reference.version,
                stage: Stage::Owed,
                commit: leftover.is_own.then_some(0),
                dropped_at: None,
                used_at: self.wall_clock(),
            }));
        }
        Ok(None)
    }

    /// A keeper's part: makes those of the `hopeless` wants whose bytes are old values of its history.
    pub(super) fn take_from_history(&self, snapshot: &Snapshot, hopeless: &[BlobId]) -> Result<()> {
        let mut sought = BTreeMap::<Content, Vec<BlobId>>::new();
        for id in hopeless {
            let state = self.state.lock();
            // The search reads all of the history's large values, so it is repeated less and less often.
            let want = state.wants.get(id);
            let due = want.filter(|it| it.hopeless_reviews.is_power_of_two());
            let author = due.map(|it| it.author);
            drop(state);
            if author.is_some_and(|it| self.may_have_undone(it)) {
                sought.entry(content(*id)).or_default().push(*id);
            }
        }
        if sought.is_empty() {
            return Ok(());
        }
        for old in snapshot.history_blobs(None) {
            let old = old?;
            if sought.contains_key(&content(old)) && self.store.blobs().has(&old) {
                for id in sought.remove(&content(old)).unwrap_or_default() {
                    // On a full disk it is left to a later search.
                    _ = self.store.blobs().copy(old, id.row);
                }
            }
        }
        Ok(())
    }
}
