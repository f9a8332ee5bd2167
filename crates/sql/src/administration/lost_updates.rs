//! Lost updates: listing and dismissing them, and the policies that say which are listed.

use siding_query::{VirtualCursor, VirtualRead};
use siding_tables::catalog::MergePolicy;
use siding_tables::rights::Privilege;
use siding_tables::{LostUpdateQuery, RowId, Snapshot, TableLock, Wait};
use siding_values::{Call, Library, Result, Value, bail, error};

use super::relations::conflict_row;
use super::{administrator, row_argument};
use crate::functions::{runner, void};
use crate::names::column_position;

/// The positions of two columns of `siding.lost_updates`.
pub(super) const ROW_ID: usize = 3;
pub(super) const ROW_DATA: usize = 4;

pub(super) fn declare(library: &mut Library) {
    for column in ["", "column_name text, "] {
        let signature =
            format!("siding.set_merge(table_name regclass, {column}policy text) -> void");
        library
            .scalar(&signature, |call| super::changing_schema(call, set_merge))
            .volatile()
            .accepts_null();
    }
    for id_type in ["uuid", "text"] {
        for time in ["", ", written_at timestamptz"] {
            let signature = format!("siding.dismiss_update(row_id {id_type}{time}) -> bool");
            library.scalar(&signature, dismiss_update).volatile();
        }
    }
    library
        .scalar("siding.row_data(row_id uuid) -> jsonb", row_data)
        .volatile();
}

/// Begins to read `siding.lost_updates`.
pub(super) fn open(snapshot: &Snapshot, read: &VirtualRead) -> Result<VirtualCursor> {
    let as_row = |id: &Value| match id {
        Value::Uuid(id) => Some(RowId(u128::from_be_bytes(*id))),
        _ => None,
    };
    let query = LostUpdateQuery {
        rows: read.keys.map(|ids| ids.iter().filter_map(as_row).collect()),
        wants_data: read.wanted.contains(&ROW_DATA),
    };
    let mut entries = snapshot.lost_updates(query);
    Ok(Box::new(move || {
        Ok(entries.next().transpose()?.map(conflict_row))
    }))
}

/// `siding.set_merge(table [, column], policy)`.
fn set_merge(call: &Call) -> Result<Value> {
    let (runner, oid) = (administrator(call)?, call.oid(0));
    let policy = policy(call.text(call.values.len() - 1))?;
    let catalog = runner.catalog();
    let table = catalog.table(oid);
    if table.is_none_or(|table| table.is_temporary() || table.materialized.is_some()) {
        bail!(
            INVALID_PARAMETER_VALUE,
            "only a permanent table can have a merge policy"
        );
    }
    let transaction = &runner.transaction;
    transaction.lock_table(oid, TableLock::AccessExclusive, Wait::Block)?;
    let table = runner.table(oid)?;
    let column = (call.values.len() == 3).then(|| call.text(1));
    let position = column
        .map(|name| column_position(&table, name))
        .transpose()?;
    transaction.note_schema_attempt();
    void(transaction.set_merge(&table, position, policy))
}

fn policy(name: &str) -> Result<MergePolicy> {
    MergePolicy::named(name).ok_or_else(|| {
        let names = MergePolicy::ALL.map(MergePolicy::name).join(", ");
        error!(INVALID_PARAMETER_VALUE, "\"{name}\" is not a merge policy")
            .with_hint(format!("The policies are {names}."))
    })
}

/// `siding.dismiss_update(row_id [, written_at])`.
fn dismiss_update(call: &Call) -> Result<Value> {
    let runner = runner(call)?;
    runner.check_may_write("siding.dismiss_update()")?;
    let written_at = match call.values.get(1) {
        Some(Value::TimestampTz(time)) => Some(*time),
        _ => None,
    };
    let row = row_argument(call)?;
    let may_dismiss = runner.may_settle_row(row, Privilege::Update)?;
    Ok((may_dismiss && runner.transaction.dismiss_update(row, written_at)?).into())
}

/// `siding.row_data(row_id)`.
fn row_data(call: &Call) -> Result<Value> {
    let (runner, row) = (runner(call)?, row_argument(call)?);
    if !runner.may_see_row(row)? {
        return Ok(Value::Null);
    }
    runner.trace_row(row)?;
    runner.transaction.snapshot().row_data(row)
}
