//! Which writes were late for which step, and so what the nodes may and must list in the end.
//!
//! By default a cell must equal PostgreSQL's, and its row must not be listed. Only a reason that is
//! recorded here allows anything else.

use std::collections::{BTreeMap, BTreeSet};

use super::nodes::Name;
use super::schema::Effect;

/// A row of `items`, and the place of one of its columns.
pub type Cell = (i32, usize);

/// A tablet's write.
pub struct Write {
    pub region: i32,
    /// The nodes that have received it, of those that run migrations.
    pub known_to: BTreeSet<Name>,
}

/// A tablet's last write of a cell.
pub struct CellWrite {
    pub write: Write,
    /// As the last step that saw it has left it.
    pub is_null: bool,
    /// Whether the row was inserted with NULL here, and has had no other value written since.
    /// That is stored as no cell at all.
    pub is_blank: bool,
}

/// A write of a column that a rewrite had read before, by another node than one that ran it.
///
/// The rewrite's result lacks the value. So that would be lost with its column, and the drop lists it instead.
#[derive(Clone, Copy, PartialEq)]
enum Uncopied {
    MustBeListed,
    /// The writer has run the rewrite too, or a later rewrite has read the value. It depends on which of them the drop goes by.
    MayBeListed,
}

#[derive(Default)]
pub struct Ledger {
    pub inserts: BTreeMap<i32, Write>,
    pub cells: BTreeMap<Cell, CellWrite>,
    pub visits: BTreeMap<i32, Write>,
    /// The cells that may differ from PostgreSQL's, provided that their rows are listed.
    pub excused: BTreeSet<Cell>,
    /// Those of them that PostgreSQL cannot hold either, or that are gone. Their rows must be listed.
    pub lost: BTreeSet<Cell>,
    /// The cells whose listing must show what the tablet wrote.
    pub late: BTreeSet<Cell>,
    /// The lost cells that the last conversion of their column has only rounded. They must still equal PostgreSQL's.
    pub rounded: BTreeSet<Cell>,
    /// The lost cells that were only too large a number for their type.
    too_large: BTreeSet<Cell>,
    /// Those of them whose type has changed again. If it is large enough, the value shows once more.
    pub may_come_back: BTreeSet<Cell>,
    /// The rows that need not be listed, because a step has taken away the reason for it.
    pub forgiven: BTreeSet<i32>,
    /// For each column that rewrites of others have read, the nodes that ran them.
    copiers: BTreeMap<usize, BTreeSet<Name>>,
    uncopied: BTreeMap<Cell, Uncopied>,
    /// Those of them that a drop has met. Their rows may be listed, but only with such a value, and none of their values may differ.
    pub dropped_uncopied: BTreeSet<Cell>,
    /// As `excused` and `forgiven`, for visits.
    pub excused_visits: BTreeSet<i32>,
    pub forgiven_visits: BTreeSet<i32>,
}

impl Write {
    pub fn new(region: i32) -> Self {
        Self {
            region,
            known_to: BTreeSet::new(),
        }
    }

    fn is_late_for_any(&self, runners: &[Name]) -> bool {
        runners.iter().any(|node| !self.known_to.contains(node))
    }

    pub fn is_late_for_all(&self, runners: &[Name]) -> bool {
        runners.iter().all(|node| !self.known_to.contains(node))
    }
}

impl Ledger {
    pub fn writes(&mut self) -> impl Iterator<Item = &mut Write> {
        let cells = self.cells.values_mut().map(|cell| &mut cell.write);
        cells
            .chain(self.inserts.values_mut())
            .chain(self.visits.values_mut())
    }

    pub fn is_excused(&self, row: i32) -> bool {
        self.excused.iter().any(|(excused, _)| *excused == row)
    }

    /// Notes that `writer` has given a cell a new value.
    pub fn note_change(&mut self, cell @ (_, column): Cell, writer: Name) {
        self.uncopied.remove(&cell);
        let Some(copiers) = self.copiers.get(&column) else {
            return;
        };
        if !copiers.contains(writer) {
            self.uncopied.insert(cell, Uncopied::MustBeListed);
        } else if copiers.len() > 1 {
            self.uncopied.insert(cell, Uncopied::MayBeListed);
        }
    }

    /// PostgreSQL could not take this cell through a step.
    pub fn lose(&mut self, cell: Cell, is_too_large: bool) {
        self.too_large.extend(is_too_large.then_some(cell));
        self.excused.insert(cell);
        self.lost.insert(cell);
        self.late.extend(self.is_undelivered(cell).then_some(cell));
    }

    /// To be called before a column is converted.
    pub fn widen(&mut self, column: usize) {
        let cells = self.too_large.iter().filter(|(_, it)| *it == column);
        self.may_come_back.extend(cells);
        self.rounded.retain(|(_, it)| *it != column);
    }

    fn is_undelivered(&self, cell: Cell) -> bool {
        self.cells
            .get(&cell)
            .is_some_and(|it| it.write.known_to.is_empty())
    }

    /// Notes a step that `runners` have run.
    pub fn note(&mut self, effect: Effect, runners: &[Name]) {
        match effect {
            Effect::Convert {
                column,
                input,
                is_repeatable,
            } => {
                if let Some(input) = input {
                    let tainted = self.excused.iter().filter(|(_, it)| *it == input);
                    let tainted = Vec::from_iter(tainted.map(|(row, _)| (*row, column)));
                    self.excused.extend(tainted);
                }
                if !is_repeatable {
                    self.note_rewrite(column, input, runners);
                }
            }
            Effect::Drop(column) => self.note_drop(column, runners),
            Effect::None | Effect::Renumber { .. } | Effect::ConvertKeys => {}
        }
    }

    fn note_rewrite(&mut self, column: usize, input: Option<usize>, runners: &[Name]) {
        if let Some(input) = input {
            self.copiers.entry(input).or_default().extend(runners);
            for (_, write) in self.uncopied.iter_mut().filter(|((_, it), _)| *it == input) {
                *write = Uncopied::MayBeListed;
            }
        }
        for (row, insert) in &self.inserts {
            if insert.is_late_for_any(runners) {
                self.excused.insert((*row, column));
            }
        }
        for (&(row, written), cell) in &self.cells {
            if cell.write.is_late_for_any(runners) && (written == column || Some(written) == input)
            {
                self.excused.insert((row, column));
                // A blank has no cell, so nothing stays as it was written.
                let has_cell = written == column || !(cell.is_null && cell.is_blank);
                if has_cell && cell.write.is_late_for_all(runners) {
                    self.late.insert((row, written));
                }
            }
        }
    }

    /// The writes that a step has seen and stored anew. If one is listed later, it shows the value that
    /// it was converted to.
    pub fn rewritten_by(&self, effect: Effect, runners: &[Name]) -> Vec<Cell> {
        let Effect::Convert {
            column,
            input,
            is_repeatable: false,
        } = effect
        else {
            return Vec::new();
        };
        let mut cells = Vec::new();
        for (cell @ (_, written), write) in &self.cells {
            let is_read = *written == column || Some(*written) == input;
            if is_read && !write.write.is_late_for_all(runners) && !self.late.contains(cell) {
                cells.push(*cell);
            }
        }
        // A depot's own writes are late for no step.
        for cell @ (_, written) in self.uncopied.keys() {
            if *written == column && !self.cells.contains_key(cell) {
                cells.push(*cell);
            }
        }
        cells
    }

    fn note_drop(&mut self, column: usize, runners: &[Name]) {
        // Whoever drops a column drops what was listed for it.
        for &(row, _) in self.excused.iter().filter(|(_, it)| *it == column) {
            self.forgiven.insert(row);
        }
        self.lost.retain(|(_, it)| *it != column);
        for (&cell, &write) in self.uncopied.iter().filter(|((_, it), _)| *it == column) {
            self.dropped_uncopied.insert(cell);
            if write == Uncopied::MustBeListed && !self.excused.contains(&cell) {
                self.lost.insert(cell);
                self.late.insert(cell);
            }
        }
        for (&cell, written) in self.cells.iter().filter(|((_, it), _)| *it == column) {
            if written.write.is_late_for_any(runners) {
                self.excused.insert(cell);
            }
            // What a migration has made of a blank is nobody's write, and goes with its column.
            let has_value = !written.is_null && !written.is_blank;
            if written.write.is_late_for_all(runners) && has_value {
                self.lost.insert(cell);
                self.late.insert(cell);
            }
        }
    }

    /// Notes a step that has changed the keys of these visits in PostgreSQL.
    pub fn note_renumbering(&mut self, moved: &[i32], inserts: bool, runners: &[Name]) {
        for (visit, write) in &self.visits {
            if write.is_late_for_any(runners) && moved.contains(visit) {
                self.excused_visits.insert(*visit);
            }
            // A new row with an orphan's key is taken for its repair.
            if inserts && !write.is_late_for_all(runners) && self.excused_visits.contains(visit) {
                self.forgiven_visits.insert(*visit);
            }
        }
    }
}
