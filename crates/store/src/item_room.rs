//! Keeping every stored cell in an item that can be sent on.
//!
//! A dot leads to one row, and an item must fit in one frame. Honest nodes see to both. But rows are
//! not signed, so a stolen tablet can bring cells for any dot that is behind a head:
//!
//! ```text
//! another row is at the dot     that row could no longer be found, and so would never be sent
//! the same row is at the dot    the item can grow, a cell at a time, until no peer takes it
//! ```
//!
//! Such cells cannot be refused, since an honest mate may be passing them on, and the forgery may
//! even be what came first. So they are given a new place of this node's own.
//!
//! The same can happen past a head, if two batches bring the same positions. They are then either
//! merged in one step (`input/overlap.rs`), or a small one passes a large one (`write/round.rs`).

use siding_crdt::{Cell, Document, Dot, ROW_BYTES_MAX, RowKey, ScopeId, Version};
use siding_disk::Result;

use crate::read::snapshot::Snapshot;

/// Far more than a table has columns.
pub(crate) const ITEM_CELLS_MAX: usize = 1 << 15;

/// Whether these cells are few and small enough to be sent together.
pub fn fit_in_one_item<'a>(cells: impl IntoIterator<Item = &'a Cell>) -> bool {
    let (mut count, mut bytes) = (0, 0);
    for cell in cells {
        count += 1;
        bytes += cell.value.len();
    }
    count <= ITEM_CELLS_MAX && bytes <= ROW_BYTES_MAX
}

/// Takes their place from the cells of `change` that are at `place`, if there is no room for them
/// there. `stored` is the row `key` as it is now.
pub(crate) fn make_room(
    snapshot: &Snapshot,
    (key, stored): (RowKey, &Document),
    change: &mut Document,
    (scope, place): (ScopeId, Dot),
) -> Result<()> {
    let has_room = if stored.cells_at(scope, place).next().is_some() {
        let mut item = Document::from_cells(Vec::from_iter(stored.cells_at(scope, place).cloned()));
        item.join(Document::from_cells(Vec::from_iter(
            change.cells_at(scope, place).cloned(),
        )));
        fit_in_one_item(item.all_cells())
    } else {
        !is_taken(snapshot, key, scope, place)? && fit_in_one_item(change.cells_at(scope, place))
    };
    if has_room {
        return Ok(());
    }
    let is_there = |cell: &Cell| (cell.scope, cell.place) == (scope, place);
    change.retain(|cell| !is_there(cell) || stored.is_news_in(scope, cell));
    displace(key, change, (scope, place));
    Ok(())
}

/// Takes their place from the cells of the row `key` that are at `place`.
pub(crate) fn displace(key: RowKey, document: &mut Document, place: (ScopeId, Dot)) {
    tracing::warn!(
        ?key,
        hint = "a tablet's software may have been altered; see docs/security.md",
        "a peer has sent cells for a place that has no room for them"
    );
    for cell in document
        .all_cells_mut()
        .filter(|cell| (cell.scope, cell.place) == place)
    {
        cell.place = Dot::PENDING;
        // So that it replaces itself on the nodes that have it at the old place. The others'
        // versions are signed, or have a meaning of their own.
        if cell.seal.is_none() && !cell.column.is_link() && cell.version != Version::STAND_IN {
            cell.version = cell.version.converted();
        }
    }
}

/// Displaces the items of `document` that several batches have overfilled together.
pub(crate) fn displace_overfull(key: RowKey, document: &mut Document) {
    if fit_in_one_item(document.all_cells()) {
        return;
    }
    for (scope, place) in document.places() {
        if place != Dot::PENDING && !fit_in_one_item(document.cells_at(scope, place)) {
            displace(key, document, (scope, place));
        }
    }
}

/// Whether a row other than `key` has cells at this place.
fn is_taken(snapshot: &Snapshot, key: RowKey, scope: ScopeId, place: Dot) -> Result<bool> {
    let Some((_, other)) = snapshot
        .item_keys(scope, place..=place)
        .next()
        .transpose()?
    else {
        return Ok(false);
    };
    Ok(other != key
        && snapshot
            .document(other)?
            .cells_at(scope, place)
            .next()
            .is_some())
}
