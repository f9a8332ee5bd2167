//! Hosts that are network namespaces, so that the real kernel carries the packets between nodes.
//!
//! The namespaces belong to a user namespace of their own. So they need no privilege, nothing in
//! them can reach this machine's network, and they vanish with the process that made them. They
//! need `ip`, `nft` and `socat`.

mod bottleneck;
mod hotspot;
mod path;

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use crate::process::{Process, output_of, tethered, wait_until};
pub use bottleneck::{QueueCounts, TcpFlow};
pub use hotspot::Hotspot;
pub use path::{Family, Hop, RoutedPath};

/// Only a failure takes this long.
const PATIENCE: Duration = Duration::from_secs(120);
/// An ordinary user's own `PATH` lacks `nft`.
const ADMINISTRATORS_PATH: &str = "/usr/sbin:/usr/bin:/sbin:/bin";

/// A network namespace. It lasts while any clone of this, or any program in it, does.
#[derive(Clone)]
pub struct Host {
    /// Does nothing but keep the namespace alive.
    holder: Arc<Process>,
}

impl Host {
    /// The first host of a new network.
    pub fn new() -> Result<Self> {
        let mut unshare = tethered("KILL");
        unshare.args(["unshare", "--user", "--map-root-user", "--net"]);
        Self::start(unshare)
    }

    /// Another host of the same network, which has no cable yet.
    pub fn sibling(&self) -> Result<Self> {
        let mut unshare = self.command();
        unshare.args(["unshare", "--net"]);
        Self::start(unshare)
    }

    fn start(mut unshare: Command) -> Result<Self> {
        let folder = TempDir::with_prefix("siding-host-")?;
        let log = folder.path().join("log");
        unshare.args(["sleep", "infinity"]);
        let mut holder = Process::start(unshare, &log)?;
        // Until the holder has become `sleep`, it may still be in the namespace that it came from.
        wait_until("the namespace exists", PATIENCE, || {
            ensure!(
                holder.exit_status()?.is_none(),
                "could not make a namespace: {}",
                fs::read_to_string(&log)?
            );
            Ok(fs::read_to_string(format!("/proc/{}/comm", holder.id()))? == "sleep\n")
        })?;
        let host = Self {
            holder: Arc::new(holder),
        };
        // Looking for duplicates would keep each new IPv6 address from use for a second or two.
        host.run("ip link set lo up; echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad")?;
        Ok(host)
    }

    /// Runs a shell script on the host as its administrator, and returns what it printed.
    pub fn run(&self, script: &str) -> Result<String> {
        let mut shell = self.command();
        shell.args(["sh", "-ec", script]);
        output_of(shell.env("PATH", ADMINISTRATORS_PATH))
    }

    /// Joins two hosts of one network by a cable, whose ends are interfaces of these names.
    pub fn connect(&self, name: &str, other: &Host, other_name: &str) -> Result<()> {
        let other_id = other.holder.id();
        self.run(&format!(
            "ip link add name {name} type veth peer name {other_name} netns {other_id}"
        ))?;
        for (host, name) in [(self, name), (other, other_name)] {
            // With offload, a burst would cross as one large packet, and be counted or lost as one.
            host.run(&format!("ip link set dev {name} gso_max_segs 1 up"))?;
        }
        Ok(())
    }

    /// A command to which the program and its arguments are still to be added. It runs on the host,
    /// and is killed if the launcher dies.
    pub(crate) fn command(&self) -> Command {
        let mut command = tethered("KILL");
        command.args(["nsenter", "--user", "--net", "--preserve-credentials"]);
        command.args(["--target", &self.holder.id().to_string()]);
        command
    }

    /// Passes TCP connections from `address` on this machine to the same address on the host.
    pub(crate) fn forward(&self, address: SocketAddr) -> Result<Forwarder> {
        // A socket in the file system can be reached from any network namespace.
        let folder = TempDir::with_prefix("siding-forward-")?;
        let socket = folder.path().join("socket");
        let log = folder.path().join("log");

        let mut inner = self.command();
        inner.arg("socat");
        inner.arg(format!("UNIX-LISTEN:{},fork,backlog=128", socket.display()));
        inner.arg(format!("TCP:{address},nodelay"));
        let mut inner = Process::start(inner, &log)?;
        wait_for_socket(&mut inner, &socket).context("is the package socat installed?")?;

        let (ip, port) = (address.ip(), address.port());
        let mut outer = tethered("KILL");
        outer.arg("socat");
        outer.arg(format!(
            "TCP-LISTEN:{port},bind={ip},fork,reuseaddr,nodelay,backlog=128"
        ));
        outer.arg(format!("UNIX-CONNECT:{}", socket.display()));
        Ok(Forwarder {
            _processes: [Process::start(outer, &log)?, inner],
            _folder: folder,
        })
    }
}

fn wait_for_socket(listener: &mut Process, socket: &Path) -> Result<()> {
    wait_until("socat listens", PATIENCE, || {
        ensure!(listener.exit_status()?.is_none(), "socat ended");
        Ok(socket.exists())
    })
}

/// Forwards connections to a host until it is dropped.
pub(crate) struct Forwarder {
    _processes: [Process; 2],
    _folder: TempDir,
}
