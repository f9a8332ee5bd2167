//! Takes calls by TCP, and keeps strangers from using up the node's memory or its open files.
//!
//! A caller is *pending* until it has finished QUIC's handshake. It then has limits on its time and
//! its bytes, and makes way when too many are pending. There is no limit for one address, because
//! a whole fleet may be behind one reverse proxy.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use siding_platform::sockets::share_of_descriptors_below;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::http;
use super::socket::{self, Socket, buffered};
use super::websocket::WebSocket;
use crate::pipe::Piped;
use crate::{HANDSHAKE_LIMIT, Identity, Link, Listener, Transport};

const MOST_CONNECTIONS: usize = 8192;
const MOST_PENDING: usize = 2048;
/// Connections that the kernel holds until they are accepted. A fleet may all call at once.
const BACKLOG: u32 = 4096;
/// The request is one packet, and is sent at once. This allows for losing it twice on a slow link.
const REQUEST_LIMIT: Duration = Duration::from_secs(20);
/// Accepting fails while the process has no file to spare, and would fail again at once.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

/// Takes calls from peers by TCP, until it is dropped.
pub struct TcpListener {
    links: mpsc::Receiver<Link>,
    task: AbortHandle,
    is_paused: Arc<AtomicBool>,
}

impl TcpListener {
    /// Listens at `address`, and keeps at most `most_sockets` open. Must be
    /// called inside a Tokio runtime, which then handles the packets.
    pub fn new(
        address: SocketAddr,
        identity: &Identity,
        most_sockets: usize,
    ) -> io::Result<TcpListener> {
        let socket = socket::open(address)?;
        // A restarted node finds its old connections lingering. On Windows they are no obstacle,
        // and this option would let another program take the port.
        socket.set_reuseaddr(cfg!(unix))?;
        socket.bind(address)?;
        let (sender, links) = mpsc::channel(1);
        let most_sockets = most_sockets.clamp(2, MOST_CONNECTIONS);
        let is_paused = Arc::<AtomicBool>::default();
        let acceptor = Acceptor {
            is_paused: is_paused.clone(),
            socket: socket.listen(BACKLOG)?,
            identity: identity.clone(),
            permits: Arc::new(Semaphore::new(most_sockets)),
            pending: VecDeque::new(),
            most_pending: MOST_PENDING.min(most_sockets / 2),
            links: sender,
        };
        let task = tokio::spawn(acceptor.run()).abort_handle();
        Ok(TcpListener {
            links,
            task,
            is_paused,
        })
    }

    /// While paused, it closes each new connection without a word.
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.store(is_paused, Ordering::Relaxed);
    }

    /// The next peer that has finished its handshake, or `None` if the runtime is stopping.
    pub async fn accept(&mut self) -> Option<Link> {
        self.links.recv().await
    }
}

impl Drop for TcpListener {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Acceptor {
    socket: tokio::net::TcpListener,
    identity: Identity,
    is_paused: Arc<AtomicBool>,
    /// One for each open socket.
    permits: Arc<Semaphore>,
    /// Oldest first, with each caller's [`network`]. Some may have finished.
    pending: VecDeque<(IpAddr, AbortHandle)>,
    most_pending: usize,
    links: mpsc::Sender<Link>,
}

/// Whether `stream` has one of the last eighth of the process's file descriptors, which are for the store. Callers and
/// SQL clients are each kept well below that, but not the two together.
fn takes_spare_descriptor(stream: &tokio::net::TcpStream) -> bool {
    share_of_descriptors_below(stream) >= 7.0 / 8.0
}

impl Acceptor {
    async fn run(mut self) {
        loop {
            let Ok((stream, caller)) = self.socket.accept().await else {
                sleep(PAUSE_AFTER_ERROR).await;
                continue;
            };
            if self.is_paused.load(Ordering::Relaxed) {
                continue;
            }
            self.make_room();
            if takes_spare_descriptor(&stream) {
                continue;
            }
            // While all are taken, callers wait in the kernel's backlog.
            let permit = self.permits.clone().acquire_owned().await;
            let permit = permit.expect("the semaphore is never closed");
            let (identity, links) = (self.identity.clone(), self.links.clone());
            let task = tokio::spawn(async move {
                match handshake(stream, caller, &identity, permit).await {
                    Ok(link) => _ = links.send(link).await,
                    Err(error) => {
                        tracing::debug!(target: crate::LOG, %caller, %error, "a call by TCP came to nothing")
                    }
                }
            });
            self.pending
                .push_back((network(caller), task.abort_handle()));
        }
    }

    /// If too many are pending, ends the oldest of the network that has the most. A member is
    /// through in a moment, and a flood from one place then displaces only itself.
    fn make_room(&mut self) {
        if self.pending.len() < self.most_pending && self.permits.available_permits() > 0 {
            return;
        }
        self.pending.retain(|(_, task)| !task.is_finished());
        if self.pending.len() < self.most_pending && self.permits.available_permits() > 0 {
            return;
        }
        let mut counts = HashMap::<IpAddr, usize>::new();
        for (network, _) in &self.pending {
            *counts.entry(*network).or_default() += 1;
        }
        let most = counts.values().max();
        let is_busiest = |(network, _): &(IpAddr, _)| counts.get(network) == most;
        if let Some(oldest) = self.pending.iter().position(is_busiest)
            && let Some((_, task)) = self.pending.remove(oldest)
        {
            task.abort();
        }
    }
}

/// What one caller is likely to have to itself: an IPv4 address, or 64 bits of IPv6.
fn network(caller: SocketAddr) -> IpAddr {
    match caller.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

async fn handshake(
    stream: TcpStream,
    caller: SocketAddr,
    identity: &Identity,
    permit: OwnedSemaphorePermit,
) -> io::Result<Link> {
    let (socket, proof) = Socket::new(stream, Arc::default())?;
    let mut stream = buffered(socket);
    timeout(REQUEST_LIMIT, http::accept_upgrade(&mut stream)).await??;
    let socket = WebSocket::accepted(stream, permit);
    let (pipe, guard) = Piped::new(socket, caller, Handle::current());
    let mut listener = Listener::over(pipe, identity, Transport::Tcp)?;
    let link = timeout(HANDSHAKE_LIMIT, listener.accept()).await?;
    let link = link.ok_or(io::ErrorKind::UnexpectedEof)?;
    proof.give();
    guard.keep_for(&link.line);
    Ok(link)
}
