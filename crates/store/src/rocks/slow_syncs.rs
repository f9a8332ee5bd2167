//! Telling whether the disk is one on which fsyncs cost more than all else, as a tablet's flash can be.
//!
//! Commits wait while files are ingested, and that takes seven fsyncs in turn, of which five are inside RocksDB. On such a disk a
//! change therefore does more work beforehand to spare them some (`journal/commit-lock.md`). What it stores is the same.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

const SLOW: Duration = Duration::from_millis(10);
/// So many writes in a row must be slow. A busy machine or a busy disk slows only some.
const STREAK: u32 = 8;
/// The time of a larger write says little about that of an fsync.
const BYTES_MAX: usize = 64 << 10;

/// How many of the latest small writes to the log have been slow.
#[derive(Default)]
pub(crate) struct SlowSyncs(AtomicU32);

impl SlowSyncs {
    /// Takes in how long a write of so many `bytes` to the log `took`. Only one is made at a time.
    pub(super) fn note(&self, bytes: usize, took: Duration) {
        if took < SLOW {
            self.0.store(0, Ordering::Relaxed);
        } else if bytes <= BYTES_MAX && !self.are_usual() {
            self.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub(crate) fn are_usual(&self) -> bool {
        self.0.load(Ordering::Relaxed) >= STREAK
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_slow_only_while_every_small_write_is() {
        let syncs = SlowSyncs::default();
        for _ in 0..STREAK {
            assert!(!syncs.are_usual());
            syncs.note(BYTES_MAX + 1, SLOW);
            syncs.note(100, SLOW);
        }
        assert!(syncs.are_usual());
        syncs.note(100, SLOW / 2);
        assert!(!syncs.are_usual());
    }
}
