//! The thread that indexes the history, keeps it within `--history-days` and `--history-mb`, and logs mass deletes.
//! It also keeps the cuts for steps within their limits.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use siding_members::Roster;
use siding_store::{HistoryKeeper, Store};
use siding_tables::MassDelete;

use crate::chore::Chore;

/// How long the thread waits after it has looked, which bounds how often it wakes.
const PAUSE: Duration = Duration::from_secs(1);
/// Entries also grow old while nothing is written.
const IDLE_PAUSE: Duration = Duration::from_secs(3600);

/// Starts the thread. No row may have been written in this run.
pub fn start(store: &Arc<Store>) -> Result<Chore> {
    // A full or damaged disk is reported by the store itself.
    if let Err(error) = store.begin_history() {
        tracing::debug!(%error, "could not begin the history");
    }
    let earlier = store.snapshot().mass_deletes();
    Chore::follow_changes("history", store, move |store, bell| {
        let mut keeper = HistoryKeeper::default();
        let mut logged = earlier.clone().unwrap_or_default();
        while !bell.is_stopped() {
            if let Err(error) = log_mass_deletes(store, &mut logged) {
                tracing::debug!(%error, "could not look for mass deletes");
            }
            keeper.has_peers = Roster::new(&store.snapshot()).is_larger_than(1);
            if let Err(error) = keeper.tidy(store) {
                tracing::debug!(%error, "could not tidy the history");
            }
            if let Err(error) = store.trim_cuts() {
                tracing::debug!(%error, "could not trim the cuts");
            }
            bell.pause(PAUSE);
            bell.wait(IDLE_PAUSE);
        }
    })
}

fn log_mass_deletes(
    store: &Store,
    logged: &mut Vec<(siding_store::MassDelete, u64)>,
) -> Result<()> {
    let now = store.snapshot();
    let stored = now.mass_deletes()?;
    if stored == *logged {
        return Ok(());
    }
    for (stored, delete) in stored.iter().zip(siding_tables::mass_deletes(&now)?) {
        if !logged.contains(stored) {
            warn(&delete);
        }
    }
    *logged = stored;
    Ok(())
}

fn warn(delete: &MassDelete) {
    tracing::warn!(
        peer = delete.written_by,
        table = delete.table_name,
        rows = delete.rows,
        of = delete.rows_before,
        hint = format!(
            "if that was a mistake, call siding.undelete('{}') on a full depot",
            delete.transaction_id
        ),
        "one transaction has deleted a large share of a table"
    );
}
