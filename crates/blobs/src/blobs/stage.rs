//! Blobs that this node's own transactions write.
//!
//! A value goes to a scratch file as soon as a statement stores it, so a transaction's memory does
//! not grow with its large values. A rollback drops the file, and every start empties the scratch
//! directory. Only the commit, which knows the row's final id, syncs the file and names it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use siding_crdt::blob_reference::BLOB_BYTES_MAX;
use siding_crdt::{BlobId, BlobRef, RowKey};
use siding_disk::{Error, Result, check_scratch_room, share_out};
use tempfile::TempPath;

use crate::blobs::{BlobPin, Blobs, Form};
use crate::file;

/// A file system writes the files that are synced at the same time in one go.
const SYNC_THREADS: usize = 16;

/// A large value that is on disk, and belongs to no row yet. Cheap to clone. Its file goes with the
/// last clone.
#[derive(Clone, Debug)]
pub struct StagedBlob {
    hash: [u8; 32],
    length: u32,
    path: Arc<TempPath>,
}

impl StagedBlob {
    /// What a cell that has this value holds.
    pub fn reference(&self, is_attachment: bool) -> BlobRef {
        BlobRef {
            hash: self.hash,
            length: self.length,
            is_attachment,
        }
    }

    /// The bytes, checked against their hash.
    pub fn read(&self) -> Result<Vec<u8>> {
        let file = File::open(&*self.path)?;
        file::read(&file, &self.hash, self.length)
            .ok_or_else(|| Error::damaged("a large value that the transaction wrote"))
    }
}

impl Blobs {
    /// Writes a value to a scratch file, for `WriteSet::put_blob`.
    pub fn stage(&self, bytes: &[u8]) -> Result<StagedBlob> {
        assert!(!bytes.is_empty(), "only large values are blobs");
        if bytes.len() > BLOB_BYTES_MAX as usize {
            return Err(Error::ValueTooBig);
        }
        let (hash, tree) = file::hash(bytes, bytes.len() as u64)?;
        check_scratch_room(&self.scratch, 0, bytes.len() + tree.len())?;
        let (mut file, path) = scratch_files().tempfile_in(&self.scratch)?.into_parts();
        file.write_all(bytes)?;
        file.write_all(&tree)?;
        Ok(StagedBlob {
            hash,
            length: bytes.len() as u32,
            path: Arc::new(path),
        })
    }

    /// Stores values durably as blobs of their rows, outside any commit.
    pub fn put(&self, values: &[(RowKey, StagedBlob)]) -> Result<()> {
        let mut files = BTreeMap::new();
        for (row, staged) in values {
            let id = staged.reference(false).id(*row);
            files.insert(id, self.another_name(&staged.path)?);
        }
        self.sync_and_install(&files)
    }

    /// Gives `row` a blob of its own with the bytes of `source`, durably and outside any commit.
    pub fn copy(self: &Arc<Self>, source: BlobId, row: RowKey) -> Result<()> {
        let mut new = NewBlobs::default();
        new.copy(self, source, row)?;
        new.install(self).map(drop)
    }

    fn sync_and_install(&self, files: &BTreeMap<BlobId, TempPath>) -> Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        let threads = files.len().min(SYNC_THREADS);
        share_out(threads, files.values().map(Ok), |paths| {
            for path in paths {
                File::options().write(true).open(path)?.sync_all()?;
            }
            Ok(())
        })?;
        self.install(files.iter().map(|(id, path)| (*id, &**path)).collect())
    }

    /// A scratch file with the same bytes, which are copied only where there are no hard links.
    fn another_name(&self, source: &Path) -> Result<TempPath> {
        let linked = scratch_files().make_in(&self.scratch, |path| fs::hard_link(source, path));
        if let Ok(link) = linked {
            return Ok(link.into_temp_path());
        }
        check_scratch_room(&self.scratch, 0, fs::metadata(source)?.len() as usize)?;
        let copy = scratch_files().tempfile_in(&self.scratch)?.into_temp_path();
        fs::copy(source, &copy)?;
        Ok(copy)
    }
}

fn scratch_files() -> tempfile::Builder<'static, 'static> {
    let mut builder = tempfile::Builder::new();
    builder.prefix("blob-").rand_bytes(12);
    builder
}

/// The blobs that one commit adds.
#[derive(Default)]
pub struct NewBlobs {
    files: BTreeMap<BlobId, TempPath>,
    pins: Vec<BlobPin>,
}

impl NewBlobs {
    pub fn put(&mut self, blobs: &Arc<Blobs>, row: RowKey, value: &StagedBlob) -> Result<()> {
        self.add(blobs, value.reference(false).id(row), &value.path)
    }

    /// Gives `row` a blob of its own with the bytes of `source`.
    pub fn copy(&mut self, blobs: &Arc<Blobs>, source: BlobId, row: RowKey) -> Result<()> {
        let _pin = blobs.pin(source);
        if !blobs.has(&source) {
            let reason = "its row is about to get another id".to_owned();
            return Err(Error::BlobUnavailable(reason));
        }
        let path = blobs.path(&source, Form::Whole);
        self.add(blobs, BlobId { row, ..source }, &path)
    }

    fn add(&mut self, blobs: &Arc<Blobs>, id: BlobId, source: &Path) -> Result<()> {
        if !self.files.contains_key(&id) {
            self.pins.push(blobs.pin(id));
            self.files.insert(id, blobs.another_name(source)?);
        }
        Ok(())
    }

    pub fn contains(&self, id: &BlobId) -> bool {
        self.files.contains_key(id)
    }

    /// Makes them durable. The pins must be held until a snapshot refers to the blobs.
    pub fn install(self, blobs: &Blobs) -> Result<Vec<BlobPin>> {
        blobs.sync_and_install(&self.files)?;
        Ok(self.pins)
    }
}
