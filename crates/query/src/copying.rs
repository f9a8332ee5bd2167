//! Finding which values a statement may write to another place than they were read from.
//!
//! A migration's later steps need to know, so that they erase nothing which arrived after the copy.

use siding_tables::{Copying, Showing, Table, TableLock};
use siding_values::{Expr, ExprKind};

use crate::Command;
use crate::bind::Bound;
use crate::plan::{Action, Step, Write, WriteTarget};

/// What the statement copies if its result is stored: all that it reads.
pub(crate) fn of_result(bound: &Bound) -> Copying {
    let mut copying = Copying {
        has_unknown_sources: bound.uses.reads_indirectly,
        ..Copying::default()
    };
    for (relation, mode) in &bound.uses.locks {
        if *mode == TableLock::AccessShare
            && let Some(table) = bound.catalog.table(*relation)
        {
            copying.sources.push((table.oid, table.oid));
            for column in &table.columns {
                if bound.uses.dependencies.contains(&column.oid) {
                    copying.sources.push((column.oid, table.oid));
                }
            }
        }
    }
    copying
}

/// The values that the statement's result shows. `None` if it only finds rows, or is an insert or an update.
pub(crate) fn shown(bound: &Bound) -> Option<Showing> {
    if has_only_keys(bound) {
        return None;
    }
    match &bound.plan.root.step {
        Step::Write(write) if write.command == Command::Delete => {
            Some(Showing::Deleted(write.target.oid()))
        }
        Step::Write(_) => None,
        _ => {
            let locks = bound.uses.locks.iter();
            let read = locks.filter(|(_, mode)| *mode == TableLock::AccessShare);
            Some(Showing::Queried(read.map(|(table, _)| *table).collect()))
        }
    }
}

/// Whether each column of the result is part of the primary key of a table that has other columns too.
fn has_only_keys(bound: &Bound) -> bool {
    let is_key = |(table, number)| {
        let table = bound.catalog.table(table)?;
        let parts = &table.primary_key()?.keys;
        let mut positions = parts.iter().filter_map(|part| part.position());
        let is_part = positions.any(|position| table.columns[position].number == number);
        Some(is_part && parts.len() < table.columns.len())
    };
    let mut columns = bound.columns.iter();
    columns.all(|column| column.origin.and_then(is_key) == Some(true))
}

/// What the statement copies by its own writes. `None` if it neither inserts nor updates.
pub(crate) fn of_writes(bound: &Bound) -> Option<Copying> {
    let mut copying = None;
    bound.plan.walk(&mut |node| {
        let Step::Write(write) = &node.step else {
            return;
        };
        for clause in write.all_clauses() {
            if matches!(clause.action, Action::Nothing | Action::Delete) {
                continue;
            }
            let copying = copying.get_or_insert_with(|| of_result(bound));
            if let WriteTarget::Table(table) = &write.target {
                add_update(copying, write, table, &clause.action);
            }
        }
    });
    copying
}

/// Adds what an update copies from one column of its row to another, and what it overwrites.
fn add_update(copying: &mut Copying, write: &Write, table: &Table, action: &Action) {
    let Action::Update { shared, columns } = action else {
        return;
    };
    let positions_read = |value: &Expr| {
        let slots = value.columns().into_iter();
        let positions = slots.filter_map(|slot| slot.checked_sub(write.first));
        Vec::from_iter(positions.filter(|position| *position < table.columns.len()))
    };
    let mut all_read = Vec::new();
    let shared = shared.iter().map(|(_, row)| (None, row));
    for (target, value) in shared.chain(columns.iter().map(|(it, value)| (Some(*it), value))) {
        for position in positions_read(value) {
            all_read.push(position);
            if target != Some(position) {
                let source = (table.columns[position].oid, table.oid);
                copying.sources.push(source);
            }
        }
    }
    let is_read =
        &mut |part: &Expr| matches!(part.kind, ExprKind::Column(_) | ExprKind::Subquery { .. });
    for (position, value) in columns {
        if !all_read.contains(position) && value.any(is_read) {
            copying.overwritten.push(table.columns[*position].oid);
        }
    }
}
