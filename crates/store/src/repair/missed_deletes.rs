//! Taking from a new copy the rows that the damaged database had collected.
//!
//! The copy may be from a peer that has missed those deletes, such as a depot that was restored. A sound node would send that
//! peer a [`LiveSet`]. So the salvage makes one of the damaged database. Each row of the copy has three witnesses there:
//!
//! ```text
//! the note of collected places   names the row if this node collected it
//! the row itself                 is there or not, unless it lies in a gap
//! the item of its root           the same
//! ```
//!
//! If the row and the item are both in a gap, the row is alive unless the note names it. That does not follow if the copy
//! has missed deletes of which the note knows nothing, and then there can be no live set. Nor can there if a lane goes back
//! to before its horizon (`kept_heads.rs`). The rows that the note names are then deleted anew.

use std::collections::{BTreeMap, BTreeSet};

use siding_crdt::{
    ColumnId, Document, Dot, DotSet, RowId, RowKey, ScopeId, Seq, TableId, WriterId,
};
use siding_disk::Result;

use crate::gc::anew::delete_anew;
use crate::gc::deaths::DeathRecords;
use crate::gc::live_set::{LiveSet, Reach};
use crate::input::write_set::WriteSet;
use crate::keys;
use crate::read::ranges::{decode_head, head_key};
use crate::read::snapshot::{Snapshot, row_key};
use crate::repair::damaged_database::DamagedDatabase;
use crate::repair::losses::LOSSES;
use crate::repair::salvage::Items;

/// What is to be done about the scopes in which a copy has missed collected deletes.
#[derive(Default)]
pub(crate) struct MissedDeletes {
    pub(crate) live_sets: BTreeMap<ScopeId, LiveSet>,
    /// All such scopes.
    behind: BTreeMap<ScopeId, BTreeMap<WriterId, Reach>>,
    /// Those of them whose heads, taken together, would say something false. With each, the writers of whom that is not so.
    doubted: BTreeMap<ScopeId, BTreeSet<WriterId>>,
    /// Whether the copy may have collected rows that nothing here tells from live ones.
    pub(crate) may_revive_rows: bool,
    /// The places of the cells that the damaged database still had. In a row that it had collected, those are late writes.
    still_had: DotSet,
}

impl MissedDeletes {
    pub(crate) fn find(
        copy: &Snapshot,
        old_database: &DamagedDatabase,
        items: &Items,
    ) -> Result<Self> {
        let (mut missed, scopes) = (Self::default(), scopes_behind(copy, old_database)?);
        if scopes.is_empty() {
            return Ok(missed);
        }
        let mut witnesses = Witnesses {
            copy,
            old_database,
            items,
            places: DotSet::default(),
            scopes_with_rows: BTreeMap::new(),
            may_have_holes: may_hide_holes(old_database),
        };
        witnesses.read_rows()?;
        let mut deaths = death_records(old_database)?;
        for (scope, writers) in scopes {
            if !witnesses.scopes_with_rows.contains_key(&scope) && witnesses.may_be_given_up(scope)
            {
                missed.doubted.insert(scope, BTreeSet::new());
                missed.behind.insert(scope, writers);
                continue;
            }
            let deaths = DeathRecords::of_sorted(deaths.remove(&scope).unwrap_or_default());
            let gone = witnesses.collected_places(scope, &writers, &deaths)?;
            missed.may_revive_rows |= gone.is_none();
            match gone {
                // With no head to carry a delete's horizon, the peers would keep the row, and repair would bring it back.
                Some(_) if writers.values().any(|reach| reach.is_head_lost) => {}
                Some(gone) => {
                    let live_set = LiveSet::all_but(scope, writers.clone(), &gone, deaths);
                    missed.live_sets.insert(scope, live_set);
                }
                None => {
                    let mut sound = BTreeSet::new();
                    for (writer, reach) in &writers {
                        if witnesses.is_note_enough(scope, *writer, reach)? {
                            sound.insert(*writer);
                        }
                    }
                    missed.doubted.insert(scope, sound);
                }
            }
            missed.behind.insert(scope, writers);
        }
        missed.still_had = witnesses.places;
        Ok(missed)
    }

    /// Whether the salvage must leave this head out, since it would vouch for rows that may have been deleted. Without it, the
    /// next peer that knows better sends a live set.
    ///
    /// But heads in other scopes may need its places, and nobody else may have them. So a lane is kept if
    /// all that was collected of it is [deleted anew](Self::delete_again).
    pub(crate) fn doubts(&self, (scope, writer): (ScopeId, WriterId)) -> bool {
        let sound = self.doubted.get(&scope);
        sound.is_some_and(|sound| !sound.contains(&writer))
    }

    /// Where there is no live set, deletes anew the rows of the copy that this node is known to have collected.
    /// Returns the places of the deletes that these stand for, and whose loss therefore costs nothing.
    pub(crate) fn delete_again(
        &self,
        copy: &Snapshot,
        old_database: &DamagedDatabase,
        draft: &mut WriteSet,
    ) -> Result<DotSet> {
        let mut repeated = DotSet::default();
        for (&scope, writers) in &self.behind {
            if self.live_sets.contains_key(&scope) {
                continue;
            }
            let mut deleted = BTreeSet::new();
            // A row that the copy has had is either deleted there already, or is deleted here. One in a hole is neither.
            let mut ends_every_row = copy.holes(scope)?.is_empty();
            for item in copy.item_keys(scope, Dot::MIN..=Dot::MAX) {
                let (place, key) = item?;
                // Only users' rows are ever collected. The note can name another's place if a thief has put a tombstone there.
                let is_collected =
                    key.table >= TableId::FIRST_USER && old_database.collected.has(scope, place);
                if !is_collected || !deleted.insert(key) {
                    continue;
                }
                let mut seen = copy.document(key)?;
                let root = seen.cell_in(scope, ColumnId::LOCATION).cloned();
                let Some(root) = root.filter(|_| !seen.is_deleted()) else {
                    ends_every_row &= seen.is_deleted();
                    continue;
                };
                let has_moved = seen.has_moved();
                // What has been written to the row since it came back is listed as lost to the delete.
                seen.retain(|cell| {
                    let reach = writers.get(&cell.place.writer);
                    let is_covered = reach.is_some_and(|it| cell.place.position <= it.head);
                    let was_late =
                        cell.place != root.place && self.still_had.contains(scope, cell.place);
                    cell.scope == scope && ((is_covered && !was_late) || !cell.column.is_user())
                });
                let key_columns = copy.schema().key_columns(key.table);
                if has_moved {
                    draft.adopt(key, delete_anew(&root, &seen, &key_columns))?;
                } else {
                    draft.delete(key, &seen, &key_columns)?;
                }
            }
            if ends_every_row {
                let covering = |writer| covered(copy, scope, writer);
                repeated.insert_all(
                    &old_database
                        .collected
                        .deletes_of_covered_rows(scope, covering)?,
                );
            }
        }
        Ok(repeated)
    }
}

/// The copy's scopes in which it is short of a horizon, with the lanes of the damaged database there.
fn scopes_behind(
    copy: &Snapshot,
    old_database: &DamagedDatabase,
) -> Result<BTreeMap<ScopeId, BTreeMap<WriterId, Reach>>> {
    let mut all = BTreeMap::<ScopeId, BTreeMap<WriterId, Reach>>::new();
    old_database.scan(keys::HEAD, |key, value| {
        if let (Ok((scope, writer)), Ok((_, head))) = (head_key(key), decode_head(value)) {
            let reach = Reach {
                head: head.position,
                horizon: head.horizon,
                latest: head.latest,
                undecided: head.undecided,
                is_head_lost: false,
            };
            all.entry(scope).or_default().insert(writer, reach);
        }
        Ok(())
    })?;
    // The newest form of a head may be lost.
    for ((scope, writer), horizon) in old_database.collected.horizons() {
        if old_database.is_in_gap(&keys::head(scope, writer)) {
            let reach = all.entry(scope).or_default().entry(writer).or_default();
            reach.is_head_lost = reach.horizon.position < horizon;
            reach.head = reach.head.max(horizon);
            reach.horizon.position = reach.horizon.position.max(horizon);
        }
    }
    let mut behind = BTreeMap::new();
    for scope in copy.scopes()? {
        let writers = all.remove(&scope).unwrap_or_default();
        let mut is_behind = false;
        for (writer, reach) in &writers {
            is_behind |= covered(copy, scope, *writer)? < reach.horizon.position;
        }
        if is_behind {
            behind.insert(scope, writers);
        }
    }
    Ok(behind)
}

/// Whether the damage may have taken rows with no gap to show for it, or the entry of an earlier salvage that did.
fn may_hide_holes(old_database: &DamagedDatabase) -> bool {
    let entry = |row| keys::row(keys::DOCUMENT, RowKey::new(LOSSES, RowId(row)));
    old_database.may_lack_tables || old_database.has_gap_between(&entry(0), &entry(u128::MAX))
}

fn covered(copy: &Snapshot, scope: ScopeId, writer: WriterId) -> Result<Seq> {
    Ok(copy.head(scope, writer)?.map_or(0, |head| head.position))
}

fn death_records(old_database: &DamagedDatabase) -> Result<BTreeMap<ScopeId, Vec<RowKey>>> {
    let mut records = BTreeMap::<ScopeId, Vec<RowKey>>::new();
    old_database.scan(keys::DEATH_RECORD, |key, _| {
        if let (Some(scope), Ok(row)) = (key[1..].first_chunk(), row_key(key)) {
            let scope = ScopeId(u64::from_be_bytes(*scope));
            records.entry(scope).or_default().push(row);
        }
        Ok(())
    })?;
    Ok(records)
}

struct Witnesses<'a> {
    copy: &'a Snapshot,
    old_database: &'a DamagedDatabase,
    items: &'a Items,
    /// The places of all that can be read of rows, but for the old forms that damage has uncovered.
    places: DotSet,
    /// The scopes of those, and whether any of a scope's rows is outside the gaps.
    scopes_with_rows: BTreeMap<ScopeId, bool>,
    /// Whether an earlier salvage in the fleet may have listed a loss, or a table be gone unnoticed, so that a missing row may be a lost one.
    may_have_holes: bool,
}

impl Witnesses<'_> {
    fn read_rows(&mut self) -> Result<()> {
        let old_database = self.old_database;
        for space in [keys::DOCUMENT, keys::GRAVE] {
            old_database.scan_rows(space, |stored_key, value| {
                let Ok(document) = Document::decode(value) else {
                    return Ok(());
                };
                if old_database.is_uncovered_and_collected(stored_key, &document)
                    || self
                        .items
                        .show_outdated(old_database, stored_key, &document)
                {
                    return Ok(());
                }
                self.may_have_holes |= row_key(stored_key).is_ok_and(|key| key.table == LOSSES);
                let is_certain = !old_database.is_in_gap(stored_key);
                for (scope, place) in document.places() {
                    self.places.insert(scope, place);
                    *self.scopes_with_rows.entry(scope).or_default() |= is_certain;
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Whether the node may have given the scope up, so that only the note and uncovered heads tell of it. That a row is
    /// missing then says nothing.
    fn may_be_given_up(&self, scope: ScopeId) -> bool {
        self.old_database.has_gap_in(keys::HEAD) && self.scopes_with_rows.get(&scope) != Some(&true)
    }

    /// Whether the note names every place of a lane that has been collected, and that the copy does not cover.
    fn is_note_enough(&self, scope: ScopeId, writer: WriterId, reach: &Reach) -> Result<bool> {
        let note = &self.old_database.collected;
        let unnamed = note.unnamed_up_to((scope, writer), reach.horizon.position);
        Ok(unnamed <= covered(self.copy, scope, writer)?)
    }

    /// The places of the copy's items in `scope` whose rows the damaged database no longer had. `None` if that cannot be told.
    fn collected_places(
        &self,
        scope: ScopeId,
        writers: &BTreeMap<WriterId, Reach>,
        deaths: &DeathRecords,
    ) -> Result<Option<DotSet>> {
        let (old_database, mut gone) = (self.old_database, DotSet::default());
        // Without its heads, nothing tells how much of the scope the node had. It may have given it up, and got only some back.
        let is_absence_proof = !old_database.has_gap_in(keys::HEAD) && !self.may_have_holes;
        let mut is_note_enough = true;
        for (writer, reach) in writers {
            is_note_enough &= self.is_note_enough(scope, *writer, reach)?;
        }
        for item in self.copy.item_keys(scope, Dot::MIN..=Dot::MAX) {
            let (place, key) = item?;
            let is_in_gap = |space| old_database.is_in_gap(&keys::row(space, key));
            let is_row_in_gap = is_in_gap(keys::DOCUMENT) || is_in_gap(keys::GRAVE);
            let is_found = self.places.contains(scope, place);
            if key.table < TableId::FIRST_USER || (is_found && !is_row_in_gap) {
                continue;
            }
            let document = self.copy.document(key)?;
            let root = document.cell_in(scope, ColumnId::LOCATION);
            let root = root.map_or(place, |root| root.place);
            let is_root_gone = is_row_in_gap
                && !self.items.present.contains(scope, root)
                && !self.items.are_silent_on(old_database, scope, root);
            let is_missing = !is_row_in_gap || is_root_gone;
            let is_gone =
                (is_missing && is_absence_proof) || old_database.collected.names(&document);
            if is_gone && !is_found {
                gone.insert(scope, place);
            }
            let is_in_doubt = if is_gone {
                // Without its death record, a row that has moved would be taken for lost.
                let may_lack_record = !deaths.contains(key)
                    && old_database.is_in_gap(&keys::death_record(scope, key));
                may_lack_record && document.has_moved() && !self.places.contains(scope, root)
            } else {
                !is_note_enough && (is_missing || old_database.is_in_gap(&keys::item(scope, root)))
            };
            let reach = writers.get(&root.writer);
            if is_in_doubt && reach.is_some_and(|it| root.position <= it.horizon.position) {
                return Ok(None);
            }
        }
        Ok(Some(gone))
    }
}
