//! Asking what is wrong with the disk, and finding out whether it has passed. `rocks/health.rs` keeps the state.

use std::io::Write;
use std::sync::atomic::Ordering;

use siding_disk::{Error, Result, free_bytes, is_nearly_full};
use siding_platform::machine::file_size_limit;

use crate::keys::{self, Sink};
use crate::rocks::data_directory::LIMPING;
use crate::rocks::engine::Writes;
use crate::rocks::health::{RESERVED_BYTES, bytes_in, check_room, room_for};
use crate::rocks::log_files::{self, logs};
use crate::segments::list::Segment;
use crate::store::Store;

/// How much of its keys and values [`Store::read_through`] reads with one cursor.
const PIECE_BYTES: usize = 256 << 10;

/// What [`Store::try_writing`] found.
#[derive(Clone, Debug)]
pub enum Writing {
    Works,
    /// The disk is still full, or still fails.
    DiskIsBad,
    /// The disk is good, and the store goes on failing with this error.
    IsStuck(Error),
}

impl Store {
    /// Calls `listener` when damage is first found and when a write fails. It should only wake someone.
    pub fn on_trouble(&self, listener: impl Fn() + Send + 'static) {
        self.shared.engine.health.0.lock().listener = Some(Box::new(listener));
    }

    /// Whether a read or a write has found the database damaged, in this run or an earlier one.
    pub fn is_damaged(&self) -> bool {
        self.shared.engine.health.is_damaged()
    }

    /// Whether damage was first found in this run. A compaction may have run into it, which stops all writes until the store is
    /// opened again.
    pub fn is_newly_damaged(&self) -> bool {
        let engine = &self.shared.engine;
        !engine.started_limping && engine.folder.has(LIMPING)
    }

    /// Whether the store was opened on a disk that was full or failing. It then takes no write until it is opened again.
    pub fn is_read_only(&self) -> bool {
        self.shared.engine.read_only.is_some()
    }

    /// Finds out whether writes work again. It does nothing unless one has failed.
    pub fn try_writing(&self) -> Writing {
        let engine = &self.shared.engine;
        if !engine.health.0.lock().has_write_failed {
            return Writing::Works;
        }
        if self.try_disk().is_err() {
            return Writing::DiskIsBad;
        }
        let (_lock, mut writes) = (self.shared.commit_lock.lock(), Writes::default());
        writes.put(keys::FLEET, &self.fleet().0);
        let written = engine.write(writes);
        engine.health.0.lock().has_write_failed = written.is_err();
        written.map_or_else(Writing::IsStuck, |()| Writing::Works)
    }

    /// Opening the store turns its logs into a table, so that is how much room it needs.
    fn try_disk(&self) -> Result<()> {
        let rows = self.shared.engine.folder.rows();
        check_room(&rows, bytes_in(logs(&rows)) + RESERVED_BYTES)?;
        let mut file = tempfile::tempfile_in(self.shared.engine.scratch())?;
        file.write_all(&[1; 4096])?;
        Ok(file.sync_data()?)
    }

    /// About how many more bytes could be written. It is 0 while the disk or the store takes no writes, for any reason.
    pub fn room(&self) -> u64 {
        let engine = &self.shared.engine;
        let rows = engine.folder.rows();
        // A quota that is used up shows only in a write.
        let write_a_page = || tempfile::tempfile_in(engine.scratch())?.write_all(&[1; 4096]);
        let has_write_failed = engine.health.0.lock().has_write_failed;
        if has_write_failed || check_room(&rows, 0).is_err() || write_a_page().is_err() {
            return 0;
        }
        let free = free_bytes(&rows).unwrap_or(u64::MAX);
        let largest_file = file_size_limit().unwrap_or(u64::MAX);
        free.saturating_sub(RESERVED_BYTES).min(largest_file)
    }

    /// What is free on the disk of the database's files, which need not be that of the data folder.
    pub fn free_beside_rows(&self) -> Option<u64> {
        free_bytes(&self.shared.engine.folder.rows())
    }

    /// The size of the database's files.
    pub fn bytes_on_disk(&self) -> u64 {
        room_for(&self.shared.engine.folder.rows()).used
    }

    /// The size of the segments that were replaced after the snapshot numbered `sequence`, and that some snapshot still keeps.
    pub fn bytes_kept_since(&self, sequence: u64) -> u64 {
        self.shared.engine.replaced_segments.bytes_since(sequence)
    }

    /// Reads every key and every segment, which checks the checksum of every block that a query could need.
    ///
    /// A cursor keeps every file on disk that the database had when it was made. One cursor for all keys would keep the whole
    /// database while compaction writes it anew, which a tight disk has no room for. So each piece has its own.
    pub fn read_through(&self) -> Result<()> {
        let mut start = Vec::new();
        while let Some(next) = self.read_piece(&start)? {
            self.check_open()?;
            start = next;
        }
        // For the same reason, only one segment is held at a time. A file that comes meanwhile has just been written.
        let engine = &self.shared.engine;
        let numbers = Vec::from_iter(engine.layers().segments().map(|it| it.file().number));
        for number in numbers {
            let is_it = |it: &&Segment| it.file().number == number;
            let Some(segment) = engine.layers().segments().find(is_it).cloned() else {
                continue;
            };
            let named = segment.file().check_length(segment.listing.bytes);
            let verified = named.and_then(|()| segment.reader.verify());
            verified.map_err(|error| engine.note(error))?;
            self.check_open()?;
        }
        Ok(())
    }

    /// Lets long work end soon after [`Store::close`].
    pub(crate) fn check_open(&self) -> Result<()> {
        if self.is_closed.load(Ordering::Relaxed) {
            return Err(Error::Io("the store has been closed".to_owned()));
        }
        Ok(())
    }

    /// Reads about [`PIECE_BYTES`] from the key `start` on. Tells the key to go on from, unless there is no more.
    fn read_piece(&self, start: &[u8]) -> Result<Option<Vec<u8>>> {
        let (mut cursor, mut bytes) = (self.snapshot().scan_keys(start, &[u8::MAX]), 0);
        while let Some((key, value)) = cursor.advance()? {
            if bytes >= PIECE_BYTES {
                return Ok(Some(key.to_vec()));
            }
            bytes += key.len() + value.len();
        }
        Ok(None)
    }

    /// A read can fail once and never again. This reads a damaged database through, and if all of it is sound then it no longer
    /// counts as damaged, and compaction goes on.
    pub fn recheck_damage(&self) -> Result<()> {
        // If it was a compaction that met the error, RocksDB refuses writes until it is opened again.
        let read_and_write = || {
            self.read_through()?;
            let (_lock, mut writes) = (self.shared.commit_lock.lock(), Writes::default());
            writes.put(keys::FLEET, &self.fleet().0);
            self.shared.engine.write(writes)
        };
        if self.is_damaged() && self.shared.engine.recheck(read_and_write)? {
            tracing::warn!(hint = "test the disk", "every file can be read again");
        }
        Ok(())
    }

    /// For a clean stop. If the log has been spoilt or removed meanwhile, what it held is still in memory, and is saved.
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
        let (engine, _lock) = (&self.shared.engine, self.shared.commit_lock.lock());
        if self.is_read_only() {
            return;
        }
        if !log_files::reach(&engine.folder.rows(), engine.logged_sequence()) {
            _ = engine.flush().inspect_err(|error| tracing::error!(%error, hint = "check the disk before the next start", "could not replace a damaged log"));
        }
        // The list may end with an ingestion that failed (see `drop_failed_ingestion`).
        if !engine.health.has_write_failed() {
            engine.raise_watermark();
            engine.own_heads.lock().close();
        }
        engine.call_off_compaction_of_all();
    }
}

impl Store {
    /// Whether less than a twentieth of one of the node's disks is free, and less than a gigabyte, or few of its
    /// inodes are. What can wait should leave the rest to rows.
    pub fn is_nearly_full(&self) -> bool {
        let rows = self.shared.engine.folder.rows();
        let folders = [self.folder(), &rows, self.blobs().folder()];
        folders.into_iter().any(is_nearly_full)
    }

    /// The same, of the disk that large values go to.
    pub fn is_disk_of_blobs_nearly_full(&self) -> bool {
        is_nearly_full(self.blobs().folder())
    }
}
