//! A node's life: one run after another, each on a store that is opened anew.
//!
//! A run ends when the node is stopped, when it fails, or when `damage.rs` finds that a restart would help. The next can begin only
//! once every thread of the last has let go of the store, since that is what frees the folder.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use parking_lot::{Condvar, Mutex};
use siding_net::{Network, UpgradeAnnouncement};
use siding_store::Store;

use crate::configuration::{check_tls_options, network_config, store_options};
use crate::login::Password;
use crate::opening::open_store_announcing;
use crate::parts::{Parts, Ports};
use crate::settings::Settings;
use crate::{damage, wiping};

const REOPEN_INTERVAL: Duration = Duration::from_millis(500);
const RELEASE_INTERVAL: Duration = Duration::from_millis(2);
const RELEASE_PATIENCE: Duration = Duration::from_secs(10);

/// One thread [runs](Node::run) it, and any other may steer it.
pub struct Node {
    settings: Settings,
    password: Password,
    /// Until it runs.
    ports: Mutex<Option<Ports>>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    should_stop: bool,
    /// The process is about to end, which frees the folder at once.
    is_exiting: bool,
    should_restart: bool,
    failure: Option<String>,
    is_suspended: bool,
    /// That of the present run.
    network: Option<Arc<Network>>,
}

impl Shared {
    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_all();
    }
}

impl Node {
    /// Refuses settings that cannot be meant, and takes the TCP ports. It does not touch the folder.
    pub fn new(settings: Settings, password: Password) -> Result<Self> {
        network_config(&settings)?.check()?;
        check_tls_options(&settings)?;
        Ok(Self {
            ports: Mutex::new(Some(Ports::bind(&settings)?)),
            settings,
            password,
            shared: Arc::default(),
        })
    }

    /// Runs the node until it is stopped or fails. The thread needs a stack of [`STACK_BYTES`](crate::STACK_BYTES).
    ///
    /// `on_start` is given the address for SQL clients each time that the node has started. It may still be catching up then.
    pub fn run(&self, on_start: impl Fn(SocketAddr)) -> Result<()> {
        let ports = self.ports.lock().take().expect("a node runs once");
        let mut is_restart = false;
        loop {
            match self.run_once(&ports, &on_start) {
                // Nobody asked for this start, so nobody is there to repeat it.
                Err(error) if is_restart && damage::is_bad_disk(&error) => {
                    tracing::error!(hint = "free some space, or mend the disk", "{error:#}");
                    std::thread::sleep(REOPEN_INTERVAL);
                }
                outcome => outcome?,
            }
            is_restart = true;
            if self.shared.state.lock().should_stop {
                tracing::info!("stopped");
                return Ok(());
            }
            tracing::info!("restarting, to open the database anew");
        }
    }

    fn run_once(&self, ports: &Ports, on_start: impl Fn(SocketAddr)) -> Result<()> {
        let (folder, options) = (&self.settings.data, store_options(&self.settings));
        let (store, announcement) =
            open_store_announcing(folder, options, &self.network_config()?)?;
        let mut is_wiped = false;
        let outcome = match self.start(&store, announcement, ports) {
            Ok(parts) => {
                let outcome = self.serve(&store, &parts, ports.sql.local_addr()?, on_start);
                let network = parts.network.clone();
                drop(parts);
                is_wiped = network.is_wiped();
                drop(network);
                store.close();
                outcome
            }
            Err(error) => damage::prepare_another_start(&store, error),
        };
        self.release(store);
        if is_wiped {
            return wiping::wipe(&self.settings.data);
        }
        outcome
    }

    /// Has [`Node::run`] return once the folder is free. A large merge that is under way is finished first.
    pub fn stop(&self) {
        self.shared.change(|state| state.should_stop = true);
    }

    /// Has [`Node::run`] return without waiting for that. Threads may still be at work then, so the process must end at once.
    pub fn stop_for_exit(&self) {
        self.shared
            .change(|state| (state.should_stop, state.is_exiting) = (true, true));
    }

    /// While it is suspended, a node neither calls nor answers peers. It serves SQL as ever.
    pub fn set_suspended(&self, is_suspended: bool) {
        let mut state = self.shared.state.lock();
        state.is_suspended = is_suspended;
        if let Some(network) = &state.network {
            network.set_suspended(is_suspended);
        }
    }

    /// Calls every absent peer at once.
    pub fn sync_now(&self) {
        if let Some(network) = &self.shared.state.lock().network {
            network.sync_now();
        }
    }

    fn network_config(&self) -> Result<siding_net::Config> {
        let mut config = network_config(&self.settings)?;
        config.is_suspended = self.shared.state.lock().is_suspended;
        Ok(config)
    }

    fn start(
        &self,
        store: &Arc<Store>,
        announcement: Option<UpgradeAnnouncement>,
        ports: &Ports,
    ) -> Result<Parts> {
        let config = self.network_config()?;
        Parts::start(
            store,
            config,
            announcement,
            &self.settings,
            &self.password,
            ports,
        )
    }

    /// Returns when this run should end.
    fn serve(
        &self,
        store: &Arc<Store>,
        parts: &Parts,
        sql: SocketAddr,
        on_start: impl Fn(SocketAddr),
    ) -> Result<()> {
        let (network, settings) = (&parts.network, &self.settings);
        let give_up = |prefix: &'static str| {
            let shared = self.shared.clone();
            move |reason| {
                shared.change(|state| _ = state.failure.get_or_insert(format!("{prefix}{reason}")))
            }
        };
        network.on_failed_join(give_up("could not join the fleet: "));
        network.on_breakdown(give_up(""));
        let shared = self.shared.clone();
        let restart = move || shared.change(|state| state.should_restart = true);
        let _watch = damage::watch(store, network, restart)?;
        self.shared.change(|state| {
            // It may have changed during the start.
            network.set_suspended(state.is_suspended);
            state.network = Some(network.clone());
        });

        let sync = network.local_address().map(tracing::field::display);
        let version = env!("CARGO_PKG_VERSION");
        tracing::info!(version, name = settings.name, data = %settings.data.display(), %sql, sync, "started");
        on_start(sql);

        let mut state = self.shared.state.lock();
        let goes_on =
            |it: &mut State| !it.should_stop && !it.should_restart && it.failure.is_none();
        self.shared.changed.wait_while(&mut state, goes_on);
        (state.network, state.should_restart) = (None, false);
        let failure = state.failure.take();
        drop(state);
        tracing::info!("stopping");
        match failure {
            Some(reason) => bail!(reason),
            None => Ok(()),
        }
    }

    /// Waits until the folder is free, unless the process is ending.
    fn release(&self, store: Arc<Store>) {
        if self.shared.state.lock().is_exiting {
            // Dropping it would wait for RocksDB's threads.
            return std::mem::forget(store);
        }
        let (hold, mut warn_at) = (store.hold(), Some(Instant::now() + RELEASE_PATIENCE));
        drop(store);
        while !hold.is_released() && !self.shared.state.lock().is_exiting {
            if warn_at.take_if(|at| *at < Instant::now()).is_some() {
                tracing::warn!(
                    "waiting for work that is under way to end, in order to close the database"
                );
            }
            std::thread::sleep(RELEASE_INTERVAL);
        }
    }
}
