//! The work that the replica hands out: applying a group of transfers, or hiding or dropping scopes.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Instant;

use siding_store::Error::{BringsDoubt, Damaged, FetchesRow};
use siding_store::{DotSet, ScopeId, ScopeSet};

use crate::apply::merge::{Gain, find_forbidden, find_late_change, merge};
use crate::apply::scheduler::{ApplyTurn, total_size};
use crate::error::{Error, Result};
use crate::reconcile::takeovers::ScopeDrop;
use crate::replica::Replica;
use crate::staging::files::StagingFile;
use crate::staging::head_allowance;
use crate::staging::payload::Payload;
use crate::staging::shortage::Unfitting;
use crate::staging::transfer::{Transfer, TransferState};

pub(super) enum Work {
    Merge {
        /// Empty once the inbox has them back.
        claimed: Vec<(Transfer, Payload)>,
        gained: Option<Gain>,
    },
    DropScopes(Box<ScopeDrop>),
    HideScopes(BTreeSet<ScopeId>),
    AnnounceHandOver(BTreeSet<ScopeId>),
}

/// Work that [`Replica::next_apply_task`] hands out. To drop it without running it calls it off.
pub struct ApplyTask {
    replica: Arc<Replica>,
    work: Work,
    turn: ApplyTurn,
}

impl ApplyTask {
    pub(super) fn new(replica: Arc<Replica>, work: Work, turn: ApplyTurn) -> Self {
        Self {
            replica,
            work,
            turn,
        }
    }

    /// Whether it takes about as long as a commit, rather than seconds.
    pub fn is_small(&self) -> bool {
        self.turn == ApplyTurn::Small
    }

    /// A failure also ends the sessions concerned, so the caller only has to log it. A full or
    /// failing disk is no failure: those sessions wait for room.
    pub fn run(mut self) -> Result<()> {
        let (began, is_small) = (Instant::now(), self.is_small());
        match &mut self.work {
            Work::Merge { claimed, gained } => {
                let rows = total_size(&Vec::from_iter(claimed.iter().map(|(it, _)| it)));
                let outcome = apply(&self.replica, claimed, gained.take());
                if !is_small {
                    tracing::debug!(rows, took = ?began.elapsed(), "a large turn has ended");
                }
                outcome
            }
            Work::DropScopes(scopes) => drop_scopes(&self.replica, scopes),
            Work::HideScopes(scopes) => Ok(self.replica.store.hide_scopes(scopes)?),
            Work::AnnounceHandOver(scopes) => self.replica.announce_hand_over(scopes),
        }
    }
}

impl Drop for ApplyTask {
    fn drop(&mut self) {
        let mut schedule = self.replica.schedule.lock();
        let mut inbox = self.replica.inbox.lock();
        if let Work::Merge { claimed, .. } = &mut self.work {
            inbox.stop_applying(std::mem::take(claimed), |_| None);
        }
        inbox.mark_changed();
        schedule.scheduler.set_running(self.turn, false);
        drop(schedule);
        drop(inbox);
        (self.replica.wake)();
    }
}

/// Applies `claimed`, and gives it back to the inbox with the outcome.
fn apply(
    replica: &Replica,
    claimed: &mut Vec<(Transfer, Payload)>,
    gained: Option<Gain>,
) -> Result<()> {
    let Replica { store, inbox, .. } = replica;
    let transfers = Vec::from_iter(claimed.iter().map(|(transfer, _)| transfer));
    let verdict = match find_forbidden(&store.snapshot(), &*replica.authority, &transfers) {
        Some(forbidden) => Err(forbidden),
        None => head_allowance::check(store, &*replica.authority, &transfers),
    };
    if let Err((culprit, error)) = verdict {
        let forbidden = transfers.iter().find(|it| it.id == culprit);
        let change = forbidden.and_then(|transfer| {
            let items = transfer.requirements.signed_items();
            find_late_change(&store.snapshot(), &*replica.authority, transfer, items)
        });
        if let Some(change) = change {
            let mut inbox = inbox.lock();
            let transfer = inbox.transfers.get_mut(culprit);
            transfer.expect("nobody else may end it").late_change = Some(Arc::new(change));
            inbox.stop_applying(std::mem::take(claimed), |_| None);
            return Ok(());
        }
        // The others may have counted on it, so they are judged again.
        let outcome = |id| (id == culprit).then(|| TransferState::Failed(error.clone()));
        inbox.lock().stop_applying(std::mem::take(claimed), outcome);
        return Err(error);
    }

    let last_merge = store.snapshot().last_merge();
    let clear_cache = || replica.forget_encoded_rows();
    let may_withdraw = transfers.iter().any(|it| it.requirements.may_withdraw);
    // Without an outcome, the batch would be tried again for ever, and `siding.peers` would not say why.
    let attempt = AssertUnwindSafe(|| {
        merge(
            store,
            (&*replica.authority, &replica.latest_heads),
            claimed,
            gained,
            clear_cache,
        )
    });
    let attempt = || catch_unwind(attempt).unwrap_or(Err(Error::MergePanicked));
    let merged = if may_withdraw {
        replica.blobs.keep_through_withdrawal(attempt)
    } else {
        attempt()
    };
    let fault_of_disk = match &merged {
        // The block may read well again, or the node be mended.
        Err(Error::Store(error @ Damaged(_))) => {
            let has_only_copy = claimed.iter().any(|(it, _)| it.may_be_only_copy);
            has_only_copy.then_some(error)
        }
        other => other.as_ref().err().and_then(Error::of_bad_disk),
    };
    if let Some(error) = fault_of_disk {
        let group = std::mem::take(claimed);
        replica.relays.lock().clear();
        replica.shortages.abandon_merge(inbox, store, group, error);
        return Ok(());
    }
    if let Err(Error::Store(FetchesRow(fetch))) = &merged {
        let group = claimed.iter().map(|(transfer, _)| transfer);
        let mut inbox = inbox.lock();
        inbox.called_off.add(group, last_merge, (**fetch).into());
        for (Transfer { id, .. }, _) in claimed.iter() {
            let transfer = inbox.transfers.get_mut(*id);
            transfer.expect("nobody else may end it").was_called_off = true;
        }
        inbox.stop_applying(std::mem::take(claimed), |_| None);
        return Ok(());
    }
    if matches!(merged, Err(Error::Store(BringsDoubt))) {
        replica.announce_again();
        inbox
            .lock()
            .stop_applying(std::mem::take(claimed), |_| None);
        return Ok(());
    }
    let state = match &merged {
        Ok(()) => {
            let peers = claimed.iter().map(|(transfer, _)| transfer.peer);
            replica.shortages.note_fitted(peers);
            TransferState::Applied
        }
        Err(error) => TransferState::Failed(error.clone()),
    };
    let outcome = |_| Some(state.clone());
    inbox.lock().stop_applying(std::mem::take(claimed), outcome);
    merged
}

/// Every transfer and every round leaves out what this node had, so they go before it has less.
/// Depots have the held work among them (`replica/receipts.rs`). That in the other scopes stays, since the node loses nothing that it leaves out.
fn drop_scopes(replica: &Replica, scopes: &ScopeDrop) -> Result<()> {
    let mut inbox = replica.inbox.lock();
    inbox.is_dropping = true;
    inbox.discard_where(|transfer| !transfer.lies_within(&scopes.keep));
    inbox.discard_unless_held(|_| true);
    inbox.early = DotSet::default();
    let is_merging = inbox.transfers.iter().any(Transfer::is_applying);
    assert!(!is_merging, "a merge runs beside a drop");
    let held = inbox.transfers.select(|_| true);
    drop(inbox);
    // A session that has a payload could still make a file for it.
    drop(replica.inbox.lock_after_loans(|_, _| true));

    replica.retention.clear();
    replica.wants.scopes_to_carry.lock().clear();
    let directory = &replica.config().staging_directory;
    let dropped = StagingFile::remove_all_but(directory, &held).and_then(|()| {
        let ScopeDrop {
            keep, delivered, ..
        } = scopes;
        let drop_rows = || Ok(replica.store.drop_scopes(keep, delivered)?);
        replica.blobs.keep_through_drop(delivered, keep, drop_rows)
    });
    let dropped = dropped.and_then(|()| replica.shelf.tidy());
    replica.forget_encoded_rows();
    // Dropping scopes takes room too. Without a wait, each new round would hand them over and fail
    // again.
    if let Some(error) = dropped.as_ref().err().and_then(Error::of_bad_disk) {
        let nothing = Unfitting {
            peer: scopes.peer,
            id: None,
            lost_bytes: 0,
        };
        replica.wait_for_room(&[nothing], error);
        replica.shortages.note_failed_drop(&scopes.peer);
    }

    let mut inbox = replica.inbox.lock();
    inbox.is_dropping = false;
    inbox.epoch += 1;
    drop(inbox);
    match dropped {
        // The new rounds deliver the rest, and then it is tried again.
        Err(Error::Store(siding_store::Error::ScopeChanged)) => {
            // That too may fail, and the held batches may need rows of these scopes, which no peer sends any more.
            if let ScopeSet::Only(mut lost) = replica.store.snapshot().shown_scopes()
                && !held.is_empty()
            {
                lost.retain(|scope| !scopes.keep.contains(*scope));
                replica.hide_scopes(lost.to_set());
            }
            Ok(())
        }
        other => other,
    }
}
