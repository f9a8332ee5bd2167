//! Reading a row's values out of its document.
//!
//! Reading cannot fail on account of a merge. A column that has no cell takes the column's missing
//! value. A cell that was written before a change of type is converted as `type_history.rs` tells, and
//! one that does not fit reads as NULL and is listed as a conflict. Generated columns have no cells:
//! they are computed from the merged row, so they never disagree with it.

use std::sync::Arc;

use siding_store::{CellValue, ColumnId, Document, Record};
use siding_values::cell::Shortcut;
use siding_values::{Body, Expr, ExprKind, NoSession, Result, Value, Volatility, cell};
use smallvec::SmallVec;

use crate::catalog::identity::stable_hash;
use crate::catalog::{Column, Index, KeySource, Table};
use crate::conflicts::checks::RowCheck;
use crate::read_marks::DroppedInput;
use crate::renumbering::DroppedKey;
use crate::witness::Witness;

/// What is worked out once for each version of a table.
#[derive(Clone, Debug)]
pub(crate) struct Layout {
    /// The position of each column that has a cell, in the order of the cells.
    pub cells: Vec<(ColumnId, usize)>,
    /// The cells of columns that were dropped or rewritten.
    pub retired: Vec<RetiredCell>,
    /// One for each rewrite of a column that is not dropped.
    pub witnesses: Vec<Witness>,
    /// One for each dropped column that a `USING` has read.
    pub dropped_inputs: Vec<DroppedInput>,
    /// The foreign keys that the table once had, and has not been given again.
    pub dropped_keys: Vec<DroppedKey>,
    /// What each column reads in a row that has no cell for it.
    pub missing: Vec<Value>,
    /// For each column, whether such a row is listed, since there is no value that it should read.
    pub needs_cell: Vec<bool>,
    /// One for each of the table's indexes.
    pub indexes: Vec<IndexLayout>,
    pub checks: Vec<RowCheck>,
}

/// A cell that no column reads any more.
#[derive(Clone, Debug)]
pub(crate) struct RetiredCell {
    pub cell: ColumnId,
    /// Whether even a late NULL would have changed what the row holds now.
    pub null_matters: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct IndexLayout {
    /// The columns that the keys and the predicate read.
    pub inputs: Vec<usize>,
    /// Equal for two versions of an index if they give every document the same entry.
    pub signature: u128,
}

impl Layout {
    pub fn new<'a>(
        columns: &[Column],
        indexes: &[Arc<Index>],
        checks: Vec<RowCheck>,
        dropped_keys: Vec<DroppedKey>,
        columns_ever: impl Iterator<Item = (&'a Column, bool)>,
    ) -> Self {
        let stored = columns
            .iter()
            .enumerate()
            .filter(|(_, column)| column.generated.is_none());
        let mut cells: Vec<_> = stored
            .map(|(position, column)| (column.storage.cell, position))
            .collect();
        cells.sort_unstable();
        let mut retired = Vec::new();
        let mut witnesses = Vec::new();
        let mut dropped_inputs = Vec::new();
        for (column, is_dropped) in columns_ever {
            if is_dropped {
                dropped_inputs.extend(DroppedInput::of(column));
            }
            let history = &column.storage.history;
            for (cell, rewrite) in history.cells(column.oid) {
                if rewrite.is_some() && !is_dropped {
                    witnesses.push(Witness::of(cell));
                }
                if cells.iter().all(|(used, _)| *used != cell) {
                    let null_matters = !is_dropped || history.has_fence();
                    retired.push(RetiredCell { cell, null_matters });
                }
            }
        }
        let missing = Vec::from_iter(columns.iter().map(Column::read_missing));
        Self {
            cells,
            retired,
            witnesses,
            dropped_inputs,
            dropped_keys,
            needs_cell: missing.iter().map(Option::is_none).collect(),
            missing: missing.into_iter().map(Option::unwrap_or_default).collect(),
            indexes: indexes
                .iter()
                .map(|index| IndexLayout::new(index, columns))
                .collect(),
            checks,
        }
    }

    /// Whether a check calls a user's function.
    pub fn calls_functions(&self) -> bool {
        self.checks
            .iter()
            .any(|check| !check.calling_parts.is_empty())
    }
}

/// Whether an expression gives the same result on every node, with no session to ask.
pub(crate) fn depends_on_row_alone(expression: &Expr) -> bool {
    let needs_session = &mut |node: &Expr| matches!(&node.kind, ExprKind::Call { function, .. } if matches!(function.body, Body::Host));
    expression.volatility() == Volatility::Immutable && !expression.any(needs_session)
}

impl IndexLayout {
    fn new(index: &Index, columns: &[Column]) -> Self {
        let parts = index.keys.iter().map(|key| match &key.source {
            KeySource::Column(position) => {
                Expr::column(*position, columns[*position].data_type.clone())
            }
            KeySource::Expression(expression, _) => expression.bound.clone(),
        });
        let expressions: Vec<_> = parts
            .chain(
                index
                    .predicate
                    .iter()
                    .map(|predicate| predicate.bound.clone()),
            )
            .collect();
        let mut inputs: Vec<_> = expressions.iter().flat_map(Expr::columns).collect();
        inputs.sort_unstable();
        inputs.dedup();
        let parts: Vec<_> = expressions
            .iter()
            .map(|expression| signature(expression, columns))
            .collect();
        let orders: Vec<_> = index.keys.iter().map(|key| key.order()).collect();
        Self {
            inputs,
            signature: stable_hash(&(
                index.oid,
                parts,
                orders,
                index.unique,
                index.nulls_not_distinct,
            )),
        }
    }
}

/// Stands for what an expression makes of a document, whatever the names and positions of the columns are.
pub(crate) fn signature(expression: &Expr, columns: &[Column]) -> u128 {
    let mut expression = expression.clone();
    expression.map_columns(|position| columns[position].signature(columns) as usize);
    stable_hash(&expression)
}

impl Table {
    /// Whether a NULL in the column at this position needs no cell.
    pub(crate) fn is_null_if_missing(&self, position: usize) -> bool {
        self.layout.missing[position].is_null()
            && !self.layout.needs_cell[position]
            && self.columns[position].storage.fill().is_none()
    }
}

impl Column {
    /// Stands for what this column reads in a document.
    pub(crate) fn signature(&self, columns: &[Column]) -> u128 {
        let own = |column: &Column| {
            let storage = &column.storage;
            let derived = (storage.cell, &storage.history, storage.retyped);
            stable_hash(&(&column.data_type, storage, derived))
        };
        let generated = self.generated.as_ref().map(|generated| {
            let mut expression = generated.bound.clone();
            expression.map_columns(|position| own(&columns[position]) as usize);
            expression
        });
        stable_hash(&(own(self), generated))
    }

    /// Appends the cell that holds this value.
    #[inline]
    pub(crate) fn encode(&self, value: &Value, out: &mut Vec<u8>) {
        cell::write_conversion(self.storage.history.current(), out);
        cell::encode(value, out);
    }

    /// The value of a cell, or an error if it does not fit the column. An erased cell is NULL.
    #[inline]
    pub(crate) fn try_read(&self, bytes: &[u8]) -> Result<Value> {
        let history = &self.storage.history;
        let (named, value) = cell::split_conversion(bytes);
        if bytes.is_empty() {
            Ok(Value::Null)
        } else if named == history.current() {
            cell::decode(value, &self.data_type)
        } else {
            history.replay(named, value, &self.data_type)
        }
    }

    #[inline]
    pub(crate) fn read(&self, bytes: &[u8]) -> Value {
        self.try_read(bytes).unwrap_or_default()
    }

    /// The value of a row that has no cell, or `None` if there is no right one.
    pub(crate) fn read_missing(&self) -> Option<Value> {
        if self.storage.fill().is_some() || self.generated.is_some() {
            return Some(Value::Null);
        }
        self.try_read(self.storage.missing_cell()?).ok()
    }
}

/// Something that holds a row's cells.
pub(crate) trait CellSource {
    /// Calls `visit` with each cell, at least up to `last`. Of two calls for one column, the later counts.
    fn visit_cells(&self, last: ColumnId, visit: &mut impl FnMut(ColumnId, &[u8])) -> Result<()>;

    /// One cell, if the row has it.
    fn cell_value(&self, wanted: ColumnId) -> Result<Option<CellValue>> {
        let mut found = None;
        self.visit_cells(wanted, &mut |cell, bytes| {
            if cell == wanted {
                found = Some(CellValue::from_slice(bytes));
            }
        })?;
        Ok(found)
    }
}

impl CellSource for Document {
    fn visit_cells(&self, _: ColumnId, visit: &mut impl FnMut(ColumnId, &[u8])) -> Result<()> {
        self.columns()
            .for_each(|cell| visit(cell.column, &cell.value));
        Ok(())
    }
}

impl CellSource for Record<'_> {
    #[inline]
    fn visit_cells(&self, last: ColumnId, visit: &mut impl FnMut(ColumnId, &[u8])) -> Result<()> {
        let visited = self.visit(last, |column, bytes| {
            visit(column, bytes);
            Ok(())
        });
        visited.map_err(crate::errors::from_store)
    }
}

/// Decodes a chosen set of a table's columns, row after row.
pub(crate) struct Decoder {
    table: Arc<Table>,
    /// In the order of the cells.
    stored: SmallVec<[(ColumnId, usize); 8]>,
    generated: Option<Box<Generated>>,
    /// One for each of `stored`, once it has been seen that there are many rows.
    shortcuts: Vec<Shortcut>,
    rows: u8,
}

/// So many rows are decoded the plain way first.
const FEW_ROWS: u8 = 4;

/// Generated columns read others, which must not show in the caller's row.
struct Generated {
    wanted: Vec<usize>,
    row: Vec<Value>,
}

impl Decoder {
    pub fn new(table: &Arc<Table>, wanted: &[usize]) -> Self {
        let inputs = |position: &usize| {
            table.columns[*position]
                .generated
                .as_ref()
                .map(|it| it.bound.columns())
        };
        let hidden: Vec<_> = wanted.iter().filter_map(inputs).collect();
        let is_needed = |position: &usize| {
            wanted.contains(position) || hidden.iter().any(|it| it.contains(position))
        };
        let stored = table
            .layout
            .cells
            .iter()
            .copied()
            .filter(|(_, position)| is_needed(position))
            .collect();
        let generated = (!hidden.is_empty()).then(|| {
            Box::new(Generated {
                wanted: wanted.to_vec(),
                row: vec![Value::Null; table.columns.len()],
            })
        });
        Self {
            table: Arc::clone(table),
            stored,
            generated,
            shortcuts: Vec::new(),
            rows: 0,
        }
    }

    pub fn all(table: &Arc<Table>) -> Self {
        Self::new(
            table,
            &(0..table.columns.len()).collect::<SmallVec<[_; 32]>>(),
        )
    }

    pub fn is_for(&self, table: &Arc<Table>) -> bool {
        Arc::ptr_eq(&self.table, table)
    }

    /// Whether there is anything to read.
    pub fn is_empty(&self) -> bool {
        self.stored.is_empty() && self.generated.is_none()
    }

    /// The positions of the wanted columns, unless one is generated.
    pub fn stored_columns(&self) -> Option<impl Iterator<Item = usize> + Clone> {
        self.generated
            .is_none()
            .then(|| self.stored.iter().map(|(_, position)| *position))
    }

    /// Writes the wanted columns to their positions in `row`.
    #[inline]
    pub fn decode(&mut self, source: &impl CellSource, row: &mut [Value]) -> Result<()> {
        let Some(generated) = &mut self.generated else {
            return decode_stored(&self.table, &self.stored, source, row);
        };
        decode_stored(&self.table, &self.stored, source, &mut generated.row)?;
        for &position in &generated.wanted {
            row[position] = match &self.table.columns[position].generated {
                Some(expression) => expression
                    .bound
                    .eval(&generated.row, &NoSession)
                    .unwrap_or_default(),
                None => generated.row[position].clone(),
            };
        }
        Ok(())
    }

    /// The same for a stored row, and several times quicker.
    #[inline]
    pub fn decode_record(&mut self, record: Record, row: &mut [Value]) -> Result<()> {
        if self.rows < FEW_ROWS {
            self.warm_up();
        }
        let Some(mut cells) = record.cells().filter(|_| !self.shortcuts.is_empty()) else {
            return self.decode(&record, row);
        };
        let mut next = Some((ColumnId::LOCATION, &[][..]));
        for (&(wanted, position), shortcut) in self.stored.iter().zip(&self.shortcuts) {
            while next.is_some_and(|(cell, _)| cell < wanted) {
                next = match cells.next() {
                    Some(None) => return decode_stored(&self.table, &self.stored, &record, row),
                    cell => cell.flatten(),
                };
            }
            match next {
                Some((cell, bytes)) if cell == wanted => {
                    if !shortcut.read(bytes, &mut row[position]) {
                        row[position] = self.table.columns[position].read(bytes);
                    }
                }
                _ => row[position].set_to(&self.table.layout.missing[position]),
            }
        }
        Ok(())
    }

    #[cold]
    fn warm_up(&mut self) {
        self.rows += 1;
        if self.rows == FEW_ROWS && self.generated.is_none() {
            let columns = self
                .stored
                .iter()
                .map(|(_, position)| &self.table.columns[*position]);
            let shortcut = |column: &Column| match column.storage.history.current() {
                // A cell that looks as if it were of the present type may still need converting.
                Some(_) => Shortcut::None,
                None => Shortcut::new(&column.data_type),
            };
            self.shortcuts = columns.map(shortcut).collect();
        }
    }

    /// Gives the values that are decoded from now on labels of their own. See [`Shortcut::Enum`].
    pub fn renew(&mut self) {
        self.rows = FEW_ROWS - 1;
    }

    /// A new row with the wanted columns, and NULL for the others.
    pub fn row(&mut self, source: &impl CellSource) -> Result<Vec<Value>> {
        let mut row = vec![Value::Null; self.table.columns.len()];
        self.decode(source, &mut row)?;
        Ok(row)
    }
}

#[inline]
fn decode_stored(
    table: &Table,
    stored: &[(ColumnId, usize)],
    source: &impl CellSource,
    row: &mut [Value],
) -> Result<()> {
    let Some(&(last, _)) = stored.last() else {
        return Ok(());
    };
    for &(_, position) in stored {
        row[position] = table.layout.missing[position].clone();
    }
    source.visit_cells(last, &mut |cell, bytes| {
        if let Some(&(_, position)) = stored
            .iter()
            .find(|(wanted, _)| *wanted >= cell)
            .filter(|(wanted, _)| *wanted == cell)
        {
            row[position] = table.columns[position].read(bytes);
        }
    })
}

/// A document whose columns are decoded as they are asked for. It borrows its buffers, to allocate nothing.
pub(crate) struct LazyRow<'a> {
    pub table: &'a Table,
    pub document: &'a Document,
    buffers: &'a mut RowBuffers,
}

#[derive(Default)]
pub(crate) struct RowBuffers {
    values: Vec<Value>,
    is_decoded: Vec<bool>,
}

impl<'a> LazyRow<'a> {
    pub fn new(table: &'a Table, document: &'a Document, buffers: &'a mut RowBuffers) -> Self {
        if buffers.values.len() < table.columns.len() {
            buffers.values.resize(table.columns.len(), Value::Null);
        }
        buffers.is_decoded.clear();
        buffers.is_decoded.resize(table.columns.len(), false);
        Self {
            table,
            document,
            buffers,
        }
    }

    /// A row in which these columns are right.
    pub fn with(&mut self, columns: &[usize]) -> &[Value] {
        for &position in columns {
            // Marked first, so that even generated columns that a merge has made circular come to an end.
            if std::mem::replace(&mut self.buffers.is_decoded[position], true) {
                continue;
            }
            let column = &self.table.columns[position];
            self.buffers.values[position] =
                match (&column.generated, self.document.value(column.storage.cell)) {
                    (Some(it), _) => it
                        .bound
                        .eval(self.with(&it.bound.columns()), &NoSession)
                        .unwrap_or_default(),
                    (None, Some(bytes)) => column.read(bytes),
                    (None, None) => self.table.layout.missing[position].clone(),
                };
        }
        &self.buffers.values
    }
}
