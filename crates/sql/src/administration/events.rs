//! `siding.events`, and recording the calls that change the rules or the membership.
//!
//! An event of a transaction commits or rolls back with it. `ddl/events.rs` has those of statements.

use std::time::{Duration, SystemTime};

use siding_members::Rider;
use siding_tables::{Snapshot, from_members};
use siding_values::{Call, Result, Value};

use super::relations::time;
use super::{ALL_SCOPES, from_network};
use crate::functions::runner;
use crate::runner::{Effect, Runner};

pub const COLUMNS: &str = "at timestamptz, node text, login text, action text, detail text";

impl Runner {
    pub fn record_event(&self, action: &str, detail: String) {
        let login = &self.session.activity.user;
        if let Some(event) = self.engine().network.new_event(login, action, detail) {
            self.defer(Effect::Event(Box::new(event)));
        }
    }

    /// The same for a `change` that commits by itself, which no rollback takes back.
    ///
    /// Changes of the membership take the event along. Any other must commit the record that it is given.
    pub fn record_lasting_event<T>(
        &self,
        (action, detail): (String, String),
        change: impl FnOnce(Option<&Rider>) -> Result<T>,
    ) -> Result<T> {
        let (network, login) = (&self.engine().network, &self.session.activity.user);
        let Some(event) = network.new_event(login, &action, detail) else {
            return change(None);
        };
        let (record, riders) = (event.to_record(), &network.membership().riders);
        let outcome = riders.during(record.clone(), || change(Some(&record)));
        let is_stored = network.note_event_if_stored(event.clone());
        // A call that had nothing to change has committed nothing.
        if outcome.is_ok() && !is_stored.map_err(from_network)? {
            network.store_event(event).map_err(from_network)?;
        }
        outcome
    }
}

/// The function's name, and the arguments that are not just false.
pub(super) fn describe(call: &Call) -> (String, String) {
    let (function, mut arguments) = (call.function, Vec::new());
    let names = function.argument_names.iter().zip(&function.arguments);
    for ((name, ty), value) in names.zip(call.values) {
        let text = match value {
            Value::Bool(false) => continue,
            Value::Bool(true) => "true".to_owned(),
            Value::Null => "null".to_owned(),
            value => value.to_text(ty, call.context),
        };
        let text = if text == ALL_SCOPES {
            "everything"
        } else {
            &text
        };
        arguments.push(format!("{name} => {text}"));
    }
    (format!("siding.{}", function.name), arguments.join(", "))
}

/// Makes a call that changes the membership, and records it in the same commit.
pub(super) fn recording<T>(call: &Call, body: impl FnOnce(&Call) -> Result<T>) -> Result<T> {
    runner(call)?.record_lasting_event(describe(call), |_| body(call))
}

/// The membership itself says when each node joined, so that needs no record.
pub fn rows(runner: &Runner, _: &Snapshot) -> Result<Vec<Vec<Value>>> {
    runner.check_superuser("read siding.events")?;
    let (network, mut rows) = (&runner.engine().network, Vec::new());
    let roster = network.membership().roster();
    let own = roster.local().map_err(from_members)?;
    if own.is_none_or(|it| !it.role().is_depot()) {
        return Ok(Vec::new());
    }
    for it in network.events().map_err(from_network)? {
        rows.push((it.at, it.node, Some(it.login), it.action, it.detail));
    }
    for (at, name, key) in roster.enrolments().map_err(from_members)? {
        let detail = format!("node => {name}, key => {key}");
        rows.push((at, name, None, "join".to_owned(), detail));
    }
    rows.sort();
    let row = |(at, node, login, action, detail): (u64, String, Option<String>, String, String)| {
        let at = time(SystemTime::UNIX_EPOCH + Duration::from_micros(at));
        vec![at, node.into(), login.into(), action.into(), detail.into()]
    };
    Ok(rows.into_iter().map(row).collect())
}
