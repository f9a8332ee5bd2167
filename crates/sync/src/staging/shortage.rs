//! What a node does when a peer's batch does not fit on its disk, or the disk fails.
//!
//! It throws the batch away, which leaves the room to its own commits, and opens a round in which
//! it asks that peer to send nothing. The connection stays up, and the node goes on delivering.
//! Other peers are not affected, since what they have to send may well fit. A batch that has been
//! held back is kept instead, since its sender may be lost, and its merge is tried again.
//!
//! Nobody can tell how much room a batch will take until it has been merged. So the node remembers
//! how much was too little, and asks again as soon as it has clearly more. It also asks again
//! after a pause that grows each time, since free space is not all that can be short.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_store::{NodeId, Store};

use crate::staging::inbox::SharedInbox;
use crate::staging::payload::Payload;
use crate::staging::transfer::{Transfer, TransferId, TransferState};

/// How often a node that waits for room looks at its disk.
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// Room has clearly grown once it is an eighth larger, and this much more.
const GROWTH_BYTES: u64 = 64 << 10;
/// Receiving and merging a batch is taken to need at most this many times the bytes that were
/// staged, and this much more. If there was more room than that, free space was not the trouble.
const NEED_FACTOR: u64 = 32;
const NEED_BYTES: u64 = 8 << 20;
/// The first pause if free space was the trouble.
const LONG_PAUSE: Duration = Duration::from_secs(600);
/// The first if it was not. A quota may be used up, or another program's files were soon gone.
const SHORT_PAUSE: Duration = Duration::from_secs(2);
const PAUSE_GROWTH: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// The peers whose batches have not fitted since one of theirs was last applied. The lock is
/// taken after a session's, and before the inbox's.
#[derive(Default)]
pub(crate) struct Shortages(Mutex<HashMap<NodeId, Shortage>>);

#[derive(Default)]
struct Shortage {
    /// `None` while the peer is being asked again.
    wait: Option<Wait>,
    /// How often it was asked again although the room had not grown.
    blind_retries: u32,
    /// The room that there was when the peer was last asked again.
    room_at_retry: u64,
    /// Whether its last failure has been [set aside](Shortages::set_aside).
    is_set_aside: bool,
    /// Whether that failure was for a full disk, and not for a failing one.
    was_full: bool,
}

struct Wait {
    error: siding_store::Error,
    too_little_room: u64,
    pause: Duration,
    /// When a session first looked, and when one is to look next.
    looks: Option<(Instant, Instant)>,
    /// Whether dropping the scopes that this peer has taken over has failed too.
    has_stopped_drop: bool,
}

impl Shortage {
    /// Takes in that a batch failed after `staged_bytes`, and that `room` is left without it.
    fn note_failure(&mut self, error: siding_store::Error, staged_bytes: u64, room: u64) {
        self.is_set_aside = false;
        self.was_full = matches!(error, siding_store::Error::DiskFull);
        if self.wait.is_some() {
            return;
        }
        let most_needed = staged_bytes
            .saturating_mul(NEED_FACTOR)
            .saturating_add(NEED_BYTES);
        // Some file systems take a moment to give room back. What the retry began with says more.
        let mut too_little_room = room;
        if self.room_at_retry <= most_needed {
            too_little_room = room.max(self.room_at_retry);
        }
        let first_pause = if room <= most_needed {
            LONG_PAUSE
        } else {
            SHORT_PAUSE
        };
        let pause = first_pause.saturating_mul(PAUSE_GROWTH.saturating_pow(self.blind_retries));
        self.wait = Some(Wait {
            error,
            too_little_room,
            pause: pause.min(LONGEST_PAUSE),
            looks: None,
            has_stopped_drop: false,
        });
    }

    /// Whether the peer may send. `room` is called only if it is time to look at the disk.
    fn has_passed(&mut self, now: Instant, room: impl FnOnce() -> u64) -> bool {
        let Some(wait) = &mut self.wait else {
            return true;
        };
        let (since, next_look) = wait.looks.get_or_insert((now, now + LOOK_INTERVAL));
        if now < *next_look {
            return false;
        }
        *next_look = now + LOOK_INTERVAL;
        let room = room();
        let growth = room.saturating_sub(wait.too_little_room);
        let has_grown = growth > wait.too_little_room / 8 + GROWTH_BYTES;
        if has_grown || (room > 0 && now >= *since + wait.pause) {
            self.wait = None;
            self.room_at_retry = room;
            self.blind_retries += u32::from(!has_grown);
        }
        self.wait.is_none()
    }
}

/// A batch that the disk did not take.
pub(crate) struct Unfitting {
    pub peer: NodeId,
    /// Its transfer, if it got as far as having one.
    pub id: Option<TransferId>,
    /// What it took besides what its transfer still counts.
    pub lost_bytes: u64,
}

impl Shortages {
    /// Why nothing is being taken from `peer`, if that is because of this node's disk.
    pub(crate) fn error(&self, peer: &NodeId) -> Option<siding_store::Error> {
        let shortages = self.0.lock();
        Some(shortages.get(peer)?.wait.as_ref()?.error.clone())
    }

    /// Whether some peer's batch has not fitted, and none of its later ones has.
    pub(crate) fn lacks_room(&self) -> bool {
        !self.0.lock().is_empty()
    }

    /// The same, if that was for a full disk.
    pub(crate) fn was_any_full(&self) -> bool {
        self.0.lock().values().any(|it| it.was_full)
    }

    /// Takes in that the failures so far say nothing of what the node is about to fetch.
    pub(crate) fn set_aside(&self) {
        for shortage in self.0.lock().values_mut() {
            shortage.is_set_aside = true;
        }
    }

    /// Whether a batch has found the disk full since the last call of [`Self::set_aside`].
    pub(crate) fn has_fresh_lack_of_room(&self) -> bool {
        (self.0.lock().values()).any(|it| it.was_full && !it.is_set_aside)
    }

    /// Lets the peers whose failures have been set aside send again at once. Tells whether there were any.
    pub(crate) fn forget_set_aside(&self) -> bool {
        let mut shortages = self.0.lock();
        shortages.extract_if(|_, it| it.is_set_aside).count() > 0
    }

    /// Has nothing handed over to `peer` until the wait for it is over.
    pub(crate) fn note_failed_drop(&self, peer: &NodeId) {
        if let Some(wait) = (self.0.lock().get_mut(peer)).and_then(|it| it.wait.as_mut()) {
            wait.has_stopped_drop = true;
        }
    }

    /// Whether this node waits for room for the batches of `peer`, and may get it by handing lost scopes over.
    pub(crate) fn may_make_room_with(&self, peer: &NodeId) -> bool {
        let shortages = self.0.lock();
        let wait = shortages.get(peer).and_then(|it| it.wait.as_ref());
        wait.is_some_and(|it| !it.has_stopped_drop)
    }

    /// Lets every peer send again at once.
    pub(crate) fn forget(&self) {
        self.0.lock().clear();
    }

    /// Throws `batches` away, and takes nothing more from their peers until there is room.
    pub(crate) fn wait_for_room(
        &self,
        inbox: &SharedInbox,
        store: &Store,
        batches: &[Unfitting],
        error: &siding_store::Error,
    ) {
        // Held throughout, so that no session asks for a batch again as soon as it is gone.
        let mut shortages = self.0.lock();
        note_unfitting(&mut shortages, inbox, store, batches, error);
    }

    /// The same for a group of transfers that could not be merged.
    pub(crate) fn abandon_merge(
        &self,
        inbox: &SharedInbox,
        store: &Store,
        group: Vec<(Transfer, Payload)>,
        error: &siding_store::Error,
    ) {
        let (mut batches, mut kept) = (Vec::new(), Vec::new());
        for (transfer, _) in &group {
            kept.extend(transfer.may_be_only_copy.then_some(transfer.id));
            batches.push(Unfitting {
                peer: transfer.peer,
                id: (!transfer.may_be_only_copy).then_some(transfer.id),
                lost_bytes: transfer.bytes_with_blobs(),
            });
        }
        let mut shortages = self.0.lock();
        let mut locked = inbox.lock();
        for id in &kept {
            let transfer = locked.transfers.get_mut(*id);
            transfer.expect("nobody else may end it").lacks_room = true;
        }
        let outcome = |id| (!kept.contains(&id)).then_some(TransferState::Discarded);
        locked.stop_applying(group, outcome);
        drop(locked);
        note_unfitting(&mut shortages, inbox, store, &batches, error);
    }

    /// Has the merges of the kept transfers tried again, if it is time. Their senders may have no session that would look.
    pub(crate) fn review_kept(&self, inbox: &SharedInbox, store: &Store, now: Instant) {
        let waiting = inbox.lock().transfers.select(|it| it.lacks_room);
        for id in waiting {
            let peer = inbox.lock().transfers.get(id).map(|it| it.peer);
            if !peer.is_some_and(|peer| self.has_room_for(&peer, store, now)) {
                continue;
            }
            let mut inbox = inbox.lock();
            if let Some(transfer) = inbox.transfers.get_mut(id) {
                transfer.lacks_room = false;
                inbox.mark_changed();
            }
        }
    }

    /// Whether `peer` may send batches.
    pub(crate) fn has_room_for(&self, peer: &NodeId, store: &Store, now: Instant) -> bool {
        let mut shortages = self.0.lock();
        shortages
            .get_mut(peer)
            .is_none_or(|shortage| shortage.has_passed(now, || store.room()))
    }

    /// When the answer of [`Shortages::has_room_for`] may next change from no to yes.
    pub(crate) fn next_look_for_room(&self, peer: &NodeId) -> Option<Instant> {
        let shortages = self.0.lock();
        let (_, next_look) = shortages.get(peer)?.wait.as_ref()?.looks?;
        Some(next_look)
    }

    /// Forgets the failures of `peers`, since batches of theirs have been applied.
    pub(crate) fn note_fitted(&self, peers: impl Iterator<Item = NodeId>) {
        let mut shortages = self.0.lock();
        for peer in peers {
            if shortages.get(&peer).is_some_and(|it| it.wait.is_none()) {
                shortages.remove(&peer);
            }
        }
    }
}

fn note_unfitting(
    shortages: &mut HashMap<NodeId, Shortage>,
    inbox: &SharedInbox,
    store: &Store,
    batches: &[Unfitting],
    error: &siding_store::Error,
) {
    let mut staged_bytes = BTreeMap::<NodeId, u64>::new();
    let mut inbox = inbox.lock();
    for batch in batches {
        let discarded = inbox.discard_unfitting(batch.peer, batch.id);
        *staged_bytes.entry(batch.peer).or_default() += discarded + batch.lost_bytes;
    }
    // This removes their files.
    drop(inbox);
    let room = store.room();
    for (peer, bytes) in staged_bytes {
        tracing::warn!(%peer, %error, room, hint = "free some space; sync then goes on by itself", "could not store what a peer sent");
        let shortage = shortages.entry(peer).or_default();
        shortage.note_failure(error.clone(), bytes, room);
    }
}

#[cfg(test)]
mod tests {
    use siding_store::Error::DiskFull;

    use super::*;

    const MB: u64 = 1 << 20;

    /// The seconds at which a download of 20 MB that always fails is tried, in the first hour. Just
    /// after a failure there is `room_after`, and at any second there is what `room` says.
    fn attempts(room_after: u64, room: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut shortage, start, mut attempts) = (Shortage::default(), Instant::now(), Vec::new());
        for second in 0..3600 {
            if shortage.has_passed(start + Duration::from_secs(second), || room(second)) {
                attempts.push(second);
                shortage.note_failure(DiskFull, 20 * MB, room_after);
            }
        }
        attempts
    }

    #[test]
    fn a_disk_that_takes_nothing_is_never_tried_again() {
        assert_eq!(attempts(0, |_| 0), [0]);
    }

    #[test]
    fn the_same_room_is_tried_again_seldom_and_more_room_at_once() {
        assert_eq!(attempts(30 * MB, |_| 30 * MB), [0, 601, 3002]);
        let grows = |second| if second < 100 { 31 * MB } else { 40 * MB };
        assert_eq!(attempts(30 * MB, grows), [0, 100, 701, 3102]);
    }

    #[test]
    fn room_that_comes_back_late_counts_as_new_only_once() {
        assert_eq!(attempts(MB, |_| 30 * MB), [0, 2, 603, 3004]);
    }

    #[test]
    fn a_failure_that_free_space_does_not_explain_is_tried_again_soon_and_ever_less_often() {
        let plenty = 100_000 * MB;
        assert_eq!(attempts(plenty, |_| plenty), [0, 3, 12, 45, 174, 687, 2736]);
    }
}
