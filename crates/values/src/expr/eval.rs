//! Evaluation.
use crate::*;
impl Expr {
    /// The value of the expression for one row.
    pub fn eval(&self, _row: &[Value], _context: &dyn Context) -> Result<Value> {
        todo!()
    }
    /// Whether a condition is true, and so neither false nor NULL.
    pub fn test(&self, _row: &[Value], _context: &dyn Context) -> Result<bool> {
        todo!()
    }
    /// The rows of a call to a set-returning function. Rows of several columns are [`Value::Record`]s. Any other
    /// expression gives one row.
    pub fn eval_set(&self, _row: &[Value], _context: &dyn Context) -> Result<Rows> {
        todo!()
    }
}
