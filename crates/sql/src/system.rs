//! `pg_catalog` and `information_schema`.

use std::sync::{Arc, LazyLock};

use siding_query::Relation;
use siding_tables::{Oid, Snapshot};
use siding_values::{Error, Library, Result, Type, Value};

use crate::names::{parse_name, undefined_relation};
use crate::runner::Runner;

pub fn relation(_schema: &str, _name: &str) -> Option<Relation> {
    None
}

pub fn rows(_runner: &Runner, _oid: Oid, _snapshot: &Snapshot) -> Result<Arc<Vec<Vec<Value>>>> {
    Err(Error::unsupported("a system catalog"))
}

pub fn functions() -> &'static Library {
    static LIBRARY: LazyLock<Library> = LazyLock::new(|| Library::new(10_500));
    &LIBRARY
}

pub fn object_oid(runner: &Runner, _ty: &Type, text: &str) -> Result<Oid> {
    text.parse().or_else(|_| {
        let name = parse_name(text)?;
        Ok(runner.find_relation(&name)?.ok_or_else(|| undefined_relation(&name))?.oid())
    })
}

pub fn object_name(runner: &Runner, _ty: &Type, oid: Oid) -> Option<String> {
    Some(runner.catalog().relation(oid)?.name().to_owned())
}
