//! A second opinion on the time. A node alone cannot tell a clock that has jumped ahead from having been switched off.

use std::time::Instant;

use parking_lot::Mutex;
use siding_crdt::{Ceiling, Cell, RowKey};
use siding_disk::Result;

use crate::store::Store;

/// Listeners are told when the confirmed time may have leapt by more than this.
const LEAP_MICROS: u64 = 3_600_000_000;

/// The reading of the foremost clock that a peer has shown in this run, and when it was current.
#[derive(Default)]
pub(crate) struct PeerClocks(Mutex<Option<(u64, Instant)>>);

fn by_now((micros, at): (u64, Instant)) -> u64 {
    micros.saturating_add(at.elapsed().as_micros() as u64)
}

impl Store {
    /// Notes what a peer's clock says now.
    pub fn hear_clock(&self, micros: u64) {
        let mut foremost = self.peer_clocks.0.lock();
        let known = foremost.map_or(0, by_now);
        *foremost = Some((known.max(micros), Instant::now()));
        drop(foremost);
        if micros.saturating_sub(known) > LEAP_MICROS {
            self.shared.announce();
        }
    }

    /// The time that both this node's clock and some peer's have reached. `None` until a peer has been heard.
    pub fn confirmed_time(&self) -> Option<u64> {
        let theirs = self.peer_clocks.0.lock().map(by_now)?;
        Some(theirs.min((self.options().clock)()))
    }
}

impl Store {
    /// Whether the times of these cells of the row `key` may be taken from a peer with this
    /// ceiling.
    pub fn is_under(&self, ceiling: Ceiling, key: RowKey, cells: &[Cell]) -> Result<bool> {
        // How far honest writes can be taken to have raised a time since this node last saw it.
        const RAISE_MAX: u64 = 64;

        for cell in cells {
            let peak = cell.version.time.peak();
            if peak <= ceiling.at(0) || peak <= ceiling.at((self.options().clock)()) {
                continue;
            }
            // A node with a faster clock may have taken this from a hostile peer. What we have of
            // it already must stay writable, however slow our own clock is.
            let stored = self.snapshot().document(key)?;
            let known = stored.cells().iter().map(|cell| cell.version.time.peak());
            if peak > known.max().unwrap_or(0).saturating_add(RAISE_MAX) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
