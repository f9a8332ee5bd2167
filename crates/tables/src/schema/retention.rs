//! A table's retention rule, and the week in which it has a row leave the tablets. `read/periods.rs` finds the period for that.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use siding_store::{Document, RowId, Snapshot, TableId, Week};
use siding_values::{Interval, Value, timestamp_from_unix_micros};

use super::catalog::{Catalog, Oid, ScopeRule, Table};
use super::keys::Link;
use super::layout::{LazyRow, RowBuffers};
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

    /// Whether the two give every row the same period.
    pub(crate) fn has_same_weeks(&self, other: &Self) -> bool {
        (self.is_set, self.time_column, self.keep) == (other.is_set, other.time_column, other.keep)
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
        Self::longest_seconds(self.keep())
    }

    /// The same for any interval.
    pub fn longest_seconds(
        Interval {
            months,
            days,
            micros,
        }: Interval,
    ) -> i64 {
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

/// The week in which a stored row is due by its table's own rule.
pub(crate) fn due_of(table: &Table, id: RowId, row: &Document) -> Option<Week> {
    table.retention_rule()?;
    earliest_leaving(table, id, row)
}

/// The week before which a row must not leave. That goes by a rule that was unset too, since a later time may not have moved the row yet.
pub(crate) fn earliest_leaving(table: &Table, id: RowId, row: &Document) -> Option<Week> {
    let rule = table.retention.as_ref()?;
    let position = table.position_of(rule.time_column)?;
    let mut buffers = RowBuffers::default();
    rule.due(&LazyRow::new(table, id, row, &mut buffers).with(&[position])[position])
}

/// Whether `table` and its scope children have too many rows for those in a region itself to be moved to their periods. A move needs
/// nobody's answer, but leaves the row's values on the tablets for good. They wait as [earlier rows](crate::derive::earlier_rows) instead.
pub(crate) fn has_many_rows(catalog: &Catalog, stored: &Snapshot, table: &Table) -> bool {
    const MOVED_ROWS_MAX: u64 = 20_000;
    let follows = |it: &&Arc<Table>| scopes::lineage(catalog, it).any(|it| it.oid == table.oid);
    let followers = catalog.tables().filter(follows);
    let rows: u64 = followers.map(|it| stored.row_count(TableId(it.oid))).sum();
    rows > MOVED_ROWS_MAX
}

/// Whether rows of `table` may be in periods, by its own rule or an ancestor's.
pub(crate) fn ages(catalog: &Catalog, table: &Table) -> bool {
    scopes::lineage(catalog, table).any(|it| it.retention.is_some())
}

/// Whether tablets may have a child of `link` for longer than its parent, unless that is carried.
pub(crate) fn may_outlast_parent(catalog: &Catalog, link: &Link) -> bool {
    let follows = link.decides_scope() && link.child.retention.is_none();
    let is_on_tablets = !matches!(link.child.scope, ScopeRule::Depots | ScopeRule::Local);
    !follows && is_on_tablets && !link.child.is_temporary() && ages(catalog, link.parent)
}

/// Whether a row of `table` can have to stay for another reason than its time: by an exception, or because a row refers to it or to
/// one that leaves with it.
pub(crate) fn may_be_kept(catalog: &Catalog, table: &Table) -> bool {
    let leader_of = |table: &Table| {
        let leader = scopes::lineage(catalog, table).find(|it| it.retention.is_some());
        leader.map(|it| it.oid)
    };
    let leader = leader_of(table);
    let rule = leader.and_then(|it| catalog.table(it)?.retention.as_ref());
    let keys = catalog
        .tables()
        .flat_map(|it| it.constraints.iter().chain(scopes::keys(it)));
    let mut links = keys.filter_map(|it| catalog.link(it));
    rule.is_some_and(|it| it.unless.is_some())
        || links.any(|it| may_outlast_parent(catalog, &it) && leader_of(it.parent) == leader)
}

/// Whether [`may_outlast_parent`] goes for any key of `table`.
pub(crate) fn refers_to_aged(catalog: &Catalog, table: &Table) -> bool {
    let keys = table.constraints.iter().chain(scopes::keys(table));
    keys.filter_map(|it| catalog.link(it))
        .any(|it| may_outlast_parent(catalog, &it))
}

/// Whether a write to a row of `table` can call for a carry, other than by its time or by a new foreign key.
pub(crate) fn may_call_for_carrying(catalog: &Catalog, table: &Table, has_moved: bool) -> bool {
    // Under a rule that was unset, nothing else notices a later time, or a child that the store has not kept with its parent.
    (table.retention.as_ref()).is_some_and(|rule| rule.unless.is_some() || !rule.is_set)
        || (has_moved && (ages(catalog, table) || refers_to_aged(catalog, table)))
}

/// Whether the definition of `table` decides which rows must stay.
pub(crate) fn bears_on_carrying(catalog: &Catalog, table: &Table) -> bool {
    table.retention.is_some() || refers_to_aged(catalog, table)
}
