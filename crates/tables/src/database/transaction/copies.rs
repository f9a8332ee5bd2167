//! Migrations that copy values, and later remove or overwrite what they copied.
//!
//! No lock keeps a tablet's write from arriving between the two steps. It is then in no copy, so the second
//! step must not count it as seen. Within one transaction, its first snapshot of the table tells which writes
//! those are. For later transactions, the commit of the copy stores that snapshot's version vector:
//!
//! ```text
//! CREATE TABLE rebuilt AS TABLE readings   stores "tablet 7 up to position 40" for readings and its columns
//! (a merge brings position 41)
//! DROP TABLE readings                      leaves the cells at position 41, which are then listed
//! ```
//!
//! A client or a function may make the copy itself, as Django's `RunPython` does. That shows only in a transaction that
//! queries the table, and then fills what its session has just created, or writes as many rows as the table has.
//! For a DROP TABLE in the same session, less is enough (`client_copies.rs`).
//!
//! A new trigger counts as a copy of its whole table, since it does not fire for the writes of nodes that have not heard of it.
//! So does one that is replaced or enabled, or that may call a function which is replaced.
//!
//! A DROP goes by all copies (`copy_records.rs`), also those of other depots (`shared_copies.rs`). TRUNCATE and DELETE are
//! everyday statements, so they only go by a copy that their session has made just before.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use siding_store::{ColumnId, TableId, WriteSet};
use siding_values::Result;

use super::Transaction;
use super::copy_records::{CopyRecord, EarlierCopies, SeenWrites, stored_records};
use super::merges::has_merged;
use super::rescoping::is_alone;
use super::rows::Change;
use super::shared_copies::{share, shared_records};
use crate::derive::catalog_of;
use crate::read::writes::Tick;
use crate::schema::catalog::identity::is_temporary;
use crate::schema::catalog::stored::to_bytes;
use crate::schema::catalog::{Catalog, Definition, Enabled, Oid, Table, Trigger};

/// A transaction that writes fewer rows than this, and than half of a table, has only looked something up in it.
const BATCH_ROWS_MIN: u64 = 100;

/// Values that go from one place to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flow {
    /// The table that they are read from.
    pub table: Oid,
    /// Their column, or else the table itself.
    pub source: Oid,
    /// The table that they are inserted in, or the column that is set to them.
    pub target: Oid,
}

impl Flow {
    /// From each of `sources`, which are in the form of [`Copying::sources`], to one target.
    pub fn all(
        sources: impl IntoIterator<Item = (Oid, Oid)>,
        target: Oid,
    ) -> impl Iterator<Item = Self> {
        sources.into_iter().map(move |(source, table)| Self {
            table,
            source,
            target,
        })
    }
}

/// What one statement that writes does with the values that it reads.
#[derive(Clone, Debug, Default)]
pub struct Copying {
    /// The tables and columns that it reads, each with its table.
    pub sources: Vec<(Oid, Oid)>,
    /// Where it writes their values. It reads the others only to choose rows.
    pub copied: Vec<Flow>,
    /// Whether a function may read other tables for it.
    pub has_unknown_sources: bool,
    /// The columns that it sets from other values, without reading them.
    pub overwritten: Vec<Oid>,
}

/// The tables whose values, other than keys, one query gives to its caller.
#[derive(Clone, Debug)]
pub struct Showing {
    pub tables: Vec<Oid>,
    pub columns: Vec<Oid>,
}

/// What a transaction may have copied.
#[derive(Default)]
pub(super) struct Copies {
    /// The [`Copying::sources`] of its statements.
    sources: BTreeMap<Oid, Oid>,
    /// Their [`Copying::copied`]. Only those concern later transactions.
    copied: BTreeSet<Flow>,
    has_unknown_sources: bool,
    /// The tables that it has queried for more than keys. A function or the client may have written their values elsewhere.
    queried: HashSet<Oid>,
    /// The columns that those queries have shown.
    queried_columns: HashSet<Oid>,
    /// Whether it has run a DO block.
    has_run_script: bool,
    /// What its statements have read, in the form of `sources`, since its session has created something.
    read_by_client: BTreeMap<Oid, Oid>,
    /// Whether it has inserted or updated a row after a query.
    pub has_written_after_query: bool,
    /// The tables that it has deleted rows of.
    pub thinned: HashSet<Oid>,
    /// The columns that it has copied, and then set from other values.
    written_back: HashSet<Oid>,
    /// The values to which it has set columns without reading those.
    overwriting: BTreeSet<Flow>,
}

impl Copies {
    fn has(&self, object: Oid) -> bool {
        self.sources.contains_key(&object)
            || self.has_unknown_sources && self.queried.contains(&object)
    }
}

/// For each table that has been copied in this run of the node, a version vector and its snapshot's sequence.
///
/// Reading one takes all of the node's heads, so it is used again until there is a merge into the table.
#[derive(Default)]
pub(crate) struct CopiedVectors(Mutex<HashMap<Oid, CopiedVector>>);

struct CopiedVector {
    sequence: u64,
    seen: Arc<SeenWrites>,
    read_at: Instant,
}

impl CopiedVectors {
    /// One that has no more than the snapshot `sequence`, and is at most a second older.
    pub(super) fn recent(&self, table: Oid, sequence: u64) -> Option<Arc<SeenWrites>> {
        let vectors = self.0.lock();
        let vector = vectors.get(&table).filter(|it| it.sequence <= sequence)?;
        (vector.read_at.elapsed() < Duration::from_secs(1)).then(|| Arc::clone(&vector.seen))
    }
}

/// The copies that one session has committed, by their table and target.
#[derive(Default)]
pub(crate) struct SessionCopies(BTreeMap<(Oid, Oid), SessionCopy>);

/// Among these are the copies that are not stored: those in a temporary table, and those in small batches.
struct SessionCopy {
    record: CopyRecord,
    /// How many rows its last large batch and all later ones have written.
    rows: u64,
    /// False while it is so small that it may be a few look-ups.
    counts: bool,
    /// The tick with which the session's next transaction starts, if a TRUNCATE or a DELETE there is to go by the copy.
    next_tick: Option<Tick>,
}

/// What a commit does about the copies of its transaction.
#[derive(Default)]
pub(super) struct CommittedCopies {
    of_session: Vec<SessionCopy>,
    stored: Vec<CopyRecord>,
}

/// Removes what is stored about the copies of a table that is dropped.
pub(super) fn forget(
    stored: &siding_store::Snapshot,
    table: Oid,
    draft: &mut WriteSet,
) -> Result<()> {
    for record in stored_records(stored, table)? {
        draft.delete_local(&record.key());
    }
    Ok(())
}

pub(super) fn is_written_by_peers(catalog: &Catalog, table: Oid) -> bool {
    let table = catalog.table(table);
    table.is_some_and(|it| !it.is_temporary() && it.materialized.is_none())
}

/// A function, and all that may call it, directly or not. Most bodies are bound only when they run, so to name it is enough.
fn with_callers(catalog: &Catalog, function: Oid) -> BTreeSet<Oid> {
    let (mut found, mut waiting) = (BTreeSet::from([function]), vec![function]);
    while let Some(oid) = waiting.pop() {
        let name = catalog.function(oid).map(|it| it.name.to_lowercase());
        for caller in catalog.functions() {
            let is_named = |name: &String| caller.routine.body.to_lowercase().contains(name);
            let may_call =
                caller.routine.depends_on().contains(&oid) || name.as_ref().is_some_and(is_named);
            if may_call && found.insert(caller.oid) {
                waiting.push(caller.oid);
            }
        }
    }
    found
}

/// The triggers that may do something new since the objects `defined` were changed, each with its table.
fn changed_triggers(
    before: &Catalog,
    after: &Catalog,
    defined: &BTreeSet<Oid>,
) -> BTreeMap<Oid, Oid> {
    let mut changed = BTreeMap::new();
    for &oid in defined {
        match (before.objects.live(oid), after.objects.any(oid)) {
            (None, Some(Definition::Trigger(new))) => _ = changed.insert(oid, new.table),
            (Some(Definition::Trigger(old)), Some(Definition::Trigger(new))) => {
                let renamed = Trigger {
                    name: new.name.clone(),
                    ..old.clone()
                };
                if *new != renamed && new.enabled != Enabled::Never {
                    changed.insert(oid, new.table);
                }
            }
            (Some(Definition::Function(old)), Some(Definition::Function(new)))
                if old.routine != new.routine =>
            {
                let triggers = before.relations().flat_map(|it| before.triggers(it.oid()));
                let functions = with_callers(after, oid);
                let callers = triggers.filter(|trigger| functions.contains(&trigger.function));
                changed.extend(callers.map(|trigger| (trigger.oid, trigger.table)));
            }
            _ => {}
        }
    }
    changed
}

impl Transaction {
    /// To be called before a statement runs that may copy values.
    pub fn note_copying(&self, copying: &Copying) {
        let copies = &mut self.state.lock().copies;
        for column in &copying.overwritten {
            if copies.has(*column) {
                copies.written_back.insert(*column);
            }
        }
        let flows = copying.copied.iter();
        copies
            .overwriting
            .extend(flows.filter(|it| copying.overwritten.contains(&it.target)));
        copies.sources.extend(copying.sources.iter().copied());
        copies.copied.extend(copying.copied.iter().copied());
        copies.has_unknown_sources |= copying.has_unknown_sources;
    }

    /// To be called before a statement runs whose caller may write its result elsewhere.
    pub fn note_showing(&self, showing: &Showing) {
        let copies = &mut self.state.lock().copies;
        copies.queried.extend(&showing.tables);
        copies.queried_columns.extend(&showing.columns);
    }

    /// To be called before a DO block runs. One that queries a table and then writes many rows is taken for a copy.
    pub fn note_script(&self) {
        self.state.lock().copies.has_run_script = true;
    }

    /// Whether the session may have a new table or column to fill, so that [`Self::note_query`] must be called.
    pub fn may_be_migrating(&self) -> bool {
        let has_defined = !self.state.lock().definitions.is_empty();
        has_defined || !self.connection.0.state.lock().last_created.is_empty()
    }

    /// Takes in tables and columns that count as copied if the transaction fills what its session has just created.
    pub fn note_query(&self, sources: &[(Oid, Oid)]) {
        let read = &mut self.state.lock().copies.read_by_client;
        read.extend(sources.iter().copied());
    }

    /// The stored tables and columns that the transaction has created, each with its table.
    pub(super) fn created(&self) -> BTreeMap<Oid, Oid> {
        let defined = Vec::from_iter(self.state.lock().definitions.iter().map(|it| it.1));
        let mut created = BTreeMap::new();
        if defined.is_empty() {
            return created;
        }
        let (before, catalog) = (self.connection.catalog(), self.catalog());
        for oid in defined {
            let table = match catalog.definition(oid) {
                Some(Definition::Table(_)) => oid,
                Some(Definition::Column(column)) => column.table,
                _ => continue,
            };
            if before.definition(oid).is_none() && is_written_by_peers(&catalog, table) {
                created.insert(oid, table);
            }
        }
        created
    }

    /// What the client may have copied to a table or a column that its session has just created.
    fn flows_to_new_objects(&self) -> Vec<Flow> {
        let mut sources = self.state.lock().copies.read_by_client.clone();
        if sources.is_empty() {
            return Vec::new();
        }
        let (catalog, created) = (self.catalog(), self.created());
        let connection = self.connection.0.state.lock();
        let new = if created.is_empty() {
            &connection.last_created
        } else {
            &created
        };
        let is_filled = |object: Oid, table: Oid| {
            let (table, log) = (catalog.table(table)?, connection.writes.get(&table)?.lock());
            let mut writes = log.rows(None, connection.tick).filter(|it| !it.deleted);
            let Some(position) = table.position_of(object) else {
                return Some(object == table.oid && writes.next().is_some());
            };
            let cell = table.columns[position].storage.cell;
            // A version that cannot be read may have filled it.
            Some(writes.any(|it| {
                !it.is_of_new_row() && !it.version().is_ok_and(|it| it.change(cell).is_none())
            }))
        };
        let mut filled = new.clone();
        filled.retain(|object, table| is_filled(*object, *table) == Some(true));
        sources.retain(|it, _| !new.contains_key(it) && !filled.values().any(|table| table == it));
        let targets = filled.into_keys();
        targets
            .flat_map(|target| Flow::all(sources.clone(), target))
            .collect()
    }

    /// What a client or a function may have copied from the tables that it has queried, to wherever most rows went.
    fn flows_after_queries(&self, catalog: &Catalog, written: &BTreeMap<Oid, u64>) -> Vec<Flow> {
        let state = self.state.lock();
        let copies = &state.copies;
        let is_scripted = copies.has_unknown_sources || copies.has_run_script;
        if !copies.has_written_after_query && !copies.has_unknown_sources {
            return Vec::new();
        }
        let (queried, columns) = (copies.queried.clone(), copies.queried_columns.clone());
        drop(state);

        let mut flows = Vec::new();
        for table in queried.iter().filter_map(|oid| catalog.table(*oid)) {
            let others = written.iter().filter(|(oid, _)| **oid != table.oid);
            let (target, rows) = others
                .max_by_key(|(_, rows)| **rows)
                .map_or((table.oid, 0), |(oid, rows)| (*oid, *rows));
            // Applications query and write all day, so it takes more for that to pass for a copy.
            if is_scripted
                || self
                    .rows_at_first(table.oid)
                    .is_some_and(|it| rows >= it.max(1))
            {
                let shown = table.columns.iter().map(|it| it.oid);
                let shown = shown.filter(|it| columns.contains(it)).chain([table.oid]);
                flows.extend(Flow::all(shown.map(|it| (it, table.oid)), target));
            }
        }
        flows
    }

    /// To be called for each row that is written.
    pub(super) fn note_written_row(&self, change: Change) {
        let copies = &mut self.state.lock().copies;
        if change.new.is_some() {
            copies.has_written_after_query |= !copies.queried.is_empty();
        } else {
            copies.thinned.insert(change.table.oid);
        }
    }

    /// Whether the table's rows may have been copied, by a statement that reads it or by DDL.
    pub(super) fn may_have_copied(&self, table: Oid) -> bool {
        let state = self.state.lock();
        !state.definitions.is_empty() || state.copies.has(table)
    }

    /// Whether a query has given the table's values to the client or a function.
    pub(super) fn has_queried(&self, table: Oid) -> bool {
        self.state.lock().copies.queried.contains(&table)
    }

    /// The cells of the table's columns that the transaction has copied, and then set from other values. Also those that it
    /// has set from an earlier transaction's copy of them, and those copies.
    pub(super) fn cells_written_back(
        &self,
        table: &Table,
    ) -> Result<(Vec<ColumnId>, Option<EarlierCopies>)> {
        let state = self.state.lock();
        let mut written_back = state.copies.written_back.clone();
        let mut flows = state.copies.overwriting.clone();
        drop(state);
        flows.retain(|it| it.table != table.oid && table.position_of(it.target).is_some());
        let mut copies = Vec::new();
        if !flows.is_empty() {
            for copy in self.earlier_copies(table.oid)? {
                let is_from_copy =
                    |it: &&Flow| it.table == copy.target && copy.objects.contains(&it.target);
                let columns = Vec::from_iter(flows.iter().filter(is_from_copy).map(|it| it.target));
                if !columns.is_empty() {
                    written_back.extend(columns);
                    copies.push(copy);
                }
            }
        }
        let columns = table.columns.iter();
        let columns = columns.filter(|column| written_back.contains(&column.oid));
        let cells = columns.map(|column| column.storage.cell).collect();
        Ok((cells, (!copies.is_empty()).then(|| copies.into())))
    }

    /// How many rows the transaction has inserted or updated in each table.
    fn rows_written(&self) -> BTreeMap<Oid, u64> {
        let connection = self.connection.0.state.lock();
        let mut counts = BTreeMap::new();
        for (table, log) in connection.writes.iter() {
            let log = log.lock();
            let rows = log.rows(None, connection.tick).filter(|it| !it.deleted);
            counts.insert(*table, rows.count() as u64);
        }
        counts
    }

    /// How many rows a table had when the transaction first used it.
    fn rows_at_first(&self, table: Oid) -> Option<u64> {
        let first = self.reader.first_uses.lock().get(&table).cloned()?;
        Some(first.row_count(TableId(table)))
    }

    /// The copies that the transaction has made so far, of tables that peers can write. They lack what they have seen.
    pub(super) fn own_copies(&self) -> Vec<CopyRecord> {
        let state = self.state.lock();
        let copies = &state.copies;
        let traced = copies.copied.clone();
        let may_have_others = copies.has_written_after_query
            || copies.has_unknown_sources
            || !copies.read_by_client.is_empty();
        drop(state);
        if traced.is_empty() && !may_have_others {
            return Vec::new();
        }
        let (catalog, written) = (self.catalog(), self.rows_written());
        let mut flows = self.flows_to_new_objects();
        flows.extend(self.flows_after_queries(&catalog, &written));
        flows.extend(&traced);

        let mut copies = BTreeMap::new();
        for flow in flows {
            if !is_written_by_peers(&catalog, flow.table) {
                continue;
            }
            let copy = copies.entry((flow.table, flow.target));
            let copy = copy.or_insert_with(|| CopyRecord::new(flow.table, flow.target));
            copy.objects.insert(flow.source);
        }
        copies.into_values().collect()
    }

    /// The copies that the transaction's new and changed triggers stand for, also those that it has dropped again.
    fn copies_by_triggers(&self) -> Result<Vec<CopyRecord>> {
        let defined = BTreeSet::from_iter(self.state.lock().definitions.iter().map(|it| it.1));
        let store = self.database().store();
        // A node that joins later, or that gets the table together with its trigger, never writes without it.
        if defined.is_empty() || is_alone(store)? {
            return Ok(Vec::new());
        }
        let (now, catalog) = (store.snapshot(), self.catalog());
        let before = catalog_of(&now);
        let mut copies = Vec::new();
        for (oid, table) in changed_triggers(before, &catalog, &defined) {
            if is_written_by_peers(before, table)
                && let Some(table) = catalog.table(table)
            {
                let first = self.reader.first_uses.lock().get(&table.oid).cloned();
                let columns = table.columns.iter().map(|it| it.oid);
                copies.push(CopyRecord {
                    objects: columns.chain([table.oid]).collect(),
                    seen: self.seen_in(first.as_ref().unwrap_or(&now), table.oid)?,
                    ..CopyRecord::new(table.oid, oid)
                });
            }
        }
        Ok(copies)
    }

    /// The copies of a table that earlier transactions have made.
    fn earlier_copies(&self, table: Oid) -> Result<Vec<CopyRecord>> {
        let store = self.database().store();
        let mut earlier = stored_records(&store.snapshot(), table)?;
        earlier.extend(shared_records(store, table)?);
        let connection = self.connection.0.state.lock();
        let of_session = connection.copies.of(table).filter(|it| it.counts);
        earlier.extend(of_session.map(|it| it.record.clone()));
        Ok(earlier)
    }

    /// The copies that a DROP of `object` goes by, which is `table` or a column of it.
    pub(super) fn copies_before_drop(
        &self,
        object: Oid,
        table: &Table,
    ) -> Result<Option<EarlierCopies>> {
        let (mut copies, catalog) = (self.earlier_copies(table.oid)?, self.catalog());
        copies.extend(
            self.copy_by_client(table.oid)
                .filter(|_| table.is_replicated()),
        );
        copies.retain(|it| it.concerns(object, table, &catalog));
        Ok((!copies.is_empty()).then(|| copies.into()))
    }

    /// A copy of the table and how many rows it wrote, if it was the last thing that this session wrote.
    fn preceding_copy(&self, table: Oid) -> Option<(CopyRecord, u64)> {
        let start = self.start();
        let connection = self.connection.0.state.lock();
        let preceding = connection.copies.of(table).filter(|it| {
            it.counts && it.next_tick == Some(start) && it.record.objects.contains(&table)
        });
        let oldest = preceding.min_by_key(|it| it.record.first_at)?;
        Some((oldest.record.clone(), oldest.rows))
    }

    /// For a TRUNCATE: that copy.
    pub(super) fn copy_before_truncate(&self, table: Oid) -> Option<EarlierCopies> {
        self.preceding_copy(table).map(|(copy, _)| [copy].into())
    }

    /// For the commit of a DELETE: that copy, unless it takes so few of the rows that it has another purpose.
    pub(super) fn copy_before_delete(&self, table: Oid) -> Option<EarlierCopies> {
        let (copy, copied) = self.preceding_copy(table)?;
        let writes = Arc::clone(&self.connection.0.state.lock().writes);
        let written = writes.get(&table)?.lock().rows_written() as u64;
        (2 * written >= copied).then(|| [copy].into())
    }

    /// The writes to a table that the snapshot `first` has.
    pub(super) fn seen_in(
        &self,
        first: &siding_store::Snapshot,
        table: Oid,
    ) -> Result<Arc<SeenWrites>> {
        let vectors = &self.database().copied_vectors.0;
        if let Some(known) = vectors.lock().get(&table)
            && known.sequence <= first.sequence()
            && !has_merged(first, known.sequence, TableId(table))
        {
            return Ok(Arc::clone(&known.seen));
        }
        let seen = Arc::new(SeenWrites::of(first)?);
        let entry = CopiedVector {
            sequence: first.sequence(),
            seen: Arc::clone(&seen),
            read_at: Instant::now(),
        };
        vectors.lock().insert(table, entry);
        Ok(seen)
    }

    /// Has the commit store what the transaction's copies have seen. The result is for [`Self::publish_copies`].
    pub(super) fn store_copies(&self) -> Result<CommittedCopies> {
        let (mut committed, copies) = (CommittedCopies::default(), self.own_copies());
        for copy in self.copies_by_triggers()? {
            self.store_record(copy, &mut committed)?;
        }
        if copies.is_empty() {
            return Ok(committed);
        }
        let rows_written = self.rows_written();
        let most_written = rows_written.values().copied().max().unwrap_or(0);
        let fills_new_object = !self.flows_to_new_objects().is_empty();
        let state = self.state.lock();
        let has_defined = !state.definitions.is_empty();
        let is_scripted = state.copies.has_unknown_sources || state.copies.has_run_script;
        let traced =
            BTreeSet::from_iter(state.copies.copied.iter().map(|it| (it.table, it.target)));
        drop(state);

        for mut copy in copies {
            let first = self.reader.first_uses.lock().get(&copy.table).cloned();
            let Some(first) = first else {
                continue;
            };
            let rows = first.row_count(TableId(copy.table));
            let is_traced = traced.contains(&(copy.table, copy.target));
            // What the transaction wrote to the original itself says nothing of the size of a copy in another table.
            let mut written = most_written;
            if is_traced && copy.target != copy.table && rows_written.contains_key(&copy.target) {
                let others = rows_written.iter().filter(|(it, _)| **it != copy.table);
                written = others.map(|(_, rows)| *rows).max().unwrap_or(0);
            }
            let is_large = has_defined || written >= BATCH_ROWS_MIN.min(rows.div_ceil(2));
            if !is_large && !is_traced {
                continue;
            }
            // A look-up in a small table easily writes as many rows as that has. Only its session's DROP goes by that.
            let is_evident = is_traced
                || has_defined
                || is_scripted
                || fills_new_object
                || written >= BATCH_ROWS_MIN;
            let is_stored = is_large && is_evident && !is_temporary(copy.target);

            let connection = self.connection.0.state.lock();
            let next_tick = is_evident.then_some(connection.tick);
            let last = connection.copies.0.get(&(copy.table, copy.target));
            let (rows_before, has_counted) = last.map_or((0, false), |it| (it.rows, it.counts));
            // Look-ups are no first batch of a copy that is large by itself.
            let last = last.filter(|it| it.counts || !is_large);
            let last = last.map(|it| it.record.clone());
            drop(connection);

            copy.seen = match &last {
                Some(last) if !is_large => Arc::clone(&last.seen),
                _ => self.seen_in(&first, copy.table)?,
            };
            if is_stored {
                self.store_record(copy.clone(), &mut committed)?;
            }
            let copied = written + if is_large { 0 } else { rows_before };
            committed.of_session.push(SessionCopy {
                record: copy.after(last.as_ref()),
                rows: copied,
                counts: is_large || has_counted || copied >= BATCH_ROWS_MIN.min(rows),
                next_tick,
            });
        }
        Ok(committed)
    }

    fn store_record(&self, copy: CopyRecord, committed: &mut CommittedCopies) -> Result<()> {
        let key = copy.key();
        let stored = self.local(&key)?;
        let stored = stored.map(|it| CopyRecord::decode(&it)).transpose()?;
        let copy = copy.after(stored.as_ref());
        if stored.is_none_or(|stored| copy.adds_to(&stored)) {
            self.put_local(&key, to_bytes(&copy));
            committed.stored.push(copy);
        }
        Ok(())
    }

    /// To be called once the transaction has committed.
    pub(super) fn publish_copies(&self, committed: CommittedCopies) {
        let thinned = std::mem::take(&mut self.state.lock().copies.thinned);
        if committed.of_session.is_empty() && committed.stored.is_empty() && thinned.is_empty() {
            return;
        }
        if !committed.stored.is_empty()
            && let Err(error) = share(self.database().store(), &committed.stored)
        {
            tracing::warn!("the other depots could not be told of a table's copy: {error}");
        }
        let catalog = self.connection.catalog();
        let SessionCopies(copies) = &mut self.connection.0.state.lock().copies;
        for copy in committed.of_session {
            copies.insert((copy.record.table, copy.record.target), copy);
        }
        // A job that archives rows and deletes them starts afresh in its next round.
        copies.retain(|(table, _), _| !thinned.contains(table) && catalog.table(*table).is_some());
    }
}

impl SessionCopies {
    fn of(&self, table: Oid) -> impl Iterator<Item = &SessionCopy> {
        let range = self.0.range((table, Oid::MIN)..=(table, Oid::MAX));
        range.map(|(_, copy)| copy)
    }
}
