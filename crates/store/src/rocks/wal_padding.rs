//! Zeros ahead of the log, so that a commit overwrites a file instead of lengthening it.
//!
//! Syncing a file that has grown makes the file system commit its own journal too. That takes several times as long as the data
//! does, and waits for whatever else is being written to the disk. RocksDB keeps its own offset in the log, and its reader skips
//! zeros, so we can lengthen the file for it, once for hundreds of commits:
//!
//! ```text
//! | record | record | record | 0 0 0 0 0 0 0 0 0 0 0 0 |
//!                            ^ RocksDB writes here     ^ we append here
//! ```
//!
//! Appending can spoil no record as long as RocksDB is not writing at the same time.
//!
//! RocksDB does not promise any of this. Its reader skips zeros in a branch of `log_reader.cc` that it keeps for old files only.
//! So its version is pinned, and `rocksdb_is_as_the_store_relies_on_it` fails on any other.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use crate::rocks::log_files::{BLOCK_BYTES, HEADER_BYTES, SECTOR_BYTES, logs};

/// The most that is laid at once, which one commit has to wait for.
const STEP_BYTES_MAX: u64 = 512 << 10;

/// Every write ends with this. If it ended with zeros, the padding could complete one that was cut short and refused.
pub(crate) const END_OF_WRITE: &[u8] = &[0xff];

#[derive(Default)]
pub(crate) struct WalPadding {
    /// About how many zeros are left. A wrong guess costs only time.
    left: u64,
}

impl WalPadding {
    /// Call it before each write of `bytes` to the log in `rows`, and let no other write come until that one is done.
    pub(crate) fn prepare(&mut self, rows: &Path, bytes: usize) {
        let needed = (bytes + HEADER_BYTES) as u64;
        // Laying zeros for a large write would cost more than it saves.
        if self.left < needed && bytes < BLOCK_BYTES {
            // If the disk is bad, the write itself will say so.
            self.left += lengthen(rows).unwrap_or(STEP_BYTES_MAX);
        }
        self.left = self.left.saturating_sub(needed);
    }
}

/// Returns how many zeros it added. The steps grow with the log, so that a node which seldom writes stays small.
fn lengthen(rows: &Path) -> io::Result<u64> {
    let mut log = File::options()
        .append(true)
        .open(logs(rows).pop().ok_or(io::ErrorKind::NotFound)?)?;
    let length = log.metadata()?.len();
    // A few bytes in a last block would be taken for a record that was cut short.
    let step =
        (length + length.clamp(1, STEP_BYTES_MAX)).next_multiple_of(BLOCK_BYTES as u64) - length;
    // Linux caches a large write in large pieces, and an fsync then takes a third longer for each that it touches.
    let (pages, rest) = (step as usize / SECTOR_BYTES, step as usize % SECTOR_BYTES);
    for bytes in std::iter::once(rest).chain(std::iter::repeat_n(SECTOR_BYTES, pages)) {
        log.write_all(&[0; SECTOR_BYTES][..bytes])?;
    }
    Ok(step)
}
