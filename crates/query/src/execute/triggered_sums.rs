//! Whether an update adds to a `sum_or_set` column or sets it, if BEFORE triggers have a say. The last assignment decides.

use std::cell::Cell;

use siding_tables::catalog::MergePolicy;
use siding_tables::{SetColumns, Table};
use siding_values::{Context, Expr, Result, Value};

use super::additions::{neither_added_nor_set, reads_total};
use crate::SumInRow;
use crate::copying::totals::{Operand, operand_of};
use crate::plan::{Plan, Slot};

/// Those columns, as the statement has `set` them.
pub fn before(table: &Table, set: SetColumns) -> Vec<SumInRow> {
    let mut sums = Vec::new();
    for (position, column) in table.columns.iter().enumerate() {
        if column.merge == Some(MergePolicy::SumOrSet) {
            let is_set = set.replaced.contains(&position) || set.repeated.contains(&position);
            sums.push(SumInRow {
                position,
                column: column.oid,
                adds: Cell::new(Some(!is_set)),
            });
        }
    }
    sums
}

/// The repeated and the replaced columns once the triggers have run. `None` if there are no `sums`.
pub fn after(
    table: &Table,
    sums: &[SumInRow],
    [old, new]: [&[Value]; 2],
    set: SetColumns,
) -> Result<Option<[Vec<usize>; 2]>> {
    if sums.is_empty() {
        return Ok(None);
    }
    let (mut repeated, mut replaced) = (set.repeated.to_vec(), set.replaced.to_vec());
    for SumInRow { position, adds, .. } in sums {
        replaced.retain(|it| it != position);
        if new[*position].is_identical(&old[*position]) {
            continue;
        }
        repeated.retain(|it| it != position);
        match adds.get() {
            Some(true) => {}
            Some(false) => replaced.push(*position),
            None => return Err(neither_added_nor_set(&table.columns[*position].name)),
        }
    }
    Ok(Some([repeated, replaced]))
}

/// Whether the branches that `value` takes with the parameters of `context` read an operand that `is_total`. `None` if there is no telling.
pub fn reads_operand(
    value: &Expr,
    is_total: &dyn Fn(Operand) -> bool,
    plan: &Plan,
    context: &dyn Context,
) -> Option<bool> {
    // The rule for a statement knows the total by its slot, and never evaluates that.
    const TOTAL: Slot = Slot::MAX;
    let mut value = value.clone();
    let mut replace = |part: &Expr| {
        let is_replaced = operand_of(part).is_some_and(is_total);
        Ok(is_replaced.then(|| Expr::column(TOTAL, part.ty.clone())))
    };
    value.rewrite(&mut replace).ok()?;
    reads_total(&value, TOTAL, plan, &[], context)
}
