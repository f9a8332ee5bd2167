//! Telling a restore where the children belong whose key does not say so: those of twins, and orphans.
//!
//! A dump has no row ids, so its label names such a row by a hash of its values. Rows that are alike in all values are numbered.
//! A restore may number them otherwise, which does no harm as long as each has one number both as a child and as a parent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use siding_store::{Location, RowId, RowKey, ScopeId};
use siding_values::{NoSession, Result};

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

/// The rows that have one key, which are none or several, and the children that point to it.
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
            if links.any(|it| broken.contains(&it.parent.oid) || broken.contains(&table.oid)) {
                dumped.push((table.oid, self.unclear_children(table)?));
            }
        }
        dumped.retain(|(_, children)| !children.is_empty());
        Ok(dumped)
    }

    fn unclear_children(&self, table: &Arc<Table>) -> Result<Vec<DumpedChild>> {
        let mut dumped = Vec::new();
        for Family {
            link,
            parents,
            children,
        } in self.unclear_families(self.catalog(), table)?
        {
            let parents = self.names(link.parent, parents)?;
            for (name, child) in self.names(table, children)? {
                let version = self.version(table, child)?.unwrap_or_default();
                let location = version.seen()?.location().unwrap_or(Location::GLOBAL);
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

    fn unclear_families<'a>(
        &self,
        catalog: &'a Catalog,
        table: &'a Arc<Table>,
    ) -> Result<Vec<Family<'a>>> {
        let mut families = BTreeMap::<Vec<u8>, Family>::new();
        let mut scan = self.scan(table, scopes::deciding_columns(table))?;
        let (mut row, mut key) = (table.empty_row(), Vec::new());
        while let Some(child) = scan.next(&mut row)? {
            let link = scopes::key_for(table, &row).and_then(|it| catalog.link(it));
            let Some(link) = link.filter(|it| it.parent_key(&row, &mut key) == Reference::Key)
            else {
                continue;
            };
            if let Some(family) = families.get_mut(&key) {
                family.children.push(child);
                continue;
            }
            let parents = self.parents(&link, &key)?;
            if parents.len() != 1 {
                families.insert(
                    key.clone(),
                    Family {
                        link,
                        parents,
                        children: vec![child],
                    },
                );
            }
        }
        Ok(families.into_values().collect())
    }

    fn names(&self, table: &Arc<Table>, mut rows: Vec<RowId>) -> Result<BTreeMap<RowName, RowId>> {
        // A restore adds one foreign key at a time, and the rest of an id changes in between.
        rows.sort_unstable_by_key(|it| it.nonce_and_counter());
        let counts = |position: &usize| {
            let column = &table.columns[*position];
            // A restore would change an OID.
            !column.is_attachment
                && column.generated.is_none()
                && !column.data_type.holds_object_names()
        };
        let positions = Vec::from_iter((0..table.columns.len()).filter(counts));
        let (mut names, mut alike) = (BTreeMap::new(), HashMap::default());
        for row in rows {
            let Some(values) = self.row(table, row, &positions)? else {
                continue;
            };
            let mut hasher = blake3::Hasher::new();
            for &position in &positions {
                let value = values[position].lend_loaded(&NoSession)?;
                if !value.is_null() {
                    let text = value.to_text(&table.columns[position].data_type, &NoSession);
                    hasher.update(b"=").update(text.as_bytes());
                }
                hasher.update(b"\0");
            }
            let mut hash = [0; 8];
            hasher.finalize_xof().fill(&mut hash);
            let number = alike.entry(hash).and_modify(|it| *it += 1).or_insert(0);
            names.insert((u64::from_be_bytes(hash), *number), row);
        }
        Ok(names)
    }
}

impl Transaction {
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
            for Family {
                link,
                parents,
                children,
            } in latest.unclear_families(catalog, table)?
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
