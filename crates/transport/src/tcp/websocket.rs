//! A [`Pipe`] whose datagrams are the messages of one WebSocket.

use std::io;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use bytes::BytesMut;
use futures_util::{SinkExt, StreamExt};
use tokio::sync::OwnedSemaphorePermit;
use tokio_websockets::{ClientBuilder, Limits, Message, ServerBuilder, WebSocketStream};

use super::socket::Stream;
use crate::pipe::{LARGEST_DATAGRAM, Pipe};

/// Each ping is answered, so a peer that pinged at will and never read would fill our memory.
const FREE_PINGS: u64 = 16;

pub(super) struct WebSocket {
    socket: WebSocketStream<Stream>,
    started: Instant,
    pings: u64,
    /// Its place among the listener's connections.
    _permit: Option<OwnedSemaphorePermit>,
}

impl WebSocket {
    /// The dialler's end.
    pub fn dialled(stream: Stream) -> WebSocket {
        let socket = ClientBuilder::new().limits(limits()).take_over(stream);
        WebSocket::new(socket, None)
    }

    /// The listener's end.
    pub fn accepted(stream: Stream, permit: OwnedSemaphorePermit) -> WebSocket {
        let socket = ServerBuilder::new().limits(limits()).serve(stream);
        WebSocket::new(socket, Some(permit))
    }

    fn new(socket: WebSocketStream<Stream>, permit: Option<OwnedSemaphorePermit>) -> WebSocket {
        WebSocket {
            socket,
            started: Instant::now(),
            pings: 0,
            _permit: permit,
        }
    }
}

fn limits() -> Limits {
    Limits::default().max_payload_len(Some(LARGEST_DATAGRAM))
}

impl Pipe for WebSocket {
    /// The stream would carry datagrams of any size.
    const HAS_FIXED_MTU: bool = true;

    fn poll_receive(&mut self, context: &mut Context) -> Poll<io::Result<Option<BytesMut>>> {
        let message = ready!(self.socket.poll_next_unpin(context));
        let message = message.ok_or(io::ErrorKind::UnexpectedEof)?;
        let message = message.map_err(io::Error::other)?;
        if message.is_binary() {
            return Poll::Ready(Ok(Some(message.into_payload().into())));
        }
        if message.is_close() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        self.pings += u64::from(message.is_ping());
        if self.pings > FREE_PINGS + self.started.elapsed().as_secs() {
            return Poll::Ready(Err(io::Error::other("too many pings")));
        }
        Poll::Ready(Ok(None))
    }

    fn send(&mut self, datagram: BytesMut) -> io::Result<()> {
        let queued = self.socket.start_send_unpin(Message::binary(datagram));
        queued.map_err(io::Error::other)
    }

    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let flushed = self.socket.poll_flush_unpin(context);
        flushed.map_err(io::Error::other)
    }
}
