//! What the body of a function sees, and how aggregates are run.

use std::any::Any;
use std::sync::Arc;

use super::{Body, Function};
use crate::{
    Array, CollationRules, Context, Error, Expr, Inet, Interval, Json, Numeric, Range, Result,
    TimeTz, TimeZone, Type, Value,
};

/// The rows of a set-returning function. Rows of several columns are [`Value::Record`]s.
pub type Rows = Box<dyn Iterator<Item = Result<Value>> + Send>;

/// One call of a function.
///
/// Resolution has cast the arguments to the declared types, so an accessor for another type, or for a NULL, is a bug
/// in the function and panics.
pub struct Call<'a> {
    pub function: &'a Function,
    pub values: &'a [Value],
    /// The expressions that gave the values, which know the actual types of polymorphic arguments.
    pub arguments: &'a [Expr],
    /// The actual type of the result.
    pub result: &'a Type,
    pub context: &'a dyn Context,
}

macro_rules! accessors {
    ($($name:ident -> $ty:ty: $pattern:pat => $result:expr;)*) => {
        $(
            #[inline]
            pub fn $name(&self, index: usize) -> $ty {
                match &self.values[index] {
                    $pattern => $result,
                    _ => self.mistyped(index),
                }
            }
        )*
    };
}

impl<'a> Call<'a> {
    accessors! {
        bool -> bool: Value::Bool(value) => *value;
        int -> i64: Value::Int(value) => *value;
        numeric -> &'a Numeric: Value::Numeric(value) => value;
        bytes -> &'a [u8]: Value::Bytes(value) => value;
        date -> i32: Value::Date(value) => *value;
        micros -> i64: Value::Time(value) | Value::Timestamp(value) | Value::TimestampTz(value) => *value;
        time_tz -> TimeTz: Value::TimeTz(value) => *value;
        interval -> Interval: Value::Interval(value) => *value;
        jsonb -> &'a Json: Value::Jsonb(value) => value;
        array -> &'a Array: Value::Array(value) => value;
        inet -> Inet: Value::Inet(value) => *value;
        range -> &'a Range: Value::Range(value) => value;
    }

    #[inline]
    pub fn float(&self, index: usize) -> f64 {
        self.values[index]
            .as_float()
            .unwrap_or_else(|| self.mistyped(index))
    }

    #[inline]
    pub fn text(&self, index: usize) -> &'a str {
        self.values[index]
            .as_str()
            .unwrap_or_else(|| self.mistyped(index))
    }

    /// The rules of the first argument's collation, for a function that [is given them](Function::heeds_collation).
    pub(crate) fn collation(&self) -> Option<&'a CollationRules> {
        self.ty(0).collation().map(|collation| &*collation.rules)
    }

    pub fn oid(&self, index: usize) -> u32 {
        self.int(index) as u32
    }

    pub fn value(&self, index: usize) -> &'a Value {
        &self.values[index]
    }

    /// Whether the argument was given and is not NULL.
    pub fn has(&self, index: usize) -> bool {
        self.values.get(index).is_some_and(|value| !value.is_null())
    }

    /// The actual type of an argument.
    pub fn ty(&self, index: usize) -> &'a Type {
        &self.arguments[index].ty
    }

    /// The values of a `variadic any` argument, with their types, whether they were written one by one or as
    /// `VARIADIC array`. `None` if that array is NULL.
    pub fn variadic(&self) -> Option<Vec<(&'a Value, Type)>> {
        let first = self.function.arguments.len().saturating_sub(1);
        if self.function.variadic || self.values.is_empty() {
            let types = self.arguments.iter().map(|argument| argument.ty.clone());
            return Some(self.values.iter().zip(types).skip(first).collect());
        }
        let (array, ty) = (self.values[first].as_array()?, self.ty(first).element()?);
        Some(
            array
                .elements()
                .iter()
                .map(|element| (element, ty.clone()))
                .collect(),
        )
    }

    pub fn time_zone(&self) -> &'a TimeZone {
        &self.context.settings().time_zone
    }

    /// The session that [`Context::host`] gives.
    pub fn host<T: Any>(&self) -> Result<&'a T> {
        let host = self.context.host().and_then(<dyn Any>::downcast_ref);
        host.ok_or_else(|| {
            Error::unsupported(format_args!(
                "calling {} outside a session",
                self.function.name
            ))
        })
    }

    /// One row of a function that has several output columns.
    pub fn record(&self, values: Vec<Value>) -> Value {
        Value::record(self.result.clone(), values)
    }

    /// The result of a set-returning function whose rows are all at hand.
    pub fn rows<T: Into<Value>>(&self, rows: impl IntoIterator<Item = T>) -> Result<Rows> {
        // As one array, they count against the memory limit for as long as they are kept.
        let all = Value::array(rows.into_iter().map(Into::into).collect::<Vec<_>>());
        self.context.note_large_value(&all)?;
        let row = move |index: usize| all.as_array()?.elements().get(index).cloned().map(Ok);
        Ok(Box::new((0..).map_while(row)))
    }

    #[cold]
    fn mistyped(&self, index: usize) -> ! {
        panic!(
            "argument {index} of {:?} is {:?}",
            self.function, self.values[index]
        )
    }
}

/// The state of one aggregate over one group.
pub trait Accumulator: Send {
    fn add(&mut self, call: &Call) -> Result<()>;

    /// The result so far. The call has no values. More rows may follow, as they do in a window.
    fn finish(&self, call: &Call) -> Result<Value>;

    /// About how many bytes the state takes.
    fn memory_size(&self) -> usize {
        64
    }
}

/// A resolved aggregate, which makes and feeds an [`Accumulator`] for each group. `FILTER`, `DISTINCT` and
/// `ORDER BY` are the executor's business.
#[derive(Clone, Debug, PartialEq)]
pub struct Aggregate {
    pub function: Arc<Function>,
    pub arguments: Vec<Expr>,
    pub result: Type,
}

impl Aggregate {
    /// The state for a new group.
    pub fn start(&self) -> Result<Box<dyn Accumulator>> {
        match self.function.body {
            Body::Aggregate(start) | Body::OrderedAggregate(start) => Ok(start()),
            _ => Err(crate::error!(
                WRONG_OBJECT_TYPE,
                "{} is not an aggregate function",
                self.function.name
            )),
        }
    }

    /// Adds one row, given the values of the arguments.
    #[inline]
    pub fn add(
        &self,
        state: &mut dyn Accumulator,
        values: &[Value],
        context: &dyn Context,
    ) -> Result<()> {
        if self.function.strict && values.iter().any(Value::is_null) {
            return Ok(());
        }
        state.add(&self.call(values, context))
    }

    pub fn finish(&self, state: &dyn Accumulator, context: &dyn Context) -> Result<Value> {
        state
            .finish(&self.call(&[], context))?
            .into_result(&self.result, context)
    }

    fn call<'a>(&'a self, values: &'a [Value], context: &'a dyn Context) -> Call<'a> {
        Call {
            function: &self.function,
            values,
            arguments: &self.arguments,
            result: &self.result,
            context,
        }
    }
}
