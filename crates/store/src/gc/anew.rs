//! Deleting anew a row that this node has collected, and that a stale peer has brought back after a salvage.
//!
//! The note of collected places is the witness of the delete. The new one is written in the scope where the row was collected,
//! and forwarding carries it to wherever the row has gone since. What has been written there is listed as late.

use siding_crdt::{Cell, ColumnId, Document, Dot};

/// The delete of the row that has this `root`. Of the cells in that scope, the real delete had `seen` these.
pub(crate) fn delete_anew(root: &Cell, seen: &Document, key_columns: &[ColumnId]) -> Document {
    assert!(
        seen.proven_cells().all(|it| it.scope == root.scope),
        "nothing tells what the delete saw in another scope"
    );
    let mut cells = vec![Cell {
        column: ColumnId::DELETED,
        version: root.version.converted(),
        place: Dot::PENDING,
        value: seen.digests(),
        ..root.clone()
    }];
    cells.extend(seen.columns().map(|it| it.erasure(root.scope, key_columns)));
    cells.extend(seen.rivals().iter().map(|it| it.erasure(root.scope, &[])));
    Document::from_cells(cells)
}
