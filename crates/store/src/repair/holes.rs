//! The places whose cells a salvage has lost, although its heads cover them. `kept_heads.rs` says when they may.
//!
//! A place inside a horizon that has no item passes for collected. So a salvaged node's live sets would take the lost rows from
//! the very nodes that still have them, and so would those of any node that took its copy from it. Every live set therefore
//! counts these *holes* as items, until their rows really are collected.
//!
//! ```text
//! row: named after the scope, and living in it     a column for each salvage: the places that it lost there
//! ```
//!
//! A false hole can bring a collected row back. So only cells in the scope itself count, which nobody can write who could not
//! insert the row there anyway. That is why these are not in the list of losses, which is global.

use std::collections::BTreeSet;

use siding_crdt::{ColumnId, Document, DotSet, Location, RowId, RowKey, ScopeId, Seq};
use siding_disk::Result;

use crate::read::snapshot::Snapshot;
use crate::repair::losses::LOSSES;
use crate::rocks::collected_places::CollectedPlaces;
use crate::store::Store;
use crate::write::live_set::LiveSet;

/// The columns before this are those of the list of losses, whose table the rows share.
const FIRST_COLUMN: u32 = 1 << 16;
const COLUMNS: u128 = 1 << 30;
/// So many ranges and places of one scope count, since they come from peers and each live set has them.
const RANGES_MAX: usize = 100_000;
const PLACES_MAX: u64 = 1 << 28;

fn row_of(scope: ScopeId) -> RowKey {
    RowKey::new(LOSSES, RowId::named(&[b"holes", &scope.0.to_be_bytes()]))
}

/// The holes that each column of `row` has.
fn columns_of(row: &Document) -> impl Iterator<Item = (ColumnId, DotSet)> {
    let cells = row.cells().iter().filter(|cell| cell.column.is_user());
    cells.filter_map(|cell| Some((cell.column, postcard::from_bytes(&cell.value).ok()?)))
}

/// Takes out of `holes` the places that `collected` names.
fn remove_collected(holes: &mut DotSet, collected: &CollectedPlaces) {
    for (lane, _) in collected.horizons() {
        if holes.ranges_of(lane).next().is_some() {
            collected.remove_from(holes, lane, Seq::MAX);
        }
    }
}

impl Snapshot {
    /// The holes in `scope`.
    pub(crate) fn holes(&self, scope: ScopeId) -> Result<DotSet> {
        let mut holes = self.written_holes(scope)?;
        // This node may have collected a row before it heard that another had lost it.
        if !holes.is_empty() {
            remove_collected(&mut holes, &self.collected_places());
        }
        Ok(holes)
    }

    /// The holes in `scope` as its row has them.
    fn written_holes(&self, scope: ScopeId) -> Result<DotSet> {
        let (mut holes, mut room) = (DotSet::default(), PLACES_MAX);
        for (_, places) in columns_of(&self.row_of_holes(scope)?) {
            for (lane, from, to) in places.ranges() {
                if lane.0 == scope && to - from <= room && holes.range_count() < RANGES_MAX {
                    holes.insert_range(lane, from, to);
                    room -= to - from;
                }
            }
        }
        Ok(holes)
    }

    fn row_of_holes(&self, scope: ScopeId) -> Result<Document> {
        let row = self.document(row_of(scope))?;
        Ok(Document::from_cells(row.fragment(scope).to_vec()))
    }
}

impl Store {
    /// Tells the fleet of this salvage's `holes`. One that is cut short and begun again overwrites its own.
    pub(crate) fn note_holes(&self, holes: &DotSet) -> Result<()> {
        let snapshot = self.snapshot();
        let replacement = snapshot.replacement()?.to_be_bytes();
        let name = RowId::named(&[&self.node().0, &replacement]);
        let column = ColumnId(FIRST_COLUMN + (name.0 % COLUMNS) as u32);
        let ranges = Vec::from_iter(holes.ranges());
        for ranges in ranges.chunk_by(|(one, ..), (next, ..)| one.0 == next.0) {
            let ((scope, _), ..) = ranges[0];
            let mut places = DotSet::default();
            for &(lane, from, to) in ranges.iter().take(RANGES_MAX) {
                places.insert_range(lane, from, to);
            }
            self.write_holes(scope, &snapshot, vec![(column, places)])?;
        }
        Ok(())
    }

    /// Takes in that `places` are about to be collected in `scope`, and so are no holes any more.
    pub(crate) fn close_holes(&self, scope: ScopeId, places: &CollectedPlaces) -> Result<()> {
        self.shrink_holes(scope, |holes| remove_collected(holes, places))
    }

    /// Takes in what the makers of `live_sets` have collected, which they may have done before they heard of the holes.
    pub(crate) fn close_holes_by(&self, live_sets: &[LiveSet]) -> Result<()> {
        for live_set in live_sets {
            self.shrink_holes(live_set.scope(), |holes| live_set.remove_collected(holes))?;
        }
        Ok(())
    }

    /// A merge into `scopes` may have brought holes at places that this node took for collected `before` it: new ones, or
    /// the column of a node that closed other holes at the same time as this one, and whose write won.
    pub(crate) fn close_merged_holes(
        &self,
        before: &Snapshot,
        scopes: &BTreeSet<ScopeId>,
    ) -> Result<()> {
        let now = self.snapshot();
        if !now.has_had_losses() {
            return Ok(());
        }
        let shown = before.shown_scopes();
        for scope in scopes
            .iter()
            .copied()
            .filter(|scope| shown.contains(*scope))
        {
            let mut new = now.written_holes(scope)?;
            for (lane, from, to) in before.written_holes(scope)?.ranges() {
                new.remove_range(lane, from, to);
            }
            if !new.is_empty() {
                self.close_holes_by(&[before.live_set(scope)?])?;
            }
        }
        Ok(())
    }

    /// Writes anew each column of `scope` from which `shrink` takes anything.
    fn shrink_holes(&self, scope: ScopeId, shrink: impl Fn(&mut DotSet)) -> Result<()> {
        let (snapshot, mut changed) = (self.snapshot(), Vec::new());
        for (column, holes) in columns_of(&snapshot.row_of_holes(scope)?) {
            let mut left = holes.clone();
            shrink(&mut left);
            if left != holes {
                changed.push((column, left));
            }
        }
        if changed.is_empty() {
            return Ok(());
        }
        self.write_holes(scope, &snapshot, changed)
    }

    /// Neither a salvage nor a collection may fail for this, as it would in a scope that the node can no longer write.
    fn write_holes(
        &self,
        scope: ScopeId,
        snapshot: &Snapshot,
        columns: Vec<(ColumnId, DotSet)>,
    ) -> Result<()> {
        let encode = |places| postcard::to_stdvec(&places).expect("places serialise");
        let cells = columns.into_iter().map(|(column, it)| (column, encode(it)));
        let (seen, mut write_set) = (snapshot.row_of_holes(scope)?, self.draft(snapshot));
        write_set.skip_gate();
        let drafted = write_set.update(row_of(scope), &seen, Location::of(scope), cells);
        if let Err(error) = drafted.and_then(|()| self.commit(write_set)) {
            tracing::warn!(%error, hint = "sync this node with a depot soon", "could not tell the peers which rows are lost and not deleted");
        }
        Ok(())
    }
}
