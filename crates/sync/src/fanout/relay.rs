//! Passing a tablet's batch on to its peer tablets before merging it.
//!
//! When a crew returns together, the depot merges for far longer than the links take. If the peer
//! tablets were sent only what is applied, they would start late, finish well after the depot, and
//! have it read and encode every row again. So a whole staged batch is sent on just as it came,
//! straight from its file.
//!
//! That is safe because the depot's snapshot joined with the batch is a state that the depot could
//! apply. The peer tablet is sent all of that snapshot first, and then gets what it would have got
//! by syncing with the tablet directly; it checks the batch just as it would then. It does not take
//! the depot to have applied those rows. So it offers them back, the depot trims them all, and the
//! peer tablet's own later commits wait there until they are applied. For that reason only the
//! *crowd* is relayed to: the tablets that brought a large batch to this backlog, and are waiting
//! in any case.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use siding_store::{Error as StoreError, NodeId, ScopeSet, Snapshot};

use crate::apply::merge::check_rights;
use crate::apply::readiness::Judge;
use crate::authority::{Authority, is_depot};
use crate::error::Result;
use crate::proto::frame::Frame;
use crate::proto::manifest::Manifest;
use crate::reconcile::sets::is_within;
use crate::staging::files::OpenFile;
use crate::staging::transfer::{Transfer, TransferId};
use crate::staging::view::InboxView;

/// Each keeps a file open, and its room on the disk taken, until it has been sent to all that want
/// it.
pub(crate) const MAX_RELAYS: usize = 256;

/// A staged batch that can be passed on. It outlives its transfer.
pub(crate) struct Relay {
    /// These count up in the order of the snapshots.
    pub number: u64,
    pub peer: NodeId,
    pub manifest: Manifest,
    pub scopes: ScopeSet,
    /// The batch could be applied on top of this alone.
    pub snapshot: Snapshot,
    items: u64,
    file: OpenFile,
}

/// What a node has to pass on, and to whom.
#[derive(Default)]
pub(crate) struct Relays {
    /// With the ids of their transfers, which are still in the inbox.
    ready: Vec<(TransferId, Arc<Relay>)>,
    made: u64,
    crowd: BTreeSet<NodeId>,
}

impl Relays {
    /// Brings the relays up to date with the transfers, whose files are in `directory`. Says
    /// whether a session may have something new to send.
    pub(crate) fn review(
        &mut self,
        view: &InboxView,
        authority: &dyn Authority,
        directory: &Path,
    ) -> Result<bool> {
        let (made_before, crowd_before) = (self.made, self.crowd.len());
        self.ready
            .retain(|(id, _)| view.transfers.get(*id).is_some());
        let mut backlog = Vec::from_iter(view.transfers.iter());
        backlog.retain(|it| it.is_large && !it.is_interrupted() && !it.is_held_back());
        if backlog.is_empty() {
            self.crowd.clear();
        }
        backlog.retain(|transfer| !is_depot(authority, &transfer.peer));
        self.crowd
            .extend(backlog.iter().map(|transfer| transfer.peer));

        let judge = Judge::new(view, authority);
        for transfer in backlog {
            let is_wanted = self.crowd.len() > 1 && self.ready.len() < MAX_RELAYS;
            let is_known = self.ready.iter().any(|(id, _)| *id == transfer.id);
            if !is_wanted || is_known || !transfer.is_plain() {
                continue;
            }
            let is_ready_alone = judge.largest_group(vec![transfer])?.contains(transfer.id);
            // Its file is gone if it has been applied since the view was taken.
            if is_ready_alone
                && is_senders_own(transfer, authority)
                && let Ok(file) = OpenFile::open(directory, transfer.id)
            {
                self.made += 1;
                let relay = Relay::new(self.made, transfer, view.snapshot.clone(), file);
                self.ready.push((transfer.id, Arc::new(relay)));
            }
        }
        Ok(self.made > made_before || self.crowd.len() > crowd_before)
    }

    /// Those after the one numbered `seen` that are for `peer`, which is sent `scopes`.
    pub(crate) fn after(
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

/// Whether all of `transfer` is the work of the peer that sent it, and will not be refused.
fn is_senders_own(transfer: &Transfer, authority: &dyn Authority) -> bool {
    let mut writers = transfer.requirements.writers.iter();
    writers.all(|(node, _)| *node == transfer.peer)
        && authority.rights(&transfer.peer).is_some()
        && check_rights(authority, &*authority.review(&[]), transfer).is_ok()
}

impl Relay {
    fn new(number: u64, transfer: &Transfer, snapshot: Snapshot, file: OpenFile) -> Self {
        let spans = transfer.manifest.spans.clone();
        Self {
            number,
            peer: transfer.peer,
            scopes: ScopeSet::only(spans.iter().map(|span| span.lane.0)),
            manifest: Manifest {
                spans,
                is_relayed: true,
                ..Manifest::default()
            },
            snapshot,
            items: transfer.items,
            file,
        }
    }
}

/// The frames of a relay that are yet to be sent, after one that has its manifest.
pub(crate) struct Replay {
    relay: Arc<Relay>,
    offset: u64,
    rows_sent: Arc<AtomicU64>,
}

impl Replay {
    pub(crate) fn new(relay: Arc<Relay>, rows_sent: Arc<AtomicU64>) -> Self {
        Self {
            offset: relay.file.first_frame,
            relay,
            rows_sent,
        }
    }

    /// The next frame, and the rest if there are more.
    pub(crate) fn next(mut self) -> Result<(Bytes, Option<Self>)> {
        let damaged = || StoreError::Damaged("a staging file has changed".into());
        let bytes = self.relay.file.read_frame(&mut self.offset)?;
        let frame = Frame::decode(&bytes).map_err(|_| damaged())?;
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
