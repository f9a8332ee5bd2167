//! `/metrics`, in Prometheus's text format.

use std::collections::BTreeSet;
use std::fmt::Write;

use crate::collection::Awaited;
use crate::nodes::{Node, RunningTransfer, Show};
use crate::placement::{Placement, Scope};
use crate::report::{Report, Unsynced};
use crate::survey::MassDelete;

/// A name, its help, and how it is read from a `T`.
type Metric<T> = (&'static str, &'static str, fn(&T) -> Option<f64>);

const NODE: &[Metric<Report>] = &[
    ("ready", "Whether the node accepts logins.", |report| {
        flag(report.node.ready)
    }),
    (
        "healthy",
        "Whether the node accepts logins, and is not shut out of its fleet.",
        |report| flag(report.node.healthy),
    ),
    (
        "needs_upgrade",
        "Whether the node cannot sync with a peer until it is upgraded.",
        |report| flag(report.node.needs_upgrade),
    ),
    (
        "nodes_to_upgrade",
        "Nodes of the fleet that are on the release before this node's.",
        |report| count(report.to_upgrade.count),
    ),
    (
        "depot_cut_off",
        "Whether each of this tablet's depots has lost the rest of the fleet.",
        |report| flag(report.node.depot_cut_off),
    ),
    (
        "clock_behind_seconds",
        "How far this tablet's clock is behind its own last write.",
        |report| count(report.node.clock_behind_seconds),
    ),
    (
        "warnings",
        "Things that need an operator; the status page lists them.",
        |it| count(it.warnings.len() as u64),
    ),
    ("uptime_seconds", "Time since the node started.", |report| {
        count(report.node.up_seconds)
    }),
    ("rows", "Rows in all tables.", |report| {
        count(report.node.rows)
    }),
    ("disk_bytes", "The size of the node's folder.", |report| {
        count(report.node.disk_bytes)
    }),
    (
        "undelivered_attachment_bytes",
        "The bytes of this node's attachments that no depot has.",
        |report| count(report.attachments_on_no_depot.bytes),
    ),
    ("sessions", "Open SQL sessions.", |report| {
        count(report.node.sessions)
    }),
    ("connections_total", "SQL connections accepted.", |report| {
        count(report.node.connections)
    }),
    (
        "refused_connections_total",
        "SQL connections refused a session.",
        |it| count(it.node.refused_connections),
    ),
    (
        "lost_updates",
        "Entries in siding.lost_updates.",
        |report| count(report.survey.as_ref()?.lost_updates),
    ),
    ("conflicts", "Entries in siding.conflicts.", |report| {
        count(
            report
                .survey
                .as_ref()?
                .conflicts
                .iter()
                .map(|kind| kind.count)
                .sum(),
        )
    }),
    (
        "in_doubt",
        "Strict transactions whose outcome is not known here.",
        |it| count(it.survey.as_ref()?.in_doubt),
    ),
    (
        "tombstones",
        "Deleted rows that are not collected yet.",
        |it| count(it.survey.as_ref()?.collection.tombstones),
    ),
];

const PLACEMENT: &[Metric<Placement>] = &[
    (
        "scopes_lacking_copies",
        "Scopes with too few complete copies on regional depots.",
        |it| count(it.lacking as u64),
    ),
    (
        "absent_depots",
        "Regional depots that are out of sight.",
        |it| count(it.depots.iter().filter(|depot| depot.is_absent).count() as u64),
    ),
    (
        "head_office_in_sight",
        "Whether a full depot is connected to this depot, or to one that is.",
        |it| flag(it.has_head_office_in_sight),
    ),
];

const SCOPE: &[Metric<Scope>] = &[
    (
        "scope_copies",
        "The scope's complete copies on regional depots.",
        |it| count(it.complete as u64),
    ),
    ("scope_copies_wanted", "How many it should have.", |it| {
        count(it.wanted as u64)
    }),
];

const AWAITED: &[Metric<Awaited>] = &[(
    "collection_waiting_timestamp_seconds",
    "Since when collection has waited for it.",
    |node| count(node.since),
)];

const MASS_DELETE: &[Metric<MassDelete>] = &[(
    "mass_delete_rows",
    "The rows of one table that a peer's transaction has deleted in the last day, if they were many and it is not undone.",
    |delete| count(delete.rows),
)];

const UNSYNCED: &[Metric<Unsynced>] = &[
    (
        "unsynced_commits",
        "This node's commits that no peer, or no depot, has.",
        |unsynced| count(unsynced.commits),
    ),
    (
        "unsynced_oldest_timestamp_seconds",
        "When the oldest of them was made.",
        |unsynced| count(unsynced.oldest_at?),
    ),
];

const PEER: &[Metric<Node>] = &[
    (
        "peer_connected",
        "Whether there is a connection to the peer.",
        |peer| flag(peer.traffic.as_ref()?.connected),
    ),
    (
        "peer_in_sync",
        "Whether both nodes show all that either has.",
        |peer| flag(peer.traffic.as_ref()?.in_sync),
    ),
    (
        "peer_held_back",
        "Whether a batch of the peer's waits for the rest of a transaction.",
        |peer| flag(peer.traffic.as_ref()?.held_back),
    ),
    (
        "peer_needs_upgrade",
        "Whether the peer cannot sync with this node until it is upgraded.",
        |peer| peer.traffic.as_ref().and(flag(peer.needs_upgrade)),
    ),
    (
        "peer_last_seen_timestamp_seconds",
        "When it was last heard from, here or by another depot.",
        |peer| count(peer.last_seen_at?),
    ),
    (
        "peer_last_synced_timestamp_seconds",
        "When the two were last in sync, or 0.",
        |peer| {
            peer.traffic
                .as_ref()
                .and(count(peer.last_synced_at.unwrap_or(0)))
        },
    ),
    (
        "peer_clock_skew_seconds",
        "How far the peer's clock is ahead.",
        |peer| peer.traffic.as_ref()?.clock_skew_seconds,
    ),
    (
        "peer_sent_bytes_total",
        "Payload sent to the peer.",
        |peer| count(peer.traffic.as_ref()?.bytes_sent),
    ),
    (
        "peer_received_bytes_total",
        "Payload received from it.",
        |peer| count(peer.traffic.as_ref()?.bytes_received),
    ),
    (
        "peer_sent_rows_total",
        "Changed rows sent to the peer.",
        |peer| count(peer.traffic.as_ref()?.rows_sent),
    ),
    (
        "peer_received_rows_total",
        "Changed rows received from it.",
        |peer| count(peer.traffic.as_ref()?.rows_received),
    ),
];

const DELIVERY: &[Metric<Node>] = &[(
    "peer_delivered_through_timestamp_seconds",
    "All of its work from before then is on this depot, attachments included. Until that is known, when it joined.",
    |node| count(node.owes_since()?),
)];

const TRANSFER: &[Metric<RunningTransfer>] = &[
    (
        "transfer_done_rows",
        "How far a running transfer has come.",
        |transfer| count(transfer.rows_done),
    ),
    ("transfer_rows", "How large it is.", |transfer| {
        count(transfer.rows_total)
    }),
    (
        "transfer_left_seconds",
        "How long it has left, by its speed so far.",
        |transfer| count(transfer.seconds_left?),
    ),
];

fn flag(flag: bool) -> Option<f64> {
    count(flag.into())
}

fn count(count: u64) -> Option<f64> {
    Some(count as f64)
}

pub(crate) fn render(report: &Report) -> String {
    let mut text = String::new();
    write(&mut text, NODE, [(String::new(), report)]);
    let unsynced = [("peer", &report.on_no_peer), ("depot", &report.on_no_depot)];
    write(
        &mut text,
        UNSYNCED,
        unsynced.map(|(lacking, unsynced)| (labels(&[("on_no", lacking)]), unsynced)),
    );
    write(
        &mut text,
        PEER,
        report
            .nodes
            .list
            .iter()
            .filter(|node| node.group != Show::ShutOut)
            .map(|node| (labels(&[("peer", &node.name)]), node)),
    );
    if report.node.lists_deliveries {
        // Of two nodes with one name, the one that was emptied and replaced has the earlier time.
        let mut nodes = Vec::from_iter(
            report
                .nodes
                .list
                .iter()
                .filter(|it| it.owes_since().is_some()),
        );
        nodes.sort_by_key(|it| std::cmp::Reverse(it.joined_at));
        write(
            &mut text,
            DELIVERY,
            nodes
                .into_iter()
                .map(|it| (labels(&[("peer", &it.name)]), it)),
        );
    }
    if let Some(placement) = &report.placement {
        write(&mut text, PLACEMENT, [(String::new(), placement)]);
        let scopes = placement.scopes.iter();
        write(
            &mut text,
            SCOPE,
            scopes.map(|it| (labels(&[("scope", &it.name)]), it)),
        );
    }
    let awaited = report
        .survey
        .iter()
        .flat_map(|survey| &survey.collection.waiting_for);
    write(
        &mut text,
        AWAITED,
        awaited.map(|node| (labels(&[("peer", &node.name)]), node)),
    );
    let mass_deletes = report.survey.iter().flat_map(|it| &it.mass_deletes);
    let mass_deletes = mass_deletes.map(|it| {
        let names = [
            ("peer", &*it.peer),
            ("table", &*it.table_name),
            ("transaction_id", &*it.transaction_id),
        ];
        (labels(&names), it)
    });
    write(&mut text, MASS_DELETE, mass_deletes);
    let transfer_labels =
        |it: &RunningTransfer| labels(&[("peer", &it.peer), ("direction", it.direction)]);
    write(
        &mut text,
        TRANSFER,
        report
            .transfers
            .iter()
            .map(|transfer| (transfer_labels(transfer), transfer)),
    );
    text
}

/// Prometheus refuses a series that comes twice, and a node that joined again has its old name. The first one counts.
fn write<'a, T: 'a>(
    text: &mut String,
    metrics: &[Metric<T>],
    subjects: impl IntoIterator<Item = (String, &'a T)>,
) {
    let mut seen = BTreeSet::new();
    let subjects = Vec::from_iter(
        subjects
            .into_iter()
            .filter(|(labels, _)| seen.insert(labels.clone())),
    );
    for (name, help, read) in metrics {
        let kind = if name.ends_with("_total") {
            "counter"
        } else {
            "gauge"
        };
        _ = writeln!(
            text,
            "# HELP siding_{name} {help}\n# TYPE siding_{name} {kind}"
        );
        for (labels, value) in subjects
            .iter()
            .filter_map(|(labels, subject)| Some((labels, read(subject)?)))
        {
            _ = writeln!(text, "siding_{name}{labels} {value}");
        }
    }
}

fn labels(pairs: &[(&str, &str)]) -> String {
    let escape = |value: &str| {
        value
            .replace('\\', "\\\\")
            .replace('"', "\\\"")
            .replace('\n', "\\n")
    };
    let pairs = pairs
        .iter()
        .map(|(name, value)| format!("{name}=\"{}\"", escape(value)));
    format!("{{{}}}", Vec::from_iter(pairs).join(","))
}
