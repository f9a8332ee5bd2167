//! Which of the rows that are leaving must stay, and where each goes. It is the same on the head office and on a tablet.
//!
//! | A row must stay | It goes to |
//! | --- | --- |
//! | until it is old by its own time, | the period for that time. |
//! | if it has no time, for as long as any row with the key of its scope parent does, | that row's period. |
//! | while its rule's `unless` holds, or a row that outlasts it refers to it, | the period that ends the quarter, where it is judged again. |
//!
//! A row counts as gone by the steps that its own region has taken, and not by the week that was planned for it.

use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use siding_members::{QUARTER, Roster};
use siding_store::{Location, RegionId, RowId, RowKey, ScopeId, ScopeSet, Store, Week};
use siding_values::{Result, bail};

use super::rows::{
    Exceptions, ROWS_AT_ONCE, Referrers, Row, for_portions_of, is_surely_no_region, with_key,
};
use super::{AgeingStep, Holders, Judgement};
use crate::derive::earlier_rows::{Call, call_for, calls};
use crate::errors::{from_members, from_store};
use crate::read::periods::Placing;
use crate::read::snapshot::Snapshot;
use crate::schema::keys::Link;
use crate::schema::retention;
use crate::schema::scopes::{self, DEPTH_MAX};

const LEADERS_AT_ONCE: usize = 1024;
const REMEMBERED_PARENTS_MAX: usize = 50_000;
/// When a row leaves that is in no period.
const NEVER: Week = Week(u16::MAX);

/// How long a row is held.
#[derive(Clone, Copy)]
struct Stay {
    /// It leaves in this week.
    week: Week,
    /// The periods of its region have left up to this one, or do with the step that is being taken.
    gone: Week,
    /// The same without that step.
    gone_already: Week,
    /// Those up to this one have left, or are closed and so do next.
    leaving: Week,
    /// The call that lists it, if it is an earlier row. It leaves when that is answered, which may take any time.
    call: Option<RowId>,
}

impl Stay {
    const LASTING: Self = Self {
        week: NEVER,
        gone: Week(0),
        gone_already: Week(0),
        leaving: Week(0),
        call: None,
    };

    fn has_left(self) -> bool {
        self.week <= self.gone
    }

    /// Whether it ends soon, or has.
    fn is_ending(self) -> bool {
        self.week <= self.leaving
    }

    /// Whether a row that is held for `other` must be carried for the sake of one that is held for this.
    fn outlasts(self, other: Self) -> bool {
        if !other.is_ending() {
            false
        } else if self.call.is_some() {
            self.call != other.call
        } else if self.has_left() {
            false
        } else {
            // Periods that were overdue for closing may yet leave together. If they do not, the cut-off finds the row again.
            other.has_left() || (other.week < self.week && self.week >= other.leaving)
        }
    }
}

/// Works out which rows of one snapshot to carry.
pub(super) struct Carrier<'a> {
    snapshot: &'a Snapshot,
    step: &'a AgeingStep,
    /// This week, if the calendar is known to have run ahead of it.
    pub true_week: Option<Week>,
    /// The foreign keys to rows that age, but for those that give a scope.
    pub links: Vec<Link<'a>>,
    pub calls: Vec<Arc<Call>>,
    exceptions: Exceptions,
    /// The rows that have each key of a scope parent, with their scopes.
    parents: HashMap<Vec<u8>, Vec<(RowKey, ScopeId)>>,
    /// What [`is_surely_no_region`] has said of the scopes of regions that no member has held.
    unheld_periods: RefCell<HashMap<ScopeId, bool>>,
    /// Where each row goes.
    carried: BTreeMap<RowKey, ScopeId>,
    /// The rows whose followers, and all that those refer to, are yet to be seen to.
    queue: Vec<RowKey>,
    /// The rows with no time that are leaving, and that a move of their scope parents would not take along.
    strays: BTreeSet<RowKey>,
    counts_on: BTreeSet<RegionId>,
}

impl<'a> Carrier<'a> {
    /// `None` if no table has ever aged, or this node is no full depot.
    pub fn on_full_depot(snapshot: &'a Snapshot, step: &'a AgeingStep) -> Result<Option<Self>> {
        if *snapshot.stored.holdings() != ScopeSet::Everything {
            return Ok(None);
        }
        Self::new(snapshot, step)
    }

    pub fn new(snapshot: &'a Snapshot, step: &'a AgeingStep) -> Result<Option<Self>> {
        let (stored, catalog) = (&snapshot.stored, snapshot.catalog());
        if Roster::new(stored)
            .calendar()
            .map_err(from_members)?
            .is_none()
        {
            return Ok(None);
        }
        let keys = catalog.tables().flat_map(|it| &it.constraints);
        let mut links = Vec::from_iter(keys.filter_map(|it| catalog.link(it)));
        links.retain(|it| !it.decides_scope() && retention::may_outlast_parent(catalog, it));
        Ok(Some(Self {
            snapshot,
            step,
            true_week: None,
            links,
            calls: calls(stored)?,
            exceptions: Exceptions::default(),
            parents: HashMap::default(),
            unheld_periods: RefCell::default(),
            carried: BTreeMap::new(),
            queue: Vec::new(),
            strays: BTreeSet::new(),
            counts_on: BTreeSet::new(),
        }))
    }

    /// That of the rows in `scope`.
    fn stay_in(&self, scope: ScopeId) -> Result<Stay> {
        let known = &self.snapshot.reader.periods;
        let Some(periods) = known.of(&self.snapshot.stored, scope)? else {
            return Ok(Stay::LASTING);
        };
        let gone_already = match self.step.holders {
            Holders::Tablets => periods.cut_off(),
            Holders::RegionalDepots => periods.dropped(),
        };
        let planned = self.step.regions.get(&scope.region());
        let gone = gone_already.max(*planned.unwrap_or(&self.step.others));
        // A tablet leaves closed periods to the head office.
        let heeds_closings = self.step.holders == Holders::Tablets
            && *self.snapshot.stored.holdings() == ScopeSet::Everything;
        Ok(Stay {
            week: match periods.week_of(scope) {
                Some(_) if periods.region().is_none() && !self.is_unheld_period(scope)? => NEVER,
                Some(week) => week,
                None if periods.is_astray(scope) => Week(0),
                None => NEVER,
            },
            gone,
            gone_already,
            leaving: match heeds_closings {
                true => gone.max(periods.closed()).max(self.step.closing),
                false => gone,
            },
            call: None,
        })
    }

    fn is_unheld_period(&self, scope: ScopeId) -> Result<bool> {
        if let Some(&known) = self.unheld_periods.borrow().get(&scope) {
            return Ok(known);
        }
        let is_period = is_surely_no_region(self.snapshot, scope)?;
        self.unheld_periods.borrow_mut().insert(scope, is_period);
        Ok(is_period)
    }

    /// That of a row where it is stored.
    fn stay_of(&self, row: &Row) -> Result<Stay> {
        let stay = self.stay_in(row.scope)?;
        if stay.week == NEVER
            && let Some(call) = self.call_of(row)?
        {
            let (week, call) = (call.terms.week, Some(call.id));
            return Ok(Stay { week, call, ..stay });
        }
        Ok(stay)
    }

    /// The call that lists a row, or the nearest of its ancestors that has a time.
    fn call_of(&self, row: &Row) -> Result<Option<&Arc<Call>>> {
        if !self.calls.iter().any(|it| it.region == row.scope) {
            return Ok(None);
        }
        let mut ancestor = None::<Row>;
        for _ in 0..DEPTH_MAX {
            let leader = ancestor.as_ref().unwrap_or(row);
            if let Some(due) = leader.due() {
                let listed = (leader.key, &leader.document);
                let call = call_for(&self.calls, &self.snapshot.stored, listed)?.map(|it| it.0);
                // A late write may have made it young again.
                return Ok(call.filter(|it| it.region == row.scope && due <= it.terms.week));
            }
            ancestor = self.followed_by(leader)?;
            if ancestor.as_ref().is_none_or(|it| it.scope != row.scope) {
                break;
            }
        }
        Ok(None)
    }

    fn followed_by(&self, row: &Row) -> Result<Option<Row<'a>>> {
        match row.followed() {
            Some(parent) => Row::read(self.snapshot, parent),
            None => Ok(None),
        }
    }

    /// Keeps those of the rows of `period` that must not leave.
    pub fn judge_period(&mut self, period: ScopeId) -> Result<()> {
        for_portions_of(self.snapshot, period, |keys| {
            self.judge(keys.iter().copied())
        })
    }

    /// The same for the rows of `call`.
    pub fn judge_listed(&mut self, call: &Call) -> Result<()> {
        let mut leaders = call.leaders(&self.snapshot.stored)?.peekable();
        let mut candidates = BTreeSet::new();
        while leaders.peek().is_some() {
            let mut generation = Vec::from_iter(leaders.by_ref().take(LEADERS_AT_ONCE));
            for _ in 0..DEPTH_MAX {
                candidates.extend(&generation);
                generation = (self.snapshot.stored.children(&generation)).map_err(from_store)?;
                generation.sort_unstable();
            }
            if candidates.len() >= ROWS_AT_ONCE {
                self.judge(std::mem::take(&mut candidates))?;
            }
        }
        self.judge(candidates)
    }

    /// Keeps those of `candidates` that are leaving and must not. They are in order.
    pub fn judge(&mut self, candidates: impl IntoIterator<Item = RowKey>) -> Result<()> {
        let (snapshot, catalog) = (self.snapshot, self.snapshot.catalog());
        let ruled = catalog.tables().filter(|it| it.retention.is_some());
        let with_ruled_children = Vec::from_iter(ruled.flat_map(|it| scopes::parent_tables(it)));
        let (mut referrers, mut parents) = (Referrers::by(self.links.clone()), Vec::new());
        Row::read_each(snapshot, &Vec::from_iter(candidates), |row| {
            if self.judge_by_own_values(&row)? {
                referrers.add(&row)?;
                if with_ruled_children.contains(&row.table.oid) {
                    parents.push(row.key);
                }
            }
            Ok(())
        })?;
        let mut children = snapshot.stored.children(&parents).map_err(from_store)?;
        children.retain(|it| (catalog.table(it.table.0)).is_some_and(|it| it.retention.is_some()));
        children.extend(referrers.find(snapshot)?);
        children.sort_unstable();
        children.dedup();
        Row::read_each(snapshot, &children, |row| self.keep_what_it_refers_to(&row))
    }

    /// Keeps a row that is leaving if its time, its scope parent or its exception calls for that. Tells whether it is leaving.
    pub fn judge_by_own_values(&mut self, row: &Row<'a>) -> Result<bool> {
        let stay = self.stay_of(row)?;
        if !stay.is_ending() {
            return Ok(false);
        }
        match row.due() {
            Some(due) => self.keep_if_young(row, stay, due)?,
            None if row.never_leaves(self.snapshot.catalog()) => self.keep(row.key, NEVER)?,
            None => self.note_if_stray(row)?,
        }
        if self.exceptions.hold_for(self.snapshot, row)? {
            self.keep(row.key, NEVER)?;
        }
        Ok(true)
    }

    fn keep_if_young(&mut self, row: &Row, stay: Stay, due: Week) -> Result<()> {
        let by_time = Stay {
            week: due,
            gone: stay.gone.min(self.true_week.unwrap_or(NEVER)),
            call: None,
            ..stay
        };
        if !by_time.outlasts(stay) {
            return Ok(());
        }
        let placing = match due > stay.gone {
            true => Placing::Sort,
            false => Placing::Write,
        };
        match self.period_from(row.scope, due, placing)? {
            Some(period) => self.carry(row.key, period),
            // Its time is too far ahead for any period.
            None => self.keep(row.key, NEVER)?,
        }
        Ok(())
    }

    fn period_from(&self, scope: ScopeId, week: Week, placing: Placing) -> Result<Option<ScopeId>> {
        let (periods, stored) = (&self.snapshot.reader.periods, &self.snapshot.stored);
        periods.choose(stored, (scope, week), None, placing)
    }

    /// The rows that have the key by which `row` takes its scope, each with its own scope.
    fn parents_by_key(&mut self, row: &Row<'a>) -> Result<&[(RowKey, ScopeId)]> {
        let Some((link, key)) = row.scope_key(self.snapshot.catalog()) else {
            return Ok(&[]);
        };
        if !self.parents.contains_key(&key) {
            let mut found = Vec::new();
            for parent in with_key(self.snapshot, &link, &key)? {
                found.extend(Row::read(self.snapshot, parent)?.map(|it| (it.key, it.scope)));
            }
            if self.parents.len() >= REMEMBERED_PARENTS_MAX {
                self.parents.clear();
            }
            self.parents.insert(key.clone(), found);
        }
        Ok(&self.parents[&key])
    }

    fn note_if_stray(&mut self, row: &Row<'a>) -> Result<()> {
        let is_with = |it: &(RowKey, ScopeId)| (Some(it.0), it.1) == (row.followed(), row.scope);
        if !self.parents_by_key(row)?.iter().all(is_with) {
            self.strays.insert(row.key);
        }
        Ok(())
    }

    /// Keeps a stray if one of its parents outlasts it. Tells whether one does.
    fn keep_with_parents(&mut self, row: &Row<'a>) -> Result<bool> {
        let (catalog, stay) = (self.snapshot.catalog(), self.stay_of(row)?);
        // The rows that a rule has put in their periods leave, even once it is unset.
        let has_lapsed_rule = !row.is_follower() && row.table.retention_rule().is_none();
        for (parent, scope) in self.parents_by_key(row)?.to_vec() {
            let parent = Row::read(self.snapshot, parent)?;
            // No key takes a row out of its region (`read/heirs.rs`).
            let Some(parent) = parent.filter(|_| scope.region() == row.scope.region()) else {
                continue;
            };
            if has_lapsed_rule && !retention::ages(catalog, parent.table) {
                continue;
            }
            let (home, keeper) = match self.new_home_of(&parent)? {
                Some(home) => (home, self.stay_in(home)?),
                None => (scope, self.stay_of(&parent)?),
            };
            if !keeper.outlasts(stay) {
                continue;
            }
            match self.followed_by(row)?.filter(|_| row.is_follower()) {
                // It is the child of twins, and can only stay with the one that it follows.
                Some(twin) if self.stay_of(&twin)?.is_ending() => {
                    self.keep(twin.key, keeper.week)?;
                }
                Some(followed) => self.carry(row.key, followed.scope),
                None => self.carry(row.key, home),
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// Where a row is carried to, by itself or with the row that it follows.
    fn new_home_of(&self, row: &Row) -> Result<Option<ScopeId>> {
        let mut ancestor = None::<Row>;
        for _ in 0..DEPTH_MAX {
            let row = ancestor.as_ref().unwrap_or(row);
            if self.carried.contains_key(&row.key) || !row.is_follower() {
                return Ok(self.carried.get(&row.key).copied());
            }
            ancestor = self.followed_by(row)?;
            if ancestor.is_none() {
                break;
            }
        }
        Ok(None)
    }

    /// Keeps the rows that are leaving before this one, and that it refers to.
    pub fn keep_what_it_refers_to(&mut self, row: &Row) -> Result<()> {
        if [ScopeId::DEPOTS, ScopeId::LOCAL].contains(&row.scope) {
            return Ok(());
        }
        let mut stay = self.stay_of(row)?;
        // It may be waiting for its period to close, or be in its parent's for want of one that is late enough.
        stay.week = stay.week.max(row.due().unwrap_or_default());
        self.keep_parents(row, stay)
    }

    /// The same for a row that is held for `keeper`.
    fn keep_parents(&mut self, row: &Row, keeper: Stay) -> Result<()> {
        if keeper.has_left() && keeper.call.is_none() {
            if keeper.week > keeper.gone_already {
                self.counts_on.insert(row.scope.region());
            }
            return Ok(());
        }
        let mut parents = row.referred_to(self.snapshot, &self.links)?;
        parents.extend(row.followed().filter(|_| !row.is_follower()));
        for parent in parents {
            if let Some(parent) = Row::read(self.snapshot, parent)?
                && keeper.outlasts(self.stay_of(&parent)?)
            {
                let until = keeper.call.map_or(keeper.week, |_| NEVER);
                self.keep(parent.key, until)?;
            }
        }
        Ok(())
    }

    /// Whether a row that has this key is leaving.
    pub fn has_leaving_parent(&self, link: &Link, key: &[u8]) -> Result<bool> {
        for parent in with_key(self.snapshot, link, key)? {
            if let Some(parent) = Row::read(self.snapshot, parent)?
                && self.stay_of(&parent)?.is_ending()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Carries a row that is leaving, and is needed at least `until` some week. A follower goes with the ancestor that leads it.
    fn keep(&mut self, mut key: RowKey, until: Week) -> Result<()> {
        for _ in 0..DEPTH_MAX {
            let found = Row::read(self.snapshot, key)?;
            let Some(row) = found.filter(|_| !self.carried.contains_key(&key)) else {
                break;
            };
            let stay = self.stay_of(&row)?;
            if !stay.is_ending() {
                break;
            }
            if row.is_follower()
                && let Some(parent) = self.followed_by(&row)?
            {
                key = parent.key;
                continue;
            }
            // What only regional depots need does not return to the tablets.
            let period = if self.step.holders == Holders::RegionalDepots
                && (stay.gone.plus(1)..NEVER).contains(&until)
            {
                self.period_from(row.scope, until, Placing::Sort)?
            } else {
                let end_of_quarter = Week(stay.leaving.plus(2).0.next_multiple_of(QUARTER));
                self.period_from(row.scope, end_of_quarter, Placing::Write)?
            };
            if let Some(period) = period {
                self.carry(key, period);
            } else if !self.calls.is_empty() {
                // To go on would delete a row that is needed.
                bail!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "no period is open to carry a row to"
                );
            }
            break;
        }
        Ok(())
    }

    fn carry(&mut self, key: RowKey, to: ScopeId) {
        if let Entry::Vacant(entry) = self.carried.entry(key) {
            entry.insert(to);
            self.queue.push(key);
        }
    }

    /// Takes in that a row has changed scope, so that what its family refers to stays as long.
    pub fn note_move(&mut self, key: RowKey) {
        self.queue.push(key);
    }

    /// Sees to a row that stays or has moved, and to its followers: what they refer to must stay as long.
    fn keep_family(&mut self, leader: RowKey) -> Result<()> {
        let Some(row) = Row::read(self.snapshot, leader)? else {
            return Ok(());
        };
        let (home, stay) = match self.carried.get(&leader) {
            Some(&home) => (home, self.stay_in(home)?),
            None => (row.scope, self.stay_of(&row)?),
        };
        let mut generation = vec![leader];
        for _ in 0..DEPTH_MAX {
            let mut followers = Vec::new();
            Row::read_each(self.snapshot, &generation, |row| {
                if row.key == leader || row.is_follower() {
                    self.keep_parents(&row, stay)?;
                    followers.push(row.key);
                } else if self.waits_for_parent(&row, stay)? {
                    self.carry(row.key, home);
                }
                Ok(())
            })?;
            followers.sort_unstable();
            generation = (self.snapshot.stored.children(&followers)).map_err(from_store)?;
            if generation.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Whether a child with a rule of its own has no period for its time, and so must be taken to that of its `parent`. The store
    /// does not do that within a region.
    fn waits_for_parent(&self, row: &Row, parent: Stay) -> Result<bool> {
        let own = self.stay_of(row)?;
        Ok(own.week < parent.week
            && match row.due() {
                Some(due) => {
                    due > own.week && self.period_from(row.scope, due, Placing::Sort)?.is_none()
                }
                None => true,
            })
    }

    /// Keeps all that the rows which are carried so far call for.
    fn complete(&mut self) -> Result<()> {
        loop {
            while let Some(leader) = self.queue.pop() {
                self.keep_family(leader)?;
            }
            for key in std::mem::take(&mut self.strays) {
                if !self.carried.contains_key(&key)
                    && let Some(row) = Row::read(self.snapshot, key)?
                    && !self.keep_with_parents(&row)?
                {
                    // One of its parents may yet be carried.
                    self.strays.insert(key);
                }
            }
            if self.queue.is_empty() {
                return Ok(());
            }
        }
    }

    /// The rows that would be carried, without their followers.
    pub fn into_rows(mut self) -> Result<BTreeSet<RowKey>> {
        self.complete()?;
        Ok(self.carried.into_keys().collect())
    }

    /// The rows go in one transaction, so that none comes back without those that it refers to.
    pub fn commit(mut self, store: &Store) -> Result<Judgement> {
        self.complete()?;
        let has_carried = !self.carried.is_empty();
        if has_carried {
            let mut draft = store.draft(&self.snapshot.stored);
            draft.skip_gate();
            // If a client's move races with this and wins, the row is judged again.
            draft.keep_notes();
            let keys = Vec::from_iter(self.carried.keys().copied());
            Row::read_each(self.snapshot, &keys, |row| {
                let location = self.location_in(self.carried[&row.key], &row)?;
                let moved = draft.correct_location(row.key, &row.document, location);
                moved.map_err(from_store)
            })?;
            store.commit(draft).map_err(from_store)?;
            tracing::info!(
                rows = keys.len(),
                "carried rows that must stay on the tablets to a later period"
            );
        }
        Ok(Judgement {
            has_carried,
            counts_on: self.counts_on,
        })
    }

    fn location_in(&self, scope: ScopeId, row: &Row) -> Result<Location> {
        let (catalog, parent) = (self.snapshot.catalog(), row.followed());
        let mut links = scopes::keys(row.table).filter_map(|it| catalog.link(it));
        let link = links.find(|link| parent.is_some_and(|it| it.table.0 == link.parent.oid));
        match link {
            // The store would take an orphan back to where its parent was deleted. A new parent is found by the key.
            Some(link) if row.is_follower() && self.followed_by(row)?.is_none() => {
                Ok(link.under_nobody(scope))
            }
            _ => Ok(Location { scope, parent }),
        }
    }
}
