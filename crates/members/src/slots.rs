//! Gives each node a small number of its own, without asking other nodes.
//!
//! A slot gives its node a share of every sequence, those that are yet to be made included. It is
//! chosen when the invite is made. A node that issues invites owns a *territory* of slots, which is
//! cut from its inviter's and starts with its own slot. It hands out only those, so issuers that
//! cannot reach each other never choose the same one.
//!
//! ```text
//! | 0 founder, its tablets ->    free    | depot 2, its tablets -> | depot 1, its tablets -> | 4096
//! ```
//!
//! An issuer whose territory is full can only *wish* for a slot in another's, which counts once
//! that one confirms it. To make clashes rare, each issuer starts its wishes at a place of its own
//! in the founder's territory: the first depot half way up, the next two at the quarters, and so on.
//!
//! A restored issuer does not know which slots it gave after its backup was made. So it starts far
//! from where its original did (see `lineage.rs`). If two nodes get one slot all the same, the first
//! issuer to hear of both takes it from both.
//!
//! The territory of an issuer that is gone passes to an heir (`succession.rs`), which uses it after its own.
//!
//! A node can do without a slot, while it waits or for good. It then borrows its values.

use std::ops::Range;

use rand::seq::{IndexedRandom, IteratorRandom};

use crate::Lineage;
use crate::slot::{SLOTS, Slot};

/// Room for a depot and its 75 tablets, forty times over. The founder's depots have the slots that
/// are a multiple of this below [`SLOTS`].
pub const TERRITORY: u16 = 96;

/// The slots below this have larger shares, since a small fleet has values to spare.
pub const ROOMY_SLOTS: u16 = 22;

/// A slot is drawn from this part of the free ones, so that an issuer that was restored unawares is
/// unlikely to repeat itself.
const DRAWN_FROM: usize = 8;
/// With more, the founder would stray among the slots that other issuers wish for.
const CANDIDATES_MAX: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Use {
    Free,
    /// By an invite that expired unused.
    Lapsed,
    Wished,
    /// For good: the next node would repeat the values of a revoked one.
    Taken,
}

/// The slots as far as this node knows.
#[derive(Clone)]
pub(crate) struct Slots {
    uses: Vec<Use>,
    /// The narrowest territory that each slot is in. Its owner decides about the slot.
    territories: Vec<Range<u16>>,
    /// The first slot of each territory that this node has inherited.
    inherited: Vec<u16>,
}

impl Slots {
    pub fn new() -> Self {
        let mut slots = Self {
            uses: vec![Use::Free; SLOTS.into()],
            territories: vec![0..SLOTS; SLOTS.into()],
            inherited: Vec::new(),
        };
        slots.note(0, Use::Taken);
        slots
    }

    pub fn note(&mut self, slot: u16, state: Use) {
        if let Some(known) = self.uses.get_mut(usize::from(slot)) {
            *known = state.max(*known);
        }
    }

    pub fn note_territory(&mut self, territory: Range<u16>) {
        self.note(territory.start, Use::Taken);
        for slot in territory.start..territory.end.min(SLOTS) {
            let known = &mut self.territories[usize::from(slot)];
            if territory.len() < known.len() {
                *known = territory.clone();
            }
        }
    }

    /// Has the territories that start with these slots count as this node's.
    pub fn inherit(&mut self, firsts: Vec<u16>) {
        self.inherited = firsts;
    }

    /// Whether some node has the slot, or may have been given it by another issuer than the founder.
    pub fn may_be_in_use(&self, slot: u16) -> bool {
        self.use_of(slot) != Use::Free || self.owner_of(slot) != 0
    }

    fn use_of(&self, slot: u16) -> Use {
        self.uses[usize::from(slot)]
    }

    fn owner_of(&self, slot: u16) -> u16 {
        self.territories[usize::from(slot)].start
    }

    /// The free slots of the territories that start with these, in order.
    fn free_slots_of(&self, owners: &[u16]) -> Vec<u16> {
        let is_free =
            |slot: &u16| self.use_of(*slot) == Use::Free && owners.contains(&self.owner_of(*slot));
        Vec::from_iter((0..SLOTS).filter(is_free))
    }

    /// Chooses a slot on behalf of the node in slot `own`, for a node that `issues` invites or not.
    pub fn take(&mut self, own: Option<u16>, lineage: &Lineage, issues: bool) -> Slot {
        let own_free = self.free_slots_of(own.as_slice());
        let (inherited_free, as_heir) = (self.free_slots_of(&self.inherited), lineage.as_heir());
        let (mut free, order) = match own_free.is_empty() {
            true => (inherited_free.clone(), &as_heir),
            false => (own_free.clone(), lineage),
        };
        if free.is_empty() {
            return self.wish(own);
        }
        start_at_offset(&mut free, order);
        if issues {
            let territory = whole_territory(&own_free, lineage)
                .or_else(|| whole_territory(&inherited_free, &as_heir))
                .unwrap_or_else(|| last_third(&free));
            self.note_territory(territory.clone());
            return Slot::Territory {
                first: territory.start,
                end: territory.end,
            };
        }
        let roomy = free.iter().take_while(|slot| **slot < ROOMY_SLOTS).count();
        let candidates = match roomy {
            0 => free.len().div_ceil(DRAWN_FROM).min(CANDIDATES_MAX),
            _ => roomy,
        };
        let chosen = free[..candidates].choose(&mut rand::rng());
        let slot = *chosen.expect("there is at least one candidate");
        self.note(slot, Use::Taken);
        Slot::Given(slot)
    }

    fn wish(&mut self, own: Option<u16>) -> Slot {
        let spare = own.and_then(|own| self.spare_slot_of_founder(own));
        match spare.or_else(|| self.least_used()) {
            Some(slot) => {
                self.note(slot, Use::Wished);
                Slot::Wished(slot)
            }
            None => Slot::None,
        }
    }

    /// Grants a wish if that is up to the node in slot `own`, and nobody has the slot.
    pub fn confirm(&mut self, own: Option<u16>, wished: u16) -> bool {
        let is_granted = wished < SLOTS
            && (Some(self.owner_of(wished)) == own
                || self.inherited.contains(&self.owner_of(wished)))
            && self.use_of(wished) == Use::Wished;
        if is_granted {
            self.note(wished, Use::Taken);
        }
        is_granted
    }

    fn spare_slot_of_founder(&self, own: u16) -> Option<u16> {
        let founders = Vec::from_iter((TERRITORY..SLOTS).filter(|slot| self.owner_of(*slot) == 0));
        let rank = (SLOTS - own) / TERRITORY;
        let start = usize::from(rank.reverse_bits()) * founders.len() / (1 << u16::BITS);
        let (before, after) = founders.split_at(start);
        let mut in_turn = after.iter().chain(before).copied();
        in_turn.find(|slot| self.use_of(*slot) == Use::Free)
    }

    fn least_used(&self) -> Option<u16> {
        let least = *self.uses.iter().min()?;
        if least > Use::Lapsed {
            return None;
        }
        (0..SLOTS)
            .filter(|slot| self.use_of(*slot) == least && !Slot::Wished(*slot).may_be_misread())
            .choose(&mut rand::rng())
    }
}

/// Turns an ascending list into the order in which this directory uses it.
fn start_at_offset<T>(list: &mut [T], lineage: &Lineage) {
    let offset = (lineage.offset * list.len() as f64) as usize;
    list.rotate_left(offset.min(list.len()));
}

/// The last territory of the full size that lies entirely in the ascending list `free`.
fn whole_territory(free: &[u16], lineage: &Lineage) -> Option<Range<u16>> {
    let mut whole = Vec::new();
    for first in (SLOTS % TERRITORY..SLOTS).step_by(TERRITORY.into()) {
        if (first..first + TERRITORY).all(|slot| free.binary_search(&slot).is_ok()) {
            whole.push(first..first + TERRITORY);
        }
    }
    start_at_offset(&mut whole, lineage);
    whole.pop()
}

/// As much of the last third of `free` as has no gap.
fn last_third(free: &[u16]) -> Range<u16> {
    let most = free.len().div_ceil(3).min(TERRITORY.into());
    let end = free[free.len() - 1] + 1;
    let mut first = end;
    for slot in free.iter().rev().take(most) {
        if slot + 1 != first {
            break;
        }
        first = *slot;
    }
    first..end
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn take(slots: &mut Slots, own: u16, issues: bool) -> Slot {
        slots.take(Some(own), &Lineage::first(), issues)
    }

    /// The founder invites `depots`, and then all of them invite `tablets` each while apart. Gives
    /// the slots that count once they have met.
    fn enrol_apart(depots: usize, tablets: usize) -> Vec<u16> {
        let mut met = Slots::new();
        let mut issuers = vec![0];
        for _ in 0..depots {
            let Slot::Territory { first, .. } = take(&mut met, 0, true) else {
                panic!("a depot has no territory")
            };
            issuers.push(first);
        }
        let (before, mut counted, mut wishes) = (met.clone(), issuers.clone(), Vec::new());
        for issuer in &issuers {
            let mut cut_off = before.clone();
            for _ in 0..tablets {
                match take(&mut cut_off, *issuer, false) {
                    Slot::Given(slot) => counted.push(slot),
                    Slot::Wished(slot) => wishes.push(slot),
                    Slot::Territory { .. } | Slot::None => {}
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
        let mut slots = Slots::new();
        let territory = |first| Slot::Territory { first, end: SLOTS };
        assert_eq!(take(&mut slots, 0, true), territory(4000));
        assert_eq!(take(&mut slots, 4000, true), territory(4064));
        let Slot::Given(tablet @ 1..ROOMY_SLOTS) = take(&mut slots, 0, false) else {
            panic!("the first tablet's slot is not roomy")
        };
        assert!(matches!(take(&mut slots, tablet, false), Slot::Wished(_)));
    }

    #[test]
    fn a_lapsed_slot_is_the_last_to_be_used() {
        let mut slots = Slots::new();
        slots.note(7, Use::Lapsed);
        assert!((2..SLOTS).all(|_| matches!(take(&mut slots, 0, false), Slot::Given(_))));
        assert_eq!(take(&mut slots, 0, false), Slot::Wished(7));
        assert_eq!(take(&mut slots, 0, false), Slot::None);
    }

    /// Every slot that an issuer parts with when it invites these many tablets and depots.
    fn hand_out(
        mut slots: Slots,
        own: u16,
        lineage: &Lineage,
        (tablets, depots): (usize, usize),
    ) -> BTreeSet<u16> {
        let mut all = BTreeSet::new();
        for number in 0..tablets + depots {
            match slots.take(Some(own), lineage, number >= tablets) {
                Slot::Given(slot) => _ = all.insert(slot),
                Slot::Territory { first, end } => all.extend(first..end),
                other => panic!("{other:?} although there is room"),
            }
        }
        all
    }

    #[test]
    fn a_restored_issuer_gives_none_of_the_slots_that_it_gave_after_its_backup() {
        let mut backup = Slots::new();
        take(&mut backup, 0, true);
        for (own, invites) in [(0, (200, 3)), (4000, (12, 0))] {
            let mut original = Lineage::first();
            for _ in 0..100 {
                let copy = original.copied();
                let lost = hand_out(backup.clone(), own, &original, invites);
                let again = hand_out(backup.clone(), own, &copy, invites);
                assert!(lost.is_disjoint(&again));
                original = copy;
            }
        }
    }
}
