//! A local transaction's writes, on their way to [`Store::commit`](crate::Store::commit).
//!
//! Each write is turned into cells against the document that the transaction saw, and from there on is merged like a
//! peer's change. So a merge that landed since the transaction read the row is neither lost nor specially handled.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use siding_blobs::{NewBlobs, References, StagedBlob};
use siding_crdt::provenance::Mover;
use siding_crdt::stamp::Clock;
use siding_crdt::{
    BlobId, Cell, CellValue, ColumnId, Dependency, Document, Dot, DotSet, Location, ROW_BYTES_MAX,
    Role, RowId, RowKey, ScopeId, ScopeSet, ScopeTag, TableId, Version, WriterId, marks,
};
use siding_disk::{Error, Result};

use crate::gc::ahead::NeededMarks;
use crate::input::changes::{Changes, join_rows, stamp, value_bytes};
use crate::input::commit_hook::Attempt;
use crate::input::editing::{Assignment, Editor, IsSame, UsedNumbers};
use crate::input::evolution::evolve;
use crate::input::terms::LocalWrites;
use crate::keys;
use crate::moves::forwarding::tag_of_delete_in;
use crate::read::children::stored_children;
use crate::read::snapshot::Snapshot;
use crate::shared::Shared;
use crate::size::{NARROW_SCOPES_MAX, Size};
use crate::urgent::footprint::Footprint;

/// A commit with more than this in its values is large, however few rows it has.
const MEDIUM_BYTES_MAX: usize = 64 << 20;

/// How a delete fares against another node's delete of the same row.
#[derive(Clone, Copy, PartialEq)]
pub enum Delete {
    Plain,
    /// See [`WriteSet::delete_yielding`].
    Yielding,
    /// The same for a row whose table lives on. The delete names its transaction, so that it can be undone.
    ForRefill,
    /// It only says again what a collected delete said, so nobody may take it for a late one.
    Restated,
}

/// Takes at most one write for each row. However many there are, it uses bounded memory.
pub struct WriteSet {
    shared: Arc<Shared>,
    used_numbers: Arc<UsedNumbers>,
    pub(crate) changes: Changes,
    pub(crate) local: LocalWrites,
    pub(crate) blobs: NewBlobs,
    pub(crate) references: References,
    /// Changes to catalog rows wait here, because they are signed once they have a version.
    pub(crate) unsigned: Vec<(RowKey, Document)>,
    pub(crate) scopes: BTreeSet<ScopeId>,
    /// Those of them in which it has written more than that rows have left.
    pub(crate) scopes_with_writes: BTreeSet<ScopeId>,
    /// A scope that it has written only [aside](Self::write_aside).
    pub(crate) scope_aside: Option<ScopeId>,
    /// The rows that get another scope or parent. They are listed only until there are too many for a medium commit.
    moved: Vec<RowKey>,
    /// The wall clock when the draft began, which says what is in the future and needs a floor.
    began: u64,
    /// The author of its [edits](crate::Edit). Which writer commits them depends on how many there are.
    editor: WriterId,
    pub(crate) has_tallies: bool,
    /// What the transaction's time must exceed, to beat the values that it replaces.
    pub(crate) replaces: u64,
    /// Notes are kept if there was a merge after this sequence. `None` keeps them anyway.
    pub(crate) checked_at: Option<u64>,
    pub(crate) is_gated: bool,
    pub(crate) is_settled: bool,
    /// Whether a depot must fail the commit if its history has no room for what that overwrites or deletes.
    pub needs_history: bool,
    /// How long the transaction has waited for others, for the [`CommitHook`](crate::CommitHook) to know.
    pub waited: Duration,
    /// For the hook too: what the transaction set out to write, even if it changed nothing.
    pub attempt: Option<Attempt>,
    /// And the scopes of the rows that it updated to the values which they had.
    pub touched_scopes: BTreeSet<ScopeId>,
    /// The newest snapshot when the draft was begun.
    pub(crate) drafted_at: Snapshot,
    /// For a salvage, the dependencies of the transactions that it announces again.
    pub(crate) inherited: Vec<Dependency>,
    /// Whether rows were collected before that, while the transaction ran.
    is_thinned: bool,
    needed_marks: NeededMarks,
    /// `None` once the transaction cannot have one. On a node that holds everything only an urgent one has.
    pub(crate) footprint: Option<Footprint>,
    /// How many have been written.
    pub(crate) cells: u64,
}

/// Has the move among `cells` beat the location of `seen`, and no other.
fn weaken_move(seen: &Document, cells: &mut [Cell]) {
    let replaced = seen.location_cell().expect("a row that moves is somewhere");
    for cell in cells {
        if cell.column == ColumnId::RELOCATION {
            cell.version = replaced.version.converted();
        }
    }
}

impl WriteSet {
    pub(crate) fn new(
        shared: Arc<Shared>,
        used_numbers: Arc<UsedNumbers>,
        checked_at: u64,
    ) -> Self {
        let (local, unsigned, scopes, replaces, waited) = Default::default();
        let drafted_at = shared.snapshot();
        let is_thinned = drafted_at.facts().last_collection > checked_at;
        let (changes, checked_at) = (Changes::new(&shared), Some(checked_at));
        let has_every_row = *drafted_at.holdings() == ScopeSet::Everything;
        let editor = shared.writers.read().editor;
        Self {
            editor,
            has_tallies: false,
            footprint: (!has_every_row).then(Footprint::default),
            cells: 0,
            began: Clock::round((shared.options.clock)()),
            shared,
            used_numbers,
            changes,
            local,
            blobs: NewBlobs::default(),
            references: References::default(),
            unsigned,
            scopes,
            scopes_with_writes: BTreeSet::new(),
            scope_aside: None,
            replaces,
            moved: Vec::new(),
            checked_at,
            is_gated: true,
            is_settled: false,
            needs_history: false,
            attempt: None,
            touched_scopes: BTreeSet::new(),
            waited,
            inherited: Vec::new(),
            drafted_at,
            is_thinned,
            needed_marks: NeededMarks::default(),
        }
    }

    /// Adds a row, whose id must be [born](crate::RowId::born_in) in the scope of `location`.
    /// A column that is not given has no cell, which is not the same as a NULL.
    pub fn insert<V: AsRef<[u8]>>(
        &mut self,
        key: RowKey,
        location: Location,
        values: impl IntoIterator<Item = (ColumnId, V)>,
    ) -> Result<()> {
        self.update(key, Document::EMPTY, location, values)
    }

    /// Writes `values` to the row that the transaction saw as `seen`, and moves it if `location` differs from its own.
    /// Its children move with it. With an empty `seen` this is an insert. Each value is an [`Assignment::Overwrite`].
    pub fn update<V: AsRef<[u8]>>(
        &mut self,
        key: RowKey,
        seen: &Document,
        location: Location,
        values: impl IntoIterator<Item = (ColumnId, V)>,
    ) -> Result<()> {
        let values = values.into_iter();
        let values = values.map(|(column, value)| (column, value, Assignment::Overwrite));
        self.assign(key, seen, location, values, &|_, _| false)
    }

    /// The same for values that are to be kept if they lose to a write which never saw them.
    pub fn assign<V: AsRef<[u8]>>(
        &mut self,
        key: RowKey,
        seen: &Document,
        location: Location,
        values: impl IntoIterator<Item = (ColumnId, V, Assignment)>,
        is_same: IsSame<'_>,
    ) -> Result<()> {
        self.assign_over(key, (seen, Document::EMPTY), location, values, is_same)
    }

    /// The same for a row that merges have since made `received`. The values beat that one's too, whatever the clocks say,
    /// but replace only what was `seen`.
    pub fn assign_over<V: AsRef<[u8]>>(
        &mut self,
        key: RowKey,
        (seen, received): (&Document, &Document),
        location: Location,
        values: impl IntoIterator<Item = (ColumnId, V, Assignment)>,
        is_same: IsSame<'_>,
    ) -> Result<()> {
        let cells = self.cells_of_update(key, (seen, received), location, values, is_same)?;
        self.add(key, Document::from_cells(cells))
    }

    /// The author of this run's edits.
    pub fn editor(&self) -> WriterId {
        self.editor
    }

    /// Makes `editor` that of the rows which are written from now on. No other node or run may have it.
    pub fn edit_as(&mut self, editor: WriterId) {
        self.editor = editor;
    }

    /// The tally in `column` that an [`Assignment::Tally`] would replace, and so must include.
    pub fn own_tally<'a>(&self, seen: &'a Document, column: ColumnId) -> Option<&'a Cell> {
        let number = |cell: &Cell| {
            let edit = cell.edit.filter(|it| { it.author } == self.editor)?;
            (cell.column == column && cell.is_tally() && !cell.erased).then_some(edit.last)
        };
        let own = seen.all_cells().filter(|cell| number(cell).is_some());
        own.max_by_key(|cell| (number(cell), cell.version))
    }

    /// Ends those of the row's [unshown edits](Document::unshown_edits) that `is_ended` picks.
    pub fn end_edits(
        &mut self,
        key: RowKey,
        seen: &Document,
        is_ended: impl Fn(&Cell) -> bool,
    ) -> Result<()> {
        let mut ended = seen.unshown_edits();
        ended.retain(|cell| is_ended(cell));
        self.add_marks(key, seen, &ended, Role::Mark, None)
    }

    /// Replaces these of the row's unshown edits by [stubs](Role::Archived).
    pub fn archive_edits(
        &mut self,
        key: RowKey,
        seen: &Document,
        edits: &[&Cell],
        by: marks::Archiver,
    ) -> Result<()> {
        self.add_marks(key, seen, edits, Role::Archived, Some(by))
    }

    /// Has every node drop the row's marks up to the time `micros`, unless a backlog may need them.
    /// Only a node that holds everything may.
    pub fn drop_marks(&mut self, key: RowKey, seen: &Document, micros: u64) -> Result<()> {
        let Some(home) = seen.scope() else {
            return Ok(());
        };
        let until = micros.min(self.began - 1);
        if self
            .needed_marks
            .are_in(&self.drafted_at, seen, (home, until))?
        {
            return Ok(());
        }
        let dropping = marks::dropping_cell(seen, home, until);
        self.add(key, Document::from_cells(vec![dropping]))?;
        // The scopes that the row has left keep their values for good, so those need their marks anew.
        let is_left_behind =
            |cell: &&Cell| cell.scope != home && cell.is_edit_with_value() && seen.has_ended(cell);
        let (ended, archived): (Vec<_>, Vec<_>) = (seen.proven_cells())
            .filter(is_left_behind)
            .partition(|cell| !seen.has_stub_of(cell));
        self.add_marks(key, seen, &ended, Role::Mark, None)?;
        self.add_marks(key, seen, &archived, Role::Archived, None)
    }

    fn add_marks(
        &mut self,
        key: RowKey,
        seen: &Document,
        edits: &[&Cell],
        role: Role,
        archiver: Option<marks::Archiver>,
    ) -> Result<()> {
        if edits.is_empty() {
            return Ok(());
        }
        // The edits are unshown only because of what else the row has, such as its delete.
        self.depend_on(seen, |_| true);
        // What is left of a collected row has no location, so nothing forwards its marks.
        let home = |edit: &Cell| seen.location().map_or(edit.scope, |it| it.scope);
        let mut marks = Vec::new();
        for scope in BTreeSet::from_iter(edits.iter().map(|edit| home(edit))) {
            let mut editor = Editor::new(seen, self.editor);
            editor.archiver = archiver;
            editor.end(edits.iter().copied().filter(|edit| home(edit) == scope));
            editor.write_marks(&self.blank_mark(seen, scope), role, &mut marks);
        }
        self.add(key, Document::from_cells(marks))
    }

    /// What a mark is made from. It is later than those that the row has dropped, whatever this node's clock says.
    fn blank_mark(&mut self, seen: &Document, scope: ScopeId) -> Cell {
        self.cell(seen, scope, ColumnId::MARKS_DROPPED, CellValue::new())
    }

    /// Moves a row on no client's word. The move beats the location in `seen` and no other, so a client's that races it wins.
    pub fn correct_location(
        &mut self,
        key: RowKey,
        seen: &Document,
        location: Location,
    ) -> Result<()> {
        if seen.location_cell().is_none() {
            return Ok(());
        }
        let row = (seen, Document::EMPTY);
        let mut cells = self.cells_of_update::<&[u8]>(key, row, location, [], &|_, _| false)?;
        weaken_move(seen, &mut cells);
        self.add(key, Document::from_cells(cells))
    }

    fn cells_of_update<V: AsRef<[u8]>>(
        &mut self,
        key: RowKey,
        (seen, received): (&Document, &Document),
        location: Location,
        values: impl IntoIterator<Item = (ColumnId, V, Assignment)>,
        is_same: IsSame<'_>,
    ) -> Result<Vec<Cell>> {
        self.delete_if_collected(key, seen)?;
        self.depend_on(seen, ColumnId::is_location);
        let (values, previous) = (values.into_iter(), seen.location());
        let mut cells = Vec::with_capacity(values.size_hint().0 + 1);
        if previous != Some(location) {
            let column = if previous.is_some() {
                ColumnId::RELOCATION
            } else {
                assert!(
                    key.table < TableId::FIRST_USER || key.row.is_born_in(location.scope),
                    "a row's id names the scope of its insert"
                );
                ColumnId::LOCATION
            };
            cells.push(self.cell(seen, location.scope, column, location.encode()));
            if let Some(parent) = location.parent {
                self.refer_to(parent);
            }
        }
        let mut editor = Editor::new(seen, self.editor);
        let is_away = !key.row.is_born_in(location.scope);
        editor.away_in = is_away.then(|| ScopeTag::of(location.scope));
        let mut together = Vec::new();
        for (column, value, assignment) in values {
            assert!(column.is_user(), "the other columns are the store's own");
            // A repeat replaces nothing, so it has no time to beat.
            let replaced = match assignment {
                Assignment::Repeat => Document::EMPTY,
                _ => seen,
            };
            self.note_shared_blob(key, replaced, column);
            let value = CellValue::from_slice(value.as_ref());
            let mut cell = self.cell(replaced, location.scope, column, value);
            if assignment != Assignment::Repeat && !received.is_empty() {
                self.raise_above([seen, received], std::slice::from_mut(&mut cell));
            }
            // Whoever writes a row has seen its insert, so that is never lost.
            if !seen.is_empty() {
                editor.assign(&mut cell, assignment, self.used_numbers.of(key), is_same);
            }
            self.has_tallies |= assignment == Assignment::Tally;
            if assignment == Assignment::Together {
                together.push(cell);
            } else {
                cells.push(cell);
            }
        }
        self.raise_above([seen, received], &mut together);
        cells.append(&mut together);
        if editor.has_ended_any() {
            editor.write_marks(
                &self.blank_mark(seen, location.scope),
                Role::Mark,
                &mut cells,
            );
        }
        if let Some(previous) = previous.filter(|previous| previous.scope != location.scope) {
            // Forwarding would copy it there, but not if the row is collected before this commits.
            cells.push(self.cell(
                seen,
                previous.scope,
                ColumnId::RELOCATION,
                location.encode(),
            ));
            let now = self.shared.snapshot();
            let link = self.link(&now, key, seen, location.scope);
            cells.push(Cell {
                scope: previous.scope,
                ..link.clone()
            });
            cells.push(link);
            cells.extend(crate::moves::forwarding::forgotten_root(
                key,
                seen,
                location.scope,
            ));
            // To change a row's period says nothing of its region or its parent, so it must not beat a write that does.
            if (previous.scope.region(), previous.parent)
                == (location.scope.region(), location.parent)
            {
                weaken_move(seen, &mut cells);
            }
        }
        // Its children are read even if it only changes its parent within one scope.
        let is_relocated = previous.is_some_and(|previous| previous != location);
        if is_relocated && self.moved.len() <= self.shared.options.medium_rows() {
            self.moved.push(key);
        }
        Ok(cells)
    }

    /// Gives `cells` one version, which beats all that `rows` have in their columns. With floors of their own, a wrong
    /// clock could have some win and others lose.
    fn raise_above(&mut self, rows: [&Document; 2], cells: &mut [Cell]) {
        let beaten = (cells.iter()).flat_map(|cell| rows.map(|row| row.cell(cell.column)));
        if let Some(latest) = beaten.flatten().map(|cell| cell.version.time).max() {
            let (floors, micros) = latest.to_beat(self.began);
            self.replaces = self.replaces.max(micros);
            for cell in cells {
                cell.version.time.floors = floors;
            }
        }
    }

    /// Deletes the row that the transaction saw as `seen`. The values of `keep` stay, so that a late update can be listed
    /// with the row's key. On a row that is deleted already, this erases the late updates.
    pub fn delete(&mut self, key: RowKey, seen: &Document, keep: &[ColumnId]) -> Result<()> {
        self.delete_sparing(key, (seen, &[]), keep, Delete::Plain)
    }

    /// The same for a row whose table is dropped, and which may live on in a copy. It loses to another node's
    /// delete, so that [`Document::has_unseen_delete`] can tell of that one.
    pub fn delete_yielding(
        &mut self,
        key: RowKey,
        seen: &Document,
        keep: &[ColumnId],
    ) -> Result<()> {
        self.delete_sparing(key, (seen, &[]), keep, Delete::Yielding)
    }

    /// Any of those. The cells `spared` have been taken out of `seen`, and stay listed although the delete has seen the
    /// rest of their transactions.
    pub fn delete_sparing(
        &mut self,
        key: RowKey,
        (seen, spared): (&Document, &[Cell]),
        keep: &[ColumnId],
        kind: Delete,
    ) -> Result<()> {
        let Some(scope) = seen.scope() else {
            return Ok(());
        };
        // A dismissal writes only erasures, which must not show without the delete that it has seen.
        self.depend_on(seen, |it| it.is_location() || it == ColumnId::DELETED);
        // A delete erases nothing twice. Without a dropped column's erasure, that value would seem to be a late update.
        if !seen.is_deleted() && seen.columns().any(|cell| cell.erased) {
            self.depend_on(seen, |it| seen.cell(it).is_some_and(|cell| cell.erased));
        }
        let mut cells = Vec::new();
        if seen.cell(ColumnId::DELETED).is_none() {
            let digests = seen.digests_sparing(spared);
            let mut deleted = self.cell(seen, scope, ColumnId::DELETED, digests);
            if seen.has_moved() {
                deleted.value.extend(tag_of_delete_in(scope));
            }
            // A row that was collected is dead already. The dismissal of its late updates must not pass for a late delete.
            if kind == Delete::ForRefill && !seen.is_deleted() {
                deleted.version.time.floors = Version::YIELDING_FLOORS;
            } else if kind != Delete::Plain || seen.is_deleted() {
                deleted.version = Version::YIELDING;
            }
            cells.push(deleted);
        }
        let mark = |version, value: &[u8]| Cell {
            scope,
            column: ColumnId::YIELDED,
            version,
            place: Dot::PENDING,
            erased: true,
            value: CellValue::from_slice(value),
            seal: None,
            edit: None,
        };
        if matches!(kind, Delete::Yielding | Delete::ForRefill) {
            cells.push(mark(Version::YIELDING, &[1]));
        } else if seen.has_unseen_delete() {
            cells.push(mark(Version::YIELDING.converted(), &[]));
        }
        cells.extend(
            seen.columns()
                .filter(|cell| !cell.erased)
                .map(|cell| cell.erasure(scope, keep)),
        );
        for cell in seen.columns() {
            self.note_replaced(seen, cell);
        }
        let mut editor = Editor::new(seen, self.editor);
        editor.end_all_but_winners();
        if editor.has_ended_any() {
            editor.write_marks(&self.blank_mark(seen, scope), Role::Mark, &mut cells);
        }
        self.add(key, Document::from_cells(cells))
    }

    /// Announces cells that already have their versions, such as a row of another node's [`Proposal`](crate::Proposal).
    /// If their author announces them too, they are merged as one write.
    pub fn adopt(&mut self, key: RowKey, change: Document) -> Result<()> {
        let mut change = Document::from_cells(change.into_all_cells());
        for cell in change.all_cells_mut() {
            cell.place = Dot::PENDING;
        }
        self.keep_notes();
        // These cells may have been made from the ones that they replace.
        if self.footprint.is_some() {
            let stored = self.shared.snapshot().document(key)?;
            self.depend_on(&stored, |it| it.is_location() || change.cell(it).is_some());
        }
        self.add(key, change)
    }

    /// Runs `write`, whose writes in `scope` no peer is to wait for, unless the transaction has others there.
    pub fn write_aside<T>(&mut self, scope: ScopeId, write: impl FnOnce(&mut Self) -> T) -> T {
        let is_a_part = self.scopes.contains(&scope) && self.scope_aside != Some(scope);
        let outcome = write(self);
        self.scope_aside = (!is_a_part).then_some(scope);
        outcome
    }

    /// Stores a large value that a cell of `row` is about to refer to. It is durable before the commit is.
    pub fn put_blob(&mut self, row: RowKey, value: &StagedBlob) -> Result<()> {
        self.blobs.put(&self.shared.engine.blobs, row, value)
    }

    /// The same for a value that another row has, and whose bytes are here.
    pub fn copy_blob(&mut self, source: BlobId, row: RowKey) -> Result<()> {
        self.blobs.copy(&self.shared.engine.blobs, source, row)
    }

    /// The scopes that have been written in so far.
    pub fn scopes(&self) -> &BTreeSet<ScopeId> {
        &self.scopes
    }

    /// Says that a row of the transaction refers to the row `parent`, so that no peer shows the
    /// transaction without that row.
    pub fn refer_to(&mut self, parent: RowKey) {
        if let Some(footprint) = &mut self.footprint
            && !parent.row.is_born_in(ScopeId::LOCAL)
        {
            footprint.note_parent(parent);
        }
    }

    /// Has the transaction go ahead of any backlog. It must have no writes yet.
    pub fn make_urgent(&mut self) {
        assert!(self.scopes.is_empty(), "a footprint is of all the writes");
        self.footprint.get_or_insert_default().is_urgent = true;
    }

    /// Whether the transaction may be sent ahead of others, so that it matters what it depends on.
    pub fn may_go_ahead(&self) -> bool {
        self.footprint.is_some()
    }

    /// Says that the transaction rests on all of a row that it has locked, whether or not it goes on to write that.
    pub fn depend_on_locked(&mut self, id: RowId, row: &Document) {
        self.depend_on(row, |_| true);
        if let Some(footprint) = &mut self.footprint {
            footprint.note_locked(id);
        }
    }

    /// Says that it rests on those columns of a `row` it writes that `is_read` picks, so that it is never shown without them.
    /// A cell that a move has copied counts in each of its scopes, since a peer may hold any of those.
    pub fn depend_on(&mut self, row: &Document, is_read: impl Fn(ColumnId) -> bool) {
        if let Some(footprint) = &mut self.footprint {
            for cell in row.cells().iter().filter(|cell| is_read(cell.column)) {
                footprint.note_read(row, cell);
            }
            let columns = row.rivals().chunk_by(|one, next| one.column == next.column);
            let read = columns.filter(|cells| is_read(cells[0].column));
            let tallies = read.flatten().filter(|cell| cell.is_tally());
            footprint.note_tallies(row, tallies, self.editor);
        }
    }

    /// Says which row `seen` is, so that [`Self::depend_on`] need not list a crowd of tallies.
    pub fn name_row(&mut self, key: RowKey, seen: &Document) {
        if let Some(footprint) = &mut self.footprint {
            footprint.note_next_row(key, seen);
        }
    }

    /// Says that the transaction has found the cells at `places` in the rows that it wrote. Only an urgent one goes ahead of them.
    pub fn follow(&mut self, places: &DotSet) {
        if let Some(footprint) = &mut self.footprint {
            footprint.note_found(places);
        }
    }

    /// Says that it is not known what the transaction saw, so that it is never sent ahead of anything.
    pub fn depend_on_everything(&mut self) {
        self.footprint = None;
    }

    /// Has `write` add bookkeeping that the transaction is whole without. To share such a row does
    /// not make one transaction depend on another.
    pub fn aside<T>(&mut self, write: impl FnOnce(&mut Self) -> T) -> T {
        let footprint = self.footprint.take();
        let outcome = write(self);
        self.footprint = footprint;
        outcome
    }

    /// `cell` is one of `row`'s.
    fn note_replaced(&mut self, row: &Document, cell: &Cell) {
        let Some(footprint) = &mut self.footprint else {
            return;
        };
        footprint.note_replaced(row, cell);
        // A move may have copied it, and a peer may hold either scope.
        if row.has_fragments() {
            for other in row.cells().iter().filter(|it| it.column == cell.column) {
                footprint.note_replaced(row, other);
            }
        }
    }

    fn note_written(&mut self, key: RowKey, change: &Document) {
        let Some(footprint) = &mut self.footprint else {
            return;
        };
        footprint.note_written(key, change);
        // The schema and the membership travel only in whole snapshots.
        if key.table.is_catalog() || footprint.is_too_large() {
            self.footprint = None;
        }
    }

    pub fn put_local(&mut self, key: &[u8], value: &[u8]) {
        self.local
            .set(keys::prefixed(keys::LOCAL, key), Some(value.to_vec()));
    }

    pub fn delete_local(&mut self, key: &[u8]) {
        self.local.set(keys::prefixed(keys::LOCAL, key), None);
    }

    /// Removes the [`NotePage`](crate::NotePage) with this number.
    pub fn clear_notes(&mut self, number: u64) {
        self.local.set(keys::note(number).to_vec(), None);
    }

    /// Keeps the notes that the schema makes of these writes even if no merge raced with them.
    pub fn keep_notes(&mut self) {
        self.checked_at = None;
    }

    /// Commits without asking the [`CommitHook`](crate::CommitHook). For the node's own housekeeping, never for a client's write.
    pub fn skip_gate(&mut self) {
        self.is_gated = false;
    }

    /// The same for another node's transaction that this one settles. It counts as unsynced like a client's.
    pub fn skip_gate_to_settle(&mut self) {
        (self.is_gated, self.is_settled) = (false, true);
    }

    /// The row may have been deleted and collected since the transaction saw it. Only `seen` then has the key under which
    /// its update is to be listed.
    fn delete_if_collected(&mut self, key: RowKey, seen: &Document) -> Result<()> {
        if !self.is_thinned || seen.is_empty() {
            return Ok(());
        }
        let remains = self.drafted_at.document(key)?;
        if remains.has_root() {
            return Ok(());
        }
        let mut gone = seen.clone();
        gone.remove_late_writes(&remains);
        let key_columns = self.drafted_at.schema().key_columns(key.table);
        self.delete_sparing(key, (&gone, &[]), &key_columns, Delete::Restated)
    }

    /// The link that proves a move of the row to the scope `to`.
    fn link(&self, now: &Snapshot, key: RowKey, seen: &Document, to: ScopeId) -> Cell {
        let mover = Mover {
            key: &self.shared.key,
            fleet: now.fleet(),
            holdings: now.holdings(),
        };
        mover.link(key, seen, to)
    }

    fn cell(
        &mut self,
        seen: &Document,
        scope: ScopeId,
        column: ColumnId,
        value: CellValue,
    ) -> Cell {
        // A row's first move follows its insert, which children's ranks rely on.
        let replaced = if column.is_location() {
            seen.location_cell()
        } else {
            seen.cell(column)
        };
        let mut version = Version::PENDING;
        if let Some(replaced) = replaced {
            let (floors, micros) = replaced.version.time.to_beat(self.began);
            version.time.floors = floors;
            self.replaces = self.replaces.max(micros);
            self.note_replaced(seen, replaced);
        }
        Cell {
            scope,
            column,
            version,
            place: Dot::PENDING,
            erased: false,
            value,
            seal: None,
            edit: None,
        }
    }

    /// Lists the blob that `column` is about to lose among the commit's references, if another
    /// column keeps it. An ordinary value may so become an attachment, which nobody has been sent.
    fn note_shared_blob(&mut self, key: RowKey, seen: &Document, column: ColumnId) {
        let Some(replaced) = seen.cell(column) else {
            return;
        };
        let Some((id, _)) = replaced.blob(key) else {
            return;
        };
        let keeps_it = |cell: &Cell| cell.column != column && cell.blob(key) == Some((id, true));
        if seen.columns().any(keeps_it) {
            self.references.add(key, replaced);
        }
    }

    fn add(&mut self, key: RowKey, change: Document) -> Result<()> {
        if change.all_cells().next().is_none() {
            return Ok(());
        }
        if value_bytes(&change) > ROW_BYTES_MAX {
            return Err(Error::RowTooBig);
        }
        if change.scopes().any(|scope| scope == ScopeId::LOCAL) {
            return self.add_local_row(key, change);
        }
        self.scopes.extend(change.scopes());
        self.note_written(key, &change);
        let home = change.scope();
        for cell in change.all_cells() {
            self.references.add(key, cell);
            if let Some((id, true)) = cell.blob(key)
                && self.blobs.contains(&id)
            {
                self.put_local(&[keys::WRITTEN_ATTACHMENTS, &id.to_bytes()].concat(), &[]);
            }
            self.cells += 1;
            let is_move = cell.column == ColumnId::RELOCATION || cell.column.is_link();
            let is_old_half =
                is_move && home.is_some_and(|home| home != cell.scope && change.has_fragment(home));
            self.scope_aside.take_if(|scope| *scope == cell.scope);
            if !is_old_half {
                self.scopes_with_writes.insert(cell.scope);
            }
        }
        if key.table.is_catalog() {
            self.unsigned.push((key, change));
            return Ok(());
        }
        self.changes.add(key, change)
    }

    /// Such a row is no part of the transaction as peers see it.
    fn add_local_row(&mut self, key: RowKey, mut change: Document) -> Result<()> {
        for cell in change.all_cells_mut() {
            assert_eq!(cell.scope, ScopeId::LOCAL, "a local row never moves");
            cell.place = Dot::LOCAL;
        }
        self.changes.add(key, change)
    }

    /// Whether it has nothing to write, not even a local key.
    pub(crate) fn is_empty(&self) -> bool {
        self.scopes.is_empty() && self.changes.count == 0 && self.local.is_empty()
    }

    /// Which way the commit is to be written.
    pub(crate) fn size(&self) -> Result<Size> {
        let options = &self.shared.options;
        if self.changes.bytes > MEDIUM_BYTES_MAX {
            return Ok(Size::Large);
        }
        let mut written = self.changes.count + self.unsigned.len();
        let changes_schema = self.unsigned.iter().any(|(key, _)| key.table.is_schema());
        if changes_schema {
            match self.count_stale_rows_if_passing()? {
                Some(rows) => written += rows,
                None => return Ok(Size::Large),
            }
        }
        let enough = (options.medium_rows() + 1).saturating_sub(written);
        let rows = written + self.count_followers(enough)?;
        // A wide transaction's needs would travel with all later commits of its writer in the global scope.
        let is_wide = self.scopes.len() > NARROW_SCOPES_MAX;
        Ok(if rows > options.medium_rows() {
            Size::Large
        } else if rows > options.small_rows
            || is_wide
            || changes_schema
            || !self.changes.are_small()
        {
            Size::Medium
        } else {
            Size::Small
        })
    }

    /// For a change of the schema that has a merge to pass and may do so, the rows whose entries it derives anew.
    fn count_stale_rows_if_passing(&self) -> Result<Option<usize>> {
        let shared = &self.shared;
        if !shared.large_merges.is_locked() {
            return Ok(None);
        }
        // The commit's size decides its real version. This one wins against the same cells.
        let version = Version {
            time: Clock::default().after((shared.options.clock)(), self.replaces),
            ..Version::PENDING
        };
        let mut changes = self.unsigned.clone();
        changes.retain(|(key, _)| key.table.is_schema());
        for (_, change) in &mut changes {
            stamp(change, version);
        }
        let now = shared.snapshot();
        let stale = evolve(&now, &join_rows(changes.into_iter()))?.stale;
        let rows: u64 = stale.iter().map(|table| now.row_count(*table)).sum();
        let may_pass = shared.busy_tables.lock().are_apart_from(&stale);
        Ok(may_pass.then_some(rows as usize))
    }

    /// Counts the descendants of the rows that move, which will follow them, and stops at `enough`.
    fn count_followers(&self, enough: usize) -> Result<usize> {
        let (mut generation, mut count) = (self.moved.clone(), 0);
        while !generation.is_empty() && count < enough {
            let snapshot = self.shared.snapshot();
            let mut parents = std::mem::take(&mut generation);
            parents.sort_unstable();
            for of_one_table in parents.chunk_by(|one, next| one.table == next.table) {
                let children = stored_children(&snapshot, of_one_table, enough - count)?;
                count += children.len();
                generation.extend(children);
            }
        }
        Ok(count)
    }
}
