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
//! An issuer whose territory is full can only *wish* for a slot in another's, which counts once that one confirms it. So
//! every slot has one node that decides about it, and no two nodes ever share one. To make clashes rare, each issuer
//! starts its wishes at a place of its own in the room that the founder has not used: the first depot half way up, the
//! next two at the quarters, and so on.
//!
//! A node can do without a slot, while it waits or for good. It is then lent its values by other nodes.

use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

/// Slots are below this. The founder has slot 0.
pub const SLOTS: u16 = 4096;

/// Room for a depot and its 75 tablets, forty times over.
pub const TERRITORY: usize = 96;

/// What an invite offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Slot {
    Given(u16),
    Wished(u16),
    None,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Use {
    Free,
    /// By an invite that expired unused.
    Lapsed,
    Wished,
    /// For good: the next node would repeat the values of a revoked one.
    Taken,
    Issuer,
}

/// The slots as far as this node knows.
#[derive(Clone)]
pub(crate) struct Slots(Vec<Use>);

impl Slots {
    pub fn new() -> Self {
        let mut slots = Self(vec![Use::Free; SLOTS.into()]);
        slots.note(0, Use::Issuer);
        slots
    }

    pub fn note(&mut self, slot: u16, state: Use) {
        if let Some(known) = self.0.get_mut(usize::from(slot)) {
            *known = state.max(*known);
        }
    }

    /// Empty for a node that was not invited as an issuer.
    fn territory(&self, own: Option<u16>) -> impl Iterator<Item = usize> {
        let own = own
            .map(usize::from)
            .filter(|own| self.0.get(*own) == Some(&Use::Issuer));
        own.into_iter()
            .flat_map(|own| (own + 1..self.0.len()).take_while(|slot| self.0[*slot] != Use::Issuer))
    }

    /// Chooses a slot on behalf of the node in slot `own`, for a node that `issues` invites or not.
    pub fn take(&mut self, own: Option<u16>, issues: bool) -> Slot {
        let free: Vec<usize> = self
            .territory(own)
            .filter(|slot| self.0[*slot] == Use::Free)
            .collect();
        if free.is_empty() {
            let spare = own
                .and_then(|own| self.borrow(own))
                .or_else(|| self.least_used())
                .map(|slot| slot as u16);
            return spare
                .inspect(|slot| self.note(*slot, Use::Wished))
                .map_or(Slot::None, Slot::Wished);
        }
        let slot = free[if issues {
            free.len() - free.len().div_ceil(2).min(TERRITORY)
        } else {
            0
        }] as u16;
        self.note(slot, if issues { Use::Issuer } else { Use::Taken });
        Slot::Given(slot)
    }

    /// Grants a wish if that is up to the node in slot `own`, and nobody has the slot.
    pub fn confirm(&mut self, own: Option<u16>, wished: u16) -> bool {
        let is_granted = self
            .territory(own)
            .any(|slot| slot == usize::from(wished) && self.0[slot] == Use::Wished);
        if is_granted {
            self.note(wished, Use::Taken);
        }
        is_granted
    }

    /// A free slot that is outside every issuer's first [`TERRITORY`].
    fn borrow(&self, own: u16) -> Option<usize> {
        let (count, rank) = (
            self.0.len(),
            self.0.len().saturating_sub(own.into()) / TERRITORY,
        );
        let room = self
            .0
            .iter()
            .skip(TERRITORY)
            .take_while(|slot| **slot != Use::Issuer)
            .count();
        let start = TERRITORY + usize::from((rank as u16).reverse_bits()) * room / (1 << u16::BITS);
        let is_spare = |slot: &usize| {
            self.0[*slot] == Use::Free
                && !self.0[slot.saturating_sub(TERRITORY - 1)..*slot].contains(&Use::Issuer)
        };
        (start..count).chain(TERRITORY..start).find(is_spare)
    }

    fn least_used(&self) -> Option<usize> {
        let least = self.0.iter().min().filter(|least| **least <= Use::Lapsed)?;
        (0..self.0.len())
            .filter(|slot| self.0[*slot] == *least)
            .choose(&mut rand::rng())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The founder invites `depots`, and then all of them invite `tablets` each while apart. Gives the slots that
    /// count once they have met.
    fn enrol_apart(depots: usize, tablets: usize) -> Vec<u16> {
        let mut met = Slots::new();
        let given = |slot| {
            if let Slot::Given(slot) = slot {
                slot
            } else {
                panic!("a depot has no territory")
            }
        };
        let issuers = Vec::from_iter(
            (0..depots)
                .map(|_| given(met.take(Some(0), true)))
                .chain([0]),
        );
        let (before, mut counted, mut wishes) = (met.clone(), issuers.clone(), Vec::new());
        for issuer in &issuers {
            let mut cut_off = before.clone();
            for _ in 0..tablets {
                match cut_off.take(Some(*issuer), false) {
                    Slot::Given(slot) => counted.push(slot),
                    Slot::Wished(slot) => wishes.push(slot),
                    Slot::None => {}
                }
            }
        }
        counted.iter().for_each(|slot| met.note(*slot, Use::Taken));
        wishes.iter().for_each(|slot| met.note(*slot, Use::Wished));
        for issuer in issuers {
            let mut view = met.clone();
            counted.extend(
                wishes
                    .iter()
                    .filter(|slot| view.confirm(Some(issuer), **slot)),
            );
        }
        assert_eq!(
            BTreeSet::from_iter(&counted).len(),
            counted.len(),
            "two nodes share a slot"
        );
        counted
    }

    #[test]
    fn partitioned_depots_that_enrol_3000_tablets_evenly_all_get_slots() {
        for (depots, tablets) in [(1, 1500), (3, 750), (7, 375), (15, 187), (40, 75)] {
            assert_eq!(
                enrol_apart(depots, tablets).len(),
                (depots + 1) * (tablets + 1)
            );
        }
    }

    #[test]
    fn no_slot_is_shared_however_many_they_enrol() {
        for (depots, tablets) in [(1, 5000), (3, 2000), (40, 150)] {
            assert!(enrol_apart(depots, tablets).len() > 3900);
        }
    }

    #[test]
    fn only_an_issuer_has_a_territory_and_its_own_invitees_get_a_part() {
        let mut founder = Slots::new();
        assert_eq!(
            [founder.take(Some(0), true), founder.take(Some(0), false)],
            [Slot::Given(4000), Slot::Given(1)]
        );
        assert_eq!(founder.clone().take(Some(4000), true), Slot::Given(4048));
        assert!(matches!(founder.take(Some(1), false), Slot::Wished(_)));
    }

    #[test]
    fn a_lapsed_slot_is_the_last_to_be_used() {
        let mut slots = Slots::new();
        slots.note(7, Use::Lapsed);
        assert!((2..SLOTS).all(|_| matches!(slots.take(Some(0), false), Slot::Given(_))));
        assert_eq!(
            [slots.take(Some(0), false), slots.take(Some(0), false)],
            [Slot::Wished(7), Slot::None]
        );
    }
}
