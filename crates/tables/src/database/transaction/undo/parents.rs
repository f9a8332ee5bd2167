//! Finding the rows to which an undo has given back a key that renumbering has since made another parent's.

use siding_store::{HistoryEntry, RowId, Version};
use siding_values::Result;

use super::Undo;
use super::shortfalls::Shortfall;
use crate::read::locator::key_in;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Catalog;
use crate::schema::keys::Link;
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
            for entry in entries.iter().filter(|it| it.key.table.0 == link.child.oid) {
                self.by.reader.interrupt.check()?;
                if let Some(child) = self.present_id(&latest, link.child, entry.key.row)?
                    && let Some(parent) = self.wrong_parent(&latest, &link, child, entry)?
                {
                    self.shortfalls.note(Shortfall::OtherParent, entry.key);
                    strays.push((link, child, parent));
                }
            }
        }
        Ok(strays)
    }

    /// Goes by the marks of `schema/renumbering.rs`, as the child had them before the `entry`.
    fn wrong_parent(
        &self,
        latest: &Snapshot,
        link: &Link,
        child: RowId,
        entry: &HistoryEntry,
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
        let meant = recorded(cell).map_or(seen.value(cell), |it| it.old.as_deref());
        let (parents, referenced) = (latest.parents(link, &key)?, link.referenced_key());
        for &parent in &parents {
            let Some(former) = latest.former_keys(link, parent)? else {
                return Ok(None);
            };
            // An undo changes the marks too, so they say nothing of a row that has got its key from one.
            let row = latest.version(link.parent, parent)?.unwrap_or_default();
            let stored = row.seen()?;
            let is_undone = referenced.positions.iter().any(|position| {
                let cell = link.parent.columns[*position].storage.cell;
                let writer = stored
                    .cell(cell)
                    .into_iter()
                    .flat_map(|it| it.version.sources());
                row.change(cell).is_some()
                    || writer
                        .map(Version::transaction)
                        .any(|it| self.undoers.contains(&it))
            });
            let is_meant = match meant {
                _ if is_undone => true,
                Some(meant) => meant.starts_with(&former.alias),
                None => {
                    let values = latest.row(link.parent, parent, &referenced.positions)?;
                    former.first() == values.and_then(|it| referenced.hash(&it))
                }
            };
            if is_meant {
                return Ok(None);
            }
        }
        Ok(parents.first().copied())
    }
}
