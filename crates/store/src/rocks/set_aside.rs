//! Where a damaged database lies while it awaits its salvage, and afterwards.
//!
//! As a rule `rows` is renamed to `damaged`, and that to `salvaged-N`. If `rows` is a link or a mount point it stays one, and both are
//! made inside it. The files are then moved one by one, and a start goes on with what a crash has cut short:
//!
//! ```text
//! rows/leaving/     is being filled. It becomes rows/damaged once it has every file.
//! rows/returning/   was rows/damaged, and is being emptied into rows/
//! ```

use std::ffi::OsStr;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use siding_disk::{Error, Result};
use siding_platform::files::sync_directory;

use crate::rocks::data_directory::{Folder, KEY_FILE};
use crate::rocks::watermark::{LIST_PREFIX, SPARE_LIST, WATERMARK};

const DAMAGED: &str = "damaged";
const LEAVING: &str = "leaving";
const RETURNING: &str = "returning";

impl Folder {
    /// The database that awaits a salvage, if there is one.
    pub(crate) fn damaged(&self) -> PathBuf {
        let inside = self.rows().join(DAMAGED);
        if inside.exists() {
            inside
        } else {
            self.path().join(DAMAGED)
        }
    }

    /// Whether `rows` has lost any of its database's files to [`Self::set_rows_aside`].
    pub(crate) fn has_begun_to_set_aside(&self) -> bool {
        self.rows().join(LEAVING).exists() || self.damaged().exists()
    }

    /// Fails if `rows` looks like a link to a disk that is absent, or like its mount point, which may have stray files. Were that set
    /// aside, the real database would pass for a peer's copy once it is back, and be discarded.
    pub(crate) fn require_disk_of_rows(&self) -> Result<()> {
        let rows = self.rows();
        let is_absent = match fs::read_dir(&rows) {
            Ok(mut entries) => {
                !entries.any(|it| it.is_err() || it.is_ok_and(|it| is_ours(&it.file_name())))
                    && !self.damaged().exists()
            }
            Err(error) => error.kind() == io::ErrorKind::NotFound && rows.is_symlink(),
        };
        if is_absent && self.has(KEY_FILE) {
            return Err(Error::Io(format!(
                "{} has no database or leads nowhere. Mount its disk. If the database is gone for good, remove that name, and the node refills from a peer",
                rows.display()
            )));
        }
        Ok(())
    }

    /// Makes the database in `rows` the [damaged](Self::damaged) one.
    pub(crate) fn set_rows_aside(&self) -> Result<()> {
        let (rows, leaving) = (self.rows(), self.rows().join(LEAVING));
        if !rows.exists() {
            return Ok(fs::create_dir_all(self.damaged())?);
        }
        // Only the attempt tells of every kind of mount point.
        if !rows.is_symlink() && !leaving.exists() && fs::rename(&rows, self.damaged()).is_ok() {
            return Ok(());
        }
        fs::create_dir_all(&leaving)?;
        move_files(&rows, &leaving)?;
        fs::rename(leaving, rows.join(DAMAGED))?;
        Ok(sync_directory(rows)?)
    }

    /// Throws away the copy that was to replace the damaged database.
    pub(crate) fn discard_rows(&self) -> Result<()> {
        let rows = self.rows();
        if self.damaged().starts_with(&rows) {
            for file in files_in(&rows)? {
                fs::remove_file(file)?;
            }
            sync_directory(rows)?;
        } else if rows.exists() {
            fs::remove_dir_all(rows)?;
        }
        Ok(())
    }

    /// Undoes [`Self::set_rows_aside`], once the copy has been discarded.
    pub(crate) fn put_damaged_back(&self) -> Result<()> {
        let (rows, damaged) = (self.rows(), self.damaged());
        if !damaged.starts_with(&rows) {
            fs::rename(damaged, rows)?;
            return self.sync();
        }
        fs::rename(damaged, rows.join(RETURNING))?;
        sync_directory(rows)?;
        self.finish_putting_back()
    }

    /// Does nothing unless that has been cut short.
    pub(crate) fn finish_putting_back(&self) -> Result<()> {
        let returning = self.rows().join(RETURNING);
        if returning.exists() {
            move_files(&returning, &self.rows())?;
            fs::remove_dir(returning)?;
            sync_directory(self.rows())?;
        }
        Ok(())
    }

    /// Where a salvage keeps the large values that no row needs. They must stay on the folder's own disk.
    pub(crate) fn place_for_unused_blobs(&self) -> PathBuf {
        let damaged = self.damaged();
        if damaged.starts_with(self.rows()) {
            free_name(self.path()).join("blobs")
        } else {
            damaged.join("blobs")
        }
    }

    /// Leaves the damaged database for the operator to delete.
    pub(crate) fn keep_as_salvaged(&self) -> Result<()> {
        let damaged = self.damaged();
        let parent = damaged.parent().expect("it is in the folder");
        fs::rename(&damaged, free_name(parent))?;
        sync_directory(parent)?;
        self.sync()
    }
}

/// Whether an entry of `rows` with this name shows that a database has been there.
fn is_ours(name: &OsStr) -> bool {
    let name = name.to_string_lossy();
    let is_numbered = name.rsplit_once('.').is_some_and(|(stem, kind)| {
        let is_of_number = |it: u8| it.is_ascii_digit() || (it == b'-' && kind == "seg");
        // RocksDB pads its numbers to six digits. A date has eight, and a node does not get that far with its logs.
        let is_date = kind == "log" && stem.len() >= 8;
        ["sst", "log", "seg"].contains(&kind) && stem.bytes().all(is_of_number) && !is_date
    });
    is_numbered
        || name.starts_with(LIST_PREFIX)
        || ["CURRENT", WATERMARK, SPARE_LIST, LEAVING, RETURNING].contains(&&*name)
}

fn free_name(parent: &Path) -> PathBuf {
    let mut names = (1..).map(|number| parent.join(format!("salvaged-{number}")));
    let free = names.find(|path| !path.exists());
    free.expect("some number is free")
}

/// A database has no directories, and a mount point may have some of its own.
fn files_in(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if !entry.file_type()?.is_dir() {
            files.push(entry.path());
        }
    }
    Ok(files)
}

fn move_files(from: &Path, to: &Path) -> io::Result<()> {
    for file in files_in(from)? {
        fs::rename(&file, to.join(file.file_name().expect("a file has a name")))?;
    }
    sync_directory(to)?;
    sync_directory(from)
}
