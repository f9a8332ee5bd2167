//! The UDP sockets: one that listens, and one for dialling.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use s2n_quic::client::Connect;
use s2n_quic::provider::endpoint_limits::{ConnectionAttempt, Limiter, Outcome};
use s2n_quic::provider::limits::Limits;
use s2n_quic::provider::tls::rustls as quic_tls;
use s2n_quic::{Client, Server};

use super::congestion::Controllers;
use super::link::Link;
use super::meter::Meters;
use super::tls;

/// A handshake is given up, rather than retransmitted with back-off: the dialler has long since started another.
const HANDSHAKE_LIMIT: Duration = Duration::from_millis(2900);
/// QUIC first retransmits after three times this, which is later than [`HANDSHAKE_LIMIT`] on purpose. Otherwise
/// every attempt of an outage's last seconds would complete when the link came back.
const ASSUMED_ROUND_TRIP: Duration = Duration::from_secs(1);
/// What a peer may send that we have not yet read, and what we keep for it until it is acknowledged. Enough for
/// 200 Mbit/s at 20 ms, and for 5 Mbit/s at 200 ms while a packet is lost three times over.
const STREAM_WINDOW: u32 = 2 << 20;
/// Beyond this many handshakes at once, a caller must first prove that it receives at its address.
const UNPROVEN_HANDSHAKES: usize = 256;
const MOST_HANDSHAKES: usize = 1024;
const MOST_CONNECTIONS: usize = 8192;

/// Takes calls from peers.
pub struct Listener(Server);

impl Listener {
    /// Listens on `socket` with the key in `pkcs8`. Must be called inside a Tokio runtime.
    pub fn new(socket: UdpSocket, pkcs8: &[u8]) -> io::Result<Listener> {
        let start = || -> Result<Server, Box<dyn std::error::Error + Send + Sync>> {
            Ok(Server::builder()
                .with_tls(quic_tls::Server::from(tls::server(pkcs8)?))?
                .with_io(io_for(socket, 4 << 20)?)?
                .with_limits(limits()?)?
                .with_endpoint_limits(Doorman)?
                .with_congestion_controller(Controllers)?
                .with_event(Meters)?
                .start()?)
        };
        start().map(Listener).map_err(io::Error::other)
    }

    /// The next peer that has finished its handshake, or `None` if the socket has failed.
    pub async fn accept(&mut self) -> Option<Link> {
        loop {
            if let Ok(link) = Link::new(self.0.accept().await?, false) {
                return Some(link);
            }
        }
    }
}

/// Makes calls to peers of one address family.
#[derive(Clone)]
pub struct Dialler(Client);

impl Dialler {
    /// Opens a socket that can reach `peer`, and others like it. Must be called inside a Tokio runtime.
    pub fn new(peer: SocketAddr, pkcs8: &[u8]) -> io::Result<Dialler> {
        let socket = match peer {
            SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
            SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
        };
        let start = || -> Result<Client, Box<dyn std::error::Error + Send + Sync>> {
            Ok(Client::builder()
                .with_tls(quic_tls::Client::from(tls::client(pkcs8)?))?
                .with_io(io_for(socket, 256 << 10)?)?
                .with_limits(limits()?)?
                .with_congestion_controller(Controllers)?
                .with_event(Meters)?
                .start()?)
        };
        start().map(Dialler).map_err(io::Error::other)
    }

    /// Makes one attempt at a handshake, which sends one packet unless it is answered.
    pub async fn dial(self, peer: SocketAddr) -> io::Result<Link> {
        Link::new(
            self.0
                .connect(Connect::new(peer).with_server_name("siding"))
                .await?,
            true,
        )
    }
}

fn io_for(socket: UdpSocket, queue_bytes: usize) -> io::Result<s2n_quic::provider::io::Default> {
    s2n_quic::provider::io::Default::builder()
        .with_rx_socket(socket)?
        .with_recv_buffer_size(4 << 20)?
        .with_internal_recv_buffer_size(queue_bytes)?
        // With offload each slot of the queue takes 64 KB, which an idle tablet should not pay for.
        .with_gro(false)?
        // Searching upwards for the packet size would cost more than all else in an idle reconnection.
        .with_initial_mtu(1500)?
        .build()
}

fn limits() -> Result<Limits, Box<dyn std::error::Error + Send + Sync>> {
    let window = u64::from(STREAM_WINDOW);
    Ok(Limits::new()
        .with_max_handshake_duration(HANDSHAKE_LIMIT)?
        .with_initial_round_trip_time(ASSUMED_ROUND_TRIP)?
        .with_max_open_remote_bidirectional_streams(0)?
        .with_max_open_remote_unidirectional_streams(super::link::LANES)?
        .with_unidirectional_data_window(window)?
        // One stream that is not being read must not be able to starve the others.
        .with_data_window(window * (super::link::LANES + 1))?
        .with_max_send_buffer_size(STREAM_WINDOW)?
        .with_max_active_connection_ids(2)?
        .with_packet_buffer_size(4096)?)
}

/// Keeps a flood of handshakes from exhausting the node.
struct Doorman;

impl Limiter for Doorman {
    fn on_connection_attempt(&mut self, attempt: &ConnectionAttempt) -> Outcome {
        if attempt.inflight_handshakes >= MOST_HANDSHAKES
            || attempt.connection_count >= MOST_CONNECTIONS
        {
            Outcome::drop()
        } else if attempt.inflight_handshakes >= UNPROVEN_HANDSHAKES {
            Outcome::retry()
        } else {
            Outcome::allow()
        }
    }
}
