//! `siding.set_retention`, the calls that go with it, and `siding.periods`.

use std::sync::Arc;

use siding_members::AGEING;
use siding_query::{VirtualCursor, VirtualRead};
use siding_store::{ColumnId, Dot, Location, ScopeId, TableId};
use siding_tables::catalog::{Column, ScopeRule};
use siding_tables::{Retention, Snapshot, Table, TableLock, Wait, from_members, from_store};
use siding_values::{
    Body, Call, Context, Library, Result, Type, Value, bail, error, timestamp_from_unix_micros,
};

use super::events::recording;
use super::relations::count;
use super::{administrator, changing_schema, from_network, lasting_administrator};
use crate::ageing::Outlook;
use crate::functions::{runner, void};
use crate::names::column_position;
use crate::runner::Runner;

pub const COLUMNS: &str =
    "region text, leaves_on date, state text, rows int8, carried int8, waiting_for text";
/// The positions of `rows` and `carried`, which take a scan.
const COUNTS: [usize; 2] = [3, 4];

/// The one argument for which NULL has a meaning.
pub(super) const MAY_BE_NULL: &str = "longer_by";

const DAY: i64 = 86_400;
/// Every node has a scope for each week of it.
const LONGEST_KEEP: i64 = 5 * 366 * DAY;

pub(super) fn declare(library: &mut Library) {
    let mut command = |signature: &str, body| {
        library
            .declare(signature, Body::Scalar(body))
            .volatile()
            .accepts_null();
    };
    for unless in ["", ", unless text"] {
        command(
            &format!(
                "siding.set_retention(table_name regclass, keep interval, time_column text{unless}) -> void"
            ),
            |call| changing_schema(call, set_retention),
        );
    }
    command(
        "siding.unset_retention(table_name regclass) -> void",
        |call| changing_schema(call, unset_retention),
    );
    command("siding.age_now() -> void", age_now);
    command(
        "siding.set_depot_retention(longer_by interval) -> void",
        set_depot_retention,
    );
}

/// Whether rows can age by it.
pub(super) fn is_time(column: &Column) -> bool {
    let types = [Type::TIMESTAMPTZ, Type::TIMESTAMP, Type::DATE];
    column.generated.is_none() && types.iter().any(|it| column.data_type.base().is(it))
}

/// Locks the table of the first argument.
fn table_to_age<'a>(call: &Call<'a>) -> Result<(&'a Runner, Arc<Table>)> {
    let (runner, oid) = (administrator(call)?, call.oid(0));
    let catalog = runner.catalog();
    if (catalog.table(oid)).is_none_or(|it| it.is_temporary() || it.materialized.is_some()) {
        bail!(
            WRONG_OBJECT_TYPE,
            "only a permanent table can have a retention rule"
        );
    }
    let transaction = &runner.transaction;
    transaction.lock_table(oid, TableLock::ShareUpdateExclusive, Wait::Block)?;
    transaction.note_schema_attempt();
    Ok((runner, runner.table(oid)?))
}

impl Runner {
    /// Fails unless the rows of `table` can age by `column`. Gives the exception as it is to be kept.
    pub(super) fn check_retention(
        &self,
        table: &Table,
        column: &Column,
        unless: Option<&str>,
    ) -> Result<Option<String>> {
        let catalog = self.catalog();
        // A dump states a child's rules before the key that its scope rule waits for.
        let root = catalog.scope_root(table);
        if root.named_scope().is_none() && !matches!(root.scope, ScopeRule::Column(_)) {
            let error = error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "table \"{}\" has no scopes, so its rows cannot age", table.name
            );
            return Err(
                error.with_hint("Call siding.set_scope_column or siding.set_scope_parent first.")
            );
        }
        if column.generated.is_some() {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "the time column \"{}\" cannot be a generated column",
                column.name
            );
        } else if !is_time(column) {
            bail!(
                DATATYPE_MISMATCH,
                "the time column \"{}\" must be a timestamp or a date, and not {}",
                column.name,
                column.data_type
            );
        }
        let unless = unless.map(|sql| self.retention_condition(table, sql));
        Ok(unless.transpose()?.map(|(text, _)| text))
    }
}

fn set_retention(call: &Call) -> Result<Value> {
    let (runner, table) = table_to_age(call)?;
    let column = &table.columns[column_position(&table, call.text(2))?];
    let unless = runner.check_retention(&table, column, call.has(3).then(|| call.text(3)))?;
    let &Value::Interval(keep) = call.value(1) else {
        bail!(NULL_VALUE_NOT_ALLOWED, "the interval cannot be null");
    };
    let rule = Retention::new(column.oid, keep, unless);
    if !(0..=LONGEST_KEEP).contains(&rule.seconds()) {
        bail!(INVALID_PARAMETER_VALUE, "keep must be from 0 to 5 years");
    }
    runner.transaction.set_retention(&table, rule)?;
    if runner.values().get("siding.rehearsal") == Some("on") {
        return void(Ok(()));
    }
    // No rollback takes these back, so they come last. The rule must not reach any node before them.
    let engine = runner.engine();
    engine
        .network
        .membership()
        .use_feature(AGEING)
        .map_err(from_members)?;
    void(engine.open_periods(&runner.catalog()))
}

fn unset_retention(call: &Call) -> Result<Value> {
    let (runner, table) = table_to_age(call)?;
    void(runner.transaction.unset_retention(&table))
}

/// NULL stands for ever.
fn set_depot_retention(call: &Call) -> Result<Value> {
    let runner = lasting_administrator(call)?;
    let seconds = match call.value(0) {
        Value::Interval(keep) => Some(Retention::longest_seconds(*keep)),
        _ => None,
    };
    if seconds.is_some_and(|it| !(0..=100 * 366 * DAY).contains(&it)) {
        bail!(
            INVALID_PARAMETER_VALUE,
            "the interval must be from 0 to 100 years, or NULL for ever"
        );
    }
    let weeks = seconds.map(|it| (it as u64).div_ceil(7 * DAY as u64) as u16);
    let (engine, membership) = (runner.engine(), runner.engine().network.membership());
    if !runner.transaction.holds_everything() {
        bail!(
            INSUFFICIENT_PRIVILEGE,
            "only a full depot may say how long regional depots hold rows"
        );
    }
    membership.use_feature(AGEING).map_err(from_members)?;
    engine.open_periods(&runner.catalog())?;
    void(recording(call, |_| {
        membership.set_depot_retention(weeks).map_err(from_members)
    }))
}

fn age_now(call: &Call) -> Result<Value> {
    let (engine, runner) = (lasting_administrator(call)?.engine(), runner(call)?);
    let is_cancelled = || runner.check_interrupt().is_err();
    // What late work calls for is otherwise seen to within seconds.
    engine.database.settle()?;
    engine.age(true, &is_cancelled)?;
    engine
        .network
        .age_now(&is_cancelled)
        .map_err(from_network)?;
    runner.transaction.catch_up_with_merges();
    void(runner.check_interrupt())
}

/// The rows of `siding.periods`: one for each period that has been written, and that this node shows, and one for each region's closed earlier rows.
pub(super) fn open(
    runner: &Runner,
    snapshot: &Snapshot,
    read: &VirtualRead,
) -> Result<VirtualCursor> {
    let Some(outlook) = Outlook::of(runner.engine())? else {
        return Ok(Box::new(|| Ok(None)));
    };
    let own = outlook.roster.local().map_err(from_members)?;
    let mut periods = Vec::new();
    for scope in outlook.stored.scopes().map_err(from_store)? {
        runner.check_interrupt()?;
        let progress = outlook.progress(scope)?;
        let week = outlook.calendar.week_of(scope, &progress);
        let Some(week) = week.filter(|_| !outlook.stored.hidden_scopes().contains(&scope)) else {
            continue;
        };
        let (state, mut waiting_for) = match week {
            _ if week <= progress.cut_off => ("aged", outlook.wait_of_depots(&progress, week)?),
            _ if week <= progress.closed => ("closed", outlook.wait_of(&progress, week)?),
            _ => ("open", outlook.wait_of(&progress, week)?),
        };
        if own.as_ref().is_some_and(|it| !it.holdings.contains(scope)) {
            waiting_for =
                Some("a sync, and a second depot or a backup for its late writes".to_owned());
        }
        let region = progress.region.and_then(|it| outlook.regions.get(&it));
        let region = region.cloned().or_else(|| {
            let mut named = outlook.regions.iter();
            Some(named.find(|it| it.0.shares_region_with(scope))?.1.clone())
        });
        let region = region.unwrap_or_else(|| format!("#{:012x}", scope.0 >> 16));
        periods.push((region, week, Some(scope), state, waiting_for));
    }
    for (&scope, name) in &outlook.regions {
        if let Some((week, wait)) = outlook.wait_of_earlier_rows(scope)? {
            periods.push((name.clone(), week, None, "closed", Some(wait)));
        }
    }
    periods.sort_unstable();
    let wants_counts = COUNTS.iter().any(|it| read.wanted.contains(it));
    let (mut periods, snapshot, stored) = (periods.into_iter(), snapshot.clone(), outlook.stored);
    Ok(Box::new(move || {
        let Some((region, week, scope, state, waiting_for)) = periods.next() else {
            return Ok(None);
        };
        let [rows, carried] = match scope.filter(|_| wants_counts) {
            Some(period) => count_rows(&snapshot, &stored, period)?.map(count),
            None => [Value::Null, Value::Null],
        };
        let leaves_on = timestamp_from_unix_micros(week.start() * 1_000_000) / (DAY * 1_000_000);
        Ok(Some(vec![
            region.into(),
            Value::Date(leaves_on as i32),
            state.into(),
            rows,
            carried,
            waiting_for.into(),
        ]))
    }))
}

/// How many rows live in `period`, and how many of them began in an earlier one of its region.
fn count_rows(
    snapshot: &Snapshot,
    stored: &siding_store::Snapshot,
    period: ScopeId,
) -> Result<[u64; 2]> {
    let (mut rows, mut carried) = (0, 0);
    for item in stored.item_keys(period, Dot::MIN..=Dot::MAX) {
        snapshot.check_interrupt()?;
        let (place, key) = item.map_err(from_store)?;
        let row = stored.document(key).map_err(from_store)?;
        // A row has an item for each write that still shows, and one of them has its location.
        let is_counted = row
            .location_cell_in(period)
            .is_some_and(|it| it.place == place);
        if is_counted
            && key.table >= TableId::FIRST_USER
            && row.is_visible()
            && row.scope() == Some(period)
        {
            let birth = row.value(ColumnId::LOCATION).and_then(Location::decode);
            let is_earlier =
                |first: ScopeId| first.shares_region_with(period) && first.week() < period.week();
            rows += 1;
            carried += u64::from(birth.is_some_and(|it| is_earlier(it.scope)));
        }
    }
    Ok([rows, carried])
}
