//! Planning aggregates: by hashing, in the order of an index, or for MIN and MAX from the ends of indexes.

use siding_values::key::Order;
use siding_values::{Expr, ExprKind, Test, Type};

use super::Planner;
use super::estimate::{Goal, HASH_BUILD, HASH_PROBE, OPERATION};
use crate::plan::{Aggregate, AggregateCall, Estimate, Limit, Node, SortKey, Step, reads_any};

impl Planner<'_> {
    pub(super) fn aggregate(
        &self,
        node: &Node,
        aggregate: &Aggregate,
        conditions: Vec<Expr>,
        goal: &Goal,
    ) -> Node {
        // A condition on keys that every grouping set has drops whole groups, which it may as well do first.
        let written = node.writes();
        let is_key = |slot| {
            aggregate
                .sets
                .iter()
                .all(|set| set.iter().any(|key| aggregate.keys[*key].0 == slot))
        };
        let (on_keys, mut above): (Vec<_>, Vec<_>) = conditions.into_iter().partition(|it| {
            reads_any(it, is_key) && !reads_any(it, |slot| written.contains(&slot) && !is_key(slot))
        });
        let (below, unmoved) = self.push_through(&aggregate.keys, on_keys);
        above.extend(unmoved);

        // With neither keys nor aggregates, the one group is the same whatever the rows, so none is read.
        let no_input = Node::leaf(Step::Unit);
        let reads_rows = !aggregate.keys.is_empty() || !aggregate.calls.is_empty();
        let input = if reads_rows {
            &node.inputs[0]
        } else {
            &no_input
        };
        let mut best = self.group(
            self.plan(input, below.clone(), &Goal::default()),
            aggregate,
            None,
        );
        if !self.is_exhausted() {
            let other = match aggregate.keys.is_empty() {
                true => self.by_ends(input, aggregate),
                false => self.in_order(input, aggregate, below, goal),
            };
            if let Some(other) =
                other.filter(|other| goal.cost(&other.estimate) < goal.cost(&best.estimate))
            {
                best = other;
            }
        }
        self.filter(best, above)
    }

    /// `sorted` is given if the input is in order of the keys: how much of the goal's order that gives.
    fn group(&self, input: Node, aggregate: &Aggregate, sorted: Option<usize>) -> Node {
        let groups = |set: &Vec<usize>| {
            self.groups(
                set.iter().map(|key| &aggregate.keys[*key].1),
                input.estimate.rows,
            )
        };
        let rows = aggregate.sets.iter().map(groups).sum::<f64>();
        let each_row =
            aggregate.sets.len() as f64 * (HASH_PROBE + OPERATION * aggregate.calls.len() as f64);
        let total = input.estimate.total
            + input.estimate.rows * each_row
            + if sorted.is_some() {
                0.0
            } else {
                rows * HASH_BUILD
            };
        let startup = if sorted.is_some() {
            input.estimate.startup
        } else {
            total
        };
        let step = Step::Aggregate(Box::new(Aggregate {
            adjacent: sorted.is_some(),
            ..aggregate.clone()
        }));
        Node {
            estimate: Estimate {
                rows,
                startup,
                total,
                sorted: sorted.unwrap_or(0),
            },
            ..input.then(step)
        }
    }

    /// When only the first groups are wanted, reading the input in order of the keys can stop early.
    fn in_order(
        &self,
        input: &Node,
        aggregate: &Aggregate,
        conditions: Vec<Expr>,
        goal: &Goal,
    ) -> Option<Node> {
        goal.rows.filter(|_| aggregate.sets.len() == 1)?;
        let key_for = |wanted: &SortKey| {
            let (_, key) = aggregate
                .keys
                .iter()
                .find(|(slot, _)| wanted.expr.as_column() == Some(*slot))?;
            Some(SortKey {
                expr: key.clone(),
                order: wanted.order,
            })
        };
        let mut order: Vec<SortKey> = goal.order.iter().map_while(key_for).collect();
        let sorted = order.len();
        for (_, key) in &aggregate.keys {
            if order.iter().all(|known| known.expr != *key) {
                order.push(SortKey::ascending(key.clone()));
            }
        }
        let own = Goal {
            order,
            rows: goal.rows,
        };
        let input = self.plan(input, conditions, &own);
        let presorted = input.estimate.sorted;
        let estimate = input.estimate;
        let input = match presorted {
            0 => return None,
            _ if presorted == own.order.len() => input,
            _ => Node {
                estimate,
                ..input.then(Step::Sort(crate::plan::Sort {
                    keys: own.order,
                    presorted,
                    carried: Vec::new(),
                }))
            },
        };
        Some(self.group(input, aggregate, Some(sorted)))
    }

    /// MIN and MAX over all rows are the same as over just the rows that hold each extreme.
    fn by_ends(&self, input: &Node, aggregate: &Aggregate) -> Option<Node> {
        let ends: Vec<Node> = aggregate
            .calls
            .iter()
            .map(|call| self.end(input, call))
            .collect::<Option<_>>()?;
        let total = ends.iter().map(|end| end.estimate.total).sum();
        let estimate = Estimate {
            rows: ends.len() as f64,
            startup: total,
            total,
            sorted: 0,
        };
        (!ends.is_empty() && self.is_repeatable(input)).then(|| {
            self.group(
                Node {
                    estimate,
                    ..Node::new(Step::Append, ends)
                },
                aggregate,
                None,
            )
        })
    }

    fn end(&self, input: &Node, call: &AggregateCall) -> Option<Node> {
        let order = match call.aggregate.function.builtin_name() {
            "min" => Order::ASCENDING,
            "max" => Order::DESCENDING,
            _ => return None,
        };
        let ([key], None) = (call.aggregate.arguments.as_slice(), &call.filter) else {
            return None;
        };
        let not_null = Expr::new(
            ExprKind::Is {
                operand: Box::new(key.clone()),
                test: Test::NotNull,
            },
            Type::BOOL,
        );
        let goal = Goal {
            order: vec![SortKey {
                expr: key.clone(),
                order,
            }],
            rows: Some(1.0),
        };
        let rows = (!self.is_volatile(key))
            .then(|| self.plan(input, vec![not_null], &goal))
            .filter(|it| it.estimate.sorted == 1)?;
        let estimate = Estimate {
            rows: 1.0,
            total: goal.cost(&rows.estimate),
            ..rows.estimate
        };
        let limit = Limit {
            count: Some(Expr::constant(1, Type::INT8)),
            ..Limit::default()
        };
        Some(Node {
            estimate,
            ..rows.then(Step::Limit(Box::new(limit)))
        })
    }
}
