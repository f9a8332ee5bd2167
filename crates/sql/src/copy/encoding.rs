//! The encodings of COPY besides UTF-8. Each has one byte for a character, so data may be cut anywhere.

use std::borrow::Cow;

use encoding_rs::mem;
use siding_values::{Error, Result, error, validate_utf8};

#[derive(Clone, Copy, Debug)]
pub enum Encoding {
    /// The library follows browsers, to which this name means WIN1252.
    Latin1,
    Other(&'static encoding_rs::Encoding),
}

impl Encoding {
    pub fn named(name: &str) -> Result<Self> {
        let label = match name.to_ascii_lowercase().replace(['-', '_'], "").as_str() {
            "latin1" | "iso88591" => return Ok(Self::Latin1),
            "latin2" | "iso88592" => "iso-8859-2".to_owned(),
            "latin9" | "iso885915" => "iso-8859-15".to_owned(),
            other
                if let Some(number) =
                    other.strip_prefix("windows").or(other.strip_prefix("win")) =>
            {
                format!("windows-{number}")
            }
            _ => String::new(),
        };
        let found = encoding_rs::Encoding::for_label(label.as_bytes()).map(Self::Other);
        found.ok_or_else(|| Error::unsupported(format_args!("the encoding \"{name}\"")))
    }

    pub fn decode(self, bytes: &[u8]) -> Result<Cow<'_, str>> {
        match self {
            Self::Latin1 => Ok(mem::decode_latin1(bytes)),
            Self::Other(encoding) => encoding
                .decode_without_bom_handling_and_without_replacement(bytes)
                .filter(|text| has_all(encoding, text))
                .ok_or_else(|| {
                    error!(
                        UNTRANSLATABLE_CHARACTER,
                        "the data has a byte that is no character in {}",
                        encoding.name()
                    )
                }),
        }
    }

    pub fn encode(self, utf8: &[u8]) -> Result<Cow<'_, [u8]>> {
        let text = validate_utf8(utf8)?;
        let bytes = match self {
            Self::Latin1 => mem::is_str_latin1(text).then(|| mem::encode_latin1_lossy(text)),
            Self::Other(encoding) => {
                let (bytes, _, has_failed) = encoding.encode(text);
                (!has_failed && has_all(encoding, text)).then_some(bytes)
            }
        };
        bytes.ok_or_else(|| {
            error!(
                UNTRANSLATABLE_CHARACTER,
                "a character has no equivalent in the encoding of this COPY"
            )
        })
    }
}

/// The library follows browsers, which fill the gaps of Windows's encodings with control characters.
fn has_all(encoding: &'static encoding_rs::Encoding, text: &str) -> bool {
    !(encoding.name().starts_with("windows-")
        && text.contains(|it| ('\u{80}'..='\u{9f}').contains(&it)))
}
