//! Writing the step that one atomic change leaves in the history. `recorder.rs` makes its entries.
//!
//! A step that reaches its allowance leaves out the rest of its entries, and a commit's receipt says so.
//!
//! That will not do for what a client replaces on a depot with peers. It may be a crew's write that nobody has seen, of
//! which the history gets the only copy. Such entries may take room that others may not, and else the commit fails.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::Mutex;
use siding_crdt::{BlobId, RowKey, ScopeId, ScopeSet, TableId, Version, WriterId};
use siding_disk::{Error, Result, disk_size, size_unless_nearly_full};

use crate::gc::live_set::LiveSet;
use crate::history::index::POSTING_BYTES;
use crate::history::page::Page;
use crate::history::{
    Contents, Coverage, MassDelete, REGIONAL, Step, blob_key, limit, page_key, void_key,
};
use crate::keys::Sink;
use crate::read::schema::Schema;
use crate::read::snapshot::Snapshot;
use crate::rocks::tuning::Room;
use crate::shared::Shared;

/// What the keys of a step count for, and those of a page or of a large value.
const STEP_OVERHEAD: u64 = 128;
const KEY_OVERHEAD: u64 = 64;
/// One step takes no more than this share of the free room. A large one is on the disk twice while it is prepared.
const SHARE_OF_FREE_ROOM: u64 = 8;
/// While compaction may need all the free room, all steps together take no more than this share of it. Trimming earns
/// none of it back, since a trimmed page stays on the disk until compaction gets to it.
const SHARE_OF_NEEDED_ROOM: u64 = 64;

/// What all steps of one run share.
pub(crate) struct Steps {
    shared: Arc<Shared>,
    /// It gives both numbers and positions.
    pub numbers: AtomicU64,
    /// How much this run has added since the disk last had room to spare.
    overdraft: AtomicU64,
    /// It changes only under the commit lock.
    pub is_regional_depot: AtomicBool,
}

impl Steps {
    pub fn load(shared: &Arc<Shared>) -> Result<Self> {
        let snapshot = shared.snapshot();
        let last = snapshot.last_step()?;
        Ok(Self {
            shared: shared.clone(),
            numbers: last.map_or(0, |it| it.position.saturating_add(1)).into(),
            overdraft: AtomicU64::new(0),
            is_regional_depot: snapshot.read(REGIONAL, |_| ())?.is_some().into(),
        })
    }

    fn next_number(&self) -> u64 {
        self.numbers.fetch_add(1, Ordering::Relaxed)
    }

    /// Whether the node records all that it applies, while it has these `holdings`.
    pub(crate) fn records_everything(&self, holdings: &ScopeSet) -> bool {
        let is_regional_depot = self.is_regional_depot.load(Ordering::Relaxed);
        self.shared.options.history_days > 0
            && (is_regional_depot || *holdings == ScopeSet::Everything)
    }

    /// A step that has no entries yet, for the holder of the commit lock.
    pub(crate) fn new_step(&self, number: Option<u64>, coverage: Coverage) -> Step {
        Step {
            number: number.unwrap_or_else(|| self.next_number()),
            position: self.next_number(),
            run: self.shared.writers.read().ids[0],
            applied_at: (self.shared.options.clock)(),
            coverage,
            contents: Contents::default(),
        }
    }
}

/// A step that is being written, perhaps by several threads.
pub(crate) struct Recording<'a> {
    steps: &'a Steps,
    number: u64,
    /// Otherwise only what clients replace has entries.
    pub(super) is_of_everything: bool,
    /// The schema that the change is applied to.
    pub(super) schema_before: Arc<dyn Schema>,
    /// The transaction, if all of the change is one client's.
    pub(super) client: OnceLock<Version>,
    is_first_copy: AtomicBool,
    missed_deletes: AtomicBool,
    /// Whether it has left an entry out for lack of room, and whether one of those had what a client replaced.
    is_full: AtomicBool,
    lacks_clients_values: AtomicBool,
    must_keep_clients_values: AtomicBool,
    /// Whether it has room only for entries without which the commit fails.
    is_past_allowance: AtomicBool,
    written: Mutex<Written>,
}

#[derive(Default)]
struct Written {
    contents: Contents,
    /// How much of that counts against [`Allowance::bytes_if_needed`].
    needed_bytes: u64,
    /// The disk is looked at only once there is an entry.
    allowance: Option<Allowance>,
    /// How many rows each of the peers' transactions has deleted.
    deletes: HashMap<(Version, TableId), u64>,
}

/// The most that a step may come to.
struct Allowance {
    bytes: u64,
    /// The most that the entries without which the commit fails may come to, whatever else the step has.
    bytes_if_needed: u64,
    /// Whether it is of room that compaction may need.
    is_overdraft: bool,
}

impl<'a> Recording<'a> {
    /// For a change to the snapshot `before`, unless the node keeps no history.
    pub fn begin(steps: &'a Steps, before: &Snapshot) -> Option<Arc<Self>> {
        (steps.shared.options.history_days > 0).then(|| {
            Arc::new(Self {
                steps,
                number: steps.next_number(),
                is_of_everything: steps.records_everything(before.holdings()),
                schema_before: before.schema().clone(),
                client: OnceLock::new(),
                is_first_copy: AtomicBool::new(false),
                missed_deletes: AtomicBool::new(false),
                is_full: AtomicBool::new(false),
                lacks_clients_values: AtomicBool::new(false),
                must_keep_clients_values: AtomicBool::new(false),
                is_past_allowance: AtomicBool::new(false),
                written: Mutex::default(),
            })
        })
    }

    /// Takes in that all of the change is this transaction of a client's.
    pub fn attribute_to(&self, client: Version) {
        assert!(self.client.set(client).is_ok(), "a change is one commit");
    }

    /// Takes in that one of the change's commits [needs the history](crate::WriteSet::needs_history).
    pub fn insist(&self) {
        if self.is_of_everything {
            self.must_keep_clients_values.store(true, Ordering::Relaxed);
        }
    }

    fn must_keep_clients_values(&self) -> bool {
        self.must_keep_clients_values.load(Ordering::Relaxed)
    }

    /// Takes in that the change is a merge into `before`. One that fills an empty store leaves no entries.
    pub fn note_merge(&self, before: &Snapshot, live_sets: &[LiveSet]) -> Result<()> {
        for live_set in live_sets {
            for (writer, horizon) in live_set.horizons() {
                let head = before.head(live_set.scope(), writer)?;
                let is_behind = head.map_or(0, |it| it.position) < horizon.position;
                self.missed_deletes.fetch_or(is_behind, Ordering::Relaxed);
            }
        }
        let mut heads = before.heads(ScopeId::GLOBAL, WriterId::MIN..=WriterId::MAX);
        let is_empty = heads.next().transpose()?.is_none();
        self.is_first_copy.store(is_empty, Ordering::Relaxed);
        Ok(())
    }

    pub(super) fn is_first_copy(&self) -> bool {
        self.is_first_copy.load(Ordering::Relaxed)
    }

    /// Whether it has had no room for something that a client has overwritten or deleted.
    pub fn lacks_clients_values(&self) -> bool {
        self.lacks_clients_values.load(Ordering::Relaxed)
    }

    pub(super) fn note_lack_of_clients_values(&self) {
        self.lacks_clients_values.store(true, Ordering::Relaxed);
    }

    /// Whether an insert still gets an entry. If not, the step has a gap.
    #[inline]
    pub(super) fn admit_insert(&self) -> bool {
        let is_refused = self.is_past_allowance.load(Ordering::Relaxed);
        if is_refused && !self.is_full.load(Ordering::Relaxed) {
            self.is_full.store(true, Ordering::Relaxed);
        }
        !is_refused
    }

    /// The serial of the next page.
    pub(super) fn next_serial(&self) -> u32 {
        self.written.lock().contents.pages
    }

    /// What a large value counts for.
    pub(super) fn cost_of(&self, blob: &BlobId) -> u64 {
        let is_here = self.steps.shared.engine.blobs.has(blob);
        KEY_OVERHEAD + if is_here { blob.length.into() } else { 0 }
    }

    /// Adds a page, whose old values refer to `blobs` of this cost. False if there is no room for it.
    pub(super) fn add_page(
        &self,
        (page, has_clients_values, cost_of_inserts): (&Page, bool, u64),
        (blobs, cost_of_blobs): (&[BlobId], u64),
        sink: &mut impl Sink,
    ) -> bool {
        let index_bytes = page.entries * POSTING_BYTES as u64;
        let bytes = KEY_OVERHEAD + page.bytes.len() as u64 + index_bytes + cost_of_blobs;
        let mut written = self.written.lock();
        let allowance = written.allowance.get_or_insert_with(|| self.allowance());
        let (allowed, allowed_if_needed) = (allowance.bytes, allowance.bytes_if_needed);
        let mut fits = written.contents.bytes + bytes <= allowed;
        self.is_past_allowance.fetch_or(!fits, Ordering::Relaxed);
        if has_clients_values && self.must_keep_clients_values() {
            written.needed_bytes += bytes - cost_of_inserts;
            fits = written.needed_bytes <= allowed_if_needed;
        }
        if !fits {
            self.is_full.store(true, Ordering::Relaxed);
            return false;
        }
        let contents = &mut written.contents;
        let serial = contents.pages;
        contents.pages += 1;
        contents.bytes += bytes;
        contents.entries += page.entries;
        contents.has_blobs |= !blobs.is_empty();
        drop(written);

        sink.put(&page_key(self.number, serial), &page.bytes);
        for blob in blobs {
            sink.put(&blob_key(blob, self.number), &[]);
        }
        true
    }

    /// Takes back the row's entries in the pages before `first_valid`.
    pub(super) fn void(&self, row: RowKey, first_valid: u32, sink: &mut impl Sink) {
        if first_valid > 0 {
            sink.put(&void_key(self.number, row), &first_valid.to_be_bytes());
            let contents = &mut self.written.lock().contents;
            contents.has_voids = true;
            contents.bytes += KEY_OVERHEAD;
        }
    }

    pub(super) fn add_deletes(&self, deletes: HashMap<(Version, TableId), u64>) {
        let known = &mut self.written.lock().deletes;
        for (delete, rows) in deletes {
            *known.entry(delete).or_default() += rows;
        }
    }

    /// To be called under the commit lock, once its recorders have finished. The change takes the snapshot `now` to one that
    /// has `schema` and `holdings`, and that shows the scopes `shown`.
    pub fn finish(
        &self,
        now: &Snapshot,
        (schema, holdings, shown): (&Arc<dyn Schema>, &ScopeSet, &ScopeSet),
        sink: &mut impl Sink,
    ) -> Result<()> {
        if self.must_keep_clients_values() && self.lacks_clients_values() {
            return Err(Error::NoRoomForHistory);
        }
        let written = std::mem::take(&mut *self.written.lock());
        let (mut contents, mut has_gap) = (written.contents, self.is_full.load(Ordering::Relaxed));
        // A feed must hear of every change, if only that it does not know what that was.
        if self.steps.records_everything(holdings) {
            has_gap |= self.is_first_copy() || !self.is_of_everything;
            has_gap |= *shown != now.shown_scopes();
            if !Arc::ptr_eq(schema, now.schema()) {
                contents.reshaped = schema.reshaped_tables(&**now.schema());
                contents.former_names = schema.former_names(&**now.schema());
            }
        }
        let deletes = written.deletes.into_iter();
        let deletes = deletes.map(|((transaction, table), rows)| MassDelete {
            transaction,
            table,
            rows,
            rows_before: now.row_count(table),
        });
        contents.mass_deletes = deletes.filter(MassDelete::is_notable).collect();
        (contents.mass_deletes).sort_by_key(|it| (it.transaction, it.table));
        if !has_gap && contents == Contents::default() {
            return Ok(());
        }

        contents.bytes += STEP_OVERHEAD;
        contents.lacks_parts =
            *shown != ScopeSet::Everything || self.missed_deletes.load(Ordering::Relaxed);
        if written.allowance.is_some_and(|it| it.is_overdraft) {
            let overdraft = &self.steps.overdraft;
            overdraft.fetch_add(contents.bytes, Ordering::Relaxed);
        }
        let coverage = if has_gap {
            Coverage::Gap
        } else {
            Coverage::Whole
        };
        let step = self.steps.new_step(Some(self.number), coverage);
        Step { contents, ..step }.write(sink);
        Ok(())
    }

    /// For a step that begins now.
    fn allowance(&self) -> Allowance {
        let (engine, overdraft) = (&self.steps.shared.engine, &self.steps.overdraft);
        let Ok(sizes) = size_unless_nearly_full(engine.folder.path()) else {
            let (free, size) = disk_size(engine.folder.path()).unzip();
            let room = free.unwrap_or(0) / SHARE_OF_NEEDED_ROOM;
            return Allowance {
                bytes: 0,
                bytes_if_needed: room.min(self.step_limit(size)),
                is_overdraft: false,
            };
        };
        let (free, size) = sizes.unzip();
        let disk = Room {
            used: engine.lasting_bytes.load(Ordering::Relaxed),
            free: free.unwrap_or(u64::MAX),
        };
        let is_overdraft = disk.has_none_to_spare();
        let room = if is_overdraft {
            (disk.free / SHARE_OF_NEEDED_ROOM).saturating_sub(overdraft.load(Ordering::Relaxed))
        } else {
            overdraft.store(0, Ordering::Relaxed);
            disk.free / SHARE_OF_FREE_ROOM
        };
        Allowance {
            bytes: room.min(self.step_limit(size)),
            bytes_if_needed: (disk.free / SHARE_OF_FREE_ROOM).min(self.step_limit(size)),
            is_overdraft,
        }
    }

    /// With the whole limit, one step would push out all others, and then be pushed out by the next.
    fn step_limit(&self, disk_bytes: Option<u64>) -> u64 {
        limit(&self.steps.shared.options, disk_bytes) / 2
    }
}
