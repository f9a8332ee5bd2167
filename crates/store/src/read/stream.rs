//! Scanning rows past the cache.
//!
//! A long scan of a table that does not fit would only push out pages that others need. It also has
//! no use for them: a page has whole rows, and putting a packed row together costs more than all the
//! rest of a scan. So it takes packs as they are, and reads just the columns that it wants.

use std::ops::Range;
use std::sync::Arc;

use siding_crdt::{Record, RowId};
use siding_disk::Result;

use crate::packs::format::StoredRow;
use crate::read::snapshot::{Cursor, Snapshot};
use crate::read::stored_rows::{self, RowMerger};
use crate::segments::group::Group;

const BATCH_ROWS: usize = 1024;
/// For the loose rows of a batch, which can be of any length.
const BATCH_BYTES: usize = 64 << 10;

/// Some consecutive rows of one table.
#[derive(Default)]
pub(crate) struct RowBatch {
    rows: Vec<(RowId, Place)>,
    /// The groups of its packed rows. One may come several times.
    packs: Vec<Arc<Group>>,
    /// The records of the other rows.
    records: Vec<u8>,
}

enum Place {
    Loose(Range<u32>),
    Packed { pack: u16, number: u8 },
}

impl RowBatch {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// What its loose rows take.
    pub fn loose_bytes(&self) -> usize {
        self.records.len()
    }

    pub fn last_id(&self) -> Option<RowId> {
        self.rows.last().map(|(id, _)| *id)
    }

    #[inline(always)]
    pub fn row(&self, place: usize) -> (RowId, StoredRow<'_>) {
        let (id, place) = &self.rows[place];
        let row = match place {
            Place::Loose(range) => StoredRow::Loose(Record(
                &self.records[range.start as usize..range.end as usize],
            )),
            Place::Packed { pack, number } => {
                self.packs[usize::from(*pack)].row(usize::from(*number))
            }
        };
        (*id, row)
    }

    #[inline(always)]
    fn hold(&mut self, group: &Arc<Group>, number: usize) -> Place {
        if !self.packs.last().is_some_and(|it| Arc::ptr_eq(it, group)) {
            if let StoredRow::Loose(record) = group.row(number) {
                return self.hold_record(record.0);
            }
            self.packs.push(group.clone());
        }
        Place::Packed {
            pack: (self.packs.len() - 1) as u16,
            number: number as u8,
        }
    }

    fn hold_record(&mut self, record: &[u8]) -> Place {
        let start = self.records.len() as u32;
        self.records.extend_from_slice(record);
        let end = u32::try_from(self.records.len()).expect("a row is under 4 GB");
        Place::Loose(start..end)
    }
}

/// A forward scan of one table's rows, a batch at a time.
pub(crate) struct Stream {
    cursor: Cursor,
    merger: RowMerger,
}

impl Stream {
    /// Over the rows with keys from `start` up to but not including `end`.
    pub fn new(snapshot: &Snapshot, start: &[u8], end: &[u8], caches_blocks: bool) -> Self {
        Self {
            cursor: snapshot.stream_keys(start, end, caches_blocks),
            merger: RowMerger::new(snapshot, start, end),
        }
    }

    /// The batch is empty once the rows have ended.
    pub fn next_batch(&mut self) -> Result<RowBatch> {
        let mut batch = RowBatch::default();
        batch.rows.reserve_exact(BATCH_ROWS);
        while batch.len() < BATCH_ROWS
            && batch.records.len() < BATCH_BYTES
            && let Some((key, found)) = self.merger.next(&mut self.cursor)?
        {
            let place = match found {
                stored_rows::Place::Loose => {
                    batch.hold_record(self.cursor.current().expect("it is on the row").1)
                }
                stored_rows::Place::Layers => {
                    let note = |error| self.cursor.snapshot().engine().note(error);
                    let (group, number) = self.merger.layers.take().map_err(note)?;
                    batch.hold(group, number)
                }
            };
            batch.rows.push((key.row, place));
        }
        Ok(batch)
    }
}
