//! `pg_trgm`: texts as sets of three characters in a row. Each word counts in lower case, with two spaces before it and one after.

use super::{is_letter_or_digit, lowercase};
use crate::{Context, Result, error};

pub type Trigram = [char; 3];

/// In the text's order, with repeats.
fn sequence(text: &str) -> Vec<Trigram> {
    let mut all = Vec::new();
    for word in text.split(|it| !is_letter_or_digit(it)) {
        add_word(word, true, true, &mut all);
    }
    all
}

/// `starts` and `ends` say whether these characters are known to be at that end of their word.
fn add_word(word: &str, starts: bool, ends: bool, all: &mut Vec<Trigram>) {
    if !word.is_empty() {
        let mut padded = vec![' '; if starts { 2 } else { 0 }];
        padded.extend(lowercase(word).chars().chain(ends.then_some(' ')));
        all.extend(padded.array_windows::<3>());
    }
}

fn into_set(mut trigrams: Vec<Trigram>) -> Vec<Trigram> {
    trigrams.sort_unstable();
    trigrams.dedup();
    trigrams
}

pub fn of_text(text: &str) -> Vec<Trigram> {
    into_set(sequence(text))
}

/// Those that every text has which is LIKE the pattern.
pub fn of_pattern(pattern: &str) -> Vec<Trigram> {
    let (mut all, mut word, mut follows_wildcard) = (Vec::new(), String::new(), false);
    let mut characters = pattern.chars();
    while let Some(first) = characters.next() {
        let character = if first == '\\' {
            characters.next().unwrap_or(first)
        } else {
            first
        };
        if is_letter_or_digit(character) {
            word.push(character);
        } else {
            let is_wildcard = matches!(first, '%' | '_');
            add_word(
                &std::mem::take(&mut word),
                !follows_wildcard,
                !is_wildcard,
                &mut all,
            );
            follows_wildcard = is_wildcard;
        }
    }
    add_word(&word, !follows_wildcard, true, &mut all);
    into_set(all)
}

/// The share of all their trigrams that two sets of these sizes have in common.
fn share(common: usize, left: usize, right: usize) -> f32 {
    common as f32 / (left + right - common).max(1) as f32
}

pub fn similarity(left: &str, right: &str) -> f32 {
    let (left, right) = (of_text(left), of_text(right));
    share(
        left.iter()
            .filter(|it| right.binary_search(it).is_ok())
            .count(),
        left.len(),
        right.len(),
    )
}

/// From what similarity on one of the operators with a `%` is true.
pub fn threshold(operator: &str, context: &dyn Context) -> Result<f64> {
    let setting = context.search_setting(match operator {
        "%" => "pg_trgm.similarity_threshold",
        "<%" | "%>" => "pg_trgm.word_similarity_threshold",
        _ => "pg_trgm.strict_word_similarity_threshold",
    })?;
    let threshold = setting.parse().ok().filter(|it| (0.0..=1.0).contains(it));
    threshold.ok_or_else(|| {
        error!(
            INVALID_PARAMETER_VALUE,
            "a threshold of pg_trgm must be between 0 and 1, not {setting}"
        )
    })
}

/// A stretch of a text's trigrams.
#[derive(Clone, Copy, Default)]
struct Extent {
    start: usize,
    distinct: usize,
    /// How many of those are wanted.
    common: usize,
}

/// The greatest similarity of `word` to a stretch of `text`, or with `is_strict` to one of whole words.
/// As in PostgreSQL, the search never takes back a start that it has moved forwards.
pub fn word_similarity(
    word: &str,
    text: &str,
    is_strict: bool,
    context: &dyn Context,
) -> Result<f32> {
    let (wanted, trigrams) = (of_text(word), sequence(text));
    let is_wanted = Vec::from_iter(trigrams.iter().map(|it| wanted.binary_search(it).is_ok()));
    let score = |extent: Extent| share(extent.common, wanted.len(), extent.distinct);
    let (mut latest, mut is_latest) =
        (std::collections::HashMap::new(), vec![true; trigrams.len()]);
    let (mut best, mut extent) = (0.0f32, Extent::default());
    for (end, trigram) in trigrams.iter().enumerate() {
        match latest.insert(trigram, end) {
            Some(earlier) if earlier >= extent.start => is_latest[earlier] = false,
            _ => {
                extent.distinct += 1;
                extent.common += usize::from(is_wanted[end]);
            }
        }
        let may_end = if is_strict {
            trigram[2] == ' '
        } else {
            is_wanted[end]
        };
        if !may_end {
            continue;
        }
        context.check_interrupt()?;
        let mut shorter = extent;
        while shorter.start < end {
            if is_latest[shorter.start] {
                shorter.distinct -= 1;
                shorter.common -= usize::from(is_wanted[shorter.start]);
            }
            shorter.start += 1;
            if (!is_strict || trigrams[shorter.start][1] == ' ') && score(shorter) > score(extent) {
                extent = shorter;
            }
        }
        best = best.max(score(extent));
    }
    Ok(best)
}
