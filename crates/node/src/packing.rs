//! The thread that has the store fold its loose rows into segments and rewrite those, so that scans stay quick and the disk small.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use siding_net::Network;
use siding_store::{Packed, Store};

use crate::chore::{Bell, Chore};

/// How long the thread waits after a change before it looks, which bounds how often it wakes.
const PAUSE: Duration = Duration::from_millis(500);
/// Rewriting layers while more keep coming would write the same rows again and again.
const LULL: Duration = Duration::from_secs(3);
/// A node that has had no change for this long, and reaches no peer, gets ready for its next resync.
const IDLE: Duration = Duration::from_secs(3);

/// Starts the thread. It sleeps while nothing is written.
pub fn start(store: &Arc<Store>, network: &Arc<Network>) -> Result<Chore> {
    let network = Arc::downgrade(network);
    let is_away = move || network.upgrade().is_some_and(|it| !it.is_connected());
    Chore::follow_changes("packing", store, move |store, bell| {
        while !bell.is_stopped() {
            if !bell.wait(IDLE) {
                while !bell.is_stopped()
                    && is_away()
                    && report(store.prepare_resync()) == Some(true)
                {}
                bell.wait(Duration::MAX);
            }
            bell.pause(PAUSE);
            report(pack_all(store, bell));
        }
    })
}

/// A full or damaged disk is reported by the store itself, and loose rows do no harm.
fn report<T>(outcome: siding_store::Result<T>) -> Option<T> {
    let log = |error: &_| tracing::debug!(%error, "could not pack rows");
    outcome.inspect_err(log).ok()
}

fn pack_all(store: &Store, bell: &Bell) -> siding_store::Result<()> {
    while !bell.is_stopped() {
        match store.pack_rows_after(LULL)? {
            Packed::Step => {}
            Packed::PutOff => bell.pause(PAUSE),
            Packed::Nothing => break,
        }
    }
    Ok(())
}
