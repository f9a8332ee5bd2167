//! The clients of a run: two writers and a reader for each node, and some that bring large loads and schema changes.
//!
//! They know nothing of the faults. One that loses its connection makes another.

mod derived;
mod photos;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use postgres::{Client, NoTls};
use rand::prelude::*;

use super::check::disagreement;
use super::glance::{self, Glance};
use super::machines::{DEPOTS, FOUNDER, ORIGINAL};
use super::photos::{Photo, PhotoChange};
use super::reader;
use super::record::{Event, Failure, Id, Member, Micros, Read, Recorder, Write, micros};
use super::sql::texts;
use super::writer::{Transaction, Work};
use crate::parallel;
pub use photos::large_values;

/// Large enough that a node merges it as sorted files, and not in a group commit.
const LOAD_ROWS: [u32; 4] = [6_000, 12_000, 12_000, 40_000];
/// The rows, and the bytes in each, of commits that are too large for a group commit and must pass a merge.
const EXTRA_LOADS: [(u32, u32); 5] = [
    (513, 32),
    (2000, 32),
    (5000, 32),
    (1, 2 << 20),
    (16, 1 << 20),
];
/// Pauses grow with the fleet, so that the whole of it sends about 200 transactions and 25 reads a second.
const WRITER_PAUSE_PER_NODE: Duration = Duration::from_millis(10);
const READER_PAUSE_PER_NODE: Duration = Duration::from_millis(40);
/// The whole fleet changes about 10 photographs a second, and looks at as many.
const PHOTO_PAUSE_PER_NODE: Duration = Duration::from_millis(100);
const HEAVY_PAUSE: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What one client does over and over.
type Step = Box<dyn FnMut(&Clients, &mut StdRng) + Send>;

/// What the clients share.
pub struct Clients {
    pub recorder: Recorder,
    pub members: Vec<Member>,
    /// The tablet that was left with half of a transaction, if one was.
    pub carrier: OnceLock<usize>,
    /// The key that the cloned tablet had when it was cloned.
    cloned_key: OnceLock<String>,
    urls: Vec<String>,
    /// The nodes' folders, if they are on this machine.
    folders: Vec<PathBuf>,
    /// All the photographs in each node's recorded reads.
    shown_photos: Vec<Mutex<BTreeSet<Photo>>>,
    /// The rows of `photos` that any transaction has tried to move.
    moved_photos: Mutex<BTreeSet<Id>>,
    /// A writer holds its node's lock for reading.
    turnstiles: Vec<RwLock<()>>,
    last_id: AtomicU32,
    is_over: AtomicBool,
}

impl Clients {
    pub fn new(
        recorder: Recorder,
        members: Vec<Member>,
        urls: Vec<String>,
        folders: Vec<PathBuf>,
    ) -> Arc<Self> {
        let shown_photos = urls.iter().map(|_| Mutex::default()).collect();
        let turnstiles = urls.iter().map(|_| RwLock::new(())).collect();
        Arc::new(Self {
            recorder,
            members,
            carrier: OnceLock::new(),
            cloned_key: OnceLock::new(),
            urls,
            folders,
            shown_photos,
            moved_photos: Mutex::default(),
            turnstiles,
            last_id: 0.into(),
            is_over: false.into(),
        })
    }

    /// Starts them all. Their threads are not scoped, so that a node which hangs cannot hang the run.
    pub fn start(self: &Arc<Self>, seed: u64) -> Vec<JoinHandle<()>> {
        let (mut threads, mut seeds, count) = (
            Vec::new(),
            StdRng::seed_from_u64(seed),
            self.members.len() as u32,
        );
        let mut repeat = |pause: Duration, mut step: Step| {
            let (clients, mut random) = (self.clone(), StdRng::from_rng(&mut seeds));
            threads.push(thread::spawn(move || {
                while !clients.is_over.load(Relaxed) {
                    step(&clients, &mut random);
                    thread::sleep(pause.mul_f64(random.random_range(0.0..2.0)));
                }
            }));
        };
        for node in 0..self.members.len() {
            for mut client in [None, None] {
                let step = move |all: &Self, random: &mut _| {
                    _ = all.write(node, &mut client, random, Work::Everyday)
                };
                repeat(WRITER_PAUSE_PER_NODE * count, Box::new(step));
            }
            let mut client = None;
            repeat(
                READER_PAUSE_PER_NODE * count,
                Box::new(move |all, _| _ = all.read_and_record(node, &mut client)),
            );
        }
        repeat(HEAVY_PAUSE, Box::new(Self::load));
        repeat(HEAVY_PAUSE, Box::new(Self::change_schema));
        repeat(HEAVY_PAUSE / 2, Box::new(Self::add_extra_load));
        repeat(HEAVY_PAUSE / 2, Box::new(Self::convert_gauges));
        // There are two, since a node that is paused keeps one waiting.
        for _ in 0..2 {
            repeat(RETRY_PAUSE, Box::new(Self::use_derived_values));
        }
        for node in 0..self.members.len() {
            let mut client = None;
            let change = move |all: &Self, random: &mut _| {
                _ = all.write(node, &mut client, random, Work::Photo)
            };
            repeat(PHOTO_PAUSE_PER_NODE * count, Box::new(change));
            let view = move |all: &Self, random: &mut _| all.view_any_photo(node, random);
            repeat(PHOTO_PAUSE_PER_NODE * count, Box::new(view));
        }
        threads
    }

    /// Sends a large transaction to some node.
    pub fn load(&self, random: &mut StdRng) {
        let rows = LOAD_ROWS[random.random_range(0..LOAD_ROWS.len())];
        self.write(
            random.random_range(0..self.members.len()),
            &mut None,
            random,
            Work::Load(rows),
        );
    }

    fn add_extra_load(&self, random: &mut StdRng) {
        let (rows, row_bytes) = EXTRA_LOADS[random.random_range(0..EXTRA_LOADS.len())];
        let node = random.random_range(0..self.members.len());
        self.write(node, &mut None, random, Work::Extra { rows, row_bytes });
    }

    /// Keeps the node's writers waiting, if those at work finish soon.
    pub fn hold_writers(&self, node: usize) -> Option<RwLockWriteGuard<'_, ()>> {
        self.turnstiles[node].try_write_for(Duration::from_secs(5))
    }

    pub fn connect(&self, node: usize) -> Option<Client> {
        Client::connect(&self.urls[node], NoTls).ok()
    }

    /// Whether the node ran the statement.
    pub fn run(&self, node: usize, sql: &str) -> bool {
        self.connect(node)
            .is_some_and(|mut client| client.batch_execute(sql).is_ok())
    }

    /// Whether the node answers, and with true.
    pub fn confirms(&self, node: usize, sql: &str) -> bool {
        self.connect(node)
            .and_then(|mut client| client.query_one(sql, &[]).ok())
            .is_some_and(|row| row.get(0))
    }

    /// Whether the node soon shows all that its peers have, and they all that it has.
    pub fn syncs(&self, node: usize) -> bool {
        self.confirms(node, "SELECT siding.wait_for_sync('3 s')")
    }

    /// Stops the clients, has every node take one more write, and reads them all until they agree or `limit` has passed.
    /// If it awaits collection, they then have as long again to be rid of their tombstones. The same goes for fetching
    /// and giving photographs.
    pub fn finish(
        self: &Arc<Self>,
        threads: Vec<JoinHandle<()>>,
        limit: Duration,
        awaits_collection: bool,
    ) {
        self.is_over.store(true, Relaxed);
        self.unless_stuck(4 * limit, move |clients| {
            threads
                .into_iter()
                .for_each(|thread| thread.join().expect("a client panicked"));
            clients.on_every_node(|node| clients.write_at_last(node, limit));
            clients.converge(limit);
            clients.revoke_abandoned_key();
            if awaits_collection {
                clients.on_every_node(|node| clients.await_collection(node, limit));
            }
            clients.on_every_node(|node| clients.await_attachments(node, limit));
            clients.on_every_node(|node| clients.view_all_photos(node, limit));
        });
    }

    /// Does `work`, and records it if that takes longer than `patience`.
    pub fn unless_stuck(
        self: &Arc<Self>,
        patience: Duration,
        work: impl FnOnce(&Self) + Send + 'static,
    ) {
        let (clients, started) = (self.clone(), Instant::now());
        let ending = thread::spawn(move || work(&clients));
        while !ending.is_finished() {
            if started.elapsed() > patience {
                return self.recorder.add(&Event::Stuck(
                    "a client is still waiting for an answer".into(),
                ));
            }
            thread::sleep(RETRY_PAUSE);
        }
        ending.join().expect("a client panicked");
    }

    fn write_at_last(&self, node: usize, limit: Duration) {
        let (started, mut random) = (Instant::now(), StdRng::seed_from_u64(node as u64));
        while !self.write(node, &mut None, &mut random, Work::Everyday) {
            if started.elapsed() > limit {
                return self.recorder.add(&Event::Stuck(format!(
                    "{} takes no writes",
                    self.members[node].name
                )));
            }
            thread::sleep(RETRY_PAUSE);
        }
    }

    /// The cloned tablet's first key can run beside its second, and then be lost with the clone's
    /// folder. The clone joins again under another name, so only an operator knows that the key will
    /// never answer. Until then its tombstones are kept, and its attachments are awaited. Any other
    /// former key must be passed over without help.
    fn revoke_abandoned_key(&self) {
        let Some(key) = self.cloned_key.get() else {
            return;
        };
        for node in 0..self.members.len() {
            if self.own_key(node).is_none_or(|own| own == *key) {
                return;
            }
        }
        let sql = format!("SELECT shares_name FROM siding.nodes WHERE key = '{key}'");
        if self.confirms(FOUNDER, &sql) {
            self.run(FOUNDER, &format!("SELECT siding.revoke('{key}')"));
        }
    }

    /// To be called just before the tablet is cloned.
    pub fn note_cloned_key(&self) {
        if let Some(key) = self.own_key(ORIGINAL) {
            self.cloned_key.get_or_init(|| key);
        }
    }

    pub(super) fn own_key(&self, node: usize) -> Option<String> {
        let sql = "SELECT key FROM siding.nodes WHERE is_local";
        texts(&mut self.connect(node)?, sql).ok()?.concat().pop()
    }

    /// The rows must stay as they are meanwhile, which the checker sees in the reads.
    fn await_collection(&self, node: usize, limit: Duration) {
        let (started, mut connection) = (Instant::now(), None);
        while self.read_and_record(node, &mut connection) != Some(0) {
            if started.elapsed() > limit {
                return self.recorder.add(&Event::Stuck(format!(
                    "{} keeps tombstones",
                    self.members[node].name
                )));
            }
            thread::sleep(10 * RETRY_PAUSE);
        }
    }

    /// Only once the depots have all that there is, or the release would also cover what is merely late.
    fn release_lost_half(&self) {
        // The first depot calls nobody, and so would wait for the carrier too.
        let is_due = |carrier: &&usize| {
            [*carrier - 1]
                .into_iter()
                .chain((1..DEPOTS).rev())
                .all(|node| self.syncs(node))
        };
        let Some(carrier) = self.carrier.get().filter(is_due) else {
            return;
        };
        self.recorder.add(&Event::Release {
            at: self.recorder.now(),
        });
        self.run(
            0,
            &format!("SELECT siding.release('{}')", self.members[*carrier].name),
        );
    }

    /// Ends with the first round of closing reads that agrees, or that began after `limit`.
    fn converge(&self, limit: Duration) {
        let started = Instant::now();
        loop {
            let start = self.recorder.now();
            let glances = self.on_every_node(|node| Glance::take(&mut self.connect(node)?).ok());
            let mut how = glance::difference(&self.members, &glances);
            let after = started.elapsed();
            if how.is_none() || after > limit {
                let reads = Vec::from_iter(
                    self.on_every_node(|node| self.read(node, &mut None, true))
                        .into_iter()
                        .flatten(),
                );
                how = disagreement(&self.members, &Vec::from_iter(&reads));
                if how.is_none() || after > limit {
                    reads.into_iter().for_each(|read| self.record_read(read));
                    return self.recorder.add(&Event::End {
                        after: micros(after),
                        limit: micros(limit),
                    });
                }
            }
            self.recorder.add(&Event::Differed {
                start,
                end: self.recorder.now(),
                how: how.unwrap_or_default(),
            });
            self.release_lost_half();
            thread::sleep(5 * RETRY_PAUSE);
        }
    }

    fn on_every_node<T: Send>(&self, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
        parallel::map(0..self.members.len(), self.members.len(), |node| {
            Ok(work(node))
        })
        .expect("the work cannot fail")
    }

    fn change_schema(&self, random: &mut StdRng) {
        let may = |node: &usize| {
            self.members[*node].holds_everything() && !self.members[*node].keeps_to_one_region
        };
        if let Some(node) = (0..self.members.len()).filter(may).choose(random) {
            self.write(node, &mut None, random, Work::SchemaChange);
        }
    }

    /// Returns whether the node acknowledged a commit.
    pub fn write(
        &self,
        node: usize,
        connection: &mut Option<Client>,
        random: &mut StdRng,
        work: Work,
    ) -> bool {
        let Some(mut client) = connection.take().or_else(|| self.connect(node)) else {
            return false;
        };
        let _turn = self.turnstiles[node].read();
        let id = self.last_id.fetch_add(1, Relaxed) + 1;
        let mut write = Write {
            id,
            node,
            start: self.recorder.now(),
            ..Write::default()
        };
        let (member, regions) = (&self.members[node], self.members[node].regions.clone());
        let transaction = Transaction {
            client: &mut client,
            member,
            random,
            write: &mut write,
            regions,
        };
        write.failure = transaction.run(work).err();
        write.end = self.recorder.now();
        if write.failure.is_none() || client.batch_execute("ROLLBACK").is_ok() {
            *connection = Some(client);
        }
        let is_committed =
            write.failure.is_none() && write.sent.last().is_some_and(|sql| sql == "COMMIT");
        let moved = write.photo.and_then(PhotoChange::moved_row);
        self.moved_photos.lock().extend(moved);
        self.recorder.add(&Event::Write(write));
        is_committed
    }

    /// Returns how many tombstones the node has.
    fn read_and_record(&self, node: usize, connection: &mut Option<Client>) -> Option<i64> {
        let read = self.read(node, connection, false)?;
        let tombstones = read.tombstones;
        self.record_read(read);
        Some(tombstones)
    }

    fn record_read(&self, read: Read) {
        self.shown_photos[read.node].lock().extend(&read.photos);
        self.recorder.add(&Event::Read(read));
    }

    fn record_failed_read(&self, node: usize, start: Micros, failure: Failure) {
        self.recorder.add(&Event::FailedRead {
            node,
            start,
            end: self.recorder.now(),
            failure,
        });
    }

    fn read(&self, node: usize, connection: &mut Option<Client>, is_closing: bool) -> Option<Read> {
        let mut client = connection.take().or_else(|| self.connect(node))?;
        let start = self.recorder.now();
        let failed = |failure| self.record_failed_read(node, start, failure);
        let read = reader::read(&mut client, is_closing).map_err(failed).ok()?;
        *connection = Some(client);
        Some(Read {
            node,
            start,
            end: self.recorder.now(),
            ..read
        })
    }
}
