//! The thread that has the store fold its loose rows into segments and rewrite those, so that scans stay quick and the disk small.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use siding_store::{Packed, Store};

use crate::chore::{Bell, Chore};

/// How long the thread waits after a change before it looks, which bounds how often it wakes.
const PAUSE: Duration = Duration::from_millis(500);
/// Rewriting layers while more keep coming would write the same rows again and again.
const LULL: Duration = Duration::from_secs(3);

/// Starts the thread. It sleeps while nothing is written.
pub fn start(store: &Arc<Store>) -> Result<Chore> {
    Chore::follow_changes("packing", store, |store, bell| {
        while !bell.is_stopped() {
            bell.wait(Duration::MAX);
            bell.pause(PAUSE);
            // A full or damaged disk is reported by the store itself, and loose rows do no harm.
            if let Err(error) = pack_all(store, bell) {
                tracing::debug!(%error, "could not pack rows");
            }
        }
    })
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
