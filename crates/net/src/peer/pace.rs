//! How far a connection's transfers have come, and how long they have left at their speed so far.
//!
//! A sender knows only what it has queued, which on a poor link is far ahead of what has arrived. So while a large batch is
//! coming in, the receiver tells it now and then.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_sync::{Progress, Status};
use tokio::sync::watch;

const TELLING_INTERVAL: Duration = Duration::from_secs(1);

/// A running transfer of rows.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub done: u64,
    pub total: u64,
    /// `None` until it has got further than when it was first seen.
    pub time_left: Option<Duration>,
}

/// Both directions of one connection.
#[derive(Default)]
pub(crate) struct Paces {
    sending: Mutex<Pace>,
    receiving: Mutex<Pace>,
    /// What the peer is to be told.
    arrived: watch::Sender<Option<Progress>>,
    /// The bytes of large values that were last known to be left to send, and to receive.
    values: Mutex<[u64; 2]>,
    /// Whether rows or large values are left to cross, in either direction.
    is_busy: watch::Sender<bool>,
}

impl Paces {
    pub fn observe(&self, status: &Status) {
        self.receiving
            .lock()
            .observe(status.receiving, Instant::now());
        self.arrived
            .send_if_modified(|told| std::mem::replace(told, status.receiving) != status.receiving);
        self.note_backlog();
    }

    fn note_backlog(&self) {
        self.is_busy.send_if_modified(|known| {
            let is_busy = self.has_rows_left() || self.value_bytes_left() > 0;
            std::mem::replace(known, is_busy) != is_busy
        });
    }

    pub fn has_rows_left(&self) -> bool {
        let mut transfers = self.transfers().into_iter().flatten();
        transfers.any(|transfer| transfer.done < transfer.total)
    }

    /// Takes in how much of large values is left to send and to receive, where that is news.
    pub fn note_values(&self, backlogs: [Option<u64>; 2]) {
        if backlogs == [None; 2] {
            return;
        }
        for (known, bytes) in self.values.lock().iter_mut().zip(backlogs) {
            *known = bytes.unwrap_or(*known);
        }
        self.note_backlog();
    }

    /// In the direction that has more.
    pub fn value_bytes_left(&self) -> u64 {
        let [to_send, to_receive] = *self.values.lock();
        to_send.max(to_receive)
    }

    /// Waits until rows or large values are left to cross, or until none are.
    pub async fn until_busy(&self, is_busy: bool) {
        _ = self.is_busy.subscribe().wait_for(|it| *it == is_busy).await;
    }

    pub fn hear(&self, arrived: Option<Progress>) {
        let arrived = arrived.map(|Progress { done, total }| Progress {
            done: done.min(total),
            total,
        });
        self.sending.lock().observe(arrived, Instant::now());
        self.note_backlog();
    }

    /// What there is to tell the peer, once it differs from `told`.
    pub async fn news(&self, told: Option<Progress>) -> Option<Progress> {
        let mut arrived = self.arrived.subscribe();
        loop {
            _ = arrived.wait_for(|now| *now != told).await;
            // The end is told at once, or a peer that is in sync would seem to be sending still.
            _ = tokio::time::timeout(TELLING_INTERVAL, arrived.wait_for(Option::is_none)).await;
            if let now = *arrived.borrow()
                && now != told
            {
                return now;
            }
        }
    }

    /// What is being sent, and what is being received.
    pub fn transfers(&self) -> [Option<Transfer>; 2] {
        [&self.sending, &self.receiving].map(|pace| pace.lock().transfer(Instant::now()))
    }
}

/// When one direction's transfer was first seen, how far it had come by then, and how far it has now.
#[derive(Default)]
struct Pace(Option<(Instant, u64, Progress)>);

impl Pace {
    fn observe(&mut self, progress: Option<Progress>, now: Instant) {
        self.0 = progress.map(|new| match self.0 {
            Some((since, first, old)) if old.total == new.total && old.done <= new.done => {
                (since, first, new)
            }
            _ => (now, new.done, new),
        });
    }

    fn transfer(&self, now: Instant) -> Option<Transfer> {
        let (since, first, Progress { done, total }) = self.0?;
        let share_left = total.saturating_sub(done) as f64 / (done - first) as f64;
        let time_left =
            Duration::try_from_secs_f64(now.duration_since(since).as_secs_f64() * share_left).ok();
        Some(Transfer {
            done,
            total,
            time_left,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_follows_from_the_speed_of_this_transfer_alone() {
        let (mut pace, start) = (Pace::default(), Instant::now());
        let mut left = |second, done, total| {
            let now = start + Duration::from_secs(second);
            pace.observe(Some(Progress { done, total }), now);
            pace.transfer(now)
                .unwrap()
                .time_left
                .map(|time| time.as_secs())
        };
        assert_eq!(
            [left(0, 100, 1000), left(1, 100, 1000), left(2, 400, 1000)],
            [None, None, Some(4)]
        );
        assert_eq!(
            [left(3, 0, 50), left(4, 25, 50), left(5, 50, 50)],
            [None, Some(1), Some(0)]
        );
    }
}
