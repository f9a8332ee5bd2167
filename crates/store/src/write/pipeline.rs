//! The features that keep something in step with the rows, and the points at which a change calls them.
//!
//! Each owns its state, in its own folder, and none knows of the write path. `write.rs` shows where the points lie.

use std::sync::Arc;

use parking_lot::Mutex;
use siding_crdt::Dependency;
use siding_disk::Result;

use crate::cuts::cutter::{Change, Cutter, Outcome};
use crate::cuts::keeper::Keeper;
use crate::delivery::unsynced::{OwnWrites, Uncounted, UnsyncedCommits};
use crate::history::recording::Steps;
use crate::input::terms::Terms;
use crate::keys::Sink;
use crate::moves::borders::{Borders, MovedHeads};
use crate::read::snapshot::{Facts, Snapshot};
use crate::shared::{CommitLock, Shared};
use crate::size::Size;

/// What a change is written through. Its locks are taken after the commit lock, and in this order.
pub(crate) struct Pipeline {
    pub(crate) shared: Arc<Shared>,
    pub(crate) history: Steps,
    pub(crate) cutter: Mutex<Cutter>,
    pub(crate) delivery: Mutex<UnsyncedCommits>,
    /// Taken before [`Shared::recent`].
    pub(crate) borders: Arc<Mutex<Borders>>,
}

/// A commit or a merge that has its places, and is about to be written.
pub(crate) struct Placed<'a> {
    pub(crate) terms: &'a Terms,
    /// The last place that it has taken in each of its scopes.
    pub(crate) reach: Vec<Dependency>,
}

/// What the features have added to a write, and are to take in once it has been tried.
#[must_use]
pub(crate) struct Pending {
    commits: Uncounted,
    cut: Outcome,
}

impl Pipeline {
    pub(crate) fn load(shared: &Arc<Shared>, borders: Borders) -> Result<Self> {
        let snapshot = shared.snapshot();
        let awaits_salvage = shared.engine.folder.damaged().exists();
        Ok(Self {
            shared: shared.clone(),
            delivery: Mutex::new(UnsyncedCommits::load(&snapshot, awaits_salvage)?),
            cutter: Mutex::new(Cutter::load(&snapshot, &shared.options)?),
            history: Steps::load(shared)?,
            borders: Arc::new(Mutex::new(borders)),
        })
    }

    /// What keeps the cells that a change of this `size` to the snapshot `now` replaces, for the cuts.
    pub(crate) fn keeper(&self, now: &Snapshot, size: Size) -> Option<Keeper> {
        self.cutter.lock().keeper(now, size)
    }

    /// Adds to `sink` the count of the commits among `placed`, and what `change` means for the cuts.
    pub(crate) fn prepare(
        &self,
        _: &CommitLock,
        placed: &[Placed<'_>],
        change: Change<'_>,
        sink: &mut impl Sink,
    ) -> Result<Pending> {
        let Shared { key, options, .. } = &*self.shared;
        let mut own_writes = Vec::new();
        for Placed { terms, reach } in placed {
            if terms.is_owed() && !terms.scopes.is_empty() {
                own_writes.push(OwnWrites::Commit(&terms.scopes, reach));
            }
            own_writes.push(OwnWrites::Returned(&terms.returned));
        }
        let time = (options.clock)();
        let commits = self
            .delivery
            .lock()
            .prepare(own_writes, change.now, time, sink);
        let trail_ends = || self.delivery.lock().commits_with(&commits);
        let cut = self
            .cutter
            .lock()
            .prepare(change, (key.id(), options), trail_ends, sink)?;
        Ok(Pending { commits, cut })
    }

    /// Tells the features how the write has ended, and passes that on.
    pub(crate) fn conclude(&self, pending: Pending, written: Result<()>) -> Result<()> {
        self.delivery.lock().count(pending.commits, &written);
        written?;
        self.cutter.lock().apply(pending.cut);
        Ok(())
    }

    /// Shows a change that is on disk. `heads` are those that it moved.
    pub(crate) fn install(&self, lock: &CommitLock, mut facts: Facts, heads: MovedHeads) {
        let before = self.shared.snapshot();
        self.borders
            .lock()
            .install(&heads, before.facts(), &mut facts);
        if heads.has_backfilled {
            facts.last_backfill = facts.sequence;
        }
        self.shared.show(lock, facts, &heads.noted);
    }
}
