//! Fits a [`Router`] in between s2n-quic's endpoint and whatever carries its datagrams.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use s2n_quic::provider::io::Provider;
use s2n_quic_core::endpoint::{self, CloseError, Endpoint};
use s2n_quic_core::inet::{ExplicitCongestionNotification, SocketAddress, datagram};
use s2n_quic_core::io::{rx, tx};
use s2n_quic_core::path::{Handle, MINIMUM_MAX_DATAGRAM_SIZE, mtu};
use s2n_quic_core::time::{Clock, Timestamp};

use super::{Router, canonical};
use crate::alarm::Bell;
use crate::probe::Signal;
use crate::route::{Path, Stage};

/// What every path takes.
const NARROW_DATAGRAM: usize = MINIMUM_MAX_DATAGRAM_SIZE as usize;
const LARGEST_DATAGRAM: usize = 1500;

/// A router and the carrier `P` beneath it, to be given to s2n-quic as its I/O.
pub struct Routed<P>(pub Arc<Router>, pub P);

impl<P: Provider> Provider for Routed<P> {
    type PathHandle = P::PathHandle;
    type Error = P::Error;

    fn start<E>(self, quic: E) -> Result<SocketAddress, P::Error>
    where
        E: Endpoint<PathHandle = P::PathHandle>,
    {
        let Routed(router, carrier) = self;
        carrier.start(RoutedEndpoint {
            router,
            quic,
            bell: None,
            has_room: true,
        })
    }
}

struct RoutedEndpoint<E> {
    router: Arc<Router>,
    quic: E,
    /// Made at the first poll, which is on the runtime that is to be woken.
    bell: Option<Bell>,
    /// Whether the last turn left room to send more. If not, the carrier gives another once there is.
    has_room: bool,
}

impl<E> Drop for RoutedEndpoint<E> {
    fn drop(&mut self) {
        self.router.finish_all();
    }
}

impl<E: Endpoint> Endpoint for RoutedEndpoint<E> {
    type PathHandle = E::PathHandle;
    type Subscriber = E::Subscriber;

    const ENDPOINT_TYPE: endpoint::Type = E::ENDPOINT_TYPE;

    fn receive<Rx, C>(&mut self, queue: &mut Rx, clock: &C)
    where
        Rx: rx::Queue<Handle = E::PathHandle>,
        C: Clock,
    {
        let router = &self.router;
        self.quic.receive(&mut Incoming { router, queue }, clock);
    }

    fn transmit<Tx, C>(&mut self, queue: &mut Tx, clock: &C)
    where
        Tx: tx::Queue<Handle = E::PathHandle>,
        C: Clock,
    {
        let router = &self.router;
        // A flood of probes must not take the whole queue from the connections.
        for _ in 0..queue.capacity().div_ceil(2) {
            let Some((path, signal)) = router.table.lock().outbox.pop_front() else {
                break;
            };
            // One that finds no room is lost, as it might be on the way.
            _ = queue.push((router.handle::<E::PathHandle>(path), signal.encode()));
            queue.flush();
        }
        for _ in 0..queue.capacity().div_ceil(2) {
            let Some((path, datagram)) = router.table.lock().tunnelled.pop_front() else {
                break;
            };
            _ = queue.push((router.handle::<E::PathHandle>(path), datagram));
        }
        queue.flush();
        self.quic.transmit(&mut Outgoing { router, queue }, clock);
        router.settle_newcomers();
        self.has_room = queue.has_capacity();
    }

    fn poll_wakeups<C: Clock>(
        &mut self,
        context: &mut Context,
        clock: &C,
    ) -> Poll<Result<usize, CloseError>> {
        // There is an endpoint for each pipe, and few for sockets.
        let is_precise = !self.router.is_piped;
        let bell = self.bell.get_or_insert_with(|| Bell::new(is_precise));
        let has_rung = bell.has_rung(&self.router.alarm, context);
        if has_rung {
            self.router.visit_all(Instant::now());
        }
        self.router.sender.register(context.waker());
        let has_more = self.has_room && {
            let table = self.router.table.lock();
            !table.outbox.is_empty() || !table.tunnelled.is_empty()
        };
        match self.quic.poll_wakeups(context, clock) {
            Poll::Pending if has_rung || has_more => Poll::Ready(Ok(1)),
            wakeups => wakeups,
        }
    }

    fn timeout(&self) -> Option<Timestamp> {
        self.quic.timeout()
    }

    fn set_mtu_config(&mut self, config: mtu::Config) {
        self.quic.set_mtu_config(config);
    }

    fn subscriber(&mut self) -> &mut E::Subscriber {
        self.quic.subscriber()
    }
}

impl Router {
    /// Tells the router that its socket is one of IPv6.
    pub(crate) fn use_ipv6_socket(&self) {
        self.has_ipv6_socket.store(true, Ordering::Relaxed);
    }

    /// `path` in the form that the carrier takes.
    fn handle<H: Handle>(&self, path: Path) -> H {
        let mut remote = SocketAddress::from(path.remote);
        if self.has_ipv6_socket() {
            remote = remote.to_ipv6_mapped().into();
        }
        let mut handle = H::from_remote_address(remote.into());
        handle.set_local_address(path.local);
        handle
    }
}

/// The datagrams that have arrived, as QUIC is to see them.
struct Incoming<'a, Q> {
    router: &'a Router,
    queue: &'a mut Q,
}

impl<Q: rx::Queue> rx::Queue for Incoming<'_, Q> {
    type Handle = Q::Handle;

    fn for_each<F: FnMut(datagram::Header<Q::Handle>, &mut [u8])>(&mut self, mut read: F) {
        let router = self.router;
        self.queue.for_each(|mut header, datagram| {
            let mut path = Path::to(canonical(header.path.remote_address().0.into()));
            if !router.dials {
                // A host with several addresses must answer from the one that was called.
                path.local = header.path.local_address();
            }
            if Signal::is_signal(datagram) {
                router.receive_signal(path, datagram);
            } else if let Some(route) = router.admit(path, datagram) {
                let before = route.with(|state| state.path.remote);
                header.path = Handle::from_remote_address(SocketAddress::from(route.alias).into());
                read(header, datagram);
                router.after_reading(&route, before);
            }
        });
    }

    fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }
}

/// Takes what QUIC sends.
struct Outgoing<'a, Q> {
    router: &'a Router,
    queue: &'a mut Q,
}

impl<Q: tx::Queue> tx::Queue for Outgoing<'_, Q> {
    type Handle = Q::Handle;

    const SUPPORTS_ECN: bool = Q::SUPPORTS_ECN;
    const SUPPORTS_PACING: bool = Q::SUPPORTS_PACING;
    const SUPPORTS_FLOW_LABELS: bool = Q::SUPPORTS_FLOW_LABELS;

    fn push<M>(&mut self, message: M) -> Result<tx::Outcome, tx::Error>
    where
        M: tx::Message<Handle = Q::Handle>,
    {
        let alias = SocketAddr::from(message.path_handle().remote_address().0);
        let Some(route) = self.router.route_of(alias) else {
            return discard(message);
        };
        let (path, is_open, is_narrow) = route.with(|state| {
            let is_open = state.stage != Stage::Finished && !state.liveness.is_muted();
            (state.path, is_open, state.liveness.is_narrow())
        });
        if !is_open {
            return discard(message);
        }
        let outcome = self.queue.push(Addressed {
            message,
            handle: self.router.handle(path),
            is_narrow,
        })?;
        route.with(|state| state.count_sent(outcome.len));
        Ok(outcome)
    }

    fn flush(&mut self) {
        self.queue.flush();
    }

    fn capacity(&self) -> usize {
        self.queue.capacity()
    }
}

/// To QUIC the packet is sent, and then lost.
fn discard(mut message: impl tx::Message) -> Result<tx::Outcome, tx::Error> {
    let len = message.write_payload(tx::PayloadBuffer::new(&mut [0; LARGEST_DATAGRAM]), 0)?;
    Ok(tx::Outcome { len, index: 0 })
}

/// One of QUIC's datagrams, with its real addresses.
struct Addressed<M: tx::Message> {
    message: M,
    handle: M::Handle,
    is_narrow: bool,
}

impl<M: tx::Message> tx::Message for Addressed<M> {
    type Handle = M::Handle;

    fn path_handle(&self) -> &M::Handle {
        &self.handle
    }

    fn ecn(&mut self) -> ExplicitCongestionNotification {
        self.message.ecn()
    }

    fn delay(&mut self) -> Duration {
        self.message.delay()
    }

    fn ipv6_flow_label(&mut self) -> u32 {
        self.message.ipv6_flow_label()
    }

    fn can_gso(&self, segment_bytes: usize, segments: usize) -> bool {
        if self.is_narrow {
            segment_bytes >= NARROW_DATAGRAM && self.message.can_gso(LARGEST_DATAGRAM, segments)
        } else {
            self.message.can_gso(segment_bytes, segments)
        }
    }

    fn write_payload(
        &mut self,
        mut buffer: tx::PayloadBuffer,
        segment: usize,
    ) -> Result<usize, tx::Error> {
        if !self.is_narrow {
            return self.message.write_payload(buffer, segment);
        }
        // QUIC fills no more than it is given.
        let mut narrow = [0; NARROW_DATAGRAM];
        let length = self
            .message
            .write_payload(tx::PayloadBuffer::new(&mut narrow), segment)?;
        buffer.write(&narrow[..length])
    }
}
