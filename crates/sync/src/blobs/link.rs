//! What the exchange knows of one connection.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use siding_store::{BlobId, NodeId, ScopeSet};

use super::Wake;
use super::fetch::{Fetch, Priority};
use super::message::{Control, News, Offer, Read, Role};
use super::offers::HeldOffers;
use super::searches::Search;
use super::similar::{Base, Sum};
use super::window::{Departure, Window};

/// When a peer has answered no read for this long, another may take its blobs over. Nothing fails
/// for it, so a link that is only very slow loses nothing.
const STALL: Duration = Duration::from_secs(15);
/// So much of urgent transactions' large values passes one backlog of rows. That is two minutes of the poorest usual link.
const BYTES_AHEAD_OF_ROWS_MAX: u64 = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LinkId(pub u64);

pub(super) struct Link {
    pub peer: NodeId,
    /// As of the last review. It says whom to ask, and never who may read.
    pub scopes: ScopeSet,
    /// As of the last review too.
    pub is_depot: bool,
    pub role: Role,
    /// Whether it says that it is a keeper, which counts only while it is known to be a depot.
    pub claims_to_keep: bool,
    pub is_silent: bool,
    /// Whether it has been silent for so long that it counts as disconnected.
    pub is_lost: bool,
    /// Its connection has ended, although its channel has yet to be dropped.
    pub is_closed: bool,
    /// Whether it has sent its share of attachments for today.
    pub is_over_quota: bool,
    /// Whether the values of its rows have to wait for its quota too.
    pub is_out_of_credit: bool,
    pub unsent: VecDeque<Control>,
    pub wake: Wake,
    /// See [`BlobChannel::take_backlogs`](super::BlobChannel::take_backlogs).
    pub backlogs: [Option<u64>; 2],

    // As the one who asks.
    /// The blobs that the peer can supply, in the order in which to read them.
    pub queue: BTreeSet<(Priority, u64, BlobId)>,
    /// The reads that have no reply yet, by their numbers.
    pub reads: BTreeMap<u64, (Read, Departure)>,
    /// Those of them that went with sums.
    pub bases: BTreeMap<u64, Arc<Base>>,
    pub reads_sent: u64,
    pub window: Window,
    /// When it last replied, or was first asked after a pause.
    pub replied_at: Option<Instant>,
    /// What has come from it that was not in the background.
    pub urgent_bytes: u64,

    // As the one who is asked.
    pub urgent_requests: VecDeque<Read>,
    pub background_requests: VecDeque<Read>,
    /// Those of hurried blobs that have passed the rows which are being sent.
    pub bytes_ahead_of_rows: u64,
    /// Those that came with some of these, by their numbers.
    pub sums: BTreeMap<u64, Vec<Sum>>,
    /// The blobs that are being fetched for the peer, or wait for it to read them.
    pub relayed: BTreeMap<BlobId, Relayed>,
    pub news: VecDeque<(BlobId, News)>,
    /// Its questions that were passed on, by their ids.
    pub searches: BTreeMap<u64, Search>,

    // Custody.
    /// What the peer has offered.
    pub offers: HeldOffers,
    /// The blobs that it has offered or announced, and that have yet to be examined.
    pub new_offers: BTreeSet<BlobId>,
    /// What it has been offered of this node's own.
    pub offered: BTreeMap<BlobId, Offer>,
}

pub(super) struct Relayed {
    /// It also keeps the blob from being evicted.
    pub fetch: Arc<Fetch>,
    /// How many reviews have found that it is here and that the peer is not reading it.
    pub idle_reviews: u32,
    /// Whether it is an ordinary value, which this node should have had.
    pub is_ordinary: bool,
    /// How much of it was here when the peer asked.
    pub received_before: u64,
}

impl Link {
    pub(super) fn new(peer: NodeId, scopes: ScopeSet, is_depot: bool, wake: Wake) -> Self {
        Self {
            peer,
            scopes,
            is_depot,
            role: Role::default(),
            claims_to_keep: false,
            is_silent: false,
            is_lost: false,
            is_closed: false,
            is_over_quota: false,
            is_out_of_credit: false,
            unsent: VecDeque::new(),
            wake,
            backlogs: [None; 2],
            queue: BTreeSet::new(),
            reads: BTreeMap::new(),
            bases: BTreeMap::new(),
            sums: BTreeMap::new(),
            reads_sent: 0,
            window: Window::default(),
            replied_at: None,
            urgent_bytes: 0,
            urgent_requests: VecDeque::new(),
            background_requests: VecDeque::new(),
            bytes_ahead_of_rows: 0,
            relayed: BTreeMap::new(),
            news: VecDeque::new(),
            searches: BTreeMap::new(),
            offers: HeldOffers::default(),
            new_offers: BTreeSet::new(),
            offered: BTreeMap::new(),
        }
    }

    pub(super) fn send(&mut self, message: Control) {
        self.unsent.push_back(message);
        (self.wake)();
    }

    pub(super) fn tell(&mut self, blob: BlobId, news: News) {
        self.news.push_back((blob, news));
        (self.wake)();
    }

    pub(super) fn may_pass_rows(&self) -> bool {
        self.bytes_ahead_of_rows < BYTES_AHEAD_OF_ROWS_MAX
    }

    pub(super) fn holds_everything(&self) -> bool {
        self.scopes == ScopeSet::Everything
    }

    /// Whether the peer may have, or lead to, blobs that it did not write.
    pub(super) fn is_hub(&self) -> bool {
        self.role.listens || self.is_depot
    }

    pub(super) fn is_stalled(&self, now: Instant) -> bool {
        let is_overdue = self.replied_at.is_some_and(|at| now >= at + STALL);
        self.is_silent || (!self.reads.is_empty() && is_overdue)
    }

    /// The bytes that have been asked for and have not come, in the background or otherwise.
    pub(super) fn in_flight(&self, is_background: bool) -> u64 {
        let reads = self.reads.values().map(|(read, _)| read);
        let alike = reads.filter(|read| read.is_background == is_background);
        alike.map(|read| read.length).sum()
    }
}
