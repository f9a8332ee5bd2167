//! Type modifiers, packed into one integer exactly as PostgreSQL packs them, since drivers unpack them.
//!
//! ```text
//! varchar(n), char(n)   n + 4
//! numeric(p, s)         (p << 16 | s & 0x7ff) + 4
//! bit(n), time(p), ...  n or p
//! interval fields (p)   field mask << 16 | p, where p is 0xffff if absent
//! ```

use super::{BuiltinType, Type, oid};
use crate::{Result, bail};

const HEADER: i32 = 4;
const MAX_STRING_LENGTH: i32 = 10 * 1024 * 1024;
const ALL_FIELDS: i32 = 0x7fff;
const NO_PRECISION: i32 = 0xffff;

/// The fields of an interval from the largest down, with their bits in the field mask.
const INTERVAL_FIELDS: [(&str, i32); 6] = [
    ("year", 1 << 2),
    ("month", 1 << 1),
    ("day", 1 << 3),
    ("hour", 1 << 10),
    ("minute", 1 << 11),
    ("second", 1 << 12),
];

impl Type {
    /// Applies the numbers in brackets after a type's name. For `interval` they are the parser's: the field mask,
    /// then the precision.
    pub fn with_modifiers(self, modifiers: &[i32]) -> Result<Self> {
        let name = self
            .element()
            .filter(|_| self.is_array())
            .unwrap_or_else(|| self.clone());
        let typmod = match (name.oid, modifiers) {
            (_, []) => return Ok(self),
            (oid::VARCHAR, &[length]) => {
                checked_length("varchar", length, MAX_STRING_LENGTH)? + HEADER
            }
            (oid::BPCHAR, &[length]) => checked_length("char", length, MAX_STRING_LENGTH)? + HEADER,
            (oid::BIT | oid::VARBIT, &[length]) => {
                checked_length(&name.name(), length, MAX_STRING_LENGTH * 8)?
            }
            (oid::NUMERIC, &[precision]) => numeric(precision, 0)?,
            (oid::NUMERIC, &[precision, scale]) => numeric(precision, scale)?,
            (oid::TIME | oid::TIMETZ | oid::TIMESTAMP | oid::TIMESTAMPTZ, &[precision @ (0..)]) => {
                precision.min(6)
            }
            (oid::INTERVAL, &[ALL_FIELDS]) => -1,
            (oid::INTERVAL, &[fields @ 1..ALL_FIELDS]) => fields << 16 | NO_PRECISION,
            (oid::INTERVAL, &[fields @ 1..=ALL_FIELDS, precision @ (0..)]) => {
                fields << 16 | precision.min(6)
            }
            (
                oid::VARCHAR
                | oid::BPCHAR
                | oid::BIT
                | oid::VARBIT
                | oid::NUMERIC
                | oid::TIME..=oid::TIMETZ,
                _,
            ) => {
                bail!(INVALID_PARAMETER_VALUE, "invalid type modifier")
            }
            _ => bail!(
                SYNTAX_ERROR,
                "type modifier is not allowed for type \"{}\"",
                name.name()
            ),
        };
        Ok(self.with_typmod(typmod))
    }

    /// The declared length of a character or bit string.
    pub fn max_length(&self) -> Option<usize> {
        match self.oid {
            oid::VARCHAR | oid::BPCHAR if self.typmod >= HEADER => {
                Some((self.typmod - HEADER) as usize)
            }
            oid::BIT | oid::VARBIT => usize::try_from(self.typmod).ok(),
            _ => None,
        }
    }

    /// The declared precision and scale of a `numeric`.
    pub fn precision_and_scale(&self) -> Option<(i32, i32)> {
        (self.oid == oid::NUMERIC && self.typmod >= HEADER).then(|| {
            let packed = self.typmod - HEADER;
            (packed >> 16, ((packed & 0x7ff) ^ 1024) - 1024)
        })
    }

    /// The declared number of digits in a fraction of a second.
    pub fn time_precision(&self) -> Option<u32> {
        let timed = matches!(self.oid, oid::TIME..=oid::TIMETZ);
        (timed && self.typmod >= 0 && self.typmod & NO_PRECISION <= 6)
            .then_some((self.typmod & NO_PRECISION) as u32)
    }

    /// The largest and the smallest declared field of an `interval`, such as `("day", "second")`.
    pub fn interval_fields(&self) -> Option<(&'static str, &'static str)> {
        if self.oid != oid::INTERVAL || self.typmod < 0 || self.typmod >> 16 == ALL_FIELDS {
            return None;
        }
        let mut fields = INTERVAL_FIELDS
            .iter()
            .filter(|(_, bit)| self.typmod >> 16 & bit != 0)
            .map(|&(name, _)| name);
        let largest = fields.next()?;
        Some((largest, fields.next_back().unwrap_or(largest)))
    }
}

fn checked_length(name: &str, length: i32, limit: i32) -> Result<i32> {
    if length < 1 {
        bail!(
            INVALID_PARAMETER_VALUE,
            "length for type {name} must be at least 1"
        );
    }
    if length > limit {
        bail!(
            INVALID_PARAMETER_VALUE,
            "length for type {name} cannot exceed {limit}"
        );
    }
    Ok(length)
}

fn numeric(precision: i32, scale: i32) -> Result<i32> {
    if !(1..=1000).contains(&precision) {
        bail!(
            INVALID_PARAMETER_VALUE,
            "NUMERIC precision {precision} must be between 1 and 1000"
        );
    }
    if !(-1000..=1000).contains(&scale) {
        bail!(
            INVALID_PARAMETER_VALUE,
            "NUMERIC scale {scale} must be between -1000 and 1000"
        );
    }
    Ok((precision << 16 | scale & 0x7ff) + HEADER)
}

pub(super) fn format(builtin: &BuiltinType, typmod: i32) -> String {
    let ty = Type::builtin(builtin.oid).with_typmod(typmod);
    let name = builtin.sql_name;
    let precision = ty
        .time_precision()
        .map(|precision| format!("({precision})"))
        .unwrap_or_default();
    if let Some(length) = ty.max_length() {
        return format!("{name}({length})");
    }
    if let Some((precision, scale)) = ty.precision_and_scale() {
        return format!("{name}({precision},{scale})");
    }
    match (ty.oid, ty.interval_fields()) {
        (_, Some((largest, smallest))) if largest == smallest => {
            format!("{name} {largest}{precision}")
        }
        (_, Some((largest, smallest))) => format!("{name} {largest} to {smallest}{precision}"),
        // The SQL names alone would mean a length of one.
        (oid::BPCHAR, _) => "bpchar".to_owned(),
        (oid::BIT, _) => "\"bit\"".to_owned(),
        _ => match name.split_once(' ') {
            Some((first, rest)) => format!("{first}{precision} {rest}"),
            None => format!("{name}{precision}"),
        },
    }
}
