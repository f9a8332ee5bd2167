//! The list of what salvages could not save. It is rows like any others, so the whole fleet sees it.
//!
//! ```text
//! row: named after the node, the occasion and the table        LOSS        a `Loss`
//!                                                              PLACES      those of its writes, unless they are too many or unknown
//!                                                              RECOVERED   present once a node has had all of them again
//! ```
//!
//! Any member can write an entry, so the list is only shown. Which rows to keep is told by the holes (`holes.rs`).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use siding_crdt::{
    ColumnId, Document, Dot, DotSet, Location, NodeId, RowId, RowKey, ScopeId, TableId,
};
use siding_disk::Result;

use crate::read::snapshot::Snapshot;
use crate::store::Store;

pub(crate) const LOSSES: TableId = TableId(25);
const LOSS: ColumnId = ColumnId::FIRST_USER;
const PLACES: ColumnId = ColumnId(LOSS.0 + 1);
const RECOVERED: ColumnId = ColumnId(LOSS.0 + 2);
/// An entry names this many of its rows at most, since every node keeps it.
const NAMED_ROWS_MAX: usize = 1000;
/// The same for its ranges of places, which take a few bytes each.
const NAMED_RANGES_MAX: usize = 20_000;

/// Writes that a node's damaged database had, that no peer could supply and that could not be read. The transactions
/// that they belonged to may be shown in part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub node: NodeId,
    /// When it was found, in microseconds since 1970.
    pub found_at: u64,
    /// `None` for writes that have left no trace of their rows.
    pub table: Option<TableId>,
    /// How many writes to rows of `table` are lost, and the first of those rows.
    pub count: u64,
    pub rows: Vec<RowId>,
}

/// What one salvage has missed so far.
#[derive(Default)]
pub(crate) struct Losses(BTreeMap<Option<TableId>, Missed>);

#[derive(Default)]
struct Missed {
    count: u64,
    rows: Vec<RowId>,
    places: DotSet,
    /// Whether more may be lost than `places`.
    is_open_ended: bool,
}

impl Losses {
    /// Takes in that a write to this row is lost.
    pub(crate) fn add_row(&mut self, key: RowKey, scope: ScopeId, place: Dot) {
        let missed = self.0.entry(Some(key.table)).or_default();
        missed.count += 1;
        missed.places.insert(scope, place);
        if missed.rows.len() < NAMED_ROWS_MAX && !missed.rows.contains(&key.row) {
            missed.rows.push(key.row);
        }
    }

    /// Takes in that the writes at `places` may be lost, whose rows are not known.
    pub(crate) fn add_places(&mut self, places: &DotSet) {
        if !places.is_empty() {
            self.0.entry(None).or_default().places.insert_all(places);
        }
    }

    /// Takes in that writes may be lost of which not even the places are known.
    pub(crate) fn add_unknown(&mut self) {
        self.0.entry(None).or_default().is_open_ended = true;
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.values().map(|missed| missed.count).sum()
    }

    /// The places of the writes whose rows are known.
    pub(crate) fn places(&self) -> DotSet {
        let mut places = DotSet::default();
        for (table, missed) in &self.0 {
            if table.is_some() {
                places.insert_all(&missed.places);
            }
        }
        places
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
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

    /// Whether there are any `places`, and each has an item.
    fn has_items_at(&self, places: &DotSet) -> Result<bool> {
        for ((scope, writer), from, to) in places.ranges() {
            let mut count = 0;
            for item in self.item_keys(scope, Dot::new(writer, from + 1)..=Dot::new(writer, to)) {
                item?;
                count += 1;
            }
            if count < to - from {
                return Ok(false);
            }
        }
        Ok(!places.is_empty())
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

impl Store {
    /// Takes off the list those of this node's losses that a merge has made good. Unless it `was_repair`, it can have brought
    /// only places that the heads `before` it did not cover.
    pub(crate) fn unlist_merged(&self, before: &Snapshot, was_repair: bool) -> Result<()> {
        let now = self.snapshot();
        self.unlist_recovered(|loss, places| {
            let is_own = loss.node == self.node();
            Ok(is_own && (was_repair || (now.covers(places)? && !before.covers(places)?)))
        })
    }

    /// Takes off the list those of the `chosen` losses of which every write is here.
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
            if chosen(&loss, &places)? && snapshot.has_items_at(&places)? {
                let mut write_set = self.draft(&snapshot);
                write_set.skip_gate();
                write_set.update(key, &entry, Location::GLOBAL, [(RECOVERED, [1])])?;
                self.commit(write_set)?;
            }
        }
        Ok(())
    }

    /// Nothing is listed twice for one `occasion`, so a salvage can be cut short and begun again.
    pub(crate) fn list_losses(&self, losses: &Losses, occasion: u64) -> Result<()> {
        let (snapshot, node) = (self.snapshot(), self.node());
        let mut write_set = self.draft(&snapshot);
        write_set.skip_gate();
        for (table, missed) in &losses.0 {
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
                if !missed.is_open_ended && missed.places.range_count() <= NAMED_RANGES_MAX {
                    cells.push((
                        PLACES,
                        postcard::to_stdvec(&missed.places).expect("places serialise"),
                    ));
                }
                write_set.insert(key, Location::GLOBAL, cells)?;
            }
        }
        self.commit(write_set).map(drop)
    }
}
