//! What is wrong with the disk, and whether it has passed.
//!
//! Once a write has failed, RocksDB refuses all others. It gets over a full disk by itself, slowly and only if there is plenty
//! of room again, and over anything else only by being opened anew. So a write that would not fit is refused before RocksDB
//! sees it. If one fails all the same, reads go on, and [`Store::try_writing`](crate::Store::try_writing) tells when opening the store again would help.

use std::fs;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use siding_disk::{Error, Result, check_free, free_bytes};
use siding_platform::machine::file_size_limit;

use crate::rocks::log_files::logs;
use crate::rocks::tuning::Room;

/// Left free, for the list of files and the other small things that RocksDB writes by itself.
pub(crate) const RESERVED_BYTES: u64 = 256 << 10;

type Listener = Box<dyn Fn() + Send>;

#[derive(Default)]
pub(crate) struct Health(pub(crate) Mutex<State>);

#[derive(Default)]
pub(crate) struct State {
    is_damaged: bool,
    pub(crate) has_write_failed: bool,
    is_short_of_room: bool,
    pub(crate) listener: Option<Listener>,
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

/// Fails unless `bytes` can be added to the log in `rows`.
pub(crate) fn check_room(rows: &Path, bytes: u64) -> Result<()> {
    check_free(rows, bytes + RESERVED_BYTES)?;
    let newest_log = || bytes_in(logs(rows).pop());
    let is_log_full =
        file_size_limit().is_some_and(|limit| limit < newest_log() + bytes + bytes / 64 + 64);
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

/// The room of the database in `rows`, which need not exist yet, and may be on another disk than its folder.
pub(crate) fn room_for(rows: &Path) -> Room {
    let files = fs::read_dir(rows).into_iter().flatten().flatten();
    Room {
        used: bytes_in(files.map(|file| file.path())),
        free: (rows.ancestors().take(2).find_map(free_bytes)).unwrap_or(u64::MAX),
    }
}

/// The size of RocksDB's files in `rows`, before it is opened.
pub(crate) fn table_bytes(rows: &Path) -> u64 {
    let files = fs::read_dir(rows).into_iter().flatten().flatten();
    let is_table = |path: &PathBuf| path.extension().is_some_and(|it| it == "sst");
    bytes_in(files.map(|file| file.path()).filter(is_table))
}

pub(crate) fn bytes_in(files: impl IntoIterator<Item = PathBuf>) -> u64 {
    files
        .into_iter()
        .filter_map(|file| fs::metadata(file).ok())
        .map(|metadata| metadata.len())
        .sum()
}
