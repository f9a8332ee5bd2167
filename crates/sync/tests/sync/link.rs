//! A connection: two sessions, and the frames that are on their way between them.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use siding_sync::{Job, Result, Session};

/// The steps by which a frame gets from one session to the other. A test may take them in any order.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    SendControl,
    TakeJob,
    RunJob,
    DeliverControl,
    DeliverBulk,
}

impl Step {
    pub const SENDING: [Step; 4] = [Step::SendControl, Step::TakeJob, Step::RunJob, Step::SendControl];
    pub const ALL: [Step; 5] =
        [Step::SendControl, Step::TakeJob, Step::RunJob, Step::DeliverControl, Step::DeliverBulk];
}

/// One end, and what it has sent that has not arrived.
pub struct End {
    pub node: usize,
    pub session: Session,
    jobs: VecDeque<Job>,
    pub control: VecDeque<Bytes>,
    pub bulk: VecDeque<Bytes>,
    /// Delivered so far.
    pub control_bytes: usize,
    pub bulk_bytes: usize,
}

impl End {
    pub fn new(node: usize, session: Session) -> Self {
        let (jobs, control, bulk) = Default::default();
        Self { node, session, jobs, control, bulk, control_bytes: 0, bulk_bytes: 0 }
    }
}

pub struct Link {
    /// The dialler's, then the listener's.
    pub ends: [End; 2],
    /// Nothing moves on a link that is silent, but neither session knows.
    pub is_silent: bool,
}

/// As many as `net` keeps ahead of the link.
const AHEAD: usize = 3;

impl Link {
    /// Takes a step for the frames that the end `from` sends, and says whether there was one to take.
    pub fn step(&mut self, from: usize, step: Step, now: Instant) -> Result<bool> {
        let [sender, receiver] = self.ends.get_disjoint_mut([from, 1 - from]).unwrap();
        match step {
            _ if self.is_silent => return Ok(false),
            Step::SendControl => {
                let Some(frame) = sender.session.next_control(now)? else { return Ok(false) };
                sender.control.push_back(frame);
            }
            Step::TakeJob => {
                let has_room = sender.jobs.len() + sender.bulk.len() < AHEAD;
                let Some(job) = has_room.then(|| sender.session.next_bulk(now)).transpose()?.flatten() else {
                    return Ok(false);
                };
                sender.jobs.push_back(job);
            }
            Step::RunJob => {
                let Some(job) = sender.jobs.pop_front() else { return Ok(false) };
                let (frame, rest) = job.run()?;
                sender.bulk.push_back(frame);
                rest.into_iter().for_each(|rest| sender.jobs.push_front(rest));
            }
            Step::DeliverControl => {
                let Some(frame) = sender.control.pop_front() else { return Ok(false) };
                sender.control_bytes += frame.len();
                receiver.session.receive_control(&frame, now)?;
            }
            Step::DeliverBulk => {
                let Some(frame) = sender.bulk.pop_front() else { return Ok(false) };
                sender.bulk_bytes += frame.len();
                receiver.session.receive_bulk(&frame, now)?;
            }
        }
        Ok(true)
    }

    /// Takes each of `steps` for both ends as often as it can be taken.
    pub fn exhaust(&mut self, steps: &[Step], now: Instant) -> Result<bool> {
        let mut has_moved = false;
        for (step, from) in steps.iter().flat_map(|step| [(*step, 0), (*step, 1)]) {
            while self.step(from, step, now)? {
                has_moved = true;
            }
        }
        Ok(has_moved)
    }

    pub fn has(&self, node: usize) -> bool {
        self.ends.iter().any(|end| end.node == node)
    }

    pub fn bytes(&self) -> usize {
        self.ends.iter().map(|end| end.control_bytes + end.bulk_bytes).sum()
    }
}
