//! Row-level security: the policies of a table become a [barrier](Node::is_barrier) right above its scan, and checks of the rows that are written.

use std::collections::BTreeMap;
use std::sync::Arc;

use siding_syntax::ast::{self, PolicyCommand};
use siding_tables::Table;
use siding_tables::catalog::{Policy, PolicyCondition, View};
use siding_values::{Error, Expr, ExprKind, Result, Text, bail, error};

use super::Binder;
use super::privileges::Entry;
use super::scope::{Level, Place, WholeRow};
use crate::plan::{Node, Recheck, RowCheck, Step, TableSlots, Write, WriteTarget};
use crate::{Command, Event, Host, Parameters};

/// One use of a table whose policies apply.
pub(super) struct Secured {
    slots: TableSlots,
    policies: Vec<Arc<Policy>>,
    entry: Entry,
}

/// Which condition of each policy counts.
#[derive(Clone, Copy)]
enum Clause {
    Using,
    /// `WITH CHECK`, or else `USING`.
    Check,
}

fn command_for(event: Event) -> PolicyCommand {
    match event {
        Event::Insert => PolicyCommand::Insert,
        Event::Update => PolicyCommand::Update,
        Event::Delete => PolicyCommand::Delete,
    }
}

/// The references to its table in a policy's new condition, by their places in the text: a column's position, or `None` for the whole row.
pub fn columns_of_policy(
    host: &dyn Host,
    table: &Arc<Table>,
    condition: &ast::Expr,
) -> Result<BTreeMap<u32, Option<usize>>> {
    let parameters = Parameters::default();
    let mut binder = Binder::new(host, &parameters);
    let (_, mut item) = binder.scan(table, &table.name);
    (item.relation, item.whole_row) = (Some(table.oid), WholeRow::Relation(table.oid));
    binder.levels.push(Level::default());
    binder.add_item(item)?;
    binder.named_columns = Some(Vec::new());
    binder.condition(Place::plain("policy expressions"), condition)?;

    let position = |expr: &Expr| expr.as_column().filter(|it| *it < table.columns.len());
    let mut found = BTreeMap::new();
    for (offset, expr) in binder.named_columns.into_iter().flatten() {
        match &expr.kind {
            ExprKind::Row(fields) if fields.first().and_then(position).is_some() => {
                found.insert(offset, None);
            }
            _ => found.extend(position(&expr).map(|it| (offset, Some(it)))),
        }
    }
    Ok(found)
}

impl Binder<'_> {
    /// `None` unless row-level security applies to this use of the table.
    pub(super) fn secured(&mut self, slots: &TableSlots, entry: Entry) -> Option<Secured> {
        let through = self.needs_of(entry).through;
        let policies = self.host.policies(slots.table.oid, through)?;
        self.uses.secured.get_or_insert_with(|| slots.table.clone());
        Some(Secured {
            slots: slots.clone(),
            policies,
            entry,
        })
    }

    /// Has the table's scan within `node` give only the rows that a command may see. Gives the conditions for that.
    pub(super) fn hide_rows(
        &mut self,
        node: &mut Node,
        table: &Secured,
        command: PolicyCommand,
    ) -> Result<Vec<Expr>> {
        let all = self.policy_conditions(table, command, Clause::Using)?;
        let conditions = Vec::from_iter(all.into_iter().flat_map(|(_, it)| it.conjuncts()));
        let is_scanned = put_over_scan(node, table.slots.first, &conditions);
        assert!(is_scanned, "a table that is read has a scan");
        Ok(conditions)
    }

    /// Applies the policies of a write's table as PostgreSQL does. Those for SELECT count too if the statement reads the table.
    pub(super) fn secure_write(
        &mut self,
        input: &mut Node,
        write: &mut Write,
        (entry, is_read): (Entry, bool),
    ) -> Result<()> {
        let WriteTarget::Table(table) = &write.target else {
            return Ok(());
        };
        let (table, first) = (table.clone(), write.first);
        let Some(table) = self.secured(&TableSlots { table, first }, entry) else {
            return Ok(());
        };
        let select = is_read.then_some(PolicyCommand::Select);
        let filters = match write.command {
            Command::Update => [Some(PolicyCommand::Update), select],
            Command::Delete => [Some(PolicyCommand::Delete), select],
            Command::Merge => [None, select],
            Command::Insert | Command::Select => [None, None],
        };
        for command in filters.into_iter().flatten() {
            let conditions = self.hide_rows(input, &table, command)?;
            (write.recheck).splice(..0, conditions.into_iter().map(Recheck::Test));
        }

        let mut checks = Vec::new();
        for event in [Event::Insert, Event::Update, Event::Delete] {
            if write
                .all_clauses()
                .all(|it| it.action.event() != Some(event))
            {
                continue;
            }
            let own = Some(command_for(event));
            // Whether it is of the new row, whose policies it has, and which of their clauses.
            let mut wanted = Vec::new();
            match (write.command, event) {
                (Command::Insert, Event::Update) => {
                    wanted.extend([(false, own, Clause::Using), (false, select, Clause::Using)])
                }
                (Command::Merge, Event::Update | Event::Delete) => {
                    wanted.push((false, own, Clause::Using))
                }
                _ => {}
            }
            if event != Event::Delete {
                wanted.push((true, own, Clause::Check));
                if (write.command, event) != (Command::Merge, Event::Insert) {
                    wanted.push((true, select, Clause::Using));
                }
            }
            for (is_of_new_row, command, clause) in wanted {
                let Some(command) = command else { continue };
                for (policy, condition) in self.policy_conditions(&table, command, clause)? {
                    checks.push(RowCheck {
                        event,
                        is_of_new_row,
                        hides_row: !is_of_new_row && select.is_none_or(|it| it == command),
                        policy,
                        condition,
                    });
                }
            }
        }
        write.row_checks = checks;
        Ok(())
    }

    /// What must all hold: one of the permissive policies, and then each restrictive one, which comes with its name.
    fn policy_conditions(
        &mut self,
        table: &Secured,
        command: PolicyCommand,
        clause: Clause,
    ) -> Result<Vec<(Option<Text>, Expr)>> {
        let applying = table.policies.iter().filter_map(|policy| match clause {
            _ if ![command, PolicyCommand::All].contains(&policy.command) => None,
            Clause::Using => Some((policy, policy.using.as_ref()?)),
            Clause::Check => Some((policy, policy.check.as_ref().or(policy.using.as_ref())?)),
        });
        if !applying.clone().any(|(policy, _)| policy.is_permissive) {
            return Ok(vec![(None, Expr::boolean(false))]);
        }
        let (mut permissive, mut all) = (Vec::new(), Vec::new());
        for (policy, condition) in applying {
            let bound = self.policy_condition(table, policy, condition)?;
            match policy.is_permissive {
                true => permissive.push(bound),
                false => all.push((Some(Text::new(&policy.name)), bound)),
            }
        }
        all.insert(0, (None, Expr::or(permissive)));
        Ok(all)
    }

    fn policy_condition(
        &mut self,
        secured: &Secured,
        policy: &Policy,
        condition: &PolicyCondition,
    ) -> Result<Expr> {
        let table = &secured.slots.table;
        let is_read = |oid| self.catalog.table(oid).is_some() || self.catalog.view(oid).is_some();
        if self.secured_tables.contains(&table.oid) && policy.depends_on().any(is_read) {
            // Only a run fails, so that the policy can be defined, shown and mended.
            self.uses.refusal.get_or_insert(error!(
                INVALID_OBJECT_DEFINITION,
                "infinite recursion detected in policy for relation \"{}\"", table.name
            ));
            return Ok(Expr::boolean(false));
        }
        let inputs = self.policy_inputs(&secured.slots, policy, condition)?;
        let as_view = Arc::new(View {
            oid: policy.oid,
            schema: table.schema,
            name: policy.name.clone(),
            query: condition.query.clone(),
            options: Vec::new(),
            is_partition: false,
        });
        let through = self.needs_of(secured.entry).through;
        let outer_inputs = std::mem::replace(&mut self.inputs_of_policy, inputs);
        self.secured_tables.push(table.oid);
        let bound = self.within_view(&as_view, |binder, query| {
            let ast::QueryBody::Select(select) = &query.body else {
                return Err(Error::corrupt("a policy has no condition"));
            };
            let conditions = Vec::from_iter(select.targets.iter().map(|it| it.expr.clone()));
            binder.through = through;
            binder.levels.push(Level::default());
            binder.condition(Place::plain("POLICY"), &ast::Expr::And(conditions))
        })?;
        self.secured_tables.pop();
        self.inputs_of_policy = outer_inputs;
        Ok(bound)
    }

    /// What the parameters of a condition stand for.
    fn policy_inputs(
        &self,
        slots: &TableSlots,
        policy: &Policy,
        condition: &PolicyCondition,
    ) -> Result<Vec<Expr>> {
        let (table, mut inputs) = (&slots.table, Vec::new());
        for input in &condition.inputs {
            inputs.push(match table.position_of(*input) {
                Some(position) => self.read(slots.first + position),
                None if let Some(ty) = super::row_type(&self.catalog, *input) => {
                    let fields = slots.columns().map(|slot| self.read(slot));
                    Expr::new(ExprKind::Row(fields.collect()), ty)
                }
                None => bail!(
                    INVALID_OBJECT_DEFINITION,
                    "policy \"{}\" for table \"{}\" uses a column that has been dropped",
                    policy.name,
                    table.name
                ),
            });
        }
        Ok(inputs)
    }
}

/// False if `node` does not scan the table whose slots start at `first`.
fn put_over_scan(node: &mut Node, first: usize, conditions: &[Expr]) -> bool {
    let is_it = |node: &Node| matches!(&node.step, Step::Scan(scan) if scan.slots.first == first);
    if is_it(node) {
        *node = node.take().barrier(conditions.to_vec());
        return true;
    }
    if let Step::Filter(own) = &mut node.step
        && node.is_barrier
        && is_it(&node.inputs[0])
    {
        own.extend_from_slice(conditions);
        return true;
    }
    let mut inputs = node.inputs.iter_mut();
    let is_found = inputs.any(|input| put_over_scan(input, first, conditions));
    node.height += usize::from(is_found);
    is_found
}
