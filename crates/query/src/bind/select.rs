//! Binding SELECT.
//!
//! The steps are stacked in SQL's order: FROM, WHERE, grouping, HAVING, windows, DISTINCT, ORDER BY,
//! set-returning functions, row locks and LIMIT. The select list is left as expressions, so that it is evaluated only for the rows
//! that get past all of them.

use siding_syntax::ast;
use siding_values::{Expr, ExprKind, Result, bail};

use super::call::check_equality;
use super::expression::is_set_call;
use super::scope::{Column, Place};
use super::window::apply_windows;
use super::{Binder, Output, is_volatile};
use crate::plan::{Expand, FrameBound, Node, SetCall, Slot, SortKey, Step, Window};

/// PostgreSQL's limit on a select list.
const TARGET_LIMIT: usize = 1664;

/// The expressions that are evaluated after grouping.
struct Clauses {
    columns: Vec<Column>,
    order: Vec<SortKey>,
    distinct_on: Vec<Expr>,
}

impl Clauses {
    fn expressions(&mut self) -> impl Iterator<Item = &mut Expr> {
        let columns = self.columns.iter_mut().map(|column| &mut column.expr);
        columns
            .chain(self.order.iter_mut().map(|key| &mut key.expr))
            .chain(&mut self.distinct_on)
    }
}

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &ast::Select, query: &ast::Query) -> Result<Output> {
        let source = self.from(None, &select.from)?;
        if !select.group_by.is_empty() || select.distinct != ast::Distinct::No {
            self.level().subqueries = Some(Vec::new());
        }
        self.name_windows(&select.windows)?;
        let mut columns = self.targets(Place::SELECT_LIST, &select.targets)?;
        if select.distinct == ast::Distinct::Rows {
            self.note_compared_rows(columns.len());
        }
        self.tell_volatile_columns_apart(&mut columns);
        let remembered = self.level().subqueries.take();
        let mut node = source.filter(self.filter(&select.filter)?);
        self.level().subqueries = remembered;
        let mut having = select
            .having
            .as_ref()
            .map(|having| self.condition(Place::HAVING, having))
            .transpose()?;
        self.level().repeats_select_list = true;
        let order = self.placed(Place::SELECT_LIST, |binder| {
            binder.order_by(&query.order_by, &mut columns)
        })?;
        let group_by = self.group_by(select, &mut columns)?;
        let distinct_on = self.distinct_on(&select.distinct, &mut columns)?;
        let mut clauses = Clauses {
            columns,
            order,
            distinct_on,
        };

        let level = self.level();
        let mut windows = std::mem::take(&mut level.windows);
        if group_by.is_some()
            || having.is_some()
            || !level.aggregates.is_empty()
            || !level.groupings.is_empty()
        {
            let above = clauses
                .expressions()
                .chain(&mut having)
                .chain(windows.iter_mut().flat_map(|it| it.expressions_mut()));
            node = self.group(node, group_by.unwrap_or_default(), above.collect())?;
        }
        node = node.filter(having.map(Expr::conjuncts).unwrap_or_default());
        node = self.compute_window_keys(node, &mut windows, &mut clauses);
        node = apply_windows(node, windows);
        // As in PostgreSQL, sets that nothing is ordered or told apart by are expanded only afterwards.
        let is_unordered = clauses.order.is_empty() && !clauses.distinct_on.is_empty();
        let mut keys = clauses
            .order
            .iter()
            .map(|key| &key.expr)
            .chain(&clauses.distinct_on);
        if select.distinct == ast::Distinct::Rows
            || keys.any(|key| key.any(&mut is_set_call))
            || is_unordered
        {
            node = self.expand_sets(node, &mut clauses.expressions().collect::<Vec<_>>());
        }
        node = match &select.distinct {
            ast::Distinct::No => self.sort(node, &mut clauses),
            ast::Distinct::Rows => self.distinct_rows(node, &mut clauses)?,
            ast::Distinct::On(_) => self.first_of_each(node, &mut clauses)?,
        };
        node = self.expand_sets(
            node,
            &mut clauses
                .columns
                .iter_mut()
                .map(|column| &mut column.expr)
                .collect::<Vec<_>>(),
        );
        node = self.lock(node, &query.locking)?;
        if query.offset.is_some() {
            node = self.compute_volatile_columns(node, &mut clauses.columns);
        }
        Ok(Output {
            node: self.limit(node, query, &clauses.order)?,
            columns: clauses.columns,
        })
    }

    /// As in PostgreSQL, the rows that OFFSET skips have their effects too.
    fn compute_volatile_columns(&mut self, node: Node, columns: &mut [Column]) -> Node {
        let mut assignments = Vec::new();
        for column in columns {
            if is_volatile(&column.expr, &self.subqueries) {
                let slot = self.new_slot("", "", column.expr.ty.clone());
                assignments.push((slot, std::mem::replace(&mut column.expr, self.read(slot))));
            }
        }
        node.project(assignments)
    }

    /// Two columns that both say `random()` are two values, but all later steps find a column by its expression.
    /// So each repeat is wrapped in one more cast that does nothing.
    fn tell_volatile_columns_apart(&self, columns: &mut [Column]) {
        for position in (1..columns.len()).rev() {
            let (earlier, rest) = columns.split_at_mut(position);
            let expr = &mut rest[0].expr;
            if !is_volatile(expr, &self.subqueries) {
                continue;
            }
            let repeats = earlier.iter().filter(|it| it.expr == *expr).count();
            for _ in 0..repeats {
                let inner = std::mem::replace(expr, Expr::boolean(false));
                *expr = inner.relabelled();
            }
        }
    }

    /// Binds a select list or RETURNING.
    pub(super) fn targets(&mut self, place: Place, targets: &[ast::Target]) -> Result<Vec<Column>> {
        let mut columns = Vec::with_capacity(targets.len());
        for target in targets {
            let mut bound = self.placed(place, |binder| binder.columns(&target.expr))?;
            if let (Some(alias), false) = (
                &target.alias,
                matches!(target.expr, ast::Expr::Star(..) | ast::Expr::AllFields(_)),
            ) {
                bound[0].name = alias.into();
            }
            columns.append(&mut bound);
            if columns.len() > TARGET_LIMIT {
                bail!(
                    TOO_MANY_COLUMNS,
                    "target lists can have at most {TARGET_LIMIT} entries"
                );
            }
        }
        Ok(columns)
    }

    fn distinct_on(
        &mut self,
        distinct: &ast::Distinct,
        columns: &mut [Column],
    ) -> Result<Vec<Expr>> {
        let ast::Distinct::On(keys) = distinct else {
            return Ok(Vec::new());
        };
        self.placed(Place::SELECT_LIST, |binder| {
            keys.iter()
                .map(|key| binder.output_or_expression(key, columns, "DISTINCT ON"))
                .collect()
        })
    }

    /// Takes the set-returning functions out of some expressions and into steps above `node`, innermost first.
    pub(super) fn expand_sets(&mut self, mut node: Node, expressions: &mut [&mut Expr]) -> Node {
        loop {
            let mut calls: Vec<SetCall> = Vec::new();
            // Volatile calls are shared only where a whole expression is repeated, as a column is by ORDER BY.
            let mut volatile: Vec<(Expr, Expr)> = Vec::new();
            for expr in expressions.iter_mut() {
                if !expr.any(&mut is_set_call) {
                    continue;
                }
                if let Some((_, after)) = volatile.iter().find(|(before, _)| before == &**expr) {
                    **expr = after.clone();
                    continue;
                }
                let before = is_volatile(expr, &self.subqueries).then(|| expr.clone());
                self.take_innermost_sets(expr, &mut calls);
                volatile.extend(before.map(|before| (before, expr.clone())));
            }
            if calls.is_empty() {
                return node;
            }
            node = node.then(Step::Expand(Expand {
                calls,
                ordinality: None,
            }));
        }
    }

    /// Says whether there were any.
    fn take_innermost_sets(&mut self, expr: &mut Expr, calls: &mut Vec<SetCall>) -> bool {
        let mut found = false;
        for child in expr.children_mut() {
            found |= self.take_innermost_sets(child, calls);
        }
        if found || !is_set_call(expr) {
            return found;
        }
        let slot = calls
            .iter()
            .find(|known| known.call == *expr && !is_volatile(expr, &self.subqueries))
            .map(|known| known.slots[0])
            .unwrap_or_else(|| {
                let slot = self.new_slot("", "", expr.ty.clone());
                calls.push(SetCall {
                    call: expr.clone(),
                    slots: vec![slot],
                    spread: false,
                    is_kept: false,
                });
                slot
            });
        *expr = self.read(slot);
        true
    }

    /// Computes some expressions into slots, and makes all the clauses read them there.
    fn compute(&mut self, node: Node, expressions: Vec<Expr>, clauses: &mut Clauses) -> Node {
        let mut assignments = Vec::new();
        for expr in expressions
            .into_iter()
            .filter(|expr| !matches!(expr.kind, ExprKind::Column(_)))
        {
            let slot = self.new_slot("", "", expr.ty.clone());
            let mut is_used = false;
            for user in clauses.expressions().filter(|user| **user == expr) {
                (*user, is_used) = (self.read(slot), true);
            }
            assignments.extend(is_used.then_some((slot, expr)));
        }
        node.project(assignments)
    }

    /// A window's keys are read by its sort and again by the window, so volatile ones are computed into slots first.
    /// As in PostgreSQL, a column of the result that equals such a key shows the same value.
    fn compute_window_keys(
        &mut self,
        node: Node,
        windows: &mut [Window],
        clauses: &mut Clauses,
    ) -> Node {
        let mut assignments: Vec<(Slot, Expr)> = Vec::new();
        for window in windows.iter() {
            for key in window
                .partition
                .iter()
                .chain(window.order.iter().map(|key| &key.expr))
            {
                if is_volatile(key, &self.subqueries)
                    && assignments.iter().all(|(_, known)| known != key)
                {
                    assignments.push((self.new_slot("", "", key.ty.clone()), key.clone()));
                }
            }
        }
        let read_slot = |user: &mut Expr| {
            if let Some((slot, _)) = assignments.iter().find(|(_, key)| key == user) {
                *user = self.read(*slot);
            }
        };
        clauses.expressions().for_each(read_slot);
        for window in windows {
            window.partition.iter_mut().for_each(read_slot);
            window
                .order
                .iter_mut()
                .for_each(|key| read_slot(&mut key.expr));
            for call in &mut window.calls {
                for bound in [&mut call.frame.start, &mut call.frame.end] {
                    if let FrameBound::Distance { key, edge, .. } = bound {
                        replace_within(key, &read_slot);
                        replace_within(edge, &read_slot);
                    }
                }
            }
        }
        node.project(assignments)
    }

    /// A key that is volatile must not be evaluated again for the select list, and one with a subquery should not be.
    fn sort(&mut self, node: Node, clauses: &mut Clauses) -> Node {
        let is_costly = |expr: &&Expr| {
            is_volatile(expr, &self.subqueries)
                || expr.any(&mut |part| matches!(part.kind, ExprKind::Subquery { .. }))
        };
        let costly = clauses
            .order
            .iter()
            .map(|key| &key.expr)
            .filter(is_costly)
            .cloned()
            .collect();
        self.compute(node, costly, clauses)
            .sort(clauses.order.clone())
    }

    fn distinct_rows(&mut self, node: Node, clauses: &mut Clauses) -> Result<Node> {
        for column in &mut clauses.columns {
            column.expr = column.expr.clone().settle(self)?;
            check_equality(&column.expr.ty)?;
        }
        let selected = |clauses: &Clauses| {
            clauses
                .columns
                .iter()
                .map(|column| column.expr.clone())
                .collect::<Vec<_>>()
        };
        let keys = selected(clauses);
        if !clauses.order.iter().all(|key| keys.contains(&key.expr)) {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
            );
        }
        let node = self.compute(node, keys, clauses);
        Ok(node
            .then(Step::Distinct {
                keys: selected(clauses),
                adjacent: false,
            })
            .sort(clauses.order.clone()))
    }

    /// DISTINCT ON. Its keys must lead the order, and those that the order lacks are added to it.
    fn first_of_each(&mut self, node: Node, clauses: &mut Clauses) -> Result<Node> {
        let leading = clauses
            .order
            .iter()
            .take_while(|key| clauses.distinct_on.contains(&key.expr))
            .count();
        let has_others = leading < clauses.order.len();
        for key in &clauses.distinct_on {
            check_equality(&key.ty)?;
            let is_leading = clauses.order[..leading]
                .iter()
                .any(|known| known.expr == *key);
            if !is_leading && has_others {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
                );
            } else if !is_leading {
                clauses.order.push(SortKey::ascending(key.clone()));
            }
        }
        Ok(self.sort(node, clauses).then(Step::Distinct {
            keys: clauses.distinct_on.clone(),
            adjacent: true,
        }))
    }
}

/// Offers an expression to `replace`, and then each of its parts.
fn replace_within(expr: &mut Expr, replace: &impl Fn(&mut Expr)) {
    replace(expr);
    for child in expr.children_mut() {
        replace_within(child, replace);
    }
}
