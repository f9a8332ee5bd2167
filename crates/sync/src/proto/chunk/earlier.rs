//! Reading the chunks of releases before 0.4.0, which an upgraded node may still have staged. Nothing writes them.
//!
//! Their items are sorted into *groups* of one table and one kind of change, and go column by column:
//!
//! ```text
//! chunk    lanes and how many items each has; series of row ids; authors
//!          for each item: the gap in positions, its group, its newest version as a step from the last item's
//!          for each group: table, its items' row ids, their older versions
//!            for each column: each item's form (absent, or how its cell is laid out), integers, strings, parents
//! bytes    | lanes | series | authors | seals | binary strings | text | numbers |
//! ```

mod decode;
mod entropy;
mod numbers;
mod strings;
mod text;

use std::num::NonZeroU32;

pub(super) use decode::decode;

use super::{FULL_VALUE_BYTES, MAX_ITEMS, MAX_VALUE_BYTES};

/// Items times columns, over all groups.
const MAX_SLOTS: usize = 1 << 20;
/// A column counts as at least this many slots, for the memory that it takes when nearly empty.
const COLUMN_SLOTS: usize = 8;

/// A column of integers may be sent as its difference from the row ids, or from one of this many
/// columns before it.
const REFERENCE_COLUMNS: usize = 12;

/// How a cell is laid out. As a number, which is 0 for no cell:
///
/// ```text
/// | conversion: 32 bits | tag: 8 | sealed | erased | age: 2 | layout: 3 |
/// ```
#[derive(Clone, Copy)]
struct Form {
    layout: Layout,
    age: Age,
    erased: bool,
    sealed: bool,
    tag: u8,
    /// The change of its column's type that the cell names.
    conversion: Option<NonZeroU32>,
}

#[derive(Clone, Copy, PartialEq)]
enum Layout {
    Empty = 1,
    Tag,
    Integer,
    String,
    /// A location in the item's own scope, with no parent.
    Home,
    /// A location in the item's own scope, with a parent.
    Child,
}

/// Where a cell's version is found.
#[derive(Clone, Copy, PartialEq)]
enum Age {
    /// It is the newest of the item. Only deletes and moves have cells with others.
    Newest,
    /// It is the next of the group's older versions.
    Older,
    /// It is the older version that came last.
    AsBefore,
}

impl Form {
    /// `None` for no cell.
    fn from_number(number: i64) -> Option<Self> {
        use Layout::*;
        let layout = *[Empty, Tag, Integer, String, Home, Child]
            .get((number as usize & 7).checked_sub(1)?)?;
        let age = *[Age::Newest, Age::Older, Age::AsBefore].get(number as usize >> 3 & 3)?;
        Some(Self {
            layout,
            age,
            erased: number & 1 << 5 != 0,
            sealed: number & 1 << 6 != 0,
            tag: (number >> 7) as u8,
            conversion: NonZeroU32::new((number >> 15) as u32),
        })
    }
}

/// How a version follows from the one before it. Each but the first has a number to go with it.
mod step {
    pub(crate) const SAME: u64 = 0;
    /// Whole milliseconds on, as the clock gives them.
    pub(crate) const MILLISECONDS: u64 = 1;
    pub(crate) const MICROSECONDS: u64 = 2;
    /// Added to either: the author or the floors differ too.
    pub(crate) const STRANGER: u64 = 2;
}
