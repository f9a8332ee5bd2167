//! Telling a lone node from a copy of one.
//!
//! A folder that was copied before its first peer joined says that it is alone, although the original may have gone on to
//! hand out many values. Its contents cannot show that, but the file system does: no copy keeps a file's inode and its time
//! of change.

use std::os::unix::fs::MetadataExt;

use siding_store::Store;
use siding_values::Result;

use crate::catalog::stored::to_bytes;
use crate::errors::from_store;

const FILE: &str = "ORIGINAL";
const KEY: &[u8] = b"original";

/// Whether the folder was ever put back from a copy, or cloned, while it had no peers.
pub(super) fn was_copied(store: &Store) -> Result<bool> {
    let (path, snapshot) = (store.folder().join(FILE), store.snapshot());
    let identity = || {
        path.metadata()
            .ok()
            .map(|file| to_bytes(&(file.ino(), file.ctime(), file.ctime_nsec())))
    };
    if let Some(first) = snapshot.local(KEY).map_err(from_store)? {
        return Ok(identity() != Some(first));
    }
    std::fs::File::create(&path)?.sync_all()?;
    std::fs::File::open(store.folder())?.sync_all()?;
    let mut draft = store.draft(&snapshot);
    draft.put_local(KEY, &identity().unwrap_or_default());
    store.commit(draft).map(|_| false).map_err(from_store)
}
