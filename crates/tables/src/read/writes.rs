//! What a transaction has written and not yet committed, for one table.
//!
//! It is a log of row versions, each with a *tick* of its connection's counter. A statement sees the versions before its
//! own tick, which hides its own writes from it, and a savepoint is just a tick to cut the log back to.
//!
//! Index entries are made only when a statement reads the index, so a bulk load pays for unique indexes alone. They are
//! never removed: a reader checks each against the version that it can see.
//!
//! The versions of a large UPDATE or DELETE go to a temporary file. They count against the limit on uncommitted writes all the same.
//!
//! A temporary table is such a log that is never committed.

use std::collections::{BTreeMap, BTreeSet, btree_set};
use std::num::{NonZeroU16, NonZeroU32};
use std::ops::Bound;
use std::sync::Arc;

use parking_lot::Mutex;
use siding_store::{ColumnId, RowId};
use siding_values::{Result, Value};

use super::version_file::VersionFile;
use crate::schema::catalog::{Index, Oid, Table};
use crate::schema::keys;
use crate::schema::layout::Decoder;
use crate::schema::row_version::{CellList, RowVersion};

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
    /// Its snapshot's last merge, if any may have changed the written rows.
    pub last_merge: Option<u64>,
    /// The row of a write, unless it is gone.
    pub row: &'a dyn Fn(&Write) -> Result<Option<RowVersion>>,
}

struct IndexEntries {
    signature: u128,
    /// How much of the log has entries.
    covered: usize,
    entries: EntrySet,
    /// The cells that a key is made from.
    inputs: Vec<ColumnId>,
    /// The stored rows in which the transaction has written some of those. If a merge changes the others, the key is
    /// neither the logged nor the stored one.
    partly_written: BTreeSet<RowId>,
    /// The [`View::last_merge`] and the tick for which they last got entries.
    renewed_for: Option<(u64, Tick)>,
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

/// The cells that the columns at `positions` are read or generated from.
fn cells_of(table: &Table, positions: &[usize]) -> Vec<ColumnId> {
    let mut cells = Vec::new();
    for column in positions.iter().map(|it| &table.columns[*it]) {
        match &column.generated {
            Some(generated) => {
                let inputs = generated.bound.columns().into_iter();
                cells.extend(inputs.flat_map(|it| table.columns[it].value_cells()));
            }
            None => cells.extend(column.value_cells()),
        }
    }
    cells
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

    /// `None` if all entries lie before `bounds`.
    fn range(
        &mut self,
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
    ) -> Option<btree_set::Range<'_, Box<[u8]>>> {
        if let Bound::Included(start) | Bound::Excluded(start) = bounds.0
            && self.last() < Some(start)
        {
            return None;
        }
        Some(self.whole_tree().range::<[u8], _>(bounds))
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
            if index.covered > self.log.len() {
                (index.covered, index.renewed_for) = (self.log.len(), None);
            }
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

    /// Whether a version of a row has this entry, which lacks the OID, in the index at `place`.
    pub fn has_entry(
        &mut self,
        (table, place): (&Arc<Table>, usize),
        version: &RowVersion,
        entry: &[u8],
    ) -> Result<bool> {
        let (slot, mut has_it) = (self.index_slot(table, place), false);
        let row = (keys::split(entry)?.1, version);
        let maker = &mut self.indexes[slot].maker;
        maker.for_each(&table.indexes[place], row, |own| {
            has_it |= own[keys::OID_LEN..] == *entry
        })?;
        Ok(has_it)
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
                inputs: cells_of(table, &layout.inputs),
                partly_written: BTreeSet::new(),
                renewed_for: None,
                maker: maker(),
            });
            return self.indexes.len() - 1;
        };
        let index = &mut self.indexes[slot];
        if !index.maker.decoder.is_for(table) {
            (index.maker, index.inputs) = (maker(), cells_of(table, &layout.inputs));
        }
        slot
    }

    /// Sees to it that every key which `view` shows is among the entries or in the store.
    fn cover(&self, own: &mut IndexEntries, index: &Index, view: &View) -> Result<()> {
        for logged in self.log[own.covered..].iter().filter(|it| !it.deleted) {
            let (row, version) = (logged.row(), self.write(logged).version()?);
            own.maker
                .for_each(index, (row, &version), |it| own.entries.insert(it.into()))?;
            // The policy `together` writes columns that are not among the changes.
            let is_written = |cell: &ColumnId| {
                version.change(*cell).is_some() || CellList::REPEATED.has(&version, *cell)
            };
            if version.base.is_some()
                && own.inputs.len() > 1
                && (own.inputs.iter().any(is_written) || !self.table.together().is_empty())
            {
                own.partly_written.insert(row);
            }
        }
        own.covered = self.log.len();

        let Some(last_merge) = view.last_merge.filter(|_| !own.partly_written.is_empty()) else {
            return Ok(());
        };
        let rows = match own.renewed_for {
            Some((merge, tick)) if merge == last_merge => {
                // A cursor's tick may be the earlier one.
                let place = |tick: Tick| self.log.partition_point(|it| it.tick < tick);
                let between = &self.log[place(tick.min(view.tick))..place(tick.max(view.tick))];
                Vec::from_iter(
                    between
                        .iter()
                        .map(Logged::row)
                        .filter(|it| own.partly_written.contains(it)),
                )
            }
            _ => Vec::from_iter(own.partly_written.iter().copied()),
        };
        for row in rows {
            if let Some(write) = self.get(row, view.tick)
                && let Some(version) = (view.row)(&write)?
            {
                own.maker
                    .for_each(index, (row, &version), |it| own.entries.insert(it.into()))?;
            }
        }
        own.renewed_for = Some((last_merge, view.tick));
        Ok(())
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
        let mut range = own.entries.range(bounds).into_iter().flatten();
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
            let mut is_current = false;
            own.maker.for_each(index, (write.row, &version), |it| {
                is_current |= *it == **entry
            })?;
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
                    let found = set.range(bounds).into_iter().flatten();
                    prop_assert!(found.eq(plain.range::<[u8], _>(bounds)));
                }
            }
        }
    }
}
