//! Parses PL/pgSQL's statements, each up to its semicolon.

use std::rc::Rc;

use siding_syntax::ast;
use siding_values::{Error, Result, bail};

use super::Parser;
use crate::procedural::program::{
    Action, DeclaredType, Into, Loop, Part, Raise, Slot, Source, Sql, find,
};
use crate::procedural::tokens::Kind;

const SEVERITIES: [(&str, &str); 5] = [
    ("debug", "DEBUG"),
    ("log", "LOG"),
    ("info", "INFO"),
    ("notice", "NOTICE"),
    ("warning", "WARNING"),
];

/// The name of the hidden variable that holds the operand of a CASE.
const CASE_OPERAND: &str = "case operand";

impl Parser<'_> {
    pub(super) fn statement(&mut self) -> Result<Action> {
        let label = self.label()?;
        if self.sees_any(&["declare", "begin"]) {
            return Ok(Action::Block(self.block(label)?));
        } else if self.sees_any(&["loop", "while", "for", "foreach"]) {
            return self.repetition(label);
        } else if label.is_some() {
            return Err(self.unexpected());
        } else if self.sees_assignment() {
            return self.assignment();
        }
        let Kind::Word(word) = self.token().kind.clone() else {
            return self.plain_sql();
        };
        self.advance();
        match word.as_str() {
            "if" => self.conditional(),
            "case" => self.case(),
            "exit" | "continue" => self.leave(word == "continue"),
            "return" => self.returning(),
            "raise" => self.raise(),
            "assert" => self.assertion(),
            "perform" => Ok(Action::Perform(Box::new(self.expression(&[";"])?))),
            "execute" => self.execute(),
            "get" => self.diagnostics(),
            "open" => self.open(),
            "fetch" | "move" => self.fetch(word == "fetch"),
            "close" => Ok(Action::Close(self.cursor()?)),
            "null" => Ok(Action::Nothing),
            "commit" | "rollback" => self.end_of_transaction(word == "commit"),
            _ => {
                self.may_end_transaction |= word == "call" || word == "do";
                self.at -= 1;
                self.plain_sql()
            }
        }
    }

    fn sees_assignment(&self) -> bool {
        let mut next = self.at + 1;
        while self.is(next, ".") {
            next += 2;
        }
        self.is(next, ":=") || self.is(next, "=") || self.is(next, "[")
    }

    fn assignment(&mut self) -> Result<Action> {
        let (slot, fields) = self.writable()?;
        let mut path: Vec<Part> = fields.into_iter().map(Part::Field).collect();
        while !self.take_any(&[":=", "="]) {
            path.push(if self.take(".") {
                Part::Field(self.name()?)
            } else {
                self.subscripts()?
            });
        }
        Ok(Action::Assign {
            slot,
            path,
            value: Box::new(self.expression(&[";"])?),
        })
    }

    fn subscripts(&mut self) -> Result<Part> {
        let mut subscripts = Vec::new();
        while subscripts.is_empty() || self.sees("[") {
            self.expect("[")?;
            subscripts.push(self.expression(&["]", ":"])?);
            if !self.take("]") {
                return Err(Error::unsupported("assigning to a slice of a variable"));
            }
        }
        Ok(Part::Subscripts(subscripts))
    }

    fn end_of_transaction(&mut self, commit: bool) -> Result<Action> {
        self.may_end_transaction = true;
        let mut chain = false;
        if self.take("and") {
            chain = !self.take("no");
            self.expect("chain")?;
        }
        Ok(Action::End { commit, chain })
    }

    /// An SQL statement, whose INTO clause may stand anywhere.
    fn plain_sql(&mut self) -> Result<Action> {
        let mut text = self.text_until(&[";", "into"])?.to_owned();
        let mut into = None;
        while self.take("into") {
            let before = self.at.saturating_sub(2);
            if self.is(before, "insert") || self.is(before, "merge") {
                text += " INTO";
            } else if into.replace(self.destination()?).is_some() {
                bail!(SYNTAX_ERROR, "INTO specified more than once");
            }
            text += " ";
            text += self.text_until(&[";", "into"])?;
        }
        Ok(Action::Run {
            source: Source::Written(Box::new(self.sql(text)?)),
            into,
        })
    }

    fn destination(&mut self) -> Result<Into> {
        Ok(Into {
            strict: self.take("strict"),
            targets: self.targets()?,
        })
    }

    fn execute(&mut self) -> Result<Action> {
        let text = Box::new(self.expression(&[";", "into", "using"])?);
        let (mut into, mut arguments) = (None, Vec::new());
        loop {
            if into.is_none() && self.take("into") {
                into = Some(self.destination()?);
            } else if arguments.is_empty() && self.take("using") {
                arguments = self.expressions(&[";", "into"])?;
            } else {
                return Ok(Action::Run {
                    source: Source::Dynamic { text, arguments },
                    into,
                });
            }
        }
    }

    /// A query, or `EXECUTE text [USING ..]`.
    fn source(&mut self, end: &str) -> Result<Source> {
        if !self.take("execute") {
            return Ok(Source::Written(Box::new(self.query(&[end])?)));
        }
        let text = Box::new(self.expression(&[end, "using"])?);
        let arguments = if self.take("using") {
            self.expressions(&[end])?
        } else {
            Vec::new()
        };
        Ok(Source::Dynamic { text, arguments })
    }

    fn conditional(&mut self) -> Result<Action> {
        let mut branches = Vec::new();
        while branches.is_empty() || self.take_any(&["elsif", "elseif"]) {
            let condition = self.expression(&["then"])?;
            self.advance();
            branches.push((condition, self.steps()?));
        }
        let otherwise = if self.take("else") {
            self.steps()?
        } else {
            Vec::new()
        };
        self.expect("end")?;
        self.expect("if")?;
        Ok(Action::If {
            branches,
            otherwise: Some(otherwise),
            operand: None,
        })
    }

    fn case(&mut self) -> Result<Action> {
        let outer = self.names.clone();
        let mut operand = None;
        if !self.sees("when") {
            let value = Box::new(self.expression(&["when"])?);
            operand = Some((
                self.declare(&None, CASE_OPERAND, DeclaredType::Given),
                value,
            ));
        }
        let mut branches = Vec::new();
        while self.take("when") {
            let text = match (self.text_until(&["then"])?, &operand) {
                (text, Some(_)) => format!("SELECT \"{CASE_OPERAND}\" IN ({text})"),
                (text, None) => format!("SELECT {text}"),
            };
            self.advance();
            branches.push((self.sql(text)?, self.steps()?));
        }
        let otherwise = if self.take("else") {
            Some(self.steps()?)
        } else {
            None
        };
        self.expect("end")?;
        self.expect("case")?;
        self.names = outer;
        Ok(Action::If {
            branches,
            otherwise,
            operand,
        })
    }

    fn repetition(&mut self, label: Option<Rc<str>>) -> Result<Action> {
        let outer = self.names.clone();
        let kind = if self.take("while") {
            Loop::While(Box::new(self.expression(&["loop"])?))
        } else if self.take("for") {
            self.for_loop(&label)?
        } else if self.take("foreach") {
            let targets = self.targets()?;
            let slice = if self.take("slice") {
                self.text_until(&["in"])?.parse().ok()
            } else {
                Some(0)
            };
            let slice = slice.ok_or_else(|| self.unexpected())?;
            self.expect("in")?;
            self.expect("array")?;
            Loop::Elements {
                targets,
                slice,
                array: Box::new(self.expression(&["loop"])?),
            }
        } else {
            Loop::Endless
        };
        self.expect("loop")?;
        self.enclosing.push((label.clone(), true));
        let body = self.steps()?;
        self.enclosing.pop();
        self.expect("end")?;
        self.expect("loop")?;
        self.end_label(&label)?;
        self.names = outer;
        Ok(Action::Loop { label, kind, body })
    }

    /// What follows IN decides the kind of loop, and so whether the name before it is a new variable.
    fn for_loop(&mut self, label: &Option<Rc<str>>) -> Result<Loop> {
        let targets_at = self.at;
        let name = self.name()?;
        self.text_until(&["in"])?;
        self.advance();
        let source_at = self.at;
        self.text_until(&["..", "loop"])?;
        let counted = self.sees("..");
        self.at = source_at;
        if counted {
            let reverse = self.take("reverse");
            let from = Box::new(self.expression(&[".."])?);
            self.advance();
            let to = Box::new(self.expression(&["by", "loop"])?);
            let step = if self.take("by") {
                Some(Box::new(self.expression(&["loop"])?))
            } else {
                None
            };
            let counter = self.declare(label, &name, DeclaredType::Given);
            return Ok(Loop::Counted {
                counter,
                reverse,
                from,
                to,
                step,
            });
        }
        let source = match self.cursor() {
            Ok(cursor) if self.variables[cursor].cursor.is_some() => {
                let source = self.cursor_source(cursor)?;
                self.declare(label, &name, DeclaredType::Record);
                source
            }
            _ => {
                self.at = source_at;
                self.source("loop")?
            }
        };
        let end = std::mem::replace(&mut self.at, targets_at);
        let targets = self.targets()?;
        self.at = end;
        Ok(Loop::Rows { targets, source })
    }

    fn leave(&mut self, repeat: bool) -> Result<Action> {
        let label: Option<Rc<str>> = if self.sees_any(&[";", "when"]) {
            None
        } else {
            Some(self.name()?.into())
        };
        let reaches = |(enclosing, is_loop): &(Option<Rc<str>>, bool)| match label {
            Some(_) => *enclosing == label && (*is_loop || !repeat),
            None => *is_loop,
        };
        if !self.enclosing.iter().any(reaches) {
            bail!(
                SYNTAX_ERROR,
                "{} has no loop or label to go to",
                if repeat { "CONTINUE" } else { "EXIT" }
            );
        }
        let condition = if self.take("when") {
            Some(Box::new(self.expression(&[";"])?))
        } else {
            None
        };
        Ok(Action::Leave {
            label,
            repeat,
            condition,
        })
    }

    fn returning(&mut self) -> Result<Action> {
        if self.take("query") {
            return Ok(Action::ReturnQuery(self.source(";")?));
        }
        let next = self.take("next");
        let value = if self.sees(";") {
            None
        } else {
            Some(Box::new(self.expression(&[";"])?))
        };
        match value {
            Some(_) if !next && !self.returns_value => {
                bail!(
                    DATATYPE_MISMATCH,
                    "RETURN cannot have a parameter in this function"
                )
            }
            None if !next && self.returns_value => {
                bail!(SYNTAX_ERROR, "missing expression at or near \";\"")
            }
            _ => {}
        }
        Ok(if next {
            Action::ReturnNext(value)
        } else {
            Action::Return(value)
        })
    }

    fn assertion(&mut self) -> Result<Action> {
        let condition = Box::new(self.expression(&[";", ","])?);
        let message = if self.take(",") {
            Some(Box::new(self.expression(&[";"])?))
        } else {
            None
        };
        Ok(Action::Assert { condition, message })
    }

    fn raise(&mut self) -> Result<Action> {
        if self.sees(";") {
            return Ok(Action::Reraise);
        }
        let severity = SEVERITIES
            .iter()
            .find(|(word, _)| self.take(word))
            .map(|(_, severity)| *severity);
        self.take("exception");
        let mut raise = Raise {
            severity,
            condition: None,
            format: None,
            arguments: Vec::new(),
            options: Vec::new(),
        };
        if self.token().kind == Kind::String {
            let format = self.string()?;
            if self.take(",") {
                raise.arguments = self.expressions(&[";", "using"])?;
            }
            let wanted = format.replace("%%", "").matches('%').count();
            if wanted != raise.arguments.len() {
                let amount = if wanted > raise.arguments.len() {
                    "few"
                } else {
                    "many"
                };
                bail!(SYNTAX_ERROR, "too {amount} parameters specified for RAISE");
            }
            raise.format = Some(format);
        } else if !self.sees("using") {
            raise.condition = Some(self.condition()?);
        }
        while self.take(if raise.options.is_empty() {
            "using"
        } else {
            ","
        }) {
            let option = self.name()?;
            if !self.take_any(&["=", ":="]) {
                return Err(self.unexpected());
            }
            raise.options.push((option, self.expression(&[";", ","])?));
        }
        Ok(Action::Raise(raise))
    }

    fn diagnostics(&mut self) -> Result<Action> {
        let stacked = !self.take("current") && self.take("stacked");
        self.expect("diagnostics")?;
        let mut items = Vec::new();
        while items.is_empty() || self.take(",") {
            let target = self.target()?;
            if !self.take_any(&["=", ":="]) {
                return Err(self.unexpected());
            }
            items.push((target, self.name()?));
        }
        Ok(Action::Diagnostics { stacked, items })
    }

    fn cursor(&mut self) -> Result<Slot> {
        let path = self.dotted_name()?;
        match find(&self.names, &path) {
            Some((slot, [])) => Ok(slot),
            _ => bail!(
                SYNTAX_ERROR,
                "\"{}\" is not a known variable",
                path.join(".")
            ),
        }
    }

    /// A cursor's arguments are given in order or by name.
    fn cursor_source(&mut self, cursor: Slot) -> Result<Source> {
        let parameters = self.variables[cursor]
            .cursor
            .as_ref()
            .map(|(parameters, _)| parameters.clone());
        let mut given: Vec<(Option<usize>, Sql)> = Vec::new();
        while self.take(if given.is_empty() { "(" } else { "," }) {
            let mut position = Some(given.len());
            if self.is(self.at + 1, ":=") {
                let name = self.name()?;
                self.advance();
                position = parameters
                    .iter()
                    .flatten()
                    .position(|slot| self.variables[*slot].name == name);
            }
            given.push((position, self.expression(&[",", ")"])?));
        }
        self.take(")");
        given.sort_by_key(|(position, _)| *position);
        if parameters.is_none_or(|all| {
            !given
                .iter()
                .map(|(position, _)| *position)
                .eq((0..all.len()).map(Some))
        }) {
            bail!(
                SYNTAX_ERROR,
                "wrong arguments for cursor \"{}\"",
                self.variables[cursor].name
            );
        }
        Ok(Source::Cursor {
            cursor,
            arguments: given.into_iter().map(|(_, argument)| argument).collect(),
        })
    }

    fn open(&mut self) -> Result<Action> {
        let cursor = self.cursor()?;
        self.take("no");
        self.take("scroll");
        let source = if self.take("for") {
            self.source(";")?
        } else {
            self.cursor_source(cursor)?
        };
        Ok(Action::Open { cursor, source })
    }

    /// The SQL parser reads a direction that is only words. A count can be any expression.
    fn fetch(&mut self, into_targets: bool) -> Result<Action> {
        use ast::FetchDirection::{Absolute, Backward, Forward, Relative};
        let (mut direction, mut count) = (Forward(1), None);
        if !self.is(self.at + 1, "into") && !self.is(self.at + 1, ";") {
            let start = self.at;
            let text = format!("FETCH {} FROM c", self.text_until(&["from", "in"])?);
            if let Ok(Sql {
                statement:
                    ast::Statement::Fetch {
                        direction: given, ..
                    },
                ..
            }) = self.sql(text)
            {
                direction = given;
            } else {
                self.at = start;
                let words = [
                    ("absolute", Absolute(0)),
                    ("relative", Relative(0)),
                    ("backward", Backward(0)),
                    ("forward", Forward(0)),
                ];
                direction = words
                    .into_iter()
                    .find(|(word, _)| self.take(word))
                    .map_or(direction, |(_, kind)| kind);
                count = Some(Box::new(self.expression(&["from", "in"])?));
            }
            self.advance();
        }
        if into_targets
            && matches!(direction, Forward(rows) | Backward(rows) if rows != 1 || count.is_some())
        {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "FETCH statement cannot return multiple rows"
            );
        }
        let cursor = self.cursor()?;
        let targets = if into_targets {
            self.expect("into").and_then(|()| self.targets())?
        } else {
            Vec::new()
        };
        Ok(Action::Fetch {
            cursor,
            direction,
            count,
            targets,
        })
    }
}
