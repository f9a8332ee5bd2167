//! Which values of a sequence belong to which node, and the replicated records that say so. `sequences.rs` has the idea,
//! and hands the values out.

pub(crate) mod address_set;
pub(crate) mod layout;
pub(crate) mod loans;
pub(crate) mod records;
