//! What all of a node's sessions share: the inbox, the chunk cache, and the choice of what to publish next.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use siding_store::{Dependency, NodeId, ScopeId, Snapshot, Store};

use crate::apply::backlog::Backlog;
use crate::apply::publication::{Merge, Publication, Task};
use crate::apply::readiness::{Group, Judge};
use crate::authority::Authority;
use crate::error::Result;
use crate::fanout::cache::ChunkCache;
use crate::fanout::sharing::Setbacks;
use crate::gc::collector::Collector;
use crate::proto::chunk::MAX_ITEMS;
use crate::proto::frame::Frame;
use crate::proto::manifest::Manifest;
use crate::session::hand_over::{Bookmark, HandOver};
use crate::session::reissue::Reissuers;
use crate::staging::files::StagingFile;
use crate::staging::inbox::{Entry, Inbox, Stage};
use crate::staging::piece::{Contents, Fate, Piece};
use crate::staging::quota::Quotas;
use crate::staging::shortage::Shortages;

#[derive(Clone, Debug)]
pub struct Config {
    /// Where large batches wait. It is made if it is missing, and must be copied or restored with the store.
    pub staging_folder: PathBuf,
    /// What one peer's unpublished changes may take up. It must allow for a whole first copy.
    pub staging_bytes_per_peer: u64,
    /// What a peer that is not a depot may send in a day, for each scope that it holds.
    pub daily_bytes_per_scope: u64,
    /// Of use only on a node that many peers fetch the same rows from.
    pub chunk_cache_bytes: usize,
    /// The rows in a large chunk, which the other sizes follow from. More compress better; fewer lose less when a link breaks.
    pub chunk_positions: u64,
}

impl Config {
    pub fn new(staging_folder: PathBuf) -> Self {
        Self {
            staging_folder,
            staging_bytes_per_peer: 32 << 30,
            daily_bytes_per_scope: 4 << 30,
            chunk_cache_bytes: 0,
            chunk_positions: 1 << 15,
        }
    }

    /// For transfers so long that losing one to a break is a small share of them.
    pub(crate) fn longest_chunk_positions(&self) -> u64 {
        self.chunk_positions * 2
    }

    /// The first chunk is small, so that the link does not wait for it. A batch that fits in it skips the disk.
    pub(crate) fn first_chunk_positions(&self) -> u64 {
        self.chunk_positions.div_ceil(16)
    }

    /// A part of a strict transaction is closed once it has this much, usually 256 KiB. It can be larger by one row.
    pub(crate) fn part_bytes(&self) -> usize {
        self.chunk_positions as usize * 8
    }

    /// The rows of a backlog that are published at a time: about a million, or a few seconds' work.
    pub(crate) fn portion_rows(&self) -> u64 {
        self.chunk_positions * 32
    }
}

/// The node's side of sync.
pub struct Replica {
    pub(crate) store: Arc<Store>,
    pub(crate) authority: Arc<dyn Authority>,
    pub(crate) chunks: ChunkCache,
    pub(crate) quotas: Quotas,
    pub(crate) shortages: Shortages,
    pub(crate) reissuers: Arc<Reissuers>,
    /// Taken after a session's lock, and before a piece's.
    pub(crate) inbox: Mutex<Inbox>,
    /// Taken before the inbox's.
    pub(crate) schedule: Mutex<Schedule>,
    /// No other lock of sync's is taken while it is held.
    pub(crate) collector: Mutex<Collector>,
    pub(crate) wake: Box<dyn Fn() + Send + Sync>,
    config: Config,
    is_alone: AtomicBool,
}

/// A small publication joins a group commit, so it runs beside a large one. Only one of each kind runs at a time, and
/// the pieces that arrive meanwhile go together as the next.
#[derive(Default)]
pub(crate) struct Schedule {
    pub is_small_running: bool,
    pub is_large_running: bool,
    /// One that is complete, and how far the latest has come.
    pub hand_over: Option<Box<HandOver>>,
    pub bookmark: Option<Bookmark>,
    backlog: Backlog,
    judged_sequence: u64,
}

impl Replica {
    /// Picks up the transfers that the last run left. `wake` is called, from any thread and perhaps with locks held,
    /// when sessions or publications may have something new to do.
    pub fn open(
        store: Arc<Store>,
        authority: Arc<dyn Authority>,
        config: Config,
        wake: Box<dyn Fn() + Send + Sync>,
        now: Instant,
    ) -> Result<Arc<Replica>> {
        assert!((1..=MAX_ITEMS as u64).contains(&config.longest_chunk_positions()));
        std::fs::create_dir_all(&config.staging_folder)?;
        let mut inbox = Inbox {
            has_changed: true,
            ..Inbox::default()
        };
        for (number, file) in StagingFile::list(&config.staging_folder)? {
            inbox.next_number = number + 1;
            inbox.entries.extend(
                recover(&store, &*authority, number, file, now).map(|entry| (number, entry)),
            );
        }
        let (chunks, schedule) = (ChunkCache::new(config.chunk_cache_bytes), Mutex::default());
        let (quotas, inbox, is_alone) = (
            Quotas::new(config.daily_bytes_per_scope),
            Mutex::new(inbox),
            false.into(),
        );
        let collector = Mutex::new(Collector::load(&store.snapshot())?);
        Ok(Arc::new(Self {
            store,
            authority,
            chunks,
            quotas,
            shortages: Shortages::default(),
            reissuers: Arc::default(),
            inbox,
            schedule,
            collector,
            wake,
            config,
            is_alone,
        }))
    }

    pub(crate) fn config(&self) -> &Config {
        &self.config
    }

    /// Says whether this node has only one peer, which spares its large batches a round trip. At first it is not so.
    pub fn set_alone(&self, is_alone: bool) {
        if self.is_alone.swap(is_alone, Ordering::Relaxed) != is_alone {
            (self.wake)();
        }
    }

    pub(crate) fn is_alone(&self) -> bool {
        self.is_alone.load(Ordering::Relaxed)
    }

    /// Received batches that can become visible. Run each on a thread of its own, and ask again at once.
    pub fn next_publication(self: &Arc<Self>, now: Instant) -> Option<Publication> {
        let (mut schedule, mut inbox) = (self.schedule.lock(), self.inbox.lock());
        inbox.tidy(now);
        let task = self
            .next_task(&mut schedule, &mut inbox)
            .unwrap_or_else(|error| {
                let unclaimed = inbox
                    .entries
                    .values()
                    .filter(|entry| !entry.is_claimed)
                    .map(|entry| entry.piece.number);
                Vec::from_iter(unclaimed)
                    .into_iter()
                    .for_each(|number| inbox.resolve(number, Fate::Failed(error.clone())));
                (self.wake)();
                None
            })?;
        let (is_small, is_large) = task.occupies();
        schedule.is_small_running |= is_small;
        schedule.is_large_running |= is_large;
        inbox.has_changed = true;
        Some(Publication::new(self.clone(), task))
    }

    /// What this peer's held-back batches wait for, whether or not it is connected. `siding.release` records these.
    pub fn awaited(&self, peer: &NodeId) -> Vec<Dependency> {
        let (inbox, snapshot) = (self.inbox.lock(), self.store.snapshot());
        let is_held = |entry: &Entry| {
            entry.piece.peer == *peer && entry.piece.is_held.load(Ordering::Relaxed)
        };
        if !inbox.entries.values().any(is_held) {
            return Vec::new();
        }
        // A store that cannot be read fails the pieces too, and that is where the error is reported.
        Judge::new(&inbox, &snapshot, self)
            .awaited(*peer)
            .unwrap_or_default()
    }

    /// The scopes of what is [awaited](Self::awaited).
    pub fn awaited_scopes(&self, peer: &NodeId) -> Vec<ScopeId> {
        let scopes = BTreeSet::from_iter(self.awaited(peer).iter().map(|need| need.scope));
        Vec::from_iter(scopes)
    }

    /// Waits for the frames that an earlier connection to `peer` left half checked, so that they are not asked for again.
    pub(crate) fn await_arrivals(&self, peer: NodeId) {
        let is_arriving = |entry: &&Entry| {
            entry.piece.peer == peer && entry.piece.is_on_disk && entry.stage != Stage::Complete
        };
        let pieces = Vec::from_iter(
            self.inbox
                .lock()
                .entries
                .values()
                .filter(is_arriving)
                .map(|entry| entry.piece.clone()),
        );
        pieces.iter().for_each(|piece| drop(piece.arrival.lock()));
    }

    fn next_task(&self, schedule: &mut Schedule, inbox: &mut Inbox) -> Result<Option<Task>> {
        let is_quiet = !schedule.is_small_running && !schedule.is_large_running;
        if schedule.hand_over.is_some() {
            return Ok(schedule.hand_over.take_if(|_| is_quiet).map(Task::Drop));
        }
        let snapshot = self.store.snapshot();
        let judged = std::mem::replace(&mut schedule.judged_sequence, snapshot.sequence());
        if !std::mem::take(&mut inbox.has_changed) && judged == snapshot.sequence() {
            return Ok(None);
        }
        let count = inbox.entries.len();
        if let Some(rights) = self
            .authority
            .rights(&self.store.node())
            .filter(|_| count > 0)
        {
            inbox.discard_unwanted(&rights.read.union(snapshot.holdings()));
        }
        self.clear_redundant(inbox, &snapshot)?;
        let has_relays = inbox.review_relays(&snapshot, self)?;
        let mut judge = Judge::new(inbox, &snapshot, self);
        let hopeful = judge.largest_gaining_group()?;
        if mark_held(inbox, &hopeful) | self.foresee(inbox)
            || inbox.entries.len() < count
            || has_relays
        {
            (self.wake)();
        }
        let Some((group, is_small)) = self.choose(&mut judge, hopeful, &snapshot, schedule)? else {
            return Ok(None);
        };
        let gained = Some(group.holdings).filter(|holdings| holdings != snapshot.holdings());
        let pieces = Vec::from_iter(group.entries.iter().map(|entry| entry.piece.clone()));
        for piece in &pieces {
            inbox
                .entries
                .entry(piece.number)
                .and_modify(|entry| entry.is_claimed = true);
        }
        Ok(Some(Task::Merge(Merge {
            pieces,
            gained,
            is_small,
        })))
    }

    /// Dropping a scope empties the inbox, and the node must not take its rights back meanwhile.
    fn foresee(&self, inbox: &Inbox) -> bool {
        // A held batch leaves out what other pieces have brought, broken ones included.
        let is_any_held = inbox
            .entries
            .values()
            .any(|entry| entry.piece.is_held.load(Ordering::Relaxed));
        let entries = inbox.entries.values().filter(|_| is_any_held);
        let items =
            entries.flat_map(|entry| entry.catalog.iter().map(|item| (entry.piece.peer, &**item)));
        let items = items.filter(|(peer, item)| {
            !item.key.table.is_schema() && self.authority.check_sender(peer, item).is_ok()
        });
        !inbox.is_dropping
            && self
                .authority
                .foresee(&Vec::from_iter(items.map(|(_, item)| item)))
    }

    fn clear_redundant(&self, inbox: &mut Inbox, snapshot: &Snapshot) -> Result<()> {
        let (mut judge, mut redundant) = (Judge::new(inbox, snapshot, self), BTreeSet::new());
        for entry in inbox.entries.values().filter(|entry| !entry.is_claimed) {
            let is_gone = |earlier: u64| {
                redundant.contains(&earlier) || !inbox.entries.contains_key(&earlier)
            };
            if entry.piece.after.is_none_or(is_gone) && judge.is_redundant(entry)? {
                redundant.insert(entry.piece.number);
            }
        }
        redundant
            .iter()
            .for_each(|number| inbox.resolve(*number, Fate::Shown));
        Ok(())
    }

    /// The part of `hopeful` to publish now, and whether it is small. `hopeful` counts on what is being published.
    fn choose<'a>(
        &self,
        judge: &mut Judge<'a>,
        hopeful: Group<'a>,
        snapshot: &Snapshot,
        schedule: &mut Schedule,
    ) -> Result<Option<(Group<'a>, bool)>> {
        if hopeful.holdings != *snapshot.holdings() {
            return Ok((!schedule.is_small_running && !schedule.is_large_running)
                .then_some((hopeful, false)));
        }
        let mut unclaimed = Vec::from_iter(
            hopeful
                .entries
                .into_iter()
                .filter(|entry| !entry.is_claimed),
        );
        let small_rows = self.store.options().small_rows as u64;
        // A stream that small publications cannot keep up with would fill its sender's window, and wait for seconds.
        let queued = unclaimed
            .iter()
            .map(|entry| entry.size())
            .fold(0, u64::saturating_add);
        let is_stream = unclaimed
            .iter()
            .all(|entry| entry.size() <= self.config.chunk_positions / 4);
        if is_stream && queued > 2 * small_rows && !schedule.is_large_running {
            let group = judge.largest_group(unclaimed.clone())?;
            if !group.entries.is_empty() {
                return Ok(Some((group, false)));
            }
        }
        let mut room = small_rows;
        let fits = |entry: &&Entry| {
            room.checked_sub(entry.size())
                .map(|left| room = left)
                .is_some()
        };
        let small = judge.largest_group(unclaimed.iter().copied().filter(fits).collect())?;
        if !schedule.is_small_running && !small.entries.is_empty() {
            return Ok(Some((small, true)));
        }
        // What can go with the next small publication is not kept waiting by a large one.
        unclaimed.retain(|entry| !small.contains(entry));
        let size = unclaimed
            .iter()
            .map(|entry| entry.size())
            .fold(0, u64::saturating_add);
        if schedule.is_large_running || (schedule.is_small_running && size <= small_rows) {
            return Ok(None);
        }
        let mut group = judge.largest_group(
            schedule
                .backlog
                .portion(&unclaimed, self.config.portion_rows()),
        )?;
        // Pieces that need each other go together, however large they are.
        if group.entries.is_empty() {
            group = judge.largest_group(unclaimed)?;
        }
        Ok((!group.entries.is_empty()).then_some((group, false)))
    }

    /// Starts a piece, trimmed if it is an `offer`. `unshown` are the pieces of the batches before it that may not be published yet. `None` if
    /// scopes were dropped since `epoch`, so that the batch leaves out what this node no longer has.
    pub(crate) fn admit<'a>(
        &self,
        (peer, epoch): (NodeId, u64),
        (mut manifest, offer): (Manifest, Option<&Setbacks>),
        unshown: impl DoubleEndedIterator<Item = &'a Arc<Piece>>,
        now: Instant,
    ) -> Result<Option<Arc<Piece>>> {
        let mut inbox = self.inbox.lock();
        inbox.limit_pieces(peer);
        let unshown = Vec::from_iter(unshown.filter(|piece| !piece.is_shown()));
        if epoch != inbox.epoch
            || inbox.is_dropping
            || unshown.iter().any(|piece| piece.fate.get().is_some())
        {
            return Ok(None);
        }
        // Under the lock, so that of two offers of the same rows one sees the other.
        let trimmed = offer.map(|setbacks| {
            inbox.trim(&mut manifest, (peer, setbacks), &self.store.snapshot(), now)
        });
        let mut leans_on = trimmed.transpose()?.unwrap_or_default();
        let earlier = unshown
            .last()
            .and_then(|piece| inbox.entries.get(&piece.number));
        leans_on.extend(earlier.iter().flat_map(|entry| &entry.leans_on).cloned());
        leans_on.retain(|piece| !piece.is_shown());
        leans_on.sort_unstable_by_key(|piece| piece.number);
        leans_on.dedup_by_key(|piece| piece.number);
        let (number, is_on_disk) = (
            inbox.next_number,
            manifest.positions() > self.config.first_chunk_positions(),
        );
        inbox.next_number += 1;
        let after = unshown
            .last()
            .filter(|_| !is_on_disk)
            .map(|piece| piece.number);
        let mut conditions = Vec::new();
        if is_on_disk {
            conditions.extend(unshown.iter().flat_map(|piece| piece.basis()));
            // The furthest of each lane stands for the rest. Each piece has the conditions of those
            // before it, so they would otherwise double with each that is held back.
            conditions.sort_unstable_by(|one, other| other.cmp(one));
            conditions.dedup_by_key(|need| (need.scope, need.writer));
        }
        let file = is_on_disk
            .then(|| StagingFile::create(&self.config.staging_folder, number, peer, &conditions));
        let contents = Mutex::new(Some(Contents::new(&self.store, file.transpose()?)));
        let (fate, is_held, arrival) = Default::default();
        let piece = Arc::new(Piece {
            number,
            peer,
            manifest,
            after,
            conditions,
            is_on_disk,
            fate,
            is_held,
            arrival,
            contents,
        });
        inbox
            .entries
            .entry(number)
            .or_insert(Entry::new(piece.clone(), now))
            .leans_on = leans_on;
        Ok(Some(piece))
    }
}

/// Says whether that changed anything.
fn mark_held(inbox: &Inbox, hopeful: &Group) -> bool {
    inbox.entries.values().fold(false, |changed, entry| {
        let is_waiting = || {
            inbox.awaited_by(entry).next().is_some() && inbox.let_down_by(entry).next().is_none()
        };
        let is_held = entry.stage == Stage::Complete
            && !hopeful.contains(entry)
            && !entry.is_claimed
            && !is_waiting();
        changed | (entry.piece.is_held.swap(is_held, Ordering::Relaxed) != is_held)
    })
}

/// The piece that a staging file holds, up to its first damaged frame. A file that holds none is removed.
fn recover(
    store: &Store,
    authority: &dyn Authority,
    number: u64,
    file: StagingFile,
    now: Instant,
) -> Option<Entry> {
    let read = || {
        let (peer, conditions, records) = file.read()?;
        let mut records = records.peekable();
        let (_, manifest) = Frame::decode(&records.peek()?.frame).ok()?.beginning?;
        let (fate, is_held, arrival, contents) = Default::default();
        let piece = Piece {
            number,
            peer,
            manifest,
            after: None,
            conditions,
            is_on_disk: true,
            fate,
            is_held,
            arrival,
            contents,
        };
        let (mut entry, mut contents) = (Entry::new(Arc::new(piece), now), Contents::default());
        entry.stage = Stage::Broken;
        for record in records {
            let Ok(frame) = Frame::decode(&record.frame) else {
                break;
            };
            let mut addition = contents
                .recover(store, authority, &entry.piece, frame, record.finding)
                .ok()?;
            addition.bytes += record.frame.len() as u64;
            entry.add(addition, now);
        }
        Some((entry, contents))
    };
    let Some((entry, mut contents)) = read() else {
        file.remove();
        return None;
    };
    contents.file = Some(file);
    *entry.piece.contents.lock() = Some(contents);
    Some(entry)
}
