//! Making the entries of `siding.conflicts` for rows that are known to be in conflict.

pub(super) mod feed;
pub(super) mod history;
mod lost_updates;
pub(super) mod mass_deletes;
pub(super) mod removed;

use std::borrow::Cow;

use foldhash::HashSet;
use siding_members::Roster;
use siding_store::{
    BlobId, BlobRef, Cell, CellValue, ColumnId, Document, NodeId, RowId, RowKey, ScopeId, TableId,
    WriterId,
};
use siding_values::{BlobSource, Context, Json, LargeValue, NoSession, Result, Type, Value, cell};

use super::hearing::Hearing;
use super::verify::{Suspect, index_of};
use super::{Conflict, undone};
use crate::derive::flaws::{self, Flaw, Loss};
use crate::errors::{from_members, from_store, vanished};
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Catalog, Column, Oid};
use crate::schema::choices::Choice;
use crate::schema::late_defaults::FILLED_AT;
use crate::schema::layout::{LazyRow, RowBuffers};
use crate::schema::sources::source_cells;
use crate::schema::{sums, survival};
use crate::time::timestamp;

/// A longer value of a row that queries return is only outlined, since it can be read in its table.
const SHOWN_BYTES_MAX: u32 = 1 << 20;

/// A row whose values have more bytes than this gets [`LazyData`].
const EAGER_BYTES_MAX: usize = 2 << 10;

pub(crate) struct Describer<'a> {
    snapshot: &'a Snapshot,
    catalog: &'a Catalog,
    hearing: Hearing<'a>,
    /// The rows whose flaws have been added.
    flawed: HashSet<RowKey>,
    /// If not, a row's `row_data` is NULL.
    pub wants_data: bool,
    pub conflicts: Vec<Conflict>,
}

/// The row that an entry is about.
struct Subject {
    key: RowKey,
    document: Document,
    shown: Shown,
}

/// Which of a row's values make its `row_data`.
#[derive(Clone, Debug)]
enum Shown {
    /// Those that queries return.
    Row,
    /// The same, and over them these late cells, each with the bytes that stand in for it if the row lacks it.
    LateCells(Vec<(ColumnId, Option<Vec<u8>>)>),
    /// The same, and over them these outlines.
    Outlines(Vec<(String, Json)>),
    /// These cells of a row that no query returns.
    Cells(Vec<ColumnId>),
}

/// The `row_data` of a large row, which is made only if a query uses it. Many entries are in memory
/// at once.
struct LazyData {
    snapshot: Snapshot,
    key: RowKey,
    shown: Shown,
}

impl std::fmt::Debug for LazyData {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "the values of {:?}", self.key)
    }
}

impl BlobSource for LazyData {
    fn read(&self, _: &dyn Context) -> Result<Vec<u8>> {
        let document = self.snapshot.stored.document(self.key);
        let subject = Subject {
            key: self.key,
            document: document.map_err(from_store)?,
            shown: self.shown.clone(),
        };
        let data = Describer::new(&self.snapshot).data(&subject)?;
        Ok(data.to_string().into_bytes())
    }
}

impl Subject {
    fn visible(key: RowKey, document: Document) -> Self {
        let shown = Shown::Row;
        Self {
            key,
            document,
            shown,
        }
    }
}

impl<'a> Describer<'a> {
    pub fn new(snapshot: &'a Snapshot) -> Self {
        let (flawed, conflicts) = Default::default();
        Self {
            snapshot,
            catalog: snapshot.catalog(),
            hearing: Hearing::new(snapshot),
            flawed,
            wants_data: true,
            conflicts,
        }
    }

    pub fn add_suspect(&mut self, suspect: &Suspect, row: RowId) -> Result<()> {
        let (kind, table, name, columns) = match suspect {
            Suspect::Duplicate { key } => {
                let index = self.catalog.index(index_of(key)).expect("it was verified");
                let table = self
                    .catalog
                    .table(index.table)
                    .expect("an index has a table");
                let place = table
                    .indexes
                    .iter()
                    .position(|other| other.oid == index.oid)
                    .expect("and the table has it");
                (
                    if index.is_exclusion() {
                        "exclusion"
                    } else {
                        "unique"
                    },
                    table,
                    &index.name,
                    &table.layout.indexes[place].inputs,
                )
            }
            Suspect::Orphan { constraint, .. } => {
                let link = self
                    .catalog
                    .any_link_by_oid(*constraint)
                    .expect("it was verified");
                (
                    "foreign_key",
                    link.child,
                    &link.constraint.name,
                    &link.key.columns,
                )
            }
            Suspect::Faulty { table, .. } => {
                return self.add_flaws(RowKey::new(TableId(*table), row));
            }
        };
        let Some(document) = self.document(table.key(row))? else {
            return Ok(());
        };
        self.add(
            kind,
            &Subject::visible(table.key(row), document),
            Some(name.clone()).filter(|it| !it.is_empty()),
            &source_cells(&table.columns, columns),
        )
    }

    pub fn add_flaws(&mut self, key: RowKey) -> Result<()> {
        let Some(document) = self.document(key)?.filter(|_| self.flawed.insert(key)) else {
            return Ok(());
        };
        let Some(table) = self
            .catalog
            .table(key.table.0)
            .filter(|table| document.is_visible() && table.admits(key.row))
        else {
            return self.add_loss(key, document);
        };
        let mut buffers = RowBuffers::default();
        let mut row = LazyRow::new(table, key.row, &document, &mut buffers);
        let mut flaws = flaws::in_row(&mut row);
        for (place, check) in table.layout.checks.iter().enumerate() {
            let flaw = Flaw::Check(place);
            if !flaws.contains(&flaw)
                && self
                    .hearing
                    .has_broken_call(check, row.with(&check.inputs), &document)?
            {
                flaws.push(flaw);
            }
        }
        drop(row);
        let mut subject = Subject::visible(key, document);
        for flaw in &flaws {
            let (kind, name, columns) = match *flaw {
                Flaw::Null(position) => (
                    "not_null",
                    format!("{}_{}_not_null", table.name, table.columns[position].name),
                    vec![position],
                ),
                Flaw::Check(place) => {
                    let check = &table.layout.checks[place];
                    (check.kind, check.name.clone(), check.inputs.clone())
                }
                Flaw::Generation(position) => {
                    let column = &table.columns[position];
                    let inputs = column.generated.iter().flat_map(|it| it.bound.columns());
                    let name = format!("{}_{}_generated", table.name, column.name);
                    ("check", name, inputs.collect())
                }
                Flaw::Index(place) => {
                    let inputs = table.layout.indexes[place].inputs.clone();
                    ("check", table.indexes[place].name.clone(), inputs)
                }
                Flaw::Overflow(position) => {
                    let name = format!("{}_{}_overflow", table.name, table.columns[position].name);
                    ("check", name, vec![position])
                }
                Flaw::Unsent => (
                    "foreign_key",
                    format!("{}_local_parent", table.name),
                    Vec::new(),
                ),
                Flaw::Unfit(_)
                | Flaw::BehindFence(_)
                | Flaw::Retired(_)
                | Flaw::Overruled(_)
                | Flaw::Disputed(_)
                | Flaw::OutdatedMark(_)
                | Flaw::UnreadAdditions(_) => {
                    continue;
                }
            };
            let cells = source_cells(&table.columns, &columns);
            self.add(kind, &subject, Some(name), &cells)?;
        }
        // Each late cell, with the bytes that stand in for it if the row lacks it.
        let mut late = Vec::new();
        let mut converted = Vec::new();
        let (mut is_disputed, mut tallies) = (false, Vec::new());
        for flaw in flaws {
            match flaw {
                Flaw::Unfit(position) | Flaw::BehindFence(position) => {
                    let column = &table.columns[position];
                    late.push((column.storage.cell, column.storage.missing_cell()));
                    converted.extend(converted_defaults(column, &subject.document));
                }
                Flaw::Overruled(position) => {
                    late.push((Choice::of(&table.columns, position).chosen, None))
                }
                Flaw::Retired(cell) => late.push((cell, None)),
                Flaw::UnreadAdditions(position) => {
                    is_disputed = true;
                    tallies.extend(table.columns[position].storage.sum.map(|it| it.tallies));
                }
                Flaw::Disputed(_) | Flaw::OutdatedMark(_) => is_disputed = true,
                Flaw::Null(_)
                | Flaw::Check(_)
                | Flaw::Generation(_)
                | Flaw::Index(_)
                | Flaw::Overflow(_)
                | Flaw::Unsent => {}
            }
        }
        if late.is_empty() && !is_disputed {
            return Ok(());
        }
        // Of two cells of one column, the later write gets its name.
        late.sort_by_key(|(cell, _)| subject.document.cell(*cell).map(|it| it.version));
        let owned = |(cell, missing): &(ColumnId, Option<&[u8]>)| (*cell, missing.map(Vec::from));
        // These are nobody's writes. So any late cell is shown over them, and they give the entry no author.
        converted.sort_by_key(|cell| cell.version);
        let converted = converted.iter().map(|cell| (cell.column, None));
        let shown = converted.chain(late.iter().map(owned)).collect();
        subject.shown = Shown::LateCells(shown);
        let late = Vec::from_iter(late.iter().map(|(cell, _)| *cell).chain(tallies));
        self.add("schema", &subject, None, &late)
    }

    /// Adds the entry of a row with a large value whose bytes cannot be had. A `hint` goes into the
    /// value's outline.
    pub fn add_lost_value(&mut self, lost: BlobId, hint: Option<&str>) -> Result<()> {
        let key = lost.row;
        let (Some(table), Some(document)) = (self.catalog.table(key.table.0), self.document(key)?)
        else {
            return Ok(());
        };
        if !document.is_visible() {
            return Ok(());
        }
        let mut lost_cells = Vec::new();
        let mut hinted = Vec::new();
        for column in &table.columns {
            let blob = document
                .cell(column.storage.cell)
                .and_then(|it| it.blob(key));
            if blob.is_some_and(|(id, _)| id == lost) {
                lost_cells.push(column.storage.cell);
                if let Some(hint) = hint {
                    let mut fields = outline_fields(lost.length, lost.hash);
                    fields.push(("hint", Json::String(hint.into())));
                    hinted.push((column.name.clone(), Json::object(fields)));
                }
            }
        }
        if lost_cells.is_empty() {
            return Ok(());
        }
        let subject = Subject {
            key,
            document,
            shown: Shown::Outlines(hinted),
        };
        self.add("incomplete", &subject, None, &lost_cells)
    }

    fn add_loss(&mut self, key: RowKey, document: Document) -> Result<()> {
        let late = flaws::lost_writes(self.catalog, key.table.0, &document);
        let mut late = Vec::from_iter(late.map(|cell| cell.column));
        // Such values were listed before the delete, or would have been without it.
        let is_all_unfit = || {
            let unfit = flaws::listed_cells(self.catalog, key, &document);
            late.iter().all(|cell| unfit.contains(cell))
        };
        let kind = match flaws::outside_tables(self.catalog, key.table.0, &document) {
            Some(Loss::UpdateOfDeletedRow) if !is_all_unfit() => "update_delete",
            Some(_) => "schema",
            None => return Ok(()),
        };
        late.extend(document.has_unseen_delete().then_some(ColumnId::DELETED));
        // The erased cells that still have a value are the row's key, unless a conversion has taken their place.
        let key_cells = self
            .catalog
            .table(key.table.0)
            .map(|table| table.key_cells())
            .unwrap_or_default();
        let is_shown = |cell: &Cell| {
            cell.erased || late.contains(&cell.column) || key_cells.contains(&cell.column)
        };
        let shown = document.columns().filter(|cell| {
            let has_value = !cell.value.is_empty() && !document.is_withdrawal(cell);
            let is_sign = [ColumnId::YIELDED, ColumnId::SUCCESSOR].contains(&cell.column);
            !is_sign && has_value && is_shown(cell)
        });
        // Of two cells with one name, the later write keeps it.
        let mut shown = Vec::from_iter(shown);
        shown.sort_by_key(|cell| cell.version);
        let shown = Shown::Cells(shown.iter().map(|cell| cell.column).collect());
        self.add(
            kind,
            &Subject {
                key,
                document,
                shown,
            },
            None,
            &late,
        )
    }

    /// A row's document as the transaction has it, or `None` if the transaction has deleted it.
    fn document(&self, key: RowKey) -> Result<Option<Document>> {
        let stored = self.snapshot.stored.document(key).map_err(from_store)?;
        let Some(table) = self
            .catalog
            .table(key.table.0)
            .filter(|table| stored.is_visible() && table.admits(key.row))
        else {
            return Ok(Some(stored));
        };
        let Some(version) = self.snapshot.version(table, key.row)? else {
            return Ok(None);
        };
        let template = stored
            .cell(ColumnId::LOCATION)
            .expect("a visible row has a location")
            .clone();
        let changes = version.changes().filter(|(column, _)| column.is_user());
        let own = changes.map(|(column, value)| Cell {
            column,
            value: CellValue::from_slice(value),
            ..template.clone()
        });
        // The transaction's update of a sum is its whole total.
        let sums = table.sums().map(|(_, sum)| sum);
        let updated = sums.filter(|sum| version.change(sum.column.storage.cell).is_some());
        let outdated = Vec::from_iter(updated.map(|sum| sum.cells.tallies));
        let is_kept = |cell: &Cell| {
            !cell.column.is_user()
                || (version.change(cell.column).is_none() && !outdated.contains(&cell.column))
        };
        Ok(Some(Document::from_cells(
            stored
                .into_cells()
                .into_iter()
                .filter(is_kept)
                .chain(own)
                .collect(),
        )))
    }

    /// A cell that no query returns, as its column would read it or else as it was written.
    fn value(&self, key: RowKey, cell: ColumnId, bytes: &[u8]) -> (String, Json) {
        let table = self.catalog.table(key.table.0);
        let mut columns = table.into_iter().flat_map(|table| &table.columns);
        if let Some(column) = columns.find(|column| column.storage.cell == cell)
            && !column.loses_part(bytes)
            && let Ok(bytes) = self.with_bytes(key, bytes)
            && let Ok(value) = column.try_read(&bytes)
        {
            return (column.name.clone(), to_json(&value, &column.data_type));
        }
        self.as_written(key, cell, bytes)
    }

    /// A cell as it would be if its value were small. The error is what to show in place of an
    /// attachment, since nodes must list the same whichever they have, or of a value that is damaged.
    fn with_bytes<'b>(&self, key: RowKey, bytes: &'b [u8]) -> Result<Cow<'b, [u8]>, Json> {
        let Some(reference) = BlobRef::decode(bytes) else {
            return Ok(Cow::Borrowed(bytes));
        };
        let blobs = self.snapshot.stored.blob_store();
        if !reference.is_attachment
            && let Ok(Some(payload)) = blobs.read_local(&reference.id(key))
        {
            let mut inline = Vec::new();
            cell::write_conversion(cell::split_conversion(bytes).0, &mut inline);
            inline.extend(bytes.last());
            inline.extend(payload);
            return Ok(Cow::Owned(inline));
        }
        Err(outline(reference))
    }

    /// The entry's `row_data`, which is lazy if it may be large.
    fn row_data(&self, subject: &Subject) -> Result<Value> {
        if !self.wants_data {
            return Ok(Value::Null);
        }
        let size_of = |cell: &Cell| match BlobRef::decode(&cell.value) {
            Some(reference) if !reference.is_attachment => reference.length as usize,
            _ => cell.value.len(),
        };
        let length: usize = subject.document.columns().map(size_of).sum();
        // What the transaction has written may be rolled back before the value is used.
        let table = self.catalog.table(subject.key.table.0);
        let is_written =
            table.is_some_and(|it| self.snapshot.own_write(it, subject.key.row).is_some());
        if length <= EAGER_BYTES_MAX || is_written {
            return Ok(self.data(subject)?.into());
        }
        // Values with one hash are taken to be equal, so it names all that the value is made from.
        let name = (self.snapshot.stored.sequence(), subject.key, &subject.shown);
        let source = LazyData {
            snapshot: self.snapshot.clone(),
            key: subject.key,
            shown: subject.shown.clone(),
        };
        let large = LargeValue {
            tag: cell::to_vec(&Json::Null.into())[0],
            length,
            hash: blake3::hash(format!("{name:?}").as_bytes()).into(),
            data_type: Type::JSONB,
            source: Box::new(source),
        };
        Ok(large.into())
    }

    /// The row's values by name. A listed value is shown over one that queries return.
    fn data(&self, subject: &Subject) -> Result<Json> {
        let (key, document) = (subject.key, &subject.document);
        let (mut data, mut listed) = (Vec::new(), Vec::new());
        match &subject.shown {
            Shown::Row => data = self.visible(key, document)?,
            Shown::LateCells(late) => {
                data = self.visible(key, document)?;
                for (cell, missing) in late {
                    if let Some(bytes) = document.value(*cell).or(missing.as_deref()) {
                        listed.push((*cell, self.as_written(key, *cell, bytes)));
                    }
                }
            }
            Shown::Outlines(outlines) => {
                data = self.visible(key, document)?;
                data.extend_from_slice(outlines);
            }
            Shown::Cells(columns) => {
                for cell in columns.iter().filter_map(|it| document.cell(*it)) {
                    let bytes = self.without_restored((key, document), cell)?;
                    listed.push((cell.column, self.value(key, cell.column, &bytes)));
                }
                if document.has_unseen_delete() {
                    data.push((
                        "_deleted".to_owned(),
                        to_json(&Value::Bool(true), &Type::BOOL),
                    ));
                }
            }
        }
        // Neither of two late writes of a column has seen the other, so each must be shown.
        let is_write = |cell: ColumnId| {
            (document.cell(cell)).is_some_and(|it| !it.erased && it.version.time != FILLED_AT)
        };
        data.extend(self.with_each_write(key.table.0, listed, is_write));
        let fields = data.iter();
        Ok(Json::object(
            fields.map(|(name, value)| (name.as_str(), value.clone())),
        ))
    }

    /// A deleted row's cell, less the additions that an undo has brought back if it is a tally.
    fn without_restored<'c>(
        &self,
        (key, row): (RowKey, &Document),
        late: &'c Cell,
    ) -> Result<Cow<'c, [u8]>> {
        if row.is_deleted()
            && self.sum_with_tallies(key.table.0, late.column).is_some()
            && let Some(restored) = undone::restored_of(&self.snapshot.stored, (key, row), late)?
            && let Some(total) = sums::finite(&sums::amount_of(&late.value))
        {
            return Ok(cell::to_vec(&total.subtract(&restored)?.into()).into());
        }
        Ok(Cow::Borrowed(&late.value))
    }

    /// Of two values of one column, the later counts. But a dropped column and its successor can have one name, and
    /// neither must hide the other's value. So the earlier becomes `name (2)`.
    fn with_distinct_names(
        &self,
        table: Oid,
        values: Vec<(ColumnId, (String, Json))>,
    ) -> Vec<(String, Json)> {
        self.with_each_write(table, values, |_| false)
    }

    /// The same, where a cell that `is_write` picks is not hidden by a later one of its own column either.
    fn with_each_write(
        &self,
        table: Oid,
        values: Vec<(ColumnId, (String, Json))>,
        is_write: impl Fn(ColumnId) -> bool,
    ) -> Vec<(String, Json)> {
        let mut names = HashSet::from_iter(values.iter().map(|(_, (name, _))| name.clone()));
        if names.len() == values.len() {
            let added = self.added(table, values.iter().map(|(cell, _)| *cell));
            return values
                .into_iter()
                .map(|(_, field)| field)
                .chain(added)
                .collect();
        }
        let mut amounts = Vec::new();
        let (mut fields, mut columns) = (Vec::<(String, Json)>::new(), HashSet::default());
        for (cell, mut field) in values.into_iter().rev() {
            let column = self.column_ever(table, cell).map(|it| it.oid);
            let has_later_value = column.is_some_and(|it| !columns.insert(it));
            if has_later_value && !is_write(cell) || fields.contains(&field) {
                continue;
            }
            if fields.iter().any(|(name, _)| *name == field.0) {
                let mut numbered = (2u32..).map(|number| format!("{} ({number})", field.0));
                let free = numbered.find(|it| names.insert(it.clone()));
                field.0 = free.expect("there are more numbers than columns");
            }
            if self.sum_with_tallies(table, cell).is_some() {
                amounts.push(Json::String(field.0.as_str().into()));
            }
            fields.push(field);
        }
        if !amounts.is_empty() {
            fields.push((
                "_added".to_owned(),
                Json::Array(amounts.into_iter().collect()),
            ));
        }
        fields
    }

    /// The column, perhaps dropped, that has or had its values in `cell`, or for which that keeps one.
    fn column_ever(&self, table: Oid, cell: ColumnId) -> Option<&'a Column> {
        let cell = self.kept_cell(table, cell);
        let mut columns = self.catalog.columns_ever(table).map(|(column, _)| column);
        columns.find(|it| it.storage.history.cells(it.oid).any(|(own, _)| own == cell))
    }

    /// The column, perhaps dropped, that has its tallies in `cell`.
    fn sum_with_tallies(&self, table: Oid, cell: ColumnId) -> Option<&'a Column> {
        let mut columns = self.catalog.columns_ever(table).map(|(column, _)| column);
        columns.find(|it| it.storage.sum.is_some_and(|sum| sum.tallies == cell))
    }

    /// The field that names the listed values which are additions to sums, if there are any among `cells`.
    fn added(&self, table: Oid, cells: impl Iterator<Item = ColumnId>) -> Option<(String, Json)> {
        let sums = cells.filter_map(|cell| self.sum_with_tallies(table, cell));
        let names = Vec::from_iter(sums.map(|it| Json::String(it.name.as_str().into())));
        (!names.is_empty()).then(|| {
            (
                "_added".to_owned(),
                Json::Array(names.into_iter().collect()),
            )
        })
    }

    /// If `cell` only keeps a value that another cell has lost, that other. Otherwise itself.
    fn kept_cell(&self, table: Oid, cell: ColumnId) -> ColumnId {
        let mut choices = self
            .catalog
            .table(table)
            .into_iter()
            .flat_map(|it| &it.layout.choices);
        let cell = choices
            .find(|it| it.chosen == cell)
            .map_or(cell, |it| it.column);
        flaws::overwritten_cell(self.catalog, table, cell).unwrap_or(cell)
    }

    fn visible(&self, key: RowKey, document: &Document) -> Result<Vec<(String, Json)>> {
        let table = self.catalog.table(key.table.0);
        let table = table.ok_or_else(|| vanished(key.table.0))?;
        let mut buffers = RowBuffers::default();
        let mut values = LazyRow::new(table, key.row, document, &mut buffers);
        let mut data = Vec::new();
        for (position, column) in table.columns.iter().enumerate() {
            let reference = document
                .value(column.storage.cell)
                .and_then(BlobRef::decode);
            let shown = match reference {
                Some(it) if it.is_attachment || it.length > SHOWN_BYTES_MAX => outline(it),
                _ => match (
                    values.with(&[position])[position].load(&NoSession),
                    reference,
                ) {
                    (Err(_), Some(unreadable)) => outline(unreadable),
                    (value, _) => to_json(&value?, &column.data_type),
                },
            };
            data.push((column.name.clone(), shown));
        }
        Ok(data)
    }

    /// The value that a cell's writer gave it, under the name that its column has or last had.
    fn as_written(&self, key: RowKey, cell: ColumnId, bytes: &[u8]) -> (String, Json) {
        let (table, inline) = (key.table.0, self.with_bytes(key, bytes));
        if let Some(column) = self.sum_with_tallies(table, cell) {
            let amount = to_json(&sums::amount_of(bytes), &Type::NUMERIC);
            return (column.name.clone(), amount);
        }
        let (named, bytes) = cell::split_conversion(inline.as_deref().unwrap_or(bytes));
        let bytes = sums::without_seen(bytes);
        let cell = self.kept_cell(table, cell);
        let mut name = format!("column {}", cell.0);
        let mut typed = None;
        for (column, _) in self.catalog.columns_ever(table) {
            let history = &column.storage.history;
            if let Some((_, rewrite)) = history.cells(column.oid).find(|(it, _)| *it == cell) {
                let written = history.written_type(rewrite, named);
                let data_type = self.catalog.current(written.unwrap_or(&column.data_type));
                // Reading may cast or round the value, if it is not of that type after all.
                let value = cell::decode(bytes, &data_type).ok();
                typed = value
                    .filter(|it| cell::to_vec(it) == bytes)
                    .zip(Some(data_type));
                name.clone_from(&column.name);
            }
        }
        if let Err(outline) = &inline {
            return (name, outline.clone());
        }
        let label = |oid| self.catalog.label_ever(oid).unwrap_or_default().to_owned();
        match typed.or_else(|| cell::decode_untyped(bytes, &label).ok()) {
            Some((value, data_type)) => (name, to_whole_json(&value, &data_type)),
            None => (name, Json::Null),
        }
    }

    /// The entry names whoever last wrote one of `cells`, or else the row.
    fn add(
        &mut self,
        kind: &'static str,
        subject: &Subject,
        constraint_name: Option<String>,
        cells: &[ColumnId],
    ) -> Result<()> {
        let Subject { key, document, .. } = subject;
        let row_data = self.row_data(subject)?;
        let newest = cells
            .iter()
            .filter_map(|cell| document.cell(*cell))
            .max_by_key(|cell| cell.version);
        let cell = newest.or(document.location_cell());
        let written_by = cell
            .map(|cell| self.author(document, cell))
            .transpose()?
            .flatten();
        self.conflicts.push(Conflict {
            kind,
            table: Some(key.table.0),
            table_name: self.catalog.listed_name(key.table.0),
            constraint_name,
            row_id: key.row,
            row_data,
            written_by,
            written_at: cell.map_or(Value::Null, |cell| {
                Value::TimestampTz(timestamp(cell.version.time.micros))
            }),
        });
        Ok(())
    }

    fn author(&self, document: &Document, cell: &Cell) -> Result<Option<String>> {
        let node = self.snapshot.stored.written_by(document, cell);
        self.name(node.map_err(from_store)?)
    }

    fn name(&self, node: Option<NodeId>) -> Result<Option<String>> {
        node.map(|node| self.snapshot.name_of(node)).transpose()
    }

    /// The name of a writer's node. It has probably written in `scope`.
    fn name_of_writer(&self, writer: WriterId, scope: ScopeId) -> Result<Option<String>> {
        let node = self.snapshot.stored.node_of(writer, scope);
        self.name(node.map_err(from_store)?)
    }

    /// An entry for writes that a node's salvage could not read.
    pub(super) fn add_salvage_loss(
        &mut self,
        row_id: RowId,
        loss: &siding_store::Loss,
        roster: &Roster,
    ) -> Result<()> {
        let node = roster.name(loss.node).map_err(from_members)?;
        let as_json = |row: &RowId| to_json(&Value::Uuid(row.0.to_be_bytes()), &Type::UUID);
        let count = (loss.table.filter(|_| loss.count > 0))
            .map_or(Json::Null, |_| Json::Number((loss.count as i64).into()));
        self.conflicts.push(Conflict {
            kind: "incomplete",
            table: None,
            table_name: loss
                .table
                .and_then(|table| self.catalog.listed_name(table.0)),
            constraint_name: None,
            row_id,
            row_data: Json::object([
                ("damaged_node", Json::String(node.as_str().into())),
                ("lost_writes", count),
                (
                    "row_ids",
                    Json::Array(loss.rows.iter().map(as_json).collect()),
                ),
            ])
            .into(),
            written_by: Some(node),
            written_at: Value::TimestampTz(timestamp(loss.found_at)),
        });
        Ok(())
    }
}

/// What earlier rewrites have made of a column's default or inserted NULL, if the last rewrite has missed the row.
fn converted_defaults<'d>(column: &Column, document: &'d Document) -> Vec<&'d Cell> {
    if document.value(column.storage.cell).is_some() {
        return Vec::new();
    }
    let cells = column.storage.history.cells(column.oid);
    let cells = cells.filter_map(|(cell, _)| document.cell(cell));
    cells
        .filter(|cell| !cell.erased && cell.version.time == FILLED_AT)
        .collect()
}

/// Stands for a large value by its length and hash.
fn outline(reference: BlobRef) -> Json {
    Json::object(outline_fields(reference.length, reference.hash))
}

fn outline_fields(length: u32, hash: [u8; 32]) -> Vec<(&'static str, Json)> {
    let hash = blake3::Hash::from_bytes(hash).to_hex();
    vec![
        ("bytes", to_json(&length.into(), &Type::INT8)),
        ("blake3", Json::String(hash.as_str().into())),
    ]
}

/// A `json` with a repeated key is given as a string, since `jsonb` would have only one of its values.
fn to_whole_json(value: &Value, data_type: &Type) -> Json {
    let json = to_json(value, data_type);
    if data_type.base().is(&Type::JSON) && !value.is_null() {
        let text = value.to_text(data_type, &NoSession);
        if survival::lacks_member(&json.to_string(), &text) {
            return Json::String(text.into());
        }
    }
    json
}

fn to_json(value: &Value, data_type: &Type) -> Json {
    value
        .to_json(data_type, &NoSession)
        .unwrap_or_else(|_| Json::String(value.to_text(data_type, &NoSession).into()))
}
