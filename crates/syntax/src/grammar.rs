//! Runs PostgreSQL's grammar, and reaches the things that `pg_raw_parse` has but does not offer.

#![expect(
    unsafe_code,
    reason = "reaches into pg_raw_parse, whose version is pinned"
)]

use std::ffi::c_void;
use std::ptr::NonNull;

use pg_raw_parse::error::CError;
use pg_raw_parse::list::NodeList;
use pg_raw_parse::nodes::GrantStmt;
use pg_raw_parse::{ParseResult, raw};
use siding_values::{Error, Result, SqlState, error};

/// The grammar's errors come without their SQLSTATE. These are the ones that are not 42601, by their messages.
const STATES: &[(&str, SqlState)] = &[
    (
        "invalid byte sequence",
        SqlState::CHARACTER_NOT_IN_REPERTOIRE,
    ),
    ("frame start", SqlState::WINDOWING_ERROR),
    ("frame end", SqlState::WINDOWING_ERROR),
    (
        "precision for type float",
        SqlState::INVALID_PARAMETER_VALUE,
    ),
    ("is reserved", SqlState::RESERVED_NAME),
    ("cannot be used as a role name", SqlState::RESERVED_NAME),
    ("not yet implemented", SqlState::FEATURE_NOT_SUPPORTED),
    ("not supported", SqlState::FEATURE_NOT_SUPPORTED),
    ("no longer supported", SqlState::FEATURE_NOT_SUPPORTED),
    ("cannot be marked", SqlState::FEATURE_NOT_SUPPORTED),
];

/// The C library's memory for one thread. `thread_memory.c` says why the library is not left to make and free it.
struct ThreadMemory(*mut c_void);

unsafe extern "C" {
    fn siding_make_parser_memory() -> *mut c_void;
    fn pg_query_free_top_memory_context(memory: *mut c_void);
}

impl Drop for ThreadMemory {
    fn drop(&mut self) {
        // SAFETY: the thread is ending, and no tree outlives the call that parsed it.
        unsafe { pg_query_free_top_memory_context(self.0) }
    }
}

/// Parses a text into the grammar's own tree.
pub fn parse(text: &str) -> Result<ParseResult> {
    // SAFETY: this runs once for each thread, before any other call into the library.
    thread_local!(static MEMORY: ThreadMemory = ThreadMemory(unsafe { siding_make_parser_memory() }));
    MEMORY.with(|_| ());
    pg_raw_parse::parse(text).map_err(|error| match error {
        pg_raw_parse::Error::Parse(error) => syntax_error(&error),
        pg_raw_parse::Error::StatementContainedNul(_) => {
            error!(
                CHARACTER_NOT_IN_REPERTOIRE,
                "invalid byte sequence for encoding \"UTF8\": 0x00"
            )
        }
        pg_raw_parse::Error::PgError(error) => Error::internal(error),
    })
}

fn syntax_error(raw: &CError) -> Error {
    let message = raw.to_string();
    // What follows is the user's text, which must not choose the state.
    let complaint = message.split(" at or near ").next().unwrap_or_default();
    if complaint.starts_with("memory exhausted") {
        return crate::depth::too_deep();
    }
    let state = STATES.iter().find(|(words, _)| complaint.contains(words));
    let error = Error::new(
        state.map_or(SqlState::SYNTAX_ERROR, |(_, state)| *state),
        message,
    );
    match cursor_position(raw) {
        0 => error,
        position => error.with_position(position),
    }
}

/// Where an error is, in characters from 1; 0 if nowhere.
fn cursor_position(error: &CError) -> usize {
    const _: () = assert!(size_of::<CError>() == size_of::<NonNull<raw::PgQueryError>>());
    // SAFETY: a CError is one pointer to a PgQueryError, which lives as long as it does.
    let error =
        unsafe { std::mem::transmute_copy::<CError, NonNull<raw::PgQueryError>>(error).as_ref() };
    usize::try_from(error.cursorpos).unwrap_or(0)
}

/// What a GRANT names. The crate declares them all to be relations, and panics at a schema or a function.
pub fn granted_objects(grant: &GrantStmt) -> &NodeList {
    // SAFETY: a CastNodeList is a transparent wrapper of a NodeList.
    unsafe { &*std::ptr::from_ref(grant.objects()).cast::<NodeList>() }
}
