//! Taking closed rows to their scopes: the roll call, the move and its rescue. `derive/closing.rs` has the idea.

mod accounts;
pub(crate) mod claims;
mod destinations;
pub(crate) mod former_spares;
pub(crate) mod forwarding;
pub(crate) mod itinerary;
mod mover;
pub(crate) mod rescue;
mod roll_call;
pub(crate) mod safeguard;

use std::sync::Arc;
use std::time::Duration;

use siding_store::{ScopeSet, Snapshot};
use siding_values::Result;

pub(crate) use self::mover::{Mover, Occasion, Progress};
pub(crate) use self::roll_call::RollCall;
use self::safeguard::Writes;
use super::Database;
use crate::derive::closing::{closed_rows, may_have_closed_rows, tables_with_closed_rows};
use crate::derive::earlier_rows::CALLS;
use crate::schema::catalog::Oid;

/// How long `siding.rules` waits for other depots to say what they have.
const REPORT_PATIENCE: Duration = Duration::from_millis(500);

/// A table with closed rows, as `siding.rules` shows it.
pub struct ClosedTable {
    pub table: Oid,
    pub rows: u64,
    /// The names of the members that have yet to answer.
    pub awaited: Vec<String>,
    /// Whether all have, and the rows wait for a second full depot or a backup. Only a full depot says so.
    pub awaits_backup: bool,
}

impl Database {
    /// The tables that have closed rows now.
    pub fn closed_tables(&self) -> Result<Vec<ClosedTable>> {
        let (stored, mut found) = (self.store().snapshot(), Vec::new());
        for table in tables_with_closed_rows(&stored)? {
            let awaited =
                roll_call::awaited(&stored, &table, self.other_members().unwrap_or_default())?;
            let awaits_backup = awaited.is_empty()
                && *stored.holdings() == ScopeSet::Everything
                && !Writes::to_closed_rows(&stored, &table)?.are_safe(self, REPORT_PATIENCE)?;
            found.push(ClosedTable {
                awaits_backup,
                table: table.oid,
                rows: closed_rows(&stored, table.oid).try_fold(0, |n, row| row.map(|_| n + 1))?,
                awaited: roll_call::names(&stored, &awaited)?,
            });
        }
        Ok(found)
    }

    /// Takes in that a backup has been kept, and moves the closed rows that have waited for it, unless they are many.
    pub fn follow_backup(&self) {
        self.checker.tend_closed_rows(Occasion::AfterBackup);
    }

    /// Before a login: puts back the rows that a release has taken away, if a crash or catching up has kept that from being done.
    pub fn finish_rescues(&self) -> Result<()> {
        self.checker.finish_rescues()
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
    may_have_closed_rows(stored)
        || [roll_call::PROBES, CALLS]
            .iter()
            .any(|it| stored.row_count(*it) > 0)
}
