//! What an open transaction has taken back, and the [records](crate::derive::undone) of that which its commit writes.

use std::collections::BTreeMap;

use siding_store::{Cell, RowId, RowKey, ScopeId, Store, Version, WriteSet};
use siding_values::{Numeric, Result, Value};

use super::lost_updates;
use crate::conflicts::late_deletes;
use crate::database::transaction::Transaction;
use crate::database::transaction::shared_copies::has_other_depot;
use crate::derive::undone;
use crate::read::locator::Locator;
use crate::read::snapshot::Snapshot;
use crate::read::writes::Tick;

#[derive(Clone)]
pub(super) enum Record {
    Done,
    Restored(Restored),
    /// So much of a tally has come back with its row, which was deleted in that scope.
    Amount(Numeric, ScopeId),
    /// This other transaction has deleted that row too.
    OtherDelete(RowKey, Version),
}

/// A deleted row that has been put back.
#[derive(Clone)]
pub(super) struct Restored {
    pub old: RowKey,
    pub new: RowKey,
    /// The lost updates that its delete had ended.
    pub lost: Vec<Cell>,
}

/// Those of an open transaction, each by the key under which it will be stored.
#[derive(Default)]
pub(in crate::database::transaction) struct UndoRecords(BTreeMap<RowKey, (Tick, Record)>);

impl UndoRecords {
    pub fn roll_back(&mut self, tick: Tick) {
        self.0.retain(|_, (at, _)| *at < tick);
    }
}

/// The stored records together with a transaction's own.
pub(super) struct Ledger<'a>(pub &'a Transaction);

impl Ledger<'_> {
    pub fn has(&self, key: RowKey) -> Result<bool> {
        let is_own = self.0.state.lock().undone.0.contains_key(&key);
        Ok(is_own || undone::has(&self.0.latest().stored, key)?)
    }

    pub fn has_own(&self) -> bool {
        !self.0.state.lock().undone.0.is_empty()
    }

    /// Does nothing if there is a record under `key` already.
    pub fn add(&self, key: RowKey, record: Record) -> Result<()> {
        if !self.has(key)? {
            let tick = self.0.connection.0.take_tick(0);
            self.0.state.lock().undone.0.insert(key, (tick, record));
        }
        Ok(())
    }

    /// The id under which the deleted `row` has been put back.
    pub fn restored_as(&self, row: RowKey) -> Result<Option<RowId>> {
        let key = undone::key_of_restored(row);
        if let Some((_, Record::Restored(own))) = self.0.state.lock().undone.0.get(&key) {
            return Ok(Some(own.new.row));
        }
        undone::restored_as(&self.0.latest().stored, row)
    }

    /// Whether `transaction` has been undone or undeleted.
    pub fn has_withdrawn_deletes_of(&self, transaction: Version) -> Result<bool> {
        let [undo, undelete] = undone::keys_of_withdrawn_deletes(transaction);
        Ok(self.has(undo)? || self.has(undelete)?)
    }
}

/// What a transaction's undos add to its commit.
pub(in crate::database::transaction) struct UndoCommit {
    records: Vec<(RowKey, Record)>,
    /// The restored rows that have lost updates, each with its scope.
    relisted: Vec<(Restored, ScopeId)>,
}

impl UndoCommit {
    /// A row that has come back gets another id if the transaction has moved it since.
    pub fn of(by: &Transaction, latest: &Snapshot) -> Result<Self> {
        let state = by.state.lock();
        let mut records =
            Vec::from_iter(state.undone.0.iter().map(|(key, it)| (*key, it.1.clone())));
        drop(state);
        let (catalog, mut locator) = (latest.catalog(), None);
        let mut relisted = Vec::new();
        for (_, record) in &mut records {
            if let Record::Restored(row) = record
                && let Some(table) = catalog.table(row.new.table.0)
                && latest.version(table, row.new.row)?.is_some()
            {
                let locator = locator
                    .get_or_insert_with(|| Locator::new(catalog, latest, Default::default()));
                // If the row has no place, it is for the commit to say so.
                let Ok(location) = locator.under(table, row.new.row) else {
                    continue;
                };
                row.new = location.parent.unwrap_or(row.new);
                if !row.lost.is_empty() && !table.is_local() {
                    relisted.push((row.clone(), location.scope));
                }
            }
        }
        Ok(Self { records, relisted })
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Another depot must not show the undo without its records. With no other depot they are for this one alone, and to wait
    /// for them after its restore would be to wait for ever.
    pub fn write(self, store: &Store, draft: &mut WriteSet) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        if has_other_depot(&store.snapshot(), store.node())? {
            self.write_records(store, draft)?;
        } else {
            draft.write_aside(ScopeId::DEPOTS, |draft| self.write_records(store, draft))?;
        }
        for (row, scope) in self.relisted {
            lost_updates::write(row, scope, draft)?;
        }
        Ok(())
    }

    fn write_records(&self, store: &Store, draft: &mut WriteSet) -> Result<()> {
        for (key, record) in &self.records {
            let (value, scope) = match record {
                Record::Done => (Value::Bool(true), ScopeId::DEPOTS),
                Record::Restored(row) => {
                    (Value::Uuid(row.new.row.0.to_be_bytes()), ScopeId::DEPOTS)
                }
                Record::Amount(amount, scope) => (amount.clone().into(), *scope),
                Record::OtherDelete(row, delete) => {
                    late_deletes::write(*row, *delete, draft)?;
                    continue;
                }
            };
            undone::write((*key, value), scope, store.writers()[0], draft)?;
        }
        Ok(())
    }
}
