//! Reading values from text.

use std::num::IntErrorKind;
use std::str::FromStr;

use super::{compound, invalid_syntax, is_space, trim};
use crate::datetime::{parse_date, parse_time, parse_timestamp};
use crate::text_search::{Query, Vector};
use crate::{
    Context, Definition, Error, Inet, Interval, IntervalStyle, Json, Result, Type, Value, bail,
    cast, error, json, oid,
};

/// The most bytes in a `name`.
const NAME_LENGTH: usize = 63;

impl Value {
    /// Reads the text form, and applies the type's modifier and domain checks as an assignment does.
    pub fn from_text(text: &str, ty: &Type, context: &dyn Context) -> Result<Value> {
        cast::constrain(Self::parse(text, ty.base(), context)?, ty, false, context)
    }

    /// Reads the text form of a type that is not a domain, without applying its modifier.
    pub(crate) fn parse(text: &str, ty: &Type, context: &dyn Context) -> Result<Value> {
        match ty.definition() {
            Some(Definition::Enum(definition)) => {
                let label = definition
                    .labels
                    .iter()
                    .find(|label| label.text == text)
                    .cloned();
                let unknown = || {
                    error!(
                        INVALID_TEXT_REPRESENTATION,
                        "invalid input value for enum {ty}: \"{text}\""
                    )
                };
                let label = label.ok_or_else(unknown)?;
                return context.check_label(&label, ty).map(|()| Value::Enum(label));
            }
            Some(Definition::Record(_)) => return compound::parse_record(text, ty, context),
            _ => {}
        }
        Ok(match ty.oid() {
            oid::TEXT | oid::VARCHAR | oid::UNKNOWN | oid::CSTRING => text.into(),
            oid::PG_NODE_TREE | oid::ACLITEM | oid::REFCURSOR => text.into(),
            oid::BOOL => parse_bool(text)
                .ok_or_else(|| invalid_syntax(ty, text))?
                .into(),
            oid::INT2 => parse_integer(text, ty, i16::MIN.into(), i16::MAX.into())?.into(),
            oid::INT4 => parse_integer(text, ty, i32::MIN.into(), i32::MAX.into())?.into(),
            oid::INT8 | oid::XID8 => parse_integer(text, ty, i64::MIN, i64::MAX)?.into(),
            oid::OID | oid::XID | oid::CID => {
                (parse_integer(text, ty, i32::MIN.into(), u32::MAX.into())? as u32).into()
            }
            oid::FLOAT4 => parse_float::<f32>(text, ty)?.into(),
            oid::FLOAT8 => parse_float::<f64>(text, ty)?.into(),
            oid::NUMERIC => Value::Numeric(text.parse()?),
            oid::BPCHAR => Value::Padded(text.into()),
            oid::CITEXT => Value::Caseless(text.into()),
            oid::HSTORE => crate::hstore::parse(text)?,
            oid::NAME => truncate_name(text).into(),
            oid::CHAR => match parse_bytea(text).as_deref() {
                Ok([escaped]) if text.len() == 4 && !text.starts_with("\\x") => {
                    cast::single_byte(*escaped)
                }
                _ => cast::single_byte(text.bytes().next().unwrap_or(0)),
            },
            oid::VOID => "".into(),
            oid::BYTEA => parse_bytea(text)?.into(),
            oid::UUID => Value::Uuid(parse_uuid(text).ok_or_else(|| invalid_syntax(ty, text))?),
            oid::DATE => Value::Date(parse_date(text, context)?),
            oid::TIME => Value::Time(parse_time(text, false, context)?.micros),
            oid::TIMETZ => parse_time(text, true, context)?.into(),
            oid::TIMESTAMP => Value::Timestamp(parse_timestamp(text, false, context)?),
            oid::TIMESTAMPTZ => Value::TimestampTz(parse_timestamp(text, true, context)?),
            oid::INTERVAL => {
                let standard = context.settings().interval_style == IntervalStyle::SqlStandard;
                Interval::parse(text, ty.interval_fields(), standard)?.into()
            }
            oid::JSON => json::validate(text).map(|()| text.into())?,
            oid::JSONPATH => text.parse::<json::Path>()?.to_string().into(),
            oid::TSVECTOR => Vector::parse(text)?.to_value()?,
            oid::TSQUERY => Query::parse(text)?.to_value()?,
            oid::JSONB => Json::parse(text, context)?.into(),
            oid::INET | oid::CIDR => Inet::parse(text, ty.is(&Type::CIDR))?.into(),
            oid::XML => crate::xml::validate(text, context).map(|()| text.into())?,
            oid::POINT => crate::point::parse(text)?,
            oid::MONEY => crate::money::parse(text)?.into(),
            oid::MACADDR | oid::MACADDR8 => parse_mac_address(text, ty)
                .ok_or_else(|| invalid_syntax(ty, text))?
                .into(),
            oid::BIT | oid::VARBIT => parse_bits(text)?.into(),
            oid::TID => parse_tuple_id(text)
                .ok_or_else(|| invalid_syntax(ty, text))?
                .into(),
            oid::PG_LSN => parse_log_position(text)
                .ok_or_else(|| invalid_syntax(ty, text))?
                .into(),
            oid::INT2VECTOR | oid::OIDVECTOR => {
                let element = ty.element().expect("a vector has elements");
                let elements = text
                    .split_ascii_whitespace()
                    .map(|word| Self::parse(word, &element, context));
                Value::vector(elements.collect::<Result<Vec<_>>>()?)
            }
            oid::RECORD => bail!(
                FEATURE_NOT_SUPPORTED,
                "input of anonymous composite types is not implemented"
            ),
            _ if ty.subtype().is_some() => compound::parse_range(text, ty, context)?.into(),
            _ if ty.is_object_name() => match text.parse::<u32>() {
                Ok(number) => number.into(),
                Err(_) if text == "-" => Value::Int(0),
                Err(_) => context.object_oid(ty, text)?.into(),
            },
            _ => match ty.element() {
                Some(element) => compound::parse_array(text, &element, context)?.into(),
                None => bail!(FEATURE_NOT_SUPPORTED, "cannot accept a value of type {ty}"),
            },
        })
    }
}

pub(crate) fn truncate_name(text: &str) -> &str {
    &text[..text.floor_char_boundary(NAME_LENGTH)]
}

fn parse_bool(text: &str) -> Option<bool> {
    let word = trim(text);
    let starts = |full: &str| {
        full.get(..word.len())
            .is_some_and(|start| start.eq_ignore_ascii_case(word))
    };
    match (
        ["true", "yes", "on", "1"].into_iter().any(starts),
        ["false", "no", "off", "0"].into_iter().any(starts),
    ) {
        (true, false) => Some(true),
        (false, true) => Some(false),
        _ => None,
    }
}

fn parse_integer(text: &str, ty: &Type, least: i64, greatest: i64) -> Result<i64> {
    match trim(text).parse::<i64>().map_err(|error| *error.kind()) {
        Ok(number) if (least..=greatest).contains(&number) => Ok(number),
        Ok(_) | Err(IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => {
            bail!(
                NUMERIC_VALUE_OUT_OF_RANGE,
                "value \"{text}\" is out of range for type {ty}"
            )
        }
        Err(_) => Err(invalid_syntax(ty, text)),
    }
}

pub(crate) fn parse_float<F: FromStr + Into<f64> + Copy>(text: &str, ty: &Type) -> Result<F> {
    // NaN has no sign.
    let number = trim(text)
        .strip_prefix('-')
        .filter(|rest| rest.eq_ignore_ascii_case("nan"))
        .unwrap_or(trim(text));
    let number: F = number.parse().map_err(|_| invalid_syntax(ty, text))?;
    let has_digits = || {
        text.bytes()
            .take_while(|byte| !b"eE".contains(byte))
            .any(|byte| matches!(byte, b'1'..=b'9'))
    };
    if (number.into() == 0.0 || number.into().is_infinite()) && has_digits() {
        bail!(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "\"{text}\" is out of range for type {ty}"
        );
    }
    Ok(number)
}

/// Reads pairs of hexadecimal digits, with any white space between the pairs.
pub(crate) fn parse_hex(text: &str) -> Result<Vec<u8>> {
    let digit = |character: char| {
        let invalid = || {
            error!(
                INVALID_PARAMETER_VALUE,
                "invalid hexadecimal digit: \"{character}\""
            )
        };
        character
            .to_digit(16)
            .map(|digit| digit as u8)
            .ok_or_else(invalid)
    };
    let (mut bytes, mut characters) = (Vec::with_capacity(text.len() / 2), text.chars());
    while let Some(first) = characters.find(|&character| !is_space(character)) {
        let odd = || {
            error!(
                INVALID_PARAMETER_VALUE,
                "invalid hexadecimal data: odd number of digits"
            )
        };
        bytes.push(digit(first)? << 4 | digit(characters.next().ok_or_else(odd)?)?);
    }
    Ok(bytes)
}

pub(crate) fn parse_bytea(text: &str) -> Result<Vec<u8>> {
    if let Some(hex) = text.strip_prefix("\\x") {
        return parse_hex(hex);
    }
    let (mut bytes, mut rest) = (Vec::with_capacity(text.len()), text.as_bytes());
    loop {
        let (byte, length) = match *rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', ..] => {
                ((a & 7) << 6 | (b & 7) << 3 | c & 7, 4)
            }
            [b'\\', ..] => bail!(
                INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type bytea"
            ),
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

/// Reads 32 digits, perhaps in braces, with a hyphen allowed after any group of four.
fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let mut rest = text
        .strip_prefix('{')
        .and_then(|rest| rest.strip_suffix('}'))
        .unwrap_or(text);
    let mut number = 0u128;
    for group in 0..8 {
        rest = rest.strip_prefix('-').filter(|_| group > 0).unwrap_or(rest);
        let digits;
        (digits, rest) = rest.split_at_checked(4)?;
        number = digits.chars().try_fold(number, |number, digit| {
            Some(number << 4 | u128::from(digit.to_digit(16)?))
        })?;
    }
    rest.is_empty().then_some(number.to_be_bytes())
}

fn parse_mac_address(text: &str, ty: &Type) -> Option<Vec<u8>> {
    let bytes = parse_hex(&text.replace([':', '-', '.'], " ")).ok()?;
    match (bytes.len(), ty.oid()) {
        (6, oid::MACADDR) | (8, oid::MACADDR8) => Some(bytes),
        (6, _) => crate::network::resize_mac_address(&bytes).ok(),
        _ => None,
    }
}

/// Reads binary digits, or hexadecimal ones after an `x`.
fn parse_bits(text: &str) -> Result<String> {
    let (digits, radix, width, name) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 16, 4, "hexadecimal"),
        None => (
            text.strip_prefix(['b', 'B']).unwrap_or(text),
            2,
            1,
            "binary",
        ),
    };
    let invalid = |digit| -> Error {
        error!(
            INVALID_TEXT_REPRESENTATION,
            "\"{digit}\" is not a valid {name} digit"
        )
    };
    crate::value::check_length(digits.len() * width)?;
    let bits = |digit: char| {
        digit
            .to_digit(radix)
            .map(|value| format!("{value:0width$b}"))
            .ok_or_else(|| invalid(digit))
    };
    digits.chars().map(bits).collect()
}

/// Reads `(block,offset)`.
fn parse_tuple_id(text: &str) -> Option<i64> {
    let (block, offset) = trim(text)
        .strip_prefix('(')?
        .strip_suffix(')')?
        .split_once(',')?;
    Some(
        i64::from(trim(block).parse::<u32>().ok()?) << 16
            | i64::from(trim(offset).parse::<u16>().ok()?),
    )
}

/// Reads `16/B374D848`. The top bit is flipped, so that signed order is the order of positions.
fn parse_log_position(text: &str) -> Option<i64> {
    let half = |digits| u32::from_str_radix(digits, 16).ok().map(i64::from);
    let (high, low) = text.split_once('/')?;
    Some((half(high)? << 32 | half(low)?) ^ i64::MIN)
}
