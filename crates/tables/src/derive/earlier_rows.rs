//! *Earlier rows* are those of a table that ages which are in their region itself, and not in a period. Mostly they are from before its rule.
//!
//! A move would leave their values on the tablets for good. So the head office replaces them, as it does [closed rows](super::closing):
//!
//! 1. It lists those that are old and need not stay, in a *call*. A node that has the call refuses to write them.
//! 2. Every holder of the region answers, in a write that follows all of its earlier ones (`database/moving/roll_call.rs`).
//! 3. Once those writes are safe, it deletes the rows and inserts their successors in a period that has left (`database/earlier_rows.rs`).
//!
//! A call lists only *leaders*, which are the rows of tables that have a rule. Their followers go with them. A row that turns out to be
//! needed meanwhile is carried like any other, and the call then no longer covers it.
//!
//! ```text
//! table     row            value                                          all in the region, and in postcard's encoding
//! CALLS     any            Terms
//! DETAILS   the call's     its leaders, as runs of successive ids
//!           node, region   the ids of the calls that the node has heard
//! ```
//!
//! Nothing here is signed. A false call makes rows read-only that its writer could have deleted, and a false answer has late edits listed.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use siding_store::{
    ColumnId, Document, Location, NodeId, RowId, RowKey, ScopeId, Snapshot, Store, TableId, Week,
};
use siding_values::Result;

use super::catalog_of;
use super::closing::Signs;
use crate::errors::from_store;
use crate::schema::scopes::DEPTH_MAX;

pub(crate) const CALLS: TableId = TableId(43);
const DETAILS: TableId = TableId(44);
/// A later format takes another column.
const VALUE: ColumnId = ColumnId::FIRST_USER;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// With its incarnation. A depot that is restored may have replaced the rows already, so it needs new answers.
    pub caller: (NodeId, u64),
    /// A digest of the rules by which the rows were chosen.
    pub rules: u128,
    /// The rows were due by this week, and go to its period.
    pub week: Week,
}

/// Each is a row, and how many follow it in its series.
type Runs = Vec<(RowKey, u32)>;

pub(crate) struct Call {
    pub id: RowId,
    pub region: ScopeId,
    pub terms: Terms,
    /// They are read when they are first needed.
    leaders: OnceLock<Runs>,
}

/// The calls in the snapshot with this sequence number, which was the last to be asked about.
#[derive(Default)]
pub(crate) struct KnownCalls(Mutex<(Option<u64>, Vec<Arc<Call>>)>);

/// The calls that `stored` has.
pub(crate) fn calls(stored: &Snapshot) -> Result<Vec<Arc<Call>>> {
    if stored.row_count(CALLS) == 0 {
        return Ok(Vec::new());
    }
    let (sequence, known) = &mut *Signs::of(stored).calls.0.lock();
    if *sequence != Some(stored.sequence()) {
        let mut found = Vec::new();
        for row in stored.rows(CALLS).documents() {
            let (key, row) = row.map_err(from_store)?;
            let (Some(region), Some(terms)) = (row.scope(), decode(&row)) else {
                continue;
            };
            found.push(match known.binary_search_by_key(&key.row, |it| it.id) {
                Ok(position) => Arc::clone(&known[position]),
                Err(_) => Arc::new(Call {
                    id: key.row,
                    region,
                    terms,
                    leaders: OnceLock::new(),
                }),
            });
        }
        (*sequence, *known) = (Some(stored.sequence()), found);
    }
    Ok(known.clone())
}

/// The one of `calls` that lists the leader of a stored row, with that leader.
pub(crate) fn call_for<'a>(
    calls: &'a [Arc<Call>],
    stored: &Snapshot,
    (mut key, row): (RowKey, &Document),
) -> Result<Option<(&'a Arc<Call>, RowKey)>> {
    // A node that has answered can still take the row to another region, by moving its parent. Only to be carried ends that.
    let in_region = |call: &&Arc<Call>| {
        let is_carried = |it: ScopeId| it != call.region && it.shares_region_with(call.region);
        row.has_fragment(call.region) && !row.scope().is_some_and(is_carried)
    };
    if !calls.iter().any(|it| in_region(&it)) {
        return Ok(None);
    }
    let mut location = row.location();
    for _ in 0..DEPTH_MAX {
        let table = catalog_of(stored).table(key.table.0);
        let is_follower = table.is_some_and(|it| it.retention.is_none());
        let Some(parent) = location.and_then(|it| it.parent).filter(|_| is_follower) else {
            break;
        };
        key = parent;
        location = stored.document(key).map_err(from_store)?.location();
    }
    for call in calls.iter().filter(in_region) {
        if call.lists(stored, key)? {
            return Ok(Some((call, key)));
        }
    }
    Ok(None)
}

impl Call {
    /// One that is not stored yet.
    pub fn new(store: &Store, region: ScopeId, terms: Terms, leaders: &[RowKey]) -> Self {
        assert!(leaders.is_sorted(), "runs are found by binary search");
        let mut runs = Runs::new();
        for &leader in leaders {
            match runs.last_mut() {
                Some((first, more)) if Some(leader) == after(*first, *more + 1) => *more += 1,
                _ => runs.push((leader, 0)),
            }
        }
        Self {
            id: store.new_row_id(CALLS, region),
            region,
            terms,
            leaders: runs.into(),
        }
    }

    fn runs(&self, stored: &Snapshot) -> Result<&Runs> {
        if let Some(runs) = self.leaders.get() {
            return Ok(runs);
        }
        let row = stored.document(RowKey::new(DETAILS, self.id));
        let runs = decode(&row.map_err(from_store)?).unwrap_or_default();
        Ok(self.leaders.get_or_init(|| runs))
    }

    fn lists(&self, stored: &Snapshot, leader: RowKey) -> Result<bool> {
        let runs = self.runs(stored)?;
        let run = runs[..runs.partition_point(|it| it.0 <= leader)].last();
        Ok(run.is_some_and(|&(first, more)| {
            let steps = leader.row.counter().wrapping_sub(first.row.counter());
            steps <= more && after(first, steps) == Some(leader)
        }))
    }

    /// In order.
    pub fn leaders(&self, stored: &Snapshot) -> Result<impl Iterator<Item = RowKey>> {
        let runs = self.runs(stored)?.iter();
        Ok(runs.flat_map(|&(first, more)| (0..=more).filter_map(move |it| after(first, it))))
    }

    pub fn make(&self, store: &Store) -> Result<()> {
        let stored = store.snapshot();
        let mut draft = store.draft(&stored);
        draft.skip_gate();
        for (table, value) in [
            (CALLS, encode(&self.terms)),
            (DETAILS, encode(self.runs(&stored)?)),
        ] {
            let key = RowKey::new(table, self.id);
            let inserted = draft.insert(key, Location::of(self.region), [(VALUE, value)]);
            inserted.map_err(from_store)?;
        }
        store.commit(draft).map(drop).map_err(from_store)
    }

    pub fn end(&self, store: &Store) -> Result<()> {
        let stored = store.snapshot();
        let mut draft = store.draft(&stored);
        draft.skip_gate();
        for key in [CALLS, DETAILS].map(|table| RowKey::new(table, self.id)) {
            let seen = stored.document(key).map_err(from_store)?;
            if seen.is_visible() {
                draft.delete(key, &seen, &[]).map_err(from_store)?;
            }
        }
        store.commit(draft).map(drop).map_err(from_store)
    }

    pub fn is_answered_by(&self, stored: &Snapshot, node: NodeId) -> Result<bool> {
        let row = stored.document(answer_row(node, self.region));
        let heard: Vec<RowId> = decode(&row.map_err(from_store)?).unwrap_or_default();
        Ok(node == self.terms.caller.0 || heard.contains(&self.id))
    }
}

/// Says that this node writes no row of `region` that any of `calls` lists.
pub(crate) fn answer(store: &Store, region: ScopeId, calls: &[Arc<Call>]) -> Result<()> {
    let (stored, key) = (store.snapshot(), answer_row(store.node(), region));
    let heard = Vec::from_iter(
        calls
            .iter()
            .filter(|it| it.region == region)
            .map(|it| it.id),
    );
    let seen = stored.document(key).map_err(from_store)?;
    let mut draft = store.draft(&stored);
    draft.skip_gate();
    // Or it could overtake a held batch with the very writes that it stands for.
    draft.depend_on_everything();
    let written = draft.update(key, &seen, Location::of(region), [(VALUE, encode(&heard))]);
    written.map_err(from_store)?;
    store.commit(draft).map(drop).map_err(from_store)
}

fn answer_row(node: NodeId, region: ScopeId) -> RowKey {
    let id = RowId::named(&[b"earlier rows", &node.0, &region.0.to_be_bytes()]);
    RowKey::new(DETAILS, id.born_in(region))
}

/// The row that is so many `steps` later in the series of `first`.
fn after(first: RowKey, steps: u32) -> Option<RowKey> {
    let (series, counter) = first.row.to_parts();
    let row = RowId::from_parts(series, counter.checked_add(steps)?);
    Some(RowKey::new(first.table, row))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("numbers serialise")
}

fn decode<T: serde::de::DeserializeOwned>(row: &Document) -> Option<T> {
    postcard::from_bytes(row.value(VALUE).filter(|_| row.is_visible())?).ok()
}
