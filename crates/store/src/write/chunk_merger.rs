//! Joining a large change's rows into the stored ones, on one thread.
//!
//! A change that is news to a [plain](siding_crdt::document::plain) row, or the insert of one, is only joined. Any other is
//! first sifted, and then has its fragments brought into line. A peer's plain insert is not even encoded again.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use siding_crdt::{Document, Record, RowKey, ScopeId, ScopeSet, Version};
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
use crate::write::rewrite::{Rewriter, Rewritten};
use crate::write::settle::Settler;
use crate::write::staged::{Plan, Spool, Staged};

/// Bounds the memory of a chunk of small changes to large rows.
const UNPLACED_BYTES_MAX: usize = 1 << 20;
/// So many rows are decoded, then joined and then written. That keeps both the code of each step and the rows in the
/// processor's caches.
const ROWS_AT_ONCE: usize = 16;

/// What has been joined of a chunk, and is still to be written.
#[derive(Default)]
struct Joined<'r> {
    placed: Vec<Rewritten<'r>>,
    unplaced: Vec<Rewritten<'r>>,
    /// For each of those, where its copies have come from.
    sources: Vec<Sources>,
    unplaced_bytes: usize,
}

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
        // A head start's rows are written at once, and all rows must come in order.
        let is_singly = self.has_head_start || stored.are_large();
        let at_once = if is_singly { 1 } else { ROWS_AT_ONCE };
        let mut records = self.has_head_start.then(|| chunk.records_by_row());
        let mut rows = chunk.rows_with_records().zip(stored);
        let (mut decoded, mut joined) = (Vec::with_capacity(at_once), Joined::default());
        loop {
            for (row, old) in rows.by_ref().take(at_once) {
                decoded.push((row?, old?));
            }
            if decoded.is_empty() {
                return self.place(&mut joined);
            }
            for ((key, change, record), old) in decoded.drain(..) {
                if let Some(records) = records.as_mut().and_then(Iterator::next)
                    && self.complete_head_start(key, &change, &records)?
                {
                    continue;
                }
                self.join(key, old, (change, record), &mut joined)?;
            }
            self.write(&joined.placed)?;
            joined.placed.clear();
            if joined.unplaced_bytes > UNPLACED_BYTES_MAX {
                self.place(&mut joined)?;
            }
        }
    }

    /// Adds the row to `joined`, unless it stays as it is.
    #[inline]
    fn join<'r>(
        &mut self,
        key: RowKey,
        old: Document,
        (mut change, record): (Document, Option<Record<'r>>),
        joined: &mut Joined<'r>,
    ) -> Result<()> {
        if self.version != Version::PENDING {
            stamp(&mut change, self.version);
        } else if record.is_some() && self.joiner.is_stored_as_it_came(key, &old, &change)? {
            joined.placed.push(Rewritten {
                key,
                old,
                new: change,
                record,
            });
            return Ok(());
        }
        let is_write = self.version != Version::PENDING && needs_place(&change);
        let outcome = self.joiner.join(key, &old, change)?;
        let is_placed = outcome.as_ref().is_none_or(|(new, _)| !needs_place(new));
        if is_write && is_placed {
            self.placer.lock().note_lost_write();
        }
        let Some((new, sources)) = outcome else {
            return Ok(());
        };
        let row = Rewritten {
            key,
            old,
            new,
            record: None,
        };
        if is_placed && sources.is_empty() && home_of_moved(key, &row.new).is_none() {
            joined.placed.push(row);
        } else {
            joined.unplaced_bytes += value_bytes(&row.old);
            joined.unplaced.push(row);
            joined.sources.push(sources);
        }
        Ok(())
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

    /// Places and writes the unplaced rows. One turn at the placer for all gives neighbouring rows neighbouring positions,
    /// which are cheap to send.
    fn place(&mut self, joined: &mut Joined) -> Result<()> {
        let mut rows = std::mem::take(&mut joined.unplaced);
        joined.unplaced_bytes = 0;
        let mut placer = self.placer.lock();
        for (row, sources) in rows.iter_mut().zip(joined.sources.drain(..)) {
            placer.place(row.key, &mut row.new, &sources, row.old.scope())?;
        }
        drop(placer);
        rows.chunks(ROWS_AT_ONCE).try_for_each(|it| self.write(it))
    }

    fn write(&mut self, rows: &[Rewritten]) -> Result<()> {
        self.out.rows(&*self.joiner.plan.schema, rows);
        for Rewritten { key, old, new, .. } in rows {
            // A move that loses leaves the location as it is, and may still have taken children along.
            if old.location_cell() != new.location_cell()
                || (has_wandered(new) && !has_wandered(old))
            {
                self.note_location(*key, new)?;
            }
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
