//! The writer's side of strict mode. It runs on the thread of the session that commits.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use siding_store::{Admission, Error, Gate, Need, NodeId, Proposal, Receipt, Result, ScopeId, Snapshot, Version};

use super::{Message, Outgoing, PART_BYTES, Rows};
use crate::Strict;
use crate::connection::Connection;
use crate::greeting::encode;
use crate::node::Node;
use crate::signal::Signal;

/// The shares of the time-out by which the peers must have stored a transaction, and confirmed it. The gap between them
/// is what makes "committed but unconfirmed" rare.
const STORED_BY: f64 = 0.6;
const SHOWN_BY: f64 = 0.94;
/// How soon a waiting commit notices a new connection.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// A transaction is held in memory while it is sent, and no larger one could be sent within a time-out anyway.
const LARGEST_TRANSACTION: usize = 1 << 30;
/// A peer that lacks more heads than this is waited for, rather than told which.
const MOST_CONDITIONS: usize = 1024;

/// The commits that are at the gate.
#[derive(Default)]
pub(crate) struct Undecided(Mutex<HashMap<Version, Arc<Votes>>>);

#[derive(Default)]
struct Votes {
    stored: Mutex<BTreeSet<NodeId>>,
    shown: Mutex<BTreeSet<NodeId>>,
    /// The connections that have asked to be told of the decision.
    enquirers: Mutex<Vec<Arc<Connection>>>,
    signal: Signal,
}

impl Undecided {
    pub fn note_stored(&self, id: Version, peer: NodeId) {
        if let Some(votes) = self.0.lock().get(&id) {
            votes.stored.lock().insert(peer);
            votes.signal.raise();
        }
    }

    pub fn note_shown(&self, id: Version, peer: NodeId) {
        if let Some(votes) = self.0.lock().get(&id) {
            votes.shown.lock().insert(peer);
            votes.signal.raise();
        }
    }

    /// Whatever is not at the gate is decided, the transactions of earlier runs included.
    pub fn answer_when_decided(&self, id: Version, connection: &Arc<Connection>) {
        match self.0.lock().get(&id) {
            Some(votes) => _ = add_once(&mut votes.enquirers.lock(), connection),
            None => connection.send_strict(Message::Decided { id }),
        }
    }
}

fn add_once(connections: &mut Vec<Arc<Connection>>, connection: &Arc<Connection>) -> bool {
    let is_new = !connections.iter().any(|known| Arc::ptr_eq(known, connection));
    connections.extend(is_new.then(|| connection.clone()));
    is_new
}

pub(crate) struct StrictGate {
    /// Weak, because the node holds the store, which holds this.
    node: Weak<Node>,
    strict: Strict,
}

impl StrictGate {
    pub fn new(node: &Arc<Node>, strict: Strict) -> Self {
        Self { node: Arc::downgrade(node), strict }
    }
}

impl Gate for StrictGate {
    fn admit(&self, proposal: &Proposal<'_>) -> Result<Box<dyn Admission>> {
        let node = self.node.upgrade().ok_or_else(|| Error::Refused("the node is stopping".to_owned()))?;
        let (id, votes, started) = (proposal.version, Arc::<Votes>::default(), Instant::now());
        let (parts, rows) = encode_parts(proposal)?;
        node.undecided.0.lock().insert(id, votes.clone());
        let scopes = proposal.scopes.clone();
        let mut commit = Commit { node, strict: self.strict, id, scopes, votes, started, asked: Vec::new() };
        commit.prepare(&parts, rows)?;
        Ok(Box::new(commit))
    }
}

/// The transaction's rows as frames, and how many rows there are.
fn encode_parts(proposal: &Proposal<'_>) -> Result<(Arc<[Bytes]>, u64)> {
    let (mut parts, mut open, mut count) = (Vec::new(), Rows::new(), 0);
    let (mut bytes, mut closed_bytes) = (0, 0);
    let mut close =
        |rows| parts.push(encode(&Message::Part { id: proposal.version, number: parts.len() as u32, rows }));
    proposal.rows(|key, change| {
        if bytes - closed_bytes >= PART_BYTES {
            close(std::mem::take(&mut open));
            closed_bytes = bytes;
        }
        let mut encoded = Vec::new();
        change.encode(&mut encoded);
        (bytes, count) = (bytes + encoded.len(), count + 1);
        open.push((key, encoded));
        match bytes > LARGEST_TRANSACTION {
            true => Err(Error::Refused("strict mode takes transactions of up to 1 GB; split this one".to_owned())),
            false => Ok(()),
        }
    })?;
    close(open);
    Ok((parts.into(), count))
}

/// One transaction, from its arrival at the gate until its client is answered.
struct Commit {
    node: Arc<Node>,
    strict: Strict,
    id: Version,
    scopes: BTreeSet<ScopeId>,
    votes: Arc<Votes>,
    started: Instant,
    /// The connections that have been sent a copy, and are to discard it unless the transaction commits.
    asked: Vec<Arc<Connection>>,
}

impl Commit {
    fn prepare(&mut self, parts: &Arc<[Bytes]>, rows: u64) -> Result<()> {
        // All that the transaction can have seen.
        let before = self.node.store.snapshot();
        let deadline = self.started + self.strict.timeout.mul_f64(STORED_BY);
        let (id, votes) = (self.id, self.votes.clone());
        let missed = self.gather(&votes.stored, deadline, |commit, connection| {
            if !commit.asked.iter().any(|asked| Arc::ptr_eq(asked, connection))
                && let Some(after) = commit.conditions(connection, &before)?
            {
                commit.asked.push(connection.clone());
                connection.queue_strict(Outgoing::Parts(Arc::downgrade(parts)));
                connection.send_strict(Message::Prepare { id, rows, after });
            }
            Ok(())
        })?;
        missed.map_or(Ok(()), |peers| {
            Err(Error::Refused(format!("strict mode refused the commit: it could not be stored on {peers}")))
        })
    }

    /// What the peer must come to show, to show all of `before`. `None` while that cannot be told.
    fn conditions(&self, connection: &Connection, before: &Snapshot) -> Result<Option<Vec<Need>>> {
        let (Some(shown), Some(peer)) = (connection.status().peer_shows, self.node.authority.member(connection.peer))
        else {
            return Ok(None);
        };
        if shown >= before.sequence() {
            return Ok(Some(Vec::new()));
        }
        let Some(changed) = self.node.store.changed_heads(shown).filter(|heads| heads.len() <= MOST_CONDITIONS) else {
            return Ok(None);
        };
        let mut needs = Vec::new();
        for (scope, writer) in changed.into_iter().filter(|(scope, _)| peer.holdings.contains(*scope)) {
            needs.extend(before.head(scope, writer)?.map(|head| Need { scope, writer, position: head.position }));
        }
        Ok(Some(needs))
    }

    /// Whether a peer could keep the whole transaction alive if this node were destroyed.
    fn fits(&self, peer: NodeId) -> bool {
        let holds =
            |member: Arc<siding_members::Member>| self.scopes.iter().all(|scope| member.holdings.contains(*scope));
        self.node.authority.member(peer).is_some_and(holds)
    }

    /// Waits until enough configured peers are among `votes`, offering `ask` each one's connection again and again.
    /// If they are not by `deadline`, names those that are missing.
    fn gather(
        &mut self,
        votes: &Mutex<BTreeSet<NodeId>>,
        deadline: Instant,
        mut ask: impl FnMut(&mut Self, &Arc<Connection>) -> Result<()>,
    ) -> Result<Option<String>> {
        loop {
            let seen = self.votes.signal.count();
            let peers = self.required_peers();
            for connection in peers.iter().filter_map(|peer| peer.connection.as_ref()) {
                if self.fits(connection.peer) {
                    ask(self, connection)?;
                }
            }
            let votes = votes.lock().clone();
            let (present, missed): (Vec<_>, Vec<_>) =
                peers.iter().partition(|it| it.node.is_some_and(|node| votes.contains(&node)));
            let distinct = BTreeSet::from_iter(present.iter().map(|peer| peer.node)).len();
            if self.strict.quorum.map_or(missed.is_empty() && distinct > 0, |quorum| distinct >= quorum) {
                return Ok(None);
            }
            let left = deadline.saturating_duration_since(Instant::now());
            if left.is_zero() || self.node.is_stopping.load(Ordering::Relaxed) {
                let names =
                    missed.into_iter().map(|peer| self.describe(peer)).reduce(|all, next| format!("{all}, {next}"));
                return Ok(Some(names.unwrap_or_else(|| "enough different peers".to_owned())));
            }
            self.votes.signal.wait(seen, left.min(RETRY_INTERVAL));
        }
    }

    fn required_peers(&self) -> Vec<RequiredPeer> {
        let peers = self.node.peers.lock();
        let dials = peers.dials.iter().filter(|dial| !dial.is_itself());
        dials
            .map(|dial| RequiredPeer {
                address: dial.address.clone(),
                node: dial.node,
                connection: peers.connection_for(dial).cloned(),
            })
            .collect()
    }

    fn describe(&self, peer: &RequiredPeer) -> String {
        match peer.node.and_then(|node| self.node.authority.member(node)) {
            Some(member) if self.fits(member.node) => format!("{} ({})", member.name, peer.address),
            Some(member) => format!("{} ({}), which does not hold the transaction's scopes", member.name, peer.address),
            None => peer.address.clone(),
        }
    }
}

struct RequiredPeer {
    address: String,
    node: Option<NodeId>,
    connection: Option<Arc<Connection>>,
}

impl Admission for Commit {
    fn confirm(mut self: Box<Self>, receipt: &Receipt) -> Result<()> {
        let (id, votes, timeout) = (self.id, self.votes.clone(), self.strict.timeout);
        let mut told = std::mem::take(&mut self.asked);
        let (authority, scopes) = (self.node.authority.clone(), self.scopes.clone());
        let tell = |connection: &Connection| {
            let peer = authority.member(connection.peer);
            let is_held = |need: &&Need| peer.as_ref().is_none_or(|peer| peer.holdings.contains(need.scope));
            let is_wanted = |need: &&Need| scopes.contains(&need.scope) || is_held(need);
            connection
                .send_strict(Message::Confirm { id, reach: receipt.reach.iter().filter(is_wanted).copied().collect() });
        };
        told.iter().for_each(|connection| tell(connection));
        // A commit that was slow here must still leave the peers their share of the time.
        let deadline =
            (self.started + timeout.mul_f64(SHOWN_BY)).max(Instant::now() + timeout.mul_f64(SHOWN_BY - STORED_BY));
        let missed = self.gather(&votes.shown, deadline, |_, connection| {
            if add_once(&mut told, connection) {
                tell(connection);
            }
            Ok(())
        })?;
        missed.map_or(Ok(()), |peers| {
            Err(Error::Unconfirmed(format!(
                "the transaction is committed here and stored on the peers, but contact was lost before it was \
                 confirmed by {peers}; do not run it again"
            )))
        })
    }
}

impl Drop for Commit {
    fn drop(&mut self) {
        let id = self.id;
        self.node.undecided.0.lock().remove(&id);
        self.asked.iter().for_each(|connection| connection.send_strict(Message::Discard { id }));
        self.votes.enquirers.lock().iter().for_each(|connection| connection.send_strict(Message::Decided { id }));
    }
}
