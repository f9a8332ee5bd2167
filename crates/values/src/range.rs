//! Ranges of integers, numerics, dates and timestamps.
//!
//! An end is a point on the line of values, or just beside one: `(3` is just above 3, and `3)` just below it. Lower
//! and upper ends then share one order, and every operator is a comparison or two of ends.

use crate::cast::fit_integer;
use crate::datetime::{checked_date, is_finite_date};
use crate::{Result, Type, Value, bail};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum End {
    BelowAll,
    /// A value, and -1, 0 or 1 for just below it, at it or just above it.
    Near(Value, i8),
    AboveAll,
}

/// The lower and the upper end, or `None` if the range is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Range(pub(crate) Option<[End; 2]>);

/// The value at an end, which is NULL if it is unbounded, and whether it is included.
pub(crate) type Bound = (Value, bool);

impl End {
    pub fn value(&self) -> &Value {
        if let Self::Near(value, _) = self {
            value
        } else {
            &Value::Null
        }
    }

    pub fn is_inclusive(&self) -> bool {
        matches!(self, Self::Near(_, 0))
    }

    /// The end of what lies beyond this one: `step` is 1 from an upper end, and -1 from a lower one.
    pub fn beyond(&self, step: i8) -> Self {
        if let Self::Near(value, side) = self {
            Self::Near(value.clone(), side + step)
        } else {
            self.clone()
        }
    }

    /// Moves an end that is just above a whole number or a day to the next one, so that ranges are always `[a,b)`.
    fn canonical(self, is_upper: bool, subtype: &Type) -> Result<Self> {
        let side = -i8::from(is_upper);
        Ok(match self {
            Self::Near(_, own) if own == side => self,
            Self::Near(Value::Int(number), _) => {
                Self::Near(fit_integer(number.checked_add(1), subtype)?, side)
            }
            Self::Near(Value::Date(date), _) if is_finite_date(date) => {
                Self::Near(Value::Date(checked_date(i64::from(date) + 1)?), side)
            }
            _ => self,
        })
    }
}

impl Range {
    pub(crate) fn new(bounds: [Bound; 2], ty: &Type) -> Result<Self> {
        let [lower, upper] = Self::ends(bounds);
        if !lower.value().is_null() && lower.value() > upper.value() {
            bail!(
                DATA_EXCEPTION,
                "range lower bound must be less than or equal to range upper bound"
            );
        }
        match (Self::between(lower, upper).0, ty.subtype()) {
            (Some([lower, upper]), Some(subtype)) => Ok(Self::between(
                lower.canonical(false, &subtype)?,
                upper.canonical(true, &subtype)?,
            )),
            _ => Ok(Self::default()),
        }
    }

    fn ends([lower, upper]: [Bound; 2]) -> [End; 2] {
        let end = |(value, inclusive): Bound, unbounded, inwards| match value {
            Value::Null => unbounded,
            _ => End::Near(value, if inclusive { 0 } else { inwards }),
        };
        [end(lower, End::BelowAll, 1), end(upper, End::AboveAll, -1)]
    }

    pub(crate) fn between(lower: End, upper: End) -> Self {
        Self((lower <= upper).then_some([lower, upper]))
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        let ends = self.0.as_ref().zip(other.0.as_ref());
        ends.is_some_and(|(left, right)| left[0] <= right[1] && right[0] <= left[1])
    }

    /// For cells: nothing if the range is empty, or else each end's value and whether it is included.
    pub(crate) fn to_parts(&self) -> Vec<Value> {
        self.0
            .iter()
            .flatten()
            .flat_map(|end| [end.value().clone(), end.is_inclusive().into()])
            .collect()
    }

    pub(crate) fn from_parts(parts: &[Value]) -> Option<Self> {
        match parts {
            [] => Some(Self::default()),
            [lower, Value::Bool(has_lower), upper, Value::Bool(has_upper)] => {
                let [lower, upper] =
                    Self::ends([(lower.clone(), *has_lower), (upper.clone(), *has_upper)]);
                Some(Self::between(lower, upper))
            }
            _ => None,
        }
    }

    /// For keys: values that sort as the range does.
    pub(crate) fn sort_key(&self) -> Vec<Value> {
        let key = |end: &End| match end {
            End::BelowAll => vec![(-1).into()],
            End::Near(value, side) => vec![0.into(), value.clone(), i32::from(*side).into()],
            End::AboveAll => vec![1.into()],
        };
        self.0.iter().flatten().flat_map(key).collect()
    }
}
