//! Reading many rows' documents at once, as merging and sending do.
//!
//! Those that lie close together are [swept](super::sweep), and the others looked up.

use std::ops::Range;

use siding_crdt::{Document, RowKey};
use siding_disk::{Error, Result};

use crate::keys;
use crate::read::snapshot::Snapshot;
use crate::read::sweep::{Sweep, is_near};

/// A cursor has to be placed in every file, which costs about as much as this many look-ups.
const SWEPT_ROWS_MIN: usize = 48;
/// Rows that come to more than this are large, and gain nothing by being read together.
const TOGETHER_BYTES_MAX: usize = 4 << 20;
/// RocksDB looks up no more keys than this at once in any case.
const LOOK_UPS_AT_ONCE: usize = 32;
/// It holds all of their values meanwhile, so a few go first.
const SAMPLE_ROWS: usize = 4;

/// Some rows' documents, in the order in which they were asked for. However large they are, few are in memory at once.
///
/// A document takes ten times the memory of its record. So each is decoded only when its turn comes, and is used while it is
/// in the processor's cache.
pub struct Documents {
    snapshot: Snapshot,
    records: Vec<u8>,
    /// Where each is in `records`. The range is empty for a row that is not stored.
    read: std::vec::IntoIter<Range<usize>>,
    unread: std::vec::IntoIter<RowKey>,
}

impl Documents {
    /// How many rows like these it is best to ask for at once. The more there are, the more of them are neighbours.
    pub(crate) fn rows_that_fit(&self) -> usize {
        let bytes_for_each = self.records.len().checked_div(self.read.len());
        bytes_for_each.map_or(0, |bytes| TOGETHER_BYTES_MAX / 2 / bytes.max(1))
    }
}

impl Iterator for Documents {
    type Item = Result<Document>;

    fn next(&mut self) -> Option<Result<Document>> {
        match self.read.next() {
            Some(range) if range.is_empty() => Some(Ok(Document::default())),
            Some(range) => Some(Document::decode(&self.records[range]).map_err(Into::into)),
            None => self.unread.next().map(|key| self.snapshot.document(key)),
        }
    }
}

/// The records that have been read together so far.
#[derive(Default)]
struct Found {
    records: Vec<u8>,
    ranges: Vec<Range<usize>>,
    bytes: usize,
}

impl Found {
    fn add(&mut self, index: usize, record: &[u8]) -> Result<()> {
        if record.is_empty() {
            return Err(Error::damaged("a row"));
        }
        self.bytes += record.len();
        if !self.is_too_much() {
            self.ranges[index] = self.records.len()..self.bytes;
            self.records.extend_from_slice(record);
        }
        Ok(())
    }

    fn forget(&mut self, index: usize) {
        self.ranges[index] = 0..0;
    }

    fn is_too_much(&self) -> bool {
        self.bytes > TOGETHER_BYTES_MAX
    }
}

impl Snapshot {
    /// [`Snapshot::document`] for each of `rows`, which may be in any order.
    pub fn documents(&self, rows: &[RowKey]) -> Result<Documents> {
        DocumentReader::new(self).documents(rows)
    }
}

/// For calling [`Snapshot::documents`] again and again. It is quickest if the rows of each call follow those of the last.
pub(crate) struct DocumentReader<'a> {
    snapshot: &'a Snapshot,
    sweeps: [Sweep<'a>; 2],
}

impl<'a> DocumentReader<'a> {
    pub(crate) fn new(snapshot: &'a Snapshot) -> Self {
        let sweeps = [keys::DOCUMENT, keys::GRAVE].map(|space| Sweep::new(snapshot, space));
        Self { snapshot, sweeps }
    }

    pub(crate) fn documents(&mut self, rows: &[RowKey]) -> Result<Documents> {
        let (found, unread) = match self.read_together(rows)? {
            Some(found) => (found, Vec::new()),
            None => (Found::default(), rows.to_vec()),
        };
        Ok(Documents {
            snapshot: self.snapshot.clone(),
            records: found.records,
            read: found.ranges.into_iter(),
            unread: unread.into_iter(),
        })
    }

    /// `None` if they turn out to be large.
    fn read_together(&mut self, rows: &[RowKey]) -> Result<Option<Found>> {
        let mut found = Found {
            ranges: vec![0..0; rows.len()],
            ..Found::default()
        };
        let mut missing = Vec::from_iter(rows.iter().copied().zip(0..));
        missing.sort_unstable();
        for sweep in &mut self.sweeps {
            let mut scattered = Vec::new();
            for mut stretch in missing.chunk_by(|(one, _), (next, _)| is_near(*one, *next)) {
                if stretch.len() >= SWEPT_ROWS_MIN && !found.is_too_much() {
                    // It may fail at a key that is not wanted. Otherwise the look-up fails too.
                    _ = sweep.read(&mut stretch, |index, record| {
                        match record {
                            Some(record) => found.add(index, record)?,
                            None => found.forget(index),
                        }
                        Ok(!found.is_too_much())
                    });
                    for (_, index) in stretch {
                        found.forget(*index);
                    }
                }
                scattered.extend(stretch);
            }
            look_up(self.snapshot, sweep.space, &scattered, &mut found)?;
            missing.retain(|(_, index)| found.ranges[*index].is_empty());
        }
        Ok((!found.is_too_much()).then_some(found))
    }
}

/// `rows` are in order, each with its place among the documents.
fn look_up(
    snapshot: &Snapshot,
    space: u8,
    rows: &[(RowKey, usize)],
    found: &mut Found,
) -> Result<()> {
    let (sample, rest) = rows.split_at(rows.len().min(SAMPLE_ROWS));
    for some in [sample].into_iter().chain(rest.chunks(LOOK_UPS_AT_ONCE)) {
        if !some.is_empty() && !found.is_too_much() {
            let wanted = Vec::from_iter(some.iter().map(|(row, _)| keys::row(space, *row)));
            snapshot.read_sorted(&wanted, |number, bytes| found.add(some[number].1, bytes))?;
        }
    }
    Ok(())
}
