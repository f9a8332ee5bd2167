//! What goes into the write path: a local transaction's [`WriteSet`](crate::WriteSet), or peers' [`Batch`](crate::Batch)es.
//!
//! Either comes down to [changes to rows](changes::Changes) and their [terms](terms::Terms), which is all that `write` takes.

pub(crate) mod batch;
pub(crate) mod changes;
pub(crate) mod commit_hook;
pub(crate) mod editing;
pub(crate) mod evolution;
pub(crate) mod overlap;
pub(crate) mod preview;
pub(crate) mod row_ids;
pub(crate) mod successors;
pub(crate) mod terms;
pub(crate) mod undecided;
pub(crate) mod unmarked;
pub(crate) mod write_set;
