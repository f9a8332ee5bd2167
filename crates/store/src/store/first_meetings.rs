//! Keeping the [unmarked](crate::input::unmarked) updates that a merge is about to beat.
//!
//! Such a cell does not say what its writer saw, and the merge rule drops it for any greater write. But heads tell. A state that covers
//! a write covers all that its writer had seen. So if some state has the greater write and does not cover the update, the update is lost.
//! That state is this node's own if the update is arriving, and the sender's if the greater write is.
//!
//! The node then commits the update again with an edit, just before the merge. From there on it is a lost update like any other, and
//! the merge rule is what it was. Nodes that do so for one update write the same cell.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use parking_lot::{Mutex, MutexGuard};
use siding_crdt::{
    Cell, ColumnId, Document, Edit, Role, RowKey, ScopeId, ScopeSet, ScopeTag, Seq, TableId,
    VersionVector,
};
use siding_disk::{Error, Result};

use crate::input::batch::Publication;
use crate::input::changes::{Changes, Chunk};
use crate::input::unmarked::{Witness, is_unmarked};
use crate::keys::Lane;
use crate::read::snapshot::Snapshot;
use crate::sort::run::Merge;
use crate::store::Store;
use crate::upgrade::UNMARKED_HEADS;

/// The edits that are given here are numbered from this, above those that their authors can have made themselves.
const FIRST_NUMBER: u32 = 1 << 28;
/// They go by their time, in seconds since 2020, so that an author's later one ends its earlier.
const YEAR_2020: u64 = 1_577_836_800;

/// For each lane, this run's merges that have brought unmarked updates: the sequence after each, and the position before it.
type Arrivals = BTreeMap<Lane, Vec<(u64, Seq)>>;

#[derive(Default)]
pub(crate) struct FirstMeetings {
    /// It is held throughout a merge that is judged, or two such merges would miss each other's writes.
    arrivals: Mutex<Arrivals>,
    /// See [`UNMARKED_HEADS`].
    heads_at_upgrade: OnceLock<BTreeMap<Lane, Seq>>,
}

/// A merge that has been judged, and has yet to be written.
pub(super) struct Meeting<'a> {
    arrivals: MutexGuard<'a, Arrivals>,
    /// The lanes in which it brings unmarked updates, and how far they were covered before.
    lanes: Vec<(Lane, Seq)>,
}

impl FirstMeetings {
    /// Commits the updates that `publication` is about to beat. It costs next to nothing unless there can be any.
    pub(super) fn begin(
        &self,
        store: &Store,
        publication: &mut Publication,
    ) -> Result<Option<Meeting<'_>>> {
        let now = store.snapshot();
        let mut lanes = BTreeSet::new();
        for &(lane, table, column) in publication.batches.iter().flat_map(|it| &it.unmarked.0) {
            if now.holdings().contains(lane.0) && now.schema().keeps_losing_updates(table, column) {
                lanes.insert(lane);
            }
        }
        if lanes.is_empty() && !self.has_old_writes_unknown_to(&publication.witnesses, &now)? {
            return Ok(None);
        }
        let arrivals = self.arrivals.lock();
        let updates = updates_in(store, publication)?;
        let now = store.snapshot();
        let judge = Judge {
            shown: now.shown_scopes(),
            now: &now,
            arriving: &publication.heads,
            witnesses: &publication.witnesses,
            arrivals: &arrivals,
        };
        judge.keep_losers(store, updates)?;
        let lanes = lanes.into_iter().map(|it| Ok((it, position(&now, it)?)));
        let lanes = lanes.collect::<Result<_>>()?;
        Ok(Some(Meeting { arrivals, lanes }))
    }

    /// Whether any of `witnesses` lacks something that this node had under 0.3.0 or earlier. Its newer updates may beat that.
    fn has_old_writes_unknown_to(&self, witnesses: &[Witness], now: &Snapshot) -> Result<bool> {
        if witnesses.is_empty() {
            return Ok(false);
        }
        if self.heads_at_upgrade.get().is_none() {
            let stored = now.local(UNMARKED_HEADS)?;
            let heads = stored.and_then(|it| postcard::from_bytes(&it).ok());
            _ = self.heads_at_upgrade.set(heads.unwrap_or_default());
        }
        let old = self.heads_at_upgrade.wait();
        let mut behind = witnesses.iter().flat_map(|it| &it.compared.behind);
        Ok(!old.is_empty() && behind.any(|(lane, theirs)| old.get(lane) > Some(theirs)))
    }
}

impl Meeting<'_> {
    /// Takes in that the merge is in the snapshot numbered `sequence`.
    pub(super) fn finish(mut self, sequence: u64) {
        for (lane, before) in self.lanes {
            self.arrivals
                .entry(lane)
                .or_default()
                .push((sequence, before));
        }
    }
}

/// A copy of all that `publication` brings for users' rows, but for mere inserts.
fn updates_in(store: &Store, publication: &mut Publication) -> Result<Changes> {
    let mut updates = Changes::new(&store.shared);
    for batch in &mut publication.batches {
        batch.changes.visit(|key, change| {
            let is_insert = change.cell(ColumnId::LOCATION).is_some() && change.places().len() == 1;
            if key.table >= TableId::FIRST_USER && !is_insert {
                updates.add(key, change.clone())?;
            }
            Ok(())
        })?;
    }
    Ok(updates)
}

fn position(now: &Snapshot, (scope, writer): Lane) -> Result<Seq> {
    Ok(now.head(scope, writer)?.map_or(0, |head| head.position))
}

fn lane_of(cell: &Cell) -> Lane {
    (cell.scope, cell.place.writer)
}

/// All that tells who had seen what.
struct Judge<'a> {
    now: &'a Snapshot,
    shown: ScopeSet,
    arriving: &'a VersionVector,
    witnesses: &'a [Witness],
    arrivals: &'a Arrivals,
}

impl Judge<'_> {
    fn keep_losers(&self, store: &Store, updates: Changes) -> Result<()> {
        // Each scope has its own commit, so that none depends on another.
        let mut drafts = BTreeMap::new();
        let runs = updates.into_runs()?;
        for chunk in Chunk::cut(Merge::new(&runs, &[], None)?) {
            let chunk = chunk?;
            let (keys, changes) = (chunk.keys()?, chunk.unjoined().collect::<Result<Vec<_>>>()?);
            let rows = changes.chunk_by(|one, next| one.0 == next.0);
            for (changes, stored) in rows.zip(self.now.documents(&keys)?) {
                let (key, stored) = (changes[0].0, stored?);
                let Some(home) = stored
                    .scope()
                    .filter(|_| stored.has_root() && stored.is_here())
                else {
                    continue;
                };
                let arriving = changes.iter().flat_map(|(_, change)| change.all_cells());
                let cells = Vec::from_iter(stored.proven_cells().chain(arriving));
                let mut kept = Vec::new();
                for cell in &cells {
                    if self.is_lost(key, &stored, cell, &cells)? {
                        kept.push(with_edit(key, &stored, cell, home));
                    }
                }
                if !kept.is_empty() {
                    let draft = drafts.entry(home).or_insert_with(|| store.draft(self.now));
                    draft.adopt(key, Document::from_cells(kept))?;
                }
            }
        }
        for mut draft in drafts.into_values() {
            draft.skip_gate();
            draft.depend_on_everything();
            match store.commit(draft) {
                // The node has lost the scope, and must still be able to merge.
                Ok(_) | Err(Error::OutOfScope(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Whether `update` is unmarked, and is beaten by one of the row's `cells` that had not seen it.
    fn is_lost(
        &self,
        key: RowKey,
        stored: &Document,
        update: &Cell,
        cells: &[&Cell],
    ) -> Result<bool> {
        let is_of_insert = |root: &Cell| root.version.transaction() == update.version.transaction();
        if !is_unmarked(update) || stored.cell(ColumnId::LOCATION).is_some_and(is_of_insert) {
            return Ok(false);
        }
        let column = cells
            .iter()
            .copied()
            .filter(|it| it.column == update.column);
        // A move copies a write, and a node may know it by any of its copies.
        let forms = Vec::from_iter(column.clone().filter(|it| it.version == update.version));
        if forms.iter().any(|it| it.edit.is_some() || it.erased) {
            return Ok(false);
        }
        for greater in column.filter(|it| it.may_win() && it.version > update.version) {
            if self.was_made_without(greater, update, &forms)? {
                return Ok(self
                    .now
                    .schema()
                    .keeps_losing_updates(key.table, update.column));
            }
        }
        Ok(false)
    }

    /// Whether some state covers `greater`, and none of the `forms` of `update`.
    fn was_made_without(&self, greater: &Cell, update: &Cell, forms: &[&Cell]) -> Result<bool> {
        let (lane, at) = (lane_of(greater), greater.place.position);
        let stored = self.now.head(lane.0, lane.1)?;
        // An urgent transaction goes ahead of what it has replaced.
        let mut heads = stored.iter().chain(self.arriving.get(&lane));
        if heads.any(|head| head.reissued_from().is_some()) {
            return Ok(false);
        }
        let lacks_all = |covered: &dyn Fn(Lane) -> Result<Seq>| {
            for form in forms {
                if form.place.position <= covered(lane_of(form))? {
                    return Ok(false);
                }
            }
            Ok::<_, Error>(true)
        };
        if stored.is_some_and(|head| at <= head.position)
            && self.shown.contains(update.scope)
            && lacks_all(&|lane| position(self.now, lane))?
        {
            return Ok(true);
        }
        for witness in self.witnesses {
            if witness.ahead.get(&lane) >= Some(&at)
                && witness.compared.scopes.contains(update.scope)
                && lacks_all(&|lane| self.position_of(witness, lane))?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// How far `witness` covers the unmarked updates of `lane`.
    fn position_of(&self, Witness { compared, ahead }: &Witness, lane: Lane) -> Result<Seq> {
        if let Some(theirs) = ahead.get(&lane).or(compared.behind.get(&lane)) {
            return Ok(*theirs);
        }
        // It had what this node had then.
        let mut merges = self.arrivals.get(&lane).into_iter().flatten();
        match merges.find(|(sequence, _)| *sequence > compared.sequence) {
            Some((_, before)) => Ok(*before),
            None => position(self.now, lane),
        }
    }
}

/// `update` as today's release would have written it, for the row that is `stored` in the scope `home`.
fn with_edit(key: RowKey, stored: &Document, update: &Cell, home: ScopeId) -> Cell {
    let seconds = (update.version.time.micros / 1_000_000).saturating_sub(YEAR_2020);
    // If it is arriving together with what beats it, it must not be shown before the rest of its transaction.
    let shown = stored.cell(update.column);
    let changes_nothing_shown = shown.is_some_and(|it| it.version >= update.version);
    let edit = Edit {
        author: update.version.author,
        first: FIRST_NUMBER,
        last: FIRST_NUMBER + seconds.min(1 << 30) as u32,
        role: if changes_nothing_shown {
            Role::Change
        } else {
            Role::LostChange
        },
        away_in: (!key.row.is_born_in(update.scope)).then(|| ScopeTag::of(update.scope)),
    };
    Cell {
        scope: home,
        edit: Some(edit),
        ..update.clone()
    }
}
