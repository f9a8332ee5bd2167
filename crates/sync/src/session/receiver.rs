//! One round's batches from the peer: which is arriving, which are still to be shown, and whether a new round is needed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use siding_store::{NodeId, ScopeSet, Seq, Snapshot};

use crate::Progress;
use crate::error::{Error, Result};
use crate::fanout::sharing::Setbacks;
use crate::proto::manifest::{Lane, Manifest};
use crate::reconcile::sets::{is_within, position};
use crate::replica::Replica;
use crate::staging::piece::{Fate, Piece};

/// What the peer's batches have shown of it, so that none of them is echoed.
#[derive(Default)]
pub(crate) struct PeerHas {
    /// Where it is ahead of this node.
    pub positions: BTreeMap<Lane, Seq>,
    /// Whether it has relayed rows, which it has staged and may not have published.
    pub relays: bool,
}

impl PeerHas {
    fn note(&mut self, manifest: &Manifest, ours: &Snapshot) -> Result<()> {
        if manifest.is_relayed {
            self.relays = true;
            return Ok(());
        }
        for span in &manifest.spans {
            if position(ours, span.lane)? < span.to {
                let known = self.positions.entry(span.lane).or_default();
                *known = span.to.max(*known);
            }
        }
        Ok(())
    }
}

pub(crate) struct Receiver {
    replica: Arc<Replica>,
    peer: NodeId,
    /// The scopes that this node wants and the peer may write.
    scopes: ScopeSet,
    epoch: u64,
    /// The piece that frames go to. With none, they are the rest of a batch that is no longer wanted.
    pub current: Option<Arc<Piece>>,
    unshown: VecDeque<Arc<Piece>>,
    pub shown: u64,
    pub repair: Option<Arc<Piece>>,
    /// Whether the peer has been asked for a batch that overtakes the others, and has yet to begin it.
    pub expects_answer: bool,
    /// That batch until it is shown, and how many have been.
    answer: Option<Arc<Piece>>,
    pub answers_shown: u64,
    /// Whether the last of them said that there is more.
    pub has_more_to_ask_for: bool,
    /// Whether it also brought something. Only then is the peer asked again without a pause, so
    /// that empty answers cannot keep this node busy.
    pub is_amid_backlog: bool,
    /// The staged pieces that the first batch may leave out.
    pub counted_on: Vec<Arc<Piece>>,
    pub peer_has: PeerHas,
    pub setbacks: Setbacks,
    /// Whether `current` was offered. One that was not would only be sent whole again, so it never gives way.
    is_offered: bool,
    /// A batch was not taken in, so it takes a new round.
    has_gap: bool,
}

impl Receiver {
    pub fn new(replica: Arc<Replica>, peer: NodeId, scopes: ScopeSet, epoch: u64) -> Self {
        let (current, unshown, repair, counted_on, peer_has, setbacks) = Default::default();
        let (shown, is_offered, has_gap) = (0, false, false);
        Self {
            replica,
            peer,
            scopes,
            epoch,
            current,
            unshown,
            shown,
            repair,
            expects_answer: false,
            answer: None,
            answers_shown: 0,
            has_more_to_ask_for: false,
            is_amid_backlog: false,
            counted_on,
            peer_has,
            setbacks,
            is_offered,
            has_gap,
        }
    }

    pub fn begin(&mut self, mut manifest: Manifest, is_offer: bool, now: Instant) -> Result<()> {
        // The sender abandons a batch once it hears that it is shown, which it can be if the rest came from elsewhere.
        if self
            .current
            .take()
            .is_some_and(|piece| piece.fate.get().is_none())
        {
            return Err(Error::Malformed("a batch begins inside another"));
        }
        let is_allowed = manifest
            .spans
            .iter()
            .all(|span| self.scopes.contains(span.lane.0))
            && manifest
                .whole_in
                .iter()
                .chain(&manifest.mends)
                .all(|scopes| is_within(scopes, &self.scopes));
        if !is_allowed {
            return Err(Error::Forbidden(
                "it sent rows of a scope that the two nodes do not share".into(),
            ));
        }
        if manifest.overtakes {
            self.begin_answer(manifest, is_offer, now)?;
        } else if manifest.mends.is_some() {
            if self.repair.is_some() {
                return Err(Error::Malformed(
                    "a repair begins before the last has ended",
                ));
            }
            self.repair =
                self.replica
                    .admit((self.peer, self.epoch), (manifest, None), [].iter(), now)?;
            self.current.clone_from(&self.repair);
        } else if self.has_gap {
            return Ok(());
        } else {
            let snapshot = self.replica.store.snapshot();
            self.peer_has.note(&manifest, &snapshot)?;
            manifest
                .whole_in
                .take_if(|scopes| is_within(scopes, snapshot.holdings()));
            let offer = is_offer.then_some(&self.setbacks);
            self.current = self.replica.admit(
                (self.peer, self.epoch),
                (manifest, offer),
                self.unshown.iter(),
                now,
            )?;
            self.unshown.extend(self.current.clone());
        }
        self.is_offered = is_offer;
        self.has_gap |= self.current.is_none();
        Ok(())
    }

    fn begin_answer(&mut self, manifest: Manifest, is_offer: bool, now: Instant) -> Result<()> {
        if !std::mem::take(&mut self.expects_answer) || is_offer {
            return Err(Error::Malformed("it answers nothing that was sent"));
        }
        let early = manifest.early.as_ref();
        if early.is_some_and(|early| !early.may_come_from(self.peer, &self.scopes)) {
            return Err(Error::Forbidden(
                "it named another node's transactions as its own".into(),
            ));
        }
        self.has_more_to_ask_for = early.is_some_and(|early| early.has_more);
        self.is_amid_backlog = self.has_more_to_ask_for && manifest.positions() > 0;
        self.peer_has
            .note(&manifest, &self.replica.store.snapshot())?;
        self.answer =
            self.replica
                .admit((self.peer, self.epoch), (manifest, None), [].iter(), now)?;
        self.current.clone_from(&self.answer);
        Ok(())
    }

    /// The scopes that this node wants and the peer may write.
    pub fn scopes(&self) -> &ScopeSet {
        &self.scopes
    }

    /// How many of the peer's numbered batches have begun.
    pub fn begun(&self) -> u64 {
        self.shown + self.unshown.len() as u64
    }

    /// The pieces of those that are not shown.
    pub fn unshown(&self) -> impl Iterator<Item = &Arc<Piece>> {
        self.unshown.iter()
    }

    pub fn unshown_lanes(&self) -> BTreeSet<Lane> {
        let spans = self.unshown().flat_map(|piece| &piece.manifest.spans);
        spans.map(|span| span.lane).collect()
    }

    /// Gives up the batch that is arriving if another peer is bringing the same sooner. A new round follows.
    pub fn give_way(&mut self, now: Instant) {
        let Some(piece) = self
            .current
            .as_ref()
            .filter(|piece| piece.is_on_disk && self.is_offered)
        else {
            return;
        };
        let mut inbox = self.replica.inbox.lock();
        if self.setbacks.may_give_way()
            && inbox.has_lost_race(piece.number, self.replica.config().chunk_positions, now)
        {
            inbox.close(piece.number);
            self.setbacks.note_lost_race();
            (self.current, self.has_gap) = (None, true);
        }
    }

    /// Lets the sessions that lean on the running transfer know at once that it has stopped, or goes on.
    pub fn set_silent(&self, is_silent: bool) {
        if let Some(piece) = &self.current {
            self.replica
                .inbox
                .lock()
                .entries
                .entry(piece.number)
                .and_modify(|entry| entry.is_silent = is_silent);
            (self.replica.wake)();
        }
    }

    /// When another peer's transfer, which the oldest batch waits for, will have had its time.
    pub fn challenge_due(&self) -> Option<Instant> {
        let number = self.unshown.front()?.number;
        self.replica
            .inbox
            .lock()
            .next_challenge(number)
            .map(|(due, _)| due)
    }

    /// Has the next round race that transfer, if the time has come, and says whether it has.
    pub fn challenge(&mut self, now: Instant) -> bool {
        let mut inbox = self.replica.inbox.lock();
        let next = self
            .unshown
            .front()
            .and_then(|piece| inbox.next_challenge(piece.number));
        let rival = next
            .filter(|(due, _)| *due <= now)
            .and_then(|(_, number)| inbox.note_challenge(number, now));
        self.setbacks.doubted.extend(rival);
        rival.is_some()
    }

    /// Counts the batches that have been shown since the last call. False if one was lost, which takes a new round.
    pub fn collect(&mut self) -> Result<bool> {
        while self
            .unshown
            .pop_front_if(|piece| piece.is_shown())
            .is_some()
        {
            self.shown += 1;
            self.counted_on.clear();
            self.setbacks = Setbacks::default();
        }
        if self.answer.take_if(|piece| piece.is_shown()).is_some() {
            self.answers_shown += 1;
        }
        let is_lost = |piece: &Arc<Piece>| {
            matches!(piece.fate.get(), Some(Fate::Discarded | Fate::Failed(_)))
        };
        for piece in self.unshown.iter().chain(&self.repair).chain(&self.answer) {
            if let Some(Fate::Failed(error)) = piece.fate.get() {
                return Err(error.clone());
            }
        }
        let has_lost = self
            .unshown
            .iter()
            .chain(&self.repair)
            .chain(&self.answer)
            .chain(&self.counted_on)
            .any(is_lost);
        let inbox = self.replica.inbox.lock();
        let held = self
            .unshown
            .iter()
            .filter(|piece| piece.is_held.load(Ordering::Relaxed));
        let held = held.filter_map(|piece| inbox.entries.get(&piece.number));
        let defaulters = Vec::from_iter(held.flat_map(|entry| inbox.let_down_by(entry)));
        let is_let_down = !defaulters.is_empty();
        self.setbacks.doubted.extend(defaulters);
        Ok(inbox.is_dropping
            || (inbox.epoch == self.epoch && !has_lost && !is_let_down && !self.has_gap))
    }

    /// Whether the first batch has begun, which tells all that the peer was ahead in.
    pub fn has_begun(&self) -> bool {
        self.shown > 0 || !self.unshown.is_empty()
    }

    pub fn is_holding_back(&self) -> bool {
        self.unshown
            .front()
            .is_some_and(|piece| piece.is_held.load(Ordering::Relaxed))
    }

    /// Whether the first batch is shown or held back.
    pub fn has_caught_up(&self) -> bool {
        self.shown > 0
            || self.is_holding_back()
            || self.unshown.front().is_some_and(|piece| piece.is_shown())
    }

    /// Whether all that the peer has sent is shown.
    pub fn is_settled(&self) -> bool {
        let is_all_shown = self.unshown.iter().all(|piece| piece.is_shown());
        self.has_caught_up() && is_all_shown && !self.has_gap
    }

    /// Whether a new round would lose nothing that is on its way.
    pub fn is_idle(&self) -> bool {
        self.current.as_ref().is_none_or(|piece| piece.is_shown()) && self.has_caught_up()
    }

    /// Of the oldest batch that is not shown, if it is large.
    pub fn progress(&self) -> Option<Progress> {
        let number = self.unshown.iter().find(|piece| piece.is_on_disk)?.number;
        let inbox = self.replica.inbox.lock();
        inbox.entries.get(&number).map(|entry| Progress {
            done: entry.positions_done,
            total: entry.positions,
        })
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        if let Some(piece) = &self.current {
            self.replica.inbox.lock().close(piece.number);
            (self.replica.wake)();
        }
    }
}
