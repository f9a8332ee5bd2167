//! Columns of numbers. Each has one of these forms.
//!
//! | form | pays for |
//! | --- | --- |
//! | less the least, over the common divisor | amounts, times in whole seconds; constants cost nothing |
//! | each less the one before | serial keys, the time of writing |
//! | the first appearance of each, then its index | foreign keys, hashes of enum labels |
//! | less another column | a key and its row id, an end and its start |

use super::entropy::{Decoder, Model};
use crate::error::{Error, Result};
use crate::proto::chunk::NONSENSE;
use crate::proto::codec::{ByteReader, unzigzag};

/// Shorter columns are not worth describing.
const MIN_LENGTH: usize = 4;

const CONSTANT: u64 = 0;
const PLAIN: u64 = 1;
const DELTA: u64 = 2;
const DICTIONARY: u64 = 3;

/// Refuses to make more numbers than its budget.
pub(super) struct NumberReader<'a> {
    decoder: Decoder<'a>,
    loose: Model,
    forms: Model,
    budget: usize,
}

impl<'a> NumberReader<'a> {
    pub(crate) fn new(reader: &mut ByteReader<'a>, budget: usize) -> Result<Self> {
        Ok(Self {
            decoder: Decoder::new(reader)?,
            loose: Model::new(64),
            forms: Model::new(2),
            budget,
        })
    }

    pub(crate) fn get(&mut self) -> u64 {
        self.decoder.get(&mut self.loose)
    }

    /// A number that must be at most `limit`.
    pub(crate) fn get_up_to(&mut self, limit: usize) -> Result<usize> {
        usize::try_from(self.get())
            .ok()
            .filter(|number| *number <= limit)
            .ok_or(NONSENSE)
    }

    pub(crate) fn get_related(&mut self, length: usize, references: &[&[i64]]) -> Result<Vec<i64>> {
        let references = usable(references, length);
        let choice = if references.is_empty() {
            0
        } else {
            self.get_up_to(references.len())?
        };
        let mut column = self.get_column(length)?;
        if let Some(index) = choice.checked_sub(1) {
            column
                .iter_mut()
                .zip(references[index])
                .for_each(|(one, other)| *one = one.wrapping_add(*other));
        }
        Ok(column)
    }

    pub(crate) fn get_column(&mut self, length: usize) -> Result<Vec<i64>> {
        self.spend(length)?;
        self.get_any_form(length, true)
    }

    pub(crate) fn get_symbols(&mut self, length: usize) -> Result<Vec<u64>> {
        self.spend(length)?;
        self.symbols(length)
    }

    fn spend(&mut self, length: usize) -> Result<()> {
        self.budget = self
            .budget
            .checked_sub(length)
            .ok_or(Error::Malformed("it holds too many values"))?;
        Ok(())
    }

    fn get_any_form(&mut self, length: usize, may_index: bool) -> Result<Vec<i64>> {
        if length < MIN_LENGTH {
            return Ok((0..length).map(|_| unzigzag(self.get())).collect());
        }
        let form = self.decoder.get(&mut self.forms);
        match form {
            CONSTANT => Ok(vec![unzigzag(self.get()); length]),
            PLAIN | DELTA => {
                let (least, step) = (unzigzag(self.get()), self.get().wrapping_add(1));
                let restore = |scaled: u64| least.wrapping_add(scaled.wrapping_mul(step) as i64);
                if form == PLAIN {
                    return Ok(self.symbols(length)?.into_iter().map(restore).collect());
                }
                let mut scaled = self.get();
                let deltas = [0].into_iter().chain(self.symbols(length - 1)?);
                let add = |delta| {
                    scaled = scaled.wrapping_add_signed(unzigzag(delta));
                    restore(scaled)
                };
                Ok(deltas.map(add).collect())
            }
            DICTIONARY if may_index => {
                let indexes = self.symbols(length)?;
                let firsts = self.get_any_form(count_firsts(&indexes), false)?;
                look_up(&indexes, &firsts)
            }
            _ => Err(NONSENSE),
        }
    }

    fn symbols(&mut self, length: usize) -> Result<Vec<u64>> {
        if length < MIN_LENGTH {
            return Ok((0..length).map(|_| self.get()).collect());
        }
        let mut model = Model::new(self.get_up_to(64)? as u32);
        Ok((0..length).map(|_| self.decoder.get(&mut model)).collect())
    }
}

/// The references that have as many numbers as the column.
fn usable<'a>(references: &[&'a [i64]], length: usize) -> Vec<&'a [i64]> {
    let is_usable = |reference: &&[i64]| reference.len() == length && length >= 2 * MIN_LENGTH;
    references.iter().copied().filter(is_usable).collect()
}

pub(super) fn count_firsts(indexes: &[u64]) -> usize {
    indexes.iter().filter(|index| **index == 0).count()
}

/// An index is 0 for the first appearance of a value, or else the number of that appearance.
pub(super) fn look_up<T: Copy>(indexes: &[u64], firsts: &[T]) -> Result<Vec<T>> {
    let mut seen = 0;
    let value = |index: &u64| {
        seen += usize::from(*index == 0);
        let number = if *index == 0 {
            seen
        } else {
            usize::try_from(*index).or(Err(NONSENSE))?
        };
        firsts.get(number - 1).copied().ok_or(NONSENSE)
    };
    indexes.iter().map(value).collect()
}
