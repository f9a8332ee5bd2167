//! Where batches wait between their first frame and the moment that they are applied.
//!
//! A [`transfer`] is the state of one batch, as plain data. Its [`payload`] is the rows, and the
//! [`files`] that let them survive a restart. The [`inbox`] owns both under one lock, which guards
//! memory only: it lends a payload to whoever must do I/O, and gives a [`view`] of the transfers to
//! whoever must compare them with the store. The sending side has [`retained`] frames.

pub(crate) mod called_off;
mod earlier_protocols;
pub(crate) mod files;
pub(crate) mod footing;
pub(crate) mod head_allowance;
mod held;
pub(crate) mod inbox;
pub(crate) mod late_edits;
pub(crate) mod moves;
pub(crate) mod payload;
pub(crate) mod peer_heads;
pub(crate) mod positions;
pub(crate) mod recovery;
pub(crate) mod refusal;
pub(crate) mod retained;
pub(crate) mod shortage;
pub(crate) mod transfer;
pub(crate) mod view;
