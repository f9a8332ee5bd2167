//! Sums, and columns that merge together.
//!
//! Like any value here, a tally or a set is only its transaction's number. The ledger knows which additions each stands
//! for, from what its writer was shown. So it can tell of each addition whether it counts once, twice or not at all.

use std::collections::BTreeMap;

use siding_store::{Assignment, Cell, ColumnId, Document, RowKey, Snapshot, WriteSet, WriterId};

use super::{Ledger, Write, visible_rows};

const BASE: ColumnId = ColumnId(19);
const TALLIES: ColumnId = ColumnId(20);
const GROUP: [ColumnId; 2] = [ColumnId(21), ColumnId(22)];

#[derive(Default)]
pub struct Policies {
    /// The additions that each transaction's tally of a row has, or that its set has seen.
    additions: BTreeMap<(RowKey, u64), Vec<u64>>,
    /// Each run's latest transaction with such a write of the row.
    latest: BTreeMap<(RowKey, WriterId), u64>,
}

impl Policies {
    fn additions_in(&self, key: RowKey, cell: &Cell) -> &[u64] {
        let number = u64::from_be_bytes(cell.value[..].try_into().unwrap());
        &self.additions[&(key, number)]
    }

    /// In order, each as often as it counts.
    fn counted(&self, key: RowKey, row: &Document) -> Vec<u64> {
        let tallies = row.tallies(TALLIES).into_iter();
        let mut counted =
            Vec::from_iter(tallies.flat_map(|it| self.additions_in(key, it)).copied());
        counted.sort_unstable();
        counted
    }
}

impl Ledger {
    /// Has the transaction `number`, of a node's `run`, add to a row's sum, set it, or write its group. Gives the columns.
    pub(super) fn write_by_policy(
        &mut self,
        draft: &mut WriteSet,
        (key, seen): (RowKey, &Document),
        (number, run): (u64, WriterId),
    ) -> Option<&'static [ColumnId]> {
        let earlier = self.policies.as_ref()?.latest.get(&(key, run));
        // The row's lock would keep it waiting for a strict commit that is undecided.
        if earlier.is_some_and(|it| !self.committed_numbers().contains(it)) {
            return None;
        }
        let policies = self.policies.as_mut()?;
        let (columns, assignment, additions): (&[ColumnId], _, _) = match number % 7 {
            0 => return None,
            1 => (&[BASE], Assignment::Change, policies.counted(key, seen)),
            2 | 3 => (&GROUP, Assignment::Together, Vec::new()),
            _ => {
                let own = draft.own_tally(seen, TALLIES);
                let earlier = own.map_or(&[][..], |own| policies.additions_in(key, own));
                (&[TALLIES], Assignment::Tally, [earlier, &[number]].concat())
            }
        };
        policies.additions.insert((key, number), additions);
        policies.latest.insert((key, run), number);
        if assignment != Assignment::Together {
            draft.depend_on(seen, |column| column == TALLIES);
        }
        let values = columns
            .iter()
            .map(|it| (*it, number.to_be_bytes(), assignment));
        let location = seen.location().unwrap();
        draft
            .assign(key, seen, location, values, &|_, _| false)
            .unwrap();
        Some(columns)
    }

    /// If `write`, of the transaction `number`, is an addition and its row is visible: whether it counts.
    pub(super) fn is_counted(&self, number: u64, write: &Write, row: &Document) -> Option<bool> {
        let policies = self.policies.as_ref()?;
        (write.column == TALLIES && row.is_visible())
            .then(|| policies.counted(write.key, row).contains(&number))
    }

    /// At no time does an addition count twice, a set show without an addition that it has seen, or a group mix.
    pub fn find_broken_policy(&self, snapshot: &Snapshot) -> Option<String> {
        let policies = self.policies.as_ref()?;
        let mut rows = visible_rows(snapshot);
        rows.retain(|key, _| !self.damaged.contains(key));
        rows.iter().find_map(|(key, row)| {
            let counted = policies.counted(*key, row);
            let seen = row
                .cell(BASE)
                .map_or(&[][..], |set| policies.additions_in(*key, set));
            let fault = if counted.windows(2).any(|pair| pair[0] == pair[1]) {
                "an addition counts twice"
            } else if !seen.iter().all(|it| counted.contains(it)) {
                "a set takes off an addition that is not there"
            } else if row.value(GROUP[0]) != row.value(GROUP[1]) {
                "a group is mixed"
            } else {
                return None;
            };
            Some(format!("{fault} in {key:?}: {row:?}"))
        })
    }

    /// A node that has every write of its rows counts exactly the additions that were committed. Returns how many.
    pub fn assert_each_addition_counts(&self, snapshot: &Snapshot) -> usize {
        let Some(policies) = &self.policies else {
            return 0;
        };
        let mut committed = BTreeMap::<RowKey, Vec<u64>>::new();
        for (number, write) in self.writes_in_order() {
            if write.column == TALLIES {
                committed.entry(write.key).or_default().push(number);
            }
        }
        let mut count = 0;
        for (key, row) in visible_rows(snapshot) {
            let mut expected = committed.remove(&key).unwrap_or_default();
            expected.sort_unstable();
            assert_eq!(policies.counted(key, &row), expected, "{key:?}: {row:?}");
            count += expected.len();
        }
        count
    }
}
