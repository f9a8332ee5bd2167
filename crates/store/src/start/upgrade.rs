//! Upgrading a node's folder, at its first start.
//!
//! The work is done on a twin of the database, whose tables are hard links. So it takes little room, and until `FORMAT` changes
//! the old release finds its own database untouched.
//!
//! ```text
//! upgrade/           a folder of the present format, with the twin. It is thrown away at every start.
//! rows.upgraded-N/   the finished twin, of format N. It takes the place of rows/ once FORMAT is N, and is thrown away until then.
//! ```
//!
//! If `rows` is a link or a mount point, it stays one, and is given the twin's files.
//!
//! A database that is too damaged for that is set aside as it is, with a `FORMAT` of its own by which the salvage reads it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use siding_crdt::VersionVector;
use siding_disk::{Error, Result, disk_size, free_bytes};
use siding_platform::files::{sync_directory, sync_file};

use crate::input::batch::Batch;
use crate::keys::{self, Sink};
use crate::options::Options;
use crate::read::ranges::{decode_head, head_key};
use crate::read::schema::Schema;
use crate::repair::reprieve::{MENDING, put_back_if_given_up};
use crate::repair::salvage;
use crate::rocks::data_directory::{
    CONDEMNED, FORMAT, FORMAT_FILE, Folder, KEY_FILE, LIMPING, read_format,
};
use crate::rocks::engine::{Engine, Writes};
use crate::rocks::errors::from_rocksdb;
use crate::rocks::health::{bytes_in, room_for};
use crate::rocks::log_files;
use crate::rocks::tuning::Room;
use crate::start::format_2::{DatabaseOfFormat2, refuse_held_batches};
use crate::start::packs::{free_packs, move_into_segments};
use crate::start::progress::Progress;
use crate::store::Store;
use crate::upgrade::{Format, Locals, Owner, node_id};

pub(crate) const WORK: &str = "upgrade";
/// Up to format 11 the finished twin had just this name, and a release took any for its own.
const FINISHED: &str = "rows.upgraded";
/// For the WAL and the other small files of the twin.
const SLACK_BYTES: u64 = 8 << 20;

/// Does nothing to a folder of the present format, unless its upgrade has yet to be finished.
///
/// `on_opening` is shown the twin before its indexes are built, which is what takes long. It must only read.
pub fn upgrade_folder(
    path: &Path,
    options: &Options,
    schema: &Arc<dyn Schema>,
    on_opening: impl FnOnce(&Store),
) -> Result<()> {
    let folder = Folder::lock(path)?;
    let number = match read_format(path)? {
        Some(number) => number,
        None => spare_format(&folder, options)?,
    };
    let format = Format::from_number(number)?;
    // An earlier release may have been cut short too, after it had decided by moving its twin's FORMAT.
    if folder.has(FINISHED) && !path.join(WORK).join(FORMAT_FILE).exists() {
        put_in_place(&folder, FINISHED)?;
    }
    put_in_place(&folder, &finished(number))?;
    if format == Format::Present {
        return Ok(remove(&path.join(WORK))?);
    }
    let began = Instant::now();
    tracing::info!(from = number, to = FORMAT, "upgrading the folder");
    discard_work(&folder)?;
    put_back_if_given_up(&folder)?;
    // The twin is made on the folder's own disk, wherever `rows` is.
    let room = Room {
        used: room_for(&folder.rows()).used,
        free: free_bytes(path).unwrap_or(u64::MAX),
    };
    let needed = bytes_needed(&folder, format);
    let lacks_room = |needed: u64| Error::NoRoomToUpgrade {
        needed_mb: needed.div_ceil(1 << 20),
        free_mb: room.free >> 20,
    };
    if room.free < needed {
        return Err(lacks_room(needed));
    }
    let made = make_twin(&folder, format, options, schema, on_opening);
    match made.and_then(|()| check_room_in_place(&folder)) {
        // This is the step that decides, and it takes no room.
        Ok(()) => fs::rename(path.join(WORK).join(FORMAT_FILE), path.join(FORMAT_FILE))?,
        Err(error) => {
            discard_work(&folder)?;
            match error {
                // The salvage cannot read that format.
                Error::Damaged(reason) if format == Format::Two => {
                    return Err(Error::UpgradeRefused(format!(
                        "the database is damaged, and cannot be converted: {reason}. \
                         Run `siding salvage` of 0.1.0 on it, and start again"
                    )));
                }
                Error::Damaged(reason) => {
                    tracing::error!(%reason, "the database is damaged, and will be salvaged as it is");
                    leave_to_salvage(&folder, number)?;
                }
                // There is a quota, or another program has taken the room, or tables cannot be linked.
                Error::DiskFull => return Err(lacks_room(needed + room.used)),
                error => return Err(error),
            }
        }
    }
    put_in_place(&folder, &finished(FORMAT))?;
    remove(&path.join(WORK))?;
    tracing::info!(seconds = began.elapsed().as_secs(), "upgraded the folder");
    Ok(())
}

/// The format of a folder whose `FORMAT` is lost. To take an earlier one for the present would skip its upgrade for good.
fn spare_format(folder: &Folder, options: &Options) -> Result<u32> {
    // A database that has no key yet is one whose making was cut short.
    let has_key = || {
        folder.rows().exists() && matches!(Engine::peek(folder, options, keys::KEY), Ok(Some(_)))
    };
    if !folder.has(KEY_FILE) && !has_key() {
        return Ok(FORMAT);
    }
    match Engine::peek(folder, options, keys::FORMAT) {
        Ok(Some(bytes)) => Ok(bytes.try_into().map_or(FORMAT, u32::from_be_bytes)),
        Ok(None) => Err(Error::UpgradeRefused(format!(
            "{} cannot be read. Start the earlier release once, which writes it again",
            folder.path().join(FORMAT_FILE).display()
        ))),
        Err(Error::Damaged(_)) => Ok(FORMAT),
        Err(error) => Err(error),
    }
}

fn is_table(file: &Path) -> bool {
    file.extension()
        .is_some_and(|extension| extension == "sst" || extension == "seg")
}

/// The package's `preinst` reckons the same way.
fn bytes_needed(folder: &Folder, format: Format) -> u64 {
    let files = fs::read_dir(folder.rows()).into_iter().flatten().flatten();
    let copied = bytes_in(files.map(|it| it.path()).filter(|it| !is_table(it)));
    let sorted = if format == Format::Two {
        // Nothing is shared with the new database, and both rows and derived keys are sorted on the way.
        3 * room_for(&folder.rows()).used
    } else {
        // The segments can be larger than their packs, which were always compressed. Then derived keys are sorted.
        2 * room_for(&folder.rows()).used
    };
    // The copy of the WAL is turned into a table.
    2 * copied + sorted + SLACK_BYTES
}

/// Leaves the upgraded database under the name [`finished`], on disk.
fn make_twin(
    folder: &Folder,
    format: Format,
    options: &Options,
    schema: &Arc<dyn Schema>,
    on_opening: impl FnOnce(&Store),
) -> Result<()> {
    if folder.damaged().exists() || folder.has(CONDEMNED) {
        return Err(Error::Damaged("it was being mended".to_owned()));
    }
    let path = folder.path().join(WORK);
    // Indexes may read large values.
    let open_work = || Folder::open(&path).map(|work| work.with_blobs_of(folder));
    let work = open_work()?;
    let progress = Progress::start(&path)?;
    let store = if format == Format::Two {
        convert(folder, work, options, schema, &progress)?
    } else {
        for name in [KEY_FILE, LIMPING] {
            if let Some(bytes) = folder.read(name)? {
                work.write(name, &bytes)?;
            }
        }
        if folder.rows().exists() {
            let mirrored = mirror(&folder.rows(), &work.rows());
            if mirrored.is_err() {
                // A sector that cannot be read is damage, which no further start would get past.
                log_files::check(&folder.rows())?;
            }
            mirrored?;
        }
        let engine = salvage::open_or_replace(work, options)?;
        rewrite_records(&engine, format)?;
        move_into_segments(&engine, options, &progress)?;
        drop(engine);

        // Opening it also shows that this release can start on it, while there is still a way back.
        Store::open_as_it_is(open_work()?, options.clone(), schema.clone())?
    };
    store.shared.engine.read_only.clone().map_or(Ok(()), Err)?;
    store.check_definitions()?;
    on_opening(&store);
    // Every release has derived some keys in its own way. A conversion has made them already.
    if format != Format::Two {
        let rows = store.snapshot().user_rows();
        store.derive_anew(&|step| progress.show(step, rows))?;
        progress.while_running("step 4 of 4, compacting", || {
            free_packs(&store.shared.engine)
        })?;
    }
    store.close();
    drop(store);
    fs::rename(path.join("rows"), folder.path().join(finished(FORMAT)))?;
    sync_directory(path)?;
    folder.sync()
}

/// Format 2 can share nothing with its twin, which is therefore filled as a restored folder is.
fn convert(
    folder: &Folder,
    work: Folder,
    options: &Options,
    schema: &Arc<dyn Schema>,
    progress: &Progress,
) -> Result<Store> {
    refuse_held_batches(folder.path())?;
    let old = DatabaseOfFormat2::open(&folder.rows(), options)?;
    let spare_key = folder.read(KEY_FILE)?.and_then(|it| it.try_into().ok());
    let options = Options {
        key: old.key()?.or(spare_key),
        ..options.clone()
    };
    let store = Store::open_as_it_is(work, options, schema.clone())?;
    let show = |rows| progress.say(|| format!("step 1 of 2, {rows} rows converted"));
    let publication = old.into_publication(&store, &show)?;
    let rows: usize = publication.batches.iter().map(Batch::len).sum();
    progress.while_running(&format!("step 2 of 2, indexing {rows} rows"), || {
        store.publish(publication)
    })?;
    Ok(store)
}

/// Tables and segments never change, so the two databases can share those.
fn mirror(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        // An upgrade that took the database for damaged may have been cut short.
        if entry.file_name() == FORMAT_FILE || !from.is_file() {
            continue;
        }
        if !is_table(&from) || fs::hard_link(&from, &to).is_err() {
            fs::copy(&from, &to)?;
            sync_file(&to)?;
        }
    }
    sync_directory(to)
}

/// Rewrites the heads and the local records that the present format has otherwise.
fn rewrite_records(engine: &Engine, format: Format) -> Result<()> {
    let scan = |space: u8| {
        let mut options = rocksdb::ReadOptions::default();
        options.set_total_order_seek(true);
        options.set_iterate_range([space]..[space + 1]);
        let start = rocksdb::IteratorMode::Start;
        engine.db.iterator_opt(start, options)
    };
    let (mut writes, mut heads) = (Writes::default(), VersionVector::new());
    for entry in scan(keys::HEAD) {
        let (key, old) = entry.map_err(from_rocksdb)?;
        let new = format.upgrade_stored_head(&old)?;
        heads.insert(head_key(&key)?, decode_head(&new)?.1);
        if *new != *old {
            writes.put(&key, &new);
        }
    }
    let mut old = Locals::new();
    for entry in scan(keys::LOCAL) {
        let (key, value) = entry.map_err(from_rocksdb)?;
        old.insert(key[1..].to_vec(), value.into());
    }
    let replacement = engine.db.get(keys::REPLACEMENT).map_err(from_rocksdb)?;
    let owner = Owner {
        node: node_id(engine, engine.db.get(keys::KEY).map_err(from_rocksdb)?)?,
        heads: &heads,
        replacement: replacement
            .as_deref()
            .map_or(0, salvage::decode_replacement),
    };
    let mut new = old.clone();
    format.upgrade_locals(&mut new, &owner)?;
    for key in old.keys().filter(|key| !new.contains_key(*key)) {
        writes.delete(&keys::prefixed(keys::LOCAL, key));
    }
    for (key, value) in &new {
        if old.get(key) != Some(value) {
            writes.put(&keys::prefixed(keys::LOCAL, key), value);
        }
    }
    engine.write(writes)
}

/// Has the start that follows set the database aside, if it is not already. This release could not go back to it.
fn leave_to_salvage(folder: &Folder, number: u32) -> Result<()> {
    let path = if folder.damaged().exists() {
        folder.damaged()
    } else {
        folder.rows()
    };
    fs::create_dir_all(&path)?;
    // It may be on another disk than the folder. Until FORMAT changes, each start writes this again.
    fs::write(path.join(FORMAT_FILE), format!("{number}\n"))?;
    sync_file(path.join(FORMAT_FILE))?;
    sync_directory(path)?;
    folder.unmark(MENDING)?;
    folder.mark(CONDEMNED)?;
    folder.write_format()
}

fn finished(format: u32) -> String {
    format!("{FINISHED}-{format}")
}

/// A crash on the way only starts this again.
fn put_in_place(folder: &Folder, twin: &str) -> Result<()> {
    if folder.has(twin) {
        // The old database may go only once no power cut can bring the old FORMAT back.
        folder.sync()?;
        let (twin, rows) = (folder.path().join(twin), folder.rows());
        if remove_database(&rows)? {
            fs::rename(twin, rows)?;
        } else {
            mirror(&twin, &rows)?;
            // The twin must lose its name at once, since what is left of it would be put in place again.
            let work = folder.path().join(WORK);
            remove(&work)?;
            fs::rename(twin, work)?;
        }
        folder.sync()?;
    }
    Ok(())
}

/// Removes the files in `rows`, and tells whether the directory has gone too. It stays if it is a link or a mount point, or
/// has directories in it. Files that are not the database's have gone into the twin as well, and come back with it.
fn remove_database(rows: &Path) -> io::Result<bool> {
    if !rows.exists() {
        return Ok(true);
    }
    for entry in fs::read_dir(rows)? {
        let path = entry?.path();
        if path.is_file() {
            fs::remove_file(path)?;
        }
    }
    Ok(!rows.is_symlink() && fs::remove_dir(rows).is_ok())
}

/// Fails unless the finished twin fits in place of the old database, which may be on another disk.
fn check_room_in_place(folder: &Folder) -> Result<()> {
    let size_of_disk = |path: &Path| disk_size(path).map(|(_, total)| total);
    let (old, twin) = (folder.rows(), folder.path().join(finished(FORMAT)));
    let room = room_for(&old);
    let needed = (room_for(&twin).used + SLACK_BYTES).saturating_sub(room.used);
    if size_of_disk(&old) != size_of_disk(&twin) && room.free < needed {
        return Err(Error::UpgradeRefused(format!(
            "the disk of {} needs {} MB of free space, and has {} MB. Free some, and start again",
            old.display(),
            needed.div_ceil(1 << 20),
            room.free >> 20
        )));
    }
    Ok(())
}

fn discard_work(folder: &Folder) -> Result<()> {
    remove(&folder.path().join(FINISHED))?;
    remove(&folder.path().join(finished(FORMAT)))?;
    // Without the FORMAT in the work, what is left of a twin would pass for one that was decided on.
    folder.sync()?;
    remove(&folder.path().join(WORK))?;
    folder.sync()
}

fn remove(directory: &Path) -> io::Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

impl Store {
    /// Has the log and `siding status` show `work` as the last `step` of an upgrade. It is done even if they cannot.
    pub fn finish_upgrade<T>(&self, step: &str, work: impl FnOnce() -> T) -> T {
        let path = self.folder().join(WORK);
        _ = fs::create_dir(&path);
        let outcome = match Progress::start(&path) {
            Ok(progress) => progress.while_running(step, work),
            Err(_) => work(),
        };
        _ = remove(&path);
        outcome
    }

    /// Fails if an earlier release has stored a definition that this one cannot read. Its object would just be missing.
    pub fn check_definitions(&self) -> Result<()> {
        let snapshot = self.snapshot();
        match snapshot.schema().unreadable_definitions(&snapshot)?.pop() {
            Some(problem) => Err(Error::NotUpgradable(problem)),
            None => Ok(()),
        }
    }
}
