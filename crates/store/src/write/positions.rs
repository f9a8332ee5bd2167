//! The positions of one lane that a change has given an item.
//!
//! They come in the order of their rows, and so at random. A compressed bitmap would move half of a sorted array for each.

use std::ops::RangeInclusive;

use foldhash::HashMap;
use siding_crdt::Seq;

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

/// Those of `range` that none of `filled` has, in order. It is none at all if they are more than `most`.
pub(crate) fn unfilled(range: RangeInclusive<Seq>, filled: &[&Positions], most: u64) -> Vec<Seq> {
    let (mut empty, mut recent) = (Vec::new(), HashMap::default());
    for positions in filled {
        set_bits(&mut recent, &positions.recent);
    }
    // However long the range is, each word is stored or brings `most` nearer.
    for index in range.start() / WORD_BITS..=range.end() / WORD_BITS {
        let words = filled.iter().filter_map(|it| it.words.get(&index));
        let words = words.chain(recent.get(&index));
        let mut gaps = !words.fold(0, |all, word| all | word);
        while gaps != 0 {
            let position = index * WORD_BITS + u64::from(gaps.trailing_zeros());
            if range.contains(&position) {
                empty.push(position);
            }
            gaps &= gaps - 1;
        }
        if empty.len() as u64 > most {
            return Vec::new();
        }
    }
    empty
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_unfilled_positions_are_those_that_no_part_has(
            parts in [vec(0..200u64, 0..300), vec(0..200u64, 0..300), vec(0..200u64, 0..300)],
            (start, len, most) in (0..200u64, 0..100u64, 0..40u64),
        ) {
            let [mut one, absorbed, other] = parts.each_ref().map(|part| {
                let mut positions = Positions::default();
                part.iter().for_each(|position| positions.insert(*position));
                positions
            });
            one.absorb(absorbed);
            prop_assert_eq!(one.first(), parts[..2].concat().into_iter().min());

            let (range, all) = (start..=start + len, parts.concat());
            let mut expected = Vec::from_iter(range.clone().filter(|it| !all.contains(it)));
            if expected.len() as u64 > most {
                expected.clear();
            }
            prop_assert_eq!(unfilled(range, &[&one, &other], most), expected);
        }
    }

    #[test]
    fn a_head_that_claims_every_position_costs_no_more_than_the_limit() {
        assert!(unfilled(1..=Seq::MAX, &[], 8192).is_empty());
    }
}
