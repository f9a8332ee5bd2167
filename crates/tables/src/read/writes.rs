//! What a transaction has written and not yet committed, for one table.
//!
//! It is a log of row versions, each with a *tick* of its connection's counter. A statement sees the versions before its
//! own tick, which hides its own writes from it, and a savepoint is just a tick to cut the log back to.
//!
//! Index entries are made only when a statement reads the index, so a bulk load pays for unique indexes alone. They are
//! never removed: a reader checks each against the version that it can see. A merge can give a written row another key
//! (`overlay.rs`), and that gets an entry here too, so **no reader needs the stored entries of a written row**.
//!
//! The versions of a large UPDATE or DELETE go to a temporary file. They count against the limit on uncommitted writes all the same.
//!
//! A temporary table is such a log that is never committed.

use std::collections::{BTreeMap, BTreeSet};
use std::num::{NonZeroU16, NonZeroU32};
use std::ops::Bound;
use std::sync::Arc;

use parking_lot::Mutex;
use siding_store::{RowId, TableId};
use siding_values::{Result, Value};

use super::version_file::VersionFile;
use crate::errors::concurrent;
use crate::schema::catalog::{Index, Oid, Table};
use crate::schema::keys;
use crate::schema::layout::Decoder;
use crate::schema::row_version::RowVersion;

/// Counts a connection's writes.
pub(crate) type Tick = u64;

/// The logs of one connection. The map is copied when a table joins or leaves it, so a snapshot holds it for free.
pub(crate) type Writes = Arc<BTreeMap<Oid, Arc<Mutex<TableWrites>>>>;

/// One insert, update or delete.
#[derive(Clone)]
pub(crate) struct Write {
    pub row: RowId,
    pub tick: Tick,
    pub deleted: bool,
    /// Whether the transaction has given the row any value.
    pub has_changes: bool,
    version: Version,
}

#[derive(Clone)]
enum Version {
    Resident(RowVersion),
    Filed(Arc<Mutex<VersionFile>>, u64, NonZeroU16),
}

impl Write {
    /// For a delete, the row as it last was.
    pub fn version(&self) -> Result<RowVersion> {
        match &self.version {
            Version::Resident(version) => Ok(version.clone()),
            Version::Filed(file, offset, length) => file.lock().read(*offset, *length),
        }
    }

    /// Whether the transaction has inserted the row.
    pub fn is_of_new_row(&self) -> bool {
        matches!(&self.version, Version::Resident(version) if version.base.is_none())
    }
}

/// A [`Write`] as the log has it.
struct Logged {
    /// As bytes, since a `u128` would pad the whole to 48.
    row: [u8; 16],
    tick: Tick,
    /// The version's offset in the file if it has a length there, and else its place among the resident ones.
    at: u64,
    filed_length: Option<NonZeroU16>,
    /// How many places back the row's previous write is.
    previous: Option<NonZeroU32>,
    deleted: bool,
    has_changes: bool,
}

const _: () = assert!(size_of::<Logged>() == 40);

impl Logged {
    fn row(&self) -> RowId {
        RowId(u128::from_ne_bytes(self.row))
    }
}

/// How large a log gets before it uses a file.
const RESIDENT_BYTES: usize = 64 << 20;

/// The log of one table.
pub(crate) struct TableWrites {
    /// As it was at the first write.
    pub table: Arc<Table>,
    log: Vec<Logged>,
    resident: Vec<RowVersion>,
    file: Option<Arc<Mutex<VersionFile>>>,
    /// The place in the log of each row's last write.
    latest: BTreeMap<RowId, u32>,
    /// Each TRUNCATE hides the stored rows and the writes before it.
    truncations: Vec<Tick>,
    indexes: Vec<IndexEntries>,
    memory_size: usize,
    compacted_len: usize,
}

/// How one statement sees the log.
pub(crate) struct View<'a> {
    pub tick: Tick,
    /// Its stored rows, if a merge may have changed the written ones.
    pub merged: Option<&'a siding_store::Snapshot>,
    /// The row of a write, unless it is gone.
    pub row: &'a dyn Fn(&Write) -> Result<Option<RowVersion>>,
}

/// Views whose rows have all been visited, each as its tick and its last merge into the table.
#[derive(Default)]
struct KnownViews(BTreeSet<(Tick, u64)>);

impl KnownViews {
    fn roll_back(&mut self, tick: Tick) {
        self.0.split_off(&(tick, u64::MAX));
    }
}

struct IndexEntries {
    signature: u128,
    /// How much of the log has entries.
    covered: usize,
    entries: EntrySet,
    /// The views in which all rows that merges have changed have entries.
    views: KnownViews,
    maker: EntryMaker,
}

/// Makes the entries of rows in one index.
struct EntryMaker {
    decoder: Decoder,
    row: Vec<Value>,
    key: Vec<u8>,
}

impl EntryMaker {
    fn for_each(
        &mut self,
        index: &Index,
        (id, version): (RowId, &RowVersion),
        mut visit: impl FnMut(&[u8]),
    ) -> Result<()> {
        self.decoder.decode(id, version, &mut self.row)?;
        index.for_each_key(&self.row, &mut self.key, |key| {
            keys::push_row_id(key, id);
            visit(key);
        });
        Ok(())
    }
}

/// An ordered set of index entries. A load in the order of a unique key, which looks each key up and then adds it, never touches the tree.
#[derive(Default)]
struct EntrySet {
    tree: BTreeSet<Box<[u8]>>,
    /// These ascend, and are greater than all in the tree.
    greatest: Vec<Box<[u8]>>,
}

impl EntrySet {
    fn last(&self) -> Option<&[u8]> {
        let last = self.greatest.last().or_else(|| self.tree.last());
        last.map(|entry| &**entry)
    }

    fn insert(&mut self, entry: Box<[u8]>) {
        if self.last() < Some(&entry) {
            self.greatest.push(entry);
        } else {
            self.whole_tree().insert(entry);
        }
    }

    /// All entries, unless all lie before `start`.
    fn reaching(&mut self, start: Bound<&[u8]>) -> Option<&BTreeSet<Box<[u8]>>> {
        if let Bound::Included(start) | Bound::Excluded(start) = start
            && self.last() < Some(start)
        {
            return None;
        }
        Some(self.whole_tree())
    }

    fn whole_tree(&mut self) -> &mut BTreeSet<Box<[u8]>> {
        self.tree.extend(std::mem::take(&mut self.greatest));
        &mut self.tree
    }
}

/// About what a write takes beyond its bytes: its places in `log` and `latest`, an index entry, and a lock.
const WRITE_OVERHEAD: usize = 320;

impl TableWrites {
    pub fn new(table: &Arc<Table>) -> Self {
        let (log, latest, truncations, indexes) = Default::default();
        Self {
            table: Arc::clone(table),
            log,
            resident: Vec::new(),
            file: None,
            latest,
            truncations,
            indexes,
            memory_size: 0,
            compacted_len: 0,
        }
    }

    pub fn memory_size(&self) -> usize {
        self.memory_size
    }

    pub fn push(&mut self, row: RowId, tick: Tick, version: RowVersion, deleted: bool) {
        let place = u32::try_from(self.log.len()).expect("memory runs out first");
        let mut filed = None;
        if self.memory_size > RESIDENT_BYTES {
            filed = self.file.get_or_insert_default().lock().push(&version);
        }
        let previous = self.latest.insert(row, place);
        self.log.push(Logged {
            row: row.0.to_ne_bytes(),
            tick,
            at: filed.map_or(self.resident.len() as u64, |(offset, _)| offset),
            filed_length: filed.map(|(_, length)| length),
            previous: previous.and_then(|previous| NonZeroU32::new(place - previous)),
            deleted,
            has_changes: version.changes.is_some(),
        });
        self.memory_size += WRITE_OVERHEAD;
        match filed {
            Some((_, length)) => self.memory_size += usize::from(length.get()),
            None => {
                self.memory_size += version.memory_size();
                self.resident.push(version);
            }
        }
    }

    fn write(&self, logged: &Logged) -> Write {
        let version = match logged.filed_length.zip(self.file.as_ref()) {
            Some((length, file)) => Version::Filed(Arc::clone(file), logged.at, length),
            None => Version::Resident(self.resident[logged.at as usize].clone()),
        };
        Write {
            row: logged.row(),
            tick: logged.tick,
            deleted: logged.deleted,
            has_changes: logged.has_changes,
            version,
        }
    }

    pub fn truncate(&mut self, tick: Tick) {
        self.truncations.push(tick);
    }

    /// Forgets all that was written at or after `tick`.
    pub fn roll_back(&mut self, tick: Tick) {
        self.truncations.retain(|truncation| *truncation < tick);
        while let Some(write) = self.log.pop_if(|write| write.tick >= tick) {
            self.memory_size -= WRITE_OVERHEAD;
            self.memory_size -= match write.filed_length {
                Some(length) => length.get().into(),
                None => self.resident.pop().expect("it is not filed").memory_size(),
            };
            match write.previous {
                Some(back) => self
                    .latest
                    .insert(write.row(), self.log.len() as u32 - back.get()),
                None => self.latest.remove(&write.row()),
            };
        }
        for index in &mut self.indexes {
            index.covered = index.covered.min(self.log.len());
            index.views.roll_back(tick);
        }
    }

    /// The last TRUNCATE before `tick`.
    pub fn truncation(&self, tick: Tick) -> Option<Tick> {
        self.truncations
            .iter()
            .copied()
            .rfind(|truncation| *truncation < tick)
    }

    /// The last write of a row that a statement at `tick` sees.
    pub fn get(&self, row: RowId, tick: Tick) -> Option<Write> {
        self.visible(*self.latest.get(&row)?, tick)
    }

    fn visible(&self, mut place: u32, tick: Tick) -> Option<Write> {
        let mut write = &self.log[place as usize];
        while write.tick >= tick {
            place -= write.previous?.get();
            write = &self.log[place as usize];
        }
        self.truncation(tick)
            .is_none_or(|truncation| truncation < write.tick)
            .then(|| self.write(write))
    }

    /// [`Self::get`] for each row after `after`, in the order of their ids.
    pub fn rows(&self, after: Option<RowId>, tick: Tick) -> impl Iterator<Item = Write> {
        let rest = self.latest.range((
            after.map_or(Bound::Unbounded, Bound::Excluded),
            Bound::Unbounded,
        ));
        rest.filter_map(move |(_, place)| self.visible(*place, tick))
    }

    /// How many different rows the log has, deleted ones included.
    pub fn rows_written(&self) -> usize {
        self.latest.len()
    }

    /// The same rows without their history, if that is worth its while.
    pub fn compacted(&self) -> Option<Self> {
        if self.truncations.is_empty() && self.log.len() <= 2 * self.compacted_len {
            return None;
        }
        let mut compacted = Self::new(&self.table);
        for write in self.rows(None, Tick::MAX).filter(|write| !write.deleted) {
            compacted.push(write.row, 0, write.version().ok()?, false);
        }
        compacted.compacted_len = compacted.log.len();
        Some(compacted)
    }

    /// The first or last entry within `bounds` of the index at `place`, as `view` has it.
    pub fn entry(
        &mut self,
        (table, place): (&Arc<Table>, usize),
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
        backwards: bool,
        view: &View,
    ) -> Result<Option<(Box<[u8]>, RowVersion)>> {
        let slot = self.index_slot(table, place);
        // Taken out so that it can be changed while the log is read.
        let mut index = self.indexes.swap_remove(slot);
        let found = self.find_entry(&mut index, &table.indexes[place], bounds, backwards, view);
        self.indexes.push(index);
        found
    }

    /// Visits the stored rows that `view` may show otherwise than any of the `known` views, and adds it to those.
    /// They are the rows that were written or merged since the nearest one, so the cost follows what has happened.
    fn visit_news(
        &self,
        known: &mut KnownViews,
        view: &View,
        mut visit: impl FnMut(Write) -> Result<()>,
    ) -> Result<()> {
        let (Some(stored), table) = (view.merged, TableId(self.table.oid)) else {
            return Ok(());
        };
        let this = (view.tick, stored.last_merge_into(table));
        let news = known
            .0
            .range(..=this)
            .next_back()
            .and_then(|&(tick, merge)| {
                let mut rows = stored.rows_merged_between(table, merge)?;
                let place = |tick: Tick| self.log.partition_point(|it| it.tick < tick);
                rows.extend(
                    self.log[place(tick)..place(view.tick)]
                        .iter()
                        .map(Logged::row),
                );
                Some(rows)
            });
        let mut rows = news.unwrap_or_else(|| self.latest.keys().copied().collect());
        rows.sort_unstable();
        rows.dedup();
        for write in rows.into_iter().filter_map(|it| self.get(it, view.tick)) {
            if !write.is_of_new_row() {
                visit(write)?;
            }
        }
        known.0.insert(this);
        Ok(())
    }

    fn index_slot(&mut self, table: &Arc<Table>, place: usize) -> usize {
        let layout = &table.layout.indexes[place];
        let maker = || EntryMaker {
            decoder: Decoder::new(table, &layout.inputs),
            row: table.empty_row(),
            key: Vec::new(),
        };
        let Some(slot) = self
            .indexes
            .iter()
            .position(|index| index.signature == layout.signature)
        else {
            let (signature, entries) = (layout.signature, EntrySet::default());
            self.indexes.push(IndexEntries {
                signature,
                covered: 0,
                entries,
                views: KnownViews::default(),
                maker: maker(),
            });
            return self.indexes.len() - 1;
        };
        let index = &mut self.indexes[slot];
        if !index.maker.decoder.is_for(table) {
            index.maker = maker();
        }
        slot
    }

    /// Sees to it that every key which `view` shows is among the entries.
    fn cover(&self, own: &mut IndexEntries, index: &Index, view: &View) -> Result<()> {
        for logged in self.log[own.covered..].iter().filter(|it| !it.deleted) {
            let (row, version) = (logged.row(), self.write(logged).version()?);
            own.maker
                .for_each(index, (row, &version), |it| own.entries.insert(it.into()))?;
        }
        own.covered = self.log.len();
        self.visit_news(&mut own.views, view, |write| match (view.row)(&write)? {
            Some(version) => {
                let insert = |entry: &[u8]| own.entries.insert(entry.into());
                own.maker.for_each(index, (write.row, &version), insert)
            }
            None => Ok(()),
        })
    }

    fn find_entry(
        &self,
        own: &mut IndexEntries,
        index: &Index,
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
        backwards: bool,
        view: &View,
    ) -> Result<Option<(Box<[u8]>, RowVersion)>> {
        self.cover(own, index, view)?;
        let Some(entries) = own.entries.reaching(bounds.0) else {
            return Ok(None);
        };
        let mut range = entries.range::<[u8], _>(bounds);
        while let Some(entry) = if backwards {
            range.next_back()
        } else {
            range.next()
        } {
            let Some(write) = self.get(keys::split(entry)?.1, view.tick) else {
                continue;
            };
            let Some(version) = (view.row)(&write)? else {
                continue;
            };
            let (mut is_current, mut lacks_entry) = (false, false);
            own.maker.for_each(index, (write.row, &version), |it| {
                is_current |= *it == **entry;
                lacks_entry |= view.merged.is_some() && !is_current && !entries.contains(it);
            })?;
            if lacks_entry {
                // `cover` rules this out. A scan of the row's new key would miss it.
                return Err(concurrent("update of an indexed column on another node"));
            }
            if is_current {
                return Ok(Some((entry.clone(), version)));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_set_of_entries_has_the_ranges_of_a_plain_tree(
            steps in prop::collection::vec((any::<bool>(), 0..4u8, -6..3i8), 0..100),
        ) {
            let (mut set, mut plain) = (EntrySet::default(), BTreeSet::<Box<[u8]>>::new());
            for (number, (is_insert, len, offset)) in (10u8..).zip(steps) {
                let (start, end) = ([number.wrapping_add_signed(offset)], [number + 3 + len]);
                if is_insert {
                    set.insert(start.into());
                    plain.insert(start.into());
                } else {
                    let bounds = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
                    let found = set.reaching(bounds.0).into_iter().flat_map(|it| it.range::<[u8], _>(bounds));
                    prop_assert!(found.eq(plain.range::<[u8], _>(bounds)));
                }
            }
        }
    }
}
