//! What names mean: the search path, and the relations, types and functions that are found along it.

use std::sync::Arc;

use siding_query::VirtualRelation;
use siding_syntax::ast::{Name, TypeName};
use siding_tables::catalog::{Relation, TEMPORARY_SCHEMA, array_type_oid, row_type_oid};
use siding_tables::{Catalog, Oid, Table, TableLock, Wait};
use siding_values::{Error, Field, Function, Result, Type, bail, builtins, error};

use crate::runner::Runner;
use crate::{administration, extensions, functions, system};

pub const CATALOG_SCHEMA: Oid = 11;
pub const INFORMATION_SCHEMA: Oid = 13000;
pub const SIDING_SCHEMA: Oid = 15000;

/// The schemas that every database has, and that the catalog does not store.
pub const SYSTEM_SCHEMAS: [(Oid, &str); 4] = [
    (CATALOG_SCHEMA, "pg_catalog"),
    (INFORMATION_SCHEMA, "information_schema"),
    (SIDING_SCHEMA, "siding"),
    (TEMPORARY_SCHEMA, "pg_temp"),
];

/// What a relation's name stands for.
pub enum Found {
    Stored(Relation),
    System(siding_query::Relation),
}

impl Found {
    pub fn oid(&self) -> Oid {
        match self {
            Self::Stored(relation) => relation.oid(),
            Self::System(siding_query::Relation::Table(table)) => table.oid,
            Self::System(siding_query::Relation::View(view)) => view.oid,
            Self::System(siding_query::Relation::Virtual(relation)) => relation.oid,
        }
    }
}

/// Reads a list such as `public, "My Schema"` or `public.routes`. `None` if it is malformed.
pub fn split_identifiers(text: &str, separator: char) -> Option<Vec<String>> {
    let (mut names, mut rest) = (Vec::new(), text.trim());
    while !rest.is_empty() {
        let mut name = String::new();
        if !rest.starts_with('"') {
            let end = rest
                .find(|next: char| next == separator || next.is_whitespace())
                .unwrap_or(rest.len());
            (name, rest) = (
                Some(rest[..end].to_ascii_lowercase()).filter(|name| !name.is_empty())?,
                &rest[end..],
            );
        }
        while let Some(quoted) = rest.strip_prefix('"') {
            let (part, after) = quoted.split_once('"')?;
            name.extend([part, if after.starts_with('"') { "\"" } else { "" }]);
            rest = after;
        }
        name.truncate(name.floor_char_boundary(63));
        names.push(name);
        rest = rest.trim_start();
        if !rest.is_empty() {
            rest =
                Some(rest.strip_prefix(separator)?.trim_start()).filter(|rest| !rest.is_empty())?;
        }
    }
    Some(names)
}

/// Reads a name that may be qualified, as `regclass` does.
pub fn parse_name(text: &str) -> Result<Name> {
    let mut parts = split_identifiers(text, '.').unwrap_or_default();
    match (parts.pop(), parts.pop(), parts.pop()) {
        (Some(name), schema, database) if parts.is_empty() => Ok(Name {
            database,
            schema,
            ..Name::bare(name)
        }),
        _ => bail!(INVALID_NAME, "invalid name syntax"),
    }
}

/// A name as messages give it.
pub fn written(name: &Name) -> String {
    name.schema.as_ref().map_or_else(
        || name.name.clone(),
        |schema| format!("{schema}.{}", name.name),
    )
}

pub fn undefined_relation(name: &Name) -> Error {
    error!(
        UNDEFINED_TABLE,
        "relation \"{}\" does not exist",
        written(name)
    )
}

pub fn undefined_schema(name: &str) -> Error {
    error!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist")
}

/// The position of a column, or 42703.
pub fn column_position(table: &Table, name: &str) -> Result<usize> {
    let missing = || {
        error!(
            UNDEFINED_COLUMN,
            "column \"{name}\" of relation \"{}\" does not exist", table.name
        )
    };
    table.position(name).ok_or_else(missing)
}

fn schema_named(catalog: &Catalog, name: &str) -> Option<Oid> {
    let system = SYSTEM_SCHEMAS
        .iter()
        .find(|(_, known)| *known == name)
        .map(|(oid, _)| *oid);
    system.or_else(|| catalog.schema_named(name).map(|schema| schema.oid))
}

fn system_schema_name(oid: Oid) -> Option<&'static str> {
    SYSTEM_SCHEMAS
        .iter()
        .find(|(known, _)| *known == oid)
        .map(|(_, name)| *name)
}

impl Runner {
    pub fn schema_oid(&self, name: &str) -> Option<Oid> {
        schema_named(&self.catalog(), name)
    }

    pub fn schema_name(&self, oid: Oid) -> Option<String> {
        system_schema_name(oid)
            .map(str::to_owned)
            .or_else(|| Some(self.catalog().schema(oid)?.name.clone()))
    }

    /// The schemas that `search_path` names, that exist and that the role may use. `"$user"` never means `siding`.
    pub fn explicit_search_path(&self) -> Vec<Oid> {
        let catalog = self.catalog();
        let find = |name: &String| match name.as_str() {
            "$user" => catalog
                .schema_named(&self.current_user())
                .map(|schema| schema.oid),
            name => schema_named(&catalog, name),
        };
        let (values, authority) = (self.values(), self.authority());
        let found = values.search_path.iter().filter_map(find);
        found
            .filter(|it| authority.may_use_schema(*it, &catalog))
            .collect()
    }

    /// The same after the temporary schema and `pg_catalog`, unless it gives them places of their own.
    pub fn search_path(&self) -> Vec<Oid> {
        let mut path = self.explicit_search_path();
        for implicit in [CATALOG_SCHEMA, TEMPORARY_SCHEMA] {
            if !path.contains(&implicit) {
                path.insert(0, implicit);
            }
        }
        path
    }

    /// The schemas in which to look for a name: none if it names one that does not exist.
    pub fn schemas_for(&self, name: &Name) -> Result<Vec<Oid>> {
        if name
            .database
            .as_ref()
            .is_some_and(|database| *database != self.engine().database_name)
        {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cross-database references are not implemented: {}",
                written(name)
            );
        }
        Ok(name.schema.as_ref().map_or_else(
            || self.search_path(),
            |schema| Vec::from_iter(self.schema_oid(schema)),
        ))
    }

    /// Fails if the name is qualified by a schema that does not exist.
    pub fn check_schema_of(&self, name: &Name) -> Result<()> {
        match &name.schema {
            Some(schema) if self.schema_oid(schema).is_none() => {
                Err(name.position.blame(undefined_schema(schema)))
            }
            _ => Ok(()),
        }
    }

    /// The schema in which an object of this name is created.
    pub fn creation_schema(&self, name: &Name, temporary: bool) -> Result<Oid> {
        self.check_schema_of(name)?;
        let schema = match (&name.schema, temporary) {
            (Some(_), _) => self.schemas_for(name)?.first().copied(),
            (None, true) => Some(TEMPORARY_SCHEMA),
            (None, false) => self.explicit_search_path().first().copied(),
        };
        let schema = match schema {
            None => bail!(
                INVALID_SCHEMA_NAME,
                "no schema has been selected to create in"
            ),
            Some(TEMPORARY_SCHEMA) => TEMPORARY_SCHEMA,
            Some(_) if temporary => {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot create temporary relation in non-temporary schema"
                )
            }
            Some(schema) => match system_schema_name(schema) {
                Some(system) => bail!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied to create \"{system}.{}\"",
                    name.name
                ),
                None => schema,
            },
        };
        self.check_may_create_in(schema).map(|()| schema)
    }

    pub fn find_relation(&self, name: &Name) -> Result<Option<Found>> {
        let catalog = self.catalog();
        let find = |schema| match system_schema_name(schema) {
            None | Some("pg_temp") => catalog
                .relation_named(schema, &name.name)
                .cloned()
                .map(Found::Stored),
            Some("siding") => administration::relation(&name.name).map(Found::System),
            Some(schema) => system::relation(schema, &name.name).map(Found::System),
        };
        let found = self.schemas_for(name)?.into_iter().find_map(find);
        let is_pg_dump = || self.is_pg_dump() && self.depth.get() == 0;
        if name.only.0
            && found
                .as_ref()
                .is_some_and(|it| catalog.was_partitioned(it.oid()))
            && !is_pg_dump()
        {
            return Err(Error::unsupported(
                "ONLY on a table that was imported with partitions",
            ));
        }
        Ok(found)
    }

    /// What a query reads under this name.
    pub fn readable_relation(&self, name: &Name) -> Result<siding_query::Relation> {
        use siding_query::Relation as Readable;
        let missing = || {
            name.position
                .blame(crate::missing::relation(name).unwrap_or_else(|| undefined_relation(name)))
        };
        Ok(match self.find_relation(name)?.ok_or_else(missing)? {
            Found::System(relation) => relation,
            Found::Stored(Relation::Table(table)) => Readable::Table(table),
            Found::Stored(Relation::View(view)) => Readable::View(view),
            Found::Stored(Relation::Index(_)) => {
                bail!(WRONG_OBJECT_TYPE, "\"{}\" is an index", name.name)
            }
            Found::Stored(Relation::Sequence(sequence)) => {
                let columns = [
                    ("last_value", Type::INT8),
                    ("log_cnt", Type::INT8),
                    ("is_called", Type::BOOL),
                ];
                Readable::Virtual(Arc::new(VirtualRelation {
                    key: None,
                    oid: sequence.oid,
                    schema: self.schema_name(sequence.schema).unwrap_or_default(),
                    name: sequence.name.clone(),
                    columns: columns.map(|(name, ty)| Field::new(name, ty)).into(),
                }))
            }
        })
    }

    /// Finds a user's relation and locks it (for an index, its table). The name may mean another by the time that the
    /// lock is granted, so it is looked up again.
    pub fn lock_relation(
        &self,
        name: &Name,
        mode: TableLock,
        wait: Wait,
    ) -> Result<Option<Relation>> {
        let mut locked = None;
        loop {
            let relation = match self.find_relation(name)? {
                None => return Ok(None),
                Some(Found::Stored(relation)) if locked == Some(relation.oid()) => {
                    return Ok(Some(relation));
                }
                Some(Found::Stored(relation)) => relation,
                Some(Found::System(_)) => {
                    bail!(
                        INSUFFICIENT_PRIVILEGE,
                        "permission denied: \"{}\" is a system catalog",
                        name.name
                    )
                }
            };
            if locked.is_some() && mode > TableLock::RowExclusive {
                self.check_successor(&relation)?;
            }
            let target = if let Relation::Index(index) = &relation {
                index.table
            } else {
                relation.oid()
            };
            self.transaction.lock_table(target, mode, wait)?;
            locked = Some(relation.oid());
        }
    }

    /// Finds a table and locks it.
    pub fn lock_table(&self, name: &Name, mode: TableLock) -> Result<Arc<Table>> {
        let table = self.lock_any_table(name, mode)?;
        if table.materialized.is_some() {
            bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table", name.name);
        }
        Ok(table)
    }

    /// Finds a table or a materialized view, and locks it.
    pub fn lock_any_table(&self, name: &Name, mode: TableLock) -> Result<Arc<Table>> {
        self.check_schema_of(name)?;
        match self.lock_relation(name, mode, Wait::Block)? {
            Some(Relation::Table(table)) => Ok(table),
            Some(_) => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table", name.name),
            None => Err(undefined_relation(name)),
        }
    }

    /// The current version of a table that is known to exist.
    pub fn table(&self, oid: Oid) -> Result<Arc<Table>> {
        self.catalog()
            .table(oid)
            .cloned()
            .ok_or_else(|| error!(UNDEFINED_TABLE, "the table was dropped meanwhile"))
    }

    pub fn find_type(&self, name: &Name) -> Result<Option<Type>> {
        let catalog = self.catalog();
        let own = |schema, name| match catalog.type_named(schema, name) {
            Some(user_type) => self.type_by_oid(user_type.oid()),
            None => self.type_by_oid(row_type_oid(catalog.relation_named(schema, name)?.oid())),
        };
        let built_in = || Type::from_name(&name.name);
        let of_extension = |schema| {
            built_in().filter(|ty| {
                extensions::of_type(&catalog, ty).is_some_and(|found| found.schema == schema)
            })
        };
        let find = |schema| match schema {
            // Stored SQL names an extension's type by where it really is.
            CATALOG_SCHEMA => {
                built_in().filter(|ty| name.schema.is_some() || !extensions::is_extension_type(ty))
            }
            _ if let Some(ty) = of_extension(schema) => Some(ty),
            _ => own(schema, &name.name)
                .or_else(|| own(schema, name.name.strip_prefix('_')?)?.array().ok()),
        };
        let schemas = self.schemas_for(name)?;
        let users = schemas
            .iter()
            .find_map(|&schema| catalog.type_named(schema, &name.name));
        if let Some(earlier) = users.filter(|it| catalog.precedes_builtin(it.oid())) {
            return Ok(self.type_by_oid(earlier.oid()));
        }
        Ok(schemas.into_iter().find_map(find))
    }

    /// `name%ROWTYPE`, in which no built-in type hides a relation.
    pub fn row_type_named(&self, name: &Name) -> Result<Type> {
        if let Some(Found::Stored(relation)) = self.find_relation(name)?
            && let Some(row_type) = siding_query::row_type(&self.catalog(), relation.oid())
        {
            return Ok(row_type);
        }
        self.find_type(name)?
            .ok_or_else(|| undefined_relation(name))
    }

    pub fn resolve_type(&self, written_type: &TypeName) -> Result<Type> {
        let name = &written_type.name;
        let Some(mut ty) = self.find_type(name)? else {
            self.check_schema_of(name)?;
            let undefined = || {
                error!(
                    UNDEFINED_OBJECT,
                    "type \"{}\" does not exist",
                    written(name)
                )
            };
            return Err(name
                .position
                .blame(crate::missing::data_type(name).unwrap_or_else(undefined)));
        };
        if !written_type.modifiers.is_empty() {
            ty = ty.with_modifiers(&written_type.modifiers)?;
        }
        if written_type.array {
            ty.array()
        } else {
            Ok(ty)
        }
    }

    /// `relation.column%TYPE`.
    pub fn column_type(&self, relation: &Name, column: &str) -> Result<Type> {
        let row_type = self.row_type_named(relation)?;
        let found = row_type
            .fields()
            .unwrap_or_default()
            .iter()
            .find(|field| field.name == column);
        let missing = || {
            error!(
                UNDEFINED_COLUMN,
                "column \"{column}\" of relation \"{}\" does not exist", relation.name
            )
        };
        Ok(found.ok_or_else(missing)?.ty.clone())
    }

    /// Any type: built in, a user's, a relation's row type, or an array of one.
    pub fn type_by_oid(&self, oid: Oid) -> Option<Type> {
        let row_type =
            |oid: Oid| siding_query::row_type(&self.catalog(), oid.checked_sub(row_type_oid(0))?);
        let array_of_rows = || row_type(oid.checked_sub(array_type_oid(0))?)?.array().ok();
        Type::from_oid(oid)
            .or_else(|| self.catalog().data_type(oid))
            .or_else(|| row_type(oid))
            .or_else(array_of_rows)
    }

    /// Whether a bare name could as well mean a user's function as an extension's, since neither is on the search path.
    pub fn is_off_path_beside_a_namesake(&self, name: &Name) -> bool {
        let catalog = self.catalog();
        let Some(extension) = extensions::of_own_function(&catalog, &name.name) else {
            return false;
        };
        let path = self.search_path();
        let mut others = catalog.schemas().filter(|it| !path.contains(&it.oid));
        name.schema.is_none()
            && !path.contains(&extension.schema)
            && others.any(|it| !catalog.functions_named(it.oid, &name.name).is_empty())
    }

    pub fn functions_named(&self, name: &Name) -> Result<Vec<Arc<Function>>> {
        self.check_schema_of(name)?;
        let catalog = self.catalog();
        let mut found = Vec::new();
        for schema in self.schemas_for(name)? {
            if let Some(system) = system_schema_name(schema).filter(|_| schema != TEMPORARY_SCHEMA)
            {
                let libraries = [builtins(), functions::library(), system::functions()];
                let named = libraries
                    .into_iter()
                    .flat_map(|library| library.named(&name.name));
                let is_there = |function: &&Arc<Function>| {
                    function.schema == system && !extensions::is_dormant(&catalog, &name.name)
                };
                found.extend(named.filter(is_there).cloned());
            } else if schema != TEMPORARY_SCHEMA || name.schema.is_some() {
                if name.schema.is_some()
                    && extensions::of_function(&catalog, &name.name)
                        .is_some_and(|it| it.schema == schema)
                {
                    found.extend(extensions::compiled_functions(&name.name).cloned());
                }
                for function in catalog.functions_named(schema, &name.name) {
                    if !function.routine.is_procedure || self.binding_call.get() {
                        found.push(Arc::new(self.signature(function)?));
                    }
                }
            }
        }
        // Of those with the same parameters, the first counts.
        found.sort_by_key(|function| !catalog.precedes_builtin(function.oid));
        // An extension's functions have the place of its schema, or the last if that is not on the path.
        if let Some(extension) = extensions::of_own_function(&catalog, &name.name) {
            let schemas = self.schemas_for(name)?;
            let earlier = Vec::from_iter(
                schemas
                    .iter()
                    .copied()
                    .take_while(|it| *it != extension.schema),
            );
            found.sort_by_key(|it| {
                !catalog
                    .function(it.oid)
                    .is_some_and(|it| earlier.contains(&it.schema))
            });
        }
        Ok(found)
    }
}
