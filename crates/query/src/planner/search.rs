//! Which conditions on a table its inverted indexes can help with.

use std::sync::Arc;

use siding_tables::catalog::Index;
use siding_values::{Expr, ExprKind};

use super::Planner;
use super::conditions::key_expression;
use crate::plan::{Probe, Search, TableSlots, reads_any};

/// The share of a table's rows that one probe is taken to find.
const PROBE_SHARE: f64 = 0.005;

impl Planner<'_> {
    /// A search that finds every row for which all of the conditions hold.
    pub(super) fn search(
        &self,
        conditions: &[Expr],
        indexes: &[&Arc<Index>],
        slots: &TableSlots,
    ) -> Option<Search> {
        let of_one = |condition: &Expr| match &condition.kind {
            ExprKind::And(parts) => self.search(parts, indexes, slots),
            ExprKind::Or(parts) => {
                let searches = parts
                    .chunks(1)
                    .map(|part| self.search(part, indexes, slots));
                searches.collect::<Option<_>>().map(Search::Any)
            }
            _ => indexes
                .iter()
                .find_map(|index| self.probe(condition, index, slots))
                .map(Search::Probe),
        };
        let parts = Vec::from_iter(conditions.iter().filter_map(of_one));
        (!parts.is_empty()).then_some(Search::All(parts))
    }

    fn probe(&self, condition: &Expr, index: &Arc<Index>, slots: &TableSlots) -> Option<Probe> {
        let ExprKind::Call {
            function,
            arguments,
        } = &condition.kind
        else {
            return None;
        };
        let [left, right] = &arguments[..] else {
            return None;
        };
        for (part, key) in index.keys.iter().enumerate() {
            let indexed = key_expression(&slots.table, key, slots.first);
            for (own, operand, is_on_left) in [(left, right, true), (right, left, false)] {
                if without_collation(own) == without_collation(&indexed)
                    && let Some(operator) =
                        key.term_class()
                            .operator(&function.name, &own.ty, is_on_left)
                    && !reads_any(operand, |slot| slots.contains(slot))
                    && !self.is_volatile(operand)
                {
                    return Some(Probe {
                        index: Arc::clone(index),
                        part,
                        operator,
                        operand: operand.clone(),
                    });
                }
            }
        }
        None
    }
}

/// A text has the same terms under any collation.
fn without_collation(expr: &Expr) -> &Expr {
    let expr = expr.peel();
    match &expr.kind {
        ExprKind::Cast { operand, .. }
            if expr.ty.is(&siding_values::Type::TEXT) && operand.ty.keeps_values_as(&expr.ty) =>
        {
            without_collation(operand)
        }
        _ => expr,
    }
}

pub(super) fn share(search: &Search) -> f64 {
    match search {
        Search::Probe(_) => PROBE_SHARE,
        Search::All(parts) => parts.iter().map(share).fold(1.0, f64::min),
        Search::Any(parts) => parts.iter().map(share).sum::<f64>().min(1.0),
    }
}
