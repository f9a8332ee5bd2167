//! Scanning rows past the cache.
//!
//! A long scan of a table that does not fit would only push out pages that others need. It also has
//! no use for them: a page has whole rows, and putting a packed row together costs more than all the
//! rest of a scan. So it takes packs as they are, and reads just the columns that it wants.

use std::ops::Range;
use std::sync::Arc;

use siding_crdt::{Record, RowId};
use siding_disk::Result;

use crate::packs::format::Pack;
use crate::read::packed_rows::{Found, RowMerger, StoredRow};
use crate::read::snapshot::{Cursor, Snapshot};

const BATCH_ROWS: usize = 1024;
/// For the loose rows of a batch, which can be of any length.
const BATCH_BYTES: usize = 64 << 10;

/// Some consecutive rows of one table.
#[derive(Default)]
pub(crate) struct RowBatch {
    rows: Vec<(RowId, Place)>,
    packs: Vec<Arc<Pack>>,
    /// The records of the loose rows.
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
                StoredRow::Packed(self.packs[usize::from(*pack)].row(usize::from(*number)))
            }
        };
        (*id, row)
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
            cursor: snapshot.stream_keys(&RowMerger::first_key(start), end, caches_blocks),
            merger: RowMerger::new(start, end),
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
                Found::Packed(number) => {
                    let pack = self.merger.pack();
                    if batch
                        .packs
                        .last()
                        .is_none_or(|last| !Arc::ptr_eq(last, pack))
                    {
                        batch.packs.push(pack.clone());
                    }
                    Place::Packed {
                        pack: (batch.packs.len() - 1) as u16,
                        number: number as u8,
                    }
                }
                Found::Loose => {
                    let (_, record) = self.cursor.current().expect("it is on the row");
                    let start = batch.records.len() as u32;
                    batch.records.extend_from_slice(record);
                    let end = u32::try_from(batch.records.len()).expect("a row is under 4 GB");
                    Place::Loose(start..end)
                }
            };
            batch.rows.push((key.row, place));
        }
        Ok(batch)
    }
}
