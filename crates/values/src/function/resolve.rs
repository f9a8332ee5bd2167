//! Choosing among overloads.
use crate::*;
use std::sync::Arc;

/// The arguments of a call as they were written.
#[derive(Clone, Debug, Default)]
pub struct Arguments {
    pub values: Vec<Expr>,
    /// The names of the last values, for those written as `name => value`.
    pub names: Vec<String>,
    /// Whether the last value was written with `VARIADIC`.
    pub variadic: bool,
}

impl From<Vec<Expr>> for Arguments {
    fn from(values: Vec<Expr>) -> Self {
        Self { values, ..Self::default() }
    }
}

/// Picks the function that a call means, and gives an [`ExprKind::Call`] with its arguments cast and its result type
/// known. The function may be an aggregate, a window function or set-returning: that is for the caller to check.
///
/// The candidates are all that have the name, in search path order: of two with one signature the first wins.
pub fn resolve<'a>(
    _name: &str,
    _candidates: impl IntoIterator<Item = &'a Arc<Function>>,
    _arguments: Arguments,
    _context: &dyn Context,
) -> Result<Expr> {
    todo!()
}
