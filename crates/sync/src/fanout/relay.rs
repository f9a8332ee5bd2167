//! Passing a tablet's batch on to its mates before merging it.
//!
//! When a crew returns together, the depot merges for far longer than the links take. If the mates were sent only what is
//! published, they would start late, finish well after the depot, and have it read and encode every row again. So a whole
//! staged batch is sent on just as it came, straight from its file.
//!
//! That is safe because the depot's snapshot joined with the batch is a state that the depot could publish. The mate is
//! sent all of that snapshot first, and then gets what it would have got by syncing with the tablet directly; it checks
//! the batch just as it would then. It does not take the depot to have published those rows. So it offers them
//! back, the depot trims them all, and the mate's own later commits wait there until they are published. For that reason
//! only the *crowd* is relayed to: the tablets that brought a large batch to this backlog, and are waiting in any case.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use siding_store::{Error as StoreError, NodeId, ScopeSet, Snapshot};

use crate::apply::readiness::Judge;
use crate::authority::{Authority, is_depot};
use crate::error::Result;
use crate::proto::frame::Frame;
use crate::proto::manifest::Manifest;
use crate::reconcile::sets::is_within;
use crate::replica::Replica;
use crate::staging::files::OpenFile;
use crate::staging::inbox::{Entry, Inbox, Stage};

/// Each keeps a file open, and its room on the disk taken, until it has been sent to all that want it.
pub(crate) const MAX_RELAYS: usize = 256;

/// A staged batch that can be passed on. It outlives its piece.
pub(crate) struct Relay {
    /// These count up in the order of the snapshots.
    pub number: u64,
    pub peer: NodeId,
    pub manifest: Manifest,
    pub scopes: ScopeSet,
    /// The batch could be published on top of this alone.
    pub snapshot: Snapshot,
    items: u64,
    file: OpenFile,
}

/// What a node has to pass on, and to whom.
#[derive(Default)]
pub(crate) struct Relays {
    /// With the numbers of their pieces, which are still in the inbox.
    ready: Vec<(u64, Arc<Relay>)>,
    made: u64,
    crowd: BTreeSet<NodeId>,
}

impl Inbox {
    /// Brings the relays up to date with the pieces, and says whether a session may have something new to send.
    pub fn review_relays(&mut self, snapshot: &Snapshot, replica: &Replica) -> Result<bool> {
        let mut relays = std::mem::take(&mut self.relays);
        let before = (relays.made, relays.crowd.len());
        let outcome = relays.review(self, snapshot, replica);
        self.relays = relays;
        outcome.map(|()| self.relays.made > before.0 || self.relays.crowd.len() > before.1)
    }
}

impl Relays {
    fn review(&mut self, inbox: &Inbox, snapshot: &Snapshot, replica: &Replica) -> Result<()> {
        let authority = &*replica.authority;
        self.ready
            .retain(|(piece, _)| inbox.entries.contains_key(piece));
        let is_pending = |entry: &&Entry| {
            entry.stage != Stage::Broken && !entry.piece.is_held.load(Ordering::Relaxed)
        };
        let backlog = inbox
            .entries
            .values()
            .filter(|entry| entry.piece.is_on_disk)
            .filter(is_pending);
        let backlog = Vec::from_iter(backlog);
        if backlog.is_empty() {
            self.crowd.clear();
        }
        let from_tablets = Vec::from_iter(
            backlog
                .into_iter()
                .filter(|it| !is_depot(authority, &it.piece.peer)),
        );
        self.crowd
            .extend(from_tablets.iter().map(|entry| entry.piece.peer));
        let mut judge = Judge::new(inbox, snapshot, replica);
        for entry in from_tablets
            .into_iter()
            .filter(|entry| self.crowd.len() > 1 && entry.is_plain())
        {
            if self.ready.len() >= MAX_RELAYS
                || self
                    .ready
                    .iter()
                    .any(|(piece, _)| *piece == entry.piece.number)
            {
                continue;
            }
            let alone = judge.largest_group(vec![entry])?;
            if alone.contains(entry)
                && let Some(relay) = Relay::new(self.made + 1, entry, snapshot, authority)
            {
                self.made += 1;
                self.ready.push((entry.piece.number, Arc::new(relay)));
            }
        }
        Ok(())
    }

    /// Those after the one numbered `seen` that are for `peer`, which is sent `scopes`.
    pub fn after(
        &self,
        seen: u64,
        peer: NodeId,
        scopes: &ScopeSet,
    ) -> impl Iterator<Item = &Arc<Relay>> {
        let ready = if self.crowd.contains(&peer) {
            &self.ready[..]
        } else {
            &[]
        };
        let relays = ready.iter().map(|(_, relay)| relay);
        relays.filter(move |relay| {
            relay.number > seen && relay.peer != peer && is_within(&relay.scopes, scopes)
        })
    }
}

impl Relay {
    /// `None` if the piece is being published already, will be refused, or has work that is not its sender's own.
    fn new(
        number: u64,
        entry: &Entry,
        snapshot: &Snapshot,
        authority: &dyn Authority,
    ) -> Option<Self> {
        let (contents, review) = (entry.piece.contents.lock(), authority.review(&[]));
        let contents = contents.as_ref()?;
        authority.rights(&entry.piece.peer)?;
        for ((scope, _), head) in &contents.heads {
            review
                .check_writer(head.origin.node, *scope)
                .ok()
                .filter(|()| head.origin.node == entry.piece.peer)?;
        }
        contents.signers.check(&*review).ok()?;
        let spans = Vec::clone(&entry.piece.manifest.spans);
        Some(Self {
            number,
            peer: entry.piece.peer,
            scopes: ScopeSet::only(spans.iter().map(|span| span.lane.0)),
            manifest: Manifest {
                spans,
                is_relayed: true,
                ..Manifest::default()
            },
            snapshot: snapshot.clone(),
            items: entry.items,
            file: contents.file.as_ref()?.open().ok()?,
        })
    }
}

/// The frames of a relay that are yet to be sent, after one that has its manifest.
pub(crate) struct Replay {
    relay: Arc<Relay>,
    offset: u64,
    rows_sent: Arc<AtomicU64>,
}

impl Replay {
    pub fn new(relay: Arc<Relay>, rows_sent: Arc<AtomicU64>) -> Self {
        Self {
            offset: relay.file.first_frame,
            relay,
            rows_sent,
        }
    }

    /// The next frame, and the rest if there are more.
    pub fn next(mut self) -> Result<(Bytes, Option<Self>)> {
        let damaged = || StoreError::Damaged("a staging file has changed".into());
        let bytes = self.relay.file.read_frame(&mut self.offset)?;
        let frame = Frame::decode(&bytes).map_err(|_| damaged())?;
        if frame.is_offer {
            return self.next();
        }
        let is_last = frame.reach.is_none();
        let stripped = frame
            .beginning
            .is_some()
            .then(|| Frame::encode(None, &[], frame.reach, &frame.heads, frame.chunk));
        if is_last {
            self.rows_sent
                .fetch_add(self.relay.items, Ordering::Relaxed);
        }
        Ok((
            stripped.unwrap_or_else(|| bytes.into()),
            (!is_last).then_some(self),
        ))
    }
}
