//! Where the total of a `sum_or_set` column can leave a statement, and where it can come back into that column.
//!
//! `SET qty = on_hand(id) - 5` looks like a set, and is meant as a subtraction. No single plan shows that, so the session joins
//! these flows up as it runs functions and triggers.

use std::collections::{BTreeMap, BTreeSet};

use siding_tables::catalog::{Column, MergePolicy};
use siding_tables::{Catalog, Oid};
use siding_values::{Expr, ExprKind};

use super::Origins;
use super::hidden_choices::parts_of_choice;
use crate::bind::Bound;
use crate::plan::{Action, Slot, Step, Write, WriteTarget};

/// A parameter, with the field that is taken of it, if only one is.
pub type Operand = (usize, Option<usize>);

/// `None` if `value` is anything more than that.
pub(crate) fn operand_of(value: &Expr) -> Option<Operand> {
    match &value.kind {
        ExprKind::Parameter(index) => Some((*index, None)),
        ExprKind::Field { record, index } => match record.kind {
            ExprKind::Parameter(parameter) => Some((parameter, Some(*index))),
            _ => None,
        },
        _ => None,
    }
}

/// What one value is made of. What only chooses rows is not among that.
#[derive(Debug, Default)]
pub struct Recipe {
    /// The `sum_or_set` columns.
    pub totals: BTreeSet<Oid>,
    pub parameters: BTreeSet<Operand>,
    /// Those that are inside a `CASE` or a `coalesce`, and so may not be read at all.
    pub in_choices: BTreeSet<Operand>,
    /// For an output that is just one whole parameter.
    pub copied: Option<usize>,
    /// The columns of relations that are not stored, such as a trigger's transition tables: each relation with the position.
    pub virtual_columns: BTreeSet<(Oid, usize)>,
    /// In the same form, the columns of written rows that RETURNING gives. A trigger may have filled them.
    pub returned_columns: BTreeSet<(Oid, usize)>,
    /// The users' functions.
    pub functions: BTreeSet<Oid>,
}

/// What a trigger is shown of the rows that a statement writes.
#[derive(Debug)]
pub struct TriggerRows {
    pub relation: Oid,
    /// NEW and OLD, column by column.
    pub rows: [Vec<Recipe>; 2],
}

/// The recipes of one statement.
#[derive(Debug, Default)]
pub struct TotalFlows {
    /// Of each column of its result.
    pub outputs: Vec<Recipe>,
    /// Of the arguments in each call of a user's function.
    pub calls: Vec<(Oid, Vec<Recipe>)>,
    pub trigger_rows: Vec<TriggerRows>,
    /// Of what it assigns to `sum_or_set` columns, by column. The totals that it reads directly are left to the executor.
    pub assignments: Vec<(Oid, Recipe)>,
}

impl TotalFlows {
    pub(crate) fn of(bound: &Bound) -> Self {
        let plan = &bound.plan;
        let mut expressions = Vec::from_iter(&plan.outputs);
        expressions.extend(plan.subqueries.iter().flatten().map(|it| &it.result));
        let mut writes: Vec<&Write> = Vec::new();
        let mut virtual_columns = BTreeMap::new();
        plan.walk(&mut |node| {
            if let Step::Virtual(scan) = &node.step {
                for position in 0..scan.relation.columns.len() {
                    virtual_columns.insert(scan.first + position, (scan.relation.oid, position));
                }
            }
            node.step
                .for_each_expression(&mut |it| expressions.push(it));
            if let Step::Write(write) = &node.step {
                writes.push(write);
            }
        });
        // A written row's slots stand for its new values too, which RETURNING gives to all but its own write.
        let tracer_for = |own: Option<&Write>| {
            let mut origins = Origins::new(plan);
            origins.dead_ends.clear();
            origins.follows_generated = true;
            for write in writes
                .iter()
                .filter(|it| own.is_none_or(|own| own.first != it.first))
            {
                origins.look_through(write);
            }
            Tracer {
                bound,
                origins,
                virtual_columns: &virtual_columns,
                writes: &writes,
            }
        };

        let mut flows = Self::default();
        for write in &writes {
            flows.add_write(&tracer_for(Some(write)), write);
        }
        let tracer = tracer_for(None);
        flows.outputs = Vec::from_iter(plan.outputs.iter().map(|it| tracer.recipe([it])));
        for (recipe, output) in flows.outputs.iter_mut().zip(&plan.outputs) {
            if let ExprKind::Parameter(index) = output.kind {
                recipe.copied = Some(index);
            }
        }
        while let Some(part) = expressions.pop() {
            if let Some(function) = tracer.users_function(part) {
                let arguments = part
                    .children()
                    .into_iter()
                    .map(|it| tracer.recipe_in(Some(part), [it]));
                flows.calls.push((function, arguments.collect()));
            }
            expressions.extend(part.children());
        }
        flows
    }

    fn add_write<'a>(&mut self, tracer: &Tracer<'a>, write: &'a Write) {
        if let WriteTarget::Table(table) = &write.target {
            for clause in write.all_clauses() {
                let Action::Update { columns, .. } = &clause.action else {
                    continue;
                };
                for (position, value) in columns {
                    let column = &table.columns[*position];
                    if is_total(column) {
                        let mut recipe = tracer.recipe([value]);
                        recipe.totals.clear();
                        self.assignments.push((column.oid, recipe));
                    }
                }
            }
        }
        let relation = write.target.oid();
        if tracer.bound.catalog.triggers(relation).is_empty() {
            return;
        }
        let before = Vec::from_iter((write.first..write.row_id()).map(|it| tracer.column(it)));
        let before = &before;
        let acts_on_itself = may_act_on_itself(&tracer.bound.catalog, relation);
        let after = |position: usize| {
            write.all_clauses().filter_map(move |it| match &it.action {
                Action::Insert(values) => Some(&values[position]),
                Action::Update { columns, .. } => {
                    let assigned = columns.iter().find(|(it, _)| *it == position);
                    Some(assigned.map_or(&before[position], |(_, value)| value))
                }
                // It may set off an action that updates other rows of its table.
                Action::Delete => acts_on_itself.then(|| &before[position]),
                Action::Nothing => None,
            })
        };
        let (mut new, mut old) = (Vec::new(), Vec::new());
        for (position, value) in before.iter().enumerate() {
            let inputs = tracer.origins.inputs_of(write.first + position);
            let inputs = inputs.into_iter().map(|it| it - write.first);
            new.push(tracer.recipe(inputs.chain([position]).flat_map(after)));
            old.push(tracer.recipe([value]));
        }
        let rows = [new, old];
        self.trigger_rows.push(TriggerRows { relation, rows });
    }
}

/// Whether foreign keys lead from `table` back to it, directly or through others.
fn may_act_on_itself(catalog: &Catalog, table: Oid) -> bool {
    let (mut parents, mut reached) = (vec![table], BTreeSet::new());
    while let Some(parent) = parents.pop() {
        let children = catalog.references_to(parent).iter().map(|it| it.table);
        parents.extend(children.filter(|it| reached.insert(*it)));
    }
    reached.contains(&table)
}

fn is_total(column: &Column) -> bool {
    column.merge == Some(MergePolicy::SumOrSet)
}

struct Tracer<'a> {
    bound: &'a Bound,
    origins: Origins<'a>,
    /// What each slot that a virtual relation fills is, as in [`Recipe::virtual_columns`].
    virtual_columns: &'a BTreeMap<Slot, (Oid, usize)>,
    writes: &'a [&'a Write],
}

impl<'a> Tracer<'a> {
    fn column(&self, slot: Slot) -> Expr {
        Expr::column(slot, self.bound.plan.slots[slot].ty.clone())
    }

    fn users_function(&self, part: &Expr) -> Option<Oid> {
        let ExprKind::Call { function, .. } = &part.kind else {
            return None;
        };
        Some(self.bound.catalog.function(function.oid)?.oid)
    }

    fn recipe<'v>(&self, values: impl IntoIterator<Item = &'v Expr>) -> Recipe
    where
        'a: 'v,
    {
        self.recipe_in(None, values)
    }

    /// The same for values that may be the arguments of a `call`.
    fn recipe_in<'v>(
        &self,
        call: Option<&Expr>,
        values: impl IntoIterator<Item = &'v Expr>,
    ) -> Recipe
    where
        'a: 'v,
    {
        let mut recipe = Recipe::default();
        // The trace comes to a record right after the field that is taken of it.
        let mut field = None;
        let origins: &Origins<'v> = &self.origins;
        let (columns, slots) = origins.trace(values, |part| {
            if let ExprKind::Parameter(index) = part.kind {
                recipe.parameters.insert((index, field));
            }
            field = match part.kind {
                ExprKind::Field { index, .. } => Some(index),
                _ => None,
            };
            if parts_of_choice(part).is_some() {
                part.walk(&mut |it| recipe.in_choices.extend(operand_of(it)));
            }
            recipe.functions.extend(self.users_function(part));
        });
        for (column, table) in columns {
            let columns = self.bound.catalog.table(table).map(|it| &it.columns[..]);
            let columns = columns.unwrap_or_default();
            let Some(column) = columns.iter().find(|it| it.oid == column) else {
                continue;
            };
            recipe.totals.extend(is_total(column).then_some(column.oid));
        }
        let of_slot = |slot| self.virtual_columns.get(slot).copied();
        recipe.virtual_columns = slots.iter().filter_map(of_slot).collect();
        for write in self.writes {
            let has_call =
                |value: &Expr| call.is_some_and(|call| value.any(&mut |it| std::ptr::eq(it, call)));
            let mut returning = write.returning.iter();
            if returning.any(|it| slots.contains(&it.0) || has_call(&it.1)) {
                let written = slots.range(write.first..write.row_id());
                let columns = written.map(|it| (write.target.oid(), it - write.first));
                recipe.returned_columns.extend(columns);
            }
        }
        recipe
    }
}
