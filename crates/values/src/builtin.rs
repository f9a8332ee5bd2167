//! The built-in functions, operators and aggregates, one module for each subject. See `function/library.rs` for how
//! they are declared.

mod aggregate;
mod arithmetic;
mod comparison;

use crate::Library;

pub(crate) fn declare(library: &mut Library) {
    comparison::declare(library);
    arithmetic::declare(library);
    aggregate::declare(library);
}
