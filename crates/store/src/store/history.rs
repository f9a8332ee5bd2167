//! Removing from the history what is too old, what is over the limit, and what belongs to scopes that the node has given up.

use siding_crdt::RowKey;
use siding_crdt::bytes::Reader;
use siding_disk::{Result, disk_size};

use crate::history::copy::HistoryLoader;
use crate::history::page::{self, Page};
use crate::history::{
    PAGES, SCOPES, Step, blob_key, damaged, limit, log_key, step_key, window_key,
};
use crate::keys::Direction;
use crate::read::snapshot::Snapshot;
use crate::store::Store;
use crate::write::write_set::WriteSet;

const DAY_MICROS: u64 = 24 * 3_600_000_000;
/// So much is removed in one group commit, which keeps clients' commits waiting.
const COMMIT_BYTES: usize = 64 << 10;

/// Keeps one store's history within its limits. It remembers what it has counted, so that a call with nothing to do is cheap.
#[derive(Default)]
pub struct HistoryTrimmer {
    /// The steps from this position on, and before `end`, come to `bytes`. There are no earlier ones.
    start: u64,
    end: u64,
    bytes: u64,
}

impl HistoryTrimmer {
    /// Removes all that is due, the oldest first.
    pub fn trim(&mut self, store: &Store) -> Result<()> {
        // After an error it is not known what was removed, so the count starts again.
        let mut count = std::mem::take(self);
        let (now, options) = (store.snapshot(), store.options());
        for step in now.steps(count.end, Direction::Forward) {
            let step = step?;
            count.bytes = count.bytes.saturating_add(step.bytes);
            count.end = step.position.saturating_add(1);
        }

        let limit = limit(options, disk_size(store.folder()).map(|(_, size)| size));
        let (time, life) = (
            (options.clock)(),
            u64::from(options.history_days).saturating_mul(DAY_MICROS),
        );
        let mut edits = Edits::new(store);
        for step in now.steps(count.start, Direction::Forward) {
            let step = step?;
            if count.bytes <= limit && time.saturating_sub(step.applied_at) < life {
                break;
            }
            remove_step(&now, &step, &mut edits)?;
            count.bytes = count.bytes.saturating_sub(step.bytes);
            count.start = step.position.saturating_add(1);
        }
        edits.commit()?;
        *self = count;
        remove_other_scopes(store)
    }
}

/// Readers lose the whole step with its first key. Its place in the log goes last, so that the work is taken up after a crash.
fn remove_step(now: &Snapshot, step: &Step, edits: &mut Edits) -> Result<()> {
    let prefix = step_key(step.number);
    let mut stored = now.scan_prefix(&prefix, 0);
    while let Some((key, page)) = stored.advance()? {
        if let Some(first) = RowKey::from_bytes(&key[prefix.len()..]) {
            for entry in page::decode(first.table, page)? {
                for id in entry.blobs() {
                    edits.set(blob_key(&id, step.number), None)?;
                }
            }
            edits.set(window_key(first, step.number), None)?;
        }
        edits.set(key.to_vec(), None)?;
    }
    edits.set(log_key(step.position), None)
}

/// If the node's scopes have changed, writes the pages again without the entries of those that it no longer holds.
fn remove_other_scopes(store: &Store) -> Result<()> {
    let now = store.snapshot();
    let holdings = postcard::to_stdvec(now.holdings()).expect("scopes serialise");
    if now.read(SCOPES, |it| it == holdings)? == Some(true) {
        return Ok(());
    }
    let (mut stored, mut edits) = (now.scan_prefix(PAGES, 0), Edits::new(store));
    let mut has_pages = false;
    while let Some((key, page)) = stored.advance()? {
        let mut parts = Reader(&key[PAGES.len()..]);
        let number = parts.u64().ok_or_else(damaged)?;
        let Some(first) = RowKey::from_bytes(parts.0) else {
            continue;
        };
        has_pages = true;
        // Even an empty page stays, since its key leads to its window's.
        let mut kept = Page::default();
        for entry in page::decode(first.table, page)? {
            if entry.is_within(now.holdings()) {
                kept.push(&entry);
                continue;
            }
            for id in entry.blobs() {
                edits.set(blob_key(&id, number), None)?;
            }
        }
        if kept.bytes != page {
            edits.set(key.to_vec(), Some(kept.bytes))?;
        }
    }
    if has_pages {
        edits.set(SCOPES.to_vec(), Some(holdings))?;
    }
    edits.commit()
}

/// Changes to keys, which are committed in their order, some at a time.
struct Edits<'a> {
    store: &'a Store,
    draft: WriteSet,
    bytes: usize,
}

impl<'a> Edits<'a> {
    fn new(store: &'a Store) -> Self {
        let mut draft = store.draft(&store.snapshot());
        draft.skip_gate();
        Self {
            store,
            draft,
            bytes: 0,
        }
    }

    fn set(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) -> Result<()> {
        self.bytes += key.len() + value.as_ref().map_or(0, Vec::len);
        self.draft.local.set(key, value);
        if self.bytes >= COMMIT_BYTES {
            std::mem::replace(self, Self::new(self.store)).commit()?;
        }
        Ok(())
    }

    fn commit(self) -> Result<()> {
        self.store.commit(self.draft).map(drop)
    }
}

impl Store {
    /// For a new store, which must be opened again before a client uses it.
    pub fn history_loader(&self) -> HistoryLoader<'_> {
        HistoryLoader::new(&self.shared.engine)
    }
}
