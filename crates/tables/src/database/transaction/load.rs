//! Checking the unique keys of a *load*: inserts into one table, with no other write between them or in that table before.
//!
//! Every row of a load has claimed its keys. So if a claim is new, no row of the transaction has that key, and only the
//! stored rows need a look. That spares a COPY the index of its own rows, and lets it keep one scan for all of them.

use std::sync::Arc;

use siding_store::TableId;
use siding_values::{Context, Result};

use super::Transaction;
use super::rows::Change;
use crate::database::locks::{Mode, Subject, Wait};
use crate::read::scan::Scan;
use crate::read::writes::Tick;
use crate::schema::catalog::{Index, Oid, Table};

pub(super) struct Load {
    table: Arc<Table>,
    /// The connection's, unless something else has been written since the last row.
    tick: Tick,
    /// That of the store's snapshot which the scans read.
    sequence: u64,
    /// Of the stored rows, for each unique index.
    scans: Vec<(Oid, Scan)>,
}

impl Transaction {
    /// Takes the load that an insert into `table` would begin or go on with.
    pub(super) fn take_load(&self, table: &Arc<Table>) -> Option<Box<Load>> {
        let mut state = self.state.lock();
        let last = state.load.take();
        if table.is_temporary() || state.postponed_keys.is_some() {
            return None;
        }
        drop(state);
        let connection = self.connection.0.state.lock();
        let tick = connection.tick;
        let begin = || {
            let log = connection.writes.get(&table.oid);
            let is_unwritten = log.is_none_or(|log| log.lock().rows_written() == 0);
            is_unwritten.then(|| {
                Box::new(Load {
                    table: Arc::clone(table),
                    tick,
                    sequence: 0,
                    scans: Vec::new(),
                })
            })
        };
        match last {
            Some(load) if load.tick == tick && Arc::ptr_eq(&load.table, table) => Some(load),
            _ => begin(),
        }
    }

    /// Gives it back, once the row is in the log.
    pub(super) fn go_on_with(&self, mut load: Box<Load>) {
        load.tick += 1;
        self.state.lock().load = Some(load);
    }
}

impl Load {
    /// Does what [`Transaction::claim_keys`] would.
    pub(super) fn claim_keys(
        &mut self,
        transaction: &Transaction,
        change: Change,
        context: &dyn Context,
    ) -> Result<()> {
        change.new_keys(|index, key| {
            if change.table.deferrable(index).is_some() {
                return Ok(());
            }
            let held = transaction.locks_held();
            let claim =
                || transaction.acquire(Subject::Key(index.oid, key), Mode::CLAIM, Wait::Block);
            claim()?;
            if transaction.locks_held() > held && !self.is_stored(transaction, index, key)? {
                return Ok(());
            }
            transaction.release_locks_from(held);
            transaction.require_unique(change, index, key, context)?;
            // That claims nothing in a table which no other transaction can write.
            claim().map(drop)
        })
    }

    fn is_stored(&mut self, transaction: &Transaction, index: &Index, key: &[u8]) -> Result<bool> {
        let stored = transaction.stored();
        if std::mem::replace(&mut self.sequence, stored.sequence()) != stored.sequence() {
            self.scans.clear();
        }
        let known = self.scans.iter().position(|(oid, _)| *oid == index.oid);
        let is_empty = !self.table.is_local() && stored.row_count(TableId(self.table.oid)) == 0;
        if known.is_some() && is_empty {
            return Ok(false);
        }
        let place = known.unwrap_or_else(|| {
            let scan = Scan::of_stored_rows(&transaction.latest(), &self.table);
            self.scans.push((index.oid, scan));
            self.scans.len() - 1
        });
        let scan = &mut self.scans[place].1;
        scan.start_key(index.oid, key)?;
        Ok(scan.next(&mut [])?.is_some())
    }
}
