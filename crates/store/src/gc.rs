//! Removing what is no longer needed: tombstones, and scopes that this node has given up.

pub(crate) mod absence;
pub(crate) mod ahead;
pub(crate) mod anew;
pub(crate) mod deaths;
pub(crate) mod forget;
pub(crate) mod last_writes;
pub(crate) mod leftovers;
pub(crate) mod live_set;
pub(crate) mod rootless;
pub(crate) mod settled;
pub(crate) mod sieve;
pub(crate) mod stub_receipts;
mod surveys;
pub(crate) mod tombstone;
