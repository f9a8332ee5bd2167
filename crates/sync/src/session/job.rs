//! The work of making one frame of the bulk stream, which a session hands out so that it need not
//! be done under its lock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use siding_crdt::Level;

use crate::error::Result;
use crate::proto::frame::fit_to;
use crate::session::overtaking::Search;
use crate::session::passing::Passing;
use crate::session::relays::Replay;
use crate::session::upload::{FramePlan, Source};

/// Whether the peer still wants a job's frame. One that it does not want need not be sent, nor any
/// later of its batch.
#[derive(Clone, Default)]
pub struct Demand(Arc<AtomicBool>);

impl Demand {
    /// Whether the frame is no longer wanted.
    pub fn has_ended(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn end(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A frame that is yet to be made. Jobs may run in parallel.
pub struct Job {
    pub(crate) demand: Demand,
    pub(crate) work: Work,
    /// That of its connection.
    pub(crate) level: Level,
}

pub(crate) enum Work {
    /// A frame with only a manifest.
    Heading(Bytes),
    Rows(FramePlan),
    /// Frames that are made already, and the rows that are to follow them. There is at least one.
    Made(VecDeque<Bytes>, Option<FramePlan>),
    Replay(Box<Replay>),
    Pass(Box<Passing>),
    /// Finds the early transactions of a snapshot, and sends them.
    Early(Search, Box<Source>),
}

impl Job {
    /// Whether it takes about as long as a commit, rather than tens of milliseconds.
    pub fn is_small(&self) -> bool {
        match &self.work {
            Work::Heading(..) | Work::Made(..) => true,
            Work::Replay(replay) => replay.is_as_it_came(),
            Work::Pass(passing) => !passing.is_narrowed(),
            Work::Rows(plan) => plan.is_small(),
            Work::Early(..) => false,
        }
    }

    /// Tells later whether its frame is still wanted.
    pub fn demand(&self) -> Demand {
        self.demand.clone()
    }

    /// Returns the frame. It may also return the rest of the job, whose frame is the next to send.
    pub fn run(self) -> Result<(Bytes, Option<Job>)> {
        let (frame, rest) = match self.work {
            Work::Heading(frame) => (frame, None),
            Work::Rows(plan) if plan.is_small() => first_of(plan.encode()?),
            Work::Rows(plan) => first_of(plan.replica().ahead_of_merges(|| plan.encode())?),
            Work::Made(frames, rest) => first_of((frames, rest)),
            Work::Early(search, source) => first_of(search.run(*source)?.encode()?),
            Work::Pass(passing) => passing
                .next()
                .map(|(frame, rest)| (frame, rest.map(Work::Pass)))?,
            Work::Replay(replay) => replay
                .next()
                .map(|(frame, rest)| (frame, rest.map(Work::Replay)))?,
        };
        Ok((
            fit_to(self.level, frame)?,
            rest.map(|work| Self {
                demand: self.demand,
                level: self.level,
                work,
            }),
        ))
    }
}

/// The first of `frames`, and the work that is then left.
fn first_of((mut frames, rest): (VecDeque<Bytes>, Option<FramePlan>)) -> (Bytes, Option<Work>) {
    let first = frames.pop_front().expect("there is at least one frame");
    if frames.is_empty() {
        (first, rest.map(Work::Rows))
    } else {
        (first, Some(Work::Made(frames, rest)))
    }
}
