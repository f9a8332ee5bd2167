//! Sums: columns in which each node's additions count, whatever other nodes have written meanwhile.
//!
//! The column's own cell is its *base*: the inserted value, or the latest *set*. Beside it, each run of a node keeps a
//! [*tally*](siding_store::Role::Tally) of all that it has added to the row. A run only ever replaces its own, and a
//! restart, a restore or a clone begins another run, so each addition is in exactly one. A set stores the total of the
//! tallies that it has seen.
//!
//! ```text
//! inserted              100                                   reads 100
//! Ann takes 30          100                Ann -30            reads  70
//! Bob counts 68          68, seen -30      Ann -30            reads  68
//! Eve had taken 5        68, seen -30      Ann -30, Eve -5    reads  63, and -5 is listed
//! ```
//!
//! Each number is an ordinary cell, of no particular type. Most bases and first tallies are only that. The others are:
//!
//! ```text
//! base:   | [conversion] | TAG | seen: sized | value |
//! tally:  | [TAG | 0 | scale: 2] | TAG | total: sized | latest addition: sized | [digest of a set: 4 | added since that set] |
//! ```
//!
//! Before that, a tally has `| TAG | 0 | 255 | 255 | fence: 4 | total: sized |` for each `USING` that its writer knew to have
//! read the sum. That is what it had added until it knew. See `read_marks.rs`.
//!
//! A set also writes a *receipt*, which tells whose additions it has seen. A dismissal has what was listed as added since the set.
//! All dismissals under one set have one version, so the one that knew of the most additions wins.
//!
//! ```text
//! receipt:    | TAG | seen: sized | for each tally, writer: 8 and time: 8 |
//! dismissal:  | TAG | additions: 8 | as a tally |
//! ```

use siding_store::bytes::{Reader, put_sized};
use siding_store::{Cell, CellValue, ColumnId, Document, Dot, Version};
use siding_values::{Coercion, NoSession, Numeric, Type, Value, cell};

use super::catalog::identity::{COLUMN_CELLS, WITNESS_CELLS, hash_within};
use super::catalog::{Column, MergePolicy};
use super::row_version::{CellList, RowVersion};
use super::type_history::Conversion;

/// No value starts with this.
const TAG: u8 = 25;
/// No scale is this great.
const FENCE_TAG: [u8; 4] = [TAG, 0, u8::MAX, u8::MAX];

/// Where a sum keeps what is not in the column's own cell.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct SumCells {
    pub tallies: ColumnId,
    pub dismissal: ColumnId,
    /// Where 0.4.0 kept it, as a bare tally.
    pub old_dismissal: ColumnId,
    pub receipt: ColumnId,
}

/// What a sum reads.
pub(crate) struct Total {
    pub value: Value,
    /// Whether that is the limit of its type, because the true total is beyond.
    pub has_overflowed: bool,
}

/// What one run has added to one row.
struct Tally {
    total: Numeric,
    /// What its latest transaction added.
    latest: Numeric,
    /// The latest set that it has seen, and what it has added since.
    since_set: Option<([u8; 4], Numeric)>,
    /// How many decimal places its latest transaction left the sum, if that is fewer than adding gives.
    scale: Option<u16>,
    /// The id of each fence that it has heard of, and its total until then.
    before_fences: Vec<(u32, Numeric)>,
}

impl Tally {
    const NONE: Self = Self {
        total: Numeric::ZERO,
        latest: Numeric::ZERO,
        since_set: None,
        scale: None,
        before_fences: Vec::new(),
    };

    /// One that makes no sense, which only altered software writes, adds nothing.
    fn of(cell: &Cell) -> Self {
        Self::decode(&cell.value).unwrap_or(Self::NONE)
    }

    /// The `total` of [`Self::of`]. Each read of a sum asks that of thousands.
    #[inline]
    fn total_in(cell: &Cell) -> Numeric {
        let total = match &cell.value[..] {
            [TAG, 0, ..] => return Self::of(cell).total,
            [TAG, rest @ ..] => {
                let mut reader = Reader(rest);
                let total = reader.sized().and_then(decode_number);
                total.filter(|_| reader.sized().and_then(decode_number).is_some())
            }
            bytes => decode_number(bytes),
        };
        total.unwrap_or(Numeric::ZERO)
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut before_fences = Vec::new();
        while let Some(rest) = bytes.strip_prefix(&FENCE_TAG) {
            let mut reader = Reader(rest);
            let fence = u32::from_be_bytes(reader.array()?);
            before_fences.push((fence, decode_number(reader.sized()?)?));
            bytes = reader.0;
        }
        let (scale, numbers) = match bytes {
            [TAG, 0, high, low, rest @ ..] => (Some(u16::from_be_bytes([*high, *low])), rest),
            _ => (None, bytes),
        };
        Some(Self {
            scale,
            before_fences,
            ..Self::decode_numbers(numbers)?
        })
    }

    fn decode_numbers(bytes: &[u8]) -> Option<Self> {
        let Some(rest) = bytes.strip_prefix(&[TAG]) else {
            let total = decode_number(bytes)?;
            return Some(Self {
                latest: total.clone(),
                total,
                since_set: None,
                scale: None,
                before_fences: Vec::new(),
            });
        };
        let mut reader = Reader(rest);
        Some(Self {
            total: decode_number(reader.sized()?)?,
            latest: decode_number(reader.sized()?)?,
            since_set: reader.array().zip(decode_number(reader.0)),
            scale: None,
            before_fences: Vec::new(),
        })
    }

    fn encode(&self) -> CellValue {
        let mut front = Vec::new();
        for (fence, total) in &self.before_fences {
            front.extend(FENCE_TAG.into_iter().chain(fence.to_be_bytes()));
            put_sized(&mut front, &encode_number(total));
        }
        if let Some([high, low]) = self.scale.map(u16::to_be_bytes) {
            front.extend([TAG, 0, high, low]);
        }
        let mut bytes = self.encode_numbers();
        bytes.insert_from_slice(0, &front);
        bytes
    }

    /// What it has added without knowing of `fence`.
    fn added_before(&self, fence: &Conversion) -> Numeric {
        let known = self.before_fences.iter().find(|it| it.0 == fence.id.get());
        known.map_or(&self.total, |(_, total)| total).clone()
    }

    fn encode_numbers(&self) -> CellValue {
        if self.total == self.latest && self.since_set.is_none() {
            return encode_number(&self.total).into();
        }
        let mut bytes = vec![TAG];
        put_sized(&mut bytes, &encode_number(&self.total));
        put_sized(&mut bytes, &encode_number(&self.latest));
        if let Some((set, since)) = &self.since_set {
            bytes.extend(set);
            bytes.extend(encode_number(since));
        }
        bytes.into()
    }

    /// What it has added in the knowledge of this set, which may have been converted meanwhile.
    fn added_since(&self, set: Version) -> Numeric {
        match &self.since_set {
            Some((digest, since)) if set.sources().any(|it| it.digest() == *digest) => {
                since.clone()
            }
            _ => Numeric::ZERO,
        }
    }

    fn plus(&self, amount: Numeric, set: Option<Version>) -> Self {
        Self {
            total: add(&self.total, &amount),
            since_set: set.map(|set| (set.digest(), add(&self.added_since(set), &amount))),
            latest: amount,
            scale: None,
            before_fences: self.before_fences.clone(),
        }
    }
}

/// Only a number of over 131,072 digits fails.
fn add(one: &Numeric, other: &Numeric) -> Numeric {
    one.add(other).unwrap_or(Numeric::NAN)
}

fn encode_number(number: &Numeric) -> Vec<u8> {
    cell::to_vec(&number.clone().into())
}

#[inline]
pub(crate) fn decode_number(bytes: &[u8]) -> Option<Numeric> {
    let bytes = Some(bytes).filter(|it| !it.is_empty())?;
    finite(&cell::decode(bytes, &Type::NUMERIC).ok()?)
}

/// `None` for a value that no addition changes, such as NULL and NaN.
pub(crate) fn finite(value: &Value) -> Option<Numeric> {
    match value {
        Value::Int(number) => Some((*number).into()),
        Value::Numeric(number) if number.is_finite() => Some(number.clone()),
        _ => None,
    }
}

fn total_of(tallies: &[&Cell]) -> Numeric {
    let totals = tallies.iter().map(|cell| Tally::total_in(cell));
    totals.fold(Numeric::ZERO, |sum, total| add(&sum, &total))
}

fn latest_of<'a>(tallies: &[&'a Cell]) -> Option<&'a Cell> {
    (tallies.iter().copied()).max_by_key(|it| it.version.transaction())
}

/// A cell's value without what a set has put before it. Any conversion must have been split off.
#[inline]
pub(crate) fn without_seen(bytes: &[u8]) -> &[u8] {
    split_seen(bytes).map_or(bytes, |(_, value)| value)
}

#[inline]
fn split_seen(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut reader = Reader(bytes.strip_prefix(&[TAG])?);
    Some((reader.sized()?, reader.0))
}

/// The total of the tallies that a base has seen.
fn seen_by(base: Option<&Cell>) -> Numeric {
    base.map_or(Numeric::ZERO, |base| seen_in(&base.value))
}

fn seen_in(base: &[u8]) -> Numeric {
    let parts = split_seen(cell::split_conversion(base).1);
    let seen = parts.and_then(|(seen, _)| decode_number(seen));
    seen.unwrap_or(Numeric::ZERO)
}

/// The total of the tally with these bytes, as a `numeric`.
pub(crate) fn amount_of(tally: &[u8]) -> Value {
    Tally::decode(tally).map(|it| it.total).into()
}

/// The digest of the latest set that the writer of this tally knew, and what it had added until then.
pub(crate) fn before_latest_set(tally: &Cell) -> Option<([u8; 4], Numeric)> {
    let tally = Tally::of(tally);
    let (digest, since) = tally.since_set?;
    Some((digest, add(&tally.total, &since.negated())))
}

/// The greatest or the least value of a type of numbers.
fn limit(data_type: &Type, is_negative: bool) -> Value {
    let ends = |least: i64, greatest: i64| Value::Int(if is_negative { least } else { greatest });
    if data_type.is(&Type::INT2) {
        return ends(i16::MIN.into(), i16::MAX.into());
    } else if data_type.is(&Type::INT4) {
        return ends(i32::MIN.into(), i32::MAX.into());
    } else if data_type.is(&Type::INT8) {
        return ends(i64::MIN, i64::MAX);
    }
    let nines = data_type.precision_and_scale().and_then(|(digits, scale)| {
        let sign = if is_negative { "-" } else { "" };
        let text = format!("{sign}{}e{}", "9".repeat(digits as usize), -scale);
        text.parse::<Numeric>().ok()
    });
    nines.into()
}

/// `number` as a value of a column of numbers, or an error if it does not fit.
pub(crate) fn fit(number: Numeric, data_type: &Type) -> siding_values::Result<Value> {
    let (number, to) = (Value::from(number), data_type.base());
    number.cast(&Type::NUMERIC, to, Coercion::Assignment, &NoSession)
}

impl SumCells {
    pub fn of(column: &Column) -> Self {
        let within = |name: &str, range: std::ops::Range<u32>| {
            ColumnId(hash_within(&(name, column.oid), range.start, range.end))
        };
        Self {
            tallies: within("tallies", COLUMN_CELLS),
            dismissal: within("ranked dismissal", WITNESS_CELLS),
            old_dismissal: within("dismissed additions", WITNESS_CELLS),
            receipt: within("seen additions", WITNESS_CELLS),
        }
    }
}

/// A column that is a sum or ever was.
#[derive(Clone, Copy)]
pub(crate) struct Sum<'a> {
    pub column: &'a Column,
    pub cells: SumCells,
}

impl Column {
    #[inline]
    pub(crate) fn as_sum(&self) -> Option<Sum<'_>> {
        let cells = self.storage.sum?;
        Some(Sum {
            column: self,
            cells,
        })
    }

    /// Whether its policy is a sum or ever was.
    pub fn has_been_sum(&self) -> bool {
        self.storage.sum.is_some()
    }

    /// The cells that its value is made from.
    pub(crate) fn value_cells(&self) -> impl Iterator<Item = ColumnId> + use<> {
        std::iter::once(self.storage.cell).chain(self.storage.sum.map(|it| it.tallies))
    }
}

impl Sum<'_> {
    /// `None` if nothing has been added, so that the column reads as any other.
    pub fn read(self, row: &Document) -> Option<Total> {
        let tallies = row.tallies(self.cells.tallies);
        (!tallies.is_empty())
            .then(|| self.shown(self.base(row), &total_of(&tallies), latest_of(&tallies)))
    }

    /// The total, with as few decimal places as its last writer gave it, if that loses nothing. Adding only gains places.
    fn shown(self, base: Option<&Cell>, added: &Numeric, latest: Option<&Cell>) -> Total {
        let mut total = self.total(base, added);
        let (Value::Numeric(number), None) = (
            &total.value,
            self.column.data_type.base().precision_and_scale(),
        ) else {
            return total;
        };
        let writes = latest.into_iter().chain(base.filter(|it| it.is_change()));
        let scale = match writes.max_by_key(|it| it.version.transaction()) {
            Some(last) if last.is_tally() => Tally::of(last).scale,
            _ => finite(&self.value_of(base)).and_then(|it| it.scale().try_into().ok()),
        };
        if let Some(scale) = scale.filter(|it| u32::from(*it) < number.scale()) {
            total.value = add(&number.trim_scale(), &Numeric::new(0, scale)).into();
        }
        total
    }

    fn base(self, row: &Document) -> Option<&Cell> {
        row.cell(self.column.storage.cell)
    }

    /// The base, if an update has written it. Nobody can have missed an insert.
    fn set(self, row: &Document) -> Option<&Cell> {
        self.base(row).filter(|base| base.is_change())
    }

    fn value_of(self, base: Option<&Cell>) -> Value {
        let value = match base {
            Some(base) => self.column.try_read(&base.value).ok(),
            None => self.column.read_missing(),
        };
        value.unwrap_or_default()
    }

    fn exact(self, base: Option<&Cell>, added: &Numeric) -> Option<Numeric> {
        let unseen = add(added, &seen_by(base).negated());
        Some(add(&finite(&self.value_of(base))?, &unseen))
    }

    fn total(self, base: Option<&Cell>, added: &Numeric) -> Total {
        let data_type = self.column.data_type.base();
        let value = match self.exact(base, added) {
            Some(exact) => {
                let is_negative = exact.is_negative();
                fit(exact, data_type).map_err(|_| limit(data_type, is_negative))
            }
            None => Ok(self.value_of(base)),
        };
        Total {
            has_overflowed: value.is_err(),
            value: value.unwrap_or_else(|limit| limit),
        }
    }

    /// How far the true total is beyond what `row` reads. That is zero unless it has overflowed.
    pub fn excess(self, row: &Document) -> Numeric {
        self.excess_of(self.base(row), &total_of(&row.tallies(self.cells.tallies)))
    }

    fn excess_of(self, base: Option<&Cell>, added: &Numeric) -> Numeric {
        let total = self.total(base, added);
        match (self.exact(base, added), finite(&total.value)) {
            (Some(exact), Some(limit)) if total.has_overflowed => add(&exact, &limit.negated()),
            _ => Numeric::ZERO,
        }
    }

    /// What must be added to `row` for an update to `new`. `None` if no addition will do.
    ///
    /// The two ways differ only after an overflow. `qty = qty - 5` then takes 5 off the true total, and `qty = 90` makes it 90.
    pub fn difference(self, row: &Document, new: &Value, is_relative: bool) -> Option<Numeric> {
        let (base, added) = (self.base(row), total_of(&row.tallies(self.cells.tallies)));
        let old = if is_relative {
            finite(&self.total(base, &added).value)?
        } else {
            self.exact(base, &added)?
        };
        finite(new)?.subtract(&old).ok().filter(Numeric::is_finite)
    }

    /// What a transaction's `version` of the row `seen` adds. `None` if it leaves the column alone, or sets it.
    pub fn added_by(
        self,
        version: &RowVersion,
        seen: &Document,
    ) -> siding_values::Result<Option<Numeric>> {
        let base = self.column.storage.cell;
        let is_relative = !CellList::SET.has(version, base);
        let Some(bytes) = version.change(base).filter(|_| self.may_add(is_relative)) else {
            return Ok(None);
        };
        Ok(self.difference(seen, &self.column.try_read(bytes)?, is_relative))
    }

    /// Whether the column's policy makes an addition of such an update.
    pub fn may_add(self, is_relative: bool) -> bool {
        match self.column.merge {
            Some(MergePolicy::Sum) => true,
            Some(MergePolicy::SumOrSet) => is_relative,
            _ => false,
        }
    }

    /// What `row` would read with `amount` more. `None` if it is no number or overflows, before or after.
    pub fn total_with(self, row: &Document, amount: &Numeric) -> Option<Value> {
        let exact = self.exact(self.base(row), &total_of(&row.tallies(self.cells.tallies)))?;
        let total = fit(add(&exact, amount), &self.column.data_type).ok();
        total.filter(|_| self.excess(row).is_zero())
    }

    /// A run's tally once it has added `amount` to `row`, which made that `new`.
    pub fn next_tally(
        self,
        row: &Document,
        own: Option<&Cell>,
        amount: Numeric,
        new: &Value,
    ) -> CellValue {
        let set = self.set(row).map(|set| set.version);
        let added = add(&total_of(&row.tallies(self.cells.tallies)), &amount);
        let by_adding = self.exact(self.base(row), &added).map(|it| it.scale());
        let scale = finite(new)
            .map(|it| it.scale())
            .filter(|it| Some(*it) < by_adding);
        let own = own.map_or(Tally::NONE, Tally::of);
        let fences = self.column.input_fences();
        let tally = Tally {
            scale: scale.and_then(|it| it.try_into().ok()),
            before_fences: Vec::from_iter(fences.map(|it| (it.id.get(), own.added_before(it)))),
            ..own.plus(amount, set)
        };
        tally.encode()
    }

    /// The total that nodes have added to `row` without knowing of `fence`. Equal totals have the same bytes.
    pub fn added_before(self, row: &Document, fence: &Conversion) -> Vec<u8> {
        let mut total = Numeric::ZERO;
        for tally in row.tallies(self.cells.tallies) {
            total = add(&total, &Tally::of(tally).added_before(fence));
        }
        encode_number(&total.trim_scale())
    }

    /// The base that has `row` read `value`.
    pub fn set_to(self, row: &Document, value: &Value) -> CellValue {
        self.encode_base(value, &total_of(&row.tallies(self.cells.tallies)))
    }

    /// The row's base as it is, in the column's present type.
    pub fn base_again(self, row: &Document) -> CellValue {
        self.encode_base(&self.value_of(self.base(row)), &seen_by(self.base(row)))
    }

    fn encode_base(self, value: &Value, seen: &Numeric) -> CellValue {
        let mut bytes = Vec::new();
        cell::write_conversion(self.column.storage.history.current(), &mut bytes);
        if !seen.is_zero() && !value.is_null() {
            bytes.push(TAG);
            put_sized(&mut bytes, &encode_number(seen));
        }
        cell::encode(value, &mut bytes);
        bytes.into()
    }

    /// The total of the additions that the latest set had not seen and that had not seen it, less what has been dismissed.
    /// It is made to look like a tally that the set has lost. `None` if it is zero.
    pub fn unseen_additions(self, row: &Document) -> Option<Cell> {
        let (set, tallies) = (self.set(row)?, row.tallies(self.cells.tallies));
        let unseen = add(
            &self.unseen_by(row, set),
            &self.dismissed(row).added_since(set.version).negated(),
        );
        let tally = tallies.first().filter(|_| !unseen.is_zero())?;
        Some(Cell {
            column: self.cells.tallies,
            value: encode_number(&unseen).into(),
            edit: tally
                .edit
                .zip(set.edit)
                .map(|(tally, set)| siding_store::Edit {
                    role: tally.role,
                    ..set
                }),
            ..set.clone()
        })
    }

    /// Whether there are such additions, dismissed or not.
    pub fn has_unseen_additions(self, row: &Document) -> bool {
        self.set(row)
            .is_some_and(|set| !self.unseen_by(row, set).is_zero())
    }

    /// What has been added that neither saw the row's `set` nor was seen by it.
    fn unseen_by(self, row: &Document, set: &Cell) -> Numeric {
        // A NULL has no room for what it has seen.
        let seen = self
            .receipt_of(row, set)
            .and_then(|(seen, _)| decode_number(seen));
        let mut unseen = seen.unwrap_or_else(|| seen_by(Some(set))).negated();
        for tally in row.tallies(self.cells.tallies).into_iter().map(Tally::of) {
            unseen = add(
                &add(&unseen, &tally.total),
                &tally.added_since(set.version).negated(),
            );
        }
        unseen
    }

    /// The total and the tallies in the receipt of `set`.
    fn receipt_of<'r>(self, row: &'r Document, set: &Cell) -> Option<(&'r [u8], &'r [u8])> {
        let receipt = row.cell(self.cells.receipt)?;
        let mut sources = set.version.sources().map(Version::transaction);
        split_seen(&receipt.value).filter(|_| sources.any(|it| it == receipt.version.transaction()))
    }

    fn dismissed(self, row: &Document) -> Tally {
        let ranked = row
            .value(self.cells.dismissal)
            .and_then(|it| it.get(1 + size_of::<u64>()..));
        let bytes = ranked.or(row.value(self.cells.old_dismissal));
        bytes.and_then(Tally::decode).unwrap_or(Tally::NONE)
    }

    /// The receipt of a set of `row`.
    pub fn receipt(self, row: &Document) -> CellValue {
        let tallies = row.tallies(self.cells.tallies);
        let numbers = (tallies.iter()).flat_map(|it| [it.version.author.0, it.version.time.micros]);
        let mut bytes = vec![TAG];
        put_sized(&mut bytes, &encode_number(&total_of(&tallies)));
        bytes.extend(numbers.flat_map(u64::to_be_bytes));
        bytes.into()
    }

    /// Whether the latest set was made in the knowledge of the transaction `addition`, whatever the clocks say. `None` for
    /// a set of 0.4.0, and if that addition's tally names another writer of its run by now.
    pub fn set_has_seen(self, row: &Document, addition: Version) -> Option<bool> {
        let (_, receipt) = self.receipt_of(row, self.set(row)?)?;
        let includes_it =
            |[writer, time]: [u64; 2]| writer == addition.author.0 && time >= addition.time.micros;
        let mut tallies = row.tallies(self.cells.tallies).into_iter();
        if !tallies.any(|it| includes_it([it.version.author.0, it.version.time.micros])) {
            return None;
        }
        let (numbers, _) = receipt.as_chunks();
        let mut seen = numbers.as_chunks().0.iter();
        Some(seen.any(|it| includes_it(it.map(u64::from_be_bytes))))
    }

    /// The cell that ends the entry for `unseen`, which [`Self::unseen_additions`] has given.
    pub fn dismissal(self, row: &Document, unseen: &Cell) -> Cell {
        let tallies = row.tallies(self.cells.tallies);
        let additions: u64 = tallies
            .iter()
            .filter_map(|it| Some(u64::from(it.edit?.last)))
            .sum();
        let dismissed = self
            .dismissed(row)
            .plus(Tally::of(unseen).total, Some(unseen.version));
        Cell {
            column: self.cells.dismissal,
            version: unseen.version.converted(),
            place: Dot::MIN,
            value: [&[TAG][..], &additions.to_be_bytes(), &dismissed.encode()]
                .concat()
                .into(),
            edit: None,
            ..unseen.clone()
        }
    }
}

/// A sum as the store's history asks for it.
pub(crate) struct RecordedSum(pub Column, pub SumCells);

impl RecordedSum {
    /// A total is recorded as the base that would make it with no tallies. So one beyond its type shows the limit, and is still exact.
    fn encode(
        &self,
        base: Option<&Cell>,
        added: &Numeric,
        total: impl Fn(Sum) -> Total,
    ) -> CellValue {
        let (column, cells) = (&self.0, self.1);
        let sum = Sum { column, cells };
        let excess = sum.excess_of(base, added);
        sum.encode_base(&total(sum).value, &excess.negated())
    }

    /// How far a recorded total is beyond the value that it shows.
    pub fn excess(total: &[u8]) -> Numeric {
        seen_in(total).negated()
    }
}

impl siding_store::Sum for RecordedSum {
    fn column(&self) -> ColumnId {
        self.0.storage.cell
    }

    fn tally_column(&self) -> ColumnId {
        self.1.tallies
    }

    fn add_up<'a>(&'a self, tallies: &[&'a Cell]) -> Box<dyn siding_store::RunningTotal<'a> + 'a> {
        Box::new(RunningTotal {
            sum: self,
            added: total_of(tallies),
            latest: latest_of(tallies),
        })
    }
}

struct RunningTotal<'a> {
    sum: &'a RecordedSum,
    added: Numeric,
    latest: Option<&'a Cell>,
}

impl<'a> siding_store::RunningTotal<'a> for RunningTotal<'a> {
    fn replace(&mut self, earlier: Option<&Cell>, tally: &'a Cell) {
        let earlier = earlier.map_or(Tally::NONE, Tally::of).total;
        self.added = add(
            &add(&self.added, &earlier.negated()),
            &Tally::of(tally).total,
        );
        self.latest = latest_of(&[self.latest.unwrap_or(tally), tally]);
    }

    fn total(&self, base: Option<&Cell>) -> CellValue {
        let shown = |sum: Sum| sum.shown(base, &self.added, self.latest);
        self.sum.encode(base, &self.added, shown)
    }

    fn total_before(&self, base: Option<&Cell>, tally: &Cell) -> CellValue {
        let added = add(&self.added, &Tally::of(tally).latest.negated());
        self.sum.encode(base, &added, |sum| sum.total(base, &added))
    }
}
