//! The strings that a chunk must spell out. Text is coded in two ways, and the shorter is sent.
//!
//! *By letters*, the strings go to zstd end to end, which is best where whole phrases recur. *By
//! words*, each word that recurs is spelt once, and is then sent as its rank by frequency, which is
//! best for free text.
//!
//! ```text
//! | way | length of the letters when decompressed, or 0 if they are not compressed | letters: sized | numbers |
//! ```

use std::borrow::Cow;
use std::cmp::Reverse;
use std::io::Read;

use foldhash::HashMap;

use super::numbers::{NONSENSE, NumberReader, NumberWriter};
use super::strings::Strings;
use super::{MAX_SLOTS, MAX_VALUE_BYTES};
use crate::error::{Error, Result};
use crate::proto::codec::{ByteReader, Put};

const NO_STRINGS: u8 = 0;
const BY_LETTERS: u8 = 1;
const BY_WORDS: u8 = 2;

const ZSTD_LEVEL: i32 = 3;
/// Fewer bytes than this do not shrink by more than zstd's own header.
const MIN_COMPRESSED_BYTES: usize = 128;
const MAX_WORDS: usize = 1 << 20;
const TOO_LARGE: Error = Error::Malformed("it is too large when decompressed");

pub(super) fn encode(columns: &[Strings], is_text: bool, bytes: &mut Vec<u8>) -> Result<()> {
    if columns.is_empty() {
        bytes.push(NO_STRINGS);
        return Ok(());
    }
    let size: usize = columns.iter().map(|column| column.bytes.len()).sum();
    let columns = Vec::from_iter(columns.iter().map(Strings::slices));
    let by_letters = by_letters(&columns)?;
    let by_words = (is_text && size >= MIN_COMPRESSED_BYTES)
        .then(|| by_words(&columns))
        .flatten()
        .transpose()?;
    bytes.extend(
        by_words
            .filter(|by_words| by_words.len() < by_letters.len())
            .unwrap_or(by_letters),
    );
    Ok(())
}

fn by_letters(columns: &[Vec<&[u8]>]) -> Result<Vec<u8>> {
    let mut numbers = NumberWriter::new();
    put_sizes(&mut numbers, columns, <[u8]>::len);
    finish(BY_LETTERS, &columns.concat().concat(), numbers)
}

/// The letters are the words that recur, commonest first, and then those that do not, each followed
/// by a space.
fn by_words(columns: &[Vec<&[u8]>]) -> Option<Result<Vec<u8>>> {
    let (mut known, mut words, mut uses) =
        (HashMap::default(), Vec::<(&[u8], u32)>::new(), Vec::new());
    for word in columns
        .iter()
        .flatten()
        .flat_map(|string| string.split(|byte| *byte == b' '))
    {
        let number = *known.entry(word).or_insert_with(|| {
            words.push((word, 0));
            words.len() - 1
        });
        words[number].1 += 1;
        uses.push(number);
        if uses.len() > MAX_WORDS {
            return None;
        }
    }
    // Words of about the same frequency go alphabetically, which zstd likes and the entropy coder
    // does not mind.
    let (mut order, once): (Vec<usize>, Vec<usize>) =
        (0..words.len()).partition(|number| words[*number].1 > 1);
    order.sort_unstable_by_key(|number| {
        (
            Reverse(u64::from(words[*number].1).pow(2).ilog2()),
            words[*number].0,
        )
    });
    let mut ranks = vec![0; words.len()];
    order
        .iter()
        .zip(1..)
        .for_each(|(number, rank)| ranks[*number] = rank);

    let mut numbers = NumberWriter::new();
    put_sizes(&mut numbers, columns, |string| {
        1 + string.iter().filter(|byte| **byte == b' ').count()
    });
    numbers.put(order.len() as u64);
    numbers.put_symbols(&Vec::from_iter(
        uses.into_iter().map(|number| ranks[number]),
    ));
    let mut letters = Vec::new();
    for number in order.into_iter().chain(once) {
        letters.extend_from_slice(words[number].0);
        letters.push(b' ');
    }
    Some(finish(BY_WORDS, &letters, numbers))
}

fn put_sizes(numbers: &mut NumberWriter, columns: &[Vec<&[u8]>], size: impl Fn(&[u8]) -> usize) {
    numbers.put(columns.len() as u64);
    for column in columns {
        numbers.put(column.len() as u64);
        numbers.put_column(&Vec::from_iter(
            column.iter().map(|string| size(string) as i64),
        ));
    }
}

fn finish(way: u8, letters: &[u8], numbers: NumberWriter) -> Result<Vec<u8>> {
    let compressed =
        (letters.len() >= MIN_COMPRESSED_BYTES).then(|| zstd::bulk::compress(letters, ZSTD_LEVEL));
    let compressed = compressed
        .transpose()?
        .filter(|compressed| compressed.len() < letters.len());
    let mut bytes = vec![way];
    bytes.put_varint(if compressed.is_some() {
        letters.len() as u64
    } else {
        0
    });
    bytes.put_bytes(compressed.as_deref().unwrap_or(letters));
    numbers.finish(&mut bytes);
    Ok(bytes)
}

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

fn decompress<'a>(reader: &mut ByteReader<'a>) -> Result<Cow<'a, [u8]>> {
    const BAD: Error = Error::Malformed("it is badly compressed");
    let (length, bytes) = (reader.narrow::<usize>()?, reader.bytes()?);
    if length == 0 {
        return Ok(bytes.into());
    }
    if length > MAX_VALUE_BYTES {
        return Err(TOO_LARGE);
    }
    let mut plain = Vec::with_capacity(length);
    zstd::Decoder::with_buffer(bytes)?
        .take(length as u64 + 1)
        .read_to_end(&mut plain)
        .or(Err(BAD))?;
    if plain.len() == length {
        Ok(plain.into())
    } else {
        Err(BAD)
    }
}
