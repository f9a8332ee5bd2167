//! What a row's values become when one entry of the history is taken back.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_store::{
    BlobRef, Cell, CellValue, ColumnId, Document, HistoryEntry, HistoryValue, RowKey, Version,
};
use siding_values::{Numeric, Result, Value};

use super::shortfalls::Shortfall;
use crate::database::transaction::LockedRow;
use crate::derive::flaws::{self, Flaw};
use crate::schema::catalog::{Column, Table};
use crate::schema::large;
use crate::schema::late_defaults::FILLED_AT;
use crate::schema::layout::{Decoder, LazyRow, RowBuffers};
use crate::schema::row_version::{CellList, RowVersion, push_change};
use crate::schema::sums::{self, RecordedSum};
use crate::time::timestamp;

/// What becomes of one column.
pub(super) enum Reversal {
    /// The transaction did not change it, or it has changed since.
    Stays,
    Set(Value),
    /// A sum gets this total by an addition.
    Add(Value),
    Unknown(Shortfall),
}

/// Who has last written a column, or set it if it is a sum.
#[derive(Clone, Copy, PartialEq)]
enum Writer {
    Earlier,
    Itself,
    /// An undo, or the open transaction. Only the value can tell whether it has put the transaction's own back.
    Restorer,
    Later,
    /// One that has set a sum, perhaps without knowing of the transaction's addition.
    Concurrent,
}

/// A living row, and one transaction's entry for it.
pub(super) struct Comparison<'a> {
    pub row: &'a LockedRow,
    pub entry: &'a HistoryEntry,
    /// Whether the row has been deleted since, and put back.
    pub is_restored: bool,
    /// The columns that a later transaction has changed and that are still its, if an undo has hidden that.
    pub rewritten: &'a [usize],
    /// Whether the open transaction has undone another before.
    pub follows_own_undo: bool,
    pub undoers: &'a BTreeSet<Version>,
    /// The `quiet` cells in which the transaction replaced a value that this depot has never had.
    pub unknown: &'a BTreeSet<(RowKey, ColumnId)>,
}

impl Comparison<'_> {
    /// Whether the row is all as the entry's insert left it.
    pub fn is_as_inserted(&self) -> Result<bool> {
        let stored = self.row.version.seen()?;
        for &(_, position) in &self.row.table.layout.cells {
            let sum = self.row.table.columns[position].as_sum();
            let has_additions = sum.is_some_and(|sum| sum.read(&stored).is_some());
            if !self.is_as_left(position)? || (has_additions && !self.has_new_value(position)?) {
                return Ok(false);
            }
        }
        Ok(!has_listed_value(self.row)?)
    }

    /// For the entry of an update.
    pub fn reversal(&self, position: usize) -> Result<Reversal> {
        let (table, entry) = (&self.row.table, self.entry);
        let column = &table.columns[position];
        let is_changed =
            |cell| (entry.values.iter()).any(|it| it.column == cell && it.old != it.new);
        let cell = column.storage.cell;
        let is_old_unknown = entry.is_partial || self.unknown.contains(&(entry.key, cell));
        // It may have gone to an unknown value and back. Every entry repeats the key, written or not.
        let may_have_returned = is_old_unknown
            && entry.values.iter().any(|it| it.column == cell)
            && (!table.key_cells().contains(&cell) || self.writer(cell)? == Writer::Itself);
        if !is_changed(cell) && !may_have_returned {
            let mut former_cells = column.storage.history.cells(column.oid);
            return Ok(if former_cells.any(|(cell, _)| is_changed(cell)) {
                Reversal::Unknown(Shortfall::ChangedType)
            } else {
                Reversal::Stays
            });
        }
        if column.has_been_sum()
            && let Some(reversal) = self.reversal_of_sum(position)?
        {
            return Ok(reversal);
        }
        if !self.is_as_left(position)? || self.has_group_changed(position)? {
            return Ok(Reversal::Stays);
        } else if is_old_unknown {
            return Ok(Reversal::Unknown(Shortfall::NeverHere));
        }
        if late_cell(column, entry).is_some() {
            return Ok(Reversal::Unknown(Shortfall::ChangedType));
        }
        let old = old_values(table, entry)?.swap_remove(position);
        Ok(to_write(column, entry, old).map_or_else(Reversal::Unknown, Reversal::Set))
    }

    /// Takes the transaction's change off the total, so that later additions stay. `None` if a total is no number.
    fn reversal_of_sum(&self, position: usize) -> Result<Option<Reversal>> {
        let (row, entry) = (self.row, self.entry);
        let column = &row.table.columns[position];
        let change = change_of_sum(&row.table, entry, position)?;
        let Some((change, now)) = change.zip(sums::finite(&row.values[position])) else {
            return Ok(None);
        };
        let is_set_here = CellList::SET.has(&row.version, column.storage.cell)
            && column.as_sum().is_some_and(|it| !it.may_add(false));
        let setter = match is_set_here {
            true if self.follows_own_undo => Writer::Restorer,
            true => return Ok(Some(Reversal::Stays)),
            false => self.setter(column)?,
        };
        match setter {
            Writer::Concurrent => {
                return Ok(Some(Reversal::Unknown(Shortfall::ConcurrentSet)));
            }
            Writer::Later => return Ok(Some(Reversal::Stays)),
            Writer::Itself if entry.is_partial => {
                return Ok(Some(Reversal::Unknown(Shortfall::NeverHere)));
            }
            // Whether one of the later changes was a set is no longer known.
            Writer::Restorer if !self.has_new_value(position)? => {
                return Ok(Some(Reversal::Unknown(Shortfall::RestoredSum)));
            }
            _ => {}
        }
        let excess = excess(row, position)?;
        let total = now.add(&excess)?.subtract(&change)?;
        let total = sums::fit(total, &column.data_type)?;
        // A set is taken back by a set. After an overflow, an addition would be only the step from the type's limit.
        Ok(Some(if setter == Writer::Earlier && excess.is_zero() {
            Reversal::Add(total)
        } else {
            Reversal::Set(total)
        }))
    }

    /// The [`Self::writer`] of a sum. A set and an addition are in different cells, so their times need not be in order.
    fn setter(&self, column: &Column) -> Result<Writer> {
        let (stored, transaction) = (self.row.version.seen()?, self.entry.transaction);
        let by_clocks = self.writer(column.storage.cell)?;
        let set = stored.cell(column.storage.cell).filter(|it| it.is_change());
        let Some((sum, set)) = column
            .as_sum()
            .zip(set)
            .filter(|_| by_clocks != Writer::Itself)
        else {
            return Ok(by_clocks);
        };
        let was_set = stored.cell(sum.cells.tallies).is_none()
            || self
                .entry
                .values
                .iter()
                .any(|it| it.column == sum.cells.receipt);
        let is_replaced = was_set
            .then_some(true)
            .or_else(|| sum.set_has_seen(&stored, transaction));
        Ok(match is_replaced {
            Some(true) => self.later_writer(set.version),
            // Release 0.4.0 recorded only the total that a set saw, and additions that it missed can come to zero.
            None if set.version.author != transaction.author
                && !has_receipt(&stored, sum.cells.receipt, set)
                && self.later_writer(set.version) != Writer::Restorer
                && (by_clocks == Writer::Later
                    || !has_added_since(&stored, sum.cells.tallies, transaction, set)) =>
            {
                Writer::Concurrent
            }
            _ if by_clocks == Writer::Later
                && set.version.author != transaction.author
                && sum.has_unseen_additions(&stored) =>
            {
                Writer::Concurrent
            }
            // The addition counts on top of it.
            Some(false) if !self.is_restored => Writer::Earlier,
            _ => by_clocks,
        })
    }

    fn later_writer(&self, version: Version) -> Writer {
        let mut sources = version.sources().map(Version::transaction);
        if sources.any(|it| self.undoers.contains(&it)) {
            Writer::Restorer
        } else {
            Writer::Later
        }
    }

    /// Goes by what is stored.
    fn writer(&self, cell: ColumnId) -> Result<Writer> {
        let (stored, transaction) = (self.row.version.seen()?, self.entry.transaction);
        let Some(version) = stored.cell(cell).map(|it| it.version) else {
            return Ok(if self.is_restored {
                Writer::Restorer
            } else {
                Writer::Earlier
            });
        };
        let sources = || version.sources().map(Version::transaction);
        let insert = stored.cell(ColumnId::LOCATION).map(|it| it.version);
        Ok(if sources().any(|it| it == transaction) {
            Writer::Itself
        } else if !self.is_restored
            && (version.transaction() < transaction || Some(version) == insert)
        {
            Writer::Earlier
        } else {
            self.later_writer(version)
        })
    }

    /// Whether nobody has replaced the column's value since the transaction.
    fn is_as_left(&self, position: usize) -> Result<bool> {
        let cell = self.row.table.columns[position].storage.cell;
        let version = self.row.version.seen()?.cell(cell).map(|it| it.version);
        // An undo's time may be the earlier one, if a clock was wrong.
        let is_undoers = version.is_some_and(|it| self.undoers.contains(&it.transaction()));
        match self.writer(cell)? {
            _ if self.rewritten.contains(&position) => Ok(false),
            _ if self.row.version.change(cell).is_some() => self.has_new_value(position),
            Writer::Itself => Ok(true),
            writer if writer == Writer::Restorer || is_undoers => self.has_new_value(position),
            _ => Ok(version.is_none_or(|it| it.time == FILLED_AT)),
        }
    }

    /// Whether a column that is `together` with this one has been written since.
    fn has_group_changed(&self, position: usize) -> Result<bool> {
        let group = self.row.table.together();
        for &other in group.iter().filter(|_| group.contains(&position)) {
            let cell = self.row.table.columns[other].storage.cell;
            let is_own = self.row.version.change(cell).is_some();
            // The entry lacks it, or has it only as the key, if the group was made later.
            let has_changed = if self.entry.values.iter().any(|it| it.column == cell) {
                (is_own || self.writer(cell)? != Writer::Earlier) && !self.is_as_left(other)?
            } else {
                is_own
            };
            if has_changed {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_new_value(&self, position: usize) -> Result<bool> {
        let written = new_values(&self.row.table, self.entry)?;
        Ok(written[position].is_identical(&self.row.values[position]))
    }
}

fn has_receipt(row: &Document, receipt: ColumnId, set: &Cell) -> bool {
    let mut sources = set.version.sources().map(Version::transaction);
    (row.cell(receipt)).is_some_and(|receipt| sources.any(|it| it == receipt.version.transaction()))
}

/// Whether the run that made `addition` has added to the row in the knowledge of `set`.
fn has_added_since(row: &Document, tallies: ColumnId, addition: Version, set: &Cell) -> bool {
    let own = row
        .tallies(tallies)
        .into_iter()
        .filter(|it| it.version.author == addition.author);
    let mut known = own.filter_map(sums::before_latest_set);
    known.any(|(digest, _)| set.version.sources().any(|it| it.digest() == digest))
}

/// By how much an update has raised the sum at `position`. `None` if a total is no number.
pub(super) fn change_of_sum(
    table: &Arc<Table>,
    entry: &HistoryEntry,
    position: usize,
) -> Result<Option<Numeric>> {
    let column = &table.columns[position];
    let totals = [old_values(table, entry)?, new_values(table, entry)?];
    let [Some(old), Some(new)] = totals.map(|values| sums::finite(&values[position])) else {
        return Ok(None);
    };
    let recorded = (entry.values.iter()).find(|it| it.column == column.storage.cell);
    let exact = |shown: Numeric, bytes: Option<&CellValue>| {
        shown.add(&bytes.map_or(Numeric::ZERO, |it| RecordedSum::excess(it)))
    };
    let old = exact(old, recorded.and_then(|it| it.old.as_ref()))?;
    let new = exact(new, recorded.and_then(|it| it.new.as_ref()))?;
    new.subtract(&old).map(Some)
}

/// Whether the row had this cell before the entry.
pub(super) fn has_old(entry: &HistoryEntry, cell: ColumnId) -> bool {
    (entry.values.iter()).any(|it| it.column == cell && it.old.is_some())
}

/// The entry's old cell of `column`, if that was listed because a conversion loses a part of it.
pub(super) fn late_cell<'e>(column: &Column, entry: &'e HistoryEntry) -> Option<&'e [u8]> {
    let value = entry
        .values
        .iter()
        .find(|it| it.column == column.storage.cell)?;
    let time = timestamp(entry.transaction.time.micros);
    value
        .old
        .as_deref()
        .filter(|it| column.had_lost_part(it, time))
}

/// What puts `old` back, which is the value of `column` among the entry's [`old_values`], or else why nothing can.
pub(super) fn to_write(
    column: &Column,
    entry: &HistoryEntry,
    old: Value,
) -> std::result::Result<Value, Shortfall> {
    let bytes_of = |cell| {
        let value = entry.values.iter().find(|it| it.column == cell);
        value.and_then(|it| it.old.as_deref())
    };
    let mut cells = column.storage.history.cells(column.oid);
    let fits = match bytes_of(column.storage.cell) {
        Some(bytes) => {
            BlobRef::decode(bytes).is_some()
                || column.try_read(bytes).is_ok()
                || cut_since(entry, column, bytes).is_some()
        }
        None => cells.all(|(former, _)| bytes_of(former).is_none()),
    };
    if !fits {
        return Err(Shortfall::ChangedType);
    }
    match &old {
        Value::Large(large) if !large::is_local(large) => {
            large::awaited(column, large).ok_or(Shortfall::MissingBytes)
        }
        _ => Ok(old),
    }
}

/// A row with the entry's old values, as its table reads them now.
pub(super) fn old_values(table: &Arc<Table>, entry: &HistoryEntry) -> Result<Vec<Value>> {
    decode(table, entry, |value| value.old.as_ref())
}

fn new_values(table: &Arc<Table>, entry: &HistoryEntry) -> Result<Vec<Value>> {
    decode(table, entry, |value| value.new.as_ref())
}

/// The positions of the columns to which an update has given other values. A conversion gives none, and sums have their own rule.
pub(super) fn changed_by(table: &Arc<Table>, update: &HistoryEntry) -> Result<Vec<usize>> {
    let (old, new) = (old_values(table, update)?, new_values(table, update)?);
    let is_changed =
        |it: &usize| !table.columns[*it].has_been_sum() && !old[*it].is_identical(&new[*it]);
    Ok((0..old.len()).filter(is_changed).collect())
}

/// Whether the row has a late write that no column shows, and that its delete would erase.
fn has_listed_value(row: &LockedRow) -> Result<bool> {
    let (stored, mut buffers) = (row.version.seen()?, RowBuffers::default());
    let flaws = flaws::in_row(&mut LazyRow::new(&row.table, row.id, &stored, &mut buffers));
    Ok(flaws.into_iter().any(|it| matches!(it, Flaw::Retired(_))))
}

/// How far the true total of the sum at `position` is beyond the row's value.
fn excess(row: &LockedRow, position: usize) -> Result<Numeric> {
    let column = &row.table.columns[position];
    let is_replaced = CellList::SET.has(&row.version, column.storage.cell);
    match column.as_sum().filter(|_| !is_replaced) {
        Some(sum) => Ok(sum.excess(&row.version.seen()?)),
        None => Ok(Numeric::ZERO),
    }
}

/// What is left of one of the entry's texts, if a later migration would have cut it short had it still been in its row.
fn cut_since(entry: &HistoryEntry, column: &Column, bytes: &[u8]) -> Option<Value> {
    column.cut_as_asked(bytes, timestamp(entry.transaction.time.micros))
}

/// The row that has one side of an entry's values, and no other cells.
fn decode(
    table: &Arc<Table>,
    entry: &HistoryEntry,
    side: fn(&HistoryValue) -> Option<&CellValue>,
) -> Result<Vec<Value>> {
    let mut cells = Vec::new();
    for value in entry.values.iter().filter(|it| it.column.is_user()) {
        if let Some(bytes) = side(value) {
            let column = table
                .columns
                .iter()
                .find(|it| it.storage.cell == value.column);
            let cut = column.and_then(|it| {
                let Some(reference) =
                    BlobRef::decode(bytes).filter(|_| it.storage.history.has_cut())
                else {
                    return Some((it, cut_since(entry, it, bytes)?));
                };
                let owner = large::Owner::local(table, entry.key.row);
                let lazy = owner.lazy_value(reference, bytes, &it.data_type);
                let small = Column::as_if_small(&lazy, bytes).ok()?;
                Some((it, cut_since(entry, it, &small)?))
            });
            push_change(&mut cells, value.column, |out| match &cut {
                Some((column, cut)) => column.encode(cut, out),
                None => out.extend_from_slice(bytes),
            });
        }
    }
    let mut decoder = Decoder::all(table);
    decoder.make_lazy();
    decoder.row(entry.key.row, &RowVersion::default().changed(&mut cells))
}
