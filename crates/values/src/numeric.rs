//! Exact decimal numbers: an integer mantissa and the number of digits after the point.
//!
//! Nearly every number that an application stores has a mantissa that fits in 64 bits. Those are kept inline and
//! computed in 128 bits, with no allocation. The rest fall back on `num-bigint`.

mod arithmetic;
mod forms;
mod transcendental;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

pub(crate) use arithmetic::Rounding;
use num_bigint::{BigInt, Sign};
use num_traits::ToPrimitive;

use crate::{Error, Result, error};

/// PostgreSQL's limits on the digits before and after the point.
const MAX_WEIGHT: i64 = 131_072;
const MAX_SCALE: u32 = 16_383;

/// A `numeric`. `1.0` and `1.00` are equal, and differ in [`Numeric::scale`].
#[derive(Clone)]
pub struct Numeric(Form);

#[derive(Clone)]
enum Form {
    Small {
        mantissa: i64,
        scale: u16,
    },
    /// The mantissa never fits in 64 bits, so each number has one form.
    Large {
        mantissa: Arc<BigInt>,
        scale: u16,
    },
    Infinite {
        negative: bool,
    },
    NotANumber,
}

fn power_of_ten(exponent: u32) -> BigInt {
    BigInt::from(10).pow(exponent)
}

fn overflow() -> Error {
    error!(NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
}

impl Numeric {
    pub const ZERO: Self = Self::new(0, 0);
    pub const ONE: Self = Self::new(1, 0);
    pub const NAN: Self = Self(Form::NotANumber);

    /// `mantissa / 10^scale`.
    pub const fn new(mantissa: i64, scale: u16) -> Self {
        Self(Form::Small { mantissa, scale })
    }

    pub(crate) fn infinity(negative: bool) -> Self {
        Self(Form::Infinite { negative })
    }

    pub(crate) fn from_wide(mantissa: i128, scale: u16) -> Self {
        match i64::try_from(mantissa) {
            Ok(mantissa) => Self::new(mantissa, scale),
            Err(_) => Self(Form::Large {
                mantissa: Arc::new(mantissa.into()),
                scale,
            }),
        }
    }

    fn from_large(mantissa: BigInt, scale: u32) -> Result<Self> {
        let digits =
            (mantissa.bits().saturating_sub(1) as f64 * std::f64::consts::LOG10_2) as i64 + 1;
        if scale > MAX_SCALE || digits - i64::from(scale) > MAX_WEIGHT {
            return Err(overflow());
        }
        let scale = scale as u16;
        Ok(match mantissa.to_i64() {
            Some(mantissa) => Self::new(mantissa, scale),
            None => Self(Form::Large {
                mantissa: Arc::new(mantissa),
                scale,
            }),
        })
    }

    /// The mantissa and scale, if the mantissa fits in 64 bits.
    #[inline]
    pub(crate) fn as_small(&self) -> Option<(i64, u16)> {
        if let Form::Small { mantissa, scale } = self.0 {
            Some((mantissa, scale))
        } else {
            None
        }
    }

    /// The mantissa of a finite number.
    fn mantissa(&self) -> Cow<'_, BigInt> {
        match &self.0 {
            Form::Small { mantissa, .. } => Cow::Owned((*mantissa).into()),
            Form::Large { mantissa, .. } => Cow::Borrowed(mantissa),
            _ => unreachable!("only finite numbers have a mantissa"),
        }
    }

    /// The mantissa that this number has at a scale no less than its own.
    fn mantissa_at(&self, scale: u32) -> BigInt {
        self.mantissa().as_ref() * power_of_ten(scale - self.scale())
    }

    /// The two mantissas at the larger of the scales, if 128 bits are sure to hold them and their sum.
    #[inline]
    fn aligned(&self, other: &Self) -> Option<(i128, i128, u16)> {
        let ((left, left_scale), (right, right_scale)) = (self.as_small()?, other.as_small()?);
        if left_scale == right_scale {
            return Some((left.into(), right.into(), left_scale));
        }
        let scale = left_scale.max(right_scale);
        let widen = |mantissa: i64, own: u16| {
            Some(i128::from(mantissa) * i128::from(10i64.checked_pow((scale - own).into())?))
        };
        Some((widen(left, left_scale)?, widen(right, right_scale)?, scale))
    }

    /// The number of digits after the point.
    pub fn scale(&self) -> u32 {
        match self.0 {
            Form::Small { scale, .. } | Form::Large { scale, .. } => scale.into(),
            _ => 0,
        }
    }

    pub fn is_finite(&self) -> bool {
        matches!(self.0, Form::Small { .. } | Form::Large { .. })
    }

    pub fn is_nan(&self) -> bool {
        matches!(self.0, Form::NotANumber)
    }

    pub fn is_zero(&self) -> bool {
        matches!(self.0, Form::Small { mantissa: 0, .. })
    }

    pub fn is_negative(&self) -> bool {
        match &self.0 {
            Form::Small { mantissa, .. } => *mantissa < 0,
            Form::Large { mantissa, .. } => mantissa.sign() == Sign::Minus,
            Form::Infinite { negative } => *negative,
            Form::NotANumber => false,
        }
    }

    /// The decimal digits of a finite number's mantissa, with no sign.
    pub(crate) fn digits(&self) -> String {
        match self.as_small() {
            Some((mantissa, _)) => itoa::Buffer::new()
                .format(mantissa.unsigned_abs())
                .to_owned(),
            None => self.mantissa().magnitude().to_string(),
        }
    }

    /// The power of ten of a finite number's first digit: 2 for 123.4, and -2 for 0.05.
    pub(crate) fn exponent(&self) -> i32 {
        let digits = match self.as_small() {
            Some((0, _)) => return 0,
            Some((mantissa, _)) => mantissa.unsigned_abs().ilog10() as i32 + 1,
            None => self.digits().len() as i32,
        };
        digits - 1 - self.scale() as i32
    }

    /// About how many bytes the digits take beyond the number itself: on the heap, or as zeros once it is printed.
    #[inline]
    pub(crate) fn extra_size(&self) -> usize {
        let heap = if let Form::Large { mantissa, .. } = &self.0 {
            48 + mantissa.bits() as usize / 3
        } else {
            0
        };
        heap + self.scale() as usize
    }

    pub(crate) fn allocation(&self) -> Option<crate::Allocation> {
        match &self.0 {
            Form::Large { mantissa, .. } => Some(crate::Allocation::of(mantissa)),
            _ => None,
        }
    }

    /// The nearest float, or an infinity.
    pub fn to_f64(&self) -> f64 {
        match self.as_small() {
            // Both operands are exact, so the quotient is rounded correctly.
            Some((mantissa, scale)) if mantissa.unsigned_abs() < 1 << 53 && scale <= 18 => {
                mantissa as f64 / 10i64.pow(scale.into()) as f64
            }
            _ => self
                .to_string()
                .parse()
                .expect("a numeric's text is a float's too"),
        }
    }

    /// The nearest integer, if it fits.
    pub fn to_i64(&self) -> Option<i64> {
        self.round(0, Rounding::Nearest)
            .ok()?
            .as_small()
            .map(|(mantissa, _)| mantissa)
    }

    /// The float's value to so many significant digits.
    pub(crate) fn from_float(value: f64, digits: usize) -> Result<Self> {
        let text = format!("{value:.*e}", digits - 1);
        Ok(text.parse::<Self>()?.trim_scale())
    }

    /// Rounds to the declared scale, and fails if the declared precision is then exceeded.
    pub(crate) fn constrain(&self, precision: i32, scale: i32) -> Result<Self> {
        let rounded = self.round(scale, Rounding::Nearest)?;
        let whole_digits = precision - scale;
        if rounded.is_nan()
            || rounded.is_zero()
            || (rounded.is_finite() && rounded.exponent() < whole_digits)
        {
            return Ok(rounded);
        }
        let rule = match whole_digits {
            _ if !rounded.is_finite() => "cannot hold an infinite value".to_owned(),
            0 => "must round to an absolute value less than 1".to_owned(),
            _ => format!("must round to an absolute value less than 10^{whole_digits}"),
        };
        Err(
            error!(NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow").with_detail(format!(
                "A field with precision {precision}, scale {scale} {rule}."
            )),
        )
    }

    /// Where the number falls among the special values.
    fn class(&self) -> i8 {
        match self.0 {
            Form::Infinite { negative: true } => -1,
            Form::Small { .. } | Form::Large { .. } => 0,
            Form::Infinite { negative: false } => 1,
            Form::NotANumber => 2,
        }
    }
}

impl From<i64> for Numeric {
    fn from(value: i64) -> Self {
        Self::new(value, 0)
    }
}

impl Ord for Numeric {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match self.as_small().zip(other.as_small()) {
            Some(((left, left_scale), (right, right_scale))) if left_scale == right_scale => {
                left.cmp(&right)
            }
            _ => self.compare_at_one_scale(other),
        }
    }
}

impl Numeric {
    fn compare_at_one_scale(&self, other: &Self) -> Ordering {
        if let Some((left, right, _)) = self.aligned(other) {
            return left.cmp(&right);
        }
        if !self.is_finite() || !other.is_finite() {
            return self.class().cmp(&other.class());
        }
        let scale = self.scale().max(other.scale());
        self.mantissa_at(scale).cmp(&other.mantissa_at(scale))
    }
}

crate::value::order_by_cmp!(Numeric);
