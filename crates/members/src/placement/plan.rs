//! Which regional depots should have which scopes. It is a pure function of the census.
//!
//! A *demand* is a set of scopes that some number of depots must each have all of. There is one for each scope, one for the scopes of each
//! tablet, and one for each pair that rows have moved between: only a node with both can pass a late edit on, and tell
//! the others that nothing is missing. A demand that is not met goes to the depot that lacks the fewest of its scopes, among
//! those to one that is not over its share, and among those by a hash of the two, so that a dead depot's load spreads.
//!
//! The demands are met twice: as if every depot were there, and then again by those that are. So an absence moves
//! nothing but what the absent depot had, and its end puts all back.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use siding_store::{NodeId, ScopeId};

use super::Census;
use crate::certificate::digest;
use crate::depot::Depot;

/// On how many depots scopes are kept together, unless the policy asks for fewer copies.
const COPIES_TOGETHER: usize = 2;
/// Pairs of scopes take no depot beyond this many times its share. Where rows move between all scopes, each would hold everything.
const SHARES_MAX: usize = 4;

struct Demand {
    scopes: BTreeSet<ScopeId>,
    copies: usize,
    /// Whether it is left unmet rather than overload a depot.
    may_yield: bool,
}

struct Seat<'a> {
    depot: &'a Depot,
    /// Of its name, so that a depot which is emptied and enrolled again gets the same scopes.
    hash: u64,
    scopes: BTreeSet<ScopeId>,
}

pub(super) struct Plan<'a> {
    demands: Vec<Demand>,
    /// The regional depots that are not absent.
    seats: Vec<Seat<'a>>,
}

impl<'a> Plan<'a> {
    pub(super) fn new(census: &'a Census, copies: u32, is_absent: impl Fn(&Depot) -> bool) -> Self {
        let seat = |depot: &'a Depot| {
            let hash = digest("placement", &depot.name);
            Seat {
                depot,
                hash: u64::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes")),
                scopes: depot.own.names().map(|name| ScopeId::named(name)).collect(),
            }
        };
        let mut plan = Self {
            demands: demands(census, copies as usize),
            seats: census.regional_depots().map(seat).collect(),
        };
        let all_copies = census.names.len() * plan.seats.len().min(copies as usize);
        plan.meet_demands(all_copies);
        plan.seats.retain(|seat| !is_absent(seat.depot));
        plan.meet_demands(all_copies);
        plan
    }

    fn meet_demands(&mut self, all_copies: usize) {
        let share = all_copies / self.seats.len().max(1);
        for demand in &self.demands {
            let hash = demand
                .scopes
                .iter()
                .fold(0, |hash, scope| mix(hash ^ scope.0));
            let (met, mut others): (Vec<_>, Vec<_>) =
                (self.seats.iter_mut()).partition(|seat| demand.scopes.is_subset(&seat.scopes));
            if met.len() >= demand.copies {
                continue;
            }
            let lacking = |seat: &Seat| demand.scopes.difference(&seat.scopes).count();
            let load = |seat: &Seat| seat.scopes.len() + lacking(seat);
            if demand.may_yield {
                others.retain(|seat| load(seat) <= SHARES_MAX * share.max(1));
            }
            others.sort_by_cached_key(|seat| {
                let excess = load(seat).saturating_sub(share);
                (
                    lacking(seat),
                    excess,
                    mix(hash ^ seat.hash),
                    seat.depot.node,
                )
            });
            for seat in others.into_iter().take(demand.copies - met.len()) {
                seat.scopes.extend(&demand.scopes);
            }
        }
    }

    pub(super) fn puts(&self, scope: ScopeId, node: NodeId) -> bool {
        let mut seats = self.seats.iter();
        seats.any(|seat| seat.depot.node == node && seat.scopes.contains(&scope))
    }

    /// Whether each demand for `scope` is met, as far as the plan meets it, by complete copies on depots other than `node`
    /// that are to keep them, and that `is_at_hand` picks.
    pub(super) fn is_met_without(
        &self,
        node: NodeId,
        scope: ScopeId,
        is_at_hand: impl Fn(&Depot) -> bool,
    ) -> bool {
        let mut demands = self.demands.iter().filter(|it| it.scopes.contains(&scope));
        demands.all(|demand| {
            let (mut planned, mut sound) = (0, 0);
            for Seat { depot, scopes, .. } in &self.seats {
                if demand.scopes.is_subset(scopes) {
                    let is_complete = demand.scopes.is_subset(&depot.state.complete);
                    planned += 1;
                    sound += usize::from(is_complete && depot.node != node && is_at_hand(depot));
                }
            }
            sound >= demand.copies.min(planned)
        })
    }
}

/// The hardest to meet come first, since each also makes copies for the later ones.
fn demands(census: &Census, copies: usize) -> Vec<Demand> {
    let together = |scopes, may_yield| Demand {
        scopes,
        copies: copies.min(COPIES_TOGETHER),
        may_yield,
    };
    let mut demands = Vec::from_iter(census.groups.iter().map(|it| together(it.clone(), false)));
    demands.sort_by_key(|demand| Reverse(demand.scopes.len()));
    let borders = census.regional_depots().flat_map(|it| &it.state.borders);
    for border in BTreeSet::from_iter(borders) {
        if border.iter().all(|scope| census.names.contains_key(scope)) {
            demands.push(together(BTreeSet::from(*border), true));
        }
    }
    demands.extend(census.names.keys().map(|scope| Demand {
        scopes: BTreeSet::from([*scope]),
        copies,
        may_yield: false,
    }));
    demands
}

/// SplitMix64's finaliser. Every release must mix alike, or an upgrade would move every scope.
fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
