//! How much room a disk has, and how much of it large files must leave to small commits.

use std::path::Path;

use siding_platform::files::disk;

use crate::error::{Error, Result};

/// Left free by the files that a change is prepared in, so that small commits go on when a large one does not fit.
const SCRATCH_RESERVED_BYTES: u64 = 2 << 20;
/// No scratch file or large value takes the last inodes, which logs, flushes and a restart need.
const RESERVED_INODES: u64 = 64;
/// A scratch file is checked against the room that is left each time that it has grown by this much.
const SCRATCH_STEP_BYTES: u64 = 64 << 10;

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

pub fn check_free(path: &Path, bytes: u64) -> Result<()> {
    if free_bytes(path).is_some_and(|free| free < bytes) {
        return Err(Error::DiskFull);
    }
    Ok(())
}

/// See `Store::is_nearly_full`.
pub fn is_nearly_full(path: &Path) -> bool {
    size_unless_nearly_full(path).is_err()
}

/// Both [`is_nearly_full`] and [`disk_size`], with one call of the system.
pub fn size_unless_nearly_full(path: &Path) -> Result<Option<(u64, u64)>> {
    let Ok(disk) = disk(path) else {
        return Ok(None);
    };
    let are_few = |(free, all): (u64, u64)| free < (all / 20).clamp(1_000, 50_000).min(all / 2);
    let is_little = |(free, all): (u64, u64)| free < (all / 20).min(1 << 30);
    if disk.files.is_some_and(are_few) || disk.bytes.is_some_and(is_little) {
        return Err(Error::DiskFull);
    }
    Ok(disk.bytes)
}

/// How many more files can be made, and how many in all. `None` if there is no such limit.
fn inodes(path: &Path) -> Option<(u64, u64)> {
    disk(path).ok()?.files
}

pub fn free_bytes(path: &Path) -> Option<u64> {
    disk_size(path).map(|(free, _)| free)
}

/// How many bytes are free, and how many there are in all. Some file systems have no size, and say that they are full.
pub fn disk_size(path: &Path) -> Option<(u64, u64)> {
    disk(path).ok()?.bytes
}
