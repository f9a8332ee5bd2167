//! What a depot remembers of a row that was updated, deleted and collected: the erased forms of its updates.
//!
//! How a late write is listed depends on the writes that the delete saw. It may be one of them under another dot, or have
//! lost to one. So a depot announces again what the tombstone would have said of it, and the merge rule does the rest.
//!
//! It also remembers which rows a client deleted. Any other may live on in a copy, so a late delete of it is listed.
//!
//! Any other node keeps a record only of a row that [may have edits elsewhere](may_end_edits_elsewhere). If all holders of
//! that other scope are restored to before the delete, it is the last witness of what the delete saw.
//!
//! ```text
//! v | period | scope | table | row               a document with those cells
//! v | period | scope | 0: 4 | table | row        the last of a run of such rows, and the first: 16
//! ```
//!
//! A record is in no fingerprint. It is in backups (`own_records.rs`), and expires so that a table with steady deletes reaches a steady size.
//! Without it a late write is listed as unseen, which is the safe side.

use siding_crdt::document::find;
use siding_crdt::rootless::AnnouncedKey;
use siding_crdt::{
    Cell, ColumnId, Document, Dot, RowId, RowKey, ScopeId, ScopeSet, TableId, Version,
};
use siding_disk::Result;

use crate::gc::deaths::{copied_rows, reopen};
use crate::gc::settled;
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

/// The scope in the key of a record or of a run.
pub(crate) fn scope_of(key: &[u8]) -> Option<ScopeId> {
    let after_period = key.get(1 + size_of::<u32>()..)?;
    Some(ScopeId(u64::from_be_bytes(*after_period.first_chunk()?)))
}

/// Whether the node keeps a record of every row that it collects.
pub(crate) fn keeps_all(snapshot: &Snapshot) -> bool {
    *snapshot.holdings() == ScopeSet::Everything
}

/// Whether a `tombstone` may be what ends, in `scope`, an edit that was written in another. A mark does not say where its edit was.
pub(crate) fn may_end_edits_elsewhere(scope: ScopeId, key: RowKey, tombstone: &Document) -> bool {
    let may_be_foreign = |cell: &Cell| {
        cell.edit.is_some() && (cell.is_mark() || !cell.was_edited_in(key.row, scope))
    };
    tombstone.has_moved() && tombstone.all_cells_in(scope).any(may_be_foreign)
}

/// The period in which new records go, once there have been any.
pub(crate) fn period(snapshot: &Snapshot) -> Result<Option<u32>> {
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

fn run_key(period: u32, scope: ScopeId, last: RowKey) -> [u8; 37] {
    let parts: [&[u8]; 4] = [
        &period.to_be_bytes(),
        &scope.0.to_be_bytes(),
        &[0; 4],
        &last.to_bytes(),
    ];
    keys::join(keys::LAST_WRITES, &parts)
}

/// Whether a client has deleted the row, and no copy of its table has taken it.
pub(crate) fn is_plainly_deleted(tombstone: &Document) -> bool {
    let delete = tombstone.cell(ColumnId::DELETED);
    delete.is_some_and(|it| it.version > Version::YIELDING)
        && tombstone.cell(ColumnId::YIELDED).is_none()
}

/// Keeps the ids of `rows`, which were [plainly deleted](is_plainly_deleted) and are being collected in `scope`.
pub(crate) fn record_deletes(period: u32, scope: ScopeId, rows: &[RowKey], sink: &mut impl Sink) {
    let are_neighbours = |one: &RowKey, next: &RowKey| {
        one.table == next.table && one.row.0.checked_add(RowId::STEP) == Some(next.row.0)
    };
    for run in rows.chunk_by(are_neighbours) {
        sink.put(
            &run_key(period, scope, run[run.len() - 1]),
            &run[0].row.0.to_be_bytes(),
        );
    }
}

fn was_plainly_deleted(snapshot: &Snapshot, scope: ScopeId, key: RowKey) -> Result<bool> {
    let Some(last) = period(snapshot)?.filter(|_| keeps_all(snapshot)) else {
        return Ok(false);
    };
    let end = RowKey::new(key.table, RowId(u128::MAX));
    for period in last.saturating_sub(PERIODS_KEPT)..=last {
        let runs =
            snapshot.scan_between(&run_key(period, scope, key), &run_key(period, scope, end));
        let mut firsts =
            runs.decoded(|_, first| Ok(first.first_chunk().copied().map(u128::from_be_bytes)));
        if firsts
            .next()
            .transpose()?
            .flatten()
            .is_some_and(|first| first <= key.row.0)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Snapshot {
    /// For a row that has been collected in `scope`: whether it may have been deleted for a copy of its table.
    pub fn may_live_on_in_copy(&self, scope: ScopeId, key: RowKey) -> Result<bool> {
        Ok(self.has_death_record(scope, copied_rows(key.table, scope))?
            && !was_plainly_deleted(self, scope, key)?)
    }
}

/// Takes back the mark that lists a late delete of a collected row, if no copy has that row. A node with no record
/// knows only that some of the table's rows were copied.
pub(crate) fn judge_late_delete(
    snapshot: &Snapshot,
    key: RowKey,
    stored: &Document,
    change: &mut Document,
) -> Result<()> {
    let Some(mark) = change
        .cell(ColumnId::YIELDED)
        .filter(|it| !it.value.is_empty())
    else {
        return Ok(());
    };
    // A copier's own mark comes with a delete that yields.
    let deletes = [stored, change].map(|row| row.cell(ColumnId::DELETED));
    let is_late = deletes
        .iter()
        .flatten()
        .any(|it| it.version > Version::YIELDING);
    if is_late
        && stored.cell_in(mark.scope, ColumnId::LOCATION).is_none()
        && was_plainly_deleted(snapshot, mark.scope, key)?
    {
        change.join_cell(Cell {
            version: Version::YIELDING.converted(),
            place: Dot::PENDING,
            value: Default::default(),
            ..mark.clone()
        });
    }
    Ok(())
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
    let mut ended = Vec::new();
    for write in change.proven_cells().filter(is_write) {
        if settled::was_ended(snapshot, stored, write)? {
            ended.push(write.erasure(write.scope, &snapshot.schema().key_columns(key.table)));
        }
    }
    for erasure in ended {
        change.join_cell(erasure);
    }
    if !keeps_all(snapshot) {
        return answer_stand_in(snapshot, key, stored, change);
    }
    let mut late = Vec::from_iter(change.proven_cells().filter(is_write));
    // A late node announces the key again on purpose, for its writes to be listed with. That is at a place of its own.
    let key_columns = snapshot.schema().key_columns(key.table);
    let announced = AnnouncedKey::of(&[stored, change], || key_columns.clone());
    let is_original = |cell: &Cell| cell.edit.is_some() && cell.place.writer == cell.version.author;
    late.retain(|cell| !announced.may_include(cell) || is_original(cell));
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

/// A peer that announces a stand-in for a row's delete has missed the real one. This adds to its `change` what that had ended.
fn answer_stand_in(
    snapshot: &Snapshot,
    key: RowKey,
    stored: &Document,
    change: &mut Document,
) -> Result<()> {
    if !change.has_stand_in() {
        return Ok(());
    }
    let ScopeSet::Only(shown) = snapshot.shown_scopes() else {
        return Ok(());
    };
    for scope in shown {
        // With a fragment there, it has answered already.
        if stored.has_fragment(scope) || !snapshot.has_death_record(scope, key)? {
            continue;
        }
        let mut ends = read(snapshot, scope, key)?.into_all_cells();
        ends.retain(|cell| cell.edit.is_some() && !cell.is_stub());
        // The peer may not know that the row has been there.
        if !ends.is_empty() && change.cell_in(scope, ColumnId::DELETED).is_none() {
            reopen(change, scope);
        }
        for end in ends {
            if change.is_news_in(scope, &end) {
                change.join_cell(Cell {
                    place: Dot::PENDING,
                    ..end
                });
            }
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
