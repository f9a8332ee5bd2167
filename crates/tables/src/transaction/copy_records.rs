//! What a node remembers of a committed copy, and which of those copies a DROP must go by.
//!
//! There is one record for each table and each *target* that its values went to: a table, or a column that an UPDATE
//! has set. So a backup or a report never makes the node forget a migration's copy.
//!
//! ```text
//! key     "copies/" | the table's OID | the target's OID
//! value   a `CopyRecord`, in postcard's format
//! ```
//!
//! A DROP counts a peer's write as seen only if every copy has it, except for the copies that a better one has
//! [superseded](CopyRecord::supersedes). The write is then kept in that one.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use siding_store::{Cell, Document, Dot, DotSet, NodeId, Snapshot, WriterId};
use siding_values::{Error, Result, timestamp_now};

use crate::catalog::{Catalog, Definition, Oid, Table};
use crate::errors::from_store;

/// In the node's own key space.
const COPIES: &[u8] = b"copies/";

/// How long a copy counts. A migration may wait for weeks before it drops the original, until all crews are back.
/// An older copy was a backup or a report, and going by it would list writes that the node has long shown.
const COPY_MICROS: i64 = 30 * 24 * HOUR_MICROS;
const HOUR_MICROS: i64 = 3_600_000_000;

/// The values of one table that went to one target.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CopyRecord {
    pub table: Oid,
    pub target: Oid,
    /// The columns that may be in the copy, and the table itself unless it has given only its key.
    pub objects: BTreeSet<Oid>,
    /// Those of them that a statement has certainly written there. The others were only shown to a client or a function,
    /// or may have come from an earlier copy. Only these can supersede another copy.
    pub traced: BTreeSet<Oid>,
    /// Whether one transaction wrote as many rows as the table had.
    pub is_whole: bool,
    /// Whether the copying statements themselves wrote that many anew, and did not just top up an earlier copy.
    pub is_fresh: bool,
    /// All writes that the first batch can have copied.
    pub seen: Arc<SeenWrites>,
    /// When the first and the last batch were committed.
    pub first_at: i64,
    pub last_at: i64,
    /// The node that made it, unless this one did.
    #[serde(skip)]
    pub other_depot: Option<NodeId>,
    /// Whether its values do not outlast a removal, like those in a temporary table, or in a staging table that is emptied.
    #[serde(skip)]
    pub is_transient: bool,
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

/// How likely a copy is to be where the values live on, from least to most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// Its target is gone, or goes with the table. It still counts, since it may have been copied on.
    Gone,
    Present,
    /// It has every row, in a lasting table with an index or in another column of the same table.
    Successor,
}

/// A DROP of `object`, which is `table` or one of its columns, or else a TRUNCATE or a DELETE of the table's rows.
#[derive(Clone)]
pub(super) struct Removal {
    /// The schema just before it.
    pub catalog: Arc<Catalog>,
    pub table: Arc<Table>,
    pub object: Oid,
    /// The copies of the table that earlier transactions have made.
    pub earlier: Vec<CopyRecord>,
    /// Those of the dropping transaction, whose own snapshot tells what they have seen.
    pub own: Vec<CopyRecord>,
    /// The columns that it has queried.
    pub queried: BTreeSet<Oid>,
}

impl CopyRecord {
    pub fn key(&self) -> Vec<u8> {
        [prefix(self.table), self.target.to_be_bytes().to_vec()].concat()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes)
            .map_err(|_| Error::internal("the record of a table's copy cannot be read"))
    }

    pub fn is_expired(&self) -> bool {
        self.last_at.saturating_add(COPY_MICROS) <= timestamp_now()
    }

    /// Joins this copy to an earlier one with the same target.
    ///
    /// Unless it copies everything again, it is a further batch, and the whole has missed what came after the first one.
    pub fn after(self, earlier: Option<&Self>) -> Self {
        let Some(earlier) = earlier else {
            return self;
        };
        let is_all_again = self.is_fresh
            && self.objects.is_superset(&earlier.objects)
            && self.traced.is_superset(&earlier.traced);
        if is_all_again || self.first_at.saturating_sub(earlier.first_at) >= COPY_MICROS {
            return self;
        }
        Self {
            objects: &self.objects | &earlier.objects,
            last_at: self.last_at,
            ..earlier.clone()
        }
    }

    /// Whether it is worth storing in the place of `stored`. For its times alone, it is so once an hour.
    pub fn adds_to(&self, stored: &Self) -> bool {
        self.last_at.saturating_sub(stored.last_at) > HOUR_MICROS
            || self.objects != stored.objects
            || self.traced != stored.traced
            || self.is_whole != stored.is_whole
            || self.seen != stored.seen
    }

    /// Whether `other` no longer matters to a DROP, for the columns that this copy has.
    ///
    /// Between two that stand alike, nothing tells the migration from the backup. So both count, unless one was made by
    /// the dropping transaction.
    fn supersedes(&self, other: &Self, removal: &Removal, is_own: bool) -> bool {
        if !self.is_whole || self.is_transient {
            return false;
        }
        if self.target == other.target {
            return self.is_fresh && (is_own || self.first_at > other.first_at);
        }
        let (standing, others) = (removal.standing(self), removal.standing(other));
        standing > others || is_own && standing == others && standing != Standing::Gone
    }
}

impl Removal {
    /// The copies that matter, if there are any.
    pub fn copies(&self) -> Option<EarlierCopies> {
        let mut all = self.earlier.iter().chain(&self.own);
        if !all.any(|it| it.objects.contains(&self.object)) {
            return None;
        }
        let needed = self.earlier.iter().filter(|it| self.must_go_by(it));
        Some(EarlierCopies::from_iter(needed.cloned())).filter(|it| !it.is_empty())
    }

    fn must_go_by(&self, copy: &CopyRecord) -> bool {
        if self.object != self.table.oid {
            return copy.objects.contains(&self.object) && !self.is_superseded(copy, self.object);
        }
        if !copy.objects.contains(&self.table.oid) && !self.is_within_table(copy) {
            return false;
        }
        // A table that is split in two has its columns in different copies, so each must be accounted for.
        let columns = self.table.columns.iter().map(|it| it.oid);
        columns.chain([self.table.oid]).any(|object| {
            copy.objects.contains(&object)
                && !self.is_superseded(copy, object)
                && !self.is_given_up(copy, object)
        })
    }

    fn is_superseded(&self, copy: &CopyRecord, object: Oid) -> bool {
        let earlier = self.earlier.iter().map(|it| (it, false));
        let own = self.own.iter().map(|it| (it, true));
        earlier.chain(own).any(|(other, is_own)| {
            other.traced.contains(&object) && other.supersedes(copy, self, is_own)
        })
    }

    /// Whether the dropping transaction has looked at a column, and rebuilt the table without it.
    ///
    /// That does not excuse a copy which may be the other half of a split: only a plain backup, or one within the table.
    fn is_given_up(&self, copy: &CopyRecord, column: Oid) -> bool {
        let mut columns = self.table.columns.iter();
        let is_backup = columns.all(|it| copy.traced.contains(&it.oid))
            && self.standing(copy) != Standing::Successor;
        let rebuilds = |own: &CopyRecord| {
            own.traced.contains(&self.table.oid) && own.supersedes(copy, self, true)
        };
        self.queried.contains(&column)
            && (is_backup || self.is_within_table(copy))
            && self.own.iter().any(rebuilds)
    }

    fn is_within_table(&self, copy: &CopyRecord) -> bool {
        let target = self.catalog.objects.any(copy.target);
        matches!(target, Some(Definition::Column(it)) if it.table == self.table.oid)
    }

    fn standing(&self, copy: &CopyRecord) -> Standing {
        let Some(home) = table_of(&self.catalog, copy.target) else {
            return Standing::Gone;
        };
        if home.oid == self.object || copy.target == self.object {
            Standing::Gone
        } else if home.is_temporary() {
            Standing::Present
        } else if copy.is_whole && (self.is_within_table(copy) || !home.indexes.is_empty()) {
            Standing::Successor
        } else {
            Standing::Present
        }
    }
}

/// The table that a target is, or is a column of, unless the target has been dropped.
pub(super) fn table_of(catalog: &Catalog, target: Oid) -> Option<&Arc<Table>> {
    match catalog.definition(target)? {
        Definition::Column(column) => catalog.table(column.table),
        _ => catalog.table(target),
    }
}

fn prefix(table: Oid) -> Vec<u8> {
    [COPIES, &table.to_be_bytes()].concat()
}

/// The records of a table's copies, expired ones included.
pub(super) fn stored_records(stored: &Snapshot, table: Oid) -> Result<Vec<CopyRecord>> {
    let records = stored.locals(&prefix(table));
    let records = records.decoded(|_, bytes| Ok(CopyRecord::decode(bytes)));
    records.map(|it| it.map_err(from_store)?).collect()
}
