//! The merges that the store has called off, because they would fetch a row (`borders.rs` there).
//!
//! That depends on rows, so no heads foretell it. What ends it is a batch in which the row comes back by itself. The same merge is
//! therefore held back until a transfer can add something to it, or another merge has been applied. A merge is known by the heads
//! that it brings, since its transfers may have been used up and sent again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use siding_store::{Doubt, Seq, Snapshot};

use crate::proto::manifest::Lane;
use crate::staging::transfer::Transfer;

/// Each batch that arrives meanwhile leads to an attempt. To forget one only has it made again.
const ATTEMPTS_MAX: usize = 64;

/// What some transfers bring.
#[derive(Default, PartialEq)]
struct Extent {
    /// The furthest position in each lane.
    ends: BTreeMap<Lane, Seq>,
    /// Where depots' rows begin. Those may have one that a damaged tablet's batch of the same heads lacks.
    starts_from_depots: BTreeMap<Lane, Seq>,
}

struct Attempt {
    extent: Extent,
    /// The [last merge](Snapshot::last_merge) before it.
    after: u64,
    doubt: Doubt,
}

#[derive(Clone, Default)]
pub(crate) struct CalledOff(VecDeque<Arc<Attempt>>);

impl CalledOff {
    /// Takes in that `group` would have brought `doubt`, `after` a [merge](Snapshot::last_merge).
    pub(crate) fn add<'a>(
        &mut self,
        group: impl Iterator<Item = &'a Transfer>,
        after: u64,
        doubt: Doubt,
    ) {
        if self.0.len() == ATTEMPTS_MAX {
            self.0.pop_front();
        }
        let extent = extent_of(group);
        self.0.push_back(Arc::new(Attempt {
            extent,
            after,
            doubt,
        }));
    }

    /// Forgets the attempts that could end otherwise `now`.
    pub(crate) fn forget_outdated(&mut self, now: &Snapshot) {
        self.0.retain(|attempt| attempt.after == now.last_merge());
    }

    /// Why it is no use to merge just those of `group` that are not being merged already.
    pub(crate) fn doubt_of(&self, group: &[&Transfer]) -> Option<Doubt> {
        if self.0.is_empty() {
            return None;
        }
        let extent = extent_of(group.iter().copied().filter(|it| !it.is_applying()));
        let found = self.0.iter().find(|attempt| attempt.extent == extent)?;
        Some(found.doubt)
    }
}

fn extent_of<'a>(group: impl Iterator<Item = &'a Transfer>) -> Extent {
    let mut extent = Extent::default();
    for transfer in group {
        for head in transfer.basis() {
            let end = extent.ends.entry(head.lane()).or_default();
            *end = head.position.max(*end);
        }
        for span in transfer
            .manifest
            .spans
            .iter()
            .filter(|_| transfer.is_from_depot)
        {
            let start = extent
                .starts_from_depots
                .entry(span.lane)
                .or_insert(span.from);
            *start = span.from.min(*start);
        }
    }
    extent
}
