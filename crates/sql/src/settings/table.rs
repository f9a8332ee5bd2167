//! Every setting that a session knows, and the values that each may take.

use siding_values::{Error, Result, bail, error};

/// What is known about a setting.
pub struct Definition {
    pub name: &'static str,
    pub default: &'static str,
    pub kind: Kind,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Boolean,
    Integer(i64, i64),
    /// A whole number of the last of these units, each of which comes with its size.
    Quantity(&'static [(&'static str, i64)]),
    Real,
    Choice(&'static [&'static str]),
    Text,
    /// It can be set, but Siding works in only the default way.
    DefaultOnly,
    /// It describes the server.
    Fixed,
}

const TIME: Kind = Kind::Quantity(&[
    ("d", 86_400_000),
    ("h", 3_600_000),
    ("min", 60_000),
    ("s", 1000),
    ("ms", 1),
]);
const MEMORY: Kind =
    Kind::Quantity(&[("TB", 1 << 30), ("GB", 1 << 20), ("MB", 1 << 10), ("kB", 1)]);
const COUNT: Kind = Kind::Integer(0, i32::MAX as i64);
const ISOLATION: Kind = Kind::Choice(&[
    "read uncommitted",
    "read committed",
    "repeatable read",
    "serializable",
]);

/// The severities of notices, least first.
pub const LEVELS: [&str; 9] = [
    "debug5", "debug4", "debug3", "debug2", "debug1", "log", "notice", "warning", "error",
];

/// The settings whose changes clients are told of.
pub const REPORTED: [&str; 13] = [
    "application_name",
    "client_encoding",
    "DateStyle",
    "default_transaction_read_only",
    "in_hot_standby",
    "integer_datetimes",
    "IntervalStyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "session_authorization",
    "standard_conforming_strings",
    "TimeZone",
];

macro_rules! definitions {
    ($($name:literal = $default:literal: $kind:expr,)*) => {
        &[$(Definition { name: $name, default: $default, kind: $kind },)*]
    };
}

/// Settings that tune PostgreSQL's planner, memory, logging or durability are kept and shown, and change nothing: no
/// result depends on them, and a commit is always durable.
pub const DEFINITIONS: &[Definition] = {
    use Kind::*;
    definitions! {
        "allow_system_table_mods" = "off": DefaultOnly,
        "application_name" = "": Text,
        "array_nulls" = "on": DefaultOnly,
        "backslash_quote" = "safe_encoding": DefaultOnly,
        "block_size" = "8192": Fixed,
        "bytea_output" = "hex": Choice(&["hex", "escape"]),
        "check_function_bodies" = "on": Boolean,
        "client_connection_check_interval" = "0": TIME,
        "client_encoding" = "UTF8": Text,
        "client_min_messages" = "notice": Choice(&LEVELS),
        "commit_delay" = "0": COUNT,
        "constraint_exclusion" = "partition": Choice(&["partition", "on", "off"]),
        "cpu_index_tuple_cost" = "0.005": Real,
        "cpu_operator_cost" = "0.0025": Real,
        "cpu_tuple_cost" = "0.01": Real,
        "cursor_tuple_fraction" = "0.1": Real,
        "data_checksums" = "on": Fixed,
        "DateStyle" = "ISO, MDY": Text,
        "deadlock_timeout" = "1s": TIME,
        "default_statistics_target" = "100": COUNT,
        "default_table_access_method" = "heap": DefaultOnly,
        "default_tablespace" = "": DefaultOnly,
        "default_text_search_config" = "pg_catalog.english": Text,
        "default_toast_compression" = "pglz": Choice(&["pglz", "lz4"]),
        "default_transaction_deferrable" = "off": Boolean,
        "default_transaction_isolation" = "read committed": ISOLATION,
        "default_transaction_read_only" = "off": Boolean,
        "default_with_oids" = "off": DefaultOnly,
        "effective_cache_size" = "4GB": MEMORY,
        "effective_io_concurrency" = "1": COUNT,
        "enable_async_append" = "on": Boolean,
        "enable_bitmapscan" = "on": Boolean,
        "enable_gathermerge" = "on": Boolean,
        "enable_hashagg" = "on": Boolean,
        "enable_hashjoin" = "on": Boolean,
        "enable_incremental_sort" = "on": Boolean,
        "enable_indexonlyscan" = "on": Boolean,
        "enable_indexscan" = "on": Boolean,
        "enable_material" = "on": Boolean,
        "enable_memoize" = "on": Boolean,
        "enable_mergejoin" = "on": Boolean,
        "enable_nestloop" = "on": Boolean,
        "enable_parallel_append" = "on": Boolean,
        "enable_parallel_hash" = "on": Boolean,
        "enable_partition_pruning" = "on": Boolean,
        "enable_partitionwise_aggregate" = "off": Boolean,
        "enable_partitionwise_join" = "off": Boolean,
        "enable_seqscan" = "on": Boolean,
        "enable_sort" = "on": Boolean,
        "enable_tidscan" = "on": Boolean,
        "escape_string_warning" = "on": Boolean,
        "extra_float_digits" = "1": Integer(-15, 3),
        "force_parallel_mode" = "off": Choice(&["off", "on", "regress"]),
        "from_collapse_limit" = "8": COUNT,
        "fsync" = "on": Fixed,
        "geqo" = "on": Boolean,
        "geqo_threshold" = "12": COUNT,
        "gin_pending_list_limit" = "4MB": MEMORY,
        "hash_mem_multiplier" = "2": Real,
        "hot_standby" = "on": Fixed,
        "idle_in_transaction_session_timeout" = "0": TIME,
        "idle_session_timeout" = "0": TIME,
        "in_hot_standby" = "off": Fixed,
        "integer_datetimes" = "on": Fixed,
        "IntervalStyle" = "postgres": Choice(&["postgres", "postgres_verbose", "sql_standard", "iso_8601"]),
        "is_superuser" = "off": Fixed,
        "jit" = "off": Boolean,
        "jit_above_cost" = "100000": Real,
        "jit_inline_above_cost" = "500000": Real,
        "jit_optimize_above_cost" = "500000": Real,
        "join_collapse_limit" = "8": COUNT,
        "lc_collate" = "C": Fixed,
        "lc_ctype" = "C": Fixed,
        "lc_messages" = "C": Text,
        "lc_monetary" = "C": DefaultOnly,
        "lc_numeric" = "C": DefaultOnly,
        "lc_time" = "C": DefaultOnly,
        "lock_timeout" = "0": TIME,
        "log_duration" = "off": Boolean,
        "log_lock_waits" = "off": Boolean,
        "log_min_duration_statement" = "-1": Text,
        "log_min_error_statement" = "error": Text,
        "log_min_messages" = "warning": Choice(&LEVELS),
        "log_statement" = "none": Choice(&["none", "ddl", "mod", "all"]),
        "log_temp_files" = "-1": Text,
        "maintenance_work_mem" = "64MB": MEMORY,
        "max_connections" = "0": Fixed,
        "max_function_args" = "100": Fixed,
        "max_identifier_length" = "63": Fixed,
        "max_index_keys" = "32": Fixed,
        "max_parallel_maintenance_workers" = "0": COUNT,
        "max_parallel_workers" = "0": COUNT,
        "max_parallel_workers_per_gather" = "0": COUNT,
        "max_prepared_transactions" = "0": Fixed,
        "max_stack_depth" = "2MB": MEMORY,
        "min_parallel_index_scan_size" = "512kB": Text,
        "min_parallel_table_scan_size" = "8MB": Text,
        "parallel_leader_participation" = "on": Boolean,
        "parallel_setup_cost" = "1000": Real,
        "parallel_tuple_cost" = "0.1": Real,
        "password_encryption" = "scram-sha-256": DefaultOnly,
        "pg_trgm.similarity_threshold" = "0.3": Real,
        "pg_trgm.strict_word_similarity_threshold" = "0.5": Real,
        "pg_trgm.word_similarity_threshold" = "0.6": Real,
        "plan_cache_mode" = "auto": Choice(&["auto", "force_generic_plan", "force_custom_plan"]),
        "plpgsql.check_asserts" = "on": Boolean,
        "plpgsql.extra_errors" = "none": DefaultOnly,
        "plpgsql.variable_conflict" = "error": Choice(&["error", "use_column", "use_variable"]),
        "port" = "0": Fixed,
        "quote_all_identifiers" = "off": DefaultOnly,
        "random_page_cost" = "4": Real,
        "role" = "none": Text,
        "row_security" = "on": Boolean,
        "search_path" = "\"$user\", public": Text,
        "seq_page_cost" = "1": Real,
        "server_encoding" = "UTF8": Fixed,
        "server_version" = "15.0": Fixed,
        "server_version_num" = "150000": Fixed,
        "session_authorization" = "": Text,
        "session_replication_role" = "origin": Choice(&["origin", "replica", "local"]),
        "siding.priority" = "normal": Choice(&["normal", "urgent"]),
        "siding.rehearsal" = "off": Boolean,
        "ssl" = "off": Fixed,
        "ssl_renegotiation_limit" = "0": DefaultOnly,
        "standard_conforming_strings" = "on": DefaultOnly,
        "statement_timeout" = "0": TIME,
        "superuser_reserved_connections" = "0": Fixed,
        "synchronize_seqscans" = "on": Boolean,
        "synchronous_commit" = "on": Choice(&["on", "off", "local", "remote_write", "remote_apply"]),
        "tcp_keepalives_count" = "0": COUNT,
        "tcp_keepalives_idle" = "0": COUNT,
        "tcp_keepalives_interval" = "0": COUNT,
        "tcp_user_timeout" = "0": TIME,
        "temp_buffers" = "8MB": MEMORY,
        "temp_tablespaces" = "": DefaultOnly,
        "TimeZone" = "UTC": Text,
        "track_activities" = "on": DefaultOnly,
        "track_counts" = "off": DefaultOnly,
        "track_io_timing" = "off": Boolean,
        "transaction_deferrable" = "off": Boolean,
        "transaction_isolation" = "read committed": ISOLATION,
        "transaction_read_only" = "off": Boolean,
        "transaction_timeout" = "0": DefaultOnly,
        "transform_null_equals" = "off": DefaultOnly,
        "vacuum_cost_delay" = "0": Real,
        "wal_level" = "minimal": Fixed,
        "work_mem" = "4MB": MEMORY,
        "xmlbinary" = "base64": Choice(&["base64", "hex"]),
        "xmloption" = "content": Choice(&["content", "document"]),
    }
};

/// Finds a setting, whatever the case of its name.
pub fn find(name: &str) -> Option<&'static Definition> {
    DEFINITIONS
        .iter()
        .find(|definition| definition.name.eq_ignore_ascii_case(name))
}

/// Reads a Boolean as settings and options spell it.
pub fn parse_boolean(text: &str) -> Option<bool> {
    match text.to_ascii_lowercase().as_str() {
        "on" | "true" | "yes" | "t" | "y" | "1" => Some(true),
        "off" | "false" | "no" | "f" | "n" | "0" => Some(false),
        _ => None,
    }
}

/// A Boolean as SHOW gives it.
pub fn on_or_off(value: bool) -> &'static str {
    if value { "on" } else { "off" }
}

impl Definition {
    /// Checks a value, and spells it as SHOW does.
    pub fn normalise(&self, value: &str) -> Result<String> {
        let as_word = parse_boolean(value).map(on_or_off);
        let means = |choice: &str| choice.eq_ignore_ascii_case(value) || Some(choice) == as_word;
        let normal = match self.kind {
            Kind::Boolean => as_word.map(str::to_owned),
            Kind::Integer(least, most) => value
                .parse::<i64>()
                .ok()
                .filter(|number| (least..=most).contains(number))
                .map(|n| n.to_string()),
            Kind::Quantity(units) => self.quantity(value).map(|amount| {
                let unit = units
                    .iter()
                    .find(|(_, size)| amount % size == 0)
                    .filter(|_| amount != 0);
                unit.map_or("0".to_owned(), |(unit, size)| {
                    format!("{}{unit}", amount / size)
                })
            }),
            Kind::Real => value.parse::<f64>().ok().map(|number| number.to_string()),
            Kind::Choice(choices) => choices
                .iter()
                .find(|choice| means(choice))
                .map(|choice| (*choice).to_owned()),
            Kind::Text => Some(value.to_owned()),
            Kind::DefaultOnly if means(self.default) => Some(self.default.to_owned()),
            Kind::DefaultOnly => {
                return Err(Error::unsupported(format_args!(
                    "{} = \"{value}\"",
                    self.name
                )));
            }
            Kind::Fixed => bail!(
                CANT_CHANGE_RUNTIME_PARAM,
                "parameter \"{}\" cannot be changed",
                self.name
            ),
        };
        normal.ok_or_else(|| self.invalid(value))
    }

    pub fn invalid(&self, value: &str) -> Error {
        error!(
            INVALID_PARAMETER_VALUE,
            "invalid value for parameter \"{}\": \"{value}\"", self.name
        )
    }

    /// A value such as `1.5s`, in the smallest unit.
    pub fn quantity(&self, value: &str) -> Option<i64> {
        let Kind::Quantity(units) = self.kind else {
            return None;
        };
        let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
        let size = if unit.is_empty() {
            1
        } else {
            units.iter().find(|(name, _)| *name == unit.trim())?.1
        };
        let amount = (number.trim().parse::<f64>().ok()? * size as f64).round() as i64;
        (0..=i64::from(i32::MAX))
            .contains(&amount)
            .then_some(amount)
    }
}
