//! The nodes that have been heard of on the local network, and the calls to them.
//!
//! Each has a task, and is *known* while that runs: our queries then ask it not to answer. The task
//! ends when the neighbour cannot be reached. So one that has left costs nothing, and one that is
//! still there answers the next query, and is called again.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use siding_store::NodeId;
use siding_transport::{DialError, Dialler, Link, OtherFleet, TcpDialler};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::error::Trouble;
use crate::greeting::Rejection;
use crate::node::Node;
use crate::peer::calls::greet_unnamed;
use crate::peer::fallback::Answer;
use crate::peer::udp::answer_within;

/// These bound the memory and the calls that a flood of announcements can cause.
const MOST_NEIGHBOURS: usize = 256;
const MOST_FROM_ONE_SENDER: usize = 16;
/// Two nodes hear of each other at about the same time. One waits this long, so that they do not
/// both greet.
const COURTESY: Duration = Duration::from_secs(1);
/// A neighbour is a few milliseconds away.
const UDP_LIMIT: Duration = Duration::from_millis(2500);
const TCP_LIMIT: Duration = Duration::from_secs(5);
/// The pause before calling again after a connection or a greeting has failed. It doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
/// The same for a refusal that a person has to mend.
const LONGEST_PAUSE_WHEN_SHUT_OUT: Duration = Duration::from_secs(600);
/// A connection that has lasted this long shows that the trouble before it was over.
const SOUND_CONNECTION: Duration = Duration::from_secs(30);
/// A neighbour is forgotten after this long, whatever came of it, since it may have a new name by
/// then. Its connection goes on.
const LONGEST_MEMORY: Duration = Duration::from_secs(3600);

/// A node's announcement.
pub struct Sighting {
    pub name: String,
    pub address: SocketAddr,
    /// Where the announcement came from.
    pub sender: IpAddr,
    /// Whether we are the one of the two that does not wait.
    pub calls_first: bool,
}

struct Neighbour {
    sender: IpAddr,
    task: AbortHandle,
}

impl Drop for Neighbour {
    /// A connection that the task has made goes on.
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// The nodes of one visit to one network. Our queries name them, so to keep them for the next
/// network would show where we have come from.
pub struct Neighbours {
    caller: Arc<Caller>,
    /// By name and address, so that a stranger who repeats a name cannot displace its owner.
    table: BTreeMap<(String, SocketAddr), Neighbour>,
}

impl Neighbours {
    pub fn new(caller: Arc<Caller>) -> Neighbours {
        let table = BTreeMap::new();
        Neighbours { caller, table }
    }

    /// Has a node called, unless it is known.
    pub fn add(&mut self, sighting: Sighting) {
        self.forget_finished();
        let key = (sighting.name, sighting.address);
        let from_sender = self
            .table
            .values()
            .filter(|it| it.sender == sighting.sender);
        if self.table.contains_key(&key)
            || self.table.len() >= MOST_NEIGHBOURS
            || from_sender.count() >= MOST_FROM_ONE_SENDER
        {
            return;
        }
        let caller = self.caller.clone();
        let task = tokio::spawn(async move {
            if !sighting.calls_first {
                sleep(COURTESY).await;
            }
            _ = timeout(LONGEST_MEMORY, caller.stay_connected(sighting.address)).await;
        });
        let neighbour = Neighbour {
            sender: sighting.sender,
            task: task.abort_handle(),
        };
        self.table.insert(key, neighbour);
    }

    /// The names of the nodes that need not answer a query.
    pub fn known(&mut self) -> Vec<String> {
        self.forget_finished();
        Vec::from_iter(self.table.keys().map(|(name, _)| name.clone()))
    }

    fn forget_finished(&mut self) {
        self.table
            .retain(|_, neighbour| !neighbour.task.is_finished());
    }
}

/// Calls neighbours.
pub struct Caller {
    pub node: Arc<Node>,
    pub udp: Dialler,
    pub tcp: TcpDialler,
}

impl Caller {
    /// Keeps a connection to the node at `address`, until that cannot be reached.
    async fn stay_connected(&self, address: SocketAddr) {
        let mut pause = FIRST_PAUSE;
        loop {
            let link = match self.dial(address).await {
                None => return,
                Some(Ok(link)) => link,
                Some(Err(OtherFleet)) => {
                    tracing::debug!(%address, "a neighbour belongs to another fleet");
                    return sleep(LONGEST_MEMORY).await;
                }
            };
            let started = Instant::now();
            let trouble = self.converse(link).await;
            tracing::debug!(%address, "no connection to a neighbour: {trouble}");
            if started.elapsed() > SOUND_CONNECTION {
                pause = FIRST_PAUSE;
            }
            let longest = match trouble {
                Trouble::Rejected(Rejection::Itself) => return sleep(LONGEST_MEMORY).await,
                _ if trouble.needs_a_person() => LONGEST_PAUSE_WHEN_SHUT_OUT,
                _ => LONGEST_PAUSE,
            };
            sleep(pause.mul_f64(rand::random_range(0.7..1.3))).await;
            pause = (2 * pause).min(longest);
        }
    }

    /// One try by UDP, and one by TCP. It gives `None` if neither is answered.
    async fn dial(&self, address: SocketAddr) -> Option<Answer> {
        if has_udp(address)
            && let Some(answer) = answer_within(UDP_LIMIT, self.udp.clone().dial(address)).await
        {
            return Some(answer);
        }
        let by_tcp = async {
            let (peer, usage) = (address.into(), Arc::default());
            let connected = self.tcp.connect(&peer, &usage).await?;
            self.tcp.handshake(connected, &peer, usage).await
        };
        match timeout(TCP_LIMIT, by_tcp).await {
            Ok(Ok(link)) => Some(Ok(link)),
            Ok(Err(DialError::OtherFleet)) => Some(Err(OtherFleet)),
            _ => None,
        }
    }

    /// Greets the node at the end of `link`, unless it is connected already. Tells, in the end, why
    /// there is no connection to it.
    async fn converse(&self, link: Link) -> Trouble {
        let peer = NodeId(link.line.peer_key);
        let current = || self.node.peers.lock().connection_to(peer).cloned();
        let mut trouble = Trouble::Rejecting(Rejection::Duplicate);
        // A connection to the peer's last run may not have fallen silent yet. It will when asked.
        if let Some(known) = current().filter(|connection| !connection.line.is_silent()) {
            known.line.probe();
            link.line.close();
        } else if let Err(refusal) = greet_unnamed(self.node.clone(), link).await {
            trouble = refusal;
        }
        // One may give way to another, as when both nodes have called.
        while let Some(connection) = current() {
            trouble = tokio::select! {
                trouble = connection.ended() => trouble,
                () = connection.line.until_silent() => {
                    return Trouble::Link("the peer fell silent".to_owned());
                }
            };
        }
        trouble
    }
}

/// QUIC's sockets cannot name an interface, so a link-local address of IPv6 is dialled by TCP only.
pub fn has_udp(address: SocketAddr) -> bool {
    !matches!(address, SocketAddr::V6(address) if address.scope_id() != 0)
}
