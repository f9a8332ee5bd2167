//! Row ids are nearly dense, so segments cut them into *windows* of 64 counters, and one word says which rows of one are meant.
//!
//! ```text
//! | table: 32 | series: 72 | the window's number: 26 | slot: 6 | birthmark: 24 |          a row's key, in bits
//! ```

use siding_crdt::{RowId, RowKey, TableId};

use crate::keys;
use crate::packs::WINDOW_ROWS;
use crate::segments::Key;

const ENDING_MASK: u128 = WINDOW_ROWS as u128 * RowId::STEP - 1;
const ENDING_BITS: u32 = ENDING_MASK.count_ones();
pub(super) const NUMBER_BITS: u32 = u32::BITS - WINDOW_ROWS.ilog2();
const SERIES_SHIFT: u32 = ENDING_BITS + NUMBER_BITS;
const SERIES_BITS: u32 = u128::BITS - SERIES_SHIFT;

/// Windows sort as their rows do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Window {
    /// With the table.
    pub(super) series: u128,
    pub(super) number: u32,
}

impl Window {
    /// It comes after every real one.
    pub(super) const END: Self = Self {
        series: u128::MAX,
        number: 0,
    };

    #[inline]
    pub(crate) fn of(RowKey { table, row }: RowKey) -> Self {
        Self {
            series: u128::from(table.0) << SERIES_BITS | row.series(),
            number: row.counter() / u32::from(WINDOW_ROWS),
        }
    }

    /// `None` if these are too large to be a window's.
    pub(super) fn new(series: u128, number: u32) -> Option<Self> {
        let fits = series >> (SERIES_BITS + u32::BITS) == 0 && number >> NUMBER_BITS == 0;
        fits.then_some(Self { series, number })
    }

    #[inline(always)]
    pub(super) fn row(self, ending: Ending) -> RowKey {
        let id = self.series << SERIES_SHIFT | u128::from(self.number) << ENDING_BITS;
        let table = TableId((self.series >> SERIES_BITS) as u32);
        RowKey::new(table, RowId(id | u128::from(ending.0)))
    }
}

/// The part of an id in which the rows of one window differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ending(u32);

impl Ending {
    pub(super) const FIRST: Self = Self(0);
    pub(super) const LAST: Self = Self(ENDING_MASK as u32);

    #[inline]
    pub(super) fn new(slot: u32, birthmark: u32) -> Self {
        Self(slot * RowId::STEP as u32 + birthmark)
    }

    #[inline]
    pub(super) fn of(row: RowKey) -> Self {
        Self((row.row.0 & ENDING_MASK) as u32)
    }

    #[inline(always)]
    pub(super) fn slot(self) -> u32 {
        self.0 / RowId::STEP as u32
    }

    #[inline]
    pub(super) fn birthmark(self) -> u32 {
        self.0 % RowId::STEP as u32
    }
}

/// Some rows of a window that is known. They have one birthmark, as nearly all of one series do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Members {
    /// A bit for each counter.
    pub(super) slots: u64,
    pub(super) birthmark: u32,
    pub(super) are_markers: bool,
}

impl Members {
    #[inline]
    pub(super) fn has(self, row: Ending) -> bool {
        self.slots >> row.slot() & 1 == 1 && self.birthmark == row.birthmark()
    }

    /// In order.
    #[inline]
    pub(super) fn endings(mut self) -> impl Iterator<Item = Ending> {
        std::iter::from_fn(move || {
            let slot = (self.slots != 0).then(|| self.slots.trailing_zeros())?;
            self.slots &= self.slots - 1;
            Some(Ending::new(slot, self.birthmark))
        })
    }

    pub(super) fn retain(&mut self, mut stays: impl FnMut(Ending) -> bool) {
        for ending in self.endings().filter(|it| !stays(*it)) {
            self.slots &= !(1 << ending.slot());
        }
    }
}

#[inline]
pub(crate) fn row_of(key: &Key) -> RowKey {
    RowKey::from_bytes(&key[1..]).expect("a key has a row")
}

#[inline]
pub(crate) fn key_of(row: RowKey) -> Key {
    keys::row(keys::DOCUMENT, row)
}
