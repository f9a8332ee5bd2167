//! What PostgreSQL is told about how to store or plan, and Siding has no use for.
//!
//! None of it changes a result. It is kept so that the catalogs and dumps show what a migration asked for.

use serde::{Deserialize, Serialize};

use super::Oid;

/// Advice about a table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableAdvice {
    pub unlogged: bool,
    pub replica_identity: ReplicaIdentity,
    /// The index of `CLUSTER ON`.
    pub clustered: Option<Oid>,
}

/// What PostgreSQL's logical replication would know a row by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaIdentity {
    #[default]
    PrimaryKey,
    Nothing,
    Full,
    Index(Oid),
}

/// Advice about a column. The letters are those of `pg_attribute`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnAdvice {
    pub statistics: Option<i32>,
    pub storage: Option<char>,
    pub compression: Option<char>,
    pub options: Vec<(String, String)>,
}

/// Advice about a function.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoutineAdvice {
    pub cost: Option<f32>,
    pub rows: Option<f32>,
    /// `safe` or `restricted`, unless it is unsafe.
    pub parallel: Option<String>,
    pub leakproof: bool,
}
