//! The French and Finnish stemmers of Snowball 2.2, which PostgreSQL 15 has. Those of `rust-stemmers` are older.
//!
//! Index keys and generated columns are made from the stems, so they must never change.

pub(super) mod finnish;
pub(super) mod french;

/// A word that loses suffixes. A *region* is its end from some byte on, and stays where it is as the word gets shorter.
struct Word(String);

impl Word {
    /// Where the first letter that is no vowel and follows one ends, from `start` on.
    fn region_after(&self, start: usize, is_vowel: fn(char) -> bool) -> usize {
        let mut letters = self.0[start..].chars();
        letters.find(|it| is_vowel(*it));
        letters.find(|it| !is_vowel(*it));
        self.0.len() - letters.as_str().len()
    }

    fn region(&self, start: usize) -> &str {
        self.0.get(start..).unwrap_or_default()
    }

    /// The longest of these suffixes that lies in the region.
    fn longest<'s>(&self, region: usize, suffixes: &'s str) -> Option<&'s str> {
        let all = suffixes.split_whitespace();
        all.filter(|it| self.has(region, it))
            .max_by_key(|it| it.len())
    }

    fn has(&self, region: usize, suffix: &str) -> bool {
        self.region(region).ends_with(suffix)
    }

    /// What the region has before a suffix.
    fn before(&self, region: usize, suffix: &str) -> &str {
        self.region(region).strip_suffix(suffix).unwrap_or_default()
    }

    /// False if the suffix is not in the region.
    fn replace(&mut self, region: usize, suffix: &str, new: &str) -> bool {
        let is_there = self.has(region, suffix);
        if is_there {
            self.0.replace_range(self.0.len() - suffix.len().., new);
        }
        is_there
    }

    fn remove(&mut self, region: usize, suffix: &str) -> bool {
        self.replace(region, suffix, "")
    }
}
