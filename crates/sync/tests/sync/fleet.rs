//! Nodes on real stores, the links between them, and a clock that only the test moves.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_store::{
    BlobFetcher, BlobId, ColumnId, Derived, Document, Dot, FleetId, Location, NodeId, Options,
    RowKey, Schema, ScopeId, ScopeSet, Snapshot, Store, TableId,
};
use siding_store::{Seq, WriterId};
use siding_sync::blobs::{BlobChannel, BlobConfig, Exchange};
use siding_sync::pool::{Pool, Relation};
use siding_sync::strict::{Channel, Coordinator};
use siding_sync::{ApplyTask, Authority, Config, Replica, Result, Rights, Role, Session, Status};
use tempfile::TempDir;

use crate::link::{End, Link, Step};
use crate::membership::{Grants, Levels, Membership, Roll};
use crate::pooled_end::PooledEnd;

pub const FLEET: FleetId = FleetId([7; 32]);
pub const TABLE: TableId = TableId::FIRST_USER;
/// The one table whose key is unique.
pub const UNIQUE_TABLE: TableId = TableId(TABLE.0 + 7);
pub const VALUE: ColumnId = ColumnId::FIRST_USER;

/// Scopes are named by a letter, and `*` is the global one.
pub fn scope(name: char) -> ScopeId {
    if name == '*' {
        ScopeId::GLOBAL
    } else if name != 'a' && ARE_PERIODS.get() {
        scope('a').period(siding_store::Week(3000 + name as u16))
    } else {
        ScopeId::named(&name.to_string())
    }
}

/// The scopes that `names` spells, or everything for "all".
pub fn holdings(names: &str) -> ScopeSet {
    if names == "all" {
        ScopeSet::Everything
    } else {
        ScopeSet::only(names.chars().map(scope))
    }
}

thread_local! {
    /// Whether the scopes from `b` on are periods of the region `a`.
    pub static ARE_PERIODS: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

pub type Positions = BTreeMap<(ScopeId, WriterId), Seq>;

/// A schema whose tables have [`VALUE`] as their key. Each definition moves an index of [`TABLE`] to another column.
#[derive(Default)]
struct Keyed {
    definitions: BTreeSet<RowKey>,
}

impl Keyed {
    fn entry(&self, key: RowKey, row: &Document) -> Option<Vec<u8>> {
        let turn = self.definitions.len().checked_sub(1)? as u32 % 3;
        let value = row.value(ColumnId(VALUE.0 + turn));
        let value = value.filter(|_| key.table == TABLE && row.is_visible())?;
        Some([&turn.to_be_bytes(), value, &key.row.0.to_be_bytes()].concat())
    }
}

impl Schema for Keyed {
    fn derive(&self, key: RowKey, old: &Document, new: &Document, out: &mut Derived<'_>) {
        if let Some(entry) = self.entry(key, old) {
            out.delete(&entry);
        }
        if let Some(entry) = self.entry(key, new) {
            out.put(&entry, &[]);
        }
    }

    fn evolve(&self, changed: &[(RowKey, Document)]) -> Option<Arc<dyn Schema>> {
        let mut definitions = self.definitions.clone();
        definitions.extend(changed.iter().map(|(key, _)| *key));
        (definitions != self.definitions).then(|| Arc::new(Self { definitions }) as _)
    }

    fn stale_tables(&self, earlier: &dyn Schema) -> Vec<TableId> {
        let earlier: &Self = (earlier as &dyn std::any::Any).downcast_ref().unwrap();
        Vec::from_iter((earlier.definitions != self.definitions).then_some(TABLE))
    }

    fn key_columns(&self, _: TableId) -> Vec<ColumnId> {
        vec![VALUE]
    }

    fn unique_keys(&self, table: TableId) -> Vec<Vec<ColumnId>> {
        Vec::from_iter((table == UNIQUE_TABLE).then(|| vec![VALUE]))
    }
}

/// What the store asks of sync about large values. Nothing waits here, since all is on one thread.
struct Fetcher(Weak<Exchange>);

impl BlobFetcher for Fetcher {
    fn fetch(&self, _: BlobId, _: &dyn Fn() -> bool) -> std::result::Result<(), String> {
        Err("a test fetches through the exchange".to_owned())
    }

    fn note_damage(&self, id: BlobId) {
        self.0.upgrade().unwrap().note_damage(id);
    }

    fn must_keep(&self, id: BlobId) -> bool {
        self.0.upgrade().unwrap().must_keep(id)
    }
}

pub struct Node {
    /// Handed out and not yet run.
    pub publications: Vec<ApplyTask>,
    pub clerk: Arc<Coordinator>,
    pub replica: Arc<Replica>,
    pool: Arc<Pool>,
    run: u64,
    pub membership: Arc<Membership>,
    pub store: Arc<Store>,
}

#[derive(Clone, Copy)]
pub struct Tuning {
    pub chunk_positions: u64,
    pub piece_bytes: u64,
    pub small_rows: usize,
    pub cut_rows: u64,
    pub cut_bytes: Option<u64>,
    pub staging_bytes_per_peer: u64,
    pub daily_bytes_per_scope: u64,
    pub compacts: bool,
}

impl Tuning {
    pub const REAL: Self = Self {
        chunk_positions: 1 << 15,
        piece_bytes: 32 << 10,
        small_rows: 512,
        cut_rows: 2048,
        cut_bytes: None,
        staging_bytes_per_peer: 1 << 30,
        daily_bytes_per_scope: 1 << 30,
        compacts: true,
    };
    /// Has each backlog go as one batch, as that of a new scope does.
    pub const ONE_PIECE: Self = Self {
        cut_rows: 1 << 40,
        ..Self::REAL
    };
    /// Makes a thousand rows a large transfer.
    pub const SMALL: Self = Self {
        chunk_positions: 64,
        ..Self::REAL
    };
}

pub struct Fleet {
    pub links: BTreeMap<usize, Link>,
    pub nodes: BTreeMap<usize, Node>,
    pub roll: Roll,
    pub now: Instant,
    /// How each node deals with attachments, from its next start on.
    pub blob_configs: BTreeMap<usize, BlobConfig>,
    /// None at first, or no deleted large value would be freed.
    pub history_days: u32,
    /// Whether new links take part in their nodes' pools.
    pub pools_links: bool,
    pub levels: Levels,
    granted: Grants,
    regional_depots: Arc<Mutex<BTreeSet<NodeId>>>,
    pub tuning: Tuning,
    wall_clock: Arc<AtomicU64>,
    /// How far each node's clock is ahead of that, in microseconds.
    skews: BTreeMap<usize, Arc<AtomicI64>>,
    /// Counts links and starts.
    serial: u64,
    folder: TempDir,
}

impl Fleet {
    pub fn new(tuning: Tuning, scopes: &[&str]) -> Self {
        Self::seeded(0, tuning, scopes)
    }

    pub fn seeded(seed: u64, tuning: Tuning, scopes: &[&str]) -> Self {
        siding_store::check_invariants();
        // No test here cuts the power, so where there is a disk in memory it saves waiting for fsync.
        let folder = TempDir::new_in("/dev/shm")
            .or_else(|_| TempDir::new())
            .unwrap();
        let (links, nodes, roll) = Default::default();
        let wall_clock = Arc::new(AtomicU64::new(1_800_000_000_000_000));
        let mut fleet = Self {
            links,
            nodes,
            roll,
            now: Instant::now(),
            blob_configs: BTreeMap::new(),
            history_days: 0,
            pools_links: false,
            levels: Levels::default(),
            granted: Grants::default(),
            regional_depots: Arc::default(),
            tuning,
            wall_clock,
            skews: BTreeMap::new(),
            serial: seed << 20,
            folder,
        };
        for (index, names) in scopes.iter().enumerate() {
            fleet.enrol(index, names);
        }
        (0..scopes.len()).for_each(|index| fleet.inform(index));
        fleet
    }

    /// Starts a new node. Nobody knows of it until they are informed.
    pub fn enrol(&mut self, node: usize, names: &str) {
        self.start(node);
        self.store(node).enrol(FLEET, holdings(names)).unwrap();
        let rights = Rights {
            read: holdings(names),
            write: holdings(names),
        };
        self.roll.insert(self.id(node), rights);
        self.granted.lock().insert(self.id(node), holdings(names));
    }

    pub fn store(&self, node: usize) -> &Store {
        &self.nodes[&node].store
    }

    pub fn id(&self, node: usize) -> NodeId {
        self.store(node).node()
    }

    pub fn folder(&self, node: usize) -> PathBuf {
        self.folder.path().join(node.to_string())
    }

    pub fn staging_files(&self, node: usize) -> Vec<PathBuf> {
        std::fs::read_dir(self.folder(node).join("staging"))
            .unwrap()
            .map(|entry| entry.unwrap().path())
            .collect()
    }

    pub fn start(&mut self, node: usize) {
        self.serial += 1;
        let wall_clock = self.wall_clock.clone();
        let Tuning {
            chunk_positions,
            piece_bytes,
            small_rows,
            cut_rows,
            cut_bytes,
            staging_bytes_per_peer,
            daily_bytes_per_scope,
            compacts,
        } = self.tuning;
        // Clocks are wrong by up to a few seconds.
        let first_skew = || Arc::new(AtomicI64::new(node as i64 % 3 * 1_500_000));
        let skew = self.skews.entry(node).or_insert_with(first_skew).clone();
        let clock = Arc::new(move || {
            let real_time = wall_clock.load(Ordering::Relaxed);
            real_time.saturating_add_signed(skew.load(Ordering::Relaxed))
        });
        let options = Options {
            cache_bytes: 16 << 20,
            threads: 1,
            small_rows,
            clock,
            seed: Some(self.serial),
            key: None,
            history_days: self.history_days,
            history_bytes: None,
            cut_rows,
            cut_bytes,
            compacts,
        };
        let store =
            Arc::new(Store::open(&self.folder(node), options, Arc::<Keyed>::default()).unwrap());
        let membership = Arc::new(Membership {
            store: Arc::downgrade(&store),
            roll: Mutex::new(self.roll.clone()),
            granted: self.granted.clone(),
            regional_depots: self.regional_depots.clone(),
            regional_depot: Mutex::new(None),
            census: Mutex::new(None),
            to_keep: Mutex::default(),
            levels: self.levels.clone(),
        });
        let staging_directory = self.folder(node).join("staging");
        let config = Config {
            staging_bytes_per_peer,
            chunk_cache_bytes: 4 << 20,
            chunk_positions,
            piece_bytes,
            daily_bytes_per_scope,
            blobs: self.blob_configs.get(&node).copied().unwrap_or_default(),
            ..Config::new(staging_directory)
        };
        let replica = Replica::open(
            store.clone(),
            membership.clone(),
            config,
            Box::new(|| {}),
            self.now,
        )
        .unwrap();
        let fetcher = Fetcher(Arc::downgrade(replica.blobs()));
        store.blobs().set_fetcher(Arc::new(fetcher));
        self.nodes.insert(
            node,
            Node {
                publications: Vec::new(),
                run: self.serial,
                clerk: Coordinator::new(replica.clone()),
                pool: Pool::new((chunk_positions as usize / 2).max(32)),
                replica,
                membership,
                store,
            },
        );
        self.inform(node);
    }

    /// All that the node had only in memory is lost.
    pub fn stop(&mut self, node: usize) {
        self.links.retain(|_, link| !link.has(node));
        self.nodes.remove(&node);
    }

    pub fn restart(&mut self, node: usize) {
        self.stop(node);
        self.start(node);
    }

    /// It restarts every node.
    pub fn keep_history(&mut self, days: u32) {
        self.history_days = days;
        for node in Vec::from_iter(self.nodes.keys().copied()) {
            self.restart(node);
        }
    }

    pub fn back_up(&mut self, node: usize) {
        self.copy_folder(
            node,
            &self.folder(node),
            &self.folder(node).with_extension("backup"),
        );
    }

    pub fn restore(&mut self, node: usize) {
        self.copy_folder(
            node,
            &self.folder(node).with_extension("backup"),
            &self.folder(node),
        );
    }

    fn copy_folder(&mut self, node: usize, from: &Path, to: &Path) {
        self.stop(node);
        if to.exists() {
            std::fs::remove_dir_all(to).unwrap();
        }
        copy_tree(from, to);
        self.start(node);
    }

    /// Changes a node's scopes. Nobody knows until they are informed.
    pub fn set_scopes(&mut self, node: usize, names: &str) {
        let rights = self.roll.get_mut(&self.id(node)).unwrap();
        *rights = Rights {
            read: holdings(names),
            write: rights.write.union(&holdings(names)),
        };
        let granted = rights.write.clone();
        self.granted.lock().insert(self.id(node), granted);
    }

    /// Takes in the rights that a node has given itself, by placement.
    pub fn grant(&mut self, node: usize, rights: Rights) {
        let mut granted = self.granted.lock();
        let ever = granted.get_mut(&self.id(node)).unwrap();
        *ever = ever.union(&rights.write);
        let write = ever.clone();
        self.roll.insert(self.id(node), Rights { write, ..rights });
    }

    pub fn make_regional_depot(&self, node: usize) {
        self.regional_depots.lock().insert(self.id(node));
        self.inform(node);
    }

    /// What each regional depot has of which `node` holds a batch back, if `node` is a depot.
    pub fn regional_depots_held_back(&self, node: usize) -> Vec<Snapshot> {
        let regional = self.regional_depots.lock().clone();
        let is_full = *self.store(node).snapshot().holdings() == ScopeSet::Everything;
        let replica = &self.nodes[&node].replica;
        let is_held =
            |peer: &NodeId| !replica.awaited(peer).is_empty() || replica.doubt(peer).is_some();
        let is_depot = is_full || regional.contains(&self.id(node));
        let mut held = Vec::from_iter(self.nodes.keys().copied().filter(|_| is_depot));
        held.retain(|peer| regional.contains(&self.id(*peer)) && is_held(&self.id(*peer)));
        Vec::from_iter(held.into_iter().map(|peer| self.store(peer).snapshot()))
    }

    /// Tells a node everybody's present rights.
    pub fn inform(&self, node: usize) {
        *self.nodes[&node].membership.roll.lock() = self.roll.clone();
        self.roll
            .get(&self.id(node))
            .into_iter()
            .for_each(|rights| self.store(node).set_writable(rights.read.clone()));
        self.nodes[&node].replica.review_scope_groups().unwrap();
    }

    /// In microseconds since 1970.
    pub fn real_time(&self) -> u64 {
        self.wall_clock.load(Ordering::Relaxed)
    }

    pub fn set_skew(&self, node: usize, micros: i64) {
        self.skews[&node].store(micros, Ordering::Relaxed);
    }

    pub fn pass(&mut self, time: Duration) {
        self.now += time;
        self.wall_clock
            .fetch_add(time.as_micros() as u64, Ordering::Relaxed);
    }

    pub fn connect(&mut self, dialler: usize, listener: usize) -> usize {
        let end = |node, peer, role| {
            let Node { replica, clerk, .. } = &self.nodes[&node];
            let channel = Channel::new(clerk.clone(), self.id(peer), Box::new(|| {}));
            End::new(
                node,
                Session::new(replica.clone(), self.id(peer), role),
                channel,
                BlobChannel::new(replica.blobs().clone(), self.id(peer), Box::new(|| {})),
            )
        };
        let mut ends = [
            end(dialler, listener, Role::Dialler),
            end(listener, dialler, Role::Listener),
        ];
        let level = self.level(dialler).min(self.level(listener));
        for (end, peer) in ends.iter().zip([listener, dialler]) {
            end.session.agree_on(level);
            end.session.set_peers_run(self.nodes[&peer].run);
        }
        if self.pools_links {
            for (end, peer) in ends.iter_mut().zip([listener, dialler]) {
                let Node {
                    pool, membership, ..
                } = &self.nodes[&end.node];
                let is_depot = |node| membership.role(&self.id(node)).is_depot();
                let relation = Relation::between(is_depot(end.node), is_depot(peer));
                end.pooled = Some(PooledEnd::new(pool, self.id(peer), relation, self.now));
            }
        }
        self.serial += 1;
        self.links.insert(
            self.serial as usize,
            Link {
                ends,
                level,
                is_silent: false,
                has_hung_up: false,
            },
        );
        self.serial as usize
    }

    pub fn link(&mut self, link: usize) -> &mut Link {
        self.links.get_mut(&link).unwrap()
    }

    /// As the dialler (0) or the listener (1) sees it.
    pub fn status(&self, link: usize, end: usize) -> Status {
        self.links[&link].ends[end].session.status()
    }

    /// Runs one publication of each node that has any.
    pub fn publish(&mut self) -> bool {
        self.nodes.values_mut().fold(false, |has_moved, node| {
            let publication = node
                .publications
                .pop()
                .or_else(|| node.replica.next_apply_task(self.now));
            // A failure reaches the session concerned, which is where tests look for it.
            publication.map(ApplyTask::run).is_some() | has_moved
        })
    }

    /// What each node has to say at once arrives.
    pub fn exchange(&mut self) -> Result<bool> {
        let (now, mut has_moved) = (self.now, false);
        for node in self.nodes.values() {
            node.replica.blobs().tend(now)?;
        }
        for steps in [&Step::SENDING[..], &Step::DELIVERING] {
            for link in self.links.values_mut() {
                has_moved |= link.exhaust(steps, now)?;
            }
        }
        Ok(has_moved)
    }

    /// Half a round trip: an exchange, and the publishing that follows from it.
    pub fn flight(&mut self) -> Result<bool> {
        let mut has_moved = self.exchange()?;
        while self.publish() {
            has_moved = true;
        }
        Ok(has_moved)
    }

    /// Lets everything happen that needs no time to pass.
    pub fn try_settle(&mut self) -> Result<()> {
        for _ in 0..10_000 {
            if !self.flight()? {
                return Ok(());
            }
        }
        panic!("the nodes never stop talking");
    }

    pub fn settle(&mut self) {
        self.try_settle().unwrap();
    }

    /// How many flights it takes until `is_done`.
    pub fn flights_until(&mut self, is_done: impl Fn(&Self) -> bool) -> usize {
        let mut flights = 0;
        while !is_done(self) {
            assert!(
                self.flight().unwrap() || is_done(self),
                "the nodes stopped talking too soon"
            );
            flights += 1;
        }
        flights
    }

    /// Connects two nodes until they have nothing more to say, and returns the link as it was then.
    pub fn sync(&mut self, dialler: usize, listener: usize) -> Link {
        let link = self.connect(dialler, listener);
        self.settle();
        self.links.remove(&link).unwrap()
    }

    /// One transaction that inserts `count` rows into each of the scopes that `names` spells.
    pub fn insert(&mut self, node: usize, names: &str, count: usize) -> Vec<RowKey> {
        self.pass(Duration::from_millis(1));
        let store = self.store(node);
        let (mut draft, mut keys) = (store.draft(&store.snapshot()), Vec::new());
        for name in names
            .chars()
            .flat_map(|name| std::iter::repeat_n(name, count))
        {
            let key = RowKey::new(TABLE, store.new_row_id(TABLE, scope(name)));
            let value = blake3::hash(&key.to_bytes());
            draft
                .insert(
                    key,
                    Location::of(scope(name)),
                    [(VALUE, &value.as_bytes()[..16])],
                )
                .unwrap();
            keys.push(key);
        }
        store.commit(draft).unwrap();
        keys
    }

    pub fn update(&mut self, node: usize, keys: &[RowKey], value: &[u8]) {
        self.pass(Duration::from_millis(1));
        let (store, snapshot) = (self.store(node), self.store(node).snapshot());
        let mut draft = store.draft(&snapshot);
        for key in keys {
            let seen = snapshot.document(*key).unwrap();
            draft
                .update(*key, &seen, seen.location().unwrap(), [(VALUE, value)])
                .unwrap();
        }
        store.commit(draft).unwrap();
    }

    pub fn heads(&self, node: usize) -> Positions {
        let snapshot = self.store(node).snapshot();
        let of_scope = |scope| {
            snapshot
                .heads(scope, WriterId::MIN..=WriterId::MAX)
                .map(move |head| (scope, head.unwrap()))
        };
        let heads = snapshot.scopes().unwrap().into_iter().flat_map(of_scope);
        heads
            .map(|(scope, (writer, head))| ((scope, writer), head.position))
            .collect()
    }

    pub fn rows(&self, node: usize) -> u64 {
        self.store(node).snapshot().row_count(TABLE)
    }

    /// Whether two nodes have the same items in the scopes that `names` spells.
    pub fn agree(&self, one: usize, other: usize, names: &str) -> bool {
        let summary = |node, name| {
            self.store(node)
                .snapshot()
                .summary(scope(name), Dot::MIN..=Dot::MAX)
                .unwrap()
        };
        names
            .chars()
            .all(|name| summary(one, name) == summary(other, name))
    }
}

fn copy_tree(from: &Path, to: &Path) {
    std::fs::create_dir(to).unwrap();
    for entry in std::fs::read_dir(from)
        .unwrap()
        .map(std::result::Result::unwrap)
    {
        match entry.file_type().unwrap().is_dir() {
            true => copy_tree(&entry.path(), &to.join(entry.file_name())),
            false => _ = std::fs::copy(entry.path(), to.join(entry.file_name())).unwrap(),
        }
    }
}
