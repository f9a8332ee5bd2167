//! A table's scope rule, and what it says of one row by itself. `read/locator.rs` follows it through parents.

use std::cell::RefCell;
use std::sync::Arc;

use siding_store::{ColumnId, Location, ScopeId};
use siding_values::{Error, NoSession, Result, Type, Value, bail, error};
use smallvec::SmallVec;

use super::catalog::identity::WITNESS_CELLS;
use super::catalog::{Catalog, Constraint, Oid, ScopeRule, Table};
use super::layout::LazyRow;

/// Concurrent changes of rules can make a cycle of parents.
pub(crate) const DEPTH_MAX: usize = 32;

/// The columns whose values decide a row's scope.
pub fn deciding_columns(table: &Table) -> &[usize] {
    &table.scope_columns
}

/// Whether a statement may not leave this column NULL: it is NOT NULL, or the row would have no scope.
pub(crate) fn refuses_null(table: &Table, position: usize) -> bool {
    table.columns[position].not_null
        || deciding_columns(table).contains(&position) && !table.scope_options.nulls_everywhere
}

/// Whether a NULL puts a row with these values on every node.
pub(crate) fn has_null_scope(table: &Table, row: &[Value]) -> bool {
    table.scope_options.nulls_everywhere
        && deciding_columns(table).iter().any(|it| row[*it].is_null())
}

/// The keys that lead to the table's scope parents.
pub(crate) fn keys(table: &Table) -> impl Iterator<Item = &Arc<Constraint>> {
    table
        .scope_key
        .iter()
        .chain(table.typed_keys.iter().map(|(_, key)| key))
}

/// The one of those that counts for a row with these values.
pub(crate) fn key_for<'a>(table: &'a Table, row: &[Value]) -> Option<&'a Arc<Constraint>> {
    if table.typed_keys.is_empty() {
        return table.scope_key.as_ref();
    }
    let position = *deciding_columns(table)
        .last()
        .filter(|it| !row[**it].is_null())?;
    let name = name_of(&row[position], &table.columns[position].data_type);
    let found = table.typed_keys.iter().find(|(value, _)| *value == name);
    found.map(|(_, key)| key)
}

/// Those of a table's [`keys`] that no foreign key stands behind, so that a row may lack its parent.
pub(crate) fn unenforced_keys(table: &Table) -> impl Iterator<Item = &Arc<Constraint>> {
    keys(table).filter(|key| {
        !table.foreign_keys().any(|(_, other)| {
            key.foreign_key().is_some_and(|key| {
                (key.parent, &key.columns, &key.parent_columns)
                    == (other.parent, &other.columns, &other.parent_columns)
            })
        })
    })
}

/// Those of all tables that lead to `parent`.
pub(crate) fn unenforced_keys_to(
    catalog: &Catalog,
    parent: Oid,
) -> impl Iterator<Item = &Arc<Constraint>> {
    let all = catalog.tables().flat_map(|table| unenforced_keys(table));
    all.filter(move |key| key.foreign_key().is_some_and(|it| it.parent == parent))
}

/// The scope of all of a table's rows, if its ancestors' rules leave only one.
pub(crate) fn only_scope(catalog: &Catalog, table: &Table) -> Option<ScopeId> {
    let mut only = None;
    for ancestor in lineage(catalog, table) {
        let named = ancestor
            .scope_options
            .keyless
            .as_ref()
            .map_or(1, |it| it.parents.len());
        let scope = match ancestor.scope {
            ScopeRule::Global => ScopeId::GLOBAL,
            ScopeRule::Depots => ScopeId::DEPOTS,
            ScopeRule::Parent(_) if keys(ancestor).count() == named => continue,
            _ => return None,
        };
        if *only.get_or_insert(scope) != scope {
            return None;
        }
    }
    only
}

pub(crate) fn parent_tables(table: &Table) -> impl Iterator<Item = Oid> {
    keys(table).filter_map(|key| Some(key.foreign_key()?.parent))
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
        Value::Collated(text) => text.unpadded().to_owned(),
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

/// Whether every node gets some of the table's rows, and nobody has said that those may have private values. See
/// `transaction/private_rows.rs`.
pub(crate) fn may_have_private_rows(table: &Table) -> bool {
    let has_global_rows = match table.scope {
        ScopeRule::Global => true,
        ScopeRule::Column(_) | ScopeRule::Parent(_) => table.scope_options.nulls_everywhere,
        ScopeRule::Depots | ScopeRule::Local => false,
    };
    has_global_rows && table.mode().is_none() && !table.is_temporary()
}

/// Whether a row stays in its scope, even if its table's rule would give it to every node.
pub(crate) fn is_kept_private(table: &Table, row: &siding_store::Document) -> bool {
    row.cell(private_mark()).is_some()
        && may_have_private_rows(table)
        && row.scope() != Some(ScopeId::GLOBAL)
}

/// The cell that marks a row as kept private.
pub(crate) fn private_mark() -> ColumnId {
    ColumnId(WITNESS_CELLS.start)
}

/// Whether a row is not where its table's rule puts it, because it was written under an earlier rule.
pub(crate) fn is_misplaced(row: &mut LazyRow) -> bool {
    let (table, Some(location)) = (row.table, row.document.location()) else {
        return false;
    };
    match table.scope {
        ScopeRule::Global => location != Location::GLOBAL && !is_kept_private(table, row.document),
        ScopeRule::Depots => location.scope != ScopeId::DEPOTS,
        ScopeRule::Local => false,
        ScopeRule::Column(position) => {
            let value = &row.with(&[position])[position];
            let is_in_region = || {
                let region = scope_of(value, &table.columns[position].data_type);
                location.parent.is_none() && location.scope.shares_region_with(region)
            };
            !value.is_null() && !is_in_region()
        }
        ScopeRule::Parent(_) => {
            let followed = location.parent.map(|row| row.table.0);
            parent_tables(table).all(|parent| Some(parent) != followed)
                && keys(table).next().is_some()
                && !has_null_scope(table, row.with(deciding_columns(table)))
        }
    }
}

/// Whether a row that its table's rule puts on every node is in a scope, because it was written under an earlier rule.
pub(crate) fn is_to_be_opened(row: &mut LazyRow) -> bool {
    let table = row.table;
    table.scope_options.nulls_everywhere
        && matches!(table.scope, ScopeRule::Column(_) | ScopeRule::Parent(_))
        && !matches!(row.document.scope(), Some(ScopeId::GLOBAL | ScopeId::LOCAL))
        && has_null_scope(table, row.with(deciding_columns(table)))
        && !is_kept_private(table, row.document)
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

/// The table, those that it takes its scope from, and so on. If they form a cycle, it comes once more.
pub(crate) fn lineage<'a>(
    catalog: &'a Catalog,
    table: &'a Table,
) -> impl Iterator<Item = &'a Table> {
    walk_up(catalog, table, parent_tables)
}

/// The same by any notion of `parents`.
pub(crate) fn walk_up<'a, P: Iterator<Item = Oid>>(
    catalog: &'a Catalog,
    table: &'a Table,
    parents: impl Fn(&'a Table) -> P,
) -> impl Iterator<Item = &'a Table> {
    let (mut found, mut given) = (SmallVec::<[&'a Table; 4]>::new(), 0);
    std::iter::successors(Some(table), move |child| {
        for parent in parents(child).filter_map(|oid| catalog.table(oid)) {
            if found.iter().all(|it| it.oid != parent.oid) {
                found.push(parent);
            }
        }
        given += 1;
        found.get(given - 1).copied()
    })
}

/// For a row whose parent is not found, under a rule with no foreign key.
pub(crate) fn no_parent(table: &Table) -> Error {
    error!(
        FOREIGN_KEY_VIOLATION,
        "a row of table \"{}\" has no scope parent", table.name
    )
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
