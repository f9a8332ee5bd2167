//! Keeping published rows in the system's cache.
//!
//! RocksDB takes it that a file made for ingestion is to be sent elsewhere, and tells the system to forget each part once it is
//! written. Its C interface has no way to turn that off. But these are the rows that queries, peers and compaction read next.
//! So the program and the library are linked with `--wrap=posix_fadvise`.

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
        0
    } else {
        // SAFETY: it takes no pointer. This is the same function, by a name that is not wrapped.
        unsafe { libc::posix_fadvise64(file, offset, length, advice) }
    }
}
