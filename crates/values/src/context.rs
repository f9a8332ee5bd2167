//! What an expression can ask of the world around it.
//!
//! Every method has a default, which is how things behave with no session: in UTC, and with no catalog. That is
//! [`NoSession`], under which merges evaluate index expressions and constraints.

use std::any::Any;

pub use jiff::tz::TimeZone;

use crate::{Call, EnumLabel, Error, Result, Type, Value, timestamp_now};

/// The settings that change how values are read and written. A change of type stores them in the schema.
#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    pub time_zone: TimeZone,
    pub date_style: DateStyle,
    pub date_order: DateOrder,
    pub interval_style: IntervalStyle,
    /// Above zero, floats are written in their shortest exact form.
    pub extra_float_digits: i8,
    /// `bytea_output = escape`.
    pub escape_bytea: bool,
}

/// The first half of `DateStyle`: how dates are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateStyle {
    Iso,
    Sql,
    Postgres,
    German,
}

/// The second half of `DateStyle`: how `01/02/03` is read, and the order of day and month outside ISO style.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    MonthDayYear,
    DayMonthYear,
    YearMonthDay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IntervalStyle {
    Postgres,
    PostgresVerbose,
    SqlStandard,
    Iso8601,
}

static DEFAULT_SETTINGS: Settings = Settings {
    time_zone: TimeZone::UTC,
    date_style: DateStyle::Iso,
    date_order: DateOrder::MonthDayYear,
    interval_style: IntervalStyle::Postgres,
    extra_float_digits: 1,
    escape_bytea: false,
};

impl Default for Settings {
    fn default() -> Self {
        DEFAULT_SETTINGS.clone()
    }
}

/// Who has written an expression that nodes later evaluate by themselves. It is stored in the schema.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Author {
    pub role: u32,
    /// The schemas on its search path.
    pub path: Vec<u32>,
}

/// The surroundings of binding and evaluation.
pub trait Context {
    fn settings(&self) -> &Settings {
        &DEFAULT_SETTINGS
    }

    /// The session, as the author of a definition.
    fn author(&self) -> Option<Author> {
        None
    }

    /// Whether `citext` is off the session's search path, although it is on the database's or on that of a check's `author`.
    fn has_left_out_citext(&self, _author: Option<&Author>) -> bool {
        false
    }

    /// `now()`, as in [`Value::TimestampTz`].
    fn transaction_time(&self) -> i64 {
        timestamp_now()
    }

    fn statement_time(&self) -> i64 {
        self.transaction_time()
    }

    /// Fails if the statement was cancelled or timed out. Functions that can run for long call it.
    fn check_interrupt(&self) -> Result<()> {
        Ok(())
    }

    /// Told of each result of a function or a cast that [may be large](Value::may_be_large). Fails if
    /// there is no room for it.
    fn note_large_value(&self, _value: &Value) -> Result<()> {
        Ok(())
    }

    /// Asked before a large value is made. Fails if there is no room for so many more bytes.
    fn check_room(&self, _bytes: usize) -> Result<()> {
        Ok(())
    }

    /// The value of [`ExprKind::Parameter`](crate::ExprKind::Parameter).
    fn parameter(&self, index: usize) -> Result<Value> {
        Err(crate::error!(
            UNDEFINED_PARAMETER,
            "there is no parameter ${}",
            index + 1
        ))
    }

    /// The same without a clone, if the value is at hand.
    fn lend_parameter(&self, _index: usize) -> Option<&Value> {
        None
    }

    /// Told while binding, when a parameter of type `unknown` is coerced to `ty`.
    fn infer_parameter(&self, _index: usize, _ty: &Type) -> Result<()> {
        Ok(())
    }

    /// Told while binding, when a string is about to be read as a value of `ty`.
    fn note_literal(&self, _text: &str, _ty: &Type) {}

    /// Told while binding, before an expression is copied. Fails if the statement has had too many copies, since nested ones
    /// double its size at each level.
    fn note_copy(&self, _expr: &crate::Expr) -> Result<()> {
        Ok(())
    }

    /// Asked while binding: whether two copies of an expression may have different values. A binder knows its subqueries.
    fn may_vary(&self, expr: &crate::Expr) -> bool {
        expr.volatility() == crate::Volatility::Volatile
    }

    /// Fails for an enum's label that this transaction added.
    fn check_label(&self, _label: &EnumLabel, _ty: &Type) -> Result<()> {
        Ok(())
    }

    /// The value of [`ExprKind::Outer`](crate::ExprKind::Outer).
    fn outer(&self, _depth: usize, _column: usize) -> Result<Value> {
        Err(Error::internal("an outer reference has no outer query"))
    }

    /// The value of [`ExprKind::Subquery`](crate::ExprKind::Subquery), given its arguments and the current row.
    fn subquery(&self, _id: usize, _arguments: &[Value], _row: &[Value]) -> Result<Value> {
        Err(Error::unsupported("a subquery here"))
    }

    /// Whether a function is strict now. A stored expression's copy of a user's function may be outdated.
    fn is_strict(&self, function: &crate::Function) -> bool {
        function.strict
    }

    /// Runs a function whose body is [`Body::Host`](crate::Body::Host). One that returns a set gives it as a
    /// [`Value::Array`].
    fn call_host(&self, call: &Call) -> Result<Value> {
        Err(Error::unsupported(format_args!(
            "calling {} outside a session",
            call.function.name
        )))
    }

    /// Fails if the running code may not call `setseed`, whose value outlasts it.
    fn check_may_seed(&self, _function: &crate::Function) -> Result<()> {
        Ok(())
    }

    /// Evaluates something whose error may be ignored. If it fails, all that its functions did is undone.
    fn undoing_on_error(&self, work: &dyn Fn() -> Result<Value>) -> Result<Value> {
        work()
    }

    /// The session, for functions that a higher layer declares. See [`Call::host`].
    fn host(&self) -> Option<&dyn Any> {
        None
    }

    /// The session's value of a setting of text search or of `pg_trgm`.
    fn search_setting(&self, name: &str) -> Result<String> {
        let default = match name {
            "default_text_search_config" => "english",
            "pg_trgm.word_similarity_threshold" => "0.6",
            "pg_trgm.strict_word_similarity_threshold" => "0.5",
            _ => "0.3",
        };
        Ok(default.to_owned())
    }

    /// Reads a name as a value of `ty`, which is `regclass` or one of its kin.
    fn object_oid(&self, ty: &Type, _name: &str) -> Result<u32> {
        Err(Error::unsupported(format_args!(
            "reading a {ty} outside a session"
        )))
    }

    /// The text of a value of `regclass` or one of its kin, or `None` if there is no such object.
    fn object_name(&self, ty: &Type, oid: u32) -> Option<String> {
        Type::from_oid(oid)
            .filter(|_| ty.is(&Type::REGTYPE))
            .map(|ty| ty.to_string())
    }
}

/// The context in which a result depends on the row alone.
pub struct NoSession;

impl Context for NoSession {}

impl Context for Settings {
    fn settings(&self) -> &Settings {
        self
    }
}
