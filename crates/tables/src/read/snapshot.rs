//! What one statement reads: a snapshot of the store, with its own transaction's earlier writes laid over it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use siding_store::{Cell, Record, RowFinder, RowId, RowKey, Store, TableId};
use siding_values::{Result, Value};

use super::doubts::is_in_doubt;
use super::heirs::Parent;
use super::sample::Samples;
use super::scan::{BuiltIndexes, Scan};
use super::serializable::Participant;
use super::writes::{TableWrites, Tick, Write, Writes};
use crate::derive::StoredSchema;
use crate::derive::lost_updates::EntryId;
use crate::errors::from_store;
use crate::interpreter::Interpreter;
use crate::interrupt::Interrupt;
use crate::schema::catalog::unreadable::unreadable_definitions;
use crate::schema::catalog::{Catalog, Column, Oid, Table};
use crate::schema::keys::{self, KeyRange, Link, Reference, Span};
use crate::schema::layout::{Decoder, has_labels_of};
use crate::schema::row_version::RowVersion;

const SPARE_READERS_MAX: usize = 16;

/// The rows that a statement reads. It is cheap to clone, and neither it nor its scans borrow anything.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) stored: siding_store::Snapshot,
    /// Whether `stored` is the one snapshot of a transaction above READ COMMITTED.
    pub(crate) is_pinned: bool,
    pub(crate) writes: Writes,
    /// Writes from this tick on are hidden.
    pub(crate) tick: Tick,
    /// The sequence of the transaction's first snapshot, if the rows that it has written show later merges (`overlay.rs`).
    pub(crate) follows_merges_after: Option<u64>,
    pub(crate) reader: Arc<Reader>,
    /// Set if what is read must be remembered for SERIALIZABLE.
    pub(crate) participant: Option<Arc<Participant>>,
    /// The rows whose conflicts the transaction has dismissed.
    pub(crate) dismissed: Vec<RowId>,
}

/// What all snapshots of one transaction share.
#[derive(Default)]
pub(crate) struct Reader {
    /// `None` for the database's own background work.
    pub database: Option<Arc<dyn Host>>,
    pub interpreter: Option<Arc<dyn Interpreter>>,
    pub interrupt: Arc<Interrupt>,
    pub built: BuiltIndexes,
    pub keys_read: AtomicU64,
    /// Whether its queries return the rows that are set aside, as those of a dump must.
    pub shows_hidden_rows: std::sync::atomic::AtomicBool,
    /// Those that have checked a key and can do so again, which a bulk load does for every row.
    pub spare_readers: Mutex<VecDeque<Box<siding_store::Reader>>>,
    /// For the rows that are locked, which a large statement takes in order.
    pub finder: Mutex<RowFinder>,
    /// For each table, the oldest snapshot in which the transaction has read or written it.
    pub first_uses: Mutex<BTreeMap<Oid, siding_store::Snapshot>>,
    /// The tables of which it has begun to read all rows.
    pub scanned_whole: Mutex<BTreeSet<Oid>>,
    /// The tables that the transaction has locked other writers out of.
    pub lockouts: Mutex<Vec<Lockout>>,
    pub dismissed_updates: Mutex<DismissedUpdates>,
    pub periods: super::periods::KnownPeriods,
    pub names: Mutex<BTreeMap<siding_store::NodeId, String>>,
}

/// What a snapshot asks of the database that it was taken from.
pub(crate) trait Host: Send + Sync {
    fn store(&self) -> &Store;

    fn samples(&self) -> &Samples;

    /// Says that a reader had to go through notes which the background thread has yet to look into.
    fn hurry_checker(&self);

    /// Has the background thread look at its suspects again, and at the marks of unreadable values.
    fn review_suspects(&self);
}

/// A lock of SHARE mode or more.
pub(crate) struct Lockout {
    pub table: Oid,
    /// Its place among the transaction's locks.
    pub place: usize,
    /// No other session has written the table after this.
    pub since: siding_store::Snapshot,
}

impl Reader {
    pub fn note_use(&self, table: &Table, stored: &siding_store::Snapshot) {
        let mut first_uses = self.first_uses.lock();
        let is_older = |first: &siding_store::Snapshot| stored.sequence() < first.sequence();
        if first_uses.get(&table.oid).is_none_or(is_older) {
            first_uses.insert(table.oid, stored.clone());
        }
    }

    pub fn has_locked_writers_out(&self) -> bool {
        !self.lockouts.lock().is_empty()
    }

    /// The snapshot since which no other session can have written a table, if the transaction has seen to that.
    pub fn locked_out_since(&self, table: Oid) -> Option<siding_store::Snapshot> {
        let lockouts = self.lockouts.lock();
        let lockout = lockouts.iter().find(|it| it.table == table)?;
        Some(lockout.since.clone())
    }
}

/// One row of `siding.check()`.
#[derive(Clone, Debug, PartialEq)]
pub struct Disagreement {
    pub object: String,
    pub row_id: Option<RowId>,
    pub problem: String,
}

impl Snapshot {
    /// A snapshot of no transaction.
    pub(crate) fn committed(
        stored: siding_store::Snapshot,
        interrupt: &Arc<Interrupt>,
        interpreter: Option<Arc<dyn Interpreter>>,
    ) -> Self {
        let reader = Arc::new(Reader {
            interpreter,
            interrupt: Arc::clone(interrupt),
            ..Reader::default()
        });
        Self {
            stored,
            is_pinned: false,
            writes: Writes::default(),
            tick: 0,
            follows_merges_after: None,
            reader,
            participant: None,
            dismissed: Vec::new(),
        }
    }

    /// All rows, in the order of their ids. `columns` are the positions to decode.
    pub fn scan(&self, table: &Arc<Table>, columns: &[usize]) -> Result<Scan> {
        let mut scan = Scan::new(self, table, columns);
        scan.start_whole();
        Ok(scan)
    }

    /// How many rows a table has, if that is known without reading them.
    pub fn count(&self, table: &Table) -> Option<u64> {
        self.remember(table, None);
        let may_hide_rows =
            table.materialized.is_some() || table.is_local() || table.set_aside_key().is_some();
        if self.log(table).is_some() || may_hide_rows || !self.fits(table) {
            return None;
        }
        if is_in_doubt(&self.stored, table.oid) {
            return None;
        }
        self.reader.note_use(table, &self.stored);
        Some(self.stored.row_count(TableId(table.oid)))
    }

    /// The rows in a range of an index, in its order (then by row id) or the reverse.
    pub fn scan_index(
        &self,
        table: &Arc<Table>,
        index: Oid,
        range: &KeyRange,
        backwards: bool,
        columns: &[usize],
    ) -> Result<Scan> {
        let mut scan = Scan::new(self, table, columns);
        scan.start_range(index, range, backwards).map(|()| scan)
    }

    /// How many committed rows a table has (for a temporary table: how many rows). The same on nodes with the same
    /// data.
    pub fn committed_rows(&self, table: &Table) -> u64 {
        match self.log(table) {
            Some(log) if table.is_temporary() => log.lock().rows_written() as u64,
            _ => self.stored.row_count(TableId(table.oid)),
        }
    }

    /// Fails if the statement was cancelled or has timed out.
    pub fn check_interrupt(&self) -> Result<()> {
        self.reader.interrupt.check()
    }

    /// How many rows and index entries the transaction's finished scans have asked for.
    pub fn keys_read(&self) -> u64 {
        self.reader.keys_read.load(Ordering::Relaxed)
    }

    /// The size to plan for: the committed rows, unless the transaction has itself written more.
    pub fn rough_rows(&self, table: &Table) -> u64 {
        self.committed_rows(table).max(
            self.log(table)
                .map_or(0, |log| log.lock().rows_written() as u64),
        )
    }

    /// `siding.check()`: every disagreement between rows, indexes and fingerprints, and
    /// every large value or definition that cannot be read.
    pub fn check(&self) -> Result<Vec<Disagreement>> {
        let (database, catalog) = (
            self.reader
                .database
                .as_ref()
                .expect("clients' snapshots have one"),
            self.catalog(),
        );
        let mut found = Vec::new();
        let report = |disagreement: siding_store::Disagreement| {
            let entry = disagreement.entry();
            let oid = entry
                .and_then(|entry| entry.first_chunk().copied())
                .map(Oid::from_be_bytes);
            let relation = oid
                .or(disagreement.row().map(|key| key.table.0))
                .and_then(|oid| catalog.relation(oid));
            found.push(Disagreement {
                object: relation
                    .map_or("store", |relation| relation.name())
                    .to_owned(),
                row_id: entry
                    .and_then(|entry| Some(keys::split(entry).ok()?.1))
                    .or(disagreement.row().map(|key| key.row)),
                problem: disagreement.to_string(),
            });
        };
        database
            .store()
            .check(&self.stored, report)
            .map_err(from_store)?;
        self.check_blobs(&mut found)?;
        for problem in unreadable_definitions(&self.stored).map_err(from_store)? {
            found.push(Disagreement {
                object: "schema".to_owned(),
                row_id: None,
                problem,
            });
        }
        Ok(found)
    }

    /// Reads every large value that is here. An attachment that is not is no fault.
    fn check_blobs(&self, found: &mut Vec<Disagreement>) -> Result<()> {
        let blobs = self.stored.blob_store();
        for reference in self.stored.blobs(None) {
            self.check_interrupt()?;
            let (id, is_attachment) = reference.map_err(from_store)?;
            let problem = match blobs.verify(&id).map_err(from_store)? {
                true => continue,
                false if blobs.is_damaged(&id) => "a large value is damaged",
                false if is_attachment => continue,
                // Nothing reads what a row has left behind in a scope.
                false if !self.stored.document(id.row).map_err(from_store)?.is_here() => continue,
                false => "a large value is missing",
            };
            let table = self.catalog().table(id.row.table.0);
            found.push(Disagreement {
                object: table.map_or("store", |table| &table.name).to_owned(),
                row_id: Some(id.row.row),
                problem: problem.to_owned(),
            });
        }
        Ok(())
    }

    /// The schema that the stored rows and index entries belong to.
    pub(crate) fn catalog(&self) -> &Arc<Catalog> {
        StoredSchema::catalog_of(&**self.stored.schema())
    }

    /// Whether this version of a table can read the stored rows. It cannot if a merge has dropped the
    /// table or a column since, changed a column's type, made one a sum, or made the table local.
    pub(crate) fn fits(&self, table: &Table) -> bool {
        self.fits_columns(table, 0..table.columns.len())
    }

    /// The same for the columns at these positions alone.
    pub(crate) fn fits_columns(
        &self,
        table: &Table,
        positions: impl IntoIterator<Item = usize>,
    ) -> bool {
        let catalog = self.catalog();
        let is_dropped = |oid| catalog.objects.get(oid).is_some_and(|it| it.is_dropped());
        let Some(stored) = catalog.table(table.oid) else {
            return !is_dropped(table.oid);
        };
        let fits = |column: &Column| match stored.position_of(column.oid) {
            Some(position) => {
                let stored = &stored.columns[position];
                column.storage.history.includes(&stored.storage.history)
                    && (column.has_been_sum() || !stored.has_been_sum())
            }
            None => !is_dropped(column.oid),
        };
        let reads_rightly = |position: usize| {
            let column = &table.columns[position];
            let mut inputs = column.generated.iter().flat_map(|it| it.bound.columns());
            fits(column) && inputs.all(|input| fits(&table.columns[input]))
        };
        let has_its_rows = table.is_local() || !stored.is_local();
        std::ptr::eq(&**stored, table) || (has_its_rows && positions.into_iter().all(reads_rightly))
    }

    /// The positions of the columns that may hold a label which this version of a table does not know.
    pub(crate) fn columns_with_new_labels(&self, table: &Table) -> Vec<usize> {
        let stored = self.catalog().table(table.oid);
        let mut positions = Vec::new();
        if let Some(stored) = stored.filter(|stored| !std::ptr::eq(Arc::as_ptr(stored), table)) {
            for (position, column) in table.columns.iter().enumerate() {
                if column.data_type.definition().is_some()
                    && !has_labels_of(
                        &column.data_type,
                        &self.catalog().current(&column.data_type),
                    )
                    && stored.position_of(column.oid).is_some()
                {
                    positions.push(position);
                }
            }
        }
        positions
    }

    #[inline]
    pub(crate) fn remember(&self, table: &Table, span: Option<&Span>) {
        if let Some(participant) = &self.participant {
            participant.footprint.lock().read(table.oid, span);
        }
    }

    pub(crate) fn log(&self, table: &Table) -> Option<&Arc<Mutex<TableWrites>>> {
        self.writes.get(&table.oid)
    }

    pub(crate) fn take_spare(&self, index: Oid) -> Option<Box<siding_store::Reader>> {
        let mut spares = self.reader.spare_readers.lock();
        let place = spares
            .iter()
            .rposition(|spare| spare.is_for(&self.stored, index.to_be_bytes()))?;
        spares.remove(place)
    }

    pub(crate) fn keep_spare(&self, reader: Box<siding_store::Reader>) {
        let mut spares = self.reader.spare_readers.lock();
        spares.push_back(reader);
        if spares.len() > SPARE_READERS_MAX {
            spares.pop_front();
        }
    }

    /// False if it is known that no stored row of the table shows.
    pub(crate) fn has_stored_rows(&self, table: &Table) -> bool {
        self.stored.row_count(TableId(table.oid)) > 0
            && self
                .log(table)
                .is_none_or(|log| log.lock().truncation(self.tick).is_none())
    }

    /// The transaction's own last write of a row.
    pub(crate) fn own_write(&self, table: &Table, row: RowId) -> Option<Write> {
        self.log(table)?.lock().get(row, self.tick)
    }

    pub(crate) fn version(&self, table: &Table, row: RowId) -> Result<Option<RowVersion>> {
        match self.own_write(table, row) {
            Some(write) => self.written_row(table, &write),
            None if !self.has_stored_rows(table) || !table.admits(row) => Ok(None),
            None => {
                let (key, read) = (table.key(row), |it: Record| RowVersion::stored(it.0.into()));
                let found = match self.reader.finder.try_lock() {
                    Some(mut finder) => finder.with_row(&self.stored, key, read),
                    None => self.stored.with_row(key, read),
                };
                found.map_err(from_store)
            }
        }
    }

    /// Whether the row has been inserted anew under another id.
    pub(crate) fn has_successor(&self, table: &Table, row: RowId) -> Result<bool> {
        let document = self.stored.document(table.key(row)).map_err(from_store)?;
        if !document.has_root() {
            // The old row has been collected, and its pointer with it.
            let successor = self.stored.visible_successor(table.key(row));
            return Ok(successor.map_err(from_store)?.is_some());
        }
        Ok(document.successor(table.key(row)).is_some())
    }

    /// A row with the wanted columns, and NULL for the others.
    pub(crate) fn row(
        &self,
        table: &Arc<Table>,
        row: RowId,
        columns: &[usize],
    ) -> Result<Option<Vec<Value>>> {
        self.version(table, row)?
            .map(|version| Decoder::new(table, columns).row(row, &version))
            .transpose()
    }

    /// The rows that have this whole key of an index.
    pub(crate) fn rows_with_key(
        &self,
        table: &Arc<Table>,
        index: Oid,
        key: &[u8],
    ) -> Result<impl Iterator<Item = Result<RowId>> + use<>> {
        let mut scan = Scan::new(self, table, &[]);
        scan.start_key(index, key)?;
        Ok(std::iter::from_fn(move || scan.next(&mut []).transpose()))
    }

    /// A row that has the key which a child points to.
    ///
    /// If a merge has left several and the child takes its scope from one, it is that one.
    pub(crate) fn parent(&self, link: &Link, key: &[u8]) -> Result<Option<RowId>> {
        let mut rows = self.rows_with_key(link.parent, link.index.oid, key)?;
        let Some(first) = rows.next().transpose()? else {
            return Ok(None);
        };
        if !link.decides_scope() || rows.next().is_none() {
            return Ok(Some(first));
        }
        match self.choose_parent(link, &self.parents(link, key)?)? {
            Parent::Row(row) => Ok(Some(row)),
            Parent::Ambiguous(_) | Parent::Scattered => Ok(Some(first)),
        }
    }

    /// The rows that point to a parent with these referenced values.
    pub(crate) fn children<'a>(
        &self,
        link: Link<'a>,
        referenced: &[Value],
    ) -> Result<impl Iterator<Item = Result<RowId>> + use<'a>> {
        let wanted = link.key_of(referenced);
        let mut scan = match link.child_range(referenced) {
            Some((index, range)) => {
                self.scan_index(link.child, index, &range, false, &link.key.columns)?
            }
            None => self.scan(link.child, &link.key.columns)?,
        };
        let (mut row, mut key) = (link.child.empty_row(), Vec::new());
        let mut next = move || {
            while let Some(id) = scan.next(&mut row)? {
                if link.parent_key(&row, &mut key) == Reference::Key && key == wanted {
                    return Ok(Some(id));
                }
            }
            Ok(None)
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }
}

/// The entries that a transaction has dismissed, and when.
#[derive(Default)]
pub(crate) struct DismissedUpdates {
    pub entries: BTreeMap<(RowKey, EntryId), Tick>,
    /// For those that are additions to sums: the cells to write, which have the amounts that were shown.
    pub additions: Vec<(Tick, RowKey, Cell)>,
}

impl DismissedUpdates {
    /// Whether a statement at `tick` sees the entry as dismissed.
    pub fn has(&self, entry: (RowKey, EntryId), tick: Tick) -> bool {
        self.entries.get(&entry).is_some_and(|at| *at < tick)
    }

    /// Forgets all from `tick` on.
    pub(crate) fn roll_back(&mut self, tick: Tick) {
        self.entries.retain(|_, at| *at < tick);
        self.additions.retain(|(at, ..)| *at < tick);
    }
}
