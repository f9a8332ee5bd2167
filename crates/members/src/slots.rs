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
//! An issuer whose territory is full borrows from the room that the founder has not used. Each starts at a place of its
//! own and works upwards: the first depot half way up, the next two at the quarters, and so on. So `n` issuers that
//! know of each other can each use about `4096 / n` slots (`n` rounded up to a power of two) while apart. Past that, and
//! only if two take the very same slot before they have synced, do two nodes share one. Their keys may then be listed
//! as `unique` conflicts; nothing is lost.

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
            0 => self.borrow(own).unwrap_or_else(|| self.least_used()),
            count if issues => free[count - count.div_ceil(2).min(TERRITORY)],
            _ => free[0],
        };
        self.0[slot] = if issues { Use::Issuer } else { Use::Taken };
        slot as u16
    }

    /// A free slot that is outside every issuer's first [`TERRITORY`].
    fn borrow(&self, own: u16) -> Option<usize> {
        let (count, rank) = (self.0.len(), (self.0.len() - usize::from(own)) / TERRITORY);
        let room = self.0.iter().skip(TERRITORY).take_while(|slot| **slot != Use::Issuer).count();
        let start = TERRITORY + usize::from((rank as u16).reverse_bits()) * room / (1 << u16::BITS);
        let is_spare = |slot: &usize| {
            self.0[*slot] == Use::Free && !self.0[slot.saturating_sub(TERRITORY - 1)..*slot].contains(&Use::Issuer)
        };
        (start..count).chain(TERRITORY..start).find(is_spare)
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
    fn a_few_partitioned_depots_enrol_3000_tablets_between_them_without_sharing_a_slot() {
        for depots in [1, 3, 7, 15] {
            let mut founder = Slots::new();
            let issuers = Vec::from_iter((0..depots).map(|_| founder.take(0, true)).chain([0]));
            let mut all = BTreeSet::from_iter(issuers.clone());
            for issuer in issuers {
                let mut cut_off = Slots(founder.0.clone());
                assert!((0..3000 / (depots + 1)).all(|_| all.insert(cut_off.take(issuer, false))), "{depots}");
            }
        }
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
