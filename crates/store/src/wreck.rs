//! Reading what can be read of a damaged RocksDB database.
//!
//! RocksDB reads all of its files together, so a bad block hides the whole range of keys that it spans, in the sound files and
//! the log too. One block of a small file can span nearly every key. So the files are also read one by one, each as a
//! database of its own.

use std::cell::OnceCell;
use std::fs;
use std::path::{Path, PathBuf};

use rocksdb::{DB, DBRawIterator, DBRecoveryMode};
use tempfile::TempDir;

use crate::engine::reading_options;
use crate::log_files::is_list_damaged;
use crate::{Result, keys};

/// No key that is salvaged needs more bytes than this to tell it from its neighbours.
const STEPPED_BYTES: usize = 32;

pub(crate) struct Wreck {
    /// All the files together.
    whole: Option<DB>,
    /// Whether the list of files had to be made anew. That leaves out the ingested files, and whatever else is damaged.
    is_repaired: bool,
    /// Each table and log by itself, oldest first.
    parts: OnceCell<Vec<DB>>,
    files: Vec<PathBuf>,
    /// Last, since databases are open in it. The wreck's own folder is never changed.
    workshop: TempDir,
}

impl Wreck {
    /// `scratch` is a folder on the same disk.
    pub(crate) fn open(path: &Path, scratch: &Path) -> Result<Self> {
        let mut files = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        files.retain(|file| is_log(file) || file.extension() == Some("sst".as_ref()));
        // Names are numbers that rise, and a log is newer than any table.
        files.sort_by_key(|file| (is_log(file), file.as_os_str().len(), file.clone()));

        let workshop = TempDir::new_in(scratch)?;
        let whole = (!is_list_damaged(path)).then(|| DB::open_for_read_only(&options(), path, false).ok()).flatten();
        let is_repaired = whole.is_none();
        let whole = if is_repaired { repair(&files, &workshop.path().join("whole"))? } else { whole };
        Ok(Self { whole, is_repaired, parts: OnceCell::new(), files, workshop })
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.whole.as_ref()?.get(key).ok().flatten()
    }

    /// Calls `visit` with each readable key in `space` and its value, not always in order. Where damage hides which value
    /// of a key is the latest, it gets all that can be read, oldest first.
    pub(crate) fn scan(&self, space: u8, mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>) -> Result<()> {
        if self.whole.as_ref().map_or(Ok(false), |whole| scan(whole, space, &mut visit))? && !self.is_repaired {
            return Ok(());
        }
        for part in self.parts()? {
            scan(part, space, &mut |key, value| match self.whole.as_ref().map(|whole| whole.get(key)) {
                Some(Ok(latest)) if !self.is_repaired && latest.as_deref() != Some(value) => Ok(()),
                // An old form of a row loses when it is merged, but a login that was dropped must not come back.
                Some(Ok(None)) if space == keys::LOCAL => Ok(()),
                _ => visit(key, value),
            })?;
        }
        Ok(())
    }

    fn parts(&self) -> Result<&[DB]> {
        if let Some(parts) = self.parts.get() {
            return Ok(parts);
        }
        let mut parts = Vec::new();
        for (number, file) in self.files.iter().enumerate() {
            let folder = |kind| self.workshop.path().join(format!("{kind}-{number}"));
            // A repair takes only the files that RocksDB wrote by itself, and ingestion only the others.
            let ingested = if is_log(file) { None } else { ingest(file, &folder("ingested"))? };
            parts.extend(if ingested.is_some() { ingested } else { repair([file], &folder("repaired"))? });
        }
        Ok(self.parts.get_or_init(|| parts))
    }
}

fn is_log(file: &Path) -> bool {
    file.extension() == Some("log".as_ref())
}

/// A new database in `folder` with those of `files` that are sound.
fn repair<'a>(files: impl IntoIterator<Item = &'a PathBuf>, folder: &Path) -> Result<Option<DB>> {
    fs::create_dir_all(folder)?;
    for file in files {
        let link = folder.join(file.file_name().unwrap_or_default());
        fs::hard_link(file, &link).or_else(|_| fs::copy(file, &link).map(drop))?;
    }
    unless_damaged(DB::repair(&options(), folder).and_then(|()| DB::open_for_read_only(&options(), folder, false)))
}

/// A new database in `folder` with a copy of this table.
fn ingest(file: &Path, folder: &Path) -> Result<Option<DB>> {
    let mut options = options();
    options.create_if_missing(true);
    options.set_disable_auto_compactions(true);
    let db = DB::open(&options, folder)?;
    unless_damaged(db.ingest_external_file(vec![file]).map(|()| db))
}

/// A full disk must not be taken for damage, since the salvage would then go ahead without the file.
fn unless_damaged(opened: Result<DB, rocksdb::Error>) -> Result<Option<DB>> {
    match opened {
        Err(error) if error.kind() == rocksdb::ErrorKind::IOError => Err(error.into()),
        opened => Ok(opened.ok()),
    }
}

fn options() -> rocksdb::Options {
    let mut options = reading_options(DBRecoveryMode::SkipAnyCorruptedRecord);
    options.set_paranoid_checks(false);
    options
}

/// Visits the keys in `space` that a scan can reach, and tells whether those were all.
fn scan(db: &DB, space: u8, visit: &mut impl FnMut(&[u8], &[u8]) -> Result<()>) -> Result<bool> {
    let (mut last, mut forward, mut is_sound) = (vec![space], seek(db, &[space]), true);
    loop {
        while let Some((key, value)) = forward.item().filter(|(key, _)| key[0] == space) {
            visit(key, value)?;
            key.clone_into(&mut last);
            forward.next();
        }
        if forward.status().is_ok() {
            return Ok(is_sound);
        }
        is_sound = false;
        // Leap ever further until a key can be read, then walk back to the far edge of the damage.
        let landing = leaps(&last).into_iter().find(|start| seek(db, start).status().is_ok());
        let landing = landing.unwrap_or_else(|| vec![space + 1]);
        let mut backward = db.raw_iterator();
        backward.seek_for_prev(&landing);
        while let Some((key, value)) = backward.item().filter(|(key, _)| *key > &last[..]) {
            if key < &landing[..] {
                visit(key, value)?;
            }
            backward.prev();
        }
        if landing[0] != space {
            return Ok(false);
        }
        (forward, last) = (seek(db, &landing), landing);
    }
}

fn seek<'a>(db: &'a DB, start: &[u8]) -> DBRawIterator<'a> {
    let mut iterator = db.raw_iterator();
    iterator.seek(start);
    iterator
}

/// Keys after `key` in its space, each about twice as far from it as the one before.
fn leaps(key: &[u8]) -> Vec<Vec<u8>> {
    let mut padded = key.to_vec();
    padded.resize(STEPPED_BYTES, 0);
    let steps = (1..STEPPED_BYTES).rev().flat_map(|byte| (0..8).map(move |bit| (byte, 1u8 << bit)));
    // Setting a clear bit and clearing all below it rounds up to the next such boundary.
    let clear = steps.filter(|(byte, bit)| padded[*byte] & bit == 0);
    clear.map(|(byte, bit)| [&padded[..byte], &[(padded[byte] | bit) & !(bit - 1)]].concat()).collect()
}
