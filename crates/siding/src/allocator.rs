//! The memory allocator, jemalloc, and when it gives memory back.
//!
//! It serves Rust and C++. It does not replace `malloc`, because it reads the clock while it sets
//! itself up and while it holds its locks. A preloaded library that replaces the clock and calls
//! `malloc` would enter it again there, and deadlock.

#![allow(unsafe_code, reason = "all of this is an interface with C")]

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::CStr;
use std::ptr::null_mut;

use libc::c_void;
use tikv_jemalloc_sys as jemalloc;
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// A larger block may never be used in full, so its pages are better left to the kernel.
const CLEARED_BYTES_MAX: usize = 1 << 20;

/// jemalloc, except that it writes the zeros of a block itself. For one of 14 kB or more, jemalloc would give the pages back to
/// the kernel and have each faulted in again. That was a quarter of a merge's page faults (`journal/merge-caches.md`).
struct Allocator;

// SAFETY: every block is jemalloc's, and each call has the contract of the one that it is passed on to.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if layout.size() > CLEARED_BYTES_MAX {
            return unsafe { Jemalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { Jemalloc.alloc(layout) };
        if !block.is_null() {
            // SAFETY: the block is new, and of this size.
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe { Jemalloc.realloc(block, layout, size) }
    }
}

/// Without a thread of its own, jemalloc returns freed memory only while it is in use. A tablet that
/// had just enrolled then kept 23 MB of private memory for good, and with one it is down to 17 MB
/// within seconds.
///
/// An arena reuses only what it has freed itself, and each merge has new threads. With the usual four arenas for each core,
/// a resync took a third more memory and twice the page faults of one for each four (`journal/merge-flat.md`).
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 108] =
    b"background_thread:true,max_background_threads:1,dirty_decay_ms:2000,oversize_threshold:0,narenas_ratio:0.25\0";

/// C code, such as zstd and the SQL parser, still uses `malloc`, for a few short-lived blocks. glibc
/// would keep an arena of freed ones for each thread, which came to 9 MB on a returning tablet. Call
/// it before the node starts its threads.
pub fn share_one_malloc_arena() {
    // SAFETY: it takes no pointer, and changes only where later blocks come from.
    unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
}

/// Giving memory back and faulting it in again took a tenth of a busy depot's time. So a node keeps freed memory for two seconds
/// for each 256 MB that it was given, for 30 at most, and for at least 10, which last from one step of a resync to the next.
/// Call it before the node starts its threads.
pub fn keep_freed_memory(cache_bytes: usize) {
    let milliseconds = (cache_bytes >> 28).clamp(5, 15) as isize * 2000;
    // The first two arenas may exist already.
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
        jemalloc::mallctl(
            name.as_ptr(),
            null_mut(),
            null_mut(),
            (&raw mut value).cast(),
            size_of::<T>(),
        )
    };
}

// RocksDB fragments the system's allocator badly, so the two functions below replace C++'s
// `operator new` and `operator delete`, for libstdc++ as well. The standard has the array, sized and
// nothrow forms call these two. The over-aligned forms stay with the system's allocator, as a pair.

/// `operator new(size_t)`.
#[unsafe(export_name = "_Znwm")]
extern "C-unwind" fn operator_new(size: usize) -> *mut c_void {
    // SAFETY: any size is allowed, and jemalloc gives even 0 bytes an address of their own.
    let memory = unsafe { jemalloc::malloc(size) };
    if memory.is_null() {
        throw_bad_alloc();
    }
    memory
}

/// `operator delete(void*)`.
#[unsafe(export_name = "_ZdlPv")]
unsafe extern "C" fn operator_delete(memory: *mut c_void) {
    // SAFETY: C++ passes only null, or what `operator_new` returned.
    unsafe { jemalloc::free(memory) }
}

unsafe extern "C-unwind" {
    /// libstdc++'s `std::__throw_bad_alloc()`.
    #[link_name = "_ZSt17__throw_bad_allocv"]
    safe fn throw_bad_alloc() -> !;
}
