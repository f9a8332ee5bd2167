//! The fleet that a run hurts.
//!
//! ```text
//!               strict ----.                 Every depot is linked to every other, and a tablet to one or two, and some to a mate.
//!                 |         \                Depot 2 is the one that may lose its folder.
//!   tablets -- depot-0 -- depot-1 -- tablets
//!                  \       /                 The last node starts late, from a copy of the first tablet's folder.
//!                   depot-2 -- tablets
//! ```

use std::path::Path;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use siding_fleet::{Fleet, Link, Node, Profile};

use super::hardware::{self, Hardware};
use super::record::{Member, REGIONS};

const DEPOTS: usize = 3;
pub const LOSABLE_DEPOT: usize = 2;
pub const STRICT: usize = DEPOTS;
/// The tablet that is cloned.
pub const ORIGINAL: usize = STRICT + 1;
/// The depots, the strict node, two tablets and the clone.
pub const NODES_MIN: usize = ORIGINAL + 3;

pub struct Machine {
    pub node: Node,
    pub hardware: Hardware,
    /// Whether a file was damaged, which the node may not have come across yet.
    pub is_damaged: bool,
}

/// A link from the node that dials to its peer.
pub struct Route {
    pub from: usize,
    pub to: usize,
    pub link: Link,
    /// While this is true the link stays cut, whatever faults end at its other side.
    is_barred: Mutex<bool>,
}

impl Route {
    pub fn heal(&self) {
        let is_barred = self.is_barred.lock();
        if !*is_barred {
            self.link.heal();
        }
    }

    pub fn set_barred(&self, is_barred: bool) {
        let mut state = self.is_barred.lock();
        *state = is_barred;
        if is_barred { self.link.cut() } else { self.link.heal() }
    }
}

pub struct Machines {
    pub members: Vec<Member>,
    /// Whoever holds a machine's lock is hurting it, and leaves it running.
    pub machines: Vec<Mutex<Machine>>,
    pub routes: Vec<Route>,
}

impl Machines {
    /// Starts all but the clone.
    pub fn start(binary: &Path, folder: &Path, count: usize, seed: u64) -> Result<Self> {
        ensure!(count >= NODES_MIN, "a run needs at least {NODES_MIN} nodes");
        let (fleet, library) = (Fleet::at(binary, folder)?, hardware::build_library(folder)?);
        let mut all = Self { members: Vec::new(), machines: Vec::new(), routes: Vec::new() };
        for index in 0..count {
            let is_clone = index == count - 1;
            let (mut member, peers) = plan(if is_clone { ORIGINAL } else { index });
            if is_clone {
                member.name = "clone".into();
            }
            let node = fleet.node(&member.name).arguments(["--cache-mb", "32"]);
            let (hardware, mut node) = Hardware::install(&library, &folder.join(&member.name), node)?;
            for to in peers {
                let address = all.machines[to].lock().node.sync_address();
                let link = Link::start(address, Profile::PERFECT, seed ^ all.routes.len() as u64)?;
                node = node.peer(link.address());
                all.routes.push(Route { from: index, to, link, is_barred: false.into() });
            }
            if index >= STRICT && (is_clone || !has_mate(index)) {
                node = node.dial_only().arguments((index == STRICT).then_some("--strict"));
            }
            if index > 0 && !is_clone {
                let founder = &all.machines[0].lock().node;
                node = node.join(invite(&mut founder.connect()?, &member)?);
                founder.wait_for_sync()?;
            }
            let node = if is_clone { node.stopped()? } else { node.start()? };
            all.machines.push(Mutex::new(Machine { node, hardware, is_damaged: false }));
            all.members.push(member);
        }
        Ok(all)
    }

    pub fn clone_index(&self) -> usize {
        self.machines.len() - 1
    }

    pub fn routes_of(&self, node: usize) -> impl Iterator<Item = &Route> {
        self.routes.iter().filter(move |route| route.from == node || route.to == node)
    }

    /// Not the strict node's peers, nor a tablet whose mate may have the only other part of one of its transactions.
    pub fn may_lose_folder(node: usize) -> bool {
        node >= LOSABLE_DEPOT && !has_mate(node)
    }
}

/// A node, and the peers that it dials.
fn plan(index: usize) -> (Member, Vec<usize>) {
    let member = |name| Member { name, regions: (0..REGIONS).collect(), guarantors: Vec::new() };
    match index {
        0..DEPOTS => (member(format!("depot-{index}")), (0..index).collect()),
        STRICT => (Member { guarantors: vec![0, 1], ..member("strict".into()) }, vec![0, 1]),
        _ => {
            let number = index - ORIGINAL;
            let (regions, depots) = ([1, 2, 1][number % 3], [2, 1][number % 2]);
            let regions = (0..regions).map(|step| (number / 2 + step) as u32 % REGIONS).collect();
            let mut peers = Vec::from_iter((0..depots).map(|step| (number + step + 1) % DEPOTS));
            peers.extend(has_mate(index - 1).then_some(index - 1));
            (Member { regions, ..member(format!("tablet-{number}")) }, peers)
        }
    }
}

/// Whether the next tablet dials this one. That has only one of its two regions, and so carries halves of transactions
/// to the depots.
fn has_mate(index: usize) -> bool {
    index > ORIGINAL && (index - ORIGINAL) % 6 == 1
}

pub fn invite(depot: &mut postgres::Client, member: &Member) -> Result<String, postgres::Error> {
    let scopes = (!member.holds_everything()).then(|| Vec::from_iter(member.regions.iter().map(u32::to_string)));
    depot.query_one("SELECT siding.create_invite($1::text[])", &[&scopes])?.try_get(0)
}
