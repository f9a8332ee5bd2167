//! The configurations of text search, which turn tokens into lexemes: `simple`, and one for each language that has a stemmer.

use std::collections::{BTreeMap, HashSet};
use std::sync::OnceLock;

use rust_stemmers::{Algorithm, Stemmer};

use super::lowercase;
use super::stemming::{finnish, french};
use super::tokens::{Kind, Token, Tokens};
use super::vector::{Position, Vector, check_size};
use crate::{Context, Error, Result, error};

/// A longer word is no word of any language, and is not stemmed.
const STEMMED_BYTES_MAX: usize = 1000;
/// How many occurrences of a word are recorded.
const OCCURRENCES_MAX: usize = 255;

/// The languages that PostgreSQL has besides.
const MISSING: &str =
    "armenian basque catalan hindi indonesian irish lithuanian nepali serbian yiddish";

pub struct SearchConfiguration {
    /// Stored expressions and rows have it, so it never changes.
    pub oid: u32,
    pub name: &'static str,
    algorithm: Option<Algorithm>,
    stop_words: OnceLock<HashSet<&'static str>>,
}

const fn configuration(
    oid: u32,
    name: &'static str,
    algorithm: Option<Algorithm>,
) -> SearchConfiguration {
    SearchConfiguration {
        oid,
        name,
        algorithm,
        stop_words: OnceLock::new(),
    }
}

static ALL: [SearchConfiguration; 19] = [
    configuration(3748, "simple", None),
    configuration(13100, "arabic", Some(Algorithm::Arabic)),
    configuration(13101, "danish", Some(Algorithm::Danish)),
    configuration(13102, "dutch", Some(Algorithm::Dutch)),
    configuration(13103, "english", Some(Algorithm::English)),
    configuration(13104, "finnish", Some(Algorithm::Finnish)),
    configuration(13105, "french", Some(Algorithm::French)),
    configuration(13106, "german", Some(Algorithm::German)),
    configuration(13107, "greek", Some(Algorithm::Greek)),
    configuration(13108, "hungarian", Some(Algorithm::Hungarian)),
    configuration(13109, "italian", Some(Algorithm::Italian)),
    configuration(13110, "norwegian", Some(Algorithm::Norwegian)),
    configuration(13111, "portuguese", Some(Algorithm::Portuguese)),
    configuration(13112, "romanian", Some(Algorithm::Romanian)),
    configuration(13113, "russian", Some(Algorithm::Russian)),
    configuration(13114, "spanish", Some(Algorithm::Spanish)),
    configuration(13115, "swedish", Some(Algorithm::Swedish)),
    configuration(13116, "tamil", Some(Algorithm::Tamil)),
    configuration(13117, "turkish", Some(Algorithm::Turkish)),
];

impl SearchConfiguration {
    pub fn all() -> &'static [Self] {
        &ALL
    }

    pub fn with_oid(oid: u32) -> Result<&'static Self> {
        let found = ALL.iter().find(|it| it.oid == oid);
        found.ok_or_else(|| {
            error!(
                UNDEFINED_OBJECT,
                "text search configuration {oid} does not exist"
            )
        })
    }

    /// By its name as SQL writes it.
    pub fn named(written: &str) -> Result<&'static Self> {
        let name = written.trim().replace('"', "").to_ascii_lowercase();
        let name = name.strip_prefix("pg_catalog.").unwrap_or(&name);
        match ALL.iter().find(|it| it.name == name) {
            Some(found) => Ok(found),
            None if MISSING.split(' ').any(|it| it == name) => Err(Error::unsupported(
                format_args!("the text search configuration \"{name}\""),
            )),
            None => Err(error!(
                UNDEFINED_OBJECT,
                "text search configuration \"{written}\" does not exist"
            )),
        }
    }

    fn is_stop_word(&self, word: &str) -> bool {
        let words = self.stop_words.get_or_init(|| {
            let lines = include_str!("stop_words.txt").lines();
            lines
                .filter_map(|line| line.strip_prefix(self.name))
                .flat_map(str::split_whitespace)
                .collect()
        });
        words.contains(word)
    }

    /// For a token that [counts](Token::counts). `None` if it is a stop word.
    pub(super) fn lexeme(&self, token: Token) -> Option<String> {
        if self.algorithm == Some(Algorithm::Russian) && token.text.is_ascii() {
            return ALL
                .iter()
                .find(|it| it.algorithm == Some(Algorithm::English))?
                .lexeme(token);
        }
        let word = lowercase(token.text);
        let is_stemmed = matches!(token.kind, Kind::Word | Kind::HyphenatedWord)
            && word.len() <= STEMMED_BYTES_MAX;
        match self.algorithm.filter(|_| is_stemmed) {
            None => Some(word),
            Some(_) if self.is_stop_word(&word) => None,
            // PostgreSQL has a later version of this algorithm, which does so itself.
            Some(Algorithm::Russian) => Some(
                Stemmer::create(Algorithm::Russian)
                    .stem(&word.replace('ё', "е"))
                    .into_owned(),
            ),
            Some(Algorithm::French) => Some(french::stem(&word)),
            Some(Algorithm::Finnish) => Some(finnish::stem(&word)),
            Some(algorithm) => match Stemmer::create(algorithm).stem(&word).into_owned() {
                stem if stem.is_empty() => Some(word),
                stem => Some(stem),
            },
        }
    }

    /// Visits each with its place, from 1 on. Returns the number of places, those of stop words included.
    pub(super) fn for_each_lexeme(
        &self,
        text: &str,
        context: &dyn Context,
        mut visit: impl FnMut(String, usize) -> Result<()>,
    ) -> Result<usize> {
        let mut place = 0;
        for token in Tokens::new(text) {
            context.check_interrupt()?;
            if token.counts() {
                place += 1;
                if let Some(lexeme) = self.lexeme(token) {
                    visit(lexeme, place)?;
                }
            }
        }
        Ok(place)
    }

    /// `to_tsvector`. An empty place follows each text, so that no phrase spans two.
    pub(crate) fn vector(
        &self,
        texts: &[impl AsRef<str>],
        context: &dyn Context,
    ) -> Result<Vector<'static>> {
        let (mut entries, mut start) = (BTreeMap::<String, Vec<Position>>::new(), 0);
        for text in texts {
            let mut has_lexeme = false;
            start += self.for_each_lexeme(text.as_ref(), context, |lexeme, place| {
                has_lexeme = true;
                let positions = entries.entry(lexeme).or_default();
                if positions.len() < OCCURRENCES_MAX {
                    positions.push(Position::at(start + place));
                }
                check_size(entries.len())
            })?;
            start += usize::from(has_lexeme);
        }
        Ok(Vector::new(
            entries
                .into_iter()
                .map(|(lexeme, positions)| (lexeme.into(), positions))
                .collect(),
        ))
    }
}
