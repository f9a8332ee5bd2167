//! The state that all changes share: the locks, the writers and the newest snapshot.
//!
//! It knows of no feature. Those keep their own state, and `write/pipeline.rs` calls them.

pub(crate) mod brake;
pub(crate) mod passing;
pub(crate) mod pause;
pub(crate) mod writers;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::{Mutex, MutexGuard, RwLock};
use siding_crdt::{NodeKey, ScopeSet};

use crate::options::Options;
use crate::read::recent::Recent;
use crate::read::snapshot::{Facts, Snapshot};
use crate::rocks::deferred_compaction::DeferredCompaction;
use crate::rocks::engine::Engine;
use crate::rocks::own_heads::NotedHead;
use crate::shared::brake::Brake;
use crate::shared::passing::{BusyTables, Written};
use crate::shared::pause::Pause;
use crate::shared::writers::Writers;
use crate::sort::run::Scratch;

type Listener = Box<dyn Fn(&Snapshot) + Send + Sync>;

/// What only the holder of the commit lock may touch. Every change becomes visible under that lock.
pub(crate) struct CommitLock {
    pub(crate) written: Written,
    pub(crate) writable: ScopeSet,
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
    pub(crate) pause: Pause,
    pub(crate) note_numbers: AtomicU64,
    pub(crate) deferred_compaction: DeferredCompaction,
    pub(crate) current: RwLock<Snapshot>,
    pub(crate) recent: Mutex<Recent>,
    pub(crate) listeners: RwLock<Vec<Listener>>,
}

impl Shared {
    pub(crate) fn snapshot(&self) -> Snapshot {
        self.current.read().clone()
    }

    pub(crate) fn segment_bytes(&self) -> u64 {
        self.engine.segment_bytes(&self.options)
    }

    pub(crate) fn take_large_turn(&self) -> MutexGuard<'_, ()> {
        self.pause.lifted_during(|| self.large_turn.lock())
    }

    /// Waits until no change of any size is under way, and keeps new ones from starting.
    pub(crate) fn lock_all(&self) -> ([MutexGuard<'_, ()>; 2], MutexGuard<'_, CommitLock>) {
        let turns = [self.take_large_turn(), self.medium_turn.lock()];
        (turns, self.commit_lock.lock())
    }

    /// Makes what was just written the newest snapshot. `heads` are those that it moved.
    pub(crate) fn show(&self, _: &CommitLock, facts: Facts, heads: &[NotedHead]) {
        assert_eq!(
            facts.sequence,
            self.snapshot().sequence() + 1,
            "a change is made on the newest snapshot, and shows in one step"
        );
        assert!(
            !self.engine.is_ahead_of_snapshots(),
            "no snapshot follows a change that was written and not confirmed"
        );
        self.engine.own_heads.lock().note_heads(heads);
        // First, so that whoever has the snapshot also finds its heads among the recent ones.
        let mut recent = self.recent.lock();
        for head in heads {
            recent.record(facts.sequence, head.lane);
        }
        drop(recent);
        let snapshot = Snapshot::new(&self.engine, facts);
        let _released_outside_the_lock = std::mem::replace(&mut *self.current.write(), snapshot);
    }

    /// Tells the listeners that there is a new snapshot. No lock may be held.
    pub(crate) fn announce(&self) {
        let snapshot = self.snapshot();
        for listener in self.listeners.read_recursive().iter() {
            listener(&snapshot);
        }
    }
}
