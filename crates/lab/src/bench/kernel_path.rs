//! `return --kernel`: the nodes are in network namespaces, and the kernel's routers, NAT and
//! firewall stand between them. The emulator supplies only the link's rate, delay and loss.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use siding_fleet::{Direction, Family, Hop, Host, Profile, RoutedPath, Traffic, wait_until};

use super::site::{self, Site};
use super::{Options, PATIENCE};

const DIRECTIONS: [Direction; 2] = [Direction::Up, Direction::Down];
/// Well under what a changed row takes, so that a fault strikes before the transfer is over.
const HALF_A_ROW_BYTES: u64 = 6;
const OUTAGE: Duration = Duration::from_secs(3);

/// What the kernel's path is like, or what happens to it once about half of the week has been sent.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum PathFault {
    /// Nothing: IPv4, with an MTU of 1500.
    None,
    /// The path is IPv6.
    Ipv6,
    /// A hop in the middle has an MTU of 1280.
    Mtu1280,
    /// A hop in the middle has an MTU of 1420.
    Mtu1420,
    /// The routers do not report packets that are too large.
    NoIcmp,
    /// Half way, the MTU in the middle falls to 1280.
    Narrowing,
    /// A NAT forgets its mappings half way, and again 3 s later.
    NatFlush,
    /// Half way the link is down for 3 s, and a NAT's mappings lapse after 1.
    NatLapse,
    /// nftables drops another 5% of the packets.
    Loss,
    /// UDP is dropped.
    BlockedUdp,
    /// UDP beyond 1 Mbit/s is dropped, with no queue.
    LimitedUdp,
    /// From half way, a firewall answers UDP with ICMP errors.
    RejectedUdp,
    /// Half way, a firewall answers everything with ICMP errors and resets for 3 s.
    Rejection,
    /// Half way, the tablet's own firewall makes its sends fail for 3 s.
    OwnFirewall,
    /// Half way, the tablet's interface goes down for 3 s, and comes back with another address.
    NewAddress,
}

impl PathFault {
    fn strikes_half_way(self) -> bool {
        use PathFault::*;
        !matches!(
            self,
            None | Ipv6 | Mtu1280 | Mtu1420 | NoIcmp | Loss | BlockedUdp | LimitedUdp
        )
    }
}

pub(super) struct KernelPath {
    path: RoutedPath,
    family: Family,
    faults: Vec<PathFault>,
}

impl KernelPath {
    /// Starts the site's depot and tablet again at the two ends of a path, which is cut.
    pub(super) fn enter(
        site: &mut Site,
        options: &Options,
        link: Profile,
        faults: &[PathFault],
    ) -> Result<Self> {
        let is_ipv6 = faults.contains(&PathFault::Ipv6);
        let kernel = Self {
            path: RoutedPath::shaped(link, options.seed)?,
            family: if is_ipv6 { Family::V6 } else { Family::V4 },
            faults: faults.to_vec(),
        };
        let path = &kernel.path;
        path.cable().cut();
        for fault in faults {
            kernel.prepare(*fault)?;
        }

        let tablet = &mut site.tablets[0];
        tablet.node.stop()?;
        site.depot.stop()?;
        site.depot = site::pin_depot(options, site::depot_settings(&site.fleet, 0), 0)
            .on(path.listener())
            .reachable_at(path.listener_address(kernel.family))
            .start()?;
        tablet.node = site::pin_tablet(options, site::tablet_settings(&site.fleet, 0), 1, 0)
            .on(path.dialler())
            .peer(site.depot.sync_address())
            .start()?;
        Ok(kernel)
    }

    /// Brings the link up, and causes the faults while `wait` waits for the tablet's `rows`. Returns
    /// what that returns, and what went up and down meanwhile.
    pub(super) fn carry<T>(
        &self,
        rows: u64,
        wait: impl FnOnce() -> Result<T>,
    ) -> Result<(T, [Traffic; 2])> {
        let (cable, half) = (self.path.cable(), rows * HALF_A_ROW_BYTES);
        let strikes = self.faults.iter().any(|fault| fault.strikes_half_way());
        if strikes {
            // The transfer cannot end before the faults have begun, however late their thread runs.
            let hold = format!("hook forward priority 0; oifname up quota over {half} bytes drop");
            add_chain(self.path.router(Direction::Down), "hold", &hold)?;
        }
        cable.reset_traffic();
        cable.heal();
        let is_over = AtomicBool::new(false);
        let strike_half_way = || {
            if !strikes {
                return Ok(());
            }
            let is_half_sent = || cable.traffic(Direction::Up).bytes >= half;
            wait_until("half is sent", PATIENCE, || {
                Ok(is_half_sent() || is_over.load(Relaxed))
            })?;
            let begun = self.faults.iter().try_for_each(|fault| self.begin(*fault));
            remove_chain(self.path.router(Direction::Down), "hold")?;
            begun?;
            ensure!(is_half_sent(), "the return was over before its faults");
            thread::sleep(OUTAGE);
            self.faults.iter().try_for_each(|fault| self.end(*fault))
        };
        thread::scope(|scope| {
            let faults = scope.spawn(strike_half_way);
            let outcome = wait();
            let traffic = DIRECTIONS.map(|direction| cable.traffic(direction));
            is_over.store(true, Relaxed);
            let struck = faults.join().expect("a fault panicked");
            let outcome = outcome?;
            struck.map(|()| (outcome, traffic))
        })
    }

    fn prepare(&self, fault: PathFault) -> Result<()> {
        let path = &self.path;
        match fault {
            PathFault::Mtu1280 => path.set_mtu(Hop::Middle, 1280),
            PathFault::Mtu1420 => path.set_mtu(Hop::Middle, 1420),
            PathFault::NoIcmp => path.block_icmp(),
            PathFault::NatFlush => path.translate(Duration::from_secs(30)),
            PathFault::NatLapse => path.translate(Duration::from_secs(1)),
            PathFault::Loss => self.add_rule("numgen random mod 100 < 5 drop"),
            PathFault::BlockedUdp => self.add_rule("meta l4proto udp drop"),
            PathFault::LimitedUdp => {
                self.add_rule("meta l4proto udp limit rate over 122 kbytes/second drop")
            }
            _ => Ok(()),
        }
    }

    fn begin(&self, fault: PathFault) -> Result<()> {
        let (path, router) = (&self.path, self.path.router(Direction::Up));
        match fault {
            PathFault::Narrowing => path.set_mtu(Hop::Middle, 1280),
            PathFault::NatFlush => path.forget_translations(),
            // This comes before the NAT, so that nothing keeps its mappings alive.
            PathFault::NatLapse => {
                add_chain(router, "lapse", "hook prerouting priority raw; policy drop")
            }
            PathFault::RejectedUdp => self.add_rule("meta l4proto udp reject"),
            PathFault::Rejection => {
                let rules = "hook forward priority 0; meta l4proto tcp reject with tcp reset; \
                             reject with icmpx admin-prohibited";
                add_chain(router, "rejection", rules)
            }
            PathFault::OwnFirewall => add_chain(
                path.dialler(),
                "own",
                "hook output priority 0; oifname up drop",
            ),
            PathFault::NewAddress => path.dialler().run("ip link set dev up down").map(drop),
            _ => Ok(()),
        }
    }

    fn end(&self, fault: PathFault) -> Result<()> {
        let (path, router) = (&self.path, self.path.router(Direction::Up));
        match fault {
            PathFault::NatFlush => path.forget_translations(),
            PathFault::NatLapse => remove_chain(router, "lapse"),
            PathFault::Rejection => remove_chain(router, "rejection"),
            PathFault::OwnFirewall => remove_chain(path.dialler(), "own"),
            PathFault::NewAddress => {
                path.dialler().run("ip link set dev up up")?;
                path.renumber_dialler(self.family, 1).map(drop)
            }
            _ => Ok(()),
        }
    }

    fn add_rule(&self, rule: &str) -> Result<()> {
        for direction in DIRECTIONS {
            self.path.add_rule(direction, rule)?;
        }
        Ok(())
    }
}

/// Gives a host a chain of filter rules, in a table of its own.
fn add_chain(host: &Host, name: &str, chain: &str) -> Result<()> {
    let table = format!("table inet {name} {{ chain {name} {{ type filter {chain}; }}; }}");
    host.run(&format!("nft '{table}'")).map(drop)
}

fn remove_chain(host: &Host, name: &str) -> Result<()> {
    host.run(&format!("nft delete table inet {name}")).map(drop)
}
