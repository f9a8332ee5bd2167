//! A quick way to read a column's usual cells, for scans.

use std::sync::Arc;

use super::{View, tag};
use crate::{EnumLabel, Numeric, Type, Value, oid};

/// What is worked out once about a column's type, so that its usual cells are read in a few instructions.
pub enum Shortcut {
    None,
    /// Integers of up to this magnitude.
    Integer(u64),
    Date,
    Timestamp,
    TimestampTz,
    /// With this tag if there must be one, and with a mantissa below this.
    Decimal(Option<u8>, u64),
    /// Of up to so many bytes.
    Text(usize),
    Bool,
    /// Copies, so that threads which read the same column do not contend for the labels' counts of references.
    Enum(Vec<Arc<EnumLabel>>),
}

impl Shortcut {
    pub fn new(ty: &Type) -> Self {
        match (ty.oid(), ty.precision_and_scale()) {
            (oid::INT2, _) => Self::Integer(i16::MAX as u64),
            (oid::INT4, _) => Self::Integer(i32::MAX as u64),
            (oid::INT8, _) => Self::Integer(u64::MAX),
            (oid::DATE, _) => Self::Date,
            (oid::TIMESTAMP, _) if ty.typmod() < 0 => Self::Timestamp,
            (oid::TIMESTAMPTZ, _) if ty.typmod() < 0 => Self::TimestampTz,
            (oid::NUMERIC, None) => Self::Decimal(None, u64::MAX),
            (oid::NUMERIC, Some((digits, scale @ 0..20))) => Self::Decimal(
                Some(tag::DECIMAL + scale as u8),
                10u64.saturating_pow(digits as u32),
            ),
            (oid::TEXT | oid::VARCHAR, _) if ty.collation().is_none() => {
                Self::Text(ty.max_length().unwrap_or(usize::MAX))
            }
            (oid::BOOL, _) => Self::Bool,
            _ => match ty.as_enum().filter(|ty| ty.labels.len() <= 32) {
                Some(ty) => Self::Enum(
                    ty.labels
                        .iter()
                        .map(|label| Arc::new(EnumLabel::clone(label)))
                        .collect(),
                ),
                None => Self::None,
            },
        }
    }

    /// Sets `value` to what [`decode`](super::decode) would give, or else says that it cannot.
    #[inline(always)]
    pub fn read(&self, bytes: &[u8], value: &mut Value) -> bool {
        /// Some thousands of years, which are surely within the range of timestamps.
        const MICROS_MAX: u64 = 1 << 57;
        const DAYS_MAX: u64 = 1 << 20;
        if matches!(self, Self::None) {
            return false;
        }
        match (self, View::of(bytes)) {
            (Self::Integer(most), View::Integer(tag::INT, number))
                if number.unsigned_abs() <= *most =>
            {
                value.set(Value::Int(number))
            }
            (Self::Date, View::Integer(tag::DATE, days)) if days.unsigned_abs() < DAYS_MAX => {
                value.set(Value::Date(days as i32))
            }
            (Self::Timestamp, View::Integer(tag::TIMESTAMP, micros))
                if micros.unsigned_abs() < MICROS_MAX =>
            {
                value.set(Value::Timestamp(micros))
            }
            (Self::TimestampTz, View::Integer(tag::TIMESTAMPTZ, micros))
                if micros.unsigned_abs() < MICROS_MAX =>
            {
                value.set(Value::TimestampTz(micros))
            }
            (Self::Decimal(wanted, limit), View::Integer(tag @ tag::DECIMAL..tag::END, number))
                if wanted.is_none_or(|wanted| wanted == tag) && number.unsigned_abs() < *limit =>
            {
                value.set(Value::Numeric(Numeric::new(
                    number,
                    (tag - tag::DECIMAL).into(),
                )))
            }
            (Self::Text(most), View::Bytes(tag::TEXT, text))
                if text.len() <= *most
                    && let Ok(text) = crate::validate_utf8(text) =>
            {
                *value = Value::text(text)
            }
            (Self::Bool, View::Tag(tag @ (tag::FALSE | tag::TRUE))) => {
                value.set(Value::Bool(tag == tag::TRUE))
            }
            (Self::Enum(labels), View::Integer(tag::ENUM, oid))
                if let Some(label) = labels.iter().find(|it| i64::from(it.oid) == oid) =>
            {
                if !matches!(value, Value::Enum(old) if Arc::ptr_eq(old, label)) {
                    *value = Value::Enum(Arc::clone(label));
                }
            }
            (_, View::Tag(tag::NULL)) => value.set(Value::Null),
            _ => return false,
        }
        true
    }
}
