//! What an inverted index knows about values: the *terms* that a value has, and those that a condition needs it to have.
//!
//! A row with those terms need not meet the condition, so it is always tested. That lets a term be a short hash.
//! Terms are stored, so a change to them needs an upgrade that derives all index entries again.

use crate::key::{self, Order};
use crate::text_search::{Connective, Node, Query, Vector, trigrams};
use crate::{Context, Json, Result, Type, Value};

/// No term of a class is the start of another.
pub type Term = Vec<u8>;

/// A way to take values apart, as an operator class of GIN is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TermClass {
    /// The elements of an array, the lexemes of a `tsvector`, or the outer keys and the [paths](Self::Paths) of a `jsonb` or an `hstore`.
    Default,
    /// Each scalar of a `jsonb`, with the keys that lead to it.
    Paths,
    Trigrams,
}

/// The terms that a row must have. A leaf is the start of a term.
#[derive(Clone, Debug)]
pub enum Wanted<T> {
    Leaf(T),
    /// With 0, any row will do.
    AtLeast(usize, Vec<Self>),
}

impl<T> Wanted<T> {
    pub const ANYTHING: Self = Self::AtLeast(0, Vec::new());

    pub fn is_anything(&self) -> bool {
        matches!(self, Self::AtLeast(0, _))
    }

    pub fn all(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut needed = Vec::new();
        for part in parts {
            match part {
                Self::AtLeast(0, _) => {}
                Self::AtLeast(count, mut inner) if count == inner.len() => {
                    needed.append(&mut inner)
                }
                other => needed.push(other),
            }
        }
        Self::AtLeast(needed.len(), needed)
    }

    pub fn any(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut choices = Vec::new();
        for part in parts {
            match part {
                Self::AtLeast(0, _) => return Self::ANYTHING,
                Self::AtLeast(1, mut inner) => choices.append(&mut inner),
                other => choices.push(other),
            }
        }
        Self::AtLeast(1, choices)
    }

    pub fn map<U>(self, change: &impl Fn(T) -> U) -> Wanted<U> {
        match self {
            Self::Leaf(leaf) => Wanted::Leaf(change(leaf)),
            Self::AtLeast(count, parts) => {
                Wanted::AtLeast(count, parts.into_iter().map(|it| it.map(change)).collect())
            }
        }
    }
}

impl TermClass {
    pub fn of(operator_class: Option<&str>) -> Self {
        match operator_class {
            Some("gin_trgm_ops" | "gist_trgm_ops") => Self::Trigrams,
            Some("jsonb_path_ops") => Self::Paths,
            _ => Self::Default,
        }
    }

    /// In order, and once each.
    pub fn terms(self, value: &Value) -> Vec<Term> {
        let mut terms = match (self, value) {
            (_, Value::Large(large)) => return self.terms(&large.load_late()),
            (Self::Trigrams, _) => trigrams::of_text(value.as_str().unwrap_or_default())
                .into_iter()
                .map(of_trigram)
                .collect(),
            (Self::Paths, Value::Jsonb(json)) => of_paths(json),
            (_, Value::Jsonb(json)) => [of_paths(json), of_outer_keys(json)].concat(),
            (_, Value::Array(array)) => array.elements().iter().map(of_value).collect(),
            (_, Value::Text(text)) => Vector::parse(text)
                .unwrap_or_default()
                .0
                .iter()
                .map(|(lexeme, _)| of_text(lexeme))
                .collect(),
            _ => Vec::new(),
        };
        terms.sort_unstable();
        terms.dedup();
        terms
    }

    /// The name under which [`Self::wanted`] knows an operator that has a value of type `indexed` on that side, if terms help with it.
    pub fn operator(self, symbol: &str, indexed: &Type, is_on_left: bool) -> Option<&'static str> {
        let symbol = match symbol {
            _ if is_on_left => symbol,
            "@@" | "@@@" | "&&" | "%" => symbol,
            "<@" => "@>",
            "<%" => "%>",
            "<<%" => "%>>",
            _ => return None,
        };
        let indexed = indexed.base();
        let served = match self {
            // A collation has its own idea of case.
            Self::Trigrams if indexed.collation().is_some() => "",
            Self::Trigrams => "~~ ~~* % %> %>>",
            Self::Paths => "@>",
            Self::Default if indexed.is_array() => "@> &&",
            Self::Default if indexed.is(&Type::TSVECTOR) => "@@ @@@",
            Self::Default if indexed.is(&Type::JSONB) || indexed.is(&Type::HSTORE) => "@> ? ?| ?&",
            Self::Default => "",
        };
        served.split(' ').find(|it| *it == symbol)
    }

    /// What a value must have for `value operator operand` to be true.
    pub fn wanted(operator: &str, operand: &Value, context: &dyn Context) -> Result<Wanted<Term>> {
        let text = operand.as_str().unwrap_or_default();
        let leaves = |trigrams: Vec<_>| trigrams.into_iter().map(of_trigram).map(Wanted::Leaf);
        Ok(match (operator, operand) {
            (_, Value::Null) => Wanted::any([]),
            (_, Value::Jsonb(json)) => Wanted::all(of_paths(json).into_iter().map(Wanted::Leaf)),
            (_, Value::Array(array)) => {
                let elements = array
                    .elements()
                    .iter()
                    .filter(|it| !it.is_null())
                    .map(of_value)
                    .map(Wanted::Leaf);
                if matches!(operator, "&&" | "?|") {
                    Wanted::any(elements)
                } else {
                    Wanted::all(elements)
                }
            }
            ("?", _) => Wanted::Leaf(of_value(operand)),
            ("@@" | "@@@", _) => Query::parse(text)?
                .0
                .as_ref()
                .map_or(Wanted::any([]), wanted_by_query),
            ("~~" | "~~*", _) => Wanted::all(leaves(trigrams::of_pattern(text))),
            _ => {
                // No similarity is greater than the share of the operand's trigrams that a text has. It is rounded, hence the margin.
                let own = trigrams::of_text(text);
                let least = (trigrams::threshold(operator, context)? - 1e-6) * own.len() as f64;
                Wanted::AtLeast(least.ceil() as usize, leaves(own).collect())
            }
        })
    }
}

fn wanted_by_query(node: &Node) -> Wanted<Term> {
    match node {
        Node::Operand(operand) if operand.is_prefix => Wanted::Leaf(operand.lexeme.clone().into()),
        Node::Operand(operand) => Wanted::Leaf(of_text(&operand.lexeme)),
        Node::Not(_) => Wanted::ANYTHING,
        Node::Pair(Connective::Or, sides) => Wanted::any(sides.iter().map(wanted_by_query)),
        Node::Pair(_, sides) => Wanted::all(sides.iter().map(wanted_by_query)),
    }
}

fn of_text(text: &str) -> Term {
    [text.as_bytes(), &[0]].concat()
}

fn of_trigram(trigram: trigrams::Trigram) -> Term {
    String::from_iter(trigram).into()
}

fn hashed(bytes: &[u8]) -> Term {
    blake3::hash(bytes).as_bytes()[..8].to_vec()
}

fn of_value(value: &Value) -> Term {
    let mut bytes = Vec::new();
    key::encode(value, Order::ASCENDING, &mut bytes);
    hashed(&bytes)
}

/// What `?` finds: an object's keys, an array's strings, or a string itself.
fn of_outer_keys(json: &Json) -> Vec<Term> {
    let of_string = |json: &Json| match json {
        Json::String(text) => Some(of_value(&Value::Text(text.clone()))),
        _ => None,
    };
    match json {
        Json::Object(members) => members
            .iter()
            .map(|(key, _)| of_value(&Value::text(key)))
            .collect(),
        Json::Array(elements) => elements.iter().filter_map(of_string).collect(),
        scalar => Vec::from_iter(of_string(scalar)),
    }
}

fn of_paths(json: &Json) -> Vec<Term> {
    /// `path` is a hash of the keys so far.
    fn add(json: &Json, path: &[u8], terms: &mut Vec<Term>) {
        match json {
            Json::Array(elements) => elements
                .iter()
                .for_each(|element| add(element, path, terms)),
            Json::Object(members) => {
                for (key, member) in members {
                    add(member, &hashed(&[path, key.as_bytes()].concat()), terms);
                }
            }
            scalar => {
                let mut bytes = path.to_vec();
                key::write_json(scalar, &mut bytes);
                terms.push(hashed(&bytes));
            }
        }
    }
    let mut terms = Vec::new();
    add(json, &[], &mut terms);
    terms
}
