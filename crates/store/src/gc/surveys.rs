//! What the note of collected places (`rocks/collected_places.rs`) learns from a snapshot.

use roaring::RoaringTreemap;
use siding_crdt::{ColumnId, Document, Dot, ScopeId, WriterId};
use siding_disk::Result;

use crate::gc::last_writes::is_plainly_deleted;
use crate::read::snapshot::Snapshot;
use crate::rocks::collected_places::{CollectedPlaces, Survey};

impl CollectedPlaces {
    /// Takes in a tombstone of `snapshot` that is about to be collected in `scope`.
    pub(crate) fn add(
        &mut self,
        snapshot: &Snapshot,
        scope: ScopeId,
        tombstone: &Document,
    ) -> Result<()> {
        let plain_delete = place_of_plain_delete(scope, tombstone);
        for cell in tombstone.all_cells_in(scope) {
            let Dot { writer, position } = cell.place;
            // It is the place of no one row.
            if position == 0 {
                continue;
            }
            let entry = self.0.entry((scope, writer)).or_default();
            if entry.positions.is_empty() {
                let head = snapshot.head(scope, writer)?;
                entry.horizon_before = head.map_or(0, |head| head.horizon.position);
            }
            entry.positions.insert(position);
            if plain_delete == Some(cell.place) {
                entry.plain_deletes.insert(position);
            }
        }
        Ok(())
    }

    /// Takes in which places of `scope` are vacant in `snapshot`, if anything has been collected there.
    pub(crate) fn survey(&mut self, snapshot: &Snapshot, scope: ScopeId) -> Result<()> {
        let heads = snapshot.heads(scope, WriterId::MIN..=WriterId::MAX);
        let heads = heads.collect::<Result<Vec<_>>>()?;
        if heads.iter().all(|(_, head)| head.horizon.position == 0) {
            return Ok(());
        }
        let holes = snapshot.holes(scope)?;
        for (writer, head) in heads {
            let mut occupied = RoaringTreemap::new();
            let dots = Dot::new(writer, 1)..=Dot::new(writer, head.position);
            for item in snapshot.item_keys(scope, dots) {
                occupied.insert(item?.0.position);
            }
            for (from, to) in holes.ranges_of((scope, writer)) {
                occupied.insert_range(from + 1..=to);
            }
            self.0.entry((scope, writer)).or_default().survey = Some(Survey {
                head: head.position,
                occupied,
            });
        }
        Ok(())
    }
}

/// The place of a client's delete of a row that has never moved, unless its insert is there too.
fn place_of_plain_delete(scope: ScopeId, tombstone: &Document) -> Option<Dot> {
    let root = tombstone.cell_in(scope, ColumnId::LOCATION)?.place;
    let delete = tombstone.cell_in(scope, ColumnId::DELETED)?.place;
    let is_plain = is_plainly_deleted(tombstone) && !tombstone.has_moved();
    (is_plain && root.position > 0 && root != delete).then_some(delete)
}
