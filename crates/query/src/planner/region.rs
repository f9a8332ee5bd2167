//! Taking a tree of joins apart into a region: members that may be joined in many orders, and their conditions.
//!
//! The right side of a left, semi or anti join is one member, which owns that join's conditions. Such a join only adds
//! columns to its left rows or drops some of them, so it can be done at any point after the members that it reads.

use siding_values::{Comparison, Expr, ExprKind, Type};

use super::Planner;
use super::alternatives::{factor, plain_part};
use super::conditions::rejects_nulls;
use crate::plan::{JoinKind, Node, Slot, Slots, Step};

/// A set of members, one bit each.
pub type Members = u64;

pub struct Region<'a> {
    pub members: Vec<Member<'a>>,
    pub conditions: Vec<Condition>,
}

pub struct Member<'a> {
    pub node: &'a Node,
    pub kind: JoinKind,
    pub writes: Slots,
    pub is_repeatable: bool,
    /// The other members whose slots its node reads.
    pub lateral: Members,
    /// The other members that must come before it.
    pub requires: Members,
}

pub struct Condition {
    pub expr: Expr,
    pub reads: Members,
    /// The member whose outer, semi or anti join this belongs to. Otherwise it applies to the region's rows.
    pub owner: Option<usize>,
    /// The share of rows that is left by the filters which were derived from it.
    pub derived_share: f64,
}

impl<'a> Region<'a> {
    pub fn new(planner: &Planner, node: &'a Node, conditions: Vec<Expr>) -> Self {
        let mut region = Self {
            members: Vec::new(),
            conditions: Vec::new(),
        };
        region.add_conditions(&conditions, None);
        region.gather(planner, node, Members::BITS as usize);
        region.narrow_locks(planner);
        for condition in std::mem::take(&mut region.conditions) {
            region.add_opened(planner, condition);
        }
        for index in 0..region.conditions.len() {
            region.conditions[index].reads =
                region.writers(&region.conditions[index].expr.columns());
        }
        for index in 0..region.members.len() {
            let lateral = region.writers(&region.members[index].node.outer_reads([]));
            let owned = region
                .conditions
                .iter()
                .filter(|condition| condition.owner == Some(index));
            let requires =
                owned.fold(lateral, |all, condition| all | condition.reads) & !(1 << index);
            (
                region.members[index].lateral,
                region.members[index].requires,
            ) = (lateral, requires);
        }
        region
    }

    /// Adds a tree as at most `room` members.
    fn gather(&mut self, planner: &Planner, node: &'a Node, room: usize) {
        let is_movable = |conditions: &[Expr]| {
            !conditions
                .iter()
                .any(|condition| planner.is_volatile(condition))
        };
        match &node.step {
            Step::Filter(conditions) if is_movable(conditions) && !node.is_barrier => {
                self.add_conditions(conditions, None);
                self.gather(planner, &node.inputs[0], room);
            }
            Step::Join(join) if room > 1 && is_movable(&join.conditions) => {
                let general = self
                    .conditions
                    .iter()
                    .filter(|it| it.owner.is_none())
                    .map(|it| &it.expr);
                let before = self.members.len();
                match reduced(join.kind, &node.inputs, general) {
                    (JoinKind::Full, ..) => self.add_member(planner, node, JoinKind::Inner),
                    (JoinKind::Inner, left, right) => {
                        self.add_conditions(&join.conditions, None);
                        self.gather(planner, left, room - 1);
                        self.gather(planner, right, room - (self.members.len() - before));
                    }
                    (kind, left, right) => {
                        self.gather(planner, left, room - 1);
                        self.add_conditions(&join.conditions, Some(self.members.len()));
                        self.add_member(planner, right, kind);
                    }
                }
            }
            _ => self.add_member(planner, node, JoinKind::Inner),
        }
    }

    /// Adds what the conditions imply about a member that locks rows, such as `a = 2` given `a = b` and `b = 2`. Such a
    /// member is not run with the conditions of a join, so it would otherwise lock all of its rows.
    fn narrow_locks(&mut self, planner: &Planner) {
        let mut locking: Members = 0;
        for (index, member) in self.members.iter().enumerate() {
            member.node.walk(&mut |node| {
                // A semi join's columns are out of sight of the region's conditions.
                if matches!(node.step, Step::Lock(_)) && member.kind != JoinKind::Semi {
                    locking |= 1 << index;
                }
            });
        }
        if locking == 0 {
            return;
        }
        let sources = |expr: &Expr| self.writers(&expr.columns());
        let is_about_locks = |expr: &Expr| sources(expr) != 0 && sources(expr) & !locking == 0;
        let is_required = |member: &Member| matches!(member.kind, JoinKind::Inner | JoinKind::Semi);

        // What holds for each of the region's rows.
        let (mut facts, mut constants) = (Vec::new(), Vec::new());
        for (index, member) in self.members.iter().enumerate() {
            if is_required(member) && locking & (1 << index) == 0 {
                add_facts(member.node, &mut facts, &mut constants);
            }
        }
        for condition in &self.conditions {
            if (condition.owner).is_none_or(|owner| is_required(&self.members[owner])) {
                facts.push(condition.expr.clone());
            }
        }
        facts.retain(|fact| !planner.is_volatile(fact));
        constants
            .retain(|(_, value)| sources(value) & !locking == 0 && !planner.is_volatile(value));

        let mut implied = Vec::new();
        for fact in facts.iter_mut().filter(|fact| !is_about_locks(fact)) {
            if let Some(rewritten) = planner.rewritten(fact, &constants) {
                *fact = rewritten;
            }
            // One that reads no member is tested first, since it may guard another: `n <> 0 AND id / n > 1`.
            if sources(fact) == 0 || is_about_locks(fact) {
                implied.push(fact.clone());
            } else if matches!(fact.kind, ExprKind::Or(_)) {
                implied.extend(plain_part(fact, &is_about_locks));
            }
        }

        let mut equalities: Vec<(&Expr, &Expr)> = Vec::new();
        for fact in &facts {
            if let ExprKind::Compare {
                comparison: Comparison::Equal,
                left,
                right,
            } = &fact.kind
            {
                equalities.extend([(&**left, &**right), (&**right, &**left)]);
            }
        }
        let (mut fixed, mut links): (Vec<_>, Vec<_>) = equalities
            .into_iter()
            .filter(|(key, _)| sources(key) != 0)
            .partition(|(_, value)| sources(value) == 0);
        while let Some((key, value)) = fixed.pop() {
            for (_, other) in links.extract_if(.., |(side, _)| side.peel() == key.peel()) {
                fixed.push((other, value));
                if is_about_locks(other) {
                    implied.push(equal(other.clone(), value.clone()));
                }
            }
        }
        self.add_conditions(&implied, None);
    }

    /// Adds a condition and, if it is an OR across members, what that says about each. See `alternatives`.
    fn add_opened(&mut self, planner: &Planner, condition: Condition) {
        /// A filter that leaves more than this is not worth testing twice.
        const SHARE_MAX: f64 = 0.9;
        let (ExprKind::Or(branches), owner) = (&condition.expr.kind, condition.owner) else {
            return self.conditions.push(condition);
        };
        if self.writers(&condition.expr.columns()).count_ones() < 2 {
            return self.conditions.push(condition);
        }
        let (common, rest) = factor(branches, |it| planner.is_harmless(it));
        self.add_conditions(&common, owner);
        let Some(rest) = rest else { return };
        let (reads, mut derived_share) = (self.writers(&rest.columns()), 1.0);
        for index in 0..self.members.len() {
            let member = &self.members[index];
            let may_lose_rows = owner.map_or(member.kind == JoinKind::Inner, |it| it == index);
            let is_own = |part: &Expr| {
                self.writers(&part.columns()) == 1 << index && planner.is_harmless(part)
            };
            if may_lose_rows
                && reads != 1 << index
                && let Some(filter) = plain_part(&rest, &is_own)
                && let share = planner.selectivity([&filter], &|it| member.writes.contains(&it))
                && share < SHARE_MAX
            {
                derived_share *= share;
                self.add_conditions(&[filter], owner);
            }
        }
        self.conditions.push(Condition {
            expr: rest,
            derived_share,
            ..condition
        });
    }

    fn add_member(&mut self, planner: &Planner, node: &'a Node, kind: JoinKind) {
        let is_repeatable = planner.is_repeatable(node);
        self.members.push(Member {
            node,
            kind,
            writes: node.writes(),
            is_repeatable,
            lateral: 0,
            requires: 0,
        });
    }

    fn add_conditions(&mut self, conditions: &[Expr], owner: Option<usize>) {
        self.conditions
            .extend(conditions.iter().map(|expr| Condition {
                expr: expr.clone(),
                reads: 0,
                owner,
                derived_share: 1.0,
            }));
    }

    /// The members that write any of these slots.
    pub fn writers(&self, slots: &[Slot]) -> Members {
        let writes = |member: &Member| slots.iter().any(|slot| member.writes.contains(slot));
        self.members
            .iter()
            .enumerate()
            .filter(|(_, member)| writes(member))
            .fold(0, |all, (index, _)| all | 1 << index)
    }
}

/// Adds the conditions that a subquery's rows meet, and the values of one that has no FROM, or of a plain function.
///
/// A column that only renames another counts as equal to it, which is true wherever a condition equates it to a third.
fn add_facts(node: &Node, facts: &mut Vec<Expr>, constants: &mut Vec<(Slot, Expr)>) {
    match &node.step {
        Step::Values(values) if values.rows.len() == 1 => {
            return constants.extend(values.slots.iter().copied().zip(values.rows[0].clone()));
        }
        Step::Project(columns) if matches!(node.inputs[0].step, Step::Unit) => {
            return constants.extend_from_slice(columns);
        }
        Step::Expand(expand) if matches!(node.inputs[0].step, Step::Unit) => {
            if let [only] = &expand.calls[..]
                && !only.spread
                && matches!(&only.call.kind, ExprKind::Call { function, .. } if !function.returns_set)
            {
                constants.push((only.slots[0], only.call.clone()));
            }
            return;
        }
        Step::Project(columns) => {
            for (slot, expr) in columns.iter().filter(|(_, it)| it.as_column().is_some()) {
                facts.push(equal(Expr::column(*slot, expr.ty.clone()), expr.clone()));
            }
        }
        Step::Filter(conditions) => {
            // Those further in come first, since they may guard these.
            add_facts(&node.inputs[0], facts, constants);
            return facts.extend_from_slice(conditions);
        }
        _ => return,
    }
    add_facts(&node.inputs[0], facts, constants);
}

fn equal(left: Expr, right: Expr) -> Expr {
    let kind = ExprKind::Compare {
        comparison: Comparison::Equal,
        left: Box::new(left),
        right: Box::new(right),
    };
    Expr::new(kind, Type::BOOL)
}

/// What is left of a join, and its two sides, given that conditions above it may drop the rows that it makes up.
pub fn reduced<'n, 'e>(
    kind: JoinKind,
    sides: &'n [Node],
    above: impl Iterator<Item = &'e Expr> + Clone,
) -> (JoinKind, &'n Node, &'n Node) {
    let is_required = |side: &Node| {
        let nullable = side.writes();
        above
            .clone()
            .any(|condition| rejects_nulls(condition, &|slot| nullable.contains(&slot)))
    };
    let (left, right) = (&sides[0], &sides[1]);
    match kind {
        JoinKind::Full if is_required(left) => reduced(JoinKind::Left, sides, above),
        JoinKind::Full if is_required(right) => (JoinKind::Left, right, left),
        JoinKind::Left if is_required(right) => (JoinKind::Inner, left, right),
        _ => (kind, left, right),
    }
}
