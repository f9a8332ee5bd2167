//! Writes to rows that were once unscoped, from a tablet whose scopes they have never lived in.
//!
//! Such a write is honest if the tablet had the row before its table was given a scope rule. If the
//! tablet joined afterwards, it is a thief's, and could fetch any row of any scope. The batch is then
//! refused.
//!
//! Only what the sender answers for is held against it: its own lanes, and cells for places that are
//! behind a head. What it passes on from an older mate counts, and so does its own work on those rows.
//!
//! A mate sees only some of the scopes where a row has lived. So an honest tablet's batch brings the
//! proof that the row came to one of its own: a move has its link, and a delete is given one.
//!
//! A live set can delete such rows too. That part of it is [ignored](spare_other_scopes).

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{
    Departure, Item, Link, NodeId, RowKey, ScopeId, ScopeSet, Snapshot, Store, TableId,
};

use crate::authority::{Authority, Review};
use crate::error::Result;
use crate::reconcile::sets::position;
use crate::staging::payload::StagedRows;

const REFUSAL: &str = "it writes a row of another scope, which was given its scope before this node \
    joined; if its software is not altered, give it that scope for a while with siding.set_scopes";

/// One row, how it left the global scope, and the node that has written it.
type LateEdit = (RowKey, Departure, NodeId);

/// One row, a scope that it has come to, and the node on whose word that rests.
type Stay = (RowKey, ScopeId, NodeId);

/// The late edits of one transfer, and what it says of where such rows have gone.
#[derive(Clone, Default)]
pub(crate) struct LateEdits {
    edits: BTreeSet<LateEdit>,
    /// The sender's scopes are known for sure only with the whole batch, which may widen them.
    stays: BTreeSet<Stay>,
}

/// The tablet that a transfer comes from.
pub(crate) struct Tablet {
    pub node: NodeId,
    pub scopes: ScopeSet,
}

impl LateEdits {
    /// Adds `item` if it is one, or may excuse one. `author` has signed the head of its lane. There is
    /// no `tablet` if the sender holds everything.
    pub(crate) fn add(
        &mut self,
        store: &Store,
        tablet: Option<&Tablet>,
        author: Option<NodeId>,
        item: &Item,
    ) -> Result<()> {
        let key = item.key;
        if key.table < TableId::FIRST_USER || !key.row.is_born_in(ScopeId::GLOBAL) {
            return Ok(());
        }
        if tablet.is_none() && !item.cells.iter().any(|cell| Link::of(cell).is_some()) {
            return Ok(());
        }
        let snapshot = store.snapshot();
        if !snapshot.schema().is_scoped(key.table) {
            return Ok(());
        }
        let stored = snapshot.document(key)?;
        let has_departed = stored.departure_from(&ScopeSet::only([])).is_some();
        if !has_departed || stored.is_deleted() || !item.cells.iter().any(|it| stored.lacks(it)) {
            return Ok(());
        }
        let is_behind_head =
            item.place.position <= position(&snapshot, (item.scope, item.place.writer))?;
        let author = author.filter(|_| !is_behind_head);
        for link in item.cells.iter().filter_map(Link::of) {
            if let Some(sponsor) = link.sponsor().or(author) {
                self.stays.insert((key, link.target(), sponsor));
            }
        }
        if let Some(tablet) = tablet
            && let Some(departure) = stored.departure_from(&tablet.scopes)
        {
            let author = author.unwrap_or(tablet.node);
            self.edits.insert((key, departure, author));
        }
        Ok(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.edits.is_empty() && self.stays.is_empty()
    }

    /// Takes `other` in, and says how much memory that adds.
    pub(crate) fn merge(&mut self, other: Self) -> usize {
        let bytes =
            size_of::<LateEdit>() * other.edits.len() + size_of::<Stay>() * other.stays.len();
        self.edits.extend(other.edits);
        self.stays.extend(other.stays);
        2 * bytes
    }

    /// Fails if `sender` alone has written some row that it can never have had. `group` are those of
    /// all transfers that are merged with this one, and its own.
    ///
    /// A batch leaves out what this node has been sent already. So the proof may have come in another of
    /// the group, or have been merged since this one arrived.
    pub(crate) fn check(
        &self,
        sender: NodeId,
        group: &[&Self],
        snapshot: &Snapshot,
        authority: &dyn Authority,
        membership: &dyn Review,
    ) -> Result<(), String> {
        let mut departures = BTreeSet::from_iter(self.edits.iter().map(|(_, it, _)| *it));
        departures.retain(|departure| membership.has_joined_after(sender, *departure));
        if departures.is_empty() {
            return Ok(());
        }
        let (mut known_nodes, mut known_scopes) = (BTreeMap::new(), BTreeMap::new());
        let mut is_other = |node: NodeId| {
            let find = || !membership.is_same_device(sender, node);
            *known_nodes.entry(node).or_insert_with(find)
        };
        let mut is_own = |scope: ScopeId| {
            *known_scopes.entry(scope).or_insert_with(|| {
                scope != ScopeId::GLOBAL
                    && membership.check_writer(sender, scope).is_ok()
                    && !authority.has_lapsed(&sender, &ScopeSet::only([scope]))
            })
        };

        let mut suspects = BTreeSet::new();
        for (key, departure, _) in &self.edits {
            if departures.contains(departure) {
                suspects.insert(*key);
            }
        }
        for (key, _, author) in group.iter().flat_map(|it| &it.edits) {
            if suspects.contains(key) && is_other(*author) {
                suspects.remove(key);
            }
        }
        for (key, scope, sponsor) in group.iter().flat_map(|it| &it.stays) {
            if suspects.contains(key) && is_own(*scope) && is_other(*sponsor) {
                suspects.remove(key);
            }
        }
        for key in suspects {
            let stored = snapshot.document(key).map_err(|error| error.to_string())?;
            let own_scopes = ScopeSet::only(stored.scopes_visited().filter(|it| is_own(*it)));
            if stored.departure_from(&own_scopes).is_some() && !stored.is_deleted() {
                return Err(REFUSAL.to_owned());
            }
        }
        Ok(())
    }
}

/// Keeps the live sets of `sender` from deleting rows that it can never have had. `parts` are its
/// transfers in one merge.
///
/// Of such a row it has only a stub, and hears only that somebody else has deleted it. So its word
/// counts only along with another node's new head.
pub(crate) fn spare_other_scopes(
    store: &Store,
    authority: &dyn Authority,
    membership: &dyn Review,
    sender: NodeId,
    parts: Vec<&mut StagedRows>,
) -> Result<()> {
    let scopes = authority
        .rights(&sender)
        .map_or(ScopeSet::only([]), |it| it.write);
    if scopes == ScopeSet::Everything {
        return Ok(());
    }
    let snapshot = store.snapshot();
    for (lane, head) in parts.iter().flat_map(|rows| &rows.heads) {
        if lane.0 == ScopeId::GLOBAL
            && head.position > position(&snapshot, *lane)?
            && !membership.is_same_device(sender, head.origin.node)
        {
            return Ok(());
        }
    }
    let mut has_joined_after = BTreeMap::new();
    for live_set in parts.into_iter().flat_map(|rows| &mut rows.live_sets) {
        live_set.spare(&snapshot, |row| {
            let departure = row.departure_from(&scopes).filter(|_| !row.is_deleted());
            departure.is_some_and(|departure| {
                *has_joined_after
                    .entry(departure)
                    .or_insert_with(|| membership.has_joined_after(sender, departure))
            })
        })?;
    }
    Ok(())
}
