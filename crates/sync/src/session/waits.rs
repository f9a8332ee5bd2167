//! What a session has been waiting for, so that no wait goes without a name in `siding.peers`.
//!
//! The matches here have no catch-all: a new way for a transfer to wait does not compile until it is named.

use std::time::{Duration, Instant};

use siding_store::{NodeId, ScopeId};

use crate::session::round::Round;
use crate::staging::transfer::{Blocker, Transfer, TransferState};

/// Shorter waits are the ordinary course of sync.
const NOTABLE: Duration = Duration::from_secs(3);

/// What has kept a session from being in sync for some seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// The two have yet to find out what this node lacks.
    Comparison,
    /// The peer's batch has stopped arriving.
    Frames,
    /// It leaves out rows that are on their way from this other peer.
    Source(NodeId),
    /// Its large values are being fetched.
    LargeValues,
    /// It is held back for something that is not on its way.
    HeldBack,
    /// It is held back until a node that holds both of these scopes has had it, since rows have moved from the one to the other.
    Move(ScopeId, ScopeId),
    /// It is ready, and other merges go first.
    Turn,
    /// It is being merged.
    Merge,
    /// A huge batch of ours is not offered while others are being sent.
    OfferSlot,
    /// The peer has yet to apply a batch of ours.
    Acknowledgement,
    /// Scopes that this node has lost are being handed over.
    HandOver,
    /// Rows that differ behind the heads are being exchanged.
    Repair,
    /// One of the two has been given a hidden scope back, and must first hand it to a depot.
    ReturnedScope,
}

/// What the peer's batches wait for, or else what ours do.
pub(crate) fn of_round(round: &Round, round_trip: Duration, now: Instant) -> Option<Wait> {
    let has_lasted = |since: Instant| now >= since + NOTABLE;
    if let Some(oldest) = round.receiver.oldest_unapplied()
        && let Some(transfer) = round.setting.replica.inbox.lock().transfers.get(oldest.id)
        && has_lasted(transfer.timing.last_arrival)
    {
        return of_transfer(transfer);
    }
    if !has_lasted(round.began) {
        return None;
    }
    if let Some((_, other)) = round.receiver.answer_due(round_trip) {
        return Some(Wait::Source(other.peer));
    }
    let Some(sender) = &round.sender else {
        return Some(Wait::Comparison);
    };
    if sender.unapplied_since().is_some_and(has_lasted) {
        Some(if sender.waits_for_slot() {
            Wait::OfferSlot
        } else {
            Wait::Acknowledgement
        })
    } else if !round.receiver.has_begun() && round.receiver.resumed.is_none() {
        Some(Wait::Comparison)
    } else if round.is_handing_over() {
        Some(Wait::HandOver)
    } else if round.audit.is_repairing() {
        Some(Wait::Repair)
    } else if !round.covers_shared_scopes() {
        Some(Wait::ReturnedScope)
    } else {
        None
    }
}

fn of_transfer(transfer: &Transfer) -> Option<Wait> {
    match transfer.state() {
        TransferState::Receiving | TransferState::Interrupted => Some(Wait::Frames),
        TransferState::Complete => Some(Wait::Turn),
        TransferState::Applying => Some(Wait::Merge),
        TransferState::Blocked(blocker) => match blocker {
            Blocker::Frames => Some(Wait::Frames),
            Blocker::Move(doubt) => Some(Wait::Move(doubt.from, doubt.to)),
            Blocker::Blobs => Some(Wait::LargeValues),
            Blocker::Source(id) => {
                let source = transfer.sources.iter().find(|source| source.id == *id)?;
                Some(Wait::Source(source.peer))
            }
            Blocker::Dependency(_)
            | Blocker::Scope
            | Blocker::Earlier(_)
            | Blocker::LateChange
            | Blocker::Room
            | Blocker::Loss(_)
            | Blocker::MendedLoss => Some(Wait::HeldBack),
        },
        TransferState::Applied | TransferState::Discarded | TransferState::Failed(_) => None,
    }
}
