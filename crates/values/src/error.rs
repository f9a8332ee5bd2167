//! The one error type of every layer from values up to the wire.
//!
//! An error holds the fields of PostgreSQL's ErrorResponse. They are boxed, so that a `Result` is no larger than its
//! value and the paths that do not fail stay fast.

mod state;

use std::fmt;
use std::ops::{Deref, DerefMut};

pub use state::SqlState;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error as a client sees it. It dereferences to its [`ErrorFields`].
#[derive(Clone, PartialEq, Eq)]
pub struct Error(Box<ErrorFields>);

/// What an [`Error`] says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ErrorFields {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<String>,
    /// Where in the statement's text the error is, counted from 1.
    pub position: Option<usize>,
    /// What was running, innermost first, one line each.
    pub context: Option<String>,
    pub schema: Option<String>,
    pub table: Option<String>,
    pub column: Option<String>,
    pub data_type: Option<String>,
    pub constraint: Option<String>,
    /// The function of PostgreSQL's that would have raised this, for the few errors that drivers tell apart by it.
    pub routine: Option<String>,
}

/// Makes an [`Error`] from a condition's name and a format string: `error!(UNDEFINED_TABLE, "no table {name}")`.
#[macro_export]
macro_rules! error {
    ($state:ident, $($message:tt)+) => {
        $crate::Error::new($crate::SqlState::$state, format!($($message)+))
    };
}

/// Returns early with an [`error!`].
#[macro_export]
macro_rules! bail {
    ($($arguments:tt)+) => {
        return Err($crate::error!($($arguments)+).into())
    };
}

macro_rules! setters {
    ($($method:ident => $field:ident,)*) => {
        $(
            #[doc = concat!("Sets [`ErrorFields::", stringify!($field), "`].")]
            pub fn $method(mut self, text: impl Into<String>) -> Self {
                self.$field = Some(text.into());
                self
            }
        )*
    };
}

impl Error {
    #[cold]
    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        Self(Box::new(ErrorFields {
            state,
            message: message.into(),
            detail: None,
            hint: None,
            position: None,
            context: None,
            schema: None,
            table: None,
            column: None,
            data_type: None,
            constraint: None,
            routine: None,
        }))
    }

    /// 0A000: "`feature` is not supported".
    pub fn unsupported(feature: impl fmt::Display) -> Self {
        error!(FEATURE_NOT_SUPPORTED, "{feature} is not supported")
    }

    /// XX000: a bug of ours.
    pub fn internal(message: impl fmt::Display) -> Self {
        error!(INTERNAL_ERROR, "{message}")
    }

    /// XX001: stored bytes that make no sense.
    pub fn corrupt(message: impl fmt::Display) -> Self {
        error!(DATA_CORRUPTED, "{message}")
    }

    setters! {
        with_detail => detail,
        with_hint => hint,
        with_schema => schema,
        with_table => table,
        with_column => column,
        with_data_type => data_type,
        with_constraint => constraint,
        with_routine => routine,
    }

    /// Sets the position, unless an inner and therefore more exact one is set.
    pub fn with_position(mut self, position: usize) -> Self {
        self.position.get_or_insert(position);
        self
    }

    /// For an error in SQL that is not the client's statement, such as a view's or a function's. Its position would mislead.
    pub fn without_position(mut self) -> Self {
        self.position = None;
        self
    }

    /// Adds a line that says what was running.
    pub fn with_context(mut self, line: impl Into<String>) -> Self {
        let line = line.into();
        self.context = Some(match self.context.take() {
            Some(inner) => format!("{inner}\n{line}"),
            None => line,
        });
        self
    }
}

impl Deref for Error {
    type Target = ErrorFields;

    fn deref(&self) -> &ErrorFields {
        &self.0
    }
}

impl DerefMut for Error {
    fn deref_mut(&mut self) -> &mut ErrorFields {
        &mut self.0
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl fmt::Debug for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}: {}", self.state, self.message)?;
        self.detail
            .iter()
            .try_for_each(|detail| write!(formatter, " ({detail})"))
    }
}

impl std::error::Error for Error {}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        let full = error.kind() == std::io::ErrorKind::StorageFull;
        Self::new(
            if full {
                SqlState::DISK_FULL
            } else {
                SqlState::IO_ERROR
            },
            error.to_string(),
        )
    }
}
