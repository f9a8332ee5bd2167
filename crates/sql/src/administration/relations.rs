//! The relations of the `siding` schema.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use siding_members::{ScopeCopies, Scopes};
use siding_net::Transfer;
use siding_query::{Relation, VirtualCursor, VirtualRead, VirtualRelation};
use siding_store::Reached;
use siding_tables::catalog::ScopeRule;
use siding_tables::{Oid, Snapshot, from_members};
use siding_values::{Field, Interval, Result, Type, Value, timestamp_from_unix_micros};

use super::{
    advice, attachments, conflicts, events, features, from_network, history, invites, lost_updates,
    removed, retention, row_id, rules,
};
use crate::names::SIDING_SCHEMA;
use crate::runner::Runner;

type Rows = Result<Vec<Vec<Value>>>;
type Reader = fn(&Runner, &Snapshot) -> Rows;
type Opener = fn(&Runner, &Snapshot, &VirtualRead) -> Result<VirtualCursor>;

const CONFLICT_COLUMNS: &str = "kind text, table_name text, constraint_name text, row_id uuid, row_data jsonb, \
     written_by text, written_at timestamptz";

const STRICT_COPY_COLUMNS: &str = "id text, written_by text, written_at timestamptz, rows int8";

/// It is read as the long relations are, unless a statement reads it again.
const CONFLICTS: &str = "conflicts";
/// The one relation that has a [key](VirtualRelation::key).
const LOST_UPDATES: &str = "lost_updates";

/// Each relation's name, its columns with their types, and what reads it.
const RELATIONS: &[(&str, &str, Reader)] = &[
    (
        "peers",
        "name text, address text, connected bool, in_sync bool, last_synced_at timestamptz, bytes_sent int8, \
         bytes_received int8, rows_sent int8, rows_received int8, last_error text, sending_done int8, \
         sending_total int8, receiving_done int8, receiving_total int8, held_back bool, round_trip interval, \
         clock_skew interval, control_bytes_received int8, sending_time_left interval, \
         receiving_time_left interval, transport text",
        peers,
    ),
    (CONFLICTS, CONFLICT_COLUMNS, |_, snapshot| {
        conflicts::rows(snapshot)
    }),
    (
        "nodes",
        "name text, key text, is_local bool, scopes _text, may_invite bool, may_change_schema bool, shut_out text, \
         last_seen_at timestamptz, shares_name bool, version text, delivered_through timestamptz",
        nodes,
    ),
    (
        "scope_rules",
        "table_name regclass, column_name text, parent_constraint text",
        scope_rules,
    ),
    ("in_doubt", STRICT_COPY_COLUMNS, in_doubt),
    (
        "unsynced",
        "on_no_peer int8, oldest_on_no_peer timestamptz, on_no_depot int8, oldest_on_no_depot timestamptz",
        unsynced,
    ),
    (
        "collection",
        "scope text, tombstones int8, waiting_for text, waiting_since timestamptz",
        collection,
    ),
    (
        "rules",
        "object text, rule text, value text",
        |runner, _| rules::rows(runner),
    ),
    (
        "attachments",
        "table_name text, column_name text, row_id uuid, bytes int8, is_local bool",
        attachments::rows,
    ),
    (
        "interrupted_commits",
        STRICT_COPY_COLUMNS,
        interrupted_commits,
    ),
    (
        "mass_deletes",
        history::MASS_DELETE_COLUMNS,
        history::mass_deletes,
    ),
    ("placement", "scope text, depot text, state text", placement),
    (
        "advice",
        "object text, problem text, suggestion text",
        advice::rows,
    ),
    ("features", features::COLUMNS, features::rows),
    ("invites", invites::COLUMNS, invites::rows),
    ("events", events::COLUMNS, events::rows),
    ("roles", super::roles::COLUMNS, super::roles::rows),
];

/// The same for those that are too large to be read at once. Their OIDs follow the others'.
const LONG_RELATIONS: &[(&str, &str, Opener)] = &[
    ("history", history::COLUMNS, |_, snapshot, read| {
        history::open(snapshot, read)
    }),
    (LOST_UPDATES, CONFLICT_COLUMNS, |_, snapshot, read| {
        lost_updates::open(snapshot, read)
    }),
    ("removed", removed::COLUMNS, |_, snapshot, read| {
        removed::open(snapshot, read)
    }),
    ("periods", retention::COLUMNS, retention::open),
];

/// All of them. Their OIDs follow the schema's.
pub fn relations() -> &'static [Arc<VirtualRelation>] {
    static DESCRIPTIONS: LazyLock<Vec<Arc<VirtualRelation>>> = LazyLock::new(|| {
        let column = |text: &str| {
            text.split_once(' ')
                .and_then(|(name, ty)| Some(Field::new(name, Type::from_name(ty)?)))
        };
        let describe = |(oid, (name, columns)): (Oid, (&str, &str))| {
            let columns = columns
                .split(", ")
                .map(column)
                .collect::<Option<_>>()
                .expect("the columns are well formed");
            Arc::new(VirtualRelation {
                oid,
                schema: "siding".to_owned(),
                name: name.to_owned(),
                columns,
                key: (name == LOST_UPDATES).then_some(lost_updates::ROW_ID),
            })
        };
        let short = RELATIONS.iter().map(|it| (it.0, it.1));
        let all = short.chain(LONG_RELATIONS.iter().map(|it| (it.0, it.1)));
        (SIDING_SCHEMA + 1..).zip(all).map(describe).collect()
    });
    &DESCRIPTIONS
}

pub fn relation(name: &str) -> Option<Relation> {
    relations()
        .iter()
        .find(|relation| relation.name == name)
        .cloned()
        .map(Relation::Virtual)
}

/// The rows of a relation, if it is one of these.
pub fn rows(runner: &Runner, oid: Oid, snapshot: &Snapshot) -> Option<Rows> {
    let (_, _, read) = RELATIONS.get(oid.checked_sub(SIDING_SCHEMA + 1)? as usize)?;
    Some(read(runner, snapshot))
}

/// Begins to read a relation, if it is one of the long ones.
pub fn open(
    runner: &Runner,
    oid: Oid,
    snapshot: &Snapshot,
    read: &VirtualRead,
) -> Option<Result<VirtualCursor>> {
    let place = oid.checked_sub(SIDING_SCHEMA + 1)? as usize;
    if RELATIONS.get(place).is_some_and(|it| it.0 == CONFLICTS) {
        return (!read.is_repeated).then(|| conflicts::open(snapshot, read));
    }
    let (_, _, open) = LONG_RELATIONS.get(place.checked_sub(RELATIONS.len())?)?;
    Some(open(runner, snapshot, read))
}

pub fn count(count: u64) -> Value {
    Value::Int(count.try_into().unwrap_or(i64::MAX))
}

pub(super) fn time(time: SystemTime) -> Value {
    let micros = time
        .duration_since(SystemTime::UNIX_EPOCH)
        .unwrap_or_default()
        .as_micros();
    Value::TimestampTz(timestamp_from_unix_micros(micros as i64))
}

fn peers(runner: &Runner, _: &Snapshot) -> Rows {
    let interval = |micros: Option<i64>| {
        micros
            .map(|micros| Interval {
                micros,
                ..Interval::default()
            })
            .into()
    };
    let row = |peer: siding_net::PeerReport| {
        let mut row = vec![
            peer.name.into(),
            peer.address.into(),
            peer.connected.into(),
            peer.in_sync.into(),
        ];
        row.push(peer.last_synced_at.map(time).into());
        row.extend(
            [
                peer.bytes_sent,
                peer.bytes_received,
                peer.rows_sent,
                peer.rows_received,
            ]
            .map(count),
        );
        row.push(peer.last_error.into());
        for progress in [peer.sending, peer.receiving] {
            row.extend(progress.map_or_else(Default::default, |progress| {
                [progress.done, progress.total].map(count)
            }));
        }
        row.extend([
            peer.held_back.into(),
            interval(peer.round_trip_micros),
            interval(peer.clock_skew_micros),
        ]);
        row.push(count(peer.control_bytes_received));
        let micros_left =
            |transfer: Option<Transfer>| transfer?.time_left?.as_micros().try_into().ok();
        row.extend(
            [peer.sending, peer.receiving]
                .map(micros_left)
                .map(interval),
        );
        row.push(peer.transport.map(str::to_owned).into());
        row
    };
    Ok(runner
        .engine()
        .network
        .peers()
        .into_iter()
        .map(row)
        .collect())
}

fn collection(runner: &Runner, _: &Snapshot) -> Rows {
    let row = |it: siding_net::Collection| {
        let (name, since) = it.waiting_for.unzip();
        vec![
            it.scope.into(),
            count(it.tombstones),
            name.into(),
            since.map(time).into(),
        ]
    };
    Ok(runner
        .engine()
        .network
        .collections()
        .map_err(from_network)?
        .into_iter()
        .map(row)
        .collect())
}

pub(super) fn conflict_row(conflict: siding_tables::Conflict) -> Vec<Value> {
    vec![
        conflict.kind.into(),
        conflict.table_name.into(),
        conflict.constraint_name.into(),
        row_id(conflict.row_id),
        conflict.row_data,
        conflict.written_by.into(),
        conflict.written_at,
        conflict.table.into(),
    ]
}

fn nodes(runner: &Runner, _: &Snapshot) -> Rows {
    let (local, last_seen) = (
        runner.engine().database.store().node(),
        runner.engine().network.last_seen(),
    );
    let network = &runner.engine().network;
    let roster = network.membership().roster();
    let members = roster.members().map_err(from_members)?;
    let shared_names = roster.shared_names(&members).map_err(from_members)?;
    let delivered = network.delivered_through();
    let row = |member: siding_members::Member| {
        let sharers = shared_names.get(&member.name);
        let shut_out = network.refusal_of(&member);
        let release = if member.node == local {
            Some(siding_net::Release::own())
        } else {
            last_seen.get(&member.node).and_then(|it| it.release)
        };
        let scopes = match &member.scopes {
            Scopes::Everything => Value::Null,
            Scopes::Only(names) => Value::array(names),
        };
        vec![
            member.name.as_str().into(),
            member.node.to_string().into(),
            (member.node == local).into(),
            scopes,
            member.rights.members.into(),
            member.may_change_schema().into(),
            shut_out.map(|reason| reason.to_string()).into(),
            last_seen
                .get(&member.node)
                .map(|sighting| time(sighting.at))
                .into(),
            sharers
                .is_some_and(|nodes| nodes.contains(&member.node))
                .into(),
            release.map(|it| it.to_string()).into(),
            delivered.get(&member.node).copied().map(time).into(),
        ]
    };
    Ok(members.into_iter().map(row).collect())
}

fn placement(runner: &Runner, _: &Snapshot) -> Rows {
    let coverage = runner.engine().network.coverage().map_err(from_network)?;
    let mut rows = Vec::new();
    for ScopeCopies { scope, copies, .. } in coverage.scopes {
        for (place, state) in copies {
            let depot = coverage.depots[place].0.as_str();
            rows.push(vec![
                scope.as_str().into(),
                depot.into(),
                state.name().into(),
            ]);
        }
    }
    Ok(rows)
}

fn scope_rules(runner: &Runner, _: &Snapshot) -> Rows {
    let catalog = runner.catalog();
    let rows = catalog.tables().filter_map(|table| {
        let (column, constraint) = match table.scope {
            ScopeRule::Global | ScopeRule::Depots | ScopeRule::Local => return None,
            ScopeRule::Column(position) => (position, None),
            ScopeRule::Parent(_) => {
                let constraint = table.scope_key.as_ref()?;
                (
                    *constraint.foreign_key()?.columns.first()?,
                    Some(&constraint.name).filter(|it| !it.is_empty()),
                )
            }
        };
        Some(vec![
            table.oid.into(),
            Value::text(&table.columns.get(column)?.name),
            constraint.into(),
        ])
    });
    Ok(rows.collect())
}

fn in_doubt(runner: &Runner, _: &Snapshot) -> Rows {
    strict_copies(runner.engine().network.in_doubt())
}

fn interrupted_commits(runner: &Runner, _: &Snapshot) -> Rows {
    strict_copies(runner.engine().network.interrupted_commits())
}

fn strict_copies(copies: siding_net::Result<Vec<siding_net::InDoubt>>) -> Rows {
    let row = |found: siding_net::InDoubt| {
        vec![
            found.id.into(),
            found.writer.into(),
            time(found.written_at),
            count(found.rows),
        ]
    };
    Ok(copies.map_err(from_network)?.into_iter().map(row).collect())
}

fn unsynced(runner: &Runner, _: &Snapshot) -> Rows {
    let columns = [Reached::Peer, Reached::Depot].map(|reached| {
        match runner.engine().network.unsynced(reached) {
            Some(found) => [
                count(found.commits),
                time(SystemTime::UNIX_EPOCH + Duration::from_micros(found.oldest_time)),
            ],
            None => [count(0), Value::Null],
        }
    });
    Ok(vec![columns.concat()])
}
