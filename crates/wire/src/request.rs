//! Reads the messages that clients send. Nothing here trusts a count or a length.
//!
//! ```text
//! first packet:   | length u32 | version or request code u32 | body |
//! later messages: | tag u8 | length u32 | body |                      a length counts itself, and not the tag
//! ```

use bytes::Bytes;
use siding_sql::Format;
use siding_values::{Error, Result, bail, error};

const CANCEL_CODE: u32 = 80_877_102;
const TLS_CODE: u32 = 80_877_103;
const GSS_CODE: u32 = 80_877_104;

/// A packet that a connection may open with.
#[derive(Debug, PartialEq)]
pub(crate) enum Opening {
    Startup {
        minor_version: u16,
        parameters: Vec<(String, String)>,
    },
    Cancel {
        process_id: i32,
        secret: i32,
    },
    Tls,
    Gss,
}

impl Opening {
    pub(crate) fn read(body: &Bytes) -> Result<Self> {
        let mut fields = Fields::new(body);
        let opening = match fields.u32()? {
            CANCEL_CODE => Self::Cancel {
                process_id: fields.i32()?,
                secret: fields.i32()?,
            },
            TLS_CODE => Self::Tls,
            GSS_CODE => Self::Gss,
            version if version >> 16 == 3 => {
                let mut parameters = Vec::new();
                while let Some(name) = Some(fields.text()?).filter(|name| !name.is_empty()) {
                    parameters.push((name.into(), fields.text()?.into()));
                }
                Self::Startup {
                    minor_version: version as u16,
                    parameters,
                }
            }
            version => {
                let (major, minor) = (version >> 16, version as u16);
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "unsupported frontend protocol {major}.{minor}: server supports 3.0 to 3.0"
                )
            }
        };
        fields.end(opening)
    }
}

/// What Describe and Close name.
#[derive(Debug, PartialEq)]
pub(crate) enum Target<'a> {
    Statement(&'a str),
    Portal(&'a str),
}

/// A message of a client that has logged in.
#[derive(Debug, PartialEq)]
pub(crate) enum Request<'a> {
    Query(&'a str),
    Parse {
        name: &'a str,
        sql: &'a str,
        parameter_types: Vec<u32>,
    },
    Bind(Bind<'a>),
    Describe(Target<'a>),
    Execute {
        portal: &'a str,
        max_rows: u64,
    },
    Close(Target<'a>),
    Flush,
    Sync,
    FunctionCall,
    CopyData,
    CopyDone,
    CopyFail(&'a str),
    Terminate,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Bind<'a> {
    pub(crate) portal: &'a str,
    pub(crate) statement: &'a str,
    pub(crate) parameter_formats: Vec<Format>,
    pub(crate) parameters: Vec<Option<Bytes>>,
    pub(crate) result_formats: Vec<Format>,
}

impl<'a> Request<'a> {
    /// The tags that [`Request::read`] knows. After any other, the bytes that follow cannot be trusted to be a length.
    pub(crate) const TAGS: &'static [u8] = b"QPBDECHSFdcfX";

    pub(crate) fn read(tag: u8, body: &'a Bytes) -> Result<Self> {
        let mut fields = Fields::new(body);
        let request = match tag {
            b'Q' => Self::Query(fields.text()?),
            b'P' => Self::Parse {
                name: fields.text()?,
                sql: fields.text()?,
                parameter_types: fields.list(Fields::u32)?,
            },
            b'B' => Self::Bind(Bind {
                portal: fields.text()?,
                statement: fields.text()?,
                parameter_formats: fields.list(Fields::format)?,
                parameters: fields.list(Fields::value)?,
                result_formats: fields.list(Fields::format)?,
            }),
            b'D' => Self::Describe(fields.target()?),
            b'E' => Self::Execute {
                portal: fields.text()?,
                max_rows: fields.i32()?.try_into().unwrap_or(0),
            },
            b'C' => Self::Close(fields.target()?),
            b'H' => Self::Flush,
            b'S' => Self::Sync,
            b'F' => return Ok(Self::FunctionCall),
            b'd' => return Ok(Self::CopyData),
            b'c' => Self::CopyDone,
            b'f' => Self::CopyFail(fields.text()?),
            b'X' => Self::Terminate,
            _ => return Err(unknown_tag(tag)),
        };
        fields.end(request)
    }
}

pub(crate) fn unknown_tag(tag: u8) -> Error {
    error!(PROTOCOL_VIOLATION, "invalid frontend message type {tag}")
}

/// The mechanism that a client chose, and its first message.
pub(crate) fn read_sasl_initial_response(body: &Bytes) -> Result<(&str, Bytes)> {
    let mut fields = Fields::new(body);
    let response = (fields.text()?, fields.value()?.unwrap_or_default());
    fields.end(response)
}

/// What is left to read of a message's body.
struct Fields<'a> {
    body: &'a Bytes,
    rest: &'a [u8],
}

impl<'a> Fields<'a> {
    fn new(body: &'a Bytes) -> Self {
        Self { body, rest: body }
    }

    fn take(&mut self, count: usize) -> Result<&'a [u8]> {
        self.rest
            .split_off(..count)
            .ok_or_else(|| error!(PROTOCOL_VIOLATION, "insufficient data left in message"))
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("N bytes were taken"))
    }

    fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    fn i32(&mut self) -> Result<i32> {
        self.array().map(i32::from_be_bytes)
    }

    fn text(&mut self) -> Result<&'a str> {
        let Ok(text) = std::ffi::CStr::from_bytes_until_nul(self.rest) else {
            bail!(PROTOCOL_VIOLATION, "invalid string in message")
        };
        self.take(text.count_bytes() + 1)?;
        text.to_str().map_err(|invalid| {
            let byte = text.to_bytes()[invalid.valid_up_to()];
            error!(
                CHARACTER_NOT_IN_REPERTOIRE,
                "invalid byte sequence for encoding \"UTF8\": {byte:#04x}"
            )
        })
    }

    fn value(&mut self) -> Result<Option<Bytes>> {
        match self.i32()? {
            -1 => Ok(None),
            length => Ok(Some(
                self.body.slice_ref(self.take(length as u32 as usize)?),
            )),
        }
    }

    fn format(&mut self) -> Result<Format> {
        match self.array().map(i16::from_be_bytes)? {
            0 => Ok(Format::Text),
            1 => Ok(Format::Binary),
            code => bail!(INVALID_PARAMETER_VALUE, "unsupported format code: {code}"),
        }
    }

    fn target(&mut self) -> Result<Target<'a>> {
        match self.array()? {
            [b'S'] => Ok(Target::Statement(self.text()?)),
            [b'P'] => Ok(Target::Portal(self.text()?)),
            [kind] => bail!(
                PROTOCOL_VIOLATION,
                "invalid DESCRIBE or CLOSE message subtype {kind}"
            ),
        }
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let count = self.array().map(u16::from_be_bytes)?;
        (0..count).map(|_| item(self)).collect()
    }

    fn end<T>(self, message: T) -> Result<T> {
        if self.rest.is_empty() {
            Ok(message)
        } else {
            Err(error!(PROTOCOL_VIOLATION, "invalid message format"))
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const BIND: &[u8] = b"p\0s\0\0\x01\0\x01\0\x02\xff\xff\xff\xff\0\0\0\x02hi\0\0";

    #[test]
    fn bind_is_read_whole_or_not_at_all() {
        let expected = Bind {
            portal: "p",
            statement: "s",
            parameter_formats: vec![Format::Binary],
            parameters: vec![None, Some("hi".into())],
            result_formats: vec![],
        };
        assert_eq!(
            Request::read(b'B', &BIND.into()),
            Ok(Request::Bind(expected))
        );
        for length in 0..BIND.len() {
            assert_eq!(
                Request::read(b'B', &BIND[..length].into())
                    .unwrap_err()
                    .state
                    .as_str(),
                "08P01"
            );
        }
        assert!(Request::read(b'B', &[BIND, b"x"].concat().into()).is_err());
    }

    proptest! {
        /// Mostly zeros and ones, since other bytes seldom get past the first count.
        #[test]
        fn no_bytes_cause_a_panic(bytes in prop::collection::vec(prop_oneof![4 => 0..2_u8, 1 => any::<u8>()], 0..64)) {
            let body = Bytes::from(bytes);
            Request::TAGS.iter().for_each(|&tag| drop(Request::read(tag, &body)));
            let _ = read_sasl_initial_response(&body);
            let _ = Opening::read(&[&[0, 3, 0, 0], &body[..]].concat().into());
        }
    }
}
