//! What each value that leaves a statement is made of, so that the session can keep private values from all tablets.

use std::collections::BTreeSet;

use siding_tables::Oid;
use siding_values::{Expr, ExprKind, Type};

use super::Origins;
use crate::Command;
use crate::bind::Bound;
use crate::plan::{Action, Slot, Step, VirtualScan};

/// What some values are made of. What only chooses rows is not among that.
#[derive(Debug, Default)]
pub struct Ingredients {
    pub tables: BTreeSet<Oid>,
    pub parameters: BTreeSet<usize>,
    /// Whether a setting, or the result of a user's function, is among them.
    pub has_call: bool,
    /// Whether the values of a [listed row](crate::Host::note_listed_row) are, or those of a row that is read by its id.
    pub has_listed_row: bool,
}

/// The ways by which values leave a statement.
#[derive(Debug)]
pub struct Flows {
    pub result: Ingredients,
    /// What it passes to users' functions, by function.
    pub arguments: Vec<(Oid, Ingredients)>,
    /// What it stores, by relation.
    pub stored: Vec<(Oid, Ingredients)>,
}

impl VirtualScan {
    /// Those of its slots that can have any table's values, as `row_data` of `siding.conflicts` does.
    pub(crate) fn slots_of_listed_rows(&self) -> impl Iterator<Item = Slot> {
        let columns = (self.first..).zip(&self.relation.columns);
        columns
            .filter(|(_, it)| self.relation.schema == "siding" && it.ty.is(&Type::JSONB))
            .map(|(slot, _)| slot)
    }
}

impl Flows {
    pub(crate) fn of<'a>(bound: &'a Bound) -> Self {
        let (plan, mut origins) = (&bound.plan, Origins::new(&bound.plan));
        let mut expressions = Vec::from_iter(&plan.outputs);
        expressions.extend(plan.subqueries.iter().flatten().map(|it| &it.result));
        let (mut stored, mut listed) = (Vec::new(), Vec::new());
        let (mut scans, mut aggregates) = (Vec::new(), Vec::new());
        plan.walk(&mut |node| {
            node.step
                .for_each_expression(&mut |it| expressions.push(it));
            match &node.step {
                Step::Virtual(scan) => {
                    listed.extend(scan.slots_of_listed_rows());
                    scans.push(scan);
                }
                Step::Aggregate(groups) => {
                    aggregates.extend(groups.calls.iter().map(|it| (it.slot, &it.aggregate)));
                }
                Step::Window(window) => {
                    aggregates.extend(window.calls.iter().map(|it| (it.slot, &it.function)));
                }
                _ => {}
            }
            let Step::Write(write) = &node.step else {
                return;
            };
            let mut values = Vec::new();
            for clause in write.all_clauses() {
                match &clause.action {
                    Action::Insert(row) => values.extend(row),
                    Action::Update { columns, .. } => values.extend(columns.iter().map(|it| &it.1)),
                    Action::Nothing | Action::Delete => {}
                }
            }
            // RETURNING can pass on what the statement has just stored.
            for (slot, value) in &write.returning {
                let formulas = origins.formulas.entry(*slot).or_default();
                formulas.extend(&values);
                if write.command == Command::Insert {
                    formulas.push(value);
                }
            }
            stored.push((write, values));
        });
        aggregates.retain(|(_, it)| bound.catalog.function(it.function.oid).is_some());

        // The session follows values through these as they run.
        let traced_function = |part: &Expr| match &part.kind {
            ExprKind::Call { function, .. } => {
                let is_traced = bound.catalog.function(function.oid).is_some()
                    || matches!(&*function.name, "set_config" | "current_setting");
                is_traced.then_some(function.oid)
            }
            _ => None,
        };
        let mut arguments = Vec::new();
        while let Some(part) = expressions.pop() {
            if let Some(function) = traced_function(part) {
                arguments.push((function, Vec::from_iter(part.children())));
            }
            expressions.extend(part.children());
        }
        let ingredients = |origins: &Origins<'a>, values: Vec<&'a Expr>| {
            let mut found = Ingredients::default();
            let (columns, slots) = origins.trace(values, |part| {
                if let ExprKind::Parameter(index) = part.kind {
                    found.parameters.insert(index);
                }
                found.has_listed_row |= crate::plan::gives_listed_rows(part);
                found.has_call |= traced_function(part).is_some();
            });
            found.has_listed_row |= listed.iter().any(|it| slots.contains(it));
            found.has_call |= aggregates.iter().any(|(it, _)| slots.contains(it));
            found.tables.extend(columns.iter().map(|(_, table)| table));
            for scan in &scans {
                let columns = scan.first..scan.first + scan.relation.columns.len();
                if slots.range(columns).next().is_some() {
                    found.tables.insert(scan.relation.oid);
                }
            }
            found
        };
        let stored = Vec::from_iter(stored.into_iter().map(|(write, values)| {
            // What a row takes from itself goes nowhere new.
            origins.dead_ends = (write.first..write.row_id()).collect();
            (write.target.oid(), ingredients(&origins, values))
        }));
        // But an update can hand it to a function.
        origins.dead_ends.clear();
        let by_function = |(function, values)| (function, ingredients(&origins, values));
        Self {
            result: ingredients(&origins, Vec::from_iter(&plan.outputs)),
            arguments: arguments.into_iter().map(by_function).collect(),
            stored,
        }
    }
}
