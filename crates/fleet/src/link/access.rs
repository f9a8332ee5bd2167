//! One node's only way to a set of addresses that it may call unasked, such as advertised ones.
//!
//! Such an address is the same for every caller, so a caller cannot be given a link's own. Each link instead has a
//! socket at that address which is connected to its caller's, and the kernel gives it that caller's packets alone.

use std::collections::HashSet;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};
use tokio::net::UdpSocket;
use tokio::time::Instant;

use super::{Direction, Link, Model, Profile, RUNTIME, SOCKET_BUFFER};
use crate::process::wait_until;

const PATIENCE: Duration = Duration::from_secs(600);

/// A loopback address that nodes call, and where its packets are to go.
#[derive(Clone, Copy)]
pub struct Alias {
    pub called: SocketAddr,
    pub target: SocketAddr,
}

/// A link to each alias, all on one wire. It serves one run of its node, and starts cut.
pub struct Access(Vec<Link>);

impl Access {
    /// For the node with this process id, which may still be starting.
    pub fn open(process: u32, aliases: &[Alias], profile: Profile, seed: u64) -> Result<Self> {
        let _runtime = RUNTIME.enter();
        let mut port = None;
        wait_until("the node has a socket to call from", PATIENCE, || {
            port = dialling_port(process)?;
            Ok(port.is_some())
        })?;
        let caller = SocketAddr::from((Ipv4Addr::LOCALHOST, port.expect("it was waited for")));
        let (wire, started) = (Model::new(profile, seed), Instant::now());
        let mut links = Vec::new();
        for (number, alias) in (0..).zip(aliases) {
            let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
            let front =
                rustix::net::socket_with(AddressFamily::INET, SocketType::DGRAM, flags, None)?;
            sockopt::set_socket_reuseaddr(&front, true)?;
            sockopt::set_socket_recv_buffer_size(&front, SOCKET_BUFFER)?;
            rustix::net::bind(&front, &alias.called)?;
            let front = std::net::UdpSocket::from(front);
            front.connect(caller)?;
            // Until now it took the packets of any caller that has no link.
            while front.recv(&mut [0]).is_ok() {}

            let mut model = wire.beside(seed ^ (number << 48));
            model.cut(Direction::Up);
            model.cut(Direction::Down);
            let front = Arc::new(UdpSocket::from_std(front)?);
            links.push(Link::open_at(front, alias.target, started, model)?);
        }
        Ok(Self(links))
    }

    pub fn heal(&self) {
        self.0.iter().for_each(Link::heal);
    }

    pub fn set_profile(&self, profile: Profile) {
        for link in &self.0 {
            link.set_profile(profile);
        }
    }

    /// What has gone one way, to or from all aliases.
    pub fn bytes(&self, direction: Direction) -> u64 {
        self.0.iter().map(|it| it.traffic(direction).bytes).sum()
    }
}

/// A node calls from its one UDP socket that is bound to no particular address.
fn dialling_port(process: u32) -> Result<Option<u16>> {
    let files = fs::read_dir(format!("/proc/{process}/fd"))?.flatten();
    let files: HashSet<_> = files.flat_map(|it| fs::read_link(it.path())).collect();
    for table in ["/proc/net/udp6", "/proc/net/udp"] {
        for line in fs::read_to_string(table).unwrap_or_default().lines() {
            let fields = Vec::from_iter(line.split_whitespace());
            if let Some((address, port)) = fields[1].split_once(':')
                && address.bytes().all(|digit| digit == b'0')
                && files.contains(Path::new(&format!("socket:[{}]", fields[9])))
            {
                return Ok(Some(u16::from_str_radix(port, 16)?));
            }
        }
    }
    Ok(None)
}
