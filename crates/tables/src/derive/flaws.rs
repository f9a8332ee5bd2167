//! Conflicts that show in one document, with no look at any other.

use siding_store::{BlobRef, Cell, ColumnId, Document, RowKey};
use siding_values::{NoSession, Value, cell};
use smallvec::SmallVec;

use crate::schema::catalog::identity::{COLUMN_CELLS, WITNESS_CELLS};
use crate::schema::catalog::{Catalog, Column, Expression, Oid, Table};
use crate::schema::large::ByteUse;
use crate::schema::late_defaults::FILLED_AT;
use crate::schema::layout::{LazyRow, RowBuffers, cell_for_overwritten, evaluate};
use crate::schema::renumbering::{is_same_write, write_number};
use crate::schema::scopes::refuses_null;
use crate::schema::witness::Witness;

/// What is wrong with a row that queries return.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// In the NOT NULL column at this position.
    Null(usize),
    /// The check at this place in the table's layout is false, or cannot be evaluated.
    Check(usize),
    /// The expression of the generated column at this position fails.
    Generation(usize),
    /// An expression of the index at this place fails.
    Index(usize),
    /// The total of the sum at this position is beyond its type.
    Overflow(usize),
    /// The value of the column at this position, or the default that stands in for it, cannot be
    /// converted to the present type.
    Unfit(usize),
    /// The column at this position has a late value, where a migration relied on an earlier one.
    BehindFence(usize),
    /// The cell has a value, but its column was dropped or rewritten by a node that had not seen it.
    /// Or it keeps a value that a migration has overwritten from an older copy.
    Retired(ColumnId),
    /// Two nodes have rewritten a column from different values of others.
    Disputed(Witness),
    /// This read mark shows that a `USING` missed a write of a column that was dropped meanwhile.
    OutdatedMark(ColumnId),
    /// A `USING` has read the sum at this position without some late additions.
    UnreadAdditions(usize),
    /// A referential action has overwritten an update of the column at this position, which it had not seen.
    Overruled(usize),
    /// It has taken its scope from a local row, and so stays on this node although its table replicates.
    Unsent,
}

/// What is wrong with a row that no query returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Loss {
    UpdateOfDeletedRow,
    /// Or to one that has become local.
    WriteToDroppedTable,
    /// The row was deleted while another node emptied its table, and may have copied it.
    UnseenDelete,
}

/// An erased cell has no bytes at all.
#[inline]
pub(super) fn is_null(bytes: &[u8]) -> bool {
    bytes.is_empty() || cell::is_null(cell::split_conversion(bytes).1)
}

fn is_attachment(bytes: &[u8]) -> bool {
    BlobRef::decode(bytes).is_some_and(|reference| reference.is_attachment)
}

impl Table {
    /// False for nearly every row: whether it may have a value that is only listed, since it came late for a migration.
    pub(crate) fn may_have_listed_values(&self, row: &Document) -> bool {
        !self.layout.retired.is_empty()
            || self.columns.iter().any(|it| it.storage.retyped)
            || row
                .cells()
                .iter()
                .any(|it| WITNESS_CELLS.contains(&it.column.0))
    }
}

/// The cells of a row that no query could show as they were written, since they came late for a migration.
pub(crate) fn listed_cells(catalog: &Catalog, key: RowKey, document: &Document) -> Vec<ColumnId> {
    let Some(table) = catalog.table(key.table.0) else {
        return Vec::new();
    };
    let (mut buffers, mut listed) = (RowBuffers::default(), Vec::new());
    for flaw in in_row(&mut LazyRow::new(table, key.row, document, &mut buffers)) {
        match flaw {
            Flaw::Retired(cell) => listed.push(cell),
            Flaw::Unfit(position) | Flaw::BehindFence(position) => {
                listed.push(table.columns[position].storage.cell)
            }
            _ => {}
        }
    }
    listed
}

/// For each column, whether a write of it can change what [`in_row`] finds, although both values are neither NULL nor
/// large. A write of a cell that is no column's always can.
pub(super) fn watched_columns(table: &Table) -> Vec<bool> {
    let (layout, columns) = (&table.layout, &table.columns);
    let is_converted = |it: &Column| it.storage.retyped || it.storage.fill.is_some();
    // A fence can rest on any column, and any write ends a row's exemption from a check.
    let watches_all = !layout.sums.is_empty()
        || columns.iter().any(is_converted)
        || layout.checks.iter().any(|check| check.since.is_some());
    let mut positions = Vec::from_iter(layout.choices.iter().map(|choice| choice.position));
    positions.extend(layout.checks.iter().flat_map(|check| &check.inputs));
    positions.extend((layout.computed_indexes.iter()).flat_map(|it| &layout.indexes[*it].inputs));
    for generated in columns.iter().filter_map(|it| it.generated.as_ref()) {
        positions.extend(generated.bound.columns());
    }
    let is_watched = |position| watches_all || positions.contains(&position);
    (0..columns.len()).map(is_watched).collect()
}

pub(crate) fn in_row(row: &mut LazyRow) -> SmallVec<[Flaw; 2]> {
    in_row_except(row, &|_| false)
}

/// The same without the flaws that depend on nothing but columns which `is_skipped` accepts.
pub(crate) fn in_row_except(
    row: &mut LazyRow,
    is_skipped: &dyn Fn(&[usize]) -> bool,
) -> SmallVec<[Flaw; 2]> {
    let (table, document) = (row.table, row.document);
    let mut flaws = SmallVec::new();
    let has_attachments = document
        .cells()
        .iter()
        .any(|cell| is_attachment(&cell.value));
    let may_have_refused_null = may_have_refused_null(table, document);
    let has_suspects = table.layout.computes_columns || has_attachments || may_have_refused_null;
    let suspects = if has_suspects {
        &table.columns[..]
    } else {
        &[]
    };
    for (position, column) in suspects.iter().enumerate() {
        if let Some(generated) = &column.generated {
            if !is_skipped(&generated.bound.columns()) {
                flaws.extend(in_computed_column(row, position));
            }
        } else if column.storage.retyped
            || column.storage.fill.is_some()
            || has_attachments
                && document
                    .value(column.storage.cell)
                    .is_some_and(is_attachment)
        {
            if !is_skipped(&[position]) {
                flaws.extend(in_computed_column(row, position));
            }
        } else if may_have_refused_null && refuses_null(table, position) {
            let has_null = match document.value(column.storage.cell) {
                Some(bytes) => is_null(bytes),
                None => table.layout.missing[position].is_null(),
            };
            flaws.extend(has_null.then_some(Flaw::Null(position)));
        }
    }
    for (position, sum) in table.sums() {
        if sum.read(document).is_some_and(|it| it.has_overflowed) {
            flaws.push(Flaw::Overflow(position));
        }
        if !sum.column.outdated_totals(document).is_empty() {
            flaws.push(Flaw::UnreadAdditions(position));
        }
    }
    for (place, check) in table.layout.checks.iter().enumerate() {
        let is_timeless = check.since.is_none() && check.created_at.is_none();
        if is_timeless && is_skipped(&check.inputs) {
            continue;
        }
        if check.is_broken_by(row.with(&check.inputs), document) {
            flaws.push(Flaw::Check(place));
        }
    }
    for &place in &table.layout.computed_indexes {
        if !is_skipped(&table.layout.indexes[place].inputs) && row.fails_in_index(place) {
            flaws.push(Flaw::Index(place));
        }
    }
    for retired in &table.layout.retired {
        if let Some(cell) = document.cell(retired.cell)
            && is_someones_write(document, cell)
            && (retired.null_matters || !is_null(&cell.value) || is_update(document, cell))
        {
            flaws.push(Flaw::Retired(retired.cell));
        }
    }
    let has_witness_cells = document.may_reach_column(ColumnId(WITNESS_CELLS.start));
    for cell in document.cells().iter().take_while(|_| has_witness_cells) {
        if WITNESS_CELLS.contains(&cell.column.0)
            && table
                .layout
                .overwritten
                .iter()
                .any(|it| it.0 == cell.column)
            && document.cell(cell.column) == Some(cell)
            && !cell.erased
        {
            flaws.push(Flaw::Retired(cell.column));
        }
    }
    for choice in &table.layout.choices {
        if choice.is_overruled(document) {
            flaws.push(Flaw::Overruled(choice.position));
        }
    }
    if document.is_local() && !table.is_local() {
        flaws.push(Flaw::Unsent);
    }
    for witness in &table.layout.witnesses {
        if witness.disagrees(document) {
            flaws.push(Flaw::Disputed(*witness));
        }
    }
    for input in &table.layout.dropped_inputs {
        for mark in input.outdated_marks(document) {
            flaws.push(Flaw::OutdatedMark(mark));
        }
    }
    flaws
}

/// False for nearly every row, after one pass through its cells rather than a search for each column.
#[inline]
fn may_have_refused_null(table: &Table, document: &Document) -> bool {
    let mut cells = document.cells();
    let lacks_value = |&(column, position): &(ColumnId, usize)| {
        while cells.first().is_some_and(|it| it.column < column) {
            cells = &cells[1..];
        }
        let has_value = |cell: &Cell| cell.column == column && !is_null(&cell.value);
        !cells.first().is_some_and(has_value) && refuses_null(table, position)
    };
    document.has_fragments() || table.layout.cells.iter().any(lacks_value)
}

/// For a column whose value is computed, converted or filled in, any of which can fail.
fn in_computed_column(row: &mut LazyRow, position: usize) -> SmallVec<[Flaw; 2]> {
    let (table, document) = (row.table, row.document);
    let column = &table.columns[position];
    let mut flaws = SmallVec::new();
    let value = match (&column.generated, document.value(column.storage.cell)) {
        (Some(Expression { bound, .. }), _) => {
            evaluate(bound, row.with(&bound.columns()), &NoSession)
                .map_err(|_| Flaw::Generation(position))
        }
        (None, Some(bytes)) => {
            if row.is_behind_fence(position) {
                flaws.push(Flaw::BehindFence(position));
            }
            // A default that a depot filled in before it knew of the migration is nobody's write.
            let is_default = || {
                document
                    .cell(column.storage.cell)
                    .is_some_and(|it| it.version.time == FILLED_AT)
            };
            // Such a cast's own writes are what it has rounded. A full depot that has the original replaces it.
            let is_rounded_in_vain = |cell: &Cell| {
                column.is_under_overruled_cast(cell)
                    && cell.version.author != cell.place.writer
                    && !is_default()
            };
            row.read(column, bytes, ByteUse::Always)
                .filter(|_| !(document.cell(column.storage.cell)).is_some_and(is_rounded_in_vain))
                .filter(|_| {
                    !column.is_cut_short(bytes) && (!column.loses_part(bytes) || is_default())
                })
                .filter(|_| !column.is_late_for_earlier_cut(document))
                .ok_or(Flaw::Unfit(position))
        }
        (None, None) if table.layout.needs_cell[position] => Err(Flaw::Unfit(position)),
        (None, None) => Ok(table.layout.missing[position].clone()),
    };
    match value {
        Ok(Value::Null) if refuses_null(table, position) => flaws.push(Flaw::Null(position)),
        Ok(_) => {}
        Err(flaw) => flaws.push(flaw),
    }
    flaws
}

/// Whether a cell was written after its row's insert. If it is NULL it has then cleared a value, which may live on in a copy.
pub(crate) fn is_update(document: &Document, cell: &Cell) -> bool {
    let insert = document.cell(ColumnId::LOCATION);
    insert.is_none_or(|it| !is_same_write(write_number(it.version), write_number(cell.version)))
}

/// False for a cell that a delete has seen, that only stands in for a default, or that is no column's.
fn is_someones_write(document: &Document, cell: &Cell) -> bool {
    COLUMN_CELLS.contains(&cell.column.0)
        && !cell.erased
        && cell.version.time != FILLED_AT
        && !document.was_seen_by_delete(cell)
}

/// The writes that a row which is deleted, or whose table is dropped, has lost.
pub(crate) fn lost_writes<'a>(
    catalog: &'a Catalog,
    table: Oid,
    document: &'a Document,
) -> impl Iterator<Item = &'a Cell> {
    document.columns().filter(move |cell| {
        if overwritten_cell(catalog, table, cell.column).is_some() {
            return !cell.erased && !document.was_seen_by_delete(cell);
        }
        is_someones_write(document, cell) && !is_superseded(catalog, table, document, cell)
    })
}

/// If `keeper` keeps a late value that a migration has overwritten, the cell that had it. The table may have been dropped.
pub(crate) fn overwritten_cell(
    catalog: &Catalog,
    table: Oid,
    keeper: ColumnId,
) -> Option<ColumnId> {
    if !WITNESS_CELLS.contains(&keeper.0) {
        return None;
    }
    catalog.columns_ever(table).find_map(|(column, _)| {
        let mut cells = column.storage.history.cells(column.oid).map(|it| it.0);
        cells.find(|cell| cell_for_overwritten(*cell) == keeper)
    })
}

/// Whether the delete saw a later write of the same column in another cell. If the column had not been
/// rewritten meanwhile, that write would have overwritten this one.
fn is_superseded(catalog: &Catalog, table: Oid, document: &Document, cell: &Cell) -> bool {
    // Time never ends an edit. Only a writer that has seen it does, and that leaves a mark.
    if cell.edit.is_some() {
        return false;
    }
    catalog.columns_ever(table).any(|(column, _)| {
        let cells = || {
            column
                .storage
                .history
                .cells(column.oid)
                .map(|(cell, _)| cell)
        };
        let is_later = |other: &Cell| other.erased && other.version.time > cell.version.time;
        // A rewrite leaves a value's edit behind, erased, in the cell that it took the value from.
        let is_its_edit = |edit: &&Cell| {
            !edit.is_mark()
                && cells().any(|own| own == edit.column)
                && is_same_write(write_number(edit.version), write_number(cell.version))
        };
        column.storage.retyped
            && cells().any(|own| own == cell.column)
            && cells()
                .filter_map(|other| document.cell(other))
                .any(is_later)
            && !document.standing_edits().iter().any(is_its_edit)
    })
}

/// For a document that is not a visible row of a table that exists.
pub(crate) fn outside_tables(catalog: &Catalog, table: Oid, document: &Document) -> Option<Loss> {
    if document.has_unseen_delete() && document.is_here() {
        return Some(Loss::UnseenDelete);
    }
    if !document.is_here()
        || document.is_deleted() && lost_writes(catalog, table, document).next().is_none()
    {
        return None;
    }
    if catalog
        .objects
        .get(table)
        .is_some_and(|table| table.is_dropped())
        || catalog.table(table).is_some_and(|table| table.is_local())
    {
        return Some(Loss::WriteToDroppedTable);
    }
    document.is_deleted().then_some(Loss::UpdateOfDeletedRow)
}
