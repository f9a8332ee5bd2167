//! The numbers that a copy of a folder gives to no commit.
//!
//! Its original may have gone on committing, and an application may still ask about those numbers. If the copy used
//! one again, a lost commit would pass for delivered. So it goes on from the clock's microseconds, which no count reaches.
//! The numbers of commits that a salvage may have lost are kept here too.

use std::ops::Range;

use siding_disk::{Error, Result};

use crate::keys::{self, Sink};
use crate::read::snapshot::Snapshot;

const KEY: &[u8] = b"skipped-commit-numbers";

/// In the order of their ends.
#[derive(Clone, Default)]
pub(crate) struct SkippedNumbers(Vec<Range<u64>>);

impl SkippedNumbers {
    pub(crate) fn load(snapshot: &Snapshot) -> Result<Self> {
        let Some(bytes) = snapshot.local(KEY)? else {
            return Ok(Self::default());
        };
        let ranges = postcard::from_bytes(&bytes).map(Self);
        ranges.map_err(|_| Error::damaged("the skipped numbers of commits"))
    }

    pub(crate) fn save(&self, sink: &mut impl Sink) {
        let value = postcard::to_stdvec(&self.0).expect("numbers serialise");
        sink.put(&keys::prefixed(keys::LOCAL, KEY), &value);
    }

    pub(crate) fn contains(&self, number: u64) -> bool {
        self.0.iter().any(|range| range.contains(&number))
    }

    pub(crate) fn number_after(&self, last: u64) -> u64 {
        self.0.last().map_or(0, |range| range.end).max(last + 1)
    }

    /// Adds numbers that have been used.
    pub(crate) fn doubt(&mut self, numbers: Range<u64>) {
        if !numbers.is_empty() {
            self.0.push(numbers);
            self.0.sort_by_key(|range| range.end);
        }
    }

    /// Skips what the original can have used since commit `last`. `now` is in microseconds since 1970.
    pub(crate) fn skip(&mut self, last: u64, now: u64) {
        /// More commits than a folder makes, in case the clock has been set back.
        const LEAST: u64 = 1 << 32;
        let end = match self.number_after(last) {
            next if next < now => now,
            next => next + LEAST,
        };
        self.0.retain(|range| range.start <= last);
        self.0.push(last + 1..end);
    }
}
