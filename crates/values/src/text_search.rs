//! Text search: documents as lists of lexemes, the queries that they match, and how a text becomes either.
//!
//! A value of `tsvector` or `tsquery` is its canonical text, so it is stored, compared and sent as any text is.
//! Which characters are letters, and their case, come from tables that are compiled in, so every node finds the same words.

mod configuration;
mod headline;
mod matching;
mod query;
mod query_parser;
mod rank;
mod stemming;
mod tokens;
pub(crate) mod trigrams;
pub(crate) mod unaccent;
mod vector;

pub use configuration::SearchConfiguration;
pub(crate) use headline::HeadlineOptions;
pub(crate) use query::{Connective, Node, Query};
pub(crate) use rank::{DEFAULT_WEIGHTS, cover_density, frequency_rank};
pub(crate) use vector::{Vector, Weight};

use icu_casemap::CaseMapper;
use icu_properties::props::{Alphabetic, GeneralCategory, GraphemeExtend};
use icu_properties::{CodePointMapData, CodePointSetData};

/// A combining accent counts as one, and so does a digit that is not ASCII. A zero-width non-joiner does not.
fn is_letter(character: char) -> bool {
    if character.is_ascii() || character == '\u{200c}' {
        return character.is_ascii_alphabetic();
    }
    CodePointSetData::new::<Alphabetic>().contains(character)
        || CodePointSetData::new::<GraphemeExtend>().contains(character)
        || CodePointMapData::<GeneralCategory>::new().get(character)
            == GeneralCategory::DecimalNumber
}

fn is_letter_or_digit(character: char) -> bool {
    character.is_ascii_digit() || is_letter(character)
}

/// One character at a time, so that a part of a word changes as it does in the whole.
fn lowercase(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    text.chars()
        .map(|it| CaseMapper::new().simple_lowercase(it))
        .collect()
}

/// Takes `prefix` off a text that starts with it.
fn eat(text: &mut &str, prefix: char) -> bool {
    text.strip_prefix(prefix).map(|rest| *text = rest).is_some()
}

/// Takes the characters that match off the start of a text.
fn eat_while<'a>(text: &mut &'a str, matches: impl Fn(char) -> bool) -> &'a str {
    let start;
    (start, *text) = text.split_at(text.find(|it| !matches(it)).unwrap_or(text.len()));
    start
}
