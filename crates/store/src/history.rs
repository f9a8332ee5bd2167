//! What a node has applied: all of it on a depot, and on a tablet what its own commits overwrite or delete.
//!
//! One atomic change leaves one *step*, in the same write as its rows. A step's entries lie in *pages* (`history/page.rs`).
//! A merge must do next to nothing for them, so it only appends. The rest is left for later:
//!
//! - An insert has no values. They are still in its row, or else in the entries that replaced them (`history/inserts.rs`).
//! - No key leads to a row's entries. Many pages are indexed at once, in the background (`history/index.rs`).
//!
//! ```text
//! key                                   value
//! jp | number                           step
//! jp | number | 0 | table | row         serial    the row's entries in earlier pages of the step are void
//! jp | number | 1 | serial              page
//! jl | position                         step      the steps in the order in which they became visible
//! jm | position                         step      those of them that have a mass delete
//! jb | blob | number                    -         the large values that must not be freed
//! jr | see `history/index.rs`
//! jd                                    -         present on a regional depot
//! js                                    scopes    what the node held when the pages were last rid of other scopes
//! jt                                    time      how far a node with no peers has come to believe its clock
//! ```
//!
//! A large change writes its pages long before it is known where it comes in the order. So a step has a *number* from its
//! beginning, and a *position* from its end. One counter gives both. The keys `jl`, `jm`, `jb` and `jr` are derived from `jp`.

pub(crate) mod copy;
pub(crate) mod feed;
pub(crate) mod index;
mod inserts;
pub(crate) mod page;
pub(crate) mod pages;
pub(crate) mod read;
pub(crate) mod recorder;
pub(crate) mod recording;

use std::ops::Bound;

use serde::{Deserialize, Serialize};
use siding_crdt::{BlobId, RowKey, TableId, Version, WriterId};
use siding_disk::{Error, Result};

use crate::keys::{self, Direction, HISTORY, Sink};
use crate::options::Options;
use crate::read::snapshot::{Cursor, Snapshot};

pub(crate) const PAGES: &[u8] = &[HISTORY, b'p'];
const LOG: &[u8] = &[HISTORY, b'l'];
const MASS_DELETES: &[u8] = &[HISTORY, b'm'];
pub(crate) const AGED_TO: &[u8] = &[HISTORY, b't'];
const BLOBS: &[u8] = &[HISTORY, b'b'];
const INDEX: &[u8] = &[HISTORY, b'r'];
pub(crate) const REGIONAL: &[u8] = &[HISTORY, b'd'];
pub(crate) const SCOPES: &[u8] = &[HISTORY, b's'];

/// What follows a step's number in a key.
const VOID: u8 = 0;
const PAGE: u8 = 1;

/// What one atomic change has left.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Step {
    pub(crate) number: u64,
    pub(crate) position: u64,
    /// A writer of the run that applied it. A folder that is restored gives positions again, but never in the same run.
    pub(crate) run: WriterId,
    /// In microseconds since 1970, by this node's clock.
    pub(crate) applied_at: u64,
    pub(crate) coverage: Coverage,
    pub(crate) contents: Contents,
}

/// How much a step tells of its change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Coverage {
    Whole,
    /// Rows have changed that have no entry: it had no room for them, or they are a first copy.
    Gap,
    /// Nothing any more. The newest such step stays, so that the feed can go on from it.
    Expired,
}

/// What a step has, apart from its place in the order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// What it counts for against the limit: its keys, pages and index before compression, and its large values.
    pub(crate) bytes: u64,
    /// Their serials count from 0.
    pub(crate) pages: u32,
    pub(crate) entries: u64,
    pub(crate) has_voids: bool,
    pub(crate) has_blobs: bool,
    /// The tables whose rows read differently under the schema that it brought.
    pub(crate) reshaped: Vec<TableId>,
    pub(crate) mass_deletes: Vec<MassDelete>,
    /// The names that tables have lost under that schema, which keeps only the last of each.
    pub(crate) former_names: Vec<String>,
    /// Whether its transactions may have done more than it has: in scopes that the node lacked, to rows that were collected
    /// before the node heard of that, or in pages that are lost. Unlike a gap, that says nothing of what changed here.
    pub(crate) lacks_parts: bool,
}

/// A peer's transaction that has deleted much of one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MassDelete {
    pub transaction: Version,
    pub table: TableId,
    pub rows: u64,
    /// How many the table had here.
    pub rows_before: u64,
}

impl MassDelete {
    /// Fewer are never warned of.
    pub const ROWS_MIN: u64 = 100;

    pub(crate) fn is_notable(&self) -> bool {
        const SHARE_OF_TABLE: u64 = 10;
        /// One tablet's scope may be a tiny share of a table.
        const ROWS_OF_ANY_TABLE: u64 = 10_000;
        self.rows >= (self.rows_before / SHARE_OF_TABLE).clamp(Self::ROWS_MIN, ROWS_OF_ANY_TABLE)
    }
}

impl Step {
    fn decode(bytes: &[u8]) -> Result<Self> {
        // A step of 0.4.0 ends before `former_names`, and zeros are an empty list and false.
        postcard::from_bytes(&[bytes, &[0, 0]].concat()).map_err(|_| damaged())
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("numbers serialise")
    }

    pub(crate) fn write(&self, sink: &mut impl Sink) {
        let encoded = self.encode();
        sink.put(&step_key(self.number), &encoded);
        sink.put(&log_key(self.position), &encoded);
        if !self.contents.mass_deletes.is_empty() {
            sink.put(&mass_delete_key(self.position), &encoded);
        }
    }
}

pub(crate) fn step_key(number: u64) -> Vec<u8> {
    [PAGES, &number.to_be_bytes()].concat()
}

pub(crate) fn voids_prefix(number: u64) -> Vec<u8> {
    [PAGES, &number.to_be_bytes(), &[VOID]].concat()
}

pub(crate) fn void_key(number: u64, row: RowKey) -> Vec<u8> {
    [&voids_prefix(number)[..], &row.to_bytes()].concat()
}

pub(crate) fn page_key(number: u64, serial: u32) -> Vec<u8> {
    [PAGES, &number.to_be_bytes(), &[PAGE], &serial.to_be_bytes()].concat()
}

pub(crate) fn log_key(position: u64) -> Vec<u8> {
    [LOG, &position.to_be_bytes()].concat()
}

pub(crate) fn mass_delete_key(position: u64) -> Vec<u8> {
    [MASS_DELETES, &position.to_be_bytes()].concat()
}

pub(crate) fn blob_key(id: &BlobId, number: u64) -> Vec<u8> {
    [BLOBS, &id.to_bytes(), &number.to_be_bytes()].concat()
}

pub(crate) fn damaged() -> Error {
    Error::damaged("the history")
}

/// The most that the history may come to, on a disk of this size. Some file systems have none.
pub(crate) fn limit(options: &Options, disk_bytes: Option<u64>) -> u64 {
    const SHARE_OF_DISK: u64 = 20;
    const ON_UNSIZED_DISK: u64 = 1 << 30;
    let by_default = disk_bytes.map_or(ON_UNSIZED_DISK, |it| it / SHARE_OF_DISK);
    options.history_bytes.unwrap_or(by_default)
}

impl Snapshot {
    /// The keys from `first` on that start with `prefix`.
    fn scan_history(&self, prefix: &[u8], first: Vec<u8>, direction: Direction) -> Cursor {
        let end = keys::prefix_end(prefix).map_or(Bound::Unbounded, Bound::Excluded);
        self.scan(first, end, direction, prefix.len())
    }

    /// The steps from `position` on.
    pub(crate) fn steps(
        &self,
        position: u64,
        direction: Direction,
    ) -> impl Iterator<Item = Result<Step>> + use<> {
        let log = self.scan_history(LOG, log_key(position), direction);
        log.decoded(|_, step| Step::decode(step))
    }

    pub(crate) fn step_at(&self, position: u64) -> Result<Option<Step>> {
        self.read(&log_key(position), Step::decode)?.transpose()
    }

    pub(crate) fn last_step(&self) -> Result<Option<Step>> {
        self.steps(0, Direction::Backward).next().transpose()
    }

    /// The mass deletes that are in the history, in order, each with the time at which it was applied.
    pub fn mass_deletes(&self) -> Result<Vec<(MassDelete, u64)>> {
        let (mut steps, mut found) = (self.scan_prefix(MASS_DELETES, 0), Vec::new());
        while let Some((_, step)) = steps.advance()? {
            let step = Step::decode(step)?;
            let deletes = step.contents.mass_deletes.iter();
            found.extend(deletes.map(|delete| (*delete, step.applied_at)));
        }
        Ok(found)
    }

    /// Whether the blob is an old value in the history.
    pub fn history_refers_to(&self, id: &BlobId) -> Result<bool> {
        let mut steps = self.scan_prefix(&[BLOBS, &id.to_bytes()].concat(), 0);
        Ok(steps.advance()?.is_some())
    }

    /// In order, the blobs that are old values in the history of one row, or of any. They may repeat, and need not be here.
    pub fn history_blobs(&self, row: Option<RowKey>) -> impl Iterator<Item = Result<BlobId>> {
        let mut prefix = BLOBS.to_vec();
        prefix.extend(row.into_iter().flat_map(RowKey::to_bytes));
        self.scan_prefix(&prefix, BLOBS.len()).decoded(|key, _| {
            let id = key.get(..BlobId::LEN).and_then(BlobId::from_bytes);
            id.ok_or_else(damaged)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_step_keeps_its_meaning() {
        let delete = MassDelete {
            transaction: Version {
                time: siding_crdt::HybridTimestamp::at(9),
                author: WriterId(10),
            },
            table: TableId(11),
            rows: 12,
            rows_before: 13,
        };
        let step = Step {
            number: 1,
            position: 2,
            run: WriterId(3),
            applied_at: 4,
            coverage: Coverage::Gap,
            contents: Contents {
                bytes: 5,
                pages: 6,
                entries: 7,
                has_voids: true,
                has_blobs: false,
                reshaped: vec![TableId(8)],
                mass_deletes: vec![delete],
                former_names: Vec::new(),
                lacks_parts: false,
            },
        };
        let stored = [
            1, 2, 3, 4, 1, 5, 6, 7, 1, 0, 1, 8, 1, 0, 0, 9, 10, 11, 12, 13,
        ];
        assert_eq!(Step::decode(&stored).unwrap(), step);
    }
}
