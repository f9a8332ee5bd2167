//! Changes to rows that wait to be applied: in a list while they are few, sorted on disk once they are many.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};

use siding_crdt::bytes::Reader;
use siding_crdt::{Document, Record, RowId, RowKey, TableId, Version};
use siding_disk::Result;
use smallvec::SmallVec;

use crate::keys::Sink;
use crate::read::snapshot::{Cursor, row_key};
use crate::shared::Shared;
use crate::sort::run::{Entry, Merge, Run, put_entry, read_entry};
use crate::sort::sorter::Sorter;

/// Changes that are applied under the commit lock must be small in bytes as well as in rows.
const LISTED_BYTES_MAX: usize = 1 << 20;
const CHUNK_BYTES: usize = 64 << 10;

/// Each row with the cells to be merged into it.
pub(crate) type ChangeList = Vec<(RowKey, Document)>;

type ChangedRows<'a> = Box<dyn Iterator<Item = Result<(RowKey, Document)>> + 'a>;

/// Hears of each change as it goes to be sorted.
pub(crate) trait Listener: Any + Send + Sync {
    fn hear(&mut self, key: RowKey, record: &[u8]);
}

pub(crate) struct Changes {
    /// All of the changes, or `None` once they are in the sorter.
    listed: Option<ChangeList>,
    listed_max: usize,
    sorter: Sorter,
    buffer: Vec<u8>,
    pub(crate) count: usize,
    /// Of their values.
    pub(crate) bytes: usize,
    pub(crate) tables: BTreeSet<TableId>,
    pub(crate) listener: Option<Box<dyn Listener>>,
}

impl Changes {
    pub(crate) fn new(shared: &Shared) -> Self {
        // A depot holds one of these for each tablet that is sending to it.
        let sorter = Sorter::new(&shared.scratch, shared.options.sort_bytes().min(4 << 20));
        // A merge has its memory only briefly, so each byte that is left to it saves spilling many.
        let sorter = sorter.sparing(shared.options.run_bytes() / 2);
        let listed_max = shared.options.small_rows;
        Self {
            listed: Some(Vec::new()),
            listed_max,
            sorter,
            buffer: Vec::new(),
            count: 0,
            bytes: 0,
            tables: BTreeSet::new(),
            listener: None,
        }
    }

    pub(crate) fn add(&mut self, key: RowKey, change: Document) -> Result<()> {
        self.count += 1;
        self.bytes += value_bytes(&change);
        self.tables.insert(key.table);
        match &mut self.listed {
            Some(listed) => {
                listed.push((key, change));
                if self.count > self.listed_max || self.bytes > LISTED_BYTES_MAX {
                    self.stop_listing();
                }
            }
            None => self.sort(key, &change),
        }
        self.sorter.status()
    }

    /// Whether these can join a group commit. A change of schema cannot, since it may need indexes built.
    pub(crate) fn are_small(&self) -> bool {
        self.listed.is_some() && !self.touch_schema()
    }

    pub(crate) fn touch_schema(&self) -> bool {
        self.tables.iter().any(|table| table.is_schema())
    }

    /// Shows `visit` all that has been added, in no particular order.
    pub(crate) fn visit(
        &mut self,
        mut visit: impl FnMut(RowKey, &Document) -> Result<()>,
    ) -> Result<()> {
        if let Some(listed) = &self.listed {
            return listed
                .iter()
                .try_for_each(|(key, change)| visit(*key, change));
        }
        for chunk in Chunk::cut(Merge::new(self.sorter.runs()?, &[], None)?) {
            for row in chunk?.rows() {
                let (key, change) = row?;
                visit(key, &change)?;
            }
        }
        Ok(())
    }

    /// What has been added for `table`. A row can come more than once.
    pub(crate) fn of_table(&mut self, table: TableId) -> Result<ChangedRows<'_>> {
        if let Some(listed) = &self.listed {
            let rows = listed.iter().filter(move |(key, _)| key.table == table);
            return Ok(Box::new(rows.cloned().map(Ok)));
        }
        let start = RowKey::new(table, RowId(0)).to_bytes();
        let chunks = Chunk::cut(Merge::new(self.sorter.runs()?, &start, None)?);
        let rows = chunks.flat_map(|chunk| match chunk {
            Ok(chunk) => Vec::from_iter(chunk.rows()),
            Err(error) => vec![Err(error)],
        });
        Ok(Box::new(rows.take_while(move |row| {
            !row.as_ref().is_ok_and(|(key, _)| key.table != table)
        })))
    }

    /// It has heard of every change by then.
    pub(crate) fn take_listener(&mut self) -> Option<Box<dyn Listener>> {
        self.stop_listing();
        self.listener.take()
    }

    /// Has another's `listener` hear of every change.
    pub(crate) fn repeat_to(&mut self, listener: &mut dyn Listener) -> Result<()> {
        self.stop_listing();
        let mut merge = Merge::new(self.sorter.runs()?, &[], None)?;
        while let Some((key, record)) = merge.peek() {
            listener.hear(row_key(key)?, record.unwrap_or_default());
            merge.skip()?;
        }
        Ok(())
    }

    /// See [`Sorter::set_aside`].
    pub(crate) fn set_aside(&mut self) -> Result<()> {
        self.sorter.set_aside()
    }

    pub(crate) fn into_list(self) -> ChangeList {
        self.listed.expect("only small changes are listed")
    }

    pub(crate) fn into_runs(mut self) -> Result<Vec<Run>> {
        self.stop_listing();
        self.sorter.finish()
    }

    fn stop_listing(&mut self) {
        self.listed
            .take()
            .into_iter()
            .flatten()
            .for_each(|(key, change)| self.sort(key, &change));
    }

    fn sort(&mut self, key: RowKey, change: &Document) {
        self.buffer.clear();
        change.encode(&mut self.buffer);
        self.sorter.put(&key.to_bytes(), &self.buffer);
        if let Some(listener) = &mut self.listener {
            listener.hear(key, &self.buffer);
        }
    }
}

/// One change for each row. A move is two items, and neither makes sense without the other.
pub(crate) fn join_rows(changes: impl Iterator<Item = (RowKey, Document)>) -> ChangeList {
    let mut rows = BTreeMap::<RowKey, Document>::new();
    changes.for_each(|(key, change)| _ = rows.entry(key).or_default().join(change));
    rows.into_iter().collect()
}

pub(crate) fn value_bytes(document: &Document) -> usize {
    let cells = document.cells().iter().chain(document.rivals());
    cells.map(|cell| cell.value.len()).sum()
}

/// Gives the cells of a local transaction their version.
pub(crate) fn stamp(change: &mut Document, version: Version) {
    for cell in change.all_cells_mut() {
        cell.version.stamp(version);
    }
}

/// Some rows' keys and encoded documents, in key order. Threads take turns to cut chunks and decode them side by side.
#[derive(Default)]
pub(crate) struct Chunk(Vec<u8>);

impl Chunk {
    /// Rows that are added like this may be in any order, and are then only for [`Self::unjoined`].
    pub(crate) fn push(&mut self, key: RowKey, record: &[u8]) {
        if self.0.is_empty() {
            self.0.reserve(CHUNK_BYTES + CHUNK_BYTES / 4);
        }
        put_entry(&mut self.0, (&key.to_bytes(), Some(record)));
    }

    pub(crate) fn is_full(&self) -> bool {
        self.0.len() >= CHUNK_BYTES
    }

    /// Cuts `merge` into chunks. All changes to one row are in one chunk.
    pub(crate) fn cut(mut merge: Merge<'_>) -> impl Iterator<Item = Result<Self>> + Send {
        let mut next = move || {
            let (mut bytes, mut last_start) = (Vec::new(), 0);
            while let Some(entry) = merge.peek() {
                let last_key = || Reader(&bytes[last_start..]).sized();
                if bytes.len() >= CHUNK_BYTES && last_key() != Some(entry.0) {
                    break;
                }
                last_start = bytes.len();
                if last_start == 0 {
                    bytes.reserve(CHUNK_BYTES + CHUNK_BYTES / 4);
                }
                put_entry(&mut bytes, entry);
                merge.skip()?;
            }
            Ok((!bytes.is_empty()).then_some(Self(bytes)))
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// Cuts scans of stored documents into chunks.
    pub(crate) fn scan(cursors: Vec<Cursor>) -> impl Iterator<Item = Result<Self>> + Send {
        cursors.into_iter().flat_map(|mut cursor| {
            let mut next = move || {
                let mut bytes = Vec::new();
                while bytes.len() < CHUNK_BYTES
                    && let Some((key, value)) = cursor.advance()?
                {
                    put_entry(&mut bytes, (key, Some(value)));
                }
                Ok((!bytes.is_empty()).then_some(Self(bytes)))
            };
            std::iter::from_fn(move || next().transpose())
        })
    }

    fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let mut reader = Reader(&self.0);
        std::iter::from_fn(move || read_entry(&mut reader))
    }

    /// Its rows, in order.
    pub(crate) fn keys(&self) -> Result<Vec<RowKey>> {
        let keys = self.entries().map(|(key, _)| row_key(key));
        let mut keys = keys.collect::<Result<Vec<_>>>()?;
        keys.dedup();
        Ok(keys)
    }

    /// Each change by itself, so a row may come several times.
    pub(crate) fn unjoined(&self) -> impl Iterator<Item = Result<(RowKey, Document)>> {
        self.entries()
            .map(|(key, record)| Ok((row_key(key)?, Document::decode(record.unwrap_or_default())?)))
    }

    /// The encodings of each row's changes.
    pub(crate) fn records_by_row(&self) -> impl Iterator<Item = SmallVec<[&[u8]; 4]>> {
        let mut entries = self.entries().peekable();
        std::iter::from_fn(move || {
            let key = entries.peek()?.0;
            let of_row = std::iter::from_fn(|| entries.next_if(|(next, _)| *next == key));
            Some(of_row.map(|(_, it)| it.unwrap_or_default()).collect())
        })
    }

    /// One document for each row: the join of all that the chunk has for it. Each is decoded when its turn comes.
    pub(crate) fn rows(&self) -> impl Iterator<Item = Result<(RowKey, Document)>> {
        let rows = self.rows_with_records();
        rows.map(|row| row.map(|(key, document, _)| (key, document)))
    }

    /// The same, each with its encoding unless it was joined from several.
    pub(crate) fn rows_with_records(
        &self,
    ) -> impl Iterator<Item = Result<(RowKey, Document, Option<Record<'_>>)>> {
        let mut entries = self.entries().peekable();
        let mut next = move || {
            let Some((key, first)) = entries.next() else {
                return Ok(None);
            };
            let mut joined = Document::decode(first.unwrap_or_default())?;
            let mut record = first.map(Record);
            while let Some((_, more)) = entries.next_if(|(next, _)| *next == key) {
                joined.join(Document::decode(more.unwrap_or_default())?);
                record = None;
            }
            Ok(Some((row_key(key)?, joined, record)))
        };
        std::iter::from_fn(move || next().transpose())
    }
}
