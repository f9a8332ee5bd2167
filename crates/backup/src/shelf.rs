//! The directory beside a backup that holds its large values, so that they are copied only once.
//!
//! ```text
//! monday.backup      monday.backup.blobs/<row>-<hash>-<length>
//! tuesday.backup     tuesday.backup.blobs/<row>-<hash>-<length>      a hard link to Monday's
//! ```
//!
//! Each file has one value's bytes and nothing else. A backup and its directory need no other
//! backup, so any can be deleted, and that frees just the values which no other has.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use siding_platform::files::{create_private_directory, sync_directory};
use siding_store::BlobId;
use tempfile::NamedTempFile;

const EXTENSION: &str = "blobs";

/// Where a backup's large values go, if not into its file.
pub trait Shelf {
    /// Whether the backup has this blob without its bytes being sent.
    fn has(&mut self, id: BlobId) -> Result<bool>;

    /// Adds a blob.
    fn put(&mut self, id: BlobId, bytes: &[u8]) -> Result<()>;
}

/// The large values of the backup with one name.
pub struct BlobDirectory {
    path: PathBuf,
    /// The directories of the backups beside it, the latest first.
    others: Vec<PathBuf>,
    /// The blobs that the backup which is being written has.
    listed: HashSet<BlobId>,
    /// How many of their bytes it had to copy.
    pub copied_bytes: u64,
}

impl BlobDirectory {
    /// That of the backup at the absolute path `file`. It is made when it gets its first value.
    pub fn beside(file: &Path) -> Self {
        let mut path = OsString::from(file);
        path.push(format!(".{EXTENSION}"));
        let path = PathBuf::from(path);
        let mut others = Vec::new();
        // A directory that may be written but not listed has no earlier backup to use.
        let entries = fs::read_dir(file.parent().unwrap_or(file)).into_iter();
        for entry in entries.flatten().flatten() {
            let other = entry.path();
            if other.extension() == Some(EXTENSION.as_ref()) && other != path {
                others.push(other);
            }
        }
        others.sort_by_cached_key(|other| other.metadata().and_then(|it| it.modified()).ok());
        others.reverse();
        Self {
            path,
            others,
            listed: HashSet::new(),
            copied_bytes: 0,
        }
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// How many values the backup that is being written has.
    pub fn count(&self) -> usize {
        self.listed.len()
    }

    /// A blob's bytes, from here or from another backup, if a sound copy is found.
    pub fn read(&self, id: BlobId) -> Option<Vec<u8>> {
        let mut directories = std::iter::once(&self.path).chain(&self.others);
        directories.find_map(|directory| read_sound(&directory.join(id.to_string()), id))
    }

    /// Makes the values durable. The backup's file must not appear before that.
    pub fn sync(&self) -> Result<()> {
        if !self.listed.is_empty() {
            sync_directory(&self.path)?;
            sync_directory(self.path.join(".."))?;
        }
        Ok(())
    }

    /// Removes the values that only the backup which this one has overwritten had.
    pub fn remove_unlisted(&self) -> Result<()> {
        for entry in fs::read_dir(&self.path).into_iter().flatten() {
            let entry = entry?;
            let id = entry.file_name().to_string_lossy().parse();
            if id.is_ok_and(|id| !self.listed.contains(&id)) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    fn make(&self) -> Result<()> {
        let made = create_private_directory(&self.path);
        made.with_context(|| format!("could not make {}", self.path.display()))
    }

    /// False where the file system has no hard links.
    fn link(&self, source: &Path, id: BlobId) -> Result<bool> {
        self.make()?;
        let link = tempfile::Builder::new().make_in(&self.path, |it| fs::hard_link(source, it));
        let Ok(link) = link else {
            return Ok(false);
        };
        link.persist(self.path.join(id.to_string()))?;
        Ok(true)
    }
}

impl Shelf for BlobDirectory {
    /// An earlier copy is read before it is trusted, or damage would pass to every later backup.
    fn has(&mut self, id: BlobId) -> Result<bool> {
        let name = id.to_string();
        let mut is_here = read_sound(&self.path.join(&name), id).is_some();
        if !is_here {
            let mut copies = self.others.iter().map(|other| other.join(&name));
            if let Some(copy) = copies.find(|copy| read_sound(copy, id).is_some()) {
                is_here = self.link(&copy, id)?;
            }
        }
        if is_here {
            self.listed.insert(id);
        }
        Ok(is_here)
    }

    fn put(&mut self, id: BlobId, bytes: &[u8]) -> Result<()> {
        self.make()?;
        let mut file = NamedTempFile::new_in(&self.path)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(self.path.join(id.to_string()))?;
        self.listed.insert(id);
        self.copied_bytes += bytes.len() as u64;
        Ok(())
    }
}

fn read_sound(path: &Path, id: BlobId) -> Option<Vec<u8>> {
    if path.metadata().ok()?.len() != u64::from(id.length) {
        return None;
    }
    let bytes = fs::read(path).ok()?;
    (blake3::hash(&bytes) == id.hash).then_some(bytes)
}
