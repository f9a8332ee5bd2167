//! The definition of a policy of row-level security. Whether a table has that turned on is among the [rights](crate::rights).

use serde::{Deserialize, Serialize};
use siding_syntax::ast::PolicyCommand;

use super::{Oid, ViewQuery};

/// A policy of a table.
#[derive(Clone, Debug, PartialEq)]
pub struct Policy {
    pub oid: Oid,
    pub table: Oid,
    pub name: String,
    pub command: PolicyCommand,
    pub is_permissive: bool,
    pub roles: Vec<Oid>,
    pub using: Option<PolicyCondition>,
    pub check: Option<PolicyCondition>,
}

/// It is kept as `SELECT condition`, which follows renames as a view does. The columns of the policy's own table are parameters there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PolicyCondition {
    /// It depends on those columns too.
    pub query: ViewQuery,
    /// For each parameter, the column's OID, or the table's for the whole row.
    pub inputs: Vec<Oid>,
}

impl Policy {
    pub fn conditions(&self) -> impl Iterator<Item = &PolicyCondition> {
        self.using.iter().chain(&self.check)
    }

    pub fn depends_on(&self) -> impl Iterator<Item = Oid> {
        self.conditions()
            .flat_map(|it| it.query.depends_on.iter().copied())
    }
}
