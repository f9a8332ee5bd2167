//! What a node does about a damaged file, and about a disk that has been full or failing.
//!
//! Whatever needs a damaged part fails, and the rest goes on working. Once a peer that holds all of this node's scopes is
//! connected, the node restarts itself: the store sets the damaged database aside, takes a new copy from the peer and saves the
//! unsynced writes. If the copy stops coming or does not fit, it goes back to the damaged database.
//! Two damaged depots mend each other. With no such peer a node salvages by itself if that loses nothing. Otherwise only an operator can choose between a backup and `siding salvage`.
//!
//! While writes fail, reads go on. If they still fail once the disk is good, the node restarts too, as PostgreSQL does after a
//! failed fsync: only the files can then tell what was written. So it does, once, if compaction is about to fill the disk.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use siding_net::{CopyProgress, Network};
use siding_store::{Error, Store, Writing};

use crate::chore::{Bell, Chore};

/// A database up to this size is read through at every start, in under a second. A larger one waits for the daily scrub.
const READ_AT_START_BYTES: u64 = 64 << 20;
const TROUBLE_INTERVAL: Duration = Duration::from_millis(100);
/// RocksDB looks for room every five seconds, and if it gets going again by itself then no client is cut off.
const FULL_DISK_PATIENCE: Duration = Duration::from_secs(12);
/// A restart ends the reads too if the disk fails again, so one good trial is not enough.
const STEADY_DISK_TIME: Duration = Duration::from_secs(1);
/// Keeps a failure that a restart does not cure from making the node useless for reading too.
const SHORTEST_RUN: Duration = Duration::from_secs(3);
/// How long a node that has set a usable database aside waits when no peer is sending, and when one is there and gets nowhere.
const SILENCE_PATIENCE: Duration = Duration::from_secs(15);
const STALL_PATIENCE: Duration = Duration::from_secs(90);
const FIRST_RECHECK_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_RECHECK_PAUSE: Duration = Duration::from_secs(24 * 3600);

/// Calls `restart` when the node should restart, for a new copy or to take writes again.
pub fn watch(
    store: &Arc<Store>,
    network: &Arc<Network>,
    restart: impl Fn() + Send + 'static,
) -> Result<Chore> {
    let (store, network) = (store.clone(), network.clone());
    Chore::start("damage", move |bell| {
        wait_until_a_restart_helps(&store, &network, bell);
        if !bell.is_stopped() {
            restart();
        }
    })
}

/// Looks now and then whether damage was only a read that failed once. The pauses double, since each look may read everything.
struct Rechecks {
    pause: Duration,
    due_at: Option<Instant>,
    running: Option<JoinHandle<()>>,
}

impl Rechecks {
    fn new() -> Self {
        Self {
            pause: FIRST_RECHECK_PAUSE,
            due_at: None,
            running: None,
        }
    }

    fn start_if_due(&mut self, store: &Arc<Store>) {
        if !store.is_damaged() || self.running.as_ref().is_some_and(|it| !it.is_finished()) {
            return;
        }
        if Instant::now() < *self.due_at.get_or_insert(Instant::now() + self.pause) {
            return;
        }
        (self.due_at, self.pause) = (None, LONGEST_RECHECK_PAUSE.min(2 * self.pause));
        let store = store.clone();
        let thread = std::thread::Builder::new().name("recheck".into());
        self.running = thread.spawn(move || _ = store.recheck_damage()).ok();
    }
}

/// Tells when a new copy has stopped coming. Logins are refused for as long as the node waits for it.
struct CopyWatch {
    heard_at: Instant,
    advanced_at: Instant,
    rows: u64,
}

impl CopyWatch {
    fn new() -> Self {
        Self {
            heard_at: Instant::now(),
            advanced_at: Instant::now(),
            rows: 0,
        }
    }

    fn has_stalled(&mut self, progress: &CopyProgress) -> bool {
        // Merging what has come needs no link, and the waits for a newer copy and for an offer have their own limits.
        let is_busy = progress.is_merging || progress.awaits_newer || progress.awaits_offer;
        if progress.rows > self.rows || is_busy {
            self.advanced_at = Instant::now();
        }
        self.rows = progress.rows;
        self.heard_at = self
            .heard_at
            .max(progress.heard_at.unwrap_or(self.heard_at));
        if is_busy {
            self.heard_at = Instant::now();
        }
        let has_no_other_source = progress.lacks_room && progress.heard_at.is_none();
        has_no_other_source
            || self.heard_at.elapsed() > SILENCE_PATIENCE
            || self.advanced_at.elapsed() > STALL_PATIENCE
    }
}

fn wait_until_a_restart_helps(store: &Arc<Store>, network: &Network, bell: &Bell) {
    let (started, alarm) = (Instant::now(), bell.clone());
    store.on_trouble(move || alarm.ring());
    if store.bytes_on_disk() <= READ_AT_START_BYTES {
        // The store itself takes notice of what these find.
        _ = store.recheck_damage();
        _ = store.read_through();
    }
    let mut rechecks = Rechecks::new();
    let mut copy = CopyWatch::new();
    let mut has_tried_alone = false;
    let (mut has_told, mut stuck_since) = (false, None);
    while !bell.is_stopped() {
        if store.is_damaged() && !std::mem::replace(&mut has_told, true) {
            tracing::error!(
                "a file of the database is damaged. The node will fetch a new copy as soon as a peer with all of its scopes is \
                 connected, if the disk has room for one. Otherwise stop it, and put a backup in its place or run `siding salvage`"
            );
        }
        if network.can_be_mended() && store.begin_mending().is_ok() {
            return;
        }
        let is_mending = store.can_give_up_mending();
        if is_mending {
            let progress = network.copy_progress();
            if copy.has_stalled(&progress)
                && store.give_up_mending(progress.lacks_room).unwrap_or(false)
            {
                return tracing::warn!(
                    progress.lacks_room,
                    "no new copy could be had, so the node goes back to its damaged database, and will try again"
                );
            }
        }
        // A database that cannot be opened has no way back, but it may have lost nothing.
        let may_be_whole = store.needs_salvage() && !is_mending && !has_tried_alone;
        let should_offer = network.should_offer_salvage();
        if may_be_whole && (should_offer || copy.has_stalled(&network.copy_progress())) {
            has_tried_alone = true;
            match store.salvage_if_whole() {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => tracing::error!(%error, "could not salvage the damaged database"),
            }
        }
        // Asked again, since reading the damaged database has taken time.
        if should_offer && network.should_offer_salvage() && store.begin_trial().unwrap_or(false) {
            return offer_salvage(store, network);
        }
        rechecks.start_if_due(store);
        match store.try_writing() {
            Writing::IsStuck(error) => {
                let may_pass = matches!(error, Error::DiskFull) && !store.is_read_only();
                let stuck_for = stuck_since.get_or_insert_with(Instant::now).elapsed();
                let patience = if may_pass {
                    FULL_DISK_PATIENCE
                } else {
                    STEADY_DISK_TIME
                };
                if started.elapsed() > SHORTEST_RUN && stuck_for > patience {
                    return tracing::error!(%error, "the disk works, and the database takes no writes");
                }
            }
            Writing::DiskIsBad => stuck_since = None,
            Writing::Works => {
                stuck_since = None;
                if !store.is_damaged() && !is_mending && !may_be_whole {
                    has_told = false;
                    bell.wait(Duration::MAX);
                }
            }
        }
        bell.pause(TROUBLE_INTERVAL);
    }
}

/// Unless the other depot mends, the restart that follows goes back to the damaged database, or to waiting for a copy.
fn offer_salvage(store: &Store, network: &Network) {
    tracing::warn!("another depot is damaged too, so this one offers it what it can read");
    let offer = || -> Result<()> {
        ensure!(network.offer_salvage()?, "the other depot did not take it");
        Ok(store.mend_afresh()?)
    };
    if let Err(error) = offer() {
        tracing::warn!(%error, "the offer came to nothing, and will be made again");
    }
}

/// Whether a full or failing disk caused `error`. The layers above the store keep only the words of its errors.
pub fn is_bad_disk(error: &anyhow::Error) -> bool {
    let text = format!("{error:#}");
    let causes = [Error::DiskFull, Error::Io(String::new())];
    causes.iter().any(|cause| text.contains(&cause.to_string()))
}

/// A node that cannot even start for damage has nothing to lose by setting its database aside. Returns `error` unless another start may help.
pub fn prepare_another_start(store: &Store, error: anyhow::Error) -> Result<()> {
    if !store.is_damaged()
        || !format!("{error:#}").contains(&Error::Damaged(String::new()).to_string())
    {
        return Err(error);
    }
    tracing::error!("{error:#}");
    if store.is_newly_damaged() {
        // The start may not need the damaged part at all. The next one has compaction off, and will show that.
        return Ok(());
    }
    store.condemn().map_err(|_| error)
}
