//! Stands between a socket and s2n-quic: swaps real addresses for [aliases](crate::route), sends
//! and answers [probes](crate::probe), and carries the datagrams of [tunnels](crate::tunnel).
//!
//! A packet's route is named by its connection id, wherever it comes from. Once QUIC has found a
//! packet authentic and newer than all before, its route leads to where that packet came from, as soon
//! as a challenge to that address has been echoed.

mod io;

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Instant;

use bytes::BytesMut;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use s2n_quic_core::path::{MINIMUM_MAX_DATAGRAM_SIZE, remote_port_blocked};
use tokio::sync::{mpsc, watch};

use crate::alarm::Alarm;
use crate::carrier::Transport;
use crate::liveness::{Contact, Due, Timing};
use crate::probe::{self, HopId, KEEPALIVE_NUMBER, Signal};
use crate::route::{DiallingBytes, Path, Route, Stage};
use crate::route_id::{CONNECTION_ID_BYTES, RouteId, TAG_MARK, Tag};
use crate::target::Target;
pub(crate) use io::Routed;

/// More replies than this wait only under a flood, and are then dropped.
const MOST_WAITING_SIGNALS: usize = 4096;
/// The same for the datagrams of tunnels, whose senders take that for a full queue.
const MOST_WAITING_DATAGRAMS: usize = 1024;
/// No tunnel's datagram is longer, and with its header this still fits a WebSocket's message.
const LONGEST_TUNNELLED: usize = 1420;
/// An honest peer asks for three. One that asked without end would see a serial come round again.
const MOST_CONNECTION_IDS: u16 = 1000;
/// No QUIC packet is shorter (RFC 9000, 10.3).
const SHORTEST_PACKET: usize = 21;

/// The routes of one endpoint.
pub struct Router {
    pub(crate) dials: bool,
    pub(crate) transport: Transport,
    /// Whether its carrier is a [pipe](crate::pipe) rather than a socket.
    pub(crate) is_piped: bool,
    /// Keeps callers from choosing their routes' ids.
    secret: Mutex<[u8; 32]>,
    alarm: Arc<Alarm>,
    /// An IPv6 socket takes IPv4 addresses only in their IPv6 form.
    has_ipv6_socket: AtomicBool,
    is_paused: AtomicBool,
    has_stopped: watch::Sender<bool>,
    /// Wakes the endpoint's task when a tunnel has something to send.
    sender: AtomicWaker,
    /// Never held while QUIC is called, or a route is locked.
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    routes: HashMap<RouteId, Arc<Route>>,
    /// By [`Router::tag_key`].
    tags: HashMap<(Option<SocketAddr>, Tag), RouteId>,
    targets: Vec<Weak<Target>>,
    /// Callers' routes that are kept until QUIC has replied, and longer only if it takes the call.
    newcomers: Vec<Arc<Route>>,
    outbox: VecDeque<(Path, Signal)>,
    hops: HashMap<HopId, mpsc::Sender<BytesMut>>,
    tunnelled: VecDeque<(Path, Vec<u8>)>,
    /// When someone last asked for this listener who has no connection with it.
    called_at: Option<Instant>,
}

/// What is plain in the header of a handshake's packet (RFC 9000, 17.2).
struct LongHeader<'a> {
    destination: &'a [u8],
    source: &'a [u8],
    is_initial: bool,
    has_token: bool,
}

impl LongHeader<'_> {
    fn parse(datagram: &[u8]) -> Option<LongHeader<'_>> {
        let ([first, .., length], rest) = datagram.split_first_chunk::<6>()?;
        let (destination, rest) = rest.split_at_checked(usize::from(*length))?;
        let (length, rest) = rest.split_first()?;
        let (source, rest) = rest.split_at_checked(usize::from(*length))?;
        Some(LongHeader {
            destination,
            source,
            is_initial: first & 0x30 == 0,
            has_token: *rest.first()? != 0,
        })
    }
}

impl Router {
    /// The router of an endpoint that `dials`, or else listens.
    pub fn new(dials: bool, transport: Transport) -> Arc<Router> {
        Router::of_carrier(dials, transport, false)
    }

    pub(crate) fn of_carrier(dials: bool, transport: Transport, is_piped: bool) -> Arc<Router> {
        Arc::new(Router {
            dials,
            transport,
            is_piped,
            secret: Mutex::new(rand::random()),
            alarm: Arc::default(),
            has_ipv6_socket: AtomicBool::new(false),
            is_paused: AtomicBool::new(false),
            has_stopped: watch::Sender::new(false),
            sender: AtomicWaker::new(),
            table: Mutex::default(),
        })
    }

    /// Changes the ids that callers' routes get. A stranger who repeats a call would otherwise know
    /// this node again on another network, by the connection id in its answer.
    pub fn renew_secret(&self) {
        *self.secret.lock() = rand::random();
    }

    /// While paused, a router takes no call and answers no probe.
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.store(is_paused, Ordering::Relaxed);
    }

    /// When someone last asked for this listener who has no connection with it.
    pub fn called_at(&self) -> Option<Instant> {
        self.table.lock().called_at
    }

    /// Waits until the endpoint has stopped, as it does if its socket fails or QUIC panics.
    pub async fn until_stopped(&self) {
        _ = self.has_stopped.subscribe().wait_for(|has| *has).await;
    }

    /// Whether peers may be on IPv6.
    pub fn has_ipv6_socket(&self) -> bool {
        self.has_ipv6_socket.load(Ordering::Relaxed)
    }

    /// The route that QUIC knows by this address.
    pub(crate) fn route_of(&self, alias: SocketAddr) -> Option<Arc<Route>> {
        self.route(RouteId::of_alias(alias))
    }

    fn route(&self, id: RouteId) -> Option<Arc<Route>> {
        self.table.lock().routes.get(&id).cloned()
    }

    /// A dialler's tags are its own, and unique. A listener's are so only for each caller's address.
    fn tag_key(&self, remote: SocketAddr, tag: Tag) -> (Option<SocketAddr>, Tag) {
        ((!self.dials).then_some(remote), tag)
    }

    fn tagged(&self, remote: SocketAddr, tag: Tag) -> Option<Arc<Route>> {
        let table = self.table.lock();
        let id = table.tags.get(&self.tag_key(remote, tag))?;
        table.routes.get(id).cloned()
    }

    fn timing(&self, remote: SocketAddr) -> Timing {
        match (self.transport, remote) {
            (Transport::Udp, SocketAddr::V4(_)) => Timing::UDP_IPV4,
            (Transport::Udp, SocketAddr::V6(_)) => Timing::UDP_IPV6,
            (Transport::Tcp, _) => Timing::TCP,
        }
    }

    /// A tag that no route or target of this dialler has.
    fn fresh_tag(table: &Table) -> Tag {
        assert!(table.tags.len() + table.targets.len() < usize::from(TAG_MARK) / 2);
        loop {
            let tag = rand::random::<Tag>() | TAG_MARK;
            let mut targets = table.targets.iter().filter_map(Weak::upgrade);
            if !table.tags.contains_key(&(None, tag)) && targets.all(|it| it.tag != tag) {
                return tag;
            }
        }
    }

    pub(crate) fn add_target(&self, bytes: Arc<DiallingBytes>) -> Arc<Target> {
        let mut table = self.table.lock();
        table.targets.retain(|target| target.strong_count() > 0);
        let tag = Router::fresh_tag(&table);
        let target = Arc::new(Target::new(tag, bytes, self.alarm.clone()));
        table.targets.push(Arc::downgrade(&target));
        target
    }

    /// Makes the route for a call to `peer`.
    pub(crate) fn add_call(&self, peer: SocketAddr, target: Option<Arc<Target>>) -> Arc<Route> {
        let mut table = self.table.lock();
        let id = RouteId::new(Router::fresh_tag(&table), rand::random());
        let path = Path::to(canonical(peer));
        let liveness = (true, self.timing(path.remote));
        let route = Route::new(id, path, liveness, target, self.alarm.clone());
        table.routes.insert(id, route.clone());
        table.tags.insert((None, id.tag()), id);
        route
    }

    /// The route of a QUIC datagram, or `None` if it is to be dropped.
    fn admit(&self, path: Path, datagram: &[u8]) -> Option<Arc<Route>> {
        let route = if datagram[0] & 0x80 == 0 {
            let id = RouteId::of_connection_id(datagram.get(1..=CONNECTION_ID_BYTES)?)?;
            let route = self.route(id);
            if route.is_none() && datagram.len() >= SHORTEST_PACKET {
                self.table.lock().called_at = Some(Instant::now());
                self.reply(path, Signal::Gone(id));
            }
            route?
        } else {
            self.admit_handshake(path, datagram)?
        };
        let is_open = route.with(|state| {
            state.arrival = (path, datagram.len());
            state.count_received(datagram.len());
            state.stage != Stage::Finished && state.connection_ids < MOST_CONNECTION_IDS
        });
        is_open.then_some(route)
    }

    fn admit_handshake(&self, path: Path, datagram: &[u8]) -> Option<Arc<Route>> {
        let header = LongHeader::parse(datagram)?;
        let named = RouteId::of_connection_id(header.destination);
        let route = match named.and_then(|id| self.route(id)) {
            Some(route) => route,
            None if header.is_initial && datagram.len() >= MINIMUM_MAX_DATAGRAM_SIZE.into() => {
                self.admit_caller(path, &header)?
            }
            None => return None,
        };
        // QUIC starts a connection for any first packet whose id it does not know, and panics if
        // that is given an id which is in use. So a caller has a say in the serial only while the
        // route has no connection, and each later packet must belong to the call that began it.
        let may_start_connection = header.is_initial && !self.dials;
        let is_admitted = route.with(|state| {
            match (state.stage, header.destination) {
                (Stage::Established, _) => return !may_start_connection,
                (Stage::Proposed, [.., high, low]) if may_start_connection => {
                    // After a retry, QUIC takes the id that the caller names for the connection's first.
                    state.next_serial = u16::from_be_bytes([*high, *low]).wrapping_add(1);
                    state.first_destination = header.destination.to_vec();
                }
                (_, destination) if may_start_connection => {
                    let is_reply = named == Some(route.id) && !header.has_token;
                    if destination != state.first_destination && !is_reply {
                        return false;
                    }
                }
                _ => {}
            }
            state.peer_id = RouteId::of_connection_id(header.source);
            true
        });
        is_admitted.then_some(route)
    }

    /// The route of a caller's first packet. All packets of one call get the same.
    fn admit_caller(&self, path: Path, header: &LongHeader) -> Option<Arc<Route>> {
        if self.dials || !self.may_reply(path) {
            return None;
        }
        let mut hasher = blake3::Hasher::new_keyed(&self.secret.lock());
        hasher.update(path.remote.to_string().as_bytes());
        hasher.update(header.source);
        let hash = *hasher.finalize().as_bytes();
        let tag = header.source.first_chunk().copied().unwrap_or_default();
        let id = RouteId::new(
            Tag::from_be_bytes(tag),
            [hash[0], hash[1], hash[2], hash[3]],
        );
        // Or a caller could take a connection id that another route is going to need.
        if header.has_token && RouteId::of_connection_id(header.destination) != Some(id) {
            return None;
        }

        let mut table = self.table.lock();
        table.called_at = Some(Instant::now());
        if let Some(route) = table.routes.get(&id) {
            return Some(route.clone());
        }
        let liveness = (false, self.timing(path.remote));
        let route = Route::new(id, path, liveness, None, self.alarm.clone());
        table.routes.insert(id, route.clone());
        table.newcomers.push(route.clone());
        Some(route)
    }

    /// Called after QUIC has read a datagram, or this router an echo, of a route that led to `before`.
    fn after_reading(&self, route: &Route, before: SocketAddr) {
        let (after, challenge) = route.with(|state| (state.path.remote, state.take_challenge()));
        if let Some(candidate) = challenge {
            self.send(candidate.path, Signal::Challenge(route.id, candidate.nonce));
        }
        if after != before {
            route.update(|state| state.liveness.timing = self.timing(after));
            let mut table = self.table.lock();
            self.remove_tag(&mut table, before, route.id);
            table
                .tags
                .insert(self.tag_key(after, route.id.tag()), route.id);
        }
        route.send_ping();
    }

    fn remove_tag(&self, table: &mut Table, remote: SocketAddr, id: RouteId) {
        let key = self.tag_key(remote, id.tag());
        if table.tags.get(&key) == Some(&id) {
            table.tags.remove(&key);
        }
    }

    /// Called after QUIC has had its turn to send.
    fn settle_newcomers(&self) {
        let newcomers = std::mem::take(&mut self.table.lock().newcomers);
        for route in newcomers {
            let (stage, remote) = route.with(|state| (state.stage, state.path.remote));
            let mut table = self.table.lock();
            if stage == Stage::Proposed {
                table.routes.remove(&route.id);
            } else {
                let key = self.tag_key(remote, route.id.tag());
                table.tags.entry(key).or_insert(route.id);
            }
        }
    }

    /// Some ports belong to services that would reply in turn.
    fn may_reply(&self, path: Path) -> bool {
        !self.is_paused.load(Ordering::Relaxed) && !remote_port_blocked(path.remote.port())
    }

    fn reply(&self, path: Path, signal: Signal) {
        let mut table = self.table.lock();
        if self.may_reply(path) && table.outbox.len() < MOST_WAITING_SIGNALS {
            table.outbox.push_back((path, signal));
        }
    }

    fn send(&self, path: Path, signal: Signal) {
        let mut table = self.table.lock();
        if table.outbox.len() < MOST_WAITING_SIGNALS {
            table.outbox.push_back((path, signal));
        }
    }

    /// Has the datagrams of the hop `id` given to `receiver`. Tells whether the id was free.
    pub(crate) fn add_hop(&self, id: HopId, receiver: mpsc::Sender<BytesMut>) -> bool {
        match self.table.lock().hops.entry(id) {
            Entry::Occupied(_) => return false,
            Entry::Vacant(entry) => entry.insert(receiver),
        };
        true
    }

    pub(crate) fn remove_hop(&self, id: HopId) {
        self.table.lock().hops.remove(&id);
    }

    /// Sends a tunnel's datagram to where `route` leads, which is an address that its peer has proved.
    pub(crate) fn send_beside(&self, route: &Route, id: HopId, datagram: &[u8]) {
        let (path, contact) = route.with(|state| (state.path, state.liveness.contact()));
        let wrapped = probe::wrap(id, datagram);
        let mut table = self.table.lock();
        if contact != Contact::Ended && table.tunnelled.len() < MOST_WAITING_DATAGRAMS {
            table.tunnelled.push_back((path, wrapped));
            self.sender.wake();
        }
    }

    fn receive_signal(&self, path: Path, datagram: &[u8]) {
        if let Some((id, inner)) = probe::unwrap(datagram) {
            if let Some(hop) = self.table.lock().hops.get(&id)
                && inner.len() <= LONGEST_TUNNELLED
            {
                _ = hop.try_send(inner.into());
            }
            return;
        }
        let Some(signal) = Signal::decode(datagram) else {
            return;
        };
        let tag = match signal {
            Signal::Keepalive(tag) | Signal::Probe(tag, _) | Signal::Answer { tag, .. } => tag,
            Signal::Gone(id) | Signal::Challenge(id, _) => id.tag(),
            Signal::Echo(id, nonce) => return self.receive_echo(id, nonce),
        };
        let is_peers = |route: &Arc<Route>| {
            let (remote, contact) = route.with(|it| (it.path.remote, it.liveness.contact()));
            let mut target = route.target.iter();
            contact != Contact::Ended
                && (remote == path.remote || target.any(|it| it.has_address(path.remote)))
        };
        match self.tagged(path.remote, tag).filter(is_peers) {
            Some(route) => self.receive_for_route(&route, path, signal, datagram.len()),
            None => self.receive_from_stranger(path, signal, datagram.len()),
        }
    }

    fn receive_echo(&self, id: RouteId, nonce: u64) {
        if let Some(route) = self.route(id) {
            let before = route.with(|state| state.path.remote);
            route.update(|state| state.on_echo(nonce, Instant::now()));
            self.after_reading(&route, before);
        }
    }

    fn receive_for_route(&self, route: &Route, path: Path, signal: Signal, bytes: usize) {
        let now = Instant::now();
        route.update(|state| {
            state.count_received(bytes);
            match signal {
                Signal::Keepalive(_) => state.liveness.on_asked(now),
                Signal::Probe(..) => {
                    state.liveness.on_asked(now);
                    state.count_sent(bytes);
                }
                Signal::Answer {
                    number, is_known, ..
                } => {
                    if state.liveness.on_answer(number, is_known, now) && self.dials {
                        state.path = path;
                        state.liveness.timing = self.timing(path.remote);
                    }
                }
                Signal::Gone(id) if state.peer_id == Some(id) => state.liveness.on_gone(now),
                Signal::Gone(_) | Signal::Challenge(..) | Signal::Echo(..) => {}
            }
        });
        if let Signal::Probe(tag, number) = signal {
            let answer = Signal::Answer {
                tag,
                number,
                is_known: true,
            };
            self.reply(path, answer);
        }
        if let Signal::Challenge(id, nonce) = signal
            && self.dials
        {
            self.send(path, Signal::Echo(id, nonce));
        }
        route.send_ping();
    }

    fn receive_from_stranger(&self, path: Path, signal: Signal, bytes: usize) {
        let (tag, number) = match signal {
            Signal::Keepalive(tag) if !self.dials => (tag, KEEPALIVE_NUMBER),
            Signal::Probe(tag, number) if !self.dials => (tag, number),
            Signal::Answer { tag, number, .. } => {
                for target in self.targets().iter().filter(|target| target.tag == tag) {
                    let received = &target.bytes.received;
                    received.fetch_add(bytes as u64, Ordering::Relaxed);
                    target.on_answer(path.remote, number, Instant::now());
                }
                return;
            }
            _ => return,
        };
        self.table.lock().called_at = Some(Instant::now());
        let answer = Signal::Answer {
            tag,
            number,
            is_known: false,
        };
        self.reply(path, answer);
    }

    fn targets(&self) -> Vec<Arc<Target>> {
        Vec::from_iter(self.table.lock().targets.iter().filter_map(Weak::upgrade))
    }

    /// Called when the alarm has rung: sends what is due, and sets it again.
    fn visit_all(&self, now: Instant) {
        for target in self.targets() {
            for (address, probe) in target.poll(now) {
                self.send(Path::to(address), probe);
            }
        }
        let routes = Vec::from_iter(self.table.lock().routes.values().cloned());
        for route in routes {
            let (is_over, path, due, is_muted) = route.update(|state| {
                state.disarm();
                let is_established = state.stage == Stage::Established;
                let due = is_established.then(|| state.liveness.poll(now)).flatten();
                // A route that was made anew would hand out the ids of a connection that still lives.
                let is_over = state.stage == Stage::Finished && state.connections == 0;
                (is_over, state.path, due, state.liveness.is_muted())
            });
            if is_over {
                let mut table = self.table.lock();
                table.routes.remove(&route.id);
                self.remove_tag(&mut table, path.remote, route.id);
            }
            let signal = match due {
                Some(Due::Keepalive) => Signal::Keepalive(route.id.tag()),
                Some(Due::Probe(number)) => Signal::Probe(route.id.tag(), number),
                None => continue,
            };
            route.with(|state| state.count_sent(signal.encode().len()));
            // A silent peer may be reachable at another of its addresses, as by IPv6.
            let target = route.target.as_ref().filter(|_| is_muted);
            let other = target.and_then(|target| target.next_address());
            self.send(other.map_or(path, Path::to), signal);
        }
    }

    /// Called when the endpoint has stopped.
    fn finish_all(&self) {
        self.has_stopped.send_replace(true);
        let routes = std::mem::take(&mut self.table.lock().routes);
        for route in routes.values() {
            route.finish();
        }
    }
}

/// An IPv4 address in its own form, rather than mapped into IPv6.
fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}
