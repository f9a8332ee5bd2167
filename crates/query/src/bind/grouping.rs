//! Binding GROUP BY, and checking that what follows it uses only what is the same throughout a group.
//!
//! Grouping by a primary key allows the table's other columns, as in PostgreSQL. But a merge can leave two rows with
//! one key, so a query that relies on this groups by the row id too. One that does not, such as the usual search for
//! duplicates, sees them as one group.

use siding_syntax::ast;
use siding_values::{Error, Expr, ExprKind, Result, bail, error};

use super::Binder;
use super::call::check_equality;
use super::query::output_position;
use super::scope::{Column, Level, Place};
use crate::plan::{Aggregate, Node, Slot, Step, reads_any};

/// PostgreSQL's limit.
const SET_LIMIT: usize = 4096;

/// How many members of grouping sets count as one part of a statement.
const MEMBERS_PER_PART: usize = 8;

/// Grouping sets, as positions in a list of keys.
type Sets = Vec<Vec<usize>>;

pub struct GroupBy {
    keys: Vec<Expr>,
    sets: Sets,
}

/// With no GROUP BY, all rows are one group.
impl Default for GroupBy {
    fn default() -> Self {
        Self {
            keys: Vec::new(),
            sets: vec![Vec::new()],
        }
    }
}

impl Binder<'_> {
    pub(super) fn group_by(
        &mut self,
        select: &ast::Select,
        columns: &mut [Column],
    ) -> Result<Option<GroupBy>> {
        if select.group_by.is_empty() {
            return Ok(None);
        }
        let GroupBy { mut keys, mut sets } = GroupBy::default();
        for entry in &select.group_by {
            let more = self.placed(Place::GROUP_BY, |binder| {
                binder.grouping_sets(entry, &mut keys, columns)
            })?;
            check_set_count(sets.len() * more.len())?;
            // A short CUBE stands for thousands of sets.
            self.count_copies(sets.len() * more.len().saturating_sub(1))?;
            self.count_members(members(&sets) * more.len().saturating_sub(1))?;
            self.count_members(members(&more) * sets.len().saturating_sub(1))?;
            sets = sets
                .iter()
                .flat_map(|set| more.iter().map(move |more| [set.as_slice(), more].concat()))
                .collect();
        }
        for set in &mut sets {
            set.sort_unstable();
            set.dedup();
        }
        if select.group_distinct {
            let mut seen = std::collections::BTreeSet::new();
            sets.retain(|set| seen.insert(set.clone()));
        }
        Ok(Some(GroupBy { keys, sets }))
    }

    fn count_members(&self, count: usize) -> Result<()> {
        self.count_copies(count / MEMBERS_PER_PART)
    }

    fn grouping_sets(
        &mut self,
        entry: &ast::GroupBy,
        keys: &mut Vec<Expr>,
        columns: &mut [Column],
    ) -> Result<Sets> {
        let mut bind = |all: &[ast::Expr]| {
            all.iter()
                .map(|it| self.group_keys(it, keys, columns))
                .collect::<Result<Sets>>()
        };
        match entry {
            ast::GroupBy::Empty => Ok(vec![Vec::new()]),
            ast::GroupBy::Expr(expr) => bind(std::slice::from_ref(expr)),
            ast::GroupBy::Rollup(parts) => {
                let parts = bind(parts)?;
                check_set_count(parts.len() + 1)?;
                self.count_members(members(&parts) * parts.len())?;
                Ok((0..=parts.len())
                    .rev()
                    .map(|count| parts[..count].concat())
                    .collect())
            }
            ast::GroupBy::Cube(parts) if parts.len() > 12 => {
                bail!(TOO_MANY_COLUMNS, "CUBE is limited to 12 elements")
            }
            ast::GroupBy::Cube(parts) => {
                let parts = bind(parts)?;
                // Each part is in half of the sets.
                self.count_members((members(&parts) << parts.len()) / 2)?;
                Ok(parts.iter().rev().fold(vec![Vec::new()], |without, part| {
                    without
                        .iter()
                        .map(|set| [part.as_slice(), set].concat())
                        .chain(without.iter().cloned())
                        .collect()
                }))
            }
            ast::GroupBy::Sets(entries) => {
                let mut sets = Sets::new();
                for entry in entries {
                    sets.extend(self.grouping_sets(entry, keys, columns)?);
                    check_set_count(sets.len())?;
                }
                Ok(sets)
            }
        }
    }

    /// The keys that an expression, or a bracketed list of them, stands for. An input column's name wins here.
    fn group_keys(
        &mut self,
        expr: &ast::Expr,
        keys: &mut Vec<Expr>,
        columns: &mut [Column],
    ) -> Result<Vec<usize>> {
        let key = match expr {
            ast::Expr::Row(parts) => {
                let parts = parts
                    .iter()
                    .map(|part| self.group_keys(part, keys, columns));
                return Ok(parts.collect::<Result<Vec<_>>>()?.concat());
            }
            ast::Expr::Column(names, _)
                if names.len() == 1 && self.level().column(&names[0])?.is_some() =>
            {
                self.expression(expr)?
            }
            _ => {
                // Two result columns are two keys even if they are equal, since a grouping set may have only one.
                if let Some(index) = output_position(expr, columns, "GROUP BY")?
                    && let ([earlier @ .., column], _) = columns.split_at_mut(index + 1)
                    && earlier
                        .iter()
                        .any(|other| other.expr == column.expr && keys.contains(&other.expr))
                {
                    column.expr = Expr::new(
                        ExprKind::Relabel(Box::new(column.expr.clone())),
                        column.expr.ty.clone(),
                    );
                }
                self.output_or_expression(expr, columns, "GROUP BY")?
            }
        };
        let level = self.level();
        if reads_any(&key, |slot| level.is_aggregate(slot)) {
            bail!(
                GROUPING_ERROR,
                "aggregate functions are not allowed in GROUP BY"
            );
        }
        if reads_any(&key, |slot| level.is_window(slot)) {
            bail!(
                WINDOWING_ERROR,
                "window functions are not allowed in GROUP BY"
            );
        }
        check_equality(&key.ty)?;
        Ok(vec![
            keys.iter()
                .position(|known| *known == key)
                .unwrap_or_else(|| {
                    keys.push(key);
                    keys.len() - 1
                }),
        ])
    }

    /// Groups a node's rows, and makes the expressions `above` read the keys from their slots.
    pub(super) fn group(
        &mut self,
        node: Node,
        group_by: GroupBy,
        above: Vec<&mut Expr>,
    ) -> Result<Node> {
        let GroupBy {
            keys: written,
            sets,
        } = group_by;
        let mut keys = written.clone();
        let node = self.expand_sets(node, &mut keys.iter_mut().collect::<Vec<_>>());
        let input = node.writes();
        let mut aggregate = Aggregate {
            sets,
            calls: std::mem::take(&mut self.level().aggregates),
            ..Aggregate::default()
        };
        for key in keys {
            let slot = match key.kind {
                ExprKind::Column(slot) if input.contains(&slot) => slot,
                _ => self.new_slot("", "", key.ty.clone()),
            };
            aggregate.keys.push((slot, key));
        }
        let position = |expr: &Expr| written.iter().position(|key| key == expr);
        for (slot, arguments) in std::mem::take(&mut self.level().groupings) {
            let Some(positions) = arguments.iter().map(position).collect() else {
                bail!(
                    GROUPING_ERROR,
                    "arguments to GROUPING must be grouping expressions of the associated query level"
                );
            };
            aggregate.groupings.push((slot, positions));
        }
        let mut direct = std::mem::take(&mut self.level().direct_arguments);
        // They are read from the group's rows, where no key is ever NULL for being left out.
        let optional =
            (0..written.len()).filter(|key| aggregate.sets.iter().any(|set| !set.contains(key)));
        let optional: Vec<Slot> = optional.flat_map(|key| written[key].columns()).collect();
        if direct
            .iter()
            .any(|argument| reads_any(argument, |slot| optional.contains(&slot)))
        {
            return Err(Error::unsupported(
                "a direct argument of an ordered-set aggregate that a grouping set leaves out",
            ));
        }
        for expr in above.into_iter().map(|expr| &mut *expr).chain(&mut direct) {
            let is_constant = matches!(expr.kind, ExprKind::Constant(_));
            expr.rewrite(&mut |part| match (position(part), &part.kind) {
                // A constant within an expression is not the key that it happens to equal, which may become NULL.
                (_, ExprKind::Constant(_)) if !is_constant => Ok(None),
                (Some(key), _) => Ok(Some(self.read(aggregate.keys[key].0))),
                (None, ExprKind::Column(slot)) if input.contains(slot) => {
                    self.add_dependent(&mut aggregate, *slot).map(|()| None)
                }
                _ => Ok(None),
            })?;
        }
        self.depend_on_primary_keys(&aggregate);
        Ok(node.then(Step::Aggregate(Box::new(aggregate))))
    }

    /// A view that groups by a primary key means nothing once that is dropped.
    fn depend_on_primary_keys(&mut self, aggregate: &Aggregate) {
        let tables = self.level().tables();
        let tables = tables.filter(|it| aggregate.dependents.iter().any(|slot| it.contains(*slot)));
        let keys: Vec<_> = tables
            .filter_map(|it| Some(it.table.constraint_of(it.table.primary_key()?.oid)?.oid))
            .collect();
        keys.into_iter().for_each(|key| self.depend_on(key));
    }

    /// Allows a column that is not a key, if its table's primary key is in every grouping set.
    fn add_dependent(&self, aggregate: &mut Aggregate, slot: Slot) -> Result<()> {
        let mut tables = self.levels.last().into_iter().flat_map(Level::tables);
        let table = tables.find(|table| table.contains(slot));
        let table = table.ok_or_else(|| self.ungrouped(slot))?;
        let is_in_all_sets = |slot| {
            aggregate
                .sets
                .iter()
                .all(|set| set.iter().any(|key| aggregate.keys[*key].0 == slot))
        };
        if !is_in_all_sets(table.row_id()) {
            let mut key = table
                .table
                .primary_key()
                .ok_or_else(|| self.ungrouped(slot))?
                .keys
                .iter();
            if !key.all(|part| {
                part.position()
                    .is_some_and(|position| is_in_all_sets(table.first + position))
            }) {
                return Err(self.ungrouped(slot));
            }
            aggregate
                .sets
                .iter_mut()
                .for_each(|set| set.push(aggregate.keys.len()));
            aggregate
                .keys
                .push((table.row_id(), self.read(table.row_id())));
        }
        if slot != table.row_id() && !aggregate.dependents.contains(&slot) {
            aggregate.dependents.push(slot);
        }
        Ok(())
    }

    fn ungrouped(&self, slot: Slot) -> Error {
        let items = self
            .levels
            .last()
            .into_iter()
            .flat_map(|level| &level.items);
        let mut named =
            items.flat_map(|item| item.columns.iter().map(move |column| (item, column)));
        let (relation, name) = match named.find(|(_, column)| column.expr.as_column() == Some(slot))
        {
            Some((item, column)) => (&item.name, &column.name),
            None => (&self.slots[slot].relation, &self.slots[slot].name),
        };
        error!(
            GROUPING_ERROR,
            "column \"{relation}.{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
        )
    }
}

fn members(sets: &Sets) -> usize {
    sets.iter().map(Vec::len).sum()
}

fn check_set_count(count: usize) -> Result<()> {
    if count > SET_LIMIT {
        bail!(
            STATEMENT_TOO_COMPLEX,
            "too many grouping sets present (maximum {SET_LIMIT})"
        );
    }
    Ok(())
}
