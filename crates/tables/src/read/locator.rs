//! Which scope a row belongs in, by its rule (`schema/scopes.rs`) and its parents.
//! The store does the moving, and makes children follow their parents.

use std::sync::Arc;

use foldhash::HashMap;
use siding_store::{ColumnId, Document, Location, RowId, RowKey, ScopeId};
use siding_values::{Error, Result, SqlState, error};

use super::heirs::{Parent, is_under_nobody};
use super::periods::Placing;
use super::snapshot::Snapshot;
use crate::derive::closing;
use crate::errors::{concurrent, from_store, schema_moved};
use crate::schema::catalog::{Catalog, Oid, ScopeRule, Table};
use crate::schema::keys::{Link, Reference};
use crate::schema::layout::{CellSource, Decoder};
use crate::schema::retention;
use crate::schema::row_version::RowVersion;
use crate::schema::scopes::{self, DEPTH_MAX, depots_location, held_location, parent_gone};

/// For a child that any scope would be the wrong one for.
fn ambiguous_parent(link: &Link) -> Error {
    let error = error!(
        INSUFFICIENT_PRIVILEGE,
        "permission denied for table {}: rows of table {} in different scopes have the key of its scope parent",
        link.child.name,
        link.parent.name
    );
    error.with_hint("Renumber or delete one of those rows, which siding.conflicts lists.")
}

/// The key that a child points to.
pub(crate) fn key_in(link: &Link, id: RowId, child: &impl CellSource) -> Result<Option<Vec<u8>>> {
    let values = Decoder::new(link.child, &link.key.columns).row(id, child)?;
    let mut key = Vec::new();
    Ok((link.parent_key(&values, &mut key) == Reference::Key).then_some(key))
}

/// Finds the locations of the rows of one commit.
pub(crate) struct Locator<'a> {
    catalog: &'a Catalog,
    snapshot: &'a Snapshot,
    /// What the transaction's statements found. It may be out of date, so it is never forgotten: a
    /// new row's id depends on its location, which must come out the same each time.
    remembered: KnownParents,
    known: KnownParents,
    /// The tables whose rule, or an ancestor's, the commit changes. Where their rows have been says nothing.
    pub rescoped: Vec<Oid>,
    /// The tables whose [closed](closing) rows no other node writes any more. All others stay where they are.
    pub leaving: Vec<Oid>,
    /// Whether the node has never had a peer, so that no other knows those tables' rows by their ids.
    pub is_alone: bool,
    /// Where a dump had the restored rows whose keys do not say where they belong.
    pub dumped: HashMap<RowKey, Location>,
    pub placing: Placing,
    has_many_rows: HashMap<Oid, bool>,
    decoder: Option<Decoder>,
    depth: usize,
}

impl<'a> Locator<'a> {
    pub fn new(catalog: &'a Catalog, snapshot: &'a Snapshot, mut remembered: KnownParents) -> Self {
        // A new parent that has a parent or a period itself may have been given another id since.
        remembered.retain(|_, location| {
            let table = location.and_then(|it| catalog.table(it.parent?.table.0));
            table.is_none_or(|it| {
                (scopes::keys(it).next().is_none() && it.retention.is_none())
                    || !snapshot.writes.contains_key(&it.oid)
            })
        });
        Self {
            catalog,
            snapshot,
            remembered,
            known: KnownParents::default(),
            rescoped: Vec::new(),
            leaving: Vec::new(),
            is_alone: false,
            dumped: HashMap::default(),
            placing: Placing::Write,
            has_many_rows: HashMap::default(),
            decoder: None,
            depth: 0,
        }
    }

    /// Where a version of a row belongs. `seen` is the document that it is based on.
    pub fn locate(
        &mut self,
        table: &Arc<Table>,
        id: RowId,
        version: &RowVersion,
        seen: &Document,
    ) -> Result<Location> {
        let is_repointed = version.change(ColumnId::LOCATION).is_some();
        if self.rescoped.contains(&table.oid) || closing::is_closed(self.catalog, table, seen) {
            return self.locate_afresh(table, id, version, seen, is_repointed);
        }
        let wanted = self.as_written(table, id, version, seen)?;
        // 0.4.0 let a scope parent become local, and a fork still can.
        if wanted.scope == ScopeId::LOCAL && !table.is_local() && !seen.is_local() {
            let error = error!(
                INVALID_FOREIGN_KEY,
                "table \"{}\" takes its scope from a row that never leaves this node", table.name
            );
            return Err(error.with_hint("Give it another scope rule, or make it local."));
        }
        // The statement found its new parent on every node.
        if wanted.scope != ScopeId::GLOBAL
            && closing::is_global_despite_rule(self.catalog, table, seen)
        {
            return Err(concurrent("move of a row to its scope"));
        }
        let location = self.if_allowed(table, seen, wanted)?;
        match table.retention_rule() {
            Some((_, time))
                if is_repointed || version.change(table.columns[time].storage.cell).is_some() =>
            {
                let wanted = self.in_period(table, (id, version), seen, location)?;
                self.unless_it_can_wait(seen, wanted)
            }
            _ => Ok(location),
        }
    }

    /// `wanted`, unless the row is only due later than its period, and that is open. The head office moves it before it closes that. So
    /// a row moves once for each `keep`, however often its time is set.
    pub fn unless_it_can_wait(&self, seen: &Document, wanted: Location) -> Result<Location> {
        let (periods, stored) = (&self.snapshot.reader.periods, &self.snapshot.stored);
        if let Some(present) = seen.location()
            && present.parent == wanted.parent
            && present.scope.region() == wanted.scope.region()
            && present.scope.week() < wanted.scope.week()
            && periods.is_period(stored, present.scope)?
            && periods.is_period(stored, wanted.scope)?
            && !periods.is_closed(stored, present.scope)?
        {
            return Ok(present);
        }
        Ok(wanted)
    }

    /// Takes a row that its scope rule puts at `location` to the period for its time.
    pub fn in_period(
        &mut self,
        table: &Arc<Table>,
        (id, row): (RowId, &impl CellSource),
        seen: &Document,
        location: Location,
    ) -> Result<Location> {
        let rule = table.retention_rule();
        let Some((rule, position)) = rule.filter(|_| location.scope.region_key().is_some()) else {
            return Ok(location);
        };
        let (periods, stored) = (&self.snapshot.reader.periods, &self.snapshot.stored);
        // An earlier row waits in its region. But only a parent that has lived there can take it to another (`scope_under`).
        if let Some(Location {
            scope: region,
            parent,
        }) = seen.location()
            && region.region() == location.scope.region()
            && !self.is_alone
            && !periods.is_period(stored, region)?
            && (parent == location.parent || region == location.scope)
            && *(self.has_many_rows.entry(table.oid))
                .or_insert_with(|| retention::has_many_rows(self.catalog, stored, table))
        {
            return Ok(Location {
                scope: region,
                ..location
            });
        }
        if let Some(due) = rule.due(&Decoder::new(table, &[position]).row(id, row)?[position])
            && let Some(scope) =
                periods.choose(stored, (location.scope, due), seen.scope(), self.placing)?
        {
            return Ok(Location { scope, ..location });
        }
        // Its time has become one that has no period, so it must not leave with the one that it is in.
        if seen.location() == Some(location) && periods.is_period(stored, location.scope)? {
            return Ok(self.by_rule(table, id, row, seen)?.unwrap_or(location));
        }
        Ok(location)
    }

    /// The same for a row that is closed, or whose table's rule the commit changes. `is_repointed` says whether the
    /// transaction has written a column that decides its scope.
    pub fn locate_afresh(
        &mut self,
        table: &Arc<Table>,
        id: RowId,
        row: &impl CellSource,
        seen: &Document,
        is_repointed: bool,
    ) -> Result<Location> {
        let location = self.region_afresh(table, id, row, seen, is_repointed)?;
        self.in_period(table, (id, row), seen, location)
    }

    fn region_afresh(
        &mut self,
        table: &Arc<Table>,
        id: RowId,
        row: &impl CellSource,
        seen: &Document,
        is_repointed: bool,
    ) -> Result<Location> {
        let stored = seen.location().unwrap_or(Location::GLOBAL);
        if closing::is_global_despite_rule(self.catalog, table, seen) {
            if let Some(destination) = self.destination(table, id, row, seen)? {
                return Ok(destination);
            }
            let is_to_be_closed = !closing::is_closed(self.catalog, table, seen)
                && self.by_rule(table, id, row, seen)?.is_some();
            return Ok(if is_to_be_closed {
                Location::GLOBAL
            } else {
                stored
            });
        }
        let mut wanted = None;
        if !is_repointed {
            wanted = self.as_it_was(table, id, row, stored)?;
        }
        if wanted.is_none() {
            wanted = self.by_rule(table, id, row, seen)?;
        }
        let mut wanted = wanted.unwrap_or(stored);
        // An orphan goes where any parent would have taken it.
        if let Some(scope) =
            scopes::only_scope(self.catalog, table).filter(|it| *it != wanted.scope)
            && let Some(link) = scopes::keys(table).find_map(|key| self.catalog.link(key))
        {
            wanted = link.under_nobody(scope);
        }
        self.if_allowed(table, seen, wanted)
    }

    fn if_allowed(&mut self, table: &Table, seen: &Document, wanted: Location) -> Result<Location> {
        let Some(stored) = seen.location().filter(|it| *it != wanted) else {
            return Ok(wanted);
        };
        if wanted == Location::GLOBAL && scopes::is_kept_private(table, seen) {
            return Ok(Location::of(stored.scope));
        }
        let may_move = closing::may_move(self.catalog, table, seen, wanted)
            || (!seen.is_local() && self.is_open_at(table, wanted)?);
        Ok(if may_move { wanted } else { stored })
    }

    /// Whether a row that its rule puts at `location` is on every node to stay, and not because an ancestor is closed.
    pub fn is_open_at(&mut self, table: &Table, mut location: Location) -> Result<bool> {
        let catalog = self.catalog;
        if !closing::has_open_rows(catalog, table) {
            return Ok(false);
        }
        for _ in 0..DEPTH_MAX {
            let parent = location
                .parent
                .and_then(|it| Some((catalog.table(it.table.0)?, it.row)));
            let Some((table, mut row)) = parent.filter(|_| location.scope == ScopeId::GLOBAL)
            else {
                break;
            };
            // A lone node's commit gives the parent a new id, which is not stored yet.
            if self.is_alone && self.rescoped.contains(&table.oid) {
                let stored = self.snapshot.stored.visible_successor(table.key(row));
                row = stored.map_err(from_store)?.map_or(row, |key| key.row);
            }
            let Some(version) = self.snapshot.version(table, row)? else {
                return Ok(!is_under_nobody(location) && !self.snapshot.has_successor(table, row)?);
            };
            let seen = version.seen()?;
            location = match self.by_rule(table, row, &version, &seen) {
                Ok(Some(location)) => location,
                Ok(None) => return Ok(!closing::is_closed(catalog, table, &seen)),
                // It has a scope, which this node does not hold.
                Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => return Ok(false),
                Err(error) => return Err(error),
            };
        }
        Ok(location.scope == ScopeId::GLOBAL)
    }

    /// Whether a closed row, as it is stored, would move.
    pub fn can_leave(&mut self, table: &Arc<Table>, id: RowId) -> Result<bool> {
        let seen = self.snapshot.stored.document(table.key(id));
        let seen = seen.map_err(from_store)?;
        if seen.is_deleted() {
            return Ok(!seen.lacks_ordinary_value(table.key(id), |id| table.blobs().has(id)));
        }
        Ok(self.destination(table, id, &seen, &seen)?.is_some())
    }

    /// Where a closed row is inserted anew. It stays while it has no scope or its parent stays. It also does while this
    /// node lacks one of its ordinary large values, since whoever has that would delete it with the old row.
    fn destination(
        &mut self,
        table: &Arc<Table>,
        id: RowId,
        row: &impl CellSource,
        seen: &Document,
    ) -> Result<Option<Location>> {
        if closing::has_open_rows(self.catalog, table) {
            match self.by_rule(table, id, row, seen) {
                // It keeps its id, so it waits for nobody.
                Ok(Some(wanted)) if self.is_open_at(table, wanted)? => return Ok(Some(wanted)),
                Ok(_) => {}
                // It is closed for a scope that this node does not hold, and stays until a depot moves it.
                Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        if !self.leaving.contains(&table.oid)
            || seen.lacks_ordinary_value(table.key(id), |blob| table.blobs().has(blob))
        {
            return Ok(None);
        }
        let mut wanted = self.by_rule(table, id, row, seen)?;
        if wanted.is_none_or(is_under_nobody) {
            wanted = self.under_meant_twin(table, id, row)?.or(wanted);
        }
        Ok(wanted.filter(|it| it.scope != ScopeId::GLOBAL))
    }

    /// For a closed child of a key that several rows have: its location under the one that it was written under. A row
    /// can pass for that one by a made-up id, but gains only a child that every node has had.
    fn under_meant_twin(
        &mut self,
        table: &Table,
        id: RowId,
        row: &impl CellSource,
    ) -> Result<Option<Location>> {
        if let Some(link) = self.scope_link(table)
            && let Some(key) = key_in(&link, id, row)?
            && let Some(meant) = self.snapshot.written_under(&link, id)?
            && let parents = self.snapshot.parents(&link, &key)?
            && let Some(parent) = parents.into_iter().find(|it| it.is_same_row(meant))
        {
            return self.under(link.parent, parent).map(Some);
        }
        Ok(None)
    }

    /// Where the transaction's statements have put a row.
    fn as_written(
        &mut self,
        table: &Arc<Table>,
        id: RowId,
        version: &RowVersion,
        seen: &Document,
    ) -> Result<Location> {
        let stored = seen.location().unwrap_or(Location::GLOBAL);
        let Some(change) = version.change(ColumnId::LOCATION) else {
            return Ok(stored);
        };
        match Location::decode(change) {
            Some(location) => Ok(location),
            // The statement left it to a parent, by a rule that has been replaced since.
            None if !matches!(table.scope, ScopeRule::Parent(_)) => Err(schema_moved()),
            None => {
                let found = self
                    .under_parent(table, id, version)?
                    .ok_or_else(|| parent_gone(table))?;
                // Where the parent is the same, following it is up to the store.
                let is_same = found.parent == stored.parent && !is_under_nobody(found);
                Ok(if is_same { stored } else { found })
            }
        }
    }

    /// Where a change of an ancestor's rule puts a row that has been following a parent all along. It
    /// keeps that parent, and if it has lost it, no other row's key takes it out of its scope. `None`
    /// if the key decides.
    fn as_it_was(
        &mut self,
        table: &Table,
        id: RowId,
        row: &impl CellSource,
        stored: Location,
    ) -> Result<Option<Location>> {
        let (Some(link), Some(followed)) = (self.scope_link(table), stored.parent) else {
            return Ok(None);
        };
        // There is nobody to keep a row from if every node has it, or if there is no other node.
        if followed.table.0 != link.parent.oid || stored.scope == ScopeId::GLOBAL || self.is_alone {
            return Ok(None);
        }
        let Some(key) = key_in(&link, id, row)? else {
            return Ok(None);
        };
        if self.snapshot.parents(&link, &key)?.contains(&followed.row) {
            return self.under(link.parent, followed.row).map(Some);
        }
        Ok(Some(stored))
    }

    fn scope_link<'t>(&self, table: &'t Table) -> Option<Link<'t>>
    where
        'a: 't,
    {
        self.catalog.link(table.scope_key.as_ref()?)
    }

    /// Where the table's rule puts a row. `None` if a merge has left it without a scope, or a parent to go by.
    pub fn by_rule(
        &mut self,
        table: &Arc<Table>,
        id: RowId,
        row: &impl CellSource,
        seen: &Document,
    ) -> Result<Option<Location>> {
        match table.scope {
            ScopeRule::Global => Ok(Some(Location::GLOBAL)),
            ScopeRule::Local => Ok(Some(Location::of(ScopeId::LOCAL))),
            ScopeRule::Depots => depots_location(&self.snapshot.stored, table).map(Some),
            ScopeRule::Column(position) => {
                let value = &Decoder::new(table, &[position]).row(id, row)?[position];
                if value.is_null() {
                    return Ok(table
                        .scope_options
                        .nulls_everywhere
                        .then_some(Location::GLOBAL));
                }
                held_location(&self.snapshot.stored, table, position, value).map(Some)
            }
            ScopeRule::Parent(_) => match self.under_parent(table, id, row) {
                Err(error) if error.state == SqlState::FOREIGN_KEY_VIOLATION => Ok(None),
                // The parent is ambiguous. A row that has a place already can keep that.
                Err(error)
                    if error.state == SqlState::INSUFFICIENT_PRIVILEGE && !seen.is_empty() =>
                {
                    Ok(None)
                }
                found => found,
            },
        }
    }

    /// `None` if the table's rule names no parent.
    pub fn under_parent(
        &mut self,
        table: &Arc<Table>,
        id: RowId,
        version: &impl CellSource,
    ) -> Result<Option<Location>> {
        let catalog = self.catalog;
        let Some(table) = catalog.table(table.oid) else {
            return Ok(None);
        };
        let decoder = match &mut self.decoder {
            Some(decoder) if decoder.is_for(table) => decoder,
            other => other.insert(Decoder::new(table, scopes::deciding_columns(table))),
        };
        let (row, mut key) = (decoder.row(id, version)?, Vec::with_capacity(32));
        if scopes::has_null_scope(table, &row) {
            return Ok(Some(Location::GLOBAL));
        }
        let Some(link) = scopes::key_for(table, &row).and_then(|key| catalog.link(key)) else {
            if table.typed_keys.is_empty() {
                return Ok(None);
            }
            return Err(scopes::no_parent(table)
                .with_hint("Call siding.set_scope_parent for each value of its type column."));
        };
        if let Some(&dumped) = self.dumped.get(&table.key(id)) {
            return match dumped.parent.filter(|_| !is_under_nobody(dumped)) {
                Some(parent) => self.under(link.parent, parent.row).map(Some),
                None => Ok(Some(dumped)),
            };
        }
        let has_key = link.parent_key(&row, &mut key) == Reference::Key;
        for parents in [&self.remembered, &self.known] {
            if let Some(Some(location)) = parents.get(&key) {
                return Ok(Some(*location));
            }
        }
        let mut parents = Vec::new();
        if has_key && self.depth < DEPTH_MAX {
            parents = self.snapshot.parents(&link, &key)?;
        }
        if parents.is_empty() {
            return Err(link.missing_parent(self.catalog, &row));
        }
        let location = self.under_any(&link, &parents)?;
        if self.known.len() > REMEMBERED_MAX {
            self.known.clear();
        }
        self.known.insert(key, Some(location));
        Ok(Some(location))
    }

    /// The location of a new child of a key that these rows have.
    pub fn under_any(&mut self, link: &Link, parents: &[RowId]) -> Result<Location> {
        let mut parent = self.snapshot.choose_parent(link, parents)?;
        let may_move = [&self.rescoped, &self.leaving].map(|it| it.contains(&link.parent.oid));
        if parents.len() > 1 && may_move.contains(&true) {
            // Where they have been says nothing about where they are going.
            let first = self.under(link.parent, parents[0])?.scope;
            parent = Parent::Ambiguous(first);
            for &other in &parents[1..] {
                if self.under(link.parent, other)?.scope.region() != first.region() {
                    parent = Parent::Scattered;
                }
            }
        } else if matches!(parent, Parent::Scattered) {
            // A key that this transaction gave a row was free then, so a merge has brought the others since.
            let mut keyed_here = 0;
            for row in parents.iter() {
                keyed_here += usize::from(self.snapshot.has_written_key(link, *row)?);
            }
            if (1..parents.len()).contains(&keyed_here) {
                return Err(concurrent("update"));
            }
        }
        self.under_chosen(link, parent)
    }

    /// The location of a child that is put under `parent`.
    pub fn under_chosen(&mut self, link: &Link, parent: Parent) -> Result<Location> {
        match parent {
            Parent::Row(row) => self.under(link.parent, row),
            Parent::Ambiguous(scope) if self.snapshot.stored.holdings().contains(scope) => {
                Ok(link.under_nobody(scope))
            }
            Parent::Ambiguous(_) | Parent::Scattered => Err(ambiguous_parent(link)),
        }
    }

    /// The location of this row's children.
    pub fn under(&mut self, table: &Arc<Table>, row: RowId) -> Result<Location> {
        let version = self
            .snapshot
            .version(table, row)?
            .ok_or_else(|| concurrent("delete"))?;
        let seen = version.seen()?;
        self.depth += 1;
        let own = self.locate(table, row, &version, &seen);
        self.depth -= 1;
        let scope = own?.scope;
        Ok(Location {
            scope,
            parent: Some(self.key(table.key(row), &seen, scope)?),
        })
    }

    /// The key under which the commit writes the row that the transaction knows as `key`, if that
    /// row ends up in `scope`.
    ///
    /// An id names the scope of its row's insert, and all who hold that scope may edit the row for
    /// good. So a new row takes the id for the scope where it is committed. So does a row that
    /// leaves the global scope, and one that a lone node moves by a change of rule.
    pub fn key(&self, key: RowKey, seen: &Document, scope: ScopeId) -> Result<RowKey> {
        let Some(stored) = seen.scope() else {
            return Ok(RowKey::new(key.table, key.row.born_in(scope)));
        };
        let is_unseen_by_others = self.is_alone && self.rescoped.contains(&key.table.0);
        if stored == scope || (stored != ScopeId::GLOBAL && !is_unseen_by_others) {
            return Ok(key);
        }
        let successor = self.snapshot.stored.successors_key(key, scope);
        successor.map_err(from_store)
    }
}

/// By their keys in their indexes. With the location of their children, where that was needed.
pub(crate) type KnownParents = HashMap<Vec<u8>, Option<Location>>;

pub(crate) const REMEMBERED_MAX: usize = 500_000;
