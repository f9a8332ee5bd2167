//! `siding.set_duplicates` and `siding.discard`.

use siding_tables::rights::Privilege;
use siding_tables::{TableLock, Wait};
use siding_values::{Call, Library, Result, Value, bail};

use super::{administrator, changing_schema, row_argument};
use crate::functions::{runner, void};

pub(super) const SET_ASIDE: &str = "set_aside";

pub(super) fn declare(library: &mut Library) {
    let signature = "siding.set_duplicates(constraint_name regclass, policy text) -> void";
    library
        .scalar(signature, |call| changing_schema(call, set_duplicates))
        .volatile()
        .accepts_null();
    for id_type in ["uuid", "text"] {
        let signature = format!("siding.discard(row_id {id_type}) -> bool");
        library.scalar(&signature, discard).volatile();
    }
}

/// A key is named by its index, which has the name of its constraint.
fn set_duplicates(call: &Call) -> Result<Value> {
    let runner = administrator(call)?;
    let sets_aside = match call.text(1) {
        SET_ASIDE => true,
        "keep" => false,
        name => bail!(
            INVALID_PARAMETER_VALUE,
            "there is no policy \"{name}\" for duplicates; give 'keep' or '{SET_ASIDE}'"
        ),
    };
    let catalog = runner.catalog();
    let index = catalog.index(call.oid(0)).filter(|index| {
        let table = catalog.table(index.table);
        index.unique && table.is_some_and(|it| !it.is_temporary() && it.materialized.is_none())
    });
    let Some(index) = index else {
        bail!(
            INVALID_PARAMETER_VALUE,
            "only a primary key, unique constraint or unique index of a permanent table can have a policy for duplicates"
        );
    };
    let transaction = &runner.transaction;
    transaction.lock_table(index.table, TableLock::AccessExclusive, Wait::Block)?;
    transaction.note_schema_attempt();
    void(transaction.set_duplicates(index, sets_aside))
}

fn discard(call: &Call) -> Result<Value> {
    let runner = runner(call)?;
    runner.check_may_write("siding.discard()")?;
    let row = row_argument(call)?;
    Ok((runner.may_settle_row(row, Privilege::Delete)? && runner.transaction.discard(row)?).into())
}
