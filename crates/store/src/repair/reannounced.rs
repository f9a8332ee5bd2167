//! The places whose writes a salvage has saved, although no head of its node covers them any more.
//!
//! When a lane goes back (`kept_heads.rs`), what can be read of the rest gets new places. Another damaged node that has lost
//! those writes gets them with its copy, and could not tell that from its heads or its items. So the commit that gives the new
//! places also names the old ones, with those between them that are known to have been overwritten.
//!
//! ```text
//! row: named after the scope, and living in it     a column for each salvage: its old places there
//! ```
//!
//! It only decides what is listed as lost (`losses.rs`). No row is kept or removed on its word.

use siding_crdt::{DotSet, Location, RowId, RowKey, ScopeId};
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

impl Snapshot {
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
