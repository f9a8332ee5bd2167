//! The relation that a statement writes, and the values that it gives the columns.
//!
//! A write to a view goes to the view's INSTEAD OF triggers if it has them. Otherwise the view must show the rows of
//! one table, and the write goes to that table.

use std::sync::Arc;

use siding_syntax::ast::{self, Overriding};
use siding_tables::catalog::{Timing, View};
use siding_tables::{Table, TableLock};
use siding_values::{Coercion, Error, Expr, ExprKind, Result, SqlState, Text, Type, bail, error};

use super::privileges::Layer;
use super::scope::{Column, Item, Level, Place, WholeRow};
use super::{Binder, Output, at};
use crate::plan::{Action, Node, Slot, Step, WriteTarget};
use crate::{Event, Relation};

pub struct Target {
    pub relation: WriteTarget,
    /// The first of the slots that hold a row of `relation`.
    pub first: Slot,
    /// Reads the rows that can be written.
    pub node: Node,
    /// The columns as the statement sees them. Those that are simply slots of the row can be written.
    pub item: Item,
    /// The conditions of the views on the way to the table, innermost first, and whether new rows must meet each.
    pub view_conditions: Vec<(Text, Expr, bool)>,
    /// Innermost first.
    pub layers: Vec<Layer>,
}

/// A column that INSERT gives a value for.
pub struct InsertColumn<'a> {
    pub position: usize,
    pub part: Part<'a>,
}

/// The fields and then the subscripts that lead to a part of a column.
pub type Part<'a> = (&'a [String], &'a [ast::Subscript]);

const WHOLE: Part = (&[], &[]);

fn part_of(column: &ast::TargetColumn) -> Part<'_> {
    (&column.fields, &column.subscripts)
}

impl Target {
    fn position_of(&self, column: &Column) -> Result<usize> {
        match column.expr.kind {
            ExprKind::Column(slot)
                if (self.first..self.first + self.relation.width()).contains(&slot) =>
            {
                Ok(slot - self.first)
            }
            _ => bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot write to column \"{}\" of view \"{}\"",
                column.name,
                self.item.name
            ),
        }
    }

    fn position(&self, column: &ast::TargetColumn) -> Result<usize> {
        let missing = || {
            error!(
                UNDEFINED_COLUMN,
                "column \"{}\" of relation \"{}\" does not exist",
                column.name,
                self.relation.name()
            )
        };
        let found = self
            .item
            .columns
            .iter()
            .find(|known| known.name == column.name)
            .ok_or_else(missing);
        found
            .and_then(|found| self.position_of(found))
            .map_err(at(column.position))
    }

    fn column(&self, position: usize) -> (&str, &Type) {
        match &self.relation {
            WriteTarget::Table(table) => (
                &table.columns[position].name,
                &table.columns[position].data_type,
            ),
            WriteTarget::View(view) => (
                &view.query.columns[position].0,
                &view.query.columns[position].1,
            ),
        }
    }

    fn stored(&self, position: usize) -> Option<&siding_tables::catalog::Column> {
        if let WriteTarget::Table(table) = &self.relation {
            Some(&table.columns[position])
        } else {
            None
        }
    }

    /// The columns that an INSERT of `count` values fills.
    pub fn insert_columns<'a>(
        &self,
        named: &'a [ast::TargetColumn],
        count: usize,
    ) -> Result<Vec<InsertColumn<'a>>> {
        let mut columns: Vec<InsertColumn> = Vec::with_capacity(count);
        for column in named {
            let position = self.position(column)?;
            if columns
                .iter()
                .any(|it| it.position == position && (it.part == WHOLE || part_of(column) == WHOLE))
            {
                return Err(at(column.position)(error!(
                    DUPLICATE_COLUMN,
                    "column \"{}\" specified more than once", column.name
                )));
            }
            columns.push(InsertColumn {
                position,
                part: part_of(column),
            });
        }
        for column in self
            .item
            .columns
            .iter()
            .take(if named.is_empty() { count } else { 0 })
        {
            columns.push(InsertColumn {
                position: self.position_of(column)?,
                part: WHOLE,
            });
        }
        match count.cmp(&columns.len()) {
            std::cmp::Ordering::Greater => bail!(
                SYNTAX_ERROR,
                "INSERT has more expressions than target columns"
            ),
            std::cmp::Ordering::Less => bail!(
                SYNTAX_ERROR,
                "INSERT has more target columns than expressions"
            ),
            std::cmp::Ordering::Equal => Ok(columns),
        }
    }
}

impl Binder<'_> {
    pub(super) fn target(&mut self, table: &ast::TargetTable, event: Event) -> Result<Target> {
        let relation = self
            .relation(&table.name)
            .map_err(at(table.name.position))?;
        let mut target = self.target_relation(&relation, table.alias.as_deref(), event)?;
        self.label_columns(&mut target.item.columns);
        Ok(target)
    }

    fn target_relation(
        &mut self,
        relation: &Relation,
        alias: Option<&str>,
        event: Event,
    ) -> Result<Target> {
        let (oid, locks) = (relation.oid(), self.uses.locks.len());
        let instead = |trigger: &Arc<_>| crate::fires(trigger, Timing::InsteadOf, event);
        let entry = self.begin_entry(relation);
        let mut target = match relation {
            Relation::Table(view) if view.materialized.is_some() => {
                bail!(
                    WRONG_OBJECT_TYPE,
                    "cannot change materialized view \"{}\"",
                    view.name
                )
            }
            Relation::Table(table) => {
                self.catalog.require_readable(oid, true)?;
                self.uses.writes |= !table.is_temporary();
                let first = self.slots.len();
                let (node, item) = self.read_all_rows(relation, alias)?;
                // The stronger lock covers it.
                self.uses.locks.truncate(locks);
                Target {
                    relation: WriteTarget::Table(table.clone()),
                    first,
                    node,
                    item,
                    view_conditions: Vec::new(),
                    layers: Vec::new(),
                }
            }
            Relation::View(view) if self.catalog.triggers(oid).iter().any(instead) => {
                let target = self.triggered_view(view)?;
                // An INSERT does not run the view's query.
                if event == Event::Insert {
                    self.uses.needs.relations.truncate(entry + 1);
                }
                target
            }
            Relation::View(view) => self.within_view(view, |binder, query| {
                binder.updatable_view(view, query, event)
            })?,
            Relation::Virtual(relation) => {
                bail!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied for table {}",
                    relation.name
                )
            }
        };
        self.need_lock(oid, TableLock::RowExclusive);
        self.end_entry(entry, &mut target.item);
        let width = target.relation.width();
        let columns = target.item.columns.iter().map(|it| it.expr.as_column());
        let positions = columns.map(|it| it?.checked_sub(target.first).filter(|it| *it < width));
        let positions = positions.collect();
        target.layers.push(Layer { entry, positions });
        target.item.name = Text::new(alias.unwrap_or(relation.name()));
        (target.item.relation, target.item.whole_row) =
            (alias.is_none().then_some(oid), WholeRow::Relation(oid));
        target.item.was_partitioned = self.catalog.was_partitioned(oid);
        Ok(target)
    }

    fn triggered_view(&mut self, view: &Arc<View>) -> Result<Target> {
        let Output { node, mut columns } = self.view(view)?;
        let (first, mut assignments) = (self.slots.len(), Vec::new());
        for column in &mut columns {
            let slot = self.new_slot(&view.name, &column.name, column.expr.ty.clone());
            assignments.push((slot, std::mem::replace(&mut column.expr, self.read(slot))));
        }
        assignments.push((self.new_slot("", "", Type::BOOL), Expr::boolean(true)));
        let (relation, item) = (
            WriteTarget::View(view.clone()),
            Item::new(&view.name, columns),
        );
        Ok(Target {
            relation,
            first,
            node: node.project(assignments),
            item,
            view_conditions: Vec::new(),
            layers: Vec::new(),
        })
    }

    fn updatable_view(&mut self, view: &View, query: &ast::Query, event: Event) -> Result<Target> {
        let not_updatable = || {
            let verb = ["insert into", "update", "delete from"][event as usize];
            error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot {verb} view \"{}\"", view.name)
                .with_hint("Only a view of one table's rows can be written, unless it has an INSTEAD OF trigger.")
        };
        let ast::QueryBody::Select(select) = &query.body else {
            return Err(not_updatable());
        };
        let [ast::FromItem::Table { name, alias }] = select.from.as_slice() else {
            return Err(not_updatable());
        };
        let is_plain = query.with.is_none() && query.limit.is_none() && query.offset.is_none();
        if !is_plain
            || select.distinct != ast::Distinct::No
            || !select.group_by.is_empty()
            || select.having.is_some()
        {
            return Err(not_updatable());
        }
        let relation = self.relation(name)?;
        let mut target = self.target_relation(
            &relation,
            alias.as_ref().map(|alias| alias.name.as_str()),
            event,
        )?;
        super::with::rename(
            &mut target.item.columns,
            alias.as_ref().map_or(&[], |it| &it.columns),
            "table",
            &name.name,
        )?;
        self.levels.push(Level::default());
        self.add_item(target.item)?;
        // The list was sound when the view was made, so what fails here is an aggregate, a window or a set.
        let columns = self
            .targets(Place::plain("SELECT"), &select.targets)
            .map_err(|error| match error.state {
                SqlState::STATEMENT_TOO_COMPLEX => error,
                _ => not_updatable(),
            })?;
        let conditions = self.filter(&select.filter)?;
        let mut node = target.node.filter(conditions.clone());
        if super::has_option(view, "security_barrier") {
            node = node.barrier(Vec::new());
        }
        let Output { node, columns } = self.as_declared(view, Output { node, columns })?;

        let option = view
            .options
            .iter()
            .find(|(name, _)| name == "check_option")
            .map(|(_, value)| value.as_str());
        let mut view_conditions = target.view_conditions;
        view_conditions
            .iter_mut()
            .for_each(|(.., checked)| *checked |= option == Some("cascaded"));
        view_conditions.push((
            Text::new(&view.name),
            Expr::and(conditions),
            option.is_some(),
        ));
        Ok(Target {
            node,
            item: Item::new(&view.name, columns),
            view_conditions,
            ..target
        })
    }

    /// The value that a column takes when it is given none.
    pub fn default_of(&mut self, table: &Table, position: usize) -> Result<Expr> {
        let column = &table.columns[position];
        let ty = &column.data_type;
        let (levels, used) = (
            std::mem::replace(&mut self.levels, vec![Level::default()]),
            self.used.take(),
        );
        let was_stored = std::mem::replace(&mut self.is_in_stored_expression, true);
        let meaning = self.meaning.take();
        let value = match (&column.default, column.identity) {
            _ if column.generated.is_some() => Ok(None),
            (_, Some(identity)) => self
                .system_call(
                    "nextval",
                    vec![Expr::constant(identity.sequence, Type::REGCLASS)],
                )
                .map(|call| Some(crate::needs::implied(call))),
            (Some(sql), None) => siding_syntax::parse_expression(sql)
                .and_then(|default| {
                    self.expression_in(Place::stored("DEFAULT expressions"), &default)
                })
                .map(Some),
            (None, None) => Ok(ty
                .as_domain()
                .map(|domain| domain.default.clone().unwrap_or(Expr::null(Type::UNKNOWN)))),
        };
        (self.levels, self.used) = (levels, used);
        (self.is_in_stored_expression, self.meaning) = (was_stored, meaning);
        match value.map_err(Error::without_position)? {
            Some(value) => value.assign_to(&column.name, ty, self),
            None => Ok(Expr::null(ty.clone())),
        }
    }

    pub(super) fn default_value(&mut self, target: &Target, position: usize) -> Result<Expr> {
        match &target.relation {
            WriteTarget::Table(table) => self.default_of(table, position),
            WriteTarget::View(_) => Ok(Expr::null(target.column(position).1.clone())),
        }
    }

    /// Binds a list of values in which `DEFAULT`, which becomes `None`, may appear.
    pub(super) fn values_or_defaults(
        &mut self,
        place: Place,
        values: &[ast::Expr],
    ) -> Result<Vec<Option<Expr>>> {
        self.placed(place, |binder| {
            let mut bound = Vec::with_capacity(values.len());
            for value in values {
                match value {
                    ast::Expr::Default(_) => bound.push(None),
                    ast::Expr::Star(..) | ast::Expr::AllFields(_) => {
                        bound.extend(
                            binder
                                .columns(value)?
                                .into_iter()
                                .map(|column| Some(column.expr)),
                        );
                    }
                    _ => bound.push(Some(binder.expression(value)?)),
                }
            }
            Ok(bound)
        })
    }

    /// Sets `row[position]` for each value that INSERT is to use. The others stay `None`, and take their defaults.
    pub(super) fn place_values(
        &mut self,
        target: &Target,
        columns: &[InsertColumn],
        values: Vec<Option<Expr>>,
        overriding: Option<Overriding>,
    ) -> Result<Vec<Option<Expr>>> {
        let mut row = vec![None; target.relation.width()];
        for (column, value) in columns.iter().zip(values) {
            self.need_to_write(target, Event::Insert, Some(column.position));
            target
                .stored(column.position)
                .inspect(|stored| self.depend_on(stored.oid));
            let (Some(value), position) = (value, column.position) else {
                continue;
            };
            let (name, ty) = target.column(position);
            match target
                .stored(position)
                .map(|stored| (stored.generated.is_some(), stored.identity, overriding))
            {
                Some((_, Some(_), Some(Overriding::User))) => continue,
                Some((true, ..)) => return Err(not_insertable(name, "is a generated column")),
                Some((_, Some(identity), None)) if identity.always => {
                    let error =
                        not_insertable(name, "is an identity column defined as GENERATED ALWAYS");
                    return Err(error.with_hint("Use OVERRIDING SYSTEM VALUE to override."));
                }
                _ => {}
            }
            let before = row[position]
                .take()
                .unwrap_or_else(|| Expr::null(ty.clone()));
            row[position] = Some(self.assign(before, name, column.part, value)?);
        }
        Ok(row)
    }

    pub(super) fn with_defaults(
        &mut self,
        target: &Target,
        row: Vec<Option<Expr>>,
    ) -> Result<Vec<Expr>> {
        let fill = |(position, value): (usize, Option<Expr>)| {
            value.map_or_else(|| self.default_value(target, position), Ok)
        };
        row.into_iter().enumerate().map(fill).collect()
    }

    /// What a column that holds `before` holds once it, or a part of it, is given `value`.
    fn assign(
        &mut self,
        before: Expr,
        name: &str,
        (fields, subscripts): Part,
        value: Expr,
    ) -> Result<Expr> {
        let ty = before.ty.clone();
        // Another part has just been assigned. A domain is checked only once they all are.
        let before = match before.kind {
            ExprKind::Cast { operand, .. }
                if ty.as_domain().is_some() && operand.ty.is(ty.base()) =>
            {
                *operand
            }
            kind => Expr::new(kind, before.ty),
        };
        if let [field, deeper @ ..] = fields {
            if ty.fields().is_none() {
                bail!(
                    DATATYPE_MISMATCH,
                    "cannot assign to field \"{field}\" of column \"{name}\" because its type {ty} is not a composite type"
                );
            }
            let columns = super::scope::fields_of(super::expression::copyable(before)?)?;
            let Some(index) = columns.iter().position(|column| column.name == field) else {
                bail!(
                    UNDEFINED_COLUMN,
                    "cannot assign to field \"{field}\" of column \"{name}\" because there is no such column in data type {ty}"
                );
            };
            let mut values: Vec<Expr> = columns.into_iter().map(|column| column.expr).collect();
            values[index] =
                self.assign(values[index].clone(), field, (deeper, subscripts), value)?;
            return Expr::new(ExprKind::Row(values), ty.base().clone()).coerce(
                &ty,
                Coercion::Assignment,
                self,
            );
        }
        if subscripts.is_empty() {
            return value.assign_to(name, &ty, self);
        }
        let subscripts = self.placed(Place::plain("UPDATE"), |binder| {
            binder.subscripts(subscripts)
        })?;
        before
            .assign_subscript(subscripts, value, self)?
            .coerce(&ty, Coercion::Assignment, self)
    }

    /// Binds a SET clause.
    pub(super) fn assignments(
        &mut self,
        target: &Target,
        assignments: &[ast::Assignment],
    ) -> Result<Action> {
        let (mut shared, mut columns) = (Vec::new(), Vec::new());
        for assignment in assignments {
            match assignment {
                ast::Assignment::Column(column, ast::Expr::Default(_)) => {
                    self.set(target, column, None, &mut columns)?
                }
                ast::Assignment::Column(column, value) => {
                    let value = self.expression_in(Place::plain("UPDATE"), value)?;
                    self.set(target, column, Some(value), &mut columns)?;
                }
                ast::Assignment::Subquery(several, query) => {
                    let row =
                        self.placed(Place::plain("UPDATE"), |binder| binder.row_subquery(query))?;
                    let slot = self.new_slot("", "", row.ty.clone());
                    let fields = super::scope::fields_of(self.read(slot))?;
                    if fields.len() != several.len() {
                        bail!(
                            SYNTAX_ERROR,
                            "number of columns does not match number of values"
                        );
                    }
                    shared.push((slot, row));
                    for (column, field) in several.iter().zip(fields) {
                        self.set(target, column, Some(field.expr), &mut columns)?;
                    }
                }
            }
        }
        columns.sort_by_key(|(position, _)| *position);
        Ok(Action::Update { shared, columns })
    }

    fn set(
        &mut self,
        target: &Target,
        column: &ast::TargetColumn,
        value: Option<Expr>,
        set: &mut Vec<(usize, Expr)>,
    ) -> Result<()> {
        let position = target.position(column)?;
        let name = target.column(position).0;
        self.need_to_write(target, Event::Update, Some(position));
        target
            .stored(position)
            .inspect(|stored| self.depend_on(stored.oid));
        let before = match set.iter().position(|(known, _)| *known == position) {
            Some(_) if part_of(column) == WHOLE => {
                bail!(
                    SYNTAX_ERROR,
                    "multiple assignments to same column \"{name}\""
                )
            }
            Some(earlier) => set.remove(earlier).1,
            None => self.read(target.first + position),
        };
        let is_computed = target
            .stored(position)
            .is_some_and(|it| it.generated.is_some() || it.identity.is_some_and(|it| it.always));
        let value = match value {
            Some(_) if is_computed => bail!(
                GENERATED_ALWAYS,
                "column \"{name}\" can only be updated to DEFAULT"
            ),
            Some(value) => self
                .assign(before, name, part_of(column), value)
                .map_err(at(column.position))?,
            None if part_of(column) != WHOLE => {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "cannot set a part of a column to DEFAULT"
                )
            }
            // As in PostgreSQL, an UPDATE of a view takes the view's default, and a view has none.
            None if !target.view_conditions.is_empty() && !is_computed => {
                self.assign(before, name, WHOLE, Expr::null(Type::UNKNOWN))?
            }
            None => self.default_value(target, position)?,
        };
        set.push((position, value));
        Ok(())
    }
}

fn not_insertable(column: &str, reason: &str) -> Error {
    error!(
        GENERATED_ALWAYS,
        "cannot insert a non-DEFAULT value into column \"{column}\""
    )
    .with_detail(format!("Column \"{column}\" {reason}."))
}

/// A node with one row and no columns.
pub fn unit() -> Node {
    Node::leaf(Step::Unit)
}
