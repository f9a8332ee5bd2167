//! Binding queries within expressions.
//!
//! The expression that results has as its arguments all that the query needs from outside, so that moving or
//! rewriting it never means looking inside the query.

use siding_syntax::ast::{self, Quantifier};
use siding_values::{Error, Expr, ExprKind, Result, Type, bail};

use super::expression::negate_if;
use super::scope::Column;
use super::{Binder, Output, at, is_volatile};
use crate::plan::{Node, Slot, Step, Subquery, SubqueryKind};

impl Binder<'_> {
    pub(super) fn subquery_expression(&mut self, expr: &ast::Expr) -> Result<Expr> {
        if let Some((_, known)) = self
            .level()
            .subqueries
            .iter()
            .flatten()
            .find(|(known, _)| known == expr)
            .cloned()
            && (self.level().repeats_select_list || !is_volatile(&known, &self.subqueries))
        {
            return Ok(known);
        }
        let bound = match expr {
            ast::Expr::Exists(query) => {
                let output = self.subquery(query)?;
                self.note_subquery(
                    SubqueryKind::Exists,
                    without_order(output.node),
                    Expr::boolean(true),
                    Vec::new(),
                    Type::BOOL,
                )
            }
            ast::Expr::Subquery(query) => self.scalar_subquery(query)?.expr,
            ast::Expr::ArraySubquery(query) => {
                let (node, element) = only_column(self.subquery(query)?)?;
                let ty = element.expr.ty.array()?;
                self.note_subquery(SubqueryKind::Array, node, element.expr, Vec::new(), ty)
            }
            ast::Expr::QuantifiedQuery {
                left,
                operator,
                quantifier,
                query,
            } => self
                .comparison(left, operator, Some(*quantifier), query)
                .map_err(at(operator.position))?,
            ast::Expr::Operator {
                operator,
                left: Some(left),
                right,
            } if let ast::Expr::Subquery(query) = &**right => {
                self.comparison(left, operator, None, query)?
            }
            _ => return Err(Error::internal("an expression was taken for a subquery")),
        };
        if let Some(known) = &mut self.level().subqueries {
            known.push((expr.clone(), bound.clone()));
        }
        Ok(bound)
    }

    /// Binds a query that yields one value at most, under the name of its column.
    pub(super) fn scalar_subquery(&mut self, query: &ast::Query) -> Result<Column> {
        let (node, Column { name, expr, .. }) = only_column(self.subquery(query)?)?;
        let ty = expr.ty.clone();
        Ok(Column::new(
            &name,
            self.note_subquery(SubqueryKind::Scalar, node, expr, Vec::new(), ty),
        ))
    }

    /// Binds a query that yields one row at most, as a record.
    pub(super) fn row_subquery(&mut self, query: &ast::Query) -> Result<Expr> {
        let output = self.subquery(query)?;
        let row = Expr::row(
            output
                .columns
                .into_iter()
                .map(|column| column.expr)
                .collect(),
        );
        let ty = row.ty.clone();
        Ok(self.note_subquery(SubqueryKind::Scalar, output.node, row, Vec::new(), ty))
    }

    fn subquery(&mut self, query: &ast::Query) -> Result<Output> {
        let place = self.level().place;
        if !place.subqueries {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot use subquery in {}",
                place.name
            );
        }
        let mut output = self.query(query)?;
        for column in &mut output.columns {
            column.expr = column.expr.clone().settle(self)?;
        }
        Ok(output)
    }

    /// `left op ANY (query)`, `left op ALL (query)`, or with no quantifier a row compared with the query's only row.
    fn comparison(
        &mut self,
        left: &ast::Expr,
        operator: &ast::Name,
        quantifier: Option<Quantifier>,
        query: &ast::Query,
    ) -> Result<Expr> {
        let written = match left {
            ast::Expr::Row(items) => items,
            _ => std::slice::from_ref(left),
        };
        let mut left = match left {
            ast::Expr::Row(items) => self.row_items(items)?,
            _ => vec![self.expression(left)?],
        };
        let output = self.subquery(query)?;
        let mut right: Vec<Expr> = output
            .columns
            .into_iter()
            .map(|column| column.expr)
            .collect();
        for ((written, left), right) in written.iter().zip(&left).zip(&mut right) {
            self.note_compared_with_many(operator, (written, left), &right.ty);
            if super::collation::explicit(written).is_some() {
                *right = right.clone().collate(None, false);
            }
        }
        if left.len() != right.len() {
            bail!(
                SYNTAX_ERROR,
                "subquery has too {} columns",
                if left.len() < right.len() {
                    "many"
                } else {
                    "few"
                }
            );
        }
        // A literal or parameter of unknown type stays in the test, which gives it its type.
        let mut operands = Vec::new();
        for operand in left.iter_mut().filter(|operand| !operand.ty.is_unknown()) {
            let slot = self.new_slot("", "", operand.ty.clone());
            operands.push((slot, std::mem::replace(operand, self.read(slot))));
        }
        let compared = match left.len() {
            1 => [left.remove(0), right.remove(0)],
            _ => [Expr::row(left), Expr::row(right)],
        };
        let [left, right] = self.for_schema_of(operator, compared)?;
        self.note_operands(operator.position, || vec![&left, &right]);
        let test = Expr::binary(self.symbol(operator)?, left, right, self)?;
        if !test.ty.is(&Type::BOOL) {
            bail!(
                DATATYPE_MISMATCH,
                "row comparison operator must yield type boolean, not type {}",
                test.ty
            );
        }
        // ALL is true when no row is a counter-example, and has the same unknown cases.
        let all = quantifier == Some(Quantifier::All);
        let kind = if quantifier.is_some() {
            SubqueryKind::Any
        } else {
            SubqueryKind::Scalar
        };
        Ok(negate_if(
            all,
            self.note_subquery(
                kind,
                output.node,
                negate_if(all, test),
                operands,
                Type::BOOL,
            ),
        ))
    }

    pub(super) fn note_subquery(
        &mut self,
        kind: SubqueryKind,
        node: Node,
        result: Expr,
        operands: Vec<(Slot, Expr)>,
        ty: Type,
    ) -> Expr {
        let (operands, values): (Vec<Slot>, Vec<Expr>) = operands.into_iter().unzip();
        let mut outer = node.outer_reads([&result]);
        outer.retain(|slot| !operands.contains(slot));
        let arguments = outer
            .iter()
            .map(|slot| self.read(*slot))
            .chain(values)
            .collect();
        let volatile = self.is_volatile(&node, [&result]);
        self.subqueries.push(Some(Subquery {
            kind,
            node,
            result,
            outer,
            operands,
            volatile,
        }));
        Expr::new(
            ExprKind::Subquery {
                id: self.subqueries.len() - 1,
                arguments,
            },
            ty,
        )
    }
}

fn only_column(mut output: Output) -> Result<(Node, Column)> {
    match output.columns.pop() {
        Some(column) if output.columns.is_empty() => Ok((output.node, column)),
        _ => bail!(SYNTAX_ERROR, "subquery must return only one column"),
    }
}

/// Drops a query's last ORDER BY, DISTINCT and plain GROUP BY. They do not affect whether it has a row, and their keys may fail.
fn without_order(mut node: Node) -> Node {
    match &node.step {
        Step::Sort(_) | Step::Distinct { .. } => return without_order(node.inputs[0].take()),
        Step::Limit(limit) if limit.offset.is_none() && limit.ties.is_empty() => {}
        Step::Project(_) => {}
        Step::Aggregate(it)
            if it.calls.is_empty()
                && it.groupings.is_empty()
                && matches!(&it.sets[..], [set] if !set.is_empty()) =>
        {
            // The keys are then computed only if something reads them.
            let computed = it
                .keys
                .iter()
                .filter(|(slot, key)| key.kind != ExprKind::Column(*slot))
                .cloned()
                .collect();
            return node.inputs[0].take().project(computed);
        }
        _ => return node,
    }
    node.inputs[0] = without_order(node.inputs[0].take());
    node
}
