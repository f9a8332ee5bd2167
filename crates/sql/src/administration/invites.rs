//! `siding.invites`, and cancelling one.

use std::time::{Duration, SystemTime};

use siding_members::{Invite, ListedInvite, Scopes};
use siding_tables::{Snapshot, from_members};
use siding_values::{Body, Call, Library, Result, Value, bail};

use super::relations::time;
use super::{lasting_administrator, row_argument, row_id};
use crate::functions::void;
use crate::runner::Runner;

pub const COLUMNS: &str =
    "id uuid, scopes _text, created_at timestamptz, expires_at timestamptz, used_by text";

/// An invite that is valid for longer is listed as expiring then, in the year 9999.
const LAST_EXPIRY: u64 = 253_370_764_800;

pub fn declare(library: &mut Library) {
    for ty in ["uuid", "text"] {
        let signature = format!("siding.cancel_invite(id {ty}) -> void");
        (library.declare(&signature, Body::Scalar(cancel_invite)))
            .volatile()
            .accepts_null();
    }
}

/// The argument is an id, or the invite itself.
fn cancel_invite(call: &Call) -> Result<Value> {
    let runner = lasting_administrator(call)?;
    let text = call.value(0).as_str().filter(|it| Invite::is_meant_by(it));
    let invite = text.map(str::parse::<Invite>).transpose();
    let id = match invite.map_err(from_members)? {
        Some(invite) if invite.fleet() != runner.engine().database.store().fleet() => {
            bail!(INVALID_PARAMETER_VALUE, "that invite is another fleet's")
        }
        Some(invite) => invite.listed_id().map_err(from_members)?,
        None => row_argument(call)?,
    };
    let membership = runner.engine().network.membership();
    let shown = row_id(id).to_text(&siding_values::Type::UUID, call.context);
    let event = ("siding.cancel_invite".to_owned(), format!("id => {shown}"));
    void(runner.record_lasting_event(event, |_| {
        (membership.cancel_invite(id, text.is_some())).map_err(from_members)
    }))
}

pub fn rows(runner: &Runner, _: &Snapshot) -> Result<Vec<Vec<Value>>> {
    runner.check_superuser("read siding.invites")?;
    let at = |since_1970| time(SystemTime::UNIX_EPOCH + since_1970);
    let row = |invite: ListedInvite| {
        let scopes = match &invite.scopes {
            Some(Scopes::Everything) => Value::Null,
            Some(Scopes::Only(names)) => Value::array(names),
            None => Value::array([Value::Null]),
        };
        vec![
            row_id(invite.id),
            scopes,
            at(Duration::from_micros(invite.created_at)),
            at(Duration::from_secs(invite.expires_at.min(LAST_EXPIRY))),
            invite.used_by.into(),
        ]
    };
    let invites = runner.engine().network.membership().roster().invites();
    Ok(invites
        .map_err(from_members)?
        .into_iter()
        .map(row)
        .collect())
}
