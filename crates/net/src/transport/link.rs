//! One QUIC connection, as six *lanes* of frames in each direction, and the watch for its silence.
//!
//! Each lane is a one-way stream, so a transfer of rows never stands in front of a short message.
//!
//! ```text
//! frame:  | length: LEB128, 1-5 bytes | that many bytes |
//! ```

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use s2n_quic::Connection;
use s2n_quic::connection::{Handle, StreamAcceptor};
use s2n_quic::stream::{ReceiveStream, SendStream};

use super::congestion::PROBE_INTERVAL;
use super::meter::{Meter, Reading};

pub const LANES: u64 = 6;

/// How often the dialler of an idle connection asks for a sign of life.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// After this much silence a connection is closed. Transfers resume, so a wrong guess costs little.
const SILENCE_LIMIT: Duration = Duration::from_secs(5);

/// What carries a connection's packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// A UDP socket.
    Udp,
    /// A WebSocket.
    Tcp,
}

impl Transport {
    /// What `siding.peers` calls it.
    pub fn name(self) -> &'static str {
        match self {
            Transport::Udp => "udp",
            Transport::Tcp => "tcp",
        }
    }
}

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
    pub(super) fn new(
        connection: Connection,
        dialled: bool,
        transport: Transport,
    ) -> io::Result<Link> {
        let meter = connection
            .query_event_context(|meter: &Meter| meter.clone())
            .map_err(io::Error::other)?;
        let peer_key = meter
            .lock()
            .peer_key
            .ok_or_else(|| io::Error::other("the peer showed no key"))?;
        let address = connection.remote_addr()?;
        let (handle, acceptor) = connection.split();
        Ok(Link {
            line: Line {
                peer_key,
                address,
                dialled,
                transport,
                handle,
                meter,
                doubted: Arc::default(),
            },
            acceptor,
        })
    }

    /// Opens our lanes. The peer learns of them all with the first frame of the last, which is the hello.
    pub async fn open_lanes(&mut self) -> io::Result<Lanes<FrameWriter>> {
        let mut open = async || self.line.handle.open_send_stream().await.map(FrameWriter);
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
        let mut accept = async || -> io::Result<FrameReader> {
            let stream = self
                .acceptor
                .accept_receive_stream()
                .await?
                .ok_or_else(closed)?;
            Ok(FrameReader {
                stream,
                unread: Bytes::new(),
            })
        };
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
}

/// The shared view of a connection: who is there, how it is doing, and the means to end it.
#[derive(Clone)]
pub struct Line {
    pub peer_key: [u8; 32],
    pub address: SocketAddr,
    /// Whether this node made the call.
    pub dialled: bool,
    pub transport: Transport,
    handle: Handle,
    meter: Meter,
    doubted: Arc<AtomicBool>,
}

impl Line {
    pub fn reading(&self) -> Reading {
        *self.meter.lock()
    }

    /// Whether a heartbeat is overdue, so that it is worth dialling again beside this connection.
    pub fn is_silent(&self) -> bool {
        self.until_silent().is_zero()
    }

    /// Whether the silence has lasted too long to be a lost packet or two.
    pub fn is_lost(&self) -> bool {
        let reading = self.reading();
        reading.heard_at.elapsed() > 2 * (HEARTBEAT + reading.round_trip)
    }

    /// Waits until [`Line::is_silent`].
    pub async fn missed_heartbeat(&self) {
        while !self.is_silent() {
            tokio::time::sleep(self.until_silent()).await;
        }
    }

    /// Waits until [`Line::is_silent`], and a lost packet has had time to be sent again and answered.
    pub async fn missed_retransmission(&self) {
        loop {
            self.missed_heartbeat().await;
            let reading = self.reading();
            let left = recovery_time(&reading).saturating_sub(reading.heard_at.elapsed());
            if left.is_zero() {
                return;
            }
            tokio::time::sleep(left).await;
        }
    }

    fn until_silent(&self) -> Duration {
        let reading = self.reading();
        (HEARTBEAT + reading.round_trip + 2 * PROBE_INTERVAL)
            .saturating_sub(reading.heard_at.elapsed())
    }

    /// Gives the connection up at its first missed heartbeat: its peer seems to have restarted.
    pub fn doubt(&self) {
        self.doubted.store(true, Ordering::Relaxed);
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

    /// Pings whenever the peer has been quiet for too long, and returns when it is to be given up.
    ///
    /// In an outage the pings go on at a steady rate. The first to get through is acknowledged, which tells QUIC that
    /// all before it was lost, so a transfer restarts within a round trip of the link's return.
    pub async fn watch(&self) -> io::Error {
        let mut handle = self.handle.clone();
        loop {
            let reading = self.reading();
            let quiet = reading.heard_at.elapsed();
            let doubted = self.doubted.load(Ordering::Relaxed);
            let limit = (SILENCE_LIMIT + 2 * reading.round_trip).max(recovery_time(&reading));
            if quiet > limit || (doubted && self.is_silent()) {
                return io::Error::new(io::ErrorKind::TimedOut, "the peer fell silent");
            }
            let busy = reading
                .busy_at
                .is_some_and(|at| at + reading.round_trip / 2 > reading.heard_at);
            let patience = match (busy, self.dialled) {
                (true, _) => reading.round_trip + PROBE_INTERVAL,
                (false, true) => HEARTBEAT,
                (false, false) => HEARTBEAT + reading.round_trip + PROBE_INTERVAL,
            };
            let pause = if quiet < patience {
                patience - quiet
            } else if let Err(error) = handle.ping() {
                return error.into();
            } else if busy || quiet > patience + reading.round_trip {
                PROBE_INTERVAL + Duration::from_millis(2)
            } else {
                reading.round_trip + 2 * PROBE_INTERVAL
            };
            tokio::time::sleep_until((Instant::now() + pause).into()).await;
        }
    }
}

/// How long one lost packet can keep a connection quiet. QUIC sends the last flight of a handshake
/// again after three round trips, and the answer takes a fourth.
fn recovery_time(reading: &Reading) -> Duration {
    4 * reading.round_trip + 2 * PROBE_INTERVAL
}

/// The sending end of a lane.
pub struct FrameWriter(SendStream);

impl FrameWriter {
    /// Queues a frame, waiting while the lane's buffer is full.
    pub async fn write(&mut self, frame: Bytes) -> io::Result<()> {
        let mut header = BytesMut::with_capacity(5);
        let mut length = frame.len();
        while length >= 0x80 {
            header.put_u8(length as u8 | 0x80);
            length >>= 7;
        }
        header.put_u8(length as u8);
        Ok(self.0.send_vectored(&mut [header.freeze(), frame]).await?)
    }

    /// Waits until the peer has acknowledged all that was written.
    pub async fn flush(&mut self) -> io::Result<()> {
        Ok(self.0.flush().await?)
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
