//! Spells out which operators and overloads a stored statement calls, so that its dump calls the same.

use siding_query::Prepared;
use siding_syntax::ast::{Call, Expr, Position, Quantifier};
use siding_syntax::visit::{self, Visitor};
use siding_values::Type;

use super::Reader;

pub(super) struct Resolutions<'a> {
    pub reader: &'a Reader<'a>,
    /// That of the statement which is visited.
    pub plan: &'a Prepared,
}

impl Resolutions<'_> {
    fn operands_at(&self, position: Position) -> Option<&[Type]> {
        self.plan.operators().get(&position.0?).map(Vec::as_slice)
    }

    /// Casts the arguments of a user's function that has namesakes.
    fn cast_arguments(&self, call: &mut Call) -> Option<()> {
        let function = self.plan.calls().get(&call.name.position.0?)?;
        let stored = self.reader.catalog.function(function.oid)?;
        if self
            .reader
            .catalog
            .functions_named(stored.schema, &stored.name)
            .len()
            == 1
        {
            return None;
        }
        let fixed =
            &function.arguments[..function.arguments.len() - usize::from(function.variadic)];
        let named = call
            .named_arguments
            .iter_mut()
            .filter_map(|(name, argument)| {
                let position = function.argument_names.iter().position(|it| it == name)?;
                Some((argument, fixed.get(position)?))
            });
        for (argument, ty) in call.arguments.iter_mut().zip(fixed).chain(named) {
            let wanted = self.reader.type_syntax(ty);
            if !ty.is_polymorphic()
                && !matches!(argument, Expr::Cast { target, .. } if target.name.name == wanted.name.name)
            {
                *argument = argument.clone().cast(wanted);
            }
        }
        Some(())
    }

    /// `= ANY` for an IN whose operator needs a schema, which IN has no place for.
    fn with_named_operator(&self, expr: &Expr) -> Option<Expr> {
        let Expr::InList {
            operand,
            list,
            negated,
            position,
        } = expr
        else {
            return None;
        };
        let (symbol, quantifier) = match negated {
            true => ("<>", Quantifier::All),
            false => ("=", Quantifier::Any),
        };
        let types = self.operands_at(*position)?;
        let operator = self.reader.operator_name(symbol, types);
        operator.schema.as_ref()?;
        let array_type = self
            .reader
            .type_syntax(&types.first()?.base().array().ok()?);
        Some(Expr::QuantifiedArray {
            left: operand.clone(),
            operator,
            quantifier,
            array: Box::new(Expr::Array(list.clone(), Position::default()).cast(array_type)),
        })
    }
}

impl Visitor for Resolutions<'_> {
    fn expression(&mut self, expr: &mut Expr) {
        visit::walk_expression(self, expr);
        match expr {
            Expr::Operator { operator, .. } | Expr::QuantifiedArray { operator, .. } => {
                if let Some(types) = self.operands_at(operator.position) {
                    operator.schema = self.reader.operator_name(&operator.name, types).schema;
                }
            }
            Expr::Call(call) => _ = self.cast_arguments(call),
            _ => {
                if let Some(named) = self.with_named_operator(expr) {
                    *expr = named;
                }
            }
        }
    }
}
