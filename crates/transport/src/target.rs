//! Looking for a configured peer, with probes.
//!
//! While there is a connection to the peer, even a silent one, that connection does the probing.
//! Otherwise the target does, for as long as someone waits in [`Target::find`].

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::alarm::Alarm;
use crate::liveness::Contact;
use crate::probe::{Probes, Signal};
use crate::route::{DiallingBytes, Route, Stage};
use crate::route_id::Tag;

/// More of a name's addresses than this are not tried.
const MOST_ADDRESSES: usize = 8;

/// A peer that has answered.
#[derive(Clone, Copy, Debug)]
pub struct Found {
    /// Which of its addresses answered.
    pub address: SocketAddr,
    /// How long that took.
    pub round_trip: Duration,
}

/// One configured peer.
pub struct Target {
    pub(crate) tag: Tag,
    pub(crate) bytes: Arc<DiallingBytes>,
    alarm: Arc<Alarm>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What the peer's name stands for. The one that last answered comes first.
    addresses: Vec<SocketAddr>,
    /// Counts the probes, to take the addresses in turn.
    turn: usize,
    probes: Probes,
    seeker: Option<oneshot::Sender<Found>>,
    /// The newest connection.
    route: Weak<Route>,
    /// The newest handshake.
    call: Weak<Route>,
}

impl State {
    /// The first address has every other turn, since it is the likeliest.
    fn next_address(&mut self) -> Option<SocketAddr> {
        self.turn = self.turn.wrapping_add(1);
        match self.addresses.split_first()? {
            (first, others) if others.is_empty() || self.turn.is_multiple_of(2) => Some(*first),
            (_, others) => Some(others[self.turn / 2 % others.len()]),
        }
    }
}

impl Target {
    pub(crate) fn new(tag: Tag, bytes: Arc<DiallingBytes>, alarm: Arc<Alarm>) -> Target {
        Target {
            tag,
            bytes,
            alarm,
            state: Mutex::default(),
        }
    }

    /// Replaces the addresses at which the peer is looked for.
    pub fn set_addresses(&self, addresses: impl IntoIterator<Item = SocketAddr>) {
        let mut state = self.state.lock();
        let likeliest = state.addresses.first().copied();
        let canonical = |it: SocketAddr| SocketAddr::new(it.ip().to_canonical(), it.port());
        state.addresses = Vec::from_iter(addresses.into_iter().map(canonical));
        state.addresses.sort_by_key(|it| Some(*it) != likeliest);
        state.addresses.truncate(MOST_ADDRESSES);
        self.alarm.ring_by(Instant::now());
    }

    /// The address that is likeliest to answer.
    pub fn first_address(&self) -> Option<SocketAddr> {
        self.state.lock().addresses.first().copied()
    }

    /// Has all addresses probed at once, if the peer is being looked for.
    pub fn hurry(&self) {
        self.state.lock().probes.end();
        self.alarm.ring_by(Instant::now());
    }

    /// Waits until the peer answers, and has no connection with us that could go on.
    pub async fn find(&self) -> Found {
        let route = self.state.lock().route.upgrade();
        if let Some(route) = route {
            let mut contacts = route.contact.subscribe();
            let is_over = |contact: &Contact| *contact >= Contact::Forgotten;
            let contact = contacts.wait_for(is_over).await.map(|contact| *contact);
            self.state.lock().route = Weak::new();
            if let Ok(Contact::Forgotten) = contact {
                return route.with(|state| Found {
                    address: state.path.remote,
                    round_trip: state.liveness.round_trip(),
                });
            }
        }
        let (seeker, found) = oneshot::channel();
        self.state.lock().seeker = Some(seeker);
        self.hurry();
        match found.await {
            Ok(found) => found,
            // A later call has taken over.
            Err(_) => std::future::pending().await,
        }
    }

    /// Whether a handshake is under way.
    pub fn is_being_called(&self) -> bool {
        let call = self.state.lock().call.upgrade();
        call.is_some_and(|route| route.with(|state| state.stage == Stage::Handshaking))
    }

    pub(crate) fn set_call(&self, route: &Arc<Route>) {
        self.state.lock().call = Arc::downgrade(route);
    }

    pub(crate) fn set_route(&self, route: &Arc<Route>) {
        self.state.lock().route = Arc::downgrade(route);
    }

    pub(crate) fn has_address(&self, address: SocketAddr) -> bool {
        self.state.lock().addresses.contains(&address)
    }

    /// Where a silent connection sends its next probe.
    pub(crate) fn next_address(&self) -> Option<SocketAddr> {
        self.state.lock().next_address()
    }

    /// Lets time pass, and tells which probes are to be sent.
    pub(crate) fn poll(&self, now: Instant) -> Vec<(SocketAddr, Signal)> {
        let mut state = self.state.lock();
        let is_sought = state.seeker.as_ref().is_some_and(|it| !it.is_closed());
        if !is_sought || state.addresses.is_empty() {
            return Vec::new();
        }
        let addresses = match state.probes.next_due(Duration::ZERO) {
            None => state.addresses.clone(),
            Some(due) if due <= now => Vec::from_iter(state.next_address()),
            Some(_) => Vec::new(),
        };
        let mut probes = Vec::new();
        for address in addresses {
            let probe = Signal::Probe(self.tag, state.probes.send(now));
            let bytes = probe.encode().len() as u64;
            self.bytes.sent.fetch_add(bytes, Ordering::Relaxed);
            probes.push((address, probe));
        }
        if let Some(due) = state.probes.next_due(Duration::ZERO) {
            self.alarm.ring_by(due);
        }
        probes
    }

    pub(crate) fn on_answer(&self, address: SocketAddr, number: u8, now: Instant) {
        let mut state = self.state.lock();
        if let Some(index) = state.addresses.iter().position(|it| *it == address)
            && let Some(round_trip) = state.probes.take_answer(number, now)
            && let Some(seeker) = state.seeker.take()
        {
            state.addresses.swap(0, index);
            _ = seeker.send(Found {
                address,
                round_trip,
            });
        }
    }
}
