//! Functions with a `RETURN` or `BEGIN ATOMIC` body.
//!
//! Unlike a body in quotes, such a one is bound when it is created. It is kept as a view is: as pinned SQL, beside the
//! objects that its names meant.

use siding_query::{Parameters, Prepared};
use siding_syntax::ast::{self, DataStatement, FunctionBody};
use siding_tables::Oid;
use siding_tables::catalog::{BoundBody, Function, Routine};
use siding_values::{Error, Result, bail};

use crate::runner::Runner;

fn selection(expr: &ast::Expr) -> DataStatement {
    let select = ast::Select { targets: vec![ast::Target { expr: expr.clone(), alias: None }], ..Default::default() };
    DataStatement::Query(Box::new(ast::QueryBody::Select(Box::new(select)).into()))
}

/// The statements of a bound body.
pub fn statements(routine: &Routine) -> Result<Vec<DataStatement>> {
    let data = |parsed: siding_syntax::Parsed| match parsed.statement? {
        ast::Statement::Data(statement) => Ok(statement),
        _ => Err(Error::corrupt("a function's body is not made of queries and writes")),
    };
    siding_syntax::parse(&routine.body)?.into_iter().map(data).collect()
}

impl Runner {
    /// Gives a new routine its body.
    pub(super) fn bind_body(&self, name: &str, routine: &mut Routine, body: &FunctionBody) -> Result<()> {
        let statements = match body {
            FunctionBody::Text(text) => {
                routine.body.clone_from(text);
                return Ok(());
            }
            FunctionBody::Return(expr) => &[selection(expr)][..],
            FunctionBody::Atomic(statements) => statements,
        };
        if routine.language != "sql" {
            bail!(INVALID_FUNCTION_DEFINITION, "inline SQL function body only valid for language SQL");
        } else if routine.inputs().any(|input| input.data_type.is_polymorphic()) {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "SQL function with unquoted function body cannot have polymorphic arguments"
            );
        }
        let parameters = self.body_parameters(name, routine);
        let depends_on = self.dependencies_of(statements, &parameters)?;
        let pinned = |statement| self.pinned(statement, |statement| Prepared::new(self, statement, &parameters));
        routine.body = statements.iter().map(|statement| format!("{};\n", pinned(statement))).collect();
        routine.bound_body = Some(BoundBody { is_return: matches!(body, FunctionBody::Return(_)), depends_on });
        Ok(())
    }

    fn dependencies_of(&self, statements: &[DataStatement], parameters: &Parameters) -> Result<Vec<Oid>> {
        let mut all = Vec::new();
        for statement in statements {
            let mut plan = Prepared::new(self, statement, parameters)?;
            while !plan.lock(self)? {
                plan = Prepared::new(self, statement, parameters)?;
            }
            all.extend(plan.dependencies());
        }
        all.sort_unstable();
        all.dedup();
        Ok(all)
    }

    /// Gives something a new name, unless a bound body would then mean something else. Unlike views, they are not
    /// rewritten.
    pub(super) fn keeping_bound_bodies(&self, rename: impl FnOnce() -> Result<()>) -> Result<()> {
        let meaning = |function: &Function| {
            let parameters = self.body_parameters(&function.name, &function.routine);
            self.dependencies_of(&statements(&function.routine).ok()?, &parameters).ok()
        };
        let catalog = self.catalog();
        let functions = catalog.functions().filter(|function| !function.routine.depends_on().is_empty());
        let before: Vec<_> = functions.map(|function| (function, meaning(function))).collect();
        rename()?;
        match before.into_iter().find(|(function, before)| before.is_some() && meaning(function) != *before) {
            Some((function, _)) => {
                let feature = format!("renaming what the unquoted body of function {} uses", function.name);
                Err(Error::unsupported(feature).with_hint("Drop the function first, and create it again afterwards."))
            }
            None => Ok(()),
        }
    }
}
