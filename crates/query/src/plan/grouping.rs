//! Steps that compute over several rows: aggregates and window functions.

use siding_syntax::ast::{FrameExclusion, FrameUnits};
use siding_values::Expr;

use super::{Slot, SortKey};

/// One row for each group. A key that is a plain column is written back to that column's own slot, so expressions
/// and subqueries above need no rewriting to read it.
#[derive(Clone, Debug, Default)]
pub struct Aggregate {
    pub keys: Vec<(Slot, Expr)>,
    /// The grouping sets, as positions in `keys`. A plain GROUP BY has one set of them all.
    pub sets: Vec<Vec<usize>>,
    /// Columns of a table whose row id is among the keys, which are the same throughout a group.
    pub dependents: Vec<Slot>,
    pub calls: Vec<AggregateCall>,
    /// For each `GROUPING(..)`, its slot and its arguments as positions in `keys`.
    pub groupings: Vec<(Slot, Vec<usize>)>,
    /// Whether the rows of each group arrive together, so that no group need be kept.
    pub adjacent: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct AggregateCall {
    pub slot: Slot,
    pub aggregate: siding_values::Aggregate,
    pub distinct: bool,
    pub order: Vec<SortKey>,
    pub filter: Option<Expr>,
}

/// The window functions that share a partitioning and an order. The input is sorted by both.
#[derive(Clone, Debug)]
pub struct Window {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
    /// The input's slots that are read here or later.
    pub carried: Vec<Slot>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct WindowCall {
    pub slot: Slot,
    /// An aggregate, or a function whose body is `Body::Window`.
    pub function: siding_values::Aggregate,
    pub filter: Option<Expr>,
    pub frame: Frame,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub units: FrameUnits,
    pub start: FrameBound,
    pub end: FrameBound,
    pub exclusion: FrameExclusion,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FrameBound {
    /// The partition's first row as a start, and its last as an end.
    Unbounded,
    Current,
    /// So many rows or groups away.
    Count {
        offset: Expr,
        preceding: bool,
    },
    /// A distance between values of the only sort key. `edge` is the key moved by it, and `key` the key in a type that
    /// compares with that.
    Distance {
        offset: Expr,
        key: Expr,
        edge: Expr,
    },
}

impl AggregateCall {
    pub fn expressions(&self) -> impl Iterator<Item = &Expr> {
        self.aggregate
            .arguments
            .iter()
            .chain(self.order.iter().map(|key| &key.expr))
            .chain(&self.filter)
    }
}

/// Lists a window's expressions once for both kinds of reference.
macro_rules! window_expressions {
    ($window:expr, $($mutable:tt)?) => {{
        let mut all: Vec<& $($mutable)? Expr> = Vec::new();
        all.extend(& $($mutable)? $window.partition);
        for key in & $($mutable)? $window.order {
            all.push(& $($mutable)? key.expr);
        }
        for call in & $($mutable)? $window.calls {
            all.extend(& $($mutable)? call.function.arguments);
            all.extend(& $($mutable)? call.filter);
            for bound in [& $($mutable)? call.frame.start, & $($mutable)? call.frame.end] {
                match bound {
                    FrameBound::Unbounded | FrameBound::Current => {}
                    FrameBound::Count { offset, .. } => all.push(offset),
                    FrameBound::Distance { offset, key, edge } => all.extend([offset, key, edge]),
                }
            }
        }
        all
    }};
}

impl Window {
    pub fn expressions(&self) -> Vec<&Expr> {
        window_expressions!(self,)
    }

    pub fn expressions_mut(&mut self) -> Vec<&mut Expr> {
        window_expressions!(self, mut)
    }
}
