//! Expressions, as written: no name is resolved and no type is known yet.
//!
//! The grammar has already rewritten SQL's special call syntax into plain calls of `pg_catalog` functions:
//! `EXTRACT(year FROM x)` is `extract('year', x)`, `x AT TIME ZONE z` is `timezone(z, x)`, and so on.

use serde::{Deserialize, Serialize};

use super::{Name, OrderBy, Position, Query, TypeName};

/// An expression.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Expr {
    Literal(Literal, Position),
    /// `$1`, counted from 1.
    Parameter(u32, Position),
    /// `a`, `t.a` or `s.t.a`.
    Column(Vec<String>, Position),
    /// `*` (no qualifiers), `t.*` or `s.t.*`.
    Star(Vec<String>, Position),
    /// `DEFAULT`, in VALUES and SET.
    Default(Position),
    /// A prefix (no `left`) or infix operator. `!=` is `<>`. LIKE is `~~`, NOT LIKE `!~~`, ILIKE `~~*`, and SIMILAR TO
    /// is `~` on `similar_to_escape(..)`; an ESCAPE clause wraps the pattern in `like_escape(..)`.
    Operator {
        operator: Name,
        left: Option<Box<Expr>>,
        right: Box<Expr>,
    },
    /// Two or more operands, however long the chain.
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Not(Box<Expr>),
    /// `IS [NOT] NULL | TRUE | FALSE | UNKNOWN`.
    Is {
        operand: Box<Expr>,
        test: IsTest,
        negated: bool,
    },
    /// `IS DISTINCT FROM`, or `IS NOT DISTINCT FROM` when negated.
    Distinct {
        left: Box<Expr>,
        right: Box<Expr>,
        negated: bool,
        position: Position,
    },
    Between {
        operand: Box<Expr>,
        low: Box<Expr>,
        high: Box<Expr>,
        negated: bool,
        symmetric: bool,
        position: Position,
    },
    InList {
        operand: Box<Expr>,
        list: Vec<Expr>,
        negated: bool,
        position: Position,
    },
    /// `left op ANY (array)` or `left op ALL (array)`.
    QuantifiedArray {
        left: Box<Expr>,
        operator: Name,
        quantifier: Quantifier,
        array: Box<Expr>,
    },
    /// `left op ANY (query)` or `left op ALL (query)`. `IN (query)` is `= ANY`, and `NOT IN` is [`Expr::Not`] of it.
    QuantifiedQuery {
        left: Box<Expr>,
        operator: Name,
        quantifier: Quantifier,
        query: Box<Query>,
    },
    Exists(Box<Query>),
    /// A subquery in brackets that yields one value (or one row, beside a [`Expr::Row`]).
    Subquery(Box<Query>),
    /// `ARRAY(query)`.
    ArraySubquery(Box<Query>),
    /// `ARRAY[..]`; the inner brackets of a multidimensional array are arrays too.
    Array(Vec<Expr>, Position),
    /// `ROW(..)` or `(a, b)`.
    Row(Vec<Expr>),
    Case {
        operand: Option<Box<Expr>>,
        branches: Vec<(Expr, Expr)>,
        otherwise: Option<Box<Expr>>,
    },
    /// `x::t`, `CAST(x AS t)` or `t 'text'`.
    Cast {
        operand: Box<Expr>,
        target: Box<TypeName>,
    },
    Collate {
        operand: Box<Expr>,
        collation: Name,
    },
    Call(Box<Call>),
    Coalesce(Vec<Expr>),
    NullIf(Box<Expr>, Box<Expr>),
    Greatest(Vec<Expr>),
    Least(Vec<Expr>),
    /// `GROUPING(a, b)`.
    Grouping(Vec<Expr>, Position),
    /// `CURRENT_DATE` and its kin, with the precision if one was given.
    Current(Current, Option<i32>),
    /// `x[1][2:3]`: subscripts that follow one another belong together.
    Subscript {
        operand: Box<Expr>,
        subscripts: Vec<Subscript>,
    },
    /// `(x).field`.
    Field {
        operand: Box<Expr>,
        field: String,
    },
    /// `(x).*`.
    AllFields(Box<Expr>),
    /// `WHERE CURRENT OF cursor`.
    CurrentOf(String),
}

impl Expr {
    /// An unqualified column.
    pub fn column(name: impl Into<String>) -> Self {
        Self::Column(vec![name.into()], Position::default())
    }

    /// A literal that was not written anywhere.
    pub fn literal(literal: Literal) -> Self {
        Self::Literal(literal, Position::default())
    }

    /// `left operator right`.
    pub fn binary(left: Expr, operator: &str, right: Expr) -> Self {
        Self::Operator {
            operator: Name::bare(operator),
            left: Some(Box::new(left)),
            right: Box::new(right),
        }
    }

    /// This expression cast to a type.
    pub fn cast(self, target: TypeName) -> Self {
        Self::Cast {
            operand: Box::new(self),
            target: Box::new(target),
        }
    }
}

/// A constant. A minus sign before a number is part of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Literal {
    Null,
    Boolean(bool),
    Integer(i32),
    /// Any other number, in decimal: one with a point or an exponent, or too large for 32 bits.
    Number(String),
    /// Text of as yet unknown type.
    String(String),
    /// `B'01'` as `b01`, `X'1F'` as `x1F`.
    Bits(String),
}

/// What `IS` asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IsTest {
    Null,
    True,
    False,
    Unknown,
}

/// `ANY` (or `SOME`) or `ALL`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Quantifier {
    Any,
    All,
}

/// The functions that SQL writes without brackets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Current {
    Date,
    Time,
    Timestamp,
    LocalTime,
    LocalTimestamp,
    CurrentRole,
    CurrentUser,
    User,
    SessionUser,
    Catalog,
    Schema,
}

impl Current {
    /// The keyword, which is also the name of the result column.
    pub fn keyword(self) -> &'static str {
        match self {
            Self::Date => "current_date",
            Self::Time => "current_time",
            Self::Timestamp => "current_timestamp",
            Self::LocalTime => "localtime",
            Self::LocalTimestamp => "localtimestamp",
            Self::CurrentRole => "current_role",
            Self::CurrentUser => "current_user",
            Self::User => "user",
            Self::SessionUser => "session_user",
            Self::Catalog => "current_catalog",
            Self::Schema => "current_schema",
        }
    }
}

/// One pair of square brackets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subscript {
    Index(Expr),
    Slice {
        lower: Option<Expr>,
        upper: Option<Expr>,
    },
}

/// A call of a function, an aggregate, a window function or a procedure.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub name: Name,
    pub arguments: Vec<Expr>,
    /// Arguments written `name => value`, which follow the positional ones.
    pub named_arguments: Vec<(String, Expr)>,
    /// `count(*)`.
    pub star: bool,
    pub distinct: bool,
    /// The last argument is marked `VARIADIC`.
    pub variadic: bool,
    pub order_by: Vec<OrderBy>,
    /// `order_by` was written as `WITHIN GROUP (ORDER BY ..)`.
    pub within_group: bool,
    pub filter: Option<Expr>,
    pub over: Option<Over>,
    /// The call was written in one of SQL's special forms, such as `EXTRACT(.. FROM ..)`. Only printing cares.
    pub special_syntax: bool,
}

/// The window of a window function.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Over {
    /// `OVER name`.
    Named(String, Position),
    Window(Box<Window>),
}

/// A window in brackets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// The named window that this one adds to.
    pub base: Option<String>,
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<OrderBy>,
    /// `None` is the default, `RANGE UNBOUNDED PRECEDING`.
    pub frame: Option<Frame>,
}

/// The rows of its partition that a window function sees.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    pub units: FrameUnits,
    pub start: FrameBound,
    pub end: FrameBound,
    pub exclusion: FrameExclusion,
}

/// What a frame's offsets count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameUnits {
    Rows,
    Range,
    Groups,
}

/// One end of a frame.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FrameBound {
    UnboundedPreceding,
    Preceding(Expr),
    CurrentRow,
    Following(Expr),
    UnboundedFollowing,
}

/// `EXCLUDE ..`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameExclusion {
    NoOthers,
    CurrentRow,
    Group,
    Ties,
}
