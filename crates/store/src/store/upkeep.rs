//! What each merge owes to salvages: closing the holes and unlisting the losses of past ones, and keeping the surveys of
//! `rows/COLLECTED` true for the next.
//!
//! None of it may stop sync, so a failure is only logged. The exception is the mark that a repair is under way, without which a
//! salvage could drop the repaired rows.

use std::collections::BTreeSet;

use siding_crdt::{Dot, ScopeId};
use siding_disk::{Error, Result};

use crate::gc::live_set::LiveSet;
use crate::input::batch::Publication;
use crate::read::snapshot::Snapshot;
use crate::rocks::collected_places::CollectedPlaces;
use crate::store::Store;

/// Follows one merge.
pub(crate) struct Upkeep<'a> {
    store: &'a Store,
    before: Snapshot,
    is_repair: bool,
    /// The scopes whose heads it brings.
    merged: BTreeSet<ScopeId>,
    /// Those in which it removes or leaves out rows that this node has not collected itself.
    thinned: BTreeSet<ScopeId>,
    /// Those in which it may fill places behind the heads.
    repaired: BTreeSet<ScopeId>,
}

impl<'a> Upkeep<'a> {
    pub(crate) fn begin(store: &'a Store, publication: &Publication) -> Result<Self> {
        warn_of_open_holes(store.close_holes_by(&publication.live_sets));
        let mut upkeep = Self {
            store,
            before: store.snapshot(),
            is_repair: publication.mends.is_some(),
            merged: BTreeSet::new(),
            thinned: publication.live_sets.iter().map(LiveSet::scope).collect(),
            repaired: BTreeSet::new(),
        };
        for (&(scope, writer), head) in &publication.heads {
            upkeep.merged.insert(scope);
            if head.horizon.position > 0 {
                let ours = upkeep.before.head(scope, writer)?;
                if ours.map_or(0, |it| it.position) < head.horizon.position {
                    upkeep.thinned.insert(scope);
                }
            }
        }
        if upkeep.is_repair || publication.heads.is_empty() {
            let scopes = publication.batches.iter().flat_map(|batch| &batch.scopes);
            upkeep.repaired.extend(scopes);
        }
        if !upkeep.repaired.is_empty() {
            let engine = &store.shared.engine;
            engine.collection_note.lock().begin_repair(&engine.folder)?;
        }
        Ok(upkeep)
    }

    pub(crate) fn finish(self, outcome: &Result<()>) {
        let store = self.store;
        let are_surveys_true = match outcome {
            // A write that the disk has failed may yet be in the log at the next start.
            Err(error) => !error.is_bad_disk(),
            Ok(()) => {
                warn_of_open_holes(store.close_merged_holes(&self.before, &self.merged));
                let may_have_mended = self.is_repair || !self.thinned.is_empty();
                let unlisted = store.unlist_merged(&self.before, &self.merged, may_have_mended);
                if let Err(error) = unlisted {
                    tracing::warn!(%error, hint = "dismiss them in siding.conflicts", "could not unlist lost writes that may be back");
                }
                self.survey().inspect_err(warn_of_old_surveys).is_ok()
            }
        };
        if are_surveys_true && !self.repaired.is_empty() {
            end_repair(store);
        }
    }

    /// Most repairs bring nothing, and a tablet that hands a scope over sends many. Those need no survey.
    fn survey(&self) -> Result<()> {
        let (now, mut scopes) = (self.store.snapshot(), self.thinned.clone());
        for &scope in &self.repaired {
            let items_of = |snapshot: &Snapshot| snapshot.summary(scope, Dot::MIN..=Dot::MAX);
            if items_of(&self.before)? != items_of(&now)? {
                scopes.insert(scope);
            }
        }
        survey(self.store, scopes)
    }
}

/// At a start, surveys every scope if the last run ended between a repair and its survey.
pub(crate) fn survey_after_crash(store: &Store) {
    let engine = &store.shared.engine;
    if !engine.collection_note.lock().resume_repair(&engine.folder) {
        return;
    }
    let scopes = store.snapshot().scopes();
    match scopes.and_then(|scopes| survey(store, BTreeSet::from_iter(scopes))) {
        Ok(()) => end_repair(store),
        Err(error) => warn_of_old_surveys(&error),
    }
}

/// Notes which places are vacant in `scopes`, so that a later salvage does not take them for holes.
fn survey(store: &Store, scopes: BTreeSet<ScopeId>) -> Result<()> {
    if scopes.is_empty() {
        return Ok(());
    }
    let _turn = store.survey_turn.lock();
    let (snapshot, mut places) = (store.snapshot(), CollectedPlaces::default());
    for scope in scopes {
        places.survey(&snapshot, scope)?;
    }
    let engine = &store.shared.engine;
    if !engine.collection_note.lock().add(&engine.folder, places) {
        return Err(Error::Io("rows/COLLECTED cannot be written".into()));
    }
    Ok(())
}

fn end_repair(store: &Store) {
    let engine = &store.shared.engine;
    engine.collection_note.lock().end_repair(&engine.folder);
}

fn warn_of_open_holes(closed: Result<()>) {
    if let Err(error) = closed {
        tracing::warn!(%error, hint = "test the disk", "could not look for lost rows that have been deleted since");
    }
}

fn warn_of_old_surveys(error: &Error) {
    tracing::warn!(%error, hint = "test the disk", "could not note which rows a peer has collected");
}
