//! Writing values as text.

use std::fmt::Display;
use std::io::Write;

use super::{compound, float};
use crate::datetime::{write_date, write_offset, write_time, write_timestamp};
use crate::{Context, Type, Value, oid};

fn put(out: &mut Vec<u8>, text: impl Display) {
    write!(out, "{text}").expect("writing to memory cannot fail");
}

impl Value {
    /// Appends the text form, which is UTF-8. NULL appends nothing.
    pub fn write_text(&self, ty: &Type, context: &dyn Context, out: &mut Vec<u8>) {
        let ty = ty.base();
        match self {
            Self::Null => {}
            Self::Large(large) => large.load_late().write_text(ty, context, out),
            Self::Bool(value) => out.push(if *value { b't' } else { b'f' }),
            Self::Int(cents) if ty.is(&Type::MONEY) => put(out, crate::money::format(*cents)),
            Self::Int(number) => write_integer(*number, ty, context, out),
            Self::Float4(number) => {
                float::write(*number, context.settings().extra_float_digits, out)
            }
            Self::Float8(number) => {
                float::write(*number, context.settings().extra_float_digits, out)
            }
            Self::Numeric(number) => put(out, number),
            Self::Text(text) if ty.is(&Type::CHAR) && !text.is_ascii() => {
                put(out, format_args!("\\{:03o}", crate::cast::byte_of(text)))
            }
            Self::Text(text) if ty.is(&Type::XML) => put(out, crate::xml::shown(text)),
            Self::Text(text) => out.extend_from_slice(text.as_bytes()),
            Self::Collated(collated) => out.extend_from_slice(collated.text.as_bytes()),
            Self::Padded(text) | Self::Caseless(text) => out.extend_from_slice(text.as_bytes()),
            Self::Bytes(bytes) if ty.is(&Type::POINT) => {
                for (before, number) in [b'(', b',']
                    .into_iter()
                    .zip(crate::point::coordinates(bytes))
                {
                    out.push(before);
                    float::write(number, context.settings().extra_float_digits, out);
                }
                out.push(b')');
            }
            Self::Bytes(bytes) if ty.is(&Type::MACADDR) || ty.is(&Type::MACADDR8) => put(
                out,
                bytes
                    .iter()
                    .map(|byte| format!("{byte:02x}"))
                    .collect::<Vec<_>>()
                    .join(":"),
            ),
            Self::Bytes(bytes) if context.settings().escape_bytea => {
                write_escaped_bytes(bytes, b' '..=b'~', out)
            }
            Self::Bytes(bytes) => {
                out.extend_from_slice(b"\\x");
                write_hex(bytes, out);
            }
            Self::Uuid(bytes) => put(out, uuid::Uuid::from_bytes(*bytes)),
            Self::Date(date) => write_date(*date, context.settings().into(), out),
            Self::Time(micros) => write_time(*micros, out),
            Self::TimeTz(time) => {
                write_time(time.micros, out);
                write_offset(time.offset, false, out);
            }
            Self::Timestamp(micros) => {
                write_timestamp(*micros, None, context.settings().into(), out)
            }
            Self::TimestampTz(micros) => write_timestamp(
                *micros,
                Some(&context.settings().time_zone),
                context.settings().into(),
                out,
            ),
            Self::Interval(interval) => interval.write(context.settings().interval_style, out),
            Self::Jsonb(store) if ty.is(&Type::HSTORE) => crate::hstore::write(store, out),
            Self::Jsonb(json) => put(out, json),
            Self::Array(array) => compound::write_array(array, ty, context, out),
            Self::Record(record) => compound::write_record(record, context, out),
            Self::Range(range) => compound::write_range(range, ty, context, out),
            Self::Enum(label) => out.extend_from_slice(label.text.as_bytes()),
            Self::Inet(inet) => put(out, inet.to_text(ty.is(&Type::CIDR))),
        }
    }

    /// The text form. That of NULL is empty.
    pub fn to_text(&self, ty: &Type, context: &dyn Context) -> String {
        let mut out = Vec::new();
        self.write_text(ty, context, &mut out);
        String::from_utf8(out).expect("text forms are UTF-8")
    }
}

fn write_integer(number: i64, ty: &Type, context: &dyn Context, out: &mut Vec<u8>) {
    match ty.oid() {
        oid::TID => put(out, format_args!("({},{})", number >> 16, number as u16)),
        oid::PG_LSN => put(
            out,
            format_args!(
                "{:X}/{:X}",
                ((number ^ i64::MIN) >> 32) as u32,
                number as u32
            ),
        ),
        _ if ty.is_object_name() && number == 0 => out.push(b'-'),
        _ if ty.is_object_name() => put(
            out,
            context
                .object_name(ty, number as u32)
                .unwrap_or_else(|| number.to_string()),
        ),
        _ => out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes()),
    }
}

pub(crate) fn write_hex(bytes: &[u8], out: &mut Vec<u8>) {
    out.extend(
        bytes
            .iter()
            .flat_map(|byte| [byte >> 4, byte & 15])
            .map(|digit| b"0123456789abcdef"[usize::from(digit)]),
    );
}

/// Writes the `plain` bytes as they are, and the rest in octal.
pub(crate) fn write_escaped_bytes(
    bytes: &[u8],
    plain: std::ops::RangeInclusive<u8>,
    out: &mut Vec<u8>,
) {
    for &byte in bytes {
        match byte {
            b'\\' => out.extend_from_slice(b"\\\\"),
            _ if plain.contains(&byte) => out.push(byte),
            _ => put(out, format_args!("\\{byte:03o}")),
        }
    }
}
