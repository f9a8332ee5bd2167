//! `siding.roles`, and where a role may log in.

use siding_tables::Snapshot;
use siding_tables::rights::{Attribute, is_fleets_role};
use siding_values::{Call, Library, Result, Value};

use super::administrator;
use crate::functions::void;
use crate::runner::Runner;

pub const COLUMNS: &str =
    "name text, is_fleets bool, on_tablets bool, is_hidden bool, keeps_earlier_rights bool";

/// The security label by which `pg_dumpall` carries `siding.allow_on_tablets`.
pub const ON_TABLETS: &str = "on tablets";

pub fn declare(library: &mut Library) {
    let allow = |call: &Call| {
        let runner = administrator(call)?;
        runner.allow_on_tablets(call.text(0), call.bool(1))?;
        let detail = format!("role => {}, allowed => {}", call.text(0), call.bool(1));
        runner.record_event("siding.allow_on_tablets", detail);
        void(Ok(()))
    };
    let signature = "siding.allow_on_tablets(role text, allowed bool = true) -> void";
    library.scalar(signature, allow).volatile().accepts_null();
}

pub fn rows(runner: &Runner, _: &Snapshot) -> Result<Vec<Vec<Value>>> {
    let rights = runner.rights();
    let row = |(role, name): (_, &str)| {
        vec![
            name.into(),
            is_fleets_role(role).into(),
            rights.has(role, Attribute::OnTablets).into(),
            (rights.role_named(name) != Some(role)).into(),
            rights.has(role, Attribute::Unbound).into(),
        ]
    };
    Ok(rights.roles().map(row).collect())
}
