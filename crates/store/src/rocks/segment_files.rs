//! The life of a segment's file.
//!
//! ```text
//! scratch/xxxx.seg    being written, and then synced. A start empties scratch/.
//! rows/NUMBER.seg     renamed under the commit lock. RocksDB syncs rows/ before an ingestion counts, so that takes no fsync.
//!                     It is a part of the database only once the ingestion has put it on the list.
//! ```
//!
//! A file that is not on the list is deleted when its last reader lets go, or else by the next start.
//!
//! A number begins with RocksDB's sequence number at the time. So even with no list, a salvage can tell the order of the
//! segments, and which keys of RocksDB's came before and after each.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use siding_disk::{Error, Result, check_scratch_room};
use siding_platform::files::{FileExt, is_bad_sector, sync_directory};
use tempfile::NamedTempFile;

use crate::rocks::data_directory::numbered_files;

pub(crate) const SUFFIX: &str = ".seg";
/// The bits of a number that count the segments of one ingestion.
const INDEX_BITS: u32 = 16;

/// The least number for the segments of an ingestion that comes just after the change with this sequence number.
pub(crate) fn first_number(sequence: u64) -> u64 {
    sequence << INDEX_BITS
}

/// The sequence number of the last change before the segment with this number.
pub(crate) fn sequence_before(number: u64) -> u64 {
    number >> INDEX_BITS
}

pub(crate) fn path_of(rows: &Path, number: u64) -> PathBuf {
    rows.join(format!("{number:012}{SUFFIX}"))
}

/// The numbers of all segments' files in `rows`, listed or not.
pub(crate) fn numbers_in(rows: &Path) -> Result<BTreeSet<u64>> {
    numbered_files(rows, "", SUFFIX)
}

/// Deletes what a crash has left. Call it before the first write, and only with the whole list.
pub(crate) fn remove_unlisted(rows: &Path, is_listed: impl Fn(u64) -> bool) -> Result<()> {
    let mut has_removed = false;
    for number in numbers_in(rows)? {
        if !is_listed(number) {
            fs::remove_file(path_of(rows, number))?;
            has_removed = true;
        }
    }
    // A salvage takes a file for committed if any later change is there.
    if has_removed {
        sync_directory(rows)?;
    }
    Ok(())
}

/// A file that is being written. It has no buffer, and is deleted when it is dropped.
pub(crate) struct NewSegmentFile {
    file: NamedTempFile,
    length: u64,
}

impl NewSegmentFile {
    pub(crate) fn create(scratch: &Path) -> Result<Self> {
        check_scratch_room(scratch, 0, 0)?;
        let mut builder = tempfile::Builder::new();
        let file = builder.suffix(SUFFIX).tempfile_in(scratch)?;
        Ok(Self { file, length: 0 })
    }

    pub(crate) fn append(&mut self, bytes: &[u8]) -> Result<()> {
        check_scratch_room(self.file.path(), self.length, bytes.len())?;
        self.file.as_file().write_all(bytes)?;
        self.length += bytes.len() as u64;
        Ok(())
    }

    pub(crate) fn length(&self) -> u64 {
        self.length
    }

    /// Syncs it. It can be read from then on.
    pub(crate) fn finish(self) -> Result<SegmentFile> {
        self.file.as_file().sync_data()?;
        let (file, path) = self.file.keep().map_err(|failure| failure.error)?;
        Ok(SegmentFile {
            file,
            length: self.length,
            path: path.into(),
            is_listed: AtomicBool::new(false),
        })
    }
}

/// A whole file, which never changes. Unless it is on the list, it is deleted when it is dropped.
pub(crate) struct SegmentFile {
    file: File,
    length: u64,
    path: parking_lot::Mutex<PathBuf>,
    is_listed: AtomicBool,
}

impl SegmentFile {
    /// Opens one that the list names, with the `length` that the list gives.
    pub(crate) fn open(rows: &Path, number: u64, length: u64) -> Result<Self> {
        let path = path_of(rows, number);
        let file = File::open(&path).map_err(|error| reading_failure(&path, error))?;
        if file.metadata()?.len() != length {
            return Err(damaged(&path, "has the wrong length"));
        }
        Ok(Self {
            file,
            length,
            path: path.into(),
            is_listed: AtomicBool::new(true),
        })
    }

    pub(crate) fn length(&self) -> u64 {
        self.length
    }

    pub(crate) fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<()> {
        let read = self.file.read_exact_at(bytes, offset);
        read.map_err(|error| reading_failure(&self.path.lock(), error))
    }

    /// The error for bytes at `offset` that fail their checksum.
    pub(crate) fn damage_at(&self, offset: u64) -> Error {
        damaged(&self.path.lock(), &format!("is spoilt at byte {offset}"))
    }

    /// Fails if the file has lost its name, so that it would be gone at the next start.
    pub(crate) fn check_name(&self) -> Result<()> {
        let path = self.path.lock();
        let found = fs::metadata(&*path).map_err(|error| reading_failure(&path, error))?;
        if found.len() != self.length {
            return Err(damaged(&path, "has the wrong length"));
        }
        Ok(())
    }

    /// Moves it into `rows`, just before the ingestion that lists it.
    pub(crate) fn place(&self, rows: &Path, number: u64) -> Result<()> {
        let (mut path, target) = (self.path.lock(), path_of(rows, number));
        fs::rename(&*path, &target)?;
        *path = target;
        Ok(())
    }

    /// RocksDB has taken the ingestion that lists it, whatever fails afterwards.
    pub(crate) fn keep(&self) {
        self.is_listed.store(true, Ordering::Relaxed);
    }

    /// The ingestion that takes it off the list is in the watermark.
    pub(crate) fn retire(&self) {
        self.is_listed.store(false, Ordering::Relaxed);
    }
}

impl Drop for SegmentFile {
    fn drop(&mut self) {
        if !*self.is_listed.get_mut() {
            // If this fails, the next start deletes it.
            _ = fs::remove_file(self.path.get_mut());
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
