//! Copies that a client makes in any number of transactions.
//!
//! A session that has queried a table, and has since written another, may have copied it. So its DROP TABLE takes
//! for late what peers have written since the first such query.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::TableId;
use siding_values::Result;

use super::Transaction;
use super::copies::is_written_by_peers;
use super::copy_records::CopyRecord;
use crate::schema::catalog::Oid;

/// The first such query of each table in one session.
#[derive(Default)]
pub(crate) struct FirstReads(BTreeMap<Oid, FirstRead>);

struct FirstRead {
    record: CopyRecord,
    /// That of its snapshot.
    sequence: u64,
    has_written_elsewhere: bool,
}

impl Transaction {
    /// To be called when the transaction ends in any way, since a rollback takes nothing back from the client.
    pub(super) fn remember_first_reads(&self) {
        let scanned = std::mem::take(&mut *self.reader.scanned_whole.lock());
        let used = Vec::from_iter(self.reader.first_uses.lock().keys().copied());
        for table in used.into_iter().filter(|it| self.has_queried(*it)) {
            if let Err(error) = self.remember_first_read(table, scanned.contains(&table)) {
                tracing::warn!("could not note which writes a query has seen: {error}");
            }
        }
        let connection = &mut *self.connection.0.state.lock();
        for (table, read) in &mut connection.first_reads.0 {
            read.has_written_elsewhere |= connection.writes.keys().any(|it| it != table);
        }
    }

    fn remember_first_read(&self, table: Oid, is_scanned: bool) -> Result<()> {
        let is_known = self
            .connection
            .0
            .state
            .lock()
            .first_reads
            .0
            .contains_key(&table);
        // Only a full depot can drop a table.
        if is_known || !self.holds_everything() || !self.has_peers() {
            return Ok(());
        }
        let catalog = self.connection.catalog();
        let first = self.reader.first_uses.lock().get(&table).cloned();
        if let Some(first) = first.filter(|_| is_written_by_peers(&catalog, table)) {
            // A look-up in each new session must not read all heads. An older vector only lists more.
            let recent = self
                .database()
                .copied_vectors
                .recent(table, first.sequence());
            let recent = recent.filter(|_| !is_scanned);
            let record = CopyRecord {
                objects: BTreeSet::from([table]),
                seen: recent.map_or_else(|| self.seen_in(&first, table), Ok)?,
                ..CopyRecord::new(table, table)
            };
            let read = FirstRead {
                record,
                sequence: first.sequence(),
                has_written_elsewhere: false,
            };
            let FirstReads(reads) = &mut self.connection.0.state.lock().first_reads;
            reads.retain(|it, _| catalog.table(*it).is_some());
            reads.insert(table, read);
        }
        Ok(())
    }

    /// The copy that this session's client may have made, if that lacks anything.
    pub(super) fn copy_by_client(&self, table: Oid) -> Option<CopyRecord> {
        let last_merge = self
            .database()
            .store()
            .snapshot()
            .last_merge_into(TableId(table));
        let connection = self.connection.0.state.lock();
        let read = connection.first_reads.0.get(&table)?;
        (read.has_written_elsewhere && read.sequence < last_merge).then(|| read.record.clone())
    }
}
