//! JSON documents. A `jsonb` is a [`Json`] tree; a `json` is its text, checked and otherwise left as written.

mod convert;
mod edit;
mod node;
mod parse;
mod path;

use std::cmp::Ordering;
use std::fmt::{self, Write};

pub(crate) use convert::write_json;
pub(crate) use edit::Edit;
pub(crate) use node::{Node, Shape};
pub(crate) use parse::validate;
pub(crate) use path::{Input, Path};

use crate::value::{check_depth, check_length};
use crate::{Context, Numeric, Result, Text, Value};

/// A `jsonb` value.
#[derive(Clone, Debug)]
pub enum Json {
    Null,
    Bool(bool),
    Number(Numeric),
    String(Text),
    Array(Vec<Json>),
    /// Sorted, with each key once: make it with [`Json::object`].
    Object(Vec<(Text, Json)>),
}

/// Shorter keys come first.
fn compare_keys(left: &str, right: &str) -> Ordering {
    (left.len(), left).cmp(&(right.len(), right))
}

impl Json {
    /// Sorts the keys as `jsonb` does; of two equal keys the last wins.
    pub fn object<K: Into<Text>>(members: impl IntoIterator<Item = (K, Json)>) -> Self {
        let mut members: Vec<(Text, Json)> = members
            .into_iter()
            .map(|(key, value)| (key.into(), value))
            .collect();
        // A stored document's are in order already.
        if !members.is_sorted_by(|left, right| compare_keys(&left.0, &right.0).is_lt()) {
            members.reverse();
            members.sort_by(|left, right| compare_keys(&left.0, &right.0));
            members.dedup_by(|later, earlier| later.0 == earlier.0);
        }
        Self::Object(members)
    }

    /// The member of an object.
    pub fn get(&self, key: &str) -> Option<&Json> {
        let Self::Object(members) = self else {
            return None;
        };
        members
            .binary_search_by(|(known, _)| compare_keys(known, key))
            .ok()
            .map(|index| &members[index].1)
    }

    /// The elements of an array or the values of an object.
    fn children(&self) -> impl Iterator<Item = &Json> {
        let elements = if let Self::Array(elements) = self {
            &elements[..]
        } else {
            &[]
        };
        let members = if let Self::Object(members) = self {
            &members[..]
        } else {
            &[]
        };
        elements
            .iter()
            .chain(members.iter().map(|(_, value)| value))
    }

    pub(crate) fn is_scalar(&self) -> bool {
        !matches!(self, Self::Array(_) | Self::Object(_))
    }

    pub(crate) fn memory_size(&self) -> usize {
        let own = match self {
            Self::String(text) => text.len(),
            Self::Number(number) => number.extra_size(),
            Self::Object(members) => members
                .iter()
                .map(|(key, _)| size_of::<Text>() + key.len())
                .sum(),
            _ => 0,
        };
        size_of::<Self>() + own + self.children().map(Self::memory_size).sum::<usize>()
    }

    fn depth(&self) -> usize {
        usize::from(!self.is_scalar()) + self.children().map(Self::depth).max().unwrap_or(0)
    }

    /// Makes a value of a document that was built from others, and so may be deeper or larger than any of them.
    pub(crate) fn checked(self) -> Result<Value> {
        check_depth(self.depth())
            .and(check_length(self.memory_size()))
            .map(|()| self.into())
    }

    /// The place of this kind of value in the order of `jsonb`.
    pub(crate) fn rank(&self) -> u8 {
        match self {
            Self::Null => 1,
            Self::String(_) => 2,
            Self::Number(_) => 3,
            Self::Bool(_) => 4,
            Self::Array(_) => 5,
            Self::Object(_) => 6,
        }
    }

    /// Whether this is `[]`, which as a whole document comes before even `null` in PostgreSQL.
    pub(crate) fn sorts_first(&self) -> bool {
        matches!(self, Self::Array(elements) if elements.is_empty())
    }

    pub(crate) fn compare_documents(&self, other: &Self) -> Ordering {
        other
            .sorts_first()
            .cmp(&self.sorts_first())
            .then_with(|| self.cmp(other))
    }

    /// `@>`.
    pub(crate) fn contains(&self, other: &Self, context: &dyn Context) -> Result<bool> {
        match self {
            Self::Array(elements) if other.is_scalar() => Ok(elements.contains(other)),
            _ => self.contains_alike(other, context),
        }
    }

    fn contains_alike(&self, other: &Self, context: &dyn Context) -> Result<bool> {
        match (self, other) {
            (Self::Object(_), Self::Object(members)) => {
                for (key, wanted) in members {
                    match self.get(key) {
                        Some(own) if own.contains_alike(wanted, context)? => {}
                        _ => return Ok(false),
                    }
                }
                Ok(true)
            }
            (Self::Array(own), Self::Array(wanted)) => {
                for wanted in wanted {
                    if !Self::any_contains(own, wanted, context)? {
                        return Ok(false);
                    }
                }
                Ok(true)
            }
            _ => Ok(self == other),
        }
    }

    fn any_contains(elements: &[Self], wanted: &Self, context: &dyn Context) -> Result<bool> {
        // A check's steps are counted by these calls, so short lists, whose cost is linear in effect, make none.
        const LONG_LIST: usize = 64;

        if elements.len() >= LONG_LIST {
            context.check_interrupt()?;
        }
        for element in elements {
            if element.contains_alike(wanted, context)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Writes on one line, or with `indent` one member to a line.
    pub(crate) fn write(&self, indent: Option<usize>, out: &mut impl Write) -> fmt::Result {
        let (brackets, keys) = match self {
            Self::Null => return out.write_str("null"),
            Self::Bool(value) => return write!(out, "{value}"),
            Self::Number(number) => return write!(out, "{number}"),
            Self::String(text) => return write_string(text, out),
            Self::Array(_) => (['[', ']'], &[][..]),
            Self::Object(members) => (['{', '}'], &members[..]),
        };
        let inner = indent.map(|indent| indent + 4);
        out.write_char(brackets[0])?;
        for (index, child) in self.children().enumerate() {
            let separator = if inner.is_some() { "," } else { ", " };
            out.write_str(if index > 0 { separator } else { "" })?;
            inner
                .iter()
                .try_for_each(|&width| write!(out, "\n{:width$}", ""))?;
            if let Some((key, _)) = keys.get(index) {
                write_string(key, out)?;
                out.write_str(": ")?;
            }
            child.write(inner, out)?;
        }
        indent
            .iter()
            .try_for_each(|&width| write!(out, "\n{:width$}", ""))?;
        out.write_char(brackets[1])
    }
}

/// Writes a string in quotes, with JSON's escapes.
pub(crate) fn write_string(text: &str, out: &mut impl Write) -> fmt::Result {
    out.write_char('"')?;
    let mut rest = text;
    while let Some(at) = rest
        .bytes()
        .position(|byte| byte < b' ' || byte == b'"' || byte == b'\\')
    {
        out.write_str(&rest[..at])?;
        match rest.as_bytes()[at] {
            b'\n' => out.write_str("\\n"),
            b'\r' => out.write_str("\\r"),
            b'\t' => out.write_str("\\t"),
            0x08 => out.write_str("\\b"),
            0x0c => out.write_str("\\f"),
            byte @ (b'"' | b'\\') => write!(out, "\\{}", char::from(byte)),
            byte => write!(out, "\\u{byte:04x}"),
        }?;
        rest = &rest[at + 1..];
    }
    out.write_str(rest)?;
    out.write_char('"')
}

impl fmt::Display for Json {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.write(None, formatter)
    }
}

impl Ord for Json {
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Bool(left), Self::Bool(right)) => left.cmp(right),
            (Self::Number(left), Self::Number(right)) => left.cmp(right),
            (Self::String(left), Self::String(right)) => left.cmp(right),
            (Self::Array(left), Self::Array(right)) => {
                (left.len(), left).cmp(&(right.len(), right))
            }
            (Self::Object(left), Self::Object(right)) => {
                (left.len(), left).cmp(&(right.len(), right))
            }
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

crate::value::order_by_cmp!(Json);
