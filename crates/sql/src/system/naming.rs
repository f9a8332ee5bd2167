//! From OIDs to names and back: `regclass` and its kin, `format_type`, and what the search path makes visible.
//!
//! As in PostgreSQL, a name is written with its schema only if the search path would not find the object without it.

use siding_query::Host;
use siding_syntax::ast::{self, Name};
use siding_tables::Oid;
use siding_tables::catalog::{TEMPORARY_SCHEMA, row_type_oid};
use siding_values::{
    Error, Result, SearchConfiguration, Type, UNACCENT_DICTIONARY, bail, error, oid,
    quote_identifier,
};

use super::routines::{self, ListedRoutine};
use super::{Reader, pg_objects};
use crate::extensions;
use crate::names::{SYSTEM_SCHEMAS, parse_name, undefined_relation, undefined_schema};
use crate::runner::Runner;

/// Reads a name as a value of `regclass` or one of its kin.
pub(crate) fn object_oid(runner: &Runner, ty: &Type, text: &str) -> Result<Oid> {
    let reader = Reader::new(runner);
    match ty.oid() {
        oid::REGCLASS => reader.find_relation(&parse_name(text)?),
        oid::REGTYPE => Ok(runner
            .data_type(&siding_syntax::parse_type_name(text)?)?
            .oid()),
        oid::REGPROC => reader.find_only_routine(text),
        oid::REGPROCEDURE => reader.find_routine(text),
        oid::REGCONFIG => SearchConfiguration::named(text).map(|it| it.oid),
        oid::REGDICTIONARY if parse_name(text)?.name == "unaccent" => Ok(UNACCENT_DICTIONARY),
        oid::REGNAMESPACE => reader.find_schema(&bare_name(text)?),
        oid::REGROLE => reader.find_role(&bare_name(text)?),
        oid::REGCOLLATION => {
            let name = parse_name(text)?;
            match pg_objects::collation_oid(&name.name) {
                Some(oid) => Ok(oid),
                None => Ok(runner.find_collation(&name)?.map_or(0, |it| it.oid)),
            }
        }
        _ => Err(Error::unsupported(format_args!("reading a name as {ty}"))),
    }
}

/// The text of a value of `regclass` or one of its kin.
pub(crate) fn object_name(runner: &Runner, ty: &Type, object: Oid) -> Option<String> {
    let reader = Reader::new(runner);
    match ty.oid() {
        oid::REGCLASS => reader.relation_name(object).map(|name| name.to_string()),
        oid::REGTYPE => reader
            .runner
            .type_by_oid(object)
            .map(|ty| reader.plain_type_name(&ty)),
        oid::REGPROC => reader.routine(object).map(|routine| {
            let is_alone = reader
                .visible_routines(&Name::bare(routine.name))
                .is_ok_and(|found| found.len() == 1);
            reader
                .qualified_unless(
                    is_alone && reader.is_routine_visible(&routine),
                    routine.schema,
                    routine.name,
                )
                .to_string()
        }),
        oid::REGPROCEDURE => reader.routine(object).map(|routine| {
            let types: Vec<_> = routine
                .routine
                .inputs()
                .map(|input| reader.plain_type_name(&input.data_type))
                .collect();
            format!("{}({})", reader.routine_name(&routine), types.join(","))
        }),
        oid::REGOPER | oid::REGOPERATOR => {
            let operator = routines::declared()
                .find(|function| function.oid == object && function.is_operator())?;
            let types: Vec<_> = operator.arguments.iter().map(Type::to_string).collect();
            Some(format!("{}({})", operator.name, types.join(",")))
        }
        oid::REGCONFIG => SearchConfiguration::with_oid(object)
            .ok()
            .map(|it| it.name.to_owned()),
        oid::REGDICTIONARY if object == UNACCENT_DICTIONARY => {
            let schema = crate::extensions::of_function(&reader.catalog, "unaccent")?.schema;
            Some(
                reader
                    .qualified_unless(runner.search_path().contains(&schema), schema, "unaccent")
                    .to_string(),
            )
        }
        oid::REGNAMESPACE => reader.schema_name(object).map(quote_identifier),
        oid::REGROLE => reader.role_name(object).map(|name| quote_identifier(&name)),
        oid::REGCOLLATION => reader.collation_name(object).map(|name| name.to_string()),
        _ => None,
    }
}

fn bare_name(text: &str) -> Result<String> {
    match parse_name(text)? {
        Name {
            schema: None, name, ..
        } => Ok(name),
        _ => bail!(INVALID_NAME, "invalid name syntax"),
    }
}

impl Reader<'_> {
    pub(super) fn schema_name(&self, schema: Oid) -> Option<&str> {
        let system = SYSTEM_SCHEMAS
            .iter()
            .find(|(oid, _)| *oid == schema)
            .map(|(_, name)| *name);
        system.or_else(|| {
            self.catalog
                .schema(schema)
                .map(|schema| schema.name.as_str())
        })
    }

    /// Every schema, the temporary one only while something is in it.
    pub(super) fn schemas(&self) -> impl Iterator<Item = (Oid, &str)> {
        let has_temporary = self
            .catalog
            .relations()
            .any(|found| self.catalog.schema_of(found) == TEMPORARY_SCHEMA);
        let system = SYSTEM_SCHEMAS
            .into_iter()
            .filter(move |(oid, _)| *oid != TEMPORARY_SCHEMA || has_temporary);
        system.chain(
            self.catalog
                .schemas()
                .map(|schema| (schema.oid, schema.name.as_str())),
        )
    }

    pub(super) fn find_schema(&self, name: &str) -> Result<Oid> {
        self.runner
            .schema_oid(name)
            .ok_or_else(|| undefined_schema(name))
    }

    pub(super) fn database_name(&self) -> &str {
        &self.runner.engine().database_name
    }

    pub(super) fn qualified(&self, schema: Oid, name: &str) -> Name {
        Name::qualified(self.schema_name(schema).unwrap_or_default(), name)
    }

    pub(super) fn collation_name(&self, oid: Oid) -> Option<Name> {
        let Some(own) = self.catalog.collations().find(|it| it.oid == oid) else {
            return pg_objects::collation_name(oid).map(Name::bare);
        };
        let visible = self.runner.find_collation(&Name::bare(&own.name));
        let is_visible = matches!(visible, Ok(Some(found)) if found.oid == oid);
        Some(self.qualified_unless(is_visible, own.schema, &own.name))
    }

    fn qualified_unless(&self, is_visible: bool, schema: Oid, name: &str) -> Name {
        if is_visible {
            Name::bare(name)
        } else {
            self.qualified(schema, name)
        }
    }

    pub(super) fn find_relation(&self, name: &Name) -> Result<Oid> {
        self.runner.check_schema_of(name)?;
        self.runner
            .find_relation(name)?
            .map(|found| found.oid())
            .ok_or_else(|| undefined_relation(name))
    }

    pub(super) fn relation_name(&self, oid: Oid) -> Option<Name> {
        let relation = self.relation(oid)?;
        let first = self
            .runner
            .find_relation(&Name::bare(relation.name))
            .ok()
            .flatten();
        Some(self.qualified_unless(
            first.is_some_and(|first| first.oid() == oid),
            relation.schema,
            relation.name,
        ))
    }

    /// The schema and name of a user's type as they are now. Those in a stored [`Type`] may predate a rename.
    pub(super) fn user_type_name(&self, oid: Oid) -> Option<(Oid, &str)> {
        let relation = || {
            self.relation(oid.checked_sub(row_type_oid(0))?)
                .filter(|found| found.row_type() == Some(oid))
        };
        let own = self
            .catalog
            .user_type(oid)
            .map(|ty| (ty.schema(), ty.name()));
        let of_extension = || {
            let ty = Type::from_oid(oid).filter(|ty| !ty.is_array())?;
            extensions::of_type(&self.catalog, &ty)
                .map(|extension| (extension.schema, extension.name.as_str()))
        };
        own.or_else(|| relation().map(|relation| (relation.schema, relation.name)))
            .or_else(of_extension)
    }

    pub(super) fn is_type_visible(&self, ty: &Type) -> bool {
        let element = ty
            .element()
            .filter(|_| ty.is_array())
            .unwrap_or_else(|| ty.clone());
        let Some((_, name)) = self.user_type_name(element.oid()) else {
            return true;
        };
        matches!(self.runner.find_type(&Name::bare(name)), Ok(Some(found)) if found.is(&element))
    }

    /// The name of a type with its modifier, as `format_type` gives it.
    pub(super) fn type_name(&self, ty: &Type) -> String {
        self.name_type_by(ty, Type::full_name)
    }

    /// The name of a type where no modifier can be given, as for an argument.
    pub(super) fn plain_type_name(&self, ty: &Type) -> String {
        self.name_type_by(ty, Type::to_string)
    }

    fn name_type_by(&self, ty: &Type, built_in: fn(&Type) -> String) -> String {
        if let Some(element) = ty.element().filter(|_| ty.is_array()) {
            return format!("{}[]", self.name_type_by(&element, built_in));
        }
        match self.user_type_name(ty.oid()) {
            Some((schema, name)) => self
                .qualified_unless(self.is_type_visible(ty), schema, name)
                .to_string(),
            None => built_in(ty),
        }
    }

    pub(super) fn type_syntax(&self, ty: &Type) -> ast::TypeName {
        let name = self.type_name(ty);
        let unparsed = |_| ast::TypeName {
            name: Name::bare(&name),
            modifiers: Vec::new(),
            array: false,
        };
        siding_syntax::parse_type_name(&name).unwrap_or_else(unparsed)
    }

    /// The functions that a name can mean, without those that others of the same signature hide.
    fn visible_routines(&self, name: &Name) -> Result<Vec<ListedRoutine<'_>>> {
        let mut found: Vec<ListedRoutine> = Vec::new();
        let schemas = self.runner.schemas_for(name)?.into_iter();
        let schemas = schemas.filter(|schema| *schema != TEMPORARY_SCHEMA || name.schema.is_some());
        for routine in schemas.flat_map(|schema| self.routines_named(schema, &name.name)) {
            if found
                .iter()
                .all(|earlier| earlier.input_types() != routine.input_types())
            {
                found.push(routine);
            }
        }
        Ok(found)
    }

    pub(super) fn is_routine_visible(&self, routine: &ListedRoutine) -> bool {
        let found = self.visible_routines(&Name::bare(routine.name));
        found.is_ok_and(|found| found.iter().any(|other| other.oid == routine.oid))
    }

    pub(super) fn routine_name(&self, routine: &ListedRoutine) -> Name {
        self.qualified_unless(
            self.is_routine_visible(routine),
            routine.schema,
            routine.name,
        )
    }

    /// The name of a function that is built in, which a dump must give as PostgreSQL has it if it is an extension's.
    pub(super) fn built_in_name(&self, name: &str) -> Name {
        self.name_in(extensions::of_function(&self.catalog, name), name)
    }

    /// The same for an operator. With no schema, PostgreSQL would silently compare `citext` as text.
    pub(super) fn operator_name(&self, symbol: &str, operands: &[Type]) -> Name {
        self.name_in(
            extensions::of_operator(&self.catalog, symbol, operands),
            symbol,
        )
    }

    fn name_in(&self, extension: Option<&siding_tables::catalog::Extension>, name: &str) -> Name {
        match extension {
            Some(found) => self.qualified_unless(
                self.runner.search_path().contains(&found.schema),
                found.schema,
                name,
            ),
            None => Name::bare(name),
        }
    }

    fn find_only_routine(&self, text: &str) -> Result<Oid> {
        match &self.visible_routines(&parse_name(text)?)?[..] {
            [] => bail!(UNDEFINED_FUNCTION, "function \"{text}\" does not exist"),
            [only] => Ok(only.oid),
            _ => bail!(
                AMBIGUOUS_FUNCTION,
                "more than one function named \"{text}\""
            ),
        }
    }

    /// Finds a function that is written with the types of its arguments.
    fn find_routine(&self, text: &str) -> Result<Oid> {
        let Some(bracket) = text.find('(') else {
            bail!(INVALID_TEXT_REPRESENTATION, "expected a left parenthesis")
        };
        let (name, arguments) = text.split_at(bracket);
        let statement =
            siding_syntax::parse_statement(&format!("COMMENT ON FUNCTION f{arguments}\nIS NULL"));
        let Ok(ast::Statement::Definition(definition)) = statement else {
            bail!(
                INVALID_TEXT_REPRESENTATION,
                "improper type name in \"{text}\""
            );
        };
        let ast::Definition::Comment {
            object: ast::Object::Function(signature),
            ..
        } = *definition
        else {
            bail!(
                INVALID_TEXT_REPRESENTATION,
                "improper type name in \"{text}\""
            );
        };
        let types = signature
            .arguments
            .iter()
            .flatten()
            .map(|name| Ok(self.runner.data_type(name)?.oid()));
        let types = types.collect::<Result<Vec<_>>>()?;
        let found = self
            .visible_routines(&parse_name(name)?)?
            .into_iter()
            .find(|found| found.input_types() == types);
        found
            .map(|routine| routine.oid)
            .ok_or_else(|| error!(UNDEFINED_FUNCTION, "function \"{text}\" does not exist"))
    }

    pub(super) fn find_role(&self, name: &str) -> Result<Oid> {
        let found = self.rights.role_named(name);
        found.ok_or_else(|| crate::roles::undefined_role(name))
    }

    pub(super) fn role_name(&self, oid: Oid) -> Option<String> {
        self.rights.name(oid).map(str::to_owned)
    }
}
