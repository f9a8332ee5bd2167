//! Finding out what the node refuses, and what will differ, before anything is changed.

use std::sync::LazyLock;

use anyhow::{Result, bail};
use postgres::error::SqlState;
use serde::Deserialize;

use crate::causes::Causes;
use crate::dump::Step;
use crate::source::{DATABASE, Source, Table};
use crate::target::{Advice, Failure, Target};

static NAME_IS_TAKEN: LazyLock<[SqlState; 4]> = LazyLock::new(|| {
    [
        SqlState::DUPLICATE_TABLE,
        SqlState::DUPLICATE_OBJECT,
        SqlState::DUPLICATE_SCHEMA,
        SqlState::DUPLICATE_FUNCTION,
    ]
});

/// What the user should know before an import goes ahead.
#[derive(Default)]
pub struct Findings {
    /// What would be left out.
    pub refused: Causes,
    /// What is taken, or is no part of the data, but will not behave as it did.
    pub different: Vec<Finding>,
    /// The scope rules, in words.
    pub scoped: Vec<String>,
    /// What the node makes of the schema, before there are rows.
    pub advice: Vec<Advice>,
}

pub struct Finding {
    pub object: String,
    pub reason: String,
}

impl Finding {
    pub(crate) fn new(object: impl ToString, reason: impl ToString) -> Self {
        Self {
            object: object.to_string(),
            reason: reason.to_string(),
        }
    }
}

/// Runs every step and takes it all back. The steps and tables that the node cannot take are removed.
pub(crate) fn rehearse(
    target: &mut Target,
    before: &mut Vec<Step>,
    after: &mut Vec<Step>,
    tables: &mut Vec<Table>,
) -> Result<Findings> {
    let mut findings = Findings::default();
    target.run("BEGIN")?;
    for steps in [&mut *before, after] {
        for step in std::mem::take(steps) {
            match attempt(target, &step.sql)? {
                None => {
                    findings.different.extend(
                        target
                            .warnings()
                            .map(|warning| Finding::new(&step.object, warning)),
                    );
                    steps.push(step);
                }
                Some(failure)
                    if step.is_required
                        && failure.state
                            == Some(SqlState::S_R_E_PROHIBITED_SQL_STATEMENT_ATTEMPTED) =>
                {
                    let reason = "it was not rehearsed, since no rollback would take it back";
                    findings.different.push(Finding::new(&step.object, reason));
                    steps.push(step);
                }
                Some(failure) => findings.refuse(&step, &failure)?,
            }
        }
    }
    for table in std::mem::take(tables) {
        if target.has_relation(&table.sql_name)? {
            tables.push(table);
        } else {
            findings.leave_out(target, &table)?;
        }
    }
    findings.advice = target.advice()?;
    findings.check_bodies(target, before)?;
    target.run("ROLLBACK")?;
    Ok(findings)
}

/// Why the node refuses `sql`, if it does. The transaction goes on either way.
fn attempt(target: &mut Target, sql: &str) -> Result<Option<Failure>> {
    // The setting has the node refuse the calls that commit at once. An earlier step may have reset it.
    target.run("SET LOCAL siding.rehearsal = on; SAVEPOINT step")?;
    let failure = target.run(sql).err();
    target.run(if failure.is_some() {
        "ROLLBACK TO step; RELEASE step"
    } else {
        "RELEASE step"
    })?;
    Ok(failure)
}

/// What a dump leaves out, or that differs between the two servers.
#[derive(Deserialize)]
struct Surroundings {
    collation: String,
    is_by_bytes: bool,
    character_classes: String,
    time_zone: String,
    large_objects: u64,
    logins: Vec<String>,
    settings: Vec<String>,
    /// Those of [`MEANINGFUL_SETTINGS`] that a new session does not have at their defaults.
    server_settings: Vec<String>,
    /// The functions with a backslash in a quoted body, if the server takes that for an escape.
    escaping_functions: Vec<String>,
}

/// The settings that change what an application's statements mean, or how their results read.
const MEANINGFUL_SETTINGS: &str = "'DateStyle', 'IntervalStyle', 'timezone_abbreviations', 'standard_conforming_strings',
    'backslash_quote', 'array_nulls', 'transform_null_equals', 'search_path', 'bytea_output', 'extra_float_digits',
    'default_transaction_isolation', 'default_transaction_read_only', 'session_replication_role', 'lc_monetary',
    'lc_numeric', 'lc_time', 'xmloption', 'xmlbinary', 'default_text_search_config'";

impl Findings {
    /// Fails if leaving the step out would be no remedy.
    fn refuse(&mut self, step: &Step, failure: &Failure) -> Result<()> {
        match &failure.state {
            Some(state) if NAME_IS_TAKEN.contains(state) => {
                bail!(
                    "{failure} on the node, and nothing was changed. Import into a node that has none of these objects"
                )
            }
            Some(state) if step.is_required || *state == SqlState::INSUFFICIENT_PRIVILEGE => {
                let cause = self.refused.iter().map(|earlier| format!("\n  {earlier}"));
                bail!(
                    "nothing was changed, because the node refuses\n  {}: {failure}{}",
                    step.object,
                    String::from_iter(cause)
                )
            }
            _ => self.refused.add(&step.object, &failure.to_string()),
        }
        Ok(())
    }

    /// A table fails at its first cause, so each of its types is tried alone for the others.
    fn leave_out(&mut self, target: &mut Target, table: &Table) -> Result<()> {
        let name = format!("{}.{}", table.schema, table.name);
        for column in &table.columns {
            if let Some(failure) = attempt(target, &format!("SELECT NULL::{}", column.sql_type))?
                && failure.state == Some(SqlState::FEATURE_NOT_SUPPORTED)
            {
                self.refused
                    .add(&format!("table {name}"), &failure.to_string());
            }
        }
        let rows = format!("the rows of {} (about {})", table.sql_name, table.rows);
        if table.rows > 0 && self.refused.block(&rows, &name).is_none() {
            self.refused.add(&rows, "their table is left out");
        }
        Ok(())
    }

    /// A dump makes its functions unchecked, since they may come before their tables.
    fn check_bodies(&mut self, target: &mut Target, steps: &[Step]) -> Result<()> {
        target.run("SET LOCAL check_function_bodies = on; SET LOCAL search_path = public")?;
        for step in steps {
            let rest = step.sql.strip_prefix("CREATE ");
            if let Some(routine) =
                rest.filter(|rest| rest.starts_with("FUNCTION ") || rest.starts_with("PROCEDURE "))
                && let Some(failure) = attempt(target, &format!("CREATE OR REPLACE {routine}"))?
            {
                self.different.push(Finding::new(
                    &step.object,
                    format!("it may fail when it is called: {failure}"),
                ));
            }
        }
        Ok(())
    }

    pub(crate) fn add_partitioned(&mut self, table: &str, lost: &[String]) {
        let mut reason = "it becomes one plain table, and its partitions views of that. ONLY and tableoid fail on the table, \
            and TRUNCATE on a view. A row that changes its partition fires only the triggers of UPDATE. \
            The table's statement triggers fire for a view too. TG_TABLE_NAME is the table for those, and for a row whose partition is left out. \
            A view uses the table with its owner's rights, or with its reader's if the partition has policies".to_owned();
        if !lost.is_empty() {
            reason = format!("{reason}. Left out: {}", lost.join(", "));
        }
        self.different
            .push(Finding::new(format!("partitioned table {table}"), reason));
    }

    pub(crate) fn add_generated_floats(&mut self, tables: &[Table]) {
        for table in tables {
            let columns = table.columns.iter();
            for column in columns.filter(|column| column.is_generated && column.is_float) {
                self.different.push(Finding::new(
                    format!("generated column {}.{}", table.sql_name, column.sql_name),
                    "it is computed anew, and powers, logarithms and the like may differ in their last digit",
                ));
            }
        }
    }

    pub(crate) fn add_what_no_dump_has(&mut self, source: &Source, has_roles: bool) -> Result<()> {
        let query = format!("SELECT coalesce(icu, datcollate) AS collation, coalesce(icu, datctype) AS character_classes, is_by_bytes,
                current_setting('timezone') AS time_zone,
                (SELECT count(*) FROM pg_largeobject_metadata) AS large_objects,
                ARRAY(SELECT rolname FROM pg_roles WHERE rolcanlogin AND oid <> 10 ORDER BY 1) AS logins,
                ARRAY(SELECT unnest(setconfig) FROM pg_db_role_setting WHERE setdatabase IN (0, d.oid) AND setrole = 0) AS settings,
                ARRAY(SELECT name || '=' || reset_val FROM pg_settings WHERE name IN ({MEANINGFUL_SETTINGS})
                      AND reset_val <> CASE name WHEN 'default_text_search_config' THEN 'pg_catalog.english' ELSE boot_val END
                      AND source NOT IN ('user', 'database user') AND reset_val NOT IN ('Default', 'C', 'POSIX', 'C.UTF-8', 'C.utf8')
                      ORDER BY 1) AS server_settings,
                ARRAY(SELECT p.oid::regprocedure::text FROM pg_proc p, pg_settings s
                    WHERE s.name = 'standard_conforming_strings' AND s.reset_val = 'off'
                    AND p.oid >= 16384 AND strpos(p.prosrc, chr(92)) > 0 ORDER BY 1) AS escaping_functions
            FROM {DATABASE}");
        for Surroundings {
            collation,
            is_by_bytes,
            character_classes,
            time_zone,
            large_objects,
            logins,
            settings,
            server_settings,
            escaping_functions,
        } in source.rows(&query)?
        {
            if large_objects > 0 {
                self.refused.add(
                    &format!("{large_objects} large objects"),
                    "keep them in bytea columns",
                );
            }
            let mut note = |applies: bool, object: String, reason| {
                self.different
                    .extend(applies.then(|| Finding::new(object, reason)));
            };
            note(
                !is_by_bytes,
                format!("collation {collation}"),
                "text is sorted by its bytes, so 'Z' comes before 'a'",
            );
            note(
                !["C", "POSIX"].contains(&character_classes.as_str()),
                format!("character classes {character_classes}"),
                "upper(), lower(), ILIKE and patterns take only A to Z for letters",
            );
            let is_utc = ["UTC", "Etc/UTC", "GMT"].contains(&time_zone.as_str());
            note(
                !is_utc,
                format!("time zone {time_zone}"),
                "sessions start in UTC unless the client sets another",
            );
            let reason = "roles and privileges are copied only by a superuser, into a fleet that has the feature \"roles\"";
            note(
                !logins.is_empty() && !has_roles,
                format!("logins {}", logins.join(", ")),
                reason,
            );
            let reason = "a database's settings are not copied; set them again with ALTER DATABASE";
            note(
                !settings.is_empty(),
                format!("settings {}", settings.join(", ")),
                reason,
            );
            let reason = "the server's settings are not copied, and this one changes how statements are read or answered; \
                          set it with ALTER DATABASE";
            for function in escaping_functions {
                note(
                    true,
                    format!("function {function}"),
                    "a backslash in its strings is no escape here; write those as E'...'",
                );
            }
            for setting in server_settings {
                note(
                    !settings.contains(&setting),
                    format!("setting {setting}"),
                    reason,
                );
            }
        }
        Ok(())
    }
}
