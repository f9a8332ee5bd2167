//! Compiled regular expressions, which match as PostgreSQL's do.
//!
//! Rust's engines, like Perl's, take the first alternative that matches. PostgreSQL takes the longest match, or the
//! shortest if the pattern's first quantifier is lazy. Where the two can differ, an automaton finds the right end, and
//! the groups are then found within exactly that text.

mod translate;

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use regex_automata::{Anchored, Input, MatchKind, meta};

use crate::Result;
use translate::{Translation, invalid, translate};

const CACHE_SIZE: usize = 32;

thread_local! {
    /// Patterns with their flags, the most recently compiled last.
    static CACHE: RefCell<Vec<(String, String, Rc<Regex>)>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Regex {
    search: fancy_regex::Regex,
    extent: Option<Extent>,
}

struct Extent {
    ends: meta::Regex,
    shortest: bool,
    /// The pattern, anchored at both ends.
    exact: fancy_regex::Regex,
}

/// Where a match and its groups are, in bytes.
pub(crate) struct Match {
    pub whole: Range<usize>,
    pub groups: Vec<Option<Range<usize>>>,
}

impl Match {
    fn new(captures: &fancy_regex::Captures, offset: usize) -> Option<Self> {
        let mut parts = captures.iter().map(|part| part.map(|part| part.start() + offset..part.end() + offset));
        Some(Self { whole: parts.next()??, groups: parts.collect() })
    }

    /// The group with this number, counted from 1.
    pub fn group(&self, number: usize) -> Option<Range<usize>> {
        self.groups.get(number - 1)?.clone()
    }

    /// A group, or the whole match for 0. In a pattern with no groups, 1 is the whole match too.
    pub fn part(&self, number: usize) -> Option<Range<usize>> {
        if number <= usize::from(self.groups.is_empty()) { Some(self.whole.clone()) } else { self.group(number) }
    }
}

impl Regex {
    pub fn cached(pattern: &str, flags: &str) -> Result<Rc<Self>> {
        CACHE.with_borrow_mut(|cache| {
            if let Some((_, _, regex)) =
                cache.iter().rfind(|(known, known_flags, _)| known == pattern && known_flags == flags)
            {
                return Ok(Rc::clone(regex));
            }
            let regex = Rc::new(Self::compile(pattern, flags)?);
            cache.drain(..(cache.len() + 1).saturating_sub(CACHE_SIZE));
            cache.push((pattern.to_owned(), flags.to_owned(), Rc::clone(&regex)));
            Ok(regex)
        })
    }

    fn compile(pattern: &str, flags: &str) -> Result<Self> {
        let Translation { source, shortest, has_choices } = translate(pattern, flags)?;
        let search = fancy_regex::Regex::new(&source).map_err(invalid)?;
        // An automaton cannot do back references or look-around. Patterns with those keep Perl's preferences.
        let extent = || {
            let ends =
                meta::Regex::builder().configure(meta::Config::new().match_kind(MatchKind::All)).build(&source).ok()?;
            Some(Extent { ends, shortest, exact: fancy_regex::Regex::new(&format!(r"\A(?:{source})\z")).ok()? })
        };
        Ok(Self { search, extent: if has_choices { extent() } else { None } })
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        self.search.is_match(text).map_err(invalid)
    }

    pub fn find(&self, text: &str, from: usize) -> Result<Option<Match>> {
        let captures = self.search.captures_from_pos(text, from).map_err(invalid)?;
        let found = captures.and_then(|captures| Match::new(&captures, 0));
        Ok(found.map(|found| self.extent.as_ref().and_then(|extent| extent.correct(text, &found)).unwrap_or(found)))
    }
}

impl Extent {
    /// The match that PostgreSQL would find at the same start, if it is another.
    fn correct(&self, text: &str, found: &Match) -> Option<Match> {
        let start = found.whole.start;
        let input = Input::new(text).range(start..).anchored(Anchored::Yes).earliest(self.shortest);
        let end = Some(self.ends.search_half(&input)?.offset()).filter(|&end| end != found.whole.end)?;
        Match::new(&self.exact.captures(text.get(start..end)?).ok()??, start)
    }
}
