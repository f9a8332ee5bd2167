//! Turning all that a transaction did into one draft for the store.
//!
//! TRUNCATE and DROP are ordinary deletes of the rows that the statement saw, so a row that another node wrote
//! meanwhile survives them. They are only written out here, straight into the draft, which spills to disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use siding_members::Roster;
use siding_store::{
    Assignment, Attempt, BlobRef, Cell, CellValue, ColumnId, Delete, Document, Location, Receipt,
    RowId, RowKey, ScopeSet, Successor, TableId, WriteSet,
};
use siding_values::Result;

use super::copy_records::{CopyRecord, EarlierCopies};
use super::earlier_rows::ListedRows;
use super::merges::{LateWrites, LockedRows};
use super::policies::PolicyWrites;
use super::priority::UpdateInputs;
use super::rescoping::{ClosedRows, is_alone, move_table};
use super::set_aside::Cause;
use super::{Transaction, copies, removed_rows, twins};
use crate::conflicts;
use crate::database::merged_migrations::originals::CastsOfCommit;
use crate::database::moving::itinerary::Itinerary;
use crate::derive::flaws;
use crate::derive::lost_updates::{Columns, repeats};
use crate::derive::overtaken::Editors;
use crate::derive::{catalog_of, earlier_rows, refreshes};
use crate::errors::from_store;
use crate::read::heirs;
use crate::read::locator::Locator;
use crate::read::set_aside::Duplicates;
use crate::read::snapshot::Snapshot;
use crate::read::writes::{Tick, Write};
use crate::schema::catalog::stored::{self, Cells};
use crate::schema::catalog::{Catalog, Oid, Table, identity};
use crate::schema::conversions;
use crate::schema::keys::Link;
use crate::schema::large::HeldBlob;
use crate::schema::layout::CellSource;
use crate::schema::row_version::RowVersion;
use crate::schema::scopes;
use crate::sequences::Uses;

/// Something to be done to every row of a table.
#[derive(Clone)]
pub(super) struct Sweep {
    pub table: Arc<Table>,
    pub seen: siding_store::Snapshot,
    /// What `seen` has that arrived after the transaction first read the table.
    pub late: Option<LateWrites>,
    /// The earlier transactions' copies that it goes by. The commit adds what those lack to `late`.
    pub copies: Option<EarlierCopies>,
    /// Whether the transaction had read or written the table before.
    pub was_used: bool,
    pub kind: SweepKind,
}

#[derive(Clone, PartialEq)]
pub(super) enum SweepKind {
    Delete,
    /// Erases every cell of the column at this position. A value behind a fence stays listed, since
    /// what was computed without it lives on.
    EraseDropped(usize),
    /// Erases the cell of the column at this position, which was rewritten. A value that is listed stays.
    EraseConverted(usize),
}

impl Sweep {
    /// The cells that it erases.
    pub fn cells(&self) -> Vec<ColumnId> {
        match self.kind {
            SweepKind::Delete => Vec::new(),
            SweepKind::EraseDropped(position) => {
                let column = &self.table.columns[position];
                let cells = column.storage.history.cells(column.oid);
                let cells = cells.map(|(cell, _)| cell);
                let of_sum = column.storage.sum.iter();
                let cells = cells.chain(
                    of_sum.flat_map(|it| [it.tallies, it.dismissal, it.old_dismissal, it.receipt]),
                );
                let totals = column.input_fences().map(|it| column.total_mark_cell(it));
                cells
                    .chain(column.read_mark_cells())
                    .chain(totals)
                    .collect()
            }
            SweepKind::EraseConverted(position) => vec![self.table.columns[position].storage.cell],
        }
    }
}

/// The cells of `table` that any of `sweeps` erases.
fn erased_cells(sweeps: &[(Tick, Sweep)], table: &Table) -> Vec<ColumnId> {
    let of_table = sweeps.iter().filter(|(_, it)| it.table.oid == table.oid);
    of_table.flat_map(|(_, it)| it.cells()).collect()
}

struct Drafted {
    draft: WriteSet,
    /// The rows that were updated to the values that they had.
    touched: Vec<RowId>,
}

impl Transaction {
    /// Checks deferred constraints, and returns once the transaction is on disk. On an error it is rolled back.
    /// Either way it is over, and must not be used before [`Self::begin_again`].
    pub fn commit(&self) -> Result<()> {
        let mut is_committed = false;
        let outcome = self.try_commit(&mut is_committed);
        // Ending the transaction clears its state, and these two are needed afterwards.
        let warnings = self.take_warnings();
        let rescoping = std::mem::take(&mut self.state.lock().rescoping);
        self.end(is_committed);
        self.state.lock().warnings = warnings;
        if is_committed {
            self.wait_for_move(&rescoping);
        }
        outcome
    }

    /// Gives each feature its last say, and then writes the transaction. `is_committed` is as in [`Self::write_out`].
    fn try_commit(&self, is_committed: &mut bool) -> Result<()> {
        // A merge may have moved a row that the transaction holds out of this node's scopes.
        self.require_no_departed_rows()?;
        self.run_deferred_checks()?;
        // Which scope each row goes to is known only now that all of the transaction's DDL has run.
        self.require_unambiguous_rules()?;
        self.place_private_rows()?;
        self.restate_rules()?;
        self.replace_masked_values_of_rescoped_tables()?;
        self.settle_rules_for_duplicates()?;
        self.write_out(is_committed)
    }

    /// Commits, and stores a value in the node's own key space in the same step.
    pub fn commit_with(&self, key: &[u8], value: Vec<u8>) -> Result<()> {
        self.put_local(key, value);
        self.commit()
    }

    /// Takes in that a statement is to write to `table`. On a strict node the commit then vouches for what the table
    /// shows, even if the statement finds nothing to change.
    pub fn note_write_attempt(&self, table: Oid) {
        let is_local = || self.catalog().table(table).is_some_and(|it| it.is_local());
        if self.database().store().has_gate() && !identity::is_temporary(table) && !is_local() {
            self.note_attempt(Attempt::Rows);
        }
    }

    /// The same for a statement of DDL, which may find that it has been run before.
    pub fn note_schema_attempt(&self) {
        self.note_attempt(Attempt::Schema);
    }

    /// Runs a statement of DDL, and notes an attempt unless it defines a temporary object, which leaves the peers
    /// nothing to show. Any other that defines nothing has found its work done, even if it fails.
    pub fn attempt_definition<T>(&self, define: impl FnOnce() -> T) -> T {
        let earlier = self.state.lock().definitions.len();
        let outcome = define();
        let state = self.state.lock();
        let mut defined = state.definitions.iter().skip(earlier);
        let is_temporary = defined.any(|(_, oid, _)| identity::is_temporary(*oid));
        drop(state);
        if !is_temporary {
            self.note_schema_attempt();
        }
        outcome
    }

    pub(crate) fn note_attempt(&self, attempt: Attempt) {
        if self.database().store().has_gate() {
            let known = &mut self.state.lock().attempt;
            *known = Some(attempt).max(*known);
        }
    }

    /// Takes in that the transaction has waited for others outside this crate's locks.
    pub fn note_wait(&self, waited: Duration) {
        *self.connection.interrupt().waited.lock() += waited;
    }

    /// Stores a value in the node's own key space at the commit. A savepoint does not undo it.
    pub fn put_local(&self, key: &[u8], value: Vec<u8>) {
        self.state.lock().local.push((key.to_vec(), value));
    }

    /// A value in the node's own key space, with this transaction's changes.
    pub fn local(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let state = self.state.lock();
        match state.local.iter().rfind(|(other, _)| other == key) {
            Some((_, value)) => Ok(Some(value.clone())),
            None => self
                .database()
                .store()
                .snapshot()
                .local(key)
                .map_err(from_store),
        }
    }

    /// Whether a statement has written a row or a definition, even one that a savepoint has taken back.
    pub fn has_staged_writes(&self) -> bool {
        let state = self.state.lock();
        self.connection.0.state.lock().tick != state.start
    }

    /// `is_committed` can be true after an error: in strict mode, peers may fail to confirm.
    fn write_out(&self, is_committed: &mut bool) -> Result<()> {
        self.state.lock().is_writing_out = true;
        // First, since the copy of an empty table has nothing else to write.
        let copies = self.store_copies()?;
        let has_staged = self.has_staged_writes();
        let state = self.state.lock();
        let has_written = has_staged
            || !state.sequences.is_empty()
            || !state.local.is_empty()
            || !state.rights.is_empty()
            || !state.rescoping.answered.is_empty()
            || state.schema_right.is_for_check()
            || state.attempt.is_some();
        let restarts = state.restarts.iter();
        let uses = Uses {
            used: state.sequences.clone(),
            restarts: restarts.map(|(_, oid, it)| (*oid, it.clone())).collect(),
            changes_schema: !state.definitions.is_empty(),
        };
        let participant = state.participant.clone();
        drop(state);
        if !has_written {
            *is_committed = true;
            self.publish_copies(copies);
            return participant.map_or(Ok(()), |participant| participant.commit(|| Ok(())));
        }

        let _before_any_answer = self.database().roll_call.begin_commit();
        // The rows go into the newest schema, as late writes if need be.
        self.state.lock().sight.schema = None;
        self.catch_up_with_merges();
        let (database, catalog) = (self.database(), self.catalog());
        let (rescoped, created) = (self.rescoped_tables(&catalog), self.created());
        let new_links = self.new_links_to_scoped_parents(&catalog, &rescoped);
        for link in &new_links {
            self.note_parents_of_written_rows(link)?;
        }
        let Drafted { mut draft, touched } = self.draft(&catalog, &rescoped)?;
        draft.needs_history = self.has_peers();
        for link in &new_links {
            self.note_parents_of_stored_rows(&self.latest(), link, &mut draft)?;
        }
        let end_of_archived = self.draft_end_of_archived_updates(&catalog)?;
        let committing = self.link_commit(&mut draft)?;
        let write = || {
            let mut outcome = Ok(());
            database
                .sequences
                .commit(database.store(), &catalog, uses, draft, |draft| {
                    let receipt = database.store().commit(draft);
                    outcome = receipt.map(|it| self.warn_if_history_lacks(&it));
                    *is_committed =
                        matches!(outcome, Ok(()) | Err(siding_store::Error::Unconfirmed(_)));
                    *is_committed
                })?;
            outcome.map_err(|error| self.explain_failed_commit(error))
        };
        let outcome = database.local_commits.count(|| match participant {
            Some(participant) => participant.commit(write),
            None => write(),
        });
        drop(committing);
        if *is_committed {
            database.touches.record(touched);
            if let Some(Err(error)) = end_of_archived.map(|it| database.store().commit(it)) {
                tracing::warn!("some old lost updates that were ended are still listed: {error}");
            }
            self.publish_copies(copies);
            self.move_archived_updates(&rescoped);
            self.collect_old_ids(&rescoped);
            if !created.is_empty() {
                self.connection.0.state.lock().last_created = created;
            }
        }
        let state = self.state.lock();
        if *is_committed && !state.definitions.is_empty() {
            self.connection.0.keep_temporary(
                &catalog,
                state
                    .definitions
                    .iter()
                    .map(|(_, oid, cells)| (*oid, cells)),
            );
        }
        outcome
    }

    fn warn_if_history_lacks(&self, receipt: &Receipt) {
        const WARNING: &str =
            "siding.history has no room for all that this transaction has overwritten or deleted";
        if receipt.lacks_history {
            self.state.lock().warnings.push(WARNING.to_owned());
        }
    }

    /// Has each sweep leave the writes that are missing from an earlier transaction's copy.
    fn go_by_earlier_copies(&self, sweeps: &mut [(Tick, Sweep)]) {
        let mut of_tables = BTreeMap::<Oid, Vec<CopyRecord>>::new();
        for (_, sweep) in sweeps {
            let mut copies = sweep.copies.take();
            let of_table = of_tables.entry(sweep.table.oid).or_default();
            of_table.extend(copies.as_deref().unwrap_or_default().iter().cloned());
            // One that deletes all rows does the work of those before it, such as a column's drop.
            if sweep.kind == SweepKind::Delete && !of_table.is_empty() {
                copies = Some(of_table.iter().cloned().collect());
            }
            if copies.is_some() {
                sweep.was_used = true;
                sweep.late = self.writes_after_copy(sweep.table.oid, copies, &sweep.seen);
            }
        }
    }

    fn draft(&self, catalog: &Catalog, rescoped: &[Oid]) -> Result<Drafted> {
        let latest = self.latest();
        let undone = super::undo::UndoCommit::of(self, &latest)?;
        let mut state = self.state.lock();
        let parents = std::mem::take(&mut state.parents);
        let mut draft = self
            .database()
            .store()
            .draft(state.first_checked.as_ref().unwrap_or(&latest.stored));
        if state.urgency.is_urgent {
            draft.make_urgent();
        }
        state
            .local
            .iter()
            .for_each(|(key, value)| draft.put_local(key, value));
        (state.rights.write(&latest.stored, &mut draft)).map_err(from_store)?;
        for parent in &state.referred_to {
            draft.refer_to(*parent);
        }
        draft.follow(&state.locked_cells);
        draft.waited = *self.connection.interrupt().waited.lock();
        draft.attempt = state.attempt;
        if state.keeps_notes {
            draft.keep_notes();
        }
        let mut definitions = BTreeMap::<Oid, Vec<(Option<usize>, Cells)>>::new();
        for (tick, oid, cells) in state
            .definitions
            .iter()
            .filter(|(_, oid, _)| !identity::is_temporary(*oid))
        {
            let next = state.ddl_statements.partition_point(|it| it.end <= *tick);
            let ticks = state.ddl_statements.get(next);
            let statement = ticks.is_some_and(|it| it.contains(tick)).then_some(next);
            let change = (statement, cells.clone());
            definitions.entry(*oid).or_default().push(change);
        }
        let (mut sweeps, dismissed) = (state.sweeps.clone(), state.dismissed.clone());
        let is_undo = !undone.is_empty();
        undone.write(self.database().store(), &mut draft)?;
        let hidden_deletes = state.hidden_deletes.clone();
        let may_leave_orphans = state.keeps_notes;
        let answered = state.rescoping.answered.clone();
        if !answered.is_empty() {
            draft.skip_gate();
        }
        drop(state);
        self.go_by_earlier_copies(&mut sweeps);

        for (oid, changes) in definitions {
            let seen = latest
                .stored
                .document(stored::key(oid))
                .map_err(from_store)?;
            let cells = stored::cells_to_write(&seen, &changes);
            draft
                .update(stored::key(oid), &seen, Location::GLOBAL, cells)
                .map_err(from_store)?;
        }
        let mut locator = Locator::new(
            catalog,
            &latest,
            if rescoped.is_empty() {
                parents
            } else {
                Default::default()
            },
        );
        locator.rescoped = rescoped.to_vec();
        locator.is_alone = !rescoped.is_empty() && is_alone(self.database().store())?;
        locator.leaving = self.tables_that_need_no_answers(catalog, rescoped)?;
        locator.leaving.extend(&answered);
        if locator.is_alone || (self.takes_early_children() && !self.has_peers()) {
            locator.placing = crate::read::periods::Placing::Sort;
        }
        locator.dumped = self.dumped_locations(catalog, &latest, rescoped)?;
        let (calls, holds_schema) = (earlier_rows::calls(&latest.stored)?, self.holds_schema());
        let closed_rows = ClosedRows {
            catalog,
            latest: &latest,
            holds_schema,
            listed: (latest.stored.row_count(siding_members::CALENDAR) > 0).then_some(ListedRows {
                latest: &latest,
                calls: &calls,
                holds_schema,
            }),
        };
        let locked_rows = self.take_locked_rows(&latest.stored);
        locked_rows.add_to_basis(&mut draft)?;
        let mut writer = RowWriter {
            catalog,
            draft,
            locator,
            closed_rows,
            sweeps: &sweeps,
            locked_rows,
            inputs: UpdateInputs::default(),
            itinerary: Itinerary::new(self.database().store()),
            late: None,
            merged: None,
            is_refilled: false,
            hidden_deletes,
            is_undo,
            written_back: None,
            rows_to_keep: Vec::new(),
            casts: CastsOfCommit::default(),
            touched: Vec::new(),
            parent_key_cells: Vec::new(),
            together: Vec::new(),
            own_keys_left: own_keys_to_record(&latest, may_leave_orphans),
        };
        for oid in latest
            .writes
            .keys()
            .filter(|oid| !identity::is_temporary(**oid))
        {
            // A table that another node has dropped meanwhile takes late writes like any other.
            let table = catalog
                .table(*oid)
                .cloned()
                .unwrap_or_else(|| Arc::clone(&latest.writes[oid].lock().table));
            // Other nodes will judge these rows without this session's settings, so this one must too.
            if table.layout.calls_functions() {
                writer.draft.keep_notes();
            }
            if latest.stored.row_count(siding_members::CALENDAR) > 0
                && *latest.stored.holdings() == ScopeSet::Everything
                && crate::schema::retention::bears_on_carrying(catalog, &table)
            {
                writer.draft.keep_notes();
            }
            writer.inputs = self.inputs_of_updates(&table, &writer.draft);
            writer.parent_key_cells = parent_key_cells(catalog, &table);
            writer.together = table.together();
            let began = self.state.lock().first_sequence.unwrap_or_default();
            let has_merges = (latest.stored.merged_since(began)).any(|it| it.0 == table.oid);
            writer.merged = has_merges.then_some(&latest.stored);
            let copy = self.copy_before_delete(table.oid);
            writer.late = self.writes_unseen_by_delete(table.oid, copy, &latest.stored);
            writer.is_refilled = self.is_refilled(&latest, &table)?;
            let (cells, copies) = self.cells_written_back(&table)?;
            writer.written_back = None;
            if !cells.is_empty() {
                let late = self.writes_after_copy(table.oid, copies, &latest.stored);
                writer.written_back = late.map(|late| (cells, late));
            }
            let has_rival = || Ok(!self.database().other_full_depots()?.is_empty());
            writer.casts = CastsOfCommit::of(table.oid, (&latest.stored, catalog), has_rival)?;
            writer.write_table(&latest, &table)?;
            let rows = std::mem::take(&mut writer.rows_to_keep);
            removed_rows::keep_overwritten(self, &latest, (table.oid, &rows), &mut writer.draft)?;
        }
        let RowWriter {
            mut draft,
            mut locator,
            mut itinerary,
            touched,
            ..
        } = writer;
        self.require_safe_move(&latest, &answered)?;
        let moving = rescoped.iter().chain(&answered);
        for table in moving.filter_map(|oid| catalog.table(*oid)) {
            let erased = erased_cells(&sweeps, table);
            move_table(
                &latest,
                table,
                &erased,
                &mut locator,
                &mut itinerary,
                &mut draft,
            )?;
        }
        itinerary.write(&mut draft)?;
        for (place, (_, sweep)) in sweeps
            .iter()
            .enumerate()
            .filter(|(_, (_, sweep))| !sweep.table.is_temporary())
        {
            let deletes_all = |(_, later): &(Tick, Sweep)| {
                later.table.oid == sweep.table.oid && later.kind == SweepKind::Delete
            };
            if !sweeps[place + 1..].iter().any(deletes_all) {
                self.sweep(sweep, catalog, closed_rows, &mut draft)?;
                self.record_empty_refresh(sweep, catalog, &latest, &mut draft)?;
            }
        }
        removed_rows::keep_dropped(self, &sweeps, catalog, &mut draft)?;
        for (_, dismissal) in dismissed {
            if dismissal.seen.is_visible() {
                closed_rows.allow_write(dismissal.key, &dismissal.seen)?;
            }
            dismissal.write(&mut draft).map_err(from_store)?;
        }
        self.end_dismissed_updates(&latest, closed_rows, &mut draft)?;
        Ok(Drafted { draft, touched })
    }

    /// If `sweep` is that of a REFRESH which found no rows, leaves a trace of it.
    fn record_empty_refresh(
        &self,
        sweep: &Sweep,
        catalog: &Catalog,
        latest: &Snapshot,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let Some(view) = catalog.table(sweep.table.oid) else {
            return Ok(());
        };
        let is_populated = view
            .materialized
            .as_ref()
            .is_some_and(|view| view.populated);
        if sweep.kind == SweepKind::Delete
            && is_populated
            && latest
                .scan(view, &[])?
                .next(&mut view.empty_row())?
                .is_none()
        {
            refreshes::insert_placeholder(self.database().store(), view, draft)?;
        }
        Ok(())
    }

    /// Whether the rows that `sweep` deletes may live on in a copy, where another node's delete would miss them.
    /// That is so if their table is dropped, or if it is read, emptied and filled again.
    fn may_be_copied(&self, sweep: &Sweep, catalog: &Catalog) -> Result<bool> {
        if sweep.kind != SweepKind::Delete
            || sweep.table.materialized.is_some()
            || is_alone(self.database().store())?
        {
            return Ok(false);
        }
        let Some(table) = catalog.table(sweep.table.oid) else {
            return Ok(true);
        };
        Ok(sweep.was_used && self.latest().scan(table, &[])?.next(&mut [])?.is_some())
    }

    /// The same for DELETE: whether the transaction may have copied a table, and has both deleted and inserted rows.
    fn is_refilled(&self, latest: &Snapshot, table: &Table) -> Result<bool> {
        if !self.may_have_copied(table.oid) {
            return Ok(false);
        }
        let (mut has_deleted, mut has_inserted) = (false, false);
        for write in latest.writes[&table.oid].lock().rows(None, latest.tick) {
            has_deleted |= write.deleted && !write.is_of_new_row();
            has_inserted |= !write.deleted && write.is_of_new_row();
        }
        Ok(has_deleted && has_inserted && !is_alone(self.database().store())?)
    }

    fn sweep(
        &self,
        sweep: &Sweep,
        catalog: &Catalog,
        closed_rows: ClosedRows,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let Sweep {
            table,
            seen,
            late,
            kind,
            ..
        } = sweep;
        let cells = sweep.cells();
        let keep = table.key_cells();
        let may_be_copied = self.may_be_copied(sweep, catalog)?;
        // No copy has the values that are only listed, so they stay listed.
        let flawed: BTreeSet<_> =
            conflicts::flawed_rows(seen, Some(table.oid)).collect::<Result<_>>()?;
        let is_dropped = catalog.table(table.oid).is_none();
        if is_dropped {
            copies::forget(seen, table.oid, draft)?;
        }
        // Nor has a copy the rows that are set aside.
        let as_copied = Snapshot::committed(seen.clone(), &self.reader.interrupt, None);
        let may_live_on = match kind {
            SweepKind::Delete => is_dropped || may_be_copied,
            SweepKind::EraseDropped(_) => true,
            SweepKind::EraseConverted(_) => false,
        };
        let mut duplicates =
            Duplicates::new(&as_copied, table).filter(|_| may_live_on && sweep.was_used);
        for row in seen.rows(TableId(table.oid)).documents() {
            self.reader.interrupt.check()?;
            let (key, mut document) = row.map_err(from_store)?;
            let is_set_aside = duplicates.as_mut().map(|it| it.is_set_aside(key.row));
            let is_set_aside = is_set_aside.transpose()? == Some(true);
            let is_refill = *kind == SweepKind::Delete && !is_dropped;
            if !table.admits(key.row) || is_set_aside && !is_refill {
                continue;
            }
            closed_rows.allow_write(key, &document)?;
            if is_set_aside {
                // If it stayed it would hide its twin's copy. A delete that has not seen its values leaves them listed.
                document.retain(|cell| !cell.column.is_user());
                draft.keep_notes();
            }
            if let Some(late) = late {
                // A late insert stays in a table that lives on, unless it came before the TRUNCATE began. Otherwise it is
                // deleted, and listed: a second copy may have it, so its author's delete must be listed too.
                let must_go =
                    *kind == SweepKind::Delete && (is_dropped || late.follows_earlier_copy());
                if !must_go && late.has_any(key, &document, &[ColumnId::LOCATION])? {
                    continue;
                }
                document = late.seen_part(key, document)?;
            }
            let mut spared = Vec::new();
            if flawed.contains(&key) && !matches!(kind, SweepKind::EraseConverted(_)) {
                spared = take_listed_values(catalog_of(seen), key, &mut document);
            }
            match kind {
                SweepKind::Delete => {
                    let how = match (may_be_copied, is_dropped) {
                        (true, true) => Delete::Yielding,
                        (true, false) => Delete::ForRefill,
                        (false, _) => Delete::Plain,
                    };
                    draft.delete_sparing(key, (&document, &spared), &keep, how)
                }
                SweepKind::EraseConverted(at)
                    if table.columns[*at]
                        .is_listed(&document.owner(table, key.row), &document)? =>
                {
                    Ok(())
                }
                SweepKind::EraseDropped(at)
                    if table.columns[*at].is_behind_fence(&document)
                        || !table.columns[*at].outdated_totals(&document).is_empty() =>
                {
                    Ok(())
                }
                _ => erase(draft, key, &document, &cells)
                    .and_then(|()| sweep.end_edits((key, &document), &cells, draft)),
            }
            .map_err(from_store)?;
        }
        if is_dropped || matches!(kind, SweepKind::EraseDropped(_)) {
            sweep.end_edits_of_deleted_rows(draft)?;
        }
        if may_be_copied && let Some(late) = late {
            late.for_each_delete(table.oid, |key, document| {
                draft
                    .delete_yielding(key, document, &keep)
                    .map_err(from_store)
            })?;
        }
        Ok(())
    }
}

/// Takes the cells out of a row that no query shows as they were written.
pub(crate) fn take_listed_values(catalog: &Catalog, key: RowKey, row: &mut Document) -> Vec<Cell> {
    let listed = flaws::listed_cells(catalog, key, row);
    let cells = std::mem::take(row).into_cells().into_iter();
    let (taken, rest) = cells.partition(|cell| listed.contains(&cell.column));
    *row = Document::from_cells(rest);
    taken
}

/// Erases these cells of a row that lives on. They keep their times, so that only a later write shows.
pub(crate) fn erase(
    draft: &mut WriteSet,
    key: RowKey,
    seen: &Document,
    cells: &[ColumnId],
) -> siding_store::Result<()> {
    let Some(Location { scope, .. }) = seen.location() else {
        return Ok(());
    };
    let found = cells
        .iter()
        .filter_map(|cell| seen.cell(*cell))
        .filter(|cell| !cell.erased);
    let erased = found.map(|cell| Cell {
        scope,
        version: cell.version.beyond_conversions(),
        erased: true,
        value: CellValue::new(),
        ..cell.clone()
    });
    draft.adopt(key, Document::from_cells(erased.collect()))
}

/// For how many parents a commit records that it has given them their keys. A bulk load is not
/// there to repair orphans, and any that it does not draw stay listed.
fn own_keys_to_record(latest: &Snapshot, may_leave_orphans: bool) -> usize {
    const USUAL_MAX: usize = 2_000;
    if *latest.stored.holdings() != ScopeSet::Everything {
        0
    } else if may_leave_orphans {
        usize::MAX
    } else if Roster::new(&latest.stored).is_larger_than(1) {
        USUAL_MAX
    } else {
        0
    }
}

/// The cells of the keys by which other tables' rows take their scope from this table's.
fn parent_key_cells(catalog: &Catalog, table: &Table) -> Vec<ColumnId> {
    let mut cells = Vec::new();
    let references = catalog.references_to(table.oid).iter();
    for constraint in references.chain(scopes::unenforced_keys_to(catalog, table.oid)) {
        if let Some(link) = catalog.link(constraint).filter(Link::decides_scope) {
            cells.extend(link.key_cells());
        }
    }
    cells.sort_unstable();
    cells.dedup();
    cells
}

struct RowWriter<'a> {
    catalog: &'a Catalog,
    draft: WriteSet,
    locator: Locator<'a>,
    closed_rows: ClosedRows<'a>,
    sweeps: &'a [(Tick, Sweep)],
    touched: Vec<RowId>,
    locked_rows: LockedRows,
    /// What was merged into the table that is being written, after the transaction had copied or locked it.
    late: Option<LateWrites>,
    /// The newest rows, if a merge has changed that table since the transaction began.
    merged: Option<&'a siding_store::Snapshot>,
    /// Whether the rows that are deleted from that table may have been inserted again from a copy.
    is_refilled: bool,
    hidden_deletes: BTreeMap<RowId, (Tick, Cause)>,
    is_undo: bool,
    itinerary: Itinerary<'a>,
    /// The cells of that table that are written back from a copy, and what has arrived too late for it.
    written_back: Option<(Vec<ColumnId>, LateWrites)>,
    /// The rows in which such a write is overwritten, and has no cell to be listed from.
    rows_to_keep: Vec<RowKey>,
    /// Of the table that is being written.
    parent_key_cells: Vec<ColumnId>,
    casts: CastsOfCommit<'a>,
    together: Vec<usize>,
    inputs: UpdateInputs,
    own_keys_left: usize,
}

impl RowWriter<'_> {
    fn write_table(&mut self, latest: &Snapshot, table: &Arc<Table>) -> Result<()> {
        // The log is not held while a row is written, since finding its scope may read it.
        const CHUNK_ROWS: usize = 256;
        let (log, keep) = (&latest.writes[&table.oid], table.key_cells());
        let erased = erased_cells(self.sweeps, table);
        if self.is_refilled
            && let Some(late) = &self.late
        {
            late.for_each_delete(table.oid, |key, document| {
                if latest.own_write(table, key.row).is_some() {
                    return Ok(());
                }
                self.draft
                    .delete_yielding(key, document, &keep)
                    .map_err(from_store)
            })?;
        }
        let editors = Editors::new(&latest.stored, table.oid, self.draft.editor());
        let mut last = None;
        loop {
            let chunk: Vec<Write> = log
                .lock()
                .rows(last, latest.tick)
                .take(CHUNK_ROWS)
                .collect();
            for write in &chunk {
                let mut version = write.version()?;
                twins::complete_notes(
                    (self.catalog, latest),
                    &mut self.locator,
                    table,
                    write,
                    &mut version,
                )?;
                self.draft.edit_as(editors.of(write.row));
                self.write_row(table, write, &version, &keep, &erased)?;
            }
            self.draft.edit_as(editors.usual);
            if chunk.len() < CHUNK_ROWS {
                return Ok(());
            }
            last = chunk.last().map(|write| write.row);
            latest.reader.interrupt.check()?;
        }
    }

    /// A child of an ambiguous key must become a suspect, so that it is seen to after the repair.
    fn watch_if_parentless(&mut self, location: Location) {
        if heirs::is_under_nobody(location) {
            self.draft.keep_notes();
        }
    }

    /// If the write gives a parent a key, records that this depot did so.
    fn record_own_key(&mut self, key: RowKey, version: &RowVersion, seen: &Document) {
        let is_written = |cell: &ColumnId| version.change(*cell).is_some();
        if self.own_keys_left == 0 || !self.parent_key_cells.iter().any(is_written) {
            return;
        }
        self.own_keys_left -= 1;
        for &cell in &self.parent_key_cells {
            let value = version.change(cell).or(seen.value(cell));
            heirs::record_own_key(&mut self.draft, key, cell, value.unwrap_or_default());
        }
    }

    /// Gives the row `key` the blobs that the changes of `write` refer to.
    fn put_blobs(
        &mut self,
        table: &Table,
        write: &Write,
        version: &RowVersion,
        key: RowKey,
    ) -> Result<()> {
        if version.blobs.is_none() {
            return Ok(());
        }
        let owner = version.owner(table, write.row);
        for (_, bytes) in version.changes().filter(|(cell, _)| cell.is_user()) {
            let Some(reference) = BlobRef::decode(bytes) else {
                continue;
            };
            match &*owner.blob(&reference) {
                HeldBlob::Staged(staged) => self.draft.put_blob(key, staged),
                // An undo has put it back without its bytes.
                HeldBlob::Stored(pin)
                    if version.base.is_none()
                        && reference.is_attachment
                        && !table.blobs().has(&pin.id()) =>
                {
                    Ok(())
                }
                HeldBlob::Stored(pin) if pin.id().row != key => self.draft.copy_blob(pin.id(), key),
                HeldBlob::Stored(_) => Ok(()),
            }
            .map_err(from_store)?;
        }
        Ok(())
    }

    fn write_row(
        &mut self,
        table: &Arc<Table>,
        write: &Write,
        version: &RowVersion,
        keep: &[ColumnId],
        erased: &[ColumnId],
    ) -> Result<()> {
        let (mut key, mut seen) = (table.key(write.row), version.seen()?);
        self.closed_rows.allow_write(key, &seen)?;
        self.draft.name_row(key, &seen);
        self.inputs.note(write, version, &seen, &mut self.draft);
        if write.deleted {
            // What got past a lock or a copy is not erased, so it is listed.
            seen = self.locked_rows.seen_part(write.row, seen)?;
            if let Some(late) = &self.late {
                seen = late.seen_part(key, seen)?;
            }
            let stored = &self.closed_rows.latest.stored;
            let mut spared = Vec::new();
            if table.may_have_listed_values(&seen) {
                spared = take_listed_values(catalog_of(stored), key, &mut seen);
            }
            // No copy has a row that was set aside.
            if let Some((_, cause)) = self.hidden_deletes.get(&write.row)
                && (self.is_refilled || *cause == Cause::ReferentialAction)
            {
                seen.retain(|cell| !cell.column.is_user());
                self.draft.keep_notes();
            }
            let how = match self.is_refilled {
                true => Delete::ForRefill,
                false => Delete::Plain,
            };
            let outcome = self.draft.delete_sparing(key, (&seen, &spared), keep, how);
            return outcome.map_err(from_store);
        }
        if version.changes.is_none() {
            self.touched.push(write.row);
            self.draft
                .touched_scopes
                .extend(seen.scope().filter(|_| !seen.is_local()));
            return Ok(());
        }
        let location = self.locator.locate(table, write.row, version, &seen)?;
        self.closed_rows.allow_move(table, &seen, location)?;
        self.watch_if_parentless(location);
        let mut converted = conversions::cells(version, &seen, location.scope);
        converted.retain(|cell| !erased.contains(&cell.column));
        let stored = &self.closed_rows.latest.stored;
        (self.casts).keep_originals((key, &seen), &converted, stored, &mut self.draft)?;
        let is_copied = |cell| !erased.contains(&cell) && version.change(cell).is_none();
        let (overwritten, is_any_left) = match &self.written_back {
            Some((cells, late)) => late.keep_overwritten((table, key), version, cells)?,
            None => (Vec::new(), false),
        };
        self.rows_to_keep.extend(is_any_left.then_some(key));
        let overwritten = overwritten.iter().map(|(cell, value)| (*cell, &value[..]));
        let new_key = self.locator.key(key, &seen, location.scope)?;
        let is_written = |cell: ColumnId| {
            cell.is_user()
                && !erased.contains(&cell)
                && converted.iter().all(|other| other.column != cell)
        };
        let mut by_policy = PolicyWrites::default();
        if !seen.is_empty() {
            let (row, draft) = ((version, &seen), &mut self.draft);
            by_policy.add_sums(table, row, (is_written, new_key != key), draft)?;
            // A successor has the other cells already, and nobody else has written it.
            if new_key == key {
                by_policy.add_group((table, &self.together), row, is_written, draft);
            }
        }
        if new_key != key && !seen.is_empty() {
            let successor = Successor {
                key: new_key,
                location,
            };
            self.draft
                .insert_anew(key, &seen, successor, is_copied)
                .map_err(from_store)?;
            self.itinerary.add(key, location.scope, &mut self.draft)?;
            seen = Document::default();
        }
        key = new_key;
        self.record_own_key(key, version, &seen);
        self.put_blobs(table, write, version, key)?;
        let columns = Columns::new(self.catalog, table.oid);
        if !seen.is_empty() && !seen.is_local() {
            let cells = table.layout.cells.iter().map(|(cell, _)| *cell);
            let written = cells.filter(|it| version.change(*it).is_some() && is_written(*it));
            by_policy.add_traces(
                &seen,
                written.filter(|it| columns.assignment(*it) == Assignment::Overwrite),
            );
        }
        let mut repeats = repeats::cells(table, version, &seen);
        repeats.retain(|(cell, _)| {
            columns.assignment(*cell) == Assignment::Change && !by_policy.replaced.contains(cell)
        });
        let repeats = repeats
            .iter()
            .map(|(cell, value)| (*cell, &value[..], Assignment::Repeat));
        let changes = version
            .changes()
            .filter(|(cell, _)| is_written(*cell) && !by_policy.replaced.contains(cell))
            .chain(overwritten);
        let by_policy = by_policy.cells.iter();
        let by_policy = by_policy.map(|(cell, value, how)| (*cell, &value[..], *how));
        let outcome = if seen.is_empty() {
            let by_policy = by_policy.map(|(cell, value, _)| (cell, value));
            self.draft.insert(key, location, changes.chain(by_policy))
        } else {
            let changes = changes.map(|(cell, value)| (cell, value, columns.assignment(cell)));
            let is_same = |edit: &Cell, other: Option<&Cell>| {
                // An undo takes back one write, and not another node's change to the same value.
                let is_spared = self.is_undo && edit.is_change() && other == seen.cell(edit.column);
                !is_spared && columns.is_same(edit, other)
            };
            let received = self.merged.map(|it| it.document(key)).transpose();
            self.draft.assign_over(
                key,
                (&seen, &received.map_err(from_store)?.unwrap_or_default()),
                location,
                changes.chain(repeats).chain(by_policy),
                &is_same,
            )
        };
        outcome.map_err(from_store)?;
        if !converted.is_empty() {
            self.draft
                .adopt(key, Document::from_cells(converted))
                .map_err(from_store)?;
        }
        Ok(())
    }
}
