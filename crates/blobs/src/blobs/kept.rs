//! Blobs that must stay although no row here refers to them.
//!
//! Each has a *keep file*, `blobs/kept/<id>.kept`, and is neither collected nor evicted while that
//! exists. It is a file, and not a key, because it has to outlive a damaged database. It holds a
//! note for whoever asked for it. A note that cannot be read still keeps the blob.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use siding_crdt::BlobId;
use siding_disk::Result;

use crate::blobs::{Blobs, remove_if_present};

const SUFFIX: &str = ".kept";

impl Blobs {
    /// Keeps each blob until [`Blobs::stop_keeping`] is called for it, even through a power cut.
    ///
    /// Only the files' names are synced, since there may be very many. So a power cut can empty a
    /// note.
    pub fn keep(&self, notes: &[(BlobId, Vec<u8>)]) -> Result<()> {
        if notes.is_empty() {
            return Ok(());
        }
        fs::create_dir_all(self.kept_directory())?;
        for (id, note) in notes {
            fs::write(self.keep_file(id), note)?;
        }
        self.sync_directories([self.kept_directory()])
    }

    /// Lets the blob be collected again. It does nothing if the blob is not kept.
    pub fn stop_keeping(&self, id: &BlobId) -> Result<()> {
        remove_if_present(&self.keep_file(id))
    }

    /// The note of a blob that is kept, if it can be read.
    pub fn kept_note(&self, id: &BlobId) -> Option<Vec<u8>> {
        fs::read(self.keep_file(id)).ok()
    }

    /// All the blobs that are kept.
    pub fn kept(&self) -> Result<Vec<BlobId>> {
        let entries = match fs::read_dir(self.kept_directory()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut ids = Vec::new();
        for entry in entries {
            let name = entry?.file_name();
            if let Some(name) = name.to_str().and_then(|name| name.strip_suffix(SUFFIX))
                && let Ok(id) = name.parse()
            {
                ids.push(id);
            }
        }
        ids.sort();
        Ok(ids)
    }

    /// If in doubt, it is.
    pub(super) fn is_kept(&self, id: &BlobId) -> bool {
        self.keep_file(id).try_exists().unwrap_or(true)
    }

    fn kept_directory(&self) -> PathBuf {
        self.root.join("kept")
    }

    fn keep_file(&self, id: &BlobId) -> PathBuf {
        self.kept_directory().join(format!("{id}{SUFFIX}"))
    }
}
