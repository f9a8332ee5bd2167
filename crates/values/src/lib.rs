//! PostgreSQL's types, casts, operators and functions.
//!
//! A [`Value`] is data and a [`Type`] says how to read it. An [`Expr`] computes a value from a row: its constructors
//! [`resolve`] calls against a [`Library`] of functions and add the casts, and it is evaluated in a [`Context`].
//! Values are stored as a [`cell`] and indexed by a [`key`]. Nothing here knows of tables, transactions or SQL text.

mod array;
mod builtin;
mod cast;
mod collation;
mod context;
mod datetime;
mod encoding;
mod error;
mod expr;
pub mod format_4;
mod forms;
mod function;
mod hstore;
mod json;
mod large;
mod money;
mod network;
mod numeric;
mod point;
mod quote;
mod range;
mod regex;
mod stored;
pub mod terms;
mod text_search;
mod types;
mod value;
mod xml;

pub use array::{Array, Dimension};
pub use cast::{BuiltinCast, Coercion, builtin_casts, can_coerce, common_type};
pub use collation::{CollatedText, Collation, CollationRules};
pub use context::{
    Author, Context, DateOrder, DateStyle, IntervalStyle, NoSession, Settings, TimeZone,
};
pub use datetime::{
    Interval, TimeTz, may_be_relative_time, parse_time_zone, timestamp_from_unix_micros,
    timestamp_now,
};
pub use encoding::{cell, key, row};
pub use error::{Error, ErrorFields, Result, SqlState};
pub use expr::{Comparison, Constant, Expr, ExprKind, Subscript, Test};
pub use forms::validate_utf8;
pub use function::{
    Accumulator, Aggregate, Arguments, Body, Call, Declaration, Function, Library, Rows,
    Volatility, builtins, resolve,
};
pub use json::Json;
pub use large::{BlobSource, LargeValue, load_row, require_computed};
pub use network::Inet;
pub use numeric::Numeric;
pub use quote::{quote_identifier, quote_literal};
pub use range::Range;
pub use text_search::SearchConfiguration;
pub use text_search::unaccent::DICTIONARY_OID as UNACCENT_DICTIONARY;
pub use types::{
    BUILTIN_TYPES, BuiltinType, Category, Definition, DomainType, EnumLabel, EnumType, Field,
    RecordType, Type, TypeName, oid,
};
pub use value::{Allocation, Record, Text, Value};
