//! Keeping published rows in the system's cache.
//!
//! RocksDB takes it that a file made for ingestion is to be sent elsewhere, and tells the system to forget each part once it is
//! written. Its C interface has no way to turn that off. But these are the rows that queries, peers and compaction read next.
//! So the program and the library are linked with `--wrap=posix_fadvise`.
//!
//! That advice also begins to write the part to the disk, and this much is kept. Otherwise all of a merge's files would be written
//! when they are synced, and a commit's own sync would wait behind hundreds of megabytes.

#![allow(unsafe_code, reason = "all of this is an interface with C")]

use libc::{c_int, off_t};

#[unsafe(no_mangle)]
extern "C" fn __wrap_posix_fadvise(
    file: c_int,
    offset: off_t,
    length: off_t,
    advice: c_int,
) -> c_int {
    if advice == libc::POSIX_FADV_DONTNEED {
        // SAFETY: it takes no pointer. It waits for nothing, and so leaves any error for the file's sync to report.
        unsafe { libc::sync_file_range(file, offset, length, libc::SYNC_FILE_RANGE_WRITE) };
        0
    } else {
        // SAFETY: it takes no pointer. This is the same function, by a name that is not wrapped.
        unsafe { libc::posix_fadvise64(file, offset, length, advice) }
    }
}
