//! Death records: what stays of a row that had moved between scopes, once it has been collected.
//!
//! Of a row that never moved nothing stays, since the lack of its root shows that it is deleted. A
//! move copies the root, so that does not work for a row that has moved:
//!
//! ```text
//! R is inserted in A, moved to B, deleted and collected.
//! An old backup that holds A and B still has R in A, and moves it to B once more.
//! A tablet that holds only B gets a whole row. Nothing in it says that this is the R that it saw die.
//! ```
//!
//! So each fragment that is collected leaves its scope and the row's key, a few bytes on disk. The
//! record is in no fingerprint and has no item. It is read only when cells of that row turn up, and
//! it travels only with a [live set](crate::LiveSet), to nodes that may have missed the delete.
//! Whoever then has both the record and some of the row announces a *stand-in* for the delete.
//! That makes a tombstone again, which is collected like any other.
//!
//! A stolen tablet could send records for rows that are handed to its scope only later. So a
//! record is *certain* only if this node collected the row itself, if a depot is certain of it, or
//! if the row was born in the record's scope. Any other deletes only a row that its sender has had
//! in that scope. If the row turns up later, the record is *hearsay*, and hides it until a node that
//! has the real root denies that (`crdt/rootless.rs`).
//!
//! ```text
//! x | scope | table | row        1 if it is certain, else 0
//! ```

use smallvec::SmallVec;

use crate::bytes::{Reader, put_varint};
use crate::crdt::provenance::Mover;
use crate::crdt::rootless::hearsay;
use crate::read::snapshot::row_key;
use crate::rocks::keys::{self, Sink};
use crate::{
    Cell, CellValue, ColumnId, Document, Dot, Location, Result, RowKey, ScopeId, ScopeSet,
    Snapshot, TableId, Version,
};

/// The most bytes that a key shares with the one before it in a list. It bounds the memory that a
/// peer's list takes to four times its bytes.
const SHARED_BYTES_MAX: usize = RowKey::LEN - 4;
const IS_CERTAIN: u8 = 0x80;

/// One node's death records in one scope.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct DeathRecords {
    /// The rows' keys in order, each with whether that node is certain.
    rows: Vec<([u8; RowKey::LEN], bool)>,
}

impl DeathRecords {
    pub(crate) fn read(snapshot: &Snapshot, scope: ScopeId) -> Result<Self> {
        let stored = snapshot.scan_prefix(&keys::death_records(scope), 0);
        let rows = stored.decoded(|key, value| Ok((row_key(key)?.to_bytes(), value == [1])));
        Ok(Self {
            rows: rows.collect::<Result<_>>()?,
        })
    }

    /// Whether the node is certain that the row is dead, if it has a record of it.
    pub(crate) fn find(&self, key: RowKey) -> Option<bool> {
        let key = key.to_bytes();
        let index = self.rows.binary_search_by_key(&key, |(key, _)| *key).ok()?;
        Some(self.rows[index].1)
    }

    /// Each row, with whether the node is certain.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (RowKey, bool)> {
        self.rows.iter().map(|(bytes, is_certain)| {
            let key = RowKey::from_bytes(bytes).expect("it has a key's length");
            (key, *is_certain)
        })
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&self.rows[..])
    }

    /// ```text
    /// | count: varint | (is certain: 1 bit | bytes shared with the key before: 7 bits | the other bytes)* |
    /// ```
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.rows.len() as u64);
        let mut last = [0; RowKey::LEN];
        for (key, is_certain) in &self.rows {
            let pairs = last.iter().zip(key).take(SHARED_BYTES_MAX);
            let shared = pairs.take_while(|(before, now)| before == now).count();
            out.push(shared as u8 | if *is_certain { IS_CERTAIN } else { 0 });
            out.extend_from_slice(&key[shared..]);
            last = *key;
        }
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Option<Self> {
        let (mut rows, mut last) = (Vec::new(), [0; RowKey::LEN]);
        for _ in 0..reader.varint()? {
            let [flags] = reader.array()?;
            let shared = usize::from(flags & !IS_CERTAIN);
            if shared > SHARED_BYTES_MAX {
                return None;
            }
            let mut key = last;
            key[shared..].copy_from_slice(reader.take(RowKey::LEN - shared)?);
            if key <= last || RowKey::from_bytes(&key)?.table < TableId::FIRST_USER {
                return None;
            }
            rows.push((key, flags & IS_CERTAIN != 0));
            last = key;
        }
        Some(Self { rows })
    }
}

pub(crate) fn write_record(sink: &mut impl Sink, scope: ScopeId, key: RowKey, is_certain: bool) {
    sink.put(&keys::death_record(scope, key), &[u8::from(is_certain)]);
}

impl Snapshot {
    /// Whether this node is certain that the row is dead, if it has a record of it in `scope`.
    pub fn death_record(&self, scope: ScopeId, key: RowKey) -> Result<Option<bool>> {
        self.read(&keys::death_record(scope, key), |value| value == [1])
    }

    fn is_certainly_dead(&self, scope: ScopeId, key: RowKey) -> Result<bool> {
        Ok(self.death_record(scope, key)? == Some(true))
    }
}

/// A stand-in for the delete of a row, in `scope`. `seen` has writes that the delete saw.
pub(crate) fn stand_in(scope: ScopeId, seen: &Document) -> Cell {
    Cell {
        scope,
        column: ColumnId::DELETED,
        version: Version::STAND_IN,
        place: Dot::PENDING,
        erased: false,
        value: seen.digests(),
        seal: None,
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
    // Every delete has seen the insert. Of the other writes, nothing is known.
    let insert = document.cell(ColumnId::LOCATION).map(|root| root.version);
    let value = insert.map_or(CellValue::new(), |it| it.digest()[..].into());
    document.join_cell(Cell {
        value,
        ..stand_in(scope, Document::EMPTY)
    })
}

/// What to announce in `scope` of a dead row that was `gone` from there, so that what is left of it
/// stays deleted, and only its late writes are listed, with its key.
pub(crate) fn last_words(gone: &Document, scope: ScopeId, key_columns: &[ColumnId]) -> Document {
    let mut cells = vec![stand_in(scope, gone)];
    for cell in gone.columns() {
        cells.push(cell.erasure(scope, key_columns));
    }
    if let Some(link) = gone.proof_of(scope) {
        cells.push(link.to_cell(scope));
    }
    Document::from_cells(cells)
}

/// Keeps a row that has just been merged dead, if this node has a record of it. Tells whether that
/// took any new cells. The row's fragments have been [reviewed](Document::review_fragments).
pub(crate) fn keep_dead(
    snapshot: &Snapshot,
    mover: Mover<'_>,
    key: RowKey,
    document: &mut Document,
) -> Result<bool> {
    if key.table < TableId::FIRST_USER || !(document.has_moved() || document.has_unproven_cells()) {
        return Ok(false);
    }
    // The proof of a late write's scope went with the row. Without another, it would not be listed.
    let mut has_changed = false;
    if *mover.holdings == ScopeSet::Everything {
        let mut scopes = document.unproven_scopes();
        scopes.extend(document.scope().filter(|home| !document.may_enter(*home)));
        for scope in scopes {
            if snapshot.is_certainly_dead(scope, key)? {
                has_changed |= document.join_cell(mover.link(key, document, scope));
                document.review_fragments(key);
            }
        }
    }
    if document.is_empty() || document.cell(ColumnId::DELETED).is_some() {
        return Ok(has_changed);
    }
    let mut has_hearsay = false;
    for scope in scopes_to_ask(document, mover.holdings) {
        match snapshot.death_record(scope, key)? {
            Some(true) => return Ok(ensure_deleted(document) | has_changed),
            Some(false) => has_hearsay = true,
            None => {}
        }
    }
    // Where the real root is, nothing less than certainty outweighs it.
    if has_hearsay
        && let Some(root) = document.cell(ColumnId::LOCATION)
        && Location::decode(&root.value).is_some_and(|birth| !document.has_fragment(birth.scope))
    {
        has_changed |= document.join_cell(hearsay(root.scope, root.version));
    }
    Ok(has_changed)
}

/// Whether the unproven cells of `stored` are late writes to a dead row, whose proof was collected.
/// They must then not be discarded as premature when `change` proves their scope once more.
pub(crate) fn has_late_writes(
    snapshot: &Snapshot,
    key: RowKey,
    stored: &Document,
    change: &Document,
) -> Result<bool> {
    if !stored.has_unproven_cells() {
        return Ok(false);
    }
    if stored.cell(ColumnId::DELETED).is_some() || change.cell(ColumnId::DELETED).is_some() {
        return Ok(true);
    }
    for scope in stored.unproven_scopes() {
        if snapshot.is_certainly_dead(scope, key)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The scopes where this node would have a record of the row. A tablet may have had it in any. A
/// depot has too many to ask, and has had it where it was born.
fn scopes_to_ask(document: &Document, holdings: &ScopeSet) -> SmallVec<[ScopeId; 4]> {
    let mut scopes = SmallVec::from_slice(&[ScopeId::GLOBAL]);
    match holdings {
        ScopeSet::Only(held) => scopes.extend(held.iter().copied()),
        ScopeSet::Everything => {
            let root = document.value(ColumnId::LOCATION);
            scopes.extend(root.and_then(Location::decode).map(|birth| birth.scope));
            scopes.extend(document.scope());
            scopes.extend(document.fragments().map(|cells| cells[0].scope));
        }
    }
    scopes.sort_unstable();
    scopes.dedup();
    scopes
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::RowId;

    proptest! {
        #[test]
        fn a_list_survives_its_encoding(
            rows in prop::collection::btree_map((64..66u32, prop_oneof![0..9u128, any::<u128>()]), any::<bool>(), 0..9),
        ) {
            let key = |(table, row)| RowKey::new(TableId(table), RowId(row)).to_bytes();
            let rows = rows.into_iter().map(|(row, is_certain)| (key(row), is_certain));
            let records = DeathRecords { rows: rows.collect() };
            let mut bytes = Vec::new();
            records.encode(&mut bytes);
            prop_assert!(records.bytes() <= 5 * bytes.len());
            prop_assert_eq!(DeathRecords::decode(&mut Reader(&bytes)), Some(records));
        }
    }
}
