//! *Carrying*: a full depot takes the rows that must stay on the tablets out of the periods that are leaving.
//!
//! A row must stay while its rule's `unless` holds, or a row that outlasts it refers to it. It goes to the period that ends the
//! quarter, where it is judged again. That is an ordinary move, so its followers go with it and late edits are forwarded.
//!
//! The rows are found in three ways, and any of them may find a row again:
//!
//! - The head office looks through a period before it closes it, and before it cuts it off.
//! - Every full depot looks at the rows that its merges and clients have written, by their notes. That brings aged rows back.
//! - The head office looks through whole tables once the rules or the foreign keys have changed.

mod unheard;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use siding_members::{QUARTER, Roster};
use siding_store::{
    ColumnId, Document, Dot, Location, NotePage, RowKey, ScopeId, ScopeSet, Store, TableId, Week,
};
use siding_values::{Expr, NoSession, Result, SqlState, bail};

use super::Database;
use crate::conflicts::verify::children_of;
use crate::derive::earlier_rows::{Call, call_for, calls};
use crate::derive::note::Note;
use crate::errors::{from_members, from_store};
use crate::read::locator::key_in;
use crate::read::periods::Placing;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::identity::stable_hash;
use crate::schema::catalog::{Oid, Table};
use crate::schema::keys::Link;
use crate::schema::layout::{Decoder, evaluate};
use crate::schema::retention;
use crate::schema::scopes::{self, DEPTH_MAX};

/// A local key, with the digest of the rules and keys by which this node last looked through whole tables.
const REVIEWED: &[u8] = b"ageing/reviewed";
/// How many rows' referrers are looked for together.
const CANDIDATES_AT_ONCE: usize = 200_000;
const LEADERS_AT_ONCE: usize = 1024;
/// When a row leaves that is in no period.
const NEVER: Week = Week(u16::MAX);

impl Database {
    /// Carries the rows of these `periods` that must stay, and tells whether there were any. If the periods are about to be cut off,
    /// that is up to the week `cut_off`.
    pub fn carry_from(&self, periods: &[ScopeId], cut_off: Option<Week>) -> Result<bool> {
        let snapshot = self.background_snapshot();
        let Some(mut carrier) = Carrier::new(self.store(), &snapshot)? else {
            return Ok(false);
        };
        carrier.cut_off = cut_off.unwrap_or_default();
        for &period in periods {
            carrier.judge_period(period)?;
        }
        carrier.commit(self.store())
    }

    /// Carries the rows that must stay by rules or keys which have changed since the last call, however old those rows are.
    pub fn carry_by_new_rules(&self) -> Result<()> {
        let (store, snapshot) = (self.store(), self.background_snapshot());
        let Some(mut carrier) = Carrier::new(store, &snapshot)? else {
            return Ok(());
        };
        let catalog = snapshot.catalog();
        let tables = Vec::from_iter(
            catalog
                .tables()
                .filter(|it| retention::bears_on_carrying(catalog, it)),
        );
        let rules = Vec::from_iter(tables.iter().map(|it| (it.oid, &it.retention, it.scope)));
        let keys = Vec::from_iter(carrier.links.iter().map(|it| it.constraint.oid));
        let digest = stable_hash(&(rules, keys)).to_be_bytes();
        if snapshot
            .stored
            .local(REVIEWED)
            .map_err(from_store)?
            .is_some_and(|it| it == digest)
        {
            return Ok(());
        }
        for table in tables {
            if !retention::refers_to_aged(catalog, table) && unless_of(table).is_none() {
                continue;
            }
            for row in snapshot.stored.rows(TableId(table.oid)).documents() {
                let (key, row) = row.map_err(from_store)?;
                carrier.keep_if_excepted(table, key, &row)?;
                carrier.keep_what_it_refers_to(table, key, &row)?;
            }
        }
        carrier.commit(store)?;
        let mut draft = store.draft(&snapshot.stored);
        draft.skip_gate();
        draft.put_local(REVIEWED, &digest);
        store.commit(draft).map(drop).map_err(from_store)
    }

    pub(super) fn background_snapshot(&self) -> Snapshot {
        let (interrupt, interpreter) = (self.checker.interrupt(), self.checker.interpreter());
        Snapshot::committed(self.store().snapshot(), interrupt, interpreter)
    }
}

/// Carries the rows that must stay because of the writes which `pages` tell of.
pub(super) fn carry_noted(store: &Store, snapshot: &Snapshot, pages: &[NotePage]) -> Result<()> {
    let Some(mut carrier) = Carrier::new(store, snapshot)? else {
        return Ok(());
    };
    let (catalog, mut moved) = (snapshot.catalog(), BTreeSet::new());
    // Whether each key of a parent is that of a row which is leaving. Few are, and many children share one.
    let mut is_leaving = HashMap::<&[u8], bool>::default();
    for note in pages
        .iter()
        .flat_map(NotePage::notes)
        .filter_map(Note::decode)
    {
        match note {
            Note::Ageing(key) => {
                let Some((table, row)) = carrier.read(key)? else {
                    continue;
                };
                carrier.keep_if_excepted(table, key, &row)?;
                if row.cell(ColumnId::RELOCATION).is_some() {
                    carrier.queue.push(key);
                    moved.insert(key);
                }
            }
            Note::Child {
                constraint,
                key,
                row,
                ..
            } if !key.is_empty() => {
                let link = catalog.any_link_by_oid(constraint);
                let Some(link) = link.filter(|it| retention::may_outlast_parent(catalog, it))
                else {
                    continue;
                };
                if !is_leaving.contains_key(key) {
                    is_leaving.insert(key, !carrier.leaving_parents(&link, key)?.is_empty());
                }
                let child = link.child.key(row);
                if is_leaving[key]
                    && let Some((table, row)) = carrier.read(child)?
                {
                    carrier.keep_what_it_refers_to(table, child, &row)?;
                }
            }
            _ => {}
        }
    }
    // A late move may have beaten the one that carried a row.
    carrier.judge(moved)?;
    carrier.commit(store).map(drop)
}

/// Carries the rows of `call` that must stay.
pub(super) fn carry_listed(store: &Store, snapshot: &Snapshot, call: &Call) -> Result<()> {
    let Some(mut carrier) = Carrier::new(store, snapshot)? else {
        return Ok(());
    };
    carrier.judge_listed(call)?;
    carrier.commit(store).map(drop)
}

/// The leaders that would have to be carried if `call` were made.
pub(super) fn needed_among(
    store: &Store,
    snapshot: &Snapshot,
    call: Call,
) -> Result<BTreeSet<RowKey>> {
    let call = Arc::new(call);
    let Some(mut carrier) = Carrier::new(store, snapshot)? else {
        return Ok(call.leaders(&snapshot.stored)?.collect());
    };
    carrier.calls.push(Arc::clone(&call));
    carrier.judge_listed(&call)?;
    carrier.keep_families()?;
    Ok(carrier.carried.into_keys().collect())
}

/// The rows that must stay when `periods` are retired: those that are `incomplete`, those of `judged` that are needed, and all that goes with them.
pub(super) fn not_to_be_retired(
    store: &Store,
    snapshot: &Snapshot,
    (periods, judged): (&Arc<BTreeSet<ScopeId>>, &[ScopeId]),
    incomplete: impl Iterator<Item = RowKey>,
    check: &dyn Fn() -> Result<()>,
) -> Result<BTreeSet<RowKey>> {
    let Some(mut carrier) = Carrier::new(store, snapshot)? else {
        return Ok(BTreeSet::new());
    };
    let catalog = snapshot.catalog();
    let keys = catalog.tables().flat_map(|it| &it.constraints);
    // The tables that only depots have count too.
    carrier.links = Vec::from_iter(keys.filter_map(|it| catalog.link(it)));
    (carrier.links).retain(|it| !it.decides_scope() && retention::ages(catalog, it.parent));
    carrier.calls.clear();
    carrier.retiring = Some(Arc::clone(periods));
    for &period in judged {
        check()?;
        carrier.judge_period(period)?;
    }
    for key in incomplete {
        carrier.keep(key)?;
    }
    carrier.keep_families()?;
    let leaders = carrier.carried.keys().copied().collect();
    Ok(carrier.families(leaders)?.into_iter().collect())
}

fn unless_of(table: &Table) -> Option<&str> {
    table.retention.as_ref()?.unless.as_deref()
}

/// Works out which rows of one snapshot to carry.
struct Carrier<'a> {
    snapshot: &'a Snapshot,
    /// The last period that is leaving: it is closed, or due to be. That goes by the clock, so no write slips in between a carry and the closing.
    last_leaving: Week,
    /// The periods up to this one count as cut off, besides those that are.
    cut_off: Week,
    /// The foreign keys to rows that age, but for those that give a scope.
    links: Vec<Link<'a>>,
    /// Each table's `unless`, with what reads its inputs. `None` if it cannot be bound.
    exceptions: HashMap<Oid, Option<(Expr, Decoder)>>,
    /// Where each row goes.
    carried: BTreeMap<RowKey, ScopeId>,
    /// The rows whose followers, and all that those refer to, are yet to be seen to.
    queue: Vec<RowKey>,
    calls: Vec<Arc<Call>>,
    /// If rows are judged for `siding.retire`: its periods. They then count as one, and no other as leaving.
    retiring: Option<Arc<BTreeSet<ScopeId>>>,
}

impl<'a> Carrier<'a> {
    /// `None` if nothing ages, or this node is no full depot.
    fn new(store: &Store, snapshot: &'a Snapshot) -> Result<Option<Self>> {
        if *snapshot.stored.holdings() != ScopeSet::Everything {
            return Ok(None);
        }
        Self::on_any_node(store, snapshot)
    }

    fn on_any_node(store: &Store, snapshot: &'a Snapshot) -> Result<Option<Self>> {
        let (stored, catalog) = (&snapshot.stored, snapshot.catalog());
        if catalog.tables().all(|it| it.retention.is_none()) {
            return Ok(None);
        }
        let Some(calendar) = Roster::new(stored).calendar().map_err(from_members)? else {
            return Ok(None);
        };
        let due = Week::of(((store.options().clock)() / 1_000_000) as i64).plus(1);
        // A period to carry to must be open, even if the head office has long been down.
        let latest = Week(calendar.last_opened().0.saturating_sub(QUARTER + 2));
        let keys = catalog.tables().flat_map(|it| &it.constraints);
        let mut links = Vec::from_iter(keys.filter_map(|it| catalog.link(it)));
        links.retain(|it| !it.decides_scope() && retention::may_outlast_parent(catalog, it));
        Ok(Some(Self {
            snapshot,
            last_leaving: due.min(latest),
            cut_off: Week(0),
            links,
            exceptions: HashMap::default(),
            carried: BTreeMap::new(),
            queue: Vec::new(),
            calls: calls(stored)?,
            retiring: None,
        }))
    }

    /// Those of which anything could keep a row beyond its period.
    fn tables_to_judge(&self) -> BTreeSet<TableId> {
        let tables = self.snapshot.catalog().tables().filter(|table| {
            unless_of(table).is_some()
                || self.links.iter().any(|it| it.parent.oid == table.oid)
                || self.has_ruled_children(table)
        });
        tables.map(|it| TableId(it.oid)).collect()
    }

    fn has_ruled_children(&self, table: &Table) -> bool {
        let mut ruled = self
            .snapshot
            .catalog()
            .tables()
            .filter(|it| it.retention.is_some());
        ruled.any(|it| scopes::parent_tables(it).any(|parent| parent == table.oid))
    }

    /// A row that is visible.
    fn read(&self, key: RowKey) -> Result<Option<(&'a Arc<Table>, Document)>> {
        self.snapshot.check_interrupt()?;
        let row = self.snapshot.stored.document(key).map_err(from_store)?;
        let table = self.snapshot.catalog().table(key.table.0);
        Ok(table.filter(|_| row.is_visible()).map(|table| (table, row)))
    }

    /// The week in which `scope` leaves the tablets, and the last in which a period of its region has.
    fn weeks_of(&self, scope: ScopeId) -> Result<(Week, Week)> {
        if let Some(retiring) = &self.retiring {
            let week = if retiring.contains(&scope) {
                self.last_leaving
            } else {
                NEVER
            };
            return Ok((week, self.last_leaving));
        }
        let periods = self
            .snapshot
            .reader
            .periods
            .of(&self.snapshot.stored, scope)?;
        Ok(periods.map_or((NEVER, Week(0)), |it| {
            (
                it.week_of(scope).unwrap_or(NEVER),
                it.cut_off().max(self.cut_off),
            )
        }))
    }

    /// The same for a row, which may be an earlier one that a call lists.
    fn weeks_of_row(&self, key: RowKey, row: &Document) -> Result<(Week, Week)> {
        let (week, cut_off) = self.weeks_of(row.scope().unwrap_or(ScopeId::GLOBAL))?;
        if let Some((call, leader)) = call_for(&self.calls, &self.snapshot.stored, (key, row))?
            && row.scope() == Some(call.region)
            && let Some((table, its_row)) = self.read(leader)?
            // A late write may have made it young again.
            && retention::due_of(table, leader.row, &its_row).is_some_and(|it| it <= call.terms.week)
        {
            return Ok((call.terms.week, cut_off));
        }
        Ok((week, cut_off))
    }

    /// When a row is to leave, if that is soon or has been.
    fn leaving_week(&self, key: RowKey, row: &Document) -> Result<Option<Week>> {
        let (week, _) = self.weeks_of_row(key, row)?;
        Ok(Some(week).filter(|it| *it <= self.last_leaving))
    }

    /// Keeps those of the rows of `period` that must not leave.
    fn judge_period(&mut self, period: ScopeId) -> Result<()> {
        let (tables, mut candidates) = (self.tables_to_judge(), BTreeSet::new());
        if tables.is_empty() {
            return Ok(());
        }
        for item in self.snapshot.stored.item_keys(period, Dot::MIN..=Dot::MAX) {
            let (_, key) = item.map_err(from_store)?;
            candidates.extend(tables.contains(&key.table).then_some(key));
            if candidates.len() == CANDIDATES_AT_ONCE {
                self.judge(std::mem::take(&mut candidates))?;
            }
        }
        self.judge(candidates)
    }

    /// These leaders, which are in order, and their followers.
    fn families(&self, mut generation: Vec<RowKey>) -> Result<Vec<RowKey>> {
        let (catalog, mut rows) = (self.snapshot.catalog(), Vec::new());
        for _ in 0..DEPTH_MAX {
            rows.extend(&generation);
            generation = (self.snapshot.stored.children(&generation)).map_err(from_store)?;
            generation.retain(|key| {
                catalog
                    .table(key.table.0)
                    .is_some_and(|it| it.retention.is_none())
            });
            generation.sort_unstable();
        }
        Ok(rows)
    }

    /// The same for the rows of `call`.
    fn judge_listed(&mut self, call: &Call) -> Result<()> {
        let tables = self.tables_to_judge();
        let mut leaders = call.leaders(&self.snapshot.stored)?.peekable();
        let mut candidates = BTreeSet::new();
        while leaders.peek().is_some() && !tables.is_empty() {
            let rows = self.families(leaders.by_ref().take(LEADERS_AT_ONCE).collect())?;
            candidates.extend(rows.iter().filter(|it| tables.contains(&it.table)));
            if candidates.len() >= CANDIDATES_AT_ONCE {
                self.judge(std::mem::take(&mut candidates))?;
            }
        }
        self.judge(candidates)
    }

    /// Keeps those of `candidates` that are leaving and must not.
    fn judge(&mut self, candidates: BTreeSet<RowKey>) -> Result<()> {
        let (mut leaving, mut referenced) = (Vec::new(), vec![Vec::new(); self.links.len()]);
        for key in candidates {
            let Some((table, row)) = self.read(key)? else {
                continue;
            };
            if self.leaving_week(key, &row)?.is_none() {
                continue;
            }
            self.keep_if_excepted(table, key, &row)?;
            leaving.push(key);
            for (link, values) in self.links.iter().zip(&mut referenced) {
                if link.parent.oid == table.oid {
                    let row = Decoder::new(table, &link.key.parent_columns).row(key.row, &row)?;
                    values.push(link.referenced(&row));
                }
            }
        }
        let mut referrers = self
            .snapshot
            .stored
            .children(&leaving)
            .map_err(from_store)?;
        let catalog = self.snapshot.catalog();
        referrers.retain(|it| {
            catalog
                .table(it.table.0)
                .is_some_and(|it| it.retention.is_some())
        });
        for (link, mut values) in self.links.iter().zip(referenced) {
            values.retain(|values| !values.iter().any(|it| it.is_null()));
            let children = children_of(self.snapshot, *link, &values)?;
            referrers.extend(children.into_iter().map(|it| link.child.key(it)));
        }
        for key in referrers {
            if let Some((table, row)) = self.read(key)? {
                self.keep_what_it_refers_to(table, key, &row)?;
            }
        }
        Ok(())
    }

    fn keep_if_excepted(
        &mut self,
        table: &'a Arc<Table>,
        key: RowKey,
        row: &Document,
    ) -> Result<()> {
        let Some(sql) = unless_of(table) else {
            return Ok(());
        };
        if self.leaving_week(key, row)?.is_none() {
            return Ok(());
        }
        if !self.exceptions.contains_key(&table.oid) {
            let interpreter = self.snapshot.reader.interpreter.as_ref();
            let bound = match interpreter.map(|it| it.bind_condition(table, sql)) {
                Some(Err(error)) if error.state == SqlState::ADMIN_SHUTDOWN => return Err(error),
                outcome => outcome.and_then(Result::ok),
            };
            let with_decoder = |it: Expr| {
                let decoder = Decoder::new(table, &Vec::from_iter(it.columns()));
                (it, decoder)
            };
            self.exceptions.insert(table.oid, bound.map(with_decoder));
        }
        // A row of which there is no telling stays.
        let holds = self
            .exceptions
            .get_mut(&table.oid)
            .and_then(Option::as_mut)
            .is_none_or(|(condition, decoder)| {
                let verdict = decoder
                    .row(key.row, row)
                    .and_then(|it| evaluate(condition, &it, &NoSession));
                verdict.map_or(true, |it| it.is_true())
            });
        if holds { self.keep(key) } else { Ok(()) }
    }

    /// Keeps the rows that are leaving before this one, and that it refers to.
    fn keep_what_it_refers_to(
        &mut self,
        table: &'a Arc<Table>,
        key: RowKey,
        row: &Document,
    ) -> Result<()> {
        let is_off_tablets = |it| [ScopeId::DEPOTS, ScopeId::LOCAL].contains(&it);
        if row
            .scope()
            .is_none_or(|it| is_off_tablets(it) && self.retiring.is_none())
        {
            return Ok(());
        }
        let (week, cut_off) = self.weeks_of_row(key, row)?;
        // One whose time is too far ahead for any period is in its parent's.
        let week = week.max(retention::due_of(table, key.row, row).unwrap_or_default());
        self.keep_parents((table, key, row), (week, cut_off))
    }

    /// The same for a row that leaves in `week`, in a region that is cut off up to `cut_off`.
    fn keep_parents(
        &mut self,
        (table, key, row): (&'a Arc<Table>, RowKey, &Document),
        (week, cut_off): (Week, Week),
    ) -> Result<()> {
        if week <= cut_off {
            return Ok(());
        }
        let mut parents = Vec::new();
        if table.retention.is_some()
            && let Some(parent) = row.location().and_then(|it| it.parent)
            && let Some((_, its_row)) = self.read(parent)?
        {
            parents.extend(self.leaving_week(parent, &its_row)?.map(|it| (parent, it)));
        }
        for link in self.links.iter().filter(|it| it.child.oid == table.oid) {
            if let Some(parent_key) = key_in(link, key.row, row)? {
                parents.extend(self.leaving_parents(link, &parent_key)?);
            }
        }
        for (parent, its_week) in parents {
            // Periods that are overdue for closing may yet leave together. If they do not, the cut-off finds this row again.
            if its_week < week && (week >= self.last_leaving || its_week <= cut_off) {
                self.keep(parent)?;
            }
        }
        Ok(())
    }

    /// The rows that have this key and are leaving, each with its week.
    fn leaving_parents(&self, link: &Link, key: &[u8]) -> Result<Vec<(RowKey, Week)>> {
        let mut leaving = Vec::new();
        for parent in self.snapshot.parents(link, key)? {
            let key = link.parent.key(parent);
            if let Some((_, row)) = self.read(key)? {
                leaving.extend(self.leaving_week(key, &row)?.map(|week| (key, week)));
            }
        }
        Ok(leaving)
    }

    /// Carries a row that is leaving. One with no rule of its own goes with the ancestor that has one.
    fn keep(&mut self, mut key: RowKey) -> Result<()> {
        for _ in 0..DEPTH_MAX {
            let found = self.read(key)?.filter(|_| !self.carried.contains_key(&key));
            let Some((table, row)) = found else {
                break;
            };
            let Some(location) = row
                .location()
                .filter(|_| matches!(self.leaving_week(key, &row), Ok(Some(_))))
            else {
                break;
            };
            if let Some(parent) = location.parent.filter(|_| table.retention.is_none()) {
                key = parent;
                continue;
            }
            let end_of_quarter = Week(self.last_leaving.plus(2).0.next_multiple_of(QUARTER));
            let (periods, stored) = (&self.snapshot.reader.periods, &self.snapshot.stored);
            if let Some(period) = periods.choose(
                stored,
                (location.scope, end_of_quarter),
                None,
                Placing::Write,
            )? {
                self.carried.insert(key, period);
                self.queue.push(key);
            } else if self.retiring.is_some() || !self.calls.is_empty() {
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

    /// Sees to a row that stays or has moved, and to its followers: what they refer to must stay as long.
    fn keep_family(&mut self, leader: RowKey) -> Result<()> {
        let Some(scope) = self.read(leader)?.and_then(|(_, row)| row.scope()) else {
            return Ok(());
        };
        let home = self.carried.get(&leader).copied().unwrap_or(scope);
        let (weeks, mut generation) = (self.weeks_of(home)?, vec![leader]);
        for _ in 0..DEPTH_MAX {
            let mut followers = Vec::new();
            for key in generation {
                let Some((table, row)) = self.read(key)? else {
                    continue;
                };
                if key == leader || table.retention.is_none() {
                    self.keep_parents((table, key, &row), weeks)?;
                    followers.push(key);
                } else if self.waits_for_parent(table, key, &row, weeks.0)?
                    && !self.carried.contains_key(&key)
                {
                    self.carried.insert(key, home);
                    self.queue.push(key);
                }
            }
            followers.sort_unstable();
            generation = self
                .snapshot
                .stored
                .children(&followers)
                .map_err(from_store)?;
            if generation.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Whether a child with a rule of its own has no period for its time, and so must be taken to its parent's, which leaves in
    /// `week`. The store does not do that within a region.
    fn waits_for_parent(
        &self,
        table: &Table,
        key: RowKey,
        row: &Document,
        week: Week,
    ) -> Result<bool> {
        let (own, _) = self.weeks_of_row(key, row)?;
        Ok(own < week && retention::due_of(table, key.row, row).is_none_or(|due| due > own))
    }

    fn keep_families(&mut self) -> Result<()> {
        while let Some(leader) = self.queue.pop() {
            self.keep_family(leader)?;
        }
        Ok(())
    }

    /// Tells whether any row was carried. They go in one transaction, so that none comes back without those that it refers to.
    fn commit(mut self, store: &Store) -> Result<bool> {
        self.keep_families()?;
        if self.carried.is_empty() {
            return Ok(false);
        }
        let mut draft = store.draft(&self.snapshot.stored);
        draft.skip_gate();
        // If a client's move races with this and wins, the row is judged again.
        draft.keep_notes();
        for (&key, &scope) in &self.carried {
            if let Some((_, row)) = self.read(key)?
                && let Some(location) = row.location()
            {
                draft
                    .correct_location(key, &row, Location { scope, ..location })
                    .map_err(from_store)?;
            }
        }
        store.commit(draft).map_err(from_store)?;
        tracing::info!(
            rows = self.carried.len(),
            "carried rows that must stay on the tablets to a later period"
        );
        Ok(true)
    }
}
