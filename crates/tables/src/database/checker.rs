//! The background thread that boils notes down to suspects.
//!
//! It stores the suspects of a batch of notes before it clears those, so any snapshot has one or the other. It
//! is never needed for a right answer, only for a quick one, and so it can wait for a resync to get out of the way.
//!
//! Rows that need `upkeep.rs` are the exception, since users can see that they do. The merge that brings them sees
//! to them itself before it is acknowledged, so `siding.wait_for_sync` covers it. So does one that brings
//! a request for a loan of serial values, for which a statement may be waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use siding_store::{NotePage, RowKey, ScopeSet, Store};
use siding_values::{Result, error};

use super::Database;
use super::merged_migrations::{self, MergedMigrations};
use super::moving::former_spares::{self, Spares};
use super::moving::itinerary::Itinerary;
use super::moving::{self, Occasion, Progress, rescue};
use super::upkeep::Upkeep;
use crate::conflicts::parentless;
use crate::conflicts::suspects::{self, local_key};
use crate::conflicts::verify::{self};
use crate::derive::StoredSchema;
use crate::derive::lost_updates::archive;
use crate::derive::lost_updates::tidying::{self, Tidier};
use crate::derive::note::Note;
use crate::derive::overtaken::CLAIMS;
use crate::errors::from_store;
use crate::interpreter::Interpreter;
use crate::interrupt::Interrupt;
use crate::ownership::Ownership;
use crate::portions::Portions;
use crate::read::heirs;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::ScopeRule;
use crate::sequences::{LOANS, Sequences};

/// So few suspects cost too little to be worth a review that no reader has asked for.
const UNREVIEWED_SUSPECTS_MAX: usize = 256;

/// How long notes are left to gather, so that a stream of small merges does not cost a write each.
const PATIENCE: Duration = Duration::from_secs(2);

/// How long they are left while more keep coming. Each round reads much the same blocks of the parents' indexes, so one
/// after a burst of merges costs far less than several during it.
const LONGEST_PATIENCE: Duration = Duration::from_secs(30);

/// How long they are left while compaction is behind, when each look-up would ask many files. A depot's rush and the
/// compaction after it take up to three minutes.
const PATIENCE_WITH_COMPACTION: Duration = Duration::from_secs(300);

/// How long old lost updates are archived for, after each [`PATIENCE`].
const TIDYING_TURN: Duration = Duration::from_secs(1);

/// How long other depots are waited for, to say whether they have forwarded writes.
const SAFETY_PATIENCE: Duration = Duration::from_millis(500);

/// Orphans are looked at after every write, and however many there are, that must take only a small part of a core.
const REST_PER_REVIEW: u32 = 20;

/// When a depot answers a request that the founder has not, in seconds. It varies so that not all of them do.
const STEP_IN_AFTER: std::ops::Range<u64> = 1..8;

pub(crate) struct Checker {
    work: Arc<Work>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

struct Work {
    store: Arc<Store>,
    sequences: Arc<Sequences>,
    ownership: Arc<Ownership>,
    /// The requests that the founder should answer, and when to step in. Their authors repeat them, so they are not stored.
    overheard: Mutex<BTreeMap<RowKey, Instant>>,
    bell: Arc<Bell>,
    interrupt: Arc<Interrupt>,
    interpreter: OnceLock<Arc<dyn Interpreter>>,
    database: OnceLock<Weak<Database>>,
    /// Set by a reader that found a suspect innocent, and when the suspects have doubled.
    should_review: AtomicBool,
    /// How many suspects the last review of them all had to keep.
    guilty_count: AtomicUsize,
    /// Set by a reader that had to go through notes itself.
    should_hurry: AtomicBool,
    /// Held for a round.
    turn: Mutex<()>,
    /// Held from reading unsettled rows to committing, so that none is given two defaults.
    settling: Mutex<()>,
    migrations: MergedMigrations,
    tidier: Tidier,
    spares: Spares,
    /// Whether notes may tell of rows whose rescue no running merge will see to. It is held while they are gone through.
    may_owe_rescues: Mutex<bool>,
}

/// Apart from the rest, since the store keeps its listeners for good and must not keep itself.
#[derive(Default)]
struct Bell {
    has_rung: AtomicBool,
    is_stopped: Mutex<bool>,
    changed: Condvar,
}

impl Bell {
    fn ring(&self) {
        if !self.has_rung.swap(true, Ordering::AcqRel) {
            let _held = self.is_stopped.lock();
            self.changed.notify_all();
        }
    }

    /// Waits for a ring and then some more. False once the checker is stopped.
    fn wait(&self, patience: Duration) -> bool {
        let mut is_stopped = self.is_stopped.lock();
        self.changed.wait_while(&mut is_stopped, |is_stopped| {
            !*is_stopped && !self.has_rung.load(Ordering::Acquire)
        });
        self.changed
            .wait_while_for(&mut is_stopped, |is_stopped| !*is_stopped, patience);
        self.has_rung.store(false, Ordering::Release);
        !*is_stopped
    }
}

impl Checker {
    pub fn new(store: &Arc<Store>, sequences: &Arc<Sequences>, ownership: &Arc<Ownership>) -> Self {
        // Merges can begin before the thread does.
        store.precede_merges(merged_migrations::save_before_merge);
        let (store, sequences) = (Arc::clone(store), Arc::clone(sequences));
        let (overheard, bell, interrupt, interpreter, should_review, should_hurry, turn, settling) =
            Default::default();
        let work = Arc::new(Work {
            store,
            sequences,
            ownership: Arc::clone(ownership),
            overheard,
            bell,
            interrupt,
            interpreter,
            database: OnceLock::new(),
            should_review,
            guilty_count: AtomicUsize::new(0),
            should_hurry,
            turn,
            settling,
            migrations: MergedMigrations::default(),
            tidier: Tidier::default(),
            spares: Spares::default(),
            may_owe_rescues: Mutex::new(true),
        });
        Self {
            work,
            thread: Mutex::default(),
        }
    }

    pub fn start(&self, database: Weak<Database>, interpreter: Arc<dyn Interpreter>) -> Result<()> {
        let Self { work, thread } = self;
        work.database.get_or_init(|| database);
        assert!(
            work.interpreter.set(interpreter).is_ok(),
            "a checker starts once"
        );
        let (bell, weak, worker) = (
            Arc::clone(&work.bell),
            Arc::downgrade(work),
            Arc::clone(work),
        );
        work.report(work.ownership.tend());
        bell.ring();
        work.store.listen(move |_| bell.ring());
        work.store.follow_merges(move |began, first_note| {
            if let Some(work) = weak.upgrade() {
                work.follow_merge(began, first_note);
            }
        });
        let builder = thread::Builder::new()
            .name("conflicts".into())
            .stack_size(siding_store::STACK_BYTES);
        let run = move || {
            siding_store::restart_after_panics(|| {
                worker.bring_back_saved_values();
                worker.bell.ring();
                worker.run();
            });
        };
        *thread.lock() = Some(builder.spawn(run)?);
        Ok(())
    }

    pub fn interpreter(&self) -> Option<Arc<dyn Interpreter>> {
        self.work.interpreter.get().cloned()
    }

    /// Ends background work when the node stops.
    pub fn interrupt(&self) -> &Arc<Interrupt> {
        &self.work.interrupt
    }

    pub fn stop(&self) {
        *self.work.bell.is_stopped.lock() = true;
        self.work.bell.changed.notify_all();
        self.work
            .interrupt
            .raise(error!(ADMIN_SHUTDOWN, "the node is stopping"));
        // The interpreter may hold the database, so the thread can be the one that drops it.
        if let Some(thread) = self
            .thread
            .lock()
            .take()
            .filter(|thread| thread.thread().id() != thread::current().id())
        {
            thread.join().ok();
        }
    }

    pub fn review_suspects(&self) {
        self.work.should_review.store(true, Ordering::Relaxed);
        self.work.bell.ring();
    }

    pub fn tend_closed_rows(&self, occasion: Occasion) {
        self.work.tend_closed_rows(occasion);
    }

    pub fn prepare_backup(&self) {
        self.work.let_go_of_saved_values(true);
    }

    pub fn finish_rescues(&self) -> Result<()> {
        let work = &self.work;
        let mut may_owe_rescues = work.may_owe_rescues.lock();
        if *may_owe_rescues {
            let _settling = work.settling.lock();
            rescue::settle_all(&work.store, || work.snapshot())?;
            *may_owe_rescues = false;
        }
        Ok(())
    }

    pub fn hurry(&self) {
        self.work.should_hurry.store(true, Ordering::Relaxed);
    }

    pub fn settle(&self) -> Result<()> {
        self.work.should_review.store(true, Ordering::Relaxed);
        self.work.round().map(drop)
    }
}

impl Work {
    fn run(&self) {
        let (mut next_note, mut put_off_at) = (self.store.next_note_number(), None);
        let (mut rests_until, mut owes_review) = (Instant::now(), false);
        let mut has_finished_moves = false;
        while self.bell.wait(PATIENCE) {
            let is_burst =
                std::mem::replace(&mut next_note, self.store.next_note_number()) != next_note;
            let waited = put_off_at.get_or_insert_with(Instant::now).elapsed();
            let is_due = if self.store.is_compaction_behind() {
                waited > PATIENCE_WITH_COMPACTION
            } else {
                !is_burst || waited > LONGEST_PATIENCE
            };
            if self.is_ready() {
                self.report(self.ownership.tend());
                self.report(self.step_in());
                if !has_finished_moves {
                    self.report(self.finish_moves().map(|()| has_finished_moves = true));
                }
                if self.should_hurry.swap(false, Ordering::Relaxed) || is_due {
                    owes_review = Instant::now() < rests_until;
                    if owes_review {
                        // A reopened row must not wait for the rest to end.
                        let _turn = self.turn.lock();
                        self.report(self.clear_notes());
                    } else {
                        let rest = self.round().map(|review| review * REST_PER_REVIEW);
                        self.report(rest.map(|rest| rests_until = Instant::now() + rest));
                    }
                    put_off_at = None;
                }
                if !self.store.is_compaction_behind() {
                    // A steady stream of merges keeps the rounds far apart, and makes lost updates all the while.
                    self.report((self.tidier).take_turn(
                        &self.store,
                        &self.interrupt,
                        &|writes| self.outlast_restore(writes),
                        TIDYING_TURN,
                    ));
                }
            }
            self.bring_back_saved_values();
            self.let_go_of_saved_values(false);
            self.tend_claims(Occasion::AtLeisure);
            self.tend_closed_rows(Occasion::AtLeisure);
            let owes_check = self.ownership.owes_check().unwrap_or(false);
            if owes_check
                || owes_review
                || put_off_at.is_some()
                || !self.overheard.lock().is_empty()
            {
                self.bell.ring();
            }
        }
    }

    /// A crash may have come between a move of rows and that of their archived lost updates.
    fn finish_moves(&self) -> Result<()> {
        let snapshot = self.snapshot();
        if let Some(upkeep) = self.upkeep(&snapshot) {
            upkeep.open_rows_of_earlier_releases(&self.store)?;
        }
        let tables = snapshot.catalog().tables();
        let mut scoped = tables.filter(|it| it.scope != ScopeRule::Global);
        scoped.try_for_each(|it| archive::follow_successors(&self.store, it.oid))
    }

    fn is_ready(&self) -> bool {
        self.interpreter
            .get()
            .is_some_and(|interpreter| interpreter.is_ready())
    }

    fn bring_back_saved_values(&self) {
        self.report(self.migrations.bring_back(&self.store, &self.interrupt));
    }

    fn let_go_of_saved_values(&self, is_starting_backup: bool) {
        if let Some(database) = self.database.get().and_then(Weak::upgrade) {
            match self.migrations.let_go(&database, is_starting_backup) {
                Ok(true) => self.bell.ring(),
                outcome => self.report(outcome.map(drop)),
            }
        }
    }

    fn follow_merge(&self, began: Instant, first_note: u64) {
        self.bring_back_saved_values();
        self.report(self.ownership.tend());
        self.report(self.sequences.follow_merge(&self.store));
        let stored = self.store.snapshot();
        let is_urgent = StoredSchema::has_noted_unsettled(&**stored.schema(), began);
        if is_urgent && self.is_ready() {
            let mut pages = stored.urgent_notes(first_note..self.store.next_note_number());
            let mut batches =
                std::iter::from_fn(|| verify::next_batch(&stored, &mut pages).transpose());
            self.report(batches.try_for_each(|pages| {
                let pages = pages?;
                self.claim_own_writes(&pages)?;
                if *stored.holdings() == ScopeSet::Everything {
                    self.settle_rows(&pages)?;
                }
                Ok(())
            }));
            self.report(self.rescue_collected_rows());
        } else if is_urgent {
            *self.may_owe_rescues.lock() = true;
        }
        if stored.last_merge_into(CLAIMS) == stored.last_merge() {
            self.tend_claims(Occasion::AfterMerge);
        }
        self.tend_closed_rows(Occasion::AfterMerge);
    }

    /// See [`tidying::OutlastRestore`]. A depot with no backup cannot be restored.
    fn outlast_restore(&self, writes: &[siding_store::Dependency]) -> Result<bool> {
        let Some(interpreter) = self.interpreter.get() else {
            return Ok(writes.is_empty());
        };
        Ok(writes.is_empty()
            || interpreter
                .backed_up(siding_store::ScopeId::GLOBAL)?
                .is_empty()
            || interpreter.are_safe(writes, SAFETY_PATIENCE)?)
    }

    fn tend_claims(&self, occasion: Occasion) {
        let stored = self.store.snapshot();
        if stored.row_count(CLAIMS) == 0 || *stored.holdings() != ScopeSet::Everything {
            return;
        }
        // Nothing in the store tells when waiting claims become safe.
        self.bell.ring();
        if let Some(interpreter) = self.interpreter.get().filter(|it| it.is_ready()) {
            let _settling = self.settling.lock();
            self.report(moving::forwarding::tend_claims(&self.store, &|heads| {
                Ok(occasion == Occasion::AtLeisure
                    && interpreter.are_safe(heads, SAFETY_PATIENCE)?)
            }));
        }
    }

    fn tend_closed_rows(&self, occasion: Occasion) {
        if moving::may_need_tending(&self.store.snapshot())
            && let Some(database) = self.database.get().and_then(Weak::upgrade)
        {
            let progress = database.tend_closed_rows(occasion);
            if matches!(progress, Ok(Progress::PutOff)) {
                self.bell.ring();
            } else if let Err(error) = progress
                && self.interrupt.check().is_ok()
            {
                tracing::warn!(%error, hint = "it is tried again after the next write", "could not see to closed rows");
            }
        }
    }

    fn claim_own_writes(&self, pages: &[NotePage]) -> Result<()> {
        let notes = pages.iter().flat_map(NotePage::notes);
        moving::claims::claim_own_writes(&self.store, notes).map_err(from_store)
    }

    /// Sees to the rows that these pages note as unsettled. Doing so twice does no harm.
    fn settle_rows(&self, pages: &[NotePage]) -> Result<()> {
        let keys = BTreeSet::from_iter(
            pages
                .iter()
                .flat_map(NotePage::notes)
                .filter_map(Note::unsettled),
        );
        let (_settling, snapshot) = (self.settling.lock(), self.snapshot());
        let mut draft = self.store.draft(&snapshot.stored);
        draft.skip_gate();
        for key in keys {
            match self.upkeep(&snapshot) {
                _ if key.table == LOANS => self.hear_request(&snapshot, key)?,
                Some(upkeep) => upkeep.settle(key, &mut draft)?,
                None => {}
            }
        }
        if self.upkeep(&snapshot).is_some() {
            let mut itinerary = Itinerary::new(&self.store);
            for note in pages.iter().flat_map(NotePage::notes) {
                rescue::settle(&snapshot.stored, note, &mut itinerary, &mut draft)?;
            }
            itinerary.write(&mut draft)?;
        }
        self.store.commit(draft).map(drop).map_err(from_store)
    }

    fn rescue_collected_rows(&self) -> Result<()> {
        let _settling = self.settling.lock();
        rescue::settle_collected(&self.store, || self.snapshot())
    }

    fn see_to_spares(&self, carriers: &[RowKey]) -> Result<()> {
        let _settling = self.settling.lock();
        former_spares::take_back(&self.store, carriers, || self.snapshot())?;
        self.spares.review(&self.store)
    }

    fn hear_request(&self, snapshot: &Snapshot, key: RowKey) -> Result<()> {
        if self.sequences.is_first_lender(&self.store, key)? {
            self.sequences.lend(&self.store, snapshot.catalog(), key)?;
        } else if *snapshot.stored.holdings() == ScopeSet::Everything {
            let due = Instant::now() + Duration::from_secs(rand::random_range(STEP_IN_AFTER));
            self.overheard.lock().entry(key).or_insert(due);
        }
        Ok(())
    }

    fn step_in(&self) -> Result<()> {
        self.sequences.lend_from_new_banks(&self.store)?;
        let due = Vec::from_iter(
            self.overheard
                .lock()
                .extract_if(.., |_, due| *due <= Instant::now()),
        );
        due.into_iter().try_for_each(|(key, _)| {
            self.sequences
                .lend(&self.store, self.snapshot().catalog(), key)
        })
    }

    fn report(&self, outcome: Result<()>) {
        if let Err(error) = outcome
            && self.interrupt.check().is_ok()
        {
            tracing::warn!(
                "looking for conflicts failed, and will be tried again after the next write: {error}"
            );
        }
    }

    fn snapshot(&self) -> Snapshot {
        Snapshot::committed(
            self.store.snapshot(),
            &self.interrupt,
            self.interpreter.get().cloned(),
        )
    }

    /// Tells how long the review took, which is the part that every round repeats.
    fn round(&self) -> Result<Duration> {
        let _turn = self.turn.lock();
        // Each orphan that was here when these keys were written is a suspect by the review.
        let own_keys = heirs::own_keys(&self.store.snapshot())?;
        let carriers = former_spares::carriers(&self.store.snapshot())?;
        self.clear_notes()?;
        self.report(self.see_to_spares(&carriers));
        let start = Instant::now();
        self.review(self.should_review.swap(false, Ordering::Relaxed))?;
        crate::derive::unreadable::mend(&self.store)?;
        let review = start.elapsed();
        heirs::forget_own_keys(&self.store, own_keys)?;
        (self.tidier).take_turn(
            &self.store,
            &self.interrupt,
            &|writes| self.outlast_restore(writes),
            Duration::ZERO,
        )?;
        self.store.collect_local_rows().map_err(from_store)?;
        Ok(review)
    }

    /// Ends with the notes that there were at the start, so that a stream of merges cannot keep it going for ever.
    fn clear_notes(&self) -> Result<()> {
        let end = self.store.next_note_number();
        self.rescue_collected_rows()?;
        // To pass a page that has been cleared, RocksDB reads it. So each batch starts after the last.
        let mut start = 0;
        // A new snapshot for each batch, so that a long backlog does not keep old data on disk.
        while let snapshot = self.snapshot()
            && let Some(pages) =
                verify::next_batch(&snapshot.stored, &mut snapshot.stored.notes_from(start))?
            && pages[0].number < end
        {
            self.claim_own_writes(&pages)?;
            self.settle_rows(&pages)?;
            super::carrying::carry_noted(&self.store, &self.snapshot(), &pages)?;
            tidying::archive_noted(&self.store, &pages)?;
            self.check(&snapshot, &pages)?;
            start = pages[pages.len() - 1].number + 1;
        }
        Ok(())
    }

    fn upkeep<'a>(&'a self, snapshot: &'a Snapshot) -> Option<Upkeep<'a>> {
        let upkeep = Upkeep { snapshot };
        (*snapshot.stored.holdings() == ScopeSet::Everything).then_some(upkeep)
    }

    fn check(&self, snapshot: &Snapshot, pages: &[NotePage]) -> Result<()> {
        let mut portions = Portions::new(&self.store, &snapshot.stored);
        for suspect in verify::suspects(snapshot, pages)? {
            portions.draft()?.put_local(&local_key(&suspect), &[]);
        }
        for page in pages {
            portions.draft()?.clear_notes(page.number);
        }
        portions.finish()
    }

    /// Forgets the suspects that are innocent. One that becomes guilty again can only do so by a merge, which notes it.
    ///
    /// An orphan that takes its scope from its parent is always looked at, since any write may have given it a new
    /// parent to follow. The others are only if `all` says so. Nobody may ever read the conflicts of a
    /// tablet, and every round goes through the suspects, so the next does once they have doubled.
    fn review(&self, all: bool) -> Result<()> {
        let snapshot = self.snapshot();
        let upkeep = self.upkeep(&snapshot);
        let mut portions = Portions::new(&self.store, &snapshot.stored);
        let mut kept = 0;
        for suspect in suspects::stored(&snapshot.stored) {
            let suspect = suspect?;
            let follower = upkeep.as_ref().zip(suspect.follower(snapshot.catalog()));
            let record = parentless::record(&snapshot, &suspect)?;
            if (all || follower.is_some() || record.is_some())
                && verify::guilty_rows(&snapshot, &suspect)?.is_empty()
                && !verify::is_waiting(&snapshot, &suspect)?
            {
                let draft = portions.draft()?;
                if let Some((upkeep, key)) = follower {
                    upkeep.settle(key, draft)?;
                }
                match record {
                    Some((record, true)) => draft.put_local(&record, &[]),
                    Some((record, false)) => draft.delete_local(&record),
                    None => {}
                }
                draft.delete_local(&local_key(&suspect));
            } else {
                kept += 1;
            }
        }
        if all {
            self.guilty_count.store(kept, Ordering::Relaxed);
        } else if kept > 2 * self.guilty_count.load(Ordering::Relaxed) + UNREVIEWED_SUSPECTS_MAX {
            self.should_review.store(true, Ordering::Relaxed);
            self.bell.ring();
        }
        portions.finish()
    }
}
