//! PostgreSQL's types, casts, operators and functions.

mod context;
mod encoding;
mod error;
mod expr;
mod function;
mod pending;
mod types;
mod value;

pub use context::{Context, DateOrder, IntervalStyle, NoSession, Settings, TimeZone};
pub use encoding::{cell, key, row};
pub use error::{Error, ErrorFields, Result, SqlState};
pub use expr::{Comparison, Constant, Expr, ExprKind, Subscript, Test};
pub use function::{
    Accumulator, Aggregate, Arguments, Body, Call, Declaration, Function, Library, Rows, Volatility, builtins, resolve,
};
pub use pending::*;
pub use types::{
    BUILTIN_TYPES, BuiltinType, Category, Definition, DomainType, EnumLabel, EnumType, Field, RecordType, Type,
    TypeName, oid,
};
pub use value::{Record, Text, Value};
