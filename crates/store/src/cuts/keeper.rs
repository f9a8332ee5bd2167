//! Keeping the cells that a change replaces, for the cuts that have them (`cuts.rs`).

use std::sync::Arc;

use foldhash::HashMap;
use siding_crdt::document::difference::Difference;
use siding_crdt::{Cell, Document, Head, RowKey, Seq};

use crate::cuts::{Generation, KEPT, VALUE};
use crate::keys::{Lane, Sink};
use crate::size::Size;

/// An item with up to this many bytes of values counts as one ordinary row.
const ORDINARY_BYTES: u64 = 256;
/// So many more count as another.
const BULK_BYTES: u64 = 64;

/// What one change, or one thread's part of it, means for the cuts.
#[derive(Default)]
pub(crate) struct Kept {
    pub(crate) bytes: u64,
    /// Whether some cells were not kept, so that no cut can be sent any more.
    pub(crate) is_short: bool,
    /// See [`CutMark::bulk`](crate::CutMark::bulk).
    pub(crate) bulk: HashMap<Lane, u64>,
    /// The heads that have moved, each with its position before.
    pub(crate) heads: Vec<(Lane, Seq, Head)>,
}

impl Kept {
    pub(crate) fn absorb(&mut self, mut other: Self) {
        self.bytes += other.bytes;
        self.is_short |= other.is_short;
        for (lane, bulk) in other.bulk {
            *self.bulk.entry(lane).or_default() += bulk;
        }
        self.heads.append(&mut other.heads);
    }
}

/// Decides which cells one change keeps, and under which keys.
pub(crate) struct Keeper {
    pub(super) generation: Generation,
    /// The lanes that are beyond their base, and where that is.
    pub(super) bases: Arc<HashMap<Lane, Seq>>,
    /// Of the snapshot that the change is made on. No cut is made between that one and the change's own.
    pub(super) sequence: u64,
    pub(super) size: Size,
    /// How many bytes it may keep.
    pub(super) room: u64,
}

impl Keeper {
    /// Takes in that the row goes from `old` to `new`.
    pub(crate) fn keep(
        &self,
        (key, old, new): (RowKey, &Document, &Document),
        difference: &Difference,
        kept: &mut Kept,
        sink: &mut impl Sink,
    ) {
        if new.is_local() {
            return;
        }
        for ((scope, dot), [before, after]) in difference.items() {
            let lane = (scope, dot.writer);
            if before.is_empty() {
                let excess = value_bytes(key, after).saturating_sub(ORDINARY_BYTES);
                if excess >= BULK_BYTES {
                    *kept.bulk.entry(lane).or_default() += excess / BULK_BYTES;
                }
            } else if self.bases.get(&lane).is_some_and(|it| *it < dot.position) {
                // A node that joins later has no right to what the row had in the global scope.
                kept.is_short |= gains_successor(key, old, new);
                self.write(key, (lane, dot.position), gone(before, after), kept, sink);
            }
        }
    }

    fn write(
        &self,
        row: RowKey,
        dot: (Lane, Seq),
        cells: Vec<Cell>,
        kept: &mut Kept,
        sink: &mut impl Sink,
    ) {
        kept.is_short |= !cells.is_empty() && kept.bytes >= self.room;
        if cells.is_empty() || kept.is_short {
            return;
        }
        let key = |kind| {
            self.generation
                .kept_key(kind, dot, (self.sequence, self.size))
        };
        if cells.iter().any(|cell| ordinary_bytes(row, cell).is_some()) {
            sink.put(&key(VALUE), &[]);
        }
        let mut value = Vec::with_capacity(ORDINARY_BYTES as usize);
        value.extend_from_slice(&row.to_bytes());
        Document::from_cells(cells).encode(&mut value);
        let key = key(KEPT);
        sink.put(&key, &value);
        kept.bytes += (key.len() + value.len()) as u64;
    }
}

/// The cells that an item has `before` and lacks `after`.
fn gone(before: &[&Cell], after: &[&Cell]) -> Vec<Cell> {
    let (mut gone, mut rest) = (Vec::new(), after);
    for cell in before {
        // Those that stay keep their order, unless one becomes a rival.
        if rest.first() == Some(cell) {
            rest = &rest[1..];
        } else if !after.contains(cell) {
            gone.push(Cell::clone(cell));
        }
    }
    gone
}

/// Whether the row leaves the global scope as it goes from `old` to `new`.
pub(crate) fn gains_successor(key: RowKey, old: &Document, new: &Document) -> bool {
    new.successor(key).is_some() && old.successor(key).is_none()
}

/// The length of the ordinary large value that `cell` refers to, if any. An attachment does not go with its row.
fn ordinary_bytes(row: RowKey, cell: &Cell) -> Option<u64> {
    let (id, is_attachment) = cell.blob(row)?;
    (!is_attachment).then_some(id.length.into())
}

fn value_bytes(row: RowKey, cells: &[&Cell]) -> u64 {
    let bytes = |cell| ordinary_bytes(row, cell).unwrap_or(cell.value.len() as u64);
    cells.iter().copied().map(bytes).sum()
}
