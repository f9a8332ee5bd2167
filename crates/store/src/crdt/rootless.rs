//! What is said of a row that was written after it had been collected: the [`ColumnId::ROOTLESS`] mark.
//!
//! Such a row [lacks its root](Document::has_root), and that alone makes it deleted. The mark adds two things. A move
//! copies the root and every value to the new scope, so nodes that hold only that scope must be told that the real root
//! is gone. And it has digests of the writes that the delete saw, so that only the late ones are listed.
//!
//! Nothing is erased, because the root may only have been lost on one node. Whoever has the row alive then takes the mark
//! back for good, since a row that has moved is never taken for collected without a death record.

use crate::{
    Cell, CellValue, ColumnId, Document, Dot, HybridTimestamp, Location, ScopeId, Version, WriterId,
};

/// Each beats those before it.
#[derive(Clone, Copy, PartialEq)]
enum Word {
    /// From a node that has only the late writes and the copies.
    Inferred = 1,
    /// From a node that had the row.
    Known,
    TakenBack,
}

/// `scope` is that of the insert.
fn mark(scope: ScopeId, word: Word, digests: CellValue) -> Cell {
    let version = Version {
        time: HybridTimestamp::at(word as u64),
        author: WriterId::MIN,
    };
    let (column, erased) = (ColumnId::ROOTLESS, word == Word::TakenBack);
    Cell {
        scope,
        column,
        version,
        place: Dot::PENDING,
        erased,
        value: digests,
        seal: None,
    }
}

/// What to announce of a collected row that was `gone`, so that its `late` writes are listed rightly and with its key.
pub(crate) fn epitaph(gone: &Document, late: &Document, key_columns: &[ColumnId]) -> Document {
    let has_late_writes = late.has_fragments() || late.columns().any(|cell| !cell.erased);
    let Some(root) = gone.cell(ColumnId::LOCATION).filter(|_| has_late_writes) else {
        return Document::default();
    };
    let key = gone
        .columns()
        .filter(|cell| key_columns.contains(&cell.column));
    let key = key.map(|cell| Cell {
        place: Dot::PENDING,
        ..cell.clone()
    });
    Document::from_cells(
        key.chain([mark(root.scope, Word::Known, gone.digests())])
            .collect(),
    )
}

/// Whether a node that had the row has said that it was collected, and nobody has taken that back.
pub(crate) fn has_epitaph(document: &Document) -> bool {
    let mark = document.cell(ColumnId::ROOTLESS);
    mark.is_some_and(|mark| mark.version.time.micros == Word::Known as u64)
}

/// The mark that a row which has moved needs, if any. Only one in the scope of the insert is taken back, because that comes
/// with any live set that would take the root away.
pub(crate) fn word_on_root(document: &Document) -> Option<Cell> {
    // The delete says all that a mark could, and knows better which writes it saw.
    if document.cell(ColumnId::DELETED).is_some() {
        return None;
    }
    let birthplace = Location::decode(document.value(ColumnId::LOCATION)?)?.scope;
    match (
        document.cell_in(birthplace, ColumnId::LOCATION),
        document.cell_in(birthplace, ColumnId::ROOTLESS),
    ) {
        (None, None) if document.cells().iter().any(|cell| cell.scope == birthplace) => Some(mark(
            birthplace,
            Word::Inferred,
            mere_copies(document).digests(),
        )),
        (Some(_), Some(word)) if !word.erased && !document.is_deleted() => {
            Some(mark(birthplace, Word::TakenBack, CellValue::new()))
        }
        _ => None,
    }
}

/// The writes that are here only as a move's copies, so that their originals were collected. If the row has been in a scope
/// that this node lacks, an original could be there, and only the insert is certain.
fn mere_copies(document: &Document) -> Document {
    let cells = document.cells();
    let has_scope = |link: &Cell| {
        cells
            .iter()
            .any(|cell| ColumnId::link(cell.scope) == link.column)
    };
    let sees_all = cells
        .iter()
        .filter(|cell| cell.column.is_link())
        .all(has_scope);
    let is_copy = |cell: &Cell| {
        let root = document.cell_in(cell.scope, ColumnId::LOCATION);
        let is_beside = |root: &Cell| {
            sees_all && root.place == cell.place && cell.version.author != cell.place.writer
        };
        root.is_some_and(|root| root.version == cell.version || is_beside(root))
    };
    let has_original = |copy: &Cell| {
        cells
            .iter()
            .any(|it| it.column.is_user() && it.version == copy.version && !is_copy(it))
    };
    Document::from_cells(
        document
            .columns()
            .filter(|cell| !has_original(cell))
            .cloned()
            .collect(),
    )
}
