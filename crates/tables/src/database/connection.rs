//! What lasts as long as a client's session: temporary objects and their rows, advisory locks, and `currval`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use parking_lot::Mutex;
use siding_values::Result;

use super::Database;
use super::locks::{AdvisoryKey, Mode, Owner, Subject};
use super::transaction::{Isolation, SessionCopies, Transaction};
use crate::derive::StoredSchema;
use crate::interrupt::Interrupt;
use crate::read::writes::{TableWrites, Tick, Writes};
use crate::schema::catalog::stored::Cells;
use crate::schema::catalog::{Catalog, Definition, Oid, Table, identity};
use crate::sequences::Position;

/// One client's connection. Clones share it.
#[derive(Clone)]
pub struct Connection(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub database: Arc<Database>,
    pub id: Owner,
    pub interrupt: Arc<Interrupt>,
    pub state: Mutex<State>,
}

#[derive(Default)]
pub(crate) struct State {
    /// The running transaction's writes, and the rows of temporary tables.
    pub writes: Writes,
    /// The tick of the next write.
    pub tick: Tick,
    /// The size of `writes` that the database knows of, and what has been added since.
    reported_bytes: usize,
    unreported_bytes: usize,
    /// The tick of each of the transaction's changes that is no row, such as a definition, and the
    /// bytes that they take up to it.
    other_changes: Vec<(Tick, usize)>,
    temporary_object_bytes: usize,
    temporary_objects: BTreeMap<Oid, Cells>,
    /// The catalog with the temporary objects, and the version of the one that it was made from.
    catalog: Option<(u64, Arc<Catalog>)>,
    pub temporary_sequences: HashMap<Oid, Position>,
    /// How often the session holds each advisory lock, shared or not.
    pub advisory: HashMap<(AdvisoryKey, bool), u64>,
    pub current_values: HashMap<Oid, i64>,
    pub last_sequence: Option<Oid>,
    /// The tables and columns that the session has last created, each with its table. It may go on to fill them.
    pub last_created: BTreeMap<Oid, Oid>,
    pub copies: SessionCopies,
    pub first_reads: super::transaction::FirstReads,
}

/// The shared count of memory is left alone for changes smaller than this.
const REPORT_BYTES: usize = 256 << 10;

/// About what any change that is no row takes.
const CHANGE_BYTES: usize = 1 << 10;

/// About what a definition takes: as cells, decoded and resolved in the catalog, and once it is
/// parsed. The factor was measured with views and functions of 1 MB each.
pub(crate) fn definition_bytes(cells: &Cells) -> usize {
    7 * cells.values().map(Vec::len).sum::<usize>()
}

/// Adds a connection's objects to the catalog. A view or a function goes instead if another session or node has dropped
/// what it depends on.
fn add_temporary(stored: &Catalog, objects: &mut BTreeMap<Oid, Cells>) -> Catalog {
    let mut gone = BTreeSet::new();
    loop {
        let catalog = stored.with(objects.iter().map(|(oid, cells)| (*oid, cells)));
        let is_dropped = |oid: &Oid| {
            gone.contains(oid)
                || stored.objects.get(*oid).is_some() && catalog.definition(*oid).is_none()
        };
        let is_broken = |oid: &Oid| match catalog.definition(*oid) {
            Some(Definition::View(view)) => view.query.depends_on.iter().any(is_dropped),
            Some(Definition::Function(it)) => it.routine.depends_on().iter().any(is_dropped),
            _ => false,
        };
        let broken = Vec::from_iter(objects.keys().copied().filter(is_broken));
        if broken.is_empty() {
            return catalog;
        }
        gone.extend(broken);
        objects.retain(|oid, _| !gone.contains(oid));
    }
}

impl State {
    fn other_change_bytes(&self) -> usize {
        self.other_changes.last().map_or(0, |(_, total)| *total)
    }
}

impl Connection {
    pub(crate) fn new(database: Arc<Database>, id: Owner) -> Self {
        Self(Arc::new(Shared {
            database,
            id,
            interrupt: Arc::default(),
            state: Mutex::default(),
        }))
    }

    /// A connection has one transaction at a time.
    pub fn begin(&self, isolation: Isolation) -> Transaction {
        Transaction::new(self.clone(), isolation)
    }

    /// What tells it from the node's other connections.
    pub fn id(&self) -> u32 {
        self.0.id
    }

    pub fn interrupt(&self) -> &Arc<Interrupt> {
        &self.0.interrupt
    }

    /// Releases one hold of an advisory lock of the session. False if there was none.
    pub fn unlock_advisory(&self, key: AdvisoryKey, shared: bool) -> bool {
        let mut state = self.0.state.lock();
        let Some(count) = state.advisory.get_mut(&(key, shared)) else {
            return false;
        };
        *count -= 1;
        if *count == 0 {
            state.advisory.remove(&(key, shared));
            self.0.release_advisory(key, shared);
        }
        true
    }

    pub fn unlock_all_advisory(&self) {
        self.0.unlock_all_advisory();
    }

    /// `currval`, or with no sequence `lastval`.
    pub fn current_value(&self, sequence: Option<Oid>) -> Option<(Oid, i64)> {
        let state = self.0.state.lock();
        let sequence = sequence.or(state.last_sequence)?;
        state
            .current_values
            .get(&sequence)
            .map(|value| (sequence, *value))
    }

    /// The newest committed schema.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.0.catalog()
    }

    /// For a new sequence, which has the OID of any of that name whose creation was rolled back.
    pub fn forget_sequence(&self, sequence: Oid) {
        self.0.state.lock().current_values.remove(&sequence);
    }

    /// `DISCARD SEQUENCES`.
    pub fn forget_sequences(&self) {
        self.0.state.lock().current_values.clear();
    }
}

impl Shared {
    /// The newest committed schema, with the connection's temporary objects.
    pub fn catalog(&self) -> Arc<Catalog> {
        let stored = self.database.store().snapshot();
        self.with_temporary(Arc::clone(StoredSchema::catalog_of(&**stored.schema())))
    }

    /// A stored schema with the connection's temporary objects.
    pub fn with_temporary(&self, stored: Arc<Catalog>) -> Arc<Catalog> {
        let state = &mut *self.state.lock();
        if state.temporary_objects.is_empty() {
            return stored;
        }
        state
            .catalog
            .take_if(|(version, _)| *version != stored.version());
        let (_, catalog) = state.catalog.get_or_insert_with(|| {
            let catalog = add_temporary(&stored, &mut state.temporary_objects);
            (stored.version(), Arc::new(catalog))
        });
        Arc::clone(catalog)
    }

    /// Adds to a table's log at a new tick.
    pub fn write(
        &self,
        table: &Arc<Table>,
        write: impl FnOnce(&mut TableWrites, Tick),
    ) -> Result<Tick> {
        let state = &mut *self.state.lock();
        if !state.writes.contains_key(&table.oid) {
            Arc::make_mut(&mut state.writes)
                .insert(table.oid, Arc::new(Mutex::new(TableWrites::new(table))));
        }
        let (tick, mut log) = (state.tick, state.writes[&table.oid].lock());
        let before = log.memory_size();
        write(&mut log, tick);
        state.tick += 1;
        state.unreported_bytes += log.memory_size() - before;
        drop(log);
        if state.unreported_bytes > REPORT_BYTES {
            self.report_memory(state)?;
        }
        Ok(tick)
    }

    /// A tick that no write has, for a change that takes this much memory until the transaction ends.
    pub fn take_tick(&self, bytes: usize) -> Tick {
        let state = &mut *self.state.lock();
        let tick = state.tick;
        let total = state.other_change_bytes() + CHANGE_BYTES + bytes;
        state.other_changes.push((tick, total));
        state.unreported_bytes += CHANGE_BYTES + bytes;
        state.tick += 1;
        tick
    }

    /// Fails if the node's uncommitted changes take too much memory.
    pub fn check_memory(&self) -> Result<()> {
        let state = &mut *self.state.lock();
        if state.unreported_bytes > REPORT_BYTES {
            self.report_memory(state)?;
        }
        Ok(())
    }

    fn report_memory(&self, state: &mut State) -> Result<()> {
        let logs = state.writes.values().map(|log| log.lock().memory_size());
        let size = logs.sum::<usize>() + state.other_change_bytes() + state.temporary_object_bytes;
        state.unreported_bytes = 0;
        self.database
            .resize_pending_writes(std::mem::replace(&mut state.reported_bytes, size), size)
    }

    fn report_freed_memory(&self, state: &mut State) {
        if state.reported_bytes > 0 {
            // Only a write can be refused, and the next one will be if the limit is passed.
            self.report_memory(state).ok();
        }
    }

    pub fn roll_back(&self, tick: Tick) {
        let state = &mut *self.state.lock();
        state
            .writes
            .values()
            .for_each(|log| log.lock().roll_back(tick));
        while state.other_changes.pop_if(|(at, _)| *at >= tick).is_some() {}
        self.report_freed_memory(state);
    }

    /// Keeps a committed transaction's changes to temporary objects. `catalog` is the schema that it left.
    pub fn keep_temporary<'a>(
        self: &Arc<Self>,
        catalog: &Catalog,
        changes: impl Iterator<Item = (Oid, &'a Cells)>,
    ) {
        let state = &mut *self.state.lock();
        for (oid, cells) in changes.filter(|(oid, _)| identity::is_temporary(*oid)) {
            state
                .temporary_objects
                .entry(oid)
                .or_default()
                .extend(cells.clone());
            state.catalog = None;
        }
        state
            .temporary_objects
            .retain(|oid, _| catalog.definition(*oid).is_some());
        state
            .temporary_sequences
            .retain(|oid, _| catalog.sequence(*oid).is_some());
        let objects = state.temporary_objects.values();
        state.temporary_object_bytes = objects.map(|it| CHANGE_BYTES + definition_bytes(it)).sum();
        if !state.temporary_objects.is_empty() {
            let mut connections = self.database.with_temporary_objects.lock();
            connections.insert(self.id, Arc::downgrade(self));
        }
    }

    /// The temporary objects that the node's other connections have committed.
    pub fn temporary_objects_of_others(&self) -> BTreeMap<Oid, Cells> {
        let mut connections = self.database.with_temporary_objects.lock().clone();
        connections.remove(&self.id);
        let mut objects = BTreeMap::new();
        for connection in connections.values().filter_map(Weak::upgrade) {
            objects.extend(connection.state.lock().temporary_objects.clone());
        }
        objects
    }

    /// Forgets the writes of a transaction that has ended, except those in temporary tables.
    pub fn end_transaction(&self) {
        let state = &mut *self.state.lock();
        if state.writes.is_empty() && state.other_changes.is_empty() {
            return;
        }
        state.other_changes = Vec::new();
        let kept = state
            .writes
            .iter()
            .filter(|(table, _)| state.temporary_objects.contains_key(table));
        let compact = |log: &Arc<Mutex<TableWrites>>| {
            log.lock()
                .compacted()
                .map_or_else(|| Arc::clone(log), |log| Arc::new(Mutex::new(log)))
        };
        state.writes = Arc::new(kept.map(|(table, log)| (*table, compact(log))).collect());
        self.report_freed_memory(state);
    }

    fn release_advisory(&self, key: AdvisoryKey, shared: bool) {
        self.database.locks.release(
            self.id,
            Subject::Advisory(key).into(),
            Mode::advisory(key, shared, true).bit,
        );
    }

    fn unlock_all_advisory(&self) {
        self.state
            .lock()
            .advisory
            .drain()
            .for_each(|((key, shared), _)| self.release_advisory(key, shared));
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.unlock_all_advisory();
        self.database.with_temporary_objects.lock().remove(&self.id);
        self.database
            .resize_pending_writes(self.state.get_mut().reported_bytes, 0)
            .ok();
    }
}
