//! Who is where in a fleet. Every depot is given all the others as peers. The tablets of a scope are on one host, so
//! that it can time a commit from one to another, and they use different depots.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::Result;
use siding_fleet::{Fleet, Link, Node, Profile};

use crate::bench::hosts::Hosts;
use crate::bench::site::{self, Tablet};
use crate::bench::{Options, PATIENCE};
use crate::harrowgate::{Dataset, Region, Target};
use crate::parallel;
use crate::progress::Progress;

/// The size of the whole fleet.
#[derive(Clone, Copy)]
pub(super) struct Plan {
    pub(super) depots: usize,
    pub(super) tablets: usize,
    pub(super) scopes: usize,
}

impl Plan {
    pub(super) fn region_of(self, tablet: usize) -> Region {
        (tablet * self.scopes / self.tablets) as Region + 1
    }

    pub(super) fn depot_side(self, depot: usize) -> Side {
        if depot < self.depots / 2 {
            Side::First
        } else {
            Side::Second
        }
    }

    pub(super) fn tablet_side(self, tablet: usize) -> Side {
        if tablet.is_multiple_of(3) {
            Side::CutOff
        } else {
            self.depot_side(tablet % self.depots)
        }
    }
}

/// Where a node is during the split.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    First,
    Second,
    CutOff,
}

/// A depot, after its number.
type Depot = (usize, Node);

/// This host's nodes.
pub(super) struct Layout {
    pub(super) plan: Plan,
    pub(super) depots: Vec<Depot>,
    /// In order of region.
    pub(super) tablets: Vec<Tablet>,
    /// With the numbers of the depot that dials and of the one that it reaches.
    backbone: Vec<(usize, usize, Link)>,
}

impl Layout {
    /// The tablets' links are perfect while they enrol, and poor from then on.
    pub(super) fn start(
        hosts: &Hosts,
        options: &Options,
        dataset: &Dataset,
        plan: Plan,
    ) -> Result<Self> {
        let fleet = Fleet::temporary(&options.binary)?;
        let (depots, invites) = enrol_depots(hosts, &fleet, dataset, plan)?;
        let addresses = hosts.gather(
            depots
                .iter()
                .map(|(number, depot)| (*number, depot.sync_address())),
        )?;
        let addresses: BTreeMap<_, _> = addresses.into_iter().collect();
        let mut layout = Self {
            plan,
            depots,
            tablets: Vec::new(),
            backbone: Vec::new(),
        };
        layout.link_depots(options, &addresses)?;
        hosts.keep_step()?;

        let is_own = |&(number, _): &(usize, String)| {
            plan.region_of(number) as usize % hosts.count == hosts.own
        };
        let own: Vec<_> = invites.into_iter().enumerate().filter(is_own).collect();
        let progress = Progress::start("enrolling tablets", own.len() as u64);
        layout.tablets = parallel::map(own, parallel::connections(), |(number, invite)| {
            let link = site::link(
                options,
                addresses[&(number % plan.depots)],
                number,
                Profile::PERFECT,
            )?;
            let node = site::tablet_settings(&fleet, number)
                .join(invite)
                .peer(link.address())
                .start()?;
            progress.advance(1);
            Ok(Tablet {
                number,
                node,
                link,
                spare_link: None,
                region: plan.region_of(number),
            })
        })?;
        drop(progress);
        hosts.keep_step()?;
        parallel::map(
            layout.holdings(dataset),
            parallel::connections(),
            |(node, _)| node.wait_for_sync(),
        )?;
        layout
            .tablets
            .iter()
            .for_each(|tablet| tablet.link.set_profile(Profile::POOR));
        hosts.keep_step()?;
        Ok(layout)
    }

    /// Every node, the depots first, with the regions that it holds.
    pub(super) fn holdings(&self, dataset: &Dataset) -> Vec<(&Node, Vec<Region>)> {
        let depots = self
            .depots
            .iter()
            .map(|(_, depot)| (depot, dataset.regions()));
        depots
            .chain(
                self.tablets
                    .iter()
                    .map(|tablet| (&tablet.node, vec![tablet.region])),
            )
            .collect()
    }

    /// The links between the two halves of the depots, and those of the tablets that are cut off.
    pub(super) fn links_of_the_split(&self) -> impl Iterator<Item = &Link> {
        let plan = self.plan;
        let across = self
            .backbone
            .iter()
            .filter(move |(from, to, _)| plan.depot_side(*from) != plan.depot_side(*to));
        let cut_off = self
            .tablets
            .iter()
            .filter(move |tablet| plan.tablet_side(tablet.number) == Side::CutOff);
        across
            .map(|(.., link)| link)
            .chain(cut_off.map(|tablet| &tablet.link))
    }

    fn link_depots(
        &mut self,
        options: &Options,
        addresses: &BTreeMap<usize, SocketAddr>,
    ) -> Result<()> {
        for (from, depot) in &mut self.depots {
            let mut peers = Vec::new();
            for (&to, &address) in addresses.iter().filter(|(to, _)| *to != from) {
                let link = site::link(
                    options,
                    address,
                    self.plan.tablets + *from * self.plan.depots + to,
                    Profile::BACKBONE,
                )?;
                peers.push(link.address());
                self.backbone.push((*from, to, link));
            }
            depot.set_peers(&peers);
            depot.stop()?;
            depot.respawn()?;
        }
        self.depots
            .iter_mut()
            .try_for_each(|(_, depot)| depot.wait_until_ready())
    }
}

/// Loads the first depot, and enrols the others from it. Returns this host's depots, and an invite for each tablet.
fn enrol_depots(
    hosts: &Hosts,
    fleet: &Fleet,
    dataset: &Dataset,
    plan: Plan,
) -> Result<(Vec<Depot>, Vec<String>)> {
    let depot = |number: usize| {
        hosts.expose(
            fleet
                .node(&format!("depot-{}", number + 1))
                .patience(PATIENCE),
        )
    };
    let (mut depots, mut invites) = (Vec::new(), Vec::new());
    if hosts.is_first() {
        let founder = depot(0).start()?;
        dataset.load(&founder.url(), Target::Siding, &dataset.regions())?;
        let tablet_invite = |number| founder.invite(&[&plan.region_of(number).to_string()]);
        invites = parallel::map(0..plan.tablets, parallel::connections(), tablet_invite)?;
        invites.extend(parallel::map(1..plan.depots, 1, |_| founder.invite(&[]))?);
        depots.push((0, founder));
    }
    let founder = hosts.gather(depots.iter().map(|(_, founder)| founder.sync_address()))?[0];
    let mut invites = hosts.gather(invites)?;
    let own: Vec<_> = (1..)
        .zip(invites.split_off(plan.tablets))
        .filter(|(number, _)| number % hosts.count == hosts.own)
        .collect();
    let progress = Progress::start("enrolling depots", own.len() as u64);
    depots.extend(parallel::map(
        own,
        parallel::connections(),
        |(number, invite)| {
            let node = depot(number).join(invite).peer(founder).start()?;
            progress.advance(1);
            Ok((number, node))
        },
    )?);
    Ok((depots, invites))
}
