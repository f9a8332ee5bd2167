//! Faults of the networks that crews really have.
//!
//! They come on top of the others, from threads and random numbers of their own, so the others are
//! no rarer for them. Most take no node's lock, and so meet crashes and partitions of the same node.
//! A link passes TCP only during these faults, and never while it is cut, so TCP is no way round
//! any other fault.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::prelude::*;
use siding_fleet::TcpRelay;

use super::{Fault, Victim, record_fault};
use crate::faults::clients::Clients;
use crate::faults::machines::{Machines, Route, STRICT};
use crate::parallel;

pub(super) const FAULTS: [Fault; 6] = [
    Fault::NewAddress,
    Fault::BlockedUdp,
    Fault::StrictBlockedUdp,
    Fault::BrokenTcp,
    Fault::SlowLinks,
    Fault::PausedSync,
];
/// One fault at a time for every so many nodes.
const NODES_PER_FAULT: usize = 10;
const SLOW_RATES: [u64; 3] = [16_000, 64_000, 250_000];
/// More than a handshake takes, so a relay that has passed this much has carried sync.
const HANDSHAKE_BYTES: u64 = 20_000;

/// Hurts the fleet's network for `duration`.
pub(super) fn cause(
    fleet: &Machines,
    clients: &Clients,
    faults: &[Fault],
    seed: u64,
    duration: Duration,
) -> Result<()> {
    let started = Instant::now();
    let hands = 0..fleet.machines.len().div_ceil(NODES_PER_FAULT) as u64;
    parallel::map(hands, usize::MAX, |hand| {
        let mut random = StdRng::seed_from_u64(seed ^ ((hand + 1) << 48));
        let mut pack = Vec::new();
        // The clone is made first.
        wait(&mut random, 2.0, 3.0);
        while started.elapsed() < duration && !faults.is_empty() {
            if pack.is_empty() {
                pack.extend(faults);
                pack.shuffle(&mut random);
            }
            let fault = pack.pop().expect("the pack has just been filled");
            strike(fleet, clients, fault, &mut random)?;
            wait(&mut random, 0.0, 1.0);
        }
        Ok(())
    })
    .map(drop)
}

fn strike(fleet: &Machines, clients: &Clients, fault: Fault, random: &mut StdRng) -> Result<()> {
    let node = match fault {
        Fault::StrictBlockedUdp => STRICT,
        _ => random.random_range(0..fleet.clone_index()),
    };
    if fault == Fault::PausedSync {
        // The mode is kept in the folder, which must not be copied or replaced meanwhile.
        let mut nodes = (node..fleet.clone_index()).chain(0..node);
        let free = nodes.find_map(|node| Some((node, fleet.machines[node].try_lock()?)));
        let Some((node, mut machine)) = free else {
            return Ok(());
        };
        let machine = &mut machine;
        return Victim {
            fleet,
            clients,
            node,
            machine,
            random,
        }
        .suffer(fault);
    }

    let share = if random.random() { 1.0 } else { 0.6 };
    let (mut routes, mut guards) = (Vec::new(), Vec::new());
    for route in fleet.routes_of(node) {
        if random.random_bool(share)
            && let Some(guard) = route.detour.try_lock()
        {
            routes.push(route);
            guards.push(guard);
        }
    }
    let at = clients.recorder.now();
    let has_happened = match fault {
        _ if routes.is_empty() => false,
        Fault::NewAddress => change_addresses(&routes, random),
        Fault::SlowLinks => slow_down(&routes, random),
        _ => block_udp(&routes, fault == Fault::BrokenTcp, random),
    };
    if has_happened {
        record_fault(clients, node, at, fault);
    }
    Ok(())
}

fn change_addresses(routes: &[&Route], random: &mut StdRng) -> bool {
    for _ in 0..random.random_range(1..=8) {
        let keeps_address = random.random();
        for route in routes {
            if keeps_address {
                route.link.rebind_port();
            } else {
                route.link.rebind();
            }
        }
        wait(random, 0.0, 0.8);
    }
    true
}

fn slow_down(routes: &[&Route], random: &mut StdRng) -> bool {
    let rate = SLOW_RATES[random.random_range(0..SLOW_RATES.len())];
    let queue = Duration::from_secs(random.random_range(5..=10));
    for route in routes {
        route.set_throttle(Some((rate, queue)));
    }
    wait(random, 3.0, 10.0);
    for route in routes {
        route.set_throttle(None);
    }
    true
}

/// Tells whether any link has carried sync by TCP.
fn block_udp(routes: &[&Route], breaks_tcp: bool, random: &mut StdRng) -> bool {
    // A link whose port some other program has for TCP is simply down.
    let relays = Vec::from_iter(
        routes
            .iter()
            .filter_map(|route| route.link.relay_tcp().ok()),
    );
    for route in routes {
        route.link.block_udp(true);
    }
    wait(random, 2.0, 5.0);
    if breaks_tcp {
        for _ in 0..random.random_range(1..=2) {
            let mishap = if random.random() {
                TcpRelay::hang
            } else {
                TcpRelay::reset
            };
            relays.iter().for_each(mishap);
            wait(random, 0.5, 4.0);
        }
    }
    for route in routes {
        route.link.block_udp(false);
    }
    // Some nodes go back to UDP by themselves, and the rest when TCP is taken away.
    wait(random, 0.0, 4.0);
    relays.iter().any(|relay| relay.bytes() > HANDSHAKE_BYTES)
}

impl Victim<'_> {
    pub(super) fn pause_sync(&mut self) -> Result<bool> {
        let (clients, node) = (self.clients, self.node);
        // One that is still catching up can be neither paused nor resumed.
        if clients.connect(node).is_none() {
            return Ok(false);
        }
        let is_paused = clients.run(node, "SELECT siding.set_sync_mode('paused')");
        self.wait(0.0, 4.0);
        if self.random.random_bool(0.3) {
            self.crash(false)?;
        }
        self.resume_sync().map(|()| is_paused)
    }

    /// Sets the node's sync mode to `all` again.
    pub(super) fn resume_sync(&mut self) -> Result<()> {
        let (clients, node) = (self.clients, self.node);
        // Even a call that seemed to fail may have taken effect. The node may also restart itself,
        // after a fault before this one, and nothing else starts it while we hold its lock.
        let started = Instant::now();
        while !clients.run(node, "SELECT siding.set_sync_mode('all')") {
            if super::record_exit(clients, node, self.machine)? {
                self.machine.node.respawn()?;
            }
            if started.elapsed() > super::PATIENCE {
                let name = &self.fleet.members[node].name;
                self.record(super::Event::Stuck(format!(
                    "{name} cannot resume its sync"
                )));
                break;
            }
            self.wait(0.1, 0.2);
        }
        Ok(())
    }
}

fn wait(random: &mut StdRng, least_seconds: f64, most_seconds: f64) {
    let seconds = random.random_range(least_seconds..most_seconds);
    thread::sleep(Duration::from_secs_f64(seconds));
}
