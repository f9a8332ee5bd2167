//! A cell's two orders. Its [`Version`] decides which write wins; its [`Place`] decides when it is synced.
//!
//! They are separate because a cell can be announced again without being written again: when its row moves to another
//! scope or is deleted, the cell takes a new place and keeps its version.

use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::WriterId;

/// A hybrid time: the writer's wall clock, made to exceed every value that the write replaces.
///
/// A value from a clock that is slightly ahead is beaten by counting on from it. One from a clock that is years ahead
/// is beaten by opening a new `era` instead, so `micros` stays the real time of the write and no clock is dragged along.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Time {
    pub era: u32,
    /// Since 1970. A whole number of milliseconds unless it counts on from another time, which makes it cheap to send.
    pub micros: u64,
}

/// Orders the writes of one cell. All cells of a transaction share one, so transactions win or lose as wholes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub time: Time,
    pub author: WriterId,
}

impl Version {
    /// Marks a cell of a transaction that has no version yet.
    pub(crate) const PENDING: Self = Self {
        time: Time { era: 0, micros: 0 },
        author: WriterId::MIN,
    };

    /// How often a value can be converted and still be traced to its write.
    const CONVERSIONS_MAX: u64 = 8;

    /// The version of a value that was made from this write without being a write itself. It beats this one and no
    /// other, and no real write has it, since writers' ids are hashes.
    pub fn converted(self) -> Self {
        Self {
            author: WriterId(self.author.0.saturating_add(1)),
            ..self
        }
    }

    /// The version of an erasure that is to beat this write's conversions too, whoever makes them.
    pub fn beyond_conversions(self) -> Self {
        Self {
            author: WriterId(self.author.0.saturating_add(Self::CONVERSIONS_MAX)),
            ..self
        }
    }

    /// This version, and then each that it may have been [`converted`](Self::converted) from.
    pub(crate) fn sources(self) -> impl Iterator<Item = Self> {
        let source = move |steps| {
            Some(Self {
                author: WriterId(self.author.0.checked_sub(steps)?),
                ..self
            })
        };
        (0..=Self::CONVERSIONS_MAX).filter_map(source)
    }

    /// Tells the few writes of one row apart.
    pub(crate) fn digest(self) -> [u8; 4] {
        ((self.time.micros ^ self.author.0) as u32).to_be_bytes()
    }
}

/// Counts from 1 for each scope and writer. Each row that a transaction writes takes one; some are taken by no row.
pub type Position = u64;

/// A point in a scope's sync order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    pub writer: WriterId,
    pub position: Position,
}

impl Place {
    pub const MIN: Self = Self {
        writer: WriterId::MIN,
        position: 0,
    };
    pub const MAX: Self = Self {
        writer: WriterId::MAX,
        position: Position::MAX,
    };
    /// Marks a cell that has no place yet. It sorts first, so it yields to the same write where that has one.
    pub(crate) const PENDING: Self = Self::MIN;

    pub fn new(writer: WriterId, position: Position) -> Self {
        Self { writer, position }
    }

    /// A number that sorts as the places do.
    pub fn to_number(self) -> u128 {
        u128::from(self.writer.0) << 64 | u128::from(self.position)
    }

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

/// Hands out the times of one node's transactions.
#[derive(Default)]
pub(crate) struct Clock {
    last: u64,
}

impl Clock {
    /// How far ahead of the wall clock a time may be and still be counted on from.
    const DRIFT_MICROS: u64 = 5_000_000;

    /// A time for a transaction at `wall` that replaces values no newer than `seen`.
    pub(crate) fn after(&mut self, wall: u64, seen: Time) -> Time {
        let wall = (wall - wall % 1000).max(1000);
        let is_near = |micros: u64| micros < wall.saturating_add(Self::DRIFT_MICROS);
        let mut time = Time {
            era: seen.era,
            micros: wall,
        };
        // A `last` that is far ahead means that the wall clock was put right, and is best forgotten.
        if is_near(self.last) {
            time.micros = time.micros.max(self.last + 1);
        }
        if is_near(seen.micros) {
            time.micros = time.micros.max(seen.micros + 1);
        } else {
            time.era = seen.era.saturating_add(1);
        }
        self.last = time.micros;
        time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000_000;
    const YEAR: u64 = 365 * 86_400_000_000;

    #[test]
    fn a_write_beats_what_it_saw_whatever_the_clocks_say() {
        for micros in [0, NOW - YEAR, NOW, NOW + 2_000_000, NOW + YEAR, u64::MAX] {
            let seen = Time { era: 3, micros };
            assert!(Clock::default().after(NOW, seen) > seen);
        }
    }

    #[test]
    fn a_value_from_the_future_does_not_drag_the_clock() {
        let mut clock = Clock::default();
        assert_eq!(
            clock.after(
                NOW,
                Time {
                    era: 0,
                    micros: NOW + YEAR
                }
            ),
            Time {
                era: 1,
                micros: NOW
            }
        );
        assert_eq!(
            clock.after(NOW + 1000, Time::default()),
            Time {
                era: 0,
                micros: NOW + 1000
            }
        );
    }

    #[test]
    fn a_clock_that_is_put_right_returns_to_real_time() {
        let mut clock = Clock::default();
        clock.after(NOW + YEAR, Time::default());
        assert_eq!(clock.after(NOW, Time::default()).micros, NOW);
        assert_eq!(clock.after(NOW, Time::default()).micros, NOW + 1);
    }
}
