//! The places whose cells a salvage has lost, although its heads cover them. `kept_heads.rs` says when they may.
//!
//! A place inside a horizon that has no item passes for collected. So a salvaged node's live sets would take the lost rows from
//! the very nodes that still have them, and so would those of any node that took its copy from it. Every live set therefore
//! counts these *holes* as items, until a node that has had their writes finds them overwritten or collected.
//!
//! ```text
//! row: named after the scope, and living in it     a column for each salvage: the places that it lost there
//! ```
//!
//! A false hole can bring a collected row back. So only cells in the scope itself count, which nobody can write who could not
//! insert the row there anyway. That is why these are not in the list of losses, which is global.

use std::collections::BTreeSet;

use siding_crdt::{ColumnId, Document, Dot, DotSet, Location, RowId, RowKey, ScopeId, Seq};
use siding_disk::Result;

use crate::gc::live_set::LiveSet;
use crate::read::snapshot::Snapshot;
use crate::repair::losses::LOSSES;
use crate::rocks::collected_places::CollectedPlaces;
use crate::store::Store;

/// The columns before this are those of the list of losses, whose table the rows share.
const FIRST_COLUMN: u32 = 1 << 16;
const COLUMNS: u128 = 1 << 30;
/// So many ranges and places of one scope count, since they come from peers and each live set has them.
pub(super) const RANGES_MAX: usize = 100_000;
const PLACES_MAX: u64 = 1 << 28;

fn row_of(scope: ScopeId) -> RowKey {
    RowKey::new(LOSSES, RowId::named(&[b"holes", &scope.0.to_be_bytes()]))
}

/// The holes that each column of `row` has.
fn columns_of(row: &Document) -> impl Iterator<Item = (ColumnId, DotSet)> {
    let cells = row.cells().iter().filter(|cell| cell.column.is_user());
    cells.filter_map(|cell| Some((cell.column, postcard::from_bytes(&cell.value).ok()?)))
}

/// All places of `scope` that any column of `row` has.
pub(super) fn places_named_by(row: &Document, scope: ScopeId) -> DotSet {
    let mut all = DotSet::default();
    for (_, places) in columns_of(row) {
        all.insert_all(&places.part_in(scope, usize::MAX));
    }
    all
}

/// The column of the salvage that is under way.
pub(super) fn column_of_salvage(store: &Store) -> Result<ColumnId> {
    let replacement = store.snapshot().replacement()?.to_be_bytes();
    let name = RowId::named(&[&store.node().0, &replacement]);
    Ok(ColumnId(FIRST_COLUMN + (name.0 % COLUMNS) as u32))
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

    /// The same with no limit on their number, for when a hole that is left out would pass for filled.
    pub(super) fn all_holes(&self, scope: ScopeId) -> Result<DotSet> {
        Ok(places_named_by(&self.row_of_holes(scope)?, scope))
    }

    fn row_of_holes(&self, scope: ScopeId) -> Result<Document> {
        self.row_in(row_of(scope), scope)
    }

    /// The cells that a row has in `scope`.
    pub(super) fn row_in(&self, key: RowKey, scope: ScopeId) -> Result<Document> {
        let row = self.document(key)?;
        Ok(Document::from_cells(row.fragment(scope).to_vec()))
    }

    /// Those of `places` whose writes this node has had, if its heads are to be believed: they are covered, and are no holes.
    pub(super) fn vouched_for(&self, places: &DotSet) -> Result<DotSet> {
        let mut vouched = self.covered_part(places)?;
        for scope in vouched.scopes() {
            vouched.remove_all(&self.all_holes(scope)?);
        }
        Ok(vouched)
    }

    /// Those of `places` that the heads cover.
    pub(super) fn covered_part(&self, places: &DotSet) -> Result<DotSet> {
        let mut covered = places.clone();
        for (lane, ..) in places.spans().ranges() {
            let head = self.head(lane.0, lane.1)?;
            covered.remove_range(lane, head.map_or(0, |it| it.position), Seq::MAX);
        }
        Ok(covered)
    }

    /// Those of `places` that have no item.
    pub(super) fn vacant_part(&self, places: &DotSet) -> Result<DotSet> {
        let mut vacant = places.clone();
        for (lane @ (scope, writer), from, to) in places.ranges() {
            for item in self.item_keys(scope, Dot::new(writer, from + 1)..=Dot::new(writer, to)) {
                let position = item?.0.position;
                vacant.remove_range(lane, position - 1, position);
            }
        }
        Ok(vacant)
    }
}

impl Store {
    /// Tells the fleet of this salvage's `holes`, and the caller whether it could name them all. One that is cut short and
    /// begun again overwrites its own.
    pub(crate) fn note_holes(&self, holes: &DotSet) -> Result<bool> {
        let (snapshot, column) = (self.snapshot(), column_of_salvage(self)?);
        let mut untold = holes.clone();
        for scope in holes.scopes() {
            let places = holes.part_in(scope, RANGES_MAX);
            self.write_holes(scope, &snapshot, vec![(column, places)])?;
            untold.remove_all(&self.snapshot().all_holes(scope)?);
        }
        Ok(untold.is_empty())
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

    /// A merge into `scopes` may have brought holes at places that this node knew to be overwritten or collected `before` it: new ones, or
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
            new.remove_all(&before.all_holes(scope)?);
            let vacant = before.vacant_part(&before.covered_part(&new)?)?;
            if !vacant.is_empty() {
                self.shrink_holes(scope, |holes| holes.remove_all(&vacant))?;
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
