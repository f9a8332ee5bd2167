//! Two hosts with two routers between them, on IPv4 and IPv6.
//!
//! ```text
//!           Hop::First           Hop::Middle           Hop::Last
//! dialler -------------- router -------------- router -------------- listener
//!         up        down        up        down        up        down
//! ```
//!
//! Each interface is named after the [`Direction`] in which it sends. Hop `n`, counted from 0, is
//! `192.0.2.(4n)/30` and `2001:db8:n::/64`, and its ends are the first and second address of each.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use anyhow::{Context, Result};

use super::Host;
use crate::{Direction, Profile, ShapedCable};

impl Direction {
    /// The name of the interfaces that send this way.
    pub(super) fn interface(self) -> &'static str {
        match self {
            Direction::Up => "up",
            Direction::Down => "down",
        }
    }
}

/// A version of IP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    /// IPv4.
    V4,
    /// IPv6.
    V6,
}

/// One of a path's three cables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hop {
    /// The dialler's own.
    First,
    /// Between the routers, so that neither host can see its MTU.
    Middle,
    /// The listener's own.
    Last,
}

/// A path whose hops start with an MTU of 1500, and lose nothing.
pub struct RoutedPath {
    /// From the dialler to the listener.
    hosts: [Host; 4],
    /// The middle hop, if that is emulated.
    cable: Option<ShapedCable>,
}

impl RoutedPath {
    /// Builds the hosts, their cables and their routes.
    pub fn new() -> Result<Self> {
        Self::build(None)
    }

    /// The same, with a middle hop that is as slow and lossy as `profile` says.
    pub fn shaped(profile: Profile, seed: u64) -> Result<Self> {
        Self::build(Some((profile, seed)))
    }

    fn build(shape: Option<(Profile, u64)>) -> Result<Self> {
        let first = Host::new()?;
        let hosts = [
            first.clone(),
            first.sibling()?,
            first.sibling()?,
            first.sibling()?,
        ];
        let mut cable = None;
        for hop in 0..3 {
            match shape {
                Some((profile, seed)) if hop == Hop::Middle as usize => {
                    let ends = [(&hosts[hop], "up"), (&hosts[hop + 1], "down")];
                    cable = Some(ShapedCable::connect(ends, profile, seed)?);
                }
                _ => hosts[hop].connect("up", &hosts[hop + 1], "down")?,
            }
            for (end, name) in [(0, "up"), (1, "down")] {
                hosts[hop + end].run(&format!(
                    "ip address add {}/30 dev {name}; ip address add {}/64 dev {name}",
                    address(Family::V4, hop, end),
                    address(Family::V6, hop, end)
                ))?;
            }
        }
        for family in [Family::V4, Family::V6] {
            // Each host's neighbour towards the other half of the path, as a hop and an end of it.
            for (host, (hop, end)) in hosts.iter().zip([(0, 1), (1, 1), (1, 0), (2, 0)]) {
                host.run(&format!(
                    "ip route add default via {}",
                    address(family, hop, end)
                ))?;
            }
        }
        for router in &hosts[1..=2] {
            router.run(
                "echo 1 > /proc/sys/net/ipv4/ip_forward
                 echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
                 nft add table inet path
                 nft 'add chain inet path forward { type filter hook forward priority 0; }'
                 nft 'add chain inet path output { type filter hook output priority 0; }'",
            )?;
        }
        Ok(Self { hosts, cable })
    }

    /// The host at the start of the path.
    pub fn dialler(&self) -> &Host {
        &self.hosts[0]
    }

    /// The host at its end.
    pub fn listener(&self) -> &Host {
        &self.hosts[3]
    }

    /// The middle hop of a path that is [`shaped`](Self::shaped).
    pub fn cable(&self) -> &ShapedCable {
        self.cable.as_ref().expect("the path should be shaped")
    }

    /// Where the dialler reaches the [`router`](Self::router) of this direction.
    pub fn router_address(&self, direction: Direction, family: Family) -> IpAddr {
        match direction {
            Direction::Up => address(family, 0, 1),
            Direction::Down => address(family, 1, 1),
        }
    }

    /// Where the dialler reaches the listener.
    pub fn listener_address(&self, family: Family) -> IpAddr {
        address(family, 2, 1)
    }

    /// Sets the MTU of both ends of a hop.
    pub fn set_mtu(&self, hop: Hop, mtu: u16) -> Result<()> {
        self.hosts[hop as usize].run(&format!("ip link set dev up mtu {mtu}"))?;
        self.hosts[hop as usize + 1].run(&format!("ip link set dev down mtu {mtu}"))?;
        Ok(())
    }

    /// Sets the MTU of the middle hop in one direction only, as when the two take different routes.
    pub fn set_mtu_one_way(&self, direction: Direction, mtu: u16) -> Result<()> {
        let far_end = match direction {
            Direction::Up => 1,
            Direction::Down => 0,
        };
        for family in [Family::V4, Family::V6] {
            let next = address(family, 1, far_end);
            self.router(direction).run(&format!(
                "ip route replace default via {next} mtu lock {mtu}"
            ))?;
        }
        Ok(())
    }

    /// Keeps the routers from saying that a packet was too large, which makes the path a black hole.
    pub fn block_icmp(&self) -> Result<()> {
        for router in &self.hosts[1..=2] {
            router.run(
                "nft add rule inet path output icmp type destination-unreachable drop
                 nft add rule inet path output icmpv6 type packet-too-big drop",
            )?;
        }
        Ok(())
    }

    /// Adds an nftables rule, such as `numgen random mod 100 < 5 drop`, for the packets that enter
    /// the middle hop in one direction.
    pub fn add_rule(&self, direction: Direction, rule: &str) -> Result<()> {
        self.router(direction)
            .run(&format!("nft '{}'", adding(direction, rule)))?;
        Ok(())
    }

    /// Makes `rule` the only one of its direction, in one step.
    pub fn replace_rules(&self, direction: Direction, rule: &str) -> Result<()> {
        let script = format!(
            "nft 'flush chain inet path forward; {}'",
            adding(direction, rule)
        );
        self.router(direction).run(&script)?;
        Ok(())
    }

    /// Removes the rules of one direction.
    pub fn clear_rules(&self, direction: Direction) -> Result<()> {
        self.router(direction)
            .run("nft flush chain inet path forward")?;
        Ok(())
    }

    /// How many packets have reached the first `counter` in the rules of one direction.
    pub fn counted_packets(&self, direction: Direction) -> Result<u64> {
        self.counted(direction, "packets")
    }

    /// The bytes of those packets, with their IP headers.
    pub fn counted_bytes(&self, direction: Direction) -> Result<u64> {
        self.counted(direction, "bytes")
    }

    fn counted(&self, direction: Direction, unit: &str) -> Result<u64> {
        let rules = self
            .router(direction)
            .run("nft list chain inet path forward")?;
        let (_, counter) = rules.split_once("counter ").context("no rule counts")?;
        let mut words = counter.split_whitespace().skip_while(|word| *word != unit);
        Ok(words.nth(1).context("nft's listing has changed")?.parse()?)
    }

    /// Gives the dialler another address in place of the one that it has, and returns it.
    pub fn renumber_dialler(&self, family: Family, number: u8) -> Result<IpAddr> {
        let (new, version): (IpAddr, _) = match family {
            Family::V4 => (Ipv4Addr::new(198, 51, 100, number).into(), "-4"),
            Family::V6 => (
                Ipv6Addr::new(0x2001, 0xdb8, 0xff, 0, 0, 0, 0, number.into()).into(),
                "-6",
            ),
        };
        let gateway = address(family, 0, 1);
        self.hosts[1].run(&format!("ip route replace {new} dev down"))?;
        self.hosts[0].run(&format!(
            "ip {version} address flush dev up scope global
             ip address add {new} dev up
             ip route replace {gateway} dev up
             ip route replace default via {gateway}"
        ))?;
        Ok(new)
    }

    /// Makes the first router a NAT for UDP on IPv4, which forgets its bindings and makes the next
    /// at `port`.
    pub fn translate_to_port(&self, port: u16) -> Result<()> {
        let own = address(Family::V4, 1, 0);
        // The kernel drops the bindings of an address that is taken away.
        self.hosts[1].run(&format!(
            "nft 'add table ip nat
                  add chain ip nat out {{ type nat hook postrouting priority 100; }}
                  flush chain ip nat out
                  add rule ip nat out oifname up meta l4proto udp masquerade to :{port}'
             ip address del {own}/30 dev up
             ip address add {own}/30 dev up
             ip route replace default via {}",
            address(Family::V4, 1, 1)
        ))?;
        Ok(())
    }

    /// Makes the first router a NAT for both families, which picks its ports at random. A mapping
    /// for UDP lapses after this long without a packet.
    pub fn translate(&self, lapse: Duration) -> Result<()> {
        let seconds = lapse.as_secs();
        self.hosts[1].run(&format!(
            "nft 'add table inet nat
                  add chain inet nat out {{ type nat hook postrouting priority 100; }}
                  add rule inet nat out oifname up masquerade fully-random'
             echo {seconds} > /proc/sys/net/netfilter/nf_conntrack_udp_timeout
             echo {seconds} > /proc/sys/net/netfilter/nf_conntrack_udp_timeout_stream"
        ))?;
        Ok(())
    }

    /// Makes that NAT forget its mappings, as a router that restarts does.
    pub fn forget_translations(&self) -> Result<()> {
        self.hosts[1].run("conntrack --flush").map(drop)
    }

    /// The router that sends into the middle hop in this direction.
    pub fn router(&self, direction: Direction) -> &Host {
        match direction {
            Direction::Up => &self.hosts[1],
            Direction::Down => &self.hosts[2],
        }
    }
}

/// The command of nftables that adds a rule for one direction.
fn adding(direction: Direction, rule: &str) -> String {
    let interface = direction.interface();
    format!("add rule inet path forward oifname {interface} {rule}")
}

/// `end` is 0 for the end of the hop that is nearer to the dialler, and 1 for the other.
fn address(family: Family, hop: usize, end: usize) -> IpAddr {
    match family {
        Family::V4 => Ipv4Addr::new(192, 0, 2, (4 * hop + end + 1) as u8).into(),
        Family::V6 => Ipv6Addr::new(0x2001, 0xdb8, hop as u16, 0, 0, 0, 0, end as u16 + 1).into(),
    }
}
