//! The built-in functions, operators and aggregates, one module for each subject. See `function/library.rs` for how
//! they are declared.

mod aggregate;
mod arithmetic;
mod array;
mod bits;
mod bytes;
mod comparison;
mod crypto;
mod format;
mod general;
mod hash;
mod hstore;
mod json;
mod maths;
mod network;
mod operator_names;
mod pattern;
mod range;
mod statistics;
mod string;
mod template;
mod text_search;
mod time;
mod trigrams;

use crate::{Call, Library, Result, Value};

/// The body of a scalar function.
type Scalar = fn(&Call) -> Result<Value>;

pub(crate) fn declare(library: &mut Library) {
    aggregate::declare(library);
    arithmetic::declare(library);
    array::declare(library);
    bits::declare(library);
    bytes::declare(library);
    comparison::declare(library);
    format::declare(library);
    general::declare(library);
    hash::declare(library);
    hstore::declare(library);
    json::declare(library);
    maths::declare(library);
    network::declare(library);
    pattern::declare(library);
    range::declare(library);
    statistics::declare(library);
    string::declare(library);
    template::declare(library);
    time::declare(library);
    crypto::declare(library);
    text_search::declare(library);
    trigrams::declare(library);
    comparison::declare_later(library);
    crate::money::declare(library);
    crate::point::declare(library);
    crate::xml::declare(library);
    operator_names::declare(library);
}
