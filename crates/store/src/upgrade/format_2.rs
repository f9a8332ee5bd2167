//! The heads of format 2, which 0.1.0 wrote. All else of it goes through the converter in `start/format_2.rs`.

use serde::Deserialize;
use siding_crdt::{Horizon, Origin, Seq, Signature};

use super::format_7::{self, StoredDependency};

#[derive(Deserialize)]
pub(super) struct StoredHead {
    position: Seq,
    needs: Vec<StoredDependency>,
    /// Where the other halves are of the moves that the writer made in merging.
    proofs: Vec<StoredDependency>,
    horizon: Horizon,
    origin: Origin,
    signature: Option<Signature>,
}

impl From<StoredHead> for format_7::StoredHead {
    fn from(old: StoredHead) -> Self {
        Self {
            position: old.position,
            needs: old.needs,
            redoable: old.proofs,
            tail: 0,
            _written_at: 0,
            // As in format 4.
            latest: old.signature.is_none().into(),
            undecided: Vec::new(),
            horizon: old.horizon,
            origin: old.origin,
            signature: old.signature,
        }
    }
}
