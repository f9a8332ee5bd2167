//! The catalogs of schemas and comments, and of the things that a database has a fixed few of.

use siding_tables::Oid;
use siding_tables::catalog::{Comment, Definition, PUBLIC_SCHEMA};
use siding_tables::rights::{Kind, Place};
use siding_values::Type;

use super::declaration::{Rows, row, set};
use super::{DATABASE, Reader, class};
use crate::administration::labels;
use crate::extensions;
use crate::names::{CATALOG_SCHEMA, SIDING_SCHEMA};

pub const HEAP: Oid = 2;
pub const PLPGSQL_EXTENSION: Oid = 13_559;

/// The `siding` schema is shown as an extension that is built in, which is what makes `pg_dump` leave it out.
pub const SIDING_EXTENSION: Oid = 13_999;

const EXTENSIONS: [(Oid, &str, Oid, &str); 2] = [
    (
        PLPGSQL_EXTENSION,
        "plpgsql",
        CATALOG_SCHEMA,
        "PL/pgSQL procedural language",
    ),
    (
        SIDING_EXTENSION,
        "siding",
        SIDING_SCHEMA,
        "replication between the nodes of a fleet",
    ),
];

const ACCESS_METHODS: [(Oid, &str); 7] = [
    (HEAP, "heap"),
    (403, "btree"),
    (405, "hash"),
    (783, "gist"),
    (2742, "gin"),
    (3580, "brin"),
    (4000, "spgist"),
];

const LANGUAGES: [(Oid, &str); 4] = [
    (12, "internal"),
    (13, "c"),
    (14, "sql"),
    (13_563, "plpgsql"),
];

const DEFAULT_COLLATION: Oid = 100;
const C_COLLATION: Oid = 950;

/// They all sort by code point.
pub const COLLATIONS: [(Oid, &str); 5] = [
    (DEFAULT_COLLATION, "default"),
    (C_COLLATION, "C"),
    (951, "POSIX"),
    (12_340, "ucs_basic"),
    (12_341, "C.utf8"),
];

fn oid_of(list: &[(Oid, &str)], name: &str) -> Option<Oid> {
    list.iter()
        .find(|entry| entry.1 == name)
        .map(|entry| entry.0)
}

fn name_of(list: &[(Oid, &'static str)], oid: Oid) -> Option<&'static str> {
    list.iter()
        .find(|entry| entry.0 == oid)
        .map(|entry| entry.1)
}

pub fn language_name(oid: Oid) -> Option<&'static str> {
    name_of(&LANGUAGES, oid)
}

pub fn access_method(name: &str) -> Oid {
    oid_of(&ACCESS_METHODS, name).unwrap_or(0)
}

pub fn language_oid(name: &str) -> Oid {
    oid_of(&LANGUAGES, name).unwrap_or(0)
}

pub fn collation_oid(name: &str) -> Option<Oid> {
    oid_of(&COLLATIONS, name)
}

pub fn collation_name(oid: Oid) -> Option<String> {
    match siding_values::Collation::predefined().find(|(known, _)| *known == oid) {
        Some((_, locale)) => Some(format!("{locale}-x-icu")),
        None => name_of(&COLLATIONS, oid).map(str::to_owned),
    }
}

/// The collation of something of this type, given the one that was chosen for it. 0 if the type has none.
pub fn collation_of(ty: &Type, chosen: Option<&str>) -> Oid {
    match chosen.and_then(collation_oid) {
        _ if !ty.is_collatable() => 0,
        _ if let Some(collation) = ty.collation() => collation.oid,
        Some(oid) => oid,
        None if ty.element().as_ref().unwrap_or(ty).is(&Type::NAME) => C_COLLATION,
        None => DEFAULT_COLLATION,
    }
}

pub fn pg_am(rows: &mut Rows) {
    for (oid, name) in ACCESS_METHODS {
        row!(rows, oid: oid, amname: name, amtype: if oid == HEAP { 't' } else { 'i' });
    }
}

pub fn pg_ts_config(rows: &mut Rows) {
    const DEFAULT_PARSER: Oid = 3722;
    for configuration in siding_values::SearchConfiguration::all() {
        row!(rows, oid: configuration.oid, cfgname: configuration.name, cfgparser: DEFAULT_PARSER);
    }
}

pub fn pg_language(rows: &mut Rows) {
    for (oid, name) in LANGUAGES {
        row!(rows, oid: oid, lanname: name, lanispl: name == "plpgsql", lanpltrusted: name.ends_with("sql"));
    }
}

pub fn pg_collation(reader: &Reader, rows: &mut Rows) {
    for (oid, name) in COLLATIONS {
        let locale =
            (oid != DEFAULT_COLLATION).then_some(if name == "ucs_basic" { "C" } else { name });
        let provider = if locale.is_some() { 'c' } else { 'd' };
        row!(rows, oid: oid, collname: name, collprovider: provider, collcollate: locale, collctype: locale);
    }
    for (oid, locale) in siding_values::Collation::predefined() {
        row!(rows, oid: oid, collname: format!("{locale}-x-icu"), collprovider: 'i', colliculocale: locale);
    }
    for collation in reader.catalog.collations() {
        row!(rows,
            oid: collation.oid, collname: &collation.name, collnamespace: collation.schema, collprovider: 'i',
            colliculocale: &collation.rules.locale, collisdeterministic: collation.rules.is_deterministic,
            collowner: reader.owner(collation.oid),
        );
    }
}

pub fn pg_tablespace(rows: &mut Rows) {
    row!(rows, oid: 1663, spcname: "pg_default");
    row!(rows, oid: 1664, spcname: "pg_global");
}

/// A comment, as `pg_description` addresses it.
pub struct Description<'a> {
    pub class: Oid,
    pub object: Oid,
    pub part: i16,
    pub text: &'a str,
}

impl Reader<'_> {
    pub(super) fn pg_database(&self, rows: &mut Rows) {
        row!(rows, oid: DATABASE, datname: self.database_name(), datdba: self.owner(DATABASE));
        set!(rows, datacl: self.acl(DATABASE, Place::Whole, Kind::Database));
    }

    pub(super) fn pg_extension(&self, rows: &mut Rows) {
        for (oid, name, schema, _) in EXTENSIONS {
            row!(rows, oid: oid, extname: name, extnamespace: schema, extversion: "1.0");
        }
        for (extension, available) in extensions::installed(&self.catalog) {
            row!(rows, oid: extension.oid, extname: available.name, extnamespace: extension.schema);
            set!(rows, extversion: available.version, extowner: self.owner(extension.oid));
        }
    }

    pub(super) fn pg_available_extensions(&self, rows: &mut Rows) {
        for (_, name, _, comment) in EXTENSIONS {
            row!(rows, name: name, default_version: "1.0", installed_version: "1.0", comment: comment);
        }
        for available in &extensions::AVAILABLE {
            row!(rows, name: available.name, default_version: available.version, comment: available.comment);
            set!(rows, installed_version: self.runner.extension(available.name).ok().map(|_| available.version));
        }
    }

    pub(super) fn pg_namespace(&self, rows: &mut Rows) {
        for (oid, name) in self.schemas() {
            row!(rows, oid: oid, nspname: name);
            set!(rows, nspowner: self.owner(oid), nspacl: self.acl(oid, Place::Whole, Kind::Schema));
        }
    }

    pub(super) fn pg_description(&self, rows: &mut Rows) {
        let built_in = [PUBLIC_SCHEMA, PLPGSQL_EXTENSION, SIDING_EXTENSION]
            .map(|oid| self.built_in_description(oid));
        let own = self
            .catalog
            .comments()
            .filter_map(|comment| self.description(comment));
        for Description {
            class,
            object,
            part,
            text,
        } in built_in.into_iter().flatten().chain(own)
        {
            row!(rows, objoid: object, classoid: class, objsubid: part, description: text);
        }
    }

    pub(super) fn pg_seclabel(&self, rows: &mut Rows) -> siding_values::Result<()> {
        for (relation, label) in labels(self.runner, &self.catalog)? {
            row!(rows, objoid: relation.oid(), classoid: class::CLASS, objsubid: 0, provider: "siding", label: label);
        }
        Ok(())
    }

    pub(super) fn pg_seclabels(&self, rows: &mut Rows) -> siding_values::Result<()> {
        for (relation, label) in labels(self.runner, &self.catalog)? {
            row!(rows, objoid: relation.oid(), classoid: class::CLASS, objsubid: 0, provider: "siding", label: label);
            let kind = self
                .catalog
                .view(relation.oid())
                .map_or("table", |_| "view");
            set!(rows, objtype: kind, objnamespace: self.catalog.schema_of(relation), objname: relation.name());
        }
        Ok(())
    }

    /// The comment that a new database has on this object, unless it was replaced.
    pub(super) fn built_in_description(&self, object: Oid) -> Option<Description<'static>> {
        if object == PUBLIC_SCHEMA {
            let stands =
                self.catalog.schema(object).is_some() && self.catalog.comment(object, 0).is_none();
            return stands.then_some(Description {
                class: class::NAMESPACE,
                object,
                part: 0,
                text: "standard public schema",
            });
        }
        let (.., text) = EXTENSIONS
            .into_iter()
            .find(|extension| extension.0 == object)?;
        Some(Description {
            class: class::EXTENSION,
            object,
            part: 0,
            text,
        })
    }

    fn description<'a>(&self, comment: &'a Comment) -> Option<Description<'a>> {
        let (class, object, part) = self.address(comment.object)?;
        Some(Description {
            class,
            object,
            part: part.max(comment.part),
            text: comment.text.as_deref()?,
        })
    }

    /// How PostgreSQL names a user's object: by its catalog, its OID and, for a column, its number in its table.
    pub(super) fn address(&self, oid: Oid) -> Option<(Oid, Oid, i16)> {
        if self.catalog.relation(oid).is_some() {
            return Some((class::CLASS, oid, 0));
        }
        let class = match self.catalog.definition(oid) {
            Some(Definition::Column(column)) => {
                return Some((class::CLASS, column.table, column.number));
            }
            Some(Definition::Schema(_)) => class::NAMESPACE,
            Some(Definition::Constraint(_)) => class::CONSTRAINT,
            Some(Definition::Collation(_)) => class::COLLATION,
            Some(Definition::Extension(_)) => class::EXTENSION,
            Some(Definition::Trigger(_)) => class::TRIGGER,
            Some(Definition::Policy(_)) => class::POLICY,
            Some(Definition::Function(_)) => class::PROC,
            _ if self.catalog.schema(oid).is_some() => class::NAMESPACE,
            _ if self.runner.type_by_oid(oid).is_some_and(|ty| {
                ty.definition().is_some() || extensions::is_extension_type(&ty)
            }) =>
            {
                class::TYPE
            }
            _ => self.domain_check(oid).map(|_| class::CONSTRAINT)?,
        };
        Some((class, oid, 0))
    }
}
