//! Telling a peer that has overwritten a large value from one that will never supply it.
//!
//! Either way the batch that refers to the value is thrown away. The honest peer's next batch no
//! longer has the reference. The other sends it again, and is hung up on, or it would for ever.

use siding_store::BlobId;

use crate::staging::transfer::{TransferId, Transfers};

/// The second may have been on its way already when the first was thrown away.
const REFUSALS_MAX: u32 = 3;

/// The large value that a peer last failed to supply.
#[derive(Default)]
pub(crate) struct Refusal {
    blob: Option<BlobId>,
    /// How many transfers have referred to it, each begun after the last was thrown away.
    count: u32,
    /// The newest transfer that there was then.
    newest: TransferId,
}

impl Refusal {
    /// Takes in that `transfer` is thrown away for lack of `blob`. Tells whether the peer is at
    /// fault.
    pub(crate) fn note(&mut self, blob: BlobId, transfer: TransferId, present: &Transfers) -> bool {
        if self.blob.replace(blob) != Some(blob) {
            self.count = 1;
        } else if transfer > self.newest {
            self.count += 1;
        }
        self.newest = present.iter().next_back().map_or(transfer, |it| it.id);
        self.count >= REFUSALS_MAX
    }
}
