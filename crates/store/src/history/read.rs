//! Reading the history's entries, in bounded memory.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::{HashMap, HashSet};
use siding_crdt::{RowId, RowKey, ScopeId, ScopeSet, Version};
use siding_disk::Result;

use crate::history::Coverage;
use crate::history::index::Term;
use crate::history::inserts::Replaced;
use crate::history::page::{HistoryEntry, Operation, StoredEntry, read_values};
use crate::history::pages::Pages;
use crate::read::snapshot::Snapshot;

/// The values of a batch's inserts take one search. So batches grow, for as long as they stay under these.
const BATCH_ENTRIES: usize = 64 << 10;
const BATCH_BYTES: usize = 4 << 20;

/// Which entries are wanted. `None` is any.
#[derive(Clone, Debug, Default)]
pub struct HistorySearch {
    /// The entries of one row, or of one transaction, are found without reading the rest of the history.
    pub row: Option<RowId>,
    pub transaction: Option<Version>,
    /// Without this, inserts have no values.
    pub wants_inserted_values: bool,
}

/// The atomic change that an entry came with.
#[derive(Clone, Copy, Debug)]
pub struct Applied {
    /// Its place in the order of applying.
    pub position: u64,
    /// In microseconds since 1970.
    pub at: u64,
    /// False if its transactions may have changed rows that have no entry.
    pub is_whole: bool,
}

/// The entries of the scopes that a snapshot shows, in the order in which they were applied.
pub struct History {
    snapshot: Snapshot,
    scopes: ScopeSet,
    search: HistorySearch,
    pages: Pages,
    batch: VecDeque<(HistoryEntry<Box<[u8]>>, Applied)>,
    /// How many entries the next batch is to have at least.
    batch_len: usize,
    replaced: Replaced,
}

impl Snapshot {
    /// As much as is still kept of what this node has applied.
    pub fn history(&self, search: HistorySearch) -> Result<History> {
        let pages = match (search.row, search.transaction) {
            (Some(row), _) => self.pages_with(&HashSet::from_iter([Term::of_row(row)]), 0)?,
            (_, Some(it)) => self.pages_with(&HashSet::from_iter(Term::of_transaction(it)), 0)?,
            (None, None) => Pages::starting_at(self, (0, 0)),
        };
        Ok(History {
            snapshot: self.clone(),
            scopes: self.shown_scopes(),
            search,
            pages,
            batch: VecDeque::new(),
            batch_len: 1,
            replaced: Replaced::default(),
        })
    }
}

/// How a row was deleted.
pub struct LastDelete {
    /// It has the row's values, and the latest transaction that deleted it.
    pub entry: HistoryEntry,
    /// The other transactions that did.
    pub earlier: Vec<Version>,
}

impl Snapshot {
    /// For each of `rows` whose delete is in the history.
    pub fn last_deletes(&self, rows: impl Iterator<Item = RowKey>) -> Result<Vec<LastDelete>> {
        let rows = HashSet::from_iter(rows);
        let mut deletes = HashMap::<RowKey, LastDelete>::default();
        let mut pages = self.pages_with_rows(&rows, 0)?;
        while let Some(page) = pages.advance()? {
            for entry in page.entries() {
                let entry = entry?;
                match (entry.operation, deletes.get_mut(&entry.key)) {
                    (Operation::Delete, None) if rows.contains(&entry.key) => {
                        let (entry, earlier) = (entry.decode()?, Vec::new());
                        deletes.insert(entry.key, LastDelete { entry, earlier });
                    }
                    (Operation::Delete | Operation::RepeatedDelete, Some(known))
                        if known.entry.transaction != entry.transaction =>
                    {
                        let latest = &mut known.entry.transaction;
                        known.earlier.push(entry.transaction.min(*latest));
                        *latest = entry.transaction.max(*latest);
                    }
                    _ => {}
                }
            }
        }
        Ok(deletes.into_values().collect())
    }

    /// The updates that have won in any of `rows`, and are later than `transaction`.
    pub fn updates_after(
        &self,
        transaction: Version,
        rows: impl Iterator<Item = RowKey>,
    ) -> Result<Vec<HistoryEntry>> {
        let (rows, mut updates) = (HashSet::from_iter(rows), Vec::new());
        let mut pages = self.pages_with_rows(&rows, 0)?;
        while let Some(page) = pages.advance()? {
            for entry in page.entries() {
                let entry = entry?;
                if entry.operation == Operation::Update
                    && entry.transaction > transaction
                    && rows.contains(&entry.key)
                {
                    updates.push(entry.decode()?);
                }
            }
        }
        Ok(updates)
    }

    /// The rows to whose sums `transaction`, which was applied at `position`, may have added without an entry of its own.
    ///
    /// A tally names only its last addition. The earlier ones that came with it share one entry with no id.
    pub fn untraced_additions(&self, transaction: Version, position: u64) -> Result<Vec<RowKey>> {
        let node = self.node_of(transaction.author, ScopeId::GLOBAL)?;
        let (mut nodes, mut rows) = (HashMap::default(), Vec::new());
        // A row's entries lie together: its insert, those with no id, and then the others.
        let (mut too_new, mut untraced) = (None, Vec::new());
        let mut pages = Pages::starting_at(self, (position, 0));
        while let Some(page) = pages.advance()?.filter(|it| it.id().0 == position) {
            for entry in page.entries() {
                let entry = entry?;
                let writer = entry.transaction.author;
                if let Entry::Vacant(unknown) = nodes.entry(writer) {
                    unknown.insert(self.node_of(writer, entry.scopes.0)?);
                }
                let has_id = entry.transaction_id().is_some();
                let is_later = entry.transaction.time > transaction.time;
                untraced.retain(|(key, _)| *key == entry.key);
                match entry.operation {
                    _ if nodes[&writer] != node || too_new == Some(entry.key) => {}
                    Operation::Insert if is_later || entry.transaction == transaction => {
                        too_new = Some(entry.key);
                    }
                    Operation::Update => {
                        for value in read_values(entry.values) {
                            let value = value?;
                            let sum = (entry.key, value.column);
                            if !has_id && entry.is_partial {
                                untraced.push(sum);
                            } else if is_later && value.old != value.new && untraced.contains(&sum)
                            {
                                rows.push(entry.key);
                            }
                        }
                    }
                    _ => {}
                }
            }
        }
        rows.dedup();
        Ok(rows)
    }
}

impl History {
    pub fn advance(&mut self) -> Result<Option<(HistoryEntry, Applied)>> {
        if self.batch.is_empty() {
            self.read_batch()?;
        }
        let Some((stored, applied)) = self.batch.pop_front() else {
            return Ok(None);
        };
        let mut entry = stored.with_values(&*stored.values).decode()?;
        if entry.operation == Operation::Insert && self.search.wants_inserted_values {
            self.replaced.fill(&self.snapshot, &mut entry)?;
        }
        Ok(Some((entry, applied)))
    }

    fn read_batch(&mut self) -> Result<()> {
        let (mut bytes, mut first_position) = (0, None);
        while self.batch.len() < self.batch_len
            && bytes < BATCH_BYTES
            && let Some(page) = self.pages.advance()?
        {
            let step = &page.of.step;
            let applied = Applied {
                position: step.position,
                at: step.applied_at,
                is_whole: step.coverage == Coverage::Whole && !step.contents.lacks_parts,
            };
            for entry in page.entries() {
                let entry = entry?;
                if self.is_wanted(&entry) {
                    first_position.get_or_insert(step.position);
                    bytes += entry.values.len();
                    let entry = entry.with_values(entry.values.into());
                    self.batch.push_back((entry, applied));
                }
            }
        }
        if let Some(position) = first_position.filter(|_| self.search.wants_inserted_values) {
            let entries = self.batch.iter().map(|(entry, _)| entry);
            let inserts = entries.filter(|entry| entry.operation == Operation::Insert);
            let rows = HashSet::from_iter(inserts.map(|entry| entry.key));
            self.replaced = Replaced::find(&self.snapshot, &self.scopes, &rows, position)?;
            self.batch_len = if self.replaced.bytes < BATCH_BYTES {
                (2 * self.batch.len()).min(BATCH_ENTRIES)
            } else {
                self.batch.len().div_ceil(2)
            };
        }
        Ok(())
    }

    fn is_wanted(&self, entry: &StoredEntry) -> bool {
        let search = &self.search;
        search.row.is_none_or(|it| it == entry.key.row)
            && search.transaction.is_none_or(|it| it == entry.transaction)
            && entry.operation != Operation::Passage
            && entry.is_within(&self.scopes)
            && !is_of_unknown_scope(&self.snapshot, entry)
    }
}

/// Whether the entry is from before its table was given scopes, so that it may now belong to one which the node lacks.
pub(super) fn is_of_unknown_scope(now: &Snapshot, entry: &StoredEntry) -> bool {
    entry.scopes.1 == ScopeId::GLOBAL
        && !entry.is_open
        && *now.holdings() != ScopeSet::Everything
        && now.schema().was_last_scoped(entry.key.table)
}
