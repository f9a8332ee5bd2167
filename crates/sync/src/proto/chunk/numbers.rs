//! Columns of numbers. Each is first turned into whichever form a sample says is cheapest, then
//! entropy-coded.
//!
//! | form | pays for |
//! | --- | --- |
//! | less the least, over the common divisor | amounts, times in whole seconds; constants cost nothing |
//! | each less the one before | serial keys, the time of writing |
//! | the first appearance of each, then its index | foreign keys, hashes of enum labels |
//! | less another column | a key and its row id, an end and its start |

use foldhash::HashMap;

use super::entropy::{Decoder, Encoder, Model, bit_length};
use crate::error::{Error, Result};
use crate::proto::codec::{ByteReader, unzigzag, zigzag};

/// Shorter columns are not worth describing.
const MIN_LENGTH: usize = 4;
const SAMPLE: usize = 512;
const REFERENCE_SAMPLE: usize = 48;

const CONSTANT: u64 = 0;
const PLAIN: u64 = 1;
const DELTA: u64 = 2;
const DICTIONARY: u64 = 3;

pub(super) const NONSENSE: Error = Error::Malformed("its rows make no sense");

pub(super) struct NumberWriter {
    encoder: Encoder,
    /// For numbers that belong to no column: counts, and the descriptions of columns.
    loose: Model,
    forms: Model,
}

impl NumberWriter {
    pub(crate) fn new() -> Self {
        Self {
            encoder: Encoder::new(),
            loose: Model::new(64),
            forms: Model::new(2),
        }
    }

    pub(crate) fn put(&mut self, number: u64) {
        self.encoder.put(&mut self.loose, number);
    }

    /// Writes a column whose length the reader knows, perhaps as its difference from one of
    /// `references`.
    pub(crate) fn put_related(&mut self, column: &[i64], references: &[&[i64]]) {
        let references = usable(references, column.len());
        if references.is_empty() {
            return self.put_column(column);
        }
        let less = |reference: &[i64], length| {
            Vec::from_iter(
                column
                    .iter()
                    .zip(reference)
                    .take(length)
                    .map(|(one, other)| one.wrapping_sub(*other)),
            )
        };
        let cost = |sample: &[i64]| Scale::of(sample).cheapest(sample).0;
        let alone = cost(&column[..column.len().min(REFERENCE_SAMPLE)]);
        let costs = references
            .iter()
            .map(|reference| cost(&less(reference, REFERENCE_SAMPLE)));
        let best = costs
            .zip(0..)
            .min()
            .filter(|(cost, _)| cost + cost / 8 + 16 < alone)
            .map(|(_, index)| index);
        self.put(best.map_or(0, |index| index as u64 + 1));
        match best {
            Some(index) => self.put_column(&less(references[index], usize::MAX)),
            None => self.put_column(column),
        }
    }

    /// Writes a column whose length the reader knows.
    pub(crate) fn put_column(&mut self, column: &[i64]) {
        self.put_as_best(column, true);
    }

    fn put_as_best(&mut self, column: &[i64], may_index: bool) {
        if column.len() < MIN_LENGTH {
            return column.iter().for_each(|number| self.put(zigzag(*number)));
        }
        let scale = Scale::of(column);
        if scale.step == 0 {
            self.encoder.put(&mut self.forms, CONSTANT);
            return self.put(zigzag(scale.least));
        }
        let sample = &column[..column.len().min(SAMPLE)];
        let (cost, form) = scale.cheapest(sample);
        if may_index && scale.longest > 8 && cost > sample.len() as u64 {
            let (indexes, firsts) = index(sample);
            let indexed = estimate(indexes.into_iter()) + Scale::of(&firsts).cheapest(&firsts).0;
            if indexed < cost {
                let (indexes, firsts) = index(column);
                self.encoder.put(&mut self.forms, DICTIONARY);
                self.put_symbols(&indexes);
                return self.put_as_best(&firsts, false);
            }
        }
        self.encoder.put(&mut self.forms, form);
        self.put(zigzag(scale.least));
        self.put(scale.step - 1);
        if form == DELTA {
            self.put(scale.apply(column[0]));
            self.put_symbols(&Vec::from_iter(scale.deltas(column)));
        } else {
            self.put_symbols(&Vec::from_iter(
                column.iter().map(|number| scale.apply(*number)),
            ));
        }
    }

    /// Writes numbers as they are, under a model of their own.
    pub(crate) fn put_symbols(&mut self, symbols: &[u64]) {
        if symbols.len() < MIN_LENGTH {
            return symbols.iter().for_each(|symbol| self.put(*symbol));
        }
        let longest = bit_length(symbols.iter().fold(0, |all, symbol| all | symbol));
        self.put(longest.into());
        let mut model = Model::new(longest);
        symbols
            .iter()
            .for_each(|symbol| self.encoder.put(&mut model, *symbol));
    }

    pub(crate) fn finish(self, bytes: &mut Vec<u8>) {
        self.encoder.finish(bytes);
    }
}

/// Mirrors [`NumberWriter`], and refuses to make more numbers than its budget.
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

/// Turns values into 0 for a first appearance or else the number of that appearance, and the list
/// of those.
pub(super) fn index<T: Copy + Eq + std::hash::Hash>(values: &[T]) -> (Vec<u64>, Vec<T>) {
    let (mut known, mut firsts) = (HashMap::default(), Vec::new());
    let index = |value: &T| {
        let mut is_first = false;
        let number = *known.entry(*value).or_insert_with(|| {
            is_first = true;
            firsts.push(*value);
            firsts.len() as u64
        });
        if is_first { 0 } else { number }
    };
    (values.iter().map(index).collect(), firsts)
}

pub(super) fn count_firsts(indexes: &[u64]) -> usize {
    indexes.iter().filter(|index| **index == 0).count()
}

/// Undoes [`index`].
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

/// Maps a column onto small unsigned numbers.
#[derive(Clone, Copy)]
struct Scale {
    least: i64,
    /// The greatest common divisor of the distances from `least`; 0 if all numbers are the same.
    step: u64,
    longest: u32,
}

impl Scale {
    fn of(column: &[i64]) -> Self {
        let least = column.iter().copied().min().unwrap_or(0);
        let greatest = column.iter().copied().max().unwrap_or(0);
        let mut step = greatest.abs_diff(least);
        for number in column {
            if step <= 1 {
                break;
            }
            let mut rest = number.abs_diff(least) % step;
            while rest != 0 {
                (step, rest) = (rest, step % rest);
            }
        }
        Self {
            least,
            step,
            longest: bit_length(greatest.abs_diff(least) / step.max(1)),
        }
    }

    fn apply(self, number: i64) -> u64 {
        let distance = number.abs_diff(self.least);
        if self.step > 1 {
            distance / self.step
        } else {
            distance
        }
    }

    fn deltas(self, column: &[i64]) -> impl Iterator<Item = u64> {
        column
            .windows(2)
            .map(move |pair| zigzag(self.apply(pair[1]).wrapping_sub(self.apply(pair[0])) as i64))
    }

    /// The bits that the cheaper of the plain and delta forms takes, and which that is.
    fn cheapest(self, sample: &[i64]) -> (u64, u64) {
        let plain = estimate(sample.iter().map(|number| self.apply(*number)));
        (plain, PLAIN).min((
            estimate(self.deltas(sample)) + u64::from(self.longest),
            DELTA,
        ))
    }
}

/// About how many bits the entropy coder takes for `symbols`.
fn estimate(symbols: impl Iterator<Item = u64>) -> u64 {
    let mut counts = [0u32; 65];
    symbols.for_each(|symbol| counts[bit_length(symbol) as usize] += 1);
    let total = counts.iter().sum::<u32>() as f32;
    let used = counts
        .into_iter()
        .zip(0u8..)
        .filter(|(count, _)| *count > 0);
    let bits = |(count, length): (u32, u8)| {
        count as f32 * (f32::from(length.max(1) - 1) + (total / count as f32).log2())
    };
    used.map(bits).sum::<f32>() as u64
}
