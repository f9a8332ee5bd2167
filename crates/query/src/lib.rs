//! Binding, planning and executing queries and writes.
//!
//! A statement's syntax tree goes through three stages, which share the types in `plan`:
//!
//! - `bind` resolves names and types, and makes a plan that is right but naive.
//! - `planner` makes it cheap: it orders joins, chooses indexes, and drops what nothing reads.
//! - `execute` runs it, a row at a time.
//!
//! [`Prepared`] is the way in, and [`Host`] is what the session must supply.

mod bind;
mod copying;
mod execute;
mod explain;
mod host;
mod memory;
mod needs;
mod plan;
mod planner;
mod row_file;
mod row_log;
mod signature;
mod statement;

pub use bind::{
    Calls, FullName, Meaning, Operators, column_name, columns_known_to, columns_of_policy,
    has_option, record_offset, row_type,
};
pub use copying::flows::{Flows, Ingredients};
pub use copying::totals::{Operand, Recipe, TotalFlows};
pub use execute::Loader;
pub use explain::ExplainOptions;
use host::fires;
pub use host::{
    Event, Firing, Host, Relation, SumInRow, VirtualCursor, VirtualRead, VirtualRelation,
};
pub use memory::{Memory, MemoryPool, Reservation};
pub use needs::{Needs, RelationNeeds, is_implied};
pub use row_log::RowLog;
pub use signature::{Command, OnAmbiguity, OutputColumn, Parameters, Variable};
pub use statement::{Prepared, Rows, bind_expression, bind_new_expression};

/// The stack that must be left whenever a query or an expression is entered, for all that does not look again.
const STACK_RESERVE: usize = 1 << 20;

/// Fails well before views, subqueries or functions that nest too deeply overflow the thread's stack.
fn check_stack() -> siding_values::Result<()> {
    if stacker::remaining_stack().is_some_and(|remaining| remaining < STACK_RESERVE) {
        siding_values::bail!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
    }
    Ok(())
}
