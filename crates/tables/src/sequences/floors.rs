//! What `setval` tells other nodes: below where they must not count.
//!
//! Each node has a cell of its own, and the highest floor holds. So of two nodes that load rows and
//! call `setval` at once, neither is overruled. A depot lowers the floor by clearing the others'.
//!
//! A floor at the end of the range stops every node's inserts. So the floors of nodes that may change
//! the schema are signed. Any tablet can write any of the others, and each reader caps them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use siding_members::{Member, SIGNED_FLOORS};
use siding_store::{ColumnId, Document, Location, RowKey, ScopeId, Snapshot, TableId, WriteSet};
use siding_values::Result;

use crate::errors::from_store;
use crate::schema::catalog::stored::to_bytes;
use crate::schema::catalog::{Oid, Sequence};
use crate::schema::shares::layout::{Layout, RANK_LIMIT, Rank};
use crate::schema::shares::records::{self, TABLET_FLOORS};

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

    fn at_most(self, rank: Rank) -> Self {
        Self {
            set_to: self.set_to.min(rank),
            narrow: self.narrow.min(rank),
            wide: self.wide.min(rank),
        }
    }

    fn is_plausible(self) -> bool {
        let ranks = [self.set_to, self.narrow, self.wide];
        ranks
            .iter()
            .all(|rank| rank.unsigned_abs() <= RANK_LIMIT as u128)
    }
}

/// The highest floor that a tablet can set: the middle of the plain count, which is below every lane.
pub(super) fn tablet_floor_max(sequence: &Sequence, layout: &Layout) -> Rank {
    layout.rank(sequence.start).midpoint(layout.plain_end)
}

/// A node, as a reader and writer of one sequence's floors.
#[derive(Clone, Copy)]
pub(super) struct Viewpoint {
    seat: u64,
    /// Whether peers take its signature on a floor.
    pub may_sign: bool,
    /// How much of a floor counts that nobody has signed.
    cap: Rank,
}

impl Viewpoint {
    /// `member` is `None` in no fleet, which counts as the founder does.
    pub fn new(sequence: &Sequence, column_max: i64, member: Option<&Member>) -> Self {
        Self {
            seat: member.map_or(0, |member| member.seat),
            may_sign: member.is_none_or(|member| member.may_change_schema()),
            // A sequence that cycles never runs out.
            cap: match sequence.cycle {
                true => RANK_LIMIT,
                false => tablet_floor_max(sequence, &Layout::narrow(sequence, column_max)),
            },
        }
    }

    fn own_table(self) -> TableId {
        match self.may_sign {
            true => SIGNED_FLOORS,
            false => TABLET_FLOORS,
        }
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
    pub fn read(snapshot: &Snapshot, sequence: &Sequence, reader: Viewpoint) -> Result<Self> {
        let mut floors = Self {
            own: Floor::NONE,
            founders: Floor::NONE,
            others: Floor::NONE,
        };
        for table in [SIGNED_FLOORS, TABLET_FLOORS] {
            let document = document(snapshot, table, sequence.oid)?;
            for (column, stored) in records::read_all::<Stored>(&document) {
                if stored.is_ascending != (sequence.increment > 0) || !stored.floor.is_plausible() {
                    continue;
                }
                let floor = match table {
                    SIGNED_FLOORS => stored.floor,
                    _ => stored.floor.at_most(reader.cap),
                };
                if (table, column) == (reader.own_table(), column_of(reader.seat)) {
                    floors.own = floor;
                } else if is_founders(table, column) {
                    floors.founders = floor;
                } else {
                    floors.others = floors.others.max(floor);
                }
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
        writer: Viewpoint,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let stored = Stored {
            is_ascending: sequence.increment > 0,
            floor: Floors::read(snapshot, sequence, writer)?
                .with(Some(self))
                .own,
        };
        for table in [SIGNED_FLOORS, TABLET_FLOORS] {
            let seen = document(snapshot, table, sequence.oid)?;
            let mut cells = BTreeMap::new();
            if self.replaces && (writer.may_sign || table == TABLET_FLOORS) {
                for (column, _) in records::read_all::<Stored>(&seen) {
                    if !is_founders(table, column) {
                        cells.insert(column, Vec::new());
                    }
                }
            }
            if table == writer.own_table() {
                cells.insert(column_of(writer.seat), to_bytes(&stored));
            }
            if !cells.is_empty() {
                draft
                    .update(key(table, sequence.oid), &seen, Location::GLOBAL, cells)
                    .map_err(from_store)?;
            }
        }
        Ok(())
    }
}

fn key(table: TableId, sequence: Oid) -> RowKey {
    records::key(table, sequence, 0, ScopeId::GLOBAL)
}

fn document(snapshot: &Snapshot, table: TableId, sequence: Oid) -> Result<Document> {
    snapshot.document(key(table, sequence)).map_err(from_store)
}

fn is_founders(table: TableId, column: ColumnId) -> bool {
    table == SIGNED_FLOORS && column == column_of(0)
}

fn column_of(seat: u64) -> ColumnId {
    records::column_for(&seat)
}
