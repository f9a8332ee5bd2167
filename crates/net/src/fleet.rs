//! This node's place in the fleet: its rights, its standing, and what it owes to others.

pub(crate) mod authority;
pub(crate) mod catching_up;
pub(crate) mod collection;
pub(crate) mod delivery;
pub(crate) mod depot_news;
pub(crate) mod expulsions;
pub(crate) mod last_seen;
pub(crate) mod leaving;
pub(crate) mod mutual_mending;
pub(crate) mod office;
pub(crate) mod owed;
pub(crate) mod placement;
pub(crate) mod releases;
pub(crate) mod restrictions;
mod retired_edits;
pub(crate) mod retirement;
pub(crate) mod safety;
pub(crate) mod shedding;
pub(crate) mod standing;
pub(crate) mod wipe;
