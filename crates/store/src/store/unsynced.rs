//! Noting how far peers have this node's commits, and asking what they lack (`delivery/unsynced.rs`).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use siding_crdt::{Dependency, NodeId, ScopeId, ScopeSet, Seq};
use siding_disk::Result;

use crate::delivery::unsynced::{NUMBER_KEEPER, Stretch, Trail, TrailName, Unsynced, key, record};
use crate::keys::{Lane, Sink};
use crate::read::snapshot::Snapshot;
use crate::rocks::engine::Writes;
use crate::store::Store;

/// The trails that are closed come after all others.
const FIRST_CLOSED: TrailName = TrailName::Closed(0);

/// Leave to move one peer's marks on, which lasts until that peer is next found to have lost something. A connection to
/// a depot can outlive the depot's restore by some seconds, and must not undo what the new one has shown.
#[derive(Clone, Copy, Debug)]
pub struct Comparison {
    peer: NodeId,
    losses: u64,
    /// Whether the peer lacks commits that it was seen to have.
    pub has_found_loss: bool,
}

impl Store {
    /// The number of the latest commit of a client's, or 0.
    pub fn last_commit(&self) -> u64 {
        self.pipeline.delivery.lock().last_number
    }

    /// Takes in that this folder is a copy, so that no later commit has a number that its original may have used.
    pub fn skip_commit_numbers(&self) -> Result<()> {
        let (_lock, mut tally) = (
            self.shared.commit_lock.lock(),
            self.pipeline.delivery.lock(),
        );
        let (mut skipped, mut writes) = (tally.skipped.clone(), Writes::default());
        skipped.skip(tally.last_number, (self.options().clock)());
        skipped.save(&mut writes);
        self.shared.engine.write(writes)?;
        tally.skipped = skipped;
        Ok(())
    }

    /// Changes whenever this folder is found to have gone back, by a restore or by damage. It is 0 until then.
    pub fn incarnation(&self) -> u64 {
        self.pipeline.delivery.lock().skipped.number_after(0) - 1
    }

    /// Takes in that a salvage has lost writes. Nothing says whose, so they may be those of any commit that no peer had.
    /// What the peers had is told by the `copy`, if there is one.
    pub(crate) fn doubt_unsynced_numbers(&self, copy: Option<&Snapshot>) -> Result<()> {
        let (_lock, mut tally) = (
            self.shared.commit_lock.lock(),
            self.pipeline.delivery.lock(),
        );
        let end = tally.last_number + 1;
        // The record of a lost commit may be lost too, so the doubt begins just after a commit that is known to be safe.
        let (mut first_unsynced, mut safe_end) = (end, 1_u64);
        for (name, trail) in &tally.trails {
            let (mut before, furthest) = (0, trail.marks.values().copied().max());
            for stretch in &trail.stretches {
                let mut is_synced = Some(stretch.end) <= furthest;
                if let Some(copy) = copy.filter(|_| !matches!(name, TrailName::Closed(_))) {
                    is_synced = true;
                    for need in &stretch.reach {
                        is_synced &= copy.head_position(need.lane())? >= need.position;
                    }
                }
                if !is_synced {
                    first_unsynced = first_unsynced.min(stretch.oldest_number);
                } else if !matches!(name, TrailName::Returned(_)) {
                    safe_end =
                        safe_end.max(stretch.oldest_number + stretch.end.saturating_sub(before));
                }
                before = stretch.end;
            }
        }
        let start = first_unsynced.min(safe_end);
        let (mut skipped, mut writes) = (tally.skipped.clone(), Writes::default());
        skipped.doubt(start.max(1)..end);
        skipped.save(&mut writes);
        self.shared.engine.write(writes)?;
        tally.skipped = skipped;
        Ok(())
    }

    /// Whether the number is that of a commit which this folder's original made after the copy, or which damage may have taken.
    pub fn has_skipped_commit(&self, number: u64) -> bool {
        self.pipeline.delivery.lock().skipped.contains(number)
    }

    /// Changes whenever a merge brings writes of this node's back. A peer may have had them all along, so
    /// its heads will not move to show that.
    pub fn returns_of_own_writes(&self) -> u64 {
        self.pipeline.delivery.lock().returns
    }

    /// Whether some commit in a scope that this node holds, and that is not in `keep`, was last seen on no
    /// peer which `counts`.
    pub fn has_unsynced_outside(&self, keep: &ScopeSet, counts: &dyn Fn(NodeId) -> bool) -> bool {
        // For each trail, the peers that have all of it outside `keep`. `counts` must not run under the lock.
        let mut holders = Vec::new();
        for (name, trail) in &self.pipeline.delivery.lock().trails {
            let is_outside = |it: &&Stretch| it.reach.iter().any(|need| !keep.contains(need.scope));
            if !matches!(name, TrailName::Closed(_))
                && let Some(last) = trail.stretches.iter().rfind(is_outside)
            {
                let marks = trail.marks.iter().filter(|(_, mark)| **mark >= last.end);
                holders.push(Vec::from_iter(marks.map(|(peer, _)| *peer)));
            }
        }
        !holders
            .iter()
            .all(|peers| peers.iter().any(|peer| counts(*peer)))
    }

    /// The peers that have been seen to have some of this node's commits.
    pub fn marked_peers(&self) -> BTreeSet<NodeId> {
        let mut peers = BTreeSet::new();
        for trail in self.pipeline.delivery.lock().trails.values() {
            peers.extend(trail.marks.keys().copied());
            peers.extend(trail.parts.keys().map(|(peer, _)| *peer));
        }
        peers
    }

    /// The clients' commits that no peer which `counts` was last seen to have, if there are any.
    pub fn unsynced(&self, counts: &dyn Fn(NodeId) -> bool) -> Option<Unsynced> {
        self.unsynced_in(&|peer| counts(peer).then_some(ScopeSet::Everything))
    }

    /// The same, if each peer counts only in the scopes that it `keeps`.
    pub fn unsynced_in(&self, keeps: &dyn Fn(NodeId) -> Option<ScopeSet>) -> Option<Unsynced> {
        // `keeps` may read the disk, and commits wait for this lock.
        let peers = self.marked_peers();
        let peers = BTreeMap::from_iter(peers.into_iter().filter_map(|it| Some((it, keeps(it)?))));

        let tally = self.pipeline.delivery.lock();
        let (mut commits, mut returned) = (None::<Unsynced>, None);
        for (name, trail) in &tally.trails {
            let mark = trail.furthest(name, &peers);
            let Some(oldest) = trail.after(mark).first() else {
                continue;
            };
            let lacking = Unsynced {
                commits: trail.end() - mark,
                oldest_number: oldest.oldest_number,
                oldest_time: oldest.oldest_time,
            };
            if let TrailName::Returned(_) = name {
                returned = Some(Unsynced {
                    commits: 1,
                    ..lacking
                });
            } else {
                commits = Some(commits.map_or(lacking, |others| others.and(lacking)));
            }
        }
        commits.or(returned)
    }

    /// Takes back what each peer was seen to have in the scopes that it `has_given_up`, so that it does not count again
    /// when the peer is given them back.
    pub fn forget_given_up(&self, has_given_up: &dyn Fn(NodeId, ScopeId) -> bool) {
        // `has_given_up` may read the disk, and commits wait for this lock.
        let mut given_up = BTreeSet::new();
        for trail in self.pipeline.delivery.lock().trails.values() {
            let written = trail.stretches.iter().flat_map(|it| &it.reach);
            for scope in BTreeSet::from_iter(written.map(|it| it.scope)) {
                given_up.extend(trail.marks.keys().map(|peer| (*peer, scope)));
            }
            given_up.extend(trail.parts.keys());
        }
        given_up.retain(|(peer, scope)| has_given_up(*peer, *scope));
        let tally = &mut *self.pipeline.delivery.lock();
        for (peer, _) in &given_up {
            tally.grown.forget(*peer);
        }
        for trail in tally.trails.values_mut() {
            for &(peer, scope) in &given_up {
                let kept = trail.follow(0, |it| it.reach.iter().all(|write| write.scope != scope));
                trail.set_mark(peer, kept.min(trail.mark(peer)));
                trail.parts.remove(&(peer, scope));
            }
        }
    }

    /// Takes in a comparison of heads with `peer`, which holds `scopes` and is `behind` in these lanes.
    pub fn note_comparison(
        &self,
        peer: NodeId,
        scopes: &ScopeSet,
        behind: &BTreeMap<Lane, Seq>,
    ) -> Comparison {
        let mut has_found_loss = false;
        let tally = &mut *self.pipeline.delivery.lock();
        let compared = scopes.union(&ScopeSet::only(behind.keys().map(|lane| lane.0)));
        let marked = tally.grown.compare(peer, compared);
        tally.visit_trails(&marked, |(name, trail)| {
            let mark = trail.mark(peer);
            // A scope that this node has given up is compared with nobody.
            let is_closed = matches!(name, TrailName::Closed(_));
            let is_met = |need: &Dependency| match behind.get(&(need.scope, need.writer)) {
                Some(theirs) => *theirs >= need.position,
                None => is_closed || scopes.contains(need.scope),
            };
            let kept = trail.follow(0, |it| it.end <= mark && it.reach.iter().all(is_met));
            // A mark inside a stretch cannot be checked, and goes back to its start without being a loss.
            has_found_loss |= trail.after(kept).first().is_some_and(|it| it.end <= mark);
            trail.set_mark(peer, kept);
            let is_kept = |part, stretch: &Stretch, write: &_| stretch.end <= part && is_met(write);
            has_found_loss |= trail.move_parts((name, peer), |_| 0, is_kept);
        });
        let losses = tally.losses.entry(peer).or_default();
        *losses += u64::from(has_found_loss);
        Comparison {
            peer,
            losses: *losses,
            has_found_loss,
        }
    }

    /// Takes note that a peer shows all that the snapshot `sequence` has in `scopes`. False if `since` is out of date,
    /// which takes a new comparison.
    pub fn note_synced(&self, since: &Comparison, sequence: u64, scopes: &ScopeSet) -> bool {
        let tally = &mut *self.pipeline.delivery.lock();
        if tally.losses.get(&since.peer) != Some(&since.losses) {
            return false;
        }
        let follow = |(name, trail): (&TrailName, &mut Trail)| {
            move_on((name, trail), since.peer, sequence, |it| {
                scopes.contains(it)
            });
        };
        match tally.grown.take(since.peer, sequence, scopes) {
            Some(grown) => {
                for name in grown {
                    tally.trails.range_mut(&name..=&name).for_each(follow);
                }
                // They have grown under other names.
                tally.trails.range_mut(FIRST_CLOSED..).for_each(follow);
            }
            None => tally.visit_trails(scopes, follow),
        }
        true
    }

    /// The same for the scopes that `is_synced` picks. Unlike a [`ScopeSet`], they need not include the global one.
    pub fn note_synced_where(
        &self,
        since: &Comparison,
        sequence: u64,
        is_synced: impl Fn(ScopeId) -> bool,
    ) -> bool {
        let tally = &mut *self.pipeline.delivery.lock();
        if tally.losses.get(&since.peer) != Some(&since.losses) {
            return false;
        }
        tally.grown.forget(since.peer);
        for trail in &mut tally.trails {
            move_on(trail, since.peer, sequence, &is_synced);
        }
        true
    }

    /// The same for the cut `sequence`. One that has expired tells nothing.
    pub fn note_step(&self, since: &Comparison, sequence: u64, scopes: &ScopeSet) -> Result<bool> {
        let now = self.snapshot();
        let Some(generation) = now.generation()? else {
            return Ok(true);
        };
        let Some(cut) = now.stored_cut(generation, sequence)? else {
            return Ok(true);
        };
        let tally = &mut *self.pipeline.delivery.lock();
        if tally.losses.get(&since.peer) != Some(&since.losses) {
            return Ok(false);
        }
        tally.grown.forget_within(since.peer, scopes);
        for (written, end, reach) in cut.commits.trails {
            if written.iter().all(|scope| scopes.contains(*scope))
                && let Some(trail) = tally.trails.get_mut(&TrailName::Commits(written))
                && trail.mark(since.peer) <= end
            {
                trail.split_at(end, reach, (cut.commits.last_number + 1, cut.made_at));
                trail.set_mark(since.peer, end);
            }
        }
        Ok(true)
    }

    /// The lanes whose heads tell whether a peer has this node's commits: all, or only those of which no comparison
    /// tells, since a scope of theirs has been given up.
    pub fn own_lanes(&self, only_given_up: bool) -> BTreeSet<Lane> {
        let mut lanes = BTreeSet::new();
        let first = if only_given_up {
            Bound::Included(FIRST_CLOSED)
        } else {
            Bound::Unbounded
        };
        for (_, trail) in (self.pipeline.delivery.lock().trails).range((first, Bound::Unbounded)) {
            let needs = trail.stretches.iter().flat_map(|stretch| &stretch.reach);
            lanes.extend(needs.map(|need| (need.scope, need.writer)));
        }
        lanes
    }

    /// How far this node's commits reached in the scopes that it has given up, and so has no heads of.
    pub fn given_up_writes(&self) -> Vec<Dependency> {
        let mut writes = Vec::new();
        for (name, trail) in &self.pipeline.delivery.lock().trails {
            if matches!(name, TrailName::Closed(_)) {
                writes.extend(trail.stretches.iter().flat_map(|stretch| &stretch.reach));
            }
        }
        writes
    }

    /// Takes in where the heads of `peer` are in the lanes that [`Store::own_lanes`] gave for `only_given_up`. Tells
    /// whether it lacks commits that it was seen to have.
    pub fn note_heads(
        &self,
        peer: NodeId,
        heads: &BTreeMap<Lane, Seq>,
        only_given_up: bool,
    ) -> bool {
        let is_met = |need: &Dependency| {
            heads.get(&(need.scope, need.writer)).copied().unwrap_or(0) >= need.position
        };
        let mut has_found_loss = false;
        let tally = &mut *self.pipeline.delivery.lock();
        tally.grown.forget(peer);
        for (name, trail) in &mut tally.trails {
            if !only_given_up || matches!(name, TrailName::Closed(_)) {
                let shown = trail.follow(0, |stretch| stretch.reach.iter().all(is_met));
                let next = trail.after(shown).first();
                has_found_loss |= next.is_some_and(|stretch| stretch.end <= trail.mark(peer));
                trail.set_mark(peer, shown);
                has_found_loss |=
                    trail.move_parts((name, peer), |_| 0, |_, _, write| is_met(write));
            }
        }
        has_found_loss
    }

    /// Closes the trails that reach outside `keep`, before those scopes are given up, and saves that. Those of the `aged` are struck off.
    pub(crate) fn close_trails(&self, keep: &ScopeSet, aged: &BTreeSet<ScopeId>) -> Result<()> {
        let (_lock, mut tally) = (
            self.shared.commit_lock.lock(),
            self.pipeline.delivery.lock(),
        );
        let is_leaving = |name: &TrailName, trail: &mut Trail| {
            let mut needs = trail.stretches.iter().flat_map(|stretch| &stretch.reach);
            !matches!(name, TrailName::Closed(_)) && needs.any(|need| !keep.contains(need.scope))
        };
        let leaving = tally.trails.extract_if(.., is_leaving);
        let (struck_off, leaving): (Vec<_>, Vec<_>) = leaving.partition(|it| it.0.goes_with(aged));
        if struck_off.is_empty() && leaving.is_empty() {
            return Ok(());
        }
        // On disk first. If that fails, the trails go on under their old names.
        let mut writes = Writes::default();
        for (name, _) in &struck_off {
            writes.delete(&key(name, false));
            writes.delete(&key(name, true));
        }
        writes.put(
            &key(&NUMBER_KEEPER, false),
            &record(tally.last_number, &Trail::default()),
        );
        let names = tally.trails.keys();
        let first = names
            .filter(|it| matches!(it, TrailName::Closed(_)))
            .count();
        for ((name, trail), number) in leaving.iter().zip(first..) {
            writes.delete(&key(name, false));
            writes.delete(&key(name, true));
            let closed = TrailName::Closed(number);
            writes.put(&key(&closed, false), &record(tally.last_number, trail));
        }
        let written = self.shared.engine.write(writes);
        if written.is_err() {
            tally.trails.extend(struck_off);
        }
        for ((mut name, mut trail), number) in leaving.into_iter().zip(first..) {
            if written.is_ok() {
                name = TrailName::Closed(number);
                trail.closed_at = self.snapshot().sequence();
            }
            tally.trails.insert(name, trail);
        }
        written
    }

    /// Writes down what has been learnt of the peers.
    pub fn save_tally(&self) -> Result<()> {
        let (_lock, mut tally) = (
            self.shared.commit_lock.lock(),
            self.pipeline.delivery.lock(),
        );
        let (last_number, mut writes) = (tally.last_number, Writes::default());
        let mut saved = Vec::new();
        for (name, trail) in &mut tally.trails {
            if std::mem::take(&mut trail.is_unsaved) {
                writes.put(&key(name, false), &record(last_number, trail));
                writes.delete(&key(name, true));
                saved.push(name.clone());
            }
        }
        if saved.is_empty() {
            return Ok(());
        }
        drop(tally);
        let written = self.shared.engine.write(writes);
        let mut tally = self.pipeline.delivery.lock();
        for name in saved {
            let trail = tally.trails.get_mut(&name);
            let trail = trail.expect("trails come and go only under the commit lock");
            match written {
                Ok(()) => trail.saved_end = trail.end(),
                Err(_) => trail.is_unsaved = true,
            }
        }
        written
    }
}

/// Moves the marks of `peer`, which shows all that the snapshot `sequence` has in the scopes that `is_synced` picks.
fn move_on(
    (name, trail): (&TrailName, &mut Trail),
    peer: NodeId,
    sequence: u64,
    is_synced: impl Fn(ScopeId) -> bool,
) {
    if matches!(name, TrailName::Closed(_)) && sequence > trail.closed_at {
        return;
    }
    let is_shown = |stretch: &Stretch| {
        stretch.sequence <= sequence && stretch.reach.iter().all(|it| is_synced(it.scope))
    };
    let mark = trail.follow(trail.mark(peer), is_shown);
    trail.set_mark(peer, mark);
    trail.move_parts(
        (name, peer),
        |part| part,
        |_, stretch, write| stretch.sequence <= sequence && is_synced(write.scope),
    );
}
