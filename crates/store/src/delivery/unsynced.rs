//! Which peers were last seen to have which of this node's own commits.
//!
//! The commits that write one set of scopes make a *trail*, which is cut into *stretches*. Each peer has a *mark* on a
//! trail: how much of it that peer was last seen to have. A mark moves on when the peer has applied a snapshot, and moves
//! back when its heads show that it has lost something. So a commit is unsynced again as soon as the only peer that had it is
//! restored or revoked. A trail is *struck off* only with a period that has aged, which has a second copy by then.
//!
//! ```text
//! trail of scope 3   |---------- 900 ----------|-- 40 --|- 2 -|- 1 -|      old stretches are joined
//!                                              ^ depot-2      ^ depot-1, mate
//! ```
//!
//! A peer that is sent a backlog in steps has the commits up to some cut, which lies inside a stretch. So each cut records where
//! the trails ended, and the stretch is split there.
//!
//! A transaction of two regions may go to a different depot in each. So on such a trail a peer also has a mark for each scope
//! that it holds, its *part*. Parts are not saved, and are learnt again at the next contact.
//!
//! A trail's *tail* is written with each of its commits, so a crash never forgets a commit. Marks are written only with
//! the next, or by [`Store::save_tally`](crate::Store::save_tally). So after a crash a commit may be counted again, until the next contact.
//!
//! ```text
//! l | "trail/" | name | 0      the number of the latest commit | the stretches and marks at the last save
//! l | "trail/" | name | 1      the same for what has been committed since
//! ```

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use siding_crdt::{Dependency, NodeId, ScopeId, ScopeSet};
use siding_disk::{Error, Result};

use crate::cuts::Commits;
use crate::delivery::grown_trails::GrownTrails;
use crate::delivery::skipped_numbers::SkippedNumbers;
use crate::keys::{self, Sink};
use crate::read::snapshot::Snapshot;
use crate::rocks::engine::Writes;

const PREFIX: &[u8] = b"trail/";
/// Beyond this many, the older stretches of a trail are joined in pairs.
const STRETCHES_MAX: usize = 96;
/// No stretches are joined across this many of the furthest marks, so those stay exact.
const EXACT_MARKS: usize = 24;
/// How many of the furthest marks are written with a commit.
const TAIL_MARKS: usize = 4;
/// Beyond this many trails, or scopes in one, commits that write several scopes share the trail of [`ANY_SCOPES`].
const TRAILS_MAX: usize = 1024;
const TRAIL_SCOPES_MAX: usize = 16;
/// A cut records the ends of so many trails, those that grew last.
const CUT_TRAILS_MAX: usize = 16;
const ANY_SCOPES: Vec<ScopeId> = Vec::new();
/// An empty trail, whose record keeps the number of the latest commit when others are struck off.
pub(crate) const NUMBER_KEEPER: TrailName = TrailName::Returned(ScopeId::LOCAL);

/// How far a commit has come. Only other nodes count, even if this one is a depot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reached {
    Peer,
    Depot,
}

/// Commits that have not come that far. A node numbers its commits upwards from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsynced {
    pub commits: u64,
    pub oldest_number: u64,
    /// Microseconds since 1970.
    pub oldest_time: u64,
}

impl Unsynced {
    pub(crate) fn and(self, other: Self) -> Self {
        let older = if self.oldest_number <= other.oldest_number {
            self
        } else {
            other
        };
        Self {
            commits: self.commits.saturating_add(other.commits),
            ..older
        }
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TrailName {
    /// The clients' commits that write just these scopes.
    Commits(Vec<ScopeId>),
    /// Writes of this very node that a merge has brought back to a folder that had lost them. How many commits they
    /// were is not known. The next commit in the scope stands for them, since no peer can have it without them.
    Returned(ScopeId),
    /// Either of those, once one of its scopes has been given up. No later snapshot shows it, so only a peer's heads
    /// can tell whether the peer has it.
    Closed(usize),
}

/// The commits of several scopes come first, so that those of one lie together.
impl Ord for TrailName {
    fn cmp(&self, other: &Self) -> Ordering {
        self.rank().cmp(&other.rank())
    }
}

impl PartialOrd for TrailName {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl TrailName {
    fn rank(&self) -> (u8, &[ScopeId], usize) {
        match self {
            Self::Commits(scopes) => (u8::from(scopes.len() == 1), scopes, 0),
            Self::Returned(scope) => (2, std::slice::from_ref(scope), 0),
            Self::Closed(number) => (3, &[], *number),
        }
    }

    /// Whether a depot that has one of the `periods` has all of the trail, since it takes a transaction whole.
    pub(crate) fn goes_with(&self, periods: &BTreeSet<ScopeId>) -> bool {
        match self {
            Self::Commits(scopes) => {
                scopes
                    .iter()
                    .filter(|it| periods.contains(it))
                    .any(|period| {
                        let is_held_too =
                            |it: &ScopeId| *it == ScopeId::GLOBAL || it.shares_region_with(*period);
                        scopes.iter().all(is_held_too)
                    })
            }
            Self::Returned(scope) => periods.contains(scope),
            Self::Closed(_) => false,
        }
    }
}

/// Commits that follow each other on a trail.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stretch {
    /// How many commits the trail has up to the end of this stretch. Marks count the same way.
    pub(crate) end: u64,
    pub(crate) oldest_number: u64,
    pub(crate) oldest_time: u64,
    /// A peer has the stretch if its heads meet these.
    pub(crate) reach: Vec<Dependency>,
    /// Of the first snapshot that shows all of it.
    #[serde(skip)]
    pub(crate) sequence: u64,
}

impl Stretch {
    /// Lengthens the stretch by the one that follows it.
    ///
    /// Peers take a scope only in whole snapshots, so one that has a commit has all that this node had in that scope
    /// before. Only the later head is then needed. That is not so for writes that came back in a merge.
    fn append(&mut self, later: &Self, name: &TrailName) {
        let is_commit = matches!(name, TrailName::Commits(_));
        for new in &later.reach {
            self.reach
                .retain(|old| old.scope != new.scope || !(is_commit || old.writer == new.writer));
        }
        self.reach.extend(&later.reach);
        self.end = later.end;
        self.sequence = self.sequence.max(later.sequence);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Trail {
    pub(crate) stretches: Vec<Stretch>,
    pub(crate) marks: BTreeMap<NodeId, u64>,
    #[serde(skip)]
    pub(crate) parts: BTreeMap<(NodeId, ScopeId), u64>,
    /// Where the trail ended at the last save. Its tail is what follows.
    #[serde(skip)]
    pub(crate) saved_end: u64,
    #[serde(skip)]
    pub(crate) is_unsaved: bool,
    /// For a trail that was closed in this run, the sequence of the newest snapshot at the time.
    #[serde(skip)]
    pub(crate) closed_at: u64,
}

impl Trail {
    pub(crate) fn end(&self) -> u64 {
        self.stretches.last().map_or(0, |stretch| stretch.end)
    }

    pub(crate) fn mark(&self, peer: NodeId) -> u64 {
        self.marks.get(&peer).copied().unwrap_or(0)
    }

    pub(crate) fn set_mark(&mut self, peer: NodeId, mark: u64) {
        if mark != self.mark(peer) {
            self.marks.insert(peer, mark);
            self.is_unsaved = true;
        }
    }

    /// The stretches that do not lie wholly before `mark`.
    pub(crate) fn after(&self, mark: u64) -> &[Stretch] {
        let first = self.stretches.partition_point(|it| it.end <= mark);
        &self.stretches[first..]
    }

    /// How far a peer gets from `mark` if it `has` one stretch after another.
    pub(crate) fn follow(&self, mark: u64, has: impl Fn(&Stretch) -> bool) -> u64 {
        let had = self.after(mark).iter().take_while(|stretch| has(stretch));
        had.last().map_or(mark, |stretch| stretch.end)
    }

    /// The scopes of the trail's writes, if they are few, and no one depot need hold them all.
    fn divided_scopes(&self, name: &TrailName) -> BTreeSet<ScopeId> {
        let scopes = match name {
            TrailName::Commits(scopes) => BTreeSet::from_iter(scopes.iter().copied()),
            TrailName::Closed(_) => {
                let written = self.stretches.iter().flat_map(|stretch| &stretch.reach);
                written.map(|it| it.scope).collect()
            }
            TrailName::Returned(_) => BTreeSet::new(),
        };
        let named = scopes.iter().filter(|it| **it != ScopeId::GLOBAL).count();
        if (2..=TRAIL_SCOPES_MAX).contains(&named) {
            scopes
        } else {
            BTreeSet::new()
        }
    }

    /// Sets each part of `peer` to how far it gets from `start(part)`, if it `has` one write after another, given the part.
    /// Tells whether one has gone back.
    pub(crate) fn move_parts(
        &mut self,
        (name, peer): (&TrailName, NodeId),
        start: impl Fn(u64) -> u64,
        has: impl Fn(u64, &Stretch, &Dependency) -> bool,
    ) -> bool {
        let mut has_gone_back = false;
        for scope in self.divided_scopes(name) {
            let part = self.parts.remove(&(peer, scope)).unwrap_or(0);
            let reached = self.follow(start(part), |stretch| {
                let mut writes = stretch.reach.iter().filter(|it| it.scope == scope);
                writes.all(|write| has(part, stretch, write))
            });
            has_gone_back |= self.after(reached).first().is_some_and(|it| it.end <= part);
            if reached > 0 {
                self.parts.insert((peer, scope), reached);
            }
        }
        has_gone_back
    }

    /// How much of the trail `peers` have between them, each in the scopes that it still keeps.
    pub(crate) fn furthest(&self, name: &TrailName, peers: &BTreeMap<NodeId, ScopeSet>) -> u64 {
        let keeps = |peer, scope| peers.get(peer).is_some_and(|it| it.contains(scope));
        let marks = self.marks.iter().filter(|it| peers.contains_key(it.0));
        let kept = marks.map(|(peer, mark)| {
            let is_kept = |stretch: &Stretch| stretch.reach.iter().all(|it| keeps(peer, it.scope));
            self.follow(0, is_kept).min(*mark)
        });
        let whole = kept.max();
        let in_scope = |scope: ScopeId| {
            let parts = self.parts.iter();
            let theirs = parts.filter(|((peer, of), _)| *of == scope && keeps(peer, scope));
            theirs.map(|(_, part)| *part).max().unwrap_or(0)
        };
        let divided = self.divided_scopes(name).into_iter().map(in_scope).min();
        whole.max(divided).unwrap_or(0)
    }

    /// Has a stretch end at `end`, where a peer must meet `reach`. The commit after it has at least this `number` and `time`.
    pub(crate) fn split_at(
        &mut self,
        end: u64,
        reach: Vec<Dependency>,
        (number, time): (u64, u64),
    ) {
        let mut next = self.stretches.partition_point(|it| it.end <= end);
        if next == self.stretches.len() {
            return;
        }
        if next == 0 || self.stretches[next - 1].end < end {
            let earlier = Stretch {
                end,
                reach,
                ..self.stretches[next].clone()
            };
            self.stretches.insert(next, earlier);
            next += 1;
        }
        let later = &mut self.stretches[next];
        if later.oldest_number < number {
            (later.oldest_number, later.oldest_time) = (number, time);
        }
        self.is_unsaved = true;
    }

    /// The furthest marks first.
    fn marks_beyond(&self, start: u64) -> Vec<(u64, NodeId)> {
        let marks = self.marks.iter().map(|(peer, mark)| (*mark, *peer));
        let mut marks = Vec::from_iter(marks.filter(|(mark, _)| *mark > start));
        marks.sort_unstable_by(|one, other| other.cmp(one));
        marks
    }

    fn push(&mut self, name: &TrailName, stretch: Stretch) {
        self.stretches.push(stretch);
        self.is_unsaved = true;
        if self.stretches.len() <= STRETCHES_MAX {
            return;
        }
        let mut exact = Vec::from_iter(self.marks_beyond(0).into_iter().map(|(mark, _)| mark));
        exact.dedup();
        exact.truncate(EXACT_MARKS);
        exact.push(self.saved_end);
        let mut kept = Vec::<Stretch>::new();
        for (index, stretch) in std::mem::take(&mut self.stretches).into_iter().enumerate() {
            let is_old_pair = index % 2 == 1 && index < STRETCHES_MAX * 3 / 4;
            match kept.last_mut() {
                Some(earlier) if is_old_pair && !exact.contains(&earlier.end) => {
                    earlier.append(&stretch, name)
                }
                _ => kept.push(stretch),
            }
        }
        self.stretches = kept;
    }

    /// What follows the last save and then `new`, cut only at the furthest marks.
    fn tail(&self, name: &TrailName, new: &Stretch) -> Self {
        let mut marks = self.marks_beyond(self.saved_end);
        marks.truncate(TAIL_MARKS);
        let mut stretches = Vec::<Stretch>::new();
        for stretch in self.after(self.saved_end).iter().chain([new]) {
            match stretches.last_mut() {
                Some(earlier) if marks.iter().all(|(mark, _)| *mark != earlier.end) => {
                    earlier.append(stretch, name)
                }
                _ => stretches.push(stretch.clone()),
            }
        }
        Self {
            stretches,
            marks: marks.into_iter().map(|(mark, peer)| (peer, mark)).collect(),
            ..Self::default()
        }
    }

    /// Has the stretches go by `now`. A head that it lacks was never written, or was lost to damage, and no peer could
    /// ever show it.
    fn fit_to(&mut self, now: &Snapshot) -> Result<()> {
        for stretch in &mut self.stretches {
            stretch.sequence = now.sequence();
            for need in &mut stretch.reach {
                let head = now.head(need.scope, need.writer)?;
                need.position = need.position.min(head.map_or(0, |head| head.position));
            }
        }
        Ok(())
    }
}

/// Writes of this node's own that one change makes visible.
pub(crate) enum OwnWrites<'a> {
    /// A client's commit, with the scopes that it wrote and the heads that it moved.
    Commit(&'a BTreeSet<ScopeId>, &'a [Dependency]),
    Returned(&'a [Dependency]),
}

#[derive(Default)]
pub(crate) struct UnsyncedCommits {
    pub(crate) last_number: u64,
    pub(crate) skipped: SkippedNumbers,
    pub(crate) trails: BTreeMap<TrailName, Trail>,
    pub(crate) grown: GrownTrails,
    /// How often each peer has been found to have lost something in this run.
    pub(crate) losses: BTreeMap<NodeId, u64>,
    /// How often writes of this node's have come back in this run.
    pub(crate) returns: u64,
    /// See [`Store::set_aged`](crate::Store::set_aged).
    pub(crate) aged: BTreeSet<ScopeId>,
}

impl UnsyncedCommits {
    /// If the commits `await_salvage`, no snapshot shows them yet.
    pub(crate) fn load(snapshot: &Snapshot, await_salvage: bool) -> Result<Self> {
        let (mut tally, mut records) = (Self::default(), snapshot.locals(PREFIX));
        while let Some((key, value)) = records.advance()? {
            let decoded = postcard::from_bytes(&key[PREFIX.len()..])
                .ok()
                .zip(postcard::from_bytes(value).ok());
            let ((name, is_tail), (number, stored)): ((TrailName, bool), (u64, Trail)) =
                decoded.ok_or_else(|| Error::damaged("the count of unsynced commits"))?;
            tally.last_number = tally.last_number.max(number);
            let trail = tally.trails.entry(name).or_default();
            let new = stored.after(trail.end()).to_vec();
            trail.stretches.extend(new);
            trail.marks.extend(stored.marks);
            if is_tail {
                trail.is_unsaved = true;
            } else {
                trail.saved_end = trail.end();
            }
        }
        tally.skipped = SkippedNumbers::load(snapshot)?;
        if await_salvage {
            tally.grown.start_again(u64::MAX);
            for trail in tally.trails.values_mut() {
                for stretch in &mut trail.stretches {
                    stretch.sequence = u64::MAX;
                }
            }
        } else {
            tally.fit_to(snapshot)?;
        }
        Ok(tally)
    }

    fn fit_to(&mut self, now: &Snapshot) -> Result<()> {
        self.grown.start_again(now.sequence());
        for (name, trail) in &mut self.trails {
            if !matches!(name, TrailName::Closed(_)) {
                trail.fit_to(now)?;
            }
        }
        Ok(())
    }

    /// Takes in that `now` shows all that was salvaged. `rewritten` are the heads under which this node has written
    /// again what had lost its own.
    pub(crate) fn note_salvage(
        &mut self,
        now: &Snapshot,
        rewritten: &[Dependency],
        time: u64,
    ) -> Result<()> {
        let own = [OwnWrites::Returned(rewritten)];
        let new = self.prepare(own, now, time, &mut Writes::default());
        self.count(new, &Ok(()));
        self.fit_to(now)
    }

    /// Writes to `sink` the tails as they will be after `writes`, which follow the snapshot `now`. The commit lock keeps
    /// these in order.
    pub(crate) fn prepare<'a>(
        &self,
        writes: impl IntoIterator<Item = OwnWrites<'a>>,
        now: &Snapshot,
        time: u64,
        sink: &mut impl Sink,
    ) -> Uncounted {
        let mut new = Uncounted {
            stretches: BTreeMap::new(),
            removed: BTreeSet::new(),
            last_number: self.last_number,
        };
        let add = |new: &mut Uncounted, name: TrailName, reach: Vec<Dependency>| {
            let mut stretch = Stretch {
                end: self.trails.get(&name).map_or(0, Trail::end) + 1,
                oldest_number: new.last_number,
                oldest_time: time,
                reach,
                sequence: now.sequence() + 1,
            };
            if let Some(earlier) = new.stretches.get_mut(&name) {
                stretch.end = earlier.end + 1;
                earlier.append(&stretch, &name);
            } else {
                new.stretches.insert(name, stretch);
            }
        };
        for own in writes {
            match own {
                OwnWrites::Commit(scopes, reach) => {
                    new.last_number = self.skipped.number_after(new.last_number);
                    let written = reach.iter().filter(|it| scopes.contains(&it.scope));
                    let written = Vec::from_iter(written.copied());
                    let returned = written.iter().map(|it| TrailName::Returned(it.scope));
                    new.removed
                        .extend(returned.filter(|name| self.trails.contains_key(name)));
                    add(&mut new, self.trail_for(scopes), written);
                }
                OwnWrites::Returned(heads) => {
                    for heads in heads.chunk_by(|one, other| one.scope == other.scope) {
                        let name = TrailName::Returned(heads[0].scope);
                        add(&mut new, name, heads.to_vec());
                    }
                }
            }
        }
        new.removed.retain(|name| !new.stretches.contains_key(name));
        for name in &new.removed {
            sink.delete(&key(name, false));
            sink.delete(&key(name, true));
        }
        let unknown = Trail::default();
        for (name, stretch) in &new.stretches {
            let tail = self
                .trails
                .get(name)
                .unwrap_or(&unknown)
                .tail(name, stretch);
            sink.put(&key(name, true), &record(new.last_number, &tail));
        }
        new
    }

    /// Visits every trail but those of the commits in a single scope outside `scopes`. A head office has 100,000 of those.
    pub(crate) fn visit_trails(
        &mut self,
        scopes: &ScopeSet,
        mut visit: impl FnMut((&TrailName, &mut Trail)),
    ) {
        let ScopeSet::Only(named) = scopes else {
            return self.trails.iter_mut().for_each(visit);
        };
        let single = |scope| TrailName::Commits(vec![scope]);
        self.trails
            .range_mut(..single(ScopeId(0)))
            .for_each(&mut visit);
        for scope in &**named | &BTreeSet::from([ScopeId::GLOBAL]) {
            let name = single(scope);
            self.trails.range_mut(&name..=&name).for_each(&mut visit);
        }
        self.trails
            .range_mut(TrailName::Returned(ScopeId(0))..)
            .for_each(visit);
    }

    /// Where the trails will end once `new` is counted.
    pub(crate) fn commits_with(&self, new: &Uncounted) -> Commits {
        let mut ends = BTreeMap::new();
        let candidates = if self.trails.len() <= TRAILS_MAX {
            Vec::from_iter(&self.trails)
        } else {
            let latest = self.grown.latest_trails().take(TRAILS_MAX);
            Vec::from_iter(latest.filter_map(|name| self.trails.get_key_value(name)))
        };
        for (name, trail) in candidates {
            ends.extend(trail.stretches.last().map(|last| (name, last)));
        }
        ends.extend(&new.stretches);
        let mut ends = Vec::from_iter(ends);
        ends.sort_by_key(|(_, last)| std::cmp::Reverse(last.oldest_number));
        // On the trail of any scopes, a peer can have a commit without those before it.
        let trails = ends.into_iter().filter_map(|(name, last)| match name {
            TrailName::Commits(scopes) if *scopes != ANY_SCOPES => {
                Some((scopes.clone(), last.end, last.reach.clone()))
            }
            _ => None,
        });
        Commits {
            last_number: new.last_number,
            trails: trails.take(CUT_TRAILS_MAX).collect(),
        }
    }

    fn trail_for(&self, scopes: &BTreeSet<ScopeId>) -> TrailName {
        let name = TrailName::Commits(scopes.iter().copied().collect());
        let has_room = self.trails.len() < TRAILS_MAX || self.trails.contains_key(&name);
        if scopes.len() == 1 || (has_room && scopes.len() <= TRAIL_SCOPES_MAX) {
            name
        } else {
            TrailName::Commits(ANY_SCOPES)
        }
    }

    /// Counts the commits that were prepared, given how their write ended. One that failed for another reason than a
    /// full disk may be there at the next start, and counts too.
    pub(crate) fn count(&mut self, new: Uncounted, written: &Result<()>) {
        if matches!(written, Err(Error::DiskFull)) {
            return;
        }
        self.last_number = new.last_number;
        for (name, stretch) in new.stretches {
            self.returns += u64::from(matches!(name, TrailName::Returned(_)));
            let trail = self.trails.entry(name.clone()).or_default();
            self.grown.note_stretch(stretch.sequence, name.clone());
            trail.push(&name, stretch);
        }
        if written.is_ok() {
            for name in new.removed {
                self.trails.remove(&name);
            }
        }
    }
}

/// Commits that are about to be written. If they were counted and then refused, no peer could ever show them.
pub(crate) struct Uncounted {
    stretches: BTreeMap<TrailName, Stretch>,
    removed: BTreeSet<TrailName>,
    last_number: u64,
}

pub(crate) fn key(name: &TrailName, is_tail: bool) -> Vec<u8> {
    postcard::to_extend(&(name, is_tail), keys::prefixed(keys::LOCAL, PREFIX))
        .expect("scopes serialise")
}

pub(crate) fn record(last_number: u64, trail: &Trail) -> Vec<u8> {
    postcard::to_stdvec(&(last_number, trail)).expect("numbers serialise")
}
