//! The attachments that an undo has put back on a depot which lacked their bytes.
//!
//! The undo writes only the reference, as a rule in a row with a new id. Whoever has the old file gives it its new name.
//! A keeper finds that in its history. Any other node remembers an attachment whose row has let go of it before a keeper
//! had it, as a *leftover*, and owes it again once a row refers to the same bytes.
//!
//! But the node may never hear of the undo. So it goes on offering a leftover that a peer has removed, or whose scope it drops,
//! and a keeper takes that into its history before it calls it obsolete.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use siding_store::{BlobId, Dependency, NodeId, ScopeId, ScopeSet, Snapshot, TableId, Version};

use super::Exchange;
use super::losses::PATIENCE_REVIEWS;
use super::message::{MAX_HOPS, Offer, encode};
use super::records::{self, LEFTOVER, Record, Stage, UNKNOWN_DOT, Writes};
use super::reference::Reference;
use super::tend::Chores;
use super::wants::Answer;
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

/// False only if the row shows that nobody but `node` has written it since this `version` of the attachment.
fn is_removed_by_peer(
    snapshot: &Snapshot,
    id: BlobId,
    version: Version,
    node: Option<NodeId>,
) -> Result<bool> {
    let (document, mut has_own_write) = (snapshot.document(id.row)?, false);
    for cell in document.all_cells() {
        if cell.version > version {
            if snapshot.written_by(&document, cell)? != node {
                return Ok(true);
            }
            has_own_write = true;
        }
    }
    Ok(!has_own_write || snapshot.refers_to(&id)?)
}

/// The scope in which this node last had the row of `id`. If that has been collected, its id may tell.
fn last_scope(snapshot: &Snapshot, id: BlobId) -> Result<ScopeId> {
    let (document, held) = (snapshot.document(id.row)?, snapshot.holdings());
    let birthplace = || match held {
        ScopeSet::Only(held) => held
            .iter()
            .copied()
            .chain([ScopeId::GLOBAL])
            .find(|it| id.row.row.is_born_in(*it)),
        ScopeSet::Everything => None,
    };
    let mut known = document
        .scope()
        .into_iter()
        .chain(document.cells().iter().map(|it| it.scope));
    let scope = known.find(|it| held.contains(*it)).or_else(birthplace);
    Ok(scope.unwrap_or(UNKNOWN_DOT.scope))
}

/// The record by which a leftover is offered to the keepers of `scope`.
fn orphan(record: Record, scope: ScopeId) -> Record {
    Record {
        dropped_at: Some(Dependency {
            scope,
            ..UNKNOWN_DOT
        }),
        ..record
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
        let is_kept = is_removed_by_peer(snapshot, id, record.version, Some(self.store.node()))?;
        let leftover = Leftover {
            is_own: record.commit.is_some(),
            kept_since: is_kept.then(|| self.wall_clock()),
        };
        chores.leftovers.insert(id, leftover);
        chores.writes.put(records::key(LEFTOVER, id), &leftover);
        Ok(())
    }

    /// Keeps an owed attachment in custody although no row refers to it, if that is a peer's doing.
    pub(super) fn keep_if_removed_by_peer(
        &self,
        snapshot: &Snapshot,
        id: BlobId,
        record: Record,
    ) -> Result<()> {
        let dot = self.state.lock().custody.dots.get(&id).copied();
        let scope = dot.map_or_else(|| last_scope(snapshot, id), |it| Ok(it.scope))?;
        // Only a full depot could answer for the global scope, and no tablet may have to wait for one.
        if scope != ScopeId::GLOBAL
            && self.store.blobs().has(&id)
            && self.keeps_leftover(snapshot, id, Some(record))?
        {
            let orphan = orphan(record, scope);
            // On a full disk the record alone must do.
            _ = self.store.blobs().keep(&[(id, encode(&orphan).into())]);
            let mut state = self.state.lock();
            state.custody.set(id, Some(orphan));
            (state.wake_tender)();
        }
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
            return Ok(!life.is_zero()
                && is_removed_by_peer(snapshot, id, record.version, Some(self.store.node()))?);
        }
        let leftover = records::read::<Leftover>(snapshot, &records::key(LEFTOVER, id))?;
        let age = |since| Duration::from_micros(self.wall_clock().saturating_sub(since));
        Ok(leftover.is_some_and(|it| it.kept_since.is_some_and(|since| age(since) < life)))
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

    /// The leftovers of the scopes that are about to be dropped, each with the record of an orphan. `keep` are the scopes that stay.
    pub(super) fn orphaned_leftovers(
        &self,
        chores: &Chores,
        before: &Snapshot,
        keep: &ScopeSet,
    ) -> Result<Vec<(BlobId, Record)>> {
        let mut orphans = Vec::new();
        for (id, leftover) in chores.leftovers.0.values().flatten() {
            let scope = last_scope(before, *id)?;
            if !keep.contains(scope)
                && self.store.blobs().has(id)
                && !before.refers_to(id)?
                && self.state.lock().custody.get(*id).is_none()
            {
                let record = Record {
                    commit: leftover.is_own.then_some(0),
                    ..Record::of_unknown_write()
                };
                orphans.push((*id, orphan(record, scope)));
            }
        }
        Ok(orphans)
    }

    /// The attachments that this keeper lacks, and that an undo may have made of `old`.
    fn wanted_copies(&self, old: BlobId) -> Vec<BlobId> {
        let state = self.state.lock();
        let alike = (state.wants.iter())
            .filter(|(id, want)| want.write.is_some() && content(**id) == content(old));
        let mut copies = Vec::from_iter(alike.map(|(id, want)| (*id, want.author)));
        drop(state);
        copies.retain(|(id, author)| *id != old && self.may_have_undone(*author));
        Vec::from_iter(copies.into_iter().map(|(id, _)| id))
    }

    /// Whether this keeper must fetch an offered attachment although no row refers to it, since an undo could not get it later.
    pub(super) fn needs_for_undo(&self, snapshot: &Snapshot, id: BlobId) -> Result<bool> {
        let state = self.state.lock();
        let (want, mut offers) = (state.wants.get(&id), Vec::<Offer>::new());
        for (link_id, link) in state.links.iter().filter(|_| state.role.is_keeper) {
            // Its holder's copy may be damaged, and must not be owed for ever.
            let is_in_vain = |offer: &Offer| {
                want.is_some_and(|want| {
                    want.answers.get(link_id) == Some(&Answer::Lacks)
                        && !link.role.is_rows_only
                        && (offer.hops_left == MAX_HOPS
                            || want.hopeless_reviews >= PATIENCE_REVIEWS)
                })
            };
            let is_first = |it: &&Offer| it.first_keeper.is_none() && !is_in_vain(it);
            offers.extend(link.offers.of(id).filter(is_first));
        }
        drop(state);
        if offers.is_empty() || self.store.blobs().has(&id) {
            return Ok(false);
        }
        let mut is_needed = false;
        for offer in offers {
            let scope = offer.written_at.map_or(ScopeId::GLOBAL, |dot| dot.scope);
            let author = snapshot.node_of(offer.version.author, scope)?;
            is_needed |= offer.is_orphan
                || self.may_have_undone(author)
                || is_removed_by_peer(snapshot, id, offer.version, author)?;
        }
        is_needed &= snapshot.history_refers_to(&id)?;
        for copy in self.wanted_copies(id) {
            is_needed |= snapshot.refers_to(&copy)?;
        }
        Ok(is_needed)
    }

    /// Gives the file of `old`, which has just come and has no row, the names that an undo has made for it. Returns those.
    pub(super) fn supply_copies(&self, old: BlobId) -> Vec<BlobId> {
        let mut copies = self.wanted_copies(old);
        // On a full disk that is left to a search of the history.
        copies.retain(|copy| self.store.blobs().copy(old, copy.row).is_ok());
        copies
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
