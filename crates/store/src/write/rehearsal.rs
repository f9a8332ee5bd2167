//! Doing the slow part of a small merge before it joins a group commit.
//!
//! A group is merged under the commit lock, and few rows can still be much work. An index
//! expression may take seconds, a row may be cold or huge, and one moved row may take a million
//! children along. No local commit may wait for that. So a small merge is first *rehearsed* against
//! a snapshot, with no lock held and nothing written:
//!
//! - If it turns out to touch too much, it takes the path of large merges (`merge.rs`).
//! - Otherwise what the [`Schema`] derived for each row is kept. The group joins the rows again,
//!   which is quick, and replays that.
//!
//! Derived entries are a function of the schema and of a row's old and new documents. They are
//! replayed only if all three are the same, so a rehearsal saves time and cannot change a result.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use siding_disk::Result;

use crate::gc::sieve::Sieve;
use crate::input::changes::ChangeList;
use crate::input::terms::{Source, Terms};
use crate::read::schema::Schema;
use crate::read::snapshot::Snapshot;
use crate::shared::Shared;
use crate::size::Size;
use crate::write::derivation::{Derivation, Derivations};
use crate::write::placer::Placer;
use crate::write::round::Round;

/// About the most that the rows of a merge in a group commit may take in memory, and the most that may be derived from them.
const BYTES_MAX: usize = 4 << 20;
/// Deriving that takes no longer than this is done again under the commit lock if need be. That is
/// cheaper for everybody than another rehearsal and another group.
const REDO_MAX: Duration = Duration::from_millis(5);

/// What a small merge derives, if its rows and the schema stay as they were.
pub(crate) struct Rehearsal {
    /// Of the snapshot that it was made against.
    sequence: u64,
    schema: Arc<dyn Schema>,
    pub(super) rows: Derivations,
}

impl Rehearsal {
    /// Rehearses a merge against the newest snapshot, and reuses what is still true of an `earlier`
    /// rehearsal. Returns `None` if the merge is too much for a group commit.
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
        let mut sieve = Sieve::new(&now, terms.mends, None);
        for (key, change) in changes {
            round.admit(*key, change.clone(), &mut sieve, &mut placer)?;
            if round.bytes() > BYTES_MAX {
                return Ok(None);
            }
        }
        let children = round.follow(&mut placer, BYTES_MAX)?;
        // The merge's own rows can be among the children.
        if !round.to_follow.is_empty() || children > 2 * shared.options.small_rows {
            return Ok(None);
        }

        let mut known = match earlier {
            Some(earlier) if earlier.has_schema_of(&now) => earlier.rows,
            _ => BTreeMap::new(),
        };
        let (mut rows, mut buffer) = (BTreeMap::new(), Vec::new());
        let mut derived_bytes = 0;
        for (key, old, new) in round.into_changed_rows() {
            let derivation = match known.remove(&key) {
                Some(known) if known.is_of(&old, &new) => known,
                _ => Derivation::new(&**now.schema(), key, old, new, &mut buffer),
            };
            derived_bytes += derivation.bytes();
            if derived_bytes > BYTES_MAX {
                return Ok(None);
            }
            rows.insert(key, derivation);
        }
        Ok(Some(Self {
            sequence: now.sequence(),
            schema: now.schema().clone(),
            rows,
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
