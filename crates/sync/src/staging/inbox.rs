//! The transfers from all peers that have not ended, and the limits on what they may take up.
//!
//! One lock guards them, and nothing touches the disk while it is held. A payload is lent out for
//! as long as a frame is written or its rows are applied. What is thrown away under the lock is set
//! aside, and freed just after the lock is released.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use siding_store::{Batch, Dependency, DotSet, NodeId, NodeRole, ScopeSet, Store};

use crate::error::{Error, Result};
use crate::proto::manifest::Manifest;
use crate::staging::called_off::CalledOff;
use crate::staging::files::{HOLDS_INBOX_LOCK, StagingFile, assert_unlocked};
use crate::staging::payload::Payload;
use crate::staging::positions::Positions;
use crate::staging::transfer::{
    Addition, Blocker, Timing, Transfer, TransferHandle, TransferId, TransferState, Transfers,
};
use crate::staging::view::InboxView;

/// The rows of a transfer that has waited this long are kept only in its file.
const SHELVE_AFTER: Duration = Duration::from_secs(120);
/// An interrupted transfer that nobody has gone on with for this long is given up. A crew can be
/// out of reach for a week. [Held work](Transfers::has_held_work_in) never is.
pub(crate) const ABANDON_AFTER: Duration = Duration::from_secs(14 * 24 * 3600);
/// The same for one whose rows have all been applied from elsewhere.
const ABANDON_OVERTAKEN_AFTER: Duration = Duration::from_secs(24 * 3600);
/// For the manifests, heads and catalog rows of one peer that is not a depot. It is enough for
/// three million heads.
const MAX_MEMORY_PER_PEER: usize = 1 << 30;
/// What a transfer counts as however little it holds, so that they cannot be without number.
const LEAST_BYTES: u64 = 64 << 10;
/// The most ranges of dots that are remembered for a peer, or for all early transactions.
pub(crate) const RANGES_MAX: usize = 1 << 20;

/// The inbox and its lock, which is the last of sync's locks to be taken.
#[derive(Default)]
pub(crate) struct SharedInbox {
    inbox: Mutex<Inbox>,
    loan_returned: Condvar,
}

impl SharedInbox {
    pub(crate) fn lock(&self) -> InboxGuard<'_> {
        assert_unlocked();
        let guard = self.inbox.lock();
        HOLDS_INBOX_LOCK.set(true);
        InboxGuard(Some(guard))
    }

    /// Takes the lock once no payload is lent for which `matters` is true.
    pub(crate) fn lock_after_loans(
        &self,
        matters: impl Fn(TransferId, NodeId) -> bool,
    ) -> InboxGuard<'_> {
        let mut guard = self.lock();
        let inner = guard.0.as_mut().expect("it is held until it is dropped");
        while inner.loans.iter().any(|(id, peer)| matters(*id, *peer)) {
            self.loan_returned.wait(inner);
        }
        guard
    }

    /// Lends the payload of a transfer, to add to it. `None` if the transfer takes no more frames.
    /// With `to_disk` the transfer is from now on one that must survive a restart.
    pub(crate) fn lend(&self, handle: &TransferHandle, to_disk: bool) -> Option<PayloadLoan<'_>> {
        let id = handle.id;
        let mut inbox = self.lock_after_loans(|lent, _| lent == id);
        let transfer = inbox.transfers.get(id)?;
        if !transfer.is_received_by(handle) || transfer.is_lent {
            return None;
        }
        if to_disk {
            inbox.move_to_disk(id);
        }
        let transfer = inbox.transfers.get(id)?;
        let conditions = transfer.is_on_disk.then(|| transfer.conditions.clone());
        Some(self.take_payload(&mut inbox, id, conditions))
    }

    pub(super) fn take_payload(
        &self,
        inbox: &mut Inbox,
        id: TransferId,
        conditions: Option<Arc<[Dependency]>>,
    ) -> PayloadLoan<'_> {
        let transfer = inbox
            .transfers
            .get_mut(id)
            .expect("the caller has found it");
        transfer.is_lent = true;
        inbox.loans.insert(id, transfer.peer);
        PayloadLoan {
            shared: self,
            id,
            payload: inbox.payloads.remove(&id),
            conditions,
            addition: None,
        }
    }
}

/// Holds the inbox's lock.
pub(crate) struct InboxGuard<'a>(Option<MutexGuard<'a, Inbox>>);

impl Deref for InboxGuard<'_> {
    type Target = Inbox;

    fn deref(&self) -> &Inbox {
        self.0.as_ref().expect("it is held until it is dropped")
    }
}

impl DerefMut for InboxGuard<'_> {
    fn deref_mut(&mut self) -> &mut Inbox {
        self.0.as_mut().expect("it is held until it is dropped")
    }
}

impl Drop for InboxGuard<'_> {
    fn drop(&mut self) {
        let dead_payloads = std::mem::take(&mut self.dead_payloads);
        let shelved_items = std::mem::take(&mut self.shelved_items);
        self.0 = None;
        HOLDS_INBOX_LOCK.set(false);
        drop(shelved_items);
        for payload in dead_payloads {
            payload.delete();
        }
    }
}

/// A payload that a session has taken out of the inbox. It goes back when this is dropped.
pub(crate) struct PayloadLoan<'a> {
    shared: &'a SharedInbox,
    id: TransferId,
    payload: Option<Payload>,
    /// The transfer's, if it is to be on disk.
    conditions: Option<Arc<[Dependency]>>,
    addition: Option<(Addition, Instant)>,
}

impl PayloadLoan<'_> {
    pub(crate) fn payload(&mut self) -> &mut Payload {
        self.payload.as_mut().expect("it was in the inbox")
    }

    /// Gives the payload a file in `directory`, if its transfer is to be on disk and it has none.
    pub(crate) fn make_file(
        &mut self,
        store: &Store,
        directory: &Path,
        transfer: &TransferHandle,
    ) -> Result<()> {
        let Some(conditions) = self.conditions.take() else {
            return Ok(());
        };
        if !self.payload().has_file() {
            let file = StagingFile::create(
                directory,
                transfer,
                &conditions,
                store.snapshot().replacement()?,
            )?;
            self.payload().set_file(file);
        }
        Ok(())
    }

    /// Gives the payload back with what a frame has added.
    pub(crate) fn finish(mut self, addition: Addition, now: Instant) {
        self.addition = Some((addition, now));
    }

    /// Deletes a payload that may hold part of a frame. Its transfer stays lent, and so is never
    /// applied. The caller must end it.
    pub(crate) fn delete_payload(mut self) {
        if let Some(payload) = self.payload.take() {
            payload.delete();
        }
    }
}

impl Drop for PayloadLoan<'_> {
    fn drop(&mut self) {
        let mut inbox = self.shared.lock();
        inbox.loans.remove(&self.id);
        inbox.has_changed = true;
        self.shared.loan_returned.notify_all();
        if std::thread::panicking() {
            inbox.finish(self.id, TransferState::Discarded);
        }
        let Some(payload) = self.payload.take() else {
            return;
        };
        let Some(transfer) = inbox.transfers.get_mut(self.id) else {
            inbox.dead_payloads.push(payload);
            return;
        };
        transfer.is_lent = false;
        transfer.partial_bytes = payload.partial_bytes();
        if let Some((addition, now)) = self.addition.take() {
            inbox.transfers.add_to(self.id, addition, now);
        }
        inbox.payloads.insert(self.id, payload);
    }
}

/// What the lock guards.
#[derive(Default)]
pub(crate) struct Inbox {
    pub transfers: Transfers,
    pub called_off: CalledOff,
    /// One for each transfer that is neither lent nor applying.
    pub(super) payloads: BTreeMap<TransferId, Payload>,
    /// The payloads that sessions have, with their peers. Their transfers may have ended.
    loans: BTreeMap<TransferId, NodeId>,
    next_id: TransferId,
    /// Whether anything has happened that could make a transfer ready.
    has_changed: bool,
    /// Counts the times that scopes were dropped. What peers were told of this node before that no
    /// longer holds.
    pub epoch: u64,
    pub is_dropping: bool,
    /// The peers' dots whose transactions were applied early. To forget them only has them sent
    /// again.
    pub early: DotSet,
    /// Of the latest view.
    positions: Arc<Positions>,
    /// These are freed when the lock is released.
    dead_payloads: Vec<Payload>,
    shelved_items: Vec<Batch>,
}

impl Inbox {
    /// The transfers and the store as they are now.
    pub(crate) fn view(&mut self, store: &Store) -> InboxView {
        let snapshot = store.snapshot();
        if !self.positions.are_of(&snapshot) {
            self.positions = Arc::new(self.positions.carried_to(&snapshot, store));
        }
        self.called_off.forget_outdated(&snapshot);
        InboxView {
            called_off: self.called_off.clone(),
            transfers: self.transfers.clone(),
            borders: store.borders(),
            shown_scopes: snapshot.shown_scopes(),
            hidden_scopes: snapshot.hidden_scopes().clone(),
            snapshot,
            epoch: self.epoch,
            positions: self.positions.clone(),
        }
    }

    /// Has the transfers judged again.
    pub(crate) fn mark_changed(&mut self) {
        self.has_changed = true;
    }

    /// Whether there has been a reason to judge them again since the last call.
    pub(crate) fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Adds a transfer that an earlier run left on disk.
    pub(crate) fn restore(&mut self, transfer: Transfer, payload: Payload) {
        assert!(transfer.is_on_disk);
        self.next_id = self.next_id.max(transfer.id + 1);
        self.payloads.insert(transfer.id, payload);
        self.transfers.insert(transfer);
        self.has_changed = true;
    }

    /// An id for a transfer that is about to be [restored](Self::restore).
    pub(crate) fn take_id(&mut self) -> TransferId {
        self.next_id += 1;
        self.next_id - 1
    }

    /// Starts a transfer. `after` is that of the batch before it, unless that one is applied.
    pub(crate) fn begin(
        &mut self,
        new: NewTransfer,
        payload: Payload,
        now: Instant,
    ) -> TransferHandle {
        let id = self.take_id();
        let mut transfer = Transfer::new(id, new.peer, new.manifest, now);
        transfer.after = new.after;
        transfer.is_large = new.is_large;
        transfer.is_from_depot = new.is_from_depot;
        transfer.visitors_scopes = new.visitors_scopes;
        transfer.sources = new.sources;
        if let Some(earlier) = new.after {
            let earlier = self.transfers.get(earlier).expect("it has not ended");
            transfer.sources.extend(earlier.sources.iter().cloned());
        }
        transfer.sources.retain(|source| !source.is_applied());
        transfer.sources.sort_unstable_by_key(|source| source.id);
        transfer.sources.dedup_by_key(|source| source.id);

        let handle = transfer.handle();
        self.transfers.insert(transfer);
        self.payloads.insert(id, payload);
        if (new.is_large && !handle.manifest.is_promise()) || handle.manifest.is_passed_on() {
            self.move_to_disk(id);
        }
        handle
    }

    /// Replaces a transfer's tie to the batches before it with their heads, which mean the same
    /// after a restart. Whoever has its payload next makes the file.
    fn move_to_disk(&mut self, id: TransferId) {
        let Some(transfer) = self.transfers.get(id).filter(|it| !it.is_on_disk) else {
            return;
        };
        let mut conditions = self.transfers.heads_before(transfer);
        if let Some(passed_on) = &transfer.manifest.passed_on {
            conditions.extend(&passed_on.conditions);
        }

        let transfer = self.transfers.get_mut(id).expect("it was just found");
        transfer.memory += size_of_val(&conditions[..]);
        transfer.conditions = conditions.into();
        transfer.after = None;
        transfer.is_on_disk = true;
    }

    /// Ends a promise that has been kept. Whatever was trimmed by it has `successors` as sources instead.
    pub(crate) fn replace_source(&mut self, promise: TransferId, successors: &[TransferHandle]) {
        let counts_on_it = |it: &Transfer| it.sources.iter().any(|source| source.id == promise);
        for id in self.transfers.select(counts_on_it) {
            let transfer = self.transfers.get_mut(id).expect("it was just found");
            transfer.sources.retain(|source| source.id != promise);
            transfer.sources.extend_from_slice(successors);
        }
        // A judgement that is under way still has it as a source, and must not find it lost.
        self.finish(promise, TransferState::Applied);
    }

    /// Whether several large transfers are whole and have yet to be applied.
    pub(crate) fn has_queue(&self) -> bool {
        let transfers = self.transfers.iter();
        let mut whole = transfers.filter(|it| it.is_large && it.has_last_frame);
        whole.nth(1).is_some()
    }

    /// No more frames will come from its session. It stays if another could go on from it.
    pub(crate) fn interrupt(&mut self, handle: &TransferHandle) {
        let id = handle.id;
        let Some(transfer) = self
            .transfers
            .get_mut(id)
            .filter(|it| it.is_received_by(handle))
        else {
            return;
        };
        self.has_changed = true;
        let has_anything =
            transfer.positions_done > 0 || transfer.partial_bytes > 0 || transfer.is_lent;
        // Nothing goes on from a batch that was being passed on.
        let manifest = &transfer.manifest;
        let is_of_use = !manifest.is_passed_on() || manifest.stops_at(Some(transfer.cursor));
        if transfer.is_on_disk && has_anything && is_of_use {
            transfer.set_state(TransferState::Interrupted);
        } else {
            self.finish(id, TransferState::Discarded);
        }
    }

    /// Gives a transfer to a new session, and takes it from the one that has it, if any. `None` if
    /// it is no longer as it was `seen`.
    pub(crate) fn resume(&mut self, seen: &Transfer, now: Instant) -> Option<TransferHandle> {
        let transfer = self.transfers.get_mut(seen.id)?;
        let is_same = transfer.cursor == seen.cursor && transfer.attempt == seen.attempt;
        let is_unfinished = transfer.is_interrupted() || transfer.is_receiving();
        if !is_same || !is_unfinished || transfer.is_lent {
            return None;
        }
        if transfer.is_interrupted() {
            transfer.set_state(TransferState::Receiving);
        }
        transfer.attempt += 1;
        transfer.timing = Timing::new(now);
        transfer.timing.positions_before = transfer.positions_done;
        self.has_changed = true;
        Some(transfer.handle())
    }

    /// Ends a transfer, unless it is applying. If it is lost, so are those that must follow it.
    pub(crate) fn finish(&mut self, id: TransferId, state: TransferState) {
        assert!(state.is_final());
        if self.transfers.get(id).is_none_or(Transfer::is_applying) {
            return;
        }
        let is_lost = !matches!(state, TransferState::Applied);
        self.remove(id, state);
        if is_lost {
            self.discard_followers(id);
        }
    }

    fn discard_followers(&mut self, lost: TransferId) {
        self.discard_where(|transfer| transfer.after == Some(lost));
    }

    fn remove(&mut self, id: TransferId, state: TransferState) {
        let mut transfer = self.transfers.remove(id).expect("the caller has found it");
        if transfer.is_large {
            let timing = &transfer.timing;
            let arrived_in = timing.last_arrival.saturating_duration_since(timing.began);
            let positions_done = transfer.positions_done;
            tracing::debug!(peer = %transfer.peer, positions_done, ?arrived_in, ?state, "a large batch is done");
        }
        if let (TransferState::Applied, Some(early)) = (&state, &transfer.manifest.early) {
            if self.early.range_count() > RANGES_MAX {
                self.early = DotSet::default();
            }
            self.early.insert_all(&early.dots);
        }
        transfer.set_state(state);
        self.dead_payloads.extend(self.payloads.remove(&id));
        self.has_changed = true;
    }

    /// Discards the transfers that pass `test`, but for those that are applying.
    pub(crate) fn discard_where(&mut self, test: impl Fn(&Transfer) -> bool) {
        for id in self.transfers.select(test) {
            self.finish(id, TransferState::Discarded);
        }
    }

    /// The same, but spares [held work](Transfers::has_held_work_in).
    pub(crate) fn discard_unless_held(&mut self, test: impl Fn(&Transfer) -> bool) {
        let transfers = &self.transfers;
        for id in transfers.select(|it| test(it) && !transfers.has_held_work_in(it)) {
            self.finish(id, TransferState::Discarded);
        }
    }

    /// Records which of the complete transfers of `view` cannot be applied, and why. Says whether
    /// that changes which are held back or wait for large values.
    pub(crate) fn mark_blocked(
        &mut self,
        view: &InboxView,
        blockers: &BTreeMap<TransferId, Blocker>,
    ) -> bool {
        let mut has_changed = false;
        let mut peers_owing_blobs = BTreeSet::new();
        for judged in view.transfers.iter() {
            let lacks_blobs = blockers.get(&judged.id) == Some(&Blocker::Blobs);
            if lacks_blobs && !judged.manifest.is_passed_on() {
                peers_owing_blobs.insert(judged.peer);
            }
            let blocker = blockers.get(&judged.id).copied();
            let loss = blocker.filter(|it| matches!(it, Blocker::Loss(_) | Blocker::MendedLoss));
            if loss != judged.loss
                && let Some(transfer) = self.transfers.get_mut(judged.id)
            {
                (transfer.loss, has_changed) = (loss, true);
            }
            if !judged.has_last_frame {
                continue;
            }
            let Some(transfer) = self.transfers.get(judged.id) else {
                continue;
            };
            let old = match transfer.state() {
                TransferState::Complete => None,
                TransferState::Blocked(blocker) => Some(*blocker),
                _ => continue,
            };
            let mut new = blocker;
            let waits_for_blobs = peers_owing_blobs.contains(&judged.peer)
                || view
                    .transfers
                    .sources_lacking_blobs(judged)
                    .next()
                    .is_some();
            if new.is_some() && waits_for_blobs {
                new = Some(Blocker::Blobs);
            } else if new.is_some()
                && self.transfers.stuck_sources(judged).next().is_none()
                && let Some(source) = view.transfers.running_sources(judged).next()
            {
                new = Some(Blocker::Source(source.id));
            }
            if new != old {
                let transfer = self
                    .transfers
                    .get_mut(judged.id)
                    .expect("it was just found");
                let was_held_back = transfer.is_held_back();
                transfer.set_state(new.map_or(TransferState::Complete, TransferState::Blocked));
                has_changed |=
                    transfer.is_held_back() != was_held_back || new == Some(Blocker::Blobs);
            }
        }
        has_changed
    }

    /// Notes which transfers may be the only copies of their commits, for a node of this role.
    pub(crate) fn mark_only_copies(&mut self, role: NodeRole) {
        let transfers = &self.transfers;
        let is_news = |it: &Transfer| !it.may_be_only_copy && it.is_worth_room_of(role);
        for id in transfers.select(|it| is_news(it) && transfers.has_held_work_in(it)) {
            let transfer = self.transfers.get_mut(id).expect("it was just found");
            transfer.may_be_only_copy = true;
        }
    }

    /// Makes `Applying` a group that was judged on a view, and hands out its payloads. `None` if
    /// one of them has changed since, so that it must be judged again.
    pub(crate) fn start_applying(
        &mut self,
        group: &[&Transfer],
    ) -> Option<Vec<(Transfer, Payload)>> {
        for judged in group {
            let transfer = self.transfers.get(judged.id)?;
            let is_same = transfer.cursor == judged.cursor && transfer.bytes == judged.bytes;
            if transfer.is_lent || !is_same {
                return None;
            }
        }
        let mut claimed = Vec::new();
        for judged in group {
            let transfer = self.transfers.get_mut(judged.id).expect("checked above");
            transfer.is_piece_at_rest = transfer.is_interrupted()
                && (transfer.manifest.is_passed_on() || transfer.may_be_only_copy);
            transfer.set_state(TransferState::Applying);
            let payload = self.payloads.remove(&judged.id).expect("it is not lent");
            claimed.push((transfer.clone(), payload));
        }
        Some(claimed)
    }

    /// Takes back what [`Inbox::start_applying`] handed out. `outcome` gives the final state of
    /// each transfer, or `None` for one that was left as it was.
    pub(crate) fn stop_applying(
        &mut self,
        claimed: Vec<(Transfer, Payload)>,
        outcome: impl Fn(TransferId) -> Option<TransferState>,
    ) {
        let mut lost = Vec::new();
        for (Transfer { id, .. }, payload) in claimed {
            let transfer = self.transfers.get_mut(id).expect("nobody else may end it");
            assert!(transfer.is_applying());
            let state = match outcome(id) {
                Some(state) => state,
                None if transfer.has_last_frame && payload.is_intact() => TransferState::Complete,
                None if transfer.is_piece_at_rest && payload.is_intact() => {
                    TransferState::Interrupted
                }
                // It may have missed frames while its payload was away.
                None => TransferState::Discarded,
            };
            self.payloads.insert(id, payload);
            if !state.is_final() {
                transfer.set_state(state);
                continue;
            }
            if !matches!(state, TransferState::Applied) {
                lost.push(id);
            }
            self.remove(id, state);
        }
        for id in lost {
            self.discard_followers(id);
        }
        self.has_changed = true;
    }

    /// Discards the transfer `failed`, which the disk did not take, and all that `peer` has sent
    /// since or left unfinished. Its earlier whole batches stay, since they may be held back, and so
    /// does what may be the only copy. Says how many bytes went.
    pub(crate) fn discard_unfitting(&mut self, peer: NodeId, failed: Option<TransferId>) -> u64 {
        let is_in_vain = |transfer: &Transfer| {
            let is_later = failed.is_some_and(|first| first <= transfer.id);
            let is_spared = transfer.may_be_only_copy && failed != Some(transfer.id);
            is_waiting_of(peer, transfer) && (is_later || !transfer.has_last_frame) && !is_spared
        };
        let in_vain = self.transfers.iter().filter(|it| is_in_vain(it));
        let bytes = in_vain.map(Transfer::bytes_with_blobs).sum();
        self.discard_where(is_in_vain);
        bytes
    }

    /// Keeps what the quota of `peer` has not been charged for within `limit`, if giving up its
    /// interrupted transfers, and those that it has passed on, will do that. It is to hold `reads`.
    pub(crate) fn limit_overhead(
        &mut self,
        peer: NodeId,
        reads: &ScopeSet,
        limit: u64,
    ) -> Result<()> {
        if self.check_overhead(peer, limit).is_ok() {
            return Ok(());
        }
        // The peer still holds what it has passed on, unless it has lost a scope of that.
        self.discard_where(|it| {
            it.peer == peer && it.manifest.is_passed_on() && it.lies_within(reads)
        });
        self.discard_unless_held(|transfer| transfer.peer == peer && transfer.is_interrupted());
        self.check_overhead(peer, limit)
    }

    fn check_overhead(&self, peer: NodeId, limit: u64) -> Result<()> {
        let (mut memory, mut bytes) = (0, 0);
        for transfer in self.limited_transfers(peer) {
            memory += transfer.memory;
            bytes += LEAST_BYTES.saturating_sub(transfer.bytes);
            // A frame is charged when it is whole. One that is still arriving has its own limit.
            if !transfer.is_receiving() {
                bytes += transfer.partial_bytes as u64;
            }
        }
        if memory > MAX_MEMORY_PER_PEER {
            return Err(Error::StagingFull(MAX_MEMORY_PER_PEER as u64));
        }
        if bytes > limit {
            return Err(Error::StagingFull(limit));
        }
        Ok(())
    }

    /// The size of the whole frames that `peer` has staged.
    pub(crate) fn staged_bytes(&self, peer: NodeId) -> u64 {
        self.limited_transfers(peer).map(|it| it.bytes).sum()
    }

    /// The limits are against thieves. A depot's heads and rows are the fleet's, and a first copy
    /// has as many of them as there are.
    fn limited_transfers(&self, peer: NodeId) -> impl Iterator<Item = &Transfer> {
        self.transfers.iter().filter(move |transfer| {
            let is_depots_own = transfer.is_from_depot && !transfer.manifest.is_relayed;
            is_waiting_of(peer, transfer) && !is_depots_own
        })
    }

    /// Takes in that the interrupted transfers of `peer` wait for its quota, and are not abandoned.
    pub(crate) fn keep_interrupted(&mut self, peer: NodeId, now: Instant) {
        let is_kept = |it: &Transfer| it.peer == peer && it.is_interrupted();
        for id in self.transfers.select(is_kept) {
            let transfer = self.transfers.get_mut(id).expect("it was just found");
            transfer.timing.kept_at = Some(now);
        }
    }

    /// Frees the memory of transfers that have waited long, and gives up those that are abandoned.
    pub(crate) fn tidy(&mut self, now: Instant) {
        if self.transfers.is_empty() {
            self.early = DotSet::default();
        }
        let idle_for =
            |transfer: &Transfer| now.saturating_duration_since(transfer.timing.last_arrival);
        for transfer in self.transfers.iter() {
            if !transfer.is_receiving()
                && idle_for(transfer) > SHELVE_AFTER
                && let Some(payload) = self.payloads.get_mut(&transfer.id)
            {
                self.shelved_items.extend(payload.shelve());
            }
        }
        self.discard_unless_held(|transfer| {
            let limit = if transfer.is_overtaken {
                ABANDON_OVERTAKEN_AFTER
            } else {
                ABANDON_AFTER
            };
            let kept_at = transfer.timing.kept_at;
            let is_kept = kept_at.is_some_and(|then| now.saturating_duration_since(then) <= limit);
            transfer.is_interrupted() && idle_for(transfer) > limit && !is_kept
        });
    }
}

/// What a session knows of a transfer that is about to begin.
pub(crate) struct NewTransfer {
    pub peer: NodeId,
    pub manifest: Manifest,
    pub after: Option<TransferId>,
    pub sources: Vec<TransferHandle>,
    pub is_large: bool,
    pub is_from_depot: bool,
    pub visitors_scopes: Option<ScopeSet>,
}

/// Whether `transfer` counts towards the limits of `peer`.
fn is_waiting_of(peer: NodeId, transfer: &Transfer) -> bool {
    transfer.peer == peer && !transfer.is_applying()
}
