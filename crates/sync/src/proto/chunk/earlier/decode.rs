//! From a chunk to items. No input panics, or takes more memory or time than the limits of a chunk
//! allow.

use std::vec::IntoIter;

use siding_store::{
    Cell, CellValue, ColumnId, Dot, HybridTimestamp, Item, Location, RowId, RowKey, ScopeId,
    TableId, Version, WriterId,
};
use siding_values::cell::{View, write_conversion};

use super::numbers::NumberReader;
use super::strings::{StringColumn, StringReader};
use super::{
    Age, COLUMN_SLOTS, FULL_VALUE_BYTES, Form, Layout, MAX_ITEMS, MAX_SLOTS, MAX_VALUE_BYTES,
    REFERENCE_COLUMNS, step, text,
};
use crate::error::{Error, Result};
use crate::proto::chunk::NONSENSE;
use crate::proto::chunk::decode::read_signature;
use crate::proto::codec::{ByteReader, unzigzag};
use crate::proto::manifest::Lane;

/// A slot has a form, at most three numbers for its value and five for its version. Strings that
/// are taken apart have one for at most every other byte.
const MAX_NUMBERS: usize = 9 * (MAX_SLOTS + MAX_ITEMS) + FULL_VALUE_BYTES;

/// Hands each item to `accept`, in the order in which they were pushed.
pub(crate) fn decode(bytes: &[u8], mut accept: impl FnMut(Item) -> Result<()>) -> Result<()> {
    let mut reader = ByteReader::new(bytes);
    let lanes = read_lanes(&mut reader)?;
    let series = reader.list(|reader| {
        Ok(u128::from(reader.u64()?) << 32 | u128::from(u32::from_be_bytes(reader.array()?)))
    })?;
    let authors = reader.list(|reader| reader.u64().map(WriterId))?;
    let signatures = ByteReader::new(reader.bytes()?);
    let spelt = [text::decode(&mut reader)?, text::decode(&mut reader)?];
    let [binary, text] = spelt.each_ref().map(|strings| strings.slices());
    let mut strings = StringReader([&binary, &text]);
    let mut numbers = NumberReader::new(&mut reader, MAX_NUMBERS)?;

    let count = lanes
        .iter()
        .try_fold(0usize, |sum, (_, count)| sum.checked_add(*count));
    let count = count
        .filter(|count| *count <= MAX_ITEMS)
        .ok_or(Error::Malformed("it holds too many rows"))?;
    let mut gaps = numbers.get_symbols(count)?.into_iter();
    let group_count = numbers.get_up_to(count)?;
    reader.finish()?;
    let mut group_numbers = numbers.get_symbols(count)?.into_iter();
    let mut versions = Versions::read(&mut numbers, count)?;
    let mut sizes = vec![0; group_count];
    for number in group_numbers.as_slice() {
        *sizes.get_mut(*number as usize).ok_or(NONSENSE)? += 1;
    }
    let mut slots = MAX_SLOTS;
    let read_group = |size| Group::read(&mut numbers, &mut strings, size, &mut slots);
    let mut groups = sizes
        .into_iter()
        .map(read_group)
        .collect::<Result<Vec<_>>>()?;

    let mut shared = Shared {
        series,
        authors,
        signatures,
        buffer: Vec::new(),
        string: Vec::new(),
        value_bytes: 0,
    };
    let mut time = HybridTimestamp::default();
    for ((scope, writer), count) in lanes {
        let mut place = Dot::new(writer, 0);
        for _ in 0..count {
            place.position = place
                .position
                .wrapping_add(next(&mut gaps)?)
                .wrapping_add(1);
            let newest = versions.next(
                Version {
                    time,
                    author: writer,
                },
                &shared,
            )?;
            time = newest.time;
            accept(groups[next(&mut group_numbers)? as usize].next(
                scope,
                place,
                newest,
                &mut shared,
            )?)?;
        }
    }
    Ok(())
}

fn read_lanes(reader: &mut ByteReader) -> Result<Vec<(Lane, usize)>> {
    let mut scope = ScopeId::GLOBAL;
    reader.list(|reader| {
        let count: usize = reader.narrow()?;
        if count & 1 == 1 {
            scope = ScopeId(reader.u64()?);
        }
        Ok(((scope, WriterId(reader.u64()?)), count >> 1))
    })
}

#[inline]
fn next<T>(column: &mut IntoIter<T>) -> Result<T> {
    column.next().ok_or(NONSENSE)
}

#[inline]
fn next_narrow<T: TryFrom<i64>>(column: &mut IntoIter<i64>) -> Result<T> {
    next(column)?.try_into().or(Err(NONSENSE))
}

/// What all groups draw on.
struct Shared<'a> {
    series: Vec<u128>,
    authors: Vec<WriterId>,
    signatures: ByteReader<'a>,
    /// Scratch space for a cell, and for the string in it.
    buffer: Vec<u8>,
    string: Vec<u8>,
    value_bytes: usize,
}

struct RowIds {
    series: IntoIter<i64>,
    counters: IntoIter<i64>,
}

impl RowIds {
    fn read(numbers: &mut NumberReader, count: usize) -> Result<Self> {
        Ok(Self {
            series: numbers.get_column(count)?.into_iter(),
            counters: numbers.get_column(count)?.into_iter(),
        })
    }

    fn next(&mut self, shared: &Shared) -> Result<RowId> {
        let series = shared
            .series
            .get(next_narrow::<usize>(&mut self.series)?)
            .ok_or(NONSENSE)?;
        Ok(RowId::from_parts(*series, next_narrow(&mut self.counters)?))
    }
}

struct Versions {
    steps: IntoIter<u64>,
    milliseconds: IntoIter<u64>,
    microseconds: IntoIter<u64>,
    authors: IntoIter<i64>,
    floors: [IntoIter<i64>; 2],
}

impl Versions {
    fn read(numbers: &mut NumberReader, count: usize) -> Result<Self> {
        let steps = numbers.get_symbols(count)?;
        let count = |wanted: [u64; 2]| steps.iter().filter(|step| wanted.contains(step)).count();
        let [whole, fine] =
            [step::MILLISECONDS, step::MICROSECONDS].map(|step| [step, step + step::STRANGER]);
        let strangers = count([whole[1], fine[1]]);
        Ok(Self {
            milliseconds: numbers.get_symbols(count(whole))?.into_iter(),
            microseconds: numbers.get_symbols(count(fine))?.into_iter(),
            authors: numbers.get_column(strangers)?.into_iter(),
            floors: [
                numbers.get_column(strangers)?.into_iter(),
                numbers.get_column(strangers)?.into_iter(),
            ],
            steps: steps.into_iter(),
        })
    }

    fn next(&mut self, mut version: Version, shared: &Shared) -> Result<Version> {
        let mut step = next(&mut self.steps)?;
        if step > step::STRANGER {
            step -= step::STRANGER;
            version.author = *shared
                .authors
                .get(next_narrow::<usize>(&mut self.authors)?)
                .ok_or(NONSENSE)?;
            for (floor, column) in version.time.floors.iter_mut().zip(&mut self.floors) {
                *floor = next(column)? as u64;
            }
        }
        let micros = version.time.micros;
        version.time.micros = match step {
            step::SAME => micros,
            step::MILLISECONDS => (micros / 1000)
                .wrapping_add_signed(unzigzag(next(&mut self.milliseconds)?))
                .wrapping_mul(1000),
            step::MICROSECONDS => {
                micros.wrapping_add_signed(unzigzag(next(&mut self.microseconds)?))
            }
            _ => return Err(NONSENSE),
        };
        Ok(version)
    }
}

struct Group<'a> {
    table: TableId,
    rows: RowIds,
    older: Versions,
    columns: Vec<Column<'a>>,
}

impl<'a> Group<'a> {
    fn read(
        numbers: &mut NumberReader,
        strings: &mut StringReader<'a>,
        size: usize,
        slots: &mut usize,
    ) -> Result<Self> {
        let table = TableId(numbers.get_up_to(u32::MAX as usize)? as u32);
        let rows = RowIds::read(numbers, size)?;
        let older_count = numbers.get_up_to(MAX_SLOTS)?;
        let older = Versions::read(numbers, older_count)?;
        let (mut columns, mut next_id) = (Vec::<Column>::new(), 0);
        for _ in 0..numbers.get_up_to(MAX_SLOTS)? {
            *slots = slots.checked_sub(size.max(COLUMN_SLOTS)).ok_or(NONSENSE)?;
            let id = next_id + numbers.get_up_to(u32::MAX as usize)?;
            next_id = id + 1;
            let forms = numbers.get_column(size)?;
            let laid_out = |form: &&i64, layout| {
                Form::from_number(**form).is_some_and(|form| form.layout == layout)
            };
            let count = |layout| forms.iter().filter(|form| laid_out(form, layout)).count();
            let mut references = vec![rows.counters.as_slice()];
            for column in &columns[columns.len().saturating_sub(REFERENCE_COLUMNS)..] {
                references.extend([
                    column.integers.as_slice(),
                    column.parents.counters.as_slice(),
                ]);
            }
            let children = count(Layout::Child);
            let column = Column {
                id: ColumnId(id.try_into().or(Err(NONSENSE))?),
                integers: numbers
                    .get_related(count(Layout::Integer), &references)?
                    .into_iter(),
                strings: strings.get_column(numbers, count(Layout::String), &references)?,
                parent_tables: numbers.get_column(children)?.into_iter(),
                parents: RowIds::read(numbers, children)?,
                forms: forms.into_iter(),
            };
            columns.push(column);
        }
        Ok(Self {
            table,
            rows,
            older,
            columns,
        })
    }

    fn next(
        &mut self,
        scope: ScopeId,
        place: Dot,
        newest: Version,
        shared: &mut Shared,
    ) -> Result<Item> {
        let key = RowKey::new(self.table, self.rows.next(shared)?);
        let is_present = |column: &&Column| column.forms.as_slice().first() != Some(&0);
        let mut cells = Vec::with_capacity(self.columns.iter().filter(is_present).count());
        let mut older = newest;
        for column in &mut self.columns {
            let Some(form) = Form::from_number(next(&mut column.forms)?) else {
                continue;
            };
            if form.age == Age::Older {
                older = self.older.next(newest, shared)?;
            }
            let version = if form.age == Age::Newest {
                newest
            } else {
                older
            };
            let value = column.next_value(form, scope, shared)?;
            let seal = form
                .sealed
                .then(|| read_signature(&mut shared.signatures))
                .transpose()?;
            cells.push(Cell {
                scope,
                column: column.id,
                version,
                place,
                erased: form.erased,
                value,
                seal,
                edit: None,
            });
        }
        if cells.is_empty() {
            Err(NONSENSE)
        } else {
            Ok(Item {
                key,
                scope,
                place,
                cells,
            })
        }
    }
}

struct Column<'a> {
    id: ColumnId,
    forms: IntoIter<i64>,
    integers: IntoIter<i64>,
    strings: StringColumn<'a>,
    parent_tables: IntoIter<i64>,
    parents: RowIds,
}

impl Column<'_> {
    fn next_value(&mut self, form: Form, scope: ScopeId, shared: &mut Shared) -> Result<CellValue> {
        let view = match form.layout {
            Layout::Home => return Ok(Location::of(scope).encode()),
            Layout::Child => {
                let parent = RowKey::new(
                    TableId(next_narrow(&mut self.parent_tables)?),
                    self.parents.next(shared)?,
                );
                return Ok(Location {
                    scope,
                    parent: Some(parent),
                }
                .encode());
            }
            Layout::Empty => View::Empty,
            Layout::Tag => View::Tag(form.tag),
            Layout::Integer => View::Integer(form.tag, next(&mut self.integers)?),
            Layout::String => View::Bytes(form.tag, self.strings.next(&mut shared.string)?),
        };
        shared.buffer.clear();
        write_conversion(form.conversion, &mut shared.buffer);
        view.write(&mut shared.buffer);
        shared.value_bytes += shared.buffer.len();
        if shared.value_bytes > MAX_VALUE_BYTES {
            return Err(Error::Malformed("it is too large when decompressed"));
        }
        Ok(CellValue::from_slice(&shared.buffer))
    }
}
