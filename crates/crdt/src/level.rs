//! What lets two releases work together.
//!
//! A *level* is all that some release can read. Each connection agrees on one, which decides how things are said on it. What an
//! older node would misunderstand however it was said is a *feature*. The fleet enables one for good, in a signed row:
//!
//! ```text
//! table      row    column      value
//! FEATURES   name   STATEMENT   | level: u8 | name: sized | whatever a later release adds |
//! ```
//!
//! The row names its level, so a node can tell that it is too old for a feature of which it has never heard.

use serde::{Deserialize, Serialize};

use crate::document::Cell;
use crate::ids::{ColumnId, RowId, RowKey, TableId};

/// Each includes all lower ones.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Level(pub u8);

impl Level {
    /// That of 0.6.0.
    pub const FIRST: Self = Self(0);
    /// That of 0.7.0.
    pub const SECOND: Self = Self(1);
    /// That of 0.8.0.
    pub const THIRD: Self = Self(2);
    /// Only tests use it. It stands for the next release.
    pub const TEST: Self = Self(100);
}

/// The levels that a program speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levels {
    pub oldest: Level,
    pub newest: Level,
}

impl Levels {
    pub const THIS_RELEASE: Self = Self {
        oldest: Level::FIRST,
        newest: Level::THIRD,
    };

    /// The level of a connection between the two, if they have any in common.
    pub fn agree(self, other: Self) -> Option<Level> {
        let level = self.newest.min(other.newest);
        (level >= self.oldest.max(other.oldest)).then_some(level)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Feature {
    /// A node of a lower one is *too old* for it.
    pub level: Level,
    pub name: String,
}

impl Feature {
    /// It is among the schema's tables. So it takes the same right, and nothing that uses a feature can overtake its row.
    pub const TABLE: TableId = TableId(2);
    pub const STATEMENT: ColumnId = ColumnId(16);

    const NAME_CHARACTERS_MAX: usize = 63;

    pub fn row(&self) -> RowKey {
        RowKey::new(
            Self::TABLE,
            RowId::named(&[b"feature", self.name.as_bytes()]),
        )
    }

    /// The feature that these cells of a row enable, if they do.
    pub fn stated_in(row: RowKey, cells: &[Cell]) -> Option<Self> {
        if row.table != Self::TABLE {
            return None;
        }
        let cell = cells.iter().find(|cell| cell.column == Self::STATEMENT)?;
        postcard::from_bytes(&cell.value).ok()
    }

    /// Their names, for a message. A peer may have chosen them.
    pub fn list(features: &[Self]) -> String {
        let quoted = |feature: &Self| {
            let printable = feature.name.chars().filter(|it| !it.is_control());
            let name = String::from_iter(printable.take(Self::NAME_CHARACTERS_MAX));
            format!("\"{name}\"")
        };
        Vec::from_iter(features.iter().take(8).map(quoted)).join(", ")
    }

    /// Those of `features` that a node of this level is too old for.
    pub fn beyond(level: Level, features: &[Self]) -> Vec<Self> {
        let beyond = features.iter().filter(|feature| feature.level > level);
        beyond.cloned().collect()
    }
}
