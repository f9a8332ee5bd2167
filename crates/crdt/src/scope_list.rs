//! A set of scopes that costs as much with periods as without.
//!
//! Each session compares, joins and intersects the sets of both its nodes at every step, and with ageing those have up to 300
//! periods for each region. So a set is kept as runs of consecutive weeks, of which a region has one or two, and its copies share them.

use std::cmp::Ordering;
use std::collections::{BTreeSet, btree_set};
use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use crate::{RegionId, ScopeId, Week};

/// The scopes of a [`ScopeSet::Only`](crate::ScopeSet::Only). Its own methods take time for each run. It can also be read as a
/// [`BTreeSet`], which is made when first needed, and takes time and room for each scope.
#[derive(Clone, Default)]
pub struct ScopeList(Arc<Contents>);

#[derive(Default)]
struct Contents {
    /// In order, and no two touch, so equal sets have equal runs.
    runs: Vec<Run>,
    spelled_out: OnceLock<BTreeSet<ScopeId>>,
}

/// The scopes whose [`place`] is from `first` to `last`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    first: u64,
    last: u64,
}

/// Numbers the scopes so that a region's periods follow each other by week.
#[inline]
fn place(scope: ScopeId) -> u64 {
    scope.0 & !0xffff | u64::from(scope.week().0)
}

fn scope_at(place: u64) -> ScopeId {
    ScopeId(place).period(Week(place as u16))
}

impl ScopeList {
    /// `runs` may overlap, and come in any order.
    fn of_runs(mut runs: Vec<Run>) -> Self {
        runs.sort();
        runs.dedup_by(|next, run| {
            let touches = next.first <= run.last.saturating_add(1);
            if touches {
                run.last = run.last.max(next.last);
            }
            touches
        });
        runs.shrink_to_fit();
        let spelled_out = OnceLock::new();
        Self(Arc::new(Contents { runs, spelled_out }))
    }

    /// What it has of `range`.
    #[inline]
    fn within(&self, range: Run) -> impl Iterator<Item = Run> {
        let runs = &self.0.runs;
        let later = runs[runs.partition_point(|it| it.last < range.first)..].iter();
        later
            .take_while(move |it| it.first <= range.last)
            .map(move |it| Run {
                first: it.first.max(range.first),
                last: it.last.min(range.last),
            })
    }

    #[inline]
    fn covers(&self, range: Run) -> bool {
        self.within(range).next() == Some(range)
    }

    #[inline]
    pub fn contains(&self, scope: &ScopeId) -> bool {
        let first = place(*scope);
        self.covers(Run { first, last: first })
    }

    /// Whether it has any scope that [shares a region](ScopeId::shares_region_with) with `scope`.
    pub fn has_kin_of(&self, scope: ScopeId) -> bool {
        if scope.region_key().is_none() {
            return self.contains(&scope);
        }
        let (ScopeId(first), ScopeId(last)) = scope.region_range().into_inner();
        self.within(Run { first, last }).next().is_some()
    }

    /// The regions that its scopes are of, in order.
    pub fn regions(&self) -> Vec<RegionId> {
        let mut regions = Vec::new();
        for run in &self.0.runs {
            let mut next = Some(run.first);
            while let Some(scope) = next.filter(|it| *it <= run.last).map(scope_at) {
                regions.push(scope.region());
                let last = scope
                    .region_key()
                    .map_or(place(scope), |_| scope.0 | 0xffff);
                next = last.checked_add(1);
            }
        }
        regions.sort();
        regions.dedup();
        regions
    }

    pub fn len(&self) -> usize {
        let lengths = self.0.runs.iter().map(|it| it.last - it.first + 1);
        lengths.sum::<u64>() as usize
    }

    pub fn is_empty(&self) -> bool {
        self.0.runs.is_empty()
    }

    /// Whether it has every scope of `other`.
    pub fn includes(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || other.0.runs.iter().all(|it| self.covers(*it))
    }

    /// One of the two, if that has them all. So a set that is worked out again and again is spelled out only once.
    pub fn plus(&self, other: &Self) -> Self {
        if self.includes(other) {
            self.clone()
        } else if other.includes(self) {
            other.clone()
        } else {
            Self::of_runs([&self.0.runs[..], &other.0.runs[..]].concat())
        }
    }

    /// The scopes that both have. Likewise.
    pub fn shared_with(&self, other: &Self) -> Self {
        let (short, long) = match self.0.runs.len() <= other.0.runs.len() {
            true => (self, other),
            false => (other, self),
        };
        if long.includes(short) {
            return short.clone();
        }
        let parts = short.0.runs.iter().flat_map(|it| long.within(*it));
        Self::of_runs(parts.collect())
    }

    pub fn minus(&self, other: &Self) -> Self {
        let mut left = Vec::new();
        for &run in &self.0.runs {
            let mut next = Some(run.first);
            for taken in other.within(run) {
                if let Some(first) = next.filter(|it| *it < taken.first) {
                    let last = taken.first - 1;
                    left.push(Run { first, last });
                }
                next = taken.last.checked_add(1);
            }
            let next = next.filter(|it| *it <= run.last);
            left.extend(next.map(|first| Run { first, ..run }));
        }
        Self::of_runs(left)
    }

    pub fn retain(&mut self, keeps: impl FnMut(&ScopeId) -> bool) {
        *self = self.unordered().filter(keeps).collect();
    }

    /// Its scopes, without spelling it out. Those of a region come together.
    pub fn unordered(&self) -> impl Iterator<Item = ScopeId> {
        let places = self.0.runs.iter().flat_map(|it| it.first..=it.last);
        places.map(scope_at)
    }

    pub fn to_set(&self) -> BTreeSet<ScopeId> {
        let spelled_out = self.0.spelled_out.get().cloned();
        spelled_out.unwrap_or_else(|| self.unordered().collect())
    }
}

impl Deref for ScopeList {
    type Target = BTreeSet<ScopeId>;

    fn deref(&self) -> &Self::Target {
        (self.0.spelled_out).get_or_init(|| self.unordered().collect())
    }
}

impl PartialEq for ScopeList {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0.runs == other.0.runs
    }
}

impl Eq for ScopeList {}

/// The order means nothing.
impl Ord for ScopeList {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.runs.cmp(&other.0.runs)
    }
}

impl PartialOrd for ScopeList {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for ScopeList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.deref().fmt(formatter)
    }
}

impl FromIterator<ScopeId> for ScopeList {
    fn from_iter<Scopes: IntoIterator<Item = ScopeId>>(scopes: Scopes) -> Self {
        let mut runs = Vec::<Run>::new();
        for first in scopes.into_iter().map(place) {
            match runs.last_mut() {
                Some(run) if run.last.checked_add(1) == Some(first) => run.last = first,
                _ => runs.push(Run { first, last: first }),
            }
        }
        Self::of_runs(runs)
    }
}

impl From<BTreeSet<ScopeId>> for ScopeList {
    fn from(scopes: BTreeSet<ScopeId>) -> Self {
        scopes.into_iter().collect()
    }
}

impl From<&BTreeSet<ScopeId>> for ScopeList {
    fn from(scopes: &BTreeSet<ScopeId>) -> Self {
        scopes.iter().copied().collect()
    }
}

impl Extend<ScopeId> for ScopeList {
    fn extend<Scopes: IntoIterator<Item = ScopeId>>(&mut self, scopes: Scopes) {
        *self = self.plus(&scopes.into_iter().collect());
    }
}

impl IntoIterator for ScopeList {
    type Item = ScopeId;
    type IntoIter = btree_set::IntoIter<ScopeId>;

    fn into_iter(self) -> Self::IntoIter {
        self.to_set().into_iter()
    }
}

impl<'a> IntoIterator for &'a ScopeList {
    type Item = &'a ScopeId;
    type IntoIter = btree_set::Iter<'a, ScopeId>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Around the ends of regions, of which two are neighbours and two are the first and the last.
    fn scope() -> impl Strategy<Value = ScopeId> {
        let region = prop::sample::select(vec![0, 5 << 16, 6 << 16, u64::MAX]);
        let period = (region, -4..4_i16).prop_map(|(id, it)| ScopeId(id).period(Week(it as u16)));
        let unnamed = prop::sample::select(vec![ScopeId::GLOBAL, ScopeId::DEPOTS, ScopeId::LOCAL]);
        prop_oneof![9 => period, 1 => unnamed]
    }

    fn scopes() -> impl Strategy<Value = BTreeSet<ScopeId>> {
        prop::collection::vec(scope(), 0..60).prop_map(BTreeSet::from_iter)
    }

    proptest! {
        #[test]
        fn it_does_what_a_plain_set_does(one in scopes(), other in scopes(), scope in scope()) {
            for (one, other) in [(&one, &other), (&one, &(&one & &other)), (&(&one & &other), &one)] {
                let (ours, theirs) = (ScopeList::from(one), ScopeList::from(other));
                let results = [
                    (ours.plus(&theirs), one | other),
                    (ours.shared_with(&theirs), one & other),
                    (ours.minus(&theirs), one - other),
                ];
                for (list, set) in results {
                    assert_eq!((&*list, list.len(), list.is_empty()), (&set, set.len(), set.is_empty()));
                    assert_eq!(list, ScopeList::from(set));
                }
                let named = ScopeList::from_iter(one.iter().copied().filter(|it| *it != ScopeId::LOCAL));
                let regions = BTreeSet::from_iter(named.iter().map(|it| it.region()));
                assert_eq!(named.regions(), Vec::from_iter(regions));
                assert_eq!(ours == theirs, one == other);
                assert_eq!(ours.includes(&theirs), one.is_superset(other));
                assert_eq!(ours.contains(&scope), one.contains(&scope));
                assert_eq!(ours.has_kin_of(scope), scope.kin_in(one).next().is_some());
            }
        }
    }

    #[test]
    fn the_periods_of_a_region_are_one_run() {
        let region = ScopeId::named("3");
        let periods = BTreeSet::from_iter((3000..3300).map(|it| region.period(Week(it))));
        assert_eq!(ScopeList::from(periods).0.runs.len(), 1);
    }
}
