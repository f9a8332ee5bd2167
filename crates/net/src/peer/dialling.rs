//! When a configured peer, or an advertised depot, is dialled.
//!
//! It is dialled whenever there is no connection to it that answers: by [`udp`](super::udp), and by
//! TCP as [`fallback`](super::fallback) decides. A silent connection is kept meanwhile, and whichever
//! answers first is used. So an outage costs no handshake, and a peer that has restarted no time-out.
//!
//! An address stands for the node that last answered there, however that node is connected. But addresses
//! move. So one is dialled even beside such a connection, until it has answered, and again and again for as
//! long as two addresses seem to lead to one node.
//!
//! A call that is refused, or a connection that fails, is likely to meet the same again. The pause
//! after it grows with the time for which that has been so.

use std::sync::Arc;
use std::time::{Duration, Instant};

use siding_store::NodeId;
use siding_transport::NetworkChanges;
use siding_transport::{Dialler, Link, OtherFleet, TcpDialler, Transport};
use tokio::time::{sleep, timeout};

use crate::error::Trouble;
use crate::greeting::Rejection;
use crate::node::Node;
use crate::peer::calls::greet;
use crate::peer::connection::Connection;
use crate::peer::fallback::{Answer, Paths};
use crate::peer::table::Callee;
use crate::peer::udp::UdpPath;

const PAUSE_AFTER_CLOSE: Duration = Duration::from_millis(100);
const PAUSE_AFTER_DUPLICATE: Duration = Duration::from_millis(400);
/// The pause after trouble is this share of the time that it has lasted, within the next bounds.
const PAUSE_SHARE: f64 = 0.25;
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// For what may pass by itself. It leaves most of the minute in which peers are to agree.
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
/// For what a person has to mend. A call costs about 7 kB, so this makes 5 MB a day.
const LONGEST_PAUSE_WHEN_SHUT_OUT: Duration = Duration::from_secs(120);
/// Between calls that ask who answers at an address which may only be a second name of another.
const LONGEST_PAUSE_WHEN_DOUBLED: Duration = Duration::from_secs(1800);
/// An answer at an address this long before a connection began still shows who is there.
const RECENT_ANSWER: Duration = Duration::from_secs(5);
/// A connection that has lasted this long shows that the trouble before it was over.
const SOUND_CONNECTION: Duration = Duration::from_secs(30);
/// The pauses between acting on changes of the network, while those keep coming.
const FIRST_CHANGE_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_CHANGE_PAUSE: Duration = Duration::from_secs(60);

/// Keeps a connection to `callee`, for ever.
pub(crate) async fn keep_dialling(
    node: Arc<Node>,
    udp: Dialler,
    tcp: Arc<TcpDialler>,
    callee: Callee,
) {
    let mut dialling = Dialling {
        node: node.clone(),
        udp: UdpPath::new(node.clone(), udp, callee),
        paths: Paths::new(node.clone(), tcp, callee),
        callee,
        troubled_since: None,
    };
    loop {
        node.dialling.until_paused(false).await;
        tokio::select! {
            biased;
            () = node.dialling.until_paused(true) => node.note_call(callee, None),
            () = dialling.stay_connected() => return,
        }
    }
}

struct Dialling {
    node: Arc<Node>,
    udp: UdpPath,
    paths: Paths,
    callee: Callee,
    /// Since when calls have been refused, or connections have failed.
    troubled_since: Option<Instant>,
}

impl Dialling {
    /// Returns only if the address turns out to be this node's own.
    async fn stay_connected(&mut self) {
        let mut fresh = None;
        loop {
            let connection = fresh.take();
            let link = match connection.or_else(|| self.node.answering_connection(self.callee)) {
                Some(connection) => self.attend(connection).await.map(Ok),
                None => self.dial().await,
            };
            let outcome = match link {
                None => continue,
                Some(Ok(link)) => {
                    self.note_answer();
                    greet(&self.node, self.callee, link).await
                }
                Some(Err(OtherFleet)) => {
                    self.node.note_call(self.callee, Some(OtherFleet.into()));
                    Err(OtherFleet.into())
                }
            };
            match outcome {
                Ok(connection) => fresh = Some(connection),
                Err(Trouble::Rejected(Rejection::Itself)) => return,
                Err(trouble) => self.pause_after(&trouble).await,
            }
        }
    }

    /// Waits until `connection` ends or falls silent, or until there is a better link to replace it.
    async fn attend(&mut self, connection: Arc<Connection>) -> Option<Link> {
        let trouble = tokio::select! {
            trouble = connection.ended() => Some(trouble),
            () = connection.line.until_silent() => None,
            link = self.find_better(&connection) => return Some(link),
        };
        if connection.age() > SOUND_CONNECTION {
            self.troubled_since = None;
        }
        let trouble = match trouble {
            Some(trouble) => trouble,
            None if connection.line.has_ended() => connection.ended().await,
            None => return None,
        };
        drop(connection);
        self.pause_after(&trouble).await;
        None
    }

    /// Finds a link to another node at this address, or a better one to the same node.
    async fn find_better(&mut self, connection: &Connection) -> Link {
        let mut doubted_since = None;
        loop {
            let answered_at = self.node.peers.lock()[self.callee].answered_at;
            // An advertised address stands for its depot, whoever answers there.
            let is_checked = matches!(self.callee, Callee::Advertised(_))
                || answered_at.is_some_and(|at| at.elapsed() < connection.age() + RECENT_ANSWER);
            let is_tunnelled = connection.line.is_tunnelled;
            if is_checked && !is_tunnelled && !self.node.is_doubled(self.callee) {
                doubted_since = None;
                tokio::select! {
                    link = self.paths.better_link(connection, &self.udp) => return link,
                    () = self.node.until_doubled(self.callee) => {}
                }
            }
            // A strict node refuses commits meanwhile, so it must find out soon.
            let longest = if self.node.strict.is_some() {
                LONGEST_PAUSE
            } else {
                LONGEST_PAUSE_WHEN_DOUBLED
            };
            let lasted = doubted_since.get_or_insert_with(Instant::now).elapsed();
            let pause = lasted.mul_f64(PAUSE_SHARE).clamp(LEAST_PAUSE, longest);
            _ = timeout(pause, self.node.dialling.hurried().changed()).await;

            self.node.peers.lock()[self.callee].checking_since = Some(Instant::now());
            let by_udp = async { Some(self.udp.dial().await) };
            let answer = self.paths.dial(by_udp, std::future::pending()).await;
            self.node.peers.lock()[self.callee].greeting = false;
            // An address that leads to another fleet is no way to a better link.
            if let Some(Ok(link)) = answer {
                let has_moved = self.node.has_moved(self.callee, &link);
                self.note_answer();
                let returns_to_udp = connection.line.dialled
                    && connection.line.transport != Transport::Udp
                    && link.line.transport == Transport::Udp;
                if has_moved || returns_to_udp || is_tunnelled {
                    return link;
                }
                link.line.close();
            }
        }
    }

    fn note_answer(&self) {
        let dial = &mut self.node.peers.lock()[self.callee];
        (dial.answered_at, dial.checking_since) = (Some(Instant::now()), None);
    }

    /// Dials until there is a new link, or until some connection to the peer answers.
    async fn dial(&self) -> Option<Answer> {
        let by_udp = async {
            tokio::select! {
                link = self.udp.dial() => Some(link),
                () = self.until_answering() => None,
            }
        };
        let link = self.paths.dial(by_udp, self.until_answering()).await;
        let has_moved = matches!(&link, Some(Ok(link)) if self.node.has_moved(self.callee, link));
        if has_moved || self.node.answering_connection(self.callee).is_none() {
            return link;
        }
        if let Some(Ok(needless)) = link {
            self.note_answer();
            needless.line.close();
        }
        self.node.note_call(self.callee, None);
        None
    }

    async fn until_answering(&self) {
        let mut changes = self.node.wakers.contacts.subscribe();
        while self.node.answering_connection(self.callee).is_none() {
            _ = changes.changed().await;
        }
    }

    async fn pause_after(&mut self, trouble: &Trouble) {
        let node = &self.node;
        if let Trouble::Rejected(Rejection::Membership(..)) = trouble {
            let trouble = trouble.clone();
            let join = move |node: &Arc<Node>| Ok::<_, Trouble>(node.join_again(&trouble));
            if node.blocking(join).await == Ok(true) {
                return node.forget_refusals();
            }
        }
        node.check_join();
        let pause = match trouble {
            Trouble::Link(_) => PAUSE_AFTER_CLOSE,
            _ if trouble.is_duplicate() => PAUSE_AFTER_DUPLICATE,
            _ => {
                let lasted = self
                    .troubled_since
                    .get_or_insert_with(Instant::now)
                    .elapsed();
                let pause = lasted.mul_f64(PAUSE_SHARE);
                pause.clamp(LEAST_PAUSE, longest_pause(trouble))
            }
        };
        let pause = pause.mul_f64(rand::random_range(0.7..1.3));
        _ = timeout(pause, node.dialling.hurried().changed()).await;
    }
}

fn longest_pause(trouble: &Trouble) -> Duration {
    if trouble.needs_a_person() {
        LONGEST_PAUSE_WHEN_SHUT_OUT
    } else {
        LONGEST_PAUSE
    }
}

/// Has the peers dialled at once whenever the system says that the network has changed.
pub(crate) async fn follow_network(node: Arc<Node>) {
    let Err(error) = hurry_at_changes(&node).await;
    tracing::debug!(%error, "changes of the network are not heard of; probes will find them");
}

async fn hurry_at_changes(node: &Node) -> std::io::Result<std::convert::Infallible> {
    let mut changes = NetworkChanges::watch()?;
    let mut pause = FIRST_CHANGE_PAUSE;
    loop {
        let began = Instant::now();
        changes.next().await?;
        // On a host whose network never rests, acting on every change would undo all back-off.
        pause = if began.elapsed() > pause {
            FIRST_CHANGE_PAUSE
        } else {
            (2 * pause).min(LONGEST_CHANGE_PAUSE)
        };
        node.hurry();
        sleep(pause).await;
    }
}

impl Node {
    /// The connection to `callee`, unless that is silent.
    pub fn answering_connection(&self, callee: Callee) -> Option<Arc<Connection>> {
        let peers = self.peers.lock();
        let connection = peers.connection_for(&peers[callee]);
        connection.filter(|it| !it.line.is_silent()).cloned()
    }

    /// Whether `link` shows that the address of `callee` leads to another node than it did. The address then
    /// stands for none until that one has been greeted.
    fn has_moved(&self, callee: Callee, link: &Link) -> bool {
        if let Callee::Advertised(_) = callee {
            return false;
        }
        let known = &mut self.peers.lock()[callee].node;
        let former = known.take_if(|known| *known != NodeId(link.line.peer_key));
        former.is_some()
    }

    /// Whether the node that last answered at the address of `callee` did so at another too.
    pub fn is_doubled(&self, callee: Callee) -> bool {
        let Callee::Named(index) = callee else {
            return false;
        };
        let dials = &self.peers.lock().dials;
        let node = dials[index].node;
        node.is_some() && dials.iter().filter(|dial| dial.node == node).count() > 1
    }

    async fn until_doubled(&self, callee: Callee) {
        let mut changes = self.wakers.contacts.subscribe();
        while !self.is_doubled(callee) {
            _ = changes.changed().await;
        }
    }

    /// Dials every absent peer at once, and asks the others whether they are still to be reached.
    pub fn hurry(&self) {
        self.dialling.hurry();
        for connection in self.peers.lock().kept_connections() {
            if connection.line.dialled {
                connection.line.probe();
            }
        }
    }
}
