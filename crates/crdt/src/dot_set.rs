//! A set of places, kept as ranges of positions.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ids::{ScopeId, WriterId};
use crate::stamp::{Dot, Seq};

type Lane = (ScopeId, WriterId);

/// Any set of places in any scopes. A range `(from, to)` has the positions after `from`, up to and
/// including `to`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct DotSet {
    /// The end of each range, by its start. No two ranges of a lane overlap or touch.
    ranges: BTreeMap<(Lane, Seq), Seq>,
}

/// For each lane, the gap before each range and its length.
type Encoded = Vec<(Lane, Vec<(u64, u64)>)>;

impl DotSet {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// The number of ranges, which is what the set takes room for.
    pub fn range_count(&self) -> usize {
        self.ranges.len()
    }

    pub fn insert(&mut self, scope: ScopeId, Dot { writer, position }: Dot) {
        self.insert_range((scope, writer), position.saturating_sub(1), position);
    }

    pub fn insert_range(&mut self, lane: Lane, mut from: Seq, mut to: Seq) {
        if from >= to {
            return;
        }
        // Swallow each range that overlaps or touches the new one, from the last backwards.
        while let Some((start, end)) = self.last_starting_by(lane, to) {
            if end < from {
                break;
            }
            if start <= from && to <= end {
                return;
            }
            self.ranges.remove(&(lane, start));
            (from, to) = (from.min(start), to.max(end));
        }
        self.ranges.insert((lane, from), to);
    }

    pub fn insert_all(&mut self, other: &Self) {
        for (lane, from, to) in other.ranges() {
            self.insert_range(lane, from, to);
        }
    }

    pub fn remove_range(&mut self, lane: Lane, from: Seq, to: Seq) {
        if from >= to {
            return;
        }
        // Cut each range that overlaps it, from the last backwards.
        while let Some((start, end)) = self.last_starting_by(lane, to - 1) {
            if end <= from {
                break;
            }
            self.ranges.remove(&(lane, start));
            if to < end {
                self.ranges.insert((lane, to), end);
            }
            if start < from {
                self.ranges.insert((lane, start), from);
            }
        }
    }

    pub fn remove_all(&mut self, other: &Self) {
        for (lane, from, to) in other.ranges() {
            self.remove_range(lane, from, to);
        }
    }

    /// The scopes in which it has a place.
    pub fn scopes(&self) -> BTreeSet<ScopeId> {
        self.ranges.keys().map(|((scope, _), _)| *scope).collect()
    }

    /// The places in `scope`, as far as the first `range_count` of its ranges.
    pub fn part_in(&self, scope: ScopeId, range_count: usize) -> Self {
        let (first, last) = ((scope, WriterId::MIN), (scope, WriterId::MAX));
        let ranges = self.ranges.range((first, 0)..=(last, Seq::MAX));
        let ranges = ranges.take(range_count).map(|(start, end)| (*start, *end));
        Self {
            ranges: ranges.collect(),
        }
    }

    /// All places from the first to the last of each lane.
    pub fn spans(&self) -> Self {
        let mut spans = Self::default();
        for (lane, from, to) in self.ranges() {
            let first = spans.ranges_of(lane).next().map_or(from, |(it, _)| it);
            spans.insert_range(lane, first, to);
        }
        spans
    }

    /// Takes out the places that `other` has in `lane`.
    pub fn remove_lane_of(&mut self, other: &Self, lane: Lane) {
        for (from, to) in other.ranges_of(lane) {
            self.remove_range(lane, from, to);
        }
    }

    pub fn contains(&self, scope: ScopeId, Dot { writer, position }: Dot) -> bool {
        position > 0 && self.contains_range((scope, writer), position - 1, position)
    }

    pub fn contains_range(&self, lane: Lane, from: Seq, to: Seq) -> bool {
        self.last_starting_by(lane, from)
            .is_some_and(|(_, end)| to <= end)
    }

    /// Each lane with each of its ranges, in order.
    pub fn ranges(&self) -> impl Iterator<Item = (Lane, Seq, Seq)> {
        self.ranges
            .iter()
            .map(|(&(lane, from), &to)| (lane, from, to))
    }

    pub fn ranges_of(&self, lane: Lane) -> impl Iterator<Item = (Seq, Seq)> {
        self.ranges
            .range((lane, 0)..=(lane, Seq::MAX))
            .map(|(&(_, from), &to)| (from, to))
    }

    /// Every single place. Only for sets that this node made, since a range can be of any length.
    pub fn each(&self) -> impl Iterator<Item = (ScopeId, Dot)> {
        self.ranges().flat_map(|((scope, writer), from, to)| {
            (from + 1..=to).map(move |position| (scope, Dot::new(writer, position)))
        })
    }

    fn last_starting_by(&self, lane: Lane, position: Seq) -> Option<(Seq, Seq)> {
        let (&(_, from), &to) = self
            .ranges
            .range((lane, 0)..=(lane, position))
            .next_back()?;
        Some((from, to))
    }
}

impl From<DotSet> for Encoded {
    fn from(places: DotSet) -> Self {
        let (mut encoded, mut end) = (Self::new(), 0);
        for (lane, from, to) in places.ranges() {
            match encoded.last_mut() {
                Some((last, ranges)) if *last == lane => ranges.push((from - end, to - from)),
                _ => encoded.push((lane, vec![(from, to - from)])),
            }
            end = to;
        }
        encoded
    }
}

impl From<Encoded> for DotSet {
    fn from(encoded: Encoded) -> Self {
        let mut places = Self::default();
        for (lane, ranges) in encoded {
            let mut end: Seq = 0;
            for (gap, length) in ranges {
                let from = end.saturating_add(gap);
                end = from.saturating_add(length);
                places.insert_range(lane, from, end);
            }
        }
        places
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_lacks_what_was_taken_out(
            changes in prop::collection::vec((any::<bool>(), 0..30u64, 0..9u64), 0..12)
        ) {
            let (mut places, mut expected) = (DotSet::default(), BTreeSet::new());
            let lane = (ScopeId::GLOBAL, WriterId(1));
            for (is_insert, from, length) in changes {
                let range = from + 1..=from + length;
                if is_insert {
                    places.insert_range(lane, from, from + length);
                    expected.extend(range);
                } else {
                    places.remove_range(lane, from, from + length);
                    expected.retain(|position| !range.contains(position));
                }
            }
            prop_assert!(places.each().map(|(_, place)| place.position).eq(expected));
        }

        #[test]
        fn it_is_the_set_of_what_was_put_in(
            ranges in prop::collection::vec((0..2u64, 0..30u64, 0..6u64), 0..12)
        ) {
            let (mut places, mut expected) = (DotSet::default(), BTreeSet::new());
            let scope = ScopeId::GLOBAL;
            for (writer, from, length) in ranges {
                let writer = WriterId(writer);
                places.insert_range((scope, writer), from, from + length);
                expected.extend((from + 1..=from + length).map(|at| (scope, Dot::new(writer, at))));
            }
            prop_assert!(places.each().eq(expected.iter().copied()));
            for position in 0..40 {
                let place = Dot::new(WriterId(1), position);
                prop_assert_eq!(places.contains(scope, place), expected.contains(&(scope, place)));
            }
            let spans = places.spans();
            prop_assert!(spans.range_count() <= 2);
            prop_assert!(expected.iter().all(|(scope, place)| spans.contains(*scope, *place)));
            let bytes = postcard::to_stdvec(&places).unwrap();
            prop_assert_eq!(postcard::from_bytes::<DotSet>(&bytes).unwrap(), places);
        }
    }
}
