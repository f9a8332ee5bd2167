//! `siding fleet`: a fleet of real processes on one machine, to try things on.
//!
//! Every depot is linked to every other. Tablets are dealt out over the depots and over the scopes `1`, `2` and so on.
//! The folder can be started again, with the same data and new ports.

pub mod control;

use std::path::PathBuf;

use anyhow::Result;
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

pub fn run(options: &Options) -> Result<()> {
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
    for number in 1..=options.depots {
        let name = format!("depot-{number}");
        let mut depot = fleet.node(&name).status_page();
        if let Some(founder) = nodes.first() {
            depot = depot.join(founder.invite(&[])?);
        }
        for older in nodes.iter() {
            let link = Link::start(older.sync_address(), profile, links.len() as u64)?;
            depot = depot.peer(link.address());
            links.push(NamedLink {
                ends: [name.clone(), older.name().into()],
                link,
            });
        }
        nodes.push(announce(depot.start()?, "everything"));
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
        let depot = &nodes[usize::from(number % options.depots)];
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
            .join(depot.invite(&[&scope])?)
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
