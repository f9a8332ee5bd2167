//! Passing a tablet's batches on just as they came, so that a depot reads and encodes nothing for its mates.
//!
//! Each large batch of a tablet's becomes a *relay* once it is whole and could be applied. Its file is kept, also
//! after the merge. So the depot's work follows the rows that come in, however many peers fetch them, and however late.
//!
//! A batch leaves out what the depot had, which is its [`Footing`]. A peer that has been sent the footing gets from the relay what it
//! would have got by syncing with the tablet directly. That is all that safety needs. There are three ways to send one:
//!
//! - Once it is applied here, it goes as a step of a backlog, in place of rows that would be read (`session/backlog.rs`).
//! - Before that it goes *early*, as a batch of its own (`session/relays.rs`). The peer checks it as if it had come directly, and
//!   does not take the depot to have applied it. So it offers those rows back, the depot trims them all, and the peer's later
//!   commits wait there until they are applied. For that reason only the *crowd* is sent relays early: the tablets that brought a
//!   large batch to this backlog, and are waiting in any case.
//! - To another depot it goes at once, as a batch that is passed on (`session/passing.rs`), so that the tablet need not upload it
//!   again if this depot dies before its merge. Nothing waits behind it there, and it becomes a relay of that depot's too.
//!
//! Nothing is lost with a relay, since the store has its rows. The oldest go when they pass a bound, and all go at a restart.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use siding_store::{BlobId, Dependency, NodeId, ScopeSet, Snapshot, Store, free_bytes};

use crate::apply::merge::check_rights;
use crate::apply::readiness::Group;
use crate::authority::Authority;
use crate::config::Config;
use crate::error::Result;
use crate::proto::manifest::{Manifest, Span};
use crate::reconcile::sets::position;
use crate::staging::files::{OpenFile, StagingFile};
use crate::staging::footing::Footing;
use crate::staging::inbox::ABANDON_AFTER;
use crate::staging::transfer::{Transfer, TransferHandle, TransferId};
use crate::staging::view::InboxView;

/// The bounds on what is kept: so many files, and this fraction of the disk's free room.
const RELAYS_MAX: usize = 16_384;
const FREE_BYTES_FOR_EACH_KEPT: u64 = 16;
/// A tablet's own work has few lanes, and each relay keeps their names in memory.
const LANES_MAX: usize = 512;
const ROOM_LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// A relay with its frames.
pub(crate) type OpenRelay = (Arc<Relay>, OpenFile);

/// A batch that can be passed on. It outlives its transfer.
pub(crate) struct Relay {
    /// These count up in the order in which the relays could be applied.
    pub number: u64,
    transfer: TransferHandle,
    author: NodeId,
    /// The nodes that wrote its rows. A tablet has its mates' too, if they have met.
    writers: BTreeSet<NodeId>,
    pub scopes: ScopeSet,
    /// A peer must first be sent this node's snapshot of this sequence or a later one, and these heads. Both are besides what the
    /// spans say.
    pub sequence: u64,
    pub conditions: Vec<Dependency>,
    /// If it was passed on, and no cut had that snapshot: the last cut, and the heads that had moved since. These do as well. Its footing
    /// is later than its author's promise, so the next cut may be that of its own merge, and have its rows.
    pub last_cut: Option<(u64, Vec<Dependency>)>,
    /// The ordinary large values that it refers to. A peer can fetch them only once they are in the store.
    pub blobs: Vec<BlobId>,
    /// Whether it moves rows between scopes. It then goes only early, and is checked, since a peer takes a step's moves on this
    /// node's word, and the merge may have refused or completed them.
    pub has_moves: bool,
    pub items: u64,
    path: PathBuf,
    bytes: u64,
    made_at: Instant,
    is_withdrawn: AtomicBool,
}

impl Relay {
    /// The node that made the batch.
    pub(crate) fn author(&self) -> NodeId {
        self.author
    }

    /// Such a node has no need of it, unless it has been restored, and must then be told that its own writes are coming back.
    pub(crate) fn has_rows_of(&self, node: NodeId) -> bool {
        self.author == node || self.writers.contains(&node)
    }

    /// Whether it came from its author, and not through another depot.
    pub(crate) fn is_first_hand(&self) -> bool {
        self.author == self.transfer.peer
    }

    pub(crate) fn spans(&self) -> &[Span] {
        &self.transfer.manifest.spans
    }

    /// A manifest that its frames fit, and that says nothing else.
    pub(crate) fn manifest(&self) -> Manifest {
        Manifest {
            spans: self.spans().to_vec(),
            ..Manifest::default()
        }
    }

    pub(crate) fn is_applied(&self) -> bool {
        self.transfer.is_applied()
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        self.is_withdrawn.load(Ordering::Relaxed)
    }

    /// Has no session begin to send it any more.
    pub(crate) fn withdraw(&self) {
        if !self.is_withdrawn.swap(true, Ordering::Relaxed) {
            // What stays by mistake goes at the next start.
            _ = fs::remove_file(&self.path);
        }
    }

    /// Its frames, unless it has been withdrawn.
    pub(crate) fn open(&self) -> Option<OpenFile> {
        let file = OpenFile::open(&self.path);
        file.inspect_err(|_| self.withdraw()).ok()
    }
}

/// What a node has to pass on, and to whom.
pub(crate) struct Relays {
    directory: PathBuf,
    /// In the order of their numbers.
    kept: VecDeque<Arc<Relay>>,
    bytes: u64,
    /// The transfers that were ready at the last review, each with its relay if it can have one.
    reviewed: BTreeMap<TransferId, Option<Arc<Relay>>>,
    made: u64,
    crowd: BTreeSet<NodeId>,
    next_room_look: Instant,
}

impl Relays {
    /// Removes the files of the last run, whose footings are not known any more.
    pub(crate) fn new(config: &Config, now: Instant) -> Self {
        _ = fs::remove_dir_all(&config.relay_directory);
        Self {
            directory: config.relay_directory.clone(),
            kept: VecDeque::new(),
            bytes: 0,
            reviewed: BTreeMap::new(),
            made: 0,
            crowd: BTreeSet::new(),
            next_room_look: now,
        }
    }

    /// Brings the relays up to date with the transfers that are `ready`, whose files are in `staging`. Says whether a session may
    /// have something new to send.
    pub(crate) fn review(
        &mut self,
        (view, ready): (&InboxView, &Group),
        (store, authority): (&Store, &dyn Authority),
        staging: &Path,
        now: Instant,
    ) -> Result<bool> {
        let (made_before, crowd_before) = (self.made, self.crowd.len());
        let no_longer_ready = self.reviewed.extract_if(.., |id, _| !ready.contains(*id));
        let mut failed = Vec::from_iter(no_longer_ready.filter_map(|(_, relay)| relay));
        failed.retain(|relay| !relay.is_applied());
        if !failed.is_empty() {
            failed.iter().for_each(|relay| relay.withdraw());
            self.kept.retain(|relay| !relay.is_withdrawn());
            self.bytes = self.kept.iter().map(|relay| relay.bytes).sum();
        }

        let mut backlog = Vec::from_iter(view.transfers.iter());
        backlog.retain(|it| it.is_large && !it.is_interrupted() && !it.is_held_back());
        backlog.retain(|it| !it.manifest.is_passed_on() || it.is_from_depot);
        if backlog.is_empty() {
            self.crowd.clear();
        }
        let is_tablets = |it: &Transfer| {
            !it.is_from_depot
                || (it.manifest.is_passed_on() && !authority.role(&it.first_sender()).is_depot())
        };
        backlog.retain(|transfer| is_tablets(transfer));
        self.crowd
            .extend(backlog.iter().map(|transfer| transfer.first_sender()));

        for &transfer in &ready.transfers {
            let is_whole = transfer.is_large && transfer.has_last_frame;
            if !is_whole || self.reviewed.contains_key(&transfer.id) || !is_tablets(transfer) {
                continue;
            }
            let mut relay = None;
            if may_be_relayed(transfer, view, authority)? {
                relay = self.keep(transfer, (store, &view.snapshot), staging, now);
            }
            let (peer, positions) = (transfer.peer, transfer.positions);
            tracing::debug!(%peer, positions, is_relayed = relay.is_some(), "a large batch is ready");
            self.reviewed.insert(transfer.id, relay);
        }
        Ok(self.made > made_before || self.crowd.len() > crowd_before)
    }

    /// `None` if its file is gone, or the disk has no room for another name.
    fn keep(
        &mut self,
        transfer: &Transfer,
        (store, snapshot): (&Store, &Snapshot),
        staging: &Path,
        now: Instant,
    ) -> Option<Arc<Relay>> {
        let (spans, requirements) = (&transfer.manifest.spans, &transfer.requirements);
        let mut footing = transfer.footing.as_deref().cloned().unwrap_or_else(|| {
            // Whatever it follows is applied by now, or among its conditions.
            Footing::new(snapshot.sequence(), transfer.conditions.iter().copied())
        });
        // Without these the peer would hold it back, and all that follows it.
        footing.add(requirements.dependencies.iter().copied());
        let mut conditions = Vec::from_iter(footing.heads());
        conditions.retain(|head| {
            let own = transfer.manifest.find(head.lane());
            own.is_none_or(|index| spans[index].to < head.position)
        });
        if spans.len() + conditions.len() > LANES_MAX {
            return None;
        }

        let path = self.directory.join((self.made + 1).to_string());
        fs::create_dir_all(&self.directory).ok()?;
        StagingFile::link(staging, transfer.id, &path).ok()?;
        self.made += 1;
        let relay = Arc::new(Relay {
            number: self.made,
            transfer: transfer.handle(),
            author: transfer.first_sender(),
            writers: requirements.writers.iter().map(|(node, _)| *node).collect(),
            scopes: ScopeSet::only(spans.iter().map(|span| span.lane.0)),
            sequence: footing.sequence,
            conditions,
            last_cut: (transfer.manifest.is_passed_on())
                .then(|| beyond_last_cut(store, snapshot, footing.sequence))
                .flatten(),
            blobs: requirements.blobs.iter().flat_map(|it| it.ids()).collect(),
            has_moves: has_moves(transfer),
            items: transfer.items,
            path,
            bytes: transfer.file_length,
            made_at: now,
            is_withdrawn: AtomicBool::new(false),
        });
        self.bytes += relay.bytes;
        self.kept.push_back(relay.clone());
        Some(relay)
    }

    /// Gives up the oldest, for as long as a bound is passed.
    pub(crate) fn tidy(&mut self, now: Instant) {
        if self.kept.is_empty() || now < self.next_room_look {
            return;
        }
        self.next_room_look = now + ROOM_LOOK_INTERVAL;
        let room = free_bytes(&self.directory).unwrap_or(u64::MAX) / FREE_BYTES_FOR_EACH_KEPT;
        while let Some(oldest) = self.kept.front() {
            // Until it is applied, its file is staged in any case.
            let takes_room = self.bytes > room && oldest.is_applied();
            let is_old = now.saturating_duration_since(oldest.made_at) > ABANDON_AFTER;
            if !takes_room && !is_old && self.kept.len() <= RELAYS_MAX {
                break;
            }
            oldest.withdraw();
            self.bytes -= oldest.bytes;
            self.kept.pop_front();
        }
    }

    /// For when the store no longer follows from what it merged, or the disk is full.
    pub(crate) fn clear(&mut self) {
        tracing::debug!(relays = self.kept.len(), "the relays are given up");
        for relay in self.kept.drain(..) {
            relay.withdraw();
        }
        self.bytes = 0;
    }

    /// Those after the one numbered `seen`.
    pub(crate) fn after(&self, seen: u64) -> impl Iterator<Item = &Arc<Relay>> {
        let first = self.kept.partition_point(|relay| relay.number <= seen);
        self.kept.range(first..)
    }

    pub(crate) fn is_in_crowd(&self, peer: NodeId) -> bool {
        self.crowd.contains(&peer)
    }
}

/// `snapshot` as its last cut and the heads that have moved since, if that cut is before `sequence` and they are few.
fn beyond_last_cut(
    store: &Store,
    snapshot: &Snapshot,
    sequence: u64,
) -> Option<(u64, Vec<Dependency>)> {
    let cut = store.last_cut_through(snapshot.sequence());
    let cut = cut.filter(|cut| *cut < sequence)?;
    let lanes = store
        .changed_heads(cut)
        .filter(|it| it.len() <= LANES_MAX)?;
    let heads = lanes.into_iter().map(|lane @ (scope, writer)| {
        let position = position(snapshot, lane).ok()?;
        Some(Dependency {
            scope,
            writer,
            position,
        })
    });
    Some((cut, heads.collect::<Option<_>>()?))
}

/// Whether `transfer` has only ordinary rows, and will not be refused. If it moves any, all must be its sender's own.
fn may_be_relayed(
    transfer: &Transfer,
    view: &InboxView,
    authority: &dyn Authority,
) -> Result<bool> {
    let (manifest, mut writers) = (&transfer.manifest, transfer.requirements.writers.iter());
    // Its receiver checks moves without what this node knows of other scopes.
    let is_checkable =
        !has_moves(transfer) || writers.all(|(node, _)| *node == transfer.first_sender());
    let is_first_hand = manifest.is_numbered() && !manifest.is_relayed;
    let is_as_made = is_first_hand || transfer.is_passed_on_by_depot();
    if !is_checkable || !is_as_made || !transfer.is_plain() || transfer.positions == 0 {
        return Ok(false);
    }
    // The large values of rows that had come from elsewhere were not fetched.
    let has_blobs = !transfer.requirements.blobs.is_empty();
    for span in manifest.spans.iter().filter(|span| span.len() > 0) {
        if has_blobs && view.applied(span.lane)? > span.from {
            return Ok(false);
        }
    }
    let (snapshot, membership) = (&view.snapshot, authority.review(&[]));
    Ok(authority.rights(&transfer.peer).is_some()
        && check_rights(snapshot, authority, &*membership, transfer, &[transfer]).is_ok())
}

fn has_moves(transfer: &Transfer) -> bool {
    !transfer.requirements.signers.is_empty() || !transfer.requirements.late_edits.is_empty()
}
