//! What QUIC tells us about each connection: the peer's key, the bytes each way, and when it was last heard.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use s2n_quic::provider::event::{ConnectionInfo, ConnectionMeta, Subscriber, events};

use super::tls;

/// Packets up to this size carry only acknowledgements, pings or a short message.
const SMALL_PACKET: u16 = 200;

/// A connection's figures at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Known once the handshake is done.
    pub peer_key: Option<[u8; 32]>,
    /// UDP payload, so with QUIC's headers and retransmissions.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub round_trip: Duration,
    /// When an authentic packet last arrived.
    pub heard_at: Instant,
    /// When a packet with a good deal of data last left.
    pub busy_at: Option<Instant>,
}

pub type Meter = Arc<Mutex<Reading>>;

/// Gives each connection a [`Meter`].
pub struct Meters;

impl Subscriber for Meters {
    type ConnectionContext = Meter;

    fn create_connection_context(&mut self, _: &ConnectionMeta, _: &ConnectionInfo) -> Meter {
        Arc::new(Mutex::new(Reading {
            peer_key: None,
            bytes_sent: 0,
            bytes_received: 0,
            round_trip: Duration::ZERO,
            heard_at: Instant::now(),
            busy_at: None,
        }))
    }

    fn on_tls_exporter_ready(
        &mut self,
        meter: &mut Meter,
        _: &ConnectionMeta,
        event: &events::TlsExporterReady,
    ) {
        let presented = event.session.peer_cert_chain_der().unwrap_or_default();
        meter.lock().peer_key = presented.first().and_then(|key| tls::public_key(key));
    }

    fn on_datagram_sent(
        &mut self,
        meter: &mut Meter,
        _: &ConnectionMeta,
        event: &events::DatagramSent,
    ) {
        let mut reading = meter.lock();
        reading.bytes_sent += u64::from(event.len);
        if event.len > SMALL_PACKET {
            reading.busy_at = Some(Instant::now());
        }
    }

    fn on_datagram_received(
        &mut self,
        meter: &mut Meter,
        _: &ConnectionMeta,
        event: &events::DatagramReceived,
    ) {
        meter.lock().bytes_received += u64::from(event.len);
    }

    fn on_packet_received(
        &mut self,
        meter: &mut Meter,
        _: &ConnectionMeta,
        _: &events::PacketReceived,
    ) {
        meter.lock().heard_at = Instant::now();
    }

    fn on_recovery_metrics(
        &mut self,
        meter: &mut Meter,
        _: &ConnectionMeta,
        event: &events::RecoveryMetrics,
    ) {
        meter.lock().round_trip = event.smoothed_rtt;
    }
}
