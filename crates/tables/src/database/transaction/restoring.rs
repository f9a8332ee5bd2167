//! Restoring a dump whose rows break their constraints, as merged rows may.
//!
//! The dump's label says which tables have such rows. While the session that has applied it restores, those rows are taken and
//! listed again. Otherwise one of them would cost its whole table, or its key.

use siding_values::Result;

use super::Transaction;
use crate::schema::catalog::Oid;

impl Transaction {
    /// Whether the session has the settings of a restore.
    pub fn set_restoring(&self, is_restoring: bool) {
        self.state.lock().is_restoring = is_restoring;
    }

    /// Notes that the dump has listed rows in `table`.
    pub fn expect_conflicts_in(&self, table: Oid) {
        self.connection
            .0
            .state
            .lock()
            .dumped_with_conflicts
            .insert(table);
    }

    /// Passes on the outcome of checking rows of `table`, unless they are to be listed instead.
    pub(super) fn unless_restored(&self, table: Oid, outcome: Result<()>) -> Result<()> {
        if outcome.as_ref().is_err_and(crate::errors::is_of_row) {
            let mut state = self.state.lock();
            if state.is_restoring
                && self
                    .connection
                    .0
                    .state
                    .lock()
                    .dumped_with_conflicts
                    .contains(&table)
            {
                state.keeps_notes = true;
                return Ok(());
            }
        }
        outcome
    }
}
