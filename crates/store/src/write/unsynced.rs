//! Which of this node's own commits have not been handed on yet.
//!
//! Heads count rows, and a peer answers for whole snapshots in its own scopes. So commits are counted here, apart for each
//! set of scopes that they write, in *stretches* that each end at a snapshot. A peer that shows that snapshot in those
//! scopes clears the stretch.
//!
//! A set's counts are written with each of its commits, so a crash never forgets a commit. That some were handed on is
//! written only with the next, or by [`Store::save_tally`]. So after a crash a commit may be counted again, until the next
//! contact with a peer.
//!
//! ```text
//! l | "tally/" | scopes        the number of the latest commit | what no peer has | what no depot has
//! ```

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::rocks::engine::Writes;
use crate::rocks::keys::{self, Sink};
use crate::{Error, Result, ScopeId, ScopeSet, Snapshot, Store};

const PREFIX: &[u8] = b"tally/";
/// Beyond this many, commits lengthen the last stretch.
const STRETCHES_MAX: usize = 256;
/// Beyond this many sets, or scopes in one, commits are counted under [`ANY_SCOPES`].
const SETS_MAX: usize = 256;
const SET_SCOPES_MAX: usize = 16;
/// Only a peer with all of this node's scopes clears it.
const ANY_SCOPES: Vec<ScopeId> = Vec::new();

/// How far a commit has come. Only other nodes count, even if this one is a depot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reached {
    Peer,
    Depot,
}

/// Commits that have not come that far. A node numbers its commits from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsynced {
    pub commits: u64,
    pub oldest_number: u64,
    /// Microseconds since 1970.
    pub oldest_time: u64,
}

impl Unsynced {
    fn and(self, other: Self) -> Self {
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

/// Stretches, oldest first, each with the sequence of the first snapshot that shows all of it.
#[derive(Default)]
struct Backlog {
    stretches: VecDeque<(u64, Unsynced)>,
    commits: u64,
}

impl Backlog {
    fn push(&mut self, sequence: u64, new: Unsynced) {
        self.commits = self.commits.saturating_add(new.commits);
        let is_full = self.stretches.len() >= STRETCHES_MAX;
        match self
            .stretches
            .back_mut()
            .filter(|(end, _)| is_full || *end == sequence)
        {
            Some(last) => *last = (sequence, last.1.and(new)),
            None => self.stretches.push_back((sequence, new)),
        }
    }

    fn clear_through(&mut self, sequence: u64) -> bool {
        let before = self.commits;
        while let Some((_, cleared)) = self.stretches.pop_front_if(|(end, _)| *end <= sequence) {
            self.commits = self.commits.saturating_sub(cleared.commits);
        }
        self.commits < before
    }

    fn total(&self) -> Option<Unsynced> {
        self.stretches.front().map(|(_, oldest)| Unsynced {
            commits: self.commits,
            ..*oldest
        })
    }
}

#[derive(Default)]
pub(crate) struct UnsyncedCommits {
    last_number: u64,
    /// By [`Reached`].
    sets: BTreeMap<Vec<ScopeId>, [Backlog; 2]>,
    is_unsaved: bool,
}

impl UnsyncedCommits {
    /// If the commits `await_salvage`, no snapshot shows them yet.
    pub(crate) fn load(snapshot: &Snapshot, await_salvage: bool) -> Result<Self> {
        let sequence = if await_salvage {
            u64::MAX
        } else {
            snapshot.sequence()
        };
        let (mut tally, mut records) = (Self::default(), snapshot.locals(PREFIX));
        while let Some((key, value)) = records.advance()? {
            let decoded = postcard::from_bytes(&key[PREFIX.len()..])
                .ok()
                .zip(postcard::from_bytes(value).ok());
            let (scopes, (number, totals)): (_, (u64, [Option<Unsynced>; 2])) =
                decoded.ok_or_else(|| Error::damaged("the count of unsynced commits"))?;
            tally.last_number = tally.last_number.max(number);
            for (backlog, total) in tally.sets.entry(scopes).or_default().iter_mut().zip(totals) {
                total
                    .into_iter()
                    .for_each(|total| backlog.push(sequence, total));
            }
        }
        Ok(tally)
    }

    /// Takes in that `now` shows all that was salvaged. If that includes writes of this node's own at this `time`, they
    /// count as a commit at least, since the counts may have been lost with the damage.
    pub(crate) fn note_salvage(&mut self, now: &Snapshot, time: Option<u64>) {
        let backlogs = self.sets.values_mut().flatten();
        backlogs
            .flat_map(|backlog| &mut backlog.stretches)
            .for_each(|(end, _)| *end = now.sequence());
        let Some(oldest_time) = time else { return };
        for reached in [Reached::Peer as usize, Reached::Depot as usize] {
            if self
                .sets
                .values()
                .all(|backlogs| backlogs[reached].commits == 0)
            {
                (self.last_number, self.is_unsaved) = (self.last_number.max(1), true);
                let commit = Unsynced {
                    commits: 1,
                    oldest_number: 1,
                    oldest_time,
                };
                self.sets.entry(ANY_SCOPES).or_default()[reached].push(now.sequence(), commit);
            }
        }
    }

    /// Writes to `sink` the counts as they will be after these `commits`, which follow the snapshot `now` and are each
    /// given by its scopes. The commit lock keeps these writes in order.
    pub(crate) fn prepare<'a>(
        &self,
        commits: impl IntoIterator<Item = &'a BTreeSet<ScopeId>>,
        now: &Snapshot,
        time: u64,
        sink: &mut impl Sink,
    ) -> Uncounted {
        let mut new = Uncounted {
            sets: BTreeMap::new(),
            last_number: self.last_number,
            sequence: now.sequence() + 1,
        };
        for scopes in commits {
            let mut set = Vec::from_iter(scopes.iter().copied());
            let is_known = self.sets.contains_key(&set) || new.sets.contains_key(&set);
            let has_room = self.sets.len() + new.sets.len() < SETS_MAX;
            if set.len() > SET_SCOPES_MAX || !(is_known || has_room) {
                set = ANY_SCOPES;
            }
            new.last_number += 1;
            let commit = Unsynced {
                commits: 1,
                oldest_number: new.last_number,
                oldest_time: time,
            };
            new.sets
                .entry(set)
                .and_modify(|earlier| *earlier = earlier.and(commit))
                .or_insert(commit);
        }
        for (set, commits) in &new.sets {
            let mut totals = self.sets.get(set).map_or([None; 2], totals);
            for total in &mut totals {
                *total = Some(total.map_or(*commits, |total| total.and(*commits)));
            }
            sink.put(&key(set), &record(new.last_number, totals));
        }
        new
    }

    /// Counts the commits that were prepared, given how their write ended. One that failed for another reason than a
    /// full disk may be there at the next start, and counts too.
    pub(crate) fn count(&mut self, new: Uncounted, written: &Result<()>) {
        if matches!(written, Err(Error::DiskFull)) {
            return;
        }
        self.last_number = new.last_number;
        for (set, commits) in new.sets {
            for backlog in self.sets.entry(set).or_default() {
                backlog.push(new.sequence, commits);
            }
        }
    }
}

/// Commits that are about to be written. If they were counted and then refused, no peer could ever clear them.
pub(crate) struct Uncounted {
    sets: BTreeMap<Vec<ScopeId>, Unsynced>,
    last_number: u64,
    sequence: u64,
}

fn key(scopes: &[ScopeId]) -> Vec<u8> {
    postcard::to_extend(scopes, keys::prefixed(keys::LOCAL, PREFIX)).expect("scopes serialise")
}

fn totals(backlogs: &[Backlog; 2]) -> [Option<Unsynced>; 2] {
    backlogs.each_ref().map(Backlog::total)
}

fn record(last_number: u64, totals: [Option<Unsynced>; 2]) -> Vec<u8> {
    postcard::to_stdvec(&(last_number, totals)).expect("numbers serialise")
}

impl Store {
    /// The number of the latest commit of a client's, or 0.
    pub fn last_commit(&self) -> u64 {
        self.shared.tally.lock().last_number
    }

    /// The clients' commits that have not come this far, if there are any.
    pub fn unsynced(&self, reached: Reached) -> Option<Unsynced> {
        let tally = self.shared.tally.lock();
        tally
            .sets
            .values()
            .filter_map(|backlogs| backlogs[reached as usize].total())
            .reduce(Unsynced::and)
    }

    /// Takes note that a peer shows all that the snapshot `sequence` has in `scopes`.
    pub fn note_synced(&self, sequence: u64, scopes: &ScopeSet, reached: Reached) {
        let held = self.snapshot().holdings().clone();
        let has_all = scopes.intersection(&held) == held;
        let tally = &mut *self.shared.tally.lock();
        for (set, backlogs) in &mut tally.sets {
            if if *set == ANY_SCOPES {
                has_all
            } else {
                set.iter().all(|scope| scopes.contains(*scope))
            } {
                for backlog in &mut backlogs[..=reached as usize] {
                    tally.is_unsaved |= backlog.clear_through(sequence);
                }
            }
        }
    }

    /// Writes down what [`Store::note_synced`] has learnt.
    pub fn save_tally(&self) -> Result<()> {
        let (_lock, mut tally) = (self.shared.commit_lock.lock(), self.shared.tally.lock());
        if !std::mem::take(&mut tally.is_unsaved) {
            return Ok(());
        }
        let (last_number, mut writes) = (tally.last_number, Writes::default());
        // This one is always kept, for the number.
        tally.sets.entry(ANY_SCOPES).or_default();
        let mut emptied = Vec::new();
        for (set, backlogs) in &tally.sets {
            if *set == ANY_SCOPES || backlogs.iter().any(|backlog| backlog.commits > 0) {
                writes.put(&key(set), &record(last_number, totals(backlogs)));
            } else {
                writes.delete(&key(set));
                emptied.push(set.clone());
            }
        }
        drop(tally);
        let written = self.shared.engine.write(writes);
        let mut tally = self.shared.tally.lock();
        if written.is_err() {
            tally.is_unsaved = true;
            return written;
        }
        for set in emptied {
            tally.sets.remove(&set);
        }
        Ok(())
    }
}
