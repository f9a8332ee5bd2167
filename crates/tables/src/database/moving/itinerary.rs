//! The lasting record of where a move has taken each closed row.
//!
//! The signs in the old rows are collected, and a row that is gone then looks the same whether it moved or a client deleted it.
//! So the move also lists the rows' ids in the scope that they leave, for `rescue.rs` and `destinations.rs`. That takes a byte or two for each row, and no value.
//!
//! ```text
//! | for each table, scope and series of ids: the differences between the rows' counters |     in postcard's encoding
//! ```

use std::collections::BTreeMap;

use siding_store::{
    Cell, ColumnId, Location, RowId, RowKey, ScopeId, Snapshot, Store, TableId, Version, WriteSet,
};
use siding_values::Result;

use crate::errors::from_store;

pub(super) const TABLE: TableId = TableId(40);
/// A later format takes another column.
const LIST: ColumnId = ColumnId::FIRST_USER;
const ROWS_IN_A_RECORD: usize = 1 << 14;

type Counters = BTreeMap<(TableId, ScopeId, u128), Vec<u32>>;

/// The rows that one commit moves, until they are written to its draft.
pub(crate) struct Itinerary<'a> {
    store: &'a Store,
    scope: ScopeId,
    counters: Counters,
    rows: usize,
}

impl<'a> Itinerary<'a> {
    pub(crate) fn new(store: &'a Store) -> Self {
        Self::in_scope(store, ScopeId::GLOBAL)
    }

    /// For rows that leave `scope`. Only its holders then have the record.
    pub(crate) fn in_scope(store: &'a Store, scope: ScopeId) -> Self {
        Self {
            store,
            scope,
            counters: Counters::new(),
            rows: 0,
        }
    }

    /// Records that the row `key` has got a successor in `scope`.
    pub(crate) fn add(&mut self, key: RowKey, scope: ScopeId, draft: &mut WriteSet) -> Result<()> {
        let (series, counter) = key.row.to_parts();
        let counters = self.counters.entry((key.table, scope, series));
        counters.or_default().push(counter);
        self.rows += 1;
        if self.rows == ROWS_IN_A_RECORD {
            self.write(draft)?;
        }
        Ok(())
    }

    /// To be called after the last row.
    pub(crate) fn write(&mut self, draft: &mut WriteSet) -> Result<()> {
        if std::mem::take(&mut self.rows) == 0 {
            return Ok(());
        }
        let mut list = std::mem::take(&mut self.counters);
        for counters in list.values_mut() {
            counters.sort_unstable();
            let mut previous = 0;
            for counter in counters {
                (*counter, previous) = (*counter - previous, *counter);
            }
        }
        let key = RowKey::new(TABLE, self.store.new_row_id(TABLE, self.scope));
        let value = postcard::to_stdvec(&list).expect("numbers serialise");
        let inserted = draft.insert(key, Location::of(self.scope), [(LIST, value)]);
        inserted.map_err(from_store)
    }
}

/// The cell of each record. Any node can write one, so the caller must see who has.
pub(super) fn records(stored: &Snapshot) -> impl Iterator<Item = Result<Cell>> {
    let rows = stored.rows(TABLE).documents();
    let cells = rows.map(|row| Ok(row.map_err(from_store)?.1.cell(LIST).cloned()));
    cells.filter_map(Result::transpose)
}

/// The rows that `record` lists, each with the scope that it went to.
pub(super) fn moves_in(record: &Cell) -> Vec<(RowKey, ScopeId)> {
    let list: Counters = postcard::from_bytes(&record.value).unwrap_or_default();
    let mut moves = Vec::new();
    for ((table, scope, series), differences) in list {
        let mut counter = 0_u32;
        for difference in differences {
            counter = counter.wrapping_add(difference);
            let row = RowId::from_parts(series, counter);
            moves.push((RowKey::new(table, row), scope));
        }
    }
    moves
}

/// A transaction that gave a row a new id, with the id that the row left and the scope that it went to.
pub(super) type Move = (Version, RowKey, ScopeId);

/// The recorded moves of each of `rows`, under any of its ids.
pub(super) fn moves_of(stored: &Snapshot, rows: &[RowKey]) -> Result<BTreeMap<RowKey, Vec<Move>>> {
    let lasting_part = |key: RowKey| (key.table, key.row.nonce_and_counter());
    let wanted = BTreeMap::from_iter(rows.iter().map(|key| (lasting_part(*key), *key)));
    let mut moves = BTreeMap::<_, Vec<_>>::new();
    if wanted.is_empty() {
        return Ok(moves);
    }
    for record in records(stored) {
        let record = record?;
        for (key, scope) in moves_in(&record) {
            if let Some(row) = wanted.get(&lasting_part(key)) {
                let of_row = moves.entry(*row).or_default();
                of_row.push((record.version, key, scope));
            }
        }
    }
    Ok(moves)
}
