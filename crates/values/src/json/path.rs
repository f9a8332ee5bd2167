//! SQL/JSON paths, such as `$.readings[*] ? (@.value > $limit)`.
//!
//! A `jsonpath` value is its canonical text, which is parsed again where it is used. This file has the tree and its
//! printing.

mod evaluate;
mod parse;

use std::fmt::{self, Display, Formatter};

use super::{Json, write_string};
pub(crate) use evaluate::Input;

/// The deepest level of `.**`, written `last`.
const LAST_LEVEL: u32 = u32::MAX;

/// The binary operators, from the loosest to the tightest.
const OPERATORS: [&[&str]; 5] = [
    &["||"],
    &["&&"],
    &["==", "!=", "<>", "<=", ">=", "<", ">", "starts with"],
    &["+", "-"],
    &["*", "/", "%"],
];
const COMPARISONS: usize = 2;

pub(crate) struct Path {
    /// Whether a missing key or a wrong shape is an error. Otherwise arrays are unwrapped and wrapped as needed.
    strict: bool,
    term: Term,
}

enum Term {
    Root,
    /// `@`, the item that a filter is testing.
    Current,
    /// The last index of the array that is being subscripted.
    Last,
    Literal(Json),
    Variable(String),
    Chain(Box<Term>, Vec<Step>),
    Sign(char, Box<Term>),
    Binary(&'static str, Box<Term>, Box<Term>),
    Not(Box<Term>),
    IsUnknown(Box<Term>),
    Exists(Box<Term>),
    LikeRegex {
        text: Box<Term>,
        pattern: String,
        flags: String,
    },
}

enum Step {
    Key(String),
    AnyKey,
    AnyIndex,
    /// Indexes, each perhaps `to` another.
    Indexes(Vec<(Term, Option<Term>)>),
    /// `.**`, between two levels.
    Descend(u32, u32),
    Filter(Term),
    Method(&'static str),
}

impl Term {
    fn priority(&self) -> usize {
        match self {
            Self::Binary(symbol, ..) => OPERATORS
                .iter()
                .position(|level| level.contains(symbol))
                .unwrap_or(0),
            Self::Sign(..) => OPERATORS.len(),
            _ => OPERATORS.len() + 1,
        }
    }

    /// Whether this is true, false or unknown, rather than a sequence of items.
    fn is_predicate(&self) -> bool {
        self.priority() <= COMPARISONS
            || matches!(
                self,
                Self::Not(_) | Self::IsUnknown(_) | Self::Exists(_) | Self::LikeRegex { .. }
            )
    }

    /// Writes an operand of an operator with this priority.
    fn write_within(&self, priority: usize, out: &mut Formatter) -> fmt::Result {
        if self.priority() <= priority {
            write!(out, "({self})")
        } else {
            self.fmt(out)
        }
    }
}

impl Display for Path {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        out.write_str(if self.strict { "strict " } else { "" })?;
        let tightest = OPERATORS.len() + usize::from(matches!(self.term, Term::LikeRegex { .. }));
        self.term.write_within(tightest, out)
    }
}

impl Display for Term {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        match self {
            Self::Root => out.write_str("$"),
            Self::Current => out.write_str("@"),
            Self::Last => out.write_str("last"),
            Self::Literal(json) => json.fmt(out),
            Self::Variable(name) => out.write_str("$").and_then(|()| write_string(name, out)),
            Self::Chain(head, steps) => {
                let bracketed =
                    head.is_predicate() || matches!(**head, Self::Literal(Json::Number(_)));
                head.write_within(OPERATORS.len() + usize::from(bracketed), out)?;
                steps.iter().try_for_each(|step| step.fmt(out))
            }
            Self::Sign(sign, operand) => sign
                .fmt(out)
                .and_then(|()| operand.write_within(self.priority(), out)),
            Self::Binary(symbol, left, right) => {
                left.write_within(self.priority(), out)?;
                write!(out, " {symbol} ")?;
                right.write_within(self.priority(), out)
            }
            Self::Not(operand) => write!(out, "!({operand})"),
            Self::IsUnknown(operand) => write!(out, "({operand}) is unknown"),
            Self::Exists(operand) => write!(out, "exists ({operand})"),
            Self::LikeRegex {
                text,
                pattern,
                flags,
            } => {
                text.write_within(OPERATORS.len(), out)?;
                out.write_str(" like_regex ")?;
                write_string(pattern, out)?;
                if flags.is_empty() {
                    Ok(())
                } else {
                    write!(out, " flag \"{flags}\"")
                }
            }
        }
    }
}

impl Display for Step {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let level = |level: &u32| {
            if *level == LAST_LEVEL {
                "last".to_owned()
            } else {
                level.to_string()
            }
        };
        match self {
            Self::Key(key) => out.write_str(".").and_then(|()| write_string(key, out)),
            Self::AnyKey => out.write_str(".*"),
            Self::AnyIndex => out.write_str("[*]"),
            Self::Indexes(indexes) => {
                let index = |(from, to): &(Term, Option<Term>)| {
                    to.as_ref()
                        .map_or(from.to_string(), |to| format!("{from} to {to}"))
                };
                write!(
                    out,
                    "[{}]",
                    indexes.iter().map(index).collect::<Vec<_>>().join(",")
                )
            }
            Self::Descend(0, LAST_LEVEL) => out.write_str(".**"),
            Self::Descend(first, last) if first == last => write!(out, ".**{{{}}}", level(first)),
            Self::Descend(first, last) => write!(out, ".**{{{} to {}}}", level(first), level(last)),
            Self::Filter(condition) => write!(out, "?({condition})"),
            Self::Method(name) => write!(out, ".{name}()"),
        }
    }
}
