//! The UDP sockets: one that listens, and one for dialling.
//!
//! A connection starts with packets of 1,200 bytes, which fit every path that IPv6 allows. After the
//! handshake each side probes for the largest that reaches the other, up to an MTU of 1500, and goes
//! back to 1,200 if large packets stop arriving (RFC 8899). None of this relies on ICMP.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use s2n_quic::client::Connect;
use s2n_quic::provider::datagram::default::Endpoint as Datagrams;
use s2n_quic::provider::io::Provider;
use s2n_quic::provider::limits::{ConnectionInfo, Limiter, Limits};
use s2n_quic::provider::tls::rustls as quic_tls;
use s2n_quic::{Client, Server};
use siding_platform::sockets;
use socket2::{Domain, Socket, Type};

use crate::carrier::Transport;
use crate::congestion::Controllers;
use crate::handshake::{ASSUMED_ROUND_TRIP, Doorman, HANDSHAKE_LIMIT};
use crate::link::Link;
use crate::meter::{ConnectionIds, Meters};
use crate::route::{DiallingBytes, Route};
use crate::router::{Routed, Router};
use crate::target::Target;
use crate::tls::{self, Identity};
use crate::token::Tokens;

/// What a peer may send that we have not yet read, and what we keep for it until it is acknowledged. Enough for
/// 200 Mbit/s at 20 ms, and for 5 Mbit/s at 200 ms while a packet is lost three times over.
const STREAM_WINDOW: u32 = 2 << 20;

/// Takes calls from peers.
pub struct Listener(Server, Arc<Router>);

impl Listener {
    /// Listens on `socket`. Must be called inside a Tokio runtime.
    pub fn new(socket: UdpSocket, identity: &Identity) -> io::Result<Listener> {
        Listener::with_router(socket, identity, Router::new(false, Transport::Udp))
    }

    /// The same, for a caller that keeps a hold on the router.
    pub fn with_router(
        socket: UdpSocket,
        identity: &Identity,
        router: Arc<Router>,
    ) -> io::Result<Listener> {
        check_receive_buffer(&socket)?;
        Listener::start(io_for(socket, 4 << 20, &router)?, identity, router)
    }

    pub(crate) fn over(
        io: impl Provider,
        identity: &Identity,
        transport: Transport,
    ) -> io::Result<Listener> {
        Listener::start(io, identity, Router::of_carrier(false, transport, true))
    }

    fn start(io: impl Provider, identity: &Identity, router: Arc<Router>) -> io::Result<Listener> {
        let start = || -> Result<Server, Box<dyn std::error::Error + Send + Sync>> {
            Ok(Server::builder()
                .with_tls(quic_tls::Server::from(identity.server.clone()))?
                .with_io(Routed(router.clone(), io))?
                .with_limits(limits()?)?
                .with_endpoint_limits(Doorman::new(router.is_piped))?
                .with_address_token(Tokens::new())?
                .with_congestion_controller(Controllers(router.clone()))?
                .with_connection_id(ConnectionIds(router.clone()))?
                .with_datagram(pings()?)?
                .with_event(Meters(router.clone()))?
                .start()?)
        };
        Ok(Listener(start().map_err(io::Error::other)?, router))
    }

    /// The next peer that has finished its handshake, or `None` if the socket has failed.
    pub async fn accept(&mut self) -> Option<Link> {
        loop {
            if let Ok(link) = Link::new(self.0.accept().await?, self.1.clone()) {
                return Some(link);
            }
        }
    }
}

/// Makes calls to peers.
#[derive(Clone)]
pub struct Dialler(Client, Arc<Router>);

impl Dialler {
    /// Opens a socket for IPv4 and IPv6 alike, so that a connection can go from one to the other.
    /// Must be called inside a Tokio runtime.
    pub fn new(identity: &Identity) -> io::Result<Dialler> {
        Dialler::with_router(identity, Router::new(true, Transport::Udp))
    }

    /// The same, for a caller that keeps a hold on the router.
    pub fn with_router(identity: &Identity, router: Arc<Router>) -> io::Result<Dialler> {
        // A kernel may have been built or started without IPv6.
        let socket =
            dual_stack_socket().or_else(|_| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)))?;
        Dialler::start(io_for(socket, 256 << 10, &router)?, identity, router)
    }

    pub(crate) fn over(
        io: impl Provider,
        identity: &Identity,
        transport: Transport,
    ) -> io::Result<Dialler> {
        Dialler::start(io, identity, Router::of_carrier(true, transport, true))
    }

    fn start(io: impl Provider, identity: &Identity, router: Arc<Router>) -> io::Result<Dialler> {
        let start = || -> Result<Client, Box<dyn std::error::Error + Send + Sync>> {
            Ok(Client::builder()
                .with_tls(quic_tls::Client::from(identity.client.clone()))?
                .with_io(Routed(router.clone(), io))?
                .with_limits(ProbedLimits(limits()?, router.clone()))?
                .with_congestion_controller(Controllers(router.clone()))?
                .with_connection_id(ConnectionIds(router.clone()))?
                .with_datagram(pings()?)?
                .with_event(Meters(router.clone()))?
                .start()?)
        };
        Ok(Dialler(start().map_err(io::Error::other)?, router))
    }

    /// Makes one attempt at a handshake. Unanswered, it sends its one packet again after 3, 9 and
    /// 21 s, and fails after [`HANDSHAKE_LIMIT`]. Dropping the future ends the attempt.
    pub async fn dial(self, peer: SocketAddr) -> io::Result<Link> {
        self.call_once(peer, None).await
    }

    /// The same, with a `round_trip` that times the retransmissions.
    pub(crate) async fn call_once(
        self,
        peer: SocketAddr,
        round_trip: Option<Duration>,
    ) -> io::Result<Link> {
        let route = self.1.add_call(peer, None);
        route.with(|state| state.probed_round_trip = round_trip);
        self.connect(route).await
    }

    /// A peer to look for. What that costs is added to `bytes`.
    pub fn target(&self, bytes: Arc<DiallingBytes>) -> Arc<Target> {
        self.1.add_target(bytes)
    }

    /// Like [`Dialler::dial`], at one of a target's addresses. A `round_trip` that is known times
    /// the retransmissions.
    pub async fn call(
        &self,
        target: &Arc<Target>,
        address: SocketAddr,
        round_trip: Option<Duration>,
    ) -> io::Result<Link> {
        let route = self.1.add_call(address, Some(target.clone()));
        route.with(|state| state.probed_round_trip = round_trip);
        target.set_call(&route);
        let link = self.connect(route.clone()).await?;
        target.set_route(&route);
        Ok(link)
    }

    async fn connect(&self, route: Arc<Route>) -> io::Result<Link> {
        let call = Connect::new(route.alias).with_server_name("siding");
        let mut attempt = Attempt(Some(route));
        let link = Link::new(
            self.0.connect(call).await.map_err(tls::explain)?,
            self.1.clone(),
        )?;
        attempt.0 = None;
        Ok(link)
    }
}

/// Finishes the route of a handshake that has failed, or that nobody waits for any more.
struct Attempt(Option<Arc<Route>>);

impl Drop for Attempt {
    fn drop(&mut self) {
        if let Some(route) = &self.0 {
            route.finish();
        }
    }
}

/// Starts each call from the round trip that its probe has measured.
struct ProbedLimits(Limits, Arc<Router>);

impl Limiter for ProbedLimits {
    fn on_connection(&mut self, info: &ConnectionInfo) -> Limits {
        let route = self.1.route_of(SocketAddr::from(&info.remote_address));
        let Some(probed) = route.and_then(|route| route.with(|it| it.probed_round_trip)) else {
            return self.0;
        };
        self.0
            .with_initial_round_trip_time(probed)
            .unwrap_or(self.0)
    }
}

fn dual_stack_socket() -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV6, Type::DGRAM, None)?;
    socket.set_only_v6(false)?;
    socket.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)).into())?;
    Ok(socket.into())
}

/// What the kernel is to keep of a burst of packets while the thread that reads them is busy.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// Says so if the system grants less than [`RECEIVE_BUFFER_BYTES`], which it does without an error.
fn check_receive_buffer(socket: &UdpSocket) -> io::Result<()> {
    let granted = sockets::ask_for_receive_buffer(socket, RECEIVE_BUFFER_BYTES)?;
    if granted < RECEIVE_BUFFER_BYTES {
        tracing::info!(target: crate::LOG,
            granted,
            hint = format!("run: sysctl -w net.core.rmem_max={RECEIVE_BUFFER_BYTES}"),
            "the system limits the buffer for sync's packets, so many peers at once will sync more slowly"
        );
    }
    Ok(())
}

fn io_for(
    socket: UdpSocket,
    queue_bytes: usize,
    router: &Router,
) -> io::Result<s2n_quic::provider::io::Default> {
    sockets::ignore_refusals(&socket)?;
    if socket.local_addr()?.is_ipv6() {
        router.use_ipv6_socket();
    }
    s2n_quic::provider::io::Default::builder()
        .with_rx_socket(socket)?
        .with_recv_buffer_size(RECEIVE_BUFFER_BYTES)?
        .with_internal_recv_buffer_size(queue_bytes)?
        // With offload each slot of the queue takes 64 KB, which an idle tablet should not pay for.
        .with_gro(false)?
        .build()
}

/// QUIC's datagrams serve only as [pings](crate::route::Route::send_ping), so nobody reads them.
fn pings() -> Result<Datagrams, Box<dyn std::error::Error + Send + Sync>> {
    let builder = Datagrams::builder().with_send_capacity(1)?;
    Ok(builder.with_recv_capacity(1)?.build()?)
}

fn limits() -> Result<Limits, Box<dyn std::error::Error + Send + Sync>> {
    let window = u64::from(STREAM_WINDOW);
    Ok(Limits::new()
        .with_max_handshake_duration(HANDSHAKE_LIMIT)?
        // QUIC sees no keepalive, so it must not be the one to judge silence.
        .with_max_idle_timeout(Duration::ZERO)?
        .with_initial_round_trip_time(ASSUMED_ROUND_TRIP)?
        .with_max_open_remote_bidirectional_streams(0)?
        .with_max_open_remote_unidirectional_streams(crate::link::LANES)?
        .with_unidirectional_data_window(window)?
        // One stream that is not being read must not be able to starve the others.
        .with_data_window(window * (crate::link::LANES + 1))?
        .with_max_send_buffer_size(STREAM_WINDOW)?
        .with_max_active_connection_ids(2)?
        .with_packet_buffer_size(4096)?)
}
