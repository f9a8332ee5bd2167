//! The status page: whether the node answers, and how sync stands with each peer.

use siding_net::PeerReport;

use super::Sources;

pub fn render(sources: &Sources) -> String {
    let state = sources.network.readiness().map_or_else(|reason| format!("Not ready: {reason}."), |()| "Ready.".into());
    format!(
        include_str!("page.html"),
        name = escape(&sources.name),
        state = escape(&state),
        sessions = sources.server.statistics().sessions,
        peers = sources.network.peers().iter().map(row).collect::<String>(),
        version = env!("CARGO_PKG_VERSION"),
    )
}

fn row(peer: &PeerReport) -> String {
    let state = match peer {
        PeerReport { connected: false, .. } => "offline",
        PeerReport { held_back: true, .. } => "held back",
        PeerReport { in_sync: true, .. } => "in sync",
        _ => "syncing",
    };
    let age = peer.last_synced_at.map(|time| time.elapsed().unwrap_or_default().as_secs());
    let cells = [
        peer.name.clone().unwrap_or_default(),
        peer.address.clone(),
        state.into(),
        age.map_or_else(|| "never".into(), |seconds| format!("{seconds} s ago")),
        peer.rows_sent.to_string(),
        peer.rows_received.to_string(),
        peer.bytes_sent.to_string(),
        peer.bytes_received.to_string(),
        peer.last_error.clone().unwrap_or_default(),
    ];
    format!("<tr><td>{}\n", cells.map(|cell| escape(&cell)).join("<td>"))
}

/// Names and errors come from peers.
fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
