//! Streams of rows. Each merges two ordered sides, the store's and the transaction's own, and where both have a row
//! the transaction's counts.

use std::ops::{Bound, Range};
use std::sync::Arc;

use parking_lot::Mutex;
use siding_store::{Cursor, Direction, Finder, RowId, Rows, TableId};
use siding_values::{Result, Value, error};

use crate::catalog::Table;
use crate::errors::from_store;
use crate::keys::{self, Membership, Span};
use crate::layout::Decoder;
use crate::snapshot::{Reader, Snapshot};
use crate::writes::{RowVersion, TableWrites, Tick, Write};

/// A stream of rows.
pub struct Scan {
    source: Source,
    decoder: Decoder,
    reader: Arc<Reader>,
    keys_read: u64,
}

enum Source {
    Table(TableScan),
    Index(IndexScan),
    One(Option<(RowId, RowVersion)>),
}

/// The transaction's side of a scan.
struct Own<T> {
    log: Arc<Mutex<TableWrites>>,
    tick: Tick,
    next: Option<T>,
}

impl Scan {
    pub(crate) fn table(snapshot: &Snapshot, table: &Table, decoder: Decoder) -> Self {
        let own = snapshot.log(table).map(|log| {
            let next = log.lock().rows(None, snapshot.tick).next().cloned();
            Own { log: Arc::clone(log), tick: snapshot.tick, next }
        });
        let stored = snapshot.has_stored_rows(table).then(|| snapshot.stored.rows(TableId(table.oid)));
        Self::new(snapshot, Source::Table(TableScan { stored, waiting: None, own }), decoder)
    }

    pub(crate) fn index(
        snapshot: &Snapshot,
        index: (&Arc<Table>, usize),
        span: Span,
        backwards: bool,
        decoder: Decoder,
    ) -> Result<Self> {
        if span.is_empty() {
            return Ok(Self::one(snapshot, None, decoder));
        }
        Ok(Self::new(snapshot, Source::Index(IndexScan::new(snapshot, index, span, backwards)?), decoder))
    }

    pub(crate) fn one(snapshot: &Snapshot, row: Option<(RowId, RowVersion)>, decoder: Decoder) -> Self {
        Self::new(snapshot, Source::One(row), decoder)
    }

    fn new(snapshot: &Snapshot, source: Source, decoder: Decoder) -> Self {
        Self { source, decoder, reader: Arc::clone(&snapshot.reader), keys_read: 0 }
    }

    /// Moves to the next row and writes each wanted column to `row[position]`, leaving the other slots alone.
    #[inline]
    pub fn next(&mut self, row: &mut [Value]) -> Result<Option<RowId>> {
        self.reader.interrupt.check()?;
        self.keys_read += 1 + u64::from(matches!(self.source, Source::Index(_)) && !self.decoder.is_empty());
        match &mut self.source {
            Source::Table(scan) => scan.next(&mut self.decoder, row),
            Source::Index(scan) => scan.next(&mut self.decoder, row),
            Source::One(one) => {
                one.take().map(|(id, version)| self.decoder.decode(&version, row).map(|()| id)).transpose()
            }
        }
    }
}

impl Drop for Scan {
    fn drop(&mut self) {
        self.reader.keys_read.fetch_add(self.keys_read, std::sync::atomic::Ordering::Relaxed);
        let Source::Index(scan) = &mut self.source else { return };
        if let Entries::OfKey(cursor) = std::mem::replace(&mut scan.stored, Entries::None) {
            self.reader.spare_cursors.lock().push(cursor);
        }
        self.reader.spare_finders.lock().extend(scan.finder.take());
    }
}

struct TableScan {
    stored: Option<Rows>,
    /// A stored row that was read and has yet to have its turn.
    waiting: Option<(RowId, RowVersion)>,
    own: Option<Own<Write>>,
}

impl TableScan {
    #[inline]
    fn next(&mut self, decoder: &mut Decoder, row: &mut [Value]) -> Result<Option<RowId>> {
        loop {
            let own_next = self.own.as_ref().and_then(|own| Some(own.next.as_ref()?.row));
            let is_first = |id: RowId| own_next.is_none_or(|own| id < own);
            if self.waiting.is_none()
                && let Some(stored) = &mut self.stored
            {
                match stored.advance().map_err(from_store)? {
                    Some((id, record)) if is_first(id) => return decoder.decode(&record, row).map(|()| Some(id)),
                    Some((id, record)) => self.waiting = Some((id, RowVersion::stored(record.0.into()))),
                    None => self.stored = None,
                }
            }
            if let Some((id, version)) = self.waiting.take_if(|(id, _)| is_first(*id)) {
                return decoder.decode(&version, row).map(|()| Some(id));
            }
            let Some((write, own)) = self.own.as_mut().and_then(|own| Some((own.next.take()?, own))) else {
                return Ok(None);
            };
            own.next = own.log.lock().rows(Some(write.row), own.tick).next().cloned();
            self.waiting.take_if(|(id, _)| *id == write.row);
            if !write.deleted {
                return decoder.decode(&write.version, row).map(|()| Some(write.row));
            }
        }
    }
}

struct IndexScan {
    /// `None` only as the scan is dropped.
    finder: Option<Finder>,
    table: Arc<Table>,
    place: usize,
    span: Span,
    backwards: bool,
    stored: Entries,
    /// A stored entry that was read and has yet to have its turn.
    waiting: Option<Box<[u8]>>,
    own: Option<Own<(Box<[u8]>, RowVersion)>>,
}

enum Entries {
    Stored(Cursor),
    OfKey(Cursor),
    Built(Arc<SortedEntries>, Range<usize>),
    None,
}

impl Entries {
    #[inline]
    fn next(&mut self, backwards: bool) -> Result<Option<&[u8]>> {
        Ok(match self {
            Self::Stored(cursor) | Self::OfKey(cursor) => cursor.advance().map_err(from_store)?.map(|(entry, _)| entry),
            Self::Built(entries, rest) => {
                if backwards { rest.next_back() } else { rest.next() }.map(|place| &*entries[place])
            }
            Self::None => None,
        })
    }
}

impl IndexScan {
    fn new(snapshot: &Snapshot, (table, place): (&Arc<Table>, usize), span: Span, backwards: bool) -> Result<Self> {
        let layout = &table.layout.indexes[place];
        let stored_signature = || snapshot.catalog().table(table.oid)?.index_signature(table.indexes[place].oid);
        let stored = if !snapshot.has_stored_rows(table) {
            Entries::None
        } else if stored_signature() == Some(layout.signature) {
            if span.is_one_key && !backwards {
                let spare = snapshot.reader.spare_cursors.lock().pop();
                Entries::OfKey(snapshot.stored.entries_with_key(&span.start, spare))
            } else {
                let direction = if backwards { Direction::Backward } else { Direction::Forward };
                Entries::Stored(snapshot.stored.entries(&span.start, Some(&span.end), direction))
            }
        } else {
            let entries = snapshot.reader.built.get(snapshot, table, place)?;
            let before = |bound: &[u8]| entries.partition_point(|entry| **entry < *bound);
            let range = before(&span.start)..before(&span.end);
            Entries::Built(entries, range)
        };
        let own = snapshot.log(table).map(|log| Own { log: Arc::clone(log), tick: snapshot.tick, next: None });
        let (finder, table) = (Some(snapshot.finder(table)), Arc::clone(table));
        let mut scan = Self { finder, table, place, span, backwards, stored, waiting: None, own };
        scan.find_own(None)?;
        Ok(scan)
    }

    /// Looks for the transaction's first entry, or the one that follows `last`.
    fn find_own(&mut self, last: Option<&[u8]>) -> Result<()> {
        let Some(own) = &mut self.own else { return Ok(()) };
        let mut bounds = (Bound::Included(&self.span.start[..]), Bound::Excluded(&self.span.end[..]));
        if let Some(last) = last {
            *if self.backwards { &mut bounds.1 } else { &mut bounds.0 } = Bound::Excluded(last);
        }
        own.next = own.log.lock().entry((&self.table, self.place), bounds, self.backwards, own.tick)?;
        Ok(())
    }

    #[inline]
    fn next(&mut self, decoder: &mut Decoder, row: &mut [Value]) -> Result<Option<RowId>> {
        let Some(own) = &mut self.own else {
            let Some(entry) = self.stored.next(self.backwards)? else { return Ok(None) };
            let id = keys::split(entry)?.1;
            return self.fetch(id, decoder, row);
        };
        while self.waiting.is_none() {
            let Some(entry) = self.stored.next(self.backwards)? else { break };
            let is_replaced = own.log.lock().get(keys::split(entry)?.1, own.tick).is_some();
            self.waiting = (!is_replaced).then(|| entry.into());
        }
        let is_first =
            |entry: &mut Box<[u8]>| own.next.as_ref().is_none_or(|(own, _)| (*entry < *own) != self.backwards);
        if let Some(entry) = self.waiting.take_if(is_first) {
            return self.fetch(keys::split(&entry)?.1, decoder, row);
        }
        let Some((entry, version)) = own.next.take() else { return Ok(None) };
        self.find_own(Some(&entry))?;
        decoder.decode(&version, row)?;
        Ok(Some(keys::split(&entry)?.1))
    }

    fn fetch(&mut self, id: RowId, decoder: &mut Decoder, row: &mut [Value]) -> Result<Option<RowId>> {
        if let Some(finder) = self.finder.as_mut().filter(|_| !decoder.is_empty()) {
            let found = finder.with_row(id, |record| decoder.decode(&record, row)).map_err(from_store)?;
            found.ok_or_else(|| {
                let error = error!(
                    INDEX_CORRUPTED,
                    "index \"{}\" lists a row that does not exist", self.table.indexes[self.place].name
                );
                error.with_hint("SELECT * FROM siding.check() shows the extent of the damage.")
            })??;
        }
        Ok(Some(id))
    }
}

type SortedEntries = Vec<Box<[u8]>>;

/// Indexes that the store has no entries for, made in memory from the stored rows. That is an index which this very
/// transaction has created or changed, or one that is newer than its snapshot.
#[derive(Default)]
pub(crate) struct BuiltIndexes(Mutex<Vec<Built>>);

struct Built {
    signature: u128,
    is_pinned: bool,
    from: siding_store::Snapshot,
    entries: Arc<SortedEntries>,
}

impl BuiltIndexes {
    /// They are good only for as long as the transaction that built them holds its locks.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    fn get(&self, snapshot: &Snapshot, table: &Arc<Table>, place: usize) -> Result<Arc<SortedEntries>> {
        let (stored, signature) = (&snapshot.stored, table.layout.indexes[place].signature);
        let mut all = self.0.lock();
        // Whoever changes an index has locked the table, so once the store agrees about its schema, only merges count.
        let is_current = |built: &Built| {
            built.from.sequence() == stored.sequence()
                || built.from.last_merge() == stored.last_merge() && Arc::ptr_eq(built.from.schema(), stored.schema())
        };
        let is_wanted = |built: &Built| built.signature == signature && built.is_pinned == snapshot.is_pinned;
        all.retain(|built| !is_wanted(built) || is_current(built));
        if let Some(built) = all.iter().find(|built| is_wanted(built)) {
            return Ok(Arc::clone(&built.entries));
        }

        let mut decoder = Decoder::new(table, &table.layout.indexes[place].inputs);
        let (mut rows, mut row, mut key) = (stored.rows(TableId(table.oid)), table.empty_row(), Vec::new());
        let mut entries = SortedEntries::new();
        while let Some((id, record)) = rows.advance().map_err(from_store)? {
            snapshot.reader.interrupt.check()?;
            decoder.decode(&record, &mut row)?;
            if table.indexes[place].key(&row, &mut key) != Membership::Absent {
                keys::push_row_id(&mut key, id);
                entries.push(key[..].into());
            }
        }
        entries.sort_unstable();
        let entries = Arc::new(entries);
        all.push(Built {
            signature,
            is_pinned: snapshot.is_pinned,
            from: stored.clone(),
            entries: Arc::clone(&entries),
        });
        Ok(entries)
    }
}
