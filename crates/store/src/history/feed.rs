//! Which rows have changed since some step.
//!
//! On a depot, every change to a user's row leaves an entry or a [gap](Coverage::Gap), and steps expire in their order. So
//! the steps after one that is still known tell all that has changed. The values are for the caller to read from its snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use siding_crdt::{RowId, TableId, WriterId};
use siding_disk::Result;

use crate::history::Coverage;
use crate::history::pages::Pages;
use crate::keys::Direction;
use crate::read::snapshot::Snapshot;

/// Bounds the memory. Beyond it, the table with the most changed rows is to be copied whole.
const ROWS_MAX: usize = 2 << 20;

/// The newest step of some snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedPosition {
    position: u64,
    run: WriterId,
}

impl FeedPosition {
    pub fn parse(text: &str) -> Option<Self> {
        let (position, run) = text.split_once('-')?;
        Some(Self {
            position: u64::from_str_radix(position, 16).ok()?,
            run: WriterId(u64::from_str_radix(run, 16).ok()?),
        })
    }
}

impl fmt::Display for FeedPosition {
    /// One depot's later positions sort after its earlier ones.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{:016x}", self.position, self.run.0)
    }
}

/// What has changed between two positions.
#[derive(Debug, PartialEq, Eq)]
pub enum ChangedRows {
    /// Any row of any table may have.
    Unknown,
    Known {
        /// Any row of these may have.
        whole_tables: BTreeSet<TableId>,
        /// For each other table, in order.
        rows: BTreeMap<TableId, Vec<RowId>>,
    },
}

impl Snapshot {
    /// `None` if there is no step.
    pub fn feed_position(&self) -> Result<Option<FeedPosition>> {
        Ok(self.last_step()?.map(|step| FeedPosition {
            position: step.position,
            run: step.run,
        }))
    }

    /// The names that tables have lost since `after`.
    pub fn former_names(&self, after: FeedPosition) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for step in self.steps(after.position + 1, Direction::Forward) {
            names.extend(step?.contents.former_names);
        }
        Ok(names)
    }

    /// `None` if `after` has expired, or is no position of this snapshot's past.
    pub fn changed_rows(&self, after: FeedPosition) -> Result<Option<ChangedRows>> {
        if self.step_at(after.position)?.map(|step| step.run) != Some(after.run) {
            return Ok(None);
        }
        let first = after.position + 1;
        let mut whole_tables = BTreeSet::new();
        for step in self.steps(first, Direction::Forward) {
            let step = step?;
            match step.coverage {
                Coverage::Whole => whole_tables.extend(step.contents.reshaped),
                Coverage::Gap => return Ok(Some(ChangedRows::Unknown)),
                Coverage::Expired => return Ok(None),
            }
        }

        let (mut rows, mut count) = (BTreeMap::<TableId, Vec<RowId>>::new(), 0);
        let mut pages = Pages::starting_at(self, (first, 0));
        while let Some(page) = pages.advance()? {
            for entry in page.entries() {
                let entry = entry?;
                if entry.operation.changes_row() && !whole_tables.contains(&entry.key.table) {
                    rows.entry(entry.key.table).or_default().push(entry.key.row);
                    count += 1;
                }
            }
            if count > 2 * ROWS_MAX {
                count = thin_out(&mut rows, &mut whole_tables);
            }
        }
        thin_out(&mut rows, &mut whole_tables);
        Ok(Some(ChangedRows::Known { whole_tables, rows }))
    }
}

/// Leaves each row once, and no more than [`ROWS_MAX`] of them. Tells how many.
fn thin_out(
    rows: &mut BTreeMap<TableId, Vec<RowId>>,
    whole_tables: &mut BTreeSet<TableId>,
) -> usize {
    for ids in rows.values_mut() {
        ids.sort_unstable();
        ids.dedup();
    }
    let mut count = rows.values().map(Vec::len).sum();
    while count > ROWS_MAX
        && let Some((&largest, ids)) = rows.iter().max_by_key(|(_, ids)| ids.len())
    {
        count -= ids.len();
        rows.remove(&largest);
        whole_tables.insert(largest);
    }
    count
}
