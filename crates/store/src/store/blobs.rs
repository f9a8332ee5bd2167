//! Collecting, scrubbing and keeping blobs, by what the snapshots refer to.

use std::path::Path;

use siding_disk::Result;

use crate::store::Store;

impl Store {
    /// Removes the files of the blobs that nothing needs, and says how many there were. It takes
    /// time in proportion to the number of blobs.
    pub fn collect_blobs(&self) -> Result<usize> {
        self.blobs().collect(
            || self.snapshot().as_referrer(),
            || self.knows_all_references(),
        )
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
        self.blobs()
            .keep_unreferenced(&self.snapshot().as_referrer(), directory, may_be_owed)
    }

    /// False while rows may yet come back that no snapshot shows: those of a damaged database, and
    /// those of a write that failed and may be in the WAL all the same.
    fn knows_all_references(&self) -> bool {
        let health = &self.shared.engine.health;
        !health.is_damaged() && !health.has_write_failed() && !self.needs_salvage()
    }
}
