//! The list of what salvages could not save. It is rows like any others, so the whole fleet sees it.
//!
//! ```text
//! row: named after the node, the occasion and the table        LOSS        a `Loss`
//!                                                              PLACES      those of its writes that are still missing, if known
//!                                                              RECOVERED   present once none is
//!                                                              HOLES_TOLD  present if the fleet knows all holes of that salvage
//! ```
//!
//! A write is missing until its place has an item, or is covered and no hole, or another salvage has given it a new place.
//!
//! Any member can write an entry, so the list is only shown. Which rows to keep is told by the holes (`holes.rs`).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use siding_crdt::{
    ColumnId, Document, Dot, DotSet, Location, NodeId, RowId, RowKey, ScopeId, TableId, WriterId,
};
use siding_disk::Result;

use crate::read::snapshot::Snapshot;
use crate::store::Store;

pub(crate) const LOSSES: TableId = TableId(25);
const LOSS: ColumnId = ColumnId::FIRST_USER;
const PLACES: ColumnId = ColumnId(LOSS.0 + 1);
const RECOVERED: ColumnId = ColumnId(LOSS.0 + 2);
const HOLES_TOLD: ColumnId = ColumnId(LOSS.0 + 3);
/// An entry names this many of its rows at most, since every node keeps it.
const NAMED_ROWS_MAX: usize = 1000;
/// The same for its ranges of places, which take a few bytes each. Beyond that it has one range for each lane.
const NAMED_RANGES_MAX: usize = 20_000;

/// Writes that a node's damaged database had or may have had, that no peer could supply and that could not be read. The transactions
/// that they belonged to may be shown in part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub node: NodeId,
    /// When it was found, in microseconds since 1970.
    pub found_at: u64,
    /// `None` for writes that have left no trace of their rows.
    pub table: Option<TableId>,
    /// How many writes to rows of `table` are known to be lost, and the first of those rows.
    pub count: u64,
    pub rows: Vec<RowId>,
}

/// What one salvage has missed so far.
#[derive(Default)]
pub(crate) struct Losses {
    /// The damaged database's writers that are known to be this node's.
    pub(crate) own_writers: BTreeSet<WriterId>,
    by_table: BTreeMap<Option<TableId>, Missed>,
    /// What the copy has under new places. That is missed, and leaves holes, but is not listed.
    reannounced: DotSet,
    /// The places of all that is missed.
    places: DotSet,
    /// Those of them that have an item.
    itemised: DotSet,
}

#[derive(Default)]
struct Missed {
    count: u64,
    rows: Vec<RowId>,
    places: DotSet,
    /// Whether more may be lost than `places`.
    is_open_ended: bool,
}

impl Losses {
    /// For a salvage into `copy`.
    pub(super) fn beside(copy: &Snapshot) -> Result<Self> {
        let mut losses = Self::default();
        if copy.has_had_losses() {
            losses.reannounced = copy.reannounced(copy.scopes()?)?;
        }
        Ok(losses)
    }

    /// Takes in that the write of an item is lost, and to which row. With no `row` the item may be an outdated one.
    pub(crate) fn add_item(&mut self, row: Option<RowKey>, scope: ScopeId, place: Dot) {
        self.places.insert(scope, place);
        self.itemised.insert(scope, place);
        if self.reannounced.contains(scope, place) {
            return;
        }
        let missed = self.by_table.entry(row.map(|it| it.table)).or_default();
        missed.places.insert(scope, place);
        if let Some(key) = row {
            missed.count += 1;
            if missed.rows.len() < NAMED_ROWS_MAX && !missed.rows.contains(&key.row) {
                missed.rows.push(key.row);
            }
        }
    }

    /// Takes in that the writes at `places` may be lost, whose rows are not known.
    pub(crate) fn add_places(&mut self, mut places: DotSet) {
        self.places.insert_all(&places);
        for (lane, ..) in places.spans().ranges() {
            places.remove_lane_of(&self.reannounced, lane);
        }
        if !places.is_empty() {
            let missed = self.by_table.entry(None).or_default();
            missed.places.insert_all(&places);
        }
    }

    /// Takes in that writes may be lost of which not even the places are known.
    pub(crate) fn add_unknown(&mut self) {
        self.by_table.entry(None).or_default().is_open_ended = true;
    }

    /// Takes in that local rows of `table` may be lost or out of date, and that `count` are lost. No peer can bring them back.
    pub(crate) fn add_local_rows(&mut self, table: TableId, count: u64) {
        let missed = self.by_table.entry(Some(table)).or_default();
        missed.count += count;
        missed.is_open_ended = true;
    }

    pub(crate) fn count(&self) -> u64 {
        self.by_table.values().map(|missed| missed.count).sum()
    }

    pub(crate) fn places(&self) -> &DotSet {
        &self.places
    }

    pub(crate) fn itemised_places(&self) -> &DotSet {
        &self.itemised
    }

    pub(crate) fn has_entries(&self) -> bool {
        !self.by_table.is_empty()
    }

    /// Whether nothing is missed, listed or not.
    pub(crate) fn is_empty(&self) -> bool {
        !self.has_entries() && self.places.is_empty()
    }
}

impl Snapshot {
    /// What salvages anywhere in the fleet have lost and no node has had again, each with the id of its entry.
    pub fn losses(&self) -> Result<Vec<(RowId, Loss)>> {
        let entries = self.loss_entries()?.into_iter();
        Ok(entries.map(|(key, _, loss)| (key.row, loss)).collect())
    }

    /// Whether any salvage has ever left a hole, which the node that made it may have still.
    pub(crate) fn has_had_losses(&self) -> bool {
        self.row_count(LOSSES) > 0
    }

    /// Those of the lost `places` whose writes this node still lacks.
    pub(super) fn still_missing(&self, mut places: DotSet, are_holes_told: bool) -> Result<DotSet> {
        places.remove_all(&self.reannounced(places.scopes())?);
        if are_holes_told {
            places.remove_all(&self.vouched_for(&places)?);
        }
        self.vacant_part(&places)
    }

    /// For each entry of the `damaged` nodes: its id, the places that it names, and whether the fleet knows all holes of its salvage.
    pub(super) fn places_of_losses(
        &self,
        damaged: &dyn Fn(NodeId) -> bool,
    ) -> Result<Vec<(RowId, DotSet, bool)>> {
        let mut entries = Vec::new();
        for (key, entry, loss) in self.loss_entries()? {
            if !damaged(loss.node) {
                continue;
            }
            entries.push((key.row, places_in(&entry), entry.cell(HOLES_TOLD).is_some()));
        }
        Ok(entries)
    }

    fn loss_entries(&self) -> Result<Vec<(RowKey, Document, Loss)>> {
        let mut losses = Vec::new();
        for row in self.rows(LOSSES).documents() {
            let (key, document) = row?;
            let loss = document
                .value(LOSS)
                .filter(|_| document.cell(RECOVERED).is_none())
                .and_then(|it| postcard::from_bytes(it).ok());
            losses.extend(loss.map(|loss| (key, document, loss)));
        }
        Ok(losses)
    }
}

fn places_in(entry: &Document) -> DotSet {
    let places = entry
        .value(PLACES)
        .and_then(|it| postcard::from_bytes(it).ok());
    places.unwrap_or_default()
}

/// The places in between are not missing, or are listed anyway, so this costs nothing but their checking.
pub(super) fn shortened(places: DotSet) -> DotSet {
    if places.range_count() > NAMED_RANGES_MAX {
        places.spans()
    } else {
        places
    }
}

fn encode(places: &DotSet) -> Vec<u8> {
    postcard::to_stdvec(&shortened(places.clone())).expect("places serialise")
}

impl Store {
    /// Takes off the list those of this node's losses that a merge has made good. It has brought heads of `scopes` to the
    /// snapshot `before`. Unless it `may_have_mended` holes, only their moving matters.
    pub(crate) fn unlist_merged(
        &self,
        before: &Snapshot,
        scopes: &BTreeSet<ScopeId>,
        may_have_mended: bool,
    ) -> Result<()> {
        let now = self.snapshot();
        let may_have_mended = may_have_mended
            || now.last_backfill() > before.sequence()
            || now.merged_since(before.sequence()).any(|it| it == LOSSES);
        if may_have_mended {
            self.review_holes_after_merge()?;
        }
        self.review_warnings(before, may_have_mended)?;
        self.unlist_recovered(|loss, places| {
            if loss.node != self.node() || may_have_mended {
                return Ok(loss.node == self.node());
            }
            for scope in &places.scopes() & scopes {
                let part = places.part_in(scope, usize::MAX);
                if now.covered_part(&part)? != before.covered_part(&part)? {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }

    /// Takes off the list those of the `chosen` losses of which no write is missing here.
    pub(crate) fn unlist_recovered(
        &self,
        chosen: impl Fn(&Loss, &DotSet) -> Result<bool>,
    ) -> Result<()> {
        let snapshot = self.snapshot();
        if !snapshot.has_had_losses() {
            return Ok(());
        }
        for (key, entry, loss) in snapshot.loss_entries()? {
            let places = places_in(&entry);
            if places.is_empty() || !chosen(&loss, &places)? {
                continue;
            }
            let missing =
                snapshot.still_missing(places.clone(), entry.cell(HOLES_TOLD).is_some())?;
            let cell = if missing.is_empty() {
                (RECOVERED, vec![1])
            } else if missing != places && missing.range_count() <= NAMED_RANGES_MAX {
                // An item that has filled a hole may be overwritten before the last has come.
                (PLACES, encode(&missing))
            } else {
                continue;
            };
            let mut write_set = self.draft(&snapshot);
            write_set.skip_gate();
            write_set.update(key, &entry, Location::GLOBAL, [cell])?;
            self.commit(write_set)?;
        }
        Ok(())
    }

    /// Nothing is listed twice for one `occasion`, so a salvage can be cut short and begun again.
    pub(crate) fn list_losses(
        &self,
        losses: &Losses,
        occasion: u64,
        are_holes_told: bool,
    ) -> Result<()> {
        let (snapshot, node) = (self.snapshot(), self.node());
        let mut write_set = self.draft(&snapshot);
        write_set.skip_gate();
        for (table, missed) in &losses.by_table {
            let name = postcard::to_stdvec(&(node, occasion, table)).expect("ids serialise");
            let key = RowKey::new(LOSSES, RowId::named(&[b"loss", &name]));
            let loss = Loss {
                node,
                found_at: (self.options().clock)(),
                table: *table,
                count: missed.count,
                rows: missed.rows.clone(),
            };
            if snapshot.document(key)?.is_empty() {
                let mut cells = vec![(LOSS, postcard::to_stdvec(&loss).expect("losses serialise"))];
                if !missed.is_open_ended {
                    cells.push((PLACES, encode(&missed.places)));
                }
                if are_holes_told {
                    cells.push((HOLES_TOLD, vec![1]));
                }
                write_set.insert(key, Location::GLOBAL, cells)?;
            }
        }
        self.commit(write_set)?;
        let mut places = DotSet::default();
        for missed in losses.by_table.values() {
            places.insert_all(&missed.places);
        }
        self.warn_of(&places, &losses.own_writers, are_holes_told)
    }
}
