//! Holds a commit back, on the thread of its session, for as long as strict mode says.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use siding_members::Member;
use siding_store::{
    Admission, Attempt, CommitHook, Error, NodeId, Proposal, Receipt, Result, Snapshot, TableId,
    Unchanged,
};
use siding_sync::strict::{Commit, Count, Required};

use crate::Strict;
use crate::node::Node;
use crate::peer::table::Peer;
use crate::signal::Signal;

/// How soon a waiting commit notices a new connection.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct StrictGate {
    /// Weak, because the node holds the store, which holds this.
    node: Weak<Node>,
    strict: Strict,
}

impl StrictGate {
    pub fn new(node: &Arc<Node>, strict: Strict) -> Self {
        Self {
            node: Arc::downgrade(node),
            strict,
        }
    }
}

impl CommitHook for StrictGate {
    fn admit(&self, proposal: &Proposal) -> Result<Box<dyn Admission>> {
        let node = self
            .node
            .upgrade()
            .ok_or_else(|| Error::Refused("the node is stopping".to_owned()))?;
        let answers = Arc::<Signal>::default();
        let raised = answers.clone();
        let commit = Commit::begin(
            &node.clerk,
            self.strict,
            proposal,
            Box::new(move || raised.raise()),
            Instant::now(),
        )?;
        let mut waiter = Waiter {
            node,
            commit,
            answers,
        };
        // Otherwise each of the writers of one row would wait out the time-outs of all those before it.
        if !proposal.waited.is_zero() && !are_peers_heard(&waiter.node, self.strict.quorum) {
            waiter.commit.hurry(proposal.waited);
        }
        match waiter.wait()? {
            None => Ok(Box::new(waiter)),
            Some(peers) => Err(Error::Refused(format!(
                "strict mode refused the commit: it could not be stored on {peers}"
            ))),
        }
    }

    /// There is nothing for the peers to store, so sync's own acknowledgements are waited for.
    fn admit_unchanged(&self, unchanged: &Unchanged) -> Result<()> {
        let node = self
            .node
            .upgrade()
            .ok_or_else(|| Error::Refused("the node is stopping".to_owned()))?;
        let (began, snapshot) = (Instant::now(), node.store.snapshot());
        loop {
            let seen = node.progress.count();
            let Some(missing) = self.peers_lacking(&node, &snapshot, unchanged) else {
                return Ok(());
            };
            let is_stopping = node.is_stopping.load(Ordering::Relaxed);
            let mut waited = began.elapsed();
            if !are_peers_heard(&node, self.strict.quorum) {
                waited += unchanged.waited;
            }
            if is_stopping || waited >= self.strict.time_to_store() {
                return Err(Error::Refused(format!(
                    "strict mode refused the commit: it changes nothing here, but its result is not known to be on {missing}"
                )));
            }
            node.progress.wait(seen, RETRY_INTERVAL);
        }
    }
}

impl StrictGate {
    /// Names the peers that are not known to show `snapshot`, unless enough others do.
    fn peers_lacking(
        &self,
        node: &Node,
        snapshot: &Snapshot,
        unchanged: &Unchanged,
    ) -> Option<String> {
        let mut required = Vec::new();
        let peers = node.peers.lock();
        for dial in peers.dials.iter().filter(|dial| !dial.is_itself()) {
            let connection = peers.connection_for(dial).cloned();
            let met = dial.node.and_then(|node| peers.met.get(&node));
            let last_applied = met.and_then(Peer::last_applied);
            required.push((dial.address.clone(), dial.node, connection, last_applied));
        }
        drop(peers);
        let needed = self.strict.quorum.unwrap_or(required.len()).max(1);
        let member = |peer: Option<NodeId>| node.authority.member(peer?);
        let holds_all = |peer| {
            let own = snapshot.shown_scopes();
            member(peer).is_some_and(|it| it.holdings.intersection(&own) == own)
        };
        // A DELETE that finds no row does not know in which scope that row was. So where there are enough peers with
        // all of this node's scopes, only those count.
        let needs_all = unchanged.scopes.is_empty()
            && unchanged.attempt == Attempt::Rows
            && required.iter().filter(|it| holds_all(it.1)).count() >= needed;

        let (mut showing, mut missing) = (BTreeSet::new(), Vec::new());
        for (address, peer, connection, last_applied) in required {
            let is_member =
                |it: &Arc<Member>| it.shut_out.is_none() && !node.authority.is_expelled(&it.node);
            let Some(member) = member(peer).filter(is_member) else {
                missing.push(address);
                continue;
            };
            let fits = unchanged
                .scopes
                .iter()
                .all(|it| member.holdings.contains(*it))
                && (!needs_all || holds_all(peer));
            let has_applied = connection.is_some_and(|it| {
                let applied = it.session.scopes_applied_through(snapshot.sequence());
                it.peer_has_joined.load(Ordering::Relaxed)
                    && !it.line.is_silent()
                    && applied.is_some_and(|scopes| {
                        unchanged.scopes.iter().all(|it| scopes.contains(*it))
                            && (!needs_all || scopes.includes(&snapshot.shown_scopes()))
                    })
            });
            // An application that makes sure of its tables at each start must be able to start offline. The peer
            // has them if it has this node's commits, and the schema that others have brought here. Merges are
            // remembered for one run, so the peer must have caught up at least once in this one.
            let is_old_schema = unchanged.attempt == Attempt::Schema
                && node.store.unsynced(&|it| it == member.node).is_none()
                && last_applied
                    .is_some_and(|last| !snapshot.merged_since(last).any(TableId::is_schema));
            if fits && (has_applied || is_old_schema) {
                showing.insert(member.node);
            } else {
                missing.push(format!("{} ({address})", member.name));
            }
        }
        if missing.is_empty() {
            missing.push("enough different peers".to_owned());
        }
        (showing.len() < needed).then(|| missing.join(", "))
    }
}

/// Whether enough of the configured peers have been heard from lately.
fn are_peers_heard(node: &Node, quorum: Option<usize>) -> bool {
    let peers = node.peers.lock();
    let dials = peers.dials.iter().filter(|dial| !dial.is_itself());
    let heard = dials.clone().filter(|dial| {
        peers
            .connection_for(dial)
            .is_some_and(|it| !it.line.is_silent())
    });
    heard.count() >= quorum.unwrap_or(dials.count())
}

struct Waiter {
    node: Arc<Node>,
    commit: Commit,
    answers: Arc<Signal>,
}

impl Waiter {
    /// Waits until enough peers have answered, or else names those that are missing.
    fn wait(&mut self) -> Result<Option<String>> {
        loop {
            let (seen, (addresses, peers)) = (self.answers.count(), self.required_peers());
            match self.commit.poll(&peers, Instant::now())? {
                Count::Enough => return Ok(None),
                Count::Missed(missed) => {
                    let names = missed
                        .into_iter()
                        .map(|index| self.describe(&addresses[index], &peers[index]));
                    let names = names.reduce(|all, next| format!("{all}, {next}"));
                    return Ok(Some(
                        names.unwrap_or_else(|| "enough different peers".to_owned()),
                    ));
                }
                Count::Waiting(_) if self.node.is_stopping.load(Ordering::Relaxed) => {
                    return Ok(Some("the peers, since this node is stopping".to_owned()));
                }
                Count::Waiting(deadline) => {
                    self.answers.wait(
                        seen,
                        deadline
                            .saturating_duration_since(Instant::now())
                            .min(RETRY_INTERVAL),
                    );
                }
            }
        }
    }

    fn required_peers(&self) -> (Vec<String>, Vec<Required>) {
        let peers = self.node.peers.lock();
        let dials = peers.dials.iter().filter(|dial| !dial.is_itself());
        let required = dials.map(|dial| {
            let connection = peers.connection_for(dial);
            let status = connection.map(|it| it.status()).unwrap_or_default();
            // A peer that takes no batches can confirm nothing, and the requests would pile up there.
            let channel = connection
                .filter(|it| !status.peer_out_of_room && !self.node.authority.is_expelled(&it.peer))
                .filter(|it| !self.node.is_too_old(it))
                .map(|it| it.strict.channel.clone());
            let peer_applied = status.peer_applied;
            (
                dial.address.clone(),
                Required {
                    node: dial.node,
                    channel,
                    peer_applied,
                    level: connection.map(|it| it.agreement.level).unwrap_or_default(),
                },
            )
        });
        required.unzip()
    }

    fn has_no_room(&self, peer: NodeId) -> bool {
        let peers = self.node.peers.lock();
        let connection = peers.connection_to(peer);
        connection.is_some_and(|it| it.status().peer_out_of_room)
    }

    fn describe(&self, address: &str, peer: &Required) -> String {
        let is_too_old = |node| {
            (self.node.peers.lock().connection_to(node)).is_some_and(|it| self.node.is_too_old(it))
        };
        match peer.node.and_then(|node| self.node.authority.member(node)) {
            Some(member) if is_too_old(member.node) => {
                format!("{} ({address}), which must be upgraded", member.name)
            }
            Some(member) if self.has_no_room(member.node) => {
                format!("{} ({address}), whose disk is full or failing", member.name)
            }
            Some(member) if self.commit.had_no_room(member.node) => {
                format!(
                    "{} ({address}), whose disk is full or failing, or which is too far behind",
                    member.name
                )
            }
            Some(member) if self.node.authority.is_expelled(&member.node) => {
                format!(
                    "{} ({address}), which is shut out of the fleet",
                    member.name
                )
            }
            Some(member) if self.commit.fits(member.node) || member.shut_out.is_some() => {
                format!("{} ({address})", member.name)
            }
            Some(member) => format!(
                "{} ({address}), which does not hold the transaction's scopes",
                member.name
            ),
            None => address.to_owned(),
        }
    }
}

impl Admission for Waiter {
    fn confirm(mut self: Box<Self>, receipt: &Receipt) -> Result<()> {
        self.commit.committed(receipt, Instant::now());
        self.wait()?.map_or(Ok(()), |peers| {
            let id = super::name_of(self.node.id, self.commit.id());
            Err(Error::Unconfirmed(format!(
                "the transaction is committed here and stored on the peers, but contact was lost before it was \
                 confirmed by {peers}; do not run it again (its id is {id})"
            )))
        })
    }
}
