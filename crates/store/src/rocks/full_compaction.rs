//! Having RocksDB write all of its tables anew, so that nothing deleted is left in them.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use rocksdb::{BottommostLevelCompaction, CompactOptions, LiveFile};
use siding_disk::{Error, Result, check_free};

use crate::rocks::engine::Engine;
use crate::rocks::errors::from_rocksdb;
use crate::rocks::health::RESERVED_BYTES;

/// RocksDB deletes replaced files in the background, once no cursor has them.
const DELETION_PATIENCE: Duration = Duration::from_secs(2);

impl Engine {
    /// A compaction that fills the disk would stop all writes.
    pub(crate) fn check_room_to_compact_all(&self) -> Result<()> {
        let tables = self.db.live_files().map_err(from_rocksdb)?;
        let bytes: u64 = tables.iter().map(|table| table.size as u64).sum();
        check_free(self.db.path(), bytes + bytes / 8 + RESERVED_BYTES)
    }

    /// What the log has is left out, so flush first. A value stays if a snapshot can still see it.
    pub(crate) fn compact_all(&self) -> Result<()> {
        let _running = self.full_compaction.lock();
        let _no_step = self.compaction_step.lock();
        let old_tables = self.db.live_files().map_err(from_rocksdb)?;
        self.check_room_to_compact_all()?;
        let mut options = CompactOptions::default();
        // `ForceOptimized` takes the last level in portions, and ends at the first that has only tables of this very compaction.
        options.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
        options.set_exclusive_manual_compaction(false);
        (self.db).compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);

        // The binding does not pass an error on.
        let tables = self.db.live_files().map_err(from_rocksdb)?;
        let is_old = |table: &LiveFile| old_tables.iter().any(|old| old.name == table.name);
        if tables.iter().any(is_old) {
            return Err(Error::Io("a compaction was cut short".to_owned()));
        }
        self.parking.close_all();
        let path = |table: &LiveFile| self.db.path().join(table.name.trim_start_matches('/'));
        let (paths, began) = (Vec::from_iter(old_tables.iter().map(path)), Instant::now());
        while paths.iter().any(|it: &PathBuf| it.exists()) && began.elapsed() < DELETION_PATIENCE {
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    /// For a store that is closing. No compaction or flush works afterwards, if one of everything was running.
    pub(crate) fn call_off_compaction_of_all(&self) {
        if self.full_compaction.is_locked() {
            self.db.cancel_all_background_work(false);
        }
    }
}
