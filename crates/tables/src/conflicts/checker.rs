//! The background thread that boils notes down to suspects.
//!
//! It clears a batch of notes and stores their suspects in one atomic write, so any snapshot has one or the other. It
//! is never needed for a right answer, only for a quick one, and so it can wait for a resync to get out of the way.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use siding_store::{Holdings, NotePage, Store};
use siding_values::{Error, Result, error};

use super::note::Note;
use super::upkeep::{DefaultSource, Upkeep};
use super::verify::{self, Suspect};
use crate::errors::from_store;
use crate::interrupt::Interrupt;
use crate::snapshot::Snapshot;

/// What the local keys of suspects start with. The rest is the suspect.
const SUSPECTS: &[u8] = b"suspect/";

/// How long notes are left to gather, so that a stream of small merges does not cost a write each.
const PATIENCE: Duration = Duration::from_secs(2);

/// The same while late rows may be waiting for a default, which users can see.
const SHORT_PATIENCE: Duration = Duration::from_millis(10);

/// Orphans are looked at after every write, and however many there are, that must take only a small part of a core.
const REST_PER_REVIEW: u32 = 20;

pub(crate) struct Checker {
    work: Arc<Work>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

struct Work {
    store: Arc<Store>,
    bell: Arc<Bell>,
    interrupt: Arc<Interrupt>,
    defaults: OnceLock<DefaultSource>,
    /// Set by a reader that found a suspect innocent.
    should_review: AtomicBool,
    /// Held for a round.
    turn: Mutex<()>,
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
    fn wait(&self, patience: impl Fn() -> Duration) -> bool {
        let mut is_stopped = self.is_stopped.lock();
        self.changed.wait_while(&mut is_stopped, |is_stopped| !*is_stopped && !self.has_rung.load(Ordering::Acquire));
        // In steps, since a change of schema can make the work urgent.
        let start = Instant::now();
        while let Some(left) = patience().checked_sub(start.elapsed()).filter(|_| !*is_stopped) {
            self.changed.wait_for(&mut is_stopped, left.min(PATIENCE / 16));
        }
        self.has_rung.store(false, Ordering::Release);
        !*is_stopped
    }
}

impl Checker {
    pub fn start(store: &Arc<Store>) -> Result<Self> {
        let (bell, interrupt, defaults, should_review, turn) = Default::default();
        let work = Arc::new(Work { store: Arc::clone(store), bell, interrupt, defaults, should_review, turn });
        let bell = Arc::clone(&work.bell);
        bell.ring();
        store.listen(move |_| bell.ring());
        let worker = Arc::clone(&work);
        let thread = thread::Builder::new()
            .name("conflicts".into())
            .stack_size(siding_store::STACK_BYTES)
            .spawn(move || worker.run())?;
        Ok(Self { work, thread: Mutex::new(Some(thread)) })
    }

    pub fn stop(&self) {
        *self.work.bell.is_stopped.lock() = true;
        self.work.bell.changed.notify_all();
        self.work.interrupt.raise(error!(ADMIN_SHUTDOWN, "the node is stopping"));
        // The source of defaults may hold the database, so the thread can be the one that drops it.
        if let Some(thread) = self.thread.lock().take().filter(|thread| thread.thread().id() != thread::current().id())
        {
            thread.join().ok();
        }
    }

    pub fn set_default_source(&self, source: DefaultSource) {
        assert!(self.work.defaults.set(source).is_ok(), "a database has one source of defaults");
    }

    pub fn review_suspects(&self) {
        self.work.should_review.store(true, Ordering::Relaxed);
        self.work.bell.ring();
    }

    pub fn settle(&self) -> Result<()> {
        self.work.should_review.store(true, Ordering::Relaxed);
        self.work.round().map(drop)
    }
}

impl Work {
    fn run(&self) {
        let mut rest = Duration::ZERO;
        while self.bell.wait(|| self.patience().max(rest)) {
            if let Err(error) = self.round().map(|review| rest = review * REST_PER_REVIEW)
                && self.interrupt.check().is_ok()
            {
                tracing::warn!("looking for conflicts failed, and will be tried again after the next write: {error}");
            }
        }
    }

    fn snapshot(&self) -> Snapshot {
        Snapshot::committed(self.store.snapshot(), &self.interrupt)
    }

    fn patience(&self) -> Duration {
        let snapshot = self.snapshot();
        let mut columns = snapshot.catalog().tables().flat_map(|table| &table.columns);
        let fills =
            *snapshot.stored.holdings() == Holdings::Everything && columns.any(|column| column.storage.needs_filling);
        if fills { SHORT_PATIENCE } else { PATIENCE }
    }

    /// Tells how long the review took, which is the part that every round repeats.
    fn round(&self) -> Result<Duration> {
        let _turn = self.turn.lock();
        // A new snapshot for each batch, so that a long backlog does not keep old data on disk.
        while let snapshot = self.snapshot()
            && let Some(pages) = verify::next_batch(&mut snapshot.stored.notes())?
        {
            self.check(&snapshot, &pages)?;
        }
        let start = Instant::now();
        self.review(self.should_review.swap(false, Ordering::Relaxed))?;
        Ok(start.elapsed())
    }

    fn upkeep<'a>(&'a self, snapshot: &'a Snapshot) -> Option<Upkeep<'a>> {
        let upkeep = Upkeep { store: &self.store, snapshot, defaults: self.defaults.get() };
        (*snapshot.stored.holdings() == Holdings::Everything).then_some(upkeep)
    }

    fn check(&self, snapshot: &Snapshot, pages: &[NotePage]) -> Result<()> {
        let mut draft = self.store.draft(&snapshot.stored);
        draft.skip_gate();
        for suspect in verify::suspects(snapshot, pages)? {
            draft.put_local(&local_key(&suspect), &[]);
        }
        if let Some(upkeep) = self.upkeep(snapshot) {
            let notes = pages.iter().flat_map(NotePage::notes).filter_map(Note::decode);
            let unsettled = notes.filter_map(|note| if let Note::Unsettled(key) = note { Some(key) } else { None });
            unsettled
                .collect::<std::collections::BTreeSet<_>>()
                .into_iter()
                .try_for_each(|key| upkeep.settle(key, &mut draft))?;
        }
        pages.iter().for_each(|page| draft.clear_notes(page.number));
        self.store.commit(draft).map(drop).map_err(from_store)
    }

    /// Forgets the suspects that are innocent. One that becomes guilty again can only do so by a merge, which notes it.
    ///
    /// An orphan that takes its scope from its parent is always looked at, since any write may have given it a new
    /// parent to follow. The others are only if `all` says so.
    fn review(&self, all: bool) -> Result<()> {
        let snapshot = self.snapshot();
        let (upkeep, mut draft) = (self.upkeep(&snapshot), self.store.draft(&snapshot.stored));
        draft.skip_gate();
        for suspect in suspects(&snapshot.stored) {
            let suspect = suspect?;
            let follower = upkeep.as_ref().zip(suspect.follower(snapshot.catalog()));
            if (all || follower.is_some()) && verify::guilty_rows(&snapshot, &suspect)?.is_empty() {
                follower.into_iter().try_for_each(|(upkeep, key)| upkeep.settle(key, &mut draft))?;
                draft.delete_local(&local_key(&suspect));
            }
        }
        self.store.commit(draft).map(drop).map_err(from_store)
    }
}

fn local_key(suspect: &Suspect) -> Vec<u8> {
    postcard::to_extend(suspect, SUSPECTS.to_vec()).expect("suspects serialise")
}

pub(super) fn suspects(stored: &siding_store::Snapshot) -> impl Iterator<Item = Result<Suspect>> + use<> {
    let decoded = stored.locals(SUSPECTS).decoded(|key, _| Ok(postcard::from_bytes(&key[SUSPECTS.len()..])));
    decoded
        .map(|suspect| suspect.map_err(from_store)?.map_err(|_| Error::corrupt("the record of a conflict is damaged")))
}
