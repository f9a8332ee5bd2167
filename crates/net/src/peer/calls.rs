//! Making and taking calls, up to the point where a peer is admitted.
//!
//! A dialler does not back off. While its peer is away it starts a fresh handshake several times a second, each of them
//! one packet, so it notices a working link as soon after a week as after a second. It dials beside a connection that has
//! fallen silent, and keeps whichever answers: a short outage then costs no handshake, and a long one no time-out.
//!
//! Most of those attempts are dropped before QUIC would retransmit them, or each would cost several
//! packets, and all would complete when the link came back. Now and then one is *patient*, and is
//! seen through. That one connects where the round trip is longer than the others wait.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use siding_members::{Caller, Refusal, Witness};
use siding_store::NodeId;
use siding_sync::{Role, Session};
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

use crate::error::Trouble;
use crate::greeting::{
    Hello, LARGEST_FRAME, Notice, Rejection, decode_opening, encode, encode_opening,
};
use crate::node::{HOW_TO_CHANGE_FLEETS, Node};
use crate::peer::connection::{self, Connection, Opened};
use crate::peer::fallback::Paths;
use crate::transport::{Dialler, FrameWriter, HANDSHAKE_LIMIT, Line, Link, Listener, TcpListener};
use crate::{Result, local};

const ATTEMPT_INTERVAL: Duration = Duration::from_millis(400);
/// How long an attempt that is not patient is waited for.
const BRIEF_ATTEMPT_LIMIT: Duration = Duration::from_millis(2500);
/// With their retransmissions, patient attempts then send at least every 6 s.
const PATIENT_ATTEMPT_INTERVAL: Duration = Duration::from_secs(15);
/// After this many unanswered attempts the peer's name is looked up again, and the silence is reported.
const ATTEMPTS_PER_LOOKUP: usize = 4;
/// How long a silent connection that is not in sync has to come back, once a new handshake shows that the link has.
const GRACE: Duration = Duration::from_millis(150);
/// The pause after a refusal or an error, which the next call may well meet again.
const PAUSE_AFTER_TROUBLE: Duration = Duration::from_secs(1);
/// A greeting may take this long, and [`GREETING_ROUND_TRIPS`] besides.
const GREETING_LIMIT: Duration = Duration::from_secs(15);
const GREETING_ROUND_TRIPS: u32 = 6;
/// How many callers may be between their handshake and their admission.
const MOST_GREETINGS: usize = 512;
/// What each of them may send meanwhile.
const MOST_GREETING_BYTES: u64 = 2 * LARGEST_FRAME as u64;

/// The sockets that calls are made from: one for each address family, opened when it is first needed.
pub(crate) struct Diallers {
    sockets: Mutex<[Option<Dialler>; 2]>,
    /// Where their packets are handled.
    runtime: Handle,
}

impl Diallers {
    pub fn new(runtime: Handle) -> Self {
        Self {
            sockets: Mutex::default(),
            runtime,
        }
    }

    fn for_peer(&self, node: &Node, peer: SocketAddr) -> io::Result<Dialler> {
        let (slot, _inside) = (
            &mut self.sockets.lock()[usize::from(peer.is_ipv6())],
            self.runtime.enter(),
        );
        match slot {
            Some(dialler) => Ok(dialler.clone()),
            None => Ok(slot
                .insert(Dialler::new(peer, &node.store.key().to_pkcs8())?)
                .clone()),
        }
    }
}

/// Keeps a connection to the configured peer numbered `index`, for ever.
pub(crate) async fn keep_dialling(
    node: Arc<Node>,
    diallers: Arc<Diallers>,
    paths: Paths,
    index: usize,
) {
    loop {
        node.dialling.until_paused(false).await;
        tokio::select! {
            biased;
            () = node.dialling.until_paused(true) => node.note_call(index, None),
            () = stay_connected(node.clone(), diallers.clone(), &paths, index) => return,
        }
    }
}

/// Returns only if the address turns out to be this node's own.
async fn stay_connected(node: Arc<Node>, diallers: Arc<Diallers>, paths: &Paths, index: usize) {
    let current = || {
        let peers = node.peers.lock();
        peers.connection_for(&peers.dials[index]).cloned()
    };
    let is_answering = || current().is_some_and(|connection| !connection.line.is_silent());
    loop {
        let link =
            if let Some(connection) = current().filter(|connection| !connection.line.is_silent()) {
                let by_udp = || dial(&node, &diallers, index, || false);
                tokio::select! {
                    trouble = connection.ended() => {
                        drop(connection);
                        pause_after(&node, &trouble).await;
                        continue;
                    }
                    () = connection.line.missed_heartbeat() => continue,
                    link = paths.return_to_udp(&connection.line, by_udp) => link,
                }
            } else {
                let by_udp = dial(&node, &diallers, index, is_answering);
                let needless = async {
                    while !is_answering() {
                        sleep(ATTEMPT_INTERVAL).await;
                    }
                };
                let Some(link) = paths.dial(by_udp, needless).await else {
                    continue;
                };
                if let Some(status) = current().map(|connection| connection.status()) {
                    // Not only while it is `sending`, which ends when the last frames are handed out, megabytes before they arrive.
                    if !status.in_sync {
                        sleep(GRACE).await;
                    }
                    if is_answering() {
                        link.line.close();
                        continue;
                    }
                }
                link
            };
        node.peers.lock().dials[index].greeting = true;
        let line = link.line.clone();
        let outcome = within_limits(&node, &line, call(&node, index, link)).await;
        if let Err(trouble) = outcome.clone() {
            let (node, peer) = (node.clone(), NodeId(line.peer_key));
            _ = tokio::task::spawn_blocking(move || node.note_dismissal(peer, &trouble)).await;
        }
        node.note_call(index, outcome.clone().err());
        match outcome {
            Ok(()) => {}
            Err(Trouble::Rejected(Rejection::Itself)) => return,
            Err(trouble) => pause_after(&node, &trouble).await,
        }
    }
}

async fn pause_after(node: &Arc<Node>, trouble: &Trouble) {
    if let Trouble::Rejected(Rejection::Membership(Refusal::Revoked | Refusal::InviteUsed)) =
        trouble
    {
        match node.blocking(|node| node.join_again()).await {
            Ok(true) => return node.forget_refusals(),
            Ok(false) => {}
            Err(error) => tracing::debug!(%error, "cannot use the invite in --join"),
        }
    }
    node.check_join();
    match trouble {
        Trouble::Link(_) => sleep(ATTEMPT_INTERVAL / 4).await,
        _ if trouble.is_duplicate() => {
            sleep(ATTEMPT_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await
        }
        _ => _ = timeout(PAUSE_AFTER_TROUBLE, node.dialling.hurried().changed()).await,
    }
}

/// Starts handshakes at a steady rate until one succeeds, or until the call `is_needless`.
async fn dial(
    node: &Node,
    diallers: &Diallers,
    index: usize,
    is_needless: impl Fn() -> bool,
) -> Option<Link> {
    let address = node.peers.lock().dials[index].address.clone();
    let mut attempts = JoinSet::new();
    let mut next_patient_attempt = Instant::now();
    loop {
        let mut trouble = "the peer does not answer".to_owned();
        let found = tokio::net::lookup_host(&address).await;
        let found =
            found.inspect_err(|error| trouble = format!("could not look the address up: {error}"));
        let candidates = found.map(Vec::from_iter).unwrap_or_default();
        for _ in 0..ATTEMPTS_PER_LOOKUP {
            let mut limit = BRIEF_ATTEMPT_LIMIT;
            if Instant::now() >= next_patient_attempt && !candidates.is_empty() {
                next_patient_attempt = Instant::now() + PATIENT_ATTEMPT_INTERVAL;
                limit = HANDSHAKE_LIMIT;
            }
            for peer in &candidates {
                match diallers.for_peer(node, *peer) {
                    Ok(dialler) => _ = attempts.spawn(timeout(limit, dialler.dial(*peer))),
                    Err(error) => trouble = format!("could not open a socket: {error}"),
                }
            }
            let next_round = (Instant::now() + ATTEMPT_INTERVAL).into();
            while let Ok(Some(attempt)) = timeout_at(next_round, attempts.join_next()).await {
                if let Ok(Ok(Ok(link))) = attempt {
                    return Some(link);
                }
            }
            sleep_until(next_round).await;
            if is_needless() {
                return None;
            }
        }
        node.note_call(index, Some(Trouble::Link(trouble)));
    }
}

/// Takes calls for ever.
pub(crate) async fn keep_listening(
    node: Arc<Node>,
    mut udp: Listener,
    mut tcp: Option<TcpListener>,
) {
    let mut greetings = VecDeque::<(Line, JoinHandle<()>)>::new();
    while let Some(link) = next_caller(&mut udp, tcp.as_mut()).await {
        let (node, line) = (node.clone(), link.line.clone());
        if node.is_stopping.load(Ordering::Relaxed) || node.dialling.is_paused() {
            line.close();
            continue;
        }
        greetings.retain(|(_, task)| !task.is_finished());
        // A member is through in a moment. So the oldest makes way, and strangers that linger keep nobody out.
        if greetings.len() >= MOST_GREETINGS {
            greetings.pop_front().inspect(|(oldest, _)| oldest.close());
        }
        let caller = line.clone();
        let task = tokio::spawn(async move {
            if let Err(trouble) = within_limits(&node, &caller, answer(&node, link)).await {
                node.note_refused_caller(&caller, trouble);
            }
        });
        greetings.push_back((line, task));
    }
    tracing::error!("the socket that listens for peers has failed; restart the node");
}

/// The next caller by either path, or `None` if a socket has failed.
async fn next_caller(udp: &mut Listener, tcp: Option<&mut TcpListener>) -> Option<Link> {
    let Some(tcp) = tcp else {
        return udp.accept().await;
    };
    tokio::select! {
        link = udp.accept() => link,
        link = tcp.accept() => link,
    }
}

async fn within_limits<T>(
    node: &Node,
    line: &Line,
    greeting: impl Future<Output = Result<T, Trouble>>,
) -> Result<T, Trouble> {
    let limit = GREETING_LIMIT + GREETING_ROUND_TRIPS * line.reading().round_trip;
    let outcome = tokio::select! {
        biased;
        outcome = greeting => outcome,
        silence = line.watch() => Err(silence.into()),
        // Nothing is lost by starting again, and the peer may have restarted.
        () = line.missed_retransmission(), if line.dialled => Err(io::Error::from(io::ErrorKind::TimedOut).into()),
        () = line.received_more_than(MOST_GREETING_BYTES), if !line.dialled => {
            Err(Trouble::Link("the peer sent too much before it was admitted".to_owned()))
        }
        () = sleep(limit) => Err(Trouble::Link("the peer did not finish its greeting".to_owned())),
    };
    if let Err(Trouble::Failed(_)) = outcome {
        node.note_failure(line);
    }
    outcome.inspect_err(|_| line.close())
}

/// The dialler's side of the greeting.
async fn call(node: &Arc<Node>, index: usize, mut link: Link) -> Result<(), Trouble> {
    let (line, peer) = (link.line.clone(), NodeId(link.line.peer_key));
    let mut ours = link.open_lanes().await?;
    let (hello, session, opening) = node.blocking(move |node| node.first_words(peer)).await?;
    ours.greeting.write(encode_opening(&hello)).await?;
    if let Some(opening) = opening {
        ours.control.write(opening).await?;
    }
    let mut theirs = link.accept_lanes().await?;
    let answer =
        decode_opening::<Result<Hello, Rejection>>(&theirs.greeting.read(LARGEST_FRAME).await?);
    if let Ok(Err(Rejection::Duplicate)) = answer {
        // The peer has called us already, and that connection is to stand for this address.
        node.peers.lock().dials[index].node = Some(peer);
    }
    let hello = answer
        .map_err(Trouble::Rejecting)?
        .map_err(Trouble::Rejected)?;
    let admitted = node
        .blocking(move |node| node.admit(line, session, &hello))
        .await?;
    if admitted.is_ok() {
        node.peers.lock().dials[index].node = Some(peer);
    }
    match admitted
        .and_then(|(connection, _)| node.peers.lock().add(&connection).map(|()| connection))
    {
        Ok(connection) => {
            connection::start(node, connection, Opened { link, ours, theirs }, None);
            Ok(())
        }
        Err(rejection) => {
            say_last(
                &mut ours.greeting,
                encode(&Notice::Rejection(rejection.clone())),
            )
            .await;
            Err(Trouble::Rejecting(rejection))
        }
    }
}

/// The listener's side of the greeting.
async fn answer(node: &Arc<Node>, mut link: Link) -> Result<(), Trouble> {
    let line = link.line.clone();
    let mut theirs = link.accept_lanes().await?;
    let mut ours = link.open_lanes().await?;
    let admitted = match decode_opening::<Hello>(&theirs.greeting.read(LARGEST_FRAME).await?) {
        Ok(hello) => {
            let session = Session::new(node.replica.clone(), NodeId(line.peer_key), Role::Listener);
            node.blocking(move |node| node.admit(line, session, &hello))
                .await?
        }
        Err(rejection) => Err(rejection),
    };
    match admitted.and_then(|(connection, reply)| {
        node.peers
            .lock()
            .add(&connection)
            .map(|()| (connection, reply))
    }) {
        Ok((connection, reply)) => {
            let reply = encode_opening(&Ok::<_, Rejection>(reply));
            connection::start(node, connection, Opened { link, ours, theirs }, Some(reply));
            Ok(())
        }
        Err(rejection) => {
            say_last(
                &mut ours.greeting,
                encode_opening(&Err::<Hello, _>(&rejection)),
            )
            .await;
            Err(Trouble::Rejecting(rejection))
        }
    }
}

/// Gives a last frame a fair chance to arrive before the connection is closed.
pub(crate) async fn say_last(lane: &mut FrameWriter, frame: Bytes) {
    let send = async { lane.write(frame).await.and(lane.flush().await) };
    if let Ok(Ok(())) = timeout(Duration::from_secs(2), send).await {
        // The peer's QUIC has it, but would throw it away unread if the close came hard on its heels.
        sleep(Duration::from_millis(100)).await;
    }
}

impl Node {
    fn hello(&self, peer: NodeId, witness: Option<Witness>) -> Result<Hello> {
        Ok(Hello {
            credential: self.membership.credential()?,
            run: self.catch_up.run,
            joining: self.catch_up.is_joining(),
            strict: self.strict.is_some(),
            clock: (self.store.options().clock)(),
            your_last_run: local::read(&self.store, &local::run_key(peer))?,
            witness,
        })
    }

    /// Where the roster vouches for the peer's key, sync starts in the same flight as the hello, which saves a round trip.
    fn first_words(&self, peer: NodeId) -> Result<(Hello, Session, Option<Bytes>)> {
        let session = Session::new(self.replica.clone(), peer, Role::Dialler);
        let is_known = self
            .authority
            .member(peer)
            .is_some_and(|member| member.shut_out.is_none());
        let opening = if is_known {
            session.next_control(Instant::now())?
        } else {
            None
        };
        Ok((self.hello(peer, None)?, session, opening))
    }

    /// Judges a hello. For a peer that is let in, returns our own hello too.
    fn admit(
        &self,
        line: Line,
        session: Session,
        hello: &Hello,
    ) -> Result<Result<(Arc<Connection>, Hello), Rejection>> {
        let peer = NodeId(line.peer_key);
        let (now, delay) = (
            (self.store.options().clock)(),
            line.reading().round_trip / 2,
        );
        if peer == self.id && hello.run == self.catch_up.run {
            return Ok(Err(Rejection::Itself));
        }
        if hello.joining && self.catch_up.is_joining() {
            return Ok(Err(Rejection::BothJoining));
        }
        let caller = if line.dialled {
            Caller::ThisNode
        } else {
            Caller::Peer
        };
        let admitted = match self.membership.admit(peer, &hello.credential, caller)? {
            Ok(admitted) => admitted,
            Err(refusal) => return Ok(Err(Rejection::Membership(refusal))),
        };
        self.authority.introduce(peer, hello.credential.clone());
        hello
            .witness
            .map(|witness| self.membership.keep_witness(witness))
            .transpose()?;
        self.catch_up
            .compare_runs(&self.store, peer, hello.your_last_run)?;
        if hello.strict && !line.dialled {
            self.catch_up.note_strict_caller(peer);
        }
        let reply = self.hello(peer, admitted.witness)?;
        if reply
            .your_last_run
            .is_none_or(|last| last.number < hello.run.number)
        {
            local::write_if_possible(&self.store, &local::run_key(peer), &hello.run)?;
        }
        let skew = (hello.clock as i64)
            .saturating_sub(now as i64)
            .saturating_add(delay.as_micros() as i64);
        Ok(Ok((
            Connection::new(self, line, session, admitted.member.name, hello, skew),
            reply,
        )))
    }

    pub fn note_call(&self, index: usize, trouble: Option<Trouble>) {
        let mut peers = self.peers.lock();
        let dial = &mut peers.dials[index];
        dial.greeting = false;
        if let Some(new) = trouble
            .as_ref()
            .filter(|new| dial.trouble.as_ref() != Some(new))
            && !new.is_duplicate()
            && *new != Trouble::Rejected(Rejection::Itself)
        {
            tracing::warn!(
                address = dial.address,
                hint = new.hint(),
                "cannot sync: {new}"
            );
        }
        dial.trouble = trouble;
        drop(peers);
        self.note_connections_changed();
    }

    /// Only members get a row in the table of peers, or strangers could make it grow.
    fn note_refused_caller(&self, line: &Line, trouble: Trouble) {
        let caller = NodeId(line.peer_key);
        if !matches!(
            trouble,
            Trouble::Rejecting(Rejection::Membership(_) | Rejection::Version { .. })
        ) {
            return;
        }
        match self.peers.lock().met.get_mut(&caller) {
            Some(peer) if peer.trouble.as_ref() != Some(&trouble) => {
                tracing::warn!(address = %line.address, %caller, hint = trouble.hint(), "{trouble}");
                peer.trouble = Some(trouble);
            }
            _ => tracing::debug!(address = %line.address, %caller, "{trouble}"),
        }
    }

    fn forget_refusals(&self) {
        self.peers
            .lock()
            .dials
            .iter_mut()
            .for_each(|dial| dial.trouble = None);
    }

    /// Gives up if this node is the only one of its fleet, and all its peers are of another. Then it
    /// founded that fleet by mistake. A node with real fellow members goes on working, since it may
    /// just as well be the peer that is wrong.
    fn check_founding(&self) {
        if self.shut_out() == Some(Refusal::OtherFleet)
            && !self.membership.roster().is_larger_than(1)
        {
            self.failed_join.send_replace(Some(format!(
                "every --peer belongs to another fleet, and this folder founded one of its own when it \
                 was started without an invite. If that was meant, leave out --peer. \
                 {HOW_TO_CHANGE_FLEETS}"
            )));
        }
    }

    /// Gives up joining once every configured peer has refused the invite for good.
    fn check_join(&self) {
        if !self.catch_up.is_joining() {
            return self.check_founding();
        }
        let peers = self.peers.lock();
        let reasons = peers
            .dials
            .iter()
            .filter(|dial| !dial.is_itself())
            .map(|dial| match &dial.trouble {
                Some(Trouble::Rejected(Rejection::Membership(Refusal::UnknownIssuer))) => None,
                Some(Trouble::Rejected(why @ Rejection::Membership(_))) => {
                    Some(format!("{} refused this node: {why}", dial.address))
                }
                _ => None,
            });
        if let Some(reason) = reasons
            .collect::<Option<Vec<_>>>()
            .and_then(|mut reasons| reasons.pop())
        {
            self.failed_join.send_replace(Some(reason));
        }
    }
}
