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
pub(crate) mod listed;
pub(crate) mod lost_updates;
pub(crate) mod parentless;
pub(crate) mod removals;
pub(crate) mod suspects;
pub(crate) mod verify;

use std::cmp::Ordering;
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
use self::hearing::Hearing;
use crate::derive::undone;
use crate::errors::{from_members, from_store};
use crate::ownership::casualties;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Oid;
use crate::schema::keys::{self, FLAWS, Span};
use crate::time::timestamp;

/// The store's table of `incomplete` entries that were dismissed, by their row ids, or for lost values by the ids of
/// their losses.
pub(crate) const DISMISSED_RELEASES: TableId = TableId(16);

/// What the entry of an ordinary large value says when this node could not supply it to a peer.
const UNSENDABLE_HINT: &str = "This value is damaged on this node, and a peer that lacks it has asked for it. Write it again, overwrite it or delete the row.";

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

impl Snapshot {
    /// The tables with rows that are listed for breaking a constraint.
    pub fn tables_that_break_constraints(&self) -> Result<BTreeSet<Oid>> {
        const KINDS: [&str; 5] = ["check", "exclusion", "foreign_key", "not_null", "unique"];
        let mut tables = BTreeSet::new();
        self.describe_rows(|conflicts| {
            let broken = conflicts.drain(..).filter(|it| KINDS.contains(&it.kind));
            tables.extend(broken.filter_map(|it| it.table));
        })?;
        Ok(tables)
    }

    /// Describes the guilty and the flawed rows. After each, `take` may empty the list.
    fn describe_rows(&self, mut take: impl FnMut(&mut Vec<Conflict>)) -> Result<Describer<'_>> {
        let stored = suspects::stored(&self.stored).collect::<Result<Vec<_>>>()?;
        let mut suspects = BTreeSet::from_iter(stored.iter().cloned());
        let mut pages = self.stored.notes();
        while let Some(batch) = verify::next_batch(&self.stored, &mut pages)? {
            if let Some(database) = &self.reader.database {
                database.hurry_checker();
            }
            suspects.extend(verify::suspects(self, &batch)?);
        }

        let mut describer = Describer::new(self);
        let mut has_innocents = false;
        let mut unnoted = self.children_of_local_rows()?;
        unnoted.extend(Hearing::new(self).faulty_by_other_tables()?);
        for suspect in &suspects {
            let rows = verify::guilty_rows(self, suspect)?;
            has_innocents |= rows.is_empty();
            rows.into_iter()
                .try_for_each(|row| describer.add_suspect(suspect, row))?;
            take(&mut describer.conflicts);
        }
        if let Some(database) = self.reader.database.as_ref().filter(|_| has_innocents) {
            database.review_suspects();
        }
        for key in flawed_rows(&self.stored, None) {
            self.reader.interrupt.check()?;
            let key = key?;
            unnoted.remove(&key);
            if !undone::is_record(key) {
                describer.add_flaws(key)?;
                take(&mut describer.conflicts);
            }
        }
        for key in unnoted {
            describer.add_flaws(key)?;
            take(&mut describer.conflicts);
        }
        Ok(describer)
    }

    /// `siding.conflicts`, in an order that is the same on every node.
    pub fn conflicts(&self) -> Result<Vec<Conflict>> {
        let mut describer = self.describe_rows(|_| ())?;
        self.describe_updates_to_review(&mut describer)?;

        // Once a keeper has listed such a value, its entry is the same on every node.
        let mut unsendable = self.stored.blob_store().unsendable();
        if !unsendable.is_empty() {
            let given_up = self.stored.lost_blobs().map_err(from_store)?;
            unsendable.retain(|id| !given_up.contains(id));
        }
        for id in unsendable {
            describer.add_lost_value(id, Some(UNSENDABLE_HINT))?;
        }
        for (loss, _) in lost_values(&self.stored)? {
            describer.add_lost_value(loss, None)?;
        }

        for (row_id, loss) in salvage_losses(&self.stored)? {
            describer.add_salvage_loss(row_id, &loss, &Roster::new(&self.stored))?;
        }

        let mut conflicts = describer.conflicts;
        conflicts.extend(incomplete(&self.stored)?);
        conflicts.extend(dropped_definitions(&self.stored)?);
        conflicts.extend(repeated_undos(&self.stored)?);
        conflicts.extend(removals::entries(&self.stored)?);
        conflicts.extend(late_deletes::entries(self)?.into_iter().map(|it| it.0));
        conflicts.extend(overruled_scopes(&self.stored)?);
        conflicts.retain(|it| {
            !matches!(
                it.kind,
                "update_delete" | "schema" | "incomplete" | "scopes" | "removed"
            ) || !self.dismissed.contains(&it.row_id)
        });
        conflicts.sort_by(|left, right| left.order().cmp(&right.order()));
        Ok(conflicts)
    }

    /// Those that 0.4.0 has stored are not among the flawed rows until their table's rule changes.
    fn children_of_local_rows(&self) -> Result<BTreeSet<RowKey>> {
        let (catalog, mut rows) = (self.catalog(), BTreeSet::new());
        for table in catalog.tables().filter(|it| !it.is_local()) {
            if catalog.scope_ancestors(table).any(|it| it.is_local()) {
                for row in self
                    .stored
                    .rows(siding_store::TableId(table.oid))
                    .documents()
                {
                    let (key, document) = row.map_err(from_store)?;
                    rows.extend(document.is_local().then_some(key));
                }
            }
        }
        Ok(rows)
    }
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

/// The row with this id, if it is in conflict by itself. It takes a seek or two for each table that has such rows.
pub(crate) fn flawed_row(stored: &siding_store::Snapshot, row: RowId) -> Result<Option<RowKey>> {
    let mut rest = Span::prefixed(&FLAWS);
    while let Some(next) = flawed_rows_in(stored, &rest).next().transpose()? {
        let table = match next.row.cmp(&row) {
            Ordering::Equal => return Ok(Some(next)),
            Ordering::Less => next.table,
            Ordering::Greater if next.table.0 == u32::MAX => break,
            Ordering::Greater => TableId(next.table.0 + 1),
        };
        rest.start = keys::flaw(RowKey::new(table, row)).to_vec();
    }
    Ok(None)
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
