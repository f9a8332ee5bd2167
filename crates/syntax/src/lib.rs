//! SQL text to a syntax tree, by PostgreSQL's own grammar.

pub mod ast;

use siding_values::Result;

/// How deeply expressions and queries may nest. Chains of AND, OR and UNION are flat, so they do not count.
pub const DEPTH_LIMIT: usize = 1000;

/// One statement of a text that may hold several.
#[derive(Clone, Debug)]
pub struct Parsed {
    /// An error here (0A000, say) is due when the statement's turn comes: those before it still run.
    pub statement: Result<ast::Statement>,
    /// The bytes of the text that it came from.
    pub span: std::ops::Range<usize>,
}

/// Parses statements separated by semicolons. A syntax error anywhere fails them all.
pub fn parse(_text: &str) -> Result<Vec<Parsed>> {
    todo!()
}

/// Parses a text that must hold exactly one statement.
pub fn parse_statement(_text: &str) -> Result<ast::Statement> {
    todo!()
}

/// Parses a lone expression.
pub fn parse_expression(_text: &str) -> Result<ast::Expr> {
    todo!()
}

/// Parses a type name, such as `timestamp(3) with time zone[]`.
pub fn parse_type_name(_text: &str) -> Result<ast::TypeName> {
    todo!()
}
