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

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use siding_crdt::{Cell, ColumnId, Document, Dot, RowKey, ScopeId, TableId};
use siding_disk::Result;

use crate::read::snapshot::Snapshot;
use crate::write::live_set::LiveSet;
use crate::write::outbox::PeerView;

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

/// The lacking writes that took rows out of one index.
#[derive(Default)]
struct Departures {
    /// Deletes, by the key that the peer has for the row.
    by_key: BTreeMap<KeyValues, Vec<Place>>,
    others: Vec<Place>,
}

/// Finds them for one peer and one snapshot. Each index is looked into when it is first needed.
pub(super) struct Vacancies<'a> {
    snapshot: &'a Snapshot,
    peer: &'a PeerView<'a>,
    known: BTreeMap<(TableId, Vec<ColumnId>), Departures>,
}

impl<'a> Vacancies<'a> {
    pub(super) fn new(snapshot: &'a Snapshot, peer: &'a PeerView<'a>) -> Self {
        Self {
            snapshot,
            peer,
            known: BTreeMap::new(),
        }
    }

    /// Adds to `places` the writes that the peer lacks, and that `rows` may rely on as they now are.
    /// Tells whether those are all: a delete that has been collected has no place.
    pub(super) fn add_relied_on(
        &mut self,
        rows: &[(RowKey, Document)],
        places: &mut BTreeMap<Place, bool>,
    ) -> Result<bool> {
        let (snapshot, peer) = (self.snapshot, self.peer);
        let schema = snapshot.schema();
        let mut require = |found: &[Place]| {
            for place in found {
                places.entry(*place).or_insert(true);
            }
        };
        for rows in rows.chunk_by(|one, next| one.0.table == next.0.table) {
            let table = rows[0].0.table;
            for columns in schema.unique_keys(table) {
                let mut arriving = Vec::from_iter(rows.iter().map(|(_, row)| row));
                arriving.retain(|row| !row.is_deleted() && is_new_in(row, &columns, peer));
                if arriving.is_empty() {
                    continue;
                }
                let may_clash =
                    |row: &&Document| peer.collected.may_clash(snapshot, table, row, &columns);
                if arriving.iter().any(may_clash) {
                    return Ok(false);
                }
                let departures = self.departures(table, &columns)?;
                require(&departures.others);
                for row in arriving {
                    let Some(key) = key_values(snapshot, table, row, &columns) else {
                        departures.by_key.values().for_each(|it| require(it));
                        break;
                    };
                    if let Some(deletes) = departures.by_key.get(&key) {
                        require(deletes);
                    }
                }
            }
            for referrer in schema.referrers(table) {
                let leaves = |(_, row): &(RowKey, Document)| {
                    !leavings(row, &referrer.parent_columns, peer).is_empty()
                };
                if rows.iter().any(leaves) {
                    if peer.collected.tables.contains_key(&referrer.child) {
                        return Ok(false);
                    }
                    let departures = self.departures(referrer.child, &referrer.child_columns)?;
                    require(&departures.others);
                    departures.by_key.values().for_each(|it| require(it));
                }
            }
        }
        Ok(true)
    }

    fn departures(&mut self, table: TableId, columns: &[ColumnId]) -> Result<&Departures> {
        Ok(match self.known.entry((table, columns.to_vec())) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(find(self.snapshot, self.peer, table, columns)?),
        })
    }
}

fn find(
    snapshot: &Snapshot,
    peer: &PeerView<'_>,
    table: TableId,
    columns: &[ColumnId],
) -> Result<Departures> {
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
    keys.sort_unstable();
    keys.dedup();

    let keeps_values = snapshot.schema().key_columns(table) == columns;
    let mut departures = Departures::default();
    for row in snapshot.documents(&keys)? {
        let row = row?;
        let places = leavings(&row, columns, peer);
        if places.is_empty() {
            continue;
        }
        let inserted = row.cell(ColumnId::LOCATION).map(|root| root.version);
        let is_unchanged = |column: &ColumnId| row.cell(*column).map(|it| it.version) == inserted;
        if keeps_values
            && columns.iter().all(is_unchanged)
            && let Some(key) = key_values(snapshot, table, &row, columns)
        {
            let deletes = departures.by_key.entry(key);
            deletes.or_default().extend(places);
        } else {
            departures.others.extend(places);
        }
    }
    Ok(departures)
}

fn is_lacking(cell: &Cell, peer: &PeerView<'_>) -> bool {
    peer.lacks(cell.scope, cell.place)
}

/// Whether the peer has yet to get the row, or its values of `columns`.
fn is_new_in(row: &Document, columns: &[ColumnId], peer: &PeerView<'_>) -> bool {
    let decides =
        |cell: &&Cell| cell.column == ColumnId::LOCATION || columns.contains(&cell.column);
    let mut cells = row.cells().iter().filter(decides);
    cells.any(|cell| is_lacking(cell, peer))
}

/// The places of the lacking writes that delete a row which the peer has, or change its `columns`.
fn leavings(row: &Document, columns: &[ColumnId], peer: &PeerView<'_>) -> Vec<Place> {
    let mut roots = row
        .cells()
        .iter()
        .filter(|it| it.column == ColumnId::LOCATION);
    if !roots.any(|root| !is_lacking(root, peer)) {
        return Vec::new();
    }
    let mut places = Vec::new();
    for cell in row.cells() {
        let decides = cell.column == ColumnId::DELETED || columns.contains(&cell.column);
        if decides && is_lacking(cell, peer) {
            places.push((cell.scope, cell.place));
        }
    }
    places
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
