//! A node's folder.
//!
//! ```text
//! FORMAT     the version of all that follows
//! LOCK       locked while a node has the folder open
//! blobs/     large values, a file for each
//! node.key   the node's private key, for its owner's eyes only. The database has it too, so either can be lost.
//! rows/      RocksDB, and the segments (`segments/file.rs`)
//! scratch/   files that a publish is working on; emptied at every start
//! ```
//!
//! The layers above keep files of their own beside these, and so do `repair/salvage.rs` and `start/upgrade.rs`.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use siding_disk::{Error, Result};
use siding_platform::files::{create_private_directory, is_bad_sector, sync_directory};

/// Changes, once for a release, whenever an older Siding could misread the folder. `upgrade.rs` reads the earlier ones.
pub const FORMAT: u32 = 13;
pub(crate) const FORMAT_FILE: &str = "FORMAT";

/// It is written once the first database has been made.
pub const KEY_FILE: &str = "node.key";

pub(crate) const LIMPING: &str = "LIMPING";
pub(crate) const CONDEMNED: &str = "CONDEMNED";

pub(crate) struct Folder {
    path: PathBuf,
    blobs: PathBuf,
    lock: File,
    /// Last, so that it goes only once the lock has.
    hold: Arc<()>,
}

/// Tells when a store and all of its snapshots are gone, so that its folder can be opened again.
pub struct FolderHold(Weak<()>);

impl FolderHold {
    pub fn is_released(&self) -> bool {
        self.0.strong_count() == 0
    }
}

impl Drop for Folder {
    /// Closing the file is not enough: a child that another thread is starting shares the lock until it executes its program.
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

impl Folder {
    /// Takes the folder for this process alone, making it if need be. Its format may be any.
    pub(crate) fn lock(path: &Path) -> Result<Self> {
        let in_context = |error: std::io::Error| Error::Io(format!("{}: {error}", path.display()));
        create_private_directory(path).map_err(in_context)?;
        let lock = File::options()
            .create(true)
            .truncate(false)
            .write(true)
            .open(path.join("LOCK"))
            .map_err(in_context)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(Error::InUse(path.to_owned())),
            locked => locked.map_err(|error| in_context(error.into()))?,
        }
        Ok(Self {
            path: path.to_owned(),
            blobs: path.join("blobs"),
            lock,
            hold: Arc::default(),
        })
    }

    pub(crate) fn with_blobs_of(mut self, other: &Self) -> Self {
        self.blobs = other.blobs();
        self
    }

    /// Whether it is the twin of an upgrade. That shares its tables, so a compaction would free no room.
    pub(crate) fn is_twin(&self) -> bool {
        self.blobs.parent() != Some(&self.path)
    }

    pub(crate) fn hold(&self) -> FolderHold {
        FolderHold(Arc::downgrade(&self.hold))
    }

    /// [Locks](Self::lock) a folder that is new or of the present format, and makes it ready for use.
    pub(crate) fn open(path: &Path) -> Result<Self> {
        let folder = Self::lock(path)?;
        match read_format(path)? {
            Some(FORMAT) => {}
            Some(found) if found > FORMAT => return Err(Error::NewerFormat { found }),
            Some(found) => return Err(Error::OlderFormat { found }),
            None => folder.write_format()?,
        }
        // The folder itself stays, since a full disk might have no room for a new one.
        fs::create_dir_all(folder.scratch())?;
        for file in fs::read_dir(folder.scratch())? {
            let path = file?.path();
            if path.is_dir() {
                fs::remove_dir_all(path)
            } else {
                fs::remove_file(path)
            }?;
        }
        Ok(folder)
    }

    pub(crate) fn write_format(&self) -> Result<()> {
        self.write(FORMAT_FILE, format!("{FORMAT}\n").as_bytes())
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn rows(&self) -> PathBuf {
        self.path.join("rows")
    }

    pub(crate) fn blobs(&self) -> PathBuf {
        self.blobs.clone()
    }

    pub(crate) fn scratch(&self) -> PathBuf {
        self.path.join("scratch")
    }

    /// Makes the folder's entries, and its own entry in its parent, survive a power cut.
    pub(crate) fn sync(&self) -> Result<()> {
        sync_directory(&self.path)?;
        // A parent that we may not read was not made by us either.
        match sync_directory(self.path.join("..")) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
            synced => Ok(synced?),
        }
    }

    /// Makes an empty file whose presence is what matters.
    pub(crate) fn mark(&self, name: &str) -> Result<()> {
        if self.has(name) {
            Ok(())
        } else {
            self.write(name, b"")
        }
    }

    pub(crate) fn unmark(&self, name: &str) -> Result<()> {
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.map_err(Error::from).and_then(|()| self.sync()),
        }
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.path.join(name).exists()
    }

    pub(crate) fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        read_small_file(&self.path.join(name))
    }

    /// Writes the file unless it has these bytes already.
    pub(crate) fn keep(&self, name: &str, bytes: &[u8]) -> Result<()> {
        if self
            .read(name)
            .is_ok_and(|found| found.as_deref() == Some(bytes))
        {
            Ok(())
        } else {
            self.write(name, bytes)
        }
    }

    /// The file appears whole or not at all, and only its owner may read it.
    pub(crate) fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(self.path.join(name))
            .map_err(|failure| failure.error)?;
        self.sync()
    }
}

/// `None` if there is no such file. One on a bad sector has lost its bytes, so it is treated like any that is spoilt.
fn read_small_file(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) if is_bad_sector(&error) => Ok(Some(Vec::new())),
        Err(error) => Err(Error::Io(format!("{}: {error}", path.display()))),
    }
}

/// Whether opening this folder would upgrade it, from which there is no way back.
pub fn is_of_earlier_release(folder: &Path) -> Result<bool> {
    Ok(read_format(folder)?.is_some_and(|found| found < FORMAT))
}

/// Every format is a number, so anything else is damage, and counts as no file.
pub(crate) fn read_format(directory: &Path) -> Result<Option<u32>> {
    let Some(bytes) = read_small_file(&directory.join(FORMAT_FILE))? else {
        return Ok(None);
    };
    let text = String::from_utf8_lossy(&bytes);
    Ok(text.strip_suffix('\n').and_then(|it| it.parse().ok()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_closed_folder_is_free_although_a_child_has_a_copy_of_its_lock() {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::open(path.path()).unwrap();
        let _inherited = folder.lock.try_clone().unwrap();
        assert!(matches!(Folder::open(path.path()), Err(Error::InUse(_))));
        drop(folder);
        Folder::open(path.path()).unwrap();
    }
}
