//! SET, SHOW and RESET.
//!
//! One [`Values`] is a version of all settings, which is copied on write, so undoing a SET is putting a pointer back. A transaction
//! has two: the one in force, and the one that a commit leaves behind, which SET LOCAL does not touch.

mod defaults;
mod table;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use siding_syntax::ast::IsolationLevel;
use siding_syntax::ast::{SetValue, TransactionModes};
use siding_tables::Isolation;
use siding_tables::rights::{Attribute, RoleId};
use siding_values::{
    DateOrder, DateStyle, Error, IntervalStyle, Result, bail, error, parse_time_zone,
    quote_identifier,
};
pub use table::{DEFINITIONS, Kind, REPORTED, on_or_off, parse_boolean};
use table::{Definition, LEVELS};

use crate::memory::Budget;
use crate::roles::Identity;
use crate::runner::Runner;

/// A value for every setting, with those that statements need at hand already parsed.
#[derive(Clone)]
pub struct Values {
    /// Those that have been set, by the name that the table gives them. Each SET makes a new text.
    texts: BTreeMap<String, Rc<str>>,
    /// About what `texts` and `search_path` take.
    bytes: usize,
    /// A clone shares it until its first change.
    memory: Option<Rc<Budget>>,
    pub formats: Rc<siding_values::Settings>,
    pub search_path: Rc<[String]>,
    pub current_user: Rc<str>,
    pub identity: Identity,
    pub statement_timeout: Option<Duration>,
    pub lock_timeout: Option<Duration>,
    pub idle_timeout: Option<Duration>,
    pub idle_in_transaction_timeout: Option<Duration>,
    pub default_modes: Modes,
    /// `session_replication_role = replica`.
    pub is_replica: bool,
    /// `row_security = off`, by which `pg_dump` asks that no row be hidden from it.
    pub wants_all_rows: bool,
    /// `siding.priority = urgent`.
    pub is_urgent: bool,
}

/// The characteristics of a transaction.
#[derive(Clone, Copy)]
pub struct Modes {
    pub isolation: IsolationLevel,
    pub read_only: bool,
    pub deferrable: bool,
}

const ISOLATION_NAMES: [(IsolationLevel, &str); 4] = [
    (IsolationLevel::ReadUncommitted, "read uncommitted"),
    (IsolationLevel::ReadCommitted, "read committed"),
    (IsolationLevel::RepeatableRead, "repeatable read"),
    (IsolationLevel::Serializable, "serializable"),
];

impl Modes {
    pub fn isolation(self) -> Isolation {
        match self.isolation {
            IsolationLevel::ReadUncommitted | IsolationLevel::ReadCommitted => {
                Isolation::ReadCommitted
            }
            IsolationLevel::RepeatableRead => Isolation::RepeatableRead,
            IsolationLevel::Serializable => Isolation::Serializable,
        }
    }
}

fn isolation_name(level: IsolationLevel) -> &'static str {
    ISOLATION_NAMES[level as usize].1
}

fn isolation_named(name: &str) -> Option<IsolationLevel> {
    ISOLATION_NAMES
        .iter()
        .find(|(_, known)| *known == name)
        .map(|(level, _)| *level)
}

/// Whether this names the one encoding that Siding has.
pub fn is_utf8(encoding: &str) -> bool {
    matches!(
        encoding
            .trim_matches('\'')
            .to_ascii_lowercase()
            .replace(['-', '_'], "")
            .as_str(),
        "utf8" | "unicode"
    )
}

fn unrecognised(name: &str) -> Error {
    crate::missing::setting(name).unwrap_or_else(|| {
        error!(
            UNDEFINED_OBJECT,
            "unrecognized configuration parameter \"{name}\""
        )
    })
}

impl Values {
    /// Whether these may be `pg_dump`'s, which empties the search path.
    pub fn is_dumping(&self) -> bool {
        matches!(self.get("search_path"), Some("" | "\"\""))
    }

    /// Whether these are what a dump begins by setting.
    pub fn is_restoring(&self) -> bool {
        self.is_dumping() && self.get("check_function_bodies") == Some("off")
    }

    /// What a session of this user starts from.
    pub fn new((user, role): (&str, RoleId), superuser: bool) -> Self {
        let texts = [
            ("session_authorization", user),
            ("is_superuser", on_or_off(superuser)),
        ];
        Self {
            texts: texts
                .map(|(name, value)| (name.to_owned(), value.into()))
                .into(),
            bytes: 0,
            memory: None,
            formats: Default::default(),
            search_path: ["$user", "public"].map(str::to_owned).into(),
            current_user: user.into(),
            identity: Identity {
                session: role,
                current: role,
            },
            statement_timeout: None,
            lock_timeout: None,
            idle_timeout: None,
            idle_in_transaction_timeout: None,
            default_modes: Modes {
                isolation: IsolationLevel::ReadCommitted,
                read_only: false,
                deferrable: false,
            },
            is_replica: false,
            wants_all_rows: false,
            is_urgent: false,
        }
    }

    /// Gives one of the settings that describe the server its value.
    pub fn describe(&mut self, name: &str, value: &str) {
        self.texts.insert(name.to_owned(), value.into());
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        match table::find(name) {
            Some(known) => Some(self.texts.get(known.name).map_or(known.default, Rc::as_ref)),
            None => self.texts.get(&name.to_ascii_lowercase()).map(Rc::as_ref),
        }
    }

    pub fn agree_with(&self, other: &Self) -> bool {
        let mut names = self.texts.keys().chain(other.texts.keys());
        names.all(|it| self.get(it).unwrap_or_default() == other.get(it).unwrap_or_default())
    }

    /// Whether a setting has been set since an earlier version, if only to the value that it had.
    pub fn was_set_since(&self, earlier: &Self, name: &str) -> bool {
        let lower = name.to_ascii_lowercase();
        let key = table::find(name).map_or(lower.as_str(), |known| known.name);
        self.texts.get(key).map(Rc::as_ptr) != earlier.texts.get(key).map(Rc::as_ptr)
    }

    /// Sets one of the table's settings, or one of the application's own, whose names have a dot.
    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let (name, text) = match table::find(name) {
            Some(known) => (
                known.name.to_owned(),
                self.interpret(known, known.normalise(value)?)?,
            ),
            None if name.contains('.') => (name.to_ascii_lowercase(), value.to_owned()),
            None => return Err(unrecognised(name)),
        };
        self.put(name, text);
        Ok(())
    }

    fn put(&mut self, name: String, text: String) {
        const ENTRY_BYTES: usize = 128;

        // Each name in the path is a string of its own too, and may be one letter long.
        let factor = if name == "search_path" { 16 } else { 1 };
        let entry_bytes = ENTRY_BYTES + name.len();
        self.bytes += entry_bytes + factor * text.len();
        if let Some(old) = self.texts.insert(name, text.into()) {
            self.bytes = self.bytes.saturating_sub(entry_bytes + factor * old.len());
        }
    }

    /// Counts this version against the session's limit, after a change.
    pub fn reserve(&mut self, runner: &Runner) -> Result<()> {
        self.memory = None;
        self.memory = Some(Rc::new(Budget::of(runner, self.bytes)?));
        Ok(())
    }

    /// Puts a value into effect, and gives the text to show for it.
    fn interpret(&mut self, setting: &Definition, text: String) -> Result<String> {
        let limit = setting
            .quantity(&text)
            .filter(|&amount| amount > 0)
            .map(|ms| Duration::from_millis(ms as u64));
        match setting.name {
            "bytea_output" => Rc::make_mut(&mut self.formats).escape_bytea = text == "escape",
            "client_encoding" if is_utf8(&text) => return Ok("UTF8".to_owned()),
            // This asks for no conversion, which is what there is.
            "client_encoding" if text.eq_ignore_ascii_case("sql_ascii") => {
                return Ok("SQL_ASCII".to_owned());
            }
            "client_encoding" => {
                return Err(Error::unsupported(format_args!(
                    "the client encoding \"{text}\""
                )));
            }
            "DateStyle" => return self.set_date_style(setting, &text),
            "default_transaction_deferrable" => self.default_modes.deferrable = text == "on",
            "default_transaction_isolation" => {
                self.default_modes.isolation =
                    isolation_named(&text).ok_or_else(|| setting.invalid(&text))?;
            }
            "default_transaction_read_only" => self.default_modes.read_only = text == "on",
            "extra_float_digits" => {
                Rc::make_mut(&mut self.formats).extra_float_digits = text.parse().unwrap_or(1)
            }
            "idle_in_transaction_session_timeout" => self.idle_in_transaction_timeout = limit,
            "idle_session_timeout" => self.idle_timeout = limit,
            "IntervalStyle" => {
                Rc::make_mut(&mut self.formats).interval_style = match text.as_str() {
                    "postgres_verbose" => IntervalStyle::PostgresVerbose,
                    "sql_standard" => IntervalStyle::SqlStandard,
                    "iso_8601" => IntervalStyle::Iso8601,
                    _ => IntervalStyle::Postgres,
                }
            }
            "lock_timeout" => self.lock_timeout = limit,
            "role" if text == "none" => {
                self.current_user = self.get("session_authorization").unwrap_or_default().into()
            }
            "role" | "session_authorization" => self.current_user = text.as_str().into(),
            "search_path" => {
                self.search_path = crate::names::split_identifiers(&text, ',')
                    .ok_or_else(|| setting.invalid(&text))?
                    .into();
            }
            "session_replication_role" => self.is_replica = text == "replica",
            "row_security" => self.wants_all_rows = text == "off",
            "siding.priority" => self.is_urgent = text == "urgent",
            "statement_timeout" => self.statement_timeout = limit,
            "TimeZone" => {
                let (zone, name) = parse_time_zone(&text)?;
                Rc::make_mut(&mut self.formats).time_zone = zone;
                return Ok(name);
            }
            _ => {}
        }
        Ok(text)
    }

    fn set_date_style(&mut self, setting: &Definition, text: &str) -> Result<String> {
        let (mut style, mut order) = (self.formats.date_style, None);
        for word in text.to_ascii_lowercase().split(',') {
            match word.trim() {
                "iso" => style = DateStyle::Iso,
                "sql" => style = DateStyle::Sql,
                "postgres" => style = DateStyle::Postgres,
                "german" => {
                    (style, order) = (DateStyle::German, order.or(Some(DateOrder::DayMonthYear)))
                }
                "mdy" | "us" | "noneuropean" | "default" => order = Some(DateOrder::MonthDayYear),
                "dmy" | "euro" | "european" => order = Some(DateOrder::DayMonthYear),
                "ymd" => order = Some(DateOrder::YearMonthDay),
                _ => return Err(setting.invalid(text)),
            }
        }
        let formats = Rc::make_mut(&mut self.formats);
        (formats.date_style, formats.date_order) = (style, order.unwrap_or(formats.date_order));
        let style = ["ISO", "SQL", "Postgres", "German"][style as usize];
        Ok(format!(
            "{style}, {}",
            ["MDY", "DMY", "YMD"][formats.date_order as usize]
        ))
    }

    /// Whether the client wants notices of this severity.
    pub fn shows(&self, severity: &str) -> bool {
        let rank = |level: &str| LEVELS.iter().rposition(|known| known.starts_with(level));
        severity == "INFO"
            || rank(&severity.to_ascii_lowercase())
                >= self.get("client_min_messages").and_then(rank)
    }
}

impl Runner {
    /// `SHOW` and `current_setting`.
    pub fn show(&self, name: &str) -> Result<String> {
        let (modes, values) = (self.modes(), self.values());
        let text = match name.to_ascii_lowercase().as_str() {
            "transaction_isolation" => isolation_name(modes.isolation),
            "transaction_read_only" => on_or_off(modes.read_only),
            "transaction_deferrable" => on_or_off(modes.deferrable),
            lower => match values.get(name) {
                Some(text) => text,
                None if self.session.own_settings.borrow().contains(lower) => "",
                // Whoever wrote a default that is filled in late may have set it.
                None if self.session.activity.process_id == 0 && name.contains('.') => {
                    bail!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "only a client's session can tell the setting \"{name}\""
                    )
                }
                None => return Err(unrecognised(name)),
            },
        };
        Ok(text.to_owned())
    }

    /// The name and value of each setting but the application's own.
    pub fn settings_list(&self) -> Vec<(&'static str, String)> {
        DEFINITIONS
            .iter()
            .map(|setting| (setting.name, self.show(setting.name).unwrap_or_default()))
            .collect()
    }

    /// The text that a SET clause assigns, or `None` for the default.
    pub fn setting_text(&self, name: &str, value: &SetValue) -> Result<Option<String>> {
        Ok(match value {
            SetValue::Default => None,
            SetValue::Current => Some(self.show(name)?),
            SetValue::List(items) if name.eq_ignore_ascii_case("search_path") => Some(
                items
                    .iter()
                    .map(|item| quote_identifier(item))
                    .collect::<Vec<_>>()
                    .join(", "),
            ),
            SetValue::List(items) if items.len() == 1 || name.eq_ignore_ascii_case("datestyle") => {
                Some(items.join(", "))
            }
            SetValue::List(_) => bail!(
                INVALID_PARAMETER_VALUE,
                "SET {name} takes only one argument"
            ),
        })
    }

    /// `SET` and `set_config`, or with no value `RESET`.
    pub fn set(&self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let (initial, is_reset) = (Rc::clone(&self.session.initial_values), value.is_none());
        let value = value.or(initial.get(name)).unwrap_or_default();
        let normal = || {
            table::find(name)
                .ok_or_else(|| unrecognised(name))?
                .normalise(value)
        };
        let mut modes = TransactionModes::default();
        match name.to_ascii_lowercase().as_str() {
            "transaction_isolation" => modes.isolation = isolation_named(&normal()?),
            "transaction_read_only" => modes.read_only = Some(normal()? == "on"),
            "transaction_deferrable" => modes.deferrable = Some(normal()? == "on"),
            name @ ("role" | "session_authorization") => {
                let identity = self.identity_after(name, value, is_reset)?;
                return self.take_on(identity, (name, value), local);
            }
            "session_replication_role" if normal()? == "replica" => {
                self.check_superuser("turn triggers off")?
            }
            _ => {}
        }
        if modes != TransactionModes::default() {
            return self.set_modes(modes);
        }
        self.change_values(local, |values| values.set(name, value))?;
        self.remember_own_setting(name);
        Ok(())
    }

    fn take_on(&self, identity: Identity, (name, value): (&str, &str), local: bool) -> Result<()> {
        let is_superuser = self.rights().has(identity.current, Attribute::Superuser);
        self.change_values(local, |values| {
            // What a commit leaves behind keeps its own session user.
            let session = match name {
                "role" => values.identity.session,
                _ => identity.session,
            };
            let current = if value == "none" {
                session
            } else {
                identity.current
            };
            values.identity = Identity { session, current };
            values.describe("is_superuser", on_or_off(is_superuser));
            values.set("role", "none")?;
            values.set(name, value)
        })
    }

    /// One of the application's own settings stays known when its value is undone, and is then empty.
    fn remember_own_setting(&self, name: &str) {
        // Nothing ever frees these, so they have a limit of their own.
        const NAMES_MAX: usize = 1024;
        const NAME_BYTES_MAX: usize = 256;

        let mut known = self.session.own_settings.borrow_mut();
        if table::find(name).is_none() && known.len() < NAMES_MAX && name.len() <= NAME_BYTES_MAX {
            known.insert(name.to_ascii_lowercase());
        }
    }

    /// `SET SESSION CHARACTERISTICS`.
    pub fn set_default_modes(&self, modes: TransactionModes) -> Result<()> {
        let settings = [
            (
                "default_transaction_isolation",
                modes.isolation.map(isolation_name),
            ),
            (
                "default_transaction_read_only",
                modes.read_only.map(on_or_off),
            ),
            (
                "default_transaction_deferrable",
                modes.deferrable.map(on_or_off),
            ),
        ];
        settings
            .iter()
            .filter(|(_, value)| value.is_some())
            .try_for_each(|(name, value)| self.set(name, *value, false))
    }

    /// `RESET ALL`. The role stays, and the application's own settings stay known, but empty.
    pub fn reset_all(&self) -> Result<()> {
        self.change_values(false, |values| {
            let before = std::mem::replace(values, (*self.session.initial_values).clone());
            for name in ["session_authorization", "role", "is_superuser"] {
                if let Some(text) = before.texts.get(name) {
                    values.put(name.to_owned(), text.to_string());
                }
            }
            (values.current_user, values.identity) = (before.current_user, before.identity);
            for name in before
                .texts
                .into_keys()
                .filter(|name| table::find(name).is_none())
            {
                if !values.texts.contains_key(&name) {
                    values.put(name, String::new());
                }
            }
            Ok(())
        })
    }
}
