//! Turns bound expressions back into SQL, in the words that PostgreSQL would use.
//!
//! Tools compare this text with their own models and pick it apart with patterns, so it matters that `price > 0` comes
//! back as `(price > (0)::numeric)`. Going from the bound form also means that names are always the present ones.

use std::slice::from_ref;

use siding_syntax::ast::{self, IsTest, Literal, Name, Position, Quantifier};
use siding_syntax::{Brackets, parse_expression};
use siding_tables::Table;
use siding_tables::catalog::{Column, Expression, Routine, is_unfit};
use siding_values::{
    Comparison, Context, Expr, ExprKind, Field, Function, Result, Subscript, Test, Type, Value, oid,
};

use super::Reader;
use crate::runner::Runner;

/// Deparses expressions in which `Column(n)` is the nth of `columns`.
struct Deparser<'a> {
    reader: &'a Reader<'a>,
    columns: &'a [ast::Expr],
    /// What constants are written under.
    context: &'a dyn Context,
}

/// A session with the usual settings, under which a value's text reads back as that value in any session.
struct Exactly<'a>(&'a Runner);

impl Context for Exactly<'_> {
    fn object_name(&self, ty: &Type, oid: u32) -> Option<String> {
        self.0.object_name(ty, oid)
    }
}

impl Runner {
    /// A stored expression, to be bound for another table or type. Unlike its stored text, this has the casts that chose
    /// its functions, so a namesake that has come since does not take a call.
    pub(crate) fn restate(&self, table: &Table, expression: &Expression) -> Result<ast::Expr> {
        let declared = self.as_declared(table, expression);
        self.restate_by(table, |deparser| deparser.outermost(&declared))
    }

    /// The same for the key of an index.
    pub(crate) fn restate_key(&self, table: &Table, key: &Expression) -> Result<ast::Expr> {
        let declared = self.as_declared(table, key);
        self.restate_by(table, |deparser| deparser.expression(&declared))
    }

    fn restate_by(
        &self,
        table: &Table,
        write: impl FnOnce(&Deparser) -> ast::Expr,
    ) -> Result<ast::Expr> {
        let deparser = Deparser {
            reader: &Reader::new(self),
            context: &Exactly(self),
            columns: &columns_of(table),
        };
        parse_expression(&write(&deparser).to_sql(Brackets::All))
    }
}

impl Reader<'_> {
    /// An expression over a table's columns.
    pub(super) fn deparse(&self, expr: &Expr, table: &Table, brackets: Brackets) -> String {
        Deparser {
            reader: self,
            context: self.runner,
            columns: &columns_of(table),
        }
        .outermost(expr)
        .to_sql(brackets)
    }

    /// The key of an index, which nothing casts but what the user wrote.
    pub(super) fn deparse_key(&self, expr: &Expr, table: &Table, brackets: Brackets) -> String {
        Deparser {
            reader: self,
            context: self.runner,
            columns: &columns_of(table),
        }
        .expression(expr)
        .to_sql(brackets)
    }

    /// A domain's check or default.
    pub(super) fn deparse_for_domain(&self, expr: &Expr, brackets: Brackets) -> String {
        // VALUE is no keyword, so it is printed as a name that no one can write, and then put right.
        let columns = [ast::Expr::column("\0")];
        Deparser {
            reader: self,
            context: self.runner,
            columns: &columns,
        }
        .outermost(expr)
        .to_sql(brackets)
        .replace("\"\0\"", "VALUE")
    }

    /// Binds a default, which is stored as SQL alone, for a column or parameter of this type.
    pub(super) fn bind_default(&self, sql: &str, ty: &Type) -> Option<Expr> {
        let bound = siding_query::bind_expression(
            self.runner,
            &parse_expression(sql).ok()?,
            "",
            &[],
            "DEFAULT",
        )
        .ok()?;
        if bound.ty.is_unknown() && !ty.is_polymorphic() {
            return bound
                .assign_to("", &ty.base().without_typmod(), self.runner)
                .ok();
        }
        Some(bound)
    }

    /// A default as PostgreSQL shows it, or as it was written if what it names is gone.
    pub(super) fn deparse_default(&self, sql: &str, ty: &Type, brackets: Brackets) -> String {
        let deparse = |bound| {
            Deparser {
                reader: self,
                context: self.runner,
                columns: &[],
            }
            .expression(&bound)
            .to_sql(brackets)
        };
        self.bind_default(sql, ty)
            .map_or_else(|| sql.to_owned(), deparse)
    }

    /// A column's default, or the expression that generates it.
    pub(super) fn column_expression(&self, column: &Column, brackets: Brackets) -> Option<String> {
        match &column.generated {
            Some(generated) => {
                let table = self.catalog.table(column.table)?;
                Some(self.deparse(&self.runner.as_declared(table, generated), table, brackets))
            }
            None => {
                Some(self.deparse_default(column.default.as_ref()?, &column.data_type, brackets))
            }
        }
    }

    /// The WHEN condition of a trigger on a relation whose rows have this type.
    pub(super) fn deparse_condition(
        &self,
        sql: &str,
        row_type: &Type,
        brackets: Brackets,
    ) -> String {
        let fields = ["old", "new"].map(|name| Field::new(name, row_type.clone()));
        let Ok(mut written) = parse_expression(sql) else {
            return sql.to_owned();
        };
        siding_syntax::visit::Visitor::expression(&mut FieldsOfRows, &mut written);
        let Ok(bound) = siding_query::bind_expression(self.runner, &written, "", &fields, "WHEN")
        else {
            return sql.to_owned();
        };
        let columns =
            ["old", "new"].map(|name| ast::Expr::Star(vec![name.into()], Position::default()));
        Deparser {
            reader: self,
            context: self.runner,
            columns: &columns,
        }
        .outermost(&bound)
        .to_sql(brackets)
    }
}

fn columns_of(table: &Table) -> Vec<ast::Expr> {
    table
        .columns
        .iter()
        .map(|column| ast::Expr::column(&column.name))
        .collect()
}

/// Rewrites `new.a` as `(new).a` and `new.*` as `new`, so that a trigger's rows can be bound as two columns.
struct FieldsOfRows;

impl siding_syntax::visit::Visitor for FieldsOfRows {
    fn expression(&mut self, expr: &mut ast::Expr) {
        match expr {
            ast::Expr::Column(parts, _) if let [row, field] = &parts[..] => {
                *expr = ast::Expr::Field {
                    operand: Box::new(ast::Expr::column(row)),
                    field: field.clone(),
                };
            }
            ast::Expr::Star(parts, _) if let [row] = &parts[..] => *expr = ast::Expr::column(row),
            _ => siding_syntax::visit::walk_expression(self, expr),
        }
    }
}

impl Deparser<'_> {
    /// The cast that makes an expression fit its place goes without saying.
    fn outermost(&self, expr: &Expr) -> ast::Expr {
        match &expr.kind {
            ExprKind::Cast {
                operand,
                explicit: false,
            }
            | ExprKind::Relabel(operand) => self.outermost(operand),
            _ => self.expression(expr),
        }
    }

    fn boxed(&self, expr: &Expr) -> Box<ast::Expr> {
        Box::new(self.expression(expr))
    }

    fn list(&self, list: &[Expr]) -> Vec<ast::Expr> {
        list.iter().map(|expr| self.expression(expr)).collect()
    }

    fn expression(&self, expr: &Expr) -> ast::Expr {
        let position = Position::default();
        match &expr.kind {
            ExprKind::Constant(constant) => self.constant(&constant.0, &expr.ty),
            ExprKind::Column(index) if *index < self.columns.len() => self.columns[*index].clone(),
            ExprKind::Call {
                function,
                arguments,
            } => self.call(function, arguments),
            ExprKind::Compare {
                comparison,
                left,
                right,
            } => self.operator(comparison.symbol(), left, right),
            ExprKind::Cast { operand, .. }
                if operand.ty.is(&expr.ty)
                    && let ast::Expr::Current(keyword, None) = self.expression(operand) =>
            {
                ast::Expr::Current(
                    keyword,
                    Some(expr.ty.typmod()).filter(|precision| *precision >= 0),
                )
            }
            _ if is_unfit(expr) => self.constant(&Value::Null, &expr.ty),
            ExprKind::Cast { operand, explicit }
                if operand.ty.collation() != expr.ty.collation() && expr.ty.is_collatable() =>
            {
                let mut written = self.expression(operand);
                if operand.ty.with_collation(expr.ty.collation()) != expr.ty {
                    written = self.cast(written, &expr.ty);
                }
                let name = match expr.ty.collation() {
                    Some(collation) => self.reader.collation_name(collation.oid),
                    None => Some(Name::bare("C")),
                };
                match name.filter(|_| *explicit) {
                    Some(collation) => ast::Expr::Collate {
                        operand: Box::new(written),
                        collation,
                    },
                    None => written,
                }
            }
            ExprKind::Relabel(operand) | ExprKind::Cast { operand, .. } => {
                self.cast(self.expression(operand), &expr.ty)
            }
            ExprKind::And(operands) => ast::Expr::And(self.list(operands)),
            ExprKind::Or(operands) => ast::Expr::Or(self.list(operands)),
            ExprKind::Not(inner) => match &inner.kind {
                ExprKind::InList { operand, list } => self.in_list(operand, list, true),
                _ => ast::Expr::Not(self.boxed(inner)),
            },
            ExprKind::Is { operand, test } => {
                let negated = matches!(test, Test::NotNull | Test::NotTrue | Test::NotFalse);
                let test = match test {
                    Test::Null | Test::NotNull => IsTest::Null,
                    Test::True | Test::NotTrue => IsTest::True,
                    Test::False | Test::NotFalse => IsTest::False,
                };
                ast::Expr::Is {
                    operand: self.boxed(operand),
                    test,
                    negated,
                }
            }
            ExprKind::Distinct { left, right } => ast::Expr::Distinct {
                left: self.boxed(left),
                right: self.boxed(right),
                negated: false,
                position,
            },
            ExprKind::InList { operand, list } => self.in_list(operand, list, false),
            ExprKind::RowOrder {
                comparison,
                left,
                right,
            } => {
                let (left, right) = (Expr::row(left.to_vec()), Expr::row(right.to_vec()));
                self.operator(comparison.symbol(), &left, &right)
            }
            ExprKind::Quantified {
                all,
                operand,
                array,
                test,
            } => self.quantified(*all, operand, array, test),
            ExprKind::Case {
                branches,
                otherwise,
            } => self.case(
                None,
                branches
                    .iter()
                    .map(|(condition, result)| (condition, result)),
                otherwise,
            ),
            ExprKind::Switch {
                operand,
                branches,
                otherwise,
            } => self.case(
                Some(operand),
                branches.iter().map(|(value, _, result)| (value, result)),
                otherwise,
            ),
            ExprKind::Coalesce(operands) => ast::Expr::Coalesce(self.list(operands)),
            ExprKind::NullIf { left, right } => {
                ast::Expr::NullIf(self.boxed(left), self.boxed(right))
            }
            ExprKind::Greatest(operands) => ast::Expr::Greatest(self.list(operands)),
            ExprKind::Least(operands) => ast::Expr::Least(self.list(operands)),
            ExprKind::Array(items) if items.is_empty() => {
                self.cast(ast::Expr::Array(vec![], position), &expr.ty)
            }
            ExprKind::Array(items) => ast::Expr::Array(self.list(items), position),
            ExprKind::Row(items) if expr.ty.oid() != oid::RECORD => {
                self.cast(ast::Expr::Row(self.list(items)), &expr.ty)
            }
            ExprKind::Row(items) => ast::Expr::Row(self.list(items)),
            ExprKind::Field { record, index } => self.field(record, *index),
            ExprKind::Subscript {
                container,
                subscripts,
            } => self.subscript(container, subscripts),
            // The other kinds exist only within a running query, and the binder refuses them in a schema.
            _ => ast::Expr::column("?"),
        }
    }

    fn cast(&self, operand: ast::Expr, ty: &Type) -> ast::Expr {
        operand.cast(self.reader.type_syntax(ty))
    }

    /// A constant is bare only if reading it back gives its type.
    fn constant(&self, value: &Value, ty: &Type) -> ast::Expr {
        let text = (!value.is_null()).then(|| value.to_text(ty, self.context));
        let literal = match (text, ty.oid()) {
            (None, _) => Literal::Null,
            (Some(_), oid::BOOL) => return ast::Expr::literal(Literal::Boolean(value.is_true())),
            (Some(text), oid::INT4) if !text.starts_with('-') => {
                return ast::Expr::literal(Literal::Number(text));
            }
            (Some(text), oid::NUMERIC)
                if text.contains('.') && !text.starts_with('-') && ty.typmod() < 0 =>
            {
                return ast::Expr::literal(Literal::Number(text));
            }
            (Some(text), _) => Literal::String(text),
        };
        if ty.is_unknown() {
            ast::Expr::literal(literal)
        } else {
            self.cast(ast::Expr::literal(literal), ty)
        }
    }

    fn operator(&self, symbol: &str, left: &Expr, right: &Expr) -> ast::Expr {
        let is_shift = matches!(symbol, "<<" | ">>");
        let operand =
            |own, other| self.expression(if is_shift { own } else { unwidened(own, other) });
        ast::Expr::Operator {
            operator: self
                .reader
                .operator_name(symbol, &[left.ty.clone(), right.ty.clone()]),
            left: Some(Box::new(operand(left, right))),
            right: Box::new(operand(right, left)),
        }
    }

    fn call(&self, function: &Function, arguments: &[Expr]) -> ast::Expr {
        match arguments {
            [left, right] if function.is_operator() => {
                return self.operator(&function.name, left, right);
            }
            [operand] if function.is_operator() => {
                return ast::Expr::Operator {
                    operator: self
                        .reader
                        .operator_name(&function.name, from_ref(&operand.ty)),
                    left: None,
                    right: self.boxed(operand),
                };
            }
            _ if function.schema == "pg_catalog"
                && let Some(current) = current(&function.name) =>
            {
                return current;
            }
            _ => {}
        }
        let own = self
            .reader
            .catalog
            .function(function.oid)
            .and_then(|_| self.reader.routine(function.oid));
        let name = match &own {
            Some(routine) => self.reader.routine_name(routine),
            None if function.schema == "pg_catalog" => self.reader.built_in_name(&function.name),
            None => Name::qualified(&function.schema, &function.name),
        };
        // The binder fills in defaults, and packs variadic arguments into an array.
        let required = arguments.len().saturating_sub(function.defaults.len());
        let is_default = |index: usize| {
            index >= required && function.defaults.get(index - required) == arguments.get(index)
        };
        let mut given = (0..arguments.len())
            .rfind(|index| !is_default(*index))
            .map_or(0, |last| last + 1);
        if given < arguments.len() && self.has_rival(function, given) {
            given = arguments.len();
        }
        let is_variadic = function.variadic || own.is_some_and(|own| own.is_variadic());
        let variadic = match function.arguments.last() {
            // Here the binder packs nothing. It clears the flag of a call that was written with VARIADIC.
            Some(ty) if ty.is(&Type::ANY) => {
                let namesakes = siding_values::builtins().named(&function.name);
                !function.variadic && namesakes.iter().any(|it| it.variadic)
            }
            last => is_variadic && given == arguments.len() && last.is_some_and(Type::is_array),
        };
        // Whether a call was written as one is not kept, so these are printed as they are usually written.
        let special_syntax = function.schema == "pg_catalog"
            && matches!(
                function.name.as_str(),
                "extract" | "timezone" | "btrim" | "position"
            );
        let mut arguments = self.list(&arguments[..given]);
        if special_syntax
            && function.name == "extract"
            && let Some(ast::Expr::Cast { operand, .. }) = arguments.first()
        {
            arguments[0] = (**operand).clone();
        }
        ast::Expr::Call(Box::new(ast::Call {
            name,
            arguments,
            variadic,
            special_syntax,
            ..ast::Call::default()
        }))
    }

    /// Whether another function of this name could take a call with only the first `given` arguments, as well as this one.
    fn has_rival(&self, function: &Function, given: usize) -> bool {
        let catalog = &self.reader.catalog;
        let Some(own) = catalog.function(function.oid) else {
            return false;
        };
        let leading_types = |routine: &Routine| {
            Vec::from_iter(routine.inputs().take(given).map(|it| it.data_type.oid()))
        };
        let mut namesakes = catalog.functions_named(own.schema, &own.name).iter();
        namesakes.any(|other| {
            let mut rest = other.routine.inputs().skip(given);
            other.oid != own.oid
                && leading_types(&other.routine) == leading_types(&own.routine)
                && rest.all(|it| it.default.is_some())
        })
    }

    /// PostgreSQL turns a list into an array, of `varchar` if that is what the operand is.
    fn in_list(&self, operand: &Expr, list: &[Expr], negated: bool) -> ast::Expr {
        // With ANY, rows would be compared as wholes, where NULL equals NULL. And there is no array of arrays.
        if operand.ty.is_record() || (operand.ty.base().is_array() && list.len() > 1) {
            return ast::Expr::InList {
                operand: self.boxed(operand),
                list: self.list(list),
                negated,
                position: Position::default(),
            };
        }
        let (symbol, quantifier) = if negated {
            ("<>", Quantifier::All)
        } else {
            ("=", Quantifier::Any)
        };
        if let [only] = list {
            return self.operator(symbol, operand, only);
        }
        let texts: Option<Vec<_>> = list.iter().map(|item| item.peel().as_constant()).collect();
        let array = |items| ast::Expr::Array(items, Position::default());
        let (left, array) = match texts {
            Some(texts) if operand.peel().ty.is(&Type::VARCHAR) => {
                let items = texts
                    .into_iter()
                    .map(|text| self.constant(text, &Type::VARCHAR))
                    .collect();
                (
                    self.cast(self.expression(operand.peel()), &Type::TEXT),
                    self.cast(array(items), &Type::TEXT_ARRAY),
                )
            }
            _ => (
                self.expression(
                    list.first()
                        .map_or(operand, |item| unwidened(operand, item)),
                ),
                array(self.list(list)),
            ),
        };
        ast::Expr::QuantifiedArray {
            left: Box::new(left),
            operator: self.reader.operator_name(symbol, from_ref(&operand.ty)),
            quantifier,
            array: Box::new(array),
        }
    }

    fn quantified(&self, all: bool, operand: &Expr, array: &Expr, test: &Expr) -> ast::Expr {
        let symbol = match &test.kind {
            ExprKind::Compare { comparison, .. } => comparison.symbol(),
            ExprKind::Call { function, .. } => &function.name,
            _ => Comparison::Equal.symbol(),
        };
        let quantifier = if all {
            Quantifier::All
        } else {
            Quantifier::Any
        };
        let (left, array) = (self.boxed(operand), self.boxed(array));
        ast::Expr::QuantifiedArray {
            left,
            operator: self.reader.operator_name(symbol, from_ref(&operand.ty)),
            quantifier,
            array,
        }
    }

    fn case<'e>(
        &self,
        operand: Option<&Expr>,
        branches: impl Iterator<Item = (&'e Expr, &'e Expr)>,
        otherwise: &Expr,
    ) -> ast::Expr {
        ast::Expr::Case {
            operand: operand.map(|operand| self.boxed(operand)),
            branches: branches
                .map(|(test, result)| (self.expression(test), self.expression(result)))
                .collect(),
            otherwise: Some(self.boxed(otherwise)),
        }
    }

    fn field(&self, record: &Expr, index: usize) -> ast::Expr {
        let field = record
            .ty
            .fields()
            .and_then(|fields| fields.get(index))
            .map(|field| field.name.clone());
        match (self.expression(record), field.unwrap_or_default()) {
            (ast::Expr::Star(mut parts, position), field) => {
                parts.push(field);
                ast::Expr::Column(parts, position)
            }
            (record, field) => ast::Expr::Field {
                operand: Box::new(record),
                field,
            },
        }
    }

    fn subscript(&self, container: &Expr, subscripts: &[Subscript]) -> ast::Expr {
        let bound = |bound: &Option<Expr>| bound.as_ref().map(|bound| self.outermost(bound));
        let subscripts = subscripts.iter().map(|subscript| match subscript {
            Subscript::Index(index) => ast::Subscript::Index(self.outermost(index)),
            Subscript::Slice(lower, upper) => ast::Subscript::Slice {
                lower: bound(lower),
                upper: bound(upper),
            },
        });
        ast::Expr::Subscript {
            operand: self.boxed(container),
            subscripts: subscripts.collect(),
        }
    }
}

/// PostgreSQL has operators for each pair of integer types, so it shows no cast where we widen one to match another.
fn unwidened<'e>(expr: &'e Expr, other: &Expr) -> &'e Expr {
    match &expr.kind {
        ExprKind::Relabel(operand)
            if operand.ty.is_integer() && expr.ty.is_integer() && other.peel().ty.is(&expr.ty) =>
        {
            operand
        }
        _ => expr,
    }
}

/// The keyword that a function stands for, if it is one of those that SQL writes without brackets.
fn current(function: &str) -> Option<ast::Expr> {
    use ast::Current::*;
    let keywords = [
        Date,
        Time,
        Timestamp,
        LocalTime,
        LocalTimestamp,
        CurrentUser,
        SessionUser,
    ];
    let keyword = keywords
        .into_iter()
        .find(|keyword| keyword.keyword() == function)?;
    Some(ast::Expr::Current(keyword, None))
}
