//! Blobs that arrive from peers, a slice at a time.
//!
//! A blob fills from the front, so the length of its partial file is all the bookkeeping that there
//! is, and a transfer can go on after a restart or from another peer. Nothing is synced before the
//! last slice: a power cut then costs time, since the whole file is hashed before it counts.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::path::Path;

use siding_crdt::BlobId;
use siding_disk::{Error, Result, check_scratch_room};

use crate::blobs::{Blobs, Form, RECEIVE_LOCKS, remove_if_present};
use crate::file::{self, BlobSlice};

impl Blobs {
    /// How many of the blob's first bytes are here: its length, or else a number of whole blocks.
    pub fn received(&self, id: &BlobId) -> u64 {
        if self.has(id) {
            return id.length.into();
        }
        let stored = fs::metadata(self.path(id, Form::Partial)).map_or(0, |file| file.len());
        // A crash may have come before the file was synced. Its last block then finishes it again.
        file::whole_blocks(stored.min(u64::from(id.length).saturating_sub(1)))
    }

    /// Removes what has come of an unfinished blob, unless it is pinned, as it is during a transfer.
    pub fn discard_partial(&self, id: &BlobId) -> Result<()> {
        let pins = self.pins.lock();
        if !pins.contains_key(&self.pin_key(id)) {
            remove_if_present(&self.path(id, Form::Partial))?;
        }
        Ok(())
    }

    /// Checks a slice from a peer and stores it. Returns what [`Blobs::received`] then would, which
    /// can be less than before if the earlier slices turn out to be damaged. A slice that would
    /// leave a gap is ignored. The caller should hold a [pin](Blobs::pin).
    pub fn write_slice(&self, id: &BlobId, slice: &BlobSlice) -> Result<u64> {
        let Some(bytes) = file::open_slice(id, slice) else {
            return Err(Error::Malformed("a large value does not match its hash"));
        };
        let _lock = self.receive_locks[usize::from(id.hash[0]) % RECEIVE_LOCKS].lock();
        let received = self.received(id);
        let end = slice.offset + slice.length;
        if slice.offset > received || end <= received {
            return Ok(received);
        }
        let news = &bytes[(received - slice.offset) as usize..];
        check_scratch_room(&self.scratch, 0, news.len())?;

        let path = self.path(id, Form::Partial);
        if received == 0 {
            fs::create_dir_all(self.directory(id))?;
        }
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        let mut partial = options.open(&path)?;
        partial.seek(SeekFrom::Start(received))?;
        partial.write_all(news)?;
        if end < id.length.into() {
            return Ok(end);
        }

        partial.rewind()?;
        let hashed = file::hash(&partial, end).ok();
        let Some((_, tree)) = hashed.filter(|(hash, _)| *hash == id.hash) else {
            fs::remove_file(&path)?;
            return Ok(0);
        };
        partial.seek(SeekFrom::Start(end))?;
        partial.write_all(&tree)?;
        if let Err(error) = partial.sync_all() {
            // The system may have dropped what it could not write, and would not say so again.
            _ = fs::remove_file(&path);
            return Err(error.into());
        }
        drop(partial);
        self.install(vec![(*id, &path)])?;
        Ok(end)
    }

    /// Gives a whole file on another disk its final name. What a crash leaves of the copy is like any unfinished blob.
    pub(super) fn copy_in(&self, id: &BlobId, source: &Path) -> Result<()> {
        let _lock = self.receive_locks[usize::from(id.hash[0]) % RECEIVE_LOCKS].lock();
        check_scratch_room(&self.root, 0, fs::metadata(source)?.len() as usize)?;
        let path = self.path(id, Form::Partial);
        let copied = fs::copy(source, &path)
            .and_then(|_| File::options().write(true).open(&path)?.sync_all())
            .and_then(|()| fs::rename(&path, self.path(id, Form::Whole)));
        Ok(copied.inspect_err(|_| _ = fs::remove_file(&path))?)
    }
}
