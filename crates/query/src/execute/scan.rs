//! Reading tables, and the host's relations.

use std::collections::HashSet;
use std::ops::Bound;
use std::sync::Arc;

use siding_tables::catalog::Index;
use siding_tables::{KeyRange, Oid, RowId};
use siding_values::key::{self, Order};
use siding_values::{Comparison, Context, Error, Expr, ExprKind, Result, Value, bail};

use super::buffer::{Memory, Reservation, size_of_row};
use super::{Input, Operator, Run, all_hold};
use crate::plan::is_volatile;
use crate::plan::{Access, IndexRange, KeyBound, KeyValues, Scan, VirtualScan, reads_any};
use crate::{VirtualCursor, VirtualRead};

/// How many ranges the lists of values in one scan may multiply out to.
const RANGE_LIMIT: usize = 10_000_000;

/// A range's sort key has two bytes for each byte of its values.
const SORT_KEY_FACTOR: usize = 2;

pub fn row_id_value(id: RowId) -> Value {
    Value::Uuid(id.0.to_be_bytes())
}

pub fn as_row_id(value: &Value) -> Option<RowId> {
    if let Value::Uuid(bytes) = value {
        Some(RowId(u128::from_be_bytes(*bytes)))
    } else {
        None
    }
}

pub struct TableScan<'p> {
    scan: &'p Scan,
    /// Those of the filter that the rows go to.
    conditions: &'p [Expr],
    /// What is left to read, last first.
    parts: Vec<Part<'p>>,
    /// What is left of the rows that a search has found.
    found: std::vec::IntoIter<RowId>,
    parts_memory: Reservation,
    /// Made at the first start, and whether it is in the middle of a part.
    reader: Option<siding_tables::Scan>,
    is_reading: bool,
    /// For a scan of one range, which needs no parts.
    only: KeyRange,
    /// The rows so far, if the parts may overlap.
    seen: Option<(HashSet<RowId, foldhash::fast::RandomState>, Reservation)>,
}

enum Part<'p> {
    Row(RowId),
    Range(&'p Index, KeyRange),
}

impl<'p> TableScan<'p> {
    pub fn new(scan: &'p Scan, conditions: &'p [Expr], memory: &Memory) -> Self {
        Self {
            conditions,
            scan,
            parts: Vec::new(),
            found: Default::default(),
            parts_memory: memory.reserve(),
            reader: None,
            is_reading: false,
            only: KeyRange::equal(Vec::new()),
            seen: None,
        }
    }

    fn is_backwards(&self) -> bool {
        matches!(
            self.scan.access,
            Access::Index {
                backwards: true,
                ..
            }
        )
    }

    /// Starts on a `range` that has failed with `error`, if that was only for rows whose keys cannot be
    /// read or computed, and which the range's other keys or the filter would turn down anyway.
    #[cold]
    fn pass_unreadable_rows(
        &mut self,
        (range, error): (&KeyRange, Error),
        frame: &mut [Value],
        run: &Run,
    ) -> Result<()> {
        let backwards = self.is_backwards();
        let rows = self
            .reader
            .as_ref()
            .and_then(|it| it.unreadable_rows(Some(range)));
        let (Some(reader), Some(rows)) = (&mut self.reader, rows) else {
            return Err(error);
        };
        // Ranges of several indexes are the branches of an OR. They have no order, and the filter tests all that they give.
        if let Access::Index { ranges, .. } = &self.scan.access
            && ranges.iter().any(|it| it.index.oid != ranges[0].index.oid)
        {
            self.parts_memory.grow(rows.len() * size_of::<Part>())?;
            self.parts.extend(rows.into_iter().map(Part::Row));
            return reader.start_without_unreadable_rows(backwards);
        }
        let slots = &self.scan.slots;
        'rows: for id in rows {
            reader.read(id, &mut frame[slots.columns()])?;
            frame[slots.row_id()].set(row_id_value(id));
            for condition in self.conditions {
                if !is_volatile(condition, &run.shared.plan.subqueries)
                    && !matches!(condition.eval(frame, run)?, Value::Bool(true))
                {
                    continue 'rows;
                }
            }
            return Err(error);
        }
        reader.start_without_unreadable_rows(backwards)
    }

    /// Puts a range with one value for each leading key into `only`. False if a NULL leaves it empty.
    #[inline]
    fn set_only(&mut self, range: &IndexRange, frame: &[Value], run: &Run) -> Result<bool> {
        self.only.equal.clear();
        for values in &range.equal {
            match values
                .expressions()
                .first()
                .map(|value| value.eval(frame, run))
                .transpose()?
            {
                Some(Value::Null) => return Ok(false),
                value => self.only.equal.push(value.unwrap_or_default()),
            }
        }
        if range.not_null {
            let (Some(lower), Some(upper)) = (
                bound(&range.lower, frame, run)?,
                bound(&range.upper, frame, run)?,
            ) else {
                return Ok(false);
            };
            (self.only.lower, self.only.upper, self.only.not_null) = (lower, upper, true);
        }
        Ok(true)
    }

    /// Adds a part for each combination of the values of a range's leading keys.
    fn add_ranges(&mut self, range: &'p IndexRange, frame: &[Value], run: &Run) -> Result<()> {
        let (Some(lower), Some(upper)) = (
            bound(&range.lower, frame, run)?,
            bound(&range.upper, frame, run)?,
        ) else {
            return Ok(());
        };
        let (first, reserved_before) = (self.parts.len(), self.parts_memory.bytes());
        let equal = Vec::with_capacity(range.equal.len());
        self.parts.push(Part::Range(
            &range.index,
            KeyRange {
                equal,
                lower,
                upper,
                not_null: range.not_null,
            },
        ));
        for values in &range.equal {
            let mut values = key_values(values, frame, run)?;
            if let ([Part::Range(_, only)], 1) = (&mut self.parts[first..], values.len()) {
                only.equal.append(&mut values);
                continue;
            }
            if (self.parts.len() - first).saturating_mul(values.len()) > RANGE_LIMIT {
                bail!(
                    PROGRAM_LIMIT_EXCEEDED,
                    "too many keys to look up in index \"{}\"",
                    range.index.name
                );
            }
            self.parts_memory.resize(reserved_before)?;
            for part in self.parts.split_off(first) {
                let Part::Range(index, start) = part else {
                    continue;
                };
                self.parts_memory.grow(
                    values.len() * range_bytes(&start) + SORT_KEY_FACTOR * size_of_row(&values),
                )?;
                self.parts.extend(values.iter().map(|value| {
                    let equal = start.equal.iter().chain([value]).cloned().collect();
                    Part::Range(
                        index,
                        KeyRange {
                            equal,
                            ..start.clone()
                        },
                    )
                }));
            }
        }
        Ok(())
    }
}

/// About what a range takes while the parts are sorted. Its values are shared with others, but its sort key is its own.
fn range_bytes(range: &KeyRange) -> usize {
    let bounds = [&range.lower, &range.upper].map(|bound| match bound {
        Bound::Included(value) | Bound::Excluded(value) => value.memory_size(),
        Bound::Unbounded => 0,
    });
    let shared = size_of_row(&range.equal) + bounds[0].max(bounds[1]);
    size_of::<Part>() + SORT_KEY_FACTOR * shared
}

/// `None` if the bound is NULL, which no key meets.
fn bound(bound: &Option<KeyBound>, frame: &[Value], run: &Run) -> Result<Option<Bound<Value>>> {
    let Some(bound) = bound else {
        return Ok(Some(Bound::Unbounded));
    };
    Ok(match bound.value.eval(frame, run)? {
        Value::Null => None,
        value if bound.inclusive => Some(Bound::Included(value)),
        value => Some(Bound::Excluded(value)),
    })
}

/// The values in order, once each.
fn key_values(values: &KeyValues, frame: &[Value], run: &Run) -> Result<Vec<Value>> {
    let mut all = match values {
        KeyValues::Null => return Ok(vec![Value::Null]),
        KeyValues::List(list) => list
            .iter()
            .map(|value| value.eval(frame, run))
            .collect::<Result<Vec<_>>>()?,
        KeyValues::Array(array) => array
            .eval(frame, run)?
            .as_array()
            .map_or(Vec::new(), |it| it.elements().to_vec()),
    };
    all.retain(|value| !value.is_null());
    all.sort();
    all.dedup();
    Ok(all)
}

/// Something that sorts as the place where reading a range begins. If ranges are read in that order and no row is
/// returned twice, the rows are in the index's order even where the ranges overlap.
fn start_of(index: &Index, range: &KeyRange, backwards: bool) -> Vec<u16> {
    let order = |part: usize| {
        let key = &index.keys[part];
        Order {
            descending: key.descending != backwards,
            nulls_first: key.nulls_first != backwards,
        }
    };
    let mut bytes = Vec::new();
    range
        .equal
        .iter()
        .enumerate()
        .for_each(|(part, value)| key::encode(value, order(part), &mut bytes));
    let mut after = None;
    if range.not_null {
        let order = order(range.equal.len());
        let start = if order.descending {
            &range.upper
        } else {
            &range.lower
        };
        match start {
            Bound::Included(value) | Bound::Excluded(value) => {
                key::encode(value, order, &mut bytes)
            }
            // After any NULLs that come first, and before all else.
            Bound::Unbounded => bytes.push(1),
        }
        after = matches!(start, Bound::Excluded(_)).then_some(u16::MAX);
    }
    bytes.into_iter().map(u16::from).chain(after).collect()
}

impl<'p> Operator<'p> for TableScan<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.parts.clear();
        self.found = Default::default();
        self.parts_memory.release();
        self.is_reading = false;
        let table = &self.scan.slots.table;
        if table
            .materialized
            .as_ref()
            .is_some_and(|view| !view.populated)
        {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "materialized view \"{}\" has not been populated",
                table.name
            );
        }
        run.check_interrupt()?;
        let reader = self.reader.get_or_insert_with(|| {
            let mut reader =
                siding_tables::Scan::lazy(&run.shared.snapshot, table, &self.scan.wanted);
            reader.is_order_relied_on = matches!(
                self.scan.access,
                Access::Index {
                    sorts_by_expression: true,
                    ..
                }
            );
            reader
        });
        match &self.scan.access {
            Access::Index {
                ranges, backwards, ..
            } if let [range] = &ranges[..]
                && range.equal.iter().all(KeyValues::is_single) =>
            {
                self.is_reading = self.set_only(range, frame, run)?;
                if let Some(reader) = self.reader.as_mut().filter(|_| self.is_reading)
                    && let Err(error) = reader.start_range(range.index.oid, &self.only, *backwards)
                {
                    self.pass_unreadable_rows((&self.only.clone(), error), frame, run)?;
                }
                return Ok(());
            }
            Access::Full => {
                reader.start_whole();
                self.is_reading = true;
            }
            Access::Search(search) => {
                match super::search::candidates(search, self.scan, frame, run)? {
                    Some(rows) => {
                        self.parts_memory.grow(size_of_val(&rows[..]))?;
                        self.found = rows.into_iter();
                    }
                    None => {
                        reader.start_whole();
                        self.is_reading = true;
                    }
                }
            }
            Access::Rows(ids) => self.parts.extend(
                key_values(ids, frame, run)?
                    .iter()
                    .filter_map(as_row_id)
                    .map(Part::Row),
            ),
            Access::Index {
                ranges, backwards, ..
            } => {
                ranges
                    .iter()
                    .try_for_each(|range| self.add_ranges(range, frame, run))?;
                self.seen =
                    (ranges.len() > 1).then(|| (HashSet::default(), run.shared.memory.reserve()));
                self.parts.sort_by_cached_key(|part| match part {
                    Part::Range(index, range) => (index.oid, start_of(index, range, *backwards)),
                    Part::Row(_) => Default::default(),
                });
            }
        }
        self.parts.reverse();
        Ok(())
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        let (slots, backwards) = (&self.scan.slots, self.is_backwards());
        loop {
            let Some(reader) = &mut self.reader else {
                return Ok(false);
            };
            while self.is_reading
                && let Some(id) = reader.next(&mut frame[slots.columns()])?
            {
                if let Some((seen, reservation)) = &mut self.seen {
                    if !seen.insert(id) {
                        continue;
                    }
                    reservation.grow(2 * size_of::<RowId>())?;
                }
                frame[slots.row_id()].set(row_id_value(id));
                return Ok(true);
            }
            match self
                .parts
                .pop()
                .or_else(|| self.found.next().map(Part::Row))
            {
                Some(Part::Row(id)) => reader.start_row(id)?,
                Some(Part::Range(index, range)) => {
                    if let Err(error) = reader.start_range(index.oid, &range, backwards) {
                        self.pass_unreadable_rows((&range, error), frame, run)?;
                    }
                }
                None => return Ok(false),
            }
            self.is_reading = true;
        }
    }

    fn source<'a>(&'a mut self) -> Option<&'a mut siding_tables::Scan>
    where
        'p: 'a,
    {
        self.reader.as_mut().filter(|_| self.is_reading)
    }
}

pub struct FetchColumns<'p> {
    input: Input<'p>,
    scan: &'p Scan,
    reader: Option<siding_tables::Scan>,
}

impl<'p> FetchColumns<'p> {
    pub fn new(input: Input<'p>, scan: &'p Scan) -> Self {
        Self {
            input,
            scan,
            reader: None,
        }
    }
}

impl<'p> Operator<'p> for FetchColumns<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        if !self.input.next(run, frame)? {
            return Ok(false);
        }
        let Scan { slots, wanted, .. } = self.scan;
        let reader = self.reader.get_or_insert_with(|| {
            siding_tables::Scan::lazy(&run.shared.snapshot, &slots.table, wanted)
        });
        match (as_row_id(&frame[slots.row_id()]), self.input.source()) {
            (Some(id), Some(source)) => {
                reader.read_beside(source, id, &mut frame[slots.columns()])?
            }
            (Some(id), None) => reader.read(id, &mut frame[slots.columns()])?,
            // An outer join has made the row up.
            (None, _) => wanted
                .iter()
                .for_each(|position| frame[slots.first + position] = Value::Null),
        }
        Ok(true)
    }

    fn limit_to(&mut self, rows: usize) {
        self.input.limit_to(rows);
    }

    fn driver(&mut self) -> Option<&mut Input<'p>> {
        Some(&mut self.input)
    }
}

pub struct VirtualRows<'p> {
    scan: &'p VirtualScan,
    /// Those of the filter that the rows go to.
    conditions: &'p [Expr],
    /// The host gives either this or `rows`.
    cursor: Option<VirtualCursor>,
    rows: Option<Arc<Vec<Vec<Value>>>>,
    position: usize,
}

impl<'p> VirtualRows<'p> {
    pub fn new(scan: &'p VirtualScan, conditions: &'p [Expr]) -> Self {
        Self {
            scan,
            conditions,
            cursor: None,
            rows: None,
            position: 0,
        }
    }

    /// Tells the host if the row in `frame` is a listed one that the filter may pass.
    fn note(&self, origin: &[Value], run: &Run<'_, 'p>, frame: &[Value]) -> Result<()> {
        let Some(&Value::Int(table)) = origin.first() else {
            return Ok(());
        };
        let is_repeatable = |it: &&Expr| !is_volatile(it, &run.shared.plan.subqueries);
        let repeatable = self.conditions.iter().take_while(is_repeatable).count();
        if all_hold(&self.conditions[..repeatable], frame, run)? {
            let was_private = origin.get(1).and_then(Value::as_bool) == Some(true);
            run.session().note_listed_row(table as Oid, was_private)?;
        }
        Ok(())
    }

    /// The keys that the plan looks up, if it does.
    fn keys(&self, run: &Run<'_, 'p>, frame: &[Value]) -> Result<Option<Vec<Value>>> {
        match &self.scan.access {
            Access::Rows(KeyValues::Array(array)) => {
                let array = array.eval(frame, run)?;
                Ok(Some(
                    array
                        .as_array()
                        .map_or(Vec::new(), |it| it.elements().to_vec()),
                ))
            }
            Access::Rows(list) => {
                let values = list.expressions().iter().map(|it| it.eval(frame, run));
                values.collect::<Result<_>>().map(Some)
            }
            Access::Full | Access::Index { .. } | Access::Search(_) => Ok(None),
        }
    }

    /// What a condition equates the column at `position` with, if that is the same for all rows.
    fn required_value(&self, position: usize, run: &Run) -> Option<&'p Expr> {
        let first = self.scan.first;
        let is_own = |slot| (first..first + self.scan.relation.columns.len()).contains(&slot);
        for condition in self.conditions {
            let ExprKind::Compare {
                comparison: Comparison::Equal,
                left,
                right,
            } = &condition.kind
            else {
                continue;
            };
            for (column, value) in [(left, right), (right, left)] {
                if column.as_column() == Some(first + position)
                    && !reads_any(value, is_own)
                    && !is_volatile(value, &run.shared.plan.subqueries)
                {
                    return Some(value);
                }
            }
        }
        None
    }
}

impl<'p> Operator<'p> for VirtualRows<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.position = 0;
        if self.rows.is_none() {
            let keys = self.keys(run, frame)?;
            let read = VirtualRead {
                is_repeated: !(run.shared.opened_virtual.borrow_mut())
                    .insert(self.scan.relation.oid),
                keys: keys.as_deref(),
                wanted: &self.scan.wanted,
                required_value: &|position| {
                    let value = self.required_value(position, run);
                    value.map(|it| it.eval(frame, run)).transpose()
                },
            };
            let (oid, snapshot) = (self.scan.relation.oid, &run.shared.snapshot);
            self.cursor = run.session().open_virtual(oid, snapshot, &read)?;
        }
        if self.rows.is_none() && self.cursor.is_none() {
            let (oid, known) = (self.scan.relation.oid, &run.shared.virtual_rows);
            let rows = known.borrow().get(&oid).cloned();
            let rows =
                rows.map_or_else(|| run.session().virtual_rows(oid, &run.shared.snapshot), Ok)?;
            known.borrow_mut().insert(oid, rows.clone());
            self.rows = Some(rows);
        }
        run.check_interrupt()
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        let width = self.scan.relation.columns.len();
        if let Some(cursor) = &mut self.cursor {
            let Some(mut row) = cursor()? else {
                return Ok(false);
            };
            for position in &self.scan.wanted {
                frame[self.scan.first + position] = std::mem::take(&mut row[*position]);
            }
            self.note(row.get(width..).unwrap_or_default(), run, frame)?;
            return Ok(true);
        }
        let Some(row) = self.rows.as_ref().and_then(|rows| rows.get(self.position)) else {
            return Ok(false);
        };
        self.position += 1;
        for position in &self.scan.wanted {
            frame[self.scan.first + position] = row[*position].clone();
        }
        self.note(row.get(width..).unwrap_or_default(), run, frame)?;
        Ok(true)
    }
}
