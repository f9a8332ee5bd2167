//! Housekeeping of any size, as a series of small commits.
//!
//! Local keys are written under the store's commit lock. Millions in one commit would stop all clients for seconds.

use siding_store::{Snapshot, Store, WriteSet};
use siding_values::Result;

use crate::errors::from_store;

/// About a millisecond's work under the lock.
const ENTRIES_IN_A_COMMIT: usize = 1024;

/// Writes that need not land together. They do land in order.
pub(crate) struct Portions<'a> {
    store: &'a Store,
    read: &'a Snapshot,
    draft: WriteSet,
    entries: usize,
}

impl<'a> Portions<'a> {
    /// `read` is the snapshot that the writes are made from.
    pub fn new(store: &'a Store, read: &'a Snapshot) -> Self {
        let mut draft = store.draft(read);
        draft.skip_gate();
        Self {
            store,
            read,
            draft,
            entries: 0,
        }
    }

    /// The draft for one more entry, all of whose writes land together.
    pub fn draft(&mut self) -> Result<&mut WriteSet> {
        if self.entries == ENTRIES_IN_A_COMMIT {
            std::mem::replace(self, Self::new(self.store, self.read)).finish()?;
        }
        self.entries += 1;
        Ok(&mut self.draft)
    }

    pub fn finish(self) -> Result<()> {
        self.store.commit(self.draft).map(drop).map_err(from_store)
    }
}
