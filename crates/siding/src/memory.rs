//! How much memory statements and transactions may take before they fail.
//!
//! `--cache-mb` says what size of node this is, so the limits follow it. They also stay within the memory that there is, with
//! room for the caches and for what is not counted: a commit needs about as much again as its transaction's writes.

use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// For a system that does not say how much memory it has.
const IF_UNKNOWN: usize = 4 << 30;

/// Limits in bytes.
pub struct Shares {
    /// For the sorts, hash tables and buffers of all running statements. One may take half.
    pub statements: usize,
    /// For all uncommitted writes and temporary tables.
    pub transactions: usize,
}

impl Shares {
    pub fn new(cache: usize, memory: Option<usize>) -> Self {
        let memory = memory.unwrap_or_else(available);
        let spare = memory.saturating_sub(cache).max(memory / 4);
        let cache = cache.max(128 << 20);
        Self {
            statements: cache.saturating_mul(4).min(spare / 3),
            transactions: cache.saturating_mul(32).min(spare / 3),
        }
    }
}

/// The least of the machine's memory, the limits of this process's control groups, and its own limit.
fn available() -> usize {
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
