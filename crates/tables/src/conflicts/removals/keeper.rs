//! Which rows a removal keeps: those in which it takes away a value that another node wrote, shown or lost.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use siding_store::{Cell, Dependency, Document, NodeId, RowKey, ScopeId, TableId, WriteSet};
use siding_values::{Result, Value, cell};

use super::Removal;
use super::passed_on::PassedOn;
use super::shelf::{KeptOrigin, KeptValues, Shelf};
use crate::derive::lost_updates::Columns;
use crate::derive::lost_updates::repeats::Digest;
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Column, Definition, Oid, Table};
use crate::schema::late_defaults::FILLED_AT;

/// Whose writes a removal need not keep.
#[derive(Clone, Copy)]
pub(crate) enum Remover {
    /// This node, as far as it wrote them in this very folder.
    Local(NodeId),
    Peer(NodeId),
}

/// A row that is to be kept.
pub(crate) struct Found {
    pub kept: KeptValues,
    /// The places of its removed cells, as far as other nodes than full depots may have those.
    pub writes: Vec<Dependency>,
}

/// Finds the rows for the shelf of one removal.
pub(crate) struct Keeper<'a> {
    /// The committed rows and schema before the removal.
    before: &'a Snapshot,
    table: &'a Table,
    /// `None` if whole rows are kept.
    column: Option<&'a Column>,
    remover: Remover,
    passed_on: OnceCell<Result<PassedOn>>,
    pub shelf: Shelf,
}

impl<'a> Keeper<'a> {
    /// For the drop of a table or a column. `None` if `before` has no values of that which anybody wrote.
    pub fn for_drop(before: &'a Snapshot, object: Oid, remover: Remover) -> Option<Self> {
        let catalog = before.catalog();
        let (table, column) = match catalog.objects.live(object)? {
            Definition::Column(column) => {
                let table = catalog.table(column.table)?;
                (table, Some(&table.columns[table.position_of(object)?]))
            }
            _ => (catalog.table(object)?, None),
        };
        table.materialized.is_none().then(|| Self {
            before,
            table,
            column,
            remover,
            passed_on: OnceCell::new(),
            shelf: Shelf::of_drop(object),
        })
    }

    /// For the rows of `table` in which a migration overwrites a value that no cell can keep listed.
    pub fn for_overwritten(before: &'a Snapshot, table: &'a Table, node: NodeId) -> Self {
        Self {
            before,
            table,
            column: None,
            remover: Remover::Local(node),
            passed_on: OnceCell::new(),
            shelf: Shelf::for_overwritten(),
        }
    }

    /// Shows `visit` what a drop removes. `erased` gives the part of a row that it erases: the rest stays, and is listed.
    pub fn find_dropped(
        &self,
        erased: impl Fn(RowKey, Document) -> Result<Document>,
        mut visit: impl FnMut(Found) -> Result<()>,
    ) -> Result<()> {
        let stored = &self.before.stored;
        for row in stored.rows(TableId(self.table.oid)).documents() {
            self.before.check_interrupt()?;
            let (key, document) = row.map_err(from_store)?;
            if self.table.admits(key.row)
                && let Some(found) = self.find((key, &document), &erased(key, document.clone())?)?
            {
                visit(found)?;
            }
        }
        self.find_lost_updates(visit)
    }

    /// `None` unless another node has written a value among the cells that are `removed` from the row.
    pub fn find(
        &self,
        (key, document): (RowKey, &Document),
        removed: &Document,
    ) -> Result<Option<Found>> {
        let (mut latest, mut writes): (Option<&Cell>, _) = (None, Vec::new());
        for column in self.table.columns.iter().filter(|it| self.removes(it)) {
            let shown = removed.cell(column.storage.cell);
            let tallies = column.storage.sum.map(|it| removed.tallies(it.tallies));
            for cell in shown.into_iter().chain(tallies.into_iter().flatten()) {
                writes.push(place_of(cell));
                if latest.is_none_or(|it| it.version < cell.version)
                    && self.may_be_peers(column, document, cell)?
                {
                    latest = Some(cell);
                }
            }
        }
        let Some(latest) = latest else {
            return Ok(None);
        };
        let author = self.before.stored.written_by(document, latest);
        let origin = KeptOrigin {
            row: key,
            scope: document.scope().unwrap_or(latest.scope),
            has_won: true,
            author: author.map_err(from_store)?,
            micros: latest.version.time.micros,
        };
        let key_cells = self.table.key_cells();
        let mut values = Vec::new();
        for column in self
            .table
            .columns
            .iter()
            .filter(|it| it.generated.is_none())
        {
            if (self.removes(column) || key_cells.contains(&column.storage.cell))
                && self.may_leave_node(column, document)?
            {
                values.push((column.storage.cell, shown_value(column, document)));
            }
        }
        let kept = KeptValues { origin, values };
        Ok(Some(Found { kept, writes }))
    }

    /// A drop ends those too.
    fn find_lost_updates(&self, mut visit: impl FnMut(Found) -> Result<()>) -> Result<()> {
        let before = self.before;
        let columns = Columns::new(before.catalog(), self.table.oid);
        for row in before.lost_updates_in(self.table.oid) {
            let (key, document, entries) = row?;
            for entry in entries {
                let is_removed = |cell: &&Cell| Digest::of(cell).is_none() && self.ends(cell);
                let lost = Vec::from_iter(entry.cells.iter().filter(is_removed));
                let Some(first) = lost.first() else {
                    continue;
                };
                let author = match &entry.archived {
                    Some(archived) => archived.node(),
                    None => (before.stored.written_by(&document, first)).map_err(from_store)?,
                };
                let (Remover::Local(remover) | Remover::Peer(remover)) = self.remover;
                if author == Some(remover) {
                    continue;
                }
                let origin = KeptOrigin {
                    row: key,
                    scope: document.scope().unwrap_or(ScopeId::DEPOTS),
                    has_won: false,
                    author,
                    micros: entry.id.micros,
                };
                let writes = match entry.archived {
                    Some(_) => Vec::new(),
                    None => lost.iter().map(|cell| place_of(cell)).collect(),
                };
                // Of two values of one cell, the later counts.
                let mut values = BTreeMap::new();
                for archived in entry.archived.iter() {
                    values.extend(archived.key_of_row().iter().cloned());
                }
                for cell in columns.key(&document).into_iter().chain(lost) {
                    values.insert(cell.column, cell.value.to_vec());
                }
                let values = values.into_iter().collect();
                let kept = KeptValues { origin, values };
                visit(Found { kept, writes })?;
            }
        }
        Ok(())
    }

    fn removes(&self, column: &Column) -> bool {
        self.column.is_none_or(|it| it.oid == column.oid)
    }

    fn ends(&self, lost: &Cell) -> bool {
        self.column.is_none_or(|column| {
            let former = column.storage.history.cells(column.oid);
            let mut cells = former.map(|(cell, _)| cell).chain(column.value_cells());
            cells.any(|cell| cell == lost.column)
        })
    }

    /// Of a local row, a shelf takes only the values that were shared before its table became local.
    fn may_leave_node(&self, column: &Column, row: &Document) -> Result<bool> {
        match row.cell(column.storage.cell).filter(|_| row.is_local()) {
            Some(cell) => self.may_be_peers(column, row, cell),
            None => Ok(true),
        }
    }

    fn may_be_peers(&self, column: &Column, document: &Document, cell: &Cell) -> Result<bool> {
        if cell.erased || cell.version.time == FILLED_AT {
            return Ok(false);
        }
        let stored = &self.before.stored;
        let is_own = match self.remover {
            _ if document.is_local() => Ok(true),
            Remover::Local(node) => stored.is_local_write(node, document, cell),
            Remover::Peer(node) => (stored.written_by(document, cell)).map(|it| it == Some(node)),
        };
        let passed_on = (self.passed_on).get_or_init(|| PassedOn::new(stored, self.table));
        let passed_on = passed_on.as_ref().map_err(Clone::clone)?;
        Ok(!is_own.map_err(from_store)? || passed_on.may_have(column, document, cell))
    }

    /// Has `draft` put a row on the shelf.
    pub fn keep(&self, Found { kept, .. }: &Found, draft: &mut WriteSet) -> Result<()> {
        (self.shelf).add(&self.before.stored, (kept, kept.origin.row), draft)
    }

    /// Has `draft` list the removal, if it has kept any `rows`.
    pub fn list(&self, rows: u64, draft: &mut WriteSet) -> Result<()> {
        if rows == 0 {
            return Ok(());
        }
        let (Remover::Local(depot) | Remover::Peer(depot)) = self.remover;
        let name = self.before.catalog().listed_name(self.table.oid);
        let removal = Removal {
            table: name.unwrap_or_default(),
            column: self.column.map(|it| it.name.clone()),
            rows,
            depot,
        };
        removal.write(self.shelf, draft)
    }
}

pub(super) fn place_of(cell: &Cell) -> Dependency {
    Dependency::at((cell.scope, cell.place.writer), cell.place.position)
}

/// A cell that reads as `column` does in `row`.
fn shown_value(column: &Column, row: &Document) -> Vec<u8> {
    if let Some(total) = column.as_sum().and_then(|sum| sum.read(row)) {
        let mut bytes = Vec::new();
        column.encode(&total.value, &mut bytes);
        return bytes;
    }
    let stored = row.value(column.storage.cell);
    match stored.or(column.storage.missing_cell()) {
        Some(bytes) if !bytes.is_empty() => bytes.to_vec(),
        _ => cell::to_vec(&Value::Null),
    }
}
