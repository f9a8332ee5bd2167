//! Reading many rows' documents at once, as merging and sending do.
//!
//! A look-up asks every tier of files, and for a row that is new it has to ask them all twice. But rows that were inserted together
//! have ids that lie close, and one short scan finds all of those, or shows that none is here yet.

use crate::snapshot::row_key;
use crate::{Document, Result, RowKey, Snapshot, keys};

/// How far apart two ids may be for stepping over the rows between them to be cheaper than a look-up.
const NEAR: u128 = 8;
/// A scan has to be placed in every file, which costs about as much as this many look-ups.
const SCANNED_ROWS_MIN: usize = 48;

impl Snapshot {
    /// [`Snapshot::document`] for each of `rows`, which may be in any order.
    pub fn documents(&self, rows: &[RowKey]) -> Result<Vec<Document>> {
        let mut documents = vec![Document::default(); rows.len()];
        let mut missing = Vec::from_iter(rows.iter().copied().zip(0..));
        missing.sort_unstable();
        for space in [keys::DOCUMENT, keys::GRAVE] {
            let mut scattered = Vec::new();
            for neighbours in missing.chunk_by(|(one, _), (next, _)| is_near(*one, *next)) {
                if neighbours.len() >= SCANNED_ROWS_MIN {
                    self.scan_for(space, neighbours, &mut documents)?;
                } else {
                    scattered.extend(neighbours);
                }
            }
            let wanted = Vec::from_iter(scattered.iter().map(|(row, _)| keys::row(space, *row)));
            self.read_sorted(&wanted, |found, bytes| {
                Document::decode(bytes).map(|document| documents[scattered[found].1] = document)
            })?;
            missing.retain(|(_, index)| documents[*index].is_empty());
        }
        Ok(documents)
    }

    /// `wanted` has rows in order, each with its place in `documents`.
    fn scan_for(&self, space: u8, mut wanted: &[(RowKey, usize)], documents: &mut [Document]) -> Result<()> {
        let mut cursor =
            self.scan_between(&keys::row(space, wanted[0].0), &keys::row(space, wanted[wanted.len() - 1].0));
        while let Some((key, bytes)) = cursor.advance()? {
            let found = row_key(key)?;
            while let Some(((row, index), rest)) = wanted.split_first().filter(|((row, _), _)| *row <= found) {
                if *row == found {
                    documents[*index] = Document::decode(bytes)?;
                }
                wanted = rest;
            }
        }
        Ok(())
    }
}

fn is_near(one: RowKey, next: RowKey) -> bool {
    one.table == next.table && next.row.0 - one.row.0 <= NEAR
}
