//! The rows that a foreign key joins to a trigger's row.
//!
//! A [limited](crate::reach) trigger may change them if they are in its row's scope, so that it can keep a parent's
//! count or pass a status on to the children. It must not be able to walk from there to the rest of that scope.

use std::sync::Arc;

use siding_tables::catalog::{ForeignKey, Table};
use siding_tables::{Catalog, Oid};
use siding_values::Value;

/// The rows of one table that have these values at these positions.
struct Kin {
    table: Oid,
    key: Vec<(usize, Value)>,
}

#[derive(Clone, Default)]
pub struct Relatives(Arc<[Kin]>);

impl Relatives {
    /// The parents and the children of the new and the old row, which code without limits has written.
    pub fn of_clients_row(catalog: &Catalog, table: &Table, rows: &[Value; 2]) -> Self {
        let mut found = Vec::new();
        for row in rows.iter().filter_map(Value::as_record) {
            found.extend(parents(table, &row.values));
            for child in catalog.tables() {
                for key in foreign_keys(child).filter(|key| key.parent == table.oid) {
                    found.extend(kin(
                        child.oid,
                        &key.columns,
                        &key.parent_columns,
                        &row.values,
                    ));
                }
            }
        }
        Self(found.into())
    }

    /// The same for a row that limited code has written. That code could put any key in the new row, and a parent's
    /// children are strangers to the client's row. So only the old row's parents count.
    pub fn of_row_of_trigger(table: &Table, [_, old]: &[Value; 2]) -> Self {
        match old.as_record() {
            Some(old) => Self(parents(table, &old.values).collect()),
            None => Self::default(),
        }
    }

    pub fn contains(&self, table: &Table, row: &[Value]) -> bool {
        let has_value = |(position, value): &(usize, Value)| {
            row.get(*position).is_some_and(|it| it.is_identical(value))
        };
        let mut of_table = self.0.iter().filter(|kin| kin.table == table.oid);
        of_table.any(|kin| kin.key.iter().all(has_value))
    }
}

fn foreign_keys(table: &Table) -> impl Iterator<Item = &ForeignKey> {
    table.constraints.iter().filter_map(|it| it.foreign_key())
}

fn parents(table: &Table, row: &[Value]) -> impl Iterator<Item = Kin> {
    foreign_keys(table).filter_map(|key| kin(key.parent, &key.parent_columns, &key.columns, row))
}

/// The rows of `table` whose `columns` have the values of `row` at `positions`. A NULL joins nothing.
fn kin(table: Oid, columns: &[usize], positions: &[usize], row: &[Value]) -> Option<Kin> {
    let mut key = Vec::new();
    for (column, position) in columns.iter().zip(positions) {
        let value = row.get(*position).filter(|value| !value.is_null())?;
        key.push((*column, value.clone()));
    }
    Some(Kin { table, key })
}
