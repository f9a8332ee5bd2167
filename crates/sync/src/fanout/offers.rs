//! Spreading the work of sending over all the depots that have the rows.
//!
//! A receiver takes a large batch from whoever offers it first. When a partition heals, twenty
//! depots all heard first from the same one or two, which then took half a minute over them while
//! the other eighteen had nothing to send. So a depot has only a few huge batches on offer or under
//! way at once. The next offer waits for a slot, and its peer meanwhile hears from somebody else.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

const SLOTS: usize = 2;
/// After this an offer goes without a slot, since its peer may have no other source, and the peers
/// that have the slots may be slow.
const LONGEST_WAIT: Duration = Duration::from_secs(8);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Counts one node's huge batches that are on offer or being sent.
#[derive(Default)]
pub(crate) struct OfferSlots(Arc<AtomicUsize>);

/// One of those. It is free again when this is dropped.
pub(crate) struct OfferSlot(Arc<AtomicUsize>);

/// An offer that has no slot yet.
pub(crate) struct SlotWait {
    ends: Instant,
    /// When to ask again.
    pub next_try: Instant,
}

impl SlotWait {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            ends: now + LONGEST_WAIT,
            next_try: now,
        }
    }
}

impl OfferSlots {
    /// A slot, if one is free or the offer has waited for long enough.
    pub(crate) fn claim(&self, wait: &mut SlotWait, now: Instant) -> Option<OfferSlot> {
        let taken = self.0.fetch_add(1, Ordering::Relaxed);
        let slot = OfferSlot(Arc::clone(&self.0));
        if taken < SLOTS || now >= wait.ends {
            return Some(slot);
        }
        wait.next_try = now + RETRY_INTERVAL;
        None
    }
}

impl Drop for OfferSlot {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_third_offer_waits_until_a_slot_is_free_but_not_for_ever() {
        let (slots, now) = (OfferSlots::default(), Instant::now());
        let claim_now = || slots.claim(&mut SlotWait::new(now), now);
        let (first, _second) = (claim_now().unwrap(), claim_now().unwrap());
        assert!(claim_now().is_none());
        drop(first);
        let _third = claim_now().unwrap();

        let mut wait = SlotWait::new(now);
        assert!(slots.claim(&mut wait, now).is_none());
        assert!(slots.claim(&mut wait, now + LONGEST_WAIT).is_some());
    }
}
