//! Functions of `bytea`, hashes, and encodings.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use sha2::Digest;

use super::string::{overlay_ends, substring_range};
use crate::forms::{parse_bytea, parse_hex, write_escaped_bytes, write_hex};
use crate::value::check_room;
use crate::{Call, Error, Library, Result, Value, bail, error, validate_utf8};

pub(super) fn declare(library: &mut Library) {
    library.scalar("||(bytea, bytea) -> bytea", |call| {
        concatenate(call, &[call.bytes(0), call.bytes(1)])
    });
    library.scalar("length octet_length(bytea) -> int4", |call| {
        Ok(call.bytes(0).len().into())
    });
    library.scalar("bit_length(bytea) -> int4", |call| {
        crate::cast::fit_integer(Some(call.bytes(0).len() as i64 * 8), call.result)
    });
    library.scalar("bit_count(bytea) -> int8", |call| {
        Ok(call
            .bytes(0)
            .iter()
            .map(|byte| byte.count_ones())
            .sum::<u32>()
            .into())
    });
    library.scalar("substr substring(bytea, int4) -> bytea", substring);
    library.scalar("substr substring(bytea, int4, int4) -> bytea", substring);
    library.scalar("overlay(bytea, bytea, int4) -> bytea", overlay);
    library.scalar("overlay(bytea, bytea, int4, int4) -> bytea", overlay);
    library.scalar("position(bytea, bytea) -> int4", |call| {
        Ok(memchr::memmem::find(call.bytes(0), call.bytes(1))
            .map_or(0, |at| at + 1)
            .into())
    });
    library.scalar("btrim(bytea, bytea) -> bytea", |call| {
        trim(call, true, true)
    });
    library.scalar("ltrim(bytea, bytea) -> bytea", |call| {
        trim(call, true, false)
    });
    library.scalar("rtrim(bytea, bytea) -> bytea", |call| {
        trim(call, false, true)
    });
    library.scalar("get_byte(bytea, int4) -> int4", |call| {
        Ok(u32::from(call.bytes(0)[index(call, call.bytes(0).len())?]).into())
    });
    library.scalar("set_byte(bytea, int4, int4) -> bytea", |call| {
        let mut bytes = call.bytes(0).to_vec();
        bytes[index(call, call.bytes(0).len())?] = call.int(2) as u8;
        Ok(bytes.into())
    });
    library.scalar("get_bit(bytea, int8) -> int4", |call| {
        index(call, call.bytes(0).len() * 8)
            .map(|at| u32::from(call.bytes(0)[at / 8] >> (at % 8) & 1).into())
    });
    library.scalar("set_bit(bytea, int8, int4) -> bytea", |call| {
        let (mut bytes, at) = (
            call.bytes(0).to_vec(),
            index(call, call.bytes(0).len() * 8)?,
        );
        bytes[at / 8] = bytes[at / 8] & !(1 << (at % 8)) | new_bit(call)? << (at % 8);
        Ok(bytes.into())
    });

    library.scalar("md5(text) -> text", |call| {
        Ok(hex(&md5::Md5::digest(call.text(0))))
    });
    library.scalar("md5(bytea) -> text", |call| {
        Ok(hex(&md5::Md5::digest(call.bytes(0))))
    });
    library.scalar("sha224(bytea) -> bytea", digest::<sha2::Sha224>);
    library.scalar("sha256(bytea) -> bytea", digest::<sha2::Sha256>);
    library.scalar("sha384(bytea) -> bytea", digest::<sha2::Sha384>);
    library.scalar("sha512(bytea) -> bytea", digest::<sha2::Sha512>);

    library.scalar("encode(bytea, text) -> text", encode);
    library.scalar("decode(text, text) -> bytea", decode);
    library.scalar("convert_from(bytea, name) -> text", |call| {
        to_text(call.bytes(0), call.text(1)).map(Value::from)
    });
    library.scalar("convert_to(text, name) -> bytea", |call| {
        from_text(call.text(0), call.text(1))
    });
    library.scalar("convert(bytea, name, name) -> bytea", |call| {
        from_text(&to_text(call.bytes(0), call.text(1))?, call.text(2))
    });
}

fn concatenate(call: &Call, parts: &[&[u8]]) -> Result<Value> {
    check_room(parts.iter().map(|part| part.len()).sum(), call.context)
        .map(|()| parts.concat().into())
}

fn substring(call: &Call) -> Result<Value> {
    let (bytes, range) = (call.bytes(0), substring_range(call)?);
    Ok(bytes[range.start.min(bytes.len())..range.end.min(bytes.len())].into())
}

fn overlay(call: &Call) -> Result<Value> {
    let (bytes, (before, after)) = (call.bytes(0), overlay_ends(call, call.bytes(1).len())?);
    concatenate(
        call,
        &[
            &bytes[..before.min(bytes.len())],
            call.bytes(1),
            &bytes[after.min(bytes.len())..],
        ],
    )
}

fn trim(call: &Call, start: bool, end: bool) -> Result<Value> {
    let (bytes, mut is_unwanted) = (call.bytes(0), [false; 256]);
    for byte in call.bytes(1) {
        is_unwanted[usize::from(*byte)] = true;
    }
    let bytes = &bytes[bytes
        .iter()
        .take_while(|byte| start && is_unwanted[usize::from(**byte)])
        .count()..];
    Ok(bytes[..bytes.len()
        - bytes
            .iter()
            .rev()
            .take_while(|byte| end && is_unwanted[usize::from(**byte)])
            .count()]
        .into())
}

/// The second argument, as an index below `length`.
pub(super) fn index(call: &Call, length: usize) -> Result<usize> {
    let outside = || {
        error!(
            ARRAY_SUBSCRIPT_ERROR,
            "index {} out of valid range, 0..{}",
            call.int(1),
            length as i64 - 1
        )
    };
    usize::try_from(call.int(1))
        .ok()
        .filter(|&index| index < length)
        .ok_or_else(outside)
}

/// The third argument of `set_bit`.
pub(super) fn new_bit(call: &Call) -> Result<u8> {
    match call.int(2) {
        bit @ (0 | 1) => Ok(bit as u8),
        _ => bail!(INVALID_PARAMETER_VALUE, "new bit must be 0 or 1"),
    }
}

fn digest<D: Digest>(call: &Call) -> Result<Value> {
    Ok(D::digest(call.bytes(0))[..].into())
}

fn hex(bytes: &[u8]) -> Value {
    let mut text = Vec::new();
    write_hex(bytes, &mut text);
    Value::text(String::from_utf8_lossy(&text))
}

fn unknown_encoding(name: &str) -> Error {
    error!(INVALID_PARAMETER_VALUE, "unrecognized encoding: \"{name}\"")
}

fn encode(call: &Call) -> Result<Value> {
    let (bytes, mut text) = (call.bytes(0), Vec::new());
    check_room(bytes.len() * 2, call.context)?;
    match call.text(1).to_ascii_lowercase().as_str() {
        "hex" => write_hex(bytes, &mut text),
        "escape" => write_escaped_bytes(bytes, 0x01..=0x7f, &mut text),
        // Each full line of 76 characters ends in a newline.
        "base64" => bytes.chunks(57).for_each(|line| {
            text.extend(
                STANDARD
                    .encode(line)
                    .bytes()
                    .chain((line.len() == 57).then_some(b'\n')),
            )
        }),
        _ => return Err(unknown_encoding(call.text(1))),
    }
    Ok(Value::text(String::from_utf8_lossy(&text)))
}

fn decode(call: &Call) -> Result<Value> {
    let text = call.text(0);
    match call.text(1).to_ascii_lowercase().as_str() {
        "hex" => parse_hex(text),
        "escape" if text.starts_with("\\x") => Err(error!(
            INVALID_TEXT_REPRESENTATION,
            "invalid input syntax for type bytea"
        )),
        "escape" => parse_bytea(text),
        "base64" => STANDARD
            .decode(text.replace(crate::forms::is_space, ""))
            .map_err(|problem| {
                error!(INVALID_PARAMETER_VALUE, "invalid base64 sequence")
                    .with_detail(problem.to_string())
            }),
        _ => Err(unknown_encoding(call.text(1))),
    }
    .map(Value::from)
}

/// Whether a character set is Latin-1. The only other that is supported is UTF-8.
fn is_latin(name: &str) -> Result<bool> {
    match name.to_ascii_lowercase().replace(['-', '_'], "").as_str() {
        "utf8" | "unicode" | "sqlascii" => Ok(false),
        "latin1" | "iso88591" => Ok(true),
        _ => Err(Error::unsupported(format_args!("encoding \"{name}\""))),
    }
}

fn to_text(bytes: &[u8], encoding: &str) -> Result<String> {
    match is_latin(encoding)? && !bytes.contains(&0) {
        true => Ok(bytes.iter().copied().map(char::from).collect()),
        false => validate_utf8(bytes).map(str::to_owned),
    }
}

fn from_text(text: &str, encoding: &str) -> Result<Value> {
    if !is_latin(encoding)? {
        return Ok(text.as_bytes().into());
    }
    let untranslatable = |character| {
        error!(
            UNTRANSLATABLE_CHARACTER,
            "character \"{character}\" has no equivalent in encoding \"LATIN1\""
        )
    };
    let bytes = text
        .chars()
        .map(|character| u8::try_from(character).map_err(|_| untranslatable(character)));
    bytes.collect::<Result<Vec<_>>>().map(Value::from)
}
