//! A cell's two orders. Its [`Version`] decides which write wins; its [`Dot`] decides when it is
//! synced.
//!
//! They are separate because a cell can be announced again without being written again: when its
//! row moves to another scope or is deleted, the cell takes a new place and keeps its version.

use std::cmp::Ordering;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::ids::WriterId;

/// A hybrid time: the writer's wall clock, raised above the value that the write replaces.
///
/// A write that replaces a time from its own future keeps that time as a *floor*. Times sort as the
/// list of their floors followed by `micros`, like the numbers of a book's sections:
///
/// ```text
/// a tablet whose clock says 2037 writes a cell      2037
/// a correct node overwrites it on Monday            2037 . Monday
/// another, cut off from that one, on Tuesday        2037 . Tuesday     the later one wins
/// anybody overwrites it in 2038                     2038               the floor has expired
/// ```
///
/// A floor belongs to one cell, and no clock adopts it, so a wrong clock affects only the cells
/// that it wrote. The floor that a slow clock leaves is a time which has really passed, and so
/// affects nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HybridTimestamp {
    /// In microseconds since 1970, the greater first, and 0 for none. Nearly all times have none.
    pub floors: [u64; 2],
    /// The writer's clock, in microseconds since 1970. It is nearly always a whole number of
    /// milliseconds, which makes it cheap to send.
    pub micros: u64,
}

impl HybridTimestamp {
    /// The time with no floors.
    #[inline]
    pub const fn at(micros: u64) -> Self {
        Self {
            floors: [0, 0],
            micros,
        }
    }

    /// Whether it was raised above a time from its writer's future.
    #[inline]
    pub fn has_floors(self) -> bool {
        self.floors != [0, 0]
    }

    /// The greatest of its numbers.
    #[inline]
    pub fn peak(self) -> u64 {
        self.micros.max(self.floors[0]).max(self.floors[1])
    }

    /// The list by which it sorts, filled up with zeros.
    fn sections(self) -> [u64; 3] {
        match self.floors {
            [0, _] => [self.micros, 0, 0],
            [first, 0] => [first, self.micros, 0],
            [first, second] => [first, second, self.micros],
        }
    }

    /// What a write needs to beat this time, when its writer's clock says `wall`: the floors of its
    /// cell, and a number that its `micros` must exceed.
    pub fn to_beat(self, wall: u64) -> ([u64; 2], u64) {
        let future = wall + Clock::LEAD_MICROS;
        let [first, second, third] = self.sections();
        if first < future {
            ([0, 0], first)
        } else if second < future {
            ([first, 0], second)
        } else if third < future {
            ([first, second], third)
        } else {
            // There is no room for a third floor. The ceiling on peers' times leaves room for this.
            ([first, second.saturating_add(1)], 0)
        }
    }
}

impl Ord for HybridTimestamp {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        if !self.has_floors() && !other.has_floors() {
            return self.micros.cmp(&other.micros);
        }
        // Only a hostile peer makes two times with the same sections. They must still differ.
        (self.sections(), self.floors).cmp(&(other.sections(), other.floors))
    }
}

impl PartialOrd for HybridTimestamp {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Orders the writes of one cell. The cells of a transaction differ at most in their floors, so
/// where clocks are right, transactions win or lose as wholes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub time: HybridTimestamp,
    pub author: WriterId,
}

impl Version {
    /// The length of [`Version::to_bytes`].
    pub const LEN: usize = 32;

    /// Marks a cell of a transaction that has no version yet. Such a cell may have its floors.
    pub const PENDING: Self = Self {
        time: HybridTimestamp::at(0),
        author: WriterId::MIN,
    };

    /// That of a stand-in for a delete (`gc/deaths.rs`). All nodes write the same, and any real
    /// delete beats it.
    pub const STAND_IN: Self = Self {
        time: HybridTimestamp::at(1),
        author: WriterId::MIN,
    };

    /// That of a delete which yields to any other real one.
    pub const YIELDING: Self = Self {
        time: HybridTimestamp::at(1000),
        author: WriterId::MIN,
    };

    /// The floors of a delete that yields and still names its transaction. They put it just below [`Self::YIELDING`].
    pub const YIELDING_FLOORS: [u64; 2] = [Self::YIELDING.time.micros - 1, 0];

    /// How often a value can be converted and still be traced to its write.
    pub const CONVERSIONS_MAX: i128 = 8;

    /// The version of the transaction that wrote a cell with this version.
    #[inline]
    pub fn transaction(self) -> Self {
        Self {
            time: HybridTimestamp::at(self.time.micros),
            ..self
        }
    }

    /// Gives a pending version that of its transaction, and leaves any other as it is.
    pub fn stamp(&mut self, transaction: Self) {
        if self.time.micros != 0 {
            return;
        }
        // Time may have passed a floor while the transaction's writes were gathered.
        let micros = transaction.time.micros;
        let floors = match self.time.floors {
            Self::YIELDING_FLOORS => Self::YIELDING_FLOORS,
            [first, _] if first < micros => [0, 0],
            [first, second] if second < micros => [first, 0],
            floors => floors,
        };
        self.time = HybridTimestamp { floors, micros };
        self.author = transaction.author;
    }

    /// The version of a value that was made from this write without being a write itself. It beats
    /// this one and no other, and no real write has it, since writers' ids are hashes.
    #[inline]
    pub fn converted(self) -> Self {
        self.offset(1)
    }

    /// The version of an erasure that is to beat this write's conversions too, whoever makes them.
    #[inline]
    pub fn beyond_conversions(self) -> Self {
        self.offset(Self::CONVERSIONS_MAX)
    }

    /// This version, and then each that it may have been [`converted`](Self::converted) from.
    #[inline]
    pub fn sources(self) -> impl Iterator<Item = Self> {
        (0..=Self::CONVERSIONS_MAX).map(move |steps| self.offset(-steps))
    }

    /// The version that is so many steps on in the order. The author carries into the time, since a
    /// peer can name the greatest author.
    fn offset(self, steps: i128) -> Self {
        let number = u128::from(self.time.micros) << 64 | u128::from(self.author.0);
        let number = number.saturating_add_signed(steps);
        Self {
            time: HybridTimestamp {
                micros: (number >> 64) as u64,
                ..self.time
            },
            author: WriterId(number as u64),
        }
    }

    /// Tells the few transactions of one row apart. The author is hashed, since times and authors can
    /// both be one apart. The time is not, so that one writer's digests compress.
    pub fn digest(self) -> [u8; 4] {
        let sum = self.time.micros.wrapping_add(mix(self.author.0));
        (sum as u32).to_be_bytes()
    }

    /// Bytes that sort as the versions do.
    pub fn to_bytes(self) -> [u8; Self::LEN] {
        let [first, second, third] = self.time.sections();
        let numbers = [first, second, third, self.author.0].map(u64::to_be_bytes);
        std::array::from_fn(|index| numbers[index / 8][index % 8])
    }
}

/// The finaliser of SplitMix64, in which each bit of the input changes each bit of the output.
#[inline]
fn mix(mut number: u64) -> u64 {
    number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}

/// Counts from 1 for each scope and writer. Each row that a transaction writes takes one; some are taken by no row.
pub type Seq = u64;

/// A point in a scope's sync order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Dot {
    pub writer: WriterId,
    pub position: Seq,
}

impl Dot {
    pub const MIN: Self = Self {
        writer: WriterId::MIN,
        position: 0,
    };
    pub const MAX: Self = Self {
        writer: WriterId::MAX,
        position: Seq::MAX,
    };
    /// Marks a cell that has no place yet. It sorts first, so it yields to the same write where that has one.
    pub const PENDING: Self = Self::MIN;
    /// That of every cell in [`ScopeId::LOCAL`](crate::ScopeId::LOCAL), which has no sync order.
    pub const LOCAL: Self = Self {
        writer: WriterId::MIN,
        position: 1,
    };

    #[inline]
    pub fn new(writer: WriterId, position: Seq) -> Self {
        Self { writer, position }
    }

    /// A number that sorts as the places do.
    #[inline]
    pub fn to_number(self) -> u128 {
        u128::from(self.writer.0) << 64 | u128::from(self.position)
    }

    #[inline]
    pub fn from_number(number: u128) -> Self {
        Self::new(WriterId((number >> 64) as u64), number as u64)
    }
}

/// Microseconds since 1970 by this machine's clock.
pub fn system_clock() -> u64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .map_or(0, |elapsed| elapsed.as_micros() as u64)
}

/// How great a time a peer may send.
///
/// Versions are finite, so if any were taken, the greatest could never be overwritten. A fixed limit
/// would only move that to the limit. So the limit is beyond every clock, and rises with time: by
/// when a node has overwritten the greatest time that it took, the others take a greater one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ceiling {
    /// For a peer that may be hostile.
    Low,
    /// For a depot. It is so much higher that no wrong clock makes a node refuse what a depot took.
    High,
}

impl Ceiling {
    /// The greatest number that a time may have in it, when the receiver's clock says `wall`.
    #[inline]
    pub fn at(self, wall: u64) -> u64 {
        let base = match self {
            Self::Low => Clock::LAST_MICROS,
            Self::High => 16 * Clock::LAST_MICROS,
        };
        base + wall.min(Clock::LAST_MICROS)
    }
}

/// Hands out the times of one node's transactions.
#[derive(Default)]
pub struct Clock {
    last: u64,
}

impl Clock {
    /// How far ahead a time may be for the whole transaction to count on from it, with no floor.
    /// That keeps transactions whole among clocks that are as right as clocks get.
    const LEAD_MICROS: u64 = 10_000;
    /// In the year 11,103. A wall clock that says more is taken to say this.
    const LAST_MICROS: u64 = 1 << 58;

    /// A reading of the wall clock as times have it: in whole milliseconds, and never 0.
    #[inline]
    pub fn round(wall: u64) -> u64 {
        let wall = wall.clamp(1000, Self::LAST_MICROS);
        wall - wall % 1000
    }

    /// The time of a transaction at `wall`, which must exceed `replaced`. It goes back if the
    /// wall clock has.
    #[inline]
    pub fn after(&mut self, wall: u64, replaced: u64) -> HybridTimestamp {
        let wall = Self::round(wall);
        if self.last >= wall + 2 * Self::LEAD_MICROS {
            // The wall clock was put right. To count on from `last` would keep this one wrong.
            self.last = 0;
        }
        self.last = wall.max(self.last + 1).max(replaced + 1);
        HybridTimestamp::at(self.last)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    const NOW: u64 = 1_800_000_000_000_000;
    const SECOND: u64 = 1_000_000;
    const YEAR: u64 = 365 * 86_400 * SECOND;

    /// The version of a write over `seen`, by a node that has just started.
    fn write(wall: u64, seen: Version) -> Version {
        let (floors, replaced) = seen.time.to_beat(Clock::round(wall));
        let mut version = Version::PENDING;
        version.time.floors = floors;
        version.stamp(Version {
            time: Clock::default().after(wall, replaced),
            author: WriterId(1),
        });
        version
    }

    /// Any that a peer can get a node to take, at the edges that matter.
    fn versions() -> impl Strategy<Value = Version> {
        let near = [0, 1, 9_999, 10_000, 10_001].map(|lead| NOW + lead);
        let far = [1, NOW - 1, NOW + YEAR, Ceiling::High.at(NOW)];
        let micros = || select([&near[..], &far].concat());
        let floor = || prop_oneof![Just(0), micros()];
        let author = select(vec![0, 1, u64::MAX - 1, u64::MAX]);
        (floor(), floor(), micros(), author).prop_map(|(first, second, micros, author)| Version {
            time: HybridTimestamp {
                floors: [first, second],
                micros,
            },
            author: WriterId(author),
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_write_beats_what_it_saw(seen in versions(), wall in select(vec![0, NOW, u64::MAX])) {
            prop_assert!(write(wall, seen) > seen);
        }

        #[test]
        fn conversions_and_erasures_beat_their_source(source in versions()) {
            let converted = source.converted();
            prop_assert!(source < converted && converted < source.beyond_conversions());
            prop_assert!(converted.sources().any(|version| version == source));
        }

        #[test]
        fn the_later_of_two_writes_over_one_value_wins(seen in versions(), wait in 1..100u64) {
            let (first, second) = (NOW + 20_000, NOW + 20_000 + wait * 1000);
            prop_assert!(write(first, seen) < write(second, seen));
        }

        #[test]
        fn bytes_sort_as_versions_do(left in versions(), right in versions()) {
            let (left, right) = (write(NOW, left), write(NOW, right));
            prop_assert_eq!(left.to_bytes().cmp(&right.to_bytes()), left.cmp(&right));
        }
    }

    #[test]
    fn a_slow_clock_leaves_no_trace() {
        let old = write(NOW, Version::PENDING);
        let slow = write(NOW - 10 * SECOND, old);
        assert!(slow > old);
        assert!(write(NOW + SECOND, old) > slow);
        assert_eq!(
            write(NOW + SECOND, slow).time,
            HybridTimestamp::at(NOW + SECOND)
        );
    }

    #[test]
    fn a_floor_goes_when_its_time_has_passed() {
        let fast = write(NOW + 10 * SECOND, Version::PENDING);
        let raised = write(NOW, fast);
        assert_eq!(raised.transaction().time, HybridTimestamp::at(NOW));
        assert!(write(NOW + 11 * SECOND, Version::PENDING) > raised);
        assert!(!write(NOW + 11 * SECOND, raised).time.has_floors());
    }

    #[test]
    fn a_clock_that_is_put_right_returns_to_real_time() {
        for lead in [SECOND, YEAR] {
            let mut clock = Clock::default();
            clock.after(NOW + lead, 0);
            assert_eq!(clock.after(NOW, 0), HybridTimestamp::at(NOW));
            assert_eq!(clock.after(NOW, 0), HybridTimestamp::at(NOW + 1));
        }
    }

    #[test]
    fn neighbouring_versions_have_different_digests() {
        let mut digests = BTreeSet::new();
        for micros in NOW..NOW + 16 {
            for author in 1000..1016 {
                let version = Version {
                    time: HybridTimestamp::at(micros),
                    author: WriterId(author),
                };
                assert!(digests.insert(version.digest()));
            }
        }
    }
}
