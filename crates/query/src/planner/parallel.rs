//! Finding the parts of a finished plan that several threads can share.
//!
//! Such a part makes its rows from each row of its leftmost scan by itself, and has no effects. So it can be run on portions
//! of that scan in any order, and the results be put together again. The rows and their order are the same however many
//! threads there turn out to be, which is why costs take no account of them.

use siding_values::{Body, Coercion, Expr, ExprKind, NoSession, Text, Type};

use super::Planner;
use crate::plan::{
    Access, Aggregate, AggregateCall, Gather, KeyValues, Node, Slot, SlotInfo, Step,
};

/// Starting threads takes a tenth of this.
pub const WORK_MIN: f64 = 2500.0;
/// What a portion should cost, and how many rows it may have.
const PORTION_WORK: f64 = 400.0;
const PORTION_ROWS: std::ops::RangeInclusive<f64> = 1.0..=2048.0;
/// Each thread runs a subquery for itself, so one run may be only this share of the work.
const REPEATED_SHARE: f64 = 0.2;

/// Grouping each portion by itself pays if its groups have so many rows.
const GROUP_ROWS_MIN: f64 = 4.0;

impl Planner<'_> {
    /// Adds a [`Step::Gather`] wherever one pays, below the steps that read their input to its end. `is_drained` says
    /// whether this node's rows all will be. `slots` may gain some.
    pub(super) fn share_out(&self, node: &mut Node, is_drained: bool, slots: &mut Vec<SlotInfo>) {
        if let Some(portion) = self.portion(node).filter(|_| is_drained) {
            // The statement's thread builds the hash tables first, and may have help with each.
            let mut part = &mut *node;
            while let [left, rest @ ..] = &mut part.inputs[..] {
                if matches!(&part.step, Step::Join(join) if join.hash.is_some()) {
                    self.share_out(&mut rest[0], true, slots);
                }
                part = left;
            }
            let gather = Step::Gather(Gather {
                portion,
                carried: Vec::new(),
            });
            *node = Node {
                estimate: node.estimate,
                ..node.take().then(gather)
            };
            return;
        }
        let drains = match &node.step {
            Step::Aggregate(aggregate) => [is_drained || !aggregate.adjacent; 2],
            Step::Sort(sort) => [is_drained || sort.presorted == 0; 2],
            Step::Join(join) => [
                is_drained || join.kind.yields_only_leftovers(),
                join.hash.is_some() && !join.is_merge,
            ],
            Step::Limit(_) | Step::Lock(_) | Step::Write(_) | Step::Recursive { .. } => [false; 2],
            _ => [is_drained; 2],
        };
        for (position, input) in node.inputs.iter_mut().enumerate() {
            self.share_out(input, drains[position.min(1)], slots);
        }
        let (
            Step::Aggregate(aggregate),
            [
                Node {
                    step: Step::Gather(gather),
                    inputs,
                    estimate,
                    ..
                },
            ],
        ) = (&mut node.step, &mut node.inputs[..])
        else {
            return;
        };
        let rows = &mut inputs[0];
        let has_few_groups = node.estimate.rows * GROUP_ROWS_MIN
            <= gather.portion as f64 * (rows.estimate.rows / leftmost(rows).estimate.rows);
        if let Some((partial, last)) = (has_few_groups || aggregate.keys.is_empty())
            .then(|| self.split(aggregate, slots))
            .flatten()
        {
            gather.portion *= 2;
            *rows = Node {
                estimate: *estimate,
                ..rows.take().then(Step::Aggregate(Box::new(partial)))
            };
            *node = Node {
                estimate: node.estimate,
                ..node.take().project(last)
            };
        } else {
            *rows = Node {
                estimate: *estimate,
                ..rows.take().project(self.hand_down(aggregate, slots))
            };
        }
    }

    /// Turns an aggregate into one over the groups of each portion, if that gives the very same results, as it would not for
    /// floats. Gives the aggregate for the portions, and what remains to be computed at the end.
    fn split(
        &self,
        whole: &mut Aggregate,
        slots: &mut Vec<SlotInfo>,
    ) -> Option<(Aggregate, Vec<(Slot, Expr)>)> {
        let is_pure = whole
            .keys
            .iter()
            .map(|(_, key)| key)
            .chain(whole.calls.iter().flat_map(|call| call.expressions()))
            .all(|expr| self.is_pure(expr, 0.0));
        if whole.sets.len() != 1 || whole.adjacent || !whole.groupings.is_empty() || !is_pure {
            return None;
        }
        let (mut partial, mut calls, mut last) = (
            Aggregate {
                calls: Vec::new(),
                ..whole.clone()
            },
            Vec::new(),
            Vec::new(),
        );
        for call in &whole.calls {
            let (name, arguments) = (
                call.aggregate.function.builtin_name(),
                &call.aggregate.arguments,
            );
            let is_exact = arguments
                .iter()
                .all(|it| it.ty.is_integer() || it.ty.is(&Type::NUMERIC));
            let mut twice = |first: &str, second: &str| {
                let (own, part) = aggregate_call(first, arguments.clone(), slots)?;
                let (combined, result) = aggregate_call(second, vec![part], slots)?;
                partial.calls.push(AggregateCall {
                    filter: call.filter.clone(),
                    ..own
                });
                calls.push(combined);
                Some(result)
            };
            let result = match name {
                _ if call.distinct || !call.order.is_empty() => return None,
                "min" | "max" | "bool_and" | "bool_or" => twice(name, name)?,
                "count" => Expr::coalesce(
                    vec![twice(name, "sum")?, Expr::constant(0, Type::INT4)],
                    &NoSession,
                )
                .ok()?,
                "sum" if is_exact => twice(name, name)?,
                "avg" if is_exact => Expr::binary(
                    "/",
                    twice("sum", "sum")?,
                    twice("count", "sum")?,
                    &NoSession,
                )
                .ok()?,
                _ => return None,
            };
            last.push((
                call.slot,
                result
                    .coerce(&call.aggregate.result, Coercion::Explicit, &NoSession)
                    .ok()?,
            ));
        }
        whole.calls = calls;
        whole
            .keys
            .iter_mut()
            .for_each(|(slot, key)| *key = Expr::column(*slot, key.ty.clone()));
        Some((partial, last))
    }

    /// Takes an aggregate's keys and arguments out of it, for the threads to compute.
    fn hand_down(&self, aggregate: &mut Aggregate, slots: &mut Vec<SlotInfo>) -> Vec<(Slot, Expr)> {
        // The argument of a call with a FILTER may be an error for the other rows.
        let unfiltered = aggregate
            .calls
            .iter_mut()
            .flat_map(|call| match &mut call.filter {
                Some(filter) => std::slice::from_mut(filter),
                None => &mut call.aggregate.arguments,
            });
        let all = aggregate
            .keys
            .iter_mut()
            .map(|(_, key)| key)
            .chain(unfiltered);
        let computed = all.filter(|expr| {
            expr.as_column().is_none() && !expr.columns().is_empty() && self.is_pure(expr, 0.0)
        });
        let replace = |expr: &mut Expr| {
            let column = new_slot(&expr.ty, slots);
            (slots.len() - 1, std::mem::replace(expr, column))
        };
        computed.map(replace).collect()
    }

    /// How many rows make a portion, if the node can be shared and has enough to do.
    fn portion(&self, top: &Node) -> Option<usize> {
        let mut work = Some(top.estimate.total).filter(|work| *work >= WORK_MIN)?;
        let mut node = top;
        loop {
            match &node.step {
                Step::Scan(scan) if is_one_range(&scan.access) => break,
                Step::Filter(_) | Step::Project(_) => {}
                Step::Join(join) if !join.is_merge && !join.kind.yields_leftovers() => {
                    work -= join.hash.as_ref().map_or(0.0, |_| {
                        node.estimate.startup - node.inputs[0].estimate.startup
                    });
                }
                _ => return None,
            }
            node = &node.inputs[0];
        }
        let rows = (node.estimate.rows * PORTION_WORK / work)
            .clamp(*PORTION_ROWS.start(), *PORTION_ROWS.end());
        (work >= WORK_MIN
            && node.estimate.rows >= 4.0 * rows
            && self.is_self_contained(top, work * REPEATED_SHARE))
        .then_some(rows as usize)
    }

    /// Whether a tree needs nothing but the snapshot, and has no subquery that costs more than `budget`.
    fn is_self_contained(&self, top: &Node, budget: f64) -> bool {
        let mut is_so = true;
        top.walk(&mut |node| {
            is_so &= !matches!(
                node.step,
                Step::Virtual(_)
                    | Step::Common(_)
                    | Step::Work { .. }
                    | Step::Lock(_)
                    | Step::Write(_)
            );
            node.step
                .for_each_expression(&mut |expr| is_so = is_so && self.is_pure(expr, budget));
        });
        is_so
    }

    fn is_pure(&self, expr: &Expr, budget: f64) -> bool {
        let is_impure = &mut |part: &Expr| match &part.kind {
            ExprKind::Call { function, .. } => matches!(function.body, Body::Host),
            ExprKind::Subquery { id, .. } => {
                let subquery = self.subquery(*id);
                subquery.node.estimate.total >= budget
                    || !self.is_self_contained(&subquery.node, budget)
                    || !self.is_pure(&subquery.result, budget)
            }
            _ => false,
        };
        !self.is_volatile(expr) && !expr.any(is_impure)
    }
}

fn new_slot(ty: &Type, slots: &mut Vec<SlotInfo>) -> Expr {
    slots.push(SlotInfo {
        ty: ty.clone(),
        relation: Text::default(),
        name: Text::default(),
        source: None,
    });
    Expr::column(slots.len() - 1, ty.clone())
}

/// A call of a built-in aggregate, and the column that has its result.
fn aggregate_call(
    name: &str,
    arguments: Vec<Expr>,
    slots: &mut Vec<SlotInfo>,
) -> Option<(AggregateCall, Expr)> {
    let Expr {
        kind: ExprKind::Call {
            function,
            arguments,
        },
        ty,
    } = Expr::call(name, arguments, &NoSession).ok()?
    else {
        return None;
    };
    let (column, aggregate) = (
        new_slot(&ty, slots),
        siding_values::Aggregate {
            function,
            arguments,
            result: ty,
        },
    );
    Some((
        AggregateCall {
            slot: slots.len() - 1,
            aggregate,
            distinct: false,
            order: Vec::new(),
            filter: None,
        },
        column,
    ))
}

fn leftmost(node: &Node) -> &Node {
    node.inputs.first().map_or(node, leftmost)
}

fn is_one_range(access: &Access) -> bool {
    match access {
        Access::Full => true,
        Access::Index { ranges, .. } => {
            matches!(&ranges[..], [range] if range.equal.iter().all(KeyValues::is_single))
        }
        Access::Rows(_) | Access::Search(_) => false,
    }
}
