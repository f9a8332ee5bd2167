//! Holds a commit back, on the thread of its session, for as long as strict mode says.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use siding_store::{Admission, CommitHook, Error, NodeId, Proposal, Receipt, Result};
use siding_sync::strict::{Commit, Count, Required};

use crate::Strict;
use crate::node::Node;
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
        if !proposal.waited.is_zero() && !waiter.are_peers_heard(self.strict.quorum) {
            waiter.commit.hurry(proposal.waited);
        }
        match waiter.wait()? {
            None => Ok(Box::new(waiter)),
            Some(peers) => Err(Error::Refused(format!(
                "strict mode refused the commit: it could not be stored on {peers}"
            ))),
        }
    }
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

    /// Whether enough of the configured peers have been heard from lately.
    fn are_peers_heard(&self, quorum: Option<usize>) -> bool {
        let peers = self.node.peers.lock();
        let dials = peers.dials.iter().filter(|dial| !dial.is_itself());
        let heard = dials.clone().filter(|dial| {
            peers
                .connection_for(dial)
                .is_some_and(|it| !it.line.is_silent())
        });
        heard.count() >= quorum.unwrap_or(dials.count())
    }

    fn required_peers(&self) -> (Vec<String>, Vec<Required>) {
        let peers = self.node.peers.lock();
        let dials = peers.dials.iter().filter(|dial| !dial.is_itself());
        let required = dials.map(|dial| {
            let connection = peers.connection_for(dial);
            let status = connection.map(|it| it.status()).unwrap_or_default();
            // A peer that takes no batches can confirm nothing, and the requests would pile up there.
            let channel = connection
                .filter(|_| !status.peer_out_of_room)
                .map(|it| it.strict.channel.clone());
            let peer_applied = status.peer_applied;
            (
                dial.address.clone(),
                Required {
                    node: dial.node,
                    channel,
                    peer_applied,
                },
            )
        });
        required.unzip()
    }

    fn has_no_room(&self, peer: NodeId) -> bool {
        if self.commit.had_no_room(peer) {
            return true;
        }
        let peers = self.node.peers.lock();
        let connection = peers.connection_to(peer);
        connection.is_some_and(|it| it.status().peer_out_of_room)
    }

    fn describe(&self, address: &str, peer: &Required) -> String {
        match peer.node.and_then(|node| self.node.authority.member(node)) {
            Some(member) if self.has_no_room(member.node) => {
                format!("{} ({address}), whose disk is full or failing", member.name)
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
            Err(Error::Unconfirmed(format!(
                "the transaction is committed here and stored on the peers, but contact was lost before it was \
                 confirmed by {peers}; do not run it again"
            )))
        })
    }
}
