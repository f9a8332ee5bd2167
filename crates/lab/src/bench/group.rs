//! `shift-end` and `week-end`: a group of tablets comes back to one depot at once. Each is owed its mates' work.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use siding_fleet::{Direction, Node, Profile};

use super::arrival::{self, Watcher};
use super::hosts::{HostOptions, Hosts};
use super::site::{self, CREWS, Share, Tablet};
use super::{Options, Report, WEEK, steady_writer};
use crate::harrowgate::{Crew, Digest, Lane, Record, UNSCOPED};
use crate::parallel;

/// Who comes back, and how.
#[derive(Clone, Debug, clap::Args)]
pub struct GroupOptions {
    /// How many tablets. They are dealt out over the ten regions.
    #[arg(long, default_value_t = 75, value_parser = clap::value_parser!(u16).range(1..))]
    pub tablets: u16,
    /// Each tablet's link.
    #[arg(long, value_name = "PROFILE", default_value = "poor")]
    pub link: Profile,
    /// Commit 50 small transactions a second on the depot throughout, and report their latency.
    #[arg(long)]
    pub stall: bool,
    /// The first host has the depot, and each of the others the tablets of some regions.
    #[command(flatten)]
    pub hosts: HostOptions,
}

/// Runs `shift-end`: each tablet brings a seventh of a week.
pub fn shift_end(options: &Options, group: &GroupOptions) -> Result<Report> {
    run("shift-end", options, group, options.scaled(WEEK / 7))
}

/// Runs `week-end`.
pub fn week_end(options: &Options, group: &GroupOptions) -> Result<Report> {
    run("week-end", options, group, options.scaled(WEEK))
}

/// How the resync went for one node.
#[derive(Serialize, Deserialize)]
struct Outcome {
    time: Duration,
    cpu: Duration,
    peak_resident: u64,
    /// Up and down its link, if it is a tablet.
    bytes: [u64; 2],
}

fn run(name: &str, options: &Options, group: &GroupOptions, rows_each: u64) -> Result<Report> {
    let hosts = Hosts::meet(&group.hosts)?;
    let mut share = Share::start(&hosts, options, group.tablets.into(), group.link)?;
    site::go_offline(share.depot.as_ref(), &mut share.tablets)?;
    let Share { dataset, depot, tablets, .. } = &share;
    let digest: Digest = hosts.gather(work_offline(&share, rows_each)?)?.into_iter().collect();

    let mut report = Report::new(format!("{name} on {}, seed {}", group.link.name, options.seed));
    report.count("hosts", hosts.count as u64);
    report.count("depot rows", dataset.size(&dataset.regions()));
    report.count("tablets", group.tablets.into());
    report.count("changed rows on each tablet", rows_each);

    let held = depot.iter().map(|depot| (depot, dataset.regions()));
    let held: Vec<_> = held.chain(tablets.iter().map(|tablet| (&tablet.node, vec![tablet.region]))).collect();
    let nodes: Vec<_> = held.iter().map(|&(node, _)| node).collect();
    let mut watchers = parallel::map(held, 1, |(node, regions)| Watcher::new(node, regions, &digest))?;
    // Unscoped rows, because those reach every tablet.
    let crew = || Crew::new(dataset, u64::from(group.tablets) * CREWS, UNSCOPED, Lane::ONLY);
    let writers = depot.iter().filter(|_| group.stall).map(|depot| (depot, crew())).collect();
    let (outcomes, meanwhile) =
        steady_writer::during(writers, &mut report, || resync(&hosts, &nodes, tablets, &mut watchers))?;
    report_outcomes(&outcomes, group.link, &mut report);
    eprintln!("{}", report.unchecked());

    arrival::verify_digest(watchers, dataset, &digest, !group.stall)?;
    let meanwhile: Digest = hosts.gather([dataset.digest(&meanwhile)])?.into_iter().collect();
    parallel::map(tablets, tablets.len(), |tablet| tablet.node.wait_for_sync())?;
    nodes.iter().try_for_each(|node| dataset.verify_digest(&meanwhile, &mut node.connect()?, &[UNSCOPED]))?;
    hosts.keep_step()?;
    Ok(report)
}

/// The tablets of a region take turns, so that the record knows whose write to a shared row is the latest.
fn work_offline(Share { dataset, tablets, .. }: &Share, rows_each: u64) -> Result<Vec<Digest>> {
    let digests = parallel::map(dataset.regions(), parallel::connections() / 2, |region| {
        let mates = tablets.iter().filter(|tablet| tablet.region == region);
        let turns = mates.map(|tablet| site::work(dataset, &tablet.node, tablet.number as u64, region, rows_each));
        Ok(dataset.digest(&turns.collect::<Result<Record>>()?))
    })?;
    parallel::map(tablets, tablets.len(), |tablet| site::settle(&tablet.node))?;
    Ok(digests)
}

/// Heals every link at once, and returns the outcomes on all hosts, the depot's first.
fn resync(hosts: &Hosts, nodes: &[&Node], tablets: &[Tablet], watchers: &mut [Watcher]) -> Result<Vec<Outcome>> {
    let before = parallel::map(nodes, 1, |node| node.usage())?;
    hosts.keep_step()?;
    let start = Instant::now();
    for tablet in tablets {
        tablet.link.reset_traffic();
        tablet.link.heal();
    }
    let times = arrival::wait_for_all(watchers, start)?;
    hosts.keep_step()?;
    let outcomes = parallel::map(nodes.iter().zip(before).zip(times), 1, |((node, before), time)| {
        let link = tablets.iter().find(|tablet| tablet.node.name() == node.name()).map(|tablet| &tablet.link);
        let bytes = [Direction::Up, Direction::Down].map(|way| link.map_or(0, |link| link.traffic(way).bytes));
        let after = node.usage()?;
        Ok(Outcome { time, cpu: after.cpu - before.cpu, peak_resident: after.peak_resident, bytes })
    })?;
    hosts.gather(outcomes)
}

fn report_outcomes(outcomes: &[Outcome], link: Profile, report: &mut Report) {
    let (depot, tablets) = (&outcomes[0], || outcomes[1..].iter());
    report.seconds("depot cpu", depot.cpu);
    report.megabytes("depot peak resident", depot.peak_resident);
    report.seconds("most tablet cpu", tablets().map(|tablet| tablet.cpu).max().unwrap_or_default());
    report.megabytes("largest tablet peak resident", tablets().map(|tablet| tablet.peak_resident).max().unwrap_or(0));
    report.count("bytes up", tablets().map(|tablet| tablet.bytes[0]).sum());
    report.count("bytes down", tablets().map(|tablet| tablet.bytes[1]).sum());
    report.seconds("link floor", link.time_to_send(tablets().flat_map(|tablet| tablet.bytes).max().unwrap_or(0)));
    report.seconds("depot shows all", depot.time);
    report.seconds("fastest tablet", tablets().map(|tablet| tablet.time).min().unwrap_or_default());
    report.seconds("slowest tablet", tablets().map(|tablet| tablet.time).max().unwrap_or_default());
}
