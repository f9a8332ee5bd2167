//! The last pass: from the top down, find which slots are really read.
//!
//! Scans then decode only those columns, sorts and hash tables keep only those values, and what nothing reads is not
//! computed. Subqueries and queries of WITH join the plan as they turn out to be used.

use std::sync::Arc;

use siding_values::{Expr, ExprKind};

use super::Planner;
use super::defer::{choice, is_long};
use super::parallel::WORK_MIN;
use crate::plan::{Node, Plan, Slot, SlotInfo, Slots, Step, Subquery, SubqueryKind, add_reads};

/// The queries that have frames of their own, and that are yet to be pruned.
#[derive(Default)]
struct Pending {
    /// Each with how often it is likely to be run.
    subqueries: Vec<(usize, f64)>,
    /// The copies that [`Planner::defer_into_subquery`] has made. Their ids follow the binder's.
    copies: Vec<Subquery>,
    common_tables: Vec<usize>,
}

impl Planner<'_> {
    pub(super) fn finish(&self, plan: &mut Plan) {
        let mut pending = Pending::default();
        // A write in WITH is done whether or not anything reads it.
        let tables = self.bound.common_tables.iter().enumerate();
        let writes = tables.filter(|(_, table)| {
            table
                .as_ref()
                .is_some_and(|table| matches!(table.node.step, Step::Write(_)))
        });
        pending.common_tables.extend(writes.map(|(id, _)| id));
        // Most statements are far too small for threads, and need no copy of the slots.
        let is_large = |node: &Node| node.estimate.total >= WORK_MIN;
        let share_out = |node: &mut Node, slots: &mut Arc<Vec<_>>| {
            if is_large(node) {
                self.share_out(node, false, Arc::make_mut(slots));
            }
        };
        self.defer_into(&mut plan.root, &mut plan.outputs, false, &mut plan.slots);
        share_out(&mut plan.root, &mut plan.slots);
        self.prune_under(&mut plan.root, &plan.outputs, &mut pending);
        self.note_subqueries(
            &mut plan.root,
            &mut plan.outputs,
            1.0,
            &mut plan.slots,
            &mut pending,
        );
        loop {
            if let Some((id, runs)) = pending.subqueries.pop() {
                let first_copy = self.bound.subqueries.len();
                plan.subqueries
                    .resize(first_copy + pending.copies.len(), None);
                if plan.subqueries[id].is_none() {
                    let subquery = match id.checked_sub(first_copy) {
                        Some(place) => pending.copies[place].clone(),
                        None => self.repeated_subquery(id, runs),
                    };
                    let subquery = plan.subqueries[id].insert(subquery);
                    self.defer_into(
                        &mut subquery.node,
                        std::slice::from_mut(&mut subquery.result),
                        subquery.kind == SubqueryKind::Any,
                        &mut plan.slots,
                    );
                    // One that is run for each row may be run by a thread that is itself a helper.
                    if subquery.outer.is_empty() {
                        share_out(&mut subquery.node, &mut plan.slots);
                    }
                    self.prune_under(
                        &mut subquery.node,
                        std::slice::from_ref(&subquery.result),
                        &mut pending,
                    );
                    let result = std::slice::from_mut(&mut subquery.result);
                    self.note_subqueries(
                        &mut subquery.node,
                        result,
                        1.0,
                        &mut plan.slots,
                        &mut pending,
                    );
                }
            } else if let Some(id) = pending.common_tables.pop() {
                if plan.common_tables[id].is_none() {
                    let table = plan.common_tables[id].insert(self.common_table(id).clone());
                    self.defer_in_common_table(&mut table.node, &mut plan.slots);
                    share_out(&mut table.node, &mut plan.slots);
                    self.prune(
                        &mut table.node,
                        table.slots.iter().copied().collect(),
                        &mut pending,
                    );
                    self.note_subqueries(
                        &mut table.node,
                        &mut [],
                        1.0,
                        &mut plan.slots,
                        &mut pending,
                    );
                }
            } else {
                return;
            }
        }
    }

    /// Lists the subqueries of a tree. This comes last, since no other pass knows the ids of copies. `share` is that of its rows
    /// which will be read.
    fn note_subqueries(
        &self,
        node: &mut Node,
        outputs: &mut [Expr],
        mut share: f64,
        slots: &mut Arc<Vec<SlotInfo>>,
        pending: &mut Pending,
    ) {
        if self.bound.subqueries.is_empty() {
            return;
        }
        for output in outputs {
            self.note_subqueries_in(output, node.estimate.rows, slots, pending);
        }
        let runs = match (&node.step, &node.inputs[..]) {
            (Step::Limit(_), [input]) => {
                share *= (node.estimate.total / input.estimate.total).min(1.0);
                1.0
            }
            (_, [input]) => input.estimate.rows * share,
            _ => node.estimate.rows * share,
        };
        node.step.for_each_expression_mut(&mut |expr| {
            self.note_subqueries_in(expr, runs, slots, pending)
        });
        for input in &mut node.inputs {
            self.note_subqueries(input, &mut [], share, slots, pending);
        }
    }

    fn note_subqueries_in(
        &self,
        expr: &mut Expr,
        runs: f64,
        slots: &mut Arc<Vec<SlotInfo>>,
        pending: &mut Pending,
    ) {
        let mut detour = None;
        if let ExprKind::Subquery { id, arguments } = &mut expr.kind {
            pending.subqueries.push((*id, runs));
            detour = self.defer_into_subquery(*id, arguments, slots);
            for argument in &mut arguments[..self.subquery(*id).outer.len()] {
                self.postpone_error(argument);
            }
        }
        for child in expr.children_mut() {
            self.note_subqueries_in(child, runs, slots, pending);
        }
        let Some(mut detour) = detour else {
            return;
        };
        for part in detour.arguments.iter_mut().chain([&mut detour.is_needed]) {
            self.note_subqueries_in(part, runs, slots, pending);
        }
        let id = self.bound.subqueries.len() + pending.copies.len();
        pending.copies.push(detour.subquery);
        pending.subqueries.push((id, runs));
        let arguments = detour.arguments;
        let copy = Expr::new(ExprKind::Subquery { id, arguments }, expr.ty.clone());
        *expr = choice(&detour.is_needed, copy, expr.clone());
    }

    fn prune_under(&self, node: &mut Node, outputs: &[Expr], pending: &mut Pending) {
        let mut needed = Slots::new();
        for output in outputs {
            add_reads(output, &mut needed);
        }
        self.prune(node, needed, pending);
    }

    /// `needed` has the slots that are read above this node, or by a loop's inner side to its right.
    fn prune(&self, node: &mut Node, mut needed: Slots, pending: &mut Pending) {
        if let Some(scan) = self.worthwhile_fetch(node, &needed) {
            *node = Node {
                estimate: node.estimate,
                ..node.take().then(Step::Fetch(scan))
            };
        }
        if let Step::Fetch(scan) = &node.step {
            scan.wanted
                .iter()
                .for_each(|position| _ = needed.remove(&(scan.slots.first + position)));
        }
        let among = |needed: &Slots, input: &Node| {
            needed
                .intersection(&input.writes())
                .copied()
                .collect::<Vec<Slot>>()
        };
        let positions = |first: Slot, count: usize| {
            needed
                .range(first..first + count)
                .map(|slot| slot - first)
                .collect()
        };
        match &mut node.step {
            Step::Scan(scan) => {
                scan.wanted = positions(scan.slots.first, scan.slots.table.columns.len())
            }
            Step::Virtual(scan) => scan.wanted = positions(scan.first, scan.relation.columns.len()),
            Step::Common(scan) => pending.common_tables.push(scan.id),
            Step::Project(assignments) => {
                assignments.retain(|(slot, expr)| needed.contains(slot) || self.is_volatile(expr));
                if assignments.is_empty() {
                    *node = node.inputs[0].take();
                    return self.prune(node, needed, pending);
                }
            }
            Step::Gather(gather) => gather.carried = among(&needed, &node.inputs[0]),
            Step::Sort(sort) => sort.carried = among(&needed, &node.inputs[0]),
            Step::Aggregate(aggregate) => {
                aggregate.calls.retain(|call| {
                    needed.contains(&call.slot) || call.expressions().any(|it| self.is_volatile(it))
                });
                aggregate.dependents.retain(|slot| needed.contains(slot));
            }
            Step::Window(window) => {
                window.calls.retain(|call| {
                    let mut inputs = call.function.arguments.iter().chain(&call.filter);
                    needed.contains(&call.slot) || inputs.any(|it| self.is_volatile(it))
                });
                if window.calls.is_empty() {
                    *node = node.inputs[0].take();
                    return self.prune(node, needed, pending);
                }
                window
                    .expressions()
                    .into_iter()
                    .for_each(|expr| add_reads(expr, &mut needed));
                window.carried = among(&needed, &node.inputs[0]);
            }
            Step::Join(join) => {
                join.conditions
                    .iter()
                    .for_each(|condition| add_reads(condition, &mut needed));
                join.carried = [
                    among(&needed, &node.inputs[0]),
                    among(&needed, &node.inputs[1]),
                ];
            }
            Step::Write(write) if matches!(write.target, crate::plan::WriteTarget::View(_)) => {
                needed.extend(write.first..write.row_id())
            }
            _ => {}
        }
        node.step.add_reads(&mut needed);
        if let Step::Lock(lock) = &mut node.step {
            for (slots, ..) in &lock.tables {
                for (slot, column) in slots.columns().zip(&slots.table.columns) {
                    let is_compared = lock.recheck.iter().any(|it| it.needs_old_value_of(slot));
                    if is_long(&column.data_type) && !is_compared && needed.remove(&slot) {
                        lock.supplied.push(slot);
                    }
                }
            }
        }
        match (&mut node.step, node.inputs.as_mut_slice()) {
            (Step::Join(join), [left, right]) => {
                self.prune(right, needed.clone(), pending);
                // A hash table keeps the right keys too, and those may read outer slots that the input does not.
                let right_keys = join.hash.iter().flatten().map(|(_, key)| key);
                join.outer = right.outer_reads(right_keys);
                join.is_repeatable = self.is_repeatable(right);
                needed.extend(&join.outer);
                self.prune(left, needed, pending);
            }
            (_, [input]) => self.prune(input, needed, pending),
            (_, inputs) => inputs
                .iter_mut()
                .for_each(|input| self.prune(input, needed.clone(), pending)),
        }
    }
}
