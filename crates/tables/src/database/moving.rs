//! Taking closed rows to their scopes: the roll call, the move and its rescue. `derive/closing.rs` has the idea.

pub(crate) mod claims;
pub(crate) mod forwarding;
pub(crate) mod itinerary;
mod mover;
pub(crate) mod rescue;
mod roll_call;
pub(crate) mod spares;

use std::sync::Arc;

use siding_store::Snapshot;
use siding_values::Result;

pub(crate) use self::mover::{Mover, Occasion, Progress};
pub(crate) use self::roll_call::RollCall;
use super::Database;
use crate::derive::closing::{closed_rows, may_have_closed_rows, tables_with_closed_rows};
use crate::schema::catalog::Oid;

/// A table with closed rows, as `siding.rules` shows it.
pub struct ClosedTable {
    pub table: Oid,
    pub rows: u64,
    /// The names of the members that have yet to answer.
    pub awaited: Vec<String>,
}

impl Database {
    /// The tables that have closed rows now.
    pub fn closed_tables(&self) -> Result<Vec<ClosedTable>> {
        let (stored, mut found) = (self.store().snapshot(), Vec::new());
        for table in tables_with_closed_rows(&stored)? {
            let awaited =
                roll_call::awaited(&stored, &table, self.other_members().unwrap_or_default())?;
            found.push(ClosedTable {
                table: table.oid,
                rows: closed_rows(&stored, table.oid).try_fold(0, |n, row| row.map(|_| n + 1))?,
                awaited: roll_call::names(&stored, &awaited)?,
            });
        }
        Ok(found)
    }

    /// Answers roll calls, and moves closed rows if that falls to this node.
    pub(crate) fn tend_closed_rows(self: &Arc<Self>, occasion: Occasion) -> Result<Progress> {
        // Such a node does not yet know all that it has written.
        let is_ready = self.checker.interpreter().is_some_and(|it| it.is_ready());
        if !is_ready || self.store().needs_salvage() {
            return Ok(Progress::PutOff);
        }
        let has_answered = self.roll_call.answer(self.store())?;
        let progress = self.mover.move_rows(self, occasion)?;
        Ok(if has_answered {
            progress
        } else {
            Progress::PutOff
        })
    }
}

/// Whether [`Database::tend_closed_rows`] may find anything to do. It reads nothing from disk.
pub(crate) fn may_need_tending(stored: &Snapshot) -> bool {
    may_have_closed_rows(stored) || stored.row_count(roll_call::PROBES) > 0
}
