//! Facts about the machine, and the limits that this process runs under.

use std::path::Path;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};

pub use super::slices::LongSlices;

/// For a system that does not say how much memory it has.
const IF_UNKNOWN: usize = 4 << 30;

pub fn host_name() -> String {
    rustix::system::uname()
        .nodename()
        .to_string_lossy()
        .into_owned()
}

/// A number that is drawn anew at each boot.
pub fn boot_id() -> Option<u128> {
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u128::from_str_radix(&id.trim_end().replace('-', ""), 16).ok()
}

/// Time since some moment, in steps of up to 20 ms. It is several times quicker to read than an `Instant`.
#[inline]
pub fn rough_milliseconds() -> u64 {
    let now = clock_gettime(ClockId::MonotonicCoarse);
    now.tv_sec as u64 * 1000 + now.tv_nsec as u64 / 1_000_000
}

/// The time since the [boot](boot_id), sleep included. Nobody can set it.
pub fn uptime() -> Option<Duration> {
    clock_gettime(ClockId::Boottime).try_into().ok()
}

/// The processor time that this thread has had, to within 20 ms.
pub fn thread_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}

/// How many files and sockets the process may have open.
pub fn open_file_limit() -> Option<u64> {
    getrlimit(Resource::Nofile).current
}

/// How long a file the process may write.
pub fn file_size_limit() -> Option<u64> {
    getrlimit(Resource::Fsize).current
}

/// The least of the machine's memory, the limits of this process's control groups, and its own limit.
pub fn memory() -> usize {
    let read = |path: &Path| std::fs::read_to_string(path).ok();
    let first_number = |path: &Path| {
        read(path)?
            .split_whitespace()
            .find_map(|word| word.parse::<usize>().ok())
    };
    let machine = first_number("/proc/meminfo".as_ref())
        .map_or(IF_UNKNOWN, |kilobytes| kilobytes.saturating_mul(1024));
    let memberships = read("/proc/self/cgroup".as_ref()).unwrap_or_default();
    let groups = memberships
        .lines()
        .filter_map(|line| line.split_once(":/"))
        .map(|(_, group)| Path::new(group));
    let files = groups.flat_map(Path::ancestors).flat_map(|group| {
        [
            ("/sys/fs/cgroup", "memory.max"),
            ("/sys/fs/cgroup/memory", "memory.limit_in_bytes"),
        ]
        .map(|(root, file)| Path::new(root).join(group).join(file))
    });
    let own = [Resource::As, Resource::Data]
        .map(|resource| usize::try_from(getrlimit(resource).current?).ok());
    files
        .map(|file| first_number(&file))
        .chain(own)
        .flatten()
        .fold(machine, usize::min)
}

/// Keeps signals away from this thread, and from all that descend from it. A write to a closed socket or past the limit on a
/// file's size then just fails, and the process's own signals go to its other threads.
#[allow(unsafe_code, reason = "rustix has no stable way to mask signals")]
pub fn block_signals_on_this_thread() {
    let mut signals = std::mem::MaybeUninit::<libc::sigset_t>::uninit();
    // SAFETY: the first call fills the set in, and none keeps the pointer.
    unsafe {
        libc::sigfillset(signals.as_mut_ptr());
        // A fault that is blocked would pass the process's crash reporter by.
        for fault in [
            libc::SIGSEGV,
            libc::SIGBUS,
            libc::SIGILL,
            libc::SIGFPE,
            libc::SIGTRAP,
            libc::SIGSYS,
        ] {
            libc::sigdelset(signals.as_mut_ptr(), fault);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), std::ptr::null_mut());
    }
}
