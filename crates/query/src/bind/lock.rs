//! Binding FOR UPDATE and its kin, and noting what must be checked again when a locked row turns out to have changed.

use siding_syntax::ast::{self, LockWait};
use siding_tables::{RowLock, TableLock, Wait};
use siding_values::{Expr, ExprKind, Result, Test, Text, Type, bail, error};

use super::{Binder, at, is_volatile};
use crate::plan::{
    JoinKind, Lock, Node, Recheck, Slot, Slots, Step, SubqueryKind, TableSlots, add_reads,
    reads_any, substitute,
};

type TablesToLock = Vec<(TableSlots, RowLock, Wait)>;

impl Binder<'_> {
    pub(super) fn lock(&mut self, mut node: Node, clauses: &[ast::Locking]) -> Result<Node> {
        let mut tables: TablesToLock = Vec::new();
        for clause in clauses {
            let mode = clause.strength;
            let name = match mode {
                RowLock::KeyShare => "FOR KEY SHARE",
                RowLock::Share => "FOR SHARE",
                RowLock::NoKeyUpdate => "FOR NO KEY UPDATE",
                RowLock::Update => "FOR UPDATE",
            };
            let wait = match clause.wait {
                LockWait::Wait => Wait::Block,
                LockWait::SkipLocked => Wait::Skip,
                LockWait::NoWait => Wait::Fail,
            };
            for table in self.tables_to_lock(&node, clause, name)? {
                self.need_lock(table.table.oid, TableLock::RowShare);
                self.uses.writes |= !table.table.is_temporary();
                match tables
                    .iter_mut()
                    .find(|(known, ..)| known.first == table.first)
                {
                    Some((_, known_mode, known_wait)) => {
                        *known_mode = mode.max(*known_mode);
                        *known_wait = if *known_wait == Wait::Fail || wait == Wait::Block {
                            *known_wait
                        } else {
                            wait
                        };
                    }
                    None => {
                        let entry = self.need_to_lock(&table);
                        if let Some(secured) = entry.and_then(|it| self.secured(&table, it)) {
                            self.hide_rows(&mut node, &secured, ast::PolicyCommand::Update)?;
                        }
                        tables.push((table, mode, wait))
                    }
                }
            }
        }
        if !tables.is_empty() {
            self.compute_apart(&node);
        }
        self.with_locks(node, tables)
    }

    /// Has the subqueries that stand apart compute what they take from a row before that row is locked, and may change.
    fn compute_apart(&mut self, node: &Node) {
        if !node.stands_apart {
            return node.inputs.iter().for_each(|it| self.compute_apart(it));
        }
        let Step::Project(columns) = &node.step else {
            return;
        };
        let own = node.writes();
        for (slot, expr) in columns {
            if reads_any(expr, |read| !own.contains(&read)) {
                // The planner defers only slots that have names.
                self.slots[*slot].name = Text::default();
            }
        }
    }

    fn tables_to_lock(
        &mut self,
        node: &Node,
        clause: &ast::Locking,
        name: &str,
    ) -> Result<Vec<TableSlots>> {
        let mut ranges = Vec::new();
        for relation in &clause.of {
            let item = self
                .level()
                .items
                .iter()
                .find(|item| item.name == relation.name);
            let missing = || {
                error!(
                    UNDEFINED_TABLE,
                    "relation \"{}\" in {name} clause not found in FROM clause", relation.name
                )
            };
            ranges.push(
                item.ok_or_else(missing)
                    .map_err(at(relation.position))?
                    .slots
                    .clone(),
            );
        }
        let is_chosen = |table: &TableSlots| {
            ranges.is_empty() || ranges.iter().any(|range| range.contains(&table.first))
        };
        let mut found = Vec::new();
        find_tables(node, None, &mut found);
        let mut tables = Vec::new();
        for (table, obstacle) in found.into_iter().filter(|(table, _)| is_chosen(table)) {
            if let Some(obstacle) = obstacle {
                bail!(FEATURE_NOT_SUPPORTED, "{name} {obstacle}");
            }
            tables.push(table.clone());
        }
        Ok(tables)
    }

    /// Locks the rows that a node gives.
    ///
    /// Those of a subquery with a LIMIT are locked under it, so that a row which is skipped or has changed does not count.
    fn with_locks(&mut self, mut node: Node, mut tables: TablesToLock) -> Result<Node> {
        self.lock_under_limits(&mut node, &mut tables)?;
        if tables.is_empty() {
            return Ok(node);
        }
        let mut locked_below = Vec::new();
        self.lock_before_use(&mut node, &mut tables, &mut locked_below)?;
        let lock = Lock {
            locked_below,
            ..self.new_lock(&mut node, tables)?
        };
        Ok(node.then(Step::Lock(lock)))
    }

    fn new_lock(&mut self, node: &mut Node, tables: TablesToLock) -> Result<Lock> {
        let locked = Vec::from_iter(tables.iter().map(|(table, ..)| table.first));
        let recheck = match locked.is_empty() {
            true => Vec::new(),
            false => self.recheck(node, &locked)?,
        };
        Ok(Lock {
            tables,
            recheck,
            ..Lock::default()
        })
    }

    /// Locks the rows of a subquery that stands apart before they are joined or sorted, as PostgreSQL does. A row that
    /// has changed then finds its new partners and its new place. Those tables move from `tables` to `done`.
    ///
    /// SKIP LOCKED is left out. It waits for nothing, and should leave to others the rows that it does not return.
    fn lock_before_use(
        &mut self,
        node: &mut Node,
        tables: &mut TablesToLock,
        done: &mut Vec<TableSlots>,
    ) -> Result<()> {
        if let Step::Filter(conditions) = &mut node.step {
            // The planner takes the other conditions below the locks, but never moves a volatile one.
            conditions.retain(|condition| {
                !(is_volatile(condition, &self.subqueries)
                    && self.test_before_lock(&mut node.inputs[0], condition, tables))
            });
        }
        let joins_or_sorts = matches!(node.step, Step::Join(_) | Step::Sort(_));
        for input in &mut node.inputs {
            self.lock_before_use(input, tables, done)?;
            if joins_or_sorts && comes_from_apart(input) {
                let below = input.writes();
                let own: TablesToLock = tables
                    .extract_if(.., |(table, _, wait)| {
                        below.contains(&table.first) && *wait != Wait::Skip
                    })
                    .collect();
                if !own.is_empty() {
                    done.extend(own.iter().map(|(table, ..)| table.clone()));
                    let lock = self.new_lock(input, own)?;
                    *input = input.take().then(Step::Lock(lock));
                }
            }
            node.height = node.height.max(input.height + 1);
        }
        Ok(())
    }

    /// Tests a join's condition on the one subquery that it reads, if that is about to be locked. Says whether it was moved.
    fn test_before_lock(&self, node: &mut Node, condition: &Expr, tables: &TablesToLock) -> bool {
        let sides = match &node.step {
            Step::Join(join) if join.kind == JoinKind::Inner => 2,
            Step::Join(join) if join.kind == JoinKind::Left => 1,
            _ => return false,
        };
        let joined = node.writes();
        for side in &mut node.inputs[..sides] {
            let own = side.writes();
            if !reads_any(condition, |slot| own.contains(&slot))
                || reads_any(condition, |slot| {
                    joined.contains(&slot) && !own.contains(&slot)
                })
            {
                continue;
            }
            if !comes_from_apart(side) {
                return self.test_before_lock(side, condition, tables);
            }
            let is_locked = (tables.iter())
                .any(|(table, _, wait)| own.contains(&table.first) && *wait != Wait::Skip);
            if is_locked {
                *side = side.take().filter(vec![condition.clone()]);
            }
            return is_locked;
        }
        false
    }

    /// Takes from `tables` those that it has dealt with.
    fn lock_under_limits(&mut self, node: &mut Node, tables: &mut TablesToLock) -> Result<()> {
        if matches!(node.step, Step::Limit(_)) {
            let below = node.writes();
            let own = tables
                .extract_if(.., |(table, ..)| below.contains(&table.first))
                .collect();
            node.inputs[0] = self.with_locks(node.inputs[0].take(), own)?;
        } else {
            for input in &mut node.inputs {
                self.lock_under_limits(input, tables)?;
            }
        }
        for input in &node.inputs {
            node.height = node.height.max(input.height + 1);
        }
        Ok(())
    }
}

/// Lists the tables under a node, each with the reason why its rows cannot be locked, if there is one.
fn find_tables<'a>(
    node: &'a Node,
    obstacle: Option<&'static str>,
    found: &mut Vec<(&'a TableSlots, Option<&'static str>)>,
) {
    if node.is_named_query {
        return;
    }
    if let Step::Scan(scan) = &node.step {
        found.push((&scan.slots, obstacle));
    }
    for (position, input) in node.inputs.iter().enumerate() {
        let own = match &node.step {
            Step::Aggregate(_) => Some("is not allowed with GROUP BY or aggregate functions"),
            Step::Window(_) => Some("is not allowed with window functions"),
            Step::Distinct { .. } => Some("is not allowed with DISTINCT clause"),
            Step::Expand(_) => {
                Some("is not allowed with set-returning functions in the target list")
            }
            Step::Append | Step::Compare { .. } => {
                Some("is not allowed with UNION/INTERSECT/EXCEPT")
            }
            Step::Join(join)
                if join.kind == JoinKind::Full
                    || (join.kind == JoinKind::Left && position == 1) =>
            {
                Some("cannot be applied to the nullable side of an outer join")
            }
            _ => None,
        };
        find_tables(input, obstacle.or(own), found);
    }
}

/// Whether a query does more than join, filter and compute, so that it [stands apart](Node::stands_apart).
pub(super) fn needs_own_plan(query: &Node) -> bool {
    match &query.step {
        // That is a subquery in its FROM.
        _ if query.stands_apart => false,
        Step::Filter(_) | Step::Project(_) => needs_own_plan(&query.inputs[0]),
        // Over nothing, it may be a function in its FROM.
        Step::Expand(_) => !matches!(query.inputs[0].step, Step::Unit),
        Step::Aggregate(_)
        | Step::Distinct { .. }
        | Step::Limit(_)
        | Step::Lock(_)
        | Step::Sort(_)
        | Step::Window(_) => true,
        _ => false,
    }
}

/// Whether a node's rows are those of a subquery that stands apart, perhaps filtered or with more columns.
fn comes_from_apart(node: &Node) -> bool {
    let passes_rows_on = matches!(node.step, Step::Filter(_) | Step::Project(_));
    node.stands_apart || (passes_rows_on && comes_from_apart(&node.inputs[0]))
}

/// How large a condition may grow by being rewritten for an earlier step of a recheck.
const SUBSTITUTION_LIMIT: usize = 200;

/// What a union must know of the steps that are rechecked after it.
#[derive(Default)]
struct Later {
    /// Their conditions, as far as those can be tested already.
    conditions: Vec<Expr>,
    /// The slots that their other conditions depend on.
    untested: Slots,
    /// On the right side of a left join: a test that fails if the join made the row up.
    is_present: Option<Expr>,
}

impl Later {
    /// Goes back over one more step.
    fn include(&mut self, step: &Recheck) {
        match step {
            Recheck::Test(condition) => self.conditions.insert(0, condition.clone()),
            Recheck::Compute(slot, expr) => {
                self.give_up(|condition| {
                    reads_any(condition, |read| read == *slot)
                        && expr.size() > 1
                        && condition.size() * expr.size() > SUBSTITUTION_LIMIT
                });
                for condition in &mut self.conditions {
                    if reads_any(condition, |read| read == *slot) {
                        substitute(condition, &[(*slot, expr.clone())]);
                    }
                }
                if self.untested.remove(slot) {
                    add_reads(expr, &mut self.untested);
                }
            }
            Recheck::Optional { slots, .. } | Recheck::Rerun { slots, .. } => {
                self.give_up(|condition| reads_any(condition, |read| slots.contains(&read)));
                // A union with no row fails the recheck. A left join matters only if its columns are tested.
                if matches!(step, Recheck::Rerun { .. })
                    || slots.iter().any(|slot| self.untested.contains(slot))
                {
                    step.for_each_expression(&mut |expr| add_reads(expr, &mut self.untested));
                }
            }
        }
    }

    /// Keeps only the slots of the conditions that match.
    fn give_up(&mut self, matches: impl Fn(&Expr) -> bool) {
        for condition in self.conditions.extract_if(.., |it| matches(it)) {
            add_reads(&condition, &mut self.untested);
        }
    }
}

impl Binder<'_> {
    /// The conditions and computations that led to a node's rows, in order. `locked` has the first slot of each locked table.
    pub(super) fn recheck(&mut self, node: &mut Node, locked: &[Slot]) -> Result<Vec<Recheck>> {
        self.inline_named_unions(node);
        self.recheck_before(&mut Later::default(), node, locked)
    }

    /// Puts a query of WITH that has a union to run again in the place of its only reference, which the planner would
    /// do too late for the recheck. Says whether the node has such a union.
    fn inline_named_unions(&mut self, node: &mut Node) -> bool {
        match &node.step {
            _ if node.stands_apart => false,
            Step::Append => true,
            Step::Common(scan) => {
                let table = self.common_tables[scan.id].as_ref();
                let Some(table) = table.filter(|table| table.inline) else {
                    return false;
                };
                // The original stays, since the rest of the statement may yet read it.
                let mut copy = table.node.clone();
                let has_union = self.inline_named_unions(&mut copy);
                if has_union {
                    self.note_copied_references(&copy);
                    *node = Node {
                        is_named_query: true,
                        ..copy
                    };
                }
                has_union
            }
            Step::Filter(_) | Step::Join(_) | Step::Project(_) | Step::Sort(_) => {
                let mut has_union = false;
                for input in &mut node.inputs {
                    has_union |= self.inline_named_unions(input);
                }
                has_union
            }
            _ => false,
        }
    }

    /// Tells the queries of WITH that a copy reads that their reference is no longer the only one.
    fn note_copied_references(&mut self, copy: &Node) {
        copy.walk(&mut |node| {
            if let Step::Common(scan) = &node.step
                && let Some(Some(table)) = self.common_tables.get_mut(scan.id)
            {
                table.is_rechecked = true;
            }
        });
    }

    /// Works from the last step to the first, and includes each in `later`.
    fn recheck_before(
        &mut self,
        later: &mut Later,
        node: &Node,
        locked: &[Slot],
    ) -> Result<Vec<Recheck>> {
        if node.stands_apart && !node.writes().iter().any(|slot| locked.contains(slot)) {
            return Ok(Vec::new());
        }
        let tests = |conditions: &[Expr]| conditions.iter().cloned().map(Recheck::Test).collect();
        let (inputs, mut steps): (&[Node], Vec<Recheck>) = match &node.step {
            Step::Filter(conditions) => (&node.inputs, tests(conditions)),
            Step::Project(all) => (
                &node.inputs,
                all.iter()
                    .map(|(slot, expr)| Recheck::Compute(*slot, expr.clone()))
                    .collect(),
            ),
            Step::Join(join) if join.kind == JoinKind::Inner => {
                (&node.inputs, tests(&join.conditions))
            }
            Step::Join(join) if join.kind == JoinKind::Left => (
                &node.inputs[..1],
                vec![self.recheck_partner(&node.inputs[1], &join.conditions, later)?],
            ),
            Step::Append => (&[], self.recheck_union(node, later)?),
            Step::Restart(_) | Step::Sort(_) | Step::Limit(_) | Step::Lock(_) => {
                (&node.inputs, Vec::new())
            }
            _ => (&[], Vec::new()),
        };
        for step in steps.iter().rev() {
            later.include(step);
        }
        for input in inputs.iter().rev() {
            let mut earlier = self.recheck_before(later, input, locked)?;
            earlier.append(&mut steps);
            steps = earlier;
        }
        Ok(steps)
    }

    /// Whether the right row of a left join still matches. As in PostgreSQL, another partner is looked for only in a union.
    fn recheck_partner(
        &mut self,
        right: &Node,
        conditions: &[Expr],
        above: &Later,
    ) -> Result<Recheck> {
        let mut has_union = false;
        right.walk(&mut |node| has_union |= matches!(node.step, Step::Append));
        let mut steps = Vec::new();
        // The right side cannot be locked, so otherwise its own conditions can only have changed if it is lateral.
        if has_union || !right.outer_reads([]).is_empty() {
            // A partner that fails a condition above the join is still a partner, so that cannot filter the union.
            let mut untested = above.untested.clone();
            for condition in &above.conditions {
                add_reads(condition, &mut untested);
            }
            let mut later = Later {
                conditions: conditions.to_vec(),
                untested,
                is_present: self.presence_marker(right).map(is_not_null),
            };
            add_presence_tests(right, later.is_present.as_ref(), &mut steps);
            steps.extend(self.recheck_before(&mut later, right, &[])?);
        }
        steps.extend(conditions.iter().cloned().map(Recheck::Test));
        Ok(Recheck::Optional {
            steps,
            slots: right.writes().into_iter().collect(),
        })
    }

    /// The column that `make_nullable` adds to a side of a join which has more than tables.
    fn presence_marker(&self, side: &Node) -> Option<Expr> {
        let Step::Project(columns) = &side.step else {
            return None;
        };
        let (slot, expr) = columns.first()?;
        let is_marker = self.slots[*slot].name.is_empty() && *expr == Expr::boolean(true);
        is_marker.then(|| self.read(*slot))
    }

    /// Copies a UNION ALL into a subquery, with the later conditions on its columns, so that it can be run again.
    fn recheck_union(&mut self, union: &Node, later: &Later) -> Result<Vec<Recheck>> {
        // Every branch ends by writing the union's columns.
        let slots = match &union.inputs[0].step {
            Step::Project(columns) => columns.iter().map(|(slot, _)| *slot).collect(),
            _ => Vec::new(),
        };
        let (mut conditions, mut untested) = (Vec::new(), later.untested.clone());
        for condition in &later.conditions {
            if is_volatile(condition, &self.subqueries) {
                add_reads(condition, &mut untested);
            } else if reads_any(condition, |read| slots.contains(&read)) {
                conditions.push(condition.clone());
            }
        }
        if !slots.iter().any(|slot| untested.contains(slot)) {
            untested.clear();
        }
        untested.retain(|slot| !slots.contains(slot));
        let copy = union.clone().filter(conditions);
        if untested.is_empty() && copy.outer_reads([]).is_empty() {
            // No locked row can affect it.
            return Ok(Vec::from_iter(later.is_present.clone().map(Recheck::Test)));
        }
        self.note_copied_references(&copy);
        let row = Expr::row(slots.iter().map(|slot| self.read(*slot)).collect());
        let ty = row.ty.array()?;
        Ok(vec![Recheck::Rerun {
            rows: self.note_subquery(SubqueryKind::Array, copy, row, Vec::new(), ty),
            slots,
            tied_to: untested.into_iter().map(|slot| self.read(slot)).collect(),
            is_present: later.is_present.clone().unwrap_or(Expr::boolean(true)),
        }])
    }
}

/// Tests that fail if the join made the row up, so that its computed columns stay NULL. `is_present` is the test for
/// rows that come from no table.
fn add_presence_tests(node: &Node, is_present: Option<&Expr>, steps: &mut Vec<Recheck>) {
    let inputs = match &node.step {
        _ if node.stands_apart => None,
        Step::Scan(scan) => {
            let row_id = Expr::column(scan.slots.row_id(), Type::UUID);
            return steps.push(Recheck::Test(is_not_null(row_id)));
        }
        // These are run again, and may have a row now.
        Step::Unit | Step::Append => return,
        Step::Join(join) if join.kind == JoinKind::Inner => Some(&node.inputs[..]),
        Step::Join(join) if join.kind == JoinKind::Left => Some(&node.inputs[..1]),
        Step::Filter(_)
        | Step::Project(_)
        | Step::Restart(_)
        | Step::Sort(_)
        | Step::Limit(_)
        | Step::Lock(_) => Some(&node.inputs[..]),
        _ => None,
    };
    let Some(inputs) = inputs else {
        return steps.extend(is_present.cloned().map(Recheck::Test));
    };
    for input in inputs {
        add_presence_tests(input, is_present, steps);
    }
}

fn is_not_null(operand: Expr) -> Expr {
    let kind = ExprKind::Is {
        operand: Box::new(operand),
        test: Test::NotNull,
    };
    Expr::new(kind, Type::BOOL)
}
