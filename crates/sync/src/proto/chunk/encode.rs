//! From items to a chunk.

use std::hash::Hash;

use foldhash::HashMap;
use siding_store::{
    Cell, ColumnId, HybridTimestamp, Item, Location, RowId, Seq, TableId, Version, WriterId,
};
use siding_values::cell::{View, split_conversion};
use smallvec::SmallVec;

use super::edits::EditWriter;
use super::numbers::NumberWriter;
use super::strings::{StringWriter, Strings};
use super::{
    Age, COLUMN_SLOTS, FULL_LONG_VALUE_BYTES, FULL_VALUE_BYTES, Form, Layout, MAX_ITEMS, MAX_SLOTS,
    REFERENCE_COLUMNS, SHORT_VALUE_BYTES, step, text,
};
use crate::error::Result;
use crate::proto::codec::{Put, zigzag};
use crate::proto::manifest::Lane;

/// Collects items in the order of their places.
#[derive(Default)]
pub(crate) struct Builder {
    lanes: Vec<(Lane, u64)>,
    last_position: Seq,
    last_version: Option<Version>,
    gaps: Vec<u64>,
    group_numbers: Vec<u64>,
    newest: Versions,
    group_keys: Dictionary<(TableId, Kind)>,
    groups: Vec<Group>,
    names: Names,
    signatures: Vec<u8>,
    edits: EditWriter,
    slots: usize,
    value_bytes: usize,
    long_value_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Insert,
    Update,
    Delete,
}

fn group_key(item: &Item) -> (TableId, Kind) {
    let has = |column| item.cells.iter().take(2).any(|cell| cell.column == column);
    let kind = match (has(ColumnId::DELETED), has(ColumnId::LOCATION)) {
        (true, _) => Kind::Delete,
        (false, true) => Kind::Insert,
        (false, false) => Kind::Update,
    };
    (item.key.table, kind)
}

impl Builder {
    pub(crate) fn len(&self) -> usize {
        self.gaps.len()
    }

    /// Whether `item` fits. The first always does.
    pub(crate) fn has_room_for(&self, item: &Item) -> bool {
        // At worst each cell starts a column in a group of all items so far, and the item lengthens
        // all other columns.
        let most_growth =
            (self.len() + COLUMN_SLOTS + 1) * item.cells.len() + self.slots / COLUMN_SLOTS;
        let is_roomy =
            || self.slots + most_growth <= MAX_SLOTS || self.slots + self.growth(item) <= MAX_SLOTS;
        let is_full = self.len() >= MAX_ITEMS
            || self.value_bytes >= FULL_VALUE_BYTES
            || self.long_value_bytes >= FULL_LONG_VALUE_BYTES;
        self.len() == 0 || (!is_full && is_roomy())
    }

    /// The slots that `item` would add.
    fn growth(&self, item: &Item) -> usize {
        let (number, empty) = (
            self.group_keys.numbers.get(&group_key(item)),
            Group::default(),
        );
        let group = number.map_or(&empty, |number| &self.groups[*number]);
        let is_new = |cell: &&Cell| {
            group
                .columns
                .binary_search_by_key(&cell.column.0, |column| column.id)
                .is_err()
        };
        let columns = group.columns.len() + item.cells.iter().filter(is_new).count();
        let further_cells = group.further_cells + item.cells.len();
        (group.rows.counters.len() + 1).max(COLUMN_SLOTS) * columns + further_cells - group.slots()
    }

    pub(crate) fn push(&mut self, item: &Item) {
        let lane = (item.scope, item.place.writer);
        match self.lanes.last_mut() {
            Some((last, count)) if *last == lane => *count += 1,
            _ => {
                self.lanes.push((lane, 1));
                self.last_position = 0;
            }
        }
        self.gaps.push(
            item.place
                .position
                .wrapping_sub(self.last_position)
                .wrapping_sub(1),
        );
        self.last_position = item.place.position;

        let before = Version {
            author: lane.1,
            time: self
                .last_version
                .map_or(HybridTimestamp::default(), |last| last.time),
        };
        let newest = item
            .cells
            .iter()
            .map(|cell| cell.version)
            .max()
            .unwrap_or(before);
        self.newest.push(before, newest, &mut self.names);
        self.last_version = Some(newest);

        let number = self.group_keys.number(group_key(item));
        self.group_numbers.push(number as u64);
        self.groups
            .resize_with(self.group_keys.values.len(), Group::default);
        let group = &mut self.groups[number];
        self.slots -= group.slots();
        // The store has an item's rivals after its winners.
        let mut cells = SmallVec::<[&Cell; 32]>::from_iter(&item.cells);
        if !cells.is_sorted_by_key(|cell| cell.column) {
            cells.sort_by_key(|cell| cell.column);
        }
        group.push(item.key.row, &cells, newest, &mut self.names);
        self.slots += group.slots();

        for (index, cell) in cells.iter().enumerate() {
            let has_more = cells
                .get(index + 1)
                .is_some_and(|next| next.column == cell.column);
            let authors = &mut self.names.authors;
            self.edits
                .push(number, cell, has_more, |it| authors.number(it));
            self.value_bytes += cell.value.len();
            self.long_value_bytes += cell.value.len().saturating_sub(SHORT_VALUE_BYTES);
            if let Some(seal) = &cell.seal {
                self.signatures.extend_from_slice(&seal.signer.0);
                self.signatures.extend_from_slice(seal.signature.as_bytes());
            }
        }
    }

    pub(crate) fn finish(mut self) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        bytes.put_varint(self.lanes.len() as u64);
        let mut last_scope = None;
        for ((scope, writer), count) in &self.lanes {
            let is_new = last_scope != Some(scope);
            let flag = match last_scope.replace(scope) {
                None => self.edits.is_empty(),
                Some(_) => is_new,
            };
            bytes.put_varint(count << 1 | u64::from(flag));
            if is_new {
                bytes.put_u64(scope.0);
            }
            bytes.put_u64(writer.0);
        }
        bytes.put_varint(self.names.series.values.len() as u64);
        self.names
            .series
            .values
            .iter()
            .for_each(|series| bytes.extend_from_slice(&series.to_be_bytes()[4..]));
        bytes.put_varint(self.names.authors.values.len() as u64);
        self.names
            .authors
            .values
            .iter()
            .for_each(|author| bytes.put_u64(author.0));
        bytes.put_bytes(&self.signatures);

        let (mut numbers, mut strings) = (NumberWriter::new(), StringWriter::default());
        numbers.put_symbols(&self.gaps);
        numbers.put(self.groups.len() as u64);
        numbers.put_symbols(&self.group_numbers);
        self.newest.write(&mut numbers);
        for (number, group) in self.groups.into_iter().enumerate() {
            let (table, _) = self.group_keys.values[number];
            let counts = group
                .columns
                .iter()
                .map(|column| column.further_forms.len());
            self.edits.count_further_cells(number, counts);
            numbers.put(table.0.into());
            group.write(&mut numbers, &mut strings);
        }
        text::encode(&strings.0[0], false, &mut bytes)?;
        text::encode(&strings.0[1], true, &mut bytes)?;
        numbers.finish(&mut bytes);
        self.edits.finish(&mut bytes);
        Ok(bytes)
    }
}

/// Numbers values in the order of their first appearance.
struct Dictionary<T> {
    numbers: HashMap<T, usize>,
    values: Vec<T>,
}

impl<T> Default for Dictionary<T> {
    fn default() -> Self {
        Self {
            numbers: HashMap::default(),
            values: Vec::new(),
        }
    }
}

impl<T: Copy + Eq + Hash> Dictionary<T> {
    fn number(&mut self, value: T) -> usize {
        *self.numbers.entry(value).or_insert_with(|| {
            self.values.push(value);
            self.values.len() - 1
        })
    }
}

/// The long, random things that a chunk spells only once.
#[derive(Default)]
struct Names {
    series: Dictionary<u128>,
    authors: Dictionary<WriterId>,
}

#[derive(Default)]
struct RowIds {
    series: Vec<i64>,
    counters: Vec<i64>,
}

impl RowIds {
    fn push(&mut self, row: RowId, names: &mut Names) {
        let (series, counter) = row.to_parts();
        self.series.push(names.series.number(series) as i64);
        self.counters.push(counter.into());
    }
}

#[derive(Default)]
struct Versions {
    steps: Vec<u64>,
    milliseconds: Vec<i64>,
    microseconds: Vec<i64>,
    authors: Vec<i64>,
    floors: [Vec<i64>; 2],
}

impl Versions {
    fn push(&mut self, before: Version, version: Version, names: &mut Names) {
        if version == before {
            return self.steps.push(step::SAME);
        }
        let (micros, earlier) = (version.time.micros, before.time.micros);
        let mut step = if micros % 1000 == 0 {
            self.milliseconds
                .push((micros / 1000).wrapping_sub(earlier / 1000) as i64);
            step::MILLISECONDS
        } else {
            self.microseconds.push(micros.wrapping_sub(earlier) as i64);
            step::MICROSECONDS
        };
        if (version.author, version.time.floors) != (before.author, before.time.floors) {
            step += step::STRANGER;
            self.authors
                .push(names.authors.number(version.author) as i64);
            for (column, floor) in self.floors.iter_mut().zip(version.time.floors) {
                column.push(floor as i64);
            }
        }
        self.steps.push(step);
    }

    fn write(&self, numbers: &mut NumberWriter) {
        numbers.put_symbols(&self.steps);
        for distances in [&self.milliseconds, &self.microseconds] {
            numbers.put_symbols(&Vec::from_iter(
                distances.iter().map(|distance| zigzag(*distance)),
            ));
        }
        numbers.put_column(&self.authors);
        for column in &self.floors {
            numbers.put_column(column);
        }
    }
}

#[derive(Default)]
struct Group {
    rows: RowIds,
    older: Versions,
    /// In the order of their ids.
    columns: Vec<Column>,
    further_cells: usize,
}

impl Group {
    fn slots(&self) -> usize {
        self.rows.counters.len().max(COLUMN_SLOTS) * self.columns.len() + self.further_cells
    }

    fn push(&mut self, row: RowId, cells: &[&Cell], newest: Version, names: &mut Names) {
        let earlier_items = self.rows.counters.len();
        self.rows.push(row, names);
        let (mut index, mut older) = (0, None);
        for cell in cells {
            let age = if cell.version == newest {
                Age::Newest
            } else if older.replace(cell.version) == Some(cell.version) {
                Age::AsBefore
            } else {
                self.older.push(newest, cell.version, names);
                Age::Older
            };
            index += self.columns[index..]
                .iter()
                .take_while(|column| column.id < cell.column.0)
                .count();
            if self
                .columns
                .get(index)
                .is_none_or(|column| column.id != cell.column.0)
            {
                self.columns.insert(
                    index,
                    Column {
                        id: cell.column.0,
                        ..Column::default()
                    },
                );
            }
            let column = &mut self.columns[index];
            let form = column.push_value(cell, age, names).to_number();
            if column.forms.len() > earlier_items {
                column.further_forms.push(form);
                self.further_cells += 1;
            } else {
                column.forms.resize(earlier_items, 0);
                column.forms.push(form);
            }
        }
    }

    fn write(mut self, numbers: &mut NumberWriter, strings: &mut StringWriter) {
        numbers.put_column(&self.rows.series);
        numbers.put_column(&self.rows.counters);
        numbers.put(self.older.steps.len() as u64);
        self.older.write(numbers);
        numbers.put(self.columns.len() as u64);
        for column in &mut self.columns {
            column.forms.resize(self.rows.counters.len(), 0);
        }
        let mut next_id = 0;
        for (index, column) in self.columns.iter().enumerate() {
            let mut references = vec![&self.rows.counters[..]];
            for earlier in &self.columns[index.saturating_sub(REFERENCE_COLUMNS)..index] {
                references.extend([&earlier.integers[..], &earlier.parents.counters]);
            }
            numbers.put(u64::from(column.id) - next_id);
            next_id = u64::from(column.id) + 1;
            numbers.put_column(&column.forms);
            numbers.put_column(&column.further_forms);
            numbers.put_related(&column.integers, &references);
            strings.put_column(numbers, &column.strings, &references);
            numbers.put_column(&column.parent_tables);
            numbers.put_column(&column.parents.series);
            numbers.put_column(&column.parents.counters);
        }
    }
}

#[derive(Default)]
struct Column {
    id: u32,
    forms: Vec<i64>,
    /// Those of the cells that follow an item's first in this column.
    further_forms: Vec<i64>,
    integers: Vec<i64>,
    strings: Strings,
    parent_tables: Vec<i64>,
    parents: RowIds,
}

impl Column {
    fn push_value(&mut self, cell: &Cell, age: Age, names: &mut Names) -> Form {
        let location = plain_location(cell);
        let (conversion, value) = match location {
            Some(_) => (None, &[][..]),
            None => split_conversion(&cell.value),
        };
        let (layout, tag) = match location {
            Some(Location { parent: None, .. }) => (Layout::Home, 0),
            Some(Location {
                parent: Some(parent),
                ..
            }) => {
                self.parent_tables.push(parent.table.0.into());
                self.parents.push(parent.row, names);
                (Layout::Child, 0)
            }
            None => match View::of(value) {
                View::Empty => (Layout::Empty, 0),
                View::Tag(tag) => (Layout::Tag, tag),
                View::Integer(tag, integer) => {
                    self.integers.push(integer);
                    (Layout::Integer, tag)
                }
                View::Bytes(tag, bytes) => {
                    self.strings.push(bytes);
                    (Layout::String, tag)
                }
            },
        };
        Form {
            layout,
            age,
            erased: cell.erased,
            sealed: cell.seal.is_some(),
            tag,
            conversion,
        }
    }
}

/// The location that `cell` holds, if the cell can be rebuilt from that and its own scope.
fn plain_location(cell: &Cell) -> Option<Location> {
    let location = cell
        .column
        .is_location()
        .then(|| Location::decode(&cell.value))??;
    (location.scope == cell.scope && location.encode() == cell.value).then_some(location)
}
