//! Functions, operators and aggregates: one description for all, from which calls are resolved and run, and from
//! which `pg_proc`, `pg_operator` and `pg_aggregate` are derived.

mod call;
mod library;
mod polymorphism;
mod resolve;

use std::sync::Arc;

pub use call::{Accumulator, Aggregate, Call, Rows};
pub use library::{Declaration, Library, builtins};
pub use resolve::{Arguments, resolve};

use crate::{Comparison, Expr, Result, Type, Value};

/// A function, an operator or an aggregate.
#[derive(Clone)]
pub struct Function {
    pub oid: u32,
    pub schema: String,
    /// For an operator, its symbol.
    pub name: String,
    pub arguments: Vec<Type>,
    /// Empty, or one name for each argument.
    pub argument_names: Vec<String>,
    /// The defaults of the last arguments.
    pub defaults: Vec<Expr>,
    /// Whether the last argument, an array or `"any"`, takes any number of values.
    pub variadic: bool,
    /// A `record` with fields, if there are several output columns.
    pub result: Type,
    pub returns_set: bool,
    /// The name of the only output column, if it has one of its own.
    pub result_name: Option<String>,
    pub volatility: Volatility,
    /// Whether a NULL argument gives NULL (or no rows, or a row that an aggregate skips) without a call.
    pub strict: bool,
    pub body: Body,
    /// Whether the call is in a view, a default or other stored SQL, which someone other than the
    /// session's user may have written.
    pub is_in_stored_sql: bool,
}

/// How a function is run.
#[derive(Clone, Copy)]
pub enum Body {
    Scalar(fn(&Call) -> Result<Value>),
    Set(fn(&Call) -> Result<Rows>),
    /// Run through [`Aggregate`].
    Aggregate(fn() -> Box<dyn Accumulator>),
    /// An aggregate with `WITHIN GROUP`. Its arguments are the direct ones and then the sorted one, and it must be
    /// given its rows in that order.
    OrderedAggregate(fn() -> Box<dyn Accumulator>),
    /// A comparison operator, which is bound as [`ExprKind::Compare`](crate::ExprKind::Compare).
    Compare(Comparison),
    /// A window function, which the executor runs by its name.
    Window,
    /// Run by [`Context::call_host`](crate::Context::call_host): a user's function, or one that is not built in and
    /// was read back from a stored expression.
    Host,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Volatility {
    /// The result depends on the arguments alone.
    Immutable,
    /// The result is the same throughout a statement.
    Stable,
    Volatile,
}

impl Function {
    /// A volatile function that is not strict and that the host runs. Set the other fields as needed.
    pub fn host(oid: u32, schema: &str, name: &str, arguments: Vec<Type>, result: Type) -> Self {
        Self {
            oid,
            schema: schema.to_owned(),
            name: name.to_owned(),
            arguments,
            argument_names: Vec::new(),
            defaults: Vec::new(),
            variadic: false,
            result,
            returns_set: false,
            result_name: None,
            volatility: Volatility::Volatile,
            strict: false,
            body: Body::Host,
            is_in_stored_sql: false,
        }
    }

    /// The same function, as [stored SQL](Self::is_in_stored_sql) calls it.
    pub fn in_stored_sql(self: &Arc<Self>) -> Arc<Self> {
        if !self.minds_its_caller() && builtins().find(self).is_some() {
            return Arc::clone(self);
        }
        Arc::new(Self {
            is_in_stored_sql: true,
            ..Self::clone(self)
        })
    }

    /// Whether the session may judge a call by where it is written, as it does one of `setseed`.
    pub(crate) fn minds_its_caller(&self) -> bool {
        matches!(self.body, Body::Host) || self.volatility == Volatility::Volatile
    }

    /// Whether its arguments keep their collation. Other functions are given plain texts.
    fn heeds_collation(&self) -> bool {
        const NAMES: [&str; 7] = ["lower", "upper", "initcap", "min", "max", "~~*", "!~~*"];
        match self.body {
            Body::Compare(_) => true,
            Body::Host => false,
            // Its LIKE is ILIKE.
            _ if self.arguments.first() == Some(&Type::CITEXT) => true,
            _ if self.name.starts_with("regexp_")
                || ["~", "~*", "!~", "!~*", "substring"].contains(&self.builtin_name()) =>
            {
                true
            }
            _ => NAMES.contains(&self.builtin_name()),
        }
    }

    /// PostgreSQL's own objects, and Siding's, have lower OIDs.
    fn is_users(&self) -> bool {
        self.oid >= 16384
    }

    /// Its name if it is PostgreSQL's own, and else empty: a user's `max` may mean anything.
    pub fn builtin_name(&self) -> &str {
        if self.schema == "pg_catalog" {
            &self.name
        } else {
            ""
        }
    }

    pub fn is_operator(&self) -> bool {
        is_symbol(&self.name)
    }

    pub fn is_aggregate(&self) -> bool {
        matches!(self.body, Body::Aggregate(_) | Body::OrderedAggregate(_))
    }

    /// Whether the two have one schema, name and list of argument types.
    pub fn has_signature_of(&self, other: &Function) -> bool {
        (&self.name, &self.schema) == (&other.name, &other.schema)
            && self
                .arguments
                .iter()
                .map(Type::oid)
                .eq(other.arguments.iter().map(Type::oid))
    }
}

fn is_symbol(name: &str) -> bool {
    name.bytes()
        .all(|byte| b"+-*/<>=~!@#%^&|`?".contains(&byte))
}

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.has_signature_of(other)
    }
}

impl std::fmt::Debug for Function {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}{:?}", self.name, self.arguments)
    }
}
