//! The limit on nesting.

use siding_values::{Error, error};

/// How deeply expressions and queries may nest. Chains of AND, OR and UNION are flat, so they do not count.
pub const DEPTH_LIMIT: usize = 1000;

/// The error for input that nests too deeply.
pub fn too_deep() -> Error {
    error!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded").with_hint(format!(
        "Expressions and queries may nest at most {DEPTH_LIMIT} deep."
    ))
}
