//! Finding the few items that make the blocks of a [hand-over](super::hand_over) differ.
//!
//! The node lists a fingerprint for each quarter of such a block, and then for each quarter of those that differ, down to single
//! positions. An item that the peer has overwritten so costs about 70 bytes, where its whole block takes 4,600.
//!
//! A fingerprint has 40 bits and a salt. So an item that the peer has lost is missed once in 10^11 times, and nobody can
//! choose items to be missed.

use siding_store::{Dot, ScopeSet, Seq, Snapshot};

use crate::error::{Error, Result};
use crate::proto::manifest::Lane;
use crate::proto::message::{Body, QuarteredLane, Quarters};
use crate::reconcile::reconciler::shorten;

/// The widest stretch, and where the store keeps fingerprints.
pub(crate) const BLOCK_POSITIONS: u64 = 256;
/// What one message may have the peer read.
const POSITIONS_MAX: u64 = 1 << 17;
/// The answer numbers their quarters with 16 bits.
const STRETCHES_MAX: usize = 1 << 14;

/// The positions `first..=last` of a lane.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stretch {
    pub lane: Lane,
    pub first: Seq,
    pub last: Seq,
}

impl Stretch {
    pub(crate) fn dots(&self) -> std::ops::RangeInclusive<Dot> {
        Dot::new(self.lane.1, self.first)..=Dot::new(self.lane.1, self.last)
    }

    /// Each is `None` if it lies beyond the end.
    fn quarters(self, width: u64) -> [Option<Self>; 4] {
        [0, 1, 2, 3].map(|index| {
            let first = self.first.checked_add(index * width / 4)?;
            let last = self.last.min(first.saturating_add(width / 4 - 1));
            (first <= last).then_some(Self {
                first,
                last,
                ..self
            })
        })
    }

    fn fingerprints(self, snapshot: &Snapshot, width: u64, salt: u64) -> Result<[[u8; 5]; 4]> {
        let mut all = [[0; 5]; 4];
        for (short, quarter) in all
            .iter_mut()
            .zip(self.quarters(width).into_iter().flatten())
        {
            let long = shorten(snapshot.summary(self.lane.0, quarter.dots())?, salt);
            short.copy_from_slice(&long.to_le_bytes()[..5]);
        }
        Ok(all)
    }
}

/// The side of the node that hands over.
pub(crate) struct Search {
    width: u64,
    /// The stretches of that width which differ, in order.
    open: Vec<Stretch>,
    /// Those that are to be sent.
    found: Vec<Stretch>,
}

impl Search {
    /// If the peer `knows_quarters`, it goes on inside the `blocks`, which differ.
    pub(crate) fn new(blocks: Vec<Stretch>, knows_quarters: bool) -> Self {
        let (open, found) = match knows_quarters {
            true => (blocks, Vec::new()),
            false => (Vec::new(), blocks),
        };
        assert!(open.len() as u64 * BLOCK_POSITIONS <= POSITIONS_MAX);
        Self {
            width: BLOCK_POSITIONS,
            open,
            found,
        }
    }

    /// What is to be sent, in order, once that is known.
    pub(crate) fn take_outcome(&mut self) -> Option<Vec<Stretch>> {
        self.found.sort_unstable();
        self.open
            .is_empty()
            .then(|| std::mem::take(&mut self.found))
    }

    pub(crate) fn question(&self, snapshot: &Snapshot, salt: u64) -> Result<Body> {
        let mut lanes = Vec::new();
        for of_lane in self.open.chunk_by(|one, next| one.lane == next.lane) {
            let (mut stretches, mut before) = (Vec::new(), 0);
            for stretch in of_lane {
                let number = stretch.first / self.width;
                stretches.push((
                    number - before,
                    stretch.fingerprints(snapshot, self.width, salt)?,
                ));
                before = number;
            }
            // Only a lane's head cuts a stretch short.
            let Stretch { lane, last, .. } = of_lane[of_lane.len() - 1];
            lanes.push(QuarteredLane {
                lane,
                last,
                stretches,
            });
        }
        let width = self.width as u16;
        Ok(Body::Quarters(Quarters { width, salt, lanes }))
    }

    /// Takes in which quarters of the question differ.
    pub(crate) fn hear(&mut self, indices: &[u16]) {
        for (number, stretch) in std::mem::take(&mut self.open).into_iter().enumerate() {
            let mut differing = Vec::new();
            for (index, quarter) in (4 * number..).zip(stretch.quarters(self.width)) {
                let is_named = indices.binary_search(&(index as u16)).is_ok();
                differing.extend(quarter.filter(|_| is_named));
            }
            // Where most rows have changed, the search would only add to their bytes.
            let is_dense = differing.len() == 4 && self.width < BLOCK_POSITIONS;
            if is_dense || self.width == 4 || self.open.len() + 4 > STRETCHES_MAX {
                self.found.append(&mut differing);
            } else {
                self.open.append(&mut differing);
            }
        }
        self.width /= 4;
    }
}

/// The peer's side: which of the `quarters` are not the same in `snapshot`. They must be in `scopes`.
pub(crate) fn examine(snapshot: &Snapshot, scopes: &ScopeSet, quarters: &Quarters) -> Result<Body> {
    const BAD: Error = Error::Malformed("its inventory is too large");
    let Quarters { width, salt, lanes } = quarters;
    let (width, count) = (
        u64::from(*width),
        lanes.iter().map(|it| it.stretches.len()).sum::<usize>(),
    );
    if ![4, 16, 64, BLOCK_POSITIONS].contains(&width)
        || count > STRETCHES_MAX
        || count as u64 * width > POSITIONS_MAX
    {
        return Err(BAD);
    }
    let (mut indices, mut numbers) = (Vec::new(), 0..=u16::MAX);
    for &QuarteredLane {
        lane,
        last,
        ref stretches,
    } in lanes
    {
        if !scopes.contains(lane.0) {
            return Err(unshared_scope());
        }
        let mut first = 0u64;
        for (distance, theirs) in stretches {
            first = distance
                .checked_mul(width)
                .and_then(|it| it.checked_add(first))
                .ok_or(BAD)?;
            let ours = Stretch { lane, first, last }.fingerprints(snapshot, width, *salt)?;
            for ((ours, theirs), index) in ours.iter().zip(theirs).zip(&mut numbers) {
                indices.extend((ours != theirs).then_some(index));
            }
        }
    }
    Ok(Body::Differing { indices })
}

pub(crate) fn unshared_scope() -> Error {
    Error::Forbidden("it hands over a scope that the two nodes do not share".into())
}
