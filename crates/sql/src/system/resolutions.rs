//! Spells out which operators and overloads a stored statement calls, so that its dump calls the same.

use siding_query::Prepared;
use siding_syntax::ast::{Call, Expr, Name, Position, Quantifier};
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

    /// The name of the operator that operands of these types choose. For rows, it is the first that needs a schema.
    fn chosen_operator(&self, symbol: &str, operands: &[Type]) -> Name {
        let [left, right] = operands else {
            return self.reader.operator_name(symbol, operands);
        };
        let is_rows = operands.iter().all(|it| it.is(&Type::RECORD));
        if is_rows && let Some((left, right)) = left.fields().zip(right.fields()) {
            let pairs = left.iter().zip(right);
            let mut names = pairs.map(|(left, right)| {
                self.chosen_operator(symbol, &[left.ty.clone(), right.ty.clone()])
            });
            return names
                .find(|it| it.schema.is_some())
                .unwrap_or(Name::bare(symbol));
        }
        let [left, right] = [left, right].map(|it| siding_values::Expr::null(it.clone()));
        let bound = siding_values::Expr::binary(symbol, left, right, self.reader.runner);
        let types = bound
            .iter()
            .flat_map(|it| it.children())
            .map(|it| it.ty.clone());
        self.reader.operator_name(symbol, &Vec::from_iter(types))
    }

    /// A comparison whose operator has its name. Equality of rows goes field by field, since each may have another operator.
    fn comparison(
        &self,
        (left, left_type): Operand,
        symbol: &str,
        (right, right_type): Operand,
    ) -> Expr {
        if let (Expr::Row(lefts), Expr::Row(rights), "=" | "<>") = (left, right, symbol)
            && let Some(lefts) = with_types(lefts, left_type)
            && let Some(rights) = with_types(rights, right_type)
        {
            let fields = lefts
                .zip(rights)
                .map(|(left, right)| self.comparison(left, symbol, right));
            return joined(fields, symbol == "=");
        }
        Expr::Operator {
            operator: self.chosen_operator(symbol, &[left_type.clone(), right_type.clone()]),
            left: Some(Box::new(left.clone())),
            right: Box::new(right.clone()),
        }
    }

    /// The types at `position`, if comparing the first with any other takes an operator that needs a schema.
    fn operands_needing_schema(&self, position: Position, symbol: &str) -> Option<&[Type]> {
        let types = self.operands_at(position)?;
        let (first, others) = types.split_first()?;
        let mut names = others
            .iter()
            .map(|it| self.chosen_operator(symbol, &[first.clone(), it.clone()]));
        names.any(|it| it.schema.is_some()).then_some(types)
    }

    /// Another form for a comparison whose operators need a schema, which IN and BETWEEN have no place for.
    fn with_named_operators(&self, expr: &Expr) -> Option<Expr> {
        match expr {
            Expr::Operator {
                operator,
                left: Some(left),
                right,
            } => {
                let types = self.operands_needing_schema(operator.position, &operator.name)?;
                is_compared_by_fields(left, &types[0])
                    .then(|| self.comparison((left, &types[0]), &operator.name, (right, &types[1])))
            }
            Expr::InList {
                operand,
                list,
                negated,
                position,
            } => {
                let (symbol, quantifier) = match negated {
                    true => ("<>", Quantifier::All),
                    false => ("=", Quantifier::Any),
                };
                let types = self.operands_needing_schema(*position, symbol)?;
                if matches!(**operand, Expr::Row(_)) {
                    let rows = list.iter().zip(&types[1..]);
                    let tests = rows.map(|row| self.comparison((operand, &types[0]), symbol, row));
                    return Some(joined(tests, *negated));
                }
                let element = siding_values::common_type(types, "IN")
                    .ok()
                    .filter(|it| !it.is_record())?;
                let array_type = self.reader.type_syntax(&element.base().array().ok()?);
                Some(Expr::QuantifiedArray {
                    left: operand.clone(),
                    operator: self.chosen_operator(symbol, &[types[0].clone(), element]),
                    quantifier,
                    array: Box::new(
                        Expr::Array(list.clone(), Position::default()).cast(array_type),
                    ),
                })
            }
            Expr::Between {
                operand,
                low,
                high,
                negated,
                symmetric,
                position,
            } => {
                let types = self.operands_needing_schema(*position, "<=")?;
                let (value, low, high) = (
                    (&**operand, &types[0]),
                    (&**low, &types[1]),
                    (&**high, &types[2]),
                );
                let within = |low, high| {
                    Expr::And(vec![
                        self.comparison(value, ">=", low),
                        self.comparison(value, "<=", high),
                    ])
                };
                let mut test = within(low, high);
                if *symmetric {
                    test = Expr::Or(vec![test, within(high, low)]);
                }
                Some(if *negated {
                    Expr::Not(Box::new(test))
                } else {
                    test
                })
            }
            _ => None,
        }
    }

    /// `f(t.*)` for `t.f`, which has no place for the function's schema.
    fn as_call(&self, names: &[String], position: Position) -> Option<Expr> {
        let function = self.plan.calls().get(&position.0?)?;
        let (name, table) = names.split_last()?;
        self.reader.catalog.function(function.oid)?;
        Some(Expr::Call(Box::new(Call {
            name: Name::qualified(&function.schema, name),
            arguments: vec![Expr::Star(table.to_vec(), position)],
            ..Call::default()
        })))
    }
}

type Operand<'a> = (&'a Expr, &'a Type);

/// Whether the types within an operand choose its operator. A whole row that is not written as `ROW(...)` has that of all records.
fn is_compared_by_fields(operand: &Expr, ty: &Type) -> bool {
    !ty.is_record() || matches!(operand, Expr::Row(_))
}

/// `None` if a star stands for some of the fields.
fn with_types<'a>(items: &'a [Expr], row: &'a Type) -> Option<impl Iterator<Item = Operand<'a>>> {
    let has_star = items
        .iter()
        .any(|it| matches!(it, Expr::Star(..) | Expr::AllFields(_)));
    let fields = row.fields().filter(|_| !has_star)?;
    Some(items.iter().zip(fields.iter().map(|it| &it.ty)))
}

fn joined(tests: impl Iterator<Item = Expr>, needs_all: bool) -> Expr {
    match <[Expr; 1]>::try_from(Vec::from_iter(tests)) {
        Ok([only]) => only,
        Err(tests) if needs_all => Expr::And(tests),
        Err(tests) => Expr::Or(tests),
    }
}

impl Visitor for Resolutions<'_> {
    fn expression(&mut self, expr: &mut Expr) {
        visit::walk_expression(self, expr);
        match expr {
            Expr::Operator {
                operator,
                left: None,
                ..
            }
            | Expr::QuantifiedArray { operator, .. } => {
                if let Some(types) = self.operands_at(operator.position) {
                    qualify(
                        operator,
                        self.reader.operator_name(&operator.name, types).schema,
                    );
                }
            }
            Expr::QuantifiedQuery { operator, left, .. } => {
                if let Some(types) = self.operands_at(operator.position)
                    && is_compared_by_fields(left, &types[0])
                {
                    qualify(operator, self.chosen_operator(&operator.name, types).schema);
                }
            }
            Expr::Call(call) => _ = self.cast_arguments(call),
            Expr::Column(names, position) => {
                if let Some(call) = self.as_call(names, *position) {
                    *expr = call;
                }
            }
            _ => {
                if let Some(named) = self.with_named_operators(expr) {
                    *expr = named;
                } else if let Expr::Operator { operator, .. } = expr
                    && self.operands_at(operator.position).is_some()
                {
                    qualify(operator, None);
                }
            }
        }
    }
}

/// The schema that was written may have been renamed, unless it is `pg_catalog`, which keeps `citext`'s operator out.
fn qualify(operator: &mut Name, needed: Option<String>) {
    operator.schema = needed.or(operator.schema.take_if(|it| it == "pg_catalog"));
}
