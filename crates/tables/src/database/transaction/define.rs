//! Creating, changing and dropping objects.
//!
//! A change is a few cells of a definition's document. They are laid over the committed catalog for this transaction,
//! and go to the store with its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_members::{Roster, Scopes};
use siding_values::{Context, Error, Result, Settings, error};

use super::Transaction;
use super::attachments::require_bytes_unneeded;
use crate::database::connection::definition_bytes;
use crate::database::locks::{Mode, Subject, TableLock, Wait};
use crate::errors::{from_members, from_store, vanished};
use crate::schema::catalog::Expression;
use crate::schema::catalog::identity::{self, Heading, cell_id, is_temporary};
use crate::schema::catalog::later_names::note_builtin_namesake;
use crate::schema::catalog::stored::{self, Cells};
use crate::schema::catalog::*;
use crate::schema::checks::calls_users_function;
use crate::schema::policies;

impl Transaction {
    /// The OID for an object about to be created with this name in `parent`: a schema, table, type, or 0 for a
    /// schema. Another node that asks the same gets the same. A function's name should include its argument types.
    pub fn new_oid(&self, kind: ObjectKind, parent: Oid, name: &str) -> Result<Oid> {
        self.new_oid_by_shape(kind, parent, name, "")
    }

    /// The same for an object that is another one, even under the same name, if it has another `shape`.
    pub fn new_oid_by_shape(
        &self,
        kind: ObjectKind,
        parent: Oid,
        name: &str,
        shape: &str,
    ) -> Result<Oid> {
        if parent == TEMPORARY_SCHEMA || is_temporary(parent) {
            return Ok(self.database().new_temporary_oid());
        }
        // Two transactions that create one name would otherwise both be given this OID.
        self.acquire(Subject::Name(parent, name), Mode::CLAIM, Wait::Block)?;
        let catalog = self.catalog();
        let is_taken = |oid: Oid| match catalog.objects.any(parent) {
            _ if catalog.objects.get(oid).is_some() => true,
            Some(Definition::Enum(parent)) => parent.labels.iter().any(|label| label.oid == oid),
            Some(Definition::Domain(parent)) => parent.checks.iter().any(|check| check.oid == oid),
            Some(Definition::Table(_)) if kind == ObjectKind::Column => {
                catalog.has_cell(parent, cell_id(oid, 0))
            }
            _ => false,
        };
        let content = if shape.is_empty() {
            name.to_owned()
        } else {
            format!("{name}\0{shape}")
        };
        let mut candidates =
            (0..u32::MAX).map(|generation| identity::oid(kind, parent, &content, generation));
        candidates
            .find(|oid| !is_taken(*oid))
            .ok_or_else(|| error!(PROGRAM_LIMIT_EXCEEDED, "there are no OIDs left"))
    }

    /// The permanent objects that the transaction has created, changed or dropped.
    pub fn changed_definitions(&self) -> BTreeSet<Oid> {
        let state = self.state.lock();
        let changed = state.definitions.iter().map(|(_, oid, _)| *oid);
        changed.filter(|oid| !is_temporary(*oid)).collect()
    }

    /// Runs `statement`, and tells which of those it has had a part in.
    pub fn noting_definitions<T>(&self, statement: impl FnOnce() -> T) -> (T, BTreeSet<Oid>) {
        let (outcome, mut changed) = self.noting_all_definitions(statement);
        changed.retain(|oid| !is_temporary(*oid));
        (outcome, changed)
    }

    /// The same with the temporary objects.
    pub fn noting_all_definitions<T>(&self, statement: impl FnOnce() -> T) -> (T, BTreeSet<Oid>) {
        let earlier = self.state.lock().definitions.len();
        let outcome = statement();
        let state = self.state.lock();
        let changed = state.definitions.iter().skip(earlier).map(|it| it.1);
        (outcome, changed.collect())
    }

    /// Runs one statement of DDL. All that it does to an object which it creates is part of that creation.
    pub fn run_ddl<T>(&self, statement: impl FnOnce() -> Result<T>) -> Result<T> {
        let start = self.connection.0.state.lock().tick;
        let outcome = statement()?;
        let end = self.connection.0.state.lock().tick;
        self.state.lock().ddl_statements.push(start..end);
        Ok(outcome)
    }

    /// Creates an object, or changes the one with its OID. Checks rights and that the name is free, takes the table's
    /// lock, and checks existing rows against a new unique index, validated constraint or NOT NULL.
    pub fn define(&self, definition: Definition, context: &dyn Context) -> Result<()> {
        let old = self.catalog().definition(definition.oid());
        match (definition, &old) {
            (definition, Some(old))
                if definition == *old && self.catalog().objects.live(old.oid()).is_some() =>
            {
                Ok(())
            }
            (Definition::Column(column), None) => self.add_column(column, None, context),
            (Definition::Column(column), Some(Definition::Column(old))) => {
                self.change_column(column, old, context)
            }
            (definition, _) => {
                self.write_definition(definition.clone())?;
                if let (Definition::Sequence(sequence), None) = (&definition, &old) {
                    self.start_sequence(sequence.oid)?;
                }
                if let Some(Definition::Constraint(old)) = &old {
                    self.follow_renamed_key(old, definition.heading().name)?;
                }
                if let Some(Definition::Index(old)) = &old {
                    self.follow_renamed_index(old, definition.heading().name)?;
                }
                if let (Definition::Index(index), None) = (&definition, &old) {
                    self.follow_remade_key(index.table)?;
                }
                self.keep_settings(&definition, old.as_ref(), context);
                self.validate(&definition, old.as_ref(), context)
            }
        }
    }

    /// Stores the settings and the author with a new CHECK, since it may hold only for them.
    fn keep_settings(
        &self,
        definition: &Definition,
        old: Option<&Definition>,
        context: &dyn Context,
    ) {
        let has_new_check = match (definition, old) {
            (Definition::Constraint(new), None) => matches!(new.kind, ConstraintKind::Check(_)),
            (Definition::Domain(new), None) => !new.checks.is_empty(),
            (Definition::Domain(new), Some(Definition::Domain(old))) => {
                new.checks.len() > old.checks.len()
            }
            _ => false,
        };
        let settings = context.settings();
        if has_new_check && *settings != Settings::default() {
            let cells = Cells::from([(stored::SETTINGS, stored::to_bytes(settings))]);
            self.stage(definition.oid(), cells);
        }
        let calls_function = |it: &Expression| it.bound.any(&mut calls_users_function);
        let finds_names = match definition {
            Definition::Constraint(new) => {
                matches!(&new.kind, ConstraintKind::Check(it) if calls_function(it))
            }
            Definition::Domain(new) => new.checks.iter().any(|it| calls_function(&it.condition)),
            _ => false,
        };
        if has_new_check && finds_names {
            self.keep_author(definition.oid(), context);
        }
    }

    /// Stores who has defined an object whose expression nodes will evaluate by themselves.
    pub(super) fn keep_author(&self, oid: Oid, context: &dyn Context) {
        if let Some(author) = context.author() {
            self.stage(
                oid,
                Cells::from([(stored::AUTHOR, stored::to_bytes(&author))]),
            );
        }
    }

    /// Records the functions that are written out in an index or a column which this transaction has just defined.
    pub fn record_bodies(&self, oid: Oid, bodies: &BTreeMap<Oid, String>) {
        if self.catalog().bodies_in(oid) != *bodies {
            self.stage(
                oid,
                Cells::from([(stored::BODIES, stored::to_bytes(bodies))]),
            );
        }
    }

    /// [`Self::define`] without a look at any row.
    pub(super) fn write_definition(&self, definition: Definition) -> Result<()> {
        let (oid, catalog) = (definition.oid(), self.catalog());
        let old = catalog.definition(oid);
        // Before any wait, during which positions may change.
        let mut cells = stored::encode(&catalog.to_stored(definition.clone())?);
        if let Some(old) = &old
            && catalog
                .objects
                .get(oid)
                .is_some_and(|object| !object.cells.is_empty())
        {
            let old_cells = stored::encode(&catalog.to_stored(old.clone())?);
            if let Definition::Domain(old) = old {
                for check in &old.checks {
                    cells.entry(siding_store::ColumnId(check.oid)).or_default();
                }
            }
            cells.retain(|cell, value| old_cells.get(cell) != Some(value));
        }
        catalog.add_spellings(definition.clone(), &mut cells);
        note_builtin_namesake(&definition, &mut cells);
        self.lock_definition(&definition, old.as_ref())?;

        let heading = definition.heading();
        if old
            .as_ref()
            .map(Definition::heading)
            .is_none_or(|old| (old.parent, old.name) != (heading.parent, heading.name))
        {
            self.require_free_name(&definition)?;
        }
        let catalog = self.catalog();
        let is_dropped = |oid| {
            catalog
                .objects
                .get(oid)
                .is_some_and(|object| object.is_dropped())
        };
        if let Some(gone) = [oid, heading.parent]
            .into_iter()
            .find(|oid| is_dropped(*oid) && catalog.definition(*oid).is_none())
        {
            return Err(vanished(gone));
        }
        if heading.kind == ObjectKind::Function && is_dropped(oid) {
            cells.insert(stored::REVIVED, stored::to_bytes(&true));
        }
        // Rows that this change takes out of the global scope are known by it under any later rule.
        if heading.kind == ObjectKind::Table && old.is_some() && cells.contains_key(&stored::SCOPE)
        {
            let store = self.database().store();
            let change = (store.node().0, store.snapshot().sequence());
            cells.insert(stored::scoping_marker(&change), Vec::new());
        }
        if old.is_none() && heading.is_part() {
            let keys_to_same_parent = match &definition {
                Definition::Constraint(it) if let Some(key) = it.foreign_key() => {
                    catalog.references_to(key.parent)
                }
                _ => &[],
            };
            let last = catalog
                .objects
                .parts(heading.parent)
                .map(|part| part.rank())
                .chain(
                    keys_to_same_parent
                        .iter()
                        .filter_map(|it| Some(catalog.objects.get(it.oid)?.rank())),
                )
                .max();
            cells.insert(
                stored::RANK,
                stored::to_bytes(&last.map_or(0, |last| last.saturating_add(1))),
            );
        }
        self.stage(oid, cells);
        let changed = self.catalog();
        require_bytes_unneeded(&definition, &catalog, &changed)?;
        let table = if heading.is_part() {
            heading.parent
        } else {
            oid
        };
        policies::require_kept(&catalog, &changed, table)?;
        self.connection.0.check_memory()
    }

    /// Tells the fleet that a superuser has written the function `oid`, which this transaction has
    /// defined, and that it has this digest.
    pub fn endorse(&self, oid: Oid, digest: &[u8]) -> Result<()> {
        // A changed function needs its endorsement written as a change too, or a peer's creation would replace that alone.
        let is_changed = {
            let state = self.state.lock();
            state
                .definitions
                .iter()
                .any(|(_, it, cells)| *it == oid && cells.contains_key(&stored::ROUTINE))
        };
        if !is_temporary(oid) && (is_changed || !self.is_endorsed(oid, digest)?) {
            self.require_schema_right()?;
            self.stage(oid, Cells::from([(stored::ENDORSEMENT, digest.to_vec())]));
        }
        Ok(())
    }

    /// Whether a depot in good standing has [endorsed](Self::endorse) the function with this digest.
    pub fn is_endorsed(&self, oid: Oid, digest: &[u8]) -> Result<bool> {
        let now = self.database().store().snapshot();
        let definition = now.document(stored::key(oid)).map_err(from_store)?;
        let cell = stored::cells_for(&definition, stored::ENDORSEMENT)
            .find(|cell| cell.value[..] == *digest);
        let Some(seal) = cell.and_then(|cell| cell.seal.as_ref()) else {
            return Ok(false);
        };
        let signer = Roster::new(&now)
            .member(seal.signer)
            .map_err(from_members)?;
        Ok(signer.is_some_and(|it| it.shut_out.is_none() && it.scopes == Scopes::Everything))
    }

    fn lock_definition(&self, definition: &Definition, old: Option<&Definition>) -> Result<()> {
        let (heading, is_new) = (definition.heading(), old.is_none());
        if !is_temporary(heading.oid) {
            self.require_schema_right()?;
            self.require_newest_schema()?;
        }
        let lock = |oid, mode| self.lock_table(oid, mode, Wait::Block);
        if let Some((table, mode)) = old.and_then(|old| lock_that_admits_readers(old, definition)) {
            return lock(table, mode);
        }
        match definition {
            Definition::Index(index) if is_new => lock(index.table, TableLock::Share),
            Definition::Trigger(trigger) if is_new => {
                lock(trigger.table, TableLock::ShareRowExclusive)
            }
            Definition::Constraint(Constraint {
                table,
                kind: ConstraintKind::ForeignKey(key),
                ..
            }) if is_new => [*table, key.parent]
                .into_iter()
                .try_for_each(|table| lock(table, TableLock::ShareRowExclusive)),
            Definition::Policy(policy) => lock(policy.table, TableLock::AccessExclusive),
            _ if heading.is_part() => lock(heading.parent, TableLock::AccessExclusive),
            Definition::Comment(_) | Definition::Schema(_) | Definition::Setting(_) => {
                lock(heading.oid, TableLock::AccessExclusive)
            }
            // So that the schema is not dropped under it.
            _ => lock(heading.parent, TableLock::AccessShare)
                .and_then(|()| lock(heading.oid, TableLock::AccessExclusive)),
        }
    }

    fn require_free_name(&self, definition: &Definition) -> Result<()> {
        let Heading {
            kind,
            oid,
            mut parent,
            name,
        } = definition.heading();
        if kind == ObjectKind::Index {
            parent = self
                .catalog()
                .table(parent)
                .ok_or_else(|| vanished(parent))?
                .schema;
        }
        if !is_temporary(oid) {
            self.acquire(Subject::Name(parent, name), Mode::CLAIM, Wait::Block)?;
        }
        self.catalog()
            .name_clash(definition, parent)
            .map_or(Ok(()), Err)
    }

    pub(super) fn stage(&self, oid: Oid, cells: Cells) {
        let committed_version = self
            .connection
            .0
            .with_temporary(self.stored_catalog())
            .version();
        let catalog = self.catalog();
        let catalog = Arc::new(
            catalog
                .with_addition(oid, &cells)
                .unwrap_or_else(|| catalog.with([(oid, &cells)])),
        );
        let tick = self.connection.0.take_tick(definition_bytes(&cells));
        self.forget_parents();
        let mut state = self.state.lock();
        state.definitions.push((tick, oid, cells));
        state.catalog = Some((committed_version, catalog));
    }

    /// Drops an object. A table takes its rows and parts with it, and a constraint its index. The caller first drops
    /// whatever else depends on it.
    pub fn drop_object(&self, oid: Oid) -> Result<()> {
        self.drop_with_functions(oid, &[])
    }

    /// The same for an extension, which brings the built-in functions that have these names.
    pub fn drop_with_functions(&self, oid: Oid, functions: &[&str]) -> Result<()> {
        let Some(definition) = self.catalog().definition(oid) else {
            return Ok(());
        };
        self.lock_definition(&definition, Some(&definition))?;
        let catalog = self.catalog();
        let mut cells = Cells::from([(stored::DROPPED, Vec::new())]);
        match &definition {
            _ if catalog.definition(oid).is_none() => return Ok(()),
            Definition::Table(_) => {
                let mut copies = None;
                if let Some(table) = catalog.table(oid) {
                    copies = self.copies_before_drop(oid, table)?;
                }
                self.remove_rows(oid, copies)?;
            }
            Definition::Column(column) => self.prepare_to_drop(&catalog, column)?,
            Definition::Constraint(constraint) => {
                constraint
                    .index()
                    .into_iter()
                    .for_each(|index| self.stage(index, cells.clone()));
            }
            Definition::Function(_) => {
                cells.insert(stored::REVIVED, stored::to_bytes(&false));
                cells.extend(catalog.record_of_drop(&definition, &[]));
            }
            Definition::Sequence(_)
            | Definition::Extension(_)
            | Definition::Enum(_)
            | Definition::Domain(_)
            | Definition::Composite(_) => {
                cells.extend(catalog.record_of_drop(&definition, functions));
            }
            // `public` may have no document yet.
            Definition::Schema(_) => cells.extend(stored::encode(&definition)),
            _ => {}
        }
        self.stage(oid, cells);
        Ok(())
    }

    pub fn set_comment(&self, object: Oid, part: i16, text: Option<String>) -> Result<()> {
        let oid = match self
            .catalog()
            .comments()
            .find(|comment| (comment.object, comment.part) == (object, part))
        {
            Some(comment) => comment.oid,
            None if text.is_none() => return Ok(()),
            None if is_temporary(object) => self.database().new_temporary_oid(),
            None => identity::oid(ObjectKind::Comment, object, "", part.cast_unsigned().into()),
        };
        self.define(
            Definition::Comment(Comment {
                oid,
                object,
                part,
                text,
            }),
            &siding_values::NoSession,
        )
    }
}

impl Catalog {
    /// The definition with OIDs for the positions of its columns.
    pub(super) fn to_stored(&self, mut definition: Definition) -> Result<Definition> {
        let oid = definition.oid();
        let column_oid =
            |table, position: usize| Some(self.table(table)?.columns.get(position)?.oid as usize);
        if stored::map_columns(&mut definition, column_oid) {
            Ok(definition)
        } else {
            Err(vanished(oid))
        }
    }

    pub(crate) fn has_cell(&self, table: Oid, cell: siding_store::ColumnId) -> bool {
        self.table(table).is_some_and(|table| {
            table.layout.retired.iter().any(|it| it.cell == cell)
                || table
                    .columns
                    .iter()
                    .any(|column| column.value_cells().any(|it| it == cell))
        })
    }

    /// A composite type is a relation too, so no index or sequence may have its name.
    pub fn has_composite_named(&self, schema: Oid, name: &str) -> bool {
        matches!(self.type_named(schema, name), Some(UserType::Composite(_)))
    }

    /// `parent` is what the name must be unique in.
    fn name_clash(&self, definition: &Definition, parent: Oid) -> Option<Error> {
        let name = definition.heading().name;
        let owner = self.relation(parent).map_or("", Relation::name);
        let relation = || self.relation_named(parent, name);
        let type_clash = || error!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
        let duplicate = || error!(DUPLICATE_TABLE, "relation \"{name}\" already exists");
        let relation_clash = || relation().map(|_| duplicate());
        match definition {
            Definition::Schema(_) => self
                .schema_named(name)
                .map(|_| error!(DUPLICATE_SCHEMA, "schema \"{name}\" already exists")),
            Definition::Index(_) | Definition::Sequence(_) => {
                relation_clash().or_else(|| self.has_composite_named(parent, name).then(duplicate))
            }
            Definition::Table(_) | Definition::View(_) => {
                relation_clash().or_else(|| self.type_named(parent, name).map(|_| type_clash()))
            }
            Definition::Enum(_) | Definition::Domain(_) | Definition::Composite(_) => {
                let has_row_type =
                    matches!(relation(), Some(Relation::Table(_) | Relation::View(_)));
                if has_row_type || self.type_named(parent, name).is_some() {
                    return Some(type_clash());
                }
                relation_clash().filter(|_| matches!(definition, Definition::Composite(_)))
            }
            Definition::Column(_) => {
                let position = self.table(parent)?.position(name);
                position.map(|_| {
                    error!(
                        DUPLICATE_COLUMN,
                        "column \"{name}\" of relation \"{owner}\" already exists"
                    )
                })
            }
            Definition::Constraint(_) => {
                let other = self
                    .table(parent)?
                    .constraints
                    .iter()
                    .find(|other| other.name == name);
                other.map(|_| {
                    error!(
                        DUPLICATE_OBJECT,
                        "constraint \"{name}\" for relation \"{owner}\" already exists"
                    )
                })
            }
            Definition::Trigger(_) => {
                let other = self
                    .triggers(parent)
                    .iter()
                    .find(|other| other.name == name);
                other.map(|_| {
                    error!(
                        DUPLICATE_OBJECT,
                        "trigger \"{name}\" for relation \"{owner}\" already exists"
                    )
                })
            }
            Definition::Function(function) => {
                let other = self
                    .functions_named(parent, name)
                    .iter()
                    .find(|other| other.routine.has_inputs_of(&function.routine));
                other.map(|_| {
                    error!(
                        DUPLICATE_FUNCTION,
                        "function \"{name}\" already exists with same argument types"
                    )
                })
            }
            Definition::Policy(_) => {
                let is_taken = self.policies_of(parent).iter().any(|it| it.name == name);
                is_taken.then(|| {
                    error!(
                        DUPLICATE_OBJECT,
                        "policy \"{name}\" for table \"{owner}\" already exists"
                    )
                })
            }
            Definition::Collation(_) => self
                .collation_named(parent, name)
                .map(|_| error!(DUPLICATE_OBJECT, "collation \"{name}\" already exists")),
            Definition::Comment(_) | Definition::Extension(_) | Definition::Setting(_) => None,
        }
    }
}

/// The table and the lock that will do for a change which alters nothing that a query reads, such as `SET STATISTICS`.
pub(super) fn lock_that_admits_readers(
    old: &Definition,
    new: &Definition,
) -> Option<(Oid, TableLock)> {
    let mut rest = new.clone();
    let lock = match (&mut rest, old) {
        (Definition::Column(column), Definition::Column(old)) => {
            column.advice.clone_from(&old.advice);
            (column.table, TableLock::ShareUpdateExclusive)
        }
        (Definition::Table(table), Definition::Table(old)) => {
            table.advice.clone_from(&old.advice);
            table.options.clone_from(&old.options);
            (table.oid, TableLock::ShareUpdateExclusive)
        }
        (Definition::Index(index), Definition::Index(old)) => {
            index.options.clone_from(&old.options);
            (index.table, TableLock::ShareUpdateExclusive)
        }
        (Definition::Trigger(trigger), Definition::Trigger(old)) => {
            trigger.enabled = old.enabled;
            (trigger.table, TableLock::ShareRowExclusive)
        }
        // The rows must stand still while they are validated.
        (Definition::Constraint(constraint), Definition::Constraint(old)) => {
            constraint.validated = old.validated;
            (constraint.table, TableLock::ShareRowExclusive)
        }
        _ => return None,
    };
    // If nothing differs, the object is being dropped.
    (rest == *old && new != old).then_some(lock)
}
