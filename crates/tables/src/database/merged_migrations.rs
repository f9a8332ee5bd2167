//! What a full depot does so that a migration destroys no more than it was meant to, whichever node is lost, restored or killed.
//!
//! Whatever a merge would erase is saved before it. All that follows a merge goes by stored rows alone, so it can be done again
//! at any time.

pub(super) mod originals;
mod overruled_casts;

use std::sync::Arc;

use parking_lot::Mutex;
use siding_store::{Preview, ScopeSet, Store};
use siding_values::Result;

use super::Database;
use crate::conflicts::removals::escrow::Escrow;
use crate::conflicts::removals::second_hand;
use crate::derive::StoredSchema;
use crate::derive::closing::Signs;
use crate::errors::to_store;
use crate::interrupt::Interrupt;
use crate::read::snapshot::Snapshot;

/// See [`Store::precede_merges`].
pub(super) fn save_before_merge(store: &Store, mut preview: Preview) -> siding_store::Result<()> {
    let stored = store.snapshot();
    Signs::note_own_releases(&stored, store.node())?;
    if *stored.holdings() != ScopeSet::Everything {
        return Ok(());
    }
    let after = preview.schema(&stored)?;
    if !Arc::ptr_eq(&after, stored.schema()) {
        let now = Snapshot::committed(stored.clone(), &Arc::default(), None);
        second_hand::keep_own_rows(store, &now, &mut preview).map_err(to_store)?;
    }
    let after = StoredSchema::catalog_of(&*after);
    overruled_casts::save_own_values(store, (&stored, after), &mut preview).map_err(to_store)
}

#[derive(Default)]
pub(super) struct MergedMigrations {
    escrow: Escrow,
    /// Held while originals are put back or deleted.
    originals_turn: Mutex<()>,
}

impl MergedMigrations {
    /// Brings saved values to where queries find them. To be called after each merge, and at a start.
    pub fn bring_back(&self, store: &Store, interrupt: &Interrupt) -> Result<()> {
        let stored = store.snapshot();
        if *stored.holdings() != ScopeSet::Everything {
            return Ok(());
        }
        if !Escrow::is_empty(&stored) {
            self.escrow.shelve(store)?;
        }
        if stored.row_count(originals::TABLE) > 0 {
            let _turn = self.originals_turn.lock();
            overruled_casts::put_back_originals(store, interrupt)?;
        }
        Ok(())
    }

    /// Deletes the saved values that are no longer needed. True if more may become so without any change of the store.
    ///
    /// A lone depot ends an escrow only as a backup starts. Just after one, its deletes would make that backup too
    /// old for any tablet to be safe.
    pub fn let_go(&self, database: &Database, is_starting_backup: bool) -> Result<bool> {
        let (store, stored) = (database.store(), database.store().snapshot());
        let has_originals = stored.row_count(originals::TABLE) > 0;
        let is_idle = !has_originals && Escrow::is_empty(&stored);
        let interpreter = database.checker.interpreter();
        let Some(interpreter) = interpreter.filter(|it| !is_idle && it.is_ready()) else {
            return Ok(false);
        };
        if *stored.holdings() != ScopeSet::Everything {
            return Ok(false);
        }
        let others = database.other_full_depots()?;
        if has_originals {
            let _turn = self.originals_turn.lock();
            originals::let_go(store, &store.snapshot(), &others)?;
        }
        if !Escrow::is_empty(&stored) && (is_starting_backup || !others.is_empty()) {
            self.escrow.release(store, &*interpreter)?;
        }
        Ok(!others.is_empty() && !Escrow::is_empty(&store.snapshot()))
    }
}
