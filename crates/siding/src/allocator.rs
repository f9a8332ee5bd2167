//! The memory allocator, jemalloc, and when it gives memory back.

#![allow(unsafe_code, reason = "all of this is an interface with C")]

use std::ffi::CStr;
use std::ptr::null_mut;

use libc::{c_char, c_int, c_void};

/// RocksDB allocates through it too, and fragments the system's allocator badly.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Without a thread of its own, jemalloc returns freed memory only while it is in use. A tablet that
/// had just enrolled then kept 23 MB of private memory for good, and with one it is down to 17 MB
/// within seconds.
#[unsafe(export_name = "malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 89] =
    b"background_thread:true,max_background_threads:1,dirty_decay_ms:2000,oversize_threshold:0\0";

/// Giving memory back and faulting it in again took a tenth of a busy depot's time. So a node keeps freed memory for two seconds
/// for each 256 MB that it was given, and for 30 at most. Call it before the node starts its threads.
pub fn keep_freed_memory(cache_bytes: usize) {
    let milliseconds = (cache_bytes >> 28).clamp(1, 15) as isize * 2000;
    // The first two arenas exist already.
    for name in [
        c"arenas.dirty_decay_ms",
        c"arena.0.dirty_decay_ms",
        c"arena.1.dirty_decay_ms",
    ] {
        set(name, milliseconds);
    }
}

fn set<T: Copy>(name: &CStr, mut value: T) {
    // SAFETY: `value` outlives the call, and jemalloc refuses one of the wrong size.
    unsafe {
        mallctl(
            name.as_ptr(),
            null_mut(),
            null_mut(),
            (&raw mut value).cast(),
            size_of::<T>(),
        )
    };
}

unsafe extern "C" {
    fn mallctl(
        name: *const c_char,
        old: *mut c_void,
        old_len: *mut usize,
        new: *mut c_void,
        new_len: usize,
    ) -> c_int;
}
