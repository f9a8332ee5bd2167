//! How much of one lane QUIC has sent.
//!
//! QUIC shares the link evenly among the lanes that have something to send, and takes nothing back. So a writer can leave the
//! link to another lane only if it has handed over little at a time.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tokio::sync::Notify;

/// Those of [`Lanes`](crate::Lanes), and two that the peer learns of when they are first used.
pub const LANES: u64 = 8;

/// It has one writer, which alone waits.
#[derive(Default)]
pub struct Outflow {
    sent: AtomicU64,
    /// What the writer last waited for.
    awaited: AtomicU64,
    reached: Notify,
}

impl Outflow {
    /// Takes in that the bytes up to `end` have left, perhaps not for the first time.
    pub fn note_sent(&self, end: u64) {
        let before = self.sent.fetch_max(end, SeqCst);
        if (before + 1..=end).contains(&self.awaited.load(SeqCst)) {
            self.reached.notify_one();
        }
    }

    pub async fn until_sent(&self, end: u64) {
        self.awaited.store(end, SeqCst);
        while self.sent.load(SeqCst) < end {
            self.reached.notified().await;
        }
    }
}
