//! Doing the slow part of a small change before it joins a group commit.
//!
//! A group is merged under the commit lock, and an index expression may take seconds for a single row. No other commit may
//! wait for that. So every small change, local or a peer's, is first *rehearsed* against a snapshot, with no lock held and
//! nothing written:
//!
//! - If it exceeds its budget (`budget.rs`), it takes the path of larger changes (`merge.rs`).
//! - Otherwise what the [`Schema`] derived for each row is kept. The group joins the rows again,
//!   which is quick, and replays that.
//!
//! Derived entries are a function of the schema and of a row's old and new documents. They are
//! replayed only if all three are the same, so a rehearsal saves time and cannot change a result.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use siding_disk::Result;

use crate::input::changes::ChangeList;
use crate::input::terms::{Source, Terms};
use crate::read::schema::Schema;
use crate::read::snapshot::Snapshot;
use crate::shared::Shared;
use crate::size::Size;
use crate::write::budget::{Budget, COST_MAX};
use crate::write::derivation::{Derivation, Derivations};
use crate::write::placer::Placer;
use crate::write::round::Round;

/// Deriving that takes no longer than this is done again under the commit lock if need be. That is
/// cheaper for everybody than another rehearsal and another group.
const REDO_MAX: Duration = Duration::from_millis(5);

/// What a small change derives, if its rows and the schema stay as they were.
pub(crate) struct Rehearsal {
    /// Of the snapshot that it was made against.
    sequence: u64,
    schema: Arc<dyn Schema>,
    pub(super) rows: Derivations,
    /// Of its rows and of what is derived from them.
    pub(super) cost: usize,
}

impl Rehearsal {
    /// Rehearses a change against the newest snapshot, and reuses what is still true of an `earlier`
    /// rehearsal. Returns `None` if the change is too much for a group commit.
    pub(crate) fn run(
        shared: &Shared,
        changes: &ChangeList,
        terms: &Terms,
        earlier: Option<Self>,
    ) -> Result<Option<Self>> {
        let now = shared.snapshot();
        // The places that this gives out are thrown away with it.
        let mut placer = Placer::new(shared.writers.read().origin(Size::Small), now.clone());
        if let Source::Peer { heads } = &terms.source {
            placer.new_writers.add(heads);
        }
        let mut round = Round::new(&now, None, &shared.key);
        // The group will refuse a change to a scope that has just been given up.
        let is_held = terms.scopes.iter().all(|it| now.holdings().contains(*it));
        let budget = Budget::new(&shared.options);
        if is_held && !budget.join((changes, terms), &now, &mut round, &mut placer)? {
            return Ok(None);
        }

        let mut known = match earlier {
            Some(earlier) if earlier.has_schema_of(&now) => earlier.rows,
            _ => BTreeMap::new(),
        };
        let (mut rows, mut buffer) = (BTreeMap::new(), Vec::new());
        let (mut cost, mut derived_bytes) = (round.cost(), 0);
        for (key, old, new) in round.into_changed_rows() {
            let derivation = match known.remove(&key) {
                Some(known) if known.is_of(&old, &new) => known,
                _ => Derivation::new(&**now.schema(), key, old, new, &mut buffer),
            };
            cost += derivation.cost();
            derived_bytes += derivation.bytes();
            // A merge has no medium size. One that leaves its group waits for a large merge, and all later ones wait with it.
            if COST_MAX
                < if terms.is_merge() {
                    derived_bytes
                } else {
                    cost
                }
            {
                return Ok(None);
            }
            rows.insert(key, derivation);
        }
        Ok(Some(Self {
            sequence: now.sequence(),
            schema: now.schema().clone(),
            rows,
            cost,
        }))
    }

    /// Gives `round` the rows that were read, unless anything has been written since.
    pub(crate) fn share_reads(&self, now: &Snapshot, round: &mut Round<'_>) {
        if self.sequence == now.sequence() {
            for (key, derivation) in &self.rows {
                round.note_stored(*key, &derivation.old);
            }
        }
    }

    /// Whether it was made under the schema that `now` has. If not, none of it may be replayed.
    pub(crate) fn has_schema_of(&self, now: &Snapshot) -> bool {
        Arc::ptr_eq(&self.schema, now.schema())
    }

    /// Whether so much has changed since that merging into `round` could now be slow.
    pub(crate) fn is_outdated(&self, now: &Snapshot, round: &mut Round<'_>) -> Result<bool> {
        // Nothing tells what a new index costs.
        if !self.has_schema_of(now) {
            return Ok(!self.rows.is_empty());
        }
        if self.rows.values().map(|row| row.took).sum::<Duration>() <= REDO_MAX {
            return Ok(false);
        }
        let mut to_redo = Duration::ZERO;
        for (key, derivation) in &self.rows {
            if *round.document(*key)? != derivation.old {
                to_redo += derivation.took;
            }
        }
        Ok(to_redo > REDO_MAX)
    }
}
