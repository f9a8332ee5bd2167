//! Reading many rows' documents at once, as merging and sending do.
//!
//! They are sorted, and sought first among the loose keys, then in the segments, and last among the graves.

use std::ops::Range;

use siding_crdt::{Document, Record, RowKey, TableId};
use siding_disk::{Error, Result};

use crate::keys;
use crate::packs::MARKER;
use crate::packs::format::StoredRow;
use crate::read::loose::LooseKeys;
use crate::read::snapshot::Snapshot;
use crate::segments::probe::Probe;

/// Rows that come to more than this are large, and gain nothing by being read together.
const TOGETHER_BYTES_MAX: usize = 4 << 20;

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
}

impl Found {
    /// Tells whether there is room for more.
    #[inline]
    fn add(&mut self, index: usize, row: StoredRow<'_>) -> Result<bool> {
        let start = self.records.len();
        row.put_record(&mut self.records)?;
        if self.records.len() == start {
            return Err(Error::damaged("a row"));
        }
        self.ranges[index] = start..self.records.len();
        Ok(self.records.len() <= TOGETHER_BYTES_MAX)
    }

    fn lacks(&self, index: usize) -> bool {
        self.ranges[index].is_empty()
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
    loose: LooseKeys,
    probe: Probe,
    graves: LooseKeys,
}

impl<'a> DocumentReader<'a> {
    pub(crate) fn new(snapshot: &'a Snapshot) -> Self {
        Self {
            snapshot,
            loose: LooseKeys::new(snapshot),
            probe: Probe::default(),
            graves: LooseKeys::new(snapshot),
        }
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
        let mut sorted = Vec::from_iter(rows.iter().copied().zip(0..));
        sorted.sort_unstable();
        let key_in = |space| move |&(row, index): &(RowKey, usize)| (index, keys::row(space, row));

        let mut is_marked = vec![false; rows.len()];
        self.loose.expect(rows.len());
        let loose = sorted.iter().map(key_in(keys::DOCUMENT));
        let has_room = self.loose.read_sorted(loose, |index, record| {
            is_marked[index] = record == MARKER && rows[index].table >= TableId::FIRST_USER;
            Ok(is_marked[index] || found.add(index, StoredRow::Loose(Record(record)))?)
        })?;
        sorted.retain(|(_, index)| found.lacks(*index));

        let unmarked = Vec::from_iter(sorted.iter().copied().filter(|it| !is_marked[it.1]));
        let note = |error| self.snapshot.engine().note(error);
        if !has_room || !self.read_layers(&unmarked, &mut found).map_err(note)? {
            return Ok(None);
        }
        sorted.retain(|(_, index)| found.lacks(*index));

        let graves = sorted.iter().map(key_in(keys::GRAVE));
        let add = |index, record: &[u8]| found.add(index, StoredRow::Loose(Record(record)));
        Ok(self.graves.read_sorted(graves, add)?.then_some(found))
    }

    /// Adds those of the ascending `rows` that the segments show, and tells whether there was room.
    fn read_layers(&mut self, rows: &[(RowKey, usize)], found: &mut Found) -> Result<bool> {
        let layers = self.snapshot.layers();
        let sources = layers.locate_all(&Vec::from_iter(rows.iter().map(|(row, _)| *row)))?;
        for (&(row, index), source) in rows.iter().zip(sources) {
            if let Some(source) = source.filter(|it| !it.has_markers())
                && !found.add(index, self.probe.read(layers, &source, row)?)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
