//! Holding back what a change must not bring: forged cells, and the old cells of rows that have been collected.
//!
//! Every change to a row is sifted before it is joined. `live_set.rs` has the other half of keeping collected rows dead.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use siding_crdt::provenance::{is_forged, unsigned_link};
use siding_crdt::rootless::{epitaph, has_epitaph, join_epitaphs};
use siding_crdt::tombstone::is_tombstone_in;
use siding_crdt::{
    Cell, ColumnId, Document, Dot, DotSet, Horizon, Location, RowKey, ScopeId, ScopeSet, Seq,
    TableId, Version, WriterId, marks,
};
use siding_disk::{Error, Result};

use crate::gc::absence::{has_had_write, may_have_collected};
use crate::gc::ahead::NeededMarks;
use crate::gc::anew::delete_anew;
use crate::gc::deaths::{self};
use crate::gc::last_writes;
use crate::item_room::{displace_overfull, fit_in_one_item, make_room};
use crate::keys::{self};
use crate::read::ranges::decode_head;
use crate::read::snapshot::Snapshot;
use crate::rocks::collected_places::CollectedPlaces;

use crate::gc::live_set::{LiveSet, Repeats, goes_with_root, mark_delete};

/// Sifts one change. A batch can have a collected row's cells if it was overtaken on its way.
pub(crate) struct Sieve<'a> {
    snapshot: &'a Snapshot,
    /// Those that come in the same step. The snapshot lacks their horizons.
    pub(crate) live_sets: &'a [LiveSet],
    /// For a repair that is let through, the sequence of the snapshot that was compared.
    open_since: Option<u64>,
    /// For a local commit, the snapshot of when it was drafted, if rows have been collected since.
    drafted_at: Option<&'a Snapshot>,
    /// The position and horizon of each head that was looked up.
    heads: foldhash::HashMap<(ScopeId, WriterId), (Seq, Horizon)>,
    /// Those of each scope that was looked up. `None` if they cannot be read.
    holes: foldhash::HashMap<ScopeId, Option<DotSet>>,
    /// What this node has collected itself, once that has been read.
    note: Option<Arc<CollectedPlaces>>,
    needed_marks: NeededMarks,
}

impl<'a> Sieve<'a> {
    /// A repair is let through if nothing was collected since the snapshot `mends`. The sender had the same heads as that
    /// one, so it knew of every delete.
    pub(crate) fn new(
        snapshot: &'a Snapshot,
        mends: Option<u64>,
        drafted_at: Option<&'a Snapshot>,
    ) -> Self {
        let last_collection = snapshot.facts().last_collection;
        Self {
            snapshot,
            live_sets: &[],
            open_since: mends.filter(|sequence| last_collection <= *sequence),
            drafted_at: drafted_at.filter(|then| then.sequence() < last_collection),
            heads: Default::default(),
            holes: Default::default(),
            note: None,
            needed_marks: NeededMarks::default(),
        }
    }

    /// The row's scope, if `change` is all new here and either inserts a [plain](siding_crdt::document::plain) row or leaves one
    /// plain. [`Self::sift`] would then do nothing.
    #[inline]
    pub(crate) fn scope_of_plain_news(
        &mut self,
        key: RowKey,
        stored: &Document,
        change: &Document,
    ) -> Result<Option<ScopeId>> {
        let root = if stored.all_cells().next().is_none() {
            let may_be_collected = self.drafted_at.is_some()
                || self.snapshot.has_had_losses()
                || change.rivals().iter().any(Cell::is_stub);
            let is_authors_own = |root: &Cell| {
                !root.is_adopted_root() || change.all_cells().all(|it| it.place == Dot::PENDING)
            };
            let root = change.plain_root().filter(|_| !may_be_collected);
            root.filter(|root| root.edit.is_none() && is_authors_own(root))
        } else {
            let root = stored.plain_root();
            root.filter(|root| change.is_plain_update(root.scope))
        };
        let Some(scope) = root.map(|root| root.scope) else {
            return Ok(None);
        };
        if self.open_since.is_some()
            || key.table < TableId::FIRST_USER
            || !key.row.is_born_in(scope)
            || !fit_in_one_item(change.all_cells())
        {
            return Ok(None);
        }
        let mut last = Dot::PENDING;
        for cell in change.all_cells() {
            if cell.place != last && cell.place != Dot::PENDING {
                last = cell.place;
                let (position, horizon) = self.head(scope, last.writer)?;
                if last.position <= position.max(horizon.position) {
                    return Ok(None);
                }
            }
        }
        Ok(Some(scope))
    }

    /// Readies `change` to be joined into `stored`, as if the `hidden` scopes had been given up. Their cells would be taken for a thief's.
    pub(crate) fn sift(
        &mut self,
        key: RowKey,
        (stored, change): (&mut Document, &mut Document),
        hidden: &BTreeSet<ScopeId>,
    ) -> Result<()> {
        // Only a salvage writes there, to bring back what is still to be handed over.
        if !hidden.is_empty() && change.all_cells().any(|cell| hidden.contains(&cell.scope)) {
            stored.review_fragments(key);
            return self.sift_all(key, stored, change);
        }
        stored.apart_from(hidden, |stored| self.sift_all(key, stored, change))
    }

    fn sift_all(
        &mut self,
        key: RowKey,
        stored: &mut Document,
        change: &mut Document,
    ) -> Result<()> {
        self.sift_cells(key, stored, change)?;
        for stub in marks::stale_stubs(stored, change, |scope, dot| self.has_had(scope, dot))? {
            if !self.snapshot.remembers_stub(key, &stub)? {
                change.join_cell(stub);
            }
        }
        last_writes::judge_late_writes(self.snapshot, key, stored, change)?;
        last_writes::judge_late_delete(self.snapshot, key, stored, change)?;
        if let Some(mark) = join_epitaphs(stored, change) {
            change.join_cell(mark);
        }
        let has_had = |cell: &Cell| self.has_had_edit(key, [stored, change], cell);
        for erasure in marks::erasures_of_replaced(stored, change, has_had)? {
            change.join_cell(erasure);
        }
        if *self.snapshot.holdings() == ScopeSet::Everything {
            let has_had_in = |scope, write| self.has_had_write(scope, write);
            for erasure in marks::erasures_of_moved(key.row, (stored, change), has_had_in)? {
                change.join_cell(erasure);
            }
        }
        for mark in marks::renewed_marks(stored, change, |cell| self.is_new(cell))? {
            change.join_cell(mark);
        }
        for mark in marks::marks_of_values_left_behind(stored, change) {
            change.join_cell(mark);
        }
        let are_needed = |drop| self.needed_marks.are_in(self.snapshot, stored, drop);
        for mark in marks::marks_to_keep(stored, change, are_needed)? {
            change.join_cell(mark);
        }
        displace_overfull(key, change);
        // Past a head nothing is stored.
        for (scope, place) in change.places() {
            if place != Dot::PENDING && place.position <= self.head(scope, place.writer)?.0 {
                make_room(self.snapshot, (key, stored), change, (scope, place))?;
            }
        }
        Ok(())
    }

    fn sift_cells(
        &mut self,
        key: RowKey,
        stored: &mut Document,
        change: &mut Document,
    ) -> Result<()> {
        if change.retain(|cell| !is_forged(key, cell)) {
            tracing::warn!(
                ?key,
                hint = "a tablet's software may have been altered; see docs/security.md",
                "ignored a false claim about the scopes where a row has lived"
            );
        }
        // What follows writes cells of its own, and must not do so on an unproven fragment's word.
        change.review_fragments_with(key, stored);
        stored.discard_premature_cells(change, |cell| self.is_new(cell))?;
        if let Some(compared) = self.open_since
            && !change.has_root()
        {
            self.overrule(key, stored, change, compared)?;
            self.erase_collected_writes(key, stored, change)?;
        }
        if self.open_since.is_some() {
            yield_to_adopted_root(key, stored, change);
        }
        self.delete_if_collected_here(key, stored, change)?;
        if change.cell(ColumnId::RELOCATION).is_some() {
            self.replace_root(key, stored, change)?;
        }
        if self.open_since.is_some() || key.table < TableId::FIRST_USER {
            return Ok(());
        }
        if stored.has_root() {
            // A row that has moved is collected one scope at a time, and the fragment that stays
            // has a copy of the root.
            if may_be_partly_collected(stored, change) {
                self.drop_outlived_insert(change)?;
                self.drop_old_cells(key, stored, change)?;
            }
            return Ok(());
        }
        self.add_key_if_collected(key, stored, change)?;
        if stored.is_empty() && self.is_late_delete_of_copied_row(key, change)? {
            mark_delete(change);
        }
        self.drop_outlived_insert(change)?;
        let (mut has_root, mut may_be_collected) = (false, false);
        for root in change
            .cells()
            .iter()
            .filter(|cell| cell.column == ColumnId::LOCATION)
        {
            has_root = true;
            may_be_collected |= root.place != Dot::PENDING
                && root.place.position <= self.head(root.scope, root.place.writer)?.1.position;
        }
        if has_root && !may_be_collected {
            return self.expose_copy(key, change);
        }
        let last_words = self.epitaph_from_old_cells(key, stored, change)?;
        self.drop_old_cells(key, stored, change)?;
        change.join(last_words);
        // What is left may be a new move, which came in one step with the old root.
        self.expose_copy(key, change)
    }

    /// Whether this node has had what was at `dot`, or something that replaced it. A salvage may have lost what is in a
    /// hole, here or where this node had its rows from.
    fn has_had(&mut self, scope: ScopeId, dot: Dot) -> Result<bool> {
        if dot == Dot::PENDING || dot.position > self.head(scope, dot.writer)?.0 {
            return Ok(false);
        }
        let read = || self.snapshot.holes(scope).ok();
        let holes = self.holes.entry(scope).or_insert_with(read);
        Ok(holes.as_ref().is_some_and(|it| !it.contains(scope, dot)))
    }

    /// Whether the cell is behind this node's heads, and yet may never have come or have been lost.
    fn is_in_hole(&mut self, cell: &Cell) -> Result<bool> {
        Ok(self.snapshot.has_had_losses()
            && !self.is_new(cell)?
            && !self.has_had(cell.scope, cell.place)?)
    }

    /// The same for an edit of a row that has these `parts`. A reissued one has a new dot, however long ago its original came.
    fn has_had_edit(&mut self, key: RowKey, parts: [&Document; 2], cell: &Cell) -> Result<bool> {
        if self.has_had(cell.scope, cell.place)? {
            return Ok(true);
        }
        // A forwarder can have an id like a reissuer's, and the original of its copy is in another scope.
        let may_be_forwarded =
            parts.iter().any(|it| it.has_moved()) && !cell.was_edited_in(key.row, cell.scope);
        if cell.place.writer > WriterId::LAST_REISSUER || may_be_forwarded {
            return Ok(false);
        }
        Ok(cell.place != Dot::PENDING && self.has_had_write(cell.scope, cell.version)?)
    }

    /// The same for whatever the transaction `write` has put in `scope`.
    fn has_had_write(&self, scope: ScopeId, write: Version) -> Result<bool> {
        match has_had_write(self.snapshot, &[], scope, write) {
            // A damaged node goes on merging, and concludes nothing.
            Err(Error::Damaged(_)) => Ok(false),
            outcome => outcome,
        }
    }

    /// What lists the late writes of a collected row with its key, if `change` has the row as it was.
    ///
    /// The late node announces that itself when it is sent a live set. But one that has lost the scope is
    /// sent none. It only hands its old rows over, and then drops them.
    fn epitaph_from_old_cells(
        &mut self,
        key: RowKey,
        stored: &Document,
        change: &Document,
    ) -> Result<Document> {
        let is_unsaid = |row: &Document| {
            let has_word = |column| row.cell(column).is_some();
            !has_word(ColumnId::ROOTLESS) && !has_word(ColumnId::DELETED) && !row.has_moved()
        };
        if stored.is_empty() || !change.has_root() || !is_unsaid(stored) || !is_unsaid(change) {
            return Ok(Document::default());
        }
        let mut gone = Vec::new();
        for cell in change.proven_cells() {
            if self.has_had(cell.scope, cell.place)? {
                gone.push(cell.clone());
            }
        }
        // The late writes are behind the heads too by now.
        let mut gone = Document::from_cells(gone);
        gone.remove_late_writes(stored);
        let key_columns = self.snapshot.schema().key_columns(key.table);
        Ok(epitaph(&gone, stored, &key_columns))
    }

    /// Takes from `change` the proven cells that this node has had before. What fills a hole stays, unless its row has been collected here.
    fn drop_old_cells(
        &mut self,
        key: RowKey,
        stored: &Document,
        change: &mut Document,
    ) -> Result<()> {
        let repeats = Repeats::in_row(key, &[stored, change], &**self.snapshot.schema());
        let mut news = Vec::new();
        let unproven = change.unproven_part();
        for cell in change.proven_cells() {
            let is_wanted = if self.is_new(cell)? {
                !(repeats.may_include(cell) && self.has_had_original(key, cell)?)
            } else {
                self.is_in_hole(cell)? && !self.has_collected(cell.scope, stored, change)?
            };
            if is_wanted {
                news.push(cell.clone());
            }
        }
        *change = Document::from_cells(news);
        change.join(unproven);
        Ok(())
    }

    /// Whether `change` has a root in `scope` that this node has had, and has no more. The hole of an update stays open when its row is collected.
    fn has_collected(
        &mut self,
        scope: ScopeId,
        stored: &Document,
        change: &Document,
    ) -> Result<bool> {
        match [stored, change].map(|row| row.cell_in(scope, ColumnId::LOCATION)) {
            [None, Some(root)] => self.has_had(scope, root.place),
            _ => Ok(false),
        }
    }

    /// Whether this node has had the author's own announcement of this write.
    fn has_had_original(&self, key: RowKey, cell: &Cell) -> Result<bool> {
        // A death record means that the row had moved, so the write may have been made elsewhere.
        Ok(self.has_had_write(cell.scope, cell.version)?
            && !self.snapshot.has_death_record(cell.scope, key)?)
    }

    /// Whether the cell is past this node's heads.
    fn is_new(&mut self, cell: &Cell) -> Result<bool> {
        Ok(cell.place == Dot::PENDING
            || cell.place.position > self.head(cell.scope, cell.place.writer)?.0)
    }

    /// The peer has late writes that lost to cells of the tombstone `stored`, and has collected those.
    /// No item of the tombstone is at the places that differ, so repair would never send it. This
    /// announces the winners again.
    fn overrule(
        &self,
        key: RowKey,
        stored: &Document,
        change: &mut Document,
        compared: u64,
    ) -> Result<()> {
        let mut again = Vec::new();
        for late in change.cells().iter().filter(|cell| cell.column.is_user()) {
            // An erasure puts nothing into the peer's fingerprint.
            if late.erased || !is_tombstone_in(key, stored, late.scope) {
                continue;
            }
            let ours = stored.cell_in(late.scope, late.column);
            let Some(ours) = ours.filter(|ours| ours.version >= late.version) else {
                continue;
            };
            // Several peers can be repairing at once. Each would otherwise raise the version further.
            let mut sources = ours.version.sources().skip(1);
            if sources.any(|source| source == late.version) && self.is_since(ours, compared)? {
                continue;
            }
            again.push(Cell {
                version: ours.version.converted(),
                place: Dot::PENDING,
                ..ours.clone()
            });
        }
        change.join(Document::from_cells(again));
        Ok(())
    }

    /// The peer takes a write for late that this node has had, and has collected with its row.
    ///
    /// W is overwritten, and its row deleted and collected. A stale node that still has W gets a live set
    /// from a node that never saw W, and so keeps it and marks the row. This node gets that mark by
    /// sync, and then W by repair. A write in a hole may have been late, and stays.
    fn erase_collected_writes(
        &mut self,
        key: RowKey,
        stored: &Document,
        change: &mut Document,
    ) -> Result<()> {
        if stored.has_root() || !has_epitaph(stored) {
            return Ok(());
        }
        let key_columns = self.snapshot.schema().key_columns(key.table);
        let mut erasures = Vec::new();
        for late in change
            .proven_cells()
            .filter(|cell| cell.column.is_user() && cell.may_win())
        {
            if !late.erased
                && !key_columns.contains(&late.column)
                && stored.lacks(late)
                && self.has_had(late.scope, late.place)?
            {
                erasures.push(late.erasure(late.scope, &[]));
            }
        }
        change.join(Document::from_cells(erasures));
        Ok(())
    }

    /// Deletes anew a row that this node has collected, and that a peer brings alive. Either a salvage has taken this node's
    /// heads back to before the row, or the peer's heads cover a delete that it never got. No live set would tell it.
    fn delete_if_collected_here(
        &mut self,
        key: RowKey,
        stored: &Document,
        change: &mut Document,
    ) -> Result<()> {
        let is_deleted = |row: &Document| row.cell(ColumnId::DELETED).is_some();
        // Only users' rows are ever collected. The note can name another's place if a thief has put a tombstone there.
        if key.table < TableId::FIRST_USER
            || !self.snapshot.has_had_losses()
            || is_deleted(stored)
            || is_deleted(change)
        {
            return Ok(());
        }
        let Some(root) = self.root_to_delete(stored, change)? else {
            return Ok(());
        };
        // Another node's salvage may have brought the row back under a dot that the note does not name. Any update may then be late.
        let is_back = stored.cell_in(root.scope, ColumnId::LOCATION).is_some();
        // An update that comes for the first time may be one that the real delete never saw.
        let (mut seen, mut late) = (Vec::new(), Vec::new());
        for cell in change.proven_cells().filter(|it| it.scope == root.scope) {
            let is_inserted = cell.version.sources().any(|it| it == root.version);
            let is_seen = is_inserted || (!is_back && self.has_had(cell.scope, cell.place)?);
            if is_seen { &mut seen } else { &mut late }.push(cell.clone());
        }
        let (mut seen, mut late) = (Document::from_cells(seen), Document::from_cells(late));
        if !is_back {
            seen.remove_late_writes(stored);
        }
        last_writes::judge_late_writes(self.snapshot, key, stored, &mut late)?;
        let key_columns = self.snapshot.schema().key_columns(key.table);
        change.join(delete_anew(&root, &seen, &key_columns));
        change.join(late);
        Ok(())
    }

    /// A root in `change` that this node has collected, and that nothing else would hold back. The row may have moved since.
    fn root_to_delete(&mut self, stored: &Document, change: &Document) -> Result<Option<Cell>> {
        let is_root = |it: &&Cell| it.column == ColumnId::LOCATION && it.place != Dot::PENDING;
        for root in change.cells().iter().filter(is_root) {
            let (snapshot, ours) = (self.snapshot, stored.cell_in(root.scope, root.column));
            let note = self.note.get_or_insert_with(|| snapshot.collected_places());
            if ours.is_some_and(|it| it.place == root.place) || !note.has(root.scope, root.place) {
                continue;
            }
            // A batch's cells from behind the horizon are dropped unless the row is here, and its sender gets a live set.
            let horizon = self.head(root.scope, root.place.writer)?.1;
            if ours.is_some() || self.open_since.is_some() || root.place.position > horizon.position
            {
                return Ok(Some(root.clone()));
            }
        }
        Ok(None)
    }

    /// Whether `cell` may have been placed after the snapshot numbered `sequence`.
    fn is_since(&self, cell: &Cell, sequence: u64) -> Result<bool> {
        let key = keys::head(cell.scope, cell.place.writer);
        let head = self.snapshot.read(&key, decode_head)?.transpose()?;
        Ok(head.is_none_or(|(moved_at, _)| moved_at > sequence))
    }

    /// Whether a peer's `change` is the new delete of a row that this node has collected, and that may live on in a copy.
    ///
    /// Its author would [mark](mark_delete) that once it had a live set, but it may never get one.
    fn is_late_delete_of_copied_row(&mut self, key: RowKey, change: &Document) -> Result<bool> {
        let Some(delete) = change.cell(ColumnId::DELETED) else {
            return Ok(false);
        };
        if change.has_root() || delete.place == Dot::PENDING || !self.is_new(delete)? {
            return Ok(false);
        }
        let copied_rows = deaths::copied_rows(key.table, delete.scope);
        self.snapshot.has_death_record(delete.scope, copied_rows)
    }

    /// A row can be collected while a commit waits, which at strict mode's gate is for seconds. Its
    /// update is then listed under the key that the row had. `stored` has no root.
    fn add_key_if_collected(
        &self,
        key: RowKey,
        stored: &Document,
        change: &mut Document,
    ) -> Result<()> {
        let Some(then) = self.drafted_at else {
            return Ok(());
        };
        // A live set has announced the key already if it left anything.
        if stored.cell(ColumnId::ROOTLESS).is_some() || change.cell(ColumnId::DELETED).is_some() {
            return Ok(());
        }
        let mut gone = then.document(key)?;
        if !gone.has_root() {
            return Ok(());
        }
        gone.remove_late_writes(stored);
        let key_columns = self.snapshot.schema().key_columns(key.table);
        match gone.scope().filter(|_| gone.has_moved()) {
            // A salvage writes to rows that live elsewhere too. No peer would ever be sent a position in such a scope.
            Some(home) if !self.snapshot.shown_scopes().contains(home) => false,
            Some(home) => change.join(deaths::last_words(&gone, home, &key_columns)),
            None => change.join(epitaph(&gone, change, &key_columns)),
        };
        Ok(())
    }

    /// Takes the insert from a peer's `change`, if it is [another node's announcement](Horizon::has_outlived).
    fn drop_outlived_insert(&mut self, change: &mut Document) -> Result<()> {
        let Some(root) = change.cells().iter().find(|cell| cell.is_adopted_root()) else {
            return Ok(());
        };
        let is_local = change.cells().iter().all(|cell| cell.place == Dot::PENDING);
        if is_local || self.is_in_hole(root)? {
            return Ok(());
        }
        let head = self.snapshot.head(root.scope, root.version.author)?;
        if head.is_some_and(|head| head.may_have_collected(root.version)) {
            let root = root.clone();
            change.retain(|cell| !goes_with_root(cell, &root));
        }
        Ok(())
    }

    /// A move can come without its half in the scope of the insert, if that was lost for good and released. The copy of the
    /// root must not then pass for the real one, which may have been collected here.
    ///
    /// A row whose root [was forgotten](crate::moves::forwarding::forgotten_root) always comes like that, and has no link to that scope.
    fn expose_copy(&mut self, key: RowKey, change: &mut Document) -> Result<()> {
        let Some(copy) = change.cell(ColumnId::LOCATION) else {
            return Ok(());
        };
        let birthplace =
            Location::decode(&copy.value).map_or(copy.scope, |location| location.scope);
        let may_be_forgotten =
            key.row.is_of_format_2() && change.cell(ColumnId::link(birthplace)).is_none();
        if change.cell_in(birthplace, ColumnId::LOCATION).is_none()
            && change.cell(ColumnId::DELETED).is_none()
            && !may_be_forgotten
            && may_have_collected(self.snapshot, self.live_sets, birthplace, copy.version)?
        {
            change.join_cell(unsigned_link(birthplace, copy.scope));
        }
        Ok(())
    }

    /// Or the insert itself was lost for good. If that row moves back to its first scope, the copy must become the root.
    fn replace_root(
        &mut self,
        key: RowKey,
        stored: &Document,
        change: &mut Document,
    ) -> Result<()> {
        let mut joined = stored.clone();
        joined.join(change.clone());
        joined.review_fragments(key);
        let Some((copy, home)) = joined.cell(ColumnId::LOCATION).zip(joined.scope()) else {
            return Ok(());
        };
        let has_cells_at_home =
            |document: &Document| document.cells().iter().any(|cell| cell.scope == home);
        let returns = Location::decode(&copy.value)
            .is_some_and(|birthplace| birthplace.scope == home)
            && self.snapshot.holdings().contains(home)
            // A hidden scope has fallen behind, and may lack the insert for no other reason.
            && !self.snapshot.hidden_scopes().contains(&home)
            && joined.may_enter(home)
            && !has_cells_at_home(stored)
            && (stored.has_root() || !has_cells_at_home(change));
        let is_unsaid = joined
            .cell_in(home, ColumnId::LOCATION)
            .or(joined.cell(ColumnId::ROOTLESS))
            .is_none();
        if returns
            && is_unsaid
            && joined.cell(ColumnId::DELETED).is_none()
            && !may_have_collected(self.snapshot, self.live_sets, home, copy.version)?
        {
            change.join_cell(Cell {
                scope: home,
                place: Dot::PENDING,
                ..copy.clone()
            });
        }
        Ok(())
    }

    fn head(&mut self, scope: ScopeId, writer: WriterId) -> Result<(Seq, Horizon)> {
        Ok(*match self.heads.entry((scope, writer)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let head = self.snapshot.head(scope, writer)?;
                new.insert(head.map_or(Default::default(), |head| (head.position, head.horizon)))
            }
        })
    }
}

/// The peer has settled the insert of the tombstone `stored`, and the author's own was collected before it got there. The
/// peer must keep its [adopted root](Cell::is_adopted_root), and repair sends a tombstone only for a place that the peer names.
/// Without such a place, the tombstone's root gives way.
fn yield_to_adopted_root(key: RowKey, stored: &mut Document, change: &Document) {
    let Some(theirs) = change.cells().iter().find(|cell| cell.is_adopted_root()) else {
        return;
    };
    // If the two have a place in common, this repair takes our root to the peer, and they would swap roots for ever.
    let is_common = |ours: &Cell| {
        let mut cells = change.fragment(theirs.scope).iter();
        cells.any(|cell| cell.place == ours.place)
    };
    let is_sent = stored.fragment(theirs.scope).iter().any(is_common);
    if !is_sent && is_tombstone_in(key, stored, theirs.scope) {
        stored.retain(|ours| {
            (ours.scope, ours.column) != (theirs.scope, theirs.column)
                || ours.compare_writes(theirs).is_ne()
        });
    }
}

/// Whether `stored` is deleted, and lacks its root in some scope that `change` writes in.
fn may_be_partly_collected(stored: &Document, change: &Document) -> bool {
    let lacks_root = |cells: &[Cell]| stored.cell_in(cells[0].scope, ColumnId::LOCATION).is_none();
    stored.cell(ColumnId::DELETED).is_some() && change.fragments().any(lacks_root)
}
