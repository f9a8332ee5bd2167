//! SQL text to a syntax tree, by PostgreSQL's own grammar.

pub mod ast;

/// How deeply expressions and queries may nest. Chains of AND, OR and UNION are flat, so they do not count.
pub const DEPTH_LIMIT: usize = 1000;
