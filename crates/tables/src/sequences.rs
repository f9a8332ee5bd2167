//! Sequences that count 1, 2, 3 on a lone node, and do not collide among thousands that are offline.
//!
//! `lanes.rs` divides the values among the nodes, and `counter.rs` walks through one node's share, which
//! `loans.rs` tops up. This file and `running.rs` keep a node from ever walking over the same values twice:
//!
//! - **A crash.** The count is saved in a local key, some values ahead.
//! - **A folder put back from a copy, or cloned.** With 64 bits, each run of a node begins with a random leap. With
//!   fewer there is no room for that, so the node leaves a *mark* with its peers, again some values ahead, and a
//!   folder that has caught up goes on from its newest mark.
//! - **A damaged database, or a backup of a running node.** Its count may be from the middle of a run, so the later marks
//!   of that very run count too.
//!
//! Marks and `setval` travel in the next commit, so `nextval` never waits for a peer. RESTART is transactional: it works
//! on a copy of the counter, which nothing saves but its transaction's commit.

mod copies;
mod counter;
mod lanes;
pub(crate) mod loans;
mod running;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use siding_members::Roster;
use siding_store::{ColumnId, Draft, Location, RowId, RowKey, ScopeId, Snapshot, Store, TableId};
use siding_values::{Error, Result, Type};

use self::counter::Anchor;
pub(crate) use self::counter::Counter;
use self::lanes::Lanes;
use self::running::Running;
pub(crate) use self::running::note_restored;
use crate::catalog::stored::to_bytes;
use crate::catalog::{Catalog, Column, Oid, Sequence};
use crate::errors::{from_members, from_store};

/// The store's table of [`Anchor`]s, by sequence.
const ANCHORS: TableId = TableId(17);

/// How often a statement that waits for a loan looks for it.
const LOAN_POLL: Duration = Duration::from_millis(5);

/// The sequences of one node.
pub(crate) struct Sequences {
    running: Mutex<HashMap<Oid, Arc<Mutex<Running>>>>,
    /// Those with news that no commit has taken along yet.
    waiting: Mutex<BTreeSet<Oid>>,
    /// A node that starts alone counts on without a leap, until it learns that it was wrong.
    started_alone: AtomicBool,
}

/// A transaction's own copy of a sequence that it has restarted.
#[derive(Clone)]
pub(crate) struct Restart(Arc<Mutex<Running>>);

/// What a commit has taken along.
pub(crate) struct News(Vec<Told>);

struct Told {
    sequence: Oid,
    anchor: Option<Anchor>,
    /// How far the mark reaches, unless the counter has turned since.
    marked_until: u64,
    turns: u64,
}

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
        let started_alone = AtomicBool::new(!Roster::new(&store.snapshot()).is_larger_than(1));
        Self {
            running: Mutex::default(),
            waiting: Mutex::default(),
            started_alone,
        }
    }

    /// A node that is set up for peers does not count as alone if its folder is a copy.
    pub fn look_for_copying(&self, store: &Store, expects_peers: bool) -> Result<()> {
        if self.started_alone.load(Ordering::Relaxed) && copies::was_copied(store)? && expects_peers
        {
            self.started_alone.store(false, Ordering::Relaxed);
        }
        Ok(())
    }

    /// For a sequence that is being created. One that was rolled back may have had its OID.
    pub fn start_afresh(&self, subject: Subject) -> Result<()> {
        let running = Running::fresh(subject)?;
        self.running
            .lock()
            .insert(subject.sequence.oid, Arc::new(Mutex::new(running)));
        Ok(())
    }

    fn with<T>(&self, subject: Subject, act: impl FnOnce(&mut Running) -> Result<T>) -> Result<T> {
        let oid = subject.sequence.oid;
        let copy = subject.restart.map(|restart| Arc::clone(&restart.0));
        let known = copy.or_else(|| self.running.lock().get(&oid).cloned());
        let running = match known {
            Some(running) => running,
            None => {
                let loaded = Running::load(subject, self.started_alone.load(Ordering::Relaxed))?;
                Arc::clone(
                    self.running
                        .lock()
                        .entry(oid)
                        .or_insert_with(|| Arc::new(Mutex::new(loaded))),
                )
            }
        };
        let mut running = running.lock();
        running.refresh(subject)?;
        act(&mut running)
    }

    /// The next value, and perhaps a warning for the client.
    pub fn next(&self, subject: Subject) -> Result<(i64, Option<String>)> {
        loop {
            if let Some((value, warning)) = self.with(subject, |running| running.next(subject))? {
                warning
                    .iter()
                    .for_each(|warning| tracing::warn!("{warning}"));
                return Ok((value, warning));
            }
            std::thread::sleep(LOAN_POLL);
        }
    }

    /// Whether the row has an open plea, and if so whether it is addressed to this node.
    pub fn is_addressee(store: &Store, key: RowKey) -> Result<Option<bool>> {
        let plea = loans::open_plea(&store.snapshot().document(key).map_err(from_store)?);
        Ok(plea.map(|plea| plea.addressee == store.node()))
    }

    /// Answers the plea in this row, if this node can.
    pub fn lend(&self, store: &Store, catalog: &Catalog, key: RowKey) -> Result<()> {
        let Some(sequence) = catalog.sequence(loans::sequence_of(key)) else {
            return Ok(());
        };
        let subject = Subject {
            store,
            catalog,
            sequence,
            restart: None,
        };
        self.with(subject, |running| running.lend(subject, key))
    }

    /// A node with no slot pleads for each new sequence at once, since it may be offline when it first uses it.
    pub fn provide(store: &Store, catalog: &Catalog) -> Result<()> {
        let snapshot = store.snapshot();
        let own = Roster::new(&snapshot).local().map_err(from_members)?;
        let Some(own) = own.filter(|own| own.slot.is_none()) else {
            return Ok(());
        };
        let mut draft = store.draft(&snapshot);
        draft.skip_gate();
        for sequence in catalog.sequences() {
            let (subject, key) = (
                Subject {
                    store,
                    catalog,
                    sequence,
                    restart: None,
                },
                loans::key(sequence.oid, own.seat),
            );
            let (seen, lanes) = (snapshot.document(key).map_err(from_store)?, subject.lanes());
            if seen.is_empty() && subject.has_loans(&lanes) {
                loans::plead(&mut draft, (key, &seen), &own, lanes.share(None), 0)?;
            }
        }
        store.commit(draft).map(drop).map_err(from_store)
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
            let (lanes, owner) = (running.lanes, running.seat());
            let first = lanes.place(value) + if is_called { lanes.step } else { 0 };
            let mut limit = lanes.plain_end;
            if first >= limit {
                let members = Roster::new(&subject.store.snapshot()).members().map_err(from_members)?;
                let others = members.iter().filter(|member| member.seat != owner).filter_map(|member| member.slot);
                limit = others.map(|slot| lanes.block_from(slot, first).start).min().unwrap_or(first + 1);
            }
            let floor = greatest_in_use.map_or(limit, |greatest| limit.max(lanes.place(greatest) + 1));
            let id = rand::random_range(1..=u64::MAX);
            running.counter.follow(Anchor { id, owner, value, is_called, limit, floor }, &lanes);
            running.counter.has_news = true;
            running.turn();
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
        self.with(subject, |running| {
            Ok(Restart(Arc::new(Mutex::new(running.clone()))))
        })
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
            (copy.taken, copy.turns) =
                (copy.taken.max(running.taken), copy.turns.max(running.turns));
            copy.turn();
            // What was taken since the restart has no mark yet.
            (copy.marked_until, copy.counter.has_news) = (0, false);
            copy.put(**oid, 0, &mut draft);
            if let Some(anchor) = copy.counter.anchor {
                write(
                    &store.snapshot(),
                    &mut draft,
                    anchor_key(**oid),
                    ScopeId::GLOBAL,
                    &anchor,
                )?;
            }
            held.push((running, copy));
        }
        if commit(draft) {
            held.into_iter()
                .for_each(|(mut running, copy)| *running = copy);
        }
        Ok(())
    }

    pub fn position(&self, subject: Subject) -> Result<(i64, bool)> {
        self.with(subject, |running| {
            Ok((running.counter.last, running.counter.is_called))
        })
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
        for oid in used
            .into_iter()
            .filter(|oid| catalog.sequence(*oid).is_some() && !restarts.contains_key(oid))
        {
            let Some(running) = self.running.lock().get(&oid).cloned() else {
                continue;
            };
            let running = running.lock();
            let needs_mark = running.needs_mark();
            let Some(scope) = scope.or(running.counter.has_news.then_some(ScopeId::GLOBAL)) else {
                self.waiting.lock().extend(needs_mark.then_some(oid));
                continue;
            };
            if needs_mark || running.counter.has_news {
                let (snapshot, anchor) = (store.snapshot(), running.counter.anchor);
                if let Some(anchor) = anchor.filter(|_| running.counter.has_news) {
                    write(&snapshot, draft, anchor_key(oid), ScopeId::GLOBAL, &anchor)?;
                }
                let marked_until = if needs_mark {
                    running.mark(oid, scope, &snapshot, draft)?
                } else {
                    0
                };
                news.push(Told {
                    sequence: oid,
                    anchor,
                    marked_until,
                    turns: running.turns,
                });
            }
        }
        Ok(News(news))
    }

    /// Records what became of a commit's news.
    pub fn settle(&self, news: News, is_committed: bool) {
        for Told {
            sequence: oid,
            anchor,
            marked_until,
            turns,
        } in news.0
        {
            let Some(running) = self
                .running
                .lock()
                .get(&oid)
                .cloned()
                .filter(|_| is_committed)
            else {
                self.waiting.lock().insert(oid);
                continue;
            };
            let mut running = running.lock();
            if turns == running.turns {
                running.marked_until = running.marked_until.max(marked_until);
            }
            running.counter.has_news &= running.counter.anchor != anchor;
        }
    }

    /// Saves every counter where it stands, so that the next run leaves no gap.
    pub fn save_exactly(&self, store: &Store) -> Result<()> {
        let all: BTreeMap<_, _> = self
            .running
            .lock()
            .iter()
            .map(|(oid, running)| (*oid, Arc::clone(running)))
            .collect();
        // Held until the write is done, or a value could be taken and saved, and then that save be overwritten.
        let mut held: Vec<_> = all
            .iter()
            .map(|(oid, running)| (*oid, running.lock()))
            .collect();
        let mut draft = store.draft(&store.snapshot());
        for (oid, running) in held
            .iter_mut()
            .filter(|(_, running)| running.saved_until > running.taken)
        {
            running.saved_until = running.taken;
            running.put(*oid, 0, &mut draft);
        }
        store.commit(draft).map(drop).map_err(from_store)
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
            sequence.owner == Some(column.oid)
                || column
                    .default
                    .as_ref()
                    .is_some_and(|it| it.contains(&mention))
        })
    }

    fn has_loans(&self, lanes: &Lanes) -> bool {
        !lanes.is_wide() && !self.sequence.cycle
    }

    fn lanes(&self) -> Lanes {
        let max = |column: &Column| match column.data_type.base() {
            data_type if data_type.is(&Type::INT2) => i16::MAX.into(),
            data_type if data_type.is(&Type::INT4) => i32::MAX.into(),
            _ => i64::MAX,
        };
        Lanes::new(
            self.sequence,
            self.columns().map(max).min().unwrap_or(i64::MAX),
        )
    }
}

fn anchor_key(sequence: Oid) -> RowKey {
    RowKey::new(ANCHORS, RowId(sequence.into()))
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| Error::corrupt("the position of a sequence is damaged"))
}

/// A peer may have written anything, and what makes no sense counts as nothing.
fn read<T: DeserializeOwned>(snapshot: &Snapshot, key: RowKey) -> Result<Option<T>> {
    Ok(snapshot
        .document(key)
        .map_err(from_store)?
        .value(ColumnId::FIRST_USER)
        .and_then(|bytes| decode(bytes).ok()))
}

fn write(
    snapshot: &Snapshot,
    draft: &mut Draft,
    key: RowKey,
    scope: ScopeId,
    value: &impl Serialize,
) -> Result<()> {
    let seen = snapshot.document(key).map_err(from_store)?;
    draft
        .update(
            key,
            &seen,
            Location::of(scope),
            [(ColumnId::FIRST_USER, to_bytes(value))],
        )
        .map_err(from_store)
}
