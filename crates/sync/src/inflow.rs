//! One round's batches from the peer: which are still to be shown, and whether to let another peer bring them instead.
//!
//! A sender starts at once, without asking. If another peer is already sending most of the same rows, the receiver says
//! *stop*, and opens a new round once that transfer is over, when little is left. So that a slow or dead peer holds
//! nobody up, it also does so when that transfer stalls or drags; the two then race for a moment, and the slower is
//! stopped.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use siding_store::{Holdings, NodeId, Position};

use crate::Progress;
use crate::error::{Error, Result};
use crate::inbox::{Entry, Stage};
use crate::manifest::{Lane, Manifest};
use crate::piece::{Fate, Piece};
use crate::replica::Replica;
use crate::sets::{is_within, position};

/// A transfer that has brought no frame for this long counts as dead, unless its frames are always as slow.
const STALL: Duration = Duration::from_secs(4);
/// How long two transfers of the same rows run before their speeds are compared.
const RACE: Duration = Duration::from_secs(3);
/// How long a stopped peer waits before it may race. It doubles each time.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Inflow {
    replica: Arc<Replica>,
    peer: NodeId,
    /// The scopes that this node wants and the peer may write.
    scopes: Holdings,
    epoch: u64,
    /// The piece that frames go to. With none, they are the rest of a batch that is no longer wanted.
    pub current: Option<Arc<Piece>>,
    unshown: VecDeque<Arc<Piece>>,
    pub shown: u64,
    pub repair: Option<Arc<Piece>>,
    /// The staged pieces that the first batch may leave out.
    pub counted_on: Vec<Arc<Piece>>,
    /// The peer's positions where its batches showed it to be ahead.
    pub offered: BTreeMap<Lane, Position>,
    /// Whether the first batch may race another peer's.
    pub may_race: bool,
    /// The other peer's piece for which this one was stopped, and when.
    stopped_for: Option<(u64, Instant)>,
    /// A batch was not taken in, so it takes a new round.
    has_gap: bool,
}

impl Inflow {
    pub fn new(replica: Arc<Replica>, peer: NodeId, scopes: Holdings, epoch: u64) -> Self {
        let (current, unshown, repair, counted_on, offered, stopped_for) = Default::default();
        let (shown, may_race, has_gap) = (0, false, false);
        Self {
            replica,
            peer,
            scopes,
            epoch,
            current,
            unshown,
            shown,
            repair,
            counted_on,
            offered,
            may_race,
            stopped_for,
            has_gap,
        }
    }

    pub fn begin(&mut self, mut manifest: Manifest, now: Instant) -> Result<()> {
        // The sender abandons a batch once it hears that it is shown, which it can be if the rest came from elsewhere.
        if self.current.take().is_some_and(|piece| piece.fate.get().is_none()) {
            return Err(Error::Malformed("a batch begins inside another"));
        }
        let is_allowed = manifest.spans.iter().all(|span| self.scopes.contains(span.lane.0))
            && manifest.whole_in.iter().chain(&manifest.mends).all(|scopes| is_within(scopes, &self.scopes));
        if !is_allowed {
            return Err(Error::Forbidden("it sent rows of a scope that the two nodes do not share".into()));
        }
        if manifest.mends.is_some() {
            if self.repair.is_some() {
                return Err(Error::Malformed("a repair begins before the last has ended"));
            }
            self.repair = self.replica.admit((self.peer, self.epoch), manifest, [].iter(), now)?;
            self.current.clone_from(&self.repair);
        } else if self.stopped_for.is_some() || self.has_gap {
            return Ok(());
        } else {
            let snapshot = self.replica.store.snapshot();
            for span in &manifest.spans {
                if position(&snapshot, span.lane)? < span.to {
                    self.offered.insert(span.lane, span.to);
                }
            }
            manifest.whole_in.take_if(|scopes| is_within(scopes, snapshot.holdings()));
            self.current = self.replica.admit((self.peer, self.epoch), manifest, self.unshown.iter(), now)?;
            self.unshown.extend(self.current.clone());
        }
        self.has_gap |= self.current.is_none();
        Ok(())
    }

    /// Gives up the batch that is arriving if another peer is bringing the same sooner, and says whether it did.
    pub fn give_way(&mut self, now: Instant) -> bool {
        let Some(number) = self.current.as_ref().filter(|piece| piece.is_on_disk).map(|piece| piece.number) else {
            return false;
        };
        let mut inbox = self.replica.inbox.lock();
        let rival = inbox.rival(number, self.replica.config().chunk_positions);
        let Some((rival, ours)) = rival.filter(|rival| now < stalls_at(rival)).zip(inbox.entries.get(&number)) else {
            return false;
        };
        let is_newcomer = ours.positions_done == 0 && rival.piece.number < number && !self.may_race;
        let has_lost = now >= ours.began.max(rival.began) + RACE && speed(ours, now) < speed(rival, now);
        if !is_newcomer && !has_lost {
            return false;
        }
        self.stopped_for = Some((rival.piece.number, now));
        self.current = None;
        self.unshown.pop_back();
        inbox.close(number);
        true
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped_for.is_some()
    }

    /// If the peer was stopped, when to ask it again, and whether that is because the rival has had its time.
    pub fn resumption(&self, patience: Duration) -> Option<(Instant, bool)> {
        let (rival, since) = self.stopped_for?;
        let inbox = self.replica.inbox.lock();
        let is_waiting = |rival: &&Entry| rival.stage == Stage::Broken || rival.piece.is_held.load(Ordering::Relaxed);
        Some(match inbox.entries.get(&rival).filter(|rival| !is_waiting(rival)) {
            Some(rival) if rival.stage == Stage::Arriving => (stalls_at(rival), false).min((since + patience, true)),
            Some(_) => (since + patience, true),
            None => (since, false),
        })
    }

    /// Counts the batches that have been shown since the last call. False if one was lost, which takes a new round.
    pub fn collect(&mut self) -> Result<bool> {
        while self.unshown.pop_front_if(|piece| piece.is_shown()).is_some() {
            self.shown += 1;
            self.counted_on.clear();
        }
        let is_lost = |piece: &Arc<Piece>| matches!(piece.fate.get(), Some(Fate::Discarded | Fate::Failed(_)));
        for piece in self.unshown.iter().chain(&self.repair) {
            if let Some(Fate::Failed(error)) = piece.fate.get() {
                return Err(error.clone());
            }
        }
        let has_lost = self.unshown.iter().chain(&self.repair).chain(&self.counted_on).any(is_lost);
        let inbox = self.replica.inbox.lock();
        Ok(inbox.is_dropping || (inbox.epoch == self.epoch && !has_lost && !self.has_gap))
    }

    pub fn is_holding_back(&self) -> bool {
        self.unshown.front().is_some_and(|piece| piece.is_held.load(Ordering::Relaxed))
    }

    /// Whether the first batch is shown or held back.
    pub fn has_caught_up(&self) -> bool {
        self.shown > 0 || self.is_holding_back() || self.unshown.front().is_some_and(|piece| piece.is_shown())
    }

    /// Whether all that the peer has sent is shown.
    pub fn is_settled(&self) -> bool {
        let is_all_shown = self.unshown.iter().all(|piece| piece.is_shown());
        self.has_caught_up() && is_all_shown && !self.is_stopped() && !self.has_gap
    }

    /// Whether a new round would lose nothing that is on its way.
    pub fn is_idle(&self) -> bool {
        self.current.as_ref().is_none_or(|piece| piece.is_shown()) && self.has_caught_up() && !self.is_stopped()
    }

    /// Of the oldest batch that is not shown, if it is large.
    pub fn progress(&self) -> Option<Progress> {
        let number = self.unshown.iter().find(|piece| piece.is_on_disk)?.number;
        let inbox = self.replica.inbox.lock();
        inbox.entries.get(&number).map(|entry| Progress { done: entry.positions_done, total: entry.positions })
    }
}

impl Drop for Inflow {
    fn drop(&mut self) {
        if let Some(piece) = &self.current {
            self.replica.inbox.lock().close(piece.number);
            (self.replica.wake)();
        }
    }
}

fn stalls_at(entry: &Entry) -> Instant {
    entry.last_touched + STALL.max(5 * entry.pace)
}

/// Positions a second.
fn speed(entry: &Entry, now: Instant) -> f64 {
    entry.positions_done as f64 / now.saturating_duration_since(entry.began).as_secs_f64()
}
