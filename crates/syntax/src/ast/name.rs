//! Names of objects and types, and where in the text they were written.
//!
//! Identifiers arrive already folded to lower case (unless quoted) and cut to 63 bytes.

use serde::{Deserialize, Serialize};
use siding_values::Error;

/// A byte offset into the text that was parsed.
///
/// All positions are equal and none is serialised, so two trees are equal when they say the same thing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Position(#[serde(skip)] pub Option<u32>);

impl Position {
    /// Points an error here, unless it already points somewhere.
    pub fn blame(self, error: Error) -> Error {
        match self.0 {
            Some(offset) => error.with_position(offset as usize + 1),
            None => error,
        }
    }

    /// The position as an error message gives it: in characters, counted from 1.
    pub fn in_characters(self, text: &str) -> Option<u32> {
        let before = text.get(..self.0? as usize)?;
        u32::try_from(before.chars().count() + 1).ok()
    }
}

impl PartialEq for Position {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// A name that may be qualified: `name`, `schema.name` or `database.schema.name`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Name {
    pub database: Option<String>,
    pub schema: Option<String>,
    pub name: String,
    pub position: Position,
    #[serde(skip)]
    pub only: Only,
}

/// Whether a statement reads or writes the rows of `ONLY` this table. As there is no inheritance, it is not printed, stored or compared.
#[derive(Clone, Copy, Debug, Default)]
pub struct Only(pub bool);

impl PartialEq for Only {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Name {
    /// A name to be looked up in the search path.
    pub fn bare(name: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            ..Self::default()
        }
    }

    /// A name in the given schema.
    pub fn qualified(schema: impl Into<String>, name: impl Into<String>) -> Self {
        Self {
            schema: Some(schema.into()),
            ..Self::bare(name)
        }
    }
}

/// A type as written. The grammar turns SQL's spellings into internal ones: `integer` is `pg_catalog.int4`, `char` is
/// `pg_catalog.bpchar` with modifier 1, and `interval day to second(3)` has PostgreSQL's field mask, then 3.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TypeName {
    pub name: Name,
    pub modifiers: Vec<i32>,
    /// Any number of `[]`: PostgreSQL ignores the bounds and the number of dimensions.
    pub array: bool,
}

impl TypeName {
    /// The type with this internal name in `pg_catalog`.
    pub fn built_in(name: &str) -> Self {
        Self {
            name: Name::qualified("pg_catalog", name),
            modifiers: Vec::new(),
            array: false,
        }
    }
}
