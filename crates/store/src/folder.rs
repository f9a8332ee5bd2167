//! A node's folder.
//!
//! ```text
//! FORMAT     the version of all that follows
//! LOCK       locked while a node has the folder open
//! node.key   the node's private key, for its owner's eyes only
//! rows/      RocksDB
//! scratch/   files that a publish is working on; emptied at every start
//! ```
//!
//! The layers above keep files of their own beside these, and so does `salvage.rs`.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use crate::{Error, NodeKey, Result};

/// Changes whenever an older Siding could misread the folder.
pub const FORMAT: u32 = 1;

pub(crate) struct Folder {
    path: PathBuf,
    _lock: File,
}

impl Folder {
    /// Opens the folder for this process alone, making it if need be. A folder of another format is left untouched.
    pub(crate) fn open(path: &Path) -> Result<Self> {
        let in_context = |error: std::io::Error| Error::Io(format!("{}: {error}", path.display()));
        DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(in_context)?;
        let lock = File::options().create(true).append(true).open(path.join("LOCK")).map_err(in_context)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(Error::InUse(path.to_owned())),
            locked => locked.map_err(|error| in_context(error.into()))?,
        }
        let folder = Self { path: path.to_owned(), _lock: lock };
        let found = folder.read_or_create("FORMAT", format!("{FORMAT}\n").as_bytes())?;
        let found = String::from_utf8_lossy(&found).trim().to_owned();
        if found != FORMAT.to_string() {
            return Err(Error::Format { found, supported: FORMAT });
        }
        if folder.scratch().exists() {
            fs::remove_dir_all(folder.scratch())?;
        }
        fs::create_dir(folder.scratch())?;
        Ok(folder)
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn rows(&self) -> PathBuf {
        self.path.join("rows")
    }

    pub(crate) fn scratch(&self) -> PathBuf {
        self.path.join("scratch")
    }

    /// The node's key, which is made from `fresh_seed` the first time.
    pub(crate) fn key(&self, fresh_seed: [u8; 32]) -> Result<NodeKey> {
        let seed = self.read_or_create("node.key", &fresh_seed)?;
        NodeKey::from_seed(seed.try_into().map_err(|_| Error::damaged("node.key"))?)
    }

    /// Makes the folder's entries, and its own entry in its parent, survive a power cut.
    pub(crate) fn sync(&self) -> Result<()> {
        File::open(&self.path)?.sync_all()?;
        // A parent that we may not read was not made by us either.
        if let Ok(parent) = File::open(self.path.join("..")) {
            parent.sync_all()?;
        }
        Ok(())
    }

    /// Makes an empty file whose presence is what matters.
    pub(crate) fn mark(&self, name: &str) -> Result<()> {
        self.read_or_create(name, b"").map(drop)
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.path.join(name).exists()
    }

    fn read_or_create(&self, name: &str, fresh: &[u8]) -> Result<Vec<u8>> {
        match fs::read(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => self.write(name, fresh).map(|()| fresh.to_vec()),
            read => Ok(read?),
        }
    }

    /// The file appears whole or not at all, and only its owner may read it.
    pub(crate) fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(self.path.join(name)).map_err(|failure| failure.error)?;
        self.sync()
    }
}
