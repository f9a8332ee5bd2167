//! The four operations and rounding, with the scales that PostgreSQL gives their results.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{Signed, Zero};

use super::{Form, MAX_SCALE, MAX_WEIGHT, Numeric, power_of_ten};
use crate::{Error, Result, error};

/// An inexact result has at least this many significant digits, so that it is no worse than a float's.
pub(super) const SIGNIFICANT_DIGITS: i32 = 16;
pub(super) const MAX_INEXACT_SCALE: i32 = 1000;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Rounding {
    /// Halves go away from zero.
    Nearest,
    TowardsZero,
    Down,
    Up,
}

impl Rounding {
    pub(super) fn divide<T: Integer + Signed + Clone>(self, dividend: T, divisor: T) -> T {
        let (quotient, remainder) = dividend.div_rem(&divisor);
        let direction = remainder.signum() * divisor.signum();
        let away = match self {
            Self::Nearest => remainder.abs() >= divisor.abs() - remainder.abs(),
            Self::TowardsZero => false,
            Self::Down => direction.is_negative(),
            Self::Up => direction.is_positive(),
        };
        if away { quotient + direction } else { quotient }
    }
}

impl Error {
    pub(crate) fn division_by_zero() -> Self {
        error!(DIVISION_BY_ZERO, "division by zero")
    }
}

impl Numeric {
    pub fn negated(&self) -> Self {
        match &self.0 {
            Form::Small { mantissa, scale } => Self::from_wide(-i128::from(*mantissa), *scale),
            Form::Large { mantissa, .. } => {
                Self::from_large(-&**mantissa, self.scale()).expect("the size is the same")
            }
            Form::Infinite { negative } => Self::infinity(!negative),
            Form::NotANumber => Self::NAN,
        }
    }

    pub fn abs(&self) -> Self {
        if self.is_negative() {
            self.negated()
        } else {
            self.clone()
        }
    }

    #[inline]
    pub fn add(&self, other: &Self) -> Result<Self> {
        if let Some((left, right, scale)) = self.aligned(other) {
            return Ok(Self::from_wide(left + right, scale));
        }
        if let Some(special) = self.special_result(other, |left, right| left + right) {
            return Ok(special);
        }
        let scale = self.scale().max(other.scale());
        Self::from_large(self.mantissa_at(scale) + other.mantissa_at(scale), scale)
    }

    pub fn subtract(&self, other: &Self) -> Result<Self> {
        self.add(&other.negated())
    }

    pub fn multiply(&self, other: &Self) -> Result<Self> {
        let scale = self.scale() + other.scale();
        if let (Some((left, _)), Some((right, _)), ..=MAX_SCALE) =
            (self.as_small(), other.as_small(), scale)
        {
            return Ok(Self::from_wide(
                i128::from(left) * i128::from(right),
                scale as u16,
            ));
        }
        if let Some(special) = self.special_result(other, |left, right| left * right) {
            return Ok(special);
        }
        let product = self.mantissa().as_ref() * other.mantissa().as_ref();
        let excess = scale.saturating_sub(MAX_SCALE);
        Self::from_large(
            Rounding::Nearest.divide(product, power_of_ten(excess)),
            scale - excess,
        )
    }

    pub fn divide(&self, divisor: &Self) -> Result<Self> {
        let scale = if self.is_finite() && divisor.is_finite() {
            self.quotient_scale(divisor)
        } else {
            0
        };
        self.divide_to(divisor, scale, Rounding::Nearest)
    }

    /// The quotient with exactly `scale` digits after the point.
    pub(crate) fn divide_to(&self, divisor: &Self, scale: u32, rounding: Rounding) -> Result<Self> {
        if divisor.is_zero() && !self.is_nan() {
            return Err(Error::division_by_zero());
        }
        if let Some(special) = self.special_result(divisor, |left, right| left / right) {
            return Ok(special);
        }
        let (up, down) = (scale + divisor.scale(), self.scale());
        let (up, down) = (up.saturating_sub(down), down.saturating_sub(up));
        let widen = |number: &Self, digits| {
            i128::from(number.as_small()?.0).checked_mul(10i128.checked_pow(digits)?)
        };
        if let (Some(dividend), Some(divisor)) = (widen(self, up), widen(divisor, down)) {
            return Ok(Self::from_wide(
                rounding.divide(dividend, divisor),
                scale as u16,
            ));
        }
        let widen = |number: &Self, digits| number.mantissa().as_ref() * power_of_ten(digits);
        Self::from_large(
            rounding.divide(widen(self, up), widen(divisor, down)),
            scale,
        )
    }

    /// PostgreSQL estimates a quotient's size from the operands' first digits in base 10,000, and so must we.
    pub(crate) fn quotient_scale(&self, divisor: &Self) -> u32 {
        let ((weight, first), (divisor_weight, divisor_first)) =
            (self.first_group(), divisor.first_group());
        let weight = weight - divisor_weight - i32::from(first <= divisor_first);
        Self::inexact_scale(weight * 4, &[self, divisor])
    }

    /// The scale of an inexact result whose first digit is at about `10^exponent`.
    pub(super) fn inexact_scale(exponent: i32, operands: &[&Self]) -> u32 {
        let scales = operands.iter().map(|operand| operand.scale() as i32);
        scales
            .fold(SIGNIFICANT_DIGITS - exponent, i32::max)
            .clamp(0, MAX_INEXACT_SCALE) as u32
    }

    /// The position and value of the first digit in base 10,000.
    pub(super) fn first_group(&self) -> (i32, u32) {
        let exponent = self.exponent();
        let digits = self.digits().into_bytes().into_iter().chain([b'0'; 3]);
        let first = digits
            .take(exponent.rem_euclid(4) as usize + 1)
            .fold(0, |sum, digit| sum * 10 + u32::from(digit - b'0'));
        (exponent.div_euclid(4), first)
    }

    pub fn remainder(&self, divisor: &Self) -> Result<Self> {
        if self.is_nan() || divisor.is_nan() {
            return Ok(Self::NAN);
        }
        if divisor.is_zero() {
            return Err(Error::division_by_zero());
        }
        match (self.is_finite(), divisor.is_finite()) {
            (false, _) => Ok(Self::NAN),
            (true, false) => Ok(self.clone()),
            (true, true) => self.subtract(
                &self
                    .divide_to(divisor, 0, Rounding::TowardsZero)?
                    .multiply(divisor)?,
            ),
        }
    }

    pub(crate) fn gcd(&self, other: &Self) -> Result<Self> {
        if !self.is_finite() || !other.is_finite() {
            return Ok(Self::NAN);
        }
        let scale = self.scale().max(other.scale());
        Self::from_large(
            self.mantissa_at(scale).gcd(&other.mantissa_at(scale)),
            scale,
        )
    }

    /// Rounds or pads to `scale` digits after the point. A negative scale rounds to tens, hundreds and so on.
    pub(crate) fn round(&self, scale: i32, rounding: Rounding) -> Result<Self> {
        let scale = scale.clamp(-(MAX_WEIGHT as i32) - 1, MAX_SCALE as i32);
        if !self.is_finite() || scale == self.scale() as i32 {
            return Ok(self.clone());
        }
        if scale >= 0 {
            return self.divide_to(&Self::ONE, scale as u32, rounding);
        }
        let unit = power_of_ten(scale.unsigned_abs());
        Self::from_large(
            rounding.divide(
                self.mantissa().into_owned(),
                &unit * power_of_ten(self.scale()),
            ) * unit,
            0,
        )
    }

    /// The same number without trailing zeros after the point.
    pub fn trim_scale(&self) -> Self {
        if !self.is_finite() {
            return self.clone();
        }
        if self.is_zero() {
            return Self::ZERO;
        }
        let zeros = self
            .digits()
            .bytes()
            .rev()
            .take_while(|&digit| digit == b'0')
            .count() as u32;
        let scale = self.scale().saturating_sub(zeros);
        self.round(scale as i32, Rounding::TowardsZero)
            .expect("the size is no greater")
    }

    pub(crate) fn is_integer(&self) -> bool {
        self.is_finite()
            && (self.mantissa().as_ref() % power_of_ten(self.scale())) == BigInt::zero()
    }

    /// The result if either operand is infinite or NaN. Floats have the same rules, and only signs matter.
    fn special_result(&self, other: &Self, operation: fn(f64, f64) -> f64) -> Option<Self> {
        if self.is_finite() && other.is_finite() {
            return None;
        }
        let stand_in = |number: &Self| match number {
            _ if !number.is_finite() || number.is_zero() => number.to_f64(),
            _ if number.is_negative() => -1.0,
            _ => 1.0,
        };
        Some(match operation(stand_in(self), stand_in(other)) {
            result if result.is_nan() => Self::NAN,
            result if result.is_infinite() => Self::infinity(result < 0.0),
            _ => Self::ZERO,
        })
    }
}
