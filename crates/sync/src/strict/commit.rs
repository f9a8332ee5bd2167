//! The writer's side of strict mode: one transaction, from its arrival at the commit hook until its
//! client is answered.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use siding_crdt::Level;
use siding_store::{
    BlobId, Dependency, Error, NodeId, Origin, Proposal, Receipt, Result, ScopeId, Snapshot,
    Version,
};

use super::channel::Channels;
use super::{Channel, Coordinator, Message, Rows, Votes, blobs_in};
use crate::blobs::Loan;
use crate::replica::Replica;

/// The shares of the time-out by which the peers must have stored a transaction, and confirmed it.
/// The gap between them is what makes "committed but unconfirmed" rare.
const STORED_BY: f64 = 0.6;
const APPLIED_BY: f64 = 0.94;
/// A transaction is held in memory while it is sent, and no larger one could be sent within a
/// time-out anyway.
const LARGEST_TRANSACTION: usize = 1 << 30;
/// A peer that lacks more heads than this is waited for, rather than told which.
const MOST_CONDITIONS: usize = 1024;

/// What a commit must reach before it is acknowledged.
#[derive(Clone, Copy, Debug)]
pub struct Strict {
    /// How many of the configured peers must have it. `None` means all.
    pub quorum: Option<usize>,
    /// COMMIT answers within this time.
    pub timeout: Duration,
}

impl Strict {
    /// How long the peers have to store a transaction before it is refused.
    pub fn time_to_store(&self) -> Duration {
        self.timeout.mul_f64(STORED_BY)
    }
}

impl Default for Strict {
    fn default() -> Self {
        Self {
            quorum: None,
            timeout: Duration::from_secs(5),
        }
    }
}

/// One configured peer, as it stands at the moment.
#[derive(Clone, Default)]
pub struct Required {
    /// Who answered at its address last.
    pub node: Option<NodeId>,
    /// `None` while it is not connected.
    pub channel: Option<Arc<Channel>>,
    /// From the [`Status`](crate::Status) of that channel's session.
    pub peer_applied: Option<u64>,
    /// The one that is agreed on that connection.
    pub level: Level,
}

/// What [`Commit::poll`] came to.
#[derive(Debug, PartialEq, Eq)]
pub enum Count {
    /// Poll again when woken or when the peers change, and at this time at the latest.
    Waiting(Instant),
    /// Enough peers have answered.
    Enough,
    /// The time is up, or too many peers have no room. These are the indexes of the peers at fault.
    Missed(Vec<usize>),
}

enum Phase {
    /// `before` is all that the transaction can have seen.
    Storing {
        parts: Arc<[Bytes]>,
        rows: u64,
        before: Snapshot,
    },
    Confirming {
        reach: Vec<Dependency>,
    },
}

/// Poll it until enough peers have stored it, commit, say so, and poll it until they have applied
/// it. To drop it sooner is to refuse it.
pub struct Commit {
    coordinator: Arc<Coordinator>,
    strict: Strict,
    id: Version,
    /// `None` if the node has just taken new writers.
    author: Option<Origin>,
    scopes: BTreeSet<ScopeId>,
    phase: Phase,
    started: Instant,
    deadline: Instant,
    /// The channels that have been sent this phase's request.
    asked: Channels,
    /// The large values that it writes, which each peer must fetch before it answers.
    blobs: Vec<BlobId>,
    loans: Vec<Loan>,
}

impl Commit {
    /// `wake` is called, from any thread, when a peer has answered.
    pub fn begin(
        coordinator: &Arc<Coordinator>,
        strict: Strict,
        proposal: &Proposal,
        wake: Box<dyn Fn() + Send>,
        now: Instant,
    ) -> Result<Self> {
        let id = proposal.version;
        coordinator.record_beginning(id)?;
        let (parts, rows, blobs) = encode_parts(proposal, &coordinator.replica)?;
        let (stored, applied, without_room, enquirers, asked) = Default::default();
        coordinator.undecided.lock().insert(
            id,
            Votes {
                stored,
                applied,
                without_room,
                enquirers,
                wake,
            },
        );
        let phase = Phase::Storing {
            parts,
            rows,
            before: coordinator.replica.store.snapshot(),
        };
        let (scopes, deadline) = (
            proposal.scopes() | &proposal.touched_scopes,
            now + strict.timeout.mul_f64(STORED_BY),
        );
        Ok(Self {
            coordinator: coordinator.clone(),
            strict,
            id,
            author: coordinator.replica.store.origin_of(id.author),
            scopes,
            phase,
            started: now,
            deadline,
            asked,
            blobs,
            loans: Vec::new(),
        })
    }

    /// The transaction's version, which names it.
    pub fn id(&self) -> Version {
        self.id
    }

    /// Asks those of `peers` that have not been asked on their present connection, and counts the
    /// answers.
    pub fn poll(&mut self, peers: &[Required], now: Instant) -> Result<Count> {
        for peer in peers {
            if let Some(channel) = peer
                .channel
                .as_ref()
                .filter(|it| !self.asked.contains(it) && self.fits(it.peer))
            {
                self.ask(channel, peer)?;
            }
        }
        let undecided = self.coordinator.undecided.lock();
        let Votes {
            stored,
            applied,
            without_room,
            ..
        } = &undecided[&self.id];
        let is_storing = matches!(self.phase, Phase::Storing { .. });
        let votes = if is_storing { stored } else { applied };
        // Sync brings rows without their attachments, so only a peer that has stored the copy is sure to have those.
        let has_voted = |node: &NodeId| {
            votes.contains(node) && (self.blobs.is_empty() || stored.contains(node))
        };
        let vote_of = |peer: &Required| peer.node.filter(has_voted);
        let missed =
            Vec::from_iter((0..peers.len()).filter(|index| vote_of(&peers[*index]).is_none()));
        let distinct = BTreeSet::from_iter(peers.iter().filter_map(vote_of)).len();
        // Two addresses that lead to one node are one copy.
        let needed = self.strict.quorum.unwrap_or(peers.len());
        let is_enough = distinct >= needed.max(1);
        if is_storing && !is_enough {
            let has_no_room = |node| without_room.contains(&node);
            let mut full = missed.clone();
            full.retain(|index| peers[*index].node.is_some_and(has_no_room));
            if !full.is_empty() && peers.len() - full.len() < needed {
                return Ok(Count::Missed(full));
            }
        }
        Ok(match is_enough {
            true => Count::Enough,
            false if now < self.deadline => Count::Waiting(self.deadline),
            false => Count::Missed(missed),
        })
    }

    /// Whether `peer` has answered that its disk did not take the transaction.
    pub fn had_no_room(&self, peer: NodeId) -> bool {
        let undecided = self.coordinator.undecided.lock();
        undecided[&self.id].without_room.contains(&peer)
    }

    /// Gives the peers this much less time to store the transaction.
    pub fn hurry(&mut self, spent: Duration) {
        self.deadline = self.started + self.strict.timeout.mul_f64(STORED_BY).saturating_sub(spent);
    }

    /// Takes in that the transaction is committed here.
    pub fn committed(&mut self, receipt: &Receipt, now: Instant) {
        self.phase = Phase::Confirming {
            reach: receipt.reach.clone(),
        };
        self.asked
            .iter()
            .for_each(|channel| self.confirm(&channel, &receipt.reach));
        // A commit that was slow here must still leave the peers their share of the time.
        let share = |share| self.strict.timeout.mul_f64(share);
        self.deadline = (self.started + share(APPLIED_BY)).max(now + share(APPLIED_BY - STORED_BY));
    }

    /// Whether a peer could keep the whole transaction alive if this node were destroyed.
    pub fn fits(&self, peer: NodeId) -> bool {
        let rights = self.coordinator.replica.authority.rights(&peer);
        rights.is_some_and(|rights| self.scopes.iter().all(|scope| rights.read.contains(*scope)))
    }

    fn ask(&mut self, channel: &Arc<Channel>, peer: &Required) -> Result<()> {
        match &self.phase {
            Phase::Storing {
                parts,
                rows,
                before,
            } => {
                let Some(after) = self.conditions(channel.peer, peer.peer_applied, before)? else {
                    return Ok(());
                };
                self.coordinator.replica.store.note_copied(self.id);
                let exchange = &self.coordinator.replica.blobs;
                self.loans.push(exchange.lend(&self.blobs, channel.peer));
                let (id, rows) = (self.id, *rows);
                let prepare = match self.author.filter(|_| peer.level >= Level::THIRD) {
                    Some(Origin { nonce, .. }) => Message::PrepareAs {
                        id,
                        rows,
                        after,
                        nonce,
                    },
                    None => Message::Prepare { id, rows, after },
                };
                channel.send_prepared(parts, prepare);
            }
            Phase::Confirming { reach } => self.confirm(channel, reach),
        }
        self.asked.insert(channel);
        Ok(())
    }

    fn confirm(&self, channel: &Channel, reach: &[Dependency]) {
        let rights = self.coordinator.replica.authority.rights(&channel.peer);
        let is_wanted = |dependency: &&Dependency| {
            self.scopes.contains(&dependency.scope)
                || rights
                    .as_ref()
                    .is_none_or(|it| it.read.contains(dependency.scope))
        };
        channel.send(Message::Confirm {
            id: self.id,
            reach: reach.iter().filter(is_wanted).copied().collect(),
        });
    }

    /// What the peer must come to apply, to have all of `before`. `None` while that cannot be told.
    fn conditions(
        &self,
        peer: NodeId,
        peer_applied: Option<u64>,
        before: &Snapshot,
    ) -> Result<Option<Vec<Dependency>>> {
        let replica = &self.coordinator.replica;
        let Some((applied, rights)) = peer_applied.zip(replica.authority.rights(&peer)) else {
            return Ok(None);
        };
        if applied >= before.sequence() {
            return Ok(Some(Vec::new()));
        }
        let Some(changed) = replica
            .store
            .changed_heads(applied)
            .filter(|heads| heads.len() <= MOST_CONDITIONS)
        else {
            return Ok(None);
        };
        let mut needs = Vec::new();
        for (scope, writer) in changed
            .into_iter()
            .filter(|(scope, _)| rights.read.contains(*scope))
        {
            needs.extend(before.head(scope, writer)?.map(|head| Dependency {
                scope,
                writer,
                position: head.position,
            }));
        }
        Ok(Some(needs))
    }
}

impl Drop for Commit {
    fn drop(&mut self) {
        let (id, votes) = (self.id, self.coordinator.undecided.lock().remove(&self.id));
        if let Phase::Storing { .. } = self.phase {
            self.asked
                .iter()
                .for_each(|channel| channel.send(Message::Discard { id }));
        }
        let reach = match &self.phase {
            Phase::Storing { .. } => &[][..],
            Phase::Confirming { reach } => reach,
        };
        for channel in votes.iter().flat_map(|votes| votes.enquirers.iter()) {
            self.coordinator.send_decision(id, reach, &channel);
        }
    }
}

/// The transaction's rows as frames, how many rows there are, and the large values in them.
fn encode_parts(
    proposal: &Proposal,
    replica: &Replica,
) -> Result<(Arc<[Bytes]>, u64, Vec<BlobId>)> {
    let part_bytes = replica.config().part_bytes();
    let (mut parts, mut open, mut count) = (Vec::new(), Rows::new(), 0);
    let (mut bytes, mut closed_bytes) = (0, 0);
    let (mut blobs, mut awaited) = (Vec::new(), Vec::new());
    let mut close = |rows, awaited| {
        parts.push(
            Message::Part {
                id: proposal.version,
                number: parts.len() as u32,
                rows,
                awaited,
            }
            .encode(),
        )
    };
    proposal.rows(|key, change| {
        if bytes - closed_bytes >= part_bytes {
            close(std::mem::take(&mut open), std::mem::take(&mut awaited));
            closed_bytes = bytes;
        }
        for (id, is_attachment) in blobs_in(key, change) {
            if is_attachment && !replica.store.blobs().has(&id) {
                awaited.push(id);
            } else {
                blobs.push(id);
            }
        }
        let mut encoded = Vec::new();
        change.encode(&mut encoded);
        (bytes, count) = (bytes + encoded.len(), count + 1);
        open.push((key, encoded));
        match bytes > LARGEST_TRANSACTION {
            true => Err(Error::Refused(
                "strict mode takes transactions of up to 1 GB; split this one".to_owned(),
            )),
            false => Ok(()),
        }
    })?;
    close(open, awaited);
    Ok((parts.into(), count, blobs))
}
