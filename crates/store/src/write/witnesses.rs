//! An [invariant](crate::invariants) of settling a row: absence may hide it, and only a witness may erase its values.

use siding_crdt::rootless::{has_epitaph, is_inferred};
use siding_crdt::{Cell, ColumnId, Document, Dot, Location, RowKey, SeenWrites};
use siding_disk::Result;

use crate::gc::absence::{may_have_collected, may_have_lost};
use crate::gc::live_set::LiveSet;
use crate::read::snapshot::Snapshot;

/// One row, as it was `before` it was settled.
pub(crate) struct Witnesses<'a> {
    pub(crate) now: &'a Snapshot,
    pub(crate) live_sets: &'a [LiveSet],
    pub(crate) key: RowKey,
    pub(crate) before: Document,
}

impl Witnesses<'_> {
    pub(crate) fn assert_they_explain(&self, after: &Document) -> Result<()> {
        let Self { key, before, .. } = self;
        let is_written =
            |it: &&Cell| it.place == Dot::PENDING && !before.all_cells().any(|old| old == *it);
        for cell in after.proven_cells().filter(is_written) {
            let is_its_value =
                |it: &&Cell| (it.column, it.version) == (cell.column, cell.version) && !it.erased;
            if cell.erased
                && cell.column.is_user()
                && let Some(value) = before.proven_cells().find(is_its_value)
            {
                assert!(
                    self.have_seen_end_of(value)?,
                    "{key:?}: {value:?} is erased with no witness, in {before:?}"
                );
            }
            if is_inferred(cell) && before.cell(ColumnId::ROOTLESS).is_none() {
                assert!(
                    self.is_root_collected()?,
                    "{key:?} is marked as rootless outside a horizon or over a hole: {before:?}"
                );
            }
        }
        Ok(())
    }

    fn have_seen_end_of(&self, value: &Cell) -> Result<bool> {
        let row = &self.before;
        let tells = |it: &Cell| match it.column {
            ColumnId::DELETED | ColumnId::ROOTLESS => {
                !is_inferred(it) && SeenWrites::of(&it.value).contains_source_of(value)
            }
            // An edit that was merely beaten is to be listed.
            column if column == value.column => {
                let is_final = it.version == value.version || value.edit.is_none();
                it.ends(value) || (is_final && it.compare_writes(value).is_gt())
            }
            _ => false,
        };
        Ok(row.proven_cells().any(tells) || self.was_collected_with(value)?)
    }

    /// Whether a record says that the row was collected where `value` was written, and no salvage can have lost it there.
    fn was_collected_with(&self, value: &Cell) -> Result<bool> {
        let (key, row) = (self.key, &self.before);
        let birthplace = row.value(ColumnId::LOCATION).and_then(Location::decode);
        for scope in row.scopes_visited().chain(birthplace.map(|it| it.scope)) {
            let is_reported = |it: &LiveSet| it.scope() == scope && it.has_death_record(key);
            let is_recorded = has_epitaph(row)
                || row.has_stand_in()
                || self.live_sets.iter().any(is_reported)
                || self.now.has_death_record(scope, key)?;
            if is_recorded
                && value.was_edited_in(key.row, scope)
                && !may_have_lost(self.now, scope, value.version)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_root_collected(&self) -> Result<bool> {
        let root = self.before.cell(ColumnId::LOCATION);
        let Some((root, birth)) = root.and_then(|it| Some((it, Location::decode(&it.value)?)))
        else {
            return Ok(false);
        };
        Ok(
            may_have_collected(self.now, self.live_sets, birth.scope, root.version)?
                && !may_have_lost(self.now, birth.scope, root.version)?,
        )
    }
}
