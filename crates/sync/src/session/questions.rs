//! "Have both of us applied all that either had when I asked?", which is what
//! `siding.wait_for_sync` needs to know.
//!
//! The asker names its batches that bring all that it had. Once the peer has applied those, it
//! names its own batches that bring all that it has by then, which includes the rows that merging
//! made it move. The asker waits until it has applied those, and until the peer has applied what
//! *that* merge moved.
//!
//! A *probe* is a question in one direction: it names no batch, so the peer names its own at once. It is answered even by a peer that
//! can take no batch.

use std::collections::VecDeque;

use crate::proto::message::Body;
use crate::session::receiver::Receiver;
use crate::session::sender::Sender;

/// Names one call of [`Session::ask`](crate::Session::ask). A later ticket's answer is also an
/// earlier one's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub(crate) u64);

/// A peer that asks faster than it is answered has its newest questions merged.
const MAX_OPEN: usize = 64;

/// A probe's. Every other question has a later one.
const PROBE: u64 = 0;

/// The questions of one round, in both directions. Each queue is in order of tickets.
#[derive(Default)]
pub(crate) struct Questions {
    asked: Ticket,
    ours: VecDeque<Wait>,
    theirs: VecDeque<Wait>,
    /// The number of the open probe, and the batches that its answer has named.
    probe: Option<(u64, Option<u64>)>,
}

/// Waits first for some of the peer's batches to be applied, then on what the store had at that
/// moment.
struct Wait {
    ticket: u64,
    batches: u64,
    sequence: Option<u64>,
}

impl Questions {
    /// Asks, once the batches have been started that bring all that there was at `sequence`.
    pub(crate) fn ask(&mut self, ticket: Ticket, sequence: u64, sender: &Sender) -> Option<Body> {
        (self.asked < ticket && sender.has_started_through(sequence)).then(|| {
            self.asked = ticket;
            Body::Ask {
                ticket: ticket.0,
                batches: sender.batches_started(),
            }
        })
    }

    /// Sends the probe with this number, unless one is open.
    pub(crate) fn probe(&mut self, number: u64) -> Option<Body> {
        self.probe.is_none().then(|| {
            self.probe = Some((number, None));
            Body::Ask {
                ticket: PROBE,
                batches: 0,
            }
        })
    }

    /// The number of the open probe, once all that its answer names is applied.
    pub(crate) fn take_probed(&mut self, receiver: &Receiver) -> Option<u64> {
        let is_applied = |(_, batches): &mut (u64, Option<u64>)| {
            batches.is_some_and(|it| it <= receiver.applied)
        };
        self.probe.take_if(is_applied).map(|(number, _)| number)
    }

    pub(crate) fn receive_question(&mut self, ticket: u64, batches: u64) {
        self.theirs.truncate(MAX_OPEN);
        self.theirs.push_back(Wait {
            ticket,
            batches,
            sequence: None,
        });
    }

    pub(crate) fn receive_answer(&mut self, ticket: u64, batches: u64) {
        if ticket == PROBE {
            if let Some((_, named)) = &mut self.probe {
                *named = Some(batches);
            }
            return;
        }
        self.ours.truncate(MAX_OPEN);
        self.ours.push_back(Wait {
            ticket: ticket.min(self.asked.0),
            batches,
            sequence: None,
        });
    }

    /// `sequence` is the store's, taken after `receiver` last counted its batches.
    pub(crate) fn note(&mut self, receiver: &Receiver, sequence: u64) {
        for wait in self
            .ours
            .iter_mut()
            .chain(&mut self.theirs)
            .filter(|wait| wait.batches <= receiver.applied)
        {
            wait.sequence.get_or_insert(sequence);
        }
    }

    pub(crate) fn next_answer(&mut self, sender: &Sender) -> Option<Body> {
        let is_ready = |wait: &mut Wait| {
            wait.sequence
                .is_some_and(|sequence| sender.has_started_through(sequence))
        };
        let wait = self.theirs.pop_front_if(is_ready)?;
        Some(Body::Answer {
            ticket: wait.ticket,
            batches: sender.batches_started(),
        })
    }

    /// The newest of our tickets that has been answered since the last call.
    pub(crate) fn take_answered(&mut self, sender: &Sender) -> Option<Ticket> {
        let is_done = |wait: &mut Wait| {
            wait.sequence
                .is_some_and(|sequence| sender.is_applied_through(sequence))
        };
        std::iter::from_fn(|| self.ours.pop_front_if(is_done))
            .map(|wait| Ticket(wait.ticket))
            .last()
    }
}
