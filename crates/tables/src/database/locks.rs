//! One table of locks for everything that a transaction can wait for: tables, rows, unique keys, names and advisory
//! keys. Having one table is what lets a deadlock be found across all of them.
//!
//! Locks order one node's sessions. Merges take none.
//!
//! Waiters are served in order, so that a stream of readers cannot starve an `ALTER TABLE`. A cycle can only close when
//! someone starts to wait, so that is when one is looked for, and the newcomer is the victim.

mod listing;
mod mode;

use std::hash::{BuildHasher, Hash};
use std::sync::LazyLock;
use std::thread::{self, Thread};
use std::time::Instant;

use foldhash::quality::RandomState;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use siding_store::RowId;
use siding_values::{Result, error};
use smallvec::SmallVec;

pub use listing::{ListedLock, LockedThing};
pub(crate) use mode::Mode;
pub use mode::{AdvisoryKey, RowLock, TableLock, Wait};

use crate::interrupt::Interrupt;
use crate::schema::catalog::Oid;

/// A connection, as the holder of locks.
pub(crate) type Owner = u32;

/// Something that can be locked.
#[derive(Hash)]
pub(crate) enum Subject<'a> {
    Relation(Oid),
    Row(RowId),
    /// A key of a unique index.
    Key(Oid, &'a [u8]),
    /// A name in a schema or table.
    Name(Oid, &'a str),
    Advisory(AdvisoryKey),
}

/// The hash of a [`Subject`], which is all that is kept: a COPY holds millions of locks. Should two subjects ever
/// share a hash, one waits for the other needlessly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
// Packed, so that with a mode it takes 9 bytes rather than 16.
#[repr(C, packed)]
pub(crate) struct Target(u64);

impl From<Subject<'_>> for Target {
    fn from(subject: Subject) -> Self {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
        Self(HASHER.hash_one(subject))
    }
}

/// How a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Grant {
    New,
    AlreadyHeld,
    /// Someone else has it, and the caller would not wait.
    Refused,
}

/// The locks of one node.
pub(crate) struct Locks {
    /// A hash table stops everyone while it grows, so there are many small ones.
    shards: Box<[Mutex<Holds>]>,
    /// In order of arrival. Taken after a shard, if both are needed.
    waiters: Mutex<Vec<Waiter>>,
}

/// A target is in at most one of the two.
#[derive(Default)]
struct Holds {
    /// The locks that only their holder has asked for, with its modes. An UPDATE of a whole table has millions of these.
    uncontested: HashMap<Target, (Owner, u8)>,
    entries: HashMap<Target, Entry>,
}

#[derive(Default)]
struct Entry {
    holders: SmallVec<[(Owner, u8); 2]>,
    waiting: u32,
    key: Option<Box<AdvisoryKey>>,
}

struct Waiter {
    owner: Owner,
    target: Target,
    mode: Mode,
    thread: Thread,
    /// The holders that it waits for, kept up by whoever changes them.
    holders: Vec<Owner>,
}

const SHARDS: usize = 64;

/// A shard that has emptied keeps room for this many locks.
const SPARE_CAPACITY: usize = 256;

impl Default for Locks {
    fn default() -> Self {
        Self {
            shards: (0..SHARDS).map(|_| Mutex::default()).collect(),
            waiters: Mutex::default(),
        }
    }
}

impl Entry {
    fn bits_of(&self, owner: Owner) -> u8 {
        self.holders
            .iter()
            .find(|(holder, _)| *holder == owner)
            .map_or(0, |(_, bits)| *bits)
    }

    fn in_the_way(&self, owner: Owner, mode: Mode) -> impl Iterator<Item = Owner> {
        let others = self
            .holders
            .iter()
            .filter(move |(holder, bits)| *holder != owner && bits & mode.conflicts != 0);
        others.map(|(holder, _)| *holder)
    }

    fn grant(&mut self, owner: Owner, mode: Mode) {
        match self.holders.iter_mut().find(|(holder, _)| *holder == owner) {
            Some((_, bits)) => *bits |= mode.bit,
            None => self.holders.push((owner, mode.bit)),
        }
    }
}

impl Locks {
    fn shard(&self, target: Target) -> &Mutex<Holds> {
        &self.shards[(target.0 >> 32) as usize % SHARDS]
    }

    /// Takes a lock. With an `interrupt` it waits, until that says to stop or the wait would be a deadlock.
    pub fn acquire(
        &self,
        owner: Owner,
        target: Target,
        mut mode: Mode,
        wait: Option<&Interrupt>,
    ) -> Result<Grant> {
        let mut shard = self.shard(target).lock();
        if mode.key.is_none() && !shard.entries.contains_key(&target) {
            let (holder, bits) = shard.uncontested.entry(target).or_insert((owner, 0));
            if *holder == owner {
                let is_new = *bits & mode.bit == 0;
                *bits |= mode.bit;
                return Ok(if is_new {
                    Grant::New
                } else {
                    Grant::AlreadyHeld
                });
            }
        }
        let holder = shard.uncontested.remove(&target);
        let entry = shard.entries.entry(target).or_insert_with(|| Entry {
            holders: holder.into_iter().collect(),
            key: mode.key.map(Box::new),
            ..Entry::default()
        });
        let held = entry.bits_of(owner);
        if held & mode.bit != 0 {
            return Ok(Grant::AlreadyHeld);
        }
        let free = entry.in_the_way(owner, mode).next().is_none();
        if free && entry.waiting == 0 {
            entry.grant(owner, mode);
            return Ok(Grant::New);
        }

        // Those in the queue may be waiting for what this owner holds already.
        mode.queues &= held == 0;
        entry.waiting += 1;
        let mut waiters = self.waiters.lock();
        waiters.push(Waiter {
            owner,
            target,
            mode,
            thread: thread::current(),
            holders: Vec::new(),
        });
        refresh(&mut waiters, target, entry);
        let deadlocked = wait.is_some() && resolve_cycles(&mut waiters, owner);
        drop((waiters, shard));

        let outcome = match wait {
            _ if deadlocked => Err(error!(DEADLOCK_DETECTED, "deadlock detected")),
            Some(interrupt) => self.wait(owner, target, interrupt),
            None if self.try_grant(owner, target) => Ok(Grant::New),
            None => Ok(Grant::Refused),
        };
        if outcome != Ok(Grant::New) {
            self.change(target, |entry, waiters| leave_queue(entry, waiters, owner));
        }
        outcome
    }

    fn wait(&self, owner: Owner, target: Target, interrupt: &Interrupt) -> Result<Grant> {
        let since = Instant::now();
        while !self.try_grant(owner, target) {
            interrupt.wait_for_lock(since)?;
        }
        *interrupt.waited.lock() += since.elapsed();
        Ok(Grant::New)
    }

    /// Grants a queued request if its turn has come.
    fn try_grant(&self, owner: Owner, target: Target) -> bool {
        self.change(target, |entry, waiters| {
            let place = waiters
                .iter()
                .position(|waiter| waiter.owner == owner)
                .expect("it has queued");
            let ready = blockers(waiters, place, true).next().is_none();
            if ready {
                entry.grant(owner, waiters[place].mode);
                leave_queue(entry, waiters, owner);
            }
            ready
        })
    }

    /// Changes an entry that has waiters, and wakes those whose turn it then is.
    fn change<T>(
        &self,
        target: Target,
        change: impl FnOnce(&mut Entry, &mut Vec<Waiter>) -> T,
    ) -> T {
        let mut shard = self.shard(target).lock();
        let entry = shard
            .entries
            .get_mut(&target)
            .expect("an entry lives while someone waits for it");
        let mut waiters = self.waiters.lock();
        let result = change(entry, &mut waiters);
        refresh(&mut waiters, target, entry);
        if entry.holders.is_empty() && entry.waiting == 0 {
            shard.entries.remove(&target);
        }
        result
    }

    /// Whom an owner is waiting for, if it is.
    pub fn blockers_of(&self, owner: Owner) -> Vec<Owner> {
        let waiters = self.waiters.lock();
        let place = waiters.iter().position(|waiter| waiter.owner == owner);
        place
            .into_iter()
            .flat_map(|place| blockers(&waiters, place, true))
            .collect()
    }

    pub fn release(&self, owner: Owner, target: Target, bit: u8) {
        let mut shard = self.shard(target).lock();
        if let Some((holder, bits)) = shard.uncontested.get_mut(&target)
            && *holder == owner
        {
            *bits &= !bit;
            if *bits == 0 {
                remove(&mut shard.uncontested, target);
            }
        }
        let Some(entry) = shard.entries.get_mut(&target) else {
            return;
        };
        entry.holders.retain(|(holder, bits)| {
            if *holder == owner {
                *bits &= !bit;
            }
            *bits != 0
        });
        if entry.waiting > 0 {
            refresh(&mut self.waiters.lock(), target, entry);
        } else if entry.holders.is_empty() {
            remove(&mut shard.entries, target);
        }
    }
}

fn remove<T>(locks: &mut HashMap<Target, T>, target: Target) {
    locks.remove(&target);
    if locks.len() < SPARE_CAPACITY / 4 {
        locks.shrink_to(SPARE_CAPACITY);
    }
}

fn leave_queue(entry: &mut Entry, waiters: &mut Vec<Waiter>, owner: Owner) {
    entry.waiting -= 1;
    waiters.retain(|waiter| waiter.owner != owner);
}

/// Tells the waiters for a target who holds it now, and wakes those whom nothing holds up.
fn refresh(waiters: &mut [Waiter], target: Target, entry: &Entry) {
    for place in 0..waiters.len() {
        let waiter = &mut waiters[place];
        if waiter.target == target {
            waiter.holders.clear();
            waiter
                .holders
                .extend(entry.in_the_way(waiter.owner, waiter.mode));
            if blockers(waiters, place, true).next().is_none() {
                waiters[place].thread.unpark();
            }
        }
    }
}

/// Whom a waiter waits for: holders, and if `with_queue` the conflicting requests before it.
fn blockers(waiters: &[Waiter], place: usize, with_queue: bool) -> impl Iterator<Item = Owner> {
    let waiter = &waiters[place];
    let ahead = &waiters[..if with_queue && waiter.mode.queues {
        place
    } else {
        0
    }];
    let ahead = ahead.iter().filter(|other| {
        other.target == waiter.target && other.mode.bit & waiter.mode.conflicts != 0
    });
    waiter
        .holders
        .iter()
        .copied()
        .chain(ahead.map(|other| other.owner))
}

/// True if `newcomer` is in a deadlock. A cycle that exists only through the order of queues is broken by giving that
/// order up.
fn resolve_cycles(waiters: &mut [Waiter], newcomer: Owner) -> bool {
    if !waits_for_itself(waiters, newcomer, true) {
        return false;
    }
    if waits_for_itself(waiters, newcomer, false) {
        // It is about to leave, and must not be taken for part of another cycle meanwhile.
        waiters
            .last_mut()
            .expect("the newcomer has queued")
            .holders
            .clear();
        return true;
    }
    for waiter in waiters {
        waiter.mode.queues = false;
        waiter.thread.unpark();
    }
    false
}

fn waits_for_itself(waiters: &[Waiter], start: Owner, with_queue: bool) -> bool {
    let mut seen = HashSet::default();
    let mut unvisited = vec![start];
    while let Some(owner) = unvisited.pop() {
        let Some(place) = waiters.iter().position(|waiter| waiter.owner == owner) else {
            continue;
        };
        for blocker in blockers(waiters, place, with_queue) {
            if blocker == start {
                return true;
            }
            if seen.insert(blocker) {
                unvisited.push(blocker);
            }
        }
    }
    false
}
