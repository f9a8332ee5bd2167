//! Writing every file anew, so that the values which the store no longer has are not on its disk either.
//!
//! Compaction and the rewriting of layers leave a large file alone until much has changed, which can be never.

use siding_crdt::bytes::Reader;
use siding_disk::{Error, Result};

use crate::keys::{self, Sink};
use crate::rocks::engine::Writes;
use crate::store::Store;

/// The node asks once a day, and a purge must come within a week.
const INTERVAL_MICROS: u64 = 5 * 24 * 3600 * 1_000_000;

impl Store {
    /// Afterwards the files have only what the store or an older snapshot can still show. Commits and merges go on meanwhile.
    /// The [cuts](crate::Cuts) are forgotten, since they keep replaced cells.
    pub fn purge(&self) -> Result<()> {
        self.begin_generation_if(|cutter| cutter.generation.is_some())?;
        self.remove_forgotten_cuts()?;
        self.rewrite_files()
    }

    /// The same every few days, but that the cuts stay.
    pub fn purge_if_due(&self) -> Result<()> {
        let last = (self.snapshot()).read(keys::PURGED_AT, |it| Reader(it).u64())?;
        let now = (self.options().clock)();
        if last
            .flatten()
            .is_some_and(|it| it.abs_diff(now) < INTERVAL_MICROS)
        {
            return Ok(());
        }
        self.rewrite_files()
    }

    fn rewrite_files(&self) -> Result<()> {
        let engine = &self.shared.engine;
        // A compaction that ran into damage would stop all writes.
        self.read_through()?;
        if self.is_damaged() {
            return Err(Error::damaged("a file of the database"));
        }
        let began = (self.options().clock)();
        self.rewrite_rows()?;
        // The watermark has copies of the last two writes.
        for _ in 0..2 {
            self.write_setting(keys::FLEET, &self.fleet().0)?;
        }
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
