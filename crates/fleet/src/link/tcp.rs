//! TCP beside a link's UDP, for nodes that fall back to it.
//!
//! Bytes wait while the link is cut their way, as they would in the sender's kernel. The profile's
//! rate, delay and loss do not apply: a [`ShapedCable`](super::ShapedCable) is for that.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::{Direction, RUNTIME, Shared};

/// How often bytes that wait look whether the link is back.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Passes TCP connections from a link's address to its target. They are reset when it is dropped.
pub struct TcpRelay {
    state: Arc<State>,
    _task: JoinSet<()>,
}

struct State {
    link: Arc<Shared>,
    /// A connection hangs once this has changed since it began.
    hangs: AtomicU32,
    reset: Notify,
    bytes: AtomicU64,
}

impl TcpRelay {
    pub(super) fn start(
        address: SocketAddr,
        target: SocketAddr,
        link: Arc<Shared>,
    ) -> io::Result<Self> {
        let _runtime = RUNTIME.enter();
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let state = Arc::new(State {
            link,
            hangs: AtomicU32::new(0),
            reset: Notify::new(),
            bytes: AtomicU64::new(0),
        });
        let mut task = JoinSet::new();
        task.spawn(accept(
            TcpListener::from_std(listener)?,
            target,
            state.clone(),
        ));
        Ok(Self { state, _task: task })
    }

    /// The present connections stay open and pass nothing more, as when a NAT has forgotten them.
    pub fn hang(&self) {
        self.state.hangs.fetch_add(1, Relaxed);
    }

    /// Resets the present connections at both ends.
    pub fn reset(&self) {
        self.state.reset.notify_waiters();
    }

    /// What it has passed, in both directions together.
    pub fn bytes(&self) -> u64 {
        self.state.bytes.load(Relaxed)
    }
}

async fn accept(listener: TcpListener, target: SocketAddr, state: Arc<State>) {
    let mut connections = JoinSet::new();
    while let Ok((front, _)) = listener.accept().await {
        while connections.try_join_next().is_some() {}
        connections.spawn(relay(front, target, state.clone()));
    }
}

async fn relay(mut front: TcpStream, target: SocketAddr, state: Arc<State>) -> io::Result<()> {
    let (reset, hangs) = (state.reset.notified(), state.hangs.load(Relaxed));
    let mut back = TcpStream::connect(target).await?;
    for stream in [&front, &back] {
        stream.set_nodelay(true)?;
        // Closing then resets the connection.
        rustix::net::sockopt::set_socket_linger(stream, Some(Duration::ZERO))?;
    }
    let ((from_front, to_front), (from_back, to_back)) = (front.split(), back.split());
    tokio::select! {
        outcome = copy(from_front, to_back, Direction::Up, &state, hangs) => outcome,
        outcome = copy(from_back, to_front, Direction::Down, &state, hangs) => outcome,
        () = reset => Ok(()),
    }
}

async fn copy(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    direction: Direction,
    state: &State,
    hangs: u32,
) -> io::Result<()> {
    let is_passable = || {
        let now = state.link.started.elapsed();
        state.hangs.load(Relaxed) == hangs && state.link.model.lock().is_up(now, direction)
    };
    let mut buffer = vec![0; 16 << 10];
    loop {
        // The other end does not learn of a close or a reset either, until the link is passable.
        let size = from.read(&mut buffer).await;
        while !is_passable() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let size = size?;
        if size == 0 {
            return Ok(());
        }
        to.write_all(&buffer[..size]).await?;
        state.bytes.fetch_add(size as u64, Relaxed);
    }
}
