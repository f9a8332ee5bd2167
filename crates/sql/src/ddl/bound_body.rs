//! Functions with a `RETURN` or `BEGIN ATOMIC` body.
//!
//! Unlike a body in quotes, such a one is bound when it is created. It is kept as a view is: as pinned SQL, beside the
//! objects that its names meant.

use siding_query::{Calls, Parameters, Prepared};
use siding_syntax::ast::{self, DataStatement, FunctionBody};
use siding_tables::Oid;
use siding_tables::catalog::{BoundBody, Routine};
use siding_values::{Error, Result, bail};

use crate::runner::Runner;

pub(super) fn selection(expr: &ast::Expr) -> DataStatement {
    let select = ast::Select {
        targets: vec![ast::Target {
            expr: expr.clone(),
            alias: None,
        }],
        ..Default::default()
    };
    DataStatement::Query(Box::new(ast::QueryBody::Select(Box::new(select)).into()))
}

/// The statements of a bound body, or the one of a view.
pub fn statements(sql: &str) -> Result<Vec<DataStatement>> {
    let data = |parsed: siding_syntax::Parsed| match parsed.statement? {
        ast::Statement::Data(statement) => Ok(statement),
        _ => Err(Error::corrupt(
            "a function's body is not made of queries and writes",
        )),
    };
    siding_syntax::parse(sql)?.into_iter().map(data).collect()
}

impl Runner {
    /// Gives a new routine its body.
    pub(super) fn bind_body(
        &self,
        name: &str,
        routine: &mut Routine,
        body: &FunctionBody,
    ) -> Result<()> {
        let statements = match body {
            FunctionBody::Text(text) => {
                routine.body.clone_from(text);
                return Ok(());
            }
            FunctionBody::Return(expr) => &[selection(expr)][..],
            FunctionBody::Atomic(statements) => statements,
        };
        if routine.language != "sql" {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "inline SQL function body only valid for language SQL"
            );
        } else if routine
            .inputs()
            .any(|input| input.data_type.is_polymorphic())
        {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "SQL function with unquoted function body cannot have polymorphic arguments"
            );
        }
        let parameters = self.body_parameters(name, routine);
        let (depends_on, calls) = self.dependencies_of(statements, &parameters)?;
        let pinned = |statement| self.pinned_statement(statement, &calls, &parameters);
        routine.body = statements
            .iter()
            .map(|statement| format!("{};\n", pinned(statement)))
            .collect();
        routine.bound_body = Some(BoundBody {
            is_return: matches!(body, FunctionBody::Return(_)),
            depends_on,
        });
        Ok(())
    }

    pub(super) fn dependencies_of(
        &self,
        statements: &[DataStatement],
        parameters: &Parameters,
    ) -> Result<(Vec<Oid>, Calls)> {
        let (mut all, mut calls) = (Vec::new(), Calls::new());
        for statement in statements {
            let mut plan = Prepared::new(self, statement, parameters)?;
            while !plan.lock(self)? {
                plan = Prepared::new(self, statement, parameters)?;
            }
            plan.check_storable()?;
            all.extend(plan.dependencies());
            calls.extend(plan.calls().clone());
        }
        all.sort_unstable();
        all.dedup();
        Ok((all, calls))
    }
}
