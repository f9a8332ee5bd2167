//! Keeping the [unmarked](crate::input::unmarked) updates that a merge is about to beat.
//!
//! Such a cell does not say what its writer saw, and the merge rule drops it for any greater write. But heads tell. A state that covers
//! a write covers all that its writer had seen. So if some state has the greater write and does not cover the update, the update is lost.
//! That state is this node's own if the update is arriving, and the sender's if the greater write is.
//!
//! A sender counts as lacking the update until it is known to cover it. If it does, it has had both writes, and has judged them itself.
//!
//! A change of type puts a value at another dot, and only its version still names the update. A state lacks that if it is behind in
//! the update's lane, and covers no write there that is known to be as late.
//!
//! The node then commits the update again with an edit, just before the merge. From there on it is a lost update like any other, and
//! the merge rule is what it was. Nodes that do so for one update write the same cell.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard};
use siding_crdt::{
    Cell, ColumnId, Document, Dot, Edit, NodeId, Role, RowKey, ScopeId, ScopeSet, ScopeTag, Seq,
    TableId, Version, VersionVector, WriterId,
};
use siding_disk::{Error, Result};

use crate::input::batch::Publication;
use crate::input::changes::{Changes, Chunk};
use crate::input::unmarked::{ComparedHeads, Witness, is_original, is_unmarked};
use crate::keys::Lane;
use crate::read::snapshot::Snapshot;
use crate::sort::run::Merge;
use crate::store::Store;
use crate::upgrade::UNMARKED_HEADS;

/// The edits that are given here are numbered from this, above those that their authors can have made themselves.
const FIRST_NUMBER: u32 = 1 << 28;
/// They go by their time, in seconds since 2020, so that an author's later one ends its earlier.
const YEAR_2020: u64 = 1_577_836_800;

/// So many of the last places that a state covers are read, to tell how late it has come.
const PLACES_READ: Seq = 4096;

type Positions = BTreeMap<Lane, Seq>;

/// With a peer's id, the local key that says that it has been found to have all of the [`UNMARKED_HEADS`].
const HAS_CAUGHT_UP: &[u8] = b"store/has unmarked heads/";

/// For each lane, this run's merges that have brought unmarked updates: the sequence after each, and the position before it.
type Arrivals = BTreeMap<Lane, Vec<(u64, Seq)>>;

#[derive(Default)]
pub(crate) struct FirstMeetings {
    /// It is held throughout a merge that is judged, or two such merges would miss each other's writes.
    arrivals: Mutex<Arrivals>,
    /// The greatest sequence there.
    last_arrival: AtomicU64,
    /// See [`UNMARKED_HEADS`]. It is read when it is first needed.
    unmarked_heads: Mutex<Option<Arc<Positions>>>,
}

/// A merge that has been judged, and has yet to be written.
pub(super) struct Meeting<'a> {
    meetings: &'a FirstMeetings,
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
        // A first copy brings the schema too, and meets nothing.
        let mut gained = BTreeSet::new();
        for (lane, table, column) in unmarked_columns(publication, &now)? {
            if !now.holdings().contains(lane.0) || now.row_count(table) == 0 {
                gained.insert(lane);
            }
            if now.holdings().contains(lane.0) && now.schema().keeps_losing_updates(table, column) {
                lanes.insert(lane);
            }
        }
        self.raise_unmarked_heads(&(&lanes | &gained), publication, &now)?;
        let is_any_behind = self.review_witnesses(publication, &now)?;
        if lanes.is_empty() && !is_any_behind {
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
            times: RefCell::default(),
        };
        judge.keep_losers(store, updates)?;
        let lanes = lanes.into_iter().map(|it| Ok((it, position(&now, it)?)));
        let lanes = lanes.collect::<Result<_>>()?;
        Ok(Some(Meeting {
            arrivals,
            lanes,
            meetings: self,
        }))
    }

    fn unmarked_heads(&self, now: &Snapshot) -> Result<Arc<Positions>> {
        let mut known = self.unmarked_heads.lock();
        if known.is_none() {
            let stored = now.local(UNMARKED_HEADS)?;
            let heads = stored.and_then(|it| postcard::from_bytes(&it).ok());
            *known = Some(Arc::new(heads.unwrap_or_default()));
        }
        Ok(known.clone().expect("it has just been read"))
    }

    /// Takes in that `publication` brings unmarked updates in these `lanes`.
    fn raise_unmarked_heads(
        &self,
        lanes: &BTreeSet<Lane>,
        publication: &mut Publication,
        now: &Snapshot,
    ) -> Result<()> {
        if lanes.is_empty() {
            return Ok(());
        }
        self.unmarked_heads(now)?;
        let mut known = self.unmarked_heads.lock();
        let heads = Arc::make_mut(known.get_or_insert_default());
        for lane in lanes {
            let arriving = publication.heads.get(lane).map_or(0, |it| it.position);
            heads.insert(*lane, arriving.max(position(now, *lane)?));
        }
        let record = postcard::to_stdvec(&heads).expect("positions serialise");
        publication.put_local(UNMARKED_HEADS, &record);
        Ok(())
    }

    /// Tells whether any sender may lack an unmarked update that this node has. Its newer updates may beat that.
    fn review_witnesses(&self, publication: &mut Publication, now: &Snapshot) -> Result<bool> {
        let old = self.unmarked_heads(now)?;
        if old.is_empty() {
            return Ok(false);
        }
        let (mut is_any_behind, mut caught_up) = (false, Vec::new());
        for witness in &mut publication.witnesses {
            let key = caught_up_key(witness.sender);
            let had_caught_up = now.local(&key)?.is_some();
            if witness.compared.is_none() && !had_caught_up {
                witness.compared = Some(Arc::new(ComparedHeads {
                    sequence: now.sequence(),
                    scopes: ScopeSet::Everything,
                    behind: old.keys().map(|lane| (*lane, 0)).collect(),
                }));
            }
            let Some(compared) = &witness.compared else {
                continue;
            };
            let is_behind = compared.sequence < self.last_arrival.load(Ordering::Relaxed)
                || (compared.behind.iter()).any(|(lane, theirs)| old.get(lane) > Some(theirs));
            is_any_behind |= is_behind;
            caught_up.extend((!is_behind && !had_caught_up).then_some(key));
        }
        for key in caught_up {
            publication.put_local(&key, &[]);
        }
        Ok(is_any_behind)
    }
}

impl Store {
    /// Whether `peer` may lack an unmarked update that this node has, so that its batches need a [`Witness`] that has compared heads.
    pub fn may_lack_unmarked_updates(&self, peer: NodeId) -> bool {
        let now = self.snapshot();
        let may_lack = || {
            let has_any = !self.first_meetings.unmarked_heads(&now)?.is_empty();
            Ok::<_, Error>(has_any && now.local(&caught_up_key(peer))?.is_none())
        };
        may_lack().unwrap_or(true)
    }
}

/// Where `publication` may bring unmarked updates. A converted one counts in the lane that it was written in, unless that is here already.
fn unmarked_columns(
    publication: &Publication,
    now: &Snapshot,
) -> Result<Vec<(Lane, TableId, ColumnId)>> {
    let mut columns = Vec::new();
    for batch in &publication.batches {
        columns.extend(&batch.unmarked.originals);
        for &((scope, author), table, column) in &batch.unmarked.conversions {
            let least = WriterId(author.0.saturating_sub(Version::CONVERSIONS_MAX as u64));
            for (&lane, head) in publication.heads.range((scope, least)..(scope, author)) {
                if head.traceable_from.is_none() && position(now, lane)? < head.position {
                    columns.push((lane, table, column));
                }
            }
        }
    }
    Ok(columns)
}

fn caught_up_key(peer: NodeId) -> Vec<u8> {
    [HAS_CAUGHT_UP, &peer.0].concat()
}

impl Meeting<'_> {
    /// Takes in that the merge is in the snapshot numbered `sequence`.
    pub(super) fn finish(mut self, sequence: u64) {
        for (lane, before) in self.lanes {
            self.meetings
                .last_arrival
                .store(sequence, Ordering::Relaxed);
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
    /// The answers of [`Self::time_by`] so far.
    times: RefCell<BTreeMap<(Lane, Seq), u64>>,
}

/// An unmarked update.
struct Update<'a> {
    /// As it was written.
    version: Version,
    /// The cell that is judged.
    cell: &'a Cell,
    /// A move copies a write and a change of type converts it, and a node may know it by any of those.
    forms: Vec<&'a Cell>,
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
                    if let Some(update) = self.lost_update(key, &stored, cell, &cells)? {
                        kept.push(with_edit(key, &stored, &update, home));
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

    /// The unmarked update that `cell` is, if it is beaten by one of the row's `cells` that had not seen it.
    fn lost_update<'c>(
        &self,
        key: RowKey,
        stored: &Document,
        cell: &'c Cell,
        cells: &[&'c Cell],
    ) -> Result<Option<Update<'c>>> {
        let column = cells.iter().copied().filter(|it| it.column == cell.column);
        let greater = (column.clone()).filter(|it| it.may_win() && it.version > cell.version);
        if !is_unmarked(cell) || greater.clone().next().is_none() {
            return Ok(None);
        }
        let Some(version) = self.written_as(cell, stored)? else {
            return Ok(None);
        };
        let forms = column.filter(|it| (version..=cell.version).contains(&it.version));
        let update = Update {
            version,
            cell,
            forms: forms.collect(),
        };
        if update.forms.iter().any(|it| it.edit.is_some() || it.erased) {
            return Ok(None);
        }
        for greater in greater {
            if self.was_made_without(greater, &update)? {
                let is_kept = (self.now.schema()).keeps_losing_updates(key.table, cell.column);
                return Ok(is_kept.then_some(update));
            }
        }
        Ok(None)
    }

    /// The version of the update that `cell` is, or was converted from.
    fn written_as(&self, cell: &Cell, stored: &Document) -> Result<Option<Version>> {
        let Some(insert) = stored.cell(ColumnId::LOCATION).map(|root| root.version) else {
            return Ok(None);
        };
        let is_update = |it: &Version| it.transaction() != insert.transaction();
        if is_original(cell) {
            return Ok(Some(cell.version).filter(is_update));
        }
        for source in cell.version.sources().skip(1) {
            let lane = (cell.scope, source.author);
            let head = self.now.head(lane.0, lane.1)?;
            if let Some(head) = head.as_ref().or(self.arriving.get(&lane)) {
                // A row that was given a new id has values from before its insert.
                let is_old_update = head.traceable_from.is_none() && source > insert;
                return Ok(Some(source).filter(|it| is_old_update && is_update(it)));
            }
        }
        Ok(None)
    }

    /// Whether some state covers `greater`, and not `update`.
    fn was_made_without(&self, greater: &Cell, update: &Update<'_>) -> Result<bool> {
        let (lane, at) = (lane_of(greater), greater.place.position);
        let (scope, stored) = (update.cell.scope, self.now.head(lane.0, lane.1)?);
        // An urgent transaction goes ahead of what it has replaced.
        let stored = stored.filter(|head| head.reissued_from().is_none());
        if stored.is_some_and(|head| at <= head.position)
            && self.shown.contains(scope)
            && self.is_lacked(update, &|lane| position(self.now, lane))?
        {
            return Ok(true);
        }
        for witness in self.witnesses {
            if let Some(compared) = &witness.compared
                && compared.scopes.contains(scope)
                && witness.has_shown(lane) >= Some(at)
                && self.is_lacked(update, &|lane| {
                    let shown = witness.has_shown(lane).unwrap_or(0);
                    Ok(shown.max(self.position_by(compared, lane)?))
                })?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a state that has `covered` so much of each lane may lack `update`.
    fn is_lacked(
        &self,
        update: &Update<'_>,
        covered: &dyn Fn(Lane) -> Result<Seq>,
    ) -> Result<bool> {
        for form in &update.forms {
            if form.place.position <= covered(lane_of(form))? {
                return Ok(false);
            }
        }
        if update.forms.iter().any(|it| is_original(it)) {
            return Ok(true);
        }
        let lane = (update.cell.scope, update.version.author);
        let (arriving, covered) = (self.arriving.get(&lane), covered(lane)?);
        let end = position(self.now, lane)?.max(arriving.map_or(0, |it| it.position));
        Ok(covered < end && self.time_by(lane, covered)? < update.version.time.micros)
    }

    /// A time up to which the writer's transactions are all among the first `covered` places of its lane.
    fn time_by(&self, lane @ (scope, writer): Lane, covered: Seq) -> Result<u64> {
        if let Some(known) = self.times.borrow().get(&(lane, covered)) {
            return Ok(*known);
        }
        let head = self.now.head(scope, writer)?;
        let mut time = (head.filter(|it| it.position <= covered)).map_or(0, |it| it.latest);
        let first = covered.saturating_sub(PLACES_READ);
        for item in (self.now).items(scope, Dot::new(writer, first)..=Dot::new(writer, covered)) {
            for cell in item?.cells.iter().filter(|it| is_original(it)) {
                time = time.max(cell.version.time.micros);
            }
        }
        self.times.borrow_mut().insert((lane, covered), time);
        Ok(time)
    }

    /// How far a peer covers the unmarked updates of `lane`, at the least.
    fn position_by(&self, compared: &ComparedHeads, lane: Lane) -> Result<Seq> {
        if let Some(theirs) = compared.behind.get(&lane) {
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
fn with_edit(key: RowKey, stored: &Document, update: &Update<'_>, home: ScopeId) -> Cell {
    let (author, update) = (update.version.author, update.cell);
    let seconds = (update.version.time.micros / 1_000_000).saturating_sub(YEAR_2020);
    // If it is arriving together with what beats it, it must not be shown before the rest of its transaction.
    let shown = stored.cell(update.column);
    let changes_nothing_shown = shown.is_some_and(|it| it.version >= update.version);
    let edit = Edit {
        author,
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
