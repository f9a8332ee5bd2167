//! The life of a segment's file, which lies among RocksDB's in `rows/`.
//!
//! ```text
//! NUMBER-RANK.new                   being written, or of a change that has failed (`failed.rs`)
//! NUMBER-RANK-SEQUENCE-WRITES.seg   whole, and renamed just before the write that lists it
//! ```
//!
//! Only the list says whether a file is a part of the database. One that is not on it is deleted when its last reader lets
//! go, or else by the next start. A start finds a file under either name, so the renaming needs no fsync.
//!
//! The names are for a salvage that has lost the list. The last two numbers are the [`Moment`] of the renaming, which tells
//! what loose keys are older, and whether the file was ever listed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use siding_disk::{Error, Result, check_scratch_room};
use siding_platform::files::{FileExt, begin_writing_out, is_bad_sector, sync_directory};

use crate::segments::frame::{FIRST_SALTED_FILE, Salt};

/// A file goes to the disk in stretches of this length, as it is written. If all were left to its sync, every commit's own
/// sync would wait behind a whole layer.
const STRETCH_BYTES: u64 = 1 << 20;
/// Closing a deleted file frees it, which takes 12 ms for a whole segment. Its last reader may be a commit, so a larger one
/// than this is closed on a thread of its own.
const QUICK_BYTES_MAX: u64 = 8 << 20;

/// How far RocksDB had come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Moment {
    /// The number of its last change.
    pub(crate) sequence: u64,
    /// How many writes its log had ever had. The watermark has this too.
    pub(crate) writes: u64,
}

/// That of a file which a rewrite has made. It brings no change, so it does no harm if it was never listed.
/// So is that of one which a start has found on the list under its first name.
pub(crate) const REWRITTEN: Moment = Moment {
    sequence: 0,
    writes: 0,
};

#[derive(Clone, Copy)]
pub(crate) struct SegmentName {
    pub(crate) number: u64,
    pub(crate) rank: u64,
    /// `None` while it is being written.
    pub(crate) moment: Option<Moment>,
}

impl SegmentName {
    /// Those of all segments' files in `rows`, listed or not, by their numbers.
    pub(crate) fn all_in(rows: &Path) -> Result<BTreeMap<u64, Self>> {
        let mut names = BTreeMap::new();
        for entry in fs::read_dir(rows)? {
            if let Some(name) = entry?.file_name().to_str().and_then(Self::parse) {
                names.insert(name.number, name);
            }
        }
        Ok(names)
    }

    fn parse(name: &str) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let numbers: Option<Vec<u64>> = stem.split('-').map(|it| it.parse().ok()).collect();
        let (number, rank, moment) = match (&numbers?[..], extension) {
            (&[number, rank], "new") => (number, rank, None),
            (&[number, rank, sequence, writes], "seg") => {
                (number, rank, Some(Moment { sequence, writes }))
            }
            _ => return None,
        };
        Some(Self {
            number,
            rank,
            moment,
        })
    }

    pub(crate) fn path_in(self, rows: &Path) -> PathBuf {
        let Self { number, rank, .. } = self;
        rows.join(match self.moment {
            None => format!("{number:06}-{rank}.new"),
            Some(Moment { sequence, writes }) => {
                format!("{number:06}-{rank}-{sequence}-{writes}.seg")
            }
        })
    }
}

pub(crate) struct SegmentFolder {
    rows: PathBuf,
    /// The files that were there at the start, and that have not been asked for as [existing](Self::existing).
    unlisted: Mutex<BTreeMap<u64, SegmentName>>,
    next_number: AtomicU64,
}

impl SegmentFolder {
    pub(crate) fn open(rows: &Path) -> Result<Arc<Self>> {
        let names = SegmentName::all_in(rows)?;
        let last = names.values().map(|it| it.number.max(it.rank)).max();
        let next = last.unwrap_or(0).saturating_add(1);
        Ok(Arc::new(Self {
            rows: rows.to_owned(),
            unlisted: Mutex::new(names),
            next_number: AtomicU64::new(next.max(FIRST_SALTED_FILE)),
        }))
    }

    /// Greater than the number and the rank of every file so far.
    pub(crate) fn next_number(&self) -> u64 {
        self.next_number.fetch_add(1, Relaxed)
    }

    pub(crate) fn create(self: &Arc<Self>, rank: u64) -> Result<Arc<SegmentFile>> {
        check_scratch_room(&self.rows, 0, 0)?;
        let name = SegmentName {
            number: self.next_number(),
            rank,
            moment: None,
        };
        let file = File::create_new(name.path_in(&self.rows))?;
        Ok(self.wrap(name, file, false))
    }

    /// Opens a file that the list names, at the start.
    pub(crate) fn existing(self: &Arc<Self>, number: u64) -> Result<Arc<SegmentFile>> {
        let Some(name) = self.unlisted.lock().remove(&number) else {
            let path = self.rows.join(format!("{number:06}-*.seg"));
            return Err(damaged(&path, "is missing"));
        };
        let path = name.path_in(&self.rows);
        let file = File::open(&path).map_err(|error| reading_failure(&path, error))?;
        Ok(self.wrap(name, file, true))
    }

    fn wrap(self: &Arc<Self>, name: SegmentName, file: File, is_kept: bool) -> Arc<SegmentFile> {
        Arc::new(SegmentFile {
            rank: name.rank,
            number: name.number,
            moment: Mutex::new(name.moment),
            folder: self.clone(),
            file: Some(file),
            is_kept: AtomicBool::new(is_kept),
        })
    }

    /// Deletes what a crash has left, but for the files whose numbers are `spared`. Call it once every listed file has been
    /// opened, and before the first write.
    pub(crate) fn remove_unlisted(&self, spared: impl Fn(u64) -> bool) -> Result<()> {
        let mut unlisted = std::mem::take(&mut *self.unlisted.lock());
        unlisted.retain(|number, _| !spared(*number));
        for name in unlisted.values() {
            fs::remove_file(name.path_in(&self.rows))?;
        }
        // A salvage takes a file for listed if any later change is there.
        if !unlisted.is_empty() {
            self.sync()?;
        }
        Ok(())
    }

    /// Makes the files that have been created outlast a power cut, under one name or the other.
    pub(crate) fn sync(&self) -> Result<()> {
        Ok(sync_directory(&self.rows)?)
    }
}

/// It is deleted when it is dropped, unless it is [kept](Self::set_kept).
pub(crate) struct SegmentFile {
    pub(crate) rank: u64,
    pub(crate) number: u64,
    moment: Mutex<Option<Moment>>,
    folder: Arc<SegmentFolder>,
    /// `None` only while this is dropped.
    file: Option<File>,
    is_kept: AtomicBool,
}

impl SegmentFile {
    fn file(&self) -> &File {
        self.file.as_ref().expect("it is open until it is dropped")
    }

    #[inline]
    pub(super) fn salt(&self) -> Salt {
        Salt::of_file(self.number)
    }

    pub(crate) fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        check_scratch_room(&self.folder.rows, offset, bytes.len())?;
        self.file().write_all_at(bytes, offset)?;
        let stretches = (offset + bytes.len() as u64) / STRETCH_BYTES;
        if stretches > offset / STRETCH_BYTES {
            begin_writing_out(self.file(), stretches * STRETCH_BYTES);
        }
        Ok(())
    }

    pub(crate) fn sync(&self) -> Result<()> {
        Ok(self.file().sync_data()?)
    }

    pub(crate) fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<()> {
        let read = self.file().read_exact_at(bytes, offset);
        read.map_err(|error| reading_failure(&self.path(), error))
    }

    /// The error for bytes at `offset` that fail their checksum.
    pub(crate) fn damage_at(&self, offset: u64) -> Error {
        damaged(&self.path(), &format!("is spoilt at byte {offset}"))
    }

    /// Fails unless the file still has its name, and this `length`.
    pub(crate) fn check_length(&self, length: u64) -> Result<()> {
        let path = self.path();
        let found = fs::metadata(&path).map_err(|error| reading_failure(&path, error))?;
        if found.len() != length {
            return Err(damaged(&path, "has the wrong length"));
        }
        Ok(())
    }

    pub(crate) fn moment(&self) -> Option<Moment> {
        *self.moment.lock()
    }

    /// Gives it its lasting name, unless it has that.
    pub(crate) fn name_after(&self, moment: Moment) -> Result<()> {
        let mut current = self.moment.lock();
        if current.is_none() {
            fs::rename(self.path_with(None), self.path_with(Some(moment)))?;
            *current = Some(moment);
        }
        Ok(())
    }

    /// Undoes [`Self::name_after`].
    pub(crate) fn take_name_back(&self) -> Result<()> {
        let mut current = self.moment.lock();
        if current.is_some() {
            fs::rename(self.path_with(*current), self.path_with(None))?;
            *current = None;
        }
        Ok(())
    }

    /// A file must be kept while the list on disk may name it.
    pub(crate) fn set_kept(&self, is_kept: bool) {
        self.is_kept.store(is_kept, Relaxed);
    }

    pub(crate) fn is_kept(&self) -> bool {
        self.is_kept.load(Relaxed)
    }

    pub(crate) fn path(&self) -> PathBuf {
        self.path_with(self.moment())
    }

    fn path_with(&self, moment: Option<Moment>) -> PathBuf {
        let name = SegmentName {
            number: self.number,
            rank: self.rank,
            moment,
        };
        name.path_in(&self.folder.rows)
    }
}

impl Drop for SegmentFile {
    fn drop(&mut self) {
        if !*self.is_kept.get_mut() {
            // If this fails, the next start deletes it.
            _ = fs::remove_file(self.path());
            let is_large = |file: &File| file.metadata().is_ok_and(|it| it.len() > QUICK_BYTES_MAX);
            if let Some(file) = self.file.take().filter(is_large) {
                // If there is no thread to be had, it is closed here.
                _ = std::thread::Builder::new().spawn(|| drop(file));
            }
        }
    }
}

fn damaged(path: &Path, fault: &str) -> Error {
    Error::Damaged(format!("{} {fault}", path.display()))
}

fn reading_failure(path: &Path, error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::NotFound => damaged(path, "is missing"),
        ErrorKind::UnexpectedEof => damaged(path, "is cut short"),
        _ if is_bad_sector(&error) => damaged(path, "has a bad sector"),
        _ => Error::Io(format!("{}: {error}", path.display())),
    }
}
