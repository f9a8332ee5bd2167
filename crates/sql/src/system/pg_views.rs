//! The views of `pg_catalog`: summaries of the schema, and the state of the node and of the session.

use siding_syntax::Brackets;
use siding_tables::rights::{MONITOR, Privilege, Subject, Topic};
use siding_tables::{AdvisoryKey, LockedThing, Oid, Table};
use siding_values::{Context, Interval, Result, Type, Value, timestamp_from_unix_micros};

use super::declaration::{Rows, options, row, set};
use super::relations::Listed;
use super::{DATABASE, Reader};
use crate::settings::{DEFINITIONS, Kind};
use crate::{Format, TransactionStatus};

impl Reader<'_> {
    /// Adds a row that starts with the name of a schema.
    fn start_in(&self, rows: &mut Rows, schema: Oid) {
        row!(rows, schemaname: self.schema_name(schema));
    }

    fn relations_of_kind(&self, kind: char) -> impl Iterator<Item = Listed<'_>> {
        self.relations()
            .filter(move |relation| relation.kind == kind)
    }

    pub(super) fn row_count(&self, table: &Table) -> i64 {
        self.runner.transaction.snapshot().committed_rows(table) as i64
    }

    pub(super) fn pg_tables(&self, rows: &mut Rows) {
        for relation in self.relations_of_kind('r') {
            self.start_in(rows, relation.schema);
            set!(rows,
                tablename: relation.name, tableowner: self.owner_name(relation.oid), hasrules: false,
                rowsecurity: self.rights.is_restricted(Subject::Object(relation.oid), &Topic::RowSecurity),
                hasindexes: relation.table().is_some_and(|table| !table.indexes.is_empty()),
                hastriggers: self.has_triggers(&relation),
            );
        }
    }

    pub(super) fn pg_views(&self, rows: &mut Rows) {
        for relation in self.relations_of_kind('v') {
            let definition = self.view_definition(relation.oid, Brackets::All);
            self.start_in(rows, relation.schema);
            set!(rows, viewname: relation.name, viewowner: self.owner_name(relation.oid), definition: definition);
        }
    }

    pub(super) fn pg_matviews(&self, rows: &mut Rows) {
        for table in self.catalog.tables() {
            let Some(materialized) = &table.materialized else {
                continue;
            };
            self.start_in(rows, table.schema);
            set!(rows,
                matviewname: &table.name, matviewowner: self.owner_name(table.oid), hasindexes: !table.indexes.is_empty(),
                ispopulated: materialized.populated, definition: self.view_definition(table.oid, Brackets::All),
            );
        }
    }

    pub(super) fn pg_indexes(&self, rows: &mut Rows) {
        for table in self.catalog.tables() {
            for index in &table.indexes {
                self.start_in(rows, table.schema);
                set!(rows,
                    tablename: &table.name, indexname: &index.name,
                    indexdef: self.index_definition(index, Brackets::All),
                );
            }
        }
    }

    pub(super) fn pg_sequences(&self, rows: &mut Rows) -> Result<()> {
        for sequence in self.catalog.sequences() {
            let (last_value, is_called) =
                self.runner.transaction.sequence_position(sequence.oid)?;
            let reading = [Privilege::Select, Privilege::Usage];
            let may_read = self.runner.check_any(sequence.oid, &reading).is_ok();
            self.start_in(rows, sequence.schema);
            set!(rows,
                sequencename: &sequence.name, sequenceowner: self.owner_name(sequence.oid), data_type: sequence.data_type.oid(),
                start_value: sequence.start, min_value: sequence.minimum, max_value: sequence.maximum,
                increment_by: sequence.increment, cycle: sequence.cycle, cache_size: sequence.cache,
                last_value: (is_called && may_read).then_some(last_value),
            );
        }
        Ok(())
    }

    /// Scans and writes are not counted, so those columns are NULL.
    pub(super) fn pg_stat_user_tables(&self, rows: &mut Rows) {
        for table in self.catalog.tables() {
            self.start_in(rows, table.schema);
            set!(rows, relid: table.oid, relname: &table.name);
            // `pg_statio_user_tables` lacks it.
            rows.offer("n_live_tup", self.row_count(table));
        }
    }

    pub(super) fn pg_stat_user_indexes(&self, rows: &mut Rows) {
        for table in self.catalog.tables() {
            for index in &table.indexes {
                self.start_in(rows, table.schema);
                set!(rows, relid: table.oid, relname: &table.name, indexrelid: index.oid, indexrelname: &index.name);
            }
        }
    }

    pub(super) fn pg_settings(&self, rows: &mut Rows) {
        for setting in DEFINITIONS {
            let shown = self.runner.show(setting.name).unwrap_or_default();
            let reset = self
                .runner
                .session
                .initial_values
                .get(setting.name)
                .unwrap_or(setting.default);
            let in_units = |text: &str| {
                setting
                    .quantity(text)
                    .map_or_else(|| text.to_owned(), |amount| amount.to_string())
            };
            row!(rows,
                name: setting.name, setting: in_units(&shown), boot_val: in_units(setting.default),
                reset_val: in_units(reset), source: if shown == setting.default { "default" } else { "session" },
                context: if matches!(setting.kind, Kind::Fixed) { "internal" } else { "user" }, pending_restart: false,
            );
            match setting.kind {
                Kind::Boolean => set!(rows, vartype: "bool"),
                Kind::Integer(least, most) => {
                    set!(rows, vartype: "integer", min_val: least.to_string(), max_val: most.to_string())
                }
                Kind::Quantity(units) => {
                    set!(rows, vartype: "integer", unit: units.last().map(|(unit, _)| *unit))
                }
                Kind::Real => set!(rows, vartype: "real"),
                Kind::Choice(choices) => {
                    set!(rows, vartype: "enum", enumvals: Value::array(choices.iter().copied()))
                }
                Kind::Text | Kind::DefaultOnly | Kind::Fixed => set!(rows, vartype: "string"),
            }
        }
    }

    pub(super) fn pg_stat_activity(&self, rows: &mut Rows) {
        let authority = self.runner.authority();
        let locks = self.runner.engine().database.list_locks(&self.catalog);
        for activity in self.runner.engine().activities() {
            let progress = activity.progress.lock().clone();
            row!(rows,
                datid: DATABASE, datname: self.database_name(), pid: activity.process_id, usename: &activity.user,
                usesysid: activity.role,
                application_name: &progress.application_name, query: "<insufficient privilege>",
            );
            if !authority.acts_as(activity.role) && !authority.inherits(MONITOR) {
                continue;
            }
            let address = activity.address.map(|address| address.ip().to_string());
            let awaited = locks
                .iter()
                .find(|lock| !lock.granted && lock.connection == activity.connection);
            let wait = awaited
                .map(|lock| ("Lock", lock_type(lock.thing)))
                .or(progress.idle.map(|_| ("Client", "ClientRead")));
            let state = match progress.idle {
                None => "active",
                Some(TransactionStatus::Idle) => "idle",
                Some(TransactionStatus::InBlock) => "idle in transaction",
                Some(TransactionStatus::Failed) => "idle in transaction (aborted)",
            };
            set!(rows,
                client_addr: address.and_then(|address| Value::from_text(&address, &Type::INET, self.runner).ok()),
                client_port: activity.address.map(|address| i32::from(address.port())),
                backend_start: Value::TimestampTz(activity.connected_at), state: state, query: &*progress.query,
                query_start: progress.query_started_at.map(Value::TimestampTz), backend_type: "client backend",
                xact_start: progress.transaction_started_at.map(Value::TimestampTz),
                state_change: progress.changed_at.map(Value::TimestampTz),
                wait_event_type: wait.map(|(kind, _)| kind), wait_event: wait.map(|(_, event)| event),
            );
        }
    }

    /// A transaction that is waited for goes by its session's process id.
    pub(super) fn pg_locks(&self, rows: &mut Rows) {
        let (engine, activities) = (self.runner.engine(), self.runner.engine().activities());
        let process = |connection| {
            activities
                .iter()
                .find(|it| it.connection == connection)
                .map(|it| it.process_id)
        };
        for lock in engine.database.list_locks(&self.catalog) {
            let Some(pid) = process(lock.connection) else {
                continue;
            };
            row!(rows,
                pid: pid, virtualtransaction: format!("{pid}/0"), mode: format!("{:?}Lock", lock.mode),
                granted: lock.granted, fastpath: false, locktype: lock_type(lock.thing),
            );
            let (high, low, form) = match lock.thing {
                LockedThing::Advisory(AdvisoryKey::One(key)) => ((key >> 32) as u32, key as u32, 1),
                LockedThing::Advisory(AdvisoryKey::Two(high, low)) => (high as u32, low as u32, 2),
                LockedThing::Relation(oid) => {
                    set!(rows, database: DATABASE, relation: oid);
                    continue;
                }
                LockedThing::Transaction(holder) => {
                    set!(rows, transactionid: process(holder));
                    continue;
                }
            };
            set!(rows, database: DATABASE, classid: high, objid: low, objsubid: form);
        }
    }

    /// Nothing is counted but sessions.
    pub(super) fn pg_stat_database(&self, rows: &mut Rows) {
        row!(rows, datid: DATABASE, datname: self.database_name(), numbackends: self.runner.engine().activities().len());
    }

    pub(super) fn pg_db_role_setting(&self, rows: &mut Rows) {
        let of_database = self
            .catalog
            .settings()
            .map(|setting| (setting.name.clone(), setting.value.clone()));
        let of_roles = self.roles().map(|(role, _)| {
            let settings = self.rights.settings(role);
            (
                0,
                role,
                Vec::from_iter(settings.map(|it| (it.0.clone(), it.1.clone()))),
            )
        });
        for (database, role, settings) in of_roles.chain([(DATABASE, 0, of_database.collect())]) {
            if !settings.is_empty() {
                row!(rows, setdatabase: database, setrole: role, setconfig: options(&settings));
            }
        }
    }

    pub(super) fn pg_cursors(&self, rows: &mut Rows) {
        for (name, portal) in self.runner.cursors() {
            row!(rows,
                name: name, statement: &*portal.text, is_holdable: portal.hold,
                is_binary: portal.formats == [Format::Binary], is_scrollable: portal.scroll == Some(true),
                creation_time: Value::TimestampTz(portal.opened_at),
            );
        }
    }

    pub(super) fn pg_prepared_statements(&self, rows: &mut Rows) {
        for (name, statement) in self.runner.prepared_statements() {
            row!(rows,
                name: name, statement: &*statement.text, prepare_time: Value::TimestampTz(statement.prepared_at),
                parameter_types: Value::array(statement.parameter_types.iter().map(Type::oid)),
                from_sql: statement.from_sql,
            );
        }
    }

    pub(super) fn pg_timezone_names(&self, rows: &mut Rows) {
        let since_1970 = self.runner.transaction_time() - timestamp_from_unix_micros(0);
        let now = jiff::Timestamp::from_microsecond(since_1970).unwrap_or_default();
        for name in jiff::tz::db().available() {
            let Ok(zone) = jiff::tz::TimeZone::get(name.as_str()) else {
                continue;
            };
            let info = zone.to_offset_info(now);
            let offset = Interval {
                months: 0,
                days: 0,
                micros: i64::from(info.offset().seconds()) * 1_000_000,
            };
            row!(rows,
                name: name.as_str(), abbrev: info.abbreviation(), utc_offset: offset, is_dst: info.dst().is_dst(),
            );
        }
    }
}

fn lock_type(thing: LockedThing) -> &'static str {
    match thing {
        LockedThing::Relation(_) => "relation",
        LockedThing::Advisory(_) => "advisory",
        LockedThing::Transaction(_) => "transactionid",
    }
}
