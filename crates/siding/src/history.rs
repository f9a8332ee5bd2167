//! The thread that keeps the history within `--history-days` and `--history-mb`, and the cuts for steps within their limits.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use siding_store::{HistoryTrimmer, Store};

/// How long the thread waits after it has looked, which bounds how often it wakes.
const PAUSE: Duration = Duration::from_secs(1);
/// Entries also grow old while nothing is written.
const IDLE_PAUSE: Duration = Duration::from_secs(3600);

/// Starts the thread.
pub fn start(store: &Arc<Store>) -> Result<()> {
    let (wake, changes) = mpsc::sync_channel(1);
    store.listen(move |_| _ = wake.try_send(()));
    let store = store.clone();
    let work = move || {
        let mut trimmer = HistoryTrimmer::default();
        loop {
            // A full or damaged disk is reported by the store itself.
            if let Err(error) = trimmer.trim(&store) {
                tracing::debug!(%error, "could not trim the history");
            }
            if let Err(error) = store.trim_cuts() {
                tracing::debug!(%error, "could not trim the cuts");
            }
            std::thread::sleep(PAUSE);
            _ = changes.recv_timeout(IDLE_PAUSE);
        }
    };
    std::thread::Builder::new()
        .name("history".into())
        .spawn(move || siding_store::restart_after_panics(&work))?;
    Ok(())
}
