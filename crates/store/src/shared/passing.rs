//! What the changes of different sizes tell each other, so that a smaller one can pass a larger one.

use std::collections::BTreeSet;

use siding_crdt::{RowKey, TableId};

use crate::size::Size;

/// For each change that is being prepared, the rows that were written since it last looked. Rows can be listed twice.
#[derive(Default)]
pub(crate) struct Written([Option<Vec<RowKey>>; 3]);

impl Written {
    /// Lists the `rows` of a change of this `size` for the larger ones that it passes.
    pub(crate) fn add(&mut self, size: Size, rows: &[RowKey]) {
        for list in self.0[size as usize + 1..].iter_mut().flatten() {
            list.extend_from_slice(rows);
        }
    }

    /// Whether no change of another size than this is being prepared.
    pub(crate) fn is_alone(&self, size: Size) -> bool {
        let mut sizes = self.0.iter().enumerate();
        sizes.all(|(other, list)| list.is_none() || other == size as usize)
    }

    pub(crate) fn of(&mut self, size: Size) -> &mut Option<Vec<RowKey>> {
        &mut self.0[size as usize]
    }
}

/// The tables that a schema commit must not make stale while the current large change lasts.
pub(crate) enum BusyTables {
    /// Those that a merge is known to write. There are none between large changes.
    Only(BTreeSet<TableId>),
    /// The large change is not a merge, and no schema commit at all may pass it.
    All,
}

impl BusyTables {
    pub(crate) const NONE: Self = Self::Only(BTreeSet::new());

    pub(crate) fn are_apart_from(&self, stale: &[TableId]) -> bool {
        match self {
            Self::Only(busy) => !stale.iter().any(|table| busy.contains(table)),
            Self::All => false,
        }
    }
}
