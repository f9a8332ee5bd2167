//! Planning: from the binder's naive tree to a cheap one that gives the same rows.
//!
//! One function does it, from the top down: [`Planner::plan`] is given a node, conditions that its rows must meet and
//! a [`Goal`], and returns the best way it knows. Each step passes down the conditions and the order that it can. A
//! condition may read the slots of a join's other side, which count as constants, so an index nested loop needs no
//! code of its own and reaches through views, groups and unions.
//!
//! Two rules come from replication. A plan depends only on the catalog and on `statistics`, which are the same
//! on all nodes that hold the same data, so they all return rows in the same order. And since a merge can break any
//! constraint, UNIQUE, NOT NULL and foreign keys inform estimates but never remove work.

mod access;
mod alternatives;
mod arbiters;
mod barriers;
mod conditions;
mod defer;
mod estimate;
mod fetch;
mod grouping;
mod joins;
mod keyed;
mod misses;
mod parallel;
mod prune;
mod region;
mod search;
mod simplify;
mod statistics;
mod variety;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;

use siding_tables::{Catalog, SampleSize, Table};
use siding_values::{Expr, ExprKind};

pub use conditions::key_expression;
use estimate::{Goal, HASH_BUILD, OPERATION, sort_cost};
pub use simplify::simplify;
pub use statistics::Facts;
use statistics::Question;

use crate::plan::{
    CommonTable, Estimate, JoinKind, Limit, Node, Plan, Slot, Slots, Sort, SortKey, Step, Subquery,
    SubqueryKind, reads_any, substitute,
};
use crate::plan::{is_volatile, varies_by_row};

/// How many nodes may be planned before the planner stops comparing alternatives, which nesting multiplies.
const EFFORT_LIMIT: usize = 20_000;

/// How large a condition may grow by having computed columns replaced with their expressions.
const SUBSTITUTION_LIMIT: usize = 200;

/// A plan that costs this much is made again from larger samples, which would be too slow for a small statement.
const THOROUGH_COST: f64 = 5000.0;

/// A plan, with the answers that it was made from.
pub struct Planned {
    pub plan: Plan,
    answers: Vec<Answer>,
}

struct Answer {
    table: Arc<Table>,
    question: Question,
    sample_size: SampleSize,
    value: Option<f64>,
}

impl Planned {
    pub fn new(bound: &Plan, catalog: &Catalog, facts: &Facts) -> Self {
        let quick = Self::from_samples(bound, catalog, facts, SampleSize::Quick);
        let plan = &quick.plan;
        let subqueries = plan.subqueries.iter().flatten().map(|it| &it.node);
        let tables = plan.common_tables.iter().flatten().map(|it| &it.node);
        let roots = [&plan.root].into_iter().chain(subqueries).chain(tables);
        if roots.map(|root| root.estimate.total).sum::<f64>() < THOROUGH_COST {
            return quick;
        }
        let thorough = Self::from_samples(bound, catalog, facts, SampleSize::Thorough);
        // The first answers have decided that there were to be more.
        let mut answers = quick.answers;
        answers.extend(thorough.answers);
        Self {
            answers,
            ..thorough
        }
    }

    fn from_samples(
        bound: &Plan,
        catalog: &Catalog,
        facts: &Facts,
        sample_size: SampleSize,
    ) -> Self {
        let planner = Planner {
            bound,
            catalog,
            facts,
            sample_size,
            copied_slots: OnceCell::new(),
            read_slots: OnceCell::new(),
            answers: RefCell::default(),
            effort: Cell::new(0),
            runs: Cell::new(1.0),
            hashed_rows: Cell::new(0.0),
            uses: RefCell::default(),
            copied: Cell::new(0),
            subqueries: bound.subqueries.iter().map(|_| OnceCell::new()).collect(),
            common_tables: bound
                .common_tables
                .iter()
                .map(|_| OnceCell::new())
                .collect(),
        };
        let root = planner.plan(&bound.root, Vec::new(), &Goal::default());
        let mut plan = Plan {
            root,
            outputs: bound.outputs.clone(),
            subqueries: vec![None; bound.subqueries.len()],
            common_tables: vec![None; bound.common_tables.len()],
            slots: bound.slots.clone(),
            hoisted: bound.hoisted.clone(),
        };
        planner.finish(&mut plan);
        Self {
            plan,
            answers: planner.answers.into_inner(),
        }
    }

    /// Whether planning anew would give this very plan.
    pub fn is_current(&self, facts: &Facts) -> bool {
        self.answers
            .iter()
            .all(|it| facts.answer(&it.table, &it.question, it.sample_size) == it.value)
    }
}

struct Planner<'a> {
    bound: &'a Plan,
    catalog: &'a Catalog,
    facts: &'a Facts<'a>,
    sample_size: SampleSize,
    copied_slots: OnceCell<BTreeMap<Slot, Slot>>,
    read_slots: OnceCell<Slots>,
    answers: RefCell<Vec<Answer>>,
    effort: Cell<usize>,
    /// How often the subquery that is being planned will be run, if that is known.
    runs: Cell<f64>,
    /// How many rows the subqueries that are run often, and have been planned, keep in hash tables.
    hashed_rows: Cell<f64>,
    /// How often each slot is read in the tree whose columns are being deferred.
    uses: RefCell<BTreeMap<Slot, usize>>,
    /// How many parts the plan has gained by copies of large columns.
    copied: Cell<usize>,
    subqueries: Vec<OnceCell<Subquery>>,
    common_tables: Vec<OnceCell<CommonTable>>,
}

impl Planner<'_> {
    /// The best way to get those of a node's rows that meet some conditions, none of which [varies by row](varies_by_row).
    fn plan(&self, node: &Node, conditions: Vec<Expr>, goal: &Goal) -> Node {
        self.effort.set(self.effort.get() + 1);
        match &node.step {
            Step::Scan(scan) => self.scan(scan, conditions, goal),
            Step::Filter(own) => {
                let varies = |it: &Expr| varies_by_row(it, &self.bound.subqueries);
                let (volatile, stable): (Vec<_>, Vec<_>) = own.iter().cloned().partition(varies);
                let (below, above) = match node.is_barrier {
                    true => self.part_at_barrier(node, conditions),
                    false => (conditions, Vec::new()),
                };
                let input = self.plan(&node.inputs[0], [stable, below].concat(), goal);
                self.filter(self.filter(input, volatile), above)
            }
            Step::Join(join) => {
                let is_volatile = join.conditions.iter().any(|it| self.is_volatile(it));
                match region::reduced(join.kind, &node.inputs, conditions.iter()).0 {
                    JoinKind::Inner if is_volatile => {
                        let [left, right] = [0, 1].map(|side| node.inputs[side].clone());
                        let pairs = left.join(JoinKind::Inner, right, Vec::new());
                        self.plan(&pairs.filter(join.conditions.clone()), conditions, goal)
                    }
                    kind if is_volatile || kind == JoinKind::Full => {
                        self.join_as_written(node, join, conditions)
                    }
                    _ => self.region(node, conditions, goal),
                }
            }
            Step::Project(assignments) => self.project(node, assignments, conditions, goal),
            Step::Aggregate(aggregate) => self.aggregate(node, aggregate, conditions, goal),
            Step::Sort(sort) => self.sort(node, sort, conditions, goal),
            Step::Limit(limit) => self.filter(self.limit(node, limit, goal), conditions),
            Step::Expand(_) | Step::Window(_) | Step::Distinct { .. } | Step::Lock(_) => {
                self.streaming(node, conditions, goal)
            }
            Step::Append => self.combine(node, &conditions),
            // A condition may tell apart values that EXCEPT and INTERSECT take for equal.
            Step::Compare { .. }
            | Step::Recursive { .. }
            | Step::Write(_)
            | Step::Gate(_)
            | Step::Restart(_)
            | Step::Fetch(_)
            | Step::Gather(_) => self.filter(self.combine(node, &[]), conditions),
            Step::Virtual(scan) if scan.relation.key.is_some() => self.keyed_scan(scan, conditions),
            Step::Virtual(_) | Step::Common(_) => self.filter_whole(
                Node {
                    estimate: self.leaf_estimate(&node.step),
                    ..node.clone()
                },
                conditions,
            ),
            Step::Unit | Step::Values(_) | Step::Work { .. } => self.filter(
                Node {
                    estimate: self.leaf_estimate(&node.step),
                    ..node.clone()
                },
                conditions,
            ),
        }
    }

    fn is_volatile(&self, expr: &Expr) -> bool {
        is_volatile(expr, &self.bound.subqueries)
    }

    /// Whether running a node again gives the same rows, and does nothing else.
    fn is_repeatable(&self, node: &Node) -> bool {
        let mut is_repeatable = true;
        node.walk(&mut |node| {
            is_repeatable &= !matches!(node.step, Step::Lock(_) | Step::Restart(_));
            node.step
                .for_each_expression(&mut |expr| is_repeatable &= !self.is_volatile(expr));
        });
        is_repeatable
    }

    fn is_exhausted(&self) -> bool {
        self.effort.get() > EFFORT_LIMIT
    }

    /// Whether a condition needs the bytes of an attachment, which may have to come from a peer.
    fn needs_an_attachment(&self, condition: &Expr) -> bool {
        reads_any(condition, |slot| {
            let source = self.bound.slots.get(slot).and_then(|it| it.source.as_ref());
            let Some((table, position)) = source else {
                return false;
            };
            let column = table.columns.get(*position);
            column.is_some_and(|it| it.is_attachment) && condition.needs_bytes_of(slot)
        })
    }

    /// Tests conditions above a planned node: the cheap ones first, and only once those that no row can change.
    fn filter(&self, node: Node, conditions: Vec<Expr>) -> Node {
        if conditions.is_empty() {
            return node;
        }
        let written = node.writes();
        let is_local = |slot| written.contains(&slot);
        let (mut each_row, once): (Vec<_>, Vec<_>) = conditions
            .into_iter()
            .partition(|condition| reads_any(condition, is_local) || self.is_volatile(condition));
        each_row.sort_by_cached_key(|condition| {
            let is_costly = self.expression_cost(condition) > 1.0;
            (self.needs_an_attachment(condition), is_costly)
        });
        let mut estimate = node.estimate;
        estimate.total += estimate.rows
            * each_row
                .iter()
                .map(|condition| self.expression_cost(condition))
                .sum::<f64>();
        estimate.rows = (estimate.rows * self.selectivity(&each_row, &is_local)).max(1.0);
        let node = Node {
            estimate,
            ..node.filter(each_row)
        };
        if once.is_empty() {
            node
        } else {
            Node {
                estimate,
                ..node.then(Step::Gate(once))
            }
        }
    }

    /// Splits conditions on assigned slots into those that can be rewritten for the input, and the others.
    fn push_through(
        &self,
        assignments: &[(Slot, Expr)],
        conditions: Vec<Expr>,
    ) -> (Vec<Expr>, Vec<Expr>) {
        let (mut below, mut above) = (Vec::new(), Vec::new());
        for condition in conditions {
            match self.rewritten(&condition, assignments) {
                Some(rewritten) => below.push(rewritten),
                None => above.push(condition),
            }
        }
        (below, above)
    }

    fn rewritten(&self, expr: &Expr, assignments: &[(Slot, Expr)]) -> Option<Expr> {
        let mut rewritten = expr.clone();
        substitute(&mut rewritten, assignments);
        let weight = |expr: &Expr| {
            let mut weight = 0;
            expr.walk(&mut |part| {
                weight += if matches!(part.kind, ExprKind::Subquery { .. }) {
                    SUBSTITUTION_LIMIT + 1
                } else {
                    1
                }
            });
            weight
        };
        let (before, after) = (weight(expr), weight(&rewritten));
        (after <= before.max(SUBSTITUTION_LIMIT)
            && !varies_by_row(&rewritten, &self.bound.subqueries))
        .then_some(rewritten)
    }

    fn project(
        &self,
        node: &Node,
        assignments: &[(Slot, Expr)],
        conditions: Vec<Expr>,
        goal: &Goal,
    ) -> Node {
        let (below, above) = self.push_through(assignments, conditions);
        let rewrite = |key: &SortKey| {
            Some(SortKey {
                expr: self.rewritten(&key.expr, assignments)?,
                order: key.order,
            })
        };
        let goal = Goal {
            order: goal.order.iter().map_while(rewrite).collect(),
            rows: goal.rows,
        };
        let input = self.plan(&node.inputs[0], below, &goal);
        let mut estimate = input.estimate;
        estimate.total += estimate.rows * OPERATION * assignments.len() as f64;
        self.filter(
            Node {
                estimate,
                ..input.then(node.step.clone())
            },
            above,
        )
    }

    fn sort(&self, node: &Node, sort: &Sort, conditions: Vec<Expr>, goal: &Goal) -> Node {
        let own = Goal {
            order: sort.keys.clone(),
            rows: goal.rows,
        };
        let input = self.plan(&node.inputs[0], conditions, &own);
        let presorted = input.estimate.sorted;
        let sorted = goal
            .order
            .iter()
            .zip(&sort.keys)
            .take_while(|(wanted, key)| wanted == key)
            .count();
        let mut estimate = Estimate {
            sorted,
            ..input.estimate
        };
        if presorted == sort.keys.len() {
            return Node { estimate, ..input };
        }
        estimate.total += sort_cost(estimate.rows);
        if presorted == 0 {
            estimate.startup = estimate.total;
        }
        Node {
            estimate,
            ..input.then(Step::Sort(Sort {
                presorted,
                ..sort.clone()
            }))
        }
    }

    fn limit(&self, node: &Node, limit: &Limit, goal: &Goal) -> Node {
        // A limit that is not known yet is most likely the size of a page.
        let number = |expr: &Expr| {
            expr.as_constant()
                .map_or(Some(100.0), |value| Some(value.as_int()?.max(0) as f64))
        };
        let (count, offset) = (
            limit.count.as_ref().and_then(number),
            limit.offset.as_ref().and_then(number).unwrap_or(0.0),
        );
        let own = Goal {
            order: Vec::new(),
            rows: count.or(goal.rows).map(|count| count + offset),
        };
        let input = self.plan(&node.inputs[0], Vec::new(), &own);
        let rows = (input.estimate.rows - offset)
            .min(count.unwrap_or(f64::MAX))
            .max(1.0);
        let estimate = Estimate {
            rows,
            total: own.cost(&input.estimate),
            sorted: 0,
            ..input.estimate
        };
        Node {
            estimate,
            ..input.then(node.step.clone())
        }
    }

    /// Steps that keep their input's order, and let through the conditions that their result does not depend on.
    fn streaming(&self, node: &Node, conditions: Vec<Expr>, goal: &Goal) -> Node {
        let written = node.writes();
        let below_here = node.inputs[0].writes();
        let is_own = |slot| written.contains(&slot) && !below_here.contains(&slot);
        let only_keys = |keys: &[Expr], condition: &Expr| {
            !reads_any(condition, |slot| {
                written.contains(&slot) && keys.iter().all(|key| key.as_column() != Some(slot))
            })
        };
        let (below, mut above): (Vec<_>, Vec<_>) =
            conditions
                .into_iter()
                .partition(|condition| match &node.step {
                    Step::Window(window) => only_keys(&window.partition, condition),
                    Step::Distinct { keys, .. } => only_keys(keys, condition),
                    _ => !reads_any(condition, is_own),
                });
        let is_lock = matches!(node.step, Step::Lock(_));
        if is_lock {
            // A row may have changed by the time that it is locked. Then it may fail a condition, or be out of order.
            above.extend_from_slice(&below);
        }
        let order = goal
            .order
            .iter()
            .take_while(|key| !is_lock && !reads_any(&key.expr, is_own))
            .cloned()
            .collect();
        let input = self.plan(
            &node.inputs[0],
            below,
            &Goal {
                order,
                rows: goal.rows,
            },
        );
        let mut estimate = input.estimate;
        match &node.step {
            Step::Expand(_) => estimate.rows *= 100.0,
            Step::Distinct { keys, .. } => estimate.rows = self.groups(keys.iter(), estimate.rows),
            Step::Lock(_) => estimate.sorted = 0,
            _ => {}
        }
        estimate.total += HASH_BUILD * estimate.rows.max(input.estimate.rows);
        self.filter(
            Node {
                estimate,
                ..input.then(node.step.clone())
            },
            above,
        )
    }

    /// Steps whose inputs are planned each by itself, with the same conditions.
    fn combine(&self, node: &Node, conditions: &[Expr]) -> Node {
        let inputs: Vec<Node> = node
            .inputs
            .iter()
            .map(|input| self.plan(input, conditions.to_vec(), &Goal::default()))
            .collect();
        let sum = |part: fn(&Estimate) -> f64| {
            inputs
                .iter()
                .map(|input| part(&input.estimate))
                .sum::<f64>()
        };
        let (rows, total) = (
            sum(|estimate| estimate.rows),
            sum(|estimate| estimate.total),
        );
        let estimate = match node.step {
            Step::Append => Estimate {
                rows,
                total,
                startup: inputs[0].estimate.startup,
                sorted: 0,
            },
            Step::Recursive { .. } => Estimate {
                rows: 10.0 * rows,
                total: 10.0 * total,
                startup: total,
                sorted: 0,
            },
            _ => Estimate {
                rows: inputs[0].estimate.rows,
                total,
                startup: total,
                sorted: 0,
            },
        };
        Node {
            estimate,
            ..Node::new(node.step.clone(), inputs)
        }
    }

    fn subquery(&self, id: usize) -> &Subquery {
        self.subqueries[id].get_or_init(|| self.plan_subquery(id))
    }

    /// The plan for a subquery that is run so many times. Hashing a table once may then beat looking each key up.
    fn repeated_subquery(&self, id: usize, runs: f64) -> Subquery {
        let usual = self.subquery(id);
        let is_costly = runs * usual.node.estimate.total >= THOROUGH_COST;
        if usual.outer.is_empty() || !is_costly || !self.is_repeatable(&usual.node) {
            return usual.clone();
        }
        self.runs.set(runs);
        let repeated = self.plan_subquery(id);
        self.runs.set(1.0);
        repeated.node.walk(&mut |node| {
            if let (Step::Join(join), [_, hashed]) = (&node.step, &node.inputs[..])
                && join.hash.is_some()
            {
                self.hashed_rows.update(|rows| rows + hashed.estimate.rows);
            }
        });
        repeated
    }

    fn plan_subquery(&self, id: usize) -> Subquery {
        let bound = self.bound.subqueries[id]
            .as_ref()
            .expect("the binder keeps every subquery");
        let goal = Goal {
            order: Vec::new(),
            rows: matches!(bound.kind, SubqueryKind::Exists).then_some(1.0),
        };
        Subquery {
            kind: bound.kind,
            node: self.plan(&bound.node, Vec::new(), &goal),
            result: bound.result.clone(),
            outer: bound.outer.clone(),
            operands: bound.operands.clone(),
            volatile: bound.volatile,
        }
    }

    fn common_table(&self, id: usize) -> &CommonTable {
        self.common_tables[id].get_or_init(|| {
            let bound = self.bound.common_tables[id]
                .as_ref()
                .expect("a query that is still read was not inlined");
            let node = self.plan(&bound.node, Vec::new(), &Goal::default());
            CommonTable {
                name: bound.name.clone(),
                node,
                slots: bound.slots.clone(),
                inline: false,
                is_rechecked: false,
            }
        })
    }
}
