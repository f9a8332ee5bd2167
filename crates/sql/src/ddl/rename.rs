//! RENAME and SET SCHEMA.
//!
//! Definitions name one another by OID, and the catalog rewrites the SQL that they hold. So a rename changes one object.

use std::sync::Arc;

use siding_syntax::ast::{Name, Object};
use siding_tables::catalog::{
    Constraint, Definition, Index, Policy, Relation, Schema, Sequence, TEMPORARY_SCHEMA, Trigger,
    View,
};
use siding_tables::{Oid, TableLock, Wait};
use siding_values::{Error, Result, bail};

use super::naming;
use crate::names::undefined_relation;
use crate::runner::Runner;

/// The schema and name of an object that is in a schema.
fn place(definition: &mut Definition) -> Option<(&mut Oid, &mut String)> {
    match definition {
        Definition::Table(table) => Some((&mut table.schema, &mut table.name)),
        Definition::View(view) => Some((&mut view.schema, &mut view.name)),
        Definition::Sequence(sequence) => Some((&mut sequence.schema, &mut sequence.name)),
        Definition::Enum(ty) => Some((&mut ty.schema, &mut ty.name)),
        Definition::Composite(ty) => Some((&mut ty.schema, &mut ty.name)),
        Definition::Domain(ty) => Some((&mut ty.schema, &mut ty.name)),
        Definition::Function(function) => Some((&mut function.schema, &mut function.name)),
        _ => None,
    }
}

impl Runner {
    pub(super) fn rename(&self, object: &Object, new: &str, if_exists: bool) -> Result<()> {
        match object {
            Object::DomainConstraint { domain, name } => {
                return self.rename_domain_check(domain, name, new);
            }
            Object::Role(_) => return Err(Error::unsupported("renaming a role")),
            Object::Column { table, name } => {
                return self.rename_column(table, name, new, if_exists);
            }
            _ => {}
        }
        let name = new.to_owned();
        match self.object_to_alter(object, if_exists)? {
            None => Ok(()),
            Some(Definition::Schema(schema)) => {
                self.check_schema_name(new)?;
                self.store(Definition::Schema(Schema { name, ..schema }))
            }
            Some(Definition::Index(index)) => {
                self.rename_key(index.table, Some(index.oid), None, new)
            }
            Some(Definition::Constraint(found)) => {
                self.rename_key(found.table, found.index(), Some(&found), new)
            }
            Some(Definition::Trigger(trigger)) => {
                if super::routine::trigger_named(&self.catalog(), trigger.table, new).is_ok() {
                    bail!(DUPLICATE_OBJECT, "trigger \"{new}\" already exists");
                }
                self.store(Definition::Trigger(Trigger { name, ..trigger }))
            }
            Some(Definition::Policy(policy)) => {
                self.store(Definition::Policy(Policy { name, ..policy }))
            }
            Some(definition) => self.relocate(definition, None, Some(new)),
        }
    }

    /// A key's constraint and its index have one name.
    fn rename_key(
        &self,
        table: Oid,
        index: Option<Oid>,
        constraint: Option<&Constraint>,
        new: &str,
    ) -> Result<()> {
        let table = self.table(table)?;
        if let Some(index) = index.and_then(|index| table.index(index)) {
            self.relation_is_new(table.schema, new, false)?;
            self.store(Definition::Index(Index {
                name: new.to_owned(),
                ..Index::clone(index)
            }))?;
        }
        if let Some(constraint) = constraint.or(index
            .and_then(|index| table.constraint_of(index))
            .map(Arc::as_ref))
        {
            naming::check_constraint_name(&table, new)?;
            self.store(Definition::Constraint(Constraint {
                name: new.to_owned(),
                ..constraint.clone()
            }))?;
        }
        Ok(())
    }

    pub(super) fn set_schema(&self, object: &Object, schema: &str, if_exists: bool) -> Result<()> {
        let Some(definition) = self.object_to_alter(object, if_exists)? else {
            return Ok(());
        };
        let schema = self.creation_schema(&Name::qualified(schema, ""), false)?;
        let columns = match &definition {
            Definition::Table(table) => self
                .table(table.oid)?
                .columns
                .iter()
                .map(|column| Some(column.oid))
                .collect(),
            _ => Vec::new(),
        };
        if let Definition::Table(table) = &definition
            && table.schema != schema
        {
            for index in &self.table(table.oid)?.indexes {
                self.relation_is_new(schema, &index.name, false)?;
            }
        }
        self.relocate(definition, Some(schema), None)?;
        let catalog = self.catalog();
        let mut owned = catalog
            .sequences()
            .filter(|sequence| columns.contains(&sequence.owner));
        owned.try_for_each(|sequence| {
            self.store(Definition::Sequence(Sequence {
                schema,
                ..Sequence::clone(sequence)
            }))
        })
    }

    /// Gives an object another schema or name.
    fn relocate(
        &self,
        mut definition: Definition,
        to_schema: Option<Oid>,
        to_name: Option<&str>,
    ) -> Result<()> {
        let (schema, name) =
            place(&mut definition).ok_or_else(|| Error::unsupported("moving this object"))?;
        match to_schema {
            Some(target) if target == *schema => return Ok(()),
            Some(target) if [target, *schema].contains(&TEMPORARY_SCHEMA) => {
                return Err(Error::unsupported(
                    "moving an object into or out of the temporary schema",
                ));
            }
            _ => {
                (*schema, *name) = (
                    to_schema.unwrap_or(*schema),
                    to_name.unwrap_or(name).to_owned(),
                )
            }
        }
        let (schema, name) = (*schema, name.clone());
        if matches!(
            definition,
            Definition::Table(_) | Definition::View(_) | Definition::Sequence(_)
        ) {
            self.relation_is_new(schema, &name, false)?;
        }
        if !matches!(
            definition,
            Definition::Function(_) | Definition::Sequence(_)
        ) {
            self.check_type_name(schema, &name)?;
        }
        let before = self.catalog();
        self.store(definition.clone())?;
        if let Definition::Function(new) = &definition
            && let Some(old) = before.function(new.oid)
        {
            self.keep_author(old, new)?;
        }
        Ok(())
    }

    fn rename_column(&self, relation: &Name, old: &str, new: &str, if_exists: bool) -> Result<()> {
        match self.lock_relation(relation, TableLock::AccessExclusive, Wait::Block)? {
            None => self.fail_or_skip(undefined_relation(relation), if_exists),
            Some(Relation::Table(table)) => {
                crate::names::column_position(&table, old)?;
                naming::check_column_name(&table, new)?;
                self.change_column(table.oid, old, |column| column.name = new.to_owned())
            }
            Some(Relation::View(view)) if view.is_partition => {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot rename inherited column \"{old}\""
                )
            }
            Some(Relation::View(view)) => {
                let mut renamed = View::clone(&view);
                renamed.query = self.query_to_store_again(view.oid, &view.query)?;
                let Some(column) = renamed
                    .query
                    .columns
                    .iter_mut()
                    .find(|(name, _)| name == old)
                else {
                    bail!(UNDEFINED_COLUMN, "column \"{old}\" does not exist");
                };
                column.0 = new.to_owned();
                naming::check_distinct(renamed.query.columns.iter().map(|(name, _)| name))?;
                self.store(Definition::View(renamed))
            }
            Some(_) => bail!(
                WRONG_OBJECT_TYPE,
                "cannot rename columns of relation \"{}\"",
                relation.name
            ),
        }
    }
}
