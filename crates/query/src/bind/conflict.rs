//! Binding ON CONFLICT, and choosing the unique indexes that it watches.

use siding_syntax::ast::{self, ConflictAction, ConflictTarget};
use siding_tables::catalog::{Deferral, Index};
use siding_tables::{Oid, Table};
use siding_values::{Error, Expr, Result, Type, bail, error};

use super::Binder;
use super::scope::{Item, Place};
use super::target::Target;
use crate::plan::{Clause, OnConflict, Slot, WriteTarget};
use crate::planner::{implies_predicate, key_expression};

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
        let indexes = match (&clause.target, &clause.action) {
            (Some(named), _) => self.watched_indexes(table, target.first, named)?,
            (None, ConflictAction::Nothing) => table
                .indexes
                .iter()
                .filter(|it| it.forbids_collisions())
                .map(|it| it.oid)
                .collect(),
            (None, _) => {
                bail!(
                    SYNTAX_ERROR,
                    "ON CONFLICT DO UPDATE requires inference specification or constraint name"
                )
            }
        };
        if indexes
            .iter()
            .filter_map(|index| table.constraint_of(*index))
            .any(|it| it.deferral != Deferral::NotDeferrable)
        {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "ON CONFLICT does not support deferrable unique constraints as arbiters"
            );
        }
        let is_exclusion = |oid: &_| table.index(*oid).is_some_and(|it| it.is_exclusion());
        if !matches!(clause.action, ConflictAction::Nothing) && indexes.iter().any(is_exclusion) {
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
                indexes,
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
            indexes,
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

    fn watched_indexes(
        &mut self,
        table: &Table,
        first: Slot,
        named: &ConflictTarget,
    ) -> Result<Vec<Oid>> {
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
                return Ok(vec![constraint.index().ok_or_else(unindexed)?]);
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
        keys.iter_mut()
            .chain(&mut conditions)
            .for_each(|expr| expr.fold_constants(self));
        let fits = |index: &&std::sync::Arc<Index>| {
            let own: Vec<Expr> = index
                .keys
                .iter()
                .map(|key| key_expression(table, key, first))
                .collect();
            let covers = |all: &[Expr], some: &[Expr]| {
                some.iter()
                    .all(|key| all.iter().any(|it| it.peel() == key.peel()))
            };
            index.unique
                && covers(&own, &keys)
                && covers(&keys, &own)
                && implies_predicate(&conditions, index, first)
        };
        let indexes: Vec<Oid> = table
            .indexes
            .iter()
            .filter(fits)
            .map(|index| index.oid)
            .collect();
        if indexes.is_empty() {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "there is no unique or exclusion constraint matching the ON CONFLICT specification"
            );
        }
        Ok(indexes)
    }
}
