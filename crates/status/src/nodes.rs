//! The list of other nodes: this node's peers and, on a depot, all the rest of the fleet.
//!
//! There can be thousands, so a view shows one page of those that a [`Selection`] picks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use siding_members::Member;
use siding_net::{LastSeen, Outdated, PeerReport, Transfer};
use siding_store::NodeId;

const PAGE_NODES: usize = 50;
/// A little more than the time between two reports of a tablet that stays connected to another depot.
const LATELY_SECONDS: u64 = 330;

/// Which nodes a report lists.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Selection {
    /// A part of a node's name or address, or the whole of one of its scopes.
    pub search: String,
    pub show: Show,
    /// Only the nodes that have not delivered the work that they did this many days ago.
    pub undelivered_days: Option<u32>,
    /// Pages count from 1. Without one, all the nodes are listed.
    pub page: Option<u32>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Show {
    #[default]
    All,
    Connected,
    /// Those that another depot has just seen.
    Elsewhere,
    /// Those that have been away longest come first.
    Offline,
    NotSeen,
    ShutOut,
    /// All that are not shut out, those whose work has been owed for longest first.
    Delivery,
}

#[derive(Default, Serialize)]
pub(crate) struct Node {
    /// A configured peer that has never answered goes by its address.
    pub name: String,
    pub key: Option<String>,
    pub address: Option<String>,
    pub holds: Option<String>,
    /// The release that it ran when it was last seen.
    pub version: Option<String>,
    /// Whether that is an earlier one, with which this node cannot sync.
    pub needs_upgrade: bool,
    pub state: &'static str,
    #[serde(skip)]
    pub group: Show,
    /// Seconds since 1970.
    pub last_seen_at: Option<u64>,
    /// The depot that saw it then, if it was not this node.
    pub last_seen_by: Option<String>,
    pub last_synced_at: Option<u64>,
    /// All of its work from before then is on this full depot.
    pub delivered_through: Option<u64>,
    #[serde(skip)]
    pub joined_at: Option<u64>,
    pub traffic: Option<Traffic>,
    pub last_error: Option<String>,
}

/// Since this node started.
#[derive(Serialize)]
pub(crate) struct Traffic {
    pub connected: bool,
    pub in_sync: bool,
    pub held_back: bool,
    pub rows_sent: u64,
    pub rows_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub clock_skew_seconds: Option<f64>,
}

#[derive(Serialize)]
pub(crate) struct RunningTransfer {
    pub peer: String,
    pub direction: &'static str,
    pub rows_done: u64,
    pub rows_total: u64,
    pub seconds_left: Option<u64>,
}

/// The nodes of one selection.
#[derive(Serialize)]
pub(crate) struct Listing {
    /// Of all the nodes.
    pub total: usize,
    pub connected: usize,
    /// Of the nodes that the search finds.
    pub counts: BTreeMap<Show, usize>,
    pub matching: usize,
    pub page: usize,
    pub pages: usize,
    pub list: Vec<Node>,
}

pub(crate) fn seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH)
        .unwrap_or_default()
        .as_secs()
}

pub(crate) fn name(peer: &PeerReport) -> String {
    peer.name.as_ref().unwrap_or(&peer.address).clone()
}

pub(crate) fn transfers(peers: &[PeerReport]) -> Vec<RunningTransfer> {
    let running = |peer, direction, transfer: Transfer| RunningTransfer {
        peer: name(peer),
        direction,
        rows_done: transfer.done,
        rows_total: transfer.total,
        seconds_left: transfer
            .time_left
            .map(|time| time.saturating_add(Duration::from_millis(999)).as_secs()),
    };
    let both = peers.iter().flat_map(|peer| {
        [
            (peer, "receiving", peer.receiving),
            (peer, "sending", peer.sending),
        ]
    });
    both.filter_map(|(peer, direction, transfer)| Some(running(peer, direction, transfer?)))
        .collect()
}

/// The peers, and those of `members` that are none. This node must not be among those.
pub(crate) fn gather(
    peers: &[PeerReport],
    members: Vec<Member>,
    sightings: &BTreeMap<NodeId, LastSeen>,
    delivered: &BTreeMap<NodeId, SystemTime>,
) -> Vec<Node> {
    let members = BTreeMap::from_iter(members.into_iter().map(|member| (member.node, member)));
    let describe = |id: Option<NodeId>, peer| {
        let sighting = id.and_then(|id| sightings.get(&id));
        let by = sighting
            .and_then(|sighting| members.get(&sighting.by))
            .map(|depot| depot.name.clone());
        Node {
            delivered_through: id.and_then(|id| delivered.get(&id)).copied().map(seconds),
            ..describe(id, id.and_then(|id| members.get(&id)), peer, sighting, by)
        }
    };
    let met = BTreeSet::from_iter(peers.iter().filter_map(|peer| peer.node));
    let others = members
        .keys()
        .filter(|id| !met.contains(id))
        .map(|id| describe(Some(*id), None));
    peers
        .iter()
        .map(|peer| describe(peer.node, Some(peer)))
        .chain(others)
        .collect()
}

fn describe(
    id: Option<NodeId>,
    member: Option<&Member>,
    peer: Option<&PeerReport>,
    sighting: Option<&LastSeen>,
    last_seen_by: Option<String>,
) -> Node {
    let last_seen_at = sighting.map(|it| seconds(it.at));
    let release = sighting.and_then(|it| it.release);
    let is_lately = last_seen_at
        .is_some_and(|at| at.saturating_add(LATELY_SECONDS) > seconds(SystemTime::now()));
    let (state, group) = match peer {
        _ if member.is_some_and(|member| member.shut_out.is_some()) => ("shut out", Show::ShutOut),
        Some(PeerReport {
            connected: true,
            held_back: true,
            ..
        }) => ("held back", Show::Connected),
        Some(PeerReport {
            connected: true,
            in_sync: true,
            ..
        }) => ("in sync", Show::Connected),
        Some(PeerReport {
            connected: true, ..
        }) => ("syncing", Show::Connected),
        None if last_seen_at.is_none() => ("not seen", Show::NotSeen),
        _ if last_seen_by.is_some() && is_lately => ("elsewhere", Show::Elsewhere),
        _ => ("offline", Show::Offline),
    };
    Node {
        name: member
            .map(|member| member.name.clone())
            .or(peer.map(name))
            .unwrap_or_default(),
        key: id.map(|id| id.to_string()),
        address: peer
            .map(|peer| peer.address.clone())
            .filter(|address| !address.is_empty()),
        holds: member.map(|member| member.scopes.to_string()),
        version: release.map(|it| it.to_string()),
        needs_upgrade: peer.is_some_and(|it| it.outdated == Some(Outdated::Peer)),
        state,
        group,
        last_seen_at,
        last_seen_by,
        last_synced_at: peer.and_then(|peer| peer.last_synced_at).map(seconds),
        delivered_through: None,
        joined_at: member.map(|it| it.joined_at / 1_000_000),
        traffic: peer.map(|peer| Traffic {
            connected: peer.connected,
            in_sync: peer.in_sync,
            held_back: peer.held_back,
            rows_sent: peer.rows_sent,
            rows_received: peer.rows_received,
            bytes_sent: peer.bytes_sent,
            bytes_received: peer.bytes_received,
            clock_skew_seconds: peer.clock_skew_micros.map(|micros| micros as f64 / 1e6),
        }),
        last_error: peer.and_then(|peer| peer.last_error.clone()),
    }
}

impl Selection {
    pub(crate) fn apply(&self, mut nodes: Vec<Node>) -> Listing {
        let (total, connected) = (
            nodes.len(),
            nodes
                .iter()
                .filter(|node| node.group == Show::Connected)
                .count(),
        );
        let search = self.search.trim().to_lowercase();
        nodes.retain(|node| node.matches(&search));
        let mut counts = BTreeMap::from([(Show::All, nodes.len())]);
        nodes
            .iter()
            .for_each(|node| *counts.entry(node.group).or_default() += 1);
        let show = self.undelivered_days.map_or(self.show, |_| Show::Delivery);
        let deadline = (self.undelivered_days)
            .map(|days| seconds(SystemTime::now()).saturating_sub(u64::from(days) * 86_400));
        nodes.retain(|node| match show {
            Show::All => true,
            Show::Delivery => {
                (node.owes_since()).is_some_and(|since| deadline.is_none_or(|it| since <= it))
            }
            group => node.group == group,
        });

        // The length puts tablet-9 before tablet-10.
        let absence = |node: &Node| node.last_seen_at.filter(|_| self.show == Show::Offline);
        let stem = |node: &Node| {
            node.name
                .trim_end_matches(|last: char| last.is_ascii_digit())
                .to_owned()
        };
        nodes.sort_by_cached_key(|node| {
            (
                node.owes_since().filter(|_| show == Show::Delivery),
                node.group,
                absence(node),
                stem(node),
                node.name.len(),
                node.name.clone(),
                Reverse(node.last_seen_at),
            )
        });
        let (matching, size) = (nodes.len(), self.page.map_or(usize::MAX, |_| PAGE_NODES));
        let pages = matching.div_ceil(size).max(1);
        let page = self.page.map_or(1, |page| (page as usize).clamp(1, pages));
        let list = nodes
            .into_iter()
            .skip((page - 1) * size)
            .take(size)
            .collect();
        Listing {
            total,
            connected,
            counts,
            matching,
            page,
            pages,
            list,
        }
    }
}

impl Node {
    /// The time of the oldest work that it may not have delivered. `None` unless it is a member in good standing.
    pub fn owes_since(&self) -> Option<u64> {
        let joined_at = self.joined_at.filter(|_| self.group != Show::ShutOut)?;
        Some(self.delivered_through.unwrap_or(joined_at))
    }

    fn matches(&self, search: &str) -> bool {
        let mut scopes = self.holds.iter().flat_map(|holds| holds.split(", "));
        self.name.to_lowercase().contains(search)
            || scopes.any(|scope| scope.to_lowercase() == search)
            || self.key.as_deref() == Some(search)
            || (search.contains(['.', ':'])
                && self
                    .address
                    .as_ref()
                    .is_some_and(|address| address.contains(search)))
    }
}
