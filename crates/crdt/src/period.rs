//! The names of *periods*. A period is the scope of a region's rows that leave the tablets in one week.
//!
//! A *region* is a scope that has a name. Its periods share the upper 48 bits of its id:
//!
//! ```text
//! | the region's upper bits: 48 | the week, XOR a hash of those: 16 |
//! ```
//!
//! So any id tells which others are of its region, and a period's tells its week. The hash keeps the low bits of two regions'
//! periods apart, which [`ColumnId::link`](crate::ColumnId::link) needs. An id does not tell whether it is a period at all: a
//! region's own reads as some week too. Only the fleet's calendar knows that.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::ids::{ScopeId, ScopeSet, mix};

/// A week from Monday to Sunday, in UTC. Week 0 has 1 January 1970.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Week(pub u16);

const DAY: i64 = 86_400;
/// The Monday of week 0, in seconds since 1970.
const FIRST_MONDAY: i64 = -3 * DAY;

impl Week {
    /// `seconds` are since 1970. Times beyond the first or the last week count as in it.
    pub fn of(seconds: i64) -> Self {
        let number = seconds.saturating_sub(FIRST_MONDAY).div_euclid(7 * DAY);
        Self(number.clamp(0, u16::MAX.into()) as u16)
    }

    /// In seconds since 1970.
    pub fn start(self) -> i64 {
        FIRST_MONDAY + i64::from(self.0) * 7 * DAY
    }

    pub fn plus(self, weeks: u16) -> Self {
        Self(self.0.saturating_add(weeks))
    }
}

/// What a region and its periods have in common. Compare these, and not scopes, to ask who may have a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RegionId(ScopeId);

impl ScopeId {
    /// A scope that has no name is a region with no periods.
    #[inline]
    pub fn region(self) -> RegionId {
        RegionId(*self.region_range().start())
    }

    /// The upper bits that name its region. `None` for the scopes that have no name.
    #[inline]
    pub fn region_key(self) -> Option<u64> {
        Some(self.0 >> 16).filter(|key| *key != 0 && self != Self::LOCAL)
    }

    /// Whether the two are the same scope, or of the same region.
    #[inline]
    pub fn shares_region_with(self, other: Self) -> bool {
        self == other || (self.region_key().is_some() && self.region_key() == other.region_key())
    }

    /// That period of this scope's region.
    #[inline]
    pub fn period(self, week: Week) -> Self {
        Self(self.0 & !0xffff | u64::from(week.0 ^ self.week_mask()))
    }

    /// It means nothing unless the scope is a period.
    #[inline]
    pub fn week(self) -> Week {
        Week(self.0 as u16 ^ self.week_mask())
    }

    fn week_mask(self) -> u16 {
        mix(self.0 >> 16) as u16
    }

    /// Those of `scopes` that [share a region](Self::shares_region_with) with this one.
    pub fn kin_in(self, scopes: &BTreeSet<Self>) -> impl Iterator<Item = Self> {
        scopes.range(self.region_range()).copied()
    }

    /// All ids that do.
    pub fn region_range(self) -> RangeInclusive<Self> {
        match self.region_key() {
            Some(_) => Self(self.0 & !0xffff)..=Self(self.0 | 0xffff),
            None => self..=self,
        }
    }
}

impl ScopeSet {
    /// Whether it has `scope`, or another of that one's region.
    pub fn has_region_of(&self, scope: ScopeId) -> bool {
        match self {
            Self::Only(scopes) if scopes.has_kin_of(scope) => true,
            _ => self.contains(scope),
        }
    }

    /// The part of it that is in the regions of `other`.
    pub fn in_regions_of(&self, other: &Self) -> Self {
        match self {
            Self::Everything => other.clone(),
            Self::Only(own) if other.includes(self) => Self::of_list(own.clone()),
            Self::Only(own) => Self::only(own.unordered().filter(|it| other.has_region_of(*it))),
        }
    }

    /// How many regions its scopes are of. `None` for everything.
    pub fn region_count(&self) -> Option<usize> {
        let Self::Only(scopes) = self else {
            return None;
        };
        Some(scopes.regions().len())
    }

    /// Whether `scope` is a period of one of its regions that is later than all those which it has. Its holder has then yet to
    /// hear that the period was opened, as opposed to having given it up.
    ///
    /// A period is cut off only when many later ones are open. One later week proves nothing, since that may be the region itself.
    pub fn is_yet_to_gain(&self, scope: ScopeId) -> bool {
        let Self::Only(scopes) = self else {
            return false;
        };
        let mut later = scope.kin_in(scopes).filter(|it| it.week() > scope.week());
        !self.contains(scope) && self.has_region_of(scope) && later.nth(1).is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weeks_begin_on_mondays() {
        let monday_4_january_2027 = 1_799_020_800;
        let week = Week::of(monday_4_january_2027);
        assert_eq!(week.start(), monday_4_january_2027);
        assert_eq!(Week::of(monday_4_january_2027 - 1).plus(1), week);
        assert_eq!(
            [i64::MIN, i64::MAX].map(Week::of),
            [Week(0), Week(u16::MAX)]
        );
    }

    #[test]
    fn a_period_tells_its_week_and_its_region() {
        let (three, four) = (ScopeId::named("3"), ScopeId::named("4"));
        let period = three.period(Week(3000));
        assert_eq!(period.week(), Week(3000));
        assert_eq!(period.period(Week(3001)), three.period(Week(3001)));
        assert!(period.shares_region_with(three) && !period.shares_region_with(four));
        assert!(!ScopeId::GLOBAL.shares_region_with(ScopeId::DEPOTS));
        assert_eq!(
            ScopeSet::only([three, period, four]).region_count(),
            Some(2)
        );
    }

    #[test]
    fn only_periods_after_those_of_a_set_are_yet_to_be_gained() {
        for name in 0..200 {
            let region = ScopeId::named(&name.to_string());
            let period = |week| region.period(Week(week));
            let held = ScopeSet::only((3000..3030).map(period).chain([region]));
            assert!(held.is_yet_to_gain(period(3030)));
            assert!(!held.is_yet_to_gain(period(3029)) && !held.is_yet_to_gain(period(2999)));
            assert!(ScopeSet::only([region]).is_yet_to_gain(period(2999)));
            assert!(!held.is_yet_to_gain(ScopeId::named("other").period(Week(3030))));
        }
    }
}
