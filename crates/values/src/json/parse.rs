//! The JSON parser. It is our own because numbers must stay exact, and because operators on `json` return slices of
//! the text as it was written.

use std::borrow::Cow;
use std::str::FromStr;

use super::Json;
use crate::value::{check_depth, check_room};
use crate::{Context, Error, NoSession, Numeric, Result, Text, error};

impl FromStr for Json {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::parse(text, &NoSession)
    }
}

impl Json {
    /// Reads a document within a session's memory.
    pub(crate) fn parse(text: &str, context: &dyn Context) -> Result<Self> {
        let mut parser = Parser {
            context,
            ..Parser::new(text)
        };
        let document = parser.value()?;
        parser.end().map(|()| document)
    }
}

/// Checks the text of a `json`.
pub(crate) fn validate(text: &str) -> Result<()> {
    let mut parser = Parser::new(text);
    parser.skip_value()?;
    parser.end()
}

pub(super) struct Parser<'a> {
    text: &'a str,
    at: usize,
    depth: usize,
    /// The memory that the values so far take, which can be many times that of their text.
    size: usize,
    context: &'a dyn Context,
}

impl<'a> Parser<'a> {
    pub fn new(text: &'a str) -> Self {
        Self {
            text,
            at: 0,
            depth: 0,
            size: 0,
            context: &NoSession,
        }
    }

    /// The next byte that is not white space.
    pub fn peek(&mut self) -> Option<u8> {
        self.skip_while(|byte| matches!(byte, b' ' | b'\t' | b'\n' | b'\r'));
        self.text.as_bytes().get(self.at).copied()
    }

    fn skip_while(&mut self, matches: impl Fn(u8) -> bool) -> &'a str {
        let start = self.at;
        self.at += self.text.as_bytes()[start..]
            .iter()
            .take_while(|&&byte| matches(byte))
            .count();
        &self.text[start..self.at]
    }

    fn take(&mut self, byte: u8) -> bool {
        let found = self.peek() == Some(byte);
        self.at += usize::from(found);
        found
    }

    fn invalid(detail: impl Into<String>) -> Error {
        error!(
            INVALID_TEXT_REPRESENTATION,
            "invalid input syntax for type json"
        )
        .with_detail(detail)
    }

    fn expected(&mut self, what: &str) -> Error {
        self.peek();
        match self.text[self.at..].chars().next() {
            Some(found) => Self::invalid(format!("Expected {what}, but found \"{found}\".")),
            None => Self::invalid("The input string ended unexpectedly."),
        }
    }

    fn end(&mut self) -> Result<()> {
        if self.peek().is_some() {
            Err(self.expected("end of input"))
        } else {
            Ok(())
        }
    }

    /// Reads the brackets and commas of an array or an object, and calls `item` for what is between them.
    pub fn items(
        &mut self,
        close: u8,
        mut item: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.at += 1;
        self.depth += 1;
        check_depth(self.depth)?;
        let mut more = !self.take(close);
        while more {
            item(self)?;
            self.size += size_of::<Json>();
            check_room(self.size, self.context)?;
            more = self.take(b',');
            if !more && !self.take(close) {
                return Err(self.expected(&format!("\",\" or \"{}\"", char::from(close))));
            }
        }
        self.depth -= 1;
        Ok(())
    }

    /// Reads a key and its colon, and gives the key as it was written.
    pub fn key(&mut self) -> Result<&'a str> {
        if self.peek() != Some(b'"') {
            return Err(self.expected("string"));
        }
        let key = self.string()?;
        if self.take(b':') {
            Ok(key)
        } else {
            Err(self.expected("\":\""))
        }
    }

    /// Checks a value and gives its text.
    pub fn skip_value(&mut self) -> Result<&'a str> {
        let first = self.peek();
        let start = self.at;
        match first {
            Some(b'[') => self.items(b']', |parser| parser.skip_value().map(drop))?,
            Some(b'{') => self.items(b'}', |parser| {
                parser.key().and_then(|_| parser.skip_value()).map(drop)
            })?,
            Some(b'"') => drop(self.string()?),
            _ => drop(self.word()?),
        }
        Ok(&self.text[start..self.at])
    }

    fn value(&mut self) -> Result<Json> {
        match self.peek() {
            Some(b'[') => {
                let mut elements = Vec::new();
                self.items(b']', |parser| {
                    parser.value().map(|element| elements.push(element))
                })?;
                Ok(Json::Array(elements))
            }
            Some(b'{') => {
                let mut members = Vec::new();
                self.items(b'}', |parser| {
                    members.push((Text::new(unescape(parser.key()?)?), parser.value()?));
                    Ok(())
                })?;
                Ok(Json::object(members))
            }
            Some(b'"') => Ok(Json::String(Text::new(unescape(self.string()?)?))),
            _ => Ok(match self.word()? {
                "null" => Json::Null,
                "true" => Json::Bool(true),
                "false" => Json::Bool(false),
                number => {
                    let number: Numeric = number.parse()?;
                    self.size += number.extra_size();
                    Json::Number(number)
                }
            }),
        }
    }

    /// Reads a number, `true`, `false` or `null`.
    fn word(&mut self) -> Result<&'a str> {
        match self.skip_while(|byte| {
            byte.is_ascii_alphanumeric() || b"+-._".contains(&byte) || byte >= 0x80
        }) {
            "" => Err(self.expected("JSON value")),
            word if matches!(word, "null" | "true" | "false") || is_number(word) => Ok(word),
            word => Err(Self::invalid(format!("Token \"{word}\" is invalid."))),
        }
    }

    /// Checks a string and gives what is between its quotes.
    fn string(&mut self) -> Result<&'a str> {
        self.at += 1;
        let start = self.at;
        loop {
            self.skip_while(|byte| byte >= b' ' && byte != b'"' && byte != b'\\');
            self.at += match self.text.as_bytes()[self.at..] {
                [b'"', ..] => break,
                [
                    b'\\',
                    b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't',
                    ..,
                ] => 2,
                [b'\\', b'u', a, b, c, d, ..] if [a, b, c, d].iter().all(u8::is_ascii_hexdigit) => {
                    6
                }
                [b'\\', ..] => return Err(Self::invalid("An escape sequence is invalid.")),
                [byte, ..] => {
                    return Err(Self::invalid(format!(
                        "Character with value 0x{byte:02x} must be escaped."
                    )));
                }
                [] => return Err(Self::invalid("The input string ended unexpectedly.")),
            };
        }
        self.at += 1;
        Ok(&self.text[start..self.at - 1])
    }
}

pub(super) fn is_number(word: &str) -> bool {
    let digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let unsigned = word.strip_prefix('-').unwrap_or(word);
    let (number, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = number.split_once('.').unwrap_or((number, "0"));
    digits(whole)
        && (whole == "0" || !whole.starts_with('0'))
        && digits(fraction)
        && digits(exponent.strip_prefix(['+', '-']).unwrap_or(exponent))
}

/// Undoes the escapes of a string that [`Parser::string`] has checked.
pub(super) fn unescape(escaped: &str) -> Result<Cow<'_, str>> {
    if !escaped.contains('\\') {
        return Ok(escaped.into());
    }
    let (mut text, mut rest) = (String::with_capacity(escaped.len()), escaped);
    while let Some((plain, escape)) = rest.split_once('\\') {
        text.push_str(plain);
        let (character, length) = match escape.as_bytes()[0] {
            b'u' => unicode_escape(escape)?,
            b'b' => ('\x08', 1),
            b'f' => ('\x0c', 1),
            b'n' => ('\n', 1),
            b'r' => ('\r', 1),
            b't' => ('\t', 1),
            other => (other.into(), 1),
        };
        text.push(character);
        rest = &escape[length..];
    }
    Ok((text + rest).into())
}

/// Reads `uXXXX`, or a surrogate pair `uXXXX\uXXXX`, and gives the character and the length.
fn unicode_escape(escape: &str) -> Result<(char, usize)> {
    let unit = |text: &str| u16::from_str_radix(text.strip_prefix('u')?.get(..4)?, 16).ok();
    let units = unit(escape)
        .into_iter()
        .chain(escape[5..].strip_prefix('\\').and_then(unit));
    match char::decode_utf16(units).next() {
        Some(Ok('\0')) => Err(error!(
            UNTRANSLATABLE_CHARACTER,
            "unsupported Unicode escape sequence"
        )
        .with_detail("\\u0000 cannot be converted to text.")),
        Some(Ok(character)) => Ok((character, character.len_utf16() * 6 - 1)),
        _ => Err(Parser::invalid("Unicode surrogates must come in pairs.")),
    }
}
