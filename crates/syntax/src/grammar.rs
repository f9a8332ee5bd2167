//! Runs PostgreSQL's grammar, and reaches the things that `pg_raw_parse` has but does not offer.

#![expect(
    unsafe_code,
    reason = "reaches into pg_raw_parse, whose version is pinned"
)]

use std::ptr::NonNull;
use std::sync::Mutex;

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

/// The C library's memory for one thread.
///
/// Left alone, the library makes a new thread-specific key for each thread, to free that memory by, and never deletes it. A
/// process has 1,024 keys. So the key is deleted at once, and the memory is freed when this is dropped.
struct ThreadMemory;

unsafe extern "C" {
    fn pg_query_exit();
}

impl ThreadMemory {
    /// `None` if the key was not found, and so still does its job.
    fn take_over() -> Option<Self> {
        // The library keeps its newest key in one variable for all threads.
        static TURN: Mutex<()> = Mutex::new(());
        let (_turn, mut key) = (TURN.lock(), 0);
        // SAFETY: a key is deleted only if we made it, or if it has a value on this thread, which only the library can have
        // given it in between. The next key to be made is the one that was deleted last, unless another thread takes it.
        unsafe {
            (libc::pthread_key_create(&mut key, None) == 0)
                .then(|| libc::pthread_key_delete(key))?;
            raw::pg_query_init();
            (!libc::pthread_getspecific(key).is_null()).then(|| libc::pthread_key_delete(key))?;
        }
        Some(Self)
    }
}

impl Drop for ThreadMemory {
    fn drop(&mut self) {
        // SAFETY: the thread is ending, and no tree outlives the call that parsed it.
        unsafe { pg_query_exit() }
    }
}

/// Parses a text into the grammar's own tree.
pub fn parse(text: &str) -> Result<ParseResult> {
    thread_local!(static MEMORY: Option<ThreadMemory> = ThreadMemory::take_over());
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
