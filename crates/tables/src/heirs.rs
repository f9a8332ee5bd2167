//! Which row a child takes its scope from, when a merge has left several with its parent's key, or
//! has replaced the parent by another.
//!
//! A tablet can write any key, since it cannot know those of other scopes. If children followed
//! whichever row has the key, it could draw another scope's rows to itself:
//!
//! ```text
//! Defect 7 of scope B is deleted, and an offline crew's reading of it is left as an orphan. A tablet
//! of scope A inserts a defect 7. If the reading followed that row, it would leave B for A.
//! ```
//!
//! So a key counts in another scope only if its writer holds that scope too. A child that no such
//! row can take is *stranded*: it stays in its scope, and is listed as `foreign_key`.
//!
//! A cell's writer is not signed, so this stops SQL on a stolen tablet, but not altered software.

use siding_members::Roster;
use siding_store::{Cell, ColumnId, Document, Location, RowId, ScopeId};
use siding_values::Result;

use crate::errors::{from_members, from_store};
use crate::keys::Link;
use crate::snapshot::Snapshot;

/// What becomes of a child, given the rows that have the key which it points to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Succession {
    /// It follows one of them already, or there is none.
    Unchanged,
    /// It is to follow this one.
    Heir(RowId),
    /// None of them may take it out of its scope.
    Stranded,
}

impl Link<'_> {
    /// The cells that hold a parent's key.
    fn key_cells(&self) -> impl Iterator<Item = ColumnId> {
        let positions = self.key.parent_columns.iter();
        positions.map(|position| self.parent.columns[*position].storage.cell)
    }
}

impl Snapshot {
    /// For a child that takes its scope through `link`, and points to `key`.
    pub(crate) fn succession(&self, link: &Link, child: RowId, key: &[u8]) -> Result<Succession> {
        let own_write = self.own_write(link.child, child);
        if own_write.is_some_and(|write| write.version.change(ColumnId::LOCATION).is_some()) {
            // The commit finds its parent.
            return Ok(Succession::Unchanged);
        }
        let document = self.stored.document(link.child.key(child));
        let document = document.map_err(from_store)?;
        let Some(location) = document.location() else {
            return Ok(Succession::Unchanged);
        };
        let parents = self.rows_with_key(link.parent, link.index.oid, key)?;
        let parents = parents.collect::<Result<Vec<_>>>()?;
        let is_followed = |parent: &RowId| location.parent == Some(link.parent.key(*parent));
        if parents.is_empty() || parents.iter().any(is_followed) {
            return Ok(Succession::Unchanged);
        }

        // Such a row is moved by the change of its table's rule, and not by anybody's key.
        let is_from_earlier_rule = location.parent.map(|row| row.table.0) != Some(link.parent.oid);
        let mut heirs = Vec::new();
        for parent in parents {
            let scope = self.scope_of_parent(link, parent)?;
            let has_lived_there = document.cells().iter().any(|it| Some(it.scope) == scope);
            if is_from_earlier_rule
                || has_lived_there
                || self.key_counts_in(link, parent, &[location.scope])?
            {
                heirs.push(parent);
            }
        }
        let heir = self.foremost_parent(link, &heirs)?;
        Ok(heir.map_or(Succession::Stranded, Succession::Heir))
    }

    /// The one that a child follows, of rows that have the same key. A key whose writer holds the
    /// scopes of all of them comes before the others, and then the key that was written first.
    pub(crate) fn foremost_parent(&self, link: &Link, rows: &[RowId]) -> Result<Option<RowId>> {
        if rows.len() < 2 {
            return Ok(rows.first().copied());
        }
        let ranked = self.ranks(link, rows)?.into_iter().zip(rows);
        Ok(ranked.min().map(|(_, row)| *row))
    }

    /// Whether `row` comes before `other` by that rule, and not just by its id.
    pub(crate) fn has_better_claim(&self, link: &Link, row: RowId, other: RowId) -> Result<bool> {
        let ranks = self.ranks(link, &[row, other])?;
        Ok(ranks[0] < ranks[1])
    }

    /// For each row, whether its key fails to count in some of their scopes, and when it was written.
    fn ranks(&self, link: &Link, rows: &[RowId]) -> Result<Vec<(bool, u64)>> {
        let mut scopes = Vec::new();
        for &row in rows {
            scopes.extend(self.scope_of_parent(link, row)?);
        }
        scopes.sort_unstable();
        scopes.dedup();
        let mut ranks = Vec::new();
        for &row in rows {
            let is_doubtful = scopes.len() > 1 && !self.key_counts_in(link, row, &scopes)?;
            ranks.push((is_doubtful, self.keyed_at(link, row)?));
        }
        Ok(ranks)
    }

    /// Whether this transaction has written the whole of a parent's key.
    pub(crate) fn has_written_key(&self, link: &Link, parent: RowId) -> bool {
        let Some(write) = self.own_write(link.parent, parent) else {
            return false;
        };
        link.key_cells()
            .all(|it| write.version.change(it).is_some())
    }

    /// Whether every node that wrote a part of this parent's key holds all of `scopes`, which this
    /// node does.
    fn key_counts_in(&self, link: &Link, parent: RowId, scopes: &[ScopeId]) -> Result<bool> {
        let document = self.parent_document(link, parent)?;
        let own_write = self.own_write(link.parent, parent);
        let roster = Roster::new(&self.stored);
        for column in link.key_cells() {
            let is_own = own_write
                .as_ref()
                .is_some_and(|write| write.version.change(column).is_some());
            let Some(cell) = key_cell(&document, column).filter(|_| !is_own) else {
                continue;
            };
            let writer = self.stored.written_by(&document, cell);
            let Some(writer) = writer.map_err(from_store)? else {
                return Ok(false);
            };
            let Some(member) = roster.member(writer).map_err(from_members)? else {
                return Ok(false);
            };
            if !scopes.iter().all(|scope| member.holdings.contains(*scope)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// When a parent was given its key, by its writer's clock. This transaction's new rows come last.
    fn keyed_at(&self, link: &Link, parent: RowId) -> Result<u64> {
        let document = self.parent_document(link, parent)?;
        let columns = link.key_cells().chain([ColumnId::LOCATION]);
        let cells = columns.filter_map(|column| document.cell(column));
        let times = cells.map(|cell| cell.version.time.micros);
        Ok(times.max().unwrap_or(u64::MAX))
    }

    /// `None` if it is left to this transaction's commit.
    fn scope_of_parent(&self, link: &Link, parent: RowId) -> Result<Option<ScopeId>> {
        if let Some(write) = self.own_write(link.parent, parent)
            && let Some(change) = write.version.change(ColumnId::LOCATION)
        {
            return Ok(Location::decode(change).map(|location| location.scope));
        }
        Ok(self.parent_document(link, parent)?.scope())
    }

    fn parent_document(&self, link: &Link, parent: RowId) -> Result<Document> {
        let document = self.stored.document(link.parent.key(parent));
        document.map_err(from_store)
    }
}

/// A column that has no cell has had its default since the insert.
fn key_cell(document: &Document, column: ColumnId) -> Option<&Cell> {
    document
        .cell(column)
        .or_else(|| document.cell(ColumnId::LOCATION))
}
