//! Finding and repairing damage.

pub(crate) mod check;
mod damaged_database;
mod damaged_segments;
mod holes;
pub(crate) mod kept_heads;
mod lacks;
mod local_rows;
pub(crate) mod losses;
mod missed_deletes;
mod reannounced;
pub(crate) mod reprieve;
pub(crate) mod salvage;
pub(crate) mod warnings;
