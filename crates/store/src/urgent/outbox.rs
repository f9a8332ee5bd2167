//! Finding this node's own transactions that can be shown ahead of the snapshots which have them.
//!
//! Documents alone cannot say whether a transaction is safe to show by itself. Say that U wrote rows 1 and 2, and T then
//! overwrote row 1. Nothing is left of U in row 1, so U looks like a transaction of one row. Its footprint
//! (`footprint.rs`) tells better, and the cell that it has lost is kept for the cuts (`cuts.rs`). So U can go *as it was committed*.
//!
//! A [`Parcel`] is some such transactions, and its *conditions* are the dots that they rest on and that do not go with them:
//!
//! - the locations of their rows, and the cells that they locked or made their values from;
//! - the deletes of their rows under earlier ids, if a rule has taken those out of the global scope;
//! - the keys of the rows that they refer to, and what may have freed their own keys (`vacancies.rs`);
//! - the definitions that may govern their tables;
//! - all that their rows have now, if some cell of theirs is neither there nor kept. One of those has replaced it;
//! - all else that they found in their rows or overwrote, unless they are urgent themselves.
//!
//! There are two uses. Urgent transactions go to every node, each of which waits until it meets the conditions. Any
//! transactions go to a peer that holds a batch back, if it is known to meet the conditions already. These are in no hurry, so
//! none of them counts as urgent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::rc::Rc;

use siding_crdt::{
    Cell, ColumnId, Crossing, Document, Dot, DotSet, Item, RowKey, ScopeId, ScopeSet, Seq, TableId,
    WriterId,
};
use siding_disk::Result;

use crate::item_room::fit_in_one_item;
use crate::keys::{Direction, Lane};
use crate::read::snapshot::Snapshot;
use crate::urgent::footprint::{self, StoredFootprint, Traces};
use crate::urgent::rekeyed::RekeyedRows;
use crate::urgent::vacancies::{CollectedRows, Freeing, Vacancies};

/// An urgent transaction takes along the delivered ones that it rests on, if all that it takes is no more than this. The
/// depot has those, but the nodes behind the depot may not.
const DELIVERED_POSITIONS_MAX: u64 = 128;
/// It looks for them among so many of the newest footprints.
const DELIVERED_FOOTPRINTS_MAX: usize = 1 << 15;
/// Beyond this many ranges, a parcel's conditions say only how far each lane must be covered.
const CONDITION_RANGES_MAX: usize = 256;

/// What a peer has published, as far as that is known here.
pub struct PeerView<'a> {
    /// The scopes that the peer holds and is sent.
    pub scopes: &'a ScopeSet,
    /// The lanes in which it may lack something, each with a position that it is sure to cover.
    pub behind: &'a BTreeMap<(ScopeId, WriterId), Seq>,
    /// What it has beyond those positions.
    pub early: &'a DotSet,
    /// What it still shows of the rows that have been collected here.
    pub collected: &'a CollectedRows,
}

impl PeerView<'_> {
    /// A place in a scope that the peer does not hold is nothing that it could miss.
    pub fn lacks(&self, scope: ScopeId, place: Dot) -> bool {
        let covered = self.behind.get(&(scope, place.writer));
        self.scopes.contains(scope)
            && covered.is_some_and(|covered| *covered < place.position)
            && !self.early.contains(scope, place)
    }
}

/// Some whole transactions of this node's. Their items are those of [`Snapshot::items_to_send_ahead`].
#[derive(Default)]
pub struct Parcel {
    pub dots: DotSet,
    /// What a node must have first, in the scopes that it shows.
    pub conditions: DotSet,
    /// Those that the transactions have named.
    pub crossings: BTreeSet<Crossing>,
}

impl Parcel {
    pub fn positions(&self) -> u64 {
        positions(&self.dots)
    }
}

/// What [`Snapshot::separable`] found.
#[derive(Default)]
pub struct Separable {
    /// It has no conditions left.
    pub parcel: Parcel,
    /// Whether there are more such transactions, which were left out for their size.
    pub has_more: bool,
    /// What the other transactions wait for. None of them can go before the peer has one of these.
    pub blockers: BTreeSet<(ScopeId, Dot)>,
}

/// Which urgent transactions [`Snapshot::urgent_parcels`] is to look for.
pub struct UrgentSearch<'a> {
    /// Those after the snapshot with this sequence.
    pub after: u64,
    /// The scopes that this node may write in.
    pub scopes: &'a ScopeSet,
    /// How many of its newest commits have reached no depot.
    pub undelivered: u64,
    /// The dots of earlier parcels, which need not go again.
    pub packed: &'a DotSet,
    /// How many positions the parcels may have. If that is too few, the oldest transactions are left out.
    pub positions: u64,
    /// For each set of scopes. If there are more transactions, neighbours share one.
    pub parcels_max: usize,
}

impl Snapshot {
    /// Finds this node's transactions after the snapshot numbered `after` that `peer` lacks and can
    /// show by themselves. It stops at about `size` positions.
    pub fn separable(&self, peer: &PeerView<'_>, after: u64, size: u64) -> Result<Separable> {
        let mut search = Search::for_peer(self, peer, after)?;
        let mut found = Separable::default();
        if search.footprints.is_empty() {
            return Ok(found);
        }
        // Any row may have been written under that change of the schema.
        if let Some((_, place)) = self.lacking_definitions(peer)?.pop_first() {
            found.blockers.insert(place);
            return Ok(found);
        }
        search.choose_unconditional(size, &mut found)?;
        Ok(found)
    }

    /// The same for a peer that refuses some change of the schema or the membership, and so may never have
    /// the definitions that it lacks. Only the transactions whose rows rest on those wait for them.
    pub fn separable_from_catalog(
        &self,
        peer: &PeerView<'_>,
        after: u64,
        size: u64,
    ) -> Result<Separable> {
        let mut search = Search::for_peer(self, peer, after)?;
        let mut found = Separable::default();
        if search.footprints.is_empty() {
            return Ok(found);
        }
        let lacking = self.lacking_definitions(peer)?;
        search.refused_definitions = Some(lacking.keys().copied().collect());
        found.blockers.extend(lacking.into_values());
        search.choose_unconditional(size, &mut found)?;
        Ok(found)
    }

    /// Puts urgent transactions into parcels, oldest first. One that cannot go ahead, such as a move, is left out.
    pub fn urgent_parcels(
        &self,
        wanted: &UrgentSearch<'_>,
        rekeyed: &mut RekeyedRows,
    ) -> Result<Vec<Parcel>> {
        let footprints = self.newest_footprints(wanted)?;
        let first_undelivered = footprints.len().saturating_sub(wanted.undelivered as usize);
        let mut behind = BTreeMap::new();
        for footprint in footprints[first_undelivered..].iter().rev() {
            behind.extend(footprint.dots.ranges().map(|(lane, from, _)| (lane, from)));
        }
        let depot = PeerView {
            scopes: wanted.scopes,
            behind: &behind,
            early: &DotSet::default(),
            collected: &CollectedRows::default(),
        };
        let mut search = Search::new(self, &depot, footprints, Haste::Urgent);
        search.vacancies.widen_to_all_nodes(rekeyed);
        for (index, footprint) in search.footprints.iter().enumerate() {
            let mut ranges = footprint.dots.ranges();
            if ranges.all(|(lane, from, to)| wanted.packed.contains_range(lane, from, to)) {
                search.taken.insert(index);
            }
        }

        let (mut parcels, mut room) = (Vec::new(), wanted.positions);
        for group in search.urgent_groups(wanted)? {
            let Some(mut parcel) = search.pack(&group, first_undelivered, room)? else {
                continue;
            };
            room = room.saturating_sub(parcel.positions());
            search.require_definitions(&mut parcel)?;
            parcel.conditions = abridged(parcel.conditions);
            parcels.push(parcel);
        }
        Ok(parcels)
    }

    /// Those that [`Self::urgent_parcels`] may need, oldest first.
    fn newest_footprints(&self, wanted: &UrgentSearch<'_>) -> Result<Vec<StoredFootprint>> {
        let (first, last) = (footprint::key(0, 0), footprint::key(u64::MAX, u32::MAX));
        let last = Bound::Included(last.to_vec());
        let cursor = self.scan(first.to_vec(), last, Direction::Backward, 0);
        let enough = DELIVERED_FOOTPRINTS_MAX.saturating_add(wanted.undelivered as usize);
        let mut footprints = Vec::new();
        for footprint in cursor.decoded(StoredFootprint::decode) {
            let footprint = footprint?;
            if footprints.len() >= enough && footprint.sequence <= wanted.after {
                break;
            }
            footprints.push(footprint);
        }
        footprints.reverse();
        Ok(footprints)
    }

    /// The items of this node's transactions at the positions `after + 1..=through`, with every cell that is there or is kept.
    /// A kept cell's ordinary large value may have been freed, so it is left out.
    fn committed_items(
        &self,
        lane @ (scope, writer): Lane,
        (after, through): (Seq, Seq),
    ) -> impl Iterator<Item = Result<Item>> {
        let items: Box<dyn Iterator<Item = Result<Item>>> = match self.cuts() {
            Ok(Some(cuts)) => Box::new(cuts.items(0, lane, (after, through))),
            Err(error) => Box::new(std::iter::once(Err(error))),
            Ok(None) => {
                let dots = Dot::new(writer, after + 1)..=Dot::new(writer, through);
                Box::new(self.items(scope, dots))
            }
        };
        let without_freed_values = |item: Result<Item>| {
            let mut item = item?;
            for cell in std::mem::take(&mut item.cells) {
                if let Some((_, false)) = cell.blob(item.key)
                    && !self.document(item.key)?.all_cells().any(|it| *it == cell)
                {
                    continue;
                }
                item.cells.push(cell);
            }
            Ok((!item.cells.is_empty()).then_some(item))
        };
        items
            .map(without_freed_values)
            .filter_map(Result::transpose)
    }

    /// The items of a [`Parcel`] at the positions `after + 1..=through`. Each has the [marks](Document::marks_for) of its row, or
    /// a value that an earlier transaction has knowingly replaced would be listed as lost to this one.
    pub fn items_to_send_ahead(
        &self,
        lane: Lane,
        range: (Seq, Seq),
    ) -> impl Iterator<Item = Result<Item>> {
        let with_marks = |item: Result<Item>| {
            let mut item = item?;
            if item.cells.iter().all(|it| it.column != ColumnId::LOCATION) {
                let mut cells = self.document(item.key)?.marks_for(&item);
                cells.extend(item.cells.iter().cloned());
                let cells = Document::from_cells(cells).into_all_cells();
                if fit_in_one_item(&cells) {
                    item.cells = cells;
                }
            }
            Ok(item)
        };
        self.committed_items(lane, range).map(with_marks)
    }

    /// The dots of the cells by which children find `parent`.
    pub(super) fn dots_of_keys(&self, key: RowKey, parent: &Document) -> Vec<(ScopeId, Dot)> {
        let mut columns = self.schema().key_columns(key.table);
        let referrers = self.schema().referrers(key.table);
        columns.extend(referrers.into_iter().flat_map(|it| it.parent_columns));
        let decides = |it: &&Cell| it.column.is_location() || columns.contains(&it.column);
        let cells = parent.cells().iter().filter(decides);
        cells.map(|cell| (cell.scope, cell.place)).collect()
    }

    /// False for a transaction in a scope that has been given up since.
    pub(crate) fn covers(&self, places: &DotSet) -> Result<bool> {
        for ((scope, writer), _, to) in places.ranges() {
            let head = self.head(scope, writer)?;
            if head.is_none_or(|head| head.position < to) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The documents of the schema of which the peer lacks something, each with one such place.
    pub fn lacking_definitions(
        &self,
        peer: &PeerView<'_>,
    ) -> Result<BTreeMap<RowKey, (ScopeId, Dot)>> {
        let mut lacking = BTreeMap::new();
        for row in self.definitions() {
            let (key, definition) = row?;
            let mut places = definition.places().into_iter();
            if let Some(place) = places.find(|&(scope, place)| peer.lacks(scope, place)) {
                lacking.insert(key, place);
            }
        }
        Ok(lacking)
    }

    fn definitions(&self) -> impl Iterator<Item = Result<(RowKey, Document)>> {
        let tables = (0..TableId::FIRST_MEMBERSHIP.0).map(TableId);
        tables.flat_map(|it| self.rows(it).documents().chain(self.graves(it).documents()))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Haste {
    /// For one peer, whose lacks are known.
    Overtaking,
    /// For any node.
    Urgent,
}

/// What one transaction rests on.
struct Basis {
    /// For [`Haste::Overtaking`], only those that the peer lacks.
    dots: BTreeSet<(ScopeId, Dot)>,
    crossings: Vec<Crossing>,
    /// The rows that it wrote or refers to.
    rows: Vec<RowKey>,
}

/// A transaction with all that has to go with it, by their indexes.
struct Gathered {
    members: BTreeSet<usize>,
    conditions: DotSet,
}

/// One look at some footprints. Each transaction's rows are read when they are first needed.
struct Search<'a> {
    snapshot: &'a Snapshot,
    peer: &'a PeerView<'a>,
    haste: Haste,
    /// Oldest first.
    footprints: Vec<StoredFootprint>,
    /// By the last position of each range of dots, the position before its first and its transaction.
    owners: BTreeMap<(Lane, Seq), (Seq, usize)>,
    /// `None` for a transaction that cannot go ahead.
    bases: BTreeMap<usize, Option<Rc<Basis>>>,
    /// Those that are in a parcel.
    taken: BTreeSet<usize>,
    /// The rows of the last parcel.
    rows: BTreeSet<RowKey>,
    vacancies: Vacancies<'a>,
    /// If the peer refuses some of the catalog, the definitions that it lacks.
    refused_definitions: Option<BTreeSet<RowKey>>,
    /// The schema's documents, once they have been read.
    definitions: Option<BTreeMap<RowKey, Document>>,
}

impl<'a> Search<'a> {
    fn new(
        snapshot: &'a Snapshot,
        peer: &'a PeerView<'a>,
        footprints: Vec<StoredFootprint>,
        haste: Haste,
    ) -> Self {
        let mut owners = BTreeMap::new();
        for (index, footprint) in footprints.iter().enumerate() {
            for (lane, from, to) in footprint.dots.ranges() {
                owners.insert((lane, to), (from, index));
            }
        }
        Self {
            snapshot,
            peer,
            haste,
            footprints,
            owners,
            bases: BTreeMap::new(),
            taken: BTreeSet::new(),
            rows: BTreeSet::new(),
            vacancies: Vacancies::new(snapshot, peer),
            refused_definitions: None,
            definitions: None,
        }
    }

    /// Of the transactions after the snapshot `after` that `peer` lacks.
    fn for_peer(snapshot: &'a Snapshot, peer: &'a PeerView<'a>, after: u64) -> Result<Self> {
        let (first, last) = (
            footprint::key(after + 1, 0),
            footprint::key(u64::MAX, u32::MAX),
        );
        let cursor = snapshot.scan_between(&first, &last);
        let mut footprints = Vec::new();
        for footprint in cursor.decoded(StoredFootprint::decode) {
            let footprint = footprint?;
            let is_lacking = |((scope, writer), _, to)| peer.lacks(scope, Dot::new(writer, to));
            if footprint.dots.ranges().any(is_lacking) {
                footprints.push(footprint);
            }
        }
        Ok(Self::new(snapshot, peer, footprints, Haste::Overtaking))
    }

    fn owner(&self, scope: ScopeId, Dot { writer, position }: Dot) -> Option<usize> {
        let lane = (scope, writer);
        let mut later = self.owners.range((lane, position)..=(lane, Seq::MAX));
        let (_, &(from, index)) = later.next()?;
        (from < position).then_some(index)
    }

    /// Takes the oldest transactions that have no conditions, each with all that it rests on.
    fn choose_unconditional(&mut self, size: u64, found: &mut Separable) -> Result<()> {
        let mut room = size;
        for first in 0..self.footprints.len() {
            if self.taken.contains(&first) {
                continue;
            }
            match self.gather(&[first], 0, u64::MAX)? {
                Some(gathered) if gathered.conditions.is_empty() => {
                    if room == 0 {
                        found.has_more = true;
                        break;
                    }
                    room = room.saturating_sub(self.take(&gathered, &mut found.parcel));
                }
                blocked => {
                    let conditions = blocked.map(|it| it.conditions).unwrap_or_default();
                    found.blockers.extend(conditions.each());
                    self.bases.insert(first, None);
                }
            }
        }
        Ok(())
    }

    /// The urgent transactions that are to go, divided among parcels.
    fn urgent_groups(&mut self, wanted: &UrgentSearch<'_>) -> Result<Vec<Vec<usize>>> {
        // A parcel is one transaction to its receivers, and must not tie scopes together that its members do not.
        let mut by_scopes = BTreeMap::<BTreeSet<ScopeId>, Vec<usize>>::new();
        let mut room = wanted.positions;
        for index in (0..self.footprints.len()).rev() {
            let footprint = &self.footprints[index];
            let size = positions(&footprint.dots);
            let scopes = BTreeSet::from_iter(footprint.dots.ranges().map(|(lane, ..)| lane.0));
            let is_due = footprint.is_urgent && footprint.sequence > wanted.after;
            if is_due && size <= room && self.basis(index)?.is_some() {
                room -= size;
                by_scopes.entry(scopes).or_default().push(index);
            }
        }
        let mut groups = Vec::new();
        for newest_first in by_scopes.into_values() {
            let length = newest_first.len().div_ceil(wanted.parcels_max);
            groups.extend(newest_first.chunks(length).map(<[usize]>::to_vec));
        }
        groups.sort_unstable();
        Ok(groups)
    }

    /// The parcel of `group`, with as much of what it rests on as is worth sending. `None` if it has gone with others.
    fn pack(
        &mut self,
        group: &[usize],
        first_undelivered: usize,
        room: u64,
    ) -> Result<Option<Parcel>> {
        let mut group = group.to_vec();
        group.retain(|index| !self.taken.contains(index));
        if group.is_empty() {
            return Ok(None);
        }
        // To take only a part of what it waits for would gain nothing.
        let choices = [
            (0, DELIVERED_POSITIONS_MAX),
            (first_undelivered, room),
            (usize::MAX, 0),
        ];
        for (oldest, limit) in choices {
            if let Some(gathered) = self.gather(&group, oldest, limit)? {
                let mut parcel = Parcel::default();
                self.take(&gathered, &mut parcel);
                parcel.conditions = gathered.conditions;
                return Ok(Some(parcel));
            }
        }
        unreachable!("the members of a group can go alone")
    }

    /// Follows what `firsts` rest on, through the transactions from the index `oldest` on. `None` if that adds more than
    /// `limit` positions, or one of `firsts` cannot go ahead.
    fn gather(&mut self, firsts: &[usize], oldest: usize, limit: u64) -> Result<Option<Gathered>> {
        let mut gathered = Gathered {
            members: firsts.iter().copied().collect(),
            conditions: DotSet::default(),
        };
        let (mut unexamined, mut added) = (firsts.to_vec(), 0);
        while let Some(index) = unexamined.pop() {
            let Some(basis) = self.basis(index)? else {
                return Ok(None);
            };
            for &(scope, dot) in &basis.dots {
                let owner = self.owner(scope, dot);
                let is_taken = owner.is_some_and(|it| self.taken.contains(&it));
                // All that overtakes goes as one parcel.
                if owner.is_some_and(|it| gathered.members.contains(&it))
                    || (is_taken && self.haste == Haste::Overtaking)
                {
                    continue;
                }
                if let Some(owner) = owner.filter(|it| *it >= oldest && !is_taken)
                    && self.basis(owner)?.is_some()
                {
                    added += positions(&self.footprints[owner].dots);
                    if added > limit {
                        return Ok(None);
                    }
                    gathered.members.insert(owner);
                    unexamined.push(owner);
                    continue;
                }
                gathered.conditions.insert(scope, dot);
                if self.haste == Haste::Overtaking {
                    return Ok(Some(gathered));
                }
            }
        }
        Ok(Some(gathered))
    }

    /// Adds to `parcel`, and says how many positions.
    fn take(&mut self, gathered: &Gathered, parcel: &mut Parcel) -> u64 {
        let mut added = 0;
        self.rows.clear();
        for index in &gathered.members {
            let basis = self.bases[index].as_ref().expect("a member can go ahead");
            let dots = &self.footprints[*index].dots;
            added += positions(dots);
            parcel.dots.insert_all(dots);
            parcel.crossings.extend(&basis.crossings);
            self.rows.extend(&basis.rows);
            self.taken.insert(*index);
        }
        added
    }

    /// Adds to the conditions of the last parcel the definitions that its rows rest on.
    fn require_definitions(&mut self, parcel: &mut Parcel) -> Result<()> {
        let (snapshot, schema) = (self.snapshot, self.snapshot.schema());
        let definitions = match &mut self.definitions {
            Some(definitions) => definitions,
            none => none.insert(snapshot.definitions().collect::<Result<_>>()?),
        };
        let tables = BTreeSet::from_iter(self.rows.iter().map(|key| key.table));
        for (key, definition) in definitions {
            if tables.iter().any(|table| schema.may_govern(*key, *table)) {
                let cells = definition.cells().iter();
                for cell in cells.filter(|it| schema.bears_on_rows(it.column)) {
                    let lane = (cell.scope, cell.place.writer);
                    parcel.conditions.insert_range(lane, 0, cell.place.position);
                }
            }
        }
        Ok(())
    }

    fn basis(&mut self, index: usize) -> Result<Option<Rc<Basis>>> {
        if !self.bases.contains_key(&index) {
            let basis = self.examine(index)?.map(Rc::new);
            self.bases.insert(index, basis);
        }
        Ok(self.bases[&index].clone())
    }

    /// `None` if the transaction cannot go ahead.
    fn examine(&mut self, index: usize) -> Result<Option<Basis>> {
        let (snapshot, footprint) = (self.snapshot, &self.footprints[index]);
        // A part would go ahead with nothing to say that there is more. A hidden scope's rows do not show what has overwritten it.
        let is_shared =
            |scope| self.peer.scopes.contains(scope) && !snapshot.hidden_scopes().contains(&scope);
        if !footprint.dots.ranges().all(|(lane, ..)| is_shared(lane.0))
            || !snapshot.covers(&footprint.dots)?
        {
            return Ok(None);
        }
        let traces = footprint.traces()?;
        let Some(changes) = Changes::read(snapshot, &footprint.dots, &traces)? else {
            return Ok(None);
        };
        let mut dots = BTreeSet::from_iter(traces.read.each());
        if self.haste == Haste::Overtaking || !footprint.is_urgent {
            dots.extend(traces.replaced.each());
        }
        // A node that gets a crossing in its own scopes takes that move for seen.
        for Crossing { exit, .. } in &traces.crossings {
            dots.insert((exit.scope, Dot::new(exit.writer, exit.position)));
        }

        let mut written = Vec::new();
        for (key, row) in traces
            .written
            .iter()
            .zip(snapshot.documents(&traces.written)?)
        {
            let row = row?;
            // Only a live set can tell of a row that has been collected. One that has moved goes a scope at a time.
            if !row.has_root()
                || (row.is_deleted() && row.has_moved())
                || self.is_refused(*key, &row)
            {
                return Ok(None);
            }
            // Rivals count too, since one may have taken the place of the transaction's mark.
            if !changes.are_whole {
                dots.extend(row.proven_cells().map(|cell| (cell.scope, cell.place)));
            }
            // A node that lacks the row's scope may still show it under its old id.
            if !key.row.is_born_in(ScopeId::GLOBAL) {
                dots.extend(snapshot.deletes_of_predecessors(*key)?);
            }
            written.push(changes.of_keys(snapshot, *key, &row));
        }
        for (key, parent) in traces
            .parents
            .iter()
            .zip(snapshot.documents(&traces.parents)?)
        {
            let parent = parent?;
            if !parent.has_root() || self.is_refused(*key, &parent) {
                return Ok(None);
            }
            dots.extend(snapshot.dots_of_keys(*key, &parent));
        }
        for row in snapshot.documents(&traces.summed)? {
            let row = row?;
            if !row.has_root() {
                return Ok(None);
            }
            // Each tally that it read is still there, or else what has replaced it.
            for cell in row
                .proven_cells()
                .filter(|it| it.is_tally() || it.is_mark())
            {
                let owner = self.owner(cell.scope, cell.place);
                if !(cell.is_change() && owner.is_some_and(|it| self.is_from(it, index))) {
                    dots.insert((cell.scope, cell.place));
                }
            }
        }
        let Some(vacated) = self.vacancies.relied_on(&written)? else {
            return Ok(None);
        };
        dots.extend(self.freeings_before(index, vacated)?);

        if self.haste == Haste::Overtaking {
            dots.retain(|&(scope, dot)| self.peer.lacks(scope, dot));
        }
        Ok(Some(Basis {
            dots,
            crossings: traces.crossings,
            rows: [traces.written, traces.parents].concat(),
        }))
    }

    /// Those of `writes` that the transaction `index` can have relied on, which leaves out what this node did later.
    /// But a later write of a key hides the one that it replaced, so what its transaction has replaced counts in its stead.
    fn freeings_before(&self, index: usize, writes: Vec<Freeing>) -> Result<Vec<(ScopeId, Dot)>> {
        let (mut earlier, mut followed) = (Vec::new(), BTreeSet::from([index]));
        let mut unexamined = writes;
        // A row that is no older than the transaction has freed nothing for it. A full depot has no footprint to say so.
        let is_no_older = |(scope, dot): (ScopeId, Dot)| {
            let mut ranges = self.footprints[index].dots.ranges();
            ranges.any(|(lane, from, _)| lane == (scope, dot.writer) && from < dot.position)
        };
        unexamined.retain(|write| !write.earliest.is_some_and(is_no_older));
        while let Some(Freeing {
            scope,
            dot,
            may_hide_another,
            earliest,
        }) = unexamined.pop()
        {
            let Some(later) = self.owner(scope, dot).filter(|it| self.is_from(*it, index)) else {
                earlier.push((scope, dot));
                continue;
            };
            if may_hide_another && followed.insert(later) {
                for (scope, dot) in self.footprints[later].traces()?.replaced.each() {
                    unexamined.push(Freeing {
                        scope,
                        dot,
                        may_hide_another,
                        earliest,
                    });
                }
            }
        }
        Ok(earlier)
    }

    /// Whether the transaction `other` is the one at `index`, or is sure to be later. Those of one snapshot are in no order.
    fn is_from(&self, other: usize, index: usize) -> bool {
        other == index || self.footprints[other].sequence > self.footprints[index].sequence
    }

    /// Whether the row may be a record of what the peer refuses, or rests on such a one.
    fn is_refused(&self, key: RowKey, row: &Document) -> bool {
        self.refused_definitions.as_ref().is_some_and(|lacking| {
            key.table.is_catalog()
                || (!lacking.is_empty() && self.snapshot.schema().rests_on(key, row, lacking))
        })
    }
}

/// What is left of one transaction's cells.
struct Changes {
    /// Whether that is all of them.
    are_whole: bool,
    /// Those that bear on keys. A transaction can be large, and only its rows' keys are compared.
    of_rows: BTreeMap<RowKey, Vec<Cell>>,
}

impl Changes {
    /// `None` if some cell is not [plain](ColumnId::is_plain), as a move goes only with a whole snapshot.
    fn read(snapshot: &Snapshot, dots: &DotSet, traces: &Traces) -> Result<Option<Self>> {
        let (mut count, mut of_rows) = (0, BTreeMap::<_, Vec<_>>::new());
        let mut key_columns = BTreeMap::new();
        for (lane, from, to) in dots.ranges() {
            for item in snapshot.committed_items(lane, (from, to)) {
                let Item { key, mut cells, .. } = item?;
                if !cells.iter().all(|cell| cell.column.is_plain()) {
                    return Ok(None);
                }
                count += cells.len() as u64;
                let columns = key_columns.entry(key.table);
                let columns = columns.or_insert_with(|| snapshot.schema().key_columns(key.table));
                cells.retain(Cell::may_win);
                for cell in &mut cells {
                    if cell.column.is_user() && !columns.contains(&cell.column) {
                        cell.value = Default::default();
                    }
                }
                of_rows.entry(key).or_default().append(&mut cells);
            }
        }
        let are_whole = traces.cells == Some(count);
        Ok(Some(Self { are_whole, of_rows }))
    }

    /// What the transaction wrote to a row that is now `row`, as [`Vacancies`] takes it.
    fn of_keys(&self, snapshot: &Snapshot, key: RowKey, row: &Document) -> (RowKey, Document) {
        let mut cells = self.of_rows.get(&key).cloned().unwrap_or_default();
        // The cell that it has lost may have been of any column, and the one that has replaced it goes too.
        if !self.are_whole {
            let key_columns = snapshot.schema().key_columns(key.table);
            let stays = |it: &Cell| !it.column.is_user() || key_columns.contains(&it.column);
            let is_insert = cells.iter().any(|it| it.column == ColumnId::LOCATION);
            let inserted = row.cell(ColumnId::LOCATION).map(|root| root.version);
            for cell in row.cells() {
                if is_insert || (Some(cell.version) != inserted && cell.column.is_user()) {
                    let value = if stays(cell) { &cell.value[..] } else { &[] };
                    cells.push(Cell {
                        value: value.into(),
                        seal: None,
                        ..*cell
                    });
                }
            }
        }
        (key, Document::from_cells(cells))
    }
}

fn positions(dots: &DotSet) -> u64 {
    dots.ranges().map(|(_, from, to)| to - from).sum()
}

/// The same conditions or stronger ones, in few enough ranges.
fn abridged(conditions: DotSet) -> DotSet {
    if conditions.range_count() <= CONDITION_RANGES_MAX {
        return conditions;
    }
    let mut abridged = DotSet::default();
    for (lane, _, to) in conditions.ranges() {
        abridged.insert_range(lane, 0, to);
    }
    abridged
}
