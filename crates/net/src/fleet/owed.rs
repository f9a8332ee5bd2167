//! The one account of the commits that only this node may have, in their rows or in their attachments.
//!
//! `siding.reached_depot()` reads it, and so does the word that `delivered_through` waits for (`office/authors_word.rs`). The claim
//! of `siding.is_safe()` has the same trails and the same custody, and other nodes' work besides (`safety/claim.rs`).
//! It is kept by commit and by file. So it does not matter what has since become of a scope, a period or a row.

use std::time::Instant;

use siding_store::{BlobId, Reached, Unsynced};
use siding_sync::blobs::Undelivered;

use crate::Result;
use crate::node::Node;

#[derive(Default)]
pub(crate) struct Owed {
    rows: Option<Unsynced>,
    attachments: Option<Undelivered>,
}

impl Owed {
    /// Whether it has any part of the commit with this number, or of an earlier one.
    pub fn has_any_through(&self, commit: u64) -> bool {
        self.has_rows_through(commit)
            || self
                .attachments
                .is_some_and(|it| it.oldest_commit <= commit)
    }

    fn has_rows_through(&self, commit: u64) -> bool {
        self.rows.is_some_and(|it| it.oldest_number <= commit)
    }
}

impl Node {
    /// The rows that have not come as far as `reached`, and the attachments that no keeper has. A depot's own disk counts.
    pub(crate) fn owed(&self, reached: Reached) -> Result<Owed> {
        if self.is_own_depot() {
            return Ok(Owed::default());
        }
        Ok(Owed {
            rows: self.unsynced(reached),
            attachments: self.undelivered()?,
        })
    }

    /// The files that it owes of the commit with this number and of earlier ones. `None` while it owes rows of those too.
    pub(crate) fn files_owed_through(
        &self,
        commit: u64,
        reached: Reached,
    ) -> Result<Option<Vec<BlobId>>> {
        let owed = self.owed(reached)?;
        if owed.has_rows_through(commit) {
            return Ok(None);
        }
        let files = owed
            .attachments
            .map(|_| self.replica.blobs().undelivered_through(commit));
        Ok(Some(files.unwrap_or_default()))
    }

    pub(crate) fn undelivered(&self) -> Result<Option<Undelivered>> {
        let blobs = self.replica.blobs();
        blobs.set_shut_out(self.shut_out().is_some());
        Ok(blobs.undelivered(Instant::now())?)
    }

    /// A depot's own disk counts, for as long as it is a depot of its fleet. One that has lost
    /// scopes holds them until it has handed them over, but is their depot no more.
    pub(crate) fn is_own_depot(&self) -> bool {
        let (snapshot, own) = (self.store.snapshot(), self.authority.member(self.id));
        self.is_depot(self.id)
            && own.is_some_and(|it| it.readable.includes(snapshot.holdings()))
            && self.shut_out().is_none()
    }
}
