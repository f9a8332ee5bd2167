//! The store's settings.

use std::sync::Arc;

use siding_crdt::system_clock;

#[derive(Clone)]
pub struct Options {
    /// The memory for caches, write buffers and sorting.
    pub cache_bytes: usize,
    /// How many threads a large publish may use.
    pub threads: usize,
    /// A change of up to this many rows joins a group commit. A larger one is prepared to the side.
    pub small_rows: usize,
    /// For how long the history keeps a change. With 0, there is none.
    pub history_days: u32,
    /// The most that it may come to. By default, a twentieth of the disk.
    pub history_bytes: Option<u64>,
    /// A [cut](crate::Cuts) is made after about this many rows.
    pub cut_rows: u64,
    /// The most that may be stored for cuts. By default, a 64th of the disk's free room.
    pub cut_bytes: Option<u64>,
    /// The wall clock, in microseconds since 1970.
    pub clock: Arc<dyn Fn() -> u64 + Send + Sync>,
    /// For simulations: makes keys and writers from this rather than at random. It must differ at every opening.
    pub seed: Option<u64>,
    /// For simulations that damage files: without compaction, no thread's timing decides what a file has.
    pub compacts: bool,
    /// The [secret](crate::NodeKey::secret) of the key for a new store, if it is to stand in for an old one.
    pub key: Option<[u8; 32]>,
}

impl Options {
    pub const DEFAULT_HISTORY_DAYS: u32 = 30;
}

impl Default for Options {
    fn default() -> Self {
        let threads = std::thread::available_parallelism()
            .map_or(2, usize::from)
            .min(16);
        Self {
            cache_bytes: 256 << 20,
            threads,
            small_rows: 512,
            history_days: Self::DEFAULT_HISTORY_DAYS,
            history_bytes: None,
            cut_rows: 2048,
            cut_bytes: None,
            clock: Arc::new(system_clock),
            seed: None,
            compacts: true,
            key: None,
        }
    }
}

impl Options {
    /// A local commit of up to this many rows, the children that it moves included, does not wait for a large change.
    /// That is 51,200 by default. Commits of 20,000 rows must fit, and a row whose columns are converted counts twice.
    pub(crate) fn medium_rows(&self) -> usize {
        self.small_rows * 100
    }

    /// A change of fewer bytes than this leaves its rows loose, since a layer takes a file. That is 128 kB by default.
    pub(crate) fn layer_bytes_min(&self) -> usize {
        self.small_rows.saturating_mul(256)
    }

    /// The size that segments are cut at, on a disk with room. That is 64 MB by default.
    pub(crate) fn segment_bytes(&self) -> u64 {
        (self.small_rows.clamp(4, 512) as u64).pow(2) * 256
    }

    /// However small a table is, it is folded only after this many loose writes. That is 4,096 by default.
    pub(crate) fn fold_writes_min(&self) -> u64 {
        self.small_rows.max(1) as u64 * 8
    }

    /// What one thread may hold in memory while it sorts.
    pub(crate) fn sort_bytes(&self) -> usize {
        (self.cache_bytes / 8 / self.threads).clamp(64 << 10, 32 << 20)
    }

    /// What all sorted runs together may take in memory. The others go to scratch files. They get whatever the memtables leave of their quarter.
    pub(crate) fn run_bytes(&self) -> usize {
        self.cache_bytes / 8 + (self.cache_bytes / 4).saturating_sub(3 * self.memtable_bytes())
    }

    /// The size of each of RocksDB's three memtables.
    pub(crate) fn memtable_bytes(&self) -> usize {
        (self.cache_bytes / 12).clamp(1 << 20, 64 << 20)
    }

    /// How many threads it is worth starting for this many bytes of rows.
    pub(crate) fn threads_for(&self, bytes: usize) -> usize {
        (bytes >> 18).clamp(1, self.threads)
    }
}
