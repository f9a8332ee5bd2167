//! A TCP socket that is tuned for short messages among long transfers, and counts what it costs.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};

use crate::DiallingBytes;

/// What the other end may send before it has finished QUIC's handshake.
const MOST_UNPROVEN_BYTES: u64 = 512 << 10;

/// What attempts at a connection have cost, up to the end of QUIC's handshake.
#[derive(Debug, Default)]
pub struct Usage {
    /// The payload is added to this too.
    dialling: Arc<DiallingBytes>,
    cost: AtomicU64,
}

impl Usage {
    /// IPv4's header, and TCP's with its usual options.
    const HEADER_BYTES: u64 = 60;

    /// Starts from nothing.
    pub fn new(dialling: Arc<DiallingBytes>) -> Usage {
        let cost = AtomicU64::new(0);
        Usage { dialling, cost }
    }

    /// An estimate of what a data plan is charged, both ways.
    pub fn cost(&self) -> u64 {
        self.cost.load(Ordering::Relaxed)
    }

    pub(super) fn add_packets(&self, count: u64) {
        self.cost
            .fetch_add(count * Self::HEADER_BYTES, Ordering::Relaxed);
    }

    /// The kernel does not tell how it cut the bytes into packets. So each read and write counts
    /// as full packets, each with an acknowledgement in return.
    fn add_payload(&self, counter: &AtomicU64, bytes: u64) {
        counter.fetch_add(bytes, Ordering::Relaxed);
        self.cost.fetch_add(bytes, Ordering::Relaxed);
        self.add_packets(2 * bytes.div_ceil(1400));
    }
}

/// Tells a [`Socket`] when its other end has finished QUIC's handshake. Until then, what it reads is
/// limited, and its bytes count as dialling.
#[derive(Clone, Default)]
pub(super) struct Proof(Arc<AtomicBool>);

impl Proof {
    pub fn give(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    fn is_given(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

pub(super) struct Socket {
    stream: TcpStream,
    usage: Arc<Usage>,
    proof: Proof,
    received: u64,
}

impl Socket {
    pub fn new(stream: TcpStream, usage: Arc<Usage>) -> io::Result<(Socket, Proof)> {
        stream.set_nodelay(true)?;
        tune(&stream);
        let proof = Proof::default();
        let socket = Socket {
            stream,
            usage,
            proof: proof.clone(),
            received: 0,
        };
        Ok((socket, proof))
    }
}

/// A socket that can be connected or bound to `address`.
pub(super) fn open(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    // TCP relies on ICMP to find a narrow hop, and where that is blocked it sends large segments for
    // ever. These fit an MTU of 1280. The other end is told, and keeps to the size too.
    #[cfg(unix)]
    {
        _ = socket2::SockRef::from(&socket).set_tcp_mss(1220);
    }
    Ok(socket)
}

/// Sets options that only help, so a kernel that refuses them is no error.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn tune(stream: &TcpStream) {
    let socket = socket2::SockRef::from(stream);
    // What the kernel has taken cannot be overtaken, so it is to take little that it cannot send.
    _ = socket.set_tcp_notsent_lowat(16 << 10);
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn tune(_: &TcpStream) {}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.proof.is_given() {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        if self.received > MOST_UNPROVEN_BYTES {
            return Poll::Ready(Err(io::Error::other("too much came before a handshake")));
        }
        let filled = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let count = (buffer.filled().len() - filled) as u64;
        self.received += count;
        self.usage.add_payload(&self.usage.dialling.received, count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        if !self.proof.is_given() {
            self.usage
                .add_payload(&self.usage.dialling.sent, count as u64);
        }
        Poll::Ready(Ok(count))
    }

    /// Otherwise each message's header would leave in a packet of its own.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// A socket with any layers on top.
pub(super) trait Layers: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Layers for T {}

/// Reading a header must not take the bytes that follow it, so the top layer is always a buffer.
pub(super) type Stream = tokio::io::BufReader<Box<dyn Layers>>;

pub(super) fn buffered(layers: impl Layers + 'static) -> Stream {
    Stream::with_capacity(2048, Box::new(layers))
}
