//! What a transaction's constraints found to be absent, and a peer may still have.
//!
//! A held transaction deletes key 1, and the tablet inserts key 1 again. The insert shares no row with
//! the delete, but a peer that showed it alone would have a duplicate that never existed. Deleting a
//! parent relies on its children being gone in the same way. So such a transaction is not sent ahead
//! of the deletes and updates that may have made the vacancy.
//!
//! The values that those replaced are gone from this node, except for a deleted row's key. Where they
//! cannot be compared, every delete in the table counts, and every update of the columns in question.
//!
//! Of a delete that has been collected, not even the key is left here. A peer that has been restored
//! still has the row, and learns from a held batch's live set that it is to go. So the peer says which
//! rows those are: see [`CollectedRows`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use siding_crdt::{Cell, ColumnId, Document, Dot, RowKey, ScopeId, TableId};
use siding_disk::Result;

use crate::gc::live_set::LiveSet;
use crate::read::snapshot::Snapshot;
use crate::urgent::outbox::PeerView;
use crate::urgent::rekeyed::{RekeyedRows, is_new_key};

type Place = (ScopeId, Dot);
type KeyValues = Vec<Vec<u8>>;

/// How many rows are read for one live set. The keys of any more are not compared.
const COLLECTED_ROWS_READ_MAX: usize = 1 << 16;

/// The rows that a node still shows, and that a peer has deleted and collected.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CollectedRows {
    /// The tables that have any, and whether all of their primary keys are among `keys`.
    tables: BTreeMap<TableId, bool>,
    /// The digests of their primary keys.
    keys: BTreeSet<u64>,
}

impl CollectedRows {
    /// Adds the rows of `ours` that the live set will take away.
    pub fn add(&mut self, ours: &Snapshot, live_set: &LiveSet) -> Result<()> {
        let mut rows_read = 0;
        live_set.visit_candidates(ours, |key| {
            rows_read += 1;
            if rows_read > COLLECTED_ROWS_READ_MAX {
                self.tables.insert(key.table, false);
                return Ok(());
            }
            let row = ours.document(key)?;
            if row.has_root() && !row.is_deleted() && live_set.has_collected_row(key, &row) {
                let digest = primary_key_digest(ours, key.table, &row);
                *self.tables.entry(key.table).or_insert(true) &= digest.is_some();
                self.keys.extend(digest);
            }
            Ok(())
        })
    }

    /// Adds `others`.
    pub fn merge(&mut self, others: &Self) {
        for (table, has_keys) in &others.tables {
            *self.tables.entry(*table).or_insert(true) &= has_keys;
        }
        self.keys.extend(&others.keys);
        if self.keys.len() > COLLECTED_ROWS_READ_MAX {
            self.keys.clear();
            for has_keys in self.tables.values_mut() {
                *has_keys = false;
            }
        }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        2 * size_of::<u64>() * (self.tables.len() + self.keys.len())
    }

    /// Whether one of them may have the same values as `row` in the `columns` of a unique key.
    fn may_clash(
        &self,
        ours: &Snapshot,
        table: TableId,
        row: &Document,
        columns: &[ColumnId],
    ) -> bool {
        let Some(&has_keys) = self.tables.get(&table) else {
            return false;
        };
        let is_comparable = has_keys && ours.schema().key_columns(table) == columns;
        !is_comparable
            || primary_key_digest(ours, table, row).is_none_or(|it| self.keys.contains(&it))
    }
}

fn primary_key_digest(snapshot: &Snapshot, table: TableId, row: &Document) -> Option<u64> {
    let values = key_values(snapshot, table, row, &snapshot.schema().key_columns(table))?;
    let bytes = postcard::to_stdvec(&(table, values)).expect("keys serialise");
    let hash = blake3::hash(&bytes);
    hash.as_bytes()
        .first_chunk()
        .copied()
        .map(u64::from_le_bytes)
}

/// A write that may have freed a key.
#[derive(Clone, Copy)]
pub(super) struct Freeing {
    pub(super) scope: ScopeId,
    pub(super) dot: Dot,
    /// Whether it may have replaced an earlier such write, of which its row then has no trace.
    pub(super) may_hide_another: bool,
    /// A write that is no later than it, nor than any that it hides, if one is known.
    pub(super) earliest: Option<Place>,
}

/// The writes that took rows out of one index.
#[derive(Default)]
struct Departures {
    /// Deletes, by the key that the row had.
    by_key: BTreeMap<KeyValues, Vec<Freeing>>,
    others: Vec<Freeing>,
}

/// Finds them for one peer and one snapshot. Each index is looked into when it is first needed.
pub(super) struct Vacancies<'a> {
    snapshot: &'a Snapshot,
    peer: &'a PeerView<'a>,
    /// It is there if other nodes are meant too, which may lack any update, and any delete that has not been collected.
    rekeyed: Option<&'a mut RekeyedRows>,
    known: BTreeMap<(TableId, Vec<ColumnId>), Departures>,
}

impl<'a> Vacancies<'a> {
    pub(super) fn new(snapshot: &'a Snapshot, peer: &'a PeerView<'a>) -> Self {
        Self {
            snapshot,
            peer,
            rekeyed: None,
            known: BTreeMap::new(),
        }
    }

    /// Has it find what any node may lack, and not only the peer.
    pub(super) fn widen_to_all_nodes(&mut self, rekeyed: &'a mut RekeyedRows) {
        self.rekeyed = Some(rekeyed);
    }

    /// The writes that one transaction may rely on, whose `changes` are in the order of their rows. `None` if one of those
    /// is a delete that has been collected, which has no place.
    pub(super) fn relied_on(
        &mut self,
        changes: &[(RowKey, Document)],
    ) -> Result<Option<Vec<Freeing>>> {
        let (snapshot, peer) = (self.snapshot, self.peer);
        let (schema, mut places) = (snapshot.schema(), Vec::new());
        for changes in changes.chunk_by(|one, next| one.0.table == next.0.table) {
            let table = changes[0].0.table;
            let changes = || changes.iter().map(|(_, change)| change);
            for columns in schema.unique_keys(table) {
                let arriving = Vec::from_iter(changes().filter(|it| takes_key(it, &columns)));
                if arriving.is_empty() {
                    continue;
                }
                let may_clash =
                    |row: &&Document| peer.collected.may_clash(snapshot, table, row, &columns);
                if arriving.iter().any(may_clash) {
                    return Ok(None);
                }
                let departures = self.departures(table, &columns)?;
                places.extend(&departures.others);
                for row in arriving {
                    let Some(key) = key_values(snapshot, table, row, &columns) else {
                        places.extend(departures.by_key.values().flatten());
                        break;
                    };
                    places.extend(departures.by_key.get(&key).into_iter().flatten());
                }
            }
            for referrer in schema.referrers(table) {
                if changes().any(|it| gives_up_key(it, &referrer.parent_columns)) {
                    if peer.collected.tables.contains_key(&referrer.child) {
                        return Ok(None);
                    }
                    let departures = self.departures(referrer.child, &referrer.child_columns)?;
                    places.extend(&departures.others);
                    places.extend(departures.by_key.values().flatten());
                }
            }
        }
        Ok(Some(places))
    }

    /// Places that the peer lacks for as long as it is behind in any lane.
    pub(super) fn ends_of_lanes(&self) -> impl Iterator<Item = Place> {
        let lanes = self.peer.behind.keys();
        lanes.map(|&(scope, writer)| (scope, Dot::new(writer, u64::MAX)))
    }

    fn departures(&mut self, table: TableId, columns: &[ColumnId]) -> Result<&Departures> {
        let index = (table, columns.to_vec());
        if !self.known.contains_key(&index) {
            let found = self.find(table, columns)?;
            self.known.insert(index.clone(), found);
        }
        Ok(&self.known[&index])
    }

    fn find(&mut self, table: TableId, columns: &[ColumnId]) -> Result<Departures> {
        let (snapshot, peer) = (self.snapshot, self.peer);
        let mut keys = Vec::new();
        for (&(scope, writer), &covered) in peer.behind {
            let dots = Dot::new(writer, covered.saturating_add(1))..=Dot::new(writer, u64::MAX);
            for item in snapshot.item_keys(scope, dots) {
                let (place, key) = item?;
                if key.table == table && peer.lacks(scope, place) {
                    keys.push(key);
                }
            }
        }
        let is_for_all = self.rekeyed.is_some();
        if let Some(rekeyed) = &mut self.rekeyed {
            keys.extend(rekeyed.find(snapshot, table, columns)?);
            let mut graves = snapshot.graves(table);
            while let Some((row, _)) = graves.advance()? {
                keys.push(RowKey::new(table, row));
            }
        }
        keys.sort_unstable();
        keys.dedup();

        let keeps_values = snapshot.schema().key_columns(table) == columns;
        let mut departures = Departures::default();
        for row in snapshot.documents(&keys)? {
            let row = row?;
            let Some(inserted) = row.cell(ColumnId::LOCATION).map(|root| root.version) else {
                continue;
            };
            // A peer that lacks the insert too can be given that in an earlier step than the delete.
            let leaves = |cell: &&Cell| {
                (cell.column == ColumnId::DELETED || is_new_key(&row, cell, columns))
                    && (is_for_all || peer.lacks(cell.scope, cell.place))
            };
            // A move, or another node's announcement, gives the insert a later place.
            let root = row.cell(ColumnId::LOCATION);
            let root = root.filter(|it| !row.has_moved() && it.place.writer == it.version.author);
            let leavings = row.cells().iter().filter(leaves);
            let places = Vec::from_iter(leavings.map(|cell| Freeing {
                scope: cell.scope,
                dot: cell.place,
                may_hide_another: cell.column != ColumnId::DELETED,
                earliest: root.map(|it| (it.scope, it.place)),
            }));
            if places.is_empty() {
                continue;
            }
            let is_unchanged = |it: &ColumnId| row.cell(*it).map(|it| it.version) == Some(inserted);
            if keeps_values
                && columns.iter().all(is_unchanged)
                && let Some(key) = key_values(snapshot, table, &row, columns)
            {
                departures.by_key.entry(key).or_default().extend(places);
            } else {
                departures.others.extend(places);
            }
        }
        Ok(departures)
    }
}

/// Whether `change` inserts its row, or gives it new values of `columns`.
fn takes_key(change: &Document, columns: &[ColumnId]) -> bool {
    let has = |column: &ColumnId| change.cell(*column).is_some();
    has(&ColumnId::LOCATION) || (!has(&ColumnId::DELETED) && columns.iter().any(has))
}

/// Whether `change` deletes its row, or replaces its values of `columns`.
fn gives_up_key(change: &Document, columns: &[ColumnId]) -> bool {
    let has = |column: &ColumnId| change.cell(*column).is_some();
    has(&ColumnId::DELETED) || (!has(&ColumnId::LOCATION) && columns.iter().any(has))
}

/// `None` if the row's key cannot be compared with others.
fn key_values(
    snapshot: &Snapshot,
    table: TableId,
    row: &Document,
    columns: &[ColumnId],
) -> Option<KeyValues> {
    let mut values = Vec::new();
    for &column in columns {
        values.push(
            snapshot
                .schema()
                .comparable(table, column, row.value(column)?)?,
        );
    }
    Some(values)
}
