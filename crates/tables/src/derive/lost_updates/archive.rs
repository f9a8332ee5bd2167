//! The *archive*: entries that have left their rows, and that only full depots hold.
//!
//! Each is a row in the depots' scope. Its id is a hash of its user's row and its [`EntryId`], so two depots that archive
//! one entry write one row, and an entry that has been ended stays ended.
//!
//! Each value leaves a [stub](Role::Archived) in its row. A node that has not heard of that may still replace or dismiss the
//! value, and the row then [says so](Document::has_ended_archived).
//!
//! A depot that has missed the end of a value archives it all the same, and some node then finds its stub
//! [stale](Role::Stale). That node cannot tell whether the value was ended, or archived once before. So the archive records
//! which values have had a stub that every member let stand, and withdraws a stale value unless it is one of those.
//!
//! ```text
//! each lost value's own cell    its bytes, or none once it has been ended
//! HEADER                        a `Header`, in postcard's format
//! a `Verdict` | a value's cell   one byte, if some stub of that value has had that verdict
//! ```

use serde::{Deserialize, Serialize};
use siding_store::{
    Cell, ColumnId, Document, Edit, Location, NodeId, Role, RowId, RowKey, ScopeId, Store, TableId,
    Version, WriteSet, WriterId,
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
const LOCATION: Location = Location::of(ScopeId::DEPOTS);

/// What has become of a value's stub. The numbers are stored.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    /// See [`Document::stubs_upheld_since`].
    Upheld = 1,
    Stale = 2,
}

impl Verdict {
    fn column_for(self, value: &Cell) -> ColumnId {
        ColumnId(HEADER.0 * self as u32 + value.column.0)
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

/// Adds one of the entries of `row`, unless the archive has had it.
pub(crate) fn add(
    stored: &siding_store::Snapshot,
    (row, document): (RowKey, &Document),
    entry: &[&Cell],
    draft: &mut WriteSet,
) -> Result<()> {
    let EntryId {
        micros,
        author,
        kind,
    } = EntryId::of(entry[0]);
    let is_repeat = kind == Kind::Repeated;
    let name = to_bytes(&(row, micros, author, is_repeat));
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
    let values = entry.iter().map(|cell| (cell.column, &cell.value[..]));
    let values = values.chain([(HEADER, &header[..])]);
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

/// Records the `verdict` on these `stubs` of `row`.
pub(crate) fn record(
    stored: &siding_store::Snapshot,
    (row, verdict): (RowKey, Verdict),
    stubs: &[Cell],
    draft: &mut WriteSet,
) -> Result<()> {
    for archived in Archived::all(stored, Part::Row(row)) {
        let entry = archived?;
        let mut cells = Vec::new();
        for value in entry.unended() {
            if stubs.iter().any(|it| it.is_form_of(&value)) && !entry.has(verdict, &value) {
                cells.push((verdict.column_for(&value), [1]));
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
        self.unended()
            .filter(|value| self.has(Verdict::Upheld, value) || !self.has(Verdict::Stale, value))
    }

    fn has(&self, verdict: Verdict, value: &Cell) -> bool {
        let bytes = self.document.value(verdict.column_for(value));
        bytes.is_some_and(|it| !it.is_empty())
    }

    /// The lost values and the withdrawn ones, which another depot may yet turn out to have upheld.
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
            (!cell.value.is_empty()).then(|| Cell {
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
            // A depot that has missed this may write the value again, and then it must not count as upheld.
            let columns = |cell: &Cell| [cell.column, Verdict::Upheld.column_for(cell)];
            let values = ended.iter().flat_map(columns).map(|column| (column, []));
            draft.update(self.key, &self.document, LOCATION, values)
        };
        outcome.map_err(from_store)
    }
}
