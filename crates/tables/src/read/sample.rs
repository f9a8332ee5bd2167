//! A sample of each table's rows, from which the planner learns how values are spread.
//!
//! Nodes with the same data must make the same plans, so the sample is a function of the data and of nothing else: the
//! rows whose ids have the lowest hashes. One row in 64 has a low enough hash to be a candidate, and has an entry, which is
//! derived as those of indexes are. So the sample is never out of date, and nothing has to be run to refresh it.
//!
//! ```text
//! key:    | table's OID: 4 | hash: 4 | row id: 16 |
//! value:  | digest of the row's values: 8 |
//! ```

use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use foldhash::quality::RandomState;
use parking_lot::Mutex;
use siding_store::{RowId, TableId};
use siding_values::{Result, Value};

use super::snapshot::Snapshot;
use crate::derive::sample::ONE_IN;
use crate::errors::from_store;
use crate::schema::catalog::{Oid, Table};
use crate::schema::keys;
use crate::schema::layout::Decoder;

/// Fewer rows than this say too little.
const ROWS_MIN: usize = 16;
/// A column with a longer value than this is left out.
const VALUE_BYTES_MAX: usize = 256;
/// How many values all the samples that are kept may have together.
const KEPT_VALUES_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SampleSize {
    Quick,
    /// For a statement that will take long anyway. A table with no more rows than this takes is read whole.
    Thorough,
}

impl SampleSize {
    fn rows(self) -> usize {
        match self {
            Self::Quick => 512,
            Self::Thorough => 4096,
        }
    }
}

/// Some rows of one version of a table.
pub struct Sample {
    table: Arc<Table>,
    rows: Vec<Arc<Row>>,
    columns: Vec<OnceLock<Option<ColumnSample>>>,
    /// Whether they are all of its rows.
    pub is_whole: bool,
}

struct Row {
    id: RowId,
    digest: Box<[u8]>,
    /// `None` for one that is too long.
    values: Vec<Option<Value>>,
}

impl Row {
    fn new(id: RowId, digest: &[u8], values: Vec<Value>) -> Arc<Self> {
        let is_short = |it: &Value| !it.is_lazy() && it.memory_size() <= VALUE_BYTES_MAX;
        let values = values.into_iter().map(|it| Some(it).filter(is_short));
        Arc::new(Self {
            id,
            digest: digest.into(),
            values: values.collect(),
        })
    }
}

/// What a [`Sample`] has in one column.
pub struct ColumnSample {
    /// In order, with the NULLs last.
    pub values: Vec<Value>,
    /// Of those that are not NULL.
    pub variety: Variety,
    /// Whether the values mostly ascend with the rows' ids, or mostly descend.
    pub follows_rows: bool,
}

impl ColumnSample {
    /// The values that are not NULL.
    pub fn present(&self) -> &[Value] {
        &self.values[..self.variety.seen]
    }
}

/// How many values were seen, how many of them differ, and how many of those were there only once.
#[derive(Clone, Copy)]
pub struct Variety {
    pub seen: usize,
    pub different: usize,
    pub single: usize,
}

impl Variety {
    fn of<T: PartialEq>(sorted: &[T]) -> Self {
        let runs = || sorted.chunk_by(|left, right| left == right);
        Self {
            seen: sorted.len(),
            different: runs().count(),
            single: runs().filter(|run| run.len() == 1).count(),
        }
    }
}

impl Sample {
    fn new(table: &Arc<Table>, rows: Vec<Arc<Row>>, is_whole: bool) -> Arc<Self> {
        Arc::new(Self {
            table: Arc::clone(table),
            rows,
            columns: table.columns.iter().map(|_| OnceLock::new()).collect(),
            is_whole,
        })
    }

    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// `None`, here and below, if a value was too long to keep.
    pub fn column(&self, position: usize) -> Option<&ColumnSample> {
        let gather = || {
            let mut rows = Vec::from_iter(&self.rows);
            rows.sort_unstable_by_key(|row| row.id);
            let values = rows.iter().map(|row| row.values[position].clone());
            let mut values = values.collect::<Option<Vec<_>>>()?;
            let rises = values.windows(2).filter(|it| it[0] < it[1]).count();
            let falls = values.windows(2).filter(|it| it[0] > it[1]).count();
            values.sort();
            let present = &values[..values.partition_point(|value| !value.is_null())];
            Some(ColumnSample {
                variety: Variety::of(present),
                follows_rows: 4 * rises.min(falls) <= rises.max(falls),
                values,
            })
        };
        self.columns[position].get_or_init(gather).as_ref()
    }

    /// Of the combinations of these columns.
    pub fn variety(&self, positions: &[usize]) -> Option<Variety> {
        // The counts do not depend on the seed, since a few thousand hashes of 64 bits do not collide.
        let (hasher, mut hashes) = (RandomState::default(), Vec::new());
        for row in &self.rows {
            let mut state = hasher.build_hasher();
            for position in positions {
                row.values[*position].as_ref()?.hash(&mut state);
            }
            hashes.push(state.finish());
        }
        hashes.sort_unstable();
        Some(Variety::of(&hashes))
    }

    /// How many rows pass a test that reads these columns.
    pub fn count(&self, positions: &[usize], test: impl Fn(&[Value]) -> bool) -> Option<usize> {
        let (mut values, mut count) = (self.table.empty_row(), 0);
        for row in &self.rows {
            for position in positions {
                values[*position].set_to(row.values[*position].as_ref()?);
            }
            count += usize::from(test(&values));
        }
        Some(count)
    }

    fn read_whole(snapshot: &Snapshot, table: &Arc<Table>) -> Result<Arc<Self>> {
        let (mut reader, mut rows) = (snapshot.stored.row_reader(TableId(table.oid)), Vec::new());
        let mut decoder = Decoder::all(table);
        decoder.make_lazy();
        while let Some((id, stored)) = reader.next_row().map_err(from_store)? {
            let mut values = table.empty_row();
            decoder.decode_row(id, stored, &mut values)?;
            rows.push(Row::new(id, &[], values));
        }
        Ok(Self::new(table, rows, true))
    }

    /// Reads only the rows that `earlier` lacks, and gives that itself if it is the same.
    fn read(
        snapshot: &Snapshot,
        table: &Arc<Table>,
        size: SampleSize,
        earlier: Option<Arc<Self>>,
    ) -> Result<Arc<Self>> {
        let known = earlier.as_ref().map_or(&[][..], |earlier| &earlier.rows);
        let (mut entries, mut decoder) = (
            snapshot.stored.entry_reader(table.oid.to_be_bytes()),
            Decoder::all(table),
        );
        decoder.make_lazy();
        let (mut rows, mut next_known) = (Vec::new(), 0);
        while rows.len() < size.rows()
            && let Some((entry, digest)) = entries.advance().map_err(from_store)?
        {
            let id = keys::split(entry)?.1;
            let place = known[next_known..].iter().position(|row| row.id == id);
            next_known += place.map_or(0, |place| place + 1);
            if let Some(row) = place
                .map(|_| &known[next_known - 1])
                .filter(|row| *row.digest == *digest)
            {
                rows.push(Arc::clone(row));
            } else if let Some(values) = snapshot
                .stored
                .with_row(table.key(id), |record| decoder.row(id, &record))
                .map_err(from_store)?
            {
                rows.push(Row::new(id, digest, values?));
            }
        }
        let is_same = rows
            .iter()
            .map(Arc::as_ptr)
            .eq(known.iter().map(Arc::as_ptr));
        Ok(earlier
            .filter(|_| is_same)
            .unwrap_or_else(|| Self::new(table, rows, false)))
    }
}

/// The last samples of the tables that were planned for, each with the edition of what it was read from.
#[derive(Default)]
pub(crate) struct Samples(Mutex<HashMap<(Oid, SampleSize), Known>>);

type Known = (Option<u64>, Arc<Sample>);

impl Samples {
    fn keep(&self, size: SampleSize, known: Known) {
        let values = |(_, sample): &Known| (1 + sample.rows.len()) * (4 + sample.columns.len());
        let (mut samples, key) = (self.0.lock(), (known.1.table.oid, size));
        if !samples.contains_key(&key)
            && samples.values().chain([&known]).map(values).sum::<usize>() > KEPT_VALUES_MAX
        {
            samples.clear();
        }
        samples.insert(key, known);
    }
}

impl Snapshot {
    /// Of the committed rows, if there are enough of them. It is the same on nodes with the same data.
    pub fn sample(&self, table: &Arc<Table>, size: SampleSize) -> Result<Option<Arc<Sample>>> {
        let rows = self.stored.row_count(TableId(table.oid));
        // Rows that the transaction has added may be many more, and unlike these.
        let is_whole = size == SampleSize::Thorough
            && (1..=size.rows() as u64).contains(&rows)
            && self.rough_rows(table) == rows;
        let is_large = rows >= u64::from(ONE_IN) * ROWS_MIN as u64;
        let Some(database) = (self.reader.database.as_ref()).filter(|_| is_large || is_whole)
        else {
            return Ok(None);
        };
        let edition = match is_whole {
            true => Some(self.stored.sequence()),
            false => self.stored.edition(table.oid.to_be_bytes()),
        };
        let known = database.samples().0.lock().get(&(table.oid, size)).cloned();
        let known =
            known.filter(|(_, it)| Arc::ptr_eq(&it.table, table) && it.is_whole == is_whole);
        let sample = match known {
            Some((known, sample)) if known.is_some() && known == edition => sample,
            known => {
                let sample = match is_whole {
                    true => Sample::read_whole(self, table)?,
                    false => Sample::read(self, table, size, known.map(|(_, sample)| sample))?,
                };
                database
                    .samples()
                    .keep(size, (edition, Arc::clone(&sample)));
                sample
            }
        };
        let rows_min = if is_whole { 1 } else { ROWS_MIN };
        Ok(Some(sample).filter(|it| it.rows.len() >= rows_min))
    }
}
