//! Which slots a step reads and writes. All that the planner knows about dependencies comes from here.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_values::{Expr, ExprKind};

use super::{Action, Node, Slot, Step};

pub type Slots = BTreeSet<Slot>;

/// Adds the slots that an expression reads.
pub fn add_reads(expr: &Expr, slots: &mut Slots) {
    expr.walk(&mut |part| {
        if let ExprKind::Column(slot) = part.kind {
            slots.insert(slot);
        }
    });
}

/// Whether an expression reads a slot that matches.
pub fn reads_any(expr: &Expr, matches: impl Fn(Slot) -> bool) -> bool {
    expr.any(&mut |part| matches!(part.kind, ExprKind::Column(slot) if matches(slot)))
}

/// Whether an expression reads slots that match, and no others.
pub fn reads_only(expr: &Expr, matches: impl Fn(Slot) -> bool) -> bool {
    reads_any(expr, &matches) && !reads_any(expr, |slot| !matches(slot))
}

/// Replaces each assigned slot with its expression.
pub fn substitute(expr: &mut Expr, assignments: &[(Slot, Expr)]) {
    expr.walk_mut(&mut |part| {
        if let ExprKind::Column(slot) = part.kind
            && let Some((_, value)) = assignments.iter().find(|(assigned, _)| *assigned == slot)
        {
            *part = value.clone();
        }
    });
}

impl Step {
    pub fn for_each_expression<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        match self {
            Self::Restart(_) | Self::Unit | Self::Common(_) | Self::Work { .. } => {}
            Self::Append
            | Self::Compare { .. }
            | Self::Recursive { .. }
            | Self::Fetch(_)
            | Self::Gather(_) => {}
            Self::Scan(scan) => scan.access.for_each_expression(visit),
            Self::Virtual(scan) => scan.access.for_each_expression(visit),
            Self::Values(values) => values.rows.iter().flatten().for_each(visit),
            Self::Filter(all) | Self::Gate(all) | Self::Distinct { keys: all, .. } => {
                all.iter().for_each(visit)
            }
            Self::Project(assignments) => assignments.iter().for_each(|(_, expr)| visit(expr)),
            Self::Expand(expand) => expand.calls.iter().for_each(|call| visit(&call.call)),
            Self::Join(join) => {
                let keys = join
                    .hash
                    .iter()
                    .flatten()
                    .flat_map(|(left, right)| [left, right]);
                keys.chain(&join.conditions).for_each(visit);
            }
            Self::Aggregate(aggregate) => {
                aggregate.keys.iter().for_each(|(_, key)| visit(key));
                aggregate
                    .calls
                    .iter()
                    .flat_map(|call| call.expressions())
                    .for_each(visit);
            }
            Self::Window(window) => window.expressions().into_iter().for_each(visit),
            Self::Sort(sort) => sort.keys.iter().for_each(|key| visit(&key.expr)),
            Self::Limit(limit) => limit
                .count
                .iter()
                .chain(&limit.offset)
                .chain(&limit.ties)
                .for_each(visit),
            Self::Lock(lock) => lock
                .recheck
                .iter()
                .for_each(|step| step.for_each_expression(visit)),
            Self::Write(write) => write.for_each_expression(visit),
        }
    }

    pub fn for_each_expression_mut(&mut self, visit: &mut impl FnMut(&mut Expr)) {
        match self {
            Self::Restart(_) | Self::Unit | Self::Common(_) | Self::Work { .. } => {}
            Self::Append
            | Self::Compare { .. }
            | Self::Recursive { .. }
            | Self::Fetch(_)
            | Self::Gather(_) => {}
            Self::Scan(scan) => scan.access.for_each_expression_mut(visit),
            Self::Virtual(scan) => scan.access.for_each_expression_mut(visit),
            Self::Values(values) => Arc::make_mut(&mut values.rows)
                .iter_mut()
                .flatten()
                .for_each(visit),
            Self::Filter(all) | Self::Gate(all) | Self::Distinct { keys: all, .. } => {
                all.iter_mut().for_each(visit)
            }
            Self::Project(assignments) => assignments.iter_mut().for_each(|(_, expr)| visit(expr)),
            Self::Expand(expand) => expand
                .calls
                .iter_mut()
                .for_each(|call| visit(&mut call.call)),
            Self::Join(join) => {
                let keys = join
                    .hash
                    .iter_mut()
                    .flatten()
                    .flat_map(|(left, right)| [left, right]);
                keys.chain(&mut join.conditions).for_each(visit);
            }
            Self::Aggregate(aggregate) => {
                aggregate.keys.iter_mut().for_each(|(_, key)| visit(key));
                for call in &mut aggregate.calls {
                    let order = call.order.iter_mut().map(|key| &mut key.expr);
                    call.aggregate
                        .arguments
                        .iter_mut()
                        .chain(order)
                        .chain(&mut call.filter)
                        .for_each(&mut *visit);
                }
            }
            Self::Window(window) => window.expressions_mut().into_iter().for_each(visit),
            Self::Sort(sort) => sort.keys.iter_mut().for_each(|key| visit(&mut key.expr)),
            Self::Limit(limit) => limit
                .count
                .iter_mut()
                .chain(&mut limit.offset)
                .chain(&mut limit.ties)
                .for_each(visit),
            Self::Lock(lock) => lock
                .recheck
                .iter_mut()
                .for_each(|step| step.for_each_expression_mut(visit)),
            Self::Write(write) => write.for_each_expression_mut(visit),
        }
    }

    pub fn add_reads(&self, reads: &mut Slots) {
        self.for_each_expression(&mut |expr| add_reads(expr, reads));
        match self {
            Self::Common(scan) => reads.extend(&scan.outer),
            Self::Fetch(scan) => reads.extend([scan.slots.row_id()]),
            Self::Work { generation, .. } => reads.extend([*generation]),
            Self::Aggregate(aggregate) => reads.extend(&aggregate.dependents),
            Self::Compare { slots, .. } | Self::Recursive { slots, .. } => reads.extend(slots),
            Self::Lock(lock) => reads.extend(lock.all_tables().map(|slots| slots.row_id())),
            Self::Write(write) => reads.extend([write.row_id()]),
            _ => {}
        }
    }

    fn add_writes(&self, writes: &mut Slots) {
        match self {
            Self::Scan(scan) => writes.extend(scan.slots.first..=scan.slots.row_id()),
            Self::Virtual(scan) => {
                writes.extend(scan.first..scan.first + scan.relation.columns.len())
            }
            Self::Values(values) => writes.extend(&values.slots),
            Self::Common(scan) => writes.extend(&scan.slots),
            Self::Work { slots, .. } => writes.extend(slots),
            Self::Project(assignments) => writes.extend(assignments.iter().map(|(slot, _)| slot)),
            Self::Expand(expand) => {
                writes.extend(
                    expand
                        .calls
                        .iter()
                        .flat_map(|call| &call.slots)
                        .chain(&expand.ordinality),
                );
            }
            Self::Aggregate(aggregate) => {
                writes.extend(aggregate.keys.iter().map(|(slot, _)| slot));
                writes.extend(aggregate.calls.iter().map(|call| call.slot));
                writes.extend(aggregate.groupings.iter().map(|(slot, _)| slot));
            }
            Self::Window(window) => writes.extend(window.calls.iter().map(|call| call.slot)),
            Self::Recursive { generation, .. } | Self::Restart(generation) => {
                writes.extend([*generation])
            }
            Self::Write(write) => {
                writes.extend(write.first..=write.row_id());
                writes.extend(write.returning.iter().map(|(slot, _)| slot));
                if let Some(on_conflict) = &write.on_conflict {
                    writes
                        .extend(on_conflict.excluded..on_conflict.excluded + write.target.width());
                }
                for clause in write.all_clauses() {
                    if let Action::Update { shared, .. } = &clause.action {
                        writes.extend(shared.iter().map(|(slot, _)| slot));
                    }
                }
            }
            _ => {}
        }
    }
}

impl Node {
    /// The slots that this node or any below it writes.
    pub fn writes(&self) -> Slots {
        let mut writes = Slots::new();
        self.walk(&mut |node| node.step.add_writes(&mut writes));
        writes
    }

    /// The slots that this tree, or one of `outputs` above it, reads but that it does not write: its outer references.
    pub fn outer_reads<'a>(&self, outputs: impl IntoIterator<Item = &'a Expr>) -> Vec<Slot> {
        let mut reads = Slots::new();
        self.walk(&mut |node| node.step.add_reads(&mut reads));
        outputs
            .into_iter()
            .for_each(|output| add_reads(output, &mut reads));
        reads.difference(&self.writes()).copied().collect()
    }
}
