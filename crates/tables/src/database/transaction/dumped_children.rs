//! Telling a restore where the children belong whose key does not say so: those of twins, and orphans.
//!
//! A dump has no row ids, so its label names such a row by a hash of its values. Rows that are alike in all values are numbered.
//! A restore may number them otherwise, which does no harm as long as each has one number both as a child and as a parent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use siding_store::{Location, RowId, RowKey, ScopeId};
use siding_values::{NoSession, Result, Value};

use super::Transaction;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Catalog, Oid, Table};
use crate::schema::keys::{Link, Reference};
use crate::schema::scopes;

/// The hash of a row's values, and its number among the rows that have those.
type RowName = (u64, usize);

/// A child, the row that it follows, and its scope.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DumpedChild(RowName, Option<RowName>, u64);

/// The rows that have one key, and the children that point to it.
struct Family<'a> {
    link: Link<'a>,
    parents: Vec<RowId>,
    children: Vec<RowId>,
}

impl Snapshot {
    /// For a dump's labels: each table's rows whose scope parent their key does not tell. `broken` have the listed rows.
    pub fn dumped_children(&self, broken: &BTreeSet<Oid>) -> Result<Vec<(Oid, Vec<DumpedChild>)>> {
        let (catalog, mut dumped) = (self.catalog(), Vec::new());
        for table in catalog.tables() {
            let mut links = scopes::keys(table).filter_map(|it| catalog.link(it));
            // With no foreign key, or one that is NOT VALID, an orphan may not be listed.
            if links.any(|it| broken.contains(&it.parent.oid) || broken.contains(&table.oid))
                || scopes::unenforced_keys(table).next().is_some()
                || scopes::keys(table).any(|it| !it.validated)
            {
                dumped.push((table.oid, self.unclear_children(table)?));
            }
        }
        dumped.retain(|(_, children)| !children.is_empty());
        Ok(dumped)
    }

    fn unclear_children(&self, table: &Arc<Table>) -> Result<Vec<DumpedChild>> {
        let is_unclear = |link: &Link, key: &[u8], child| {
            let [parent] = self.parents(link, key)?[..] else {
                return Ok(true);
            };
            // The one row that has its key may be another scope's, and not its own.
            let (own, theirs) = (
                self.location(table, child)?,
                self.location(link.parent, parent)?,
            );
            Ok(own.parent.is_some_and(|it| it != link.parent.key(parent))
                && !own.scope.shares_region_with(theirs.scope))
        };
        let mut dumped = Vec::new();
        for Family {
            link,
            parents,
            children,
        } in self.families(self.catalog(), table, is_unclear)?
        {
            let parents = self.names(link.parent, parents)?;
            for (name, child) in self.names(table, children)? {
                let location = self.location(table, child)?;
                let parent = parents
                    .iter()
                    .find(|(_, row)| location.parent == Some(link.parent.key(**row)));
                dumped.push(DumpedChild(
                    name,
                    parent.map(|(name, _)| *name),
                    location.scope.0,
                ));
            }
        }
        Ok(dumped)
    }

    fn location(&self, table: &Table, row: RowId) -> Result<Location> {
        let version = self.version(table, row)?.unwrap_or_default();
        Ok(version.seen()?.location().unwrap_or(Location::GLOBAL))
    }

    /// Those in which any child `is_wanted`, which is given the key that it points to.
    fn families<'a>(
        &self,
        catalog: &'a Catalog,
        table: &'a Arc<Table>,
        is_wanted: impl Fn(&Link, &[u8], RowId) -> Result<bool>,
    ) -> Result<Vec<Family<'a>>> {
        let mut families = BTreeMap::<Vec<u8>, Family>::new();
        self.for_each_child(catalog, table, |link, key, child| {
            if !families.contains_key(key) && is_wanted(&link, key, child)? {
                let family = Family {
                    parents: self.parents(&link, key)?,
                    link,
                    children: Vec::new(),
                };
                families.insert(key.to_vec(), family);
            }
            Ok(())
        })?;
        if !families.is_empty() {
            self.for_each_child(catalog, table, |_, key, child| {
                if let Some(family) = families.get_mut(key) {
                    family.children.push(child);
                }
                Ok(())
            })?;
        }
        Ok(families.into_values().collect())
    }

    fn for_each_child<'a>(
        &self,
        catalog: &'a Catalog,
        table: &'a Arc<Table>,
        mut visit: impl FnMut(Link<'a>, &[u8], RowId) -> Result<()>,
    ) -> Result<()> {
        let mut scan = self.scan(table, scopes::deciding_columns(table))?;
        let (mut row, mut key) = (table.empty_row(), Vec::new());
        while let Some(child) = scan.next(&mut row)? {
            let link = scopes::key_for(table, &row).and_then(|it| catalog.link(it));
            if let Some(link) = link.filter(|it| it.parent_key(&row, &mut key) == Reference::Key) {
                visit(link, &key, child)?;
            }
        }
        Ok(())
    }

    fn names(&self, table: &Arc<Table>, mut rows: Vec<RowId>) -> Result<BTreeMap<RowName, RowId>> {
        // A restore adds one foreign key at a time, and the rest of an id changes in between.
        rows.sort_unstable_by_key(|it| it.nonce_and_counter());
        let (mut names, mut alike) = (BTreeMap::new(), HashMap::default());
        for row in rows {
            if let Some(hash) = self.hash_of_row(table, row)? {
                let number = alike.entry(hash).and_modify(|it| *it += 1).or_insert(0);
                names.insert((hash, *number), row);
            }
        }
        Ok(names)
    }

    fn hash_of_row(&self, table: &Arc<Table>, row: RowId) -> Result<Option<u64>> {
        let values = self.row(table, row, &Vec::from_iter(hashed_columns(table)))?;
        values.map(|it| hash_of(table, &it)).transpose()
    }
}

fn hashed_columns(table: &Table) -> impl Iterator<Item = usize> {
    (0..table.columns.len()).filter(|position| {
        let column = &table.columns[*position];
        // A restore would change an OID.
        !column.is_attachment
            && column.generated.is_none()
            && !column.data_type.holds_object_names()
    })
}

fn hash_of(table: &Table, values: &[Value]) -> Result<u64> {
    let mut hasher = blake3::Hasher::new();
    for position in hashed_columns(table) {
        let value = values[position].lend_loaded(&NoSession)?;
        if !value.is_null() {
            let text = value.to_text(&table.columns[position].data_type, &NoSession);
            hasher.update(b"=").update(text.as_bytes());
        }
        hasher.update(b"\0");
    }
    let mut hash = [0; 8];
    hasher.finalize_xof().fill(&mut hash);
    Ok(u64::from_be_bytes(hash))
}

/// The scope of each row that a label names, by its hash.
pub(super) type DumpedScopes = Arc<HashMap<u64, ScopeId>>;

impl Transaction {
    /// Where a row that a label names goes if the rows are restored after the keys. It is given its scope, and no parent.
    pub(super) fn place_of_dumped_child(
        &self,
        table: &Table,
        values: &[Value],
    ) -> Result<Option<Location>> {
        let Some(key) = scopes::key_for(table, values) else {
            return Ok(None);
        };
        let dumped = self.dumped_scopes(table.oid)?;
        if dumped.is_empty() {
            return Ok(None);
        }
        let (scope, catalog) = (dumped.get(&hash_of(table, values)?), self.catalog());
        let (Some(scope), Some(link)) = (scope, catalog.link(key)) else {
            return Ok(None);
        };
        self.state.lock().keeps_notes = true;
        Ok(Some(link.under_nobody(*scope)))
    }

    fn dumped_scopes(&self, table: Oid) -> Result<DumpedScopes> {
        if let Some(known) = self.state.lock().dumped_scopes.get(&table) {
            return Ok(Arc::clone(known));
        }
        let mut scopes = HashMap::default();
        for DumpedChild((hash, _), _, scope) in self.expected_children(table)? {
            let known = scopes.entry(hash).or_insert(ScopeId(scope));
            // There is no telling rows apart that are alike, and a row on every node may only have been waiting for its scope.
            if known.0 != scope || [ScopeId::GLOBAL, ScopeId::LOCAL].contains(known) {
                *known = ScopeId::DEPOTS;
            }
        }
        let scopes = Arc::new(scopes);
        let known = &mut self.state.lock().dumped_scopes;
        known.insert(table, Arc::clone(&scopes));
        Ok(scopes)
    }

    /// For the commit that gives restored tables their scope rules: where the dump had the rows that its labels name.
    pub(super) fn dumped_locations(
        &self,
        catalog: &Catalog,
        latest: &Snapshot,
        rescoped: &[Oid],
    ) -> Result<HashMap<RowKey, Location>> {
        let mut locations = HashMap::default();
        for table in rescoped.iter().filter_map(|it| catalog.table(*it)) {
            let dumped = self.expected_children(table.oid)?;
            if dumped.is_empty() {
                continue;
            }
            let dumped = HashMap::from_iter(dumped.into_iter().map(|it| (it.0, it)));
            let is_named = |_: &Link, _: &[u8], child| {
                let hash = latest.hash_of_row(table, child)?;
                Ok(hash.is_some_and(|it| dumped.contains_key(&(it, 0))))
            };
            for Family {
                link,
                parents,
                children,
            } in latest.families(catalog, table, is_named)?
            {
                let parents = latest.names(link.parent, parents)?;
                for (name, child) in latest.names(table, children)? {
                    let Some(DumpedChild(_, parent, scope)) = dumped.get(&name) else {
                        continue;
                    };
                    let mut location = link.under_nobody(ScopeId(*scope));
                    if let Some(parent) = parent.and_then(|it| parents.get(&it)) {
                        location.parent = Some(link.parent.key(*parent));
                    } else if [ScopeId::GLOBAL, ScopeId::LOCAL].contains(&location.scope) {
                        // It may only have been waiting for its scope, so it stays on the depots.
                        continue;
                    }
                    locations.insert(table.key(child), location);
                }
            }
        }
        Ok(locations)
    }
}
