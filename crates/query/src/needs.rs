//! What a statement must be allowed to do. The binder lists it, and the [`Host`](crate::Host) knows who may.

use std::sync::Arc;

use siding_tables::Oid;
use siding_values::{Expr, ExprKind, Function};

/// Stands where a function's result has its name. No text can give that to one of these functions.
const IMPLIED: &str = "implied by a column";

/// All that one statement needs.
#[derive(Debug, Default)]
pub struct Needs {
    pub relations: Vec<RelationNeeds>,
    /// The users' functions that it calls, also in views and policies.
    pub functions: Vec<Oid>,
}

/// What it does with a relation in one place. Columns go by position. An empty list asks for the privilege on any column.
#[derive(Debug, Default)]
pub struct RelationNeeds {
    pub relation: Oid,
    /// The view whose owner's rights count, in the place of the current role's.
    pub through: Option<Oid>,
    pub reads: Option<Vec<usize>>,
    pub reads_whole_rows: bool,
    pub inserts: Option<Vec<usize>>,
    pub updates: Option<Vec<usize>>,
    pub deletes: bool,
    /// The slots that were handed out for it.
    pub(crate) slots: std::ops::Range<usize>,
}

impl Needs {
    pub fn is_empty(&self) -> bool {
        self.relations.is_empty() && self.functions.is_empty()
    }
}

/// Whether the binder has made this call for an identity or a hidden column. The column's privileges then cover it.
pub fn is_implied(function: &Function) -> bool {
    function.result_name.as_deref() == Some(IMPLIED)
}

pub(crate) fn implied(mut call: Expr) -> Expr {
    if let ExprKind::Call { function, .. } = &mut call.kind {
        Arc::make_mut(function).result_name = Some(IMPLIED.to_owned());
    }
    call
}
