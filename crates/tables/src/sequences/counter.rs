//! One node's count of one sequence. It has no disk and no peers: `sequences.rs` sees to those.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use siding_values::{Error, Result, error};

use super::lanes::{Lanes, Place, ROUNDS};
use crate::catalog::Sequence;

/// What the last `setval` said, on whichever node. It is replicated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Anchor {
    /// Tells two calls with the same value apart. It is 0 until the first.
    pub id: u64,
    /// The seat of the node that counts on from `value`, one by one.
    pub owner: u64,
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
        [self.limit, self.floor]
            .iter()
            .all(|place| (0..1 << 66).contains(place))
    }
}

/// The node, as a counter needs to know it.
#[derive(Clone, Copy)]
pub(super) struct Node<'a> {
    pub seat: u64,
    pub slot: Option<u16>,
    pub is_alone: &'a dyn Fn() -> bool,
}

/// The first and the last of some values that follow each other.
pub(super) type Stretch = (i64, i64);

/// Where a node's values come from, in the order in which it uses them.
#[derive(Clone, Copy)]
enum Source {
    Plain,
    Block,
    Loan,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Counter {
    /// As PostgreSQL has them: the value that was last handed out or set here, and whether it is used.
    pub last: i64,
    pub is_called: bool,
    /// The furthest value that this node has taken from its blocks.
    furthest: Option<i64>,
    /// What is left of the values that other nodes have lent to this one.
    lent: Vec<Stretch>,
    /// Whether `last` is one of those. It may then be in the plain lane, but not where this node's count has come to.
    has_borrowed: bool,
    /// The loans that it has taken in.
    pub(super) loans: Vec<u32>,
    /// `None` until the first `setval`: the founder counts from the start.
    pub(super) anchor: Option<Anchor>,
    /// Whether other nodes have yet to be told of the anchor.
    pub(super) has_news: bool,
}

impl Counter {
    pub fn new(sequence: &Sequence) -> Self {
        let (is_called, furthest, lent, has_borrowed, loans, anchor, has_news) = Default::default();
        Self {
            last: sequence.start,
            is_called,
            furthest,
            lent,
            has_borrowed,
            loans,
            anchor,
            has_news,
        }
    }

    /// Counts as PostgreSQL does, with no thought of other nodes.
    pub fn next_plain(&mut self, sequence: &Sequence) -> Result<i64> {
        let next = if self.is_called {
            self.last.checked_add(sequence.increment)
        } else {
            Some(self.last)
        };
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
        self.anchor.unwrap_or(Anchor {
            id: 0,
            owner: 0,
            value: sequence.start,
            is_called: false,
            limit,
            floor,
        })
    }

    pub(super) fn anchor_id(&self) -> u64 {
        self.anchor.map_or(0, |anchor| anchor.id)
    }

    /// Takes in the anchor that the fleet has.
    pub(super) fn follow(&mut self, anchor: Anchor, lanes: &Lanes) {
        if self.anchor.is_none_or(|known| known.id != anchor.id) {
            (self.last, self.is_called, self.has_borrowed) =
                (anchor.value, anchor.is_called, false);
        }
        if self.anchor_id() != anchor.id {
            self.lent
                .retain(|(first, _)| lanes.place(*first) >= anchor.floor);
        }
        self.anchor = Some(anchor);
    }

    /// Takes in values that were lent under the anchor with this id.
    pub(super) fn borrow(&mut self, stretches: &[Stretch], anchor_id: u64, lanes: &Lanes) {
        let floor = self
            .anchor
            .filter(|anchor| anchor.id != anchor_id)
            .map_or(0, |anchor| anchor.floor);
        let is_usable =
            |(first, last): &&Stretch| (floor..=lanes.place(*last)).contains(&lanes.place(*first));
        self.lent.extend(stretches.iter().filter(is_usable));
    }

    pub(super) fn next(&mut self, sequence: &Sequence, lanes: &Lanes, node: Node) -> Result<i64> {
        // A sequence that cycles promises no unique values.
        if sequence.cycle {
            return self.next_plain(sequence);
        }
        let (anchor, place) = (self.anchor(sequence, lanes), self.next_place(lanes));
        let is_owner = anchor.owner == node.seat && !self.has_borrowed;
        if is_owner && place < anchor.limit {
            return self.next_plain(sequence);
        }
        if is_owner && (node.is_alone)() {
            // Nodes that join later must know to start above this.
            let limit = place + lanes.round_len().min(lanes.planned_end / 16 + 1);
            (self.anchor, self.has_news) = (
                Some(Anchor {
                    limit,
                    floor: anchor.floor.max(limit),
                    ..anchor
                }),
                true,
            );
            return self.next_plain(sequence);
        }
        self.take(sequence, lanes, node, 1)
            .map(|(value, _)| value)
            .ok_or_else(|| ran_out(sequence))
    }

    fn next_place(&self, lanes: &Lanes) -> Place {
        lanes.place(self.last) + if self.is_called { lanes.step } else { 0 }
    }

    /// The values that this node has yet to use. None of the ranges is empty.
    fn ahead(
        &self,
        sequence: &Sequence,
        lanes: &Lanes,
        node: Node,
    ) -> impl Iterator<Item = (Source, Range<Place>)> {
        let anchor = self.anchor(sequence, lanes);
        let plain = (anchor.owner == node.seat && !self.has_borrowed)
            .then(|| self.next_place(lanes)..anchor.limit);
        let end = 1 + if anchor.floor <= lanes.planned_end {
            lanes.planned_end
        } else {
            lanes.end
        };
        let (lanes, slot) = (*lanes, node.slot);
        let first_block =
            slot.map(|slot| lanes.block_from(slot, self.resumes_at(sequence, &lanes)));
        let blocks = std::iter::successors(first_block, move |block| {
            Some(lanes.block_from(slot?, block.end))
        });
        let blocks = blocks
            .take_while(move |block| block.start < end)
            .take(ROUNDS as usize + 1)
            .map(move |block| (Source::Block, block.start..block.end.min(end)));
        let lent = self
            .lent
            .iter()
            .map(move |(first, last)| (Source::Loan, lanes.place(*first)..lanes.place(*last) + 1));
        let all = plain
            .map(|plain| (Source::Plain, plain))
            .into_iter()
            .chain(blocks)
            .chain(lent);
        all.map(move |(source, it)| (source, it.start..it.end.min(lanes.end + 1)))
            .filter(|(_, it)| !it.is_empty())
    }

    /// How many values this node has yet to use.
    pub(super) fn left(&self, sequence: &Sequence, lanes: &Lanes, node: Node) -> u64 {
        let count: Place = self
            .ahead(sequence, lanes, node)
            .map(|(_, range)| lanes.count(&range))
            .sum();
        count.try_into().unwrap_or(u64::MAX)
    }

    /// Takes the next values, as many of `most` as follow each other.
    fn take(
        &mut self,
        sequence: &Sequence,
        lanes: &Lanes,
        node: Node,
        most: Place,
    ) -> Option<Stretch> {
        let (source, range) = self.ahead(sequence, lanes, node).next()?;
        let last = range.start + (lanes.count(&range).min(most) - 1) * lanes.step;
        let stretch = (lanes.value(range.start)?, lanes.value(last)?);
        (self.last, self.is_called) = (stretch.1, true);
        match source {
            Source::Plain => {}
            Source::Block => self.furthest = Some(self.last),
            Source::Loan => {
                self.has_borrowed = true;
                let used = self
                    .lent
                    .iter()
                    .position(|(first, _)| *first == stretch.0)
                    .expect("it came from there");
                match lanes
                    .value(last + lanes.step)
                    .filter(|_| last + lanes.step < range.end)
                {
                    Some(next) => self.lent[used].0 = next,
                    None => _ = self.lent.remove(used),
                }
            }
        }
        Some(stretch)
    }

    /// Takes the next `count` values, for another node. Not the last ones: `setval(max(id))` is common, and would then
    /// leave no node anything.
    pub(super) fn lend(
        &mut self,
        sequence: &Sequence,
        lanes: &Lanes,
        node: Node,
        count: u64,
    ) -> Vec<Stretch> {
        let (mut stretches, mut rest) = (Vec::new(), Place::from(count));
        while let Some((first, last)) = (rest > 0)
            .then(|| self.take(sequence, lanes, node, rest))
            .flatten()
        {
            rest -= lanes.count(&(lanes.place(first)..lanes.place(last) + 1));
            stretches.push((first, last));
        }
        stretches
    }

    fn resumes_at(&self, sequence: &Sequence, lanes: &Lanes) -> Place {
        let floor = self.anchor(sequence, lanes).floor;
        self.furthest
            .map_or(floor, |furthest| floor.max(lanes.place(furthest) + 1))
    }

    /// Passes over `count` values, in the plain lane and in the blocks alike. At the end of the blocks it starts again.
    pub(super) fn leap(
        &mut self,
        sequence: &Sequence,
        lanes: &Lanes,
        (seat, slot): (u64, u16),
        count: Place,
    ) {
        if self.anchor(sequence, lanes).owner == seat {
            self.last = lanes
                .value(lanes.place(self.last) + count * lanes.step)
                .unwrap_or(self.last);
        }
        let mut place = lanes.skip(slot, self.resumes_at(sequence, lanes), count);
        if place + lanes.round_len() > lanes.planned_end {
            place = lanes.skip(slot, self.anchor(sequence, lanes).floor, count);
        }
        self.furthest = lanes.value(place).or(self.furthest);
    }
}

fn reached_end(sequence: &Sequence) -> Error {
    let (end, value) = if sequence.increment > 0 {
        ("maximum", sequence.maximum)
    } else {
        ("minimum", sequence.minimum)
    };
    error!(
        SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
        "nextval: reached {end} value of sequence \"{}\" ({value})", sequence.name
    )
}

pub(super) const REMEDY: &str = "Connect it to a depot, which lends it more. Or, on a depot, change the column and its sequence to bigint.";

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
        let (name, data_type, minimum, maximum) =
            ("s".into(), Type::INT8, start.min(limit), start.max(limit));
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

    fn node(slot: u16) -> Node<'static> {
        Node {
            seat: slot.into(),
            slot: Some(slot),
            is_alone: &|| false,
        }
    }

    fn values(
        (sequence, lanes): &(Sequence, Lanes),
        slot: u16,
        is_alone: bool,
    ) -> impl Iterator<Item = i64> {
        let mut counter = Counter::new(sequence);
        std::iter::from_fn(move || {
            let next = counter.next(
                sequence,
                lanes,
                Node {
                    seat: slot.into(),
                    slot: Some(slot),
                    is_alone: &|| is_alone,
                },
            );
            next.inspect_err(|error| {
                assert_eq!(error.state, SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED)
            })
            .ok()
        })
    }

    #[test]
    fn a_lone_node_counts_through_the_whole_range() {
        assert!(values(&sequence(1, 1, 32767), 0, true).eq(1..=32767));
        assert!(values(&sequence(-1, -3, -1000), 0, true).eq((-1000..=-1).rev().step_by(3)));
    }

    #[test]
    fn no_two_slots_ever_share_a_value() {
        for definition in [
            sequence(1, 1, 32767),
            sequence(1, 1, 300_000),
            sequence(100, 7, 900_000),
            sequence(-1, -2, -200_000),
        ] {
            let mut seen = HashSet::new();
            for slot in 0..SLOTS {
                assert!(values(&definition, slot, false).all(|value| seen.insert(value)));
            }
            assert!(
                seen.iter()
                    .all(|value| (value - definition.0.start) % definition.0.increment == 0)
            );
        }
    }

    #[test]
    fn values_that_are_lent_on_and_back_are_used_once_and_none_is_lost() {
        for (sequence, lanes) in [sequence(1, 1, 300_000), sequence(-1, -7, -900_000)] {
            let nodes = [
                node(0),
                node(4000),
                node(77),
                Node {
                    slot: None,
                    ..node(5000)
                },
            ];
            let (mut counters, mut seen) = (nodes.map(|_| Counter::new(&sequence)), HashSet::new());
            let all: u64 = nodes
                .iter()
                .map(|node| counters[0].left(&sequence, &lanes, *node))
                .sum();
            for turn in 0..2000 {
                let (giver, taker) = (turn % 4, turn / 4 % 4);
                let stretches =
                    counters[giver].lend(&sequence, &lanes, nodes[giver], turn as u64 % 97);
                counters[taker].borrow(&stretches, 0, &lanes);
                let used = (0..turn % 61)
                    .map_while(|_| counters[taker].next(&sequence, &lanes, nodes[taker]).ok());
                used.for_each(|value| assert!(seen.insert(value)));
            }
            for (counter, node) in counters.iter_mut().zip(nodes) {
                let rest = std::iter::from_fn(|| counter.next(&sequence, &lanes, node).ok());
                rest.for_each(|value| assert!(seen.insert(value)));
            }
            assert_eq!(seen.len() as u64, all);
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
                counter.leap(&sequence, &lanes, (slot.into(), slot), (1 << 31) - run);
                let value = counter.next(&sequence, &lanes, node(slot)).unwrap();
                assert!(value < 1 << 53);
                assert_eq!(
                    lanes.block_from(slot, lanes.place(value)).start,
                    lanes.place(value)
                );
            }
        }
    }
}
