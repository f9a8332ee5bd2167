//! `tsquery`: its tree, and how that is written out.
//!
//! The binary form is the number of nodes and then each of them, an operator before its right and then its left operand.

use std::fmt::{self, Write};

use super::vector::{Weight, check_lexeme, write_lexeme};
use crate::forms::Reader;
use crate::{Result, Value, bail, error};

/// It bounds the depth of every recursion over a query.
const NODES_MAX: usize = 4000;
const DISTANCE_MAX: usize = 1 << 14;

/// `None` has no lexemes, and matches nothing.
pub struct Query(pub Option<Node>);

pub enum Node {
    Operand(Operand),
    Not(Box<Node>),
    Pair(Connective, Box<[Node; 2]>),
}

#[derive(Clone, Default)]
pub struct Operand {
    pub lexeme: String,
    /// A bit for each weight that it may have, or 0 for any.
    pub weights: u8,
    pub is_prefix: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Connective {
    Or,
    And,
    /// The right side comes so many places after the left.
    Phrase(usize),
}

impl Connective {
    pub fn phrase(distance: impl TryInto<usize>) -> Result<Self> {
        let distance = distance.try_into().ok().filter(|it| *it <= DISTANCE_MAX);
        distance.map(Self::Phrase).ok_or_else(|| {
            error!(INVALID_PARAMETER_VALUE, "distance in phrase operator must be an integer value between zero and {DISTANCE_MAX} inclusive")
        })
    }

    pub(super) fn precedence(self) -> u8 {
        match self {
            Self::Or => 1,
            Self::And => 2,
            Self::Phrase(_) => 3,
        }
    }
}

impl Operand {
    pub(super) fn admits(&self, weight: Weight) -> bool {
        self.weights == 0 || self.weights >> weight.0 & 1 == 1
    }
}

pub(super) fn check_node_count(count: usize) -> Result<()> {
    if count > NODES_MAX {
        bail!(
            STATEMENT_TOO_COMPLEX,
            "a tsquery may have at most {NODES_MAX} lexemes and operators"
        );
    }
    Ok(())
}

impl Query {
    pub fn joined(self, connective: Connective, other: Self) -> Self {
        Self(match (self.0, other.0) {
            (Some(left), Some(right)) => Some(Node::Pair(connective, Box::new([left, right]))),
            (left, right) => left.or(right),
        })
    }

    pub fn negated(self) -> Self {
        Self(self.0.map(|node| Node::Not(Box::new(node))))
    }

    /// In the order of the binary form.
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        let mut pending = Vec::from_iter(&self.0);
        std::iter::from_fn(move || {
            let node = pending.pop()?;
            match node {
                Node::Operand(_) => {}
                Node::Not(inner) => pending.push(inner),
                Node::Pair(_, sides) => pending.extend(&**sides),
            }
            Some(node)
        })
    }

    pub fn operands(&self) -> impl Iterator<Item = &Operand> {
        self.nodes().filter_map(|node| match node {
            Node::Operand(operand) => Some(operand),
            _ => None,
        })
    }

    pub fn to_value(&self) -> Result<Value> {
        check_node_count(self.nodes().count())?;
        self.operands()
            .try_for_each(|it| check_lexeme(&it.lexeme))?;
        Ok(self
            .0
            .as_ref()
            .map(Node::to_string)
            .unwrap_or_default()
            .into())
    }

    pub fn write_binary(&self, out: &mut Vec<u8>) {
        out.extend((self.nodes().count() as u32).to_be_bytes());
        for node in self.nodes() {
            match node {
                Node::Operand(operand) => {
                    out.extend([1, operand.weights, operand.is_prefix.into()]);
                    out.extend(operand.lexeme.bytes().chain([0]));
                }
                Node::Not(_) => out.extend([2, 1]),
                Node::Pair(Connective::And, _) => out.extend([2, 2]),
                Node::Pair(Connective::Or, _) => out.extend([2, 3]),
                Node::Pair(Connective::Phrase(distance), _) => {
                    out.extend([[2, 4], (*distance as u16).to_be_bytes()].concat())
                }
            }
        }
    }

    pub fn read_binary(reader: &mut Reader) -> Result<Self> {
        let count = u32::from_be_bytes(reader.array()?);
        (count > 0)
            .then(|| Node::read_binary(reader, &mut 0))
            .transpose()
            .map(Self)
    }
}

impl Node {
    fn read_binary(reader: &mut Reader, count: &mut usize) -> Result<Self> {
        *count += 1;
        check_node_count(*count)?;
        let connective = match reader.array()? {
            [1, weights @ 0..16] => {
                let is_prefix = reader.array()? != [0];
                return Ok(Self::Operand(Operand {
                    lexeme: reader.terminated_text()?.to_owned(),
                    weights,
                    is_prefix,
                }));
            }
            [2, 1] => return Ok(Self::Not(Box::new(Self::read_binary(reader, count)?))),
            [2, 2] => Connective::And,
            [2, 3] => Connective::Or,
            [2, 4] => Connective::phrase(u16::from_be_bytes(reader.array()?))?,
            _ => bail!(INVALID_BINARY_REPRESENTATION, "invalid node in tsquery"),
        };
        let right = Self::read_binary(reader, count)?;
        Ok(Self::Pair(
            connective,
            Box::new([Self::read_binary(reader, count)?, right]),
        ))
    }

    /// It is put in brackets if it binds less tightly than `precedence`.
    fn write(&self, precedence: u8, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Operand(operand) => {
                write_lexeme(&operand.lexeme, out)?;
                if operand.is_prefix || operand.weights != 0 {
                    out.write_str(if operand.is_prefix { ":*" } else { ":" })?;
                }
                let mut weights = (0..4).rev().filter(|it| operand.weights >> it & 1 == 1);
                weights.try_for_each(|it| out.write_char(Weight(it).letter()))
            }
            Self::Not(inner) => {
                out.write_char('!')?;
                inner.write(u8::MAX, out)
            }
            Self::Pair(connective, _) if connective.precedence() < precedence => {
                write!(out, "( {self} )")
            }
            Self::Pair(connective, sides) => {
                sides[0].write(connective.precedence(), out)?;
                match connective {
                    Connective::Or => out.write_str(" | "),
                    Connective::And => out.write_str(" & "),
                    Connective::Phrase(1) => out.write_str(" <-> "),
                    Connective::Phrase(distance) => write!(out, " <{distance}> "),
                }?;
                let is_phrase = matches!(connective, Connective::Phrase(_));
                sides[1].write(connective.precedence() + u8::from(is_phrase), out)
            }
        }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.write(0, out)
    }
}
