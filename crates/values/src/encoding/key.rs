//! Index keys: bytes that sort as their values do.
//!
//! Equal values have equal keys, and no key is the start of another, so the keys of columns can be strung together.
//! Only the simplest can be read back. A descending key is the ascending one with every bit flipped.
//!
//! ```text
//! NULL      0x00 if nulls come first, or else 0xff; every other key starts between the two
//! integer   0x80 + the number of bytes, or 0x7f - it if negative | the bytes that are more than the sign
//! text      PRESENT | the bytes | 0x00, which text never holds
//! bytea     PRESENT | the bytes, with 0x00 as 0x00 0xff | 0x00 0x00
//! collated  ICU's sort key, as a bytea | the text, or an empty one if the collation is nondeterministic
//! numeric   a byte for the sign | exponent | 1 + each pair of digits | 0x00, all after the sign flipped if negative
//! array     PRESENT | the elements | 0x00 | the shape
//! ```

use std::cmp::Ordering;

use crate::datetime::DAY;
use crate::{Array, Json, Numeric, Type, Value, oid};

const PRESENT: u8 = 0x01;

/// The direction of one column of an index or a sort.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Order {
    pub descending: bool,
    pub nulls_first: bool,
}

impl Order {
    pub const ASCENDING: Self = Self {
        descending: false,
        nulls_first: false,
    };
    pub const DESCENDING: Self = Self {
        descending: true,
        nulls_first: true,
    };

    /// Compares two values as their keys compare.
    #[inline]
    pub fn compare(self, left: &Value, right: &Value) -> Ordering {
        let reversed = if left.is_null() || right.is_null() {
            self.nulls_first
        } else {
            self.descending
        };
        if reversed {
            right.cmp(left)
        } else {
            left.cmp(right)
        }
    }
}

/// Appends one column of a key.
pub fn encode(value: &Value, order: Order, out: &mut Vec<u8>) {
    if value.is_null() {
        return out.push(if order.nulls_first { 0x00 } else { 0xff });
    }
    let start = out.len();
    write(value, out);
    if order.descending {
        flip(&mut out[start..]);
    }
}

/// A type whose keys say all that there is to say about their values.
#[derive(Clone, Copy)]
pub enum Readable {
    Integer(fn(i64) -> Value),
    Text,
    Uuid,
}

impl Readable {
    pub fn of(ty: &Type) -> Option<Self> {
        Some(match ty.base().oid() {
            oid::INT2 | oid::INT4 | oid::INT8 => Self::Integer(Value::Int),
            oid::TIMESTAMP => Self::Integer(Value::Timestamp),
            oid::TIMESTAMPTZ => Self::Integer(Value::TimestampTz),
            oid::DATE => Self::Integer(|days| Value::Date(days as i32)),
            oid::BOOL => Self::Integer(|truth| Value::Bool(truth != 0)),
            oid::TEXT | oid::VARCHAR if ty.collation().is_none() => Self::Text,
            oid::UUID => Self::Uuid,
            _ => return None,
        })
    }

    /// Takes one column off the front of a key. `None` if that is damaged, or is text or a UUID that descends.
    #[inline]
    pub fn decode(self, key: &mut &[u8], order: Order) -> Option<Value> {
        let first = *key.split_off_first()?;
        let mask = if order.descending { u8::MAX } else { 0 };
        Some(match self {
            _ if first == 0 || first == u8::MAX => Value::Null,
            Self::Integer(value) => {
                let (sign, length) = if first ^ mask < 0x80 {
                    (-1, 0x7f - (first ^ mask))
                } else {
                    (0, (first ^ mask) - 0x80)
                };
                value(
                    key.split_off(..usize::from(length))?
                        .iter()
                        .fold(sign, |sum, byte| sum << 8 | i64::from(byte ^ mask)),
                )
            }
            _ if order.descending => return None,
            Self::Text => {
                let text = key.split_off(..=key.iter().position(|byte| *byte == 0)?)?;
                Value::text(str::from_utf8(&text[..text.len() - 1]).ok()?)
            }
            Self::Uuid => Value::Uuid(key.split_off(..16)?.try_into().ok()?),
        })
    }
}

fn flip(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}

fn write(value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::Null => out.push(0xff),
        Value::Large(large) => write(&large.load_late(), out),
        Value::Bool(value) => write_integer((*value).into(), out),
        Value::Int(number)
        | Value::Time(number)
        | Value::Timestamp(number)
        | Value::TimestampTz(number) => write_integer(*number, out),
        Value::Date(days) => write_integer((*days).into(), out),
        Value::Float4(number) => write_float((*number).into(), out),
        Value::Float8(number) => write_float(*number, out),
        Value::Numeric(number) => write_numeric(number, out),
        Value::Text(text) => write_text(text, out),
        Value::Padded(text) => write_text(text.trim_end_matches(' '), out),
        Value::Caseless(text) => write_text(&text.to_ascii_lowercase(), out),
        Value::Collated(collated) => {
            let (key, tiebreak) = collated.sort_key();
            write_bytes(key, out);
            write_text(tiebreak, out);
        }
        Value::Bytes(bytes) => write_bytes(bytes, out),
        Value::Uuid(bytes) => out.extend([PRESENT].iter().chain(bytes)),
        Value::TimeTz(time) => write_integers([time.utc_micros(), -i64::from(time.offset)], out),
        Value::Interval(interval) => {
            let (total, day) = (interval.total_micros(), i128::from(DAY));
            write_integers(
                [total.div_euclid(day) as i64, total.rem_euclid(day) as i64],
                out,
            );
        }
        Value::Jsonb(json) => {
            out.push(PRESENT + u8::from(!json.sorts_first()));
            write_json(json, out);
        }
        Value::Array(array) => write_array(array, out),
        Value::Record(record) => write_list(&record.values, out),
        Value::Range(range) => write_list(&range.sort_key(), out),
        Value::Enum(label) => {
            write_float(label.order.into(), out);
            write_integers(label.tiebreak(), out);
            out.push(0);
        }
        Value::Inet(inet) => {
            let (width, network, prefix, address) = inet.sort_key();
            let octets = |bits: u128| {
                bits.to_be_bytes()
                    .into_iter()
                    .skip(16 - usize::from(width / 8))
            };
            out.extend(
                [width]
                    .into_iter()
                    .chain(octets(network))
                    .chain([prefix])
                    .chain(octets(address)),
            );
        }
    }
}

#[inline]
fn write_integer(number: i64, out: &mut Vec<u8>) {
    let length = 8 - (if number < 0 { !number } else { number }).leading_zeros() as u8 / 8;
    out.push(if number < 0 {
        0x7f - length
    } else {
        0x80 + length
    });
    out.extend_from_slice(&number.to_be_bytes()[8 - usize::from(length)..]);
}

fn write_integers(numbers: impl IntoIterator<Item = i64>, out: &mut Vec<u8>) {
    numbers
        .into_iter()
        .for_each(|number| write_integer(number, out));
}

fn write_float(number: f64, out: &mut Vec<u8>) {
    // Adding zero turns -0 into 0.
    let bits = if number.is_nan() {
        i64::MAX
    } else {
        (number + 0.0).to_bits() as i64
    };
    write_integer(if bits < 0 { bits ^ i64::MAX } else { bits }, out);
}

fn write_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    out.push(PRESENT);
    for &byte in bytes {
        out.extend_from_slice(&[byte, 0xff][..1 + usize::from(byte == 0)]);
    }
    out.extend([0, 0]);
}

fn write_text(text: &str, out: &mut Vec<u8>) {
    out.push(PRESENT);
    out.extend_from_slice(text.as_bytes());
    out.push(0);
}

fn write_numeric(number: &Numeric, out: &mut Vec<u8>) {
    let distance =
        u8::from(!number.is_zero()) + u8::from(!number.is_finite()) + u8::from(number.is_nan());
    out.push(if number.is_negative() {
        0x80 - distance
    } else {
        0x80 + distance
    });
    if distance == 1 {
        let start = out.len();
        write_integer(number.exponent().into(), out);
        let pair = |digits: &[u8]| {
            1 + (digits[0] - b'0') * 10 + digits.get(1).map_or(0, |digit| digit - b'0')
        };
        out.extend(
            number
                .digits()
                .trim_end_matches('0')
                .as_bytes()
                .chunks(2)
                .map(pair)
                .chain([0]),
        );
        if number.is_negative() {
            flip(&mut out[start..]);
        }
    }
}

fn write_list(values: &[Value], out: &mut Vec<u8>) {
    out.push(PRESENT);
    values.iter().for_each(|value| write(value, out));
    out.push(0);
}

fn write_array(array: &Array, out: &mut Vec<u8>) {
    write_list(array.elements(), out);
    write_integer(array.dimensions().len() as i64, out);
    write_integers(
        array
            .dimensions()
            .iter()
            .map(|dimension| dimension.length as i64),
        out,
    );
    write_integers(
        array
            .dimensions()
            .iter()
            .map(|dimension| dimension.lower.into()),
        out,
    );
}

pub(crate) fn write_json(json: &Json, out: &mut Vec<u8>) {
    out.push(json.rank());
    match json {
        Json::Null => {}
        Json::Bool(value) => out.push((*value).into()),
        Json::Number(number) => write_numeric(number, out),
        Json::String(text) => write_text(text, out),
        Json::Array(elements) => {
            write_integer(elements.len() as i64, out);
            elements.iter().for_each(|element| write_json(element, out));
        }
        Json::Object(members) => {
            write_integer(members.len() as i64, out);
            for (key, value) in members {
                write_text(key, out);
                write_json(value, out);
            }
        }
    }
}
