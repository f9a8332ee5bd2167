//! `fleet`: depots and tablets by the thousand write all the time, are split, stop writing, and are healed.

mod layout;
mod traffic;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use siding_fleet::Link;

use super::arrival::{self, Watcher};
use super::hosts::{HostOptions, Hosts};
use super::{Options, Report};
use crate::harrowgate::{Dataset, Digest};
use crate::parallel;
use layout::{Layout, Plan};
use traffic::Traffic;

const DEPOTS: u64 = 40;
const TABLETS: u64 = 3000;
const SCOPES: u64 = 400;
const SCOPE_ROWS: f64 = 10_000.0;
const TRANSACTIONS_A_SECOND: u64 = 1000;
/// How long tablets are left alone before they count as idle.
const REST: Duration = Duration::from_secs(5);

/// How long each phase lasts. `--scale` sets the number of nodes and scopes, and the rate of transactions.
#[derive(Clone, Debug, clap::Args)]
pub struct FleetOptions {
    /// Seconds of writing while all are connected.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub connected: u64,
    /// Seconds of writing while the depots are split in two and a third of the tablets are cut off.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    pub split: u64,
    /// The depots and the scopes are dealt out over the hosts.
    #[command(flatten)]
    pub hosts: HostOptions,
}

/// Runs `fleet`.
pub fn fleet(options: &Options, phases: &FleetOptions) -> Result<Report> {
    let hosts = Hosts::meet(&phases.hosts)?;
    let scopes = options.scaled(SCOPES).max(2) as usize;
    let (depots, tablets) =
        (options.scaled(DEPOTS).max(2) as usize, (options.scaled(TABLETS) as usize).max(2 * scopes));
    ensure!(hosts.count <= depots.min(scopes), "there are more hosts than depots");
    let dataset = Dataset::new(options.seed, scopes as u32, (SCOPE_ROWS * options.table_scale.unwrap_or(1.0)) as u64);
    let layout = Layout::start(&hosts, options, &dataset, Plan { depots, tablets, scopes })?;

    let mut report = Report::new(format!("fleet, seed {}", options.seed));
    for (name, count) in [("hosts", hosts.count), ("depots", depots), ("tablets", tablets), ("scopes", scopes)] {
        report.count(name, count as u64);
    }
    report.count("depot rows", dataset.size(&dataset.regions()));
    std::thread::sleep(REST);
    let mut idle = hosts.gather(parallel::map(&layout.tablets, 1, |tablet| Ok(tablet.node.usage()?.private))?)?;
    idle.sort();
    report.megabytes("median idle tablet, private", idle[idle.len() / 2]);

    let received_before = hosts.gather(rows_received(&layout)?)?;
    let rate = options.scaled(TRANSACTIONS_A_SECOND) as f64 / hosts.count as f64;
    let traffic = Traffic::new(&dataset, &layout, rate)?;
    write_while_connected(&hosts, &layout, &traffic, Duration::from_secs(phases.connected), &mut report)?;
    eprintln!("{}\nwriting for {} s while split ...", report.unchecked(), phases.split);
    let split_at = Instant::now();
    layout.links_of_the_split().for_each(Link::cut);
    traffic.run(Duration::from_secs(phases.split))?;
    let digest: Digest = hosts.gather([dataset.digest(&traffic.finish()?)])?.into_iter().collect();
    report.count("transactions", digest.transactions);

    let watch = |(node, regions)| Watcher::new(node, regions, &digest);
    let mut watchers = parallel::map(layout.holdings(&dataset), parallel::connections(), watch)?;
    hosts.keep_step()?;
    let start = Instant::now();
    report.seconds("split lasted", start - split_at);
    layout.links_of_the_split().for_each(Link::heal);
    let times = arrival::wait_for_all(&mut watchers, start)?;
    report.seconds("depots identical after", longest(&hosts, &times[..layout.depots.len()])?);
    report.seconds("identical after", longest(&hosts, &times)?);

    let received = hosts.gather(rows_received(&layout)?)?.into_iter().zip(received_before);
    let most = received.map(|(after, before)| after - before).max().unwrap_or(0);
    report.add("most rows into a depot / rows written", most as f64 / digest.writes as f64, "x");
    eprintln!("{}", report.unchecked());
    arrival::verify_digest(watchers, &dataset, &digest, true)?;
    hosts.keep_step()?;
    Ok(report)
}

fn write_while_connected(
    hosts: &Hosts,
    layout: &Layout,
    traffic: &Traffic,
    time: Duration,
    report: &mut Report,
) -> Result<()> {
    let cpu = || parallel::map(&layout.depots, 1, |(_, depot)| Ok(depot.usage()?.cpu));
    hosts.keep_step()?;
    eprintln!("writing for {time:?} while connected ...");
    let (before, start) = (cpu()?, Instant::now());
    let latencies = traffic.run_with_probe(time)?;
    let used: Vec<_> = cpu()?.into_iter().zip(before).map(|(after, before)| after - before).collect();
    let elapsed = start.elapsed();
    report.add("busiest depot while connected", longest(hosts, &used)?.div_duration_f64(elapsed), "cores");
    report.latencies("commit shows on a mate,", hosts.gather(latencies)?);
    Ok(())
}

fn longest(hosts: &Hosts, times: &[Duration]) -> Result<Duration> {
    Ok(hosts.gather(times.iter().copied())?.into_iter().max().unwrap_or_default())
}

/// For each of this host's depots, by its own count.
fn rows_received(layout: &Layout) -> Result<Vec<i64>> {
    let query = "SELECT coalesce(sum(rows_received), 0)::bigint FROM siding.peers";
    parallel::map(&layout.depots, 1, |(_, depot)| Ok(depot.connect()?.query_one(query, &[])?.try_get(0)?))
}
