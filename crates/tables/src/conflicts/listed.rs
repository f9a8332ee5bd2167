//! Whether one committed row is in conflict with one committed rule.

use siding_store::RowId;
use siding_values::Result;

use super::hearing::Hearing;
use super::verify::{Suspect, guilty_rows};
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Oid;
use crate::schema::keys::Membership;

/// What a row can break, by the OID of a column, an index or a constraint.
#[derive(Clone, Copy)]
pub(crate) enum Rule {
    NotNull(Oid),
    Unique(Oid),
    Constraint(Oid),
}

/// The conflicts as they are without a transaction's own writes and changes of schema.
pub(crate) struct Listed(Snapshot);

impl Listed {
    pub fn before(own: &Snapshot) -> Self {
        Self(Snapshot::committed(
            own.stored.clone(),
            &own.reader.interrupt,
            own.reader.interpreter.clone(),
        ))
    }

    /// Of the rows that share a unique key, the first does not count, so that it still answers for the key.
    pub fn has(&self, table: Oid, row: RowId, rule: Rule) -> Result<bool> {
        let Self(snapshot) = self;
        let Some(table) = snapshot.catalog().table(table) else {
            return Ok(false);
        };
        let Some(values) = snapshot.row(table, row, &Vec::from_iter(0..table.columns.len()))?
        else {
            return Ok(false);
        };
        Ok(match rule {
            Rule::NotNull(column) => table
                .position_of(column)
                .is_some_and(|at| table.columns[at].not_null && values[at].is_null()),
            Rule::Unique(index)
                if (table.index(index)).is_some_and(|it| it.failure(&values).is_some()) =>
            {
                true
            }
            Rule::Unique(index) => {
                let mut key = Vec::new();
                let Some(index) = (table.index(index))
                    .filter(|index| index.key(&values, &mut key) == Membership::Exclusive)
                else {
                    return Ok(false);
                };
                let guilty = guilty_rows(snapshot, &Suspect::Duplicate { key })?;
                guilty.contains(&row) && (index.is_exclusion() || guilty[0] != row)
            }
            Rule::Constraint(oid) => match table
                .constraint(oid)
                .filter(|constraint| constraint.validated)
            {
                Some(constraint) if constraint.foreign_key().is_some() => !guilty_rows(
                    snapshot,
                    &Suspect::Orphan {
                        constraint: oid,
                        row,
                    },
                )?
                .is_empty(),
                Some(constraint) => {
                    let document = snapshot
                        .stored
                        .document(table.key(row))
                        .map_err(from_store)?;
                    let check = table
                        .layout
                        .checks
                        .iter()
                        .find(|check| check.name == constraint.name);
                    check.map_or(Ok(false), |check| {
                        Hearing::new(snapshot).lists(check, &values, &document)
                    })?
                }
                None => false,
            },
        })
    }
}
