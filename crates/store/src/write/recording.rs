//! Writing a commit's history, from each row as it was stored and as the commit leaves it.
//!
//! History never makes a commit fail for lack of room, since a delete may be what frees the disk. A step that reaches its
//! allowance leaves out the rest of its entries, and the commit's receipt says so.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use siding_crdt::{CellValue, ColumnId, Document, RowKey, ScopeId, TableId, Version};
use siding_disk::{disk_size, is_nearly_full};

use crate::history::page::{HistoryEntry, HistoryValue, Operation, Page};
use crate::history::{Step, blob_key, limit, page_key, window_key, window_of};
use crate::keys::Sink;
use crate::read::schema::Schema;
use crate::read::snapshot::Snapshot;
use crate::rocks::tuning::Room;
use crate::write::shared::Shared;

const PAGE_BYTES: usize = 64 << 10;
/// What the keys of a step count for, and those of a page or of a large value.
const STEP_OVERHEAD: u64 = 128;
const KEY_OVERHEAD: u64 = 64;
/// One step takes no more than this share of the free room. A large one is on the disk twice while it is prepared.
const SHARE_OF_FREE_ROOM: u64 = 8;
/// While compaction may need all the free room, all steps together take no more than this share of it. Trimming earns
/// none of it back, since a trimmed page stays on the disk until compaction gets to it.
const SHARE_OF_NEEDED_ROOM: u64 = 64;

/// A step that is being written, perhaps by several threads.
pub(crate) struct Recording<'a> {
    shared: &'a Shared,
    number: u64,
    transaction: Version,
    /// The most that `bytes` may come to. The disk is looked at only once there is an entry.
    allowance: OnceLock<u64>,
    /// Of its entries, and of the first that did not fit.
    bytes: AtomicU64,
    /// Of those that did.
    kept_bytes: AtomicU64,
    /// Whether its allowance is of room that compaction may need.
    is_overdrawing: AtomicBool,
}

impl<'a> Recording<'a> {
    /// For a client's transaction, unless the node keeps no history.
    pub fn begin(shared: &'a Shared, transaction: Version) -> Option<Self> {
        (shared.options.history_days > 0).then(|| Self {
            shared,
            number: shared.history_numbers.fetch_add(1, Ordering::Relaxed),
            transaction: transaction.transaction(),
            allowance: OnceLock::new(),
            bytes: AtomicU64::new(0),
            kept_bytes: AtomicU64::new(0),
            is_overdrawing: AtomicBool::new(false),
        })
    }

    /// For one thread. `before` is the snapshot that the commit is applied to.
    pub fn recorder<'r>(&'r self, before: &'r Snapshot) -> Recorder<'r> {
        Recorder {
            recording: self,
            schema: &**before.schema(),
            table: None,
            page: None,
        }
    }

    /// Whether it has had room for all entries so far.
    pub fn is_whole(&self) -> bool {
        let bytes = self.bytes.load(Ordering::Relaxed);
        self.allowance.get().is_none_or(|it| bytes <= *it)
    }

    /// To be called under the commit lock, once its recorders have finished.
    pub fn finish(&self, sink: &mut impl Sink) {
        if self.bytes.load(Ordering::Relaxed) == 0 {
            return;
        }
        let micros = self.transaction.time.micros;
        let step = Step {
            number: self.number,
            position: self.shared.history_numbers.fetch_add(1, Ordering::Relaxed),
            run: self.transaction.author,
            applied_at: (self.shared.options.clock)(),
            written: (micros, micros),
            bytes: STEP_OVERHEAD + self.kept_bytes.load(Ordering::Relaxed),
            is_whole: self.is_whole(),
        };
        step.write(sink);
        let overdraft = &self.shared.history_overdraft;
        if self.is_overdrawing.load(Ordering::Relaxed) {
            overdraft.fetch_add(step.bytes, Ordering::Relaxed);
        }
    }

    /// The most that a step which begins now may take.
    fn room(&self) -> u64 {
        let (engine, overdraft) = (&self.shared.engine, &self.shared.history_overdraft);
        if is_nearly_full(engine.folder.path()) {
            return 0;
        }
        let (free, size) = disk_size(engine.folder.path()).unzip();
        let disk = Room {
            used: engine.lasting_bytes.load(Ordering::Relaxed),
            free: free.unwrap_or(u64::MAX),
        };
        let room = if disk.has_none_to_spare() {
            self.is_overdrawing.store(true, Ordering::Relaxed);
            (disk.free / SHARE_OF_NEEDED_ROOM).saturating_sub(overdraft.load(Ordering::Relaxed))
        } else {
            overdraft.store(0, Ordering::Relaxed);
            disk.free / SHARE_OF_FREE_ROOM
        };
        // With the whole limit, one step would push out all others, and then be pushed out by the next.
        room.min(limit(&self.shared.options, size) / 2)
    }

    /// Tells whether there is room for this much more.
    fn reserve(&self, bytes: u64) -> bool {
        let allowance = *self.allowance.get_or_init(|| self.room());
        let fits = self.bytes.fetch_add(bytes, Ordering::Relaxed) + bytes <= allowance;
        if fits {
            self.kept_bytes.fetch_add(bytes, Ordering::Relaxed);
        }
        fits
    }
}

/// What the schema says of the table whose rows are being recorded.
struct Columns {
    table: TableId,
    /// `None` if it has no history.
    all: Option<Vec<ColumnId>>,
    key: Vec<ColumnId>,
}

/// Fills pages with the rows that one thread writes. Each row comes once, and neighbours should come together.
pub(crate) struct Recorder<'r> {
    recording: &'r Recording<'r>,
    schema: &'r dyn Schema,
    table: Option<Columns>,
    /// With its first row.
    page: Option<(RowKey, Page)>,
}

impl Recorder<'_> {
    /// Takes in that the commit takes a row from `old` to `new`.
    pub fn add(&mut self, key: RowKey, old: &Document, new: &Document, sink: &mut impl Sink) {
        // An insert destroys nothing.
        if key.table < TableId::FIRST_USER || old.is_empty() || !self.recording.is_whole() {
            return;
        }
        // Nor does the delete of a row that is inserted anew.
        if new.successor(key).is_none()
            && let Some(entry) = self.entry(key, old, new)
        {
            self.push(&entry, sink);
        }
    }

    /// Writes the last page.
    pub fn finish(mut self, sink: &mut impl Sink) {
        self.close_page(sink);
    }

    fn entry(&mut self, key: RowKey, old: &Document, new: &Document) -> Option<HistoryEntry> {
        self.table.take_if(|it| it.table != key.table);
        let columns = self.table.get_or_insert_with(|| Columns {
            table: key.table,
            all: self.schema.history_columns(key.table),
            key: self.schema.key_columns(key.table),
        });
        let all = columns.all.as_ref()?;
        let is_delete = new.is_deleted() && !old.is_deleted();

        let mut values = Vec::new();
        let added = new.columns().filter(|it| old.cell(it.column).is_none());
        for column in old.columns().chain(added).map(|it| it.column) {
            let (was, is) = (live_value(old, column), live_value(new, column));
            if was != is || is_delete && was.is_some() {
                let (old, new) = (was.cloned(), is.filter(|_| !is_delete).cloned());
                values.push(HistoryValue { column, old, new });
            }
        }
        // All that a deleted row can lose is the updates that were listed for it.
        let is_loss = |it: &HistoryValue| !old.is_deleted() || it.old.is_some();
        if !is_delete && !values.iter().any(is_loss) {
            return None;
        }
        // A column with no cell has its default. Only now is it known which columns the row has.
        for &column in if is_delete { all } else { &columns.key } {
            if values.iter().all(|it| it.column != column) {
                let old = old.cell(column).map(|it| it.value.clone());
                let new = old.clone().filter(|_| !is_delete);
                values.push(HistoryValue { column, old, new });
            }
        }
        Some(HistoryEntry {
            key,
            transaction: self.recording.transaction,
            author: self.recording.shared.key.id(),
            operation: if new.is_deleted() {
                Operation::Delete
            } else {
                Operation::Update
            },
            has_won: true,
            scopes: (held_in(old)?, held_in(new)?),
            values,
        })
    }

    fn push(&mut self, entry: &HistoryEntry, sink: &mut impl Sink) {
        let (key, recording) = (entry.key, self.recording);
        let window = |key: RowKey| (key.table, window_of(key.row));
        if let Some((first, page)) = &self.page
            && (window(*first) != window(key) || page.bytes.len() >= PAGE_BYTES)
        {
            self.close_page(sink);
        }
        let (_, page) = self.page.get_or_insert_with(|| (key, Page::default()));
        let start = page.bytes.len();
        page.push(entry);

        let mut bytes = (page.bytes.len() - start) as u64;
        if start == 0 {
            bytes += KEY_OVERHEAD;
        }
        for id in entry.blobs() {
            bytes += KEY_OVERHEAD;
            if recording.shared.engine.blobs.has(&id) {
                bytes += u64::from(id.length);
            }
        }
        if !recording.reserve(bytes) {
            page.bytes.truncate(start);
            return;
        }
        for id in entry.blobs() {
            sink.put(&blob_key(&id, recording.number), &[]);
        }
    }

    fn close_page(&mut self, sink: &mut impl Sink) {
        if let Some((first, page)) = self.page.take()
            && !page.bytes.is_empty()
        {
            sink.put(&page_key(self.recording.number, first), &page.bytes);
            sink.put(&window_key(first, self.recording.number), &[]);
        }
    }
}

/// A row can leave the node's scopes between a statement and its commit. Its values here are then those of the scope that it left.
fn held_in(row: &Document) -> Option<ScopeId> {
    match row.location_cell() {
        Some(pointer) if !row.is_here() => Some(pointer.scope),
        _ => row.scope(),
    }
}

fn live_value(row: &Document, column: ColumnId) -> Option<&CellValue> {
    row.cell(column).filter(|it| !it.erased).map(|it| &it.value)
}
