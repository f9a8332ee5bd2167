//! The transfer format: thousands of items under an arithmetic coder that learns from them.
//!
//! Items go in the order of their places, as a series of small choices: which table, which row, which columns, which
//! values. Each choice has odds, which both sides learn as they go. So no statistics are sent, and a small chunk pays for
//! little that it does not use.
//!
//! The walk through an item (`items.rs`) is written once, for any [`Coder`](coder::Coder). A sender walks twice. Its
//! *survey* only gathers each column's numbers, from which it makes a short *plan* of how to predict them.
//!
//! ```text
//! | 0 | the packed strings' length, or 0 if they are not compressed | packed strings: sized | choices: sized |
//! ```
//!
//! A chunk stands alone, so chunks can be made in parallel, cached, relayed and kept when a transfer breaks.

mod coder;
mod decode;
mod earlier;
mod encode;
mod flat;
mod items;
mod keys;
mod models;
mod numbers;
mod patterns;
mod rows;
mod stamps;
mod strings;
#[cfg(test)]
mod tests;
mod words;

use decode::decode;
pub(crate) use encode::Builder;

use bytes::Bytes;
use siding_crdt::Level;
use siding_store::Item;

use crate::error::{Error, Result};

/// How a chunk's bytes are to be read. Its frame's envelope says which.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Encoding {
    #[default]
    First,
    /// The same with every bit inverted. It stands for the encoding of a later release.
    Test,
}

impl Encoding {
    const NEWEST_FIRST: [Self; 2] = [Self::Test, Self::First];

    pub(crate) fn level(self) -> Level {
        match self {
            Self::First => Level::FIRST,
            Self::Test => Level::TEST,
        }
    }

    /// The best that a peer of this level can read.
    pub(crate) fn best_for(level: Level) -> Self {
        let mut all = Self::NEWEST_FIRST.into_iter();
        all.find(|it| it.level() <= level).unwrap_or_default()
    }

    /// A chunk of no items is empty.
    pub(crate) fn encode(self, items: Builder) -> Result<Bytes> {
        if items.len() == 0 {
            return Ok(Bytes::new());
        }
        let chunk = items.finish()?;
        Ok(match self {
            Self::First => chunk.into(),
            Self::Test => inverted(&chunk).into(),
        })
    }

    pub(crate) fn decode(self, chunk: &[u8], visit: impl FnMut(Item) -> Result<()>) -> Result<()> {
        match self {
            _ if chunk.is_empty() => Ok(()),
            Self::First => decode(chunk, visit),
            Self::Test => decode(&inverted(chunk), visit),
        }
    }
}

fn inverted(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().map(|byte| !byte).collect()
}

/// The chunks of earlier releases begin with their number of lanes, which is never this.
const FIRST_BYTE: u8 = 0;

/// The limits of a chunk, which bound the memory and time that decoding takes. A builder is full before each.
pub(crate) const MAX_ITEMS: usize = 1 << 16;
/// For each item, its cells and the columns that others of its table and kind have and it has not.
const MAX_SLOTS: usize = 1 << 21;
/// The store puts no more into one item.
const MAX_ITEM_CELLS: usize = 1 << 15;
/// A builder takes no more items once it has this many columns, over all tables.
const FULL_COLUMNS: usize = 1 << 13;
const MAX_COLUMNS: usize = FULL_COLUMNS + MAX_ITEM_CELLS;
/// The same for the bytes of values. The last item can be as large as a row may be.
const FULL_VALUE_BYTES: usize = 6 << 20;
/// The same for the bytes of values beyond their first [`SHORT_VALUE_BYTES`]. Long values gain
/// little from company, and would otherwise make frames of many megabytes.
const FULL_LONG_VALUE_BYTES: usize = 1 << 20;
const SHORT_VALUE_BYTES: usize = 128;
const MAX_VALUE_BYTES: usize = 100 << 20;

const NONSENSE: Error = Error::Malformed("its rows make no sense");
const TOO_LARGE: Error = Error::Malformed("it is too large when decompressed");
