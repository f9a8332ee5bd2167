//! Rows that a merge changes while a READ COMMITTED transaction is locking them, or has locked them.
//!
//! - **A lock follows this node's commits, and no merge.** A statement locks its rows one by one, so it would otherwise
//!   see a peer's transaction in the later ones alone. The merge counts as coming after the statement.
//! - **An update replaces only what was there at the lock,** whatever its expression. The client relies on the lock, and
//!   may have read the row only then. What a peer has written since is listed as a lost update. A sum that a peer has
//!   changed since can only be added to.

use siding_store::{Cell, ColumnId, Document, RowId};
use siding_values::Result;

use super::rows::SetColumns;
use super::{LockedRow, Transaction};
use crate::derive::overtaken::Editors;
use crate::errors::{concurrent, from_store};
use crate::read::overlay::with_columns_of;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{MergePolicy, Table};
use crate::schema::row_version::{RowVersion, read_changes};

/// The cells that a row has gained, by who wrote them.
#[derive(Default)]
struct NewCells<'a> {
    local: Vec<&'a Cell>,
    merged: Vec<&'a Cell>,
}

impl Transaction {
    /// A stored row as `snapshot` shows it, with what this node's other sessions have done to it up to `latest`.
    pub(super) fn version_to_lock(
        &self,
        (snapshot, latest): (&Snapshot, &Snapshot),
        table: &Table,
        row: RowId,
    ) -> Result<Option<RowVersion>> {
        let newest = latest.version(table, row)?;
        if latest.stored.last_merge() <= snapshot.stored.sequence() || !latest.fits(table) {
            return Ok(newest);
        }
        let Some(seen) = snapshot.version(table, row)? else {
            return Ok(newest);
        };
        match &newest {
            Some(version) if version.base == seen.base => return Ok(newest),
            None if latest.has_successor(table, row)? => return Ok(None),
            _ => {}
        }
        let then = seen.seen()?;
        let now = latest.stored.document(table.key(row)).map_err(from_store)?;
        let new = self.new_cells(&then, &now)?;
        let moves_or_deletes =
            |it: &&Cell| it.column.is_location() || it.column == ColumnId::DELETED;
        if !now.has_root() || new.local.iter().any(moves_or_deletes) {
            return Ok(newest);
        }

        let cells = then.proven_cells().chain(new.local.iter().copied());
        let followed = Document::from_cells(cells.cloned().collect());
        // A peer may have replaced another session's write already. Only the newest row takes that one into account.
        let editor = self.database().store().draft(&latest.stored).editor();
        let editor = Editors::new(&latest.stored, table.oid, editor).of(row);
        let number = |cell: &Cell| Some(cell.edit.filter(|it| { it.author } == editor)?.last);
        let ends_unknown_edit = |mark: &&Cell| {
            let known = followed.all_cells().filter(|it| it.column == mark.column);
            number(mark) > known.filter_map(number).max()
        };
        if new.merged.iter().any(ends_unknown_edit)
            || new.local.iter().any(|it| it.erased && !it.is_mark())
        {
            return Ok(newest);
        }
        Ok(Some(if new.local.is_empty() {
            seen
        } else {
            seen.over(&followed)
        }))
    }

    /// The version of `row` that an update builds on, if it has `set` these columns and comes to these `changes`.
    pub(super) fn version_to_update(
        &self,
        row: &LockedRow,
        set: SetColumns,
        changes: &[u8],
    ) -> Result<RowVersion> {
        let locked = self.as_first_locked(&row.table, row.id)?;
        let Some(locked) = locked.filter(|it| it.base != row.version.base) else {
            return Ok(row.version.clone());
        };
        let (then, now) = (locked.seen()?, row.version.seen()?);
        let new = self.new_cells(&then, &now)?;
        let mut unseen = Vec::new();
        let (group, mut splits_group, mut keeps_part_of_group) =
            (row.table.together(), false, false);
        for (position, column) in row.table.columns.iter().enumerate() {
            let is_its = |cell: &&Cell| column.value_cells().any(|it| it == cell.column);
            if !new.merged.iter().any(|it| is_its(it) && !it.is_mark()) {
                continue;
            }
            // A trigger may have changed more columns than the statement names.
            let is_changed = read_changes(changes).any(|(cell, _)| cell == column.storage.cell);
            if let Some(policy @ (MergePolicy::Sum | MergePolicy::SumOrSet)) = column.merge {
                let is_written = is_changed || set.assigned.contains(&position);
                if !is_written || set.added.contains(&position) {
                    continue;
                }
                let is_unread =
                    set.replaced.contains(&position) || set.repeated.contains(&position);
                // The amount depends on whether the client has read the total again, and nothing tells that.
                if policy == MergePolicy::Sum || !is_unread {
                    return Err(concurrent("update of a sum on another node").with_hint(
                        "Retry the transaction, or add to the column, as in SET qty = qty - 5.",
                    ));
                }
            }
            if !is_changed {
                keeps_part_of_group |=
                    group.contains(&position) && !set.repeated.contains(&position);
            } else if !new.local.iter().any(is_its) {
                // A weak lock lets other sessions write, and an edit must follow all of its own node's.
                splits_group |= group.contains(&position);
                unseen.extend(column.value_cells());
            }
        }
        if splits_group && keeps_part_of_group {
            return Err(concurrent("update of columns that belong together"));
        }
        if unseen.is_empty() {
            return Ok(row.version.clone());
        }
        Ok(row.version.over(&with_columns_of(now, &then, &unseen)))
    }

    /// A copy that a move has made is not new, and nor is the erasure of a value that was there.
    fn new_cells<'a>(&self, then: &Document, now: &'a Document) -> Result<NewCells<'a>> {
        let store = self.database().store();
        let (stored, mut new) = (store.snapshot(), NewCells::default());
        for cell in now.proven_cells() {
            // Urgent work can bring a mark with the version of a value that is yet to come.
            let is_same = |it: &Cell| {
                (it.column, it.version) == (cell.column, cell.version)
                    && (cell.is_mark() || !it.is_mark())
            };
            if then.proven_cells().any(is_same) {
                continue;
            }
            let is_local = stored.is_local_write(store.node(), now, cell);
            if is_local.map_err(from_store)? {
                new.local.push(cell);
            } else {
                new.merged.push(cell);
            }
        }
        Ok(new)
    }
}
