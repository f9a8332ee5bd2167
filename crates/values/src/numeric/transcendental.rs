//! Roots, logarithms and powers of numerics.
//!
//! Each picks the scale that PostgreSQL picks, computes in binary fixed point with many more bits than that scale
//! needs, and rounds once.

use std::f64::consts::{LN_10, LOG2_10, LOG10_E};

use num_bigint::BigInt;
use num_traits::{One, ToPrimitive, Zero};

use super::arithmetic::{MAX_INEXACT_SCALE, SIGNIFICANT_DIGITS};
use super::{MAX_WEIGHT, Numeric, Rounding, overflow, power_of_ten};
use crate::{Result, bail};

/// The largest argument of `exp`, as in PostgreSQL.
const MAX_EXPONENT: f64 = 6000.0;

/// Arithmetic on integers that stand for themselves divided by `2^bits`.
#[derive(Clone, Copy)]
struct FixedPoint {
    bits: u64,
}

impl FixedPoint {
    /// Precise enough for this many decimal digits, with plenty over for errors that add up.
    fn with_digits(digits: i64) -> Self {
        Self {
            bits: (digits.max(0) as f64 * LOG2_10) as u64 + 128,
        }
    }

    fn one(self) -> BigInt {
        BigInt::one() << self.bits
    }

    fn import(self, number: &Numeric) -> BigInt {
        (number.mantissa().as_ref() << self.bits) / power_of_ten(number.scale())
    }

    fn export(self, value: BigInt, scale: u32) -> Result<Numeric> {
        Numeric::from_large(
            Rounding::Nearest.divide(value * power_of_ten(scale), self.one()),
            scale,
        )
    }

    /// `ln((1 + z) / (1 - z))` for `z` from 0 to 1/3, by its series.
    fn log_series(self, z: BigInt) -> BigInt {
        let square = (&z * &z) >> self.bits;
        let (mut sum, mut power, mut divisor) = (BigInt::ZERO, z, 1u32);
        while !power.is_zero() {
            sum += &power / divisor;
            power = (power * &square) >> self.bits;
            divisor += 2;
        }
        sum * 2
    }

    fn ln_2(self) -> BigInt {
        self.log_series(self.one() / 3)
    }

    /// The logarithm of a positive integer.
    fn ln_integer(self, integer: &BigInt) -> BigInt {
        let doublings = integer.bits() - 1;
        let reduced = (integer << self.bits) >> doublings;
        let z = ((&reduced - self.one()) << self.bits) / (reduced + self.one());
        self.log_series(z) + self.ln_2() * doublings
    }

    /// The logarithm of a number's magnitude.
    fn ln(self, number: &Numeric) -> BigInt {
        self.ln_integer(&number.abs().mantissa()) - self.ln_integer(&10.into()) * number.scale()
    }

    fn exp(self, value: BigInt) -> BigInt {
        let ln_2 = self.ln_2();
        let doublings = Rounding::Down.divide(value.clone(), ln_2.clone());
        let reduced = value - &doublings * ln_2;
        let (mut sum, mut term, mut divisor) = (BigInt::ZERO, self.one(), 1u32);
        while !term.is_zero() {
            sum += &term;
            term = ((term * &reduced) >> self.bits) / divisor;
            divisor += 1;
        }
        let doublings = doublings.to_i64().expect("callers bound the argument");
        if doublings < 0 {
            sum >> -doublings
        } else {
            sum << doublings
        }
    }
}

impl Numeric {
    pub(crate) fn sqrt(&self) -> Result<Self> {
        if self.is_negative() {
            bail!(
                INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                "cannot take square root of a negative number"
            );
        }
        if !self.is_finite() {
            return Ok(self.clone());
        }
        self.sqrt_to(Self::inexact_scale(self.first_group().0 * 2 + 1, &[self]))
    }

    /// The square root of a finite number that is not negative.
    pub(crate) fn sqrt_to(&self, scale: u32) -> Result<Self> {
        let working = scale.max(self.scale()) + 1;
        let root = self.mantissa_at(working * 2).sqrt();
        Self::from_large(
            Rounding::Nearest.divide(root, power_of_ten(working - scale)),
            scale,
        )
    }

    pub(crate) fn exp(&self) -> Result<Self> {
        if !self.is_finite() {
            return Ok(if self.is_negative() {
                Self::ZERO
            } else {
                self.clone()
            });
        }
        let estimate = self.to_f64();
        if estimate.abs() >= MAX_EXPONENT {
            return if estimate > 0.0 {
                Err(overflow())
            } else {
                Ok(Self::new(0, MAX_INEXACT_SCALE as u16))
            };
        }
        let exponent = (estimate * LOG10_E) as i32;
        let scale = Self::inexact_scale(exponent, &[self]);
        let fixed = FixedPoint::with_digits(i64::from(scale) + i64::from(exponent.max(0)));
        fixed.export(fixed.exp(fixed.import(self)), scale)
    }

    pub(crate) fn ln(&self) -> Result<Self> {
        self.check_logarithm()?;
        if !self.is_finite() {
            return Ok(self.clone());
        }
        let scale = Self::inexact_scale(self.ln_exponent()?, &[self]);
        let fixed = FixedPoint::with_digits(scale.into());
        fixed.export(fixed.ln(self), scale)
    }

    pub(crate) fn log(&self, base: &Self) -> Result<Self> {
        if self.is_nan() || base.is_nan() {
            return Ok(Self::NAN);
        }
        base.check_logarithm()?;
        self.check_logarithm()?;
        match (self.is_finite(), base.is_finite()) {
            (false, false) => return Ok(Self::NAN),
            (false, true) => return Ok(self.clone()),
            (true, false) => return Ok(Self::ZERO),
            (true, true) if *base == Self::ONE => return Err(crate::Error::division_by_zero()),
            (true, true) => {}
        }
        let base_exponent = base.ln_exponent()?;
        let scale = Self::inexact_scale(self.ln_exponent()? - base_exponent, &[self, base]);
        let fixed = FixedPoint::with_digits(i64::from(scale) + 2 * i64::from(base_exponent.abs()));
        fixed.export((fixed.ln(self) << fixed.bits) / fixed.ln(base), scale)
    }

    fn check_logarithm(&self) -> Result<()> {
        if self.is_negative() {
            bail!(
                INVALID_ARGUMENT_FOR_LOGARITHM,
                "cannot take logarithm of a negative number"
            );
        }
        if self.is_zero() {
            bail!(
                INVALID_ARGUMENT_FOR_LOGARITHM,
                "cannot take logarithm of zero"
            );
        }
        Ok(())
    }

    /// About the logarithm of a number's magnitude, however large or small the number is.
    fn ln_estimate(&self) -> Result<f64> {
        let offset = self.abs().subtract(&Self::ONE)?.to_f64();
        if offset.abs() < 0.5 {
            return Ok(libm::log1p(offset));
        }
        let digits = self.digits();
        let leading: f64 = format!("0.{}", &digits[..digits.len().min(17)])
            .parse()
            .expect("digits make a float");
        Ok(libm::log(leading) + f64::from(self.exponent() + 1) * LN_10)
    }

    /// About the power of ten of the logarithm's first digit.
    fn ln_exponent(&self) -> Result<i32> {
        if (Self::new(9, 1)..=Self::new(11, 1)).contains(self) {
            return Ok(self.subtract(&Self::ONE)?.exponent());
        }
        Ok(libm::log10(self.ln_estimate()?.abs()) as i32)
    }

    pub(crate) fn power(&self, exponent: &Self) -> Result<Self> {
        if self.is_zero() && exponent.is_negative() {
            bail!(
                INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                "zero raised to a negative power is undefined"
            );
        }
        if self.is_negative() && exponent.is_finite() && !exponent.is_integer() {
            bail!(
                INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                "a negative number raised to a non-integer power yields a complex result"
            );
        }
        if !self.is_finite() || !exponent.is_finite() {
            return Self::from_float(libm::pow(self.to_f64(), exponent.to_f64()), 1);
        }
        let whole = exponent
            .to_i64()
            .filter(|_| exponent.is_integer())
            .and_then(|whole| i32::try_from(whole).ok());
        if self.is_zero() {
            let scale = if whole.is_some() {
                Self::inexact_scale(0, &[self])
            } else {
                SIGNIFICANT_DIGITS as u32
            };
            return Self::from(i64::from(exponent.is_zero()))
                .round(scale as i32, Rounding::Nearest);
        }
        let estimate = self.ln_estimate()?;
        let logarithm = if estimate == 0.0 {
            0.0
        } else {
            estimate * exponent.to_f64()
        };
        let limit = if whole.is_some() {
            MAX_WEIGHT as f64 * LN_10
        } else {
            MAX_EXPONENT
        };
        if logarithm > limit {
            return Err(overflow());
        }
        let magnitude = (logarithm.max(-limit) * LOG10_E) as i32;
        let scale = match whole {
            Some(_) => Self::inexact_scale(0, &[self]),
            None => Self::inexact_scale(magnitude, &[self, exponent]),
        };
        if magnitude < -(scale as i32) - 2 {
            return Ok(Self::new(0, scale as u16));
        }
        match whole {
            Some(whole)
                if self.digits().len() as u64 * u64::from(whole.unsigned_abs()) <= 1_000_000 =>
            {
                self.exact_power(whole, scale)
            }
            _ => self.power_by_logarithm(exponent, magnitude, scale),
        }
    }

    fn exact_power(&self, exponent: i32, scale: u32) -> Result<Self> {
        let times = exponent.unsigned_abs();
        let (mut numerator, mut denominator) = (
            self.mantissa().pow(times),
            power_of_ten(self.scale() * times),
        );
        if exponent < 0 {
            std::mem::swap(&mut numerator, &mut denominator);
        }
        Self::from_large(
            Rounding::Nearest.divide(numerator * power_of_ten(scale), denominator),
            scale,
        )
    }

    fn power_by_logarithm(&self, exponent: &Self, magnitude: i32, scale: u32) -> Result<Self> {
        let digits =
            i64::from(scale) + i64::from(magnitude.max(0)) + i64::from(exponent.exponent().max(0));
        // The series take cubic time, and PostgreSQL's own limit for fractional powers is lower.
        if digits > 10_000 {
            return Err(overflow());
        }
        let fixed = FixedPoint::with_digits(digits);
        let result = fixed.export(
            fixed.exp((fixed.ln(self) * fixed.import(exponent)) >> fixed.bits),
            scale,
        )?;
        let negative = self.is_negative() && !exponent.remainder(&2.into())?.is_zero();
        Ok(if negative { result.negated() } else { result })
    }
}
