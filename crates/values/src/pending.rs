//! Signatures whose bodies are on their way.
#![allow(unused_variables)]
use crate::*;
impl Value {
    /// Reads the text form, and applies the type's modifier and domain checks as an assignment does.
    pub fn from_text(text: &str, ty: &Type, context: &dyn Context) -> Result<Value> {
        todo!()
    }
    /// Reads the binary form, likewise.
    pub fn from_binary(bytes: &[u8], ty: &Type, context: &dyn Context) -> Result<Value> {
        todo!()
    }
    /// Appends the text form, which is UTF-8. NULL appends nothing.
    pub fn write_text(&self, ty: &Type, context: &dyn Context, out: &mut Vec<u8>) {
        todo!()
    }
    pub fn to_text(&self, ty: &Type, context: &dyn Context) -> String {
        todo!()
    }
    pub fn write_binary(&self, ty: &Type, context: &dyn Context, out: &mut Vec<u8>) -> Result<()> {
        todo!()
    }
    /// Casts at run time; 42846 if there is no cast at this level.
    pub fn cast(self, from: &Type, to: &Type, coercion: Coercion, context: &dyn Context) -> Result<Value> {
        todo!()
    }
    /// As `to_jsonb`.
    pub fn to_json(&self, ty: &Type, context: &dyn Context) -> Result<Json> {
        todo!()
    }
}
/// Checks a client's bytes: 22021 unless they are UTF-8 with no NUL.
pub fn validate_utf8(bytes: &[u8]) -> Result<&str> {
    todo!()
}
pub fn quote_identifier(name: &str) -> String {
    name.to_owned()
}
pub fn quote_literal(text: &str) -> String {
    todo!()
}
/// The present, as in [`Value::TimestampTz`].
pub fn timestamp_now() -> i64 {
    todo!()
}
pub fn timestamp_from_unix_micros(micros: i64) -> i64 {
    todo!()
}
/// Reads a value of the `TimeZone` setting, and gives the zone with the name that `SHOW` reports.
pub fn parse_time_zone(name: &str) -> Result<(TimeZone, String)> {
    todo!()
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}
pub fn can_coerce(from: &Type, to: &Type, coercion: Coercion) -> bool {
    todo!()
}
/// The type that `UNION`, `VALUES`, `CASE` and their like choose; `construct` names one of them for the error.
pub fn common_type<'a>(types: impl IntoIterator<Item = &'a Type>, construct: &str) -> Result<Type> {
    todo!()
}
/// One row of `pg_cast`.
pub struct BuiltinCast {
    pub source: u32,
    pub target: u32,
    pub coercion: Coercion,
    pub relabels: bool,
}
pub fn builtin_casts() -> &'static [BuiltinCast] {
    todo!()
}
pub mod cast {
    use crate::*;
    pub fn volatility(_: &Type, _: &Type) -> Volatility {
        todo!()
    }
}
pub mod builtin {
    pub fn declare(_: &mut crate::Library) {}
}
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Numeric(i64);
impl Numeric {
    pub fn scale(&self) -> u32 {
        todo!()
    }
    pub fn heap_size(&self) -> usize {
        0
    }
    pub fn to_f64(&self) -> f64 {
        todo!()
    }
}
impl From<i64> for Numeric {
    fn from(value: i64) -> Self {
        Self(value)
    }
}
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}
impl Interval {
    /** The length with months of 30 days. */
    pub fn total_micros(&self) -> i128 {
        todo!()
    }
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TimeTz {
    pub micros: i64,
    pub offset: i32,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Inet([u8; 18]);
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bits(Vec<u8>);
impl Bits {
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Json {
    Null,
    Bool(bool),
    Number(Numeric),
    String(Text),
    Array(Vec<Json>),
    Object(Vec<(Text, Json)>),
}
impl Json {
    /// Sorts the keys as `jsonb` does; of two equal keys the last wins.
    pub fn object<K: Into<Text>>(members: impl IntoIterator<Item = (K, Json)>) -> Self {
        todo!()
    }
    pub fn memory_size(&self) -> usize {
        0
    }
    pub fn compare_documents(&self, other: &Self) -> std::cmp::Ordering {
        todo!()
    }
}
impl std::fmt::Display for Json {
    fn fmt(&self, _: &mut std::fmt::Formatter) -> std::fmt::Result {
        todo!()
    }
}
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Array(Vec<Value>);
impl Array {
    pub fn new(elements: Vec<Value>) -> Self {
        Self(elements)
    }
    pub fn vector(elements: Vec<Value>) -> Self {
        Self(elements)
    }
    pub fn elements(&self) -> &[Value] {
        &self.0
    }
    pub fn dimensions(&self) -> &[u8] {
        todo!()
    }
}
