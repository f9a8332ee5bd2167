//! Bound expressions: names resolved, types known, and casts made explicit.
//!
//! Build them with the constructors in `build.rs`, which apply PostgreSQL's typing rules, and run them with
//! [`Expr::eval`]. CHECK, DEFAULT and index expressions are stored in the replicated schema, in the form that
//! `stored.rs` gives them.

mod build;
mod coerce;
mod eval;
mod subscript;
mod walk;

use std::cmp::Ordering;
use std::sync::Arc;

use crate::{Function, Type, Value};

/// From this length on, a list of constants is sorted once and then searched.
const LONG_LIST: usize = 32;

/// A typed expression. `==` is structural, as `GROUP BY` and expression indexes need.
#[derive(Clone, Debug, PartialEq)]
pub struct Expr {
    pub kind: ExprKind,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ExprKind {
    Constant(Constant),
    /// A position in the row that the expression is evaluated against.
    Column(usize),
    /// `$1` is index 0.
    Parameter(usize),
    /// A column of an enclosing query. What the numbers mean is up to the [`Context`](crate::Context).
    Outer {
        depth: usize,
        column: usize,
    },
    /// A function or an operator. The arguments have the declared types, with defaults filled in and variadic
    /// arguments packed into an array, unless they are of type `"any"`.
    Call {
        function: Arc<Function>,
        arguments: Vec<Expr>,
    },
    /// The operands have one representation, so [`Value`]'s order and index keys apply to them.
    Compare {
        comparison: Comparison,
        left: Box<Expr>,
        right: Box<Expr>,
    },
    /// A cast that leaves the value as it is, such as `varchar` to `text` or `integer` to `bigint`.
    Relabel(Box<Expr>),
    /// A cast to `ty`, with its modifier and its domain's checks. An explicit one may cut a string short.
    Cast {
        operand: Box<Expr>,
        explicit: bool,
    },
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Not(Box<Expr>),
    Is {
        operand: Box<Expr>,
        test: Test,
    },
    /// `IS DISTINCT FROM`, with operands as in `Compare`.
    Distinct {
        left: Box<Expr>,
        right: Box<Expr>,
    },
    /// The list's items compare with the operand as in `Compare`, but rows do so field by field, where a NULL is unknown.
    InList {
        operand: Box<Expr>,
        list: Vec<Expr>,
    },
    /// `operand op ANY (array)` or `ALL`. `test` is evaluated against the row `[operand, element]`.
    Quantified {
        all: bool,
        operand: Box<Expr>,
        array: Box<Expr>,
        test: Arc<Expr>,
    },
    /// Pairs of a condition and a result.
    Case {
        branches: Vec<(Expr, Expr)>,
        otherwise: Box<Expr>,
    },
    /// `CASE operand WHEN ...`. Each test is evaluated against the row `[operand, branch's value]`.
    Switch {
        operand: Box<Expr>,
        branches: Vec<(Expr, Arc<Expr>, Expr)>,
        otherwise: Box<Expr>,
    },
    Coalesce(Vec<Expr>),
    NullIf {
        left: Box<Expr>,
        right: Box<Expr>,
    },
    Greatest(Vec<Expr>),
    Least(Vec<Expr>),
    /// `ARRAY[...]`. Items that are arrays become its rows.
    Array(Vec<Expr>),
    Row(Vec<Expr>),
    Field {
        record: Box<Expr>,
        index: usize,
    },
    /// Reads from an array or a `jsonb`.
    Subscript {
        container: Box<Expr>,
        subscripts: Vec<Subscript>,
    },
    /// The container with one part replaced, as by `UPDATE ... SET a[1] = value`.
    Assign {
        container: Box<Expr>,
        subscripts: Vec<Subscript>,
        value: Box<Expr>,
    },
    /// Evaluated by [`Context::subquery`](crate::Context::subquery).
    Subquery {
        id: usize,
        arguments: Vec<Expr>,
    },
    /// Something that the binder replaces before evaluation, such as an aggregate. `tag` and `id` are its own.
    Placeholder {
        tag: u8,
        id: usize,
        arguments: Vec<Expr>,
    },
    /// The operand's value, or NULL if the data make it fail. Only plans have it.
    Attempt {
        operand: Box<Expr>,
        /// Whether it may call a function of the user's, whose effects a failure must undo.
        runs_statements: bool,
        /// Whether a failure gives, in place of NULL, a [lazy](Value::is_lazy) value that raises the error where it is used.
        keeps_error: bool,
    },
    /// `(a, b) < (c, d)` and the like, with each field evaluated at most once. Pairs are as in `Compare`.
    RowOrder {
        comparison: Comparison,
        left: Box<[Expr]>,
        right: Box<[Expr]>,
    },
}

/// A value within an expression, where `1.0` is not the same as `1.00`.
#[derive(Clone, Debug)]
pub struct Constant(pub Value);

impl PartialEq for Constant {
    fn eq(&self, other: &Self) -> bool {
        self.0.is_identical(&other.0)
    }
}

impl Eq for Expr {}

#[derive(Clone, Debug, PartialEq)]
pub enum Subscript {
    Index(Expr),
    Slice(Option<Expr>, Option<Expr>),
}

/// What follows `IS`. `IS UNKNOWN` is `Null`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Test {
    Null,
    NotNull,
    True,
    NotTrue,
    False,
    NotFalse,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    pub const ALL: [Self; 6] = [
        Self::Equal,
        Self::NotEqual,
        Self::Less,
        Self::LessOrEqual,
        Self::Greater,
        Self::GreaterOrEqual,
    ];

    pub fn symbol(self) -> &'static str {
        ["=", "<>", "<", "<=", ">", ">="][self as usize]
    }

    pub fn from_symbol(symbol: &str) -> Option<Self> {
        Self::ALL
            .into_iter()
            .find(|comparison| comparison.symbol() == symbol)
    }

    /// Whether the comparison is true of operands that are ordered so.
    #[inline]
    pub fn holds(self, ordering: Ordering) -> bool {
        match self {
            Self::Equal => ordering.is_eq(),
            Self::NotEqual => ordering.is_ne(),
            Self::Less => ordering.is_lt(),
            Self::LessOrEqual => ordering.is_le(),
            Self::Greater => ordering.is_gt(),
            Self::GreaterOrEqual => ordering.is_ge(),
        }
    }

    /// The comparison that says the same with its operands swapped.
    pub fn swapped(self) -> Self {
        [
            Self::Equal,
            Self::NotEqual,
            Self::Greater,
            Self::GreaterOrEqual,
            Self::Less,
            Self::LessOrEqual,
        ][self as usize]
    }

    /// The comparison that is true where this one is false.
    pub fn negated(self) -> Self {
        [
            Self::NotEqual,
            Self::Equal,
            Self::GreaterOrEqual,
            Self::Greater,
            Self::LessOrEqual,
            Self::Less,
        ][self as usize]
    }
}
