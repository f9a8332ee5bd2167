//! One QUIC connection, as eight *lanes* of frames in each direction, and the watch for its silence.
//!
//! Each lane is a one-way stream, so a transfer of rows never stands in front of a short message.
//!
//! ```text
//! frame:  | length: LEB128, 1-5 bytes | that many bytes |
//! ```

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use s2n_quic::Connection;
use s2n_quic::connection::{Handle, StreamAcceptor};
use s2n_quic::stream::{ReceiveStream, SendStream};

use crate::carrier::Transport;
use crate::liveness::Contact;
use crate::meter::Meter;
use crate::route::{Reading, Route, Stage};
use crate::router::Router;

/// Those of [`Lanes`], and two that the peer learns of when they are first used.
pub const LANES: u64 = 8;

/// The lanes of one direction.
pub struct Lanes<T> {
    /// Sync's short messages.
    pub control: T,
    /// Sync's rows.
    pub bulk: T,
    /// Strict mode's requests and answers.
    pub strict: T,
    /// Large values.
    pub blobs: BlobLanes<T>,
    /// The hello, and later a farewell.
    pub greeting: T,
}

/// The lanes of one direction that are about large values.
pub struct BlobLanes<T> {
    /// Questions, answers and requests.
    pub control: T,
    /// The bytes. The receiver asks for only as many as keep the link full.
    pub data: T,
}

/// A connection that has finished its handshake.
pub struct Link {
    pub line: Line,
    acceptor: StreamAcceptor,
}

impl Link {
    pub(crate) fn new(connection: Connection, router: Arc<Router>) -> io::Result<Link> {
        let (route, peer_key) = connection
            .query_event_context(|meter: &Meter| (meter.route.clone(), meter.peer_key))
            .map_err(io::Error::other)?;
        let route = route.ok_or_else(closed)?;
        let peer_key = peer_key.ok_or_else(|| io::Error::other("the peer showed no key"))?;
        let (handle, acceptor) = connection.split();
        let handle = Arc::new(handle);
        let address = route.update(|state| {
            if state.stage == Stage::Handshaking {
                state.stage = Stage::Established;
            }
            state.handle = Arc::downgrade(&handle);
            state.path.remote
        });
        Ok(Link {
            line: Line {
                peer_key,
                address,
                dialled: router.dials,
                is_named: router.dials,
                transport: router.transport,
                is_tunnelled: false,
                handle,
                route,
                router,
            },
            acceptor,
        })
    }

    /// Opens our lanes. The peer learns of them all with the first frame of the last, which is the hello.
    pub async fn open_lanes(&mut self) -> io::Result<Lanes<FrameWriter>> {
        let open = async || self.line.open_lane().await;
        Ok(Lanes {
            control: open().await?,
            bulk: open().await?,
            strict: open().await?,
            blobs: BlobLanes {
                control: open().await?,
                data: open().await?,
            },
            greeting: open().await?,
        })
    }

    /// Waits for the peer's lanes.
    pub async fn accept_lanes(&mut self) -> io::Result<Lanes<FrameReader>> {
        let mut accept = async || self.accept_lane().await;
        Ok(Lanes {
            control: accept().await?,
            bulk: accept().await?,
            strict: accept().await?,
            blobs: BlobLanes {
                control: accept().await?,
                data: accept().await?,
            },
            greeting: accept().await?,
        })
    }

    /// Waits for the peer's next lane. One that follows the greeting comes with its first frame, or a later lane's.
    pub async fn accept_lane(&mut self) -> io::Result<FrameReader> {
        let stream = self.acceptor.accept_receive_stream().await?;
        Ok(FrameReader {
            stream: stream.ok_or_else(closed)?,
            unread: Bytes::new(),
        })
    }
}

/// The shared view of a connection: who is there, how it is doing, and the means to end it.
#[derive(Clone)]
pub struct Line {
    pub peer_key: [u8; 32],
    /// Where the peer was at the handshake.
    pub address: SocketAddr,
    /// Whether this node made the call.
    pub dialled: bool,
    /// Whether it made the call to an address that its operator gave, rather than to one it found.
    pub is_named: bool,
    /// For a tunnel it is TCP if either hop's is.
    pub transport: Transport,
    /// Whether another node passes its packets on. `address` is then that node's.
    pub is_tunnelled: bool,
    handle: Arc<Handle>,
    pub(crate) route: Arc<Route>,
    pub(crate) router: Arc<Router>,
}

impl Line {
    /// Opens our next lane. Nodes of other releases know only those up to the greeting, and must be able to read that.
    pub async fn open_lane(&self) -> io::Result<FrameWriter> {
        let stream = Handle::clone(&self.handle).open_send_stream().await?;
        Ok(FrameWriter {
            stream,
            check: None,
        })
    }

    pub fn reading(&self) -> Reading {
        self.route.reading()
    }

    /// What `siding.peers` says that it travels by.
    pub fn carrier_name(&self) -> &'static str {
        if self.is_tunnelled {
            "tunnel"
        } else {
            self.transport.name()
        }
    }

    /// Where the peer is now.
    pub fn present_address(&self) -> SocketAddr {
        self.route.with(|state| state.path.remote)
    }

    /// Whether the peer has stopped answering, so that others should take its place.
    pub fn is_silent(&self) -> bool {
        *self.route.contact.borrow() >= Contact::Silent
    }

    /// Whether the silence has lasted too long to be bad luck. The connection may still come back.
    pub fn is_lost(&self) -> bool {
        *self.route.contact.borrow() >= Contact::Lost
    }

    /// Whether the connection has closed, or is given up.
    pub fn has_ended(&self) -> bool {
        *self.route.contact.borrow() == Contact::Ended
    }

    /// Waits until [`Line::is_silent`].
    pub async fn until_silent(&self) {
        self.until(|contact| contact >= Contact::Silent).await;
    }

    /// The same, but a silence counts even if it is over by the time that the caller's task runs again.
    pub async fn until_has_been_silent(&self) {
        let mut contacts = self.route.contact.subscribe();
        if *contacts.borrow() == Contact::Heard {
            _ = contacts.changed().await;
        }
    }

    /// Waits until [`Line::is_lost`].
    pub async fn until_lost(&self) {
        self.until(|contact| contact >= Contact::Lost).await;
    }

    /// Waits until the peer is not silent, which may be never.
    pub async fn until_heard(&self) {
        self.until(|contact| contact == Contact::Heard).await;
    }

    /// Waits until [`Line::has_ended`]. Unlike a `Line`, the future does not keep the connection open.
    pub(crate) fn ending(&self) -> impl Future<Output = ()> + Send + use<> {
        let mut contacts = self.route.contact.subscribe();
        async move {
            _ = contacts
                .wait_for(|contact| *contact == Contact::Ended)
                .await
        }
    }

    async fn until(&self, is_awaited: impl Fn(Contact) -> bool) {
        let mut contacts = self.route.contact.subscribe();
        _ = contacts.wait_for(|contact| is_awaited(*contact)).await;
    }

    /// Gives the connection up unless the peer answers promptly: it seems to have restarted.
    pub fn doubt(&self) {
        self.route
            .update(|state| state.liveness.doubt(Instant::now()));
        self.route.send_ping();
    }

    /// Asks at once whether the peer is still to be reached: the network has changed.
    pub fn probe(&self) {
        self.route.update(|state| state.liveness.hurry());
    }

    /// Gives up a round trip or two of a long path's rate, so that no short message waits behind a first window's losses.
    pub fn start_gently(&self) {
        self.route.with(|state| state.starts_gently = true);
    }

    /// The peer is admitted, so the connection's bytes no longer count as dialling.
    pub fn end_dialling(&self) {
        self.route.with(|state| state.end_dialling());
    }

    /// Waits until the peer has sent more than `bytes`. QUIC buffers what nobody reads, up to the lanes' windows.
    pub async fn received_more_than(&self, bytes: u64) {
        while self.reading().bytes_received <= bytes {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    pub fn close(&self) {
        self.handle.close(0u32.into());
    }

    /// Waits until the connection has closed, or is given up.
    pub async fn watch(&self) -> io::Error {
        self.until(|contact| contact == Contact::Ended).await;
        if self.route.with(|state| state.liveness.is_muted()) {
            io::Error::new(io::ErrorKind::TimedOut, "the peer fell silent")
        } else {
            closed()
        }
    }
}

/// The sending end of a lane.
pub struct FrameWriter {
    stream: SendStream,
    check: Option<Box<FrameCheck>>,
}

type FrameCheck = dyn Fn(&[u8]) -> io::Result<()> + Send + Sync;

impl FrameWriter {
    /// From now on, a frame that fails `check` is not written.
    pub fn check_with(&mut self, check: impl Fn(&[u8]) -> io::Result<()> + Send + Sync + 'static) {
        self.check = Some(Box::new(check));
    }

    /// Queues a frame, waiting while the lane's buffer is full.
    pub async fn write(&mut self, frame: Bytes) -> io::Result<()> {
        if let Some(check) = &self.check {
            check(&frame)?;
        }
        let mut header = BytesMut::with_capacity(5);
        let mut length = frame.len();
        while length >= 0x80 {
            header.put_u8(length as u8 | 0x80);
            length >>= 7;
        }
        header.put_u8(length as u8);
        Ok(self
            .stream
            .send_vectored(&mut [header.freeze(), frame])
            .await?)
    }

    /// Waits until the peer has acknowledged all that was written.
    pub async fn flush(&mut self) -> io::Result<()> {
        Ok(self.stream.flush().await?)
    }
}

/// The receiving end of a lane.
pub struct FrameReader {
    stream: ReceiveStream,
    unread: Bytes,
}

impl FrameReader {
    /// The next frame. Memory is taken as its bytes arrive, never on the strength of its length alone.
    pub async fn read(&mut self, limit: usize) -> io::Result<Bytes> {
        let length = self.read_length(limit).await?;
        self.read_body(length).await
    }

    /// The second half of [`FrameReader::read`].
    pub async fn read_body(&mut self, length: usize) -> io::Result<Bytes> {
        if self.unread.len() >= length {
            return Ok(self.unread.split_to(length));
        }
        let mut frame = BytesMut::new();
        self.read_rest(&mut frame, length).await?;
        Ok(frame.freeze())
    }

    /// Adds to `frame` until it has `length` bytes. If this is cancelled, `frame` has all that had
    /// arrived.
    pub async fn read_rest(&mut self, frame: &mut BytesMut, length: usize) -> io::Result<()> {
        while frame.len() < length {
            self.fill().await?;
            let count = self.unread.len().min(length - frame.len());
            frame.put(self.unread.split_to(count));
        }
        Ok(())
    }

    /// The first half of [`FrameReader::read`], for a caller that must make room for the frame.
    pub async fn read_length(&mut self, limit: usize) -> io::Result<usize> {
        let mut length = 0;
        for shift in [0, 7, 14, 21, 28] {
            self.fill().await?;
            let byte = self.unread.get_u8();
            length |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 && length <= limit {
                return Ok(length);
            } else if byte < 0x80 {
                break;
            }
        }
        Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("the peer sent a frame of more than {limit} bytes"),
        ))
    }

    /// Waits until there is something to read.
    pub async fn fill(&mut self) -> io::Result<()> {
        while self.unread.is_empty() {
            self.unread = self.stream.receive().await?.ok_or_else(closed)?;
        }
        Ok(())
    }
}

fn closed() -> io::Error {
    io::Error::new(
        io::ErrorKind::ConnectionReset,
        "the peer closed the connection",
    )
}
