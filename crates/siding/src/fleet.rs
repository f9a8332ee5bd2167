//! `siding fleet`: a fleet of real processes on one machine, to try things on.
//!
//! Every depot is linked to every other. Tablets are dealt out over the scopes `1`, `2` and so on, and over the depots.
//! With regional depots, the scopes are dealt out over those, two copies of each, and no tablet calls a full depot.
//! The folder can be started again, with the same data and new ports.

pub mod control;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::value_parser;
use siding_fleet::{Fleet, Link, Node, Profile};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use control::{Control, NamedLink};

/// A large fleet would run out of ports.
const TABLETS_WITH_PAGES: u16 = 20;

#[derive(clap::Args)]
pub struct Options {
    /// The folder for the nodes' data and logs.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// How many nodes hold everything.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    depots: u16,
    /// How many depots hold only some scopes. The others are then the head office.
    #[arg(long, value_name = "N", default_value_t = 0)]
    regional_depots: u16,
    /// How many nodes hold one scope each.
    #[arg(long, value_name = "N", default_value_t = 2)]
    tablets: u16,
    /// The tablets' links: perfect, poor, awful, flapping, patchy, dire, yard or backbone.
    #[arg(long, value_name = "PROFILE", default_value = "perfect")]
    link: Profile,
    /// How many scopes the tablets are dealt out over.
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = value_parser!(u16).range(1..))]
    scopes: u16,
}

impl Options {
    /// The scopes of the regional depot at this position: its own, and a second copy of the next one's.
    fn scopes_of(&self, regional_depot: u16) -> Vec<String> {
        let owners = [regional_depot, (regional_depot + 1) % self.regional_depots];
        let held =
            (0..self.scopes).filter(|scope| owners.contains(&(scope % self.regional_depots)));
        held.map(|scope| (scope + 1).to_string()).collect()
    }

    /// The position among all depots of the one that this tablet calls.
    fn depot_of(&self, tablet: u16) -> usize {
        match self.regional_depots {
            0 => usize::from(tablet % self.depots),
            regional => usize::from(self.depots) + usize::from(tablet % regional),
        }
    }
}

pub fn run(options: &Options) -> Result<()> {
    ensure!(
        options.regional_depots <= options.scopes,
        "each regional depot needs a scope; raise --scopes"
    );
    let fleet = Fleet::at(std::env::current_exe()?, &options.dir)?;
    let control = Control::claim(&options.dir)?;
    let (mut nodes, mut links) = (Vec::new(), Vec::new());
    start_depots(&fleet, options, &mut nodes, &mut links)?;
    start_tablets(&fleet, options, &mut nodes, &mut links)?;

    // Not earlier: until now a signal ends this process at once, and the kernel ends the nodes with it.
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGHUP])?;
    control.serve(links);
    let example = nodes.last().map_or("", Node::name);
    println!(
        "\nCut and heal a node's links:  siding link --dir {} {example} cut|heal|PROFILE",
        options.dir.display()
    );
    println!("The fleet is ready. Ctrl-C stops it.");
    signals.forever().next();

    // A node that has failed must not keep the others from stopping cleanly.
    let outcomes: Vec<_> = nodes.iter_mut().rev().map(Node::stop).collect();
    outcomes.into_iter().collect()
}

fn start_depots(
    fleet: &Fleet,
    options: &Options,
    nodes: &mut Vec<Node>,
    links: &mut Vec<NamedLink>,
) -> Result<()> {
    let profile = if options.link == Profile::PERFECT {
        Profile::PERFECT
    } else {
        Profile::BACKBONE
    };
    let full = (1..=options.depots).map(|number| (format!("depot-{number}"), None));
    let regional = (0..options.regional_depots).map(|number| {
        (
            format!("regional-{}", number + 1),
            Some(options.scopes_of(number)),
        )
    });
    for (name, scopes) in full.chain(regional) {
        let mut depot = fleet.node(&name).status_page();
        if let Some(founder) = nodes.first() {
            depot = depot.join(match &scopes {
                Some(scopes) => founder.invite_depot(scopes)?,
                None => founder.invite(&[])?,
            });
        }
        for older in nodes.iter() {
            let link = Link::start(older.sync_address(), profile, links.len() as u64)?;
            depot = depot.peer(link.address());
            links.push(NamedLink {
                ends: [name.clone(), older.name().into()],
                link,
            });
        }
        let role = scopes.map_or("everything".to_owned(), |it| {
            format!("scopes {}", it.join(", "))
        });
        nodes.push(announce(depot.start()?, &role));
    }
    Ok(())
}

fn start_tablets(
    fleet: &Fleet,
    options: &Options,
    nodes: &mut Vec<Node>,
    links: &mut Vec<NamedLink>,
) -> Result<()> {
    for number in 0..options.tablets {
        let (name, scope) = (
            format!("tablet-{}", number + 1),
            (number % options.scopes + 1).to_string(),
        );
        let depot = &nodes[options.depot_of(number)];
        // A regional depot invites only to its own scopes.
        let inviter = if options.regional_depots > 0 {
            &nodes[0]
        } else {
            depot
        };
        // Tablets are enrolled in the workshop, and meet their poor links afterwards.
        let link = Link::start(depot.sync_address(), Profile::PERFECT, links.len() as u64)?;
        let tablet = fleet
            .node(&name)
            .dial_only()
            .arguments(["--cache-mb", "256"]);
        let tablet = if number < TABLETS_WITH_PAGES {
            tablet.status_page()
        } else {
            tablet
        };
        let tablet = tablet
            .join(inviter.invite(&[&scope])?)
            .peer(link.address())
            .start()?;
        link.set_profile(options.link);
        let role = format!(
            "scope {scope}, {} link to {}",
            options.link.name,
            depot.name()
        );
        links.push(NamedLink {
            ends: [name, depot.name().into()],
            link,
        });
        nodes.push(announce(tablet, &role));
    }
    Ok(())
}

fn announce(node: Node, role: &str) -> Node {
    let page = node
        .status_address()
        .map(|address| format!("; status at http://{address}/"))
        .unwrap_or_default();
    let process = node.process_id().unwrap_or_default();
    println!(
        "{:<11} psql {}  # {role}; process {process}{page}",
        node.name(),
        node.url()
    );
    node
}
