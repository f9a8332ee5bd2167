//! What `setval` tells other nodes: below where they must not count.
//!
//! Each node has a cell of its own, and the highest floor holds. So of two nodes that load rows and
//! call `setval` at once, neither is overruled. A depot lowers the floor by clearing the others'.

use serde::{Deserialize, Serialize};
use siding_store::{ColumnId, Document, Location, RowKey, ScopeId, Snapshot, WriteSet};
use siding_values::Result;

use super::layout::{Layout, RANK_LIMIT, Rank};
use super::records::{self, FLOORS};
use crate::catalog::stored::to_bytes;
use crate::catalog::{Oid, Sequence};
use crate::errors::from_store;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Floor {
    /// The rank that follows the value that was set. Only this can take a sequence past 2^31.
    pub set_to: Rank,
    /// The lowest rank that is left for a narrow layout, and for a wide one. They differ when the
    /// column has keys of both kinds.
    pub narrow: Rank,
    pub wide: Rank,
}

impl Floor {
    pub const NONE: Self = Self::at(-RANK_LIMIT);

    pub const fn at(rank: Rank) -> Self {
        Self {
            set_to: rank,
            narrow: rank,
            wide: rank,
        }
    }

    /// One that keeps nodes above `rank` without changing the layout.
    pub fn within_layout(rank: Rank) -> Self {
        Self {
            set_to: -RANK_LIMIT,
            ..Self::at(rank)
        }
    }

    pub fn max(self, other: Self) -> Self {
        Self {
            set_to: self.set_to.max(other.set_to),
            narrow: self.narrow.max(other.narrow),
            wide: self.wide.max(other.wide),
        }
    }

    pub fn of_lanes(self, layout: &Layout) -> Rank {
        match layout.is_wide() {
            true => self.wide,
            false => self.narrow,
        }
    }

    fn is_plausible(self) -> bool {
        let ranks = [self.set_to, self.narrow, self.wide];
        ranks
            .iter()
            .all(|rank| rank.unsigned_abs() <= RANK_LIMIT as u128)
    }
}

/// A floor as it is stored. It is void once the sequence counts the other way.
#[derive(Serialize, Deserialize)]
struct Stored {
    is_ascending: bool,
    floor: Floor,
}

/// A change to this node's floor that other nodes have yet to be told of.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Change {
    pub floor: Floor,
    /// Whether it takes the place of the floors so far, rather than adding to them.
    pub replaces: bool,
}

/// The floors of a sequence, as one node sees them.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Floors {
    pub own: Floor,
    /// The founder's, on any other node. No other node may clear it, since it is what keeps them
    /// off the extension of the plain count.
    founders: Floor,
    pub others: Floor,
}

impl Floors {
    pub fn read(snapshot: &Snapshot, sequence: &Sequence, seat: u64) -> Result<Self> {
        let mut floors = Self {
            own: Floor::NONE,
            founders: Floor::NONE,
            others: Floor::NONE,
        };
        for (column, stored) in records::read_all::<Stored>(&document(snapshot, sequence.oid)?) {
            if stored.is_ascending != (sequence.increment > 0) || !stored.floor.is_plausible() {
                continue;
            }
            if column == column_of(seat) {
                floors.own = stored.floor;
            } else if column == column_of(0) {
                floors.founders = stored.floor;
            } else {
                floors.others = floors.others.max(stored.floor);
            }
        }
        Ok(floors)
    }

    pub fn highest(&self) -> Floor {
        self.own.max(self.founders).max(self.others)
    }

    /// Whether the change is worth telling the fleet of. The founder does not obey its own floor, so
    /// that one is no reason for another node to keep quiet.
    pub fn would_change(&self, change: Change, is_founder: bool) -> bool {
        let known = match is_founder {
            true => self.own,
            false => self.own.max(self.others),
        };
        match change.replaces {
            true => self.with(Some(change)) != *self,
            false => known.max(change.floor) != known,
        }
    }

    /// What they will be once the change is stored.
    pub fn with(mut self, change: Option<Change>) -> Self {
        match change {
            Some(change) if change.replaces => {
                self.own = change.floor;
                self.others = Floor::NONE;
            }
            Some(change) => self.own = self.own.max(change.floor),
            None => {}
        }
        self
    }
}

impl Change {
    pub fn raise(floor: Floor) -> Self {
        Self {
            floor,
            replaces: false,
        }
    }

    /// This change and then `later`, as one.
    pub fn then(self, later: Self) -> Self {
        match later.replaces {
            true => later,
            false => Self {
                floor: self.floor.max(later.floor),
                ..self
            },
        }
    }

    pub fn write(
        self,
        snapshot: &Snapshot,
        sequence: &Sequence,
        seat: u64,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let stored = Stored {
            is_ascending: sequence.increment > 0,
            floor: Floors::read(snapshot, sequence, seat)?.with(Some(self)).own,
        };
        let seen = document(snapshot, sequence.oid)?;
        let mut cells = vec![(column_of(seat), to_bytes(&stored))];
        if self.replaces {
            for (column, _) in records::read_all::<Stored>(&seen) {
                if column != column_of(seat) && column != column_of(0) {
                    cells.push((column, Vec::new()));
                }
            }
        }
        draft
            .update(key(sequence.oid), &seen, Location::GLOBAL, cells)
            .map_err(from_store)
    }
}

fn key(sequence: Oid) -> RowKey {
    records::key(FLOORS, sequence, 0, ScopeId::GLOBAL)
}

fn document(snapshot: &Snapshot, sequence: Oid) -> Result<Document> {
    snapshot.document(key(sequence)).map_err(from_store)
}

fn column_of(seat: u64) -> ColumnId {
    records::column_for(&seat)
}
