//! RocksDB. Only this file and `read/snapshot.rs` call it, and `rocks/tuning.rs` sets it up.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rocksdb::{
    DB, DBRecoveryMode, IngestExternalFileOptions, SstFileWriter, WriteBatch, WriteOptions,
};
use siding_blobs::Blobs;
use siding_crdt::Fingerprint;
use siding_disk::{Error, Result, check_scratch_room, disk_size};
use tempfile::TempPath;

use crate::cache::{ChangedKeys, ChangedRanges, Pages};
use crate::keys::{self, Sink};
use crate::options::Options;
use crate::packs::MARKER;
use crate::packs::backlog::{Backlog, LooseWrites};
use crate::rocks::collected_places::CollectionNote;
use crate::rocks::data_directory::{Folder, LIMPING};
use crate::rocks::errors::{at_opening, from_rocksdb};
use crate::rocks::file_list::end_of_new_files;
use crate::rocks::health::{
    Health, bytes_in, check_room, check_room_to_flush, room_for, table_bytes,
};
use crate::rocks::log_files::logs;
use crate::rocks::loose_filter::{LooseChanges, LooseFilters};
use crate::rocks::own_heads::OwnHeads;
use crate::rocks::packed::Shape;
use crate::rocks::parking::Parking;
use crate::rocks::slow_syncs::SlowSyncs;
use crate::rocks::table_file::{Gap, TableFile};
use crate::rocks::tuning::{
    Metadata, Pace, Room, caches, engine_options, file_bytes_for, table_options,
};
use crate::rocks::wal_padding::{END_OF_WRITE, WalPadding};
use crate::rocks::watermark::{Level, Watermark, last_copy};
use crate::segments;
use crate::segments::failed::FailedFiles;
use crate::segments::file::{Moment, REWRITTEN, SegmentFolder};
use crate::segments::list::{Layers, Segment, Swap};
use crate::segments::replaced::ReplacedSegments;
use crate::segments::rewrite::Passes;
use crate::size::Size;

/// With more files than this in level 0 every read is slow, so large publishes let compaction catch up first.
const LEVEL_0_FILES_MAX: u64 = 40;
/// A medium commit allows this many more, so that the files of a merge do not make it wait.
const MEDIUM_EXTRA_FILES: u64 = 32;
const THROTTLE_MAX: Duration = Duration::from_secs(30);
/// A medium commit is only slowed, since the files may be a merge's and their compaction take minutes.
const MEDIUM_THROTTLE_MAX: Duration = Duration::from_millis(200);
/// If no compaction has run for this long although files are piling up, none can.
const IDLE_COMPACTION_MAX: Duration = Duration::from_millis(100);
/// How long a write that is on disk waits for room for its watermark, before it is answered as one that may or may not be there.
const WATERMARK_PATIENCE: Duration = Duration::from_secs(10);
/// The disk's room is looked at once in this many writes to the log.
const ROOM_LOOK_INTERVAL: u64 = 64;
/// See [`Engine::flush_ahead`].
const FLUSHES_AHEAD_MAX: usize = 3;

/// An open database.
pub(crate) struct Database {
    db: DB,
    file_options: FileOptions,
    /// The reason, if it could be opened only for reading.
    read_only: Option<Error>,
    pages: Pages,
    segment_folder: Arc<SegmentFolder>,
    layers: Layers,
    /// How many writes its WAL has ever had.
    logged_writes: u64,
    room: Room,
    compacts: bool,
    is_cramped: bool,
    cache_bytes: usize,
}

/// What sorted files are written by, for each kind of [`Metadata`].
struct FileOptions {
    partitioned: rocksdb::Options,
    resident: rocksdb::Options,
}

pub(crate) struct Engine {
    pub(crate) db: DB,
    file_options: FileOptions,
    /// What every write fails with, if the disk was full or failing at the start.
    pub(crate) read_only: Option<Error>,
    pub(crate) cache_bytes: usize,
    pub(crate) pages: Pages,
    pub(crate) segment_folder: Arc<SegmentFolder>,
    /// As the database lists them now. They change only under the commit lock.
    layers: Mutex<Arc<Layers>>,
    failed_files: FailedFiles,
    pub(crate) replaced_segments: ReplacedSegments,
    /// When the last layer came that was no fold.
    pub(crate) last_layer_at: Mutex<Option<Instant>>,
    /// Locked throughout a step of a rewrite, and before the commit lock.
    pub(crate) passes: Mutex<Passes>,
    /// Held by the thread that has [reserved](Passes::reserve_all) a pass, and taken before `passes`.
    pub(crate) whole_pass: Mutex<()>,
    pub(crate) parking: Parking,
    pub(crate) backlog: Backlog,
    pub(crate) loose_filters: LooseFilters,
    pub(crate) health: Health,
    /// How often damage has been met in this run. It is locked while the database begins or ceases to limp.
    findings: Mutex<u64>,
    /// Whether compaction has been off since the start, for damage that was found earlier.
    pub(crate) started_limping: bool,
    pub(crate) blobs: Arc<Blobs>,
    /// It is locked after `watermark`.
    pub(crate) own_heads: Mutex<OwnHeads>,
    pub(crate) collection_note: Mutex<CollectionNote>,
    watermark: Mutex<Watermark>,
    /// What every write fails with, once one is in the database and not in the watermark.
    unconfirmed: OnceLock<Error>,
    wal_padding: Mutex<WalPadding>,
    pub(crate) slow_syncs: SlowSyncs,
    /// How many writes the log has ever had. It changes only while `wal_padding` is locked.
    logged_writes: AtomicU64,
    /// See [`Options::compacts`].
    compacts: bool,
    /// See [`Room::is_cramped`]. It changes only while `pace` is locked.
    is_cramped: AtomicBool,
    /// The size of the database at the last look, without the files that were about to go.
    pub(crate) lasting_bytes: AtomicU64,
    /// How large compaction has been told to make its files.
    file_bytes: AtomicU64,
    /// How many files compaction is waiting for, while it is deferred.
    files_put_off: AtomicU64,
    /// The most that it has waited for, until it has caught up with those.
    files_tolerated: AtomicU64,
    /// It is locked before `findings`.
    pace: Mutex<Pace>,
    /// Whether RocksDB has refused the last change of its options.
    is_pace_overdue: AtomicBool,
    /// Held throughout a step of `compaction_steps.rs`.
    pub(super) compaction_step: Mutex<()>,
    /// Held while everything is compacted (`full_compaction.rs`).
    pub(super) full_compaction: Mutex<()>,
    /// Last, so that the folder stays locked until RocksDB has closed.
    pub(crate) folder: Folder,
}

impl Engine {
    pub(crate) fn open_database(folder: &Folder, settings: &Options) -> Result<Database> {
        let (blocks, pages) = caches(settings.cache_bytes);
        let (mut options, path) = (engine_options(settings, &blocks)?, folder.rows());
        crate::rocks::log_files::check(&path)?;
        crate::rocks::file_list::drop_failed_ingestion(&path)?;
        let room = room_for(&path);
        options.set_target_file_size_base(file_bytes_for(room.used));
        let is_cramped = room.is_cramped(table_bytes(&path), false);
        let is_off = folder.has(LIMPING) || folder.is_twin() || !settings.compacts;
        options.set_disable_auto_compactions(is_off || is_cramped);
        // This mode drops whatever follows a bad record in the log, and we have just seen that nothing does.
        options.set_wal_recovery_mode(DBRecoveryMode::PointInTime);
        // Naming the one column family gives us the handle that batched reads need.
        let family = || [(rocksdb::DEFAULT_COLUMN_FAMILY_NAME, options.clone())];
        // Opening turns the logs into a table. If the count cannot be read, only they can tell a salvage of their gap.
        if crate::rocks::file_list::may_lack_a_log(&path)? {
            let db = DB::open_cf_with_opts_for_read_only(&options, &path, family(), false);
            count_logged_writes(&db.map_err(at_opening)?)?;
        }
        let opened = DB::open_cf_with_opts(&options, &path, family()).map_err(at_opening);
        let complete = |db: DB| {
            folder.sync()?;
            apply_last_copy(&db)?;
            Ok(db)
        };
        let (db, read_only) = match opened.and_then(complete) {
            Ok(db) => (db, None),
            Err(error) if error.is_bad_disk() => {
                crate::rocks::log_files::sync(&path).map_err(|_| error.clone())?;
                let db = DB::open_cf_with_opts_for_read_only(&options, &path, family(), false);
                (db.map_err(|_| error.clone())?, Some(error))
            }
            Err(error) => return Err(error),
        };
        let logged_writes = count_logged_writes(&db)?;
        if logged_writes < Level::read(&path).writes {
            return Err(Error::damaged("the end of the log"));
        }
        let segment_folder = SegmentFolder::open(&path)?;
        let layers = open_segments(&db, &segment_folder)?;
        if read_only.is_some() {
            // They may be what has filled the disk. But the log may yet be given its last write, and that may list some.
            let unlogged = last_copy(&path).filter(|copy| copy.number > logged_writes);
            let bytes = unlogged.map_or_else(Vec::new, |copy| copy.bytes);
            let may_be_listed = |number| {
                let key = keys::segment(number);
                bytes.windows(key.len()).any(|it| it == key)
            };
            // A disk that is failing can still be read.
            _ = segment_folder.remove_unlisted(may_be_listed);
        } else {
            segment_folder.remove_unlisted(|_| false)?;
            // A power cut may have undone a renaming, and a salvage with no list would pass over that file.
            for segment in layers.segments() {
                _ = segment.file().name_after(REWRITTEN);
            }
        }
        let mut resident = options.clone();
        resident.set_block_based_table_factory(&table_options(&blocks, Metadata::Resident));
        let file_options = FileOptions {
            partitioned: options,
            resident,
        };
        Ok(Database {
            db,
            file_options,
            read_only,
            pages,
            segment_folder,
            layers,
            logged_writes,
            room,
            compacts: settings.compacts,
            is_cramped,
            cache_bytes: settings.cache_bytes,
        })
    }

    /// Reads one key of a database that may be of any format, and leaves it fit for the release that wrote it.
    pub(crate) fn peek(folder: &Folder, settings: &Options, key: &[u8]) -> Result<Option<Vec<u8>>> {
        crate::rocks::log_files::check(&folder.rows())?;
        let options = engine_options(settings, &caches(settings.cache_bytes).0)?;
        let db = DB::open_for_read_only(&options, folder.rows(), false).map_err(at_opening)?;
        db.get(key).map_err(from_rocksdb)
    }

    pub(crate) fn new(database: Database, folder: Folder) -> Self {
        let Database {
            db,
            file_options,
            read_only,
            pages,
            segment_folder,
            layers,
            logged_writes,
            room,
            compacts,
            is_cramped,
            cache_bytes,
        } = database;
        let (health, watermark) = (Health::default(), Mutex::new(Watermark::new(folder.rows())));
        let started_limping = folder.has(LIMPING);
        if started_limping {
            health.note_damage();
        }
        if let Some(error) = &read_only {
            tracing::error!(%error, hint = "free some space, or mend the disk", "serving only reads until the disk can be written");
            health.note_failed_write();
        }
        let (wal_padding, files_put_off) = Default::default();
        Self {
            db,
            file_options,
            read_only,
            cache_bytes,
            pages,
            segment_folder,
            layers: Mutex::new(Arc::new(layers)),
            failed_files: FailedFiles::default(),
            replaced_segments: ReplacedSegments::default(),
            last_layer_at: Mutex::default(),
            passes: Mutex::default(),
            whole_pass: Mutex::default(),
            parking: Parking::default(),
            backlog: Backlog::default(),
            loose_filters: LooseFilters::default(),
            health,
            findings: Mutex::new(0),
            started_limping,
            blobs: Arc::new(Blobs::open(folder.blobs(), folder.scratch())),
            own_heads: Mutex::default(),
            collection_note: Mutex::default(),
            watermark,
            unconfirmed: OnceLock::new(),
            wal_padding,
            slow_syncs: SlowSyncs::default(),
            logged_writes: AtomicU64::new(logged_writes),
            compacts,
            is_cramped: AtomicBool::new(is_cramped),
            lasting_bytes: AtomicU64::new(room.used),
            file_bytes: AtomicU64::new(file_bytes_for(room.used)),
            files_put_off,
            files_tolerated: AtomicU64::new(0),
            pace: Mutex::default(),
            is_pace_overdue: AtomicBool::new(false),
            compaction_step: Mutex::default(),
            full_compaction: Mutex::default(),
            folder,
        }
    }

    /// Converts an error of the database, and takes notice if it means damage.
    pub(crate) fn failure(&self, error: rocksdb::Error) -> Error {
        self.note(from_rocksdb(error))
    }

    /// Takes notice if `error` means damage, and hands it back.
    pub(crate) fn note(&self, error: Error) -> Error {
        if !matches!(error, Error::Damaged(_)) {
            return error;
        }
        let mut findings = self.findings.lock();
        *findings += 1;
        if !self.health.is_damaged() {
            // Either can fail on a disk that is failing, and the caller's error is the one to report.
            _ = self.folder.mark(LIMPING);
            _ = self.db.set_options(&[("disable_auto_compactions", "true")]);
            self.health.note_damage();
        }
        error
    }

    /// Takes back a finding of damage if every table is sound now, and `read_through` succeeds. Tells whether it did.
    pub(crate) fn recheck(&self, read_through: impl FnOnce() -> Result<()>) -> Result<bool> {
        let findings_before = *self.findings.lock();
        match read_through() {
            Err(Error::Damaged(_)) => return Ok(false),
            read => read?,
        }
        // That may have read from the cache, and has passed over old values, which a compaction would not.
        for file in self.db.live_files().map_err(from_rocksdb)? {
            let path = self.folder.rows().join(file.name.trim_start_matches('/'));
            if !TableFile::open(&path, &Gap::everything())?.gaps.is_empty() {
                return Ok(false);
            }
        }
        let findings = self.findings.lock();
        if *findings != findings_before {
            return Ok(false);
        }
        self.folder.unmark(LIMPING)?;
        self.health.forget_damage();
        drop(findings);
        self.apply_pace(*self.pace.lock());
        Ok(true)
    }

    pub(crate) fn check_writable(&self) -> Result<()> {
        let refusal = self.read_only.as_ref().or(self.unconfirmed.get());
        refusal.cloned().map_or(Ok(()), Err)
    }

    fn prepare_to_write(&self) -> Result<()> {
        self.check_writable()?;
        let disowned = self.failed_files.disown(&self.segment_folder);
        disowned.inspect_err(|_| self.health.note_failed_write())
    }

    /// Whether the database has a change that no snapshot shows, and of which the layers and the facts know nothing.
    /// No further snapshot may be made then, since it would pair that change's keys with the state before it.
    pub(crate) fn is_ahead_of_snapshots(&self) -> bool {
        self.unconfirmed.get().is_some()
    }

    /// Makes a call that changes the database's files.
    fn change(&self, call: impl FnOnce(&DB) -> Result<(), rocksdb::Error>) -> Result<()> {
        self.check_writable()?;
        call(&self.db)
            .map_err(|error| self.failure(error))
            .inspect_err(|_| self.health.note_failed_write())
    }

    /// Has `raise` put the change that was just made into the watermark.
    ///
    /// If that fails, the change is in the database and no snapshot has it. Any later change would be built on the last
    /// snapshot, and show this one by accident. So none is taken until the store is opened again, as after a failed fsync of the log.
    fn confirm(
        &self,
        mut raise: impl FnMut(&mut Watermark, &mut OwnHeads) -> io::Result<()>,
    ) -> Result<()> {
        let began = Instant::now();
        loop {
            let raised = raise(&mut self.watermark.lock(), &mut self.own_heads.lock());
            let Err(error) = raised else {
                return Ok(());
            };
            let reason = format!("rows/WATERMARK cannot be written: {error}");
            // On some file systems even an overwrite needs room. It is too late for `DiskFull`, which says that nothing was written.
            if matches!(error.into(), Error::DiskFull) && began.elapsed() < WATERMARK_PATIENCE {
                std::thread::sleep(Duration::from_millis(20));
                continue;
            }
            let error = self.unconfirmed.get_or_init(|| Error::Io(reason));
            self.health.note_failed_write();
            return Err(error.clone());
        }
    }

    /// Applies `writes` atomically. They are on disk before any reader can see them.
    pub(crate) fn write(&self, mut writes: Writes) -> Result<()> {
        writes.close_buckets();
        check_room(self.db.path(), writes.batch.size_in_bytes() as u64)?;
        self.prepare_to_write()?;
        let mut wal_padding = self.wal_padding.lock();
        let number = self.logged_writes.load(Ordering::Relaxed) + 1;
        writes.count_as(number);
        assert!(writes.batch.data().ends_with(END_OF_WRITE));
        let bytes = writes.batch.size_in_bytes();
        let copying = self
            .watermark
            .lock()
            .copy_write(number, writes.batch.data());
        wal_padding.prepare(self.db.path(), bytes);
        let began = Instant::now();
        let written = self.change(|db| db.write_opt(writes.batch, &synced()));
        self.slow_syncs.note(bytes, began.elapsed());
        self.pages.note_keys(&writes.changed);
        self.loose_filters.note(&writes.filtered);
        let mut copied = copying.map(|sync| sync?.finish());
        if written.is_err() && copied.is_some() {
            self.confirm(|watermark, _| watermark.withdraw_copy())?;
        }
        written?;
        self.failed_files.discard();
        self.backlog.add(&writes.loose);
        self.logged_writes.store(number, Ordering::Relaxed);
        self.confirm(|watermark, note| {
            // A copy that has found the disk full counts only as the first try.
            if let Some(outcome) = copied.take() {
                outcome?;
                watermark.raise(number, note);
            } else {
                watermark.confirm_write(number, note)?;
                watermark.make_room(bytes, note);
            }
            Ok(())
        })?;
        if number.is_multiple_of(ROOM_LOOK_INTERVAL) {
            self.look_at_room();
        }
        Ok(())
    }

    /// The size that segments are cut at. A rewrite needs room for a few, so a small disk has small ones.
    pub(crate) fn segment_bytes(&self, options: &Options) -> u64 {
        let disk = disk_size(self.folder.path());
        let fitting = disk.map_or(u64::MAX, |(_, total)| (total / 128).max(1 << 20));
        options.segment_bytes().min(fitting)
    }

    pub(crate) fn layers(&self) -> Arc<Layers> {
        self.layers.lock().clone()
    }

    /// Has `write` store the keys of `swap`, and then takes that in. The caller holds the commit lock, and has synced the files.
    pub(crate) fn swap_segments(
        &self,
        swap: &Swap,
        write: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        if swap.added.is_empty() && swap.removed.is_empty() {
            return write();
        }
        self.check_writable()?;
        let layers = Arc::new(self.layers().after(swap));
        let is_rewrite =
            !swap.removed.is_empty() || swap.added.iter().any(|it| it.listing.is_trimmed);
        let moment = if is_rewrite {
            REWRITTEN
        } else {
            Moment {
                sequence: self.db.latest_sequence_number(),
                writes: self.logged_writes.load(Ordering::Relaxed),
            }
        };
        let files = swap.added.iter().map(Segment::file);
        let new = Vec::from_iter(files.filter(|it| !it.is_kept()).cloned());
        let named = new.iter().try_for_each(|file| file.name_after(moment));
        if let Err(error) = named.and_then(|()| write()) {
            self.failed_files.add(new, &error);
            return Err(error);
        }
        for file in new {
            file.set_kept(true);
        }
        for segment in &swap.removed {
            segment.file().set_kept(false);
        }
        *self.layers.lock() = layers;
        Ok(())
    }

    /// Applies `files` atomically and durably. Where they overlap, later files win. The caller holds the commit lock.
    pub(crate) fn ingest(&self, files: &[WrittenFile]) -> Result<()> {
        check_room(self.db.path(), 0)?;
        self.prepare_to_write()?;
        // RocksDB would flush too, but only after it has numbered the files. This way their numbers give a salvage their order.
        self.flush()?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        let paths = files.iter().map(|file| file.path.to_path_buf()).collect();
        // A compaction may begin at once, and keeps the size of file that it began with.
        let mut room = room_for(self.db.path());
        let added = bytes_in(files.iter().map(|file| file.path.to_path_buf()));
        room.used += added;
        self.fit_compaction_to(room, added);
        // Every flush and ingestion has ended by now, and has synced the list as far as its own edit.
        self.watermark
            .lock()
            .begin_ingestion(&mut self.own_heads.lock(), end_of_new_files);
        let ingest = || self.change(|db| db.ingest_external_file_opts(&options, paths));
        let ingested = self.sync_new_log_during(ingest);
        self.pages
            .note_ranges(files.iter().map(|file| &file.changed));
        for file in files {
            self.loose_filters.note(&file.filtered);
        }
        ingested?;
        self.failed_files.discard();
        for file in files {
            self.backlog.add(&file.loose);
        }
        self.confirm(|watermark, note| watermark.confirm_ingestion(note, end_of_new_files))?;
        self.look_at_room();
        Ok(())
    }

    /// The first write to a new log must also sync the directory. On a slow disk this has that done during `work`.
    fn sync_new_log_during<T>(&self, work: impl FnOnce() -> T) -> T {
        std::thread::scope(|scope| {
            if self.slow_syncs.are_usual() {
                // If this fails, RocksDB has the next write try again, or refuses it.
                let thread = std::thread::Builder::new().name("fsync".into());
                _ = thread.spawn_scoped(scope, || self.db.flush_wal(true));
            }
            work()
        })
    }

    /// Flushes before an ingestion takes the commit lock. One write that comes meanwhile means another flush under that lock. So
    /// on a slow disk it tries again, unless writes leave no gaps.
    pub(crate) fn flush_ahead(&self) -> Result<()> {
        for _ in 0..FLUSHES_AHEAD_MAX {
            let before = self.logged_writes.load(Ordering::Relaxed);
            self.flush()?;
            let has_gaps = self.logged_writes.load(Ordering::Relaxed) <= before + 2;
            if !(self.slow_syncs.are_usual() && has_gaps && self.logged_sequence().is_some()) {
                break;
            }
        }
        Ok(())
    }

    /// Writes the memtable out. Ingestion would otherwise do so with all writers stopped.
    pub(crate) fn flush(&self) -> Result<()> {
        check_room_to_flush(self.db.path())?;
        self.change(DB::flush)?;
        *self.wal_padding.lock() = WalPadding::default();
        Ok(())
    }

    /// Does `work` during a flush, so that their fsyncs overlap.
    pub(crate) fn flush_during<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        if self.logged_sequence().is_none() {
            return work();
        }
        std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().name("flush".into());
            let flush = thread.spawn_scoped(scope, || self.flush());
            let done = work();
            match flush {
                Ok(flush) => flush.join().expect("a flush does not panic")?,
                Err(_) => self.flush()?,
            }
            done
        })
    }

    pub(crate) fn level(&self) -> Level {
        self.watermark.lock().level()
    }

    pub(crate) fn raise_watermark(&self) {
        let writes = self.logged_writes.load(Ordering::Relaxed);
        self.watermark
            .lock()
            .raise(writes, &mut self.own_heads.lock());
    }

    /// The number of the last change, if it is in no table yet.
    pub(crate) fn logged_sequence(&self) -> Option<u64> {
        let changes = self
            .db
            .property_int_value("rocksdb.num-entries-active-mem-table")
            .ok()
            .flatten();
        (changes > Some(0)).then(|| self.db.latest_sequence_number())
    }

    /// Says so if the disk has become too small, and has compaction make do with it.
    /// It also lets go of the files that idle readers keep.
    pub(crate) fn look_at_room(&self) {
        self.parking.close_all();
        let room = room_for(self.db.path());
        if self.health.note_room(room) {
            tracing::warn!(
                database_mb = room.used >> 20,
                free_mb = room.free >> 20,
                hint = "give the disk room for four times the folder",
                "the disk is short of room, so compaction may be slow or stop, and a new copy may not fit if one is ever needed"
            );
        }
        // This leaves out the output of a running compaction, which goes on to replace its inputs.
        let segments: u64 = self.layers().segments().map(|it| it.listing.bytes).sum();
        let lasting = self.table_bytes() + segments + bytes_in(logs(self.db.path()));
        (self.lasting_bytes).store(room.used.min(lasting), Ordering::Relaxed);
        self.fit_compaction_to(room, 0);
    }

    fn table_bytes(&self) -> u64 {
        self.number("rocksdb.live-sst-files-size")
    }

    /// Has compaction make larger files, if the database has grown into them, and go in steps while the disk is cramped.
    /// So many bytes of tables are about to be `added`.
    fn fit_compaction_to(&self, room: Room, added: u64) {
        if self.read_only.is_some() {
            return;
        }
        self.fit_files_to(room.used);
        // Whoever has the lock is waiting for the disk, and a commit should not. There will be another look.
        let Some(pace) = self.pace.try_lock() else {
            return;
        };
        let is_cramped = room.is_cramped(self.table_bytes() + added, self.is_cramped());
        let is_news = self.is_cramped.swap(is_cramped, Ordering::Relaxed) != is_cramped;
        if is_news {
            let way = if is_cramped { "in steps" } else { "by tiers" };
            tracing::info!(free_mb = room.free >> 20, "compaction now goes {way}");
        }
        if is_news || self.is_pace_overdue.load(Ordering::Relaxed) {
            self.apply_pace(*pace);
        }
    }

    fn fit_files_to(&self, used: u64) {
        let bytes = file_bytes_for(used);
        if self.file_bytes.fetch_max(bytes, Ordering::Relaxed) < bytes {
            // This fails only on a bad disk.
            _ = self
                .db
                .set_options(&[("target_file_size_base", &bytes.to_string())]);
        }
    }

    /// Takes in that `files` will soon be ingested. If that changes an option, its fsyncs are then not made under the commit lock.
    pub(crate) fn expect_files(&self, files: &[WrittenFile]) {
        if self.read_only.is_none() {
            let added = bytes_in(files.iter().map(|file| file.path.to_path_buf()));
            self.fit_files_to(room_for(self.db.path()).used + added);
        }
    }

    /// Whether compaction goes in steps (`compaction_steps.rs`).
    pub(crate) fn is_cramped(&self) -> bool {
        self.is_cramped.load(Ordering::Relaxed)
    }

    pub(super) fn may_compact(&self) -> bool {
        self.compacts && !self.health.is_damaged() && !self.folder.is_twin()
    }

    pub(crate) fn set_pace(&self, pace: Pace) {
        let mut current = self.pace.lock();
        *current = pace;
        self.files_put_off
            .store(pace.files_put_off(), Ordering::Relaxed);
        self.files_tolerated
            .fetch_max(pace.files_put_off(), Ordering::Relaxed);
        self.apply_pace(pace);
    }

    /// The caller has locked the pace.
    fn apply_pace(&self, pace: Pace) {
        let options = pace.options();
        let mut options = Vec::from_iter(options.iter().map(|(name, value)| (*name, &value[..])));
        // Damage keeps compaction off too, and none may be found between the look and the call.
        let _findings = self.findings.lock();
        let is_off = matches!(pace, Pace::Held { .. }) || self.is_cramped() || !self.may_compact();
        options.push((
            "disable_auto_compactions",
            if is_off { "true" } else { "false" },
        ));
        // This fails only on a bad disk, where compaction cannot run anyway. A later look at the room tries again.
        let has_failed = self.db.set_options(&options).is_err();
        self.is_pace_overdue.store(has_failed, Ordering::Relaxed);
    }

    /// Whether files are piling up, or being compacted. Reads are slower until that is over.
    pub(crate) fn is_compaction_behind(&self) -> bool {
        self.is_compaction_deferred() || self.is_compacting()
    }

    pub(crate) fn is_compaction_deferred(&self) -> bool {
        self.files_put_off() > 0
    }

    pub(super) fn files_put_off(&self) -> u64 {
        self.files_put_off.load(Ordering::Relaxed)
    }

    pub(crate) fn is_compacting(&self) -> bool {
        self.is_merging_tiers() || self.compaction_step.is_locked()
    }

    /// Whether a compaction of RocksDB's own choice is running.
    pub(super) fn is_merging_tiers(&self) -> bool {
        self.number("rocksdb.num-running-compactions") > 0
    }

    pub(crate) fn level_0_files(&self) -> u64 {
        self.number("rocksdb.num-files-at-level0")
    }

    fn number(&self, property: &str) -> u64 {
        let value = self.db.property_int_value(property);
        value.ok().flatten().unwrap_or(0)
    }

    /// A burst's files are allowed for until they are compacted, so that a latecomer does not wait for that.
    pub(crate) fn level_0_files_max(&self) -> u64 {
        let put_off = self.files_put_off.load(Ordering::Relaxed);
        if self.level_0_files() <= LEVEL_0_FILES_MAX / 2 {
            self.files_tolerated.store(put_off, Ordering::Relaxed);
        }
        LEVEL_0_FILES_MAX + 2 * put_off.max(self.files_tolerated.load(Ordering::Relaxed))
    }

    /// Holds a publish back while compaction is behind. RocksDB's own stalls are off, since they stop small commits too.
    pub(crate) fn throttle(&self, size: Size) {
        self.help_compaction();
        let start = Instant::now();
        let mut files_max = self.level_0_files_max();
        let (mut longest, mut compacting_at) = (THROTTLE_MAX, start);
        if size == Size::Medium {
            files_max += MEDIUM_EXTRA_FILES;
            longest = MEDIUM_THROTTLE_MAX;
        }
        while self.level_0_files() > files_max {
            if self.is_compacting() {
                compacting_at = Instant::now();
            }
            let is_hopeless =
                compacting_at.elapsed() > IDLE_COMPACTION_MAX || self.health.is_damaged();
            if start.elapsed() > longest || is_hopeless {
                break;
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Whether more files would be far from making [`Self::throttle`] wait, with no burst of merges on.
    pub(crate) fn has_room_for_files(&self) -> Result<bool> {
        let files = self
            .db
            .property_int_value("rocksdb.num-files-at-level0")
            .map_err(from_rocksdb)?;
        Ok(!self.is_compaction_deferred() && files <= Some(LEVEL_0_FILES_MAX / 2))
    }

    pub(crate) fn scratch(&self) -> PathBuf {
        self.folder.scratch()
    }

    pub(crate) fn sorted_file(&self, metadata: Metadata) -> Result<SortedFile<'_>> {
        let path = tempfile::Builder::new()
            .suffix(".sst")
            .tempfile_in(self.scratch())?
            .into_temp_path();
        let writer = SstFileWriter::create(match metadata {
            Metadata::Partitioned => &self.file_options.partitioned,
            Metadata::Resident => &self.file_options.resident,
        });
        writer.open(&path).map_err(from_rocksdb)?;
        Ok(SortedFile {
            writer,
            added: 0,
            bucket: Vec::new(),
            operand: Vec::new(),
            file: WrittenFile {
                path,
                changed: ChangedRanges::default(),
                loose: LooseWrites::default(),
                filtered: LooseChanges::default(),
            },
        })
    }
}

impl Drop for Engine {
    /// A compaction can end after the last write. A salvage would have to list a loss if its edit were damaged, and not in
    /// the spare list.
    fn drop(&mut self) {
        self.db.cancel_all_background_work(true);
        // The list may end with an ingestion that failed (see `drop_failed_ingestion`).
        if !self.health.has_write_failed() && self.watermark.get_mut().is_behind_list() {
            self.raise_watermark();
            self.own_heads.get_mut().close_again();
        }
    }
}

/// Changes for [`Engine::write`].
#[derive(Default)]
pub(crate) struct Writes {
    batch: WriteBatch,
    changed: ChangedKeys,
    loose: LooseWrites,
    filtered: LooseChanges,
    /// Given if it is known what the batch will be applied to.
    layers: Option<Arc<Layers>>,
    /// The entries for each bucket of a packed space, in the order in which they were written.
    buckets: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Writes {
    /// For the holder of the commit lock. Knowing the `layers` spares most markers.
    pub(crate) fn above(layers: &Arc<Layers>) -> Self {
        Self {
            layers: Some(layers.clone()),
            ..Self::default()
        }
    }

    /// Keeps the cache from hearing of the keys so far, which change nothing that it shows.
    pub(crate) fn spare_pages(&mut self) {
        self.changed = ChangedKeys::default();
    }

    /// Deletes `key` even if that brings a row of a segment to light.
    pub(crate) fn delete_key(&mut self, key: &[u8]) {
        self.changed.add(key);
        self.filtered.delete(key);
        match Shape::of(key) {
            Some(shape) => self.change_bucket(shape, key, None),
            None => self.batch.delete(key),
        }
    }

    fn change_bucket(&mut self, shape: Shape, key: &[u8], value: Option<&[u8]>) {
        let operand = self
            .buckets
            .entry(shape.bucket_of(key).to_vec())
            .or_default();
        shape.push_entry(operand, key, value);
    }

    /// Adds one merge operand for each bucket that has changed.
    fn close_buckets(&mut self) {
        for (bucket, entries) in std::mem::take(&mut self.buckets) {
            let shape = Shape::of(&bucket).expect("a bucket is in a packed space");
            let operand = shape.merge([&entries[..]].into_iter(), true);
            self.batch
                .merge(bucket, operand.expect("the entries are whole"));
        }
    }

    /// Makes this the write to the log that is numbered `number`. See [`count_logged_writes`].
    fn count_as(&mut self, number: u64) {
        let counting = |count| {
            Fingerprint {
                count,
                ..Fingerprint::EMPTY
            }
            .encode()
        };
        self.batch.merge(keys::WRITES_ADDED_UP, counting(1));
        self.batch.put(keys::WRITES_STATED, counting(number));
        self.batch.put_log_data(END_OF_WRITE);
    }
}

/// Opens the segments that `db` lists.
fn open_segments(db: &DB, folder: &Arc<SegmentFolder>) -> Result<Layers> {
    let mut options = rocksdb::ReadOptions::default();
    options.set_iterate_range([keys::SEGMENT]..[keys::SEGMENT + 1]);
    options.set_total_order_seek(true);
    let mut segments = Vec::new();
    for entry in db.iterator_opt(rocksdb::IteratorMode::Start, options) {
        let (key, value) = entry.map_err(from_rocksdb)?;
        let segment = Segment::open(folder, &key, &value)?;
        segment.file().check_length(segment.listing.bytes)?;
        segments.push(segment);
    }
    Ok(Layers::new(segments))
}

/// Gives the log its last write, if that has reached only the watermark.
fn apply_last_copy(db: &DB) -> Result<()> {
    let logged = count_logged_writes(db)?;
    let Some(copy) = last_copy(db.path()).filter(|copy| copy.number > logged) else {
        return Ok(());
    };
    // A log that has lost what it is known to have had may have lost more than its end.
    if copy.number > logged + 1 || logged < Level::read(db.path()).writes {
        return Err(Error::damaged("the end of the log"));
    }
    let written = db.write_opt(WriteBatch::from_data(&copy.bytes), &synced());
    written.map_err(from_rocksdb)
}

fn synced() -> WriteOptions {
    let mut options = WriteOptions::default();
    options.set_sync(true);
    options
}

/// How many writes the log has ever had. Fails if some are missing before the last.
///
/// RocksDB's sequence numbers cannot tell, since ingested files take some too. It has two logs
/// during a flush, and opens without a word if the older is gone. So each write adds one to a sum,
/// and also states what the sum should then be.
fn count_logged_writes(db: &DB) -> Result<u64> {
    let read = |key: &[u8]| match db.get(key).map_err(from_rocksdb)? {
        Some(bytes) => Ok(Fingerprint::decode(&bytes)?.count),
        None => Ok::<_, Error>(0),
    };
    let stated = read(keys::WRITES_STATED)?;
    if read(keys::WRITES_ADDED_UP)? < stated {
        return Err(Error::damaged("the log"));
    }
    Ok(stated)
}

impl Sink for Writes {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.changed.add(key);
        self.loose.add(key);
        self.filtered.put(key);
        if let Some(shape) = Shape::of(key) {
            self.change_bucket(shape, key, Some(value));
        } else if keys::is_additive(key) {
            self.batch.merge(key, value)
        } else {
            self.batch.put(key, value)
        }
    }

    fn delete(&mut self, key: &[u8]) {
        let may_be_beneath = |key| self.layers.as_ref().is_none_or(|it| it.may_have(key));
        let needs_marker = segments::key_of_row(key).is_some_and(may_be_beneath);
        if needs_marker {
            self.put(key, MARKER);
        } else {
            self.delete_key(key);
        }
    }
}

/// A file for [`Engine::ingest`]. It is deleted when this is dropped.
pub(crate) struct WrittenFile {
    path: TempPath,
    changed: ChangedRanges,
    loose: LooseWrites,
    filtered: LooseChanges,
}

impl WrittenFile {
    /// As [`Writes::spare_pages`].
    pub(crate) fn spare_pages(&mut self) {
        self.changed = ChangedRanges::default();
    }
}

/// One that is still being written.
pub(crate) struct SortedFile<'a> {
    writer: SstFileWriter<'a>,
    /// The bytes so far, before compression.
    added: u64,
    /// The bucket of a packed space that is being filled, and its entries so far.
    bucket: Vec<u8>,
    operand: Vec<u8>,
    file: WrittenFile,
}

impl SortedFile<'_> {
    /// Keys must ascend strictly. No value deletes the key.
    pub(crate) fn add(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let bytes = key.len() + value.map_or(0, <[u8]>::len);
        check_scratch_room(&self.file.path, self.added, bytes)?;
        self.added += bytes as u64;
        if !self.operand.is_empty() && !key.starts_with(&self.bucket) {
            self.close_bucket()?;
        }
        if let Some(shape) = Shape::of(key) {
            if self.operand.is_empty() {
                shape.bucket_of(key).clone_into(&mut self.bucket);
            }
            shape.push_entry(&mut self.operand, key, value);
            return Ok(());
        }
        self.file.changed.add(key);
        if value.is_some() {
            self.file.loose.add(key);
            self.file.filtered.put(key);
        } else {
            self.file.filtered.delete(key);
        }
        match value {
            Some(value) if keys::is_additive(key) => self.writer.merge(key, value),
            Some(value) => self.writer.put(key, value),
            None => self.writer.delete(key),
        }
        .map_err(from_rocksdb)
    }

    fn close_bucket(&mut self) -> Result<()> {
        self.writer
            .merge(&self.bucket, &self.operand)
            .map_err(from_rocksdb)?;
        self.operand.clear();
        Ok(())
    }

    pub(crate) fn finish(mut self) -> Result<WrittenFile> {
        if !self.operand.is_empty() {
            self.close_bucket()?;
        }
        self.writer.finish().map_err(from_rocksdb)?;
        Ok(self.file)
    }
}
