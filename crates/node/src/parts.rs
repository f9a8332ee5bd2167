//! Starts a node's parts from the store upwards, and stops them in the opposite order.
//!
//! Every commit is on disk before it is acknowledged, so stopping has nothing to save. It only tells clients and peers.

use std::io::Write;
use std::net::TcpListener;
use std::sync::Arc;

use anyhow::{Context, Result};
use siding_net::{Network, UpgradeAnnouncement};
use siding_sql::Engine;
use siding_status::{Serving, Sources, Watcher};
use siding_store::Store;
use siding_tables::Database;
use siding_wire::Server;

use crate::chore::Chore;
use crate::configuration::{limits, megabytes, tls};
use crate::control::{self, Answer, Listening, Request};
use crate::login::Password;
use crate::memory::Shares;
use crate::settings::Settings;
use crate::{ageing, backup, history, packing};

/// The TCP ports. They outlast a restart, so a client that calls meanwhile only waits, and a port that the system chose stays.
pub struct Ports {
    pub sql: TcpListener,
    http: Option<TcpListener>,
}

impl Ports {
    pub fn bind(settings: &Settings) -> Result<Self> {
        let listen = |address: &String, option: &str| {
            TcpListener::bind(address)
                .with_context(|| format!("could not listen on {address}; choose another {option}"))
        };
        let http = settings.http_listen.as_ref();
        Ok(Self {
            sql: listen(&settings.listen, "--listen")?,
            http: http
                .map(|address| listen(address, "--http-listen"))
                .transpose()?,
        })
    }
}

/// All that runs on top of one opening of the store. Dropping it tells all of that to stop, and to let go of the store.
pub struct Parts {
    pub network: Arc<Network>,
    database: Arc<Database>,
    server: Arc<Server>,
    _status_page: Option<Serving>,
    _commands: Option<Listening>,
    _chores: [Chore; 3],
}

impl Parts {
    pub fn start(
        store: &Arc<Store>,
        network_config: siding_net::Config,
        announcement: Option<UpgradeAnnouncement>,
        settings: &Settings,
        password: &Password,
        ports: &Ports,
    ) -> Result<Self> {
        let tls = tls(settings)?;
        let history = history::start(store)?;
        let database = Database::new(store.clone())?;
        if network_config.listen.is_some() || !network_config.peers.is_empty() {
            database.expect_peers();
        }
        // It has the ports.
        drop(announcement);
        let network = Arc::new(Network::start(store.clone(), network_config)?);
        let shares = Shares::new(
            megabytes(settings.cache_mb),
            settings.memory_mb.map(megabytes),
        );
        database.limit_pending_writes(shares.transactions);
        let engine = Engine::new(
            database.clone(),
            network.clone(),
            &settings.database,
            shares.statements,
        )?;
        engine.archive_with(backup::archivist(database.clone(), network.clone()));
        password.set_first_login(&engine, &settings.user)?;
        let packing = packing::start(store, &network)?;
        let ageing = ageing::start(store, &engine)?;

        let server = Server::start(
            ports.sql.try_clone()?,
            engine.clone(),
            tls.clone(),
            limits(settings),
        )?;
        let watcher = Watcher::new(Sources {
            store: store.clone(),
            network: network.clone(),
            engine,
            server: server.clone(),
        });
        // Made before the last step that can fail, so that the server is stopped if it does.
        let mut parts = Self {
            _commands: take_commands(database.clone(), network.clone(), watcher.clone()),
            _status_page: None,
            _chores: [history, packing, ageing],
            network,
            database,
            server,
        };
        if let Some(listener) = &ports.http {
            tracing::info!(address = %listener.local_addr()?, "serving the status page");
            parts._status_page = Some(siding_status::serve(listener.try_clone()?, watcher, tls)?);
        }
        Ok(parts)
    }
}

impl Drop for Parts {
    fn drop(&mut self) {
        self.server.shut_down();
        self.network.shutdown();
        self.database.close();
    }
}

/// Answers `siding status`, `backup` and `seed`. A node can do its work without them.
fn take_commands(
    database: Arc<Database>,
    network: Arc<Network>,
    watcher: Arc<Watcher>,
) -> Option<Listening> {
    let folder = database.store().folder().to_owned();
    let latest = backup::LatestBackup::default();
    let answer = move |request, mut answer: Answer| match request {
        Request::Status { selection, json } => {
            Ok(answer.write_all(watcher.print(&selection, json).as_bytes())?)
        }
        Request::Backup {
            has_blobs_apart,
            is_piped,
            overwrites,
        } => {
            let latest = (!is_piped).then_some((&latest, overwrites));
            database.prepare_backup();
            backup::answer(&database, &network, latest, None, has_blobs_apart, answer)
        }
        Request::SkipAbsentPeers => {
            network.skip_absent_peers();
            Ok(())
        }
        Request::Seed { scopes } => {
            backup::answer(&database, &network, None, Some(scopes), false, answer)
        }
    };
    let listening = control::listen(&folder, Arc::new(answer));
    if let Err(error) = &listening {
        tracing::warn!(%error, "`siding status` and `siding backup` cannot reach this node; restart it to try again");
    }
    listening.ok()
}
