//! What this crate asks of the layer above: running the SQL that the schema holds, with no client, and
//! knowing the members.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use siding_store::{Dependency, NodeId, ScopeId, Seq, WriterId};
use siding_values::{Author, Expr, Result, Settings, Value};

use crate::interrupt::Interrupt;
use crate::schema::catalog::Table;

/// Where an expression of the schema comes from, which decides what the names in its functions mean.
#[derive(Clone, Copy)]
pub struct Origin<'a> {
    pub table: crate::Oid,
    pub author: Option<&'a Author>,
}

/// See [`Database::start_upkeep`](crate::Database::start_upkeep).
pub trait Interpreter: Send + Sync {
    /// False while the node is catching up, when it does not yet know all that it has done.
    fn is_ready(&self) -> bool;

    /// The nodes that may still write, as the newest snapshot has them.
    fn members(&self) -> Result<Vec<NodeId>>;

    /// Whether these lanes, up to these positions, are on two full depots, or on one and in its latest backup. Others are waited
    /// for only with that much `patience`.
    fn are_safe(&self, heads: &[Dependency], patience: Duration) -> Result<bool>;

    /// How far this node's latest backup has each lane of `scope`.
    fn backed_up(&self, scope: ScopeId) -> Result<BTreeMap<WriterId, Seq>>;

    /// Evaluates a column's default under these settings, for a row from a node that did not know the
    /// column. It has the rights of its author or of the table's owner.
    fn default_value(
        &self,
        origin: Origin,
        default: &Expr,
        settings: &Settings,
        interrupt: &Arc<Interrupt>,
    ) -> Result<Value>;

    /// Binds the condition of a rule of `table`.
    fn bind_condition(&self, table: &Table, sql: &str) -> Result<Expr>;

    /// Checks the schema after a fork, in a transaction that [holds it for that](crate::Transaction::hold_schema_to_check).
    fn check_schema(&self) -> Result<()>;

    /// A session for conditions that call users' functions, which stops when `interrupt` says so.
    /// They may read tables only if `rows` says as of when.
    fn judge(
        &self,
        interrupt: &Arc<Interrupt>,
        rows: Option<&siding_store::Snapshot>,
    ) -> Result<Box<dyn Judge>>;
}

/// Evaluates conditions alike on every node.
pub trait Judge {
    /// Fails with 0A000 if a function asks for anything but its arguments, the judge's rows and the time, which is `now`.
    /// `settings` take the place of the usual ones. If the row's writer `lacked_citext` on its search path, or both the database
    /// and the author do, it is enough that the condition holds without that.
    fn evaluate(
        &self,
        origin_and_condition: (Origin, &Expr),
        row: &[Value],
        now: i64,
        settings_and_lacked_citext: (Option<&Settings>, bool),
    ) -> Result<Value>;
}
