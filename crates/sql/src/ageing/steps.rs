//! One pass of the head office over all regions: it closes, cuts off and drops the periods that are due, once their rows are judged.
//!
//! Rows refer to other regions' rows. So the regions that are ready for a step are judged together, as if all had taken it.

use std::collections::{BTreeMap, BTreeSet};

use siding_members::Progress;
use siding_net::{Effort, heads_in};
use siding_store::{Dependency, ScopeId, Week};
use siding_tables::{AgeingStep, Holders, from_members, from_store};
use siding_values::{Error, Result};

use super::{Outlook, PATIENCE, Waits};

impl Outlook<'_> {
    pub(super) fn take_steps(&self, is_cancelled: &dyn Fn() -> bool) -> Result<()> {
        let mut stated = BTreeMap::new();
        for region in self.known_regions()? {
            stated.insert(region, self.progress(region)?);
        }
        let mut pass = Pass {
            outlook: self,
            effort: Effort {
                is_cancelled,
                ..Effort::of(PATIENCE)
            },
            has_second_copy: None,
            regions: stated.clone(),
            usual: self.calendar.usual.clone(),
            waits: Waits::default(),
        };
        pass.close()?;
        pass.cut_off()?;
        pass.drop_on_depots()?;

        let is_news = |(region, progress): &(ScopeId, Progress)| stated[region] != *progress;
        let news = Vec::from_iter(pass.regions.into_iter().filter(is_news).map(|it| it.1));
        let usual = Some(&pass.usual).filter(|it| **it != self.calendar.usual);
        if usual.is_some() || !news.is_empty() {
            let membership = self.engine.network.membership();
            (membership.state_progress(&news, usual)).map_err(from_members)?;
        }
        *self.engine.ageing.waits.lock() = pass.waits;
        Ok(())
    }
}

struct Pass<'a> {
    outlook: &'a Outlook<'a>,
    effort: Effort<'a>,
    /// Whether the fleet has a second depot or a backup at all, once that has been asked.
    has_second_copy: Option<bool>,
    /// How far each region has come, with the steps of this pass.
    regions: BTreeMap<ScopeId, Progress>,
    /// The same for those that no member has held.
    usual: Progress,
    waits: Waits,
}

impl Pass<'_> {
    fn close(&mut self) -> Result<()> {
        let (outlook, database) = (self.outlook, &self.outlook.engine.database);
        for (region, mut progress) in std::mem::take(&mut self.regions) {
            progress.region = Some(region);
            if let Some(next) = progress.closing(outlook.now) {
                let periods = outlook.periods(region, progress.closed, next.closed);
                if self.is_safe(Holders::Tablets, &periods)? {
                    let step = AgeingStep {
                        closing: next.closed,
                        ..AgeingStep::default()
                    };
                    database.carry_from(&periods, &step)?;
                    progress = next;
                } else {
                    self.waits.on_tablets.insert(region);
                }
            }
            self.regions.insert(region, progress);
        }
        Ok(())
    }

    fn cut_off(&mut self) -> Result<()> {
        let (outlook, mut due) = (self.outlook, BTreeMap::new());
        for (&region, progress) in &self.regions {
            due.extend(outlook.cutting_off(progress)?.map(|next| (region, next)));
        }
        let usual = outlook.calendar.usual_at(outlook.now);
        let is_usual_due = usual != self.usual && self.is_safe(Holders::Tablets, &[])?;
        let former_usual = self.usual.cut_off;
        if is_usual_due {
            self.usual = usual;
        }

        let weeks = due.iter().map(|(region, next)| (*region, next.cut_off));
        let (taken, unsafe_regions) = self.take(Holders::Tablets, weeks.collect())?;
        self.waits.on_tablets.extend(unsafe_regions);
        for (region, mut next) in due.into_iter().filter(|it| taken.contains(&it.0)) {
            next.heard = outlook.heard(region, &self.regions[&region])?;
            self.regions.insert(region, next);
        }

        if is_usual_due {
            // The open work of a region that no member holds must be there for its first tablet.
            let step = self.step_so_far(Holders::Tablets);
            let weeks = former_usual.plus(1)..=self.usual.cut_off;
            let mut periods = outlook.stored.scopes().map_err(from_store)?;
            periods.retain(|it| weeks.contains(&it.week()));
            periods.retain(|it| !step.regions.contains_key(&it.region()));
            outlook.engine.database.carry_from(&periods, &step)?;
        }
        Ok(())
    }

    fn drop_on_depots(&mut self) -> Result<()> {
        let (outlook, mut weeks) = (self.outlook, BTreeMap::new());
        for (&region, progress) in &self.regions {
            let due = outlook.due_on_depots(progress);
            if due > progress.dropped {
                let holders = outlook.holders(progress, due)?;
                let last = holders.iter().map(|it| it.1).fold(due, Week::min);
                weeks.extend((last > progress.dropped).then_some((region, last)));
            }
        }
        let (taken, unsafe_regions) = self.take(Holders::RegionalDepots, weeks.clone())?;
        self.waits.on_depots = unsafe_regions;
        for (region, progress) in self.regions.iter_mut().filter(|it| taken.contains(it.0)) {
            progress.dropped = weeks[region];
        }
        Ok(())
    }

    /// The last period of a region that `holders` are without.
    fn gone(&self, holders: Holders, progress: &Progress) -> Week {
        match holders {
            Holders::RegionalDepots if self.outlook.is_on_regional_depot(progress) => {
                progress.dropped
            }
            _ => progress.cut_off,
        }
    }

    fn step_so_far(&self, holders: Holders) -> AgeingStep {
        let regions = self.regions.iter();
        AgeingStep {
            holders,
            // What this pass has closed is not stated yet.
            closing: Week::of(self.outlook.now).plus(1),
            regions: (regions.map(|it| (it.0.region(), self.gone(holders, it.1)))).collect(),
            others: self.usual.cut_off,
        }
    }

    /// Judges the periods that `holders` are to give up, which in each region are those up to the week that `due` has. Returns the
    /// regions that may take that step, and those in which it is not safe.
    fn take(
        &mut self,
        holders: Holders,
        due: BTreeMap<ScopeId, Week>,
    ) -> Result<(BTreeSet<ScopeId>, BTreeSet<ScopeId>)> {
        let (mut ready, mut unsafe_regions) = (BTreeMap::new(), BTreeSet::new());
        let (outlook, mut step) = (self.outlook, self.step_so_far(holders));
        for (region, last) in due {
            let periods = outlook.periods(region, step.regions[&region.region()], last);
            if self.is_safe(holders, &periods)? {
                step.regions.insert(region.region(), last);
                ready.insert(region, periods);
            } else {
                unsafe_regions.insert(region);
            }
        }

        // The answers have come with late work, which may need more rows. To carry those is a write in these periods too.
        let mut judged = BTreeMap::new();
        for (&region, periods) in &ready {
            judged.insert(region, outlook.engine.database.carry_from(periods, &step)?);
        }
        let mut staying = BTreeSet::new();
        if judged.values().any(|it| it.has_carried) {
            for (&region, periods) in &ready {
                if !self.is_safe(holders, periods)? {
                    unsafe_regions.insert(region);
                    staying.insert(region.region());
                }
            }
        }
        // A region that has counted on one which stays waits for the next pass, which does not count on that.
        loop {
            let count = judged.len();
            judged.retain(|region, judgement| {
                if !judgement.counts_on.is_disjoint(&staying) {
                    staying.insert(region.region());
                }
                !staying.contains(&region.region())
            });
            if judged.len() == count {
                return Ok((judged.into_keys().collect(), unsafe_regions));
            }
        }
    }

    /// Whether `holders` may give up `periods`. A copy that the step destroys cannot count.
    fn is_safe(&mut self, holders: Holders, periods: &[ScopeId]) -> Result<bool> {
        if holders == Holders::Tablets {
            // Even periods that are empty here wait until there is a second depot or a backup, since a tablet may have rows in them.
            if self.has_second_copy.is_none() {
                let beginning = self.outlook.calendar.beginning;
                self.has_second_copy = Some(self.are_safe(holders, &[beginning])?);
            }
            if self.has_second_copy == Some(false) {
                return Ok(false);
            }
        }
        let newest = self.outlook.engine.database.store().snapshot();
        self.are_safe(holders, &heads_in(&newest, periods).map_err(from_store)?)
    }

    fn are_safe(&self, holders: Holders, heads: &[Dependency]) -> Result<bool> {
        let mut safety = self.outlook.engine.network.safety(self.effort);
        if holders == Holders::RegionalDepots {
            safety = safety.on_full_depots();
        }
        let risk = safety.risk_to_heads(heads).map_err(Error::internal)?;
        Ok(risk.is_none())
    }
}
