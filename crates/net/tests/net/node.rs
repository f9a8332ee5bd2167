//! A node for tests, whose rows are a number and a text.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use siding_fleet::{Link, Port, Profile};
use siding_members::{Scopes, Terms};
use siding_net::{Config, Network, PeerReport};
use siding_store::{
    ColumnId, Document, Location, Options, RowId, RowKey, ScopeId, Snapshot, Store, TableId,
    Unindexed,
};
use tempfile::TempDir;

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(60);
pub const TEXT: ColumnId = ColumnId::FIRST_USER;

#[track_caller]
pub fn eventually(what: &str, mut is_so: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_so() {
        assert!(
            started.elapsed() < PATIENCE,
            "it never came about that {what}"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// The row with this number that is inserted in the scope `birthplace`.
pub fn row(number: u32, birthplace: &str) -> RowKey {
    let id = RowId::from_parts(0, number).born_in(scope(birthplace));
    RowKey::new(TableId::FIRST_USER, id)
}

/// The row with this number, whichever of the tests' scopes it was inserted in.
fn find(snapshot: &Snapshot, number: u32) -> Option<(RowKey, Document)> {
    let keys = ["", "3", "4", "5"].map(|birthplace| row(number, birthplace));
    keys.into_iter()
        .map(|key| (key, snapshot.document(key).unwrap()))
        .find(|(_, document)| !document.is_empty())
}

/// The empty name stands for the unscoped tables.
pub fn scope(name: &str) -> ScopeId {
    if name.is_empty() {
        ScopeId::GLOBAL
    } else {
        ScopeId::named(name)
    }
}

pub fn open_store(folder: &Path) -> Arc<Store> {
    open_store_ahead(folder, Duration::ZERO)
}

fn open_store_ahead(folder: &Path, ahead: Duration) -> Arc<Store> {
    let clock = Arc::new(move || siding_store::system_clock() + ahead.as_micros() as u64);
    let options = Options {
        cache_bytes: 16 << 20,
        threads: 2,
        clock,
        ..Options::default()
    };
    Arc::new(Store::open(&folder.join("store"), options, Arc::new(Unindexed)).unwrap())
}

/// Writes each row's text in its scope, in one transaction.
pub fn write(store: &Store, rows: &[(u32, &str, &str)]) -> siding_store::Result<()> {
    let snapshot = store.snapshot();
    let mut draft = store.draft(&snapshot);
    for (number, scope_name, text) in rows {
        let new_row = (row(*number, scope_name), Document::default());
        let (key, seen) = find(&snapshot, *number).unwrap_or(new_row);
        draft.update(key, &seen, Location::of(scope(scope_name)), [(TEXT, text)])?;
    }
    store.commit(draft).map(drop)
}

pub fn read(store: &Store, number: u32) -> Option<String> {
    let (_, document) = find(&store.snapshot(), number)?;
    document
        .is_visible()
        .then(|| String::from_utf8(document.value(TEXT).unwrap().to_vec()).unwrap())
}

fn copy_folder(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    for entry in from.read_dir().unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            false => _ = std::fs::copy(entry.path(), to.join(entry.file_name())).unwrap(),
        }
    }
}

/// A node that is not running.
pub struct Stopped {
    pub folder: TempDir,
    pub config: Config,
    port: Option<Arc<Port>>,
    ahead: Duration,
}

impl Stopped {
    pub fn new(name: &str) -> Self {
        Self {
            folder: TempDir::new().unwrap(),
            config: Config::new(name, PathBuf::new()),
            port: None,
            ahead: Duration::ZERO,
        }
    }

    /// Its port stays the same over restarts.
    pub fn listening(mut self) -> Self {
        self.config.listen = Some(self.port.insert(Arc::new(Port::claim().unwrap())).address());
        self
    }

    /// Sets its clock forward.
    pub fn ahead_by(self, ahead: Duration) -> Self {
        Self { ahead, ..self }
    }

    pub fn joining(mut self, invite: String) -> Self {
        self.config.join = Some(invite);
        self
    }

    pub fn peers(mut self, peers: &[SocketAddr]) -> Self {
        self.config.peers = peers.iter().map(SocketAddr::to_string).collect();
        self
    }

    pub fn copy(&self) -> Self {
        let folder = TempDir::new().unwrap();
        copy_folder(self.folder.path(), folder.path());
        Self {
            folder,
            config: self.config.clone(),
            port: self.port.clone(),
            ahead: self.ahead,
        }
    }

    pub fn try_start(mut self) -> siding_net::Result<Node> {
        self.config.staging_folder = self.folder.path().join("staging");
        let store = open_store_ahead(self.folder.path(), self.ahead);
        Ok(Node {
            network: Network::start(store.clone(), self.config.clone())?,
            store,
            stopped: self,
        })
    }

    pub fn start(self) -> Node {
        self.try_start().unwrap()
    }

    /// Starts it and waits until it answers.
    #[track_caller]
    pub fn ready(self) -> Node {
        let node = self.start();
        eventually("the node is ready", || node.network.readiness().is_ok());
        node
    }
}

pub struct Node {
    pub network: Network,
    pub store: Arc<Store>,
    stopped: Stopped,
}

impl Node {
    pub fn founder() -> Self {
        Stopped::new("founder").listening().ready()
    }

    pub fn address(&self) -> SocketAddr {
        self.network.local_address().unwrap()
    }

    /// A link to this node that can be cut.
    pub fn link(&self) -> Link {
        Link::start(self.address(), Profile::PERFECT, 1).unwrap()
    }

    pub fn invite(&self, scopes: Scopes) -> String {
        self.network
            .membership()
            .create_invites(&Terms::new(scopes), 1)
            .unwrap()[0]
            .to_string()
    }

    /// A listening node that holds everything, and that will join through this one.
    pub fn depot(&self, name: &str) -> Stopped {
        Stopped::new(name)
            .listening()
            .joining(self.invite(Scopes::Everything))
            .peers(&[self.address()])
    }

    /// A node that holds `scopes`, and that will join through this one.
    pub fn tablet(&self, name: &str, scopes: &[&str]) -> Stopped {
        Stopped::new(name)
            .joining(self.invite(Scopes::only(scopes.iter().copied())))
            .peers(&[self.address()])
    }

    pub fn stop(self) -> Stopped {
        let Self {
            network,
            store,
            stopped,
        } = self;
        drop(network);
        eventually("the store is closed", || Arc::strong_count(&store) == 1);
        stopped
    }

    #[track_caller]
    pub fn put(&self, number: u32, scope: &str, text: &str) {
        write(&self.store, &[(number, scope, text)]).unwrap();
    }

    pub fn get(&self, number: u32) -> Option<String> {
        read(&self.store, number)
    }

    pub fn has(&self, number: u32) -> bool {
        self.get(number).is_some()
    }

    #[track_caller]
    pub fn sync(&self) {
        assert!(
            self.network.wait_for_sync(PATIENCE, &|| false),
            "{:#?}",
            self.network.peers()
        );
    }

    /// The row of `siding.peers` for the first configured peer, or else the first caller.
    pub fn peer(&self) -> PeerReport {
        self.network.peers().remove(0)
    }

    #[track_caller]
    pub fn reports_error(&self, text: &str) {
        let says_so = |peer: &PeerReport| {
            peer.last_error
                .as_ref()
                .is_some_and(|error| error.contains(text))
        };
        eventually(&format!("an error says \"{text}\""), || {
            self.network.peers().iter().any(says_so)
        });
    }

    #[track_caller]
    pub fn assert_same_as(&self, other: &Self) {
        assert_eq!(
            self.store.snapshot().fingerprint().unwrap(),
            other.store.snapshot().fingerprint().unwrap()
        );
    }
}
