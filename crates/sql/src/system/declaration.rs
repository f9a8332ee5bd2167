//! The columns of the system relations, and a way to fill their rows by column name.
//!
//! The relations are declared in the two text files beside this one, a paragraph for each:
//!
//! ```text
//! table pg_namespace 2615
//!   oid oid, nspname name, nspowner oid=10, nspacl aclitem[]
//! ```
//!
//! A column that a row does not set has the value after its `=`. Failing that it is NULL, except that in a table, as in
//! PostgreSQL's, a number is zero, a flag is false and a letter is empty.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use siding_query::VirtualRelation;
use siding_tables::Oid;
use siding_values::{Category, Field, NoSession, Type, Value};

/// One system relation.
pub struct Declared {
    pub relation: Arc<VirtualRelation>,
    pub is_view: bool,
    defaults: Vec<Value>,
}

/// By name: no two relations have the same one, even in different schemas.
static DECLARED: LazyLock<BTreeMap<&str, Declared>> = LazyLock::new(|| {
    let files = [
        ("pg_catalog", include_str!("pg_catalog.txt")),
        ("information_schema", include_str!("information_schema.txt")),
    ];
    let paragraphs = files
        .into_iter()
        .flat_map(|(schema, file)| file.split("\n\n").map(move |text| (schema, text)));
    paragraphs
        .filter(|(_, text)| !text.starts_with('#'))
        .map(|(schema, text)| {
            parse(schema, text).unwrap_or_else(|| panic!("malformed declaration: {text}"))
        })
        .collect()
});

fn parse<'a>(schema: &str, paragraph: &'a str) -> Option<(&'a str, Declared)> {
    let (heading, columns) = paragraph.split_once('\n')?;
    let [kind, name, oid] = heading.split(' ').collect::<Vec<_>>()[..] else {
        return None;
    };
    let is_view = kind == "view";
    let (columns, defaults) = columns
        .split(',')
        .map(|column| parse_column(column, is_view))
        .collect::<Option<_>>()?;
    let relation = VirtualRelation {
        key: None,
        oid: oid.parse().ok()?,
        schema: schema.into(),
        name: name.into(),
        columns,
    };
    Some((
        name,
        Declared {
            relation: Arc::new(relation),
            is_view,
            defaults,
        },
    ))
}

fn parse_column(text: &str, in_view: bool) -> Option<(Field, Value)> {
    let (name, rest) = text.trim().split_once(' ')?;
    let (ty, default) = rest
        .split_once('=')
        .map_or((rest, None), |(ty, default)| (ty, Some(default)));
    let ty = match ty.strip_suffix("[]") {
        Some(element) => Type::from_name(element)?.array().ok()?,
        None => Type::from_name(ty)?,
    };
    let default = match default {
        Some(text) => Value::from_text(text, &ty, &NoSession).ok()?,
        None if in_view => Value::Null,
        None if ty == Type::BOOL => false.into(),
        None if ty == Type::CHAR => "".into(),
        None if ty == Type::FLOAT4 => 0.0f32.into(),
        None if ty.category() == Category::Numeric || ty == Type::XID => 0.into(),
        None => Value::Null,
    };
    Some((Field::new(name, ty), default))
}

pub fn all() -> impl Iterator<Item = &'static Declared> {
    DECLARED.values()
}

pub fn named(schema: &str, name: &str) -> Option<&'static Declared> {
    DECLARED
        .get(name)
        .filter(|declared| declared.relation.schema == schema)
}

pub fn with_oid(oid: Oid) -> Option<&'static Declared> {
    all().find(|declared| declared.relation.oid == oid)
}

/// The rows of one relation, while they are being made.
pub struct Rows {
    declared: &'static Declared,
    values: Vec<Vec<Value>>,
}

impl Rows {
    pub fn new(declared: &'static Declared) -> Self {
        Self {
            declared,
            values: Vec::new(),
        }
    }

    /// Adds a row in which no column is set.
    pub fn start(&mut self) {
        self.values.push(self.declared.defaults.clone());
    }

    /// Sets a column of the last row, if the relation has it, and says whether it does.
    pub fn offer(&mut self, column: &str, value: impl Into<Value>) -> bool {
        let position = self
            .declared
            .relation
            .columns
            .iter()
            .position(|field| field.name == column);
        position
            .zip(self.values.last_mut())
            .map(|(position, row)| row[position] = value.into())
            .is_some()
    }

    pub fn into_values(self) -> Vec<Vec<Value>> {
        self.values
    }
}

/// Sets columns of the last row: `set!(rows, relname: "t", relnatts: 3)`.
macro_rules! set {
    ($rows:ident, $($column:ident: $value:expr),* $(,)?) => {{
        $(assert!($rows.offer(stringify!($column), $value), "no column {}", stringify!($column));)*
    }};
}

/// Adds a row and sets some of its columns.
macro_rules! row {
    ($rows:ident, $($columns:tt)*) => {{
        $rows.start();
        $crate::system::declaration::set!($rows, $($columns)*);
    }};
}

pub(super) use {row, set};

/// An array, or NULL if it would be empty, as the catalogs have it.
pub fn array_or_null<T: Into<Value>>(elements: impl IntoIterator<Item = T>) -> Value {
    let elements: Vec<Value> = elements.into_iter().map(Into::into).collect();
    if elements.is_empty() {
        Value::Null
    } else {
        Value::array(elements)
    }
}

/// Options as the catalogs hold them: an array of `name=value`.
pub fn options(options: &[(String, String)]) -> Value {
    array_or_null(
        options
            .iter()
            .map(|(name, value)| format!("{name}={value}")),
    )
}
