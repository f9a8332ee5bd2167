//! The order, equality and hash of values. The three agree with each other and with index keys.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use crate::{Record, Result, Type, Value, bail};

/// Orders floats as PostgreSQL does: the zeros are equal, and NaN is above everything else.
fn compare_floats(left: f64, right: f64) -> Ordering {
    left.partial_cmp(&right)
        .unwrap_or_else(|| left.is_nan().cmp(&right.is_nan()))
}

fn compare_anonymous_rows(left: &Record, right: &Record) -> Result<Ordering> {
    for (index, (own, other)) in left.values.iter().zip(&right.values).enumerate() {
        if !own.is_of_kind(other) {
            bail!(
                DATATYPE_MISMATCH,
                "cannot compare dissimilar column types at record column {}",
                index + 1
            );
        }
        let ordering = own.try_cmp(other)?;
        if ordering.is_ne() {
            return Ok(ordering);
        }
    }
    if left.values.len() != right.values.len() {
        bail!(
            DATATYPE_MISMATCH,
            "cannot compare record types with different numbers of columns"
        );
    }
    Ok(Ordering::Equal)
}

impl Value {
    /// Whether the two cannot be told apart. Unlike `==`, this separates `1.0` from `1.00` and `0` from `-0`.
    pub fn is_identical(&self, other: &Value) -> bool {
        let all = |left: &[Value], right: &[Value]| {
            left.len() == right.len()
                && left
                    .iter()
                    .zip(right)
                    .all(|(left, right)| left.is_identical(right))
        };
        match (self, other) {
            (Self::Float4(left), Self::Float4(right)) => left.to_bits() == right.to_bits(),
            (Self::Float8(left), Self::Float8(right)) => left.to_bits() == right.to_bits(),
            (Self::Numeric(left), Self::Numeric(right)) => {
                left == right && left.scale() == right.scale()
            }
            (Self::Padded(left), Self::Padded(right))
            | (Self::Caseless(left), Self::Caseless(right)) => left == right,
            (Self::Collated(left), Self::Collated(right)) => left.text == right.text,
            (Self::Interval(left), Self::Interval(right)) => {
                (left.months, left.days, left.micros) == (right.months, right.days, right.micros)
            }
            (Self::Jsonb(left), Self::Jsonb(right)) => {
                left == right && left.to_string() == right.to_string()
            }
            (Self::Array(left), Self::Array(right)) => {
                left.dimensions() == right.dimensions() && all(left.elements(), right.elements())
            }
            (Self::Record(left), Self::Record(right)) => all(&left.values, &right.values),
            (Self::Range(left), Self::Range(right)) => all(&left.to_parts(), &right.to_parts()),
            (Self::Large(large), other) | (other, Self::Large(large)) => large.is_identical(other),
            _ => self == other,
        }
    }

    /// The same as `cmp`, but an error if the answer depends on fields of anonymous rows that are of different kinds.
    ///
    /// As in PostgreSQL, `ROW(1, 2)` is less than `ROW(2, 2.5)`, and cannot be compared with `ROW(1, 2.5)`.
    #[inline]
    pub fn try_cmp(&self, other: &Self) -> Result<Ordering> {
        match self {
            Self::Record(_) | Self::Array(_) => self.try_cmp_compound(other),
            _ => Ok(self.cmp(other)),
        }
    }

    #[inline(never)]
    fn try_cmp_compound(&self, other: &Self) -> Result<Ordering> {
        match (self, other) {
            (Self::Record(left), Self::Record(right))
                if left.ty.is(&Type::RECORD) || right.ty.is(&Type::RECORD) =>
            {
                return compare_anonymous_rows(left, right);
            }
            (Self::Array(left), Self::Array(right)) => {
                for (left, right) in left.elements().iter().zip(right.elements()) {
                    let may_be_row = matches!(left, Self::Record(_) | Self::Null);
                    if !may_be_row || left.try_cmp(right)?.is_ne() {
                        break;
                    }
                }
            }
            _ => {}
        }
        Ok(self.cmp(other))
    }

    /// Whether two fields have one representation, as far as that shows.
    fn is_of_kind(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Null | Self::Large(_), _) | (_, Self::Null | Self::Large(_)) => true,
            (Self::Array(left), Self::Array(right)) => {
                let mut pairs = left.elements().iter().zip(right.elements());
                pairs.all(|(left, right)| left.is_of_kind(right))
            }
            _ => self.rank() == other.rank(),
        }
    }

    /// Keeps the order total between representations that a typed plan never compares, and puts NULL last.
    fn rank(&self) -> u8 {
        match self {
            Self::Bool(_) => 0,
            Self::Int(_) => 1,
            Self::Float4(_) | Self::Float8(_) => 2,
            Self::Numeric(_) => 3,
            Self::Text(_) => 4,
            Self::Padded(_) => 5,
            Self::Bytes(_) => 6,
            Self::Uuid(_) => 7,
            Self::Date(_) => 8,
            Self::Time(_) => 9,
            Self::TimeTz(_) => 10,
            Self::Timestamp(_) => 11,
            Self::TimestampTz(_) => 12,
            Self::Interval(_) => 13,
            Self::Jsonb(_) => 14,
            Self::Array(_) => 15,
            Self::Record(_) => 16,
            Self::Enum(_) => 17,
            Self::Inet(_) => 18,
            Self::Range(_) => 20,
            Self::Caseless(_) => 19,
            Self::Large(_) => 21,
            Self::Collated(_) => 22,
            Self::Null => u8::MAX,
        }
    }

    fn compare_uncommon(&self, other: &Self) -> Ordering {
        use Value::*;
        match (self, other) {
            (Bool(left), Bool(right)) => left.cmp(right),
            (Time(left), Time(right)) | (Timestamp(left), Timestamp(right)) => left.cmp(right),
            (Padded(left), Padded(right)) => {
                left.trim_end_matches(' ').cmp(right.trim_end_matches(' '))
            }
            (Caseless(left), Caseless(right)) => {
                left.to_ascii_lowercase().cmp(&right.to_ascii_lowercase())
            }
            (Collated(left), Collated(right)) => left.compare(right),
            (Bytes(left), Bytes(right)) => left.cmp(right),
            (Uuid(left), Uuid(right)) => left.cmp(right),
            (TimeTz(left), TimeTz(right)) => left.cmp(right),
            (Interval(left), Interval(right)) => left.cmp(right),
            (Jsonb(left), Jsonb(right)) => left.compare_documents(right),
            (Array(left), Array(right)) => left.cmp(right),
            (Record(left), Record(right)) => left.values.cmp(&right.values),
            (Inet(left), Inet(right)) => left.cmp(right),
            (Range(left), Range(right)) => left.cmp(right),
            (Large(left), _) => left.load_late().cmp(other),
            (_, Large(right)) => self.cmp(&right.load_late()),
            _ => match (self.as_float(), other.as_float()) {
                (Some(left), Some(right)) => compare_floats(left, right),
                _ => self.rank().cmp(&other.rank()),
            },
        }
    }
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Int(left), Self::Int(right)) => left.cmp(right),
            (Self::Date(left), Self::Date(right)) => left.cmp(right),
            (Self::TimestampTz(left), Self::TimestampTz(right)) => left.cmp(right),
            (Self::Numeric(left), Self::Numeric(right)) => left.cmp(right),
            (Self::Enum(left), Self::Enum(right)) => left
                .order
                .total_cmp(&right.order)
                .then_with(|| left.tiebreak().cmp(right.tiebreak())),
            (Self::Text(left), Self::Text(right)) => left.as_str().cmp(right.as_str()),
            _ => self.compare_uncommon(other),
        }
    }
}

/// Derives the other comparison traits from a type's `Ord`.
macro_rules! order_by_cmp {
    ($ty:ty) => {
        impl PartialOrd for $ty {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl PartialEq for $ty {
            #[inline]
            fn eq(&self, other: &Self) -> bool {
                self.cmp(other).is_eq()
            }
        }

        impl Eq for $ty {}
    };
}
pub(crate) use order_by_cmp;

order_by_cmp!(Value);

impl Hash for Value {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Self::Null => state.write_u16(0),
            Self::Int(number) | Self::Timestamp(number) | Self::TimestampTz(number) => {
                state.write_i64(*number)
            }
            Self::Date(days) => state.write_i32(*days),
            Self::Text(text) => text.as_str().hash(state),
            Self::Collated(collated) if collated.rules.is_deterministic => {
                collated.compared().hash(state)
            }
            Self::Bool(value) => value.hash(state),
            Self::Uuid(bytes) => state.write(bytes),
            Self::Enum(label) => state.write_u32(label.oid),
            Self::Large(large) => large.load_late().hash(state),
            // Equal values have equal keys, which saves writing the rules of equality a third time.
            _ => {
                let mut key = Vec::with_capacity(32);
                crate::key::encode(self, crate::key::Order::ASCENDING, &mut key);
                state.write(&key);
            }
        }
    }
}
