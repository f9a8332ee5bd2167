//! From items to a chunk.

use std::hash::{BuildHasher, Hash};

use foldhash::HashMap;
use foldhash::fast::RandomState;
use siding_store::{Cell, ColumnId, Item, Location, RowId, Version, WriterId};
use siding_values::cell::{View, hash_of_key, is_uuid, split_conversion};
use smallvec::SmallVec;

use super::coder::{Coder, Encoder, Surveyor};
use super::flat::{
    self, Entry, Form, KINDS, Kind, Layout, Link, NOTE_BYTES, Pools, SEAL_BYTES, Slot, Stamp,
    Transaction, VALUE_COLUMNS,
};
use super::items::{NOTED, OWN, Outline, PARENT, Presence, RELATIONS, Walk};
use super::keys::{follows_evenly, follows_exactly};
use super::strings::Chooser;
use super::{
    FIRST_BYTE, FULL_COLUMNS, FULL_LONG_VALUE_BYTES, FULL_VALUE_BYTES, MAX_ITEMS, MAX_SLOTS,
    NONSENSE, SHORT_VALUE_BYTES,
};
use crate::error::Result;
use crate::proto::codec::Put;
use crate::proto::manifest::Lane;

const ZSTD_LEVEL: i32 = 6;
/// Fewer bytes than this do not shrink by more than zstd's own header.
const MIN_COMPRESSED_BYTES: usize = 64;
const KEY_SAMPLE: usize = 96;

/// Collects items in the order of their places.
#[derive(Default)]
pub(crate) struct Builder {
    /// Each with its number of transactions.
    lanes: Vec<(Lane, usize)>,
    transactions: Vec<Transaction>,
    /// Each with its number of cells.
    entries: Vec<(Entry, usize)>,
    cells: Cells,
    /// Those of the last item.
    last_cells: Vec<Slot>,
    /// In the order of their first items.
    tables: Vec<Table>,
    table_numbers: HashMap<u32, usize>,
    pools: Interned,
    columns: usize,
    slots: usize,
    value_bytes: usize,
    long_value_bytes: usize,
}

#[derive(Default)]
struct Table {
    id: u32,
    /// In the order of their ids.
    columns: Vec<Column>,
    /// For each kind: how many items it has, and how many columns those have between them.
    items: [usize; KINDS],
    widths: [usize; KINDS],
}

#[derive(Default)]
struct Column {
    id: u32,
    items: [usize; KINDS],
    strings: Vec<u32>,
    has_uuids: bool,
    /// For each relation, some of its values and the rows that they may be the keys of.
    keys: [Vec<((u128, u32), i64)>; RELATIONS],
}

fn kind_of(item: &Item) -> Kind {
    let has = |column| item.cells.iter().take(2).any(|cell| cell.column == column);
    match (has(ColumnId::DELETED), has(ColumnId::LOCATION)) {
        (true, _) => Kind::Delete,
        (false, true) => Kind::Insert,
        (false, false) => Kind::Update,
    }
}

impl Builder {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether `item` fits. The first always does.
    pub(crate) fn has_room_for(&self, item: &Item) -> bool {
        let is_full = self.len() >= MAX_ITEMS
            || self.columns >= FULL_COLUMNS
            || self.value_bytes >= FULL_VALUE_BYTES
            || self.long_value_bytes >= FULL_LONG_VALUE_BYTES;
        // At worst each cell starts a column, which every earlier item then lacks.
        let most_growth = (self.len() + 1) * item.cells.len() + self.columns;
        let is_roomy =
            || self.slots + most_growth <= MAX_SLOTS || self.slots + self.growth(item) <= MAX_SLOTS;
        self.len() == 0 || (!is_full && is_roomy())
    }

    /// At least the slots that `item` would add.
    fn growth(&self, item: &Item) -> usize {
        let Some(number) = self.table_numbers.get(&item.key.table.0) else {
            return item.cells.len();
        };
        let (table, kind) = (&self.tables[*number], kind_of(item) as usize);
        let is_new = |cell: &&Cell| {
            let found = table
                .columns
                .binary_search_by_key(&cell.column.0, |it| it.id);
            !found.is_ok_and(|index| table.columns[index].items[kind] > 0)
        };
        item.cells.iter().filter(is_new).count() * table.items[kind]
            + table.widths[kind]
            + item.cells.len()
    }

    pub(crate) fn push(&mut self, item: &Item) {
        let lane = (item.scope, item.place.writer);
        let versions = item.cells.iter().map(|cell| &cell.version);
        // Nearly all are equal, which is the cheaper thing to ask.
        let newest = versions.reduce(|one, other| if one == other { one } else { one.max(other) });
        let version = *newest.expect("an item has cells");
        if self.lanes.last().is_none_or(|(last, _)| *last != lane) {
            self.lanes.push((lane, 0));
        }
        let (_, transactions) = self.lanes.last_mut().expect("there is a lane");
        match self.transactions.last_mut() {
            Some(last) if *transactions > 0 && last.version == version => last.items += 1,
            _ => {
                *transactions += 1;
                self.transactions.push(Transaction { version, items: 1 });
            }
        }

        let table = *self
            .table_numbers
            .entry(item.key.table.0)
            .or_insert_with(|| {
                self.tables.push(Table {
                    id: item.key.table.0,
                    ..Table::default()
                });
                self.tables.len() - 1
            });
        let entry = Entry {
            position: item.place.position,
            table,
            kind: kind_of(item),
            row: item.key.row,
        };
        self.entries.push((entry, item.cells.len()));

        // The store has an item's rivals after its winners.
        let mut cells = SmallVec::<[&Cell; 32]>::from_iter(&item.cells);
        if !cells.is_sorted_by_key(|cell| cell.column) {
            cells.sort_by_key(|cell| cell.column);
        }
        self.last_cells.clear();
        for (index, cell) in cells.iter().enumerate() {
            let mut slot = self.pools.take_apart(cell, version, &cells);
            let has_more = cells
                .get(index + 1)
                .is_some_and(|next| next.column == cell.column);
            slot.stamp = slot.stamp.with(Stamp::HAS_MORE, has_more);
            self.cells.push(&slot);
            self.last_cells.push(slot);
            self.value_bytes += cell.value.len() + cell.seal.as_ref().map_or(0, |_| SEAL_BYTES);
            self.long_value_bytes += cell.value.len().saturating_sub(SHORT_VALUE_BYTES);
        }
        self.count_columns(entry);
    }

    /// Takes in the columns of the last item.
    fn count_columns(&mut self, entry: Entry) {
        let (table, kind) = (&mut self.tables[entry.table], entry.kind as usize);
        let slots = &self.last_cells;
        let link = |slot: &Slot, layout| {
            (slot.form.layout() == layout).then(|| self.pools.pools.links[slot.value as usize])
        };
        self.slots -= table.items[kind] * table.widths[kind];
        let mut index = 0;
        for slot in slots {
            index += table.columns[index..]
                .iter()
                .take_while(|it| it.id < slot.column)
                .count();
            if table
                .columns
                .get(index)
                .is_none_or(|it| it.id != slot.column)
            {
                table.columns.insert(
                    index,
                    Column {
                        id: slot.column,
                        ..Column::default()
                    },
                );
                self.columns += 1;
            }
            let (column, layout) = (&mut table.columns[index], slot.form.layout());
            if slot.stamp.has(Stamp::HAS_MORE) {
                self.slots += 1;
            } else {
                table.widths[kind] += usize::from(column.items[kind] == 0);
                column.items[kind] += 1;
            }
            if layout == Layout::String {
                column.strings.push(slot.value as u32);
            }
            column.has_uuids |= layout == Layout::Uuid;
            let is_sampled = column.items[kind] <= KEY_SAMPLE && slots.len() <= 256;
            if is_sampled && (layout == Layout::Integer || layout == Layout::Uuid) {
                let parent = slots.iter().rev().find_map(|it| link(it, Layout::Child));
                let note = slots
                    .iter()
                    .filter_map(|it| link(it, Layout::Note))
                    .find(|it| it.target == slot.column);
                let own = (entry.kind != Kind::Update).then_some(entry.row);
                for (sample, row) in column.keys.iter_mut().zip([
                    own,
                    parent.map(|it| it.row),
                    note.map(|it| it.row),
                ]) {
                    sample.extend(row.map(|row| (row.to_parts(), slot.value)));
                }
            }
        }
        table.items[kind] += 1;
        self.slots += table.items[kind] * table.widths[kind];
    }

    pub(crate) fn finish(mut self) -> Result<Vec<u8>> {
        let outlines = self.outlines();
        let mut survey = Walk::new(std::mem::take(&mut self.pools.pools));
        self.walk(&mut Surveyor, &mut survey, &outlines)
            .ok_or(NONSENSE)?;
        let (mut walk, mut encoder) = (Walk::new(survey.pools), Encoder::new());
        walk.numbers.take_surveys(survey.numbers);
        walk.texts.packed = survey.texts.packed;
        self.walk(&mut encoder, &mut walk, &outlines)
            .ok_or(NONSENSE)?;

        let packed = walk.texts.packed.concat();
        let compressed = (packed.len() >= MIN_COMPRESSED_BYTES)
            .then(|| zstd::bulk::compress(&packed, ZSTD_LEVEL));
        let compressed = compressed.transpose()?.filter(|it| it.len() < packed.len());
        let mut bytes = vec![FIRST_BYTE];
        bytes.put_varint(compressed.as_ref().map_or(0, |_| packed.len() as u64));
        bytes.put_bytes(compressed.as_ref().unwrap_or(&packed));
        bytes.put_bytes(&encoder.finish());
        Ok(bytes)
    }

    fn walk(
        &self,
        coder: &mut impl Coder,
        walk: &mut Walk,
        outlines: &[(u32, Vec<Outline>)],
    ) -> Option<()> {
        let mut tables = walk.tables(coder, outlines)?;
        walk.count(coder, MAX_ITEMS, self.lanes.len())?;
        let (mut transactions, mut entries) = (self.transactions.iter(), self.entries.iter());
        let (mut cells, mut slots) = (self.cells.iter(), Vec::new());
        for &(lane, count) in &self.lanes {
            walk.lane(coder, (lane, count))?;
            for transaction in transactions.by_ref().take(count) {
                walk.transaction(coder, *transaction)?;
                for (entry, count) in entries.by_ref().take(transaction.items) {
                    slots.clear();
                    slots.extend(cells.by_ref().take(*count));
                    walk.item(coder, &mut tables, *entry, &mut slots)?;
                }
            }
        }
        Some(())
    }

    /// Puts the tables in the order of their ids, and says what is known of each column.
    fn outlines(&mut self) -> Vec<(u32, Vec<Outline>)> {
        let old_order = Vec::from_iter(self.tables.iter().map(|table| table.id));
        self.tables.sort_unstable_by_key(|table| table.id);
        let places = Vec::from_iter(
            old_order
                .iter()
                .map(|id| self.tables.partition_point(|it| it.id < *id)),
        );
        for (entry, _) in &mut self.entries {
            entry.table = places[entry.table];
        }
        let mut outlines =
            Vec::from_iter(self.tables.iter().map(|table| (table.id, table.outlines())));
        self.find_keys(&mut outlines);

        let mut columns = Vec::new();
        for (table, (_, outlines)) in self.tables.iter_mut().zip(&mut outlines) {
            columns.extend(
                table
                    .columns
                    .iter_mut()
                    .zip(outlines)
                    .filter(|(it, _)| !it.strings.is_empty()),
            );
        }
        columns.sort_by_key(|(column, _)| std::cmp::Reverse(column.strings.len()));
        let (mut chooser, strings) = (Chooser::default(), &self.pools.pools.strings);
        for (column, outline) in columns {
            let bytes = column
                .strings
                .iter()
                .map(|it| strings.get(*it).len() + 1)
                .sum();
            column.strings.sort_unstable();
            column.strings.dedup();
            let distinct = Vec::from_iter(column.strings.iter().map(|it| strings.get(*it)));
            outline.way = chooser.choose(&distinct, bytes, strings.bytes.len());
        }
        outlines
    }

    /// Finds the columns that hold the keys of the rows which their items name.
    fn find_keys(&mut self, outlines: &mut [(u32, Vec<Outline>)]) {
        let mut own_uuids = HashMap::default();
        for relation in [OWN, PARENT, NOTED] {
            for (table, (_, outlines)) in self.tables.iter_mut().zip(&mut *outlines) {
                let mut best = (0, None);
                for (column, outline) in table.columns.iter_mut().zip(outlines) {
                    let sample = &mut column.keys[relation];
                    let votes = match (column.has_uuids, relation) {
                        _ if outline.is_key_of[OWN] => 0,
                        (false, _) => follows_evenly(sample),
                        (true, OWN) => {
                            let mut keys = Vec::from_iter(sample.iter().map(|(_, key)| *key));
                            keys.sort_unstable();
                            keys.dedup();
                            keys.len() * usize::from(keys.len() == sample.len())
                        }
                        (true, _) => follows_exactly(sample, &own_uuids),
                    };
                    if relation == NOTED {
                        outline.is_key_of[NOTED] =
                            votes > 0 || (column.has_uuids && !sample.is_empty());
                    } else if votes > best.0 {
                        best = (votes, Some((column, outline)));
                    }
                }
                if let (_, Some((column, outline))) = best {
                    outline.is_key_of[relation] = true;
                    if relation == OWN && column.has_uuids {
                        own_uuids.extend(column.keys[OWN].iter().copied());
                    }
                }
            }
        }
    }
}

impl Table {
    fn outlines(&self) -> Vec<Outline> {
        let outline = |column: &Column| Outline {
            id: column.id,
            presence: std::array::from_fn(|kind| match column.items[kind] {
                0 => Presence::None,
                count if count < self.items[kind] => Presence::Some,
                _ => Presence::All,
            }),
            ..Outline::default()
        };
        self.columns.iter().map(outline).collect()
    }
}

/// Slots in half the memory, since most are of inserts and have only a value.
#[derive(Default)]
struct Cells {
    all: Vec<(u32, Stamp, Form, i64)>,
    /// The other numbers of those that have any.
    details: Vec<[u32; 5]>,
}

impl Cells {
    fn push(&mut self, slot: &Slot) {
        self.all
            .push((slot.column, slot.stamp, slot.form, slot.value));
        if slot.stamp.has_details() {
            self.details
                .push([slot.older, slot.author, slot.first, slot.last, slot.seal]);
        }
    }

    fn iter(&self) -> impl Iterator<Item = Slot> {
        let mut details = self.details.iter().copied();
        self.all.iter().map(move |&(column, stamp, form, value)| {
            let own = stamp.has_details().then(|| details.next()).flatten();
            let [older, author, first, last, seal] = own.unwrap_or_default();
            Slot {
                column,
                index: 0,
                stamp,
                form,
                value,
                older,
                author,
                first,
                last,
                seal,
            }
        })
    }
}

/// Pools in which equal things have one number.
#[derive(Default)]
struct Interned {
    pools: Pools,
    hasher: RandomState,
    /// By their hashes. Of two strings with one hash, the later is only sent again.
    strings: HashMap<u64, u32>,
    versions: HashMap<Version, u32>,
    authors: HashMap<WriterId, u32>,
}

fn intern<T: Copy + Eq + Hash>(numbers: &mut HashMap<T, u32>, pool: &mut Vec<T>, value: T) -> u32 {
    *numbers.entry(value).or_insert_with(|| {
        pool.push(value);
        pool.len() as u32 - 1
    })
}

impl Interned {
    fn string(&mut self, bytes: &[u8]) -> u32 {
        let strings = &mut self.pools.strings;
        let number = *self
            .strings
            .entry(self.hasher.hash_one(bytes))
            .or_insert_with(|| strings.add(bytes));
        if strings.get(number) == bytes {
            number
        } else {
            strings.add(bytes)
        }
    }

    /// `cell` is one of the `cells` of an item, whose newest version is `newest`.
    fn take_apart(&mut self, cell: &Cell, newest: Version, cells: &[&Cell]) -> Slot {
        let author = cell
            .edit
            .map(|edit| edit.author)
            .filter(|it| *it != cell.version.author);
        let stamp = Stamp::of_edit(cell.edit.map(|edit| edit.kind()))
            .with(Stamp::IS_ERASED, cell.erased)
            .with(Stamp::IS_OLDER, cell.version != newest)
            .with(Stamp::IS_EMPTY, cell.value.is_empty())
            .with(Stamp::HAS_AUTHOR, author.is_some())
            .with(Stamp::IS_SEALED, cell.seal.is_some());
        let mut slot = Slot {
            column: cell.column.0,
            stamp,
            ..Slot::default()
        };
        if cell.version != newest {
            slot.older = intern(&mut self.versions, &mut self.pools.versions, cell.version);
        }
        if let Some(author) = author {
            slot.author = intern(&mut self.authors, &mut self.pools.authors, author);
        }
        if let Some(edit) = cell.edit {
            (slot.first, slot.last) = (edit.first, edit.last);
        }
        if let Some(seal) = &cell.seal {
            slot.seal = self
                .pools
                .strings
                .add(&[&seal.signer.0[..], seal.signature.as_bytes()].concat());
        }
        if !cell.value.is_empty() {
            (slot.form, slot.value) = self.value(cell, cells);
        }
        slot
    }

    fn value(&mut self, cell: &Cell, cells: &[&Cell]) -> (Form, i64) {
        let mut link = |layout, link| {
            self.pools.links.push(link);
            (
                Form::new(layout, 0, None),
                self.pools.links.len() as i64 - 1,
            )
        };
        if let Some(location) = plain_location(cell) {
            return match location.parent {
                Some(parent) => link(
                    Layout::Child,
                    Link {
                        target: parent.table.0,
                        row: parent.row,
                    },
                ),
                None => (Form::new(Layout::Home, 0, None), 0),
            };
        }
        if let Some(note) = as_note(cell, cells) {
            return link(Layout::Note, note);
        }
        let erased = cells.iter().filter(|it| it.erased).map(|it| it.version);
        if cell.column == ColumnId::DELETED && cell.value == flat::digests(erased) {
            return (Form::new(Layout::Digests, 0, None), 0);
        }
        // A conversion with nothing after it is taken as any other bytes.
        let (conversion, value) = match split_conversion(&cell.value) {
            (_, []) => (None, &cell.value[..]),
            parts => parts,
        };
        let (layout, tag, value) = match View::of(value) {
            View::Empty => unreachable!("an empty value has no form"),
            View::Tag(tag) => (Layout::Tag, tag, 0),
            View::Integer(tag, integer) => (Layout::Integer, tag, integer),
            View::Bytes(tag, bytes) if is_uuid(tag) && bytes.len() == 16 => {
                (Layout::Uuid, tag, self.string(bytes).into())
            }
            View::Bytes(tag, bytes) => (Layout::String, tag, self.string(bytes).into()),
        };
        (Form::new(layout, tag, conversion), value)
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

/// The row that `cell` names, if it ends with the hash of the first cell of one of the item's columns of values.
fn as_note(cell: &Cell, cells: &[&Cell]) -> Option<Link> {
    if cell.value.len() != NOTE_BYTES || cell.column.0 < VALUE_COLUMNS.end {
        return None;
    }
    let (row, hash) = cell.value.split_first_chunk()?;
    let firsts = cells
        .chunk_by(|one, next| one.column == next.column)
        .map(|it| it[0]);
    let is_key = |it: &&Cell| VALUE_COLUMNS.contains(&it.column.0) && it.value.len() <= 64;
    let key = firsts
        .filter(is_key)
        .take(64)
        .find(|it| hash_of_key(&[&it.value]) == hash)?;
    Some(Link {
        target: key.column.0,
        row: RowId(u128::from_be_bytes(*row)),
    })
}
