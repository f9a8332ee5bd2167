//! What QUIC tells us about each connection, passed on to its [`Route`], and what QUIC asks about it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use s2n_quic::provider::connection_id::{self, Generator, LocalId, Validator};
use s2n_quic::provider::event::{ConnectionInfo, ConnectionMeta, Subscriber, events, supervisor};

use crate::handshake::{SLOW_HANDSHAKES, SUPERVISION_INTERVAL};
use crate::route::{Route, Stage};
use crate::route_id::{CONNECTION_ID_BYTES, RouteId};
use crate::router::Router;
use crate::tls;

/// Packets up to this size carry only acknowledgements, pings or a short message.
const SMALL_PACKET: usize = 200;

/// Goes with one QUIC connection, for as long as that exists.
#[derive(Default)]
pub struct Meter {
    /// `None` if the connection has no route of its own. It is then closed.
    pub route: Option<Arc<Route>>,
    /// The route whose ids it has, even if that is another connection's.
    ids_of: Option<Arc<Route>>,
    /// Known once the handshake is done.
    pub peer_key: Option<[u8; 32]>,
}

impl Drop for Meter {
    fn drop(&mut self) {
        if let Some(route) = &self.route {
            route.finish();
        }
        if let Some(route) = &self.ids_of {
            route.release();
        }
    }
}

/// Gives each connection of an endpoint a [`Meter`].
pub struct Meters(pub Arc<Router>);

impl Subscriber for Meters {
    type ConnectionContext = Meter;

    fn create_connection_context(&mut self, _: &ConnectionMeta, _: &ConnectionInfo) -> Meter {
        Meter::default()
    }

    fn on_connection_started(
        &mut self,
        meter: &mut Meter,
        _: &ConnectionMeta,
        event: &events::ConnectionStarted,
    ) {
        let Some(route) = self.0.route_of(SocketAddr::from(&event.path.remote_addr)) else {
            return;
        };
        let is_free = route.with(|state| {
            state.connections += 1;
            let is_free = state.stage == Stage::Proposed;
            if is_free {
                state.stage = Stage::Handshaking;
            }
            is_free
        });
        meter.ids_of = Some(route.clone());
        meter.route = is_free.then_some(route);
    }

    fn on_tls_exporter_ready(
        &mut self,
        meter: &mut Meter,
        _: &ConnectionMeta,
        event: &events::TlsExporterReady,
    ) {
        let presented = event.session.peer_cert_chain_der().unwrap_or_default();
        meter.peer_key = presented.first().and_then(|key| tls::public_key(key));
    }

    fn on_packet_received(
        &mut self,
        meter: &mut Meter,
        _: &ConnectionMeta,
        event: &events::PacketReceived,
    ) {
        let Some(route) = &meter.route else { return };
        let now = Instant::now();
        route.update(|state| {
            match event.packet_header {
                // A packet that is late, or played again, says nothing about where the peer is now.
                events::PacketHeader::OneRtt { number, .. } => {
                    if state.newest_packet.is_some_and(|newest| number <= newest) {
                        return;
                    }
                    state.newest_packet = Some(number);
                }
                events::PacketHeader::Handshake { .. } if state.newest_packet.is_none() => {}
                // Anyone can make the others.
                _ => return,
            }
            let (path, bytes) = state.arrival;
            state.liveness.on_packet(bytes > SMALL_PACKET, now);
            // A dialler sends only to the addresses that it was given.
            if !self.0.dials {
                state.follow(path, now);
            }
        });
    }

    fn on_connection_closed(
        &mut self,
        meter: &mut Meter,
        _: &ConnectionMeta,
        _: &events::ConnectionClosed,
    ) {
        if let Some(route) = &meter.route {
            route.update(|state| state.liveness.end());
        }
    }

    fn supervisor_timeout(
        &mut self,
        _: &mut Meter,
        _: &ConnectionMeta,
        context: &supervisor::Context,
    ) -> Option<std::time::Duration> {
        context.is_handshaking.then_some(SUPERVISION_INTERVAL)
    }

    /// Closes the handshakes that are not worth finishing, without a word to the peer.
    fn on_supervisor_timeout(
        &mut self,
        meter: &mut Meter,
        _: &ConnectionMeta,
        context: &supervisor::Context,
    ) -> supervisor::Outcome {
        let is_finished = |route: &Arc<Route>| route.with(|state| state.stage == Stage::Finished);
        let is_crowded = !self.0.dials && context.inflight_handshakes > SLOW_HANDSHAKES;
        if context.is_handshaking && (is_crowded || meter.route.as_ref().is_none_or(is_finished)) {
            supervisor::Outcome::ImmediateClose {
                reason: "the handshake was given up",
            }
        } else {
            supervisor::Outcome::Continue
        }
    }
}

/// Makes connection ids that name their routes.
pub struct ConnectionIds(pub Arc<Router>);

impl Generator for ConnectionIds {
    fn generate(&mut self, info: &connection_id::ConnectionInfo) -> LocalId {
        let alias = SocketAddr::from(&info.remote_address);
        let serial = match self.0.route_of(alias) {
            Some(route) => route.with(|state| {
                state.connection_ids = state.connection_ids.saturating_add(1);
                state.next_serial = state.next_serial.wrapping_add(1);
                state.next_serial
            }),
            None => rand::random(),
        };
        let id = [&RouteId::of_alias(alias).0[..], &serial.to_be_bytes()].concat();
        LocalId::try_from_bytes(&id).expect("QUIC allows this length")
    }

    /// A new one would hide nothing.
    fn rotate_handshake_connection_id(&self) -> bool {
        false
    }
}

impl Validator for ConnectionIds {
    fn validate(&self, _: &connection_id::ConnectionInfo, packet: &[u8]) -> Option<usize> {
        (packet.len() >= CONNECTION_ID_BYTES).then_some(CONNECTION_ID_BYTES)
    }
}
