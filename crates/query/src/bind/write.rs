//! Binding INSERT, UPDATE, DELETE and MERGE.

use std::sync::Arc;

use siding_syntax::ast::{self, MergeAction, QueryBody};
use siding_values::{Coercion, Error, Expr, Result, Type, bail};

use super::scope::Place;
use super::target::{Target, unit};
use super::{Binder, Output};
use crate::plan::{
    Action, Clause, JoinKind, Node, OnConflict, Recheck, Step, Values, Write, WriteTarget,
};
use crate::{Command, Event};

/// The parts of a [`Write`] that differ from one command to another.
struct Parts {
    command: Command,
    input: Node,
    clauses: Vec<Clause>,
    on_conflict: Option<OnConflict>,
    recheck: Vec<Recheck>,
}

impl Parts {
    fn new(command: Command, input: Node, action: Action, recheck: Vec<Recheck>) -> Self {
        let matched = command != Command::Insert;
        Self {
            command,
            input,
            clauses: vec![Clause {
                matched,
                condition: None,
                action,
            }],
            on_conflict: None,
            recheck,
        }
    }
}

impl Binder<'_> {
    pub(super) fn insert(&mut self, insert: &ast::Insert) -> Result<Output> {
        let target = self.target(&insert.table, Event::Insert)?;
        let (input, row) = match &insert.source {
            None => (unit(), vec![None; target.relation.width()]),
            Some(query) if let Some(rows) = bare_values(query) => {
                self.insert_values(&target, insert, rows)?
            }
            Some(query) => {
                let Output { node, columns } = self.query(query)?;
                let given = target.insert_columns(&insert.columns, columns.len())?;
                let values = columns
                    .into_iter()
                    .map(|column| Some(column.expr))
                    .collect();
                (
                    node,
                    self.place_values(&target, &given, values, insert.overriding)?,
                )
            }
        };
        let action = Action::Insert(self.with_defaults(&target, row)?);
        self.add_item(target.item.clone())?;
        let on_conflict = insert
            .on_conflict
            .as_ref()
            .map(|clause| self.on_conflict(&target, clause))
            .transpose()?;
        self.write(
            target,
            Parts {
                on_conflict,
                ..Parts::new(Command::Insert, input, action, Vec::new())
            },
            &insert.returning,
        )
    }

    /// Unlike those of any other VALUES, these take their types from the columns, and may be `DEFAULT`.
    fn insert_values(
        &mut self,
        target: &Target,
        insert: &ast::Insert,
        rows: &[Vec<ast::Expr>],
    ) -> Result<(Node, Vec<Option<Expr>>)> {
        let place = Place {
            sets: rows.len() == 1,
            ..Place::plain("VALUES")
        };
        let rows = rows
            .iter()
            .map(|row| self.values_or_defaults(place, row))
            .collect::<Result<Vec<_>>>()?;
        if rows.iter().any(|row| row.len() != rows[0].len()) {
            bail!(SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        let given = target.insert_columns(&insert.columns, rows[0].len())?;
        let place_values = |row| self.place_values(target, &given, row, insert.overriding);
        let mut rows = rows
            .into_iter()
            .map(place_values)
            .collect::<Result<Vec<_>>>()?;
        if let [row] = rows.as_mut_slice() {
            return Ok((
                self.expand_sets(unit(), &mut row.iter_mut().flatten().collect::<Vec<_>>()),
                rows.remove(0),
            ));
        }
        let (mut slots, mut listed, mut row) = (
            Vec::new(),
            vec![Vec::new(); rows.len()],
            vec![None; target.relation.width()],
        );
        for (position, value) in row.iter_mut().enumerate() {
            if rows.iter().all(|row| row[position].is_none()) {
                continue;
            }
            let default = self.default_value(target, position)?;
            for (row, listed) in rows.iter_mut().zip(&mut listed) {
                listed.push(row[position].take().unwrap_or_else(|| default.clone()));
            }
            slots.push(self.new_slot("*VALUES*", "", default.ty));
            *value = slots.last().map(|slot| self.read(*slot));
        }
        Ok((
            Node::leaf(Step::Values(Values {
                rows: Arc::new(listed),
                slots,
            })),
            row,
        ))
    }

    pub(super) fn update(&mut self, update: &ast::Update) -> Result<Output> {
        let mut target = self.target(&update.table, Event::Update)?;
        let mut input = self.chosen_rows(&mut target, &update.from, &update.filter)?;
        let action = self.assignments(&target, &update.assignments)?;
        let recheck = self.recheck(&mut input, &[])?;
        self.write(
            target,
            Parts::new(Command::Update, input, action, recheck),
            &update.returning,
        )
    }

    pub(super) fn delete(&mut self, delete: &ast::Delete) -> Result<Output> {
        let mut target = self.target(&delete.table, Event::Delete)?;
        let mut input = self.chosen_rows(&mut target, &delete.using, &delete.filter)?;
        let recheck = self.recheck(&mut input, &[])?;
        self.write(
            target,
            Parts::new(Command::Delete, input, Action::Delete, recheck),
            &delete.returning,
        )
    }

    /// Joins the target to the other relations of an UPDATE or DELETE, which cannot refer to it.
    fn chosen_rows(
        &mut self,
        target: &mut Target,
        others: &[ast::FromItem],
        filter: &Option<ast::Expr>,
    ) -> Result<Node> {
        self.add_item(target.item.clone())?;
        let rows = target.node.take();
        let joined = self.seeing_from(1, |binder| binder.from(Some(rows), others))?;
        Ok(joined.filter(self.filter(filter)?))
    }

    /// `WHERE CURRENT OF` picks the target's row by the id that the session gives for the cursor.
    pub(super) fn current_of(&mut self, cursor: &str) -> Result<Expr> {
        let Some(target) = self
            .level()
            .items
            .first()
            .and_then(|item| item.table.clone())
        else {
            return Err(Error::unsupported("WHERE CURRENT OF on a view"));
        };
        // In PL/pgSQL the name may be that of a variable, which holds the cursor's.
        let name = self
            .variable(&[cursor.to_owned()])
            .unwrap_or_else(|| Ok(Expr::string(cursor)))?;
        let arguments = vec![
            name.coerce(&Type::TEXT, Coercion::Explicit, self)?,
            Expr::constant(target.table.oid, Type::REGCLASS),
        ];
        let id = self.resolve_call(
            &ast::Name::qualified("siding", "current_row"),
            arguments.into(),
        )?;
        Expr::binary("=", self.read(target.row_id()), id, self)
    }

    pub(super) fn merge(&mut self, merge: &ast::Merge) -> Result<Output> {
        let mut target = self.target(&merge.table, Event::Update)?;
        if !matches!(target.relation, WriteTarget::Table(_)) || !target.view_conditions.is_empty() {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot execute MERGE on relation \"{}\"",
                merge.table.name.name
            );
        }
        self.add_item(target.item.clone())?;
        let source = self.seeing_from(1, |binder| binder.source(&merge.source))?;
        let condition = self.expression_in(Place::plain("JOIN conditions"), &merge.condition)?;
        let conditions = condition.require(&Type::BOOL, "JOIN/ON", self)?.conjuncts();
        let mut clauses: Vec<Clause> = Vec::new();
        for clause in &merge.clauses {
            if clauses
                .iter()
                .any(|earlier| earlier.matched == clause.matched && earlier.condition.is_none())
            {
                bail!(
                    SYNTAX_ERROR,
                    "unreachable WHEN clause specified after unconditional WHEN clause"
                );
            }
            clauses.push(self.seeing_from(usize::from(!clause.matched), |binder| {
                binder.merge_clause(&target, clause)
            })?);
        }
        let kind = if clauses.iter().all(|clause| clause.matched) {
            JoinKind::Inner
        } else {
            JoinKind::Left
        };
        let recheck = conditions.iter().cloned().map(Recheck::Test).collect();
        let input = source.join(kind, target.node.take(), conditions);
        self.write(
            target,
            Parts {
                command: Command::Merge,
                input,
                clauses,
                on_conflict: None,
                recheck,
            },
            &[],
        )
    }

    fn merge_clause(&mut self, target: &Target, clause: &ast::MergeClause) -> Result<Clause> {
        let condition = clause
            .condition
            .as_ref()
            .map(|it| self.condition(Place::plain("WHEN"), it))
            .transpose()?;
        let action = match &clause.action {
            MergeAction::Nothing => Action::Nothing,
            MergeAction::Delete => Action::Delete,
            MergeAction::Update(assignments) => self.assignments(target, assignments)?,
            MergeAction::Insert {
                columns,
                overriding,
                values,
            } => {
                let values = self.values_or_defaults(Place::plain("VALUES"), values)?;
                let given = target.insert_columns(columns, values.len())?;
                let row = self.place_values(target, &given, values, *overriding)?;
                Action::Insert(self.with_defaults(target, row)?)
            }
        };
        Ok(Clause {
            matched: clause.matched,
            condition,
            action,
        })
    }

    fn write(&mut self, target: Target, parts: Parts, returning: &[ast::Target]) -> Result<Output> {
        let Parts {
            command,
            mut input,
            clauses,
            on_conflict,
            recheck,
        } = parts;
        if command == Command::Insert && !returning.is_empty() {
            let xmax = self.xmax(&target, on_conflict.as_ref())?;
            let tables = self
                .level()
                .items
                .iter_mut()
                .filter(|item| item.table.is_some());
            tables.for_each(|item| {
                item.hidden
                    .push(super::scope::Column::new("xmax", xmax.clone()))
            });
        }
        let mut columns = self.targets(Place::plain("RETURNING"), returning)?;
        if columns.is_empty() && !returning.is_empty() {
            return Err(Error::unsupported("RETURNING with no columns"));
        }
        let mut returning = Vec::with_capacity(columns.len());
        for column in &mut columns {
            let value = column.expr.clone().settle(self)?;
            let slot = self.new_slot("", &column.name, value.ty.clone());
            column.expr = self.read(slot);
            returning.push((slot, value));
        }
        let updates = on_conflict.iter().flat_map(|it| &it.update);
        if command == Command::Merge && clauses.iter().any(|it| it.action.event().is_none()) {
            // DO NOTHING tells which rows match.
            for layer in &target.layers {
                self.needs_of(layer.entry).reads.get_or_insert_default();
            }
        }
        let is_read = self.complete_needs(&target, clauses.iter().chain(updates));
        let entry = target.layers[0].entry;
        let checked = target
            .view_conditions
            .into_iter()
            .filter(|(.., checked)| *checked);
        let view_checks = checked
            .map(|(view, condition, _)| (view, condition))
            .collect();
        let (first, target) = (target.first, target.relation);
        let mut write = Write {
            command,
            target,
            first,
            clauses,
            on_conflict,
            recheck,
            view_checks,
            row_checks: Vec::new(),
            returning,
        };
        self.secure_write(&mut input, &mut write, (entry, is_read))?;
        Ok(Output {
            node: input.then(Step::Write(Box::new(write))),
            columns,
        })
    }
}

/// The rows of a VALUES that has no other clause.
fn bare_values(query: &ast::Query) -> Option<&[Vec<ast::Expr>]> {
    let QueryBody::Values(rows) = &query.body else {
        return None;
    };
    let is_bare = query.with.is_none() && query.order_by.is_empty() && query.locking.is_empty();
    (is_bare && query.limit.is_none() && query.offset.is_none()).then_some(rows)
}
