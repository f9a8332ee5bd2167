//! Converting a value to another type, and then making it fit that type's modifier and domain.

use super::{Coercion, cannot_cast};
use crate::datetime::{
    DAY, date_to_timestamp, is_finite, offset_at, round_micros, split, timestamp_to_date, to_local,
    to_utc,
};
use crate::forms::{parse_float, truncate_name};
use crate::{
    Category, Context, DomainType, Error, Interval, Json, Numeric, Result, TimeTz, Type, Value,
    bail, error, oid,
};

/// Converts between types for which there is a cast. An `explicit` one may cut a string short.
pub(crate) fn convert(
    value: Value,
    from: &Type,
    to: &Type,
    explicit: bool,
    context: &dyn Context,
) -> Result<Value> {
    constrain(
        change(value, from.base(), to.base(), explicit, context)?,
        to,
        explicit,
        context,
    )
}

fn change(
    value: Value,
    from: &Type,
    to: &Type,
    explicit: bool,
    context: &dyn Context,
) -> Result<Value> {
    use Value::*;
    let zone = || &context.settings().time_zone;
    Ok(match (&value, to.oid()) {
        (Large(large), _) => change(large.load(context)?, from, to, explicit, context)?,
        (Null, _) => Null,
        (Record(record), _) if to.is_record() => change_record(record, to, explicit, context)?,
        // `constrain` gives the result its own collation.
        (Collated(_), _) => change(value.with_collation(None)?, from, to, explicit, context)?,
        (Array(_), _) if from.is(to) && from.collation().is_some() => value.with_collation(None)?,
        _ if from.is(to) => value,
        (Text(text), _) if from.is_unknown() => Value::parse(text, to, context)?,
        (_, oid::TEXT | oid::VARCHAR | oid::BPCHAR | oid::NAME | oid::CITEXT) => {
            to_string(value, from, to, context)
        }

        (Int(_) | Numeric(_), oid::MONEY) => {
            Value::parse(&value.to_text(from, context), to, context)?
        }
        (Int(cents), _) if from.is(&Type::MONEY) => Numeric(format!("{cents}e-2").parse()?),
        (Bytes(bytes), oid::MACADDR | oid::MACADDR8) => {
            crate::network::resize_mac_address(bytes)?.into()
        }
        (Int(number), oid::INT2 | oid::INT4 | oid::INT8) => match (from.is_integer(), to.oid()) {
            (false, oid::INT4) => (*number as i32).into(),
            _ => fit_integer(Some(*number), to)?,
        },
        (Int(number), oid::NUMERIC) => Numeric((*number).into()),
        (Int(number), oid::FLOAT4) => Float4(*number as f32),
        (Int(number), oid::FLOAT8) => Float8(*number as f64),
        (Int(number), oid::BOOL) => Bool(*number != 0),
        (Int(number), oid::CHAR) => {
            single_byte(i8::try_from(*number).map_err(|_| integer_out_of_range(to))? as u8)
        }
        (Int(number), oid::BIT) => {
            let bit = |place: usize| {
                if number >> place.min(63) & 1 == 1 {
                    '1'
                } else {
                    '0'
                }
            };
            (0..to.max_length().unwrap_or(1))
                .rev()
                .map(bit)
                .collect::<String>()
                .into()
        }
        (Int(number), _) if from.is(&Type::INT8) && u32::try_from(*number).is_err() => {
            bail!(NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range")
        }
        (Int(number), _) => (*number as u32).into(),
        (Bool(value), _) => Int((*value).into()),
        (Float4(number), _) => change_float((*number).into(), f32::DIGITS, to)?,
        (Float8(number), _) => change_float(*number, f64::DIGITS, to)?,
        (Numeric(number), _) => change_numeric(number, to)?,

        (Date(date), oid::TIMESTAMP) => Timestamp(date_to_timestamp(*date)?),
        (Date(date), _) => TimestampTz(to_utc(date_to_timestamp(*date)?, zone())?),
        (Timestamp(local), oid::TIMESTAMPTZ) => TimestampTz(to_utc(*local, zone())?),
        (Timestamp(local), oid::DATE) => Date(timestamp_to_date(*local)),
        (Timestamp(micros) | TimestampTz(micros), oid::TIME | oid::TIMETZ)
            if !is_finite(*micros) =>
        {
            Null
        }
        (Timestamp(local), _) => Time(split(*local).1),
        (TimestampTz(utc), oid::TIMETZ) => self::TimeTz {
            micros: split(to_local(*utc, zone())).1,
            offset: offset_at(*utc, zone()),
        }
        .into(),
        (TimestampTz(utc), _) => change(
            Timestamp(to_local(*utc, zone())),
            &Type::TIMESTAMP,
            to,
            explicit,
            context,
        )?,
        (Time(micros), oid::INTERVAL) => self::Interval::from_micros(*micros).into(),
        (Time(micros), _) => self::TimeTz {
            micros: *micros,
            offset: offset_at(context.transaction_time(), zone()),
        }
        .into(),
        (TimeTz(time), _) => Time(time.micros),
        (Interval(interval), _) => Time(interval.micros.rem_euclid(DAY)),

        (Inet(inet), oid::CIDR) => inet.network().into(),
        (Inet(_), _) => value,
        (Jsonb(_), oid::JSONB) => value,
        (Jsonb(json), _) => change_jsonb(json, to)?,
        (Array(array), _) => {
            let (from, to) = from
                .element()
                .zip(to.element())
                .ok_or_else(|| cannot_cast(from, to))?;
            array
                .map(|element| change(element.clone(), from.base(), to.base(), explicit, context))?
                .into()
        }
        (Text(text), oid::INT4) if from.is(&Type::CHAR) => Int((byte_of(text) as i8).into()),
        (Text(bits), oid::INT4 | oid::INT8) if from.category() == Category::BitString => {
            bits_to_integer(bits, to)?
        }
        (Text(text), _) => Value::parse(text, to, context)?,
        (Padded(text) | Caseless(text), _) => Value::parse(text, to, context)?,
        (Bytes(_) | Uuid(_) | Enum(_) | Record(_) | Range(_), _) => {
            return Err(cannot_cast(from, to));
        }
    })
}

fn to_string(value: Value, from: &Type, to: &Type, context: &dyn Context) -> Value {
    let text: crate::Text = match value {
        Value::Text(text) if !from.is(&Type::CHAR) => text,
        Value::Padded(text) => text.trim_end_matches(' ').into(),
        Value::Bool(value) if !to.is(&Type::NAME) => value.to_string().into(),
        Value::Inet(inet) if !to.is(&Type::NAME) => inet.to_text(true).into(),
        other => other.to_text(from, context).into(),
    };
    match to.oid() {
        oid::BPCHAR => Value::Padded(text.into()),
        oid::CITEXT => Value::Caseless(text.into()),
        oid::NAME => truncate_name(&text).into(),
        _ => Value::Text(text),
    }
}

fn change_record(
    record: &crate::Record,
    to: &Type,
    explicit: bool,
    context: &dyn Context,
) -> Result<Value> {
    let Some(fields) = to.fields() else {
        return Ok(Value::record(record.ty.clone(), record.values.clone()));
    };
    if fields.len() != record.values.len() {
        let amount = if fields.len() > record.values.len() {
            "few"
        } else {
            "many"
        };
        return Err(
            cannot_cast(&record.ty, to).with_detail(format!("Input has too {amount} columns."))
        );
    }
    let coercion = if explicit {
        Coercion::Explicit
    } else {
        Coercion::Assignment
    };
    let sources = record.values.iter().zip(record.fields());
    let values = sources
        .zip(fields)
        .map(|((value, from), to)| value.clone().cast(&from.ty, &to.ty, coercion, context));
    Ok(Value::record(to.clone(), values.collect::<Result<_>>()?))
}

/// `digits` is how many the float's own type can be trusted with.
fn change_float(number: f64, digits: u32, to: &Type) -> Result<Value> {
    match to.oid() {
        oid::NUMERIC => Numeric::from_float(number, digits as usize).map(Value::Numeric),
        oid::FLOAT4 | oid::FLOAT8 => fit_float(number, !number.is_finite(), number == 0.0, to),
        _ => {
            let rounded = number.round_ties_even();
            fit_integer(
                (i64::MIN as f64..-(i64::MIN as f64))
                    .contains(&rounded)
                    .then_some(rounded as i64),
                to,
            )
        }
    }
}

fn change_numeric(number: &Numeric, to: &Type) -> Result<Value> {
    match to.oid() {
        oid::NUMERIC => Ok(number.clone().into()),
        oid::FLOAT8 if number.as_small().is_some_and(|(_, scale)| scale < 300) => {
            Ok(number.to_f64().into())
        }
        oid::FLOAT8 => parse_float::<f64>(&number.to_string(), to).map(Value::from),
        oid::FLOAT4 => parse_float::<f32>(&number.to_string(), to).map(Value::from),
        _ if number.is_nan() => bail!(FEATURE_NOT_SUPPORTED, "cannot convert NaN to {to}"),
        _ if !number.is_finite() => bail!(FEATURE_NOT_SUPPORTED, "cannot convert infinity to {to}"),
        _ => fit_integer(number.to_i64(), to),
    }
}

fn change_jsonb(json: &Json, to: &Type) -> Result<Value> {
    match (json, to.oid()) {
        (_, oid::JSON) => Ok(json.to_string().into()),
        (Json::Bool(value), oid::BOOL) => Ok((*value).into()),
        (Json::Number(number), _) if !to.is(&Type::BOOL) => change_numeric(number, to),
        _ => {
            let kind = crate::json::Node::Tree(json)
                .kind()
                .replace("number", "numeric");
            bail!(
                INVALID_PARAMETER_VALUE,
                "cannot cast jsonb {kind} to type {to}"
            )
        }
    }
}

fn bits_to_integer(bits: &str, to: &Type) -> Result<Value> {
    if bits.len() > to.length() as usize * 8 {
        return Err(integer_out_of_range(to));
    }
    let number = bits
        .bytes()
        .fold(0i64, |number, bit| number << 1 | i64::from(bit & 1));
    Ok(if to.is(&Type::INT4) {
        (number as i32).into()
    } else {
        number.into()
    })
}

/// A `"char"`. Bytes above 127 are kept as the characters with those numbers, which sort in the same order.
pub(crate) fn single_byte(byte: u8) -> Value {
    if byte == 0 {
        "".into()
    } else {
        char::from(byte).into()
    }
}

pub(crate) fn byte_of(text: &str) -> u8 {
    text.chars().next().map_or(0, |character| character as u8)
}

fn integer_out_of_range(ty: &Type) -> Error {
    error!(NUMERIC_VALUE_OUT_OF_RANGE, "{ty} out of range")
}

/// A value of an integer type, where `None` is a result that overflowed even 64 bits.
#[inline]
pub(crate) fn fit_integer(number: Option<i64>, ty: &Type) -> Result<Value> {
    match (number, ty.oid()) {
        (Some(number @ -0x8000..=0x7fff), _)
        | (Some(number @ -0x8000_0000..=0x7fff_ffff), oid::INT4) => Ok(Value::Int(number)),
        (Some(number), oid::INT8) => Ok(Value::Int(number)),
        _ => Err(integer_out_of_range(ty)),
    }
}

/// A value of a float type. An infinity or a zero that the operands do not account for is an error.
#[inline]
pub(crate) fn fit_float(
    number: f64,
    may_be_infinite: bool,
    may_be_zero: bool,
    ty: &Type,
) -> Result<Value> {
    let single = ty.is(&Type::FLOAT4);
    let rounded = if single {
        f64::from(number as f32)
    } else {
        number
    };
    if rounded.is_infinite() && !may_be_infinite {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    if rounded == 0.0 && !may_be_zero {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
    }
    Ok(if single {
        Value::Float4(number as f32)
    } else {
        Value::Float8(number)
    })
}

/// Applies a type's modifier, and the checks of any domains, to a value of its base type.
pub(crate) fn constrain(
    value: Value,
    ty: &Type,
    explicit: bool,
    context: &dyn Context,
) -> Result<Value> {
    if ty.typmod() < 0 && ty.definition.is_none() {
        return Ok(value);
    }
    if let Some(domain) = ty.as_domain() {
        return check_domain(
            constrain(value, &domain.base, explicit, context)?,
            ty,
            domain,
            context,
        );
    }
    if let Some(collation) = ty.collation().filter(|_| !ty.is_array()) {
        let plain = constrain(
            value.with_collation(None)?,
            &ty.with_collation(None),
            explicit,
            context,
        )?;
        return plain.with_collation(Some(collation));
    }
    let round = |micros| round_micros(micros, ty.time_precision().unwrap_or(6));
    Ok(match (&value, ty.max_length(), ty.precision_and_scale()) {
        (Value::Text(bits), Some(length), _) if !ty.is(&Type::VARCHAR) => {
            fit_bits(bits, length, ty, explicit)?
        }
        (Value::Text(text), Some(length), _) if text.len() > length => {
            fit_string(text, length, ty, explicit)?.into()
        }
        (Value::Padded(text), Some(length), _) if text.chars().count() != length => {
            let text = fit_string(text, length, ty, explicit)?;
            Value::Padded((text.to_owned() + &" ".repeat(length - text.chars().count())).into())
        }
        (Value::Numeric(number), _, Some((precision, scale))) => {
            number.constrain(precision, scale)?.into()
        }
        (Value::Time(micros), ..) => Value::Time(round(*micros)),
        (Value::TimeTz(time), ..) => TimeTz {
            micros: round(time.micros),
            ..*time
        }
        .into(),
        (Value::Timestamp(micros), ..) => Value::Timestamp(round(*micros)),
        (Value::TimestampTz(micros), ..) => Value::TimestampTz(round(*micros)),
        (Value::Interval(interval), ..) => interval.constrain(ty).into(),
        (Value::Array(array), ..) => match ty.element() {
            Some(element) => array
                .map(|value| constrain(value.clone(), &element, explicit, context))?
                .into(),
            None => value,
        },
        _ => value,
    })
}

fn check_domain(
    value: Value,
    ty: &Type,
    domain: &DomainType,
    context: &dyn Context,
) -> Result<Value> {
    let name = |error: Error| {
        error
            .with_schema(&domain.name.schema)
            .with_data_type(&domain.name.name)
    };
    if domain.not_null && value.is_null() {
        return Err(name(error!(
            NOT_NULL_VIOLATION,
            "domain {ty} does not allow null values"
        )));
    }
    for (constraint, check) in &domain.checks {
        if check.eval(std::slice::from_ref(&value), context)?.as_bool() == Some(false) {
            let error = error!(
                CHECK_VIOLATION,
                "value for domain {ty} violates check constraint \"{constraint}\""
            );
            return Err(name(error).with_constraint(constraint));
        }
    }
    Ok(value)
}

/// Only an explicit cast may cut off anything but spaces.
fn fit_string<'a>(text: &'a str, length: usize, ty: &Type, explicit: bool) -> Result<&'a str> {
    let (kept, excess) = text.split_at(
        text.char_indices()
            .nth(length)
            .map_or(text.len(), |(at, _)| at),
    );
    if !explicit && excess.bytes().any(|byte| byte != b' ') {
        bail!(
            STRING_DATA_RIGHT_TRUNCATION,
            "value too long for type {}",
            ty.full_name()
        );
    }
    Ok(kept)
}

fn fit_bits(bits: &str, length: usize, ty: &Type, explicit: bool) -> Result<Value> {
    let (fixed, name) = (ty.is(&Type::BIT), ty.full_name());
    if !explicit && fixed && bits.len() != length {
        bail!(
            STRING_DATA_LENGTH_MISMATCH,
            "bit string length {} does not match type {name}",
            bits.len()
        );
    }
    if !explicit && bits.len() > length {
        bail!(
            STRING_DATA_RIGHT_TRUNCATION,
            "bit string too long for type {name}"
        );
    }
    let padding = std::iter::repeat_n('0', if fixed { length } else { 0 });
    Ok(bits
        .chars()
        .chain(padding)
        .take(length)
        .collect::<String>()
        .into())
}
