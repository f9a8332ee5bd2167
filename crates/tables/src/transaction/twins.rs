//! Which children a referential action reaches, when a merge has given one key to two parents.
//!
//! Two regions each make a defect 7, with readings. A depot renumbers one defect, and later deletes the
//! other. By keys alone, the first cascade could not tell whose readings to take, and the second would
//! delete them all. So an action asks which row a child was written under.
//!
//! A child that takes its scope from its parent has that row in its location. Any other child of a foreign
//! key with an action is given a cell for it, if one row alone has the key and the node has peers:
//!
//! ```text
//! | the parent's row id: 16 | a hash of the child's key, so that a later key is not taken for it: 4 |
//! ```

use siding_members::Roster;
use siding_store::{ColumnId, RowId, ScopeId};
use siding_values::Result;

use super::Transaction;
use super::rows::Change;
use crate::catalog::identity::{WITNESS_CELLS, hash_within};
use crate::catalog::{Catalog, ReferentialAction, ScopeRule, Table};
use crate::errors::from_store;
use crate::keys::{Link, Reference};
use crate::layout::CellSource;
use crate::renumbering::Parentage;
use crate::snapshot::Snapshot;
use crate::writes::{RowVersion, push_change};

/// A new row's id is only settled at its commit, by its scope, and a child may have noted it before.
pub(super) fn is_same_row(one: RowId, other: RowId) -> bool {
    one.born_in(ScopeId::GLOBAL) == other.born_in(ScopeId::GLOBAL)
}

impl Link<'_> {
    fn has_action(&self) -> bool {
        let acts = |action| {
            !matches!(
                action,
                ReferentialAction::NoAction | ReferentialAction::Restrict
            )
        };
        acts(self.key.on_delete) || acts(self.key.on_update)
    }

    /// The child's cell that names its parent.
    fn parent_cell(&self) -> ColumnId {
        let content = ("parent", self.child_key().acknowledgement_cell().0);
        ColumnId(hash_within(
            &content,
            WITNESS_CELLS.start,
            WITNESS_CELLS.end,
        ))
    }

    fn hash_of_key(&self, child: &RowVersion) -> Result<[u8; 4]> {
        let mut cells = Vec::new();
        for position in &self.key.columns {
            let cell = child.cell_value(self.child.columns[*position].storage.cell)?;
            cells.push(cell.unwrap_or_default().to_vec());
        }
        Ok(hash_within(&cells, 0, u32::MAX).to_be_bytes())
    }
}

impl Snapshot {
    /// The row that a child was written under, if that is known.
    pub(super) fn written_under(&self, link: &Link, child: RowId) -> Result<Option<RowId>> {
        let Some(version) = self.version(link.child, child)? else {
            return Ok(None);
        };
        if link.decides_scope() {
            let location = version
                .seen()?
                .location()
                .filter(|_| version.change(ColumnId::LOCATION).is_none());
            let parent = location
                .and_then(|it| it.parent)
                .filter(|it| it.table.0 == link.parent.oid);
            return Ok(parent.map(|it| it.row));
        }
        let bytes = version.cell_value(link.parent_cell())?.unwrap_or_default();
        match bytes.split_first_chunk() {
            Some((row, hash)) if *hash == link.hash_of_key(&version)? => {
                Ok(Some(RowId(u128::from_be_bytes(*row))))
            }
            _ => Ok(None),
        }
    }

    /// The same for a child of a key that several rows had before the transaction.
    ///
    /// A child with no note, such as one from before the node had peers, was not written under a row that
    /// got the key after it. That may leave only the first to have the key.
    pub(super) fn twin_of_child(
        &self,
        link: &Link,
        key: &[u8],
        child: RowId,
    ) -> Result<Option<RowId>> {
        if let Some(meant) = self.written_under(link, child)? {
            return Ok(Some(meant));
        }
        let written_at = |table: &Table, row, columns: &[usize]| -> Result<_> {
            let document = self.stored.document(table.key(row)).map_err(from_store)?;
            let cells = columns.iter().map(|it| table.columns[*it].storage.cell);
            Ok(cells
                .filter_map(|it| Some(document.cell(it)?.version.time))
                .max())
        };
        let committed = Snapshot::committed(self.stored.clone(), &self.reader.interrupt, None);
        let mut twins = Vec::new();
        for twin in committed.parents(link, key)? {
            twins.push((
                written_at(link.parent, twin, &link.key.parent_columns)?,
                twin,
            ));
        }
        twins.sort_unstable();
        Ok(
            match (
                &twins[..],
                written_at(link.child, child, &link.key.columns)?,
            ) {
                ([(_, first), (Some(second), _), ..], Some(child)) if child < *second => {
                    Some(*first)
                }
                _ => None,
            },
        )
    }
}

impl Transaction {
    /// The version of an inserted or updated row, with the rows that its new foreign keys point to.
    pub(super) fn with_parents(
        &self,
        catalog: &Catalog,
        change: Change,
        version: RowVersion,
    ) -> Result<RowVersion> {
        let (table, Some(new)) = (change.table, change.new) else {
            return Ok(version);
        };
        let (mut changes, mut key) = (Vec::new(), Vec::new());
        for link in table.constraints.iter().filter_map(|it| catalog.link(it)) {
            if link.has_action()
                && !link.decides_scope()
                && !table.is_temporary()
                && link.child.extends(table)
                && change.touches(&link.key.columns)
                && link.parent_key(new, &mut key) == Reference::Key
                && self.has_peers()
                && let [parent] = self.latest().parents(&link, &key)?[..]
            {
                let hash = link.hash_of_key(&version)?;
                push_change(&mut changes, link.parent_cell(), |out| {
                    out.extend(parent.0.to_be_bytes());
                    out.extend(hash);
                });
            }
        }
        if changes.is_empty() {
            return Ok(version);
        }
        Ok(version.changed(&mut changes))
    }

    fn has_peers(&self) -> bool {
        let look = || Roster::new(&self.database().store().snapshot()).is_larger_than(1);
        *self.state.lock().has_peers.get_or_insert_with(look)
    }

    /// Whether a child of `key` was written under a row that lives on, and that this transaction has not
    /// taken the key from: a twin that was renumbered earlier, or one in a scope that this node lacks.
    pub(super) fn is_anothers_child(&self, link: Link, key: &[u8], child: RowId) -> Result<bool> {
        let latest = self.latest();
        let Some(meant) = latest.written_under(&link, child)? else {
            return Ok(false);
        };
        if latest.own_write(link.parent, meant).is_some()
            || latest.own_write(link.child, child).is_some()
        {
            return Ok(false);
        }
        // A statement that gives a row a key gives it the children too.
        let version = latest.version(link.child, child)?.unwrap_or_default();
        let committed = Snapshot::committed(latest.stored.clone(), &self.reader.interrupt, None);
        let holders = committed.parents(&link, key)?;
        if link.child_key().acknowledged_parent(&version)?.is_some()
            || holders.iter().any(|it| is_same_row(*it, meant))
        {
            return Ok(false);
        }

        // One that a renumbering has put under the wrong row goes along with the next, and stays listed.
        let is_deleted = |row: &RowId| {
            latest
                .own_write(link.parent, *row)
                .is_some_and(|it| it.deleted)
        };
        if !holders.iter().any(is_deleted)
            && committed.parentage(&link, child, key)? == Parentage::Wrong
        {
            return Ok(false);
        }

        let document = |row| {
            latest
                .stored
                .document(link.parent.key(row))
                .map_err(from_store)
        };
        let meant_row = document(meant)?;
        if !meant_row.is_empty()
            || link.parent.scope == ScopeRule::Global
            || self.holds_everything()
        {
            return Ok(meant_row.is_visible());
        }
        // If it was of this very scope, it has been deleted and collected.
        for holder in holders {
            if document(holder)?
                .scope()
                .is_some_and(|scope| meant.is_born_in(scope))
            {
                return Ok(false);
            }
        }
        Ok(!link.decides_scope())
    }
}
