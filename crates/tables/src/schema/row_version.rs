//! A stored document with the cells that a transaction has changed, before those have versions.

use std::sync::Arc;

use siding_store::{BlobRef, ColumnId, Document, Record, RowId};
use siding_values::{Result, Value};

use super::catalog::Table;
use super::large::HeldBlob;
use super::layout::CellSource;
use super::sums::Sum;
use crate::errors::from_store;

/// About the memory that it takes to hold a blob.
const BLOB_OVERHEAD: usize = 400;

/// A row as a transaction has it: a stored document, with some cells laid over it.
///
/// ```text
/// changes: (| column: 4 | length: 4 | value |)*
/// ```
#[derive(Clone, Debug, Default)]
pub(crate) struct RowVersion {
    /// The encoded document that the transaction saw. `None` for a row that it inserted.
    pub base: Option<Arc<[u8]>>,
    /// With a [`ColumnId::LOCATION`] if the row is new or may have moved, which is empty if a parent decides it.
    pub changes: Option<Arc<[u8]>>,
    /// The blobs that the cells refer to, once the version is in the log.
    pub blobs: Option<Arc<Vec<Arc<HeldBlob>>>>,
}

/// What one step adds to a [`RowVersion`].
#[derive(Default)]
pub(crate) struct RowChanges {
    pub cells: Vec<u8>,
    /// The blobs of the large values among them.
    pub blobs: Vec<Arc<HeldBlob>>,
}

impl RowChanges {
    /// Adds a value for the column at `position`. See [`Column::store`](crate::schema::catalog::Column::store).
    #[inline]
    pub fn store(
        &mut self,
        table: &Table,
        position: usize,
        value: &Value,
    ) -> Result<Option<Value>> {
        let column = &table.columns[position];
        push_change(&mut self.cells, column.storage.cell, |out| {
            column.store(table, value, out, &mut self.blobs)
        })
    }
}

/// Appends a cell to a list of changes. `write` appends its value.
pub(crate) fn push_change<T>(
    changes: &mut Vec<u8>,
    column: ColumnId,
    write: impl FnOnce(&mut Vec<u8>) -> T,
) -> T {
    changes.extend_from_slice(&column.0.to_le_bytes());
    changes.extend_from_slice(&[0; 4]);
    let start = changes.len();
    let outcome = write(changes);
    let length = u32::try_from(changes.len() - start).expect("no value has 4 GB");
    changes[start - 4..start].copy_from_slice(&length.to_le_bytes());
    outcome
}

pub(crate) fn read_changes(mut changes: &[u8]) -> impl Iterator<Item = (ColumnId, &[u8])> {
    std::iter::from_fn(move || {
        let (column, rest) = changes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let value;
        (value, changes) = rest.split_at(u32::from_le_bytes(*length) as usize);
        Some((ColumnId(u32::from_le_bytes(*column)), value))
    })
}

/// A change that is no cell, and only names some of the row's, at four bytes each.
#[derive(Clone, Copy)]
pub(crate) struct CellList(ColumnId);

impl CellList {
    /// Those to which an update has assigned the values that they had.
    pub const REPEATED: Self = Self(ColumnId(u32::MAX));
    /// The sums that an update has given new values without reading them.
    pub const SET: Self = Self(ColumnId(u32::MAX - 1));

    /// Has an update's `changes` of `row` add `cells` to the list.
    pub fn extend(
        self,
        row: &RowVersion,
        cells: impl Iterator<Item = ColumnId>,
        changes: &mut Vec<u8>,
    ) {
        let mut new = cells.filter(|cell| !self.has(row, *cell)).peekable();
        if new.peek().is_some() {
            push_change(changes, self.0, |out| {
                out.extend_from_slice(row.change(self.0).unwrap_or_default());
                out.extend(new.flat_map(|cell| cell.0.to_le_bytes()));
            });
        }
    }

    pub fn cells(self, row: &RowVersion) -> impl Iterator<Item = ColumnId> + Clone {
        let (names, _) = row.change(self.0).unwrap_or_default().as_chunks();
        names.iter().map(|name| ColumnId(u32::from_le_bytes(*name)))
    }

    pub fn has(self, row: &RowVersion, cell: ColumnId) -> bool {
        self.cells(row).any(|listed| listed == cell)
    }
}

impl RowVersion {
    pub fn stored(record: Arc<[u8]>) -> Self {
        Self {
            base: Some(record),
            changes: None,
            blobs: None,
        }
    }

    /// The same changes, laid over another document.
    pub fn over(&self, document: &Document) -> Self {
        let mut record = Vec::new();
        document.encode(&mut record);
        Self {
            base: Some(record.into()),
            ..self.clone()
        }
    }

    pub fn changes(&self) -> impl Iterator<Item = (ColumnId, &[u8])> {
        read_changes(self.changes.as_deref().unwrap_or_default())
    }

    /// This version with more changes, which replace earlier ones to the same cells.
    pub fn changed(&self, changes: &mut Vec<u8>) -> Self {
        let own_len = changes.len();
        for (column, value) in self.changes() {
            if read_changes(&changes[..own_len]).all(|(replaced, _)| replaced != column) {
                push_change(changes, column, |out| out.extend_from_slice(value));
            }
        }
        Self {
            base: self.base.clone(),
            changes: (!changes.is_empty()).then(|| changes[..].into()),
            blobs: self.blobs.clone(),
        }
    }

    /// The same for changes that may have blobs.
    pub fn changed_with_blobs(&self, mut changes: RowChanges) -> Self {
        let mut version = self.changed(&mut changes.cells);
        if !changes.blobs.is_empty() {
            changes.blobs.extend_from_slice(self.held_blobs());
            version.blobs = Some(Arc::new(changes.blobs));
        }
        version
    }

    /// Holds exactly the blobs that the cells refer to, so that they can be read until the
    /// transaction ends, whatever merges do to the row meanwhile.
    pub fn hold_blobs(&mut self, table: &Table, row: RowId) -> Result<()> {
        if self.base.is_none() && self.blobs.is_none() {
            return Ok(());
        }
        let mut references = Vec::new();
        self.visit_cells(ColumnId(u32::MAX), &mut |_, bytes| {
            references.extend(BlobRef::decode(bytes));
        })?;
        let mut held = Vec::new();
        for reference in references {
            held.push(self.owner(table, row).blob(&reference));
        }
        self.blobs = (!held.is_empty()).then(|| Arc::new(held));
        Ok(())
    }

    /// The value of a cell that the transaction has written.
    pub fn change(&self, column: ColumnId) -> Option<&[u8]> {
        self.changes()
            .find(|(changed, _)| *changed == column)
            .map(|(_, value)| value)
    }

    /// The document that the transaction saw, which is empty for a new row.
    pub fn seen(&self) -> Result<Document> {
        self.base.as_ref().map_or(Ok(Document::default()), |base| {
            Record(base).document().map_err(from_store)
        })
    }

    pub fn memory_size(&self) -> usize {
        let parts = [&self.base, &self.changes].into_iter().flatten();
        parts.map(|bytes| 16 + bytes.len()).sum::<usize>() + self.held_blobs().len() * BLOB_OVERHEAD
    }
}

impl CellSource for RowVersion {
    fn total(&self, sum: Sum) -> Result<Option<Value>> {
        match &self.base {
            // Until the commit, an update of a sum is its new total.
            Some(base) if self.change(sum.column.storage.cell).is_none() => Record(base).total(sum),
            _ => Ok(None),
        }
    }

    fn held_blobs(&self) -> &[Arc<HeldBlob>] {
        self.blobs.as_deref().map_or(&[], Vec::as_slice)
    }

    fn visit_cells(&self, last: ColumnId, visit: &mut impl FnMut(ColumnId, &[u8])) -> Result<()> {
        if let Some(base) = &self.base {
            Record(base).visit_cells(last, visit)?;
        }
        self.changes()
            .for_each(|(column, value)| visit(column, value));
        Ok(())
    }
}
