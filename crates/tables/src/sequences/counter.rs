//! One node's count of one sequence. It has no disk and no peers: `sequences.rs` sees to those.

use serde::{Deserialize, Serialize};
use siding_values::{Error, Result, error};

use super::lanes::{Lanes, Place};
use crate::catalog::Sequence;

/// What the last `setval` said, on whichever node. It is replicated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Anchor {
    /// Tells two calls with the same value apart. It is 0 until the first.
    pub id: u64,
    /// The slot that counts on from `value`, one by one.
    pub owner: u16,
    pub value: i64,
    pub is_called: bool,
    /// The owner counts up to here, but not including it.
    pub limit: Place,
    /// Values in blocks are taken from here on.
    pub floor: Place,
}

impl Anchor {
    /// A peer may have written anything, and arithmetic on places must not overflow.
    pub fn is_plausible(&self) -> bool {
        [self.limit, self.floor].iter().all(|place| (0..1 << 66).contains(place))
    }
}

/// The node, as a counter needs to know it.
#[derive(Clone, Copy)]
pub(super) struct Node<'a> {
    pub slot: u16,
    pub is_alone: &'a dyn Fn() -> bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Counter {
    /// As PostgreSQL has them: the value that was last handed out or set here, and whether it is used.
    pub last: i64,
    pub is_called: bool,
    /// The furthest value that this node has taken from its blocks.
    furthest: Option<i64>,
    /// `None` until the first `setval`: the founder counts from the start.
    pub(super) anchor: Option<Anchor>,
    /// Whether other nodes have yet to be told of the anchor.
    pub(super) has_news: bool,
}

impl Counter {
    pub fn new(sequence: &Sequence) -> Self {
        Self { last: sequence.start, is_called: false, furthest: None, anchor: None, has_news: false }
    }

    /// Counts as PostgreSQL does, with no thought of other nodes.
    pub fn next_plain(&mut self, sequence: &Sequence) -> Result<i64> {
        let next = if self.is_called { self.last.checked_add(sequence.increment) } else { Some(self.last) };
        self.last = match next.filter(|next| (sequence.minimum..=sequence.maximum).contains(next)) {
            Some(next) => next,
            None if !sequence.cycle => return Err(reached_end(sequence)),
            None if sequence.increment > 0 => sequence.minimum,
            None => sequence.maximum,
        };
        self.is_called = true;
        Ok(self.last)
    }

    fn anchor(&self, sequence: &Sequence, lanes: &Lanes) -> Anchor {
        let (limit, floor) = (lanes.plain_end, lanes.plain_end);
        self.anchor.unwrap_or(Anchor { id: 0, owner: 0, value: sequence.start, is_called: false, limit, floor })
    }

    /// Takes in the anchor that the fleet has.
    pub(super) fn follow(&mut self, anchor: Anchor) {
        if self.anchor.is_none_or(|known| known.id != anchor.id) {
            (self.last, self.is_called) = (anchor.value, anchor.is_called);
        }
        self.anchor = Some(anchor);
    }

    pub(super) fn next(&mut self, sequence: &Sequence, lanes: &Lanes, node: Node) -> Result<i64> {
        // A sequence that cycles promises no unique values.
        if sequence.cycle {
            return self.next_plain(sequence);
        }
        let anchor = self.anchor(sequence, lanes);
        let place = lanes.place(self.last) + if self.is_called { lanes.step } else { 0 };
        if anchor.owner == node.slot && place < anchor.limit {
            return self.next_plain(sequence);
        }
        if anchor.owner == node.slot && (node.is_alone)() {
            // Nodes that join later must know to start above this.
            let limit = place + lanes.round_len().min(lanes.planned_end / 16 + 1);
            (self.anchor, self.has_news) = (Some(Anchor { limit, floor: anchor.floor.max(limit), ..anchor }), true);
            return self.next_plain(sequence);
        }
        let place = lanes.block_from(node.slot, self.resumes_at(sequence, lanes)).start;
        let is_overshot = place > lanes.planned_end && anchor.floor <= lanes.planned_end;
        self.last = lanes.value(place).filter(|_| !is_overshot).ok_or_else(|| ran_out(sequence))?;
        (self.furthest, self.is_called) = (Some(self.last), true);
        Ok(self.last)
    }

    fn resumes_at(&self, sequence: &Sequence, lanes: &Lanes) -> Place {
        let floor = self.anchor(sequence, lanes).floor;
        self.furthest.map_or(floor, |furthest| floor.max(lanes.place(furthest) + 1))
    }

    /// Passes over `count` values, in the plain lane and in the blocks alike. At the end of the blocks it starts again.
    pub(super) fn leap(&mut self, sequence: &Sequence, lanes: &Lanes, slot: u16, count: Place) {
        if self.anchor(sequence, lanes).owner == slot {
            self.last = lanes.value(lanes.place(self.last) + count * lanes.step).unwrap_or(self.last);
        }
        let mut place = lanes.skip(slot, self.resumes_at(sequence, lanes), count);
        if place + lanes.round_len() > lanes.planned_end {
            place = lanes.skip(slot, self.anchor(sequence, lanes).floor, count);
        }
        self.furthest = lanes.value(place).or(self.furthest);
    }

    /// Whether this node has used three quarters of its blocks.
    pub(super) fn is_running_low(&self, lanes: &Lanes) -> bool {
        let is_low = |place: Place| (lanes.planned_end - place) * 4 < lanes.planned_end - lanes.plain_end;
        self.furthest.is_some_and(|furthest| furthest == self.last && is_low(lanes.place(furthest)))
    }
}

fn reached_end(sequence: &Sequence) -> Error {
    let (end, value) =
        if sequence.increment > 0 { ("maximum", sequence.maximum) } else { ("minimum", sequence.minimum) };
    error!(
        SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
        "nextval: reached {end} value of sequence \"{}\" ({value})", sequence.name
    )
}

pub(super) const REMEDY: &str = "On a depot, change the column and its sequence to bigint. Or revoke this node and start it with a new invite, which gives it a new share.";

fn ran_out(sequence: &Sequence) -> Error {
    let name = &sequence.name;
    error!(
        SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
        "nextval: this node has used up its share of the values of sequence \"{name}\""
    )
    .with_hint(REMEDY)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use siding_members::SLOTS;
    use siding_values::{SqlState, Type};

    use super::*;

    fn sequence(start: i64, increment: i64, limit: i64) -> (Sequence, Lanes) {
        let (name, data_type, minimum, maximum) = ("s".into(), Type::INT8, start.min(limit), start.max(limit));
        let sequence = Sequence {
            oid: 0,
            schema: 0,
            name,
            data_type,
            start,
            increment,
            minimum,
            maximum,
            cache: 1,
            cycle: false,
            owner: None,
        };
        let lanes = Lanes::new(&sequence, i64::MAX);
        (sequence, lanes)
    }

    fn values((sequence, lanes): &(Sequence, Lanes), slot: u16, is_alone: bool) -> impl Iterator<Item = i64> {
        let mut counter = Counter::new(sequence);
        std::iter::from_fn(move || {
            let next = counter.next(sequence, lanes, Node { slot, is_alone: &|| is_alone });
            next.inspect_err(|error| assert_eq!(error.state, SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED)).ok()
        })
    }

    #[test]
    fn a_lone_node_counts_through_the_whole_range() {
        assert!(values(&sequence(1, 1, 32767), 0, true).eq(1..=32767));
        assert!(values(&sequence(-1, -3, -1000), 0, true).eq((-1000..=-1).rev().step_by(3)));
    }

    #[test]
    fn no_two_slots_ever_share_a_value() {
        for definition in
            [sequence(1, 1, 32767), sequence(1, 1, 300_000), sequence(100, 7, 900_000), sequence(-1, -2, -200_000)]
        {
            let mut seen = HashSet::new();
            for slot in 0..SLOTS {
                assert!(values(&definition, slot, false).all(|value| seen.insert(value)));
            }
            assert!(seen.iter().all(|value| (value - definition.0.start) % definition.0.increment == 0));
        }
    }

    #[test]
    fn every_slot_has_a_32_bit_share_for_more_than_a_week_of_inserts_into_one_table() {
        let serial = sequence(1, 1, i32::MAX.into());
        for slot in [22, 3040, SLOTS - 1] {
            assert!(values(&serial, slot, false).count() > 260_000);
        }
    }

    #[test]
    fn leaps_stay_within_the_slot_and_below_two_to_the_53() {
        let (sequence, lanes) = sequence(1, 1, i64::MAX);
        for slot in [1, 3040, SLOTS - 1] {
            let mut counter = Counter::new(&sequence);
            for run in 0..5000 {
                counter.leap(&sequence, &lanes, slot, (1 << 31) - run);
                let value = counter.next(&sequence, &lanes, Node { slot, is_alone: &|| false }).unwrap();
                assert!(value < 1 << 53);
                assert_eq!(lanes.block_from(slot, lanes.place(value)).start, lanes.place(value));
            }
        }
    }
}
