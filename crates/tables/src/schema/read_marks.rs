//! Recording which write of a column a `USING` has read.
//!
//! A fence makes the cells that it saw name it, so one that does not is late. That is not enough if
//! two depots migrate at once. One converts `amount` by `factor`, while the other rewrites `factor`,
//! or converts `weight` by it. The cell that wins then names only one of the two migrations, whether
//! or not the other saw the write that it was made from.
//!
//! So the fence also leaves a *read mark* in each row: the number of the write that it read. A cell
//! that does not name the fence is late only if it comes from another write than that.
//!
//! A sum has a second mark: the total of the additions that the `USING` read. Each tally says how much of it was
//! added without knowing of the fence, so those parts come to another total only if an addition was late.

use siding_store::{Cell, ColumnId, Document};
use siding_values::{Result, cell};

use super::catalog::Column;
use super::catalog::identity::{WITNESS_CELLS, hash_within};
use super::conversions::source_of as source_of_conversion;
use super::large::{ByteUse, Owner};
use super::late_defaults::FILLED_AT;
use super::layout::{CellSource, LazyRow};
use super::renumbering::{is_same_write, write_number};
use super::row_version::RowVersion;
use super::sources::stored_inputs;
use super::type_history::Conversion;

/// What the read marks of a dropped column are compared with.
#[derive(Clone, Debug)]
pub(crate) struct DroppedInput {
    marks: Vec<ColumnId>,
    /// Every cell that the column has been in.
    cells: Vec<ColumnId>,
    is_filled: bool,
}

impl DroppedInput {
    /// `None` unless a `USING` has read the column.
    pub(crate) fn of(column: &Column) -> Option<Self> {
        let marks = column.read_mark_cells();
        if marks.is_empty() {
            return None;
        }
        let cells = column.storage.history.cells(column.oid);
        Some(Self {
            marks,
            cells: cells.map(|(cell, _)| cell).collect(),
            is_filled: column.storage.fill.is_some(),
        })
    }

    /// The marks of a row that show another write than the last. A drop erases the marks that it
    /// knows of, so these are of a `USING` that ran at the same time.
    pub(crate) fn outdated_marks(&self, document: &Document) -> Vec<ColumnId> {
        let cells = self.cells.iter().filter_map(|cell| document.cell(*cell));
        let last_write = number_of(cells.max_by_key(|cell| cell.version), self.is_filled);
        let mut outdated = Vec::new();
        for &mark in &self.marks {
            if read_write(document, mark).is_some_and(|read| !is_same_write(read, last_write)) {
                outdated.push(mark);
            }
        }
        outdated
    }
}

/// The number of the write that a mark shows, unless the row lacks the mark.
fn read_write(document: &Document, mark: ColumnId) -> Option<u128> {
    let bytes = document.value(mark)?.try_into().ok()?;
    Some(u128::from_be_bytes(bytes))
}

/// The number of the write that a cell comes from. It is 0 for a constant default, which has no
/// cell until a rewrite gives it one. In a column that `is_filled`, each default is a write.
fn number_of(cell: Option<&Cell>, is_filled: bool) -> u128 {
    match cell {
        Some(cell) if is_filled || cell.version.time != FILLED_AT => write_number(cell.version),
        _ => 0,
    }
}

impl Column {
    /// The cell in which a fence of this column marks each row.
    pub(crate) fn read_mark_cell(&self, fence: &Conversion) -> ColumnId {
        let content = ("read", self.oid, fence.id);
        ColumnId(hash_within(
            &content,
            WITNESS_CELLS.start,
            WITNESS_CELLS.end,
        ))
    }

    /// Those of all the fences that leave marks.
    pub(crate) fn read_mark_cells(&self) -> Vec<ColumnId> {
        Vec::from_iter(self.input_fences().map(|it| self.read_mark_cell(it)))
    }

    /// One for each `USING` that has read this column.
    pub(crate) fn input_fences(&self) -> impl Iterator<Item = &Conversion> {
        let all = self.storage.history.all().map(|it| &**it);
        all.filter(|it| it.is_input_fence())
    }

    /// The cell in which a fence of this sum marks what had been added.
    pub(crate) fn total_mark_cell(&self, fence: &Conversion) -> ColumnId {
        let content = ("added", self.oid, fence.id);
        ColumnId(hash_within(
            &content,
            WITNESS_CELLS.start,
            WITNESS_CELLS.end,
        ))
    }

    /// Both marks of a migration that reads the stored row `seen`, if this is a sum.
    pub(crate) fn marks_of_sum(
        &self,
        fence: &Conversion,
        seen: &Document,
    ) -> Option<[(ColumnId, Vec<u8>); 2]> {
        let total = self.as_sum()?.added_before(seen, fence);
        let base = number_of(seen.cell(self.storage.cell), self.storage.fill.is_some());
        Some([
            (self.read_mark_cell(fence), base.to_be_bytes().into()),
            (self.total_mark_cell(fence), total),
        ])
    }

    /// The marks of this sum that lack late additions, each with the value that would have them.
    pub(crate) fn outdated_totals(&self, document: &Document) -> Vec<(ColumnId, Vec<u8>)> {
        let outdated = |fence: &Conversion| {
            let (sum, cell) = (self.as_sum()?, self.total_mark_cell(fence));
            let read = document.value(cell).filter(|it| !it.is_empty())?;
            let total = sum.added_before(document, fence);
            // Whoever has set the sum in the knowledge of the fence and of all additions has overwritten those.
            let is_overwritten = || {
                let set = document.cell(self.storage.cell).filter(|it| it.is_change());
                set.is_some_and(|it| {
                    self.missed_fences(&it.value)
                        .iter()
                        .all(|missed| missed.id != fence.id)
                }) && !sum.has_unseen_additions(document)
            };
            (read != total && !is_overwritten()).then_some((cell, total))
        };
        self.input_fences().filter_map(outdated).collect()
    }

    /// The mark of a migration that reads this column of `row`. `None` if it reads its own
    /// transaction's write, which no node can see without knowing of the fence.
    pub(crate) fn read_mark(&self, row: &RowVersion) -> Result<Option<[u8; 16]>> {
        let cell = self.storage.cell;
        let source = match row.change(cell) {
            Some(_) => source_of_conversion(row, cell),
            None => Some(cell),
        };
        let Some(source) = source.filter(|_| row.base.is_some()) else {
            return Ok(None);
        };
        let number = number_of(row.seen()?.cell(source), self.storage.fill.is_some());
        Ok(Some(number.to_be_bytes()))
    }

    /// The fences that still stand, and that a cell was written without knowing of.
    fn missed_fences(&self, bytes: &[u8]) -> Vec<&Conversion> {
        let history = &self.storage.history;
        let (named, _) = cell::split_conversion(bytes);
        if bytes.is_empty() || named == history.current() {
            return Vec::new();
        }
        history.missed_fences(named)
    }

    /// Whether a migration relied on this column of a row without seeing its last write.
    fn has_unread_write(&self, missed: &[&Conversion], document: &Document) -> bool {
        let cell = document.cell(self.storage.cell);
        let last_write = number_of(cell, self.storage.fill.is_some());
        missed.iter().any(|fence| {
            let read = read_write(document, self.read_mark_cell(fence));
            !read.is_some_and(|read| is_same_write(read, last_write))
        })
    }

    /// Whether a stored row has a late write of this column, where a migration relied on its value.
    pub(crate) fn is_behind_fence(&self, document: &Document) -> bool {
        let missed = self.missed_fences(document.value(self.storage.cell).unwrap_or_default());
        !missed.is_empty() && self.has_unread_write(&missed, document)
    }

    /// Whether the only fences that a cell has missed are those of foreign keys whose parents' keys were converted.
    fn has_missed_only_key_fences(&self, document: &Document) -> bool {
        let missed = self.missed_fences(document.value(self.storage.cell).unwrap_or_default());
        missed.iter().all(|it| !it.is_input_fence())
    }

    /// The same as [`Self::is_behind_fence`] for a row as a transaction has it.
    pub(crate) fn is_behind_fence_in(&self, row: &RowVersion) -> Result<bool> {
        let bytes = row.cell_value(self.storage.cell)?.unwrap_or_default();
        let missed = self.missed_fences(&bytes);
        Ok(!missed.is_empty() && self.has_unread_write(&missed, &row.seen()?))
    }

    /// Whether this column of a stored row is listed as a `schema` conflict.
    pub(crate) fn is_listed(&self, owner: &Owner, document: &Document) -> Result<bool> {
        let bytes = document.value(self.storage.cell).unwrap_or_default();
        Ok(self.read(owner, bytes, ByteUse::Always)?.is_none()
            || self.is_behind_fence(document)
            || self.loses_part(bytes)
            || self.is_late_for_earlier_cut(document))
    }
}

impl LazyRow<'_> {
    /// Whether the column at `position` is listed for being [behind a fence](Column::is_behind_fence). It is not if that only guards
    /// foreign keys which are generated from it, and those are NULL.
    pub(crate) fn is_behind_fence(&mut self, position: usize) -> bool {
        let (table, document) = (self.table, self.document);
        let column = &table.columns[position];
        if !column.is_behind_fence(document) {
            return false;
        }
        let dropped = table.layout.dropped_keys.iter().map(|it| &it.columns);
        let keys = table.foreign_keys().map(|(_, key)| &key.columns);
        let mut parts = Vec::from_iter(keys.chain(dropped).flatten().copied());
        parts.retain(|it| stored_inputs(&table.columns, &[*it]).contains(&position));
        let is_null = |part: &usize| {
            let generated = table.columns[*part].generated.as_ref();
            generated.is_some_and(|it| it.bound.columns() == [position])
                && self.with(&[*part])[*part].is_null()
        };
        parts.is_empty()
            || !column.has_missed_only_key_fences(document)
            || !parts.iter().all(is_null)
    }
}
