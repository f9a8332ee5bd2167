//! How a row's cells and its children follow it when its location changes.
//!
//! The location is a last-writer-wins cell like any other, and the insert's stands until there is one.
//! A move writes it, with the [`Link`](crate::Link) that proves the move, and nothing else. The rest is [`forward`], which every node runs on every document
//! that changes, for its own commits and for merges alike:
//!
//! - the winning location is copied into each fragment that has yet to learn that the row has left;
//! - every winning cell and every rival is copied into the fragment where the row lives, with its version and a new place;
//! - a delete is copied into every fragment, and erases the old values there, so that none outlives the row.
//!
//! So a late edit or delete in the old scope reaches the new one through any node that holds both, and two nodes that
//! forward the same cell produce the same row. Nothing of a living row is erased in the old scope, so a row that returns finds nothing
//! in its way.
//!
//! A child names its parent's row in its location. When the two differ in scope, [`drag`] writes the child's location
//! again under the *same* version, with a rank taken from the parent's location. All nodes compute the same rank, a later
//! move of the parent gives a greater one, and a real change of parent has a greater version and beats them all.
//!
//! A drag may be out of date when it arrives: it follows the parent to scope B, and the parent has since come back to A. A
//! node that holds only A then drags the child back itself, with the values that it left there. That is a fetch (`moves/borders.rs`).

use std::collections::BTreeSet;

use siding_crdt::document::find;
use siding_crdt::document::location::{RANK_STEP_LEN, is_drag, is_location_in};
use siding_crdt::provenance::{Mover, needs_no_link, unsigned_link};
use siding_crdt::rootless::take_back;
use siding_crdt::{
    Cell, ColumnId, Dependency, Document, Dot, Link, Location, RowKey, ScopeId, ScopeSet,
    SeenWrites, TableId, Version,
};
use siding_disk::Result;
use smallvec::SmallVec;

use crate::moves::authors::NewWriters;
use crate::moves::borders::arrivals::past_scopes;
use crate::read::snapshot::Snapshot;

/// Ends the dragging if parents ever form a cycle.
const RANK_STEPS_MAX: usize = 32;

/// The places that [`forward`] copied cells from. A pending one stands for its scope as a whole, which
/// only a transaction has to need.
pub(crate) type Sources = SmallVec<[(ScopeId, Dot); 2]>;

/// Brings a document's fragments into line with its location. The copies have no place yet.
///
/// What a move writes does not grow with the number of scopes that the row has visited, since a
/// scope that knows that the row has left is not told where it goes next. One that saw it dragged
/// away is told of a new parent, or it would take the row back when the old one returns.
///
/// So are the scopes `to_redo`, in which the old half of some move has not come. That may be this row's
/// winning move, and the scope may have been told of another that raced it. So is one whose word [leads nowhere](leads_nowhere).
pub(crate) fn forward(
    now: &Snapshot,
    key: RowKey,
    document: &mut Document,
    holdings: &ScopeSet,
    to_redo: &BTreeSet<ScopeId>,
    writers: &NewWriters,
) -> Result<Sources> {
    let mut sources = Sources::new();
    let Some(home) = document.location().map(|location| location.scope) else {
        return Ok(sources);
    };
    let is_at_home = !document.has_fragments() && document.cells()[0].scope == home;
    if is_at_home || key.table < TableId::FIRST_USER {
        return Ok(sources);
    }
    if let Some(mark) = take_back(document) {
        document.join_cell(mark);
    }

    // Each cell that belongs in another fragment too, with that fragment.
    let mut wanted = Vec::<(&Cell, ScopeId)>::new();
    let mut informed = Vec::new();
    // A tombstone that may have been collected is made again only to list a late write.
    let may_be_collected = !document.has_fragment(home)
        && needs_no_link(key, home)
        && document.cell(ColumnId::DELETED).is_some()
        && document.columns().all(|cell| cell.erased)
        && !document.has_beaten_changes();
    if holdings.contains(home)
        && document.may_enter(home)
        && !may_be_collected
        && !awaits_repair(now, document, home, holdings, writers)?
    {
        informed.push(home);
        for cell in document.winners() {
            // A copy must not stand in for a root that was collected.
            let is_root = cell.column == ColumnId::LOCATION && is_location_in(cell, home);
            let is_of_fragment = matches!(
                cell.column,
                ColumnId::MARKS_DROPPED
                    | ColumnId::PAST_SCOPES
                    | ColumnId::AUTHORS
                    | ColumnId::BEATEN_DELETE
            );
            if !is_root && !is_of_fragment {
                wanted.push((cell, home));
            }
        }
    }
    if let Some(relocation) = document.cell(ColumnId::RELOCATION) {
        for scope in document.fragments().map(|fragment| fragment[0].scope) {
            let own_view = document.location_cell_in(scope);
            let is_misled = |view: &Cell| {
                let must_know = may_be_undone(view)
                    || to_redo.contains(&scope)
                    || leads_nowhere(document, view, holdings);
                is_location_in(view, scope) || (must_know && view.version < relocation.version)
            };
            if scope != home && own_view.is_none_or(is_misled) {
                informed.push(scope);
                wanted.push((relocation, scope));
            }
        }
    }

    let deleted = document.cell(ColumnId::DELETED);
    let is_deleted = deleted.is_some();
    if let Some(deleted) = deleted {
        for fragment in document.fragments() {
            wanted.push((deleted, fragment[0].scope));
        }
        // A mate that has only the global fragment must be able to tell that the row was the
        // deleter's. A tablet could otherwise delete any row that was once unscoped.
        let is_news_there = document
            .cell_in(ScopeId::GLOBAL, ColumnId::DELETED)
            .is_none();
        if is_news_there && document.has_fragment(ScopeId::GLOBAL) {
            informed.push(ScopeId::GLOBAL);
        }
    }

    let mut copies = Vec::new();
    for (cell, scope) in wanted {
        let there = document.cell_in(scope, cell.column);
        if there.is_some_and(|there| cell.compare_writes(there).is_le()) {
            continue;
        }
        copies.push(Cell {
            scope,
            place: Dot::PENDING,
            ..cell.clone()
        });
        sources.extend(sources_of(now, document, cell)?);
    }
    if is_deleted {
        for (erasure, winner) in erasures_of_old_values(document, home) {
            copies.push(erasure);
            sources.extend(sources_of(now, document, winner)?);
        }
        copies.extend(erasures_of_seen_writes(now, key, document));
    }
    for replaced in values_replaced_by_move(document, home) {
        sources.extend(sources_of(now, document, replaced)?);
    }
    let is_home_informed = informed.contains(&home);
    if is_home_informed {
        // No query shows a rival but a tally, so its copy tears nothing. It needs its source only to count as forwarded at all.
        let needs_sources = sources.is_empty();
        let missing = document.rivals_missing_from(home);
        let missing = missing.into_iter().map(|rival| (rival.clone(), rival));
        for (copy, rival) in missing.chain(document.erasures_for_dropped_marks(home)) {
            copies.push(Cell {
                scope: home,
                place: Dot::PENDING,
                ..copy
            });
            if needs_sources || rival.is_tally() {
                sources.extend(sources_of(now, document, rival)?);
            }
        }
    }
    sources.sort_unstable();
    sources.dedup();
    // The proof goes wherever the location does, so that either half of a move can redo the other.
    if let Some(link) = document.cell(ColumnId::link(home)).and_then(Link::of) {
        for scope in informed {
            let copy = link.to_cell(scope);
            let there = document.cell_in(scope, copy.column);
            if there.is_none_or(|there| there.version < copy.version) {
                copies.push(copy);
            }
        }
    }
    if is_home_informed {
        copies.extend(link_to_first_scope(key, document, home));
    }
    // A move that has lost a race leaves only its link, by which others learn where else the row may have been written.
    for &scope in to_redo
        .iter()
        .filter(|scope| document.has_fragment(**scope) && !is_deleted)
    {
        let links = document.cells().iter().filter_map(Link::of);
        let links = links.map(|link| link.to_cell(scope));
        copies.extend(links.filter(|link| document.cell_in(scope, link.column).is_none()));
    }
    document.join(Document::from_cells(copies));
    if let Some(list) = past_scopes(key, document) {
        document.join_cell(list);
    }
    if is_home_informed && let Some(list) = writers.list(now, document, home)? {
        document.join_cell(list);
    }
    Ok(sources)
}

/// Whether the heads in `home` cover the row's move there, and yet it has not come. A damaged peer has then left it out, with
/// whatever was written to it on the way. So its old values are not copied there, and it is left to a repair, as any row that such a peer has lost.
///
/// A node that holds everything never waits, since the values that it has may be all that is left.
fn awaits_repair(
    now: &Snapshot,
    row: &Document,
    home: ScopeId,
    holdings: &ScopeSet,
    writers: &NewWriters,
) -> Result<bool> {
    if *holdings == ScopeSet::Everything || row.is_deleted() {
        return Ok(false);
    }
    match row.cell(ColumnId::RELOCATION) {
        // A drag has no mover, and so no head tells of it.
        Some(word) if word.scope != home && !is_drag(word) => {
            let there = row.cell_in(home, ColumnId::RELOCATION);
            let is_missing =
                there.is_none_or(|it| it.version < word.version && !is_location_in(it, home));
            Ok(is_missing && writers.cover(now, home, word.version)?)
        }
        _ => Ok(false),
    }
}

/// For a row of 0.1.0 whose real root is being copied to `home`: the link that 0.1.0 wrote with such a copy. It tells that the
/// root was not [forgotten](forgotten_root), so a node that has had the insert and lacks the root has collected the row.
fn link_to_first_scope(key: RowKey, row: &Document, home: ScopeId) -> Option<Cell> {
    if !key.row.is_of_format_2() || row.cell_in(home, ColumnId::LOCATION).is_some() {
        return None;
    }
    let first = Location::decode(row.value(ColumnId::LOCATION)?)?.scope;
    let root = row.cell_in(first, ColumnId::LOCATION)?;
    let is_real = root.version.author != siding_crdt::WriterId::MIN;
    is_real.then(|| unsigned_link(home, first))
}

/// A lone node of 0.1.0 that changed a scope rule forgot its rows' first fragments. A move of such a `row` back there
/// must also write these cells, or the row would pass for one that was collected.
pub(crate) fn forgotten_root(key: RowKey, row: &Document, to: ScopeId) -> Vec<Cell> {
    let is_old = key.row.is_of_format_2();
    let returns = is_old && key.row.is_born_in(to) && !row.has_fragment(to) && row.is_visible();
    let Some(copy) = row.cell(ColumnId::LOCATION).filter(|_| returns) else {
        return Vec::new();
    };
    let mut root = Cell {
        scope: to,
        place: Dot::PENDING,
        ..copy.clone()
    };
    // Under its real author, a peer would go by what that writer's horizon says of collection.
    root.version.author = siding_crdt::WriterId::MIN;
    let links = row.scopes().map(|scope| unsigned_link(to, scope));
    links.chain([root]).collect()
}

/// If the row is just being moved to `home`: the values elsewhere that are overwritten on the way, and so are not copied.
fn values_replaced_by_move(document: &Document, home: ScopeId) -> Vec<&Cell> {
    let is_new = |cell: &&Cell| cell.place == Dot::PENDING;
    let mut replaced = Vec::new();
    if document
        .cell_in(home, ColumnId::RELOCATION)
        .filter(is_new)
        .is_none()
    {
        return replaced;
    }
    for new in document.fragment(home).iter().filter(is_new) {
        let older = document.fragments().filter_map(|it| find(it, new.column));
        let older = older.filter(|old| old.scope != home && !is_new(old));
        let newest = older.max_by(|one, other| one.compare_writes(other));
        replaced.extend(newest.filter(|cell| cell.column.is_user()));
    }
    replaced
}

/// Keeps a row, and its `withdrawn` values, if a depot hears only that it has left the global scope. It goes before [`forward`].
///
/// That happens when the other half of the transaction is lost with its depot, and this half is released. Every depot
/// writes the same cells.
pub(crate) fn rescue(
    key: RowKey,
    document: &mut Document,
    withdrawn: Option<Vec<Cell>>,
    holdings: &ScopeSet,
) {
    // The node's own rows never move, and a cell that is made here would lack their signature.
    if key.table < TableId::FIRST_USER || *holdings != ScopeSet::Everything {
        return;
    }
    if let Some(withdrawn) = withdrawn {
        keep_withdrawn_values(key, document, withdrawn);
    }
    // Also if this depot has copies, since they may be in a scope that the row's tablets lack.
    if document.has_moved() && document.bare_withdrawals().next().is_some() {
        give_up_withdrawn_values(document);
    }
}

/// A depot holds every scope, so the values that it lacks are lost, and the release has listed that. NULLs in their
/// place end the wait on every node. A row that lacks its insert's values, or has none at all, stays out of sight.
fn give_up_withdrawn_values(document: &mut Document) {
    let (Some(home), Some(root)) = (document.scope(), document.cell(ColumnId::LOCATION)) else {
        return;
    };
    let has_values = document.columns().any(|cell| !cell.erased);
    if !has_values || document.lacks_inserted_values() || !document.may_enter(home) {
        return;
    }
    let null = |withdrawal: &Cell| Cell {
        scope: home,
        // The least that shows there, so that the real value wins if it turns up after all.
        version: match home {
            ScopeId::GLOBAL => withdrawal.version.converted(),
            _ => root.version,
        },
        place: Dot::PENDING,
        erased: false,
        edit: None,
        ..withdrawal.clone()
    };
    let nulls = Vec::from_iter(document.bare_withdrawals().map(null));
    document.join(Document::from_cells(nulls));
}

/// What this depot had in the global scope is all that is left of the row. Nothing proves where the row was going, so it
/// is parked in the depots' scope, and its table's rule takes it on from there.
fn keep_withdrawn_values(key: RowKey, document: &mut Document, withdrawn: Vec<Cell>) {
    if document.is_deleted() {
        return;
    }
    let (Some(relocation), Some(mut home)) =
        (document.cell(ColumnId::RELOCATION), document.scope())
    else {
        return;
    };
    let mut cells = Vec::new();
    if !document.may_enter(home) {
        // Any other row moves with a signed link, so an honest withdrawal of it does not get here.
        if !key.row.is_born_in(ScopeId::GLOBAL) {
            return;
        }
        home = ScopeId::DEPOTS;
        cells.push(Cell {
            scope: home,
            version: relocation.version.converted(),
            place: Dot::PENDING,
            value: Location::of(home).encode(),
            ..relocation.clone()
        });
    }
    for value in withdrawn {
        let winner = document.cell(value.column);
        let is_replaced =
            winner.is_some_and(|it| !document.is_withdrawal(it) && it.version > value.version);
        if !is_replaced {
            cells.push(Cell {
                scope: home,
                version: value.version.converted(),
                place: Dot::PENDING,
                ..value
            });
        }
    }
    document.join(Document::from_cells(cells));
}

/// For each value that a deleted row has left outside `home`, and that has been overwritten or erased
/// since: an erasure of that value, and the cell that beats it.
fn erasures_of_old_values(document: &Document, home: ScopeId) -> Vec<(Cell, &Cell)> {
    let mut erasures = Vec::new();
    for old in document.proven_cells() {
        if old.scope == home || old.erased || !old.column.is_user() {
            continue;
        }
        let winner = document.cell(old.column).unwrap_or(old);
        if old.may_win() && winner.compare_writes(old).is_le() {
            continue;
        }
        // To erase an edit that was only beaten would end it everywhere.
        if old.edit.is_some() && !(old.is_edit_with_value() && document.has_ended(old)) {
            continue;
        }
        // An erased key keeps its value, so that a late write is listed with it.
        let is_key = winner.erased && winner.value == old.value;
        let keep = if is_key { &[old.column][..] } else { &[] };
        erasures.push((old.erasure(old.scope, keep), winner));
    }
    erasures
}

/// Erasures of the writes that a row's delete saw, and that have come again after its own erasures were collected.
///
/// A write that is settled, or passes a held batch, has a second place. The delete's digests keep it from being listed here,
/// but they may be left only in a scope that the row was moved to. Nodes which lack that scope would list it.
/// Its erasures may also be lost with their depot, if the delete has come only by way of an old scope.
fn erasures_of_seen_writes(now: &Snapshot, key: RowKey, document: &Document) -> Vec<Cell> {
    let seen = SeenWrites::of(document.value(ColumnId::DELETED).unwrap_or_default());
    let at_home = document
        .scope()
        .and_then(|home| document.cell_in(home, ColumnId::DELETED));
    let is_stood_in_for = at_home.is_none_or(|cell| cell.place.writer != cell.version.author);
    let mut erasures = Vec::new();
    let edits = document
        .standing_edits()
        .into_iter()
        .filter(|cell| cell.is_change());
    for cell in document.columns().filter(|cell| !cell.erased).chain(edits) {
        if seen.contains(cell) && (is_stood_in_for || document.was_seen_by_delete(cell)) {
            erasures.push(cell.erasure(cell.scope, &now.schema().key_columns(key.table)));
        }
    }
    erasures
}

/// If `change` is this node's delete of a row that has moved: the places of the updates that it erases. Its copy in an old scope may
/// stand for it, and must not be shown without those.
pub(crate) fn sources_of_delete(stored: &Document, change: &Document) -> Sources {
    let mut sources = Sources::new();
    if stored.has_fragments()
        && let Some(delete) = change.cell(ColumnId::DELETED)
        && delete.place == Dot::PENDING
    {
        for cell in stored.fragment(delete.scope) {
            if cell.column.is_plain() && cell.place.writer == cell.version.author {
                sources.push((cell.scope, cell.place));
            }
        }
    }
    sources
}

/// Whether `cell` is a drag that a node which lacks its destination may undo. The global scope is
/// told only once that a row has left it, since every node reads it.
fn may_be_undone(cell: &Cell) -> bool {
    is_drag(cell) && cell.scope != ScopeId::GLOBAL
}

/// Whether `location` names a scope that has not heard of that move, as after a release of its half there. A tablet of that scope
/// would fetch the row.
fn leads_nowhere(document: &Document, location: &Cell, holdings: &ScopeSet) -> bool {
    let Some(Location { scope, .. }) = Location::decode(&location.value) else {
        return false;
    };
    let is_unaware = |there: &Cell| there.version < location.version;
    holdings.contains(scope)
        && document.location_cell_in(scope).is_none_or(is_unaware)
        // Its fragment there may have been collected.
        && !document.is_deleted()
}

/// Whether `child` has followed its parent out of this node's sight, and would come back with it.
pub(crate) fn is_dragged_away(child: &Document) -> bool {
    let Some(current) = child.location_cell().filter(|cell| is_drag(cell)) else {
        return false;
    };
    // 0.1.0 signed no drag, and did not tell the old scope of a later delete. To undo one could revive the child.
    if let Some(home) = child.scope()
        && child.cell(ColumnId::link(home)).is_some()
        && child.proof_of(home).is_none()
    {
        return false;
    }
    let is_word = |cell: &Cell| may_be_undone(cell) && cell.compare_writes(current).is_eq();
    !child.is_here() && !child.is_deleted() && child.cells().iter().any(is_word)
}

/// The row that `child` goes along with when that moves, as far as this node sees to it.
pub(crate) fn followed_parent(child: &Document) -> Option<RowKey> {
    let parent = child.location()?.parent?;
    (child.is_visible() || is_dragged_away(child)).then_some(parent)
}

/// What follows the digests in the delete of a row that has moved, to say in which scope it was made. It is shorter
/// than a digest. Two scopes with one tag only leave it open which of them has the original.
pub(crate) fn tag_of_delete_in(scope: ScopeId) -> [u8; 3] {
    let [.., first, second, third] = scope.0.to_be_bytes();
    [first, second, third]
}

/// The row's delete where its author made it, if that is here and can be told from the author's own copies.
fn original_delete(document: &Document) -> Option<&Cell> {
    let delete = document.cell(ColumnId::DELETED)?;
    let root = document.cell(ColumnId::LOCATION);
    let (_, tag) = delete.value.as_chunks::<4>();
    let is_original = |cell: &&Cell| {
        let is_its_scope = if tag.is_empty() {
            root.is_some_and(|root| is_location_in(root, cell.scope))
        } else {
            *tag == tag_of_delete_in(cell.scope)
        };
        cell.column == ColumnId::DELETED
            && cell.compare_writes(delete).is_eq()
            && cell.place.writer == cell.version.author
            && is_its_scope
    };
    let mut originals = document.cells().iter().filter(is_original);
    originals.next().filter(|_| originals.next().is_none())
}

/// Where its author put the write, if that is here. A copy may be lost with the node that made it.
///
/// There can be several places. A move is written in two scopes, and a writer's own copies of its
/// write look like the original. A node that gets the new copy may hold any one of those scopes.
/// A drag has no place that matters, since any node that has the parent and the child makes the same one.
fn sources_of(now: &Snapshot, document: &Document, cell: &Cell) -> Result<Sources> {
    let mut sources = Sources::new();
    if is_drag(cell) {
        return Ok(sources);
    }
    let is_alike =
        |other: &&Cell| other.column == cell.column && other.compare_writes(cell).is_eq();
    // A delete, with the erasures that it made, is known to have begun in one scope.
    if (cell.erased || cell.column == ColumnId::DELETED)
        && let Some(delete) = original_delete(document)
        && let Some(beside) = document.cell_in(delete.scope, cell.column).filter(is_alike)
        && beside.place == delete.place
    {
        return Ok(Sources::from_slice(&[(delete.scope, delete.place)]));
    }
    for other in document.proven_cells_of(cell.column).filter(is_alike) {
        if other.place.writer == other.version.author {
            sources.push((other.scope, other.place));
        }
    }
    // What the insert wrote is known to have begun where the row did.
    if sources.len() > 1
        && let Some(root) = document.cell(ColumnId::LOCATION)
        && root.version == cell.version
        && let Some(&original) = sources.iter().find(|(it, _)| is_location_in(root, *it))
    {
        return Ok(Sources::from_slice(&[original]));
    }
    if sources.len() > 1 && cell.column.is_user() && !cell.erased {
        sources = possible_originals(now, sources)?;
    }
    // A conversion or a settled write has no author's place, and may have begun in any of its scopes.
    if sources.is_empty() {
        sources.push((cell.scope, cell.place));
        for other in document.proven_cells_of(cell.column).filter(is_alike) {
            sources.push((other.scope, Dot::PENDING));
        }
    }
    Ok(sources)
}

/// Those of the `places` that its author has given to one update, any of which may be the original.
///
/// The head of a copy always needs the original, by itself or through its writer's head of the global scope. So a
/// place is only a copy if the head of another does not need it.
fn possible_originals(now: &Snapshot, places: Sources) -> Result<Sources> {
    let mut originals = places.clone();
    for &(scope, Dot { writer, position }) in &places {
        let head = now.head(scope, writer)?;
        let Some(head) = head.filter(|head| head.position >= position) else {
            continue;
        };
        let mut needs = head.needs;
        needs.retain(|need| need.writer == writer);
        if needs.iter().any(|need| need.scope == ScopeId::GLOBAL) {
            let Some(hub) = now.head(ScopeId::GLOBAL, writer)? else {
                continue;
            };
            needs.extend(hub.needs.iter().filter(|need| need.writer == writer));
        }
        originals.retain(|(other, place)| {
            let is_needed = |it: &Dependency| it.scope == *other && it.position >= place.position;
            *other == scope || needs.iter().any(is_needed)
        });
    }
    // None is left if the original is in a scope that this node lacks.
    Ok(if originals.is_empty() {
        places
    } else {
        originals
    })
}

/// Whether the row has ever lived in another scope than it does now. Only such a row can have left children behind.
pub(crate) fn has_wandered(document: &Document) -> bool {
    document.has_fragments() || (!document.is_empty() && !document.is_here())
}

/// Where `child` belongs, given where `parent` is. One that `has_own_period` keeps its week, and follows only to another region.
pub(crate) fn scope_under(
    child: &Document,
    parent: &Document,
    has_own_period: bool,
) -> Option<ScopeId> {
    let (from, to) = (child.scope()?, parent.scope()?);
    if !has_own_period || from.region_key().is_none() || to.region_key().is_none() {
        Some(to)
    } else if from.shares_region_with(to) {
        Some(from)
    } else if parent.has_fragment(from) {
        // Its scope may be a region itself, whose week means nothing.
        Some(to)
    } else {
        Some(to.period(from.week()))
    }
}

/// Whether the deleted row `parent` has been collected in the scope of its `child`. What is left of it may then say where it was before.
pub(crate) fn has_lost_track_of(
    now: &Snapshot,
    (key, parent): (RowKey, &Document),
    child: &Document,
) -> Result<bool> {
    let is_rootless = |scope: &ScopeId| {
        parent.cell(ColumnId::DELETED).is_some()
            && parent.cell_in(*scope, ColumnId::LOCATION).is_none()
    };
    match child.scope().filter(is_rootless) {
        // The lack of its root is not enough. Repair may bring that, and nothing would then look for the child again.
        Some(scope) => now.has_death_record(scope, key),
        None => Ok(false),
    }
}

/// The change that takes `child` to the scope `to`, which is [under](scope_under) `parent`, if it is elsewhere. This node holds both
/// scopes, or else the child [was dragged away](is_dragged_away) after an earlier move of the parent.
pub(crate) fn drag(
    key: RowKey,
    child: &Document,
    (parent, to): (&Document, ScopeId),
    mover: Mover<'_>,
) -> Option<Document> {
    let from = child.location()?;
    if from.scope == to || !parent.is_here() {
        return None;
    }
    if !child.is_here() && (mover.holdings.contains(from.scope) || !is_dragged_away(child)) {
        return None;
    }
    // Nodes can disagree on where a deleted parent was last (`has_lost_track_of`), and would each fetch the child back.
    if !child.is_here() && parent.cell(ColumnId::DELETED).is_some() {
        return None;
    }
    // The fragments of the node's own tables need no proof, so they must not lead anywhere.
    if key.table < TableId::FIRST_USER || from.parent?.table < TableId::FIRST_USER {
        return None;
    }
    // Otherwise naming any row as its parent would put a child into that row's scope.
    let is_shared = |own: &[Cell]| {
        let mut theirs = parent.scopes();
        parent.has_fragment(own[0].scope)
            || theirs.any(|it| it != own[0].scope && it.shares_region_with(own[0].scope))
    };
    if !child.fragments().any(is_shared) {
        return None;
    }
    let (current, leader) = (child.location_cell()?, parent.location_cell()?);
    let mut rank = rank_step(leader.version).to_vec();
    rank.extend_from_slice(
        leader
            .value
            .get(RowKey::LEN..leader.value.len().saturating_sub(9))
            .unwrap_or_default(),
    );
    let value = Location { scope: to, ..from }.encode_ranked(&rank);
    let dragged = Cell {
        scope: to,
        column: ColumnId::RELOCATION,
        place: Dot::PENDING,
        value,
        ..current.clone()
    };
    if rank.len() > RANK_STEPS_MAX * RANK_STEP_LEN || dragged.compare_writes(current).is_le() {
        return None;
    }
    let link = mover.link(key, child, to);
    let mut cells = forgotten_root(key, child, to);
    cells.extend([dragged, link]);
    Some(Document::from_cells(cells))
}

fn rank_step(version: Version) -> [u8; RANK_STEP_LEN] {
    let mut step = [1; RANK_STEP_LEN];
    step[1..].copy_from_slice(&version.to_bytes());
    step
}
