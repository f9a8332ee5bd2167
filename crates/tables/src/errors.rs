//! Errors that any layer can meet, as a client sees them.

use siding_values::{Error, SqlState, error};

/// An error of the store as a client sees it.
pub fn from_store(error: impl Into<siding_store::Error>) -> Error {
    let error = error.into();
    from_coded(error.sqlstate(), error)
}

/// The other way round, for work that the store has called for. Whatever has failed is worth another attempt.
pub(crate) fn to_store(error: Error) -> siding_store::Error {
    match error.state {
        SqlState::DISK_FULL => siding_store::Error::DiskFull,
        _ => siding_store::Error::Io(error.to_string()),
    }
}

/// An error of the membership as a client sees it.
pub fn from_members(error: siding_members::Error) -> Error {
    from_coded(error.sqlstate(), error)
}

/// The same for any error that knows its SQLSTATE.
pub fn from_coded(code: &str, error: impl ToString) -> Error {
    Error::new(
        SqlState::from_code(code).unwrap_or(SqlState::INTERNAL_ERROR),
        error.to_string(),
    )
}

/// For an object that was dropped after the statement found it.
pub(crate) fn vanished(oid: u32) -> Error {
    error!(UNDEFINED_OBJECT, "the object with OID {oid} does not exist")
}

pub(crate) fn concurrent(change: &str) -> Error {
    error!(
        SERIALIZATION_FAILURE,
        "could not serialize access due to concurrent {change}"
    )
}

/// For a statement under which a merge has moved a table's columns.
pub(crate) fn schema_moved() -> Error {
    concurrent("change of the schema on another node")
        .with_hint("The transaction might succeed if retried.")
}

/// Whether checking a row has failed because of its values. An expression can fail on them, and not only be false.
pub(crate) fn is_of_row(error: &Error) -> bool {
    matches!(&error.state.as_str()[..2], "22" | "23")
}
