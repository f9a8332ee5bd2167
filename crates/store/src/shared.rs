//! The state that all changes share: the locks, the writers and the newest snapshot.

pub(crate) mod brake;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::{Mutex, MutexGuard, RwLock};
use siding_crdt::{Dependency, NodeId, NodeKey, Origin, ScopeSet, WriterId};
use siding_disk::Result;

use crate::cuts::cutter::{Change, Cutter, Outcome};
use crate::delivery::unsynced::{OwnWrites, Uncounted, UnsyncedCommits};
use crate::history::recording::Steps;
use crate::input::editing::UsedNumbers;
use crate::input::evolution::BusyTables;
use crate::input::terms::Terms;
use crate::keys::Sink;
use crate::moves::borders::{Borders, MovedHeads};
use crate::options::Options;
use crate::read::recent::Recent;
use crate::read::snapshot::{Facts, Snapshot};
use crate::rocks::deferred_compaction::DeferredCompaction;
use crate::rocks::engine::Engine;
use crate::shared::brake::Brake;
use crate::size::Size;
use crate::sort::run::Scratch;
use crate::write::merge::Written;

type Listener = Box<dyn Fn(&Snapshot) + Send + Sync>;

/// What only the holder of the commit lock may touch. Every change becomes visible under that lock.
pub(crate) struct CommitLock {
    pub(crate) written: Written,
    pub(crate) writable: ScopeSet,
}

/// A writer for each [`Size`].
#[derive(Clone, Copy)]
pub(crate) struct Writers {
    origins: [Origin; 3],
    pub(crate) ids: [WriterId; 3],
    /// The author of new [edits](crate::Edit). It is the first writer until it is [renewed](Self::renew_editor).
    pub(crate) editor: WriterId,
}

impl Writers {
    pub(crate) fn new(node: NodeId, nonces: [u64; 3]) -> Self {
        let origins = nonces.map(|nonce| Origin { node, nonce });
        let ids = origins.map(|origin| origin.writer());
        Self {
            origins,
            ids,
            editor: ids[0],
        }
    }

    pub(crate) fn origin(&self, size: Size) -> Origin {
        self.origins[size as usize]
    }

    /// Who writes a commit that got its version from `proposer`. That is the proposer even if it has been replaced since, so
    /// that a head has the times of its own writer alone. But it would count from 1 again in a scope that has come back.
    pub(crate) fn origin_for(
        &self,
        proposer: Origin,
        size: Size,
        now: &Snapshot,
    ) -> Result<Origin> {
        let current = self.origin(size);
        if proposer == current {
            return Ok(current);
        }
        let dropped = now.dropped_heads(proposer.writer())?;
        let has_come_back = dropped.iter().any(|it| now.holdings().contains(it.scope));
        Ok(if has_come_back { current } else { proposer })
    }

    /// Replaces all writers with ones that have never written.
    pub(crate) fn renew(&mut self) {
        *self = Self::new(self.origins[0].node, self.ids.map(|id| id.0));
    }

    /// Replaces the editor with one that has never edited. The writers stay.
    pub(crate) fn renew_editor(&mut self) {
        // Inverted, or a later `renew` would come to the same id.
        let (node, nonce) = (self.origins[0].node, !self.editor.0);
        self.editor = Origin { node, nonce }.writer();
    }
}

pub(crate) struct Shared {
    pub(crate) engine: Arc<Engine>,
    pub(crate) options: Options,
    pub(crate) scratch: Arc<Scratch>,
    pub(crate) key: NodeKey,
    pub(crate) writers: RwLock<Writers>,
    pub(crate) commit_lock: Mutex<CommitLock>,
    /// Held throughout a large change. Taken before the medium turn.
    pub(crate) large_turn: Mutex<()>,
    /// Held throughout a medium commit, and for the last steps of a large change. Taken before the commit lock.
    pub(crate) medium_turn: Mutex<()>,
    /// Held throughout a medium commit that changes the schema. Taken after the turns, and before the commit lock.
    pub(crate) busy_tables: Mutex<BusyTables>,
    /// Shared by the large merges that are running or waiting for their turn. It only tells whether there are any.
    pub(crate) large_merges: RwLock<()>,
    pub(crate) brake: Brake,
    pub(crate) note_numbers: AtomicU64,
    pub(crate) used_numbers: UsedNumbers,
    pub(crate) steps: Steps,
    /// Since the footprints were last trimmed.
    pub(crate) outbox_bytes_added: AtomicU64,
    pub(crate) tally: Mutex<UnsyncedCommits>,
    /// Taken after the commit lock, and before `tally`.
    pub(crate) cutter: Mutex<Cutter>,
    pub(crate) deferred_compaction: DeferredCompaction,
    pub(crate) current: RwLock<Snapshot>,
    pub(crate) recent: Mutex<Recent>,
    /// Taken after the commit lock, and before `recent`.
    pub(crate) borders: Mutex<Borders>,
    pub(crate) listeners: RwLock<Vec<Listener>>,
}

impl Shared {
    pub(crate) fn snapshot(&self) -> Snapshot {
        self.current.read().clone()
    }

    /// Waits until no change of any size is under way, and keeps new ones from starting.
    pub(crate) fn lock_all(&self) -> ([MutexGuard<'_, ()>; 2], MutexGuard<'_, CommitLock>) {
        let turns = [self.large_turn.lock(), self.medium_turn.lock()];
        (turns, self.commit_lock.lock())
    }

    /// Writes what stays on this node of the `changes` that are to follow the snapshot `now`, each with its reach. The
    /// caller passes the result to [`UnsyncedCommits::count`] once it has tried to write `sink`.
    pub(crate) fn write_local(
        &self,
        changes: &[(&Terms, Vec<Dependency>)],
        now: &Snapshot,
        sink: &mut impl Sink,
    ) -> Uncounted {
        let mut commits = Vec::new();
        for (terms, reach) in changes {
            terms.local.write(sink);
            if terms.is_owed() && !terms.scopes.is_empty() {
                commits.push(OwnWrites::Commit(&terms.scopes, reach));
            }
            commits.push(OwnWrites::Returned(&terms.returned));
        }
        let time = (self.options.clock)();
        self.tally.lock().prepare(commits, now, time, sink)
    }

    /// Writes what `change`, which has the commits `uncounted`, adds to the cuts.
    pub(crate) fn write_cuts(
        &self,
        change: Change<'_>,
        uncounted: &Uncounted,
        sink: &mut impl Sink,
    ) -> Result<Outcome> {
        let commits = || self.tally.lock().commits_with(uncounted);
        let cutter = self.cutter.lock();
        cutter.prepare(change, (self.key.id(), &self.options), commits, sink)
    }

    /// Shows what was just written. `heads` are those that it moved.
    pub(crate) fn install(&self, _: &CommitLock, mut facts: Facts, heads: MovedHeads) {
        self.borders
            .lock()
            .install(&heads, self.snapshot().facts(), &mut facts);
        if heads.has_backfilled {
            facts.last_backfill = facts.sequence;
        }
        let heads = heads.noted;
        self.engine.own_heads.lock().note_heads(&heads);
        // First, so that whoever has the snapshot also finds its heads among the recent ones.
        let mut recent = self.recent.lock();
        for head in heads {
            recent.record(facts.sequence, head.lane);
        }
        drop(recent);
        let snapshot = Snapshot::new(&self.engine, facts);
        let _released_outside_the_lock = std::mem::replace(&mut *self.current.write(), snapshot);
    }

    pub(crate) fn announce(&self) {
        let snapshot = self.snapshot();
        self.listeners
            .read_recursive()
            .iter()
            .for_each(|listener| listener(&snapshot));
    }
}
