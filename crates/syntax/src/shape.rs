//! Telling, without parsing, that two texts differ only in their literals, and turning those into parameters.
//!
//! This is no second lexer for all of SQL: it gives up on comments, escapes and dollar quotes. Nor is it trusted. A literal
//! becomes a parameter only where the real parser has found that very literal at that very place.

use std::borrow::Cow;
use std::ops::Range;

use crate::ast::*;
use crate::visit::{Visitor, walk_expression, walk_query, walk_statement};

/// A list this long is searched quickly only if it is constant.
const LIST_MAX: usize = 31;

/// A text, cut into its plain numbers and strings and all the rest.
pub struct Shape<'a> {
    text: &'a str,
    /// The rest, with a zero byte and a mark for each literal.
    pub skeleton: Vec<u8>,
    literals: Vec<Range<usize>>,
    pub has_parameters: bool,
}

/// What became of one of a [`Shape`]'s literals.
#[derive(Clone)]
pub enum Role {
    /// It is still in the statement, as this text.
    Kept(Box<str>),
    /// It is the next parameter, together with the minus sign before it if it `is_negative`.
    Parameter { is_negative: bool },
}

impl<'a> Shape<'a> {
    pub fn of(text: &'a str) -> Option<Self> {
        let (bytes, mut at, mut copied) = (text.as_bytes(), 0, 0);
        let mut shape = Self {
            text,
            skeleton: Vec::with_capacity(text.len()),
            literals: Vec::new(),
            has_parameters: false,
        };
        let is_word =
            |byte: &u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'.' | 0x80..);
        while let Some(first) = bytes.get(at) {
            let (start, rest) = (at, &bytes[at + 1..]);
            at += 1 + match (first, rest.first()) {
                (b'\'' | b'"', _) => quoted_length(rest, *first)?,
                (b'$', Some(b'0'..=b'9')) => rest.iter().take_while(|byte| is_word(byte)).count(),
                (b'$' | b'\\' | 0, _) | (b'-', Some(b'-')) | (b'/', Some(b'*')) => return None,
                _ if is_word(first) => rest.iter().take_while(|byte| is_word(byte)).count(),
                _ => 0,
            };
            shape.has_parameters |= *first == b'$';
            let is_number = first.is_ascii_digit()
                && bytes[start..at]
                    .iter()
                    .all(|byte| matches!(byte, b'0'..=b'9' | b'.'));
            if is_number || *first == b'\'' {
                shape.skeleton.extend_from_slice(&bytes[copied..start]);
                shape.skeleton.extend([0, u8::from(is_number)]);
                shape.literals.push(start..at);
                copied = at;
            }
        }
        shape.skeleton.extend_from_slice(&bytes[copied..]);
        Some(shape)
    }

    /// Each as it is written.
    pub fn literals(&self) -> impl Iterator<Item = &'a str> {
        self.literals.iter().map(|span| &self.text[span.clone()])
    }

    /// Each literal that is a parameter by these roles: a string's contents or a number's text, and which it is.
    pub fn arguments(&self, roles: &[Role]) -> impl Iterator<Item = (Cow<'a, str>, bool)> {
        self.literals
            .iter()
            .zip(roles)
            .filter_map(|(span, role)| match role {
                Role::Kept(_) => None,
                Role::Parameter { is_negative } => {
                    Some(self.argument(span.start - usize::from(*is_negative)..span.end))
                }
            })
    }

    fn argument(&self, span: Range<usize>) -> (Cow<'a, str>, bool) {
        let text = &self.text[span];
        match text.strip_prefix('\'').map(|rest| &rest[..rest.len() - 1]) {
            Some(contents) if contents.contains('\'') => (contents.replace("''", "'").into(), true),
            Some(contents) => (contents.into(), true),
            None => (text.into(), false),
        }
    }

    pub fn all_kept(&self) -> Vec<Role> {
        self.literals()
            .map(|literal| Role::Kept(literal.into()))
            .collect()
    }

    /// In this text's statement, replaces the literals whose values cannot change its meaning: those that are compared with
    /// something in WHERE and ON, and those that are written to columns.
    pub fn parameterise(&self, statement: &mut DataStatement) -> Vec<Role> {
        // Parameters are numbered in the order of the text, so the first pass only finds out which there are.
        let mut replacer = Replacer {
            shape: self,
            roles: self.all_kept(),
            is_in_condition: false,
            replaces: false,
        };
        replacer.statement(statement);
        replacer.replaces = true;
        replacer.statement(statement);
        replacer.roles
    }
}

/// Up to and with the quote that ends a string or a name.
fn quoted_length(rest: &[u8], quote: u8) -> Option<usize> {
    let mut length = 0;
    loop {
        length += rest[length..]
            .iter()
            .position(|byte| *byte == quote || *byte == b'\\')?
            + 1;
        match (rest[length - 1], rest.get(length)) {
            (b'\\', _) => return None,
            (_, Some(next)) if *next == quote => length += 1,
            _ => return Some(length),
        }
    }
}

struct Replacer<'a> {
    shape: &'a Shape<'a>,
    roles: Vec<Role>,
    is_in_condition: bool,
    replaces: bool,
}

impl Replacer<'_> {
    fn replace(&mut self, expr: &mut Expr) {
        let (literal, position, start) = match expr {
            Expr::Literal(literal, position @ Position(Some(_))) => {
                (literal, *position, position.0.unwrap_or(0) as usize)
            }
            Expr::Cast { operand, .. }
                if matches!(**operand, Expr::Literal(Literal::String(_), _)) =>
            {
                return self.replace(operand);
            }
            _ => return,
        };
        let is_negative = self.shape.text.as_bytes().get(start) == Some(&b'-');
        let spans = &self.shape.literals;
        let Ok(place) =
            spans.binary_search_by_key(&(start + usize::from(is_negative)), |span| span.start)
        else {
            return;
        };
        let is_the_same = match (literal, self.shape.argument(start..spans[place].end)) {
            (Literal::String(parsed), (text, true)) | (Literal::Number(parsed), (text, false)) => {
                *parsed == text
            }
            (Literal::Integer(parsed), (text, false)) => text.parse() == Ok(*parsed),
            _ => false,
        };
        if is_the_same {
            self.roles[place] = Role::Parameter { is_negative };
        }
        if is_the_same && self.replaces {
            let number = self.roles[..=place]
                .iter()
                .filter(|role| matches!(role, Role::Parameter { .. }))
                .count();
            *expr = Expr::Parameter(number as u32, position);
        }
    }

    /// For the other side of a comparison with `operand`.
    fn compared<'e>(&mut self, operand: &Expr, others: impl IntoIterator<Item = &'e mut Expr>) {
        for other in others {
            match (operand, other) {
                (Expr::Row(operands), Expr::Row(items)) => {
                    operands
                        .iter()
                        .zip(items)
                        .for_each(|(operand, item)| self.compared(operand, [item]));
                }
                (
                    Expr::Column(..) | Expr::Call(_) | Expr::Operator { .. } | Expr::Cast { .. },
                    other,
                ) => self.replace(other),
                _ => {}
            }
        }
    }

    fn assigned(&mut self, value: &mut Expr) {
        match value {
            Expr::Operator {
                left: Some(left),
                right,
                ..
            } if matches!(**left, Expr::Column(..)) => self.replace(right),
            _ => self.replace(value),
        }
    }

    fn within(&mut self, is_in_condition: bool, visit: impl FnOnce(&mut Self)) {
        let outer = std::mem::replace(&mut self.is_in_condition, is_in_condition);
        visit(self);
        self.is_in_condition = outer;
    }
}

impl Visitor for Replacer<'_> {
    fn statement(&mut self, statement: &mut DataStatement) {
        match statement {
            DataStatement::Insert(insert) => {
                if let Some(QueryBody::Values(rows)) = insert.source.as_mut().map(|it| &mut it.body)
                {
                    rows.iter_mut()
                        .flatten()
                        .for_each(|value| self.replace(value));
                }
            }
            DataStatement::Update(update) => {
                for assignment in &mut update.assignments {
                    if let Assignment::Column(_, value) = assignment {
                        self.assigned(value);
                    }
                }
            }
            _ => {}
        }
        self.within(true, |replacer| walk_statement(replacer, statement));
    }

    fn query(&mut self, query: &mut Query) {
        self.within(false, |replacer| walk_query(replacer, query));
    }

    /// The other clauses are matched with each other by how they are written.
    fn select(&mut self, select: &mut Select) {
        self.within(true, |replacer| {
            select
                .from
                .iter_mut()
                .for_each(|source| replacer.source(source));
            select
                .filter
                .iter_mut()
                .for_each(|filter| replacer.expression(filter));
        });
    }

    fn expression(&mut self, expr: &mut Expr) {
        if !self.is_in_condition {
            return;
        }
        match expr {
            Expr::Operator {
                operator,
                left: Some(left),
                right,
            } if ["=", "<>", "<", "<=", ">", ">="].contains(&&*operator.name) => {
                self.compared(left, [&mut **right]);
                self.compared(right, [&mut **left]);
            }
            Expr::Between {
                operand, low, high, ..
            } => self.compared(operand, [&mut **low, high]),
            Expr::InList { operand, list, .. } if list.len() <= LIST_MAX => {
                self.compared(operand, list)
            }
            _ => {}
        }
        walk_expression(self, expr);
    }
}
