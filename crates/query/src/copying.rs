//! Finding which values a statement may write to another place than they were read from.
//!
//! A migration's later steps need to know, so that they erase nothing which arrived after the copy.

pub(crate) mod flows;
pub(crate) mod hidden_choices;
mod same_row;
pub(crate) mod totals;

use std::collections::{BTreeMap, BTreeSet};

use siding_tables::{Copying, Flow, Oid, Showing, Table, TableLock};
use siding_values::{Context, Expr, ExprKind};

use crate::Command;
use crate::bind::Bound;
use crate::plan::{Action, Plan, Slot, Step, SubqueryKind, TableSlots, Write, WriteTarget};

/// Traces values back to the columns that they are made of. What only chooses rows is not among those.
struct Origins<'a> {
    plan: &'a Plan,
    /// What each computed slot is computed from.
    formulas: BTreeMap<Slot, Vec<&'a Expr>>,
    /// The slots that each slot of a WITH query's reader takes its values from.
    aliases: BTreeMap<Slot, Slot>,
    /// The slots at which a trace ends without a result.
    dead_ends: BTreeSet<Slot>,
    /// The slots of an upsert's `excluded`. They are named after its table's columns, but do not read those.
    excluded: BTreeSet<Slot>,
    /// For each slot of a RETURNING list, the slots of the written row that it reads.
    returned: BTreeMap<Slot, Vec<Slot>>,
    /// Whether a trace goes on from a generated column to its inputs in the same row.
    follows_generated: bool,
}

impl<'a> Origins<'a> {
    fn new(plan: &'a Plan) -> Self {
        let mut formulas = BTreeMap::<Slot, Vec<&Expr>>::new();
        let (mut aliases, mut dead_ends) = (BTreeMap::new(), BTreeSet::new());
        let mut returned = BTreeMap::new();
        let mut excluded = BTreeSet::new();
        let mut recursions = BTreeMap::<Slot, &Vec<Slot>>::new();
        let mut add = |slot: Slot, formula| formulas.entry(slot).or_default().push(formula);
        plan.walk(&mut |node| match &node.step {
            Step::Project(assignments) => assignments.iter().for_each(|it| add(it.0, &it.1)),
            Step::Values(values) => {
                for row in values.rows.iter() {
                    for (slot, value) in values.slots.iter().zip(row) {
                        add(*slot, value);
                    }
                }
            }
            Step::Common(scan) => {
                let slots = plan.common_tables[scan.id].iter().flat_map(|it| &it.slots);
                aliases.extend(scan.slots.iter().copied().zip(slots.copied()));
            }
            Step::Recursive {
                generation, slots, ..
            } => _ = recursions.insert(*generation, slots),
            // The walk has come through its recursion.
            Step::Work {
                generation, slots, ..
            } => {
                let results = recursions.get(generation).copied().into_iter().flatten();
                aliases.extend(slots.iter().copied().zip(results.copied()));
            }
            Step::Expand(expand) => {
                for call in &expand.calls {
                    call.slots.iter().for_each(|slot| add(*slot, &call.call));
                }
            }
            Step::Aggregate(groups) => {
                groups.keys.iter().for_each(|it| add(it.0, &it.1));
                for call in &groups.calls {
                    let arguments = &call.aggregate.arguments;
                    arguments.iter().for_each(|it| add(call.slot, it));
                }
            }
            Step::Window(window) => {
                for call in &window.calls {
                    let arguments = &call.function.arguments;
                    arguments.iter().for_each(|it| add(call.slot, it));
                }
            }
            Step::Write(write) => {
                // What an update takes from its own row is for `add_update` to judge.
                dead_ends.extend(write.first..write.row_id());
                let is_new_row = write.command == Command::Insert;
                for (slot, value) in write.returning.iter().filter(|_| !is_new_row) {
                    add(*slot, value);
                    let mut read = Vec::from_iter(value.columns());
                    read.retain(|it| (write.first..write.row_id()).contains(it));
                    returned.insert(*slot, read);
                }
                for clause in write.all_clauses() {
                    if let Action::Update { shared, .. } = &clause.action {
                        shared.iter().for_each(|it| add(it.0, &it.1));
                    }
                    if let (Action::Insert(values), Some(conflict)) =
                        (&clause.action, &write.on_conflict)
                    {
                        for (slot, value) in (conflict.excluded..).zip(values) {
                            add(slot, value);
                            excluded.insert(slot);
                        }
                    }
                }
            }
            // These compute no value. A step that does, and is not traced, would let a total pass for a constant.
            Step::Unit
            | Step::Scan(_)
            | Step::Fetch(_)
            | Step::Gather(_)
            | Step::Virtual(_)
            | Step::Filter(_)
            | Step::Gate(_)
            | Step::Restart(_)
            | Step::Join(_)
            | Step::Sort(_)
            | Step::Distinct { .. }
            | Step::Limit(_)
            | Step::Append
            | Step::Compare { .. }
            | Step::Lock(_) => {}
        });
        Self {
            plan,
            formulas,
            aliases,
            dead_ends,
            excluded,
            returned,
            follows_generated: false,
        }
    }

    /// Lets traces go on from a subquery to the values that its outer query gives it.
    fn add_outer_values(&mut self) {
        for (slot, argument) in outer_values(self.plan) {
            self.formulas.entry(slot).or_default().push(argument);
        }
    }

    /// If `slot` has a generated column, the slots that it is computed from.
    fn inputs_of(&self, slot: Slot) -> Vec<Slot> {
        let inputs = self.plan.slots[slot]
            .source
            .as_ref()
            .and_then(|(table, at)| {
                let positions = table.columns.get(*at)?.generated.as_ref()?.bound.columns();
                Some(Vec::from_iter(positions.iter().map(|it| slot - at + it)))
            });
        inputs.unwrap_or_default()
    }

    /// Lets traces go on from what `write` returns to the values that it has written.
    fn look_through(&mut self, write: &'a Write) {
        let mut formulas = Vec::from_iter(write.returning.iter().map(|it| (it.0, &it.1)));
        for clause in write.all_clauses() {
            match &clause.action {
                Action::Insert(values) => formulas.extend((write.first..).zip(values)),
                Action::Update { columns, .. } => {
                    formulas.extend(columns.iter().map(|it| (write.first + it.0, &it.1)))
                }
                Action::Nothing | Action::Delete => {}
            }
        }
        for (slot, value) in formulas {
            self.dead_ends.remove(&slot);
            self.formulas.entry(slot).or_default().push(value);
        }
    }

    /// Whether `slot` has the column at `position` of some row of `table`.
    fn is_column(&self, slot: Slot, table: &Table, position: usize) -> bool {
        matches!(&self.plan.slots[slot].source, Some((it, at)) if (it.oid, *at) == (table.oid, position))
            && !self.excluded.contains(&slot)
    }

    /// The columns that `values` are made of, and their tables, in the form of [`Copying::sources`].
    /// A table of which only the key is taken is left out.
    fn of(&self, values: impl IntoIterator<Item = &'a Expr>) -> BTreeSet<(Oid, Oid)> {
        self.trace(values, |_| {}).0
    }

    /// The same, showing `visit` each expression on the way. It also gives the slots on the way.
    fn trace(
        &self,
        values: impl IntoIterator<Item = &'a Expr>,
        mut visit: impl FnMut(&Expr),
    ) -> (BTreeSet<(Oid, Oid)>, BTreeSet<Slot>) {
        let (mut values, mut slots) = (Vec::from_iter(values), Vec::new());
        let (mut traced, mut found) = (BTreeSet::new(), BTreeSet::new());
        loop {
            while let Some(value) = values.pop() {
                visit(value);
                if let ExprKind::Column(slot) = value.kind {
                    slots.push(slot);
                }
                if let ExprKind::Subquery { id, .. } = value.kind
                    && let Some(subquery) = &self.plan.subqueries[id]
                    && matches!(subquery.kind, SubqueryKind::Scalar | SubqueryKind::Array)
                {
                    values.push(&subquery.result);
                }
                values.extend(value.children());
            }
            let Some(slot) = slots.pop() else {
                return (found, traced);
            };
            if !traced.insert(slot) {
                continue;
            }
            if self.follows_generated {
                slots.extend(self.inputs_of(slot));
            }
            if self.dead_ends.contains(&slot) {
                continue;
            }
            values.extend(self.formulas.get(&slot).into_iter().flatten());
            slots.extend(self.aliases.get(&slot));
            for &slot in self
                .returned
                .get(&slot)
                .into_iter()
                .flatten()
                .chain([&slot])
            {
                if let Some((table, position)) = &self.plan.slots[slot].source
                    && let Some(column) = table.columns.get(*position)
                    && !self.excluded.contains(&slot)
                {
                    found.insert((column.oid, table.oid));
                    if !table.is_mere_key(*position) {
                        found.insert((table.oid, table.oid));
                    }
                }
            }
        }
    }
}

/// Each slot in which a subquery has a value of its outer query, with that value.
fn outer_values(plan: &Plan) -> Vec<(Slot, &Expr)> {
    let mut values = Vec::from_iter(plan.subqueries.iter().flatten().map(|it| &it.result));
    plan.walk(&mut |node| node.step.for_each_expression(&mut |it| values.push(it)));
    let mut found = Vec::new();
    while let Some(value) = values.pop() {
        if let ExprKind::Subquery { id, arguments } = &value.kind
            && let Some(subquery) = &plan.subqueries[*id]
        {
            found.extend(subquery.outer.iter().copied().zip(arguments));
        }
        values.extend(value.children());
    }
    found
}

/// Whether `value` is computed from the column at `position` of the `own` row under another name, as `old.qty - 5` is. A
/// mere copy is not, and nor is a total over rows. `None` if that name may or may not stand for this row.
///
/// Only a way whose every step is understood can give an answer. At any other step the trace goes on with nothing left out but
/// aggregates, and if it comes to that column there is no telling.
pub(crate) fn is_computed_from(
    plan: &Plan,
    value: &Expr,
    own: &TableSlots,
    position: usize,
    context: &dyn Context,
) -> Option<bool> {
    let (mut origins, mut windows) = (Origins::new(plan), BTreeSet::new());
    origins.add_outer_values();
    plan.walk(&mut |node| match &node.step {
        Step::Aggregate(groups) => origins
            .dead_ends
            .extend(groups.calls.iter().map(|it| it.slot)),
        Step::Window(window) => windows.extend(window.calls.iter().map(|it| it.slot)),
        Step::Write(write) if write.first != own.first => origins.look_through(write),
        _ => {}
    });
    origins.dead_ends.extend(&windows);
    let (mut is_computed, mut is_part_of_row) = (false, false);
    let (_, slots) = origins.trace([value], |part| {
        is_computed |= matches!(part.kind, ExprKind::Call { .. });
        is_part_of_row |= matches!(&part.kind, ExprKind::Field { record, .. } if !matches!(record.kind, ExprKind::Parameter(_)));
    });

    // A window can have the row itself in it, whatever the conditions say. A generated column may choose as well as compute.
    origins.dead_ends.retain(|it| !windows.contains(it));
    origins.follows_generated = true;
    let is_generated = |slot: &Slot| !origins.inputs_of(*slot).is_empty();
    let unclear = (slots.iter()).filter(|it| windows.contains(it) || is_generated(it));
    let unclear = Vec::from_iter(unclear.map(|it| Expr::column(*it, plan.slots[*it].ty.clone())));
    let wider: &Origins = &origins;
    let (_, beyond) = wider.trace(&unclear, |part| {
        is_computed |= matches!(part.kind, ExprKind::Call { .. });
    });
    let is_alias = |slot: &Slot| {
        origins.is_column(*slot, &own.table, position) && !origins.dead_ends.contains(slot)
    };
    let has_total = beyond.contains(&(own.first + position)) || beyond.iter().any(is_alias);
    if has_total && (is_computed || beyond.iter().any(is_generated)) {
        return None;
    }
    let mut aliases = slots.clone();
    aliases.retain(is_alias);
    if !is_computed || aliases.is_empty() {
        return Some(false);
    }
    let ties = same_row::Ties::new(plan, &slots, context)?;
    let is_own = |slot: &Slot| ties.is_one_row(&own.table, (own.first, slot - position));
    // The trace of one field has the sources of all.
    (!is_part_of_row && aliases.iter().any(is_own)).then_some(true)
}

/// The tables and columns that the result's values are made of, each with its table.
pub(crate) fn origins_of_result(bound: &Bound) -> BTreeSet<(Oid, Oid)> {
    Origins::new(&bound.plan).of(&bound.plan.outputs)
}

/// What the statement copies if its result is stored in the new table `target`.
pub(crate) fn of_result(bound: &Bound, target: Oid) -> Copying {
    let mut copied = origins_of_result(bound);
    if !copied.is_empty() {
        copied.extend(inputs(bound));
    }
    Copying {
        copied: Flow::all(copied, target).collect(),
        ..of_reads(bound)
    }
}

/// The tables and columns that decide what a statement writes, if only by choosing rows.
///
/// `UPDATE parts SET grade = 1 WHERE state = 'worn'` carries `state` over to `grade` as surely as a CASE would.
pub(crate) fn inputs(bound: &Bound) -> Vec<(Oid, Oid)> {
    let mut inputs = of_reads(bound).sources;
    bound.plan.walk(&mut |node| {
        let Step::Write(write) = &node.step else {
            return;
        };
        let WriteTarget::Table(table) = &write.target else {
            return;
        };
        for clause in &write.clauses {
            let Action::Update { columns, .. } = &clause.action else {
                continue;
            };
            for (position, column) in table.columns.iter().enumerate() {
                let is_set = columns.iter().any(|(it, _)| *it == position);
                if !is_set && bound.uses.dependencies.contains(&column.oid) {
                    inputs.push((column.oid, table.oid));
                }
            }
        }
    });
    inputs
}

/// All that the statement reads, none of which is known to be copied yet.
fn of_reads(bound: &Bound) -> Copying {
    let mut copying = Copying {
        has_unknown_sources: bound.uses.reads_indirectly,
        ..Copying::default()
    };
    for (relation, mode) in &bound.uses.locks {
        if *mode == TableLock::AccessShare
            && let Some(table) = bound.catalog.table(*relation)
        {
            copying.sources.push((table.oid, table.oid));
            for column in &table.columns {
                if bound.uses.dependencies.contains(&column.oid) {
                    copying.sources.push((column.oid, table.oid));
                }
            }
        }
    }
    copying
}

/// The values that a query's result shows. `None` for one that only finds rows, and for a write.
pub(crate) fn shown(bound: &Bound) -> Option<Showing> {
    match &bound.plan.root.step {
        Step::Write(_) => None,
        _ if has_only_keys(bound) => None,
        _ => {
            let origins = origins_of_result(bound);
            let locks = bound.uses.locks.iter();
            let read = locks.filter(|(table, mode)| {
                *mode <= TableLock::RowShare && origins.contains(&(*table, *table))
            });
            Some(Showing {
                tables: read.map(|(table, _)| *table).collect(),
                columns: origins.iter().map(|(column, _)| *column).collect(),
            })
        }
    }
}

/// Whether each column of the result is part of the primary key of a table that has other columns too.
fn has_only_keys(bound: &Bound) -> bool {
    let is_key = |(table, number)| {
        let table = bound.catalog.table(table)?;
        let position = table.columns.iter().position(|it| it.number == number)?;
        Some(table.is_mere_key(position))
    };
    let mut columns = bound.columns.iter();
    columns.all(|column| column.origin.and_then(is_key) == Some(true))
}

/// What the statement copies by its own writes. `None` if it neither inserts nor updates.
pub(crate) fn of_writes(bound: &Bound) -> Option<Copying> {
    let mut copying = None;
    bound.plan.walk(&mut |node| {
        let Step::Write(write) = &node.step else {
            return;
        };
        for clause in write.all_clauses() {
            if matches!(clause.action, Action::Nothing | Action::Delete) {
                continue;
            }
            let copying = copying.get_or_insert_with(|| of_reads(bound));
            // A statement that reads no table can only copy within a row.
            let reads_others = !copying.sources.is_empty()
                || copying.has_unknown_sources
                || !bound.plan.common_tables.is_empty();
            let origins = reads_others.then(|| Origins::new(&bound.plan));
            if let Some(origins) = &origins {
                match &clause.action {
                    Action::Insert(values) => {
                        let flows = Flow::all(origins.of(values), write.target.oid());
                        copying.copied.extend(flows);
                    }
                    Action::Update { columns, .. } => {
                        for (position, value) in columns {
                            let flows = Flow::all(origins.of([value]), target_of(write, *position));
                            copying.copied.extend(flows);
                        }
                    }
                    Action::Nothing | Action::Delete => {}
                }
                // A table is no copy of itself.
                let own = write.target.oid();
                let is_itself =
                    |it: &Flow| it.source == own && is_part_of(&write.target, it.target);
                copying.copied.retain(|it| !is_itself(it));
            }
            if let WriteTarget::Table(table) = &write.target {
                add_update(copying, write, table, &clause.action, origins.as_ref());
            }
        }
    });
    copying
}

/// The [`Flow::target`] of what a statement sets the column at `position` to. An upsert or a MERGE fills the table as a whole.
fn target_of(write: &Write, position: usize) -> Oid {
    match &write.target {
        WriteTarget::Table(table) if write.command == Command::Update => {
            table.columns[position].oid
        }
        target => target.oid(),
    }
}

/// Whether `object` is the relation that is written, or a column of it.
fn is_part_of(target: &WriteTarget, object: Oid) -> bool {
    object == target.oid()
        || matches!(target, WriteTarget::Table(table) if table.position_of(object).is_some())
}

/// Adds what an update copies from one column of its row to another, and what it overwrites.
fn add_update<'a>(
    copying: &mut Copying,
    write: &'a Write,
    table: &Table,
    action: &'a Action,
    origins: Option<&Origins<'a>>,
) {
    let Action::Update { shared, columns } = action else {
        return;
    };
    let positions_read = |value: &Expr| {
        let slots = value.columns().into_iter();
        let positions = slots.filter_map(|slot| slot.checked_sub(write.first));
        Vec::from_iter(positions.filter(|position| *position < table.columns.len()))
    };
    let mut all_read = Vec::new();
    let shared = shared.iter().map(|(_, row)| (None, row));
    for (target, value) in shared.chain(columns.iter().map(|(it, value)| (Some(*it), value))) {
        for position in positions_read(value) {
            all_read.push(position);
            if target != Some(position) {
                let source = (table.columns[position].oid, table.oid);
                copying.sources.push(source);
                // A row of values that is assigned to several columns is taken for the first one's.
                let set = target.or(columns.first().map(|(it, _)| *it));
                let set = set.map_or(table.oid, |it| table.columns[it].oid);
                copying.copied.extend(Flow::all([source], set));
            }
        }
    }
    for (position, value) in columns {
        // Values that the client has sent, as in an upsert, make an ordinary write.
        let is_from_row = !positions_read(value).is_empty();
        let is_from_table = origins.is_some_and(|it| !it.of([value]).is_empty());
        let is_from_function = copying.has_unknown_sources && !value.columns().is_empty();
        if !all_read.contains(position) && (is_from_row || is_from_table || is_from_function) {
            copying.overwritten.push(table.columns[*position].oid);
        }
    }
}
