//! When each peer was last heard from, kept over restarts.
//!
//! It is a file beside the database, since a write to the store would give every session something to look into.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use siding_store::{NodeId, Store};
use tokio::time::{sleep, timeout};

use crate::greeting::encode;
use crate::node::Node;

const FILE: &str = "last-seen";
/// The least time between two writes, however many peers come and go.
const PAUSE: Duration = Duration::from_secs(2);
/// The most, while a peer is connected.
const INTERVAL: Duration = Duration::from_secs(300);

pub(crate) type Sightings = BTreeMap<NodeId, SystemTime>;

/// A file that cannot be read costs only the times.
pub(crate) fn load(store: &Store) -> Sightings {
    store.spare(FILE).and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default()
}

pub(crate) async fn keep_saving(node: Arc<Node>) {
    loop {
        let has_changed = timeout(INTERVAL, node.wakers.sightings.notified()).await.is_ok();
        if has_changed || !node.connections().is_empty() {
            let node = node.clone();
            _ = tokio::task::spawn_blocking(move || node.save_sightings()).await;
            sleep(PAUSE).await;
        }
    }
}

impl Node {
    pub fn sightings(&self) -> Sightings {
        let peers = self.peers.lock();
        let mut sightings = peers.last_seen.clone();
        sightings.extend(peers.connections().map(|connection| (connection.peer, connection.last_heard())));
        sightings
    }

    pub fn save_sightings(&self) {
        let sightings = self.sightings();
        if !sightings.is_empty()
            && let Err(error) = self.store.keep_spare(FILE, &encode(&sightings))
        {
            tracing::warn!(%error, "could not save when the peers were last seen; check the disk's free space");
        }
    }
}
