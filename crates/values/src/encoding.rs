//! Encodings.
#![allow(unused_variables)]
pub mod key {
    //! Index keys: bytes that sort as their values do. Self-delimiting, and equal for equal values.
    use crate::*;
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
    pub struct Order {
        pub descending: bool,
        pub nulls_first: bool,
    }
    impl Order {
        pub const ASCENDING: Self = Self { descending: false, nulls_first: false };
        pub const DESCENDING: Self = Self { descending: true, nulls_first: true };
        /// Compares two values as their keys compare.
        pub fn compare(self, left: &Value, right: &Value) -> std::cmp::Ordering {
            todo!()
        }
    }
    /// Appends one column of a key. Its first byte is 0x00 or 0xff for NULL, and between them for all else.
    pub fn encode(value: &Value, order: Order, out: &mut Vec<u8>) {
        todo!()
    }
}
pub mod cell {
    //! Stored cells: a tag byte and a payload. Never empty.
    use crate::*;
    pub fn encode(value: &Value, out: &mut Vec<u8>) {
        todo!()
    }
    pub fn to_vec(value: &Value) -> Vec<u8> {
        todo!()
    }
    /// Reads a cell of a column of type `ty`. A cell that was written under another type is cast, and it is an
    /// error if it does not fit.
    pub fn decode(bytes: &[u8], ty: &Type) -> Result<Value> {
        todo!()
    }
    /// Reads a cell whose column is unknown, with a type that can show it.
    pub fn decode_untyped(bytes: &[u8]) -> Result<(Value, Type)> {
        todo!()
    }
    /// A cell taken apart for coding column by column. ANY byte string has a view and is rebuilt from it exactly.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub enum View<'a> {
        /// The tag says it all: NULL, false, true.
        Tag(u8),
        /// Integers, dates, times, timestamps, enums, and numerics as a mantissa, with the scale in the tag.
        Integer(u8, i64),
        /// A tag and any other payload: text, floats, uuids, arrays.
        Bytes(u8, &'a [u8]),
        /// No bytes at all.
        Empty,
    }
    impl<'a> View<'a> {
        pub fn of(cell: &'a [u8]) -> Self {
            todo!()
        }
        /// Appends the cell that this is a view of.
        pub fn write(&self, out: &mut Vec<u8>) {
            todo!()
        }
    }
}
pub mod row {
    //! Rows that need no types to be read back, for spilling to disk.
    use crate::*;
    pub fn encode(row: &[Value], out: &mut Vec<u8>) {
        todo!()
    }
    /// Reads one row and moves `input` past it.
    pub fn decode(input: &mut &[u8]) -> Result<Vec<Value>> {
        todo!()
    }
}
use crate::*;
impl serde::Serialize for Value {
    fn serialize<S: serde::Serializer>(&self, _: S) -> Result<S::Ok, S::Error> {
        todo!()
    }
}
impl<'de> serde::Deserialize<'de> for Value {
    fn deserialize<D: serde::Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        todo!()
    }
}
