//! The writes that let a slow transfer survive a crash or a power cut.
//!
//! They wait for the disk, which can take seconds on a busy depot. So a session hands them out, and
//! goes on sending and receiving meanwhile. If one fails, a crash costs more bytes or shows less progress, and that is all.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use siding_store::Store;

use crate::staging::files::UnflushedFile;
use crate::staging::retained::Retained;

/// Work that [`Session::next_flush`](crate::Session::next_flush) hands out.
pub struct Flush {
    /// The file of the batch that is arriving.
    pub(super) received: Option<UnflushedFile>,
    /// The frames that are on their way to the peer.
    pub(super) sent: Option<Arc<Retained>>,
    /// A store that has learnt that the peer has more of its commits.
    pub(super) store: Option<Arc<Store>>,
    /// The session's, which hands out one at a time.
    pub(super) is_running: Arc<AtomicBool>,
}

impl Flush {
    /// Returns once all is on the disk.
    pub fn run(self) {
        if let Some(sent) = &self.sent {
            sent.save();
        }
        if let Some(received) = &self.received {
            received.flush();
        }
        if let Some(store) = &self.store {
            _ = store.save_tally();
        }
    }
}

impl Drop for Flush {
    fn drop(&mut self) {
        self.is_running.store(false, Ordering::Release);
    }
}
