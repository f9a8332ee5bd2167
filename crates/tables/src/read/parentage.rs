//! How a child stands with the rows that have its key, by the marks of `schema/renumbering.rs` and
//! `schema/parent_notes.rs`.

use siding_store::{ColumnId, RowId};
use siding_values::Result;

use super::snapshot::Snapshot;
use crate::schema::keys::Link;
use crate::schema::layout::CellSource;
use crate::schema::renumbering::{Acknowledgement, FormerKeys, Parentage};

impl Snapshot {
    /// The row that a child was written under, if that is known.
    pub(crate) fn written_under(&self, link: &Link, child: RowId) -> Result<Option<RowId>> {
        let Some(version) = self.version(link.child, child)? else {
            return Ok(None);
        };
        let noted = link
            .noted_parent(&version)?
            .filter(|_| link.key.has_action());
        if noted.is_some() || !link.decides_scope() {
            return Ok(noted);
        }
        let location = version
            .seen()?
            .location()
            .filter(|_| version.change(ColumnId::LOCATION).is_none());
        let parent = location
            .and_then(|it| it.parent)
            .filter(|it| it.table.0 == link.parent.oid);
        Ok(parent.map(|it| it.row))
    }

    /// `None` unless this row of the parent table is renumbered.
    pub(crate) fn former_keys(&self, link: &Link, parent: RowId) -> Result<Option<FormerKeys>> {
        let Some(version) = self.version(link.parent, parent)? else {
            return Ok(None);
        };
        let bytes = version.cell_value(link.referenced_key().cell())?;
        Ok(bytes.and_then(|bytes| FormerKeys::decode(&bytes)))
    }

    /// The best that can be said for any of the rows that have `key`, which `child` points to.
    pub(crate) fn parentage(&self, link: &Link, child: RowId, key: &[u8]) -> Result<Parentage> {
        let mut best = Parentage::Orphan;
        for parent in self.rows_with_key(link.parent, link.index.oid, key)? {
            best = best.max(self.parentage_under(link, child, parent?)?);
        }
        Ok(best)
    }

    /// How a child stands with one row that has its key.
    pub(crate) fn parentage_under(
        &self,
        link: &Link,
        child: RowId,
        parent: RowId,
    ) -> Result<Parentage> {
        let Some(former_keys) = self.former_keys(link, parent)? else {
            return Ok(Parentage::Certain);
        };
        let child_row = self.version(link.child, child)?.unwrap_or_default();
        match link.child_key().acknowledged_parent(&child_row)? {
            Some(Acknowledgement::Made(meant)) if meant == former_keys.alias => {
                return Ok(Parentage::Certain);
            }
            Some(_) => return Ok(Parentage::Wrong),
            None => {}
        }
        let referenced = link.referenced_key();
        let values = self.row(link.parent, parent, &referenced.positions)?;
        let key = values.and_then(|values| referenced.hash(&values));
        if former_keys.first() == key {
            Ok(Parentage::Implied)
        } else {
            Ok(Parentage::Wrong)
        }
    }
}
