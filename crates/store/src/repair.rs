//! Finding and repairing damage.

pub(crate) mod check;
mod holes;
mod kept_heads;
pub(crate) mod losses;
pub(crate) mod missed_deletes;
mod reannounced;
pub(crate) mod reprieve;
pub(crate) mod salvage;
pub(crate) mod upkeep;
