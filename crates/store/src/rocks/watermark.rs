//! Noticing that the end of the log, or of the list of files, has gone.
//!
//! RocksDB cannot tell that from a write that a power cut interrupted, so it would open without a word as it was some time
//! ago. After each write we therefore note how far both had got:
//!
//! ```text
//! rows/WATERMARK   | writes to the log: 8 | the list's number: 8 | the list's length: 8 | capacity << 1, is ingesting: 1 | checksum: 4 |
//! ```
//!
//! A write has failed unless this file has been synced with a level that names it, or with a copy of it (`rocks/write_copies.rs`).
//! Otherwise a power cut could leave a damaged last record looking like an interrupted one. The level only ever names what is
//! on disk already, so an older form of it is just as true. If it cannot be read, the note of own heads has it too. A power cut
//! can leave that out of date, and then [nothing tells](is_end_in_doubt) whether the last commits are there.
//!
//! The list is also copied, as far as the watermark, to `rows/SPARE-LIST`. Only the list says in which order ingested files
//! apply, and a salvage needs that order to tell a deleted row from a live one.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use siding_crdt::bytes::Reader;
use siding_platform::files::{FileExt, may_be_deleted, open_to_sync};

use crate::rocks::log_files::{has_flaw, sound_end};
use crate::rocks::own_heads::{Header, OwnHeads};
use crate::rocks::side_sync::{SideSync, SideSyncer};
use crate::rocks::write_copies::{Capacity, CopiedWrite, WriteCopies};

pub(crate) const WATERMARK: &str = "WATERMARK";
pub(crate) const SPARE_LIST: &str = "SPARE-LIST";
pub(crate) const LIST_PREFIX: &str = "MANIFEST-";
pub(crate) const LEVEL_BYTES: usize = 29;

#[derive(Clone, Copy, Default)]
pub(crate) struct Level {
    pub(crate) writes: u64,
    list_number: u64,
    list_length: u64,
    /// Whether an ingestion has begun, and has not succeeded.
    is_ingesting: bool,
    /// The room for copies that is on disk.
    capacity: Capacity,
}

impl Level {
    pub(crate) fn read(rows: &Path) -> Self {
        let original = Self::read_original(rows).unwrap_or_default();
        let noted = Header::read(rows).map(|header| header.level);
        noted
            .filter(|noted| noted.covers(original) && is_spoilt(rows))
            .unwrap_or(original)
    }

    fn read_original(rows: &Path) -> Option<Self> {
        Self::at_front_of(&fs::read(rows.join(WATERMARK)).ok()?)
    }

    fn at_front_of(file: &[u8]) -> Option<Self> {
        Self::decode(file.get(..LEVEL_BYTES).unwrap_or(file))
    }

    /// Whether this names every write and every edit that `other` does.
    pub(crate) fn covers(self, other: Self) -> bool {
        self.writes >= other.writes
            && (self.list_number, self.list_length) >= (other.list_number, other.list_length)
    }

    /// How long the list of files with this number is known to have been.
    pub(crate) fn length_of_list(self, number: u64) -> u64 {
        if number == self.list_number {
            self.list_length
        } else {
            0
        }
    }

    /// If the last ingestion did not succeed, how long the list with this number was before it. That is 0 for a later list.
    pub(crate) fn before_failed_ingestion(self, number: u64) -> Option<u64> {
        let is_known = self.is_ingesting && self.list_length > 0 && self.list_number <= number;
        is_known.then(|| self.length_of_list(number))
    }

    /// Whether a copy of the list that is this long has all that the watermark covers.
    pub(crate) fn is_reached_by(self, length: usize) -> bool {
        self.list_length > 0 && length as u64 >= self.list_length
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (numbers, checksum) = bytes.split_last_chunk()?;
        let mut reader = Reader(numbers);
        let (writes, list_number, list_length) = (reader.u64()?, reader.u64()?, reader.u64()?);
        // Format 4 lacks it.
        let [flags] = reader.array().unwrap_or_default();
        let level = Self {
            writes,
            list_number,
            list_length,
            is_ingesting: flags & 1 != 0,
            capacity: Capacity(flags >> 1),
        };
        (crc32c::crc32c(numbers) == u32::from_be_bytes(*checksum)).then_some(level)
    }

    pub(crate) fn encode(self) -> Vec<u8> {
        let mut bytes = [self.writes, self.list_number, self.list_length]
            .map(u64::to_be_bytes)
            .concat();
        bytes.push(self.capacity.0 << 1 | u8::from(self.is_ingesting));
        bytes.extend(crc32c::crc32c(&bytes).to_be_bytes());
        bytes
    }
}

/// Whether some of the watermark cannot be read.
fn is_spoilt(rows: &Path) -> bool {
    let file = fs::read(rows.join(WATERMARK)).unwrap_or_default();
    Level::at_front_of(&file).is_none_or(|level| !level.capacity.is_sound(&file))
}

/// Whether the watermark is spoilt, and a log or the list of files ends in a spoilt record. A power cut spoils no
/// watermark, so that is damage.
pub(crate) fn is_spoilt_with_a_record(rows: &Path) -> bool {
    is_spoilt(rows) && has_flaw(rows)
}

/// Whether the database in `rows` may have lost its last commits, with no witness left to say so.
pub(crate) fn is_end_in_doubt(rows: &Path) -> bool {
    let has_true_copy = || Header::read(rows).is_some_and(Header::is_the_last);
    is_spoilt(rows) && (!has_true_copy() || has_flaw(rows))
}

/// The last write of which the watermark in `rows` has a copy. It may or may not be in the log.
pub(crate) fn last_copy(rows: &Path) -> Option<CopiedWrite> {
    CopiedWrite::last_in(&fs::read(rows.join(WATERMARK)).ok()?)
}

/// Tells from the bytes of the list of files how far RocksDB is sure to have synced it. The level then goes only so far, which
/// saves an fsync.
type SyncedEnd = fn(&[u8]) -> Option<usize>;

pub(crate) struct Watermark {
    rows: PathBuf,
    level: Level,
    /// `None` unless the level has been written as it is.
    files: Option<Files>,
    copies: WriteCopies,
    syncer: SideSyncer,
}

struct Files {
    own: Arc<File>,
    list: File,
    spare_list: Arc<File>,
}

impl Watermark {
    pub(crate) fn new(rows: PathBuf) -> Self {
        Self {
            rows,
            level: Level::default(),
            files: None,
            copies: WriteCopies::default(),
            syncer: SideSyncer::default(),
        }
    }

    /// The first `writes` to the log are on disk. This is not synced, and nothing may rest on it.
    pub(crate) fn raise(&mut self, writes: u64, note: &mut OwnHeads) {
        self.level.writes = self.level.writes.max(writes);
        self.files = self.record(note, |_| None).ok();
    }

    /// The same for a write that is to be acknowledged, and so outlasts a power cut if it succeeds.
    pub(crate) fn confirm_write(&mut self, writes: u64, note: &mut OwnHeads) -> io::Result<()> {
        self.level.writes = self.level.writes.max(writes);
        let files = self.record(note, |_| None)?;
        self.files.insert(files).own.sync_data()
    }

    /// Begins to put on disk a copy of the `write` that the log is about to get. The result is `None` if it has not, and
    /// the write must then be [confirmed](Self::confirm_write).
    pub(super) fn copy_write(
        &mut self,
        number: u64,
        write: &[u8],
    ) -> Option<io::Result<Arc<SideSync>>> {
        let file = &self.files.as_ref()?.own;
        // This fsync must also make the copy before it needless.
        if self.level.writes + 1 != number {
            return None;
        }
        let copied = self
            .copies
            .add((file, self.level.capacity), number, write)?;
        Some(copied.map(|()| self.syncer.begin(file)))
    }

    /// Sees to it that no start applies the write that was copied last. The level stays, since the list may end with an
    /// ingestion that has failed.
    pub(super) fn withdraw_copy(&mut self) -> io::Result<()> {
        let files = self.files.as_ref().ok_or(io::ErrorKind::NotFound)?;
        self.copies.withdraw_last(&files.own)
    }

    /// Just after a write of this many bytes has been confirmed, makes room to copy its like.
    pub(super) fn make_room(&mut self, bytes: usize, note: &mut OwnHeads) {
        let capacity = Capacity::for_write(bytes).filter(|it| *it > self.level.capacity);
        // If the disk is bad, the next write will say so.
        if let Some((capacity, files)) = capacity.zip(self.files.as_ref())
            && let Ok(copies) = WriteCopies::lay_out(&files.own, capacity)
        {
            (self.copies, self.level.capacity) = (copies, capacity);
            self.raise(0, note);
        }
    }

    pub(super) fn is_behind_list(&self) -> bool {
        let list = self.files.as_ref().and_then(|it| it.list.metadata().ok());
        list.is_some_and(|list| list.len() > self.level.list_length)
    }

    pub(crate) fn level(&self) -> Level {
        self.level
    }

    /// Files are about to be ingested.
    pub(crate) fn begin_ingestion(&mut self, note: &mut OwnHeads, synced_end: SyncedEnd) {
        // Otherwise the list may end with the edit of one that failed.
        if !std::mem::replace(&mut self.level.is_ingesting, true) {
            self.files = self.record(note, synced_end).ok();
        }
    }

    /// Files have been ingested. Their record may be the first in a new list.
    ///
    /// Nothing in the log tells of such a commit, so these two files are its only other witnesses, and must outlast a power cut.
    pub(crate) fn confirm_ingestion(
        &mut self,
        note: &mut OwnHeads,
        synced_end: SyncedEnd,
    ) -> io::Result<()> {
        self.level.is_ingesting = false;
        self.files = None;
        let files = self.record(note, synced_end)?;
        let spare_list = self.syncer.begin(&files.spare_list);
        let synced = self.files.insert(files).own.sync_data();
        // A salvage can tell that the copy is short of the watermark, and then does not trust it.
        _ = spare_list.finish();
        synced
    }

    fn record(&mut self, note: &mut OwnHeads, synced_end: SyncedEnd) -> io::Result<Files> {
        let mut files = self.files.take().map_or_else(|| self.open(), Ok)?;
        let mut metadata = files.list.metadata()?;
        if may_be_deleted(&metadata) {
            // RocksDB may have gone on to another list.
            files = self.open()?;
            metadata = files.list.metadata()?;
        }
        self.follow_list(&files, metadata.len(), synced_end)?;
        // The note comes first, since it counts as out of date if it is behind.
        note.note_level(self.level);
        files.own.write_all_at(&self.level.encode(), 0)?;
        Ok(files)
    }

    /// Takes in the whole writes that have been added to the list, which is `length` bytes long now.
    fn follow_list(&mut self, files: &Files, length: u64, synced_end: SyncedEnd) -> io::Result<()> {
        if length <= self.level.list_length {
            return Ok(());
        }
        let mut list = vec![0; length as usize];
        files.list.read_exact_at(&mut list, 0)?;
        let end = match synced_end(&list) {
            Some(end) => end,
            None => {
                // A compaction may have written to it and not yet synced, or not even finished its write.
                files.list.sync_data()?;
                sound_end(&list)
            }
        };
        let known = self.level.list_length;
        self.level.list_length = known.max(end as u64);
        let copy = || {
            let copied = known.min(files.spare_list.metadata()?.len());
            files.spare_list.set_len(copied)?;
            let news = list.get(copied as usize..end).unwrap_or_default();
            files.spare_list.write_all_at(news, copied)
        };
        // The watermark matters more than the copy, and needs no room.
        _ = copy();
        Ok(())
    }

    fn open(&mut self) -> io::Result<Files> {
        let (list_number, list) = current_list(&self.rows)?;
        self.level = Level {
            list_number,
            list_length: self.level.length_of_list(list_number),
            ..self.level
        };
        let create = |name| {
            File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(self.rows.join(name))
        };
        Ok(Files {
            own: Arc::new(create(WATERMARK)?),
            list: open_to_sync(list)?,
            spare_list: Arc::new(create(SPARE_LIST)?),
        })
    }
}

/// The number and the path of the list of files that is in use.
pub(crate) fn current_list(rows: &Path) -> io::Result<(u64, PathBuf)> {
    let name = fs::read_to_string(rows.join("CURRENT"))?;
    let number = name
        .trim_end()
        .strip_prefix(LIST_PREFIX)
        .and_then(|number| number.parse().ok());
    Ok((
        number.ok_or(io::ErrorKind::InvalidData)?,
        rows.join(name.trim_end()),
    ))
}
