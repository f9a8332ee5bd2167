//! The thread that has the store pack its loose rows, so that scans stay quick and the disk small.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use siding_store::{Packed, Store};

/// How long the thread waits after a change before it looks, which bounds how often it wakes.
const PAUSE: Duration = Duration::from_millis(500);

/// Starts the thread. It sleeps while nothing is written.
pub fn start(store: &Arc<Store>) -> Result<()> {
    let (wake, changes) = mpsc::sync_channel(1);
    store.listen(move |_| _ = wake.try_send(()));
    let store = store.clone();
    let work = move || {
        while changes.recv().is_ok() {
            std::thread::sleep(PAUSE);
            // A full or damaged disk is reported by the store itself, and loose rows do no harm.
            if let Err(error) = pack_all(&store) {
                tracing::debug!(%error, "could not pack rows");
            }
        }
    };
    std::thread::Builder::new()
        .name("packing".into())
        .spawn(move || siding_store::restart_after_panics(&work))?;
    Ok(())
}

fn pack_all(store: &Store) -> siding_store::Result<()> {
    loop {
        match store.pack_rows()? {
            Packed::Step => {}
            Packed::PutOff => std::thread::sleep(PAUSE),
            Packed::Nothing => return Ok(()),
        }
    }
}
