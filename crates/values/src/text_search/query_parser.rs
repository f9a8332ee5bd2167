//! The ways to write a query: with operators, as plain words, as a phrase, and as in a search box.

use super::query::{Connective, Node, Operand, Query, check_node_count};
use super::vector::{Weight, read_lexeme};
use super::{SearchConfiguration, eat, eat_while, is_letter_or_digit};
use crate::{Context, Error, NoSession, Result, error};

const OPERATORS: &str = "!&|()<";

/// A part of a query that has lost its stop words, with the places that those took at either end of it.
/// If nothing else is left, both are its whole width.
struct Part {
    query: Query,
    before: usize,
    after: usize,
}

impl Part {
    fn of(node: Option<Node>) -> Self {
        Self {
            query: Query(node),
            before: 0,
            after: 0,
        }
    }

    fn negated(self) -> Self {
        Self {
            query: self.query.negated(),
            ..self
        }
    }

    fn joined(self, mut connective: Connective, right: Self) -> Result<Self> {
        let gap = match connective {
            Connective::Phrase(distance) => Some(self.after + distance + right.before),
            _ => None,
        };
        let (before, after) = match (&self.query.0, &right.query.0, gap) {
            (None, None, _) => [gap.unwrap_or(self.after.max(right.before)); 2].into(),
            (None, Some(_), _) => (gap.unwrap_or(right.before), right.after),
            (Some(_), None, _) => (self.before, gap.unwrap_or(self.after)),
            (Some(_), Some(_), None) => (0, 0),
            (Some(_), Some(_), Some(gap)) => {
                connective = Connective::phrase(gap)?;
                (self.before, right.after)
            }
        };
        Ok(Self {
            query: self.query.joined(connective, right.query),
            before,
            after,
        })
    }
}

struct Parser<'a> {
    whole: &'a str,
    rest: &'a str,
    /// `None` takes each operand as the lexeme that it is.
    configuration: Option<&'a SearchConfiguration>,
    context: &'a dyn Context,
    nodes: usize,
}

impl Query {
    /// The type's own text form.
    pub fn parse(text: &str) -> Result<Self> {
        Parser::new(text, None, &NoSession).all()
    }

    /// `to_tsquery`.
    pub fn with_operators(
        text: &str,
        configuration: &SearchConfiguration,
        context: &dyn Context,
    ) -> Result<Self> {
        Parser::new(text, Some(configuration), context).all()
    }

    /// `plainto_tsquery` and `phraseto_tsquery`.
    pub fn of_words(
        text: &str,
        is_phrase: bool,
        configuration: &SearchConfiguration,
        context: &dyn Context,
    ) -> Result<Self> {
        Ok(Parser::new(text, Some(configuration), context)
            .words(text, Operand::default(), is_phrase)?
            .query)
    }

    /// `websearch_to_tsquery`, in which nothing is a mistake.
    pub fn of_search_box(
        text: &str,
        configuration: &SearchConfiguration,
        context: &dyn Context,
    ) -> Result<Self> {
        let mut parser = Parser::new(text, Some(configuration), context);
        let (mut alternatives, mut terms) = (Self(None), Self(None));
        while let Some(term) = parser.search_term()? {
            terms = terms.joined(Connective::And, term);
            if parser.eat_or() {
                alternatives = alternatives.joined(Connective::Or, Self(terms.0.take()));
            }
        }
        Ok(alternatives.joined(Connective::Or, terms))
    }
}

impl<'a> Parser<'a> {
    fn new(
        text: &'a str,
        configuration: Option<&'a SearchConfiguration>,
        context: &'a dyn Context,
    ) -> Self {
        Self {
            whole: text,
            rest: text.trim_start(),
            configuration,
            context,
            nodes: 0,
        }
    }

    fn mistake(&self) -> Error {
        error!(SYNTAX_ERROR, "syntax error in tsquery: \"{}\"", self.whole)
    }

    fn count_node(&mut self) -> Result<()> {
        self.nodes += 1;
        check_node_count(self.nodes)
    }

    fn eat(&mut self, symbol: char) -> bool {
        self.rest = self.rest.trim_start();
        eat(&mut self.rest, symbol)
    }

    fn all(mut self) -> Result<Query> {
        if self.rest.is_empty() {
            return Ok(Query(None));
        }
        let part = self.expression(0)?;
        if self.rest.trim_start().is_empty() {
            Ok(part.query)
        } else {
            Err(self.mistake())
        }
    }

    /// Reads for as long as the operators bind more tightly than `precedence`.
    fn expression(&mut self, precedence: u8) -> Result<Part> {
        let mut left = self.factor()?;
        loop {
            let start = self.rest;
            let Some(connective) = self.connective()?.filter(|it| it.precedence() > precedence)
            else {
                self.rest = start;
                return Ok(left);
            };
            left = left.joined(connective, self.expression(connective.precedence())?)?;
        }
    }

    fn connective(&mut self) -> Result<Option<Connective>> {
        if self.eat('&') {
            return Ok(Some(Connective::And));
        } else if !self.eat('<') {
            return Ok(self.eat('|').then_some(Connective::Or));
        }
        let (written, rest) = self.rest.split_once('>').ok_or_else(|| self.mistake())?;
        self.rest = rest;
        let distance: u64 = if written == "-" {
            1
        } else {
            written.parse().map_err(|_| self.mistake())?
        };
        Connective::phrase(distance).map(Some)
    }

    fn factor(&mut self) -> Result<Part> {
        if self.eat('!') {
            self.count_node()?;
            Ok(self.factor()?.negated())
        } else if self.eat('(') {
            self.count_node()?;
            let inner = self.expression(0)?;
            if self.eat(')') {
                Ok(inner)
            } else {
                Err(self.mistake())
            }
        } else {
            self.operand()
        }
    }

    fn operand(&mut self) -> Result<Part> {
        if self
            .rest
            .starts_with(|it| it == ':' || OPERATORS.contains(it))
        {
            return Err(self.mistake());
        }
        let text = read_lexeme(&mut self.rest, ":!&|()<").ok_or_else(|| self.mistake())?;
        let mut model = Operand::default();
        if eat(&mut self.rest, ':') {
            for label in
                eat_while(&mut self.rest, |it| it == '*' || Weight::of(it).is_some()).chars()
            {
                match Weight::of(label) {
                    Some(weight) => model.weights |= 1 << weight.0,
                    None => model.is_prefix = true,
                }
            }
        }
        self.words(&text, model, true)
    }

    /// The lexemes of a text, each with the labels of `model`.
    fn words(&mut self, text: &str, model: Operand, is_phrase: bool) -> Result<Part> {
        let operand = |lexeme| {
            Some(Node::Operand(Operand {
                lexeme,
                ..model.clone()
            }))
        };
        let Some(configuration) = self.configuration else {
            self.count_node()?;
            return Ok(Part::of(operand(text.to_owned())));
        };
        let (mut query, mut previous) = (Query(None), None);
        configuration.for_each_lexeme(text, self.context, |lexeme, place| {
            self.count_node()?;
            let distance = place - previous.replace(place).unwrap_or(place);
            let connective = if is_phrase {
                Connective::phrase(distance)?
            } else {
                Connective::And
            };
            query = Query(query.0.take()).joined(connective, Query(operand(lexeme)));
            Ok(())
        })?;
        Ok(Part::of(query.0))
    }

    fn skip_gap(&mut self) {
        eat_while(&mut self.rest, |it| {
            it.is_whitespace() || OPERATORS.contains(it)
        });
    }

    /// A word or a phrase in quotes, after any minus signs.
    fn search_term(&mut self) -> Result<Option<Query>> {
        self.skip_gap();
        if self.eat('-') {
            self.count_node()?;
            return Ok(self.search_term()?.map(Query::negated));
        }
        let text;
        if self.eat('"') {
            (text, self.rest) = self.rest.split_once('"').unwrap_or((self.rest, ""));
        } else if self.eat(':') || !self.rest.is_empty() {
            text = eat_while(&mut self.rest, |it| {
                !it.is_whitespace() && !matches!(it, '"' | ':') && !OPERATORS.contains(it)
            });
        } else {
            return Ok(None);
        }
        Ok(Some(self.words(text, Operand::default(), true)?.query))
    }

    /// `or` is an operator only as a word of its own, with something after it.
    fn eat_or(&mut self) -> bool {
        self.skip_gap();
        let mut after = self.rest;
        let word = eat_while(&mut after, |it| {
            is_letter_or_digit(it) || matches!(it, '-' | '_')
        });
        let is_operator =
            word.eq_ignore_ascii_case("or") && after.chars().skip(1).any(|it| !it.is_whitespace());
        if is_operator {
            self.rest = after;
        }
        is_operator
    }
}
