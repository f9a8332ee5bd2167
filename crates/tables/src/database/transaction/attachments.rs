//! Attachment columns, whose values may follow their rows instead of travelling with them.

use std::sync::Arc;

use siding_store::{BlobId, BlobRef, RowId};
use siding_values::{Result, Type, Value, cell, error};

use super::Transaction;
use crate::errors::from_store;
use crate::read::scan::Scan;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Catalog, Column, Definition, Table};
use crate::schema::conversions;
use crate::schema::layout::CellSource;

/// One row of `siding.attachments`.
pub struct Attachment {
    /// The row that has it.
    pub row_id: RowId,
    /// Its length.
    pub bytes: usize,
    /// Whether it can be read without a peer.
    pub is_local: bool,
}

impl Transaction {
    /// `siding.set_attachment`.
    ///
    /// The values that are blobs already become attachments, by a conversion that loses to any
    /// write. Smaller ones stay in their rows, and so on every node, until they are next written.
    pub fn set_attachment(&self, column: &Column) -> Result<()> {
        let (table, position) = self.lock_column(column)?;
        let column = &table.columns[position];
        if column.is_attachment {
            return Ok(());
        }
        if !column.data_type.base().is(&Type::BYTEA) || column.generated.is_some() {
            let error = error!(
                DATATYPE_MISMATCH,
                "column \"{}\" of relation \"{}\" is not a stored column of type bytea",
                column.name,
                table.name
            );
            return Err(error.with_hint("Large values of other types travel with their rows."));
        }
        self.write_definition(Definition::Column(Column {
            is_attachment: true,
            ..column.clone()
        }))?;

        let cell = column.storage.cell;
        self.rewrite_rows(&self.latest(), &table, &[], |_, version, _, changes| {
            let bytes = version.cell_value(cell)?.unwrap_or_default();
            let Some(reference) = BlobRef::decode(&bytes) else {
                return Ok(());
            };
            if !reference.is_attachment && column.reads_as_written(reference, &bytes) {
                let attachment = BlobRef {
                    is_attachment: true,
                    ..reference
                };
                let mut encoded = Vec::new();
                cell::write_conversion(cell::split_conversion(&bytes).0, &mut encoded);
                encoded.extend_from_slice(&attachment.encode(bytes[bytes.len() - 1]));
                conversions::push_cell(&mut changes.cells, version, (cell, cell), &encoded);
            }
            Ok(())
        })
    }
}

/// Fails if `definition`, which has led from the catalog `before` to `after`, makes something
/// depend on the bytes of an attachment.
pub(super) fn require_bytes_unneeded(
    definition: &Definition,
    before: &Catalog,
    after: &Catalog,
) -> Result<()> {
    let tables = match definition {
        Definition::Domain(_) => Vec::from_iter(after.tables()),
        Definition::Table(table) => Vec::from_iter(after.table(table.oid)),
        _ => Vec::from_iter(after.table(definition.heading().parent)),
    };
    let is_contested = |column: &Column| column.is_attachment && !column.may_lack_bytes();
    for table in tables {
        for column in table.columns.iter().filter(|column| is_contested(column)) {
            let mut earlier = before
                .table(table.oid)
                .into_iter()
                .flat_map(|it| &it.columns);
            if earlier.any(|earlier| earlier.oid == column.oid && is_contested(earlier)) {
                continue;
            }
            let error = error!(
                FEATURE_NOT_SUPPORTED,
                "column \"{}\" of relation \"{}\" cannot both be an attachment and have its bytes read by an index, a constraint, a generated column or a scope rule",
                column.name,
                table.name
            );
            return Err(error
                .with_detail("A node may hold a row without its attachments.")
                .with_hint("Only IS NULL and length() need no bytes. Keep a hash in a column of its own, and use that."));
        }
    }
    Ok(())
}

impl Snapshot {
    /// The blobs of a row's attachment columns, but for those that the transaction has replaced.
    pub fn attachment_blobs(&self, table: &Arc<Table>, row: RowId) -> Result<Vec<BlobId>> {
        let key = table.key(row);
        let document = self.stored.document(key).map_err(from_store)?;
        let version = self.version(table, row)?;
        let mut blobs = Vec::new();
        for column in table.columns.iter().filter(|column| column.is_attachment) {
            let cell = column.storage.cell;
            if version.as_ref().is_some_and(|it| it.change(cell).is_none()) {
                let blob = document.cell(cell).and_then(|cell| cell.blob(key));
                blobs.extend(blob.map(|(id, _)| id));
            }
        }
        Ok(blobs)
    }

    /// The values of the attachment column at `position` that are not NULL. It reads no blob.
    pub fn attachments(&self, table: &Arc<Table>, position: usize) -> Result<Vec<Attachment>> {
        let mut scan = Scan::lazy(self, table, &[position]);
        scan.start_whole();
        let (mut row, mut found) = (table.empty_row(), Vec::new());
        while let Some(row_id) = scan.next(&mut row)? {
            let (bytes, is_local) = match &row[position] {
                Value::Large(large) => (large.length, crate::schema::large::is_local(large)),
                Value::Bytes(bytes) => (bytes.len(), true),
                _ => continue,
            };
            found.push(Attachment {
                row_id,
                bytes,
                is_local,
            });
        }
        Ok(found)
    }
}
