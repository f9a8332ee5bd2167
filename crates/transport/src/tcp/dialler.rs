//! One attempt to reach a peer by TCP, from the first packet to the end of QUIC's handshake.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::{TcpStream, lookup_host};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::address::{HostPort, PeerAddress, Proxy, Scheme};
use super::certificates::Certificates;
use super::http;
use super::socket::{self, Socket, Usage, buffered};
use super::websocket::WebSocket;
use crate::pipe::Piped;
use crate::timer::{sleep, timeout};
use crate::{Dialler, Identity, Link, OtherFleet, Transport};

/// The kernel's pauses between SYNs double, so after this long a fresh attempt finds a link sooner.
const CONNECT_LIMIT: Duration = Duration::from_secs(8);
/// How many SYNs Linux sends in that time, the first five of them a second apart.
const MOST_SYNS: u64 = 7;
/// How long one of a name's addresses has before the next is tried beside it (RFC 8305).
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
const MOST_ADDRESSES: usize = 4;
/// How long a name's addresses are used for. A look-up costs bytes, and starts a thread.
const LOOKUP_LIFETIME: Duration = Duration::from_secs(60);
/// The limit on each layer above TCP. The slow link may lie beyond the proxy, where we have no
/// measure of it, so this is long. A new attempt need not wait for it.
const LAYER_LIMIT: Duration = Duration::from_secs(45);

/// Why an attempt failed, in words for `siding.peers`.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum DialError {
    /// Nothing answers, as when the peer or the link is down.
    #[error("{0}")]
    Unreachable(String),
    /// Something is in the way that a person could mend: a proxy, a portal, a certificate.
    #[error("{0}")]
    Obstacle(String),
    /// See [`OtherFleet`].
    #[error("{OtherFleet}")]
    OtherFleet,
}

impl DialError {
    /// The same for a proxy, whose absence is worth telling.
    pub(super) fn into_obstacle(self) -> DialError {
        DialError::Obstacle(self.to_string())
    }
}

/// Makes calls by TCP.
pub struct TcpDialler {
    identity: Identity,
    proxy: Option<Proxy>,
    certificates: Certificates,
    /// What each name stood for, and when.
    lookups: Mutex<HashMap<String, (Instant, Vec<SocketAddr>)>>,
    /// Where the packets are handled.
    runtime: Handle,
}

/// A TCP connection to the peer or the proxy, on which nothing has been said yet.
pub struct Connected {
    stream: TcpStream,
    address: SocketAddr,
    /// How long TCP's handshake took: a round trip, or more if a packet was lost.
    pub took: Duration,
}

impl TcpDialler {
    /// A dialler whose connections run on `runtime`.
    pub fn new(identity: Identity, proxy: Option<Proxy>, runtime: Handle) -> TcpDialler {
        TcpDialler {
            identity,
            proxy,
            certificates: Certificates::default(),
            lookups: Mutex::default(),
            runtime,
        }
    }

    /// The first half of an attempt. Dropping the future ends it.
    pub async fn connect(
        &self,
        peer: &PeerAddress,
        usage: &Arc<Usage>,
    ) -> Result<Connected, DialError> {
        match &self.proxy {
            Some(proxy) => {
                let connected = self.connect_to(&proxy.server, "the proxy", usage).await;
                connected.map_err(DialError::into_obstacle)
            }
            None => self.connect_to(&peer.server, "the peer", usage).await,
        }
    }

    /// Has every name looked up again: the network has changed.
    pub fn forget_addresses(&self) {
        self.lookups.lock().clear();
    }

    async fn look_up(&self, server: &HostPort, usage: &Usage) -> io::Result<Vec<SocketAddr>> {
        let name = server.to_string();
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        if let Some((at, addresses)) = self.lookups.lock().get(&name)
            && at.elapsed() < LOOKUP_LIFETIME
        {
            return Ok(addresses.clone());
        }
        // A question and an answer for each version of IP.
        usage.add_packets(6);
        let addresses = interleave_families(lookup_host(&name).await?);
        self.lookups
            .lock()
            .insert(name.clone(), (Instant::now(), addresses.clone()));
        Ok(addresses)
    }

    async fn connect_to(
        &self,
        server: &HostPort,
        whom: &str,
        usage: &Arc<Usage>,
    ) -> Result<Connected, DialError> {
        let addresses = self.look_up(server, usage).await.map_err(|error| {
            DialError::Unreachable(format!("could not look {whom}'s address up: {error}"))
        })?;
        let mut attempts = JoinSet::new();
        for (address, index) in addresses.into_iter().zip(0..) {
            let usage = usage.clone();
            let attempt = async move {
                if index > 0 {
                    sleep(index * NEXT_ADDRESS_DELAY).await;
                }
                connect_once(address, &usage).await
            };
            // On this thread, so that a try which fails wakes no other.
            attempts.spawn(attempt);
        }
        let mut text = format!("{whom} does not answer");
        while let Some(attempt) = attempts.join_next().await {
            match attempt {
                Ok(Ok(connected)) => return Ok(connected),
                Ok(Err(error)) if error.kind() != io::ErrorKind::TimedOut => {
                    text = format!("{whom} does not answer: {}", error.kind());
                }
                _ => {}
            }
        }
        Err(DialError::Unreachable(text))
    }

    /// The second half: the proxy, TLS, the WebSocket and QUIC. Dropping the future ends it.
    pub async fn handshake(
        &self,
        connected: Connected,
        peer: &PeerAddress,
        usage: Arc<Usage>,
    ) -> Result<Link, DialError> {
        let lost = |_| DialError::Unreachable("the peer did not finish its handshake".to_owned());
        // From here on it is the packets' thread that waits for the socket.
        let stream = connected.stream.into_std().and_then(|stream| {
            let _for_packets = self.runtime.enter();
            TcpStream::from_std(stream)
        });
        let (socket, proof) = Socket::new(stream.map_err(lost)?, usage).map_err(lost)?;
        let mut stream = buffered(socket);
        if let Some(proxy) = &self.proxy {
            let through_proxy = async {
                if proxy.uses_tls {
                    let whom = "the proxy's address";
                    stream = self
                        .certificates
                        .secure(stream, &proxy.server, whom)
                        .await?;
                }
                http::connect(&mut stream, proxy, &peer.server).await?;
                Ok(stream)
            };
            let silence = "the proxy did not reach the peer in time";
            let connected = within_limit(through_proxy, silence).await;
            stream = connected.map_err(DialError::into_obstacle)?;
        }
        let silence = "the peer does not answer";
        if peer.scheme == Scheme::Tls {
            let whom = "the peer's address";
            let secured = self.certificates.secure(stream, &peer.server, whom);
            stream = within_limit(secured, silence).await?;
        }
        within_limit(http::upgrade(&mut stream, peer), silence).await?;

        let socket = WebSocket::dialled(stream);
        let (pipe, guard) = Piped::new(socket, connected.address, self.runtime.clone());
        let dialler = Dialler::over(pipe, &self.identity, Transport::Tcp).map_err(lost)?;
        let link = match dialler.dial(connected.address).await {
            Err(error) if OtherFleet::caused(&error) => return Err(DialError::OtherFleet),
            link => link.map_err(lost)?,
        };
        proof.give();
        guard.keep_for(&link.line);
        Ok(link)
    }
}

async fn within_limit<T>(
    layer: impl Future<Output = Result<T, DialError>>,
    silence: &str,
) -> Result<T, DialError> {
    let outcome = timeout(LAYER_LIMIT, layer).await;
    outcome.unwrap_or_else(|_| Err(DialError::Unreachable(silence.to_owned())))
}

async fn connect_once(address: SocketAddr, usage: &Usage) -> io::Result<Connected> {
    let started = Instant::now();
    let outcome = timeout(CONNECT_LIMIT, socket::open(address)?.connect(address)).await;
    let took = started.elapsed();
    // On IPv6 the probes by UDP take more of the day's bytes too, and leave less for these.
    let weight = if address.is_ipv6() { 2 } else { 1 };
    usage.add_packets(weight * (took.as_secs() + 1).min(MOST_SYNS));
    let outcome = outcome.map_err(|_| io::Error::from(io::ErrorKind::TimedOut))?;
    // The answer: a refusal, or the rest of the handshake and, later, both sides' farewells.
    usage.add_packets(if outcome.is_ok() { 6 } else { 1 });
    Ok(Connected {
        stream: outcome?,
        address,
        took,
    })
}

/// The first few addresses, alternating between IPv6 and IPv4, in case one of those is broken.
fn interleave_families(addresses: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let mut left = Vec::from_iter(addresses);
    let mut chosen: Vec<SocketAddr> = Vec::new();
    while !left.is_empty() && chosen.len() < MOST_ADDRESSES {
        let last_family = chosen.last().map(SocketAddr::is_ipv6);
        let other = left.iter().position(|it| Some(it.is_ipv6()) != last_family);
        chosen.push(left.remove(other.unwrap_or(0)));
    }
    chosen
}
