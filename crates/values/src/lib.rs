//! PostgreSQL's types, casts, operators and functions.

mod error;

pub use error::{Error, ErrorFields, Result, SqlState};
