//! The files of a change that has failed.
//!
//! A salvage that has lost the list takes a file for listed if RocksDB has gone on since the file got its lasting name
//! (`repair/damaged_segments.rs`). So no write may follow a failed one until that one's files have lost those names again.

use std::sync::Arc;

use parking_lot::Mutex;
use siding_disk::{Error, Result};

use crate::segments::file::{SegmentFile, SegmentFolder};

/// `None` if no change has failed since the last one that succeeded. All calls are made under the commit lock.
#[derive(Default)]
pub(crate) struct FailedFiles(Mutex<Option<Vec<Arc<SegmentFile>>>>);

impl FailedFiles {
    /// Takes in that the write which was to list the new `files` has ended with `error`.
    pub(crate) fn add(&self, files: Vec<Arc<SegmentFile>>, error: &Error) {
        let mut failed = self.0.lock();
        let in_doubt = failed.get_or_insert_default();
        for file in files {
            if matches!(error, Error::DiskFull) {
                // Nothing was written, and the next write may need the room. The file goes with its last reader.
                _ = file.take_name_back();
            } else {
                // The write may be on disk. Only the next start can tell, or a later write that RocksDB takes.
                file.set_kept(true);
                in_doubt.push(file);
            }
        }
    }

    /// Must succeed before each write.
    pub(crate) fn disown(&self, folder: &SegmentFolder) -> Result<()> {
        let failed = self.0.lock();
        let Some(files) = &*failed else {
            return Ok(());
        };
        for file in files {
            file.take_name_back()?;
        }
        folder.sync()
    }

    /// Deletes them, once RocksDB has taken a later write. It does so only if the failed one has left no trace.
    pub(crate) fn discard(&self) {
        for file in self.0.lock().take().into_iter().flatten() {
            file.set_kept(false);
        }
    }
}
