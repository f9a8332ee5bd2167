//! What a depot remembers of a row that was updated, deleted and collected: the erased forms of its updates.
//!
//! How a late write is listed depends on the writes that the delete saw. It may be one of them under another dot, or have
//! lost to one. So a depot announces again what the tombstone would have said of it, and the merge rule does the rest.
//!
//! ```text
//! v | period | scope | table | row      a document with those cells
//! ```
//!
//! A record is in no fingerprint and no backup, and expires so that a table with steady deletes reaches a steady size.
//! Without it a late write is listed as unseen, which is the safe side.

use siding_crdt::document::find;
use siding_crdt::{Cell, ColumnId, Document, Dot, RowKey, ScopeId, ScopeSet, TableId};
use siding_disk::Result;

use crate::keys::{self, Sink};
use crate::read::snapshot::Snapshot;

pub(crate) const PERIOD_MICROS: u64 = 32 * 24 * 3600 * 1_000_000;
/// A record outlives its own period by this many, which is over a year.
pub(crate) const PERIODS_KEPT: u32 = 12;
/// The erasure of a key keeps its value. A longer one than this may refer to a blob, which no record keeps alive.
const KEY_BYTES_MAX: usize = 32;

/// The local key with the period in which this node last collected.
pub(crate) const PERIOD: &[u8] = b"store/period of collection";

fn record_key(period: u32, scope: ScopeId, key: RowKey) -> [u8; 33] {
    let parts: [&[u8]; 3] = [
        &period.to_be_bytes(),
        &scope.0.to_be_bytes(),
        &key.to_bytes(),
    ];
    keys::join(keys::LAST_WRITES, &parts)
}

/// The period in which new records go, if this node keeps any.
pub(crate) fn period(snapshot: &Snapshot) -> Result<Option<u32>> {
    if *snapshot.holdings() != ScopeSet::Everything {
        return Ok(None);
    }
    let stored = snapshot.local(PERIOD)?;
    Ok(stored.and_then(|bytes| Some(u32::from_be_bytes(*bytes.first_chunk()?))))
}

/// Keeps the updates of a `tombstone` that is being collected in `scope`.
pub(crate) fn record(
    period: u32,
    (scope, key): (ScopeId, RowKey),
    tombstone: &Document,
    sink: &mut impl Sink,
) {
    let insert = find(tombstone.fragment(scope), ColumnId::LOCATION).map(|root| root.version);
    let is_update = |cell: &&Cell| cell.column.is_user() && Some(cell.version) != insert;
    let updates = tombstone.all_cells_in(scope).filter(is_update);
    let updates = updates.filter(|cell| cell.value.len() <= KEY_BYTES_MAX);
    let updates = Document::from_cells(updates.cloned().collect());
    if !updates.is_empty() {
        let mut bytes = Vec::new();
        updates.encode(&mut bytes);
        sink.put(&record_key(period, scope, key), &bytes);
    }
}

/// Adds to `change`, if its row has been collected here, the erasures that beat or end its writes.
pub(crate) fn judge_late_writes(
    snapshot: &Snapshot,
    key: RowKey,
    stored: &Document,
    change: &mut Document,
) -> Result<()> {
    if stored.has_root() || change.has_root() || key.table < TableId::FIRST_USER {
        return Ok(());
    }
    let is_write = |cell: &&Cell| cell.column.is_user() && !cell.erased && cell.may_win();
    let mut late = Vec::from_iter(change.proven_cells().filter(is_write));
    // A late node announces the key again on purpose, for its writes to be listed with.
    let has_word = |row: &Document| row.cell(ColumnId::ROOTLESS).is_some();
    let key_columns = snapshot.schema().key_columns(key.table);
    if has_word(stored) || has_word(change) {
        late.retain(|cell| !key_columns.contains(&cell.column));
    }
    let mut erasures = Vec::new();
    for late in late.chunk_by(|one, next| one.scope == next.scope) {
        let seen = read(snapshot, late[0].scope, key)?;
        for write in late {
            let is_end = |it: &Cell| {
                let is_source = || write.version.sources().any(|source| source == it.version);
                it.column == write.column && (it.ends(write) || (it.may_win() && is_source()))
            };
            if seen.all_cells().any(is_end) {
                erasures.push(write.erasure(write.scope, &key_columns));
            }
            let winner = seen.cell(write.column);
            if let Some(winner) = winner.filter(|it| it.version > write.version) {
                erasures.push(Cell {
                    place: Dot::PENDING,
                    ..winner.clone()
                });
            }
        }
    }
    for erasure in erasures {
        // Another depot may have said the same.
        if stored.is_news_in(erasure.scope, &erasure) && change.is_news_in(erasure.scope, &erasure)
        {
            change.join_cell(erasure);
        }
    }
    Ok(())
}

/// A row that has moved can be collected more than once in a scope, so this joins all periods.
fn read(snapshot: &Snapshot, scope: ScopeId, key: RowKey) -> Result<Document> {
    let mut seen = Document::default();
    if let Some(last) = period(snapshot)? {
        for period in last.saturating_sub(PERIODS_KEPT)..=last {
            let record = snapshot.read(&record_key(period, scope, key), Document::decode)?;
            seen.join(record.transpose()?.unwrap_or_default());
        }
    }
    Ok(seen)
}
