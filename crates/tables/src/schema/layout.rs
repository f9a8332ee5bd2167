//! Reading a row's values out of its document.
//!
//! Reading cannot fail on account of a merge. A column that has no cell takes the column's missing
//! value. A cell that was written before a change of type is converted as `type_history.rs` tells, and
//! one that does not fit reads as NULL and is listed as a conflict. Generated columns have no cells:
//! they are computed from the merged row, so they never disagree with it. A sum has several (`sums.rs`).

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use siding_store::{
    BlobRef, Blobs, Cell, CellValue, ColumnId, Document, PackedRow, Record, RowId, RowKey,
    StoredRow, TableId,
};
use siding_values::cell::Shortcut;
use siding_values::{
    Body, Context, Error, Expr, ExprKind, NoSession, Result, Type, Value, Volatility, cell, oid,
};
use smallvec::SmallVec;

use super::catalog::identity::{WITNESS_CELLS, hash_within, stable_hash};
use super::catalog::{Column, Constraint, Index, KeySource, Oid, Table};
use super::checks::RowCheck;
use super::choices::Choice;
use super::large::{self, ByteUse, HeldBlob, Owner};
use super::policies::is_widening;
use super::read_marks::DroppedInput;
use super::renumbering::DroppedKey;
use super::row_version::RowVersion;
use super::sums::{self, Sum};
use super::witness::Witness;
use crate::errors::from_store;
use crate::time::timestamp;

/// What is worked out once for each version of a table.
#[derive(Clone, Debug)]
pub(crate) struct Layout {
    /// The position of each column that has a cell, in the order of the cells.
    pub cells: Vec<(ColumnId, usize)>,
    /// The cells of columns that were dropped or rewritten.
    pub retired: Vec<RetiredCell>,
    /// For each cell that a column has ever had: the one that keeps a late value which a migration has overwritten, and itself.
    pub overwritten: Vec<(ColumnId, ColumnId)>,
    /// One for each rewrite of a column that is not dropped.
    pub witnesses: Vec<Witness>,
    /// One for each dropped column that a `USING` has read.
    pub dropped_inputs: Vec<DroppedInput>,
    /// The foreign keys that the table once had, and has not been given again.
    pub dropped_keys: Vec<DroppedKey>,
    /// One for each column that a referential action can write.
    pub choices: Vec<Choice>,
    /// The positions of the columns that are sums or ever were.
    pub sums: Vec<usize>,
    /// Whether any column is generated, converted or filled in.
    pub computes_columns: bool,
    /// What each column reads in a row that has no cell for it.
    pub missing: Vec<Value>,
    /// For each column, whether such a row is listed, since there is no value that it should read.
    pub needs_cell: Vec<bool>,
    /// One for each of the table's indexes.
    pub indexes: Vec<IndexLayout>,
    /// The places of those that have expressions, and so can fail for a row.
    pub computed_indexes: Vec<usize>,
    pub checks: Vec<RowCheck>,
    /// Read it through [`Table::blobs`].
    pub blobs: Option<Arc<Blobs>>,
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
        constraints: &[Arc<Constraint>],
        checks: Vec<RowCheck>,
        dropped_keys: Vec<DroppedKey>,
        columns_ever: impl Iterator<Item = (&'a Column, bool)>,
        blobs: Option<Arc<Blobs>>,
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
        let mut overwritten = Vec::new();
        let mut witnesses = Vec::new();
        let mut dropped_inputs = Vec::new();
        for (column, is_dropped) in columns_ever {
            if is_dropped {
                dropped_inputs.extend(DroppedInput::of(column));
                retired.extend(column.storage.sum.map(|sum| RetiredCell {
                    cell: sum.tallies,
                    null_matters: false,
                }));
            }
            let history = &column.storage.history;
            for (cell, rewrite) in history.cells(column.oid) {
                overwritten.push((cell_for_overwritten(cell), cell));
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
        let positions = cells.iter().map(|(_, position)| *position);
        Self {
            sums: positions.filter(|it| columns[*it].has_been_sum()).collect(),
            computes_columns: columns.iter().any(|it| {
                it.generated.is_some() || it.storage.retyped || it.storage.fill.is_some()
            }),
            cells,
            retired,
            overwritten,
            witnesses,
            dropped_inputs,
            dropped_keys,
            choices: Choice::all(columns, constraints),
            needs_cell: (missing.iter().zip(columns))
                .map(|(value, it)| value.is_none() || it.storage.replaces_unwritten)
                .collect(),
            missing: missing.into_iter().map(Option::unwrap_or_default).collect(),
            indexes: indexes
                .iter()
                .map(|index| IndexLayout::new(index, columns))
                .collect(),
            computed_indexes: (0..indexes.len())
                .filter(|it| indexes[*it].expressions().next().is_some())
                .collect(),
            checks,
            blobs,
        }
    }

    /// Whether a check calls a user's function.
    pub fn calls_functions(&self) -> bool {
        self.checks
            .iter()
            .any(|check| !check.calling_parts.is_empty())
    }
}

/// Evaluates an expression of the schema for a stored row. A merge does that, and must not be
/// stopped by one row, so even a panic is only this expression's error.
#[inline]
pub(crate) fn evaluate(expression: &Expr, row: &[Value], context: &dyn Context) -> Result<Value> {
    catch_unwind(AssertUnwindSafe(|| expression.eval(row, context))).unwrap_or_else(|_| {
        Err(Error::internal(
            "an expression of the schema failed; see the log",
        ))
    })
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
        let mut parts: Vec<_> = expressions
            .iter()
            .map(|expression| signature(expression, columns))
            .collect();
        if index.is_inverted() {
            parts.extend(
                index
                    .keys
                    .iter()
                    .map(|key| stable_hash(&(key.term_class() as u8))),
            );
        }
        parts.extend(index.exclusion.iter().map(stable_hash));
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

/// Whether every enum label that a value of `other` can hold is one of `data_type`'s too, and sorts alike.
/// Both are versions of one type.
pub(crate) fn has_labels_of(data_type: &Type, other: &Type) -> bool {
    let (data_type, other) = (data_type.base(), other.base());
    if let (Some(ours), Some(theirs)) = (data_type.as_enum(), other.as_enum()) {
        return theirs.labels.iter().all(|label| {
            let mut known = ours.labels.iter();
            known.any(|it| {
                it.oid == label.oid && it.order == label.order && it.suborder == label.suborder
            })
        });
    }
    if let (Some(ours), Some(theirs)) = (data_type.fields(), other.fields()) {
        let mut pairs = ours.iter().zip(theirs);
        return ours.len() == theirs.len()
            && pairs.all(|(ours, theirs)| has_labels_of(&ours.ty, &theirs.ty));
    }
    if data_type.is_array()
        && let (Some(ours), Some(theirs)) = (data_type.element(), other.element())
    {
        return has_labels_of(&ours, &theirs);
    }
    data_type.is(other)
}

/// Stands for what an expression makes of a document, whatever the names and positions of the columns are.
pub(crate) fn signature(expression: &Expr, columns: &[Column]) -> u128 {
    let mut expression = expression.clone();
    expression.map_columns(|position| columns[position].signature(columns) as usize);
    stable_hash(&expression)
}

impl Table {
    /// Whether the entries that `stored`, another version of this table, derives serve for the index at `place`.
    ///
    /// A key depends on the order of labels, but not on their names, on how many there are, or on a domain's checks.
    pub(crate) fn can_use_entries_of(&self, stored: &Table, place: usize) -> bool {
        let (index, layout) = (&self.indexes[place], &self.layout.indexes[place]);
        let Some(stored_signature) = stored.index_signature(index.oid) else {
            return false;
        };
        if stored_signature == layout.signature {
            return true;
        }
        let mut columns = self.columns.clone();
        for column in &mut columns {
            if let Some(position) = stored.position_of(column.oid)
                && let (ours, theirs) = (&column.data_type, &stored.columns[position].data_type)
                && ours.is(theirs)
                && (has_labels_of(ours, theirs) || has_labels_of(theirs, ours))
            {
                column.data_type = theirs.clone();
            }
        }
        IndexLayout::new(index, &columns).signature == stored_signature
    }

    /// Whether a NULL in the column at this position needs no cell.
    pub(crate) fn is_null_if_missing(&self, position: usize) -> bool {
        self.layout.missing[position].is_null()
            && !self.layout.needs_cell[position]
            && !self.columns[position].storage.was_added
            && self.columns[position].storage.fill().is_none()
    }

    /// The columns that are sums or ever were, each with its position.
    pub(crate) fn sums(&self) -> impl Iterator<Item = (usize, Sum<'_>)> {
        let positions = self.layout.sums.iter();
        positions.filter_map(|it| Some((*it, self.columns[*it].as_sum()?)))
    }

    pub(crate) fn key(&self, row: RowId) -> RowKey {
        RowKey::new(TableId(self.oid), row)
    }

    pub(crate) fn empty_row(&self) -> Vec<Value> {
        vec![Value::Null; self.columns.len()]
    }

    /// The columns of the key that an entry names its row by.
    pub(crate) fn key_positions(&self) -> impl Iterator<Item = usize> {
        let index = self
            .primary_key()
            .or_else(|| self.indexes.iter().find(|index| index.unique));
        let parts = index.into_iter().flat_map(|index| &index.keys);
        parts.filter_map(|part| part.position())
    }

    /// The cells that a deleted row keeps, so that a late update can be listed with its key.
    pub(crate) fn key_cells(&self) -> Vec<ColumnId> {
        Vec::from_iter(self.key_positions().map(|it| self.columns[it].storage.cell))
    }

    pub(crate) fn index_signature(&self, index: Oid) -> Option<u128> {
        Some(
            self.layout.indexes[self
                .indexes
                .iter()
                .position(|candidate| candidate.oid == index)?]
            .signature,
        )
    }
}

impl Column {
    /// Stands for what this column reads in a document.
    pub(crate) fn signature(&self, columns: &[Column]) -> u128 {
        let own = |column: &Column| {
            let storage = &column.storage;
            let derived = (
                storage.cell,
                &storage.history,
                storage.retyped,
                storage.has_rival_type,
                column.may_lack_bytes(),
                column.has_been_sum(),
            );
            stable_hash(&(&column.data_type, storage, derived))
                ^ u128::from(storage.replaces_unwritten)
        };
        let generated = self.generated.as_ref().map(|generated| {
            let mut expression = generated.bound.clone();
            expression.map_columns(|position| own(&columns[position]) as usize);
            expression
        });
        stable_hash(&(own(self), generated))
    }

    /// Whether this reads just what `earlier`, a version of itself, does in every cell which fits that.
    pub(crate) fn is_widening_of(&self, earlier: &Column) -> bool {
        let is_simple = |column: &Column| {
            let storage = &column.storage;
            storage.history.only_relabels()
                && !(storage.has_rival_type || storage.was_cast_in_format_2)
                && !(column.has_been_sum() || column.may_lack_bytes())
                && column.generated.is_none()
                && storage.fill.is_none()
        };
        let (from, to) = (&earlier.data_type, &self.data_type);
        let is_wider = match (from.oid(), to.oid()) {
            (oid::VARCHAR, oid::TEXT) => true,
            (oid::VARCHAR | oid::TEXT, oid::VARCHAR) => {
                to.max_length().unwrap_or(usize::MAX) >= from.max_length().unwrap_or(usize::MAX)
            }
            _ => to.as_domain().is_none() && from.keeps_values_as(to) && is_widening(from, to),
        };
        is_wider
            && from.collation() == to.collation()
            && is_simple(self)
            && is_simple(earlier)
            && self.storage.missing == earlier.storage.missing
            && self.storage.replaces_unwritten == earlier.storage.replaces_unwritten
    }

    /// Appends the cell for a value that was read from this very cell, or is to stay in its row
    /// whatever its size. A statement's writes go through [`Self::store`].
    #[inline]
    pub(crate) fn encode(&self, value: &Value, out: &mut Vec<u8>) {
        cell::write_conversion(self.storage.history.current(), out);
        match value {
            Value::Large(large) => large::write_reference(large, out),
            _ => cell::encode(value, out),
        }
    }

    /// The value of a cell that is no reference, or an error if it does not fit the column. An
    /// erased cell is NULL.
    #[inline]
    pub(crate) fn try_read(&self, bytes: &[u8]) -> Result<Value> {
        let history = &self.storage.history;
        let (named, value) = cell::split_conversion(bytes);
        let value = sums::without_seen(value);
        if bytes.is_empty() {
            Ok(Value::Null)
        } else if self.storage.was_cast_in_format_2 && named.is_none() {
            self.read_as_format_2(value)
        } else if named == history.current() {
            cell::decode(value, &self.data_type)
        } else {
            history.replay(named, value, &self.data_type)
        }
    }

    /// The value of any cell, or `None` if it does not fit the column. A large one is loaded if the
    /// column's [`ByteUse`] is at least `loads_from`. The only errors are those of loading.
    #[inline]
    pub(crate) fn read(
        &self,
        owner: &Owner,
        bytes: &[u8],
        loads_from: ByteUse,
    ) -> Result<Option<Value>> {
        match BlobRef::decode(bytes) {
            None => Ok(self.try_read(bytes).ok()),
            Some(reference) => {
                self.read_large(owner, reference, bytes, self.storage.byte_use >= loads_from)
            }
        }
    }

    /// The same for a [`Decoder`]. If that is lazy, a failure to load waits until the value is used.
    #[inline]
    fn decode(&self, owner: &Owner, bytes: &[u8], loads_from: ByteUse) -> Result<Option<Value>> {
        match self.read(owner, bytes, loads_from) {
            Err(error) if loads_from == ByteUse::Always && large::is_unreadable(&error) => {
                let reference = BlobRef::decode(bytes).expect("only loading can fail");
                Ok(Some(owner.stand_in(reference, &self.data_type, error)))
            }
            read => read,
        }
    }

    /// Whether a cell is late for a change of type that loses a part of its value. A large one is taken to, without being read.
    /// A migration writes all such values that it sees.
    pub(crate) fn loses_part(&self, bytes: &[u8]) -> bool {
        self.had_lost_part(bytes, i64::MAX)
    }

    /// The same for a cell that left its row at `time`, and so is late for no migration since.
    pub(crate) fn had_lost_part(&self, bytes: &[u8], time: i64) -> bool {
        let (history, (named, written)) = (&self.storage.history, cell::split_conversion(bytes));
        !bytes.is_empty()
            && history.may_lose_part(time, named)
            && (BlobRef::decode(bytes).is_some()
                || history.loses_part(time, named, sums::without_seen(written), &self.data_type))
    }

    /// Whether a row's cell [loses a part](Self::loses_part) by a change of type of 0.4.0 or earlier, and was written after that.
    pub(crate) fn is_late_for_earlier_cut(&self, row: &Document) -> bool {
        // Today's release too stores plain replays for a local table, to which nothing comes late.
        let cell = row.cell(self.storage.cell).filter(|_| !row.is_local());
        let Some(cell) = cell.filter(|it| !it.value.is_empty() && !self.has_been_sum()) else {
            return false;
        };
        let (named, written) = cell::split_conversion(&cell.value);
        let time = timestamp(cell.version.time.micros);
        (self.storage.history.with_earlier_cuts(time, named)).is_some_and(|history| {
            BlobRef::decode(&cell.value).is_some()
                || history.loses_part(i64::MAX, named, written, &self.data_type)
        })
    }

    /// The same for a row as a transaction has it.
    pub(crate) fn is_late_for_earlier_cut_in(&self, row: &RowVersion) -> Result<bool> {
        let is_converted = self.storage.history.current().is_some();
        let may_be = is_converted && row.change(self.storage.cell).is_none();
        Ok(may_be && self.is_late_for_earlier_cut(&row.seen()?))
    }

    /// Whether a cell has been through abandoned conversions, which can have lost a part of its value by their casts and in no other way.
    pub(crate) fn is_under_overruled_cast(&self, cell: &Cell) -> bool {
        let (history, (named, _)) = (&self.storage.history, cell::split_conversion(&cell.value));
        let rounding = history.rounding_among(named, |id| history.has_abandoned(id));
        !cell.erased && rounding.is_some()
    }

    /// Whether a cell was written under a rival type of the column, and has lost something by the cast to the one that won.
    pub(crate) fn is_cut_short(&self, bytes: &[u8]) -> bool {
        let (named, written) = cell::split_conversion(bytes);
        if !self.storage.has_rival_type || named.is_some() || BlobRef::decode(bytes).is_some() {
            return false;
        }
        let history = &self.storage.history;
        let data_type = history
            .written_type(history.last_rewrite(), None)
            .unwrap_or(&self.data_type);
        let Ok(read) = cell::decode(written, data_type).map(|it| cell::to_vec(&it)) else {
            return false;
        };
        if read == written {
            return false;
        }
        let Ok((value, written_type)) = cell::decode_untyped(written, &|oid| oid.to_string())
        else {
            return false;
        };
        !cell::decode(&read, &written_type).is_ok_and(|back| back == value)
    }

    /// The value of a row that has no cell, or `None` if there is no right one.
    pub(crate) fn read_missing(&self) -> Option<Value> {
        if self.storage.fill().is_some() || self.generated.is_some() {
            return Some(Value::Null);
        }
        let missing = self.storage.missing_cell()?;
        self.try_read(missing)
            .ok()
            .or_else(|| self.cut_as_asked(missing, i64::MIN))
    }

    /// The value of a cell that fits only if the changes of type made after `time` cut it short, as they were asked to.
    pub(crate) fn cut_as_asked(&self, bytes: &[u8], time: i64) -> Option<Value> {
        let history = &self.storage.history;
        if !history.has_cut() || BlobRef::decode(bytes).is_some() || self.try_read(bytes).is_ok() {
            return None;
        }
        let (named, value) = cell::split_conversion(bytes);
        history
            .replay_as_of(time, named, sums::without_seen(value), &self.data_type)
            .ok()
    }
}

/// Something that holds a row's cells.
pub(crate) trait CellSource {
    /// Calls `visit` with each cell, at least up to `last`. Of two calls for one column, the later counts.
    fn visit_cells(&self, last: ColumnId, visit: &mut impl FnMut(ColumnId, &[u8])) -> Result<()>;

    /// What a sum reads, if that is more than its own cell says.
    fn total(&self, sum: Sum) -> Result<Option<Value>>;

    /// The blobs that a transaction holds for the row.
    fn held_blobs(&self) -> &[Arc<HeldBlob>] {
        &[]
    }

    /// Where the blobs of these cells are, if they are those of `row`.
    #[inline]
    fn owner<'a>(&'a self, table: &'a Table, row: RowId) -> Owner<'a> {
        Owner {
            table,
            row,
            held: self.held_blobs(),
            may_fetch: true,
        }
    }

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

    fn total(&self, sum: Sum) -> Result<Option<Value>> {
        Ok(sum.read(self).map(|total| total.value))
    }
}

impl CellSource for Record<'_> {
    #[inline]
    fn visit_cells(&self, last: ColumnId, visit: &mut impl FnMut(ColumnId, &[u8])) -> Result<()> {
        let visited = self.visit(last, |column, bytes| {
            visit(column, bytes);
            Ok::<_, siding_store::Unreadable>(())
        });
        visited.map_err(from_store)
    }

    fn total(&self, sum: Sum) -> Result<Option<Value>> {
        if !self.has_tallies() {
            return Ok(None);
        }
        self.document().map_err(from_store)?.total(sum)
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
    /// As many, for where each was in the last pack.
    places_in_pack: Vec<usize>,
    rows: u8,
    /// Large values are loaded in the columns whose [`ByteUse`] is at least this.
    loads_from: ByteUse,
}

/// So many rows are decoded the plain way first.
const FEW_ROWS: u8 = 4;

/// Generated columns read others, which must not show in the caller's row.
struct Generated {
    wanted: Vec<usize>,
    row: Vec<Value>,
}

impl Decoder {
    /// It loads the large values that the table's indexes and constraints need, and no others.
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
            places_in_pack: Vec::new(),
            rows: 0,
            loads_from: ByteUse::Expression,
        }
    }

    /// For a reader that evaluates expressions only where it can report an error. They load what
    /// they need themselves.
    pub fn make_lazy(&mut self) {
        self.loads_from = ByteUse::Always;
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
    pub fn decode(&mut self, id: RowId, source: &impl CellSource, row: &mut [Value]) -> Result<()> {
        let owner = source.owner(&self.table, id);
        let Some(generated) = &mut self.generated else {
            return decode_stored(&owner, &self.stored, source, row, self.loads_from);
        };
        decode_stored(
            &owner,
            &self.stored,
            source,
            &mut generated.row,
            self.loads_from,
        )?;
        for &position in &generated.wanted {
            let column = &self.table.columns[position];
            row[position] = match &column.generated {
                Some(expression) => match evaluate(&expression.bound, &generated.row, &NoSession) {
                    Err(error) if large::is_unreadable(&error) => {
                        large::generated_stand_in(id, column, error)
                    }
                    value => value.unwrap_or_default(),
                },
                None => generated.row[position].clone(),
            };
        }
        Ok(())
    }

    /// The same for a stored row, and several times quicker.
    #[inline]
    pub fn decode_record(&mut self, id: RowId, record: Record, row: &mut [Value]) -> Result<()> {
        if self.rows < FEW_ROWS {
            self.warm_up();
        }
        let Some(mut cells) = record.cells().filter(|_| !self.shortcuts.is_empty()) else {
            return self.decode(id, &record, row);
        };
        let mut next = Some((ColumnId::LOCATION, &[][..]));
        for (&(wanted, position), shortcut) in self.stored.iter().zip(&self.shortcuts) {
            while next.is_some_and(|(cell, _)| cell < wanted) {
                next = match cells.next() {
                    Some(None) => {
                        let owner = record.owner(&self.table, id);
                        return decode_stored(&owner, &self.stored, &record, row, self.loads_from);
                    }
                    cell => cell.flatten(),
                };
            }
            match next {
                Some((cell, bytes)) if cell == wanted => {
                    if !shortcut.read(bytes, &mut row[position]) {
                        let owner = record.owner(&self.table, id);
                        let value =
                            self.table.columns[position].decode(&owner, bytes, self.loads_from)?;
                        row[position] = value.unwrap_or_default();
                    }
                }
                _ => row[position].set_to(&self.table.layout.missing[position]),
            }
        }
        Ok(())
    }

    /// The same for a row that a scan has found.
    #[inline(always)]
    pub fn decode_row(&mut self, id: RowId, stored: StoredRow, row: &mut [Value]) -> Result<()> {
        match stored {
            StoredRow::Loose(record) => self.decode_record(id, record, row),
            StoredRow::Packed(packed) => self.decode_packed(id, packed, row),
        }
    }

    #[inline]
    fn decode_packed(&mut self, id: RowId, packed: PackedRow, row: &mut [Value]) -> Result<()> {
        if self.rows < FEW_ROWS {
            self.warm_up();
        }
        if self.shortcuts.is_empty() && !self.is_empty() {
            let record = StoredRow::Packed(packed).to_record().map_err(from_store)?;
            return self.decode(id, &Record(&record), row);
        }
        let columns = self.stored.iter().zip(&self.shortcuts);
        for ((&(wanted, position), shortcut), place) in columns.zip(&mut self.places_in_pack) {
            let Some(bytes) = packed.value(wanted, place).map_err(from_store)? else {
                row[position].set_to(&self.table.layout.missing[position]);
                continue;
            };
            if !shortcut.read(bytes, &mut row[position]) {
                let owner = Owner {
                    table: &self.table,
                    row: id,
                    held: &[],
                    may_fetch: true,
                };
                let value = self.table.columns[position].decode(&owner, bytes, self.loads_from)?;
                row[position] = value.unwrap_or_default();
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
                None if column.storage.was_cast_in_format_2 => Shortcut::None,
                None => Shortcut::new(&column.data_type),
            };
            self.shortcuts = columns.map(shortcut).collect();
            self.places_in_pack.resize(self.shortcuts.len(), 0);
        }
    }

    /// Gives the values that are decoded from now on labels of their own. See [`Shortcut::Enum`].
    pub fn renew(&mut self) {
        self.rows = FEW_ROWS - 1;
    }

    /// A new row with the wanted columns, and NULL for the others.
    pub fn row(&mut self, id: RowId, source: &impl CellSource) -> Result<Vec<Value>> {
        let mut row = vec![Value::Null; self.table.columns.len()];
        self.decode(id, source, &mut row)?;
        Ok(row)
    }
}

#[inline]
fn decode_stored(
    owner: &Owner,
    stored: &[(ColumnId, usize)],
    source: &impl CellSource,
    row: &mut [Value],
    loads_from: ByteUse,
) -> Result<()> {
    let table = owner.table;
    let Some(&(last, _)) = stored.last() else {
        return Ok(());
    };
    for &(_, position) in stored {
        row[position] = table.layout.missing[position].clone();
    }
    // A later call can replace a reference, so none is read before the end.
    let mut references = SmallVec::<[(usize, CellValue); 1]>::new();
    source.visit_cells(last, &mut |cell, bytes| {
        if let Some(&(_, position)) = stored
            .iter()
            .find(|(wanted, _)| *wanted >= cell)
            .filter(|(wanted, _)| *wanted == cell)
        {
            references.retain(|(replaced, _)| *replaced != position);
            if BlobRef::decode(bytes).is_some() {
                references.push((position, CellValue::from_slice(bytes)));
            } else {
                row[position] = table.columns[position].try_read(bytes).unwrap_or_default();
            }
        }
    })?;
    for (position, bytes) in references {
        let value = table.columns[position].decode(owner, &bytes, loads_from)?;
        row[position] = value.unwrap_or_default();
    }
    // A row with tallies is never packed and has no quick way, so it always comes here.
    for &position in &table.layout.sums {
        if stored.iter().any(|(_, wanted)| *wanted == position)
            && let Some(sum) = table.columns[position].as_sum()
            && let Some(total) = source.total(sum)?
        {
            row[position] = total;
        }
    }
    Ok(())
}

/// A document whose columns are decoded as they are asked for. It borrows its buffers, to allocate nothing.
pub(crate) struct LazyRow<'a> {
    pub table: &'a Table,
    pub document: &'a Document,
    id: RowId,
    buffers: &'a mut RowBuffers,
    /// Whether the buffers have a large value, which must not outlive this.
    has_large_value: bool,
    /// Why a large value could not be read, if one could not. It was taken for NULL.
    pub failure: Option<Error>,
    /// The columns of such values.
    pub unreadable: Vec<Oid>,
    /// A bit for each of the table's first indexes, which is set once it is known not to fail for the row.
    sound_indexes: u64,
}

impl Drop for LazyRow<'_> {
    fn drop(&mut self) {
        if self.has_large_value {
            self.buffers.values.fill(Value::Null);
        }
    }
}

#[derive(Default)]
pub(crate) struct RowBuffers {
    values: Vec<Value>,
    is_decoded: Vec<bool>,
}

impl<'a> LazyRow<'a> {
    pub fn new(
        table: &'a Table,
        id: RowId,
        document: &'a Document,
        buffers: &'a mut RowBuffers,
    ) -> Self {
        if buffers.values.len() < table.columns.len() {
            buffers.values.resize(table.columns.len(), Value::Null);
        }
        buffers.is_decoded.clear();
        buffers.is_decoded.resize(table.columns.len(), false);
        Self {
            table,
            document,
            id,
            buffers,
            has_large_value: false,
            failure: None,
            unreadable: Vec::new(),
            sound_indexes: 0,
        }
    }

    /// Saves [`Self::fails_in_index`] the work, if the index at `place` is known to be sound for the row.
    #[inline]
    pub fn note_index(&mut self, place: usize, is_sound: bool) {
        self.sound_indexes |= u64::from(is_sound).unbounded_shl(place as u32);
    }

    /// Whether an expression of the index at `place` cannot be evaluated for the row.
    pub fn fails_in_index(&mut self, place: usize) -> bool {
        let (table, is_sound) = (
            self.table,
            self.sound_indexes.unbounded_shr(place as u32) & 1 == 1,
        );
        !is_sound
            && (table.indexes[place].failure(self.with(&table.layout.indexes[place].inputs)))
                .is_some()
    }

    /// The value of one of the row's cells, or `None` if it does not fit. It never waits for a peer.
    #[inline]
    pub fn read(&mut self, column: &Column, bytes: &[u8], loads_from: ByteUse) -> Option<Value> {
        self.has_large_value |= BlobRef::decode(bytes).is_some();
        let read = column.read(&Owner::local(self.table, self.id), bytes, loads_from);
        read.unwrap_or_else(|error| {
            self.failure = Some(error);
            self.unreadable.push(column.oid);
            Some(Value::Null)
        })
    }

    /// A row in which these columns are right.
    pub fn with(&mut self, columns: &[usize]) -> &[Value] {
        for &position in columns {
            // Marked first, so that even generated columns that a merge has made circular come to an end.
            if std::mem::replace(&mut self.buffers.is_decoded[position], true) {
                continue;
            }
            let column = &self.table.columns[position];
            if let Some(total) = column.as_sum().and_then(|sum| sum.read(self.document)) {
                self.buffers.values[position] = total.value;
                continue;
            }
            self.buffers.values[position] =
                match (&column.generated, self.document.value(column.storage.cell)) {
                    (Some(it), _) => {
                        evaluate(&it.bound, self.with(&it.bound.columns()), &NoSession)
                            .unwrap_or_default()
                    }
                    // Passing the value through the results of `read` would cost more than decoding it.
                    (None, Some(bytes)) if BlobRef::decode(bytes).is_none() => {
                        column.try_read(bytes).unwrap_or_default()
                    }
                    (None, Some(bytes)) => self
                        .read(column, bytes, ByteUse::Expression)
                        .unwrap_or_default(),
                    (None, None) => self.table.layout.missing[position].clone(),
                };
        }
        &self.buffers.values
    }
}

/// The cell that keeps a late value of the cell `column`, when a copy has been written over that.
pub(crate) fn cell_for_overwritten(column: ColumnId) -> ColumnId {
    let content = ("overwritten", column.0);
    ColumnId(hash_within(
        &content,
        WITNESS_CELLS.start,
        WITNESS_CELLS.end,
    ))
}
