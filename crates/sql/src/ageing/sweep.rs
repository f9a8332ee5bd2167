//! When the head office sweeps the periods that have left. `tables/src/database/carrying/sweep.rs` says what that does.

use std::time::{Duration, Instant};

use siding_members::Roster;
use siding_store::{ScopeId, Week};
use siding_tables::{Disagreement, from_members, from_store};
use siding_values::Result;

use crate::engine::Engine;

/// No further period is begun after so long in one pass.
const TIME_IN_A_PASS: Duration = Duration::from_secs(1);
/// So it takes at most a tenth of a core.
const REST_PER_WORK: u32 = 9;
const DAY: i64 = 86_400;

/// A *round* looks at every scope. One begins each day, and whenever the calendar is found to be ahead.
#[derive(Default)]
pub(super) struct Sweep {
    /// The day on which the last round began, and whether the calendar was ahead.
    round: Option<(i64, bool)>,
    scopes_left: Vec<ScopeId>,
    rests_until: Option<Instant>,
}

impl Engine {
    /// Takes the round a little further. If it `is_asked` to, it does not rest, and begins a new one if the last is over.
    pub(super) fn sweep(&self, is_asked: bool, is_cancelled: &dyn Fn() -> bool) -> Result<()> {
        let (sweep, began) = (&mut *self.ageing.sweep.lock(), Instant::now());
        if !is_asked && sweep.rests_until.is_some_and(|it| began < it) {
            return Ok(());
        }
        let true_week = self.true_week()?;
        let round = Some((self.seconds_now() / DAY, true_week.is_some()));
        if sweep.scopes_left.is_empty() && (is_asked || sweep.round != round) {
            let stored = self.database.store().snapshot();
            sweep.scopes_left = stored.scopes().map_err(from_store)?;
            sweep.round = round;
        }
        while began.elapsed() < TIME_IN_A_PASS
            && !is_cancelled()
            && let Some(scope) = sweep.scopes_left.pop()
        {
            self.database.sweep(scope, true_week)?;
        }
        sweep.rests_until = Some(Instant::now() + began.elapsed() * REST_PER_WORK);
        Ok(())
    }

    /// For `siding.check()`.
    pub(crate) fn missing_from_tablets(
        &self,
        check: &dyn Fn() -> Result<()>,
    ) -> Result<Vec<Disagreement>> {
        self.database.missing_from_tablets(self.true_week()?, check)
    }

    /// This week, if periods after it have been cut off. A peer's clock must say so too, or one that was reset would send the
    /// tablets every row that there has been.
    fn true_week(&self) -> Result<Option<Week>> {
        let roster = Roster::new(&self.database.store().snapshot());
        let calendar = roster.calendar().map_err(from_members)?;
        let Some((calendar, peers)) = calendar.zip(self.network.earliest_peers_clock()) else {
            return Ok(None);
        };
        let week = Week::of(self.seconds_now().max(peers));
        // No region's periods have left after those of the regions that nobody holds.
        Ok(Some(week).filter(|it| *it < calendar.usual.cut_off))
    }
}
