//! Finding the damage that RocksDB takes for the end of a file.
//!
//! Its log and its list of files are both sequences of records, which never cross the edge of a 32 KiB block:
//!
//! ```text
//! | checksum: 4 | length: 2 | kind: 1 | payload |
//! ```
//!
//! If a spoilt length points past the end of the file, RocksDB concludes that the last write was cut short. It opens without a
//! word, as it was some time ago, and deletes the newer tables as strays. But a write that was cut short has nothing after it.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::{Error, Result};

const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;
const KIND_AT: usize = 6;
/// The kinds that begin a write. The others go on with one, and may reach the disk before its beginning does.
const BEGINNINGS: [u8; 2] = [1, 2];
/// With our options there are only the four kinds of fragment.
const KIND_MAX: u8 = 4;

/// Fails if the list of files or a log in the database's folder is damaged before its end.
pub(crate) fn check(rows: &Path) -> Result<()> {
    let mut is_log_damaged = false;
    for entry in fs::read_dir(rows).into_iter().flatten() {
        let path = entry?.path();
        if path.extension() == Some("log".as_ref()) {
            is_log_damaged |= check_log(&path)?;
        }
    }
    match is_log_damaged || is_list_damaged(rows) {
        true => Err(Error::damaged("the log or the list of files")),
        false => Ok(()),
    }
}

/// Tells whether the log is damaged. RocksDB's reader never returns from some kinds that we do not write, so a bad
/// record is also given an ordinary kind. That keeps it bad, and lets a salvage get past it.
fn check_log(path: &Path) -> Result<bool> {
    let (log, mut from, mut is_damaged) = (fs::read(path)?, 0, false);
    while let Some(flaw) = next_flaw(&log, from) {
        is_damaged = is_damaged || has_write_after(&log, flaw);
        if has_strange_kind(&log, flaw) {
            fs::File::options().write(true).open(path)?.write_all_at(&BEGINNINGS[..1], (flaw + KIND_AT) as u64)?;
        }
        from = (flaw + 1).next_multiple_of(BLOCK_BYTES);
    }
    Ok(is_damaged)
}

/// A list that cannot be read at all is for RocksDB to report.
pub(crate) fn is_list_damaged(rows: &Path) -> bool {
    let list = fs::read_to_string(rows.join("CURRENT")).and_then(|name| fs::read(rows.join(name.trim_end())));
    let list = list.unwrap_or_default();
    next_flaw(&list, 0).is_some_and(|flaw| has_strange_kind(&list, flaw) || has_write_after(&list, flaw))
}

fn has_strange_kind(file: &[u8], at: usize) -> bool {
    file.get(at + KIND_AT).is_some_and(|kind| *kind > KIND_MAX)
}

fn next_flaw(file: &[u8], mut at: usize) -> Option<usize> {
    while at < file.len() {
        let left_in_block = BLOCK_BYTES - at % BLOCK_BYTES;
        let length = if left_in_block < HEADER_BYTES { Some(left_in_block) } else { sound_record(file, at) };
        let Some(length) = length else { return Some(at) };
        at += length;
    }
    None
}

fn has_write_after(file: &[u8], flaw: usize) -> bool {
    let begins_write = |at: &usize| file.get(at + KIND_AT).is_some_and(|kind| BEGINNINGS.contains(kind));
    (flaw + 1..file.len()).filter(begins_write).any(|at| sound_record(file, at).is_some())
}

/// The length of the record at `at`, with its header, if there is one.
fn sound_record(file: &[u8], at: usize) -> Option<usize> {
    let block_end = file.len().min((at + 1).next_multiple_of(BLOCK_BYTES));
    let (checksum, rest) = file[at..block_end].split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let length = usize::from(u16::from_le_bytes(*length));
    // RocksDB masks a checksum that it stores.
    let masked = crc32c::crc32c(rest.get(..=length)?).rotate_right(15).wrapping_add(0xa282_ead8);
    (masked == u32::from_le_bytes(*checksum)).then_some(HEADER_BYTES + length)
}
