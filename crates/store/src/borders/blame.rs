//! Which heads bring which doubts.
//!
//! A doubt has two sides, a named position and an arrival, so a few dozen writers make thousands. They are listed by side, and each head
//! is then gone through once.

use foldhash::HashMap;
use siding_crdt::version_vector::moves::Record;
use siding_crdt::{Head, ScopeId, Seq};

use crate::borders::Lane;
use crate::borders::border::{Doubt, namings};

/// Each begins with the scope that rows have left.
#[derive(PartialEq, Eq, Hash)]
enum Side {
    /// With the scope of the heads that name the lane.
    Named(ScopeId, Lane, ScopeId),
    Arrival(ScopeId, Lane),
}

/// For each side, the indexes of its doubts in order, each with the position up to which a head is not to blame.
pub struct DoubtsBySide(HashMap<Side, Vec<(usize, Seq)>>);

impl DoubtsBySide {
    pub fn new(doubts: &[Doubt]) -> Self {
        let mut by_side = HashMap::<_, Vec<_>>::default();
        for (index, doubt) in doubts.iter().enumerate() {
            let mut add = |side, excused| by_side.entry(side).or_default().push((index, excused));
            let named = Side::Named(doubt.from, doubt.named.lane(), doubt.named_in);
            add(named, doubt.excused.0);
            if let Some(arrival) = doubt.arrival {
                let excused = doubt.excused.1.min(Seq::MAX - 1);
                add(Side::Arrival(doubt.from, arrival.lane()), excused);
            }
        }
        Self(by_side)
    }

    /// The index of the last doubt of which `head` brings a side.
    pub fn last_brought_by(&self, lane: Lane, head: &Head) -> Option<usize> {
        let last = |(side, position): (Side, Seq)| {
            let mut doubts = self.0.get(&side)?.iter();
            Some(doubts.rfind(|(_, excused)| position > *excused)?.0)
        };
        sides(lane, head).filter_map(last).max()
    }

    /// The indexes of the doubts of which `head` is the first to bring one side or the other.
    pub fn take_brought_by(&mut self, lane: Lane, head: &Head) -> Vec<usize> {
        let mut brought = Vec::new();
        for (side, position) in sides(lane, head) {
            if let Some(doubts) = self.0.get_mut(&side) {
                let taken = doubts.extract_if(.., |(_, excused)| position > *excused);
                brought.extend(taken.map(|(index, _)| index));
            }
        }
        brought
    }
}

fn sides((scope, _): Lane, head: &Head) -> impl Iterator<Item = (Side, Seq)> {
    let named = namings(scope, head.dependencies(), &head.moves.crossings);
    let named = named.map(|(from, it, position)| (Side::Named(from, it.lane, it.by), position));
    let (from, arrivals) = match head.moves.record.as_deref() {
        Some(Record::Clearance(it)) => (it.from, &it.arrivals[..]),
        _ => (scope, &[][..]),
    };
    let arrivals = arrivals.iter().copied();
    named.chain(arrivals.map(move |(mover, at)| (Side::Arrival(from, (scope, mover)), at)))
}
