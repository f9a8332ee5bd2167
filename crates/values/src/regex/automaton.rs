//! A non-deterministic automaton, in which each part of a pattern is a [`Fragment`] that can be run by itself.
//!
//! It says where a part can end, in time proportional to the text. A back reference is taken to match whatever its group
//! could, so for those it errs towards yes.

use regex_syntax::hir::{ClassUnicode, Look};

use super::parse::{Tree, too_complex};
use crate::{Context, Result};

const MAX_STATES: usize = 100_000;

type State = usize;

/// No edge within a fragment leads to its entry, and none leaves its exit.
#[derive(Clone, Copy)]
pub(super) struct Fragment {
    pub entry: State,
    pub exit: State,
}

enum Edge {
    Empty,
    Character(ClassUnicode),
    Look(Look),
    Around {
        fragment: Fragment,
        is_behind: bool,
        is_negated: bool,
    },
}

#[derive(Default)]
pub(super) struct Automaton {
    edges: Vec<Vec<(Edge, State)>>,
}

impl Automaton {
    pub fn state(&mut self) -> Result<State> {
        self.edges.push(Vec::new());
        if self.edges.len() > MAX_STATES {
            Err(too_complex())
        } else {
            Ok(self.edges.len() - 1)
        }
    }

    pub fn link(&mut self, from: State, to: State) {
        self.edges[from].push((Edge::Empty, to));
    }

    /// Adds a fragment that nothing leads to yet.
    pub fn add(&mut self, tree: &Tree) -> Result<Fragment> {
        let entry = self.state()?;
        Ok(Fragment {
            entry,
            exit: self.extend(entry, tree, true)?,
        })
    }

    /// Adds the states of `tree` after `from`, and gives the last. Constraints count only if it `is_exact`.
    fn extend(&mut self, from: State, tree: &Tree, is_exact: bool) -> Result<State> {
        let edge = match tree {
            Tree::Class(class) => Edge::Character(class.clone()),
            Tree::Look(_) | Tree::Around { .. } if !is_exact => Edge::Empty,
            Tree::Look(look) => Edge::Look(*look),
            &Tree::Around {
                ref tree,
                is_behind,
                is_negated,
            } => Edge::Around {
                fragment: self.add(tree)?,
                is_behind,
                is_negated,
            },
            Tree::Group(_, tree) => return self.extend(from, tree, is_exact),
            Tree::BackReference(_, group) => {
                let from = self.step(from, Edge::Empty)?;
                return self.extend(from, group, false);
            }
            Tree::Sequence(parts) => {
                let first = self.step(from, Edge::Empty)?;
                return parts
                    .iter()
                    .try_fold(first, |at, part| self.extend(at, part, is_exact));
            }
            Tree::Alternatives(branches) => {
                let exit = self.state()?;
                for branch in branches {
                    let end = self.extend(from, branch, is_exact)?;
                    self.link(end, exit);
                }
                return Ok(exit);
            }
            Tree::Repeat {
                tree, least, most, ..
            } => return self.repeat(from, tree, (*least, *most), is_exact),
        };
        self.step(from, edge)
    }

    fn step(&mut self, from: State, edge: Edge) -> Result<State> {
        let to = self.state()?;
        self.edges[from].push((edge, to));
        Ok(to)
    }

    fn repeat(
        &mut self,
        from: State,
        tree: &Tree,
        (least, most): (u32, Option<u32>),
        is_exact: bool,
    ) -> Result<State> {
        let (mut at, exit) = (from, self.state()?);
        for count in 0..most.unwrap_or(least.max(1)) {
            if count >= least {
                self.link(at, exit);
            }
            let start = self.step(at, Edge::Empty)?;
            at = self.extend(start, tree, is_exact)?;
            if most.is_none() && count + 1 >= least {
                self.link(at, start);
            }
        }
        self.link(at, exit);
        Ok(exit)
    }
}

/// Runs fragments over one text.
pub(super) struct Walker<'a> {
    automaton: &'a Automaton,
    text: &'a str,
    context: &'a dyn Context,
    /// For each state, the number of the step that last reached it.
    reached: Vec<u64>,
    steps: u64,
    /// For each look-behind so far, its entry and all the places where it can end.
    behind: Vec<(State, Vec<usize>)>,
}

impl<'a> Walker<'a> {
    pub fn new(automaton: &'a Automaton, text: &'a str, context: &'a dyn Context) -> Self {
        Self {
            automaton,
            text,
            context,
            reached: vec![0; automaton.edges.len()],
            steps: 0,
            behind: Vec::new(),
        }
    }

    /// The places up to `limit` where a match from `start` can end, in order.
    pub fn ends(&mut self, fragment: Fragment, start: usize, limit: usize) -> Result<Vec<usize>> {
        self.walk(fragment, start..=start, limit, usize::MAX)
    }

    /// The first place where a match that starts at or after `from` can end.
    pub fn first_end(&mut self, fragment: Fragment, from: usize) -> Result<Option<usize>> {
        let end = self.text.len();
        Ok(self.walk(fragment, from..=end, end, 1)?.pop())
    }

    /// The first `wanted` ends of matches that begin anywhere in `starts`.
    fn walk(
        &mut self,
        fragment: Fragment,
        starts: std::ops::RangeInclusive<usize>,
        limit: usize,
        wanted: usize,
    ) -> Result<Vec<usize>> {
        let (mut ends, mut states, mut following) = (Vec::new(), Vec::new(), Vec::new());
        let (automaton, mut at) = (self.automaton, *starts.start());
        loop {
            self.context.check_interrupt()?;
            states.extend(starts.contains(&at).then_some(fragment.entry));
            let next = self.text[at..limit].chars().next();
            self.steps += 1;
            let step = self.steps;
            while let Some(state) = states.pop() {
                if std::mem::replace(&mut self.reached[state], step) == step {
                    continue;
                } else if state == fragment.exit {
                    ends.push(at);
                    continue;
                }
                for (edge, to) in &automaton.edges[state] {
                    match edge {
                        Edge::Character(class) => {
                            following.extend(next.filter(|it| has(class, *it)).map(|_| *to))
                        }
                        _ => states.extend(self.holds(edge, at)?.then_some(*to)),
                    }
                }
            }
            let goes_on = ends.len() < wanted && (!following.is_empty() || at < *starts.end());
            let Some(next) = next.filter(|_| goes_on) else {
                return Ok(ends);
            };
            at += next.len_utf8();
            std::mem::swap(&mut states, &mut following);
        }
    }

    /// Whether an edge that takes no character can be followed at a place.
    fn holds(&mut self, edge: &Edge, at: usize) -> Result<bool> {
        let (bytes, end) = (self.text.as_bytes(), self.text.len());
        let (before, after) = (bytes[..at].last(), bytes.get(at));
        let words = [before, after]
            .map(|byte| byte.is_some_and(|byte| byte.is_ascii_alphanumeric() || *byte == b'_'));
        Ok(match *edge {
            Edge::Look(Look::Start) => before.is_none(),
            Edge::Look(Look::End) => after.is_none(),
            Edge::Look(Look::StartLF) => before.is_none_or(|byte| *byte == b'\n'),
            Edge::Look(Look::EndLF) => after.is_none_or(|byte| *byte == b'\n'),
            Edge::Look(Look::WordStartAscii) => words == [false, true],
            Edge::Look(Look::WordEndAscii) => words == [true, false],
            Edge::Look(look) => (words[0] != words[1]) == (look == Look::WordAscii),
            Edge::Around {
                fragment,
                is_behind: false,
                is_negated,
            } => self.walk(fragment, at..=at, end, 1)?.is_empty() == is_negated,
            Edge::Around {
                fragment,
                is_behind: true,
                is_negated,
            } => {
                if self
                    .behind
                    .iter()
                    .all(|(entry, _)| *entry != fragment.entry)
                {
                    let ends = self.walk(fragment, 0..=end, end, usize::MAX)?;
                    self.behind.push((fragment.entry, ends));
                }
                self.behind.iter().any(|(entry, ends)| {
                    *entry == fragment.entry && ends.binary_search(&at).is_ok()
                }) != is_negated
            }
            Edge::Empty | Edge::Character(_) => true,
        })
    }
}

fn has(class: &ClassUnicode, character: char) -> bool {
    let ranges = class.ranges();
    ranges
        .get(ranges.partition_point(|range| range.end() < character))
        .is_some_and(|range| range.start() <= character)
}
