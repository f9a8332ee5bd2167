//! Writing what `schema/renumbering.rs` reads: the marks on a parent whose key changes, and the
//! acknowledgements of its children.
//!
//! A transaction leaves every child that it can see acknowledging the parent that it has, unless the
//! child was listed under that parent already, or came from elsewhere while its foreign key was dropped.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use siding_store::{ColumnId, HistoryEntry, NodeId, RowId};
use siding_values::{Result, Value, cell};

use super::rows::Change;
use super::{Locked, Transaction};
use crate::database::locks::{RowLock, Wait};
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Catalog, Column, Oid, Table};
use crate::schema::conversions;
use crate::schema::keys::{Link, Reference};
use crate::schema::large::ByteUse;
use crate::schema::layout::CellSource;
use crate::schema::renumbering::{
    self, Acknowledgement, Alias, BEHIND_FENCE, DroppedKey, FormerKeys, KeyHash, NO_KEY, NO_PARENT,
    Parentage, ReferencedKey,
};
use crate::schema::row_version::{RowVersion, push_change};

/// What a transaction knows of renumbered rows. After a rollback to a savepoint it may say too much,
/// which costs only look-ups and marks.
#[derive(Default)]
pub(super) struct Renumbered {
    /// The tables that have any.
    tables: HashSet<Oid>,
    /// For other tables, the sequence of the last snapshot in which they had none.
    none_at: HashMap<Oid, u64>,
    /// The keys that the transaction has itself given up.
    former_keys: HashSet<(Oid, KeyHash)>,
    /// The children that it has left listed, each with the wrong parent that it is under.
    left_listed: HashSet<(RowId, RowId)>,
}

impl Transaction {
    /// Whether any row of a table is renumbered. If none is, nothing else here has work to do.
    pub(super) fn has_renumbered_rows(&self, table: Oid) -> Result<bool> {
        let stored = self.database().store().snapshot();
        let known = &mut self.state.lock().renumbered;
        if known.tables.contains(&table) {
            return Ok(true);
        }
        if known.none_at.get(&table) == Some(&stored.sequence()) {
            return Ok(false);
        }
        let has_any = renumbering::has_entry(&stored, table, None)?;
        if has_any {
            known.tables.insert(table);
        } else {
            known.none_at.insert(table, stored.sequence());
        }
        Ok(has_any)
    }

    /// The version of an inserted or updated row, with the marks that its new key calls for.
    pub(super) fn with_marks(
        &self,
        catalog: &Catalog,
        change: Change,
        version: RowVersion,
    ) -> Result<RowVersion> {
        let (table, Some(new)) = (change.table, change.new) else {
            return Ok(version);
        };
        let mut keys = catalog.objects.keys_ever_referenced(table.oid).peekable();
        if keys.peek().is_none() || table.is_temporary() {
            return Ok(version);
        }
        if change.old.is_none() && !self.has_renumbered_rows(table.oid)? {
            return Ok(version);
        }
        let mut changes = Vec::new();
        for columns in keys {
            let Some(key) = ReferencedKey::of(table, columns) else {
                continue;
            };
            if !change.touches(&key.positions) {
                continue;
            }
            let former = match change.old.and_then(|old| key.hash(old)) {
                Some(former) => former,
                None if self.may_be_given_up(table, &key, new)? => NO_KEY,
                None => continue,
            };
            let stored = version.cell_value(key.cell())?.unwrap_or_default();
            let mut former_keys =
                FormerKeys::decode(&stored).unwrap_or_else(|| FormerKeys::new(change.row));
            former_keys.push(former);
            push_change(&mut changes, key.cell(), |out| former_keys.encode(out));
            let known = &mut self.state.lock().renumbered;
            known.tables.insert(table.oid);
            known.former_keys.insert((table.oid, former));
        }
        if changes.is_empty() {
            return Ok(version);
        }
        Ok(version.changed(&mut changes))
    }

    /// Gives `row`, which an undo has just put back, the marks that it had before its `delete`.
    pub(super) fn restore_marks(
        &self,
        table: &Arc<Table>,
        (row, values): (RowId, &[Value]),
        delete: &HistoryEntry,
    ) -> Result<()> {
        let (catalog, mut changes) = (self.catalog(), Vec::new());
        for columns in catalog.objects.keys_ever_referenced(table.oid) {
            let Some(key) = ReferencedKey::of(table, columns) else {
                continue;
            };
            let cell = key.cell();
            let recorded = delete.values.iter().find(|it| it.column == cell);
            let former_keys = match recorded.and_then(|it| FormerKeys::decode(it.old.as_deref()?)) {
                Some(former_keys) => former_keys,
                None if self.has_renumbered_rows(table.oid)?
                    && self.may_be_given_up(table, &key, values)?
                    && let Some(first) = key.hash(values) =>
                {
                    FormerKeys::of_restored_row(first)
                }
                None => continue,
            };
            push_change(&mut changes, cell, |out| former_keys.encode(out));
            let known = &mut self.state.lock().renumbered;
            known.tables.insert(table.oid);
            known
                .former_keys
                .extend(former_keys.all().map(|it| (table.oid, it)));
        }
        if !changes.is_empty() {
            let version = self.latest().version(table, row)?.unwrap_or_default();
            self.log(table, row, version.changed(&mut changes), false)?;
        }
        Ok(())
    }

    /// The version of an inserted or updated row, with the parent that it means by each foreign key
    /// that is dropped for now.
    pub(super) fn with_meant_parents(
        &self,
        catalog: &Catalog,
        change: Change,
        version: RowVersion,
    ) -> Result<RowVersion> {
        let table = change.table;
        let mut changes = Vec::new();
        for dropped in &table.layout.dropped_keys {
            if !table.is_temporary()
                && change.touches(&dropped.columns)
                && let Some(parent) = self.meant_parent(catalog, dropped, change)?
            {
                let key = dropped.child_key(table);
                let value = key.acknowledgement(&version, parent)?;
                push_change(&mut changes, key.acknowledgement_cell(), |out| {
                    out.extend(value)
                });
            }
        }
        if changes.is_empty() {
            return Ok(version);
        }
        Ok(version.changed(&mut changes))
    }

    /// What a child is to acknowledge when the columns of a dropped foreign key are written.
    fn meant_parent(
        &self,
        catalog: &Catalog,
        dropped: &DroppedKey,
        change: Change,
    ) -> Result<Option<Acknowledgement>> {
        let (Some(new), Some(parent_table)) = (change.new, catalog.table(dropped.parent)) else {
            return Ok(None);
        };
        let table = change.table;
        let former_key = change
            .old
            .and_then(|old| dropped.hash(table, old, parent_table));
        if let Some(former_key) = former_key {
            let parent = self.carried_parent(dropped, change, former_key)?;
            return Ok(Some(Acknowledgement::Carried(parent)));
        }

        // A child that had no parent means the row that has its key now.
        if !self.has_renumbered_rows(dropped.parent)? {
            return Ok(None);
        }
        let constraint = catalog.revive_key(table.oid, dropped);
        let link = constraint.as_ref().and_then(|it| catalog.link(it));
        let Some(link) = link.filter(|link| link.child.extends(table)) else {
            return Ok(None);
        };
        let (latest, mut key) = (self.latest(), Vec::new());
        if link.parent_key(new, &mut key) != Reference::Key {
            return Ok(None);
        }
        let Some(parent) = latest.parent(&link, &key)? else {
            return Ok(None);
        };
        let former_keys = latest.former_keys(&link, parent)?;
        Ok(former_keys.map(|it| Acknowledgement::Made(it.alias)))
    }

    /// The row that a child has meant by `former_key`, which is about to be updated.
    fn carried_parent(
        &self,
        dropped: &DroppedKey,
        change: Change,
        former_key: KeyHash,
    ) -> Result<Alias> {
        let latest = self.latest();
        let key = dropped.child_key(change.table);
        let row = latest
            .version(change.table, change.row)?
            .unwrap_or_default();
        if key.is_behind_fence(&row)? {
            return Ok(BEHIND_FENCE);
        }
        match key.acknowledged_parent(&row)? {
            None => Ok(renumbering::alias_by_first_key(former_key)),
            Some(Acknowledgement::Made(parent)) => Ok(parent),
            Some(Acknowledgement::Carried(parent)) => {
                // Another node's update may have been a late one, and meant for another row.
                let writer = self.writer_of(&latest, &row, key.acknowledgement_cell())?;
                let is_own = writer == Some(self.database().store().node());
                if is_own || parent == BEHIND_FENCE {
                    Ok(parent)
                } else {
                    Ok(NO_PARENT)
                }
            }
        }
    }

    /// After a column's type has changed: a renumbered row that had its first key back still has, although
    /// the key's hash is another. `before` and `old` are from before the change.
    pub(super) fn convert_first_keys(
        &self,
        before: &Snapshot,
        old: &Arc<Table>,
        column: &Column,
    ) -> Result<()> {
        if !self.has_renumbered_rows(old.oid)? {
            return Ok(());
        }
        let (new, _) = self.lock_column(column)?;
        let catalog = self.catalog();
        for columns in catalog.objects.keys_ever_referenced(old.oid) {
            if columns.contains(&column.oid)
                && let Some(old_key) = ReferencedKey::of(old, columns)
                && let Some(new_key) = ReferencedKey::of(&new, columns)
            {
                let latest = self.latest();
                let mut scan = before.scan(old, &old_key.positions)?;
                let mut old_row = old.empty_row();
                while let Some(row) = scan.next(&mut old_row)? {
                    let version = latest.version(&new, row)?.unwrap_or_default();
                    let cell = new_key.cell();
                    let stored = version.cell_value(cell)?.unwrap_or_default();
                    if let Some(mut former_keys) = FormerKeys::decode(&stored)
                        && former_keys.first() == old_key.hash(&old_row)
                        && let Some(new_row) = latest.row(&new, row, &new_key.positions)?
                        && let Some(converted) = new_key.hash(&new_row)
                        && former_keys.first() != Some(converted)
                    {
                        former_keys.convert_first(converted);
                        let (mut encoded, mut changes) = (Vec::new(), Vec::new());
                        former_keys.encode(&mut encoded);
                        conversions::push_cell(&mut changes, &version, (cell, cell), &encoded);
                        self.log(&new, row, version.changed(&mut changes), false)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether another row may have given up the key that `row` has.
    fn may_be_given_up(&self, table: &Table, key: &ReferencedKey, row: &[Value]) -> Result<bool> {
        let Some(hash) = key.hash(row) else {
            return Ok(false);
        };
        // The hashes from before a conversion say nothing of the keys after it.
        if key.conversions() > 0 {
            return self.has_renumbered_rows(table.oid);
        }
        let state = self.state.lock();
        if state.renumbered.former_keys.contains(&(table.oid, hash)) {
            return Ok(true);
        }
        renumbering::has_entry(&self.database().store().snapshot(), table.oid, Some(hash))
    }

    /// After a row has taken or left these values: has their children acknowledge the row that has them.
    pub(super) fn adopt_children(&self, link: Link, referenced: &[Value]) -> Result<()> {
        let latest = self.latest();
        let Some(parent) = latest.parent(&link, &link.key_of(referenced))? else {
            return Ok(());
        };
        if latest.former_keys(&link, parent)?.is_none() {
            return Ok(());
        }
        // The twin of a row that is renumbered does not get that row's children, or a cascade would take them, if only one that is added later.
        if !latest.has_written_key(&link, parent)? {
            let before = Snapshot::committed(latest.stored.clone(), &self.reader.interrupt, None);
            let earlier = same_link(&before, link);
            let holders = earlier.map(|it| before.parents(&it, &it.key_of(referenced)));
            for twin in holders.transpose()?.unwrap_or_default() {
                if twin != parent && latest.version(link.parent, twin)?.is_some() {
                    self.state.lock().keeps_notes = true;
                    return Ok(());
                }
            }
        }
        for child in latest.children(link, referenced)? {
            self.acknowledge_parent(link, child?)?;
        }
        Ok(())
    }

    /// Has each child acknowledge its parent, when a foreign key is validated.
    pub(super) fn adopt_all_children(&self, link: Link) -> Result<()> {
        let mut columns = link.key.columns.iter().map(|it| &link.child.columns[*it]);
        let has_fence = columns.any(|column| column.storage.history.has_fence());
        if has_fence || self.has_renumbered_rows(link.parent.oid)? {
            let mut children = self.latest().scan(link.child, &[])?;
            while let Some(child) = children.next(&mut [])? {
                if has_fence {
                    self.keep_behind_fence(link, child)?;
                }
                self.acknowledge_parent(link, child)?;
            }
        }
        Ok(())
    }

    /// A migration that renumbers a listed child along with its wrong parent has not repaired it. So the
    /// new key is put behind the fence as well.
    fn keep_behind_fence(&self, link: Link, child: RowId) -> Result<()> {
        let latest = self.latest();
        let committed = Snapshot::committed(latest.stored.clone(), &self.reader.interrupt, None);
        let Some(version) = latest.version(link.child, child)? else {
            return Ok(());
        };
        let key = link.child_key();
        let was_carried =
            key.acknowledged_parent(&version)? == Some(Acknowledgement::Carried(BEHIND_FENCE));
        let stays_behind = match same_link(&committed, link) {
            Some(earlier) => {
                is_behind_fence(&committed, earlier, child)?
                    && parent_of(&committed, earlier, child)?.map(|(parent, _)| parent)
                        == parent_of(&latest, link, child)?.map(|(parent, _)| parent)
            }
            None => was_carried,
        };

        let mut changes = Vec::new();
        if was_carried {
            let cell = key.acknowledgement_cell();
            conversions::push_cell(&mut changes, &version, (cell, cell), &[0]);
        }
        for column in key.columns.iter().map(|it| &link.child.columns[*it]) {
            let cell = column.storage.cell;
            if stays_behind
                && (was_carried || version.change(cell).is_some())
                && let Some(bytes) = version.cell_value(cell)?
            {
                let mut encoded = Vec::new();
                let named = column.storage.history.current_before_fences();
                cell::write_conversion(named, &mut encoded);
                let value =
                    column.read(&version.owner(link.child, child), &bytes, ByteUse::None)?;
                cell::encode(&value.unwrap_or_default(), &mut encoded);
                conversions::push_cell(&mut changes, &version, (cell, cell), &encoded);
            }
        }
        if !changes.is_empty() {
            self.log(link.child, child, version.changed(&mut changes), false)?;
        }
        Ok(())
    }

    /// Has a child acknowledge its parent, if that is renumbered.
    pub(super) fn acknowledge_parent(&self, link: Link, child: RowId) -> Result<()> {
        if !self.has_renumbered_rows(link.parent.oid)? {
            return Ok(());
        }
        let latest = self.latest();
        let Some((parent, Parentage::Wrong | Parentage::Implied)) =
            parent_of(&latest, link, child)?
        else {
            return Ok(());
        };
        let own_version = latest
            .own_write(link.child, child)
            .map(|it| it.version())
            .transpose()?;
        let is_new = own_version.as_ref().is_some_and(|it| it.base.is_none());
        let is_left = self
            .state
            .lock()
            .renumbered
            .left_listed
            .contains(&(child, parent));
        if (is_new && !is_left) || !self.stays_listed(&latest, link, child, parent)? {
            return match (own_version, latest.former_keys(&link, parent)?) {
                (Some(version), Some(parent)) => {
                    self.log_acknowledgement(link, (child, &version), parent.alias)
                }
                _ => self.lock_and_acknowledge(link, child),
            };
        }
        self.leave_listed(link, child, parent)
    }

    /// Has a child be listed as being under the wrong row, which is `parent`.
    pub(super) fn leave_listed(&self, link: Link, child: RowId, parent: RowId) -> Result<()> {
        let own_write = self.latest().own_write(link.child, child);
        let own_version = own_write.map(|it| it.version()).transpose()?;
        let mut state = self.state.lock();
        state.keeps_notes = true;
        state.renumbered.left_listed.insert((child, parent));
        drop(state);
        let mut key_cells = link
            .key
            .columns
            .iter()
            .map(|it| link.child.columns[*it].storage.cell);
        match own_version {
            Some(version) if key_cells.any(|cell| version.change(cell).is_some()) => {
                self.log_acknowledgement(link, (child, &version), NO_PARENT)
            }
            _ => Ok(()),
        }
    }

    /// Whether a child is listed as being under the wrong row, which is `parent`, and has not been given that row since.
    pub(super) fn is_listed_under(&self, link: Link, child: RowId, parent: RowId) -> Result<bool> {
        if !self.has_renumbered_rows(link.parent.oid)? {
            return Ok(false);
        }
        let pair = (child, parent);
        if self.state.lock().renumbered.left_listed.contains(&pair) {
            return Ok(true);
        }
        let latest = self.latest();
        if let Some(write) = latest.own_write(link.child, child) {
            let columns = link.key.columns.iter().map(|it| &link.child.columns[*it]);
            let cells = columns.map(|column| column.storage.cell);
            let mut cells = cells.chain([link.child_key().acknowledgement_cell()]);
            let version = write.version()?;
            if cells.any(|cell| version.change(cell).is_some()) {
                return Ok(false);
            }
        }
        let committed = Snapshot::committed(latest.stored.clone(), &self.reader.interrupt, None);
        let Some(earlier) = same_link(&committed, link) else {
            return Ok(false);
        };
        let Some(key) = key_of(&committed, earlier, child)? else {
            return Ok(false);
        };
        Ok(committed.parents(&earlier, &key)?.contains(&parent)
            && committed.parentage(&earlier, child, &key)? == Parentage::Wrong)
    }

    /// Whether a child was listed, and has come to be under `parent` only by more renumbering.
    fn stays_listed(
        &self,
        latest: &Snapshot,
        link: Link,
        child: RowId,
        parent: RowId,
    ) -> Result<bool> {
        if self
            .state
            .lock()
            .renumbered
            .left_listed
            .contains(&(child, parent))
        {
            return Ok(true);
        }
        if self.has_late_key(latest, link, child)? {
            return Ok(true);
        }
        let committed = Snapshot::committed(latest.stored.clone(), &self.reader.interrupt, None);
        let Some(earlier) = same_link(&committed, link) else {
            return self.came_while_dropped(latest, &committed, link, child, parent);
        };
        // A cascade from the wrong parent does not make it the right one.
        if let Some((former, parentage)) = parent_of(&committed, earlier, child)? {
            let is_listed =
                parentage == Parentage::Wrong || is_behind_fence(&committed, earlier, child)?;
            return Ok(former == parent && is_listed);
        }
        // Nor is an orphan of one renumbering repaired by the next. It is if its key is changed, or if a
        // row is inserted for it.
        let key = key_of(latest, link, child)?.unwrap_or_default();
        if key_of(&committed, earlier, child)?.as_ref() != Some(&key)
            || committed.version(earlier.parent, parent)?.is_none()
            || latest.parentage(&link, child, &key)? != Parentage::Wrong
        {
            return Ok(false);
        }
        let referenced = link.referenced_key();
        match latest.row(link.parent, parent, &referenced.positions)? {
            Some(values) => self.may_be_given_up(link.parent, &referenced, &values),
            None => Ok(false),
        }
    }

    /// Whether a child's key arrived from a peer after the transaction first read the children, and is
    /// still as the peer wrote it. A renumbering has then missed it.
    pub(super) fn has_late_key(&self, latest: &Snapshot, link: Link, child: RowId) -> Result<bool> {
        let Some(late) = self.late_writes(link.child.oid, &latest.stored) else {
            return Ok(false);
        };
        let row = latest.version(link.child, child)?.unwrap_or_default();
        let columns = link.key.columns.iter().map(|it| &link.child.columns[*it]);
        let cells = Vec::from_iter(columns.map(|column| column.storage.cell));
        if cells.iter().any(|cell| row.change(*cell).is_some()) {
            return Ok(false);
        }
        let key = link.child.key(child);
        Ok(late.was_away(key)? || late.has_any(key, &row.seen()?, &cells)?)
    }

    /// For a foreign key that is added after a commit has dropped it: whether a child may have been written
    /// for another row than `parent`.
    ///
    /// Unless the child acknowledges it, only the node that renumbered the parent is known to have meant
    /// it, and not if the child meant another row before that node updated its key.
    fn came_while_dropped(
        &self,
        latest: &Snapshot,
        committed: &Snapshot,
        link: Link,
        child: RowId,
        parent: RowId,
    ) -> Result<bool> {
        let child_row = latest.version(link.child, child)?.unwrap_or_default();
        if let Some(Acknowledgement::Made(meant) | Acknowledgement::Carried(meant)) =
            link.child_key().acknowledged_parent(&child_row)?
            && let Some(former_keys) = latest.former_keys(&link, parent)?
            && !former_keys.answers_to(meant)
        {
            return Ok(true);
        }
        let parent_row = latest.version(link.parent, parent)?.unwrap_or_default();
        let mut writers = Vec::new();
        for (own, referenced) in link.key.columns.iter().zip(&link.key.parent_columns) {
            let column = &link.child.columns[*own];
            let referenced = &link.parent.columns[*referenced];
            let pointing = committed.catalog().columns_ever_pointing_to(referenced);
            if pointing.iter().all(|it| it.oid != column.oid) {
                return Ok(false);
            }
            writers.push(self.writer_of(latest, &child_row, column.storage.cell)?);
        }
        let renumberer = self.writer_of(latest, &parent_row, link.referenced_key().cell())?;
        let is_own = link.key.columns.iter().any(|position| {
            let cell = link.child.columns[*position].storage.cell;
            child_row.change(cell).is_some() && conversions::source_of(&child_row, cell).is_none()
        });
        Ok(!is_own
            && !writers.contains(&renumberer)
            && latest.parentage_under(&link, child, parent)? == Parentage::Wrong)
    }

    /// The node whose write a cell holds, if that is known.
    fn writer_of(
        &self,
        snapshot: &Snapshot,
        row: &RowVersion,
        cell: ColumnId,
    ) -> Result<Option<NodeId>> {
        let source = conversions::source_of(row, cell);
        if source.is_none() && row.change(cell).is_some() {
            return Ok(Some(self.database().store().node()));
        }
        let seen = row.seen()?;
        match seen.cell(source.unwrap_or(cell)) {
            Some(cell) => snapshot.stored.written_by(&seen, cell).map_err(from_store),
            None => Ok(None),
        }
    }

    /// For `siding.dismiss`: accepts the parents that renumbering has put a row under. False if there are
    /// none.
    pub(super) fn accept_parents(&self, row: RowId) -> Result<bool> {
        let catalog = self.catalog();
        let constraints = catalog.tables().flat_map(|table| &table.constraints);
        let mut has_accepted = false;
        for link in constraints.filter_map(|constraint| catalog.link(constraint)) {
            if self.has_renumbered_rows(link.parent.oid)?
                && let Some((parent, Parentage::Wrong)) = parent_of(&self.latest(), link, row)?
            {
                self.require_writable(&catalog, link.child)?;
                self.state
                    .lock()
                    .renumbered
                    .left_listed
                    .remove(&(row, parent));
                self.lock_and_acknowledge(link, row)?;
                has_accepted = true;
            }
        }
        Ok(has_accepted)
    }

    fn lock_and_acknowledge(&self, link: Link, child: RowId) -> Result<()> {
        let mode = RowLock::NoKeyUpdate;
        let (Locked::Same(row) | Locked::Changed(row)) =
            self.lock_row(&self.latest(), link.child, child, mode, Wait::Block)?
        else {
            return Ok(());
        };
        // The row may have changed during the wait.
        let latest = self.latest();
        if let Some((parent, _)) = parent_of(&latest, link, child)?
            && let Some(parent) = latest.former_keys(&link, parent)?
        {
            self.log_acknowledgement(link, (child, &row.version), parent.alias)?;
        }
        Ok(())
    }

    /// For a child that this transaction has locked or written.
    fn log_acknowledgement(
        &self,
        link: Link,
        (child, version): (RowId, &RowVersion),
        parent: Alias,
    ) -> Result<()> {
        let value = link
            .child_key()
            .acknowledgement(version, Acknowledgement::Made(parent))?;
        let mut changes = Vec::new();
        push_change(
            &mut changes,
            link.child_key().acknowledgement_cell(),
            |out| out.extend(value),
        );
        self.log(link.child, child, version.changed(&mut changes), false)?;
        Ok(())
    }
}

/// A foreign key as another snapshot has it. It may have been dropped and added again in between.
fn same_link<'a>(snapshot: &'a Snapshot, link: Link) -> Option<Link<'a>> {
    let catalog = snapshot.catalog();
    let references = catalog.references_to(link.parent.oid).iter();
    references
        .filter_map(|constraint| catalog.link(constraint))
        .find(|other| {
            other.child_key().acknowledgement_cell() == link.child_key().acknowledgement_cell()
        })
}

/// Whether a child's foreign key was written too late for a conversion of its parent's key.
fn is_behind_fence(snapshot: &Snapshot, link: Link, child: RowId) -> Result<bool> {
    let version = snapshot.version(link.child, child)?.unwrap_or_default();
    link.child_key().is_behind_fence(&version)
}

/// The key in the parent's index that a child points to, if the child exists and points to any.
pub(super) fn key_of(snapshot: &Snapshot, link: Link, child: RowId) -> Result<Option<Vec<u8>>> {
    let Some(values) = snapshot.row(link.child, child, &link.key.columns)? else {
        return Ok(None);
    };
    let mut key = Vec::new();
    Ok((link.parent_key(&values, &mut key) == Reference::Key).then_some(key))
}

/// The first row that has the key which a child points to, and how the child stands with all that do.
fn parent_of(snapshot: &Snapshot, link: Link, child: RowId) -> Result<Option<(RowId, Parentage)>> {
    let Some(key) = key_of(snapshot, link, child)? else {
        return Ok(None);
    };
    let mut found = None;
    for parent in snapshot.rows_with_key(link.parent, link.index.oid, &key)? {
        let parent = parent?;
        let (_, best) = found.get_or_insert((parent, Parentage::Orphan));
        *best = snapshot.parentage_under(&link, child, parent)?.max(*best);
    }
    Ok(found)
}
