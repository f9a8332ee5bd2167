//! The merges that have begun, and whose [`after_merge`](Store::follow_merges) has not returned.

use std::thread::{self, ThreadId};
use std::time::Instant;

use parking_lot::Mutex;

use crate::store::Store;

/// When a merge began, the sequence of the newest snapshot then, and its thread.
type Start = (Instant, u64, ThreadId);

#[derive(Default)]
pub(crate) struct RunningMerges(Mutex<Vec<Start>>);

/// A merge counts as running until this is dropped.
pub(super) struct Running<'a>(&'a RunningMerges, Start);

impl RunningMerges {
    pub(super) fn enter(&self, began: Instant, sequence: u64) -> Running<'_> {
        let start = (began, sequence, thread::current().id());
        self.0.lock().push(start);
        Running(self, start)
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        let Self(RunningMerges(merges), start) = self;
        let mut merges = merges.lock();
        let index = merges.iter().position(|it| it == start);
        merges.swap_remove(index.expect("it has entered"));
    }
}

impl Store {
    /// The sequence of a snapshot that has none of the merges which had begun by `time` and are still running, if there are any.
    /// A caller inside `after_merge` is told of none, so that it never waits for itself.
    pub fn sequence_before_merges_running_since(&self, time: Instant) -> Option<u64> {
        let merges = self.running_merges.0.lock();
        if merges.iter().any(|(.., it)| *it == thread::current().id()) {
            return None;
        }
        let earlier = merges.iter().filter(|(began, ..)| *began <= time);
        earlier.map(|(_, sequence, _)| *sequence).min()
    }
}
