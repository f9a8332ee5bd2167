//! What crews have written, kept apart from any node, and the merge rule as plainly as it can be put.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Dataset, Place, Region, UNSCOPED, line};

/// What has become of a starting row.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Edit {
    /// The written cells, by their position in the table's columns.
    Updated(BTreeMap<usize, String>),
    Deleted,
}

/// Every committed change to a [`Dataset`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    pub(super) edits: BTreeMap<Place, Edit>,
    /// New rows as COPY prints them, by table and region. Crews do not change them again.
    pub(super) inserts: BTreeMap<(usize, Region), Vec<String>>,
    /// The last row that each crew inserted: its region, table and key.
    pub(super) last_inserts: Vec<(Region, usize, String)>,
    /// How many transactions were committed.
    pub transactions: u64,
    /// How many rows they wrote, counting a row again each time.
    pub writes: u64,
}

impl Record {
    /// Merges in work that was done later, or on other rows.
    pub fn add(&mut self, later: Self) {
        later
            .edits
            .into_iter()
            .for_each(|(place, edit)| self.edit(place, edit));
        later
            .inserts
            .into_iter()
            .for_each(|(part, lines)| self.inserts.entry(part).or_default().extend(lines));
        self.last_inserts.extend(later.last_inserts);
        self.transactions += later.transactions;
        self.writes += later.writes;
    }

    /// How many different rows have changed among those that a node with these regions holds.
    pub fn changed_rows(&self, regions: &[Region]) -> u64 {
        let edited = self
            .edits
            .keys()
            .filter(|place| holds(regions, place.region))
            .count();
        let inserted = self
            .inserts
            .iter()
            .filter(|((_, region), _)| holds(regions, *region));
        (edited + inserted.map(|(_, lines)| lines.len()).sum::<usize>()) as u64
    }

    /// For each crew, a query that counts 1 wherever its last insert has arrived.
    pub fn arrival_queries(&self) -> Vec<String> {
        self.last_inserts
            .iter()
            .map(|(_, table, key)| super::verify::row_query(*table, key))
            .collect()
    }

    /// A delete beats any update. Otherwise each column keeps its latest write.
    pub(super) fn edit(&mut self, place: Place, later: Edit) {
        match (
            self.edits
                .entry(place)
                .or_insert_with(|| Edit::Updated(BTreeMap::new())),
            later,
        ) {
            (Edit::Updated(cells), Edit::Updated(later)) => cells.extend(later),
            (edit, _) => *edit = Edit::Deleted,
        }
    }

    /// Brings a row's cells up to date, or returns `None` if it has been deleted.
    pub(super) fn apply(&self, place: Place, mut cells: Vec<String>) -> Option<Vec<String>> {
        match self.edits.get(&place) {
            Some(Edit::Deleted) => return None,
            Some(Edit::Updated(written)) => written
                .iter()
                .for_each(|(&column, cell)| cells[column].clone_from(cell)),
            None => {}
        }
        Some(cells)
    }

    /// A starting row as it should be now.
    pub(super) fn line(&self, dataset: &Dataset, place: Place) -> Option<String> {
        Some(line(
            &dataset.key(place),
            &self.apply(place, dataset.cells(place))?,
        ))
    }

    pub(super) fn inserted(&self, table: usize, region: Region) -> &[String] {
        self.inserts
            .get(&(table, region))
            .map_or(&[], Vec::as_slice)
    }
}

pub(super) fn holds(regions: &[Region], region: Region) -> bool {
    region == UNSCOPED || regions.contains(&region)
}

impl FromIterator<Record> for Record {
    fn from_iter<T: IntoIterator<Item = Record>>(records: T) -> Self {
        let mut all = Self::default();
        records.into_iter().for_each(|record| all.add(record));
        all
    }
}
