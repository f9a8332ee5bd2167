//! SQL text to a syntax tree, by PostgreSQL's own grammar.
