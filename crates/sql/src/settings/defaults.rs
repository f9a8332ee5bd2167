//! The values that settings have when a session starts: `ALTER DATABASE .. SET` and `ALTER ROLE .. SET`.
//!
//! The database's are part of the schema, and so the same on every node. A role's are wherever the role is.

use siding_syntax::ast::{self, SetValue};
use siding_tables::Catalog;
use siding_tables::catalog::{Definition, ObjectKind, Setting};
use siding_values::{Error, Result, bail};

use super::{Values, table};
use crate::runner::Runner;

/// These decide a session's rights, which a schema that came from another node must not.
const RIGHTS: [&str; 3] = ["role", "session_authorization", "session_replication_role"];

impl Values {
    pub fn use_database_path(&mut self, catalog: &Catalog) {
        if let Some(path) = catalog.settings().find(|it| it.name == "search_path") {
            // One that is not valid leaves the usual path, as it does for a client.
            self.set(&path.name, &path.value).ok();
        }
    }

    /// For a session with no client: searches the database's path, and then every other schema, since
    /// a function may have been written for a path that only some role or session has.
    pub fn find_names_as_clients_do(&mut self, catalog: &Catalog) {
        self.use_database_path(catalog);
        let mut path = self.search_path.to_vec();
        for schema in catalog.schemas() {
            if !path.contains(&schema.name) {
                path.push(schema.name.clone());
            }
        }
        self.search_path = path.into();
    }

    /// Puts the database's defaults in force, and then the role's.
    pub fn apply_defaults<'a>(
        &mut self,
        catalog: &'a Catalog,
        of_role: impl Iterator<Item = (&'a String, &'a String)>,
    ) {
        let of_database = catalog
            .settings()
            .map(|setting| (&setting.name, &setting.value));
        for (name, value) in of_database.chain(of_role) {
            if !RIGHTS.contains(&name.to_ascii_lowercase().as_str())
                && let Err(error) = self.set(name, value)
            {
                tracing::warn!("a session starts without its default for {name}: {error}");
            }
        }
    }
}

impl Runner {
    /// Sets or resets one default, or with no setting resets all.
    pub fn set_default(
        &self,
        database: Option<&str>,
        role: Option<&ast::Role>,
        setting: Option<&(String, SetValue)>,
    ) -> Result<()> {
        if let Some(other) = database.filter(|name| *name != self.engine().database_name) {
            bail!(INVALID_CATALOG_NAME, "database \"{other}\" does not exist");
        }
        let name = setting.map(|(name, _)| {
            table::find(name).map_or(name.to_ascii_lowercase(), |it| it.name.to_owned())
        });
        let value = setting
            .map(|(name, value)| self.setting_text(name, value))
            .transpose()?
            .flatten();
        let new = name.clone().zip(value);
        if let Some((name, value)) = &new {
            if RIGHTS.contains(&name.as_str()) {
                return Err(Error::unsupported(format_args!("a default for {name}")));
            }
            Values::clone(&self.values()).set(name, value)?;
        }
        let is_replaced = |other: &String| name.as_ref().is_none_or(|name| name == other);
        match role {
            Some(role) => self.change_role_settings(role, is_replaced, new),
            None => self.change_database_settings(is_replaced, new),
        }
    }

    fn change_database_settings(
        &self,
        is_replaced: impl Fn(&String) -> bool,
        new: Option<(String, String)>,
    ) -> Result<()> {
        self.check_superuser("alter the database")?;
        self.check_own_code("alter the database")?;
        let catalog = self.catalog();
        let mut replaced = catalog
            .settings()
            .filter(|setting| is_replaced(&setting.name))
            .map(|setting| setting.oid);
        if let Some((name, value)) = new {
            let oid = replaced.next().map_or_else(
                || self.transaction.new_oid(ObjectKind::Setting, 0, &name),
                Ok,
            )?;
            self.transaction
                .define(Definition::Setting(Setting { oid, name, value }), self)?;
        }
        replaced.try_for_each(|oid| self.transaction.drop_object(oid))
    }
}
