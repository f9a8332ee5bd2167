//! Freeing the blobs that nothing needs.
//!
//! A blob is needed while any snapshot that is still in use refers to it, while it is pinned or
//! [kept](Blobs::keep), and while the [`BlobFetcher`](super::BlobFetcher) claims it. The collector
//! looks at the files themselves, so it finds what a delete, an overwrite, a failed commit and a
//! crash leave alike.
//!
//! Whoever is about to write a reference pins the blob first, and unpins it only once a snapshot has
//! the reference. So a blob that is in no snapshot while the pins are locked is garbage.

use std::fs::{self, DirEntry};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use siding_crdt::BlobId;
use siding_disk::Result;
use siding_platform::files::sync_directory;

use crate::blobs::{Blobs, Form, remove_if_present};
use crate::references::{BlobReferrer, ReferredFrom};

/// A transfer that broke off may go on this much later, and finds its blobs as it left them.
const PARTIAL_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);

impl Blobs {
    /// Called for every snapshot that is made.
    pub fn track(&self, snapshot: &Arc<dyn BlobReferrer>) {
        let mut snapshots = self.snapshots.lock();
        // Pruning only when the list would grow keeps the cost of a commit constant.
        if snapshots.len() == snapshots.capacity() {
            snapshots.retain(|snapshot| snapshot.strong_count() > 0);
        }
        snapshots.push(Arc::downgrade(snapshot));
    }

    /// Whether any snapshot that is still in use refers to the blob, from a row or from its history.
    pub fn is_in_any_snapshot(&self, id: &BlobId) -> Result<bool> {
        self.any_snapshot(id, ReferredFrom::RowOrHistory)
    }

    /// Whether any snapshot that is still in use refers to the blob from a row that has not left this node's scopes.
    pub fn is_in_sight_of_any_snapshot(&self, id: &BlobId) -> Result<bool> {
        self.any_snapshot(id, ReferredFrom::RowInSight)
    }

    fn any_snapshot(&self, id: &BlobId, from: ReferredFrom) -> Result<bool> {
        let tracked = self.snapshots.lock();
        let snapshots = Vec::from_iter(tracked.iter().filter_map(|it| it.upgrade()));
        drop(tracked);
        for snapshot in snapshots {
            if snapshot.refers_to(id, from)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Removes the files that nothing needs, and says how many there were. `snapshot` gives the newest one. It stops early
    /// unless the database `knows_all_references`.
    pub fn collect(
        &self,
        snapshot: impl Fn() -> Arc<dyn BlobReferrer>,
        knows_all_references: impl Fn() -> bool,
    ) -> Result<usize> {
        let mut removed = 0;
        for directory in self.directories()? {
            let newest = snapshot();
            let mut unreferenced = Vec::new();
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                let Some((id, form)) = identify(&entry) else {
                    continue;
                };
                if form != Form::Whole && self.has(&id) {
                    remove_if_present(&entry.path())?;
                } else if !newest.clone().refers_to(&id, ReferredFrom::Row)?
                    && (form != Form::Partial || is_stale(&entry))
                {
                    unreferenced.push((id, form));
                }
            }
            drop(newest);
            for (id, form) in unreferenced {
                if !knows_all_references() {
                    return Ok(removed);
                }
                removed += usize::from(self.remove_unless_needed(id, form)?);
            }
        }
        Ok(removed)
    }

    /// Links the blobs that `snapshot` does not refer to into `directory`. If they `may_be_owed`, they get keep files too.
    pub fn keep_unreferenced(
        &self,
        snapshot: &Arc<dyn BlobReferrer>,
        directory: &Path,
        may_be_owed: bool,
    ) -> Result<()> {
        let mut awaited = Vec::new();
        for source in self.directories()? {
            for entry in fs::read_dir(source)? {
                let entry = entry?;
                let (source, kept) = (entry.path(), directory.join(entry.file_name()));
                if let Some((id, Form::Whole)) = identify(&entry)
                    && !snapshot
                        .clone()
                        .refers_to(&id, ReferredFrom::RowOrHistory)?
                {
                    if may_be_owed && !self.is_kept(&id) {
                        awaited.push((id, Vec::new()));
                    }
                    if kept.exists() {
                        continue;
                    }
                    fs::create_dir_all(directory)?;
                    fs::hard_link(&source, &kept)
                        .or_else(|_| fs::copy(&source, &kept).map(drop))?;
                }
            }
        }
        if directory.exists() {
            sync_directory(directory)?;
        }
        self.keep(&awaited)
    }

    /// Tells whether it removed the file.
    fn remove_unless_needed(&self, id: BlobId, form: Form) -> Result<bool> {
        let key = self.pin_key(&id);
        *self.candidate.lock() = Some(key);
        if self.is_pinned(&id) || self.fetcher().is_some_and(|fetcher| fetcher.must_keep(id)) {
            return Ok(false);
        }
        let pins = self.pins.lock();
        if pins.contains_key(&key) || *self.candidate.lock() != Some(key) || self.is_kept(&id) {
            return Ok(false);
        }
        if self.is_in_any_snapshot(&id)? {
            return Ok(false);
        }
        remove_if_present(&self.path(&id, form))?;
        self.not_yet_durable.lock().remove(&id);
        Ok(true)
    }
}

fn identify(entry: &DirEntry) -> Option<(BlobId, Form)> {
    let name = entry.file_name().into_string().ok()?;
    for form in Form::ALL {
        if let Some(Ok(id)) = name.strip_suffix(form.suffix()).map(str::parse) {
            return Some((id, form));
        }
    }
    None
}

fn is_stale(entry: &DirEntry) -> bool {
    let modified = entry.metadata().and_then(|file| file.modified());
    modified.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > PARTIAL_LIFE))
}
