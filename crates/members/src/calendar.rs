//! The fleet's *calendar*: which [periods](siding_crdt::Week) there are, and how far each region's have come.
//!
//! Invites and changes of scopes name only regions. Whoever holds a region also holds its periods, but a tablet only those that
//! are not cut off, and a regional depot those that are not dropped. The head office takes each period through these steps:
//!
//! 1. It is *opened* for all regions, half a year before any row is due in it, so tablets hold it before it is written.
//! 2. It is *closed* a week before it leaves. Tablets then write there no more, and each *answers* that it has heard.
//! 3. It is *cut off* once they all have, or after two weeks. Those that have not are *overdue*.
//! 4. Regional depots *drop* it, if the fleet limits what they hold, once every tablet of its region has said that it has.
//!
//! No row depends on the answers: a tablet hands a period over as it does any scope. They only spare it waits.
//!
//! ```text
//! table      row             column             value
//! CALENDAR   FLEET_ROW       PROGRESS           that of the regions that no member has held
//!                            DEPOT_WEEKS        how much longer regional depots hold periods, if not for ever
//!                            RETIRED            the last week whose rows `siding.retire` may have deleted
//!                            FIRST_OPENING + n  the first week of an opening whose last is n. None is ever taken back.
//!            region          PROGRESS           Progress
//! ANSWERS    node, region    ANSWER             the weeks up to which the node has heard that periods are closed, and has dropped them
//! ```
//!
//! An answer is in its region, so that it costs the other crews nothing. It is not signed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use siding_store::{ColumnId, Dependency, NodeId, RowId, RowKey, ScopeId, ScopeSet, TableId, Week};

use crate::layout::decode;
use crate::{Result, Roster};

/// It is signed as the membership is. Row 1 has the roll calls for scope rules.
pub const CALENDAR: TableId = TableId(14);
pub(crate) const FLEET_ROW: RowKey = RowKey {
    table: CALENDAR,
    row: RowId(2),
};
pub(crate) const PROGRESS: ColumnId = ColumnId(16);
pub(crate) const DEPOT_WEEKS: ColumnId = ColumnId(17);
pub(crate) const RETIRED: ColumnId = ColumnId(18);
const FIRST_OPENING: u32 = 1 << 16;
/// No honest opening has more weeks.
pub(crate) const LONGEST_OPENING: u16 = 400;

const ANSWERS: TableId = TableId(42);
pub(crate) const ANSWER: ColumnId = ColumnId(16);

/// In seconds. A roll call then goes on without those that have not answered.
const ROLL_CALL_PATIENCE: i64 = 14 * 86_400;

/// What holds for all regions.
#[derive(Clone, Debug)]
pub struct Calendar {
    /// In order, and apart. There are gaps only where the head office has been down for long.
    opened: Vec<RangeInclusive<Week>>,
    pub usual: Progress,
    /// See `siding.set_depot_retention`.
    pub depot_weeks: Option<u16>,
    /// See `siding.retire`.
    pub retired: Week,
    /// Where the first opening was written.
    pub beginning: Dependency,
}

/// How far one region's periods have come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// `None` until the head office has found that a member holds it.
    pub region: Option<ScopeId>,
    /// The latest period that is closed, as all before it are.
    pub closed: Week,
    /// Likewise.
    pub cut_off: Week,
    /// Likewise, for the regional depots.
    pub dropped: Week,
    /// Each `closed` beyond `cut_off`, with when it was reached, in seconds since 1970.
    closings: Vec<(Week, i64)>,
    /// The tablets that had not answered for `cut_off`, or have yet to drop what they missed before. They are sent nothing more of the periods up to there.
    pub overdue: BTreeSet<NodeId>,
    pub heard: Heard,
}

/// For each holder of a region, the time up to which the head office had its work there when it last cut periods off. It has
/// carried none of the later rows, so the tablets do. Times are in microseconds since 1970.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heard(BTreeMap<[u8; 4], u64>);

impl Heard {
    /// `None` if it had none of that work.
    pub fn until(&self, node: NodeId) -> Option<u64> {
        self.0.get(&Self::key(node)).copied()
    }

    pub fn insert(&mut self, node: NodeId, until: u64) {
        let known = self.0.entry(Self::key(node)).or_insert(until);
        *known = until.min(*known);
    }

    /// Every tablet is sent every region's progress each week. Two nodes that share a key share the earlier time.
    fn key(node: NodeId) -> [u8; 4] {
        *node.0.first_chunk().expect("a key has 32 bytes")
    }
}

/// A tablet's word that it writes no more in a region's periods up to `closed`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Answer {
    pub closed: Week,
    /// It has none of them up to this one. That is kept up to date only if regional depots drop periods, or it is overdue.
    pub dropped: Week,
    /// In microseconds since 1970.
    pub given_at: u64,
}

impl Calendar {
    /// The weeks of the periods from `first` on, in order.
    pub fn weeks_from(&self, first: Week) -> impl Iterator<Item = Week> {
        let openings = self.opened.iter();
        openings.flat_map(move |it| (first.max(*it.start()).0..=it.end().0).map(Week))
    }

    /// The last period that regional depots are to drop by `now`, in seconds since 1970.
    pub fn due_on_depots(&self, now: i64) -> Week {
        (self.depot_weeks).map_or(Week(0), |weeks| Week(Week::of(now).0.saturating_sub(weeks)))
    }

    /// How far the regions that no member holds are to have come by then.
    pub fn usual_at(&self, now: i64) -> Progress {
        let cut_off = Week::of(now).max(self.usual.cut_off);
        Progress {
            dropped: self.due_on_depots(now).max(self.usual.dropped),
            ..Progress::as_of(cut_off.start())
        }
    }

    pub fn last_opened(&self) -> Week {
        self.opened.last().map_or(Week(0), |it| *it.end())
    }

    /// `None` unless `scope` is a period. `progress` is that of its region.
    pub fn week_of(&self, scope: ScopeId, progress: &Progress) -> Option<Week> {
        let week = scope.week();
        let is_opened = self.opened.iter().any(|it| it.contains(&week));
        (is_opened && scope.region_key().is_some() && progress.region != Some(scope))
            .then_some(week)
    }

    /// `regions`, and for each its periods from the week that `first` gives.
    fn expand(
        &self,
        regions: &ScopeSet,
        mut first: impl FnMut(ScopeId) -> Result<Week>,
    ) -> Result<ScopeSet> {
        let ScopeSet::Only(regions) = regions else {
            return Ok(ScopeSet::Everything);
        };
        let mut scopes = Vec::from_iter(regions.iter().copied());
        for &region in regions {
            scopes.extend(self.weeks_from(first(region)?).map(|it| region.period(it)));
        }
        Ok(ScopeSet::only(scopes))
    }
}

impl Progress {
    /// In folder 12, one may end before `heard`.
    fn decode(bytes: &[u8]) -> Option<Self> {
        decode(bytes).or_else(|| decode(&[bytes, &[0]].concat()))
    }

    /// Every period up to that of this week has left.
    pub(crate) fn as_of(now: i64) -> Self {
        Self {
            closed: Week::of(now),
            cut_off: Week::of(now),
            ..Self::default()
        }
    }

    /// With the periods closed that are due for that at `now`, if there are any. Times are in seconds since 1970.
    pub fn closing(&self, now: i64) -> Option<Self> {
        let mut next = self.clone();
        next.closed = Week::of(now).plus(1);
        next.closings.push((next.closed, now));
        (next.closed > self.closed).then_some(next)
    }

    /// Likewise with those cut off, given how far each of the region's tablets has answered. Those that are not `awaited` hold nothing up.
    pub fn cutting_off(
        &self,
        now: i64,
        answers: &[(NodeId, Answer)],
        is_awaited: impl Fn(NodeId) -> bool,
    ) -> Option<Self> {
        let due = self.closed.min(Week::of(now));
        let awaited = (answers.iter()).filter(|it| it.1.closed < due && is_awaited(it.0));
        let answered = awaited.map(|it| it.1.closed).min().unwrap_or(due);
        let mut next = self.clone();
        next.cut_off = due.min(answered.max(self.waited_out(now)));
        next.closings.retain(|(week, _)| *week > next.cut_off);
        // One that has just returned would otherwise be sent every period that it has missed.
        let is_overdue = |(node, answer): &&(NodeId, Answer)| {
            answer.closed < next.cut_off
                || (self.overdue.contains(node) && answer.dropped < self.cut_off)
        };
        next.overdue = answers.iter().filter(is_overdue).map(|it| it.0).collect();
        (next.cut_off > self.cut_off).then_some(next)
    }

    /// The latest period whose roll call waits for nobody any more.
    pub fn waited_out(&self, now: i64) -> Week {
        let closings = self.closings.iter();
        let over = closings.filter(|(_, at)| now.saturating_sub(*at) >= ROLL_CALL_PATIENCE);
        over.map(|(week, _)| *week).fold(self.cut_off, Week::max)
    }
}

pub(crate) struct Tablet {
    pub node: NodeId,
    /// The week in which it joined. `None` if it runs 0.7.0, which would wait for ever for the earlier periods that it has.
    pub joined: Option<Week>,
}

/// What a member's regions come to, with their periods.
pub(crate) struct Holdings {
    pub due: ScopeSet,
    pub readable: ScopeSet,
    pub heard: BTreeMap<ScopeId, Heard>,
}

impl Roster {
    /// `None` until some table has been given a retention rule.
    pub fn calendar(&self) -> Result<Option<Calendar>> {
        if self.snapshot.row_count(CALENDAR) == 0 && !self.arriving.contains_key(&FLEET_ROW) {
            return Ok(None);
        }
        let row = self.document(FLEET_ROW)?;
        let (mut openings, mut beginning) = (Vec::new(), None);
        for cell in row.columns() {
            if let Some(last) = cell.column.0.checked_sub(FIRST_OPENING)
                && let Ok(last) = u16::try_from(last)
                && let Some(first) = decode::<Week>(&cell.value)
                && last
                    .checked_sub(first.0)
                    .is_some_and(|it| it < LONGEST_OPENING)
            {
                openings.push((first, Week(last)));
                let lane = (ScopeId::GLOBAL, cell.place.writer);
                beginning.get_or_insert(Dependency::at(lane, cell.place.position));
            }
        }
        openings.sort_unstable();
        let mut opened = Vec::<RangeInclusive<Week>>::new();
        for (first, last) in openings {
            match opened.last_mut() {
                Some(earlier) if first <= earlier.end().plus(1) => {
                    *earlier = *earlier.start()..=last.max(*earlier.end());
                }
                _ => opened.push(first..=last),
            }
        }
        let usual = row
            .value(PROGRESS)
            .and_then(Progress::decode)
            .unwrap_or_default();
        Ok(beginning.map(|beginning| Calendar {
            opened,
            usual,
            depot_weeks: row.value(DEPOT_WEEKS).and_then(decode).flatten(),
            retired: row.value(RETIRED).and_then(decode).unwrap_or_default(),
            beginning,
        }))
    }

    /// That of the region which `scope` is, or is a period of.
    pub fn progress(&self, calendar: &Calendar, scope: ScopeId) -> Result<Progress> {
        let stated = self
            .document(region_row(scope))?
            .value(PROGRESS)
            .and_then(Progress::decode);
        Ok(stated.unwrap_or_else(|| calendar.usual.clone()))
    }

    /// The regions whose progress is stated. A member has held each, though none may any more.
    pub fn stated_regions(&self) -> Result<Vec<ScopeId>> {
        let mut regions = Vec::new();
        for row in self.snapshot.rows(CALENDAR).documents() {
            let (key, row) = row?;
            let progress = row.value(PROGRESS).and_then(Progress::decode);
            regions.extend(
                progress
                    .and_then(|it| it.region)
                    .filter(|it| region_row(*it) == key),
            );
        }
        Ok(regions)
    }

    /// The region that `scope` is or is a period of, if the calendar names it or it is one of this node's.
    pub fn region_itself(&self, scope: ScopeId) -> Result<Option<ScopeId>> {
        let row = self.document(region_row(scope))?;
        if let Some(progress) = row.value(PROGRESS).and_then(Progress::decode) {
            return Ok(progress.region);
        }
        Ok(match self.local()?.map(|own| own.scopes.holdings()) {
            Some(ScopeSet::Only(regions)) => scope.kin_in(&regions).next(),
            _ => None,
        })
    }

    /// Only a node that holds `region` can tell.
    pub fn answer(&self, node: NodeId, region: ScopeId) -> Result<Answer> {
        let row = self.document(answer_row(node, region))?;
        let (closed, dropped) = row.value(ANSWER).and_then(decode).unwrap_or_default();
        let given_at = row.cell(ANSWER).map_or(0, |cell| cell.version.time.micros);
        Ok(Answer {
            closed,
            dropped,
            given_at,
        })
    }

    /// `regions` with the periods that a tablet of theirs is to hold.
    pub fn with_present_periods(&self, regions: &ScopeSet) -> Result<ScopeSet> {
        let Some(calendar) = self.calendar()? else {
            return Ok(regions.clone());
        };
        calendar.expand(regions, |region| {
            Ok(self.progress(&calendar, region)?.cut_off.plus(1))
        })
    }

    /// Those of `tablet`, or with none those of a depot.
    pub(crate) fn holdings(
        &self,
        calendar: Option<&Calendar>,
        regions: &ScopeSet,
        tablet: Option<Tablet>,
    ) -> Result<Holdings> {
        let Some(calendar) = calendar else {
            let (due, readable) = (regions.clone(), regions.clone());
            return Ok(Holdings {
                due,
                readable,
                heard: BTreeMap::new(),
            });
        };
        let Some(tablet) = tablet else {
            let first = |region| Ok(self.progress(calendar, region)?.dropped.plus(1));
            return Ok(Holdings {
                due: calendar.expand(regions, first)?,
                readable: with_all_periods(Some(calendar), regions.clone())?,
                heard: BTreeMap::new(),
            });
        };
        let mut heard = BTreeMap::new();
        let first_readable = |region| {
            let progress = self.progress(calendar, region)?;
            let first = if progress.overdue.contains(&tablet.node) {
                progress.cut_off.plus(1)
            } else if let Some(joined) = tablet.joined
                && progress.heard.until(tablet.node).is_none()
            {
                // No cut-off may have met it yet. A seed gives it the periods that were to come then, which may have come and gone.
                progress.cut_off.min(joined).plus(1)
            } else {
                Week(0)
            };
            heard.insert(region, progress.heard);
            Ok(first)
        };
        let mut readable = calendar.expand(regions, first_readable)?;
        // They are nearly empty, and it must learn which of its edits have come too late.
        if let (ScopeSet::Only(readable), ScopeSet::Only(regions)) = (&mut readable, regions) {
            for week in calendar
                .weeks_from(Week(0))
                .take_while(|it| *it <= calendar.retired)
            {
                readable.extend(regions.iter().map(|it| it.period(week)));
            }
        }
        Ok(Holdings {
            due: self.with_present_periods(regions)?,
            readable,
            heard,
        })
    }
}

/// With all the periods that they have had.
pub(crate) fn with_all_periods(calendar: Option<&Calendar>, regions: ScopeSet) -> Result<ScopeSet> {
    match calendar {
        Some(calendar) => calendar.expand(&regions, |_| Ok(Week(0))),
        None => Ok(regions),
    }
}

pub(crate) fn opening_column(last: Week) -> ColumnId {
    ColumnId(FIRST_OPENING + u32::from(last.0))
}

pub(crate) fn region_row(scope: ScopeId) -> RowKey {
    let key = scope.region_key().unwrap_or_default();
    RowKey::new(CALENDAR, RowId(1 << 64 | u128::from(key)))
}

pub(crate) fn answer_row(node: NodeId, region: ScopeId) -> RowKey {
    let id = RowId::named(&[b"periods", &node.0, &region.0.to_be_bytes()]);
    RowKey::new(ANSWERS, id.born_in(region))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: i64 = 86_400;
    const EARLY: NodeId = NodeId([1; 32]);
    const LATE: NodeId = NodeId([2; 32]);

    fn answer(closed: u16, dropped: u16) -> Answer {
        Answer {
            closed: Week(closed),
            dropped: Week(dropped),
            given_at: 0,
        }
    }

    #[test]
    fn a_tablet_is_overdue_until_it_has_dropped_what_it_missed() {
        let began = Week(3000).start();
        let mut closed = Progress::as_of(began).closing(began).unwrap();
        closed.overdue.insert(LATE);
        for (dropped, is_overdue) in [(2999, true), (3000, false)] {
            let answers = [(EARLY, answer(3001, 0)), (LATE, answer(3001, dropped))];
            let left = closed.cutting_off(began + 7 * DAY, &answers, |_| true);
            let overdue = Vec::from_iter(left.unwrap().overdue);
            assert_eq!(overdue, Vec::from_iter(is_overdue.then_some(LATE)));
        }
    }

    #[test]
    fn a_period_closes_a_week_before_it_leaves_and_waits_two_weeks_for_answers() {
        let began = Week(3000).start();
        let closed = Progress::as_of(began).closing(began + DAY).unwrap();
        assert_eq!((closed.closed, closed.cut_off), (Week(3001), Week(3000)));
        assert_eq!(closed.closing(began + 6 * DAY), None);

        let all = [(EARLY, answer(3001, 0)), (LATE, answer(3001, 0))];
        assert_eq!(closed.cutting_off(began + 6 * DAY, &all, |_| true), None);
        let left = closed.cutting_off(began + 7 * DAY, &all, |_| true).unwrap();
        assert_eq!((left.cut_off, left.overdue.len()), (Week(3001), 0));

        let one = [(EARLY, answer(3001, 0)), (LATE, answer(3000, 0))];
        assert_eq!(closed.cutting_off(began + 14 * DAY, &one, |_| true), None);
        for (now, is_awaited) in [(began + 15 * DAY, true), (began + 7 * DAY, false)] {
            let left = closed.cutting_off(now, &one, |_| is_awaited).unwrap();
            assert_eq!((left.cut_off, left.overdue), (Week(3001), [LATE].into()));
        }
    }
}
