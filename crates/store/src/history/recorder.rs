//! Making the history's entries, from each row as it was stored and as a change leaves it.
//!
//! Every change to a row comes through here, so none can be missed. A cell says which transaction wrote it. An erasure or a
//! conversion keeps the version of the write that it is about, and so is known to be a transaction's only on that one's own node.

mod sums;

use std::sync::Arc;

use foldhash::HashMap;
use siding_crdt::{
    BlobId, BlobRef, Cell, ColumnId, Dependency, Document, HybridTimestamp, Location, Role, RowKey,
    ScopeId, ScopeSet, TableId, Version, WriterId,
};
use smallvec::SmallVec;

use self::sums::{StepKind, SumChanges};
use crate::history::index::POSTING_BYTES;
use crate::history::page::{HistoryEntry, HistoryValue, Operation, Page};
use crate::history::recording::Recording;
use crate::keys::Sink;
use crate::read::schema::{Schema, Sum};

/// A search reads whole pages.
const PAGE_BYTES: u64 = 16 << 10;

/// What the schema says of the table whose rows are being recorded.
struct Columns {
    table: TableId,
    /// `None` if it has no history.
    all: Option<Vec<ColumnId>>,
    key: Vec<ColumnId>,
    sums: Vec<Box<dyn Sum>>,
}

/// The changes of a group commit in their order. Each has its version if it is a client's, and the last places that it has taken.
type Group<'a> = &'a [(Option<Version>, &'a [Dependency])];

/// A row on its way from `old` to `new`.
#[derive(Clone, Copy)]
struct Row<'r> {
    key: RowKey,
    /// With totals in place of its sums' tallies.
    old: &'r Document,
    /// The same as it was stored.
    stored: &'r Document,
    new: &'r Document,
    scopes: (ScopeId, ScopeId),
    /// See [`HistoryEntry::is_open`].
    is_open: bool,
    /// The transaction of this node's client that writes it, if any.
    client: Option<Version>,
    group: Group<'r>,
    sums: Option<&'r SumChanges>,
}

/// One column that one transaction has changed.
struct Write<'r> {
    operation: Operation,
    transaction: Version,
    column: ColumnId,
    old: Option<&'r Cell>,
    new: Option<&'r Cell>,
    /// See [`HistoryEntry::is_partial`].
    is_partial: bool,
}

type Writes<'r> = SmallVec<[Write<'r>; 8]>;

/// Fills pages with the rows that one thread writes. Each row comes once, and neighbours should come together.
pub(crate) struct Recorder<'a> {
    recording: Arc<Recording<'a>>,
    /// Those that the node shows both before and after the change. The rows of any other only come or go.
    scopes: ScopeSet,
    /// In a group commit, the rows that clients write, each with its transaction.
    clients: HashMap<RowKey, Version>,
    group: Group<'a>,
    /// No page of this recorder's has a lower serial.
    first_serial: u32,
    columns: Option<Columns>,
    page: Page,
    /// The old large values in `page`, and what they count for.
    blobs: Vec<BlobId>,
    cost_of_blobs: u64,
    has_clients_values: bool,
    /// What the plain inserts in `page` count for.
    cost_of_inserts: u64,
    /// Of the entry that is being made.
    values: Vec<u8>,
    deletes: HashMap<(Version, TableId), u64>,
}

impl<'a> Recorder<'a> {
    /// `None` if it would record nothing.
    pub fn new(
        recording: &Arc<Recording<'a>>,
        scopes: ScopeSet,
        clients: HashMap<RowKey, Version>,
        group: Group<'a>,
    ) -> Option<Self> {
        let has_client = recording.client.get().is_some() || !clients.is_empty();
        let is_needed = (recording.is_of_everything || has_client) && !recording.is_first_copy();
        is_needed.then(|| Self {
            first_serial: recording.next_serial(),
            recording: Arc::clone(recording),
            scopes,
            clients,
            group,
            columns: None,
            page: Page::default(),
            blobs: Vec::new(),
            cost_of_blobs: 0,
            has_clients_values: false,
            cost_of_inserts: 0,
            values: Vec::new(),
            deletes: HashMap::default(),
        })
    }

    /// Takes in that the row `key` goes from `old` to `new`, under `schema`.
    pub fn row(
        &mut self,
        schema: &dyn Schema,
        (key, old, new): (RowKey, &Document, &Document),
        sink: &mut impl Sink,
    ) {
        if old.is_empty()
            && let Some(root) = plain_insert(key, new)
        {
            return self.insert(schema, key, root.scope, root.version, sink);
        }
        let client = self.recording.client.get();
        let client = client.or_else(|| self.clients.get(&key)).copied();
        let is_wanted = self.recording.is_of_everything || (client.is_some() && !old.is_empty());
        let (before, after) = (held_in(old), held_in(new));
        let Some(scopes) = before.or(after).zip(after.or(before)) else {
            return;
        };
        let is_shown = self.scopes.contains(scopes.0) && self.scopes.contains(scopes.1);
        if !is_wanted || !is_shown || !self.look_at_table(schema, key.table) {
            return;
        }
        let sums = SumChanges::new(&self.columns.as_ref().expect(LOOKED_AT).sums, old, new);
        let row = Row {
            key,
            old: sums.as_ref().map_or(old, |sums| &sums.old),
            stored: old,
            new,
            scopes,
            is_open: scopes.1 == ScopeId::GLOBAL
                && schema.is_open(key.table, if new.is_visible() { new } else { old }),
            client,
            group: self.group,
            sums: sums.as_ref(),
        };
        if old.is_empty() {
            self.arrival(row);
        } else {
            self.change(row);
        }
        self.close_page_if_full(sink);
    }

    /// The same for a new row that is all as the transaction `version` inserted it.
    #[inline]
    pub fn insert(
        &mut self,
        schema: &dyn Schema,
        key: RowKey,
        scope: ScopeId,
        version: Version,
        sink: &mut impl Sink,
    ) {
        if self.recording.is_of_everything
            && self.scopes.contains(scope)
            && self.look_at_table(schema, key.table)
            && self.recording.admit_insert()
        {
            let before = self.page.bytes.len();
            self.page.push(&HistoryEntry {
                key,
                transaction: version,
                operation: Operation::Insert,
                is_partial: false,
                is_open: scope == ScopeId::GLOBAL && schema.is_open(key.table, Document::EMPTY),
                scopes: (scope, scope),
                values: &[],
            });
            self.cost_of_inserts += (self.page.bytes.len() - before + POSTING_BYTES) as u64;
            self.close_page_if_full(sink);
        }
    }

    /// The same as [`Self::row`] for one that an earlier recorder of the step may have had.
    pub fn row_again(
        &mut self,
        schema: &dyn Schema,
        row: (RowKey, &Document, &Document),
        sink: &mut impl Sink,
    ) {
        self.recording.void(row.0, self.first_serial, sink);
        let counted = std::mem::take(&mut self.deletes);
        self.row(schema, row, sink);
        self.deletes = counted;
    }

    /// Writes the last page.
    pub fn finish(mut self, sink: &mut impl Sink) {
        self.close_page(sink);
        self.recording.add_deletes(self.deletes);
    }

    /// Tells whether the table has a history.
    #[inline]
    fn look_at_table(&mut self, schema: &dyn Schema, table: TableId) -> bool {
        if table < TableId::FIRST_USER {
            return false;
        }
        self.columns.take_if(|it| it.table != table);
        let columns = self.columns.get_or_insert_with(|| {
            // The change may drop the table, or create it.
            let before = &*self.recording.schema_before;
            // It may also make a column a sum, or drop one.
            let mut sums = schema.sums(table);
            sums.extend(before.sums(table));
            sums.sort_by_key(|sum| sum.column());
            sums.dedup_by_key(|sum| sum.column());
            let is_new = before
                .history_columns(table)
                .is_some_and(|it| it.is_empty());
            let schema = if is_new { schema } else { before };
            Columns {
                table,
                all: schema.history_columns(table),
                key: schema.key_columns(table),
                sums,
            }
        });
        columns.all.is_some()
    }

    /// A row that the node has never had, and that has changed since its insert.
    fn arrival(&mut self, row: Row) {
        let new = row.new;
        if new.is_deleted() {
            if new.has_root() && new.successor(row.key).is_none() {
                self.push(row, Operation::DeleteOfUnknownRow, row.deleter(), true);
            } else {
                self.repeated_deletes(row, None);
            }
            return self.push_writes(row, row.writes(true));
        }
        let Some(root) = new.cell(ColumnId::LOCATION).filter(|_| new.is_here()) else {
            return;
        };
        let birthplace = Location::decode(&root.value).map_or(root.scope, |it| it.scope);
        // A move has copied the root along with the later values.
        let root = new.cell_in(birthplace, ColumnId::LOCATION).unwrap_or(root);
        if !self.scopes.contains(birthplace) || is_successor(root, new) {
            return self.push(row, Operation::Passage, root.version, false);
        }
        let scopes = (birthplace, row.scopes.1);
        self.push(
            Row { scopes, ..row },
            Operation::Insert,
            root.version,
            false,
        );
        let mut writes = row.writes(false);
        writes.retain(|it| {
            it.transaction != root.version && (it.transaction.time.micros != 0 || it.is_partial)
        });
        self.push_writes(row, writes);
    }

    fn change(&mut self, row: Row) {
        let (old, new) = (row.old, row.new);
        // A live set takes a row away with no word of its delete.
        let (was_deleted, is_deleted) = (old.is_deleted(), new.is_deleted() || new.is_empty());
        let was_visible = !was_deleted && old.is_here();
        let is_visible = !is_deleted && new.is_here();
        // A row that is inserted anew loses nothing.
        let has_successor = is_deleted && !was_deleted && new.successor(row.key).is_some();
        let is_delete = is_deleted && !was_deleted && (was_visible || row.client.is_some());
        if is_delete && !has_successor {
            self.delete(row);
            self.repeated_deletes(row, Some(row.deleter()));
        } else if was_visible != is_visible {
            self.push(row, Operation::Passage, Version::PENDING, false);
        } else if was_deleted {
            self.repeated_deletes(row, None);
        }

        let mut writes = row.writes(is_deleted);
        writes.retain(|write| match write.operation {
            Operation::LostUpdate => self.recording.is_of_everything,
            Operation::Dismissal => was_deleted && row.is_clients(write),
            // A small merge may have written the row in the same group commit as the client.
            _ => self.recording.is_of_everything || row.is_clients(write),
        });
        self.push_writes(row, writes);
    }

    fn delete(&mut self, row: Row) {
        let (deleter, root) = (row.deleter(), root_of(row.old));
        if Some(deleter) != row.client && deleter.time.micros != 0 {
            *self.deletes.entry((deleter, row.key.table)).or_default() += 1;
        }
        for cell in row.old.columns().filter(|cell| !cell.erased) {
            self.add_value(row.key, cell.column, (Some(cell), None), root);
        }
        if let Some(rank) = (self.recording.schema_before).seniority(row.key.table, row.old) {
            HistoryValue::of_seniority(&rank.to_be_bytes()).encode(&mut self.values);
        }
        for edit in edits_for_an_undo(row.stored, row.new) {
            self.keep_blob(row.key, edit);
            HistoryValue::encode_edit(edit, &mut self.values);
        }
        // A column with no cell has its default. Only now is it known which columns the row has.
        let columns = self.columns.take().expect(LOOKED_AT);
        for column in columns.all.iter().flatten() {
            if row.old.cell(*column).is_none() {
                self.add_value(row.key, *column, (None, None), root);
            }
        }
        self.columns = Some(columns);

        // A sign that came with the delete, and has its version, stands for no earlier value.
        let delete = row.new.cell(ColumnId::DELETED).map(|it| it.version);
        let was_never_here = |erasure: &Cell| {
            let time = |cell: &Cell| cell.version.time;
            erasure.erased
                && Some(erasure.version) != delete
                && erasure.column < ColumnId::SUCCESSOR
                && row.stored.cell(erasure.column).map(time) != Some(time(erasure))
        };
        // A delete erases only the newest tally of a sum, and ends the others by marks.
        let sums = &self.columns.as_ref().expect(LOOKED_AT).sums;
        let is_partial = Some(deleter) != row.client
            && (row.new.columns().any(was_never_here)
                || sums
                    .iter()
                    .any(|it| row.has_mark_of_unknown_edit(it.tally_column())));
        self.push(row, Operation::Delete, deleter, is_partial);
    }

    /// Of two deletes of a row the later stands, so that all depots agree on which can be undone.
    fn repeated_deletes(&mut self, row: Row, mut recorded: Option<Version>) {
        for deleter in row.new.deleters() {
            let is_new = Some(deleter) != recorded && row.old.deleters().all(|it| it != deleter);
            if !is_new || !self.recording.is_of_everything {
                continue;
            }
            let key = self.columns.as_ref().expect(LOOKED_AT).key.clone();
            for cell in key.into_iter().filter_map(|column| row.new.cell(column)) {
                self.add_value(row.key, cell.column, (Some(cell), None), None);
            }
            self.push(row, Operation::RepeatedDelete, deleter, false);
            recorded = Some(deleter);
        }
    }

    /// Adds an entry for each transaction among `writes`.
    fn push_writes(&mut self, row: Row, mut writes: Writes) {
        if writes.is_empty() {
            return;
        }
        // Of a row that came with later writes, nobody knows what those replaced.
        let is_partial = row.old.is_empty();
        let (root, known) = (root_of(row.old), if is_partial { row.new } else { row.old });
        let columns = self.columns.take().expect(LOOKED_AT);
        let entry = |write: &Write| (write.transaction, write.operation);
        writes.sort_by_key(entry);
        for writes in writes.chunk_by(|one, next| entry(one) == entry(next)) {
            let (transaction, operation) = entry(&writes[0]);
            for write in writes {
                let root = root.filter(|_| operation == Operation::Update);
                self.add_value(row.key, write.column, (write.old, write.new), root);
            }
            for &column in &columns.key {
                if writes.iter().all(|write| write.column != column) {
                    let cell = known.cell(column);
                    let new = cell.filter(|_| operation != Operation::Dismissal);
                    self.add_value(row.key, column, (cell, new), None);
                }
            }
            let has_gap = Some(transaction) != row.client && writes.iter().any(|it| it.is_partial);
            self.push(row, operation, transaction, is_partial || has_gap);
        }
        self.columns = Some(columns);
    }

    /// `root` is the row's insert, if `old` may be as that left it.
    #[inline]
    fn add_value(
        &mut self,
        key: RowKey,
        column: ColumnId,
        (old, new): (Option<&Cell>, Option<&Cell>),
        root: Option<Version>,
    ) {
        if let Some(old) = old {
            self.keep_blob(key, old);
        }
        let value = HistoryValue {
            column,
            old: old.map(|cell| &cell.value[..]),
            new: new.map(|cell| &cell.value[..]),
            was_inserted: root.is_some_and(|root| old.is_none_or(|cell| cell.version == root)),
        };
        value.encode(&mut self.values);
    }

    #[inline]
    fn keep_blob(&mut self, key: RowKey, old: &Cell) {
        if let Some(reference) = BlobRef::decode(&old.value) {
            let blob = reference.id(key);
            self.cost_of_blobs += self.recording.cost_of(&blob);
            self.blobs.push(blob);
        }
    }

    /// Adds an entry, with the values that have been added since the last.
    fn push(&mut self, row: Row, operation: Operation, transaction: Version, is_partial: bool) {
        self.has_clients_values |= row.client == Some(transaction) && !self.values.is_empty();
        self.page.push(&HistoryEntry {
            key: row.key,
            transaction,
            operation,
            is_partial,
            is_open: row.is_open,
            scopes: row.scopes,
            values: &self.values,
        });
        self.values.clear();
    }

    #[inline]
    fn close_page_if_full(&mut self, sink: &mut impl Sink) {
        if self.page.bytes.len() as u64 + self.cost_of_blobs >= PAGE_BYTES {
            self.close_page(sink);
        }
    }

    fn close_page(&mut self, sink: &mut impl Sink) {
        let blobs = (&self.blobs[..], self.cost_of_blobs);
        let page = (&self.page, self.has_clients_values, self.cost_of_inserts);
        let is_kept = self.page.entries == 0 || self.recording.add_page(page, blobs, sink);
        if !is_kept && self.has_clients_values {
            self.recording.note_lack_of_clients_values();
        }
        self.page.clear();
        self.blobs.clear();
        self.cost_of_inserts = 0;
        (self.cost_of_blobs, self.has_clients_values) = (0, false);
    }
}

const LOOKED_AT: &str = "a row's table is looked at first";

impl<'r> Row<'r> {
    /// Each value that the row gains or loses, or that has arrived beaten.
    fn writes(&self, is_deleted: bool) -> Writes<'r> {
        let mut writes = Writes::new();
        let mut old_cells = self.old.columns().peekable();
        for cell in self.new.columns() {
            while let Some(gone) = old_cells.next_if(|it| it.column < cell.column) {
                writes.extend(loss_of(gone).filter(|_| !is_deleted));
            }
            let old = old_cells.next_if(|it| it.column == cell.column);
            let (old, new) = (old.filter(|it| !it.erased), (!cell.erased).then_some(cell));
            // Two nodes' conversions of one write have one version.
            if old.map(|it| (it.version, &it.value)) == new.map(|it| (it.version, &it.value)) {
                continue;
            }
            let operation = match new {
                _ if !is_deleted => Operation::Update,
                Some(_) => Operation::LostUpdate,
                None => Operation::Dismissal,
            };
            writes.push(Write {
                operation,
                transaction: self.author_of(cell),
                column: cell.column,
                old: old.filter(|_| operation != Operation::LostUpdate),
                new,
                is_partial: operation == Operation::Update && self.has_replaced_unknown(cell),
            });
        }
        writes.extend(old_cells.filter(|_| !is_deleted).filter_map(loss_of));

        // Both lists have one order, so the search for a rival that is not new ends at once.
        let mut old_rivals = self.old.rivals();
        // The old row has been rid of its tallies, of which there can be thousands.
        let is_tally = |cell: &Cell| {
            self.sums
                .is_some_and(|it| it.tally_columns.contains(&cell.column))
        };
        for cell in (self.new.rivals().iter()).filter(|cell| cell.is_change() && !is_tally(cell)) {
            let is_same = |it: &Cell| (it.column, it.version) == (cell.column, cell.version);
            if let Some(place) = old_rivals.iter().position(is_same) {
                old_rivals = &old_rivals[place + 1..];
            } else if self.is_new_loser(cell, &writes) {
                writes.push(Write {
                    operation: Operation::LostUpdate,
                    transaction: self.author_of(cell),
                    column: cell.column,
                    old: None,
                    new: Some(cell),
                    is_partial: false,
                });
            }
        }
        if let Some(sums) = self.sums {
            self.replace_tallies(sums, &mut writes);
        }
        writes
    }

    fn replace_tallies(&self, sums: &'r SumChanges, writes: &mut Writes<'r>) {
        writes.retain(|it| {
            let is_summed = it.operation == Operation::Update && sums.summed.contains(&it.column);
            !is_summed && !sums.tally_columns.contains(&it.column)
        });
        // A deleted row has no totals, so its late additions are recorded as they are listed.
        for &column in sums.tally_columns.iter().filter(|_| self.new.is_deleted()) {
            let (before, after) = (self.stored.tallies(column), self.new.tallies(column));
            let write = |operation, transaction, (old, new)| Write {
                operation,
                transaction,
                column,
                old,
                new,
                is_partial: false,
            };
            for &tally in &after {
                if before.iter().all(|it| it.version != tally.version) {
                    writes.push(write(
                        Operation::LostUpdate,
                        self.author_of(tally),
                        (None, Some(tally)),
                    ));
                }
            }
            for &tally in before.iter().filter(|_| self.stored.is_deleted()) {
                let ends_it = |it: &&Cell| {
                    it.column == column && (it.erased || it.is_mark()) && it.ends(tally)
                };
                if let Some(end) = self.new.all_cells().find(ends_it) {
                    writes.push(write(
                        Operation::Dismissal,
                        self.author_of(end),
                        (Some(tally), None),
                    ));
                }
            }
        }
        for step in &sums.steps {
            let (author, base) = (self.author_of(&step.new), self.new.cell(step.new.column));
            let (transaction, is_partial) = match step.kind {
                StepKind::Addition => (author, false),
                StepKind::EarlierAdditions => (unknown_transaction_of(author.author), true),
                StepKind::Set => (author, base.is_some_and(|it| self.has_replaced_unknown(it))),
            };
            writes.push(Write {
                operation: Operation::Update,
                transaction,
                column: step.new.column,
                old: step.old.as_ref(),
                new: Some(&step.new),
                is_partial,
            });
        }
    }

    /// Whether the new `cell` may have replaced a value that never came here: its own author's, or one that a mark ends.
    fn has_replaced_unknown(&self, cell: &Cell) -> bool {
        follows_unknown_edit(cell, self.stored, self.new)
            || self.has_mark_of_unknown_edit(cell.column)
    }

    fn has_mark_of_unknown_edit(&self, column: ColumnId) -> bool {
        let is_its_mark = |it: &&Cell| it.column == column && it.role() == Some(Role::Mark);
        let mut marks = self.new.rivals().iter().filter(is_its_mark);
        marks.any(|mark| {
            mark.edit
                .is_some_and(|it| it.last > last_number(self.stored, mark))
        })
    }

    /// A rival may have won until now, or be a copy that a move has made, even of a write that has been ended here.
    fn is_new_loser(&self, rival: &Cell, writes: &Writes) -> bool {
        let is_same = |it: &Cell| (it.column, it.version) == (rival.column, rival.version);
        self.new.has_fragment(rival.scope)
            && !self.old.all_cells().any(is_same)
            && !self.stored.has_ended(rival)
            && !writes.iter().filter_map(|write| write.new).any(is_same)
    }

    fn is_clients(&self, write: &Write) -> bool {
        self.client
            .is_some_and(|client| client.author == write.transaction.author)
    }

    fn deleter(&self) -> Version {
        let delete = self.new.cell(ColumnId::DELETED);
        delete.map_or(Version::PENDING, |cell| self.author_of(cell))
    }

    /// The transaction that has made `cell` what it is. If that is not known, it has no time.
    #[inline]
    fn author_of(&self, cell: &Cell) -> Version {
        if !cell.erased && cell.version.author == cell.place.writer {
            return cell.version.transaction();
        }
        // A copy that follows its row is still its author's write, whoever's commit has placed it.
        if !cell.erased && !is_derived(cell, self.new) && !is_derived(cell, self.old) {
            return cell.version.transaction();
        }
        (self.client_that_placed(cell)).unwrap_or(unknown_transaction_of(cell.place.writer))
    }

    /// Several changes of a group can write one row, and only a cell's place tells which has written it.
    fn client_that_placed(&self, cell: &Cell) -> Option<Version> {
        let client = self.client?;
        if self.group.len() <= 1 || cell.scope == ScopeId::LOCAL {
            return Some(client);
        }
        let covers = |it: &Dependency| {
            (it.scope, it.writer) == (cell.scope, cell.place.writer)
                && it.position >= cell.place.position
        };
        let (client, _) = (self.group.iter()).find(|(_, reach)| reach.iter().any(covers))?;
        let has_its_place = |it: &Cell| (it.scope, it.place) == (cell.scope, cell.place);
        let is_new = !self.old.all_cells().any(has_its_place);
        client.filter(|_| is_new)
    }
}

/// See [`HistoryEntry::edits`].
fn edits_for_an_undo<'r>(old: &'r Document, deleted: &Document) -> SmallVec<[&'r Cell; 8]> {
    let mut edits = old.unshown_edits();
    if !edits.is_empty() {
        let still_listed = deleted.unshown_edits();
        edits.retain(|edit| {
            !edit.is_tally()
                && old.value(edit.column) != Some(&edit.value[..])
                && still_listed.iter().all(|it| !it.is_form_of(edit))
        });
    }
    if old.cells().iter().any(Cell::is_tally) {
        let standing = old.standing_edits().into_iter();
        edits.extend(standing.filter(|it| it.is_tally() && !it.erased));
    }
    edits
}

/// The location of a row that is all as its insert left it.
#[inline]
fn plain_insert(key: RowKey, row: &Document) -> Option<&Cell> {
    let (root, values) = row.cells().split_first()?;
    let is_inserted = |cell: &Cell| {
        cell.place == root.place
            && cell.scope == root.scope
            && cell.version == root.version
            && cell.column.is_user()
            && !cell.erased
    };
    let is_plain = root.column == ColumnId::LOCATION
        && row.rivals().is_empty()
        && values.iter().all(is_inserted)
        && key.row.is_born_in(root.scope);
    is_plain.then_some(root)
}

/// A cell has gone with nothing in its place, which only a repair can bring about.
fn loss_of(cell: &Cell) -> Option<Write<'_>> {
    (!cell.erased).then_some(Write {
        operation: Operation::Update,
        transaction: Version::PENDING,
        column: cell.column,
        old: Some(cell),
        new: None,
        is_partial: false,
    })
}

/// See [`HistoryEntry::transaction_id`].
fn unknown_transaction_of(author: WriterId) -> Version {
    Version {
        time: HybridTimestamp::at(0),
        author,
    }
}

/// The last number that `row` has heard of among the edits of the column and the author of `cell`.
fn last_number(row: &Document, cell: &Cell) -> u32 {
    let series = |it: &Cell| (it.column, it.edit.map(|edit| edit.author));
    let known = row.all_cells().filter(|it| series(it) == series(cell));
    known
        .filter_map(|it| Some(it.edit?.last))
        .max()
        .unwrap_or(0)
}

/// Whether the author of `cell` made an edit of its column just before, of which `old` has not heard.
fn follows_unknown_edit(cell: &Cell, old: &Document, new: &Document) -> bool {
    let previous = cell.edit.map_or(0, |edit| edit.last.saturating_sub(1));
    // Once marks have been dropped, an author counts on from the greatest number among them.
    previous > last_number(old, cell)
        && previous != old.last_dropped_number()
        && previous != new.last_dropped_number()
}

fn root_of(row: &Document) -> Option<Version> {
    row.cell(ColumnId::LOCATION).map(|root| root.version)
}

/// Whether `cell` is no transaction's own write: a default that was filled in, a delete with no author, or a conversion.
fn is_derived(cell: &Cell, row: &Document) -> bool {
    let Version { time, author } = cell.version;
    let is_relative = |other: &Cell| {
        let is_near = author.0.abs_diff(other.version.author.0) <= Version::CONVERSIONS_MAX as u64;
        other.version.time == time && other.version.author != author && is_near
    };
    time.micros <= Version::YIELDING.time.micros
        || (cell.version.sources().skip(1)).any(|it| it.author == cell.place.writer)
        || row
            .all_cells()
            .any(|other| is_relative(other) && (other.erased || other.version < cell.version))
}

/// Whether the row was inserted with another's values, which keep their versions. Any other write follows the insert.
fn is_successor(root: &Cell, row: &Document) -> bool {
    let is_copy = |cell: &Cell| {
        let is_no_later = (cell.scope, cell.place.writer) == (root.scope, root.place.writer)
            && cell.place.position <= root.place.position;
        is_no_later && cell.version != root.version && !is_derived(cell, row)
    };
    root.version.author == root.place.writer && row.columns().any(is_copy)
}

/// A row can leave the node's scopes between a statement and its commit. Its values here are then those of the scope that it left.
fn held_in(row: &Document) -> Option<ScopeId> {
    match row.cells().first() {
        Some(cell) if !row.has_fragments() => Some(cell.scope),
        _ => match row.location_cell() {
            Some(pointer) if !row.is_here() => Some(pointer.scope),
            _ => row.scope(),
        },
    }
}
