//! Writes the rows of COPY TO, one message for each.

use siding_query::OutputColumn;
use siding_values::{Result, Value};

use super::options::{CopyFormat, Header, Options};
use super::reader::{BINARY_SIGNATURE, ESCAPES};
use crate::memory::TextLimit;
use crate::runner::Runner;
use crate::session::output::encode_row;
use crate::{Client, Format, Reply};

pub struct Writer<'a> {
    options: &'a Options,
    client: &'a mut dyn Client,
    /// What has not been sent yet.
    line: Vec<u8>,
    /// One value's text, before it is quoted or escaped.
    field: Vec<u8>,
}

impl<'a> Writer<'a> {
    pub fn new(options: &'a Options, client: &'a mut dyn Client) -> Self {
        Self {
            options,
            client,
            line: Vec::new(),
            field: Vec::new(),
        }
    }

    /// Writes the header. A binary one travels with the first row, as drivers expect.
    pub fn start(&mut self, names: &[String]) -> Result<()> {
        if self.options.format == CopyFormat::Binary {
            self.line = [BINARY_SIGNATURE, &[0; 8]].concat();
        } else if self.options.header == Header::Present {
            for (index, name) in names.iter().enumerate() {
                self.line
                    .extend((index > 0).then_some(self.options.delimiter));
                write_field(name.as_bytes(), false, self.options, &mut self.line);
            }
            self.line.push(b'\n');
            self.send()?;
        }
        Ok(())
    }

    pub fn row(&mut self, runner: &Runner, row: &[Value], columns: &[OutputColumn]) -> Result<()> {
        if self.options.format == CopyFormat::Binary {
            encode_row(
                runner,
                row,
                columns.iter().map(|column| &column.ty),
                &[Format::Binary],
                &mut self.line,
            )?;
            return self.send();
        }
        let mut limit = TextLimit::default();
        for (index, (value, column)) in row.iter().zip(columns).enumerate() {
            self.line
                .extend((index > 0).then_some(self.options.delimiter));
            let value = value.lend_loaded(runner)?;
            if value.is_null() {
                self.line.extend_from_slice(self.options.null.as_bytes());
                continue;
            }
            self.field.clear();
            value.write_text(&column.ty, runner, &mut self.field);
            limit.add(self.field.len(), runner)?;
            let like_end_marker = columns.len() == 1 && self.field == b"\\.";
            write_field(
                &self.field,
                self.options.force_quote[index] || like_end_marker,
                self.options,
                &mut self.line,
            );
        }
        self.line.push(b'\n');
        self.send()
    }

    pub fn finish(mut self) -> Result<()> {
        if self.options.format != CopyFormat::Binary {
            return Ok(());
        }
        self.line.extend((-1i16).to_be_bytes());
        self.send()
    }

    fn send(&mut self) -> Result<()> {
        match self.options.encoding {
            Some(encoding) => self
                .client
                .send(Reply::CopyData(&encoding.encode(&self.line)?))?,
            None => self.client.send(Reply::CopyData(&self.line))?,
        }
        self.line.clear();
        Ok(())
    }
}

fn write_field(text: &[u8], force_quote: bool, options: &Options, out: &mut Vec<u8>) {
    let needs_quotes = |byte: &u8| [options.delimiter, options.quote, b'\n', b'\r'].contains(byte);
    if options.format == CopyFormat::Text {
        // With no early exit, this tests many bytes at once.
        let is_special = |byte: u8| (byte < b' ') | (byte == b'\\') | (byte == options.delimiter);
        if !text.iter().fold(false, |any, byte| any | is_special(*byte)) {
            return out.extend_from_slice(text);
        }
        for &byte in text {
            match ESCAPES.iter().find(|(control, _)| *control == byte) {
                Some(&(_, letter)) => out.extend([b'\\', letter]),
                None if byte == b'\\' || byte == options.delimiter => out.extend([b'\\', byte]),
                None => out.push(byte),
            }
        }
    } else if force_quote || text == options.null.as_bytes() || text.iter().any(needs_quotes) {
        out.push(options.quote);
        for &byte in text {
            out.extend((byte == options.quote || byte == options.escape).then_some(options.escape));
            out.push(byte);
        }
        out.push(options.quote);
    } else {
        out.extend_from_slice(text);
    }
}
