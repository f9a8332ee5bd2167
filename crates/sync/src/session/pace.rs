//! Sizing steps to the link.
//!
//! A small step shows sooner, and less of it is unseen when the signal goes. A large one compresses better, and takes fewer
//! merges. So a step is what the link carries in a few seconds, going by when the peer has received the earlier ones.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::config::Config;

const STEP_TIME: Duration = Duration::from_secs(3);
/// The transport would take many seconds' worth, and all of that would be sized before anything is known of the link.
const STEPS_IN_FLIGHT: usize = 6;
/// The rate is that of about so long, and of no less than the shorter time, since receipts can come in bunches.
const MEASURED_TIME: Duration = Duration::from_secs(4);
const MEASURED_TIME_MIN: Duration = Duration::from_millis(200);
/// A peer that has this many steps' worth to merge gains nothing by small ones, and each takes it a file.
const UNAPPLIED_STEPS: u64 = 8;

/// How fast one round's steps have crossed.
#[derive(Default)]
pub(crate) struct Pace {
    /// The numbers of the steps that the peer has yet to receive, and their rows.
    in_flight: VecDeque<(u64, u64)>,
    /// Some moments while the link was busy, each with the rows that had been received by then.
    receipts: VecDeque<(Instant, u64)>,
    rows_per_second: Option<f64>,
}

impl Pace {
    pub(crate) fn has_room(&self) -> bool {
        self.in_flight.len() < STEPS_IN_FLIGHT
    }

    /// The rows of the next step, if the peer has yet to apply so many.
    pub(crate) fn size(&self, config: &Config, unapplied_rows: u64) -> u64 {
        let (least, most) = (config.first_chunk_positions(), config.chunk_positions);
        let for_link = match self.rows_per_second {
            Some(rate) => (rate * STEP_TIME.as_secs_f64()) as u64,
            // These must keep a good link busy for a round trip, and still not be long on a bad one.
            None if self.in_flight.len() < 2 => least,
            None => 2 * least,
        };
        for_link
            .clamp(least, most)
            .max(unapplied_rows / UNAPPLIED_STEPS)
    }

    /// Takes in that the batch `number` is a step of so many `rows`.
    pub(crate) fn note_sent(&mut self, number: u64, rows: u64, now: Instant) {
        if self.in_flight.is_empty() {
            self.receipts = VecDeque::from([(now, 0)]);
        }
        self.in_flight.push_back((number, rows));
    }

    /// Takes in that the peer has all of the first so many `batches`.
    pub(crate) fn note_received(&mut self, batches: u64, now: Instant) {
        let before = self.receipts.back().map_or(0, |(_, rows)| *rows);
        let mut received = before;
        while let Some((_, rows)) = self.in_flight.pop_front_if(|(it, _)| *it <= batches) {
            received = received.saturating_add(rows);
        }
        if received == before {
            return;
        }
        // The first interval has a round trip in it, and so is left out as soon as another will do.
        while let Some(&(next, _)) = self.receipts.get(1)
            && let Some(&(oldest, rows)) = self.receipts.front()
            && now >= next + MEASURED_TIME_MIN
            && (rows == 0 || now > oldest + MEASURED_TIME)
        {
            self.receipts.pop_front();
        }
        if let Some(&(then, rows)) = self.receipts.front() {
            let time = now.saturating_duration_since(then).as_secs_f64();
            self.rows_per_second = Some((received - rows) as f64 / time);
        }
        self.receipts.push_back((now, received));
    }

    /// Takes in that the link has stopped. The outage says nothing of its rate.
    pub(crate) fn note_silence(&mut self) {
        self.receipts.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes of the steps on a link that carries so many rows a second, and is down for a minute after the tenth.
    fn sizes(rate: f64) -> Vec<u64> {
        let (config, mut pace) = (Config::new("".into()), Pace::default());
        let (mut now, mut sizes) = (Instant::now() + Duration::from_millis(400), Vec::new());
        for received in 1..=20 {
            while pace.has_room() {
                sizes.push(pace.size(&config, 0));
                pace.note_sent(sizes.len() as u64, sizes[sizes.len() - 1], now);
            }
            now += Duration::from_secs_f64(sizes[received - 1] as f64 / rate);
            if received == 10 {
                pace.note_silence();
                now += Duration::from_secs(60);
            }
            pace.note_received(received as u64, now);
        }
        sizes.split_off(STEPS_IN_FLIGHT)
    }

    #[test]
    fn a_step_takes_three_seconds_within_its_limits_whatever_outages_come() {
        assert!(sizes(100.0).iter().all(|size| *size == 2048));
        assert!(sizes(2000.0).iter().all(|size| size.abs_diff(6000) < 10));
        assert!(sizes(50_000.0).iter().all(|size| *size == 32_768));
    }
}
