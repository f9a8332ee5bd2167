//! Sets of a sequence's values.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::layout::{Address, Lane};

/// A set of addresses, kept as ranges, each of which lies in one lane.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<Address>>", into = "Vec<Range<Address>>")]
pub(crate) struct AddressSet(RangeSet<Address>);

impl AddressSet {
    /// Ignores a range that is empty or not within one lane, which a peer may have sent.
    pub fn insert(&mut self, range: Range<Address>) {
        let lane = Lane::containing(range.start);
        if !range.is_empty() && lane.is_some() && lane == Lane::containing(range.end) {
            self.0.insert(range);
        }
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.0.extend(other.ranges());
    }

    pub fn contains(&self, address: Address) -> bool {
        self.0.contains(&address)
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<Address>> {
        self.0.iter().cloned()
    }

    /// The first address in `range` that is in the set.
    pub fn first_in(&self, range: &Range<Address>) -> Option<Address> {
        let found = self.0.overlapping(range).next()?;
        Some(found.start.max(range.start)).filter(|first| range.contains(first))
    }

    /// The parts of `range` that are not in the set. None of them is empty.
    pub fn gaps(&self, range: Range<Address>) -> Vec<Range<Address>> {
        if range.is_empty() {
            return Vec::new();
        }
        self.0.gaps(&range).collect()
    }
}

impl From<Vec<Range<Address>>> for AddressSet {
    fn from(ranges: Vec<Range<Address>>) -> Self {
        let mut set = Self::default();
        for range in ranges {
            set.insert(range);
        }
        set
    }
}

impl From<AddressSet> for Vec<Range<Address>> {
    fn from(set: AddressSet) -> Self {
        set.0.into_iter().collect()
    }
}

/// How many addresses the ranges have.
pub(crate) fn total(ranges: &[Range<Address>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

/// What is left of the ranges without their first `skip` addresses, up to `count` addresses.
pub(crate) fn slice(ranges: &[Range<Address>], mut skip: u64, mut count: u64) -> AddressSet {
    let mut set = AddressSet::default();
    for range in ranges {
        let skipped = skip.min(range.end - range.start);
        let start = range.start + skipped;
        let taken = count.min(range.end - start);
        set.insert(start..start + taken);
        skip -= skipped;
        count -= taken;
    }
    set
}
