//! The syntax tree.
//!
//! It holds what Siding supports and no more: a clause that has no place here is refused by the parser with 0A000, so
//! nothing above this crate can ignore one by mistake. No tree is deeper than [`crate::DEPTH_LIMIT`].

mod definition;
mod expression;
mod name;
mod query;
mod statement;
mod table;

pub use definition::*;
pub use expression::*;
pub use name::*;
pub use query::*;
pub use statement::*;
pub use table::*;
