//! The `siding` binary: its command line.

#[cfg(unix)]
mod allocator;
mod backup;
mod export;
#[cfg(unix)]
mod fleet;
mod import;
mod logging;
mod privacy;
mod progress;
mod salvage;
mod serve;
mod settings;
mod status;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};
use siding_node::control::{self, Request};

/// jemalloc does not build for Windows.
#[cfg(windows)]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GETTING_STARTED: &str = "\
Getting started:
  SIDING_PASSWORD=secret siding serve --data depot --name depot --sync-listen 0.0.0.0:7432
  psql postgresql://siding:secret@127.0.0.1/siding -c 'SELECT siding.create_invite()'
  siding serve --data other --name other --listen 127.0.0.1:5433 --peer 127.0.0.1:7432 --join INVITE
  siding status --data depot

`siding COMMAND --help` has each command's options.";

/// A database for PostgreSQL's clients that works offline and syncs with its peers.
#[derive(Parser)]
#[command(name = "siding", version, after_help = GETTING_STARTED)]
enum Command {
    /// Run a node.
    Serve(Box<settings::Options>),
    /// Show how a running node stands: its peers, transfers, unsynced commits and conflicts.
    Status(status::Options),
    /// Copy a running PostgreSQL database into a running depot.
    Import(import::Options),
    /// Keep a PostgreSQL database up to date with a running depot.
    Export(export::Options),
    /// Write all of a running node to one file.
    Backup(backup::Backup),
    /// Write a running node's rows to a file, from which new tablets or depots can start.
    Seed(backup::Seed),
    /// Make a node's folder from a backup or a seed.
    Restore(backup::Restore),
    /// Let a running node that is new or restored answer, although no holder of some of its scopes is in reach.
    SkipAbsentPeers(settings::Folder),
    /// Run a whole fleet of nodes on this machine, with emulated links between them.
    #[cfg(unix)]
    Fleet(fleet::Options),
    /// Cut, heal or change a link of a running `siding fleet`.
    #[cfg(unix)]
    Link(fleet::control::Request),
    /// Keep what can be read of a stopped node's damaged database, when no peer or backup has a sound copy.
    Salvage(salvage::Options),
}

fn main() {
    #[cfg(unix)]
    allocator::share_one_malloc_arena();
    // Opening a store reads its schema.
    let thread = std::thread::Builder::new()
        .name("node".into())
        .stack_size(siding_store::STACK_BYTES)
        .spawn(run);
    let outcome = thread.map_err(Into::into).and_then(|thread| {
        thread
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    });
    let outcome = outcome.inspect_err(|error| eprintln!("siding: {error:#}"));
    // An ordinary exit would destroy RocksDB's globals under any session that has not yet looked up from its work.
    siding_platform::process::exit_at_once(outcome.is_err().into());
}

fn run() -> Result<()> {
    let matches = settings::with_file_defaults(Command::command())?.get_matches();
    // A node works within the usual limit too, until it has very many clients or files.
    let _ = siding_platform::process::raise_open_file_limit();
    match Command::from_arg_matches(&matches)? {
        Command::Serve(options) => serve::run(*options),
        Command::Status(options) => status::run(&options),
        Command::Import(options) => import::run(options),
        Command::Export(options) => export::run(&options),
        Command::Backup(command) => command.run(),
        Command::Seed(command) => command.run(),
        Command::Restore(command) => command.run(),
        Command::SkipAbsentPeers(folder) => {
            let request = Request::SkipAbsentPeers;
            control::ask(&folder.data, &request, std::io::sink(), None, |_, _| ())
        }
        #[cfg(unix)]
        Command::Fleet(options) => fleet::run(&options),
        #[cfg(unix)]
        Command::Link(request) => request.send(),
        Command::Salvage(options) => salvage::run(&options),
    }
}
