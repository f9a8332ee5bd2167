//! Parses PL/pgSQL's blocks and declarations, and cuts out the SQL that is embedded in them.
//!
//! As in PostgreSQL, an expression has no grammar here: it runs to the next token that could follow it, outside
//! brackets, and is then parsed as the rest of a SELECT.

mod statements;

use std::rc::Rc;

use siding_query::OnAmbiguity;
use siding_syntax::ast;
use siding_values::{Error, Result, SqlState, bail, error};

use super::program::{
    Block, DeclaredType, Handlers, Names, Program, Slot, Sql, Step, Target, Variable, find,
};
use super::tokens::{Kind, Token, tokenise};

/// Blocks, loops and conditions may nest this deep.
const DEPTH_LIMIT: usize = 200;

/// Parses the body of `function`. The caller supplies one variable for each entry of `given`, which lists its names.
pub fn parse(
    text: &str,
    function: &str,
    given: &[Vec<String>],
    returns_value: bool,
    mut on_ambiguity: OnAmbiguity,
) -> Result<Program> {
    let tokens = tokenise(text)?;
    let mut parser = Parser {
        text,
        tokens,
        at: 0,
        depth: 0,
        variables: Vec::new(),
        names: Names::default(),
        enclosing: Vec::new(),
        returns_value,
        may_end_transaction: false,
    };
    let label = Some(Rc::from(function));
    for names in given {
        let slot =
            parser.add_variable(names.last().map_or("", String::as_str), DeclaredType::Given);
        for name in names {
            parser.make_visible(&label, name, slot);
        }
    }
    let found = parser.declare(&label, "found", DeclaredType::Given);
    while parser.take("#") {
        if !parser.take("variable_conflict") {
            return Err(Error::unsupported(
                "a compiler option other than #variable_conflict",
            ));
        }
        on_ambiguity = rule_named(&parser.name()?).ok_or_else(|| parser.unexpected())?;
    }
    let label = parser.label()?;
    let body = parser.block(label)?;
    parser.take(";");
    if parser.token().kind != Kind::End {
        return Err(parser.unexpected());
    }
    Ok(Program {
        variables: parser.variables,
        found,
        on_ambiguity,
        may_end_transaction: parser.may_end_transaction,
        body,
    })
}

/// A value of `#variable_conflict`.
pub fn rule_named(name: &str) -> Option<OnAmbiguity> {
    match name {
        "use_column" => Some(OnAmbiguity::UseColumn),
        "use_variable" => Some(OnAmbiguity::UseVariable),
        "error" => Some(OnAmbiguity::Fail),
        _ => None,
    }
}

struct Parser<'a> {
    text: &'a str,
    tokens: Vec<Token>,
    at: usize,
    depth: usize,
    variables: Vec<Variable>,
    names: Names,
    /// The label of each enclosing block or loop, and whether it is a loop.
    enclosing: Vec<(Option<Rc<str>>, bool)>,
    /// Whether RETURN takes an expression.
    returns_value: bool,
    may_end_transaction: bool,
}

impl Parser<'_> {
    fn token(&self) -> &Token {
        &self.tokens[self.at]
    }

    fn advance(&mut self) {
        self.at = (self.at + 1).min(self.tokens.len() - 1);
    }

    /// Whether the token at this index is the given keyword or symbol.
    fn is(&self, index: usize, expected: &str) -> bool {
        match self.tokens.get(index).map(|token| &token.kind) {
            Some(Kind::Word(word)) => word == expected,
            Some(Kind::Symbol(symbol)) => *symbol == expected,
            _ => false,
        }
    }

    fn sees(&self, expected: &str) -> bool {
        self.is(self.at, expected)
    }

    fn sees_any(&self, expected: &[&str]) -> bool {
        expected.iter().any(|expected| self.sees(expected))
    }

    fn take(&mut self, expected: &str) -> bool {
        let found = self.sees(expected);
        self.at += usize::from(found);
        found
    }

    fn take_any(&mut self, expected: &[&str]) -> bool {
        expected.iter().any(|expected| self.take(expected))
    }

    fn expect(&mut self, expected: &str) -> Result<()> {
        if self.take(expected) {
            Ok(())
        } else {
            Err(self.unexpected())
        }
    }

    fn unexpected(&self) -> Error {
        match self.token() {
            Token {
                kind: Kind::End, ..
            } => error!(SYNTAX_ERROR, "syntax error at end of input"),
            token => error!(
                SYNTAX_ERROR,
                "syntax error at or near \"{}\"",
                &self.text[token.span.clone()]
            ),
        }
    }

    fn name(&mut self) -> Result<String> {
        let (Kind::Word(name) | Kind::QuotedName(name)) = self.token().kind.clone() else {
            return Err(self.unexpected());
        };
        self.advance();
        Ok(name)
    }

    fn dotted_name(&mut self) -> Result<Vec<String>> {
        let mut path = vec![self.name()?];
        while self.take(".") {
            path.push(self.name()?);
        }
        Ok(path)
    }

    fn string(&mut self) -> Result<String> {
        let literal = siding_syntax::parse_expression(&self.text[self.token().span.clone()]);
        let Ok(ast::Expr::Literal(ast::Literal::String(text), _)) = literal else {
            return Err(self.unexpected());
        };
        self.advance();
        Ok(text)
    }

    /// Passes tokens up to one of `ends` that is outside brackets and CASE, and returns their text.
    fn text_until(&mut self, ends: &[&str]) -> Result<&str> {
        let (first, mut depth) = (self.at, 0usize);
        while depth > 0 || !self.sees_any(ends) {
            if self.sees(";") || self.token().kind == Kind::End {
                return Err(self.unexpected());
            } else if self.sees_any(&["(", "[", "case"]) {
                depth += 1;
            } else if self.sees_any(&[")", "]", "end"]) {
                depth = depth.saturating_sub(1);
            }
            self.advance();
        }
        if self.at == first {
            return Ok("");
        }
        Ok(&self.text[self.tokens[first].span.start..self.tokens[self.at - 1].span.end])
    }

    fn sql(&self, text: String) -> Result<Sql> {
        let statement = siding_syntax::parse_statement(&text).map_err(Error::without_position)?;
        Ok(Sql {
            text,
            statement,
            names: self.names.clone(),
            plan: Default::default(),
        })
    }

    fn expression(&mut self, ends: &[&str]) -> Result<Sql> {
        let text = match self.text_until(ends)? {
            "" => bail!(SYNTAX_ERROR, "missing expression"),
            text => format!("SELECT {text}"),
        };
        self.sql(text)
    }

    /// Expressions separated by commas, up to one of `ends`.
    fn expressions(&mut self, ends: &[&str]) -> Result<Vec<Sql>> {
        let ends = [ends, &[","]].concat();
        let mut expressions = vec![self.expression(&ends)?];
        while self.take(",") {
            expressions.push(self.expression(&ends)?);
        }
        Ok(expressions)
    }

    fn query(&mut self, ends: &[&str]) -> Result<Sql> {
        let text = self.text_until(ends)?.to_owned();
        self.sql(text)
    }

    fn add_variable(&mut self, name: &str, declared_type: DeclaredType) -> Slot {
        let name = name.to_owned();
        self.variables.push(Variable {
            name,
            declared_type,
            constant: false,
            not_null: false,
            cursor: None,
        });
        self.variables.len() - 1
    }

    fn make_visible(&mut self, label: &Option<Rc<str>>, name: &str, slot: Slot) {
        let label = label.as_deref().map(str::to_owned);
        self.names.push(siding_query::Variable {
            label,
            name: name.to_owned(),
            index: slot,
        });
    }

    /// Adds a variable and makes its name visible.
    fn declare(
        &mut self,
        label: &Option<Rc<str>>,
        name: &str,
        declared_type: DeclaredType,
    ) -> Slot {
        let slot = self.add_variable(name, declared_type);
        self.make_visible(label, name, slot);
        slot
    }

    fn target(&mut self) -> Result<Target> {
        let (slot, mut fields) = self.writable()?;
        match (fields.pop(), fields.is_empty()) {
            (field, true) => Ok(Target { slot, field }),
            _ => Err(Error::unsupported(
                "a field of a field as the target of this statement",
            )),
        }
    }

    /// A variable that may be assigned to, and the fields that follow its name.
    fn writable(&mut self) -> Result<(Slot, Vec<String>)> {
        let path = self.dotted_name()?;
        let Some((slot, fields)) = find(&self.names, &path) else {
            bail!(
                SYNTAX_ERROR,
                "\"{}\" is not a known variable",
                path.join(".")
            );
        };
        if self.variables[slot].constant {
            bail!(
                ERROR_IN_ASSIGNMENT,
                "variable \"{}\" is declared CONSTANT",
                self.variables[slot].name
            );
        }
        Ok((slot, fields.to_vec()))
    }

    fn targets(&mut self) -> Result<Vec<Target>> {
        let mut targets = vec![self.target()?];
        while self.take(",") {
            targets.push(self.target()?);
        }
        Ok(targets)
    }

    fn label(&mut self) -> Result<Option<Rc<str>>> {
        if !self.take("<<") {
            return Ok(None);
        }
        let name = self.name()?;
        self.expect(">>")?;
        Ok(Some(name.into()))
    }

    fn end_label(&mut self, label: &Option<Rc<str>>) -> Result<()> {
        if matches!(self.token().kind, Kind::Word(_) | Kind::QuotedName(_)) {
            let name = self.name()?;
            if label.as_deref() != Some(&name) {
                bail!(
                    SYNTAX_ERROR,
                    "end label \"{name}\" differs from block's label"
                );
            }
        }
        Ok(())
    }

    fn block(&mut self, label: Option<Rc<str>>) -> Result<Block> {
        let outer = self.names.clone();
        let mut declarations = Vec::new();
        while self.take("declare") {
            while !self.sees_any(&["begin", "declare"]) {
                self.declaration(&label, &mut declarations)?;
            }
        }
        let line = self.token().line;
        self.expect("begin")?;
        self.enclosing.push((label.clone(), false));
        let body = self.steps()?;
        let handlers = if self.take("exception") {
            Some(self.handlers(&label)?)
        } else {
            None
        };
        self.enclosing.pop();
        self.expect("end")?;
        self.end_label(&label)?;
        self.names = outer;
        Ok(Block {
            label,
            line,
            declarations,
            body,
            handlers,
        })
    }

    fn declaration(
        &mut self,
        label: &Option<Rc<str>>,
        declarations: &mut Vec<(Slot, Option<Sql>)>,
    ) -> Result<()> {
        let name = self.name()?;
        if declarations
            .iter()
            .any(|(slot, _)| self.variables[*slot].name == name)
        {
            bail!(SYNTAX_ERROR, "duplicate declaration at or near \"{name}\"");
        } else if self.take("alias") {
            self.expect("for")?;
            let path = self.dotted_name()?;
            let Some((slot, [])) = find(&self.names, &path) else {
                bail!(
                    UNDEFINED_OBJECT,
                    "variable \"{}\" does not exist",
                    path.join(".")
                );
            };
            self.make_visible(label, &name, slot);
        } else if self.sees_any(&["cursor", "scroll", "no"]) {
            let cursor = self.cursor_declaration()?;
            let slot = self.declare(label, &name, DeclaredType::Given);
            self.variables[slot].cursor = Some(cursor);
            declarations.push((slot, None));
        } else {
            let constant = self.take("constant");
            let declared_type =
                self.declared_type(&[";", "not", ":=", "=", "default", "collate"])?;
            if self.sees("collate") {
                return Err(Error::unsupported("COLLATE on a variable"));
            }
            let not_null = self.take("not") && self.take("null");
            let default = if self.take_any(&[":=", "=", "default"]) {
                Some(self.expression(&[";"])?)
            } else {
                None
            };
            if not_null && default.is_none() {
                bail!(
                    NULL_VALUE_NOT_ALLOWED,
                    "variable \"{name}\" must have a default value, since it's declared NOT NULL"
                );
            }
            let slot = self.declare(label, &name, declared_type);
            (self.variables[slot].constant, self.variables[slot].not_null) = (constant, not_null);
            declarations.push((slot, default));
        }
        self.expect(";")
    }

    fn cursor_declaration(&mut self) -> Result<(Vec<Slot>, Sql)> {
        self.take("no");
        self.take("scroll");
        self.expect("cursor")?;
        let outer = self.names.clone();
        let mut parameters = Vec::new();
        while self.take_any(&["(", ","]) {
            let name = self.name()?;
            let declared_type = self.declared_type(&[",", ")"])?;
            parameters.push(self.declare(&None, &name, declared_type));
        }
        self.take(")");
        if !self.take_any(&["for", "is"]) {
            return Err(self.unexpected());
        }
        let query = self.query(&[";"])?;
        self.names = outer;
        Ok((parameters, query))
    }

    fn declared_type(&mut self, ends: &[&str]) -> Result<DeclaredType> {
        let start = self.at;
        let path = self.dotted_name()?;
        if !self.take("%") {
            self.at = start;
            return Ok(match self.text_until(ends)? {
                text if text.eq_ignore_ascii_case("record") => DeclaredType::Record,
                text => DeclaredType::Named(siding_syntax::parse_type_name(text)?),
            });
        }
        let relation = |path: &[String]| match path {
            [name] => Ok(ast::Name::bare(name)),
            [schema, name] => Ok(ast::Name::qualified(schema, name)),
            _ => Err(error!(
                SYNTAX_ERROR,
                "invalid type name \"{}\"",
                path.join(".")
            )),
        };
        if self.take("rowtype") {
            return Ok(DeclaredType::Row(relation(&path)?));
        }
        self.expect("type")?;
        if let Some((slot, [])) = find(&self.names, &path) {
            return Ok(DeclaredType::LikeVariable(slot));
        }
        let (table, column) = path.split_at(path.len() - 1);
        Ok(DeclaredType::LikeColumn(
            relation(table)?,
            column[0].clone(),
        ))
    }

    fn handlers(&mut self, label: &Option<Rc<str>>) -> Result<Handlers> {
        let state = self.declare(label, "sqlstate", DeclaredType::Given);
        let message = self.declare(label, "sqlerrm", DeclaredType::Given);
        let mut cases = Vec::new();
        while self.take("when") {
            let mut conditions = Vec::new();
            while conditions.is_empty() || self.take("or") {
                conditions.push(if self.take("others") {
                    None
                } else {
                    Some(self.condition()?.0)
                });
            }
            self.expect("then")?;
            cases.push((conditions, self.steps()?));
        }
        Ok(Handlers {
            state,
            message,
            cases,
        })
    }

    /// `unique_violation` or `SQLSTATE '23505'`, and that name or code.
    fn condition(&mut self) -> Result<(SqlState, String)> {
        if self.take("sqlstate") {
            let code = self.string()?;
            let state = SqlState::from_code(&code)
                .ok_or_else(|| error!(SYNTAX_ERROR, "invalid SQLSTATE code"))?;
            return Ok((state, code));
        }
        let name = self.name()?;
        match SqlState::from_name(&name) {
            Some(state) => Ok((state, name)),
            None => bail!(
                UNDEFINED_OBJECT,
                "unrecognized exception condition \"{name}\""
            ),
        }
    }

    /// Statements, up to a word that ends a list of them.
    fn steps(&mut self) -> Result<Vec<Step>> {
        self.depth += 1;
        if self.depth > DEPTH_LIMIT {
            bail!(
                STATEMENT_TOO_COMPLEX,
                "PL/pgSQL statements are nested more than {DEPTH_LIMIT} deep"
            );
        }
        let mut steps = Vec::new();
        while !self.sees_any(&["end", "exception", "when", "else", "elsif", "elseif"]) {
            let line = self.token().line;
            steps.push(Step {
                line,
                action: self.statement()?,
            });
            self.expect(";")?;
        }
        self.depth -= 1;
        Ok(steps)
    }
}
