//! Taking calls, and the greeting of any call, up to the point where a peer is admitted.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use siding_members::{Caller, Refusal, Witness, own_levels};
use siding_store::NodeId;
use siding_sync::{Role, Session};
use siding_transport::{FrameWriter, Line, Link, Listener, TcpListener};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::error::Trouble;
use crate::fleet::expulsions;
use crate::fleet::releases::Agreement;
use crate::greeting::{
    Hello, LARGEST_FRAME, Notice, Rejection, Run, decode_opening, encode, encode_opening,
};
use crate::node::{HOW_TO_CHANGE_FLEETS, Node};
use crate::peer::connection::{self, Connection, Opened};
use crate::peer::table::Callee;
use crate::{Release, Result, local};

/// A greeting may take this long, and [`GREETING_ROUND_TRIPS`] besides.
const GREETING_LIMIT: Duration = Duration::from_secs(15);
const GREETING_ROUND_TRIPS: u32 = 6;
/// The same for a last frame.
const FAREWELL_LIMIT: Duration = Duration::from_secs(2);
const FAREWELL_ROUND_TRIPS: u32 = 3;
/// How many callers may be between their handshake and their admission.
const MOST_GREETINGS: usize = 512;
/// What each of them may send meanwhile.
const MOST_GREETING_BYTES: u64 = 2 * LARGEST_FRAME as u64;

/// Greets `callee`, which has answered on `link`.
pub(crate) async fn greet(
    node: &Arc<Node>,
    callee: Callee,
    mut link: Link,
) -> Result<Arc<Connection>, Trouble> {
    node.peers.lock()[callee].greeting = true;
    link.line.is_named = matches!(callee, Callee::Named(_));
    let outcome = match callee {
        Callee::Advertised(depot) if depot.0 != link.line.peer_key => {
            link.line.close();
            Err(Trouble::Failed(
                "another node answers at the address that this depot advertises".to_owned(),
            ))
        }
        _ => greet_callee(node, Some(callee), link).await,
    };
    node.note_call(callee, outcome.as_ref().err().cloned());
    outcome
}

/// Greets a node that was found on the local network or reached by a tunnel, and has answered on `link`.
pub(crate) async fn greet_unnamed(
    node: Arc<Node>,
    mut link: Link,
) -> Result<Arc<Connection>, Trouble> {
    link.line.is_named = false;
    // The dialler speaks first, and one that is shut out is not to hear even our hello.
    let peer = NodeId(link.line.peer_key);
    if let Err(trouble) = node.blocking(move |node| node.check_standing(peer)).await {
        link.line.close();
        return Err(trouble);
    }
    greet_callee(&node, None, link).await
}

async fn greet_callee(
    node: &Arc<Node>,
    callee: Option<Callee>,
    link: Link,
) -> Result<Arc<Connection>, Trouble> {
    let line = link.line.clone();
    let outcome = within_limits(node, &line, call(node, callee, link)).await;
    if let Some(trouble) = outcome.as_ref().err().cloned() {
        let node = node.clone();
        _ = tokio::task::spawn_blocking(move || {
            node.note_expulsion(&trouble);
            // For a configured peer, whoever dials it sees to this.
            if callee.is_none() {
                node.join_again(&trouble);
            }
        })
        .await;
    }
    outcome
}

/// Takes calls for ever.
pub(crate) async fn keep_listening(
    node: Arc<Node>,
    mut udp: Listener,
    mut tcp: Option<TcpListener>,
) {
    let mut greetings = VecDeque::<(Line, JoinHandle<()>)>::new();
    while let Some(link) = next_caller(&node, &mut udp, tcp.as_mut()).await {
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
        greetings.push_back((line, tokio::spawn(greet_caller(node, link))));
    }
    node.break_down("the socket that listens for peers has failed");
}

/// Greets whoever has called on `link`.
pub(crate) async fn greet_caller(node: Arc<Node>, link: Link) {
    let line = link.line.clone();
    if let Err(trouble) = within_limits(&node, &line, answer(&node, link)).await {
        node.note_refused_caller(&line, trouble);
    }
}

/// The next caller by either path, or `None` if a socket has failed.
async fn next_caller(
    node: &Node,
    udp: &mut Listener,
    tcp: Option<&mut TcpListener>,
) -> Option<Link> {
    let Some(tcp) = tcp else {
        return udp.accept().await;
    };
    loop {
        let is_paused = node.dialling.is_paused();
        tcp.set_paused(is_paused);
        tokio::select! {
            link = udp.accept() => return link,
            link = tcp.accept() => return link,
            () = node.dialling.until_paused(!is_paused) => {}
        }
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
        // Nothing is lost by starting again.
        () = line.until_lost(), if line.dialled => Err(io::Error::from(io::ErrorKind::TimedOut).into()),
        () = line.received_more_than(MOST_GREETING_BYTES), if !line.is_named => {
            Err(Trouble::Link("the peer sent too much before it was admitted".to_owned()))
        }
        () = sleep(limit) => Err(Trouble::Link("the peer did not finish its greeting".to_owned())),
    };
    if let Err(Trouble::Failed(_)) = outcome {
        node.note_failure(line);
    }
    outcome.inspect_err(|trouble| {
        node.note_mending_peer(NodeId(line.peer_key), trouble);
        if let Some(version) = trouble.other_version() {
            node.note_other_release(line, version);
        }
        line.close();
    })
}

/// The dialler's side of the greeting.
async fn call(
    node: &Arc<Node>,
    callee: Option<Callee>,
    mut link: Link,
) -> Result<Arc<Connection>, Trouble> {
    let (line, peer) = (link.line.clone(), NodeId(link.line.peer_key));
    let mut ours = link.open_lanes().await?;
    let (mut hello, session, opening) = node.blocking(move |node| node.first_words(peer)).await?;
    // Strict commits count on the disks of configured peers only, however those are reached.
    hello.strict &= line.is_named || node.peers.lock().is_named(peer);
    ours.greeting.write(encode_opening(&hello)).await?;
    if let Some(opening) = opening {
        ours.control.write(opening).await?;
    }
    let mut theirs = link.accept_lanes().await?;
    let answer =
        decode_opening::<Result<Hello, Rejection>>(&theirs.greeting.read(LARGEST_FRAME).await?);
    if let (Some(callee), Ok(Err(Rejection::Duplicate))) = (callee, &answer) {
        // The peer has called us already, and that connection is to stand for this address.
        node.peers.lock()[callee].node = Some(peer);
    }
    let hello = match answer.map_err(Trouble::Rejecting)? {
        Ok(hello) => hello,
        Err(rejection) => {
            let hear = move |node: &Arc<Node>| node.hear_rejection(peer, rejection);
            return Err(Trouble::Rejected(node.blocking(hear).await?));
        }
    };
    let credential = hello.credential.clone();
    let admitted = node
        .blocking(move |node| node.admit(line, session, &hello))
        .await?;
    if let (Some(callee), Ok(_)) = (callee, &admitted) {
        node.peers.lock()[callee].node = Some(peer);
    }
    match admitted
        .and_then(|(connection, _)| node.peers.lock().add(&connection).map(|()| connection))
    {
        Ok(connection) => {
            connection::start(
                node,
                connection.clone(),
                Opened { link, ours, theirs },
                None,
            );
            Ok(connection)
        }
        Err(rejection) => {
            let farewell = Notice::Rejection(node.with_wipe_order(rejection.clone(), &credential));
            say_last(&link.line, &mut ours.greeting, encode(&farewell)).await;
            Err(Trouble::Rejecting(rejection))
        }
    }
}

/// The listener's side of the greeting.
async fn answer(node: &Arc<Node>, mut link: Link) -> Result<(), Trouble> {
    let line = link.line.clone();
    let mut theirs = link.accept_lanes().await?;
    let mut ours = link.open_lanes().await?;
    let hello = decode_opening::<Hello>(&theirs.greeting.read(LARGEST_FRAME).await?);
    let credential = hello.as_ref().ok().map(|it| it.credential.clone());
    let admitted = match hello {
        Ok(hello) => {
            let session = Session::new(node.replica.clone(), NodeId(line.peer_key), Role::Listener);
            // A job cannot be taken back, so the caller waits here, where the wait ends with its connection.
            let turn = node.admissions.clone().acquire_owned().await;
            let admit = move |node: &Arc<Node>| {
                let _turn = turn;
                node.admit(line, session, &hello)
            };
            node.blocking(admit).await?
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
            let farewell = match &credential {
                Some(credential) => node.with_wipe_order(rejection.clone(), credential),
                None => rejection.clone(),
            };
            let farewell = encode_opening(&Err::<Hello, _>(farewell));
            say_last(&link.line, &mut ours.greeting, farewell).await;
            Err(Trouble::Rejecting(rejection))
        }
    }
}

/// Gives a last frame a fair chance to arrive before the connection is closed.
pub(crate) async fn say_last(line: &Line, lane: &mut FrameWriter, frame: Bytes) {
    let limit = FAREWELL_LIMIT + FAREWELL_ROUND_TRIPS * line.reading().round_trip;
    let send = async { lane.write(frame).await.and(lane.flush().await) };
    if let Ok(Ok(())) = timeout(limit, send).await {
        // The peer's QUIC has it, but would throw it away unread if the close came hard on its heels.
        sleep(Duration::from_millis(100)).await;
    }
}

impl Node {
    fn hello(&self, peer: NodeId, witness: Option<Witness>) -> Result<Hello> {
        Ok(Hello {
            credential: self.membership.credential()?,
            run: self.catch_up.run,
            release: Release::own(),
            levels: own_levels(),
            incarnation: self.store.incarnation(),
            is_read_only: !self.catch_up.is_counted,
            joining: self.has_no_copy_to_give(),
            is_stale: self.catch_up.is_stale(),
            may_go_back: self.store.may_go_back(),
            expulsions: self.shown_expulsions(),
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
        if let Some(rejection) = self.refusal_for_lack_of_copy(&line, hello) {
            return Ok(Err(rejection));
        }
        // One that is shut out must hear of that, and of a wipe, however old it is.
        let is_shut_out = (self.authority.member(peer)).is_some_and(|it| it.shut_out.is_some());
        if !is_shut_out && let Some(rejection) = self.refusal_of_release(hello)? {
            return Ok(Err(rejection));
        }
        let caller = if line.is_named {
            Caller::ThisNode
        } else {
            Caller::Peer
        };
        let admitted = match self.membership.admit(peer, &hello.credential, caller)? {
            Ok(admitted) => admitted,
            Err(refusal) => return Ok(Err(self.rejection(peer, hello.credential.seat(), refusal))),
        };
        let agreement = match Agreement::with(hello.levels) {
            Ok(agreement) => agreement,
            Err(rejection) => return Ok(Err(rejection)),
        };
        self.take_any_offer(hello)?;
        self.authority.set_may_go_back(peer, hello.may_go_back);
        self.authority.introduce(peer, hello.credential.clone());
        self.keep_expulsions(&expulsions::authentic(&hello.expulsions))?;
        if let Err(Trouble::Rejecting(rejection)) = self.check_standing(peer) {
            return Ok(Err(rejection));
        }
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
        let is_new_run = reply
            .your_last_run
            .is_none_or(|last| last.number < hello.run.number);
        if is_new_run && !hello.is_read_only {
            local::write_if_possible(&self.store, &local::run_key(peer), &hello.run)?;
        }
        // A count of starts that has gone back tells of a restore before any comparison does.
        let is_old = |last: Run| last.number >= hello.run.number && last != hello.run;
        if reply.your_last_run.is_some_and(is_old) {
            self.note_restored_run(peer, hello.run.id);
        }
        self.note_incarnation(peer, hello.incarnation);
        self.store.hear_clock(hello.clock);
        let skew = (hello.clock as i64)
            .saturating_sub(now as i64)
            .saturating_add(delay.as_micros() as i64);
        Ok(Ok((
            Connection::new(
                self,
                line,
                session,
                admitted.member.name,
                (hello, agreement),
                skew,
            ),
            reply,
        )))
    }

    pub fn note_call(&self, callee: Callee, trouble: Option<Trouble>) {
        // A tablet that is offline tries one depot after another.
        let is_notable = matches!(callee, Callee::Named(_)) || self.is_depot(self.id);
        let mut peers = self.peers.lock();
        let dial = &mut peers[callee];
        let was_greeting = std::mem::take(&mut dial.greeting);
        // One more try that came to nothing is not worth waking anybody for.
        if !was_greeting && trouble.is_some() && dial.trouble == trouble {
            return;
        }
        if let Some(new) = trouble
            .as_ref()
            .filter(|new| dial.trouble.as_ref() != Some(new))
            && is_notable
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
        let is_for_membership = matches!(trouble, Trouble::Rejecting(Rejection::Membership(..)));
        if !is_for_membership && trouble.outdated().is_none() {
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

    pub fn forget_refusals(&self) {
        for dial in &mut self.peers.lock().dials {
            // Nothing dials this node's own address again, so that could not be found out anew.
            if !dial.is_itself() {
                dial.trouble = None;
            }
        }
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
    pub fn check_join(&self) {
        if !self.catch_up.is_joining() {
            return self.check_founding();
        }
        let peers = self.peers.lock();
        let reasons = peers
            .dials
            .iter()
            .filter(|dial| !dial.is_itself())
            .map(|dial| match &dial.trouble {
                Some(Trouble::Rejected(Rejection::Membership(Refusal::UnknownIssuer, _))) => None,
                Some(Trouble::Rejected(why @ Rejection::Membership(..))) => {
                    Some(format!("{} refused this node: {why}", dial.address))
                }
                // A damaged node goes back to the database that it has.
                Some(Trouble::Rejected(why @ Rejection::TooOldToJoin(_)))
                    if !self.store.needs_salvage() =>
                {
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
