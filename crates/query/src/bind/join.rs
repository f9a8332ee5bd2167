//! Binding JOIN, with the merged columns of USING and NATURAL.

use std::ops::Range;

use siding_syntax::ast::{self, JoinCondition};
use siding_values::{Coercion, Expr, Result, Text, Type, bail, error};

use super::Binder;
use super::query::shared_type;
use super::scope::{Column, Item, Place};
use super::with::rename;
use crate::plan::{JoinKind, Node};

impl Binder<'_> {
    pub(super) fn join(&mut self, join: &ast::Join) -> Result<Node> {
        let (first_item, first_slot) = (self.level().items.len(), self.slots.len());
        let first_rival = self.level().first_rival;
        if join.alias.is_some() {
            self.level().first_rival = first_item;
        }
        let mut left = self.source(&join.left)?;
        let middle = self.level().items.len();
        let mut right = self.source(&join.right)?;
        let end = self.level().items.len();
        let sides = [middle, end].map(|after| self.level().items[after - 1].columns.clone());

        let (conditions, mut columns, merged) = match &join.condition {
            JoinCondition::Cross => (Vec::new(), sides.concat(), 0),
            JoinCondition::On(condition) => {
                let place = Place::plain("JOIN conditions");
                let condition =
                    self.seeing_from(first_item, |binder| binder.expression_in(place, condition))?;
                (
                    condition.require(&Type::BOOL, "JOIN/ON", self)?.conjuncts(),
                    sides.concat(),
                    0,
                )
            }
            JoinCondition::Using { columns, .. } => self.using(join.kind, sides, columns)?,
            JoinCondition::Natural => {
                let shared = sides[0]
                    .iter()
                    .filter(|left| !left.name.is_empty())
                    .filter(|left| sides[1].iter().any(|right| right.name == left.name));
                let names: Vec<String> = shared.map(|column| column.name.to_string()).collect();
                self.using(join.kind, sides, &names)?
            }
        };
        if matches!(join.kind, ast::JoinKind::Right | ast::JoinKind::Full) {
            let written = left.writes();
            if right
                .outer_reads([])
                .iter()
                .any(|slot| written.contains(slot))
            {
                let error = error!(
                    INVALID_COLUMN_REFERENCE,
                    "invalid reference to FROM-clause entry"
                );
                return Err(error.with_detail(
                    "The combining JOIN type must be INNER or LEFT for a LATERAL reference.",
                ));
            }
            left = self.make_nullable(left, first_item..middle);
        }
        if matches!(join.kind, ast::JoinKind::Left | ast::JoinKind::Full) {
            right = self.make_nullable(right, middle..end);
        }

        self.level().items[first_item..]
            .iter_mut()
            .for_each(|item| item.qualified_only = true);
        if let JoinCondition::Using {
            alias: Some(alias), ..
        } = &join.condition
        {
            self.add_item(Item {
                qualified_only: true,
                ..Item::new(alias, columns[..merged].to_vec())
            })?;
        }
        let mut name = Text::default();
        if let Some(alias) = &join.alias {
            let hidden = self.level().items.split_off(first_item);
            let tables = hidden.into_iter().filter_map(|item| item.table);
            self.level().hidden_tables.extend(tables);
            self.level().first_rival = first_rival;
            rename(&mut columns, &alias.columns, "join expression", &alias.name)?;
            name = Text::new(&alias.name);
        }
        self.add_item(Item {
            slots: first_slot..self.slots.len(),
            ..Item::new(&name, columns)
        })?;
        Ok(match join.kind {
            ast::JoinKind::Inner => left.join(JoinKind::Inner, right, conditions),
            ast::JoinKind::Left => left.join(JoinKind::Left, right, conditions),
            ast::JoinKind::Right => right.join(JoinKind::Left, left, conditions),
            ast::JoinKind::Full => left.join(JoinKind::Full, right, conditions),
        })
    }

    /// The conditions of USING, the join's columns, and how many of those are merged ones, which come first.
    fn using(
        &mut self,
        kind: ast::JoinKind,
        sides: [Vec<Column>; 2],
        names: &[String],
    ) -> Result<(Vec<Expr>, Vec<Column>, usize)> {
        let [mut lefts, mut rights] = sides;
        let (mut conditions, mut columns) = (Vec::new(), Vec::<Column>::new());
        for name in names {
            if columns.iter().any(|column| column.name == name) {
                bail!(
                    DUPLICATE_COLUMN,
                    "column name \"{name}\" appears more than once in USING clause"
                );
            }
            let (left, right) = (
                take_column(&mut lefts, name, "left")?,
                take_column(&mut rights, name, "right")?,
            );
            for column in [&left, &right] {
                self.depend_on_column(column);
                self.need_to_read(column);
                self.note_column(column);
            }
            let ty = shared_type([&left.expr.ty, &right.expr.ty].into_iter(), "JOIN/USING")?;
            let [one, other] = self.as_path_compares([left.expr.clone(), right.expr.clone()])?;
            conditions.push(Expr::binary("=", one, other, self)?);
            let convert = |column: Column| match column.expr.ty == ty {
                true => Ok(column),
                false => column
                    .expr
                    .coerce(&ty, Coercion::Implicit, self)
                    .map(|expr| Column::new(name, expr)),
            };
            columns.push(match kind {
                ast::JoinKind::Inner if left.expr.ty != ty && right.expr.ty == ty => right,
                ast::JoinKind::Inner | ast::JoinKind::Left => convert(left)?,
                ast::JoinKind::Right => convert(right)?,
                ast::JoinKind::Full => Column::new(
                    name,
                    Expr::coalesce(vec![convert(left)?.expr, convert(right)?.expr], self)?,
                ),
            });
        }
        Ok((conditions, [columns, lefts, rights].concat(), names.len()))
    }

    /// Gives the items on the nullable side of an outer join a way to tell a made-up row from one of NULLs.
    fn make_nullable(&mut self, node: Node, items: Range<usize>) -> Node {
        let mut marker = None;
        for index in items {
            let item = &self.level().items[index];
            if item.presence.is_some() || item.name.is_empty() {
                continue;
            }
            let slot = match &item.table {
                Some(table) => table.row_id(),
                None => *marker.get_or_insert_with(|| self.new_slot("", "", Type::BOOL)),
            };
            self.level().items[index].presence = Some(self.read(slot));
        }
        node.project(
            marker
                .map(|slot| (slot, Expr::boolean(true)))
                .into_iter()
                .collect(),
        )
    }
}

fn take_column(columns: &mut Vec<Column>, name: &str, side: &str) -> Result<Column> {
    let Some(position) = columns.iter().position(|column| column.name == name) else {
        bail!(
            UNDEFINED_COLUMN,
            "column \"{name}\" specified in USING clause does not exist in {side} table"
        );
    };
    let column = columns.remove(position);
    if columns.iter().any(|other| other.name == name) {
        bail!(
            AMBIGUOUS_COLUMN,
            "common column name \"{name}\" appears more than once in {side} table"
        );
    }
    Ok(column)
}
