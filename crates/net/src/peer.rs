//! Connections to single peers: making them, driving them and reporting on them.

pub(crate) mod advertised;
pub(crate) mod backlogs;
pub(crate) mod barrier;
pub(crate) mod calls;
pub(crate) mod connection;
pub(crate) mod detours;
pub(crate) mod dialling;
pub(crate) mod discovery;
pub(crate) mod diversions;
pub(crate) mod fallback;
mod herald;
pub(crate) mod holders;
pub(crate) mod old_snapshots;
pub(crate) mod pace;
pub(crate) mod parcels;
pub(crate) mod partners;
pub(crate) mod pool;
pub(crate) mod report;
pub(crate) mod schedule;
pub(crate) mod table;
pub(crate) mod tunnels;
pub(crate) mod udp;
pub(crate) mod uploads;
pub(crate) mod waits;

use std::time::Instant;

use siding_transport::timer;
use tokio::sync::watch;

/// Waits for the next of the `changes`, but no longer than until `deadline`.
async fn until_changed(changes: &mut watch::Receiver<()>, deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => {
            let left = deadline.saturating_duration_since(Instant::now());
            _ = timer::timeout(left, changes.changed()).await;
        }
        None => _ = changes.changed().await,
    }
}
