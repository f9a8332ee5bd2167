//! What a change does to a row's [sums](Sum), told as writes of their totals. The history then needs no word for a tally.

use siding_crdt::{Cell, ColumnId, Document};

use super::follows_unknown_edit;
use crate::read::schema::Sum;

pub(super) enum StepKind {
    Addition,
    /// Those that a tally brings besides its last. Nothing says which transactions made them.
    EarlierAdditions,
    Set,
}

/// One change of one total.
pub(super) struct Step {
    pub kind: StepKind,
    pub old: Option<Cell>,
    /// It has the stamp of the tally or the set that brought it about.
    pub new: Cell,
}

/// The sums of a row that has tallies.
pub(super) struct SumChanges {
    /// The row as it was, with totals in the sums' own cells and no tallies.
    pub old: Document,
    pub steps: Vec<Step>,
    /// The columns whose updates the steps stand for.
    pub summed: Vec<ColumnId>,
    pub tally_columns: Vec<ColumnId>,
}

impl SumChanges {
    /// `None` if neither side has a tally.
    pub fn new(sums: &[Box<dyn Sum>], old: &Document, new: &Document) -> Option<Self> {
        let has_tallies = |sum: &&dyn Sum| {
            let column = sum.tally_column();
            new.cell(column).or(old.cell(column)).is_some()
        };
        let mut sums = sums.iter().map(|it| &**it).filter(has_tallies).peekable();
        sums.peek()?;
        let mut changes = Self {
            old: old.clone(),
            steps: Vec::new(),
            summed: Vec::new(),
            tally_columns: Vec::new(),
        };
        for sum in sums {
            changes.tally_columns.push(sum.tally_column());
            changes.fold(sum, old);
            if !new.is_deleted() && !new.tallies(sum.tally_column()).is_empty() {
                changes.summed.push(sum.column());
                changes.add_steps(sum, old, new);
            }
        }
        Some(changes)
    }

    fn fold(&mut self, sum: &dyn Sum, old: &Document) {
        self.old.retain(|cell| cell.column != sum.tally_column());
        let (base, tallies) = (old.cell(sum.column()), old.tallies(sum.tally_column()));
        let Some(tally) = tallies.first().filter(|_| !old.is_deleted()) else {
            return;
        };
        let total = Cell {
            column: sum.column(),
            // It must beat the base, and not pass for the inserted value.
            version: base.unwrap_or(tally).version.converted(),
            value: sum.total(base, &tallies),
            edit: None,
            ..base.unwrap_or(tally).clone()
        };
        self.old.join_cell(total);
    }

    /// Takes the new tallies and any new set in the order of their times.
    fn add_steps(&mut self, sum: &dyn Sum, old: &Document, new: &Document) {
        let (column, tally_column) = (sum.column(), sum.tally_column());
        let (mut base, mut tallies) = (old.cell(column), old.tallies(tally_column));
        let mut shown = self.old.cell(column).cloned();

        let mut writes = new.tallies(tally_column);
        writes.retain(|it| tallies.iter().all(|known| known.version != it.version));
        let is_new = |it: &&Cell| base.is_none_or(|known| known.version != it.version);
        writes.extend(new.cell(column).filter(is_new));
        // An insert comes before all additions, whatever the clocks say.
        writes.sort_by_key(|it| (it.edit.is_some(), it.version.transaction()));

        for write in writes {
            let with_value = |value| Cell {
                column,
                value,
                edit: None,
                ..write.clone()
            };
            let kind = if write.is_tally() {
                let author = |cell: &Cell| cell.edit.map(|edit| edit.author);
                tallies.retain(|known| author(known) != author(write));
                tallies.push(write);
                let before = sum.total_before_last(base, &tallies);
                if follows_unknown_edit(write, old, new) {
                    let (kind, new) = (StepKind::EarlierAdditions, with_value(before));
                    let old = shown.replace(new.clone());
                    self.steps.push(Step { kind, old, new });
                } else if shown.as_ref().is_none_or(|it| it.value != before) {
                    shown = Some(with_value(before));
                }
                StepKind::Addition
            } else {
                base = Some(write);
                StepKind::Set
            };
            let new = with_value(sum.total(base, &tallies));
            let old = shown.replace(new.clone());
            self.steps.push(Step { kind, old, new });
        }
    }
}
