//! Finding which values of a row a statement gives to its caller, and in what [form](Form).
//!
//! A transaction exports a table, a peer's update arrives, and the transaction deletes the row. The update is listed,
//! unless a later query, a lock or the RETURNING has made up for the export. To name the column is not enough for that:
//!
//! ```text
//! DELETE FROM readings RETURNING mm                                       gives the value
//! DELETE FROM readings RETURNING mm IS NULL                               gives a part of it
//! WITH gone AS (DELETE FROM readings RETURNING mm) TABLE gone LIMIT 1     may not give this row's at all
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use siding_tables::{Form, Oid};
use siding_values::{Body, Expr, ExprKind, Function, Type};

use super::Origins;
use crate::Command;
use crate::plan::{
    Action, JoinKind, Node, Plan, ShownRows, Slot, Step, Subquery, SubqueryKind, TableSlots,
    WriteTarget,
};

/// The functions whose result has all of their arguments' values. Another may give only a length, a hash or a part.
pub const KEEPING_FUNCTIONS: [&str; 11] = [
    "to_json",
    "to_jsonb",
    "row_to_json",
    "json_build_object",
    "jsonb_build_object",
    "json_build_array",
    "jsonb_build_array",
    "concat",
    "concat_ws",
    "quote_literal",
    "quote_nullable",
];
const KEEPING_AGGREGATES: [&str; 4] = ["array_agg", "json_agg", "jsonb_agg", "string_agg"];

/// What some values are made of.
#[derive(Default)]
pub(crate) struct Trace<'a> {
    slots: BTreeSet<(Slot, Form)>,
    /// The subqueries whose results are among them.
    subqueries: Vec<&'a Subquery>,
}

impl<'a> Trace<'a> {
    pub fn of_result(plan: &'a Plan) -> Self {
        Self::of(&Origins::new(plan), &plan.outputs)
    }

    fn of(origins: &Origins<'a>, values: &'a [Expr]) -> Self {
        let mut trace = Self::default();
        let mut values = Vec::from_iter(values.iter().map(|it| (it, Form::Whole)));
        let mut slots = Vec::new();
        loop {
            while let Some((value, form)) = values.pop() {
                if let ExprKind::Column(slot) = value.kind {
                    slots.push((slot, form));
                }
                if let ExprKind::Subquery { id, .. } = value.kind
                    && let Some(subquery) = &origins.plan.subqueries[id]
                    && matches!(subquery.kind, SubqueryKind::Scalar | SubqueryKind::Array)
                {
                    trace.subqueries.push(subquery);
                    values.push((&subquery.result, form));
                }
                for (place, operand) in value.children().into_iter().enumerate() {
                    values.push((operand, form.or(form_of_operand(value, place))));
                }
            }
            let Some((slot, form)) = slots.pop() else {
                return trace;
            };
            if !trace.slots.insert((slot, form)) || origins.dead_ends.contains(&slot) {
                continue;
            }
            let form = form.or(origins.forms.get(&slot).copied().unwrap_or(Form::Whole));
            let formulas = origins.formulas.get(&slot).into_iter().flatten();
            values.extend(formulas.map(|it| (*it, form)));
            slots.extend(origins.aliases.get(&slot).map(|it| (*it, form)));
        }
    }

    /// The columns that are among them, of whichever table.
    pub fn columns(&self, plan: &Plan) -> Vec<(Oid, Form)> {
        let mut columns = Vec::new();
        for (slot, form) in &self.slots {
            if let Some((table, position)) = &plan.slots[*slot].source
                && let Some(column) = table.columns.get(*position)
            {
                columns.push((column.oid, *form));
            }
        }
        columns
    }

    /// Adds to `shown` what they have of one table's row.
    pub fn add_row(&self, table: &TableSlots, shown: &mut ShownRows) {
        let own = (table.first, Form::Whole)..(table.row_id(), Form::Whole);
        let columns = self.slots.range(own);
        let columns = columns.map(|(slot, form)| (slot - table.first, *form));
        shown.entry(table.first).or_default().extend(columns);
    }
}

fn part(name: impl Hash) -> Form {
    Form::Part(BuildHasherDefault::<DefaultHasher>::default().hash_one(name))
}

/// The form in which a function's result has its arguments. An aggregate that `is_filtered` passes some rows over.
pub(super) fn form_of_arguments(function: &Function, is_filtered: bool) -> Form {
    let name = function.name.as_str();
    let keeps_all = KEEPING_FUNCTIONS.contains(&name) || KEEPING_AGGREGATES.contains(&name);
    if keeps_all && !is_filtered && !matches!(function.body, Body::Host) {
        Form::Whole
    } else {
        part(name)
    }
}

/// The form in which an expression's value has that of its operand at `place`.
fn form_of_operand(value: &Expr, place: usize) -> Form {
    match &value.kind {
        ExprKind::Call { function, .. } => form_of_arguments(function, false),
        ExprKind::Cast { explicit, .. } if !explicit || value.ty == Type::TEXT => Form::Whole,
        ExprKind::Coalesce(_) if place == 0 => Form::Whole,
        ExprKind::Relabel(_) | ExprKind::Array(_) | ExprKind::Row(_) => Form::Whole,
        other => part(std::mem::discriminant(other)),
    }
}

/// What a statement certainly shows of each row that it locks or deletes. A deleted row may also go to another table.
pub(crate) fn shown_rows(plan: &Plan) -> ShownRows {
    let mut shown = BTreeMap::new();
    let (mut may_show_any, mut inserts) = (false, Vec::new());
    plan.walk(&mut |node| match &node.step {
        Step::Lock(_) => may_show_any = true,
        Step::Write(write) if write.command == Command::Delete => {
            may_show_any |= !write.returning.is_empty();
        }
        // An upsert may write something else in the place of its values.
        Step::Write(write) if write.command == Command::Insert && write.on_conflict.is_none() => {
            if matches!(&write.target, WriteTarget::Table(table) if !table.is_temporary()) {
                inserts.push((&node.inputs[0], write));
            }
        }
        _ => {}
    });
    if !may_show_any {
        return shown;
    }

    let origins = Origins::new(plan);
    let result = Trace::of(&origins, &plan.outputs);
    for node in nodes_passed_on(plan, &plan.root, &result) {
        if let Step::Lock(lock) = &node.step {
            for table in lock.all_tables() {
                result.add_row(table, &mut shown);
            }
        }
        add_deleted_row(node, &result, &mut shown);
    }
    for (input, write) in inserts {
        for clause in &write.clauses {
            if let Action::Insert(values) = &clause.action {
                let inserted = Trace::of(&origins, values);
                for node in nodes_passed_on(plan, input, &inserted) {
                    add_deleted_row(node, &inserted, &mut shown);
                }
            }
        }
    }
    shown
}

fn add_deleted_row(node: &Node, trace: &Trace, shown: &mut ShownRows) {
    if let Step::Write(write) = &node.step
        && write.command == Command::Delete
        && let WriteTarget::Table(table) = &write.target
    {
        let slots = TableSlots {
            table: table.clone(),
            first: write.first,
        };
        trace.add_row(&slots, shown);
    }
}

/// The nodes all of whose rows get to `top`, or to a subquery of `trace`.
fn nodes_passed_on<'a>(plan: &'a Plan, top: &'a Node, trace: &Trace<'a>) -> Vec<&'a Node> {
    let mut nodes = vec![top];
    nodes.extend(trace.subqueries.iter().map(|it| &it.node));
    let (mut found, mut common_tables) = (Vec::new(), BTreeSet::new());
    while let Some(node) = nodes.pop() {
        found.push(node);
        match &node.step {
            Step::Project(_)
            | Step::Restart(_)
            | Step::Sort(_)
            | Step::Append
            | Step::Aggregate(_)
            | Step::Window(_)
            | Step::Lock(_) => nodes.extend(&node.inputs),
            Step::Join(join) if join.kind == JoinKind::Left => nodes.push(&node.inputs[0]),
            // Rows are locked only as the limit asks for them.
            Step::Limit(limit) if limit.offset.is_none() && limit.ties.is_empty() => {
                let locks = node.inputs.iter();
                found.extend(locks.filter(|it| matches!(it.step, Step::Lock(_))));
            }
            Step::Common(scan) if common_tables.insert(scan.id) => {
                nodes.extend(plan.common_tables[scan.id].iter().map(|it| &it.node));
            }
            _ => {}
        }
    }
    found
}
