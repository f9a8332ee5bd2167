//! Which values of a sequence belong to whom. It is a fixed function, so no node need ask another.
//!
//! ```text
//! start                                                                               the limit
//! | the plain count: 1, 2, 3 ... | round 0 | round 1 |             ...             | round 255 |
//!
//! a round: | roomy slots | the founder's banks | depots and their banks | all other slots |
//! ```
//!
//! The founder has the plain count. A *lane* is one block in each round, and is either the share of
//! a slot or a *bank*, from which a depot lends. There are many rounds so that values grow slowly,
//! and so that `setval` takes a like part of every lane.
//!
//! The limit is that of the narrowest column that the values must fit. A sequence that may pass
//! 2^31 has all of its rounds above that, so it leaves the lanes below untouched for the day when
//! an `integer` foreign key refers to it.

use std::ops::Range;

use serde::Serialize;
use siding_members::{ROOMY_SLOTS, SLOTS, TERRITORY};

use crate::schema::catalog::Sequence;
use crate::schema::catalog::identity::stable_hash;

/// A value times the sign of its sequence's increment, so that every sequence counts upwards.
pub(crate) type Rank = i128;

/// Beyond any value's rank, and far from overflowing.
pub(crate) const RANK_LIMIT: Rank = 1 << 66;

/// A lane's number in the upper bits, and a position among the lane's values in the lower.
pub(crate) type Address = u64;
const INDEX_BITS: u32 = 51;

/// The most values that lanes are laid over, so that a position fits in [`INDEX_BITS`].
const SPAN_MAX: i128 = 1 << 62;

/// The largest values of `smallint`, `integer`, JavaScript's numbers and `bigint`.
const TIERS: [i64; 4] = [i16::MAX as i64, i32::MAX as i64, (1 << 53) - 1, i64::MAX];

const ROUNDS: i128 = 256;
const PLAIN_MAX: i128 = 1 << 28;

/// With more values than this, each run of a node can have its own.
const WIDE_MIN: i128 = 1 << 44;

/// The fewest values that are worth setting aside for each slot.
const SHARE_MIN: i128 = 64;

/// The smallest block that takes real use to half fill.
const TELLING_BLOCK_MIN: i128 = 512;

const DEPOT_SLOTS: u16 = SLOTS / TERRITORY;

/// The numbers of the lanes, in the order in which their blocks come in a round.
const FIRST_FOUNDER_BANK: u16 = ROOMY_SLOTS;
const FIRST_DEPOT_LANE: u16 = FIRST_FOUNDER_BANK + 2;
const FIRST_DEPOT_BANK: u16 = FIRST_DEPOT_LANE + DEPOT_SLOTS;
const FIRST_ORDINARY_LANE: u16 = FIRST_DEPOT_BANK + 2 * DEPOT_SLOTS;
const LANES: u16 = FIRST_ORDINARY_LANE + SLOTS;

const LANE_KINDS: [Range<u16>; 5] = [
    0..FIRST_FOUNDER_BANK,
    FIRST_FOUNDER_BANK..FIRST_DEPOT_LANE,
    FIRST_DEPOT_LANE..FIRST_DEPOT_BANK,
    FIRST_DEPOT_BANK..FIRST_ORDINARY_LANE,
    FIRST_ORDINARY_LANE..LANES,
];

/// The relative sizes of the blocks of each of the [`LANE_KINDS`].
type Weights = [i128; 5];

/// In a `serial`, a weight of 1 comes to 262,000 values.
const NARROW: Weights = [32, 512, 16, 8, 1];
/// For a `smallserial`, of which a share for each slot would be too small to be of use.
const SMALL: Weights = [8, 320, 2, 1, 0];
/// For a sequence that has not even one round of those.
const TINY: Weights = [1, 21, 0, 0, 0];
/// Nobody needs to borrow.
const WIDE: Weights = [1, 0, 1, 0, 1];

/// One block in each round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lane(u16);

impl Lane {
    pub fn of_slot(slot: u16) -> Self {
        match depot_number(slot) {
            _ if slot < ROOMY_SLOTS => Self(slot),
            Some(depot) => Self(FIRST_DEPOT_LANE + depot),
            None => Self(FIRST_ORDINARY_LANE + slot),
        }
    }

    /// The two banks of a slot, if it is the founder's or one that the founder gives to depots.
    pub fn banks(slot: u16) -> Option<[Self; 2]> {
        let first = match slot {
            0 => FIRST_FOUNDER_BANK,
            _ => FIRST_DEPOT_BANK + 2 * depot_number(slot)?,
        };
        Some([Self(first), Self(first + 1)])
    }

    /// `None` for an address that is in no lane, which a peer may have sent.
    pub fn containing(address: Address) -> Option<Self> {
        let number = (address >> INDEX_BITS) as u16;
        (number < LANES).then_some(Self(number))
    }

    fn address(self, index: i128) -> Address {
        debug_assert!((0..1 << INDEX_BITS).contains(&index));
        Address::from(self.0) << INDEX_BITS | index as Address
    }
}

fn depot_number(slot: u16) -> Option<u16> {
    let from_top = SLOTS - slot;
    from_top
        .is_multiple_of(TERRITORY)
        .then(|| from_top / TERRITORY - 1)
}

/// The division of one sequence's values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Layout {
    /// 1 or -1.
    pub sign: i128,
    pub step: i128,
    /// The plain count has the ranks below this.
    pub plain_end: Rank,
    /// The rounds have every `step`th rank from `first` up to but not including `end`.
    first: Rank,
    pub end: Rank,
    weights: Weights,
    /// How many values a block of weight 1 has.
    unit: i128,
}

impl Layout {
    /// `column_max` is the largest value that fits the columns. It gives way if the sequence starts
    /// beyond it, or if `set_to`, the rank that follows the last `setval`, is beyond it.
    pub fn new(sequence: &Sequence, column_max: i64, set_to: Rank) -> Self {
        let sign = i128::from(sequence.increment.signum());
        let step = i128::from(sequence.increment).abs();
        let start = Rank::from(sequence.start) * sign;
        let last = match sign {
            1 => Rank::from(sequence.maximum),
            _ => -Rank::from(sequence.minimum),
        };
        let end_of = |tier: usize| last.min(TIERS[tier].into()) + 1;
        let count = |ranks: Range<Rank>| steps_within(ranks.end - ranks.start, step);
        let has_next_tier = |tier: usize| tier + 1 < TIERS.len() && end_of(tier) <= last;

        let mut tier = usize::from(column_max > TIERS[0]);
        while has_next_tier(tier) && end_of(tier) <= start {
            tier += 1;
        }
        let plain_count = (count(start..end_of(tier)) / 8).clamp(1, PLAIN_MAX);
        let plain_end = start + plain_count * step;

        let mut first = plain_end;
        let prefers_wide = column_max > TIERS[1] && count(end_of(1)..end_of(2)) > WIDE_MIN;
        while has_next_tier(tier) && (end_of(tier) <= set_to || (tier == 1 && prefers_wide)) {
            first = start + count(start..end_of(tier)) * step;
            tier += 1;
        }
        // The last tier has more values than lanes can be laid over.
        while first + SPAN_MAX * step <= set_to.min(end_of(tier) - 1) {
            first += SPAN_MAX * step;
        }
        let span = count(first..end_of(tier)).min(SPAN_MAX);
        let weights = match span {
            _ if span > WIDE_MIN => WIDE,
            _ if span >= weight_before(&NARROW, LANES) * SHARE_MIN => NARROW,
            _ if span >= weight_before(&SMALL, LANES) => SMALL,
            _ => TINY,
        };
        let rounds = if weights == TINY { 1 } else { ROUNDS };
        Self {
            sign,
            step,
            plain_end,
            first,
            end: end_of(tier).min(first + span * step),
            weights,
            unit: (span / weight_before(&weights, LANES) / rounds).max(1),
        }
    }

    /// The layout that the sequence has while its values must fit an `integer`, or less.
    pub fn narrow(sequence: &Sequence, column_max: i64) -> Self {
        Self::new(sequence, column_max.min(TIERS[1]), -RANK_LIMIT)
    }

    /// Addresses mean the same under layouts with the same id, and nothing under any other.
    pub fn id(&self) -> u64 {
        stable_hash(self) as u64
    }

    /// Whether there are so many values that each run of a node can have its own.
    pub fn is_wide(&self) -> bool {
        self.weights == WIDE
    }

    pub fn rank(&self, value: i64) -> Rank {
        Rank::from(value) * self.sign
    }

    /// The value of this rank, or the nearest that there is.
    pub fn value(&self, rank: Rank) -> i64 {
        (rank * self.sign).clamp(i64::MIN.into(), i64::MAX.into()) as i64
    }

    /// The rank at which the first eighth of the rounds ends.
    pub fn early_rounds_end(&self) -> Rank {
        self.first + self.eighth_of_rounds()
    }

    /// How many ranks an eighth of the rounds spans.
    pub fn eighth_of_rounds(&self) -> Rank {
        (self.end - self.first) / 8
    }

    /// For a rank in the second half of its block: the ranks from the block's first to the one that is
    /// half a block before it. `None` too in a block that is so small that a few inserts fill it.
    pub fn half_a_block_before(&self, rank: Rank) -> Option<Range<Rank>> {
        let (lane, address) = self.address_at(rank)?;
        let block = self.block(lane);
        let size = block.end - block.start;
        let offset = i128::from(address - lane.address(0)) % size;
        let is_deep = size >= TELLING_BLOCK_MIN && offset >= size / 2;
        is_deep.then(|| rank - offset * self.step..rank - size / 2 * self.step)
    }

    /// How many values a slot has that is neither roomy nor a depot's, to within a block.
    pub fn ordinary_share(&self) -> u64 {
        let lane = self.addresses_from(Lane(FIRST_ORDINARY_LANE), -RANK_LIMIT);
        lane.end - lane.start
    }

    /// The addresses of the lane's values that have at least this rank.
    pub fn addresses_from(&self, lane: Lane, rank: Rank) -> Range<Address> {
        let start = self.count_before(lane, rank.min(self.end));
        lane.address(start)..lane.address(self.count_before(lane, self.end))
    }

    /// The rank at an address, and how many values of its block there are from there on.
    pub fn locate(&self, address: Address) -> (Rank, u64) {
        let lane = Lane::containing(address).expect("the address was checked");
        let index = i128::from(address - lane.address(0));
        let block = self.block(lane);
        let size = block.end - block.start;
        let offset = index / size * self.round() + block.start + index % size;
        let rest = size - index % size;
        (self.first + offset * self.step, rest as u64)
    }

    /// The lane that a rank lies in and the address at or before it, unless it is in no round.
    pub fn address_at(&self, rank: Rank) -> Option<(Lane, Address)> {
        if !(self.first..self.end).contains(&rank) {
            return None;
        }
        let offset = (rank - self.first) / self.step;
        let mut rest = offset % self.round();
        for (lanes, weight) in LANE_KINDS.iter().zip(self.weights) {
            let size = weight * self.unit;
            if rest < size * lanes.len() as i128 {
                let lane = Lane(lanes.start + (rest / size) as u16);
                let index = offset / self.round() * size + rest % size;
                return Some((lane, lane.address(index)));
            }
            rest -= size * lanes.len() as i128;
        }
        unreachable!("the blocks fill a round")
    }

    /// How many of the lane's values have less than this rank.
    fn count_before(&self, lane: Lane, rank: Rank) -> i128 {
        let offset = steps_within(rank - self.first, self.step);
        let block = self.block(lane);
        let in_last_round = (offset % self.round()).clamp(block.start, block.end) - block.start;
        offset / self.round() * (block.end - block.start) + in_last_round
    }

    /// Where the lane's block lies in each round, counted in values.
    fn block(&self, Lane(number): Lane) -> Range<i128> {
        let start = weight_before(&self.weights, number);
        let end = weight_before(&self.weights, number + 1);
        start * self.unit..end * self.unit
    }

    /// How many values a round has.
    fn round(&self) -> i128 {
        weight_before(&self.weights, LANES) * self.unit
    }
}

/// The sum of the weights of the lanes with lower numbers.
fn weight_before(weights: &Weights, number: u16) -> i128 {
    let mut sum = 0;
    for (lanes, weight) in LANE_KINDS.iter().zip(weights) {
        sum += weight * i128::from(number.clamp(lanes.start, lanes.end) - lanes.start);
    }
    sum
}

/// How many of 0, `step`, 2 × `step` ... are less than `distance`.
pub(crate) fn steps_within(distance: i128, step: i128) -> i128 {
    (distance.max(0) + step - 1) / step
}
