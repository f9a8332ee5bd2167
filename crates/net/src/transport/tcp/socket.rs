//! A TCP socket that is tuned for short messages among long transfers, and counts what it costs.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// What the other end may send before it has finished QUIC's handshake.
const MOST_UNPROVEN_BYTES: u64 = 512 << 10;

/// The bytes and packets of one attempt at a connection. The kernel does not tell how it cut the
/// bytes into packets, so each read and write counts as one, with an acknowledgement in return.
#[derive(Debug, Default)]
pub struct Usage {
    sent: AtomicU64,
    received: AtomicU64,
    packets: AtomicU64,
}

impl Usage {
    /// IPv4's header, and TCP's with its usual options.
    const HEADER_BYTES: u64 = 60;

    /// The payload that was written.
    pub fn bytes_sent(&self) -> u64 {
        self.sent.load(Ordering::Relaxed)
    }

    /// The payload that was read.
    pub fn bytes_received(&self) -> u64 {
        self.received.load(Ordering::Relaxed)
    }

    /// An estimate of what a data plan is charged, both ways.
    pub fn cost(&self) -> u64 {
        let headers = self.packets.load(Ordering::Relaxed) * Self::HEADER_BYTES;
        self.bytes_sent() + self.bytes_received() + headers
    }

    pub(super) fn add_packets(&self, count: u64) {
        self.packets.fetch_add(count, Ordering::Relaxed);
    }
}

/// Limits what a [`Socket`] reads, until it is lifted.
#[derive(Clone)]
pub(super) struct ReadLimit(Arc<AtomicU64>);

impl ReadLimit {
    pub fn lift(&self) {
        self.0.store(u64::MAX, Ordering::Relaxed);
    }
}

pub(super) struct Socket {
    stream: TcpStream,
    usage: Arc<Usage>,
    limit: ReadLimit,
    received: u64,
}

impl Socket {
    pub fn new(stream: TcpStream, usage: Arc<Usage>) -> io::Result<(Socket, ReadLimit)> {
        stream.set_nodelay(true)?;
        tune(&stream);
        let limit = ReadLimit(Arc::new(MOST_UNPROVEN_BYTES.into()));
        let socket = Socket {
            stream,
            usage,
            limit: limit.clone(),
            received: 0,
        };
        Ok((socket, limit))
    }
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
        if self.received > self.limit.0.load(Ordering::Relaxed) {
            return Poll::Ready(Err(io::Error::other("too much came before a handshake")));
        }
        let filled = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let count = (buffer.filled().len() - filled) as u64;
        self.received += count;
        self.usage.received.fetch_add(count, Ordering::Relaxed);
        self.usage.add_packets(2);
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
        self.usage.sent.fetch_add(count as u64, Ordering::Relaxed);
        self.usage.add_packets(2);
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
