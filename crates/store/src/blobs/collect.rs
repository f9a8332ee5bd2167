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
use std::time::Duration;

use super::{BlobId, Blobs, Form, remove_if_present};
use crate::{Result, Snapshot, Store};

/// A transfer that broke off may go on this much later, and finds its blobs as it left them.
const PARTIAL_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);

impl Blobs {
    /// Called for every snapshot that is made.
    pub(crate) fn track(&self, snapshot: &Snapshot) {
        let mut snapshots = self.snapshots.lock();
        // Pruning only when the list would grow keeps the cost of a commit constant.
        if snapshots.len() == snapshots.capacity() {
            snapshots.retain(|snapshot| snapshot.is_alive());
        }
        snapshots.push(snapshot.downgrade());
    }

    /// Whether any snapshot that is still in use refers to the blob, from a row or from its history.
    pub fn is_in_any_snapshot(&self, id: &BlobId) -> Result<bool> {
        self.any_snapshot(|snapshot| Ok(snapshot.refers_to(id)? || snapshot.history_refers_to(id)?))
    }

    /// Whether any snapshot that is still in use refers to the blob from a row that has not left this node's scopes.
    pub fn is_in_sight_of_any_snapshot(&self, id: &BlobId) -> Result<bool> {
        self.any_snapshot(|snapshot| {
            Ok(snapshot.refers_to(id)? && snapshot.document(id.row)?.is_here())
        })
    }

    fn any_snapshot(&self, test: impl Fn(&Snapshot) -> Result<bool>) -> Result<bool> {
        let tracked = self.snapshots.lock();
        let snapshots = Vec::from_iter(tracked.iter().filter_map(|it| it.upgrade()));
        drop(tracked);
        for snapshot in snapshots {
            if test(&snapshot)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Tells whether it removed the file.
    fn remove_unless_needed(&self, id: BlobId, form: Form) -> Result<bool> {
        if self.fetcher().is_some_and(|fetcher| fetcher.must_keep(id)) {
            return Ok(false);
        }
        let pins = self.pins.lock();
        if pins.contains_key(&self.pin_key(&id)) || self.is_kept(&id) {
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

impl Store {
    /// Removes the files of the blobs that nothing needs, and says how many there were. It takes
    /// time in proportion to the number of blobs.
    pub fn collect_blobs(&self) -> Result<usize> {
        let blobs = self.blobs();
        let mut removed = 0;
        for directory in blobs.directories()? {
            let newest = self.snapshot();
            let mut unreferenced = Vec::new();
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                let Some((id, form)) = identify(&entry) else {
                    continue;
                };
                if form != Form::Whole && blobs.has(&id) {
                    remove_if_present(&entry.path())?;
                } else if !newest.refers_to(&id)? && (form != Form::Partial || is_stale(&entry)) {
                    unreferenced.push((id, form));
                }
            }
            drop(newest);
            for (id, form) in unreferenced {
                if !self.knows_all_references() {
                    return Ok(removed);
                }
                removed += usize::from(blobs.remove_unless_needed(id, form)?);
            }
        }
        Ok(removed)
    }

    /// Reads every blob that a row refers to, so that damage is found and the blob is fetched again
    /// before it is needed. That can take hours, so it holds no snapshot meanwhile.
    /// Returns how many are damaged.
    pub fn scrub_blobs(&self) -> Result<usize> {
        let (mut last_checked, mut damaged) = (None, 0);
        loop {
            let Some(next) = self.snapshot().blobs(last_checked).next() else {
                return Ok(damaged);
            };
            let (id, _) = next?;
            if !self.blobs().verify(&id)? && self.blobs().is_damaged(&id) {
                damaged += 1;
            }
            last_checked = Some(id);
        }
    }

    /// Gives the blobs that no row refers to a second name in `directory`, where they outlive
    /// collection. After a salvage they may be all that is left of rows that could not be read.
    ///
    /// If they `may_be_owed` to a peer that has their rows, they get keep files too, and so stay in place.
    pub(crate) fn keep_unreferenced_blobs(
        &self,
        directory: &Path,
        may_be_owed: bool,
    ) -> Result<()> {
        let snapshot = self.snapshot();
        let mut awaited = Vec::new();
        for source in self.blobs().directories()? {
            for entry in fs::read_dir(source)? {
                let entry = entry?;
                let (source, kept) = (entry.path(), directory.join(entry.file_name()));
                if let Some((id, Form::Whole)) = identify(&entry)
                    && !snapshot.refers_to(&id)?
                    && !snapshot.history_refers_to(&id)?
                {
                    if may_be_owed && !self.blobs().is_kept(&id) {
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
            fs::File::open(directory)?.sync_all()?;
        }
        self.blobs().keep(&awaited)
    }

    /// False while rows may yet come back that no snapshot shows: those of a damaged database, and
    /// those of a write that failed and may be in the WAL all the same.
    fn knows_all_references(&self) -> bool {
        let health = &self.shared.engine.health;
        !health.is_damaged() && !health.has_write_failed() && !self.needs_salvage()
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
