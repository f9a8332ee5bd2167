//! Which children a referential action reaches, when a merge has given one key to two parents.
//!
//! Two regions each make a defect 7, with readings. A depot renumbers one defect, and later deletes the
//! other. By keys alone, the first cascade could not tell whose readings to take, and the second would
//! delete them all. So an action asks which row a child was written under.
//!
//! A child that takes its scope from its parent has that row in its location. Any other child of a foreign
//! key with an action is given a cell for it, if the node has peers (`schema/parent_notes.rs`).
//!
//! The first kind gets that cell too, when several rows have its key, or a depot's upkeep takes it from a parent that lives on.
//! And a depot that adds a foreign key gives it to the children that are there, if tablets may lack their parents.
//! Its upkeep does so for those that come later, from nodes that did not know the key.
//!
//! An update of a key with no action writes the cell too. It counts only if a scope rule through that key is on its way,
//! and then says where the child belongs. A statement cannot always tell that: the parent may be yet to come, have twins, or
//! get another id. The commit then appends the 16 bytes of the row that such a rule would choose.
//!
//! Where nothing names the parent, times and authors may. If they leave it in doubt, a delete spares the
//! child, which is then listed as an orphan. A new key takes it along, and it stays in doubt.

use std::collections::BTreeSet;

use siding_members::Roster;
use siding_store::{Cell, ColumnId, Document, NodeId, RowId, ScopeSet, WriteSet};
use siding_values::Result;

use super::Transaction;
use super::rows::Change;
use crate::errors::{from_members, from_store};
use crate::read::heirs::Parent;
use crate::read::locator::{Locator, key_in};
use crate::read::snapshot::Snapshot;
use crate::read::writes::Write;
use crate::schema::catalog::identity::WITNESS_CELLS;
use crate::schema::catalog::{Catalog, Oid, ScopeRule, Table, stored};
use crate::schema::keys::{Link, Reference};
use crate::schema::layout::CellSource;
use crate::schema::parent_notes::{IN_DOUBT, NOTE_LEN, YET_TO_COME};
use crate::schema::renumbering::{self, Acknowledgement, FormerKeys, Parentage};
use crate::schema::row_version::{RowVersion, push_change};

/// The last committed write of a row's key.
#[derive(Clone, Copy)]
struct KeyWrite {
    micros: u64,
    node: Option<NodeId>,
}

impl Snapshot {
    /// For a child that is about to be put under another row: the cell that goes on naming the row that
    /// it was written under, if that lives on.
    pub(crate) fn note_of_former_parent(
        &self,
        link: &Link,
        child: RowId,
    ) -> Result<Option<(ColumnId, Vec<u8>)>> {
        if link.key.has_action()
            && let Some(former) = self.written_under(link, child)?
            && self.version(link.parent, former)?.is_some()
            && let Some(version) = self.version(link.child, child)?
        {
            return Ok(Some((link.parent_cell(), link.note_of(&version, former)?)));
        }
        Ok(None)
    }

    fn key_write(&self, table: &Table, row: RowId, columns: &[usize]) -> Result<Option<KeyWrite>> {
        let document = self.stored.document(table.key(row)).map_err(from_store)?;
        let cells = columns.iter().map(|it| table.columns[*it].storage.cell);
        let cells = cells.filter_map(|it| document.cell(it));
        let Some(last) = cells.max_by_key(|cell| cell.version) else {
            return Ok(None);
        };
        Ok(Some(KeyWrite {
            micros: last.version.time.micros,
            node: self
                .stored
                .written_by(&document, last)
                .map_err(from_store)?,
        }))
    }

    /// The same for a child of a key that several rows had before the transaction.
    ///
    /// A child with no note, such as one from before the node had peers, was not written under a row that
    /// got the key after it. That may leave only the first to have the key. One that is older than its
    /// foreign key is otherwise taken for the child of the row that its own node wrote.
    pub(super) fn twin_of_child(
        &self,
        link: &Link,
        key: &[u8],
        child: RowId,
    ) -> Result<Option<RowId>> {
        if let Some(meant) = self.written_under(link, child)? {
            return Ok(Some(meant));
        }
        let Some(written) = self.key_write(link.child, child, &link.key.columns)? else {
            return Ok(None);
        };
        let committed = Snapshot::committed(self.stored.clone(), &self.reader.interrupt, None);
        let mut twins = Vec::new();
        for twin in committed.parents(link, key)? {
            let write = self.key_write(link.parent, twin, &link.key.parent_columns)?;
            twins.push((
                write.map(|it| it.micros),
                twin,
                write.and_then(|it| it.node),
            ));
        }
        twins.sort_unstable_by_key(|(micros, twin, _)| (*micros, *twin));
        if let [(_, first, _), (Some(second), ..), ..] = twins[..]
            && written.micros < second
        {
            return Ok(Some(first));
        }

        let constraint = self.catalog().objects.get(link.constraint.oid);
        if constraint.is_none_or(|it| it.created_at() < written.micros) {
            return Ok(None);
        }
        twins.retain(|(.., node)| node.is_some() && *node == written.node);
        match twins[..] {
            [(_, only, _)] => Ok(Some(only)),
            _ => Ok(None),
        }
    }

    /// For a committed child that names no parent: a row that has given up its key, and that it may
    /// have been written under. `holders` are the rows that have the key now.
    fn renumbered_candidate(
        &self,
        link: &Link,
        child: RowId,
        holders: &[RowId],
    ) -> Result<Option<RowId>> {
        let referenced = link.referenced_key();
        let Some(holder) = holders.first() else {
            return Ok(None);
        };
        let values = self.row(link.parent, *holder, &referenced.positions)?;
        let Some(hash) = values.and_then(|values| referenced.hash(&values)) else {
            return Ok(None);
        };
        for row in renumbering::former_holders(&self.stored, link.parent.oid, hash)? {
            let document = self.stored.document(link.parent.key(row));
            let document = document.map_err(from_store)?;
            if !holders.contains(&row)
                && let Some(insert) = document.cell(ColumnId::LOCATION)
                && let Some(written) = self.key_write(link.child, child, &link.key.columns)?
                && insert.version.time.micros <= written.micros
            {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    /// The id of a row that has given up the key of `holders`, and may have been inserted anew since it was `noted`.
    fn present_id(&self, link: &Link, noted: RowId, holders: &[RowId]) -> Result<RowId> {
        let referenced = link.referenced_key();
        if let Some(holder) = holders.first()
            && let Some(values) = self.row(link.parent, *holder, &referenced.positions)?
            && let Some(hash) = referenced.hash(&values)
        {
            let rows = renumbering::former_holders(&self.stored, link.parent.oid, hash)?;
            return Ok(rows
                .into_iter()
                .find(|it| it.is_same_row(noted))
                .unwrap_or(noted));
        }
        Ok(noted)
    }

    /// Whether a child that takes its scope from `parent` may have been written in sight of a twin, by a release before 0.4.0.
    /// Those left no note of that, and no row says which release wrote it. So this goes by the foreign key's.
    fn may_lack_note_of_doubt(&self, link: &Link, child: RowId, parent: RowId) -> Result<bool> {
        if !link.decides_scope() {
            return Ok(false);
        }
        let Some(written) = self.key_write(link.child, child, &link.key.columns)? else {
            return Ok(false);
        };
        for twin in self.former_twins(link, parent)? {
            let document = self
                .stored
                .document(link.parent.key(twin))
                .map_err(from_store)?;
            let insert = document.cell(ColumnId::LOCATION);
            if insert.is_some_and(|it| it.version.time.micros <= written.micros) {
                return self.was_created_before_links(link.constraint.oid);
            }
        }
        Ok(false)
    }

    fn has_former_twin(&self, link: &Link, parent: RowId) -> Result<bool> {
        Ok(!self.former_twins(link, parent)?.is_empty())
    }

    /// The living rows that had, before the transaction, one of the keys that `parent` had by then.
    fn former_twins(&self, link: &Link, parent: RowId) -> Result<Vec<RowId>> {
        let committed = Snapshot::committed(self.stored.clone(), &self.reader.interrupt, None);
        let referenced = link.referenced_key();
        let Some(values) = committed.row(link.parent, parent, &referenced.positions)? else {
            return Ok(Vec::new());
        };
        let Some(current) = referenced.hash(&values) else {
            return Ok(Vec::new());
        };
        let mut twins = committed.parents(link, &link.key_of(&link.referenced(&values)))?;
        let (former_keys, table) = (committed.former_keys(link, parent)?, link.parent.oid);
        for hash in former_keys
            .iter()
            .flat_map(FormerKeys::all)
            .chain([current])
        {
            twins.extend(renumbering::former_holders(&self.stored, table, hash)?);
        }
        let mut living = Vec::new();
        for twin in twins {
            if twin != parent && self.version(link.parent, twin)?.is_some() {
                living.push(twin);
            }
        }
        Ok(living)
    }

    /// Whether a change of type has given a child another `key` than its `noted` parent, which writes neither of them.
    /// That is certain only if no update has changed the parent's key, and if the child did not come too late for the migration.
    fn is_parted_by_conversion(
        &self,
        link: &Link,
        child: RowId,
        noted: RowId,
        key: &[u8],
    ) -> Result<bool> {
        let is_retyped =
            |table: &Table, key: &[usize]| key.iter().any(|it| table.columns[*it].storage.retyped);
        if !is_retyped(link.child, &link.key.columns)
            && !is_retyped(link.parent, &link.key.parent_columns)
        {
            return Ok(false);
        }
        let Some(parent) = self.row(link.parent, noted, &link.key.parent_columns)? else {
            return Ok(false);
        };
        // A key that could not be converted reads as NULL.
        let has_key = link
            .key
            .parent_columns
            .iter()
            .all(|it| !parent[*it].is_null());
        let version = self.version(link.child, child)?.unwrap_or_default();
        Ok(has_key
            && link.key_of(&link.referenced(&parent)) != key
            && self.former_keys(link, noted)?.is_none()
            && !link.child_key().is_behind_fence(&version)?)
    }

    /// Whether a child pointed to the row `parent` in this snapshot, by a foreign key on the columns of the later `link`.
    fn had_key_of(&self, link: &Link, child: RowId, parent: RowId) -> Result<bool> {
        let (catalog, mut key) = (self.catalog(), Vec::new());
        let constraints = catalog.references_to(link.parent.oid).iter();
        let mut links = constraints.filter_map(|it| catalog.link(it));
        if let Some(link) = links
            .find(|it| it.child.oid == link.child.oid && it.parent_cell() == link.parent_cell())
            && let Some(row) = self.row(link.child, child, &link.key.columns)?
            && link.parent_key(&row, &mut key) == Reference::Key
        {
            return Ok(self
                .parents(&link, &key)?
                .iter()
                .any(|it| it.is_same_row(parent)));
        }
        Ok(false)
    }

    /// Whether a child says that it means this renumbered row, whichever others have had its key before.
    fn acknowledges(&self, link: &Link, child: &RowVersion, parent: RowId) -> Result<bool> {
        Ok(match link.child_key().acknowledged_parent(child)? {
            Some(Acknowledgement::Made(meant)) => self
                .former_keys(link, parent)?
                .is_some_and(|it| it.alias == meant),
            // Its key was set while the foreign key was dropped, and may be meant for any row.
            Some(Acknowledgement::Carried(_)) => true,
            None => false,
        })
    }

    /// What a child that names no parent should name. `holders` are the rows with its `key` that it
    /// may have been written under. There is at least one.
    fn unnoted_parent(
        &self,
        link: &Link,
        (child, key): (RowId, &[u8]),
        holders: &[RowId],
        has_renumbered: bool,
    ) -> Result<RowId> {
        if let [only] = holders
            && has_renumbered
        {
            let version = self.version(link.child, child)?.unwrap_or_default();
            if link.note_in(&version)? == Some(IN_DOUBT) {
                if self.has_former_twin(link, *only)? {
                    return Ok(IN_DOUBT);
                }
            } else if self.acknowledges(link, &version, *only)? {
                return Ok(*only);
            }
        }
        if has_renumbered && self.renumbered_candidate(link, child, holders)?.is_some() {
            return Ok(IN_DOUBT);
        }
        if let [only] = holders {
            return Ok(*only);
        }
        let twin = self.twin_of_child(link, key, child)?;
        Ok(twin.filter(|it| holders.contains(it)).unwrap_or(IN_DOUBT))
    }

    /// For a depot's upkeep: the change that names the parent of a merged child with this `key`.
    pub(crate) fn note_for_merged_child(
        &self,
        link: &Link,
        key: &[u8],
        (child, document): (RowId, &Document),
    ) -> Result<Option<Document>> {
        let has_renumbered = renumbering::has_entry(&self.stored, link.parent.oid, None)?;
        let (holders, note) = (self.parents(link, key)?, link.note_in(document)?);
        let written = self.key_write(link.child, child, &link.key.columns)?;
        let writer = written.and_then(|it| it.node);
        // Tablets need no note then. This spares all that a node wrote before it had peers.
        if let [only] = holders[..]
            && self.is_writers_own_parent(link, only, writer, note)?
        {
            return Ok(None);
        }

        // No other row counts, or a tablet could learn other scopes' keys by writing children of them.
        let Some(held) = self.scopes_ever_held(writer)? else {
            return Ok(None);
        };
        let mut seen = Vec::new();
        for holder in holders {
            let row = self.stored.document(link.parent.key(holder));
            let row = row.map_err(from_store)?;
            if row.cells().iter().any(|cell| held.contains(cell.scope)) {
                seen.push(holder);
            }
        }
        if seen.is_empty() {
            return Ok(None);
        }
        let parent = self.unnoted_parent(link, (child, key), &seen, has_renumbered)?;
        if note == Some(parent) {
            return Ok(None);
        }
        link.late_note(document, parent).map(Some)
    }

    fn scopes_ever_held(&self, node: Option<NodeId>) -> Result<Option<ScopeSet>> {
        let Some(node) = node else {
            return Ok(None);
        };
        let member = Roster::new(&self.stored).member(node);
        Ok(member.map_err(from_members)?.map(|it| it.ever_held))
    }

    /// Whether a child that names no parent is known to be that of `holder`, since its `writer` wrote both
    /// and would have noted a twin. A depot that has added the foreign key would have, unless it had no peers.
    fn is_writers_own_parent(
        &self,
        link: &Link,
        holder: RowId,
        writer: Option<NodeId>,
        note: Option<RowId>,
    ) -> Result<bool> {
        let keyed = self.key_write(link.parent, holder, &link.key.parent_columns)?;
        if keyed.and_then(|it| it.node) != writer {
            return Ok(false);
        }
        if let Some(note) = note {
            return Ok(note == YET_TO_COME);
        }
        let definition = self.stored.document(stored::key(link.constraint.oid));
        let definition = definition.map_err(from_store)?;
        let Some(creation) = definition.cell(stored::KIND) else {
            return Ok(false);
        };
        let creator = self.stored.written_by(&definition, creation);
        Ok(creator.map_err(from_store)? == writer
            && self.scopes_ever_held(writer)? == Some(ScopeSet::Everything))
    }

    /// Whether a committed child that names no parent may have been written under a row that this
    /// tablet cannot see, and not under one of `holders`. That is so if another node wrote it before
    /// they got their key, or if that node has had a scope which this one lacks.
    fn may_have_unseen_parent(
        &self,
        link: &Link,
        child: RowId,
        holders: &[RowId],
        this_node: NodeId,
    ) -> Result<bool> {
        let written = self.key_write(link.child, child, &link.key.columns)?;
        let Some(written) = written.filter(|it| it.node != Some(this_node)) else {
            return Ok(false);
        };
        let note = link.note_in(&self.version(link.child, child)?.unwrap_or_default())?;
        let mut is_older = true;
        for &holder in holders {
            let keyed = self.key_write(link.parent, holder, &link.key.parent_columns)?;
            if keyed.is_none() || self.is_writers_own_parent(link, holder, written.node, note)? {
                return Ok(false);
            }
            // One node may well load children before their parents.
            is_older &=
                keyed.is_some_and(|it| written.micros < it.micros && it.node != written.node);
        }
        let shown = self.stored.shown_scopes();
        let theirs = self.scopes_ever_held(written.node)?;
        let has_had_other_scope = theirs.is_none_or(|theirs| theirs.union(&shown) != shown);
        Ok(!holders.is_empty() && (is_older || has_had_other_scope))
    }
}

/// Adds to each note of an update the row that a scope rule through its key would put the child under, unless it names that already.
pub(super) fn complete_notes(
    (catalog, latest): (&Catalog, &Snapshot),
    locator: &mut Locator,
    table: &Table,
    write: &Write,
    version: &mut RowVersion,
) -> Result<()> {
    let is_note = |(cell, _): (ColumnId, &[u8])| WITNESS_CELLS.contains(&cell.0);
    if write.deleted || version.base.is_none() || !version.changes().any(is_note) {
        return Ok(());
    }
    let mut changes = Vec::new();
    for link in table.constraints.iter().filter_map(|it| catalog.link(it)) {
        let note = version.change(link.parent_cell());
        let Some((note, noted)) = note.zip(link.note_in(version)?) else {
            continue;
        };
        let own = latest.own_write(link.parent, noted);
        let is_outdated = own.is_some_and(|it| it.deleted || it.is_of_new_row());
        if !link.decides_scope()
            && (is_outdated || [IN_DOUBT, YET_TO_COME].contains(&noted))
            && let Some(key) = key_in(&link, write.row, version)?
            && let parents = latest.parents(&link, &key)?
            && !parents.is_empty()
            && let Parent::Row(row) = latest.choose_parent(&link, &parents)?
            && let Some(chosen) = locator.under(link.parent, row)?.parent
            && chosen.row != noted
        {
            let note = [&note[..NOTE_LEN], &chosen.row.0.to_be_bytes()].concat();
            push_change(&mut changes, link.parent_cell(), |out| out.extend(note));
        }
    }
    if !changes.is_empty() {
        *version = version.changed(&mut changes);
    }
    Ok(())
}

/// Whether nothing has happened to a row but that a new foreign key has
/// [named its parent](Transaction::note_parents_of_stored_rows). That is no update.
pub(super) fn differs_only_by_notes(earlier: &Document, later: &Document) -> bool {
    let is_write = |cell: &&Cell| {
        let is_note =
            cell.erased && !cell.value.is_empty() && WITNESS_CELLS.contains(&cell.column.0);
        !is_note
    };
    let earlier_writes = earlier.all_cells().filter(is_write);
    earlier_writes.eq(later.all_cells().filter(is_write))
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
            if (!link.key.has_action() && change.old.is_none())
                || table.is_temporary()
                || !link.child.extends(table)
                || !change.touches(&link.key.columns)
            {
                continue;
            }
            let has_key = link.parent_key(new, &mut key) == Reference::Key;
            let parent = match has_key && self.has_peers() {
                true => self.parent_to_note(&link, change.row, &key)?,
                false => None,
            };
            if let Some(parent) = parent {
                let note = link.note_of(&version, parent)?;
                push_change(&mut changes, link.parent_cell(), |out| out.extend(note));
            } else if link.decides_scope()
                && change.old.is_some()
                && version.cell_value(link.parent_cell())?.is_some()
            {
                // Its new location names its parent, so what was noted before must not count again.
                push_change(&mut changes, link.parent_cell(), |_| {});
            }
        }
        if changes.is_empty() {
            return Ok(version);
        }
        Ok(version.changed(&mut changes))
    }

    /// What a child that is given this `key` must name. `None` if its location says enough.
    fn parent_to_note(&self, link: &Link, child: RowId, key: &[u8]) -> Result<Option<RowId>> {
        let mut state = self.state.lock();
        if state
            .following_in_doubt
            .remove(&(link.constraint.oid, child))
        {
            return Ok(Some(IN_DOUBT));
        }
        // A location is remembered only for a key that one row has, so an ordinary insert needs no look-up.
        let has_one_parent = matches!(state.parents.get(key), Some(Some(_)));
        drop(state);
        if link.decides_scope() && (has_one_parent || !link.key.has_action()) {
            return Ok(None);
        }
        Ok(match self.latest().parents(link, key)?[..] {
            [] | [_] if link.decides_scope() => None,
            [] => Some(YET_TO_COME),
            [only] => Some(only),
            _ => Some(IN_DOUBT),
        })
    }

    /// The foreign keys whose actions a tablet cannot follow by keys alone, and that this transaction has
    /// added, or whose parents or children it has `rescoped`. Also those whose keys it has converted.
    pub(super) fn new_links_to_scoped_parents<'a>(
        &self,
        catalog: &'a Catalog,
        rescoped: &[Oid],
    ) -> Vec<Link<'a>> {
        let defined: BTreeSet<Oid> = {
            let state = self.state.lock();
            state.definitions.iter().map(|(_, oid, _)| *oid).collect()
        };
        if defined.is_empty() || !self.has_peers() || !self.holds_everything() {
            return Vec::new();
        }
        let earlier = self.stored_catalog();
        let is_new = |oid| defined.contains(&oid) && earlier.objects.get(oid).is_none();
        let is_rescoped =
            |it: &Link| rescoped.contains(&it.parent.oid) || rescoped.contains(&it.child.oid);
        let constraints = catalog.tables().flat_map(|table| &table.constraints);
        constraints
            .filter_map(|it| catalog.link(it))
            .filter(|it| {
                it.needs_notes() && (is_new(it.constraint.oid) || is_rescoped(it))
                    || it.is_converted_since(&earlier)
            })
            .collect()
    }

    /// Calls `visit` with each child that names no parent, or one from which the transaction has parted it, and with what it should name.
    fn for_each_missing_note(
        &self,
        latest: &Snapshot,
        link: &Link,
        mut visit: impl FnMut(RowId, RowVersion, RowId) -> Result<()>,
    ) -> Result<()> {
        let has_renumbered = self.has_renumbered_rows(link.parent.oid)?;
        let committed = Snapshot::committed(latest.stored.clone(), &self.reader.interrupt, None);
        let is_converted = link.is_converted_since(committed.catalog());
        let mut scan = latest.scan(link.child, &link.key.columns)?;
        let (mut row, mut key) = (link.child.empty_row(), Vec::new());
        while let Some(child) = scan.next(&mut row)? {
            let version = latest.version(link.child, child)?.unwrap_or_default();
            let noted = link.noted_parent(&version)?;
            let may_lack_note = match noted {
                Some(_) => is_converted && !link.child_key().is_behind_fence(&version)?,
                None => link.needs_notes(),
            };
            if !may_lack_note || link.parent_key(&row, &mut key) != Reference::Key {
                continue;
            }
            let holders = latest.parents(link, &key)?;
            if let Some(noted) = noted
                && (holders.iter().any(|it| it.is_same_row(noted))
                    || !committed.had_key_of(link, child, noted)?)
            {
                continue;
            }
            if !holders.is_empty() {
                let parent =
                    latest.unnoted_parent(link, (child, &key), &holders, has_renumbered)?;
                visit(child, version, parent)?;
            }
        }
        Ok(())
    }

    /// Names the parents of a new foreign key's children, in those that the transaction has written.
    pub(super) fn note_parents_of_written_rows(&self, link: &Link) -> Result<()> {
        let (latest, mut noted) = (self.latest(), Vec::new());
        if !latest.writes.contains_key(&link.child.oid) {
            return Ok(());
        }
        self.for_each_missing_note(&latest, link, |child, version, parent| {
            if version.changes.is_some() {
                let (note, mut changes) = (link.note_of(&version, parent)?, Vec::new());
                push_change(&mut changes, link.parent_cell(), |out| out.extend(note));
                noted.push((child, version.changed(&mut changes)));
            }
            Ok(())
        })?;
        for (child, version) in noted {
            self.log(link.child, child, version, false)?;
        }
        Ok(())
    }

    /// The same for all others, straight into the draft.
    pub(super) fn note_parents_of_stored_rows(
        &self,
        latest: &Snapshot,
        link: &Link,
        draft: &mut WriteSet,
    ) -> Result<()> {
        self.for_each_missing_note(latest, link, |child, version, parent| {
            let change = link.late_note(&version.seen()?, parent)?;
            draft
                .adopt(link.child.key(child), change)
                .map_err(from_store)
        })
    }

    pub(super) fn has_peers(&self) -> bool {
        let look = || Roster::new(&self.database().store().snapshot()).is_larger_than(1);
        *self.state.lock().has_peers.get_or_insert_with(look)
    }

    /// Whether a child was written in sight of twins, and may be that of another than `actor` which lives on.
    pub(super) fn is_in_doubt(&self, link: Link, child: RowId, actor: RowId) -> Result<bool> {
        if !self.has_renumbered_rows(link.parent.oid)? {
            return Ok(false);
        }
        let latest = self.latest();
        let version = latest.version(link.child, child)?.unwrap_or_default();
        match link.note_in(&version)? {
            Some(IN_DOUBT) => {}
            Some(_) => return Ok(false),
            None => return latest.may_lack_note_of_doubt(&link, child, actor),
        }
        // It has followed a new key, and the other twin may be in a scope that this node lacks.
        let sees_all_parents = link.parent.scope == ScopeRule::Global || self.holds_everything();
        if !sees_all_parents && link.child_key().acknowledged_parent(&version)?.is_some() {
            return Ok(true);
        }
        latest.has_former_twin(&link, actor)
    }

    /// Whether the action of `actor` must leave a child to one of its `twins`, from which this same
    /// transaction has taken the key too. In doubt a new key takes the child along, and a delete spares it.
    pub(super) fn is_left_to_twin(
        &self,
        link: Link,
        key: &[u8],
        child: RowId,
        (actor, twins): (RowId, &[RowId]),
    ) -> Result<bool> {
        let latest = self.latest();
        let mut others = Vec::new();
        for &twin in twins {
            if twin != actor && latest.version(link.parent, twin)?.is_some() {
                others.push(twin);
            }
        }
        if others.is_empty() || !twins.contains(&actor) {
            return Ok(false);
        }
        let is_left = match latest.twin_of_child(&link, key, child)? {
            Some(meant) => others.iter().any(|twin| twin.is_same_row(meant)),
            None => latest.version(link.parent, actor)?.is_none(),
        };
        if is_left {
            let mut state = self.state.lock();
            state.keeps_notes = true;
            state.left_to_twins.insert((link.constraint.oid, child));
        }
        Ok(is_left)
    }

    /// Whether a child of `key` was written under a row that lives on, and that this transaction has not
    /// taken the key from: a twin that was renumbered earlier, or one in a scope that this node lacks.
    pub(super) fn is_anothers_child(&self, link: Link, key: &[u8], child: RowId) -> Result<bool> {
        let latest = self.latest();
        let is_deleted = |row: &RowId| {
            latest
                .own_write(link.parent, *row)
                .is_some_and(|it| it.deleted)
        };
        let noted = latest.written_under(&link, child)?;
        let has_lost_key = match noted {
            Some(row) => is_deleted(&row) || latest.has_written_key(&link, row)?,
            None => false,
        };
        let may_be_noted = link.key.has_action() && !link.decides_scope();
        if noted.is_none() && !(may_be_noted && self.has_peers())
            || has_lost_key
            || latest.own_write(link.child, child).is_some()
        {
            return Ok(false);
        }
        // A statement that gives a row a key gives it the children too.
        let version = latest.version(link.child, child)?.unwrap_or_default();
        if link.child_key().acknowledged_parent(&version)?.is_some() {
            return Ok(false);
        }
        let committed = Snapshot::committed(latest.stored.clone(), &self.reader.interrupt, None);
        let holders = committed.parents(&link, key)?;
        let sees_all_parents = link.parent.scope == ScopeRule::Global || self.holds_everything();
        let meant = match noted {
            // In doubt a new key takes the child along, and a delete spares it.
            None if holders.iter().any(is_deleted)
                && self.has_renumbered_rows(link.parent.oid)? =>
            {
                committed.renumbered_candidate(&link, child, &holders)?
            }
            _ => noted,
        };
        let Some(meant) = meant else {
            let this_node = self.database().store().node();
            return Ok(!sees_all_parents
                && committed.may_have_unseen_parent(&link, child, &holders, this_node)?);
        };
        if (is_deleted(&meant) || latest.has_written_key(&link, meant)?)
            || holders.iter().any(|it| it.is_same_row(meant))
            || latest.is_parted_by_conversion(&link, child, meant, key)?
        {
            return Ok(false);
        }

        // One that a renumbering has put under the wrong row goes along with the next, and stays listed.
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
        let meant_row = document(committed.present_id(&link, meant, &holders)?)?;
        if !meant_row.is_empty() || sees_all_parents {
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
