//! `/metrics`, in Prometheus's text format.

use std::time::UNIX_EPOCH;

use siding_net::PeerReport;

use super::Sources;

type PeerMetric = (&'static str, &'static str, fn(&PeerReport) -> u64);

const PEER_METRICS: &[PeerMetric] = &[
    ("connected", "Whether there is a connection to the peer.", |peer| peer.connected.into()),
    ("in_sync", "Whether both nodes show all that either has.", |peer| peer.in_sync.into()),
    ("held_back", "Whether a batch of the peer's waits for the rest of a transaction.", |peer| peer.held_back.into()),
    ("last_synced_timestamp_seconds", "When the two were last in sync, or 0.", |peer| {
        peer.last_synced_at.and_then(|time| time.duration_since(UNIX_EPOCH).ok()).map_or(0, |time| time.as_secs())
    }),
    ("sent_bytes_total", "UDP payload sent to the peer.", |peer| peer.bytes_sent),
    ("received_bytes_total", "UDP payload received from the peer.", |peer| peer.bytes_received),
    ("sent_rows_total", "Changed rows sent to the peer.", |peer| peer.rows_sent),
    ("received_rows_total", "Changed rows received from the peer.", |peer| peer.rows_received),
];

pub fn render(sources: &Sources) -> String {
    let (connections, peers) = (sources.server.statistics(), sources.network.peers());
    let node = [
        ("ready", "Whether the node accepts logins.", sources.network.readiness().is_ok().into()),
        ("sessions", "Open SQL sessions.", connections.sessions as u64),
        ("connections_total", "SQL connections accepted.", connections.accepted),
        ("refused_connections_total", "SQL connections that were refused a session.", connections.refused),
    ];
    let mut text = String::new();
    for (name, help, value) in node {
        text += &format!("{}siding_{name} {value}\n", heading(name, help));
    }
    for (name, help, value) in PEER_METRICS {
        text += &heading(&format!("peer_{name}"), help);
        for peer in &peers {
            let labels = format!("peer=\"{}\"", escape(peer.name.as_ref().unwrap_or(&peer.address)));
            text += &format!("siding_peer_{name}{{{labels}}} {}\n", value(peer));
        }
    }
    text
}

fn heading(name: &str, help: &str) -> String {
    let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
    format!("# HELP siding_{name} {help}\n# TYPE siding_{name} {kind}\n")
}

fn escape(label: &str) -> String {
    label.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n")
}
