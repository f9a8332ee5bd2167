//! What a locale says about order and case. All of it comes from data that is compiled in, so it is the same on every node.

use std::borrow::Cow;

use icu_casemap::CaseMapper;
use icu_collator::CollatorBorrowed;
use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, MaxVariable, Strength};
use icu_locale_core::{LanguageIdentifier, Locale};

use crate::{Error, Result, error};

pub struct CollationRules {
    /// As it was written.
    pub locale: String,
    /// Whether texts that sort alike are told apart by their bytes.
    pub is_deterministic: bool,
    language: LanguageIdentifier,
    collator: CollatorBorrowed<'static>,
}

impl CollationRules {
    pub fn new(locale: &str, is_deterministic: bool) -> Result<Self> {
        let invalid = || error!(INVALID_PARAMETER_VALUE, "invalid ICU locale \"{locale}\"");
        let parsed = Locale::try_from_str(&language_tag(locale)).map_err(|_| invalid())?;
        let collator = CollatorBorrowed::try_new((&parsed).into(), options(&parsed)?)
            .map_err(|_| invalid())?;
        Ok(Self {
            locale: locale.to_owned(),
            is_deterministic,
            language: parsed.id,
            collator,
        })
    }

    pub(super) fn sort_key(&self, text: &str) -> Vec<u8> {
        let mut key = Vec::with_capacity(text.len() + 8);
        let Ok(()) = self.collator.write_sort_key_to(text, &mut key);
        key
    }

    pub(crate) fn lower<'a>(&self, text: &'a str) -> Cow<'a, str> {
        CaseMapper::new().lowercase_to_string(text, &self.language)
    }

    pub(crate) fn upper<'a>(&self, text: &'a str) -> Cow<'a, str> {
        CaseMapper::new().uppercase_to_string(text, &self.language)
    }

    /// As in Unicode's rules for words, an underscore does not end one, nor does an apostrophe or a full stop between letters.
    pub(crate) fn capitalise_words(&self, text: &str) -> String {
        let (mut result, mut start, mut previous) = (String::new(), 0, ' ');
        for (place, character) in text.char_indices() {
            let end = place + character.len_utf8();
            let is_inner = previous.is_alphabetic() && text[end..].starts_with(char::is_alphabetic);
            let goes_on = match character {
                '\'' | '’' | '.' => is_inner,
                '_' | '\u{300}'..='\u{36f}' => true,
                _ => character.is_alphanumeric(),
            };
            if !goes_on || end == text.len() {
                result += &CaseMapper::new().titlecase_segment_with_only_case_data_to_string(
                    &text[start..end],
                    &self.language,
                    Default::default(),
                );
                start = end;
            }
            previous = character;
        }
        result
    }
}

/// Rewrites ICU's older spelling, as in `de_DE@collation=phonebook`.
fn language_tag(locale: &str) -> String {
    let locale = locale.to_ascii_lowercase();
    let (language, settings) = locale.split_once('@').unwrap_or((&locale, ""));
    let mut tag = match language.split('.').next().unwrap_or_default() {
        "" | "root" => "und".to_owned(),
        language => language.replace('_', "-"),
    };
    if !settings.is_empty() {
        tag += "-u";
    }
    for word in settings.split_terminator([';', '=']) {
        tag += "-";
        tag += match word {
            "collation" => "co",
            "colalternate" => "ka",
            "colbackwards" => "kb",
            "colcaselevel" => "kc",
            "colcasefirst" => "kf",
            "colnormalization" => "kk",
            "colnumeric" => "kn",
            "colreorder" => "kr",
            "colstrength" => "ks",
            "maxvariable" => "kv",
            "primary" => "level1",
            "secondary" => "level2",
            "tertiary" => "level3",
            "quaternary" => "level4",
            "identical" => "identic",
            "non-ignorable" => "noignore",
            "phonebook" => "phonebk",
            "traditional" => "trad",
            "dictionary" => "dict",
            "yes" => "true",
            "no" => "false",
            other => other,
        };
    }
    tag
}

fn options(locale: &Locale) -> Result<CollatorOptions> {
    let mut options = CollatorOptions::default();
    for (key, value) in locale.extensions.unicode.keywords.iter() {
        match (key.as_str(), value.to_string().as_str()) {
            ("ks", "level1") => options.strength = Some(Strength::Primary),
            ("ks", "level2") => options.strength = Some(Strength::Secondary),
            ("ks", "level3") => options.strength = Some(Strength::Tertiary),
            ("ks", "level4") => options.strength = Some(Strength::Quaternary),
            ("ks", "identic") => options.strength = Some(Strength::Identical),
            ("ka", "shifted") => options.alternate_handling = Some(AlternateHandling::Shifted),
            ("ka", "noignore") => {
                options.alternate_handling = Some(AlternateHandling::NonIgnorable)
            }
            ("kc", "" | "true") => options.case_level = Some(CaseLevel::On),
            ("kv", "space") => options.max_variable = Some(MaxVariable::Space),
            ("kv", "punct") => options.max_variable = Some(MaxVariable::Punctuation),
            ("kv", "symbol") => options.max_variable = Some(MaxVariable::Symbol),
            ("kv", "currency") => options.max_variable = Some(MaxVariable::Currency),
            // The collator reads `co`, `kf` and `kn` for itself, and always normalises.
            ("co", kind) if !kind.starts_with("search") => {}
            ("kf" | "kn" | "kk", _) | ("kb" | "kc", "false") => {}
            (key, _) => {
                return Err(Error::unsupported(format_args!(
                    "the setting \"{key}\" of the ICU locale \"{locale}\""
                )));
            }
        }
    }
    Ok(options)
}

impl PartialEq for CollationRules {
    fn eq(&self, other: &Self) -> bool {
        (&self.locale, self.is_deterministic) == (&other.locale, other.is_deterministic)
    }
}

impl std::fmt::Debug for CollationRules {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        (&self.locale, self.is_deterministic).fmt(formatter)
    }
}
