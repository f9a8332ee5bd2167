//! What a transaction has written and not yet committed, for one table.
//!
//! It is a log of row versions, each with a *tick* of its connection's counter. A statement sees the versions before its
//! own tick, which hides its own writes from it, and a savepoint is just a tick to cut the log back to.
//!
//! Index entries are made only when a statement reads the index, so a bulk load pays for unique indexes alone. They are
//! never removed: a reader checks each against the version that it can see.
//!
//! A temporary table is such a log that is never committed.

use std::collections::{BTreeMap, BTreeSet, btree_set};
use std::ops::Bound;
use std::sync::Arc;

use parking_lot::Mutex;
use siding_store::RowId;
use siding_values::{Result, Value};

use crate::schema::catalog::{Index, Oid, Table};
use crate::schema::keys::{self, Membership};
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
    /// For a delete, the row as it last was.
    pub version: RowVersion,
    pub deleted: bool,
    /// The row's previous write, as a place in the log.
    previous: Option<u32>,
}

/// The log of one table.
pub(crate) struct TableWrites {
    /// As it was at the first write.
    pub table: Arc<Table>,
    log: Vec<Write>,
    /// The place in the log of each row's last write.
    latest: BTreeMap<RowId, u32>,
    /// Each TRUNCATE hides the stored rows and the writes before it.
    truncations: Vec<Tick>,
    indexes: Vec<IndexEntries>,
    memory_size: usize,
    compacted_len: usize,
}

struct IndexEntries {
    signature: u128,
    /// How much of the log has entries.
    covered: usize,
    entries: EntrySet,
    decoder: Decoder,
    row: Vec<Value>,
    key: Vec<u8>,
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
        self.memory_size += WRITE_OVERHEAD + version.memory_size();
        self.log.push(Write {
            row,
            tick,
            version,
            deleted,
            previous: self.latest.insert(row, place),
        });
    }

    pub fn truncate(&mut self, tick: Tick) {
        self.truncations.push(tick);
    }

    /// Forgets all that was written at or after `tick`.
    pub fn roll_back(&mut self, tick: Tick) {
        self.truncations.retain(|truncation| *truncation < tick);
        while let Some(write) = self.log.pop_if(|write| write.tick >= tick) {
            self.memory_size -= WRITE_OVERHEAD + write.version.memory_size();
            match write.previous {
                Some(previous) => self.latest.insert(write.row, previous),
                None => self.latest.remove(&write.row),
            };
        }
        self.indexes
            .iter_mut()
            .for_each(|index| index.covered = index.covered.min(self.log.len()));
    }

    /// The last TRUNCATE before `tick`.
    pub fn truncation(&self, tick: Tick) -> Option<Tick> {
        self.truncations
            .iter()
            .copied()
            .rfind(|truncation| *truncation < tick)
    }

    /// The last write of a row that a statement at `tick` sees.
    pub fn get(&self, row: RowId, tick: Tick) -> Option<&Write> {
        self.visible(*self.latest.get(&row)?, tick)
    }

    fn visible(&self, place: u32, tick: Tick) -> Option<&Write> {
        let mut write = &self.log[place as usize];
        while write.tick >= tick {
            write = &self.log[write.previous? as usize];
        }
        self.truncation(tick)
            .is_none_or(|truncation| truncation < write.tick)
            .then_some(write)
    }

    /// [`Self::get`] for each row after `after`, in the order of their ids.
    pub fn rows(&self, after: Option<RowId>, tick: Tick) -> impl Iterator<Item = &Write> {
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
            compacted.push(write.row, 0, write.version.clone(), false);
        }
        compacted.compacted_len = compacted.log.len();
        Some(compacted)
    }

    /// The first or last entry within `bounds` of the index at `place`, as a statement at `tick` sees it.
    pub fn entry(
        &mut self,
        (table, place): (&Arc<Table>, usize),
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
        backwards: bool,
        tick: Tick,
    ) -> Result<Option<(Box<[u8]>, RowVersion)>> {
        let slot = self.index_slot(table, place);
        // Taken out so that it can be changed while the log is read.
        let mut index = self.indexes.swap_remove(slot);
        let found = self.find_entry(&mut index, &table.indexes[place], bounds, backwards, tick);
        self.indexes.push(index);
        found
    }

    fn index_slot(&mut self, table: &Arc<Table>, place: usize) -> usize {
        let layout = &table.layout.indexes[place];
        let decoder = || Decoder::new(table, &layout.inputs);
        let row = || vec![Value::Null; table.columns.len()];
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
                decoder: decoder(),
                row: row(),
                key: Vec::new(),
            });
            return self.indexes.len() - 1;
        };
        let index = &mut self.indexes[slot];
        if !index.decoder.is_for(table) {
            (index.decoder, index.row) = (decoder(), row());
        }
        slot
    }

    fn find_entry(
        &self,
        IndexEntries {
            covered,
            entries,
            decoder,
            row,
            key,
            ..
        }: &mut IndexEntries,
        index: &Index,
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
        backwards: bool,
        tick: Tick,
    ) -> Result<Option<(Box<[u8]>, RowVersion)>> {
        let mut entry_of = |write: &Write, key: &mut Vec<u8>| -> Result<bool> {
            if write.deleted {
                return Ok(false);
            }
            decoder.decode(write.row, &write.version, row)?;
            let is_member = index.key(row, key) != Membership::Absent;
            keys::push_row_id(key, write.row);
            Ok(is_member)
        };
        for write in &self.log[*covered..] {
            if entry_of(write, key)? {
                entries.insert(key[..].into());
            }
        }
        *covered = self.log.len();

        let mut range = entries.range(bounds).into_iter().flatten();
        while let Some(entry) = if backwards {
            range.next_back()
        } else {
            range.next()
        } {
            if let Some(write) = self.get(keys::split(entry)?.1, tick)
                && entry_of(write, key)?
                && **entry == **key
            {
                return Ok(Some((entry.clone(), write.version.clone())));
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
