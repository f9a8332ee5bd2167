//! What a node does about a damaged file.
//!
//! Whatever needs the damaged part fails, and the rest goes on working. Once a peer that holds all of this node's scopes is
//! connected, the node restarts itself: the store sets the damaged database aside, takes a new copy from the peer and saves the
//! unsynced writes. Without such a peer only an operator can choose between a backup and `siding salvage`.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use siding_net::Network;
use siding_store::Store;
use signal_hook::iterator::Handle;

use crate::serve::open_store;

const SALVAGE_CACHE_BYTES: usize = 256 << 20;

#[derive(clap::Args)]
pub struct Options {
    /// The node's folder.
    #[arg(long, env = "SIDING_DATA")]
    data: PathBuf,
}

/// Closes `stop` when the node should restart, for a new copy or to take writes again. The flag tells that from other reasons to stop.
pub fn watch(store: &Arc<Store>, network: &Arc<Network>, stop: Handle) -> Arc<AtomicBool> {
    let should_restart = Arc::new(AtomicBool::new(false));
    let (watched, network, flag) = (Arc::downgrade(store), Arc::downgrade(network), should_restart.clone());
    let restart_when_it_helps = move || {
        tracing::error!(
            "a file of the database is damaged. The node will fetch a new copy as soon as a peer with all of its scopes is \
             connected. If there is none, stop it, and put a backup in its place or run `siding salvage`"
        );
        while let Some((store, network)) = watched.upgrade().zip(network.upgrade()) {
            if (network.has_full_peer() && store.condemn().is_ok()) || store.is_halted() {
                flag.store(true, Ordering::SeqCst);
                return stop.close();
            }
            // Often, since a connection that runs into the damage does not last.
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    store.on_damage(|| _ = std::thread::Builder::new().name("damage".into()).spawn(restart_when_it_helps));
    should_restart
}

/// A node that cannot even start for damage has nothing to lose by setting its database aside. Returns any other error.
pub fn after_failed_start(store: &Store, error: anyhow::Error) -> anyhow::Error {
    if !siding_store::Error::is_damage(&format!("{error:#}")) || store.needs_salvage() || store.condemn().is_err() {
        return error;
    }
    tracing::error!("{error:#}");
    restart()
}

/// Starts this program again in the same process, so that whoever supervises it sees no exit. Returns only if it cannot.
pub fn restart() -> anyhow::Error {
    tracing::info!("restarting because of the damaged database");
    let failure = std::env::current_exe().map(|program| Command::new(program).args(std::env::args_os().skip(1)).exec());
    anyhow::Error::from(failure.unwrap_or_else(|error| error)).context("could not restart; start the node again")
}

/// `siding salvage`.
pub fn salvage(options: &Options) -> Result<()> {
    ensure!(options.data.join("FORMAT").exists(), "{} is not a node's folder", options.data.display());
    let mut store = open_store(&options.data, SALVAGE_CACHE_BYTES)?;
    if !store.needs_salvage() {
        eprintln!("Reading every row...");
        let checked = store.check(&store.snapshot(), |_| ());
        if !matches!(checked, Err(siding_store::Error::Damaged(_))) {
            checked?;
            println!("No file is damaged, and nothing was changed.");
            return Ok(());
        }
        store.condemn()?;
        drop(store);
        store = open_store(&options.data, SALVAGE_CACHE_BYTES)?;
    }
    eprintln!("Copying what can be read...");
    let salvaged = store.salvage()?;
    println!("Kept {} rows. At least {} could not be read.", salvaged.rows, salvaged.unreadable);
    println!("The damaged files are still in the folder, under salvaged-*. Delete them when you are content.");
    Ok(())
}
