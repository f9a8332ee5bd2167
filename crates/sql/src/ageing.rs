//! The head office's part in ageing: it opens, closes and cuts off the periods that are due. `members/src/calendar.rs` has the steps.
//!
//! Nothing is stored but the calendar, so a crash, a restore or another head office costs only time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use siding_members::{Calendar, Level, Progress, Roster, listed};
use siding_net::{Effort, heads_in};
use siding_store::{NodeId, ScopeId, ScopeSet, Snapshot, Week};
use siding_tables::{Catalog, Database, from_members, from_store};
use siding_values::{Error, Result};

use crate::engine::Engine;

/// How long other depots are waited for, to say what they have of one region.
const PATIENCE: Duration = Duration::from_millis(500);

const UNSAFE: &str = "a second depot or a backup";

#[derive(Default)]
pub(crate) struct Ageing {
    /// Held throughout a pass.
    turn: Mutex<()>,
    /// The regions whose next step was not safe at the last pass.
    unsafe_regions: Mutex<BTreeSet<ScopeId>>,
}

/// The calendar and the members as one snapshot has them.
pub(crate) struct Outlook<'a> {
    engine: &'a Engine,
    pub stored: Snapshot,
    pub roster: Roster,
    pub calendar: Calendar,
    /// In seconds since 1970.
    now: i64,
    /// The regions that members hold, with their names.
    pub regions: BTreeMap<ScopeId, String>,
    tablets: BTreeMap<ScopeId, Vec<NodeId>>,
}

impl Engine {
    /// Takes the steps that are due, if that falls to this node: it does to the full depot that owns the schema.
    pub fn age_on_time(&self, is_cancelled: &dyn Fn() -> bool) -> Result<()> {
        let store = self.database.store();
        let has_calendar = store.snapshot().row_count(siding_members::CALENDAR) > 0;
        if has_calendar && self.database.schema_owner()? == Some(store.node()) {
            self.age(is_cancelled)?;
        }
        Ok(())
    }

    /// The same on any full depot.
    pub(crate) fn age(&self, is_cancelled: &dyn Fn() -> bool) -> Result<()> {
        let _turn = self.ageing.turn.lock();
        let (stored, roster) = (
            self.database.store().snapshot(),
            self.network.membership().roster(),
        );
        let own = roster.local().map_err(from_members)?;
        // A node that is catching up does not yet know which steps it has taken.
        if own.is_none_or(|it| it.shut_out.is_some() || !it.may_change_schema())
            || *stored.holdings() != ScopeSet::Everything
            || self.network.readiness().is_err()
            || roster.calendar().map_err(from_members)?.is_none()
        {
            return Ok(());
        }
        self.open_periods(Database::catalog_of(&stored))?;
        if let Some(outlook) = Outlook::of(self)? {
            outlook.take_steps(is_cancelled)?;
        }
        Ok(())
    }

    /// Opens those that the rules of `catalog` will need.
    pub(crate) fn open_periods(&self, catalog: &Catalog) -> Result<()> {
        let now = self.seconds_now();
        let rules = catalog.tables().filter_map(|it| it.retention_rule());
        let latest_due = rules.map(|(rule, _)| rule.due_for(now)).max();
        let membership = self.network.membership();
        membership
            .open_periods(now, latest_due.unwrap_or_default())
            .map_err(from_members)
    }

    /// For a depot's status: the regions whose rows should have left, or been closed, and what they wait for.
    pub fn ageing_warnings(&self) -> Result<Vec<String>> {
        let own = self
            .network
            .membership()
            .roster()
            .local()
            .map_err(from_members)?;
        let (Some(own), Some(outlook)) =
            (own.filter(|it| it.role().is_depot()), Outlook::of(self)?)
        else {
            return Ok(Vec::new());
        };
        let mut regions = BTreeMap::<String, Vec<&String>>::new();
        for (&region, name) in outlook
            .regions
            .iter()
            .filter(|it| own.holdings.contains(*it.0))
        {
            let progress = outlook.progress(region)?;
            let mut waits = BTreeSet::new();
            for week in [progress.cut_off.plus(1), progress.closed.plus(1)] {
                if week <= Week::of(outlook.now) || week > progress.closed {
                    waits.extend(outlook.wait_of(&progress, week)?);
                }
            }
            for wait in waits {
                regions.entry(wait).or_default().push(name);
            }
        }
        let warning = |(wait, regions): (String, Vec<&String>)| {
            let remedy = if wait == UNSAFE {
                " Run `siding backup` on this depot."
            } else {
                ""
            };
            let regions = listed(regions).unwrap_or_default();
            format!("The ageing of old rows in scope {regions} waits for {wait}.{remedy}")
        };
        Ok(regions.into_iter().map(warning).collect())
    }

    fn seconds_now(&self) -> i64 {
        ((self.database.store().options().clock)() / 1_000_000) as i64
    }
}

impl<'a> Outlook<'a> {
    /// `None` in a fleet that has no calendar.
    pub fn of(engine: &'a Engine) -> Result<Option<Self>> {
        let stored = engine.database.store().snapshot();
        let roster = Roster::new(&stored);
        let Some(calendar) = roster.calendar().map_err(from_members)? else {
            return Ok(None);
        };
        let mut directory = engine
            .network
            .membership()
            .directory()
            .map_err(from_members)?;
        let (regions, tablets) = (
            directory.census().names.clone(),
            directory.tablets_by_region(),
        );
        Ok(Some(Self {
            engine,
            stored,
            roster,
            calendar,
            now: engine.seconds_now(),
            regions,
            tablets,
        }))
    }

    pub fn progress(&self, scope: ScopeId) -> Result<Progress> {
        self.roster
            .progress(&self.calendar, scope)
            .map_err(from_members)
    }

    fn take_steps(&self, is_cancelled: &dyn Fn() -> bool) -> Result<()> {
        let (mut news, mut unsafe_regions) = (Vec::new(), BTreeSet::new());
        // Even periods that are empty here wait until there is a second depot or a backup. A tablet may have rows in them.
        let mut has_second_copy = None;
        let mut is_safe = |periods: &[ScopeId]| -> Result<bool> {
            let effort = Effort {
                is_cancelled,
                ..Effort::of(PATIENCE)
            };
            let safety = self.engine.network.safety(effort);
            let are_safe = |heads: &[_]| {
                let risk = safety.risk_to_heads(heads).map_err(Error::internal)?;
                Result::<bool>::Ok(risk.is_none())
            };
            if has_second_copy.is_none() {
                has_second_copy = Some(are_safe(&[self.calendar.beginning])?);
            }
            let heads = heads_in(&self.stored, periods).map_err(from_store)?;
            Ok(has_second_copy == Some(true) && are_safe(&heads)?)
        };
        for &region in self.regions.keys() {
            let stated = self.progress(region)?;
            let mut progress = stated.clone();
            progress.region = Some(region);
            let periods = |after: Week, last: Week| {
                let weeks = self.calendar.weeks_from(after.plus(1));
                Vec::from_iter(
                    weeks
                        .take_while(|it| *it <= last)
                        .map(|it| region.period(it)),
                )
            };
            if let Some(next) = progress.closing(self.now) {
                if is_safe(&periods(progress.closed, next.closed))? {
                    progress = next;
                } else {
                    unsafe_regions.insert(region);
                }
            }
            if let Some(next) = self.cutting_off(&progress)? {
                if is_safe(&periods(progress.cut_off, next.cut_off))? {
                    progress = next;
                } else {
                    unsafe_regions.insert(region);
                }
            }
            news.extend((progress != stated).then_some(progress));
        }
        let is_usual_due = self.calendar.usual.cut_off < Week::of(self.now) && is_safe(&[])?;
        if is_usual_due || !news.is_empty() {
            let membership = self.engine.network.membership();
            (membership.state_progress(&news, is_usual_due.then_some(self.now)))
                .map_err(from_members)?;
        }
        *self.engine.ageing.unsafe_regions.lock() = unsafe_regions;
        Ok(())
    }

    fn cutting_off(&self, progress: &Progress) -> Result<Option<Progress>> {
        if progress.cut_off >= progress.closed.min(Week::of(self.now)) {
            return Ok(None);
        }
        let answers = self.answers(progress)?;
        Ok(progress.cutting_off(self.now, &answers, |node| self.can_answer(node)))
    }

    /// How far each of the region's tablets has answered.
    fn answers(&self, progress: &Progress) -> Result<Vec<(NodeId, Week)>> {
        let Some((region, tablets)) = progress
            .region
            .and_then(|it| self.tablets.get_key_value(&it))
        else {
            return Ok(Vec::new());
        };
        let answer = |node: &NodeId| {
            let answer = self.roster.answer(*node, *region).map_err(from_members)?;
            Ok((*node, answer.closed))
        };
        tablets.iter().map(answer).collect()
    }

    /// A node of 0.6.0 holds no periods, and never hears of one.
    fn can_answer(&self, node: NodeId) -> bool {
        let member = self.roster.member(node).ok().flatten();
        member.is_none_or(|it| it.level >= Level::SECOND)
    }

    /// What the next step of a period waits for, other than its time. `progress` is that of its region.
    pub fn wait_of(&self, progress: &Progress, week: Week) -> Result<Option<String>> {
        if week <= progress.cut_off {
            return Ok(None);
        }
        let is_closed = week <= progress.closed;
        if is_closed && week > progress.waited_out(self.now) {
            let mut names = BTreeSet::new();
            for (node, answered) in self.answers(progress)? {
                if answered < week && self.can_answer(node) {
                    names.insert(self.roster.name(node).map_err(from_members)?);
                }
            }
            if !names.is_empty() {
                return Ok(listed(names));
            }
        }
        if week > Week::of(self.now).plus(u16::from(!is_closed)) {
            return Ok(None);
        }
        let unsafe_regions = self.engine.ageing.unsafe_regions.lock();
        if progress
            .region
            .is_some_and(|it| unsafe_regions.contains(&it))
        {
            return Ok(Some(UNSAFE.to_owned()));
        }
        drop(unsafe_regions);
        let is_head_office =
            self.engine.database.schema_owner()? == Some(self.engine.database.store().node());
        Ok((!is_head_office).then(|| "the head office".to_owned()))
    }
}
