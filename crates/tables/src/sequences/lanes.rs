//! Which node may hand out which values of a sequence. It is a fixed function, so it needs no node to ask another.
//!
//! ```text
//! start                                                                                          the type's limit
//! | the plain lane: 1, 2, 3 ... | round 0 | round 1 | round 2 |            ...            | round 255 |
//!
//! a round: | a large block for each of 64 roomy slots | a small block for each of 4,096 slots |
//! ```
//!
//! One node at a time counts in the plain lane. Every other takes the block of its slot in each round in turn. There
//! are many rounds so that `setval` to any value only makes nodes skip some blocks, and never makes two share one.
//!
//! Places are distances from the sequence's start in its direction, so descending sequences need no code of their own.

use std::ops::Range;

use siding_members::{SLOTS, TERRITORY};

use crate::catalog::Sequence;

/// A distance from a sequence's start.
pub(super) type Place = i128;

/// JavaScript counts exactly up to here.
const EXACT_MAX: i64 = (1 << 53) - 1;

pub(super) const ROUNDS: Place = 256;
const ROOMY_SLOTS: Place = 64;
/// How many small blocks a large one is worth.
const ROOM: Place = 32;
const ROUND_BLOCKS: Place = ROOMY_SLOTS * ROOM + SLOTS as Place;

/// More would only make the other nodes' values longer.
const PLAIN_MAX: Place = 1 << 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Lanes {
    start: i64,
    direction: Place,
    pub step: Place,
    pub plain_end: Place,
    /// The size of a small block.
    pub block: Place,
    /// The last place that the rounds are planned for.
    pub planned_end: Place,
    /// The last place that the sequence allows.
    pub end: Place,
}

/// Depots are where rows are made in bulk, and a small fleet has values to spare. So the slots of nodes that issue
/// invites are roomy, and so are the first few.
fn roomy_rank(slot: u16) -> Option<Place> {
    let (slot, from_top, territory) = (
        Place::from(slot),
        Place::from(SLOTS - slot),
        TERRITORY as Place,
    );
    let first_few = ROOMY_SLOTS - Place::from(SLOTS) / territory;
    match slot < first_few {
        true => Some(slot),
        false => (from_top % territory == 0).then(|| first_few + from_top / territory - 1),
    }
}

impl Lanes {
    /// `column_max` is the most that the columns which the sequence fills can hold.
    pub fn new(sequence: &Sequence, column_max: i64) -> Self {
        let direction = Place::from(sequence.increment.signum());
        let place = |value: i64| (Place::from(value) - Place::from(sequence.start)) * direction;
        let end = place(if direction > 0 {
            sequence.maximum
        } else {
            sequence.minimum
        });
        let preferred = place(column_max.min(EXACT_MAX) * sequence.increment.signum());
        let planned_end = if preferred > 0 {
            end.min(preferred)
        } else {
            end
        };
        let plain_end = ((planned_end + 1) / 4).clamp(1, PLAIN_MAX);
        let step = Place::from(sequence.increment).abs();
        let block = ((planned_end - plain_end) / ROUND_BLOCKS / ROUNDS / step).max(1) * step;
        Self {
            start: sequence.start,
            direction,
            step,
            plain_end,
            block,
            planned_end,
            end,
        }
    }

    /// Whether there are so many values that each run of a node can have its own.
    pub fn is_wide(&self) -> bool {
        self.planned_end / self.step > 1 << 44
    }

    pub fn place(&self, value: i64) -> Place {
        (Place::from(value) - Place::from(self.start)) * self.direction
    }

    /// `None` past the sequence's end.
    pub fn value(&self, place: Place) -> Option<i64> {
        i64::try_from(Place::from(self.start) + place * self.direction)
            .ok()
            .filter(|_| place <= self.end)
    }

    /// How many values a range has that starts with one.
    pub fn count(&self, range: &Range<Place>) -> Place {
        round_up(range.end - range.start, self.step) / self.step
    }

    /// How many values a slot has in all. With none, as many as a node is lent to begin with.
    pub fn share(&self, slot: Option<u16>) -> u64 {
        let small = self.block / self.step * ROUNDS.min(self.planned_end / self.round_len() + 1);
        let share = slot.map_or(small / 8, |slot| {
            if roomy_rank(slot).is_some() {
                small * ROOM
            } else {
                small
            }
        });
        share.try_into().unwrap_or(u64::MAX)
    }

    pub fn round_len(&self) -> Place {
        self.block * ROUND_BLOCKS
    }

    /// What is left from `from` on of the slot's first block that has anything left.
    pub fn block_from(&self, slot: u16, from: Place) -> Range<Place> {
        let (first, count) = roomy_rank(slot)
            .map_or((ROOMY_SLOTS * ROOM + Place::from(slot), 1), |rank| {
                (rank * ROOM, ROOM)
            });
        let from = round_up(from, self.step);
        let first_start = round_up(self.plain_end, self.step) + first * self.block;
        let rounds_past =
            (from - (first_start + count * self.block)).div_euclid(self.round_len()) + 1;
        let start = first_start + rounds_past.max(0) * self.round_len();
        start.max(from)..start + count * self.block
    }

    /// The place that the slot reaches by passing over `count` of its values from `from` on.
    pub fn skip(&self, slot: u16, from: Place, count: Place) -> Place {
        let (mut block, mut rest) = (self.block_from(slot, from), count * self.step);
        while rest >= block.end - block.start {
            rest -= block.end - block.start;
            block = self.block_from(slot, block.end);
        }
        block.start + rest
    }
}

fn round_up(place: Place, step: Place) -> Place {
    (place + step - 1).div_euclid(step) * step
}
