//! What 0.1.0 signed of a cell. Its signer may be gone for good, so the converter's steps are taken back to check it.

use crate::document::Cell;
use crate::ids::{ColumnId, FleetId, RowKey, digest};
use crate::stamp::{Ceiling, HybridTimestamp};

/// The columns of members from here on have a kind in their upper bits, which were four and are five.
const FIRST_WITH_KIND: u32 = 1 << 27;

/// A time of 0.1.0, where a later era beat every time of an earlier one. So an era is a floor beyond all clocks.
pub fn time_in_era(era: u32, micros: u64) -> HybridTimestamp {
    let floor = match era {
        0 => 0,
        _ => Ceiling::Low.at(era.into()),
    };
    HybridTimestamp {
        floors: [floor, 0],
        micros,
    }
}

/// Today's id of a column in a table of the membership.
pub fn column_of_member(old: ColumnId) -> ColumnId {
    ColumnId(old.0 >> u32::from(old.0 >= 2 * FIRST_WITH_KIND))
}

/// The messages that the cell may have been signed as. There are two if its column has lost a bit.
pub(super) fn signed_messages(cell: &Cell, fleet: FleetId, key: RowKey) -> Vec<[u8; 32]> {
    let time = cell.version.time;
    let era = time.floors[0].saturating_sub(Ceiling::Low.at(0)) as u32;
    if time != time_in_era(era, time.micros) {
        return Vec::new();
    }
    let column = u64::from(cell.column.0);
    let columns = match key.table.is_schema() || cell.column.0 < FIRST_WITH_KIND {
        true => column..=column,
        false => 2 * column..=2 * column + 1,
    };
    let version = (era, time.micros, cell.version.author);
    Vec::from_iter(columns.map(|column| {
        let header = postcard::to_stdvec(&(key, cell.scope, column, version, cell.erased));
        let header = header.expect("ids serialise");
        digest("cell", &[&fleet.0, &header, &cell.value])
    }))
}
