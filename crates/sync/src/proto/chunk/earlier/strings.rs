//! Columns of byte strings. A string that its column has had before is sent as a number; the rest
//! go to `text.rs`.
//!
//! Codes, addresses and small JSON documents are mostly one pattern with different numbers in it.
//! Where a sample shows that, the numbers are taken out into columns of their own, and the patterns
//! that are left recur:
//!
//! ```text
//! {"lat": 53.07, "lon": -1.5}   ->   {"lat": 0.0, "lon": -0.0}   153  107  11  15
//! ```
//!
//! Each number has a 1 put before it, which keeps its leading zeros.

use std::vec::IntoIter;

use super::numbers::{NumberReader, count_firsts, look_up};
use crate::error::Result;
use crate::proto::chunk::NONSENSE;

const MAX_PATTERN_BYTES: usize = 512;
/// A string's later numbers share the last column.
const NUMBER_COLUMNS: usize = 16;
const HOLE: u8 = b'0';

/// Strings, end to end.
#[derive(Default)]
pub(super) struct Strings {
    pub bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Strings {
    pub(crate) fn push(&mut self, string: &[u8]) {
        self.bytes.extend_from_slice(string);
        self.end_string();
    }

    /// Makes a string of the bytes since the last one.
    pub(crate) fn end_string(&mut self) {
        self.ends.push(self.bytes.len());
    }

    pub(crate) fn slices(&self) -> Vec<&[u8]> {
        let starts = [&0].into_iter().chain(&self.ends);
        starts
            .zip(&self.ends)
            .map(|(start, end)| &self.bytes[*start..*end])
            .collect()
    }
}

/// The strings that are new to their columns: first binary ones such as uuids, then text.
pub(super) struct StringReader<'a>(pub [&'a [&'a [u8]]; 2]);

pub(super) struct StringColumn<'a> {
    strings: IntoIter<&'a [u8]>,
    /// Empty unless the strings are patterns.
    holes: Vec<IntoIter<i64>>,
}

impl<'a> StringReader<'a> {
    pub(crate) fn get_column(
        &mut self,
        numbers: &mut NumberReader,
        length: usize,
        references: &[&[i64]],
    ) -> Result<StringColumn<'a>> {
        let mut column = StringColumn {
            strings: IntoIter::default(),
            holes: Vec::new(),
        };
        if length == 0 {
            return Ok(column);
        }
        let kind = numbers.get_up_to(2)?;
        let indexes = [vec![0], numbers.get_symbols(length - 1)?].concat();
        let firsts = self.0[kind.min(1)]
            .split_off(..count_firsts(&indexes))
            .ok_or(NONSENSE)?;
        column.strings = look_up(&indexes, firsts)?.into_iter();
        if kind == 2 {
            if firsts
                .iter()
                .any(|pattern| pattern.len() > MAX_PATTERN_BYTES)
            {
                return Err(NONSENSE);
            }
            let holes = Vec::from_iter(
                firsts
                    .iter()
                    .map(|pattern| pattern.iter().filter(|byte| **byte == HOLE).count()),
            );
            let mut lengths = [0; NUMBER_COLUMNS];
            for count in look_up(&indexes, &holes)? {
                lengths
                    .iter_mut()
                    .take(count)
                    .for_each(|length| *length += 1);
                lengths[NUMBER_COLUMNS - 1] += count.saturating_sub(NUMBER_COLUMNS);
            }
            for length in lengths {
                column
                    .holes
                    .push(numbers.get_related(length, references)?.into_iter());
            }
        }
        Ok(column)
    }
}

impl<'a> StringColumn<'a> {
    /// The next string, which is put together in `buffer` if it has to be.
    pub(crate) fn next<'b>(&mut self, buffer: &'b mut Vec<u8>) -> Result<&'b [u8]>
    where
        'a: 'b,
    {
        let string = self.strings.next().ok_or(NONSENSE)?;
        if self.holes.is_empty() {
            return Ok(string);
        }
        buffer.clear();
        for (index, between) in string.split(|byte| *byte == HOLE).enumerate() {
            if index > 0 {
                let number = self.holes[(index - 1).min(NUMBER_COLUMNS - 1)]
                    .next()
                    .ok_or(NONSENSE)?;
                buffer.extend_from_slice(&itoa::Buffer::new().format(number).as_bytes()[1..]);
            }
            buffer.extend_from_slice(between);
        }
        Ok(buffer)
    }
}
