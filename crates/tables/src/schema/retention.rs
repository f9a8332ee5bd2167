//! A table's retention rule, and the week in which it has a row leave the tablets. `read/periods.rs` finds the period for that.

use serde::{Deserialize, Serialize};
use siding_store::Week;
use siding_values::{Error, Interval, Result, Value, error, timestamp_from_unix_micros};

use super::catalog::{Catalog, Oid, ScopeRule, Table};
use super::layout::LazyRow;
use super::scopes;

const DAY: i64 = 86_400;

/// What `siding.set_retention` has said of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retention {
    /// False after `siding.unset_retention`. The table's rows may still be in periods of their own.
    pub is_set: bool,
    pub time_column: Oid,
    /// The months, days and microseconds of an interval.
    keep: (i32, i32, i64),
    /// A row stays while this holds. It is SQL.
    pub unless: Option<String>,
}

impl Retention {
    pub fn new(time_column: Oid, keep: Interval, unless: Option<String>) -> Self {
        Self {
            is_set: true,
            time_column,
            keep: (keep.months, keep.days, keep.micros),
            unless,
        }
    }

    pub(crate) fn unset(self) -> Self {
        Self {
            is_set: false,
            ..self
        }
    }

    pub fn keep(&self) -> Interval {
        let (months, days, micros) = self.keep;
        Interval {
            months,
            days,
            micros,
        }
    }

    /// The longest that [`Self::keep`] can be, since months differ.
    pub fn seconds(&self) -> i64 {
        let (months, days, micros) = self.keep;
        let of_months = i64::from(months) * 3044 / 100 + if months == 0 { 0 } else { 3 };
        (of_months + i64::from(days)) * DAY + micros / 1_000_000 + i64::from(micros % 1_000_000 > 0)
    }

    /// The first period that closes only when a row of that time, in seconds since 1970, is old enough.
    pub fn due_for(&self, time: i64) -> Week {
        Week::of(time.saturating_add(self.seconds())).plus(2)
    }

    /// The same for a value of the time column. `None` for NULL, and if the column's type has been changed to one that is no time.
    pub(crate) fn due(&self, time: &Value) -> Option<Week> {
        // A time with no zone may be meant in the one that is furthest behind.
        const LATEST_ZONE: i64 = DAY / 2;
        let since_2000 = match *time {
            Value::TimestampTz(micros) => micros.div_euclid(1_000_000),
            Value::Timestamp(micros) => micros.div_euclid(1_000_000) + LATEST_ZONE,
            Value::Date(days) => (i64::from(days) + 1) * DAY + LATEST_ZONE,
            _ => return None,
        };
        Some(self.due_for(since_2000 - timestamp_from_unix_micros(0) / 1_000_000))
    }
}

impl Table {
    /// The retention rule that is in force, with the position of its time column. It lapses if that is dropped.
    pub fn retention_rule(&self) -> Option<(&Retention, usize)> {
        let rule = self.retention.as_ref().filter(|it| it.is_set)?;
        Some((rule, self.position_of(rule.time_column)?))
    }
}

/// Whether a row is in another scope than the period for its time. There may be good reasons, which only the calendar knows.
pub(crate) fn may_be_in_wrong_period(row: &mut LazyRow) -> bool {
    let (table, scope) = (row.table, row.document.scope());
    let (Some((rule, position)), Some(scope)) = (table.retention_rule(), scope) else {
        return false;
    };
    scope.region_key().is_some() && rule.due(&row.with(&[position])[position]) != Some(scope.week())
}

/// The table whose rule decides when the rows of `table` leave: itself, or its nearest scope ancestor that has one.
pub(crate) fn ruling_table<'a>(catalog: &'a Catalog, table: &'a Table) -> Option<&'a Table> {
    scopes::lineage(catalog, table).find(|it| it.retention_rule().is_some())
}

/// Fails if a row could leave the tablets before one that refers to it.
pub(crate) fn require_no_referrers(catalog: &Catalog) -> Result<()> {
    if catalog.tables().all(|it| it.retention.is_none()) {
        return Ok(());
    }
    for child in catalog.tables().filter(|it| it.scope != ScopeRule::Depots) {
        for (_, key) in child.foreign_keys() {
            let is_scope_key = scopes::keys(child)
                .filter_map(|it| it.foreign_key())
                .any(|it| (it.parent, &it.columns) == (key.parent, &key.columns));
            if !is_scope_key {
                require_unruled(catalog, child, key.parent)?;
            }
        }
        if child.retention_rule().is_some() {
            for parent in scopes::parent_tables(child) {
                require_unruled(catalog, child, parent)?;
            }
        }
    }
    Ok(())
}

fn require_unruled(catalog: &Catalog, child: &Table, parent: Oid) -> Result<()> {
    match catalog
        .table(parent)
        .filter(|it| ruling_table(catalog, it).is_some())
    {
        Some(parent) => Err(referred_to(parent, child)),
        None => Ok(()),
    }
}

fn referred_to(parent: &Table, child: &Table) -> Error {
    let error = error!(
        FEATURE_NOT_SUPPORTED,
        "the rows of table \"{}\" cannot age while table \"{}\" refers to them",
        parent.name,
        child.name
    );
    error.with_hint(
        "Only tables that take their scope from those rows, and have no retention rule of their own, may refer to them.",
    )
}
