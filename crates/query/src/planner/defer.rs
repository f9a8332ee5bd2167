//! Computing a view's columns where they are used, and not as soon as their rows are read.
//!
//! Take a view with `value::int AS number`, of which a query joins only the numeric rows, or reads the column only under
//! a CASE. The cast must not fail on the other rows. So once the plan is chosen, such columns are taken out of their
//! [`Step::Project`], and their expressions are put in the place of each use, as in PostgreSQL.
//!
//! A hash table, a sort or a window would then keep a whole document in place of the one number that is read from it.
//! So below those steps such a column is attempted, and the document is kept only for a row where that fails.
//!
//! Where a column cannot be put in the place of its uses, it is computed early, and only its error is postponed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_values::{Body, Expr, ExprKind, Test, Text, Type};

use super::conditions::is_null_then;
use super::{Planner, SUBSTITUTION_LIMIT};
use crate::plan::{
    Join, JoinKind, Node, Recheck, Slot, SlotInfo, Slots, Step, Subquery, reads_any, substitute,
};

/// How many parts a plan may gain by copies of columns that are larger than [`SUBSTITUTION_LIMIT`].
const COPY_LIMIT: usize = 20_000;

/// How deep such a column may be. Every pass over it is recursive.
const DEPTH_LIMIT: usize = 1000;

/// What a copy of a subquery counts as, besides its parts. Each has a frame of all slots.
const SUBQUERY_WEIGHT: usize = 50;

/// Slots that a node no longer writes, each with the expression that its readers must use instead.
type Deferred = Vec<(Slot, Expr)>;

/// The plan's slots, to which attempts add some.
type AllSlots = Arc<Vec<SlotInfo>>;

/// A copy of a subquery that computes some of its arguments where it uses them.
pub(super) struct Detour {
    pub subquery: Subquery,
    pub arguments: Vec<Expr>,
    /// Whether one of those fails for the current row. If not the original is run, which computes each only once.
    pub is_needed: Expr,
}

impl Planner<'_> {
    /// Defers columns as far as the expressions that are evaluated against the node's rows. `is_kept` says whether what
    /// those read is stored first.
    pub(super) fn defer_into(
        &self,
        node: &mut Node,
        outputs: &mut [Expr],
        is_kept: bool,
        slots: &mut AllSlots,
    ) {
        self.count_uses(node, outputs);
        let mut deferred = self.defer(node, slots);
        if is_kept {
            self.attempt(node, &mut deferred, slots);
        }
        if !deferred.is_empty() {
            outputs
                .iter_mut()
                .for_each(|output| substitute(output, &deferred));
        }
    }

    /// Defers columns within a query of WITH.
    pub(super) fn defer_in_common_table(&self, node: &mut Node, slots: &mut AllSlots) {
        self.count_uses(node, &[]);
        self.defer_within(node, slots);
    }

    /// Defers a subquery's arguments, which are evaluated before it starts, as far as their uses within it.
    ///
    /// `(SELECT v.number WHERE v.kind = 'num')` has the argument `value::int`. This gives a copy of the subquery that
    /// has the cast in it, and makes `value` the argument.
    pub(super) fn defer_into_subquery(
        &self,
        id: usize,
        arguments: &[Expr],
        slots: &mut AllSlots,
    ) -> Option<Detour> {
        let original = self.subquery(id);
        let passed_on = outer_slots_of_common_tables(&original.node);
        let is_movable = |slot: Slot, argument: &Expr| {
            argument.as_column().is_none()
                && reads_any(argument, |_| true)
                && !passed_on.contains(&slot)
                && !self.is_volatile(argument)
                && !self.needs_an_attachment(argument)
        };
        let (mut moved, mut kept): (Deferred, Deferred) = (original.outer.iter().copied())
            .zip(arguments.iter().cloned())
            .partition(|(slot, argument)| is_movable(*slot, argument));
        if moved.is_empty() {
            return None;
        }
        let copied = self.copied.get() + SUBQUERY_WEIGHT + size_with(original, &moved);
        if copied > COPY_LIMIT {
            return None;
        }
        self.copied.set(copied);
        let may_fail = |(_, argument): &(Slot, Expr)| match self.may_attempt(argument) {
            true => fails(argument.clone()),
            false => Expr::boolean(true),
        };
        let is_needed = Expr::or(moved.iter().map(may_fail).collect());

        // What the moved arguments read is passed in new slots, since the subquery may use the old ones itself.
        let mut renamed = BTreeMap::new();
        for (_, argument) in &mut moved {
            argument.map_columns(|read| {
                *renamed.entry(read).or_insert_with(|| {
                    let ty = slots[read].ty.clone();
                    let (slot, _) = add_slot(slots, read, "", &ty);
                    kept.push((slot, Expr::column(read, ty)));
                    slot
                })
            });
        }
        let mut copy = original.clone();
        substitute_throughout(&mut copy.node, &moved);
        substitute(&mut copy.result, &moved);
        let (outer, mut passed): (Vec<Slot>, Vec<Expr>) = kept.into_iter().unzip();
        for argument in &mut passed {
            self.postpone_error(argument);
        }
        passed.extend_from_slice(&arguments[original.outer.len()..]);
        Some(Detour {
            subquery: Subquery { outer, ..copy },
            arguments: passed,
            is_needed,
        })
    }

    /// Defers columns within a node whose slots are read directly.
    fn defer_within(&self, node: &mut Node, slots: &mut AllSlots) {
        let deferred = self.defer(node, slots);
        compute(node, deferred);
    }

    fn defer(&self, node: &mut Node, slots: &mut AllSlots) -> Deferred {
        let mut deferred = match (&node.step, &mut node.inputs[..]) {
            (Step::Append | Step::Compare { .. } | Step::Recursive { .. }, inputs) => {
                inputs
                    .iter_mut()
                    .for_each(|input| self.defer_within(input, slots));
                return Vec::new();
            }
            (Step::Join(join), [left, right]) => self.defer_in_join(join, left, right, slots),
            (Step::Write(write), [input]) => {
                // The old row of a view with triggers is read from its slots.
                let mut deferred = self.defer(input, slots);
                compute_some(input, &mut deferred, |slot, _| {
                    (write.first..=write.row_id()).contains(&slot)
                });
                deferred
            }
            (Step::Sort(_) | Step::Window(_), [input]) => {
                let mut deferred = self.defer(input, slots);
                self.attempt(input, &mut deferred, slots);
                deferred
            }
            (_, [input]) => self.defer(input, slots),
            _ => Vec::new(),
        };
        let first_added = self.bound.slots.len();
        match (&mut node.step, &mut node.inputs[..]) {
            (Step::Lock(lock), [input]) => {
                adapt_recheck(&mut lock.recheck, input, &mut deferred, first_added)
            }
            (Step::Write(write), [input]) => {
                adapt_recheck(&mut write.recheck, input, &mut deferred, first_added)
            }
            _ => {}
        }
        if !deferred.is_empty() {
            node.step
                .for_each_expression_mut(&mut |expr| substitute(expr, &deferred));
        }
        match &mut node.step {
            Step::Project(assignments) => {
                deferred.extend(assignments.extract_if(.., |(slot, expr)| {
                    self.should_defer(*slot, expr) && self.may_copy(*slot, expr)
                }));
                for (slot, expr) in assignments {
                    if self.should_defer(*slot, expr) {
                        self.postpone_error(expr);
                    }
                }
            }
            // What is read above these is what they write.
            Step::Aggregate(_) | Step::Write(_) => deferred.clear(),
            _ => {}
        }
        deferred
    }

    fn defer_in_join(
        &self,
        join: &Join,
        left: &mut Node,
        right: &mut Node,
        slots: &mut AllSlots,
    ) -> Deferred {
        let mut deferred = self.defer(left, slots);
        if matches!(join.kind, JoinKind::Right | JoinKind::Full) {
            compute_unless_strict(left, &mut deferred);
        }
        if !deferred.is_empty() {
            let passed_on = outer_slots_of_common_tables(right);
            for (slot, expr) in &mut deferred {
                if passed_on.contains(slot) {
                    self.postpone_error(expr);
                }
            }
            compute_some(left, &mut deferred, |slot, _| passed_on.contains(&slot));
            substitute_throughout(right, &deferred);
        }
        let mut from_right = self.defer(right, slots);
        if matches!(join.kind, JoinKind::Left | JoinKind::Full) {
            compute_unless_strict(right, &mut from_right);
        }
        if join.hash.is_some() && !join.is_merge {
            self.attempt(right, &mut from_right, slots);
        }
        deferred.append(&mut from_right);
        deferred
    }

    /// Has a node try the deferred columns that read long values of its own, so that those need not be kept.
    ///
    /// Each becomes `CASE WHEN failed THEN expression ELSE value END`. There the expression reads copies of the long
    /// values, which are NULL unless it has failed, and so raises its error only where the column is used.
    fn attempt(&self, node: &mut Node, deferred: &mut Deferred, slots: &mut AllSlots) {
        if deferred.is_empty() {
            return;
        }
        let written = node.writes();
        let (mut values, mut failures, mut copies) = (Vec::new(), Vec::new(), Vec::new());
        for (slot, expr) in deferred {
            let mut long_inputs = expr.columns();
            // The copies of an earlier attempt are not among the binder's slots.
            long_inputs.retain(|input| {
                written.contains(input)
                    && self
                        .bound
                        .slots
                        .get(*input)
                        .is_some_and(|it| is_long(&it.ty))
            });
            if long_inputs.is_empty() || !self.may_attempt(expr) || self.may_change(*slot, expr) {
                continue;
            }
            let (value_slot, value) = add_slot(slots, *slot, "", &expr.ty);
            let (failed_slot, failed) = add_slot(slots, *slot, "_failed", &Type::BOOL);
            values.push((value_slot, attempted(expr.clone())));
            // A NULL may also be the true value. Only then is the expression evaluated a second time.
            let has_failed = Expr::and(vec![is_null(value.clone()), fails(expr.clone())]);
            failures.push((failed_slot, has_failed));
            for input in long_inputs {
                let ty = &self.bound.slots[input].ty;
                let (copy_slot, _) = add_slot(slots, input, "", ty);
                let original = Expr::column(input, ty.clone());
                copies.push((copy_slot, choice(&failed, original, Expr::null(ty.clone()))));
                expr.map_columns(|read| if read == input { copy_slot } else { read });
            }
            *expr = choice(&failed, expr.clone(), value);
        }
        for assignments in [values, failures, copies] {
            compute(node, assignments);
        }
    }

    /// Whether an expression can be given up halfway, and needs nothing from a peer.
    ///
    /// Giving up undoes writes and locks, and those of a query of WITH may have been made for its other readers. Nor
    /// could those go on with a query in which a function was stopped before an effect.
    fn may_attempt(&self, expr: &Expr) -> bool {
        let (mut exprs, mut nodes) = (vec![expr], Vec::<&Node>::new());
        let (mut subqueries, mut common_tables) = (BTreeSet::new(), BTreeSet::new());
        loop {
            if let Some(expr) = exprs.pop() {
                if self.is_volatile(expr) || self.needs_an_attachment(expr) {
                    return false;
                }
                expr.walk(&mut |part| {
                    if let ExprKind::Subquery { id, .. } = part.kind
                        && subqueries.insert(id)
                    {
                        nodes.push(&self.subquery(id).node);
                        exprs.push(&self.subquery(id).result);
                    }
                });
            } else if let Some(node) = nodes.pop() {
                match &node.step {
                    Step::Lock(_) | Step::Write(_) => return false,
                    Step::Common(scan) if common_tables.insert(scan.id) => {
                        let table = &self.common_table(scan.id).node;
                        if self.calls_users_function(table) {
                            return false;
                        }
                        nodes.push(table)
                    }
                    _ => {}
                }
                node.step.for_each_expression(&mut |expr| exprs.push(expr));
                nodes.extend(&node.inputs);
            } else {
                return true;
            }
        }
    }

    /// Whether a tree or one of its subqueries may call a function of the user's.
    fn calls_users_function(&self, root: &Node) -> bool {
        let mut calls = false;
        root.walk(&mut |node| {
            node.step
                .for_each_expression(&mut |expr| calls = calls || self.reaches_users_function(expr))
        });
        calls
    }

    fn reaches_users_function(&self, expr: &Expr) -> bool {
        expr.any(&mut |part| match part.kind {
            ExprKind::Subquery { id, .. } => {
                let subquery = self.subquery(id);
                self.calls_users_function(&subquery.node)
                    || self.reaches_users_function(&subquery.result)
            }
            _ => is_users_call(part),
        })
    }

    /// Whether a column reads a row that may turn out to have changed when it is locked, which is after the attempt.
    fn may_change(&self, column: Slot, expr: &Expr) -> bool {
        let mut changing = Slots::new();
        self.bound.walk(&mut |node| {
            if let Step::Lock(lock) = &node.step {
                for (table, ..) in &lock.tables {
                    changing.extend(table.columns());
                }
                add_changing(&lock.recheck, column, &mut changing);
            }
            if let Step::Write(write) = &node.step {
                add_changing(&write.recheck, column, &mut changing);
            }
        });
        reads_any(expr, |slot| changing.contains(&slot))
    }

    fn should_defer(&self, slot: Slot, expr: &Expr) -> bool {
        // A slot with no name is a key that the binder computes so as to evaluate it only once.
        let is_column = self
            .bound
            .slots
            .get(slot)
            .is_some_and(|it| !it.name.is_empty());
        let can_fail = expr.as_column().is_none() && expr.as_constant().is_none();
        is_column && can_fail && !self.is_volatile(expr)
    }

    /// Has an expression that must be computed early fail only where its value is used.
    pub(super) fn postpone_error(&self, expr: &mut Expr) {
        let cannot_fail = expr.as_column().is_some()
            || expr.as_constant().is_some()
            || matches!(expr.kind, ExprKind::Attempt { .. });
        if !cannot_fail && self.may_attempt(expr) {
            let operand = std::mem::replace(expr, Expr::boolean(true));
            *expr = attempt_of(operand, true);
        }
    }

    /// Whether a column may be copied to all of its uses. Stacked views could otherwise double a plan at each level.
    fn may_copy(&self, slot: Slot, expr: &Expr) -> bool {
        let size = expr.size();
        if size <= SUBSTITUTION_LIMIT {
            return true;
        }
        let uses = self.uses.borrow().get(&slot).copied().unwrap_or(0);
        let copied = self.copied.get() + size * uses.saturating_sub(1);
        if copied > COPY_LIMIT || depth(expr) > DEPTH_LIMIT {
            return false;
        }
        self.copied.set(copied);
        true
    }

    /// Notes how often each slot is read in a tree that is about to be deferred.
    fn count_uses(&self, root: &Node, outputs: &[Expr]) {
        let mut uses = BTreeMap::new();
        let mut count = |expr: &Expr| {
            expr.walk(&mut |part| {
                if let ExprKind::Column(slot) = part.kind {
                    *uses.entry(slot).or_default() += 1;
                }
            })
        };
        outputs.iter().for_each(&mut count);
        root.walk(&mut |node| node.step.for_each_expression(&mut count));
        self.uses.replace(uses);
    }
}

/// Adds the slots to which a recheck may give other values behind the back of `column`.
fn add_changing(recheck: &[Recheck], column: Slot, changing: &mut Slots) {
    for step in recheck {
        match step {
            Recheck::Compute(slot, expr) if reads_any(expr, |read| changing.contains(&read)) => {
                changing.insert(*slot);
            }
            Recheck::Optional { steps, slots } => {
                add_changing(steps, column, changing);
                // A column of this side becomes NULL together with its inputs.
                if !slots.contains(&column) {
                    changing.extend(slots);
                }
            }
            Recheck::Rerun { slots, .. } => changing.extend(slots),
            Recheck::Compute(..) | Recheck::Test(_) => {}
        }
    }
}

/// A query of WITH is given its outer values by their slots, so those must be written.
fn outer_slots_of_common_tables(node: &Node) -> Slots {
    let mut slots = Slots::new();
    node.walk(&mut |node| {
        if let Step::Common(scan) = &node.step {
            slots.extend(&scan.outer);
        }
    });
    slots
}

/// How many parts a subquery has once some slots are replaced with their expressions.
fn size_with(subquery: &Subquery, deferred: &Deferred) -> usize {
    let sizes: BTreeMap<Slot, usize> = deferred
        .iter()
        .map(|(slot, expr)| (*slot, expr.size()))
        .collect();
    let mut size = 0;
    let mut count = |expr: &Expr| {
        expr.walk(&mut |part| match part.kind {
            ExprKind::Column(slot) => size += sizes.get(&slot).unwrap_or(&1),
            _ => size += 1,
        })
    };
    count(&subquery.result);
    subquery
        .node
        .walk(&mut |node| node.step.for_each_expression(&mut count));
    size
}

fn depth(expr: &Expr) -> usize {
    1 + expr.children().into_iter().map(depth).max().unwrap_or(0)
}

pub(super) fn is_long(ty: &Type) -> bool {
    ty.length() < 0 && !ty.base().is(&Type::NUMERIC)
}

/// A new slot, which EXPLAIN shows under the name of another, and the column that reads it.
fn add_slot(slots: &mut AllSlots, named_as: Slot, suffix: &str, ty: &Type) -> (Slot, Expr) {
    let slot = slots.len();
    let info = SlotInfo {
        ty: ty.clone(),
        source: None,
        relation: slots[named_as].relation.clone(),
        name: Text::new(format!("{}{suffix}", slots[named_as].name)),
    };
    Arc::make_mut(slots).push(info);
    (slot, Expr::column(slot, ty.clone()))
}

/// Whether one part of an expression may itself call a function of the user's, as a domain's check may.
fn is_users_call(part: &Expr) -> bool {
    match &part.kind {
        ExprKind::Call { function, .. } => matches!(function.body, Body::Host),
        ExprKind::Cast { .. } => part.ty.as_domain().is_some(),
        _ => false,
    }
}

fn attempted(expr: Expr) -> Expr {
    attempt_of(expr, false)
}

fn attempt_of(expr: Expr, keeps_error: bool) -> Expr {
    let ty = expr.ty.clone();
    let runs_statements =
        expr.any(&mut |part| is_users_call(part) || matches!(part.kind, ExprKind::Subquery { .. }));
    let kind = ExprKind::Attempt {
        operand: Box::new(expr),
        runs_statements,
        keeps_error,
    };
    Expr::new(kind, ty)
}

/// Whether an attempt to evaluate an expression fails.
fn fails(expr: Expr) -> Expr {
    is_null(attempted(is_null(expr)))
}

fn is_null(expr: Expr) -> Expr {
    Expr::new(
        ExprKind::Is {
            operand: Box::new(expr),
            test: Test::Null,
        },
        Type::BOOL,
    )
}

pub(super) fn choice(condition: &Expr, then: Expr, otherwise: Expr) -> Expr {
    let ty = then.ty.clone();
    let kind = ExprKind::Case {
        branches: vec![(condition.clone(), then)],
        otherwise: Box::new(otherwise),
    };
    Expr::new(kind, ty)
}

fn compute(node: &mut Node, assignments: Deferred) {
    *node = Node {
        estimate: node.estimate,
        ..node.take().project(assignments)
    };
}

/// Has a node write the deferred slots that match after all.
fn compute_some(node: &mut Node, deferred: &mut Deferred, matches: impl Fn(Slot, &Expr) -> bool) {
    compute(
        node,
        deferred
            .extract_if(.., |(slot, expr)| matches(*slot, expr))
            .collect(),
    );
}

/// An outer join fills a side's slots with NULL. Only what is then NULL by itself can be computed above the join.
fn compute_unless_strict(side: &mut Node, deferred: &mut Deferred) {
    if deferred.is_empty() {
        return;
    }
    let nullable = side.writes();
    compute_some(side, deferred, |_, expr| !is_strict(expr, &nullable));
}

/// Whether an expression is NULL when all of these slots are.
fn is_strict(expr: &Expr, nullable: &Slots) -> bool {
    // A domain may refuse NULL.
    let mut checks_null =
        |part: &Expr| matches!(part.kind, ExprKind::Cast { .. }) && part.ty.as_domain().is_some();
    is_null_then(expr, &|slot| nullable.contains(&slot)) && !expr.any(&mut checks_null)
}

/// Makes what is done again after a wait for a lock agree with what `input` defers.
/// The slots from `first_added` on are those of attempts.
fn adapt_recheck(
    recheck: &mut Vec<Recheck>,
    input: &mut Node,
    deferred: &mut Deferred,
    first_added: Slot,
) {
    // A recheck fills the right side of a left join with NULL, even if that join was planned as an inner one.
    for step in recheck.iter_mut() {
        if let Recheck::Optional { steps, slots } = step {
            // The slots of an attempt stand for its column.
            for (column, expr) in deferred.iter() {
                if slots.contains(column) {
                    let reads = expr.columns().into_iter();
                    slots.extend(reads.filter(|read| *read >= first_added));
                }
            }
            let nullable: Slots = slots.iter().copied().collect();
            compute_some(input, deferred, |slot, expr| {
                let is_affected =
                    nullable.contains(&slot) || reads_any(expr, |read| nullable.contains(&read));
                is_affected && !is_strict(expr, &nullable)
            });
            adapt_recheck(steps, input, deferred, first_added);
        }
    }
    // Nothing reads a deferred slot, and its expression may fail for this row.
    recheck.retain(|step| match step {
        Recheck::Compute(slot, _) => deferred.iter().all(|(other, _)| other != slot),
        _ => true,
    });
}

fn substitute_throughout(node: &mut Node, deferred: &Deferred) {
    node.step
        .for_each_expression_mut(&mut |expr| substitute(expr, deferred));
    for input in &mut node.inputs {
        substitute_throughout(input, deferred);
    }
}
