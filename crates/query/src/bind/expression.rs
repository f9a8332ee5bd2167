//! Binding expressions. Calls and subqueries have files of their own.

use siding_syntax::ast::{self, Current, IsTest, Literal, Quantifier};
use siding_values::{
    Coercion, Context, Error, Expr, ExprKind, Result, Subscript, Test, Type, bail, error,
};

use super::scope::{Column, Place, fields_of};
use super::{Binder, at, column_name};

/// How large an expression may be that is about to be copied. Nested copies would otherwise grow exponentially.
const COPY_LIMIT: usize = 10_000;

impl Binder<'_> {
    /// Binds something as part of the given clause.
    pub(super) fn placed<T>(
        &mut self,
        place: Place,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer = std::mem::replace(&mut self.level().place, place);
        let bound = bind(self)?;
        self.level().place = outer;
        Ok(bound)
    }

    pub(super) fn expression_in(&mut self, place: Place, expr: &ast::Expr) -> Result<Expr> {
        self.placed(place, |binder| binder.expression(expr))
    }

    pub(super) fn condition(&mut self, place: Place, expr: &ast::Expr) -> Result<Expr> {
        self.expression_in(place, expr)?
            .require(&Type::BOOL, place.name, self)
    }

    /// The parts of an optional WHERE clause.
    pub(super) fn filter(&mut self, filter: &Option<ast::Expr>) -> Result<Vec<Expr>> {
        let Some(filter) = filter else {
            return Ok(Vec::new());
        };
        let mut condition = self.condition(Place::plain("WHERE"), filter)?;
        self.host.inline_functions(&mut condition);
        Ok(condition.conjuncts())
    }

    pub(super) fn expressions(&mut self, all: &[ast::Expr]) -> Result<Vec<Expr>> {
        all.iter().map(|expr| self.expression(expr)).collect()
    }

    /// Binds an entry of a list in which `t.*` and `(x).*` stand for several columns.
    pub(super) fn columns(&mut self, expr: &ast::Expr) -> Result<Vec<Column>> {
        match expr {
            ast::Expr::Star(qualifiers, position) => self.star(qualifiers).map_err(at(*position)),
            ast::Expr::AllFields(record) => {
                let bound = copyable(self.expression(record)?)?;
                // `(t).*` is `t.*`, unless `t` is a column.
                if let ast::Expr::Column(names, _) = &**record
                    && bound.ty.is(&Type::RECORD)
                    && self.star_as_row(names).is_ok_and(|row| row == bound)
                {
                    return self.star(names);
                }
                let ty = bound.ty.clone();
                let mut columns = fields_of(bound)?;
                self.keep_to_stored_columns(record, &ty, &mut columns);
                Ok(columns)
            }
            ast::Expr::Column(names, position) => {
                Ok(vec![self.column(names, *position).map_err(at(*position))?])
            }
            ast::Expr::Subquery(query) if super::naming::starts_with_star(query) => {
                Ok(vec![self.scalar_subquery(query)?])
            }
            _ => Ok(vec![Column::new(
                &column_name(expr),
                self.expression(expr)?,
            )]),
        }
    }

    pub(super) fn expression(&mut self, expr: &ast::Expr) -> Result<Expr> {
        crate::check_stack()?;
        self.count_parts(1)?;
        if let Some(comparisons) = super::collation::row_by_row(expr) {
            return self.expression(&comparisons);
        }
        let overruled = match expr {
            // Its fields are the operands of what compares it.
            ast::Expr::Row(_) => return self.expression_of_any_collation(expr),
            _ => super::collation::overruled_operands(expr)?,
        };
        self.mark_compared_operands(expr);
        let outer = std::mem::replace(&mut self.overruled, overruled);
        let bound = self.expression_of_any_collation(expr);
        let bound = bound.and_then(|it| self.as_text_if_compared(expr, it));
        self.overruled = outer;
        if self.overruled.contains(&std::ptr::from_ref(expr)) {
            return Ok(bound?.collate(None, false));
        }
        bound
    }

    fn expression_of_any_collation(&mut self, expr: &ast::Expr) -> Result<Expr> {
        use ast::Expr as Ast;
        match expr {
            Ast::Literal(literal, position) => {
                let literal = self.literal(literal).map_err(at(*position))?;
                self.count_literal(&literal)?;
                Ok(literal)
            }
            Ast::Parameter(number, position) => self.parameter(*number).map_err(at(*position)),
            Ast::Column(names, position) => {
                Ok(self.column(names, *position).map_err(at(*position))?.expr)
            }
            Ast::Star(qualifiers, position) => {
                let row = self.star_as_row(qualifiers).map_err(at(*position))?;
                self.add_named_column(&row, *position);
                Ok(row)
            }
            Ast::Default(position) => Err(at(*position)(error!(
                SYNTAX_ERROR,
                "DEFAULT is not allowed in this context"
            ))),
            Ast::Operator {
                operator,
                left,
                right,
            } => self.operator(expr, operator, left.as_deref(), right),
            Ast::And(operands) => Ok(Expr::and(self.booleans(operands, "AND")?)),
            Ast::Or(operands) => Ok(Expr::or(self.booleans(operands, "OR")?)),
            Ast::Not(operand) => Ok(self
                .expression(operand)?
                .require(&Type::BOOL, "NOT", self)?
                .negate()),
            Ast::Is {
                operand,
                test,
                negated,
            } => self.is(operand, *test, *negated),
            Ast::Distinct {
                left,
                right,
                negated,
                position,
            } => {
                let distinct =
                    Expr::distinct(self.expression(left)?, self.expression(right)?, self);
                Ok(negate_if(*negated, distinct.map_err(at(*position))?))
            }
            Ast::Between {
                operand,
                low,
                high,
                negated,
                symmetric,
                position,
            } => self
                .between([operand, low, high], *negated, *symmetric, *position)
                .map_err(at(*position)),
            Ast::InList {
                operand,
                list,
                negated,
                position,
            } => {
                let operand = self.operand(operand)?;
                let list: Vec<_> = list
                    .iter()
                    .map(|item| self.operand(item))
                    .collect::<Result<_>>()?;
                self.note_operands(*position, || [&operand].into_iter().chain(&list).collect());
                let is_in = Expr::in_list(operand, list, self).map_err(at(*position))?;
                Ok(negate_if(*negated, is_in))
            }
            Ast::QuantifiedArray {
                left,
                operator,
                quantifier,
                array,
            } => {
                let operands = [self.expression(left)?, self.expression(array)?];
                if let Some(element) = operands[1].ty.base().element() {
                    self.note_compared_with_many(operator, (left, &operands[0]), &element);
                }
                let [mut left, array] = self.for_schema_of(operator, operands)?;
                let element = array.ty.base().element();
                if self.keeps_citext_out(operator)
                    && element.is_some_and(|it| it.base().is(&Type::CITEXT))
                {
                    left = left.settle(self)?;
                }
                Expr::quantified(
                    self.symbol(operator)?,
                    *quantifier == Quantifier::All,
                    left,
                    array,
                    self,
                )
                .map(|bound| self.noted_as_operator(bound, operator.position))
                .map_err(at(operator.position))
            }
            Ast::QuantifiedQuery { .. }
            | Ast::Exists(_)
            | Ast::Subquery(_)
            | Ast::ArraySubquery(_) => self.subquery_expression(expr),
            Ast::Array(items, position) => self.array(items, None).map_err(at(*position)),
            Ast::Row(items) => Ok(Expr::row(self.row_items(items)?)),
            Ast::Case {
                operand,
                branches,
                otherwise,
            } => self.case(operand.as_deref(), branches, otherwise.as_deref()),
            Ast::Cast { operand, target } => self.cast(operand, target),
            Ast::Collate { operand, collation } => self
                .collate(operand, collation)
                .map_err(at(collation.position)),
            Ast::Call(call) => self.call(call).map_err(at(call.name.position)),
            Ast::Coalesce(items) => {
                no_sets("COALESCE", Expr::coalesce(self.expressions(items)?, self)?)
            }
            Ast::NullIf(left, right) => {
                Expr::null_if(self.expression(left)?, self.expression(right)?, self)
            }
            Ast::Greatest(items) => Expr::greatest(self.expressions(items)?, self),
            Ast::Least(items) => Expr::least(self.expressions(items)?, self),
            Ast::Grouping(arguments, position) => self.grouping(arguments).map_err(at(*position)),
            Ast::Current(current, precision) => self.current(*current, *precision),
            Ast::Subscript {
                operand,
                subscripts,
            } => self
                .expression(operand)?
                .subscript(self.subscripts(subscripts)?, self),
            Ast::Field { operand, field } => {
                let record = self.expression(operand)?;
                self.note_field(&record.ty, field);
                record.field(field)
            }
            Ast::AllFields(_) => bail!(
                FEATURE_NOT_SUPPORTED,
                "row expansion via \"*\" is not supported here"
            ),
            Ast::CurrentOf(cursor) => self.current_of(cursor),
        }
    }

    fn literal(&self, literal: &Literal) -> Result<Expr> {
        match literal {
            Literal::Null => Ok(Expr::null(Type::UNKNOWN)),
            Literal::Boolean(value) => Ok(Expr::boolean(*value)),
            Literal::Integer(value) => Ok(Expr::constant(*value, Type::INT4)),
            Literal::Number(text) => Expr::number(text),
            Literal::String(text) => Ok(Expr::string(text)),
            Literal::Bits(text) => Expr::string(text).coerce(&Type::BIT, Coercion::Explicit, self),
        }
    }

    fn operator(
        &mut self,
        whole: &ast::Expr,
        name: &ast::Name,
        left: Option<&ast::Expr>,
        right: &ast::Expr,
    ) -> Result<Expr> {
        let bound = match (left, right) {
            (Some(ast::Expr::Row(_)), ast::Expr::Subquery(_)) => self.subquery_expression(whole),
            (Some(left), _) => {
                let symbol = self.symbol(name)?;
                let operands = [self.operand(left)?, self.operand(right)?];
                let [left, right] = self.for_schema_of(name, operands)?;
                self.note_operands(name.position, || vec![&left, &right]);
                Expr::binary(symbol, left, right, self)
            }
            (None, _) => Expr::prefix(self.symbol(name)?, self.expression(right)?, self)
                .map(|bound| self.noted_as_operator(bound, name.position)),
        };
        bound.map_err(at(name.position))
    }

    fn noted_as_operator(&mut self, bound: Expr, position: ast::Position) -> Expr {
        self.note_operands(position, || bound.children());
        bound
    }

    pub(super) fn note_operands<'e>(
        &mut self,
        position: ast::Position,
        operands: impl FnOnce() -> Vec<&'e Expr>,
    ) {
        if let Some(offset) = position.0
            && self.parameters.used.is_some()
            && !self.is_in_stored_sql()
        {
            let types = operands().iter().map(|it| it.ty.clone()).collect();
            self.uses.operators.insert(offset, types);
        }
    }

    /// Binds one side of a comparison.
    ///
    /// Only rows that are written as `ROW(...)` compare field by field, where a NULL makes the result NULL. A subquery's
    /// whole row is bound to the same expression, but is one value, in which NULLs are equal.
    fn operand(&mut self, expr: &ast::Expr) -> Result<Expr> {
        let bound = self.expression(expr)?;
        let is_whole_row = matches!(expr, ast::Expr::Column(..) | ast::Expr::Star(..))
            && matches!(bound.kind, ExprKind::Row(_))
            && bound.ty.is(&Type::RECORD);
        Ok(if is_whole_row {
            bound.relabelled()
        } else {
            bound
        })
    }

    fn booleans(&mut self, operands: &[ast::Expr], construct: &str) -> Result<Vec<Expr>> {
        operands
            .iter()
            .map(|operand| {
                self.expression(operand)?
                    .require(&Type::BOOL, construct, self)
            })
            .collect()
    }

    fn is(&mut self, operand: &ast::Expr, test: IsTest, negated: bool) -> Result<Expr> {
        let mut operand = self.expression(operand)?;
        if test == IsTest::Unknown {
            operand = operand.require(
                &Type::BOOL,
                if negated {
                    "IS NOT UNKNOWN"
                } else {
                    "IS UNKNOWN"
                },
                self,
            )?;
        }
        let tests = match test {
            IsTest::Null | IsTest::Unknown => [Test::Null, Test::NotNull],
            IsTest::True => [Test::True, Test::NotTrue],
            IsTest::False => [Test::False, Test::NotFalse],
        };
        operand.is(tests[usize::from(negated)], self)
    }

    fn between(
        &mut self,
        [operand, low, high]: [&ast::Expr; 3],
        negated: bool,
        symmetric: bool,
        position: ast::Position,
    ) -> Result<Expr> {
        let operand = copyable(self.operand(operand)?)?;
        let (low, high) = (
            copyable(self.operand(low)?)?,
            copyable(self.operand(high)?)?,
        );
        self.note_operands(position, || vec![&operand, &low, &high]);
        let compare = |symbol, bound: &Expr| {
            self.note_copy(&operand)?;
            Expr::binary(symbol, operand.clone(), bound.clone(), self)
        };
        let test = |low, high| match negated {
            false => Ok::<_, Error>(Expr::and(vec![compare(">=", low)?, compare("<=", high)?])),
            true => Ok(Expr::or(vec![compare("<", low)?, compare(">", high)?])),
        };
        match (symmetric, negated) {
            (false, _) => test(&low, &high),
            (true, false) => Ok(Expr::or(vec![test(&low, &high)?, test(&high, &low)?])),
            (true, true) => Ok(Expr::and(vec![test(&low, &high)?, test(&high, &low)?])),
        }
    }

    pub(super) fn row_items(&mut self, items: &[ast::Expr]) -> Result<Vec<Expr>> {
        let mut values = Vec::with_capacity(items.len());
        for item in items {
            match item {
                ast::Expr::Star(..) | ast::Expr::AllFields(_) => {
                    values.extend(self.columns(item)?.into_iter().map(|column| column.expr));
                }
                _ => values.push(self.expression(item)?),
            }
        }
        Ok(values)
    }

    fn array(&mut self, items: &[ast::Expr], cast: Option<&Type>) -> Result<Expr> {
        let item = |item: &ast::Expr| match item {
            ast::Expr::Array(row, _) => self.array(row, cast),
            _ => self.expression(item),
        };
        Expr::array(items.iter().map(item).collect::<Result<_>>()?, cast, self)
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        branches: &[(ast::Expr, ast::Expr)],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let is_mixed = operand.is_some_and(|it| super::collation::has_mixed_clauses(it, branches));
        let operand = operand
            .map(|operand| self.expression(operand))
            .transpose()?;
        if is_mixed
            && operand
                .as_ref()
                .is_some_and(|it| it.ty.collation().is_some())
        {
            let error = error!(
                FEATURE_NOT_SUPPORTED,
                "a CASE whose values have different COLLATE clauses is not supported"
            );
            return Err(error.with_hint("Write each comparison out: CASE WHEN x = ... THEN."));
        }
        let branch = |(when, then): &(ast::Expr, ast::Expr)| {
            Ok((self.expression(when)?, self.expression(then)?))
        };
        let branches = branches.iter().map(branch).collect::<Result<_>>()?;
        let otherwise = otherwise
            .map(|otherwise| self.expression(otherwise))
            .transpose()?;
        no_sets("CASE", Expr::case(operand, branches, otherwise, self)?)
    }

    fn cast(&mut self, operand: &ast::Expr, target: &ast::TypeName) -> Result<Expr> {
        let ty = self.data_type(target)?;
        self.note_cast(operand, &ty);
        let (operand, position) = match operand {
            ast::Expr::Array(items, position)
                if ty.is(&Type::OIDVECTOR) || ty.is(&Type::INT2VECTOR) =>
            {
                (self.vector_text(items, &ty)?, *position)
            }
            ast::Expr::Array(items, position) if ty.base().is_array() => {
                (self.array(items, Some(ty.base()))?, *position)
            }
            ast::Expr::Literal(_, position) => (self.expression(operand)?, *position),
            _ => (self.expression(operand)?, target.name.position),
        };
        // The operand's collation outlives the cast, unless that is to a domain with one of its own.
        let collation = ty.collation().or(operand.ty.collation()).cloned();
        let ty = match ty.definition() {
            None => ty.with_collation(collation.as_ref()),
            Some(_) => ty,
        };
        let cast = operand
            .coerce(&ty, Coercion::Explicit, self)
            .map_err(at(position))?;
        Ok(cast.collate(collation.as_ref(), false))
    }

    /// `ARRAY[...]` as the text of an `oidvector` or an `int2vector`, which refuses a NULL when it is read.
    fn vector_text(&mut self, items: &[ast::Expr], vector: &Type) -> Result<Expr> {
        let element = vector.element().expect("a vector has elements");
        let array = self.array(items, Some(&element.array()?))?;
        self.system_call(
            "array_to_string",
            vec![array, Expr::string(" "), Expr::string("NULL")],
        )
    }

    pub(super) fn data_type(&mut self, name: &ast::TypeName) -> Result<Type> {
        let ty = self.type_meant_by(name).map_err(at(name.name.position))?;
        let element = ty.element().filter(|_| ty.is_array());
        if let Some(name) = element.as_ref().unwrap_or(&ty).user_name() {
            self.depend_on(name.oid);
        }
        Ok(ty)
    }

    fn current(&mut self, current: Current, precision: Option<i32>) -> Result<Expr> {
        let (function, ty) = match current {
            Current::Date => (current.keyword(), Type::DATE),
            Current::Time => (current.keyword(), Type::TIMETZ),
            Current::Timestamp => (current.keyword(), Type::TIMESTAMPTZ),
            Current::LocalTime => (current.keyword(), Type::TIME),
            Current::LocalTimestamp => (current.keyword(), Type::TIMESTAMP),
            Current::CurrentRole | Current::CurrentUser | Current::User => {
                ("current_user", Type::NAME)
            }
            Current::SessionUser => ("session_user", Type::NAME),
            Current::Catalog => ("current_database", Type::NAME),
            Current::Schema => ("current_schema", Type::NAME),
        };
        let ty = ty.with_typmod(precision.map_or(-1, |digits| digits.min(6)));
        self.system_call(function, Vec::new())?
            .coerce(&ty, Coercion::Explicit, self)
    }

    pub(super) fn subscripts(&mut self, subscripts: &[ast::Subscript]) -> Result<Vec<Subscript>> {
        let bind = |subscript: &ast::Subscript| match subscript {
            ast::Subscript::Index(index) => Ok(Subscript::Index(self.expression(index)?)),
            ast::Subscript::Slice { lower, upper } => {
                let mut bound = |bound: &Option<ast::Expr>| {
                    bound.as_ref().map(|it| self.expression(it)).transpose()
                };
                Ok(Subscript::Slice(bound(lower)?, bound(upper)?))
            }
        };
        subscripts.iter().map(bind).collect()
    }
}

impl Binder<'_> {
    /// The symbol of an operator. They are all built in, but PostgreSQL has those of an extension in its schema.
    pub(super) fn symbol<'n>(&self, operator: &'n ast::Name) -> Result<&'n str> {
        let has_extension = |name| {
            let schema = self.catalog.schema_named(name);
            schema.is_some_and(|schema| self.catalog.extensions().any(|it| it.schema == schema.oid))
        };
        match operator.schema.as_deref() {
            None | Some("pg_catalog") => Ok(&operator.name),
            // A stored statement has passed this check, and the schema may have been renamed since.
            Some(schema)
                if self.is_in_stored_sql()
                    || self.parameters.used.is_some()
                    || has_extension(schema) =>
            {
                Ok(&operator.name)
            }
            Some(schema) => bail!(
                UNDEFINED_FUNCTION,
                "operator does not exist: {schema}.{}",
                operator.name
            ),
        }
    }
}

pub fn negate_if(negated: bool, condition: Expr) -> Expr {
    if negated {
        condition.negate()
    } else {
        condition
    }
}

pub fn is_set_call(expr: &Expr) -> bool {
    matches!(&expr.kind, ExprKind::Call { function, .. } if function.returns_set)
}

/// A set-returning function runs whether or not its branch is taken, so conditional expressions refuse it.
fn no_sets(construct: &str, expr: Expr) -> Result<Expr> {
    if expr.any(&mut is_set_call) {
        bail!(
            FEATURE_NOT_SUPPORTED,
            "set-returning functions are not allowed in {construct}"
        );
    }
    Ok(expr)
}

pub fn copyable(expr: Expr) -> Result<Expr> {
    if expr.size() > COPY_LIMIT {
        bail!(STATEMENT_TOO_COMPLEX, "an expression is too complex");
    }
    Ok(expr)
}
