//! Stored cells: a tag byte and a payload, whose length the container knows.
//!
//! A cell says what it holds, because its column's type may have changed since an offline node wrote it. Identical
//! values have identical cells. These bytes cross the sync link, so as much as can be is an integer, which sync can
//! code as a difference: 12.34 is 1234 under the tag for two decimal places, as a numeric and as a float alike.
//!
//! ```text
//! NULL, FALSE, TRUE                                nothing
//! INT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, ENUM    varint (for an enum, its label's OID)
//! DECIMAL + scale, DECIMAL_FLOAT8 + scale, ...     varint mantissa
//! TEXT, PADDED, CASELESS, JSONB, NUMERIC           the text form
//! BYTES, UUID, FLOAT4, FLOAT8                      the bytes, big-endian
//! TIMETZ, INTERVAL                                 a varint for each part
//! INET                                             prefix u8 | address
//! ARRAY                                            dimensions | (lower | length) for each | (length | cell) ...
//! RECORD                                           (length | cell) for each field
//! RANGE                                            as a record of each end and whether it is included; empty has none
//! ```
//!
//! Once a column has been converted to another type, its cells start by naming that conversion:
//!
//! ```text
//! | CONVERTED | the conversion's id: 4 | a cell as above |
//! ```

mod shortcut;

use std::num::NonZeroU32;
use std::sync::Arc;

pub use shortcut::Shortcut;

use super::varint;
pub use super::view::View;
use crate::collation::Ignoring;
use crate::datetime::{DAY, checked_date, checked_timestamp, is_finite, is_finite_date};
use crate::value::{MAX_DEPTH, collect_bounded};
use crate::{
    Array, Coercion, Dimension, Error, Field, Inet, Interval, NoSession, Numeric, Range, Result,
    TimeTz, Type, Value, cast, error, oid,
};

pub(crate) mod tag {
    pub const NULL: u8 = 0;
    pub const FALSE: u8 = 1;
    pub const TRUE: u8 = 2;
    pub const TEXT: u8 = 3;
    pub const PADDED: u8 = 4;
    pub const BYTES: u8 = 5;
    pub const UUID: u8 = 6;
    pub const FLOAT4: u8 = 7;
    pub const FLOAT8: u8 = 8;
    pub const NUMERIC: u8 = 9;
    pub const TIMETZ: u8 = 10;
    pub const INTERVAL: u8 = 11;
    pub const JSONB: u8 = 12;
    pub const INET: u8 = 13;
    pub const ARRAY: u8 = 14;
    pub const RECORD: u8 = 15;
    pub const CASELESS: u8 = 16;
    pub const RANGE: u8 = 17;
    /// A text with the rules of its collation, in spilt rows and in constants. [`PADDED`] follows a `char(n)`.
    /// A stored one is a plain [`TEXT`] or [`PADDED`].
    pub const WHOLE_COLLATED: u8 = 18;
    // 25 starts the parts of a sum, 26 the digest of a repeated value, and 27 and 28 the store's references to large values.
    pub const CONVERTED: u8 = 29;
    /// These two carry their types, and are found only in spilt rows and in constants.
    pub const WHOLE_ENUM: u8 = 30;
    pub const WHOLE_RECORD: u8 = 31;

    pub const INT: u8 = 32;
    pub const DATE: u8 = 33;
    pub const TIME: u8 = 34;
    pub const TIMESTAMP: u8 = 35;
    pub const TIMESTAMPTZ: u8 = 36;
    pub const ENUM: u8 = 37;
    /// Each of these is the first of a run of tags, one for each scale.
    pub const DECIMAL_FLOAT4: u8 = 48;
    pub const DECIMAL_FLOAT8: u8 = 56;
    pub const DECIMAL: u8 = 64;
    pub const END: u8 = 128;

    pub fn holds_integer(tag: u8) -> bool {
        tag >= INT
    }
}

const POWERS_OF_TEN: [f64; 8] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7];

/// Whether the reader will be told the type.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Detail {
    Stored,
    Whole,
}

pub fn encode(value: &Value, out: &mut Vec<u8>) {
    write(value, Detail::Stored, out);
}

pub fn to_vec(value: &Value) -> Vec<u8> {
    let mut out = Vec::new();
    encode(value, &mut out);
    out
}

/// Whether this is the cell of NULL.
#[inline]
pub fn is_null(cell: &[u8]) -> bool {
    cell == [tag::NULL]
}

/// Whether cells with this tag are moments, in microseconds.
#[inline]
pub fn is_time(tag: u8) -> bool {
    tag == tag::TIMESTAMP || tag == tag::TIMESTAMPTZ
}

#[inline]
pub fn is_uuid(tag: u8) -> bool {
    tag == tag::UUID
}

/// The hash of a foreign key's cells, with which a child names its parent. It is stored, and sync leaves it out.
pub fn hash_of_key(cells: &[&[u8]]) -> [u8; 4] {
    let hash = blake3::hash(&postcard::to_stdvec(cells).expect("bytes serialise"));
    let number = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
    ((number % u128::from(u32::MAX)) as u32).to_be_bytes()
}

/// Whether a cell with this tag is a value of `ty` whatever its `length` bytes are, if an honest node
/// wrote it under any type.
pub fn surely_fits(tag: u8, length: usize, ty: &Type) -> bool {
    let ty = ty.base();
    match (tag, ty.oid()) {
        (tag::BYTES, oid::BYTEA) | (tag::JSONB, oid::JSONB) => true,
        (tag::TEXT, oid::TEXT | oid::VARCHAR) => ty.max_length().is_none_or(|most| length <= most),
        _ => false,
    }
}

/// Starts a cell that is written after this conversion of its column.
#[inline]
pub fn write_conversion(conversion: Option<NonZeroU32>, out: &mut Vec<u8>) {
    if let Some(id) = conversion {
        out.push(tag::CONVERTED);
        out.extend_from_slice(&id.get().to_be_bytes());
    }
}

/// The conversion that a cell names, and the rest of it. [`write_conversion`] undoes this exactly.
#[inline]
pub fn split_conversion(cell: &[u8]) -> (Option<NonZeroU32>, &[u8]) {
    if let [tag::CONVERTED, rest @ ..] = cell
        && let Some((id, value)) = rest.split_first_chunk()
        && let Some(id) = NonZeroU32::new(u32::from_be_bytes(*id))
    {
        return (Some(id), value);
    }
    (None, cell)
}

/// Reads a cell of a column of type `ty`. A cell that was written under another type is cast as in an assignment,
/// and it is an error if it does not fit. The checks of domains are not applied.
#[inline]
pub fn decode(bytes: &[u8], ty: &Type) -> Result<Value> {
    match (View::of(bytes), ty.oid()) {
        (View::Tag(tag::NULL), _) => Ok(Value::Null),
        (View::Integer(tag::INT, number), oid::INT2 | oid::INT4 | oid::INT8) => {
            cast::fit_integer(Some(number), ty)
        }
        (View::Bytes(tag::TEXT, text), oid::TEXT | oid::VARCHAR)
            if ty.max_length().is_none_or(|most| text.len() <= most)
                && ty.collation().is_none() =>
        {
            crate::validate_utf8(text)
                .map(Value::text)
                .map_err(|_| damaged())
        }
        (view @ View::Integer(tag::TIMESTAMPTZ, _), oid::TIMESTAMPTZ)
        | (view @ View::Integer(tag::DATE, _), oid::DATE)
        | (view @ View::Tag(tag::FALSE | tag::TRUE), oid::BOOL)
            if ty.typmod() < 0 =>
        {
            read(view, Detail::Stored, 0).ok_or_else(damaged)
        }
        (View::Integer(tag @ tag::DECIMAL..tag::END, number), oid::NUMERIC)
            if fits(number, tag - tag::DECIMAL, ty) =>
        {
            Ok(Numeric::new(number, (tag - tag::DECIMAL).into()).into())
        }
        (view, _) => decode_view(view, ty.base()),
    }
}

/// Whether a decimal is as its column would have it.
#[inline]
fn fits(mantissa: i64, scale: u8, ty: &Type) -> bool {
    ty.precision_and_scale().is_none_or(|(digits, declared)| {
        declared == i32::from(scale)
            && mantissa
                .unsigned_abs()
                .checked_ilog10()
                .is_none_or(|log| (log as i32) < digits)
    })
}

/// Reads a cell whose type is unknown, with a type that can show it. An enum shows as the text that
/// `label` gives for its OID.
pub fn decode_untyped(bytes: &[u8], label: &dyn Fn(u32) -> String) -> Result<(Value, Type)> {
    let mut spelt = Vec::new();
    spell_labels(bytes, label, 0, &mut spelt).ok_or_else(damaged)?;
    let value = read(View::of(&spelt), Detail::Stored, 0).ok_or_else(damaged)?;
    let ty = natural_type(&value);
    Ok((value, ty))
}

fn holds_label(view: View) -> bool {
    let mut cell = Vec::new();
    view.write(&mut cell);
    let mut spelt = Vec::new();
    spell_labels(&cell, &|_| String::new(), 0, &mut spelt);
    spelt != cell
}

/// Copies a cell, with text in the place of each enum.
fn spell_labels(
    cell: &[u8],
    label: &dyn Fn(u32) -> String,
    depth: usize,
    out: &mut Vec<u8>,
) -> Option<()> {
    match View::of(cell) {
        View::Integer(tag::ENUM, oid) => {
            View::Bytes(tag::TEXT, label(oid.try_into().ok()?).as_bytes()).write(out);
        }
        View::Bytes(tag @ (tag::ARRAY | tag::RECORD), mut list) if depth <= MAX_DEPTH => {
            if tag == tag::ARRAY {
                read_dimensions(&mut list)?;
            }
            out.extend_from_slice(&cell[..cell.len() - list.len()]);
            for part in cells(list) {
                let mut spelt = Vec::new();
                spell_labels(part?, label, depth + 1, &mut spelt)?;
                varint::write_framed(out, |out| out.extend_from_slice(&spelt));
            }
        }
        _ => out.extend_from_slice(cell),
    }
    Some(())
}

pub(super) fn damaged() -> Error {
    Error::corrupt("a stored value is damaged")
}

pub(crate) fn decode_view(view: View, ty: &Type) -> Result<Value> {
    let misfit = || error!(DATATYPE_MISMATCH, "a stored value is not of type {ty}");
    match view {
        View::Integer(tag::ENUM, oid) => {
            let label = ty
                .as_enum()
                .and_then(|ty| ty.labels.iter().find(|label| i64::from(label.oid) == oid));
            label.cloned().map(Value::Enum).ok_or_else(misfit)
        }
        View::Bytes(tag::ARRAY, mut payload) if let Some(element) = ty.element() => {
            let dimensions = read_dimensions(&mut payload).ok_or_else(damaged)?;
            let elements = cells(payload).map(|cell| decode(cell.ok_or_else(damaged)?, &element));
            Ok(Array::with_dimensions(&dimensions, collect_bounded(elements)?)?.into())
        }
        View::Bytes(tag::RECORD, payload) => {
            // Fields that were added since are NULL.
            let mut cells = cells(payload).chain(std::iter::repeat(Some(&[tag::NULL][..])));
            let field =
                |field: &Field| decode(cells.next().flatten().ok_or_else(damaged)?, &field.ty);
            let values = ty
                .fields()
                .ok_or_else(misfit)?
                .iter()
                .map(field)
                .collect::<Result<_>>()?;
            Ok(Value::record(ty.clone(), values))
        }
        // Cast to text, an array of enums would show their OIDs.
        View::Bytes(tag::ARRAY, _) if holds_label(view) => Err(misfit()),
        _ => match read(view, Detail::Stored, 0).ok_or_else(damaged)? {
            value if represents(&value, ty) => cast::constrain(value, ty, false, &NoSession),
            value => {
                let written = natural_type(&value);
                value.cast(&written, ty, Coercion::Assignment, &NoSession)
            }
        },
    }
}

/// Whether values of the type look like this one.
fn represents(value: &Value, ty: &Type) -> bool {
    use oid::*;
    match (value, ty.oid()) {
        (
            Value::Text(_),
            TEXT | VARCHAR | CHAR | JSON | JSONPATH | PG_NODE_TREE | ACLITEM | REFCURSOR | TSVECTOR
            | TSQUERY | XML,
        ) => true,
        (Value::Text(bits), BIT | VARBIT) => bits.bytes().all(|bit| bit == b'0' || bit == b'1'),
        (Value::Int(_), XID | XID8 | CID | TID | PG_LSN | MONEY) => true,
        (Value::Jsonb(_), HSTORE) => true,
        (Value::Range(range), _) => fits_range(range, ty),
        (Value::Bytes(bytes), MACADDR | MACADDR8 | POINT) => bytes.len() == ty.length() as usize,
        _ => natural_type(value).is(ty),
    }
}

fn fits_range(range: &Range, ty: &Type) -> bool {
    let fits = |value: &Value, subtype: &Type| match value {
        Value::Int(number) => {
            subtype.is_integer() && cast::fit_integer(Some(*number), subtype).is_ok()
        }
        _ => value.is_null() || natural_type(value).is(subtype),
    };
    ty.subtype().is_some_and(|subtype| {
        range
            .0
            .iter()
            .flatten()
            .all(|end| fits(end.value(), &subtype))
    })
}

fn tag_of_text(ignoring: Ignoring) -> u8 {
    match ignoring {
        Ignoring::Nothing => tag::TEXT,
        Ignoring::Padding => tag::PADDED,
        Ignoring::Case => tag::CASELESS,
    }
}

fn natural_type(value: &Value) -> Type {
    match value {
        Value::Collated(it) if it.ignoring == Ignoring::Padding => Type::BPCHAR,
        Value::Collated(it) if it.ignoring == Ignoring::Case => Type::CITEXT,
        Value::Null | Value::Text(_) | Value::Collated(_) | Value::Enum(_) => Type::TEXT,
        Value::Bool(_) => Type::BOOL,
        Value::Int(_) => Type::INT8,
        Value::Float4(_) => Type::FLOAT4,
        Value::Float8(_) => Type::FLOAT8,
        Value::Numeric(_) => Type::NUMERIC,
        Value::Padded(_) => Type::BPCHAR,
        Value::Caseless(_) => Type::CITEXT,
        Value::Bytes(_) => Type::BYTEA,
        Value::Uuid(_) => Type::UUID,
        Value::Date(_) => Type::DATE,
        Value::Time(_) => Type::TIME,
        Value::TimeTz(_) => Type::TIMETZ,
        Value::Timestamp(_) => Type::TIMESTAMP,
        Value::TimestampTz(_) => Type::TIMESTAMPTZ,
        Value::Interval(_) => Type::INTERVAL,
        Value::Jsonb(_) => Type::JSONB,
        Value::Inet(_) => Type::INET,
        Value::Record(record) => record.ty.clone(),
        Value::Large(large) => large.data_type.base().clone(),
        Value::Range(range) => {
            let types = [
                Type::INT8RANGE,
                Type::NUMRANGE,
                Type::DATERANGE,
                Type::TSRANGE,
                Type::TSTZRANGE,
            ];
            types
                .into_iter()
                .find(|ty| fits_range(range, ty))
                .unwrap_or(Type::TEXT)
        }
        Value::Array(array) => {
            let element = array
                .elements()
                .iter()
                .find(|element| !element.is_null())
                .map(natural_type);
            element
                .and_then(|element| element.array().ok())
                .unwrap_or(Type::TEXT_ARRAY)
        }
    }
}

/// The least scale, with its mantissa, from which `restore` gives this very float back.
fn as_decimal(number: f64, restore: fn(f64) -> f64) -> Option<(u8, i64)> {
    let attempt = |(scale, power): (usize, &f64)| {
        let mantissa = (number * power).round() as i64;
        let exact = restore(mantissa as f64 / power).to_bits() == number.to_bits();
        (exact && mantissa.unsigned_abs() < 1 << 48).then_some((scale as u8, mantissa))
    };
    POWERS_OF_TEN.iter().enumerate().find_map(attempt)
}

pub(super) fn write(value: &Value, detail: Detail, out: &mut Vec<u8>) {
    let mut put = |view: View| view.write(out);
    match value {
        Value::Null => put(View::Tag(tag::NULL)),
        Value::Large(large) => write(&large.load_late(), detail, out),
        Value::Bool(value) => put(View::Tag(if *value { tag::TRUE } else { tag::FALSE })),
        Value::Int(number) => put(View::Integer(tag::INT, *number)),
        Value::Date(days) => put(View::Integer(tag::DATE, (*days).into())),
        Value::Time(micros) => put(View::Integer(tag::TIME, *micros)),
        Value::Timestamp(micros) => put(View::Integer(tag::TIMESTAMP, *micros)),
        Value::TimestampTz(micros) => put(View::Integer(tag::TIMESTAMPTZ, *micros)),
        Value::Float4(number) => match as_decimal((*number).into(), |wide| (wide as f32).into()) {
            Some((scale, mantissa)) => put(View::Integer(tag::DECIMAL_FLOAT4 + scale, mantissa)),
            None => put(View::Bytes(tag::FLOAT4, &number.to_be_bytes())),
        },
        Value::Float8(number) => match as_decimal(*number, |wide| wide) {
            Some((scale, mantissa)) => put(View::Integer(tag::DECIMAL_FLOAT8 + scale, mantissa)),
            None => put(View::Bytes(tag::FLOAT8, &number.to_be_bytes())),
        },
        Value::Numeric(number) => {
            match number
                .as_small()
                .filter(|(_, scale)| *scale < (tag::END - tag::DECIMAL).into())
            {
                Some((mantissa, scale)) => put(View::Integer(tag::DECIMAL + scale as u8, mantissa)),
                None => put(View::Bytes(tag::NUMERIC, number.to_string().as_bytes())),
            }
        }
        Value::Text(text) => put(View::Bytes(tag::TEXT, text.as_bytes())),
        Value::Collated(collated) if detail == Detail::Stored => {
            let tag = tag_of_text(collated.ignoring);
            put(View::Bytes(tag, collated.text.as_bytes()))
        }
        Value::Collated(collated) => {
            let mut bytes = serialise(&(&collated.rules, collated.text.as_str()));
            if collated.ignoring != Ignoring::Nothing {
                bytes.push(tag_of_text(collated.ignoring));
            }
            put(View::Bytes(tag::WHOLE_COLLATED, &bytes))
        }
        Value::Caseless(text) => put(View::Bytes(tag::CASELESS, text.as_bytes())),
        Value::Padded(text) => put(View::Bytes(tag::PADDED, text.as_bytes())),
        Value::Bytes(bytes) => put(View::Bytes(tag::BYTES, bytes)),
        Value::Uuid(bytes) => put(View::Bytes(tag::UUID, bytes)),
        Value::Jsonb(json) => put(View::Bytes(tag::JSONB, json.to_string().as_bytes())),
        Value::Inet(inet) => put(View::Bytes(
            tag::INET,
            &[vec![inet.prefix], inet.octets()].concat(),
        )),
        Value::Enum(label) if detail == Detail::Stored => {
            put(View::Integer(tag::ENUM, label.oid.into()))
        }
        Value::Enum(label) => put(View::Bytes(tag::WHOLE_ENUM, &serialise(label))),
        Value::TimeTz(time) => write_parts(tag::TIMETZ, [time.micros, time.offset.into()], out),
        Value::Interval(Interval {
            months,
            days,
            micros,
        }) => write_parts(
            tag::INTERVAL,
            [(*months).into(), (*days).into(), *micros],
            out,
        ),
        Value::Array(array) => {
            let bounds = array
                .dimensions()
                .iter()
                .flat_map(|dimension| [dimension.lower.into(), dimension.length as i64]);
            write_parts(
                tag::ARRAY,
                [array.dimensions().len() as i64].into_iter().chain(bounds),
                out,
            );
            write_cells(array.elements(), detail, out);
        }
        Value::Range(range) => {
            put(View::Tag(tag::RANGE));
            write_cells(&range.to_parts(), detail, out);
        }
        Value::Record(record) => {
            put(View::Tag(if detail == Detail::Stored {
                tag::RECORD
            } else {
                tag::WHOLE_RECORD
            }));
            if detail == Detail::Whole {
                varint::write_framed(out, |out| out.extend(serialise(&record.ty)));
            }
            write_cells(&record.values, detail, out);
        }
    }
}

fn serialise(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("types can be serialised")
}

fn write_parts(tag: u8, parts: impl IntoIterator<Item = i64>, out: &mut Vec<u8>) {
    out.push(tag);
    parts.into_iter().for_each(|part| varint::write(part, out));
}

pub(super) fn write_cells(values: &[Value], detail: Detail, out: &mut Vec<u8>) {
    values
        .iter()
        .for_each(|value| varint::write_framed(out, |out| write(value, detail, out)));
}

/// The cells of a list, with `None` where the list is cut short.
fn cells(mut list: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    std::iter::from_fn(move || (!list.is_empty()).then(|| varint::read_framed(&mut list)))
}

pub(super) fn read_cells(list: &[u8], detail: Detail, depth: usize) -> Option<Vec<Value>> {
    (depth <= MAX_DEPTH).then(|| {
        cells(list)
            .map(|cell| read(View::of(cell?), detail, depth + 1))
            .collect()
    })?
}

/// Reads a value as it was written. The bytes may be a peer's, so nothing out of range gets through.
pub(super) fn read(view: View, detail: Detail, depth: usize) -> Option<Value> {
    match view {
        View::Empty => None,
        View::Tag(tag::NULL) => Some(Value::Null),
        View::Tag(tag @ (tag::FALSE | tag::TRUE)) => Some(Value::Bool(tag == tag::TRUE)),
        View::Tag(tag) => read_payload(tag, &[], detail, depth),
        View::Bytes(tag, payload) => read_payload(tag, payload, detail, depth),
        View::Integer(tag, number) => read_integer(tag, number),
    }
}

fn read_integer(tag: u8, number: i64) -> Option<Value> {
    let timestamp =
        || (!is_finite(number) || checked_timestamp(0, number).is_ok()).then_some(number);
    let decimal = |first: u8| number as f64 / POWERS_OF_TEN[usize::from(tag - first)];
    Some(match tag {
        tag::INT | tag::ENUM => Value::Int(number),
        tag::DATE => Value::Date(
            i32::try_from(number)
                .ok()
                .filter(|&date| !is_finite_date(date) || checked_date(number).is_ok())?,
        ),
        tag::TIME if (0..=DAY).contains(&number) => Value::Time(number),
        tag::TIMESTAMP => Value::Timestamp(timestamp()?),
        tag::TIMESTAMPTZ => Value::TimestampTz(timestamp()?),
        tag::DECIMAL_FLOAT4..tag::DECIMAL_FLOAT8 => {
            Value::Float4(decimal(tag::DECIMAL_FLOAT4) as f32)
        }
        tag::DECIMAL_FLOAT8..tag::DECIMAL => Value::Float8(decimal(tag::DECIMAL_FLOAT8)),
        tag::DECIMAL..tag::END => Numeric::new(number, (tag - tag::DECIMAL).into()).into(),
        _ => return None,
    })
}

fn read_payload(tag: u8, mut payload: &[u8], detail: Detail, depth: usize) -> Option<Value> {
    let text = |bytes| crate::validate_utf8(bytes).ok();
    Some(match tag {
        tag::TEXT => Value::text(text(payload)?),
        tag::WHOLE_COLLATED if detail == Detail::Whole => {
            let ((rules, bytes), rest) = postcard::take_from_bytes(payload).ok()?;
            let ignoring = match *rest {
                [tag::PADDED] => Ignoring::Padding,
                [tag::CASELESS] => Ignoring::Case,
                _ => Ignoring::Nothing,
            };
            crate::CollatedText::value(text(bytes)?.into(), rules, ignoring)
        }
        tag::CASELESS => Value::Caseless(text(payload)?.into()),
        tag::PADDED => Value::Padded(text(payload)?.into()),
        tag::BYTES => payload.into(),
        tag::UUID => Value::Uuid(payload.try_into().ok()?),
        tag::FLOAT4 => f32::from_be_bytes(payload.try_into().ok()?).into(),
        tag::FLOAT8 => f64::from_be_bytes(payload.try_into().ok()?).into(),
        tag::NUMERIC => Value::Numeric(text(payload)?.parse().ok()?),
        tag::JSONB => Value::Jsonb(Arc::new(text(payload)?.parse().ok()?)),
        tag::INET => Inet::from_octets(payload.get(1..)?, payload[0])?.into(),
        tag::TIMETZ => match (varint::read(&mut payload)?, varint::read(&mut payload)?) {
            (micros @ 0..=DAY, offset @ -100_000..=100_000) => TimeTz {
                micros,
                offset: offset as i32,
            }
            .into(),
            _ => return None,
        },
        tag::INTERVAL => {
            let mut part = || varint::read(&mut payload);
            Interval::checked(part()?, part()?, part()?.into())
                .ok()?
                .into()
        }
        tag::ARRAY => {
            let dimensions = read_dimensions(&mut payload)?;
            Array::with_dimensions(&dimensions, read_cells(payload, detail, depth)?)
                .ok()?
                .into()
        }
        tag::RANGE => Range::from_parts(&read_cells(payload, detail, depth)?)?.into(),
        tag::RECORD => {
            let values = read_cells(payload, detail, depth)?;
            Value::record(Type::of_row(values.iter().map(natural_type)), values)
        }
        tag::WHOLE_ENUM if detail == Detail::Whole => {
            Value::Enum(postcard::from_bytes(payload).ok()?)
        }
        tag::WHOLE_RECORD if detail == Detail::Whole => {
            let ty: Type = postcard::from_bytes(varint::read_framed(&mut payload)?).ok()?;
            let values = read_cells(payload, detail, depth)?;
            if ty.fields()?.len() != values.len() {
                return None;
            }
            Value::record(ty, values)
        }
        _ => return None,
    })
}

fn read_dimensions(payload: &mut &[u8]) -> Option<Vec<Dimension>> {
    let count = varint::read(payload)?;
    let mut part = || varint::read(payload);
    (0..count)
        .map(|_| {
            Some(Dimension {
                lower: part()?.try_into().ok()?,
                length: part()?.try_into().ok()?,
            })
        })
        .collect()
}
