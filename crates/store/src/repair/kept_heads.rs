//! Which heads a salvage keeps: none that covers a delete which may be lost.
//!
//! Peers send nothing that a head covers, and repair believes a node with the same heads. So such a head would keep a deleted
//! row alive, and spread it. A lane with a hole therefore goes back to its newest head that has none, or to the copy's. What
//! can be read beyond that gets new places, and ordinary batches and live sets bring the rest.
//!
//! Two more things go back with it, so that the heads which stay make a state that a sound node could have had:
//!
//! - a head that depends on a place which is given up, since it has only a part of some transaction;
//! - a head that covers collected deletes of which this node could then tell nobody.
//!
//! A row that was collected here stays gone, even if the lane of its delete goes back. No head would then stand for that delete, and a
//! peer could come to the same heads with the row alive. So such a scope gets a [head that does](KeptHeads::heads_for_lost_deletes).
//!
//! A lane that goes back is sent again, and may have millions of rows. So if the damage is known to have taken nothing but live rows, the
//! heads stay, and repair fills their holes (`holes.rs`).

use std::collections::{BTreeMap, BTreeSet};

use siding_crdt::version_vector::require;
use siding_crdt::{
    Dependency, Dot, DotSet, Head, Horizon, NodeId, Origin, RowKey, ScopeId, Seq, VersionVector,
};
use siding_disk::{Error, Result};

use crate::input::write_set::WriteSet;
use crate::keys::{self, Lane};
use crate::read::ranges::{decode_head, head_key};
use crate::read::snapshot::{Snapshot, row_key};
use crate::repair::damaged_database::DamagedDatabase;
use crate::repair::salvage::{Coverage, Items};
use crate::rocks::own_heads::NotedHead;

/// How the local keys of [`Snapshot::given_up_places`] begin.
const GIVEN_UP: &[u8] = b"store/given up/";

pub(super) struct KeptHeads<'a> {
    old_database: &'a DamagedDatabase,
    coverage: &'a Coverage<'a>,
    /// How far each lane had come, if `rows/OWN-HEADS` tells.
    noted: Option<BTreeMap<Lane, Seq>>,
    /// The lanes that it knows to be this node's own.
    own: BTreeSet<Lane>,
    /// The newest readable head of each lane.
    readable: VersionVector,
    /// The heads from before anything that is lost.
    intact: VersionVector,
    /// Each lane's heads that the copy does not cover and that may yet be kept, the newest last.
    candidates: BTreeMap<Lane, Vec<Head>>,
    /// For each lane that may have holes, how far it is known what was written there.
    known_until: BTreeMap<Lane, Seq>,
}

impl<'a> KeptHeads<'a> {
    /// At first, all that can be read.
    pub(super) fn read(
        old_database: &'a DamagedDatabase,
        coverage: &'a Coverage<'a>,
        noted: Option<&[NotedHead]>,
    ) -> Result<Self> {
        let readable = heads_before(old_database, u64::MAX)?;
        let mut candidates = BTreeMap::<Lane, Vec<Head>>::new();
        let mut add = |lane: Lane, head: Head| -> Result<()> {
            if coverage.is_news(lane.0, Dot::new(lane.1, head.position))? {
                candidates.entry(lane).or_default().push(head);
            }
            Ok(())
        };
        old_database.scan_every_head(|lane, mut head| {
            let Some(newest) = readable.get(&lane).filter(|it| head.position < it.position) else {
                return Ok(());
            };
            // What it covers may have been collected since.
            head.horizon = head.horizon.join(Horizon {
                position: newest.horizon.position.min(head.position),
                inserted: newest.horizon.inserted.min(head.latest),
            });
            add(lane, head)
        })?;
        for (lane, head) in &readable {
            add(*lane, head.clone())?;
        }
        for heads in candidates.values_mut() {
            heads.sort_by_key(|head| head.position);
        }
        let own = noted.unwrap_or_default().iter().filter(|it| it.is_own);
        Ok(Self {
            own: own.map(|it| it.lane).collect(),
            old_database,
            coverage,
            noted: noted.map(|noted| noted.iter().map(|it| (it.lane, it.position)).collect()),
            readable,
            intact: heads_before(old_database, old_database.intact_before)?,
            candidates,
            known_until: BTreeMap::new(),
        })
    }

    pub(super) fn readable(&self) -> &VersionVector {
        &self.readable
    }

    /// A file that is gone can take all trace of a collected delete with it, and uncover the row in an older file. That leaves
    /// no hole to find. So a scope that has been collected in since gets the heads that it had before that file.
    pub(super) fn go_back_before_lost_collections(&mut self) -> Result<()> {
        let Some(sequence) = self.old_database.traceless_from else {
            return Ok(());
        };
        let earlier = heads_before(self.old_database, sequence)?;
        // Only a row that was there before the file can be uncovered.
        let had_rows = BTreeSet::from_iter(earlier.keys().map(|(scope, _)| *scope));
        let mut scopes = BTreeSet::new();
        for (lane, head) in self.heads() {
            let horizon = earlier.get(&lane).map_or(0, |head| head.horizon.position);
            if horizon < head.horizon.position && had_rows.contains(&lane.0) {
                scopes.insert(lane.0);
            }
        }
        for (lane, heads) in &mut self.candidates {
            if scopes.contains(&lane.0) {
                heads.retain(|head| head.position <= position_in(&earlier, *lane));
            }
        }
        Ok(())
    }

    /// Takes each lane back to before its first hole, unless only live rows are lost.
    ///
    /// A lost head is reason enough too. Its lane is sent again, and a row would then come without its values in the holes.
    pub(super) fn go_back_before_holes(&mut self, items: &Items) -> Result<()> {
        let old_database = self.old_database;
        let has_lost_more = old_database.has_gap_in(keys::GRAVE)
            || old_database.has_gap_in(keys::HEAD)
            || self.may_take_collected_for_lost(items)?;
        if !old_database.may_lack_rows() || !has_lost_more {
            return Ok(());
        }
        let places = old_database.readable_places()?;
        let vanished = places_of_vanished_rows(old_database, &places)?;
        for lane in self.lanes() {
            let covered = self.coverage.covered(lane.0, lane.1)?;
            let from = covered.max(position_in(&self.intact, lane));
            let last = self.last_position(lane);
            if last <= covered || self.readable.get(&lane).is_some_and(Head::is_record) {
                continue;
            }
            let mut holes = items.missing(old_database, (lane, from, last), &places);
            let note = &old_database.collected;
            for (start, end) in vanished.ranges_of(lane) {
                holes.insert_range(lane, start.max(covered), end.min(from));
            }
            note.remove_from(&mut holes, lane, Seq::MAX);
            note.remove_vacant_from(&mut holes, lane, Seq::MAX);
            let holes = Vec::from_iter(holes.ranges_of(lane));
            if let (Some(&(sound, _)), Some(heads)) =
                (holes.first(), self.candidates.get_mut(&lane))
            {
                heads.retain(|head| head.position <= sound);
            }
            if let Some(&(known, _)) = holes.last().filter(|(_, to)| *to == last) {
                let head = position_in(&self.readable, lane);
                self.known_until.insert(lane, known.max(head));
            }
        }
        Ok(())
    }

    /// Whether a place has lost its item that may have been collected, with no note left to say so. As a hole it would keep
    /// its row alive on a node that has missed the delete, and that node would get heads which cover the delete.
    fn may_take_collected_for_lost(&self, items: &Items) -> Result<bool> {
        for &lane in self.readable.keys().filter(|it| self.coverage.holds(it.0)) {
            let surveyed = self.old_database.collected.surveyed_up_to(lane);
            let from = self.coverage.covered(lane.0, lane.1)?.max(surveyed);
            let to = self.unnamed_up_to(lane);
            if from < to && !items.silence(self.old_database, lane, from, to).is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Leaves the lanes that are `doubted` at the copy's heads, and takes back all that must go with those which have gone back.
    pub(super) fn settle(&mut self, is_doubted: impl Fn(Lane) -> bool) -> Result<()> {
        self.candidates.retain(|lane, _| !is_doubted(*lane));
        loop {
            let (mute, mut has_changed) = (self.mute_scopes()?, false);
            for lane in Vec::from_iter(self.candidates.keys().copied()) {
                let covered = self.coverage.covered(lane.0, lane.1)?;
                let hides_deletes = mute.contains(&lane.0) && covered < self.unnamed_up_to(lane);
                while let Some(head) = self.candidates[&lane].last()
                    && (hides_deletes || self.has_lost_dependency(lane, head)?)
                {
                    self.candidates.entry(lane).or_default().pop();
                    has_changed = true;
                }
            }
            if !has_changed {
                return Ok(());
            }
        }
    }

    /// The lanes that have gone back to before their horizons. No live set can tell what was collected beyond.
    pub(super) fn short_of_horizons(&self) -> Result<Vec<Lane>> {
        let mut lanes = Vec::new();
        for (&lane, head) in &self.readable {
            if self.coverage.holds(lane.0) && self.kept(lane)? < head.horizon.position {
                lanes.push(lane);
            }
        }
        Ok(lanes)
    }

    /// The scopes in which only the note of collected places could remove a row, and it may not name the row.
    fn mute_scopes(&self) -> Result<BTreeSet<ScopeId>> {
        let mut scopes = BTreeSet::new();
        for lane in self.short_of_horizons()? {
            // A copy would have had a live set for all lanes of the scope.
            if self.coverage.has_copy_of(lane.0)? || self.kept(lane)? < self.unnamed_up_to(lane) {
                scopes.insert(lane.0);
            }
        }
        Ok(scopes)
    }

    fn unnamed_up_to(&self, lane: Lane) -> Seq {
        let horizon = self.readable[&lane].horizon.position;
        self.old_database.collected.unnamed_up_to(lane, horizon)
    }

    /// One that the damaged database did not meet either does not count. It was released, or is in a hidden scope.
    fn has_lost_dependency(&self, lane: Lane, head: &Head) -> Result<bool> {
        for dependency in head.dependencies() {
            let other = dependency.lane();
            if !self.coverage.holds(other.0) || dependency.position <= self.kept(other)? {
                continue;
            }
            let may_have_been_met = self.noted.is_none()
                && position_in(&self.intact, lane) < head.position
                && self.old_database.is_in_gap(&keys::head(other.0, other.1));
            if dependency.position <= self.last_position(other) || may_have_been_met {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn heads(&self) -> VersionVector {
        let lanes = self.candidates.iter();
        let newest = lanes.filter_map(|(lane, heads)| Some((*lane, heads.last()?.clone())));
        newest.collect()
    }

    /// A head by `origin` for each scope that lacks rows whose collected deletes the kept heads may not cover. Its one place is inside
    /// its horizon, so no node comes to cover it without a live set that lacks those rows.
    pub(super) fn heads_for_lost_deletes(&self, origin: Origin) -> Result<VersionVector> {
        let mut horizons = BTreeMap::from_iter(self.old_database.collected.horizons());
        for lane in self.lanes().into_iter().filter(|it| !self.was_dropped(*it)) {
            let readable = self.readable.get(&lane);
            // The newest horizon may be lost with its head.
            let horizon = if self.old_database.is_in_gap(&keys::head(lane.0, lane.1)) {
                self.last_position(lane)
            } else {
                readable.map_or(0, |head| head.horizon.position)
            };
            let noted = horizons.entry(lane).or_default();
            *noted = horizon.max(*noted);
        }
        // A row whose root no kept horizon covers comes again with its lane.
        let mut collected_in = BTreeSet::new();
        for ((scope, _), head) in self.heads() {
            collected_in.extend((head.horizon.position > 0).then_some(scope));
        }
        let mut heads = VersionVector::new();
        for (lane, horizon) in horizons {
            if collected_in.contains(&lane.0) && self.kept(lane)? < horizon {
                let mut head = Head::new(origin);
                (head.position, head.horizon.position) = (1, 1);
                heads.insert((lane.0, origin.writer()), head);
            }
        }
        Ok(heads)
    }

    /// The places beyond the kept heads, as far as the readable ones.
    pub(super) fn uncovered_places(&self) -> Result<DotSet> {
        self.places_beyond_heads(|lane| position_in(&self.readable, lane))
    }

    /// The places beyond the kept heads that may have had a collected delete which the note does not name. A horizon tells how
    /// far those go, unless the newest one may be lost with its head.
    pub(super) fn unnamed_deletes(&self) -> Result<DotSet> {
        let mut places = self.places_beyond_heads(|lane| {
            if self.was_dropped(lane) {
                0
            } else if self.old_database.is_in_gap(&keys::head(lane.0, lane.1)) {
                self.last_position(lane)
            } else if self.readable.contains_key(&lane) {
                self.unnamed_up_to(lane)
            } else {
                0
            }
        })?;
        for (&lane, head) in &self.readable {
            let note = &self.old_database.collected;
            note.remove_from(&mut places, lane, head.position);
        }
        Ok(places)
    }

    /// Whether the node had given the lane's scope up, so that only the damage has uncovered its head.
    fn was_dropped(&self, lane: Lane) -> bool {
        let noted = self.noted.as_ref();
        noted.is_some_and(|noted| noted.get(&lane).is_none_or(|position| *position == 0))
    }

    fn places_beyond_heads(&self, last: impl Fn(Lane) -> Seq) -> Result<DotSet> {
        let mut places = DotSet::default();
        for lane in self.lanes() {
            if !self.readable.get(&lane).is_some_and(Head::is_record) {
                places.insert_range(lane, self.kept(lane)?, last(lane));
            }
        }
        Ok(places)
    }

    /// What the heads that are given up depended on, unless that is given up too. Their cells need it under their new places.
    pub(super) fn bequeathed_dependencies(&self) -> Result<Vec<Dependency>> {
        let mut needs = Vec::new();
        for (&lane, head) in &self.readable {
            if !self.coverage.holds(lane.0) || head.position <= self.kept(lane)? {
                continue;
            }
            for mut need in head.dependencies() {
                if self.coverage.holds(need.scope) {
                    need.position = need.position.min(self.kept(need.lane())?);
                }
                if need.position > 0 {
                    require(&mut needs, need);
                }
            }
        }
        Ok(needs)
    }

    /// Whether any of the `saved` places is another node's, and has lost its head. Nothing then tells what it depended on.
    pub(super) fn has_lost_dependencies_of(&self, saved: &DotSet) -> bool {
        let mut ranges = saved.ranges();
        ranges.any(|(lane, _, to)| {
            position_in(&self.readable, lane) < to && !self.own.contains(&lane)
        })
    }

    /// Adds to the [places that `node` has given up](Snapshot::given_up_places).
    ///
    /// That leaves out the end of a lane if nothing of it is left. Whoever needs that has half of a transaction that is lost.
    pub(super) fn note_given_up(&self, node: NodeId, draft: &mut WriteSet) -> Result<()> {
        let origins = self.readable.values().map(|head| head.origin);
        let own = origins.filter(|origin| origin.node == node);
        let own = BTreeMap::from_iter(own.map(|origin| (origin.writer(), origin)));
        for lane @ (scope, writer) in self.lanes() {
            let known = self.known_until.get(&lane).copied();
            let position = known.unwrap_or(self.last_position(lane));
            if let Some(origin) = own.get(&writer)
                && self.kept(lane)? < position
            {
                let key = [GIVEN_UP, &scope.0.to_be_bytes(), &writer.0.to_be_bytes()].concat();
                let last = Dependency::at(lane, position);
                let value = postcard::to_stdvec(&(last, origin, self.kept(lane)?));
                draft.put_local(&key, &value.expect("places serialise"));
            }
        }
        Ok(())
    }

    /// Every lane of the damaged database in the scopes that are salvaged.
    fn lanes(&self) -> BTreeSet<Lane> {
        let noted = self.noted.iter().flat_map(BTreeMap::keys);
        let lanes = self.readable.keys().chain(noted).copied();
        lanes.filter(|lane| self.coverage.holds(lane.0)).collect()
    }

    fn last_position(&self, lane: Lane) -> Seq {
        let noted = self.noted.as_ref().and_then(|noted| noted.get(&lane));
        position_in(&self.readable, lane).max(noted.copied().unwrap_or(0))
    }

    /// How far the lane will be covered.
    fn kept(&self, lane: Lane) -> Result<Seq> {
        match self.candidates.get(&lane).and_then(|heads| heads.last()) {
            Some(head) => Ok(head.position),
            None => self.coverage.covered(lane.0, lane.1),
        }
    }
}

/// The places of the items whose rows cannot be read in any form. A lost write can take an older row with it, if a pack has
/// since been written without the row.
fn places_of_vanished_rows(old_database: &DamagedDatabase, readable: &DotSet) -> Result<DotSet> {
    let mut rows = BTreeMap::<RowKey, Vec<(ScopeId, Dot)>>::new();
    if old_database.intact_before > 0 {
        old_database.scan_buckets(keys::ITEM, |key, row| {
            if let (Some((scope, place)), Some(Ok(row))) = (keys::split_item(key), row.map(row_key))
                && place.position > 0
                && !readable.contains(scope, place)
            {
                rows.entry(row).or_default().push((scope, place));
            }
            Ok(())
        })?;
    }
    for space in [keys::GRAVE, keys::DOCUMENT] {
        if !rows.is_empty() {
            old_database.scan_rows(space, |key, _| {
                _ = row_key(key).map(|row| rows.remove(&row));
                Ok(())
            })?;
        }
    }
    let mut places = DotSet::default();
    for (scope, place) in rows.into_values().flatten() {
        places.insert(scope, place);
    }
    Ok(places)
}

fn position_in(heads: &VersionVector, lane: Lane) -> Seq {
    heads.get(&lane).map_or(0, |head| head.position)
}

/// The heads as they were before the change numbered `sequence`, as far as those can be read.
fn heads_before(old_database: &DamagedDatabase, sequence: u64) -> Result<VersionVector> {
    let mut heads = VersionVector::new();
    old_database.scan_before(keys::HEAD, sequence, |key, value| {
        if let (Ok(lane), Ok((_, head))) = (head_key(key), decode_head(value)) {
            heads.insert(lane, head);
        }
        Ok(())
    })?;
    Ok(heads)
}

impl Snapshot {
    /// How far this node's own writers had come in the lanes that a salvage has taken back. What it could read of those has new
    /// places, so no peer should wait for the old ones. With each comes the proof of whose writer it is, and the position that was kept.
    pub fn given_up_places(&self) -> Result<Vec<(Dependency, Origin, Seq)>> {
        let places = self.locals(GIVEN_UP).decoded(|_, value| {
            decode_given_up(value).ok_or_else(|| Error::damaged("the places that were given up"))
        });
        places.collect()
    }
}

/// Reads one of the [places that were given up](Snapshot::given_up_places), which the membership stores in the same form.
pub fn decode_given_up(bytes: &[u8]) -> Option<(Dependency, Origin, Seq)> {
    let ((last, origin), rest) = postcard::take_from_bytes(bytes).ok()?;
    // Up to 0.4.0 the kept position was not recorded.
    if rest.is_empty() {
        return Some((last, origin, 0));
    }
    let (kept, rest) = postcard::take_from_bytes(rest).ok()?;
    rest.is_empty().then_some((last, origin, kept))
}
