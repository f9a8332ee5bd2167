//! Binding VALUES, set operations, and the clauses that any query may end with.

use std::sync::Arc;

use siding_syntax::ast::{self, Literal, QueryBody, SetOperator};
use siding_values::{Expr, Result, Type, bail, common_type, error};

use super::call::{check_equality, sort_key};
use super::scope::{Column, Item, Place};
use super::{Binder, Output, at};
use crate::plan::{Limit, Node, Slot, SortKey, Step, Values, reads_any};

impl Binder<'_> {
    pub(super) fn query(&mut self, query: &ast::Query) -> Result<Output> {
        self.count_steps(1)?;
        self.within(&query.with, |binder| match &query.body {
            QueryBody::Select(select) => binder.select(select, query),
            QueryBody::Values(rows) => {
                let output = binder.values(rows)?;
                binder
                    .level()
                    .items
                    .push(Item::new("*VALUES*", output.columns.clone()));
                binder.order_and_limit(output, query)
            }
            QueryBody::SetOperation {
                operator,
                all,
                operands,
            } => {
                let operands = operands
                    .iter()
                    .map(|operand| binder.query(operand))
                    .collect::<Result<_>>()?;
                let output = binder.set_operation(*operator, *all, operands)?;
                binder.order_and_limit(output, query)
            }
        })
    }

    fn values(&mut self, rows: &[Vec<ast::Expr>]) -> Result<Output> {
        let mut rows = self.value_rows(rows)?;
        let mut columns = Vec::new();
        for position in 0..rows.first().map_or(0, Vec::len) {
            let ty = shared_type(rows.iter().map(|row| &row[position].ty), "VALUES")?;
            for row in &mut rows {
                let value = std::mem::replace(&mut row[position], Expr::boolean(false));
                row[position] = value.coerce_to_common(&ty, self)?;
            }
            columns.push(self.new_column("*VALUES*", &format!("column{}", position + 1), ty));
        }
        // `LATERAL (VALUES (note::int))` is a select list, whose columns are computed where they are used.
        if let [row] = &mut rows[..]
            && row.iter().any(|value| reads_any(value, |_| true))
        {
            let assignments = slots_of(&columns).into_iter().zip(row.drain(..)).collect();
            let node = Node::leaf(Step::Unit).project(assignments);
            return Ok(Output { node, columns });
        }
        Ok(Output {
            node: Node::leaf(Step::Values(Values {
                rows: Arc::new(rows),
                slots: slots_of(&columns),
            })),
            columns,
        })
    }

    fn value_rows(&mut self, rows: &[Vec<ast::Expr>]) -> Result<Vec<Vec<Expr>>> {
        let rows: Vec<_> = self.placed(Place::plain("VALUES"), |binder| {
            rows.iter().map(|row| binder.row_items(row)).collect()
        })?;
        if rows.iter().any(|row| row.len() != rows[0].len()) {
            bail!(SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        Ok(rows)
    }

    pub(super) fn set_operation(
        &mut self,
        operator: SetOperator,
        all: bool,
        operands: Vec<Output>,
    ) -> Result<Output> {
        let name = match operator {
            SetOperator::Union => "UNION",
            SetOperator::Intersect => "INTERSECT",
            SetOperator::Except => "EXCEPT",
        };
        let columns = self.shared_columns(&operands, name)?;
        if operator != SetOperator::Union || !all {
            self.note_compared_rows(columns.len());
            columns
                .iter()
                .try_for_each(|column| check_equality(&column.expr.ty))?;
        }
        // PostgreSQL merges a UNION ALL into the query around it only if no branch needs a cast.
        let stands_apart = operands.iter().any(|operand| {
            let mut pairs = operand.columns.iter().zip(&columns);
            pairs.any(|(own, shared)| !own.expr.ty.is_unknown() && !own.expr.ty.is(&shared.expr.ty))
        });
        let mut inputs = Vec::new();
        for operand in operands {
            inputs.push(self.write_to(operand, &columns)?);
        }
        let node = match operator {
            SetOperator::Union if all => Node {
                stands_apart,
                ..Node::new(Step::Append, inputs)
            },
            SetOperator::Union => {
                let keys = columns.iter().map(|column| column.expr.clone()).collect();
                Node::new(Step::Append, inputs).then(Step::Distinct {
                    keys,
                    adjacent: false,
                })
            }
            SetOperator::Intersect | SetOperator::Except => {
                let step = Step::Compare {
                    intersect: operator == SetOperator::Intersect,
                    all,
                    slots: slots_of(&columns),
                };
                let first = inputs.remove(0);
                inputs.into_iter().try_fold(first, |left, right| {
                    super::check_height(&left).map(|()| Node::new(step.clone(), vec![left, right]))
                })?
            }
        };
        Ok(Output { node, columns })
    }

    /// New slots that suit the columns of all of these queries.
    pub(super) fn shared_columns(
        &mut self,
        operands: &[Output],
        construct: &str,
    ) -> Result<Vec<Column>> {
        let first = &operands[0].columns;
        if operands
            .iter()
            .any(|operand| operand.columns.len() != first.len())
        {
            bail!(
                SYNTAX_ERROR,
                "each {construct} query must have the same number of columns"
            );
        }
        let shared = |(position, column): (usize, &Column)| {
            let ty = shared_type(
                operands
                    .iter()
                    .map(|operand| &operand.columns[position].expr.ty),
                construct,
            )?;
            Ok(self.new_column("", &column.name, ty))
        };
        first.iter().enumerate().map(shared).collect()
    }

    /// Makes a query write its columns to those of [`Self::shared_columns`].
    pub(super) fn write_to(&self, operand: Output, columns: &[Column]) -> Result<Node> {
        let mut assignments = Vec::new();
        for (slot, column) in slots_of(columns).into_iter().zip(operand.columns) {
            assignments.push((
                slot,
                column.expr.coerce_to_common(&self.slots[slot].ty, self)?,
            ));
        }
        Ok(operand.node.project(assignments))
    }

    fn order_and_limit(&mut self, mut output: Output, query: &ast::Query) -> Result<Output> {
        let is_values = matches!(query.body, QueryBody::Values(_));
        if !query.locking.is_empty() {
            let construct = if is_values {
                "VALUES"
            } else {
                "UNION/INTERSECT/EXCEPT"
            };
            bail!(
                FEATURE_NOT_SUPPORTED,
                "row locks are not allowed with {construct}"
            );
        }
        if !is_values && !query.order_by.is_empty() {
            self.level()
                .items
                .push(Item::new("", output.columns.clone()));
        }
        let keys = self.placed(Place::plain("ORDER BY"), |binder| {
            binder.order_by(&query.order_by, &mut output.columns)
        })?;
        if !is_values
            && keys
                .iter()
                .any(|key| output.columns.iter().all(|column| column.expr != key.expr))
        {
            let error = error!(
                FEATURE_NOT_SUPPORTED,
                "invalid UNION/INTERSECT/EXCEPT ORDER BY clause"
            );
            return Err(error.with_detail(
                "Only result column names can be used, not expressions or functions.",
            ));
        }
        let node = self.limit(output.node.sort(keys.clone()), query, &keys)?;
        Ok(Output {
            node,
            columns: output.columns,
        })
    }

    pub(super) fn order_by(
        &mut self,
        order_by: &[ast::OrderBy],
        columns: &mut [Column],
    ) -> Result<Vec<SortKey>> {
        order_by
            .iter()
            .map(|key| {
                sort_key(
                    self.output_or_expression(&key.expr, columns, "ORDER BY")?,
                    key,
                )
            })
            .collect()
    }

    /// Binds an entry of ORDER BY, GROUP BY or DISTINCT ON, which may give a result column's name or number.
    pub(super) fn output_or_expression(
        &mut self,
        expr: &ast::Expr,
        columns: &mut [Column],
        clause: &str,
    ) -> Result<Expr> {
        let Some(index) = output_position(expr, columns, clause)? else {
            return self.expression(expr)?.settle(self);
        };
        self.note_column(&columns[index]);
        columns[index].expr = columns[index].expr.clone().settle(self)?;
        Ok(columns[index].expr.clone())
    }

    pub(super) fn limit(
        &mut self,
        node: Node,
        query: &ast::Query,
        order: &[SortKey],
    ) -> Result<Node> {
        let mut bind = |clause, expr: &Option<ast::Expr>| {
            expr.as_ref()
                .map(|expr| {
                    self.row_independent(clause, expr)?
                        .require(&Type::INT8, clause, self)
                })
                .transpose()
        };
        let (offset, count) = (bind("OFFSET", &query.offset)?, bind("LIMIT", &query.limit)?);
        if count.is_none() && offset.is_none() {
            return Ok(node);
        }
        let ties = order
            .iter()
            .filter(|_| query.with_ties)
            .map(|key| key.expr.clone())
            .collect();
        Ok(node.then(Step::Limit(Box::new(Limit {
            count,
            offset,
            ties,
        }))))
    }

    /// Binds an expression that is evaluated once for the whole query, and so cannot use its columns.
    pub(super) fn row_independent(
        &mut self,
        clause: &'static str,
        expr: &ast::Expr,
    ) -> Result<Expr> {
        let references = self.level().references;
        let bound = self.expression_in(Place::plain(clause), expr)?;
        if self.level().references != references {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "argument of {clause} must not contain variables"
            );
        }
        Ok(bound)
    }
}

/// The result column that an expression names or numbers, if it does.
pub fn output_position(
    expr: &ast::Expr,
    columns: &[Column],
    clause: &str,
) -> Result<Option<usize>> {
    Ok(match expr {
        ast::Expr::Column(names, position) if let [name] = names.as_slice() => {
            let mut named = columns
                .iter()
                .enumerate()
                .filter(|(_, column)| column.name == name);
            let first = named.next();
            if first.is_some_and(|(_, first)| named.any(|(_, other)| other.expr != first.expr)) {
                return Err(at(*position)(error!(
                    AMBIGUOUS_COLUMN,
                    "{clause} \"{name}\" is ambiguous"
                )));
            }
            first.map(|(index, _)| index)
        }
        ast::Expr::Literal(Literal::Integer(number), position) => {
            let index = usize::try_from(*number)
                .ok()
                .filter(|number| (1..=columns.len()).contains(number));
            let missing = || {
                error!(
                    INVALID_COLUMN_REFERENCE,
                    "{clause} position {number} is not in select list"
                )
            };
            Some(index.ok_or_else(missing).map_err(at(*position))? - 1)
        }
        ast::Expr::Literal(_, position) => {
            return Err(at(*position)(error!(
                SYNTAX_ERROR,
                "non-integer constant in {clause}"
            )));
        }
        _ => None,
    })
}

/// The common type, which keeps a modifier only if all have the same.
pub fn shared_type<'a>(
    mut types: impl Iterator<Item = &'a Type> + Clone,
    construct: &str,
) -> Result<Type> {
    let common = common_type(types.clone(), construct)?;
    if let Some(plain) = common.as_plain_record_for(types.clone()) {
        let widened = types.try_fold(common.clone(), |wide, ty| wide.widened_to_hold(ty));
        return Ok(match widened {
            Some(widened) => widened,
            None if plain.is_array() => plain,
            None => common.for_unlike_rows(),
        });
    }
    Ok(match types.next() {
        Some(first) if first.is(&common) && types.all(|other| other == first) => first.clone(),
        _ => common.without_typmod(),
    })
}

/// The slots of columns that are all in slots.
pub fn slots_of(columns: &[Column]) -> Vec<Slot> {
    columns
        .iter()
        .map(|column| column.expr.as_column().expect("the column is in a slot"))
        .collect()
}
