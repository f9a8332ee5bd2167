//! A bottleneck with the kernel's own queue, and TCP flows to share it with.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use tempfile::TempDir;

use super::{Host, RoutedPath};
use crate::Direction;
use crate::process::Process;

/// A queue holds at least two full packets, as a modem's does.
const LEAST_QUEUE_BYTES: u64 = 3000;

/// What a bottleneck has done since it was added.
#[derive(Clone, Copy, Debug)]
pub struct QueueCounts {
    /// Packets that have passed it.
    pub sent_packets: u64,
    /// Packets that found its queue full.
    pub dropped_packets: u64,
    /// What is waiting now.
    pub queued_bytes: u64,
}

impl RoutedPath {
    /// Puts a token bucket filter with a drop-tail queue in front of the middle hop.
    pub fn add_bottleneck(&self, direction: Direction, kbit: u64, queue_bytes: u64) -> Result<()> {
        // A bucket of 2 ms lets a late timer catch up.
        let burst = (kbit / 4).max(1600);
        let limit = queue_bytes.max(LEAST_QUEUE_BYTES);
        self.router(direction).run(&format!(
            "tc qdisc replace dev {} root tbf rate {kbit}kbit burst {burst} limit {limit}",
            direction.interface()
        ))?;
        Ok(())
    }

    /// Undoes [`add_bottleneck`](Self::add_bottleneck).
    pub fn remove_bottleneck(&self, direction: Direction) -> Result<()> {
        let script = format!("tc qdisc delete dev {} root", direction.interface());
        self.router(direction).run(&script).map(drop)
    }

    /// The counts of this direction's bottleneck.
    pub fn bottleneck(&self, direction: Direction) -> Result<QueueCounts> {
        let script = format!("tc -json -stats qdisc show dev {}", direction.interface());
        let listing = self.router(direction).run(&script)?;
        Ok(QueueCounts {
            sent_packets: number_after(&listing, "\"packets\":")?,
            dropped_packets: number_after(&listing, "\"drops\":")?,
            queued_bytes: number_after(&listing, "\"backlog\":")?,
        })
    }
}

/// A TCP connection from a path's dialler to its listener, which sends until it is dropped.
pub struct TcpFlow {
    receiver: Host,
    port: u16,
    _ends: [Process; 2],
}

impl TcpFlow {
    /// Starts sending to `address`, with a congestion control of the kernel's, such as `cubic`.
    pub fn start(path: &RoutedPath, address: SocketAddr, congestion_control: &str) -> Result<Self> {
        let folder = TempDir::with_prefix("siding-flow-")?;
        let log = folder.path().join("log");
        let mut receiver = path.listener().command();
        let listen = format!("TCP-LISTEN:{}", address.port());
        receiver.args(["socat", "-u", &listen, "/dev/null"]);
        let mut sender = path.dialler().command();
        // The numbers are those of IPPROTO_TCP and TCP_CONGESTION.
        let choice = format!("setsockopt-string=6:13:{congestion_control}");
        let connect = format!("TCP:{address},retry=100,interval=0.1,{choice}");
        sender.args(["socat", "-u", "/dev/zero", &connect]);
        Ok(Self {
            receiver: path.listener().clone(),
            port: address.port(),
            _ends: [
                Process::start(receiver, &log)?,
                Process::start(sender, &log)?,
            ],
        })
    }

    /// The payload that has arrived in order.
    pub fn received_bytes(&self) -> Result<u64> {
        let script = format!("ss --tcp --info 'sport = :{}'", self.port);
        number_after(&self.receiver.run(&script)?, "bytes_received:")
            .context("the flow has not begun; does this kernel have its congestion control?")
    }
}

fn number_after(listing: &str, label: &str) -> Result<u64> {
    let (_, rest) = listing
        .split_once(label)
        .with_context(|| format!("no {label} in {listing}"))?;
    let end = rest.find(|c: char| !c.is_ascii_digit());
    Ok(rest[..end.unwrap_or(rest.len())].parse()?)
}
