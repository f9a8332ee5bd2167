//! The UDP sockets: one that listens, and one for dialling.
//!
//! A connection starts with packets of 1,200 bytes, which fit every path that IPv6 allows. After the
//! handshake each side probes for the largest that reaches the other, up to an MTU of 1500, and goes
//! back to 1,200 if large packets stop arriving (RFC 8899). None of this relies on ICMP.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use s2n_quic::client::Connect;
use s2n_quic::provider::connection_id::default::Format;
use s2n_quic::provider::io::Provider;
use s2n_quic::provider::limits::Limits;
use s2n_quic::provider::tls::rustls as quic_tls;
use s2n_quic::{Client, Server};

use super::congestion::Controllers;
use super::handshake::{ASSUMED_ROUND_TRIP, Doorman, HANDSHAKE_LIMIT, Interest, Supervisor};
use super::link::{Link, Transport};
use super::meter::Meters;
use super::tls;
use super::token::Tokens;

/// What a peer may send that we have not yet read, and what we keep for it until it is acknowledged. Enough for
/// 200 Mbit/s at 20 ms, and for 5 Mbit/s at 200 ms while a packet is lost three times over.
const STREAM_WINDOW: u32 = 2 << 20;
/// Every packet carries one. They are random, and this is plenty to tell a node's connections apart.
const CONNECTION_ID_BYTES: usize = 8;

/// Takes calls from peers.
pub struct Listener(Server, Transport);

impl Listener {
    /// Listens on `socket` with the key in `pkcs8`. Must be called inside a Tokio runtime.
    pub fn new(socket: UdpSocket, pkcs8: &[u8]) -> io::Result<Listener> {
        Listener::over(io_for(socket, 4 << 20)?, pkcs8, Transport::Udp)
    }

    pub(super) fn over(
        io: impl Provider,
        pkcs8: &[u8],
        transport: Transport,
    ) -> io::Result<Listener> {
        let start = || -> Result<Server, Box<dyn std::error::Error + Send + Sync>> {
            Ok(Server::builder()
                .with_tls(quic_tls::Server::from(tls::server(pkcs8)?))?
                .with_io(io)?
                .with_limits(limits()?)?
                .with_endpoint_limits(Doorman::new(transport))?
                .with_address_token(Tokens::new())?
                .with_congestion_controller(Controllers)?
                .with_connection_id(connection_ids())?
                .with_event((Meters, Supervisor))?
                .start()?)
        };
        Ok(Listener(start().map_err(io::Error::other)?, transport))
    }

    /// The next peer that has finished its handshake, or `None` if the socket has failed.
    pub async fn accept(&mut self) -> Option<Link> {
        loop {
            if let Ok(link) = Link::new(self.0.accept().await?, false, self.1) {
                return Some(link);
            }
        }
    }
}

/// Makes calls to peers of one address family.
#[derive(Clone)]
pub struct Dialler(Client, Transport);

impl Dialler {
    /// Opens a socket that can reach `peer`, and others like it. Must be called inside a Tokio runtime.
    pub fn new(peer: SocketAddr, pkcs8: &[u8]) -> io::Result<Dialler> {
        let socket = match peer {
            SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
            SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
        };
        Dialler::over(io_for(socket, 256 << 10)?, pkcs8, Transport::Udp)
    }

    pub(super) fn over(
        io: impl Provider,
        pkcs8: &[u8],
        transport: Transport,
    ) -> io::Result<Dialler> {
        let start = || -> Result<Client, Box<dyn std::error::Error + Send + Sync>> {
            Ok(Client::builder()
                .with_tls(quic_tls::Client::from(tls::client(pkcs8)?))?
                .with_io(io)?
                .with_limits(limits()?)?
                .with_congestion_controller(Controllers)?
                .with_connection_id(connection_ids())?
                .with_event((Meters, Supervisor))?
                .start()?)
        };
        Ok(Dialler(start().map_err(io::Error::other)?, transport))
    }

    /// Makes one attempt at a handshake. Unanswered, it sends its one packet again after 3, 9 and
    /// 21 s, and fails after 30. Dropping the future ends the attempt.
    pub async fn dial(self, peer: SocketAddr) -> io::Result<Link> {
        let interest = Interest::default();
        let mut attempt = self
            .0
            .connect(Connect::new(peer).with_server_name("siding"));
        attempt.set_application_context(interest.context());
        Link::new(attempt.await?, true, self.1)
    }
}

fn io_for(socket: UdpSocket, queue_bytes: usize) -> io::Result<s2n_quic::provider::io::Default> {
    s2n_quic::provider::io::Default::builder()
        .with_rx_socket(socket)?
        .with_recv_buffer_size(4 << 20)?
        .with_internal_recv_buffer_size(queue_bytes)?
        // With offload each slot of the queue takes 64 KB, which an idle tablet should not pay for.
        .with_gro(false)?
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

fn connection_ids() -> Format {
    let builder = Format::builder().with_len(CONNECTION_ID_BYTES);
    let Ok(format) = builder.expect("QUIC allows this length").build();
    format
}
