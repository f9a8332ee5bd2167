//! The values that this node's own commits have overwritten or deleted.
//!
//! Nothing can tell whether a client still has a copy of what it removes, so the node keeps all of it for a while. One atomic
//! change leaves one *step*, in the same write as its rows. A step's entries lie in *pages* (`history/page.rs`), each for one
//! *window* of neighbouring rows of a table.
//!
//! ```text
//! key                                   value
//! jp | number                           step
//! jp | number | table | first row       page
//! jl | position                         step      the steps in the order in which they became visible
//! jr | window | table | number          -         the steps that have a row of the window
//! jb | blob | number                    -         the large values that must not be freed
//! js                                    scopes    what the node held when the pages were last rid of other scopes
//! ```
//!
//! A large change writes its pages long before it is known where it comes in the order. So a step has a *number* from its
//! beginning, and a *position* from its end. One counter gives both. The keys `jl`, `jr` and `jb` are derived from `jp`.

pub(crate) mod copy;
pub(crate) mod page;
pub(crate) mod read;

use std::ops::Bound;

use serde::{Deserialize, Serialize};
use siding_crdt::{BlobId, RowId, RowKey, WriterId};
use siding_disk::{Error, Result};

use crate::keys::{self, Direction, HISTORY, Sink};
use crate::options::Options;
use crate::read::snapshot::Snapshot;

pub(crate) const PAGES: &[u8] = &[HISTORY, b'p'];
const LOG: &[u8] = &[HISTORY, b'l'];
const WINDOWS: &[u8] = &[HISTORY, b'r'];
const BLOBS: &[u8] = &[HISTORY, b'b'];
pub(crate) const SCOPES: &[u8] = &[HISTORY, b's'];

/// Finding one row's history reads that of its whole window.
const WINDOW_ROWS: u128 = 1024;

/// What one atomic change has left.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Step {
    pub(crate) number: u64,
    pub(crate) position: u64,
    /// A writer of the run that applied it. A folder that is restored gives positions again, but never in the same run.
    pub(crate) run: WriterId,
    /// In microseconds since 1970, by this node's clock.
    pub(crate) applied_at: u64,
    /// The times of its earliest and its latest transaction, so that a search for one passes over most steps.
    pub(crate) written: (u64, u64),
    /// What it counts for against the limit: its keys and pages before compression, and its large values.
    pub(crate) bytes: u64,
    /// False if it had no room for some of its entries.
    pub(crate) is_whole: bool,
}

impl Step {
    fn decode(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes).map_err(|_| damaged())
    }

    pub(crate) fn write(&self, sink: &mut impl Sink) {
        let encoded = postcard::to_stdvec(self).expect("numbers serialise");
        sink.put(&step_key(self.number), &encoded);
        sink.put(&log_key(self.position), &encoded);
    }
}

pub(crate) fn step_key(number: u64) -> Vec<u8> {
    [PAGES, &number.to_be_bytes()].concat()
}

pub(crate) fn page_key(number: u64, first: RowKey) -> Vec<u8> {
    [PAGES, &number.to_be_bytes(), &first.to_bytes()].concat()
}

pub(crate) fn log_key(position: u64) -> Vec<u8> {
    [LOG, &position.to_be_bytes()].concat()
}

pub(crate) fn window_key(key: RowKey, number: u64) -> Vec<u8> {
    let (window, table) = (window_of(key.row).0.0, key.table.0);
    let (window, table) = (window.to_be_bytes(), table.to_be_bytes());
    [WINDOWS, &window, &table, &number.to_be_bytes()].concat()
}

pub(crate) fn blob_key(id: &BlobId, number: u64) -> Vec<u8> {
    [BLOBS, &id.to_bytes(), &number.to_be_bytes()].concat()
}

/// The first and the last id of a row's window.
pub(crate) fn window_of(row: RowId) -> (RowId, RowId) {
    let mask = WINDOW_ROWS * RowId::STEP - 1;
    (RowId(row.0 & !mask), RowId(row.0 | mask))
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
    /// The steps from `position` on.
    pub(crate) fn steps(
        &self,
        position: u64,
        direction: Direction,
    ) -> impl Iterator<Item = Result<Step>> + use<> {
        let end = keys::prefix_end(LOG).map_or(Bound::Unbounded, Bound::Excluded);
        let log = self.scan(log_key(position), end, direction, 0);
        log.decoded(|_, step| Step::decode(step))
    }

    /// A number that is beyond those of all steps, and beyond their positions.
    pub(crate) fn next_history_number(&self) -> Result<u64> {
        let last = self.steps(0, Direction::Backward).next().transpose()?;
        Ok(last.map_or(0, |step| step.position.saturating_add(1)))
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
