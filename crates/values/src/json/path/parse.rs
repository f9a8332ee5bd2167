//! Parsing SQL/JSON paths by recursive descent.

use std::str::FromStr;

use super::{COMPARISONS, LAST_LEVEL, OPERATORS, Path, Step, Term};
use crate::forms::invalid_syntax;
use crate::{Error, Json, Result, bail, error};

const METHODS: [&str; 7] = [
    "type", "size", "abs", "floor", "ceiling", "double", "keyvalue",
];

/// Each level of brackets takes a dozen frames to parse.
const MAX_DEPTH: usize = 200;
const MAX_STEPS: usize = 1000;

impl FromStr for Path {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if text.trim_ascii().is_empty() {
            return Err(invalid_syntax("jsonpath", text));
        }
        let mut parser = Parser {
            rest: text,
            depth: 0,
            steps: 0,
            in_filter: false,
            in_subscript: false,
        };
        let strict = !parser.keyword("lax") && parser.keyword("strict");
        let term = parser.binary(0)?;
        if parser.peek().is_some() {
            Err(parser.unexpected())
        } else {
            Ok(Self { strict, term })
        }
    }
}

struct Parser<'a> {
    rest: &'a str,
    /// How deep the tree is at this point.
    depth: usize,
    steps: usize,
    in_filter: bool,
    in_subscript: bool,
}

fn is_word_character(character: char) -> bool {
    !character.is_ascii_whitespace() && !"?%$.[]{}()|&!=<>@#,*:-+/\\\"".contains(character)
}

impl<'a> Parser<'a> {
    fn unexpected(&self) -> Error {
        match self.rest.split_ascii_whitespace().next() {
            Some(near) => error!(
                SYNTAX_ERROR,
                "syntax error at or near \"{near}\" of jsonpath input"
            ),
            None => error!(SYNTAX_ERROR, "syntax error at end of jsonpath input"),
        }
    }

    fn peek(&mut self) -> Option<char> {
        self.rest = self.rest.trim_ascii_start();
        self.rest.chars().next()
    }

    fn take(&mut self, symbol: &str) -> bool {
        self.peek();
        self.rest
            .strip_prefix(symbol)
            .map(|rest| self.rest = rest)
            .is_some()
    }

    fn expect(&mut self, symbol: &str) -> Result<()> {
        if self.take(symbol) {
            Ok(())
        } else {
            Err(self.unexpected())
        }
    }

    fn word(&mut self) -> &'a str {
        let word;
        (word, self.rest) = self.rest.split_at(
            self.rest
                .find(|next| !is_word_character(next))
                .unwrap_or(self.rest.len()),
        );
        word
    }

    /// Takes all of these words, or none.
    fn keyword(&mut self, words: &str) -> bool {
        let start = self.rest;
        let found = words
            .split(' ')
            .all(|word| self.peek().is_some() && self.word().eq_ignore_ascii_case(word));
        self.rest = if found { self.rest } else { start };
        found
    }

    fn deeper(&mut self) -> Result<()> {
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            bail!(
                STATEMENT_TOO_COMPLEX,
                "a JSON path is nested more than {MAX_DEPTH} deep"
            );
        }
        Ok(())
    }

    /// Checks that a term is a predicate, or that it is not one.
    fn of_kind(&self, term: Term, predicate: bool) -> Result<Box<Term>> {
        if term.is_predicate() == predicate {
            Ok(Box::new(term))
        } else {
            Err(self.unexpected())
        }
    }

    /// Reads what follows an opening bracket.
    fn enclosed(&mut self, predicate: bool) -> Result<Box<Term>> {
        let term = self.binary(0)?;
        self.expect(")")
            .and_then(|()| self.of_kind(term, predicate))
    }

    fn binary(&mut self, level: usize) -> Result<Term> {
        let Some(symbols) = OPERATORS.get(level) else {
            return self.unary();
        };
        let depth = self.depth;
        let mut left = self.binary(level + 1)?;
        while let Some(&symbol) = symbols.iter().find(|symbol| {
            if symbol.contains(' ') {
                self.keyword(symbol)
            } else {
                self.take(symbol)
            }
        }) {
            self.deeper()?;
            let (right, logical) = (self.binary(level + 1)?, level < COMPARISONS);
            left = Term::Binary(
                if symbol == "<>" { "!=" } else { symbol },
                self.of_kind(left, logical)?,
                self.of_kind(right, logical)?,
            );
        }
        self.depth = depth;
        if level == COMPARISONS && self.keyword("like_regex") {
            self.like_regex(left)
        } else {
            Ok(left)
        }
    }

    fn like_regex(&mut self, text: Term) -> Result<Term> {
        let (text, pattern) = (self.of_kind(text, false)?, self.string()?);
        let given = if self.keyword("flag") {
            self.string()?
        } else {
            String::new()
        };
        if let Some(flag) = given.chars().find(|flag| !"ismxq".contains(*flag)) {
            bail!(
                SYNTAX_ERROR,
                "unrecognized flag character \"{flag}\" in LIKE_REGEX predicate"
            );
        }
        let flags: String = "ismxq"
            .chars()
            .filter(|flag| given.contains(*flag))
            .collect();
        super::evaluate::matches_regex("", &pattern, &flags, &crate::NoSession)?;
        Ok(Term::LikeRegex {
            text,
            pattern,
            flags,
        })
    }

    fn unary(&mut self) -> Result<Term> {
        self.deeper()?;
        let term = match ['+', '-', '!']
            .into_iter()
            .find(|sign| self.take(sign.encode_utf8(&mut [0; 4])))
        {
            Some('!') => Term::Not(
                self.unary()
                    .and_then(|operand| self.of_kind(operand, true))?,
            ),
            Some(sign) => match self.unary()? {
                Term::Literal(Json::Number(number)) => {
                    Term::Literal(Json::Number(if sign == '-' {
                        number.negated()
                    } else {
                        number
                    }))
                }
                operand => Term::Sign(sign, self.of_kind(operand, false)?),
            },
            None => self.chain()?,
        };
        self.depth -= 1;
        Ok(term)
    }

    fn chain(&mut self) -> Result<Term> {
        let (head, mut steps) = match self.primary()? {
            Term::Chain(head, steps) => (*head, steps),
            head => (head, Vec::new()),
        };
        while let Some(step) = self.step()? {
            steps.push(step);
            // Each step takes stack when the path is run.
            self.steps += 1;
            if self.steps > MAX_STEPS {
                bail!(
                    STATEMENT_TOO_COMPLEX,
                    "a JSON path has more than {MAX_STEPS} steps"
                );
            }
        }
        Ok(if steps.is_empty() {
            head
        } else {
            Term::Chain(Box::new(head), steps)
        })
    }

    fn primary(&mut self) -> Result<Term> {
        Ok(match self.peek() {
            Some('"') => Term::Literal(Json::String(self.string()?.into())),
            Some('0'..='9' | '.') => self.number()?,
            Some('$') if self.take("$") => match self.rest.chars().next() {
                Some('"') => Term::Variable(self.string()?),
                Some(first) if is_word_character(first) => Term::Variable(self.word().to_owned()),
                _ => Term::Root,
            },
            Some('@') if self.in_filter && self.take("@") => Term::Current,
            Some('@') => bail!(SYNTAX_ERROR, "@ is not allowed in root expressions"),
            Some('(') if self.take("(") => {
                let term = self.binary(0)?;
                self.expect(")")?;
                if self.keyword("is unknown") {
                    Term::IsUnknown(self.of_kind(term, true)?)
                } else {
                    term
                }
            }
            _ if self.keyword("exists") => {
                Term::Exists(self.expect("(").and_then(|()| self.enclosed(false))?)
            }
            _ if self.in_subscript && self.keyword("last") => Term::Last,
            _ => match self.word() {
                word @ ("null" | "true" | "false") => Term::Literal(word.parse()?),
                _ => return Err(self.unexpected()),
            },
        })
    }

    fn number(&mut self) -> Result<Term> {
        let digits = |from: usize| {
            from + self.rest[from..]
                .bytes()
                .take_while(u8::is_ascii_digit)
                .count()
        };
        let mut end = digits(0);
        if self.rest[end..].starts_with('.') {
            end = digits(end + 1);
        }
        if self.rest[end..].starts_with(['e', 'E']) {
            end = digits(end + 1 + usize::from(self.rest[end + 1..].starts_with(['+', '-'])));
        }
        let padded = self.rest.starts_with('0') && digits(0) > 1;
        let number = self.rest[..end]
            .parse()
            .ok()
            .filter(|_| !padded && !self.rest[end..].starts_with(is_word_character));
        let number = number.ok_or_else(|| self.unexpected())?;
        self.rest = &self.rest[end..];
        Ok(Term::Literal(Json::Number(number)))
    }

    /// Reads a string, which has the escapes of JSON.
    fn string(&mut self) -> Result<String> {
        self.peek();
        let mut parser = crate::json::parse::Parser::new(self.rest);
        let quoted = parser
            .skip_value()
            .ok()
            .filter(|quoted| quoted.starts_with('"'))
            .ok_or_else(|| self.unexpected())?;
        self.rest = &self.rest[quoted.len()..];
        Ok(crate::json::parse::unescape(&quoted[1..quoted.len() - 1])?.into_owned())
    }

    fn step(&mut self) -> Result<Option<Step>> {
        Ok(Some(if self.take(".") {
            self.member()?
        } else if self.take("[") {
            let outer = std::mem::replace(&mut self.in_subscript, true);
            let step = if self.take("*") {
                Step::AnyIndex
            } else {
                self.indexes()?
            };
            self.in_subscript = outer;
            self.expect("]").map(|()| step)?
        } else if self.take("?") {
            let outer = std::mem::replace(&mut self.in_filter, true);
            let condition = self.expect("(").and_then(|()| self.enclosed(true))?;
            self.in_filter = outer;
            Step::Filter(*condition)
        } else {
            return Ok(None);
        }))
    }

    fn member(&mut self) -> Result<Step> {
        if self.take("**") {
            return if self.take("{") {
                self.levels()
            } else {
                Ok(Step::Descend(0, LAST_LEVEL))
            };
        }
        if self.take("*") {
            return Ok(Step::AnyKey);
        }
        match (self.peek(), self.word()) {
            (Some('"'), _) => self.string().map(Step::Key),
            (None | Some('0'..='9'), _) | (_, "") => Err(self.unexpected()),
            (_, name) if self.take("(") => match METHODS
                .into_iter()
                .find(|method| method.eq_ignore_ascii_case(name))
            {
                Some(method) => self.expect(")").map(|()| Step::Method(method)),
                None if name == "datetime" => {
                    Err(Error::unsupported("the .datetime() method of JSON paths"))
                }
                None => Err(self.unexpected()),
            },
            (_, key) => Ok(Step::Key(key.to_owned())),
        }
    }

    fn levels(&mut self) -> Result<Step> {
        let level = |parser: &mut Self| match parser.keyword("last") {
            true => Ok(LAST_LEVEL),
            false => parser
                .peek()
                .and_then(|_| parser.word().parse().ok())
                .ok_or_else(|| parser.unexpected()),
        };
        let first = level(self)?;
        let last = if self.keyword("to") {
            level(self)?
        } else {
            first
        };
        self.expect("}").map(|()| Step::Descend(first, last))
    }

    fn indexes(&mut self) -> Result<Step> {
        let index = |parser: &mut Self| {
            parser
                .binary(0)
                .and_then(|term| parser.of_kind(term, false))
                .map(|term| *term)
        };
        let mut indexes = Vec::new();
        while indexes.is_empty() || self.take(",") {
            indexes.push((
                index(self)?,
                self.keyword("to").then(|| index(self)).transpose()?,
            ));
        }
        Ok(Step::Indexes(indexes))
    }
}
