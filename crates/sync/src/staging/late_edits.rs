//! Writes to rows that were once unscoped, from a tablet whose scopes they have never lived in.
//!
//! Such a write is honest if the tablet had the row before its table was given a scope rule. If the
//! tablet joined afterwards, it is a thief's, and could fetch any row of any scope. The batch is then
//! refused.
//!
//! Only what the sender answers for is held against it: its own lanes, and cells for places that are
//! behind a head. What it passes on from an older mate counts, and so does its own work on those rows.
//!
//! A live set can delete such rows too. That part of it is [ignored](spare_other_scopes).

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{Cell, Item, NodeId, RowKey, ScopeId, ScopeSet, Store, TableId, Version};

use crate::authority::{Authority, Review};
use crate::error::Result;
use crate::reconcile::sets::{is_within, position};
use crate::staging::payload::StagedRows;

const REFUSAL: &str = "it writes a row of another scope, which was given its scope before this node \
    joined; if its software is not altered, give it that scope for a while with siding.set_scopes";

/// One row, the transaction that took it out of the global scope, and the node that has written it.
type LateEdit = (RowKey, Version, NodeId);

/// The late edits of one transfer.
#[derive(Clone, Default)]
pub(crate) struct LateEdits(BTreeSet<LateEdit>);

/// The tablet that a transfer comes from.
pub(crate) struct Tablet {
    pub node: NodeId,
    pub scopes: ScopeSet,
}

impl LateEdits {
    /// Adds `item` if it is one. `author` has signed the head of its lane.
    pub(crate) fn add(
        &mut self,
        store: &Store,
        sender: &Tablet,
        author: Option<NodeId>,
        item: &Item,
    ) -> Result<()> {
        let key = item.key;
        if key.table < TableId::FIRST_USER || !key.row.is_born_in(ScopeId::GLOBAL) {
            return Ok(());
        }
        let snapshot = store.snapshot();
        if !snapshot.schema().is_scoped(key.table) {
            return Ok(());
        }
        let stored = snapshot.document(key)?;
        let Some(departure) = stored.departure_from(&sender.scopes) else {
            return Ok(());
        };
        if stored.is_deleted() || !item.cells.iter().any(|cell| stored.lacks(cell)) {
            return Ok(());
        }
        let is_behind_head =
            item.place.position <= position(&snapshot, (item.scope, item.place.writer))?;
        match author.filter(|_| !is_behind_head) {
            None => _ = self.0.insert((key, departure, sender.node)),
            // The row may have lived in a scope of the sender's that this node cannot see. Of what
            // the sender does to it there, only a delete reaches the global scope.
            Some(_)
                if !is_within(&sender.scopes, snapshot.holdings())
                    && !edits_in_global_scope(item) => {}
            Some(author) => _ = self.0.insert((key, departure, author)),
        }
        Ok(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes `other` in, and says how much memory that adds.
    pub(crate) fn merge(&mut self, other: Self) -> usize {
        let bytes = 2 * size_of::<LateEdit>() * other.0.len();
        self.0.extend(other.0);
        bytes
    }

    /// Fails if `sender` alone has written some row that it can never have had.
    pub(crate) fn check(&self, sender: NodeId, membership: &dyn Review) -> Result<(), String> {
        let mut departures = BTreeSet::from_iter(self.0.iter().map(|(_, departure, _)| *departure));
        departures.retain(|departure| membership.has_joined_after(sender, *departure));
        let mut mates = BTreeSet::from_iter(self.0.iter().map(|(.., author)| *author));
        mates.retain(|author| !membership.is_same_device(sender, *author));

        let edits = Vec::from_iter(
            self.0
                .iter()
                .filter(|(_, departure, _)| departures.contains(departure)),
        );
        for row in edits.chunk_by(|one, next| one.0 == next.0) {
            if !row.iter().any(|(.., author)| mates.contains(author)) {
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

fn edits_in_global_scope(item: &Item) -> bool {
    let is_edit =
        |cell: &Cell| cell.column.is_location() || (cell.column.is_user() && !cell.erased);
    item.scope == ScopeId::GLOBAL && item.cells.iter().any(is_edit)
}
