//! A whole node in this process, with an object of each kind and a value of each type.

use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use postgres::{Client, NoTls};
use siding_net::Network;
use siding_sql::Engine;
use siding_store::{Document, Dot, Options, RowKey, ScopeId, Store};
use siding_tables::Database;
use siding_wire::{Limits, Server};
use tempfile::TempDir;

/// The user, the password and the database.
pub(crate) const LOGIN: &str = "siding";

pub struct Specimen {
    pub(crate) store: Arc<Store>,
    pub(crate) network: Arc<Network>,
    pub(crate) address: SocketAddr,
    pub(crate) client: Mutex<Client>,
    pub(crate) folder: TempDir,
}

impl Specimen {
    pub fn start() -> Self {
        let folder = TempDir::new().unwrap();
        let options = Options {
            cache_bytes: 16 << 20,
            threads: 1,
            ..Options::default()
        };
        let store = Arc::new(
            Store::open(
                &folder.path().join("node"),
                options,
                Database::empty_schema(),
            )
            .unwrap(),
        );
        let database = Database::new(store.clone()).unwrap();
        let config = siding_net::Config::new("specimen", folder.path().join("staging"));
        let network = Arc::new(Network::start(store.clone(), config).unwrap());
        let engine = Engine::new(database, network.clone(), LOGIN, 1 << 30).unwrap();
        engine.set_administrator(LOGIN, LOGIN).unwrap();

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let limits = Limits {
            connections: 100,
            message_size: 1 << 20,
            handshake_time: Duration::from_secs(60),
        };
        Server::start(listener, engine, None, limits).unwrap();
        let mut client = Client::connect(
            &format!("postgresql://{LOGIN}:{LOGIN}@{address}/{LOGIN}"),
            NoTls,
        )
        .unwrap();
        client.batch_execute(include_str!("specimen.sql")).unwrap();
        Self {
            store,
            network,
            address,
            client: Mutex::new(client),
            folder,
        }
    }

    /// Every row, those of the schema and the membership included.
    pub(crate) fn documents(&self) -> Vec<(RowKey, Document)> {
        let snapshot = self.store.snapshot();
        let items = |scope: ScopeId| snapshot.items(scope, Dot::MIN..=Dot::MAX);
        let mut keys = Vec::from_iter(
            snapshot
                .scopes()
                .unwrap()
                .into_iter()
                .flat_map(items)
                .map(|item| item.unwrap().key),
        );
        keys.sort();
        keys.dedup();
        keys.into_iter()
            .map(|key| (key, snapshot.document(key).unwrap()))
            .collect()
    }
}
