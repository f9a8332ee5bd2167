//! The *archive*: entries that have left their rows, and that only full depots hold.
//!
//! Each is a row in the depots' scope. Its id is a hash of its user's row, its [`EntryId`] and its columns, so two depots
//! that archive one entry write one row, and an entry that has been ended stays ended. Values of one transaction that lose
//! at different times are in several rows, which are listed as one entry.
//!
//! Each value leaves a [stub](Role::Archived) in its row. A node that has not heard of that may still replace or dismiss the
//! value, and the row then [says so](Document::has_ended_archived).
//!
//! A depot that has missed the end of a value archives it all the same, and some node then finds its stub
//! [stale](Role::Stale). That node cannot tell whether the value was ended, or archived once before. So an archiver signs
//! the entry before it writes the stub, and a value is withdrawn only while all of its archivers are
//! [refuted](Testimony::refutes). One whose stub took the value's place never is, so nothing need be recorded when stubs go.
//!
//! ```text
//! each lost value's own cell    its bytes, or none once it has been ended
//! HEADER                        a `Header`, in postcard's format
//! FIRST_FACT + its hash         a value's column and a `Fact`, in postcard's format
//! ```

use serde::{Deserialize, Serialize};
use siding_store::{
    Archiver, Cell, ColumnId, Document, Edit, Location, NodeId, Role, RowId, RowKey, ScopeId,
    Store, TableId, Testimony, Version, WriteSet, WriterId,
};
use siding_values::Result;

use super::index::{self, Part, Pointer};
use super::{Columns, EntryId, Kind};
use crate::derive::catalog_of;
use crate::errors::from_store;
use crate::schema::catalog::Oid;
use crate::schema::catalog::stored::to_bytes;

pub(crate) const TABLE: TableId = TableId(28);

/// No column is stored in this cell.
const HEADER: ColumnId = ColumnId(1 << 28);
const FIRST_FACT: ColumnId = ColumnId(1 << 29);
/// Release 0.4.0 stored no facts, but its verdicts on a value's stubs: a 1 in the cell at this distance from the value's.
const UPHELD_IN_FORMAT_8: u32 = 1 << 28;
const STALE_IN_FORMAT_8: u32 = 1 << 29;
const LOCATION: Location = Location::of(ScopeId::DEPOTS);

/// What is known of an archived value. Each fact has a cell of its own, so none is overwritten and their order does not matter.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Fact {
    Stub(Testimony),
    Ended,
    /// Each of its archivers is named. Those of release 0.4.0 are not, so no testimony refutes them.
    HasNamedArchivers,
    /// A full depot has deleted its row at this time. It is no longer listed, and is kept only while an undo may want it.
    RowDeletedAt(u64),
}

impl Fact {
    /// The cell that says this of `value`.
    fn about(self, value: &Cell) -> (ColumnId, Vec<u8>) {
        let bytes = to_bytes(&(value.column, self));
        let [a, b, c, d, ..] = *blake3::hash(&bytes).as_bytes();
        let offset = u32::from_be_bytes([a, b, c, d]) % FIRST_FACT.0;
        (ColumnId(FIRST_FACT.0 + offset), bytes)
    }
}

#[derive(Serialize, Deserialize)]
struct Header {
    row: RowKey,
    micros: u64,
    author: WriterId,
    is_repeat: bool,
    node: Option<NodeId>,
    /// The row's key at the time, for when the row has been deleted and collected.
    key: Vec<(ColumnId, Vec<u8>)>,
    edits: Vec<ArchivedEdit>,
}

/// What one of the values was in its row.
#[derive(Serialize, Deserialize)]
struct ArchivedEdit {
    column: ColumnId,
    version: Version,
    first: u32,
    last: u32,
}

impl Header {
    fn of(document: &Document) -> Option<Self> {
        let bytes = document.value(HEADER).filter(|_| document.is_visible())?;
        postcard::from_bytes(bytes).ok()
    }
}

/// The user's row that the archive's row `key` is about, unless its entry has been ended, and whether that is withdrawn.
pub(crate) fn subject(key: RowKey, document: &Document) -> Option<(RowKey, bool)> {
    let entry = Archived {
        key,
        header: Header::of(document)?,
        document: document.clone(),
    };
    let is_withdrawn = entry.cells().next().is_none();
    Some((entry.header.row, is_withdrawn))
}

/// Adds one of the entries of `row`, unless the archive has had it. Its `archiver` is yet to write the stubs.
pub(crate) fn add(
    stored: &siding_store::Snapshot,
    (row, document): (RowKey, &Document),
    entry: &[&Cell],
    archiver: Option<Archiver>,
    draft: &mut WriteSet,
) -> Result<()> {
    let EntryId {
        micros,
        author,
        kind,
    } = EntryId::of(entry[0]);
    let is_repeat = kind == Kind::Repeated;
    let columns = Vec::from_iter(entry.iter().map(|cell| cell.column));
    let name = to_bytes(&(row, micros, author, is_repeat, columns));
    let key = RowKey::new(TABLE, RowId::named(&[&name]));
    if !stored.document(key).map_err(from_store)?.is_empty() {
        return Ok(());
    }
    let key_cells = Columns::new(catalog_of(stored), row.table.0).key(document);
    let edit_of = |cell: &&Cell| {
        let Edit { first, last, .. } = cell.edit?;
        let (column, version) = (cell.column, cell.version);
        Some(ArchivedEdit {
            column,
            version,
            first,
            last,
        })
    };
    let header = to_bytes(&Header {
        edits: entry.iter().filter_map(edit_of).collect(),
        row,
        micros,
        author,
        is_repeat,
        node: stored.written_by(document, entry[0]).map_err(from_store)?,
        key: Vec::from_iter(key_cells.iter().map(|it| (it.column, it.value.to_vec()))),
    });
    let mut values = vec![(HEADER, header)];
    for cell in entry {
        values.push((cell.column, cell.value.to_vec()));
        values.push(Fact::HasNamedArchivers.about(cell));
        values.extend(archiver.map(|it| Fact::Stub(Testimony::ArchivedBy(it)).about(cell)));
    }
    draft.insert(key, LOCATION, values).map_err(from_store)
}

/// Ends the values that the `document` of their `row` knows to have been ended.
pub(crate) fn end_outdated(
    stored: &siding_store::Snapshot,
    (row, document): (RowKey, &Document),
    draft: &mut WriteSet,
) -> Result<()> {
    for archived in Archived::all(stored, Part::Row(row)) {
        archived?.end(|cell| document.has_ended_archived(cell), draft)?;
    }
    Ok(())
}

/// Records what these `stubs` of `row` say.
pub(crate) fn record(
    stored: &siding_store::Snapshot,
    row: RowKey,
    stubs: &[Cell],
    draft: &mut WriteSet,
) -> Result<()> {
    for archived in Archived::all(stored, Part::Row(row)) {
        let entry = archived?;
        let mut cells = Vec::new();
        for value in entry.unended() {
            let own = stubs.iter().filter(|it| it.is_form_of(&value));
            for fact in own.filter_map(Testimony::of).map(Fact::Stub) {
                let cell = fact.about(&value);
                if !entry.facts(value.column).any(|it| it == fact) && !cells.contains(&cell) {
                    cells.push(cell);
                }
            }
        }
        if !cells.is_empty() {
            draft
                .update(entry.key, &entry.document, LOCATION, cells)
                .map_err(from_store)?;
        }
    }
    Ok(())
}

/// Gives the entries of `table` the new ids of their rows, once those have been inserted anew.
pub(crate) fn follow_successors(store: &Store, table: Oid) -> Result<()> {
    let stored = store.snapshot();
    let mut draft = store.draft(&stored);
    draft.skip_gate();
    for archived in Archived::all(&stored, Part::Table(table)) {
        let mut entry = archived?;
        let successor = stored.visible_successor(entry.header.row);
        if let Some(row) = successor.map_err(from_store)? {
            entry.header.row = row;
            let header = [(HEADER, to_bytes(&entry.header))];
            draft
                .update(entry.key, &entry.document, LOCATION, header)
                .map_err(from_store)?;
        }
    }
    store.commit(draft).map(drop).map_err(from_store)
}

/// An entry in the archive.
pub(crate) struct Archived {
    key: RowKey,
    document: Document,
    header: Header,
}

impl Archived {
    /// `None` if it has been ended.
    pub fn read(stored: &siding_store::Snapshot, key: RowKey) -> Result<Option<Self>> {
        let document = stored.document(key).map_err(from_store)?;
        Ok(Header::of(&document).map(|header| Self {
            key,
            document,
            header,
        }))
    }

    /// Those that a part of the index leads to.
    pub fn all(stored: &siding_store::Snapshot, part: Part) -> impl Iterator<Item = Result<Self>> {
        index::read(stored, part).filter_map(|pointer| match pointer {
            Ok((_, Pointer::Archived(key) | Pointer::Withdrawn(key))) => {
                Self::read(stored, key).transpose()
            }
            Ok((_, Pointer::InRow(_))) => None,
            Err(error) => Some(Err(error)),
        })
    }

    pub fn node(&self) -> Option<NodeId> {
        self.header.node
    }

    pub fn key_of_row(&self) -> &[(ColumnId, Vec<u8>)] {
        &self.header.key
    }

    /// The lost values, as edits with the entry's [id](EntryId::of).
    pub fn cells(&self) -> impl Iterator<Item = Cell> {
        let is_listed =
            |it: &Cell| !self.is_withdrawn(it.column) && self.row_deleted_at(it).is_none();
        self.unended().filter(is_listed)
    }

    /// Those that were listed until a full depot deleted their row.
    pub fn cells_of_deleted_row(&self) -> impl Iterator<Item = Cell> {
        let was_listed =
            |it: &Cell| !self.is_withdrawn(it.column) && self.row_deleted_at(it).is_some();
        self.unended().filter(was_listed)
    }

    fn row_deleted_at(&self, value: &Cell) -> Option<u64> {
        self.facts(value.column).find_map(|fact| match fact {
            Fact::RowDeletedAt(micros) => Some(micros),
            _ => None,
        })
    }

    /// Takes the values off the list, since their row is deleted at the time `micros`.
    pub fn note_delete_of_row(&self, micros: u64, draft: &mut WriteSet) -> Result<()> {
        let values = self
            .unended()
            .filter(|it| self.row_deleted_at(it).is_none());
        let facts = Vec::from_iter(values.map(|it| Fact::RowDeletedAt(micros).about(&it)));
        if facts.is_empty() {
            return Ok(());
        }
        (draft.update(self.key, &self.document, LOCATION, facts)).map_err(from_store)
    }

    /// Ends the values whose row was deleted by the time `micros`.
    pub fn end_if_row_was_deleted_by(&self, micros: u64, draft: &mut WriteSet) -> Result<()> {
        self.end(
            |it| self.row_deleted_at(it).is_some_and(|at| at <= micros),
            draft,
        )
    }

    fn is_withdrawn(&self, column: ColumnId) -> bool {
        if !self.facts(column).any(|it| it == Fact::HasNamedArchivers) {
            let has = |verdict: u32| {
                let bytes = self
                    .document
                    .value(ColumnId(verdict.saturating_add(column.0)));
                bytes.is_some_and(|it| it == [1])
            };
            return has(STALE_IN_FORMAT_8) && !has(UPHELD_IN_FORMAT_8);
        }
        let is_refuted = |archiver| {
            (self.facts(column)).any(|fact| matches!(fact, Fact::Stub(it) if it.refutes(archiver)))
        };
        let mut is_stale = false;
        for fact in self.facts(column) {
            match fact {
                Fact::Stub(Testimony::ArchivedBy(it)) if !is_refuted(it) => return false,
                Fact::Stub(Testimony::Stale { .. }) => is_stale = true,
                _ => {}
            }
        }
        is_stale
    }

    /// What is known of the value of `column`.
    fn facts(&self, column: ColumnId) -> impl Iterator<Item = Fact> {
        let cells = self.document.cells().iter();
        (cells.filter(|cell| cell.column >= FIRST_FACT))
            .filter_map(|cell| postcard::from_bytes::<(ColumnId, Fact)>(&cell.value).ok())
            .filter_map(move |(about, fact)| (about == column).then_some(fact))
    }

    /// The lost values and the withdrawn ones, which another depot may yet turn out to have archived rightly.
    fn unended(&self) -> impl Iterator<Item = Cell> {
        let role = match self.header.is_repeat {
            true => Role::LostRepeat,
            false => Role::Change,
        };
        self.header.edits.iter().filter_map(move |it| {
            let cell = self.document.cell(it.column)?;
            let edit = Edit {
                author: self.header.author,
                first: it.first,
                last: it.last,
                role,
                away_in: None,
            };
            let is_ended = self.facts(it.column).any(|fact| fact == Fact::Ended);
            (!is_ended && !cell.value.is_empty()).then(|| Cell {
                version: it.version,
                edit: Some(edit),
                ..cell.clone()
            })
        })
    }

    /// Ends the values that `is_ended` picks.
    pub fn end(&self, is_ended: impl Fn(&Cell) -> bool, draft: &mut WriteSet) -> Result<()> {
        let (ended, kept): (Vec<_>, Vec<_>) = self.unended().partition(is_ended);
        if ended.is_empty() {
            return Ok(());
        }
        let outcome = if kept.is_empty() {
            draft.delete(self.key, &self.document, &[])
        } else {
            // Emptying it is not enough, since a depot that has missed this may write the value again.
            let cells = |value: &Cell| [(value.column, Vec::new()), Fact::Ended.about(value)];
            let values = ended.iter().flat_map(cells);
            draft.update(self.key, &self.document, LOCATION, values)
        };
        outcome.map_err(from_store)
    }
}
