//! Statements that change the schema.
//!
//! The tables store definitions, and check rows against them. What is left for this module is PostgreSQL's side of
//! the matter: which definitions a statement stands for, what unnamed things are called, what depends on what, and
//! which mistakes get which errors.

mod advice;
mod aggregate;
mod alter;
mod authorize;
mod bound_body;
mod citext;
mod column;
mod constraint;
mod default_arguments;
mod dependency;
mod events;
mod expression;
mod failed_restores;
mod full_names;
mod grant;
mod index;
mod inline;
mod labels;
mod literals;
mod materialized;
mod meanings;
mod naming;
mod object;
mod owner;
mod policy;
mod recheck;
mod rename;
mod routine;
mod sequence;
mod storage;
mod successors;
mod table;
mod types;
mod view;

use std::borrow::Cow;

pub use bound_body::statements;
pub use citext::CitextMode;
pub use dependency::contents_of_schema;
pub use full_names::write_in_full;
pub use object::{noun_of, noun_of_routine};
pub use policy::parameters_of as parameters_of_policy;
pub use routine::with_arguments;
use siding_syntax::ast::{self, Definition as Written};
use siding_tables::catalog::{Definition, ObjectKind, Schema, TEMPORARY_SCHEMA};
use siding_values::{Error, Result, bail};
pub use view::lend_nothing;

use crate::names::Found;
use crate::runner::Runner;
use crate::statement::Inputs;

impl Runner {
    /// Runs a statement of DDL, and gives its tag.
    pub fn define(&self, statement: &Written, inputs: Inputs) -> Result<Cow<'static, str>> {
        self.failing_closed(statement, |it| self.define_as_written(it, inputs))
    }

    fn define_as_written(&self, statement: &Written, inputs: Inputs) -> Result<Cow<'static, str>> {
        self.changing_schema(|| {
            let (transaction, before) = (&self.transaction, self.catalog());
            let run = || transaction.run_ddl(|| self.apply_ddl(statement, inputs));
            let ((tag, changed), has_rights) =
                self.noting_rights(|| transaction.noting_definitions(run));
            tag.inspect(|_| self.record_definition(statement, &before, &changed, has_rights))
        })
    }

    /// Runs a statement that may change the schema. If it has to wait for the right to, it is undone and run again.
    pub fn changing_schema<T>(&self, statement: impl Fn() -> Result<T>) -> Result<T> {
        let notices = self.session.notices.borrow().len();
        let (mark, mut is_repeat) = (self.mark(), false);
        self.transaction.changing_schema(|| {
            if std::mem::replace(&mut is_repeat, true) {
                self.roll_back_to(&mark);
                self.forget_snapshot();
                self.session.notices.borrow_mut().truncate(notices);
            }
            statement()
        })
    }

    fn apply_ddl(&self, statement: &Written, inputs: Inputs) -> Result<Cow<'static, str>> {
        let tag = tag(statement);
        if !matches!(
            statement,
            Written::AlterRole { .. } | Written::SetDefault { role: Some(_), .. }
        ) {
            self.check_may_write(&tag)?;
            if may_concern_peers(statement) && !self.is_about_temporary_objects(statement) {
                self.transaction.follow_newest_schema();
                let define = || self.run_definition(statement, inputs, tag);
                return self.transaction.attempt_definition(define);
            }
            // A temporary object may use whatever its own node has added since the snapshot.
            if self.transaction.has_two_schemas() {
                self.transaction.take_newer_schema();
            }
        }
        self.run_definition(statement, inputs, tag)
    }

    /// Such a statement may define nothing, as when it is repeated, and still has nothing to do with peers.
    fn is_about_temporary_objects(&self, statement: &Written) -> bool {
        let are_temporary =
            |objects: &[ast::Object]| objects.iter().all(|it| self.is_temporary_object(it));
        match statement {
            Written::CreateTable(create) => create.name.schema.as_deref() == Some("pg_temp"),
            Written::CreateView(create) => create.temporary,
            Written::CreateSequence { persistence, .. } => {
                *persistence == ast::Persistence::Temporary
            }
            Written::AlterTable(alter) => self.names_temporary_relation(&alter.name),
            Written::AlterSequence { name, .. } => self.names_temporary_relation(name),
            Written::CreateIndex(create) => self.names_temporary_relation(&create.table),
            Written::CreateTrigger(create) => self.names_temporary_relation(&create.table),
            Written::Drop { objects, .. } => are_temporary(objects),
            Written::Comment { object, .. } | Written::SetOwner { object, .. } => {
                self.is_temporary_object(object)
            }
            _ => false,
        }
    }

    /// Whether it is a temporary relation, or a part of one.
    fn is_temporary_object(&self, object: &ast::Object) -> bool {
        match object {
            ast::Object::Relation(_, table)
            | ast::Object::Column { table, .. }
            | ast::Object::Constraint { table, .. }
            | ast::Object::Policy { table, .. }
            | ast::Object::Trigger { table, .. } => self.names_temporary_relation(table),
            _ => false,
        }
    }

    fn names_temporary_relation(&self, name: &ast::Name) -> bool {
        match self.find_relation(name) {
            Ok(Some(Found::Stored(found))) => self.catalog().schema_of(&found) == TEMPORARY_SCHEMA,
            _ => name.schema.as_deref() == Some("pg_temp"),
        }
    }

    fn run_definition(
        &self,
        statement: &Written,
        inputs: Inputs,
        tag: Cow<'static, str>,
    ) -> Result<Cow<'static, str>> {
        self.authorize(statement)?;
        self.keeping_meanings(statement, || {
            self.run_authorized(statement, inputs, tag.clone())
        })
    }

    fn run_authorized(
        &self,
        statement: &Written,
        inputs: Inputs,
        tag: Cow<'static, str>,
    ) -> Result<Cow<'static, str>> {
        match statement {
            Written::CreateTable(create) => self.create_table(create),
            Written::CreateTableAs(create) => {
                return Ok(self
                    .create_table_as(create, inputs)?
                    .map_or(tag, |count| format!("SELECT {count}").into()));
            }
            Written::AlterTable(alter) => self.alter_table(alter),
            Written::CreateIndex(create) => self.create_index(create),
            Written::CreateView(create) => self.create_view(create),
            Written::CreateSequence {
                name,
                persistence,
                if_not_exists,
                options,
            } => self.create_sequence(name, *persistence, *if_not_exists, options),
            Written::AlterSequence {
                name,
                if_exists,
                options,
            } => self.alter_sequence(name, *if_exists, options),
            Written::CreateSchema {
                name,
                owner,
                if_not_exists,
            } => {
                let named = owner.as_ref().map(|owner| self.role_name(owner));
                let name = name.clone().or(named).unwrap_or_default();
                self.create_schema(&name, owner.as_ref(), *if_not_exists)
            }
            Written::CreateEnum { name, labels } => self.create_enum(name, labels),
            Written::AlterEnum { name, action } => self.alter_enum(name, action),
            Written::CreateDomain(create) => self.create_domain(create),
            Written::AlterDomain { name, action } => self.alter_domain(name, action),
            Written::CreateFunction(create) => self.create_function(create),
            Written::AlterFunction { function, options } => self.alter_function(function, options),
            Written::CreateAggregate(create) => self.create_aggregate(create),
            Written::CreateTrigger(create) => self.create_trigger(create),
            Written::CreateCollation {
                name,
                source,
                if_not_exists,
            } => self.create_collation(name, source, *if_not_exists),
            Written::CreateExtension {
                name,
                schema,
                if_not_exists,
            } => self.create_extension(name, schema.as_deref(), *if_not_exists),
            Written::Drop {
                objects,
                if_exists,
                cascade,
                concurrently,
            } => {
                if *concurrently {
                    self.check_outside_block("DROP INDEX CONCURRENTLY")?;
                }
                self.drop_objects(objects, *if_exists, *cascade)
            }
            Written::Rename {
                object,
                new_name,
                if_exists,
                ..
            } => self.rename(object, new_name, *if_exists),
            Written::SetSchema {
                object,
                schema,
                if_exists,
            } => self.set_schema(object, schema, *if_exists),
            Written::SetOwner {
                object: object @ ast::Object::Database(_),
                owner,
            } => self.set_owner(self.find_object(object)?, owner),
            Written::SetOwner { object, owner } => self.set_owner(self.object(object)?, owner),
            Written::Comment { object, text } => self.comment(object, text.as_deref()),
            Written::SecurityLabel {
                provider,
                object,
                label,
            } => self.security_label(provider.as_deref(), object, label.as_deref()),
            Written::CreateRole { name, options } => self.create_role(name, options),
            Written::AlterRole { role, options } => self.alter_role(role, options),
            Written::SetDefault {
                database,
                role,
                setting,
            } => self.set_default(database.as_deref(), role.as_ref(), setting.as_ref()),
            Written::DropRole { roles, if_exists } => roles
                .iter()
                .try_for_each(|role| self.drop_role(role, *if_exists)),
            Written::Grant(grant) => self.grant(grant),
            Written::GrantRole {
                roles,
                members,
                revoke,
                admin_option,
            } => self.grant_roles(roles, members, *revoke, *admin_option),
            Written::ReassignOwned { roles, heir } => self.reassign_owned(roles, heir),
            Written::DropOwned { roles, cascade } => self.drop_owned(roles, *cascade),
            Written::CreatePolicy {
                policy,
                command,
                is_permissive,
            } => self.create_policy(policy, *command, *is_permissive),
            Written::AlterPolicy(policy) => self.alter_policy(policy),
            Written::RefreshMaterializedView {
                name,
                with_data,
                concurrently,
            } => self.refresh(name, *with_data, *concurrently),
            Written::CreateComposite { name, fields } => self.create_composite(name, fields),
        }?;
        self.settle_owners_of_sequences()?;
        Ok(tag)
    }

    /// Stores a new or changed definition.
    fn store(&self, definition: Definition) -> Result<()> {
        self.recording_bodies(definition.oid(), || {
            self.storing(definition, |it| self.transaction.define(it, self))
        })
    }

    /// Fails with this error, or if `skip` is set only remarks on it.
    pub fn fail_or_skip(&self, mut error: Error, skip: bool) -> Result<()> {
        if !skip {
            return Err(error);
        }
        if error.message.ends_with("does not exist") {
            error.state = siding_values::SqlState::SUCCESSFUL_COMPLETION;
        }
        error.message += ", skipping";
        self.notice(error.without_position());
        Ok(())
    }

    fn check_schema_name(&self, name: &str) -> Result<()> {
        if self.schema_oid(name).is_some() {
            bail!(DUPLICATE_SCHEMA, "schema \"{name}\" already exists");
        } else if name.starts_with("pg_") {
            bail!(RESERVED_NAME, "unacceptable schema name \"{name}\"");
        }
        Ok(())
    }

    fn create_schema(
        &self,
        name: &str,
        owner: Option<&ast::Role>,
        if_not_exists: bool,
    ) -> Result<()> {
        if let Err(error) = self.check_schema_name(name) {
            return self.fail_or_skip(error, if_not_exists && self.schema_oid(name).is_some());
        }
        let oid = self.transaction.new_oid(ObjectKind::Schema, 0, name)?;
        self.store(Definition::Schema(Schema {
            oid,
            name: name.to_owned(),
        }))?;
        owner.map_or(Ok(()), |owner| self.set_owner(oid, owner))
    }
}

/// Temporary tables belong to one node. A statement about roles tells by itself if an earlier commit has done its work.
fn may_concern_peers(statement: &Written) -> bool {
    match statement {
        Written::CreateTable(create) => create.persistence != ast::Persistence::Temporary,
        Written::CreateTableAs(create) => create.persistence != ast::Persistence::Temporary,
        Written::CreateRole { .. } | Written::DropRole { .. } | Written::GrantRole { .. } => false,
        Written::Grant(_) => false,
        _ => true,
    }
}

fn tag(statement: &Written) -> Cow<'static, str> {
    let about = |verb: &str, object: &ast::Object| {
        format!("{verb} {}", object::noun(object).to_uppercase()).into()
    };
    let fixed = match statement {
        Written::AlterTable(alter) => {
            return about(
                "ALTER",
                &ast::Object::Relation(alter.kind, alter.name.clone()),
            );
        }
        Written::AlterFunction { function, .. } => {
            return about("ALTER", &ast::Object::Function(function.clone()));
        }
        Written::Drop { objects, .. } => {
            return objects
                .first()
                .map_or("DROP".into(), |object| about("DROP", object));
        }
        Written::Rename {
            within: Some(kind), ..
        } => {
            return about("ALTER", &ast::Object::Relation(*kind, Default::default()));
        }
        Written::Rename { object, .. }
        | Written::SetSchema { object, .. }
        | Written::SetOwner { object, .. } => {
            return about("ALTER", object);
        }
        Written::CreateTable(_) => "CREATE TABLE",
        Written::CreateTableAs(create) if create.materialized_view => "CREATE MATERIALIZED VIEW",
        Written::CreateTableAs(_) => "CREATE TABLE AS",
        Written::CreateIndex(_) => "CREATE INDEX",
        Written::CreateView(_) => "CREATE VIEW",
        Written::RefreshMaterializedView { .. } => "REFRESH MATERIALIZED VIEW",
        Written::CreateSequence { .. } => "CREATE SEQUENCE",
        Written::AlterSequence { .. } => "ALTER SEQUENCE",
        Written::CreateSchema { .. } => "CREATE SCHEMA",
        Written::CreateEnum { .. } | Written::CreateComposite { .. } => "CREATE TYPE",
        Written::AlterEnum { .. } => "ALTER TYPE",
        Written::CreateDomain(_) => "CREATE DOMAIN",
        Written::AlterDomain { .. } => "ALTER DOMAIN",
        Written::CreateFunction(create) if create.procedure => "CREATE PROCEDURE",
        Written::CreateFunction(_) => "CREATE FUNCTION",
        Written::CreateAggregate(_) => "CREATE AGGREGATE",
        Written::CreateTrigger(_) => "CREATE TRIGGER",
        Written::CreateCollation { .. } => "CREATE COLLATION",
        Written::CreateExtension { .. } => "CREATE EXTENSION",
        Written::Comment { .. } => "COMMENT",
        Written::SecurityLabel { .. } => "SECURITY LABEL",
        Written::CreateRole { .. } => "CREATE ROLE",
        Written::SetDefault { role: None, .. } => "ALTER DATABASE",
        Written::AlterRole { .. } | Written::SetDefault { .. } => "ALTER ROLE",
        Written::Grant(grant) if matches!(grant.target, ast::GrantTarget::Future { .. }) => {
            "ALTER DEFAULT PRIVILEGES"
        }
        Written::DropRole { .. } => "DROP ROLE",
        Written::Grant(grant) if grant.revoke => "REVOKE",
        Written::Grant(_) => "GRANT",
        Written::GrantRole { revoke: true, .. } => "REVOKE ROLE",
        Written::GrantRole { .. } => "GRANT ROLE",
        Written::ReassignOwned { .. } => "REASSIGN OWNED",
        Written::DropOwned { .. } => "DROP OWNED",
        Written::CreatePolicy { .. } => "CREATE POLICY",
        Written::AlterPolicy(_) => "ALTER POLICY",
    };
    fixed.into()
}
