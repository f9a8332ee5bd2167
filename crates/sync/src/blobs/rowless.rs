//! Custody follows the file, whatever becomes of its row.
//!
//! A row lets go of an attachment when it is deleted, overwritten or taken out of the global scope. An undo or a restore can
//! bring the reference back, and no node can tell whether one will. So whoever answered for the file goes on doing so:
//!
//! - A keeper of its scope has it as a *rowless* file, for as long as [any history](super::undo_days) lasts. It also takes each such file that it is offered.
//! - Any other node has it in custody as an *orphan*, until it is safe.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use siding_store::{BlobId, Dependency, ScopeId, ScopeSet, Snapshot, Store};

use super::Exchange;
use super::message::{Offer, encode};
use super::records::{self, ROWLESS, ROWLESS_BACKUP, Record, STORED, UNKNOWN_DOT, WRITTEN};
use super::reference::withdrawn_at;
use super::seal::FileKey;
use super::tend::Chores;
use super::undo_days::{DAY, OthersHistory};
use crate::error::Result;

/// A keeper with no history needs no rowless file. It keeps the record this long, so that it can say when a backup has the delete.
const BARE_RECORD_LIFE: Duration = Duration::from_secs(7 * DAY.as_secs());

/// A keeper's record of an attachment that no row here refers to.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Rowless {
    /// The depots of this scope may read it.
    pub scope: ScopeId,
    /// When it was taken, in microseconds since 1970. One with no such time stays while the history refers to it.
    since: Option<u64>,
}

/// Whether neither this node nor a full depot keeps a history, so that no file is needed for an undo.
pub(super) fn is_forgetful(store: &Store, snapshot: &Snapshot) -> Result<bool> {
    Ok(store.options().history_days == 0 && OthersHistory::read(store, snapshot)?.is_none())
}

impl Rowless {
    pub(super) fn read(snapshot: &Snapshot, id: BlobId) -> Result<Option<Self>> {
        records::read(snapshot, &records::key(ROWLESS, id))
    }

    /// Has all that there are stay for no time of their own.
    pub(super) fn end_all_lives(snapshot: &Snapshot, writes: &mut records::Writes) -> Result<()> {
        for id in records::list(snapshot, ROWLESS)? {
            if let Some(rowless) = Self::read(snapshot, id)? {
                let since = None;
                writes.put(records::key(ROWLESS, id), &Self { since, ..rowless });
            }
        }
        Ok(())
    }

    fn is_younger(&self, store: &Store, life: Duration) -> bool {
        let age = |since| Duration::from_micros((store.options().clock)().saturating_sub(since));
        self.since.is_some_and(|since| age(since) < life)
    }

    /// Whether the file must still be kept.
    pub(super) fn is_needed(&self, store: &Store, snapshot: &Snapshot, id: BlobId) -> Result<bool> {
        let for_others = OthersHistory::read(store, snapshot)?.map(OthersHistory::life);
        let life = (DAY * store.options().history_days).max(for_others.unwrap_or_default());
        Ok(self.is_younger(store, life) || snapshot.history_refers_to(&id)?)
    }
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

/// Stands for a write in `scope` that has ended, so that no keeper waits for it.
fn ended_in(scope: ScopeId) -> Dependency {
    Dependency {
        scope,
        ..UNKNOWN_DOT
    }
}

pub(super) fn forget_rowless(chores: &mut Chores, id: BlobId) {
    chores.writes.delete(records::key(ROWLESS, id));
    chores.writes.delete(records::key(ROWLESS_BACKUP, id));
}

impl Exchange {
    /// Decides how this node answers for a file that no row refers to. `known` is its record so far, and `commit` that of
    /// a client's commit which has just referred to it. Returns its record as an orphan, if it is one.
    pub(super) fn follow_file(
        &self,
        chores: &mut Chores,
        snapshot: &Snapshot,
        id: BlobId,
        (known, commit): (Option<Record>, Option<u64>),
    ) -> Result<Option<Record>> {
        let rowless = self.review_rowless(chores, snapshot, id)?;
        if !self.store.blobs().has(&id) {
            return Ok(None);
        }
        let has = |prefix| snapshot.local(&records::key(prefix, id));
        let (was_stored, was_written) = (has(STORED)?.is_some(), has(WRITTEN)?.is_some());
        let state = self.state.lock();
        let kept_scopes = state.role.is_keeper.then(|| state.scopes.clone());
        let written_in = state.custody.dots.get(&id).map(|dot| dot.scope);
        // The mark goes when a record is saved. Until then, the record knows better.
        let was_written = was_written && !state.custody.is_unsaved(id);
        drop(state);

        // The least version is answered for by any write.
        let unknown = |commit| Record {
            commit,
            dropped_at: None,
            ..Record::of_unknown_write()
        };
        let is_last = known.map_or(Ok(false), |it| it.may_be_last(snapshot, id))?;
        let record = match known.filter(|it| !it.stage.is_safe()) {
            Some(record) => record,
            None if is_last => unknown(None),
            None if was_written => unknown(commit.or(Some(0))),
            // Others have let go of it on this node's receipt.
            None if was_stored || rowless.is_some() => unknown(None),
            None => return Ok(None),
        };
        let keeps = |scope| kept_scopes.as_ref().is_some_and(|it| it.contains(scope));
        let dot = match (record.dropped_at, rowless) {
            // Its row may live on, or this depot is leaving.
            (Some(dot), _) if dot != ended_in(dot.scope) || dot == UNKNOWN_DOT => {
                return Ok(Some(record));
            }
            (Some(_), _) if chores.handed_over.contains(&id) => return Ok(Some(record)),
            (Some(dot), _) => dot,
            (None, Some(rowless)) => ended_in(rowless.scope),
            (None, None) => {
                let is_keepers = was_stored || kept_scopes.is_some();
                if is_keepers && snapshot.successors_blob(id)?.is_some() {
                    return Ok(None);
                }
                let withdrawal = withdrawn_at(snapshot, id, record.version)?;
                match withdrawal.filter(|_| kept_scopes != Some(ScopeSet::Everything)) {
                    Some(dot) => return Ok(Some(self.keep_orphan(id, record, dot))),
                    None => ended_in(written_in.map_or_else(|| last_scope(snapshot, id), Ok)?),
                }
            }
        };
        if !keeps(dot.scope) {
            forget_rowless(chores, id);
            return Ok(Some(self.keep_orphan(id, record, dot)));
        }
        if rowless.is_none() && !is_forgetful(&self.store, snapshot)? {
            // On a nearly full disk the history leaves a delete out so that it makes room. A peer's history may still have it.
            let goes_with_history = snapshot.history_refers_to(&id)?
                && OthersHistory::read(&self.store, snapshot)?.is_none()
                || self.authority.is_only_member() && self.store.is_nearly_full();
            let since = (!goes_with_history).then(|| self.wall_clock());
            let scope = dot.scope;
            (chores.writes).put(records::key(ROWLESS, id), &Rowless { scope, since });
        }
        Ok(None)
    }

    fn keep_orphan(&self, id: BlobId, record: Record, dot: Dependency) -> Record {
        let orphan = Record {
            dropped_at: Some(dot),
            ..record
        };
        if orphan != record {
            // On a full disk the record alone must do.
            _ = self.store.blobs().keep(&[(id, encode(&orphan).into())]);
            (self.state.lock().wake_tender)();
        }
        orphan
    }

    /// Forgets the record of a rowless file once it has served. Returns it if the file is still needed.
    fn review_rowless(
        &self,
        chores: &mut Chores,
        snapshot: &Snapshot,
        id: BlobId,
    ) -> Result<Option<Rowless>> {
        let Some(rowless) = Rowless::read(snapshot, id)? else {
            return Ok(None);
        };
        if rowless.is_needed(&self.store, snapshot, id)? {
            return Ok(Some(rowless));
        }
        if !(is_forgetful(&self.store, snapshot)?
            && rowless.is_younger(&self.store, BARE_RECORD_LIFE))
        {
            forget_rowless(chores, id);
        }
        Ok(None)
    }

    /// Whether this keeper can tell that the offered write has ended, given that no row here refers to its blob.
    /// Any other write may be on its way, and its file would then be needed for good.
    pub(super) fn has_ended(&self, snapshot: &Snapshot, offer: &Offer) -> Result<bool> {
        let Some(dot) = offer.written_at else {
            return Ok(false);
        };
        let head = snapshot.head(dot.scope, dot.writer)?;
        Ok(head.map_or(0, |head| head.position) >= dot.position
            && self.would_see(snapshot, offer)?
            && !self.may_have_lost_row(snapshot, dot.scope)?)
    }

    /// Whether a row of `scope` may be missing because of a salvage.
    fn may_have_lost_row(&self, snapshot: &Snapshot, scope: ScopeId) -> Result<bool> {
        let with_holes = snapshot.scopes_with_holes(&|it| !self.authority.has_left(&it))?;
        Ok(with_holes.contains(&scope) || (scope == UNKNOWN_DOT.scope && !with_holes.is_empty()))
    }

    /// A keeper's part: takes an offered file that no row refers to. Tells whether it must fetch the bytes first.
    pub(super) fn take_rowless(
        &self,
        chores: &mut Chores,
        snapshot: &Snapshot,
        id: BlobId,
    ) -> Result<bool> {
        let mut offers = Vec::new();
        for (_, offer) in self.offers_of(id) {
            if offer.seal.is_some() && self.has_ended(snapshot, &offer)? {
                offers.push(offer);
            }
        }
        if offers.is_empty() || snapshot.successors_blob(id)?.is_some() {
            return Ok(false);
        }
        let (blobs, is_forgetful) = (self.store.blobs(), is_forgetful(&self.store, snapshot)?);
        if !blobs.has(&id) && (!is_forgetful || self.is_awaited_anew(id)) {
            return Ok(true);
        }
        let key = records::key(ROWLESS, id);
        if chores.writes.will_have(snapshot, &key)? {
            return Ok(false);
        }
        let scope = if is_forgetful {
            Some(UNKNOWN_DOT.scope)
        } else {
            let file_key = FileKey::read(blobs, id)?;
            offers.iter().find_map(|it| file_key?.proven_scope(it))
        };
        if let Some(scope) = scope {
            let since = Some(self.wall_clock());
            chores.writes.put(key, &Rowless { scope, since });
        }
        Ok(false)
    }

    /// The scopes of this node's orphans. Only their depots may read those, although the node itself may have lost them.
    pub fn scopes_of_orphans(&self) -> BTreeSet<ScopeId> {
        let custody = &self.state.lock().custody;
        let ids = custody.owed.iter().chain(&custody.reached_orphans);
        let scopes = ids.filter_map(|id| custody.dropped_scope(*id));
        scopes.filter(|it| *it != ScopeId::GLOBAL).collect()
    }

    /// Examines the files that this node has had as a keeper, and whose rows have let go of them. No event tells of that.
    pub(super) fn find_rowless(&self, chores: &mut Chores) -> Result<()> {
        let stored = records::list(&self.store.snapshot(), STORED)?;
        self.examine_unreferenced(chores, stored.into_iter().collect())
    }

    /// Takes each rowless file into custody, once, as a depot must before it leaves.
    pub(super) fn hand_over_rowless(&self, chores: &mut Chores) -> Result<()> {
        self.find_rowless(chores)?;
        chores.writes.commit(&self.store)?;
        let snapshot = self.store.snapshot();
        for id in records::list(&snapshot, ROWLESS)? {
            if !chores.handed_over.contains(&id)
                && let Some(rowless) = self.review_rowless(chores, &snapshot, id)?
                && self.store.blobs().has(&id)
            {
                let orphan = Record {
                    commit: None,
                    dropped_at: Some(ended_in(rowless.scope)),
                    ..Record::of_unknown_write()
                };
                chores.handed_over.insert(id);
                let mut state = self.state.lock();
                state.custody.set(id, Some(orphan));
                (state.wake_tender)();
            }
        }
        Ok(())
    }
}
