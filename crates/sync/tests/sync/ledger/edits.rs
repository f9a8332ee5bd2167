//! Which values are lost, by the definition: those that are not shown, and that nobody who had them has ended.
//!
//! It goes by what each writer was shown, and knows nothing of numbers or marks.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use siding_store::{
    Assignment, Cell, ColumnId, Document, Role, RowKey, ScopeSet, Snapshot, Store, WriteSet,
    WriterId,
};

use super::{COLUMNS, Ledger, all_rows, lost_updates};

/// A row, a column, the number of the transaction that gave it a value, and whether that was only repeated.
type Given = (RowKey, ColumnId, u64, bool);

#[derive(Default)]
pub struct Edits {
    given: BTreeMap<Given, Vec<u8>>,
    /// By the number of the transaction that ended them. A dismissal has none.
    ended: BTreeMap<Option<u64>, BTreeSet<Given>>,
    /// The transactions by which each run of a node has edited each row.
    by_run: BTreeMap<(RowKey, WriterId), Vec<u64>>,
    /// For each of them, the others that were undecided or refused when it was made, or the other way round. Either may replace the other's value.
    overlapping: BTreeMap<(RowKey, u64), BTreeSet<u64>>,
    /// Until repair, a node may then list values that were replaced.
    pub has_dropped_marks: bool,
}

fn is_same(edit: &Cell, other: Option<&Cell>) -> bool {
    other.is_some_and(|other| other.value == edit.value)
}

/// What `siding.lost_updates` would list of a row.
fn listed_cells(row: &Document) -> impl Iterator<Item = &Cell> {
    let differs = |cell: &&Cell| row.is_deleted() || !is_same(cell, row.cell(cell.column));
    let cells = row.unshown_edits().into_iter().filter(differs);
    cells.filter(|_| row.is_here())
}

impl Ledger {
    /// Has the transaction `number`, of a node's `run`, write its number to `columns`. Every third also repeats the other columns.
    pub(super) fn edit(
        &mut self,
        draft: &mut WriteSet,
        (key, seen): (RowKey, &Document),
        columns: &[ColumnId],
        (number, run): (u64, WriterId),
    ) {
        let committed = self.committed_numbers();
        let earlier = self.edits.by_run.entry((key, run)).or_default();
        for other in earlier.iter().filter(|it| !committed.contains(it)) {
            for (one, twin) in [(number, *other), (*other, number)] {
                let twins = self.edits.overlapping.entry((key, one)).or_default();
                twins.insert(twin);
            }
        }
        earlier.push(number);
        let mut values = Vec::new();
        for column in COLUMNS {
            if columns.contains(&column) {
                values.push((column, number.to_be_bytes().to_vec(), Assignment::Change));
            } else if let Some(value) = seen.value(column).filter(|_| number.is_multiple_of(3)) {
                values.push((column, value.to_vec(), Assignment::Repeat));
            }
        }
        for (column, value, how) in &values {
            let given = (key, *column, number, *how == Assignment::Repeat);
            self.edits.given.insert(given, value.clone());
        }
        self.note_ended(Some(number), key, seen, |cell| {
            let is_own = cell
                .edit
                .is_some_and(|it| (it.author, it.role) == (run, Role::Repeat));
            (columns.contains(&cell.column) || (is_own && number.is_multiple_of(3)))
                && is_same(cell, seen.cell(cell.column))
        });
        let location = seen.location().unwrap();
        draft.assign(key, seen, location, values, &is_same).unwrap();
    }

    /// Takes in that a transaction has ended those values of the row `seen` that `is_ended` picks.
    pub(super) fn note_ended(
        &mut self,
        number: Option<u64>,
        key: RowKey,
        seen: &Document,
        is_ended: impl Fn(&Cell) -> bool,
    ) {
        let cells = seen.columns().chain(seen.unshown_edits());
        let cells = cells.filter(|cell| !cell.erased && is_ended(cell));
        let ended = Vec::from_iter(cells.filter_map(|cell| self.given(key, cell)));
        self.edits.ended.entry(number).or_default().extend(ended);
    }

    /// Dismisses one lost value in `writable`, if there is any.
    pub fn dismiss_update(&mut self, store: &Store, writable: &ScopeSet, random: &mut StdRng) {
        let snapshot = store.snapshot();
        let mut rows = all_rows(&snapshot);
        rows.retain(|key, row| {
            row.scope().is_some_and(|it| writable.contains(it)) && !self.damaged.contains(key)
        });
        let listed = rows
            .iter()
            .flat_map(|(key, row)| listed_cells(row).map(move |it| (*key, row, it)));
        let listed = listed.filter(|(_, row, cell)| row.is_deleted() || !cell.is_tally());
        if let Some((key, seen, lost)) = listed.choose(random) {
            self.note_ended(None, key, seen, |cell| cell == lost);
            let mut draft = store.draft(&snapshot);
            draft.end_edits(key, seen, |cell| cell == lost).unwrap();
            store.commit(draft).unwrap();
        }
    }

    pub(super) fn committed_numbers(&self) -> BTreeSet<u64> {
        BTreeSet::from_iter(self.transactions.values().map(|(number, _)| *number))
    }

    fn given(&self, key: RowKey, cell: &Cell) -> Option<Given> {
        let (number, _) = self.transactions.get(&cell.version.transaction())?;
        let is_repeat = cell.role() == Some(Role::Repeat);
        Some((key, cell.column, *number, is_repeat))
    }

    /// The lost values that a node lists of the rows in `scopes`.
    fn listed_updates(&self, snapshot: &Snapshot, scopes: &ScopeSet) -> BTreeSet<Given> {
        let mut listed = BTreeSet::new();
        for (key, row) in all_rows(snapshot) {
            // What is left of a collected row has no location. Each value is then in every scope that has a copy of it.
            let is_held = |cell: &&Cell| match row.location() {
                Some(at) => scopes.contains(at.scope),
                None => row.proven_cells().any(|it| {
                    it.column == cell.column
                        && it.compare_writes(cell).is_eq()
                        && scopes.contains(it.scope)
                }),
            };
            let given = |cell| self.given(key, cell).expect("it was committed");
            listed.extend(listed_cells(&row).filter(is_held).map(given));
        }
        listed
    }

    /// How a node's list of `scopes` differs from the depot's, if it does.
    pub fn find_unlike_list(
        &self,
        node: &Snapshot,
        depot: &Snapshot,
        scopes: &ScopeSet,
    ) -> Option<String> {
        let [own, other] = [node, depot].map(|it| self.listed_updates(it, scopes));
        let odd = own.symmetric_difference(&other).next()?;
        let [own, other] = [node, depot].map(|it| it.document(odd.0).unwrap());
        Some(format!(
            "{odd:?}\nits row: {own:?}\nthe depot's row: {other:?}"
        ))
    }

    /// At no time does a living row list a value beside one that has replaced it.
    pub fn find_replaced_and_listed(&self, snapshot: &Snapshot) -> Option<String> {
        let mut rows = super::visible_rows(snapshot);
        rows.retain(|key, _| !self.damaged.contains(key) && !self.edits.has_dropped_marks);
        for (key, row) in rows {
            for lost in listed_cells(&row).filter_map(|cell| self.given(key, cell)) {
                let others = row.columns().chain(row.unshown_edits());
                let numbers = others.filter_map(|cell| Some(self.given(key, cell)?.2));
                let mut ended = numbers.filter_map(|number| self.edits.ended.get(&Some(number)));
                if ended.any(|ended| ended.contains(&lost)) {
                    return Some(format!("{lost:?} is listed, but was replaced: {row:?}"));
                }
            }
        }
        None
    }

    /// Whether either of this transaction and another may have replaced the other's value in the row.
    fn overlaps(&self, key: RowKey, number: u64) -> bool {
        self.edits.overlapping.contains_key(&(key, number))
    }

    /// Whether a transaction that overlaps this one has given the column a value too, and a commit or a dismissal has ended that.
    /// The two can have one number among the row's edits, so whoever has seen the one has seen the other.
    pub(super) fn has_ended_twin(&self, key: RowKey, column: ColumnId, number: u64) -> bool {
        let Some(twins) = self.edits.overlapping.get(&(key, number)) else {
            return false;
        };
        let is_twins =
            |given: &Given| (given.0, given.1) == (key, column) && twins.contains(&given.2);
        self.ended_values().iter().any(is_twins)
    }

    fn ended_values(&self) -> BTreeSet<Given> {
        let (committed, mut ended) = (self.committed_numbers(), BTreeSet::new());
        for (number, values) in &self.edits.ended {
            if number.is_none_or(|number| committed.contains(&number)) {
                ended.extend(values);
            }
        }
        ended
    }

    /// A node that has every write lists exactly the lost values. Returns how many those are.
    pub fn assert_lost_values_are_listed(&self, snapshot: &Snapshot) -> usize {
        let (committed, ended) = (self.committed_numbers(), self.ended_values());
        let listed = self.listed_updates(snapshot, &ScopeSet::Everything);
        for (given @ (key, column, number, is_repeat), value) in &self.edits.given {
            let is_unclear = self.damaged.contains(key) || self.overlaps(*key, *number);
            if !committed.contains(number) || is_unclear {
                continue;
            }
            let row = snapshot.document(*key).unwrap();
            // The latest late write of a deleted row is in `siding.conflicts` instead.
            let is_shown = if self.was_deleted(key) {
                let mut late = lost_updates(&row).filter(|it| !row.was_seen_by_delete(it));
                *is_repeat || late.any(|cell| self.given(*key, cell) == Some(*given))
            } else {
                row.value(*column) == Some(value)
            };
            let is_lost = !is_shown && !ended.contains(given);
            assert_eq!(
                listed.contains(given),
                is_lost,
                "listed and lost: {given:?} of {row:?}"
            );
        }
        listed.len()
    }
}
