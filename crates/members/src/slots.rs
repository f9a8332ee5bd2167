//! Gives each node a small number of its own, without asking other nodes.
//!
//! A slot is what lets 32-bit sequences count on thousands of nodes without colliding. It is chosen when the invite
//! is made. A node that issues invites owns the *territory* from its own slot up to the next issuer's, and hands out
//! only those slots, so issuers that cannot reach each other never choose the same one. A new issuer's territory is cut
//! from the top of its inviter's.
//!
//! ```text
//! | 0 founder, its tablets ->      free      | depot 2, its tablets -> | depot 1, its tablets -> | 4096
//! ```
//!
//! An issuer whose territory is full takes free slots from others' at random. Only then, and only if another issuer
//! takes the very same slot before the two have synced, do two nodes share one. Their keys may then be listed as
//! `unique` conflicts; nothing is lost.

use rand::seq::IndexedRandom;

use crate::layout::Booking;

/// Slots are below this. The founder has slot 0.
pub const SLOTS: u16 = 4096;

/// Room for a depot and its 75 tablets, forty times over.
pub const TERRITORY: usize = 96;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    Free,
    /// By an invite that expired unused, or by a revoked node.
    Lapsed,
    Taken,
    Issuer,
}

/// The slots as far as this node knows.
pub(crate) struct Slots(Vec<Use>);

impl Slots {
    pub fn new() -> Self {
        Self(vec![Use::Free; SLOTS.into()])
    }

    pub fn note(&mut self, booking: Booking, lapsed: bool) {
        let state = match (lapsed, booking.issues) {
            (true, _) => Use::Lapsed,
            (false, true) => Use::Issuer,
            (false, false) => Use::Taken,
        };
        if let Some(known) = self.0.get_mut(usize::from(booking.slot)) {
            *known = state.max(*known);
        }
    }

    /// Chooses a slot on behalf of the node in slot `own`, for a node that `issues` invites or not.
    pub fn take(&mut self, own: u16, issues: bool) -> u16 {
        let territory = (usize::from(own) + 1..self.0.len()).take_while(|slot| self.0[*slot] != Use::Issuer);
        let free: Vec<usize> = territory.filter(|slot| self.0[*slot] == Use::Free).collect();
        let slot = match free.len() {
            0 => self.least_used(),
            count if issues => free[count - count.div_ceil(2).min(TERRITORY)],
            _ => free[0],
        };
        self.0[slot] = if issues { Use::Issuer } else { Use::Taken };
        slot as u16
    }

    fn least_used(&self) -> usize {
        let least = self.0[1..].iter().min();
        let candidates: Vec<usize> = (1..self.0.len()).filter(|slot| self.0.get(*slot) == least).collect();
        *candidates.choose(&mut rand::rng()).expect("some slot is the least used")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn forty_partitioned_depots_enrol_75_tablets_each_without_sharing_a_slot() {
        let mut founder = Slots::new();
        let mut all = BTreeSet::from([0]);
        for _ in 0..40 {
            let depot = founder.take(0, true);
            assert!(all.insert(depot));
            let mut cut_off = Slots(founder.0.clone());
            assert!((0..75).all(|_| all.insert(cut_off.take(depot, false))));
        }
        assert!((0..75).all(|_| all.insert(founder.take(0, false))));
    }

    #[test]
    fn partitioned_issuers_can_each_invite_further_issuers() {
        let mut founder = Slots::new();
        let depot = founder.take(0, true);
        let mut cut_off = Slots(founder.0.clone());
        let slots = [depot, founder.take(0, true), cut_off.take(depot, true), cut_off.take(depot, false)];
        assert_eq!(BTreeSet::from(slots).len(), 4);
    }

    #[test]
    fn one_issuer_can_use_every_slot_and_then_reuses_lapsed_ones_first() {
        let mut slots = Slots::new();
        slots.note(Booking { slot: 7, issues: false, expires_at: 0 }, true);
        let taken: BTreeSet<u16> = (2..SLOTS).map(|index| slots.take(0, index < 42)).collect();
        assert_eq!(taken.len(), usize::from(SLOTS) - 2);
        assert_eq!(slots.take(0, false), 7);
    }
}
