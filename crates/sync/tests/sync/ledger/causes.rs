//! What a transaction is never visible without, exactly as docs/guarantees.md has it.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{ColumnId, Document, RowKey, ScopeId, Snapshot, Version};

use super::{Ledger, Rows, Write, all_rows};

/// What one transaction's snapshot showed.
#[derive(Default)]
pub struct Causes {
    /// The transactions whose values it overwrote or deleted, or that inserted the rows that it
    /// wrote. Each is listed with that row.
    replaced: BTreeSet<(RowKey, Version)>,
    /// Those that inserted the rows that it wrote, or wrote what it locked. Not even an urgent transaction passes them.
    basis: BTreeSet<(RowKey, Version)>,
    /// Every value and every delete in the scopes that it wrote to, and in the global scope.
    readable: Vec<Write>,
    /// Only then may it pass what it has replaced.
    pub is_urgent: bool,
}

impl Causes {
    pub fn new(snapshot: &Snapshot, writes: &[Write], locked: &BTreeSet<RowKey>) -> Self {
        let (mut causes, rows) = (Self::default(), all_rows(snapshot));
        for write in writes {
            let Some(row) = rows.get(&write.key) else {
                continue;
            };
            let is_replaced = |column: ColumnId| {
                column == write.column
                    || column == ColumnId::LOCATION
                    || (write.column == ColumnId::DELETED && column.is_user())
            };
            for cell in row.columns().chain(row.cell(ColumnId::LOCATION)) {
                let cause = (write.key, cell.version.transaction());
                if is_replaced(cell.column) {
                    causes.replaced.insert(cause);
                }
                if cell.column == ColumnId::LOCATION || locked.contains(&write.key) {
                    causes.basis.insert(cause);
                }
            }
        }

        // A move is recorded in its old scope and then in its new one. The old one counts as only read.
        let of_each_cell =
            writes.chunk_by(|one, next| (one.key, one.column) == (next.key, next.column));
        let scopes = BTreeSet::from_iter(of_each_cell.map(|writes| writes.last().unwrap().scope));
        for (key, row) in rows.iter().filter(|(_, row)| row.is_here()) {
            let scope = row.scope().unwrap();
            if scope != ScopeId::GLOBAL && !scopes.contains(&scope) {
                continue;
            }
            let values = row.columns().filter(|_| row.is_visible());
            for cell in values.chain(row.cell(ColumnId::DELETED)) {
                if locked.contains(key) {
                    causes.basis.insert((*key, cell.version.transaction()));
                }
                causes.readable.push(Write {
                    key: *key,
                    column: cell.column,
                    scope,
                    version: cell.version,
                    is_shared: false,
                });
            }
        }
        causes
    }
}

/// The transactions that have been checked on one node, since it last lost its disk or changed its
/// scopes. What it shows only grows meanwhile, so each needs checking once.
#[derive(Default)]
pub struct Checked {
    /// Each with whether it was then ahead of its backlog.
    replaced: BTreeSet<(Version, bool)>,
    readable: BTreeSet<Version>,
}

/// Whether `depot` lacks `write` in its scope, and one of `held_back` has it there at a place that `depot` has yet to cover.
fn is_held_back(
    write: &Write,
    depot: &Snapshot,
    rows: &Rows,
    held_back: impl Fn() -> Vec<Snapshot>,
) -> bool {
    let place_in = |row: &Document| {
        let cell = row.cell_in(write.scope, write.column)?;
        (cell.version >= write.version).then_some(cell.place)
    };
    let is_ahead = |regional: &Snapshot| {
        place_in(&regional.document(write.key).unwrap()).is_some_and(|place| {
            let head = depot.head(write.scope, place.writer).unwrap();
            head.is_none_or(|head| head.position < place.position)
        })
    };
    depot.shown_scopes().contains(write.scope)
        && rows.get(&write.key).and_then(place_in).is_none()
        && held_back().iter().any(is_ahead)
}

impl Ledger {
    /// Describes a transaction that `snapshot` shows without one of its causes, if there is one. `held_back` has the regional depots
    /// whose batches the node holds back, if it is a depot. Only what one of those has may be passed.
    pub fn find_missing_cause(
        &mut self,
        snapshot: &Snapshot,
        checked: &mut Checked,
        held_back: impl Fn() -> Vec<Snapshot>,
    ) -> Option<String> {
        let (rows, mut passed, mut passed_cells) = (all_rows(snapshot), Vec::new(), Vec::new());
        let is_missing = |write: &&Write| {
            snapshot.shown_scopes().contains(write.scope) && self.is_missing(snapshot, write, &rows)
        };
        for (version, (number, writes)) in &self.transactions {
            let Some(causes) = self.causes.get(version) else {
                continue;
            };
            if checked.readable.contains(version) {
                continue;
            }
            let places = Vec::from_iter(writes.iter().filter_map(|write| {
                let mut cells = rows.get(&write.key)?.cells().iter();
                let cell = cells.find(|it| (it.scope, it.column) == (write.scope, write.column))?;
                (cell.version == write.version && !cell.erased && !write.is_shared)
                    .then_some(cell.place)
            }));
            let is_at_own_place = places.iter().any(|place| place.writer == version.author);
            let is_ahead = causes.is_urgent && !is_at_own_place;
            if !places.is_empty() && checked.replaced.insert((*version, is_ahead)) {
                let replaced = causes.replaced.iter().filter(|_| !is_ahead);
                for (key, cause) in causes.basis.iter().chain(replaced) {
                    let (earlier, earlier_writes) = &self.transactions[cause];
                    // The row may have moved between the two, and each counts where it was made.
                    let counts = |writes: &[Write]| {
                        let mut of_row = writes.iter().filter(|write| write.key == *key);
                        of_row.all(|write| snapshot.shown_scopes().contains(write.scope))
                    };
                    if counts(writes)
                        && counts(earlier_writes)
                        && let Some(missing) = earlier_writes.iter().find(is_missing)
                    {
                        return Some(format!(
                            "transaction {number} replaced a write of {earlier}, which lacks {missing:?}"
                        ));
                    }
                }
            }
            // One that has overtaken a held batch is at another node's places until that batch is shown.
            if is_at_own_place {
                checked.readable.insert(*version);
                for write in &causes.readable {
                    let cell = (*version, write.key, write.column);
                    if !is_missing(&write) {
                        // The depot may have the value in the row's old scope, or nothing of a deleted row. Its tablets can still miss it.
                        if is_held_back(write, snapshot, &rows, &held_back) {
                            passed_cells.push(cell);
                        }
                        continue;
                    }
                    let pair = (*version, write.version.transaction());
                    let has_it = |it: &Snapshot| !self.is_missing(it, write, &all_rows(it));
                    if !self.passed_between_depots.contains(&pair)
                        && !held_back().iter().any(has_it)
                    {
                        if self.passed_cells.contains(&cell) {
                            continue;
                        }
                        return Some(format!("transaction {number} could read {write:?}"));
                    }
                    passed.push(pair);
                }
            }
        }
        self.passed_between_depots.extend(passed);
        self.passed_cells.extend(passed_cells);
        None
    }

    /// Whether `rows` have neither this write nor a later one of its cell.
    fn is_missing(&self, snapshot: &Snapshot, write: &Write, rows: &Rows) -> bool {
        let row = rows.get(&write.key).unwrap_or(Document::EMPTY);
        let is_collected = self.is_collected(snapshot, write, row);
        // A mate that has collected a tombstone passes on no move of that row. This node shows the same delete, so no query can tell.
        let is_collected_move = write.column == ColumnId::RELOCATION
            && (row.cell(ColumnId::DELETED))
                .is_some_and(|delete| self.collected.contains(&(write.key, delete.version)));
        let cell = row.cell(write.column);
        !is_collected
            && !is_collected_move
            && !self.damaged.contains(&write.key)
            && cell.is_none_or(|cell| cell.version < write.version)
    }

    /// The rows that each committed transaction wrote.
    pub fn rows_written(&self) -> BTreeMap<Version, BTreeSet<RowKey>> {
        let rows = |writes: &[Write]| writes.iter().map(|write| write.key).collect();
        self.transactions
            .iter()
            .map(|(version, (_, writes))| (*version, rows(writes)))
            .collect()
    }

    /// The scopes that a committed transaction wrote to.
    pub fn scopes_written(&self, version: Version) -> BTreeSet<ScopeId> {
        let (_, writes) = &self.transactions[&version];
        writes.iter().map(|write| write.scope).collect()
    }
}
