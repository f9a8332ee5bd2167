//! The head office's part in ageing: it opens, closes and cuts off the periods that are due. `members/src/calendar.rs` has the steps.
//!
//! Nothing is stored but the calendar, so a crash, a restore or another head office costs only time.

mod earlier_rows;
mod steps;
mod sweep;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use siding_members::{Answer, Calendar, Heard, Level, Progress, Roster, listed};
use siding_store::{BlobId, NodeId, ScopeId, ScopeSet, Snapshot, Week, WriterId};
use siding_tables::{Catalog, Database, from_members, from_store};
use siding_values::Result;

use crate::engine::Engine;

/// How long other depots are waited for, to say what they have of one region.
const PATIENCE: Duration = Duration::from_millis(500);

const UNSAFE: &str = "a second depot or a backup";
const UNSAFE_ON_DEPOTS: &str = "a second full depot or a backup";

const RETIRED_EDITS: &str = "This node has edited rows that the head office had retired. The edits stay in siding.conflicts until you dismiss them.";

#[derive(Default)]
pub(crate) struct Ageing {
    /// Held throughout a pass.
    turn: Mutex<()>,
    waits: Mutex<Waits>,
    unsafe_heads: Mutex<earlier_rows::UnsafeHeads>,
    sweep: Mutex<sweep::Sweep>,
    write_archive: OnceLock<Box<WriteArchive>>,
    /// Held throughout `siding.retire`.
    retiring: Mutex<()>,
}

/// Writes a file that can be restored to a path that is free, and verifies it. Its second argument may call that off.
pub type WriteArchive =
    dyn Fn(&Path, &dyn Fn() -> bool) -> std::result::Result<Archived, String> + Send + Sync;

/// What such a file has: all of a snapshot but some large values.
pub struct Archived {
    pub snapshot: Snapshot,
    pub lacking: HashSet<BlobId>,
}

impl Ageing {
    /// `None` while another has it.
    pub fn archivist(&self) -> Option<(&WriteArchive, MutexGuard<'_, ()>)> {
        Some((self.write_archive.get()?, self.retiring.try_lock()?))
    }
}

/// The regions whose next step was not safe at the last pass.
#[derive(Default)]
struct Waits {
    on_tablets: BTreeSet<ScopeId>,
    on_depots: BTreeSet<ScopeId>,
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
    /// The tablets that have yet to hand some region over, each with all that it has held and with its regions now.
    reassigned: Vec<(NodeId, ScopeSet, ScopeSet)>,
    /// Those of both kinds, with their regions.
    depots: Vec<(NodeId, ScopeSet)>,
}

pub(crate) fn start(engine: &Engine) {
    let database = std::sync::Arc::downgrade(&engine.database);
    let carry = move |periods: &BTreeSet<ScopeId>, heard: &dyn Fn(ScopeId, NodeId) -> u64| {
        let Some(database) = database.upgrade() else {
            return false;
        };
        let outcome = database.carry_unheard(periods, heard);
        if let Err(error) = &outcome {
            tracing::warn!(%error, hint = "the period stays until that succeeds; check the disk", "could not keep open work on this tablet as its period leaves");
        }
        outcome.is_ok()
    };
    engine.network.carry_unheard_by(Box::new(carry));
}

impl Engine {
    /// Says how `siding.retire` writes its archive. Call it once, before any session begins.
    pub fn archive_with(&self, write: Box<WriteArchive>) {
        self.ageing.write_archive.get_or_init(|| write);
    }

    /// Takes the steps that are due, if that falls to this node: it does to the full depot that owns the schema.
    pub fn age_on_time(&self, is_cancelled: &dyn Fn() -> bool) -> Result<()> {
        let store = self.database.store();
        let has_calendar = store.snapshot().row_count(siding_members::CALENDAR) > 0;
        if has_calendar && self.database.schema_owner()? == Some(store.node()) {
            self.age(false, is_cancelled)?;
        }
        Ok(())
    }

    /// The same on any full depot. If it `is_asked` to, the sweep does not rest.
    pub(crate) fn age(&self, is_asked: bool, is_cancelled: &dyn Fn() -> bool) -> Result<()> {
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
        self.database.carry_by_new_rules()?;
        if let Some(outlook) = Outlook::of(self)? {
            outlook.take_steps(is_cancelled)?;
        }
        if self.database.schema_owner()? == Some(self.database.store().node())
            && let Some(outlook) = Outlook::of(self)?
        {
            outlook.age_earlier_rows(is_cancelled)?;
        }
        self.sweep(is_asked, is_cancelled)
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

    /// For the status.
    pub fn ageing_warnings(&self) -> Result<Vec<String>> {
        let mut warnings = self.late_steps()?;
        warnings.extend(
            self.network
                .has_retired_edits()
                .then(|| RETIRED_EDITS.to_owned()),
        );
        Ok(warnings)
    }

    /// On a depot: the regions whose rows should have left, or been closed, and what they wait for.
    fn late_steps(&self) -> Result<Vec<String>> {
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
            waits.extend(outlook.wait_of_depots(&progress, progress.dropped.plus(1))?);
            if let Some((week, wait)) = outlook.wait_of_earlier_rows(region)?
                && (week < Week::of(outlook.now) || [UNSAFE, UNSAFE_ON_DEPOTS].contains(&&*wait))
            {
                waits.insert(wait);
            }
            for wait in waits {
                regions.entry(wait).or_default().push(name);
            }
        }
        let warning = |(wait, regions): (String, Vec<&String>)| {
            let remedy = if [UNSAFE, UNSAFE_ON_DEPOTS].contains(&&*wait) {
                " Run `siding backup` on this depot."
            } else {
                ""
            };
            let regions = listed(regions).unwrap_or_default();
            format!("The ageing of old rows in scope {regions} waits for {wait}.{remedy}")
        };
        Ok(regions.into_iter().map(warning).collect())
    }

    pub(crate) fn seconds_now(&self) -> i64 {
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
        let census = directory.census();
        let depots = Vec::from_iter(
            census
                .depots
                .iter()
                .map(|it| (it.node, it.scopes().holdings())),
        );
        Ok(Some(Self {
            engine,
            stored,
            roster,
            calendar,
            now: engine.seconds_now(),
            regions,
            tablets,
            reassigned: directory.reassigned_tablets(),
            depots,
        }))
    }

    pub fn progress(&self, scope: ScopeId) -> Result<Progress> {
        self.roster
            .progress(&self.calendar, scope)
            .map_err(from_members)
    }

    /// The regions that members hold or have held.
    fn known_regions(&self) -> Result<BTreeSet<ScopeId>> {
        let stated = self.roster.stated_regions().map_err(from_members)?;
        Ok(self.regions.keys().copied().chain(stated).collect())
    }

    /// Those of `region` after one week, up to another.
    fn periods(&self, region: ScopeId, after: Week, last: Week) -> Vec<ScopeId> {
        let weeks = self.calendar.weeks_from(after.plus(1));
        Vec::from_iter(
            weeks
                .take_while(|it| *it <= last)
                .map(|it| region.period(it)),
        )
    }

    /// The tablets that may still have periods of a region up to `week`, each with the last that it is known to have dropped.
    fn holders(&self, progress: &Progress, week: Week) -> Result<Vec<(NodeId, Week)>> {
        let Some(region) = progress.region else {
            return Ok(Vec::new());
        };
        let mut holders = Vec::new();
        for &node in self.tablets.get(&region).into_iter().flatten() {
            let dropped = self
                .roster
                .answer(node, region)
                .map_err(from_members)?
                .dropped;
            holders.extend((dropped < week && self.can_answer(node)).then_some((node, dropped)));
        }
        for (node, ever_held, regions) in &self.reassigned {
            if ever_held.contains(region) && !regions.contains(region) && self.can_answer(*node) {
                holders.push((*node, progress.dropped));
            }
        }
        Ok(holders)
    }

    /// What regional depots wait for before they drop a period that has left the tablets, other than its time.
    pub fn wait_of_depots(&self, progress: &Progress, week: Week) -> Result<Option<String>> {
        if week <= progress.dropped || week > self.due_on_depots(progress) {
            return Ok(None);
        }
        let holders = self.holders(progress, week)?;
        let names = holders
            .iter()
            .map(|it| self.roster.name(it.0).map_err(from_members));
        let is_unsafe = progress
            .region
            .is_some_and(|it| self.engine.ageing.waits.lock().on_depots.contains(&it));
        let names = listed(names.collect::<Result<BTreeSet<_>>>()?);
        Ok(names.or(is_unsafe.then(|| UNSAFE_ON_DEPOTS.to_owned())))
    }

    /// The last period that regional depots have held for long enough.
    fn due_on_depots(&self, progress: &Progress) -> Week {
        match self.is_on_regional_depot(progress) {
            true => self.calendar.due_on_depots(self.now).min(progress.cut_off),
            false => Week(0),
        }
    }

    fn is_on_regional_depot(&self, progress: &Progress) -> bool {
        let mut regional = self.depots.iter().filter(|it| it.1 != ScopeSet::Everything);
        (progress.region).is_some_and(|region| regional.any(|it| it.1.contains(region)))
    }

    fn cutting_off(&self, progress: &Progress) -> Result<Option<Progress>> {
        if progress.cut_off >= progress.closed.min(Week::of(self.now)) {
            return Ok(None);
        }
        let answers = self.answers(progress)?;
        Ok(progress.cutting_off(self.now, &answers, |node| self.can_answer(node)))
    }

    /// What this node has of the work in `region`, whose periods it has just looked through. That begins from `progress`.
    fn heard(&self, region: ScopeId, progress: &Progress) -> Result<Heard> {
        let mut latest = BTreeMap::<NodeId, u64>::new();
        for period in self.periods(region, progress.cut_off, self.calendar.last_opened()) {
            for found in self.stored.heads(period, WriterId::MIN..=WriterId::MAX) {
                let (_, head) = found.map_err(from_store)?;
                let time = latest.entry(head.origin.node).or_default();
                *time = head.latest.max(*time);
            }
        }
        // To carry rows was a later write there.
        let store = self.engine.database.store();
        latest.insert(store.node(), (store.options().clock)());

        let tablets = self.tablets.get(&region).into_iter().flatten();
        let depots = self.depots.iter().filter(|it| it.1.contains(region));
        let mut heard = Heard::default();
        for &node in tablets.chain(depots.map(|it| &it.0)) {
            let time = latest.get(&node).copied().filter(|it| *it > 0);
            if let Some(time) = time.or(progress.heard.until(node)) {
                heard.insert(node, time);
            }
        }
        Ok(heard)
    }

    /// How far each of the region's tablets has answered.
    fn answers(&self, progress: &Progress) -> Result<Vec<(NodeId, Answer)>> {
        let Some((region, tablets)) = progress
            .region
            .and_then(|it| self.tablets.get_key_value(&it))
        else {
            return Ok(Vec::new());
        };
        let answer = |node: &NodeId| {
            let answer = self.roster.answer(*node, *region).map_err(from_members)?;
            Ok((*node, answer))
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
            for (node, answer) in self.answers(progress)? {
                if answer.closed < week && self.can_answer(node) {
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
        if progress
            .region
            .is_some_and(|it| self.engine.ageing.waits.lock().on_tablets.contains(&it))
        {
            return Ok(Some(UNSAFE.to_owned()));
        }

        let is_head_office =
            self.engine.database.schema_owner()? == Some(self.engine.database.store().node());
        Ok((!is_head_office).then(|| "the head office".to_owned()))
    }
}
