//! The positions of one lane that a change has given an item, and those that it has left empty.
//!
//! They come in the order of their rows, and so at random. A compressed bitmap would move half of a sorted array for each.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use foldhash::HashMap;
use siding_crdt::bytes::Reader;
use siding_crdt::{Dot, DotSet, Seq};

use crate::keys::{self, Lane, Sink};

const WORD_BITS: u64 = u64::BITS as u64;
/// A word has mostly left the processor's cache by its next turn, so this many bits are set together.
const RECENT_MAX: usize = 8192;

/// A bitmap that has only the words which are not zero.
#[derive(Default)]
pub(crate) struct Positions {
    words: HashMap<u64, u64>,
    /// Those that are not in `words` yet.
    recent: Vec<Seq>,
    first: Option<Seq>,
}

impl Positions {
    #[inline]
    pub(crate) fn insert(&mut self, position: Seq) {
        self.recent.push(position);
        if self.recent.len() >= RECENT_MAX {
            self.set_recent();
        }
        self.first = Some(self.first.map_or(position, |first| first.min(position)));
    }

    fn set_recent(&mut self) {
        set_bits(&mut self.words, &self.recent);
        self.recent.clear();
    }

    pub(crate) fn absorb(&mut self, mut other: Self) {
        self.set_recent();
        other.set_recent();
        if self.words.len() < other.words.len() {
            std::mem::swap(self, &mut other);
        }
        for (index, word) in other.words {
            *self.words.entry(index).or_default() |= word;
        }
        self.first = self.first.into_iter().chain(other.first).min();
    }

    pub(crate) fn first(&self) -> Option<Seq> {
        self.first
    }
}

fn set_bits(words: &mut HashMap<u64, u64>, positions: &[Seq]) {
    for position in positions {
        *words.entry(position / WORD_BITS).or_default() |= 1 << (position % WORD_BITS);
    }
}

/// Positions that a merge has covered and left empty: some in one word, and all in a run before that word.
///
/// It is stored as the [remark](crate::rocks::packed) on the removal of the last of them, and shows a salvage that none has lost an item.
///
/// ```text
/// | where the run begins: 8 | the word's bits: 8 |
/// ```
pub(crate) struct EmptyPlaces {
    run_start: Seq,
    word_start: Seq,
    bits: u64,
}

impl EmptyPlaces {
    pub(crate) fn write(&self, (scope, writer): Lane, sink: &mut impl Sink) {
        let last = Dot::new(writer, self.word_start + u64::from(self.bits.ilog2()));
        let remark = [self.run_start, self.bits].map(u64::to_be_bytes);
        sink.put(&keys::item(scope, last), remark.as_flattened());
    }

    /// Reads the `remark` at the position `last`.
    pub(crate) fn decode(last: Seq, remark: &[u8]) -> Option<Self> {
        let mut reader = Reader(remark);
        Some(Self {
            run_start: reader.u64()?,
            word_start: last - last % WORD_BITS,
            bits: reader.u64()?,
        })
    }

    pub(crate) fn add_to(&self, places: &mut DotSet, lane @ (scope, writer): Lane) {
        let [from, to] = [self.run_start, self.word_start].map(|it| it.saturating_sub(1));
        places.insert_range(lane, from, to);
        for bit in (0..WORD_BITS).filter(|bit| self.bits >> bit & 1 == 1) {
            places.insert(scope, Dot::new(writer, self.word_start + bit));
        }
    }
}

/// Those of `range` that none of `filled` has. A peer can claim any range, so the work goes by the words that are filled.
pub(crate) fn unfilled(range: RangeInclusive<Seq>, filled: &[&Positions]) -> Vec<EmptyPlaces> {
    let (start, end) = range.into_inner();
    let indexes = start / WORD_BITS..=end / WORD_BITS;
    let mut recent = HashMap::default();
    for positions in filled {
        set_bits(&mut recent, &positions.recent);
    }
    let mut words = BTreeMap::from([(*indexes.end(), 0)]);
    for (&index, word) in filled.iter().flat_map(|it| &it.words).chain(&recent) {
        *words.entry(index).or_default() |= word;
        // A run that leads up to a full word needs an empty place to be stored at.
        words.entry(index.saturating_sub(1)).or_default();
    }
    let (mut empty, mut run_start) = (Vec::new(), start);
    for (index, word) in words.range(indexes) {
        let word_start = index * WORD_BITS;
        let from_start = u64::MAX << start.saturating_sub(word_start);
        let until_end = u64::MAX >> (word_start + (WORD_BITS - 1)).saturating_sub(end);
        let bits = !word & from_start & until_end;
        if bits != 0 {
            empty.push(EmptyPlaces {
                run_start,
                word_start,
                bits,
            });
        }
        run_start = word_start.saturating_add(WORD_BITS);
    }
    empty
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use siding_crdt::{ScopeId, WriterId};

    use super::*;

    const LANE: Lane = (ScopeId::GLOBAL, WriterId(1));

    /// The places that a salvage would read.
    #[derive(Default)]
    struct ReadBack(DotSet);

    impl Sink for ReadBack {
        fn put(&mut self, key: &[u8], remark: &[u8]) {
            let (scope, last) = keys::split_item(key).unwrap();
            let empty = EmptyPlaces::decode(last.position, remark).unwrap();
            empty.add_to(&mut self.0, LANE);
            assert!(self.0.contains(scope, last), "an item is removed");
        }

        fn delete(&mut self, _: &[u8]) {
            unreachable!("each removal has a remark")
        }
    }

    fn read_back(empty: &[EmptyPlaces]) -> DotSet {
        let mut read = ReadBack::default();
        empty.iter().for_each(|it| it.write(LANE, &mut read));
        read.0
    }

    fn runs() -> impl Strategy<Value = Vec<Seq>> {
        let runs = vec((0..1500u64, prop_oneof![0..3u64, 0..200u64]), 0..5);
        runs.prop_map(|runs| {
            runs.into_iter()
                .flat_map(|(at, len)| at..at + len)
                .collect()
        })
    }

    proptest! {
        #[test]
        fn the_unfilled_positions_are_those_that_no_part_has(
            parts in [runs(), runs(), runs()],
            (start, len) in (1..700u64, 0..1000u64),
        ) {
            let [mut one, absorbed, other] = parts.each_ref().map(|part| {
                let mut positions = Positions::default();
                part.iter().for_each(|position| positions.insert(*position));
                positions
            });
            one.absorb(absorbed);
            prop_assert_eq!(one.first(), parts[..2].concat().into_iter().min());

            let (range, all) = (start..=start + len, parts.concat());
            let expected = Vec::from_iter(range.clone().filter(|it| !all.contains(it)));
            let found = read_back(&unfilled(range, &[&one, &other]));
            prop_assert_eq!(Vec::from_iter(found.each().map(|(_, it)| it.position)), expected);
        }
    }

    #[test]
    fn a_head_that_claims_every_position_costs_one_remark() {
        let empty = unfilled(1..=Seq::MAX, &[]);
        assert_eq!(empty.len(), 1);
        assert!(read_back(&empty).contains_range(LANE, 0, Seq::MAX));
    }
}
