//! How much one change may do under the commit lock.
//!
//! A count of rows says little: a stored row may be huge or much contested, a text may have thousands of index entries,
//! and one moved row may take a million children along. So a change is charged for each thing as it meets it, both when it is
//! rehearsed (`rehearsal.rs`) and in its group. One that runs out is given up unwritten, and is prepared to the side (`merge.rs`).

use siding_disk::Result;

use crate::gc::sieve::Sieve;
use crate::input::changes::ChangeList;
use crate::input::terms::Terms;
use crate::options::Options;
use crate::read::snapshot::Snapshot;
use crate::write::cost::cost_of_cells;
use crate::write::placer::Placer;
use crate::write::round::Round;

/// See `cost.rs`.
pub(super) const COST_MAX: usize = 4 << 20;

#[derive(Clone, Copy)]
pub(super) struct Budget {
    cost: usize,
    /// Each that follows its parent is signed.
    children: usize,
}

impl Budget {
    /// For a commit whose peers have a copy already, so that it can no longer change its size.
    pub(super) const UNLIMITED: Self = Self {
        cost: usize::MAX,
        children: usize::MAX,
    };

    pub(super) fn new(options: &Options) -> Self {
        Self {
            cost: COST_MAX,
            // The change's own rows can be among them.
            children: 2 * options.small_rows,
        }
    }

    /// Joins `changes` into `round`, and has their children follow. If that would cost too much it stops half way and
    /// returns false, and the round must be thrown away.
    pub(super) fn join(
        self,
        (changes, terms): (&ChangeList, &Terms),
        now: &Snapshot,
        round: &mut Round<'_>,
        placer: &mut Placer,
    ) -> Result<bool> {
        let cost_max = round.cost().saturating_add(self.cost);
        let mut sieve = Sieve::new(now, terms.mends, terms.drafted_at.as_ref());
        for (key, change) in changes {
            // Joining a huge row takes far longer than reading it.
            round.document(*key)?;
            round.charge(cost_of_cells(change));
            if round.cost() > cost_max {
                return Ok(false);
            }
            round.admit(*key, terms.stamped(change), &mut sieve, placer)?;
        }
        round.children_left = self.children;
        round.follow(placer, cost_max)?;
        Ok(round.to_follow.is_empty())
    }
}
