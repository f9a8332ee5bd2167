//! `siding.conflicts`: the rows that a merge has left in breach of a rule.
//!
//! Nothing is recorded about *how* a conflict came about. The list is a function of the documents, so it is the same on
//! nodes with the same data, and an entry goes as soon as its rows are repaired. What is stored only says where to look,
//! so that reading costs in proportion to the conflicts:
//!
//! - A row that is wrong by itself has a derived entry (`derive/flaws.rs`).
//! - Duplicates and orphans involve other rows. A merge leaves notes of the keys that it touched (`derive/note.rs`), and a
//!   background thread boils them down to suspects (`database/checker.rs`). Checks that call users' functions go the same way.
//!
//! A reader verifies all three against its own snapshot (`verify.rs`), so its list is exact however far that thread is.

mod counting;
mod describe;
pub(crate) mod hearing;
pub(crate) mod late_deletes;
mod list;
pub(crate) mod listed;
pub(crate) mod lost_updates;
pub(crate) mod parentless;
pub(crate) mod removals;
pub(crate) mod suspects;
pub(crate) mod verify;

use std::collections::BTreeSet;

use siding_members::Roster;
use siding_store::{BlobId, Direction, Loss, RowId, RowKey, ScopeId, TableId};
use siding_values::{Error, Json, Result, Value};

pub(crate) use self::describe::Describer;
pub use self::describe::feed::{Feed, FeedRow, FeedSight};
pub(crate) use self::describe::history::transaction_id;
pub use self::describe::history::{HistoryRow, HistoryRows, parse_transaction_id};
pub use self::describe::mass_deletes::{MassDelete, mass_deletes};
pub use self::describe::removed::{RemovedQuery, RemovedRow};
pub use self::list::ConflictQuery;
use crate::derive::undone;
use crate::errors::{from_members, from_store};
use crate::ownership::casualties;
use crate::schema::catalog::Oid;
use crate::schema::keys::{self, FLAWS, Span};
use crate::time::timestamp;

/// The store's table of `incomplete` entries that were dismissed, by their row ids, or for lost values by the ids of
/// their losses.
pub(crate) const DISMISSED_RELEASES: TableId = TableId(16);

/// One row of `siding.conflicts`.
#[derive(Clone, Debug, PartialEq)]
pub struct Conflict {
    pub kind: &'static str,
    /// The table whose values it has, if it has any.
    pub table: Option<Oid>,
    /// `None` for an `incomplete` entry that is about a transaction.
    pub table_name: Option<String>,
    pub constraint_name: Option<String>,
    pub row_id: RowId,
    /// jsonb. It may be [lazy](Value::is_lazy).
    pub row_data: Value,
    pub written_by: Option<String>,
    /// timestamptz.
    pub written_at: Value,
}

impl Conflict {
    fn order(&self) -> impl Ord {
        (
            &self.table_name,
            self.kind,
            &self.constraint_name,
            self.row_id,
        )
    }
}

/// The rows of one table, or of all, that are in conflict by themselves.
pub(crate) fn flawed_rows(
    stored: &siding_store::Snapshot,
    table: Option<Oid>,
) -> impl Iterator<Item = Result<RowKey>> + use<> {
    let span = Span::prefixed(
        &[
            &FLAWS[..],
            &Vec::from_iter(table.into_iter().flat_map(Oid::to_be_bytes)),
        ]
        .concat(),
    );
    flawed_rows_in(stored, &span)
}

/// The rows with this id that are in conflict by themselves. It takes a seek or two for each table that has such rows.
pub(crate) fn flawed_rows_with_id(
    stored: &siding_store::Snapshot,
    row: RowId,
) -> impl Iterator<Item = Result<RowKey>> + use<> {
    let (stored, mut table) = (stored.clone(), Some(0));
    let mut next = move || {
        while let Some(first) = table.take() {
            let mut rest = Span::prefixed(&FLAWS);
            rest.start = keys::flaw(RowKey::new(TableId(first), row)).to_vec();
            let Some(found) = flawed_rows_in(&stored, &rest).next().transpose()? else {
                break;
            };
            table = found.table.0.checked_add(u32::from(found.row >= row));
            if found.row == row {
                return Ok(Some(found));
            }
        }
        Ok(None)
    };
    std::iter::from_fn(move || next().transpose())
}

fn flawed_rows_in(
    stored: &siding_store::Snapshot,
    span: &Span,
) -> impl Iterator<Item = Result<RowKey>> + use<> {
    let entries = stored.entries(&span.start, Some(&span.end), Direction::Forward);
    let keys = entries.decoded(|entry, _| Ok(RowKey::from_bytes(&entry[FLAWS.len()..])));
    keys.map(|key| {
        key.map_err(from_store)?
            .ok_or_else(|| Error::corrupt("the entry of a conflict is damaged"))
    })
}

/// An entry for each transaction that `siding.release` has let through in part.
pub(crate) fn incomplete(stored: &siding_store::Snapshot) -> Result<Vec<Conflict>> {
    let (roster, mut conflicts) = (Roster::new(stored), Vec::new());
    for release in roster.releases().map_err(from_members)? {
        let need = release.need;
        let row_id = RowId::named(&[
            &need.scope.0.to_be_bytes(),
            &need.writer.0.to_be_bytes(),
            &need.position.to_be_bytes(),
        ]);
        let is_dismissed = stored
            .with_row(RowKey::new(DISMISSED_RELEASES, row_id), |_| ())
            .map_err(from_store)?
            .is_some();
        if is_dismissed || !stored.holdings().contains(need.scope) {
            continue;
        }
        let peer = roster.name(release.peer).map_err(from_members)?;
        conflicts.push(Conflict {
            table: None,
            kind: "incomplete",
            table_name: None,
            constraint_name: None,
            row_id,
            row_data: Json::object([("peer", Json::String(peer.as_str().into()))]).into(),
            written_by: Some(peer),
            written_at: Value::TimestampTz(timestamp(release.released_at)),
        });
    }
    Ok(conflicts)
}

/// An entry for each change of a node's scopes that has lost to one made unknown to it, and has not been dismissed.
pub(crate) fn overruled_scopes(stored: &siding_store::Snapshot) -> Result<Vec<Conflict>> {
    let (roster, mut conflicts) = (Roster::new(stored), Vec::new());
    for change in roster.overruled_changes().map_err(from_members)? {
        let dismissal = stored.document(RowKey::new(DISMISSED_RELEASES, change.id));
        if !dismissal.map_err(from_store)?.is_empty() {
            continue;
        }
        let data = [
            ("node", change.name),
            ("overruled", change.scopes.to_string()),
            ("in_force", change.scopes_in_force.to_string()),
        ];
        let data = data.map(|(key, text)| (key, Json::String(text.as_str().into())));
        conflicts.push(Conflict {
            table: None,
            kind: "scopes",
            table_name: None,
            constraint_name: None,
            row_id: change.id,
            row_data: Json::object(data).into(),
            written_by: Some(roster.name(change.signer).map_err(from_members)?),
            written_at: Value::TimestampTz(timestamp(change.made_at * 1_000_000)),
        });
    }
    Ok(conflicts)
}

/// An entry for each definition that was dropped after a fork, and has not been dismissed.
pub(crate) fn dropped_definitions(stored: &siding_store::Snapshot) -> Result<Vec<Conflict>> {
    let (roster, mut conflicts) = (Roster::new(stored), Vec::new());
    for (row_id, casualty, record) in casualties::read(stored)? {
        let dismissal = stored.document(RowKey::new(DISMISSED_RELEASES, row_id));
        if !dismissal.map_err(from_store)?.is_empty() {
            continue;
        }
        let data = [("sql", casualty.sql), ("reason", casualty.reason)];
        let checker = record.seal.as_ref().map(|seal| roster.name(seal.signer));
        conflicts.push(Conflict {
            table: None,
            kind: "schema",
            table_name: casualty.relation,
            constraint_name: casualty.name,
            row_id,
            row_data: Json::object(
                data.map(|(key, text)| (key, Json::String(text.as_str().into()))),
            )
            .into(),
            written_by: checker.transpose().map_err(from_members)?,
            written_at: Value::TimestampTz(timestamp(record.version.time.micros)),
        });
    }
    Ok(conflicts)
}

/// An entry for each set of undos that did the same work on the branches of a fork, and has not been dismissed.
pub(crate) fn repeated_undos(stored: &siding_store::Snapshot) -> Result<Vec<Conflict>> {
    let mut repeated = BTreeSet::new();
    for table in undone::TABLES {
        for key in flawed_rows(stored, Some(table.0)) {
            repeated.insert(undone::authors(&stored.document(key?).map_err(from_store)?));
        }
    }
    let (roster, mut conflicts) = (Roster::new(stored), Vec::new());
    for undos in repeated {
        let ids = Vec::from_iter(undos.iter().copied().map(transaction_id));
        let row_id = RowId::named(&[ids.concat().as_bytes()]);
        let dismissal = stored.document(RowKey::new(DISMISSED_RELEASES, row_id));
        let is_listed = dismissal.map_err(from_store)?.is_empty();
        let Some(last) = undos.last().filter(|_| is_listed) else {
            continue;
        };
        let depot = stored.node_of(last.author, ScopeId::DEPOTS);
        let name = depot.map_err(from_store)?.map(|it| roster.name(it));
        let reason = Json::String("both branches of a fork undid the same work".into());
        let ids = ids.iter().map(|id| Json::String(id.as_str().into()));
        conflicts.push(Conflict {
            table: None,
            kind: "schema",
            table_name: None,
            constraint_name: None,
            row_id,
            row_data: Json::object([("reason", reason), ("undos", Json::Array(ids.collect()))])
                .into(),
            written_by: name.transpose().map_err(from_members)?,
            written_at: Value::TimestampTz(timestamp(last.time.micros)),
        });
    }
    Ok(conflicts)
}

/// What salvages have lost, as far as it has not been dismissed.
pub(crate) fn salvage_losses(stored: &siding_store::Snapshot) -> Result<Vec<(RowId, Loss)>> {
    let mut listed = Vec::new();
    for (row_id, loss) in stored.losses().map_err(from_store)? {
        let dismissal = stored.document(RowKey::new(DISMISSED_RELEASES, row_id));
        if dismissal.map_err(from_store)?.is_empty() {
            listed.push((row_id, loss));
        }
    }
    Ok(listed)
}

/// The lost large values that are listed as `incomplete`, each with the key that would dismiss it.
pub(crate) fn lost_values(stored: &siding_store::Snapshot) -> Result<Vec<(BlobId, RowKey)>> {
    let mut listed = Vec::new();
    for lost in stored.lost_blobs().map_err(from_store)? {
        let Some(loss) = stored.loss_id(lost).map_err(from_store)? else {
            continue;
        };
        let dismissal = RowKey::new(DISMISSED_RELEASES, loss);
        if stored.document(dismissal).map_err(from_store)?.is_empty() {
            listed.push((lost, dismissal));
        }
    }
    Ok(listed)
}
