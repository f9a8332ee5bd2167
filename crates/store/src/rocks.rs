//! RocksDB: its tuning, the WAL, compaction and the data directory.

pub(crate) mod collected_places;
mod compact_files;
mod compaction_steps;
pub(crate) mod data_directory;
pub(crate) mod deferred_compaction;
pub(crate) mod engine;
pub(crate) mod errors;
pub(crate) mod file_list;
pub(crate) mod full_compaction;
pub(crate) mod health;
pub(crate) mod log_files;
pub(crate) mod loose_filter;
pub(crate) mod own_heads;
pub(crate) mod packed;
pub(crate) mod parking;
mod set_aside;
mod side_sync;
pub(crate) mod table_file;
pub(crate) mod tuning;
mod wal_padding;
pub(crate) mod watermark;
mod write_copies;
