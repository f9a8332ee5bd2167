//! Drives a QUIC endpoint whose datagrams go through a [`Pipe`], in place of a UDP socket.
//!
//! Each pipe has an endpoint of its own, with one connection. So the two end together, no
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
use s2n_quic_core::endpoint::Endpoint;
use s2n_quic_core::inet::{SocketAddress, datagram};
use s2n_quic_core::io::{rx, tx};
use s2n_quic_core::path::{RemoteAddress, mtu};
use s2n_quic_core::time::{Clock, StdClock};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Sleep, sleep};

use crate::link::Line;

/// Larger datagrams would save a little on headers, but each would keep a very slow link quiet for seconds.
/// QUIC leaves 28 bytes of it for IP and UDP. So a tunnel's datagram still fits a WebSocket with its hop's header.
const MTU: u16 = 1440;
pub const LARGEST_DATAGRAM: usize = MTU as usize;
/// How many datagrams are read, and how many written, before other tasks have a turn.
const BURST: usize = 16;
/// Time for QUIC's last packet to leave. The end of the pipe would say the same.
const FAREWELL: Duration = Duration::from_secs(1);

/// Carries datagrams to and from one peer.
pub trait Pipe: Send + 'static {
    /// Whether it takes [`LARGEST_DATAGRAM`] for certain, so that there is nothing to probe for.
    const HAS_FIXED_MTU: bool;

    /// The next datagram, or `None` if something else has come.
    fn poll_receive(&mut self, context: &mut Context) -> Poll<io::Result<Option<BytesMut>>>;

    fn send(&mut self, datagram: BytesMut) -> io::Result<()>;

    /// It is ready once all that was sent has left.
    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>>;
}

/// A pipe, ready to be given to s2n-quic.
pub struct Piped<P> {
    pipe: P,
    /// Where the pipe first leads, which may be to a proxy or a go-between.
    address: SocketAddr,
    runtime: Handle,
    is_wanted: oneshot::Receiver<()>,
}

/// Closes its pipe, and so the connection in that, when dropped.
pub struct PipeGuard {
    _sender: oneshot::Sender<()>,
}

impl PipeGuard {
    /// Leaves the pipe open for as long as the QUIC connection in it lasts.
    pub(crate) fn keep_for(self, line: &Line) {
        let ending = line.ending();
        tokio::spawn(async move {
            ending.await;
            sleep(FAREWELL).await;
            drop(self);
        });
    }
}

impl<P> Piped<P> {
    /// Its packets are handled on `runtime`.
    pub fn new(pipe: P, address: SocketAddr, runtime: Handle) -> (Piped<P>, PipeGuard) {
        let (guard, is_wanted) = oneshot::channel();
        let piped = Piped {
            pipe,
            address,
            runtime,
            is_wanted,
        };
        (piped, PipeGuard { _sender: guard })
    }
}

impl<P: Pipe> s2n_quic::provider::io::Provider for Piped<P> {
    type PathHandle = RemoteAddress;
    type Error = io::Error;

    fn start<E>(self, mut endpoint: E) -> io::Result<SocketAddress>
    where
        E: Endpoint<PathHandle = RemoteAddress>,
    {
        let sizes = || {
            let mut sizes = mtu::Config::builder();
            if P::HAS_FIXED_MTU {
                sizes = sizes.with_base_mtu(MTU)?.with_initial_mtu(MTU)?;
            }
            sizes.with_max_mtu(MTU)?.build()
        };
        endpoint.set_mtu_config(sizes().expect("QUIC allows this size"));
        self.runtime.spawn(async move {
            let address = self.address;
            let mut driver = Driver {
                endpoint,
                pipe: self.pipe,
                path: SocketAddress::from(address).into(),
                clock: StdClock::default(),
                timer: Box::pin(sleep(Duration::ZERO)),
            };
            tokio::select! {
                Err(error) = poll_fn(|context| driver.poll(context)) => {
                    tracing::debug!(target: crate::LOG, %address, %error, "a WebSocket or a tunnel has ended");
                }
                _ = self.is_wanted => {}
            }
            // Dropping the endpoint fails its connection, if that is still open.
        });
        Ok(SocketAddress::default())
    }
}

struct Driver<E, P> {
    endpoint: E,
    pipe: P,
    path: RemoteAddress,
    clock: StdClock,
    timer: Pin<Box<Sleep>>,
}

impl<E: Endpoint<PathHandle = RemoteAddress>, P: Pipe> Driver<E, P> {
    /// One turn of the event loop. It is ready when the endpoint or the pipe has closed.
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
            let Poll::Ready(datagram) = self.pipe.poll_receive(context)? else {
                return Ok(false);
            };
            let mut incoming = Incoming {
                path: self.path,
                datagram,
            };
            self.endpoint.receive(&mut incoming, &self.clock);
        }
        Ok(true)
    }

    /// Sends what the endpoint has, and runs its timers. Tells whether there may be more.
    fn transmit(&mut self, context: &mut Context) -> io::Result<bool> {
        // QUIC chooses what goes into a packet as late as it can: only once the last has left.
        let is_drained = self.pipe.poll_flush(context)?.is_ready();
        let mut outgoing = Outgoing {
            datagrams: Vec::new(),
            room: if is_drained { BURST } else { 0 },
        };
        self.endpoint.transmit(&mut outgoing, &self.clock);
        if outgoing.datagrams.is_empty() {
            return Ok(false);
        }
        for datagram in outgoing.datagrams {
            self.pipe.send(datagram)?;
        }
        Ok(self.pipe.poll_flush(context)?.is_ready() && outgoing.room == 0)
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
