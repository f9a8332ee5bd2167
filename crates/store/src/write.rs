//! The write path, which local commits and merges of peers' changes share.
//!
//! Every change takes the same steps. A small one takes them in memory, as part of a group commit (`group.rs`). A larger one
//! takes the first four to the side and on several threads (`merge.rs`). The features on the right live in their own folders,
//! know nothing of this one, and are called only where they stand here:
//!
//! ```text
//!             step                                     where                       what it calls
//! each row    sift and join it into the stored row     round.rs, chunk_merger.rs   gc::sieve
//!             settle it, and have its children follow  settle.rs, round.rs         gc, moves
//!             give its new cells their dots            placer.rs                   moves::borders
//!             turn old and new into changes to keys    rewrite.rs                  cuts::keeper, history::recorder, gc::stub_receipts
//! under the   move the heads                           placer.rs                   moves::borders, urgent::footprint
//! commit      add the records of the whole change      Pipeline::prepare           history::recording, delivery, cuts::cutter
//! lock        write it all to disk, in one step        Pipeline::conclude          delivery, cuts::cutter
//!             show the new snapshot                    Pipeline::install           moves::borders
//! then        announce it                              Shared::announce
//! ```

mod budget;
pub(crate) mod chunk_merger;
mod cost;
mod derivation;
pub(crate) mod group;
pub(crate) mod head_start;
pub(crate) mod layering;
pub(crate) mod merge;
pub(crate) mod pipeline;
pub(crate) mod placer;
pub(crate) mod positions;
pub(crate) mod rehearsal;
pub(crate) mod revisits;
pub(crate) mod rewrite;
mod round;
mod settle;
pub(crate) mod staged;
mod witnesses;
