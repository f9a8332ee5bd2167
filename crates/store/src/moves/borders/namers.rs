//! Which head names what, so that a position is named for no longer than some head says so.
//!
//! A writer's own position in a scope stands for all that it had there, so its head then stops naming other writers' (`write/placer.rs`).
//! A depot that has seen only the later head clears only what that names. A node that went by the earlier one too would wait for ever.

use std::collections::{BTreeMap, BTreeSet};

use siding_crdt::{Head, ScopeId, ScopeSet, Seq, WriterId};

use crate::keys::Lane;
use crate::moves::borders::border::{Naming, namings};

/// For each stored head that names anything.
#[derive(Default)]
pub(super) struct Namers(BTreeMap<Lane, Names>);

struct Names {
    /// The head's.
    position: Seq,
    /// By the scope of the border.
    named: BTreeMap<(ScopeId, Naming), Seq>,
}

impl Names {
    fn of((scope, _): Lane, head: &Head) -> Self {
        let named = namings(scope, head.dependencies(), &head.moves.crossings);
        Self {
            position: head.position,
            named: named.map(|(origin, it, at)| ((origin, it), at)).collect(),
        }
    }
}

/// That less of a lane is named than before.
pub(super) struct Lapse {
    pub(super) origin: ScopeId,
    pub(super) naming: Naming,
    /// How far other heads name it.
    pub(super) left: Option<Seq>,
}

impl Namers {
    /// What a stored head or one of `heads` names, and the newest of its lane does not.
    pub(super) fn lapses(&self, heads: &[(Lane, &Head)]) -> Vec<Lapse> {
        let arriving = Vec::from_iter(heads.iter().map(|(lane, it)| (*lane, Names::of(*lane, it))));
        let stored = heads
            .iter()
            .filter_map(|(lane, _)| self.0.get_key_value(lane));
        let all = stored.chain(arriving.iter().map(|(lane, names)| (lane, names)));
        let mut newest = BTreeMap::<&Lane, &Names>::new();
        for (lane, names) in all.clone() {
            if newest
                .get(lane)
                .is_none_or(|it| it.position < names.position)
            {
                newest.insert(lane, names);
            }
        }
        let mut dropped = BTreeSet::new();
        for (lane, names) in all {
            let kept = &newest[lane].named;
            dropped.extend(names.named.keys().filter(|it| !kept.contains_key(it)));
        }
        let lapse = |key @ (origin, naming): (ScopeId, Naming)| {
            let of_scope = self
                .0
                .range((naming.by, WriterId::MIN)..=(naming.by, WriterId::MAX));
            let unchanged = of_scope.filter(|(lane, _)| !newest.contains_key(lane));
            let remaining = unchanged
                .map(|(_, names)| names)
                .chain(newest.values().copied());
            let left = remaining.filter_map(|it| it.named.get(&key).copied()).max();
            Lapse {
                origin,
                naming,
                left,
            }
        };
        dropped.into_iter().map(lapse).collect()
    }

    pub(super) fn store(&mut self, lane: Lane, head: &Head) {
        if !head.is_record() {
            self.0.insert(lane, Names::of(lane, head));
        }
    }

    pub(super) fn keep_only(&mut self, holdings: &ScopeSet) {
        self.0.retain(|(scope, _), _| holdings.contains(*scope));
    }
}
