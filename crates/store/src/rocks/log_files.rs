//! Finding the damage that RocksDB takes for the end of a file, and reading past it.
//!
//! Its log and its list of files are both sequences of records, which never cross the edge of a 32 KiB block. A write is one
//! record, or a first, some middle ones and a last:
//!
//! ```text
//! record           | checksum: 4 | length: 2 | kind: 1 | payload |
//! write, in a log  | first sequence number: 8 | count: 4 | changes |
//! ```
//!
//! If a spoilt length points past the end of the file, RocksDB concludes that the last write was cut short. It opens without a
//! word, as it was some time ago, and deletes the newer tables as strays. But a write that was cut short has nothing after it,
//! and lies beyond the watermark.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use siding_disk::{Error, Result};
use siding_platform::files::{FileExt, is_bad_sector, sync_file};

use crate::rocks::watermark::{Level, current_list, is_spoilt_with_a_record};

pub(crate) const BLOCK_BYTES: usize = 32 << 10;
pub(crate) const HEADER_BYTES: usize = 7;
pub(crate) const SECTOR_BYTES: usize = 4096;
const KIND_AT: usize = 6;
/// With our options there are only four kinds of record: these, and 3 for the middle of a write.
const WHOLE: u8 = 1;
const FIRST: u8 = 2;
const LAST: u8 = 4;

/// Fails if the list of files or a log in the database's folder is damaged before its end.
pub(crate) fn check(rows: &Path) -> Result<()> {
    let mut is_log_damaged = false;
    for log in logs(rows) {
        is_log_damaged |= check_log(&log)?;
    }
    match is_log_damaged || is_list_damaged(rows)? || is_spoilt_with_a_record(rows) {
        true => Err(Error::damaged("the log or the list of files")),
        false => Ok(()),
    }
}

/// Whether a log or the list of files in `rows` has a record that is not sound, be it only the last.
pub(crate) fn has_flaw(rows: &Path) -> bool {
    let list = current_list(rows).ok().map(|(_, path)| path);
    let mut files = logs(rows).into_iter().chain(list).map(fs::read);
    files.any(|read| match read {
        Ok(file) => next_flaw(&file, 0).is_some(),
        Err(error) => is_bad_sector(&error),
    })
}

/// A crash can leave a write that was never synced, and nobody may be shown what a power cut could still take back.
pub(crate) fn sync(rows: &Path) -> std::io::Result<()> {
    logs(rows)
        .into_iter()
        .chain([current_list(rows)?.1])
        .try_for_each(sync_file)
}

/// The logs in a database's folder, oldest first.
pub(crate) fn logs(rows: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(rows)
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path());
    let mut logs = Vec::from_iter(files.filter(|file| is_log(file)));
    logs.sort_by_key(|log| (log.as_os_str().len(), log.clone()));
    logs
}

fn is_log(file: &Path) -> bool {
    file.extension() == Some("log".as_ref())
}

/// Tells whether the log is damaged. RocksDB's reader never returns from some kinds that we do not write, so a bad
/// record is also given an ordinary kind. That keeps it bad.
fn check_log(path: &Path) -> Result<bool> {
    let log = match fs::read(path) {
        Err(error) if is_bad_sector(&error) => return Ok(true),
        read => read?,
    };
    let mut from = 0;
    while let Some(flaw) = next_flaw(&log, from) {
        if next_write(&log, flaw).is_some() {
            return Ok(true);
        }
        if has_strange_kind(&log, flaw) {
            fs::File::options()
                .write(true)
                .open(path)?
                .write_all_at(&[WHOLE], (flaw + KIND_AT) as u64)?;
        }
        from = (flaw + 1).next_multiple_of(BLOCK_BYTES);
    }
    Ok(false)
}

/// A failure that says nothing of the files, such as a lack of descriptors, is an error and not damage.
pub(crate) fn is_list_damaged(rows: &Path) -> Result<bool> {
    let (number, list) = match current_list(rows) {
        Ok(current) => current,
        Err(error) if is_about_the_file(&error) => return Ok(rows.join("CURRENT").exists()),
        Err(error) => return Err(error.into()),
    };
    let list = match fs::read(list) {
        Err(error) if is_about_the_file(&error) => return Ok(true),
        read => read?,
    };
    let is_spoilt = |flaw| has_strange_kind(&list, flaw) || next_write(&list, flaw).is_some();
    let is_cut_short = (sound_end(&list) as u64) < Level::read(rows).length_of_list(number);
    Ok(next_flaw(&list, 0).is_some_and(is_spoilt) || is_cut_short)
}

/// Whether a file is missing, makes no sense or is on a sector that the disk cannot read.
fn is_about_the_file(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) || is_bad_sector(error)
}

/// The bytes of a file, with zeros for any sector that the disk cannot read.
pub(crate) fn read_around_bad_sectors(path: &Path) -> Result<Vec<u8>> {
    let file = fs::File::open(path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    read_sectors(&file, &mut bytes, 0);
    Ok(bytes)
}

/// Fills `bytes` from `file`, starting at `start`, in the same way.
pub(crate) fn read_sectors(file: &fs::File, bytes: &mut [u8], start: u64) {
    if file.read_exact_at(bytes, start).is_ok() {
        return;
    }
    for (sector, at) in bytes
        .chunks_mut(SECTOR_BYTES)
        .zip((start..).step_by(SECTOR_BYTES))
    {
        if file.read_exact_at(sector, at).is_err() {
            sector.fill(0);
        }
    }
}

/// Where each write ends, up to the first record that is not sound.
pub(crate) fn ends_of_writes(file: &[u8]) -> Vec<usize> {
    let (mut at, mut ends) = (0, Vec::new());
    while let Some((kind, payload)) = sound_record(file, at) {
        at += HEADER_BYTES + payload.len();
        if matches!(kind, WHOLE | LAST) {
            ends.push(at);
        }
        at = past_padding(at);
    }
    ends
}

/// Where the last of those ends.
pub(crate) fn sound_end(file: &[u8]) -> usize {
    ends_of_writes(file).pop().unwrap_or(0)
}

/// Whether the logs in `rows` are flawless, and have the change numbered `sequence` if there is one.
pub(crate) fn reach(rows: &Path, sequence: Option<u64>) -> bool {
    let mut end = 0;
    for log in logs(rows) {
        let log = fs::read(log).unwrap_or_default();
        if next_flaw(&log, 0).is_some() {
            return false;
        }
        end = sound_writes(&log)
            .filter_map(|write| end_of_write(&write))
            .fold(end, u64::max);
    }
    sequence.is_none_or(|sequence| sequence < end)
}

/// Whether the logs in `rows` lack a change that came after the one numbered `flushed`, and before one that they have.
pub(crate) fn skip_a_change(rows: &Path, flushed: u64) -> Result<bool> {
    let mut next = flushed.saturating_add(1);
    for log in logs(rows) {
        for write in sound_writes(&read_around_bad_sectors(&log)?) {
            if write.first_chunk().map(|it| u64::from_le_bytes(*it)) > Some(next) {
                return Ok(true);
            }
            next = next.max(end_of_write(&write).unwrap_or(0));
        }
    }
    Ok(false)
}

/// The sequence number after those of a write.
fn end_of_write(write: &[u8]) -> Option<u64> {
    let (first, rest) = write.split_first_chunk()?;
    u64::from_le_bytes(*first).checked_add(u32::from_le_bytes(*rest.first_chunk()?).into())
}

/// The writes of which every record is sound.
pub(crate) fn sound_writes(log: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let mut at = 0;
    std::iter::from_fn(move || {
        let mut write = None;
        loop {
            at = past_padding(at);
            let Some((kind, payload)) = sound_record(log, at) else {
                (at, write) = (next_write(log, at)?, None);
                continue;
            };
            at += HEADER_BYTES + payload.len();
            if matches!(kind, WHOLE | FIRST) {
                write = Some(Vec::new());
            }
            write.iter_mut().for_each(|write| write.extend(payload));
            if matches!(kind, WHOLE | LAST) && write.is_some() {
                return write;
            }
        }
    })
}

fn has_strange_kind(file: &[u8], at: usize) -> bool {
    file.get(at + KIND_AT).is_some_and(|kind| *kind > LAST)
}

fn next_flaw(file: &[u8], from: usize) -> Option<usize> {
    let mut at = past_padding(from);
    while at < file.len() {
        let Some((_, payload)) = sound_record(file, at) else {
            // The zeros that `rocks/wal_padding.rs` lays are no flaw.
            return file[at..].iter().any(|byte| *byte != 0).then_some(at);
        };
        at = past_padding(at + HEADER_BYTES + payload.len());
    }
    None
}

/// Where the first write after `flaw` begins. The later records of a write do not count, since they may reach the disk before
/// its first.
fn next_write(file: &[u8], flaw: usize) -> Option<usize> {
    let begins_write = |at: &usize| matches!(file.get(at + KIND_AT), Some(&(WHOLE | FIRST)));
    (flaw + 1..file.len())
        .filter(begins_write)
        .find(|at| sound_record(file, *at).is_some())
}

/// The end of a block is skipped if no header fits there.
fn past_padding(at: usize) -> usize {
    if BLOCK_BYTES - at % BLOCK_BYTES < HEADER_BYTES {
        at.next_multiple_of(BLOCK_BYTES)
    } else {
        at
    }
}

/// The kind and the payload of the record at `at`, if there is one.
fn sound_record(file: &[u8], at: usize) -> Option<(u8, &[u8])> {
    let block_end = file.len().min((at + 1).next_multiple_of(BLOCK_BYTES));
    let (stored, rest) = file.get(at..block_end)?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let checked = rest.get(..=usize::from(u16::from_le_bytes(*length)))?;
    (checksum(checked) == *stored).then(|| (checked[0], &checked[1..]))
}

/// RocksDB masks a checksum that it stores.
fn checksum(kind_and_payload: &[u8]) -> [u8; 4] {
    crc32c::crc32c(kind_and_payload)
        .rotate_right(15)
        .wrapping_add(0xa282_ead8)
        .to_le_bytes()
}
