//! What the ageing of earlier rows needs of the fleet: who must answer, and what is safe. `tables/src/derive/earlier_rows.rs` has the idea.

use std::collections::{BTreeMap, BTreeSet};

use siding_members::{Progress, listed};
use siding_net::{Effort, heads_in};
use siding_store::{Dependency, NodeId, RowId, ScopeId, Week};
use siding_tables::{AgeingRegion, Database, from_members, from_store};
use siding_values::{Error, Result};

use super::{Outlook, PATIENCE, UNSAFE, UNSAFE_ON_DEPOTS};

/// For each region: the heads that were not safe at the last pass, and the call that waits for them. A busy region's latest never are.
pub(super) type UnsafeHeads = BTreeMap<ScopeId, (Option<RowId>, Vec<Dependency>)>;

impl Outlook<'_> {
    pub(super) fn age_earlier_rows(&self, is_cancelled: &dyn Fn() -> bool) -> Result<()> {
        let (engine, database) = (self.engine, &self.engine.database);
        let effort = Effort {
            is_cancelled,
            ..Effort::of(PATIENCE)
        };
        let regions = self.known_regions()?.into_iter();
        for region in regions.take_while(|_| !is_cancelled()) {
            let progress = self.progress(region)?;
            let weeks = self.calendar.weeks_from(Week(0));
            let past = weeks.take_while(|it| *it <= progress.cut_off);
            let Some(left) = past.filter(|it| region.period(*it) != region).last() else {
                continue;
            };
            let mut safe_heads = |call| {
                let waiting = engine.ageing.unsafe_heads.lock().get(&region).cloned();
                let heads = match waiting {
                    Some((waiter, heads)) if waiter == call => heads,
                    _ => heads_in(&self.stored, [&region]).map_err(from_store)?,
                };
                let mut safety = engine.network.safety(effort);
                if self.may_depots_drop(&progress) {
                    safety = safety.on_full_depots();
                }
                let risk = safety.risk_to_heads(&heads).map_err(Error::internal)?;
                let mut unsafe_heads = engine.ageing.unsafe_heads.lock();
                if risk.is_some() {
                    unsafe_heads.insert(region, (call, heads));
                    return Ok(None);
                }
                unsafe_heads.remove(&region);
                Ok(Some(heads))
            };
            let holders = self.writers_in(region);
            let region = AgeingRegion {
                scope: region,
                left,
                holders: &holders,
                can_answer: &|node| self.can_answer(node),
            };
            database.age_earlier_rows(&self.stored, &region, &mut safe_heads)?;
        }
        Ok(())
    }

    /// If so, the replacement may erase the regional depots' copies, and those cannot count.
    fn may_depots_drop(&self, progress: &Progress) -> bool {
        self.calendar.depot_weeks.is_some() || progress.dropped > Week(0)
    }

    /// The members that hold `region`, and the tablets that have yet to hand it over.
    fn writers_in(&self, region: ScopeId) -> Vec<NodeId> {
        let mut nodes = self.tablets.get(&region).cloned().unwrap_or_default();
        let depots = self.depots.iter().filter(|it| it.1.contains(region));
        let reassigned = self.reassigned.iter().filter(|it| it.1.contains(region));
        nodes.extend(depots.map(|it| it.0).chain(reassigned.map(|it| it.0)));
        nodes
    }

    /// If some of the earlier rows of `region` are closed: the week in which they were due to leave, and what they wait for.
    pub fn wait_of_earlier_rows(&self, region: ScopeId) -> Result<Option<(Week, String)>> {
        let writers = self.writers_in(region);
        let awaited = Database::awaited_for_earlier_rows(&self.stored, region, &writers)?;
        let Some((week, silent)) = awaited else {
            return Ok(None);
        };
        let names = silent
            .iter()
            .map(|it| self.roster.name(*it).map_err(from_members));
        let names = listed(names.collect::<Result<BTreeSet<_>>>()?);
        let is_unsafe = self.engine.ageing.unsafe_heads.lock().contains_key(&region);
        let otherwise = match (is_unsafe, self.may_depots_drop(&self.progress(region)?)) {
            (true, true) => UNSAFE_ON_DEPOTS,
            (true, false) => UNSAFE,
            (false, _) => "the head office",
        };
        Ok(Some((week, names.unwrap_or_else(|| otherwise.to_owned()))))
    }
}
