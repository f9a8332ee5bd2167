//! Who may run which statement of DDL.
//!
//! [`Runner::authorize`] comes before a statement takes any lock. What it cannot know from the text is checked where a name gets
//! its schema, and where a definition is stored. It passes over a name that means nothing, which the statement itself reports.

use siding_syntax::ast::{self, Definition as Written, Object, RelationKind};
use siding_tables::catalog::{Definition, Relation, TEMPORARY_SCHEMA};
use siding_tables::rights::{DATABASE, Kind, Privilege};
use siding_tables::{Catalog, Oid};
use siding_values::{Result, Type, bail};

use super::object::{noun_of, noun_of_routine};
use crate::names::{Found, undefined_relation, undefined_schema};
use crate::roles::permission_denied;
use crate::runner::Runner;

/// An object that has an owner of its own.
pub struct Owned {
    pub oid: Oid,
    pub noun: &'static str,
    pub name: String,
    /// 0 for a schema and for the database.
    pub schema: Oid,
    /// `None` if it has no privileges.
    pub kind: Option<Kind>,
}

impl Owned {
    pub fn of(definition: &Definition) -> Option<Self> {
        let (noun, name, schema, kind) = match definition {
            Definition::Table(it) if it.materialized.is_some() => {
                ("materialized view", &it.name, it.schema, Some(Kind::Table))
            }
            Definition::Table(it) => ("table", &it.name, it.schema, Some(Kind::Table)),
            Definition::View(it) => ("view", &it.name, it.schema, Some(Kind::Table)),
            Definition::Sequence(it) => ("sequence", &it.name, it.schema, Some(Kind::Sequence)),
            Definition::Function(it) => {
                let noun = noun_of_routine(&it.routine);
                (noun, &it.name, it.schema, Some(Kind::Function))
            }
            Definition::Enum(it) => ("type", &it.name, it.schema, Some(Kind::Type)),
            Definition::Domain(it) => ("type", &it.name, it.schema, Some(Kind::Type)),
            Definition::Composite(it) => ("type", &it.name, it.schema, Some(Kind::Type)),
            Definition::Schema(it) => ("schema", &it.name, 0, Some(Kind::Schema)),
            Definition::Collation(it) => ("collation", &it.name, it.schema, None),
            Definition::Extension(it) => ("extension", &it.name, it.schema, None),
            _ => return None,
        };
        Some(Self {
            oid: definition.oid(),
            noun,
            name: name.clone(),
            schema,
            kind,
        })
    }
}

/// The name in an object that may have a schema.
fn name_in(object: &Object) -> Option<&ast::Name> {
    match object {
        Object::Relation(_, name)
        | Object::Column { table: name, .. }
        | Object::Constraint { table: name, .. }
        | Object::Trigger { table: name, .. }
        | Object::Policy { table: name, .. }
        | Object::DomainConstraint { domain: name, .. }
        | Object::Type(name)
        | Object::Domain(name)
        | Object::Collation(name) => Some(name),
        Object::Function(signature) => Some(&signature.name),
        Object::Schema(_) | Object::Extension(_) | Object::Database(_) | Object::Role(_) => None,
    }
}

fn relation(name: &ast::Name) -> Object {
    Object::Relation(RelationKind::Table, name.clone())
}

impl Runner {
    /// The object with this OID, or for an index its table.
    pub(super) fn owned(&self, oid: Oid, catalog: &Catalog) -> Option<Owned> {
        if oid == DATABASE {
            return Some(Owned {
                oid,
                noun: "database",
                name: self.engine().database_name.clone(),
                schema: 0,
                kind: Some(Kind::Database),
            });
        }
        Owned::of(&catalog.definition(catalog.index(oid).map_or(oid, |it| it.table))?)
    }

    /// The OID of an object, or of the relation or domain that it is part of. It takes no lock.
    pub(super) fn find_object(&self, object: &Object) -> Result<Oid> {
        if let Some(name) = name_in(object) {
            self.check_schema_of(name)?;
            self.check_may_name(name)?;
        }
        Ok(match object {
            Object::Relation(_, name)
            | Object::Column { table: name, .. }
            | Object::Constraint { table: name, .. }
            | Object::Trigger { table: name, .. }
            | Object::Policy { table: name, .. } => {
                let found = self.find_relation(name)?;
                found.ok_or_else(|| undefined_relation(name))?.oid()
            }
            Object::Type(name)
            | Object::Domain(name)
            | Object::DomainConstraint { domain: name, .. } => self.user_type(name)?.oid(),
            Object::Function(signature) => self.function(signature)?.oid,
            Object::Collation(name) => self.users_collation(name)?,
            Object::Extension(name) => self.extension(name)?,
            Object::Schema(name) => self
                .schema_oid(name)
                .ok_or_else(|| undefined_schema(name))?,
            Object::Database(name) if *name == self.engine().database_name => DATABASE,
            Object::Database(name) => {
                bail!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist")
            }
            Object::Role(name) => self.role_id(&ast::Role::Named(name.clone()))?,
        })
    }

    pub(super) fn authorize(&self, statement: &Written) -> Result<()> {
        self.session.activity.check_alive()?;
        if self.authority().owns_everything() {
            return Ok(());
        }
        let owner_of = |object: &Object| self.check_owner_of(object, false).map(drop);
        match statement {
            Written::CreateTable(create) => {
                for element in &create.elements {
                    if let ast::TableElement::Like(model, _) = element {
                        self.check_any_on_name(model, &[Privilege::Select])?;
                    }
                }
                Ok(())
            }
            Written::AlterTable(alter) => {
                owner_of(&relation(&alter.name))?;
                for action in &alter.actions {
                    if let ast::TableAction::AddColumn { column, .. } = action
                        && let Ok(ty) = self.resolve_type(&column.type_name)
                    {
                        self.check_may_use_type(&ty)?;
                    }
                }
                Ok(())
            }
            Written::AlterSequence { name, .. } | Written::RefreshMaterializedView { name, .. } => {
                owner_of(&relation(name))
            }
            Written::CreatePolicy { policy, .. } | Written::AlterPolicy(policy) => {
                owner_of(&relation(&policy.table))
            }
            Written::AlterEnum { name, .. } | Written::AlterDomain { name, .. } => {
                owner_of(&Object::Type(name.clone()))
            }
            Written::AlterFunction { function, .. } => {
                owner_of(&Object::Function(function.clone()))
            }
            Written::SetOwner { object, owner } if self.keeps_owner(object, owner) => Ok(()),
            Written::SetSchema { object, .. }
            | Written::SetOwner { object, .. }
            | Written::Comment { object, .. }
            | Written::SecurityLabel { object, .. } => owner_of(object),
            Written::CreateIndex(create) => self.check_may_name_anew(&relation(&create.table)),
            Written::Rename { object, .. } => match object {
                Object::Relation(..) | Object::Function(_) | Object::Schema(_) => {
                    self.check_may_name_anew(object)
                }
                _ => owner_of(object),
            },
            Written::Drop {
                objects, if_exists, ..
            } => objects.iter().try_for_each(|object| {
                if let (Object::Policy { name, .. }, false) = (object, *if_exists)
                    && let Some(table) = self.catalog().table(self.find_object(object)?)
                {
                    super::policy::policy_named(&self.catalog(), table, name)?;
                }
                let is_part = matches!(object, Object::Trigger { .. } | Object::Policy { .. });
                self.check_owner_of(object, !is_part).map(drop)
            }),
            Written::CreateTrigger(create) => {
                self.check_any_on_name(&create.table, &[Privilege::Trigger])?;
                self.check_may_name(&create.function)
            }
            Written::CreateSchema { .. } => self.check_may_create_in(0),
            Written::CreateExtension { name, .. } if self.extension(name).is_err() => {
                self.check_may_create_in(0)
            }
            // The schema of the new name decides.
            Written::CreateTableAs(_)
            | Written::CreateView(_)
            | Written::CreateSequence { .. }
            | Written::CreateEnum { .. }
            | Written::CreateComposite { .. }
            | Written::CreateDomain(_)
            | Written::CreateFunction(_)
            | Written::CreateAggregate(_)
            | Written::CreateCollation { .. }
            | Written::CreateExtension { .. } => Ok(()),
            // Who may run these is part of what they do.
            Written::CreateRole { .. }
            | Written::AlterRole { .. }
            | Written::SetDefault { .. }
            | Written::DropRole { .. }
            | Written::Grant(_)
            | Written::GrantRole { .. }
            | Written::ReassignOwned { .. }
            | Written::DropOwned { .. } => Ok(()),
        }
    }

    /// Anybody may give anything but a relation to the owner that it has.
    fn keeps_owner(&self, object: &Object, heir: &ast::Role) -> bool {
        let rights = self.rights();
        let owner = self.find_object(object).ok().map(|it| rights.owner(it));
        rights.is_enabled()
            && !matches!(object, Object::Relation(..))
            && self.role_id(heir).is_ok_and(|it| Some(it) == owner)
    }

    /// Gives the object, if it exists. With `or_of_schema`, the owner of its schema passes too.
    fn check_owner_of(&self, object: &Object, or_of_schema: bool) -> Result<Option<Owned>> {
        name_in(object).map_or(Ok(()), |it| self.check_may_name(it))?;
        let found = self.find_object(object).ok();
        let found = found.filter(|_| !matches!(object, Object::Role(_)));
        let Some(owned) = found.and_then(|it| self.owned(it, &self.catalog())) else {
            return Ok(None);
        };
        if !(or_of_schema && self.owns_schema(owned.schema)) {
            self.check_owner(owned.oid)?;
        }
        Ok(Some(owned))
    }

    fn owns_schema(&self, schema: Oid) -> bool {
        self.catalog().schema(schema).is_some() && self.authority().owns(schema)
    }

    pub fn check_owner(&self, object: Oid) -> Result<()> {
        let authority = self.authority();
        if authority.owns_everything() {
            return Ok(());
        }
        match self.owned(object, &self.catalog()) {
            Some(Owned {
                oid, noun, name, ..
            }) if !authority.owns(oid) => {
                bail!(INSUFFICIENT_PRIVILEGE, "must be owner of {noun} {name}")
            }
            _ => Ok(()),
        }
    }

    /// A statement was authorised for the relation that had a name before it waited for its lock. Fails if that may not hold for this one.
    pub fn check_successor(&self, relation: &Relation) -> Result<()> {
        if self.check_owner(relation.oid()).is_err() {
            bail!(
                SERIALIZATION_FAILURE,
                "{} \"{}\" was replaced while this statement waited for it",
                noun_of(relation),
                relation.name()
            );
        }
        Ok(())
    }

    /// For a statement that adds a name to the schema of an object, and needs to own that.
    fn check_may_name_anew(&self, object: &Object) -> Result<()> {
        let owned = self.check_owner_of(object, false)?;
        owned.map_or(Ok(()), |it| self.check_may_create_in(it.schema))
    }

    /// With 0, in the database.
    pub fn check_may_create_in(&self, schema: Oid) -> Result<()> {
        if schema == TEMPORARY_SCHEMA {
            self.check_unconfined("create a temporary object")?;
        }
        let (object, kind, privilege) = match schema {
            0 => (DATABASE, Kind::Database, Privilege::Create),
            TEMPORARY_SCHEMA => (DATABASE, Kind::Database, Privilege::Temporary),
            _ => (schema, Kind::Schema, Privilege::Create),
        };
        if self.authority().holds(object, kind, privilege) {
            return Ok(());
        }
        let owned = self.owned(object, &self.catalog());
        let (noun, name) = owned.map_or(("schema", String::new()), |it| (it.noun, it.name));
        Err(permission_denied(noun, &name))
    }

    /// Fails unless the role may use what a new or changed definition refers to.
    pub(super) fn authorize_definition(
        &self,
        definition: &Definition,
        old: Option<&Definition>,
    ) -> Result<()> {
        if self.authority().owns_everything() {
            return Ok(());
        }
        match (definition, old) {
            (Definition::Constraint(new), None) if let Some(key) = new.foreign_key() => {
                self.check_columns(key.parent, Privilege::References, &key.parent_columns)
            }
            (Definition::Trigger(new), Some(Definition::Trigger(old)))
                if new.function == old.function =>
            {
                Ok(())
            }
            (Definition::Trigger(new), _) => self.check_may_call(new.function),
            (Definition::Column(new), None) => self.check_may_use_type(&new.data_type),
            (Definition::Domain(new), None) => self.check_may_use_type(&new.base),
            (Definition::Composite(new), None) => {
                (new.fields.iter()).try_for_each(|it| self.check_may_use_type(&it.1))
            }
            (Definition::Function(new), old) => {
                let was_leakproof =
                    matches!(old, Some(Definition::Function(it)) if it.routine.advice.leakproof);
                if new.routine.advice.leakproof && !was_leakproof {
                    self.check_superuser("define a leakproof function")?;
                }
                let parameters = new.routine.parameters.iter().map(|it| &it.data_type);
                let mut types = parameters.chain([&new.routine.returns]);
                types.try_for_each(|it| old.map_or_else(|| self.check_may_use_type(it), |_| Ok(())))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn check_may_use_type(&self, ty: &Type) -> Result<()> {
        let element = ty.element().filter(|_| ty.is_array());
        let oid = element.as_ref().unwrap_or(ty).oid();
        match self.catalog().user_type(oid) {
            Some(found) if !self.authority().holds(oid, Kind::Type, Privilege::Usage) => {
                Err(permission_denied("type", found.name()))
            }
            _ => Ok(()),
        }
    }

    /// For REINDEX.
    pub fn check_owner_of_relation(&self, name: &ast::Name) -> Result<()> {
        self.check_may_name(name)?;
        match self.find_relation(name)? {
            Some(Found::Stored(found)) => self.check_owner(found.oid()),
            _ => Ok(()),
        }
    }
}
