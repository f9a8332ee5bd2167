//! Codes, addresses and small JSON documents, which are mostly one pattern with different numbers in it.
//!
//! ```text
//! {"lat": 53.07, "code": "A-007"}   ->   {"lat": 0, "code": "A-0"}   5307 with two decimals, and 7 in three digits
//! ```

use super::coder::Coder;
use super::models::{Loose, Usual};
use super::numbers::{NumberColumn, Numbers, Sort};

pub(super) const PATTERN_BYTES_MAX: usize = 512;
/// It stands for a number in a pattern, which has no other digits.
pub(super) const HOLE: u8 = b'0';
/// This many fit in a number.
const DIGITS_MAX: usize = 18;

/// A number as a text has it.
#[derive(Clone, Copy, Default)]
pub(super) struct Numeral {
    number: i64,
    digits: u8,
    decimals: u8,
}

impl Numeral {
    /// How many digits it has if it has no more zeros in front than it must.
    fn fewest_digits(self) -> u8 {
        let own = self.number.checked_ilog10().unwrap_or(0) as u8 + 1;
        own.max(self.decimals + 1)
    }

    pub(super) fn write(self, out: &mut Vec<u8>) {
        let mut buffer = itoa::Buffer::new();
        let digits = buffer.format(self.number).as_bytes();
        out.resize(
            out.len() + usize::from(self.digits).saturating_sub(digits.len()),
            b'0',
        );
        out.extend_from_slice(digits);
        if self.decimals > 0 {
            out.insert(out.len() - usize::from(self.decimals), b'.');
        }
    }
}

/// Replaces `pattern` and `numerals` by those of `text`.
pub(super) fn take_apart(mut text: &[u8], pattern: &mut Vec<u8>, numerals: &mut Vec<Numeral>) {
    pattern.clear();
    numerals.clear();
    while let Some(start) = text.iter().position(u8::is_ascii_digit) {
        pattern.extend_from_slice(&text[..start]);
        pattern.push(HOLE);
        text = &text[start..];
        let (mut numeral, mut has_point) = (Numeral::default(), false);
        while usize::from(numeral.digits) < DIGITS_MAX {
            match *text {
                [digit @ b'0'..=b'9', ..] => {
                    numeral.number = numeral.number * 10 + i64::from(digit - b'0');
                    numeral.digits += 1;
                    numeral.decimals += u8::from(has_point);
                }
                [b'.', b'0'..=b'9', ..] if !has_point => has_point = true,
                _ => break,
            }
            text = &text[1..];
        }
        numerals.push(numeral);
    }
    pattern.extend_from_slice(text);
}

/// The numbers at one place in a pattern.
#[derive(Default)]
pub(super) struct Hole {
    numbers: NumberColumn,
    /// The digits that a number is padded to, and its decimals.
    formats: Usual<(u8, u8)>,
    width: u8,
}

impl Hole {
    #[inline]
    pub(super) fn code(
        &mut self,
        coder: &mut impl Coder,
        (numbers, loose): (&mut Numbers, &mut Loose),
        given: Numeral,
    ) -> Numeral {
        let number = numbers.code_value(coder, &mut self.numbers, Sort::Plain, given.number);
        // A number that fills the last width could be padded to it too.
        let fits_last = given.digits == given.fewest_digits().max(self.width);
        let width = match fits_last {
            true => self.width,
            false if given.digits == given.fewest_digits() => 0,
            false => given.digits,
        };
        let (width, decimals) = self.formats.code(coder, (width, given.decimals), |coder| {
            let mut code = |given: u8| loose.code(coder, given.into()).min(DIGITS_MAX as u64) as u8;
            (code(width), code(given.decimals))
        });
        self.width = width;
        let numeral = Numeral {
            number,
            digits: 0,
            decimals,
        };
        Numeral {
            digits: numeral.fewest_digits().max(width),
            ..numeral
        }
    }
}
