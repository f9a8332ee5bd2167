//! Choosing the order of a region's joins, and the method of each.
//!
//! The search adds one member at a time, and keeps the cheapest way to each set of members. That is exhaustive for
//! small regions; for large ones only the cheapest few sets go on to the next round. It runs once for the least total
//! cost and, if the goal is an order or only the first rows, once more for plans that give those early.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use siding_values::{Comparison, Expr, ExprKind, Test};

use super::Planner;
use super::estimate::{Goal, HASH_BUILD, HASH_PROBE, OPERATION};
use super::region::{Members, Region};
use crate::plan::{Estimate, Join, JoinKind, Node, Slots, SortKey, Step, reads_any, reads_only};

/// About how many rows a hash table can hold within a statement's memory limit.
const HASHED_ROWS: f64 = 4e6;

const MERGED_ROWS: f64 = 256.0;

/// A way to join some of the members.
struct Partial {
    members: Members,
    estimate: Estimate,
    /// The first member. If it is the right side of a semi join, it was made distinct so as to join as any other.
    first: usize,
    way: Way,
}

enum Way {
    Start(Rc<Node>),
    Join {
        left: Rc<Partial>,
        member: usize,
        right: Rc<Node>,
        method: Method,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Method {
    /// The member is planned with the join's conditions, and run for each row so far.
    Loop,
    HashMember,
    /// The rows so far are hashed, and the member's are looked up in them.
    HashSoFar,
    /// The first member and this one are both read in the order of the two sides of the condition at this position.
    Merge(usize),
}

/// The conditions that come due when a member is joined, by their positions in the region.
#[derive(Default)]
struct Due {
    /// Those on the member alone.
    local: Vec<usize>,
    joining: Vec<usize>,
    /// Those on the result of an outer join.
    after: Vec<usize>,
}

struct Search<'a> {
    planner: &'a Planner<'a>,
    region: Region<'a>,
    plans: RefCell<MemberPlans>,
    /// What [`Self::joint_selectivity`] has found.
    shares: RefCell<BTreeMap<Vec<usize>, f64>>,
}

/// Plans by their member and the conditions that they meet.
type MemberPlans = BTreeMap<(usize, Vec<usize>), Rc<Node>>;

impl Planner<'_> {
    pub(super) fn region(&self, node: &Node, conditions: Vec<Expr>, goal: &Goal) -> Node {
        let search = Search {
            planner: self,
            region: Region::new(self, node, conditions),
            plans: RefCell::default(),
            shares: RefCell::default(),
        };
        let mut best = search
            .run(&Goal::default(), 1.0)
            .expect("the order as written is always possible");
        if (goal.rows.is_some() || !goal.order.is_empty()) && !self.is_exhausted() {
            let fraction = goal
                .rows
                .map_or(1.0, |rows| (rows / best.estimate.rows).min(1.0));
            let cost = |partial: &Partial| {
                goal.cost(&Estimate {
                    rows: best.estimate.rows,
                    ..partial.estimate
                })
            };
            if let Some(early) = search
                .run(goal, fraction)
                .filter(|early| cost(early) < cost(&best))
            {
                best = early;
            }
        }
        let constant = search
            .region
            .conditions
            .iter()
            .filter(|it| it.reads == 0 && it.owner.is_none());
        self.filter(
            search.build(&best),
            constant.map(|condition| condition.expr.clone()).collect(),
        )
    }

    /// A join that cannot be moved: a full one, or an outer one with a volatile condition.
    pub(super) fn join_as_written(&self, node: &Node, join: &Join, conditions: Vec<Expr>) -> Node {
        let right_slots = node.inputs[1].writes();
        let (above, on_left): (Vec<_>, Vec<_>) = conditions.into_iter().partition(|condition| {
            join.kind == JoinKind::Full || reads_any(condition, |slot| right_slots.contains(&slot))
        });
        let left = self.plan(&node.inputs[0], on_left, &Goal::default());
        let right = self.plan(&node.inputs[1], Vec::new(), &Goal::default());
        let (left_slots, all_slots) = (left.writes(), node.writes());
        let is_lateral = right
            .outer_reads([])
            .iter()
            .any(|slot| left_slots.contains(slot));
        let pairs = left.estimate.rows * right.estimate.rows;
        let rows = (pairs * self.selectivity(&join.conditions, &|slot| all_slots.contains(&slot)))
            .max(left.estimate.rows);
        let total = left.estimate.total + right.estimate.total + rows * HASH_BUILD;
        let node = match is_lateral {
            true => left.join(join.kind, right, join.conditions.clone()),
            false => self.hash_join(join.kind, left, right, join.conditions.clone()),
        };
        let estimate = Estimate {
            rows,
            startup: total,
            total,
            sorted: 0,
        };
        self.filter(Node { estimate, ..node }, above)
    }

    /// Tests conditions on a relation that is read whole. If one equates a column with an outer value, as in a
    /// correlated subquery, the relation is likely to be read again and again, so it is hashed the first time.
    pub(super) fn filter_whole(&self, relation: Node, conditions: Vec<Expr>) -> Node {
        let own = relation.writes();
        let is_own = |slot| own.contains(&slot);
        let is_look_up = |condition: &Expr| {
            !reads_only(condition, is_own) && equality(condition, &own).is_some()
        };
        if relation.estimate.rows > HASHED_ROWS / 4.0 || !conditions.iter().any(is_look_up) {
            return self.filter(relation, conditions);
        }
        let estimate = self.filter(relation.clone(), conditions.clone()).estimate;
        let (local, outer) = conditions
            .into_iter()
            .partition(|condition| reads_only(condition, is_own));
        Node {
            estimate,
            ..self.hash_join(
                JoinKind::Inner,
                Node::leaf(Step::Unit),
                self.filter(relation, local),
                outer,
            )
        }
    }

    fn hash_join(&self, kind: JoinKind, left: Node, right: Node, conditions: Vec<Expr>) -> Node {
        let (hashed, mut keys, mut others) = (right.writes(), Vec::new(), Vec::new());
        let probing = left.writes();
        for condition in conditions {
            match equality(&condition, &hashed)
                .filter(|(_, key)| !reads_any(key, |slot| probing.contains(&slot)))
            {
                Some((probe, key)) if !self.is_volatile(&condition) => {
                    keys.push((probe.clone(), key.clone()))
                }
                _ => others.push(condition),
            }
        }
        let join = Join {
            hash: Some(keys),
            ..Join::new(kind, others)
        };
        Node::new(Step::Join(join), vec![left, right])
    }
}

/// A table that outgrows memory fails the statement, so any way that needs none is better.
fn build_cost(rows: f64) -> f64 {
    rows * HASH_BUILD + (rows - HASHED_ROWS).max(0.0) * 100.0
}

/// If a condition equates an expression that does not read `slots` with one that reads only them: those two.
fn equality<'e>(condition: &'e Expr, slots: &Slots) -> Option<(&'e Expr, &'e Expr)> {
    let ExprKind::Compare {
        comparison: Comparison::Equal,
        left,
        right,
    } = &condition.kind
    else {
        return None;
    };
    let is_inside = |slot| slots.contains(&slot);
    let fits = |(outside, inside): &(&Expr, &Expr)| {
        reads_only(inside, is_inside) && !reads_any(outside, is_inside)
    };
    [(&**left, &**right), (&**right, &**left)]
        .into_iter()
        .find(fits)
}

impl Search<'_> {
    /// The cheapest way to get this fraction of the rows, in the goal's order if it has one.
    fn run(&self, goal: &Goal, fraction: f64) -> Option<Rc<Partial>> {
        let count = self.region.members.len();
        let width = if self.planner.is_exhausted() {
            1
        } else {
            (4096 / (count * count)).max(1)
        };
        let cost = |partial: &Partial| {
            partial.estimate.startup
                + (partial.estimate.total - partial.estimate.startup) * fraction
        };
        let mut round: Vec<Rc<Partial>> = (0..count)
            .filter_map(|first| self.start(first, goal, fraction).map(Rc::new))
            .collect();
        for _ in 1..count {
            let mut best: BTreeMap<Members, Partial> = BTreeMap::new();
            for partial in &round {
                for next in (0..count).flat_map(|member| self.extend(partial, member, goal)) {
                    // Only a clear gain displaces an earlier way, so that equal costs keep the order as written.
                    if best
                        .get(&next.members)
                        .is_none_or(|known| cost(&next) < cost(known) * 0.999)
                    {
                        best.insert(next.members, next);
                    }
                }
            }
            round = best.into_values().map(Rc::new).collect();
            if round.len() > width {
                let outlook = |partial: &Partial| cost(partial) + partial.estimate.rows * fraction;
                round.sort_by(|a, b| outlook(a).total_cmp(&outlook(b)));
                round.truncate(width);
            }
        }
        round.pop()
    }

    fn expressions(&self, positions: &[usize]) -> Vec<Expr> {
        positions
            .iter()
            .map(|position| self.region.conditions[*position].expr.clone())
            .collect()
    }

    fn due(&self, before: Members, first: usize, member: usize) -> Due {
        let (own, mut due) = (1 << member, Due::default());
        let is_inner = self.region.members[member].kind == JoinKind::Inner || member == first;
        for (position, condition) in self.region.conditions.iter().enumerate() {
            let is_general = condition.owner.is_none_or(|owner| owner == first);
            let is_covered = condition.reads & !(before | own) == 0
                && (condition.reads & own != 0 || condition.owner == Some(member));
            match (
                is_covered,
                is_general && !is_inner,
                is_general || condition.owner == Some(member),
            ) {
                (true, true, _) => due.after.push(position),
                (true, false, true) if condition.reads & before == 0 => due.local.push(position),
                (true, false, true) => due.joining.push(position),
                _ => {}
            }
        }
        due
    }

    fn plan_member(&self, member: usize, conditions: Vec<usize>, goal: &Goal) -> Rc<Node> {
        let key = (member, conditions);
        if let Some(known) = self.plans.borrow().get(&key) {
            return known.clone();
        }
        let node = Rc::new(self.planner.plan(
            self.region.members[member].node,
            self.expressions(&key.1),
            goal,
        ));
        self.plans.borrow_mut().insert(key, node.clone());
        node
    }

    fn start(&self, first: usize, goal: &Goal, fraction: f64) -> Option<Partial> {
        let member = &self.region.members[first];
        let local = self.due(0, first, first).local;
        if member.lateral != 0 || !matches!(member.kind, JoinKind::Inner | JoinKind::Semi) {
            return None;
        }
        let mut node = self.plan_member(first, local.clone(), &Goal::default());
        if goal.rows.is_some() || !goal.order.is_empty() {
            let own = goal
                .order
                .iter()
                .take_while(|key| self.region.writers(&key.expr.columns()) & !(1 << first) == 0);
            let rows = goal.rows.map(|_| (node.estimate.rows * fraction).max(1.0));
            let own = Goal {
                order: own.cloned().collect(),
                rows,
            };
            if member.kind == JoinKind::Semi || (own.order.is_empty() && !goal.order.is_empty()) {
                return None;
            }
            node = Rc::new(
                self.planner
                    .plan(member.node, self.expressions(&local), &own),
            );
            if node.estimate.sorted == 0 && !goal.order.is_empty() {
                return None;
            }
        }
        if member.kind == JoinKind::Semi {
            node = Rc::new(self.made_distinct(first, &node)?);
        }
        Some(Partial {
            members: 1 << first,
            estimate: node.estimate,
            first,
            way: Way::Start(node),
        })
    }

    /// A semi join on equalities is an inner join with the different values of its right side.
    fn made_distinct(&self, member: usize, node: &Node) -> Option<Node> {
        let joining = self
            .region
            .conditions
            .iter()
            .filter(|it| it.owner == Some(member) && it.reads & !(1 << member) != 0);
        let keys = joining.map(|it| {
            equality(&it.expr, &self.region.members[member].writes).map(|(_, key)| key.clone())
        });
        let keys: Vec<Expr> = keys.collect::<Option<_>>()?;
        let rows = self.planner.groups(keys.iter(), node.estimate.rows);
        let estimate = Estimate {
            rows,
            total: node.estimate.total + node.estimate.rows * HASH_BUILD,
            ..node.estimate
        };
        Some(Node {
            estimate,
            ..node.clone().then(Step::Distinct {
                keys,
                adjacent: false,
            })
        })
    }

    /// The ways to join one more member.
    fn extend(&self, left: &Rc<Partial>, index: usize, goal: &Goal) -> Vec<Partial> {
        let member = &self.region.members[index];
        if left.members & 1 << index != 0 || member.requires & !left.members != 0 {
            return Vec::new();
        }
        let due = self.due(left.members, left.first, index);
        let alone = self.plan_member(index, due.local.clone(), &Goal::default());
        let (so_far, own) = (left.estimate, alone.estimate);
        let matches = own.rows * self.joint_selectivity(&due.joining);
        // `LEFT JOIN ... WHERE id IS NULL` is an anti join by another name.
        let (lacks_match, after): (Vec<usize>, Vec<usize>) = due.after.iter().partition(|it| {
            matches!(&self.region.conditions[**it].expr.kind,
                ExprKind::Is { operand, test: Test::Null } if operand.as_column().is_some())
        });
        let unmatched = (1.0 - matches).max(0.2);
        let rows = so_far.rows
            * match member.kind {
                JoinKind::Left if !lacks_match.is_empty() => unmatched,
                JoinKind::Left => matches.max(1.0),
                JoinKind::Semi => matches.min(1.0),
                JoinKind::Anti => unmatched,
                _ => matches,
            };
        let rows = (rows * self.joint_selectivity(&after)).clamp(1.0, 1e30);
        let way = |method, right: &Rc<Node>, startup, total: f64| Partial {
            members: left.members | 1 << index,
            estimate: Estimate {
                rows,
                startup,
                total: total + rows * OPERATION,
                sorted: so_far.sorted,
            },
            first: left.first,
            way: Way::Join {
                left: left.clone(),
                member: index,
                right: right.clone(),
                method,
            },
        };

        let mut ways = Vec::new();
        let stops_early = matches!(member.kind, JoinKind::Semi | JoinKind::Anti);
        // What is volatile must give the same rows for each row so far, unless it reads them.
        if member.lateral != 0
            || (member.is_repeatable && (member.node.height <= 2 || !self.planner.is_exhausted()))
        {
            let goal = Goal {
                order: Vec::new(),
                rows: stops_early.then_some(1.0),
            };
            let right = match self.planner.is_exhausted() && member.node.height > 2 {
                true => Rc::new(
                    self.planner
                        .filter((*alone).clone(), self.expressions(&due.joining)),
                ),
                false => {
                    self.plan_member(index, [due.local.as_slice(), &due.joining].concat(), &goal)
                }
            };
            // A guess of one row is often too low, and a loop over a whole table suffers most from that.
            let total = so_far.total + (so_far.rows + 1.0) * goal.cost(&right.estimate);
            ways.push(way(
                Method::Loop,
                &right,
                so_far.startup + right.estimate.startup,
                total,
            ));
        }
        if member.lateral == 0 {
            let conditions = || {
                due.joining
                    .iter()
                    .map(|position| &self.region.conditions[*position].expr)
            };
            let mut keys = due.joining.clone();
            keys.retain(|it| equality(&self.region.conditions[*it].expr, &member.writes).is_some());
            let each_left = own.rows * self.joint_selectivity(&keys);
            let tested = so_far.rows
                * if stops_early {
                    each_left.min(1.0 + each_left / matches.max(1.0))
                } else {
                    each_left
                };
            let costly = conditions()
                .map(|it| self.planner.expression_cost(it))
                .sum::<f64>();
            let common = |tested: f64| so_far.total + own.total + tested * (OPERATION + costly);
            let built = build_cost(own.rows);
            ways.push(way(
                Method::HashMember,
                &alone,
                so_far.startup + own.total + built,
                common(tested) + built + so_far.rows * HASH_PROBE,
            ));
            // Turning a join round changes the order of its rows, which is not worth it for a few.
            if goal.order.is_empty() && own.rows > 256.0 {
                let built = build_cost(so_far.rows);
                let total = common(so_far.rows * each_left) + built + own.rows * HASH_PROBE;
                let startup = if stops_early {
                    total
                } else {
                    so_far.total + built
                };
                ways.push(way(Method::HashSoFar, &alone, startup, total));
            }
        }
        // Any other way is quicker for a few rows.
        if member.lateral == 0
            && so_far.rows.min(own.rows) > MERGED_ROWS
            && !self.planner.is_exhausted()
        {
            ways.extend(
                due.joining
                    .iter()
                    .find_map(|position| self.merge(left, index, *position, goal, rows)),
            );
        }
        ways
    }

    /// A merge join on the condition at `position`, if `left` is one member and both can be had in order with no sort.
    fn merge(
        &self,
        left: &Partial,
        member: usize,
        position: usize,
        goal: &Goal,
        rows: f64,
    ) -> Option<Partial> {
        let (Way::Start(_), first) = (&left.way, left.first) else {
            return None;
        };
        let keys = equality(
            &self.region.conditions[position].expr,
            &self.region.members[member].writes,
        )?;
        let keys = [keys.0, keys.1].map(|key| SortKey::ascending(key.peel().clone()));
        let sorted = usize::from(goal.order.first() == Some(&keys[0]));
        if self.region.members[first].kind != JoinKind::Inner
            || (sorted == 0 && !goal.order.is_empty())
        {
            return None;
        }
        let in_order = |member: usize, before: Members, key: &SortKey| {
            // Asking for one row makes the order count for more than the cost of the whole.
            let (local, goal) = (
                self.due(before, first, member).local,
                Goal {
                    order: vec![key.clone()],
                    rows: Some(1.0),
                },
            );
            let node = self.planner.plan(
                self.region.members[member].node,
                self.expressions(&local),
                &goal,
            );
            (node.estimate.sorted == 1).then(|| Rc::new(node))
        };
        let (start, right) = (
            in_order(first, 0, &keys[0])?,
            in_order(member, left.members, &keys[1])?,
        );
        let (so_far, own) = (start.estimate, right.estimate);
        let total = so_far.total + own.total + (so_far.rows + own.rows + rows) * OPERATION;
        let estimate = Estimate {
            rows,
            startup: so_far.startup + own.startup,
            total,
            sorted,
        };
        let left = Rc::new(Partial {
            members: left.members,
            estimate: so_far,
            first,
            way: Way::Start(start),
        });
        let members = left.members | 1 << member;
        Some(Partial {
            members,
            estimate,
            first,
            way: Way::Join {
                left,
                member,
                right,
                method: Method::Merge(position),
            },
        })
    }

    /// The share of rows, or of pairs of them, that meet these conditions.
    fn joint_selectivity(&self, positions: &[usize]) -> f64 {
        if let Some(known) = self.shares.borrow().get(positions) {
            return *known;
        }
        // The columns of a key of several are judged together.
        let mut keys: BTreeMap<[Members; 2], Vec<[&Expr; 2]>> = BTreeMap::new();
        let mut shares = Vec::new();
        for position in positions {
            let condition = &self.region.conditions[*position];
            if let Some((members, columns)) = self.joined_columns(&condition.expr) {
                keys.entry(members).or_default().push(columns);
                continue;
            }
            let is_local = |slot| self.region.writers(&[slot]) != 0;
            let share = self.planner.selectivity([&condition.expr], &is_local);
            shares.push((share / condition.derived_share).min(1.0));
        }
        shares.extend(
            keys.iter()
                .map(|(members, key)| self.key_share(*members, key)),
        );
        // Conditions between the same members are rarely independent, so each counts for less than the one before.
        shares.sort_by(f64::total_cmp);
        let share = shares
            .into_iter()
            .rev()
            .fold(1.0, |later: f64, share| share * later.sqrt());
        self.shares.borrow_mut().insert(positions.to_vec(), share);
        share
    }

    /// If a condition equates the columns of two members' tables: those members in order, and their columns.
    fn joined_columns<'e>(&self, condition: &'e Expr) -> Option<([Members; 2], [&'e Expr; 2])> {
        let ExprKind::Compare {
            comparison: Comparison::Equal,
            left,
            right,
        } = &condition.kind
        else {
            return None;
        };
        let writer = |column: &Expr| {
            self.planner.origin(column)?;
            Some(self.region.writers(&[column.as_column()?])).filter(|it| *it != 0)
        };
        match (writer(left)?, writer(right)?) {
            (first, second) if first < second => Some(([first, second], [left, right])),
            (second, first) if first < second => Some(([first, second], [right, left])),
            _ => None,
        }
    }

    /// The share of pairs of two members' rows that are equal in these columns.
    fn key_share(&self, members: [Members; 2], key: &[[&Expr; 2]]) -> f64 {
        let values = |side: usize| {
            let [columns] = key else {
                return self.planner.combinations(key.iter().map(|it| it[side]));
            };
            let member = members[side].trailing_zeros() as usize;
            let local = self.due(0, member, member).local;
            let rows = self
                .plan_member(member, local, &Goal::default())
                .estimate
                .rows;
            let values = self
                .planner
                .joined_values(columns[side], columns[1 - side], rows);
            values.unwrap_or(1.0)
        };
        1.0 / values(0).max(values(1))
    }

    fn build(&self, partial: &Partial) -> Node {
        let (left, member, right, method) = match &partial.way {
            Way::Start(node) => return (**node).clone(),
            Way::Join {
                left,
                member,
                right,
                method,
            } => (left, *member, (**right).clone(), *method),
        };
        let due = self.due(left.members, left.first, member);
        let (left, kind, conditions) = (
            self.build(left),
            self.region.members[member].kind,
            self.expressions(&due.joining),
        );
        let node = match (method, kind) {
            (Method::Loop, _) => left.join(kind, right, Vec::new()),
            (Method::HashMember, _) => self.planner.hash_join(kind, left, right, conditions),
            (Method::Merge(position), _) => {
                let merged = &self.region.conditions[position].expr;
                let keys = equality(merged, &self.region.members[member].writes)
                    .map(|(a, b)| vec![(a.clone(), b.clone())]);
                let others = conditions
                    .into_iter()
                    .filter(|condition| condition != merged)
                    .collect();
                Node::new(
                    Step::Join(Join {
                        hash: keys,
                        is_merge: true,
                        ..Join::new(kind, others)
                    }),
                    vec![left, right],
                )
            }
            (Method::HashSoFar, _) => {
                let turned = match kind {
                    JoinKind::Left => JoinKind::Right,
                    JoinKind::Semi => JoinKind::RightSemi,
                    JoinKind::Anti => JoinKind::RightAnti,
                    kind => kind,
                };
                self.planner.hash_join(turned, right, left, conditions)
            }
        };
        let node = self.planner.filter(
            Node {
                estimate: partial.estimate,
                ..node
            },
            self.expressions(&due.after),
        );
        Node {
            estimate: partial.estimate,
            ..node
        }
    }
}
