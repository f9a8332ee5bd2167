//! How long a running transfer has left, judged by its speed so far.

use std::time::{Duration, Instant};

use siding_sync::Progress;

/// A running transfer of rows.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub done: u64,
    pub total: u64,
    /// `None` until it has got further than when it was first seen.
    pub time_left: Option<Duration>,
}

/// When one direction's transfer was first seen, and how far it had come by then.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pace(Option<(Instant, Progress)>);

impl Pace {
    pub fn observe(&mut self, progress: Option<Progress>, now: Instant) -> Option<Transfer> {
        let same = self.0.zip(progress).filter(|((_, first), new)| first.total == new.total && first.done <= new.done);
        self.0 = same.map(|(known, _)| known).or(progress.map(|progress| (now, progress)));
        let ((since, first), Progress { done, total }) = self.0.zip(progress)?;
        let share_left = total.saturating_sub(done) as f64 / (done - first.done) as f64;
        let time_left = Duration::try_from_secs_f64(now.duration_since(since).as_secs_f64() * share_left).ok();
        Some(Transfer { done, total, time_left })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_follows_from_the_speed_of_this_transfer_alone() {
        let (mut pace, start) = (Pace::default(), Instant::now());
        let mut left = |second, done, total| {
            let transfer = pace.observe(Some(Progress { done, total }), start + Duration::from_secs(second));
            transfer.unwrap().time_left.map(|time| time.as_secs())
        };
        assert_eq!([left(0, 100, 1000), left(1, 100, 1000), left(2, 400, 1000)], [None, None, Some(4)]);
        assert_eq!([left(3, 0, 50), left(4, 25, 50), left(5, 50, 50)], [None, Some(1), Some(0)]);
    }
}
