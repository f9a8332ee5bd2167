//! What PostgreSQL 15 has built in and Siding lacks, by name.
//!
//! Asking for one of these is no mistake of the application's, so the error is 0A000 and not "does not exist". The
//! lists are consulted only after a look-up has failed, so a name that stays in one once it is built does no harm.

use siding_syntax::ast::Name;
use siding_values::Error;

fn lists(names: &str, name: &str) -> bool {
    names
        .split_ascii_whitespace()
        .any(|listed| listed.eq_ignore_ascii_case(name))
}

fn built_in(noun: &str, names: &str, name: &Name) -> Option<Error> {
    let is_system = name
        .schema
        .as_deref()
        .is_none_or(|schema| schema == "pg_catalog");
    (is_system && lists(names, &name.name))
        .then(|| Error::unsupported(format_args!("the {noun} {}", name.name)))
}

pub fn function(name: &Name) -> Option<Error> {
    built_in("function", include_str!("missing/functions.txt"), name)
}

pub fn data_type(name: &Name) -> Option<Error> {
    // These are in whichever schema their extension was created in.
    if lists("box2d box3d geography geometry raster", &name.name) {
        return Some(Error::unsupported(format_args!(
            "PostGIS's type {}",
            name.name
        )));
    }
    built_in("type", include_str!("missing/types.txt"), name)
}

pub fn relation(name: &Name) -> Option<Error> {
    let name = format!(
        "{}.{}",
        name.schema.as_deref().unwrap_or("pg_catalog"),
        name.name
    );
    lists(include_str!("missing/relations.txt"), &name).then(|| Error::unsupported(name))
}

pub fn setting(name: &str) -> Option<Error> {
    lists(include_str!("missing/settings.txt"), name)
        .then(|| Error::unsupported(format_args!("the configuration parameter \"{name}\"")))
}
