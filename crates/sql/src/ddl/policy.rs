//! Row-level security: turning it on, and `CREATE POLICY` and `ALTER POLICY`.

use std::collections::BTreeMap;
use std::sync::Arc;

use siding_query::{Parameters, Prepared};
use siding_syntax::ast::{self, DataStatement, PolicyClauses, PolicyCommand};
use siding_syntax::visit::{Visitor, walk_expression};
use siding_tables::catalog::{Definition, ObjectKind, Policy, PolicyCondition, ViewQuery};
use siding_tables::rights::{ADMINISTRATOR, Fact, PUBLIC, Subject, Topic, Value, is_own_role};
use siding_tables::{Catalog, Oid, Table, TableLock};
use siding_values::{Error, Result, Type, bail, error};

use super::bound_body::selection;
use super::recheck::{is_verdict, unless_forbidden};
use crate::roles::needs_feature;
use crate::runner::Runner;

pub fn policy_named(catalog: &Catalog, table: &Table, name: &str) -> Result<Arc<Policy>> {
    let found = catalog
        .policies_of(table.oid)
        .into_iter()
        .find(|it| it.name == name);
    found.cloned().ok_or_else(|| {
        error!(
            UNDEFINED_OBJECT,
            "policy \"{name}\" for table \"{}\" does not exist", table.name
        )
    })
}

/// What the stored text of a condition is bound with.
pub fn parameters_of(catalog: &Catalog, table: &Table, inputs: &[Oid]) -> Parameters {
    let type_of = |input: &Oid| match table.position_of(*input) {
        Some(position) => table.columns[position].data_type.clone(),
        None => siding_query::row_type(catalog, table.oid).unwrap_or(Type::RECORD),
    };
    Parameters {
        types: inputs.iter().map(type_of).collect(),
        ..Parameters::default()
    }
}

/// Stands in for a condition that cannot be had. A permissive policy then shows no row, and a restrictive one hides all.
pub(super) fn never() -> PolicyCondition {
    let query = ViewQuery {
        sql: "SELECT false".to_owned(),
        columns: Vec::new(),
        depends_on: Vec::new(),
    };
    PolicyCondition {
        query,
        inputs: Vec::new(),
    }
}

/// Puts parameters in the place of a condition's references to its table.
struct Inputs<'a> {
    table: &'a Table,
    references: BTreeMap<u32, Option<usize>>,
    inputs: Vec<Oid>,
}

impl Visitor for Inputs<'_> {
    fn expression(&mut self, expr: &mut ast::Expr) {
        let (ast::Expr::Column(_, place) | ast::Expr::Star(_, place)) = expr else {
            return walk_expression(self, expr);
        };
        if let Some(position) = place.0.and_then(|it| self.references.get(&it)) {
            let oid = position.map_or(self.table.oid, |it| self.table.columns[it].oid);
            let known = self.inputs.iter().position(|it| *it == oid);
            let index = known.unwrap_or(self.inputs.len());
            self.inputs.extend(known.is_none().then_some(oid));
            *expr = ast::Expr::Parameter(index as u32 + 1, *place);
        }
    }
}

impl Runner {
    /// `topic` is whether it is enabled, or whether it is forced.
    pub(super) fn set_row_security(&self, table: Oid, topic: Topic, is_on: bool) -> Result<()> {
        let (subject, value) = (Subject::Object(table), Value::Restricted(is_on));
        let is_so = self.rights().is_restricted(subject, &topic) == is_on;
        self.state_again(
            Fact {
                subject,
                topic,
                value,
            },
            is_so,
        )
    }

    pub(super) fn create_policy(
        &self,
        clauses: &PolicyClauses,
        command: PolicyCommand,
        is_permissive: bool,
    ) -> Result<()> {
        if !self.rights().is_enabled() {
            return Err(needs_feature("row-level security"));
        }
        let table = self.lock_table(&clauses.table, TableLock::AccessExclusive)?;
        let name = clauses.name.clone();
        // If two depots each create a policy of this name, a restrictive one must not be merged away. It gets a number instead.
        let mut shape = String::new();
        if !is_permissive {
            let roles = clauses.roles.iter().map(|it| self.role_name(it));
            let conditions = [&clauses.using, &clauses.check];
            let conditions = conditions.map(|it| it.as_ref().map(ast::Expr::to_string));
            let roles = Vec::from_iter(roles);
            shape = serde_json::json!([command as u8, roles, conditions]).to_string();
        }
        let transaction = &self.transaction;
        let policy = Policy {
            oid: transaction.new_oid_by_shape(ObjectKind::Policy, table.oid, &name, &shape)?,
            table: table.oid,
            name,
            command,
            is_permissive,
            roles: Vec::new(),
            using: None,
            check: None,
        };
        self.store_policy(policy, &table, clauses)
    }

    pub(super) fn alter_policy(&self, clauses: &PolicyClauses) -> Result<()> {
        let table = self.lock_table(&clauses.table, TableLock::AccessExclusive)?;
        let old = policy_named(&self.catalog(), &table, &clauses.name)?;
        self.store_policy(Policy::clone(&old), &table, clauses)
    }

    fn store_policy(
        &self,
        mut policy: Policy,
        table: &Arc<Table>,
        clauses: &PolicyClauses,
    ) -> Result<()> {
        match policy.command {
            PolicyCommand::Select | PolicyCommand::Delete if clauses.check.is_some() => {
                bail!(
                    SYNTAX_ERROR,
                    "WITH CHECK cannot be applied to SELECT or DELETE"
                )
            }
            PolicyCommand::Insert if clauses.using.is_some() => {
                bail!(
                    SYNTAX_ERROR,
                    "only WITH CHECK expression allowed for INSERT"
                )
            }
            _ => {}
        }
        if !clauses.roles.is_empty() {
            policy.roles = self.roles_of_policy(&clauses.roles, table)?;
        }
        for (stored, written) in [
            (&mut policy.using, &clauses.using),
            (&mut policy.check, &clauses.check),
        ] {
            if let Some(written) = written {
                *stored = Some(self.policy_condition(table, written)?);
            }
        }
        self.store(Definition::Policy(policy))
    }

    fn roles_of_policy(&self, written: &[ast::Role], table: &Table) -> Result<Vec<Oid>> {
        let mut roles = Vec::new();
        for role in written {
            let id = self.grantee_id(role)?;
            if is_own_role(id) && id != ADMINISTRATOR && !table.is_temporary() {
                let error = error!(
                    FEATURE_NOT_SUPPORTED,
                    "role \"{}\" belongs to this node, and a policy to the fleet",
                    self.role_name(role)
                );
                return Err(error.with_hint("Name one of the fleet's roles, and grant that to it."));
            }
            roles.push(id);
        }
        if roles.contains(&PUBLIC) && roles.len() > 1 {
            self.warn(error!(
                INVALID_PARAMETER_VALUE,
                "ignoring specified roles other than PUBLIC"
            ));
            return Ok(vec![PUBLIC]);
        }
        Ok(roles)
    }

    /// Why a stored condition no longer works, if that is so on every node and at any moment.
    pub(crate) fn fault_of_condition(
        &self,
        table: &Table,
        condition: &PolicyCondition,
    ) -> Option<Error> {
        let outcome = self
            .check_condition(table, condition)
            .or_else(unless_forbidden);
        outcome.err().filter(is_verdict)
    }

    /// Fails if a stored condition no longer works, as after a fork.
    pub(super) fn check_condition(&self, table: &Table, condition: &PolicyCondition) -> Result<()> {
        let catalog = self.catalog();
        let is_there = |it: &Oid| *it == table.oid || table.position_of(*it).is_some();
        if !condition.inputs.iter().all(is_there) {
            bail!(UNDEFINED_COLUMN, "a column that it uses was dropped");
        }
        let parameters = Parameters {
            used: Some(condition.query.depends_on.clone()),
            ..parameters_of(&catalog, table, &condition.inputs)
        };
        for statement in super::statements(&condition.query.sql)? {
            let plan = Prepared::new(self, &statement, &parameters)?;
            // A bare NULL or string is bound as text here, and as a boolean where the policy applies.
            let uses_nothing = condition.query.depends_on.is_empty();
            let mut results = plan.columns().unwrap_or_default().iter();
            if !uses_nothing && !results.all(|it| it.ty.base().is(&Type::BOOL)) {
                bail!(DATATYPE_MISMATCH, "its condition is no longer a boolean");
            }
        }
        Ok(())
    }

    fn policy_condition(&self, table: &Arc<Table>, written: &ast::Expr) -> Result<PolicyCondition> {
        let mut rewriter = Inputs {
            table,
            references: siding_query::columns_of_policy(self, table, written)?,
            inputs: Vec::new(),
        };
        let mut expr = written.clone();
        rewriter.expression(&mut expr);
        let inputs = rewriter.inputs;
        let parameters = parameters_of(&self.catalog(), table, &inputs);
        let statement = selection(&expr);
        let bind = |statement: &DataStatement| Prepared::new(self, statement, &parameters);
        let mut plan = bind(&statement).map_err(|_| {
            Error::unsupported("a hidden column or a * of the policy's own table in its condition")
        })?;
        while !plan.lock(self)? {
            plan = bind(&statement)?;
        }
        plan.check_storable()?;
        let mut depends_on = plan.dependencies();
        depends_on.extend(inputs.iter().filter(|it| **it != table.oid));
        let query = ViewQuery {
            sql: self
                .pinned_statement(&statement, plan.calls(), &parameters)
                .to_string(),
            columns: Vec::new(),
            depends_on,
        };
        Ok(PolicyCondition { query, inputs })
    }
}
