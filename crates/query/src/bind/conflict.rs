//! Binding ON CONFLICT, and choosing the unique indexes that it watches.

use siding_syntax::ast::{self, ConflictAction, ConflictTarget};
use siding_tables::Table;
use siding_tables::catalog::{Expression, Index};
use siding_values::{Error, Expr, ExprKind, Field, Result, SqlState, Type, bail, error};

use super::Binder;
use super::scope::{Item, Place};
use super::target::Target;
use crate::plan::{Arbiters, Clause, OnConflict, WriteTarget};

impl Binder<'_> {
    pub(super) fn on_conflict(
        &mut self,
        target: &Target,
        clause: &ast::OnConflict,
    ) -> Result<OnConflict> {
        let WriteTarget::Table(table) = &target.relation else {
            return Err(Error::unsupported(
                "ON CONFLICT on a view with INSTEAD OF triggers",
            ));
        };
        let arbiters = match (&clause.target, &clause.action) {
            (Some(named), _) => self.watched_indexes(table, target, named)?,
            (None, ConflictAction::Nothing) => Arbiters::Known(
                table
                    .indexes
                    .iter()
                    .filter(|it| it.forbids_collisions())
                    .map(|it| it.oid)
                    .collect(),
            ),
            (None, _) => {
                bail!(
                    SYNTAX_ERROR,
                    "ON CONFLICT DO UPDATE requires inference specification or constraint name"
                )
            }
        };
        let is_exclusion = |oid: &_| table.index(*oid).is_some_and(|it| it.is_exclusion());
        if !matches!(clause.action, ConflictAction::Nothing)
            && matches!(&arbiters, Arbiters::Known(it) if it.iter().any(is_exclusion))
        {
            bail!(
                WRONG_OBJECT_TYPE,
                "ON CONFLICT DO UPDATE not supported with exclusion constraints"
            );
        }
        let excluded = self.table_slots(table, "excluded").0.first;
        let ConflictAction::Update {
            assignments,
            filter,
        } = &clause.action
        else {
            return Ok(OnConflict {
                arbiters,
                excluded,
                update: None,
                visible: Vec::new(),
            });
        };
        let mut columns = target.item.columns.clone();
        let row = target.first..target.first + table.columns.len();
        for column in &mut columns {
            column.expr.map_columns(|slot| {
                if row.contains(&slot) {
                    slot - target.first + excluded
                } else {
                    slot
                }
            });
        }
        self.add_item(Item {
            whole_row: target.item.whole_row.clone(),
            ..Item::new("excluded", columns)
        })?;
        let action = self.assignments(target, assignments)?;
        let condition = filter
            .as_ref()
            .map(|filter| self.condition(Place::plain("WHERE"), filter))
            .transpose()?;
        self.level().items.pop();
        let visible = target
            .view_conditions
            .iter()
            .map(|(view, shown, _)| (view.clone(), shown.clone()))
            .collect();
        Ok(OnConflict {
            arbiters,
            excluded,
            update: Some(Clause {
                matched: true,
                condition,
                action,
            }),
            visible,
        })
    }

    /// Zero for a row that was inserted, and one for a row that ON CONFLICT updated, whose id it left in `excluded`.
    /// That is how applications tell the two apart.
    pub(super) fn xmax(&self, target: &Target, clause: Option<&OnConflict>) -> Result<Expr> {
        let [zero, one] = [0u32, 1].map(|number| Expr::constant(number, Type::XID));
        let Some(clause) = clause else {
            return Ok(zero);
        };
        let [own, updated] =
            [target.first, clause.excluded].map(|first| self.read(first + target.relation.width()));
        Expr::case(
            None,
            vec![(Expr::binary("=", own, updated, self)?, one)],
            Some(zero),
            self,
        )
    }

    /// An index with expressions as its SQL is bound now. An earlier release may have dropped a collation in a cast.
    fn bound_anew(&self, table: &Table, index: &Index) -> Option<Index> {
        let has_collation =
            |it: &Expression| it.bound.any(&mut |part| part.ty.collation().is_some());
        let mut index = index
            .expressions()
            .any(has_collation)
            .then(|| index.clone())?;
        let fields = Vec::from_iter(
            table
                .columns
                .iter()
                .map(|it| Field::new(&it.name, it.data_type.clone())),
        );
        for expression in index.expressions_mut() {
            let written = siding_syntax::parse_expression(&expression.sql).ok()?;
            expression.bound = Binder::new(self.host, &Default::default())
                .bind_stored(&written, &table.name, &fields, "index expressions")
                .ok()?;
            self.host.inline_functions(&mut expression.bound);
        }
        Some(index)
    }

    fn watched_indexes(
        &mut self,
        table: &Table,
        target: &Target,
        named: &ConflictTarget,
    ) -> Result<Arbiters> {
        let (keys, filter) = match named {
            ConflictTarget::Index { keys, filter } => (keys, filter),
            ConflictTarget::Constraint(name) => {
                let missing = || {
                    error!(
                        UNDEFINED_OBJECT,
                        "constraint \"{name}\" for table \"{}\" does not exist", table.name
                    )
                };
                let constraint = table
                    .constraints
                    .iter()
                    .find(|it| it.name == *name)
                    .ok_or_else(missing)?;
                let unindexed = || {
                    error!(
                        WRONG_OBJECT_TYPE,
                        "constraint in ON CONFLICT clause has no associated index"
                    )
                };
                let index = constraint.index().ok_or_else(unindexed)?;
                let keys = table.index(index).into_iter().flat_map(|it| &it.keys);
                for slot in keys.filter_map(|it| Some(target.first + it.position()?)) {
                    let mut columns = target.item.columns.iter();
                    let column = columns.find(|it| it.expr.as_column() == Some(slot));
                    column.inspect(|it| self.need_to_read(it));
                }
                return Ok(Arbiters::Known(vec![index]));
            }
        };
        let mut keys = self.placed(Place::stored("index expressions"), |binder| {
            binder.expressions(keys)
        })?;
        let mut filter = filter
            .as_ref()
            .map(|filter| self.condition(Place::stored("index predicates"), filter))
            .transpose()?;
        keys.iter_mut()
            .chain(&mut filter)
            .for_each(|expr| self.host.inline_functions(expr));
        let mut conditions = filter.map(Expr::conjuncts).unwrap_or_default();
        // Every new row meets these. An imported partition is such a view, and its own keys are partial indexes.
        let checked = target
            .view_conditions
            .iter()
            .filter(|(.., is_checked)| *is_checked);
        conditions.extend(checked.flat_map(|(_, shown, _)| shown.clone().conjuncts()));
        let mut is_parameter = |part: &Expr| matches!(part.kind, ExprKind::Parameter(_));
        let must_wait = keys
            .iter()
            .chain(&conditions)
            .any(|it| it.any(&mut is_parameter));
        let mut candidates = Vec::new();
        for index in table.indexes.iter().filter(|it| it.unique) {
            candidates.push(Index::clone(index));
            candidates.extend(self.bound_anew(table, index));
        }
        let described = Arbiters::Described {
            keys,
            conditions,
            candidates,
        };
        if must_wait {
            return Ok(described);
        }
        match described.choose(table, target.first, self) {
            // As in PostgreSQL only a run fails, since a dump has a routine before the keys of its tables.
            Err(error) if error.state == SqlState::INVALID_COLUMN_REFERENCE => {
                self.uses.refusal.get_or_insert(error);
                Ok(Arbiters::Known(Vec::new()))
            }
            chosen => chosen.map(Arbiters::Known),
        }
    }
}
