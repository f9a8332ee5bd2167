//! The memory allocator, jemalloc, and what it takes to run it under libfaketime.
//!
//! While it sets itself up, jemalloc reads the coarse clock and makes a condition variable. libfaketime replaces both
//! functions and allocates when it is first called, so the node would hang before `main`. `build.rs` has the linker put
//! the functions below in their place. They answer jemalloc's calls by themselves, and pass all others on.

#![allow(unsafe_code, reason = "all of this is an interface with C")]

use std::ffi::CStr;
use std::ptr::null_mut;

use libc::{c_char, c_int, c_void, pthread_cond_t, pthread_condattr_t};
use rustix::time::{ClockId, Timespec, clock_gettime};

/// RocksDB allocates through it too, and fragments the system's allocator badly.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[unsafe(export_name = "malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 66] =
    b"max_background_threads:1,dirty_decay_ms:2000,oversize_threshold:0\0";

/// Without a thread of its own, jemalloc returns freed memory only while it is in use. A tablet that had just enrolled
/// then kept 23 MB of private memory for good, and with this it is down to 17 MB within seconds.
///
/// Call it while there is one thread. Started with jemalloc, the thread raced with libfaketime's setting itself up, and one
/// process in ten then counted its time from 1970.
pub fn start_returning_memory() {
    siding_store::system_clock();
    set(c"background_thread", true);
}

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
    safe fn __real_clock_gettime(clock: c_int, time: &mut Timespec) -> c_int;
    fn __real_pthread_cond_init(
        condition: *mut pthread_cond_t,
        attributes: *const pthread_condattr_t,
    ) -> c_int;
}

#[unsafe(no_mangle)]
extern "C" fn __wrap_clock_gettime(clock: c_int, time: &mut Timespec) -> c_int {
    *time = match clock {
        libc::CLOCK_MONOTONIC_COARSE => clock_gettime(ClockId::MonotonicCoarse),
        // Rust hands deadlines by this clock straight to the kernel, so faking it would make every time-out wrong.
        libc::CLOCK_MONOTONIC => clock_gettime(ClockId::Monotonic),
        _ => return __real_clock_gettime(clock, time),
    };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_pthread_cond_init(
    condition: *mut pthread_cond_t,
    attributes: *const pthread_condattr_t,
) -> c_int {
    // SAFETY: the caller keeps to the contract of `pthread_cond_init`, and POSIX has the constant mean no attributes.
    unsafe {
        if !attributes.is_null() {
            return __real_pthread_cond_init(condition, attributes);
        }
        condition.write(libc::PTHREAD_COND_INITIALIZER);
    }
    0
}
