//! A table's mode and its scope rule, which together decide where its rows are.
//!
//! Under the mode `depots` the rule in force is [`ScopeRule::Depots`], and the table's own rule waits beside it. So
//! going back to `both` returns the rows to their scopes, and not to every node. A rule from a dump waits in the same
//! way for its foreign key, which a dump adds last.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_members::Roster;
use siding_store::ScopeId;
use siding_values::{Error, Result, Value, error};

use super::Transaction;
use crate::derive::closing;
use crate::errors::{from_members, vanished};
use crate::schema::catalog::{
    Catalog, Constraint, ConstraintKind, Deferral, Definition, ForeignKey, Mode, NamedScope,
    ObjectKind, Oid, Replication, ScopeOptions, ScopeRule, Table, TableDefinition,
};
use crate::schema::scopes;

impl Transaction {
    /// Gives a table a scope rule, or takes it away. While the table has been given the mode `depots`, no row moves.
    pub fn set_scope_rule(
        &self,
        table: Oid,
        rule: ScopeRule,
        options: ScopeOptions,
        freeze: bool,
    ) -> Result<()> {
        let table = self.table_with_options(table, options)?;
        if table.mode() == Some(Mode::Depots) && table.replication.mode.is_some() {
            return self.place_by_name(&table, table.mode(), table.name_scope(rule), freeze);
        }
        self.place(&table, rule, (table.replication.mode, None), freeze)
    }

    /// The same for a rule whose foreign key may be yet to come. Until then the table is kept on depots.
    pub fn set_named_scope(
        &self,
        table: Oid,
        scope: NamedScope,
        options: ScopeOptions,
        freeze: bool,
    ) -> Result<()> {
        let table = self.table_with_options(table, options)?;
        self.place_by_name(&table, table.replication.mode, Some(scope), freeze)
    }

    /// Makes the key of a [`NamedParent`](crate::catalog::NamedParent). A scope rule outlasts its foreign key, so one
    /// that is dropped at once decides scopes and nothing else.
    pub fn add_nameless_key(&self, table: Oid, key: ForeignKey) -> Result<Oid> {
        let shape = format!("{} {:?}", key.parent, key.columns);
        let oid = self.new_oid_by_shape(ObjectKind::Constraint, table, "", &shape)?;
        self.write_definition(Definition::Constraint(Constraint {
            oid,
            table,
            name: String::new(),
            kind: ConstraintKind::ForeignKey(key),
            deferral: Deferral::NotDeferrable,
            validated: false,
        }))?;
        self.drop_object(oid)?;
        Ok(oid)
    }

    /// `siding.set_replication`.
    pub fn set_mode(&self, table: Oid, mode: Mode, freeze: bool) -> Result<()> {
        let table = self.table_to_place(table)?;
        if mode == Mode::Local {
            return if table.is_local() {
                Ok(())
            } else {
                self.make_local(&table)
            };
        } else if mode != Mode::Depots && table.scope != ScopeRule::Depots {
            if scopes::may_have_private_rows(&table) && self.latest().has_stored_rows(&table) {
                self.state.lock().rescoping.published.push(table.oid);
            }
            return self.place(&table, table.scope, (Some(mode), None), freeze);
        }
        let scope = table.named_scope();
        let has_rule = match table.scope {
            ScopeRule::Depots => table.replication.rule.is_some(),
            rule => rule != ScopeRule::Global,
        };
        let lost_rule = (has_rule && scope.is_none()).then_some(NamedScope::LOST);
        if lost_rule.is_some() && mode != Mode::Depots {
            let error = error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the scope rule of table \"{}\" has lost its column or its parent", table.name
            );
            return Err(error.with_hint("Give it another rule first, or call siding.unset_scope if every tablet is to have all of its rows."));
        }
        // A rule outlasts its key, also while it waits.
        if mode != Mode::Depots
            && let Some(key) = self.catalog().dropped_key_of_rule(&table)
        {
            return self.place(
                &table,
                ScopeRule::Parent(key.oid),
                (Some(mode), scope),
                freeze,
            );
        }
        self.place_by_name(&table, Some(mode), scope.or(lost_rule), freeze)
    }

    /// Keeps a table that this transaction has created on depots, until it is given a mode or a scope rule.
    pub fn keep_copy_private(&self, table: Oid) -> Result<()> {
        let table = self.table_to_place(table)?;
        self.place(&table, ScopeRule::Depots, (None, None), false)
    }

    /// Whether a table has a rule that leaves some of its rows on every node.
    pub fn has_open_rows(&self, table: Oid) -> bool {
        let catalog = self.catalog();
        catalog
            .table(table)
            .is_some_and(|it| closing::has_open_rows(&catalog, it))
    }

    /// Whether a row with these values is one of those. `None` while its parent is missing.
    pub fn is_for_every_node(&self, table: &Arc<Table>, row: &[Value]) -> Result<Option<bool>> {
        if !self.has_open_rows(table.oid) {
            return Ok(Some(false));
        }
        let has_null_scope = scopes::has_null_scope(table, row);
        if has_null_scope || !matches!(table.scope, ScopeRule::Parent(_)) {
            return Ok(Some(has_null_scope));
        }
        Ok(self
            .likely_scope(table, row)?
            .map(|it| it == ScopeId::GLOBAL))
    }

    /// To be called when a foreign key has been added. A scope rule may have been waiting for it.
    pub fn admit_foreign_key(&self, table: Oid, key: Oid) -> Result<()> {
        let child = self.table_to_place(table)?;
        if child.scope == ScopeRule::Depots
            && let Some(scope) = child.named_scope()
            && scope.rule_in(&child) == Some(ScopeRule::Parent(key))
        {
            self.set_named_scope(table, scope, child.scope_options.clone(), false)?;
        }
        self.follow_new_scope_key(table, key)?;
        let (catalog, child) = (self.catalog(), self.table_to_place(table)?);
        if let Some(key) = child.constraint(key).and_then(|it| it.foreign_key()) {
            self.require_no_private_rows(key.parent, "a foreign key")?;
        }
        match child.constraint(key) {
            Some(key) if lacks_parents(&catalog, key) => Err(parents_out_of_reach(&catalog, key)),
            _ => Ok(()),
        }
    }

    /// To be called when a foreign key has been `added`. If the key of the table's scope rule is gone, and its
    /// columns refer to other rows now, the rule goes by those. It never gives every node the table so.
    fn follow_new_scope_key(&self, table: Oid, added: Oid) -> Result<()> {
        let (catalog, child) = (self.catalog(), self.table_to_place(table)?);
        let dropped = scopes::unenforced_keys(&child).find(|it| !it.name.is_empty());
        let Some(old) = dropped.and_then(|it| it.foreign_key()) else {
            return Ok(());
        };
        for (constraint, key) in child.foreign_keys() {
            if key.columns != old.columns || added != constraint.oid {
                continue;
            }
            if catalog.is_private(key.parent) || !catalog.is_private(table) {
                let (rule, options) = (
                    ScopeRule::Parent(constraint.oid),
                    child.scope_options.clone(),
                );
                return self.set_scope_rule(table, rule, options, false);
            } else {
                let error = error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "table \"{}\" would take its scope through foreign key \"{}\" from a table that has none",
                    child.name,
                    constraint.name
                );
                return Err(error
                    .with_hint("Give that table a scope rule first, or give this one another."));
            }
        }
        Ok(())
    }

    /// Fails if the commit takes away the key of a rule whose columns also refer to another table. That may be meant to
    /// replace it, or the key may be about to return, and a wrong guess would give the rows to the wrong tablets.
    pub(super) fn require_unambiguous_rules(&self) -> Result<()> {
        if self.state.lock().definitions.is_empty() {
            return Ok(());
        }
        let (before, catalog) = (self.stored_catalog(), self.catalog());
        for table in catalog.tables() {
            if let Some(dropped) = scopes::unenforced_keys(table).find(|it| !it.name.is_empty())
                && before.definition(dropped.oid).is_some()
                && let Some(old) = dropped.foreign_key()
                && let Some((other, _)) = table
                    .foreign_keys()
                    .find(|(_, it)| it.columns == old.columns && catalog.is_private(it.parent))
            {
                let error = error!(
                    DEPENDENT_OBJECTS_STILL_EXIST,
                    "table \"{}\" takes its scope through foreign key \"{}\", which cannot be dropped while \"{}\" has the same columns",
                    table.name,
                    dropped.name,
                    other.name
                );
                return Err(error.with_hint(
                    "In the same transaction, add the key again or call siding.set_scope_parent.",
                ));
            }
        }
        Ok(())
    }

    /// To be called when a constraint has been renamed, since a waiting rule knows its key by name.
    pub(super) fn follow_renamed_key(&self, old: &Constraint, name: &str) -> Result<()> {
        let mut replication = self.table_to_place(old.table)?.replication.clone();
        if let Some(NamedScope { key: Some(key), .. }) = &mut replication.rule
            && *key == old.name
        {
            name.clone_into(key);
        }
        self.set_replication(old.table, replication)
    }

    /// To be called when a value of an enum is renamed, since a rule with a type column knows its values as text.
    pub fn require_label_unused_by_rules(&self, enum_type: Oid, label: &str) -> Result<()> {
        for table in self.catalog().tables() {
            if let Some(rule) = &table.scope_options.keyless
                && let Some(position) = rule.type_column.and_then(|it| table.position_of(it))
                && table.columns[position].data_type.base().oid() == enum_type
                && rule.parents.iter().any(|it| it.type_value == label)
            {
                let error = error!(
                    DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot rename value \"{label}\" because the scopes of table {} depend on it",
                    table.name
                );
                return Err(error.with_hint(
                    "Add the new value, call siding.set_scope_parent for it, and update the rows.",
                ));
            }
        }
        Ok(())
    }

    /// Fails if the table's mode keeps this node's statements from writing it.
    pub fn require_writable(&self, catalog: &Catalog, table: &Table) -> Result<()> {
        self.require_held(catalog, table)?;
        if table.replication.mode == Some(Mode::Down) && self.is_on_tablet()? {
            return Err(only_on_depots(table, "depots may write it"));
        }
        Ok(())
    }

    /// Fails if the table's mode keeps its rows off this node.
    pub fn require_held(&self, catalog: &Catalog, table: &Table) -> Result<()> {
        if catalog.scope_root(table).scope == ScopeRule::Depots && !self.holds_everything() {
            return Err(only_on_depots(
                table,
                "depots that hold everything have its rows",
            ));
        }
        Ok(())
    }

    /// Whether this node is neither a full depot nor a regional one.
    pub fn is_on_tablet(&self) -> Result<bool> {
        is_on_tablet(&self.database().store().snapshot())
    }

    fn table_to_place(&self, table: Oid) -> Result<Arc<Table>> {
        self.catalog()
            .table(table)
            .cloned()
            .ok_or_else(|| vanished(table))
    }

    /// The table as [`Self::place`] is to leave its options.
    fn table_with_options(&self, table: Oid, options: ScopeOptions) -> Result<Table> {
        let mut table = Table::clone(&*self.table_to_place(table)?);
        let round = table.scope_options.round;
        table.definition.scope_options = ScopeOptions { round, ..options };
        Ok(table)
    }

    fn place_by_name(
        &self,
        table: &Table,
        mode: Option<Mode>,
        scope: Option<NamedScope>,
        freeze: bool,
    ) -> Result<()> {
        let rule = match &scope {
            Some(scope) => scope.rule_in(table),
            None => Some(ScopeRule::Global),
        };
        match rule {
            Some(rule) if mode != Some(Mode::Depots) => {
                self.place(table, rule, (mode, None), freeze)
            }
            _ => self.place(table, ScopeRule::Depots, (mode, scope), freeze),
        }
    }

    fn place(
        &self,
        table: &Table,
        rule: ScopeRule,
        (mode, waiting): (Option<Mode>, Option<NamedScope>),
        freeze: bool,
    ) -> Result<()> {
        if table.is_local() {
            let error = error!(
                FEATURE_NOT_SUPPORTED,
                "table \"{}\" is local, and cannot be replicated again", table.name
            );
            return Err(error.with_hint("Create another table, and copy the rows to it."));
        }
        let before = self.catalog();
        let has_rule =
            rule != ScopeRule::Global && (rule != ScopeRule::Depots || waiting.is_some());
        let options = if has_rule {
            table.scope_options.clone()
        } else {
            ScopeOptions::default()
        };
        self.set_scope(table.oid, (rule, options), freeze)?;
        self.set_replication(
            table.oid,
            Replication {
                mode,
                rule: waiting.or_else(|| table.name_scope(rule)),
            },
        )?;
        self.require_parents_in_reach(&before)
    }

    /// Fails if a change of modes since `before` has left a foreign key that some node cannot check.
    pub(super) fn require_parents_in_reach(&self, before: &Catalog) -> Result<()> {
        // One that a fork has left is no reason to refuse this change.
        let known = BTreeSet::from_iter(keys_that_lack_parents(before).map(|key| key.oid));
        let catalog = self.catalog();
        for child in catalog.tables().filter(|it| !it.is_local()) {
            let mut parents = scopes::parent_tables(child).filter_map(|oid| catalog.table(oid));
            let was_so = |parent: &Table| {
                let follows =
                    |it: &Arc<Table>| scopes::parent_tables(it).any(|oid| oid == parent.oid);
                before.table(parent.oid).is_some_and(|it| it.is_local())
                    && before.table(child.oid).is_some_and(follows)
            };
            if let Some(parent) = parents.find(|it| it.is_local() && !was_so(it)) {
                return Err(error!(
                    INVALID_FOREIGN_KEY,
                    "table \"{}\" cannot take its scope from the local table \"{}\"",
                    child.name,
                    parent.name
                ));
            }
        }
        match keys_that_lack_parents(&catalog).find(|key| !known.contains(&key.oid)) {
            Some(key) => Err(parents_out_of_reach(&catalog, key)),
            None => Ok(()),
        }
    }

    pub(super) fn set_replication(&self, table: Oid, replication: Replication) -> Result<()> {
        let table = self.table_to_place(table)?;
        if table.replication == replication {
            return Ok(());
        }
        self.write_definition(Definition::Table(TableDefinition {
            replication,
            ..table.definition.clone()
        }))
    }
}

pub(super) fn is_on_tablet(stored: &siding_store::Snapshot) -> Result<bool> {
    let local = Roster::new(stored).local().map_err(from_members)?;
    Ok(local.is_some_and(|it| !it.role().is_depot()))
}

fn only_on_depots(table: &Table, writers: &str) -> Error {
    let error = error!(
        INSUFFICIENT_PRIVILEGE,
        "permission denied for table {}: only {writers}", table.name
    );
    error.with_hint("Run the statement there. siding.rules shows the table's mode.")
}

fn keys_that_lack_parents(catalog: &Catalog) -> impl Iterator<Item = &Arc<Constraint>> {
    let constraints = catalog.tables().flat_map(|table| &table.constraints);
    constraints.filter(|key| lacks_parents(catalog, key))
}

/// Whether it is a foreign key whose parents a mode keeps off some node that has its children.
fn lacks_parents(catalog: &Catalog, key: &Constraint) -> bool {
    let root = |table| Some(catalog.scope_root(catalog.table(table)?));
    let parent = key.foreign_key().and_then(|key| root(key.parent));
    parent.zip(root(key.table)).is_some_and(|(parent, child)| {
        matches!(parent.mode(), Some(Mode::Depots | Mode::Local)) && child.scope != parent.scope
    })
}

fn parents_out_of_reach(catalog: &Catalog, key: &Constraint) -> Error {
    let parent = key.foreign_key().and_then(|it| catalog.table(it.parent));
    let (nodes, mode) = match parent {
        Some(parent) if parent.is_local() => ("other nodes", Mode::Local.name()),
        _ => ("tablets", Mode::Depots.name()),
    };
    let [child, parent] = [catalog.table(key.table), parent].map(|it| it.map_or("", |it| &it.name));
    let error = error!(
        INVALID_FOREIGN_KEY,
        "foreign key \"{}\" cannot be checked on {nodes}, which would have rows of \"{child}\" and none of \"{parent}\"",
        key.name
    );
    error.with_hint(format!("Do without the key, or have \"{child}\" in the mode '{mode}' for as long as \"{parent}\" is."))
}
