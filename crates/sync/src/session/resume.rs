//! Going on with an interrupted transfer from the byte at which it stopped.
//!
//! Any peer can go on from the whole frames that a receiver has staged (`Staged`). The peer that
//! sent them can do better, since it has kept the manifest and the frames that were on their way
//! (`staging/retained.rs`):
//!
//! ```text
//! receiver                                                  sender
//! Compare  terms: token, cursor, part of a frame   ---->
//!                                                  <----    the rest of that frame
//!                                                  <----    the other frames that it has kept
//!                                                  <----    batch 1: all that is still lacking
//! ```
//!
//! To the transfer these are simply frames that came late, so nothing here bears on safety.
//!
//! The receiver compares heads as if the transfer were applied, and the sender adds the manifest
//! back in. So neither the terms nor the comparison list the transfer's lanes, however many it has.
//! A sender that no longer has the batch says `CannotResume`, and the receiver opens a new round.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use siding_crdt::Level;
use siding_store::{NodeId, ScopeSet, Seq, Snapshot};

use crate::error::Result;
use crate::proto::codec::short_hash;
use crate::proto::frame::{Continuation, Frame, fit_to};
use crate::proto::manifest::{Cursor, Lane, Span};
use crate::proto::message::{ResumePoint, Staged};
use crate::reconcile::sets::{is_within, position};
use crate::staging::inbox::SharedInbox;
use crate::staging::retained::RetainedBatch;
use crate::staging::transfer::{Transfer, TransferHandle, reach};
use crate::staging::view::InboxView;

/// A transfer with no more lanes than this, and no part of a frame, is as cheap to list.
const FEW_LANES: usize = 32;

/// The transfer of `view` that is worth resuming with `peer`, which is to send `scopes`. With
/// `may_take_over` it can be one that an earlier connection still has.
pub(crate) fn choose<'a>(
    view: &'a InboxView,
    peer: NodeId,
    scopes: &ScopeSet,
    may_take_over: bool,
) -> Result<Option<&'a Transfer>> {
    let mut all = Vec::from_iter(view.transfers.iter());
    all.retain(|transfer| view.transfers.may_be_counted_on(transfer, peer));
    let Some(&newest) = all.iter().rfind(|it| it.peer == peer && it.is_on_disk) else {
        return Ok(None);
    };
    let is_free = newest.is_interrupted() || (may_take_over && newest.is_receiving());
    let is_worth_it = newest.partial_bytes > 0 || newest.manifest.spans.len() > FEW_LANES;
    let is_superseded = |it: &&Transfer| it.id > newest.id && it.is_large && it.is_receiving();
    if !newest.is_resumable
        || !is_free
        || !is_worth_it
        || !is_within(&newest.scopes, scopes)
        || all.iter().any(is_superseded)
    {
        return Ok(None);
    }
    // The sender will take this node to have each lane exactly as far as the cursor says.
    for (index, span) in newest.manifest.spans.iter().enumerate() {
        let expected = newest.manifest.part_before(index, newest.cursor).to;
        let actual = reach(span.lane, view.applied(span.lane)?, &all);
        if actual < expected || (actual > expected && expected < span.to) {
            return Ok(None);
        }
    }
    Ok(Some(newest))
}

/// Whether the manifest of `resumed` tells the sender all that `other` has received.
pub(crate) fn stands_for(resumed: &TransferHandle, other: &Transfer) -> bool {
    let manifest = &resumed.manifest;
    let is_left_out = |(_, part): (usize, Span)| {
        let index = manifest.find(part.lane);
        index.is_some_and(|index| part.to <= manifest.spans[index].from)
    };
    let mut received = other.manifest.between(Cursor::default(), other.cursor);
    other.id == resumed.id || received.all(is_left_out)
}

/// Makes `transfer` one that the caller is receiving. `None` if it has changed meanwhile.
pub(crate) fn claim(
    inbox: &SharedInbox,
    transfer: &Transfer,
    now: std::time::Instant,
) -> Option<(TransferHandle, ResumePoint)> {
    let handle = inbox.lock().resume(transfer, now)?;
    let mut partial = Vec::new();
    if let Some(mut loan) = inbox.lend(&handle, false) {
        // What cannot be read is sent again.
        partial = loan.payload().read_partial().unwrap_or_default();
    }
    let point = ResumePoint {
        token: handle.manifest.token(),
        cursor: transfer.cursor,
        partial_bytes: partial.len() as u64,
        partial_hash: short_hash(&partial),
    };
    Some((handle, point))
}

/// The sender's side of a transfer that is resumed.
pub(crate) struct Resumption {
    /// What is to be sent at once, so that the link is busy while heads are compared.
    pub frames: VecDeque<Bytes>,
    /// What the peer will have of the batch once those have arrived.
    pub staged: Staged,
    spans: Vec<Span>,
}

impl Resumption {
    /// `None` if `batch` has rows outside `scopes`, which the peer may be sent now, or `snapshot`
    /// does not cover it.
    pub(crate) fn plan(
        mut batch: RetainedBatch,
        point: &ResumePoint,
        (round, level): (u64, Level),
        snapshot: &Snapshot,
        scopes: &ScopeSet,
    ) -> Result<Option<Self>> {
        let manifest = &batch.manifest;
        if !manifest.is_valid(point.cursor) {
            return Ok(None);
        }
        for span in &manifest.spans {
            if !scopes.contains(span.lane.0) || position(snapshot, span.lane)? < span.to {
                return Ok(None);
            }
        }

        let mut cursor = point.cursor;
        let mut frames = VecDeque::new();
        while let Some(frame) = batch.frames.remove(&cursor) {
            cursor = Frame::decode(&frame)?.reach.unwrap_or(manifest.end());
            frames.push_back(fit_to(level, frame)?);
        }
        if let Some(first) = frames.front_mut() {
            *first = continuation(first, point, round);
        }
        let mut received = Vec::new();
        for index in 0..manifest.spans.len() {
            let part = manifest.part_before(index, cursor);
            let from = part.from.saturating_sub(1);
            received.push(Span { from, ..part });
        }
        Ok(Some(Self {
            frames,
            staged: Staged {
                basis: manifest.spans.iter().map(Span::dependency).collect(),
                received,
            },
            spans: manifest.spans.clone(),
        }))
    }

    /// Corrects `owed`, the result of a comparison with `snapshot` in which the peer took the batch
    /// to be applied.
    pub(crate) fn correct(
        &self,
        owed: &mut BTreeMap<Lane, Seq>,
        snapshot: &Snapshot,
    ) -> Result<()> {
        for span in &self.spans {
            let claimed = match owed.get(&span.lane) {
                Some(theirs) => *theirs,
                None => position(snapshot, span.lane)?,
            };
            if claimed <= span.to {
                // A span that is empty must be owed too, so that it stays as a condition.
                let from = span.from.min(span.to.saturating_sub(1));
                owed.insert(span.lane, from.min(claimed));
            }
        }
        Ok(())
    }
}

/// `frame` without the part that the peer has, if that is indeed a part of it.
fn continuation(frame: &[u8], point: &ResumePoint, round: u64) -> Bytes {
    let length = usize::try_from(point.partial_bytes).unwrap_or(usize::MAX);
    let is_same = |start: &&[u8]| short_hash(start) == point.partial_hash;
    let offset = frame.get(..length).filter(is_same).map_or(0, <[u8]>::len);
    let continuation = Continuation {
        round,
        token: point.token,
        offset,
        frame_length: frame.len(),
        bytes: &frame[offset..],
    };
    continuation.encode()
}
