//! The head office's part in ageing [earlier rows](crate::derive::earlier_rows): it makes a region's call, and replaces the rows that it lists.
//!
//! What is left to do follows from the store, so a crash costs only time. The replacement is one transaction for each region, so no
//! tablet has a row without those that it refers to. If only its deletes survive a restore, `moving/rescue.rs` inserts the successors again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use siding_store::{
    Dependency, Document, Dot, Location, NodeId, RowId, RowKey, ScopeId, Seq, Successor, Week,
    WriteSet, WriterId,
};
use siding_values::Result;

use super::Database;
use super::carrying::rows::Row;
use super::carrying::{AgeingStep, carry_listed, needed_among};
use super::moving::itinerary::Itinerary;
use super::transaction::Isolation;
use crate::derive::closing::rule_chain;
use crate::derive::earlier_rows::{Call, Terms, calls};
use crate::derive::lost_updates::archive;
use crate::errors::from_store;
use crate::ownership::is_passing;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::identity::stable_hash;
use crate::schema::catalog::{Catalog, Table};
use crate::schema::retention;
use crate::schema::scopes::DEPTH_MAX;

/// With a region's id, a local key. It has a digest of the terms by which this node last looked through that region.
const LOOKED_THROUGH: &[u8] = b"ageing/earlier/";
/// The others wait for the next call.
const LEADERS_IN_A_CALL: usize = 2_000_000;
const LEADERS_AT_ONCE: usize = 1024;
const LOCK_PATIENCE: Duration = Duration::from_secs(1);

/// What the head office knows of one region.
pub struct AgeingRegion<'a> {
    pub scope: ScopeId,
    /// The week of its latest period that has left the tablets.
    pub left: Week,
    /// The members that may have writes there.
    pub holders: &'a [NodeId],
    /// False for one that is too old to hear of a call.
    pub can_answer: &'a dyn Fn(NodeId) -> bool,
}

/// The region's heads as they were when this was first asked about a call, or about none, once those are safe.
pub type SafeHeads<'a> = &'a mut dyn FnMut(Option<RowId>) -> Result<Option<Vec<Dependency>>>;

impl Database {
    /// Takes the next steps for the earlier rows of `region`. Only the schema's owner may.
    ///
    /// `seen` was taken before the holders were listed. So each newcomer is among those that a node had let in before it answered.
    pub fn age_earlier_rows(
        self: &Arc<Self>,
        seen: &siding_store::Snapshot,
        region: &AgeingRegion,
        safe_heads: SafeHeads,
    ) -> Result<()> {
        let store = self.store();
        let terms = Terms {
            caller: (store.node(), store.incarnation()),
            rules: digest_of_rules(Self::catalog_of(seen)),
            week: region.left,
        };
        for call in calls(seen)?.iter().filter(|it| it.region == region.scope) {
            if (call.terms.caller, call.terms.rules) == (terms.caller, terms.rules) {
                if !silent(seen, call, region.holders)?.is_empty() {
                    return Ok(());
                }
                let Some(safe) = safe_heads(Some(call.id))? else {
                    return Ok(());
                };
                match self.replace(call, &safe) {
                    Ok(true) => {}
                    Err(error) if !is_passing(&error) => return Err(error),
                    _ => return Ok(()),
                }
                // A row that was needed just then has been carried under its old id.
                let period = call.region.period(call.terms.week);
                self.carry_from(&[period], &AgeingStep::default())?;
            }
            call.end(store)?;
        }

        let key = [LOOKED_THROUGH, &region.scope.0.to_be_bytes()].concat();
        let digest = stable_hash(&terms).to_be_bytes();
        let is_done = (seen.local(&key).map_err(from_store)?).is_some_and(|it| it == digest);
        if is_done
            || !region.holders.iter().all(|it| (region.can_answer)(*it))
            || safe_heads(None)?.is_none()
        {
            return Ok(());
        }
        let snapshot = self.background_snapshot();
        let mut leaders = old_leaders(&snapshot, region.scope, terms.week)?;
        let has_all = leaders.len() < LEADERS_IN_A_CALL;
        if !leaders.is_empty() {
            let trial = Call::new(store, region.scope, terms, &leaders);
            let needed = needed_among(&snapshot, trial)?;
            leaders.retain(|it| !needed.contains(it));
        }
        if !leaders.is_empty() {
            Call::new(store, region.scope, terms, &leaders).make(store)?;
        }
        if has_all || leaders.is_empty() {
            let mut draft = store.draft(&snapshot.stored);
            draft.skip_gate();
            draft.put_local(&key, &digest);
            store.commit(draft).map_err(from_store)?;
        }
        Ok(())
    }

    /// If `seen` has a call in `region`: the week by which its rows were due, and those of `holders` that have yet to answer.
    pub fn awaited_for_earlier_rows(
        seen: &siding_store::Snapshot,
        region: ScopeId,
        holders: &[NodeId],
    ) -> Result<Option<(Week, Vec<NodeId>)>> {
        let call = calls(seen)?.into_iter().find(|it| it.region == region);
        call.map(|it| Ok((it.terms.week, silent(seen, &it, holders)?)))
            .transpose()
    }

    /// False if it has to be put off.
    fn replace(self: &Arc<Self>, call: &Arc<Call>, safe: &[Dependency]) -> Result<bool> {
        let (store, connection) = (self.store(), self.connect());
        connection.interrupt().set_lock_timeout(Some(LOCK_PATIENCE));
        let transaction = connection.begin(Isolation::ReadCommitted);
        if !transaction.try_hold_schema()? {
            return Ok(false);
        }
        transaction.lock_for_replacing(call)?;
        // The answers have come with late work, which may need some of the rows.
        carry_listed(store, &self.background_snapshot(), call)?;
        let snapshot = self.background_snapshot();
        let catalog = snapshot.catalog();
        if digest_of_rules(catalog) != call.terms.rules {
            return Ok(false);
        }
        let mut replacer = Replacer {
            snapshot: &snapshot,
            call,
            period: call.region.period(call.terms.week),
            safe: safe.iter().map(|it| (it.lane().1, it.position)).collect(),
            draft: store.draft(&snapshot.stored),
            itinerary: Itinerary::in_scope(store, call.region),
            new_parents: BTreeMap::new(),
            timeless: BTreeSet::new(),
            count: 0,
        };
        replacer.draft.skip_gate();
        let mut leaders = Vec::from_iter(call.leaders(&snapshot.stored)?.take(LEADERS_IN_A_CALL));
        // A leader may be the child of another, whose new id it needs.
        let depth = |table: &Arc<Table>| (table.oid, rule_chain(catalog, table).count());
        let depths = HashMap::from_iter(catalog.tables().map(depth));
        leaders.sort_by_key(|it| depths.get(&it.table.0));
        for of_table in leaders.chunk_by(|one, other| one.table == other.table) {
            for some in of_table.chunks(LEADERS_AT_ONCE) {
                replacer.replace_families(some)?;
            }
        }
        let (draft, rows) = replacer.finish()?;
        store.commit(draft).map_err(from_store)?;
        tracing::info!(rows, "aged rows from before their table's rule");
        for table in catalog.tables().filter(|it| retention::ages(catalog, it)) {
            archive::follow_successors(store, table.oid)?;
        }
        Ok(true)
    }
}

fn silent(seen: &siding_store::Snapshot, call: &Call, holders: &[NodeId]) -> Result<Vec<NodeId>> {
    let mut silent = Vec::new();
    for &node in holders {
        silent.extend((!call.is_answered_by(seen, node)?).then_some(node));
    }
    Ok(silent)
}

/// Of all that decides which rows are old, and which follow them.
fn digest_of_rules(catalog: &Catalog) -> u128 {
    let tables = catalog.tables().filter(|it| retention::ages(catalog, it));
    let rules = tables.map(|it| (it.oid, &it.retention, it.scope));
    stable_hash(&Vec::from_iter(rules))
}

/// The rows in `region` itself that are due by `week`, in order.
fn old_leaders(snapshot: &Snapshot, region: ScopeId, week: Week) -> Result<Vec<RowKey>> {
    let (stored, catalog, mut leaders) = (&snapshot.stored, snapshot.catalog(), Vec::new());
    for item in stored.item_keys(region, Dot::MIN..=Dot::MAX) {
        let (place, key) = item.map_err(from_store)?;
        let table = catalog.table(key.table.0);
        let Some(table) = table.filter(|it| it.retention_rule().is_some()) else {
            continue;
        };
        snapshot.check_interrupt()?;
        let row = stored.document(key).map_err(from_store)?;
        // A row has an item for each write that still shows, and one of them has its location.
        let location = row.location_cell_in(region);
        if location.is_some_and(|it| it.place == place) && is_due(table, (key, &row), region, week)
        {
            leaders.push(key);
        }
        if leaders.len() == LEADERS_IN_A_CALL {
            break;
        }
    }
    leaders.sort_unstable();
    Ok(leaders)
}

fn is_due(table: &Table, (key, row): (RowKey, &Document), region: ScopeId, week: Week) -> bool {
    row.is_visible()
        && row.scope() == Some(region)
        && retention::due_of(table, key.row, row).is_some_and(|it| it <= week)
}

/// A leader and its followers, each after its parent.
type Family = Vec<(RowKey, Document)>;

/// Drafts the replacement of the rows of one call.
struct Replacer<'a> {
    snapshot: &'a Snapshot,
    call: &'a Call,
    period: ScopeId,
    /// How far each lane of the region is safe.
    safe: HashMap<WriterId, Seq>,
    draft: WriteSet,
    itinerary: Itinerary<'a>,
    /// For each child with a rule of its own whose parent has been replaced: the parent's new key.
    new_parents: BTreeMap<RowKey, RowKey>,
    /// Such children that have no time, and so leave with their parents. No call has closed them, so they are moved.
    timeless: BTreeSet<RowKey>,
    count: u64,
}

impl Replacer<'_> {
    /// `leaders` are of one table, and in order.
    fn replace_families(&mut self, leaders: &[RowKey]) -> Result<()> {
        self.snapshot.check_interrupt()?;
        let (stored, catalog) = (&self.snapshot.stored, self.snapshot.catalog());
        let Some(table) = catalog.table(leaders[0].table.0) else {
            return Ok(());
        };
        let (mut families, mut ruled_children) = (Vec::<Family>::new(), Vec::new());
        // The family of each row of one generation.
        let mut generation = BTreeMap::new();
        for (&key, row) in leaders
            .iter()
            .zip(stored.documents(leaders).map_err(from_store)?)
        {
            let row = row.map_err(from_store)?;
            if is_due(table, (key, &row), self.call.region, self.call.terms.week) {
                generation.insert(key, families.len());
                families.push(vec![(key, row)]);
            }
        }
        for _ in 0..DEPTH_MAX {
            let parents = std::mem::take(&mut generation);
            let children = stored.children(&Vec::from_iter(parents.keys().copied()));
            let children = children.map_err(from_store)?;
            for (&key, row) in children
                .iter()
                .zip(stored.documents(&children).map_err(from_store)?)
            {
                let row = row.map_err(from_store)?;
                let parent = row.location().and_then(|it| it.parent);
                let found = parent.and_then(|it| parents.get_key_value(&it));
                let Some((&parent, &family)) = found.filter(|_| row.is_visible()) else {
                    continue;
                };
                match catalog.table(key.table.0) {
                    Some(table) if table.retention.is_some() => {
                        ruled_children.push((key, parent));
                        if row.scope() == Some(self.call.region)
                            && retention::due_of(table, key.row, &row).is_none()
                        {
                            self.timeless.insert(key);
                        }
                    }
                    Some(_) => {
                        generation.insert(key, family);
                        families[family].push((key, row));
                    }
                    None => {}
                }
            }
        }

        let mut new_keys = HashMap::default();
        for family in families {
            self.count += family.len() as u64;
            self.replace_family(&family, &mut new_keys)?;
        }
        for (child, parent) in ruled_children {
            self.new_parents
                .extend(new_keys.get(&parent).map(|it| (child, *it)));
        }
        Ok(())
    }

    fn replace_family(
        &mut self,
        family: &Family,
        new_keys: &mut HashMap<RowKey, RowKey>,
    ) -> Result<()> {
        let (stored, (leader, its_row)) = (&self.snapshot.stored, &family[0]);
        let parent_of = |row: &Document| row.location().and_then(|it| it.parent);
        let leaders_parent = self.new_parents.remove(leader).or(parent_of(its_row));
        let at = |parent| Location {
            scope: self.period,
            parent,
        };
        if !family.iter().all(|(key, row)| self.may_replace(*key, row)) {
            // A move is always right, and only leaves more behind.
            let moved = self
                .draft
                .correct_location(*leader, its_row, at(leaders_parent));
            return moved.map_err(from_store);
        }
        for (key, row) in family {
            let parent = parent_of(row).and_then(|it| new_keys.get(&it).copied());
            let successor = Successor {
                key: (stored.successors_key(*key, self.period)).map_err(from_store)?,
                location: at(if key == leader {
                    leaders_parent
                } else {
                    parent
                }),
            };
            new_keys.insert(*key, successor.key);
            self.itinerary.add(*key, self.period, &mut self.draft)?;
            let inserted = self.draft.insert_anew(*key, row, successor, |_| true);
            inserted.map_err(from_store)?;
        }
        Ok(())
    }

    /// The delete erases the other nodes' copies, and late writes of a row that has moved may come from other regions.
    fn may_replace(&self, key: RowKey, row: &Document) -> bool {
        let blobs = self.snapshot.stored.blob_store();
        !row.has_fragments()
            && key.row.is_born_in(self.call.region)
            && row.all_cells().all(|cell| {
                cell.scope == self.call.region
                    && self.safe.get(&cell.place.writer) >= Some(&cell.place.position)
                    && cell.blob(key).is_none_or(|(id, _)| blobs.has(&id))
            })
    }

    /// The store takes the followers of a timeless child along, but no descendant that has a rule.
    fn add_timeless_descendants(&mut self) -> Result<()> {
        let mut generation = Vec::from_iter(self.timeless.iter().copied());
        for _ in 0..DEPTH_MAX {
            let children = self.snapshot.stored.children(&generation);
            generation.clear();
            Row::read_each(self.snapshot, &children.map_err(from_store)?, |row| {
                if row.scope == self.call.region && row.due().is_none() {
                    generation.push(row.key);
                    self.timeless
                        .extend((!row.is_follower()).then_some(row.key));
                }
                Ok(())
            })?;
            generation.sort_unstable();
        }
        Ok(())
    }

    /// Returns the draft, and how many rows it ages.
    fn finish(mut self) -> Result<(WriteSet, u64)> {
        self.add_timeless_descendants()?;
        let children = self.new_parents.keys().chain(&self.timeless);
        for &child in BTreeSet::from_iter(children) {
            let row = self.snapshot.stored.document(child).map_err(from_store)?;
            let Some(mut location) = row.location() else {
                continue;
            };
            location.parent = self.new_parents.get(&child).copied().or(location.parent);
            if self.timeless.contains(&child) {
                location.scope = self.period;
            }
            let moved = self.draft.correct_location(child, &row, location);
            moved.map_err(from_store)?;
        }
        self.itinerary.write(&mut self.draft)?;
        Ok((self.draft, self.count))
    }
}
