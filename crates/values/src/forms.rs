//! The text and binary forms in which values cross the wire.

mod binary;
mod compound;
mod float;
mod input;
mod output;

pub(crate) use input::{parse_bytea, parse_float, parse_hex, truncate_name};
pub(crate) use output::{write_escaped_bytes, write_hex};

use crate::{Error, Result, bail, error};

/// Checks a client's bytes: 22021 unless they are UTF-8 with no NUL.
pub fn validate_utf8(bytes: &[u8]) -> Result<&str> {
    let bad = match str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => return Ok(text),
        Ok(_) => 0,
        Err(error) => bytes[error.valid_up_to()],
    };
    bail!(
        CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"UTF8\": 0x{bad:02x}"
    )
}

pub(crate) fn invalid_syntax(ty: impl std::fmt::Display, text: &str) -> Error {
    error!(
        INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type {ty}: \"{text}\""
    )
}

/// White space as C has it, which unlike Rust counts the vertical tab.
pub(crate) fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

pub(crate) fn trim(text: &str) -> &str {
    text.trim_matches(is_space)
}

/// Reads big-endian fields off the front of a binary form.
pub(crate) struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0
            .split_off(..length)
            .ok_or_else(|| error!(PROTOCOL_VIOLATION, "insufficient data left in message"))
    }

    fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    /// A text that ends with a zero.
    pub fn terminated_text(&mut self) -> Result<&'a str> {
        let length = memchr::memchr(0, self.0).unwrap_or(self.0.len());
        validate_utf8(&self.take(length + 1)?[..length])
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("the length was asked for"))
    }

    pub fn u16(&mut self) -> Result<u16> {
        self.array().map(u16::from_be_bytes)
    }

    fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    fn i32(&mut self) -> Result<i32> {
        self.array().map(i32::from_be_bytes)
    }

    fn i64(&mut self) -> Result<i64> {
        self.array().map(i64::from_be_bytes)
    }
}
