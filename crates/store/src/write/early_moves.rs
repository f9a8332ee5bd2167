//! Sending a move ahead of the snapshots that have it (`outbox.rs`).
//!
//! A move's copies are safe to show only with the clearances of a whole snapshot. So they stay behind. **Only what the client wrote
//! goes ahead, and only to nodes with both scopes.** Those forward the row, drag its children and clear its arrival by themselves, as
//! they do for a move that raced their own writes.
//!
//! ```text
//! committed   old scope: new location, link     new scope: new location, link, new values, copies of the others, the children
//! sent        old scope: new location, link     new scope: new location, link, new values
//! ```

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use siding_crdt::document::location::is_location_in;
use siding_crdt::{Cell, ColumnId, DotSet, Item, RowKey, WriterId};

/// A move that carries more goes only with whole snapshots. That many take 4 MB.
const RANGES_MAX: usize = 1 << 17;

/// What forwarding has added to a transaction with a move. It is part of the footprint.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Forwarded {
    /// The transaction's time, which tells its own cells from the copies.
    pub(crate) micros: u64,
    /// The transaction's dots that have copies.
    pub(crate) with_copies: DotSet,
    /// Those of them that have children which followed. The receiver may not drag the same, so they never count as sent.
    pub(crate) drags: DotSet,
    /// All that those rows had before. A move counts as reading it.
    pub(crate) carried: DotSet,
}

impl Forwarded {
    pub(crate) fn is_too_large(&self) -> bool {
        self.carried.range_count() + self.with_copies.range_count() > RANGES_MAX
    }
}

/// Tells the copies in some transactions from what their clients wrote.
#[derive(Clone, Default)]
pub struct Copies {
    times: BTreeSet<u64>,
    dots: DotSet,
    written: BTreeSet<RowKey>,
    drags: DotSet,
}

impl Copies {
    pub(super) fn of(forwarded: &Forwarded, written: &[RowKey]) -> Self {
        Self {
            times: [forwarded.micros].into(),
            dots: forwarded.with_copies.clone(),
            drags: forwarded.drags.clone(),
            written: written.iter().copied().collect(),
        }
    }

    pub(super) fn absorb(&mut self, other: &Self) {
        self.times.extend(&other.times);
        self.dots.insert_all(&other.dots);
        self.written.extend(&other.written);
        self.drags.insert_all(&other.drags);
    }

    /// Whether any of the transactions has a move.
    pub fn are_of_a_move(&self) -> bool {
        !self.times.is_empty()
    }

    /// Those of the transactions' `dots` that a receiver is sure to have the like of.
    pub fn without_drags(&self, mut dots: DotSet) -> DotSet {
        for (lane, from, to) in self.drags.ranges() {
            dots.remove_range(lane, from, to);
        }
        dots
    }

    /// What is left of `item` without them.
    pub(super) fn remove_from(&self, mut item: Item) -> Option<Item> {
        if self.dots.contains(item.scope, item.place) {
            let is_written = self.written.contains(&item.key);
            item.cells.retain(|cell| {
                let is_own = cell.version.author == cell.place.writer
                    && self.times.contains(&cell.version.time.micros);
                is_written && (is_own || cell.column.is_link())
            });
        }
        (!item.cells.is_empty()).then_some(item)
    }
}

/// Whether a transaction is torn without `cell`. Any node that has the new half of a move can write the old one.
pub(crate) fn is_essential(cell: &Cell) -> bool {
    match cell.column {
        ColumnId::RELOCATION => is_location_in(cell, cell.scope),
        column => !column.is_link(),
    }
}

/// Whether a row's `location` is at a reissuer's dot. One ordinary writer in 4,096 looks like a reissuer, which only makes a node careful.
pub(crate) fn has_gone_ahead(location: &Cell) -> bool {
    let writer = location.place.writer;
    writer <= WriterId::LAST_REISSUER && writer != location.version.author
}
