//! What is wrong with the disk, and whether it has passed.
//!
//! Once a write has failed, RocksDB refuses all others. It gets over a full disk by itself, slowly and only if there is plenty
//! of room again, and over anything else only by being opened anew. So a write that would not fit is refused before RocksDB
//! sees it. If one fails all the same, reads go on, and [`Store::try_writing`] tells when opening the store again would help.

use std::collections::HashMap;
use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use crate::repair::salvage::LIMPING;
use crate::rocks::engine::Writes;
use crate::rocks::keys::{self, Sink};
use crate::rocks::log_files::{self, logs};
use crate::rocks::tuning::Room;
use crate::{Error, Result, Store};

/// Left free, for the list of files and the other small things that RocksDB writes by itself.
const RESERVED_BYTES: u64 = 256 << 10;

/// Left free by the files that a change is prepared in, so that small commits go on when a large one does not fit.
const SCRATCH_RESERVED_BYTES: u64 = 2 << 20;
/// No scratch file or large value takes the last inodes, which logs, flushes and a restart need.
const RESERVED_INODES: u64 = 64;
/// A scratch file is checked against the room that is left each time that it has grown by this much.
const SCRATCH_STEP_BYTES: u64 = 64 << 10;

/// How much of its keys and values [`Store::read_through`] reads with one cursor.
const PIECE_BYTES: usize = 256 << 10;

type Listener = Box<dyn Fn() + Send>;

#[derive(Default)]
pub(crate) struct Health(Mutex<State>);

#[derive(Default)]
struct State {
    is_damaged: bool,
    has_write_failed: bool,
    is_short_of_room: bool,
    has_outgrown_disk: bool,
    listener: Option<Listener>,
}

impl Health {
    pub(crate) fn note_damage(&self) {
        self.note(|state| &mut state.is_damaged);
    }

    pub(crate) fn forget_damage(&self) {
        self.0.lock().is_damaged = false;
    }

    pub(crate) fn note_failed_write(&self) {
        self.note(|state| &mut state.has_write_failed);
    }

    pub(crate) fn note_outgrown_disk(&self) {
        self.note(|state| &mut state.has_outgrown_disk);
    }

    /// Tells whether the disk is short of room, and was not before.
    pub(crate) fn note_room(&self, room: Room) -> bool {
        let mut state = self.0.lock();
        let is_news = room.is_short() && !state.is_short_of_room;
        // A database grows and shrinks all the time, so only plenty of room ends a shortage.
        let has_plenty = room.free / 8 > room.used;
        state.is_short_of_room = (state.is_short_of_room || is_news) && !has_plenty;
        is_news
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.0.lock().is_damaged
    }

    pub(crate) fn has_write_failed(&self) -> bool {
        self.0.lock().has_write_failed
    }

    fn note(&self, flag: impl FnOnce(&mut State) -> &mut bool) {
        let mut state = self.0.lock();
        let is_news = !std::mem::replace(flag(&mut state), true);
        state
            .listener
            .iter()
            .filter(|_| is_news)
            .for_each(|listener| listener());
    }
}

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
    /// Calls `listener` when damage is first found, when a write fails and when compaction runs out of room. It should only wake someone.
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

    /// Whether compaction is running out of room, and would go on, in a way that needs less, if the store were opened again.
    pub fn has_outgrown_disk(&self) -> bool {
        self.shared.engine.health.0.lock().has_outgrown_disk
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
        let largest_file = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
        free.saturating_sub(RESERVED_BYTES).min(largest_file)
    }

    /// The size of the database's files.
    pub fn bytes_on_disk(&self) -> u64 {
        room_for(&self.shared.engine.folder.rows()).used
    }

    /// Reads every key, which checks the checksum of every block that a query could need.
    ///
    /// A cursor keeps every file on disk that the database had when it was made. One cursor for all keys would keep the whole
    /// database while compaction writes it anew, which a tight disk has no room for. So each piece has its own.
    pub fn read_through(&self) -> Result<()> {
        let mut start = Vec::new();
        while let Some(next) = self.read_piece(&start)? {
            start = next;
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
    }
}

/// Fails unless `bytes` can be added to the log in `rows`.
pub(crate) fn check_room(rows: &Path, bytes: u64) -> Result<()> {
    check_free(rows, bytes + RESERVED_BYTES)?;
    let newest_log = || bytes_in(logs(rows).pop());
    let is_log_full = getrlimit(Resource::Fsize)
        .current
        .is_some_and(|limit| limit < newest_log() + bytes + bytes / 64 + 64);
    if is_log_full {
        Err(Error::DiskFull)
    } else {
        Ok(())
    }
}

/// Fails unless the logs in `rows` could be turned into a table. A flush that fails would stop all later writes.
pub(crate) fn check_room_to_flush(rows: &Path) -> Result<()> {
    check_free(rows, bytes_in(logs(rows)) + RESERVED_BYTES)
}

/// Fails if adding `bytes` to a scratch file of this `length` would take the room that is kept for small commits.
/// `path` is the file's, or any other on its file system.
pub fn check_scratch_room(path: &Path, length: u64, bytes: usize) -> Result<()> {
    let end = length + bytes as u64;
    if length > 0 && length / SCRATCH_STEP_BYTES == end / SCRATCH_STEP_BYTES {
        return Ok(());
    }
    if length == 0 && inodes(path).is_some_and(|(free, _)| free < RESERVED_INODES) {
        return Err(Error::DiskFull);
    }
    check_free(path, bytes as u64 + SCRATCH_RESERVED_BYTES)
}

fn check_free(path: &Path, bytes: u64) -> Result<()> {
    if free_bytes(path).is_some_and(|free| free < bytes) {
        return Err(Error::DiskFull);
    }
    Ok(())
}

impl Store {
    /// Whether less than a twentieth of the disk is free, and less than a gigabyte, or few of its
    /// inodes are. What can wait should leave the rest to rows.
    pub fn is_nearly_full(&self) -> bool {
        is_nearly_full(self.folder())
    }
}

/// See [`Store::is_nearly_full`].
pub(crate) fn is_nearly_full(path: &Path) -> bool {
    let are_few = |(free, all): (u64, u64)| free < (all / 20).clamp(1_000, 50_000).min(all / 2);
    if inodes(path).is_some_and(are_few) {
        return true;
    }
    rustix::fs::statvfs(path).is_ok_and(|disk| {
        let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
        disk.f_bavail < disk.f_blocks / 20 && free_bytes < 1 << 30
    })
}

/// The room of the database in `rows`, which need not exist yet.
pub(crate) fn room_for(rows: &Path) -> Room {
    let files = fs::read_dir(rows).into_iter().flatten().flatten();
    Room {
        used: bytes_in(files.map(|file| file.path())),
        free: rows.parent().and_then(free_bytes).unwrap_or(u64::MAX),
    }
}

/// The size of the files in `scratch`, and of those on its disk that this process has open and that have no name.
pub(crate) fn scratch_bytes(scratch: &Path) -> u64 {
    let files_in = |folder: &Path| {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        entries.map(|entry| entry.path())
    };
    let disk = fs::metadata(scratch).map(|folder| folder.dev()).ok();
    let mut unnamed = HashMap::new();
    for file in files_in(Path::new("/proc/self/fd")).flat_map(fs::metadata) {
        if file.is_file() && file.nlink() == 0 && Some(file.dev()) == disk {
            unnamed.insert(file.ino(), file.len());
        }
    }
    bytes_in(files_in(scratch)) + unnamed.values().sum::<u64>()
}

/// How many more files can be made, and how many in all. `None` if there is no such limit.
fn inodes(path: &Path) -> Option<(u64, u64)> {
    let disk = rustix::fs::statvfs(path).ok()?;
    (disk.f_files > 0).then_some((disk.f_favail, disk.f_files))
}

fn free_bytes(path: &Path) -> Option<u64> {
    disk_size(path).map(|(free, _)| free)
}

/// How many bytes are free, and how many there are in all. Some file systems have no size, and say that they are full.
pub(crate) fn disk_size(path: &Path) -> Option<(u64, u64)> {
    let disk = rustix::fs::statvfs(path)
        .ok()
        .filter(|disk| disk.f_blocks > 0)?;
    let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
    Some((bytes(disk.f_bavail), bytes(disk.f_blocks)))
}

pub(crate) fn bytes_in(files: impl IntoIterator<Item = PathBuf>) -> u64 {
    files
        .into_iter()
        .filter_map(|file| fs::metadata(file).ok())
        .map(|metadata| metadata.len())
        .sum()
}
