//! Sequences that count 1, 2, 3 on a lone node, and do not collide among thousands that are offline.
//!
//! `lanes.rs` divides the values among the nodes, and `counter.rs` walks through one node's share. This file keeps a
//! node from ever walking over the same values twice:
//!
//! - **A crash.** The count is saved in a local key, some values ahead.
//! - **A folder put back from a copy, or cloned.** With 64 bits, each run of a node begins with a random leap. With
//!   fewer there is no room for that, so the node leaves a *mark* with its peers, again some values ahead, and a
//!   folder that has caught up goes on from its newest mark. A backup is taken in the middle of a run, so after a
//!   restore the later marks of that very run count too.
//!
//! Marks and `setval` travel in the next commit, so `nextval` never waits for a peer. RESTART is transactional: it works
//! on a copy of the counter, which nothing saves but its transaction's commit.

mod counter;
mod lanes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use siding_members::Roster;
use siding_store::{ColumnId, Draft, Location, RowId, RowKey, ScopeId, Snapshot, Store, TableId};
use siding_values::{Error, Result, Type};

pub(crate) use self::counter::Counter;
use self::counter::{Anchor, Node, REMEDY};
use self::lanes::{Lanes, Place};
use crate::catalog::stored::to_bytes;
use crate::catalog::{Catalog, Column, Oid, Sequence};
use crate::errors::{from_members, from_store};

/// The store's table of [`Anchor`]s, by sequence.
const ANCHORS: TableId = TableId(17);

/// The store's table of marks, by sequence, slot and scope. A mark goes into a scope that its commit writes anyway,
/// so that it reaches the node's own depots and crew, and not the whole fleet.
const MARKS: TableId = TableId(18);

/// What the local keys of saved counters start with.
const COUNTERS: &[u8] = b"sequence/";

/// How many values a crash may cost: as in PostgreSQL at first, and more in a bulk load, which saves less often.
const SAVED_AHEAD: std::ops::RangeInclusive<u64> = 32..=8192;
const MARKED_AHEAD: std::ops::RangeInclusive<u64> = 8..=1024;

/// Two clones that each take `n` values collide with a chance of `n` in half of this.
const LEAP_MAX: Place = 1 << 31;

/// The sequences of one node.
pub(crate) struct Sequences {
    running: Mutex<HashMap<Oid, Arc<Mutex<Running>>>>,
    /// Those with news that no commit has taken along yet.
    waiting: Mutex<BTreeSet<Oid>>,
    /// A node that starts alone counts on without a leap, until it learns that it was wrong.
    started_alone: bool,
}

/// A counter on disk. The values that may have been taken since are passed over when it is read.
#[derive(Clone, Serialize, Deserialize)]
struct Saved {
    /// Counts the runs of the node that have used the sequence.
    run: u64,
    /// How many values the run had taken.
    taken: u64,
    ahead: u64,
    counter: Counter,
}

#[derive(Clone)]
struct Running {
    counter: Counter,
    run: u64,
    slot: u16,
    taken: u64,
    /// How many values may be taken before the counter must be saved again, and before a new mark is due.
    saved_until: u64,
    marked_until: u64,
    lanes: Lanes,
    /// The catalog's version that `lanes` is for, and the store's last merge when the anchor was read.
    catalog_version: Option<u64>,
    last_merge: Option<u64>,
    /// Whether the run began without a leap, because the node seemed to be alone.
    owes_leap: bool,
}

/// A transaction's own copy of a sequence that it has restarted.
#[derive(Clone)]
pub(crate) struct Restart(Arc<Mutex<Running>>);

/// What a commit has taken along.
pub(crate) struct News(Vec<(Oid, Saved)>);

/// A sequence with the catalog that it is from.
#[derive(Clone, Copy)]
pub(crate) struct Subject<'a> {
    pub store: &'a Store,
    pub catalog: &'a Catalog,
    pub sequence: &'a Sequence,
    pub restart: Option<&'a Restart>,
}

impl Sequences {
    pub fn new(store: &Store) -> Self {
        let roster = Roster::new(&store.snapshot());
        Self { running: Mutex::default(), waiting: Mutex::default(), started_alone: !roster.is_larger_than(1) }
    }

    /// Records that the run of each saved counter went on after it, so that this run's marks count for more.
    pub fn note_restored(store: &Store) -> Result<()> {
        let snapshot = store.snapshot();
        let mut draft = store.draft(&snapshot);
        for found in snapshot.locals(COUNTERS).decoded(|key, value| Ok((key.to_vec(), decode::<Saved>(value)))) {
            let (key, saved) = found.map_err(from_store)?;
            draft.put_local(&outlived_key(&key), &to_bytes(&saved?.run));
        }
        store.commit(draft).map(drop).map_err(from_store)
    }

    /// For a sequence that is being created. One that was rolled back may have had its OID.
    pub fn start_afresh(&self, subject: Subject) -> Result<()> {
        let running = Running::new(subject, Counter::new(subject.sequence), 0)?;
        self.running.lock().insert(subject.sequence.oid, Arc::new(Mutex::new(running)));
        Ok(())
    }

    fn with<T>(&self, subject: Subject, act: impl FnOnce(&mut Running) -> Result<T>) -> Result<T> {
        let oid = subject.sequence.oid;
        let copy = subject.restart.map(|restart| Arc::clone(&restart.0));
        let known = copy.or_else(|| self.running.lock().get(&oid).cloned());
        let running = match known {
            Some(running) => running,
            None => {
                let loaded = Running::load(subject, self.started_alone)?;
                Arc::clone(self.running.lock().entry(oid).or_insert_with(|| Arc::new(Mutex::new(loaded))))
            }
        };
        let mut running = running.lock();
        running.refresh(subject)?;
        act(&mut running)
    }

    /// The next value, and perhaps a warning for the client.
    pub fn next(&self, subject: Subject) -> Result<(i64, Option<String>)> {
        self.with(subject, |running| {
            let is_saving = running.taken >= running.saved_until;
            if is_saving {
                running.save(subject, (running.taken / 8).clamp(*SAVED_AHEAD.start(), *SAVED_AHEAD.end()))?;
            }
            let value = running.next(subject)?;
            running.taken += 1;
            let name = &subject.sequence.name;
            let warning = (is_saving && running.counter.is_running_low(&running.lanes))
                .then(|| format!("this node has used three quarters of its share of sequence \"{name}\". {REMEDY}"));
            warning.iter().for_each(|warning| tracing::warn!("{warning}"));
            Ok((value, warning))
        })
    }

    /// `setval`. Other nodes go on above `value`, and above `greatest_in_use`. Gives a warning if this one cannot count
    /// on from the value itself, because what follows it belongs to another node.
    pub fn set(
        &self,
        subject: Subject,
        value: i64,
        is_called: bool,
        greatest_in_use: Option<i64>,
    ) -> Result<Option<String>> {
        self.with(subject, |running| {
            let (lanes, owner) = (running.lanes, running.slot);
            let first = lanes.place(value) + if is_called { lanes.step } else { 0 };
            let mut limit = lanes.plain_end;
            if first >= limit {
                let members = Roster::new(&subject.store.snapshot()).members().map_err(from_members)?;
                let others = members.iter().filter(|member| member.slot != owner);
                limit = others.map(|member| lanes.block_from(member.slot, first).start).min().unwrap_or(first + 1);
            }
            let floor = greatest_in_use.map_or(limit, |greatest| limit.max(lanes.place(greatest) + 1));
            running.counter.follow(Anchor {
                id: rand::random_range(1..=u64::MAX),
                owner,
                value,
                is_called,
                limit,
                floor,
            });
            running.counter.has_news = true;
            running.save(subject, 0)?;
            let name = &subject.sequence.name;
            Ok((limit <= first).then(|| {
                format!(
                    "the values after {value} of sequence \"{name}\" belong to another node, so this one skips them"
                )
            }))
        })
    }

    /// A copy of the sequence as it stands, for a RESTART.
    pub fn fork(&self, subject: Subject) -> Result<Restart> {
        self.with(subject, |running| Ok(Restart(Arc::new(Mutex::new(running.clone())))))
    }

    /// Adds these restarts to a draft, and puts them in force if `commit` says that it has committed it.
    pub fn commit_restarts(
        &self,
        store: &Store,
        restarts: &BTreeMap<Oid, Restart>,
        mut draft: Draft,
        commit: impl FnOnce(Draft) -> bool,
    ) -> Result<()> {
        let shared = |(oid, restart)| Some((oid, self.running.lock().get(oid).cloned()?, restart));
        let shared = Vec::from_iter(restarts.iter().filter_map(shared));
        // Held throughout, or another session could save the old position over the new.
        let mut held = Vec::new();
        for (oid, running, Restart(copy)) in &shared {
            let (running, mut copy) = (running.lock(), copy.lock().clone());
            let taken = copy.taken.max(running.taken);
            (copy.taken, copy.saved_until, copy.marked_until, copy.counter.has_news) = (taken, taken, 0, false);
            draft.put_local(&local_key(**oid, copy.slot), &to_bytes(&copy.saved(0)));
            if let Some(anchor) = copy.counter.anchor {
                write(&store.snapshot(), &mut draft, anchor_key(**oid), ScopeId::GLOBAL, &anchor)?;
            }
            held.push((running, copy));
        }
        if commit(draft) {
            held.into_iter().for_each(|(mut running, copy)| *running = copy);
        }
        Ok(())
    }

    pub fn position(&self, subject: Subject) -> Result<(i64, bool)> {
        self.with(subject, |running| Ok((running.counter.last, running.counter.is_called)))
    }

    /// Adds the anchors and marks that are due to a commit that used these sequences, and writes rows in `scope`.
    pub fn announce(
        &self,
        store: &Store,
        catalog: &Catalog,
        mut used: BTreeSet<Oid>,
        restarts: &BTreeMap<Oid, Restart>,
        scope: Option<ScopeId>,
        draft: &mut Draft,
    ) -> Result<News> {
        let mut news = Vec::new();
        if scope.is_some() {
            used.append(&mut self.waiting.lock());
        }
        for oid in used.into_iter().filter(|oid| catalog.sequence(*oid).is_some() && !restarts.contains_key(oid)) {
            let Some(running) = self.running.lock().get(&oid).cloned() else { continue };
            let running = running.lock();
            let needs_mark = !running.lanes.is_wide() && running.taken > running.marked_until;
            let Some(scope) = scope.or(running.counter.has_news.then_some(ScopeId::GLOBAL)) else {
                self.waiting.lock().extend(needs_mark.then_some(oid));
                continue;
            };
            if needs_mark || running.counter.has_news {
                let ahead = u64::try_from(running.lanes.block)
                    .unwrap_or(u64::MAX)
                    .clamp(*MARKED_AHEAD.start(), *MARKED_AHEAD.end());
                let saved = running.saved(if needs_mark { ahead } else { 0 });
                let snapshot = store.snapshot();
                if let Some(anchor) = saved.counter.anchor.filter(|_| saved.counter.has_news) {
                    write(&snapshot, draft, anchor_key(oid), ScopeId::GLOBAL, &anchor)?;
                }
                if needs_mark {
                    write(&snapshot, draft, mark_key(oid, running.slot, scope), scope, &saved)?;
                }
                news.push((oid, saved));
            }
        }
        Ok(News(news))
    }

    /// Records what became of a commit's news.
    pub fn settle(&self, news: News, is_committed: bool) {
        for (oid, saved) in news.0 {
            let Some(running) = self.running.lock().get(&oid).cloned().filter(|_| is_committed) else {
                self.waiting.lock().insert(oid);
                continue;
            };
            let mut running = running.lock();
            running.marked_until = running.marked_until.max(saved.taken + saved.ahead);
            running.counter.has_news &= running.counter.anchor != saved.counter.anchor;
        }
    }

    /// Saves every counter where it stands, so that the next run leaves no gap.
    pub fn save_exactly(&self, store: &Store) -> Result<()> {
        let all: BTreeMap<_, _> =
            self.running.lock().iter().map(|(oid, running)| (*oid, Arc::clone(running))).collect();
        // Held until the write is done, or a value could be taken and saved, and then that save be overwritten.
        let mut held: Vec<_> = all.iter().map(|(oid, running)| (*oid, running.lock())).collect();
        let mut draft = store.draft(&store.snapshot());
        for (oid, running) in held.iter_mut().filter(|(_, running)| running.saved_until > running.taken) {
            running.saved_until = running.taken;
            draft.put_local(&local_key(*oid, running.slot), &to_bytes(&running.saved(0)));
        }
        store.commit(draft).map(drop).map_err(from_store)
    }
}

impl Running {
    fn new(subject: Subject, counter: Counter, run: u64) -> Result<Self> {
        let slot =
            Roster::new(&subject.store.snapshot()).local().map_err(from_members)?.map_or(0, |member| member.slot);
        let (taken, saved_until, marked_until, catalog_version, last_merge, owes_leap) = Default::default();
        let lanes = subject.lanes();
        Ok(Self { counter, run, slot, taken, saved_until, marked_until, lanes, catalog_version, last_merge, owes_leap })
    }

    fn load(subject: Subject, started_alone: bool) -> Result<Self> {
        let (oid, snapshot) = (subject.sequence.oid, subject.store.snapshot());
        let mut running = Self::new(subject, Counter::new(subject.sequence), 0)?;
        let local: Option<Saved> = snapshot
            .local(&local_key(oid, running.slot))
            .map_err(from_store)?
            .map(|bytes| decode(&bytes))
            .transpose()?;
        let mut marks = Vec::new();
        for scope in snapshot.scopes().map_err(from_store)? {
            marks.extend(read::<Saved>(&snapshot, mark_key(oid, running.slot, scope))?);
        }
        // A mark of the same run as the local record is only further ahead, and one of a later run shows a lost future.
        marks.retain(|mark| mark.counter.anchor.is_none_or(|anchor| anchor.is_plausible()));
        let outlived = snapshot.local(&outlived_key(&local_key(oid, running.slot))).map_err(from_store)?;
        let outlived: Option<u64> = outlived.map(|bytes| decode(&bytes)).transpose()?;
        let is_later = |mark: &Saved, local: &Saved| match mark.run == local.run {
            true => outlived == Some(local.run) && mark.taken.saturating_add(mark.ahead) > local.taken + local.ahead,
            false => mark.run > local.run,
        };
        marks.retain(|mark| local.as_ref().is_none_or(|local| is_later(mark, local)));
        if let Some(saved) = marks.into_iter().max_by_key(|mark| (mark.run, mark.taken)).or(local) {
            (running.counter, running.run) = (saved.counter, saved.run.saturating_add(1));
            for _ in 0..saved.ahead.min(*SAVED_AHEAD.end()) {
                // If the values run out, the client hears of it at its own call.
                running.next(subject).ok();
            }
        }
        running.owes_leap = running.slot == 0 && started_alone;
        running.refresh(subject)?;
        if running.slot != 0 || !started_alone {
            running.leap(subject.sequence);
        }
        Ok(running)
    }

    fn leap(&mut self, sequence: &Sequence) {
        if self.lanes.is_wide() && !sequence.cycle {
            self.counter.leap(sequence, &self.lanes, self.slot, rand::random_range(1..LEAP_MAX));
            self.saved_until = self.taken;
        }
    }

    /// Takes in a changed definition, and another node's `setval`.
    fn refresh(&mut self, subject: Subject) -> Result<()> {
        if self.catalog_version.replace(subject.catalog.version()) != Some(subject.catalog.version()) {
            let lanes = subject.lanes();
            if lanes != self.lanes {
                (self.lanes, self.saved_until) = (lanes, self.taken);
            }
        }
        let snapshot = subject.store.snapshot();
        if self.last_merge != Some(snapshot.last_merge()) {
            let anchor: Option<Anchor> =
                read(&snapshot, anchor_key(subject.sequence.oid))?.filter(Anchor::is_plausible);
            // A node that stopped just after a commit does not know that its news has been told.
            self.counter.has_news &= self.counter.anchor != anchor;
            if let Some(anchor) = anchor.filter(|_| !self.counter.has_news && self.counter.anchor != anchor) {
                self.counter.follow(anchor);
                (self.saved_until, self.marked_until) = (self.taken, self.taken);
            }
            // A node that started alone, and has peers that another run invited, may be a copy from before that run.
            let roster = Roster::new(&snapshot);
            if self.owes_leap && roster.is_larger_than(1) {
                if !roster.was_first_invite_by(&subject.store.writers()).map_err(from_members)? {
                    self.leap(subject.sequence);
                }
                self.owes_leap = false;
            }
            self.last_merge = Some(snapshot.last_merge());
        }
        Ok(())
    }

    fn next(&mut self, subject: Subject) -> Result<i64> {
        let is_alone = || !Roster::new(&subject.store.snapshot()).is_larger_than(1);
        self.counter.next(subject.sequence, &self.lanes, Node { slot: self.slot, is_alone: &is_alone })
    }

    fn saved(&self, ahead: u64) -> Saved {
        Saved { run: self.run, taken: self.taken, ahead, counter: self.counter.clone() }
    }

    fn save(&mut self, Subject { store, sequence, restart, .. }: Subject, ahead: u64) -> Result<()> {
        if restart.is_none() {
            let mut draft = store.draft(&store.snapshot());
            draft.put_local(&local_key(sequence.oid, self.slot), &to_bytes(&self.saved(ahead)));
            store.commit(draft).map_err(from_store)?;
        }
        self.saved_until = self.taken + ahead;
        Ok(())
    }
}

impl Subject<'_> {
    /// The columns that the sequence fills. Old dumps have `bigint` sequences for `integer` columns.
    pub fn columns(&self) -> impl Iterator<Item = &Column> {
        let (sequence, mention) = (self.sequence, format!("'{}'", self.sequence.oid));
        let columns = self
            .catalog
            .tables()
            .flat_map(|table| &table.columns)
            .filter(|column| column.data_type.base().is_integer());
        columns.filter(move |column| {
            sequence.owner == Some(column.oid) || column.default.as_ref().is_some_and(|it| it.contains(&mention))
        })
    }

    fn lanes(&self) -> Lanes {
        let max = |column: &Column| match column.data_type.base() {
            data_type if data_type.is(&Type::INT2) => i16::MAX.into(),
            data_type if data_type.is(&Type::INT4) => i32::MAX.into(),
            _ => i64::MAX,
        };
        Lanes::new(self.sequence, self.columns().map(max).min().unwrap_or(i64::MAX))
    }
}

/// With the slot, so that a node that is enrolled again starts at the beginning of its new share.
fn local_key(sequence: Oid, slot: u16) -> Vec<u8> {
    [COUNTERS, &sequence.to_be_bytes(), &slot.to_be_bytes()].concat()
}

/// Holds the run that a backup of this counter was taken in.
fn outlived_key(local_key: &[u8]) -> Vec<u8> {
    [b"outlived/", local_key].concat()
}

fn anchor_key(sequence: Oid) -> RowKey {
    RowKey::new(ANCHORS, RowId(sequence.into()))
}

fn mark_key(sequence: Oid, slot: u16, scope: ScopeId) -> RowKey {
    RowKey::new(MARKS, RowId(u128::from(scope.0) << 64 | u128::from(slot) << 32 | u128::from(sequence)))
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| Error::corrupt("the position of a sequence is damaged"))
}

/// A peer may have written anything, and what makes no sense counts as nothing.
fn read<T: DeserializeOwned>(snapshot: &Snapshot, key: RowKey) -> Result<Option<T>> {
    Ok(snapshot.document(key).map_err(from_store)?.value(ColumnId::FIRST_USER).and_then(|bytes| decode(bytes).ok()))
}

fn write(snapshot: &Snapshot, draft: &mut Draft, key: RowKey, scope: ScopeId, value: &impl Serialize) -> Result<()> {
    let seen = snapshot.document(key).map_err(from_store)?;
    draft.update(key, &seen, Location::of(scope), [(ColumnId::FIRST_USER, to_bytes(value))]).map_err(from_store)
}
