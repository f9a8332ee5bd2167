//! Choosing the unique indexes that the target of an ON CONFLICT stands for.

use siding_tables::catalog::Index;
use siding_tables::{Oid, Table};
use siding_values::{Context, Expr, ExprKind, Result, bail};

use super::conditions::{implies_predicate, key_expression};
use crate::plan::{Arbiters, Slot};

impl Arbiters {
    /// `first` is where the table's columns start. `context` must have the values of any parameters.
    pub fn choose(&self, table: &Table, first: Slot, context: &dyn Context) -> Result<Vec<Oid>> {
        let (mut keys, mut conditions, candidates) = match self {
            Self::Known(indexes) => return Ok(indexes.clone()),
            Self::Described {
                keys,
                conditions,
                candidates,
            } => (keys.clone(), conditions.clone(), candidates),
        };
        for expr in keys.iter_mut().chain(&mut conditions) {
            expr.rewrite(&mut |part| match part.kind {
                ExprKind::Parameter(_) => Ok(Some(Expr::constant(
                    part.eval(&[], context)?,
                    part.ty.clone(),
                ))),
                _ => Ok(None),
            })?;
            expr.fold_constants(context);
        }
        let fits = |index: &&Index| {
            let own = Vec::from_iter(
                index
                    .keys
                    .iter()
                    .map(|key| key_expression(table, key, first)),
            );
            let covers = |all: &[Expr], some: &[Expr]| {
                some.iter()
                    .all(|key| all.iter().any(|it| it.peel() == key.peel()))
            };
            covers(&own, &keys)
                && covers(&keys, &own)
                && implies_predicate(&conditions, index, first)
        };
        let mut indexes = Vec::from_iter(candidates.iter().filter(fits).map(|it| it.oid));
        indexes.dedup();
        if indexes.is_empty() {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "there is no unique or exclusion constraint matching the ON CONFLICT specification"
            );
        }
        Ok(indexes)
    }
}
