//! Moving large values between nodes.
//!
//! Batches carry only references. The bytes, a *blob*, are pulled by the node that wants them, a
//! verified slice at a time, from whichever peer has them. One protocol serves every purpose:
//!
//! - A batch that refers to ordinary large values is applied only once they are here.
//! - A query that needs an attachment waits for it, and goes ahead of everything else.
//! - A *keeper*, which is a depot with no limit on attachments, fetches all of its scopes' in the
//!   background, behind rows.
//! - A damaged blob is fetched again.
//!
//! ```text
//! asker                              holder
//!   Ask      -------------------->            left out if it is known who has the blob
//!            <--------------- Has
//!   Read, Read, ... ------------->            as many as keep the link full
//!            <------ Slice, Slice
//! ```
//!
//! A node that lacks a blob passes the question on, and fetches the blob when it is then asked to
//! read it. The author of an attachment *offers* it, and keeps it until it has *receipts* from two
//! keepers, or from one that has backed it up, whatever becomes of its row. docs/attachments.md tells the whole story.
//!
//! A node has one [`Exchange`], and each connection a [`BlobChannel`]. Whoever waits for blobs
//! holds a [`Fetch`]. Besides the channels' frames, the driver must call [`Exchange::tend`] when it
//! is woken, and at the time that the last call returned.

mod channel;
mod custody;
mod excused;
mod fetch;
mod hurry;
mod keeping;
mod lacking;
mod link;
mod losses;
mod message;
mod offers;
mod old_names;
mod outdated;
mod receipts;
mod records;
mod reference;
mod rowless;
mod seal;
mod searches;
mod similar;
mod solitude;
mod spared;
mod successors;
mod tend;
mod undo_days;
mod vouching;
mod wants;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use parking_lot::Mutex;
use siding_store::{BlobId, BlobPin, Blobs, NodeId, References, ScopeSet, Store};

pub use channel::{BlobChannel, LastSlice};
pub use custody::Undelivered;
pub use excused::excuse_missing;
pub use fetch::{Failure, Fetch, Patience, Stalled};
pub use lacking::LackingValues;
pub use message::MAX_BLOB_FRAME_BYTES;
pub(crate) use message::{check_frame, is_signed_by_any, level_of_control, level_of_data};
pub(crate) use outdated::StagedWrite;
pub use records::{forget_backups, note_backed_up};
pub(crate) use records::{hold, is_held, release_holds};
pub(crate) use reference::{may_read, may_withdraw};
pub use vouching::FileState;

use crate::authority::Authority;
use crate::quota::Quotas;
use custody::Custody;
use hurry::Hurried;
use link::{Link, LinkId};
use message::{Control, Role};
use solitude::Solitude;
use tend::Chores;
use wants::Want;

/// Called from any thread, perhaps with locks held, when there may be something to do.
pub type Wake = Box<dyn Fn() + Send + Sync>;

/// What a tablet keeps of attachments, unless it is told otherwise.
pub const DEFAULT_ATTACHMENT_BYTES: u64 = 2048 << 20;

/// How a node deals with attachments.
#[derive(Clone, Copy, Debug, Default)]
pub struct BlobConfig {
    /// How much it keeps of the attachments that are safe elsewhere. With none, a depot keeps all
    /// of its scopes', and a tablet keeps [`DEFAULT_ATTACHMENT_BYTES`].
    pub attachment_bytes: Option<u64>,
    /// Whether other nodes call this one, so that it may be their only way to a blob.
    pub listens: bool,
}

/// A node's dealings in blobs with all of its peers.
pub struct Exchange {
    store: Arc<Store>,
    authority: Arc<dyn Authority>,
    config: BlobConfig,
    /// For attachments. They have their own, so that they cannot use up that of the rows.
    quotas: Quotas,
    /// For rows and their ordinary values.
    pub(crate) row_quotas: Arc<Quotas>,
    /// How far a batch's values may take its sender into debt before they are slowed.
    credit_for_rows: u64,
    /// Never held while a blob is read or written, and no other lock of sync's is taken under it.
    state: Mutex<State>,
    /// Held throughout [`Exchange::tend`], and taken before `state`.
    chores: Mutex<Chores>,
    solitude: Solitude,
    /// Set when rows that waited for blobs have got them, or never will.
    has_news_for_rows: Arc<AtomicBool>,
    wake_rows: Arc<dyn Fn() + Send + Sync>,
}

struct State {
    node: NodeId,
    blobs: Arc<Blobs>,
    role: Role,
    is_depot: bool,
    /// Those that this node is to hold, as of the last round of tending.
    scopes: ScopeSet,
    links: BTreeMap<LinkId, Link>,
    wants: BTreeMap<BlobId, Want>,
    hurried: Hurried,
    bases: similar::Bases,
    /// Its copies count the rows' values that are being fetched.
    turn: Arc<()>,
    /// The blobs of strict commits and of held batches that no row refers to yet, and who may read each.
    lent: BTreeSet<(BlobId, NodeId, u64)>,
    custody: Custody,
    /// The ordinary values that rows were applied without, each with its author once that is known.
    excused: BTreeMap<BlobId, Option<NodeId>>,
    /// Those of them that the author has said it lacks too, since it last made contact.
    denied: BTreeSet<BlobId>,
    /// What [`Exchange::tend`] has yet to look into.
    events: VecDeque<Event>,
    /// Numbers links, wants and searches. It starts at random, so that searches' ids are unique, and above every [rank](Hurried).
    counter: u64,
    /// Set when the disk has refused a slice. Nothing is read in the background until then.
    full_until: Option<Instant>,
    /// Nor is it while the disk is nearly full, so that rows still fit.
    is_nearly_full: bool,
    /// A node that is shut out of its fleet is no keeper.
    is_shut_out: bool,
    /// The keepers that have been restored, and whose receipts are yet to be taken back.
    doubted_keepers: BTreeSet<NodeId>,
    /// Whether a receipt has been ignored since the last review. Its signer may be a keeper that this
    /// node has yet to hear of, and the nodes on its way take the offer for settled.
    has_ignored_receipt: bool,
    /// Whether a client has asked if the attachments are safe, so that second receipts are wanted for all.
    wants_safety: bool,
    wake_tender: Wake,
}

enum Event {
    /// A change that refers to blobs has become visible.
    Referenced(References),
    /// The last of the blob has come from this peer. The pin keeps it until that is recorded.
    Arrived {
        pin: BlobPin,
        from: NodeId,
        had_row: bool,
        /// False if it was fetched only for an offer or by an old name, so that no row is expected.
        is_for_rows: bool,
    },
    /// Another keeper has told this one that it has the blob.
    Copied(BlobId, NodeId),
    /// A merge may have taken rows' values out of the global scope.
    Withdrawn,
    /// The blob has failed a check.
    Damaged(BlobId),
    /// Its record is out of date, as when the collector has found that no row refers to the blob any more.
    Changed(BlobId),
    /// A client used the blob at this time, in microseconds since 1970.
    Used(BlobId, u64),
    /// The rows that the blob came for will not be applied.
    Abandoned(BlobId),
}

impl Exchange {
    pub(crate) fn new(
        store: Arc<Store>,
        authority: Arc<dyn Authority>,
        config: BlobConfig,
        daily_bytes_per_scope: u64,
        credit_for_rows: u64,
        wake_rows: Arc<dyn Fn() + Send + Sync>,
    ) -> Arc<Self> {
        let state = State {
            node: store.node(),
            blobs: store.blobs().clone(),
            role: Role {
                listens: config.listens,
                ..Role::default()
            },
            is_depot: false,
            bases: similar::Bases::default(),
            scopes: ScopeSet::only([]),
            links: BTreeMap::new(),
            wants: BTreeMap::new(),
            hurried: Hurried::default(),
            turn: Arc::default(),
            lent: BTreeSet::new(),
            custody: Custody::default(),
            excused: BTreeMap::new(),
            denied: BTreeSet::new(),
            events: VecDeque::new(),
            counter: store.writers()[0].0 >> 1 | 1 << 61,
            full_until: None,
            is_nearly_full: false,
            is_shut_out: false,
            has_ignored_receipt: false,
            wants_safety: false,
            doubted_keepers: BTreeSet::new(),
            wake_tender: Box::new(|| {}),
        };
        let exchange = Arc::new(Self {
            store: store.clone(),
            config,
            quotas: Quotas::new(authority.clone(), daily_bytes_per_scope),
            row_quotas: Arc::new(Quotas::new(authority.clone(), daily_bytes_per_scope)),
            authority,
            credit_for_rows,
            state: Mutex::new(state),
            chores: Mutex::default(),
            solitude: Solitude::new(&store),
            has_news_for_rows: Arc::default(),
            wake_rows,
        });
        let weak = Arc::downgrade(&exchange);
        store.blobs().set_watcher(Box::new(move |mut references| {
            if let Some(exchange) = weak.upgrade() {
                // A commit of the node's own has no number, and must not be taken for a client's later one.
                references.commit =
                    (references.commit).map(|it| it.min(exchange.store.last_commit()));
                exchange.state.lock().note(Event::Referenced(references));
            }
        }));
        exchange
    }

    /// Says how to wake whoever calls [`Exchange::tend`].
    pub fn set_tender(&self, wake: Wake) {
        self.state.lock().wake_tender = wake;
    }

    /// Whether attachments are to move only when a query asks for them.
    pub fn set_rows_only(&self, is_rows_only: bool) {
        let mut state = self.state.lock();
        let role = Role {
            is_rows_only,
            ..state.role
        };
        state.set_role(role);
    }

    /// Whether this node is shut out of its fleet, so that nothing is safe for being here. Call it
    /// also when the node's scopes may have changed.
    pub fn set_shut_out(&self, is_shut_out: bool) {
        let scopes = self.scopes_of(&self.store.node());
        let mut state = self.state.lock();
        let was_shut_out = std::mem::replace(&mut state.is_shut_out, is_shut_out);
        if was_shut_out != is_shut_out || state.scopes != scopes {
            (state.wake_tender)();
        }
    }

    /// Takes in that a node's folder is older than what it once had. What it has signed for is
    /// offered again.
    pub fn doubt_keeper(&self, keeper: NodeId) {
        let mut state = self.state.lock();
        state.doubted_keepers.insert(keeper);
        (state.wake_tender)();
    }

    /// Has the offers that wait for a backup answered, once [`note_backed_up`] has recorded one.
    pub fn note_backup(&self) {
        (self.state.lock().wake_tender)();
    }

    /// Takes in that a blob has failed a check, and has it fetched again if it belongs here.
    pub fn note_damage(&self, id: BlobId) {
        self.state.lock().note(Event::Damaged(id));
    }

    /// Frees blobs that came for rows which will not be applied, unless something else needs them.
    pub(crate) fn abandon(&self, ids: &[BlobId]) {
        let mut state = self.state.lock();
        for id in ids {
            state.note(Event::Abandoned(*id));
        }
    }

    /// Lets `peer` read blobs that no row here refers to yet, for as long as the result lives.
    pub(crate) fn lend(self: &Arc<Self>, ids: &[BlobId], peer: NodeId) -> Loan {
        let mut state = self.state.lock();
        let number = state.next_number();
        let entries = Vec::from_iter(ids.iter().map(|id| (*id, peer, number)));
        state.lent.extend(&entries);
        Loan {
            exchange: self.clone(),
            entries,
        }
    }
}

/// See [`Exchange::lend`].
pub(crate) struct Loan {
    exchange: Arc<Exchange>,
    entries: Vec<(BlobId, NodeId, u64)>,
}

impl Drop for Loan {
    fn drop(&mut self) {
        let mut state = self.exchange.state.lock();
        for entry in &self.entries {
            state.lent.remove(entry);
        }
    }
}

impl State {
    fn next_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    fn note(&mut self, event: Event) {
        self.events.push_back(event);
        (self.wake_tender)();
    }

    fn link(&mut self, link: LinkId) -> &mut Link {
        let found = self.links.get_mut(&link);
        found.expect("a link lasts as long as its channel")
    }

    fn set_role(&mut self, role: Role) {
        if self.role == role {
            return;
        }
        self.role = role;
        for link in Vec::from_iter(self.links.keys().copied()) {
            self.link(link).send(Control::Role(role));
            self.meet(link);
        }
    }

    /// Starts afresh with a peer that has just connected, or whose role or ours has changed.
    fn meet(&mut self, link: LinkId) {
        self.link(link).offered.clear();
        self.ask_new_link(link);
        self.pass_offers_to(link);
        (self.wake_tender)();
    }
}
