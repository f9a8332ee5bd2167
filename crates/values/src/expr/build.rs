//! Constructors that apply PostgreSQL's typing rules, so that a binder only has to resolve names.
#![allow(unused_variables)]
use crate::*;
impl Expr {
    pub fn new(kind: ExprKind, ty: Type) -> Self {
        Self { kind, ty }
    }
    pub fn constant(value: impl Into<Value>, ty: Type) -> Self {
        Self::new(ExprKind::Constant(Constant(value.into())), ty)
    }
    pub fn null(ty: Type) -> Self {
        Self::constant(Value::Null, ty)
    }
    pub fn boolean(value: bool) -> Self {
        Self::constant(value, Type::BOOL)
    }
    /// A quoted literal, of type `unknown` until its use gives it a type.
    pub fn string(text: &str) -> Self {
        Self::constant(text, Type::UNKNOWN)
    }
    /// A numeric literal: an `integer`, a `bigint` or a `numeric`, whichever first holds it.
    pub fn number(text: &str) -> Result<Self> {
        todo!()
    }
    pub fn column(index: usize, ty: Type) -> Self {
        Self::new(ExprKind::Column(index), ty)
    }
    /// `$1` is index 0. If `ty` is `unknown`, [`Context::infer_parameter`] hears what it becomes.
    pub fn parameter(index: usize, ty: Type) -> Self {
        Self::new(ExprKind::Parameter(index), ty)
    }
    /// Converts to `ty`, with its modifier and domain checks; 42846 if there is no such cast. See [`can_coerce`].
    pub fn coerce(self, ty: &Type, coercion: Coercion, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    /// Converts for storing in a column; 42804 if there is no assignment cast.
    pub fn assign_to(self, column: &str, ty: &Type, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    /// Converts the argument of a construct such as `WHERE` or `LIMIT`; 42804 if there is no assignment cast.
    pub fn require(self, ty: &Type, construct: &str, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    /// Makes an expression of type `unknown` a `text`, as in a select list.
    pub fn settle(self, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    /// Converts all to their [`common_type`].
    pub fn unify(items: Vec<Expr>, construct: &str, context: &dyn Context) -> Result<(Vec<Expr>, Type)> {
        todo!()
    }
    /// Calls a built-in function. For others, and for named arguments, see [`resolve`].
    pub fn call(name: &str, arguments: Vec<Expr>, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    /// A binary operator. Comparisons become [`ExprKind::Compare`], and two `Row`s are compared field by field.
    pub fn binary(symbol: &str, left: Expr, right: Expr, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    pub fn prefix(symbol: &str, operand: Expr, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    /// The operands must be booleans. None gives `true`, and one gives itself.
    pub fn and(conditions: Vec<Expr>) -> Self {
        todo!()
    }
    pub fn or(conditions: Vec<Expr>) -> Self {
        todo!()
    }
    /// `NOT`.
    pub fn negate(self) -> Self {
        todo!()
    }
    pub fn is(self, test: Test, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    pub fn distinct(left: Expr, right: Expr, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    pub fn in_list(operand: Expr, list: Vec<Expr>, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    /// `operand symbol ANY (array)`, or `ALL`.
    pub fn quantified(symbol: &str, all: bool, operand: Expr, array: Expr, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    /// `CASE`, with or without an operand.
    pub fn case(
        operand: Option<Expr>,
        branches: Vec<(Expr, Expr)>,
        otherwise: Option<Expr>,
        context: &dyn Context,
    ) -> Result<Self> {
        todo!()
    }
    pub fn coalesce(items: Vec<Expr>, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    pub fn greatest(items: Vec<Expr>, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    pub fn least(items: Vec<Expr>, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    pub fn null_if(left: Expr, right: Expr, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    /// `ARRAY[...]`, or `ARRAY[...]::cast`, where the cast applies to each item.
    pub fn array(items: Vec<Expr>, cast: Option<&Type>, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    /// `ROW(...)`, with fields named `f1`, `f2` and so on.
    pub fn row(items: Vec<Expr>) -> Self {
        todo!()
    }
    pub fn field(self, name: &str) -> Result<Self> {
        todo!()
    }
    pub fn subscript(self, subscripts: Vec<Subscript>, context: &dyn Context) -> Result<Self> {
        todo!()
    }
    /// This array or `jsonb` with the subscripted part replaced by `value`.
    pub fn assign_subscript(self, subscripts: Vec<Subscript>, value: Expr, context: &dyn Context) -> Result<Self> {
        todo!()
    }
}
