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

mod own_inserts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use siding_members::{QUARTER, Roster};
use siding_store::{
    ColumnId, Document, Dot, Location, NotePage, RowKey, ScopeId, ScopeSet, Store, TableId, Week,
};
use siding_values::{Expr, NoSession, Result, SqlState};

use super::Database;
use crate::conflicts::verify::children_of;
use crate::derive::note::Note;
use crate::errors::{from_members, from_store};
use crate::read::locator::key_in;
use crate::read::periods::Placing;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::identity::stable_hash;
use crate::schema::catalog::{Oid, Table};
use crate::schema::keys::Link;
use crate::schema::layout::{Decoder, LazyRow, RowBuffers, evaluate};
use crate::schema::retention;
use crate::schema::scopes::{self, DEPTH_MAX};

/// A local key, with the digest of the rules and keys by which this node last looked through whole tables.
const REVIEWED: &[u8] = b"ageing/reviewed";
/// How many rows' referrers are looked for together.
const CANDIDATES_AT_ONCE: usize = 200_000;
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
        let tables = snapshot
            .catalog()
            .tables()
            .filter(|it| carrier.may_keep_rows_of(it));
        let tables = BTreeSet::from_iter(tables.map(|it| TableId(it.oid)));
        for &period in periods.iter().filter(|_| !tables.is_empty()) {
            let mut candidates = BTreeSet::new();
            for item in snapshot.stored.item_keys(period, Dot::MIN..=Dot::MAX) {
                let (_, key) = item.map_err(from_store)?;
                candidates.extend(tables.contains(&key.table).then_some(key));
                if candidates.len() == CANDIDATES_AT_ONCE {
                    carrier.judge(std::mem::take(&mut candidates))?;
                }
            }
            carrier.judge(candidates)?;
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

    fn background_snapshot(&self) -> Snapshot {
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
    buffers: RowBuffers,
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
            buffers: RowBuffers::default(),
        }))
    }

    /// Whether anything could keep a row of `table` beyond its period.
    fn may_keep_rows_of(&self, table: &Table) -> bool {
        unless_of(table).is_some()
            || self.links.iter().any(|it| it.parent.oid == table.oid)
            || self.has_ruled_children(table)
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

    /// When a row is to leave, if that is soon or has been.
    fn leaving_week(&self, row: &Document) -> Result<Option<Week>> {
        let week = row.scope().map(|it| self.weeks_of(it)).transpose()?;
        Ok(week.map(|it| it.0).filter(|it| *it <= self.last_leaving))
    }

    fn due(&mut self, table: &Table, key: RowKey, row: &Document) -> Option<Week> {
        let (rule, position) = table.retention_rule()?;
        let mut row = LazyRow::new(table, key.row, row, &mut self.buffers);
        rule.due(&row.with(&[position])[position])
    }

    /// Keeps those of `candidates` that are leaving and must not.
    fn judge(&mut self, candidates: BTreeSet<RowKey>) -> Result<()> {
        let (mut leaving, mut referenced) = (Vec::new(), vec![Vec::new(); self.links.len()]);
        for key in candidates {
            let Some((table, row)) = self.read(key)? else {
                continue;
            };
            if self.leaving_week(&row)?.is_none() {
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
        if self.leaving_week(row)?.is_none() {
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
        let Some(scope) = row
            .scope()
            .filter(|it| ![ScopeId::DEPOTS, ScopeId::LOCAL].contains(it))
        else {
            return Ok(());
        };
        let (week, cut_off) = self.weeks_of(scope)?;
        // One whose time is too far ahead for any period is in its parent's.
        let week = week.max(self.due(table, key, row).unwrap_or_default());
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
            parents.extend(self.leaving_week(&its_row)?.map(|it| (parent, it)));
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
                leaving.extend(self.leaving_week(&row)?.map(|week| (key, week)));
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
                .filter(|_| matches!(self.leaving_week(&row), Ok(Some(_))))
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
        &mut self,
        table: &Table,
        key: RowKey,
        row: &Document,
        week: Week,
    ) -> Result<bool> {
        let (own, _) = self.weeks_of(row.scope().unwrap_or(ScopeId::GLOBAL))?;
        Ok(own < week && self.due(table, key, row).is_none_or(|due| due > own))
    }

    /// Tells whether any row was carried. They go in one transaction, so that none comes back without those that it refers to.
    fn commit(mut self, store: &Store) -> Result<bool> {
        while let Some(leader) = self.queue.pop() {
            self.keep_family(leader)?;
        }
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
