//! `pg_catalog` and `information_schema`: the schema, described as relations that any query can read and join.
//!
//! Nothing here is stored. The rows of a relation are a function of the [`Catalog`] and of the tables of built-in types
//! and functions, so they are transactional and replicated because the catalog is. A relation for something that
//! Siding does not have, such as `pg_inherits`, has its columns and no rows.

mod declaration;
mod definitions;
mod deparse;
mod functions;
mod information_schema;
mod later_columns;
mod naming;
mod pg_depend;
mod pg_objects;
mod pg_relations;
mod pg_roles;
mod pg_routines;
mod pg_types;
mod pg_views;
mod policies;
mod relations;
mod resolutions;
mod routines;
mod statements;
mod views;
mod written_tables;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use siding_query::Relation;
use siding_tables::rights::{DATABASE, Rights};
use siding_tables::{Catalog, Oid};
use siding_values::{Error, Result, Value};

use crate::runner::Runner;
use declaration::Rows;
pub(crate) use functions::functions;
pub(crate) use naming::{object_name, object_oid};
pub(crate) use statements::statements_for;
pub(crate) use views::view_query;

/// The OIDs of the catalogs themselves, by which `pg_depend` and `pg_description` say what kind an object is.
mod class {
    use siding_tables::Oid;

    pub const ATTRDEF: Oid = 2604;
    pub const CLASS: Oid = 1259;
    pub const COLLATION: Oid = 3456;
    pub const CONSTRAINT: Oid = 2606;
    pub const EXTENSION: Oid = 3079;
    pub const LANGUAGE: Oid = 2612;
    pub const NAMESPACE: Oid = 2615;
    pub const POLICY: Oid = 3256;
    pub const PROC: Oid = 1255;
    pub const REWRITE: Oid = 2618;
    pub const TRIGGER: Oid = 2620;
    pub const TYPE: Oid = 1247;
}

/// One session's view of the schema. Everything in this module is a method of it.
struct Reader<'a> {
    runner: &'a Runner,
    catalog: Arc<Catalog>,
    rights: Arc<Rights>,
}

impl<'a> Reader<'a> {
    fn new(runner: &'a Runner) -> Self {
        // A dump has the owners and the privileges that went with its schema.
        let dumped = runner.transaction.rights_of_older_schema();
        let dumped = dumped.filter(|_| runner.is_pg_dump());
        Self {
            runner,
            catalog: runner.catalog(),
            rights: dumped.map_or_else(
                || runner.rights(),
                |it| runner.engine().logins.with_own(&it),
            ),
        }
    }
}

type SharedRows = Arc<Vec<Vec<Value>>>;

/// The rows of each relation that depends on the catalog and the rights alone, for the versions that were last asked about.
#[derive(Default)]
pub(crate) struct Cache(Mutex<BTreeMap<Oid, ([u64; 2], SharedRows)>>);

/// The system relation with this name.
pub(crate) fn relation(schema: &str, name: &str) -> Option<Relation> {
    declaration::named(schema, name).map(|declared| Relation::Virtual(declared.relation.clone()))
}

/// The rows of a system relation.
pub(crate) fn rows(runner: &Runner, relation: Oid) -> Result<SharedRows> {
    let declared = declaration::with_oid(relation)
        .ok_or_else(|| Error::internal("no such system relation"))?;
    let (reader, cache) = (Reader::new(runner), &runner.engine().catalog_cache.0);
    let version = [reader.catalog.version(), reader.rights.version()];
    if let Some((_, rows)) = cache
        .lock()
        .get(&relation)
        .filter(|(cached, _)| *cached == version)
    {
        return Ok(rows.clone());
    }
    let (name, mut rows) = (declared.relation.name.as_str(), Rows::new(declared));
    let is_cacheable = reader.fill_from_catalog(name, &mut rows);
    if !is_cacheable {
        reader.fill_from_session(name, &mut rows)?;
    }
    let rows = Arc::new(rows.into_values());
    if is_cacheable {
        cache.lock().insert(relation, (version, rows.clone()));
    }
    Ok(rows)
}

impl Reader<'_> {
    /// Fills a relation whose rows are the same for every session, and says whether this is one.
    fn fill_from_catalog(&self, name: &str, rows: &mut Rows) -> bool {
        match name {
            "pg_aggregate" => pg_routines::pg_aggregate(&self.catalog, rows),
            "pg_am" => pg_objects::pg_am(rows),
            "pg_attrdef" => self.pg_attrdef(rows),
            "pg_attribute" => self.pg_attribute(rows),
            "pg_auth_members" => self.pg_auth_members(rows),
            "pg_default_acl" => self.pg_default_acl(rows),
            "pg_group" => self.pg_group(rows),
            "pg_policy" => self.pg_policy(rows),
            "pg_shseclabel" => self.pg_shseclabel(rows),
            "pg_cast" => pg_types::pg_cast(rows),
            "pg_range" => pg_types::pg_range(rows),
            "pg_class" => self.pg_class(rows),
            "pg_ts_config" => pg_objects::pg_ts_config(rows),
            "pg_collation" => pg_objects::pg_collation(self, rows),
            "pg_constraint" => self.pg_constraint(rows),
            "pg_database" => self.pg_database(rows),
            "pg_depend" => self.pg_depend(rows),
            "pg_description" => self.pg_description(rows),
            "pg_enum" => self.pg_enum(rows),
            "pg_extension" => self.pg_extension(rows),
            "pg_index" => self.pg_index(rows),
            "pg_language" => pg_objects::pg_language(rows),
            "pg_opclass" => pg_types::pg_opclass(rows),
            "pg_operator" => pg_routines::pg_operator(rows),
            "pg_proc" => self.pg_proc(rows),
            "pg_rewrite" => self.pg_rewrite(rows),
            "pg_sequence" => self.pg_sequence(rows),
            "pg_tablespace" => pg_objects::pg_tablespace(rows),
            "pg_trigger" => self.pg_trigger(rows),
            "pg_type" => self.pg_type(rows),
            _ => return false,
        }
        true
    }

    /// Fills a relation that shows the node's state, or text that depends on the search path.
    fn fill_from_session(&self, name: &str, rows: &mut Rows) -> Result<()> {
        match name {
            "pg_seclabel" => self.pg_seclabel(rows)?,
            "pg_seclabels" => self.pg_seclabels(rows)?,
            "pg_authid" | "pg_roles" | "pg_shadow" | "pg_user" => self.pg_roles(name, rows),
            "pg_policies" => self.pg_policies(rows),
            "pg_available_extensions" => self.pg_available_extensions(rows),
            "pg_cursors" => self.pg_cursors(rows),
            "pg_db_role_setting" => self.pg_db_role_setting(rows),
            "pg_indexes" => self.pg_indexes(rows),
            "pg_locks" => self.pg_locks(rows),
            "pg_matviews" => self.pg_matviews(rows),
            "pg_namespace" => self.pg_namespace(rows),
            "pg_prepared_statements" => self.pg_prepared_statements(rows),
            "pg_sequences" => self.pg_sequences(rows)?,
            "pg_settings" => self.pg_settings(rows),
            "pg_stat_activity" => self.pg_stat_activity(rows),
            "pg_stat_database" => self.pg_stat_database(rows),
            "pg_stat_all_indexes" | "pg_stat_user_indexes" | "pg_statio_user_indexes" => {
                self.pg_stat_user_indexes(rows)
            }
            "pg_stat_all_tables"
            | "pg_stat_user_tables"
            | "pg_statio_all_tables"
            | "pg_statio_user_tables" => self.pg_stat_user_tables(rows),
            "pg_tables" => self.pg_tables(rows),
            "pg_timezone_names" => self.pg_timezone_names(rows),
            "pg_views" => self.pg_views(rows),
            _ => self.information_schema(name, rows),
        }
        Ok(())
    }
}
