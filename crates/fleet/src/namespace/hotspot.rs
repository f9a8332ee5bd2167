//! One local network with no router, as when tablets share a hotspot in a tunnel.

use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result};

use super::Host;

/// A bridge that hosts are plugged into. Each host's interface to it is called `wlan0`.
pub struct Hotspot {
    bridge: Host,
    ports: AtomicUsize,
}

impl Hotspot {
    /// A hotspot that nobody has joined.
    pub fn new() -> Result<Self> {
        let bridge = Host::new()?;
        // With snooping, multicast would depend on a querier, which a tunnel lacks.
        bridge.run(
            "ip link add name hotspot type bridge mcast_snooping 0
             ip link set dev hotspot up",
        )?;
        Ok(Self {
            bridge,
            ports: AtomicUsize::new(0),
        })
    }

    /// A new host on the hotspot, with this address and prefix, or with only IPv6's link-local one.
    pub fn add_host(&self, address: Option<&str>) -> Result<Host> {
        let host = self.bridge.sibling()?;
        let port = format!("port{}", self.ports.fetch_add(1, Ordering::Relaxed));
        host.connect("wlan0", &self.bridge, &port)?;
        self.bridge
            .run(&format!("ip link set dev {port} master hotspot"))?;
        if let Some(address) = address {
            host.run(&format!("ip address add {address} dev wlan0"))?;
        }
        Ok(host)
    }

    /// Stops or starts passing packets. No host is told: their interfaces stay up.
    pub fn set_passing(&self, is_passing: bool) -> Result<()> {
        let state = if is_passing { "up" } else { "down" };
        self.bridge
            .run(&format!("ip link set dev hotspot {state}"))?;
        Ok(())
    }

    /// How many bytes a host has sent to the hotspot, with all headers.
    pub fn bytes_sent_by(&self, host: &Host) -> Result<u64> {
        let table = host.run("cat /proc/net/dev")?;
        let (_, counts) = table
            .split_once("wlan0:")
            .context("the host has no wlan0")?;
        let sent = counts.split_whitespace().nth(8);
        Ok(sent.context("the kernel's table has changed")?.parse()?)
    }
}
