//! Trimming the footprints of transactions (`write/outbox.rs`).

use std::sync::atomic::Ordering;

use siding_disk::Result;

use crate::keys;
use crate::store::Store;
use crate::write::outbox::{OUTBOX_BYTES, TRIM_EVERY_BYTES};

impl Store {
    /// Removes the oldest footprints if there are too many. It is cheap to call often.
    pub fn trim_outbox(&self) -> Result<()> {
        const KEYS_AT_ONCE: usize = 4096;

        let added = &self.shared.outbox_bytes_added;
        if added.load(Ordering::Relaxed) < TRIM_EVERY_BYTES {
            return Ok(());
        }
        added.store(0, Ordering::Relaxed);
        let snapshot = self.snapshot();
        let sizes = || {
            let cursor = snapshot.scan_prefix(&[keys::OUTBOX], 0);
            cursor.decoded(|key, value| Ok((key.to_vec(), (key.len() + value.len()) as u64)))
        };
        let mut total = 0;
        for entry in sizes() {
            total += entry?.1;
        }
        let mut oldest_first = sizes();
        while total > OUTBOX_BYTES {
            let mut draft = self.draft(&snapshot);
            for entry in oldest_first.by_ref().take(KEYS_AT_ONCE) {
                let (key, bytes) = entry?;
                draft.local.set(key, None);
                total -= bytes;
                if total <= OUTBOX_BYTES {
                    break;
                }
            }
            self.commit(draft)?;
        }
        Ok(())
    }
}
