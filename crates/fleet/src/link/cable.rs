//! A cable between two network namespaces that is as slow and lossy as a [`Profile`] says.
//!
//! A [`Link`](super::Link) passes UDP only. This passes IP, so the kernel's own TCP meets the delay,
//! the queue and the loss. netem would do the same, but many kernels lack it. Each end is a TUN
//! device, whose packets `socat` hands to this process over a socket pair.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram as StdDatagram;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::net::UnixDatagram;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::model::{HEADER_BYTES, Model};
use super::{Direction, PACKET_BUFFER, Profile, RUNTIME, Shared, Traffic};
use crate::namespace::Host;
use crate::process::{Process, wait_until};

/// Only a failure takes this long.
const PATIENCE: Duration = Duration::from_secs(120);

/// An emulated cable. It is pulled out when dropped.
///
/// Rates and counts leave out 28 bytes of each packet, so that they are UDP payload, as a `Link`'s
/// are. TCP pays for its longer header.
pub struct ShapedCable {
    shared: Arc<Shared>,
    _relays: JoinSet<()>,
    _ends: [Process; 2],
}

impl ShapedCable {
    /// Joins two hosts by new interfaces of the given names. [`Direction::Up`] is from the first.
    pub fn connect(ends: [(&Host, &str); 2], profile: Profile, seed: u64) -> Result<Self> {
        let _runtime = RUNTIME.enter();
        let shared = Arc::new(Shared {
            started: Instant::now(),
            model: Mutex::new(Model::new(profile, seed)),
        });
        let (first, first_socket) = open_end(ends[0])?;
        let (second, second_socket) = open_end(ends[1])?;
        let mut relays = JoinSet::new();
        for (direction, from, to) in [
            (Direction::Up, &first_socket, &second_socket),
            (Direction::Down, &second_socket, &first_socket),
        ] {
            // The model's queue bounds what enters the channel.
            let (sender, under_way) = mpsc::unbounded_channel();
            relays.spawn(take(shared.clone(), direction, from.clone(), sender));
            relays.spawn(deliver(shared.clone(), direction, under_way, to.clone()));
        }
        Ok(Self {
            shared,
            _relays: relays,
            _ends: [first, second],
        })
    }

    /// Loses every packet from now on, those under way included.
    pub fn cut(&self) {
        let mut model = self.shared.model.lock();
        model.cut(Direction::Up);
        model.cut(Direction::Down);
    }

    /// Undoes a cut.
    pub fn heal(&self) {
        self.shared.model.lock().heal(self.shared.started.elapsed());
    }

    /// Changes how the cable treats packets from now on.
    pub fn set_profile(&self, profile: Profile) {
        let now = self.shared.started.elapsed();
        self.shared.model.lock().set_profile(now, profile);
    }

    /// What has gone one way since the cable was connected or last reset.
    pub fn traffic(&self, direction: Direction) -> Traffic {
        self.shared.model.lock().traffic(direction)
    }

    /// Starts counting from zero.
    pub fn reset_traffic(&self) {
        self.shared.model.lock().reset_traffic();
    }
}

/// Makes the interface, and returns the socket at which its packets come and go.
fn open_end((host, name): (&Host, &str)) -> Result<(Process, Arc<UnixDatagram>)> {
    let (ours, theirs) = StdDatagram::pair()?;
    let mut socat = host.command();
    socat.args([
        "socat",
        &format!("TUN,tun-name={name},iff-no-pi,iff-up"),
        "FD:0",
    ]);
    let folder = TempDir::with_prefix("siding-cable-")?;
    let log = folder.path().join("log");
    let mut socat = Process::start_with_input(socat, OwnedFd::from(theirs).into(), &log)?;
    wait_until("the TUN device is up", PATIENCE, || {
        ensure!(
            socat.exit_status()?.is_none(),
            "could not make a TUN device: {}",
            std::fs::read_to_string(&log)?
        );
        let listing = host.run(&format!("ip link show dev {name} up"));
        Ok(listing.is_ok_and(|listing| !listing.is_empty()))
    })?;
    // Room for a sender's burst, so that only the model drops packets.
    host.run(&format!("ip link set dev {name} txqueuelen 10000"))?;
    ours.set_nonblocking(true)?;
    Ok((socat, Arc::new(UnixDatagram::from_std(ours)?)))
}

type Packet = (Instant, Vec<u8>);

async fn take(
    shared: Arc<Shared>,
    direction: Direction,
    from: Arc<UnixDatagram>,
    under_way: mpsc::UnboundedSender<Packet>,
) {
    let mut buffer = [0; PACKET_BUFFER];
    while let Ok(size) = from.recv(&mut buffer).await {
        let (now, payload) = (shared.started.elapsed(), size.saturating_sub(HEADER_BYTES));
        if let Some(arrival) = shared.model.lock().send(now, direction, payload) {
            _ = under_way.send((shared.started + arrival, buffer[..size].to_vec()));
        }
    }
}

async fn deliver(
    shared: Arc<Shared>,
    direction: Direction,
    mut under_way: mpsc::UnboundedReceiver<Packet>,
    to: Arc<UnixDatagram>,
) {
    while let Some((arrival, packet)) = under_way.recv().await {
        // Even a sleep that is already due waits for the timer's next millisecond.
        if arrival > Instant::now() {
            tokio::time::sleep_until(arrival).await;
        }
        let now = shared.started.elapsed();
        let is_up = shared.model.lock().is_up(now, direction);
        if is_up {
            _ = to.send(&packet).await;
        }
    }
}
