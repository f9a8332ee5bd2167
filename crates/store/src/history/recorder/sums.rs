//! What a change does to a row's [sums](Sum), told as writes of their totals. The history then needs no word for a tally.

use foldhash::HashMap;
use siding_crdt::{Cell, ColumnId, Document};

use super::follows_unknown_edit;
use crate::read::schema::{RunningTotal, Sum};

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
            let [before, after] = [old, new].map(|it| it.tallies(sum.tally_column()));
            let running = sum.add_up(&before);
            changes.fold(sum, old, before.first().copied(), &*running);
            if !new.is_deleted() && !after.is_empty() {
                changes.summed.push(sum.column());
                changes.add_steps(sum.column(), (old, &before), (new, &after), running);
            }
        }
        Some(changes)
    }

    fn fold(
        &mut self,
        sum: &dyn Sum,
        old: &Document,
        tally: Option<&Cell>,
        running: &dyn RunningTotal,
    ) {
        self.old.retain(|cell| cell.column != sum.tally_column());
        let base = old.cell(sum.column());
        let Some(tally) = tally.filter(|_| !old.is_deleted()) else {
            return;
        };
        let total = Cell {
            column: sum.column(),
            // It must beat the base, and not pass for the inserted value.
            version: base.unwrap_or(tally).version.converted(),
            value: running.total(base),
            edit: None,
            ..base.unwrap_or(tally).clone()
        };
        self.old.join_cell(total);
    }

    /// Takes the new tallies and any new set in the order of their times.
    fn add_steps<'a>(
        &mut self,
        column: ColumnId,
        (old, before): (&Document, &[&Cell]),
        (new, after): (&'a Document, &[&'a Cell]),
        mut running: Box<dyn RunningTotal<'a> + 'a>,
    ) {
        let (mut base, mut shown) = (old.cell(column), self.old.cell(column).cloned());
        let author = |cell: &Cell| cell.edit.map(|edit| edit.author);
        let mut earlier = HashMap::from_iter(before.iter().map(|it| (author(it), *it)));

        let is_known = |it: &Cell| {
            earlier
                .get(&author(it))
                .is_some_and(|known| known.version == it.version)
        };
        let mut writes = Vec::from_iter(after.iter().copied().filter(|it| !is_known(it)));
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
                running.replace(earlier.insert(author(write), write), write);
                let before = running.total_before(base, write);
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
            let new = with_value(running.total(base));
            let old = shown.replace(new.clone());
            self.steps.push(Step { kind, old, new });
        }
    }
}
