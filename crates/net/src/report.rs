//! The rows of `siding.peers`.

use std::time::SystemTime;

/// How sync with one peer stands. Counts are since this node started.
#[derive(Clone, Debug)]
pub struct PeerReport {
    /// `None` for a configured peer that has never answered.
    pub name: Option<String>,
    /// As configured, or where a caller called from.
    pub address: String,
    pub connected: bool,
    pub in_sync: bool,
    pub last_synced_at: Option<SystemTime>,
    /// UDP payload, QUIC's overhead included.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub rows_sent: u64,
    pub rows_received: u64,
    pub last_error: Option<String>,
    pub sending: Option<Progress>,
    pub receiving: Option<Progress>,
    /// Whether a batch of this peer's waits here for the rest of a transaction.
    pub held_back: bool,
    pub round_trip_micros: Option<i64>,
    /// How far the peer's clock is ahead of ours. The merge rule means "latest" only while this is small.
    pub clock_skew_micros: Option<i64>,
}

/// How far a running transfer has come: about one for each row.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub done: u64,
    pub total: u64,
}

/// A strict writer's transaction that is stored here, unseen, and whose outcome this node has not heard.
#[derive(Clone, Debug)]
pub struct InDoubt {
    /// For [`Network::settle`](crate::Network::settle).
    pub id: String,
    /// The name of the node that wrote it.
    pub writer: String,
    pub written_at: SystemTime,
    pub rows: u64,
}
