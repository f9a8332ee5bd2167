//! Where batches wait between their first frame and the moment that they are applied.

pub(crate) mod files;
pub(crate) mod inbox;
pub(crate) mod piece;
pub(crate) mod quota;
pub(crate) mod shortage;
