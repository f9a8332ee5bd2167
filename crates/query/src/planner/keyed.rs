//! Planning the scan of a host's relation that can be large, and whose rows the host finds by a key.

use siding_values::Expr;

use super::Planner;
use super::conditions::{DemandKind, add_demands};
use super::estimate::OPERATION;
use crate::plan::{Access, Estimate, Node, Step, VirtualScan};

/// Nothing is known of its size, and a look-up is the safer mistake.
const ROWS: f64 = 100_000.0;
/// Making one of its rows, in operations.
const ROW_OPERATIONS: f64 = 500.0;

impl Planner<'_> {
    /// All `conditions` are still tested.
    pub(super) fn keyed_scan(&self, scan: &VirtualScan, conditions: Vec<Expr>) -> Node {
        let slots = scan.first..scan.first + scan.relation.columns.len();
        let key = scan.relation.key.map(|position| scan.first + position);
        let mut demands = Vec::new();
        for condition in conditions.iter().filter(|it| !self.is_volatile(it)) {
            add_demands(condition, None, |slot| slots.contains(&slot), &mut demands);
        }
        let look_up = demands.into_iter().find_map(|demand| match demand.kind {
            DemandKind::Equal(values) if demand.key.as_column() == key => Some(values),
            _ => None,
        });
        let rows = look_up
            .as_ref()
            .map_or(ROWS, |it| it.expressions().len().max(1) as f64);
        let scan = VirtualScan {
            access: look_up.map_or(Access::Full, Access::Rows),
            ..scan.clone()
        };
        let node = Node {
            estimate: Estimate {
                rows,
                startup: 0.0,
                total: rows * ROW_OPERATIONS * OPERATION,
                sorted: 0,
            },
            ..Node::leaf(Step::Virtual(scan))
        };
        self.filter(node, conditions)
    }
}
