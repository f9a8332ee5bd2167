//! The binary forms, all big-endian.
//!
//! ```text
//! array   dimensions i32 | has nulls i32 | element OID | (length i32 | lower i32) for each dimension | items
//! record  fields i32 | (OID | item) for each field
//! range   flags u8 | an item for each end that is bounded
//! item    length i32, or -1 for NULL | bytes
//! inet    family u8 | prefix u8 | is cidr u8 | length u8 | address
//! bits    length i32 | bytes, with the first bit highest
//! ```

use super::{Reader, validate_utf8};
use crate::datetime::{
    DAY, checked_date, checked_timestamp, is_finite, is_finite_date, out_of_range,
};
use crate::range::End;
use crate::text_search::{Query, Vector};
use crate::{
    Array, Context, Dimension, Inet, Interval, Numeric, Range, Result, TimeTz, Type, Value, bail,
    cast, error, oid,
};

const JSONB_VERSION: u8 = 1;
/// The flags of a range. Those of the upper end are these shifted left by one.
const EMPTY: u8 = 0x01;
const LOWER_INCLUDED: u8 = 0x02;
const LOWER_UNBOUNDED: u8 = 0x08;
const FAMILY_V4: u8 = 2;
const FAMILY_V6: u8 = 3;

impl Value {
    /// Reads the binary form, and applies the type's modifier and domain checks as an assignment does.
    pub fn from_binary(bytes: &[u8], ty: &Type, context: &dyn Context) -> Result<Value> {
        let mut reader = Reader(bytes);
        let value = read(&mut reader, ty.base(), context)?;
        if !reader.rest().is_empty() {
            bail!(
                INVALID_BINARY_REPRESENTATION,
                "incorrect binary data format"
            );
        }
        cast::constrain(value, ty, false, context)
    }

    /// Appends the binary form. NULL appends nothing.
    pub fn write_binary(&self, ty: &Type, context: &dyn Context, out: &mut Vec<u8>) -> Result<()> {
        let ty = ty.base();
        match self {
            Self::Null => {}
            Self::Large(large) => large.load(context)?.write_binary(ty, context, out)?,
            Self::Bool(value) => out.push((*value).into()),
            Self::Int(number) => {
                let number = if ty.is(&Type::PG_LSN) {
                    number ^ i64::MIN
                } else {
                    *number
                };
                let length = usize::try_from(ty.length()).unwrap_or(8).min(8);
                out.extend_from_slice(&number.to_be_bytes()[8 - length..]);
            }
            Self::Float4(number) => out.extend(number.to_be_bytes()),
            Self::Float8(number) => out.extend(number.to_be_bytes()),
            Self::Numeric(number) => number.write_binary(out),
            Self::Text(text) => match ty.oid() {
                oid::CHAR => out.push(cast::byte_of(text)),
                oid::BIT | oid::VARBIT => write_bits(text, out),
                oid::JSONPATH => out.extend([JSONB_VERSION].into_iter().chain(text.bytes())),
                oid::XML => self.write_text(ty, context, out),
                oid::TSVECTOR => Vector::parse(text)?.write_binary(out),
                oid::TSQUERY => Query::parse(text)?.write_binary(out),
                oid::ACLITEM => bail!(
                    UNDEFINED_FUNCTION,
                    "no binary output function available for type {ty}"
                ),
                _ => out.extend_from_slice(text.as_bytes()),
            },
            Self::Padded(_) | Self::Caseless(_) | Self::Collated(_) | Self::Enum(_) => {
                self.write_text(ty, context, out)
            }
            Self::Bytes(bytes) => out.extend_from_slice(bytes),
            Self::Uuid(bytes) => out.extend(bytes),
            Self::Date(days) => out.extend(days.to_be_bytes()),
            Self::Time(micros) | Self::Timestamp(micros) | Self::TimestampTz(micros) => {
                out.extend(micros.to_be_bytes())
            }
            Self::TimeTz(time) => out.extend(
                time.micros
                    .to_be_bytes()
                    .into_iter()
                    .chain((-time.offset).to_be_bytes()),
            ),
            Self::Interval(interval) => {
                out.extend(interval.micros.to_be_bytes());
                out.extend(
                    [interval.days, interval.months]
                        .into_iter()
                        .flat_map(i32::to_be_bytes),
                );
            }
            Self::Jsonb(store) if ty.is(&Type::HSTORE) => {
                out.extend((crate::hstore::pairs(store).count() as u32).to_be_bytes());
                for text in crate::hstore::pairs(store).flat_map(|(key, value)| [Some(key), value])
                {
                    write_item(&text.into(), &Type::TEXT, context, out)?;
                }
            }
            Self::Jsonb(_) => {
                out.push(JSONB_VERSION);
                self.write_text(ty, context, out);
            }
            Self::Inet(inet) => {
                let family = if inet.address.is_ipv4() {
                    FAMILY_V4
                } else {
                    FAMILY_V6
                };
                out.extend([
                    family,
                    inet.prefix,
                    ty.is(&Type::CIDR).into(),
                    inet.width() / 8,
                ]);
                out.extend(inet.octets());
            }
            Self::Array(array) => {
                write_array(array, &ty.element().unwrap_or(Type::TEXT), context, out)?
            }
            Self::Range(range) => {
                write_range(range, &ty.subtype().unwrap_or(Type::TEXT), context, out)?
            }
            Self::Record(record) => {
                out.extend((record.values.len() as u32).to_be_bytes());
                for (field, value) in record.fields().iter().zip(&record.values) {
                    out.extend(field.ty.oid().to_be_bytes());
                    write_item(value, &field.ty, context, out)?;
                }
            }
        }
        Ok(())
    }
}

fn write_bits(bits: &str, out: &mut Vec<u8>) {
    out.extend((bits.len() as u32).to_be_bytes());
    let pack =
        |bits: &[u8]| bits.iter().fold(0, |byte, bit| byte << 1 | bit & 1) << (8 - bits.len());
    out.extend(bits.as_bytes().chunks(8).map(pack));
}

fn write_array(
    array: &Array,
    element: &Type,
    context: &dyn Context,
    out: &mut Vec<u8>,
) -> Result<()> {
    let header = [
        array.dimensions().len() as u32,
        array.elements().iter().any(Value::is_null).into(),
        element.oid(),
    ];
    let bounds = array
        .dimensions()
        .iter()
        .flat_map(|dimension| [dimension.length as u32, dimension.lower as u32]);
    out.extend(header.into_iter().chain(bounds).flat_map(u32::to_be_bytes));
    array
        .elements()
        .iter()
        .try_for_each(|value| write_item(value, element, context, out))
}

fn write_item(value: &Value, ty: &Type, context: &dyn Context, out: &mut Vec<u8>) -> Result<()> {
    out.extend((-1i32).to_be_bytes());
    if !value.is_null() {
        let start = out.len();
        value.write_binary(ty, context, out)?;
        crate::value::check_length(out.len() - start)?;
        let length = (out.len() - start) as u32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
    Ok(())
}

fn read(reader: &mut Reader, ty: &Type, context: &dyn Context) -> Result<Value> {
    Ok(match ty.oid() {
        oid::BOOL => (reader.array::<1>()? != [0]).into(),
        oid::INT2 => (reader.u16()? as i16).into(),
        oid::INT4 => reader.i32()?.into(),
        oid::INT8 | oid::XID8 | oid::MONEY => reader.i64()?.into(),
        oid::PG_LSN => (reader.i64()? ^ i64::MIN).into(),
        oid::TID => (i64::from(reader.u32()?) << 16 | i64::from(reader.u16()?)).into(),
        oid::OID | oid::XID | oid::CID => reader.u32()?.into(),
        oid::FLOAT4 => f32::from_be_bytes(reader.array()?).into(),
        oid::FLOAT8 => f64::from_be_bytes(reader.array()?).into(),
        oid::NUMERIC => Numeric::read_binary(reader)?.into(),
        oid::CHAR => cast::single_byte(reader.array::<1>()?[0]),
        oid::BYTEA => reader.rest().into(),
        oid::MACADDR | oid::MACADDR8 | oid::POINT => reader.take(ty.length() as usize)?.into(),
        oid::UUID => Value::Uuid(reader.array()?),
        oid::DATE => match reader.i32()? {
            days if is_finite_date(days) => Value::Date(checked_date(days.into())?),
            infinite => Value::Date(infinite),
        },
        oid::TIME => Value::Time(read_time(reader)?),
        oid::TIMETZ => match (read_time(reader)?, reader.i32()?) {
            (micros, west @ -57_599..=57_599) => TimeTz {
                micros,
                offset: -west,
            }
            .into(),
            _ => bail!(
                INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                "time zone displacement out of range"
            ),
        },
        oid::TIMESTAMP => Value::Timestamp(read_timestamp(reader)?),
        oid::TIMESTAMPTZ => Value::TimestampTz(read_timestamp(reader)?),
        oid::INTERVAL => Interval {
            micros: reader.i64()?,
            days: reader.i32()?,
            months: reader.i32()?,
        }
        .into(),
        oid::TSVECTOR => Vector::read_binary(reader)?.to_value()?,
        oid::TSQUERY => Query::read_binary(reader)?.to_value()?,
        oid::JSONB | oid::JSONPATH => match reader.array()? {
            [JSONB_VERSION] => Value::parse(validate_utf8(reader.rest())?, ty, context)?,
            [version] => bail!(INTERNAL_ERROR, "unsupported jsonb version number {version}"),
        },
        oid::HSTORE => read_hstore(reader)?,
        oid::INET | oid::CIDR => {
            let [_, prefix, _, length] = reader.array()?;
            let inet = Inet::from_octets(reader.take(length.into())?, prefix);
            let inet = inet.filter(|inet| ty.is(&Type::INET) || *inet == inet.network());
            inet.ok_or_else(|| {
                error!(
                    INVALID_BINARY_REPRESENTATION,
                    "invalid external \"{ty}\" value"
                )
            })?
            .into()
        }
        oid::BIT | oid::VARBIT => {
            let length = reader.u32()? as usize;
            crate::value::check_length(length)?;
            let bits: String = reader
                .take(length.div_ceil(8))?
                .iter()
                .map(|byte| format!("{byte:08b}"))
                .collect();
            bits[..length].into()
        }
        _ if ty.is_object_name() => reader.u32()?.into(),
        _ if let Some(subtype) = ty.subtype() => read_range(reader, ty, &subtype, context)?.into(),
        _ if ty.fields().is_some() => read_record(reader, ty, context)?,
        _ => match ty.element() {
            Some(element) => read_array(reader, &element, context)?.into(),
            None => Value::parse(validate_utf8(reader.rest())?, ty, context)?,
        },
    })
}

fn read_hstore(reader: &mut Reader) -> Result<Value> {
    let mut pairs = Vec::new();
    for _ in 0..reader.u32()? {
        let mut text = || {
            usize::try_from(reader.i32()?)
                .ok()
                .map(|length| validate_utf8(reader.take(length)?))
                .transpose()
        };
        let key = text()?.ok_or_else(|| {
            error!(
                NULL_VALUE_NOT_ALLOWED,
                "null value not allowed for hstore key"
            )
        })?;
        pairs.push((key, text()?));
    }
    Ok(crate::hstore::from_pairs(pairs.into_iter().rev()))
}

fn read_time(reader: &mut Reader) -> Result<i64> {
    Some(reader.i64()?)
        .filter(|micros| (0..=DAY).contains(micros))
        .ok_or_else(|| out_of_range("time"))
}

fn read_timestamp(reader: &mut Reader) -> Result<i64> {
    let micros = reader.i64()?;
    if is_finite(micros) {
        checked_timestamp(0, micros)
    } else {
        Ok(micros)
    }
}

fn read_type(reader: &mut Reader, expected: &Type) -> Result<()> {
    // Only the OIDs of built-in types mean the same in the database that the data came from.
    match Type::from_oid(reader.u32()?) {
        Some(found) if !found.is(expected) && expected.definition().is_none() => {
            bail!(
                DATATYPE_MISMATCH,
                "binary data has type {found} instead of expected {expected}"
            )
        }
        _ => Ok(()),
    }
}

fn read_item(reader: &mut Reader, ty: &Type, context: &dyn Context) -> Result<Value> {
    match reader.i32()? {
        -1 => cast::constrain(Value::Null, ty, false, context),
        length => Value::from_binary(reader.take(length as u32 as usize)?, ty, context),
    }
}

fn read_array(reader: &mut Reader, element: &Type, context: &dyn Context) -> Result<Array> {
    let (count, _has_nulls) = (reader.u32()?, reader.u32()?);
    read_type(reader, element)?;
    let dimension = |_| {
        Ok(Dimension {
            length: reader.u32()? as usize,
            lower: reader.i32()?,
        })
    };
    let dimensions = (0..count).map(dimension).collect::<Result<Vec<_>>>()?;
    let elements = crate::value::collect_bounded(
        (0..Array::size(&dimensions)?).map(|_| read_item(reader, element, context)),
    )?;
    Array::with_dimensions(&dimensions, elements)
}

fn read_record(reader: &mut Reader, ty: &Type, context: &dyn Context) -> Result<Value> {
    let (fields, count) = (ty.fields().unwrap_or_default(), reader.u32()?);
    if count as usize != fields.len() {
        bail!(
            DATATYPE_MISMATCH,
            "wrong number of columns: {count}, expected {}",
            fields.len()
        );
    }
    let values = fields.iter().map(|field| {
        read_type(reader, &field.ty).and_then(|()| read_item(reader, &field.ty, context))
    });
    Ok(Value::record(ty.clone(), values.collect::<Result<_>>()?))
}

fn write_range(
    range: &Range,
    subtype: &Type,
    context: &dyn Context,
    out: &mut Vec<u8>,
) -> Result<()> {
    let flags = |end: &End| {
        u8::from(end.is_inclusive()) * LOWER_INCLUDED
            + u8::from(end.value().is_null()) * LOWER_UNBOUNDED
    };
    out.push(
        range
            .0
            .as_ref()
            .map_or(EMPTY, |[lower, upper]| flags(lower) | flags(upper) << 1),
    );
    let mut values = range
        .0
        .iter()
        .flatten()
        .map(End::value)
        .filter(|value| !value.is_null());
    values.try_for_each(|value| write_item(value, subtype, context, out))
}

fn read_range(
    reader: &mut Reader,
    ty: &Type,
    subtype: &Type,
    context: &dyn Context,
) -> Result<Range> {
    let [flags] = reader.array()?;
    let mut bound = |flags: u8| {
        let value = if flags & LOWER_UNBOUNDED == 0 {
            read_item(reader, subtype, context)
        } else {
            Ok(Value::Null)
        };
        value.map(|value| (value, flags & LOWER_INCLUDED != 0))
    };
    if flags & EMPTY == 0 {
        Range::new([bound(flags)?, bound(flags >> 1)?], ty)
    } else {
        Ok(Range::default())
    }
}
