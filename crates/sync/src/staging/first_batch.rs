//! What a round tells of the snapshot from which the peer has made its first batch.
//!
//! The store needs it to [judge updates](Witness) of 0.3.0 and earlier. It is kept only in memory.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use siding_store::{ComparedHeads, Seq, Witness};

use crate::proto::manifest::{Lane, Manifest};

/// The transfers of all of that batch's steps share one.
#[derive(Default)]
pub(crate) struct FirstBatch {
    /// The batch can begin before the comparison has ended here.
    compared: OnceLock<Arc<ComparedHeads>>,
    /// A step names only its own lanes, so this has those of the promise too, and of a step that was resumed.
    ahead: Mutex<Arc<BTreeMap<Lane, Seq>>>,
}

impl FirstBatch {
    pub(crate) fn note_comparison(&self, compared: ComparedHeads) {
        _ = self.compared.set(Arc::new(compared));
    }

    pub(crate) fn note_part(&self, manifest: &Manifest) {
        let mut ahead = self.ahead.lock();
        let ahead = Arc::make_mut(&mut ahead);
        for span in &manifest.spans {
            let position = ahead.entry(span.lane).or_default();
            *position = span.to.max(*position);
        }
    }

    pub(crate) fn witness(&self) -> Option<Witness> {
        Some(Witness {
            compared: self.compared.get()?.clone(),
            ahead: self.ahead.lock().clone(),
        })
    }
}
