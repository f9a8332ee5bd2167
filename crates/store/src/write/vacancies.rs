//! What a transaction's constraints found to be absent, and a peer may still have.
//!
//! A held transaction deletes key 1, and the tablet inserts key 1 again. The insert shares no row with
//! the delete, but a peer that showed it alone would have a duplicate that never existed. Deleting a
//! parent relies on its children being gone in the same way. So such a transaction is not sent ahead
//! of the deletes and updates that may have made the vacancy.
//!
//! The values that those replaced are gone from this node, except for a deleted row's key. Where they
//! cannot be compared, every delete in the table counts, and every update of the columns in question.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::write::outbox::PeerView;
use crate::{Cell, ColumnId, Document, Dot, Result, RowKey, ScopeId, Snapshot, TableId};

type Place = (ScopeId, Dot);
type KeyValues = Vec<Vec<u8>>;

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
    pub(super) fn add_relied_on(
        &mut self,
        rows: &[(RowKey, Document)],
        places: &mut BTreeMap<Place, bool>,
    ) -> Result<()> {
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
                    let departures = self.departures(referrer.child, &referrer.child_columns)?;
                    require(&departures.others);
                    departures.by_key.values().for_each(|it| require(it));
                }
            }
        }
        Ok(())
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
