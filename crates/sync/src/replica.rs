//! What all of a node's sessions share, and the choice of what to apply next.
//!
//! Locks are taken in this order: a session's, the schedule, the relays or the shortages, and last
//! the inbox.

mod packer;
mod reassignment;
mod receipts;
pub(crate) mod reissue;
pub(crate) mod shelf;
pub(crate) mod task;
pub(crate) mod wants;
mod ways;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_crdt::{Feature, Level};
use siding_store::{Dependency, Doubt, NodeId, ScopeId, ScopeSet, Seq, Store};

use crate::apply::merge::Gain;
use crate::apply::merge::find_refusal;
use crate::apply::readiness::Group;
use crate::apply::readiness::Judge;
use crate::apply::rush::{Arrivals, Load, has_room_to_gather};
use crate::apply::scheduler::{ApplyTurn, Scheduler, total_size};
use crate::authority::Authority;
use crate::blobs::{Exchange, Failure};
use crate::config::Config;
use crate::error::{Error, Result};
use crate::fanout::cache::ChunkCache;
use crate::fanout::live::LiveBatches;
use crate::fanout::offers::OfferSlots;
use crate::fanout::relay::Relays;
use crate::fanout::strides::Strides;
use crate::gc::collector::{Collection, Collector};
use crate::proto::chunk::MAX_ITEMS;
use crate::quota::Quotas;
use crate::reconcile::bookmark::KeptBookmark;
use crate::reconcile::sets::position;
use crate::reconcile::takeovers::{PendingDrop, ScopeDrop, Takeovers};
use crate::replica::packer::Packer;
use crate::replica::reassignment::Reassignment;
use crate::replica::receipts::Receipts;
use crate::replica::reissue::Reissuers;
use crate::replica::shelf::Shelf;
use crate::replica::task::{ApplyTask, Work};
use crate::replica::wants::Wants;
use crate::staging::inbox::SharedInbox;
use crate::staging::peer_heads::LatestHeads;
use crate::staging::recovery::Recovery;
use crate::staging::refusal::Refusal;
use crate::staging::retained::Retention;
use crate::staging::shortage::{self, Shortages, Unfitting};
use crate::staging::transfer::{Blocker, Transfer, TransferId, TransferState};
use crate::staging::view::InboxView;

const HIDING_PAUSE: Duration = Duration::from_secs(2);

/// The node's side of sync.
pub struct Replica {
    pub(crate) store: Arc<Store>,
    pub(crate) authority: Arc<dyn Authority>,
    pub(crate) inbox: SharedInbox,
    pub(crate) blobs: Arc<Exchange>,
    pub(crate) retention: Retention,
    pub(crate) schedule: Mutex<Schedule>,
    pub(crate) quotas: Arc<Quotas>,
    pub(crate) shortages: Shortages,
    pub(crate) chunks: ChunkCache,
    pub(crate) live: LiveBatches,
    pub(crate) relays: Mutex<Relays>,
    pub(crate) offer_slots: OfferSlots,
    pub(crate) strides: Strides,
    pub(crate) wants: Wants,
    pub(crate) latest_heads: LatestHeads,
    pub(crate) receipts: Receipts,
    pub(crate) reassignment: Reassignment,
    pub(crate) bookmark: KeptBookmark,
    pub(crate) reissuers: Arc<Reissuers>,
    pub(crate) packer: Packer,
    pub(crate) shelf: Shelf,
    pub(crate) collector: Collector,
    /// How many repairs have been applied since the start.
    pub(crate) repairs: AtomicU64,
    pub(crate) rows_encoded: AtomicU64,
    pub(crate) wake: Arc<dyn Fn() + Send + Sync>,
    config: Config,
    is_alone: AtomicBool,
    is_rush: AtomicBool,
    is_behind: AtomicBool,
    /// Whether the disk had no room to gather more, when the transfers were last judged.
    is_cramped: AtomicBool,
    /// Each session has a clone while a parcel from its peer has yet to be applied.
    parcels_awaited: Arc<()>,
    /// How many large frames it is encoding, if it is a tablet.
    encodings: AtomicUsize,
    /// Whether a quarter of a portion was ready, when the transfers were last judged.
    has_backlog: AtomicBool,
}

/// What is being applied, and what waits to be. Its lock is held while the transfers are judged.
#[derive(Default)]
pub(crate) struct Schedule {
    scheduler: Scheduler,
    /// The peers that have taken scopes over, while that is not enough.
    pub takeovers: Takeovers,
    /// Scopes that have been handed over, and are to be dropped.
    pub scope_drop: Option<ScopeDrop>,
    /// Scopes that cannot be handed over yet, and are to be hidden.
    pub to_hide: BTreeSet<ScopeId>,
    /// Those of them that are to be hidden only by the merge of a held batch.
    pub hidden_by_merge: BTreeSet<ScopeId>,
    /// When that may next be done. It fails on a full disk, and must not be tried without a pause.
    pub hide_after: Option<Instant>,
    /// The sequence of the last snapshot that the transfers were judged by.
    judged_sequence: u64,
    has_judged: bool,
    refusals: BTreeMap<NodeId, Refusal>,
}

impl Replica {
    /// Takes in that `peer` lacks commits of this node's that it was seen to have.
    pub fn note_loss(&self, peer: NodeId) {
        self.blobs.doubt_keeper(peer);
        // Or a restart would bring back the belief. On a disk that takes no writes, the next save does it.
        _ = self.store.save_tally();
    }

    /// Picks up the transfers that the last run left. `wake` is called, from any thread and perhaps
    /// with locks held, when sessions or [`Replica::next_apply_task`] may have something new to do.
    pub fn open(
        store: Arc<Store>,
        authority: Arc<dyn Authority>,
        config: Config,
        wake: Box<dyn Fn() + Send + Sync>,
        now: Instant,
    ) -> Result<Arc<Replica>> {
        assert!((1..=MAX_ITEMS as u64).contains(&config.longest_chunk_positions()));
        if let Err(error) = store.hide_restored_scopes() {
            tracing::warn!(%error, hint = "check the disk", "could not hide the scopes that this node has lost");
        }
        if authority.members().len() > 1 {
            // On a disk that takes no writes, the next round tries again.
            _ = store.keep_cuts();
        }
        let wake = Arc::<dyn Fn() + Send + Sync>::from(wake);
        let blobs = Exchange::new(
            store.clone(),
            authority.clone(),
            config.blobs,
            config.daily_bytes_per_scope,
            config.staging_bytes_per_peer,
            wake.clone(),
        );
        blobs.load_excused()?;
        let recovery = Recovery {
            store: &store,
            authority: &*authority,
            blobs: &blobs,
            config: &config,
            now,
        };
        Ok(Arc::new(Self {
            inbox: recovery.inbox()?,
            quotas: blobs.row_quotas.clone(),
            packer: Packer::open(&store, now)?,
            shelf: Shelf::open(store.clone(), blobs.clone())?,
            blobs,
            retention: Retention::open(&config.staging_directory, now)?,
            schedule: Mutex::default(),
            shortages: Shortages::default(),
            chunks: ChunkCache::new(config.chunk_cache_bytes),
            live: LiveBatches::default(),
            relays: Mutex::new(Relays::new(&config, now)),
            offer_slots: OfferSlots::default(),
            strides: Strides::default(),
            wants: Wants::default(),
            latest_heads: LatestHeads::default(),
            receipts: Receipts::default(),
            reassignment: Reassignment::new(&store),
            bookmark: KeptBookmark::open(&config.staging_directory),
            reissuers: Arc::default(),
            collector: Collector::open(store.clone(), authority.clone(), wake.clone())?,
            repairs: AtomicU64::new(0),
            rows_encoded: AtomicU64::new(0),
            is_alone: AtomicBool::new(false),
            is_rush: AtomicBool::new(false),
            is_behind: AtomicBool::new(false),
            is_cramped: AtomicBool::new(false),
            parcels_awaited: Arc::default(),
            encodings: AtomicUsize::new(0),
            has_backlog: AtomicBool::new(false),
            store,
            authority,
            wake,
            config,
        }))
    }

    /// How many items it has read and encoded for peers since the start. Those that it has relayed, or found cached, do not count.
    pub fn rows_encoded(&self) -> u64 {
        self.rows_encoded.load(Ordering::Relaxed)
    }

    /// Whether the node has had urgent transactions of late, its own or others'.
    pub fn has_parcels(&self) -> bool {
        self.packer.is_due(&self.store) || self.shelf.newest() > 0
    }

    /// The node's dealings in large values.
    pub fn blobs(&self) -> &Arc<Exchange> {
        &self.blobs
    }

    /// Removes the files of the large values that neither the store nor a staged batch needs, and says how many.
    pub fn collect_blobs(&self) -> Result<usize> {
        let transfers = self.inbox.lock().transfers.clone();
        let fetches = transfers.iter().flat_map(|it| &it.requirements.blobs);
        let released = self
            .blobs
            .release_outdated(&Vec::from_iter(fetches.cloned()));
        drop(transfers);
        // A disk that is too full for the records needs this all the more.
        let removed = self.store.collect_blobs()?;
        released.map(|()| removed)
    }

    pub(crate) fn config(&self) -> &Config {
        &self.config
    }

    /// Says whether this node has only one peer, which spares its large batches a round trip. At
    /// first it is not so.
    pub fn set_alone(&self, is_alone: bool) {
        if self.is_alone.swap(is_alone, Ordering::Relaxed) != is_alone {
            (self.wake)();
        }
    }

    /// Says whether large frames are arriving faster than they can be decoded. While they are, a scope's large batches wait for
    /// the others that are on their way.
    pub fn set_rush(&self, is_rush: bool) {
        if self.is_rush.swap(is_rush, Ordering::Relaxed) && !is_rush {
            self.inbox.lock().mark_changed();
            (self.wake)();
        }
        tracing::debug!(is_rush, "the queue for decoding has changed");
    }

    /// Says whether large frames take all of this tablet's processor time. While they do, it begins no large merge.
    pub fn set_behind(&self, is_behind: bool) {
        if self.is_behind.swap(is_behind, Ordering::Relaxed) && !is_behind {
            self.inbox.lock().mark_changed();
            (self.wake)();
        }
        tracing::debug!(is_behind, "the time left for merges has changed");
    }

    /// Runs `encode`, which makes a large frame. A tablet begins no large merge meanwhile.
    pub(crate) fn ahead_of_merges<T>(&self, encode: impl FnOnce() -> T) -> T {
        if self.authority.role(&self.store.node()).is_depot() {
            return encode();
        }
        self.encodings.fetch_add(1, Ordering::Relaxed);
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(encode));
        if self.encodings.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.inbox.lock().mark_changed();
            (self.wake)();
        }
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// Has no merge wait for frames until the result is dropped, since a parcel may rest on any of them.
    pub(crate) fn await_parcel(&self) -> Arc<()> {
        let awaited = self.parcels_awaited.clone();
        if self.is_behind.load(Ordering::Relaxed) {
            self.inbox.lock().mark_changed();
            (self.wake)();
        }
        awaited
    }

    fn is_parcel_awaited(&self) -> bool {
        Arc::strong_count(&self.parcels_awaited) > 1
    }

    /// Whether a tablet's merges may wait for its frames. They may not while urgent work waits, or the disk is short of room.
    pub fn may_merges_wait(&self) -> bool {
        !self.is_parcel_awaited() && !self.is_cramped.load(Ordering::Relaxed)
    }

    fn load(&self) -> Load {
        let is_behind = self.is_behind.load(Ordering::Relaxed);
        if is_behind && self.is_parcel_awaited() {
            Load::Hurried
        } else if is_behind && self.may_merges_wait() {
            Load::Behind
        } else if self.encodings.load(Ordering::Relaxed) > 0 {
            Load::Sending
        } else if self.is_rush.load(Ordering::Relaxed) {
            Load::Rush
        } else {
            Load::Light
        }
    }

    /// Whether peers' rows are waiting for cores, so that any other work makes them later.
    pub fn is_swamped(&self) -> bool {
        self.is_rush.load(Ordering::Relaxed) || self.has_backlog.load(Ordering::Relaxed)
    }

    /// With `true`, tablets that have begun to follow this node are sent the store as it is now and nothing later, until the next call.
    /// They then share one batch for many commits. Wake the sessions after any call, unless the store has not changed.
    pub fn gather_commits(&self, gathers: bool) {
        *self.live.gathered.lock() = gathers.then(|| self.store.snapshot());
    }

    pub(crate) fn is_alone(&self) -> bool {
        self.is_alone.load(Ordering::Relaxed)
    }

    /// Has these scopes [hidden](Store::hide_scopes) as soon as nothing is being applied.
    pub fn hide_scopes(&self, mut scopes: BTreeSet<ScopeId>) {
        let to_hide = &mut self.schedule.lock().to_hide;
        if !scopes.is_subset(to_hide) {
            to_hide.append(&mut scopes);
            (self.wake)();
        }
    }

    /// The drops that wait for [an answer](Self::answer_pending_drop), if this node [is a counted copy](Authority::is_a_counted_copy).
    /// One is listed until it is found safe.
    pub fn pending_drops(&self) -> Result<Vec<PendingDrop>> {
        let takeovers = &mut self.schedule.lock().takeovers;
        takeovers.pending(&self.store.snapshot())
    }

    /// Takes in whether the scopes of `pending` are safe without this node.
    pub fn answer_pending_drop(&self, pending: &PendingDrop, is_safe: bool) {
        self.schedule.lock().takeovers.answer(pending, is_safe);
        (self.wake)();
    }

    /// Has the scopes dropped that enough peers have taken over. They are hidden instead while a held batch has the only copy of
    /// some rows, or while they are not safe without this node.
    pub(crate) fn review_takeovers(&self, schedule: &mut Schedule) -> Result<()> {
        let (own, authority) = (self.store.node(), &*self.authority);
        let may_keep_only = |keep: &ScopeSet| {
            let (view, is_stranded) = (self.view(), |it: &Transfer| !it.lies_within(keep));
            let undelivered = (self.receipts).undelivered(&view, (own, authority), is_stranded)?;
            Ok(undelivered.is_empty())
        };
        let due = schedule.takeovers.take_due(own, authority, may_keep_only)?;
        if due.drop.is_some() {
            schedule.scope_drop = due.drop;
        }
        let is_put_off = due.put_off.is_some();
        if let Some(staying) = due.put_off
            && let ScopeSet::Only(shown) = self.store.snapshot().shown_scopes()
        {
            schedule.to_hide.extend(&staying & &*shown);
        }
        if self
            .receipts
            .is_drop_put_off
            .swap(is_put_off, Ordering::Relaxed)
            != is_put_off
        {
            (self.wake)();
        }
        Ok(())
    }

    /// The transfers and the store as they are now.
    pub(crate) fn view(&self) -> InboxView {
        self.inbox.lock().view(&self.store)
    }

    /// Whether a batch that is not applied yet enables a feature which a node of this level is too old for.
    pub(crate) fn stages_feature_beyond(&self, level: Level) -> bool {
        let transfers = self.inbox.lock().transfers.clone();
        let mut items = transfers.iter().flat_map(|it| &it.requirements.catalog);
        items.any(|item| {
            Feature::stated_in(item.key, &item.cells).is_some_and(|it| it.level > level)
        })
    }

    /// Received batches that can become visible. Run each on a thread of its own, and ask again at
    /// once.
    pub fn next_apply_task(self: &Arc<Self>, now: Instant) -> Option<ApplyTask> {
        let mut schedule = self.schedule.lock();
        self.inbox.lock().tidy(now);
        self.retention.tidy(now);
        self.relays.lock().tidy(now);
        self.shortages.review_kept(&self.inbox, &self.store, now);
        match self.next_work(&mut schedule, now) {
            Ok(next) => {
                let (work, turn) = next?;
                schedule.scheduler.set_running(turn, true);
                self.inbox.lock().mark_changed();
                Some(ApplyTask::new(self.clone(), work, turn))
            }
            Err(error) => {
                let mut inbox = self.inbox.lock();
                for id in inbox.transfers.select(|it| !it.may_be_only_copy) {
                    inbox.finish(id, TransferState::Failed(error.clone()));
                }
                drop(inbox);
                (self.wake)();
                None
            }
        }
    }

    /// How soon [`Self::next_apply_task`] must be called again although nothing has happened.
    pub fn apply_interval(&self) -> Option<Duration> {
        let inbox = self.inbox.lock();
        let waits_for_room = inbox.transfers.iter().any(|it| it.lacks_room);
        waits_for_room.then_some(shortage::LOOK_INTERVAL)
    }

    fn next_work(
        &self,
        schedule: &mut Schedule,
        now: Instant,
    ) -> Result<Option<(Work, ApplyTurn)>> {
        self.review_reassignment();
        self.review_takeovers(schedule)?;
        if schedule.scope_drop.is_some() {
            let due = schedule
                .scope_drop
                .take_if(|_| schedule.scheduler.is_idle());
            return Ok(due.map(|scopes| (Work::DropScopes(Box::new(scopes)), ApplyTurn::Both)));
        }
        if !schedule.to_hide.is_empty() {
            let snapshot = self.store.snapshot();
            let shown = snapshot.shown_scopes();
            // A round may not have noticed yet that a scope has been given back and is shown again.
            let rights = self.authority.rights(&self.store.node());
            let outgoing = self.outgoing_scopes(&snapshot);
            let is_lost = |scope| {
                rights.as_ref().is_none_or(|it| !it.read.contains(scope))
                    && !outgoing.contains(&scope)
            };
            schedule
                .to_hide
                .retain(|scope| shown.contains(*scope) && is_lost(*scope));
        }
        let periods = self.periods_to_hide_by_merge(&schedule.to_hide);
        if periods != schedule.hidden_by_merge {
            schedule.hidden_by_merge.clone_from(&periods);
            self.inbox.lock().mark_changed();
        }
        if schedule.to_hide != periods && schedule.hide_after.is_none_or(|due| due <= now) {
            if !schedule.scheduler.is_idle() {
                return Ok(None);
            }
            schedule.hide_after = Some(now + HIDING_PAUSE);
            let scopes = &std::mem::replace(&mut schedule.to_hide, periods.clone()) - &periods;
            return Ok(Some((Work::HideScopes(scopes), ApplyTurn::Both)));
        }
        if schedule.scheduler.is_idle()
            && let Some(scopes) = self.scopes_to_announce(&periods)
        {
            return Ok(Some((Work::AnnounceHandOver(scopes), ApplyTurn::Both)));
        }
        if self.blobs.take_news_for_rows() {
            self.inbox.lock().mark_changed();
        }
        let Some(mut view) = self.view_if_changed(schedule) else {
            return Ok(None);
        };
        self.finish_unsupplied(&view, schedule);
        let outgoing = self.outgoing_scopes(&view.snapshot);
        // The first judgement finds the held batches, which may give the rights that other batches were asked for under.
        let is_first = !std::mem::replace(&mut schedule.has_judged, true);
        let some_finished = self.finish_needless(&mut view, &outgoing, is_first)?;
        let (authority, staging) = (&*self.authority, &self.config.staging_directory);
        let judge = Judge::new(&view, authority);
        let ready = judge.largest_gaining_group()?;
        let has_backlog = total_size(&ready.transfers) > self.config.portion_rows() / 4;
        self.has_backlog.store(has_backlog, Ordering::Relaxed);
        let mut has_new_relays = false;
        if !self.is_alone() && ready.scopes == *judge.held_scopes() {
            let mut relays = self.relays.lock();
            has_new_relays =
                relays.review((&view, &ready), (&self.store, authority), staging, now)?;
        }
        let role = authority.role(&self.store.node());
        let mut inbox = self.inbox.lock();
        let blocked_changed = inbox.mark_blocked(&view, &ready.left_out);
        let is_any_held = inbox.transfers.iter().any(Transfer::is_held_back);
        if is_any_held {
            inbox.mark_only_copies(role);
        }
        drop(inbox);
        // They stay in memory on a disk that takes no writes, and the next judgement tries again.
        if is_any_held && let Err(error) = self.inbox.save_held_batches(&self.store, staging) {
            tracing::debug!(%error, "could not save a batch that is held back");
        }
        self.wants.note_judgement(is_any_held);
        // A blocked batch may be the very one that takes a scope from us. Act on that now, or it
        // waits for ever.
        let rights_changed = self.preview_pending_rights();
        if blocked_changed || rights_changed || some_finished || has_new_relays {
            (self.wake)();
        }

        if is_first {
            self.inbox.lock().mark_changed();
            return self.next_work(schedule, now);
        }
        if ready.scopes == *judge.held_scopes() && !outgoing.is_empty() {
            let without_outgoing = view.hiding(&outgoing);
            let judge = Judge::new(&without_outgoing, authority);
            let group = judge.largest_gaining_group()?;
            if group.scopes != *judge.held_scopes() {
                return Ok(self.swap_scopes(schedule, group, outgoing));
            }
        }
        if !periods.is_empty() {
            let without_periods = view.hiding(&periods);
            let group = Judge::new(&without_periods, authority).largest_gaining_group()?;
            if group.transfers.iter().any(|it| !ready.contains(it.id)) {
                return Ok(self.swap_scopes(schedule, group, periods));
            }
            if !is_any_held {
                // They are now hidden as any scope is.
                (self.wake)();
            }
        }

        let small_rows = self.store.options().small_rows as u64;
        let scheduler = &mut schedule.scheduler;
        let limits = (small_rows, role.is_depot());
        let is_gathering = !role.is_depot() && view.transfers.iter().any(|it| it.is_large);
        let free = is_gathering.then(|| siding_store::free_bytes(staging));
        let free = free.flatten().unwrap_or(u64::MAX);
        let is_cramped = !has_room_to_gather(&view.transfers, free);
        self.is_cramped.store(is_cramped, Ordering::Relaxed);
        let arrivals = Arrivals::new(&view.transfers, self.load(), free, now);
        let ready = (ready, &arrivals);
        let Some((group, turn)) = scheduler.choose(&judge, ready, &self.config, limits)? else {
            return Ok(None);
        };
        // Whatever changed the group since it was judged has also asked for a new judgement.
        let Some(claimed) = self.inbox.lock().start_applying(&group.transfers) else {
            return Ok(None);
        };
        let gained = (turn == ApplyTurn::Both).then_some(Gain {
            scopes: group.scopes,
            hides: BTreeSet::new(),
        });
        Ok(Some((Work::Merge { claimed, gained }, turn)))
    }

    /// The merge of `group` that hides the `outgoing` scopes, once nothing else is being applied.
    fn swap_scopes(
        &self,
        schedule: &Schedule,
        group: Group<'_>,
        outgoing: BTreeSet<ScopeId>,
    ) -> Option<(Work, ApplyTurn)> {
        if !schedule.scheduler.is_idle() {
            return None;
        }
        let claimed = self.inbox.lock().start_applying(&group.transfers)?;
        let gained = Some(Gain {
            scopes: group.scopes,
            hides: outgoing,
        });
        Some((Work::Merge { claimed, gained }, ApplyTurn::Both))
    }

    /// Ends the transfers whose large values will not come.
    fn finish_unsupplied(&self, view: &InboxView, schedule: &mut Schedule) {
        for transfer in view.transfers.iter() {
            match transfer.blob_failure() {
                // An honest sender has overwritten the value since, and its next batch lacks it.
                Some(Failure::Unavailable(id)) => {
                    let mut inbox = self.inbox.lock();
                    if inbox.transfers.get(transfer.id).is_none() {
                        continue;
                    }
                    let refusal = schedule.refusals.entry(transfer.peer).or_default();
                    let state = if refusal.note(id, transfer.id, &inbox.transfers) {
                        TransferState::Failed(Error::BlobWithheld(id))
                    } else {
                        TransferState::Discarded
                    };
                    inbox.finish(transfer.id, state);
                    drop(inbox);
                    (self.wake)();
                }
                Some(Failure::BadDisk(error)) => {
                    // First, or the room that they give back would look like a reason to try again.
                    self.blobs
                        .free_unfitting(&transfer.requirements.blobs, &error);
                    let unfitting = Unfitting {
                        peer: transfer.peer,
                        id: Some(transfer.id),
                        lost_bytes: 0,
                    };
                    self.wait_for_room(&[unfitting], &error);
                }
                None => {}
            }
        }
    }

    /// `None` if neither the transfers nor the store have changed since they were last judged.
    fn view_if_changed(&self, schedule: &mut Schedule) -> Option<InboxView> {
        let mut inbox = self.inbox.lock();
        let has_store_changed = self.store.snapshot().sequence() != schedule.judged_sequence;
        if !inbox.take_changed() && !has_store_changed {
            return None;
        }
        let view = inbox.view(&self.store);
        schedule.judged_sequence = view.snapshot.sequence();
        Some(view)
    }

    /// Ends the transfers that need not be applied, and brings `view` up to date with that. Says
    /// whether there were any.
    fn finish_needless(
        &self,
        view: &mut InboxView,
        outgoing: &BTreeSet<ScopeId>,
        may_gain_rights: bool,
    ) -> Result<bool> {
        if view.transfers.is_empty() {
            return Ok(false);
        }
        // These were asked for under wider rights.
        let mut unwanted = Vec::new();
        let rights = self.authority.rights(&self.store.node());
        if let Some(rights) = rights.as_ref().filter(|_| !may_gain_rights) {
            let wanted = rights.read.union(view.snapshot.holdings());
            // A batch that must follow one of those would be held back for ever, with its large values.
            unwanted = view
                .transfers
                .select(|it| !it.is_applying() && !it.lies_within(&wanted));
        }
        for &scope in view.snapshot.hidden_scopes() {
            let is_given_back = rights.as_ref().is_some_and(|it| it.read.contains(scope));
            let reaches_it = |transfer: &Transfer| {
                let mut repaired = transfer.manifest.repairs.iter();
                (transfer.scopes.contains(scope) && !is_given_back)
                    || repaired.any(|scopes| scopes.contains(scope))
            };
            unwanted.extend(view.transfers.select(reaches_it));
        }
        // The first copy of a new scope must not count on a batch that cannot be applied without an outgoing one.
        unwanted.extend(view.transfers.select(|it| {
            (it.is_held_back() || it.is_interrupted() || it.is_stranded)
                && outgoing.iter().any(|scope| it.scopes.contains(*scope))
        }));
        self.spare_undelivered(view, &mut unwanted)?;
        let has_lapsed = |it: &Transfer| !it.is_applying() && it.has_lapsed(&*self.authority);
        unwanted.extend(view.transfers.select(has_lapsed));
        let is_needed = |it: &Transfer| !it.lacks_blobs() && view.transfers.has_held_work_in(it);
        unwanted.extend(
            view.transfers
                .select(|it| self.keeps_values_in_vain(it) && !is_needed(it)),
        );
        for transfer in view.transfers.iter() {
            if !transfer.is_overtaken
                && view.is_overtaken(transfer)?
                && let Some(transfer) = self.inbox.lock().transfers.get_mut(transfer.id)
            {
                transfer.is_overtaken = true;
            }
        }
        let redundant = Judge::new(view, &*self.authority).redundant()?;
        if unwanted.is_empty() && redundant.is_empty() {
            return Ok(false);
        }
        let mut inbox = self.inbox.lock();
        for id in unwanted {
            inbox.finish(id, TransferState::Discarded);
        }
        for id in redundant {
            inbox.finish(id, TransferState::Applied);
        }
        let fresh = inbox.view(&self.store);
        drop(inbox);
        *view = fresh;
        Ok(true)
    }

    /// Takes out of `stranded` the transfers that must reach a depot first.
    fn spare_undelivered(
        &self,
        view: &mut InboxView,
        stranded: &mut Vec<TransferId>,
    ) -> Result<()> {
        let own = (self.store.node(), &*self.authority);
        let spared = (self.receipts).undelivered(view, own, |it| stranded.contains(&it.id))?;
        let ids = BTreeSet::from_iter(spared.iter().map(|it| it.id));
        stranded.retain(|id| !ids.contains(id));
        let scopes = spared
            .iter()
            .flat_map(|it| it.basis())
            .map(|head| head.scope);
        let unheld = scopes.filter(|scope| !view.snapshot.holdings().contains(*scope));
        let unheld = BTreeSet::from_iter(unheld);
        if std::mem::replace(&mut *self.receipts.unheld_scopes.lock(), unheld.clone()) != unheld {
            (self.wake)();
        }
        for id in view
            .transfers
            .select(|it| it.is_stranded != ids.contains(&it.id))
        {
            for transfers in [&mut view.transfers, &mut self.inbox.lock().transfers] {
                if let Some(transfer) = transfers.get_mut(id) {
                    transfer.is_stranded = ids.contains(&id);
                }
            }
        }
        Ok(())
    }

    /// Whether `transfer` keeps large values on the disk, and waits for more from a sender that has left the fleet.
    /// If that node joins again, it sends the batch again.
    fn keeps_values_in_vain(&self, transfer: &Transfer) -> bool {
        let is_unfinished = transfer.is_interrupted() || transfer.lacks_blobs();
        is_unfinished
            && !transfer.requirements.blobs.is_empty()
            && !transfer.manifest.is_passed_on()
            && !self.blobs.has_live_link(transfer.peer)
            // Before its first copy, a node knows of no member.
            && self.authority.is_standing(&self.store.node())
            && self.authority.has_left(&transfer.peer)
    }

    /// Returns once the membership has been shown what is in the batches that were held back at the call.
    pub fn wait_for_preview(&self) {
        drop(self.schedule.lock());
    }

    /// Shows the membership the changes to it that wait while a batch is held back. Says whether
    /// this node's rights, or a sender's, have changed.
    fn preview_pending_rights(&self) -> bool {
        let inbox = self.inbox.lock();
        // Dropping a scope discards transfers, and the node must not take its rights back meanwhile.
        if inbox.is_dropping {
            return false;
        }
        // A held batch leaves out what other transfers have brought, interrupted ones included.
        let is_any_held = inbox.transfers.iter().any(|it| it.is_held_back());
        let transfers = is_any_held.then(|| inbox.transfers.clone());
        drop(inbox);

        let (mut items, mut senders) = (Vec::new(), BTreeSet::new());
        for transfer in transfers.iter().flat_map(|transfers| transfers.iter()) {
            senders.insert(transfer.peer);
            for item in &transfer.requirements.catalog {
                if !item.key.table.is_schema()
                    && self.authority.check_sender(&transfer.peer, item).is_ok()
                {
                    items.push(&**item);
                }
            }
        }
        self.authority.foresee(&items, &senders)
    }

    /// What this peer's held-back batches wait for, whether or not it is connected.
    pub fn awaited(&self, peer: &NodeId) -> Vec<Dependency> {
        let mut inbox = self.inbox.lock();
        let is_held = |transfer: &Transfer| transfer.is_from(*peer) && transfer.is_held_back();
        if !inbox.transfers.iter().any(is_held) {
            return Vec::new();
        }
        let view = inbox.view(&self.store);
        drop(inbox);
        // A store that cannot be read fails the transfers too, and the error is reported there.
        let awaited = Judge::new(&view, &*self.authority).awaited(*peer);
        awaited.unwrap_or_default()
    }

    /// How far the lanes reach in the batches that are held back. This node may have the only copy of those.
    pub fn held_heads(&self) -> Vec<Dependency> {
        let inbox = self.inbox.lock();
        let held = inbox.transfers.iter().filter(|it| it.is_held_work());
        held.flat_map(Transfer::basis).collect()
    }

    /// Why a batch of this peer's is held back, if that is for a change which has come too late.
    pub fn refusal(&self, peer: &NodeId) -> Option<String> {
        let inbox = self.inbox.lock();
        let is_held = |transfer: &Transfer| transfer.peer == *peer && transfer.is_held_back();
        if !inbox.transfers.iter().any(is_held) {
            return None;
        }
        let transfers = inbox.transfers.clone();
        drop(inbox);
        find_refusal(&self.store.snapshot(), &*self.authority, &transfers, *peer)
    }

    /// What this peer's batches wait for here, and on the nodes that have told this one and cannot
    /// release them themselves. `siding.release` records these.
    pub fn releasable(&self, peer: &NodeId) -> Vec<Dependency> {
        let mut awaited = self.awaited(peer);
        let elsewhere = self.wants.awaited_elsewhere(self, peer);
        awaited.extend(elsewhere.unwrap_or_default());
        // It waits for these if a row from there comes to it, and cannot tell this node of a scope that it has given up.
        let (snapshot, membership) = (self.store.snapshot(), self.authority.review(&[]));
        for write in self.store.borders().writes_handed_over_by(*peer) {
            let is_missing = snapshot.holdings().contains(write.scope)
                && position(&snapshot, write.lane()).is_ok_and(|it| it < write.position);
            if is_missing && !membership.is_released(&write) {
                awaited.push(write);
            }
        }
        // A lane has no gaps, so what follows a lost position is out of reach too, whoever waits for it.
        let lanes = BTreeSet::from_iter(awaited.iter().map(|it| it.lane()));
        awaited.extend(self.wants.awaited_in(self, &lanes).unwrap_or_default());
        awaited.sort_unstable_by(|one, other| other.cmp(one));
        awaited.dedup_by_key(|dependency| (dependency.scope, dependency.writer));
        awaited
    }

    /// How far the lane of `dependency` survives here, applied or staged. A release gives up only what lies beyond.
    pub fn surviving_position(&self, dependency: &Dependency) -> Result<Seq> {
        Judge::new(&self.view(), &*self.authority).surviving_position(dependency.lane())
    }

    /// The scopes of what is [awaited](Self::awaited).
    pub fn awaited_scopes(&self, peer: &NodeId) -> Vec<ScopeId> {
        let scopes = BTreeSet::from_iter(self.awaited(peer).iter().map(|it| it.scope));
        Vec::from_iter(scopes)
    }

    /// A doubt that a batch of this peer's is held back for, whether or not it is connected.
    pub fn doubt(&self, peer: &NodeId) -> Option<Doubt> {
        let inbox = self.inbox.lock();
        let theirs = inbox.transfers.iter().filter(|it| it.peer == *peer);
        // A wait for what was handed over may need an operator, and can be the cause of the others.
        let doubts = theirs.filter_map(Transfer::doubt);
        doubts.min_by_key(|it| !it.is_handed_over)
    }

    /// Whether a batch of this peer's is held back for writes that its sender has lost.
    pub fn awaits_lost_writes(&self, peer: &NodeId) -> bool {
        let inbox = self.inbox.lock();
        let mut transfers = inbox.transfers.iter();
        transfers.any(|it| it.peer == *peer && it.loss.is_some())
    }

    /// The scopes of the heads in this peer's held batches that would bring doubts, or in which it has lost writes.
    pub(crate) fn doubted_scopes(&self, peer: &NodeId) -> Vec<ScopeId> {
        let doubts = Judge::new(&self.view(), &*self.authority).doubts_of(*peer);
        let shown = self.store.snapshot().shown_scopes();
        // A doubt that only a new scope would bring must not keep the others from overtaking it.
        let is_shown = |doubt: &Doubt| {
            let rows = doubt.arrival.map_or(doubt.from, |arrival| arrival.scope);
            shown.contains(rows) && shown.contains(doubt.named_in)
        };
        let blamed = doubts.into_iter().filter(|(doubt, _)| is_shown(doubt));
        let mut scopes = BTreeSet::from_iter(blamed.map(|(_, scope)| scope));
        for transfer in self.inbox.lock().transfers.iter() {
            if let Some(Blocker::Loss(scope)) = transfer.loss.filter(|_| transfer.peer == *peer) {
                scopes.insert(scope);
            }
        }
        Vec::from_iter(scopes)
    }

    /// Has a depot clear what its members' present scopes call for. Call it whenever those may have changed.
    pub fn review_scope_groups(&self) -> siding_store::Result<()> {
        if !self.authority.may_be_in_doubt(&self.store.node()) {
            return Ok(());
        }
        let members = self.authority.members().into_iter();
        self.store
            .set_scope_groups(members.map(|(_, scopes)| scopes))
    }

    /// For when the store does not follow from its earlier snapshots: rows were repaired, or scopes dropped.
    pub(crate) fn forget_encoded_rows(&self) {
        self.forget_chunks();
        self.relays.lock().clear();
    }

    /// A collection calls for no more than this. A peer that lacks what was collected is sent no steps, and so no relay that has it.
    fn forget_chunks(&self) {
        let sequence = self.store.snapshot().sequence();
        self.chunks.clear(sequence);
        self.live.clear(sequence);
    }

    /// [`Store::salvage`], which may change rows behind the heads. The batches that the damaged database held back are then staged again.
    pub fn salvage(&self, writable: &ScopeSet, now: Instant) -> siding_store::Result<()> {
        let salvaged = self.store.salvage(writable);
        self.forget_encoded_rows();
        salvaged?;
        let recovery = Recovery {
            store: &self.store,
            authority: &*self.authority,
            blobs: &self.blobs,
            config: &self.config,
            now,
        };
        if let Err(error) = recovery.restore_set_aside(&self.inbox) {
            tracing::warn!(%error, hint = "check the disk, and restart the node", "could not stage again the batches that were held back");
        }
        (self.wake)();
        Ok(())
    }

    /// [`Store::salvage_on_trial`], which may change rows behind the heads.
    pub fn salvage_on_trial(&self) -> siding_store::Result<()> {
        let salvaged = self.store.salvage_on_trial();
        self.forget_encoded_rows();
        salvaged
    }

    /// Lets go of the copies of urgent transactions. Peers that lack those then get them with the backlog.
    pub fn forget_parcels(&self) -> Result<()> {
        self.shelf.clear()
    }

    /// Collects the tombstones that are due, and says how many. Call it once in each `interval`,
    /// from one thread. On a node where nothing changes it reads nothing.
    pub fn collect(&self, interval: Duration) -> Result<u64> {
        self.shelf.tidy()?;
        self.collector.collect(interval, || self.forget_chunks())
    }

    /// Whether [`Replica::collect`] may find something to do merely because time has passed.
    /// Otherwise it need not be called again until the store changes or the replica wakes its
    /// owner.
    pub fn has_timed_collection(&self) -> bool {
        self.collector.has_timed_work()
    }

    /// The scopes that have tombstones here, or whose GC epoch others wait for.
    pub fn collections(&self) -> Result<Vec<Collection>> {
        self.collector.collections()
    }

    /// Why nothing is being taken from `peer`, if that is because of this node's disk.
    pub fn shortage(&self, peer: &NodeId) -> Option<siding_store::Error> {
        self.shortages.error(peer)
    }

    /// Why nothing more is being taken from `peer`, if that is because of its quota.
    pub fn debt(&self, peer: &NodeId, now: Instant) -> Option<Error> {
        let rights = self.authority.rights(peer)?;
        self.quotas.check(*peer, &rights.read, now).err()
    }

    /// Throws `batches` away, and takes nothing more from their peers until there is room.
    pub(crate) fn wait_for_room(&self, batches: &[Unfitting], error: &siding_store::Error) {
        self.relays.lock().clear();
        self.shortages
            .wait_for_room(&self.inbox, &self.store, batches, error);
        (self.wake)();
    }
}
