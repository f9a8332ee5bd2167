//! Finds the object that DROP, COMMENT or ALTER names.

use siding_syntax::ast::{Name, Object, RelationKind, RoutineKind};
use siding_tables::catalog::{Definition, Relation, Routine};
use siding_tables::{Oid, TableLock, Wait};
use siding_values::{Error, Result, SqlState, bail, error};

use super::{constraint, policy, routine};
use crate::names::{column_position, undefined_relation, undefined_schema, written};
use crate::runner::Runner;

/// The word after DROP or ALTER in a statement about this object.
pub fn noun(object: &Object) -> &'static str {
    match object {
        Object::Relation(RelationKind::Table, _)
        | Object::Column { .. }
        | Object::Constraint { .. } => "table",
        Object::Relation(RelationKind::View, _) => "view",
        Object::Relation(RelationKind::MaterializedView, _) => "materialized view",
        Object::Relation(RelationKind::Index, _) => "index",
        Object::Relation(RelationKind::Sequence, _) => "sequence",
        Object::Trigger { .. } => "trigger",
        Object::Policy { .. } => "policy",
        Object::Schema(_) => "schema",
        Object::Type(_) => "type",
        Object::Domain(_) | Object::DomainConstraint { .. } => "domain",
        Object::Function(signature) if signature.kind == RoutineKind::Function => "function",
        Object::Function(signature) if signature.kind == RoutineKind::Procedure => "procedure",
        Object::Function(signature) if signature.kind == RoutineKind::Aggregate => "aggregate",
        Object::Function(_) => "routine",
        Object::Collation(_) => "collation",
        Object::Extension(_) => "extension",
        Object::Database(_) => "database",
        Object::Role(_) => "role",
    }
}

pub fn noun_of(relation: &Relation) -> &'static str {
    noun(&Object::Relation(kind_of(relation), Name::default()))
}

pub fn noun_of_routine(routine: &Routine) -> &'static str {
    match routine.aggregate {
        Some(_) => "aggregate",
        None if routine.is_procedure => "procedure",
        None => "function",
    }
}

fn kind_of(relation: &Relation) -> RelationKind {
    match relation {
        Relation::Table(table) if table.materialized.is_some() => RelationKind::MaterializedView,
        Relation::Table(_) => RelationKind::Table,
        Relation::Index(_) => RelationKind::Index,
        Relation::Sequence(_) => RelationKind::Sequence,
        Relation::View(_) => RelationKind::View,
    }
}

/// Whether this is an error that IF EXISTS turns into a notice.
fn is_absence(error: &Error) -> bool {
    use SqlState as State;
    matches!(
        error.state,
        State::UNDEFINED_TABLE
            | State::UNDEFINED_OBJECT
            | State::UNDEFINED_FUNCTION
            | State::INVALID_SCHEMA_NAME
    )
}

impl Runner {
    fn relation_to_change(&self, name: &Name, mode: TableLock) -> Result<Relation> {
        self.check_schema_of(name)?;
        self.lock_relation(name, mode, Wait::Block)?
            .ok_or_else(|| undefined_relation(name))
    }

    /// The OID of an object that exists, with the relation that it is, or is part of, locked.
    pub(super) fn locked_object(&self, object: &Object, mode: TableLock) -> Result<Oid> {
        Ok(match object {
            Object::Relation(kind, name) => {
                let (relation, noun) = (self.relation_to_change(name, mode)?, noun(object));
                if kind_of(&relation) != *kind {
                    bail!(
                        WRONG_OBJECT_TYPE,
                        "\"{}\" is not {} {noun}",
                        name.name,
                        if noun == "index" { "an" } else { "a" }
                    );
                }
                relation.oid()
            }
            Object::Column { table, name } => {
                let table = self.lock_any_table(table, mode)?;
                table.columns[column_position(&table, name)?].oid
            }
            Object::Constraint { table, name } => {
                constraint::named(&*self.lock_table(table, mode)?, name)?.oid
            }
            Object::Trigger { table, name } => {
                let table = self.relation_to_change(table, mode)?.oid();
                routine::trigger_named(&self.catalog(), table, name)?.oid
            }
            Object::Policy { table, name } => {
                let table = self.lock_table(table, mode)?;
                policy::policy_named(&self.catalog(), &table, name)?.oid
            }
            Object::Schema(name) => match self.catalog().schema_named(name) {
                Some(schema) => schema.oid,
                None if self.schema_oid(name).is_some() => {
                    bail!(
                        INSUFFICIENT_PRIVILEGE,
                        "schema {name} belongs to the system"
                    )
                }
                None => return Err(undefined_schema(name)),
            },
            Object::Type(name) => self.user_type(name)?.oid(),
            Object::Domain(name) => self.domain(name)?.oid,
            Object::Function(signature) => self.function(signature)?.oid,
            Object::Collation(name) => self.users_collation(name)?,
            Object::Extension(name) => self.extension(name)?,
            Object::DomainConstraint { .. } | Object::Database(_) | Object::Role(_) => {
                return Err(Error::unsupported(format_args!(
                    "this statement about a {}",
                    noun(object)
                )));
            }
        })
    }

    pub(super) fn object(&self, object: &Object) -> Result<Oid> {
        self.locked_object(object, TableLock::ShareUpdateExclusive)
    }

    /// What ALTER is about, unless it is absent and that is allowed. ALTER TABLE and INDEX take any relation.
    pub(super) fn object_to_alter(
        &self,
        object: &Object,
        if_exists: bool,
    ) -> Result<Option<Definition>> {
        let found = match object {
            Object::Relation(RelationKind::Table | RelationKind::Index, name) => self
                .relation_to_change(name, TableLock::AccessExclusive)
                .map(|relation| relation.oid()),
            _ => self.locked_object(object, TableLock::AccessExclusive),
        };
        match found {
            Ok(oid) => Ok(self.catalog().definition(oid)),
            Err(error) => {
                let skip =
                    if_exists && is_absence(&error) && error.state != SqlState::UNDEFINED_OBJECT;
                self.fail_or_skip(error, skip).map(|()| None)
            }
        }
    }

    pub(super) fn drop_objects(
        &self,
        objects: &[Object],
        if_exists: bool,
        cascade: bool,
    ) -> Result<()> {
        let mut found = Vec::new();
        for object in objects {
            match (
                self.locked_object(object, TableLock::AccessExclusive),
                object,
            ) {
                (Ok(oid), _) => found.push(oid),
                (Err(error), Object::Relation(kind, name))
                    if error.state == SqlState::UNDEFINED_TABLE =>
                {
                    let state = if *kind == RelationKind::Index {
                        SqlState::UNDEFINED_OBJECT
                    } else {
                        error.state
                    };
                    self.fail_or_skip(
                        Error::new(
                            state,
                            format!("{} \"{}\" does not exist", noun(object), name.name),
                        ),
                        if_exists,
                    )?;
                }
                (Err(error), _) => {
                    self.fail_or_skip(error.clone(), if_exists && is_absence(&error))?
                }
            }
        }
        // The others may be temporary, and the statement has still found some of its work done.
        if found.len() < objects.len() && !objects.iter().all(|it| self.is_temporary_object(it)) {
            self.transaction.note_schema_attempt();
        }
        let catalog = self.catalog();
        found
            .iter()
            .filter_map(|oid| catalog.table(*oid))
            .try_for_each(|table| self.check_not_in_use(table, "DROP TABLE"))?;
        self.drop_with_dependents(found, cascade)
    }

    pub(super) fn comment(&self, object: &Object, text: Option<&str>) -> Result<()> {
        let (oid, part) = match object {
            // Old dumps give the built-in extension the comment that it has.
            Object::Extension(name) if name == "plpgsql" => return Ok(()),
            Object::Column { table, .. }
                if self.find_relation(table)?.is_none() && self.find_type(table)?.is_some() =>
            {
                return Err(Error::unsupported("a comment on a field of a type"));
            }
            Object::Column { table, name } => {
                match self.relation_to_change(table, TableLock::ShareUpdateExclusive)? {
                    Relation::View(view) => {
                        let missing = || {
                            error!(
                                UNDEFINED_COLUMN,
                                "column \"{name}\" of relation \"{}\" does not exist",
                                written(table)
                            )
                        };
                        (
                            view.oid,
                            view.query
                                .columns
                                .iter()
                                .position(|(known, _)| known == name)
                                .ok_or_else(missing)? as i16
                                + 1,
                        )
                    }
                    _ => (self.object(object)?, 0),
                }
            }
            _ => (self.object(object)?, 0),
        };
        self.transaction.set_comment(
            oid,
            part,
            text.filter(|text| !text.is_empty()).map(str::to_owned),
        )
    }
}
