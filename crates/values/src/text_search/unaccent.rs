//! `unaccent`: letters without their accents, and ligatures and signs spelt out.

use std::collections::HashMap;
use std::sync::LazyLock;

/// The only value of `regdictionary` that has a name.
pub const DICTIONARY_OID: u32 = 13_904;

static REPLACEMENTS: LazyLock<HashMap<char, &str>> = LazyLock::new(|| {
    let rules = include_str!("unaccent.txt")
        .lines()
        .skip(1)
        .map(|line| line.split_once('\t').unwrap_or((line, "")));
    rules
        .flat_map(|(characters, plain)| characters.chars().map(move |it| (it, plain)))
        .collect()
});

pub fn unaccent(text: &str) -> String {
    let mut plain = String::with_capacity(text.len());
    for character in text.chars() {
        match (!character.is_ascii())
            .then(|| REPLACEMENTS.get(&character))
            .flatten()
        {
            Some(replacement) => plain.push_str(replacement),
            None => plain.push(character),
        }
    }
    plain
}
