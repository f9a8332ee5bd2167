//! On a tablet that is short of processor time, large frames are decoded and encoded before anything is merged.
//!
//! Otherwise a merge's threads leave the decoder too little to keep up with the link. Each merge then finds little that has arrived,
//! and many small merges cost far more than a few large ones (`journal/decoding-first.md`). It goes by how the last frames fared:
//!
//! | they | the tablet is | so |
//! | --- | --- | --- |
//! | had a core to themselves | | nothing waits, since that would only leave other cores idle |
//! | did not | *starved* | a large merge pauses during each frame, and compaction is put off |
//! | also left hardly a gap between them | *behind* | no large merge begins, since it would get nowhere and only make one more |
//!
//! No merge waits while urgent work does, or while the disk is short of room. A depot has `sync/src/apply/rush.rs` instead.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_platform::machine::thread_time;

use crate::node::Node;
use crate::spell::Spell;

/// Frames that get less than this share of a core are starved.
const ENOUGH: f64 = 2.0 / 3.0;
/// A merge gets nowhere in gaps of less than this share of the frames' time.
const SMALL_GAPS: f64 = 0.25;
/// A tablet has caught up once no frame has come for so long. The last merge begins that much later.
const LULL: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct Precedence {
    times: Mutex<FrameTimes>,
    behind: Spell,
}

/// How the last frames fared. Each counts a quarter less than the next.
#[derive(Default)]
struct FrameTimes {
    computing: Duration,
    in_all: Duration,
    gaps: Duration,
    running: usize,
    last_end: Option<Instant>,
}

impl FrameTimes {
    fn begin(&mut self, now: Instant) {
        if let Some(end) = self.last_end.filter(|_| self.running == 0) {
            // Hours without a frame say no more of the next ones than seconds do.
            self.gaps += now.saturating_duration_since(end).min(self.in_all);
        }
        self.running += 1;
    }

    fn end(&mut self, computing: Duration, began: Instant, now: Instant) {
        self.computing = self.computing * 3 / 4 + computing;
        self.in_all = self.in_all * 3 / 4 + now.saturating_duration_since(began);
        self.gaps = self.gaps * 3 / 4;
        self.running -= 1;
        self.last_end = Some(now);
    }

    fn is_starved(&self) -> bool {
        self.computing < self.in_all.mul_f64(ENOUGH)
    }

    fn is_behind(&self) -> bool {
        self.running > 0 && self.is_starved() && self.gaps < self.in_all.mul_f64(SMALL_GAPS)
    }
}

/// Times a frame until it is dropped.
struct Timing<'a> {
    precedence: &'a Precedence,
    began: Instant,
    computed: Duration,
}

impl Drop for Timing<'_> {
    fn drop(&mut self) {
        let computing = thread_time().saturating_sub(self.computed);
        let mut times = self.precedence.times.lock();
        times.end(computing, self.began, Instant::now());
        self.precedence.behind.set(times.is_behind());
    }
}

impl Precedence {
    pub fn is_starved(&self) -> bool {
        self.times.lock().is_starved()
    }

    /// Also says whether the tablet is starved.
    fn begin_frame(&self) -> (Timing<'_>, bool) {
        let (began, mut times) = (Instant::now(), self.times.lock());
        times.begin(began);
        self.behind.set(times.is_behind());
        let timing = Timing {
            precedence: self,
            began,
            computed: thread_time(),
        };
        (timing, times.is_starved())
    }
}

impl Node {
    /// Runs `work`, which decodes or encodes a large frame on this thread.
    pub fn before_merges<T>(&self, work: impl FnOnce() -> T) -> T {
        if self.is_depot(self.id) {
            return work();
        }
        let (_timing, is_starved) = self.precedence.begin_frame();
        let pauses = is_starved && self.replica.may_merges_wait();
        let _paused = pauses.then(|| self.store.pause_merges());
        work()
    }
}

/// Tells the replica whenever the tablet falls behind, or catches up.
pub(crate) async fn keep_telling(node: Arc<Node>) {
    loop {
        node.precedence.behind.until_begun().await;
        node.replica.set_behind(true);
        node.precedence.behind.until_over_for(LULL).await;
        node.replica.set_behind(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is starved and behind during the frame that follows these. Each has a gap, its time computing and its time in all.
    fn after(frames: &[[u64; 3]]) -> (bool, bool) {
        let (mut times, mut now) = (FrameTimes::default(), Instant::now());
        for frame in frames {
            let [gap, computing, in_all] = frame.map(Duration::from_millis);
            times.begin(now + gap);
            times.end(computing, now + gap, now + gap + in_all);
            now += gap + in_all;
        }
        assert!(!times.is_behind());
        times.begin(now);
        (times.is_starved(), times.is_behind())
    }

    #[test]
    fn it_goes_by_the_frames_share_of_a_core_and_by_their_gaps() {
        assert_eq!(after(&[]), (false, false));
        assert_eq!(after(&[[0, 100, 110]; 9]), (false, false));
        assert_eq!(after(&[[200, 100, 200]; 9]), (true, false));
        assert_eq!(after(&[[10, 100, 400]; 9]), (true, true));
    }

    #[test]
    fn neither_one_short_frame_nor_a_night_outweighs_the_others() {
        let slow = [0, 100, 400];
        assert_eq!(after(&[slow, slow, [0, 10, 10]]), (true, true));
        assert_eq!(
            after(&[slow, [36_000_000, 100, 400], slow, slow]),
            (true, true)
        );
    }
}
