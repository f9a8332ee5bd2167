//! Joining a large change's rows into the stored ones, on one thread.
//!
//! A change that is news to a [plain](siding_crdt::document::plain) row, or the insert of one, is only joined. Any other is
//! first sifted, and then has its fragments brought into line. A peer's plain insert is not even encoded again.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use siding_crdt::{Document, RowKey, ScopeId, ScopeSet, Version};
use siding_disk::Result;

use crate::gc::forget::without_hidden;
use crate::gc::live_set::spare_plain_row;
use crate::gc::sieve::Sieve;
use crate::input::changes::{Chunk, stamp, value_bytes};
use crate::keys::{self, Sink};
use crate::moves::authors::NewWriters;
use crate::moves::borders::arrivals::home_of_moved;
use crate::moves::follow::{Follow, parent_has_wandered};
use crate::moves::forwarding::{Sources, has_wandered, is_dragged_away, sources_of_delete};
use crate::moves::gaining::has_gone_to;
use crate::read::lookup::DocumentReader;
use crate::read::snapshot::Snapshot;
use crate::write::head_start::is_derived;
use crate::write::placer::{Placer, needs_place};
use crate::write::rewrite::Rewriter;
use crate::write::settle::Settler;
use crate::write::staged::{Plan, Spool, Staged};

/// Bounds the memory of a chunk of small changes to large rows.
const UNPLACED_BYTES_MAX: usize = 1 << 20;

/// A row as it was and as it is to be, with where its copies have come from.
type Unplaced = (RowKey, Document, Document, Sources);

pub(crate) struct ChunkMerger<'a, 'p> {
    joiner: Joiner<'a>,
    stored: DocumentReader<'a>,
    placer: &'a Mutex<&'p mut Placer>,
    /// What cells without a version are given.
    version: Version,
    has_head_start: bool,
    pub(crate) out: Rewriter<'p, Spool>,
    pub(crate) to_follow: Follow,
}

impl<'a, 'p> ChunkMerger<'a, 'p> {
    pub(crate) fn new(
        staged: &'a Staged,
        placer: &'a Mutex<&'p mut Placer>,
        version: Version,
        out: Rewriter<'p, Spool>,
    ) -> Self {
        let to_redo = placer.lock().scopes_to_redo().clone();
        let writers = placer.lock().new_writers.clone();
        Self {
            joiner: Joiner::new(&staged.plan, &staged.basis, to_redo, writers),
            stored: DocumentReader::new(&staged.basis),
            placer,
            version,
            has_head_start: staged.has_head_start,
            out,
            to_follow: Follow::default(),
        }
    }

    pub(crate) fn merge(&mut self, chunk: &Chunk) -> Result<()> {
        let stored = self.stored.documents(&chunk.keys()?)?;
        let (mut unplaced, mut bytes) = (Vec::new(), 0);
        let mut records = self.has_head_start.then(|| chunk.records_by_row());
        for (row, old) in chunk.rows_with_records().zip(stored) {
            let ((key, mut change, record), old) = (row?, old?);
            if let Some(records) = records.as_mut().and_then(Iterator::next)
                && self.complete_head_start(key, &change, &records)?
            {
                continue;
            }
            if self.version != Version::PENDING {
                stamp(&mut change, self.version);
            } else if let Some(record) = record
                && self.joiner.is_stored_as_it_came(key, &old, &change)?
            {
                self.out
                    .encoded_insert(&*self.joiner.plan.schema, key, &change, record);
                self.note_location(key, &change)?;
                continue;
            }
            let is_write = self.version != Version::PENDING && needs_place(&change);
            let joined = self.joiner.join(key, &old, change)?;
            let is_placed = joined.as_ref().is_none_or(|(new, _)| !needs_place(new));
            if is_write && is_placed {
                self.placer.lock().note_lost_write();
            }
            let Some((new, sources)) = joined else {
                continue;
            };
            if is_placed && sources.is_empty() && home_of_moved(key, &new).is_none() {
                // At once, while the row is in the processor's cache.
                self.write(key, &old, &new)?;
                continue;
            }
            bytes += value_bytes(&old);
            unplaced.push((key, old, new, sources));
            if bytes > UNPLACED_BYTES_MAX {
                self.place(std::mem::take(&mut unplaced))?;
                bytes = 0;
            }
        }
        self.place(unplaced)
    }

    /// Writes a new row whose insert the head start has derived, and tells whether it has. For any other it takes back what
    /// was derived, so that the row can be written from nothing. `change` is the join of the `records`.
    fn complete_head_start(
        &mut self,
        key: RowKey,
        change: &Document,
        records: &[&[u8]],
    ) -> Result<bool> {
        let (schema, empty) = (&*self.joiner.plan.schema, Document::EMPTY);
        let is_as_it_came = self.joiner.is_stored_as_it_came(key, empty, change)?;
        if is_as_it_came
            && let [record] = records
            && is_derived(key, change)
        {
            self.out.sink.put(&keys::row(keys::DOCUMENT, key), record);
            return self.note_location(key, change).map(|()| true);
        }
        let mut derived = Vec::new();
        for record in records {
            derived.extend(Some(Document::decode(record)?).filter(|it| is_derived(key, it)));
        }
        if is_as_it_came && let [insert] = &derived[..] {
            self.out.document(key, empty, change);
            self.out.all_but_document(schema, key, insert, change);
            return self.note_location(key, change).map(|()| true);
        }
        for insert in &derived {
            self.out.all_but_document(schema, key, insert, empty);
        }
        Ok(false)
    }

    /// One turn at the placer for all of `rows` gives neighbouring rows neighbouring positions, which are cheap to send.
    fn place(&mut self, mut rows: Vec<Unplaced>) -> Result<()> {
        let mut placer = self.placer.lock();
        for (key, old, new, sources) in &mut rows {
            placer.place(*key, new, sources, old.scope())?;
        }
        drop(placer);
        rows.iter()
            .try_for_each(|(key, old, new, _)| self.write(*key, old, new))
    }

    fn write(&mut self, key: RowKey, old: &Document, new: &Document) -> Result<()> {
        self.out.row(&*self.joiner.plan.schema, key, old, new);
        // A move that loses leaves the location as it is, and may still have taken children along.
        if old.location_cell() != new.location_cell() || (has_wandered(new) && !has_wandered(old)) {
            self.note_location(key, new)?;
        }
        Ok(())
    }

    fn note_location(&mut self, key: RowKey, new: &Document) -> Result<()> {
        // A parent that moves in this very publish looks for its children itself.
        let may_be_left_behind =
            is_dragged_away(new) || parent_has_wandered(self.joiner.basis, new)?;
        self.to_follow.add_move(key, new, may_be_left_behind);
        Ok(())
    }
}

/// What a change makes of a stored row, under a plan.
pub(crate) struct Joiner<'a> {
    plan: &'a Plan,
    basis: &'a Snapshot,
    pub(crate) sieve: Sieve<'a>,
    shown: ScopeSet,
    shows_again: bool,
    gains_scopes: bool,
    /// Whether the plan itself, apart from its live sets, can change a row of a scope that is shown.
    alters_rows: bool,
    to_redo: BTreeSet<ScopeId>,
    writers: NewWriters,
}

impl<'a> Joiner<'a> {
    pub(crate) fn new(
        plan: &'a Plan,
        basis: &'a Snapshot,
        to_redo: BTreeSet<ScopeId>,
        writers: NewWriters,
    ) -> Self {
        let mut sieve = Sieve::new(basis, plan.mends, plan.drafted_at.as_ref());
        sieve.live_sets = &plan.live_sets;
        let shows_again = !basis.hidden_scopes().is_subset(&plan.hidden);
        let is_quiet = plan.hidden.is_empty() && plan.lost.is_empty();
        Self {
            plan,
            basis,
            sieve,
            shown: without_hidden(&plan.holdings, &plan.hidden).into_owned(),
            shows_again,
            gains_scopes: !basis.holdings().includes(&plan.holdings),
            alters_rows: shows_again || !is_quiet,
            to_redo,
            writers,
        }
    }

    /// The new row and the sources of its copies, unless it stays as it is.
    #[inline]
    pub(crate) fn join(
        &mut self,
        key: RowKey,
        old: &Document,
        change: Document,
    ) -> Result<Option<(Document, Sources)>> {
        if !self.only_joins(key, old, &change)? {
            return self.join_any(key, old, change);
        }
        Ok(old.joined(change).map(|new| (new, Sources::new())))
    }

    /// Whether `change` is a peer's insert that [`Self::join`] would give back as it is.
    #[inline]
    pub(crate) fn is_stored_as_it_came(
        &mut self,
        key: RowKey,
        old: &Document,
        change: &Document,
    ) -> Result<bool> {
        let is_insert = old.all_cells().next().is_none() && change.rivals().is_empty();
        Ok(is_insert && !needs_place(change) && self.only_joins(key, old, change)?)
    }

    #[inline]
    fn only_joins(&mut self, key: RowKey, old: &Document, change: &Document) -> Result<bool> {
        let scope = self.sieve.scope_of_plain_news(key, old, change)?;
        let is_shown = scope.is_some_and(|scope| self.shown.contains(scope));
        let is_left_alone = !self.alters_rows && is_shown && self.outlives_live_sets(old, change);
        Ok(is_left_alone && !self.comes_into_sight(old))
    }

    /// Whether the plain row that `change` makes of `old` is one that no sender has collected.
    #[inline]
    fn outlives_live_sets(&self, old: &Document, change: &Document) -> bool {
        let live_sets = &self.plan.live_sets;
        let root = || old.plain_root().or_else(|| change.plain_root());
        live_sets.is_empty() || root().is_some_and(|root| spare_plain_row(live_sets, root))
    }

    /// Whether the stored `row` had left for a scope that the plan gains.
    #[inline]
    fn comes_into_sight(&self, row: &Document) -> bool {
        self.gains_scopes && has_gone_to(row, self.basis, &self.shown)
    }

    /// The same as [`Self::join`] for any row and change.
    #[inline(never)]
    pub(crate) fn join_any(
        &mut self,
        key: RowKey,
        old: &Document,
        mut change: Document,
    ) -> Result<Option<(Document, Sources)>> {
        let plan = self.plan;
        let mut new = old.clone();
        if self.shows_again {
            // The sieve would take the cells that were hidden for a thief's.
            new.review_fragments(key);
        }
        let may_hide_or_show = self.shows_again || !plan.hidden.is_empty();
        self.sieve
            .sift(key, (&mut new, &mut change), &plan.hidden)?;
        let withdrawn = new.values_withdrawn_by(&change);
        let mut sources = sources_of_delete(&new, &change);
        let has_changed = new.join(change) | plan.strip(key, &mut new);
        if !has_changed && !may_hide_or_show && !self.comes_into_sight(old) {
            return Ok(None);
        }
        let settler = Settler {
            now: self.basis,
            shown: &self.shown,
            live_sets: &plan.live_sets,
            to_redo: &self.to_redo,
            writers: &self.writers,
        };
        sources.extend(settler.settle(key, &mut new, withdrawn)?);
        Ok(Some((new, sources)))
    }
}
