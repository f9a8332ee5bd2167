//! A table's scope rule, and what it says of one row by itself. `read/locator.rs` follows it through parents.

use std::cell::RefCell;

use siding_store::{Location, ScopeId};
use siding_values::{Error, NoSession, Result, Type, Value, bail, error};

use super::catalog::{Catalog, Oid, ScopeRule, Table};
use super::layout::LazyRow;

/// Concurrent changes of rules can make a cycle of parents.
pub(crate) const DEPTH_MAX: usize = 32;

/// The columns whose values decide a row's scope.
pub fn deciding_columns(table: &Table) -> &[usize] {
    match &table.scope {
        ScopeRule::Global | ScopeRule::Depots | ScopeRule::Local => &[],
        ScopeRule::Column(position) => std::slice::from_ref(position),
        ScopeRule::Parent(_) => table
            .scope_key
            .as_ref()
            .and_then(|it| it.foreign_key())
            .map_or(&[], |key| &key.columns),
    }
}

/// Whether a statement may not leave this column NULL: it is NOT NULL, or the row would have no scope.
pub(crate) fn refuses_null(table: &Table, position: usize) -> bool {
    table.columns[position].not_null || deciding_columns(table).contains(&position)
}

pub(crate) fn parent_table(table: &Table) -> Option<Oid> {
    Some(table.scope_key.as_ref()?.foreign_key()?.parent)
}

pub(crate) fn scope_of(value: &Value, data_type: &Type) -> ScopeId {
    thread_local! {
        /// Rows come in runs of one scope, and a scope's id is a hash.
        static LAST: RefCell<Option<(Value, u32, ScopeId)>> = const { RefCell::new(None) };
    }
    LAST.with_borrow_mut(|last| {
        last.take_if(|(known, oid, _)| {
            *oid != data_type.oid() || !known.is_identical(value) || matches!(value, Value::Enum(_))
        });
        last.get_or_insert_with(|| {
            (
                value.clone(),
                data_type.oid(),
                ScopeId::named(&name_of(value, data_type)),
            )
        })
        .2
    })
}

/// The value as a cast to `text` gives it.
fn name_of(value: &Value, data_type: &Type) -> String {
    match value {
        Value::Bool(value) => value.to_string(),
        Value::Padded(text) => text.trim_end_matches(' ').to_owned(),
        _ => value.to_text(data_type, &NoSession),
    }
}

/// The location of a row with this value in its scope column, or an error if this node may not write there.
pub(crate) fn held_location(
    stored: &siding_store::Snapshot,
    table: &Table,
    position: usize,
    value: &Value,
) -> Result<Location> {
    let data_type = &table.columns[position].data_type;
    let scope = scope_of(value, data_type);
    if !stored.holdings().contains(scope) {
        let (table, name) = (&table.name, name_of(value, data_type));
        let error = error!(
            INSUFFICIENT_PRIVILEGE,
            "permission denied for table {table}: this node does not hold scope \"{name}\""
        );
        return Err(
            error.with_hint("Write the row on a node that holds its scope, such as a depot.")
        );
    }
    Ok(Location::of(scope))
}

/// The location of a row under [`ScopeRule::Depots`], or an error if this node may not write there.
pub(crate) fn depots_location(stored: &siding_store::Snapshot, table: &Table) -> Result<Location> {
    if !stored.holdings().contains(ScopeId::DEPOTS) {
        let error = error!(
            INSUFFICIENT_PRIVILEGE,
            "permission denied for {}: only nodes that hold everything store its rows", table.name
        );
        return Err(error.with_hint("Run the statement on a depot."));
    }
    Ok(Location::of(ScopeId::DEPOTS))
}

/// Whether a row is not where its table's rule puts it, because it was written under an earlier rule.
pub(crate) fn is_misplaced(row: &mut LazyRow) -> bool {
    let (table, Some(location)) = (row.table, row.document.location()) else {
        return false;
    };
    match table.scope {
        ScopeRule::Global => location != Location::GLOBAL,
        ScopeRule::Depots => location.scope != ScopeId::DEPOTS,
        ScopeRule::Local => false,
        ScopeRule::Column(position) => {
            let value = &row.with(&[position])[position];
            !value.is_null()
                && location != Location::of(scope_of(value, &table.columns[position].data_type))
        }
        ScopeRule::Parent(_) => parent_table(table)
            .is_some_and(|parent| location.parent.map(|row| row.table.0) != Some(parent)),
    }
}

/// Checks the rule that a table has just been given.
pub(crate) fn validate(catalog: &Catalog, table: &Table) -> Result<()> {
    let name = &table.name;
    if table.is_temporary() {
        bail!(
            WRONG_OBJECT_TYPE,
            "temporary table \"{name}\" is not replicated, so it cannot have a scope"
        );
    }
    if lineage(catalog, table)
        .skip(1)
        .any(|ancestor| ancestor.oid == table.oid)
    {
        let error = error!(
            INVALID_TABLE_DEFINITION,
            "table \"{name}\" cannot take its scope from itself"
        );
        return Err(
            error.with_hint("A chain of scope parents must end in a table with a scope column.")
        );
    }
    Ok(())
}

/// The table, the one that it takes its scope from, and so on. It ends even if they form a cycle.
pub(crate) fn lineage<'a>(
    catalog: &'a Catalog,
    table: &'a Table,
) -> impl Iterator<Item = &'a Table> {
    let parent = |table: &&Table| Some(&**catalog.table(parent_table(table)?)?);
    std::iter::successors(Some(table), parent).take(catalog.tables().count() + 1)
}

pub(crate) fn still_needed(table: &Table, object: &str) -> Error {
    let error = error!(
        DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot drop {object} because the scopes of table {} depend on it", table.name
    );
    error.with_hint("Drop the table, or give it another scope rule first.")
}

/// For a row of a table whose scope parent, or that parent's unique index, was dropped.
pub(crate) fn parent_gone(table: &Table) -> Error {
    let error = error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "cannot find the scope of a row of table \"{}\" because the key of its scope parent was dropped",
        table.name
    );
    error.with_hint("Add the foreign key again, or give the table another scope rule.")
}
