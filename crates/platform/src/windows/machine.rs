//! Facts about the machine.

use windows_sys::Win32::Foundation::FILETIME;
use windows_sys::Win32::System::SystemInformation::{
    ComputerNameDnsHostname, GetComputerNameExW, GetTickCount64, GlobalMemoryStatusEx,
    MEMORYSTATUSEX,
};
use windows_sys::Win32::System::Threading::{GetCurrentThread, GetThreadTimes};

use super::checked;

/// For a system that does not say how much memory it has.
const IF_UNKNOWN: usize = 4 << 30;

pub fn host_name() -> String {
    let (mut name, mut length) = ([0; 256], 256);
    // SAFETY: `length` is that of `name`.
    let found = checked(unsafe {
        GetComputerNameExW(ComputerNameDnsHostname, name.as_mut_ptr(), &mut length)
    });
    found.map_or("localhost".into(), |()| {
        String::from_utf16_lossy(&name[..length as usize])
    })
}

/// Windows documents none, so every crash counts as a power cut.
pub fn boot_id() -> Option<u128> {
    None
}

#[inline]
pub fn rough_milliseconds() -> u64 {
    // SAFETY: it has no arguments, and cannot fail.
    unsafe { GetTickCount64() }
}

/// It is of no use without a [`boot_id`].
pub fn uptime() -> Option<std::time::Duration> {
    None
}

pub fn thread_time() -> std::time::Duration {
    let [mut created, mut ended, mut kernel, mut user] = [FILETIME::default(); 4];
    // SAFETY: the four outlive the call, and a thread's handle of itself is always valid.
    unsafe {
        let thread = GetCurrentThread();
        GetThreadTimes(thread, &mut created, &mut ended, &mut kernel, &mut user);
    }
    let ticks = |it: FILETIME| u64::from(it.dwHighDateTime) << 32 | u64::from(it.dwLowDateTime);
    std::time::Duration::from_nanos(100 * (ticks(kernel) + ticks(user)))
}

pub fn open_file_limit() -> Option<u64> {
    None
}

pub fn file_size_limit() -> Option<u64> {
    None
}

pub fn memory() -> usize {
    let mut status = MEMORYSTATUSEX {
        dwLength: size_of::<MEMORYSTATUSEX>() as u32,
        ..Default::default()
    };
    // SAFETY: `status` has its own length, and outlives the call.
    checked(unsafe { GlobalMemoryStatusEx(&mut status) })
        .map_or(IF_UNKNOWN, |()| status.ullTotalPhys as usize)
}

/// Windows interrupts no thread.
pub fn block_signals_on_this_thread() {}

/// It does nothing, since Windows favours a thread that wakes anyway.
pub struct LongSlices;

impl LongSlices {
    pub fn begin() -> Self {
        Self
    }
}
