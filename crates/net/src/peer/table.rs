//! The table of peers: the addresses that this node dials, its live connections, and what is left of ended ones.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Instant, SystemTime};

use serde::{Deserialize, Serialize};
use siding_store::NodeId;
use siding_sync::Status;
use siding_transport::DiallingBytes;

use crate::error::Trouble;
use crate::fleet::last_seen::LastSeenTable;
use crate::greeting::LastSeen;
use crate::greeting::Rejection;
use crate::peer::connection::Connection;

/// An address that is dialled.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Callee {
    /// The `--peer` with this number.
    Named(usize),
    /// The one that this depot advertises.
    Advertised(NodeId),
}

/// How the calls to one address stand.
pub(crate) struct Dial {
    pub address: String,
    /// Who answered there last, in this run or an earlier one.
    pub node: Option<NodeId>,
    /// When a handshake at this very address was last answered.
    pub answered_at: Option<Instant>,
    /// Since when it has been dialled in vain beside a connection to that node.
    pub checking_since: Option<Instant>,
    /// Why the last call came to nothing.
    pub trouble: Option<Trouble>,
    /// What was in the way of the last try by TCP, while UDP is being tried too.
    pub tcp_obstacle: Option<String>,
    /// Whether the peer has answered and the greeting is not done.
    pub greeting: bool,
    /// What dialling has cost, on any path.
    pub bytes: Arc<DiallingBytes>,
}

impl Dial {
    pub fn new(address: String, node: Option<NodeId>) -> Self {
        Self {
            address,
            node,
            answered_at: None,
            checking_since: None,
            trouble: None,
            tcp_obstacle: None,
            greeting: false,
            bytes: Arc::default(),
        }
    }

    /// Why there is no connection, on either path.
    pub fn explanation(&self) -> Option<Trouble> {
        match (&self.trouble, &self.tcp_obstacle) {
            (None, Some(tcp)) => Some(Trouble::Link(tcp.clone())),
            (Some(Trouble::Link(udp)), Some(tcp)) => {
                Some(Trouble::Link(format!("by UDP, {udp}; by TCP, {tcp}")))
            }
            (trouble, _) => trouble.clone(),
        }
    }

    /// Depots may all be given one list of depots, which then has each one's own address in it.
    pub fn is_itself(&self) -> bool {
        self.trouble == Some(Trouble::Rejected(Rejection::Itself))
    }
}

/// What is remembered about a dialled address from one run to the next.
#[derive(Serialize, Deserialize)]
pub(crate) struct Acquaintance {
    pub node: NodeId,
    pub last_synced_at: Option<SystemTime>,
}

/// Counts that go on across a peer's connections.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub control_bytes_received: u64,
    pub rows_sent: u64,
    pub rows_received: u64,
}

impl Totals {
    pub fn add(&mut self, connection: &Connection, status: &Status) {
        let reading = connection.line.reading();
        self.bytes_sent += reading.bytes_sent;
        self.bytes_received += reading.bytes_received;
        self.control_bytes_received += connection.control_bytes_received.load(Ordering::Relaxed);
        self.rows_sent = self.rows_sent.saturating_add(status.rows_sent);
        self.rows_received = self.rows_received.saturating_add(status.rows_received);
    }
}

/// A node that this one has met.
#[derive(Clone, Default)]
pub(crate) struct Peer {
    /// Oldest first. There are several only for a moment after the peer restarts, or if its folder was cloned.
    pub connections: Vec<Arc<Connection>>,
    /// Of its ended connections.
    pub totals: Totals,
    pub address: Option<SocketAddr>,
    pub last_synced_at: Option<SystemTime>,
    /// See [`Connection::last_applied`].
    last_applied: Option<u64>,
    pub trouble: Option<Trouble>,
    /// Held while a very large frame of this peer's is in memory, so that there is only ever one.
    pub large_frame: Arc<tokio::sync::Mutex<()>>,
}

impl Peer {
    /// The sequence of the last snapshot that it was known to show in this run, on any connection.
    pub fn last_applied(&self) -> Option<u64> {
        let mut newest_first = self.connections.iter().rev();
        let live = newest_first.find_map(|it| *it.last_applied.lock());
        live.or(self.last_applied)
    }

    /// When it was last in sync, on any connection.
    pub fn latest_sync(&self) -> Option<SystemTime> {
        let times = self.connections.iter().map(|it| it.last_synced_at());
        times.fold(self.last_synced_at, Option::max)
    }
}

pub(crate) struct Peers {
    own: NodeId,
    /// The `--peer`s.
    pub dials: Vec<Dial>,
    /// The other addresses that are being dialled.
    pub advertised: BTreeMap<NodeId, Dial>,
    pub met: BTreeMap<NodeId, Peer>,
    /// As of each peer's last ended connection, in this run or an earlier one, or as another depot has told.
    pub last_seen: LastSeenTable,
}

impl Index<Callee> for Peers {
    type Output = Dial;

    fn index(&self, callee: Callee) -> &Dial {
        match callee {
            Callee::Named(index) => &self.dials[index],
            Callee::Advertised(depot) => &self.advertised[&depot],
        }
    }
}

impl IndexMut<Callee> for Peers {
    fn index_mut(&mut self, callee: Callee) -> &mut Dial {
        match callee {
            Callee::Named(index) => &mut self.dials[index],
            Callee::Advertised(depot) => {
                let dial = self.advertised.get_mut(&depot);
                dial.expect("a dial outlives its task")
            }
        }
    }
}

impl Peers {
    pub fn new(own: NodeId, last_seen: LastSeenTable) -> Self {
        Self {
            own,
            dials: Vec::new(),
            advertised: BTreeMap::new(),
            met: BTreeMap::new(),
            last_seen,
        }
    }

    pub fn add_dial(&mut self, address: String, known: Option<Acquaintance>) {
        let node = known.map(
            |Acquaintance {
                 node,
                 last_synced_at,
             }| {
                self.met.entry(node).or_default().last_synced_at = last_synced_at;
                node
            },
        );
        self.dials.push(Dial::new(address, node));
    }

    /// Whether `node` has last answered at the address of a `--peer`.
    pub fn is_named(&self, node: NodeId) -> bool {
        self.dials.iter().any(|dial| dial.node == Some(node))
    }

    /// The depot that answers at an advertised address. A tablet has one only in place of its `--peer`s.
    pub fn stand_in(&self) -> Option<&Arc<Connection>> {
        let mut connections = self
            .advertised
            .values()
            .filter_map(|it| self.connection_for(it));
        connections.find(|it| it.is_stand_in() && !it.line.is_silent())
    }

    /// All connections, even those whose peers are lost, and which are kept in case they come back.
    pub fn kept_connections(&self) -> impl Iterator<Item = &Arc<Connection>> {
        self.met.values().flat_map(|peer| &peer.connections)
    }

    /// The connections that count. To the rest of the node, a lost one is as good as ended.
    pub fn connections(&self) -> impl Iterator<Item = &Arc<Connection>> {
        self.kept_connections().filter(|it| !it.line.is_lost())
    }

    pub fn connection_to(&self, node: NodeId) -> Option<&Arc<Connection>> {
        let newest = self.met.get(&node)?.connections.last();
        newest.filter(|it| !it.line.is_lost())
    }

    /// The connection to whoever answers at a dialled address, whichever side made the call.
    pub fn connection_for(&self, dial: &Dial) -> Option<&Arc<Connection>> {
        self.connection_to(dial.node?)
    }

    /// Lists a new connection, unless one to the same run of the same peer is to be kept instead.
    ///
    /// Two nodes that dial each other must choose alike, so both keep the call of the one with the lower key.
    pub fn add(&mut self, new: &Arc<Connection>) -> Result<(), Rejection> {
        /// Bounds what one key can make a depot hold.
        const MOST_CONNECTIONS: usize = 4;

        let is_preferred = new.line.dialled == (self.own < new.peer);
        let peer = self.met.entry(new.peer).or_default();
        for old in &peer.connections {
            if old.run != new.run {
                old.line.doubt();
            } else if old.line.dialled == new.line.dialled || is_preferred || old.line.is_silent() {
                old.end(Trouble::Rejecting(Rejection::Duplicate));
            } else {
                return Err(Rejection::Duplicate);
            }
        }
        for oldest in peer.connections.iter().rev().skip(MOST_CONNECTIONS - 1) {
            oldest.end(Trouble::Rejecting(Rejection::Duplicate));
        }
        new.line.end_dialling();
        peer.address = Some(new.line.address);
        peer.connections.push(new.clone());
        Ok(())
    }

    pub fn remove(&mut self, ended: &Arc<Connection>, trouble: Trouble) {
        self.last_seen.insert(
            ended.peer,
            LastSeen {
                at: ended.last_heard(),
                by: self.own,
                release: Some(ended.release),
            },
        );
        let peer = self.met.entry(ended.peer).or_default();
        peer.connections
            .retain(|connection| !Arc::ptr_eq(connection, ended));
        peer.totals.add(ended, &ended.status());
        peer.last_synced_at = peer.last_synced_at.max(ended.last_synced_at());
        peer.last_applied = ended.last_applied.lock().or(peer.last_applied);
        if !trouble.passes() || (peer.connections.is_empty() && !trouble.is_duplicate()) {
            peer.trouble = Some(trouble);
        } else {
            // Or what ended an earlier connection would show again, once this one is not there to hide it.
            peer.trouble.take_if(|earlier| earlier.passes());
        }
    }
}
