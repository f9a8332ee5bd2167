//! Writing every file anew, so that the values which the store no longer has are not on its disk either.
//!
//! Compaction and the rewriting of layers leave a large file alone until much has changed, which can be never.

use siding_crdt::bytes::Reader;
use siding_disk::{Error, Result};

use crate::keys::{self, Sink};
use crate::rocks::engine::Writes;
use crate::store::Store;

/// A purge must come within a week, and a tablet may be off or busy when it is due.
const INTERVAL_MICROS: u64 = 5 * 24 * 3600 * 1_000_000;

impl Store {
    /// Afterwards the files have only what the store or an older snapshot can still show. Commits and merges go on meanwhile.
    /// The [cuts](crate::Cuts) are forgotten, since they keep replaced cells.
    pub fn purge(&self) -> Result<()> {
        self.begin_generation_if(|cutter| cutter.generation.is_some())?;
        self.remove_forgotten_cuts()?;
        self.rewrite_files(&|| true)
    }

    /// The same every few days, but that the cuts stay. It gives way to peers' backlogs, and the next call then begins again.
    /// Only its last step, the compaction, cannot be broken off.
    pub fn purge_if_due(&self) -> Result<()> {
        let last = (self.snapshot()).read(keys::PURGED_AT, |it| Reader(it).u64())?;
        let now = (self.options().clock)();
        let Some(last) = last.flatten() else {
            // The files of a new or upgraded store have only just been written.
            return self.write_setting(keys::PURGED_AT, &now.to_be_bytes());
        };
        let is_quiet = || !self.is_merging_backlogs();
        if last.abs_diff(now) < INTERVAL_MICROS || self.is_damaged() || !is_quiet() {
            return Ok(());
        }
        self.rewrite_files(&is_quiet)
    }

    fn rewrite_files(&self, may_go_on: &dyn Fn() -> bool) -> Result<()> {
        let (engine, began) = (&self.shared.engine, (self.options().clock)());
        engine.check_room_to_compact_all()?;
        // A compaction that ran into damage would stop all writes.
        self.read_through()?;
        if self.is_damaged() {
            return Err(Error::damaged("a file of the database"));
        }
        if !(self.rewrite_rows_while(may_go_on)? && may_go_on()) {
            return Ok(());
        }
        // The watermark has copies of the last two writes.
        for _ in 0..2 {
            self.write_setting(keys::FLEET, &self.fleet().0)?;
        }
        // Little is then left to flush while commits wait.
        engine.flush()?;
        {
            let _lock = self.shared.commit_lock.lock();
            engine.flush()?;
        }
        self.check_open()?;
        engine.compact_all()?;
        self.write_setting(keys::PURGED_AT, &began.to_be_bytes())
    }

    /// It also replaces the newest snapshot, which may still see keys that have been removed beside it.
    fn write_setting(&self, key: &[u8], value: &[u8]) -> Result<()> {
        let (lock, mut writes) = (self.shared.commit_lock.lock(), Writes::default());
        writes.put(key, value);
        self.shared.engine.write(writes)?;
        self.renew_snapshot(&lock);
        drop(lock);
        self.shared.announce();
        Ok(())
    }
}
