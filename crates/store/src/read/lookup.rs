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
use crate::segments::finger::Source;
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
    /// Whether they are so large that each is read only when its turn comes.
    pub(crate) fn are_large(&self) -> bool {
        self.unread.len() > 0
    }

    /// How many rows like these come to `room` bytes. The more are asked for at once, the more of them are neighbours.
    pub(crate) fn rows_that_fit(&self, room: usize) -> usize {
        let bytes_for_each = self.records.len().checked_div(self.read.len());
        bytes_for_each.map_or(0, |bytes| room / bytes.max(1))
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
    #[inline]
    fn add(&mut self, index: usize, row: StoredRow<'_>) -> Result<()> {
        let start = self.records.len();
        row.put_record(&mut self.records)?;
        if self.records.len() == start {
            return Err(Error::damaged("a row"));
        }
        self.ranges[index] = start..self.records.len();
        Ok(())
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
    bytes_max: usize,
}

impl<'a> DocumentReader<'a> {
    pub(crate) fn new(snapshot: &'a Snapshot) -> Self {
        Self {
            snapshot,
            loose: LooseKeys::new(snapshot),
            probe: Probe::default(),
            graves: LooseKeys::new(snapshot),
            bytes_max: TOGETHER_BYTES_MAX,
        }
    }

    /// Lets it read more than [`TOGETHER_BYTES_MAX`] together.
    pub(crate) fn holding(self, bytes_max: usize) -> Self {
        Self { bytes_max, ..self }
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
        let keys = Vec::from_iter(sorted.iter().map(|(row, _)| *row));
        let sources = self.snapshot.layers().locate_all(&keys);
        let sources = sources.map_err(|error| self.snapshot.engine().note(error))?;
        self.loose.expect(rows.len());
        for ((row, index), source) in sorted.into_iter().zip(sources) {
            self.read(row, source, |row| found.add(index, row))?;
            if found.records.len() > self.bytes_max {
                return Ok(None);
            }
        }
        Ok(Some(found))
    }

    /// Calls `found` with the row, visible or not, if it is stored. `source` is where the segments have it.
    #[inline]
    fn read(
        &mut self,
        row: RowKey,
        source: Option<Source>,
        mut found: impl FnMut(StoredRow<'_>) -> Result<()>,
    ) -> Result<()> {
        let loose = self.loose.read(&keys::row(keys::DOCUMENT, row), |record| {
            let is_marker = record == MARKER && row.table >= TableId::FIRST_USER;
            (!is_marker).then(|| found(StoredRow::Loose(Record(record))))
        });
        let is_marked = match (loose?, source) {
            (Some(Some(outcome)), _) => return outcome,
            (None, Some(source)) if !source.has_markers() => {
                let stored = self.probe.read(self.snapshot.layers(), &source, row);
                return found(stored.map_err(|error| self.snapshot.engine().note(error))?);
            }
            (loose, source) => loose.is_some() || source.is_some(),
        };
        let key = keys::row(keys::GRAVE, row);
        let mut read = |record: &[u8]| found(StoredRow::Loose(Record(record)));
        let grave = if is_marked {
            // Such rows are scattered among the graves, and would only lead the cursor astray. New rows lie together.
            self.snapshot.read_key(&key)?.map(|record| read(&record))
        } else {
            self.graves.read(&key, read)?
        };
        grave.unwrap_or(Ok(()))
    }
}
