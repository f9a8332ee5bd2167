//! Reading the definitions of folder format 4, whose enum labels had no `suborder`. They are signed, so no upgrade can rewrite them.
//!
//! A label can lie anywhere in a type or an expression, even inside a constant's own encoding. Serde cannot hand a version down
//! that far, so the thread carries it.

use std::cell::Cell;

use serde::de::{Deserialize, DeserializeOwned, Deserializer};

thread_local!(static LACKS_SUBORDERS: Cell<bool> = const { Cell::new(false) });

/// Decodes a cell of a definition, in whichever form takes up exactly its bytes.
pub fn decode_either<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    for lacks_suborders in [false, true] {
        LACKS_SUBORDERS.set(lacks_suborders);
        let decoded = postcard::take_from_bytes(bytes);
        LACKS_SUBORDERS.set(false);
        if let Ok((value, [])) = decoded {
            return Some(value);
        }
    }
    None
}

/// For `#[serde(deserialize_with)]`.
pub fn suborder<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<i64>, D::Error> {
    if LACKS_SUBORDERS.get() {
        Ok(Vec::new())
    } else {
        Vec::deserialize(input)
    }
}
