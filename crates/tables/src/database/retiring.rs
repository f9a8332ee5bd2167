//! *Retiring*: the head office deletes the rows of old periods, once an archive has them.
//!
//! They are ordinary deletes. So every other holder follows, a restore brings none back, the tombstones are collected, and a
//! write that the archive lacks is listed. The periods themselves stay, with their heads.

mod needed;

use std::collections::{BTreeSet, HashSet};

use siding_store::{BlobId, Delete, Dot, RowKey, ScopeId, Snapshot, Week, WriterId};
use siding_values::Result;

use self::needed::Needed;
use super::Database;
use super::carrying::rows::is_surely_no_region;
use super::locks::{TableLock, Wait};
use super::transaction::Transaction;
use super::transaction::commit::take_listed_values;
use crate::derive::catalog_of;
use crate::errors::from_store;
use crate::schema::catalog::Table;
use crate::schema::retention::ages;

/// What a call of [`Database::retire`] has done.
#[derive(Default)]
pub struct Retired {
    pub rows: u64,
    /// The rows that stay, since they are young or needed, or the archive lacks their large values.
    pub kept: u64,
    /// The periods that stay whole, since they were written after the archive.
    pub changed_periods: u64,
}

impl Database {
    /// Deletes the rows of the periods up to `last` that have left the tablets. The archive has all of `archived` but the values `lacking`.
    pub fn retire(
        &self,
        caller: &Transaction,
        last: Week,
        archived: &Snapshot,
        lacking: &HashSet<BlobId>,
        check: &dyn Fn() -> Result<()>,
    ) -> Result<Retired> {
        let (snapshot, mut periods) = (self.background_snapshot(), Vec::new());
        for scope in archived.scopes().map_err(from_store)? {
            let of_region = snapshot.reader.periods.of(&snapshot.stored, scope)?;
            if let Some(of_region) = of_region
                && let Some(week) = of_region.week_of(scope)
                && week <= last.min(of_region.cut_off())
                && is_surely_no_region(&snapshot, scope)?
            {
                periods.push(scope);
            }
        }
        // No row leaves the tablets before those that refer to it, so this order keeps the foreign keys.
        periods.sort_unstable_by_key(|it| it.week());
        drop(snapshot);
        let mut needed = Needed::among(&periods, last);
        without_writers(caller, || Ok(()))?;
        let incomplete = Vec::from_iter(lacking.iter().map(|it| it.row));
        needed.judge(&self.background_snapshot(), &periods, incomplete, check)?;

        let mut retired = Retired::default();
        for period in periods {
            let outcome = without_writers(caller, || {
                // Clients may have referred to its rows since.
                needed.judge(&self.background_snapshot(), &[period], Vec::new(), check)?;
                self.retire_period(period, archived, &needed.kept, check)
            });
            match outcome? {
                Some(rows) => retired.rows += rows,
                None => {
                    // Its rows stay, and so must those of later periods that they refer to.
                    needed.going.remove(&period);
                    retired.changed_periods += 1;
                }
            }
        }
        retired.kept = needed.kept.len() as u64;
        Ok(retired)
    }

    /// Tells how many rows it has deleted, which it does in one transaction. `None` if any differs from the archive's.
    fn retire_period(
        &self,
        period: ScopeId,
        archived: &Snapshot,
        kept: &BTreeSet<RowKey>,
        check: &dyn Fn() -> Result<()>,
    ) -> Result<Option<u64>> {
        let (store, stored) = (self.store(), self.store().snapshot());
        let heads = |it: &Snapshot| it.head_summary(period, WriterId::MIN..=WriterId::MAX);
        let is_unchanged =
            heads(&stored).map_err(from_store)? == heads(archived).map_err(from_store)?;
        let (mut draft, mut count) = (store.draft(&stored), 0);
        // No lock keeps a merge from bringing a row that refers to these, and that must be listed.
        draft.keep_notes();
        for item in stored.item_keys(period, Dot::MIN..=Dot::MAX) {
            check()?;
            let (place, key) = item.map_err(from_store)?;
            // A late row of a dropped table is listed until it is dismissed.
            if catalog_of(&stored).table(key.table.0).is_none() || kept.contains(&key) {
                continue;
            }
            let mut row = stored.document(key).map_err(from_store)?;
            // A row has an item for each write that still shows, and one of them has its location.
            let is_its_turn = (row.location_cell_in(period)).is_some_and(|it| it.place == place);
            if !is_its_turn || !row.is_visible() || row.scope() != Some(period) {
                continue;
            }
            if !is_unchanged && archived.document(key).map_err(from_store)? != row {
                return Ok(None);
            }
            // A late edit is listed with the row's key.
            let keep = stored.schema().key_columns(key.table);
            let spared = take_listed_values(catalog_of(&stored), key, &mut row);
            let deleted = draft.delete_sparing(key, (&row, &spared), &keep, Delete::Plain);
            deleted.map_err(from_store)?;
            count += 1;
        }
        store.commit(draft).map_err(from_store)?;
        Ok(Some(count))
    }
}

/// Runs `work` while no other client of this node writes a table that ages, or one that refers to such a table.
fn without_writers<T>(caller: &Transaction, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let (catalog, savepoint) = (caller.catalog(), caller.savepoint());
    let refers_to_aged = |table: &Table| {
        let mut links = table.constraints.iter().filter_map(|it| catalog.link(it));
        links.any(|it| ages(&catalog, it.parent))
    };
    let mut tables = (catalog.tables()).filter(|it| ages(&catalog, it) || refers_to_aged(it));
    let locked = tables.try_for_each(|it| {
        caller
            .lock_table(it.oid, TableLock::Exclusive, Wait::Block)
            .map(drop)
    });
    let outcome = locked.and_then(|()| work());
    caller.roll_back_to(&savepoint);
    outcome
}
