//! When each node was last heard from, by this node or, if this is a depot, by any other depot.
//!
//! Depots pass the times on to each other as notices, outside sync: as rows, 3,000 tablets' comings and goings would be sent
//! to 3,000 tablets. They are kept in a file beside the database, since a write to the store would give every session
//! something to look into.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use siding_store::{NodeId, ScopeSet, Store};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::greeting::encode;
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::timer;

const FILE: &str = "last-seen";
/// The least time between two writes, or two notices to one depot, however many peers come and go.
const PAUSE: Duration = Duration::from_secs(2);
/// The most, while a peer is connected.
const INTERVAL: Duration = Duration::from_secs(300);
/// A later sighting is news to a depot only if it is this much later.
const NEWS_AFTER: Duration = Duration::from_secs(30);
/// This many fit in a frame.
const NOTICE_SIGHTINGS: usize = 2000;
/// Bounds what other depots can make this one keep.
const SIGHTINGS_MAX: usize = 1 << 16;

/// The last time that a node was heard from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LastSeen {
    pub at: SystemTime,
    pub by: NodeId,
}

pub(crate) type LastSeenTable = BTreeMap<NodeId, LastSeen>;

/// A file that cannot be read costs only the times.
pub(crate) fn load(store: &Store) -> LastSeenTable {
    store
        .spare(FILE)
        .and_then(|bytes| postcard::from_bytes(&bytes).ok())
        .unwrap_or_default()
}

pub(crate) async fn keep_saving(node: Arc<Node>) {
    loop {
        let has_changed = timer::timeout(INTERVAL, node.wakers.sightings.notified())
            .await
            .is_ok();
        if has_changed || !node.connections().is_empty() {
            node.wakers.gossip.send_replace(());
            let node = node.clone();
            _ = tokio::task::spawn_blocking(move || node.save_sightings()).await;
            sleep(PAUSE).await;
        }
    }
}

/// What one depot has been told.
pub(crate) struct Gossip {
    told: BTreeMap<NodeId, SystemTime>,
    woken: watch::Receiver<()>,
    is_due: bool,
}

impl Gossip {
    pub fn new(node: &Node) -> Self {
        Self {
            told: BTreeMap::new(),
            woken: node.wakers.gossip.subscribe(),
            is_due: true,
        }
    }

    /// Waits until there is something to tell. A link that rests has a way round.
    pub async fn next(&mut self, node: &Node, connection: &Connection) -> Vec<(NodeId, LastSeen)> {
        loop {
            if !self.is_due {
                _ = self.woken.changed().await;
                self.is_due = true;
            }
            sleep(PAUSE).await;
            let is_news = |(seen, sighting): &(NodeId, LastSeen)| {
                let age = |told| sighting.at.duration_since(told).unwrap_or_default();
                *seen != connection.peer
                    && self
                        .told
                        .get(seen)
                        .is_none_or(|told| age(*told) >= NEWS_AFTER)
            };
            let sightings = if connection.is_resting() {
                LastSeenTable::new()
            } else {
                node.sightings()
            };
            let news = Vec::from_iter(sightings.into_iter().filter(is_news).take(NOTICE_SIGHTINGS));
            self.told
                .extend(news.iter().map(|(seen, sighting)| (*seen, sighting.at)));
            self.is_due = news.len() == NOTICE_SIGHTINGS;
            if !news.is_empty() {
                return news;
            }
        }
    }
}

impl Node {
    /// Whether this node and `peer` tell each other whom they have seen.
    pub fn gossips_with(&self, peer: NodeId) -> bool {
        let holds_everything = |node| {
            self.authority
                .member(node)
                .is_some_and(|it| it.holdings == ScopeSet::Everything)
        };
        holds_everything(self.id) && holds_everything(peer)
    }

    pub fn sightings(&self) -> LastSeenTable {
        let peers = self.peers.lock();
        let mut sightings = peers.last_seen.clone();
        sightings.extend(peers.kept_connections().map(|it| {
            (
                it.peer,
                LastSeen {
                    at: it.last_heard(),
                    by: self.id,
                },
            )
        }));
        sightings
    }

    /// Takes in what another depot has told. They are saved with this node's own next sighting.
    pub fn hear_of(&self, sightings: Vec<(NodeId, LastSeen)>) {
        let (known, now) = (&mut self.peers.lock().last_seen, SystemTime::now());
        for (seen, LastSeen { at, by }) in sightings {
            // A clock that is ahead must not hide every later sighting.
            let at = at.min(now);
            let is_later = known
                .get(&seen)
                .map_or(known.len() < SIGHTINGS_MAX, |known| known.at < at);
            if is_later && seen != self.id && by != self.id {
                known.insert(seen, LastSeen { at, by });
                self.wakers.gossip.send_replace(());
            }
        }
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
