//! The fleet that a run hurts.
//!
//! ```text
//!               strict ----.                 Every depot is linked to every other, and a tablet to one or two, and some to a mate.
//!                 |         \                Depot 2 is the one that may lose its folder.
//!   tablets -- depot-0 -- depot-1 -- tablets
//!                  \       /                 The last node starts late, from a copy of the first tablet's folder.
//!                   depot-2 -- tablets
//! ```

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::prelude::*;
use siding_fleet::{Direction, Fleet, Link, Node, Profile};

use super::hardware::{self, Hardware};
use super::record::{Member, REGIONS};

pub const FOUNDER: usize = 0;
pub const DEPOTS: usize = 3;
pub const LOSABLE_DEPOT: usize = 2;
pub const STRICT: usize = DEPOTS;
/// The tablet that is cloned.
pub const ORIGINAL: usize = STRICT + 1;
/// The depots, the strict node, two tablets and the clone.
pub const NODES_MIN: usize = ORIGINAL + 3;

/// What differs between runs, apart from chance.
#[derive(Clone, Copy)]
pub struct Style {
    /// Tombstones go within seconds, if every node answers.
    pub collects_promptly: bool,
    /// The strict node needs any two of the three depots, and not the first two.
    has_quorum: bool,
    /// Depot 2 loses its folder without warning. So that no part of a transaction can be lost with it, which only
    /// `siding.release` would get over, its clients keep to one region, and those who call it lose nothing of their own.
    pub is_reckless: bool,
    /// Some nodes begin with the previous release.
    is_mixed: bool,
}

impl Style {
    pub fn of(seed: u64, is_mixed: bool) -> Self {
        let (has_quorum, is_reckless) = (seed.is_multiple_of(2), seed.is_multiple_of(3));
        Self {
            collects_promptly: !seed.is_multiple_of(5),
            has_quorum,
            is_reckless,
            is_mixed,
        }
    }
}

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
    /// While there are any the link stays cut, whatever faults end at its other side.
    bars: Mutex<u32>,
    quality: Mutex<Quality>,
    /// Whoever holds this is blocking the link's UDP, or slowing it.
    pub detour: Mutex<()>,
}

/// What two kinds of fault have done to a link. Neither's end is the other's.
struct Quality {
    profile: Profile,
    /// A lower rate, with a queue of so long.
    throttle: Option<(u64, Duration)>,
}

impl Route {
    pub fn set_profile(&self, profile: Profile) {
        self.change_quality(|quality| quality.profile = profile);
    }

    /// Limits the link to so many bits a second with a queue of so long, whatever its profile.
    pub fn set_throttle(&self, throttle: Option<(u64, Duration)>) {
        self.change_quality(|quality| quality.throttle = throttle);
    }

    fn change_quality(&self, change: impl FnOnce(&mut Quality)) {
        let mut quality = self.quality.lock();
        change(&mut quality);
        let mut profile = quality.profile;
        if let Some((rate, queue)) = quality.throttle {
            (profile.bits_per_second, profile.queue) = (Some(rate), Some(queue));
        }
        self.link.set_profile(profile);
    }

    pub fn heal(&self) {
        let bars = self.bars.lock();
        if *bars == 0 {
            self.link.heal();
        }
    }

    pub fn bar(&self) {
        let mut bars = self.bars.lock();
        *bars += 1;
        self.link.cut();
    }

    pub fn unbar(&self) {
        *self.bars.lock() -= 1;
        self.heal();
    }
}

pub struct Machines {
    pub style: Style,
    pub members: Vec<Member>,
    /// Whoever holds a machine's lock is hurting it, and leaves it running.
    pub machines: Vec<Mutex<Machine>>,
    /// Those that begin with the previous release.
    pub begin_old: Vec<usize>,
    pub routes: Vec<Route>,
    /// The invite that each tablet uses when it next joins again, if it is not to ask the founder.
    pub spare_invites: Mutex<BTreeMap<usize, String>>,
}

impl Machines {
    /// Starts all but the clone.
    pub fn start(
        binary: &Path,
        folder: &Path,
        count: usize,
        style: Style,
        seed: u64,
    ) -> Result<Self> {
        ensure!(count >= NODES_MIN, "a run needs at least {NODES_MIN} nodes");
        let (fleet, library) = (Fleet::at(binary, folder)?, hardware::build_library(folder)?);
        let mut all = Self {
            begin_old: Vec::new(),
            style,
            members: Vec::new(),
            machines: Vec::new(),
            routes: Vec::new(),
            spare_invites: Mutex::default(),
        };
        let mut random = StdRng::seed_from_u64(seed ^ (1 << 41));
        for index in 0..count {
            let is_clone = index == count - 1;
            let (mut member, peers) = plan(if is_clone { ORIGINAL } else { index }, style);
            if is_clone {
                member.name = "clone".into();
            }
            let mut node = fleet.node(&member.name).arguments(["--cache-mb", "32"]);
            // The previous release can neither join a fleet of today's, nor open a copy of today's folder.
            let may_be_old = !is_clone || all.begin_old.contains(&ORIGINAL);
            if style.is_mixed && (index == FOUNDER || (may_be_old && random.random())) {
                node = node.previous_release()?;
                all.begin_old.push(index);
            }
            if style.collects_promptly {
                node = node.environment("SIDING_COLLECT_EVERY_MS", "200");
                // These runs check that deleted photographs are freed. The others keep a history.
                node = node.environment("SIDING_HISTORY_DAYS", "0");
            }
            if index == STRICT && style.has_quorum {
                node = node.arguments(["--strict-quorum", "2"]);
            }
            // Two tablets in three have room for few attachments, or for none but their own.
            if index >= ORIGINAL && index % 3 < 2 {
                node = node.arguments(["--attachments-mb", ["0", "1"][index % 3]]);
            }
            let hardware = Hardware::new(&library, &folder.join(&member.name))?;
            node = hardware.install(node);
            for to in peers {
                let address = all.machines[to].lock().node.sync_address();
                let link = Link::start(address, Profile::PERFECT, seed ^ all.routes.len() as u64)?;
                // So that even the shortest run joins and syncs over the narrowest path.
                if all.routes.len() % 3 == 1 {
                    link.set_mtu(Direction::Up, 1280);
                    link.set_mtu(Direction::Down, 1280);
                }
                node = node.peer(link.address());
                all.routes.push(Route {
                    from: index,
                    to,
                    link,
                    bars: 0.into(),
                    quality: Mutex::new(Quality {
                        profile: Profile::PERFECT,
                        throttle: None,
                    }),
                    detour: Mutex::new(()),
                });
            }
            if index >= STRICT && (is_clone || !has_mate(index)) {
                node = node
                    .dial_only()
                    .arguments((index == STRICT).then_some("--strict"));
            }
            if index > 0 && !is_clone {
                let founder = &all.machines[0].lock().node;
                node = node.join(invite(&mut founder.connect()?, &member)?);
                founder.wait_for_sync()?;
            }
            let node = if is_clone {
                node.stopped()?
            } else {
                node.start()?
            };
            all.machines.push(Mutex::new(Machine {
                node,
                hardware,
                is_damaged: false,
            }));
            all.members.push(member);
        }
        Ok(all)
    }

    pub fn clone_index(&self) -> usize {
        self.machines.len() - 1
    }

    pub fn routes_of(&self, node: usize) -> impl Iterator<Item = &Route> {
        self.routes
            .iter()
            .filter(move |route| route.from == node || route.to == node)
    }

    /// Not the strict node's peers, nor a tablet whose mate may have the only other part of one of its transactions.
    pub fn may_lose_folder(&self, node: usize) -> bool {
        node >= LOSABLE_DEPOT && !has_mate(node) && self.has_safe_peers(node)
    }

    /// Whether what the node has handed to its peers is sure to last.
    pub fn has_safe_peers(&self, node: usize) -> bool {
        !self.style.is_reckless || !self.calls(node, LOSABLE_DEPOT)
    }

    pub fn calls(&self, from: usize, to: usize) -> bool {
        self.routes
            .iter()
            .any(|route| (route.from, route.to) == (from, to))
    }
}

/// A node, and the peers that it dials.
fn plan(index: usize, style: Style) -> (Member, Vec<usize>) {
    let member = |name| Member {
        name,
        regions: (0..REGIONS).collect(),
        ..Member::default()
    };
    match index {
        0..DEPOTS => {
            let keeps_to_one_region = index == LOSABLE_DEPOT && style.is_reckless;
            (
                Member {
                    keeps_to_one_region,
                    ..member(format!("depot-{index}"))
                },
                (0..index).collect(),
            )
        }
        STRICT => {
            let peers = Vec::from_iter(0..if style.has_quorum { DEPOTS } else { 2 });
            (
                Member {
                    guarantors: peers.clone(),
                    quorum: 2,
                    ..member("strict".into())
                },
                peers,
            )
        }
        _ => {
            let number = index - ORIGINAL;
            let regions = [1, 2, 1][number % 3];
            let regions = (0..regions)
                .map(|step| (number / 2 + step) as u32 % REGIONS)
                .collect();
            let mut peers = depots_of(index);
            peers.extend(has_mate(index - 1).then_some(index - 1));
            // A mate passes on the word of its own depots.
            let mut depots = depots_of(index);
            if has_mate(index - 1) {
                depots.extend(depots_of(index - 1));
            } else if has_mate(index) {
                depots.extend(depots_of(index + 1));
            }
            (
                Member {
                    regions,
                    depots,
                    ..member(format!("tablet-{number}"))
                },
                peers,
            )
        }
    }
}

/// The depots that a tablet dials.
fn depots_of(index: usize) -> Vec<usize> {
    let number = index - ORIGINAL;
    Vec::from_iter((0..[2, 1][number % 2]).map(|step| (number + step + 1) % DEPOTS))
}

/// Whether the next tablet dials this one. That has only one of its two regions, and so carries halves of transactions
/// to the depots.
pub fn has_mate(index: usize) -> bool {
    index > ORIGINAL && (index - ORIGINAL) % 6 == 1
}

pub fn invite(depot: &mut postgres::Client, member: &Member) -> Result<String, postgres::Error> {
    if member.holds_everything() {
        return depot
            .query_one("SELECT siding.create_invite()", &[])?
            .try_get(0);
    }
    let scopes = Vec::from_iter(member.regions.iter().map(u32::to_string));
    depot
        .query_one("SELECT siding.create_invite($1::text[])", &[&scopes])?
        .try_get(0)
}
