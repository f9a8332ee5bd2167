//! Starts one host's share of a Monday's fleet: the head office, the regional depots, and the tablets offline.
//!
//! Every depot advertises a loopback address, the same on all hosts. So each call goes by its caller's [`Access`].
//! The head office has none, since every depot calls it.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use siding_fleet::{Access, Alias, Fleet, Node, Port, Profile, previous_binary};

use super::placement::{Placement, depot_name};
use super::{Setting, pulses};
use crate::bench::{PATIENCE, site};
use crate::harrowgate::Region;
use crate::parallel;
use crate::progress::Progress;

/// The first depot's advertised address. The others follow it, and the head office is last.
const FIRST_ALIAS: Ipv4Addr = Ipv4Addr::new(127, 43, 0, 1);
const DEPOT_CACHE_MB: f64 = 8192.0;

pub(super) struct Tablet {
    pub(super) number: usize,
    pub(super) node: Node,
    pub(super) radio: Access,
}

pub(super) struct Nodes {
    /// The first host has it. It is stopped.
    pub(super) office: Option<Node>,
    pub(super) depots: BTreeMap<usize, Node>,
    /// For each of those, the calls that it makes.
    pub(super) backbone: Vec<Access>,
    /// Their radios are cut.
    pub(super) tablets: Vec<Tablet>,
    /// As it is before the morning.
    pub(super) placement: Placement,
    aliases: Vec<Alias>,
    _alias_port: Port,
}

impl Nodes {
    pub(super) fn start(setting: &Setting) -> Result<Self> {
        // The previous release could not join a fleet that today's has founded.
        let binary = &match setting.monday.previous {
            Some(_) => previous_binary()?,
            None => setting.options.binary.clone(),
        };
        let fleet = match &setting.monday.dir {
            Some(folder) => Fleet::at(binary, folder)?,
            None => Fleet::temporary(binary)?,
        };
        let mut nodes = Self::start_depots(setting, &fleet)?;
        let tablets = nodes.enrol_tablets(setting, &fleet)?;
        nodes.place_copies(setting)?;

        let progress = Progress::start("taking tablets offline", tablets.len() as u64);
        nodes.tablets = parallel::map(tablets, threads(), |(number, mut node)| {
            node.restart()?;
            node.wait_for_sync()?;
            node.stop()?;
            let binary = setting.binary_of(number)?;
            node.reconfigure(|it| it.binary(&binary));
            let calls = setting.plan.calls(number, &nodes.placement);
            node.set_peers(&Vec::from_iter(
                calls.iter().map(|it| nodes.aliases[*it].called),
            ));
            node.restart()?;
            let process = node.process_id().expect("it was started");
            let profile = Profile::POOR.shrunk(setting.monday.depth);
            let seed = site::link_seed(setting.options, number);
            let radio = Access::open(process, &nodes.aliases, profile, seed)?;
            progress.advance(1);
            Ok(Tablet {
                number,
                node,
                radio,
            })
        })?;
        drop(progress);
        nodes.sync_depots(setting)?;
        if let Some(office) = &mut nodes.office {
            office.stop()?;
            // So that its upgrade is not timed with its catching up.
            if setting.monday.previous.is_some_and(|share| share < 1.0) {
                office.reconfigure(|it| it.binary(&setting.options.binary));
                office.restart()?;
                office.stop()?;
            }
        }
        for line in &nodes.backbone {
            line.set_profile(Profile::BACKBONE.shrunk(setting.monday.depth));
        }
        Ok(nodes)
    }

    fn start_depots(setting: &Setting, fleet: &Fleet) -> Result<Self> {
        let Setting {
            hosts,
            plan,
            dataset,
            ..
        } = setting;
        let alias_port = Port::claim()?;
        let port = hosts.gather([alias_port.address().port()])?[0];
        let called = |number: usize| {
            SocketAddr::from((
                Ipv4Addr::from_bits(FIRST_ALIAS.to_bits() + number as u32),
                port,
            ))
        };
        let cache_mb = ((DEPOT_CACHE_MB * setting.monday.depth) as u64).max(256);
        let settings = |name: &str, number: usize| {
            (hosts.expose(fleet.node(name).patience(PATIENCE)))
                .arguments(["--advertise", &called(number).to_string()])
                .arguments(["--cache-mb", &cache_mb.to_string()])
        };
        let (mut office, mut invites) = (None, Vec::new());
        if hosts.is_first() {
            let office = office.insert(settings("office", plan.depots).start()?);
            dataset.load(&office.url(), setting.options.target(), &dataset.regions())?;
            pulses::create_table(office, plan.regions)?;
            for depot in 0..plan.depots {
                invites.push(office.invite_depot(&scopes(&plan.own_regions(depot)))?);
            }
        }
        let mut depots = BTreeMap::new();
        for (number, invite) in hosts.gather(invites)?.into_iter().enumerate() {
            if setting.host_of_depot(number) == hosts.own {
                let depot = settings(&depot_name(number), number).join(invite);
                depots.insert(number, depot.peer(called(plan.depots)).stopped()?);
            }
        }
        let own = depots
            .iter()
            .chain(office.iter().map(|it| (&plan.depots, it)));
        let targets = hosts.gather(own.map(|(number, it)| (*number, it.sync_address())))?;
        let alias = |(number, target)| Alias {
            called: called(number),
            target,
        };
        let aliases = Vec::from_iter(BTreeMap::from_iter(targets).into_iter().map(alias));

        let progress = Progress::start("enrolling depots", depots.len() as u64);
        let backbone = parallel::map(&mut depots, threads(), |(number, depot)| {
            let binary = setting.binary_of(*number)?;
            depot.reconfigure(|it| it.binary(&binary));
            depot.respawn()?;
            let process = depot.process_id().expect("it was started");
            let seed = site::link_seed(setting.options, plan.tablets.len() + number);
            let line = Access::open(process, &aliases, Profile::PERFECT, seed)?;
            line.heal();
            depot.wait_until_ready()?;
            progress.advance(1);
            Ok(line)
        })?;
        Ok(Self {
            office,
            depots,
            backbone,
            tablets: Vec::new(),
            placement: Placement::default(),
            aliases,
            _alias_port: alias_port,
        })
    }

    /// Each is stopped once it has joined, and so hears of the others all at once.
    fn enrol_tablets(&self, setting: &Setting, fleet: &Fleet) -> Result<Vec<(usize, Node)>> {
        let Setting { hosts, plan, .. } = setting;
        let mut invites = Vec::new();
        if let Some(office) = &self.office {
            let mut client = office.connect()?;
            for alike in plan
                .tablets
                .chunk_by(|one, next| one.regions == next.regions)
            {
                let query = format!(
                    "SELECT * FROM siding.create_invites({}, $1::text[])",
                    alike.len()
                );
                for row in client.query(&query, &[&scopes(&alike[0].regions)])? {
                    invites.push(row.try_get::<_, String>(0)?);
                }
            }
        }
        let mut own = Vec::from_iter(hosts.gather(invites)?.into_iter().enumerate());
        own.retain(|(number, _)| setting.host_of_tablet(*number) == hosts.own);
        self.sync_depots(setting)?;
        let progress = Progress::start("enrolling tablets", own.len() as u64);
        parallel::map(own, threads(), |(number, invite)| {
            let depot = self.aliases[plan.own_depot(plan.tablets[number].regions[0])];
            let settings = site::tablet_settings(fleet, number).join(invite);
            let mut node = settings.peer(depot.target).start()?;
            node.wait_for_sync()?;
            node.stop()?;
            progress.advance(1);
            Ok((number, node))
        })
    }

    fn place_copies(&mut self, setting: &Setting) -> Result<()> {
        // Depots that know the same tablets make no copy that they would give up again.
        self.sync_depots(setting)?;
        let _progress = Progress::start("placing second copies", 0);
        let mut placement = None;
        if let Some(office) = &self.office {
            let call = format!(
                "SELECT siding.set_copies(2, '{} s')",
                setting.monday.absent_after
            );
            office.connect()?.batch_execute(&call)?;
            office.wait_for_sync()?;
            placement = Some(Placement::wait_for_two_copies(
                office,
                setting.plan.regions,
            )?);
        }
        self.placement = setting.hosts.gather(placement)?.remove(0);
        self.sync_depots(setting)
    }

    /// Twice, so that each has heard from every other by way of the head office.
    fn sync_depots(&self, setting: &Setting) -> Result<()> {
        for _ in 0..2 {
            setting.hosts.keep_step()?;
            parallel::map(self.depots.values(), threads(), Node::wait_for_sync)?;
        }
        setting.hosts.keep_step()
    }
}

/// A node that starts or stops mostly waits.
fn threads() -> usize {
    3 * parallel::connections()
}

fn scopes(regions: &[Region]) -> Vec<String> {
    Vec::from_iter(regions.iter().map(Region::to_string))
}
