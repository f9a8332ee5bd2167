//! Cells as sync sees them: a tag with an integer or with bytes, and no types.

use super::cell::tag;
use super::varint;

/// A cell taken apart for coding column by column. Any byte string has a view, and is rebuilt from it exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum View<'a> {
    /// The tag says it all: NULL, false, true, the empty string.
    Tag(u8),
    /// Integers, dates, times, timestamps and enums. Numerics and floats of few digits too, as a mantissa whose
    /// scale is in the tag.
    Integer(u8, i64),
    /// A tag and any other payload.
    Bytes(u8, &'a [u8]),
    /// No bytes at all.
    Empty,
}

impl<'a> View<'a> {
    #[inline(always)]
    pub fn of(cell: &'a [u8]) -> Self {
        match *cell {
            [] => Self::Empty,
            [tag] => Self::Tag(tag),
            [tag, ref payload @ ..] => {
                let mut rest = payload;
                match tag::holds_integer(tag).then(|| varint::read(&mut rest)) {
                    Some(Some(number)) if rest.is_empty() => Self::Integer(tag, number),
                    _ => Self::Bytes(tag, payload),
                }
            }
        }
    }

    /// The cell of an [integer](Self::Integer) at the front of an array, and its length. That is quicker than writing it.
    #[inline]
    pub fn integer_cell(tag: u8, number: i64) -> ([u8; 16], usize) {
        let (bytes, length) = varint::packed(number);
        ((bytes << 8 | u128::from(tag)).to_le_bytes(), length + 1)
    }

    /// Appends the cell that this is a view of.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Empty => {}
            Self::Tag(tag) => out.push(tag),
            Self::Integer(tag, number) => {
                out.push(tag);
                varint::write(number, out);
            }
            Self::Bytes(tag, payload) => {
                out.push(tag);
                out.extend_from_slice(payload);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_integer_of_any_length_has_the_same_cell_either_way() {
        let patterns = [
            i64::MIN,
            i64::MAX,
            0x5a3c_96e1_d2b4_870f,
            -0x5a3c_96e1_d2b4_870f,
        ];
        for number in (0..64).flat_map(|shift| patterns.map(|it| it >> shift)) {
            let (mut written, (cell, length)) = (Vec::new(), View::integer_cell(tag::INT, number));
            View::Integer(tag::INT, number).write(&mut written);
            assert_eq!(cell[..length], written);
        }
    }
}
