//! Reading the history, a page at a time.

use siding_crdt::bytes::Reader;
use siding_crdt::{RowId, RowKey, ScopeId, ScopeSet, TableId, Version};
use siding_disk::Result;

use crate::history::page::{self, HistoryEntry};
use crate::history::{Step, WINDOWS, damaged, page_key, step_key, window_of};
use crate::keys::Direction;
use crate::read::snapshot::{Cursor, Snapshot, row_key};

/// Which entries are wanted. `None` is any.
#[derive(Clone, Debug, Default)]
pub struct HistorySearch {
    /// These are found without reading the rest of the history.
    pub row: Option<RowId>,
    pub transaction: Option<Version>,
}

/// A step, and the first and the last row whose pages are to be read.
type Stretch = (Step, RowKey, RowKey);

/// The entries of the scopes that a snapshot shows, in the order in which they were applied.
pub struct History {
    snapshot: Snapshot,
    scopes: ScopeSet,
    search: HistorySearch,
    stretches: Box<dyn Iterator<Item = Result<Stretch>> + Send>,
    /// Of the current step.
    applied_at: u64,
    pages: Option<Cursor>,
    entries: std::vec::IntoIter<HistoryEntry>,
}

impl Snapshot {
    /// What this node's commits have overwritten or deleted, as far as it is still kept.
    pub fn history(&self, search: HistorySearch) -> Result<History> {
        let first = RowKey::new(TableId(0), RowId(0));
        let last = RowKey::new(TableId(u32::MAX), RowId(u128::MAX));
        let whole = move |step: Result<Step>| Ok((step?, first, last));
        Ok(History {
            snapshot: self.clone(),
            scopes: self.shown_scopes(),
            stretches: match search.row {
                Some(row) => Box::new(self.stretches_near(row)?.into_iter().map(Ok)),
                None => Box::new(self.steps(0, Direction::Forward).map(whole)),
            },
            search,
            applied_at: 0,
            pages: None,
            entries: Default::default(),
        })
    }

    /// The steps that have a page of the row's window, in order.
    fn stretches_near(&self, row: RowId) -> Result<Vec<Stretch>> {
        let (first, last) = window_of(row);
        let prefix = [WINDOWS, &first.0.to_be_bytes()].concat();
        let (mut found, mut stretches) = (self.scan_prefix(&prefix, prefix.len()), Vec::new());
        while let Some((key, _)) = found.advance()? {
            let mut key = Reader(key);
            let (table, number) = key.array().zip(key.u64()).ok_or_else(damaged)?;
            let table = TableId(u32::from_be_bytes(table));
            // A large step is removed in parts, and this key goes first.
            if let Some(step) = self.read(&step_key(number), Step::decode)? {
                stretches.push((step?, RowKey::new(table, first), RowKey::new(table, last)));
            }
        }
        stretches.sort_by_key(|(step, ..)| step.position);
        Ok(stretches)
    }
}

impl History {
    /// The next entry, and when it was applied, in microseconds since 1970.
    pub fn advance(&mut self) -> Result<Option<(HistoryEntry, u64)>> {
        let HistorySearch { row, transaction } = self.search;
        loop {
            let is_wanted = |entry: &HistoryEntry| {
                entry.is_within(&self.scopes)
                    && !is_of_unknown_scope(&self.snapshot, entry)
                    && row.is_none_or(|it| it == entry.key.row)
                    && transaction.is_none_or(|it| it == entry.transaction)
            };
            if let Some(entry) = self.entries.find(is_wanted) {
                return Ok(Some((entry, self.applied_at)));
            }
            if let Some(pages) = &mut self.pages
                && let Some((key, page)) = pages.advance()?
            {
                self.entries = page::decode(row_key(key)?.table, page)?.into_iter();
                continue;
            }
            let Some((step, first, last)) = self.stretches.next().transpose()? else {
                return Ok(None);
            };
            let written = step.written.0..=step.written.1;
            self.applied_at = step.applied_at;
            self.pages = None;
            if transaction.is_none_or(|it| written.contains(&it.time.micros))
                && self
                    .snapshot
                    .read(&step_key(step.number), |_| ())?
                    .is_some()
            {
                let (first, last) = (page_key(step.number, first), page_key(step.number, last));
                self.pages = Some(self.snapshot.scan_between(&first, &last));
            }
        }
    }
}

/// Whether the entry is from before its table was given scopes, so that it may now belong to one which the node lacks.
fn is_of_unknown_scope(now: &Snapshot, entry: &HistoryEntry) -> bool {
    entry.scopes.1 == ScopeId::GLOBAL
        && *now.holdings() != ScopeSet::Everything
        && now.schema().was_last_scoped(entry.key.table)
}
