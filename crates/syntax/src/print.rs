//! From a syntax tree back to SQL, laid out as PostgreSQL's `pg_get_viewdef` and `pg_get_expr` lay it out.
//!
//! Parsing what was printed gives a tree that means the same. `Display` puts brackets around every operation, which is the
//! form to store; [`Brackets::Needed`] is what PostgreSQL calls pretty.

mod expression;
mod query;
mod write;

use std::fmt;

use siding_values::quote_identifier;

use crate::ast::{DataStatement, Expr, Name, Query, TypeName};

/// Which operations are put in brackets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Brackets {
    All,
    Needed,
}

/// How far each query is indented within the one around it.
const QUERY_INDENT: usize = 8;

struct Printer {
    text: String,
    brackets: Brackets,
    indent: usize,
}

macro_rules! printable {
    ($($node:ty => $method:ident),*) => {$(
        impl $node {
            /// This as SQL.
            pub fn to_sql(&self, brackets: Brackets) -> String {
                let mut printer = Printer { text: String::new(), brackets, indent: 0 };
                printer.$method(self);
                printer.text
            }
        }

        impl fmt::Display for $node {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str(&self.to_sql(Brackets::All))
            }
        }
    )*};
}

printable!(Expr => expression, Query => query, DataStatement => data_statement, Name => name, TypeName => type_name);

impl Printer {
    fn put(&mut self, text: &str) {
        self.text.push_str(text);
    }

    fn put_if(&mut self, condition: bool, text: &str) {
        if condition {
            self.put(text);
        }
    }

    fn new_line(&mut self, indent: usize) {
        self.text.truncate(self.text.trim_end_matches(' ').len());
        self.text.push('\n');
        self.text.extend(std::iter::repeat_n(' ', indent));
    }

    fn separated<T>(&mut self, items: &[T], separator: &str, mut print: impl FnMut(&mut Self, &T)) {
        for (index, item) in items.iter().enumerate() {
            self.put_if(index > 0, separator);
            print(self, item);
        }
    }

    /// `open`, the items with commas between them, and a closing bracket.
    fn enclosed<T>(&mut self, open: &str, items: &[T], print: impl FnMut(&mut Self, &T)) {
        self.put(open);
        self.separated(items, ", ", print);
        self.put(if open.ends_with('[') { "]" } else { ")" });
    }

    fn identifier(&mut self, name: &str) {
        self.put(&quote_identifier(name));
    }

    /// A list of names in brackets, or nothing if there are none.
    fn identifiers(&mut self, open: &str, names: &[String]) {
        if !names.is_empty() {
            self.enclosed(open, names, |printer, name| printer.identifier(name));
        }
    }

    fn qualifiers<'a>(&mut self, names: impl IntoIterator<Item = &'a String>) {
        for name in names {
            self.identifier(name);
            self.put(".");
        }
    }

    fn name(&mut self, name: &Name) {
        self.qualifiers(name.database.iter().chain(&name.schema));
        self.identifier(&name.name);
    }

    fn type_name(&mut self, ty: &TypeName) {
        let built_in =
            ty.name.schema.as_deref() == Some("pg_catalog") && ty.name.database.is_none();
        let mut modifiers = &ty.modifiers[..];
        let mut suffix = "";
        match (built_in, ty.name.name.as_str(), modifiers) {
            (true, "interval", [fields, precision @ ..]) => {
                self.put("interval");
                self.put(interval_fields(*fields));
                modifiers = precision;
            }
            // Without a length, `character` and `bit` would mean a length of one.
            (true, "bpchar" | "bit", []) => self.name(&ty.name),
            (true, name, _)
                if let Some((_, before, after)) =
                    SPELLINGS.iter().find(|known| known.0 == name) =>
            {
                self.put(before);
                suffix = after;
            }
            _ => self.name(&ty.name),
        }
        if !modifiers.is_empty() {
            self.put("(");
            self.separated(modifiers, ",", |printer, modifier| {
                printer.put(&modifier.to_string())
            });
            self.put(")");
        }
        self.put(suffix);
        self.put_if(ty.array, "[]");
    }
}

/// The types that the grammar has keywords for: the internal name, and the words before and after the modifiers.
const SPELLINGS: &[(&str, &str, &str)] = &[
    ("bit", "bit", ""),
    ("bool", "boolean", ""),
    ("bpchar", "character", ""),
    ("float4", "real", ""),
    ("float8", "double precision", ""),
    ("int2", "smallint", ""),
    ("int4", "integer", ""),
    ("int8", "bigint", ""),
    ("interval", "interval", ""),
    ("json", "json", ""),
    ("numeric", "numeric", ""),
    ("time", "time", " without time zone"),
    ("timestamp", "timestamp", " without time zone"),
    ("timestamptz", "timestamp", " with time zone"),
    ("timetz", "time", " with time zone"),
    ("varbit", "bit varying", ""),
    ("varchar", "character varying", ""),
];

/// The words for an interval's mask, which has one bit for each of its fields.
fn interval_fields(mask: i32) -> &'static str {
    match mask {
        0x0004 => " year",
        0x0002 => " month",
        0x0008 => " day",
        0x0400 => " hour",
        0x0800 => " minute",
        0x1000 => " second",
        0x0006 => " year to month",
        0x0408 => " day to hour",
        0x0C08 => " day to minute",
        0x1C08 => " day to second",
        0x0C00 => " hour to minute",
        0x1C00 => " hour to second",
        0x1800 => " minute to second",
        _ => "",
    }
}
