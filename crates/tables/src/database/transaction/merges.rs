//! What merges may do under an open transaction.
//!
//! A merge takes no lock, so it can bring rows and definitions that PostgreSQL's locks would have
//! kept out. Three rules make up for that:
//!
//! - **A transaction that has locked writers out of a table sees no more merges into it.** They count as
//!   coming after its commit, so a migration works on rows that stand still. It must see its own node's
//!   commits, though, a changed schema, and the other tables that it uses. Each brings it up to date with
//!   all merges, since it must not see half of one. A new constraint then passes over the rows that came.
//! - **What arrived after it first read a table is a late write.** DROP, TRUNCATE and a rewrite leave
//!   it alone, so it survives or is listed. So does a DELETE that follows a query, a copy or a lock.
//!   Nothing that the transaction reads or copies afterwards changes that.
//!   `copies.rs` extends this to a copy that an earlier transaction has made.
//! - **A snapshot keeps its schema.** Above READ COMMITTED, a transaction does not see definitions that
//!   were merged after its snapshot, until it runs DDL. It sees its own node's, as in PostgreSQL, but a
//!   reader goes back to its snapshot's for each statement that reads a table which they have rewritten.
//!   At any level, it fails with 40001 if it goes on to write a table
//!   that a peer has redefined since it first used it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use siding_store::{BlobRef, Cell, ColumnId, Document, NodeId, Record, RowId, RowKey, TableId};
use siding_values::Result;

use super::copy_records::EarlierCopies;
use super::{Isolation, LockedRow, State, Transaction};
use crate::database::locks::TableLock;
use crate::derive::catalog_of;
use crate::errors::{concurrent, from_store, schema_moved};
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::identity::is_temporary;
use crate::schema::catalog::stored::DEFINITIONS;
use crate::schema::catalog::{Catalog, Column, Definition, Oid, Table};
use crate::schema::late_defaults::FILLED_AT;
use crate::schema::layout::cell_for_overwritten;
use crate::schema::row_version::RowVersion;
use crate::schema::sums::Sum;

/// Counts the commits of this node's sessions.
#[derive(Default)]
pub(crate) struct LocalCommits {
    begun: AtomicU64,
    ended: AtomicU64,
}

impl LocalCommits {
    pub fn count<T>(&self, commit: impl FnOnce() -> T) -> T {
        self.begun.fetch_add(1, Ordering::SeqCst);
        let outcome = commit();
        self.ended.fetch_add(1, Ordering::SeqCst);
        outcome
    }
}

/// What a transaction remembers for the sake of these rules.
#[derive(Default)]
pub(super) struct Sight {
    /// What it reads while it has locked writers out, and how many local commits that is known to have.
    held: Option<(siding_store::Snapshot, u64)>,
    /// Above READ COMMITTED, the newest stored schema that has no definition merged after the snapshot.
    pub schema: Option<Arc<Catalog>>,
    /// Whether `schema` is no longer the newest, because of a merge or of a migration that the snapshot does not fit.
    pub keeps_schema: bool,
    /// If it has had to take its snapshot's schema, for a table that its own node has rewritten: the one that it left.
    newer_schema: Option<Arc<Catalog>>,
    /// Whether it has locked anything for more than reading.
    is_writer: bool,
    /// The rows that it has locked with FOR UPDATE or its kin, as they were stored at the first such lock.
    locked_rows: HashMap<RowId, Arc<[u8]>>,
    /// The tables in which it has locked a row, also by an UPDATE, each with the snapshot of the first such lock.
    first_row_locks: HashMap<Oid, siding_store::Snapshot>,
}

impl State {
    /// Whether the transaction has defined anything but temporary objects.
    fn has_defined_for_all(&self) -> bool {
        let mut defined = self.definitions.iter();
        defined.any(|(_, oid, _)| !is_temporary(*oid))
    }
}

pub(super) fn has_merged(now: &siding_store::Snapshot, since: u64, table: TableId) -> bool {
    now.merged_since(since).any(|it| it == table)
}

fn has_merged_schema(now: &siding_store::Snapshot, since: &siding_store::Snapshot) -> bool {
    !Arc::ptr_eq(catalog_of(now), catalog_of(since))
        && has_merged(now, since.sequence(), DEFINITIONS)
}

impl Transaction {
    /// The newest committed rows that the transaction is to see.
    pub(super) fn stored(&self) -> siding_store::Snapshot {
        let (store, commits) = (self.database().store(), &self.database().local_commits);
        if !self.reader.has_locked_writers_out() {
            return store.snapshot();
        }
        // A commit that ends between these two lines only makes the next call take a new snapshot.
        let ended = commits.ended.load(Ordering::SeqCst);
        let now = store.snapshot();
        let sight = &mut self.state.lock().sight;
        let has_passed_a_lock = |held: &siding_store::Snapshot| {
            let lockouts = self.reader.lockouts.lock();
            lockouts
                .iter()
                .any(|it| has_merged(&now, held.sequence(), TableId(it.table)))
        };
        if let Some((held, known_commits)) = &sight.held
            && has_passed_a_lock(held)
            && *known_commits == commits.begun.load(Ordering::SeqCst)
            && Arc::ptr_eq(catalog_of(held), catalog_of(&now))
            && held.holdings() == now.holdings()
            && held.hidden_scopes() == now.hidden_scopes()
        {
            return held.clone();
        }
        sight.held = Some((now.clone(), ended));
        now
    }

    /// Lets the next statement see all that has been merged, for a client that has waited for a sync.
    pub fn catch_up_with_merges(&self) {
        self.state.lock().sight.held = None;
    }

    /// The same if there was a merge into `table`, and the transaction has not locked writers out of that.
    pub(super) fn catch_up_with_table(&self, table: Oid) {
        if !self.reader.has_locked_writers_out() || self.reader.locked_out_since(table).is_some() {
            return;
        }
        let now = self.database().store().snapshot();
        let held = &mut self.state.lock().sight.held;
        held.take_if(|(held, _)| has_merged(&now, held.sequence(), TableId(table)));
    }

    /// The same for any table, before a statement that may read some without locking them first.
    ///
    /// A stable function locks its tables only when it runs, and by then has its caller's snapshot.
    pub fn catch_up_with_unlocked_tables(&self) {
        let Some((held, _)) = self.state.lock().sight.held.clone() else {
            return;
        };
        let now = self.database().store().snapshot();
        for TableId(table) in now.merged_since(held.sequence()) {
            if catalog_of(&now).table(table).is_some() {
                self.catch_up_with_table(table);
            }
        }
    }

    /// The committed schema that the transaction is to see.
    pub(super) fn stored_catalog(&self) -> Arc<Catalog> {
        let now = self.database().store().snapshot();
        let state = &mut *self.state.lock();
        let (Some(pinned), Some(schema)) = (&state.pinned, &mut state.sight.schema) else {
            return Arc::clone(catalog_of(&now));
        };
        let newest = catalog_of(&now);
        if !state.sight.keeps_schema && !Arc::ptr_eq(schema, newest) {
            if state.is_dumping || has_merged_schema(&now, pinned) {
                state.sight.keeps_schema = true;
            } else {
                *schema = Arc::clone(newest);
            }
        }
        Arc::clone(schema)
    }

    /// Has the transaction see the newest schema from now on, as it must to define something. It can then no longer
    /// read a table that has changed since its snapshot.
    pub fn follow_newest_schema(&self) {
        let sight = &mut self.state.lock().sight;
        (sight.schema, sight.keeps_schema) = (None, false);
    }

    /// To be called once a relation is locked, or with `None` before a read of the catalogs, which show all tables.
    ///
    /// A reader of a table that its own node has rewritten since the snapshot takes the snapshot's schema. A writer
    /// must obey its node's newest rules. If the schema changes, the statement is bound again.
    pub fn choose_schema(&self, relation: Option<Oid>, mode: TableLock) {
        if self.isolation() == Isolation::ReadCommitted {
            return;
        }
        let catalog = self.stored_catalog();
        let now = self.database().store().snapshot();
        let state = &mut *self.state.lock();
        let has_defined = state.has_defined_for_all();
        let sight = &mut state.sight;
        sight.is_writer |= mode > TableLock::AccessShare;
        let (Some(pinned), Some(schema)) = (&state.pinned, &mut sight.schema) else {
            return;
        };
        if sight.is_writer {
            sight.keeps_schema = sight.keeps_schema && has_merged_schema(&now, pinned);
            return;
        }
        let then = catalog_of(pinned);
        let is_unreadable = |table: &Arc<Table>| !can_read(then, table);
        let needs_old_schema = match relation {
            _ if Arc::ptr_eq(then, &catalog) => false,
            Some(relation) => catalog.table(relation).is_some_and(is_unreadable),
            None => catalog.tables().any(is_unreadable),
        };
        if needs_old_schema && !has_defined {
            *schema = Arc::clone(then);
            sight.keeps_schema = true;
            sight.newer_schema = Some(catalog);
        }
    }

    /// Whether this is a reader that has had to take its snapshot's schema, and could still take its node's newer one.
    /// Each of its statements must then choose between them.
    pub fn has_two_schemas(&self) -> bool {
        let state = self.state.lock();
        state.sight.newer_schema.is_some()
            && state.sight.schema.is_some()
            && !state.sight.is_writer
            && !state.has_defined_for_all()
    }

    /// Has such a reader see its snapshot's schema.
    pub fn take_snapshots_schema(&self) {
        let State { pinned, sight, .. } = &mut *self.state.lock();
        sight.schema = pinned.as_ref().map(|it| Arc::clone(catalog_of(it)));
        sight.keeps_schema = true;
    }

    /// Has such a reader see its node's newest schema that has no peer's change since the snapshot.
    pub fn take_newer_schema(&self) {
        let now = self.database().store().snapshot();
        let State { pinned, sight, .. } = &mut *self.state.lock();
        sight.keeps_schema = pinned
            .as_ref()
            .is_some_and(|it| has_merged_schema(&now, it));
        if !sight.keeps_schema {
            sight.newer_schema = Some(Arc::clone(catalog_of(&now)));
        }
        sight.schema = sight.newer_schema.clone();
    }

    /// Has such a reader see that newer schema, but with its snapshot's definitions of the tables that were rewritten or replaced.
    /// A table that was renamed to make way for another has its old name if `keeps_old_names`, and else its new one.
    pub fn take_mixed_schema(&self, keeps_old_names: bool) {
        self.take_newer_schema();
        let State { pinned, sight, .. } = &mut *self.state.lock();
        if let (Some(pinned), Some(schema)) = (pinned, &mut sight.schema) {
            *schema = Arc::new(mix(catalog_of(pinned), schema, keeps_old_names));
            sight.keeps_schema = true;
        }
    }

    /// Whether this version of a table can read the rows of the transaction's one snapshot, if it has one.
    pub fn can_read_snapshot(&self, table: &Table) -> bool {
        let pinned = &self.state.lock().pinned;
        pinned
            .as_ref()
            .is_none_or(|it| can_read(catalog_of(it), table))
    }

    /// Fails if the transaction has kept an older schema, in which it must not define anything.
    pub(super) fn require_newest_schema(&self) -> Result<()> {
        self.stored_catalog();
        if self.state.lock().sight.keeps_schema {
            return Err(concurrent("change of the schema"));
        }
        Ok(())
    }

    /// To be called once a relation is locked. Fails if the transaction writes to it, and has used
    /// it under a definition that a peer has since replaced.
    pub(super) fn require_same_definition(&self, relation: Oid, mode: TableLock) -> Result<()> {
        let now = self.database().store().snapshot();
        let newest = catalog_of(&now);
        let is_writing = mode > TableLock::AccessShare;
        if self.require_newest_schema().is_err() {
            let is_same = !is_writing || writes_alike(&self.stored_catalog(), newest, relation);
            return if is_same { Ok(()) } else { Err(schema_moved()) };
        }

        let writes = Arc::clone(&self.connection.0.state.lock().writes);
        if !is_writing && writes.is_empty() {
            return Ok(());
        }
        let Some(table) = newest.table(relation) else {
            return Ok(());
        };
        for (oid, first) in self.reader.first_uses.lock().iter() {
            if has_merged_schema(&now, first)
                && (is_writing || writes.contains_key(oid))
                && let Some(used) = catalog_of(first).table(*oid)
            {
                let is_redefined = *oid == relation && !has_same_cells(used, table);
                let is_replaced =
                    *oid != relation && (used.schema, &used.name) == (table.schema, &table.name);
                if is_redefined || is_replaced {
                    return Err(schema_moved());
                }
            }
        }
        Ok(())
    }

    /// Fails if one of these tables has changed since `snapshot` in a way that its rows there do not show.
    ///
    /// That takes a snapshot which is older than the table's lock, or which a stable function has
    /// from its caller. A new column does no harm unless the statement `needs_column`.
    pub fn require_readable(
        &self,
        snapshot: &Snapshot,
        tables: impl IntoIterator<Item = Oid>,
        needs_column: impl Fn(Oid) -> bool,
    ) -> Result<()> {
        let (then, catalog) = (snapshot.catalog(), self.stored_catalog());
        if Arc::ptr_eq(then, &catalog) {
            return Ok(());
        }
        let now = self.database().store().snapshot();
        let sees_merged_schema = self.state.lock().sight.schema.is_none();
        let is_peers_change = sees_merged_schema && has_merged_schema(&now, &snapshot.stored);
        for oid in tables {
            let Some(table) = catalog.table(oid) else {
                continue;
            };
            let is_readable = match then.table(oid) {
                Some(earlier) if is_peers_change => added_columns(earlier, table)
                    .is_some_and(|added| !added.iter().any(|it| needs_column(it.oid))),
                _ => !is_peers_change && can_read(then, table),
            };
            if !is_readable {
                return Err(concurrent("change of the schema"));
            }
        }
        Ok(())
    }

    /// Remembers a row that FOR UPDATE has locked, so that deleting or overwriting it erases no later merge.
    pub fn note_locked_row(&self, snapshot: &Snapshot, row: &LockedRow) {
        self.note_locked_version(row.id, &row.version);
        if row.version.base.is_some() {
            self.note_claimed_row(row);
        }
        self.note_row_lock_in(snapshot, row.table.oid);
    }

    /// See [`Self::first_lock_of_a_parent`].
    pub(super) fn note_row_lock_in(&self, snapshot: &Snapshot, table: Oid) {
        let first = &mut self.state.lock().sight.first_row_locks;
        first
            .entry(table)
            .or_insert_with(|| snapshot.stored.clone());
    }

    pub(super) fn note_locked_version(&self, row: RowId, version: &RowVersion) {
        if let Some(base) = &version.base {
            let locked = &mut self.state.lock().sight.locked_rows;
            locked.entry(row).or_insert_with(|| Arc::clone(base));
        }
    }

    /// What that has remembered, or the row as it was under its table's lock, if that came first and a merge has passed it.
    pub(super) fn as_first_locked(&self, table: &Table, row: RowId) -> Result<Option<RowVersion>> {
        let mut locked = self.state.lock().sight.locked_rows.get(&row).cloned();
        // DDL locks its table too, but only a query can have given a client its values.
        let is_relied_on = || !self.state.lock().has_defined_for_all();
        if let Some(table_lock) = self.reader.locked_out_since(table.oid)
            && (self.has_queried(table.oid) || is_relied_on())
            && let Some(LateWrites { first, .. }) =
                self.writes_between(table.oid, table_lock, &self.stored())
        {
            let row_lock = self
                .state
                .lock()
                .sight
                .first_row_locks
                .get(&table.oid)
                .cloned();
            if locked.is_none() || row_lock.is_some_and(|it| it.sequence() > first.sequence()) {
                let then = first.with_row(table.key(row), |it| it.0.into());
                locked = then.map_err(from_store)?.or(locked);
            }
        }
        Ok(locked.map(RowVersion::stored))
    }

    /// What tells a table's late writes from those that the transaction has seen, if `now` may have any.
    pub(super) fn late_writes(
        &self,
        table: Oid,
        now: &siding_store::Snapshot,
    ) -> Option<LateWrites> {
        let first = self.reader.first_uses.lock().get(&table).cloned();
        let first = self.state.lock().pinned.clone().or(first)?;
        self.writes_between(table, first, now)
    }

    /// The same, where also all is late that an earlier transaction's copy has not `seen`, if there is one.
    pub(super) fn writes_after_copy(
        &self,
        table: Oid,
        seen: Option<EarlierCopies>,
        now: &siding_store::Snapshot,
    ) -> Option<LateWrites> {
        let late = self.late_writes(table, now);
        if seen.is_none() {
            return late;
        }
        Some(LateWrites {
            first: late.map_or_else(|| now.clone(), |it| it.first),
            authors: Authors {
                seen_by_copy: seen,
                ..self.authors(now)
            },
        })
    }

    /// The same for a DELETE, which counts all as seen unless it follows a query, a copy or a lock.
    pub(super) fn writes_unseen_by_delete(
        &self,
        table: Oid,
        seen: Option<EarlierCopies>,
        now: &siding_store::Snapshot,
    ) -> Option<LateWrites> {
        let late = if seen.is_some() || self.may_have_copied(table) || self.has_queried(table) {
            self.writes_after_copy(table, seen, now)
        } else if let Some(table_lock) = self.reader.locked_out_since(table)
            && !self.state.lock().has_defined_for_all()
        {
            self.writes_between(table, table_lock, now)
        } else {
            self.writes_past_lock(table, now)
        };
        match (late, self.first_lock_of_a_parent(table)) {
            (None, Some(locked)) => self.writes_between(table, locked, now),
            (Some(late), Some(first)) if first.sequence() < late.first.sequence() => {
                Some(LateWrites { first, ..late })
            }
            (late, _) => late,
        }
    }

    /// For `ON DELETE SET NULL` or `SET DEFAULT`, which leave nothing to list. Fails if a peer has given the child these
    /// columns' values since the [first lock of a parent](Self::first_lock_of_a_parent).
    pub fn require_known_child(&self, child: &LockedRow, columns: &[usize]) -> Result<()> {
        let table = &child.table;
        if let Some(locked) = self.first_lock_of_a_parent(table.oid)
            && let latest = self.latest()
            && let Some(late) = self.writes_between(table.oid, locked, &latest.stored)
        {
            let cells = Vec::from_iter(columns.iter().map(|it| table.columns[*it].storage.cell));
            if late.has_decided(&latest, table, child.id, &cells)? {
                return Err(concurrent("reference to a locked row on another node"));
            }
        }
        Ok(())
    }

    /// When the transaction first locked, alone or with its table, a row that one of the table's may descend from. In
    /// PostgreSQL that keeps new children out, so a client need not look for them again before it deletes the row.
    fn first_lock_of_a_parent(&self, table: Oid) -> Option<siding_store::Snapshot> {
        if !self.reader.has_locked_writers_out()
            && self.state.lock().sight.first_row_locks.is_empty()
        {
            return None;
        }
        let (catalog, mut ancestors, mut waiting) = (self.catalog(), BTreeSet::new(), vec![table]);
        while let Some(child) = waiting.pop() {
            let constraints = catalog
                .table(child)
                .into_iter()
                .flat_map(|it| &it.constraints);
            for link in constraints.filter_map(|it| catalog.link(it)) {
                if ancestors.insert(link.parent.oid) {
                    waiting.push(link.parent.oid);
                }
            }
        }
        let of_row = |table| self.state.lock().sight.first_row_locks.get(table).cloned();
        let locks = ancestors
            .iter()
            .flat_map(|it| [of_row(it), self.reader.locked_out_since(*it)]);
        locks.flatten().min_by_key(siding_store::Snapshot::sequence)
    }

    /// What peers have written to a table since the transaction has both read it and locked writers out.
    pub(super) fn writes_past_lock(
        &self,
        table: Oid,
        now: &siding_store::Snapshot,
    ) -> Option<LateWrites> {
        let locked = self.reader.locked_out_since(table)?;
        let first = self.reader.first_uses.lock().get(&table).cloned()?;
        let later = std::cmp::max_by_key(locked, first, siding_store::Snapshot::sequence);
        self.writes_between(table, later, now)
    }

    fn writes_between(
        &self,
        table: Oid,
        first: siding_store::Snapshot,
        now: &siding_store::Snapshot,
    ) -> Option<LateWrites> {
        let authors = self.authors(now);
        has_merged(now, first.sequence(), TableId(table)).then_some(LateWrites { first, authors })
    }

    pub(super) fn take_locked_rows(&self, now: &siding_store::Snapshot) -> LockedRows {
        let rows = std::mem::take(&mut self.state.lock().sight.locked_rows);
        LockedRows {
            rows,
            authors: self.authors(now),
        }
    }

    pub(super) fn authors(&self, now: &siding_store::Snapshot) -> Authors {
        Authors {
            now: now.clone(),
            this_node: self.database().store().node(),
            seen_by_copy: None,
        }
    }
}

/// The rows that a transaction has locked with FOR UPDATE or its kin, as they were stored then.
pub(super) struct LockedRows {
    rows: HashMap<RowId, Arc<[u8]>>,
    authors: Authors,
}

impl LockedRows {
    /// Has the transaction shown nowhere without these rows as it locked them.
    pub fn add_to_basis(&self, draft: &mut siding_store::WriteSet) -> Result<()> {
        if draft.may_go_ahead() {
            for (id, locked) in &self.rows {
                draft.depend_on_locked(*id, &Record(locked).document().map_err(from_store)?);
            }
        }
        Ok(())
    }

    /// A row without the writes that were merged after it was locked.
    pub fn seen_part(&self, row: RowId, document: Document) -> Result<Document> {
        let Some(locked) = self.rows.get(&row) else {
            return Ok(document);
        };
        let locked = Record(locked).document().map_err(from_store)?;
        self.authors.without_late_cells(&locked, document)
    }
}

type KeptValue = (ColumnId, Vec<u8>);

/// Tells what peers have written to a table after the snapshot `first`.
#[derive(Clone)]
pub(super) struct LateWrites {
    pub first: siding_store::Snapshot,
    authors: Authors,
}

impl LateWrites {
    /// Whether some may have arrived before the transaction began.
    pub fn follows_earlier_copy(&self) -> bool {
        self.authors.seen_by_copy.is_some()
    }

    /// The cells that keep those late values of a row's `cells` which `version` overwrites, so that they are listed.
    /// Also whether there is one that no cell can keep.
    pub fn keep_overwritten(
        &self,
        (table, key): (&Table, RowKey),
        version: &RowVersion,
        cells: &[ColumnId],
    ) -> Result<(Vec<KeptValue>, bool)> {
        let document = self.authors.now.document(key).map_err(from_store)?;
        let (mut kept, mut is_any_left) = (Vec::new(), false);
        for &cell in cells {
            let Some(new) = version.change(cell) else {
                continue;
            };
            let mut sums = table.sums().map(|(_, sum)| sum);
            let total = match sums.find(|sum| sum.column.storage.cell == cell) {
                Some(sum) => self.late_total(key, sum, version.seen()?)?,
                None => None,
            };
            let Some(old) = total.as_deref().or(document.value(cell)) else {
                continue;
            };
            if old == new || (total.is_none() && !self.has_any(key, &document, &[cell])?) {
                continue;
            }
            // A reference to a large value must stay in its cell, and a value that is listed must stay listed.
            let keeper = cell_for_overwritten(cell);
            if BlobRef::decode(old).is_some() || document.cell(keeper).is_some_and(|it| !it.erased)
            {
                // After an earlier transaction's copy a retry would fail again, so a `removed` entry keeps the row.
                let as_began = self.first.document(key).map_err(from_store)?;
                if self.follows_earlier_copy() && as_began == document {
                    is_any_left = true;
                    continue;
                }
                return Err(concurrent("update"));
            }
            kept.push((keeper, old.to_vec()));
        }
        Ok((kept, is_any_left))
    }

    /// The total of a sum in the row that an update has `found`, as a cell, if it has late additions.
    fn late_total(&self, key: RowKey, sum: Sum, found: Document) -> Result<Option<Vec<u8>>> {
        let earlier = self.first.document(key).map_err(from_store)?;
        let known = earlier.tallies(sum.cells.tallies);
        for tally in found.tallies(sum.cells.tallies) {
            let is_known = known.iter().any(|it| it.version == tally.version);
            if self.authors.is_unseen(is_known, &found, tally)?
                && let Some(total) = sum.read(&found)
            {
                let mut bytes = Vec::new();
                sum.column.encode(&total.value, &mut bytes);
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }

    /// Whether one of these cells of a row is late.
    pub fn has_any(&self, key: RowKey, document: &Document, cells: &[ColumnId]) -> Result<bool> {
        let earlier = self.first.document(key).map_err(from_store)?;
        for cell in cells.iter().filter_map(|cell| document.cell(*cell)) {
            if self.authors.is_late(&earlier, document, cell)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a row had left this node's scopes. If it is back, it has come with cells that are not new.
    pub fn was_away(&self, key: RowKey) -> Result<bool> {
        let earlier = self.first.document(key).map_err(from_store)?;
        Ok(!earlier.is_empty() && !earlier.is_visible())
    }

    /// Whether a row has changed scope since, and so may have been away in between.
    pub fn has_moved(&self, key: RowKey) -> Result<bool> {
        let earlier = self.first.document(key).map_err(from_store)?;
        let now = self.authors.now.document(key).map_err(from_store)?;
        Ok(earlier.cell(ColumnId::RELOCATION) != now.cell(ColumnId::RELOCATION))
    }

    /// Whether a late insert or update has given a row these cells, none of which the transaction has written.
    pub fn has_decided(
        &self,
        latest: &Snapshot,
        table: &Table,
        row: RowId,
        cells: &[ColumnId],
    ) -> Result<bool> {
        if let Some(own) = latest.own_write(table, row)
            && let version = own.version()?
            && cells.iter().any(|cell| version.change(*cell).is_some())
        {
            return Ok(false);
        }
        let key = table.key(row);
        let document = latest.stored.document(key).map_err(from_store)?;
        self.has_any(key, &document, &[cells, &[ColumnId::LOCATION]].concat())
    }

    /// Calls `visit` with each row of the table that a peer has deleted late, without its late values.
    pub fn for_each_delete(
        &self,
        table: Oid,
        mut visit: impl FnMut(RowKey, &Document) -> Result<()>,
    ) -> Result<()> {
        let rows = if self.follows_earlier_copy() {
            self.authors.now.graves(TableId(table))
        } else {
            self.first.rows(TableId(table))
        };
        for row in rows.documents() {
            let (key, _) = row.map_err(from_store)?;
            let earlier = self.first.document(key).map_err(from_store)?;
            let document = self.authors.now.document(key).map_err(from_store)?;
            if let Some(deleted) = document.cell(ColumnId::DELETED)
                && self.authors.is_late(&earlier, &document, deleted)?
            {
                visit(key, &self.authors.without_late_cells(&earlier, document)?)?;
            }
        }
        Ok(())
    }

    /// A row without its late values.
    pub fn seen_part(&self, key: RowKey, document: Document) -> Result<Document> {
        let earlier = self.first.document(key).map_err(from_store)?;
        self.authors.without_late_cells(&earlier, document)
    }
}

/// Tells peers' writes from those of this node's other sessions, which count as seen, as in PostgreSQL.
#[derive(Clone)]
pub(super) struct Authors {
    now: siding_store::Snapshot,
    this_node: NodeId,
    /// If earlier transactions have copied the rows, what they had.
    seen_by_copy: Option<EarlierCopies>,
}

impl Authors {
    /// Whether `cell`, which is one of `document`'s, came by a merge and is newer than `earlier`.
    fn is_late(&self, earlier: &Document, document: &Document, cell: &Cell) -> Result<bool> {
        let is_known = earlier
            .cell(cell.column)
            .is_some_and(|known| known.version >= cell.version);
        self.is_unseen(is_known, document, cell)
    }

    /// Whether a peer's `cell` is missing from a copy, or from the transaction's first snapshot unless it `is_known`.
    fn is_unseen(&self, is_known: bool, document: &Document, cell: &Cell) -> Result<bool> {
        if cell.erased || cell.version.time == FILLED_AT {
            return Ok(false);
        }
        let mut is_copied = true;
        for copy in self.seen_by_copy.as_deref().unwrap_or_default() {
            if copy.seen.has(document, cell) {
                continue;
            }
            let Some(depot) = copy.other_depot else {
                is_copied = false;
                continue;
            };
            // To the depot that made the copy, this node's sessions are a peer's too.
            if self.now.written_by(document, cell).map_err(from_store)? != Some(depot) {
                return Ok(true);
            }
        }
        if is_known && is_copied {
            return Ok(false);
        }
        let is_local = self.now.is_local_write(self.this_node, document, cell);
        Ok(!is_local.map_err(from_store)?)
    }

    fn without_late_cells(&self, earlier: &Document, document: Document) -> Result<Document> {
        if *earlier == document && self.seen_by_copy.is_none() {
            return Ok(document);
        }
        let mut seen = Vec::new();
        for cell in document.cells() {
            if !cell.column.is_user() || !self.is_late(earlier, &document, cell)? {
                seen.push(cell.clone());
            }
        }
        // A rival can be late although it is older than its column's winner, so only the edit itself tells.
        let edit = |cell: &Cell| (cell.column, cell.edit);
        let known = BTreeSet::from_iter(earlier.all_cells().map(edit));
        for rival in document.rivals() {
            if known.contains(&edit(rival))
                && !(rival.is_edit_with_value() && self.is_unseen(true, &document, rival)?)
            {
                seen.push(rival.clone());
            }
        }
        Ok(Document::from_cells(seen))
    }
}

/// Whether two versions of a table have the same columns, with the same changes of type.
fn has_same_cells(one: &Table, other: &Table) -> bool {
    added_columns(one, other).is_some_and(<[Column]>::is_empty)
}

/// The columns that `later` has after those of `earlier`, if it has all of those, with the same changes of type.
fn added_columns<'a>(earlier: &Table, later: &'a Table) -> Option<&'a [Column]> {
    let is_same = |(one, other): (&Column, &Column)| {
        one.oid == other.oid
            && one.data_type.is(&other.data_type)
            && one.storage.history == other.storage.history
    };
    let (kept, added) = later.columns.split_at_checked(earlier.columns.len())?;
    earlier
        .columns
        .iter()
        .zip(kept)
        .all(is_same)
        .then_some(added)
}

/// Whether a later version of a table can read the rows of a snapshot that has the schema `then`.
fn can_read(then: &Catalog, table: &Table) -> bool {
    match then.table(table.oid) {
        // A table that is made local has its rows under new ids.
        Some(earlier) => !was_rewritten(earlier, table) && earlier.is_local() == table.is_local(),
        // The snapshot has the rows of a table that has been replaced under its old OID.
        None => then.relation_named(table.schema, &table.name).is_none(),
    }
}

/// The schema `newer`, with the tables that cannot read a snapshot's rows as its schema `then` has them.
fn mix(then: &Catalog, newer: &Catalog, keeps_old_names: bool) -> Catalog {
    // A rewritten table keeps its old parts. A replaced one stays altogether, and its successor is left out.
    let (mut rewritten, mut replaced) = (Vec::new(), Vec::new());
    for table in newer.tables().filter(|it| !can_read(then, it)) {
        if then.table(table.oid).is_some() {
            rewritten.push(table.oid);
            continue;
        }
        replaced.push(table.oid);
        let namesake = then.relation_named(table.schema, &table.name);
        let namesake = namesake.map(|it| it.oid());
        replaced.extend(namesake.filter(|oid| keeps_old_names || newer.relation(*oid).is_none()));
    }
    let mut changes = Vec::new();
    for heading in newer.objects.all().map(Definition::heading) {
        let stays = if heading.is_part() {
            rewritten.contains(&heading.parent) || replaced.contains(&heading.parent)
        } else {
            replaced.contains(&heading.oid)
        };
        let old_cells = then.objects.get(heading.oid).map(|it| &it.cells);
        if let Some(object) = newer.objects.get(heading.oid)
            && !stays
            && old_cells != Some(&object.cells)
        {
            changes.push((heading.oid, &object.cells));
        }
    }
    then.with(changes)
}

/// Whether a change of `earlier` has written values to its rows, without which `table` reads NULL. A new
/// column that has taken the name of a dropped one may be its copy. A `USING` counts even if it is replayed
/// on reading: the rest of its transaction may have written what the new values mean. So does a cast to a
/// narrower type, since the values may have been made to fit first.
fn was_rewritten(earlier: &Table, table: &Table) -> bool {
    let replaces_another = |column: &Column| {
        let is_dropped = |it: &Column| table.position_of(it.oid).is_none();
        let mut dropped = earlier.columns.iter().filter(|it| is_dropped(it));
        dropped.any(|it| it.name == column.name)
    };
    table
        .columns
        .iter()
        .any(|column| match earlier.position_of(column.oid) {
            Some(position) => {
                let (then, now) = (&earlier.columns[position].storage, &column.storage);
                then.cell != now.cell
                    || !then.history.formulas().eq(now.history.formulas())
                    || now.history.narrows_since(&then.history)
            }
            None => {
                replaces_another(column)
                    || column.storage.fill.is_some()
                    || column.storage.history.last_rewrite().is_some()
            }
        })
}

/// Whether a write to a relation does the same under two schemas.
fn writes_alike(one: &Catalog, other: &Catalog, relation: Oid) -> bool {
    let has_same_parts = match (one.table(relation), other.table(relation)) {
        (Some(one), Some(other)) => {
            one.definition == other.definition
                && one.columns == other.columns
                && one.indexes == other.indexes
                && one.constraints == other.constraints
        }
        _ => one.definition(relation) == other.definition(relation),
    };
    has_same_parts
        && one.triggers(relation) == other.triggers(relation)
        && one.references_to(relation) == other.references_to(relation)
}
