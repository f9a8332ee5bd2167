//! The strings that a chunk must spell out. Text is coded in one of two ways.
//!
//! *By letters*, the strings go to zstd end to end, which is best where whole phrases recur. *By
//! words*, each word that recurs is spelt once, and is then sent as its rank by frequency, which is
//! best for free text.
//!
//! ```text
//! | way | length of the letters when decompressed, or 0 if they are not compressed | letters: sized | numbers |
//! ```

use super::numbers::NumberReader;
use super::strings::Strings;
use super::{MAX_SLOTS, MAX_VALUE_BYTES};
use crate::error::Result;
use crate::proto::chunk::decode::decompress;
use crate::proto::chunk::{NONSENSE, TOO_LARGE};
use crate::proto::codec::ByteReader;

const NO_STRINGS: u8 = 0;
const BY_LETTERS: u8 = 1;
const BY_WORDS: u8 = 2;

const MAX_WORDS: usize = 1 << 20;

/// The strings of all columns, one after another.
pub(super) fn decode(reader: &mut ByteReader) -> Result<Strings> {
    let (way, mut strings) = (reader.byte()?, Strings::default());
    if way == NO_STRINGS {
        return Ok(strings);
    }
    let letters = decompress(reader)?;
    let mut numbers = NumberReader::new(reader, MAX_SLOTS + MAX_WORDS)?;
    let sizes = get_sizes(&mut numbers)?;
    match way {
        BY_LETTERS => {
            let mut letters = ByteReader::new(&letters);
            sizes
                .into_iter()
                .try_for_each(|size| letters.take(size).map(|string| strings.push(string)))?;
        }
        BY_WORDS => join_words(&letters, &sizes, &mut numbers, &mut strings)?,
        _ => return Err(NONSENSE),
    }
    Ok(strings)
}

fn get_sizes(numbers: &mut NumberReader) -> Result<Vec<usize>> {
    let mut sizes = Vec::new();
    for _ in 0..numbers.get_up_to(MAX_SLOTS)? {
        let length = numbers.get_up_to(MAX_SLOTS - sizes.len())?;
        for size in numbers.get_column(length)? {
            sizes.push(
                usize::try_from(size)
                    .ok()
                    .filter(|size| *size <= MAX_VALUE_BYTES)
                    .ok_or(TOO_LARGE)?,
            );
        }
    }
    Ok(sizes)
}

fn join_words(
    letters: &[u8],
    counts: &[usize],
    numbers: &mut NumberReader,
    strings: &mut Strings,
) -> Result<()> {
    let mut spelt = letters.split(|byte| *byte == b' ');
    let recurring = Vec::from_iter(spelt.by_ref().take(numbers.get_up_to(MAX_WORDS)?));
    let mut ranks = numbers.get_symbols(counts.iter().sum())?.into_iter();
    for count in counts {
        for (index, rank) in ranks.by_ref().take(*count).enumerate() {
            let word = if rank == 0 {
                spelt.next()
            } else {
                recurring.get(rank as usize - 1).copied()
            };
            strings.bytes.extend((index > 0).then_some(b' '));
            strings.bytes.extend_from_slice(word.ok_or(NONSENSE)?);
            if strings.bytes.len() > MAX_VALUE_BYTES {
                return Err(TOO_LARGE);
            }
        }
        strings.end_string();
    }
    Ok(())
}
