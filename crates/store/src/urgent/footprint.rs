//! What a transaction had to do with other writes, so that it can be told apart from them again (`outbox.rs`).
//!
//! Every commit on a node that does not hold everything leaves a [`Footprint`], and so does an urgent one on any node. It has no
//! values. Only the newest footprints are kept, and a transaction without one goes only with whole snapshots.
//!
//! ```text
//! key                           value
//! o | sequence: 8 | index: 4    its dots | written | parents | read | replaced | cells | crossings | [summed]
//! ```
//!
//! The index has its highest bit set if the transaction is urgent. In folders of format 7 the value ends after `read`.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use siding_crdt::bytes::Reader;
use siding_crdt::{
    Cell, ColumnId, Crossing, Document, Dot, DotSet, RowId, RowKey, ScopeId, WriterId,
};
use siding_disk::{Error, Result};

use crate::keys::{self, Sink};

/// What the footprints may take before the oldest go.
pub(crate) const OUTBOX_BYTES: u64 = 16 << 20;
/// They are looked through once this much has been added.
const TRIM_EVERY_BYTES: u64 = OUTBOX_BYTES / 4;
/// About what a footprint's key and its transaction's own dots take.
const ENTRY_OVERHEAD: u64 = 40;
/// About what a footprint may take in memory. A transaction that needs more has none.
const FOOTPRINT_BYTES_MAX: usize = 4 << 20;
const RANGE_BYTES: usize = 32;
/// A sum has a tally for each run that has added to it. Beyond this many, a footprint names their row in their place.
const LISTED_TALLIES_MAX: usize = 64;
const IS_URGENT: u32 = 1 << 31;

/// A footprint while its transaction is being drafted.
#[derive(Default)]
pub(crate) struct Footprint {
    written: RowList,
    parents: RowList,
    read: DotSet,
    replaced: DotSet,
    summed: RowList,
    /// The row that is about to be written, by the place of its insert.
    next_row: Option<((ScopeId, Dot), RowKey)>,
    pub(crate) is_urgent: bool,
    /// The rows that it has locked and not written.
    only_locked: HashSet<RowId>,
    /// Whether it has made or used a write of which a row may keep no trace (`lane_ties.rs`).
    has_untraceable_write: bool,
}

impl Footprint {
    pub(crate) fn note_written(&mut self, key: RowKey, change: &Document) {
        self.written.push(key);
        if !self.only_locked.is_empty() {
            self.only_locked.remove(&key.row);
        }
        self.has_untraceable_write |=
            !change.all_cells().any(leaves_trace) || change.cell(ColumnId::RELOCATION).is_some();
    }

    pub(crate) fn note_locked(&mut self, row: RowId) {
        self.only_locked.insert(row);
    }

    pub(crate) fn note_parent(&mut self, key: RowKey) {
        self.parents.push(key);
    }

    pub(crate) fn note_read(&mut self, row: &Document, cell: &Cell) {
        if cell.scope != ScopeId::LOCAL {
            self.read.insert(cell.scope, cell.place);
            self.has_untraceable_write |= row.has_moved() || !is_traceable(row, cell);
        }
    }

    pub(crate) fn note_next_row(&mut self, key: RowKey, row: &Document) {
        self.next_row = root_of(row).map(|root| (root, key));
    }

    /// Notes that `tallies` of `row` were read. `editor` is the author of this run's.
    pub(crate) fn note_tallies<'a>(
        &mut self,
        row: &Document,
        tallies: impl Iterator<Item = &'a Cell> + Clone,
        editor: WriterId,
    ) {
        let is_crowded = tallies.clone().nth(LISTED_TALLIES_MAX).is_some();
        let named = self
            .next_row
            .filter(|it| is_crowded && Some(it.0) == root_of(row));
        if let Some((_, key)) = named {
            self.summed.push(key);
            self.has_untraceable_write |= row.has_moved();
        }
        for cell in tallies {
            // This run's next tally replaces that one, and is not what the transaction rests on.
            let is_own = cell.edit.is_some_and(|it| { it.author } == editor);
            if named.is_none() || is_own || !tells_its_lane(cell) {
                self.note_read(row, cell);
            }
        }
    }

    pub(crate) fn note_replaced(&mut self, row: &Document, cell: &Cell) {
        if cell.scope != ScopeId::LOCAL {
            self.replaced.insert(cell.scope, cell.place);
            self.has_untraceable_write |= !is_traceable(row, cell);
        }
    }

    pub(crate) fn note_found(&mut self, dots: &DotSet) {
        self.replaced.insert_all(dots);
    }

    pub(crate) fn is_too_large(&self) -> bool {
        let rows = self.written.bytes.len() + self.parents.bytes.len() + self.summed.bytes.len();
        let ranges = self.read.range_count() + self.replaced.range_count();
        rows + RANGE_BYTES * ranges > FOOTPRINT_BYTES_MAX
    }

    /// The transaction has written so many `cells`.
    pub(crate) fn finish(self, cells: u64) -> FinishedFootprint {
        let fields = (self.written, self.parents, self.read, self.replaced, cells);
        FinishedFootprint {
            bytes: encode(&fields),
            summed: if self.summed.bytes.is_empty() {
                Vec::new()
            } else {
                encode(&self.summed)
            },
            is_urgent: self.is_urgent,
            is_traceable: !self.has_untraceable_write && self.only_locked.is_empty(),
        }
    }
}

fn root_of(row: &Document) -> Option<(ScopeId, Dot)> {
    row.cell(ColumnId::LOCATION)
        .map(|cell| (cell.scope, cell.place))
}

/// Whether its row will show that there has been such a write, whatever replaces it.
fn leaves_trace(cell: &Cell) -> bool {
    matches!(
        cell.column,
        ColumnId::LOCATION | ColumnId::DELETED | ColumnId::MARKS_DROPPED
    ) || (cell.edit.is_some() && !cell.is_mark())
}

/// An edit names its author, and not a node that has announced it again.
fn tells_its_lane(cell: &Cell) -> bool {
    leaves_trace(cell) && (cell.edit.is_none() || cell.place.writer == cell.version.author)
}

/// Whether `row` will show which lane has brought `cell`.
fn is_traceable(row: &Document, cell: &Cell) -> bool {
    let tells = |it: &Cell| it.place == cell.place && tells_its_lane(it);
    tells(cell) || row.all_cells().any(tells)
}

/// A footprint on its way to the disk.
#[derive(Clone)]
pub(crate) struct FinishedFootprint {
    bytes: Vec<u8>,
    /// What ends it, which for most is nothing.
    summed: Vec<u8>,
    is_urgent: bool,
    pub(crate) is_traceable: bool,
}

impl FinishedFootprint {
    /// About what it will take there.
    pub(crate) fn stored_bytes(&self) -> u64 {
        (self.bytes.len() + self.summed.len()) as u64 + ENTRY_OVERHEAD
    }

    /// Adds the dots that its transaction has taken, and the crossings that this has named.
    pub(crate) fn placed(self, dots: &DotSet, crossings: &[Crossing]) -> Self {
        let bytes = [encode(dots), self.bytes, encode(&crossings), self.summed].concat();
        Self {
            bytes,
            summed: Vec::new(),
            ..self
        }
    }

    /// Stores a [placed](Self::placed) one as the one numbered `index` among those of the snapshot `sequence`.
    pub(crate) fn write(&self, sequence: u64, index: u32, sink: &mut impl Sink) {
        let flag = if self.is_urgent { IS_URGENT } else { 0 };
        sink.put(&key(sequence, index | flag), &self.bytes);
        if self.is_urgent {
            sink.put(keys::LAST_URGENT, &sequence.to_be_bytes());
        }
    }
}

pub(crate) fn key(sequence: u64, index: u32) -> [u8; 13] {
    keys::join(
        keys::OUTBOX,
        &[&sequence.to_be_bytes(), &index.to_be_bytes()],
    )
}

/// A footprint that has been read back. Most are needed only for their dots, so the rest is still encoded.
pub(crate) struct StoredFootprint {
    /// Of the first snapshot that had the transaction.
    pub(crate) sequence: u64,
    pub(crate) is_urgent: bool,
    pub(crate) dots: DotSet,
    rest: Vec<u8>,
}

/// The rest.
pub(crate) struct Traces {
    pub(crate) written: Vec<RowKey>,
    /// The rows that its rows refer to, by a foreign key or for their scope.
    pub(crate) parents: Vec<RowKey>,
    /// The cells that it rests on: its rows' locations, and what it locked or made its values from.
    pub(crate) read: DotSet,
    /// Those that it only overwrote, or found beside the ones that it wrote.
    pub(crate) replaced: DotSet,
    /// How many cells it wrote, if that is known.
    pub(crate) cells: Option<u64>,
    pub(crate) crossings: Vec<Crossing>,
    /// The rows on whose tallies it rests besides, which were too many to list.
    pub(crate) summed: Vec<RowKey>,
}

impl StoredFootprint {
    pub(crate) fn decode(key: &[u8], mut value: &[u8]) -> Result<Self> {
        let mut key = Reader(key.get(1..).unwrap_or_default());
        let (sequence, index) = key.u64().zip(key.array()).ok_or_else(damaged)?;
        Ok(Self {
            sequence,
            is_urgent: u32::from_be_bytes(index) & IS_URGENT != 0,
            dots: take(&mut value)?,
            rest: value.to_vec(),
        })
    }

    pub(crate) fn traces(&self) -> Result<Traces> {
        let mut rest = &self.rest[..];
        let (written, parents, read): (RowList, RowList, _) = take(&mut rest)?;
        let mut traces = Traces {
            written: written.decode().ok_or_else(damaged)?,
            parents: parents.decode().ok_or_else(damaged)?,
            read,
            replaced: DotSet::default(),
            cells: None,
            crossings: Vec::new(),
            summed: Vec::new(),
        };
        if !rest.is_empty() {
            traces.replaced = take(&mut rest)?;
            traces.cells = Some(take(&mut rest)?);
            traces.crossings = take(&mut rest)?;
        }
        if !rest.is_empty() {
            traces.summed = take::<RowList>(&mut rest)?.decode().ok_or_else(damaged)?;
        }
        Ok(traces)
    }
}

/// Rows' keys, each without the bytes that it shares with the one before.
///
/// ```text
/// | (shared bytes: 1 | the other bytes)* |
/// ```
#[derive(Default, Serialize, Deserialize)]
struct RowList {
    bytes: Vec<u8>,
    #[serde(skip)]
    last: [u8; RowKey::LEN],
}

impl RowList {
    fn push(&mut self, key: RowKey) {
        let key = key.to_bytes();
        let pairs = key.iter().zip(&self.last);
        let shared = pairs.take_while(|(new, old)| new == old).count();
        if shared < RowKey::LEN || self.bytes.is_empty() {
            self.bytes.push(shared as u8);
            self.bytes.extend_from_slice(&key[shared..]);
            self.last = key;
        }
    }

    /// The keys in order, each once.
    fn decode(&self) -> Option<Vec<RowKey>> {
        let (mut keys, mut key, mut rest) = (Vec::new(), [0; RowKey::LEN], &self.bytes[..]);
        while let Some(shared) = rest.split_off_first() {
            let differing = key.get_mut(usize::from(*shared)..)?;
            differing.copy_from_slice(rest.split_off(..differing.len())?);
            keys.push(RowKey::from_bytes(&key)?);
        }
        keys.sort_unstable();
        keys.dedup();
        Some(keys)
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("footprints serialise")
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| damaged())?;
    *bytes = rest;
    Ok(value)
}

fn damaged() -> Error {
    Error::damaged("a transaction's footprint")
}

/// How many bytes of footprints have been written since they were last trimmed.
pub(crate) struct Untrimmed(AtomicU64);

impl Default for Untrimmed {
    /// The last run may have left any amount.
    fn default() -> Self {
        Self(AtomicU64::new(TRIM_EVERY_BYTES))
    }
}

impl Untrimmed {
    pub(crate) fn add(&self, footprint: &FinishedFootprint) {
        self.0
            .fetch_add(footprint.stored_bytes(), Ordering::Relaxed);
    }

    /// Whether it is time to trim. If so, the count begins again.
    pub(crate) fn take_due(&self) -> bool {
        let is_due = self.0.load(Ordering::Relaxed) >= TRIM_EVERY_BYTES;
        if is_due {
            self.0.store(0, Ordering::Relaxed);
        }
        is_due
    }
}
