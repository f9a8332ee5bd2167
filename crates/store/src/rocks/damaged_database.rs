//! Reading what can be read of a damaged RocksDB database.
//!
//! RocksDB reads all of its files together, so a bad block hides the whole range of keys that it spans, in the sound files and
//! the log too. One block of a small file can span nearly every key. So the files are also read one by one, each as a
//! database of its own.

use std::cell::OnceCell;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use rocksdb::{DB, DBRawIterator};
use tempfile::TempDir;

use crate::packs::cursor::{unpack, unpack_each};
use crate::packs::{MARKER, Window};
use crate::rocks::keys;
use crate::rocks::log_files::{is_list_damaged, is_log, mended};
use crate::rocks::packed::{Shape, Unpacker};
use crate::rocks::tuning::reading_options;
use crate::{Error, Result};

/// No key that is salvaged needs more bytes than this to tell it from its neighbours.
const STEPPED_BYTES: usize = 32;

pub(crate) struct DamagedDatabase {
    /// All the files together.
    whole: Option<DB>,
    /// Whether the list of files had to be made anew. That leaves out the ingested files, and whatever else is damaged.
    is_repaired: bool,
    /// Each table and log by itself, oldest first.
    parts: OnceCell<Vec<DB>>,
    files: Vec<PathBuf>,
    /// Last, since databases are open in it. The damaged database's own directory is never changed.
    workshop: TempDir,
}

impl DamagedDatabase {
    /// `scratch` is a folder on the same disk.
    pub(crate) fn open(path: &Path, scratch: &Path) -> Result<Self> {
        let workshop = TempDir::new_in(scratch)?;
        let copy = workshop.path().join("copy");
        let mut files = copy_with_mended_logs(path, &copy)?;
        files.retain(|file| is_log(file) || file.extension() == Some("sst".as_ref()));
        // Names are numbers that rise, and a log is newer than any table.
        files.sort_by_key(|file| (is_log(file), file.as_os_str().len(), file.clone()));

        let whole = (!is_list_damaged(&copy))
            .then(|| DB::open_for_read_only(&reading_options(), &copy, false).ok())
            .flatten();
        let is_repaired = whole.is_none();
        let whole = if is_repaired {
            repair(&files, &workshop.path().join("whole"))?
        } else {
            whole
        };
        Ok(Self {
            whole,
            is_repaired,
            parts: OnceCell::new(),
            files,
            workshop,
        })
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.whole.as_ref()?.get(key).ok().flatten()
    }

    /// The record of the row with this key. If its loose key cannot be read, then neither can the row.
    pub(crate) fn get_row(&self, key: &[u8]) -> Option<Vec<u8>> {
        match self.whole.as_ref()?.get(key).ok()? {
            Some(loose) => (loose != MARKER).then_some(loose),
            None => {
                let window = Window::of_row(key)?;
                unpack(window, &self.get(window.key())?, key).ok()?
            }
        }
    }

    /// [`Self::scan_for`] for the records of rows, loose or packed.
    pub(crate) fn scan_rows(
        &self,
        space: u8,
        is_wanted: impl Fn(&[u8]) -> Result<bool>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let may_be_wanted = |key: &[u8], value: &[u8]| {
            let Some(window) = Window::of_pack(key) else {
                return is_wanted(value);
            };
            for (_, record) in unpack_each(window, value).unwrap_or_default() {
                if is_wanted(&record)? {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        self.scan_for(space, may_be_wanted, |key, value| {
            let Some(window) = Window::of_pack(key) else {
                return if value == MARKER {
                    Ok(())
                } else {
                    visit(key, value)
                };
            };
            for (key, record) in unpack_each(window, value).unwrap_or_default() {
                // The row may have been deleted and collected since, and must not come back.
                if is_wanted(&record)? && self.get(&key).is_none() {
                    visit(&key, &record)?;
                }
            }
            Ok(())
        })
    }

    /// Calls `visit` with each readable key in `space` and its value, not always in order. Where damage hides which value
    /// of a key is the latest, it gets all that can be read, oldest first.
    pub(crate) fn scan(
        &self,
        space: u8,
        visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        self.scan_for(space, |_, _| Ok(true), visit)
    }

    /// The same, but it may leave out what `is_wanted` rejects. Each key that damage hides takes a
    /// look-up, which is slow if it runs into a file that cannot be opened.
    pub(crate) fn scan_for(
        &self,
        space: u8,
        is_wanted: impl Fn(&[u8], &[u8]) -> Result<bool>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let Some(shape) = Shape::of(&[space]) else {
            return self.scan_stored(space, is_wanted, visit);
        };
        let mut unpacker = Unpacker::new(shape);
        self.scan_stored(
            space,
            |_, _| Ok(true),
            |bucket, entries| {
                if unpacker.load(bucket, entries).is_ok() {
                    while unpacker.step() {
                        let (key, value) = unpacker.entry();
                        visit(key, value)?;
                    }
                }
                Ok(())
            },
        )
    }

    /// The same for the keys and values as RocksDB has them.
    fn scan_stored(
        &self,
        space: u8,
        is_wanted: impl Fn(&[u8], &[u8]) -> Result<bool>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let gaps = self
            .whole
            .as_ref()
            .map_or(Ok(Vec::new()), |whole| scan(whole, space, &mut visit))?;
        if gaps.is_empty() && !self.is_repaired {
            return Ok(());
        }
        let is_hidden = |key: &[u8]| {
            self.is_repaired
                || gaps
                    .iter()
                    .any(|gap| &gap.start[..] <= key && key < &gap.end[..])
        };
        for part in self.parts()? {
            scan(part, space, &mut |key, value| {
                if !is_hidden(key) || !is_wanted(key, value)? {
                    return Ok(());
                }
                match self.whole.as_ref().map(|whole| whole.get(key)) {
                    // One file has only some of a bucket's entries.
                    Some(Ok(Some(whole))) if !self.is_repaired && Shape::of(key).is_some() => {
                        visit(key, &whole)
                    }
                    Some(Ok(latest)) if !self.is_repaired && latest.as_deref() != Some(value) => {
                        Ok(())
                    }
                    // An old form of a row loses when it is merged, but a login that was dropped must not come back.
                    Some(Ok(None)) if space == keys::LOCAL => Ok(()),
                    _ => visit(key, value),
                }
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
            let ingested = if is_log(file) {
                None
            } else {
                ingest(file, &folder("ingested"))?
            };
            parts.extend(if ingested.is_some() {
                ingested
            } else {
                repair([file], &folder("repaired"))?
            });
        }
        Ok(self.parts.get_or_init(|| parts))
    }
}

/// Returns the files of the copy.
fn copy_with_mended_logs(from: &Path, to: &Path) -> Result<Vec<PathBuf>> {
    fs::create_dir(to)?;
    let mut copies = Vec::new();
    for entry in fs::read_dir(from)? {
        let file = entry?.path();
        let copy = to.join(file.file_name().unwrap_or_default());
        if is_log(&file) {
            fs::write(&copy, mended(&fs::read(&file)?))?;
        } else if file.is_file() {
            link(&file, &copy)?;
        }
        copies.push(copy);
    }
    Ok(copies)
}

fn link(file: &Path, link: &Path) -> Result<()> {
    Ok(fs::hard_link(file, link).or_else(|_| fs::copy(file, link).map(drop))?)
}

/// A new database in `folder` with those of `files` that are sound.
fn repair<'a>(files: impl IntoIterator<Item = &'a PathBuf>, folder: &Path) -> Result<Option<DB>> {
    fs::create_dir_all(folder)?;
    for file in files {
        link(file, &folder.join(file.file_name().unwrap_or_default()))?;
    }
    unless_damaged(
        DB::repair(&reading_options(), folder)
            .and_then(|()| DB::open_for_read_only(&reading_options(), folder, false)),
    )
}

/// A new database in `folder` with a copy of this table.
fn ingest(file: &Path, folder: &Path) -> Result<Option<DB>> {
    let mut options = reading_options();
    options.create_if_missing(true);
    options.set_disable_auto_compactions(true);
    let db = DB::open(&options, folder)?;
    unless_damaged(db.ingest_external_file(vec![file]).map(|()| db))
}

/// A full disk must not be taken for damage, since the salvage would then go ahead without the file.
fn unless_damaged(opened: Result<DB, rocksdb::Error>) -> Result<Option<DB>> {
    match opened {
        Err(error)
            if error.kind() == rocksdb::ErrorKind::IOError
                && Error::at_opening(error.clone()).is_bad_disk() =>
        {
            Err(error.into())
        }
        opened => Ok(opened.ok()),
    }
}

/// Visits the keys in `space` that a scan can reach. Returns the gaps, by the keys on either side of each.
fn scan(
    db: &DB,
    space: u8,
    visit: &mut impl FnMut(&[u8], &[u8]) -> Result<()>,
) -> Result<Vec<Range<Vec<u8>>>> {
    let (mut last, mut forward, mut gaps) = (vec![space], seek(db, &[space]), Vec::new());
    loop {
        while let Some((key, value)) = forward.item().filter(|(key, _)| key[0] == space) {
            visit(key, value)?;
            key.clone_into(&mut last);
            forward.next();
        }
        if forward.status().is_ok() {
            return Ok(gaps);
        }
        // Leap ever further until a key can be read, then walk back to the far edge of the damage.
        let landing = leaps(&last)
            .into_iter()
            .find(|start| seek(db, start).status().is_ok());
        let landing = landing.unwrap_or_else(|| vec![space + 1]);
        let (mut backward, mut edge) = (db.raw_iterator(), landing.clone());
        backward.seek_for_prev(&landing);
        while let Some((key, value)) = backward.item().filter(|(key, _)| *key > &last[..]) {
            if key < &landing[..] {
                visit(key, value)?;
                key.clone_into(&mut edge);
            }
            backward.prev();
        }
        gaps.push(last..edge);
        if landing[0] != space {
            return Ok(gaps);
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
    let steps = (1..STEPPED_BYTES)
        .rev()
        .flat_map(|byte| (0..8).map(move |bit| (byte, 1u8 << bit)));
    // Setting a clear bit and clearing all below it rounds up to the next such boundary.
    let clear = steps.filter(|(byte, bit)| padded[*byte] & bit == 0);
    clear
        .map(|(byte, bit)| [&padded[..byte], &[(padded[byte] | bit) & !(bit - 1)]].concat())
        .collect()
}
