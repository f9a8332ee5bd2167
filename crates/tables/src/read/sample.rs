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

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::Mutex;
use siding_store::{RowId, TableId};
use siding_values::{Result, Value};

use super::snapshot::Snapshot;
use crate::derive::sample::ONE_IN;
use crate::errors::from_store;
use crate::schema::catalog::{Oid, Table};
use crate::schema::keys;
use crate::schema::layout::Decoder;

const ROWS_MAX: usize = 512;
/// Fewer rows than this say too little.
const ROWS_MIN: usize = 16;
/// A column with a longer value than this is left out.
const VALUE_BYTES_MAX: usize = 256;
const TABLES_MAX: usize = 128;

/// Some rows of one version of a table.
pub struct Sample {
    table: Arc<Table>,
    rows: Vec<Arc<Row>>,
    columns: Vec<OnceLock<Option<ColumnSample>>>,
}

struct Row {
    id: RowId,
    digest: Box<[u8]>,
    /// `None` for one that is too long.
    values: Vec<Option<Value>>,
}

/// What a [`Sample`] has in one column.
pub struct ColumnSample {
    /// In order, with the NULLs last.
    pub values: Vec<Value>,
    pub nulls: usize,
    /// How many of the others differ, and how many of those are there only once.
    pub different: usize,
    pub single: usize,
}

impl Sample {
    pub fn column(&self, position: usize) -> Option<&ColumnSample> {
        let gather = || {
            let mut values = self
                .rows
                .iter()
                .map(|row| row.values[position].clone())
                .collect::<Option<Vec<_>>>()?;
            values.sort();
            let present = &values[..values.partition_point(|value| !value.is_null())];
            let runs = || present.chunk_by(|left, right| left == right);
            let (different, single) = (runs().count(), runs().filter(|run| run.len() == 1).count());
            Some(ColumnSample {
                nulls: values.len() - present.len(),
                different,
                single,
                values,
            })
        };
        (self.rows.len() >= ROWS_MIN)
            .then(|| self.columns[position].get_or_init(gather).as_ref())?
    }

    /// Reads only the rows that `earlier` lacks, and gives that itself if it is the same.
    fn read(
        snapshot: &Snapshot,
        table: &Arc<Table>,
        earlier: Option<Arc<Self>>,
    ) -> Result<Arc<Self>> {
        let known = earlier.as_ref().map_or(&[][..], |earlier| &earlier.rows);
        let (mut entries, mut decoder) = (
            snapshot.stored.entry_reader(table.oid.to_be_bytes()),
            Decoder::all(table),
        );
        decoder.make_lazy();
        let (mut rows, mut next_known) = (Vec::new(), 0);
        while rows.len() < ROWS_MAX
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
                let values = values?.into_iter().map(|value| {
                    Some(value).filter(|it| !it.is_lazy() && it.memory_size() <= VALUE_BYTES_MAX)
                });
                rows.push(Arc::new(Row {
                    id,
                    digest: digest.into(),
                    values: values.collect(),
                }));
            }
        }
        let is_same = rows
            .iter()
            .map(Arc::as_ptr)
            .eq(known.iter().map(Arc::as_ptr));
        let columns = table.columns.iter().map(|_| OnceLock::new()).collect();
        Ok(earlier.filter(|_| is_same).unwrap_or_else(|| {
            Arc::new(Self {
                table: Arc::clone(table),
                rows,
                columns,
            })
        }))
    }
}

/// The last sample of each table that was planned for, with the edition of the entries that it was read from.
#[derive(Default)]
pub(crate) struct Samples(Mutex<HashMap<Oid, Known>>);

type Known = (Option<u64>, Arc<Sample>);

impl Snapshot {
    /// Of the committed rows, if there are enough of them. It is the same on nodes with the same data.
    pub fn sample(&self, table: &Arc<Table>) -> Result<Option<Arc<Sample>>> {
        let is_large =
            self.stored.row_count(TableId(table.oid)) >= u64::from(ONE_IN) * ROWS_MIN as u64;
        let Some(database) = self.reader.database.as_ref().filter(|_| is_large) else {
            return Ok(None);
        };
        let (samples, edition) = (
            &database.samples().0,
            self.stored.edition(table.oid.to_be_bytes()),
        );
        let known = samples
            .lock()
            .get(&table.oid)
            .filter(|(_, sample)| Arc::ptr_eq(&sample.table, table))
            .cloned();
        let sample = match known {
            Some((known, sample)) if known.is_some() && known == edition => {
                return Ok(Some(sample));
            }
            known => Sample::read(self, table, known.map(|(_, sample)| sample))?,
        };
        let mut samples = samples.lock();
        if samples.len() >= TABLES_MAX && !samples.contains_key(&table.oid) {
            samples.clear();
        }
        samples.insert(table.oid, (edition, Arc::clone(&sample)));
        Ok(Some(sample))
    }
}
