//! The text and binary forms of numerics.
//!
//! ```text
//! binary:  count u16 | weight i16 | sign u16 | scale u16 | count digits, each a u16 in base 10,000
//! ```
//! The first digit is worth `10000^weight`.

use std::fmt;
use std::str::FromStr;

use num_bigint::BigInt;

use super::{Form, MAX_SCALE, MAX_WEIGHT, Numeric, Rounding, overflow, power_of_ten};
use crate::forms::{Reader, invalid_syntax, trim};
use crate::{Error, Result, bail};

const POSITIVE: u16 = 0;
const NEGATIVE: u16 = 0x4000;
const NOT_A_NUMBER: u16 = 0xc000;
const INFINITY: u16 = 0xd000;
const MINUS_INFINITY: u16 = 0xf000;

/// The usual number, in one pass: perhaps a minus sign, and up to 18 digits with perhaps a point among them.
#[inline]
fn short_decimal(text: &str) -> Option<Numeric> {
    let digits = text.strip_prefix('-').unwrap_or(text).as_bytes();
    let (mut mantissa, mut scale) = (0, None);
    for (place, byte) in Some(digits)
        .filter(|digits| digits.len() <= 18 && digits.last().is_some_and(u8::is_ascii_digit))?
        .iter()
        .enumerate()
    {
        match byte {
            b'0'..=b'9' => mantissa = mantissa * 10 + i64::from(byte - b'0'),
            b'.' if scale.is_none() => scale = Some((digits.len() - place - 1) as u16),
            _ => return None,
        }
    }
    Some(Numeric::new(
        if digits.len() < text.len() {
            -mantissa
        } else {
            mantissa
        },
        scale.unwrap_or(0),
    ))
}

impl FromStr for Numeric {
    type Err = Error;

    fn from_str(original: &str) -> Result<Self> {
        if let Some(number) = short_decimal(original) {
            return Ok(number);
        }
        let invalid = || invalid_syntax("numeric", original);
        let text = trim(original);
        let negative = text.starts_with('-');
        let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
        if text.eq_ignore_ascii_case("nan") {
            return Ok(Self::NAN);
        }
        if unsigned.eq_ignore_ascii_case("infinity") || unsigned.eq_ignore_ascii_case("inf") {
            return Ok(Self::infinity(negative));
        }
        let (number, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let digits = || whole.bytes().chain(fraction.bytes());
        if digits().next().is_none() || !digits().all(|digit| digit.is_ascii_digit()) {
            return Err(invalid());
        }
        let exponent = exponent
            .parse::<i128>()
            .map_err(|_| invalid())?
            .clamp(i32::MIN.into(), i32::MAX.into());
        let scale = fraction.len() as i64 - exponent as i64;
        let significant = digits().skip_while(|&digit| digit == b'0').count() as i64;
        if scale > MAX_SCALE.into() || (significant > 0 && significant - scale > MAX_WEIGHT) {
            return Err(overflow());
        }
        let magnitude = if significant <= 18 && (scale >= 0 || significant == 0) {
            Self::new(
                digits().fold(0, |sum, digit| sum * 10 + i64::from(digit - b'0')),
                scale.max(0) as u16,
            )
        } else {
            let mantissa =
                BigInt::parse_bytes(&digits().collect::<Vec<_>>(), 10).ok_or_else(invalid)?;
            Self::from_large(
                mantissa * power_of_ten((-scale).max(0) as u32),
                scale.max(0) as u32,
            )?
        };
        Ok(if negative {
            magnitude.negated()
        } else {
            magnitude
        })
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if self.is_negative() {
            formatter.write_str("-")?;
        }
        let (mut buffer, large);
        let digits = match &self.0 {
            Form::NotANumber => "NaN",
            Form::Infinite { .. } => "Infinity",
            Form::Small { mantissa, .. } => {
                buffer = itoa::Buffer::new();
                buffer.format(mantissa.unsigned_abs())
            }
            Form::Large { .. } => {
                large = self.digits();
                &large
            }
        };
        match self.scale() as usize {
            0 => formatter.write_str(digits),
            scale if digits.len() > scale => {
                let (whole, fraction) = digits.split_at(digits.len() - scale);
                [whole, ".", fraction]
                    .into_iter()
                    .try_for_each(|part| formatter.write_str(part))
            }
            scale => write!(formatter, "0.{digits:0>scale$}"),
        }
    }
}

impl fmt::Debug for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Numeric {
    pub(crate) fn write_binary(&self, out: &mut Vec<u8>) {
        let sign = match self.0 {
            Form::NotANumber => NOT_A_NUMBER,
            Form::Infinite { negative: true } => MINUS_INFINITY,
            Form::Infinite { negative: false } => INFINITY,
            _ if self.is_negative() => NEGATIVE,
            _ => POSITIVE,
        };
        let (mut groups, mut weight) = (Vec::new(), 0);
        if self.is_finite() && !self.is_zero() {
            let exponent = self.exponent();
            weight = exponent.div_euclid(4);
            let mut digits = "0".repeat(3 - exponent.rem_euclid(4) as usize)
                + self.digits().trim_end_matches('0');
            digits.push_str("000");
            let group = |digits: &[u8]| {
                digits
                    .iter()
                    .fold(0, |sum, digit| sum * 10 + u16::from(digit - b'0'))
            };
            groups.extend(digits.as_bytes().chunks_exact(4).map(group));
        }
        // By an accident of its layout, PostgreSQL gives the infinities a scale of 32.
        let scale = if matches!(self.0, Form::Infinite { .. }) {
            32
        } else {
            self.scale() as u16
        };
        let header = [groups.len() as u16, weight as u16, sign, scale];
        out.extend(header.into_iter().chain(groups).flat_map(u16::to_be_bytes));
    }

    /// The bytes that PostgreSQL stores for this number: a header, which is longer for extreme ones, and the digits.
    pub(crate) fn size_in_postgres(&self) -> usize {
        let mut sent = Vec::new();
        self.write_binary(&mut sent);
        let is_short =
            self.scale() < 64 && (-64..64).contains(&i16::from_be_bytes([sent[2], sent[3]]));
        sent.len() - if is_short { 2 } else { 0 }
    }

    pub(crate) fn read_binary(reader: &mut Reader) -> Result<Self> {
        let [count, weight, sign, scale] =
            [reader.u16()?, reader.u16()?, reader.u16()?, reader.u16()?];
        let mut mantissa = BigInt::ZERO;
        for _ in 0..count {
            match reader.u16()? {
                group @ ..10_000 => mantissa = mantissa * 10_000 + group,
                _ => bail!(
                    INVALID_BINARY_REPRESENTATION,
                    "invalid digit in external \"numeric\" value"
                ),
            }
        }
        match sign {
            NOT_A_NUMBER => return Ok(Self::NAN),
            INFINITY | MINUS_INFINITY => return Ok(Self::infinity(sign == MINUS_INFINITY)),
            NEGATIVE => mantissa = -mantissa,
            POSITIVE => {}
            _ => bail!(
                INVALID_BINARY_REPRESENTATION,
                "invalid sign in external \"numeric\" value"
            ),
        }
        if u32::from(scale) > MAX_SCALE {
            bail!(
                INVALID_BINARY_REPRESENTATION,
                "invalid scale in external \"numeric\" value"
            );
        }
        let shift = (i32::from(weight as i16) + 1 - i32::from(count)) * 4 + i32::from(scale);
        let unit = power_of_ten(shift.unsigned_abs());
        let mantissa = if shift < 0 {
            Rounding::TowardsZero.divide(mantissa, unit)
        } else {
            mantissa * unit
        };
        Self::from_large(mantissa, scale.into())
    }
}
