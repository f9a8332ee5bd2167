//! Expressions that are kept in the schema.
//!
//! They are kept as SQL, and read again by other sessions on other nodes. So before one is stored it is *pinned*:
//! users' types and functions get their schemas, and a sequence that is named in a string is named by its OID.

use std::collections::BTreeSet;

use siding_query::Calls;
use siding_syntax::ast::{self, Literal, Name, TypeName};
use siding_syntax::visit::{Visitor, walk_expression, walk_query, walk_source, walk_statement};
use siding_tables::catalog::{Column, Expression, TEMPORARY_SCHEMA};
use siding_tables::{Oid, Table};
use siding_values::{Error, Expr, ExprKind, Field, Result, Type, Value, Volatility, bail, oid};

use super::literals::Tree;
use crate::extensions::is_extension_type;
use crate::names::{Found, parse_name};
use crate::runner::Runner;

/// Pins the names that it visits. One that means nothing is left for the binder to report.
struct Pin<'a> {
    runner: &'a Runner,
    /// What the tree's calls mean, as far as that is known.
    calls: &'a Calls,
    /// The names of the users' functions among those.
    users_functions: BTreeSet<&'a str>,
    /// The names that WITH clauses have defined so far, in or out of sight.
    common_tables: Vec<String>,
}

impl Pin<'_> {
    fn note(&mut self, with: &Option<ast::With>) {
        self.common_tables.extend(
            with.iter()
                .flat_map(|with| &with.tables)
                .map(|table| table.name.clone()),
        );
    }

    /// A bare name is looked for among the relations that were used, which is not enough if two schemas have it.
    fn table(&self, name: &mut Name) {
        let catalog = self.runner.catalog();
        let homes = catalog
            .schemas()
            .map(|schema| schema.oid)
            .chain([TEMPORARY_SCHEMA]);
        if name.schema.is_none()
            && !self.common_tables.contains(&name.name)
            && homes
                .filter(|&schema| catalog.relation_named(schema, &name.name).is_some())
                .count()
                > 1
            && let Ok(Some(Found::Stored(relation))) = self.runner.find_relation(name)
        {
            name.schema = self.runner.schema_name(catalog.schema_of(&relation));
        }
    }

    /// A built-in function needs its schema only if the tree calls a user's of that name too. It sees no others.
    fn function(&self, name: &mut Name) {
        if let Some(meant) = name.position.0.and_then(|it| self.calls.get(&it)) {
            if self.users_functions.contains(&*meant.name) {
                name.schema = Some(meant.schema.clone());
            }
        } else if let [first, rest @ ..] =
            &self.runner.functions_named(name).unwrap_or_default()[..]
            && first.schema != "pg_catalog"
            && rest.iter().all(|other| other.schema == first.schema)
        {
            name.schema = Some(first.schema.clone());
        }
    }

    fn relation(&self, expr: &mut ast::Expr) {
        match expr {
            ast::Expr::Literal(Literal::String(text), _) => {
                if let Ok(Some(found)) =
                    parse_name(text).and_then(|name| self.runner.find_relation(&name))
                {
                    *text = found.oid().to_string();
                }
            }
            ast::Expr::Cast { operand, target } if target.name.name == "regclass" => {
                self.relation(operand)
            }
            _ => {}
        }
    }
}

impl Visitor for Pin<'_> {
    fn statement(&mut self, statement: &mut ast::DataStatement) {
        self.note(statement.with_mut());
        walk_statement(self, statement);
    }

    fn query(&mut self, query: &mut ast::Query) {
        self.note(&query.with);
        walk_query(self, query);
    }

    fn source(&mut self, source: &mut ast::FromItem) {
        if let ast::FromItem::Table { name, .. } = source {
            self.table(name)
        } else {
            walk_source(self, source)
        }
    }

    fn written_table(&mut self, name: &mut Name) {
        self.table(name);
    }

    fn expression(&mut self, expr: &mut ast::Expr) {
        if let ast::Expr::Call(call) = expr {
            if let ("nextval" | "currval" | "setval", [sequence, ..]) =
                (call.name.name.as_str(), &mut call.arguments[..])
            {
                self.relation(sequence);
            }
            self.function(&mut call.name);
        } else if matches!(expr, ast::Expr::Cast { .. }) {
            self.relation(expr);
        } else if let ast::Expr::Collate { collation, .. } = expr
            && let Ok(Some(found)) = self.runner.find_collation(collation)
            && let Some(own) = self
                .runner
                .catalog()
                .collations()
                .find(|it| it.oid == found.oid)
        {
            collation.schema = self.runner.schema_name(own.schema);
        }
        walk_expression(self, expr);
    }

    fn type_name(&mut self, written: &mut TypeName) {
        match &self.runner.find_type(&written.name) {
            Ok(Some(ty)) if is_extension_type(ty) => {
                written.name.schema = Some("pg_catalog".into())
            }
            Ok(Some(ty)) if let Some(name) = ty.user_name() => {
                written.name.schema = Some(name.schema.clone())
            }
            _ => {}
        }
    }
}

/// Gives its schema to each table that has the name of a WITH query, so that a rename can tell the two apart.
struct Namesakes<'a> {
    runner: &'a Runner,
    common_tables: Vec<String>,
    /// Those that a name means at this place.
    in_sight: Vec<String>,
}

impl Namesakes<'_> {
    /// Visits the queries of a WITH, and leaves their names in sight.
    fn enter(&mut self, with: &mut Option<ast::With>) {
        let Some(with) = with else { return };
        if with.recursive {
            self.in_sight
                .extend(with.tables.iter().map(|it| it.name.clone()));
        }
        for table in &mut with.tables {
            self.statement(&mut table.statement);
            self.in_sight.push(table.name.clone());
        }
    }
}

impl Visitor for Namesakes<'_> {
    fn statement(&mut self, statement: &mut ast::DataStatement) {
        let (mut with, outer) = (statement.with_mut().take(), self.in_sight.len());
        self.enter(&mut with);
        walk_statement(self, statement);
        *statement.with_mut() = with;
        self.in_sight.truncate(outer);
    }

    fn query(&mut self, query: &mut ast::Query) {
        let (mut with, outer) = (query.with.take(), self.in_sight.len());
        self.enter(&mut with);
        walk_query(self, query);
        query.with = with;
        self.in_sight.truncate(outer);
    }

    fn source(&mut self, source: &mut ast::FromItem) {
        let ast::FromItem::Table { name, .. } = source else {
            return walk_source(self, source);
        };
        if name.schema.is_none()
            && self.common_tables.contains(&name.name)
            && !self.in_sight.contains(&name.name)
            && let Ok(Some(Found::Stored(relation))) = self.runner.find_relation(name)
        {
            name.schema = self
                .runner
                .schema_name(self.runner.catalog().schema_of(&relation));
        }
    }
}

/// A name for a type, without its modifier.
pub fn type_name(ty: &Type) -> TypeName {
    match (ty.element().filter(|_| ty.is_array()), ty.user_name()) {
        (Some(element), _) => TypeName {
            array: true,
            ..type_name(&element)
        },
        (_, Some(name)) => TypeName {
            name: Name::qualified(&name.schema, &name.name),
            modifiers: Vec::new(),
            array: false,
        },
        _ => TypeName::built_in(&ty.name()),
    }
}

pub fn fields(table: &Table) -> Vec<Field> {
    table
        .columns
        .iter()
        .map(|column| Field::new(&column.name, column.data_type.clone()))
        .collect()
}

/// Whether a type is, or is an array of, the one with this OID.
pub fn is_of_type(ty: &Type, oid: Oid) -> bool {
    ty.oid() == oid
        || ty.definition().is_none() && ty.collation().is_some_and(|it| it.oid == oid)
        || (ty.is_array() && ty.element().is_some_and(|element| element.oid() == oid))
}

/// Whether an expression uses a type, a function or a relation.
pub fn uses(expr: &Expr, oid: Oid) -> bool {
    expr.any(&mut |part| match &part.kind {
        ExprKind::Call { function, .. } if function.oid == oid => true,
        ExprKind::Constant(constant) if part.ty.is_object_name() => constant.0 == Value::from(oid),
        _ => is_of_type(&part.ty, oid),
    })
}

pub fn check_immutable(expression: &Expression, message: &str) -> Result<()> {
    if expression.bound.volatility() != Volatility::Immutable {
        bail!(INVALID_OBJECT_DEFINITION, "{message}");
    }
    Ok(())
}

impl Runner {
    /// A tree that `bind` accepts, as it is to be kept.
    pub(super) fn pinned<T: Tree, Bound>(&self, tree: &T, bind: impl Fn(&T) -> Result<Bound>) -> T {
        self.pinned_using(tree, &Calls::new(), bind)
    }

    /// The same if it is known what the tree's `calls` mean.
    pub(super) fn pinned_using<T: Tree, Bound>(
        &self,
        tree: &T,
        calls: &Calls,
        bind: impl Fn(&T) -> Result<Bound>,
    ) -> T {
        let mut tree = tree.clone();
        self.pin_citext(&mut tree, &bind);
        self.pin_literals(&mut tree, bind);
        let catalog = self.catalog();
        let own = calls
            .values()
            .filter(|it| catalog.function(it.oid).is_some());
        let mut pin = Pin {
            runner: self,
            calls,
            users_functions: own.map(|it| &*it.name).collect(),
            common_tables: Vec::new(),
        };
        tree.accept(&mut pin);
        tree.accept(&mut Namesakes {
            runner: self,
            common_tables: pin.common_tables,
            in_sight: Vec::new(),
        });
        tree
    }

    /// Binds an expression over a relation's columns. `convert` gives it its final type.
    pub(super) fn stored_expression(
        &self,
        expr: &ast::Expr,
        (relation, columns): (&str, &[Field]),
        place: &'static str,
        convert: impl Fn(Expr) -> Result<Expr>,
    ) -> Result<Expression> {
        let bind = |expr: &ast::Expr| {
            convert(siding_query::bind_expression(
                self, expr, relation, columns, place,
            )?)
        };
        let mut expr = self.past_dropped_functions(expr, (relation, columns))?;
        self.pin_citext(&mut expr, bind);
        let (bound, mut expr) = (bind(&expr)?, self.pinned(&expr, bind));
        Unqualify(relation).expression(&mut expr);
        Ok(Expression {
            sql: expr.to_string(),
            bound,
        })
    }

    pub(crate) fn condition(
        &self,
        expr: &ast::Expr,
        table: &Table,
        place: &'static str,
    ) -> Result<Expression> {
        self.stored_expression(expr, (&table.name, &fields(table)), place, |bound| {
            bound.require(&Type::BOOL, "CHECK", self)
        })
    }

    pub(super) fn generation(
        &self,
        expr: &ast::Expr,
        table: &Table,
        column: &Column,
    ) -> Result<Expression> {
        let assign = |bound: Expr| bound.assign_to(&column.name, &column.data_type, self);
        let mut expression = self.stored_expression(
            expr,
            (&table.name, &fields(table)),
            "column generation expressions",
            assign,
        )?;
        self.prepare_for_merges(&mut expression.bound, table)?;
        check_immutable(&expression, "generation expression is not immutable")?;
        let mut inputs = expression
            .bound
            .columns()
            .into_iter()
            .map(|position| &table.columns[position]);
        match inputs.find(|input| input.generated.is_some() || input.oid == column.oid) {
            Some(input) => {
                bail!(
                    INVALID_OBJECT_DEFINITION,
                    "cannot use generated column \"{}\" in column generation expression",
                    input.name
                )
            }
            None => Ok(expression),
        }
    }

    pub fn bind_default(&self, expr: &ast::Expr, column: &str, ty: &Type) -> Result<Expr> {
        let bound = siding_query::bind_expression(self, expr, "", &[], "DEFAULT expressions")
            .map_err(|error| match error.state {
                siding_values::SqlState::UNDEFINED_COLUMN => {
                    Error::unsupported("a column reference in a DEFAULT expression")
                }
                _ => error,
            })?;
        bound.assign_to(column, ty, self)
    }

    /// A constant of `regclass` or one of its kin, written so that it means the same object after a rename.
    pub(super) fn object_by_oid(&self, mut expr: &Expr) -> Option<ast::Expr> {
        // The constant may have been converted to a domain, or to `oid`.
        while let ExprKind::Cast { operand, .. } | ExprKind::Relabel(operand) = &expr.kind
            && (expr.ty.as_domain().is_some() || expr.ty.is(&Type::OID))
        {
            expr = operand;
        }
        let number = Oid::try_from(expr.as_constant()?.as_int()?).ok()?;
        let is_lasting = match expr.ty.oid() {
            oid::REGCLASS | oid::REGNAMESPACE | oid::REGTYPE => true,
            // A built-in function may have another OID in the next release.
            oid::REGPROC | oid::REGPROCEDURE => self.catalog().function(number).is_some(),
            _ => false,
        };
        let literal = ast::Expr::literal(Literal::String(number.to_string()));
        is_lasting.then(|| literal.cast(type_name(&expr.ty)))
    }

    /// Checks a default, and gives the SQL to keep. A bare string is read now, so `'today'` means the day of the DDL.
    pub(super) fn default_sql(
        &self,
        expr: Option<&ast::Expr>,
        column: &str,
        ty: &Type,
    ) -> Result<Option<String>> {
        let Some(expr) = expr else { return Ok(None) };
        let expr = &self.past_dropped_functions(expr, ("", &[]))?;
        let bound = self.bind_default(expr, column, ty)?;
        Ok(match expr {
            ast::Expr::Literal(Literal::Null, _) if ty.as_domain().is_none() => None,
            ast::Expr::Literal(Literal::String(text), _) if !ty.is_object_name() => {
                let base = ty.base().without_typmod();
                let text =
                    Value::from_text(text, &base, self)?.to_text(&base, &siding_values::NoSession);
                Some(
                    ast::Expr::literal(Literal::String(text))
                        .cast(type_name(&base))
                        .to_string(),
                )
            }
            _ if let Some(by_oid) = self.object_by_oid(&bound) => Some(by_oid.to_string()),
            _ => Some(
                self.pinned(expr, |expr| self.bind_default(expr, column, ty))
                    .to_string(),
            ),
        })
    }
}

/// Takes a table's name off its columns, so that the table can be renamed.
struct Unqualify<'a>(&'a str);

impl Visitor for Unqualify<'_> {
    fn expression(&mut self, expr: &mut ast::Expr) {
        match expr {
            ast::Expr::Column(path, _) if path.len() > 1 && path[path.len() - 2] == self.0 => {
                _ = path.drain(..path.len() - 1)
            }
            _ => walk_expression(self, expr),
        }
    }
}
