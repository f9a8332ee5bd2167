//! Carrying the history over to a new database, from a backup or from one that is damaged.

use std::sync::atomic::{AtomicU64, Ordering};

use siding_crdt::bytes::Reader;
use siding_disk::Result;

use crate::history::page::read_entries;
use crate::history::{PAGE, PAGES, Step, blob_key, damaged};
use crate::keys::Sink;
use crate::read::snapshot::{Cursor, Snapshot};

impl Snapshot {
    /// The keys and values that the rest of the history is derived from.
    pub fn stored_history(&self) -> Cursor {
        self.scan_prefix(PAGES, 0)
    }
}

/// Writes steps and their pages, and derives the other keys from them. The index is made anew later.
pub(crate) struct HistoryLoader<'a> {
    /// The counter of numbers and positions, if a store has the database open.
    numbers: Option<&'a AtomicU64>,
    /// The last step, and how many of its pages have come.
    step: Option<(Step, u32)>,
}

impl<'a> HistoryLoader<'a> {
    pub(crate) fn new(numbers: Option<&'a AtomicU64>) -> Self {
        Self {
            numbers,
            step: None,
        }
    }

    /// Takes the history's keys in their order. It passes over derived keys, and over pages whose step was lost to damage.
    pub(crate) fn add(&mut self, key: &[u8], value: &[u8], sink: &mut impl Sink) -> Result<()> {
        let Some(mut parts) = key.strip_prefix(PAGES).map(Reader) else {
            return Ok(());
        };
        let number = parts.u64().ok_or_else(damaged)?;
        if parts.is_empty() {
            let step = Step::decode(value)?;
            let mut until_its_pages_come = step.clone();
            until_its_pages_come.contents.lacks_parts |= step.contents.pages > 0;
            until_its_pages_come.write(sink);
            if let Some(numbers) = self.numbers {
                numbers.fetch_max(step.position.saturating_add(1), Ordering::Relaxed);
            }
            self.step = Some((step, 0));
        } else if let Some((step, pages)) = self.step.as_mut().filter(|it| it.0.number == number) {
            if parts.array() == Some([PAGE]) {
                *pages += 1;
                if *pages == step.contents.pages {
                    step.write(sink);
                }
                for entry in read_entries(value) {
                    for id in entry?.blobs() {
                        sink.put(&blob_key(&id, number), &[]);
                    }
                }
            }
            sink.put(key, value);
        }
        Ok(())
    }
}
