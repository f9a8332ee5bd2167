//! The large values of urgent transactions, which are read and served before the others of their kind, and before rows.

use std::collections::{BTreeMap, VecDeque};

use siding_store::BlobId;

use super::Exchange;

/// So many of the newest are remembered.
const HURRIED_MAX: usize = 4096;

/// Each has a *rank*, which is below the number of any other want.
#[derive(Default)]
pub(super) struct Hurried {
    ranks: BTreeMap<BlobId, u64>,
    oldest_first: VecDeque<BlobId>,
    count: u64,
}

impl Hurried {
    pub(super) fn rank(&self, id: &BlobId) -> Option<u64> {
        self.ranks.get(id).copied()
    }

    pub(super) fn contains(&self, id: &BlobId) -> bool {
        self.ranks.contains_key(id)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &BlobId> {
        self.oldest_first.iter()
    }

    /// Returns its rank, if it had none.
    fn add(&mut self, id: BlobId) -> Option<u64> {
        if self.contains(&id) {
            return None;
        }
        self.count += 1;
        self.ranks.insert(id, self.count);
        self.oldest_first.push_back(id);
        if self.oldest_first.len() > HURRIED_MAX {
            let oldest = self.oldest_first.pop_front().expect("there are many");
            self.ranks.remove(&oldest);
        }
        Some(self.count)
    }
}

impl Exchange {
    /// Has these blobs go first, if they are wanted here or by a peer. Each comes with whether it is an attachment.
    pub(crate) fn hurry(&self, blobs: &[(BlobId, bool)]) {
        let mut state = self.state.lock();
        for (id, _) in blobs {
            if let Some(rank) = state.hurried.add(*id) {
                state.renumber(*id, rank);
                (state.wake_tender)();
            }
        }
    }
}
