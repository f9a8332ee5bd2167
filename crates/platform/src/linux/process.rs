//! What only a program may do, since it changes the whole process.

use std::io::{self, Write};
use std::path::Path;

use rustix::fs::Mode;
use rustix::process::{Resource, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2, SIGXFSZ};
use signal_hook::iterator::Signals;

/// Where a server's log goes. Each line is to be written in one call.
pub fn log() -> impl Write {
    io::stderr()
}

/// Calls `stop`, on a thread of its own, whenever the process is asked to end.
pub fn on_request_to_stop(stop: impl Fn() + Send + Sync + 'static) -> io::Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGXFSZ, SIGHUP, SIGUSR1, SIGUSR2])?;
    let follow = move || {
        for signal in signals.forever() {
            match signal {
                SIGTERM | SIGINT => {
                    tracing::info!(signal, "asked to stop");
                    stop();
                }
                // A limit on the size of files fails the write, like a full disk.
                SIGXFSZ => {}
                // A closed terminal sends one of these, and so do tools that rotate logs or reload services.
                _ => tracing::info!(
                    signal,
                    "ignoring a signal; to change the options, restart the node"
                ),
            }
        }
    };
    std::thread::Builder::new()
        .name("signals".into())
        .spawn(follow)?;
    Ok(())
}

/// Keeps other users from reading what this process writes into `folder`, which may be someone else's and open to all.
pub fn keep_files_private(_folder: &Path) -> io::Result<()> {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    Ok(())
}

/// Lets the process open as many files and sockets as the system allows. The usual 1,024 are fewer than a depot has tablets.
pub fn raise_open_file_limit() -> io::Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    Ok(setrlimit(Resource::Nofile, limit)?)
}

/// Ends the process without destroying C++'s globals, which other threads may still use.
pub fn exit_at_once(status: i32) -> ! {
    signal_hook::low_level::exit(status)
}
