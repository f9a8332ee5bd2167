//! RocksDB, and how it is set up. Only this file, `snapshot.rs` and `wreck.rs` call it.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rocksdb::{BlockBasedIndexType, BlockBasedOptions, Cache, DB, DBCompressionType, IngestExternalFileOptions};
use rocksdb::{CompactionDecision, DBCompactionStyle, UniversalCompactOptions};
use rocksdb::{DBRecoveryMode, MergeOperands, SliceTransform, SstFileWriter, WriteBatch, WriteOptions};
use tempfile::TempPath;

use crate::folder::Folder;
use crate::health::{Health, check_room};
use crate::keys::{self, Sink};
use crate::pages::{ChangedKeys, ChangedRanges, Pages};
use crate::salvage::LIMPING;
use crate::watermark::{Level, Watermark};
use crate::{Error, Options, Result, Summary};

/// With more files than this in level 0 every read is slow, so large publishes let compaction catch up first.
const LEVEL_0_FILES_MAX: u64 = 40;
const MERGE_OPERATOR: &str = "siding.summary";
const THROTTLE_MAX: Duration = Duration::from_secs(30);

/// An open database, with the options that its files are written by, and the reason if it could be opened only for reading.
pub(crate) struct Database(DB, rocksdb::Options, Option<Error>, Pages);

pub(crate) struct Engine {
    pub(crate) db: DB,
    options: rocksdb::Options,
    /// What every write fails with, if the disk was full or failing at the start.
    pub(crate) read_only: Option<Error>,
    pub(crate) pages: Pages,
    pub(crate) health: Health,
    watermark: Mutex<Watermark>,
    /// Last, so that the folder stays locked until RocksDB has closed.
    pub(crate) folder: Folder,
}

impl Engine {
    pub(crate) fn open_database(folder: &Folder, settings: &Options) -> Result<Database> {
        let (blocks, pages) = caches(settings.cache_bytes);
        let (mut options, path) = (engine_options(settings, &blocks)?, folder.rows());
        crate::log_files::check(&path)?;
        options.set_disable_auto_compactions(folder.has(LIMPING));
        // This mode drops whatever follows a bad record in the log, and we have just seen that nothing does.
        options.set_wal_recovery_mode(DBRecoveryMode::PointInTime);
        // Naming the one column family gives us the handle that batched reads need.
        let family = || [(rocksdb::DEFAULT_COLUMN_FAMILY_NAME, options.clone())];
        let opened = DB::open_cf_with_opts(&options, &path, family()).map_err(Error::at_opening);
        let (db, read_only) = match opened.and_then(|db| folder.sync().map(|()| db)) {
            Ok(db) => (db, None),
            Err(error) if error.is_bad_disk() => {
                crate::log_files::sync(&path).map_err(|_| error.clone())?;
                let db = DB::open_cf_with_opts_for_read_only(&options, &path, family(), false);
                (db.map_err(|_| error.clone())?, Some(error))
            }
            Err(error) => return Err(error),
        };
        if db.latest_sequence_number() < Level::read(&path).sequence {
            return Err(Error::damaged("the end of the log"));
        }
        Ok(Database(db, options, read_only, pages))
    }

    pub(crate) fn new(Database(db, options, read_only, pages): Database, folder: Folder) -> Self {
        let (health, watermark) = (Health::default(), Mutex::new(Watermark::new(folder.rows())));
        if folder.has(LIMPING) {
            health.note_damage();
        }
        if let Some(error) = &read_only {
            tracing::error!(%error, hint = "free some space, or mend the disk", "serving only reads until the disk can be written");
            health.note_failed_write();
        }
        Self { db, options, read_only, pages, health, watermark, folder }
    }

    /// Converts an error of the database, and takes notice if it means damage.
    pub(crate) fn failure(&self, error: rocksdb::Error) -> Error {
        let error = Error::from(error);
        if matches!(error, Error::Damaged(_)) && !self.health.is_damaged() {
            // Either can fail on a disk that is failing, and the caller's error is the one to report.
            _ = self.folder.mark(LIMPING);
            _ = self.db.set_options(&[("disable_auto_compactions", "true")]);
            self.health.note_damage();
        }
        error
    }

    /// Makes a call that changes the database's files.
    fn change(&self, call: impl FnOnce(&DB) -> Result<(), rocksdb::Error>) -> Result<()> {
        self.read_only.clone().map_or(Ok(()), Err)?;
        call(&self.db).map_err(|error| self.failure(error)).inspect_err(|_| self.health.note_failed_write())
    }

    /// Applies `writes` atomically. They are on disk before any reader can see them.
    pub(crate) fn write(&self, writes: Writes) -> Result<()> {
        check_room(self.db.path(), writes.0.size_in_bytes() as u64)?;
        let mut options = WriteOptions::default();
        options.set_sync(true);
        let written = self.change(|db| db.write_opt(writes.0, &options));
        self.pages.note_keys(&writes.1);
        written?;
        self.raise_watermark(self.db.latest_sequence_number());
        Ok(())
    }

    /// Applies `files` atomically and durably. Where they overlap, later files win.
    pub(crate) fn ingest(&self, files: &[WrittenFile]) -> Result<()> {
        check_room(self.db.path(), 0)?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        let paths = files.iter().map(|file| file.path.to_path_buf()).collect();
        let ingested = self.change(|db| db.ingest_external_file_opts(&options, paths));
        self.pages.note_ranges(files.iter().map(|file| &file.changed));
        ingested?;
        self.raise_watermark(0);
        Ok(())
    }

    /// Writes the memtable out. Ingestion would otherwise do so with all writers stopped.
    pub(crate) fn flush(&self) -> Result<()> {
        self.change(DB::flush)
    }

    pub(crate) fn raise_watermark(&self, sequence: u64) {
        self.watermark.lock().raise(sequence);
    }

    /// The number of the last change, if it is in no table yet.
    pub(crate) fn logged_sequence(&self) -> Option<u64> {
        let changes = self.db.property_int_value("rocksdb.num-entries-active-mem-table").ok().flatten();
        (changes > Some(0)).then(|| self.db.latest_sequence_number())
    }

    /// Holds a large publish back while compaction is behind. RocksDB's own stalls are off, since they stop commits too.
    pub(crate) fn throttle(&self) -> Result<()> {
        let start = Instant::now();
        while self.db.property_int_value("rocksdb.num-files-at-level0")? > Some(LEVEL_0_FILES_MAX) {
            if start.elapsed() > THROTTLE_MAX || self.health.is_damaged() {
                break;
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    pub(crate) fn scratch(&self) -> PathBuf {
        self.folder.scratch()
    }

    pub(crate) fn sorted_file(&self) -> Result<SortedFile<'_>> {
        let path = tempfile::Builder::new().suffix(".sst").tempfile_in(self.scratch())?.into_temp_path();
        let writer = SstFileWriter::create(&self.options);
        writer.open(&path)?;
        Ok(SortedFile { writer, file: WrittenFile { path, changed: ChangedRanges::default() } })
    }
}

/// Changes for [`Engine::write`].
#[derive(Default)]
pub(crate) struct Writes(WriteBatch, ChangedKeys);

impl Sink for Writes {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.1.add(key);
        if keys::is_additive(key) { self.0.merge(key, value) } else { self.0.put(key, value) }
    }

    fn delete(&mut self, key: &[u8]) {
        self.1.add(key);
        self.0.delete(key);
    }
}

/// A file for [`Engine::ingest`]. It is deleted when this is dropped.
pub(crate) struct WrittenFile {
    path: TempPath,
    changed: ChangedRanges,
}

/// One that is still being written.
pub(crate) struct SortedFile<'a> {
    writer: SstFileWriter<'a>,
    file: WrittenFile,
}

impl SortedFile<'_> {
    /// Keys must ascend strictly. No value deletes the key.
    pub(crate) fn add(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.file.changed.add(key);
        Ok(match value {
            Some(value) if keys::is_additive(key) => self.writer.merge(key, value),
            Some(value) => self.writer.put(key, value),
            None => self.writer.delete(key),
        }?)
    }

    pub(crate) fn finish(mut self) -> Result<WrittenFile> {
        self.writer.finish()?;
        Ok(self.file)
    }
}

/// Three eighths of the memory cache, a quarter buffers writes and a quarter sorts in a publish. The rest is sync's.
///
/// Only queries load pages, so blocks have all of the caches' share until then, and give way as pages come.
fn caches(bytes: usize) -> (Cache, Pages) {
    let (both, blocks_min) = (bytes / 8 * 3, bytes / 16);
    let blocks = Cache::new_hyper_clock_cache(both, 0);
    let mut resized = blocks.clone();
    (
        blocks,
        Pages::new(both - blocks_min, move |pages| resized.set_capacity(both.saturating_sub(pages).max(blocks_min))),
    )
}

fn engine_options(settings: &Options, cache: &Cache) -> Result<rocksdb::Options> {
    let mut blocks = BlockBasedOptions::default();
    blocks.set_block_cache(cache);
    blocks.set_bloom_filter(10.0, false);
    blocks.set_whole_key_filtering(false);
    // Whole indexes and filters thrash a tablet's small cache; partitioned ones do not.
    blocks.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    blocks.set_partition_filters(true);
    blocks.set_cache_index_and_filter_blocks(true);
    blocks.set_cache_index_and_filter_blocks_with_high_priority(true);
    blocks.set_pin_top_level_index_and_filter(true);

    // Preallocation would cost each empty node 76 MB of disk. The limit on merges below, unless it is strict, is given up
    // whenever the sum is not cached, and every commit then walks all the additions before it.
    let mut options = rocksdb::Options::default()
        .get_options_from_string("allow_fallocate=false;strict_max_successive_merges=true")?;
    options.create_if_missing(true);
    options.set_block_based_table_factory(&blocks);
    options.set_compression_type(DBCompressionType::Snappy);
    options.set_write_buffer_size((settings.cache_bytes / 12).clamp(1 << 20, 64 << 20));
    options.set_max_write_buffer_number(3);
    options.set_prefix_extractor(SliceTransform::create("siding.filtered", keys::filtered_part, None));
    options.set_memtable_prefix_bloom_ratio(0.02);
    options.set_max_background_jobs(settings.threads.clamp(2, 8) as i32);
    options.set_max_file_opening_threads(settings.threads.min(4) as i32);
    options.set_bytes_per_sync(1 << 20);

    // Every publish scatters index entries over the whole key space, so levelled compaction would rewrite a whole level for
    // each few. Merging runs of similar size rewrites far less.
    let mut tiers = UniversalCompactOptions::default();
    tiers.set_size_ratio(20);
    tiers.set_max_size_amplification_percent(100);
    options.set_compaction_style(DBCompactionStyle::Universal);
    options.set_universal_compaction_options(&tiers);
    options.set_level_zero_file_num_compaction_trigger(8);
    options.set_max_subcompactions((settings.threads / 2).clamp(1, 4) as u32);

    options.set_level_zero_slowdown_writes_trigger(1 << 20);
    options.set_level_zero_stop_writes_trigger(1 << 20);
    options.set_soft_pending_compaction_bytes_limit(0);
    options.set_hard_pending_compaction_bytes_limit(0);
    options.set_avoid_unnecessary_blocking_io(true);
    options.add_compact_on_deletion_collector_factory(10_000, 9_000, 0.0);

    options.set_merge_operator_associative(MERGE_OPERATOR, add_summaries);
    options.set_compaction_filter("siding.void", drop_void_summaries);
    // Every commit adds to its scope's top summary; without a limit, reading that would add up all of them.
    options.set_max_successive_merges(32);

    options.set_log_level(rocksdb::LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    Ok(options)
}

/// For looking into a database that may be damaged.
pub(crate) fn reading_options() -> rocksdb::Options {
    let mut options = rocksdb::Options::default();
    options.set_merge_operator_associative(MERGE_OPERATOR, add_summaries);
    options.set_wal_recovery_mode(DBRecoveryMode::SkipAnyCorruptedRecord);
    options.set_paranoid_checks(false);
    options
}

/// A bucket whose items have all been overwritten or deleted would otherwise leave its key behind for ever.
fn drop_void_summaries(_level: u32, key: &[u8], value: &[u8]) -> CompactionDecision {
    let is_void = keys::is_additive(key) && value == Summary::EMPTY.encode();
    if is_void { CompactionDecision::Remove } else { CompactionDecision::Keep }
}

fn add_summaries(_key: &[u8], stored: Option<&[u8]>, operands: &MergeOperands) -> Option<Vec<u8>> {
    let total: Result<Summary> = stored.into_iter().chain(operands).map(Summary::decode).sum();
    total.ok().map(|total| total.encode().to_vec())
}
