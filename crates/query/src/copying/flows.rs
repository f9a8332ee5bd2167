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
    /// Whether the result of a user's function is among them.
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
        plan.walk(&mut |node| {
            node.step
                .for_each_expression(&mut |it| expressions.push(it));
            if let Step::Virtual(scan) = &node.step {
                listed.extend(scan.slots_of_listed_rows());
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
            stored.push((write.target.oid(), values));
        });
        // An update can hand its own row's values to a function.
        origins.dead_ends.clear();

        let users_function = |part: &Expr| match &part.kind {
            ExprKind::Call { function, .. } => bound.catalog.function(function.oid),
            _ => None,
        };
        let mut arguments = Vec::new();
        while let Some(part) = expressions.pop() {
            if let Some(function) = users_function(part) {
                arguments.push((function.oid, Vec::from_iter(part.children())));
            }
            expressions.extend(part.children());
        }
        let ingredients = |values: Vec<&'a Expr>| {
            let mut found = Ingredients::default();
            let (columns, slots) = origins.trace(values, |part| {
                if let ExprKind::Parameter(index) = part.kind {
                    found.parameters.insert(index);
                }
                found.has_listed_row |= crate::plan::gives_listed_rows(part);
                found.has_call |= users_function(part).is_some();
            });
            found.has_listed_row |= listed.iter().any(|it| slots.contains(it));
            found.tables.extend(columns.iter().map(|(_, table)| table));
            found
        };
        let by_object = |(object, values)| (object, ingredients(values));
        Self {
            result: ingredients(Vec::from_iter(&plan.outputs)),
            arguments: arguments.into_iter().map(by_object).collect(),
            stored: stored.into_iter().map(by_object).collect(),
        }
    }
}
