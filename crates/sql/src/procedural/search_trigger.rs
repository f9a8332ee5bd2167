//! `tsvector_update_trigger` and `tsvector_update_trigger_column`, which keep a column's lexemes up to date.

use siding_syntax::ast::Name;
use siding_tables::Oid;
use siding_tables::catalog::{Timing, Trigger};
use siding_values::{Coercion, Expr, Result, Type, Value, bail};

use crate::runner::Runner;

const FUNCTIONS: [(Oid, &str); 2] = [
    (Trigger::SEARCH_BY_NAME, "tsvector_update_trigger"),
    (Trigger::SEARCH_BY_COLUMN, "tsvector_update_trigger_column"),
];

pub fn oid_of(name: &Name) -> Option<Oid> {
    let is_system = name.schema.as_deref().is_none_or(|it| it == "pg_catalog");
    FUNCTIONS
        .iter()
        .find(|it| is_system && it.1 == name.name)
        .map(|it| it.0)
}

pub fn name_of(oid: Oid) -> Option<&'static str> {
    FUNCTIONS.iter().find(|it| it.0 == oid).map(|it| it.1)
}

/// Gives the row to go on with.
pub fn run(trigger: &Trigger, row_type: &Type, new: Value, runner: &Runner) -> Result<Value> {
    let Some(record) = new.as_record().filter(|_| trigger.timing == Timing::Before) else {
        bail!(
            INTERNAL_ERROR,
            "tsvector_update_trigger: must be fired for each row, BEFORE INSERT or UPDATE"
        );
    };
    let [target, configuration, _, ..] = &trigger.arguments[..] else {
        bail!(
            INTERNAL_ERROR,
            "tsvector_update_trigger: arguments must be tsvector_field, ts_config, text_field1, ..."
        );
    };
    let column = |name: &String, ty: &Type| -> Result<(usize, Expr)> {
        let Some(position) = record.fields().iter().position(|it| it.name == *name) else {
            bail!(UNDEFINED_COLUMN, "column \"{name}\" does not exist");
        };
        let column = Expr::column(position, record.fields()[position].ty.clone());
        match column.coerce(ty, Coercion::Implicit, runner) {
            Ok(column) => Ok((position, column)),
            Err(_) => bail!(DATATYPE_MISMATCH, "column \"{name}\" is not of type {ty}"),
        }
    };
    let configuration = match trigger.function {
        Trigger::SEARCH_BY_NAME => Expr::string(configuration),
        _ => column(configuration, &Type::REGCONFIG)?.1,
    };
    if configuration.eval(&record.values, runner)?.is_null() {
        bail!(
            NULL_VALUE_NOT_ALLOWED,
            "the configuration column must not be null"
        );
    }
    let mut texts = vec![Expr::string(" ")];
    for source in &trigger.arguments[2..] {
        texts.push(column(source, &Type::TEXT)?.1);
    }
    let document = Expr::call("concat_ws", texts, runner)?;
    let mut values = record.values.clone();
    values[column(target, &Type::TSVECTOR)?.0] =
        Expr::call("to_tsvector", vec![configuration, document], runner)?.eval(&values, runner)?;
    Ok(Value::record(row_type.clone(), values))
}
