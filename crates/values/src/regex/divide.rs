//! Dividing a match among a pattern's groups, and checking its back references.
//!
//! The pattern is cut into [`Piece`]s. From left to right, each takes the longest text that leaves a match for the rest,
//! or the shortest if it prefers that. Neighbours with no groups and no clash of preferences are one piece, so only their
//! joint length counts. Of alternatives the first that fits is taken, and of repetitions the last sets the groups.

use std::ops::Range;

use super::Search;
use super::automaton::{Automaton, Fragment};
use super::parse::{Preference, Tree};
use crate::{Error, Result};

pub(super) struct Piece {
    pub fragment: Fragment,
    prefers_shortest: bool,
    kind: Kind,
}

enum Kind {
    /// Nothing within it matters.
    Plain,
    Group(usize, Box<Piece>),
    BackReference {
        group: usize,
        least: u32,
        most: Option<u32>,
    },
    Sequence(Vec<Piece>),
    Alternatives(Vec<Piece>),
    Repeat {
        piece: Box<Piece>,
        least: u32,
        most: Option<u32>,
    },
}

impl Piece {
    pub fn new(tree: &Tree, automaton: &mut Automaton) -> Result<Self> {
        let (fragment, kind) = match tree {
            _ if !tree.traits().has_groups => (automaton.add(tree)?, Kind::Plain),
            Tree::Group(number, tree) => {
                let piece = Self::new(tree, automaton)?;
                (piece.fragment, Kind::Group(*number, Box::new(piece)))
            }
            &Tree::BackReference(group, _) => (
                automaton.add(tree)?,
                Kind::BackReference {
                    group,
                    least: 1,
                    most: Some(1),
                },
            ),
            Tree::Sequence(parts) => sequence(Self::cut(parts, automaton)?, automaton),
            Tree::Alternatives(branches) => {
                let (entry, exit) = (automaton.state()?, automaton.state()?);
                let pieces = branches
                    .iter()
                    .map(|branch| Self::new(branch, automaton))
                    .collect::<Result<Vec<_>>>()?;
                for piece in &pieces {
                    automaton.link(entry, piece.fragment.entry);
                    automaton.link(piece.fragment.exit, exit);
                }
                (Fragment { entry, exit }, Kind::Alternatives(pieces))
            }
            &Tree::Repeat {
                tree: ref once,
                least,
                most,
                ..
            } => match **once {
                Tree::BackReference(group, _) => (
                    automaton.add(tree)?,
                    Kind::BackReference { group, least, most },
                ),
                // PostgreSQL misses some matches of these, and we cannot tell which.
                _ if least > 1 && once.traits().has_back_references => {
                    return Err(Error::unsupported(
                        "a back reference within parentheses that must match several times",
                    ));
                }
                // All but the last repetition are one piece.
                _ if least > 0 && !once.traits().has_back_references => {
                    let (least, most) = (least - 1, most.map(|most| most - 1));
                    let earlier = Tree::Repeat {
                        tree: once.clone(),
                        least,
                        most,
                        preference: None,
                    };
                    let earlier = Self::plain(&earlier, tree.traits().preference, automaton)?;
                    sequence(vec![earlier, Self::new(once, automaton)?], automaton)
                }
                _ => (
                    automaton.add(tree)?,
                    Kind::Repeat {
                        piece: Box::new(Self::new(once, automaton)?),
                        least,
                        most,
                    },
                ),
            },
            Tree::Class(_) | Tree::Look(_) | Tree::Around { .. } => {
                (automaton.add(tree)?, Kind::Plain)
            }
        };
        Ok(Self {
            fragment,
            prefers_shortest: tree.traits().preference == Some(Preference::Shortest),
            kind,
        })
    }

    fn plain(
        tree: &Tree,
        preference: Option<Preference>,
        automaton: &mut Automaton,
    ) -> Result<Self> {
        let prefers_shortest = preference == Some(Preference::Shortest);
        Ok(Self {
            fragment: automaton.add(tree)?,
            prefers_shortest,
            kind: Kind::Plain,
        })
    }

    fn cut(mut parts: &[Tree], automaton: &mut Automaton) -> Result<Vec<Self>> {
        let mut pieces = Vec::new();
        while !parts.is_empty() {
            let mut joint = super::parse::Traits::default();
            let joins = |part: &&Tree| {
                joint = joint.then(part.traits());
                !joint.has_groups && !joint.is_mixed
            };
            let (plain, rest) = parts.split_at(parts.iter().take_while(joins).count());
            if !plain.is_empty() {
                pieces.push(Self::new(&Tree::Sequence(plain.to_vec()), automaton)?);
            }
            pieces.extend(
                rest.first()
                    .map(|part| Self::new(part, automaton))
                    .transpose()?,
            );
            parts = rest.get(1..).unwrap_or_default();
        }
        Ok(pieces)
    }
}

fn sequence(pieces: Vec<Piece>, automaton: &mut Automaton) -> (Fragment, Kind) {
    pieces
        .windows(2)
        .for_each(|pair| automaton.link(pair[0].fragment.exit, pair[1].fragment.entry));
    (span(&pieces), Kind::Sequence(pieces))
}

/// The fragment of some consecutive pieces of a sequence.
fn span(pieces: &[Piece]) -> Fragment {
    Fragment {
        entry: pieces[0].fragment.entry,
        exit: pieces[pieces.len() - 1].fragment.exit,
    }
}

impl Search<'_> {
    /// Where a piece that starts at the start of `within` can end, the preferred place first.
    pub(super) fn ends(&mut self, piece: &Piece, within: Range<usize>) -> Result<Vec<usize>> {
        let mut ends = self.walker.ends(piece.fragment, within.start, within.end)?;
        if !piece.prefers_shortest {
            ends.reverse();
        }
        Ok(ends)
    }

    fn fits(&mut self, fragment: Fragment, part: Range<usize>) -> Result<bool> {
        Ok(self.walker.ends(fragment, part.start, part.end)?.last() == Some(&part.end))
    }

    /// Sets the groups of a piece whose fragment fits `part`. If a back reference fails, they stay as they were.
    pub(super) fn divide(&mut self, piece: &Piece, part: Range<usize>) -> Result<bool> {
        match &piece.kind {
            Kind::Plain => Ok(true),
            Kind::Group(number, piece) => {
                let is_match = self.divide(piece, part.clone())?;
                if is_match {
                    self.groups[number - 1] = Some(part);
                }
                Ok(is_match)
            }
            &Kind::BackReference { group, least, most } => {
                Ok(self.repeats(group, part, least, most))
            }
            Kind::Sequence(pieces) => self.divide_sequence(pieces, part),
            Kind::Alternatives(pieces) => {
                for piece in pieces {
                    if self.fits(piece.fragment, part.clone())?
                        && self.divide(piece, part.clone())?
                    {
                        return Ok(true);
                    }
                }
                Ok(false)
            }
            Kind::Repeat { piece, least, most } => {
                let needs_none = *least == 0 && part.is_empty();
                if needs_none && piece.prefers_shortest {
                    return Ok(true);
                }
                Ok(self.divide_repeat(piece, part, *least, *most)? || needs_none)
            }
        }
    }

    fn divide_sequence(&mut self, pieces: &[Piece], part: Range<usize>) -> Result<bool> {
        let (first, rest) = (&pieces[0], &pieces[1..]);
        if rest.is_empty() {
            return self.divide(first, part);
        }
        for middle in self.ends(first, part.clone())? {
            if self.fits(span(rest), middle..part.end)? {
                let before = self.groups.clone();
                if self.divide(first, part.start..middle)?
                    && self.divide_sequence(rest, middle..part.end)?
                {
                    return Ok(true);
                }
                self.groups = before;
            }
        }
        Ok(false)
    }

    /// Tries the ways to cut `part` into repetitions. One is empty only if that is needed to make up the number.
    fn divide_repeat(
        &mut self,
        piece: &Piece,
        part: Range<usize>,
        least: u32,
        most: Option<u32>,
    ) -> Result<bool> {
        let (least, most) = (
            least.max(1) as usize,
            most.map_or(usize::MAX, |most| most as usize),
        );
        let before = self.groups.clone();
        // For each repetition so far, its start and the ends that are yet to be tried.
        let mut tried = vec![(part.start, self.ends(piece, part.clone())?.into_iter())];
        while let Some((start, ends)) = tried.last_mut() {
            let (start, Some(end)) = (*start, ends.next()) else {
                tried.pop();
                continue;
            };
            let missing = least.saturating_sub(tried.len());
            let is_needless =
                end == start && self.text[end..part.end].chars().nth(missing).is_some();
            if is_needless || (end != part.end && tried.len() == most) {
                continue;
            }
            self.groups.clone_from(&before);
            if !self.divide(piece, start..end)? {
                continue;
            } else if end == part.end && missing == 0 {
                return Ok(true);
            }
            tried.push((end, self.ends(piece, end..part.end)?.into_iter()));
        }
        self.groups = before;
        Ok(false)
    }

    /// Whether `part` is a group's text, a fitting number of times.
    fn repeats(&self, group: usize, part: Range<usize>, least: u32, most: Option<u32>) -> bool {
        let Some(group) = self.groups[group - 1].clone() else {
            return false;
        };
        let (group, part) = (&self.text.as_bytes()[group], &self.text.as_bytes()[part]);
        if group.is_empty() {
            return part.is_empty();
        }
        let is_copy = |copy: &[u8]| {
            if self.regex.ignores_case {
                copy.eq_ignore_ascii_case(group)
            } else {
                copy == group
            }
        };
        let count = part.len() / group.len();
        count >= least as usize
            && most.is_none_or(|most| count <= most as usize)
            && part.chunks(group.len()).all(is_copy)
    }
}
