//! The write path, which local commits and merges of peers' changes share.

pub(crate) mod chunk_merger;
pub(crate) mod gaining;
pub(crate) mod group;
pub(crate) mod hidden;
pub(crate) mod merge;
pub(crate) mod packer;
pub(crate) mod placer;
pub(crate) mod positions;
pub(crate) mod rehearsal;
pub(crate) mod rewrite;
pub(crate) mod round;
pub(crate) mod staged;
