//! Compiled regular expressions, which match as PostgreSQL's do.
//!
//! Rust's engines, like Perl's, take the first alternative that matches. PostgreSQL takes the longest match, or the
//! shortest if the pattern's first quantifier is lazy, and then divides it among the pattern's parts by the same rule.
//! All agree on whether there is a match and where it starts, so Rust's engine is asked that where it can be. The rest is
//! done by `automaton` and `divide`.

mod automaton;
mod divide;
mod parse;

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use regex_automata::{Input, meta};

use crate::{Context, Result};
use automaton::{Automaton, Walker};
use divide::Piece;

const CACHE_SIZE: usize = 32;

thread_local! {
    /// Patterns with their flags, the most recently compiled last.
    static CACHE: RefCell<Vec<(String, String, Rc<Regex>)>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Regex {
    /// Finds where a match starts, unless the pattern has back references or look-around.
    finder: Option<meta::Regex>,
    automaton: Automaton,
    whole: Piece,
    groups: usize,
    has_back_references: bool,
    ignores_case: bool,
}

/// The matches of one pattern in one text.
pub(crate) struct Search<'a> {
    regex: &'a Regex,
    text: &'a str,
    walker: Walker<'a>,
    groups: Vec<Option<Range<usize>>>,
}

/// Where a match and its groups are, in bytes.
pub(crate) struct Match {
    pub whole: Range<usize>,
    pub groups: Vec<Option<Range<usize>>>,
}

impl Match {
    /// The group with this number, counted from 1.
    pub fn group(&self, number: usize) -> Option<Range<usize>> {
        self.groups.get(number - 1)?.clone()
    }

    /// A group, or the whole match for 0. In a pattern with no groups, 1 is the whole match too.
    pub fn part(&self, number: usize) -> Option<Range<usize>> {
        if number <= usize::from(self.groups.is_empty()) {
            Some(self.whole.clone())
        } else {
            self.group(number)
        }
    }
}

impl Regex {
    pub fn cached(pattern: &str, flags: &str) -> Result<Rc<Self>> {
        CACHE.with_borrow_mut(|cache| {
            if let Some((_, _, regex)) = cache
                .iter()
                .rfind(|(known, known_flags, _)| known == pattern && known_flags == flags)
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
        let parsed = parse::parse(pattern, flags)?;
        let mut automaton = Automaton::default();
        let whole = Piece::new(&parsed.tree, &mut automaton)?;
        let finder = parsed
            .tree
            .to_hir()
            .and_then(|hir| meta::Regex::builder().build_from_hir(&hir).ok());
        Ok(Self {
            finder,
            automaton,
            whole,
            groups: parsed.groups,
            has_back_references: parsed.tree.traits().has_back_references,
            ignores_case: parsed.ignores_case,
        })
    }

    pub fn is_match(&self, text: &str, context: &dyn Context) -> Result<bool> {
        match &self.finder {
            Some(finder) => Ok(finder.is_match(text)),
            None => Ok(self.search(text, context).find(0)?.is_some()),
        }
    }

    pub fn search<'a>(&'a self, text: &'a str, context: &'a dyn Context) -> Search<'a> {
        Search {
            regex: self,
            text,
            walker: Walker::new(&self.automaton, text, context),
            groups: Vec::new(),
        }
    }
}

impl Search<'_> {
    /// The first match that starts at or after a byte.
    pub fn find(&mut self, mut from: usize) -> Result<Option<Match>> {
        let regex = self.regex;
        if let Some(finder) = &regex.finder {
            let Some(found) = finder.search(&Input::new(self.text).range(from..)) else {
                return Ok(None);
            };
            from = found.start();
        }
        self.groups = vec![None; regex.groups];
        for start in (from..=self.text.len()).filter(|start| self.text.is_char_boundary(*start)) {
            if start == self.text.len() && regex.has_back_references && !self.reaches_end(from)? {
                break;
            }
            for end in self.ends(&regex.whole, start..self.text.len())? {
                if self.divide(&regex.whole, start..end)? {
                    return Ok(Some(Match {
                        whole: start..end,
                        groups: std::mem::take(&mut self.groups),
                    }));
                }
            }
        }
        Ok(None)
    }

    /// Whether PostgreSQL, having found no match of a pattern with back references from `from` on, tries an empty one
    /// at the end of the text.
    ///
    /// It searches in rounds. Each tries all starts up to the first place where a match might end, and the next begins
    /// one character later, unless that is the end of the text. So `'a' ~ '$()|^\1'` is false: `^\1` might have matched.
    fn reaches_end(&mut self, mut from: usize) -> Result<bool> {
        while let Some(end) = self.walker.first_end(self.regex.whole.fragment, from)? {
            let Some(next) = self.text[end..].chars().next() else {
                return Ok(true);
            };
            from = end + next.len_utf8();
            if from == self.text.len() {
                break;
            }
        }
        Ok(false)
    }
}
