//! Reading from the history what a transaction did.

use std::collections::BTreeSet;

use siding_store::{HistoryEntry, HistorySearch, Operation, RowKey, ScopeId};
use siding_values::{Error, Result, error};

use super::Undo;
use crate::conflicts::transaction_id;
use crate::errors::from_store;

/// A transaction's entries.
#[derive(Default)]
pub(super) struct Work {
    pub entries: Vec<HistoryEntry>,
    /// Those of the changes that brought it.
    pub positions: BTreeSet<u64>,
    /// Whether the history may lack some.
    pub has_gap: bool,
    /// The rows that a later transaction has deleted too. They are for that one to put back, and have no entries here.
    pub deleted_later: BTreeSet<RowKey>,
}

impl Undo<'_> {
    /// The entries in the scopes that `is_wanted` picks.
    pub(super) fn read_work(
        &mut self,
        mut is_wanted: impl FnMut(ScopeId) -> Result<bool>,
    ) -> Result<Work> {
        let search = HistorySearch {
            row: None,
            transaction: Some(self.transaction),
            wants_inserted_values: true,
        };
        let stored = self.by.latest().stored;
        let mut history = stored.history(search).map_err(from_store)?;
        let mut work = Work::default();
        let mut is_known = self.ledger.has_withdrawn_deletes_of(self.transaction)?;
        while let Some((entry, applied)) = history.advance().map_err(from_store)? {
            self.by.reader.interrupt.check()?;
            is_known = true;
            if is_wanted(entry.scopes.0)? {
                work.has_gap |= !applied.is_whole;
                self.applied_at = self.applied_at.min(applied.at);
                work.positions.insert(applied.position);
                work.entries.push(entry);
            }
        }
        if !is_known {
            return Err(unknown_transaction(&transaction_id(self.transaction)));
        }

        let is_delete = |it: &mut HistoryEntry| {
            matches!(it.operation, Operation::Delete | Operation::RepeatedDelete)
        };
        let deleted = work.entries.extract_if(.., is_delete).map(|it| it.key);
        for delete in stored.last_deletes(deleted).map_err(from_store)? {
            if delete.entry.transaction != self.transaction {
                work.deleted_later.insert(delete.entry.key);
                continue;
            }
            for other in delete.earlier {
                if !self.ledger.has_withdrawn_deletes_of(other)? {
                    self.other_deletes.insert(delete.entry.key, other);
                }
            }
            work.entries.push(delete.entry);
        }
        Ok(work)
    }
}

/// The error for an id that is not in the history.
pub fn unknown_transaction(id: &str) -> Error {
    let error = error!(
        UNDEFINED_OBJECT,
        "transaction \"{id}\" is not in this depot's history"
    );
    error.with_hint("The ids are in siding.history.transaction_id.")
}
