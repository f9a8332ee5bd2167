//! A peer's changes, on their way to [`Store::publish`](crate::Store::publish).

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use siding_blobs::References;
use siding_crdt::{
    Ceiling, Cell, Document, Dot, Item, Location, RowKey, ScopeId, ScopeSet, VersionVector,
};
use siding_disk::{Error, Result};

use crate::gc::live_set::LiveSet;
use crate::input::changes::Changes;
use crate::input::overlap::Extent;
use crate::input::row_ids::RowIds;
use crate::input::terms::LocalWrites;
use crate::input::unmarked::{UnmarkedColumns, Witness};
use crate::keys;
use crate::rocks::deferred_compaction::Burst;

/// Compaction goes on waiting while this many items arrive every few seconds.
const ITEMS_THAT_PROLONG_A_BURST: usize = 8192;

/// Items that are being gathered. They are sorted as they arrive, in bounded memory, and are gone after a restart.
pub struct Batch {
    pub(crate) changes: Changes,
    pub(crate) scopes: BTreeSet<ScopeId>,
    /// Of its items. Whole rows are only ever from one store.
    pub(crate) extent: Extent,
    pub(crate) references: References,
    pub(crate) unmarked: UnmarkedColumns,
    pub(crate) clock: Arc<dyn Fn() -> u64 + Send + Sync>,
    pub(crate) burst: Arc<Burst>,
    pub(crate) row_ids: Arc<Mutex<RowIds>>,
    /// Some series that `row_ids` need not hear of again, by their lowest bits. All batches share its lock.
    pub(crate) foreign_series: Box<[Option<u128>; 32]>,
}

impl Batch {
    /// Items may come in any order and more than once. Whether the sender had the right is for the caller to
    /// check, and so are the signatures and signers of [links](crate::Link).
    pub fn add(&mut self, item: Item) -> Result<()> {
        let Item {
            key,
            scope,
            place,
            mut cells,
        } = item;
        if place.position == 0 {
            return Err(Error::Malformed("an item has no position"));
        }
        if key.table.is_catalog() && scope != ScopeId::GLOBAL {
            return Err(Error::Malformed("a catalog row is in a scope"));
        }
        for cell in &mut cells {
            (cell.scope, cell.place) = (scope, place);
            self.check_time(cell)?;
            self.references.add(key, cell);
            if cell.column.is_location() && Location::decode(&cell.value).is_none() {
                return Err(Error::Malformed("a row has no readable location"));
            }
        }
        self.unmarked.note(key.table, &cells);
        self.scopes.insert(scope);
        self.extent.add(scope, place);
        self.add_change(key, Document::from_cells(cells))
    }

    /// Adds all the items of a row at once, as another store had them.
    pub fn add_row(&mut self, key: RowKey, document: Document) -> Result<()> {
        let document = Document::from_cells(document.into_all_cells());
        if document
            .all_cells()
            .any(|cell| cell.place.position == 0 || cell.place == Dot::PENDING)
        {
            return Err(Error::Malformed("an item has no position"));
        }
        for cell in document.all_cells() {
            self.check_time(cell)?;
            self.references.add(key, cell);
        }
        if !document.is_local() {
            self.scopes.extend(document.scopes());
        }
        self.add_change(key, document)
    }

    fn add_change(&mut self, key: RowKey, change: Document) -> Result<()> {
        let series = key.row.series();
        let known = &mut self.foreign_series[series as usize % self.foreign_series.len()];
        if *known != Some(series) && !self.row_ids.lock().note_arrival(key) {
            *known = Some(series);
        }
        self.changes.add(key, change)?;
        if self.len().is_multiple_of(ITEMS_THAT_PROLONG_A_BURST) {
            self.burst.prolong();
        }
        Ok(())
    }

    /// Refuses a time that no write could beat, whoever sent it.
    fn check_time(&self, cell: &Cell) -> Result<()> {
        let time = cell.version.time;
        if time.micros == 0 {
            return Err(Error::Malformed("a cell has no time"));
        }
        // The first comparison only saves reading the clock.
        if time.peak() > Ceiling::High.at(0) && time.peak() > Ceiling::High.at((self.clock)()) {
            return Err(Error::Malformed("a cell has a time that no clock can give"));
        }
        Ok(())
    }

    /// Moves the items from memory to a scratch file, unless they are few. It is for a batch that has to wait its turn.
    pub fn set_aside(&mut self) -> Result<()> {
        self.changes.set_aside()
    }

    /// The number of items added.
    pub fn len(&self) -> usize {
        self.changes.count
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

/// All that becomes visible in one step.
///
/// The store does not judge whether that is safe. The caller answers for it that the batches are whole, that the heads
/// claim no more than the batches bring, and that the heads' needs are met. Publishing only ever adds, so what was safe
/// stays safe while other publications run, except that one which gains scopes must be the only one.
#[derive(Default)]
pub struct Publication {
    pub batches: Vec<Batch>,
    pub heads: VersionVector,
    /// Scopes that the node holds from now on, besides those that it has.
    pub gained: Option<ScopeSet>,
    /// [Hidden](crate::Store::hide_scopes) scopes that the batches bring up to date, and that are shown from now on. That counts as gaining them.
    pub shown_again: BTreeSet<ScopeId>,
    /// Scopes that are [hidden](crate::Store::hide_scopes) in the same step.
    pub hides: BTreeSet<ScopeId>,
    /// Those that came with the batches, in place of tombstones that their senders have collected.
    pub live_sets: Vec<LiveSet>,
    /// For a repair, the sequence of the snapshot whose heads the sender was found to have too.
    pub mends: Option<u64>,
    /// Whether this is the node's own backup, whose local keys say which peers had its writes.
    pub is_backup: bool,
    /// Whether it is to fail rather than leave a table [in doubt](crate::Snapshot::tables_in_doubt). The caller has found that it would
    /// not, but a client may move a row meanwhile.
    pub must_bring_no_doubt: bool,
    /// What is known of the heads of the batches' senders.
    pub witnesses: Vec<Witness>,
    /// Whether its heads are this node's own, and new. Like a commit, it is then refused in a hidden scope.
    pub(crate) is_reissue: bool,
    pub(crate) local: LocalWrites,
}

impl Publication {
    pub fn new(batches: Vec<Batch>, heads: VersionVector) -> Self {
        Self {
            batches,
            heads,
            ..Self::default()
        }
    }

    /// The large values that its batches refer to.
    pub(crate) fn take_references(&mut self) -> References {
        let mut references = References::default();
        for batch in &mut self.batches {
            references.append(&mut batch.references);
        }
        references
    }

    pub fn put_local(&mut self, key: &[u8], value: &[u8]) {
        self.local
            .set(keys::prefixed(keys::LOCAL, key), Some(value.to_vec()));
    }

    pub fn delete_local(&mut self, key: &[u8]) {
        self.local.set(keys::prefixed(keys::LOCAL, key), None);
    }
}
