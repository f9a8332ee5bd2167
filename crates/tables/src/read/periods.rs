//! Which period a row belongs in, by its [retention rule](crate::schema::retention) and the fleet's calendar.
//!
//! A row that has no period to go to stays in its region itself, or with its parent. That is always right, since it then only stays longer.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use siding_members::{CALENDAR, Calendar, Progress, Roster};
use siding_store::{ScopeId, ScopeSet, Week};
use siding_values::Result;

use crate::errors::from_members;

/// Why a row's period is being chosen.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Placing {
    /// A client has written its time or its scope.
    Write,
    /// No tablet has had the row, so it may go to a period that has left them.
    Sort,
    /// A depot is looking at a merged row. It takes none to an earlier period, so two depots cannot undo each other's work.
    Mend,
}

/// What one reader has read of the calendar, in the snapshot that it last asked about.
#[derive(Default)]
pub(crate) struct KnownPeriods(Mutex<Known>);

#[derive(Default)]
struct Known {
    sequence: Option<u64>,
    calendar: Option<Arc<Calendar>>,
    regions: HashMap<u64, Arc<Progress>>,
}

/// The periods of one region.
pub(crate) struct Periods {
    calendar: Arc<Calendar>,
    progress: Arc<Progress>,
}

impl Periods {
    /// `None` unless `scope` is one of them.
    pub fn week_of(&self, scope: ScopeId) -> Option<Week> {
        self.calendar.week_of(scope, &self.progress)
    }

    pub fn cut_off(&self) -> Week {
        self.progress.cut_off
    }

    pub fn closed(&self) -> Week {
        self.progress.closed
    }

    pub fn dropped(&self) -> Week {
        self.progress.dropped
    }

    /// The region itself, if a member has held it.
    pub fn region(&self) -> Option<ScopeId> {
        self.progress.region
    }

    /// Whether `scope` is neither the region nor one of its periods, so that only full depots hold it. 0.7.0 could move a row there.
    pub fn is_astray(&self, scope: ScopeId) -> bool {
        self.region().is_some_and(|it| it != scope) && self.week_of(scope).is_none()
    }

    pub fn is_closed(&self, scope: ScopeId) -> bool {
        self.week_of(scope)
            .is_some_and(|it| it <= self.progress.closed)
    }
}

impl KnownPeriods {
    /// Those of the region that `scope` is, or is a period of. `None` if it has none.
    pub fn of(&self, stored: &siding_store::Snapshot, scope: ScopeId) -> Result<Option<Periods>> {
        let Some(key) = scope
            .region_key()
            .filter(|_| stored.row_count(CALENDAR) > 0)
        else {
            return Ok(None);
        };
        let known = &mut *self.0.lock();
        if known.sequence != Some(stored.sequence()) {
            let calendar = Roster::new(stored).calendar().map_err(from_members)?;
            known.regions.clear();
            (known.sequence, known.calendar) = (Some(stored.sequence()), calendar.map(Arc::new));
        }
        let Some(calendar) = known.calendar.clone() else {
            return Ok(None);
        };
        let progress = match known.regions.get(&key) {
            Some(progress) => Arc::clone(progress),
            None => {
                let progress = Roster::new(stored).progress(&calendar, scope);
                let progress = Arc::new(progress.map_err(from_members)?);
                known.regions.insert(key, Arc::clone(&progress));
                progress
            }
        };
        Ok(Some(Periods { calendar, progress }))
    }

    pub fn is_period(&self, stored: &siding_store::Snapshot, scope: ScopeId) -> Result<bool> {
        Ok(self
            .of(stored, scope)?
            .is_some_and(|it| it.week_of(scope).is_some()))
    }

    pub fn is_closed(&self, stored: &siding_store::Snapshot, scope: ScopeId) -> Result<bool> {
        Ok(self
            .of(stored, scope)?
            .is_some_and(|it| it.is_closed(scope)))
    }

    /// The period for a row of the region of `scope` that is `due` in some week, and is in the scope `present` unless it is new.
    /// That is the first from then on that is open and held here.
    pub fn choose(
        &self,
        stored: &siding_store::Snapshot,
        (scope, due): (ScopeId, Week),
        present: Option<ScopeId>,
        placing: Placing,
    ) -> Result<Option<ScopeId>> {
        let Some(periods) = self.of(stored, scope)? else {
            return Ok(None);
        };
        let mut may_be_closed = placing == Placing::Sort;
        let mut present_week = None;
        if let Some(present) = present
            && let Some(its_own) = self.of(stored, present)?
        {
            present_week = its_own.week_of(present).filter(|it| *it >= due);
            // An aged row that is corrected at the head office does not come back to the tablets for that.
            may_be_closed |=
                its_own.is_closed(present) && *stored.holdings() == ScopeSet::Everything;
        }
        let is_usable = |period: &ScopeId| {
            periods.week_of(*period).is_some()
                && (may_be_closed || !periods.is_closed(*period))
                && stored.holdings().contains(*period)
                && !stored.hidden_scopes().contains(period)
        };
        let first = match may_be_closed {
            true => due,
            false => due.max(periods.progress.closed.plus(1)),
        };
        let weeks = periods.calendar.weeks_from(first);
        let earliest = weeks.map(|it| scope.period(it)).find(is_usable);
        let stays = present_week.map(|it| scope.period(it)).filter(|same| {
            let is_early_enough = earliest.is_none_or(|it| same.week() <= it.week());
            (is_early_enough || placing == Placing::Mend)
                && (present == Some(*same) || is_usable(same))
        });
        Ok(stays.or(earliest))
    }
}
