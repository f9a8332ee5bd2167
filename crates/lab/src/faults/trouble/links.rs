//! Faults of a node's links.

use anyhow::Result;
use rand::prelude::*;
use siding_fleet::{Direction, Profile};

use super::Victim;
use crate::faults::Fault;
use crate::faults::machines::ORIGINAL;
use crate::faults::writer::Work;
use crate::parallel;

/// Each is large enough to be offered and staged, and so to be relayed.
const BACKLOG_ROWS: [u32; 3] = [3_000, 8_000, 20_000];
/// IPv6's least, a mobile network's, WireGuard's, PPPoE's and Ethernet's.
const MTUS: [u16; 5] = [1280, 1358, 1420, 1492, 1500];

impl Victim<'_> {
    pub(super) fn spoil_links(&mut self, fault: Fault) -> bool {
        let share = if self.random.random() { 1.0 } else { 0.6 };
        let routes = Vec::from_iter(
            self.fleet
                .routes_of(self.node)
                .filter(|_| self.random.random_bool(share)),
        );
        let profile =
            [Profile::POOR, Profile::AWFUL, Profile::FLAPPING][self.random.random_range(0..3)];
        for route in &routes {
            match fault {
                Fault::Partition => route.link.cut(),
                Fault::OneWay => route.link.cut_one_way(if self.random.random() {
                    Direction::Up
                } else {
                    Direction::Down
                }),
                _ => route.set_profile(profile),
            }
        }
        self.wait(1.0, 8.0);
        for route in &routes {
            route.heal();
            route.set_profile(Profile::PERFECT);
        }
        !routes.is_empty()
    }

    /// Nothing undoes this at the end of the run, so the nodes must agree over what it leaves.
    pub(super) fn change_mtus(&mut self) -> bool {
        let routes = Vec::from_iter(self.fleet.routes_of(self.node));
        for route in &routes {
            for direction in [Direction::Up, Direction::Down] {
                let mtu = MTUS[self.random.random_range(0..MTUS.len())];
                route.link.set_mtu(direction, mtu);
            }
        }
        !routes.is_empty()
    }

    pub(super) fn cut_one_link(&mut self) -> bool {
        let Some(route) = self.fleet.routes_of(self.node).choose(self.random) else {
            return false;
        };
        // The peer may well store the transactions that are about to be refused.
        route.link.cut_one_way(if self.random.random() {
            Direction::Up
        } else {
            Direction::Down
        });
        self.wait(4.0, 6.0);
        route.heal();
        true
    }

    pub(super) fn set_offline(&self, is_offline: bool) {
        self.fleet.routes_of(self.node).for_each(|route| {
            if is_offline {
                route.link.cut()
            } else {
                route.heal()
            }
        });
    }

    /// Its crew are the tablets of one of its regions that nothing else is hurting.
    pub(super) fn return_with_crew(&mut self) -> Result<bool> {
        let (fleet, clients) = (self.fleet, self.clients);
        let region = *fleet.members[self.node]
            .regions
            .choose(self.random)
            .expect("a node holds some region");
        let mates =
            (ORIGINAL..fleet.members.len()).filter(|node| fleet.members[*node].holds(region));
        let mates =
            Vec::from_iter(mates.filter_map(|node| Some((node, fleet.machines[node].try_lock()?))));
        let crew = Vec::from_iter(mates.iter().map(|(node, _)| *node).chain([self.node]));
        let routes = Vec::from_iter(crew.iter().flat_map(|node| fleet.routes_of(*node)));
        routes.iter().for_each(|route| route.link.cut());
        let workers = Vec::from_iter(
            crew.iter()
                .map(|node| (*node, StdRng::from_rng(self.random))),
        );
        let commits = parallel::map(workers, usize::MAX, |(node, mut random)| {
            let rows = BACKLOG_ROWS[random.random_range(0..BACKLOG_ROWS.len())];
            Ok(clients.write(node, &mut None, &mut random, Work::Backlog(region, rows)))
        })?;
        // Connections that are still alive would wake one by one.
        self.wait(0.0, 8.0);
        routes.iter().for_each(|route| route.heal());
        Ok(commits
            .into_iter()
            .filter(|is_committed| *is_committed)
            .count()
            > 1)
    }
}
