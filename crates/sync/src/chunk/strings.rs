//! Columns of byte strings. A string that its column has had before is sent as a number; the rest go to zstd.
//!
//! Text from all columns shares one zstd frame, since notes in different tables use the same words. Columns that are not
//! text, such as uuids, go to a second one, where they do not spoil the statistics of the first.

use std::borrow::Cow;
use std::io::Read;

use super::numbers::{NONSENSE, NumberReader, NumberWriter, count_firsts, index, look_up};
use crate::codec::{Put, Reader};
use crate::error::{Error, Result};

const ZSTD_LEVEL: i32 = 3;
/// Fewer bytes than this do not shrink by more than zstd's own header.
const MIN_COMPRESSED_BYTES: usize = 128;

/// The strings of one column, end to end.
#[derive(Default)]
pub(super) struct Strings {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Strings {
    pub fn push(&mut self, string: &[u8]) {
        self.bytes.extend_from_slice(string);
        self.ends.push(self.bytes.len());
    }

    fn slices(&self) -> Vec<&[u8]> {
        let starts = [&0].into_iter().chain(&self.ends);
        starts.zip(&self.ends).map(|(start, end)| &self.bytes[*start..*end]).collect()
    }

    fn is_text(&self) -> bool {
        let sample = &self.bytes[..self.bytes.len().min(512)];
        sample.iter().filter(|byte| byte.is_ascii_graphic() || **byte == b' ').count() * 2 > sample.len()
    }
}

/// The bytes of all string columns: those of binary columns, then those of text.
#[derive(Default)]
pub(super) struct StringWriter([Vec<u8>; 2]);

impl StringWriter {
    pub fn put_column(&mut self, numbers: &mut NumberWriter, column: &Strings) {
        if column.ends.is_empty() {
            return;
        }
        let (indexes, firsts) = index(&column.slices());
        let is_text = column.is_text();
        numbers.put(is_text.into());
        numbers.put_symbols(&indexes[1..]);
        numbers.put_column(&Vec::from_iter(firsts.iter().map(|string| string.len() as i64)));
        firsts.iter().for_each(|string| self.0[usize::from(is_text)].extend_from_slice(string));
    }

    /// Twice: `| length when decompressed, or 0 if it is not compressed | bytes: sized |`
    pub fn finish(self, bytes: &mut Vec<u8>) -> Result<()> {
        for plain in self.0 {
            let compress = || zstd::bulk::compress(&plain, ZSTD_LEVEL);
            let compressed = (plain.len() >= MIN_COMPRESSED_BYTES).then(compress).transpose()?;
            let compressed = compressed.filter(|compressed| compressed.len() < plain.len());
            bytes.put_varint(if compressed.is_some() { plain.len() as u64 } else { 0 });
            bytes.put_bytes(compressed.as_ref().unwrap_or(&plain));
        }
        Ok(())
    }
}

/// Undoes [`StringWriter::finish`] for one of the two streams.
pub(super) fn decompress<'a>(reader: &mut Reader<'a>, limit: usize) -> Result<Cow<'a, [u8]>> {
    const BAD: Error = Error::Malformed("it is badly compressed");
    let (length, bytes) = (reader.narrow::<usize>()?, reader.bytes()?);
    if length == 0 {
        return Ok(bytes.into());
    }
    if length > limit {
        return Err(Error::Malformed("it is too large when decompressed"));
    }
    let mut plain = Vec::with_capacity(length);
    let decoder = zstd::Decoder::with_buffer(bytes)?;
    decoder.take(length as u64 + 1).read_to_end(&mut plain).or(Err(BAD))?;
    if plain.len() == length { Ok(plain.into()) } else { Err(BAD) }
}

pub(super) struct StringReader<'a>(pub [Reader<'a>; 2]);

impl<'a> StringReader<'a> {
    pub fn get_column(&mut self, numbers: &mut NumberReader, length: usize) -> Result<Vec<&'a [u8]>> {
        if length == 0 {
            return Ok(Vec::new());
        }
        let stream = &mut self.0[numbers.get_up_to(1)?];
        let indexes = [vec![0], numbers.get_symbols(length - 1)?].concat();
        let lengths = numbers.get_column(count_firsts(&indexes))?;
        let take = |length: i64| stream.take(length.try_into().or(Err(NONSENSE))?);
        look_up(&indexes, &lengths.into_iter().map(take).collect::<Result<Vec<_>>>()?)
    }
}
