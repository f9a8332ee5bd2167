//! One connection's strict lane: what waits to be sent, and the sorting of what arrives. Both ends
//! can be writer and peer.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use siding_store::NodeId;

use super::{Coordinator, Message, Request, malformed};
use crate::error::Result;

/// The most answers that may wait for a peer that does not read them.
const MOST_QUEUED: usize = 1 << 16;

enum Outgoing {
    Message(Message),
    /// Encoded parts, and the `Prepare` that says that they are all there. None of it is sent once
    /// the transaction has been decided without this peer.
    Copy {
        parts: Weak<[Bytes]>,
        sent: usize,
        prepare: Message,
    },
}

/// One connection's lane for strict mode, in both directions.
pub struct Channel {
    pub(super) coordinator: Arc<Coordinator>,
    pub(super) peer: NodeId,
    queue: Mutex<VecDeque<Outgoing>>,
    wake: Box<dyn Fn() + Send + Sync>,
}

impl Channel {
    /// `wake` is called, from any thread, when there is a frame to send.
    pub fn new(
        coordinator: Arc<Coordinator>,
        peer: NodeId,
        wake: Box<dyn Fn() + Send + Sync>,
    ) -> Arc<Self> {
        Arc::new(Self {
            coordinator,
            peer,
            queue: Mutex::default(),
            wake,
        })
    }

    /// The next frame to send. It does not read the disk.
    pub fn next_frame(&self) -> Result<Option<Bytes>> {
        self.check_queue()?;
        let mut queue = self.queue.lock();
        while let Some(outgoing) = queue.pop_front() {
            let (parts, sent, prepare) = match outgoing {
                Outgoing::Message(message) => return Ok(Some(message.encode())),
                Outgoing::Copy {
                    parts,
                    sent,
                    prepare,
                } => (parts, sent, prepare),
            };
            let Some(frames) = parts.upgrade() else {
                continue;
            };
            let Some(part) = frames.get(sent) else {
                return Ok(Some(prepare.encode()));
            };
            queue.push_front(Outgoing::Copy {
                parts,
                sent: sent + 1,
                prepare,
            });
            return Ok(Some(part.clone()));
        }
        Ok(None)
    }

    /// Takes a frame from the peer, without reading the disk. What it returns is for the
    /// [`Participant`](super::Participant).
    pub fn receive(&self, frame: &[u8]) -> Result<Option<Request>> {
        self.check_queue()?;
        match postcard::from_bytes(frame).map_err(|_| malformed("it cannot be read"))? {
            Message::Stored { id } => self
                .coordinator
                .note(id, |votes| _ = votes.stored.insert(self.peer)),
            Message::Applied { id } => self
                .coordinator
                .note(id, |votes| _ = votes.applied.insert(self.peer)),
            Message::NoRoom { id } => self
                .coordinator
                .note(id, |votes| _ = votes.without_room.insert(self.peer)),
            request => return Ok(Some(Request(request))),
        }
        Ok(None)
    }

    pub(super) fn send(&self, message: Message) {
        self.push(Outgoing::Message(message));
    }

    pub(super) fn send_prepared(&self, parts: &Arc<[Bytes]>, prepare: Message) {
        self.push(Outgoing::Copy {
            parts: Arc::downgrade(parts),
            sent: 0,
            prepare,
        });
    }

    fn push(&self, outgoing: Outgoing) {
        let mut queue = self.queue.lock();
        if queue.len() <= MOST_QUEUED {
            queue.push_back(outgoing);
        }
        drop(queue);
        (self.wake)();
    }

    /// A queue that has overflowed has lost messages, so it never gives another.
    fn check_queue(&self) -> Result<()> {
        if self.queue.lock().len() > MOST_QUEUED {
            Err(malformed("its sender does not read the answers"))
        } else {
            Ok(())
        }
    }
}

/// A set of channels that does not keep them alive.
#[derive(Default)]
pub(super) struct Channels(Vec<Weak<Channel>>);

impl Channels {
    pub(crate) fn contains(&self, channel: &Arc<Channel>) -> bool {
        self.0
            .iter()
            .any(|known| known.as_ptr() == Arc::as_ptr(channel))
    }

    /// Tells whether it is new.
    pub(crate) fn insert(&mut self, channel: &Arc<Channel>) -> bool {
        let is_new = !self.contains(channel);
        self.0.extend(is_new.then(|| Arc::downgrade(channel)));
        is_new
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Arc<Channel>> {
        self.0.iter().filter_map(Weak::upgrade)
    }
}
