//! Writing the [calendar](crate::calendar): the head office's steps, and a tablet's answers.

use siding_store::{Location, ScopeId, Week};

use crate::calendar::{
    ANSWER, DEPOT_WEEKS, FLEET_ROW, LONGEST_OPENING, PROGRESS, RETIRED, answer_row, opening_column,
    region_row,
};
use crate::certificate::encode;
use crate::membership::Change;
use crate::{Membership, Progress, Result};

/// A tablet that is away for this many weeks still holds every period that is written meanwhile.
const WEEKS_AHEAD: u16 = 26;
/// To gain a scope costs a tablet a round, so periods are opened this many at a time.
pub const QUARTER: u16 = 13;

impl Membership {
    /// Opens the periods that rows will need, if one that is written `now` can be due as late as `latest_due`. Times are in
    /// seconds since 1970.
    pub fn open_periods(&self, now: i64, latest_due: Week) -> Result<()> {
        let calendar = self.roster().calendar()?;
        let needed = latest_due.max(Week::of(now)).plus(WEEKS_AHEAD);
        let mut change = Change::default();
        let first = match calendar.map(|it| it.last_opened()) {
            Some(last) if last >= needed => return Ok(()),
            Some(last) => last.plus(1).max(Week::of(now)),
            None => {
                change.restate(FLEET_ROW, PROGRESS, &Progress::as_of(now));
                Week::of(now)
            }
        };
        let last = Week(needed.0 / QUARTER * QUARTER).plus(QUARTER);
        let last = last.min(first.plus(LONGEST_OPENING - 1));
        change.state(FLEET_ROW, opening_column(last), &first);
        self.commit(change)
    }

    /// States how far these regions have come. `usual` is for those that no member has held.
    pub fn state_progress(&self, regions: &[Progress], usual: Option<&Progress>) -> Result<()> {
        let mut change = Change::default();
        for progress in regions {
            let region = progress.region.expect("it is of a region");
            change.restate(region_row(region), PROGRESS, progress);
        }
        if let Some(usual) = usual {
            change.restate(FLEET_ROW, PROGRESS, usual);
        }
        self.commit(change)
    }

    /// Says for how many `weeks` longer than the tablets regional depots hold a period. With none, they do for ever.
    pub fn set_depot_retention(&self, weeks: Option<u16>) -> Result<()> {
        self.administrator()?;
        let mut change = Change::default();
        change.restate(FLEET_ROW, DEPOT_WEEKS, &weeks);
        self.commit(change)
    }

    /// Says that the rows of the periods up to `week` are being retired.
    pub fn state_retired(&self, week: Week) -> Result<()> {
        if self
            .roster()
            .calendar()?
            .is_none_or(|it| it.retired >= week)
        {
            return Ok(());
        }
        let mut change = Change::default();
        change.restate(FLEET_ROW, RETIRED, &week);
        self.commit(change)
    }

    /// Says how far this node has heard that the periods of `region` are `closed`, and how far it has `dropped` them.
    pub fn answer_roll_call(&self, region: ScopeId, closed: Week, dropped: Week) -> Result<()> {
        let (snapshot, key) = (self.store.snapshot(), answer_row(self.store.node(), region));
        let mut draft = self.store.draft(&snapshot);
        draft.skip_gate();
        // Or it could overtake a held batch with the very writes that it stands for.
        draft.depend_on_everything();
        let (seen, answer) = (
            snapshot.document(key)?,
            [(ANSWER, encode(&(closed, dropped)))],
        );
        draft.update(key, &seen, Location::of(region), answer)?;
        self.store.commit(draft)?;
        Ok(())
    }
}
