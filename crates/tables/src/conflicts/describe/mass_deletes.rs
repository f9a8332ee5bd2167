//! The peers' transactions that have deleted much of a table, which an operator may want to take back.

use std::sync::Arc;

use siding_store::{ScopeId, Version};
use siding_values::Result;

use super::Describer;
use super::history::transaction_id;
use crate::derive::undone;
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;

/// One row of `siding.mass_deletes`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MassDelete {
    pub transaction_id: String,
    /// In microseconds since 1970.
    pub applied_at: u64,
    pub written_by: Option<String>,
    pub table_name: Option<String>,
    pub rows: u64,
    /// How many the table had on this node.
    pub rows_before: u64,
    /// Whether it has been undone or undeleted, which only a full depot knows.
    pub is_undone: bool,
}

/// Those that are in the history, the oldest first.
pub fn mass_deletes(stored: &siding_store::Snapshot) -> Result<Vec<MassDelete>> {
    Snapshot::committed(stored.clone(), &Arc::default(), None).mass_deletes()
}

impl Snapshot {
    /// `siding.mass_deletes`.
    pub fn mass_deletes(&self) -> Result<Vec<MassDelete>> {
        let (describer, mut found) = (Describer::new(self), Vec::new());
        for (delete, applied_at) in self.stored.mass_deletes().map_err(from_store)? {
            let Version { author, .. } = delete.transaction;
            found.push(MassDelete {
                transaction_id: transaction_id(delete.transaction),
                applied_at,
                written_by: describer.name_of_writer(author, ScopeId::GLOBAL)?,
                table_name: describer.catalog.listed_name(delete.table.0),
                rows: delete.rows,
                rows_before: delete.rows_before,
                is_undone: undone::has_withdrawn_deletes(&self.stored, delete.transaction)?,
            });
        }
        Ok(found)
    }
}
