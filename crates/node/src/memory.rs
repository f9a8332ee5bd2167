//! How much memory statements and transactions may take before they fail.
//!
//! `--cache-mb` says what size of node this is, so the limits follow it. They also stay within the memory that there is, with
//! room for the caches and for what is not counted: a commit needs about as much again as its transaction's writes.

/// Limits in bytes.
pub struct Shares {
    /// For the sorts, hash tables and buffers of all running statements. One may take half.
    pub statements: usize,
    /// For all uncommitted writes and temporary tables.
    pub transactions: usize,
}

impl Shares {
    pub fn new(cache: usize, memory: Option<usize>) -> Self {
        let memory = memory.unwrap_or_else(siding_platform::machine::memory);
        let spare = memory.saturating_sub(cache).max(memory / 4);
        let cache = cache.max(128 << 20);
        Self {
            statements: cache.saturating_mul(4).min(spare / 3),
            transactions: cache.saturating_mul(32).min(spare / 3),
        }
    }
}
