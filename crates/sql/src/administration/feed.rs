//! `siding.feed_position` and `siding.changes`. The feed can be far larger than the memory, and so is read as the query goes.

use std::collections::BTreeSet;
use std::fmt;

use siding_store::FeedPosition;
use siding_tables::{FeedSight, Oid, Snapshot};
use siding_values::{Call, Library, Result, Rows, Value, bail};

use super::row_id;
use crate::functions::runner;
use crate::runner::Runner;

pub(super) fn declare(library: &mut Library) {
    library
        .scalar("siding.feed_position() -> text", |call| {
            let runner = runner(call)?;
            let position = Position::now(runner, &runner.statement_snapshot())?;
            Ok(position.to_string().into())
        })
        .stable();
    let columns = "position text, table_name text, row_id uuid, row_data jsonb";
    library
        .set(
            &format!("siding.changes(after text) -> ({columns})"),
            changes,
        )
        .stable()
        .accepts_null();
}

/// How far a reader has come.
#[derive(PartialEq)]
struct Position {
    step: FeedPosition,
    /// The tables that it could not read whole then, and so may lack rows of.
    withheld: BTreeSet<Oid>,
}

impl Position {
    fn now(runner: &Runner, snapshot: &Snapshot) -> Result<Self> {
        let (authority, catalog) = (runner.authority(), runner.catalog());
        let tables = catalog.tables();
        let tables = tables.filter(|it| it.materialized.is_none() && !it.is_temporary());
        let is_withheld = |it: &Oid| authority.sight_of(*it, &catalog) != FeedSight::Everything;
        Ok(Self {
            step: snapshot.feed_position()?,
            withheld: tables.map(|it| it.oid).filter(is_withheld).collect(),
        })
    }

    fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split('.');
        let step = FeedPosition::parse(parts.next()?)?;
        let withheld = parts.map(|it| Oid::from_str_radix(it, 16).ok());
        Some(Self {
            step,
            withheld: withheld.collect::<Option<_>>()?,
        })
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.step)?;
        (self.withheld.iter()).try_for_each(|it| write!(formatter, ".{it:x}"))
    }
}

fn changes(call: &Call) -> Result<Rows> {
    let runner = runner(call)?;
    // No rows would pass for no changes.
    let Some(after) = call.value(0).as_str() else {
        bail!(
            NULL_VALUE_NOT_ALLOWED,
            "argument \"after\" of siding.changes() cannot be null"
        );
    };
    let Some(after) = Position::parse(after) else {
        bail!(
            INVALID_PARAMETER_VALUE,
            "\"{after}\" is not a position that siding.feed_position() gives"
        );
    };
    let snapshot = runner.statement_snapshot();
    let position = Position::now(runner, &snapshot)?;
    let mut feed = snapshot.changes(after.step)?;
    // Any change may have altered which rows a policy shows.
    if position != after {
        feed.ask_for_copies(after.withheld.union(&position.withheld).copied());
    }
    let (authority, catalog) = (runner.authority(), runner.catalog());
    feed.limit_to(|table| authority.sight_in_feed(table, &catalog));
    for table in feed.tables_with_rows() {
        runner.trace_listed_row(table, false)?;
    }
    let (ty, position) = (call.result.clone(), Value::from(position.to_string()));
    Ok(Box::new(feed.into_rows().map(move |row| {
        let row = row?;
        let (table, id) = (row.table_name.into(), row.row_id.map(row_id).into());
        Ok(Value::record(
            ty.clone(),
            vec![position.clone(), table, id, row.row_data],
        ))
    })))
}
