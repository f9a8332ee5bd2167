//! What a statement sees: a snapshot of the store under its transaction's own writes, and the questions that it answers.

pub(crate) mod blobs;
pub(crate) mod doubts;
pub(crate) mod heirs;
pub(crate) mod last_write;
pub(crate) mod locator;
pub(crate) mod overlay;
pub(crate) mod parentage;
pub(crate) mod periods;
pub(crate) mod sample;
pub(crate) mod scan;
pub(crate) mod serializable;
pub(crate) mod set_aside;
pub(crate) mod snapshot;
mod version_file;
pub(crate) mod writes;
