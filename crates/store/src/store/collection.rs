//! Collecting tombstones (`gc/tombstone.rs`), and the records of last writes that have expired (`gc/last_writes.rs`).

use std::collections::BTreeMap;

use siding_crdt::tombstone::awaiting;
use siding_crdt::{
    Cell, ColumnId, Document, Dot, Horizon, Location, NodeId, RowKey, ScopeId, TableId,
};
use siding_disk::Result;

use crate::gc::ahead::Backlogs;
use crate::gc::deaths;
use crate::gc::last_writes::{
    self, PERIOD, PERIOD_MICROS, PERIODS_KEPT, keeps_all, may_end_edits_elsewhere, period, scope_of,
};
use crate::gc::tombstone::Cutoff;
use crate::invariants;
use crate::keys::{self, Sink};
use crate::rocks::collected_places::CollectedPlaces;
use crate::rocks::engine::Writes;
use crate::size::Size;
use crate::store::Store;
use crate::write::placer::Placer;
use crate::write::rewrite::Rewriter;

fn is_due(scope: ScopeId, cutoff: &Cutoff, key: RowKey, document: &Document) -> bool {
    let mut cells = document.all_cells_in(scope);
    awaiting(key, document).contains(&scope) && cells.all(|cell| cutoff.includes(cell.place))
}

/// What the horizon of its writer must come to before `cell` is removed.
fn horizon_of(cell: &Cell) -> Horizon {
    let is_insert = cell.column == ColumnId::LOCATION
        && Location::decode(&cell.value).is_some_and(|birth| birth.scope == cell.scope);
    Horizon {
        position: cell.place.position,
        inserted: if is_insert {
            cell.version.time.micros
        } else {
            0
        },
    }
}

/// What one call of [`Store::collect`] did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sweep {
    /// How many tombstones it removed.
    pub collected: u64,
    /// How many it read and had to leave, since they came after their scope's cutoff.
    pub passed_over: u64,
}

impl Store {
    /// Removes the tombstones that `cutoffs` mark off, while commits go on.
    pub fn collect(&self, cutoffs: &BTreeMap<ScopeId, Cutoff>) -> Result<Sweep> {
        self.collect_answered(cutoffs, |node, _| node == self.node())
    }

    /// The same after a roll call. All that a node had written in a scope is here if it `has_answered` for that.
    pub fn collect_answered(
        &self,
        cutoffs: &BTreeMap<ScopeId, Cutoff>,
        has_answered: impl Fn(NodeId, ScopeId) -> bool,
    ) -> Result<Sweep> {
        let (snapshot, mut sweep) = (self.snapshot(), Sweep::default());
        for (&scope, cutoff) in cutoffs {
            let now = (self.options().clock)();
            let backlogs = Backlogs::find(&snapshot, scope, |it| has_answered(it, scope), now)?;
            snapshot.visit_tombstones(scope, |tombstones| {
                let (mut due, mut places) = (Vec::new(), CollectedPlaces::default());
                // Earlier records must expire, even if no more are made.
                let mut has_records = keeps_all(&snapshot) || period(&snapshot)?.is_some();
                for (key, document) in tombstones {
                    if is_due(scope, cutoff, key, &document) && !backlogs.may_need(&document) {
                        due.push(key);
                        has_records |= may_end_edits_elsewhere(scope, key, &document);
                        places.add(&snapshot, scope, &document)?;
                    } else {
                        sweep.passed_over += 1;
                    }
                }
                if !due.is_empty() {
                    // A bad disk does not stop it, since collecting is what makes room.
                    if has_records
                        && let Err(error) = self.begin_period()
                        && !error.is_bad_disk()
                    {
                        return Err(error);
                    }
                    self.close_holes(scope, &places)?;
                    let engine = &self.shared.engine;
                    engine.collection_note.lock().add(&engine.folder, places);
                    sweep.collected += self.collect_rows(scope, cutoff, &due)?;
                    self.shared.announce();
                }
                Ok(())
            })?;
        }
        Ok(sweep)
    }

    /// Removes what is left of deleted [local](ScopeId::LOCAL) rows, once that is worth a turn at the commit lock.
    pub fn collect_local_rows(&self) -> Result<()> {
        const ROWS_MIN: u64 = 256;
        let (snapshot, scope) = (self.snapshot(), ScopeId::LOCAL);
        if snapshot.tombstone_count(scope)? >= ROWS_MIN
            && let Some(cutoff) = snapshot.cutoff(scope)?
        {
            snapshot.visit_tombstones(scope, |tombstones| {
                let rows = Vec::from_iter(tombstones.iter().map(|(key, _)| *key));
                self.collect_rows(scope, &cutoff, &rows).map(drop)
            })?;
            self.shared.announce();
        }
        Ok(())
    }

    /// An [invariant](invariants) that a salvage could break: no row is alive whose root this node has collected.
    pub(crate) fn assert_collected_rows_are_dead(&self) -> Result<()> {
        let snapshot = self.snapshot();
        if !invariants::are_checked() || !snapshot.has_had_losses() || self.needs_salvage() {
            return Ok(());
        }
        let note = snapshot.collected_places();
        for ((scope, writer), horizon) in note.horizons() {
            for item in snapshot.item_keys(scope, Dot::new(writer, 1)..=Dot::new(writer, horizon)) {
                let (place, key) = item?;
                if key.table >= TableId::FIRST_USER && note.has(scope, place) {
                    let row = snapshot.document(key)?;
                    assert!(
                        !row.is_visible(),
                        "{key:?} was collected, and is back: {row:?}"
                    );
                }
            }
        }
        Ok(())
    }

    /// A publish can only take in that a row has grown, so this waits until none is under way.
    fn collect_rows(&self, scope: ScopeId, cutoff: &Cutoff, rows: &[RowKey]) -> Result<u64> {
        let shared = &self.shared;
        let (_turns, lock) = shared.lock_all();
        assert!(
            lock.written.is_alone(Size::Small),
            "its files would bring the rows back"
        );
        let now = shared.snapshot();
        let mut placer = Placer::new(shared.writers.read().origin(Size::Small), now.clone());
        // The schema notes the stubs that go with their rows.
        let notes = Some(&shared.note_numbers);
        let (mut out, mut count) = (Rewriter::new(Writes::default(), now.fleet(), notes), 0);
        // No late write can come for a local row.
        let period = last_writes::period(&now)?.filter(|_| scope != ScopeId::LOCAL);
        let mut plainly_deleted = Vec::new();
        // They are read again, since a late update may have come.
        for (key, document) in rows.iter().zip(now.documents(rows)?) {
            let document = document?;
            if !is_due(scope, cutoff, *key, &document) {
                continue;
            }
            let mut rest = document.clone();
            rest.retain(|cell| cell.scope != scope);
            rest.review_fragments(*key);
            rest.hide(now.hidden_scopes());
            out.row(&**now.schema(), *key, &document, &rest);
            for cell in document.all_cells_in(scope) {
                placer.raise_horizon(scope, cell.place.writer, horizon_of(cell));
            }
            if let Some(period) = period
                && (keeps_all(&now) || may_end_edits_elsewhere(scope, *key, &document))
            {
                last_writes::record(period, (scope, *key), &document, &mut out.sink);
            }
            if document.has_moved() || document.has_stand_in() {
                out.sink.put(&keys::death_record(scope, *key), &[]);
            }
            if document.cell(ColumnId::YIELDED).is_some() {
                for scope in document.fragments().map(|cells| cells[0].scope) {
                    let copied = deaths::copied_rows(key.table, scope);
                    out.sink.put(&keys::death_record(scope, copied), &[]);
                }
            }
            plainly_deleted.extend(last_writes::is_plainly_deleted(&document).then_some(*key));
            count += 1;
        }
        if let Some(period) = period.filter(|_| keeps_all(&now)) {
            last_writes::record_deletes(period, scope, &plainly_deleted, &mut out.sink);
        }
        let heads = placer.write(&now, &[], &mut out)?;
        let (mut writes, totals) = out.finish();
        totals.write(&mut writes);
        shared.engine.write(writes)?;
        let mut facts = now.facts().clone();
        facts.sequence += 1;
        facts.last_collection = facts.sequence;
        self.pipeline.install(&lock, facts, heads);
        Ok(count)
    }
}

const REMOVED_AT_ONCE: usize = 4096;

impl Store {
    /// Before a collection. If a new period has begun, removes the records that have expired.
    pub(crate) fn begin_period(&self) -> Result<()> {
        let (snapshot, now) = (
            self.snapshot(),
            ((self.options().clock)() / PERIOD_MICROS) as u32,
        );
        if period(&snapshot)? == Some(now) {
            return Ok(());
        }
        let oldest = now.saturating_sub(PERIODS_KEPT).to_be_bytes();
        let oldest = keys::prefixed(keys::LAST_WRITES, &oldest);
        let expired = snapshot.scan_between(&[keys::LAST_WRITES], &oldest);
        self.remove_records(expired.decoded(|key, _| Ok(key.to_vec())))?;
        let mut draft = self.draft(&snapshot);
        draft.skip_gate();
        draft.put_local(PERIOD, &now.to_be_bytes());
        self.commit(draft).map(drop)
    }

    /// Removes the records of the scopes that this node has given up, since they can have rows' keys.
    pub(crate) fn forget_last_writes(&self) -> Result<()> {
        let snapshot = self.snapshot();
        if keeps_all(&snapshot) {
            return Ok(());
        }
        let records = snapshot.scan_prefix(&[keys::LAST_WRITES], 0);
        let keys = records.decoded(|key, _| {
            let is_held = scope_of(key).is_some_and(|it| snapshot.holdings().contains(it));
            Ok((!is_held).then(|| key.to_vec()))
        });
        self.remove_records(keys.filter_map(Result::transpose))
    }

    fn remove_records(&self, keys: impl Iterator<Item = Result<Vec<u8>>>) -> Result<()> {
        let mut keys = keys.peekable();
        while keys.peek().is_some() {
            let mut draft = self.draft(&self.snapshot());
            draft.skip_gate();
            for key in keys.by_ref().take(REMOVED_AT_ONCE) {
                draft.local.set(key?, None);
            }
            self.commit(draft)?;
        }
        Ok(())
    }
}
