//! SQL text to a syntax tree, by PostgreSQL's own grammar.
//!
//! `pg_raw_parse` runs the grammar and leaves a tree of C structs. `convert` copies that into the [`ast`], which is
//! plain Rust, and refuses whatever Siding does not support. `print` is the way back to text.

// RocksDB's LZ4 and PostgreSQL's parser each bring a copy of xxHash, and only the parser's has all that the parser needs. If the
// linker meets LZ4's first, it takes both and fails. Crates are linked in the reverse of the order in which they are loaded,
// so naming LZ4 here, before any use of the parser, settles it for every program that has the two.
extern crate lz4_sys as _;

pub mod ast;
mod convert;
mod depth;
mod grammar;
mod print;
pub mod shape;
mod tokens;
pub mod visit;

use std::ops::Range;

use pg_raw_parse::Node;
use siding_values::{Error, Result, bail};

pub use depth::DEPTH_LIMIT;
pub use print::Brackets;

use ast::{DataStatement, Expr, Position, Query, QueryBody, Select, Statement, Target, TypeName};
pub use tokens::{memory_to_parse, split_unquoted};

/// One statement of a text that may hold several.
#[derive(Clone, Debug)]
pub struct Parsed {
    /// An error here (0A000, say) is due when the statement's turn comes: those before it still run.
    pub statement: Result<Statement>,
    /// The bytes of the text that it came from.
    pub span: Range<usize>,
}

/// Parses statements separated by semicolons. A syntax error anywhere fails them all.
pub fn parse(text: &str) -> Result<Vec<Parsed>> {
    let tree = grammar::parse(text)?;
    tokens::check_numbers(text).map_err(|error| count_characters(error, text))?;
    let statements = tree.iter().map(|raw| {
        let start = usize::try_from(raw.stmt_location).unwrap_or(0);
        let end = if raw.stmt_len > 0 {
            start + raw.stmt_len as usize
        } else {
            text.len()
        };
        let statement =
            convert::statement(raw.stmt()).map_err(|error| count_characters(error, text));
        Parsed {
            statement,
            span: start..end,
        }
    });
    Ok(statements.collect())
}

/// Parses a text that must hold exactly one statement.
pub fn parse_statement(text: &str) -> Result<Statement> {
    match <[Parsed; 1]>::try_from(parse(text)?) {
        Ok([parsed]) => parsed.statement,
        Err(_) => bail!(SYNTAX_ERROR, "expected exactly one statement"),
    }
}

/// Parses a lone expression. Positions in it, and in an error, mean nothing.
pub fn parse_expression(text: &str) -> Result<Expr> {
    let statement = parse_statement(&format!("SELECT {text}")).map_err(Error::without_position)?;
    if let Statement::Data(DataStatement::Query(mut query)) = statement
        && let QueryBody::Select(select) = &mut query.body
        && let Some(Target { expr, alias: None }) = select.targets.pop()
        && *query == Query::from(QueryBody::Select(Box::<Select>::default()))
    {
        return Ok(expr);
    }
    bail!(SYNTAX_ERROR, "\"{text}\" is not an expression")
}

/// Parses a type name, such as `timestamp(3) with time zone[]`.
pub fn parse_type_name(text: &str) -> Result<TypeName> {
    // After COMMENT ON TYPE the grammar takes a type name and nothing else.
    let tree = grammar::parse(&format!("COMMENT ON TYPE {text}\nIS NULL"))
        .map_err(Error::without_position)?;
    if let [Node::CommentStmt(comment)] = tree.stmts().collect::<Vec<_>>()[..]
        && let Node::TypeName(name) = comment.object()
    {
        return convert::type_name(Some(name)).map_err(Error::without_position);
    }
    bail!(SYNTAX_ERROR, "invalid type name \"{text}\"")
}

/// Conversion does not see the text, so it leaves byte offsets in its errors.
fn count_characters(mut error: Error, text: &str) -> Error {
    let offset = Position(error.position.and_then(|offset| u32::try_from(offset).ok()));
    error.position = offset.in_characters(text).map(|position| position as usize);
    error
}
