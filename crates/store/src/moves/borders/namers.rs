//! Which head names what, so that a position is named for no longer than some head says so.
//!
//! A writer's own position in a scope stands for all that it had there, so its head then stops naming other writers' (`write/placer.rs`).
//! A depot that has seen only the later head clears only what that names. A node that went by the earlier one too would wait for ever.
//!
//! It is also all that is kept of the scopes that no row has left, and so has to be small: every run leaves its heads for good.

use std::collections::{BTreeMap, BTreeSet};

use siding_crdt::{Crossing, Dependency, Head, ScopeId, ScopeSet, Seq, WriterId};

use crate::keys::Lane;
use crate::moves::borders::border::{Naming, namings, raise};

#[derive(Default)]
pub(super) struct Namers {
    /// For each stored head that names anything.
    by_lane: BTreeMap<Lane, Names>,
    /// Each scope that a head has named, with the scope of that head.
    pairs: BTreeSet<(ScopeId, ScopeId)>,
}

struct Names {
    /// The head's.
    position: Seq,
    /// Both are in order.
    dependencies: Box<[Dependency]>,
    crossings: Box<[Crossing]>,
}

/// The part of `list` that has `key`, by which it is in order.
fn with_key<T, K: Ord>(list: &[T], key: K, key_of: impl Fn(&T) -> K) -> &[T] {
    let rest = &list[list.partition_point(|it| key_of(it) < key)..];
    &rest[..rest.partition_point(|it| key_of(it) == key)]
}

impl Names {
    fn of(head: &Head) -> Self {
        let mut names = Self {
            position: head.position,
            dependencies: head.dependencies().collect(),
            crossings: head.moves.crossings.as_slice().into(),
        };
        names.dependencies.sort_unstable();
        names.crossings.sort_unstable();
        names
    }

    /// `by` is the head's scope.
    fn all(&self, by: ScopeId) -> impl Iterator<Item = (ScopeId, Naming, Seq)> {
        namings(by, self.dependencies.iter().copied(), &self.crossings)
    }

    /// Those about one border.
    fn about(&self, by: ScopeId, origin: ScopeId) -> impl Iterator<Item = (Naming, Seq)> {
        let dependencies = with_key(&self.dependencies, origin, |it| it.scope);
        let crossings = with_key(&self.crossings, origin, |it| it.from);
        namings(by, dependencies.iter().copied(), crossings).map(|(_, it, at)| (it, at))
    }

    /// How far it names the lane of `naming`, if it is of that one's scope.
    fn reach(&self, origin: ScopeId, naming: Naming) -> Option<Seq> {
        let Naming {
            written_in, lane, ..
        } = naming;
        let write = with_key(&self.dependencies, lane, |it| it.lane()).last();
        let write = write.filter(|_| naming.is_of_a_write_in(origin));
        let kind = |it: &Crossing| (it.from, it.to, it.exit.lane());
        let crossing = with_key(&self.crossings, (origin, written_in, lane), kind).last();
        (write.map(|it| it.position)).max(crossing.map(|it| it.exit.position))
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
    fn in_scope(&self, scope: ScopeId) -> impl Iterator<Item = (&Lane, &Names)> {
        (self.by_lane).range((scope, WriterId::MIN)..=(scope, WriterId::MAX))
    }

    /// All that the stored heads name of one border.
    pub(super) fn about(&self, origin: ScopeId) -> BTreeMap<Naming, Seq> {
        let mut named = BTreeMap::new();
        for &(_, by) in (self.pairs).range((origin, ScopeId(0))..=(origin, ScopeId(u64::MAX))) {
            for (naming, position) in self.in_scope(by).flat_map(|it| it.1.about(by, origin)) {
                raise(&mut named, naming, position);
            }
        }
        named
    }

    /// What a stored head or one of `heads` names of the borders that `matter`, and the newest of its lane does not.
    pub(super) fn lapses(
        &self,
        heads: &[(Lane, &Head)],
        matter: impl Fn(ScopeId) -> bool,
    ) -> Vec<Lapse> {
        let arriving = Vec::from_iter(heads.iter().map(|(lane, it)| (*lane, Names::of(it))));
        let stored = heads
            .iter()
            .filter_map(|(lane, _)| self.by_lane.get_key_value(lane));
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
        for (lane, names) in all.filter(|(lane, it)| !std::ptr::eq(*it, newest[lane])) {
            let named = names.all(lane.0).map(|(origin, it, _)| (origin, it));
            let kept = newest[lane];
            dropped.extend(named.filter(|it| matter(it.0) && kept.reach(it.0, it.1).is_none()));
        }
        let remaining_in = |scope| {
            let unchanged = self.in_scope(scope);
            let unchanged = unchanged.filter(|(lane, _)| !newest.contains_key(lane));
            let changed = newest.iter().filter(|(lane, _)| lane.0 == scope);
            Vec::from_iter(unchanged.map(|it| it.1).chain(changed.map(|it| *it.1)))
        };
        let mut remaining = BTreeMap::new();
        let lapse = |(origin, naming): (ScopeId, Naming)| {
            let heads = (remaining.entry(naming.by)).or_insert_with(|| remaining_in(naming.by));
            Lapse {
                origin,
                naming,
                left: heads.iter().filter_map(|it| it.reach(origin, naming)).max(),
            }
        };
        dropped.into_iter().map(lapse).collect()
    }

    pub(super) fn store(&mut self, lane @ (by, _): Lane, head: &Head) {
        if !head.is_record() {
            let names = Names::of(head);
            self.pairs.extend(names.all(by).map(|it| (it.0, by)));
            self.by_lane.insert(lane, names);
        }
    }

    pub(super) fn keep_only(&mut self, holdings: &ScopeSet) {
        self.by_lane.retain(|(by, _), _| holdings.contains(*by));
        self.pairs.retain(|(_, by)| holdings.contains(*by));
    }
}
