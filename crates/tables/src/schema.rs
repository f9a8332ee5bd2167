//! What the tables are, and how their rows lie in cells and keys.
//!
//! A [`Table`](catalog::Table) of the catalog carries its layout, so these modules use each other.

pub mod catalog;
pub(crate) mod checks;
pub(crate) mod choices;
pub(crate) mod conversions;
pub(crate) mod exclusion;
pub(crate) mod keys;
pub(crate) mod large;
pub(crate) mod late_defaults;
pub(crate) mod layout;
pub(crate) mod parent_notes;
pub(crate) mod policies;
pub(crate) mod quiet_traces;
pub(crate) mod read_marks;
pub(crate) mod renumbering;
pub(crate) mod retention;
pub mod rights;
pub(crate) mod row_version;
pub(crate) mod scopes;
pub(crate) mod shares;
pub(crate) mod sources;
pub(crate) mod sums;
pub(crate) mod survival;
pub(crate) mod type_history;
pub(crate) mod violations;
pub(crate) mod witness;
