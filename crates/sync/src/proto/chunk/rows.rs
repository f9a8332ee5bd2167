//! Row ids. Each is a *series*, which one run of a node shares among its inserts, and a counter.

use foldhash::HashMap;
use siding_store::RowId;

use super::coder::{Coder, Odds};
use super::keys::Keys;
use super::models::{Loose, Ranked, Spread};
use super::numbers::{NumberColumn, Numbers};

/// Any further ones share the first, so that memory is bounded.
const TARGETS_MAX: usize = 1 << 14;
/// A row is *recent* if no more than this many have been inserted after it.
const RECENT_ROWS: u32 = 128;

/// Why an item has a row's id.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    Changed,
    Named,
    Inserted,
}

/// The number of a series in the chunk, and a counter.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Row {
    pub series: u32,
    pub counter: u32,
}

/// The rows of one table, or those that one column's notes name.
pub(super) struct Target {
    last_inserted: Option<Row>,
    /// For rows that are changed, and for those that are named.
    is_recent: [Odds; 2],
    /// A row that is changed again loses its earlier item, so only named ones recur.
    named: Ranked<Row>,
    is_last_series: Odds,
    last_series: u32,
    pub keys: Keys,
}

pub(super) struct Rows {
    pub targets: Vec<Target>,
    target_numbers: HashMap<u64, usize>,
    series: Vec<u128>,
    /// Only a writer keeps these.
    series_numbers: HashMap<u128, u32>,
    known_series: Ranked<u32>,
    /// For each target and series.
    counters: HashMap<(usize, u32), NumberColumn>,
    is_recent: [Odds; 2],
    ages: Spread,
    has_same_series: Odds,
    advances: Spread,
    first_counters: Loose,
}

impl Rows {
    pub(super) fn new() -> Self {
        Self {
            targets: Vec::new(),
            target_numbers: HashMap::default(),
            series: Vec::new(),
            series_numbers: HashMap::default(),
            known_series: Ranked::default(),
            counters: HashMap::default(),
            is_recent: [Odds::UNKNOWN; 2],
            ages: Spread::around(1),
            has_same_series: Odds::LIKELY,
            advances: Spread::around(1),
            first_counters: Loose::default(),
        }
    }

    /// The number of the target with this name.
    #[inline]
    pub(super) fn target(&mut self, name: u64) -> usize {
        if let Some(number) = self.target_numbers.get(&name) {
            return *number;
        }
        if self.targets.len() == TARGETS_MAX {
            return 0;
        }
        self.target_numbers.insert(name, self.targets.len());
        self.targets.push(Target {
            last_inserted: None,
            is_recent: [Odds::UNKNOWN; 2],
            named: Ranked::default(),
            is_last_series: Odds::of(80, 1),
            last_series: u32::MAX,
            keys: Keys::default(),
        });
        self.targets.len() - 1
    }

    pub(super) fn id(&self, row: Row) -> RowId {
        RowId::from_parts(self.series[row.series as usize], row.counter)
    }

    pub(super) fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        numbers: &mut Numbers,
        (target, used): (usize, Use),
        id: RowId,
    ) -> Row {
        let (series, counter) = id.to_parts();
        let known = (!C::READS).then(|| self.series_numbers.get(&series).copied());
        let given = Row {
            series: known.flatten().unwrap_or(u32::MAX),
            counter,
        };
        let last = self.targets[target].last_inserted;
        if used == Use::Inserted {
            let row = match last
                .filter(|last| coder.flag(&mut self.has_same_series, last.series == given.series))
            {
                Some(last) => {
                    let next = last.counter.wrapping_add(1);
                    let advance = self
                        .advances
                        .code(coder, (counter.wrapping_sub(next) as i32).into());
                    Row {
                        counter: next.wrapping_add(advance as u32),
                        ..last
                    }
                }
                None => Row {
                    series: self.code_series(coder, given.series, series),
                    counter: self.first_counters.code(coder, counter.into()) as u32,
                },
            };
            self.targets[target].last_inserted = Some(row);
            return row;
        }

        let (rows, is_named, used) = (&mut self.targets[target], used == Use::Named, used as usize);
        if let Some(last) = last {
            let age = last.counter.wrapping_sub(counter) as i32;
            let is_recent = last.series == given.series && age.unsigned_abs() <= RECENT_ROWS;
            if coder.leaning_flag(
                &mut rows.is_recent[used],
                &mut self.is_recent[used],
                is_recent,
            ) {
                let age = self.ages.code(coder, age.into());
                return Row {
                    counter: last.counter.wrapping_sub(age as u32),
                    ..last
                };
            }
        }
        if is_named && let Some(row) = rows.named.find(coder, given) {
            return row;
        }
        let last_series = rows.last_series;
        let series = match last_series != u32::MAX
            && coder.flag(&mut rows.is_last_series, last_series == given.series)
        {
            true => last_series,
            false => self.code_series(coder, given.series, series),
        };
        let column = self.counters.entry((target, series)).or_default();
        let counter = numbers.code(coder, column, counter.into()) as u32;
        let (rows, row) = (&mut self.targets[target], Row { series, counter });
        rows.last_series = series;
        if is_named {
            rows.named.add::<C>(row)
        } else {
            row
        }
    }

    fn code_series<C: Coder>(&mut self, coder: &mut C, number: u32, series: u128) -> u32 {
        self.known_series.code(coder, number, |coder| {
            let upper = coder.bits(32, (series >> 64) as u64);
            let series = u128::from(upper) << 64 | u128::from(coder.bits(64, series as u64));
            if !C::READS {
                self.series_numbers.insert(series, self.series.len() as u32);
            }
            self.series.push(series);
            self.series.len() as u32 - 1
        })
    }
}
