//! Telling the other depots that this one is converting its folder, so that they do not copy its scopes elsewhere meanwhile.
//!
//! There is no store to sync with yet. So every call is answered with [`Rejection::Upgrading`]. A depot that nobody calls makes
//! calls itself: it greets as its next run would, and then says the same. Nothing is written, and a peer remembers no run.

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use siding_members::{Roster, own_levels};
use siding_store::{NodeId, Store};
use siding_transport::{Dialler, Identity, Link, Listener, PeerAddress, TcpDialler, TcpListener};
use tokio::net::lookup_host;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::fleet::catching_up::next_run_if_current;
use crate::greeting::{Hello, LARGEST_FRAME, Notice, Rejection, encode, encode_opening};
use crate::peer::calls::say_last;
use crate::{Config, Release, Result, SyncMode, local};

/// Between calls to one depot. Several in a row may fail before it stops counting this one as present.
const CALL_INTERVAL: Duration = Duration::from_secs(15);
/// For a handshake, and again for a greeting.
const PATIENCE: Duration = Duration::from_secs(10);
const MOST_CALLERS: usize = 256;

/// It goes on until it is dropped. That waits for all of its tasks with no limit, since the node needs their ports.
pub struct UpgradeAnnouncement {
    _runtime: Runtime,
}

impl UpgradeAnnouncement {
    /// `store` is the converted copy, of which nothing is kept. Only a depot whose copies can be counted on says anything.
    pub fn start(store: &Store, config: &Config) -> Result<Option<Self>> {
        let roster = Roster::new(&store.snapshot());
        let is_paused = local::read(store, local::SYNC_MODE)? == Some(SyncMode::Paused);
        if is_paused || config.is_suspended || !is_standing_depot(&roster, store.node())? {
            return Ok(None);
        }
        let Some(run) = next_run_if_current(store)? else {
            return Ok(None);
        };
        let hello = Hello {
            credential: roster.credential()?,
            run,
            release: Release::own(),
            levels: own_levels(),
            incarnation: store.incarnation(),
            is_read_only: true,
            joining: false,
            is_stale: false,
            may_go_back: false,
            expulsions: Vec::new(),
            strict: false,
            clock: 0,
            your_last_run: None,
            witness: None,
        };
        let mut callees = Vec::from_iter(config.peers.iter().map(|it| (None, it.clone())));
        for (depot, address) in roster.addresses()? {
            if depot != store.node() && is_standing_depot(&roster, depot)? {
                callees.push((Some(depot), address));
            }
        }

        let identity = Identity::new(&store.key().to_pkcs8(), &store.fleet().0)?;
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("upgrading")
            .enable_all()
            .build()?;
        let inside = runtime.handle().enter();
        if let Some(address) = config.listen {
            let socket = UdpSocket::bind(address)?;
            let tcp = TcpListener::new(socket.local_addr()?, &identity, MOST_CALLERS).ok();
            tokio::spawn(keep_answering(Listener::new(socket, &identity)?, tcp));
        }
        let caller = Arc::new(Caller {
            hello,
            clock: store.options().clock.clone(),
            udp: Dialler::new(&identity)?,
            tcp: TcpDialler::new(identity, config.proxy.clone(), runtime.handle().clone()),
        });
        for (depot, address) in callees {
            tokio::spawn(caller.clone().keep_calling(depot, address));
        }
        drop(inside);
        Ok(Some(Self { _runtime: runtime }))
    }
}

fn is_standing_depot(roster: &Roster, node: NodeId) -> Result<bool> {
    let member = roster.member(node)?;
    Ok(member.is_some_and(|it| it.shut_out.is_none() && it.role().is_depot()))
}

async fn keep_answering(mut udp: Listener, mut tcp: Option<TcpListener>) {
    let mut callers = JoinSet::new();
    loop {
        let link = tokio::select! {
            Some(link) = udp.accept() => link,
            Some(link) = async { tcp.as_mut()?.accept().await } => link,
            else => return,
        };
        while callers.try_join_next().is_some() {}
        if callers.len() >= MOST_CALLERS {
            callers.join_next().await;
        }
        let refusal = encode_opening(&Err::<Hello, _>(Rejection::Upgrading));
        callers.spawn(refuse(link, None, refusal));
    }
}

/// Says `hello` if this side has called, hears the peer's first frame, and ends with `refusal`.
async fn refuse(mut link: Link, hello: Option<Bytes>, refusal: Bytes) {
    let greet = async {
        let mut ours = link.open_lanes().await?;
        if let Some(hello) = hello {
            ours.greeting.write(hello).await?;
        }
        let mut theirs = link.accept_lanes().await?;
        theirs.greeting.read(LARGEST_FRAME).await?;
        // To drop a lane would end the peer's side before it has heard the reason.
        Ok::<_, std::io::Error>((ours, theirs))
    };
    if let Ok(Ok((mut ours, _theirs))) = timeout(PATIENCE, greet).await {
        say_last(&link.line, &mut ours.greeting, refusal).await;
    }
    link.line.close();
}

struct Caller {
    hello: Hello,
    clock: Arc<dyn Fn() -> u64 + Send + Sync>,
    udp: Dialler,
    tcp: TcpDialler,
}

impl Caller {
    /// An advertised address counts only if its `depot` answers there.
    async fn keep_calling(self: Arc<Self>, depot: Option<NodeId>, address: String) {
        let Ok(peer) = address.parse::<PeerAddress>() else {
            return;
        };
        loop {
            let mut link = None;
            if peer.has_udp() {
                link = self.dial_by_udp(&address).await;
            }
            if link.is_none() {
                link = timeout(PATIENCE, self.dial_by_tcp(&peer))
                    .await
                    .ok()
                    .flatten();
            }
            match link {
                Some(link) if depot.is_some_and(|it| it.0 != link.line.peer_key) => {
                    link.line.close()
                }
                Some(link) => {
                    let hello = encode_opening(&Hello {
                        clock: (self.clock)(),
                        ..self.hello.clone()
                    });
                    let refusal = encode(&Notice::Rejection(Rejection::Upgrading));
                    refuse(link, Some(hello), refusal).await;
                }
                None => {}
            }
            sleep(CALL_INTERVAL).await;
        }
    }

    async fn dial_by_udp(&self, address: &str) -> Option<Link> {
        let mut attempts = JoinSet::new();
        for address in lookup_host(address).await.ok()? {
            attempts.spawn(timeout(PATIENCE, self.udp.clone().dial(address)));
        }
        loop {
            if let Ok(Ok(Ok(link))) = attempts.join_next().await? {
                return Some(link);
            }
        }
    }

    async fn dial_by_tcp(&self, peer: &PeerAddress) -> Option<Link> {
        let usage = Arc::default();
        let connected = self.tcp.connect(peer, &usage).await.ok()?;
        self.tcp.handshake(connected, peer, usage).await.ok()
    }
}
