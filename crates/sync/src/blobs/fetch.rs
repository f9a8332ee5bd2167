//! Waiting for blobs: for a batch, a strict transaction, a query or a peer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_store::{BlobId, BlobPin, NodeId};

use super::link::{Link, LinkId};
use super::outdated::StagedWrite;
use super::records::{self, ARRIVED, Arrival};
use super::reference::{Reference, may_read};
use super::wants::{Answer, Waiter};
use super::{Exchange, State, Wake};
use crate::error::Result;

/// A query fails when none of its blob has come for this long.
const PATIENCE: Duration = Duration::from_secs(30);

/// A want takes over a kilobyte, and a first copy may have millions of values. So rows' values wait
/// for their turns while this many others are being fetched.
const WANTS_AT_A_TIME: usize = 1024;

/// Each fetch may have this many all the same, so that no peer's values hold up another's.
const WANTS_OF_ANY_FETCH: usize = 16;

/// The order in which blobs are read, first to last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// A client is waiting.
    Query,
    /// Rows are waiting, or an ordinary value has to be repaired.
    Rows,
    Background,
}

/// Whom a fetch is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Query,
    /// The rows that this peer has sent, which must supply their blobs too.
    RowsOf(NodeId),
    /// The peer on this link, with this priority.
    Relay(LinkId, Priority),
}

/// Why a [`Fetch`] will not finish.
#[derive(Clone, Debug)]
pub enum Failure {
    /// No connected peer can supply this blob, or the one that had to has said that it cannot.
    Unavailable(BlobId),
    /// This node's disk has not taken a blob.
    BadDisk(siding_store::Error),
}

/// Some blobs that are waited for. They are fetched, and then kept, for as long as it lives or until their writes are
/// [outdated](super::outdated).
pub struct Fetch {
    pub(super) purpose: Purpose,
    /// Whether what arrives for it counts towards the quota of the peer whose rows wait.
    pub(crate) is_charged: AtomicBool,
    progress: Mutex<Progress>,
    wake: Wake,
}

#[derive(Default)]
struct Progress {
    holds: Vec<Hold>,
    bases: Vec<Arc<super::similar::Base>>,
    /// Those that are being fetched, with the bytes that are still to come of each.
    missing: BTreeMap<BlobId, u64>,
    /// Those that wait for their turns, as places in `holds`.
    queued: VecDeque<usize>,
    /// Of both kinds.
    missing_bytes: u64,
    failure: Option<Failure>,
}

/// One of a fetch's blobs.
struct Hold {
    keeping: Keeping,
    /// What needs it, if that is a write which can become outdated.
    write: Option<StagedWrite>,
}

enum Keeping {
    Pinned(BlobPin),
    Released(BlobId),
}

impl Hold {
    fn id(&self) -> BlobId {
        match &self.keeping {
            Keeping::Pinned(pin) => pin.id(),
            Keeping::Released(id) => *id,
        }
    }

    fn release(&mut self) {
        self.keeping = Keeping::Released(self.id());
    }
}

impl Progress {
    fn has_all(&self) -> bool {
        self.missing.is_empty() && self.queued.is_empty()
    }
}

impl Fetch {
    pub(super) fn new(purpose: Purpose, wake: Wake) -> Arc<Self> {
        Arc::new(Self {
            purpose,
            is_charged: AtomicBool::new(false),
            progress: Mutex::default(),
            wake,
        })
    }

    /// Whether all of the blobs are here.
    pub fn is_done(&self) -> bool {
        let progress = self.progress.lock();
        progress.has_all() && progress.failure.is_none()
    }

    /// Why it will not finish, once that is known.
    pub fn failure(&self) -> Option<Failure> {
        self.progress.lock().failure.clone()
    }

    /// How much of the blobs is still to come.
    pub(crate) fn missing_bytes(&self) -> u64 {
        self.progress.lock().missing_bytes
    }

    /// All of its blobs, here or not.
    pub(crate) fn ids(&self) -> Vec<BlobId> {
        self.progress.lock().holds.iter().map(Hold::id).collect()
    }

    /// The writes whose blobs are not being fetched: each with its index, its blob, and whether that is still pinned.
    pub(super) fn settled_writes(&self) -> Vec<(usize, BlobId, StagedWrite, bool)> {
        let (progress, mut settled) = (self.progress.lock(), Vec::new());
        // One that has failed keeps nothing, whatever has become of its writes.
        if progress.failure.is_some() {
            return settled;
        }
        for (index, hold) in progress.holds.iter().enumerate() {
            if let Some(write) = hold.write
                && !progress.missing.contains_key(&hold.id())
            {
                let is_pinned = matches!(hold.keeping, Keeping::Pinned(_));
                settled.push((index, hold.id(), write, is_pinned));
            }
        }
        settled
    }

    /// Stops keeping the blob of one of those.
    pub(super) fn release(&self, index: usize) {
        self.progress.lock().holds[index].release();
    }

    fn missing(&self) -> Vec<BlobId> {
        self.progress.lock().missing.keys().copied().collect()
    }

    pub(super) fn priority(&self) -> Priority {
        match self.purpose {
            Purpose::Query => Priority::Query,
            Purpose::RowsOf(_) => Priority::Rows,
            Purpose::Relay(_, priority) => priority,
        }
    }

    /// Keeps a blob, and waits for it if it is missing. False if it is waited for already.
    pub(super) fn add(&self, pin: BlobPin, is_missing: bool) -> bool {
        self.add_for(pin, None, is_missing)
    }

    fn add_for(&self, pin: BlobPin, write: Option<StagedWrite>, is_missing: bool) -> bool {
        let mut progress = self.progress.lock();
        let is_new = is_missing && !progress.missing.contains_key(&pin.id());
        if is_new {
            let length = pin.id().length.into();
            progress.missing.insert(pin.id(), length);
            progress.missing_bytes += length;
        }
        let keeping = Keeping::Pinned(pin);
        progress.holds.push(Hold { keeping, write });
        is_new
    }

    /// Keeps a missing blob that is not among its others, and has it wait for its turn.
    fn enqueue(&self, pin: BlobPin, write: Option<StagedWrite>) {
        let progress = &mut *self.progress.lock();
        progress.missing_bytes += u64::from(pin.id().length);
        progress.queued.push_back(progress.holds.len());
        let keeping = Keeping::Pinned(pin);
        progress.holds.push(Hold { keeping, write });
    }

    /// The next queued blob, if its turn has come. It then counts as being fetched.
    fn dequeue(&self, has_node_room: bool) -> Option<BlobId> {
        let progress = &mut *self.progress.lock();
        let has_room = has_node_room || progress.missing.len() < WANTS_OF_ANY_FETCH;
        if !has_room || progress.failure.is_some() {
            return None;
        }
        let id = progress.holds[progress.queued.pop_front()?].id();
        progress.missing.insert(id, id.length.into());
        Some(id)
    }

    /// Takes in that so many of a blob's bytes are here.
    pub(super) fn note_received(&self, id: BlobId, received: u64) {
        let progress = &mut *self.progress.lock();
        if let Some(left) = progress.missing.get_mut(&id) {
            progress.missing_bytes -= *left;
            *left = u64::from(id.length) - received;
            progress.missing_bytes += *left;
        }
    }

    pub(super) fn note_arrival(&self, id: BlobId) {
        let mut progress = self.progress.lock();
        progress.missing_bytes -= progress.missing.remove(&id).unwrap_or(0);
        if progress.has_all() {
            drop(progress);
            (self.wake)();
        }
    }

    pub(super) fn fail(&self, failure: Failure) {
        self.progress.lock().failure.get_or_insert(failure);
        (self.wake)();
    }
}

impl State {
    /// Wants those of a fetch's queued blobs whose turn has come. Call it whenever one of its blobs has arrived.
    pub(super) fn give_turns(&mut self, fetch: &Arc<Fetch>) {
        while let Some(id) = fetch.dequeue(Arc::strong_count(&self.turn) <= WANTS_AT_A_TIME) {
            if self.blobs.has(&id) {
                fetch.note_arrival(id);
            } else {
                let waiter = Waiter {
                    _turn: Some(self.turn.clone()),
                    ..Waiter::new(fetch)
                };
                self.wait_for(id, None, waiter);
            }
        }
    }
}

/// Tells a client that waits for a [`Fetch`] when to give up.
pub struct Patience {
    progress: u64,
    progress_at: Instant,
    has_begun: bool,
}

/// A fetch has made no progress for too long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no peer has sent any of it for {PATIENCE:?}")]
pub struct Stalled;

impl Patience {
    /// Starts to wait at `now`.
    pub fn new(exchange: &Exchange, fetch: &Fetch, now: Instant) -> Self {
        Self {
            progress: exchange.progress(fetch),
            progress_at: now,
            has_begun: false,
        }
    }

    /// Whether a check has seen any progress.
    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// Fails if the wait is to end. Any progress starts the time anew.
    pub fn check(
        &mut self,
        exchange: &Exchange,
        fetch: &Fetch,
        now: Instant,
    ) -> Result<(), Stalled> {
        let progress = exchange.progress(fetch);
        if progress != self.progress {
            self.progress = progress;
            self.progress_at = now;
            self.has_begun = true;
        } else if now >= self.progress_at + PATIENCE {
            return Err(Stalled);
        }
        Ok(())
    }
}

impl Exchange {
    /// Starts to fetch a blob for a client, ahead of all others. `wake` is called when it is here,
    /// or will not come.
    pub fn fetch(&self, id: BlobId, wake: Wake) -> Result<Arc<Fetch>> {
        let fetch = Fetch::new(Purpose::Query, wake);
        let reference = Reference::find(&self.store.snapshot(), id)?;
        let mut state = self.state.lock();
        if fetch.add(state.blobs.pin(id), !state.blobs.has(&id)) {
            // The query fails at once if no peer seems to hold the row.
            self.review_peers_scopes(&mut state);
            state.wait_for(id, reference.as_ref(), Waiter::new(&fetch));
        }
        Ok(fetch)
    }

    /// Whether the values of the rows of `link` have taken its peer too far into debt.
    pub(super) fn is_out_of_credit(&self, link: &Link, now: Instant) -> bool {
        let (quotas, credit) = (&self.row_quotas, self.credit_for_rows);
        quotas
            .check_debt(link.peer, &link.scopes, credit, now)
            .is_err()
    }

    /// Whether rows that waited for blobs have got them, or never will, since the last call.
    pub(crate) fn take_news_for_rows(&self) -> bool {
        self.has_news_for_rows.swap(false, Ordering::SeqCst)
    }

    /// Starts to fetch from `peer` the blobs that its rows refer to. One without a write is kept to the end.
    pub(crate) fn fetch_for_rows(
        &self,
        peer: NodeId,
        blobs: impl ExactSizeIterator<Item = (BlobId, Option<StagedWrite>)>,
    ) -> Result<Arc<Fetch>> {
        let (has_news, wake) = (self.has_news_for_rows.clone(), self.wake_rows.clone());
        let wake = Box::new(move || {
            has_news.store(true, Ordering::SeqCst);
            wake();
        });
        let fetch = Fetch::new(Purpose::RowsOf(peer), wake);
        let rights = self.authority.rights(&peer);
        let snapshot = self.store.snapshot();
        let mut seen = BTreeSet::new();
        fetch.progress.lock().holds.reserve_exact(blobs.len());
        for (id, write) in blobs {
            let pin = self.store.blobs().pin(id);
            let is_here = self.store.blobs().has(&id);
            // A node that passes the batch on may have freed the value too.
            if let Some(it) = write.filter(|_| !is_here)
                && (it.is_recorded(&snapshot, id)? || it.is_in_row(&snapshot, id)?)
            {
                let keeping = Keeping::Released(id);
                fetch.progress.lock().holds.push(Hold { keeping, write });
                continue;
            }
            // Each write has a pin of its own, and the blob is waited for once.
            if !seen.insert(id) {
                fetch.add_for(pin, write, false);
                continue;
            }
            // A row that has left a scope can still be written there. A tablet that had learnt the
            // hash of a later value could so put a reference in its own scope, and be sent the
            // bytes.
            let mut needs_proof = false;
            let arrival = records::read::<Arrival>(&snapshot, &records::key(ARRIVED, id))?;
            let is_its_own = arrival.is_some_and(|arrival| arrival.from == peer);
            if !is_its_own && (is_here || snapshot.refers_to(&id)?) {
                needs_proof = match &rights {
                    Some(rights) => !may_read(&snapshot, id, &rights.write)?,
                    None => true,
                };
            }
            if let (Some(write), Some(rights), false) = (write, &rights, is_here) {
                let base = self.find_base(&snapshot, (peer, &rights.read), id, write.column)?;
                fetch.progress.lock().bases.extend(base);
            }
            let mut state = self.state.lock();
            if !needs_proof && !state.blobs.has(&id) {
                fetch.enqueue(pin, write);
                state.give_turns(&fetch);
            } else if fetch.add_for(pin, write, needs_proof) {
                let waiter = Waiter {
                    needs_proof,
                    ..Waiter::new(&fetch)
                };
                state.wait_for(id, None, waiter);
            }
        }
        Ok(fetch)
    }

    /// Ends fetches whose rows do not fit on the disk, and returns once what they took is free.
    pub(crate) fn free_unfitting(&self, fetches: &[Arc<Fetch>], error: &siding_store::Error) {
        let mut ids = Vec::new();
        for fetch in fetches {
            fetch.fail(Failure::BadDisk(error.clone()));
            for hold in &mut fetch.progress.lock().holds {
                ids.push(hold.id());
                hold.release();
            }
        }
        self.abandon(&ids);
        // If this fails, they go when they have waited for their rows for long enough.
        _ = self.examine_news(&mut self.chores.lock());
    }

    /// The peers that may yet supply what the fetch lacks, whether or not their links are silent.
    ///
    /// A clone has its original's key. That it is connected says nothing of the other, so a silent link
    /// does not count if its key has one that is not.
    pub fn suppliers(&self, fetch: &Fetch) -> Vec<NodeId> {
        let missing = fetch.missing();
        let state = self.state.lock();
        let mut peers = Vec::new();
        for want in missing.iter().filter_map(|id| state.wants.get(id)) {
            for link in want.suppliers().map(|link| &state.links[&link]) {
                let is_live_twin = |other: &Link| other.peer == link.peer && !other.is_silent;
                if !link.is_silent || !state.links.values().any(is_live_twin) {
                    peers.push(link.peer);
                }
            }
        }
        peers
    }

    /// A number that changes whenever the fetch gets nearer to its end. Urgent blobs that are ahead
    /// of it on a link count too.
    fn progress(&self, fetch: &Fetch) -> u64 {
        let missing = fetch.missing();
        let state = self.state.lock();
        let mut progress = missing.len() as u64;
        for want in missing.iter().filter_map(|id| state.wants.get(id)) {
            progress += want.received + want.received_by_relay;
            for (link, answer) in &want.answers {
                if matches!(answer, Answer::Has { .. }) {
                    progress += state.links[link].urgent_bytes;
                }
            }
        }
        progress
    }
}
