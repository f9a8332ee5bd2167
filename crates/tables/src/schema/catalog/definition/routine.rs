//! The definitions of functions and procedures, and of the triggers that call them.

use serde::{Deserialize, Serialize};
use siding_syntax::ast::{ParameterMode, Timing};
use siding_values::{Expr, Type, Volatility};

use super::{Deferral, Oid};
use crate::schema::catalog::RoutineAdvice;

/// A function or procedure.
#[derive(Clone, Debug, PartialEq)]
pub struct Function {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub routine: Routine,
}

/// All that `CREATE OR REPLACE FUNCTION` replaces.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Routine {
    pub is_procedure: bool,
    pub parameters: Vec<Parameter>,
    pub returns: Type,
    pub returns_set: bool,
    pub language: String,
    pub body: String,
    /// Set for a `RETURN` or `BEGIN ATOMIC` body, whose names were given their meanings when it was created.
    pub bound_body: Option<BoundBody>,
    pub volatility: Volatility,
    pub strict: bool,
    pub security_definer: bool,
    /// Its `SET` clauses.
    pub settings: Vec<(String, String)>,
    pub advice: RoutineAdvice,
    /// Set for an aggregate. It is stored in a cell of its own.
    #[serde(skip)]
    pub aggregate: Option<Aggregation>,
    /// A role's name, in a cell of its own too. Releases before 0.5.0 recorded none.
    #[serde(skip)]
    pub owner: Option<String>,
}

/// How a user's aggregate folds rows. In its calls, column 0 is the state and the arguments follow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregation {
    /// The text of the first state.
    pub initial: Option<String>,
    pub step: Expr,
    pub finish: Option<Expr>,
    pub depends_on: Vec<Oid>,
}

/// What is kept of a body that is bound as a view is, besides its statements.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BoundBody {
    /// Whether it was `RETURN x`, which is kept as `SELECT x`.
    pub is_return: bool,
    pub depends_on: Vec<Oid>,
}

impl Routine {
    /// The objects that its body keeps from being dropped.
    pub fn depends_on(&self) -> &[Oid] {
        if let Some(aggregate) = &self.aggregate {
            return &aggregate.depends_on;
        }
        self.bound_body
            .as_ref()
            .map_or(&[], |body| &body.depends_on)
    }

    /// The parameters that a caller passes, whose types tell functions of one name apart.
    pub fn inputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| {
            !matches!(parameter.mode, ParameterMode::Out | ParameterMode::Table)
        })
    }
}

/// A parameter of a function.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    pub name: Option<String>,
    pub data_type: Type,
    pub mode: ParameterMode,
    /// The default, as SQL.
    pub default: Option<String>,
}

/// A trigger of a table or view.
#[derive(Clone, Debug, PartialEq)]
pub struct Trigger {
    pub oid: Oid,
    pub table: Oid,
    pub name: String,
    pub function: Oid,
    pub arguments: Vec<String>,
    pub timing: Timing,
    pub events: Events,
    /// The columns of `UPDATE OF`. Empty for any.
    pub columns: Vec<usize>,
    pub for_each_row: bool,
    /// The `WHEN` condition, as SQL.
    pub condition: Option<String>,
    pub old_table: Option<String>,
    pub new_table: Option<String>,
    /// Set for a constraint trigger.
    pub deferral: Option<Deferral>,
    pub enabled: Enabled,
}

impl Trigger {
    /// `tsvector_update_trigger`, whose second argument names a configuration.
    pub const SEARCH_BY_NAME: Oid = 3752;
    /// `tsvector_update_trigger_column`, whose second argument names a column that has one.
    pub const SEARCH_BY_COLUMN: Oid = 3753;

    /// If it calls one of those, the text columns. It does nothing for an UPDATE that sets none of them.
    pub fn searched_columns(&self) -> Option<&[String]> {
        let searches = matches!(self.function, Self::SEARCH_BY_NAME | Self::SEARCH_BY_COLUMN);
        self.arguments
            .get(2..)
            .filter(|it| searches && !it.is_empty())
    }
}

/// In which sessions a trigger fires, by their `session_replication_role`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Enabled {
    Never,
    AtOrigin,
    AtReplica,
    Always,
}

/// What fires a trigger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Events {
    pub insert: bool,
    pub update: bool,
    pub delete: bool,
    pub truncate: bool,
}
