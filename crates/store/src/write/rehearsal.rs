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
use std::time::{Duration, Instant};

use siding_crdt::bytes::Reader;
use siding_crdt::{Document, RowKey};
use siding_disk::Result;

use crate::gc::live_set::Sieve;
use crate::input::changes::ChangeList;
use crate::input::terms::{Source, Terms};
use crate::keys::Sink;
use crate::read::schema::{Derived, Schema};
use crate::read::snapshot::Snapshot;
use crate::shared::Shared;
use crate::size::Size;
use crate::sort::run::{put_entry, read_entry};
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
    rows: BTreeMap<RowKey, Derivation>,
}

/// The outcome of one call of [`Schema::derive`].
pub(crate) struct Derivation {
    old: Document,
    new: Document,
    entries: Entries,
    notes: Vec<u8>,
    took: Duration,
}

/// Changes to keys, in the order in which they were made.
#[derive(Default)]
struct Entries(Vec<u8>);

impl Sink for Entries {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        put_entry(&mut self.0, (key, Some(value)));
    }

    fn delete(&mut self, key: &[u8]) {
        put_entry(&mut self.0, (key, None));
    }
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
            derived_bytes += derivation.entries.0.len() + derivation.notes.len();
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

    /// What was derived for this change of the row `key`, if it is the one that was rehearsed.
    pub(crate) fn find(&self, key: RowKey, old: &Document, new: &Document) -> Option<&Derivation> {
        self.rows.get(&key).filter(|row| row.is_of(old, new))
    }
}

impl Derivation {
    fn new(
        schema: &dyn Schema,
        key: RowKey,
        old: Document,
        new: Document,
        buffer: &mut Vec<u8>,
    ) -> Self {
        let (mut entries, mut notes) = (Entries::default(), Vec::new());
        let mut out = Derived {
            sink: &mut entries,
            key: buffer,
            notes: Some(&mut notes),
        };
        let began = Instant::now();
        schema.derive(key, &old, &new, &mut out);
        Self {
            old,
            new,
            entries,
            notes,
            took: began.elapsed(),
        }
    }

    /// Forwarded cells get other places each time, and nothing that is derived depends on those.
    fn is_of(&self, old: &Document, new: &Document) -> bool {
        self.old == *old && self.new.has_same_writes(new)
    }

    /// Does to `out` what the schema did.
    pub(crate) fn replay(&self, out: &mut Derived<'_>) {
        let mut reader = Reader(&self.entries.0);
        while let Some((key, value)) = read_entry(&mut reader) {
            match value {
                Some(value) => out.sink.put(key, value),
                None => out.sink.delete(key),
            }
        }
        if let Some(notes) = &mut out.notes {
            notes.extend_from_slice(&self.notes);
        }
    }
}
