//! A connection: two sessions, and the frames that are on their way between them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use siding_members::Level;
use siding_sync::blobs::BlobChannel;
use siding_sync::strict::{Channel, Participant, Request};
use siding_sync::{Diversion, Error, Job, Result, Session, Stream};

use crate::pooled_end::PooledEnd;

/// The steps by which a frame gets from one session to the other. A test may take them in any order.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    SendControl,
    TakeJob,
    RunJob,
    DeliverControl,
    DeliverBulk,
    SendStrict,
    DeliverStrict,
    Keep,
    SendBlobControl,
    DeliverBlobControl,
    SendBlobData,
    DeliverBlobData,
    HandleParcels,
    SendParcel,
    DeliverParcel,
}

impl Step {
    pub const SENDING: [Step; 10] = [
        Step::SendControl,
        Step::HandleParcels,
        Step::SendParcel,
        Step::TakeJob,
        Step::RunJob,
        Step::Keep,
        Step::SendControl,
        Step::SendStrict,
        Step::SendBlobControl,
        Step::SendBlobData,
    ];
    pub const DELIVERING: [Step; 6] = [
        Step::DeliverControl,
        Step::DeliverParcel,
        Step::DeliverBulk,
        Step::DeliverStrict,
        Step::DeliverBlobControl,
        Step::DeliverBlobData,
    ];
    pub const BLOBS: [Step; 4] = [
        Step::SendBlobControl,
        Step::DeliverBlobControl,
        Step::SendBlobData,
        Step::DeliverBlobData,
    ];
    pub const AHEAD_OF_BATCHES: [Step; 5] = [
        Step::SendControl,
        Step::DeliverControl,
        Step::HandleParcels,
        Step::SendParcel,
        Step::DeliverParcel,
    ];
    pub const STRICT: [Step; 3] = [Step::SendStrict, Step::DeliverStrict, Step::Keep];
    pub const SYNC: [Step; 5] = [
        Step::SendControl,
        Step::TakeJob,
        Step::RunJob,
        Step::DeliverControl,
        Step::DeliverBulk,
    ];
}

thread_local! {
    /// If there is a list, each frame that leaves a node is added.
    pub static TAP: RefCell<Option<Vec<(Stream, Bytes)>>> = const { RefCell::new(None) };
}

/// Checks a frame as `net` does.
pub fn leave(stream: Stream, frame: &Bytes, level: Level) -> Result<()> {
    TAP.with_borrow_mut(|tap| {
        if let Some(frames) = tap {
            frames.push((stream, frame.clone()));
        }
    });
    stream.check(frame, level)
}

/// One end, and what it has sent that has not arrived.
pub struct End {
    pub node: usize,
    pub session: Session,
    jobs: VecDeque<Job>,
    pub control: VecDeque<Bytes>,
    pub bulk: VecDeque<Bytes>,
    /// If there is one, frames go through it before they come to `bulk`.
    pub pooled: Option<PooledEnd>,
    /// If it diverts frames: those that have arrived and are yet to be staged, batch by batch.
    pub diverted: Option<Vec<VecDeque<(Diversion, Bytes)>>>,
    /// Whether it starts no batch, as a tablet does not while it uploads to another depot.
    pub awaits_turn: bool,
    pub channel: Arc<Channel>,
    keeper: Participant,
    strict: VecDeque<Bytes>,
    /// What has arrived for the keeper.
    requests: Vec<Request>,
    pub blobs: BlobChannel,
    pub blob_control: VecDeque<Bytes>,
    pub blob_data: VecDeque<Bytes>,
    parcels: VecDeque<Bytes>,
    /// Delivered so far.
    pub parcel_bytes: usize,
    pub blob_bytes: usize,
    pub control_bytes: usize,
    pub bulk_bytes: usize,
}

impl End {
    pub fn new(node: usize, session: Session, channel: Arc<Channel>, blobs: BlobChannel) -> Self {
        let ((jobs, control, bulk, strict, requests), keeper) =
            (Default::default(), Participant::new(channel.clone()));
        Self {
            node,
            session,
            jobs,
            control,
            bulk,
            pooled: None,
            diverted: None,
            awaits_turn: false,
            channel,
            keeper,
            strict,
            requests,
            blobs,
            blob_control: VecDeque::new(),
            blob_data: VecDeque::new(),
            parcels: VecDeque::new(),
            parcel_bytes: 0,
            blob_bytes: 0,
            control_bytes: 0,
            bulk_bytes: 0,
        }
    }

    /// Stages the next frame of the newest batch that has been diverted, if there is one.
    pub fn stage_diverted(&mut self, now: Instant) -> Result<bool> {
        let Some(batches) = &mut self.diverted else {
            return Ok(false);
        };
        let Some((diversion, frame)) = batches.last_mut().and_then(VecDeque::pop_front) else {
            return Ok(false);
        };
        batches.retain(|frames| !frames.is_empty());
        self.session.receive_diverted(diversion, &frame, now)?;
        Ok(true)
    }

    pub fn flush(&self) {
        if let Some(flush) = self.session.next_flush() {
            flush.run();
        }
    }
}

pub struct Link {
    /// The dialler's, then the listener's.
    pub ends: [End; 2],
    pub level: Level,
    /// Nothing moves on a link that is silent, but neither session knows.
    pub is_silent: bool,
    /// An error ends a connection, so it must never be heard again.
    pub has_hung_up: bool,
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
                let Some(frame) = sender.session.next_control(now)? else {
                    return Ok(false);
                };
                leave(Stream::Control, &frame, self.level)?;
                sender.control.push_back(frame);
            }
            Step::TakeJob => {
                let pooled = sender.pooled.as_ref().map_or(0, PooledEnd::frames_on_way);
                let has_room = sender.jobs.len() + pooled + sender.bulk.len() < AHEAD;
                let Some(job) = (has_room && !sender.awaits_turn)
                    .then(|| sender.session.next_bulk(now))
                    .transpose()?
                    .flatten()
                else {
                    return Ok(false);
                };
                sender.jobs.push_back(job);
            }
            Step::RunJob => {
                let Some(job) = sender.jobs.pop_front() else {
                    return Ok(false);
                };
                let (frame, rest) = job.run()?;
                leave(Stream::Bulk, &frame, self.level)?;
                match &mut sender.pooled {
                    Some(pooled) => pooled.unsent.push_back(frame),
                    None => sender.bulk.push_back(frame),
                }
                rest.into_iter()
                    .for_each(|rest| sender.jobs.push_front(rest));
            }
            Step::DeliverControl => {
                let Some(frame) = sender.control.pop_front() else {
                    return Ok(false);
                };
                sender.control_bytes += frame.len();
                receiver.session.receive_control(&frame, now)?;
            }
            Step::DeliverBulk => {
                let Some(frame) = sender.bulk.pop_front() else {
                    return match (&mut sender.pooled, &mut receiver.pooled) {
                        (Some(ours), Some(theirs)) => ours.step(theirs, &mut sender.bulk, now),
                        _ => receiver.stage_diverted(now),
                    };
                };
                sender.bulk_bytes += frame.len();
                if let Some(batches) = &mut receiver.diverted
                    && let Some(diversion) = receiver.session.divert_bulk(&frame)
                {
                    let is_open = |it: &VecDeque<(Diversion, _)>| !it[it.len() - 1].0.is_last();
                    if !batches.last().is_some_and(is_open) {
                        batches.push(VecDeque::new());
                    }
                    batches.last_mut().unwrap().push_back((diversion, frame));
                    return Ok(true);
                }
                receiver.session.receive_bulk(&frame, now)?;
            }
            Step::SendStrict => {
                let Some(frame) = sender.channel.next_frame()? else {
                    return Ok(false);
                };
                leave(Stream::Strict, &frame, self.level)?;
                sender.strict.push_back(frame);
            }
            Step::DeliverStrict => {
                let Some(frame) = sender.strict.pop_front() else {
                    return Ok(false);
                };
                receiver.requests.extend(receiver.channel.receive(&frame)?);
            }
            Step::SendBlobControl => {
                let Some(frame) = sender.blobs.next_control(now) else {
                    return Ok(false);
                };
                leave(Stream::BlobControl, &frame, self.level)?;
                sender.blob_control.push_back(frame);
            }
            Step::DeliverBlobControl => {
                let Some(frame) = sender.blob_control.pop_front() else {
                    return Ok(false);
                };
                sender.blob_bytes += frame.len();
                receiver.blobs.receive_control(&frame)?;
            }
            Step::SendBlobData => {
                let Some(frame) = sender.session.next_blob_data(&sender.blobs, now)? else {
                    return Ok(false);
                };
                leave(Stream::BlobData, &frame, self.level)?;
                sender.blob_data.push_back(frame);
            }
            Step::DeliverBlobData => {
                let Some(frame) = sender.blob_data.pop_front() else {
                    return Ok(false);
                };
                sender.blob_bytes += frame.len();
                if let Some(last) = receiver.blobs.receive_data(&frame, now)? {
                    receiver.blobs.finish(last, now)?;
                }
            }
            Step::HandleParcels => {
                if !sender.session.has_parcels_to_handle() {
                    return Ok(false);
                }
                sender.session.handle_parcels(now)?;
            }
            Step::SendParcel => {
                let Some(frame) = sender.session.next_parcel(now)? else {
                    return Ok(false);
                };
                leave(Stream::Parcels, &frame, self.level)?;
                sender.parcels.push_back(frame);
            }
            Step::DeliverParcel => {
                let Some(frame) = sender.parcels.pop_front() else {
                    return Ok(false);
                };
                sender.parcel_bytes += frame.len();
                receiver.session.receive_parcel(frame)?;
            }
            Step::Keep => {
                let requests = std::mem::take(&mut sender.requests);
                let has_requests = !requests.is_empty();
                if has_requests || sender.keeper.is_waiting() {
                    match sender.keeper.step(requests, &sender.session, true) {
                        // It has yet to hear of the writer's new scopes, and hangs up.
                        Err(Error::Strict(why)) if why.contains("outside") => {
                            (self.is_silent, self.has_hung_up) = (true, true)
                        }
                        stepped => _ = stepped?,
                    }
                }
                return Ok(has_requests);
            }
        }
        Ok(true)
    }

    /// Lets the first `length` bytes of the next bulk frame of the end `from` arrive.
    pub fn deliver_prefix(&mut self, from: usize, length: usize, now: Instant) -> Result<()> {
        let Some(frame) = self.ends[from].bulk.front().filter(|_| !self.is_silent) else {
            return Ok(());
        };
        let receiver = &self.ends[1 - from].session;
        receiver.receive_bulk_prefix(&frame[..length], frame.len(), now)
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
        self.ends
            .iter()
            .map(|end| end.control_bytes + end.bulk_bytes)
            .sum()
    }
}
