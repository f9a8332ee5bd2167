//! What a node remembers of a committed copy, and which of those copies a DROP must go by.
//!
//! There is one record for each table and each *target* that its values went to: a table, a column that an UPDATE
//! has set, or a trigger. So a backup or a report never makes the node forget a migration's copy.
//!
//! ```text
//! key     "copies/" | the table's OID | the target's OID
//! value   a `CopyRecord`, in postcard's format
//! ```
//!
//! A DROP counts a peer's write as seen only if every copy has it. A later copy does not make up for an earlier one:
//! the node knows which writes a copy has read, but not what became of them. A record lasts as long as its table.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use siding_store::{Cell, Document, Dot, DotSet, NodeId, Snapshot, WriterId};
use siding_values::{Error, Result, timestamp_now};

use crate::errors::from_store;
use crate::schema::catalog::{Catalog, Definition, Oid, Table};

/// In the node's own key space.
const COPIES: &[u8] = b"copies/";

/// The values of one table that went to one target.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CopyRecord {
    pub table: Oid,
    pub target: Oid,
    /// The columns that may be in the copy, and the table itself unless it has given only its key.
    pub objects: BTreeSet<Oid>,
    /// Means nothing. It keeps the layout of the records that 44c84449 has stored and sent to other depots.
    pub reserved: (Vec<Oid>, bool, bool),
    /// All writes that the first batch can have copied.
    pub seen: Arc<SeenWrites>,
    /// When the first and the last batch were committed.
    pub first_at: i64,
    pub last_at: i64,
    /// The node that made it, unless this one did.
    #[serde(skip)]
    pub other_depot: Option<NodeId>,
}

/// The earlier transactions' copies that a removal goes by. A write is late if one of them lacks it.
pub(super) type EarlierCopies = Arc<[CopyRecord]>;

/// The writes that one snapshot had.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SeenWrites {
    places: DotSet,
    /// The same with each writer's times in the place of its positions.
    times: DotSet,
}

impl SeenWrites {
    pub fn of(stored: &Snapshot) -> Result<Self> {
        let mut seen = Self::default();
        for scope in stored.scopes().map_err(from_store)? {
            for head in stored.heads(scope, WriterId::MIN..=WriterId::MAX) {
                let (writer, head) = head.map_err(from_store)?;
                seen.places.insert_range((scope, writer), 0, head.position);
                let first_undecided = head.undecided.iter().min();
                let latest = first_undecided.map_or(head.latest, |it| it.saturating_sub(1));
                seen.times
                    .insert_range((scope, writer), 0, latest.min(head.latest));
            }
        }
        Ok(seen)
    }

    /// Whether the snapshot had `cell`, which is one of `document`'s, or the write that it was converted from.
    ///
    /// A conversion gives a value a new place, but keeps its time. That tells nothing if the write may have been made in another scope.
    pub fn has(&self, document: &Document, cell: &Cell) -> bool {
        let mut sources = cell.version.sources().skip(1);
        self.places.contains(cell.scope, cell.place)
            || !document.has_moved()
                && sources.any(|it| {
                    self.times
                        .contains(cell.scope, Dot::new(it.author, it.time.micros))
                })
    }
}

impl CopyRecord {
    /// A copy that is being committed now. The caller adds its `objects`, and what it has `seen`.
    pub fn new(table: Oid, target: Oid) -> Self {
        let now = timestamp_now();
        Self {
            table,
            target,
            first_at: now,
            last_at: now,
            ..Self::default()
        }
    }

    pub fn key(&self) -> Vec<u8> {
        [prefix(self.table), self.target.to_be_bytes().to_vec()].concat()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes)
            .map_err(|_| Error::internal("the record of a table's copy cannot be read"))
    }

    /// Joins this copy to an earlier one with the same target.
    ///
    /// It counts as a further batch, so the whole has missed what came after the first one.
    pub fn after(self, earlier: Option<&Self>) -> Self {
        let Some(earlier) = earlier else {
            return self;
        };
        Self {
            objects: &self.objects | &earlier.objects,
            last_at: self.last_at,
            ..earlier.clone()
        }
    }

    /// Whether it is worth storing in the place of `stored`.
    pub fn adds_to(&self, stored: &Self) -> bool {
        self.objects != stored.objects || self.seen != stored.seen
    }

    /// Whether a DROP of `object`, which is `table` or one of its columns, must go by this copy of that table.
    pub fn concerns(&self, object: Oid, table: &Table, catalog: &Catalog) -> bool {
        if self.objects.contains(&object) {
            return true;
        }
        // A rebuild may take over a column that was filled from another one, and leave that other one out.
        let target = catalog.objects.any(self.target);
        let mut columns = table.columns.iter();
        object == table.oid
            && matches!(target, Some(Definition::Column(it)) if it.table == table.oid)
            && columns.any(|it| self.objects.contains(&it.oid))
    }
}

fn prefix(table: Oid) -> Vec<u8> {
    [COPIES, &table.to_be_bytes()].concat()
}

/// The records of a table's copies.
pub(super) fn stored_records(stored: &Snapshot, table: Oid) -> Result<Vec<CopyRecord>> {
    let records = stored.locals(&prefix(table));
    let records = records.decoded(|_, bytes| Ok(CopyRecord::decode(bytes)));
    records.map(|it| it.map_err(from_store)?).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_44c84449_is_read() {
        // Table 1 went to 2 with the objects 1 and 3. Both were traced, the copy was whole and fresh, and it had seen nothing.
        let record = CopyRecord::decode(&[1, 2, 2, 1, 3, 2, 1, 3, 1, 1, 0, 0, 10, 12]).unwrap();
        assert_eq!((record.table, record.target), (1, 2));
        assert_eq!(record.objects, BTreeSet::from([1, 3]));
        assert_eq!((record.first_at, record.last_at), (5, 6));
    }
}
