//! The places whose writes a salvage has saved, although no head of its node covers them any more.
//!
//! When a lane goes back (`kept_heads.rs`), what can be read of the rest gets new places. Another damaged node that has lost
//! those writes gets them with its copy, and could not tell that from its heads or its items. So the commit that gives the new
//! places also names the old ones, with those between them that are known to have been overwritten.
//!
//! The originals can still come from their authors, at dots that no head covers. Only a row's tombstone could then tell that its
//! delete has seen them. So a second row names those authors, and collection waits for them (`gc/ahead.rs`).
//!
//! ```text
//! row: named after the scope, and living in it     a column for each salvage: its old places there
//! the same, under another name                     a column for each salvage: its `Originals` there
//! ```
//!
//! No row is shown or removed on the word of either. The first only decides what is listed as lost (`losses.rs`).

use serde::{Deserialize, Serialize};
use siding_crdt::{DotSet, Location, NodeId, RowId, RowKey, ScopeId, Seq, VersionVector, WriterId};
use siding_disk::Result;

use crate::input::write_set::WriteSet;
use crate::read::snapshot::Snapshot;
use crate::repair::holes::{RANGES_MAX, column_of_salvage, places_named_by};
use crate::repair::losses::LOSSES;
use crate::store::Store;

fn row_of(scope: ScopeId) -> RowKey {
    let name = RowId::named(&[b"reannounced", &scope.0.to_be_bytes()]);
    RowKey::new(LOSSES, name)
}

fn row_of_originals(scope: ScopeId) -> RowKey {
    let name = RowId::named(&[b"originals", &scope.0.to_be_bytes()]);
    RowKey::new(LOSSES, name)
}

/// One writer's work in a scope, as far as a salvage has given it new places.
#[derive(Serialize, Deserialize)]
struct Originals {
    writer: WriterId,
    node: NodeId,
    last: Seq,
}

impl Snapshot {
    /// The writers, with their nodes, whose originals have yet to come in `scope`. Only salvages after the time `since` count.
    pub(crate) fn awaited_authors(
        &self,
        scope: ScopeId,
        since: u64,
    ) -> Result<Vec<(WriterId, NodeId)>> {
        let mut authors = Vec::new();
        if !self.has_had_losses() {
            return Ok(authors);
        }
        for cell in self.row_in(row_of_originals(scope), scope)?.columns() {
            if cell.version.time.micros <= since {
                continue;
            }
            let all: Vec<Originals> = postcard::from_bytes(&cell.value).unwrap_or_default();
            for Originals { writer, node, last } in all {
                if self
                    .head(scope, writer)?
                    .is_none_or(|it| it.position < last)
                {
                    authors.push((writer, node));
                }
            }
        }
        Ok(authors)
    }

    /// What the salvages that this node knows of have saved under new places in `scopes`.
    pub(super) fn reannounced(&self, scopes: impl IntoIterator<Item = ScopeId>) -> Result<DotSet> {
        let mut places = DotSet::default();
        for scope in scopes {
            let row = self.row_in(row_of(scope), scope)?;
            places.insert_all(&places_named_by(&row, scope));
        }
        Ok(places)
    }
}

impl Store {
    /// Has the salvage's `draft` name the authors of the places that it has `adopted`, as far as the damaged database's `heads` tell.
    pub(super) fn note_authors(
        &self,
        adopted: &DotSet,
        heads: &VersionVector,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let (snapshot, column) = (self.snapshot(), column_of_salvage(self)?);
        for scope in &adopted.scopes() & draft.scopes() {
            let mut all = Vec::new();
            for (lane @ (_, writer), _, last) in adopted.part_in(scope, usize::MAX).spans().ranges()
            {
                // This node has none of its own originals left to send.
                let node = heads.get(&lane).map(|head| head.origin.node);
                if let Some(node) = node.filter(|it| *it != self.node()) {
                    all.push(Originals { writer, node, last });
                }
            }
            if !all.is_empty() {
                let value = postcard::to_stdvec(&all).expect("ids serialise");
                let (key, location) = (row_of_originals(scope), Location::of(scope));
                draft.update(
                    key,
                    &snapshot.row_in(key, scope)?,
                    location,
                    [(column, value)],
                )?;
            }
        }
        Ok(())
    }

    /// Has the salvage's `draft` say that it stands for the writes at `places`.
    pub(super) fn note_reannounced(&self, places: &DotSet, draft: &mut WriteSet) -> Result<()> {
        let snapshot = self.snapshot();
        let column = column_of_salvage(self)?;
        for scope in &places.scopes() & draft.scopes() {
            let part = places.part_in(scope, RANGES_MAX);
            let value = postcard::to_stdvec(&part).expect("places serialise");
            let seen = snapshot.row_in(row_of(scope), scope)?;
            draft.update(row_of(scope), &seen, Location::of(scope), [(column, value)])?;
        }
        Ok(())
    }
}
