//! Finding the rows to which an undo has given back a key that renumbering has since made another parent's.

use std::collections::BTreeMap;

use siding_store::{HistoryEntry, RowId, RowKey};
use siding_values::Result;

use super::Undo;
use super::shortfalls::Shortfall;
use crate::errors::from_store;
use crate::read::locator::key_in;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Catalog;
use crate::schema::keys::Link;
use crate::schema::renumbering::{self, Alias, KeyHash, alias_by_first_key};
use crate::schema::scopes;

/// A child, and the row that has its key.
pub(super) type Stray<'c> = (Link<'c>, RowId, RowId);

impl Undo<'_> {
    /// To be called once all `entries` have been taken back.
    pub(super) fn find_strays<'c>(
        &mut self,
        catalog: &'c Catalog,
        entries: &[HistoryEntry],
    ) -> Result<Vec<Stray<'c>>> {
        let (latest, mut strays) = (self.by.latest(), Vec::new());
        let keys = catalog
            .tables()
            .flat_map(|it| it.constraints.iter().chain(scopes::unenforced_keys(it)));
        for link in keys.filter_map(|key| catalog.link(key)) {
            if !self.by.has_renumbered_rows(link.parent.oid)? {
                continue;
            }
            let children =
                Vec::from_iter(entries.iter().filter(|it| it.key.table.0 == link.child.oid));
            let meant = self.former_acknowledgements(&latest, &link, &children)?;
            for entry in children {
                self.by.reader.interrupt.check()?;
                if let Some(child) = self.present_id(&latest, link.child, entry.key.row)?
                    && let Some(parent) =
                        self.wrong_parent(&latest, &link, (child, entry), &meant)?
                {
                    self.shortfalls.note(Shortfall::OtherParent, entry.key);
                    strays.push((link, child, parent));
                }
            }
        }
        Ok(strays)
    }

    /// Whom each of these children acknowledged before its entry, unless nothing has replaced that cell since.
    fn former_acknowledgements(
        &self,
        latest: &Snapshot,
        link: &Link,
        children: &[&HistoryEntry],
    ) -> Result<BTreeMap<RowKey, Option<Alias>>> {
        let (cell, mut meant) = (link.child_key().acknowledgement_cell(), BTreeMap::new());
        let Some(first) = children.first() else {
            return Ok(meant);
        };
        let rows = || children.iter().map(|it| it.key);
        let updates = latest
            .stored
            .updates_after(first.transaction, rows())
            .map_err(from_store)?;
        let deletes = latest.stored.last_deletes(rows()).map_err(from_store)?;
        let deletes = deletes.iter().map(|it| &it.entry);
        for entry in children
            .iter()
            .copied()
            .chain(&updates)
            .chain(deletes.clone())
        {
            if let Some(value) = entry.values.iter().find(|it| it.column == cell) {
                let alias = value.old.as_deref().and_then(<[u8]>::first_chunk);
                meant.entry(entry.key).or_insert(alias.copied());
            }
        }
        for delete in deletes {
            meant.entry(delete.key).or_insert(None);
        }
        Ok(meant)
    }

    /// Goes by the marks of `schema/renumbering.rs`, as the child had them before the `entry`.
    fn wrong_parent(
        &self,
        latest: &Snapshot,
        link: &Link,
        (child, entry): (RowId, &HistoryEntry),
        acknowledged: &BTreeMap<RowKey, Option<Alias>>,
    ) -> Result<Option<RowId>> {
        let version = latest.version(link.child, child)?.unwrap_or_default();
        let recorded = |cell| entry.values.iter().find(|it| it.column == cell);
        let mut cells = link
            .key
            .columns
            .iter()
            .map(|it| link.child.columns[*it].storage.cell);
        let is_put_back = cells.any(|cell| {
            version.change(cell).is_some() && recorded(cell).is_some_and(|it| it.old != it.new)
        });
        let Some(key) = key_in(link, child, &version)?.filter(|_| is_put_back) else {
            return Ok(None);
        };
        let (seen, cell) = (version.seen()?, link.child_key().acknowledgement_cell());
        let present = seen.value(cell).and_then(<[u8]>::first_chunk).copied();
        let meant = acknowledged.get(&entry.key).copied().unwrap_or(present);
        let (parents, referenced) = (latest.parents(link, &key)?, link.referenced_key());
        for &parent in &parents {
            let values = latest.row(link.parent, parent, &referenced.positions)?;
            let hash = values.and_then(|it| referenced.hash(&it));
            let Some((former, hash)) = latest.former_keys(link, parent)?.zip(hash) else {
                return Ok(None);
            };
            let is_meant = match meant {
                Some(meant) if meant == former.alias => true,
                Some(meant) if has_given_up(latest, link, meant, hash)? => false,
                // Any other is left from an earlier key of the child.
                _ => former.answers_to(alias_by_first_key(hash)),
            };
            if is_meant {
                return Ok(None);
            }
        }
        Ok(parents.first().copied())
    }
}

/// Whether `alias` is that of a row which has given up `key`, or says that the child was listed.
fn has_given_up(latest: &Snapshot, link: &Link, alias: Alias, key: KeyHash) -> Result<bool> {
    for row in renumbering::former_holders(&latest.stored, link.parent.oid, key)? {
        if latest
            .former_keys(link, row)?
            .is_some_and(|it| it.alias == alias)
        {
            return Ok(true);
        }
    }
    Ok(alias == renumbering::NO_PARENT)
}
