//! Which rows are *set aside*: those that share a table's chosen key with one that was inserted earlier.
//!
//! Nothing is stored for that, so a merge pays nothing. A query looks each row's key up in the index.

use std::sync::Arc;

use foldhash::HashMap;
use siding_store::RowId;
use siding_values::{Result, Value};

use super::scan::Scan;
use super::snapshot::Snapshot;
use crate::schema::catalog::Table;
use crate::schema::keys::Membership;
use crate::schema::policies::seniority;

/// Finds the rows of one table that share the key.
pub(crate) struct Duplicates {
    snapshot: Snapshot,
    table: Arc<Table>,
    /// Of the key's index among the table's.
    place: usize,
    reader: Scan,
    probe: Scan,
    values: Vec<Value>,
    key: Vec<u8>,
    /// The visible row of each key that has been found to have several. Every tablet may have inserted one.
    firsts: HashMap<Vec<u8>, RowId>,
}

impl Duplicates {
    /// `None` unless the table sets duplicates aside.
    pub fn new(snapshot: &Snapshot, table: &Arc<Table>) -> Option<Self> {
        let place = table.set_aside_key()?;
        Some(Self {
            snapshot: snapshot.clone(),
            table: Arc::clone(table),
            place,
            reader: Scan::new(snapshot, table, &table.layout.indexes[place].inputs),
            probe: Scan::new(snapshot, table, &[]),
            values: table.empty_row(),
            key: Vec::new(),
            firsts: HashMap::default(),
        })
    }

    /// For a row that the snapshot has.
    pub fn is_set_aside(&mut self, row: RowId) -> Result<bool> {
        self.reader.read(row, &mut self.values)?;
        let index = &self.table.indexes[self.place];
        if index.key(&self.values, &mut self.key) != Membership::Exclusive {
            return Ok(false);
        } else if let Some(first) = self.firsts.get(&self.key) {
            return Ok(*first != row);
        }
        let rows = self.rows_with_key()?;
        if rows.len() < 2 {
            return Ok(false);
        }
        let mut first = (u64::MAX, row);
        for other in rows {
            first = first.min((self.inserted_at(other)?, other));
        }
        self.firsts.insert(self.key.clone(), first.1);
        Ok(first.1 != row)
    }

    /// The visible row for which this one is set aside, if it is.
    pub fn hider_of(&mut self, row: RowId) -> Result<Option<RowId>> {
        Ok(self.is_set_aside(row)?.then(|| self.firsts[&self.key]))
    }

    /// The rows that are set aside for this one.
    pub fn hidden_by(&mut self, row: RowId) -> Result<Vec<RowId>> {
        if self.is_set_aside(row)? || self.firsts.get(&self.key) != Some(&row) {
            return Ok(Vec::new());
        }
        let mut rows = self.rows_with_key()?;
        rows.retain(|other| *other != row);
        Ok(rows)
    }

    fn rows_with_key(&mut self) -> Result<Vec<RowId>> {
        self.probe
            .start_key(self.table.indexes[self.place].oid, &self.key)?;
        std::iter::from_fn(|| self.probe.next(&mut []).transpose()).collect()
    }

    /// A row that the transaction has inserted comes first, so that no merge hides it before the commit.
    fn inserted_at(&self, row: RowId) -> Result<u64> {
        let stored = self
            .snapshot
            .version(&self.table, row)?
            .unwrap_or_default()
            .seen()?;
        Ok(seniority(&self.table, &stored).unwrap_or(0))
    }
}

/// Tells the rows that were set aside before a transaction, and still are. No statement can mend one, so none fails for it.
pub(crate) struct HiddenRows(Option<[Duplicates; 2]>);

impl HiddenRows {
    pub fn new(own: &Snapshot, table: &Arc<Table>) -> Self {
        let now = Duplicates::new(own, table);
        Self(now.and_then(|now| Some([own.duplicates_before(table)?, now])))
    }

    /// For a row that the transaction has.
    pub fn has(&mut self, row: RowId) -> Result<bool> {
        let Some([before, now]) = &mut self.0 else {
            return Ok(false);
        };
        Ok(before.snapshot.version(&before.table, row)?.is_some()
            && before.is_set_aside(row)?
            && now.is_set_aside(row)?)
    }
}

impl Snapshot {
    /// Those without the transaction's own writes and changes of schema.
    fn duplicates_before(&self, table: &Table) -> Option<Duplicates> {
        let before = Self::committed(self.stored.clone(), &self.reader.interrupt, None);
        Duplicates::new(&before, before.catalog().table(table.oid)?)
    }

    /// The rows that other transactions find set aside for `row`.
    pub(crate) fn hidden_before(&self, table: &Table, row: RowId) -> Result<Vec<RowId>> {
        match self.duplicates_before(table) {
            Some(mut before) if before.snapshot.version(&before.table, row)?.is_some() => {
                before.hidden_by(row)
            }
            _ => Ok(Vec::new()),
        }
    }
}
