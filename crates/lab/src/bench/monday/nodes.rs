//! Starts one host's share of a Monday's fleet: the head office, the regional depots, and the tablets offline.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::Result;
use siding_fleet::{Fleet, Link, Node, Profile};

use super::plan::Plan;
use crate::bench::hosts::Hosts;
use crate::bench::site::{self, Tablet};
use crate::bench::{Options, PATIENCE};
use crate::harrowgate::{Dataset, Region, Target};
use crate::parallel;
use crate::progress::Progress;

/// What applications go on committing to. The data set's own tables stay still, so that every row can be checked.
const PULSES: &str =
    "CREATE TABLE pulses (region int NOT NULL); SELECT siding.set_scope_column('pulses', 'region')";

pub(super) struct Nodes {
    /// The first host has it. It is stopped.
    pub(super) office: Option<Node>,
    pub(super) depots: BTreeMap<usize, Node>,
    /// Their links are cut.
    pub(super) tablets: Vec<Tablet>,
    _backbone: Vec<Link>,
}

impl Nodes {
    pub(super) fn start(
        hosts: &Hosts,
        options: &Options,
        dataset: &Dataset,
        plan: &Plan,
        radio: Profile,
    ) -> Result<Self> {
        let fleet = Fleet::temporary(&options.binary)?;
        let depot_settings = |name: &str| hosts.expose(fleet.node(name).patience(PATIENCE));
        let mut office = hosts
            .is_first()
            .then(|| depot_settings("office").start())
            .transpose()?;
        let invites = office.iter().map(|it| load_and_invite(it, dataset, plan));
        let invites = invites.collect::<Result<Vec<_>>>()?;
        let (office_address, depot_invites, tablet_invites) = hosts.gather(invites)?.remove(0);

        let own = depot_invites.into_iter().enumerate();
        let own = own.filter(|(number, _)| number % hosts.count == hosts.own);
        let depots = parallel::map(own, 1, |(number, invite)| {
            Ok((
                number,
                depot_settings(&format!("depot-{}", number + 1))
                    .join(invite)
                    .stopped()?,
            ))
        })?;
        let mut depots = BTreeMap::from_iter(depots);
        let addresses = depots
            .iter()
            .map(|(number, it)| (*number, it.sync_address()));
        let addresses = BTreeMap::from_iter(hosts.gather(addresses)?);
        let mut backbone = Vec::new();
        for (number, depot) in &mut depots {
            let earlier = addresses.range(..*number).map(|(_, address)| *address);
            let mut peers = Vec::new();
            for target in earlier.chain([office_address]) {
                let seed = plan.tablets.len() + number * plan.depots + peers.len();
                let link = site::link(options, target, seed, Profile::BACKBONE)?;
                peers.push(link.address());
                backbone.push(link);
            }
            depot.set_peers(&peers);
            depot.respawn()?;
        }
        eprintln!("enrolling depots ...");
        depots.values_mut().try_for_each(Node::wait_until_ready)?;
        hosts.keep_step()?;

        let is_own =
            |number: usize| plan.tablets[number].regions[0] as usize % hosts.count == hosts.own;
        let own = Vec::from_iter(
            tablet_invites
                .into_iter()
                .enumerate()
                .filter(|(it, _)| is_own(*it)),
        );
        let progress = Progress::start("enrolling tablets", own.len() as u64);
        let mut tablets = parallel::map(own, parallel::connections(), |(number, invite)| {
            let post = &plan.tablets[number];
            let [first, second] = post.calls.map(|depot| addresses[&depot]);
            let link = site::link(options, first, number, Profile::PERFECT)?;
            let spare_link = link.beside(second, site::link_seed(options, number + (1 << 16)))?;
            let node = site::tablet_settings(&fleet, number).join(invite);
            let node = node
                .peer(link.address())
                .peer(spare_link.address())
                .start()?;
            progress.advance(1);
            Ok(Tablet {
                number,
                node,
                link,
                spare_link: Some(spare_link),
                region: post.regions[0],
            })
        })?;
        drop(progress);
        hosts.keep_step()?;
        // Twice, so that every node has heard of every other.
        for _ in 0..2 {
            let nodes = depots.values().chain(tablets.iter().map(|it| &it.node));
            parallel::map(nodes, parallel::connections(), Node::wait_for_sync)?;
            hosts.keep_step()?;
        }
        parallel::map(&mut tablets, parallel::connections(), Tablet::go_offline)?;
        for link in tablets.iter().flat_map(Tablet::links) {
            link.set_profile(radio);
        }
        hosts.keep_step()?;
        office.iter_mut().try_for_each(Node::stop)?;
        Ok(Self {
            office,
            depots,
            tablets,
            _backbone: backbone,
        })
    }
}

/// Returns the office's address, and an invite for each depot and for each tablet.
fn load_and_invite(
    office: &Node,
    dataset: &Dataset,
    plan: &Plan,
) -> Result<(SocketAddr, Vec<String>, Vec<String>)> {
    dataset.load(&office.url(), Target::Siding, &dataset.regions())?;
    office.connect()?.batch_execute(PULSES)?;
    let names = |regions: &[Region]| Vec::from_iter(regions.iter().map(Region::to_string));
    let depots = parallel::map(0..plan.depots, 1, |depot| {
        office.invite_depot(&names(&plan.regions_of(depot)))
    })?;
    let tablets = parallel::map(&plan.tablets, parallel::connections(), |post| {
        office.invite(&Vec::from_iter(
            names(&post.regions).iter().map(String::as_str),
        ))
    })?;
    Ok((office.sync_address(), depots, tablets))
}
