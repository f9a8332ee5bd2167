//! Choosing between the operators of `citext` and those of `text`, which have the same symbols in two schemas.
//!
//! Values carry their way of comparing, so the choice is made by casts. Where the extension's schema is off the search path, or
//! an operator is written with `pg_catalog`, a `citext` that is compared becomes a `text`. Sorts, groups and keys go by the type.
//!
//! SQL that is kept in the schema has those casts written out, so the search path of its reader changes nothing.

use siding_syntax::ast;
use siding_values::{Coercion, Expr, ExprKind, Result, Type};

use super::Binder;

const OPERATORS: &str = "= <> < <= > >= ~ ~* !~ !~* ~~ ~~* !~~ !~~*";

fn is_operator_of_citext(operator: &ast::Name) -> bool {
    OPERATORS.split(' ').any(|it| it == operator.name)
}

/// Those for which the search path would choose an operator or an aggregate.
fn compared_operands(expr: &ast::Expr) -> Vec<&ast::Expr> {
    use ast::Expr as Ast;
    let is_by_path = |it: &ast::Name| it.schema.is_none() && is_operator_of_citext(it);
    match expr {
        Ast::Operator {
            operator,
            left: Some(left),
            right,
        }
        | Ast::QuantifiedArray {
            operator,
            left,
            array: right,
            ..
        } if is_by_path(operator) => vec![left, right],
        Ast::QuantifiedQuery { operator, left, .. } if is_by_path(operator) => vec![left],
        Ast::Distinct { left, right, .. } | Ast::NullIf(left, right) => vec![left, right],
        Ast::Between {
            operand, low, high, ..
        } => vec![operand, low, high],
        Ast::InList { operand, list, .. } => list.iter().chain([&**operand]).collect(),
        Ast::Case {
            operand: Some(operand),
            branches,
            ..
        } => branches
            .iter()
            .map(|it| &it.0)
            .chain([&**operand])
            .collect(),
        Ast::Call(call)
            if call.name.schema.is_none() && ["min", "max"].contains(&&*call.name.name) =>
        {
            call.arguments.iter().collect()
        }
        _ => Vec::new(),
    }
}

impl Binder<'_> {
    fn hides_citext(&self) -> bool {
        self.host.hides_citext(self.has_stored_names())
    }

    /// To be called before an expression's operands are bound.
    pub(super) fn mark_compared_operands(&mut self, expr: &ast::Expr) {
        if !self.hides_citext() {
            return;
        }
        for operand in compared_operands(expr) {
            match operand {
                ast::Expr::Row(fields) => {
                    self.compared.extend(fields.iter().map(std::ptr::from_ref))
                }
                _ => _ = self.compared.insert(operand),
            }
        }
    }

    /// To be called with each expression that has been bound.
    pub(super) fn as_text_if_compared(&mut self, written: &ast::Expr, bound: Expr) -> Result<Expr> {
        if !self.compared.remove(&std::ptr::from_ref(written)) {
            return Ok(bound);
        }
        // Two arrays have the operators of all arrays, which go by the type.
        if !bound.ty.base().is(&Type::CITEXT) {
            return Ok(bound);
        }
        self.host.note_citext_as_text(written);
        // The very cast that an index has written out, so that the same words find that index.
        let text = Type::TEXT.with_collation(bound.ty.collation());
        bound.coerce(&text, Coercion::Explicit, self)
    }

    /// For the columns of USING.
    pub(super) fn as_path_compares(&mut self, mut columns: [Expr; 2]) -> Result<[Expr; 2]> {
        // With any other type the operator is that of `text` anyway.
        if columns.iter().all(|it| it.ty.base().is(&Type::CITEXT)) && self.hides_citext() {
            self.uses.joins_citext_as_text = true;
            columns = [
                self.citext_as_text(columns[0].clone())?,
                self.citext_as_text(columns[1].clone())?,
            ];
        }
        Ok(columns)
    }

    /// For `left`, which is compared with the rows of a subquery or the elements of an array. Those have no place for a cast,
    /// so if they are `citext` a literal takes it.
    pub(super) fn note_compared_with_many(
        &self,
        operator: &ast::Name,
        (written, left): (&ast::Expr, &Expr),
        many: &Type,
    ) {
        if left.ty.is_unknown()
            && many.base().is(&Type::CITEXT)
            && operator.schema.is_none()
            && self.keeps_citext_out(operator)
        {
            self.host.note_citext_as_text(written);
        }
    }

    /// Whether an operator that is written so cannot be one of `citext`'s.
    pub(super) fn keeps_citext_out(&self, operator: &ast::Name) -> bool {
        match &operator.schema {
            Some(schema) => schema == "pg_catalog",
            None => is_operator_of_citext(operator) && self.hides_citext(),
        }
    }

    /// Casts operands so that they choose the operator of the schema that is written, or of the search path.
    pub(super) fn for_schema_of(
        &self,
        operator: &ast::Name,
        mut operands: [Expr; 2],
    ) -> Result<[Expr; 2]> {
        if self.keeps_citext_out(operator) {
            let [left, right] = operands.map(|it| self.without_citext(it));
            return Ok([left?, right?]);
        } else if operator.schema.is_some()
            && operands.iter().all(|it| it.ty.is_unknown())
            && is_operator_of_citext(operator)
            && self.catalog.extensions().any(|it| it.name == "citext")
        {
            operands[0] = operands[0]
                .clone()
                .coerce(&Type::CITEXT, Coercion::Implicit, self)?;
        }
        Ok(operands)
    }

    /// Casts a `citext` to `text`, and likewise the fields of a row that is compared field by field.
    fn without_citext(&self, operand: Expr) -> Result<Expr> {
        match operand.kind {
            ExprKind::Row(fields) if operand.ty.is(&Type::RECORD) => {
                let fields = fields.into_iter().map(|it| self.citext_as_text(it));
                Ok(Expr::row(fields.collect::<Result<_>>()?))
            }
            _ => self.citext_as_text(operand),
        }
    }

    fn citext_as_text(&self, operand: Expr) -> Result<Expr> {
        if !operand.ty.base().is(&Type::CITEXT) {
            return Ok(operand);
        }
        let text = Type::TEXT.with_collation(operand.ty.collation());
        operand.coerce(&text, Coercion::Implicit, self)
    }
}
