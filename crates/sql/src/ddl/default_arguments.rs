//! Giving a replaced function's new defaults to the checks and domains that call it.
//!
//! Those are stored bound, with the defaults among the arguments. Only their SQL says which arguments were left out.

use siding_syntax::parse_expression;
use siding_tables::Oid;
use siding_tables::catalog::{Constraint, ConstraintKind, Definition, Expression, UserType};
use siding_values::{Field, Result};

use super::expression::{fields, uses};
use crate::runner::Runner;

impl Runner {
    /// As in PostgreSQL, the rows that are there need not pass the checks again.
    pub(super) fn renew_default_arguments(&self, function: Oid) -> Result<()> {
        let catalog = self.catalog();
        let calls_it = |it: &Expression| uses(&it.bound, function);
        for ty in catalog.types() {
            let UserType::Domain(old) = ty else { continue };
            let (mut new, value) = (
                old.as_ref().clone(),
                [Field::new("value", old.base.clone())],
            );
            let checks = new.checks.iter_mut().map(|it| &mut it.condition);
            for expression in checks.chain(&mut new.default).filter(|it| calls_it(it)) {
                self.bind_again(expression, ("", &value))?;
            }
            if new != **old {
                self.transaction.redefine(Definition::Domain(new))?;
            }
        }
        for table in catalog.tables() {
            for old in &table.constraints {
                let mut new = Constraint::clone(old);
                if let ConstraintKind::Check(condition) = &mut new.kind
                    && calls_it(condition)
                {
                    self.bind_again(condition, (&table.name, &fields(table)))?;
                    if new != **old {
                        self.transaction.redefine(Definition::Constraint(new))?;
                    }
                }
            }
        }
        Ok(())
    }

    /// It goes on calling the same functions, whichever overloads have come since.
    fn bind_again(&self, expression: &mut Expression, scope: (&str, &[Field])) -> Result<()> {
        let (catalog, old) = (self.catalog(), &expression.bound);
        let called = catalog
            .functions()
            .map(|it| it.oid)
            .filter(|it| uses(old, *it));
        let written = parse_expression(&expression.sql)?;
        let called = Some(called.collect());
        let new =
            siding_query::bind_new_expression(self, &written, scope, "check constraints", called)?;
        expression.bound = new.assign_to(scope.0, &old.ty, self)?;
        Ok(())
    }
}
