//! Death records: what stays of a row that had moved, in a scope where it has been collected.
//!
//! Of a row that never moved nothing stays, since the lack of its root shows that it is deleted. A
//! move copies the root, so that does not work for a row that has moved:
//!
//! ```text
//! R is inserted in the global scope, moved to B, deleted and collected.
//! An old backup still has R in the global scope, and moves it to B once more.
//! A tablet of B gets a whole row. Nothing in it says that this is the R that it saw die.
//! ```
//!
//! So each fragment that is collected leaves its scope and the row's key, a few bytes on disk. The
//! record is in no fingerprint and has no item. It is read only when cells of a row that has moved
//! are merged, and it travels only with a [live set](crate::LiveSet), to nodes that may have missed
//! the delete. Whoever then has both the record and some of the row announces a *stand-in* for the
//! delete. That makes a tombstone again, which is collected like any other.
//!
//! A record has no signature, so it must say no more than any member of its scope could bring about
//! by deleting the row. That holds where [the row's id is proof](needs_no_link) that it has lived
//! there. A fragment that takes a signed move to prove is never collected. It only loses its values.
//!
//! ```text
//! x | scope | table | row        -
//! ```
//!
//! One record of a table is of no row, and says that [its rows may have been copied](copied_rows).

use siding_crdt::bytes::{Reader, put_varint};
use siding_crdt::provenance::needs_no_link;
use siding_crdt::{
    Cell, CellValue, ColumnId, Document, Dot, Location, RowId, RowKey, ScopeId, ScopeSet, TableId,
    Version,
};
use siding_disk::Result;
use smallvec::SmallVec;

use crate::keys;
use crate::read::snapshot::{Snapshot, row_key};

/// The most bytes that a key shares with the one before it in a list. It bounds the memory that a
/// peer's list takes to four times its bytes.
const SHARED_BYTES_MAX: usize = RowKey::LEN - 4;

/// One node's death records in one scope: the rows' keys, in order.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct DeathRecords(Vec<[u8; RowKey::LEN]>);

impl DeathRecords {
    pub(crate) fn read(snapshot: &Snapshot, scope: ScopeId) -> Result<Self> {
        let stored = snapshot.scan_prefix(&keys::death_records(scope), 0);
        let rows = stored.decoded(|key, _| Ok(row_key(key)?.to_bytes()));
        Ok(Self(rows.collect::<Result<_>>()?))
    }

    pub(crate) fn of_sorted(rows: Vec<RowKey>) -> Self {
        Self(rows.into_iter().map(|key| key.to_bytes()).collect())
    }

    pub(crate) fn contains(&self, key: RowKey) -> bool {
        self.0.binary_search(&key.to_bytes()).is_ok()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = RowKey> {
        let key = |bytes: &[u8; _]| RowKey::from_bytes(bytes).expect("it has a key's length");
        self.0.iter().map(key)
    }

    pub(crate) fn retain(&mut self, is_kept: impl Fn(RowKey) -> bool) {
        self.0
            .retain(|bytes| RowKey::from_bytes(bytes).is_some_and(&is_kept));
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// ```text
    /// | count: varint | (bytes shared with the key before: 1 | the other bytes)* |
    /// ```
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.0.len() as u64);
        let mut last = [0; RowKey::LEN];
        for key in &self.0 {
            let pairs = last.iter().zip(key).take(SHARED_BYTES_MAX);
            let shared = pairs.take_while(|(before, now)| before == now).count();
            out.push(shared as u8);
            out.extend_from_slice(&key[shared..]);
            last = *key;
        }
    }

    /// Fails if any row is not one that the members of `scope` could have deleted.
    pub(crate) fn decode(reader: &mut Reader<'_>, scope: ScopeId) -> Option<Self> {
        let (mut rows, mut last) = (Vec::new(), [0; RowKey::LEN]);
        for _ in 0..reader.varint()? {
            let shared = usize::from(reader.array::<1>()?[0]);
            if shared > SHARED_BYTES_MAX {
                return None;
            }
            let mut bytes = last;
            bytes[shared..].copy_from_slice(reader.take(RowKey::LEN - shared)?);
            let key = RowKey::from_bytes(&bytes)?;
            if bytes <= last || key.table < TableId::FIRST_USER || !needs_no_link(key, scope) {
                return None;
            }
            rows.push(bytes);
            last = bytes;
        }
        Some(Self(rows))
    }
}

impl Snapshot {
    /// Whether the row had moved, was deleted, and has been collected in `scope`.
    pub fn has_death_record(&self, scope: ScopeId, key: RowKey) -> Result<bool> {
        let record = self.read(&keys::death_record(scope, key), |_| ())?;
        Ok(record.is_some())
    }
}

/// The key of the record that `table` has lost rows in `scope` which may live on in copies, as when it
/// was emptied and filled again. It outlasts their own [marks](ColumnId::YIELDED). No row has this id.
pub(crate) fn copied_rows(table: TableId, scope: ScopeId) -> RowKey {
    RowKey::new(table, RowId(0).born_in(scope))
}

/// A stand-in for the delete of a row, in `scope`. `seen` has digests of writes that the delete saw.
fn stand_in(scope: ScopeId, seen: CellValue) -> Cell {
    Cell {
        scope,
        column: ColumnId::DELETED,
        version: Version::STAND_IN,
        place: Dot::PENDING,
        erased: false,
        value: seen,
        seal: None,
        edit: None,
    }
}

/// Gives a dead row a stand-in for its delete if it has none, and tells whether it did.
pub(crate) fn ensure_deleted(document: &mut Document) -> bool {
    let Some(scope) = document.cells().first().map(|cell| cell.scope) else {
        return false;
    };
    if document.cell(ColumnId::DELETED).is_some() {
        return false;
    }
    let seen = seen_by_any_delete(document);
    document.join_cell(stand_in(scope, seen))
}

/// Every delete has seen the insert. Of the other writes, nothing is known.
fn seen_by_any_delete(document: &Document) -> CellValue {
    let insert = document.cell(ColumnId::LOCATION).map(|root| root.version);
    insert.map_or(CellValue::new(), |it| it.digest()[..].into())
}

/// What to announce in `scope` of a dead row that was `gone` from there, so that what is left of it
/// stays deleted, and only its late writes are listed, with its key.
pub(crate) fn last_words(gone: &Document, scope: ScopeId, key_columns: &[ColumnId]) -> Document {
    let mut cells = vec![stand_in(scope, gone.digests())];
    for cell in gone.columns() {
        cells.push(cell.erasure(scope, key_columns));
    }
    cells.extend(gone.rivals().iter().map(|cell| cell.erasure(scope, &[])));
    Document::from_cells(cells)
}

/// The scope where the row's writes belong, if it has any to list and nothing lets them go there.
/// Giving a table scopes signs no move, so the row's fragment was the only proof of its new scope.
pub(crate) fn lost_home(document: &Document) -> Option<ScopeId> {
    let home = document.scope().filter(|home| !document.may_enter(*home))?;
    let has_writes = document.columns().any(|cell| !cell.erased) || document.has_beaten_changes();
    has_writes.then_some(home)
}

/// Lets a dead row's late writes into a scope that has a record of it.
pub(crate) fn reopen(document: &mut Document, home: ScopeId) -> bool {
    let seen = seen_by_any_delete(document);
    document.join_cell(stand_in(home, seen))
}

/// Keeps a row that has just been merged dead, if this node has a record of it. `holdings` are the
/// node's scopes once the merge is applied.
pub(crate) fn keep_dead(
    snapshot: &Snapshot,
    holdings: &ScopeSet,
    key: RowKey,
    document: &mut Document,
) -> Result<()> {
    if key.table < TableId::FIRST_USER || !document.has_moved() {
        return Ok(());
    }
    if let Some(home) = lost_home(document)
        && holdings.contains(home)
        && snapshot.has_death_record(home, key)?
    {
        reopen(document, home);
    }
    if document.cell(ColumnId::DELETED).is_some() {
        return Ok(());
    }
    for scope in scopes_to_ask(snapshot, holdings, key, document)? {
        if needs_no_link(key, scope) && snapshot.has_death_record(scope, key)? {
            ensure_deleted(document);
            break;
        }
    }
    Ok(())
}

/// The scopes where this node would have a record of the row. A tablet may have had it in any. A
/// depot has too many to ask, and has had it where it was born, unless 0.1.0 has forgotten that.
fn scopes_to_ask(
    snapshot: &Snapshot,
    holdings: &ScopeSet,
    key: RowKey,
    document: &Document,
) -> Result<SmallVec<[ScopeId; 4]>> {
    let mut scopes = SmallVec::from_slice(&[ScopeId::GLOBAL]);
    match holdings {
        ScopeSet::Only(held) => scopes.extend(held.iter().copied()),
        ScopeSet::Everything if may_have_left_its_records(key, document) => {
            scopes.extend(snapshot.scopes()?);
        }
        ScopeSet::Everything => {
            let root = document.value(ColumnId::LOCATION);
            scopes.extend(root.and_then(Location::decode).map(|birth| birth.scope));
            scopes.extend(document.scope());
            scopes.extend(document.fragments().map(|cells| cells[0].scope));
        }
    }
    scopes.sort_unstable();
    scopes.dedup();
    Ok(scopes)
}

/// Whether the row's root may have been [forgotten](crate::moves::forwarding::forgotten_root), and it has moved since.
/// That took its links too. Only a row that was born in the global scope is collected in any other.
fn may_have_left_its_records(key: RowKey, document: &Document) -> bool {
    key.row.is_of_format_2()
        && key.row.is_born_in(ScopeId::GLOBAL)
        && document
            .cell_in(ScopeId::GLOBAL, ColumnId::LOCATION)
            .is_none()
        && document.cells().iter().any(|cell| cell.column.is_link())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use siding_crdt::RowId;

    const SCOPE: ScopeId = ScopeId(7);

    fn sent(rows: impl Iterator<Item = (u32, RowId)>) -> (DeathRecords, Vec<u8>) {
        let rows = rows.map(|(table, row)| RowKey::new(TableId(table), row).to_bytes());
        let mut records = DeathRecords(rows.collect());
        records.0.sort_unstable();
        records.0.dedup();
        let mut bytes = Vec::new();
        records.encode(&mut bytes);
        (records, bytes)
    }

    proptest! {
        #[test]
        fn a_list_survives_its_encoding(
            rows in prop::collection::vec((64..66u32, prop_oneof![0..9u128, any::<u128>()]), 0..9),
        ) {
            let born = |(table, row)| (table, RowId(row).born_in(SCOPE));
            let (records, bytes) = sent(rows.into_iter().map(born));
            prop_assert!(records.bytes() <= 4 * bytes.len());
            prop_assert_eq!(DeathRecords::decode(&mut Reader(&bytes), SCOPE), Some(records));
        }
    }

    #[test]
    fn a_list_may_name_neither_another_scopes_row_nor_a_system_tables() {
        for row in [(64, RowId(1).born_in(ScopeId(8))), (8, RowId(1))] {
            let (_, bytes) = sent([row].into_iter());
            assert_eq!(DeathRecords::decode(&mut Reader(&bytes), SCOPE), None);
        }
    }
}
