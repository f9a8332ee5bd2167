//! Telling the scheduler which threads do long work.

#![allow(unsafe_code, reason = "no library wraps these two calls")]

use std::marker::PhantomData;

use libc::{SYS_sched_getattr, SYS_sched_setattr, sched_attr, syscall};

/// The usual slice has 3 ms at most.
const LONG_NANOSECONDS: u64 = 10_000_000;
const USUAL: u64 = 0;

/// While it lasts, this thread and those that it starts give way to any thread that wakes, such as a client's. Their share of the
/// cores stays the same, so they cannot starve with a lock, as they could at a lower priority. Linux before 6.12 ignores it.
pub struct LongSlices(PhantomData<*const ()>);

impl LongSlices {
    pub fn begin() -> Self {
        set_slice(LONG_NANOSECONDS);
        Self(PhantomData)
    }
}

impl Drop for LongSlices {
    fn drop(&mut self) {
        set_slice(USUAL);
    }
}

fn set_slice(nanoseconds: u64) {
    // SAFETY: the settings are plain numbers, outlive both calls, and have the size that is stated.
    unsafe {
        let (mut settings, size) = (std::mem::zeroed::<sched_attr>(), size_of::<sched_attr>());
        let is_read = syscall(SYS_sched_getattr, 0, &raw mut settings, size, 0) == 0;
        if is_read && settings.sched_policy == libc::SCHED_OTHER as u32 {
            settings.sched_runtime = nanoseconds;
            syscall(SYS_sched_setattr, 0, &raw const settings, 0);
        }
    }
}
