//! Opening and closing [tunnels](siding_transport::Hop), and a depot's part in them.
//!
//! ```text
//! tablet                      go-between                      holder
//!   Open(id, holder) ------------> Open(another id, holder) ---->
//!   <------------------- Ready(id) <---------------- Ready(that id)
//!   ================ a handshake, and an ordinary connection ======
//! ```
//!
//! The go-between passes packets that it cannot read, so it stores nothing and vouches for nothing. It does so only for
//! an admitted peer, only to a depot that it is connected to, and within that peer's [`Allowance`]. A tunnel ends with
//! either of the two connections that it runs beside.

mod allowance;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_store::{NodeId, ScopeSet};
use siding_transport::{HANDSHAKE_LIMIT, Hop, HopId, Link, PipeGuard, Transport};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use crate::error::Trouble;
use crate::greeting::{Closure, Notice, TunnelNotice};
use crate::node::Node;
use crate::peer::calls;
use crate::peer::connection::Connection;
use allowance::Allowance;

/// How many tunnels a go-between keeps for one connection.
pub(crate) const MOST_TUNNELS: usize = 16;
/// How many a holder takes from one go-between.
const MOST_TUNNELS_OF_A_DEPOT: usize = 2048;
/// More notices wait only for a peer that asks and does not listen. They are dropped.
const MOST_UNSENT: usize = 2 * MOST_TUNNELS_OF_A_DEPOT;
/// Opening a tunnel may take this long, and its handshake again, and [`OPENING_ROUND_TRIPS`] besides.
const OPENING_LIMIT: Duration = Duration::from_secs(10);
const OPENING_ROUND_TRIPS: u32 = 6;
/// A handshake is retransmitted as if the round trip were at least this.
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(150);

/// What all of a node's tunnels share.
pub(crate) struct Tunnels {
    /// Where packets are handled.
    runtime: Handle,
    daily_bytes_per_scope: u64,
    allowances: Mutex<HashMap<NodeId, Arc<Mutex<Allowance>>>>,
}

impl Tunnels {
    pub fn new(runtime: Handle, daily_bytes_per_scope: u64) -> Self {
        Self {
            runtime,
            daily_bytes_per_scope,
            allowances: Mutex::default(),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Asked,
    Ready { has_tcp: bool },
    Closed(Closure),
}

/// One connection's share of the tunnels.
pub(crate) struct Lane {
    hops: Mutex<HashMap<HopId, watch::Sender<Stage>>>,
    outbox: mpsc::Sender<TunnelNotice>,
    unsent: tokio::sync::Mutex<mpsc::Receiver<TunnelNotice>>,
}

impl Default for Lane {
    fn default() -> Self {
        let (outbox, unsent) = mpsc::channel(MOST_UNSENT);
        Self {
            hops: Mutex::default(),
            outbox,
            unsent: unsent.into(),
        }
    }
}

impl Lane {
    /// Waits until there is something to send.
    pub async fn next_notice(&self) -> Notice {
        let notice = self.unsent.lock().await.recv().await;
        Notice::Tunnel(notice.expect("the lane has a sender"))
    }

    fn say(&self, notice: TunnelNotice) {
        _ = self.outbox.try_send(notice);
    }

    fn hear(&self, id: HopId, stage: Stage) {
        if let Some(known) = self.hops.lock().get(&id) {
            known.send_replace(stage);
        }
    }
}

/// What this node and one peer have agreed about a hop. Dropping it tells the peer that the hop is closed.
struct Agreement {
    connection: Arc<Connection>,
    id: HopId,
    stage: watch::Receiver<Stage>,
    /// Whether TCP is known to carry this hop or the other.
    has_tcp: bool,
    closure: Closure,
}

impl Agreement {
    /// It fails if the id is in use.
    fn new(connection: &Arc<Connection>, id: HopId, has_tcp: bool) -> Result<(Self, Hop), Closure> {
        let hop = Hop::beside(&connection.line, id).ok_or(Closure::Refused)?;
        let (sender, stage) = watch::channel(Stage::Asked);
        connection.tunnels.hops.lock().insert(id, sender);
        let agreement = Self {
            connection: connection.clone(),
            id,
            stage,
            has_tcp: has_tcp || connection.line.transport == Transport::Tcp,
            closure: Closure::Ended,
        };
        Ok((agreement, hop))
    }

    /// Asks the peer for a hop towards `holder`, and waits until all of the way is ready.
    async fn ask(
        connection: &Arc<Connection>,
        holder: NodeId,
        has_tcp: bool,
    ) -> Result<(Self, Hop), Closure> {
        let (mut agreement, hop) = Self::new(connection, rand::random(), has_tcp)?;
        let request = TunnelNotice::Open(agreement.id, holder, agreement.has_tcp);
        connection.tunnels.say(request);
        let limit = OPENING_LIMIT + OPENING_ROUND_TRIPS * connection.line.reading().round_trip;
        let stage = tokio::select! {
            stage = timeout(limit, agreement.until(|stage| stage != Stage::Asked)) => stage.ok(),
            () = connection.line.until_lost() => None,
        };
        match stage {
            Some(Stage::Ready { has_tcp }) => {
                agreement.has_tcp = has_tcp;
                Ok((agreement, hop))
            }
            Some(Stage::Closed(closure)) => Err(closure),
            _ => Err(Closure::OutOfReach),
        }
    }

    fn confirm(&self, has_tcp: bool) {
        self.connection
            .tunnels
            .say(TunnelNotice::Ready(self.id, has_tcp));
    }

    fn transport(&self) -> Transport {
        if self.has_tcp {
            Transport::Tcp
        } else {
            Transport::Udp
        }
    }

    async fn until(&self, is_awaited: impl Fn(Stage) -> bool) -> Stage {
        let mut stages = self.stage.clone();
        let awaited = async { stages.wait_for(|it| is_awaited(*it)).await.map(|it| *it) };
        tokio::select! {
            Ok(stage) = awaited => stage,
            _ = self.connection.ended() => Stage::Closed(Closure::Ended),
        }
    }

    async fn until_closed(&self) -> Closure {
        match self.until(|stage| matches!(stage, Stage::Closed(_))).await {
            Stage::Closed(closure) => closure,
            _ => unreachable!("only that was waited for"),
        }
    }
}

impl Drop for Agreement {
    fn drop(&mut self) {
        let lane = &self.connection.tunnels;
        lane.hops.lock().remove(&self.id);
        if !matches!(*self.stage.borrow(), Stage::Closed(_)) {
            lane.say(TunnelNotice::Close(self.id, self.closure));
        }
    }
}

/// The dialler's end of a tunnel. Dropping it ends the connection in that.
pub(crate) struct Tunnel {
    agreement: Agreement,
    _pipe: PipeGuard,
}

impl Tunnel {
    /// Has `go_between` pass a handshake on to `holder`.
    pub async fn open(
        node: &Node,
        go_between: &Arc<Connection>,
        holder: NodeId,
    ) -> Result<(Tunnel, Link), Closure> {
        let started = Instant::now();
        let (agreement, hop) = Agreement::ask(go_between, holder, false).await?;
        let round_trip = started.elapsed().max(LEAST_ROUND_TRIP);
        let limit = OPENING_LIMIT + OPENING_ROUND_TRIPS * round_trip;
        let runtime = node.tunnels.runtime.clone();
        let handshake = timeout(
            limit,
            hop.dial(&node.identity, runtime, agreement.transport(), round_trip),
        );
        let answer = tokio::select! {
            answer = handshake => answer,
            closure = agreement.until_closed() => return Err(closure),
        };
        match answer {
            // The go-between could have led it to any member.
            Ok(Ok((link, _pipe))) if link.line.peer_key == holder.0 => {
                Ok((Tunnel { agreement, _pipe }, link))
            }
            _ => Err(Closure::OutOfReach),
        }
    }

    pub async fn until_closed(&self) -> Closure {
        self.agreement.until_closed().await
    }
}

impl From<Closure> for Trouble {
    fn from(closure: Closure) -> Self {
        Trouble::Link(closure.to_string())
    }
}

impl Node {
    pub fn hear_of_tunnel(self: &Arc<Self>, connection: &Arc<Connection>, notice: TunnelNotice) {
        let lane = &connection.tunnels;
        match notice {
            TunnelNotice::Open(id, holder, has_tcp) => {
                if let Err(closure) = self.take_tunnel(connection, id, holder, has_tcp) {
                    lane.say(TunnelNotice::Close(id, closure));
                }
            }
            TunnelNotice::Ready(id, has_tcp) => lane.hear(id, Stage::Ready { has_tcp }),
            TunnelNotice::Close(id, closure) => lane.hear(id, Stage::Closed(closure)),
        }
    }

    /// Starts this node's part in a tunnel to `holder`, which may be itself.
    fn take_tunnel(
        self: &Arc<Self>,
        from: &Arc<Connection>,
        id: HopId,
        holder: NodeId,
        has_tcp: bool,
    ) -> Result<(), Closure> {
        let is_end = holder == self.id;
        let other_depot = if is_end { from.peer } else { holder };
        if from.line.is_tunnelled || !self.is_depot(self.id) || !self.is_depot(other_depot) {
            return Err(Closure::Refused);
        }
        let most = if is_end {
            MOST_TUNNELS_OF_A_DEPOT
        } else {
            MOST_TUNNELS
        };
        if from.tunnels.hops.lock().len() >= most {
            return Err(Closure::TooMany);
        }
        if is_end {
            let (agreement, hop) = Agreement::new(from, id, has_tcp)?;
            tokio::spawn(take_call(self.clone(), agreement, hop));
            return Ok(());
        }

        let onward = self.peers.lock().connection_to(holder).cloned();
        let onward = onward.filter(|it| !it.line.is_tunnelled && it.peer != from.peer);
        let onward = onward.ok_or(Closure::OutOfReach)?;
        let allowance = self.allowance_of(from.peer);
        allowance.lock().pay_for_opening(Instant::now())?;
        let (mut inward, hop) = Agreement::new(from, id, has_tcp)?;
        self.tunnels.runtime.spawn(async move {
            let Err(closure) = pass_on(&inward, hop, &onward, &allowance).await;
            inward.closure = closure;
            drop(inward);
        });
        Ok(())
    }

    fn allowance_of(&self, peer: NodeId) -> Arc<Mutex<Allowance>> {
        let scopes = match self.authority.member(peer).as_ref().map(|it| &it.holdings) {
            Some(scopes @ ScopeSet::Only(_)) => scopes.region_count().unwrap_or_default().max(1),
            _ => 1,
        };
        // As much as it may send, and as much again for what it is sent.
        let daily_bytes = 2.0 * self.tunnels.daily_bytes_per_scope as f64 * scopes as f64;
        let mut allowances = self.tunnels.allowances.lock();
        let allowance = allowances.entry(peer).or_default();
        allowance.lock().set_daily_bytes(daily_bytes);
        allowance.clone()
    }
}

/// The go-between's part.
async fn pass_on(
    inward: &Agreement,
    inward_hop: Hop,
    holder: &Arc<Connection>,
    allowance: &Mutex<Allowance>,
) -> Result<Infallible, Closure> {
    let carry = async {
        let (onward, onward_hop) = Agreement::ask(holder, holder.peer, inward.has_tcp).await?;
        inward.confirm(onward.has_tcp);
        let toll = |bytes| allowance.lock().pay_for(bytes, Instant::now());
        tokio::select! {
            closure = inward_hop.join(onward_hop, toll) => Err(closure),
            closure = onward.until_closed() => Err(closure),
        }
    };
    tokio::select! {
        outcome = carry => outcome,
        closure = inward.until_closed() => Err(closure),
    }
}

/// The holder's part.
async fn take_call(node: Arc<Node>, agreement: Agreement, hop: Hop) {
    agreement.confirm(agreement.has_tcp);
    let serve = async {
        let runtime = node.tunnels.runtime.clone();
        let handshake = timeout(
            HANDSHAKE_LIMIT,
            hop.accept(&node.identity, runtime, agreement.transport()),
        );
        if let Ok(Ok((link, _pipe))) = handshake.await {
            let line = link.line.clone();
            // On a task of its own, since a greeting must not be dropped half way.
            tokio::spawn(calls::greet_caller(node.clone(), link));
            line.watch().await;
        }
    };
    tokio::select! {
        () = serve => {}
        _ = agreement.until_closed() => {}
    }
}
