//! Drives a QUIC endpoint whose datagrams are the messages of one WebSocket.
//!
//! Each WebSocket has an endpoint of its own, with one connection. So the two end together, no
//! caller can send datagrams in another's name, and callers that share a reverse proxy's address
//! have nothing else in common.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use futures_util::{SinkExt, StreamExt};
use s2n_quic_core::endpoint::Endpoint;
use s2n_quic_core::inet::{SocketAddress, datagram};
use s2n_quic_core::io::{rx, tx};
use s2n_quic_core::path::{RemoteAddress, mtu};
use s2n_quic_core::time::{Clock, StdClock};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::{Sleep, sleep};
use tokio_websockets::{ClientBuilder, Limits, Message, ServerBuilder, WebSocketStream};

use super::socket::Stream;
use crate::Line;

/// The stream would carry datagrams of any size, so there is nothing to probe for. Larger ones would
/// save a little on headers, but each would keep a very slow link quiet for seconds.
const MTU: u16 = 1440;
const LARGEST_DATAGRAM: usize = MTU as usize;
/// How many datagrams are read, and how many written, before other tasks have a turn.
const BURST: usize = 16;
/// Each ping is answered, so a peer that pinged at will and never read would fill our memory.
const FREE_PINGS: u64 = 16;
/// Time for QUIC's last packet to leave. The end of the TCP connection would say the same.
const FAREWELL: Duration = Duration::from_secs(1);

/// A WebSocket, ready to be given to s2n-quic in place of a UDP socket.
pub(super) struct Tunnel {
    socket: WebSocketStream<Stream>,
    /// The other end of the TCP connection, which may be a proxy.
    address: SocketAddr,
    runtime: Handle,
    is_wanted: oneshot::Receiver<()>,
    /// Its place among the listener's connections.
    permit: Option<OwnedSemaphorePermit>,
}

/// Closes its tunnel when dropped.
pub(super) struct TunnelGuard {
    _sender: oneshot::Sender<()>,
}

impl TunnelGuard {
    /// Leaves the tunnel open for as long as the QUIC connection in it lasts.
    pub fn keep_for(self, line: &Line) {
        let ending = line.ending();
        tokio::spawn(async move {
            ending.await;
            sleep(FAREWELL).await;
            drop(self);
        });
    }
}

impl Tunnel {
    /// The dialler's end. Its packets are handled on `runtime`.
    pub fn dialled(stream: Stream, address: SocketAddr, runtime: Handle) -> (Tunnel, TunnelGuard) {
        let socket = ClientBuilder::new().limits(limits()).take_over(stream);
        Tunnel::new(socket, address, runtime, None)
    }

    /// The listener's end.
    pub fn accepted(
        stream: Stream,
        address: SocketAddr,
        permit: OwnedSemaphorePermit,
    ) -> (Tunnel, TunnelGuard) {
        let socket = ServerBuilder::new().limits(limits()).serve(stream);
        Tunnel::new(socket, address, Handle::current(), Some(permit))
    }

    fn new(
        socket: WebSocketStream<Stream>,
        address: SocketAddr,
        runtime: Handle,
        permit: Option<OwnedSemaphorePermit>,
    ) -> (Tunnel, TunnelGuard) {
        let (guard, is_wanted) = oneshot::channel();
        let tunnel = Tunnel {
            socket,
            address,
            runtime,
            is_wanted,
            permit,
        };
        (tunnel, TunnelGuard { _sender: guard })
    }
}

fn limits() -> Limits {
    Limits::default().max_payload_len(Some(LARGEST_DATAGRAM))
}

impl s2n_quic::provider::io::Provider for Tunnel {
    type PathHandle = RemoteAddress;
    type Error = io::Error;

    fn start<E>(self, mut endpoint: E) -> io::Result<SocketAddress>
    where
        E: Endpoint<PathHandle = RemoteAddress>,
    {
        let fixed_mtu = || {
            mtu::Config::builder()
                .with_base_mtu(MTU)?
                .with_initial_mtu(MTU)?
                .with_max_mtu(MTU)?
                .build()
        };
        endpoint.set_mtu_config(fixed_mtu().expect("QUIC allows this size"));
        self.runtime.spawn(async move {
            let (_permit, address) = (self.permit, self.address);
            let mut driver = Driver {
                endpoint,
                socket: self.socket,
                path: SocketAddress::from(address).into(),
                clock: StdClock::default(),
                timer: Box::pin(sleep(Duration::ZERO)),
                started: Instant::now(),
                pings: 0,
            };
            tokio::select! {
                Err(error) = poll_fn(|context| driver.poll(context)) => {
                    tracing::debug!(target: crate::LOG, %address, %error, "a WebSocket has ended");
                }
                _ = self.is_wanted => {}
            }
            // Dropping the endpoint fails its connection, if that is still open.
        });
        Ok(SocketAddress::default())
    }
}

struct Driver<E> {
    endpoint: E,
    socket: WebSocketStream<Stream>,
    path: RemoteAddress,
    clock: StdClock,
    timer: Pin<Box<Sleep>>,
    started: Instant,
    pings: u64,
}

impl<E: Endpoint<PathHandle = RemoteAddress>> Driver<E> {
    /// One turn of the event loop. It is ready when the endpoint or the socket has closed.
    fn poll(&mut self, context: &mut Context) -> Poll<io::Result<Infallible>> {
        let mut has_more = self.receive(context)?;
        match self.endpoint.poll_wakeups(context, &self.clock) {
            Poll::Ready(Ok(_)) => has_more = true,
            Poll::Ready(Err(_)) => return Poll::Ready(Err(io::Error::other("QUIC has closed"))),
            Poll::Pending => {}
        }
        has_more |= self.transmit(context)?;
        if let Some(deadline) = self.endpoint.timeout() {
            let wait = deadline.saturating_duration_since(self.clock.get_time());
            self.timer.as_mut().reset((Instant::now() + wait).into());
            has_more |= self.timer.as_mut().poll(context).is_ready();
        }
        if has_more {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Gives the endpoint what has arrived. Tells whether there may be more.
    fn receive(&mut self, context: &mut Context) -> io::Result<bool> {
        for _ in 0..BURST {
            let message = match self.socket.poll_next_unpin(context) {
                Poll::Pending => return Ok(false),
                Poll::Ready(Some(message)) => message.map_err(io::Error::other)?,
                Poll::Ready(None) => return Err(io::ErrorKind::UnexpectedEof.into()),
            };
            if message.is_binary() {
                let mut incoming = Incoming {
                    path: self.path,
                    datagram: Some(message.into_payload().into()),
                };
                self.endpoint.receive(&mut incoming, &self.clock);
            } else if message.is_ping() {
                self.pings += 1;
                if self.pings > FREE_PINGS + self.started.elapsed().as_secs() {
                    return Err(io::Error::other("too many pings"));
                }
            } else if message.is_close() {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
        }
        Ok(true)
    }

    /// Sends what the endpoint has, and runs its timers. Tells whether there may be more.
    fn transmit(&mut self, context: &mut Context) -> io::Result<bool> {
        // QUIC chooses what goes into a packet as late as it can: only once the last has left.
        let is_drained = self.flush(context)?;
        let mut outgoing = Outgoing {
            datagrams: Vec::new(),
            room: if is_drained { BURST } else { 0 },
        };
        self.endpoint.transmit(&mut outgoing, &self.clock);
        if outgoing.datagrams.is_empty() {
            return Ok(false);
        }
        for datagram in outgoing.datagrams {
            let queued = self.socket.start_send_unpin(Message::binary(datagram));
            queued.map_err(io::Error::other)?;
        }
        Ok(self.flush(context)? && outgoing.room == 0)
    }

    /// Tells whether all that was queued is in the kernel. If not, the task is woken when it can be.
    fn flush(&mut self, context: &mut Context) -> io::Result<bool> {
        let flushed = self.socket.poll_flush_unpin(context);
        Ok(flushed.map_err(io::Error::other)?.is_ready())
    }
}

/// One datagram, in the form in which s2n-quic takes them.
struct Incoming {
    path: RemoteAddress,
    datagram: Option<BytesMut>,
}

impl rx::Queue for Incoming {
    type Handle = RemoteAddress;

    fn for_each<F: FnMut(datagram::Header<RemoteAddress>, &mut [u8])>(&mut self, mut receive: F) {
        if let Some(mut datagram) = self.datagram.take() {
            let header = datagram::Header {
                path: self.path,
                ecn: Default::default(),
            };
            receive(header, &mut datagram);
        }
    }

    fn is_empty(&self) -> bool {
        self.datagram.is_none()
    }
}

/// Collects the datagrams that s2n-quic sends.
struct Outgoing {
    datagrams: Vec<BytesMut>,
    room: usize,
}

impl tx::Queue for Outgoing {
    type Handle = RemoteAddress;

    fn push<M>(&mut self, mut message: M) -> Result<tx::Outcome, tx::Error>
    where
        M: tx::Message<Handle = RemoteAddress>,
    {
        if self.room == 0 {
            return Err(tx::Error::AtCapacity);
        }
        let mut datagram = BytesMut::zeroed(LARGEST_DATAGRAM);
        let len = message.write_payload(tx::PayloadBuffer::new(&mut datagram), 0)?;
        datagram.truncate(len);
        let index = self.datagrams.len();
        self.datagrams.push(datagram);
        self.room -= 1;
        Ok(tx::Outcome { len, index })
    }

    fn capacity(&self) -> usize {
        self.room
    }
}
