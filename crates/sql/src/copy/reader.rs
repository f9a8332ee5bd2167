//! Cuts the data of COPY FROM into records and fields.
//!
//! The data arrives in pieces that may end anywhere. A [`Reader`] keeps what it has not used, and gives out a record
//! only when the whole of it is there. Binary data looks like this, with big-endian integers:
//!
//! ```text
//! | signature | flags: 4 | extension length: 4 | extension | record ... | -1: 2 |
//! record: | fields: 2 | length: 4 (-1 for NULL) | bytes | ... |
//! ```

use std::ops::Range;

use memchr::{memchr2, memchr3};
use siding_values::{Result, bail, error};

use super::options::{CopyFormat, Options};

pub const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

/// The most that one record may take, as in PostgreSQL. A `bytea` takes twice its size.
const RECORD_LIMIT: usize = 1 << 30;
/// A longer one must also fit the session's memory.
const UNCOUNTED_RECORD_LIMIT: usize = 256 << 20;

/// One row's fields, without their quotes and escapes.
#[derive(Default)]
pub struct Record {
    /// The line as it came, if it has too few fields or too many.
    pub misfit: Vec<u8>,
    bytes: Vec<u8>,
    fields: Vec<Option<Range<usize>>>,
}

impl Record {
    pub fn fields(&self) -> impl ExactSizeIterator<Item = Option<&[u8]>> {
        self.fields
            .iter()
            .map(|field| field.clone().map(|range| &self.bytes[range]))
    }

    pub fn size(&self) -> usize {
        self.bytes.len() + size_of_val(&self.fields[..])
    }

    /// Ends the field whose bytes began at `start`.
    fn end_field(&mut self, start: usize, null: bool) {
        self.fields.push((!null).then_some(start..self.bytes.len()));
    }
}

/// How lines end. The first line decides, and any other line break must be quoted or escaped.
#[derive(Clone, Copy, PartialEq)]
enum LineEnd {
    Lf,
    Cr,
    CrLf,
}

pub struct Reader<'a> {
    options: &'a Options,
    buffer: Vec<u8>,
    /// Where the next record starts.
    start: usize,
    /// How far past `start` the search for the end of a line has come, and whether that is inside quotes.
    searched: usize,
    in_quotes: bool,
    line_end: Option<LineEnd>,
    header_due: bool,
    input_ended: bool,
    /// The end marker was read.
    finished: bool,
}

impl<'a> Reader<'a> {
    pub fn new(options: &'a Options) -> Self {
        let header_due = options.format == CopyFormat::Binary;
        let buffer = Vec::new();
        Self {
            options,
            buffer,
            start: 0,
            searched: 0,
            in_quotes: false,
            line_end: None,
            header_due,
            input_ended: false,
            finished: false,
        }
    }

    /// Adds a piece of data, or with `None` says that there is no more.
    pub fn push(&mut self, piece: Option<&[u8]>) -> Result<()> {
        self.buffer.drain(..std::mem::take(&mut self.start));
        if self.buffer.len() > RECORD_LIMIT {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "a row of COPY data is longer than {} MB",
                RECORD_LIMIT >> 20
            );
        }
        match piece {
            Some([_, ..]) if self.finished && self.options.format == CopyFormat::Binary => {
                return Err(data_after_end());
            }
            Some(_) if self.finished => {}
            Some(piece) if let Some(encoding) = self.options.encoding => self
                .buffer
                .extend_from_slice(encoding.decode(piece)?.as_bytes()),
            Some(piece) => self.buffer.extend_from_slice(piece),
            None => self.input_ended = true,
        }
        Ok(())
    }

    /// To be called between two pieces.
    pub fn check_room(&self, context: &dyn siding_values::Context) -> Result<()> {
        match self.buffer.len() - self.start {
            ..=UNCOUNTED_RECORD_LIMIT => Ok(()),
            unfinished => context.check_room(unfinished),
        }
    }

    /// Reads the next record, if all of it has arrived.
    pub fn next(&mut self, record: &mut Record) -> Result<bool> {
        record.bytes.clear();
        record.fields.clear();
        if self.finished {
            return Ok(false);
        } else if self.options.format == CopyFormat::Binary {
            return self.next_binary(record);
        }
        let Some(line) = self.next_line()? else {
            return Ok(false);
        };
        let line = &self.buffer[line];
        if line == b"\\." {
            self.finished = true;
        } else if self.options.format == CopyFormat::Csv {
            split_csv(line, self.options, record);
        } else if let Some(marker) = find_end_marker(line) {
            if marker + 2 < line.len() {
                bail!(BAD_COPY_FILE_FORMAT, "end-of-copy marker corrupt");
            }
            // As in PostgreSQL 15, what comes before the marker is the last row.
            split_text(&line[..marker], self.options, record);
            self.finished = true;
            return Ok(true);
        } else {
            split_text(line, self.options, record);
        }
        if record.fields.len() != self.options.force_null.len() {
            line.clone_into(&mut record.misfit);
        }
        Ok(!self.finished)
    }

    fn next_line(&mut self) -> Result<Option<Range<usize>>> {
        let rest = self.buffer.len() - self.start;
        let (length, taken) = match self.find_newline() {
            Some(length) => match self.read_line_end(length)? {
                Some(LineEnd::CrLf) => (length, length + 2),
                Some(_) => (length, length + 1),
                None => return Ok(None),
            },
            None if !self.input_ended || rest == 0 => return Ok(None),
            None if self.in_quotes => bail!(BAD_COPY_FILE_FORMAT, "unterminated CSV quoted field"),
            None => (rest, rest),
        };
        let line = self.start..self.start + length;
        (self.start, self.searched) = (self.start + taken, 0);
        Ok(Some(line))
    }

    /// The line break that is `at` bytes into the line, or `None` if the next piece must show what it is.
    fn read_line_end(&mut self, at: usize) -> Result<Option<LineEnd>> {
        let found = match &self.buffer[self.start + at..] {
            [b'\n', ..] => LineEnd::Lf,
            _ if self.line_end == Some(LineEnd::Cr) => LineEnd::Cr,
            [_, b'\n', ..] => LineEnd::CrLf,
            [_] if !self.input_ended => {
                self.searched = at;
                return Ok(None);
            }
            _ => LineEnd::Cr,
        };
        if *self.line_end.get_or_insert(found) != found {
            let kind = if self.options.format == CopyFormat::Csv {
                "unquoted"
            } else {
                "literal"
            };
            let character = if found == LineEnd::Lf {
                "newline"
            } else {
                "carriage return"
            };
            let error = error!(BAD_COPY_FILE_FORMAT, "{kind} {character} found in data");
            return Err(error.with_hint(
                "End all lines in the same way, and quote or escape the line breaks within values.",
            ));
        }
        Ok(Some(found))
    }

    fn find_newline(&mut self) -> Option<usize> {
        let data = &self.buffer[self.start..];
        let (csv, quote, escape) = (
            self.options.format == CopyFormat::Csv,
            self.options.quote,
            self.options.escape,
        );
        loop {
            let unsearched = data.get(self.searched..)?;
            let found = match (csv, self.in_quotes) {
                (true, true) => memchr2(quote, escape, unsearched),
                (true, false) => memchr3(b'\n', b'\r', quote, unsearched),
                (false, _) => memchr3(b'\n', b'\r', b'\\', unsearched),
            };
            let Some(at) = found.map(|offset| self.searched + offset) else {
                self.searched = data.len();
                return None;
            };
            self.searched = at + 1;
            match data[at] {
                b'\n' | b'\r' if !self.in_quotes => return Some(at),
                byte if csv && byte == quote => self.in_quotes = !self.in_quotes,
                byte if !csv || (byte == escape && self.in_quotes) => self.searched += 1,
                _ => {}
            }
        }
    }

    fn next_binary(&mut self, record: &mut Record) -> Result<bool> {
        let mut data = &self.buffer[self.start..];
        let complete = match self.header_due {
            true => read_binary_header(&mut data)?,
            false if data.is_empty() => return Ok(false),
            false if let Some(rest) = data.strip_prefix(&[0xff, 0xff]) => {
                if !rest.is_empty() {
                    return Err(data_after_end());
                }
                self.finished = true;
                return Ok(false);
            }
            false => read_binary_record(&mut data, record).is_some(),
        };
        if !complete {
            return if self.input_ended {
                bail!(BAD_COPY_FILE_FORMAT, "unexpected EOF in COPY data")
            } else {
                Ok(false)
            };
        }
        self.start = self.buffer.len() - data.len();
        if std::mem::take(&mut self.header_due) {
            self.next_binary(record)
        } else {
            Ok(true)
        }
    }
}

fn take<const N: usize>(data: &mut &[u8]) -> Option<[u8; N]> {
    data.split_off(..N)?.try_into().ok()
}

fn data_after_end() -> siding_values::Error {
    siding_values::error!(BAD_COPY_FILE_FORMAT, "received copy data after EOF marker")
}

fn read_binary_header(data: &mut &[u8]) -> Result<bool> {
    let Some(signature) = data.split_off(..BINARY_SIGNATURE.len()) else {
        return Ok(false);
    };
    if signature != BINARY_SIGNATURE {
        bail!(BAD_COPY_FILE_FORMAT, "COPY file signature not recognized");
    }
    let (Some(flags), Some(extension)) = (take(data), take(data)) else {
        return Ok(false);
    };
    if u32::from_be_bytes(flags) >> 16 != 0 {
        bail!(
            BAD_COPY_FILE_FORMAT,
            "unrecognized critical flags in COPY file header"
        );
    }
    Ok(data
        .split_off(..u32::from_be_bytes(extension) as usize)
        .is_some())
}

fn read_binary_record(data: &mut &[u8], record: &mut Record) -> Option<()> {
    for _ in 0..u16::from_be_bytes(take(data)?) {
        let (start, length) = (record.bytes.len(), u32::from_be_bytes(take(data)?));
        if length != u32::MAX {
            record
                .bytes
                .extend_from_slice(data.split_off(..length as usize)?);
        }
        record.end_field(start, length == u32::MAX);
    }
    Some(())
}

fn split_text(line: &[u8], options: &Options, record: &mut Record) {
    let (mut at, mut raw_start, mut start) = (0, 0, 0);
    loop {
        let stop =
            memchr2(options.delimiter, b'\\', &line[at..]).map_or(line.len(), |offset| at + offset);
        record.bytes.extend_from_slice(&line[at..stop]);
        at = stop + 1;
        if line.get(stop) == Some(&b'\\') {
            at += unescape(&line[at..], &mut record.bytes);
            continue;
        }
        record.end_field(start, &line[raw_start..stop] == options.null.as_bytes());
        if stop == line.len() {
            return;
        }
        (raw_start, start) = (at, record.bytes.len());
    }
}

/// Where a line of the text format has `\.`, whose backslash is not itself escaped.
fn find_end_marker(line: &[u8]) -> Option<usize> {
    let mut at = 0;
    loop {
        at += memchr::memchr(b'\\', line.get(at..)?)?;
        if line.get(at + 1) == Some(&b'.') {
            return Some(at);
        }
        at += 2;
    }
}

/// Decodes what follows a backslash, and returns its length.
fn unescape(text: &[u8], out: &mut Vec<u8>) -> usize {
    let number = |digits: &[u8], radix: u32, most: usize| {
        let digits = digits
            .iter()
            .take(most)
            .map_while(|&digit| char::from(digit).to_digit(radix));
        digits.fold((0, 0), |(value, length), digit| {
            ((u32::from(value) * radix + digit) as u8, length + 1)
        })
    };
    let (byte, length) = match text {
        [] => return 0,
        [b'0'..=b'7', ..] => number(text, 8, 3),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
            let (byte, length) = number(&text[1..], 16, 2);
            (byte, length + 1)
        }
        [letter, ..] => (
            ESCAPES
                .iter()
                .find(|(_, known)| known == letter)
                .map_or(*letter, |(byte, _)| *byte),
            1,
        ),
    };
    out.push(byte);
    length
}

/// The control characters that the text format writes as a backslash and a letter.
pub const ESCAPES: [(u8, u8); 6] = [
    (8, b'b'),
    (12, b'f'),
    (b'\n', b'n'),
    (b'\r', b'r'),
    (b'\t', b't'),
    (11, b'v'),
];

fn split_csv(line: &[u8], options: &Options, record: &mut Record) {
    let (mut at, mut start, mut quoted) = (0, 0, false);
    loop {
        let stop = memchr2(options.delimiter, options.quote, &line[at..])
            .map_or(line.len(), |offset| at + offset);
        record.bytes.extend_from_slice(&line[at..stop]);
        at = stop + 1;
        if line.get(stop) == Some(&options.quote) {
            at += unquote(&line[at..], options, &mut record.bytes);
            quoted = true;
            continue;
        }
        let forced = |columns: &[bool]| columns.get(record.fields.len()) == Some(&true);
        let may_be_null = if quoted {
            forced(&options.force_null)
        } else {
            !forced(&options.force_not_null)
        };
        record.end_field(
            start,
            may_be_null && &record.bytes[start..] == options.null.as_bytes(),
        );
        if stop == line.len() {
            return;
        }
        (start, quoted) = (record.bytes.len(), false);
    }
}

/// Decodes what follows an opening quote, and returns its length with the closing one.
fn unquote(text: &[u8], options: &Options, out: &mut Vec<u8>) -> usize {
    let mut at = 0;
    while let Some(offset) = memchr2(options.quote, options.escape, &text[at..]) {
        out.extend_from_slice(&text[at..at + offset]);
        at += offset;
        match (text[at], text.get(at + 1)) {
            (byte, Some(&next))
                if byte == options.escape && (next == options.quote || next == options.escape) =>
            {
                out.push(next);
                at += 2;
            }
            (byte, _) if byte == options.quote => return at + 1,
            (byte, _) => {
                out.push(byte);
                at += 1;
            }
        }
    }
    text.len()
}
