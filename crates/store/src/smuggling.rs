//! Keeping a node that holds one scope from reaching into another by way of a move.
//!
//! Sync lets a tablet write only in its own scopes. But forwarding carries cells between fragments, so a tablet with altered
//! software could invent a fragment for a row that lives elsewhere. Its cells would be forwarded as late edits, or its
//! location would fetch the row for it to read. It could also say that a row of its own has moved.
//!
//! A real move is made by a node that holds both scopes, and leaves a *link* to the other in each fragment. Links are never
//! overwritten, and a tablet cannot write one in a scope that it lacks. So a new fragment from such a sender is believed only
//! if the fragments that are already here link to it.
//!
//! That protects every row that this node has. A row that it has not heard of has no links to check, and is protected only
//! by its id being hard to guess: see docs/security.md.

use std::collections::BTreeSet;

use crate::{
    Cell, CellValue, ColumnId, Document, Holdings, Location, Place, RowKey, ScopeId, Time, Version,
    WriterId,
};

/// Links are all alike, so that two nodes that write the same one agree.
const LINK_VERSION: Version = Version {
    time: Time::at(1),
    author: WriterId::MIN,
};

/// The cell in the fragment `scope` that says that the row has also lived in `other`.
pub(crate) fn link(scope: ScopeId, other: ScopeId) -> Cell {
    let (column, value) = (
        ColumnId::link(other),
        CellValue::from_slice(&other.0.to_be_bytes()),
    );
    Cell {
        scope,
        column,
        version: LINK_VERSION,
        place: Place::PENDING,
        erased: false,
        value,
        seal: None,
    }
}

/// Takes from `change` what no honest node can have sent. Only its cells in the scopes `doubted` are in question.
pub(crate) fn confiscate(
    key: RowKey,
    stored: &Document,
    change: &mut Document,
    doubted: &BTreeSet<ScopeId>,
    holdings: &Holdings,
) {
    let Some(scope) = change
        .cells()
        .first()
        .map(|cell| cell.scope)
        .filter(|_| !doubted.is_empty())
    else {
        return;
    };
    let is_plain = |document: &Document| {
        document
            .fragments()
            .all(|fragment| fragment[0].scope == scope)
            && document
                .location()
                .is_none_or(|location| location.scope == scope)
    };
    if is_plain(stored) && is_plain(change) {
        return;
    }
    let (believed, len) = (
        believed_scopes(stored, change, doubted, holdings),
        change.cells().len(),
    );
    let leads_nowhere = |cell: &Cell| {
        let destination = Location::decode(&cell.value).map(|location| location.scope);
        // A copy of a write that is here already claims nothing new, even if a release has given its scope's part up.
        let is_known =
            |known: &Cell| known.column == cell.column && known.compare_writes(cell).is_eq();
        cell.column.is_location()
            && destination.is_some_and(|to| holdings.contains(to) && !believed.contains(&to))
            && !stored.cells().iter().any(is_known)
    };
    change.retain(|cell| {
        believed.contains(&cell.scope) && !(doubted.contains(&cell.scope) && leads_nowhere(cell))
    });
    if change.cells().len() < len {
        tracing::warn!(
            ?key,
            hint = "a tablet's software may have been altered; see docs/security.md",
            "ignored a change that reaches into a scope by a move that nobody made"
        );
    }
}

fn believed_scopes(
    stored: &Document,
    change: &Document,
    doubted: &BTreeSet<ScopeId>,
    holdings: &Holdings,
) -> BTreeSet<ScopeId> {
    let scopes = |document: &Document| {
        document
            .fragments()
            .map(|fragment| fragment[0].scope)
            .collect::<Vec<_>>()
    };
    let (mut believed, arriving) = (BTreeSet::from_iter(scopes(stored)), scopes(change));
    believed.extend(arriving.iter().filter(|scope| !doubted.contains(scope)));
    // A row that nobody trusted has placed is new, or was lost here with its links. There is then nothing to reach
    // into, and to believe only one of its fragments could throw away the only copy of an edit in another.
    let is_placed = |cell: &Cell| cell.column.is_location() && !doubted.contains(&cell.scope);
    if stored.location().is_none() && !change.cells().iter().any(is_placed) {
        believed.extend(&arriving);
    }
    let links = || {
        let cells = stored
            .cells()
            .iter()
            .chain(change.cells())
            .filter(|cell| cell.column.is_link());
        cells.filter_map(|cell| {
            Some((
                cell.scope,
                ScopeId(u64::from_be_bytes(cell.value[..].try_into().ok()?)),
            ))
        })
    };
    // A row that has been in a scope that we lack can have gone on from there to any other.
    let is_linked = |believed: &BTreeSet<ScopeId>, scope| {
        links()
            .any(|(from, to)| believed.contains(&from) && (to == scope || !holdings.contains(to)))
    };
    while let Some(&scope) = arriving
        .iter()
        .find(|scope| !believed.contains(scope) && is_linked(&believed, **scope))
    {
        believed.insert(scope);
    }
    believed
}
