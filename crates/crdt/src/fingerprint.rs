//! Range fingerprints that cost O(log n) and never a scan.
//!
//! A [`Fingerprint`] is a count and a sum of keyed hashes. Sums can be added and taken away in any order, so each write
//! adjusts the stored summaries of the buckets around it without reading them. A range is then whole buckets of the
//! coarsest level that fits, finer ones towards its ends, and a few single members at the very edges:
//!
//! ```text
//! level 2   |               |===============|               |
//! level 1   |   |   |   |===|               |===|===|   |   |
//! members              ==                           =
//! ```
//!
//! Sums rather than XOR, because a few hundred chosen members can forge any XOR.

pub mod batch;

use std::iter::Sum;
use std::ops::{Add, AddAssign, Neg, RangeInclusive, Sub};

use serde::{Deserialize, Serialize};

use crate::bytes::{Reader, put_sized, put_varint};
use crate::document::{Cell, Item};
use crate::error::Unreadable;
use crate::ids::{FleetId, RowKey, ScopeId, WriterId};
use crate::stamp::Dot;
use crate::version_vector::Head;

/// What is hashed starts with one of these, so that no item can pass for a head.
const ITEM_TAG: u8 = b'i';
const HEAD_TAG: u8 = b'h';

/// The fingerprint of a set. All arithmetic wraps, so one can also stand for a difference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint {
    pub count: u64,
    pub sum: u128,
}

impl Fingerprint {
    pub const EMPTY: Self = Self { count: 0, sum: 0 };
    pub const ONE_ROW: Self = Self { count: 1, sum: 0 };

    /// The summary of one item. It covers every column, version, value, erasure and edit. `buffer` is scratch space.
    pub fn of_item<'a>(
        fleet: FleetId,
        item: (RowKey, ScopeId, Dot),
        cells: impl Iterator<Item = &'a Cell>,
        buffer: &mut Vec<u8>,
    ) -> Self {
        buffer.clear();
        put_item(buffer, item, cells);
        Self::of_bytes(fleet, buffer)
    }

    /// The summary of one head. The position determines the needs, and the signature may not be there yet.
    #[inline]
    pub fn of_head(fleet: FleetId, scope: ScopeId, writer: WriterId, head: &Head) -> Self {
        Self::of_head_at(fleet, scope, writer, head.position)
    }

    /// The same for any head at `position`, since nothing else of a head counts.
    #[inline]
    pub fn of_head_at(fleet: FleetId, scope: ScopeId, writer: WriterId, position: u64) -> Self {
        let parts = [scope.0, writer.0, position].map(u64::to_be_bytes);
        let mut bytes = [HEAD_TAG; 25];
        bytes[1..].copy_from_slice(parts.as_flattened());
        Self::of_bytes(fleet, &bytes)
    }

    fn of_bytes(fleet: FleetId, bytes: &[u8]) -> Self {
        Self::of_hash(blake3::keyed_hash(&fleet.0, bytes).as_bytes())
    }

    #[inline]
    fn of_hash(hash: &[u8; blake3::OUT_LEN]) -> Self {
        Self {
            count: 1,
            sum: u128::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")),
        }
    }

    /// `| count: 8 | sum: 16 |`
    pub fn encode(self) -> [u8; 24] {
        let mut bytes = [0; 24];
        bytes[..8].copy_from_slice(&self.count.to_be_bytes());
        bytes[8..].copy_from_slice(&self.sum.to_be_bytes());
        bytes
    }

    #[inline]
    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        let mut reader = Reader(bytes);
        let summary = reader.u64().zip(reader.array()).map(|(count, sum)| Self {
            count,
            sum: u128::from_be_bytes(sum),
        });
        summary.ok_or(Unreadable("a range summary"))
    }
}

/// Appends what is hashed of an item.
#[inline]
fn put_item<'a>(
    buffer: &mut Vec<u8>,
    (key, scope, place): (RowKey, ScopeId, Dot),
    cells: impl Iterator<Item = &'a Cell>,
) {
    let mut head = [ITEM_TAG; 25 + RowKey::LEN];
    head[1..9].copy_from_slice(&scope.0.to_be_bytes());
    head[9..25].copy_from_slice(&place.to_number().to_be_bytes());
    head[25..].copy_from_slice(&key.to_bytes());
    buffer.extend_from_slice(&head);
    let mut version = None;
    for cell in cells {
        let is_new = version.replace(&cell.version) != Some(&cell.version);
        let tag = u64::from(cell.edit.is_some()) << 34
            | u64::from(cell.column.0) << 2
            | u64::from(is_new) << 1
            | u64::from(cell.erased);
        // Columns' ids are hashes, so most tags take five bytes.
        if tag >= 1 << 28 {
            let [a, b, c, d] = [0, 7, 14, 21].map(|shift| (tag >> shift) as u8 | 0x80);
            buffer.extend_from_slice(&[a, b, c, d, (tag >> 28) as u8]);
        } else {
            put_varint(buffer, tag);
        }
        if is_new {
            put_varint(buffer, cell.version.time.floors[0]);
            put_varint(buffer, cell.version.time.floors[1]);
            let rest = [cell.version.time.micros, cell.version.author.0].map(u64::to_be_bytes);
            buffer.extend_from_slice(rest.as_flattened());
        }
        put_sized(buffer, &cell.value);
        if let Some(edit) = cell.edit {
            edit.encode(cell.version.author, buffer);
        }
    }
}

impl Add for Fingerprint {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self {
            count: self.count.wrapping_add(other.count),
            sum: self.sum.wrapping_add(other.sum),
        }
    }
}

impl Neg for Fingerprint {
    type Output = Self;

    #[inline]
    fn neg(self) -> Self {
        Self {
            count: self.count.wrapping_neg(),
            sum: self.sum.wrapping_neg(),
        }
    }
}

impl Sub for Fingerprint {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        self.add(other.neg())
    }
}

impl AddAssign for Fingerprint {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(summaries: I) -> Self {
        summaries.fold(Self::EMPTY, Add::add)
    }
}

/// The sets that each scope keeps summaries of. Their members are points on the line of [`Dot::to_number`];
/// a head stands at its writer's position 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Set {
    Heads,
    Items,
    /// Only counted.
    Tombstones,
}

/// The positions in the finest stored bucket of items. Ranges that are cut at multiples of this read no rows.
pub const BUCKET_POSITIONS: u64 = 1 << BUCKET_LEVEL;
const BUCKET_LEVEL: u8 = 8;

impl Set {
    /// How many low bits of a point a bucket spans, finest first. 128 is the whole scope, 116 a 4,096th of the writers.
    #[inline]
    pub fn levels(self) -> &'static [u8] {
        match self {
            Self::Heads => &[116, 128],
            Self::Items => &[BUCKET_LEVEL, 14, 20, 116, 128],
            Self::Tombstones => &[128],
        }
    }

    /// Cuts `range` into runs of whole buckets, each with its level, and runs of single members, which have none.
    #[inline]
    pub fn cover(self, range: RangeInclusive<u128>) -> Vec<(Option<u8>, RangeInclusive<u128>)> {
        let mut pieces = Vec::new();
        cover(self.levels(), range, &mut pieces);
        pieces
    }
}

/// The distance from a bucket's first point to its last.
#[inline]
pub fn span(level: u8) -> u128 {
    u128::MAX >> (128 - level)
}

fn cover(
    levels: &[u8],
    range: RangeInclusive<u128>,
    pieces: &mut Vec<(Option<u8>, RangeInclusive<u128>)>,
) {
    if range.is_empty() {
        return;
    }
    let Some((&level, finer)) = levels.split_last() else {
        return pieces.push((None, range));
    };
    let (low, high, span) = (*range.start(), *range.end(), span(level));
    let first = if low & span == 0 {
        Some(low)
    } else {
        (low | span).checked_add(1)
    };
    let last = if high & span == span {
        Some(high)
    } else {
        (high & !span).checked_sub(1)
    };
    let Some((first, last)) = first.zip(last).filter(|(first, last)| first <= last) else {
        return cover(finer, range, pieces);
    };
    if low < first {
        cover(finer, low..=first - 1, pieces);
    }
    pieces.push((Some(level), first..=last));
    if last < high {
        cover(finer, last + 1..=high, pieces);
    }
}

impl Item {
    /// What this item adds to the summary of a range that holds it.
    #[inline]
    pub fn summary(&self, fleet: FleetId) -> Fingerprint {
        Fingerprint::of_item(
            fleet,
            (self.key, self.scope, self.place),
            self.cells.iter(),
            &mut Vec::new(),
        )
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn points() -> impl Strategy<Value = u128> {
        prop_oneof![Just(0), Just(u128::MAX), any::<u128>(), 0..5_000_000u128]
    }

    proptest! {
        #[test]
        fn the_pieces_tile_the_range_and_few_members_are_read(one in points(), other in points()) {
            let (low, high) = (one.min(other), one.max(other));
            let pieces = Set::Items.cover(low..=high);
            prop_assert_eq!((*pieces[0].1.start(), *pieces[pieces.len() - 1].1.end()), (low, high));
            prop_assert!(pieces.windows(2).all(|pair| *pair[0].1.end() + 1 == *pair[1].1.start()));
            for (level, range) in pieces {
                match level.map(span) {
                    Some(span) => prop_assert!(range.start() & span == 0 && range.end() & span == span),
                    None => prop_assert!(range.end() - range.start() < 2 * u128::from(BUCKET_POSITIONS)),
                }
            }
        }
    }
}
