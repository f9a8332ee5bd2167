//! Finding and repairing damage.

pub(crate) mod check;
mod holes;
pub(crate) mod losses;
pub(crate) mod missed_deletes;
pub(crate) mod reprieve;
pub(crate) mod salvage;
