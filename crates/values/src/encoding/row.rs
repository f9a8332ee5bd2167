//! Rows that can be read back with no types at hand, for spilling to disk. A value is serialised in the same way.
//!
//! ```text
//! length of the rest | (length | cell) for each value
//! ```

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::cell::{self, Detail, View, damaged};
use super::varint;
use crate::{Result, Value};

pub fn encode(row: &[Value], out: &mut Vec<u8>) {
    varint::write_framed(out, |out| cell::write_cells(row, Detail::Whole, out));
}

/// Reads one row and moves `input` past it.
pub fn decode(input: &mut &[u8]) -> Result<Vec<Value>> {
    varint::read_framed(input)
        .and_then(|cells| cell::read_cells(cells, Detail::Whole, 0))
        .ok_or_else(damaged)
}

/// Moves `input` past one row.
pub fn skip(input: &mut &[u8]) -> Result<()> {
    varint::read_framed(input).map(drop).ok_or_else(damaged)
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        cell::write(self, Detail::Whole, &mut bytes);
        bytes.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = Vec::<u8>::deserialize(deserializer)?;
        cell::read(View::of(&bytes), Detail::Whole, 0)
            .ok_or_else(|| serde::de::Error::custom(damaged()))
    }
}
