//! When each node was last heard from, and which release it ran: by this node or, if this is a full depot, by any other depot.
//!
//! Depots pass the times on to each other as notices, outside sync: as rows, 3,000 tablets' comings and goings would be sent
//! to 3,000 tablets. They are kept in a file beside the database, since a write to the store would give every session
//! something to look into.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use siding_store::{NodeId, Store};
use siding_transport::Line;
use siding_transport::timer;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::Release;
use crate::error::Trouble;
use crate::greeting::{LastSeen, Rejection, VERSION, encode};
use crate::node::Node;
use crate::peer::connection::Connection;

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

pub(crate) type LastSeenTable = BTreeMap<NodeId, LastSeen>;

/// The file has one and then the other. That of 0.3.0 and earlier ends after the times.
type StoredTimes = BTreeMap<NodeId, (SystemTime, NodeId)>;
type StoredReleases = BTreeMap<NodeId, Release>;

/// A file that cannot be read costs only the times.
pub(crate) fn load(store: &Store) -> LastSeenTable {
    let bytes = store.spare(FILE).unwrap_or_default();
    let (times, rest): (StoredTimes, _) = postcard::take_from_bytes(&bytes).unwrap_or_default();
    let releases: StoredReleases = postcard::from_bytes(rest).unwrap_or_default();
    let sighting = |(node, (at, by))| {
        let release = releases.get(&node).copied();
        (node, LastSeen { at, by, release })
    };
    times.into_iter().map(sighting).collect()
}

fn save(store: &Store, sightings: &LastSeenTable) -> siding_store::Result<()> {
    let (mut times, mut releases) = (StoredTimes::new(), StoredReleases::new());
    for (node, sighting) in sightings {
        times.insert(*node, (sighting.at, sighting.by));
        releases.extend(sighting.release.map(|release| (*node, release)));
    }
    store.keep_spare(FILE, &encode(&(times, releases)))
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
    told: LastSeenTable,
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
                    && self.told.get(seen).is_none_or(|told| {
                        age(told.at) >= NEWS_AFTER || told.release != sighting.release
                    })
            };
            let sightings = if connection.is_resting() || !node.owes_sightings_to(connection.peer) {
                LastSeenTable::new()
            } else {
                node.sightings()
            };
            let news = Vec::from_iter(sightings.into_iter().filter(is_news).take(NOTICE_SIGHTINGS));
            self.told.extend(news.iter().copied());
            self.is_due = news.len() == NOTICE_SIGHTINGS;
            if !news.is_empty() {
                return news;
            }
        }
    }
}

impl Node {
    /// Whether this node may tell `peer` whom it has seen, and be told by it.
    pub fn gossips_with(&self, peer: NodeId) -> bool {
        self.is_depot(self.id) && self.is_depot(peer)
    }

    /// Sightings travel towards the full depots, so that their cost does not grow with the number of regional ones.
    fn owes_sightings_to(&self, peer: NodeId) -> bool {
        let is_way_up = |it: &Arc<Connection>| {
            self.holds_everything(it.peer) && !it.is_resting() && !it.line.is_silent()
        };
        self.holds_everything(peer)
            || !(self.holds_everything(self.id) || self.connections().iter().any(is_way_up))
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
                    release: Some(it.release),
                },
            )
        }));
        sightings
    }

    /// Takes in that the node on `line` has another version of the greeting. Its hello cannot be read, but the
    /// handshake has proved its key. Only members count, or strangers could make the tables grow.
    pub fn note_other_release(&self, line: &Line, version: u16) {
        let peer = NodeId(line.peer_key);
        let member = self.authority.member(peer);
        if member.is_none_or(|member| member.shut_out.is_some()) {
            return;
        }
        let sighting = LastSeen {
            at: SystemTime::now(),
            by: self.id,
            release: Some(Release::Speaking(version)),
        };
        let mut peers = self.peers.lock();
        peers.last_seen.insert(peer, sighting);
        let known = peers.met.entry(peer).or_default();
        known.address = Some(line.address);
        // A configured peer's trouble is kept with its address, and a caller's is logged first.
        if line.dialled && !line.is_named {
            known.trouble = Some(Trouble::Rejecting(Rejection::Version {
                refused: version,
                refusing: VERSION,
            }));
        }
        self.wakers.sightings.notify_one();
    }

    /// Takes in what another depot has told. They are saved with this node's own next sighting.
    pub fn hear_of(&self, sightings: Vec<(NodeId, LastSeen)>) {
        let (known, now) = (&mut self.peers.lock().last_seen, SystemTime::now());
        for (seen, LastSeen { at, by, release }) in sightings {
            // A clock that is ahead must not hide every later sighting.
            let at = at.min(now);
            let is_later = known
                .get(&seen)
                .map_or(known.len() < SIGHTINGS_MAX, |known| known.at < at);
            if is_later && seen != self.id && by != self.id {
                known.insert(seen, LastSeen { at, by, release });
                self.wakers.gossip.send_replace(());
            }
        }
    }

    pub fn save_sightings(&self) {
        let sightings = self.sightings();
        if !sightings.is_empty()
            && let Err(error) = save(&self.store, &sightings)
        {
            tracing::warn!(%error, "could not save when the peers were last seen; check the disk's free space");
        }
    }
}
