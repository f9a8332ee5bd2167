//! Keeping the originals of masked values from the nodes that a row goes to.
//!
//! `ALTER TYPE ... USING md5(pin)` is applied on reading (`schema/type_history.rs`), so the cells keep what it hides. When a row
//! changes its scope, such cells are replaced by their conversions.

use siding_store::{BlobRef, ScopeId};
use siding_values::{Result, Value, cell};

use super::Transaction;
use super::change_type::has_value;
use crate::schema::catalog::Table;
use crate::schema::conversions;
use crate::schema::large::Owner;
use crate::schema::layout::CellSource;
use crate::schema::row_version::{RowChanges, RowVersion};

impl Transaction {
    /// Does that for the tables whose rule the transaction changes.
    pub(super) fn replace_masked_values_of_rescoped_tables(&self) -> Result<()> {
        let catalog = self.catalog();
        let rescoped = self.rescoped_tables(&catalog);
        for table in rescoped.iter().filter_map(|oid| catalog.table(*oid)) {
            let masked = masked_columns(table);
            if masked.is_empty() {
                continue;
            }
            self.rewrite_rows(
                &self.latest(),
                table,
                &masked,
                |id, row, values, changes| {
                    // Every node has those already.
                    if row.seen()?.scope() == Some(ScopeId::GLOBAL) {
                        return Ok(());
                    }
                    replace(
                        table,
                        (&row.owner(table, id), row),
                        &masked,
                        values,
                        changes,
                    )
                },
            )?;
        }
        Ok(())
    }
}

/// The positions of the columns in which some cells may have such originals.
pub(crate) fn masked_columns(table: &Table) -> Vec<usize> {
    let positions = table.layout.cells.iter().map(|(_, position)| *position);
    Vec::from_iter(positions.filter(|it| table.columns[*it].storage.history.may_mask(None)))
}

/// Has `changes` replace the originals in the columns at `positions` of a `row` that reads as `values`.
pub(crate) fn replace(
    table: &Table,
    (owner, row): (&Owner, &RowVersion),
    positions: &[usize],
    values: &[Value],
    changes: &mut RowChanges,
) -> Result<()> {
    for &position in positions {
        let column = &table.columns[position];
        let Some(bytes) = row.cell_value(column.storage.cell)? else {
            continue;
        };
        let (history, (named, written)) = (&column.storage.history, cell::split_conversion(&bytes));
        // A write that does not convert, or is behind a fence, is listed only for as long as its cell stays as it is.
        // A sum reads as its cell and its additions, so to store that would count them twice.
        if history.may_mask(named)
            && !column.has_been_sum()
            && (BlobRef::decode(&bytes).is_some()
                || history.masks(named, written, &column.data_type))
            && !column.loses_part(&bytes)
            && !column.is_late_for_earlier_cut_in(row)?
            && has_value(column, owner, row)?
            && !column.is_behind_fence_in(row)?
        {
            conversions::push(
                changes,
                row,
                column.storage.cell,
                (table, column),
                &values[position],
            )?;
        }
    }
    Ok(())
}
