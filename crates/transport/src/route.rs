//! Where one connection's packets really go, and all that is known of it outside QUIC.
//!
//! s2n-quic follows a peer to four new addresses and no more, starts its congestion control afresh
//! at each, and ties a dialler to its first local address. So it is never told the truth. Each
//! connection gets a made-up *alias* that never changes, and the [`Router`](crate::router::Router)
//! puts the real address on each packet.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use s2n_quic::connection::Handle;
use s2n_quic::provider::datagram::default::Sender as DatagramSender;
use s2n_quic_core::path::LocalAddress;
use tokio::sync::watch;

use crate::alarm::Alarm;
use crate::liveness::{Contact, Liveness, Timing};
use crate::route_id::RouteId;
use crate::target::Target;

/// The two real addresses of a packet.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Path {
    /// An IPv4 address is never in its IPv6 form here.
    pub remote: SocketAddr,
    /// Unspecified for a dialler, whose kernel then picks it anew for each packet.
    pub local: LocalAddress,
}

impl Path {
    /// A dialler's path.
    pub fn to(remote: SocketAddr) -> Path {
        Path {
            remote,
            local: LocalAddress::default(),
        }
    }
}

/// Counts the UDP payload of dialling one peer: probes, and calls that came to nothing.
#[derive(Debug, Default)]
pub struct DiallingBytes {
    pub sent: AtomicU64,
    pub received: AtomicU64,
}

/// A connection's figures at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// UDP payload, so with QUIC's headers, retransmissions and probes.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub round_trip: Duration,
    /// The same without any queue, or zero until it is known.
    pub unqueued_trip: Duration,
    /// The most bytes a second that the path has lately been seen to deliver to the peer.
    pub rate: u64,
    /// The last sign of life. An idle dialler asks for one only every so often.
    pub heard_at: Instant,
}

/// One connection, as its router, its congestion controller and its [`Line`](crate::Line) share it.
pub struct Route {
    pub id: RouteId,
    pub alias: SocketAddr,
    /// The configured peer that was dialled, if any.
    pub target: Option<Arc<Target>>,
    pub contact: watch::Sender<Contact>,
    /// See [`Reading::rate`].
    pub rate: AtomicU64,
    /// See [`Reading::unqueued_trip`].
    pub unqueued_trip_micros: AtomicU64,
    state: Mutex<State>,
    alarm: Arc<Alarm>,
}

impl std::fmt::Debug for Route {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.id.fmt(formatter)
    }
}

/// How far a route has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// QUIC has no connection for it yet, and may never make one.
    Proposed,
    Handshaking,
    Established,
    /// Its connection is gone, or its dialler no longer wants one. Nothing more is sent.
    Finished,
}

/// An address that a caller's newest packet came from, and that has yet to show that the caller is there.
/// A member could otherwise forge its source address, and aim a whole window at a third party.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub path: Path,
    pub nonce: u64,
    /// Whether a packet has come from there since the last challenge. Each earns one.
    pub is_due: bool,
}

pub struct State {
    pub stage: Stage,
    pub path: Path,
    pub candidate: Option<Candidate>,
    pub liveness: Liveness,
    /// The peer's id of the route.
    pub peer_id: Option<RouteId>,
    /// The path and the size of the datagram that QUIC is reading, which may be forged.
    pub arrival: (Path, usize),
    /// The highest number of an authentic packet.
    pub newest_packet: Option<u64>,
    /// The serial of the next connection id, and how many there have been.
    pub next_serial: u16,
    pub connection_ids: u16,
    /// How many of QUIC's connections have ids of this route. It is kept until they are all gone.
    pub connections: usize,
    /// The destination id of the packet that a listener's connection began with.
    pub first_destination: Vec<u8>,
    /// What a dialler's probe has measured, before QUIC has.
    pub probed_round_trip: Option<Duration>,
    /// See [`Line::start_gently`](crate::Line::start_gently).
    pub starts_gently: bool,
    /// For pings. Weak, so that dropping the last `Line` closes the connection.
    pub handle: Weak<Handle>,
    /// Until the peer is admitted, bytes count for dialling too.
    dialling: Option<Arc<DiallingBytes>>,
    bytes_sent: u64,
    bytes_received: u64,
    /// The deadline that the alarm knows of.
    armed: Option<Instant>,
}

impl State {
    /// Takes in that a caller's newest authentic packet has come by `path`.
    pub fn follow(&mut self, path: Path, now: Instant) {
        if path.remote == self.path.remote {
            self.candidate = None;
            self.move_to(path, now);
            return;
        }
        let known = self.candidate.filter(|it| it.path.remote == path.remote);
        self.candidate = Some(Candidate {
            path,
            nonce: known.map_or_else(rand::random, |it| it.nonce),
            is_due: true,
        });
    }

    /// The candidate, if it is to be challenged now.
    pub fn take_challenge(&mut self) -> Option<Candidate> {
        let candidate = self.candidate.as_mut().filter(|it| it.is_due)?;
        candidate.is_due = false;
        Some(*candidate)
    }

    /// Moves to the candidate, if `nonce` was sent there.
    pub fn on_echo(&mut self, nonce: u64, now: Instant) {
        if let Some(candidate) = self.candidate.take_if(|it| it.nonce == nonce) {
            self.move_to(candidate.path, now);
        }
    }

    fn move_to(&mut self, path: Path, now: Instant) {
        if path != self.path {
            let is_other_host = path.remote.ip() != self.path.remote.ip();
            self.liveness.on_moved(is_other_host, now);
            self.path = path;
        }
    }

    pub fn count_sent(&mut self, bytes: usize) {
        self.bytes_sent += bytes as u64;
        if let Some(dialling) = &self.dialling {
            dialling.sent.fetch_add(bytes as u64, Ordering::Relaxed);
        }
    }

    pub fn count_received(&mut self, bytes: usize) {
        self.bytes_received += bytes as u64;
        if let Some(dialling) = &self.dialling {
            dialling.received.fetch_add(bytes as u64, Ordering::Relaxed);
        }
    }

    /// From now on, and from its start, the connection's bytes are its own alone.
    pub fn end_dialling(&mut self) {
        if let Some(dialling) = self.dialling.take() {
            dialling.sent.fetch_sub(self.bytes_sent, Ordering::Relaxed);
            dialling
                .received
                .fetch_sub(self.bytes_received, Ordering::Relaxed);
        }
    }

    /// The alarm has rung, and is to be told the next deadline.
    pub fn disarm(&mut self) {
        self.armed = None;
    }
}

impl Route {
    pub fn new(
        id: RouteId,
        path: Path,
        liveness: (bool, Timing),
        target: Option<Arc<Target>>,
        alarm: Arc<Alarm>,
    ) -> Arc<Route> {
        let (dialled, timing) = liveness;
        let state = State {
            stage: Stage::Proposed,
            path,
            candidate: None,
            liveness: Liveness::new(dialled, timing, Instant::now()),
            peer_id: None,
            arrival: (path, 0),
            newest_packet: None,
            next_serial: rand::random(),
            connection_ids: 0,
            connections: 0,
            first_destination: Vec::new(),
            probed_round_trip: None,
            handle: Weak::new(),
            dialling: target.as_ref().map(|target| target.bytes.clone()),
            bytes_sent: 0,
            starts_gently: false,
            bytes_received: 0,
            armed: None,
        };
        Arc::new(Route {
            id,
            alias: id.alias(path.remote),
            target,
            contact: watch::Sender::new(Contact::Heard),
            rate: AtomicU64::new(0),
            unqueued_trip_micros: AtomicU64::new(0),
            state: Mutex::new(state),
            alarm,
        })
    }

    /// For what has no bearing on liveness.
    pub fn with<T>(&self, look: impl FnOnce(&mut State) -> T) -> T {
        look(&mut self.state.lock())
    }

    /// Changes the state, and tells those who wait for its contact or its deadline.
    pub fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let before = state.liveness.contact();
        let outcome = change(&mut state);
        if state.liveness.contact() != before {
            self.contact.send_replace(state.liveness.contact());
        }
        if state.stage == Stage::Established
            && let Some(deadline) = state.liveness.deadline()
            && state.armed.is_none_or(|armed| deadline < armed)
        {
            state.armed = Some(deadline);
            self.alarm.ring_by(deadline);
        }
        outcome
    }

    /// Sends the ping that a change has asked for, if any. It takes QUIC's lock, so QUIC's own
    /// callbacks must not call it.
    pub fn send_ping(&self) {
        let handle = self.with(|state| state.liveness.take_ping().then(|| state.handle.clone()));
        if let Some(handle) = handle.and_then(|handle| handle.upgrade()) {
            // If the connection has closed, its owner hears so anyway.
            _ = Handle::clone(&handle).ping();
            // QUIC sends no ping while it takes an earlier one to be on its way, and after an outage is slow to think otherwise.
            let filler = Bytes::from_static(&[0]);
            _ = handle.datagram_mut(|it: &mut DatagramSender| it.send_datagram_forced(filler));
        }
    }

    /// Stops all sending, and has the router forget the route.
    pub fn finish(&self) {
        self.update(|state| {
            state.stage = Stage::Finished;
            state.liveness.end();
        });
        self.alarm.ring_soon();
    }

    /// One of its [connections](State::connections) is gone.
    pub fn release(&self) {
        self.with(|state| state.connections -= 1);
        self.alarm.ring_soon();
    }

    pub fn reading(&self) -> Reading {
        self.with(|state| Reading {
            bytes_sent: state.bytes_sent,
            bytes_received: state.bytes_received,
            round_trip: state.liveness.round_trip(),
            unqueued_trip: Duration::from_micros(self.unqueued_trip_micros.load(Ordering::Relaxed)),
            rate: self.rate.load(Ordering::Relaxed),
            heard_at: state.liveness.heard_at(),
        })
    }
}
